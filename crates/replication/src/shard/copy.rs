//! Copies the versions that one scan found to differ to one target, each from any source that has it
//! intact.
//!
//! A batch is read, waits for the target's share of the budget, and is written. Each source and the
//! target have their own shares, so reads from all members overlap the writes.
//!
//! Where it can, the target fetches a batch from a source itself, and the repair has only the checksums. The
//! controller relays whatever that fetch lacks, so only its own reads can show that a version is unreadable.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::ops::{Bound, Range, RangeInclusive};
use std::time::Instant;

use pipevol_protocol::{
    BLOCK_SIZE, BlockData, BlockIndex, BlockRun, Checksum, Content, FetchedRun, Generation,
    RepairToken, StoreReply, StoreRequest, Tag, VersionKey, append_range,
};
use smallvec::SmallVec;

use super::chunk::Context;
use super::fetch_paths::send_fetch;
use super::job_budget::{BlockShare, DataPath, FETCH_ROUND_TRIP_COUNT, PIPELINE_DEPTH};
use super::loss_guard::{LossGuard, Restoration};
use super::replica_set::{QueryKey, QueryOutcome};
use super::scan::Differences;
use crate::exchange::LinkId;

/// The differences that one repair request carries.
struct Batch {
    keys: RangeInclusive<VersionKey>,
    /// As the sources have sent them.
    runs: Vec<Run>,
    /// The versions that were read intact, in ascending order.
    intact_blocks: Vec<IntactBlock>,
    /// The versions that no source has returned, each with the checksum that its scan listed.
    missing_versions: Vec<(VersionKey, Checksum)>,
    /// The sources that have not been asked. The last one is next.
    sources: SmallVec<[LinkId; 4]>,
}

enum Run {
    Relayed(BlockData),
    /// The target has the bytes. There is a checksum for each key of the fetch.
    Fetched {
        fetch: Tag,
        checksums: Vec<Option<Checksum>>,
    },
}

struct IntactBlock {
    key: VersionKey,
    run_index: usize,
    /// In blocks.
    offset: usize,
}

struct Read {
    query: QueryKey,
    /// Present if the target fetches the batch from this replica.
    fetch_source: Option<LinkId>,
    started_at: Instant,
    batch: Batch,
}

/// Consecutive blocks of a repair request.
enum Piece {
    Data { run_index: usize, offsets: Range<usize> },
    Marker(BlockRun),
}

pub(super) struct Copying {
    sources: Vec<LinkId>,
    target: LinkId,
    token: RepairToken,
    pub differences: Differences,
    /// The differences after this bound are in no batch yet. It is absent once no batch will follow.
    cursor: Option<Bound<VersionKey>>,
    reads: Vec<Read>,
    /// They wait for the target's share.
    unsent_batches: VecDeque<Batch>,
    writes: Vec<QueryKey>,
    /// Every source has answered without an intact copy of these.
    pub unreadable_keys: BTreeSet<VersionKey>,
    /// The unreadable versions that have been marked as lost.
    pub marked_versions: Differences,
    pub has_refused_mark: bool,
    /// The target has data in these blocks that no lost mark may replace.
    pub protected_blocks: BTreeSet<BlockIndex>,
}

impl Run {
    /// The blocks at `offsets` must be intact.
    fn slice_blocks(&self, offsets: Range<usize>) -> BlockRun {
        match self {
            Self::Relayed(data) => BlockRun::Data(data.slice_blocks(offsets)),
            Self::Fetched { fetch, checksums } => BlockRun::Fetched(FetchedRun {
                fetch: *fetch,
                offset: offsets.start as u32,
                checksums: checksums[offsets].iter().flatten().copied().collect(),
            }),
        }
    }
}

impl Batch {
    /// `runs` answer the `missing_versions`.
    fn add_reply(&mut self, runs: SmallVec<[BlockRun; 1]>) {
        let mut versions = std::mem::take(&mut self.missing_versions).into_iter();
        for run in runs {
            let run_versions = versions.by_ref().take(run.block_count() as usize);
            let BlockRun::Data(data) = run else {
                self.missing_versions.extend(run_versions);
                continue;
            };
            for (offset, (key, checksum)) in run_versions.enumerate() {
                let bytes = &data.bytes[offset * BLOCK_SIZE..][..BLOCK_SIZE];
                if data.checksums[offset] == checksum && Checksum::compute(bytes) == checksum {
                    self.intact_blocks.push(IntactBlock {
                        key,
                        run_index: self.runs.len(),
                        offset,
                    });
                } else {
                    self.missing_versions.push((key, checksum));
                }
            }
            self.runs.push(Run::Relayed(data));
        }
        self.missing_versions.extend(versions);
        self.intact_blocks.sort_by_key(|block| block.key);
    }

    /// `checksums` answer the `missing_versions` of a batch that has no other read.
    fn add_fetched_blocks(&mut self, fetch: Tag, checksums: Vec<Option<Checksum>>) {
        for (offset, (key, checksum)) in (0..).zip(std::mem::take(&mut self.missing_versions)) {
            if checksums.get(offset) == Some(&Some(checksum)) {
                self.intact_blocks.push(IntactBlock { key, run_index: self.runs.len(), offset });
            } else {
                self.missing_versions.push((key, checksum));
            }
        }
        self.runs.push(Run::Fetched { fetch, checksums });
    }

    /// What the repair of this batch passes through.
    fn get_write_path(&self) -> DataPath {
        match self.runs[..] {
            [Run::Fetched { .. }] => DataPath::Disk,
            _ => DataPath::DiskAndLink,
        }
    }

    /// A live mutation can replace a version at any time before its repair is sent.
    fn drop_superseded_versions(&mut self, differences: &Differences) {
        self.missing_versions.retain(|(key, checksum)| {
            differences.get(key) == Some(&Some(Content::Data(*checksum)))
        });
    }
}

impl Copying {
    pub fn new(
        sources: Vec<LinkId>,
        target: LinkId,
        token: RepairToken,
        differences: Differences,
    ) -> Self {
        Self {
            sources,
            target,
            token,
            differences,
            cursor: Some(Bound::Unbounded),
            reads: Vec::new(),
            unsent_batches: VecDeque::new(),
            writes: Vec::new(),
            unreadable_keys: BTreeSet::new(),
            marked_versions: Differences::new(),
            has_refused_mark: false,
            protected_blocks: BTreeSet::new(),
        }
    }

    /// Valid after [`Self::advance_transfers`].
    pub fn is_finished(&self) -> bool {
        self.cursor.is_none()
            && self.reads.is_empty()
            && self.unsent_batches.is_empty()
            && self.writes.is_empty()
    }

    /// With `marks_lost`, an unreadable version is marked as lost. Otherwise its block is skipped.
    pub fn advance_transfers(
        &mut self,
        context: &mut Context,
        guard: &LossGuard,
        marks_lost: bool,
    ) {
        self.writes.retain(|query| {
            matches!(context.replicas.poll_queries(&[*query]), QueryOutcome::Pending)
        });
        for mut read in std::mem::take(&mut self.reads) {
            match context.replicas.poll_queries(&[read.query]) {
                QueryOutcome::Pending
                    if read
                        .fetch_source
                        .is_some_and(|link| context.replicas.find_by_link(link).is_none()) =>
                {
                    // The target would wait for that source until its timeout.
                    context.replicas.queries.remove(read.query);
                }
                QueryOutcome::Pending => self.reads.push(read),
                QueryOutcome::Answered(mut replies) => {
                    match (replies.pop(), read.fetch_source) {
                        (Some(StoreReply::Blocks(runs)), None) => read.batch.add_reply(runs),
                        (Some(StoreReply::Fetched(Some(checksums))), Some(_)) => {
                            context.fetch_paths.pacer.record_latency(context.now - read.started_at);
                            read.batch.add_fetched_blocks(read.query.to_tag(), checksums)
                        }
                        (_, Some(source)) => {
                            context.fetch_paths.record_failure(context.now, source)
                        }
                        (_, None) => continue,
                    }
                    read.batch.drop_superseded_versions(&self.differences);
                    self.read_batch(context, read.batch);
                }
                // The next scan finds what an interrupted transfer has left.
                QueryOutcome::Interrupted => {}
            }
        }
        loop {
            while let Some(path) = self.unsent_batches.front().map(Batch::get_write_path)
                && context.request_share(self.target, path).free_block_count > 0
                && let Some(batch) = self.unsent_batches.pop_front()
            {
                self.write_batch(context, batch, guard, marks_lost);
            }
            let Some(batch) = self.take_batch(context) else { break };
            match batch.sources.last().filter(|link| context.fetch_paths.is_usable(**link)) {
                Some(&source) if !batch.missing_versions.is_empty() => {
                    self.fetch_batch(context, source, batch)
                }
                _ => self.read_batch(context, batch),
            }
        }
        context.budget.buffered_block_count += self.count_buffered_blocks();
    }

    fn count_buffered_blocks(&self) -> u64 {
        self.unsent_batches.iter().map(|batch| batch.intact_blocks.len().max(1) as u64).sum()
    }

    /// Returns the next differences, with the least loaded source first, if the budget permits their read.
    fn take_batch(&mut self, context: &mut Context) -> Option<Batch> {
        let mut remaining = self.differences.range((self.cursor?, Bound::Unbounded)).peekable();
        let mut links = self.sources.iter().chain([&self.target]);
        let is_connected = links.all(|link| context.replicas.find_by_link(*link).is_some());
        let Some(&(&first, _)) = remaining.peek().filter(|_| is_connected) else {
            self.cursor = None;
            return None;
        };
        let target_share = context.request_share(self.target, DataPath::DiskAndLink);
        let buffered_count = context.budget.buffered_block_count + self.count_buffered_blocks();
        if buffered_count >= target_share.limit_block_count {
            return None;
        }
        let mut sources = SmallVec::<[_; 4]>::from_iter(
            self.sources
                .iter()
                .rev()
                .map(|link| (*link, context.request_share(*link, DataPath::DiskAndLink))),
        );
        // Sources with equally many blocks in flight take turns. By the free part of its share, the one with the
        // larger window would get every read that the target permits.
        let turn = context.budget.batch_count.checked_rem(sources.len());
        sources.rotate_left(turn.unwrap_or(0));
        sources.sort_by_key(|(_, BlockShare { limit_block_count, free_block_count, .. })| {
            (*free_block_count > 0, Reverse(limit_block_count - free_block_count))
        });
        let source_share = sources.last().map_or(target_share, |(_, share)| *share);
        let is_fetched =
            sources.last().is_some_and(|(link, _)| context.fetch_paths.is_usable(*link));
        let Context { now, replicas, budget, fetch_paths, .. } = context;
        let mut permits_fetch = || {
            budget.permits_fetch(*now, replicas, self.target)
                && fetch_paths.pacer.permits_fetch(*now)
        };
        if source_share.free_block_count == 0 || (is_fetched && !permits_fetch()) {
            return None;
        }
        context.budget.batch_count += 1;
        // Larger fetches would delay the tenants while the link is half idle.
        let transfer_count = PIPELINE_DEPTH * if is_fetched { FETCH_ROUND_TRIP_COUNT } else { 1 };
        let version_count = (source_share.get_transfer_block_count(PIPELINE_DEPTH))
            .min(target_share.get_transfer_block_count(transfer_count))
            .min(context.copy_version_count as u64);
        let (mut last, mut missing_versions) = (first, Vec::with_capacity(version_count as usize));
        for (index, (key, content)) in (0..).zip(remaining) {
            if index >= version_count && key.block != last.block {
                break;
            }
            last = *key;
            if let Some(Content::Data(checksum)) = content {
                missing_versions.push((*key, *checksum));
            }
        }
        // The versions of a block change in one repair, so a crash leaves the block whole.
        // That includes a `Zero` that a live trim adds during the read.
        let last = VersionKey { generation: Generation(u32::MAX), ..last };
        self.cursor = Some(Bound::Excluded(last));
        let sources = sources.into_iter().map(|(link, _)| link).collect();
        Some(Batch {
            keys: first..=last,
            runs: Vec::new(),
            intact_blocks: Vec::with_capacity(missing_versions.len()),
            missing_versions,
            sources,
        })
    }

    /// `source` is the next one of `batch`. A relay asks it last.
    fn fetch_batch(&mut self, context: &mut Context, source: LinkId, mut batch: Batch) {
        batch.sources.rotate_right(1);
        let keys = Vec::from_iter(batch.missing_versions.iter().map(|(key, _)| *key));
        let block_count = keys.len() as u64;
        let query = send_fetch(context.replicas, context.job, source, self.target, keys);
        if context.replicas.queries.contains_key(query) {
            context.charge_query(query, source, DataPath::DiskAndLink, block_count);
            let share = context.request_share(self.target, DataPath::Link);
            let share_fraction = block_count as f64 / share.limit_block_count as f64;
            context.fetch_paths.pacer.record_start(context.now, share_fraction);
            context.charge_query(query, self.target, DataPath::Link, block_count);
            self.reads.push(Read {
                query,
                fetch_source: Some(source),
                started_at: context.now,
                batch,
            });
        }
    }

    /// Asks the next source for the data that `batch` still lacks, or else queues it for the target.
    fn read_batch(&mut self, context: &mut Context, mut batch: Batch) {
        let versions = &batch.missing_versions;
        let Some(source) = batch.sources.pop().filter(|_| !versions.is_empty()) else {
            return self.unsent_batches.push_back(batch);
        };
        let keys = versions.iter().map(|(key, _)| *key).collect();
        let query = context.send_query(source, |tag| StoreRequest::ReadVersions { tag, keys });
        if context.replicas.queries.contains_key(query) {
            context.charge_query(query, source, DataPath::DiskAndLink, versions.len() as u64);
            self.reads.push(Read { query, fetch_source: None, started_at: context.now, batch });
        }
    }

    /// The blocks of `batch` that would get a lost mark which is not permitted.
    fn list_skipped_blocks(
        &mut self,
        context: &Context,
        batch: &Batch,
        guard: &LossGuard,
        marks_lost: bool,
    ) -> BTreeSet<BlockIndex> {
        let missing = batch.missing_versions.iter().map(|(key, _)| key);
        self.unreadable_keys.extend(missing.clone());
        let differences = self.differences.range(batch.keys.clone());
        let lost = differences.filter(|(_, content)| content.is_some_and(Content::is_lost));
        let mut skipped_blocks = BTreeSet::from_iter(
            lost.map(|(key, _)| key).chain(missing.clone()).map(|key| key.block),
        );
        skipped_blocks.retain(|&block| !guard.permits_mark(context.replicas, &(block..block + 1)));
        self.has_refused_mark |= !skipped_blocks.is_empty();
        let is_skipped = |block: &BlockIndex| !marks_lost || self.protected_blocks.contains(block);
        skipped_blocks.extend(missing.map(|key| key.block).filter(is_skipped));
        skipped_blocks
    }

    fn write_batch(
        &mut self,
        context: &mut Context,
        mut batch: Batch,
        guard: &LossGuard,
        marks_lost: bool,
    ) {
        batch.drop_superseded_versions(&self.differences);
        let skipped_blocks = self.list_skipped_blocks(context, &batch, guard, marks_lost);
        let path = batch.get_write_path();
        let (mut pieces, mut restored_ranges) = (Vec::new(), Vec::new());
        let (mut data_block_count, mut has_new_mark) = (0, false);
        let mut intact_blocks = batch.intact_blocks.iter().peekable();
        let differences = self.differences.range(batch.keys);
        for (key, content) in differences.filter(|(key, _)| !skipped_blocks.contains(&key.block)) {
            while intact_blocks.next_if(|block| block.key < *key).is_some() {}
            let piece = match (content, intact_blocks.next_if(|block| block.key == *key)) {
                (None, _) => Piece::Marker(BlockRun::Absent(1)),
                // A live trim can have replaced the version since its read.
                (Some(Content::Zero), _) => Piece::Marker(BlockRun::Zero(1)),
                (Some(Content::Data(_)), Some(&IntactBlock { run_index, offset, .. })) => {
                    data_block_count += 1;
                    Piece::Data { run_index, offsets: offset..offset + 1 }
                }
                (Some(unreadable), _) => {
                    if !unreadable.is_lost() {
                        self.marked_versions.insert(*key, *content);
                        has_new_mark = true;
                    }
                    Piece::Marker(match unreadable.to_lost() {
                        Content::LostData(checksum) => BlockRun::LostData(checksum),
                        _ => BlockRun::Lost(1),
                    })
                }
            };
            if !matches!(piece, Piece::Marker(BlockRun::Lost(_) | BlockRun::LostData(_))) {
                append_range(&mut restored_ranges, key.block..key.block + 1);
            }
            append_piece(&mut pieces, *key, piece);
        }
        let link = self.target;
        context
            .restorations
            .extend(restored_ranges.into_iter().map(|blocks| Restoration { link, blocks }));
        context.replicas.update_statistics(link, |statistics| {
            statistics.copied_bytes += data_block_count * BLOCK_SIZE as u64;
        });
        if has_new_mark {
            context.replicas.record_damage(link);
        }
        let versions = pieces.into_iter().map(|(key, piece)| match piece {
            Piece::Data { run_index, offsets } => {
                (key, batch.runs[run_index].slice_blocks(offsets))
            }
            Piece::Marker(run) => (key, run),
        });
        let (token, ranges, versions) = (self.token, Vec::new(), versions.collect());
        let query =
            context.send_query(link, |tag| StoreRequest::Repair { tag, token, ranges, versions });
        if context.replicas.queries.contains_key(query) {
            context.charge_query(query, link, path, data_block_count);
            self.writes.push(query);
        }
    }
}

/// Extends the last piece if `piece` continues it, so that one buffer is sent and stored for both.
fn append_piece(pieces: &mut Vec<(VersionKey, Piece)>, key: VersionKey, piece: Piece) {
    if let Some((first, Piece::Data { run_index, offsets })) = pieces.last_mut()
        && let Piece::Data { run_index: next_index, offsets: next_offsets } = &piece
        && (*run_index, offsets.end) == (*next_index, next_offsets.start)
        && key == (VersionKey { block: first.block + offsets.len() as u64, ..*first })
    {
        offsets.end = next_offsets.end;
    } else {
        pieces.push((key, piece));
    }
}
