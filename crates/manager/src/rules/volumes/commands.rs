//! Creates, changes and deletes volumes.

use std::ops::RangeInclusive;
use std::time::Instant;

use pipevol_api::{
    ApiError, CreateVolumeRequest, DEFAULT_IO_TIMEOUT_MS, DEFAULT_REPLICA_COUNT, ErrorCode, Labels,
    ProjectUsage, UpdateVolumeRequest, WrappedKey, get_project, validate_full_name,
    validate_labels,
};
use pipevol_protocol::{
    BLOCK_SIZE, DiskId, FeatureLevel, MAX_REPLICA_COUNT, MAX_SHARD_COUNT, MAX_VOLUME_BYTES,
    Membership, View, VolumeId,
};

use super::attachment::{attach_view, detach_view, get_attach_outcome};
use super::clones::create_volume_from_snapshot;
use super::enforcement::{
    require_available, require_closed_exports, require_enforced, require_stored_size,
};
use super::migration::{abort_migration, commit_migration, get_commit_outcome, get_start_outcome};
use super::release::release_volume;
use super::retention::accept_loss;
use super::salvage::salvage_volume;
use super::{add_volume, notify_controller, reconfigure_volume, remove_volume};
use crate::rules::cluster::Cluster;
use crate::rules::commands::{Outcome, VolumeAction};
use crate::rules::feature_gate::require_feature_level;
use crate::rules::records::{CreationOrder, DeletionCause, ReplicaRecord, VolumeRecord};
use crate::rules::term::Term;
use crate::rules::write_queue::WriteQueue;
use crate::rules::{
    descriptions, encryption, images, placement, projects, recovery, repair, tombstones,
};

/// Each further shard adds messages to a batch and syncs to a flush. See `journal/slow-writes.md`.
const DEFAULT_SHARD_COUNT: u16 = 1;
const IO_TIMEOUT_RANGE_MS: RangeInclusive<u64> = 100..=86_400_000;

pub fn create_volume(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    request: &CreateVolumeRequest,
) -> Result<(), ApiError> {
    match (&request.image, &request.snapshot) {
        (Some(_), Some(_)) => {
            return Err(ErrorCode::InvalidArgument
                .with_message("`image` and `snapshot` exclude each other"));
        }
        (Some(image), None) => {
            return images::create_volume_from_image(cluster, now, id, request, image);
        }
        (None, Some(source)) => {
            return create_volume_from_snapshot(cluster, now, id, request, source);
        }
        (None, None) => {}
    }
    let mut record = build_volume_record(cluster, now, id, request)?;
    record.wrapped_key = encryption::create_key(cluster, id, &request.name, request.encrypt)?;
    let disks = placement::choose_disks(cluster, &record, &[], record.replica_count)?;
    record.replicas = disks.iter().copied().map(ReplicaRecord::new).collect();
    record.membership = Membership::for_new_volume(disks);
    add_volume(cluster, now, record);
    Ok(())
}

/// The settings of a new volume, without its shard count, its key and its replicas.
pub fn build_volume_record(
    cluster: &Cluster,
    now: Instant,
    id: VolumeId,
    request: &CreateVolumeRequest,
) -> Result<VolumeRecord, ApiError> {
    validate_new_volume(cluster, now, id, &request.name)?;
    validate_settings(Some(request.size_bytes), request.replica_count, request.io_timeout_ms)?;
    validate_range("shard count", request.shard_count, 1..=MAX_SHARD_COUNT.into())?;
    let replica_count = request.replica_count.unwrap_or(DEFAULT_REPLICA_COUNT);
    let min_replica_count = request.min_replica_count.unwrap_or(1);
    validate_min_replica_count(min_replica_count, replica_count)?;
    require_volume_quota(cluster, &request.name, round_size(request.size_bytes))?;
    Ok(VolumeRecord {
        has_alias: request.project.is_some()
            && get_project(&request.name) != pipevol_api::DEFAULT_PROJECT,
        id,
        creation_order: get_creation_order(&cluster.term, &cluster.write_queue),
        name: request.name.clone(),
        size_bytes: round_size(request.size_bytes),
        replica_count,
        min_replica_count,
        shard_count: request.shard_count.unwrap_or(DEFAULT_SHARD_COUNT),
        io_timeout_ms: request.io_timeout_ms.unwrap_or(DEFAULT_IO_TIMEOUT_MS),
        failure_domain: request.failure_domain.unwrap_or_default(),
        labels: merge_labels(cluster, &Labels::new(), &request.labels)?,
        controller: cluster.placement.choose_controller()?,
        ..VolumeRecord::default()
    })
}

/// Call this before a volume or an image is added.
pub fn require_volume_quota(
    cluster: &Cluster,
    name: &str,
    size_bytes: u64,
) -> Result<(), ApiError> {
    projects::require_quota(
        cluster,
        name,
        ProjectUsage { size_bytes, volume_count: 1, snapshot_count: 0 },
    )
}

pub fn create_restoring_volume(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    request: &CreateVolumeRequest,
) -> Result<(), ApiError> {
    create_volume(cluster, now, id, request)?;
    reconfigure_volume(cluster, now, id, |record| record.is_restoring = true);
    Ok(())
}

/// Detaches a volume that a restore has filled, and gives it `name`.
pub fn publish_volume(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    name: &str,
) -> Result<(), ApiError> {
    if cluster.volumes.volume_ids.contains_key(name) {
        return Err(ErrorCode::AlreadyExists.with_message(format!("volume {name} already exists")));
    }
    detach_view(cluster, id, View::Head);
    let temporary_name = cluster.volumes[&id].record.name.clone();
    let creation_order = get_creation_order(&cluster.term, &cluster.write_queue);
    reconfigure_volume(cluster, now, id, |record| {
        (record.name, record.creation_order) = (name.into(), creation_order);
        record.is_restoring = false;
    });
    cluster.volumes.volume_ids.remove(&temporary_name);
    cluster.volumes.volume_ids.insert(name.into(), id);
    Ok(())
}

/// The stores get the new record too, so that a recovery needs no earlier master key.
pub fn replace_wrapped_key(cluster: &mut Cluster, id: VolumeId, wrapped: WrappedKey) {
    super::update_volume(cluster, id, |record| {
        record.wrapped_key = Some(wrapped);
        record.rotation_version = Some(record.description_version + 1);
    });
    notify_controller(cluster, id);
}

pub fn validate_new_volume(
    cluster: &Cluster,
    now: Instant,
    id: VolumeId,
    name: &str,
) -> Result<(), ApiError> {
    validate_full_name("volume", name)?;
    if cluster.volumes.volume_ids.contains_key(name) || cluster.volumes.contains_key(&id) {
        return Err(ErrorCode::AlreadyExists
            .with_message(format!("volume {name} already exists; choose another name")));
    }
    recovery::require_known_names(cluster, now, name)
}

pub fn get_creation_order(term: &Term, write_queue: &WriteQueue) -> CreationOrder {
    CreationOrder { term: term.get_options().term, write_count: write_queue.get_write_count() }
}

/// Waits for the first takeover. If that does not end, the volume's `reason` says why.
pub fn get_creation_outcome(
    cluster: &Cluster,
    now: Instant,
    name: &str,
) -> Result<Outcome, ApiError> {
    let volume = cluster.volumes.find_volume(&cluster.recovery, name)?;
    match require_available(cluster, now, volume) {
        Err(error) if error.code == ErrorCode::Pending || volume.record.clone_source.is_some() => {
            Err(ErrorCode::Pending.with_message(error.message))
        }
        _ => Ok(Outcome::Volume(descriptions::describe_volume(cluster, volume).into())),
    }
}

pub fn execute_volume_action(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    action: &VolumeAction,
) -> Result<(), ApiError> {
    let volume = &cluster.volumes[&id];
    if volume.record.clone_source.is_some() && !matches!(action, VolumeAction::Delete) {
        require_available(cluster, now, volume)?;
    }
    if matches!(action, VolumeAction::Update(_) | VolumeAction::Attach(_)) {
        images::require_user_volume(&volume.record, "attach or change")?;
    }
    match action {
        VolumeAction::Update(request) => change_settings(cluster, now, id, request)?,
        VolumeAction::Attach(request) => attach_view(cluster, now, id, View::Head, request)?,
        VolumeAction::CommitMigration => commit_migration(cluster, now, id)?,
        VolumeAction::AbortMigration => abort_migration(cluster, id)?,
        VolumeAction::Detach => detach_view(cluster, id, View::Head),
        VolumeAction::DetachExport { export_id } => {
            if volume
                .record
                .find_export(View::Head)
                .is_some_and(|export| export.spec.id.0 == *export_id)
            {
                detach_view(cluster, id, View::Head)
            }
        }
        VolumeAction::Release(request) => release_volume(cluster, now, id, request)?,
        VolumeAction::Salvage => salvage_volume(cluster, now, id)?,
        VolumeAction::AcceptLoss(request) => accept_loss(cluster, id, request.block_count)?,
        VolumeAction::Delete => delete_volume(cluster, now, id)?,
    }
    Ok(())
}

pub fn get_volume_outcome(
    cluster: &Cluster,
    now: Instant,
    name: &str,
    action: &VolumeAction,
) -> Result<Outcome, ApiError> {
    let find_updated_volume = || {
        let volume = cluster.volumes.find_volume(&cluster.recovery, name)?;
        require_enforced(cluster, now, volume)?;
        Ok(volume)
    };
    Ok(match action {
        VolumeAction::Update(request) => {
            let volume = find_updated_volume()?;
            if request.size_bytes.is_some() {
                require_stored_size(&cluster.nodes, volume)?;
            }
            Outcome::Volume(descriptions::describe_volume(cluster, volume).into())
        }
        VolumeAction::Attach(request) if request.migrate => {
            get_start_outcome(cluster, now, cluster.volumes.find_volume(&cluster.recovery, name)?)?
        }
        VolumeAction::CommitMigration => {
            get_commit_outcome(cluster, now, cluster.volumes.find_volume(&cluster.recovery, name)?)?
        }
        VolumeAction::Attach(_) => get_attach_outcome(
            cluster,
            now,
            cluster.volumes.find_volume(&cluster.recovery, name)?,
            View::Head,
        )?,
        VolumeAction::Detach | VolumeAction::AbortMigration => {
            find_updated_volume().map(|_| Outcome::Done)?
        }
        VolumeAction::DetachExport { .. } | VolumeAction::Release(_) => {
            let volume = cluster.volumes.find_volume(&cluster.recovery, name)?;
            // The node of an export that the request has left alone need not answer.
            match volume.record.find_export(View::Head) {
                Some(_) => require_closed_exports(cluster, now, volume, None)?,
                None => require_enforced(cluster, now, volume)?,
            }
            Outcome::Done
        }
        VolumeAction::Salvage => {
            let volume = cluster.volumes.find_volume(&cluster.recovery, name)?;
            require_available(cluster, now, volume).map_err(|error| match volume.salvage_count {
                0 => error,
                _ => error.code.with_message(format!(
                    "{error}. The salvage continues until the volume serves or the leading manager changes"
                )),
            })?;
            Outcome::Volume(descriptions::describe_volume(cluster, volume).into())
        }
        VolumeAction::AcceptLoss(_) | VolumeAction::Delete => Outcome::Done,
    })
}

fn change_settings(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    request: &UpdateVolumeRequest,
) -> Result<(), ApiError> {
    validate_settings(request.size_bytes, request.replica_count, request.io_timeout_ms)?;
    let record = &cluster.volumes[&id].record;
    let size_bytes = request.size_bytes.map_or(record.size_bytes, round_size);
    if size_bytes < record.size_bytes {
        return Err(ErrorCode::InvalidArgument.with_message(format!(
            "cannot shrink volume {} from {} to {size_bytes} bytes; create a smaller volume \
             and copy the data",
            record.name, record.size_bytes
        )));
    }
    let replica_count = request.replica_count.unwrap_or(record.replica_count);
    let min_replica_count = request.min_replica_count.unwrap_or(record.min_replica_count);
    validate_min_replica_count(min_replica_count, replica_count)?;
    let labels = merge_labels(cluster, &record.labels, &request.labels)?;
    let growth = ProjectUsage { size_bytes: size_bytes - record.size_bytes, ..Default::default() };
    projects::require_quota(cluster, &record.name, growth)?;
    cluster.placement.require_resize_capacity(
        &cluster.disks,
        record,
        size_bytes - record.size_bytes,
    )?;
    if replica_count > record.replica_count {
        let proposed = VolumeRecord { replica_count, ..record.clone() };
        placement::choose_disks(
            cluster,
            &proposed,
            &repair::select_retained_disks(cluster, &proposed),
            replica_count,
        )?;
    }
    reconfigure_volume(cluster, now, id, |record| {
        (record.size_bytes, record.replica_count) = (size_bytes, replica_count);
        (record.min_replica_count, record.labels) = (min_replica_count, labels);
        record.io_timeout_ms = request.io_timeout_ms.unwrap_or(record.io_timeout_ms);
        update_limit(&mut record.limits.max_iops, request.max_iops);
        update_limit(&mut record.limits.max_bandwidth_bytes, request.max_bandwidth_bytes);
        update_limit(&mut record.limits.max_inflight, request.max_inflight);
    });
    repair::repair_volume(cluster, now, id);
    Ok(())
}

fn delete_volume(cluster: &mut Cluster, now: Instant, id: VolumeId) -> Result<(), ApiError> {
    let record = &cluster.volumes[&id].record;
    let name = &record.name;
    // A volume in recovery mode cannot be detached, since its stores may have a newer record.
    if !cluster.recovery.is_recovering(id) {
        if let Some(export) = record.exports.first() {
            return Err(export.create_attached_error(&format!("delete volume {name}")));
        }
        require_closed_exports(cluster, now, &cluster.volumes[&id], None)?;
    }
    if let Some(clone) =
        record.iter_pending_clones().filter_map(|id| cluster.volumes.get(&id)).last()
    {
        return Err(ErrorCode::FailedPrecondition.with_message(format!(
            "volume {name} is being cloned to {}; wait for the clone, or delete it first",
            describe_other_volume(name, &clone.record.name)
        )));
    }
    // An unfinished clone may have stores on any disk of its source.
    let disks: Vec<DiskId> =
        cluster.volumes[&record.clone_source.unwrap_or(id)].record.iter_disks().collect();
    let cause = DeletionCause::DeletedVolume(record.membership.get_stamp());
    let unused_base = record.base.filter(|_| !record.is_base_volume());
    record.clone_source.into_iter().for_each(|source| notify_controller(cluster, source));
    cluster.nodes.record_former_volume(&cluster.volumes, &mut cluster.write_queue, id);
    remove_volume(cluster, id);
    recovery::cancel_recovery(cluster, now, id);
    disks.into_iter().for_each(|disk| tombstones::create_tombstone(cluster, now, disk, id, cause));
    unused_base.into_iter().for_each(|base| images::delete_base_if_unused(cluster, now, base));
    Ok(())
}

/// For a message about the volume `name`, whose reader may not know of another project's volume.
pub(super) fn describe_other_volume<'a>(name: &str, other_name: &'a str) -> &'a str {
    if get_project(name) == get_project(other_name) { other_name } else { "another project" }
}

/// An empty value in `changes` removes its label.
fn merge_labels(cluster: &Cluster, labels: &Labels, changes: &Labels) -> Result<Labels, ApiError> {
    if !changes.is_empty() {
        require_feature_level(cluster, FeatureLevel::V6, "label a volume")?;
    }
    let mut merged = Labels::from_iter(labels.clone().into_iter().chain(changes.clone()));
    merged.retain(|_, value| !value.is_empty());
    validate_labels(&merged).map(|()| merged)
}

fn round_size(size_bytes: u64) -> u64 {
    size_bytes.next_multiple_of(BLOCK_SIZE as u64)
}

fn update_limit<T: Copy + Into<u64>>(limit: &mut Option<T>, requested: Option<T>) {
    *limit = requested.or(*limit).filter(|value| (*value).into() != 0);
}

fn validate_settings(
    size_bytes: Option<u64>,
    replica_count: Option<u8>,
    io_timeout_ms: Option<u64>,
) -> Result<(), ApiError> {
    validate_range("size in bytes", size_bytes, 1..=MAX_VOLUME_BYTES)?;
    validate_range("replica count", replica_count, 1..=MAX_REPLICA_COUNT.into())?;
    validate_range("I/O timeout in milliseconds", io_timeout_ms, IO_TIMEOUT_RANGE_MS)
}

fn validate_min_replica_count(min_replica_count: u8, replica_count: u8) -> Result<(), ApiError> {
    let parameter = "minimum replica count (--min-replicas), which the replica count limits,";
    validate_range(parameter, Some(min_replica_count), 1..=replica_count.into())
}

fn validate_range(
    parameter: &str,
    value: Option<impl Into<u64>>,
    range: RangeInclusive<u64>,
) -> Result<(), ApiError> {
    match value.map(Into::into) {
        Some(value) if !range.contains(&value) => {
            Err(ErrorCode::InvalidArgument.with_message(format!(
                "the {parameter} must be from {} to {}, not {value}",
                range.start(),
                range.end()
            )))
        }
        _ => Ok(()),
    }
}
