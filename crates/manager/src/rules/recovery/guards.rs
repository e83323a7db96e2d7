//! Refuses the requests that need current metadata.

use std::time::Instant;

use pipevol_api::{ApiError, ErrorCode, NodeRole, RecoveryAction};
use pipevol_protocol::VolumeId;

use super::controllers::require_reporting_controllers;
use super::driver::{is_collecting_reports, require_reports};
use super::{Recovery, describe_unused_disks};
use crate::rules::cluster::Cluster;
use crate::rules::nodes::{Disks, Nodes};
use crate::rules::volumes::{self, Volumes};

pub(super) const RECOVERY_ADVICE: &str =
    "start every node, then run `pipevol metadata recover --skip-losses`";

impl Recovery {
    fn has_unrecorded_volumes(&self, volumes: &Volumes) -> bool {
        self.records.keys().any(|id| !volumes.contains_key(id))
    }
}

pub fn validate_backup(cluster: &Cluster, now: Instant) -> Result<(), ApiError> {
    if cluster.volumes.is_empty() || has_uninspected_stores(&cluster.nodes, &cluster.disks) {
        require_reports(cluster, now)?;
    }
    let has_replica_node = cluster.nodes.values().any(|node| node.record.role == NodeRole::Replica);
    match cluster.recovery.records.len() {
        0 if !has_replica_node => Err(ErrorCode::FailedPrecondition.with_message(
            "cannot back up metadata that lists no replica node, because it may have been lost; \
             keep the earlier backups, and start or join the replica nodes first",
        )),
        0 => require_recorded_nodes(cluster, "back up incomplete metadata"),
        volume_count => Err(ErrorCode::FailedPrecondition.with_message(format!(
            "cannot back up old or incomplete metadata (volumes in recovery mode: {volume_count}); \
             keep the earlier backups, {RECOVERY_ADVICE}"
        ))),
    }
}

/// Refuses a new volume while `name` may belong to one that the metadata lacks.
pub fn require_known_names(cluster: &Cluster, now: Instant, name: &str) -> Result<(), ApiError> {
    if has_uninspected_stores(&cluster.nodes, &cluster.disks)
        || cluster.recovery.has_unrecorded_volumes(&cluster.volumes)
    {
        require_reports(cluster, now)?;
    }
    let blocks_creation = |id: &VolumeId| {
        let assessment = cluster.recovery.assess_volume(cluster, *id, None);
        // Only a manager can have issued a description, so a faulty node cannot invent one.
        assessment.description.is_some_and(|description| {
            (assessment.record.is_none() || assessment.is_restored())
                && (description.name == name || !cluster.recovery.deferred_volumes.contains(id))
        })
    };
    if !cluster.recovery.records.keys().any(blocks_creation) {
        return require_recorded_nodes(cluster, &format!("create volume {name}"));
    }
    Err(ErrorCode::FailedPrecondition.with_message(format!(
        "cannot create volume {name} in recovery mode, because a volume that the metadata lacks \
         may have that name; {RECOVERY_ADVICE}"
    )))
}

/// Refuses a request for a volume in recovery mode. One of which nothing is left can be removed.
pub fn require_recovered(
    cluster: &Cluster,
    now: Instant,
    id: VolumeId,
    is_removal: bool,
) -> Result<(), ApiError> {
    if !cluster.recovery.is_recovering(id) {
        return require_current_name(cluster, id);
    }
    let (volume, assessment) =
        (&cluster.volumes[&id], cluster.recovery.assess_volume(cluster, id, None));
    if is_removal
        && assessment.get_action() == RecoveryAction::Wait
        && !cluster.recovery.is_serving(cluster, id)
    {
        require_reports(cluster, now)?;
        return require_reporting_controllers(
            &cluster.warm_up,
            &cluster.nodes,
            &assessment,
            "delete",
        );
    }
    let may_end_soon = !assessment.needs_operator() && is_collecting_reports(cluster, now);
    let code = if may_end_soon { ErrorCode::Pending } else { ErrorCode::FailedPrecondition };
    Err(code.with_message(format!(
        "volume {} accepts no request: {}",
        volume.record.name,
        volumes::explain_volume_state(cluster, volume)
    )))
}

/// Old metadata can list a deleted volume under the name of its successor.
fn require_current_name(cluster: &Cluster, id: VolumeId) -> Result<(), ApiError> {
    let name = &cluster.volumes[&id].record.name;
    if cluster.recovery.has_unrecorded_volumes(&cluster.volumes)
        && let Some(renamings) = cluster.recovery.resolve_names(cluster, None).get(name)
        && renamings.contains_key(&id)
    {
        return Err(ErrorCode::FailedPrecondition.with_message(format!(
            "a volume that the metadata lacks also has the name {name}; start every node, then \
             see `pipevol metadata recover --dry-run`"
        )));
    }
    Ok(())
}

/// The nodes that have the volumes may all be down, or their disks unused.
fn require_recorded_nodes(cluster: &Cluster, action: &str) -> Result<(), ApiError> {
    if let Some(description) = find_unused_volume_disk(cluster) {
        return Err(ErrorCode::FailedPrecondition.with_message(format!(
            "cannot {action}, because the metadata may lack the volumes of a disk; {description}"
        )));
    }
    let Some(name) = cluster.nodes.iter_unrecorded_nodes().next() else { return Ok(()) };
    Err(ErrorCode::FailedPrecondition.with_message(format!(
        "cannot {action} in recovery mode: the metadata had lost the record of node {name}, \
         and may lack volumes; {RECOVERY_ADVICE}"
    )))
}

/// Describes an unused disk that may hold a volume which the metadata lacks.
fn find_unused_volume_disk(cluster: &Cluster) -> Option<String> {
    if let Some(description) = cluster.recovery.describe_unused_originals(cluster).pop() {
        return Some(description);
    }
    if cluster.volumes.is_empty() {
        return describe_unused_disks(cluster).next();
    }
    let is_unrecorded = |id: &VolumeId| {
        let assessment = cluster.recovery.assess_volume(cluster, *id, None);
        assessment.record.is_none()
            && !assessment.is_deleted()
            && assessment.duplicate_claims.iter().any(|claim| claim.has_record_copy())
    };
    let unrecorded =
        cluster.nodes.values().flat_map(|node| cluster.disks.iter_unrecorded_disks(node));
    let id = unrecorded.flat_map(|report| report.volumes.iter().copied()).find(is_unrecorded)?;
    cluster.disks.advise_on_unrecorded_store(&cluster.nodes, id)
}

/// Whether a node is still reading a store that the metadata does not place on it.
fn has_uninspected_stores(nodes: &Nodes, disks: &Disks) -> bool {
    let nodes = nodes.values().filter(|node| !node.has_inspected_stores());
    nodes.flat_map(|node| &node.disks).any(|id| disks[id].iter_unplaced_stores().next().is_some())
}
