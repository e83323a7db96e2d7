//! Combines the results of the shards: verification, snapshot usage and damage reports.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use pipevol_protocol::{BlockIndex, DiskId, ShardIndex, SnapshotId, VerifyReport, VolumeEventKind};

use super::{VolumeAction, VolumeController};
use crate::exchange::{Check, CheckSummary, Command};
use crate::striping::BLOCK_BYTES;

const DAMAGE_EVENT_INTERVAL: std::time::Duration = std::time::Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the volume is not serving: {reason}")]
pub struct VerifyError {
    reason: String,
}

/// A result that each shard adds to.
#[derive(Default)]
pub(super) struct Aggregate<T> {
    is_started: bool,
    report_count: u16,
    value: T,
}

#[derive(Default)]
pub(super) struct Verification {
    report: VerifyReport,
    /// The members when the shards were told to start.
    initial_members: BTreeSet<DiskId>,
    unread_members: BTreeSet<DiskId>,
}

pub(super) type Aggregates<T> = BTreeMap<u64, Aggregate<T>>;

/// Returns the value once `shard_count` shards have updated it.
fn update_aggregate<T>(
    aggregates: &mut Aggregates<T>,
    id: u64,
    shard_count: u16,
    update: impl FnOnce(&mut T),
) -> Option<T> {
    let aggregate = aggregates.get_mut(&id)?;
    update(&mut aggregate.value);
    aggregate.report_count += 1;
    if aggregate.report_count < shard_count { None } else { Some(aggregates.remove(&id)?.value) }
}

fn take_unstarted<T>(aggregates: &mut Aggregates<T>) -> impl Iterator<Item = u64> {
    let entries = aggregates.iter_mut();
    entries.filter_map(|(id, aggregate)| {
        (!std::mem::replace(&mut aggregate.is_started, true)).then_some(*id)
    })
}

impl VolumeController {
    /// Compares the stored bytes of the members. Answered by [`VolumeAction::Verified`].
    pub fn start_verify(&mut self, now: Instant, id: u64) {
        self.verifications.entry(id).or_default();
        self.advance(now);
    }

    /// Answered by [`VolumeAction::Usage`], with no snapshots if the volume is unavailable.
    pub fn start_usage_query(&mut self, now: Instant, id: u64) {
        self.usage_queries.entry(id).or_default();
        self.advance(now);
    }

    /// Cancels the queries whose ids fail `is_retained`. A store cannot interrupt a usage query, so
    /// one that has started is still answered.
    pub fn retain_queries(&mut self, is_retained: impl Fn(u64) -> bool) {
        self.usage_queries.retain(|id, query| query.is_started || is_retained(*id));
        for (id, _) in Vec::from_iter(self.verifications.extract_if(.., |id, _| !is_retained(*id)))
        {
            self.context.broadcast_command(Command::CancelCheck(Check::Verify(id)));
        }
    }

    pub(super) fn start_queued_queries(&mut self) {
        for verification in self.verifications.values_mut().filter(|other| !other.is_started) {
            verification
                .value
                .initial_members
                .extend(&self.context.committer.membership.healthy_set);
        }
        let verifications = take_unstarted(&mut self.verifications)
            .map(Check::Verify)
            .map(|check| Command::StartCheck { check, read_members: None });
        // A usage query reads the whole index, so they run one at a time.
        let free_count = usize::from(self.usage_queries.values().all(|query| !query.is_started));
        let usage_queries =
            take_unstarted(&mut self.usage_queries).take(free_count).map(Command::QueryUsage);
        for command in verifications.chain(usage_queries).collect::<Vec<_>>() {
            self.context.broadcast_command(command);
        }
    }

    pub(super) fn fail_queries(&mut self, reason: &str) {
        for id in std::mem::take(&mut self.verifications).into_keys() {
            let result = Err(VerifyError { reason: reason.to_owned() });
            self.context.actions.push_back(VolumeAction::Verified { id, result });
        }
        for id in std::mem::take(&mut self.usage_queries).into_keys() {
            self.context.actions.push_back(VolumeAction::Usage { id, snapshots: Vec::new() });
        }
    }

    pub(super) fn handle_verified(&mut self, shard: ShardIndex, id: u64, summary: CheckSummary) {
        let offsets = self.to_volume_offsets(shard, &summary.mismatch_blocks);
        let lost_offsets = self.to_volume_offsets(shard, &summary.lost_blocks);
        let update =
            |Verification { report, initial_members, unread_members }: &mut Verification| {
                if let Some(compared) = &summary.compared_members {
                    let counts = [report.replica_count, compared.len()];
                    report.replica_count =
                        counts.into_iter().filter(|count| *count > 0).min().unwrap_or(0);
                    unread_members.extend(initial_members.difference(compared));
                }
                report.block_count += summary.version_count;
                report.mismatch_count += summary.mismatch_count;
                report.mismatch_offsets.extend(offsets);
                report.lost_block_count += summary.lost_block_count;
                report.lost_offsets.extend(lost_offsets);
            };
        if let Some(Verification { mut report, unread_members, .. }) =
            update_aggregate(&mut self.verifications, id, self.context.spec.shard_count, update)
        {
            // A member that a move has retired was replaced by one that was read.
            if report.replica_count < self.context.spec.replica_count.into() {
                report.unread_nodes =
                    unread_members.iter().map(|disk| self.context.get_node_name(*disk)).collect();
            }
            self.context.actions.push_back(VolumeAction::Verified { id, result: Ok(report) });
        }
    }

    pub(super) fn handle_usage(&mut self, id: u64, snapshots: Vec<(SnapshotId, u64)>) {
        let update = |totals: &mut BTreeMap<SnapshotId, u64>| {
            snapshots.into_iter().for_each(|(id, bytes)| *totals.entry(id).or_default() += bytes);
        };
        if let Some(totals) =
            update_aggregate(&mut self.usage_queries, id, self.context.spec.shard_count, update)
        {
            self.context
                .actions
                .push_back(VolumeAction::Usage { id, snapshots: totals.into_iter().collect() });
        }
    }

    pub(super) fn handle_damage(
        &mut self,
        now: Instant,
        shard: ShardIndex,
        summary: &CheckSummary,
    ) {
        let CheckSummary { mismatch_count, repaired_count, .. } = *summary;
        let blocks = if summary.lost_block_count > 0 {
            &summary.lost_blocks
        } else {
            &summary.mismatch_blocks
        };
        let offset = self.to_volume_offsets(shard, blocks).first().copied().unwrap_or_default();
        let (kind, advice) = if repaired_count >= mismatch_count {
            (
                VolumeEventKind::CorruptionRepaired,
                "`pipevol volume stats` shows which disk to check",
            )
        } else if summary.lost_block_count == 0 {
            (
                VolumeEventKind::RebuildFailed,
                "the others are intact on another replica, and `pipevol volume stats` shows which disk to replace",
            )
        } else {
            (
                VolumeEventKind::DataLost,
                "the others have no readable copy, so write them again or restore a backup",
            )
        };
        if self
            .damage_event_times
            .get(&kind)
            .is_none_or(|time| *time + DAMAGE_EVENT_INTERVAL <= now)
        {
            self.damage_event_times.insert(kind, now);
            let message = format!(
                "repaired {repaired_count} of {mismatch_count} damaged blocks from offset {offset}; {advice}"
            );
            self.context.emit_event(kind, message);
        }
    }

    pub(super) fn to_volume_offsets(&self, shard: ShardIndex, blocks: &[BlockIndex]) -> Vec<u64> {
        blocks
            .iter()
            .map(|block| self.context.get_striping().to_volume_offset(shard, block * BLOCK_BYTES))
            .collect()
    }
}
