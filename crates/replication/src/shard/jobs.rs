//! Schedules the background work of one shard.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use pipevol_protocol::{
    BLOCK_LIMIT, BlockIndex, BlockRange, DiskId, Generation, Mutation, ReadScope, define_counter,
};
use smallvec::SmallVec;

use super::broadcast::Broadcast;
use super::chunk::{CheckPlanner, Chunk, Context, Planner};
use super::fetch_paths::{FetchPaths, announce_copy_readers};
use super::health::is_recent;
use super::job_budget::JobBudget;
use super::replica_set::{QueryKey, ReplicaSet};
use super::scan::merge_ranges;
use super::traversal::{ScanLimits, Traversal};
use super::{Phase, ShardController};
use crate::exchange::{AttemptStep, Check, Failure, LinkId, Report};

/// A client counts as active for this long after a request.
const CLIENT_ACTIVITY_PERIOD: Duration = Duration::from_millis(100);
/// Beside a client, the scrub keeps its rate with scans that are this many times shorter.
const ACTIVE_SCRUB_DIVISOR: u32 = 8;
/// Beside a client, a rebuild's scans are this many times shorter. A write would wait 0.6 ms for the comparison
/// of a whole one, and as long again in the store.
const ACTIVE_REBUILD_DIVISOR: u32 = 4;
/// Further damage is left to the scrub that the first repair starts.
const MAX_READ_REPAIR_COUNT: usize = 4;
const SCRUB_PASS_INTERVAL: Duration = Duration::from_secs(30);
const UNREADABLE_TIMEOUT: Duration = Duration::from_secs(30);
/// For a takeover, for a rebuild that writes wait for or whose predecessor has retried in vain, and after an
/// operator has accepted the loss. The source keeps its copy, so a [`Purpose::ReadRetry`] can undo a mark.
const SHORT_UNREADABLE_TIMEOUT: Duration = Duration::from_secs(2);
/// The first delay before a repair reads again what a device has failed to read. It doubles up to 64 s.
const READ_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_READ_RETRY_DOUBLING_COUNT: u32 = 6;
/// More ranges than this are retried as one that includes them all.
const MAX_UNREAD_RANGE_COUNT: usize = 1024;
/// After this many, an inspection reports the remaining blocks as unreadable too.
const MAX_UNREADABLE_RANGE_COUNT: usize = 1024;

define_counter! { JobId(u64); }

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Rebuild(LinkId),
    /// Reads the data that a rebuild has left in place on this target.
    CheckTarget(LinkId),
    Check(Check),
    Inspect(LinkId),
    ReadRepair,
    /// Repairs the [`JobTable::unread_ranges`].
    ReadRetry,
    Scrub {
        entry_interval: Duration,
    },
    UrgentScrub,
}

enum Job {
    Broadcast {
        broadcast: Broadcast,
        queries: Option<Vec<QueryKey>>,
    },
    /// The budget is opened at the first advance.
    Traversal {
        purpose: Purpose,
        traversal: Box<Traversal>,
        budget: Option<JobBudget>,
        fetch_paths: FetchPaths,
    },
}

impl Job {
    fn get_purpose(&self) -> Option<Purpose> {
        if let Self::Traversal { purpose, .. } = self { Some(*purpose) } else { None }
    }

    /// The link whose loss cancels the job.
    fn get_target(&self) -> Option<LinkId> {
        match self {
            Self::Traversal {
                purpose:
                    Purpose::Rebuild(link) | Purpose::CheckTarget(link) | Purpose::Inspect(link),
                ..
            }
            | Self::Broadcast {
                broadcast:
                    Broadcast::SyncRebuilt(link)
                    | Broadcast::SyncPromoted(link)
                    | Broadcast::SyncDiverged(link),
                ..
            } => Some(*link),
            _ => None,
        }
    }
}

fn build_repair(start: Instant, range: BlockRange) -> Traversal {
    Traversal::new(start, Planner::Check(CheckPlanner::for_repair()), range)
}

#[derive(Default)]
pub(super) struct JobTable {
    jobs: std::collections::VecDeque<(JobId, Job)>,
    last_id: JobId,
    is_awake: bool,
    wake_time: Option<Instant>,
    /// Damage has been found since the last urgent scrub started.
    needs_urgent_scrub: bool,
    /// The members whose damage count was not zero at the last check.
    damaged_members: Vec<DiskId>,
    /// The blocks whose only copy may be on a member whose device has failed to read it.
    unread_ranges: Vec<BlockRange>,
    /// The consecutive retries that have left some of those.
    read_retry_count: u32,
    /// The last rebuild stopped at a version that stayed unreadable during its retries.
    has_exhausted_retries: bool,
    pub scrub_cursor: BlockIndex,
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
        self.iter_chunks().for_each(|chunk| chunk.observe_mutation(mutation, generation));
    }

    fn iter_chunks(&mut self) -> impl Iterator<Item = &mut Chunk> {
        self.jobs.iter_mut().flat_map(|(_, job)| match job {
            Job::Traversal { traversal, .. } => &mut traversal.chunks[..],
            Job::Broadcast { .. } => &mut [],
        })
    }

    pub fn start_broadcast(&mut self, broadcast: Broadcast) {
        self.insert(Job::Broadcast { broadcast, queries: None });
    }

    pub fn has_link_transfer(&self) -> bool {
        self.jobs.iter().any(|(_, job)| {
            matches!(job, Job::Traversal { budget: Some(budget), .. } if budget.has_link_transfer())
        })
    }

    /// See [`crate::exchange::Command::StartCheck`] for `read_members`.
    pub fn start_check(
        &mut self,
        now: Instant,
        check: Check,
        read_members: Option<BTreeSet<DiskId>>,
    ) {
        let mut planner = match check {
            Check::Verify(_) | Check::BeforeClone(_) => CheckPlanner::default(),
            Check::BeforeErasure(id) => {
                CheckPlanner::for_repair().with_read_scope(ReadScope::Check(id))
            }
        };
        if let Some(read_members) = read_members {
            planner = planner.with_read_members(read_members);
        }
        let traversal = Traversal::new(now, Planner::Check(planner), 0..BLOCK_LIMIT);
        self.start_traversal(Purpose::Check(check), traversal);
    }

    pub fn start_inspection(&mut self, now: Instant, link: LinkId) {
        let traversal = Traversal::new(now, Planner::Inspect(link), 0..BLOCK_LIMIT);
        self.start_traversal(Purpose::Inspect(link), traversal);
    }

    pub fn request_urgent_scrub(&mut self) {
        self.needs_urgent_scrub = true;
        self.wake();
    }

    pub fn start_scrub(
        &mut self,
        start: Instant,
        first_block: BlockIndex,
        entry_interval: Duration,
    ) {
        self.scrub_cursor = first_block;
        let planner = Planner::Check(CheckPlanner::for_repair().with_read_scope(ReadScope::Scrub));
        let traversal = Traversal::new(start, planner, first_block..BLOCK_LIMIT)
            .with_entry_interval(entry_interval);
        self.start_traversal(Purpose::Scrub { entry_interval }, traversal);
    }

    pub fn start_read_repair(&mut self, now: Instant, range: BlockRange) {
        if self.count_traversals(Purpose::ReadRepair) < MAX_READ_REPAIR_COUNT {
            let traversal = build_repair(now, range);
            self.start_traversal(Purpose::ReadRepair, traversal);
        }
    }

    fn start_urgent_scrub_if_needed(&mut self, now: Instant, replicas: &ReplicaSet) {
        // A replica can find damage between its check and its join.
        let damaged = replicas.iter_members().filter(|peer| peer.damage_count > 0);
        let known =
            std::mem::replace(&mut self.damaged_members, damaged.map(|peer| peer.disk).collect());
        self.needs_urgent_scrub |= self.damaged_members.iter().any(|disk| !known.contains(disk));
        if self.needs_urgent_scrub && self.count_traversals(Purpose::UrgentScrub) == 0 {
            self.needs_urgent_scrub = false;
            let traversal = build_repair(now, 0..BLOCK_LIMIT);
            self.start_traversal(Purpose::UrgentScrub, traversal);
        }
    }

    fn add_unread_ranges(&mut self, mut ranges: Vec<BlockRange>) {
        if ranges.is_empty() {
            return;
        }
        ranges.append(&mut self.unread_ranges);
        let mut ranges = merge_ranges(ranges);
        if ranges.len() > MAX_UNREAD_RANGE_COUNT {
            ranges[0].end = ranges[ranges.len() - 1].end;
            ranges.truncate(1);
        }
        self.unread_ranges = ranges;
    }

    /// The scrub would leave the other members without these blocks for days after the errors have ended.
    fn start_read_retry_if_needed(&mut self, now: Instant) {
        if self.count_traversals(Purpose::ReadRetry) > 0 {
            return;
        }
        if self.unread_ranges.is_empty() {
            // Only a complete scrub clears the damage counts that the read errors have left.
            let has_retried = std::mem::take(&mut self.read_retry_count) > 0;
            if has_retried && !self.damaged_members.is_empty() {
                self.request_urgent_scrub();
            }
            return;
        }
        tracing::debug!("repair is repeated after a read error");
        let start = now + READ_RETRY_DELAY * (1 << self.read_retry_count);
        self.read_retry_count = MAX_READ_RETRY_DOUBLING_COUNT.min(self.read_retry_count + 1);
        let mut traversal = build_repair(start, 0..0);
        traversal.add_pending_ranges(std::mem::take(&mut self.unread_ranges));
        self.start_traversal(Purpose::ReadRetry, traversal);
    }

    /// While this holds, no damage count is cleared, so that a takeover finds these ranges again.
    pub fn has_unread_ranges(&self) -> bool {
        !self.unread_ranges.is_empty() || self.count_traversals(Purpose::ReadRetry) > 0
    }

    fn count_traversals(&self, expected: Purpose) -> usize {
        self.jobs.iter().filter(|(_, job)| job.get_purpose() == Some(expected)).count()
    }

    pub fn is_cloning(&self) -> bool {
        let mut jobs = self.jobs.iter().map(|(_, job)| job);
        jobs.any(|job| matches!(job, Job::Broadcast { broadcast: Broadcast::Clone { .. }, .. }))
    }

    pub fn start_traversal(&mut self, purpose: Purpose, traversal: Traversal) {
        let (traversal, fetch_paths) = (Box::new(traversal), FetchPaths::default());
        self.insert(Job::Traversal { purpose, traversal, budget: None, fetch_paths });
    }

    fn insert(&mut self, job: Job) {
        self.last_id = self.last_id.successor();
        self.jobs.push_back((self.last_id, job));
        self.wake();
    }
}

impl ShardController {
    pub(super) fn cancel_check(&mut self, check: Check) {
        let jobs = &mut self.jobs.jobs;
        let index =
            jobs.iter().position(|(_, job)| job.get_purpose() == Some(Purpose::Check(check)));
        if let Some((job, _)) = index.and_then(|index| jobs.remove(index)) {
            tracing::debug!("verification is cancelled");
            self.replicas.cancel_queries(job);
        }
    }

    pub(super) fn advance_jobs(&mut self, now: Instant) {
        while std::mem::take(&mut self.jobs.is_awake) {
            self.jobs.wake_time = None;
            self.update_copy_readers();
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
                        purpose:
                            Purpose::ReadRepair
                            | Purpose::ReadRetry
                            | Purpose::Check(Check::BeforeErasure(_))
                            | Purpose::CheckTarget(_)
                            | Purpose::Scrub { .. }
                            | Purpose::UrgentScrub,
                        ..
                    } if self.jobs.is_cloning() => false,
                    Job::Traversal { purpose, traversal, budget, fetch_paths } => {
                        let budget =
                            budget.get_or_insert_with(|| JobBudget::new(&self.copy_budget));
                        self.advance_traversal(now, id, *purpose, traversal, budget, fetch_paths)
                    }
                };
                if is_ended {
                    self.replicas.cancel_queries(id);
                } else {
                    self.jobs.jobs.push_back((id, job));
                }
            }
            self.update_copy_readers();
            if self.phase == Phase::Serving {
                self.jobs.start_urgent_scrub_if_needed(now, &self.replicas);
                self.jobs.start_read_retry_if_needed(now);
            }
        }
    }

    fn update_copy_readers(&mut self) {
        let purposes = self.jobs.jobs.iter().filter_map(|(_, job)| job.get_purpose());
        let targets = purposes.filter_map(|purpose| self.find_fetching_target(purpose));
        let targets = SmallVec::<[_; 2]>::from_iter(targets);
        announce_copy_readers(&mut self.replicas, &targets);
    }

    /// The copies of a takeover are too short to gain from a further connection.
    fn find_fetching_target(&self, purpose: Purpose) -> Option<LinkId> {
        match purpose {
            Purpose::Rebuild(target) if self.phase == Phase::Serving => Some(target),
            _ => None,
        }
    }

    fn get_unreadable_timeout(&self, purpose: Purpose) -> Duration {
        let is_urgent = match purpose {
            _ if self.phase != Phase::Serving => true,
            Purpose::Rebuild(link) => {
                let target = self.replicas.find_by_link(link);
                !self.replicas.outbox.has_enough_members()
                    || self.jobs.has_exhausted_retries
                    || target.is_some_and(|index| self.replicas.peers[index].permits_lost_marks)
            }
            _ => false,
        };
        if is_urgent { SHORT_UNREADABLE_TIMEOUT } else { UNREADABLE_TIMEOUT }
    }

    /// Returns whether the job has ended.
    fn advance_traversal(
        &mut self,
        now: Instant,
        job: JobId,
        purpose: Purpose,
        traversal: &mut Traversal,
        budget: &mut JobBudget,
        fetch_paths: &mut FetchPaths,
    ) -> bool {
        if let Some(target) = self.find_fetching_target(purpose) {
            fetch_paths.advance_probes(now, &mut self.replicas, job, target);
        }
        let has_active_client = self.phase == Phase::Serving
            && is_recent(self.last_request_at, now, CLIENT_ACTIVITY_PERIOD);
        let unreadable_timeout = self.get_unreadable_timeout(purpose);
        let scan_divisor = match purpose {
            Purpose::Scrub { .. } if has_active_client => ACTIVE_SCRUB_DIVISOR,
            Purpose::Rebuild(_) if has_active_client => ACTIVE_REBUILD_DIVISOR,
            _ => 1,
        };
        let limits = ScanLimits {
            index_entry_count: self.limits.scan_entry_count.div_ceil(scan_divisor),
            data_entry_count: self.limits.get_data_scan_entry_count().div_ceil(scan_divisor),
        };
        let mut restorations = Vec::new();
        let context = &mut Context {
            now,
            job,
            replicas: &mut self.replicas,
            catalog: &self.catalog,
            budget,
            fetch_paths,
            copy_version_count: self.limits.copy_version_count,
            unreadable_timeout,
            restorations: &mut restorations,
        };
        traversal.advance(context, limits);
        // Power loss could undo a repair from the copy that is about to be erased.
        let needs_sync = matches!(purpose, Purpose::Check(Check::BeforeErasure(_)));
        let is_finished = traversal.get_cursor() >= BLOCK_LIMIT
            && (!needs_sync || traversal.advance_final_sync(context));
        for restoration in &restorations {
            self.jobs.iter_chunks().for_each(|chunk| chunk.observe_restoration(restoration));
        }
        self.jobs.add_unread_ranges(std::mem::take(&mut traversal.results.unread_ranges));
        let resume_time = budget.scans_paused_until.filter(|time| *time > now);
        let wake_time = traversal
            .get_wake_time(now)
            .into_iter()
            .chain(resume_time)
            .min()
            .filter(|_| !is_finished);
        self.jobs.wake_time = [self.jobs.wake_time, wake_time, fetch_paths.pacer.wake_time.take()]
            .into_iter()
            .flatten()
            .min();

        match purpose {
            Purpose::CheckTarget(target) => return self.advance_target_check(target, traversal),
            Purpose::Inspect(link) => {
                let cursor = traversal.get_cursor();
                let ranges = &mut traversal.results.unreadable_ranges;
                let has_result = is_finished || ranges.len() > MAX_UNREADABLE_RANGE_COUNT;
                if let Some(index) = self.replicas.find_by_link(link).filter(|_| has_result) {
                    ranges.push(cursor..BLOCK_LIMIT);
                    let unreadable_ranges = merge_ranges(std::mem::take(ranges));
                    self.report_step(index, AttemptStep::Inspected { unreadable_ranges });
                }
                return has_result;
            }
            Purpose::Rebuild(target) if traversal.results.has_protected_data => {
                tracing::debug!("copy stops before a lost mark replaces data");
                self.jobs.has_exhausted_retries |= traversal.results.first_unreadable_at.is_some()
                    && unreadable_timeout == UNREADABLE_TIMEOUT;
                if let Some(index) = self.replicas.find_by_link(target) {
                    self.report_step(index, AttemptStep::Failed(Failure::HasLostBlocks));
                }
                return true;
            }
            Purpose::Rebuild(target) => {
                self.record_rebuild_cursors(target, [traversal.get_cursor(), 0])
            }
            Purpose::Scrub { .. } => self.jobs.scrub_cursor = traversal.get_cursor(),
            Purpose::UrgentScrub
                if is_finished
                    && !self.jobs.needs_urgent_scrub
                    && !self.jobs.has_unread_ranges() =>
            {
                self.replicas
                    .list_member_links()
                    .into_iter()
                    .flatten()
                    .for_each(|link| self.replicas.clear_damage(link));
            }
            _ => {}
        }
        let summary = &mut traversal.results.summary;
        match purpose {
            Purpose::Rebuild(target) if is_finished => {
                let results = &traversal.results;
                self.jobs.has_exhausted_retries = false;
                self.finish_copy(
                    now,
                    target,
                    results.has_lost_data || results.first_unreadable_at.is_some(),
                )
            }
            Purpose::Rebuild(_)
                if self.phase == Phase::Reconciling
                    && traversal
                        .results
                        .first_unreadable_at
                        .or(traversal.results.first_erasure_at)
                        .is_some() =>
            {
                let sources = self.replicas.iter_required().map(|peer| peer.disk).collect();
                self.replicas.outbox.send_report(Report::SourcesUnreadable(sources));
            }
            Purpose::Check(check) if is_finished => {
                self.jobs.needs_urgent_scrub |= !summary.incomplete_members.is_empty();
                self.replicas
                    .outbox
                    .send_report(Report::Checked { check, summary: std::mem::take(summary) });
            }
            // The job that met the read error has reported it.
            Purpose::ReadRetry if summary.repaired_count == 0 => {}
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
        if let (Purpose::Scrub { entry_interval }, true) = (purpose, is_finished) {
            let scan_interval = entry_interval * self.limits.get_data_scan_entry_count();
            self.jobs.start_scrub(now + SCRUB_PASS_INTERVAL + scan_interval, 0, entry_interval);
        }
        is_finished
    }
}
