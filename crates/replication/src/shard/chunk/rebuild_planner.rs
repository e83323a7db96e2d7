//! Plans the rounds of a chunk that makes a stale target equal to the members. Its scans read no data.

use std::time::Duration;

use pipevol_protocol::{BlockRange, Catalog, RepairToken, Sequence, StoreRequest, VersionKey};

use super::{ChunkResults, Context, Plan, ScanRequest, UNREADABLE_RETRY_INTERVAL};
use crate::exchange::LinkId;
use crate::shard::comparison::{Correction, find_correction};
use crate::shard::copy::Copying;
use crate::shard::loss_guard::LossGuard;
use crate::shard::replica_set::ReplicaSet;
use crate::shard::scan::{Differences, Scan};

/// A version is unreadable after this many failed rounds.
const READ_ATTEMPT_COUNT: usize = 3;

#[derive(Clone, Default)]
pub(in crate::shard) struct RebuildPlanner {
    target: LinkId,
    /// See [`crate::lineage::find_exact_prefix`].
    exact_prefix: Option<Sequence>,
    has_stamped_target: bool,
    /// Only one member is scanned until that one lacks something.
    scans_all_members: bool,
    /// The rounds in which no source could read some version.
    unreadable_round_count: usize,
    /// Versions that no member could read, and that the target now marks as lost.
    pub(super) lost_versions: Differences,
}

impl RebuildPlanner {
    pub fn new(target: LinkId, exact_prefix: Option<Sequence>) -> Self {
        Self { target, exact_prefix, ..Self::default() }
    }

    /// The target is the last.
    pub(super) fn list_scan_requests(&self, replicas: &ReplicaSet) -> Option<Vec<ScanRequest>> {
        let mut links = replicas.list_member_links()?;
        links.truncate(if self.scans_all_members { links.len() } else { 1 });
        links.push(self.target);
        Some(links.into_iter().map(|link| ScanRequest { link, verifies_data: false }).collect())
    }

    pub(super) fn plan_round(
        &mut self,
        context: &mut Context,
        results: &mut ChunkResults,
        ranges: &[BlockRange],
        scans: &[Scan],
    ) -> Plan {
        let (target_scan, source_scans) = scans.split_last().expect("the target is scanned");
        self.stamp_target(context, ranges);
        results.has_lost_data |= !source_scans[0].lost_ranges.is_empty();
        if source_scans[0].has_lost_marks() && !std::mem::replace(&mut self.scans_all_members, true)
        {
            return Plan::ScanAgain { at: context.now };
        }
        let mut expected = self.merge_sources(context.catalog, source_scans, target_scan);
        results.has_lost_data |= expected.inherit_lost_data(target_scan);
        let correction = find_rebuild_correction(&expected, target_scan, context.catalog);
        // The delay lets a takeover choose the target as its source instead.
        if correction.as_ref().is_some_and(Correction::marks_loss)
            && let at =
                *results.first_erasure_at.get_or_insert(context.now) + UNREADABLE_RETRY_INTERVAL
            && context.now < at
        {
            return Plan::ScanAgain { at };
        }
        let protects_data = (context.replicas.find_by_link(self.target))
            .is_none_or(|index| !context.replicas.peers[index].permits_lost_marks);
        if protects_data && expected.replaces_data_with_loss(target_scan, context.catalog) {
            results.has_protected_data = true;
            return Plan::ScanAgain { at: context.now + UNREADABLE_RETRY_INTERVAL };
        }
        let scan_index = source_scans.len();
        correction.map_or(Plan::Finish, |correction| Plan::Correct {
            scan_index,
            correction,
            protects_data,
        })
    }

    /// Equal ranges are stamped too: a block that changed and changed back still differs on a third
    /// replica that left in between, and this target may become its source.
    fn stamp_target(&mut self, context: &mut Context, ranges: &[BlockRange]) {
        if !std::mem::replace(&mut self.has_stamped_target, true) {
            context.send_unawaited_query(self.target, |tag| StoreRequest::Repair {
                tag,
                token: RepairToken::default(),
                ranges: ranges.to_vec(),
                versions: Vec::new(),
            });
        }
    }

    fn merge_sources(&self, catalog: &Catalog, sources: &[Scan], target: &Scan) -> Scan {
        let mut expected = Scan::merge(sources);
        if let Some(exact_prefix) = self.exact_prefix.filter(|_| !expected.lost_ranges.is_empty()) {
            expected.inherit_versions(target, exact_prefix, catalog);
        }
        expected.permit_restoration(self.exact_prefix);
        for entry in &mut expected.entries {
            if self.lost_versions.get(&entry.key) == Some(&Some(entry.content)) {
                entry.content = entry.content.to_lost();
            }
        }
        expected
    }

    /// Marks versions as lost once their retries have timed out. Returns the delay before the next scan.
    pub(super) fn advance_copy(
        &mut self,
        context: &mut Context,
        results: &mut ChunkResults,
        copying: &mut Copying,
        guard: &LossGuard,
    ) -> Duration {
        let is_timed_out = results
            .first_unreadable_at
            .is_some_and(|since| since + context.unreadable_timeout <= context.now);
        let marks_lost = is_timed_out && self.unreadable_round_count >= READ_ATTEMPT_COUNT;
        copying.advance_transfers(context, guard, marks_lost);
        let is_protected = |key: &VersionKey| copying.protected_blocks.contains(&key.block);
        results.has_protected_data |=
            marks_lost && copying.unreadable_keys.iter().any(is_protected);
        if !copying.marked_versions.is_empty() {
            tracing::debug!("rebuild marks unreadable versions as lost");
            self.lost_versions.append(&mut copying.marked_versions);
        }
        if !copying.is_finished() {
            return Duration::ZERO;
        }
        if !copying.unreadable_keys.is_empty() {
            tracing::debug!("rebuild source could not read a version");
            self.unreadable_round_count += 1;
            if self.unreadable_round_count >= READ_ATTEMPT_COUNT && !is_timed_out {
                results.first_unreadable_at.get_or_insert(context.now);
                return UNREADABLE_RETRY_INTERVAL;
            }
        } else if self.unreadable_round_count >= READ_ATTEMPT_COUNT && self.lost_versions.is_empty()
        {
            results.first_unreadable_at = None;
        }
        Duration::ZERO
    }
}

fn find_rebuild_correction(
    expected: &Scan,
    target: &Scan,
    catalog: &Catalog,
) -> Option<Correction> {
    // A range becomes lost before its versions are removed.
    let ranges = expected.list_unshared_lost_ranges(target);
    if !ranges.is_empty() {
        return Some(Correction::SetLostRanges { ranges, is_lost: true });
    }
    find_correction(expected, target, catalog)
}
