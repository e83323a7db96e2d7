//! Decides whether a copy may be erased: retired, deleted, emptied or overwritten with lost marks.
//!
//! That takes a check during the same operation, which reads every block and repairs the members from
//! each other. If they lack a block, a copy that may have it stays until an operator accepts the loss. No
//! result outlives the controller, because the next check finds the same lost marks.
//!
//! An erasure needs a check that has read all members that stay. The store of an unreachable replica is
//! not erased when it leaves the placement, but judged again if it returns, so its removal needs only one.
//! The members that a check does not read compare their indexes, and are read in any range with damage.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use pipevol_protocol::{BlockLoss, DiskId, ReplicaDirective, Retention, ShardIndex};

use super::attempt::{ReplicaTracker, Stage};
use super::context::VolumeContext;
use crate::exchange::{Check, CheckSummary, Command, Failure};

const RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_RETRY_DOUBLING_COUNT: u32 = 4;
/// A refusal is reported after this many checks, so that a brief error does not fail a drain command.
const REPORTED_CHECK_COUNT: u32 = 3;
/// A full or damaged target is emptied within one retry after its check, so an older one is of another erasure.
const TARGET_CHECK_LIFETIME: Duration = Duration::from_secs(60);
/// The manager removes a replica that it cannot reach within this time. Otherwise it needs an erasure.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_LISTED_OFFSET_COUNT: usize = 8;

#[derive(Default)]
struct CheckResult {
    /// The replicas that were members during the whole check.
    members: BTreeSet<DiskId>,
    /// Those whose data was read in every range. All were read in a range with a lost block.
    read_members: BTreeSet<DiskId>,
    /// See [`CheckSummary::incomplete_members`].
    incomplete_members: BTreeSet<DiskId>,
    /// See [`CheckSummary::unread_members`].
    unread_members: BTreeSet<DiskId>,
    loss: Option<BlockLoss>,
    /// The shards in which the members lack no block. Empty once that result is outdated.
    intact_shards: BTreeSet<ShardIndex>,
}

struct RunningCheck {
    started_at: Instant,
    report_count: u16,
    result: CheckResult,
    /// Each has reported a lost block since `started_at`, which the check may have read before its loss.
    damaged_shards: BTreeSet<ShardIndex>,
}

#[derive(Default)]
pub(super) struct ErasureGuard {
    /// The members in which the last check left no known defect. Empty once that check is outdated.
    checked_members: BTreeSet<DiskId>,
    /// The replicas that have joined during this operation.
    joined_members: BTreeSet<DiskId>,
    last_result: CheckResult,
    last_ended_at: Option<Instant>,
    running: Option<RunningCheck>,
    refused_replicas: BTreeSet<DiskId>,
    has_surplus: bool,
    last_check_id: u64,
    /// The consecutive checks that found a loss or an incomplete member.
    failed_check_count: u32,
    retry_at: Option<Instant>,
}

fn is_unreachable(context: &VolumeContext, replica: DiskId) -> bool {
    context.trackers.get(&replica).is_some_and(|tracker| {
        matches!(tracker.last_failure, Some(Failure::Disconnected | Failure::Unresponsive))
            && tracker.attempt.as_ref().is_none_or(|attempt| attempt.stage < Stage::Opened)
    })
}

impl ErasureGuard {
    /// Whether `departing` has nothing that the `remaining` members need. If not, this starts a check.
    pub fn permits_erasure(
        &mut self,
        now: Instant,
        context: &mut VolumeContext,
        departing: DiskId,
        remaining: &[DiskId],
    ) -> bool {
        let is_removable = self.permits_removal(context, departing, remaining);
        if is_removable && self.has_read_all(remaining) {
            self.refused_replicas.remove(&departing);
            return true;
        }
        self.refused_replicas.insert(departing);
        let check_at = match self.last_ended_at {
            Some(ended_at) if is_removable && is_unreachable(context, departing) => {
                ended_at + REMOVAL_TIMEOUT
            }
            _ => self.retry_at.unwrap_or(now),
        };
        // The manager can retire a replica before the commit of its successor's join is answered.
        let is_joining = context.spec.replicas.iter().any(|replica| {
            context.committer.may_be_member(replica.disk)
                && !context.committer.is_member(replica.disk)
        });
        if self.running.is_none() && !is_joining && context.check_deadline(now, check_at) {
            self.start_check(now, context, departing, remaining);
        }
        false
    }

    /// Whether `departing` may leave the placement, provided that its store is kept.
    pub fn permits_removal(
        &self,
        context: &VolumeContext,
        departing: DiskId,
        remaining: &[DiskId],
    ) -> bool {
        // A complete member is not exchanged for one that has not been read back.
        let is_needed = self.checked_members.contains(&departing)
            && remaining.iter().any(|disk| !self.is_verified(disk));
        remaining.iter().any(|disk| self.is_verified(disk))
            && !is_needed
            && !self.may_have_lost_block(context, departing)
    }

    /// Whether the last check read each of `remaining` that was a member then.
    fn has_read_all(&self, remaining: &[DiskId]) -> bool {
        let CheckResult { members, read_members, .. } = &self.last_result;
        remaining.iter().all(|disk| read_members.contains(disk) || !members.contains(disk))
    }

    /// Whether a current check has read every block of `member`, and left it complete.
    fn is_verified(&self, member: &DiskId) -> bool {
        self.checked_members.contains(member) && self.last_result.read_members.contains(member)
    }

    fn start_check(
        &mut self,
        now: Instant,
        context: &mut VolumeContext,
        departing: DiskId,
        remaining: &[DiskId],
    ) {
        tracing::debug!("members are checked before a copy is erased");
        let members = BTreeSet::from_iter(context.committer.membership.healthy_set.iter().copied());
        let mut read_members = BTreeSet::from_iter(remaining.iter().copied());
        if !members.contains(&departing) && is_unreachable(context, departing) {
            // The sources of a new member were read for its rebuild.
            let stays = |disk: DiskId| {
                context
                    .find_replica(disk)
                    .is_some_and(|replica| replica.directive == ReplicaDirective::Active)
            };
            read_members.retain(|disk| self.joined_members.contains(disk) && stays(*disk));
        }
        if read_members.is_empty() || self.last_ended_at.is_some() {
            read_members = members.clone();
        }
        self.last_check_id += 1;
        context.broadcast_command(Command::StartCheck {
            check: Check::BeforeErasure(self.last_check_id),
            read_members: (read_members != members).then(|| read_members.clone()),
        });
        self.running = Some(RunningCheck {
            started_at: now,
            report_count: 0,
            result: CheckResult { members, read_members, ..CheckResult::default() },
            damaged_shards: BTreeSet::new(),
        });
    }

    /// As [`Self::permits_erasure`], for a rebuild target. One that stays full would keep a check valid without end.
    pub fn permits_target_erasure(
        &mut self,
        now: Instant,
        context: &mut VolumeContext,
        target: DiskId,
        members: &[DiskId],
    ) -> bool {
        if self.last_ended_at.is_some_and(|time| time + TARGET_CHECK_LIFETIME <= now) {
            self.expire_clean_check();
        }
        self.permits_erasure(now, context, target, members)
    }

    /// Whether a store of `shard` has nothing that the `members` need, whatever they lack in other shards.
    /// Valid after [`Self::permits_target_erasure`].
    pub fn permits_store_erasure(&self, shard: ShardIndex, members: &[DiskId]) -> bool {
        self.last_result.intact_shards.contains(&shard)
            && members.iter().any(|member| self.is_verified(member))
            && self.has_read_all(members)
    }

    /// `lost_offsets` are the volume byte offsets of [`CheckSummary::lost_blocks`].
    pub fn handle_result(
        &mut self,
        now: Instant,
        id: u64,
        shard: ShardIndex,
        summary: &CheckSummary,
        lost_offsets: Vec<u64>,
        shard_count: u16,
    ) {
        let Some(check) = self.running.as_mut().filter(|_| id == self.last_check_id) else {
            return;
        };
        check.report_count += 1;
        check.result.incomplete_members.extend(&summary.incomplete_members);
        check.result.unread_members.extend(&summary.unread_members);
        if summary.lost_block_count > 0 {
            let loss = check.result.loss.get_or_insert_default();
            loss.block_count += summary.lost_block_count;
            loss.offsets.extend(lost_offsets);
            loss.offsets.sort_unstable();
            loss.offsets.truncate(MAX_LISTED_OFFSET_COUNT);
        } else {
            check.result.intact_shards.insert(shard);
        }
        let finished = self.running.take_if(|check| check.report_count == shard_count);
        let Some(RunningCheck { started_at, result, damaged_shards, .. }) = finished else {
            return;
        };
        let has_failed = result.loss.is_some() || !result.incomplete_members.is_empty();
        self.failed_check_count = if has_failed { self.failed_check_count + 1 } else { 0 };
        let delay = match self.failed_check_count.checked_sub(REPORTED_CHECK_COUNT) {
            Some(count) => {
                RETRY_DELAY.max(now - started_at) * (1 << count.min(MAX_RETRY_DOUBLING_COUNT))
            }
            None => RETRY_DELAY,
        };
        self.retry_at = has_failed.then_some(now + delay);
        self.checked_members = &result.members - &result.incomplete_members;
        (self.last_result, self.last_ended_at) = (result, Some(now));
        if !damaged_shards.is_disjoint(&self.last_result.intact_shards) {
            tracing::debug!("check has missed a block that was lost while it ran");
            self.expire_clean_check();
        }
    }

    /// A read outside the check has found no intact copy of a block of `shard`.
    pub fn handle_reported_loss(&mut self, shard: ShardIndex) {
        self.expire_clean_check();
        self.running.iter_mut().for_each(|check| _ = check.damaged_shards.insert(shard));
    }

    /// Whether the members lack a block that the last check did not read on `replica`. After an accepted
    /// loss, that protects only a replica that has joined since, because its rebuild may have read only a sample.
    fn may_have_lost_block(&self, context: &VolumeContext, replica: DiskId) -> bool {
        let CheckResult { members, unread_members, loss, .. } = &self.last_result;
        match loss {
            None => false,
            Some(_) if self.has_accepted_loss(context) => {
                !members.contains(&replica) && context.committer.is_member(replica)
            }
            Some(_) => !members.contains(&replica) || unread_members.contains(&replica),
        }
    }

    pub fn has_accepted_loss(&self, context: &VolumeContext) -> bool {
        self.last_result.loss.is_some() && self.last_result.loss == context.spec.accepted_loss
    }

    /// Whether a retiring `replica` must join before it departs, because it may restore a block. One whose
    /// rebuild is running, or has waited for an accepted loss, may still restore some of those blocks.
    pub fn needs_comparison(&self, context: &VolumeContext, replica: DiskId) -> bool {
        let may_restore_blocks = |tracker: &ReplicaTracker| {
            tracker.has_lost_blocks()
                || tracker.has_damaged_store()
                || tracker
                    .attempt
                    .as_ref()
                    .is_some_and(|attempt| attempt.stage >= Stage::Rebuilding)
        };
        self.may_have_lost_block(context, replica)
            || (self.has_accepted_loss(context)
                && context.trackers.get(&replica).is_some_and(may_restore_blocks))
    }

    pub fn get_retention(&self, context: &VolumeContext) -> Option<Retention> {
        let is_rebuilding = |disk| {
            context.get_attempt(disk).is_some_and(|attempt| attempt.stage >= Stage::Rebuilding)
        };
        let refused = self.refused_replicas.iter().copied();
        let disks = Vec::from_iter(
            refused.filter(|disk| context.find_replica(*disk).is_some() && !is_rebuilding(*disk)),
        );
        if disks.is_empty() || self.failed_check_count < REPORTED_CHECK_COUNT {
            return None;
        }
        let has_loss = disks.iter().any(|disk| self.may_have_lost_block(context, *disk));
        let loss = self.last_result.loss.clone().filter(|_| has_loss);
        let incomplete = Vec::from_iter(self.last_result.incomplete_members.iter().copied());
        let cause = match &loss {
            Some(BlockLoss { block_count, offsets }) => format!(
                "it may have the only copy of {block_count} unreadable blocks, first at byte offsets {offsets:?}"
            ),
            None if incomplete.is_empty() => return None,
            None => format!(
                "the replica on {} fails to store or return some blocks; check that disk and its free space",
                context.join_node_names(&incomplete)
            ),
        };
        let reason =
            format!("the replica on {} is kept, because {cause}", context.join_node_names(&disks));
        Some(Retention { disks, loss, reason })
    }

    /// The members have changed, or have failed a read. A check that found a loss stays valid: retiring
    /// replicas then join in order to be read, and two would outdate each other's check without end.
    pub fn expire_clean_check(&mut self) {
        self.last_result.intact_shards.clear();
        if self.last_result.loss.is_none() {
            self.checked_members.clear();
        }
    }

    /// A new member is read back before it replaces a copy.
    pub fn handle_join(&mut self, member: DiskId) {
        self.joined_members.insert(member);
        self.expire_clean_check();
        self.reset_backoff();
    }

    pub fn reset_backoff(&mut self) {
        (self.failed_check_count, self.retry_at) = (0, None);
    }

    /// A copy to `replica` has met a loss that the last check may not have seen.
    pub fn handle_lost_blocks(&mut self, replica: DiskId) {
        self.expire_clean_check();
        self.last_result.members.remove(&replica);
    }

    pub fn forget_member(&mut self, member: DiskId) {
        self.checked_members.remove(&member);
        self.running.iter_mut().for_each(|check| _ = check.result.members.remove(&member));
    }

    /// A check counts for one period with a surplus replica, or else with a stale one that must be
    /// emptied or overwritten with lost marks.
    pub fn expire_checks(&mut self, context: &mut VolumeContext) {
        let has_surplus = context.spec.replicas.len() > context.spec.replica_count.into();
        let had_surplus = std::mem::replace(&mut self.has_surplus, has_surplus);
        let has_blocked_target = context.trackers.iter().any(|(disk, tracker)| {
            (tracker.last_failure == Some(Failure::Full)
                || tracker.has_damaged_store()
                || tracker.has_lost_blocks())
                && !context.committer.is_member(*disk)
        });
        if has_surplus != had_surplus || !(has_surplus || has_blocked_target) {
            self.end_operation(context);
        }
    }

    /// A later erasure needs a new check.
    pub fn end_operation(&mut self, context: &mut VolumeContext) {
        let Self { has_surplus, last_check_id, .. } = *self;
        if self.running.is_some() {
            context.broadcast_command(Command::CancelCheck(Check::BeforeErasure(last_check_id)));
        }
        *self = Self { has_surplus, last_check_id, ..Self::default() };
    }
}
