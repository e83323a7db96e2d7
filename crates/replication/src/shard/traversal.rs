//! Divides a rebuild, scrub or verification into chunks, and tracks how far it has come.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use pipevol_protocol::{
    BLOCK_LIMIT, BlockIndex, BlockRange, DiskId, Lineage, ReadScope, Sequence, StoreReply,
    StoreRequest,
};

use super::chunk::{Chunk, ChunkResults, Context, Planner, RebuildPlanner};
use super::job_budget::{DataPath, PIPELINE_DEPTH};
use super::replica_set::{QueryKey, QueryOutcome};
use super::scan::merge_ranges;
use crate::exchange::LinkId;
use crate::lineage::find_rebuild_base;

const MAX_CHUNK_RANGE_COUNT: usize = 256;
/// Enough chunks for the largest window. The budget decides how many of them have data in flight.
const MAX_COPY_CHUNK_COUNT: usize = 8;
const MAX_CHECK_CHUNK_COUNT: usize = 16;
/// The periodic scrub is this many times slower while a member's writes wait for its device.
const BACKLOG_INTERVAL_FACTOR: u32 = 8;

/// The most versions in the first scan of a chunk.
#[derive(Clone, Copy)]
pub(super) struct ScanLimits {
    pub index_entry_count: u32,
    /// For a scan that reads data.
    pub data_entry_count: u32,
}

/// Finds the ranges that may differ between the members and a rebuild target.
struct ChangeListing {
    target: LinkId,
    /// The lineage of the target, whose cursor follows the traversal.
    plan: Lineage,
    next_block: BlockIndex,
    queries: Option<Vec<QueryKey>>,
}

pub(super) struct Traversal {
    /// Each chunk starts with a copy.
    planner: Planner,
    listing: Option<ChangeListing>,
    /// Ascending and disjoint.
    pending_ranges: VecDeque<BlockRange>,
    pub chunks: Vec<Chunk>,
    /// The end of the highest chunk that a scan has delimited.
    pub scanned_end: BlockIndex,
    /// See [`Chunk::scan_density`].
    scan_density: (u64, u64),
    /// With this delay for each version, the traversal has one chunk at a time.
    entry_interval: Option<Duration>,
    next_chunk_at: Instant,
    pub results: ChunkResults,
    sync_queries: Option<(Vec<DiskId>, Vec<QueryKey>)>,
}

impl Traversal {
    pub fn new(start: Instant, planner: Planner, range: BlockRange) -> Self {
        Self {
            planner,
            listing: None,
            pending_ranges: [range].into_iter().filter(|range| !range.is_empty()).collect(),
            chunks: Vec::new(),
            scanned_end: 0,
            scan_density: (0, 0),
            entry_interval: None,
            next_chunk_at: start,
            results: ChunkResults::default(),
            sync_queries: None,
        }
    }

    /// Limits the traversal to one version in each `entry_interval`, however much the budget permits.
    pub fn with_entry_interval(self, entry_interval: Duration) -> Self {
        Self { entry_interval: Some(entry_interval), ..self }
    }

    pub fn for_rebuild(
        now: Instant,
        target: LinkId,
        plan: Lineage,
        exact_prefix: Option<Sequence>,
    ) -> Self {
        let listing = Some(ChangeListing { target, plan, next_block: 0, queries: None });
        let planner = Planner::Rebuild(RebuildPlanner::new(target, exact_prefix));
        Self { listing, ..Self::new(now, planner, 0..0) }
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

    pub fn advance(&mut self, context: &mut Context, limits: ScanLimits) {
        context.budget.settle_charges(context.now, context.replicas);
        let mut new_ranges = Vec::new();
        for chunk in &mut self.chunks {
            chunk.advance(context, &mut self.results);
            new_ranges.append(&mut chunk.excess_ranges);
            if let Some(density) = chunk.scan_density.take() {
                (self.scan_density, self.scanned_end) =
                    (density, self.scanned_end.max(chunk.end_block()));
            }
        }
        self.chunks.retain(|chunk| !chunk.is_finished());
        if let Some(listing) = &mut self.listing {
            listing.collect_ranges(context, &mut new_ranges);
            if self.pending_ranges.len() + new_ranges.len() < MAX_CHUNK_RANGE_COUNT {
                listing.request_ranges(context);
            }
        }
        self.add_pending_ranges(new_ranges);

        while let Some(mut chunk) = self.take_chunk(context, limits) {
            chunk.advance(context, &mut self.results);
            self.chunks.push(chunk);
        }
        if self.chunks.is_empty() && context.now < self.next_chunk_at {
            context.budget.release_idle_shares();
        }
        let cursor = self.get_cursor();
        if let Some(listing) = &mut self.listing {
            listing.persist_cursor(context, cursor);
        }
    }

    /// Returns the next chunk, if it may start now.
    fn take_chunk(&mut self, context: &mut Context, limits: ScanLimits) -> Option<Chunk> {
        let max_chunk_count = match self.planner {
            _ if self.entry_interval.is_some() => 1,
            Planner::Rebuild(_) => MAX_COPY_CHUNK_COUNT,
            Planner::Check(_) | Planner::Inspect(_) => MAX_CHECK_CHUNK_COUNT,
        };
        if self.pending_ranges.is_empty()
            || context.now < self.next_chunk_at
            || self.chunks.len() >= max_chunk_count
        {
            return None;
        }
        let entry_limit = match self.planner {
            Planner::Rebuild(_) => limits.index_entry_count,
            _ => self.request_scan_size(context, limits.data_entry_count)?,
        };
        // Only a scan shows where a chunk ends. A prediction lets the next chunk start before that.
        let (covered_block_count, entry_count) = self.scan_density;
        // The scans grow while other volumes' checks have read their blocks.
        let reuse_entry_limit = match self.planner.find_read_scope(context.replicas) {
            Some(ReadScope::Check(_)) => {
                (2 * entry_count).min(limits.index_entry_count.into()) as u32
            }
            _ => 0,
        }
        .max(entry_limit);
        let predicted_block_count = (covered_block_count * u64::from(reuse_entry_limit))
            .checked_div(entry_count)
            .filter(|_| self.listing.is_none() && self.entry_interval.is_none());
        if predicted_block_count.is_none() && !self.chunks.iter().all(|chunk| chunk.is_delimited) {
            return None;
        }
        let ranges = self.take_ranges(predicted_block_count.unwrap_or(BLOCK_LIMIT).max(1));
        let has_backlog = context.replicas.iter_members().any(|peer| peer.has_disk_backlog);
        let interval_count = entry_limit * if has_backlog { BACKLOG_INTERVAL_FACTOR } else { 1 };
        self.next_chunk_at = context.now + self.entry_interval.unwrap_or_default() * interval_count;
        let mut chunk = Chunk::new(context.now, self.planner.clone(), ranges, entry_limit);
        chunk.reuse_entry_limit = reuse_entry_limit;
        Some(chunk)
    }

    /// The versions that the budget lets a new scan read, or `None` while a share is full.
    fn request_scan_size(&self, context: &mut Context, max_entry_count: u32) -> Option<u32> {
        let scan_count = if self.entry_interval.is_some() { 1 } else { PIPELINE_DEPTH };
        let requests = self.planner.list_scan_requests(context.replicas)?;
        let links =
            requests.iter().filter(|request| request.verifies_data).map(|request| request.link);
        let shares = Vec::from_iter(links.map(|link| context.request_share(link, DataPath::Disk)));
        let entry_count = context.budget.size_scan(context.now, &shares, scan_count)?;
        Some(entry_count.min(max_entry_count.into()) as u32)
    }

    /// Removes the first pending ranges, with at most `block_count` blocks.
    fn take_ranges(&mut self, mut block_count: u64) -> Vec<BlockRange> {
        let mut ranges = Vec::new();
        while block_count > 0
            && ranges.len() < MAX_CHUNK_RANGE_COUNT
            && let Some(range) = self.pending_ranges.pop_front()
        {
            let end = range.end.min(range.start + block_count);
            if end < range.end {
                self.pending_ranges.push_front(end..range.end);
            }
            block_count -= end - range.start;
            ranges.push(range.start..end);
        }
        ranges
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
        if let Some(marker) = self.plan.rebuild.as_mut().filter(|marker| marker.cursor < cursor) {
            marker.cursor = cursor;
            let request = StoreRequest::SetLineage(self.plan.clone());
            context.replicas.outbox.send_store_request(self.target, request);
        }
    }
}
