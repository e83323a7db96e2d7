//! Copies the versions that one scan found to differ from one source to one target.

use std::collections::BTreeSet;
use std::ops::Bound;

use pipevol_protocol::{
    BLOCK_SIZE, BlockRange, BlockRun, Content, StoreReply, StoreRequest, VersionKey,
};

use super::chunk::Context;
use super::comparison::Differences;
use super::reads::split_runs;
use super::replica_set::{QueryKey, QueryOutcome, QueryOwner};
use crate::exchange::LinkId;

enum Transfer {
    /// `data_keys` are the keys from `first` to `last` that need data.
    Reading {
        query: QueryKey,
        first: VersionKey,
        last: VersionKey,
        data_keys: Vec<VersionKey>,
    },
    Writing {
        query: QueryKey,
    },
}

pub(super) struct Copying {
    pub source: LinkId,
    target: LinkId,
    pub differences: Differences,
    /// The differences after this bound are in no transfer yet.
    cursor: Bound<VersionKey>,
    transfers: Vec<Transfer>,
    pub has_unreadable: bool,
}

impl Copying {
    pub fn new(source: LinkId, target: LinkId, differences: Differences) -> Self {
        let (cursor, transfers) = (Bound::Unbounded, Vec::new());
        Self { source, target, differences, cursor, transfers, has_unreadable: false }
    }

    /// Valid after [`Self::advance_transfers`].
    pub fn is_finished(&self) -> bool {
        self.transfers.is_empty()
    }

    pub fn advance_transfers(
        &mut self,
        context: &mut Context,
        mut lost_versions: Option<&mut BTreeSet<VersionKey>>,
    ) {
        for transfer in std::mem::take(&mut self.transfers) {
            let (Transfer::Reading { query, .. } | Transfer::Writing { query }) = transfer;
            match (context.replicas.poll_queries(&[query]), transfer) {
                (QueryOutcome::Pending, transfer) => self.transfers.push(transfer),
                (
                    QueryOutcome::Answered(replies),
                    Transfer::Reading { first, last, data_keys, .. },
                ) => {
                    let [StoreReply::Blocks(runs)] = &replies[..] else { continue };
                    let blocks: Vec<_> = data_keys.into_iter().zip(split_runs(runs)).collect();
                    self.write_versions(
                        context,
                        first,
                        last,
                        &blocks,
                        lost_versions.as_deref_mut(),
                    );
                }
                // The next scan finds what an interrupted transfer has left.
                _ => {}
            }
        }
        while self.transfers.len() < context.concurrency && self.start_transfer(context) {}
    }

    /// Returns false if no transfer can start.
    fn start_transfer(&mut self, context: &mut Context) -> bool {
        if [self.source, self.target]
            .iter()
            .any(|link| context.replicas.find_by_link(*link).is_none())
        {
            return false;
        }
        let mut remaining = self.differences.range((self.cursor, Bound::Unbounded)).peekable();
        let Some(&(&first, _)) = remaining.peek() else { return false };
        let (mut last, mut data_keys) = (first, Vec::new());
        for (index, (key, content)) in remaining.enumerate() {
            // The versions of a block change in one repair, so a crash leaves the block whole.
            if index >= context.copy_version_count && key.block != last.block {
                break;
            }
            last = *key;
            data_keys.extend(matches!(content, Some(Content::Data(_))).then_some(*key));
        }
        self.cursor = Bound::Excluded(last);
        if data_keys.is_empty() {
            self.write_versions(context, first, last, &[], None);
        } else {
            let (owner, keys) = (QueryOwner::Job(context.job), data_keys.clone());
            let query = context.replicas.send_query(context.now, self.source, owner, |tag| {
                StoreRequest::ReadVersions { tag, keys }
            });
            self.transfers.push(Transfer::Reading { query, first, last, data_keys });
        }
        true
    }

    /// Sends the target the remaining differences from `first` to `last`. A version that is not
    /// intact in `blocks` is marked as lost if `lost_versions` is given; otherwise its block is skipped.
    fn write_versions(
        &mut self,
        context: &mut Context,
        first: VersionKey,
        last: VersionKey,
        blocks: &[(VersionKey, BlockRun)],
        mut lost_versions: Option<&mut BTreeSet<VersionKey>>,
    ) {
        let (mut versions, mut skipped_blocks, mut copied_bytes) = (Vec::new(), Vec::new(), 0);
        for (key, content) in self.differences.range(first..=last) {
            let block =
                blocks.binary_search_by_key(key, |block| block.0).map(|index| &blocks[index].1);
            let run = match (content, block, &mut lost_versions) {
                (None, ..) => BlockRun::Absent(1),
                (Some(Content::Zero), ..) => BlockRun::Zero(1),
                (Some(Content::Lost), ..) => BlockRun::Lost(1),
                (Some(Content::Data(checksum)), Ok(BlockRun::Data(data)), _)
                    if data.checksums[0] == *checksum && data.is_intact() =>
                {
                    copied_bytes += BLOCK_SIZE as u64;
                    BlockRun::Data(data.clone())
                }
                (Some(Content::Data(_)), _, Some(lost_versions)) => {
                    tracing::debug!("rebuild marked an unreadable version as lost");
                    lost_versions.insert(*key);
                    BlockRun::Lost(1)
                }
                (Some(Content::Data(_)), _, None) => {
                    skipped_blocks.push(key.block);
                    continue;
                }
            };
            versions.push((*key, run));
        }
        self.has_unreadable |= !skipped_blocks.is_empty();
        versions.retain(|(key, _)| !skipped_blocks.contains(&key.block));
        context
            .replicas
            .update_statistics(self.target, |statistics| statistics.copied_bytes += copied_bytes);
        let query = send_repair(context, self.target, Vec::new(), versions);
        if context.replicas.queries.contains_key(query) {
            self.transfers.push(Transfer::Writing { query });
        }
    }
}

pub(super) fn send_repair(
    context: &mut Context,
    target: LinkId,
    ranges: Vec<BlockRange>,
    versions: Vec<(VersionKey, BlockRun)>,
) -> QueryKey {
    let build_request = |tag| StoreRequest::Repair { tag, ranges, versions };
    context.replicas.send_query(context.now, target, QueryOwner::Job(context.job), build_request)
}
