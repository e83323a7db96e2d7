//! Moves all exports of a controller node, as a forced attach of each would.

use std::time::Instant;

use pipevol_api::{ApiError, AttachRequest, ErrorCode, EvacuateRequest};
use pipevol_protocol::{View, VolumeId};

use super::attachment::attach_view;
use super::controller_placement::choose_attach_node;
use super::enforcement::require_closed_exports;
use crate::rules::cluster::Cluster;
use crate::rules::recovery;

/// A volume that cannot move does not hold back the others. [`require_evacuated`] reports it.
pub fn evacuate_node(
    cluster: &mut Cluster,
    now: Instant,
    name: &str,
    request: &EvacuateRequest,
) -> Result<(), ApiError> {
    if request.to.as_deref() == Some(name) {
        return Err(ErrorCode::InvalidArgument
            .with_message(format!("cannot evacuate node {name} to itself; pass another --to")));
    }
    let ids = cluster.volumes.list_attached_volumes(&cluster.nodes[name]);
    if let Some(id) = ids.first() {
        choose_target(cluster, *id, name, request)?;
    }
    for id in ids {
        cluster.write_queue.start_group();
        let result = choose_target(cluster, id, name, request)
            .and_then(|target| move_exports(cluster, now, id, target));
        cluster.volumes.get_volume_mut(id).export_failure = result.err().map(|error| error.message);
    }
    Ok(())
}

fn choose_target(
    cluster: &Cluster,
    id: VolumeId,
    source: &str,
    request: &EvacuateRequest,
) -> Result<String, ApiError> {
    let least_loaded =
        || cluster.placement.iter_controllers().find(|name| *name != source).cloned();
    let target = request.to.clone().or_else(least_loaded).ok_or_else(|| {
        ErrorCode::PlacementRefused.with_message(format!(
            "no other controller node can take the exports of node {source}; start or uncordon one"
        ))
    })?;
    let request = AttachRequest { node: Some(target), ..AttachRequest::default() };
    choose_attach_node(&cluster.nodes, &cluster.placement, &cluster.volumes[&id].record, &request)
}

/// The attach of one view moves the others too. A plaintext address is on the loopback, and so fits any node.
fn move_exports(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    target: String,
) -> Result<(), ApiError> {
    recovery::require_recovered(cluster, now, id, false)?;
    let record = &cluster.volumes[&id].record;
    if let Some(export) = record.exports.iter().find(|export| export.spec.requires_tls) {
        return Err(ErrorCode::FailedPrecondition.with_message(format!(
            "the clients of {} need a new address and TLS credential; attach it with --force --node \
             NODE --listen ADDRESS --tls-dir DIR",
            export.spec.name
        )));
    }
    let spec = &record.find_export(View::Head).unwrap_or(&record.exports[0]).spec;
    let request = AttachRequest {
        node: Some(target),
        force: true,
        listen: spec.listen,
        ..AttachRequest::default()
    };
    attach_view(cluster, now, id, spec.view, &request)
}

/// Succeeds once node `name` has no export, and can serve none of those that it had.
pub fn require_evacuated(cluster: &Cluster, now: Instant, name: &str) -> Result<(), ApiError> {
    let remaining = cluster.volumes.list_attached_volumes(cluster.nodes.find_node(name)?);
    if let Some(volume) = remaining.first().map(|id| &cluster.volumes[id]) {
        return Err(ErrorCode::FailedPrecondition.with_message(format!(
            "the other exports have moved, but {} of the volumes stay on node {name}. The first is {}: {}",
            remaining.len(),
            volume.record.name,
            volume.export_failure.as_deref().unwrap_or("repeat this command")
        )));
    }
    let mut closing = cluster.volumes.iter_closing_exports(name);
    closing.try_for_each(|id| require_closed_exports(cluster, now, &cluster.volumes[&id], None))
}
