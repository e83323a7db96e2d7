//! What the CSI node plugin on a controller node's host may know.

use pipevol_protocol::{ClusterId, VolumeState};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Secret;

/// It can only list the attachments of one controller node, and ends with that node's credential.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PluginCredential {
    pub token: Secret,
    /// In PEM format.
    pub tls_credential: Secret,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct NodeAttachments {
    pub cluster_id: ClusterId,
    /// The volumes whose export on this node has a URI.
    pub volumes: Vec<AttachedVolume>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AttachedVolume {
    pub name: String,
    pub uri: String,
    pub export_id: u64,
    pub size_bytes: u64,
    pub state: VolumeState,
    /// Why the volume is not healthy, and what to do.
    pub reason: Option<String>,
}
