//! Delays a commit that would leave one copy, if the fault may be in this controller's own network.
//!
//! Such a commit names the members that the controller cannot reach, and the manager defers it while other
//! controllers reach one of them. After half of the I/O timeout it names none, so that no request times out
//! beside a working member. See journal/suspect-controller.md.

use std::time::{Duration, Instant};

use pipevol_protocol::{DiskId, Position};

use super::attempt::Stage;
use super::context::VolumeContext;
use super::{Phase, VolumeController};
use crate::exchange::Failure;
use crate::timing::DEAD_TIMEOUT;

#[derive(Default)]
pub(super) struct PartitionGuard(Option<Wait>);

struct Wait {
    end: Instant,
    /// The time of the latest request that it applied to, and each shard's watermark then.
    requested_at: Instant,
    watermarks: Vec<Position>,
}

impl PartitionGuard {
    /// Returns whether the manager may defer a request at `now` that removes `members`.
    ///
    /// A link that opens and hangs again must not extend the wait. Another therefore starts only after an I/O
    /// timeout without such a request, or once each shard that reports a failure has synced further writes.
    fn permits_deferral(
        &mut self,
        now: Instant,
        context: &VolumeContext,
        members: &[DiskId],
    ) -> bool {
        let io_timeout = Duration::from_millis(context.spec.io_timeout_ms);
        let watermarks = context.list_watermarks();
        let failures = context.shard_statuses.iter().enumerate().flat_map(|(index, status)| {
            let peers = status.peers.iter().filter(|peer| members.contains(&peer.disk));
            peers.filter_map(move |peer| Some((index, peer.failure.as_ref()?)))
        });
        let failures = Vec::from_iter(failures);
        let current = self.0.take().filter(|wait| {
            let has_served = !failures.is_empty()
                && failures.iter().all(|(index, _)| watermarks[*index] > wait.watermarks[*index]);
            now < wait.requested_at + io_timeout && !has_served
        });
        // Clients have already waited for that verdict.
        let is_unresponsive =
            failures.iter().any(|(_, failure)| **failure == Failure::Unresponsive);
        let stall = if is_unresponsive { DEAD_TIMEOUT } else { Duration::ZERO };
        let end = current.map_or(now + (io_timeout / 2).saturating_sub(stall), |wait| wait.end);
        self.0 = Some(Wait { end, requested_at: now, watermarks });
        now < end
    }
}

impl VolumeController {
    /// Runs before a commit request is sent, and before each retry.
    pub(super) fn review_eviction_to_one_copy(&mut self, now: Instant) {
        let (spec, committer) = (&self.context.spec, &self.context.committer);
        let Some(proposed_set) = committer.find_due_healthy_set(now) else { return };
        let mut removed = committer.membership.healthy_set.clone();
        let is_salvage = spec.salvage_count > committer.membership.salvage_count;
        removed.retain(|disk| !proposed_set.contains(disk));
        if removed.is_empty() || is_salvage || spec.count_copies(proposed_set) > 1 {
            return;
        }
        let has_opened = |disk: &DiskId| {
            self.context.get_attempt(*disk).is_some_and(|attempt| attempt.stage == Stage::Opened)
        };
        if committer.list_unreachable_members().iter().any(has_opened) && committer.is_deferred() {
            tracing::debug!("takeover withdraws the removal of a member that has opened");
            return self.context.committer.withdraw_proposal();
        }
        removed.retain(|disk| !has_opened(disk) && self.is_unreachable(*disk));
        if !removed.is_empty()
            && !self.partition_guard.permits_deferral(now, &self.context, &removed)
        {
            removed.clear();
        }
        self.context.committer.set_unreachable_members(removed);
    }

    /// Whether the network alone can explain the failure of `member`.
    fn is_unreachable(&self, member: DiskId) -> bool {
        let is_lost = self.context.find_replica(member).is_none_or(|spec| spec.directive.is_lost());
        let is_link_failure =
            |failure: &Failure| matches!(failure, Failure::Disconnected | Failure::Unresponsive);
        !is_lost
            && match self.phase {
                Phase::TakingOver(_) => {
                    (self.context.trackers.get(&member)).is_some_and(|tracker| {
                        tracker.last_failure.as_ref().is_none_or(is_link_failure)
                    })
                }
                _ => {
                    self.find_failure(member).is_some_and(is_link_failure)
                        && !self.list_stalled_members().contains(&member)
                }
            }
    }

    pub(super) fn describe_deferral(&self) -> String {
        format!(
            "the controller cannot reach {}, although other controllers can; check its network. It \
             continues with one copy after half of the I/O timeout",
            self.context.join_node_names(self.context.committer.list_unreachable_members())
        )
    }
}
