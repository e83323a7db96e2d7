//! Requests and responses about nodes, events and the whole cluster.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::path::PathBuf;

use pipevol_protocol::{ClusterId, DiskId, FeatureLevel, VolumeEventKind};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::DiskInfo;

pub const MAX_PAGE_LENGTH: usize = 1000;
/// A response header. It is present when a list continues, and holds the next [`PageQuery::after`].
pub const NEXT_PAGE_HEADER: &str = "pipevol-next-after";

#[derive(Clone, Debug)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// The [`PageQuery::after`] of the next page, if there is one.
    pub next_after: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PageQuery {
    /// Lists only what belongs to this project.
    pub project: Option<String>,
    /// Lists the items whose name sorts after this one.
    pub after: Option<String>,
    pub limit: Option<usize>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    Manager,
    Controller,
    Replica,
}

impl NodeRole {
    pub const ALL: [Self; 3] = [Self::Manager, Self::Controller, Self::Replica];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Manager => "manager",
            Self::Controller => "controller",
            Self::Replica => "replica",
        }
    }
}

impl fmt::Display for NodeRole {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

/// Every state but `Down` means that the node sends heartbeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Up,
    Down,
    Cordoned,
    Draining,
    Drained,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct NodeInfo {
    pub name: String,
    pub role: NodeRole,
    pub state: NodeState,
    pub address: SocketAddr,
    /// As last registered, also while the node is down.
    pub pid: u32,
    /// For a replica node, the directory of its first disk.
    pub data_dir: PathBuf,
    pub host: String,
    pub rack: Option<String>,
    /// The pipevol version. Absent until the node has reported to the current leader.
    pub version: Option<String>,
    /// Why the manager refuses the node's version, and what to do. Such a node counts as down.
    pub refusal: Option<String>,
    /// A disk acknowledges writes from the device.
    #[serde(default)]
    pub lacks_staging_ring: bool,
    /// Unix time. Also absent for a manager, which issues its own certificate.
    pub certificate_expires_at_ms: Option<u64>,
    /// Unix time. Present during a maintenance period, in which a running node counts as cordoned.
    pub maintenance_ends_at_ms: Option<u64>,
    /// The volumes that have their controller or a replica on this node.
    pub volume_count: usize,
    pub disks: Vec<DiskInfo>,
    /// The node's directories that are not used, because another node's disk has the same id, or may have.
    #[serde(default)]
    pub duplicate_disks: Vec<DuplicateDisk>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DuplicateDisk {
    pub id: DiskId,
    pub path: PathBuf,
    /// The node whose disk is in use. Absent if neither current metadata nor this node knows the disk.
    pub owner: Option<String>,
    /// The metadata has no record of `owner`.
    #[serde(default)]
    pub is_owner_unlisted: bool,
}

impl fmt::Display for DuplicateDisk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { path, owner, .. } = self;
        let Some(owner) = owner else {
            return write!(
                formatter,
                "{path:?} holds replicas and may be an old copy of another node's disk, because \
                 neither the metadata nor this node has a current record of it. It is not used. Start every \
                 node; if none has the original, run `pipevol disk add` for it"
            );
        };
        let action = match self.is_owner_unlisted {
            true => "`pipevol disk add` for it".into(),
            false => format!("`pipevol node remove {owner}`"),
        };
        write!(
            formatter,
            "{path:?} is a copy of a disk of node {owner}, and is not used; keep both while any \
             volume is not healthy. If it is the original disk, restart {owner} without it, or run \
             {action} if that host is gone"
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DrainProgress {
    /// The volumes that still use the node or disk, or have data on it. The drain is complete at 0.
    pub remaining_count: usize,
    /// Why some volume cannot move now, and what to do.
    pub blocked_reason: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct StopQuery {
    /// The names of the nodes that would stop together, separated by commas.
    pub nodes: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct StopCheck {
    /// The nodes can stop if this is empty.
    pub obstacles: Vec<StopObstacle>,
    /// The attached volumes whose controller is on one of the nodes. Their clients must reconnect.
    pub interrupted_volumes: Vec<String>,
    /// Those of them with a TLS export, whose clients must reconnect even after `node restart`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tls_volumes: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct StopObstacle {
    pub volume: String,
    pub reason: String,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct MaintenanceRequest {
    pub duration_ms: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct EvacuateRequest {
    /// The controller node that gets every export. By default, each goes to the least loaded one.
    pub to: Option<String>,
}

/// The default injects no fault.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FaultSettings {
    pub latency_us: u64,
    pub stall: Option<StallSettings>,
    /// The probability, from 0 to 1, that a disk operation fails.
    pub io_error_rate: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct StallSettings {
    pub kind: StallKind,
    pub duration_us: u64,
    /// The time from the start of one stall to the start of the next. Never 0.
    pub period_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum StallKind {
    /// Holds every sync.
    Flush,
    /// Holds every disk operation.
    Disk,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ClusterStatus {
    pub cluster_id: ClusterId,
    /// The manager that answered.
    pub leader: String,
    /// It is 5 until every node runs version 0.6.0, and then 6.
    #[serde(default)]
    pub feature_level: FeatureLevel,
    /// Why the feature level is below that of the leader's version, and what to do.
    pub feature_level_obstacle: Option<String>,
    pub managers: NodeCounts,
    pub controllers: NodeCounts,
    pub replicas: NodeCounts,
    pub volumes: VolumeCounts,
    /// The volumes that wait for `metadata recover` or for reports, including those without a record.
    #[serde(default)]
    pub recovering_volume_count: usize,
    /// Why the metadata store may stop accepting writes, and what to do.
    pub metadata_warning: Option<String>,
    /// Sums over the disks of the replica nodes that are up.
    pub capacity_bytes: u64,
    pub available_bytes: u64,
    /// The recent rise of the used space, or 0 if there is none or it has not been observed for long enough.
    #[serde(default)]
    pub growth_bytes_per_day: u64,
    /// The sum of the sizes of all placed replicas.
    pub provisioned_bytes: u64,
    #[serde(default)]
    pub slow: Vec<SlowResource>,
}

/// A disk, replica node or controller node that the controllers' reports show to be slow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SlowResource {
    pub node: String,
    /// The path of the disk. Absent if the whole node is slow.
    pub disk: Option<PathBuf>,
    /// What the reports show, and what follows from it.
    pub reason: String,
    /// Unix time in milliseconds.
    pub since: u64,
    /// The most volumes that have used it since then.
    pub volume_count: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct NodeCounts {
    pub up: usize,
    pub down: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct VolumeCounts {
    pub healthy: usize,
    pub degraded: usize,
    pub unavailable: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    /// An administrator's request was accepted.
    Audit,
    LeaderElected,
    NodeUp,
    NodeDown,
    DiskLost,
    DiskReturned,
    /// A disk or a store on it reported an error.
    DiskError,
    ControllerMoved,
    ReplicaPlaced,
    ReplicaRemoved,
    PlacementRefused,
    /// The metadata was restored, or a node has reported what it lacks.
    RecoveryStarted,
    RecoveryCompleted,
    /// A backup or a restore has ended.
    BackupJobCompleted,
    BackupJobFailed,
    /// A run of a schedule has failed for a volume, or was missed.
    ScheduleRunFailed,
    /// A node or one of its disks is marked as slow.
    NodeSlow,
    /// That mark has ended.
    NodeRecovered,
    #[serde(untagged)]
    Volume(VolumeEventKind),
}

impl EventKind {
    pub fn iter_all() -> impl Iterator<Item = Self> {
        let kinds = [
            Self::Audit,
            Self::LeaderElected,
            Self::NodeUp,
            Self::NodeDown,
            Self::DiskLost,
            Self::DiskReturned,
            Self::DiskError,
            Self::ControllerMoved,
            Self::ReplicaPlaced,
            Self::ReplicaRemoved,
            Self::PlacementRefused,
            Self::RecoveryStarted,
            Self::RecoveryCompleted,
            Self::BackupJobCompleted,
            Self::BackupJobFailed,
            Self::ScheduleRunFailed,
            Self::NodeSlow,
            Self::NodeRecovered,
        ];
        kinds.into_iter().chain(VolumeEventKind::ALL.iter().copied().map(Self::Volume))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Event {
    /// Increases with each event of the cluster.
    pub id: u64,
    /// Unix time.
    pub time_ms: u64,
    pub kind: EventKind,
    pub volume: Option<String>,
    pub node: Option<String>,
    pub message: String,
    /// For an audit event, the credential and the address that sent the request.
    pub actor: Option<String>,
    /// For an audit event, the request's idempotency key.
    pub request_id: Option<String>,
    /// For an audit event, an opaque id of the volume, snapshot or export that the request returns.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub result_id: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct EventQuery {
    /// Lists only what belongs to this project.
    pub project: Option<String>,
    /// Selects the oldest events above this id. The default selects the newest events.
    pub after: Option<u64>,
    /// At most [`MAX_PAGE_LENGTH`], which is the default.
    pub limit: Option<usize>,
    pub volume: Option<String>,
    pub node: Option<String>,
}

/// A consistent copy of the metadata, independent of the kind of store. It holds no credential.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct MetadataBackup {
    pub cluster_id: ClusterId,
    /// The backups of metadata formats 1 and 2 lack it.
    #[serde(default)]
    pub format_version: u32,
    pub records: BTreeMap<String, String>,
}

/// The JSON name of a unit variant such as [`NodeState::Up`], for tables and metric labels.
pub fn get_variant_name(variant: &impl Serialize) -> String {
    match serde_json::to_value(variant) {
        Ok(serde_json::Value::String(name)) => name,
        _ => panic!("expected a unit variant"),
    }
}
