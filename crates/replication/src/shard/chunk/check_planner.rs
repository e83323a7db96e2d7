//! Plans the rounds of a chunk that compares the stored bytes of the members, and may repair them.

use std::collections::BTreeSet;

use pipevol_protocol::{DiskId, ReadScope, Sequence};

use super::{ChunkResults, Context, Plan, ScanRequest};
use crate::exchange::{CheckSummary, LinkId};
use crate::shard::comparison::{Correction, Damage, find_correction, find_damage, has_diverged};
use crate::shard::replica_set::ReplicaSet;
use crate::shard::scan::Scan;

/// Enough for every correction of each replica.
const MAX_REPAIR_ROUND_COUNT: usize = 20;
const MAX_LISTED_MISMATCH_COUNT: usize = 16;

/// The default reads every member, and changes nothing.
#[derive(Clone, Default)]
pub(in crate::shard) struct CheckPlanner {
    repairs_damage: bool,
    /// A rebuild's target whose copy is complete. It is compared like a member.
    target: Option<LinkId>,
    /// The other members list only their indexes, until a scan shows anything but intact, equal versions.
    read_members: Option<BTreeSet<DiskId>>,
    /// Absent if each replica must read every block itself.
    read_scope: Option<ReadScope>,
    round_count: usize,
    unrepaired_count: u64,
}

impl CheckPlanner {
    pub fn for_repair() -> Self {
        Self { repairs_damage: true, ..Self::default() }
    }

    pub fn with_target(self, target: LinkId) -> Self {
        Self { target: Some(target), ..self }
    }

    pub fn with_read_members(self, read_members: BTreeSet<DiskId>) -> Self {
        Self { read_members: Some(read_members), ..self }
    }

    pub fn with_read_scope(self, read_scope: ReadScope) -> Self {
        Self { read_scope: Some(read_scope), ..self }
    }

    /// Absent unless a member shares blocks with another volume.
    pub(super) fn find_read_scope(&self, replicas: &ReplicaSet) -> Option<ReadScope> {
        self.read_scope.filter(|_| replicas.iter_members().any(|member| member.shared_bytes > 0))
    }

    /// The target is the last.
    pub(super) fn list_scan_requests(&self, replicas: &ReplicaSet) -> Option<Vec<ScanRequest>> {
        let links = replicas.list_member_links()?;
        let members = links.into_iter().zip(replicas.iter_members()).map(|(link, member)| {
            let is_read =
                self.read_members.as_ref().is_none_or(|disks| disks.contains(&member.disk));
            ScanRequest { link, verifies_data: is_read || member.damage_count > 0 }
        });
        let target = self.target.map(|link| ScanRequest { link, verifies_data: true });
        Some(members.chain(target).collect())
    }

    pub(super) fn plan_round(
        &mut self,
        context: &mut Context,
        results: &mut ChunkResults,
        requests: &[ScanRequest],
        scans: &[Scan],
    ) -> Plan {
        let damage = find_damage(scans, context.catalog);
        let has_damage =
            !damage.mismatch_blocks.is_empty() || scans.iter().any(Scan::has_lost_marks);
        if has_damage || scans.iter().any(|scan| scan.token.is_none()) {
            self.read_members = None;
            if requests.iter().any(|request| !request.verifies_data) {
                tracing::debug!("check reads every member after a sign of damage");
                return Plan::ScanAgain { at: context.now };
            }
        }
        self.round_count += 1;
        results.has_diverged_target |= damage.has_divergence
            && self.target.is_some()
            && has_diverged(scans, scans.len() - 1, context.catalog);
        self.count_damage(context, &mut results.summary, &damage, requests, scans);

        let mut expected = Scan::default();
        if has_damage {
            expected = Scan::merge(scans);
            expected.lost_ranges = expected.list_unreadable_ranges(context.catalog);
            // The members share one history, so a copied trim must not end a member's unread index pages.
            expected.permit_restoration(Some(Sequence(u64::MAX)));
        }
        let is_repairable = has_damage && !damage.has_divergence;
        let mut corrections = Vec::from_iter(scans.iter().map(|scan| {
            is_repairable.then(|| find_correction(&expected, scan, context.catalog)).flatten()
        }));
        if let Some(plan) = self.select_correction(context, requests, scans, &mut corrections) {
            return plan;
        }
        for ((request, scan), correction) in requests.iter().zip(scans).zip(corrections) {
            if let Some(index) = context.replicas.find_by_link(request.link)
                && (correction.is_some() || damage.has_divergence || scan.token.is_none())
            {
                results.summary.incomplete_members.insert(context.replicas.peers[index].disk);
            }
        }
        self.record_lost_blocks(context, results, &expected, requests, scans);
        Plan::Finish
    }

    /// The first round counts what is damaged, and each later one what has been repaired.
    fn count_damage(
        &mut self,
        context: &mut Context,
        summary: &mut CheckSummary,
        damage: &Damage,
        requests: &[ScanRequest],
        scans: &[Scan],
    ) {
        if self.round_count == 1 {
            let indexes =
                requests.iter().filter_map(|request| context.replicas.find_by_link(request.link));
            let compared =
                BTreeSet::from_iter(indexes.map(|index| context.replicas.peers[index].disk));
            summary
                .compared_members
                .get_or_insert_with(|| compared.clone())
                .retain(|disk| compared.contains(disk));
            summary.version_count += damage.version_count;
            summary.mismatch_blocks.extend(&damage.mismatch_blocks);
            summary.mismatch_blocks.sort_unstable();
            summary.mismatch_blocks.truncate(MAX_LISTED_MISMATCH_COUNT);
            for (request, scan) in requests.iter().zip(scans) {
                let corrupt_count = (scan.entries.iter().filter(|entry| entry.is_corrupt).count()
                    + scan.lost_ranges.len()) as u64;
                context.replicas.update_statistics(request.link, |statistics| {
                    statistics.checksum_error_count += corrupt_count;
                });
            }
        }
        let mismatch_count = damage.mismatch_blocks.len() as u64;
        summary.mismatch_count += mismatch_count.saturating_sub(self.unrepaired_count);
        summary.repaired_count += self.unrepaired_count.saturating_sub(mismatch_count);
        self.unrepaired_count = mismatch_count;
    }

    fn select_correction(
        &self,
        context: &mut Context,
        requests: &[ScanRequest],
        scans: &[Scan],
        corrections: &mut [Option<Correction>],
    ) -> Option<Plan> {
        if !self.repairs_damage || self.round_count > MAX_REPAIR_ROUND_COUNT {
            return None;
        }
        // The replicas take turns, so that one whose repairs fail does not use up the rounds.
        let indexes = (0..scans.len()).map(|index| (index + self.round_count - 1) % scans.len());
        let (scan_index, correction) = (indexes.filter(|index| scans[*index].token.is_some()))
            .find_map(|index| Some((index, corrections[index].take()?)))?;
        let is_deferred = matches!(correction, Correction::CopyVersions(_))
            && self.target.is_none()
            && context.replicas.defer_repair_if_exhausted(requests[scan_index].link);
        Some(match is_deferred {
            // The remaining rounds go to the other members.
            true => Plan::ScanAgain { at: context.now },
            false => Plan::Correct { scan_index, correction, protects_data: false },
        })
    }

    /// Records the blocks that no replica has returned intact, and who may still have them.
    fn record_lost_blocks(
        &self,
        context: &mut Context,
        results: &mut ChunkResults,
        expected: &Scan,
        requests: &[ScanRequest],
        scans: &[Scan],
    ) {
        let lost_blocks = expected.list_lost_blocks(context.catalog);
        if lost_blocks.is_empty() {
            return;
        }
        let needs_retry = self.repairs_damage
            && scans.len() > 1
            && scans.iter().any(|scan| scan.has_unread_data(expected));
        if needs_retry {
            results.unread_ranges.extend(lost_blocks.iter().cloned());
        }
        let summary = &mut results.summary;
        for (request, scan) in requests.iter().zip(scans) {
            let Some(index) = context.replicas.find_by_link(request.link) else { continue };
            if scan.has_unread_data(expected) {
                summary.unread_members.insert(context.replicas.peers[index].disk);
            } else if needs_retry {
                context.replicas.record_damage(request.link);
            }
        }
        summary.lost_block_count +=
            lost_blocks.iter().map(|range| range.end - range.start).sum::<u64>();
        summary
            .lost_blocks
            .extend(lost_blocks.into_iter().flatten().take(MAX_LISTED_MISMATCH_COUNT));
        summary.lost_blocks.sort_unstable();
        summary.lost_blocks.truncate(MAX_LISTED_MISMATCH_COUNT);
    }
}
