//! Makes a few block ranges identical across replicas while writes continue.
//!
//! Each round scans the ranges on the replicas at one point of the sequence, and copies the
//! versions that differ to one target. A version that a live mutation has changed
//! since the scan is skipped, because the mutation reaches both. The chunk ends only when a scan
//! finds nothing to copy, so every copy is verified. Identical ranges then stay identical.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use pipevol_protocol::{
    BlockIndex, BlockRange, Catalog, Content, Generation, Mutation, RepairToken, Sequence,
    StoreReply, StoreRequest, VersionKey,
};

use super::comparison::{
    Correction, Differences, Scan, find_correction, find_damage, has_diverged,
};
use super::copy::{Copying, send_repair};
use super::jobs::JobId;
use super::log::get_range;
use super::loss_guard::{LossGuard, Restoration};
use super::replica_set::{QueryKey, QueryOutcome, QueryOwner, ReplicaSet};
use crate::exchange::{CheckSummary, LinkId};

/// Enough for every correction of each replica.
const MAX_REPAIR_ROUND_COUNT: usize = 20;
const MAX_LISTED_MISMATCH_COUNT: usize = 16;
/// A version is unreadable after this many failed rounds.
const READ_ATTEMPT_COUNT: usize = 3;
const UNREADABLE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// A store usually records a lost range within one checkpoint.
const PROVISIONAL_SCAN_INTERVAL: Duration = Duration::from_millis(50);
/// The delay of the next scan after the [`LossGuard`] has refused a mark.
const REFUSED_MARK_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Mode {
    /// Copy from the members to `target`. See [`crate::lineage::find_exact_prefix`].
    Rebuild { target: LinkId, exact_prefix: Option<Sequence> },
    /// Compare the stored bytes of the members.
    Verify,
    /// As `Verify`, and replace damaged copies.
    Repair,
    /// As `Repair`, and include this target, whose copy is complete.
    RepairWithTarget(LinkId),
    /// Read the stored bytes of one opened replica, and fill [`ChunkResults::unreadable_ranges`].
    Inspect(LinkId),
}

/// What a chunk shares with the other chunks of its traversal.
pub(super) struct Context<'a> {
    pub now: Instant,
    pub job: JobId,
    pub replicas: &'a mut ReplicaSet,
    pub catalog: &'a Catalog,
    pub scan_entry_count: u32,
    /// Divides the length of each scan that reads data, and the time between two of them.
    pub scan_divisor: u32,
    pub copy_version_count: usize,
    /// The copies that each chunk may have in flight, and the chunks of each traversal.
    pub concurrency: usize,
    /// A rebuild retries unreadable versions for this long before it marks them lost on the target.
    pub unreadable_timeout: Duration,
    /// For the chunks of the other jobs.
    pub restorations: &'a mut Vec<Restoration>,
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

struct LiveMutation {
    range: BlockRange,
    generation: Generation,
    kind: MutationKind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum MutationKind {
    Write,
    Trim,
    CatalogChange,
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
    /// Since then, each round has had a provisional scan.
    first_provisional_at: Option<Instant>,
    /// A rebuild scans only one member until that one lacks something.
    scans_all_members: bool,
    /// The rounds in which no source could read some version.
    unreadable_round_count: usize,
    /// Versions that no member could read, and that the target now marks as lost.
    lost_versions: BTreeMap<VersionKey, Option<Content>>,
    loss_guard: LossGuard,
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
            first_provisional_at: None,
            unreadable_round_count: 0,
            scans_all_members: false,
            lost_versions: BTreeMap::new(),
            loss_guard: LossGuard::default(),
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
        let (range, kind) = match mutation {
            Mutation::Write { .. } => (get_range(mutation), MutationKind::Write),
            Mutation::Trim(_) => (get_range(mutation), MutationKind::Trim),
            Mutation::ChangeCatalog(_) => (0..BlockIndex::MAX, MutationKind::CatalogChange),
        };
        if !self.overlaps(&range) {
            return;
        }
        let live = LiveMutation { range, generation, kind };
        match &mut self.state {
            State::Scanning { live_mutations, .. } => live_mutations.push(live),
            State::Copying(copying) => live.exclude_from(&mut copying.differences),
            State::Waiting { .. } | State::Finished => {}
        }
    }

    pub fn observe_restoration(&mut self, restoration: &Restoration) {
        if self.overlaps(&restoration.blocks) && self.loss_guard.observe_restoration(restoration) {
            self.lost_versions.retain(|key, _| !restoration.blocks.contains(&key.block));
        }
    }

    fn overlaps(&self, range: &BlockRange) -> bool {
        self.first_block() < range.end && range.start < self.ranges[self.ranges.len() - 1].end
    }

    /// Every sequenced mutation must have been transmitted.
    pub fn advance(&mut self, context: &mut Context, results: &mut ChunkResults) {
        self.state = match std::mem::replace(&mut self.state, State::Finished) {
            State::Scanning { links, queries, live_mutations } => {
                match context.replicas.poll_queries(&queries) {
                    QueryOutcome::Pending => State::Scanning { links, queries, live_mutations },
                    QueryOutcome::Interrupted => State::Waiting { until: context.now },
                    QueryOutcome::Answered(replies) => {
                        self.compare_scans(context, results, &links, replies, &live_mutations)
                    }
                }
            }
            State::Copying(copying) => self.advance_copy(context, results, copying),
            state => state,
        };
        if self.get_wake_time().is_some_and(|until| until <= context.now) {
            self.start_scan(context);
        }
    }

    fn start_scan(&mut self, context: &mut Context) {
        let links = match self.mode {
            Mode::Inspect(link) => Some(vec![link]),
            _ => context.replicas.list_member_links(),
        };
        let Some(mut links) = links else { return };
        let target = match self.mode {
            Mode::Rebuild { target, .. } | Mode::RepairWithTarget(target) => Some(target),
            Mode::Verify | Mode::Repair | Mode::Inspect(_) => None,
        };
        self.loss_guard = LossGuard::new(links.iter().copied().chain(target).collect());
        let (mut limit, mut verifies_data) =
            (context.scan_entry_count.div_ceil(8 * context.scan_divisor), true);
        if let Mode::Rebuild { .. } = self.mode {
            links.truncate(if self.scans_all_members { links.len() } else { 1 });
            (limit, verifies_data) = (context.scan_entry_count, false);
        }
        links.extend(target);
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

    fn compare_scans(
        &mut self,
        context: &mut Context,
        results: &mut ChunkResults,
        links: &[LinkId],
        replies: Vec<StoreReply>,
        live_mutations: &[LiveMutation],
    ) -> State {
        let Some(scans) = self.delimit_scans(replies) else {
            return State::Waiting { until: context.now + UNREADABLE_RETRY_INTERVAL };
        };
        if self.awaits_final_scans(context, &scans) {
            return State::Waiting { until: context.now + PROVISIONAL_SCAN_INTERVAL };
        }
        self.scan_count += 1;
        let mut protects_target = false;
        let plan = match self.mode {
            Mode::Rebuild { target, exact_prefix } => {
                self.stamp_target(context, target);
                results.has_lost_data |= !scans[0].lost_ranges.is_empty();
                if scans[0].has_lost_marks()
                    && !std::mem::replace(&mut self.scans_all_members, true)
                {
                    return State::Waiting { until: context.now };
                }
                protects_target = (context.replicas.find_by_link(target))
                    .is_none_or(|index| !context.replicas.peers[index].permits_lost_marks);
                let (expected, target_scan) = (
                    self.merge_sources(context, results, &scans, exact_prefix),
                    &scans[scans.len() - 1],
                );
                let correction = plan_rebuild(&expected, target_scan, context.catalog);
                // The delay lets a takeover choose the target as its source instead.
                if correction.as_ref().is_some_and(Correction::marks_loss)
                    && let until = *results.first_erasure_at.get_or_insert(context.now)
                        + UNREADABLE_RETRY_INTERVAL
                    && context.now < until
                {
                    return State::Waiting { until };
                }
                if protects_target && expected.replaces_data_with_loss(target_scan, context.catalog)
                {
                    results.has_protected_data = true;
                    return State::Waiting { until: context.now + UNREADABLE_RETRY_INTERVAL };
                }
                correction.map(|correction| (scans.len() - 1, correction))
            }
            Mode::Inspect(_) => {
                results.unreadable_ranges.extend(scans[0].list_lost_blocks(context.catalog));
                None
            }
            _ => self.plan_repair(context, results, links, &scans),
        };
        let Some((target_index, correction)) = plan else { return State::Finished };
        let (target, Some(token)) = (links[target_index], scans[target_index].token) else {
            return State::Waiting { until: context.now + UNREADABLE_RETRY_INTERVAL };
        };
        match correction {
            Correction::SetLostRanges { ranges, is_lost: true }
                if !ranges
                    .iter()
                    .all(|range| self.loss_guard.permits_mark(context.replicas, &range.blocks)) =>
            {
                tracing::debug!("outdated scan marks no range as lost");
                State::Waiting { until: context.now + REFUSED_MARK_INTERVAL }
            }
            Correction::SetLostRanges { ranges, is_lost } => {
                tracing::debug!("repair changes a lost range");
                for range in ranges {
                    if !is_lost {
                        context
                            .restorations
                            .push(Restoration { link: target, blocks: range.blocks.clone() });
                    }
                    let build_request =
                        |tag| StoreRequest::SetLostRange { tag, token, range, is_lost };
                    let query = context.replicas.send_query(
                        context.now,
                        target,
                        QueryOwner::Job(context.job),
                        build_request,
                    );
                    context.replicas.queries.remove(query);
                }
                State::Waiting { until: context.now }
            }
            // The remaining rounds go to the other members.
            Correction::CopyVersions(_)
                if self.mode == Mode::Repair
                    && context.replicas.defer_repair_if_exhausted(target) =>
            {
                State::Waiting { until: context.now }
            }
            Correction::CopyVersions(mut differences) => {
                live_mutations.iter().for_each(|live| live.exclude_from(&mut differences));
                let members = context.replicas.list_member_links().unwrap_or_default();
                let unscanned = members.iter().filter(|link| !links.contains(link));
                let sources = links.iter().chain(unscanned).copied().filter(|link| *link != target);
                let mut copying = Copying::new(sources.collect(), target, token, differences);
                if protects_target {
                    copying.protected_blocks =
                        scans[target_index].list_replaced_blocks(&copying.differences);
                }
                self.advance_copy(context, results, copying)
            }
        }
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

    fn stamp_target(&self, context: &mut Context, target: LinkId) {
        if self.scan_count == 1 {
            // Equal ranges are stamped too: a block that changed and changed back still differs
            // on a third replica that left in between, and this target may become its source.
            let query = send_repair(
                context,
                target,
                RepairToken::default(),
                self.ranges.clone(),
                Vec::new(),
            );
            context.replicas.queries.remove(query);
        }
    }

    fn merge_sources(
        &self,
        context: &Context,
        results: &mut ChunkResults,
        scans: &[Scan],
        exact_prefix: Option<Sequence>,
    ) -> Scan {
        let (target, sources) = scans.split_last().expect("the last scan is the target's");
        let mut expected = Scan::merge(sources);
        if let Some(exact_prefix) = exact_prefix.filter(|_| !expected.lost_ranges.is_empty()) {
            expected.inherit_versions(target, exact_prefix, context.catalog);
        }
        expected.permit_restoration(exact_prefix);
        for entry in &mut expected.entries {
            if self.lost_versions.get(&entry.key) == Some(&Some(entry.content)) {
                entry.content = entry.content.to_lost();
            }
        }
        results.has_lost_data |= expected.inherit_lost_data(target);
        expected
    }

    /// Returns the index of a scan, and the correction for its replica.
    fn plan_repair(
        &mut self,
        context: &mut Context,
        results: &mut ChunkResults,
        links: &[LinkId],
        scans: &[Scan],
    ) -> Option<(usize, Correction)> {
        let damage = find_damage(scans, context.catalog);
        results.has_diverged_target |= damage.has_divergence
            && matches!(self.mode, Mode::RepairWithTarget(_))
            && has_diverged(scans, scans.len() - 1, context.catalog);
        let summary = &mut results.summary;
        let mismatch_count = damage.mismatch_blocks.len() as u64;
        if self.scan_count == 1 {
            let peers = context.replicas.peers.iter();
            let compared = peers
                .filter(|peer| peer.get_open_link().is_some_and(|link| links.contains(&link.id)));
            let compared = BTreeSet::from_iter(compared.map(|peer| peer.disk));
            summary
                .compared_members
                .get_or_insert_with(|| compared.clone())
                .retain(|disk| compared.contains(disk));
            summary.version_count += damage.version_count;
            summary.mismatch_blocks.extend(damage.mismatch_blocks);
            summary.mismatch_blocks.truncate(MAX_LISTED_MISMATCH_COUNT);
            for (link, scan) in links.iter().zip(scans) {
                let corrupt_count = (scan.entries.iter().filter(|entry| entry.is_corrupt).count()
                    + scan.lost_ranges.len()) as u64;
                context.replicas.update_statistics(*link, |statistics| {
                    statistics.checksum_error_count += corrupt_count;
                });
            }
        }
        summary.mismatch_count += mismatch_count.saturating_sub(self.unrepaired_count);
        summary.repaired_count += self.unrepaired_count.saturating_sub(mismatch_count);
        self.unrepaired_count = mismatch_count;
        let expected = (mismatch_count > 0 || scans.iter().any(Scan::has_lost_marks)).then(|| {
            let mut expected = Scan::merge(scans);
            expected.lost_ranges = expected.list_unreadable_ranges(context.catalog);
            // The members share one history, so a copied trim must not end a member's unread index pages.
            expected.permit_restoration(Some(Sequence(u64::MAX)));
            expected
        });
        let mut corrections = Vec::from_iter(scans.iter().map(|scan| {
            let expected = expected.as_ref().filter(|_| !damage.has_divergence)?;
            find_correction(expected, scan, context.catalog)
        }));
        if self.mode != Mode::Verify && self.scan_count <= MAX_REPAIR_ROUND_COUNT {
            // The replicas take turns, so that one whose repairs fail does not use up the rounds.
            let indexes = (0..scans.len()).map(|index| (index + self.scan_count - 1) % scans.len());
            let plan = (indexes.filter(|index| scans[*index].token.is_some()))
                .find_map(|index| Some((index, corrections[index].take()?)));
            if plan.is_some() {
                return plan;
            }
        }
        let expected = expected.unwrap_or_default();
        let lost_blocks = expected.list_lost_blocks(context.catalog);
        let needs_retry = self.mode != Mode::Verify
            && scans.len() > 1
            && !lost_blocks.is_empty()
            && scans.iter().any(|scan| scan.has_unread_data(&expected));
        if needs_retry {
            results.unread_ranges.extend(lost_blocks.iter().cloned());
        }
        for ((link, scan), correction) in links.iter().zip(scans).zip(corrections) {
            let Some(index) = context.replicas.find_by_link(*link) else { continue };
            let disk = context.replicas.peers[index].disk;
            if correction.is_some() || damage.has_divergence || scan.token.is_none() {
                summary.incomplete_members.insert(disk);
            }
            if !lost_blocks.is_empty() && scan.has_unread_data(&expected) {
                summary.unread_members.insert(disk);
            } else if needs_retry {
                context.replicas.record_damage(*link);
            }
        }
        summary.lost_block_count +=
            lost_blocks.iter().map(|range| range.end - range.start).sum::<u64>();
        summary
            .lost_blocks
            .extend(lost_blocks.into_iter().flatten().take(MAX_LISTED_MISMATCH_COUNT));
        summary.lost_blocks.sort_unstable();
        summary.lost_blocks.truncate(MAX_LISTED_MISMATCH_COUNT);
        None
    }

    fn advance_copy(
        &mut self,
        context: &mut Context,
        results: &mut ChunkResults,
        mut copying: Copying,
    ) -> State {
        let is_timed_out = results
            .first_unreadable_at
            .is_some_and(|since| since + context.unreadable_timeout <= context.now);
        let marks_lost = is_timed_out && self.unreadable_round_count >= READ_ATTEMPT_COUNT;
        copying.advance_transfers(context, &self.loss_guard, marks_lost);
        let is_protected = |key: &VersionKey| copying.protected_blocks.contains(&key.block);
        results.has_protected_data |=
            marks_lost && copying.unreadable_keys.iter().any(is_protected);
        if !copying.marked_versions.is_empty() {
            tracing::debug!("rebuild marks unreadable versions as lost");
            self.lost_versions.append(&mut copying.marked_versions);
        }
        if !copying.is_finished() {
            return State::Copying(copying);
        }

        let mut until = context.now;
        if copying.has_refused_mark {
            tracing::debug!("outdated scan marks no version as lost");
            until += REFUSED_MARK_INTERVAL;
        }
        if !copying.unreadable_keys.is_empty() && matches!(self.mode, Mode::Rebuild { .. }) {
            tracing::debug!("rebuild source could not read a version");
            self.unreadable_round_count += 1;

            if self.unreadable_round_count >= READ_ATTEMPT_COUNT && !is_timed_out {
                results.first_unreadable_at.get_or_insert(context.now);
                until += UNREADABLE_RETRY_INTERVAL;
            }
        } else if self.unreadable_round_count >= READ_ATTEMPT_COUNT && self.lost_versions.is_empty()
        {
            results.first_unreadable_at = None;
        }
        State::Waiting { until }
    }
}

fn plan_rebuild(expected: &Scan, target: &Scan, catalog: &Catalog) -> Option<Correction> {
    // A range becomes lost before its versions are removed.
    let ranges = expected.list_unshared_lost_ranges(target);
    if !ranges.is_empty() {
        return Some(Correction::SetLostRanges { ranges, is_lost: true });
    }
    find_correction(expected, target, catalog)
}

impl LiveMutation {
    /// The target may discard a `Zero` while it lacks the older versions that the `Zero` must hide.
    /// Their copy therefore repeats the `Zero` of a trim. A catalog change can delete the last view
    /// of any version, so it excludes all of them.
    fn exclude_from(&self, differences: &mut Differences) {
        let to_key = |block| VersionKey { block, generation: Generation(0) };
        let keys = to_key(self.range.start)..to_key(self.range.end);
        let is_excluded = |key: &VersionKey, _: &mut _| {
            self.kind == MutationKind::CatalogChange || key.generation == self.generation
        };
        if differences.extract_if(keys.clone(), is_excluded).count() > 0 {
            tracing::debug!("live mutation superseded a pending copy");
        }
        if self.kind == MutationKind::Trim {
            for block in Vec::from_iter(differences.range(keys).map(|(key, _)| key.block)) {
                let key = VersionKey { block, generation: self.generation };
                differences.insert(key, Some(Content::Zero));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use pipevol_protocol::{CatalogChange, LostRange, ShardIndex, ShardKey, SnapshotId, VolumeId};

    use super::*;

    #[test]
    fn snapshot_deletion_cancels_the_pending_copy_of_its_version() {
        let key = VersionKey { block: 0, generation: Generation(0) };
        let mut chunk = Chunk::new(Instant::now(), Mode::Repair, vec![0..1, 2..3]);
        let differences = Differences::from([(key, Some(Content::Data(Default::default())))]);
        chunk.state =
            State::Copying(Copying::new(vec![LinkId(1)], LinkId(2), RepairToken(0), differences));
        let deletion = Mutation::ChangeCatalog(CatalogChange::DeleteSnapshot(SnapshotId(1)));
        chunk.observe_mutation(&deletion, Generation(1));
        assert!(matches!(chunk.state, State::Copying(copying) if copying.differences.is_empty()));
    }

    #[test]
    fn lost_mark_does_not_replace_what_another_job_has_restored() {
        let (now, target) = (Instant::now(), LinkId(2));
        let key = VersionKey { block: 0, generation: Generation(0) };
        for (link, blocks, is_refused) in
            [(target, 0..1, true), (target, 2..3, false), (LinkId(3), 0..1, false)]
        {
            let mut chunk = Chunk::new(now, Mode::Repair, vec![0..1, 2..3]);
            chunk.loss_guard = LossGuard::new(vec![target]);
            chunk.lost_versions.insert(key, None);
            chunk.observe_restoration(&Restoration { link, blocks });
            let replicas = ReplicaSet::new(ShardKey { volume: VolumeId(1), shard: ShardIndex(0) });
            assert_eq!(chunk.loss_guard.permits_mark(&replicas, &(0..1)), !is_refused);
            assert_eq!(chunk.lost_versions.is_empty(), is_refused);
        }
    }

    #[test]
    fn repair_that_copies_a_trim_keeps_the_unread_index_pages_of_its_target() {
        let (now, head) = (Instant::now(), Generation(1));
        let snapshots = vec![(SnapshotId(1), Generation(0))];
        let mut context = Context {
            now,
            job: JobId(0),
            replicas: &mut ReplicaSet::new(ShardKey { volume: VolumeId(1), shard: ShardIndex(0) }),
            catalog: &Catalog { head, snapshots, ..Default::default() },
            scan_entry_count: 8,
            scan_divisor: 1,
            copy_version_count: 4,
            concurrency: 1,
            unreadable_timeout: Duration::ZERO,
            restorations: &mut Vec::new(),
        };
        let build_range = |trimmed_generations, has_read_error| LostRange {
            blocks: 0..4,
            stamp: Sequence(5),
            trimmed_generations,
            has_read_error,
        };
        // Only the first member can still restore the range, and only the second has recorded its trim.
        let scans = [build_range(Vec::new(), true), build_range(vec![head], false)].map(|range| {
            Scan { entries: Vec::new(), lost_ranges: vec![range], token: Some(RepairToken(0)) }
        });
        let mut chunk = Chunk::new(now, Mode::Repair, vec![0..2, 2..4]);
        chunk.scan_count = 1;
        let links = [LinkId(1), LinkId(2)];
        let plan = chunk.plan_repair(&mut context, &mut ChunkResults::default(), &links, &scans);
        let Some((0, Correction::SetLostRanges { ranges, is_lost: true })) = plan else {
            panic!("the repair does not copy the trim to the first member");
        };
        assert_eq!(ranges, [build_range(vec![head], true)]);
    }
}
