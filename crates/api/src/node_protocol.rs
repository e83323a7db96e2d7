//! Messages between a node and the managers. Assignments carry complete state, so a lost or repeated message
//! is harmless. A heartbeat omits what the manager has acknowledged, and the one after a failure omits nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use pipevol_protocol::{
    ClusterId, CommitOutcome, CommitRequest, DiskId, ExportId, FeatureLevel, Membership,
    ProtocolVersion, SnapshotId, StageReport, VerifyReport, View, VolumeId, VolumeSpec,
    VolumeStatus,
};
use serde::{Deserialize, Serialize};

use crate::{
    ControllerHost, EventKind, Evidence, ExportNames, FaultSettings, Frontend, IoCounters,
    IssuedCredential, NodeIdentity, Permissions, Revocations, VolumeLimits, VolumeMarker,
};

/// The most events in one heartbeat.
pub const MAX_HEARTBEAT_EVENTS: usize = 256;
const MIN_RENEWAL_DELAY: Duration = Duration::from_millis(100);

/// The node's name and role come from its credential.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    pub cluster_id: ClusterId,
    /// Random for each run of the process.
    pub incarnation: u64,
    pub host: String,
    pub rack: Option<String>,
    pub address: SocketAddr,
    pub pid: u32,
    pub data_dir: PathBuf,
    pub core_count: usize,
    /// Controller nodes only, since release 0.6.0. It names the lock on `data_dir` within one boot of one
    /// host, so a process with the value of an earlier one proves that the earlier one has ended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lock_id: Option<u64>,
    /// A manager has assigned disks to this credential before. It is not stored.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_returning: bool,
    /// Managers only: the master keys in its config.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub master_key_ids: Vec<pipevol_protocol::AuthenticationTag>,
    /// The highest level that the node supports.
    #[serde(default)]
    pub feature_level: FeatureLevel,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub incarnation: u64,
    /// Increases with each heartbeat, so that the manager can ignore a delayed one.
    pub sequence: u64,
    /// Absent if it equals the last report that the manager acknowledged since the registration.
    pub report: Option<NodeReport>,
    /// Takes the place of `report`, if [`Assignments::partial_report_version`] allows it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partial_report: Option<crate::PartialReport>,
    /// The number of events of this incarnation that precede `events`.
    pub first_event_index: u64,
    pub events: Vec<NodeEvent>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeEvent {
    pub kind: EventKind,
    pub volume: Option<VolumeId>,
    pub message: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeReport {
    /// The latest assignments that are in effect. On a replica node, the faults are active and the
    /// deletions have ended. On a controller node, sizes, limits and specifications have reached
    /// the volumes, and removed exports are closed.
    pub applied_version: AssignmentsVersion,
    /// The agent sets this.
    pub software_version: Option<String>,
    /// The agent sets this. Releases 0.1.0 and 0.2.0 omit it.
    pub protocol_versions: Option<RangeInclusive<u16>>,
    /// Unix time. The agent sets this if it renews the certificate.
    pub certificate_expires_at_ms: Option<u64>,
    /// Standby managers only. Nodes have recently tried this manager, so the leader did not answer them.
    #[serde(default)]
    pub receives_node_requests: bool,
    /// The latest order that this process has refused, and the cause.
    pub restart_refusal: Option<(RestartOrder, String)>,
    /// Replica nodes only.
    pub allows_fault_injection: bool,
    /// A disk acknowledges writes from the device.
    #[serde(default)]
    pub lacks_staging_ring: bool,
    /// Replica nodes only.
    pub disks: Vec<DiskReport>,
    /// Replica nodes only. It includes the disks that failed to open.
    pub configured_disk_count: Option<usize>,
    /// Replica nodes only. The path and the error of each disk that failed to open.
    pub unopened_disks: Vec<(PathBuf, String)>,
    /// The node follows [`Assignments::disk_additions`] and [`Assignments::removed_disks`]. Release 0.3.0 does not.
    pub supports_disk_changes: bool,
    /// The error of each failed addition, for as long as the assignments list it.
    pub failed_disk_additions: Vec<(DiskAddition, String)>,
    /// For the stores that a replica node hosts, or that a controller node has links to.
    pub store_limit: Option<StoreLimit>,
    /// Replica nodes only. One entry for each replica whose stores have been read.
    pub stores: Vec<Evidence>,
    /// Replica nodes only. The replicas in `stores` to which no controller has recently sent anything.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub unlinked_replicas: BTreeSet<(DiskId, VolumeId)>,
    /// Replica nodes only. `stores` lacks some replicas that existed when the process started.
    pub is_inspecting_stores: bool,
    /// Controller nodes only.
    pub volumes: BTreeMap<VolumeId, VolumeReport>,
    /// Controller nodes only. Each job in its assignments.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub backup_jobs: BTreeMap<pipevol_protocol::JobId, crate::JobStatus>,
    /// Controller nodes only. It can neither replace nor delete the file of its earlier exports.
    pub has_outdated_cache: bool,
    /// Controller nodes only.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub migrations: BTreeMap<VolumeId, crate::MigrationReport>,
    /// Empty while the node is idle.
    pub stages: Vec<StageReport>,
    /// The node's [`VolumeMarker`]s. Absent if they have not changed since the previous report.
    pub markers: Option<Vec<Evidence>>,
    /// The agent sets this. It is empty if it has not changed since the previous report.
    pub revocations: Revocations,
    /// The agent sets this to the stored [`Permissions::disks`], which old metadata may not know of.
    pub permitted_disks: BTreeSet<DiskId>,
    /// The agent sets this to the stored [`Permissions::duplicate_owners`].
    pub duplicate_owners: BTreeMap<DiskId, String>,
    /// The agent sets this to the stored [`Permissions::unverified_stores`].
    pub unverified_stores: BTreeMap<DiskId, BTreeSet<VolumeId>>,
    /// The agent sets this to the stored [`Permissions::controller_serials`]. It is empty if it has not
    /// changed since the previous report.
    pub controller_serials: BTreeMap<String, u64>,
    /// Likewise for [`Permissions::controller_hosts`].
    pub controller_hosts: BTreeMap<String, ControllerHost>,
    /// Likewise for [`Permissions::export_names`].
    pub export_names: ExportNames,
}

/// The number of stores for which a node has file descriptors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StoreLimit {
    pub max_store_count: u64,
    /// The process's `RLIMIT_NOFILE`.
    pub max_descriptor_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskReport {
    pub id: DiskId,
    /// A new id at a known path means that the disk was wiped.
    pub path: PathBuf,
    pub capacity_bytes: u64,
    pub available_bytes: u64,
    /// The volumes that have a directory on the disk.
    pub volumes: BTreeSet<VolumeId>,
    /// Stores refuse writes while `available_bytes` is below this.
    #[serde(default)]
    pub full_reserve_bytes: u64,
    /// `available_bytes` is then 0.
    #[serde(default)]
    pub lacks_inodes: bool,
    /// A store has no witness, so a crash of the node would count as a power loss.
    #[serde(default)]
    pub lacks_witness: bool,
    /// While this is present, the other fields may be from before the fault.
    pub fault: Option<DiskFault>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum DiskFault {
    #[error("its file system is read-only")]
    ReadOnly,
    #[error("its directory was unmounted, moved or deleted")]
    Missing,
    #[error("{cause}")]
    Failed { cause: String },
}

/// An order to open a disk, and to open it again at each start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskAddition {
    pub path: PathBuf,
    /// Distinguishes the attempts for one path.
    pub version: AssignmentsVersion,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeReport {
    pub status: VolumeStatus,
    pub evidence: Option<Evidence>,
    pub counters: IoCounters,
    pub exports: Vec<ExportReport>,
    /// The result of each finished query, for as long as the assignment lists that query.
    pub query_results: Vec<(u64, QueryResult)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportReport {
    pub id: ExportId,
    pub state: ExportState,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ExportState {
    /// The socket accepts connections. The volume's status says whether it serves I/O.
    Listening {
        uri: String,
    },
    Failed {
        reason: String,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QueryResult {
    Verified(VerifyReport),
    /// For each snapshot, the bytes that deleting it would release.
    Usage(Vec<(SnapshotId, u64)>),
    Failed(String),
    Diff(crate::EncodedDiffPage),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssignmentsVersion {
    /// Names one manager's period of leadership.
    pub term: u64,
    pub counter: u64,
}

/// Everything that one node must do.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Assignments {
    pub version: AssignmentsVersion,
    /// For a controller node: the volumes to control. It stops all others, unless they are
    /// [frozen](Self::is_frozen).
    pub volumes: Vec<VolumeAssignment>,
    /// For a controller node: its volumes that are in recovery mode.
    pub recovering_volumes: BTreeSet<VolumeId>,
    /// The manager's records may be old, and it has omitted the volumes whose nodes have not reported.
    pub is_warming_up: bool,
    /// The volumes whose [`Evidence::copy`] the node must report.
    pub requested_copies: BTreeSet<VolumeId>,
    pub permissions: Permissions,
    /// For a replica node: the stores to close and delete. An order is listed for as long as the
    /// node reports that store.
    pub deletions: Vec<ReplicaDeletion>,
    /// For a replica node. An addition is listed until the node reports the disk.
    pub disk_additions: Vec<DiskAddition>,
    /// For a replica node: the disks to close, and not to open at the next start.
    pub removed_disks: Vec<(DiskId, PathBuf)>,
    /// For a replica node.
    pub faults: FaultSettings,
    /// From feature level 6 on.
    pub restart: Option<RestartOrder>,
    /// The one encoding of a [`crate::PartialReport`] that the manager reads. Release 0.5.0 has none.
    pub partial_report_version: Option<ProtocolVersion>,
}

/// An order to replace the process with the executable that is now at its path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartOrder {
    /// Unix time of the managers. It differs for each order to one process.
    pub expires_at_ms: u64,
}

impl Assignments {
    /// Whether a controller node keeps its earlier assignment of `volume`, if it has one.
    pub fn is_frozen(&self, volume: VolumeId) -> bool {
        self.is_warming_up || self.recovering_volumes.contains(&volume)
    }

    /// Whether a replica node may serve this replica. A store that an order could still delete must
    /// never acknowledge a write, and neither may a second copy of a disk.
    pub fn permits_replica(&self, disk: DiskId, volume: VolumeId) -> bool {
        self.permissions.disks.contains(&disk)
            && self.deletions.iter().all(|order| (order.disk, order.volume) != (disk, volume))
    }
}

/// A commit that a standby has received from `controller`, and sends to the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForwardedCommit {
    pub controller: NodeIdentity,
    pub request: CommitRequest,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitReply {
    pub outcome: CommitOutcome,
    /// The signature of a [`crate::Grant`] for the stored epoch, if that is at least the requested one.
    pub grant: Option<Vec<u8>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renewal {
    pub credential: IssuedCredential,
    pub renew_after_ms: u64,
}

impl Renewal {
    pub fn get_delay(&self) -> Duration {
        Duration::from_millis(self.renew_after_ms).max(MIN_RENEWAL_DELAY)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaDeletion {
    pub disk: DiskId,
    pub volume: VolumeId,
    /// The disk keeps this in place of the replica.
    pub marker: Option<VolumeMarker>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeAssignment {
    pub name: String,
    /// Close the removed exports before applying this, because its intent may be a revert.
    pub spec: VolumeSpec,
    pub membership: Membership,
    pub limits: VolumeLimits,
    /// At most one for each view.
    pub exports: Vec<ExportSpec>,
    pub queries: Vec<Query>,
    /// From feature level 6 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub migration: Option<crate::MigrationRole>,
    /// The snapshots that are older than an exported one, which offers a dirty bitmap for each.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub base_snapshots: Vec<(SnapshotId, String)>,
    /// They hold credentials, so a node does not store them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub backup_jobs: Vec<crate::JobOrder>,
}

impl VolumeAssignment {
    /// The destination's export, if the node is the source of a migration.
    pub fn get_forwarded_export(&self) -> Option<ExportId> {
        match self.migration {
            Some(crate::MigrationRole::Source { export, .. }) => Some(export),
            _ => None,
        }
    }

    /// Present if the node is only the destination of a migration.
    pub fn get_forward_target(&self) -> Option<&crate::ForwardTarget> {
        match &self.migration {
            Some(crate::MigrationRole::Destination(target)) => Some(target),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportSpec {
    /// New for each attachment of the volume. The other fields never change under one id.
    pub id: ExportId,
    /// The NBD export name: `VOLUME` or `VOLUME@SNAPSHOT`.
    pub name: String,
    /// A snapshot is read-only.
    pub view: View,
    /// The size of a snapshot. The head has the size in the volume's specification.
    pub snapshot_size_bytes: Option<u64>,
    pub frontend: Frontend,
    /// Absent for a Unix socket.
    pub listen: Option<SocketAddr>,
    /// A client needs a certificate for this export.
    #[serde(default)]
    pub requires_tls: bool,
    /// An NBD export serves one connection at a time, and each handshake fences its predecessor.
    #[serde(default)]
    pub is_single_connection: bool,
    /// The NBD names to refuse, because a client of an earlier export on the same port may use them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ambiguous_names: Vec<String>,
}

impl ExportSpec {
    /// The names that an NBD client may use. The first is that of the URI.
    pub fn list_nbd_names(&self, volume: VolumeId) -> Vec<String> {
        let unique_name = match self.view {
            View::Head => format!("{}/{volume}", self.name),
            View::Snapshot(snapshot) => format!("{}/{volume}-{snapshot}", self.name),
        };
        let [name, default_name] = [self.name.clone(), String::new()]
            .map(|name| Some(name).filter(|name| !self.ambiguous_names.contains(name)));
        [name, Some(unique_name), default_name].into_iter().flatten().collect()
    }

    /// A Unix socket with a single connection may lead to another host, through a proxy.
    pub fn has_local_client(&self) -> bool {
        self.listen.is_none() && !self.is_single_connection
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    pub id: u64,
    pub kind: QueryKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QueryKind {
    Verify,
    Usage,
    /// From protocol 6 on.
    Diff(crate::DiffRequest),
}
