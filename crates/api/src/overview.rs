//! What the fleet page shows: the state of the whole cluster, and a volume's last hour.

use std::path::PathBuf;

use pipevol_protocol::ReplicaLatencies;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{ClusterStatus, NodeInfo, Problem};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Overview {
    pub status: ClusterStatus,
    /// The most urgent come first. At most 200 volumes are listed.
    pub problems: Vec<Problem>,
    pub problem_count: usize,
    pub nodes: Vec<NodeInfo>,
    /// The running rebuilds, the longest remaining time first. The list is cut at 200.
    pub repairs: Vec<RepairInfo>,
    pub repair_count: usize,
    /// The ten volumes with the highest mean latency of writes in the last second.
    pub slowest_volumes: Vec<VolumeLoad>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RepairInfo {
    pub volume: String,
    pub node: String,
    pub path: PathBuf,
    pub percent: u8,
    /// At its mean rate so far. Absent until it has made progress.
    pub remaining_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct VolumeLoad {
    pub volume: String,
    pub writes_per_second: u64,
    pub mean_latency_us: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct VolumeHistory {
    /// Where its requests have spent their time in the last ten seconds, in a sentence.
    pub finding: String,
    /// One for each minute with requests in the last hour, oldest first. A new leader starts without any.
    pub samples: Vec<VolumeSample>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct VolumeSample {
    /// Unix time at the end of the interval.
    pub time_ms: u64,
    pub duration_ms: u32,
    pub read: OperationSample,
    pub write: OperationSample,
    pub flush: OperationSample,
    /// The node of the replica with the longest round trips.
    pub slowest_node: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct OperationSample {
    pub request_count: u32,
    pub mean_latency_us: u32,
    /// The lowest power of two above the 99th percentile.
    pub p99_latency_bound_us: u32,
}

/// Orders replicas from the fastest to the slowest. A stall barely moves a mean, so the longest round trip decides first.
pub fn rank_latencies(ReplicaLatencies { write, sync }: ReplicaLatencies) -> (Option<u64>, u64) {
    (
        write.get_exceeded_bound_us().max(sync.get_exceeded_bound_us()),
        write.get_mean_us() + sync.get_mean_us(),
    )
}
