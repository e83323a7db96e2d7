//! An export is revoked only after a fault has destroyed a synced copy of a write that the controller
//! no longer keeps, or by a new owner after a takeover in which no member proved its continuity, or by
//! a salvage or a recovery whose plan names a loss. From then on, none of its requests succeeds.

use std::collections::{BTreeMap, BTreeSet};

use pipevol_protocol::{
    Continuity, DiskId, Epoch, ExportId, Membership, OpenedShard, OperationError, OperationResult,
    OwnerId, ShardKey, View, VolumeId, VolumeSpec,
};

use super::observations::{LinkKey, Observations, get_complete_position, is_serving};
use super::{CheckResult, CheckerKind, Invocation};
use crate::cluster::ClientInfo;
use crate::message::NodeId;

#[derive(Default)]
pub(super) struct RevocationChecker {
    /// For each volume, the open export of the head that last had a successful request.
    active_exports: BTreeMap<VolumeId, ExportId>,
    /// Whether each open of a store in an epoch proved its continuity, at or above its watermark.
    proven_stores: BTreeMap<(DiskId, ShardKey, Epoch), bool>,
    /// The stores for which at least one open did.
    once_proven_stores: BTreeSet<(DiskId, ShardKey, Epoch)>,
    /// Whether each open of a store in an epoch proved its continuity, at any position.
    continuous_stores: BTreeMap<(DiskId, ShardKey, Epoch), bool>,
    /// Whether each open of a store in an epoch showed an unfinished rebuild, with no reboot since its start.
    incomplete_stores: BTreeMap<(DiskId, ShardKey, Epoch), bool>,
    /// The epochs in which a store of the volume has opened as rolled back.
    rollback_epochs: BTreeSet<(VolumeId, Epoch)>,
    salvages: BTreeMap<VolumeId, AssignedSalvages>,
    /// For each export to which a migration has moved a volume, the first one of its client. They fail together.
    first_exports: BTreeMap<(VolumeId, ExportId), ExportId>,
    /// The volumes for which an accepted recovery plan has named a loss, until their next epoch.
    pub lossy_recoveries: BTreeSet<VolumeId>,
}

/// Values of [`pipevol_protocol::VolumeSpec::salvage_count`], which returns to 0 when a salvage is withdrawn.
#[derive(Default)]
struct AssignedSalvages {
    latest_counts: BTreeMap<NodeId, u64>,
    /// A proposal can commit after the withdrawal of the salvage that caused it.
    max_count_since_commit: u64,
}

impl RevocationChecker {
    pub fn check_reply(
        &mut self,
        observations: &Observations,
        invocation: &Invocation,
        result: &OperationResult,
    ) -> CheckResult {
        let is_head = invocation.view == View::Head;
        let commits = observations.list_commits(invocation.volume).iter().rev();
        let first_export = self.first_exports.get(&(invocation.volume, invocation.export));
        let export = *first_export.unwrap_or(&invocation.export);
        let revocations = commits.take_while(|(_, commit)| is_head && export < commit.min_export);
        let problem = match (result, revocations.last()) {
            (Err(OperationError::Revoked), None) => "failed, although its export is not revoked",
            (Ok(_), Some((revoked_at, _))) if *revoked_at < invocation.invoked_at => {
                "succeeded on a revoked export"
            }
            (Ok(_), _) if is_head => {
                self.active_exports.insert(invocation.volume, invocation.export);
                return Ok(());
            }
            _ => return Ok(()),
        };
        CheckerKind::Revocation.report_violation(format!("{invocation:?} {problem}"))
    }

    pub fn record_spec(&mut self, spec: &VolumeSpec) {
        if let Some((export, first_export)) = spec.head_export.zip(spec.replaced_export)
            && spec.migrated_export >= Some(first_export)
        {
            self.first_exports.insert((spec.id, export), first_export);
        }
    }

    pub fn record_salvage_count(&mut self, node: NodeId, volume: VolumeId, count: u64) {
        let salvages = self.salvages.entry(volume).or_default();
        salvages.latest_counts.insert(node, count);
        salvages.max_count_since_commit = salvages.max_count_since_commit.max(count);
    }

    /// Call once for each commit. Returns whether a salvage was pending at some time since the previous one.
    pub fn take_pending_salvage(&mut self, volume: VolumeId, membership: &Membership) -> bool {
        let salvages = self.salvages.entry(volume).or_default();
        let count = salvages.latest_counts.values().copied().max().unwrap_or_default();
        std::mem::replace(&mut salvages.max_count_since_commit, count) > membership.salvage_count
    }

    /// Call once for each commit. Returns whether it is the first to show a recovery that names a loss.
    pub fn take_lossy_recovery(
        &mut self,
        volume: VolumeId,
        previous: &Membership,
        membership: &Membership,
    ) -> bool {
        // The recovery's own commit, which has no owner, may be observed only in the history of the next one.
        let is_recovery = membership.owner == OwnerId::default()
            || membership.history.last().is_some_and(|end| end.epoch != previous.epoch);
        membership.epoch != previous.epoch && self.lossy_recoveries.remove(&volume) && is_recovery
    }

    pub fn record_opened(
        &mut self,
        observations: &Observations,
        link: LinkKey,
        opened: &OpenedShard,
    ) {
        let membership = observations.get_membership(link.key.volume);
        let watermark =
            membership.and_then(|latest| latest.watermarks.get(link.key.shard.0 as usize));
        let store = (link.disk, link.key, link.epoch);
        let is_continuous = opened.continuity >= Continuity::ProcessCrash;
        let is_proven = is_continuous && Some(&get_complete_position(&opened.state)) >= watermark;
        *self.proven_stores.entry(store).or_insert(true) &= is_proven;
        self.once_proven_stores.extend(is_proven.then_some(store));
        *self.continuous_stores.entry(store).or_insert(true) &= is_continuous;
        *self.incomplete_stores.entry(store).or_insert(true) &=
            opened.state.lineage.rebuild.is_some() && opened.is_proven_target;
        if opened.continuity == Continuity::RolledBack {
            self.rollback_epochs.insert((link.key.volume, link.epoch));
        }
    }

    /// The stores of a wiped disk can no longer give the proof that they have sent. An unproven open still counts.
    pub fn record_wiped_disk(&mut self, disk: DiskId) {
        for stores in
            [&mut self.proven_stores, &mut self.continuous_stores, &mut self.incomplete_stores]
        {
            stores.retain(|(other, ..), has_proof| *other != disk || !*has_proof);
        }
    }

    /// Returns whether `membership` may revoke an export for writes that an earlier owner kept.
    pub fn check_possible_loss(
        &self,
        observations: &Observations,
        volume: VolumeId,
        previous: &Membership,
        membership: &Membership,
    ) -> CheckResult<bool> {
        let served_epoch = previous.get_served_stamp().epoch;
        // A controller commits after another owner, or a recovery, only if it has never served.
        let commits = observations.list_commits(volume).iter().rev();
        let mut own_commits = commits.take_while(|(_, commit)| commit.owner == membership.owner);
        let is_new_owner = !own_commits.any(|(_, commit)| commit.epoch == served_epoch);
        let list_proofs = |stores: &BTreeMap<_, bool>, disk: DiskId| {
            let keys = observations.iter_shards(volume);
            Vec::from_iter(
                keys.map(|key| stores.get(&(disk, key, membership.epoch)) == Some(&true)),
            )
        };
        let is_proven = |disk: &DiskId| !list_proofs(&self.proven_stores, *disk).contains(&false);
        // A replica joins only once each of its stores is complete.
        let may_have_lost_writes_as_member = |disk: &DiskId| {
            list_proofs(&self.continuous_stores, *disk).contains(&false)
                && !list_proofs(&self.incomplete_stores, *disk).contains(&true)
        };
        // After a recovery that awaits replicas, one outside the healthy set may have replaced it.
        let mut earlier_commits = observations.list_commits(volume).iter().rev().skip(1);
        let unflagged = earlier_commits.find(|(_, commit)| !commit.may_lack_writes);
        let may_have_unproven_successor = unflagged.is_some_and(|(_, unflagged)| {
            let Membership { awaited_replicas, healthy_set, .. } = unflagged;
            let mut others = awaited_replicas.iter().filter(|disk| !healthy_set.contains(disk));
            !awaited_replicas.is_empty()
                && (self.rollback_epochs.contains(&(volume, membership.epoch))
                    || others.any(may_have_lost_writes_as_member))
        });
        let has_unjustified_flag = match (previous.may_lack_writes, membership.may_lack_writes) {
            _ if may_have_unproven_successor => false,
            (false, true) => membership.healthy_set.iter().all(is_proven),
            // One proven member suffices, but only the last commit shows whether the takeover could use it.
            // After a recovery that awaits replicas, that member may have been evicted, unless all are proven.
            (true, false) if is_serving(membership) => unflagged.is_some_and(|(_, unflagged)| {
                let is_kept = |disk: &&DiskId| unflagged.healthy_set.contains(disk);
                let is_set_known = previous.awaited_replicas.is_empty()
                    || unflagged.healthy_set.iter().all(is_proven);
                unflagged.epoch == membership.epoch
                    && is_set_known
                    && membership.healthy_set.iter().filter(is_kept).any(is_proven)
            }),
            _ => false,
        };
        let has_proof = |key| {
            membership
                .healthy_set
                .iter()
                .any(|disk| self.once_proven_stores.contains(&(*disk, key, membership.epoch)))
        };
        let is_withdrawal = previous.may_lack_writes
            && !membership.may_lack_writes
            && previous.epoch == membership.epoch
            && !is_serving(membership);
        // The members that an earlier epoch has confirmed look proven.
        let earlier_commits = observations.list_commits(volume).iter().rev().skip(1);
        let mut flagged = earlier_commits.take_while(|(_, commit)| commit.may_lack_writes);
        let is_refuted = flagged.all(|(_, commit)| commit.epoch == membership.epoch)
            && observations.iter_shards(volume).all(has_proof);
        if is_withdrawal && is_new_owner && !is_refuted {
            let message =
                format!("{membership:?} withdraws a possible loss without a proven member");
            return CheckerKind::Revocation.report_violation(message);
        }
        if has_unjustified_flag && is_new_owner {
            let message = format!("{membership:?} reports a possible loss despite a proven member");
            return CheckerKind::Revocation.report_violation(message);
        }
        Ok(previous.may_lack_writes && is_new_owner)
    }

    pub fn record_closed_export(&mut self, client: &ClientInfo) {
        self.active_exports
            .retain(|volume, export| (*volume, *export) != (client.volume, client.export));
    }

    /// Whether a client that has used the volume can still do so under `membership`.
    pub fn has_active_export(&self, volume: VolumeId, membership: &Membership) -> bool {
        self.active_exports.get(&volume).is_some_and(|export| *export >= membership.min_export)
    }
}
