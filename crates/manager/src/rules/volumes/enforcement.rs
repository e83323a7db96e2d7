//! Decides when a recorded change is in effect. A node without a session has applied nothing, and may
//! still serve.
//!
//! An export that the record takes from a node has ended only once that node has applied the change,
//! a takeover on another node has fenced it, or an operator has removed it.

use std::time::{Duration, Instant};

use pipevol_api::{ApiError, ErrorCode};
use pipevol_protocol::VolumeId;

use super::release::forget_fenced_client;
use super::states::explain_volume_state;
use super::volume::Volume;
use super::{Volumes, notify_controller, update_volume};
use crate::rules::cluster::Cluster;
use crate::rules::nodes::{self, Node, Nodes};
use crate::rules::recovery;
use crate::rules::term::{SWEEP_INTERVAL, Term};

/// A request waits for an unavailable volume for its I/O timeout, within these bounds.
const MIN_AVAILABILITY_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_AVAILABILITY_TIMEOUT: Duration = Duration::from_secs(30);

impl Volumes {
    /// Indexes the `unfenced_nodes` of a record that was loaded or recovered.
    pub(super) fn index_closing_exports(&mut self, nodes: &mut Nodes, id: VolumeId) {
        let names = &mut self.get_volume_mut(id).record.unfenced_nodes;
        names.retain(|name| nodes.get(name).is_some_and(|node| !node.record.is_removed()));
        for name in names.clone() {
            self.get_closing_exports_mut(&name).insert(id, None);
            nodes.notify_node(&name);
        }
    }
}

/// Gives [`ErrorCode::Pending`] while `node` may be about to apply `counter`.
pub fn require_applied(
    term: &Term,
    now: Instant,
    node: &Node,
    counter: u64,
) -> Result<(), ApiError> {
    if node.has_applied(counter) {
        return Ok(());
    }
    let name = &node.record.name;
    Err(match may_report_soon(term, now, node) {
        true => {
            ErrorCode::Pending.with_message(format!("node {name} has not applied the change yet"))
        }
        false => ErrorCode::FailedPrecondition.with_message(format!(
            "the change is recorded but not in effect, because node {name} is down or cut off \
             from the manager; it takes effect when that node returns"
        )),
    })
}

/// Succeeds once every export of the volume follows its record.
pub(super) fn require_enforced(
    cluster: &Cluster,
    now: Instant,
    volume: &Volume,
) -> Result<(), ApiError> {
    recovery::require_recovered(cluster, now, volume.record.id, false)?;
    require_closed_exports(cluster, now, volume, None)?;
    require_export_node(cluster, now, volume)?;
    let node = &cluster.nodes[&volume.record.controller];
    if node.session.is_none() && volume.record.exports.is_empty() {
        return Ok(());
    }
    require_applied(&cluster.term, now, node, volume.assignments_counter)
}

/// Fails while the volume has a repair owner, because the node of its exports has applied nothing.
pub(super) fn require_export_node(
    cluster: &Cluster,
    now: Instant,
    volume: &Volume,
) -> Result<(), ApiError> {
    let Some(name) = &volume.record.export_node else { return Ok(()) };
    require_applied(&cluster.term, now, &cluster.nodes[name], u64::MAX)
}

/// Succeeds if no restart of the volume's controller node can give a client an earlier size.
pub(super) fn require_stored_size(nodes: &Nodes, volume: &Volume) -> Result<(), ApiError> {
    let (name, node) = (&volume.record.name, &nodes[&volume.record.controller]);
    if node.session.as_ref().is_none_or(|session| !session.has_outdated_cache) {
        return Ok(());
    }
    Err(ErrorCode::FailedPrecondition.with_message(format!(
        "the size of volume {name} is recorded, but node {} can neither replace nor delete exports.json \
         in {:?}, so after a restart it could give clients the old size. Repair that file system, and \
         repeat this command before the new space is used",
        node.record.name, node.record.registration.data_dir
    )))
}

/// Succeeds once no node other than `exempt_node` can serve an export that was taken from it.
pub(super) fn require_closed_exports(
    cluster: &Cluster,
    now: Instant,
    volume: &Volume,
    exempt_node: Option<&String>,
) -> Result<(), ApiError> {
    require_fenced_host(cluster, now, volume)?;
    let record = &volume.record;
    let Some(name) = record.unfenced_nodes.iter().find(|name| Some(*name) != exempt_node) else {
        return Ok(());
    };
    let may_be_fenced_soon = if *name == record.controller {
        record.exports.is_empty() && cluster.placement.choose_controller().is_ok()
    } else {
        require_available(cluster, now, volume).is_err_and(|error| error.code == ErrorCode::Pending)
    };
    let is_pending =
        may_be_fenced_soon || may_report_soon(&cluster.term, now, &cluster.nodes[name]);
    let code = if is_pending { ErrorCode::Pending } else { ErrorCode::FailedPrecondition };
    Err(code.with_message(format!(
        "an export of volume {} is recorded as closed, but node {name} has not confirmed that, \
         and may still serve its clients. Start or reconnect that node, or stop it for good and \
         run `pipevol node remove {name}`; then repeat this command",
        record.name
    )))
}

/// Succeeds once no replaced host of a controller node can serve an export of the volume.
fn require_fenced_host(cluster: &Cluster, now: Instant, volume: &Volume) -> Result<(), ApiError> {
    let Some(name) = cluster.nodes.find_replaced_node(volume.record.id) else {
        return Ok(());
    };
    let is_pending = volume.is_available()
        || require_available(cluster, now, volume)
            .is_err_and(|error| error.code == ErrorCode::Pending);
    let code = if is_pending { ErrorCode::Pending } else { ErrorCode::FailedPrecondition };
    Err(code.with_message(describe_replaced_node(name, &volume.record.name)))
}

/// Call this when the record takes an export from the volume's controller node.
pub(super) fn track_closing_export(cluster: &mut Cluster, id: VolumeId) {
    let name = cluster.volumes[&id].record.controller.clone();
    if !cluster.nodes[&name].record.is_removed()
        && cluster.volumes.get_closing_exports_mut(&name).insert(id, None).is_none()
    {
        update_volume(cluster, id, |record| _ = record.unfenced_nodes.insert(name.clone()));
    }
}

/// Ends the tracking of the exports that node `name` has closed, or of all if it is removed.
pub fn confirm_closed_exports(cluster: &mut Cluster, name: &str) {
    for (id, counter) in cluster.volumes.get_closing_exports_mut(name).clone() {
        // A node keeps a volume as it is while its assignments omit the record.
        let is_omitted =
            !cluster.are_records_checked() || cluster.recovery.is_frozen(cluster, name, id);
        let node = &cluster.nodes[name];
        let counter = (!is_omitted).then(|| counter.unwrap_or(node.assignments_counter));
        cluster.volumes.get_closing_exports_mut(name).insert(id, counter);
        if node.record.is_removed() || counter.is_some_and(|counter| node.has_applied(counter)) {
            cluster.write_queue.start_group();
            forget_closing_export(cluster, id, name);
            forget_fenced_client(cluster, cluster.term.get_sweep_time(), id);
        }
    }
}

/// A completed takeover has fenced every earlier owner.
pub(super) fn confirm_fenced_exports(cluster: &mut Cluster, id: VolumeId) {
    while let Some(name) = cluster.nodes.find_replaced_node(id).cloned() {
        nodes::forget_unfenced_volume(cluster, id, &name);
    }
    let record = &cluster.volumes[&id].record;
    let fenced = record.unfenced_nodes.iter().filter(|name| **name != record.controller);
    for name in Vec::from_iter(fenced.cloned()) {
        forget_closing_export(cluster, id, &name);
    }
}

fn forget_closing_export(cluster: &mut Cluster, id: VolumeId, name: &str) {
    cluster.volumes.get_closing_exports_mut(name).remove(&id);
    update_volume(cluster, id, |record| _ = record.unfenced_nodes.remove(name));
    notify_controller(cluster, id);
}

/// Covers a restart of the node, and the delay before its detached volumes move.
fn may_report_soon(term: &Term, now: Instant, node: &Node) -> bool {
    node.session.is_some() || now - node.state_changed_at < term.get_node_timeout() + SWEEP_INTERVAL
}

/// Gives [`ErrorCode::Pending`] while the volume may only be in a takeover.
pub fn require_available(cluster: &Cluster, now: Instant, volume: &Volume) -> Result<(), ApiError> {
    if volume.is_available() {
        return Ok(());
    }
    let timeout = Duration::from_millis(volume.record.io_timeout_ms)
        .clamp(MIN_AVAILABILITY_TIMEOUT, MAX_AVAILABILITY_TIMEOUT);
    let is_recent = now - volume.last_available_at < timeout;
    let code = if is_recent { ErrorCode::Pending } else { ErrorCode::FailedPrecondition };
    let reason = explain_volume_state(cluster, volume);
    Err(code.with_message(format!("volume {} is unavailable: {reason}", volume.record.name)))
}

fn describe_replaced_node(name: &str, volume_name: &str) -> String {
    format!(
        "node {name} has rebooted or has a new host, and its earlier host may still serve its clients \
         of volume {volume_name}. Start or reconnect a current replica, so that a takeover fences that \
         host. Or make sure that no earlier host runs, and run `pipevol node confirm-host {name}`; \
         then repeat this command"
    )
}
