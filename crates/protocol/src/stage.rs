//! The parts of a request's latency that nodes measure.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{DiskId, VolumeId};

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The longest wait for the volume's limits in a batch of requests.
    Admission,
    /// From the admission of a batch's first request until the batch leaves for the shards.
    Batching,
    /// The round trip of a ping, which a replica answers without disk I/O.
    Link,
    /// From the controller's send of a write until the replica's acknowledgement arrives.
    WriteRoundTrip,
    /// The part of `write_round_trip` that the replica takes.
    ReplicaWrite,
    SyncRoundTrip,
    ReplicaSync,
    DeviceRead,
    DeviceWrite,
    DeviceSync,
    /// Preallocation, hole punching and file removal.
    DeviceAllocation,
    /// One turn of a task, during which the other tasks of its event loop wait.
    LoopTurn,
    /// How late an event loop handles a timer.
    LoopLag,
}

impl Stage {
    /// Whether a node without requests has samples too.
    pub fn is_sampled_while_idle(self) -> bool {
        matches!(self, Self::Link | Self::LoopTurn | Self::LoopLag)
    }
}

/// What a stage's samples belong to. A replica has both `volume` and `disk`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StageScope {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub event_loop: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub volume: Option<VolumeId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk: Option<DiskId>,
}

impl StageScope {
    pub fn for_replica(volume: VolumeId, disk: DiskId) -> Self {
        Self { event_loop: None, volume: Some(volume), disk: Some(disk) }
    }
}

/// The samples of the last ten seconds. Each time is rounded up by at most a sixteenth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct LatencySummary {
    pub sample_count: u64,
    pub p50_us: u64,
    pub p99_us: u64,
    pub max_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageReport {
    pub scope: StageScope,
    pub stage: Stage,
    pub latency: LatencySummary,
}
