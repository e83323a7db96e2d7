//! Moves a volume's controller to another node.

use std::time::Instant;

use pipevol_api::{ApiError, AttachRequest, ErrorCode, EventKind, NodeRole};
use pipevol_protocol::{View, VolumeId};

use super::enforcement::track_closing_export;
use super::repair_owner::transfer_volume;
use super::{notify_controller, reconfigure_volume};
use crate::rules::cluster::Cluster;
use crate::rules::nodes::{Node, Nodes};
use crate::rules::placement::Placement;
use crate::rules::records::{NodeMode, VolumeRecord};

/// An export never moves by itself, because its clients are on its node's host. A repair owner has none.
pub fn relocate_detached_volume(cluster: &mut Cluster, now: Instant, id: VolumeId) {
    let record = &cluster.volumes[&id].record;
    let has_repair_owner = record.export_node.is_some();
    if (!record.exports.is_empty() && !has_repair_owner)
        || cluster.warm_up.is_active()
        || cluster.recovery.is_recovering(id)
    {
        return;
    }
    match cluster.placement.choose_controller() {
        Ok(node) if has_repair_owner => transfer_volume(cluster, now, id, node),
        Ok(node) => {
            move_controller(cluster, now, id, node, "its node is down, draining or removed")
        }
        Err(_) => cluster.repair.block_volume(id),
    }
}

pub(super) fn choose_attach_node(
    nodes: &Nodes,
    placement: &Placement,
    record: &VolumeRecord,
    request: &AttachRequest,
) -> Result<String, ApiError> {
    let Some(name) = &request.node else {
        let current = &nodes[record.get_export_node()];
        let should_move = match record.exports.is_empty() {
            true => !current.accepts_volumes(),
            false => request.force && !current.is_up(),
        };
        // Its error names the limit. Otherwise the request would wait for a node that is down.
        let is_limited = |node: &Node| node.accepts_volumes() && node.is_at_link_limit();
        if current.record.is_removed()
            || (should_move && !current.is_up() && nodes.values().any(is_limited))
        {
            return placement.choose_controller();
        }
        let alternative = should_move.then(|| placement.choose_controller().ok()).flatten();
        return Ok(alternative.unwrap_or_else(|| current.record.name.clone()));
    };
    let node = nodes.find_node(name)?;
    let problem = if name == record.get_export_node() {
        return Ok(name.clone());
    } else if node.record.role != NodeRole::Controller {
        "is not a controller node"
    } else if node.session.is_none() {
        "is down"
    } else if node.record.mode != NodeMode::Active {
        "is cordoned"
    } else if node.is_at_link_limit() {
        "has too few open files (RLIMIT_NOFILE) for another volume"
    } else {
        return Ok(name.clone());
    };
    Err(ErrorCode::FailedPrecondition
        .with_message(format!("node {name} {problem}; choose another from `pipevol node list`")))
}

/// Call this before the record names another controller node.
pub(super) fn release_controller(cluster: &mut Cluster, now: Instant, id: VolumeId) {
    let record = &cluster.volumes[&id].record;
    if !record.exports.is_empty() && record.export_node.is_none() {
        track_closing_export(cluster, id);
    }
    cluster.nodes.record_former_volume(&cluster.volumes, &mut cluster.write_queue, id);
    notify_controller(cluster, id);
    let volume = cluster.volumes.get_volume_mut(id);
    (volume.observation, volume.last_available_at) = (None, now);
}

pub(super) fn move_controller(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    node: String,
    cause: &str,
) {
    release_controller(cluster, now, id);
    let record = &cluster.volumes[&id].record;
    let (name, controller) = (&record.name, record.get_export_node());
    let message =
        format!("the controller of volume {name} moves from node {controller} to {node}: {cause}");
    cluster.record_event(now, EventKind::ControllerMoved, Some(id), Some(&node), message);
    reconfigure_volume(cluster, now, id, |record| {
        (record.controller, record.export_node) = (node, None);
        for export in &mut record.exports {
            if export.uri.take().is_some() && export.spec.view != View::Head {
                export.replaced_export.get_or_insert(export.spec.id);
            }
        }
    });
}
