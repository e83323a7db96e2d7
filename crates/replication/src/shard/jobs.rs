//! Schedules the background work of one shard.

use std::time::{Duration, Instant};

use pipevol_protocol::{
    BLOCK_LIMIT, BlockIndex, BlockRange, Generation, Lineage, Mutation, SnapshotId, StoreReply,
    StoreRequest, VolumeId, define_counter,
};

use super::chunk::{Context, Mode};
use super::health::is_recent;
use super::peer::Role;
use super::replica_set::{QueryKey, QueryOutcome};
use super::traversal::Traversal;
use super::{Phase, ShardController};
use crate::exchange::{AttemptStep, LinkId, Report};

/// Background work runs one small step at a time for this long after a client request.
const CLIENT_ACTIVITY_PERIOD: Duration = Duration::from_millis(100);
const IDLE_CONCURRENCY: usize = 3;
/// Further damage is left to the scrub that the first repair starts.
const MAX_READ_REPAIR_COUNT: usize = 4;
/// Limits the scrub that follows a detected corruption to about 100 MiB/s.
const URGENT_SCRUB_INTERVAL: Duration = Duration::from_millis(10);
const SCRUB_PASS_INTERVAL: Duration = Duration::from_secs(30);

define_counter! { JobId(u64); }

/// One query to each of some replicas, repeated until all of them answer.
#[derive(Clone, Copy)]
pub(super) enum Broadcast {
    SyncReconciled,
    SyncRebuilt(LinkId),
    SyncPromoted(LinkId),
    Clone { snapshot: SnapshotId, volume: VolumeId },
    Usage(u64),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Rebuild(LinkId),
    Verify(u64),
    ReadRepair,
    Scrub { chunk_interval: Duration },
    UrgentScrub,
}

enum Job {
    Broadcast { broadcast: Broadcast, queries: Option<Vec<QueryKey>> },
    Traversal { purpose: Purpose, traversal: Box<Traversal> },
}

impl Job {
    fn get_purpose(&self) -> Option<Purpose> {
        if let Self::Traversal { purpose, .. } = self { Some(*purpose) } else { None }
    }

    /// The link whose loss cancels the job.
    fn get_target(&self) -> Option<LinkId> {
        match self {
            Self::Traversal { purpose: Purpose::Rebuild(link), .. }
            | Self::Broadcast {
                broadcast: Broadcast::SyncRebuilt(link) | Broadcast::SyncPromoted(link),
                ..
            } => Some(*link),
            _ => None,
        }
    }
}

#[derive(Default)]
pub(super) struct JobTable {
    jobs: std::collections::VecDeque<(JobId, Job)>,
    last_id: JobId,
    is_awake: bool,
    wake_time: Option<Instant>,
    /// Damage has been found since the last urgent scrub started.
    needs_urgent_scrub: bool,
}

impl JobTable {
    pub fn wake(&mut self) {
        self.is_awake = true;
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        self.is_awake |= self.wake_time.is_some_and(|wake_time| wake_time <= now);
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.wake_time
    }

    pub fn observe_mutation(&mut self, mutation: &Mutation, generation: Generation) {
        for (_, job) in &mut self.jobs {
            if let Job::Traversal { traversal, .. } = job {
                traversal
                    .chunks
                    .iter_mut()
                    .for_each(|chunk| chunk.observe_mutation(mutation, generation));
            }
        }
    }

    pub fn start_broadcast(&mut self, broadcast: Broadcast) {
        self.insert(Job::Broadcast { broadcast, queries: None });
    }

    pub fn start_rebuild(&mut self, now: Instant, target: LinkId, plan: Lineage) {
        self.start_traversal(Purpose::Rebuild(target), Traversal::for_rebuild(now, target, plan));
    }

    pub fn start_verify(&mut self, now: Instant, id: u64) {
        let traversal = Traversal::new(now, Mode::Verify, 0..BLOCK_LIMIT, Duration::ZERO);
        self.start_traversal(Purpose::Verify(id), traversal);
    }

    pub fn start_scrub(
        &mut self,
        start: Instant,
        first_block: BlockIndex,
        chunk_interval: Duration,
    ) {
        let traversal =
            Traversal::new(start, Mode::Repair, first_block..BLOCK_LIMIT, chunk_interval);
        self.start_traversal(Purpose::Scrub { chunk_interval }, traversal);
    }

    pub fn start_read_repair(&mut self, now: Instant, range: BlockRange) {
        if self.count_traversals(Purpose::ReadRepair) < MAX_READ_REPAIR_COUNT {
            let traversal = Traversal::new(now, Mode::Repair, range, Duration::ZERO);
            self.start_traversal(Purpose::ReadRepair, traversal);
        }
    }

    fn start_urgent_scrub_if_needed(&mut self, now: Instant) {
        if self.needs_urgent_scrub && self.count_traversals(Purpose::UrgentScrub) == 0 {
            self.needs_urgent_scrub = false;
            let traversal =
                Traversal::new(now, Mode::Repair, 0..BLOCK_LIMIT, URGENT_SCRUB_INTERVAL);
            self.start_traversal(Purpose::UrgentScrub, traversal);
        }
    }

    fn count_traversals(&self, expected: Purpose) -> usize {
        self.jobs.iter().filter(|(_, job)| job.get_purpose() == Some(expected)).count()
    }

    fn is_cloning(&self) -> bool {
        let mut jobs = self.jobs.iter().map(|(_, job)| job);
        jobs.any(|job| matches!(job, Job::Broadcast { broadcast: Broadcast::Clone { .. }, .. }))
    }

    fn start_traversal(&mut self, purpose: Purpose, traversal: Traversal) {
        self.insert(Job::Traversal { purpose, traversal: Box::new(traversal) });
    }

    fn insert(&mut self, job: Job) {
        self.last_id = self.last_id.successor();
        self.jobs.push_back((self.last_id, job));
        self.wake();
    }
}

impl ShardController {
    pub(super) fn cancel_verify(&mut self, id: u64) {
        let jobs = &mut self.jobs.jobs;
        let index = jobs.iter().position(|(_, job)| job.get_purpose() == Some(Purpose::Verify(id)));
        if let Some((job, _)) = index.and_then(|index| jobs.remove(index)) {
            tracing::debug!("verification is cancelled");
            self.replicas.cancel_queries(job);
        }
    }

    pub(super) fn advance_jobs(&mut self, now: Instant) {
        while std::mem::take(&mut self.jobs.is_awake) {
            self.jobs.wake_time = None;
            for _ in 0..self.jobs.jobs.len() {
                let Some((id, mut job)) = self.jobs.jobs.pop_front() else { break };
                let target = job.get_target();
                let is_ended = match &mut job {
                    _ if target.is_some_and(|link| self.replicas.find_by_link(link).is_none()) => {
                        true
                    }
                    Job::Broadcast { broadcast, queries } => {
                        self.advance_broadcast(now, id, *broadcast, target, queries)
                    }
                    // A store holds a repair, and every later request, until its clone has ended.
                    Job::Traversal {
                        purpose: Purpose::ReadRepair | Purpose::Scrub { .. } | Purpose::UrgentScrub,
                        ..
                    } if self.jobs.is_cloning() => false,
                    Job::Traversal { purpose, traversal } => {
                        self.advance_traversal(now, id, *purpose, traversal)
                    }
                };
                if is_ended {
                    self.replicas.cancel_queries(id);
                } else {
                    self.jobs.jobs.push_back((id, job));
                }
            }
            self.jobs.start_urgent_scrub_if_needed(now);
        }
    }

    /// Returns whether the job has ended.
    fn advance_broadcast(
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

    /// Returns whether the job has ended.
    fn advance_traversal(
        &mut self,
        now: Instant,
        job: JobId,
        purpose: Purpose,
        traversal: &mut Traversal,
    ) -> bool {
        let has_active_client = self.phase == Phase::Serving
            && is_recent(self.last_request_at, now, CLIENT_ACTIVITY_PERIOD);
        traversal.advance(&mut Context {
            now,
            job,
            replicas: &mut self.replicas,
            catalog: &self.catalog,
            scan_entry_count: self.limits.scan_entry_count,
            copy_version_count: self.limits.copy_version_count,
            concurrency: if has_active_client { 1 } else { IDLE_CONCURRENCY },
        });
        let is_finished = traversal.get_cursor() >= BLOCK_LIMIT;
        let wake_time = traversal.get_wake_time(now).filter(|_| !is_finished);
        self.jobs.wake_time = self.jobs.wake_time.into_iter().chain(wake_time).min();

        let summary = &mut traversal.findings.summary;
        match purpose {
            Purpose::Rebuild(target) if is_finished => self.finish_copy(target),
            Purpose::Rebuild(_)
                if self.phase == Phase::Reconciling
                    && traversal.findings.first_unreadable_at.is_some() =>
            {
                let sources = self.replicas.iter_required().map(|peer| peer.disk).collect();
                self.replicas.outbox.send_report(Report::SourcesUnreadable(sources));
            }
            Purpose::Verify(id) if is_finished => {
                self.jobs.needs_urgent_scrub |= summary.mismatch_count > 0;
                self.replicas
                    .outbox
                    .send_report(Report::Verified { id, summary: std::mem::take(summary) });
            }
            // A scrub pass takes days, so it reports damage as it goes.
            _ if summary.mismatch_count > 0
                && (is_finished
                    || (matches!(purpose, Purpose::Scrub { .. })
                        && traversal.chunks.is_empty())) =>
            {
                self.jobs.needs_urgent_scrub |=
                    purpose != Purpose::UrgentScrub && summary.repaired_count > 0;
                self.replicas.outbox.send_report(Report::DamageFound(std::mem::take(summary)));
                self.report_status(now);
            }
            _ => {}
        }
        if let (Purpose::Scrub { chunk_interval }, true) = (purpose, is_finished) {
            self.jobs.start_scrub(now + SCRUB_PASS_INTERVAL, 0, chunk_interval);
        }
        is_finished
    }

    fn finish_copy(&mut self, target: LinkId) {
        self.replicas
            .outbox
            .send_store_request(target, StoreRequest::SetLineage(self.lineage.clone()));
        if self.phase == Phase::Serving {
            self.jobs.start_broadcast(Broadcast::SyncRebuilt(target));
        } else if let Some(index) = self.replicas.find_by_link(target) {
            self.replicas.peers[index].role = Role::Member;
            self.sync_if_reconciled();
        }
    }
}
