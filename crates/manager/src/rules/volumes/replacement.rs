//! The changes that a recovery may make to the records that it replaces or contradicts.

use std::time::Instant;

use pipevol_api::EventKind;
use pipevol_protocol::VolumeId;

use super::snapshots::complete_clone;
use super::{reconfigure_volume, remove_volume};
use crate::rules::cluster::Cluster;
use crate::rules::records::VolumeRecord;
use crate::rules::recovery::Renaming;

pub fn rename_volume(cluster: &mut Cluster, now: Instant, id: VolumeId, renaming: &Renaming) {
    let new_name = &renaming.new_name;
    let Some(volume) =
        cluster.volumes.by_id.get_mut(&id).filter(|volume| volume.record.name != *new_name)
    else {
        return;
    };
    let name = volume.record.name.clone();
    if cluster.recovery.is_recovering(id) {
        // A higher description version would hide the newer descriptions in its stores.
        renaming.apply_to(&mut volume.record);
        cluster.write_queue.put_record(&volume.record);
    } else {
        reconfigure_volume(cluster, now, id, |record| renaming.apply_to(record));
    }
    cluster.volumes.volume_ids.remove(&name);
    cluster.volumes.volume_ids.insert(new_name.clone(), id);
    let message = format!("volume {name} is now {new_name}, because another volume had its name");
    cluster.record_event(now, EventKind::RecoveryCompleted, Some(id), None, message);
}

/// The unfinished clones that `successor` lacks were completed under the lost metadata. They get
/// the old record's epoch, which precedes all of their own, so that their stores can correct them.
pub fn discard_old_record(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    successor: Option<&VolumeRecord>,
) {
    let Some(record) = cluster.volumes.get(&id).map(|volume| volume.record.clone()) else {
        return;
    };
    for clone in record.iter_pending_clones() {
        // One without a record may have been in use since, so its stores get no tombstone.
        if cluster.volumes.contains_key(&clone)
            && successor
                .is_none_or(|successor| successor.iter_pending_clones().all(|other| other != clone))
        {
            complete_clone(cluster, now, id, clone, record.membership.get_served_stamp().epoch);
        }
    }
    if let Some(source) = record.clone_source {
        reconfigure_volume(cluster, now, source, |source| {
            source.intents.retain(|intent| intent.action.get_clone() != Some(id));
        });
    }
    remove_volume(cluster, id);
}
