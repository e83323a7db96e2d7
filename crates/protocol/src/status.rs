//! What a controller reports about a volume.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{DiskId, Revision};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum VolumeState {
    Healthy,
    Degraded,
    Unavailable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    Healthy,
    Rebuilding,
    Stale,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeStatus {
    pub state: VolumeState,
    /// Why the volume is not healthy, and what to do.
    pub reason: Option<String>,
    /// The revision of the membership that this status reflects.
    pub revision: Revision,
    pub replicas: Vec<ReplicaStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub disk: DiskId,
    pub state: ReplicaState,
    /// Present while the replica is rebuilding.
    pub rebuild_percent: Option<u8>,
    pub statistics: ReplicaStatistics,
}

/// Counters start at zero when the controller starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ReplicaStatistics {
    pub used_bytes: u64,
    /// Mutations that were sent to the replica and that it does not hold yet.
    pub lag_count: u64,
    /// Block data that rebuilds and repairs have copied to the replica.
    pub copied_bytes: u64,
    pub checksum_error_count: u64,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum VolumeEventKind {
    TakeoverCompleted,
    VolumeUnavailable,
    VolumeSalvaged,
    OwnershipLost,
    ReplicaEvicted,
    ReplicaRetired,
    RebuildStarted,
    RebuildFailed,
    ReplicaJoined,
    CorruptionRepaired,
    DataLost,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeEvent {
    pub kind: VolumeEventKind,
    /// What happened, why, and what to do.
    pub message: String,
}

/// The result of comparing the stored bytes of the healthy replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct VerifyReport {
    /// The fewest replicas that any range was compared on.
    pub replica_count: usize,
    /// Block versions compared, those of snapshots included.
    pub block_count: u64,
    /// Block versions that differ between replicas or fail their checksum on one.
    pub mismatch_count: u64,
    /// Volume byte offsets of the first few mismatches.
    pub mismatch_offsets: Vec<u64>,
}
