//! Live migration: a second export on another node forwards to the owner, until the volume moves there.
//!
//! The stored state goes from `Forwarding` to `Aborted`, or through `Committed` to `Moved`, so one write
//! decides between a commit and an abort. A commit only tells the source to sync and stop. The volume moves
//! with the record of that stop, or without it if the source fails. See journal/live-migration.md.

use std::collections::BTreeMap;
use std::time::Instant;

use pipevol_api::{
    ApiError, AttachRequest, Attachment, ErrorCode, EventKind, ExportSpec, ExportState,
    ForwardTarget, MigrationInfo, MigrationReport, MigrationRole,
};
use pipevol_protocol::{ExportId, FeatureLevel, View, VolumeId, WriterState};

use super::attachment::{
    MAX_URI_LENGTH, build_export_spec, detach_conflicting_snapshots, get_attach_outcome,
};
use super::controller_placement::{choose_attach_node, move_controller};
use super::enforcement::require_enforced;
use super::volume::Volume;
use super::{Volumes, notify_controller, update_volume};
use crate::rules::cluster::Cluster;
use crate::rules::commands::Outcome;
use crate::rules::feature_gate::require_feature_level;
use crate::rules::nodes::Nodes;
use crate::rules::records::{ExportRecord, MigrationRecord, MigrationState, VolumeRecord};

/// How long a source that has a session may take to stop. It covers the source's own timeouts.
const STOP_TIMEOUT_MS: u64 = 10_000;

impl VolumeRecord {
    /// A detach, a forced attach and any other move of the controller end a migration.
    pub fn find_active_migration(&self) -> Option<&MigrationRecord> {
        let head = self.find_export(View::Head)?;
        self.migration.as_ref().filter(|migration| {
            matches!(migration.state, MigrationState::Forwarding | MigrationState::Committed { .. })
                && (&migration.source, migration.source_export) == (&self.controller, head.spec.id)
        })
    }

    pub fn get_source_role(&self) -> Option<MigrationRole> {
        self.find_active_migration().map(|migration| MigrationRole::Source {
            destination: migration.destination.clone(),
            export: migration.export.spec.id,
            is_committed: migration.state != MigrationState::Forwarding,
        })
    }

    pub fn describe_migration(&self) -> Option<MigrationInfo> {
        self.find_active_migration().map(|migration| MigrationInfo {
            node: migration.destination.clone(),
            uri: migration.export.uri.clone(),
            is_committed: migration.state != MigrationState::Forwarding,
        })
    }

    fn create_absent_migration_error(&self) -> ApiError {
        let cause = match self.migration.as_ref().map(|migration| &migration.state) {
            Some(MigrationState::Aborted { cause }) => {
                format!(": the last one was aborted, because {cause}")
            }
            _ => String::new(),
        };
        ErrorCode::FailedPrecondition.with_message(format!(
            "volume {0} has no migration{cause}; `pipevol volume attach {0} --node NODE --migrate` starts one",
            self.name
        ))
    }

    /// Whether the head's export is the one to which the latest migration has moved the volume.
    fn has_migrated_head(&self) -> bool {
        let head = self.find_export(View::Head).map(|export| export.spec.id);
        self.migration.as_ref().is_some_and(|migration| Some(migration.export.spec.id) == head)
    }
}

impl Volumes {
    /// The volumes whose second export is on node `name`, each with that export and its role.
    pub fn iter_forwarded_volumes<'a>(
        &'a self,
        nodes: &'a Nodes,
        name: &'a str,
    ) -> impl Iterator<Item = (&'a VolumeRecord, &'a ExportRecord, MigrationRole)> {
        let ids = self.migration_destinations.iter().filter(move |(_, node)| *node == name);
        ids.filter_map(|(id, _)| {
            let record = self.find_record(*id)?;
            let address = nodes.get(&record.controller)?.record.registration.address;
            let MigrationRecord { export, generation, .. } = record.find_active_migration()?;
            let target =
                ForwardTarget { node: record.controller.clone(), address, generation: *generation };
            Some((record, export, MigrationRole::Destination(target)))
        })
    }

    /// Sends a change of the volume to the node that forwards its requests, or has done so until now.
    pub(super) fn notify_destination(&mut self, nodes: &mut Nodes, id: VolumeId) {
        let migration = self.by_id[&id].record.find_active_migration();
        let current = migration.map(|migration| migration.destination.clone());
        let previous = self.migration_destinations.remove(&id);
        self.migration_destinations.extend(current.clone().map(|name| (id, name)));
        for name in previous.iter().chain(&current) {
            if nodes.contains_key(name) {
                nodes.notify_node(name);
            }
        }
    }
}

pub(super) fn start_migration(
    cluster: &mut Cluster,
    id: VolumeId,
    request: &AttachRequest,
) -> Result<(), ApiError> {
    let record = &cluster.volumes[&id].record;
    let name = &record.name;
    require_feature_level(cluster, FeatureLevel::V6, &format!("migrate volume {name}"))?;
    let refuse = |message: String| Err(ErrorCode::FailedPrecondition.with_message(message));
    if request.node.is_none()
        || request.force
        || request.listen.is_some()
        || request.single_connection
    {
        return Err(ErrorCode::InvalidArgument.with_message(
            "--migrate needs --node, and opens a Unix socket without --force or --single-connection",
        ));
    }
    let Some(head) = record.find_export(View::Head) else {
        return refuse(format!("volume {name} is not attached; attach it without --migrate"));
    };
    if !head.spec.has_local_client() {
        return refuse(format!(
            "the export of volume {name} has --listen or --single-connection, and only a client \
             that connects directly to a Unix socket can migrate"
        ));
    }
    if let Some(node) = &record.export_node {
        return refuse(format!("node {node}, from which volume {name} would migrate, is down"));
    }
    record.check_export(View::Head)?;
    let destination = choose_attach_node(&cluster.nodes, &cluster.placement, record, request)?;
    let spec = build_export_spec(record, View::Head, request, true)?;
    if let Some(migration) = record.find_active_migration() {
        if (&migration.destination, migration.export.spec.frontend) == (&destination, spec.frontend)
        {
            return Ok(());
        }
        return refuse(format!(
            "volume {name} already migrates to node {}; run `pipevol volume migrate {name} --abort` first",
            migration.destination
        ));
    }
    if destination == record.controller {
        // A repeated request can follow the move.
        return match record.has_migrated_head() && head.spec.frontend == spec.frontend {
            true => Ok(()),
            false => refuse(format!("volume {name} is already attached on node {destination}")),
        };
    }
    let (source_export, replaced_export) = (head.spec.id, Some(head.get_first_id()));
    update_volume(cluster, id, |record| {
        let spec = ExportSpec { id: ExportId(record.allocate_id()), ..spec };
        let previous = record.migration.as_ref().map(|migration| migration.generation);
        record.migration = Some(MigrationRecord {
            generation: previous.unwrap_or_default().successor(),
            source: record.controller.clone(),
            source_export,
            destination,
            export: ExportRecord { spec, uri: None, replaced_export },
            state: MigrationState::Forwarding,
        });
    });
    notify_controller(cluster, id);
    Ok(())
}

/// Succeeds once the destination listens, and the source accepts its links.
pub(super) fn get_start_outcome(
    cluster: &Cluster,
    now: Instant,
    volume: &Volume,
) -> Result<Outcome, ApiError> {
    let Some(migration) = volume.record.find_active_migration() else {
        return get_commit_outcome(cluster, now, volume);
    };
    require_enforced(cluster, now, volume)?;
    let controller = migration.destination.clone();
    let Some(uri) = migration.export.uri.clone() else {
        let is_up = cluster.nodes.get(&controller).is_some_and(|node| node.session.is_some());
        let code = if is_up { ErrorCode::Pending } else { ErrorCode::FailedPrecondition };
        return Err(code.with_message(format!("node {controller} has not started the export yet")));
    };
    let export_id = Some(migration.export.spec.id.0);
    Ok(Outcome::Attachment(Attachment {
        uri,
        controller,
        export_id,
        tls_credential: None,
        tls_subject: None,
    }))
}

pub(super) fn commit_migration(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
) -> Result<(), ApiError> {
    let record = &cluster.volumes[&id].record;
    let Some(MigrationRecord { destination, export, state, .. }) = record.find_active_migration()
    else {
        return record
            .has_migrated_head()
            .then_some(())
            .ok_or_else(|| record.create_absent_migration_error());
    };
    if *state != MigrationState::Forwarding {
        return Ok(());
    }
    if export.uri.is_none() || !cluster.nodes.get(destination).is_some_and(|node| node.is_up()) {
        return Err(ErrorCode::FailedPrecondition.with_message(format!(
            "node {destination} is down or does not listen yet, so node {} keeps volume {}",
            record.controller, record.name
        )));
    }
    let unix_time_ms = cluster.term.get_unix_time_ms(now);
    set_state(cluster, id, MigrationState::Committed { unix_time_ms });
    move_volume_if_due(cluster, now, id);
    Ok(())
}

pub(super) fn get_commit_outcome(
    cluster: &Cluster,
    now: Instant,
    volume: &Volume,
) -> Result<Outcome, ApiError> {
    let record = &volume.record;
    if record.find_active_migration().is_some() {
        let message =
            format!("node {} has not stopped volume {} yet", record.controller, record.name);
        Err(ErrorCode::Pending.with_message(message))
    } else if record.has_migrated_head() {
        get_attach_outcome(cluster, now, volume, View::Head)
    } else {
        Err(record.create_absent_migration_error())
    }
}

pub(super) fn abort_migration(cluster: &mut Cluster, id: VolumeId) -> Result<(), ApiError> {
    let record = &cluster.volumes[&id].record;
    match (record.find_active_migration(), &record.migration) {
        (Some(MigrationRecord { state: MigrationState::Forwarding, .. }), _) => {
            set_state(cluster, id, MigrationState::Aborted { cause: "a command said so".into() });
            Ok(())
        }
        (_, Some(MigrationRecord { state: MigrationState::Aborted { .. }, .. })) => Ok(()),
        (active, Some(migration)) if active.is_some() || record.has_migrated_head() => {
            Err(ErrorCode::FailedPrecondition.with_message(format!(
                "the move of volume {} to node {} is already committed; migrate it back instead",
                record.name, migration.destination
            )))
        }
        _ => Err(record.create_absent_migration_error()),
    }
}

pub fn apply_migration_reports(
    cluster: &mut Cluster,
    now: Instant,
    name: &str,
    reports: BTreeMap<VolumeId, MigrationReport>,
) {
    for (id, report) in reports {
        let record = cluster.volumes.find_record(id).filter(|_| !cluster.is_record_suspect(id));
        let Some(migration) = record.and_then(VolumeRecord::find_active_migration) else {
            continue;
        };
        let &MigrationRecord {
            ref source, ref destination, ref export, ref state, generation, ..
        } = migration;
        let (is_source, is_destination) = (source == name, destination == name);
        let (export, is_forwarding) = (export.clone(), *state == MigrationState::Forwarding);
        cluster.write_queue.start_group();
        match report {
            MigrationReport::SourceIsUnused(reported)
                if is_source && reported == export.spec.id =>
            {
                // The next report repeats it if the destination is down.
                let _ = commit_migration(cluster, now, id);
            }
            MigrationReport::LocalWriteWaits(reported, blocking)
                if is_source && reported == export.spec.id && generation <= blocking =>
            {
                tracing::debug!("manager starts a write generation for the source's client");
                update_migration(cluster, id, |migration| {
                    migration.generation = blocking.successor()
                });
            }
            MigrationReport::Destination(reported, state)
                if is_destination && reported == export.spec.id =>
            {
                match state {
                    ExportState::Listening { uri }
                        if export.uri.as_ref() != Some(&uri) && uri.len() <= MAX_URI_LENGTH =>
                    {
                        update_migration(cluster, id, |migration| migration.export.uri = Some(uri));
                    }
                    ExportState::Failed { reason } if is_forwarding && export.uri.is_none() => {
                        let cause = format!("node {name} cannot export it: {reason}");
                        let cause = cause[..cause.floor_char_boundary(MAX_URI_LENGTH)].into();
                        set_state(cluster, id, MigrationState::Aborted { cause });
                    }
                    _ => {}
                }
            }
            _ => {}
        }
    }
}

/// For the sources that have failed, or that do not stop in time.
pub fn move_committed_volumes(cluster: &mut Cluster, now: Instant) {
    for id in Vec::from_iter(cluster.volumes.migration_destinations.keys().copied()) {
        cluster.write_queue.start_group();
        move_volume_if_due(cluster, now, id);
    }
}

pub(super) fn move_volume_if_due(cluster: &mut Cluster, now: Instant, id: VolumeId) {
    let Some(record) = cluster.volumes.find_record(id) else { return };
    let Some(migration) = record.find_active_migration() else { return };
    let MigrationState::Committed { unix_time_ms } = migration.state else { return };
    let is_due = record.membership.writer.is_some_and(|writer| writer.state == WriterState::Synced)
        || cluster.nodes[&record.controller].session.is_none()
        || unix_time_ms + STOP_TIMEOUT_MS <= cluster.term.get_unix_time_ms(now);
    if !is_due || cluster.is_record_suspect(id) {
        return;
    }
    let MigrationRecord { destination, export, .. } = migration.clone();
    if cluster.nodes.get(&destination).is_none_or(|node| node.record.is_removed()) {
        let cause = format!("node {destination} was removed");
        let message =
            format!("the migration of volume {} is aborted, because {cause}", record.name);
        cluster.record_event(now, EventKind::ControllerMoved, Some(id), None, message);
        return set_state(cluster, id, MigrationState::Aborted { cause });
    }
    detach_conflicting_snapshots(cluster, now, id, View::Head, &destination);
    move_controller(cluster, now, id, destination, "its client has migrated");
    update_volume(cluster, id, |record| {
        record.exports.retain(|export| export.spec.view != View::Head);
        record.exports.push(export);
    });
    set_state(cluster, id, MigrationState::Moved);
}

fn set_state(cluster: &mut Cluster, id: VolumeId, state: MigrationState) {
    update_migration(cluster, id, |migration| migration.state = state);
}

fn update_migration(
    cluster: &mut Cluster,
    id: VolumeId,
    update: impl FnOnce(&mut MigrationRecord),
) {
    update_volume(cluster, id, |record| record.migration.as_mut().map_or((), update));
    notify_controller(cluster, id);
}
