//! Finds the newest history of one volume in its record and the nodes' claims.
//!
//! A replica is placed before it joins a healthy set, and a member receives each membership before any
//! further write. So if every placed replica reports, every member with its data, and none has a later
//! membership, then only a write in flight was acknowledged under one, unless a salvage started it.
//! That can select a removed replica, so those that may still have a store must report too.

use std::collections::BTreeSet;

use pipevol_api::{EvidenceKind, RecoveryAction};
use pipevol_protocol::{DiskId, Epoch, Membership, RecordStamp, Revision, VolumeId};

use super::evidence::Claim;
use super::trust::SortedClaims;
use crate::rules::cluster::Cluster;
use crate::rules::records::{RecoveryRecord, VolumeRecord};

pub(super) struct Assessment<'a> {
    pub cluster: &'a Cluster,
    pub id: VolumeId,
    pub record: Option<&'a VolumeRecord>,
    stored: Option<&'a RecoveryRecord>,
    pub claims: SortedClaims<'a>,
    /// From the disks that are not used, because another node has a disk with the same id.
    pub duplicate_claims: Vec<&'a Claim>,
    /// The last known membership of each history.
    branches: Vec<&'a Membership>,
    /// That of the history to continue, or the default if none is known.
    pub membership: Membership,
    /// The newest record in that history. Its own membership has no meaning.
    pub description: Option<&'a VolumeRecord>,
    has_preferred_store: bool,
}

/// Whether `membership` derives from every commit of `other` under which a write was acknowledged.
/// Takeovers that never served do not count, so old metadata can attempt them without a fork.
fn covers_writes(membership: &Membership, other: &Membership) -> bool {
    membership.supersedes(other.get_served_stamp())
}

/// Whether release 0.1.0 was the last to serve under `membership`.
pub fn is_from_first_release(membership: &Membership) -> bool {
    (Epoch(1)..Epoch::new(1, 0)).contains(&membership.get_served_stamp().epoch)
}

impl<'a> Assessment<'a> {
    pub fn new(
        cluster: &'a Cluster,
        id: VolumeId,
        claims: Vec<&'a Claim>,
        stored: Option<&'a RecoveryRecord>,
        preferred_node: Option<&str>,
    ) -> Self {
        let record = cluster.volumes.find_record(id);
        let claims = SortedClaims::new(cluster, record, claims, preferred_node);
        let recorded =
            record.filter(|record| record.clone_source.is_none()).map(|record| &record.membership);
        let adopted = stored.and_then(|stored| stored.adopted_membership.as_ref());
        let known = Vec::from_iter(
            claims
                .trusted
                .iter()
                .filter_map(|claim| claim.get_membership())
                .chain(adopted)
                .chain(recorded),
        );
        let mut branches = known.clone();
        branches.retain(|branch| {
            let stamp = branch.get_stamp();
            !known.iter().any(|other| other.get_stamp() > stamp && other.supersedes(stamp))
        });

        let preferred = claims
            .trusted
            .iter()
            .find(|claim| preferred_node == Some(&claim.node) && claim.has_record_copy());
        let has_other_history = |disk: &DiskId, branch: &Membership| {
            let stores =
                claims.trusted.iter().filter(|claim| claim.get_store_disk() == Some(*disk));
            stores.filter_map(|claim| claim.get_membership()).any(|own| !covers_writes(branch, own))
        };
        let newest = branches.iter().copied().max_by_key(|branch| {
            (
                preferred.is_some_and(|claim| branch.supersedes(claim.evidence.version.stamp)),
                branches.iter().all(|other| covers_writes(branch, other)),
                // After a fork, clients have last used the history of the record.
                recorded.is_some_and(|recorded| covers_writes(branch, recorded)),
                !branch.healthy_set.iter().all(|disk| has_other_history(disk, branch)),
                recorded != Some(branch),
                branch.get_stamp(),
            )
        });
        let (membership, has_preferred_store) =
            (newest.cloned().unwrap_or_default(), preferred.is_some());
        let mut assessment = Self {
            cluster,
            id,
            record,
            stored,
            claims,
            duplicate_claims: Vec::new(),
            branches,
            membership,
            description: None,
            has_preferred_store,
        };
        let newest = assessment.iter_descriptions().max_by_key(|(description, membership)| {
            (membership.get_served_stamp(), description.description_version)
        });
        assessment.description = newest.map(|(description, _)| description).or(record);
        assessment
    }

    /// The versions of the record in the history that continues.
    pub fn iter_descriptions(&self) -> impl Iterator<Item = (&'a VolumeRecord, &'a Membership)> {
        let copies = self
            .iter_claims()
            .filter_map(|claim| claim.description.as_deref().zip(claim.get_membership()));
        let versions = copies.chain(self.record.map(|record| (record, &record.membership)));
        versions.filter(|(_, membership)| covers_writes(&self.membership, membership))
    }

    /// Whether a takeover in any history has found a possible loss since the volume last served. It may
    /// have confirmed the members, which then look complete to the next takeover.
    pub fn has_possible_loss(&self) -> bool {
        let mut branches = self.branches.iter().filter(|branch| branch.may_lack_writes);
        branches.any(|branch| branch.watermarks == self.membership.watermarks)
    }

    pub fn is_record_old(&self) -> bool {
        let has_newer_duplicate =
            |record| self.duplicate_claims.iter().any(|claim| claim.proves_newer_record(record));
        self.iter_claims().any(|claim| claim.contradicts(self.record))
            || self.record.is_some_and(has_newer_duplicate)
    }

    pub fn is_restored(&self) -> bool {
        self.stored.is_some_and(|stored| stored.is_restored)
    }

    /// Release 0.1.0 served the volume last, so its stores do not know their healthy set.
    pub fn lacks_record_copies(&self) -> bool {
        is_from_first_release(&self.membership)
    }

    /// The newest commit that the metadata lacks, also on an unused disk. An adopted commit is stored, and
    /// must not displace the stamp of another history.
    pub fn get_newest_stamp(&self) -> RecordStamp {
        let adopted = self.stored.and_then(|stored| stored.adopted_membership.as_ref());
        let is_unrecorded = |stamp: &RecordStamp| {
            let mut memberships =
                self.record.map(|record| &record.membership).into_iter().chain(adopted);
            memberships.all(|membership| !membership.supersedes(*stamp))
        };
        let proven_duplicates = self.iter_newer_duplicates().filter_map(Claim::get_membership);
        let stamps = self.iter_stamps().chain(proven_duplicates.map(Membership::get_stamp));
        stamps.filter(is_unrecorded).max().unwrap_or_default()
    }

    /// The known commits that are not in the history that continues.
    pub fn iter_other_stamps(&self) -> impl Iterator<Item = RecordStamp> {
        self.iter_stamps().filter(|stamp| !self.membership.supersedes(*stamp))
    }

    /// A volume that has been used since, under old metadata, does not count as deleted.
    pub fn is_deleted(&self) -> bool {
        self.iter_deletion_claims().next().is_some() && !self.has_preferred_store
    }

    /// Whether a controller node still has the volume. One that learns of a deletion drops it.
    pub fn has_controller(&self) -> bool {
        self.iter_claims().any(|claim| {
            matches!(claim.evidence.kind, EvidenceKind::Assignment | EvidenceKind::Controller)
        })
    }

    pub fn iter_stores(&self) -> impl Iterator<Item = &'a Claim> {
        self.iter_claims().filter(|claim| claim.get_store_disk().is_some())
    }

    /// The disks with data of the volume, current or stale.
    pub fn list_holders(&self) -> Vec<DiskId> {
        let shard_count = self.description.map(|description| description.shard_count);
        let has_data = |claim: &&Claim| match self.membership.get_served_stamp().epoch {
            Epoch(0) => true,
            _ => {
                claim.has_record_copy()
                    || (self.lacks_record_copies()
                        && Some(claim.evidence.fenced_store_count) == shard_count)
            }
        };
        self.iter_stores().filter(has_data).filter_map(Claim::get_store_disk).collect()
    }

    /// The claims that show a disk in use to be an old copy of an unused one.
    pub fn iter_newer_duplicates(&self) -> impl Iterator<Item = &'a Claim> {
        let version = self.description.map_or(0, |description| description.description_version);
        let claims = self.duplicate_claims.iter().copied();
        // Stores of release 0.1.0 have no version, so any of them may be newer.
        claims.filter(move |claim| {
            self.lacks_record_copies()
                || claim.evidence.version.is_unrecorded(&self.membership, version)
        })
    }

    /// Whether the store on `disk` has the writes of another history.
    pub fn has_forked_store(&self, disk: DiskId) -> bool {
        self.iter_stores().any(|claim| {
            claim.get_store_disk() == Some(disk)
                && self.may_have_served(claim.evidence.version.stamp)
        })
    }

    fn has_rolled_back_store(&self, disk: DiskId) -> bool {
        self.iter_stores()
            .any(|claim| claim.get_store_disk() == Some(disk) && claim.evidence.is_rolled_back)
    }

    /// The replicas that may know of a later membership.
    pub fn list_missing_members(&self) -> BTreeSet<DiskId> {
        let is_last_commit_known = self.is_last_commit_known();
        let holders = self.list_holders();
        let is_unwritten = self.membership.watermarks.is_empty();
        let branches =
            self.branches.iter().filter(|branch| covers_writes(branch, &self.membership));
        // Stores without a copy cannot name a later placement, which may be on any unreported disk, also a lost one.
        let is_unreported = |id: &DiskId| !self.is_inspected(id);
        let placed =
            self.record.filter(|_| self.lacks_record_copies()).into_iter().flat_map(|record| {
                record.iter_disks().chain(self.cluster.disks.keys().copied().filter(is_unreported))
            });
        let members = branches.flat_map(|branch| branch.healthy_set.iter().copied()).chain(placed);
        // The member that a join and an eviction have replaced may know of neither. A disk without a
        // readable store may be an image from before that join.
        let possible_members = self.description.into_iter().flat_map(VolumeRecord::iter_disks);
        let is_excluded = |disk: &DiskId| {
            self.is_inspected(disk) && (is_last_commit_known || self.is_replica_queued(*disk))
        };
        // A salvage fences no member, so only its own controller node would know of it.
        let excludes_salvage =
            is_last_commit_known && self.cluster.warm_up.have_controllers_reported();
        let is_lost = |id| self.cluster.disks.get(id).is_some_and(|disk| disk.record.is_lost);
        let former_disks = (self.description.into_iter())
            .flat_map(|description| &description.former_disks)
            .filter(|disk| !excludes_salvage && !self.is_inspected(disk) && !is_lost(disk));
        // A store that is rolled back may have lost the only record of a later membership.
        let has_reported = |disk: &DiskId| {
            (holders.contains(disk) || (is_unwritten && self.is_inspected(disk)))
                && (is_last_commit_known || !self.has_rolled_back_store(*disk))
        };
        members
            .chain(former_disks.copied())
            .chain(possible_members.filter(|disk| !is_excluded(disk)))
            .filter(|disk| !has_reported(disk))
            .collect()
    }

    pub fn is_replica_queued(&self, disk: DiskId) -> bool {
        self.description.is_some_and(|description| description.is_replica_queued(disk))
    }

    /// The stores that a release with permissions has served, on disks that are in use without one because
    /// the metadata is from release 0.1.0. Each may be the old copy of a disk that has moved.
    pub fn iter_unpermitted_stores(&self) -> impl Iterator<Item = &'a Claim> {
        self.iter_stores().filter(|claim| {
            let disk = claim.get_store_disk().and_then(|disk| self.cluster.disks.get(&disk));
            claim.has_record_copy()
                && !self.lacks_record_copies()
                && disk.is_some_and(|disk| disk.record.unverified_stores.contains(&self.id))
        })
    }

    /// Whether another history may have acknowledged writes.
    pub fn has_fork(&self) -> bool {
        self.iter_other_stamps().any(|stamp| self.may_have_served(stamp))
    }

    /// The nodes whose claims a rewrite would give up.
    pub fn list_conflicting_nodes(&self) -> BTreeSet<&'a str> {
        let forked = self
            .iter_claims()
            .filter(|claim| claim.iter_stamps().any(|stamp| self.may_have_served(stamp)));
        let untrusted = self.claims.untrusted.iter().copied().filter(|claim| {
            let is_covered = claim.iter_stamps().all(|stamp| self.membership.supersedes(stamp));
            (claim.contradicts(self.record) && !is_covered)
                || (self.lacks_record_copies() && claim.get_store_disk().is_some())
        });
        forked.chain(untrusted).map(|claim| claim.node.as_str()).collect()
    }

    /// The node on which the owner of [`Self::membership`] serves, unless it has a successor.
    pub fn find_serving_node(&self) -> Option<&'a str> {
        let is_forked = |stamp| {
            self.branches
                .iter()
                .any(|branch| branch.supersedes(stamp) && !covers_writes(branch, &self.membership))
        };
        let has_successor = self
            .iter_stamps()
            .any(|stamp| stamp.epoch > self.membership.epoch && !is_forked(stamp));

        // A controller node's own word must not get it a grant.
        let stored = self
            .iter_stores()
            .max_by_key(|claim| (claim.description.is_some(), claim.evidence.version));
        let descriptions =
            self.record.into_iter().chain(stored.and_then(|claim| claim.description.as_deref()));
        let claim = self.iter_claims().find(|claim| {
            claim.evidence.kind == EvidenceKind::Controller
                && self.membership.supersedes(claim.evidence.version.stamp)
                && claim.evidence.version.stamp.epoch.random_id()
                    == self.membership.epoch.random_id()
                && descriptions.clone().any(|description| description.controller == claim.node)
                && self.cluster.nodes[&claim.node].is_up()
        });
        claim.filter(|_| !has_successor && !self.is_deleted()).map(|claim| claim.node.as_str())
    }

    /// Whether the owner of [`Self::membership`] has reported the last commit that it acted on.
    pub fn is_last_commit_known(&self) -> bool {
        let is_final = |claim: &Claim| {
            claim.evidence.is_clean_stop
                && claim.evidence.version.stamp.epoch == self.membership.epoch
        };
        self.find_serving_node().is_some()
            || (self.iter_claims().any(is_final) && self.iter_other_stamps().next().is_none())
    }

    pub fn is_serving_owner(&self, name: &str) -> bool {
        self.find_serving_node() == Some(name)
    }

    pub fn get_action(&self) -> RecoveryAction {
        let missing_members = self.list_missing_members();
        let has_member =
            self.membership.healthy_set.iter().any(|disk| !missing_members.contains(disk));
        // No deletion can name a volume without a record, so its unreadable stores do not keep it.
        let has_vanished = self.list_conflicting_nodes().is_empty()
            && match self.record {
                None => self.list_holders().is_empty(),
                Some(_) => {
                    self.iter_stores().next().is_none()
                        && missing_members.iter().all(|disk| self.is_inspected(disk))
                }
            };
        match self.record {
            _ if self.is_deleted() || (has_vanished && !has_member) => RecoveryAction::Remove,
            _ if self.description.is_none()
                || self.branches.is_empty()
                || (!has_member && self.list_holders().is_empty()) =>
            {
                RecoveryAction::Wait
            }
            Some(_) => RecoveryAction::Update,
            None => RecoveryAction::Create,
        }
    }

    /// Whether no report can make the assessment conclusive.
    pub fn needs_operator(&self) -> bool {
        self.record.is_none() || self.is_restored() || self.lacks_record_copies()
    }

    /// Whether the record can be rewritten with proof that nothing is given up.
    pub fn is_conclusive(&self) -> bool {
        if self.needs_operator() || self.cluster.warm_up.is_active() {
            return false;
        }
        if self.is_deleted() {
            let has_deleted = |disk: &DiskId| {
                self.iter_deletion_claims().any(|claim| claim.evidence.disk == Some(*disk))
            };
            return self.membership.healthy_set.iter().all(has_deleted);
        }
        let version = self.description.map_or(0, |description| description.description_version);
        self.iter_claims().all(|claim| {
            !claim.lacks_copy(self.record) || claim.evidence.version.description <= version
        }) && self.get_action() == RecoveryAction::Update
            && self.list_missing_members().is_empty()
            && !self.has_fork()
            && self.iter_newer_duplicates().next().is_none()
    }

    fn iter_claims(&self) -> impl Iterator<Item = &'a Claim> {
        self.claims.trusted.iter().copied()
    }

    fn is_inspected(&self, disk: &DiskId) -> bool {
        let disk = self.cluster.disks.get(disk).filter(|disk| disk.is_reachable());
        disk.is_some_and(|disk| self.cluster.nodes[&disk.record.node].has_inspected_stores())
    }

    fn iter_deletion_claims(&self) -> impl Iterator<Item = &'a Claim> {
        self.iter_claims().filter(|claim| {
            claim.evidence.kind == EvidenceKind::Deletion
                && claim.evidence.version.stamp >= self.membership.get_served_stamp()
        })
    }

    fn iter_stamps(&self) -> impl Iterator<Item = RecordStamp> {
        self.iter_claims()
            .flat_map(Claim::iter_stamps)
            .chain(self.stored.map(|stored| stored.newest_stamp))
    }

    /// A fence alone proves no write: the members would know of an epoch that served.
    fn may_have_served(&self, stamp: RecordStamp) -> bool {
        let is_covered = |branch: &&Membership| {
            branch.supersedes(stamp) && covers_writes(&self.membership, branch)
        };
        stamp.revision > Revision(0) && !self.branches.iter().any(is_covered)
    }
}
