//! Makes a few block ranges identical across replicas while writes continue.
//!
//! Each round scans the ranges on the replicas at one point of the sequence, and copies the
//! versions that differ from one source to one target. A version that a live mutation has changed
//! since the scan is skipped, because the mutation reaches both. The chunk ends only when a scan
//! finds nothing to copy, so every copy is verified. Identical ranges then stay identical.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use pipevol_protocol::{
    BlockIndex, BlockRange, Catalog, Generation, Mutation, ScanEntry, StoreReply, StoreRequest,
    VersionKey,
};

use super::comparison::{Differences, find_damage, find_differences};
use super::copy::{Copying, send_repair};
use super::jobs::JobId;
use super::log::get_range;
use super::replica_set::{QueryKey, QueryOutcome, ReplicaSet};
use crate::exchange::{CheckSummary, LinkId};

/// Enough to repair each member from each other member.
const MAX_REPAIR_ROUND_COUNT: usize = 20;
const MAX_LISTED_MISMATCH_COUNT: usize = 16;
/// A version is unreadable after this many failed rounds for each member.
const READ_ATTEMPTS_PER_MEMBER: usize = 3;
/// A rebuild retries unreadable versions for this long before it marks them lost on the target.
const UNREADABLE_TIMEOUT: Duration = Duration::from_secs(30);
const UNREADABLE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Mode {
    /// Copy from the members to this target.
    Rebuild(LinkId),
    /// Compare the stored bytes of the members.
    Verify,
    /// As `Verify`, and replace damaged copies.
    Repair,
}

/// What a chunk shares with the other chunks of its traversal.
pub(super) struct Context<'a> {
    pub now: Instant,
    pub job: JobId,
    pub replicas: &'a mut ReplicaSet,
    pub catalog: &'a Catalog,
    pub scan_entry_count: u32,
    pub copy_version_count: usize,
    /// The copies that each chunk may have in flight, and the chunks of each traversal.
    pub concurrency: usize,
}

/// What the chunks of a traversal have found.
#[derive(Default)]
pub(super) struct Findings {
    pub summary: CheckSummary,
    pub first_unreadable_at: Option<Instant>,
}

/// The indexes are those of the scans of one round.
struct CopyPlan {
    source_index: usize,
    target_index: usize,
    differences: Differences,
}

struct LiveMutation {
    range: BlockRange,
    generation: Generation,
    excludes_all_versions: bool,
}

enum State {
    Waiting { until: Instant },
    Scanning { links: Vec<LinkId>, queries: Vec<QueryKey>, live_mutations: Vec<LiveMutation> },
    Copying(Copying),
    Finished,
}

pub(super) struct Chunk {
    mode: Mode,
    /// Ascending, disjoint and not empty.
    ranges: Vec<BlockRange>,
    /// The ranges beyond the entry limit of a scan, for the traversal to take back.
    pub excess_ranges: Vec<BlockRange>,
    state: State,
    scan_count: usize,
    /// The rounds in which the source could not read some version.
    unreadable_round_count: usize,
    /// The sources of those rounds.
    failed_sources: BTreeSet<LinkId>,
    /// Versions that no member could read, and that the target now marks as lost.
    lost_versions: BTreeSet<VersionKey>,
    unrepaired_count: u64,
}

impl Chunk {
    pub fn new(now: Instant, mode: Mode, ranges: Vec<BlockRange>) -> Self {
        Self {
            mode,
            ranges,
            excess_ranges: Vec::new(),
            state: State::Waiting { until: now },
            scan_count: 0,
            unreadable_round_count: 0,
            failed_sources: BTreeSet::new(),
            lost_versions: BTreeSet::new(),
            unrepaired_count: 0,
        }
    }

    pub fn first_block(&self) -> BlockIndex {
        self.ranges[0].start
    }

    /// Whether a scan has fixed the end of the chunk.
    pub fn is_delimited(&self) -> bool {
        self.scan_count > 0
    }

    pub fn is_finished(&self) -> bool {
        matches!(self.state, State::Finished)
    }

    pub fn get_wake_time(&self) -> Option<Instant> {
        if let State::Waiting { until } = self.state { Some(until) } else { None }
    }

    pub fn observe_mutation(&mut self, mutation: &Mutation, generation: Generation) {
        // A version whose last view is deleted must not be copied either, because the target may
        // then discard the `Zero` that hides it.
        let (range, excludes_all_versions) = match mutation {
            Mutation::ChangeCatalog(_) => (0..BlockIndex::MAX, true),
            _ => (get_range(mutation), matches!(mutation, Mutation::Trim(_))),
        };
        if range.end <= self.first_block() || self.ranges[self.ranges.len() - 1].end <= range.start
        {
            return;
        }
        let live = LiveMutation { range, generation, excludes_all_versions };
        match &mut self.state {
            State::Scanning { live_mutations, .. } => live_mutations.push(live),
            State::Copying(copying) => live.exclude_from(&mut copying.differences),
            State::Waiting { .. } | State::Finished => {}
        }
    }

    /// Every sequenced mutation must have been transmitted.
    pub fn advance(&mut self, context: &mut Context, findings: &mut Findings) {
        self.state = match std::mem::replace(&mut self.state, State::Finished) {
            State::Scanning { links, queries, live_mutations } => {
                match context.replicas.poll_queries(&queries) {
                    QueryOutcome::Pending => State::Scanning { links, queries, live_mutations },
                    QueryOutcome::Interrupted => State::Waiting { until: context.now },
                    QueryOutcome::Answered(replies) => {
                        self.compare_scans(context, findings, &links, replies, &live_mutations)
                    }
                }
            }
            State::Copying(copying) => self.advance_copy(context, findings, copying),
            state => state,
        };
        if self.get_wake_time().is_some_and(|until| until <= context.now) {
            self.start_scan(context);
        }
    }

    fn start_scan(&mut self, context: &mut Context) {
        let Some(mut links) = context.replicas.list_member_links() else { return };
        let (mut limit, mut verifies_data) = (context.scan_entry_count.div_ceil(8), true);
        if let Mode::Rebuild(target) = self.mode {
            links = vec![links[self.unreadable_round_count % links.len()], target];
            (limit, verifies_data) = (context.scan_entry_count, false);
        }
        if self.is_delimited() {
            // Copies and live writes add versions, and should seldom split the chunk again.
            limit *= 2;
        }
        let queries = context.replicas.broadcast_query(context.now, &links, context.job, |tag| {
            StoreRequest::Scan { tag, ranges: self.ranges.clone(), limit, verifies_data }
        });
        self.state = State::Scanning { links, queries, live_mutations: Vec::new() };
    }

    /// Cuts the chunk and the scans to the part that every reply covers.
    fn delimit_scans(&mut self, replies: Vec<StoreReply>) -> Option<Vec<Vec<ScanEntry>>> {
        let (mut scans, mut common_end) = (Vec::new(), BlockIndex::MAX);
        for reply in replies {
            match reply {
                StoreReply::Entries { entries, end } if end > self.first_block() => {
                    scans.push(entries);
                    common_end = common_end.min(end);
                }
                _ => return None,
            }
        }
        for scan in &mut scans {
            scan.truncate(scan.partition_point(|entry| entry.key.block < common_end));
        }
        let excess = self.ranges.iter().filter(|range| range.end > common_end);
        self.excess_ranges.extend(excess.map(|range| range.start.max(common_end)..range.end));
        self.ranges.retain_mut(|range| {
            range.end = range.end.min(common_end);
            range.start < range.end
        });
        Some(scans)
    }

    fn compare_scans(
        &mut self,
        context: &mut Context,
        findings: &mut Findings,
        links: &[LinkId],
        replies: Vec<StoreReply>,
        live_mutations: &[LiveMutation],
    ) -> State {
        let Some(scans) = self.delimit_scans(replies) else {
            return State::Waiting { until: context.now + UNREADABLE_RETRY_INTERVAL };
        };
        self.scan_count += 1;
        let plan = match self.mode {
            Mode::Rebuild(target) => self.plan_rebuild(context, target, &scans),
            Mode::Verify | Mode::Repair => {
                self.plan_repair(context, &mut findings.summary, links, &scans)
            }
        };
        let Some(CopyPlan { source_index, target_index, mut differences }) = plan else {
            return State::Finished;
        };
        live_mutations.iter().for_each(|live| live.exclude_from(&mut differences));
        let copying = Copying::new(links[source_index], links[target_index], differences);
        self.advance_copy(context, findings, copying)
    }

    fn plan_rebuild(
        &self,
        context: &mut Context,
        target: LinkId,
        scans: &[Vec<ScanEntry>],
    ) -> Option<CopyPlan> {
        if self.scan_count == 1 {
            // Equal ranges are stamped too: a block that changed and changed back still differs
            // on a third replica that left in between, and this target may become its source.
            let query = send_repair(context, target, self.ranges.clone(), Vec::new());
            context.replicas.queries.remove(query);
        }
        let mut differences = find_differences(scans, context.catalog);
        differences.retain(|key, _| !self.lost_versions.contains(key));
        let plan = CopyPlan { source_index: 0, target_index: 1, differences };
        (!plan.differences.is_empty()).then_some(plan)
    }

    fn plan_repair(
        &mut self,
        context: &mut Context,
        summary: &mut CheckSummary,
        links: &[LinkId],
        scans: &[Vec<ScanEntry>],
    ) -> Option<CopyPlan> {
        let damage = find_damage(scans);
        let mismatch_count = damage.mismatches.len() as u64;
        if self.scan_count == 1 {
            let replica_count = summary.min_replica_count.unwrap_or(usize::MAX).min(links.len());
            summary.min_replica_count = Some(replica_count);
            summary.version_count += damage.version_count;
            summary.mismatch_blocks.extend(damage.mismatches.iter().map(|key| key.block));
            summary.mismatch_blocks.truncate(MAX_LISTED_MISMATCH_COUNT);
            for (link, scan) in links.iter().zip(scans) {
                let corrupt_count = scan.iter().filter(|entry| entry.is_corrupt).count() as u64;
                context.replicas.update_statistics(*link, |statistics| {
                    statistics.checksum_error_count += corrupt_count;
                });
            }
        }
        summary.mismatch_count += mismatch_count.saturating_sub(self.unrepaired_count);
        summary.repaired_count += self.unrepaired_count.saturating_sub(mismatch_count);
        self.unrepaired_count = mismatch_count;
        let may_repair = self.mode == Mode::Repair && self.scan_count <= MAX_REPAIR_ROUND_COUNT;
        let (source_index, target_index) = damage.repair_pair.filter(|_| may_repair)?;
        Some(CopyPlan { source_index, target_index, differences: damage.repairs })
    }

    fn advance_copy(
        &mut self,
        context: &mut Context,
        findings: &mut Findings,
        mut copying: Copying,
    ) -> State {
        let min_round_count = READ_ATTEMPTS_PER_MEMBER * context.replicas.iter_required().count();
        let is_timed_out = findings
            .first_unreadable_at
            .is_some_and(|since| since + UNREADABLE_TIMEOUT <= context.now);
        // A member that has just joined or reconnected may have an intact copy.
        let has_tried_all = context.replicas.iter_required().all(|peer| {
            let link = peer.get_open_link();
            link.is_some_and(|link| {
                link.id == copying.source || self.failed_sources.contains(&link.id)
            })
        });
        let is_exhausted = is_timed_out && has_tried_all;
        let marks_lost = is_exhausted && self.unreadable_round_count >= min_round_count;
        copying.advance_transfers(context, marks_lost.then_some(&mut self.lost_versions));
        if !copying.is_finished() {
            return State::Copying(copying);
        }

        let mut until = context.now;
        if copying.has_unreadable && matches!(self.mode, Mode::Rebuild(_)) {
            tracing::debug!("rebuild source could not read a version");
            self.unreadable_round_count += 1;
            self.failed_sources.retain(|link| context.replicas.find_by_link(*link).is_some());
            self.failed_sources.insert(copying.source);
            if self.unreadable_round_count >= min_round_count && !is_exhausted {
                findings.first_unreadable_at.get_or_insert(context.now);
                until += UNREADABLE_RETRY_INTERVAL;
            }
        } else if self.unreadable_round_count >= min_round_count && self.lost_versions.is_empty() {
            findings.first_unreadable_at = None;
        }
        State::Waiting { until }
    }
}

impl LiveMutation {
    /// A trim excludes the older versions of its blocks too. The target lacks them, so it may
    /// discard the `Zero` that must hide them; the next round copies both together.
    fn exclude_from(&self, differences: &mut Differences) {
        let to_key = |block| VersionKey { block, generation: Generation(0) };
        let keys = to_key(self.range.start)..to_key(self.range.end);
        let is_excluded = |key: &VersionKey, _: &mut _| {
            self.excludes_all_versions || key.generation == self.generation
        };
        if differences.extract_if(keys, is_excluded).count() > 0 {
            tracing::debug!("live mutation superseded a pending copy");
        }
    }
}

#[cfg(test)]
mod tests {
    use pipevol_protocol::{CatalogChange, Content, SnapshotId};

    use super::*;

    #[test]
    fn snapshot_deletion_cancels_the_pending_copy_of_its_version() {
        let key = VersionKey { block: 0, generation: Generation(0) };
        let mut chunk = Chunk::new(Instant::now(), Mode::Repair, vec![0..1, 2..3]);
        let differences = Differences::from([(key, Some(Content::Data(Default::default())))]);
        chunk.state = State::Copying(Copying::new(LinkId(1), LinkId(2), differences));
        let deletion = Mutation::ChangeCatalog(CatalogChange::DeleteSnapshot(SnapshotId(1)));
        chunk.observe_mutation(&deletion, Generation(1));
        assert!(matches!(chunk.state, State::Copying(copying) if copying.differences.is_empty()));
    }
}
