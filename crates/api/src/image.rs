//! Requests and responses about images.

use pipevol_protocol::VolumeState;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateImageRequest {
    pub name: String,
    pub volume: String,
    pub snapshot: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ImageInfo {
    pub name: String,
    pub size_bytes: u64,
    /// The space of one copy.
    pub used_bytes: u64,
    /// Unix time.
    pub created_at_ms: u64,
    /// The best state among `base_volumes`.
    pub state: VolumeState,
    /// Why the image is not healthy, and what to do.
    pub reason: Option<String>,
    /// The volumes that were created from it and still exist. A request for one project counts only those of that project.
    pub clone_count: usize,
    /// The disks that have a complete copy.
    pub disk_count: usize,
    /// The names of the internal volumes that own those copies.
    pub base_volumes: Vec<String>,
}
