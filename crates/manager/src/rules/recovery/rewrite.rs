//! Builds the record that ends a volume's recovery.

use std::collections::{BTreeMap, BTreeSet};

use pipevol_api::NodeRole;
use pipevol_protocol::{Checksum, DiskId, Epoch, Membership, OwnerId, RecordStamp, Revision};

use super::assessment::Assessment;
use super::evidence::Claim;
use crate::rules::records::{ExportRecord, ReplicaRecord, VolumeRecord};
use crate::rules::volumes;

pub(super) struct Rewrite {
    pub record: VolumeRecord,
    /// No member has reported, so the takeover starts from the best stale replica.
    pub needs_salvage: bool,
}

#[derive(Clone, Copy)]
pub(super) struct RewriteOptions {
    /// An operator gives up every history that is unreported or conflicts.
    pub accepts_losses: bool,
    pub unix_time_ms: u64,
    pub term: u64,
}

impl Assessment<'_> {
    /// Whether the serving controller is known to be current, so that its epoch continues.
    pub fn keeps_controller(&self) -> bool {
        let has_disk_records =
            self.membership.healthy_set.iter().all(|disk| self.cluster.disks.contains_key(disk));
        self.find_serving_node().is_some()
            && self.iter_other_stamps().next().is_none()
            && (self.list_missing_members().is_empty()
                || (has_disk_records && self.cluster.warm_up.have_controllers_reported()))
    }

    pub fn is_controller_node(&self, name: &str) -> bool {
        let node = self.cluster.nodes.get(name).map(|node| &node.record);
        node.is_some_and(|node| node.role == NodeRole::Controller && !node.is_removed())
    }

    /// A renamed volume loses its exports; see [`super::names::Renaming::apply_to`].
    pub fn is_renamed_to(&self, name: &str) -> bool {
        self.description.is_some_and(|description| description.name != name)
    }

    /// Returns `None` if neither the volume's controller node nor `spare_controller` exists.
    pub fn build_rewrite(
        &self,
        options: RewriteOptions,
        spare_controller: Option<String>,
    ) -> Option<Rewrite> {
        let mut record = VolumeRecord { is_restoring: false, ..self.description?.clone() };
        record.adopt_provisional_snapshots();
        record.recovery_order =
            Some(volumes::get_creation_order(&self.cluster.term, &self.cluster.write_queue));
        if !self.is_controller_node(&record.controller) {
            record.controller = spare_controller?;
            record.remove_exports();
        }
        if !self.is_controller_node(record.get_export_node())
            || record.exports.iter().any(|export| self.may_be_revoked(export))
        {
            record.remove_exports();
        }
        if let Some(recorded) = self.find_named_record() {
            if self.is_renamed_to(&recorded.name) {
                record.remove_exports();
            }
            (record.name, record.ambiguous_name) =
                (recorded.name.clone(), recorded.ambiguous_name.clone());
        }
        let sizes = self.iter_descriptions().map(|(description, _)| description).chain(self.record);
        record.size_bytes =
            sizes.fold(record.size_bytes, |size_bytes, other| size_bytes.max(other.size_bytes));

        // Neither counter advances by 1,000 each second, so the time is above any value that is unknown.
        let claims = self.claims.trusted.iter().copied().chain(self.iter_ignored_claims());
        let versions = claims.map(|claim| claim.evidence.version.description);
        let versions = versions.chain(self.record.map(|recorded| recorded.description_version));
        record.description_version = versions.fold(options.unix_time_ms, u64::max) + 1;
        let recorded_id = self.record.map_or(0, |recorded| recorded.last_id);
        record.last_id = record.last_id.max(recorded_id).max(options.unix_time_ms);

        let (membership, needs_salvage) = self.build_membership(options);
        let is_new_epoch = membership.epoch != self.membership.epoch;
        record.takeover_revision = if is_new_epoch { membership.revision } else { Revision(0) };
        (record.membership, record.refused_revision, record.clone_source) =
            (membership, None, None);
        if is_new_epoch {
            self.update_writer(&mut record);
        }
        if needs_salvage || (is_new_epoch && options.accepts_losses && self.may_give_up_writes()) {
            self.fail_exports(&mut record);
        }
        record.replicas.retain(|replica| self.cluster.disks.contains_key(&replica.disk));
        record.replicas.iter_mut().for_each(|replica| replica.awaits_seed = false);
        // A store without a tombstone is an orphan, and no deletion would end its entry.
        record.former_disks.retain(|disk| self.cluster.tombstones.contains_key(&(*disk, self.id)));
        for disk in record.membership.healthy_set.clone() {
            record.replicas.extend((!record.is_placed(disk)).then(|| ReplicaRecord::new(disk)));
        }
        // A clone that is complete or unknown is recovered from its own stores.
        record.intents.retain(|intent| match intent.action.get_clone() {
            Some(volume) => {
                let clone = self.cluster.volumes.find_record(volume);
                intent.id > record.membership.completed_intent
                    && clone.is_some_and(|clone| clone.clone_source == Some(self.id))
            }
            // The seed's volume may have been rebuilt or deleted since.
            None => intent.action.get_target().is_none(),
        });
        Some(Rewrite { record, needs_salvage })
    }

    /// The claims that select no history. They must not contradict the new record either.
    fn iter_ignored_claims(&self) -> impl Iterator<Item = &Claim> {
        self.claims.untrusted.iter().chain(&self.duplicate_claims).copied()
    }

    /// Whether the store on `disk`, which is no member, still has the record that it got as one. A
    /// rebuild or an adoption replaces that record ahead of any write, so it has not joined again.
    fn is_still_evicted(&self, disk: DiskId) -> bool {
        self.iter_stores().filter(|claim| claim.get_store_disk() == Some(disk)).all(|claim| {
            claim.evidence.has_member_copy
                && claim.iter_stamps().all(|stamp| self.membership.supersedes(stamp))
        })
    }

    /// Lists each possible replica outside the new healthy set, so that the controller compares it with the
    /// volume before it is overwritten. One that has reported is listed only if it was before, or is an orphan.
    fn list_abandoned_replicas(&self, membership: &mut Membership) {
        let stores = self.claims.trusted.iter().chain(&self.claims.untrusted);
        let store_disks = stores.clone().filter_map(|claim| claim.get_store_disk());
        let stores = stores.filter(|claim| claim.has_record_copy() || self.lacks_record_copies());
        let reported = BTreeMap::from_iter(
            stores
                .filter_map(|claim| Some((claim.get_store_disk()?, claim.evidence.version.stamp))),
        );
        let records = self.description.into_iter().chain(self.record);
        let placed =
            records.flat_map(|record| record.iter_disks().chain(record.former_disks.clone()));
        // The volume may have returned to a disk from which it was deleted.
        let tombstones = self.cluster.tombstones.keys().filter(|(_, id)| *id == self.id);
        let placed = placed.chain(tombstones.map(|(disk, _)| *disk));
        let absent = placed
            .chain(self.list_missing_members())
            .chain(store_disks)
            .filter(|disk| !reported.contains_key(disk));
        let is_orphan = |disk: &DiskId| {
            !self.description.is_some_and(|description| description.is_placed(*disk))
                && !self.cluster.tombstones.contains_key(&(*disk, self.id))
        };
        membership
            .add_unreached_members(absent.chain(reported.keys().copied().filter(is_orphan)), &[]);
        let earlier_members = &self.membership.unreached_members;
        for member in &mut membership.unreached_members {
            member.predates_salvage |= !reported.contains_key(&member.disk);
            // The operator has seen what each reported store has, and has given up the other histories.
            member.survives_recovery = reported.get(&member.disk).is_none_or(|stamp| {
                earlier_members.iter().any(|earlier| earlier.disk == member.disk)
                    && !self.has_forked_store(member.disk)
                    && (member.survives_recovery
                        || Some(stamp.epoch) >= self.membership.accepted_loss_epoch)
            });
        }
    }

    /// Whether a detach since the backup may have revoked the credentials of `export`. The stores of
    /// release 0.1.0 would not show that.
    pub fn may_be_revoked(&self, export: &ExportRecord) -> bool {
        export.spec.requires_tls && self.lacks_record_copies()
    }

    /// Also returns [`Rewrite::needs_salvage`].
    fn build_membership(&self, options: RewriteOptions) -> (Membership, bool) {
        let mut membership = self.membership.clone();
        let has_conflict = self.has_conflict();
        if self.keeps_controller() && !(options.accepts_losses && has_conflict) {
            return (membership, false);
        }
        let missing_members = self.list_missing_members();
        membership.healthy_set.retain(|disk| !missing_members.contains(disk));
        let dropped_count = self.membership.healthy_set.len() - membership.healthy_set.len();
        let recorded_count = self.record.map_or(0, |record| record.membership.eviction_count);
        membership.eviction_count =
            membership.eviction_count.max(recorded_count) + dropped_count as u64;
        let needs_salvage = membership.healthy_set.is_empty();
        if needs_salvage || self.lacks_record_copies() {
            // The takeover selects the highest position, which may be that of an abandoned history.
            let (forked, others): (_, Vec<_>) =
                self.list_holders().into_iter().partition(|disk| self.has_forked_store(*disk));
            membership.healthy_set = if others.is_empty() { forked } else { others };
        }

        let holders = self.list_holders().into_iter().filter(|_| !self.is_last_commit_known());
        let may_be_member = |disk: &DiskId| {
            membership.healthy_set.contains(disk)
                || (self.description.is_some_and(|description| description.is_placed(*disk))
                    && !self.is_replica_queued(*disk)
                    && !self.is_still_evicted(*disk))
        };
        membership.awaited_replicas = holders.filter(may_be_member).collect();
        membership.flush_bounds.clear();

        let has_unreported_node =
            self.cluster.nodes.keys().any(|name| !self.cluster.warm_up.has_reported(name));
        let abandons_others = options.accepts_losses
            && (has_conflict || has_unreported_node || !missing_members.is_empty());
        membership.may_lack_writes |= self.has_possible_loss();
        let mut stamps =
            BTreeSet::from_iter(self.iter_other_stamps().chain(membership.iter_epoch_ends()));
        let recorded =
            self.record.into_iter().flat_map(|record| record.membership.iter_epoch_ends());
        stamps.extend(recorded.filter(|stamp| !membership.supersedes(*stamp)));
        let mut min_epoch = Epoch::default();
        if abandons_others {
            stamps.extend(self.iter_ignored_claims().flat_map(|claim| claim.iter_stamps()));
            // No volume has had a takeover for each second since 1970.
            min_epoch = Epoch::new(u32::try_from(options.unix_time_ms / 1000).unwrap_or(0), 0);
        }
        let seed =
            [self.id.0, options.term.into(), options.unix_time_ms.into()].map(u128::to_le_bytes);
        let random_id = Checksum::compute(seed.as_flattened()).0 as u32;
        let epoch = stamps
            .iter()
            .fold(min_epoch, |epoch, stamp| epoch.max(stamp.epoch))
            .successor(random_id);
        begin_epoch_after(&mut membership, stamps, epoch);
        if abandons_others {
            membership.history.clear();
            membership.accepted_loss_epoch = Some(epoch);
            self.list_abandoned_replicas(&mut membership);
        }
        (membership, needs_salvage)
    }
}

/// Starts `epoch`, without an owner, as the successor of all of `stamps`.
fn begin_epoch_after(membership: &mut Membership, stamps: BTreeSet<RecordStamp>, epoch: Epoch) {
    let revision = stamps.iter().map(|stamp| stamp.revision).max().unwrap_or_default().successor();
    let mut ends = Vec::from_iter(stamps.into_iter().rev());
    ends.dedup_by_key(|stamp| stamp.epoch);
    membership.history =
        ends.into_iter().take(pipevol_protocol::MAX_HISTORY_LENGTH).rev().collect();
    (membership.epoch, membership.owner, membership.revision) =
        (epoch, OwnerId::default(), revision);
}
