//! Starts the clones of snapshots and of bases, and makes the changes that `images` needs to their records.

use std::time::Instant;

use pipevol_api::{
    ApiError, CreateVolumeRequest, DEFAULT_IO_TIMEOUT_MS, ErrorCode, GroupMember, format_full_name,
    get_project,
};
use pipevol_protocol::{BaseId, DiskId, FeatureLevel, IntentAction, SnapshotId, VolumeId};

use super::commands::{
    build_volume_record, get_creation_order, require_volume_quota, validate_new_volume,
};
use super::enforcement::require_available;
use super::snapshots::{queue_intent, require_intent_capacity};
use super::{add_volume, notify_controller, reconfigure_volume, update_volume};
use crate::rules::cluster::Cluster;
use crate::rules::images::{self, BaseContents};
use crate::rules::records::VolumeRecord;
use crate::rules::{encryption, placement, recovery};

/// Clones a snapshot with the settings of its volume.
pub(super) fn start_clone(
    cluster: &mut Cluster,
    now: Instant,
    source_id: VolumeId,
    snapshot_name: &str,
    id: VolumeId,
    name: &str,
) -> Result<(), ApiError> {
    let source = &cluster.volumes[&source_id].record;
    let size_bytes = source.get_snapshot_size(source.find_ready_snapshot(snapshot_name)?);
    validate_new_volume(cluster, now, id, name)?;
    require_volume_quota(cluster, name, size_bytes)?;
    encryption::validate_clone(cluster, source, name, false)?;
    require_available(cluster, now, &cluster.volumes[&source_id])?;
    let record = VolumeRecord {
        name: name.into(),
        min_replica_count: source.min_replica_count,
        io_timeout_ms: source.io_timeout_ms,
        limits: source.limits,
        ..build_clone_record(cluster, source, id, size_bytes)?
    };
    clone_snapshot(cluster, now, source_id, snapshot_name, record)
}

/// Clones a snapshot with the settings of `request`.
pub(super) fn create_volume_from_snapshot(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    request: &CreateVolumeRequest,
    GroupMember { volume, snapshot }: &GroupMember,
) -> Result<(), ApiError> {
    let source = cluster.volumes.find_volume(&cluster.recovery, volume)?;
    recovery::require_recovered(cluster, now, source.record.id, false)?;
    let size_bytes = source.record.get_snapshot_size(source.record.find_ready_snapshot(snapshot)?);
    require_available(cluster, now, source)?;
    let source_name = format!("snapshot {volume}@{snapshot}");
    let record = build_requested_clone(
        cluster,
        now,
        id,
        request,
        &source.record,
        (&source_name, size_bytes),
    )?;
    clone_snapshot(cluster, now, source.record.id, snapshot, record)
}

/// The record of a volume with the settings of `request`, which starts with `size_bytes` of `source`.
pub fn build_requested_clone(
    cluster: &Cluster,
    now: Instant,
    id: VolumeId,
    request: &CreateVolumeRequest,
    source: &VolumeRecord,
    (source_name, size_bytes): (&str, u64),
) -> Result<VolumeRecord, ApiError> {
    let shard_count = source.shard_count;
    if (1..size_bytes).contains(&request.size_bytes) {
        return Err(ErrorCode::InvalidArgument.with_message(format!(
            "the size in bytes must be at least {size_bytes}, that of {source_name}, not {}",
            request.size_bytes
        )));
    }
    if let Some(requested) = request.shard_count.filter(|count| *count != shard_count) {
        return Err(ErrorCode::InvalidArgument.with_message(format!(
            "the shard count must be {shard_count}, that of {source_name}, not {requested}"
        )));
    }
    let request =
        CreateVolumeRequest { size_bytes: request.size_bytes.max(size_bytes), ..request.clone() };
    let record = build_volume_record(cluster, now, id, &request)?;
    encryption::validate_clone(cluster, source, &request.name, request.encrypt)?;
    let record = VolumeRecord { shard_count, ..record };
    // Repair adds the copies that the disks of the source do not provide.
    let mut peers = Vec::new();
    for disk in source.membership.healthy_set.iter().copied() {
        if !cluster.placement.shares_domain(record.failure_domain, &peers, disk) {
            peers.push(disk);
        }
    }
    placement::choose_disks(cluster, &record, &peers, record.replica_count)?;
    Ok(record)
}

/// The first clone of a snapshot also creates its base.
fn clone_snapshot(
    cluster: &mut Cluster,
    now: Instant,
    source_id: VolumeId,
    snapshot_name: &str,
    mut record: VolumeRecord,
) -> Result<(), ApiError> {
    let source = &cluster.volumes[&source_id].record;
    let snapshot = source.find_ready_snapshot(snapshot_name)?;
    let (snapshot_id, identity) = (snapshot.id, source.get_snapshot_identity(snapshot));
    let size_bytes = source.get_snapshot_size(snapshot);
    record.base = images::find_snapshot_base(cluster, identity);
    if let Some(source) = record.base.and_then(|base| images::select_healthy_source(cluster, base))
    {
        return start_base_clone(cluster, now, source, record);
    }
    if record.base.is_none() && cluster.feature_gate.get_level() >= FeatureLevel::V6 {
        // The base comes first, so that the source can be deleted as soon as the clone exists.
        require_intent_capacity(cluster, now, source_id, 2)?;
        cluster.placement.require_clone_capacity(
            &cluster.disks,
            &cluster.volumes,
            source,
            &record,
        )?;
        let base_id = images::derive_volume_id(cluster, now, record.id.0);
        let contents = BaseContents { snapshot: identity, image: None };
        let base = build_base_record(cluster, source, base_id, size_bytes, contents)?;
        record.base = base.base;
        start_snapshot_clone(cluster, now, source_id, snapshot_id, base)?;
    }
    start_snapshot_clone(cluster, now, source_id, snapshot_id, record)
}

/// The fields that must equal those of `source`, so that its disks suffice.
fn build_clone_record(
    cluster: &Cluster,
    source: &VolumeRecord,
    id: VolumeId,
    size_bytes: u64,
) -> Result<VolumeRecord, ApiError> {
    Ok(VolumeRecord {
        id,
        creation_order: get_creation_order(&cluster.term, &cluster.write_queue),
        size_bytes,
        shard_count: source.shard_count,
        replica_count: source.replica_count,
        failure_domain: source.failure_domain,
        controller: cluster.placement.choose_controller()?,
        ..VolumeRecord::default()
    })
}

/// The record of the first volume of a new base. `id` is random.
pub fn build_base_record(
    cluster: &Cluster,
    source: &VolumeRecord,
    id: VolumeId,
    size_bytes: u64,
    contents: BaseContents,
) -> Result<VolumeRecord, ApiError> {
    let project = get_project(contents.image.as_ref().map_or(&source.name, |image| &image.name));
    Ok(VolumeRecord {
        name: format_full_name(project, &format!("base-{id}")),
        min_replica_count: 1,
        io_timeout_ms: DEFAULT_IO_TIMEOUT_MS,
        base: Some(BaseId(id.0)),
        base_contents: Some(contents),
        ..build_clone_record(cluster, source, id, size_bytes)?
    })
}

/// Starts another volume of the base that `source` holds, on the same disks.
pub fn copy_base_volume(
    cluster: &mut Cluster,
    now: Instant,
    source: VolumeId,
    id: VolumeId,
) -> Result<(), ApiError> {
    let original = &cluster.volumes[&source].record;
    let contents = original.base_contents.clone().expect("the source is a base volume");
    let record = build_base_record(cluster, original, id, original.size_bytes, contents)?;
    start_base_clone(cluster, now, source, record)
}

pub fn start_snapshot_clone(
    cluster: &mut Cluster,
    now: Instant,
    source: VolumeId,
    snapshot: SnapshotId,
    record: VolumeRecord,
) -> Result<(), ApiError> {
    queue_clone(cluster, now, source, IntentAction::Clone { snapshot, volume: record.id }, record)
}

/// `source` is a base volume.
pub fn start_base_clone(
    cluster: &mut Cluster,
    now: Instant,
    source: VolumeId,
    record: VolumeRecord,
) -> Result<(), ApiError> {
    tracing::debug!("clone starts from a base volume");
    let record = VolumeRecord { base: cluster.volumes[&source].record.base, ..record };
    queue_clone(cluster, now, source, IntentAction::CloneBase { volume: record.id }, record)
}

fn queue_clone(
    cluster: &mut Cluster,
    now: Instant,
    source_id: VolumeId,
    action: IntentAction,
    record: VolumeRecord,
) -> Result<(), ApiError> {
    validate_new_volume(cluster, now, record.id, &record.name)?;
    require_intent_capacity(cluster, now, source_id, 1)?;
    let source = &cluster.volumes[&source_id].record;
    cluster.placement.require_clone_capacity(&cluster.disks, &cluster.volumes, source, &record)?;
    let wrapped_key = source.wrapped_key.clone();
    queue_intent(cluster, now, source_id, action)?;
    add_volume(cluster, now, VolumeRecord { clone_source: Some(source_id), wrapped_key, ..record });
    Ok(())
}

/// `source` is a base volume with a member on `disk`.
pub fn queue_seed(
    cluster: &mut Cluster,
    now: Instant,
    source: VolumeId,
    volume: VolumeId,
    disk: DiskId,
) -> Result<(), ApiError> {
    queue_intent(cluster, now, source, IntentAction::Seed { volume, disk })
}

/// Lets the replica on `disk` be rebuilt.
pub fn end_seed_wait(cluster: &mut Cluster, now: Instant, id: VolumeId, disk: DiskId) {
    reconfigure_volume(cluster, now, id, |record| {
        let replicas = record.replicas.iter_mut().filter(|replica| replica.disk == disk);
        replicas.for_each(|replica| replica.awaits_seed = false);
    });
    cluster.repair.queue_repair(&cluster.volumes, id);
}

/// `id` is a base volume. Its stores get the new record, so that a recovery does not bring the image back.
pub fn remove_image_name(cluster: &mut Cluster, id: VolumeId) {
    update_volume(cluster, id, |record| {
        record.base_contents.iter_mut().for_each(|contents| contents.image = None)
    });
    notify_controller(cluster, id);
}
