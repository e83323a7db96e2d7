//! Judges the removal of a member again if its commit has waited, as during a manager outage.

use std::time::{Duration, Instant};

use pipevol_protocol::{Membership, ReplicaDirective};

use super::VolumeController;
use crate::exchange::Failure;
use crate::timing::{DEAD_TIMEOUT, SLOW_TIMEOUT};

/// A member that has failed before a commit is known to be dead within this time after it.
const DETECTION_TIMEOUT: Duration = DEAD_TIMEOUT.saturating_mul(2);

impl VolumeController {
    pub(super) fn withdraw_obsolete_removal(&mut self, now: Instant) {
        let Some(disk) = self.context.committer.find_repeated_removal(now) else { return };
        let directive = self.context.find_replica(disk).map(|replica| replica.directive);
        let needed_count = match (self.find_failure(disk), directive) {
            _ if directive.is_some_and(ReplicaDirective::is_lost) => Some(1),
            (Some(Failure::Slow | Failure::Full), _) => Some(self.get_slow_eviction_quorum()),
            (Some(_), _) => Some(1),
            (None, Some(ReplicaDirective::Retiring)) => {
                Some(self.context.spec.replica_count.into())
            }
            (None, _) => None,
        };
        let survivors = self.context.committer.membership.healthy_set.iter().filter(|other| {
            **other != disk && matches!(self.find_failure(**other), None | Some(Failure::Full))
        });
        let copy_count = self.context.spec.count_copies(&Vec::from_iter(survivors.copied()));
        if needed_count.is_none_or(|count| copy_count < count) || !self.is_removable(disk) {
            tracing::debug!("controller withdraws the removal of a member");
            self.context.committer.withdraw_proposal();
        }
    }

    pub(super) fn record_late_removal(&mut self, now: Instant, previous: &Membership) {
        let is_late = self.context.committer.last_proposal_at + SLOW_TIMEOUT <= now;
        for &disk in &previous.healthy_set {
            let was_removed_late = is_late
                && !self.context.committer.is_member(disk)
                && self.find_failure(disk).is_none();
            self.context.get_tracker(disk).was_removed_late = was_removed_late;
            if was_removed_late {
                self.late_removal_at = Some(now);
                // The check that permitted a retirement is as old as its commit.
                self.erasure_guard.expire_clean_check();
            }
        }
    }

    /// Whether a late commit has removed a working replica, and kept only dead ones. That replica has
    /// every write until the commit, so a takeover can adopt it.
    pub(super) fn take_wrong_removal(&mut self, now: Instant) -> bool {
        let is_wrong = self.late_removal_at.is_some_and(|time| now < time + DETECTION_TIMEOUT)
            && self.get_status().outage.is_some();
        self.late_removal_at.take_if(|_| is_wrong).is_some()
    }
}
