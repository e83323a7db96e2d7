//! Keeps a clone from inheriting a loss that its source can still repair.
//!
//! Only members execute a clone. A stale replica that returns can restore a block of the source, but has no
//! store of the clone. So while there is one, the members are read before they are cloned.

use pipevol_protocol::{DiskId, IntentAction, IntentId, ReplicaDirective};

use super::VolumeController;
use crate::exchange::{Check, CheckSummary, Command};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CloneVerdict {
    Permitted,
    Checking,
    /// No member can read some block.
    Refused,
}

struct CloneCheck {
    intent: IntentId,
    /// The result depends on each of these.
    members: Vec<DiskId>,
    report_count: u16,
    has_lost_blocks: bool,
}

#[derive(Default)]
pub(super) struct CloneGuard {
    check: Option<CloneCheck>,
    last_check_id: u64,
}

impl CloneGuard {
    pub fn handle_result(&mut self, id: u64, summary: &CheckSummary) {
        if let Some(check) = self.check.as_mut().filter(|_| id == self.last_check_id) {
            check.report_count += 1;
            check.has_lost_blocks |= summary.lost_block_count > 0;
        }
    }
}

impl VolumeController {
    /// Starts a check of the members, if the clone of `intent` needs one.
    pub(super) fn judge_clone(&mut self, intent: IntentId) -> CloneVerdict {
        // The rebuild of a seed copies every block that it lacks.
        let is_seed = self.context.spec.intent.is_some_and(|current| {
            current.id == intent && matches!(current.action, IntentAction::Seed { .. })
        });
        if is_seed
            || self.context.spec.is_clone_deleted
            || !self.has_stale_copy()
            || self.erasure_guard.has_accepted_loss(&self.context)
        {
            self.cancel_clone_check();
            return CloneVerdict::Permitted;
        }
        let committer = &self.context.committer;
        let is_current = |check: &&CloneCheck| {
            check.intent == intent && check.members.iter().all(|disk| committer.is_member(*disk))
        };
        match self.clone_guard.check.as_ref().filter(is_current) {
            Some(check) if check.has_lost_blocks => return CloneVerdict::Refused,
            Some(check) if check.report_count == self.context.spec.shard_count => {
                return CloneVerdict::Permitted;
            }
            Some(_) => {}
            None => self.start_clone_check(intent),
        }
        CloneVerdict::Checking
    }

    pub(super) fn cancel_clone_check(&mut self) {
        if self.clone_guard.check.take().is_some() {
            let check = Check::BeforeClone(self.clone_guard.last_check_id);
            self.context.broadcast_command(Command::CancelCheck(check));
        }
    }

    fn start_clone_check(&mut self, intent: IntentId) {
        tracing::debug!("members are checked before a clone");
        self.cancel_clone_check();
        let members = self.context.committer.membership.healthy_set.clone();
        let guard = &mut self.clone_guard;
        guard.check = Some(CloneCheck { intent, members, report_count: 0, has_lost_blocks: false });
        guard.last_check_id += 1;
        self.context.broadcast_command(Command::StartCheck {
            check: Check::BeforeClone(guard.last_check_id),
            read_members: None,
        });
    }

    /// Beside a full healthy set, a replica that is not retiring is the new target of a move.
    fn has_stale_copy(&self) -> bool {
        let (spec, committer) = (&self.context.spec, &self.context.committer);
        let is_degraded =
            spec.count_copies(&committer.membership.healthy_set) < spec.replica_count.into();
        spec.replicas.iter().any(|replica| {
            !committer.is_member(replica.disk)
                && !replica.directive.is_lost()
                && (is_degraded || replica.directive == ReplicaDirective::Retiring)
        })
    }
}
