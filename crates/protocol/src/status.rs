//! What a controller reports about a volume.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{DiskId, RecordStamp, Revision, SnapshotId};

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
    /// The volume is degraded only by full disks, so its replicas may still move.
    #[serde(default)]
    pub lacks_only_space: bool,
    /// An unfinished takeover has fenced a member, so no earlier controller can serve any more.
    #[serde(default)]
    pub has_fenced_member: bool,
    /// Present while the volume is unavailable for lack of replicas. The manager then adds the advice.
    pub outage: Option<ReplicaOutage>,
    /// The revision of the membership that this status reflects.
    pub revision: Revision,
    /// A commit that this node or a replica knows of, and that the controller's membership lacks.
    #[serde(default)]
    pub unrecorded_stamp: Option<RecordStamp>,
    pub replicas: Vec<ReplicaStatus>,
    /// The snapshots that any shard holds, in ascending order. Empty until a takeover completes.
    #[serde(default)]
    pub snapshots: Vec<SnapshotId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retention: Option<Retention>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group_progress: Option<crate::GroupProgress>,
}

/// Replicas that are not erased or overwritten, because the members may need their data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    pub disks: Vec<DiskId>,
    /// Absent if some member returns every block.
    pub loss: Option<BlockLoss>,
    pub reason: String,
}

/// The blocks that no member returned intact in one check.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockLoss {
    /// A block counts once, in however many snapshots it is lost.
    pub block_count: u64,
    /// Volume byte offsets of the first few, in ascending order. Empty if `block_count` counts lost writes instead.
    pub offsets: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaOutage {
    pub kind: ReplicaOutageKind,
    /// The replicas that the volume waits for.
    pub disks: Vec<DiskId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaOutageKind {
    /// They do not answer, and a member that does has every flushed write.
    UnflushedWritesUnreached,
    /// They do not answer, and may have the only copy of a flushed write.
    FlushedWritesUnreached,
    /// They are empty, damaged or rolled back.
    NoCurrentMember,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub disk: DiskId,
    pub state: ReplicaState,
    /// Present while the replica is rebuilding.
    pub rebuild_percent: Option<u8>,
    /// The replica is retiring and no member, and a current check shows that the members need none of its data.
    #[serde(default)]
    pub is_erasable: bool,
    /// As `is_erasable`, but the check may have read only one member. The replica may leave the placement while
    /// its disk is unusable. That permits no deletion.
    #[serde(default)]
    pub is_removable: bool,
    /// Present while the controller judges the replica slow, whether or not it has evicted it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slowness: Option<Slowness>,
    pub statistics: ReplicaStatistics,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slowness {
    pub cause: SlownessCause,
    /// How long requests waited for the replica after the others had answered.
    pub excess_latency_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SlownessCause {
    /// Requests that need no disk I/O are late too.
    Link,
    Disk,
    /// As `Link`, while the replica's node reports that it lacks CPU time.
    Cpu,
}

/// Counters start at zero when the controller starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ReplicaStatistics {
    pub used_bytes: u64,
    /// The part of `used_bytes` that the replica shares with a clone or its source, and that its deletion would not free.
    #[serde(default)]
    pub shared_bytes: u64,
    /// Mutations that were sent to the replica and that it does not hold yet.
    pub lag_count: u64,
    /// Block data that rebuilds and repairs have copied to the replica.
    pub copied_bytes: u64,
    /// During a rebuild: the bytes of the volume that its copy has passed, plus those that its check has.
    /// Repeating the work of an interrupted attempt does not raise it.
    #[serde(default)]
    pub rebuild_progress_bytes: u64,
    pub checksum_error_count: u64,
    /// Since the replica last connected for a takeover or a rebuild.
    #[serde(default)]
    pub latencies: ReplicaLatencies,
}

/// Round trips from the controller. Each link times one write and one sync at a time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ReplicaLatencies {
    pub write: LatencyHistogram,
    pub sync: LatencyHistogram,
}

impl ReplicaLatencies {
    /// Applies `operator` to each pair of counters.
    pub fn combine_with(self, other: Self, operator: fn(u64, u64) -> u64) -> Self {
        let combine = |left: LatencyHistogram, right: LatencyHistogram| LatencyHistogram {
            total_us: operator(left.total_us, right.total_us),
            counts: std::array::from_fn(|index| operator(left.counts[index], right.counts[index])),
        };
        Self { write: combine(self.write, other.write), sync: combine(self.sync, other.sync) }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct LatencyHistogram {
    pub total_us: u64,
    /// The samples of up to 1 ms, 1 to 10 ms, 10 to 100 ms, and longer.
    pub counts: [u64; 4],
}

impl LatencyHistogram {
    /// They are few because every heartbeat and scrape has two histograms for each replica.
    pub const BOUNDS_US: [u64; 3] = [1_000, 10_000, 100_000];

    pub fn record_sample(&mut self, latency: std::time::Duration) {
        let latency_us = latency.as_micros() as u64;
        self.total_us += latency_us;
        self.counts[Self::BOUNDS_US.partition_point(|bound_us| *bound_us < latency_us)] += 1;
    }

    /// Returns 0 without samples.
    pub fn get_mean_us(&self) -> u64 {
        self.total_us.checked_div(self.counts.iter().sum()).unwrap_or(0)
    }

    /// The highest bound that a sample exceeded.
    pub fn get_exceeded_bound_us(&self) -> Option<u64> {
        self.counts[1..].iter().rposition(|count| *count > 0).map(|index| Self::BOUNDS_US[index])
    }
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
    VolumeFull,
}

impl VolumeEventKind {
    pub const ALL: &[Self] = &[
        Self::TakeoverCompleted,
        Self::VolumeUnavailable,
        Self::VolumeSalvaged,
        Self::OwnershipLost,
        Self::ReplicaEvicted,
        Self::ReplicaRetired,
        Self::RebuildStarted,
        Self::RebuildFailed,
        Self::ReplicaJoined,
        Self::CorruptionRepaired,
        Self::DataLost,
        Self::VolumeFull,
    ];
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
    /// Blocks with a version that no replica returned intact.
    pub lost_block_count: u64,
    /// Volume byte offsets of the first few of those.
    pub lost_offsets: Vec<u64>,
    /// The nodes of the replicas that were healthy at the start, and could not be read in full.
    pub unread_nodes: Vec<String>,
}
