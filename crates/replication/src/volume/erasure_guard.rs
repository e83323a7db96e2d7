//! Lets a copy be erased only after a member that stays was read, or written in full, during the same
//! operation. Otherwise undetected damage there could make the departing copy the only intact one.
//! If the members have lost data, the departing copy must itself have been checked as a member.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use pipevol_protocol::DiskId;

use super::context::VolumeContext;
use crate::exchange::{Check, CheckSummary, Command, Failure};

const RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_RETRY_DOUBLING_COUNT: u32 = 12;

/// Data that no member could read in this many checks is lost, and not behind a transient error.
const MAX_UNREADABLE_CHECK_COUNT: u32 = 3;

struct RunningCheck {
    /// The replicas that have been members since it started.
    members: BTreeSet<DiskId>,
    report_count: u16,
    has_unreadable_data: bool,
}

#[derive(Default)]
pub(super) struct ErasureGuard {
    checked_members: BTreeSet<DiskId>,
    /// The replicas that were members during a whole check, whether or not they still are.
    compared_replicas: BTreeSet<DiskId>,
    has_unreadable_data: bool,
    running: Option<RunningCheck>,
    has_surplus: bool,
    last_check_id: u64,
    unreadable_check_count: u32,
    retry_at: Option<Instant>,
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
        let is_lost =
            context.find_replica(departing).is_some_and(|replica| replica.directive.is_lost());
        let is_checked = remaining.iter().any(|disk| self.checked_members.contains(disk))
            && (is_lost || !self.needs_comparison(departing));
        if !is_checked
            && self.running.is_none()
            && context.check_deadline(now, self.retry_at.unwrap_or(now))
        {
            tracing::debug!("members are checked before a copy is erased");
            let members = context.committer.membership.healthy_set.iter().copied().collect();
            self.running =
                Some(RunningCheck { members, report_count: 0, has_unreadable_data: false });
            self.last_check_id += 1;
            context
                .broadcast_command(Command::StartCheck(Check::BeforeErasure(self.last_check_id)));
        }
        is_checked
    }

    pub fn handle_result(
        &mut self,
        now: Instant,
        id: u64,
        summary: &CheckSummary,
        shard_count: u16,
    ) {
        let Some(check) = self.running.as_mut().filter(|_| id == self.last_check_id) else {
            return;
        };
        check.report_count += 1;
        check.has_unreadable_data |=
            summary.has_lost_data || summary.repaired_count < summary.mismatch_count;
        if summary.has_failed_repair {
            check.members.clear();
            self.retry_at = Some(now + RETRY_DELAY);
        }
        if let Some(check) = self.running.take_if(|check| check.report_count == shard_count) {
            self.unreadable_check_count += u32::from(check.has_unreadable_data);
            if check.has_unreadable_data {
                let doubling_count =
                    self.unreadable_check_count.saturating_sub(MAX_UNREADABLE_CHECK_COUNT);
                self.retry_at =
                    Some(now + RETRY_DELAY * (1 << doubling_count.min(MAX_RETRY_DOUBLING_COUNT)));
            }
            if !check.has_unreadable_data
                || self.unreadable_check_count >= MAX_UNREADABLE_CHECK_COUNT
            {
                self.has_unreadable_data = check.has_unreadable_data;
                self.compared_replicas.extend(&check.members);
                self.checked_members.extend(check.members);
            }
        }
    }

    /// Whether `replica` may have data that the members have lost. It must then join before it departs.
    pub fn needs_comparison(&self, replica: DiskId) -> bool {
        self.has_unreadable_data && !self.compared_replicas.contains(&replica)
    }

    pub fn handle_damage(&mut self, summary: &CheckSummary) {
        self.has_unreadable_data |= summary.repaired_count < summary.mismatch_count;
    }

    pub fn handle_join(&mut self, member: DiskId, is_full_copy: bool) {
        self.checked_members.extend(is_full_copy.then_some(member));
        self.retry_at = None;
    }

    pub fn forget_member(&mut self, member: DiskId) {
        self.checked_members.remove(&member);
        self.running.iter_mut().for_each(|check| _ = check.members.remove(&member));
    }

    /// A check counts for one period with a surplus replica, or else with a stale one that must be
    /// emptied, because its disk is full or its store is damaged.
    pub fn expire_checks(&mut self, context: &mut VolumeContext) {
        let has_surplus = context.spec.replicas.len() > context.spec.replica_count.into();
        let had_surplus = std::mem::replace(&mut self.has_surplus, has_surplus);
        let has_blocked_target = context.trackers.iter().any(|(disk, tracker)| {
            (tracker.last_failure == Some(Failure::Full) || tracker.has_damaged_store())
                && !context.committer.is_member(*disk)
        });
        if has_surplus != had_surplus || !(has_surplus || has_blocked_target) {
            self.end_operation(context);
        }
    }

    /// A later erasure needs a new check.
    pub fn end_operation(&mut self, context: &mut VolumeContext) {
        self.checked_members.clear();
        self.compared_replicas.clear();
        (self.unreadable_check_count, self.has_unreadable_data, self.retry_at) = (0, false, None);
        if self.running.take().is_some() {
            context
                .broadcast_command(Command::CancelCheck(Check::BeforeErasure(self.last_check_id)));
        }
    }
}
