//! Creates, lists and deletes images, and chooses the base volume from which a clone is created.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use pipevol_api::{
    ApiError, CreateVolumeRequest, DEFAULT_REPLICA_COUNT, ErrorCode, ImageInfo, PageQuery,
    get_project, validate_full_name,
};
use pipevol_protocol::{BaseId, FeatureLevel, SnapshotIdentity, VolumeId, VolumeState};
use serde::Serialize;

use super::{BaseContents, ImageRecord, delete_base_if_unused, iter_base_volumes};
use crate::rules::cluster::Cluster;
use crate::rules::commands::Outcome;
use crate::rules::descriptions::{Page, build_page};
use crate::rules::feature_gate::require_feature_level;
use crate::rules::records::VolumeRecord;
use crate::rules::volumes::{self, Volume};
use crate::rules::{placement, recovery};

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum ImageAction {
    Create {
        /// Of its first base volume. It is random.
        #[serde(skip)]
        id: VolumeId,
        volume: String,
        snapshot: String,
    },
    Delete,
}

pub fn execute_image_action(
    cluster: &mut Cluster,
    now: Instant,
    name: &str,
    action: &ImageAction,
) -> Result<(), ApiError> {
    match action {
        ImageAction::Create { id, volume, snapshot } => {
            create_image(cluster, now, name, *id, [volume, snapshot])
        }
        ImageAction::Delete => delete_image(cluster, now, name),
    }
}

pub fn get_image_outcome(
    cluster: &Cluster,
    now: Instant,
    name: &str,
    action: &ImageAction,
) -> Result<Outcome, ApiError> {
    let ImageAction::Create { volume, snapshot, .. } = action else { return Ok(Outcome::Done) };
    let base = find_image_base(cluster, name).or_else(|error| {
        let source = &cluster.volumes.find_volume(&cluster.recovery, volume)?.record;
        source.require_not_lost(snapshot)?;
        Err(source.describe_failed_clone(&format!("image {name}")).unwrap_or(error))
    })?;
    if !iter_base_volumes(cluster, base).any(Volume::is_available) {
        for volume in iter_base_volumes(cluster, base) {
            volumes::get_creation_outcome(cluster, now, &volume.record.name)?;
        }
    }
    get_image(cluster, name, Some(get_project(name))).map(Outcome::Image)
}

fn create_image(
    cluster: &mut Cluster,
    now: Instant,
    name: &str,
    id: VolumeId,
    [volume_name, snapshot_name]: [&String; 2],
) -> Result<(), ApiError> {
    validate_full_name("image", name)?;
    require_feature_level(cluster, FeatureLevel::V6, "create an image")?;
    if find_image_base(cluster, name).is_ok() {
        return Err(ErrorCode::AlreadyExists
            .with_message(format!("image {name} already exists; choose another name")));
    }
    let source = &cluster.volumes.find_volume(&cluster.recovery, volume_name)?.record;
    recovery::require_recovered(cluster, now, source.id, false)?;
    let snapshot = source.find_ready_snapshot(snapshot_name)?;
    let image = ImageRecord {
        name: name.into(),
        created_at_ms: cluster.term.get_unix_time_ms(now),
        creation_order: volumes::get_creation_order(&cluster.term, &cluster.write_queue),
    };
    let contents =
        BaseContents { snapshot: source.get_snapshot_identity(snapshot), image: Some(image) };
    let size_bytes = source.get_snapshot_size(snapshot);
    volumes::require_volume_quota(cluster, name, size_bytes)?;
    let mut record = volumes::build_base_record(cluster, source, id, size_bytes, contents)?;
    // The image may outlive every other copy of its data.
    let replica_count = record.replica_count.max(DEFAULT_REPLICA_COUNT);
    let disks = &source.membership.healthy_set;
    if placement::choose_disks(cluster, &record, disks, replica_count).is_ok() {
        record.replica_count = replica_count;
    }
    volumes::start_snapshot_clone(cluster, now, source.id, snapshot.id, record)
}

fn delete_image(cluster: &mut Cluster, now: Instant, name: &str) -> Result<(), ApiError> {
    let base = find_image_base(cluster, name)?;
    let ids = cluster.images.bases[&base].volumes.clone();
    ids.iter().try_for_each(|id| recovery::require_recovered(cluster, now, *id, false))?;
    for id in ids {
        volumes::remove_image_name(cluster, id);
        cluster.write_queue.start_group();
    }
    delete_base_if_unused(cluster, now, base);
    Ok(())
}

pub fn create_volume_from_image(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    request: &CreateVolumeRequest,
    image: &str,
) -> Result<(), ApiError> {
    let source = select_source(cluster, find_image_base(cluster, image)?)
        .expect("an image has a base volume");
    recovery::require_recovered(cluster, now, source.record.id, false)?;
    let (source_name, size_bytes) = (format!("image {image}"), source.record.size_bytes);
    let record = volumes::build_requested_clone(
        cluster,
        now,
        id,
        request,
        &source.record,
        (&source_name, size_bytes),
    )?;
    volumes::start_base_clone(cluster, now, source.record.id, record)
}

/// The base volume on whose disks the next clone should start.
fn select_source(cluster: &Cluster, base: BaseId) -> Option<&Volume> {
    iter_base_volumes(cluster, base).min_by_key(|volume| {
        let record = &volume.record;
        let loads = record.iter_disks().map(|id| {
            let disk = cluster.placement.get_disk(id);
            let queued_load = disk.get_replica_load(record.size_bytes, 0).get_total()
                * record.iter_pending_clones().count() as u64;
            (disk.exclusion.is_some(), disk.get_load(0).get_total() + queued_load)
        });
        let (has_excluded_disk, load) = loads.max().unwrap_or_default();
        // The clone of a moving base volume would start with a surplus replica.
        let is_moving = record.replicas.len() > record.replica_count.into();
        let is_degraded = !volumes::has_all_copies(cluster, volume);
        (!volume.is_available(), is_degraded, has_excluded_disk, is_moving, load)
    })
}

/// The same, if it has all its copies.
pub fn select_healthy_source(cluster: &Cluster, base: BaseId) -> Option<VolumeId> {
    let volume = select_source(cluster, base)?;
    (volumes::has_all_copies(cluster, volume) && !cluster.is_record_suspect(volume.record.id))
        .then_some(volume.record.id)
}

/// Why the latest clone of one of `base`'s volumes has failed. `subject` names that clone.
pub fn describe_failed_clone(cluster: &Cluster, base: BaseId, subject: &str) -> Option<ApiError> {
    iter_base_volumes(cluster, base).find_map(|volume| volume.record.describe_failed_clone(subject))
}

/// Gives the cause if `request` was accepted, and its clone of an image has failed.
pub fn require_unfailed_clone(
    cluster: &Cluster,
    CreateVolumeRequest { name, image, .. }: &CreateVolumeRequest,
) -> Result<(), ApiError> {
    let image = image.as_ref().filter(|_| !cluster.volumes.get_ids_by_name().contains_key(name));
    let base = image.and_then(|image| find_image_base(cluster, image).ok());
    base.and_then(|base| describe_failed_clone(cluster, base, &format!("volume {name}")))
        .map_or(Ok(()), Err)
}

pub fn find_snapshot_base(cluster: &Cluster, snapshot: SnapshotIdentity) -> Option<BaseId> {
    cluster.images.bases.keys().copied().find(|base| {
        let first = iter_base_volumes(cluster, *base).next();
        let contents = first.and_then(|volume| volume.record.base_contents.as_ref());
        contents.is_some_and(|contents| contents.snapshot == snapshot)
    })
}

fn find_image_record(cluster: &Cluster, base: BaseId) -> Option<&ImageRecord> {
    iter_base_volumes(cluster, base).find_map(|volume| volume.record.get_image())
}

pub fn find_image_name(cluster: &Cluster, record: &VolumeRecord) -> Option<String> {
    Some(find_image_record(cluster, record.base?)?.name.clone())
}

fn iter_images(cluster: &Cluster) -> impl Iterator<Item = (BaseId, &ImageRecord)> {
    cluster.images.bases.keys().filter_map(|base| Some((*base, find_image_record(cluster, *base)?)))
}

fn find_image_base(cluster: &Cluster, name: &str) -> Result<BaseId, ApiError> {
    let images = iter_images(cluster).filter(|(_, image)| image.name == name);
    images.max_by_key(|(_, image)| image.creation_order).map(|(base, _)| base).ok_or_else(|| {
        ErrorCode::NotFound
            .with_message(format!("image {name:?} does not exist; see `pipevol image list`"))
    })
}

/// The full name and the size in bytes of each image.
pub fn iter_image_sizes(cluster: &Cluster) -> impl Iterator<Item = (&str, u64)> {
    iter_images(cluster).filter_map(|(base, image)| {
        Some((image.name.as_str(), iter_base_volumes(cluster, base).next()?.record.size_bytes))
    })
}

pub fn get_image(
    cluster: &Cluster,
    name: &str,
    project: Option<&str>,
) -> Result<ImageInfo, ApiError> {
    Ok(describe_image(cluster, find_image_base(cluster, name)?, project)
        .expect("the base has an image"))
}

pub fn list_images(cluster: &Cluster, query: &PageQuery) -> Page<ImageInfo> {
    let mut images = Vec::from_iter(iter_images(cluster));
    images.sort_by_key(|(_, image)| image.creation_order);
    let bases = BTreeMap::from_iter(images.iter().map(|(base, image)| (image.name.clone(), *base)));
    build_page(&bases, query, |base| describe_image(cluster, *base, query.project.as_deref()))
}

/// With a `project`, it counts only the clones in that project.
fn describe_image(cluster: &Cluster, base: BaseId, project: Option<&str>) -> Option<ImageInfo> {
    let (image, source) = (find_image_record(cluster, base)?, select_source(cluster, base)?);
    let base_volumes = iter_base_volumes(cluster, base);
    let members = base_volumes.clone().flat_map(|volume| &volume.record.membership.healthy_set);
    let state = volumes::get_volume_state(cluster, source);
    let clones = cluster.images.bases[&base].clones.iter().filter(|id| {
        project.is_none_or(|project| get_project(&cluster.volumes[*id].record.name) == project)
    });
    Some(ImageInfo {
        name: image.name.clone(),
        size_bytes: source.record.size_bytes,
        used_bytes: source.data_bytes,
        created_at_ms: image.created_at_ms,
        state,
        reason: (state != VolumeState::Healthy)
            .then(|| volumes::explain_volume_state(cluster, source)),
        clone_count: clones.count(),
        disk_count: BTreeSet::from_iter(members).len(),
        base_volumes: base_volumes.map(|volume| volume.record.name.clone()).collect(),
    })
}

/// Refuses `action` on a base volume, whose contents and settings never change. It continues "cannot".
pub fn require_user_volume(record: &VolumeRecord, action: &str) -> Result<(), ApiError> {
    if !record.is_base_volume() {
        return Ok(());
    }
    Err(ErrorCode::FailedPrecondition.with_message(format!(
        "cannot {action} volume {}, because it holds the read-only base of an image or of clones",
        record.name
    )))
}
