//! Requests and responses about the disks of replica nodes.

use std::path::PathBuf;

use pipevol_protocol::{DiskId, VolumeId};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum DiskState {
    #[default]
    Healthy,
    /// Its free space is below `policy.space_warning_percent`.
    Filling,
    /// It has too few free bytes or inodes for writes.
    Full,
    Draining,
    Drained,
    ReadOnly,
    /// It returns errors, does not respond, or could not be opened.
    Failed,
    /// Its directory is gone or unmounted, or its node runs without it.
    Missing,
    /// Its node is down.
    Down,
}

impl DiskState {
    /// Whether the disk needs a repair.
    pub fn is_faulty(self) -> bool {
        matches!(self, Self::ReadOnly | Self::Failed | Self::Missing)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DiskInfo {
    pub id: DiskId,
    #[serde(default)]
    pub node: String,
    pub path: PathBuf,
    #[serde(default)]
    pub state: DiskState,
    /// Why the disk needs attention, and what to do.
    pub reason: Option<String>,
    pub capacity_bytes: u64,
    pub available_bytes: u64,
    /// The recent rise of the used space, or 0 if there is none or it has not been observed for long enough.
    #[serde(default)]
    pub growth_bytes_per_day: u64,
    /// The part of `available_bytes` that unfinished rebuilds need.
    #[serde(default)]
    pub reserved_bytes: u64,
    /// The sum of the sizes of the volumes that are placed on the disk.
    pub provisioned_bytes: u64,
    pub replica_count: usize,
    /// Stores on the disk that the metadata does not account for. They are kept until an operator
    /// deletes them, because the metadata may be older than they are.
    pub orphans: Vec<VolumeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DiskPath {
    /// The disk's data directory on its node.
    pub path: PathBuf,
}
