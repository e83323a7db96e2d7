//! Chooses disks and controller nodes. Both are kept sorted by load, so a choice reads only the
//! first few candidates.

mod candidate;
mod ranking;
mod space_limits;
mod spread;

use std::collections::{BTreeMap, BTreeSet};

use pipevol_api::{ApiError, ErrorCode, FailureDomain, StoreLimit, get_variant_name};
use pipevol_protocol::{DiskId, DomainHashes};

pub(super) use self::candidate::{Candidate, DiskRank, Exclusion, Load};
pub use self::ranking::{
    choose_disk, choose_disks, find_store_conflict, rank_controller, rank_disk,
    update_node_eligibility,
};
pub(super) use self::space_limits::SpaceLimits;
use super::records::VolumeRecord;

#[derive(Default)]
pub struct Placement {
    disks: BTreeMap<DiskId, Candidate>,
    /// The disks that accept new replicas.
    disks_by_load: BTreeSet<(DiskRank, DiskId)>,
    /// The volume count of each controller node that accepts new volumes.
    controller_loads: BTreeMap<String, usize>,
    controllers_by_load: BTreeSet<(usize, String)>,
}

/// One more replica of a volume.
#[derive(Clone, Copy)]
pub struct ReplicaRequest<'a> {
    pub record: &'a VolumeRecord,
    /// The new replica must be in another failure domain than each of these.
    pub peers: &'a [DiskId],
    /// The space that the replica's data takes.
    pub data_bytes: u64,
    pub urgency: Urgency,
}

/// Decides how much of a disk a placement may fill.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// A move that the manager has chosen.
    Optional,
    /// A new volume or clone, a higher replica count, or a drain.
    Requested,
    /// The volume has too few copies.
    Repair,
}

/// The stores of the replicas that are placed on one node.
#[derive(Clone, Copy, Default)]
pub struct StoreUsage {
    pub store_count: u64,
    pub limit: Option<StoreLimit>,
}

impl Placement {
    /// Returns whether the disk has started to accept replicas.
    fn update_disk(&mut self, id: DiskId, candidate: Candidate) -> bool {
        let rank = candidate.compute_rank(id);
        let previous = self.disks.insert(id, candidate).and_then(|disk| disk.compute_rank(id));
        if previous != rank {
            previous.map(|previous| self.disks_by_load.remove(&(previous, id)));
            self.disks_by_load.extend(rank.map(|rank| (rank, id)));
        }
        previous.is_none() && rank.is_some()
    }

    pub fn remove_disk(&mut self, id: DiskId) {
        if let Some(rank) = self.disks.remove(&id).and_then(|disk| disk.compute_rank(id)) {
            self.disks_by_load.remove(&(rank, id));
        }
    }

    /// `load` is absent if the node accepts no volume. Returns whether it has started to accept them.
    fn update_controller(&mut self, name: &str, load: Option<usize>) -> bool {
        if self.controller_loads.get(name) == load.as_ref() {
            return false;
        }
        let previous = self.controller_loads.remove(name);
        previous.map(|previous| self.controllers_by_load.remove(&(previous, name.into())));
        self.controller_loads.extend(load.map(|load| (name.into(), load)));
        self.controllers_by_load.extend(load.map(|load| (load, name.into())));
        previous.is_none()
    }

    pub fn get_disk(&self, id: DiskId) -> &Candidate {
        &self.disks[&id]
    }

    /// The disks that accept new replicas, with their loads, in ascending order.
    pub fn iter_disks(&self) -> impl DoubleEndedIterator<Item = (DiskId, u64)> {
        self.disks_by_load.iter().map(|(rank, id)| (*id, rank.load))
    }

    /// The controller nodes that accept new volumes, in ascending order of load.
    pub fn iter_controllers(&self) -> impl Iterator<Item = &String> {
        self.controllers_by_load.iter().map(|(_, name)| name)
    }

    pub fn choose_controller(&self) -> Result<String, ApiError> {
        self.iter_controllers().next().cloned().ok_or_else(|| {
            ErrorCode::PlacementRefused.with_message(
                "no controller node is up, uncordoned and below its limit of open files (RLIMIT_NOFILE); \
                 start or uncordon one, or raise its limit (see `pipevol node list`)",
            )
        })
    }

    /// A disk that satisfies `request`. Disks that stay above the space warning come first.
    /// `find_conflict` says why an earlier store of the volume excludes a disk, and `select_disk` receives
    /// the eligible ones in ascending order of load.
    pub fn choose_disk(
        &self,
        request: ReplicaRequest,
        find_conflict: impl Fn(DiskId) -> Option<Exclusion>,
        select_disk: impl Fn(&mut dyn Iterator<Item = (DiskId, u64)>) -> Option<DiskId>,
    ) -> Result<DiskId, ApiError> {
        let find_disk = |request| {
            select_disk(&mut self.iter_disks().filter(|(id, _)| {
                self.accepts_replica(request, *id) && find_conflict(*id).is_none()
            }))
        };
        let disk = find_disk(ReplicaRequest { urgency: Urgency::Optional, ..request })
            .or_else(|| find_disk(request));
        disk.ok_or_else(|| self.explain_refusal(request, find_conflict))
    }

    pub fn accepts_replica(&self, request: ReplicaRequest, id: DiskId) -> bool {
        self.find_exclusion(request, id).is_none()
    }

    /// Whether `disk` is in the same failure domain as one of `peers`.
    pub fn shares_domain(&self, domain: FailureDomain, peers: &[DiskId], disk: DiskId) -> bool {
        let own = self.get_domains(disk, domain);
        peers.iter().any(|peer| own.overlaps(self.disks[peer].domains))
    }

    /// The labels of `disk` that a volume with `domain` compares.
    pub fn get_domains(&self, disk: DiskId, domain: FailureDomain) -> DomainHashes {
        let domains = self.disks[&disk].domains;
        if domain == FailureDomain::Rack { domains } else { domains.without_rack() }
    }

    fn find_exclusion(&self, request: ReplicaRequest, id: DiskId) -> Option<Exclusion> {
        let (disk, domain) = (&self.disks[&id], request.record.failure_domain);
        if self.shares_domain(domain, request.peers, id) {
            return Some(Exclusion::SharedDomain);
        }
        let is_placed = request.record.is_placed(id);
        disk.exclusion
            .or(is_placed.then_some(Exclusion::Placed))
            .or_else(|| disk.find_shortage(request))
    }

    /// Counts the disks that each constraint excludes.
    fn explain_refusal(
        &self,
        request: ReplicaRequest,
        find_conflict: impl Fn(DiskId) -> Option<Exclusion>,
    ) -> ApiError {
        let mut counts = BTreeMap::<_, usize>::new();
        for (id, _) in self.disks.iter().filter(|(_, disk)| !disk.is_lost) {
            let exclusion = self.find_exclusion(request, *id).or_else(|| find_conflict(*id));
            *counts.entry(exclusion.unwrap_or(Exclusion::Deleting)).or_default() += 1;
        }
        let is_temporary = counts.contains_key(&Exclusion::Deleting);
        let code = if is_temporary { ErrorCode::Pending } else { ErrorCode::PlacementRefused };
        let mut causes = vec![format!("{} in total", counts.values().sum::<usize>())];
        for (exclusion, count) in counts {
            causes.push(format!("{count} {}", exclusion.describe_cause(request.record)));
        }
        let domain = get_variant_name(&request.record.failure_domain);
        code.with_message(format!(
            "cannot place replica {} of volume {}: no eligible disk in a separate {domain} (disks: \
             {}); add, start or uncordon a replica node in another {domain}, or lower --replicas",
            request.peers.len() + 1,
            request.record.name,
            causes.join(", ")
        ))
    }
}
