//! Copies the versions that one scan found to differ to one target, each from any source that has it
//! intact.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeInclusive};

use pipevol_protocol::{
    BLOCK_SIZE, BlockData, BlockIndex, BlockRange, BlockRun, Content, Generation, RepairToken,
    StoreReply, StoreRequest, VersionKey, append_range,
};

use super::chunk::Context;
use super::comparison::Differences;
use super::loss_guard::{LossGuard, Restoration};
use super::reads::split_runs;
use super::replica_set::{QueryKey, QueryOutcome, QueryOwner};
use crate::exchange::LinkId;

/// The differences that one repair request carries.
struct Batch {
    keys: RangeInclusive<VersionKey>,
    intact_data: BTreeMap<VersionKey, BlockData>,
    /// The sources that have been asked.
    source_count: usize,
}

enum Transfer {
    Reading { query: QueryKey, keys: Vec<VersionKey>, batch: Batch },
    Writing { query: QueryKey },
}

pub(super) struct Copying {
    pub sources: Vec<LinkId>,
    target: LinkId,
    token: RepairToken,
    pub differences: Differences,
    /// The differences after this bound are in no transfer yet.
    cursor: Bound<VersionKey>,
    transfers: Vec<Transfer>,
    /// Every source has answered without an intact copy of these.
    pub unreadable_keys: BTreeSet<VersionKey>,
    /// The unreadable versions that have been marked as lost.
    pub marked_versions: Differences,
    pub has_refused_mark: bool,
    /// The target has data in these blocks that no lost mark may replace.
    pub protected_blocks: BTreeSet<BlockIndex>,
}

impl Copying {
    pub fn new(
        sources: Vec<LinkId>,
        target: LinkId,
        token: RepairToken,
        differences: Differences,
    ) -> Self {
        let (transfers, unreadable_keys, marked_versions, has_refused_mark) = Default::default();
        Self {
            sources,
            target,
            token,
            differences,
            cursor: Bound::Unbounded,
            transfers,
            unreadable_keys,
            marked_versions,
            has_refused_mark,
            protected_blocks: BTreeSet::new(),
        }
    }

    /// Valid after [`Self::advance_transfers`].
    pub fn is_finished(&self) -> bool {
        self.transfers.is_empty()
    }

    /// With `marks_lost`, an unreadable version is marked as lost. Otherwise its block is skipped.
    pub fn advance_transfers(
        &mut self,
        context: &mut Context,
        guard: &LossGuard,
        marks_lost: bool,
    ) {
        for transfer in std::mem::take(&mut self.transfers) {
            let (Transfer::Reading { query, .. } | Transfer::Writing { query }) = transfer;
            match (context.replicas.poll_queries(&[query]), transfer) {
                (QueryOutcome::Pending, transfer) => self.transfers.push(transfer),
                (QueryOutcome::Answered(replies), Transfer::Reading { keys, mut batch, .. }) => {
                    let [StoreReply::Blocks(runs)] = &replies[..] else { continue };
                    for (key, run) in keys.into_iter().zip(split_runs(runs)) {
                        if let BlockRun::Data(data) = run
                            && self.differences.get(&key)
                                == Some(&Some(Content::Data(data.checksums[0])))
                            && data.is_intact()
                        {
                            batch.intact_data.insert(key, data);
                        }
                    }
                    self.advance_batch(context, batch, guard, marks_lost);
                }
                // The next scan finds what an interrupted transfer has left.
                _ => {}
            }
        }
        while self.transfers.len() < context.concurrency
            && let Some(batch) = self.take_batch(context)
        {
            self.advance_batch(context, batch, guard, marks_lost);
        }
    }

    fn take_batch(&mut self, context: &Context) -> Option<Batch> {
        for link in self.sources.iter().chain([&self.target]) {
            context.replicas.find_by_link(*link)?;
        }
        let mut remaining =
            self.differences.range((self.cursor, Bound::Unbounded)).map(|(key, _)| *key);
        let first = remaining.next()?;
        let last = remaining.take(context.copy_version_count - 1).last().unwrap_or(first);
        // The versions of a block change in one repair, so a crash leaves the block whole.
        // That includes a `Zero` that a live trim adds during the read.
        let last = VersionKey { generation: Generation(u32::MAX), ..last };
        self.cursor = Bound::Excluded(last);
        Some(Batch { keys: first..=last, intact_data: BTreeMap::new(), source_count: 0 })
    }

    /// Asks the next source for the data that `batch` still lacks, or else sends it to the target.
    fn advance_batch(
        &mut self,
        context: &mut Context,
        mut batch: Batch,
        guard: &LossGuard,
        marks_lost: bool,
    ) {
        let missing = self.differences.range(batch.keys.clone()).filter(|(key, content)| {
            matches!(content, Some(Content::Data(_))) && !batch.intact_data.contains_key(key)
        });
        let keys = Vec::from_iter(missing.map(|(key, _)| *key));
        let transfer = match self.sources.get(batch.source_count) {
            Some(&source) if !keys.is_empty() => {
                batch.source_count += 1;
                let owner = QueryOwner::Job(context.job);
                let query = context.replicas.send_query(context.now, source, owner, |tag| {
                    StoreRequest::ReadVersions { tag, keys: keys.clone() }
                });
                Transfer::Reading { query, keys, batch }
            }
            _ => {
                self.unreadable_keys.extend(&keys);
                let differences = self.differences.range(batch.keys.clone());
                let lost = differences.filter(|(_, content)| content.is_some_and(Content::is_lost));
                let mut skipped_blocks =
                    BTreeSet::from_iter(lost.map(|(key, _)| key).chain(&keys).map(|key| key.block));
                skipped_blocks
                    .retain(|&block| !guard.permits_mark(context.replicas, &(block..block + 1)));
                self.has_refused_mark |= !skipped_blocks.is_empty();
                let is_skipped =
                    |block: &BlockIndex| !marks_lost || self.protected_blocks.contains(block);
                skipped_blocks.extend(keys.iter().map(|key| key.block).filter(is_skipped));
                Transfer::Writing { query: self.write_batch(context, batch, &skipped_blocks) }
            }
        };
        let (Transfer::Reading { query, .. } | Transfer::Writing { query }) = transfer;
        if context.replicas.queries.contains_key(query) {
            self.transfers.push(transfer);
        }
    }

    fn write_batch(
        &mut self,
        context: &mut Context,
        mut batch: Batch,
        skipped_blocks: &BTreeSet<BlockIndex>,
    ) -> QueryKey {
        let copied_bytes = (batch.intact_data.len() * BLOCK_SIZE) as u64;
        context
            .replicas
            .update_statistics(self.target, |statistics| statistics.copied_bytes += copied_bytes);
        let is_sent = |key: &VersionKey| !skipped_blocks.contains(&key.block);
        let differences = self.differences.range(batch.keys).filter(|(key, _)| is_sent(key));
        let (mut restored_ranges, mut has_new_mark) = (Vec::new(), false);
        let versions = differences.map(|(key, content)| {
            let run = match (content, batch.intact_data.remove(key)) {
                (_, Some(data)) => BlockRun::Data(data),
                (None, _) => BlockRun::Absent(1),
                (Some(Content::Zero), _) => BlockRun::Zero(1),
                (Some(unreadable), _) => {
                    if !unreadable.is_lost() {
                        self.marked_versions.insert(*key, *content);
                        has_new_mark = true;
                    }
                    match unreadable.to_lost() {
                        Content::LostData(checksum) => BlockRun::LostData(checksum),
                        _ => BlockRun::Lost(1),
                    }
                }
            };
            if !matches!(run, BlockRun::Lost(_) | BlockRun::LostData(_)) {
                append_range(&mut restored_ranges, key.block..key.block + 1);
            }
            (*key, run)
        });
        let (versions, link) = (versions.collect(), self.target);
        context
            .restorations
            .extend(restored_ranges.into_iter().map(|blocks| Restoration { link, blocks }));
        if has_new_mark {
            context.replicas.record_damage(link);
        }
        send_repair(context, link, self.token, Vec::new(), versions)
    }
}

pub(super) fn send_repair(
    context: &mut Context,
    target: LinkId,
    token: RepairToken,
    ranges: Vec<BlockRange>,
    versions: Vec<(VersionKey, BlockRun)>,
) -> QueryKey {
    let build_request = |tag| StoreRequest::Repair { tag, token, ranges, versions };
    context.replicas.send_query(context.now, target, QueryOwner::Job(context.job), build_request)
}
