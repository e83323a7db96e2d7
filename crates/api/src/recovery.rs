//! Requests and responses about the recovery of old metadata.

use pipevol_protocol::VolumeId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RecoveryQuery {
    /// Where the nodes contradict each other, keep the history that this node has.
    pub preferred_node: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RecoverRequest {
    /// Where the nodes contradict each other, keep the history that this node has.
    pub preferred_node: Option<String>,
    /// The `loss_digest` of the plan that the operator accepts. Without it, the volumes with a
    /// loss stay in recovery mode, and a later history on an unreported node is still reported.
    pub accepted_loss_digest: Option<String>,
}

/// What a recovery would do with the reports that have arrived.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RecoveryPlan {
    pub reported_nodes: Vec<String>,
    /// The metadata does not list a node that joined after it was copied.
    pub unreported_nodes: Vec<String>,
    /// These had joined before, and the empty metadata did not list them.
    #[serde(default)]
    pub unrecorded_nodes: Vec<String>,
    /// For each disk that is not used although the metadata lists no original or lacks one of its volumes, why, and what to do.
    #[serde(default)]
    pub unused_disks: Vec<String>,
    pub volumes: Vec<VolumeRecovery>,
    /// Identifies the losses of `volumes` and the unreported nodes, if there are any.
    pub loss_digest: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct VolumeRecovery {
    pub id: VolumeId,
    pub name: String,
    pub action: RecoveryAction,
    /// The nodes that have reported a store of the volume.
    pub store_nodes: Vec<String>,
    /// The members of the newest known healthy set that have not reported their data.
    pub missing_members: Vec<String>,
    /// What the recovery gives up.
    pub loss: Option<String>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum RecoveryAction {
    /// Remove the record of a volume that no longer exists. No store is deleted.
    Remove,
    /// Bring the record up to date.
    Update,
    /// Create the record from the volume's replicas.
    Create,
    /// No replica with data has reported, so the volume stays in recovery mode.
    Wait,
}
