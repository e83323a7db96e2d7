//! What placement knows about one disk.

use pipevol_api::{StoreLimit, get_variant_name};
use pipevol_protocol::{Checksum, DiskId, DomainHashes};

use super::space_limits::SpaceLimits;
use super::{ReplicaRequest, StoreUsage, Urgency};
use crate::rules::records::VolumeRecord;

/// The load of a disk that is full, or fully provisioned, or holds `FULL_REPLICA_COUNT` replicas.
/// A disk's load is the sum of these three parts.
const FULL_LOAD: u64 = 1 << 30;
const FULL_REPLICA_COUNT: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DiskRank {
    pub load: u64,
    /// Shuffles equally loaded disks. A fixed order would put the same disks together in every
    /// volume, and all rebuilds after a failure would read from the same two nodes.
    tie_breaker: u64,
}

/// Why a disk cannot take a replica.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Exclusion {
    SharedDomain,
    Down,
    Faulty,
    Cordoned,
    LowSpace { required_bytes: u64 },
    InsufficientSpace { data_bytes: u64, urgency: Urgency },
    Overcommitted,
    StoreLimit(StoreLimit),
    Placed,
    Deleting,
    Orphan,
}

impl Exclusion {
    /// Completes a phrase such as "2 disks".
    pub fn describe_cause(self, record: &VolumeRecord) -> String {
        match self {
            Self::SharedDomain => {
                format!(
                    "in a {} that already has a replica",
                    get_variant_name(&record.failure_domain)
                )
            }
            Self::Down => "down".into(),
            Self::Faulty => "failed, read-only or missing".into(),
            Self::Cordoned => "cordoned or draining".into(),
            Self::LowSpace { required_bytes } => {
                format!("with under {required_bytes} bytes of free space")
            }
            Self::InsufficientSpace { data_bytes, urgency: Urgency::Repair } => {
                format!("without unreserved space for {} MiB of data", data_bytes.div_ceil(1 << 20))
            }
            Self::InsufficientSpace { data_bytes, .. } => format!(
                "whose unreserved space would be below policy.min_free_percent after {} MiB of data",
                data_bytes.div_ceil(1 << 20)
            ),
            Self::Overcommitted => "that would exceed policy.max_provisioned_percent".into(),
            Self::StoreLimit(StoreLimit { max_store_count, max_descriptor_count }) => format!(
                "on a node whose limit of {max_descriptor_count} open files (RLIMIT_NOFILE) allows only \
                 {max_store_count} shards"
            ),
            Self::Placed => "holding a failed replica of the volume".into(),
            Self::Deleting => "deleting an earlier replica of the volume".into(),
            Self::Orphan => {
                "holding an orphan that may have writes which a recovery has given up, until \
                             `pipevol node delete-orphans`"
                    .into()
            }
        }
    }
}

pub struct Candidate {
    pub domains: DomainHashes,
    pub is_lost: bool,
    /// Present if the disk takes no replica of any volume.
    pub exclusion: Option<Exclusion>,
    pub capacity_bytes: u64,
    /// The free space that no rebuild has reserved.
    pub available_bytes: u64,
    pub limits: SpaceLimits,
    /// The count and total size of the placed replicas that are not moving away.
    pub replica_count: u64,
    pub provisioned_bytes: u64,
    pub node_stores: StoreUsage,
}

impl Candidate {
    pub fn get_load(&self) -> u64 {
        let used_bytes = self.capacity_bytes.saturating_sub(self.available_bytes);
        self.convert_to_load(used_bytes.saturating_add(self.provisioned_bytes), self.replica_count)
    }

    /// The most that one replica of `size_bytes` adds to the load, which is when it is full.
    pub fn get_max_replica_load(&self, size_bytes: u64) -> u64 {
        self.convert_to_load(2 * size_bytes, 1)
    }

    /// The most data that a placement may add. Absent if the disk is already below the floor of `urgency`.
    pub fn get_spare_bytes(&self, urgency: Urgency) -> Option<u64> {
        self.available_bytes.checked_sub(self.limits.get_floor_bytes(urgency))
    }

    /// The resource of which the disk or its node has too little for `request`.
    pub fn find_shortage(&self, request: ReplicaRequest) -> Option<Exclusion> {
        let ReplicaRequest { record, data_bytes, urgency, .. } = request;
        if self.get_spare_bytes(urgency).is_none_or(|spare_bytes| spare_bytes < data_bytes) {
            return Some(Exclusion::InsufficientSpace { data_bytes, urgency });
        }
        if !self.limits.allows_provisioning(self.provisioned_bytes + record.size_bytes, urgency) {
            return Some(Exclusion::Overcommitted);
        }
        let store_count = self.node_stores.store_count + u64::from(record.shard_count);
        let limit = self.node_stores.limit.filter(|limit| store_count > limit.max_store_count);
        limit.map(Exclusion::StoreLimit)
    }

    /// Whether a replica on the disk may be resized by `added_bytes`.
    pub fn allows_growth(&self, added_bytes: u64) -> bool {
        self.limits.allows_provisioning(self.provisioned_bytes + added_bytes, Urgency::Requested)
    }

    pub(super) fn compute_rank(&self, id: DiskId) -> Option<DiskRank> {
        let seed = id.0 ^ (u128::from(self.replica_count) << 64);
        self.exclusion.is_none().then(|| DiskRank {
            load: self.get_load(),
            tie_breaker: Checksum::compute(&seed.to_le_bytes()).0,
        })
    }

    fn convert_to_load(&self, bytes: u64, replica_count: u64) -> u64 {
        let capacity_bytes = self.capacity_bytes.max(1);
        let space_load = u128::from(bytes) * u128::from(FULL_LOAD) / u128::from(capacity_bytes);
        // The cap leaves room to add loads without overflow.
        space_load.min(1 << 60) as u64 + replica_count * (FULL_LOAD / FULL_REPLICA_COUNT)
    }
}
