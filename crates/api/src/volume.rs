//! Requests and responses about volumes and snapshots.

use std::net::SocketAddr;

use pipevol_protocol::{
    DiskId, ReplicaLatencies, ReplicaState, ReplicaStatistics, VolumeId, VolumeState,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{IoCounters, IoRates, Labels, StageInfo};

pub const DEFAULT_REPLICA_COUNT: u8 = 3;
pub const DEFAULT_IO_TIMEOUT_MS: u64 = 30_000;
/// One transaction of the metadata store changes two records of each volume of a snapshot group.
pub const MAX_GROUP_SIZE: usize = 32;

/// The kind of failure domain that holds at most one replica of a volume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum FailureDomain {
    #[default]
    Rack,
    Host,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateVolumeRequest {
    /// `NAME` or `PROJECT:NAME`.
    pub name: String,
    /// The volume's project. An administrator who gives it here can omit the prefix in later requests.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub project: Option<String>,
    /// Rounded up to a multiple of 4 KiB. With `image` or `snapshot`, the default is the size of that source.
    #[serde(default)]
    pub size_bytes: u64,
    /// The volume starts with the contents of this image, and shares its blocks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub image: Option<String>,
    /// The same for a snapshot. Unlike a clone, the volume has the settings of this request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub snapshot: Option<GroupMember>,
    pub replica_count: Option<u8>,
    /// Writes wait while fewer replicas are healthy. The default is 1.
    pub min_replica_count: Option<u8>,
    /// The default is 1.
    pub shard_count: Option<u16>,
    pub io_timeout_ms: Option<u64>,
    pub failure_domain: Option<FailureDomain>,
    /// The volume is also encrypted if its project or its source is.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub encrypt: bool,
    #[serde(default, skip_serializing_if = "Labels::is_empty")]
    pub labels: Labels,
}

/// An absent field keeps its value. A limit of 0 removes that limit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct UpdateVolumeRequest {
    /// Rounded up to a multiple of 4 KiB. A volume cannot shrink.
    pub size_bytes: Option<u64>,
    pub replica_count: Option<u8>,
    /// Writes wait while fewer replicas are healthy.
    pub min_replica_count: Option<u8>,
    pub io_timeout_ms: Option<u64>,
    pub max_iops: Option<u64>,
    /// Bytes per second.
    pub max_bandwidth_bytes: Option<u64>,
    pub max_inflight: Option<u32>,
    /// The labels to set. An empty value removes a label.
    #[serde(default, skip_serializing_if = "Labels::is_empty")]
    pub labels: Labels,
}

/// Lets the replicas that are kept for a volume's unreadable blocks be erased.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AcceptLossRequest {
    /// Must equal the count in the volume's `reason`.
    pub block_count: u64,
}

/// An absent limit means unlimited. A present one is never 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct VolumeLimits {
    pub max_iops: Option<u64>,
    /// Bytes per second.
    pub max_bandwidth_bytes: Option<u64>,
    pub max_inflight: Option<u32>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Frontend {
    #[default]
    Nbd,
    VhostUserBlk,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct AttachRequest {
    /// The controller node. The default is the volume's current one.
    pub node: Option<String>,
    /// The default is the existing export's frontend, or NBD.
    pub frontend: Option<Frontend>,
    /// A TCP address for NBD. The default is the existing export's address, or a Unix socket.
    pub listen: Option<SocketAddr>,
    /// Requires TLS and a client certificate for this export. An address other than loopback needs it.
    pub tls: bool,
    /// Limits an NBD export to one connection, whose handshake fences the writes of its predecessor. It
    /// is needed behind a proxy. An existing export keeps this limit until it is detached.
    pub single_connection: bool,
    /// Lifts that limit from a writable export with TLS, which has it by default.
    pub multi_connection: bool,
    /// Takes the volume from another controller node, or replaces an export that differs.
    pub force: bool,
    /// Opens a second export on `node`, which forwards its requests until the volume moves there.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub migrate: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct DetachRequest {
    /// If the volume has another export or none, the request changes nothing.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub export_id: Option<u64>,
}

/// The detach of an orchestrator. It acknowledges only the loss of unflushed writes, and only once the
/// export is fenced. After any other loss, the next attach fails until an operator's detach.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ReleaseRequest {
    /// If the volume is attached on another node, the request changes nothing.
    pub node: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Attachment {
    /// The socket path for vhost-user-blk.
    pub uri: String,
    pub controller: String,
    /// Each export of a volume has another id. A manager of release 0.5.0 omits it.
    pub export_id: Option<u64>,
    /// For an export with TLS: a new client credential, which is valid until the export is detached.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls_credential: Option<crate::IssuedCredential>,
    /// Tells the manager's server whom to issue `tls_credential` to.
    #[serde(skip)]
    pub tls_subject: Option<crate::Subject>,
}

/// A snapshot of a volume.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct GroupMember {
    pub volume: String,
    pub snapshot: String,
}

/// Snapshots of several volumes that match one instant. Either all are created, or none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateGroupRequest {
    /// At most 32, each of another volume.
    pub members: Vec<GroupMember>,
}

/// Names a new snapshot or clone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NameRequest {
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct VolumeInfo {
    pub name: String,
    pub size_bytes: u64,
    pub state: VolumeState,
    /// Why the volume is not healthy, and what to do.
    pub reason: Option<String>,
    pub eviction_count: u64,
    /// Present while the volume is attached.
    pub uri: Option<String>,
    /// The controller node. A detached volume has one too.
    pub controller: String,
    /// Present from `attach` with `migrate` until the volume has moved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub migration: Option<crate::MigrationInfo>,
    pub replicas: Vec<ReplicaInfo>,
    pub id: VolumeId,
    /// Host space that the largest replica occupies.
    pub used_bytes: u64,
    pub replica_count: u8,
    /// Writes wait while fewer replicas are healthy.
    #[serde(default)]
    pub min_replica_count: u8,
    pub shard_count: u16,
    #[serde(default)]
    pub is_encrypted: bool,
    /// The image that the volume was created from, until that is deleted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub image: Option<String>,
    pub snapshot_count: usize,
    pub io_timeout_ms: u64,
    pub failure_domain: FailureDomain,
    pub limits: VolumeLimits,
    #[serde(default)]
    pub labels: Labels,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ReplicaInfo {
    pub node: String,
    pub state: ReplicaState,
    pub rebuild_percent: Option<u8>,
    pub disk: DiskId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct VolumeStatistics {
    pub name: String,
    pub state: VolumeState,
    /// Totals since the volume's controller started.
    pub counters: IoCounters,
    /// Over about the last second.
    pub rates: IoRates,
    pub replicas: Vec<NodeReplicaStatistics>,
    /// Those with samples in the last ten seconds. Empty in a list of several volumes' statistics.
    #[serde(default)]
    pub stages: Vec<StageInfo>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct NodeReplicaStatistics {
    pub node: String,
    pub disk: DiskId,
    pub state: ReplicaState,
    #[serde(flatten)]
    pub statistics: ReplicaStatistics,
    /// Over about the last second.
    #[serde(default)]
    pub recent_latencies: ReplicaLatencies,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SnapshotInfo {
    pub name: String,
    /// Unix time.
    pub created_at_ms: u64,
    /// The space on each replica that deleting the snapshot would release. Only a listing has it,
    /// and only while the volume's controller answers.
    pub used_bytes: Option<u64>,
    /// The size of the volume when the snapshot was created.
    pub size_bytes: u64,
    /// Present while the snapshot is attached.
    pub uri: Option<String>,
}

/// Selects from the snapshots of all volumes, which are in the order of their volumes' names, and then of their own.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SnapshotQuery {
    /// Lists only what belongs to this project.
    pub project: Option<String>,
    pub volume: Option<String>,
    pub name: Option<String>,
    /// Lists the snapshots after this `VOLUME@SNAPSHOT`.
    pub after: Option<String>,
    pub limit: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct VolumeSnapshot {
    pub volume: String,
    #[serde(flatten)]
    pub snapshot: SnapshotInfo,
}
