//! Chooses disks and controller nodes. Both are kept sorted by load, so a choice reads only the
//! first few candidates.

use pipevol_api::{ApiError, ErrorCode, FailureDomain, NodeRole, get_variant_name};
use pipevol_protocol::{Checksum, DiskId};

use super::Manager;
use super::records::{NodeMode, VolumeRecord};
use super::state::Disk;

/// The load of a disk that is full, or fully provisioned, or holds `FULL_REPLICA_COUNT` replicas.
/// A disk's load is the sum of these three parts.
const FULL_LOAD: u64 = 1 << 30;
const FULL_REPLICA_COUNT: u64 = 64;
const CORES_PER_SHARD: usize = 4;
/// Each further shard adds messages to a batch and syncs to a flush. See `journal/pacing.md`.
const MAX_DEFAULT_SHARD_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct DiskRank {
    pub load: u64,
    /// Shuffles equally loaded disks. A fixed order would put the same disks together in every
    /// volume, and all rebuilds after a failure would read from the same two nodes.
    tie_breaker: u64,
}

/// Hashes of a disk's labels. A refused placement compares them for every disk of the cluster.
#[derive(Clone, Copy, Default)]
pub(super) struct DomainHashes {
    host: Checksum,
    rack: Option<Checksum>,
}

impl Disk {
    /// The most that one replica of `size_bytes` adds to the load, which is when it is full.
    pub fn get_max_replica_load(&self, size_bytes: u64) -> u64 {
        self.convert_to_load(2 * size_bytes, 1)
    }

    fn convert_to_load(&self, bytes: u64, replica_count: u64) -> u64 {
        let capacity_bytes = self.report.as_ref().map_or(1, |report| report.capacity_bytes.max(1));
        let space_load = u128::from(bytes) * u128::from(FULL_LOAD) / u128::from(capacity_bytes);
        // The cap leaves room to add loads without overflow.
        space_load.min(1 << 60) as u64 + replica_count * (FULL_LOAD / FULL_REPLICA_COUNT)
    }

    fn compute_rank(&self, min_available_bytes: u64) -> Option<DiskRank> {
        let report =
            self.report.as_ref().filter(|report| report.available_bytes >= min_available_bytes)?;
        let used_bytes = report.capacity_bytes.saturating_sub(report.available_bytes);
        let bytes = used_bytes.saturating_add(self.provisioned_bytes);
        let seed = self.record.id.0 ^ (u128::from(self.replica_count) << 64);
        Some(DiskRank {
            load: self.convert_to_load(bytes, self.replica_count),
            tie_breaker: Checksum::compute(&seed.to_le_bytes()).0,
        })
    }
}

impl Manager {
    /// Updates the disk's failure domains and its entry in `disks_by_load`.
    pub(super) fn rank_disk(&mut self, id: DiskId) {
        let node = self.get_disk_node(id);
        let (accepts_volumes, labels) = (node.accepts_volumes(), &node.record.registration);
        let hash_label = |label: &String| Checksum::compute(label.as_bytes());
        let domains = DomainHashes {
            host: hash_label(&labels.host),
            rack: labels.rack.as_ref().map(hash_label),
        };
        let min_available_bytes = self.options.policy.min_available_bytes;
        let disk = self.get_disk_mut(id);
        disk.domains = domains;
        let rank = disk.compute_rank(min_available_bytes).filter(|_| accepts_volumes);
        match std::mem::replace(&mut disk.indexed_rank, rank) {
            previous if previous == rank => return,
            Some(previous) => drop(self.disks_by_load.remove(&(previous, id))),
            None => self.retry_blocked_volumes(),
        }
        self.disks_by_load.extend(rank.map(|rank| (rank, id)));
    }

    /// Updates the node's entry in `controllers_by_load`.
    pub(super) fn rank_controller(&mut self, name: &str) {
        let node = self.get_node_mut(name);
        let is_eligible = node.record.role == NodeRole::Controller && node.accepts_volumes();
        let load = is_eligible.then_some(node.volumes.len());
        match std::mem::replace(&mut node.indexed_load, load) {
            previous if previous == load => return,
            Some(previous) => drop(self.controllers_by_load.remove(&(previous, name.into()))),
            None => self.retry_blocked_volumes(),
        }
        self.controllers_by_load.extend(load.map(|load| (load, name.into())));
    }

    pub(super) fn choose_controller(&self) -> Result<String, ApiError> {
        self.controllers_by_load.first().map(|(_, name)| name.clone()).ok_or_else(|| {
            ErrorCode::PlacementRefused.with_message(
                "no controller node is up and uncordoned; start or uncordon one (see `pipevol node list`)",
            )
        })
    }

    /// The least loaded disks that bring `retained` up to `replica_count` failure domains.
    pub(super) fn choose_disks(
        &self,
        record: &VolumeRecord,
        retained: &[DiskId],
        replica_count: u8,
    ) -> Result<Vec<DiskId>, ApiError> {
        let mut disks = retained.to_vec();
        while disks.len() < replica_count.into() {
            disks.push(self.choose_disk(record, &disks)?);
        }
        Ok(disks.split_off(retained.len()))
    }

    pub(super) fn choose_disk(
        &self,
        record: &VolumeRecord,
        peers: &[DiskId],
    ) -> Result<DiskId, ApiError> {
        let mut candidates = self.disks_by_load.iter().map(|(_, disk)| *disk);
        let disk = candidates.find(|disk| self.can_place_replica(record, peers, *disk));
        disk.ok_or_else(|| self.explain_refusal(record, peers))
    }

    pub(super) fn can_place_replica(
        &self,
        record: &VolumeRecord,
        peers: &[DiskId],
        disk: DiskId,
    ) -> bool {
        !record.is_placed(disk)
            && !self.shares_domain(record.failure_domain, peers, disk)
            && !self.is_reuse_blocked(record, disk)
    }

    /// Whether `disk` is in the same failure domain as one of `peers`.
    pub(super) fn shares_domain(
        &self,
        domain: FailureDomain,
        peers: &[DiskId],
        disk: DiskId,
    ) -> bool {
        let own = self.disks[&disk].domains;
        let compares_racks = domain == FailureDomain::Rack && own.rack.is_some();
        peers
            .iter()
            .map(|peer| self.disks[peer].domains)
            .any(|peer| own.host == peer.host || (compares_racks && own.rack == peer.rack))
    }

    pub(super) fn choose_shard_count(&self, controller: &str, disks: &[DiskId]) -> u16 {
        let nodes =
            disks.iter().map(|disk| self.get_disk_node(*disk)).chain([&self.nodes[controller]]);
        let core_count = nodes.map(|node| node.record.registration.core_count).min().unwrap_or(1);
        (core_count / CORES_PER_SHARD).clamp(1, MAX_DEFAULT_SHARD_COUNT) as u16
    }

    /// Counts the disks that each constraint excludes.
    fn explain_refusal(&self, record: &VolumeRecord, peers: &[DiskId]) -> ApiError {
        let domain = get_variant_name(&record.failure_domain);
        let min_available_bytes = self.options.policy.min_available_bytes;
        let mut remaining: Vec<&Disk> =
            self.disks.values().filter(|disk| !disk.record.is_lost).collect();
        let mut causes = vec![format!("{} in total", remaining.len())];
        let mut count_excluded = |cause: &str, is_excluded: &dyn Fn(&Disk) -> bool| {
            let count = remaining.extract_if(.., |disk| is_excluded(disk)).count();
            causes.extend((count > 0).then(|| format!("{count} {cause}")));
        };
        count_excluded(&format!("in a {domain} that already has a replica"), &|disk| {
            self.shares_domain(record.failure_domain, peers, disk.record.id)
        });
        count_excluded("down", &|disk| !disk.is_reachable());
        count_excluded("cordoned or draining", &|disk| {
            self.nodes[&disk.record.node].record.mode != NodeMode::Active
        });
        count_excluded(&format!("with under {min_available_bytes} bytes of free space"), &|disk| {
            disk.indexed_rank.is_none()
        });
        count_excluded("holding a failed replica of the volume", &|disk| {
            record.is_placed(disk.record.id)
        });
        let code = if remaining.is_empty() {
            ErrorCode::PlacementRefused
        } else {
            causes.push(format!("{} deleting an earlier replica of the volume", remaining.len()));
            ErrorCode::Pending
        };
        code.with_message(format!(
            "cannot place replica {} of volume {}: no eligible disk in a separate {domain} (disks: \
             {}); add, start or uncordon a replica node in another {domain}, or lower --replicas",
            peers.len() + 1,
            record.name,
            causes.join(", ")
        ))
    }
}
