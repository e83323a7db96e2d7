//! Jobs that send one query to each of some replicas.

use std::time::Instant;

use pipevol_protocol::{DiskId, SnapshotId, StoreReply, StoreRequest, Tag, VolumeId};

use super::ShardController;
use super::jobs::JobId;
use super::peer::Role;
use super::replica_set::{QueryKey, QueryOutcome};
use crate::exchange::{AttemptStep, Failure, LinkId, Report};
use crate::lineage::build_seed_lineage;

/// Repeated until all of its replicas answer.
#[derive(Clone, Copy)]
pub(super) enum Broadcast {
    SyncReconciled,
    SyncRebuilt(LinkId),
    SyncPromoted(LinkId),
    SyncDiverged(LinkId),
    Clone { source: CloneSource, volume: VolumeId },
    Usage(u64),
}

#[derive(Clone, Copy)]
pub(super) enum CloneSource {
    Snapshot(SnapshotId),
    Head,
    /// The head, as a stale store, and only on this member.
    Seed(DiskId),
}

impl CloneSource {
    fn build_request(self, tag: Tag, volume: VolumeId) -> StoreRequest {
        let seed_lineage = match self {
            Self::Snapshot(snapshot) => return StoreRequest::Clone { tag, snapshot, volume },
            Self::Head => None,
            Self::Seed(_) => Some(build_seed_lineage().into()),
        };
        StoreRequest::CloneHead { tag, volume, seed_lineage }
    }
}

impl ShardController {
    pub(super) fn start_clone(&mut self, volume: VolumeId, source: CloneSource) {
        self.jobs.start_broadcast(Broadcast::Clone { source, volume });
    }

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
            match broadcast {
                Broadcast::Usage(_) => links.truncate(1),
                Broadcast::Clone { source: CloneSource::Seed(disk), .. } => {
                    let index = self.replicas.find_by_disk(disk);
                    links.retain(|link| self.replicas.find_by_link(*link) == index);
                    // No reply may follow.
                    self.jobs.wake();
                }
                _ => {}
            }
            self.replicas.broadcast_query(now, &links, id, |tag| match broadcast {
                Broadcast::Clone { source, volume } => source.build_request(tag, volume),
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
                    self.finish_rebuild(now, index);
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
