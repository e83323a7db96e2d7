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

/// The load of a disk or of one replica.
#[derive(Clone, Copy, Default)]
pub struct Load {
    /// From the used space.
    pub data: u64,
    /// From the provisioned space and the replica count.
    placement: u64,
}

impl Load {
    pub fn get_total(self) -> u64 {
        self.data + self.placement
    }
}

impl std::ops::Add for Load {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { data: self.data + other.data, placement: self.placement + other.placement }
    }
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
    Slow,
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
            Self::Slow => "marked as slow, until `pipevol node uncordon`".into(),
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
    /// The load once `freed_bytes` have left the disk.
    pub fn get_load(&self, freed_bytes: u64) -> Load {
        let used_bytes =
            self.capacity_bytes.saturating_sub(self.available_bytes).saturating_sub(freed_bytes);
        self.convert_to_load(used_bytes, self.provisioned_bytes, self.replica_count)
    }

    /// The load of one replica of a volume of `size_bytes`, if it takes `data_bytes` on this disk.
    pub fn get_replica_load(&self, size_bytes: u64, data_bytes: u64) -> Load {
        self.convert_to_load(data_bytes, size_bytes, 1)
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
            load: self.get_load(0).get_total(),
            tie_breaker: Checksum::compute(&seed.to_le_bytes()).0,
        })
    }

    fn convert_to_load(&self, used_bytes: u64, provisioned_bytes: u64, replica_count: u64) -> Load {
        let convert_bytes = |bytes: u64| {
            let load =
                u128::from(bytes) * u128::from(FULL_LOAD) / u128::from(self.capacity_bytes.max(1));
            // The cap leaves room to add loads without overflow.
            load.min(1 << 60) as u64
        };
        Load {
            data: convert_bytes(used_bytes),
            placement: convert_bytes(provisioned_bytes)
                + replica_count * (FULL_LOAD / FULL_REPLICA_COUNT),
        }
    }
}
