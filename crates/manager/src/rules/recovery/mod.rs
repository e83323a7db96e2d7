//! Recovery mode: what the manager does when a volume's record is, or may be, older than the volume.
//!
//! Nodes report [`evidence`]. An [`assessment`] of one volume's evidence finds its newest history, and
//! says what a [`rewrite`] of the record would give up. [`Recovery`] owns the evidence and the volumes
//! in question, and [`driver`] applies its results to the manager's records.

mod assessment;
mod controllers;
mod driver;
mod evidence;
mod exports;
mod guards;
mod names;
mod plan;
mod rewrite;
mod trust;
mod unused_originals;
mod usage;

use std::collections::{BTreeMap, BTreeSet};

use pipevol_api::EvidenceKind;
use pipevol_protocol::{CommitOutcome, CommitRequest, DiskId, Membership, RecordStamp, VolumeId};

use self::assessment::Assessment;
pub(super) use self::assessment::is_from_first_release;
pub use self::controllers::is_unlisted_controller;
pub use self::driver::{
    advance_recovery, apply_evidence, cancel_recovery, commit_during_recovery, get_recovery_plan,
    recover_metadata,
};
pub use self::evidence::ReportedEvidence;
use self::evidence::{Claim, EvidenceTable};
pub use self::guards::{require_known_names, require_recovered, validate_backup};
pub use self::names::Renaming;
pub use self::usage::{
    explain_recovery_obstacle, find_recovering_export, find_recovering_replica,
    list_recovering_volumes,
};
use super::cluster::Cluster;
use super::records::RecoveryRecord;
use super::tombstones::Tombstone;
use super::validation::validate_proposal;
use super::write_queue::WriteQueue;

#[derive(Default)]
pub struct Recovery {
    evidence: EvidenceTable,
    /// The volumes in recovery mode. That of a volume without a record is stored only once it has a commit.
    records: BTreeMap<VolumeId, RecoveryRecord>,
    /// The other volumes that a node contradicts. It is not listed and has no proof, so they continue.
    disputed_volumes: BTreeSet<VolumeId>,
    /// Volumes without a record or a store, whose controllers an operator has given up.
    abandoned_volumes: BTreeSet<VolumeId>,
    /// The volumes that the last `metadata recover` of this term left in recovery mode.
    deferred_volumes: BTreeSet<VolumeId>,
    /// For each volume in recovery mode, the commits that each readable store last reported in this term.
    /// They outlast the failure of its disk.
    store_stamps: BTreeMap<VolumeId, BTreeMap<DiskId, Vec<RecordStamp>>>,
    /// The volumes to assess again.
    changed_volumes: BTreeSet<VolumeId>,
}

impl Recovery {
    pub fn load_record(&mut self, record: RecoveryRecord) {
        self.records.insert(record.volume, record);
    }

    pub fn is_recovering(&self, id: VolumeId) -> bool {
        self.records.contains_key(&id)
    }

    pub fn count_volumes(&self) -> usize {
        self.records.len() + self.disputed_volumes.len()
    }

    /// Whether the store may hold writes that the record lacks, so that nothing may replace it.
    pub fn keeps_store(&self, cluster: &Cluster, disk: DiskId, id: VolumeId) -> bool {
        let is_disputing = |claim: &Claim| {
            claim.evidence.disk == Some(disk) && claim.contradicts(cluster.volumes.find_record(id))
        };
        self.is_recovering(id)
            || (self.disputed_volumes.contains(&id)
                && self.evidence.iter_claims(cluster, id).any(is_disputing))
    }

    /// Whether controller node `name` keeps the volume as it has it.
    pub fn is_frozen(&self, cluster: &Cluster, name: &str, id: VolumeId) -> bool {
        self.is_recovering(id)
            || (self.disputed_volumes.contains(&id) && !cluster.nodes[name].volumes.contains(&id))
    }

    pub fn list_frozen_volumes(&self, cluster: &Cluster, name: &str) -> BTreeSet<VolumeId> {
        let volumes = self
            .evidence
            .iter_controlled_volumes(name)
            .chain(cluster.nodes[name].volumes.iter().copied());
        volumes.filter(|id| self.is_frozen(cluster, name, *id)).collect()
    }

    pub fn list_requested_copies(&self, name: &str) -> BTreeSet<VolumeId> {
        self.evidence.list_requested_copies(name)
    }

    /// The evidence on a disk counts only while its record names that node.
    pub fn handle_moved_disk(&mut self, name: &str) {
        self.changed_volumes.extend(self.evidence.iter_volumes(name));
    }

    pub fn forget_evidence(&mut self, name: &str) {
        self.changed_volumes.extend(self.evidence.remove_node(name));
    }

    /// The `description_version` of the record copy that the store on `disk` has reported in this term.
    pub fn find_stored_version(
        &self,
        cluster: &Cluster,
        id: VolumeId,
        disk: DiskId,
    ) -> Option<u64> {
        let mut claims = self.evidence.iter_claims(cluster, id);
        Some(claims.find(|claim| claim.is_readable_store(disk))?.evidence.version.description)
    }

    /// Whether the volume's controller node and the store of each of its replicas have reported. One
    /// of them would know of a later history.
    pub fn is_confirmed(&self, cluster: &Cluster, id: VolumeId) -> bool {
        let has_reported_store = |disk| {
            self.evidence.iter_claims(cluster, id).any(|claim| claim.is_readable_store(disk))
        };
        cluster.volumes.find_record(id).is_some_and(|record| {
            cluster.warm_up.has_reported(&record.controller)
                && record.iter_disks().all(has_reported_store)
        })
    }

    /// Whether a later owner, of which old metadata would not know, cannot have served without the
    /// members of `proposal`. It would have fenced a member, and its own node would know of it. In
    /// recovery mode that node may have no record, so only an evicted member's own report counts.
    pub fn excludes_successor(
        &self,
        cluster: &Cluster,
        id: VolumeId,
        current: &Membership,
        proposal: &Membership,
    ) -> bool {
        let is_removed = |disk: &DiskId| !proposal.healthy_set.contains(disk);
        let is_eviction =
            proposal.epoch == current.epoch && current.healthy_set.iter().any(is_removed);
        let mut members =
            current.healthy_set.iter().filter(|disk| !is_eviction || is_removed(disk));
        let are_controllers_known = !(is_eviction && self.is_recovering(id))
            && (cluster.volumes.find_record(id).is_some() || cluster.warm_up.has_timed_out());
        members.all(|disk| {
            let stamps = self.store_stamps.get(&id).and_then(|stores| stores.get(disk));
            stamps.is_some_and(|stamps| stamps.iter().all(|stamp| current.supersedes(*stamp)))
                || self
                    .evidence
                    .iter_claims(cluster, id)
                    .any(|claim| claim.is_readable_store(*disk))
        }) || (are_controllers_known && cluster.warm_up.have_controllers_reported())
    }

    /// A serving controller's membership is adopted, and it commits to that until the record is rewritten.
    fn plan_commit(&self, cluster: &Cluster, name: &str, request: &CommitRequest) -> CommitOutcome {
        let CommitRequest { volume: id, expected, membership: proposal, .. } = request;
        let assessment = self.assess_volume(cluster, *id, None);
        let current = &assessment.membership;
        let Some(description) = assessment.description.filter(|_| {
            assessment.is_serving_owner(name)
                && current.supersedes(*expected)
                && self.excludes_successor(cluster, *id, current, proposal)
        }) else {
            return CommitOutcome::Recovering;
        };
        let is_placed =
            |disk: &DiskId| description.is_placed(*disk) || current.healthy_set.contains(disk);
        let is_swapped = current.get_stamp() == *expected
            && validate_proposal(current, proposal, description.shard_count).is_ok()
            && proposal.healthy_set.iter().all(is_placed);
        let is_lost = |disk| cluster.disks.get(disk).is_some_and(|disk| disk.record.is_lost);
        let leaves_only_lost_members =
            proposal.healthy_set != current.healthy_set && proposal.healthy_set.iter().all(is_lost);
        match is_swapped {
            true if proposal.owner != current.owner || leaves_only_lost_members => {
                CommitOutcome::Recovering
            }
            true => CommitOutcome::Current(proposal.clone()),
            false => CommitOutcome::Current(current.clone()),
        }
    }

    fn adopt_membership(
        &mut self,
        id: VolumeId,
        membership: &Membership,
        write_queue: &mut WriteQueue,
    ) {
        if let Some(record) = self.records.get_mut(&id) {
            record.adopted_membership = Some(membership.clone());
            write_queue.put_record(record);
        }
    }

    fn list_store_stamps(
        &self,
        cluster: &Cluster,
        id: VolumeId,
    ) -> Vec<(DiskId, Vec<RecordStamp>)> {
        let claims = self.evidence.iter_claims(cluster, id).filter(|claim| claim.has_record_copy());
        claims
            .filter_map(|claim| Some((claim.get_store_disk()?, claim.iter_stamps().collect())))
            .collect()
    }

    fn iter_volumes(&self) -> impl Iterator<Item = VolumeId> {
        self.records.keys().chain(&self.disputed_volumes).copied()
    }

    fn assess_volume<'a>(
        &'a self,
        cluster: &'a Cluster,
        id: VolumeId,
        preferred_node: Option<&str>,
    ) -> Assessment<'a> {
        let claims = self.evidence.iter_claims(cluster, id).collect();
        let mut assessment =
            Assessment::new(cluster, id, claims, self.records.get(&id), preferred_node);
        assessment.duplicate_claims = self.evidence.iter_duplicate_claims(cluster, id).collect();
        assessment
    }

    /// The claims of unused disks that are newer than the volume's record. The disk in use may be their old copy.
    fn iter_newer_duplicates<'a>(
        &'a self,
        cluster: &'a Cluster,
        id: VolumeId,
    ) -> impl Iterator<Item = &'a Claim> {
        let claims = self.evidence.iter_duplicate_claims(cluster, id);
        claims.filter(move |claim| {
            cluster.volumes.find_record(id).is_some_and(|record| claim.is_newer(record))
        })
    }

    fn diagnose_volume(&self, cluster: &Cluster, id: VolumeId) -> Diagnosis {
        let record = cluster.volumes.find_record(id);
        let is_contradicted = self.evidence.iter_claims(cluster, id).any(|claim| {
            claim.contradicts(record)
                && (record.is_some()
                    || !cluster.nodes[&claim.node].record.former_volumes.contains(&id))
                && (claim.evidence.kind == EvidenceKind::Store
                    || !self.abandoned_volumes.contains(&id))
        });
        let has_newer_duplicate = self.iter_newer_duplicates(cluster, id).next().is_some();
        let is_stored = self
            .records
            .get(&id)
            .is_some_and(|stored| record.is_some() || stored.adopted_membership.is_some());
        if !is_contradicted && !has_newer_duplicate && !is_stored {
            return Diagnosis::Current;
        }
        let assessment = self.assess_volume(cluster, id, None);
        let proves_deletion =
            |(key, tombstone): (&(_, _), &Tombstone)| key.1 == id && tombstone.had_record();
        match record {
            None if assessment.is_deleted() || cluster.tombstones.iter().any(proves_deletion) => {
                Diagnosis::Current
            }
            Some(_) if !is_stored && !assessment.is_record_old() => Diagnosis::Disputed,
            _ => Diagnosis::Old { newest_stamp: assessment.get_newest_stamp() },
        }
    }

    /// Returns whether the volume has entered another of the states that [`Diagnosis`] distinguishes.
    fn apply_diagnosis(
        &mut self,
        id: VolumeId,
        diagnosis: Diagnosis,
        has_record: bool,
        write_queue: &mut WriteQueue,
    ) -> bool {
        let previous = (self.records.remove(&id), self.disputed_volumes.remove(&id));
        match (diagnosis, &previous.0) {
            (Diagnosis::Old { newest_stamp }, stored) => {
                let record = RecoveryRecord {
                    volume: id,
                    newest_stamp,
                    ..stored.clone().unwrap_or_default()
                };
                if has_record && stored.as_ref() != Some(&record) {
                    write_queue.put_record(&record);
                }
                self.records.insert(id, record);
            }
            (diagnosis, stored) => {
                stored.iter().for_each(|stored| write_queue.delete_record(stored));
                self.store_stamps.remove(&id);
                self.disputed_volumes
                    .extend(matches!(diagnosis, Diagnosis::Disputed).then_some(id));
            }
        }
        (previous.0.is_some(), previous.1)
            != (self.is_recovering(id), self.disputed_volumes.contains(&id))
    }
}

enum Diagnosis {
    Current,
    Disputed,
    /// See [`RecoveryRecord::newest_stamp`].
    Old {
        newest_stamp: RecordStamp,
    },
}

/// Describes each unused disk of which the metadata lists no original.
fn describe_unused_disks(cluster: &Cluster) -> impl Iterator<Item = String> {
    cluster.nodes.iter().flat_map(move |(name, node)| {
        let duplicates = node.list_duplicate_disks().iter();
        duplicates
            .filter(move |duplicate| cluster.disks.lacks_original(duplicate))
            .map(move |duplicate| format!("node {name}: {duplicate}"))
    })
}
