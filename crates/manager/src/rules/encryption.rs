//! Gives encrypted volumes their keys, and wraps those again with a new master key. See journal/encryption.md.

use std::time::Instant;

use pipevol_api::{ApiError, ErrorCode, KeyRotation, MasterKeys, NodeRole, WrappedKey};
use pipevol_protocol::{DataKey, Encryption, FeatureLevel, VolumeId};

use super::cluster::Cluster;
use super::feature_gate::require_feature_level;
use super::records::{NodeRecord, VolumeRecord};
use super::volumes;

fn get_master_keys(cluster: &Cluster) -> &MasterKeys {
    &cluster.term.get_options().master_keys
}

fn create_no_master_key_error() -> ApiError {
    ErrorCode::FailedPrecondition.with_message("encryption needs a master key; add `master_keys` to the [credentials] of every manager's config, as docs/encryption.md describes")
}

fn wrap_key(cluster: &Cluster, key: &DataKey) -> Result<WrappedKey, ApiError> {
    get_master_keys(cluster).wrap_key(key).ok_or_else(create_no_master_key_error)
}

fn iter_standbys(cluster: &Cluster) -> impl Iterator<Item = &NodeRecord> {
    cluster.nodes.values().map(|node| &node.record).filter(|node| {
        node.role == NodeRole::Manager
            && !node.is_removed()
            && node.name != cluster.term.get_options().name
    })
}

/// After a rotation the operator removes all but the first key, so no manager may still wrap with another.
fn require_same_first_key(cluster: &Cluster) -> Result<(), ApiError> {
    let id = get_master_keys(cluster).iter_ids().next().ok_or_else(create_no_master_key_error)?;
    match iter_standbys(cluster).find(|node| node.registration.master_key_ids.first() != Some(&id)) {
        Some(node) => Err(ErrorCode::FailedPrecondition.with_message(format!(
            "manager {} and the leader {} differ in the first of their `master_keys`; put the new key first in every manager's config, and restart each manager",
            node.name,
            cluster.term.get_options().name
        ))),
        None => Ok(()),
    }
}

/// Any manager may be the next leader, so all of them must be able to unwrap a key.
fn require_shared_master_key(cluster: &Cluster, wrapped: &WrappedKey) -> Result<(), ApiError> {
    let mut managers = iter_standbys(cluster);
    match managers.find(|node| !node.registration.master_key_ids.contains(&wrapped.master_key_id)) {
        Some(node) => Err(ErrorCode::FailedPrecondition.with_message(format!(
            "manager {} lacks the first of the leader's `master_keys`; add it to that config and restart the manager, or remove the manager",
            node.name
        ))),
        None => Ok(()),
    }
}

/// The key of a new volume that has no source, if it is to be encrypted.
pub fn create_key(
    cluster: &Cluster,
    id: VolumeId,
    name: &str,
    is_requested: bool,
) -> Result<Option<WrappedKey>, ApiError> {
    if !is_requested && !cluster.projects.requires_encryption(name) {
        return Ok(None);
    }
    require_feature_level(cluster, FeatureLevel::V6, "create an encrypted volume")?;
    let wrapped = wrap_key(cluster, &get_master_keys(cluster).generate_key(id))?;
    require_shared_master_key(cluster, &wrapped)?;
    Ok(Some(wrapped))
}

/// A clone shares its source's blocks, and so its key.
pub fn validate_clone(
    cluster: &Cluster,
    source: &VolumeRecord,
    name: &str,
    is_requested: bool,
) -> Result<(), ApiError> {
    if source.wrapped_key.is_none() && (is_requested || cluster.projects.requires_encryption(name))
    {
        return Err(ErrorCode::FailedPrecondition.with_message(format!(
            "volume {name} must be encrypted, but it would share the blocks of a source that is not; start from an encrypted image or snapshot, or copy the data"
        )));
    }
    Ok(())
}

pub fn unwrap_key(cluster: &Cluster, record: &VolumeRecord) -> Option<Encryption> {
    let key = get_master_keys(cluster).unwrap_key(record.wrapped_key.as_ref()?);
    Some(key.map_or(Encryption::Locked, Encryption::Key))
}

/// Present if this manager cannot give the volume's key to a controller.
pub fn describe_missing_key(cluster: &Cluster, record: &VolumeRecord) -> Option<String> {
    let id = record.wrapped_key.as_ref()?.master_key_id;
    get_master_keys(cluster).iter_ids().all(|known| known != id).then(|| {
        format!(
            "it is encrypted, and manager {} lacks its master key {id}; add that key to `master_keys`, and restart the manager",
            cluster.term.get_options().name
        )
    })
}

pub fn require_key(cluster: &Cluster, record: &VolumeRecord) -> Result<(), ApiError> {
    describe_missing_key(cluster, record).map_or(Ok(()), |reason| {
        Err(ErrorCode::FailedPrecondition
            .with_message(format!("volume {} cannot be used: {reason}", record.name)))
    })
}

pub fn rotate_keys(cluster: &mut Cluster) -> Result<(), ApiError> {
    if cluster.recovery.count_volumes() > 0 || !cluster.are_records_checked() {
        let code = if cluster.are_records_checked() {
            ErrorCode::FailedPrecondition
        } else {
            ErrorCode::Pending
        };
        return Err(code.with_message(
            "the metadata may lack encrypted volumes; see `pipevol metadata recover`",
        ));
    }
    let mut changes = Vec::new();
    for record in cluster.volumes.values().map(|volume| &volume.record) {
        require_key(cluster, record)?;
        if let Some(Encryption::Key(key)) = unwrap_key(cluster, record) {
            let wrapped = wrap_key(cluster, &key)?;
            changes.extend(
                (record.wrapped_key.as_ref() != Some(&wrapped)).then_some((record.id, wrapped)),
            );
        }
    }
    changes.first().map_or(Ok(()), |(_, wrapped)| require_shared_master_key(cluster, wrapped))?;
    require_same_first_key(cluster)?;
    for (id, wrapped) in changes {
        volumes::replace_wrapped_key(cluster, id, wrapped);
        cluster.write_queue.start_group();
    }
    Ok(())
}

/// Whether a recovery from the volume's reachable members would find its latest wrapped key.
fn is_rotation_stored(cluster: &Cluster, record: &VolumeRecord) -> bool {
    let has_key = |disk| {
        cluster.recovery.find_stored_version(cluster, record.id, disk) >= record.rotation_version
    };
    let mut members = record.membership.healthy_set.iter().copied();
    // The stores of an unfinished clone get their first record later.
    record.rotation_version.is_none()
        || record.clone_source.is_some()
        || (members.clone().any(has_key)
            && members.all(|disk| has_key(disk) || !cluster.disks[&disk].is_reachable()))
}

/// Waits for the stores, because the operator may discard the earlier master keys after a success.
pub fn get_rotation_outcome(cluster: &Cluster, now: Instant) -> Result<KeyRotation, ApiError> {
    if let Some(volume) =
        cluster.volumes.values().find(|volume| !is_rotation_stored(cluster, &volume.record))
    {
        let message = format!(
            "the replicas of volume {} still have its key under an earlier master key, so keep all `master_keys` until `pipevol key rotate` succeeds",
            volume.record.name
        );
        return Err(match volumes::require_available(cluster, now, volume) {
            Ok(()) => ErrorCode::Pending.with_message(message),
            Err(error) => error.code.with_message(format!("{message}; {}", error.message)),
        });
    }
    let mut ids = get_master_keys(cluster).iter_ids();
    let master_key_id = ids.next().ok_or_else(create_no_master_key_error)?.to_string();
    let records = cluster.volumes.values().map(|volume| &volume.record);
    let volume_count =
        records.filter(|record| record.wrapped_key.is_some() && !record.is_base_volume()).count();
    Ok(KeyRotation { master_key_id, volume_count, unused_key_count: ids.count() })
}
