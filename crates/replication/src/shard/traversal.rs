//! Divides a rebuild, scrub or verification into chunks, and tracks how far it has come.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use pipevol_protocol::{
    BLOCK_LIMIT, BlockIndex, BlockRange, DiskId, Lineage, Sequence, StoreReply, StoreRequest,
};

use super::chunk::{Chunk, ChunkResults, Context, Mode};
use super::comparison::merge_ranges;
use super::replica_set::{QueryKey, QueryOutcome};
use crate::exchange::LinkId;
use crate::lineage::find_rebuild_base;

const MAX_CHUNK_RANGE_COUNT: usize = 256;

/// Finds the ranges that may differ between the members and a rebuild target.
struct ChangeListing {
    target: LinkId,
    /// The lineage of the target, whose cursor follows the traversal.
    plan: Lineage,
    next_block: BlockIndex,
    queries: Option<Vec<QueryKey>>,
}

pub(super) struct Traversal {
    mode: Mode,
    listing: Option<ChangeListing>,
    /// Ascending and disjoint.
    pending_ranges: VecDeque<BlockRange>,
    pub chunks: Vec<Chunk>,
    chunk_interval: Duration,
    next_chunk_at: Instant,
    pub results: ChunkResults,
    sync_queries: Option<(Vec<DiskId>, Vec<QueryKey>)>,
}

impl Traversal {
    /// The first chunk starts `chunk_interval` after `start`.
    pub fn new(start: Instant, mode: Mode, range: BlockRange, chunk_interval: Duration) -> Self {
        Self {
            mode,
            listing: None,
            pending_ranges: [range].into_iter().filter(|range| !range.is_empty()).collect(),
            chunks: Vec::new(),
            chunk_interval,
            next_chunk_at: start + chunk_interval,
            results: ChunkResults::default(),
            sync_queries: None,
        }
    }

    pub fn for_rebuild(
        now: Instant,
        target: LinkId,
        plan: Lineage,
        exact_prefix: Option<Sequence>,
    ) -> Self {
        let listing = Some(ChangeListing { target, plan, next_block: 0, queries: None });
        Self {
            listing,
            ..Self::new(now, Mode::Rebuild { target, exact_prefix }, 0..0, Duration::ZERO)
        }
    }

    /// Every block below the cursor is done.
    pub fn get_cursor(&self) -> BlockIndex {
        let unlisted = self.listing.as_ref().map(|listing| listing.next_block);
        let pending = self.pending_ranges.front().map(|range| range.start);
        let starts = self.chunks.iter().map(Chunk::first_block).chain(pending).chain(unlisted);
        starts.min().unwrap_or(BLOCK_LIMIT)
    }

    /// The next instant after `now` at which there is work without a reply.
    pub fn get_wake_time(&self, now: Instant) -> Option<Instant> {
        let wake_times = self.chunks.iter().filter_map(Chunk::get_wake_time);
        wake_times.chain([self.next_chunk_at]).filter(|wake_time| *wake_time > now).min()
    }

    pub fn advance(&mut self, context: &mut Context) {
        let mut new_ranges = Vec::new();
        for chunk in &mut self.chunks {
            chunk.advance(context, &mut self.results);
            new_ranges.append(&mut chunk.excess_ranges);
        }
        self.chunks.retain(|chunk| !chunk.is_finished());
        if let Some(listing) = &mut self.listing {
            listing.collect_ranges(context, &mut new_ranges);
            if self.pending_ranges.len() + new_ranges.len() < MAX_CHUNK_RANGE_COUNT {
                listing.request_ranges(context);
            }
        }
        self.add_pending_ranges(new_ranges);

        if !self.pending_ranges.is_empty()
            && self.next_chunk_at <= context.now
            && self.chunks.len() < context.concurrency
            && self.chunks.iter().all(Chunk::is_delimited)
        {
            let range_count = self.pending_ranges.len().min(MAX_CHUNK_RANGE_COUNT);
            let ranges = self.pending_ranges.drain(..range_count).collect();
            let mut chunk = Chunk::new(context.now, self.mode, ranges);
            chunk.advance(context, &mut self.results);
            self.chunks.push(chunk);
            self.next_chunk_at = context.now + self.chunk_interval / context.scan_divisor;
        }
        let cursor = self.get_cursor();
        if let Some(listing) = &mut self.listing {
            listing.persist_cursor(context, cursor);
        }
    }

    /// Makes what the scans have seen durable on the members, and rewrites the metadata that no scan
    /// reads. Returns whether that has ended.
    pub fn advance_final_sync(&mut self, context: &mut Context) -> bool {
        let Context { now, job, ref mut replicas, .. } = *context;
        let mut members = Vec::from_iter(replicas.iter_members().map(|peer| peer.disk));
        if self.sync_queries.is_none() {
            self.sync_queries = replicas.list_member_links().map(|links| {
                let build_request = |tag| StoreRequest::Checkpoint { tag };
                (members.clone(), replicas.broadcast_query(now, &links, job, build_request))
            });
        }
        if let Some((disks, queries)) = &self.sync_queries {
            match replicas.poll_queries(queries) {
                QueryOutcome::Pending => return false,
                QueryOutcome::Answered(replies) => members.retain(|member| {
                    !disks.iter().zip(&replies).any(|answer| answer == (member, &StoreReply::Done))
                }),
                QueryOutcome::Interrupted => {}
            }
        }
        self.results.summary.incomplete_members.extend(members);
        true
    }

    pub fn add_pending_ranges(&mut self, mut ranges: Vec<BlockRange>) {
        if ranges.is_empty() {
            return;
        }
        ranges.extend(self.pending_ranges.drain(..));
        self.pending_ranges = merge_ranges(ranges).into();
    }
}

impl ChangeListing {
    /// The target lists its changes too: they include a tail that the volume never committed.
    fn request_ranges(&mut self, context: &mut Context) {
        if self.queries.is_none()
            && self.next_block < BLOCK_LIMIT
            && let Some(members) = context.replicas.list_member_links()
        {
            let (since, end) = find_rebuild_base(&self.plan, self.next_block);
            let links = [members[0], self.target];
            let build_request =
                |tag| StoreRequest::ListChanged { tag, since, range: self.next_block..end };
            self.queries = Some(context.replicas.broadcast_query(
                context.now,
                &links,
                context.job,
                build_request,
            ));
        }
    }

    fn collect_ranges(&mut self, context: &mut Context, output: &mut Vec<BlockRange>) {
        let replies = match self.queries.as_ref().map(|keys| context.replicas.poll_queries(keys)) {
            None | Some(QueryOutcome::Pending) => return,
            Some(QueryOutcome::Interrupted) => Vec::new(),
            Some(QueryOutcome::Answered(replies)) => replies,
        };
        self.queries = None;
        if let [
            StoreReply::Ranges { ranges: source_ranges, end: source_end },
            StoreReply::Ranges { ranges: target_ranges, end: target_end },
        ] = &replies[..]
        {
            let (_, requested_end) = find_rebuild_base(&self.plan, self.next_block);
            let end = requested_end.min(*source_end).min(*target_end);
            let ranges = source_ranges.iter().chain(target_ranges);
            let clipped = ranges.map(|range| range.start.max(self.next_block)..range.end.min(end));
            output.extend(clipped.filter(|range| !range.is_empty()));
            self.next_block = self.next_block.max(end);
        }
    }

    /// The store keeps a prefix of its requests, so the cursor never survives without the copies.
    fn persist_cursor(&mut self, context: &mut Context, cursor: BlockIndex) {
        if let Some(marker) = self.plan.rebuild.as_mut().filter(|marker| marker.cursor < cursor)
            && let Some(index) = context.replicas.find_by_link(self.target)
        {
            (marker.cursor, context.replicas.peers[index].rebuild_cursor) = (cursor, cursor);
            let request = StoreRequest::SetLineage(self.plan.clone());
            context.replicas.outbox.send_store_request(self.target, request);
        }
    }
}
