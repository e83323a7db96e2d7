//! Exports of volumes and snapshots.

use std::time::Instant;

use pipevol_api::{
    ApiError, AttachRequest, Attachment, ErrorCode, EventKind, ExportSpec, ExportState, Frontend,
    Subject,
};
use pipevol_protocol::{ExportId, View, VolumeId};

use super::controller_placement::{choose_attach_node, move_controller};
use super::enforcement::{
    require_available, require_closed_exports, require_export_node, track_closing_export,
};
use super::migration::start_migration;
use super::release::forget_fenced_client;
use super::volume::Volume;
use super::{notify_controller, reconfigure_volume, update_volume};
use crate::rules::cluster::Cluster;
use crate::rules::commands::Outcome;
use crate::rules::records::{ExportRecord, VolumeRecord};

const MAX_EXPORTS_PER_VOLUME: usize = 64;
pub(super) const MAX_URI_LENGTH: usize = 2048;

impl ExportRecord {
    pub fn get_first_id(&self) -> ExportId {
        self.replaced_export.unwrap_or(self.spec.id)
    }

    pub fn create_attached_error(&self, refused_action: &str) -> ApiError {
        let kind = if self.spec.view == View::Head { "volume" } else { "snapshot" };
        let name = &self.spec.name;
        ErrorCode::FailedPrecondition.with_message(format!(
            "cannot {refused_action} while {name} is attached; run `pipevol {kind} detach {name}` first"
        ))
    }
}

impl VolumeRecord {
    pub fn describe_failed_export(&self) -> String {
        let name = &self.name;
        format!(
            "unflushed writes may be lost, so the export of {name} fails every request; no flushed \
             data is lost, except by a salvage or a lossy recovery. Stop its client, run \
             `pipevol volume detach {name}`, attach it again, and start the client as after a \
             power loss"
        )
    }

    /// This is no detach: the head's client may still run, so a loss fails the next export too.
    pub fn remove_exports(&mut self) {
        self.removed_export = self.get_first_export();
        self.exports.clear();
        self.export_node = None;
    }

    /// Stores `spec` under a new id, in place of the export of its view.
    fn replace_export(&mut self, spec: ExportSpec) {
        let spec = ExportSpec { id: ExportId(self.allocate_id()), ..spec };
        let removed_export = self.removed_export.take_if(|_| spec.view == View::Head);
        self.is_released &= spec.view != View::Head;
        let replaced_export =
            self.find_export(spec.view).map(ExportRecord::get_first_id).or(removed_export);
        self.exports.retain(|export| export.spec.view != spec.view);
        self.exports.push(ExportRecord { spec, uri: None, replaced_export });
    }

    /// Automation repeats an attach, so only a detach shows that the client has stopped.
    pub(super) fn check_export(&self, view: View) -> Result<(), ApiError> {
        if view == View::Head && self.has_failed_export() {
            return Err(ErrorCode::FailedPrecondition.with_message(self.describe_failed_export()));
        }
        Ok(())
    }
}

impl Volume {
    /// An export that its controller reports as not listening, and why. The head's comes first.
    pub(super) fn find_listener_failure(&self) -> Option<(View, String)> {
        let failures = self.record.exports.iter().filter_map(|ExportRecord { spec, .. }| {
            let ExportState::Failed { reason } = self.get_export_state(spec.id)? else {
                return None;
            };
            let message = format!(
                "no client can connect to {} on node {}: {reason}. It listens as soon as that is \
                 fixed; or detach it, and attach it with other options",
                spec.name, self.record.controller
            );
            Some((spec.view, message))
        });
        failures.min_by_key(|(view, _)| *view != View::Head)
    }

    fn get_export_state(&self, id: ExportId) -> Option<&ExportState> {
        Some(
            &self.observation.as_ref()?.report.exports.iter().find(|export| export.id == id)?.state,
        )
    }
}

pub(super) fn attach_view(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    view: View,
    request: &AttachRequest,
) -> Result<(), ApiError> {
    crate::rules::encryption::require_key(cluster, &cluster.volumes[&id].record)?;
    if request.migrate {
        return match view {
            View::Head => start_migration(cluster, id, request),
            View::Snapshot(_) => {
                Err(ErrorCode::InvalidArgument
                    .with_message("the export of a snapshot cannot migrate"))
            }
        };
    }
    if view == View::Head && cluster.volumes[&id].record.is_released {
        require_closed_exports(cluster, now, &cluster.volumes[&id], None)?;
        forget_fenced_client(cluster, now, id);
    }
    let record = &cluster.volumes[&id].record;
    if view == View::Head && record.is_reverting() {
        return Err(ErrorCode::Pending
            .with_message(format!("volume {} is being reverted; try again", record.name)));
    }
    record.check_export(view)?;
    let controller = choose_attach_node(&cluster.nodes, &cluster.placement, record, request)?;
    let is_moving = controller != *record.get_export_node();
    let existing = record.find_export(view).map(|export| &export.spec);
    let spec = build_export_spec(record, view, request, is_moving)?;
    // A new export revokes the credentials of the old one, and binds its address at once.
    let state = cluster.volumes[&id].get_export_state(spec.id);
    let needs_new_export =
        request.force && (request.tls || matches!(state, Some(ExportState::Failed { .. })));
    if existing == Some(&spec) && !is_moving && !needs_new_export {
        return Ok(());
    }
    if !request.force && (existing.is_some() || (is_moving && !record.exports.is_empty())) {
        let difference = if is_moving { "" } else { " with other options" };
        return Err(ErrorCode::FailedPrecondition.with_message(format!(
            "{} is attached on node {}{difference}; detach it first, or pass --force to \
             disconnect its clients",
            existing.unwrap_or(&record.exports[0].spec).name,
            record.get_export_node()
        )));
    }
    if existing.is_none() && record.exports.len() >= MAX_EXPORTS_PER_VOLUME {
        return Err(ErrorCode::FailedPrecondition.with_message(format!(
            "volume {} has the maximum of {MAX_EXPORTS_PER_VOLUME} exports; detach a snapshot first",
            record.name
        )));
    }
    // It gets a new id, so that no request that waits on the old node runs if the volume returns.
    let moved_head = record.find_export(View::Head).filter(|_| is_moving && view != View::Head);
    // The head's credential is bound to its id, and the response has a credential only for `view`.
    if moved_head.is_some_and(|head| head.spec.requires_tls) {
        return Err(ErrorCode::FailedPrecondition.with_message(format!(
            "a move to node {controller} would revoke the TLS credential of volume {0}; move the \
             volume first with `pipevol volume attach {0} --force --node {controller} --listen \
             ADDRESS --tls-dir DIR`, or detach it",
            record.name
        )));
    }
    let specs = Vec::from_iter(moved_head.map(|head| head.spec.clone()).into_iter().chain([spec]));
    specs.iter().try_for_each(|spec| {
        cluster.volumes.require_free_address(&cluster.nodes, &controller, id, spec)
    })?;
    if is_moving {
        detach_conflicting_snapshots(cluster, now, id, view, &controller);
        move_controller(cluster, now, id, controller, "an attach request chose that node");
    }
    cluster.volumes.get_volume_mut(id).export_failure = None;
    update_volume(cluster, id, |record| {
        specs.into_iter().for_each(|spec| record.replace_export(spec))
    });
    notify_controller(cluster, id);
    Ok(())
}

/// For a move to `controller`. A snapshot's export must neither block it, nor compete for the address of
/// another volume's export. The caller replaces the export of `attached_view`.
pub(super) fn detach_conflicting_snapshots(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    attached_view: View,
    controller: &str,
) {
    for ExportRecord { spec, .. } in cluster.volumes[&id].record.exports.clone() {
        if ![View::Head, attached_view].contains(&spec.view)
            && cluster.volumes.require_free_address(&cluster.nodes, controller, id, &spec).is_err()
        {
            let message = format!(
                "{} is detached, because another export on the machine of node {controller} has its \
                 address; attach it with another --listen",
                spec.name
            );
            cluster.record_event(
                now,
                EventKind::ControllerMoved,
                Some(id),
                Some(controller),
                message,
            );
            detach_view(cluster, id, spec.view);
        }
    }
}

pub(super) fn get_attach_outcome(
    cluster: &Cluster,
    now: Instant,
    volume: &Volume,
    view: View,
) -> Result<Outcome, ApiError> {
    let VolumeRecord { name, controller, .. } = &volume.record;
    let create_error = |reason: &str| {
        ErrorCode::FailedPrecondition
            .with_message(format!("node {controller} cannot export volume {name}: {reason}"))
    };
    let export = volume.record.find_export(view).ok_or_else(|| {
        create_error(volume.export_failure.as_deref().unwrap_or("another request detached it"))
    })?;
    volume.record.check_export(view)?;
    require_export_node(cluster, now, volume)?;
    require_available(cluster, now, volume)?;
    let writer = volume.record.membership.writer.map(|writer| writer.export);
    let is_serving = view != View::Head || writer == Some(export.spec.id);
    match volume.get_export_state(export.spec.id) {
        Some(ExportState::Listening { uri }) if is_serving => Ok(Outcome::Attachment(Attachment {
            uri: uri.clone(),
            controller: controller.clone(),
            export_id: Some(export.spec.id.0),
            tls_credential: None,
            tls_subject: export.spec.requires_tls.then_some(Subject::ExportClient {
                volume: volume.record.id,
                export_id: export.spec.id,
            }),
        })),
        Some(ExportState::Failed { reason }) => Err(create_error(reason)),
        _ => Err(ErrorCode::Pending
            .with_message(format!("node {controller} has not started the export yet"))),
    }
}

pub(super) fn detach_view(cluster: &mut Cluster, id: VolumeId, view: View) {
    let record = &cluster.volumes[&id].record;
    if record.find_export(view).is_some() || (view == View::Head && record.removed_export.is_some())
    {
        remove_view(cluster, id, view, |record| {
            if view == View::Head {
                (record.removed_export, record.is_released) = (None, false);
            }
        });
    }
}

/// `update` changes the record first, and decides what remains known of the export's client.
pub(super) fn remove_view(
    cluster: &mut Cluster,
    id: VolumeId,
    view: View,
    update: impl FnOnce(&mut VolumeRecord),
) {
    track_closing_export(cluster, id);
    update_volume(cluster, id, |record| {
        update(record);
        record.exports.retain(|export| export.spec.view != view)
    });
    let record = &cluster.volumes[&id].record;
    if record.exports.is_empty() && record.export_node.is_some() {
        let now = cluster.term.get_sweep_time();
        reconfigure_volume(cluster, now, id, |record| record.export_node = None);
    }
    notify_controller(cluster, id);
    cluster.repair.queue_repair(&cluster.volumes, id);
}

/// Stores new URIs, and undoes each attach whose export failed before it ever listened. An export that
/// has moved or replaced another stays, because only an operator's detach shows that the client has stopped.
pub(super) fn record_export_states(cluster: &mut Cluster, id: VolumeId) {
    for index in (0..cluster.volumes[&id].record.exports.len()).rev() {
        let volume = cluster.volumes.get_volume_mut(id);
        let export = &volume.record.exports[index];
        match volume.get_export_state(export.spec.id) {
            Some(ExportState::Listening { uri })
                if export.uri.as_ref() != Some(uri) && uri.len() <= MAX_URI_LENGTH =>
            {
                let uri = uri.clone();
                update_volume(cluster, id, |record| record.exports[index].uri = Some(uri));
                notify_controller(cluster, id);
            }
            Some(ExportState::Failed { reason })
                if export.uri.is_none() && export.replaced_export.is_none() =>
            {
                let view = export.spec.view;
                volume.export_failure = Some(reason.clone());
                detach_view(cluster, id, view);
            }
            _ => {}
        }
    }
}

/// The export that `request` asks for. It has the id of the view's existing export, if any.
pub(super) fn build_export_spec(
    record: &VolumeRecord,
    view: View,
    request: &AttachRequest,
    is_moving: bool,
) -> Result<ExportSpec, ApiError> {
    let existing = record.find_export(view).map(|export| &export.spec);
    let frontend = request.frontend.or(existing.map(|spec| spec.frontend)).unwrap_or_default();
    let inherited = existing.filter(|spec| !is_moving && spec.frontend == frontend);
    let listen = request.listen.or(inherited.and_then(|spec| spec.listen));
    let requires_tls =
        request.tls || inherited.is_some_and(|spec| spec.requires_tls && spec.listen == listen);

    let is_single_connection = match (request.single_connection, request.multi_connection) {
        (true, true) => {
            return Err(ErrorCode::InvalidArgument
                .with_message("--single-connection and --multi-connection exclude each other"));
        }
        (false, false) => {
            let previous = existing.filter(|spec| spec.frontend == frontend);
            let adds_tls = requires_tls && previous.is_none_or(|spec| !spec.requires_tls);
            // `nbd-client` runs TLS in a proxy, which hides the close of a connection.
            (adds_tls && view == View::Head)
                || previous.is_some_and(|spec| spec.is_single_connection)
        }
        (is_single, _) => is_single,
    };
    let snapshot = record.snapshots.iter().find(|snapshot| view == View::Snapshot(snapshot.id));
    let suffix = snapshot.map(|snapshot| format!("@{}", snapshot.name)).unwrap_or_default();
    let spec = ExportSpec {
        id: existing.map_or(ExportId(0), |spec| spec.id),
        // A recovered volume can have a new name, and its export keeps its URI.
        name: existing.map_or_else(|| format!("{}{suffix}", record.name), |spec| spec.name.clone()),
        view,
        snapshot_size_bytes: snapshot.map(|snapshot| record.get_snapshot_size(snapshot)),
        frontend,
        listen,
        requires_tls,
        is_single_connection,
        ambiguous_names: inherited
            .filter(|spec| spec.listen == listen && !requires_tls)
            .map(|spec| spec.ambiguous_names.clone())
            .unwrap_or_default(),
    };
    validate_export(&spec).map(|()| spec)
}

fn validate_export(spec: &ExportSpec) -> Result<(), ApiError> {
    let problem = match spec.listen {
        _ if spec.is_single_connection && spec.frontend != Frontend::Nbd => {
            "--single-connection needs the nbd frontend".into()
        }
        None if spec.requires_tls => "an export with TLS needs --listen".into(),
        Some(address) if !spec.requires_tls && !address.ip().is_loopback() => format!(
            "--listen {address} is not a loopback address, so it requires TLS; add --tls-dir DIR"
        ),
        Some(address) if spec.frontend != Frontend::Nbd || address.port() == 0 => format!(
            "invalid --listen {address}: it needs the nbd frontend, and a port other than 0 so that \
             the URI survives a restart"
        ),
        _ => return Ok(()),
    };
    Err(ErrorCode::InvalidArgument.with_message(problem))
}
