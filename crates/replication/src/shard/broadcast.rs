//! Jobs that send one query to each of some replicas.

use std::time::Instant;

use pipevol_protocol::{SnapshotId, StoreReply, StoreRequest, VolumeId};

use super::ShardController;
use super::jobs::JobId;
use super::peer::Role;
use super::replica_set::{QueryKey, QueryOutcome};
use crate::exchange::{AttemptStep, Failure, LinkId, Report};

/// Repeated until all of its replicas answer.
#[derive(Clone, Copy)]
pub(super) enum Broadcast {
    SyncReconciled,
    SyncRebuilt(LinkId),
    SyncPromoted(LinkId),
    SyncDiverged(LinkId),
    Clone { snapshot: SnapshotId, volume: VolumeId },
    Usage(u64),
}

impl ShardController {
    /// Returns whether the job has ended.
    pub(super) fn advance_broadcast(
        &mut self,
        now: Instant,
        id: JobId,
        broadcast: Broadcast,
        target: Option<LinkId>,
        queries: &mut Option<Vec<QueryKey>>,
    ) -> bool {
        match queries.as_ref().map(|keys| self.replicas.poll_queries(keys)) {
            Some(QueryOutcome::Pending) => return false,
            Some(QueryOutcome::Answered(mut replies)) => {
                self.finish_broadcast(now, broadcast, replies.pop());
                return true;
            }
            Some(QueryOutcome::Interrupted) | None => {}
        }
        let links = target.map(|link| vec![link]).or_else(|| self.replicas.list_member_links());
        *queries = links.map(|mut links| {
            if let Broadcast::Usage(_) = broadcast {
                links.truncate(1);
            }
            self.replicas.broadcast_query(now, &links, id, |tag| match broadcast {
                Broadcast::Clone { snapshot, volume } => {
                    StoreRequest::Clone { tag, snapshot, volume }
                }
                Broadcast::Usage(_) => StoreRequest::GetUsage { tag },
                _ => StoreRequest::SyncAll { tag },
            })
        });
        false
    }

    fn finish_broadcast(&mut self, now: Instant, broadcast: Broadcast, reply: Option<StoreReply>) {
        match broadcast {
            Broadcast::SyncReconciled => self.finish_reconciliation(now),
            Broadcast::SyncRebuilt(link) => {
                if let Some(index) = self.replicas.find_by_link(link) {
                    self.report_status(now);
                    self.report_step(index, AttemptStep::Rebuilt);
                }
            }
            Broadcast::SyncPromoted(link) => {
                if let Some(index) = self.replicas.find_by_link(link) {
                    self.replicas.peers[index].role = Role::Joining;
                    self.report_step(index, AttemptStep::Promoted);
                }
            }
            Broadcast::SyncDiverged(link) => {
                if let Some(index) = self.replicas.find_by_link(link) {
                    self.report_step(index, AttemptStep::Failed(Failure::Diverged));
                }
            }
            Broadcast::Clone { .. } => {
                self.jobs.wake();
                self.replicas.outbox.send_report(Report::IntentDurable);
            }
            Broadcast::Usage(id) => {
                let snapshots =
                    if let Some(StoreReply::Usage(usage)) = reply { usage } else { Vec::new() };
                self.replicas.outbox.send_report(Report::Usage { id, snapshots });
            }
        }
    }
}
