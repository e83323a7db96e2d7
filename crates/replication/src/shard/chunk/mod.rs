//! Makes a few block ranges identical across replicas while writes continue.
//!
//! Each round scans the ranges on some replicas at one point of the sequence, and a [`Planner`] chooses
//! one correction for one of them. A version that a live mutation has changed since the scan is skipped,
//! because the mutation reaches both. The chunk ends only when a scan finds nothing to correct, so every
//! copy is verified. Identical ranges then stay identical.

mod check_planner;
mod live_mutation;
mod rebuild_planner;

use std::time::{Duration, Instant};

use pipevol_protocol::{
    BlockIndex, BlockRange, Catalog, Generation, LostRange, Mutation, ReadReuse, ReadScope,
    RepairToken, StoreReply, StoreRequest, Tag,
};

pub(super) use self::check_planner::CheckPlanner;
use self::live_mutation::LiveMutation;
pub(super) use self::rebuild_planner::RebuildPlanner;
use super::comparison::Correction;
use super::copy::Copying;
use super::fetch_paths::FetchPaths;
use super::job_budget::{BlockShare, DataPath, JobBudget};
use super::jobs::JobId;
use super::loss_guard::{LossGuard, Restoration};
use super::replica_set::{QueryKey, QueryOutcome, QueryOwner, ReplicaSet};
use super::scan::Scan;
use crate::exchange::{CheckSummary, LinkId};

const UNREADABLE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A store usually records a lost range within one checkpoint.
const PROVISIONAL_SCAN_INTERVAL: Duration = Duration::from_millis(50);
/// The delay of the next scan after the [`LossGuard`] has refused a mark.
const REFUSED_MARK_INTERVAL: Duration = Duration::from_millis(50);

/// What a chunk shares with the other chunks of its traversal.
pub(super) struct Context<'a> {
    pub now: Instant,
    pub job: JobId,
    pub replicas: &'a mut ReplicaSet,
    pub budget: &'a mut JobBudget,
    /// None is usable unless the job is a rebuild.
    pub fetch_paths: &'a mut FetchPaths,
    pub catalog: &'a Catalog,
    pub copy_version_count: usize,
    /// A rebuild retries unreadable versions for this long before it marks them lost on the target.
    pub unreadable_timeout: Duration,
    /// For the chunks of the other jobs.
    pub restorations: &'a mut Vec<Restoration>,
}

impl Context<'_> {
    pub fn request_share(&mut self, link: LinkId, path: DataPath) -> BlockShare {
        self.budget.request_share(self.now, self.replicas, link, path)
    }

    pub fn charge_query(
        &mut self,
        query: QueryKey,
        link: LinkId,
        path: DataPath,
        block_count: u64,
    ) {
        self.budget.charge_query(self.now, self.replicas, query, (link, path), block_count);
    }

    pub fn send_query(
        &mut self,
        link: LinkId,
        build_request: impl FnOnce(Tag) -> StoreRequest,
    ) -> QueryKey {
        self.replicas.send_query(self.now, link, QueryOwner::Job(self.job), build_request)
    }

    /// The next scan shows whether the request took effect.
    fn send_unawaited_query(
        &mut self,
        link: LinkId,
        build_request: impl FnOnce(Tag) -> StoreRequest,
    ) {
        let query = self.send_query(link, build_request);
        self.replicas.queries.remove(query);
    }
}

/// What the chunks of a traversal have found.
#[derive(Default)]
pub(super) struct ChunkResults {
    pub summary: CheckSummary,
    pub first_unreadable_at: Option<Instant>,
    /// The sources have a lost range, or a lost version whose data the target has.
    pub has_lost_data: bool,
    /// When a loss of the sources was first about to replace data or zeros on the target.
    pub first_erasure_at: Option<Instant>,
    /// See [`crate::exchange::Failure::HasLostBlocks`].
    pub has_protected_data: bool,
    /// The members agree on a version, and the intact index of the target has another.
    pub has_diverged_target: bool,
    /// In these, a read error has kept one replica from repairing the others.
    pub unread_ranges: Vec<BlockRange>,
    /// Disjoint, and in any order.
    pub unreadable_ranges: Vec<BlockRange>,
}

/// Chooses the replicas that a chunk scans, and what follows from their scans.
#[derive(Clone)]
pub(super) enum Planner {
    Rebuild(RebuildPlanner),
    Check(CheckPlanner),
    /// Reads the stored bytes of one opened replica, and fills [`ChunkResults::unreadable_ranges`].
    Inspect(LinkId),
}

/// One replica's part in a round.
#[derive(Clone, Copy)]
pub(super) struct ScanRequest {
    pub link: LinkId,
    pub verifies_data: bool,
}

/// The outcome of a round's comparison.
enum Plan {
    Finish,
    ScanAgain {
        at: Instant,
    },
    /// With `protects_data`, no lost mark may replace data of the replica at `scan_index`.
    Correct {
        scan_index: usize,
        correction: Correction,
        protects_data: bool,
    },
}

impl Planner {
    /// Returns `None` while a member is disconnected.
    pub fn list_scan_requests(&self, replicas: &ReplicaSet) -> Option<Vec<ScanRequest>> {
        match self {
            Self::Rebuild(planner) => planner.list_scan_requests(replicas),
            Self::Check(planner) => planner.list_scan_requests(replicas),
            Self::Inspect(link) => Some(vec![ScanRequest { link: *link, verifies_data: true }]),
        }
    }

    pub fn find_read_scope(&self, replicas: &ReplicaSet) -> Option<ReadScope> {
        if let Self::Check(planner) = self { planner.find_read_scope(replicas) } else { None }
    }

    fn plan_round(
        &mut self,
        context: &mut Context,
        results: &mut ChunkResults,
        ranges: &[BlockRange],
        requests: &[ScanRequest],
        scans: &[Scan],
    ) -> Plan {
        match self {
            Self::Rebuild(planner) => planner.plan_round(context, results, ranges, scans),
            Self::Check(planner) => planner.plan_round(context, results, requests, scans),
            Self::Inspect(_) => {
                results.unreadable_ranges.extend(scans[0].list_lost_blocks(context.catalog));
                Plan::Finish
            }
        }
    }
}

struct Scanning {
    requests: Vec<ScanRequest>,
    queries: Vec<QueryKey>,
    live_mutations: Vec<LiveMutation>,
}

enum State {
    Waiting { until: Instant },
    Scanning(Scanning),
    Copying(Copying),
    Finished,
}

pub(super) struct Chunk {
    planner: Planner,
    /// Ascending, disjoint and not empty.
    ranges: Vec<BlockRange>,
    /// The first scan ends after this many versions.
    entry_limit: u32,
    /// See [`ReadReuse::entry_limit`].
    pub reuse_entry_limit: u32,
    /// The ranges beyond the entry limit of a scan, for the traversal to take back.
    pub excess_ranges: Vec<BlockRange>,
    /// The blocks that the latest scan covered, and the most versions that a replica listed in them.
    pub scan_density: Option<(u64, u64)>,
    state: State,
    /// Whether a scan has fixed the end of the chunk.
    pub is_delimited: bool,
    /// Since then, each round has had a provisional scan.
    first_provisional_at: Option<Instant>,
    loss_guard: LossGuard,
}

impl Chunk {
    pub fn new(now: Instant, planner: Planner, ranges: Vec<BlockRange>, entry_limit: u32) -> Self {
        Self {
            planner,
            ranges,
            entry_limit,
            reuse_entry_limit: entry_limit,
            excess_ranges: Vec::new(),
            scan_density: None,
            state: State::Waiting { until: now },
            is_delimited: false,
            first_provisional_at: None,
            loss_guard: LossGuard::default(),
        }
    }

    pub fn first_block(&self) -> BlockIndex {
        self.ranges[0].start
    }

    pub fn end_block(&self) -> BlockIndex {
        self.ranges[self.ranges.len() - 1].end
    }

    pub fn is_finished(&self) -> bool {
        matches!(self.state, State::Finished)
    }

    pub fn get_wake_time(&self) -> Option<Instant> {
        if let State::Waiting { until } = self.state { Some(until) } else { None }
    }

    pub fn observe_mutation(&mut self, mutation: &Mutation, generation: Generation) {
        let live = LiveMutation::new(mutation, generation);
        if !self.overlaps(&live.range) {
            return;
        }
        match &mut self.state {
            State::Scanning(scanning) => scanning.live_mutations.push(live),
            State::Copying(copying) => live.exclude_from(&mut copying.differences),
            State::Waiting { .. } | State::Finished => {}
        }
    }

    pub fn observe_restoration(&mut self, restoration: &Restoration) {
        if self.overlaps(&restoration.blocks)
            && self.loss_guard.observe_restoration(restoration)
            && let Planner::Rebuild(planner) = &mut self.planner
        {
            planner.lost_versions.retain(|key, _| !restoration.blocks.contains(&key.block));
        }
    }

    fn overlaps(&self, range: &BlockRange) -> bool {
        self.first_block() < range.end && range.start < self.end_block()
    }

    /// Every sequenced mutation must have been transmitted.
    pub fn advance(&mut self, context: &mut Context, results: &mut ChunkResults) {
        self.state = match std::mem::replace(&mut self.state, State::Finished) {
            State::Scanning(scanning) => match context.replicas.poll_queries(&scanning.queries) {
                QueryOutcome::Pending => State::Scanning(scanning),
                QueryOutcome::Interrupted => State::Waiting { until: context.now },
                QueryOutcome::Answered(replies) => {
                    self.finish_scan(context, results, &scanning, replies)
                }
            },
            State::Copying(copying) => self.advance_copy(context, results, copying),
            state => state,
        };
        if self.get_wake_time().is_some_and(|until| until <= context.now) {
            self.start_scan(context);
        }
    }

    fn start_scan(&mut self, context: &mut Context) {
        let Some(requests) = self.planner.list_scan_requests(context.replicas) else { return };
        // A rebuild also reads from the members that it does not scan.
        let members = context.replicas.list_member_links().unwrap_or_default();
        let links = requests.iter().map(|request| request.link).chain(members);
        self.loss_guard = LossGuard::new(links.collect());
        // Copies and live writes add versions, and should seldom split the chunk again.
        let limit = if self.is_delimited { 2 * self.entry_limit } else { self.entry_limit };
        let block_count = self.count_blocks().min(self.entry_limit.into());
        let scope = self.planner.find_read_scope(context.replicas);
        let reuse = scope.map(|scope| ReadReuse { scope, entry_limit: self.reuse_entry_limit });
        let queries = requests.iter().map(|&ScanRequest { link, verifies_data }| {
            let ranges = self.ranges.clone();
            let query = context.send_query(link, |tag| StoreRequest::Scan {
                tag,
                ranges,
                limit,
                verifies_data,
                reuse,
            });
            if verifies_data {
                context.charge_query(query, link, DataPath::Disk, block_count);
            }
            query
        });
        let queries = queries.collect();
        self.state = State::Scanning(Scanning { requests, queries, live_mutations: Vec::new() });
    }

    fn count_blocks(&self) -> u64 {
        self.ranges.iter().map(|range| range.end - range.start).sum()
    }

    fn finish_scan(
        &mut self,
        context: &mut Context,
        results: &mut ChunkResults,
        Scanning { requests, live_mutations, .. }: &Scanning,
        replies: Vec<StoreReply>,
    ) -> State {
        let retry = State::Waiting { until: context.now + UNREADABLE_RETRY_INTERVAL };
        let Some(scans) = self.delimit_scans(replies) else { return retry };
        if self.awaits_final_scans(context, &scans) {
            return State::Waiting { until: context.now + PROVISIONAL_SCAN_INTERVAL };
        }
        self.is_delimited = true;
        let entry_count = scans.iter().map(|scan| scan.entries.len() as u64).max();
        self.scan_density = entry_count.map(|count| (self.count_blocks(), count));
        let (scan_index, correction, protects_data) =
            match self.planner.plan_round(context, results, &self.ranges, requests, &scans) {
                Plan::Finish => return State::Finished,
                Plan::ScanAgain { at } => return State::Waiting { until: at },
                Plan::Correct { scan_index, correction, protects_data } => {
                    (scan_index, correction, protects_data)
                }
            };
        let (target, Some(token)) = (requests[scan_index].link, scans[scan_index].token) else {
            return retry;
        };
        let mut differences = match correction {
            Correction::CopyVersions(differences) => differences,
            Correction::SetLostRanges { ranges, is_lost } => {
                return self.set_lost_ranges(context, target, token, ranges, is_lost);
            }
        };
        live_mutations.iter().for_each(|live| live.exclude_from(&mut differences));
        let mut sources = Vec::from_iter(requests.iter().map(|request| request.link));
        let mut unscanned = context.replicas.list_member_links().unwrap_or_default();
        unscanned.retain(|link| !sources.contains(link));
        sources.append(&mut unscanned);
        sources.retain(|link| *link != target);
        let mut copying = Copying::new(sources, target, token, differences);
        if protects_data {
            copying.protected_blocks = scans[scan_index].list_replaced_blocks(&copying.differences);
        }
        self.advance_copy(context, results, copying)
    }

    /// Cuts the chunk and the scans to the part that every reply covers.
    fn delimit_scans(&mut self, replies: Vec<StoreReply>) -> Option<Vec<Scan>> {
        let (mut scans, mut common_end) = (Vec::new(), BlockIndex::MAX);
        for reply in replies {
            match reply {
                StoreReply::Entries { entries, lost_ranges, token, end }
                    if end > self.first_block() =>
                {
                    scans.push(Scan { entries, lost_ranges, token });
                    common_end = common_end.min(end);
                }
                _ => return None,
            }
        }
        scans.iter_mut().for_each(|scan| scan.truncate(common_end));
        let excess = self.ranges.iter().filter(|range| range.end > common_end);
        self.excess_ranges.extend(excess.map(|range| range.start.max(common_end)..range.end));
        self.ranges.retain_mut(|range| {
            range.end = range.end.min(common_end);
            range.start < range.end
        });
        Some(scans)
    }

    /// A provisional lost range may be a transient read error. The wait is bounded, because a store on a
    /// full disk cannot record a loss.
    fn awaits_final_scans(&mut self, context: &Context, scans: &[Scan]) -> bool {
        let Context { now, unreadable_timeout, .. } = *context;
        let is_provisional = scans.iter().any(|scan| scan.token.is_none());
        self.first_provisional_at =
            is_provisional.then(|| self.first_provisional_at.unwrap_or(now));
        self.first_provisional_at.is_some_and(|since| now < since + unreadable_timeout)
    }

    fn set_lost_ranges(
        &self,
        context: &mut Context,
        target: LinkId,
        token: RepairToken,
        ranges: Vec<LostRange>,
        is_lost: bool,
    ) -> State {
        let permits_mark =
            |range: &LostRange| self.loss_guard.permits_mark(context.replicas, &range.blocks);
        if is_lost && !ranges.iter().all(permits_mark) {
            tracing::debug!("outdated scan marks no range as lost");
            return State::Waiting { until: context.now + REFUSED_MARK_INTERVAL };
        }
        tracing::debug!("repair changes a lost range");
        for range in ranges {
            if !is_lost {
                context
                    .restorations
                    .push(Restoration { link: target, blocks: range.blocks.clone() });
            }
            context.send_unawaited_query(target, |tag| StoreRequest::SetLostRange {
                tag,
                token,
                range,
                is_lost,
            });
        }
        State::Waiting { until: context.now }
    }

    fn advance_copy(
        &mut self,
        context: &mut Context,
        results: &mut ChunkResults,
        mut copying: Copying,
    ) -> State {
        let mut delay = Duration::ZERO;
        match &mut self.planner {
            Planner::Rebuild(planner) => {
                delay = planner.advance_copy(context, results, &mut copying, &self.loss_guard);
            }
            _ => copying.advance_transfers(context, &self.loss_guard, false),
        }
        if !copying.is_finished() {
            return State::Copying(copying);
        }
        if copying.has_refused_mark {
            tracing::debug!("outdated scan marks no version as lost");
            delay += REFUSED_MARK_INTERVAL;
        }
        State::Waiting { until: context.now + delay }
    }
}

#[cfg(test)]
mod tests;
