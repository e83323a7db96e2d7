//! The changes that repair may make to the placement in a volume's record.

use std::time::Instant;

use pipevol_protocol::{DiskId, VolumeId};

use super::{notify_controller, reconfigure_volume, update_volume};
use crate::rules::cluster::Cluster;

pub fn add_replica(cluster: &mut Cluster, now: Instant, id: VolumeId, disk: DiskId) {
    let is_queued = !cluster.disks[&disk].reports_store(id);
    reconfigure_volume(cluster, now, id, |record| {
        record.replicas.push(record.build_replica(disk, is_queued));
    });
}

pub fn remove_replica(cluster: &mut Cluster, now: Instant, id: VolumeId, disk: DiskId) {
    let keeps_store = !cluster.disks[&disk].record.is_lost;
    reconfigure_volume(cluster, now, id, |record| {
        record.replicas.retain(|replica| replica.disk != disk);
        record.former_disks.extend(keeps_store.then_some(disk));
    });
}

/// Marks the replica on `source` as the only one that is moving. `None` cancels the move.
pub fn set_moving_replica(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    source: Option<DiskId>,
) {
    reconfigure_volume(cluster, now, id, |record| {
        for replica in &mut record.replicas {
            replica.is_moving = Some(replica.disk) == source;
        }
    });
}

/// The members receive this record ahead of the rebuild's first read.
pub fn clear_queued_flag(cluster: &mut Cluster, id: VolumeId, disk: DiskId) {
    if cluster.volumes[&id].record.is_replica_queued(disk) {
        cluster.write_queue.start_group();
        update_volume(cluster, id, |record| {
            let replicas = record.replicas.iter_mut().filter(|replica| replica.disk == disk);
            replicas.for_each(|replica| replica.is_queued = false);
        });
    }
}

/// See [`crate::rules::records::VolumeRecord::former_disks`].
pub fn forget_former_disk(cluster: &mut Cluster, disk: DiskId, id: VolumeId) {
    if cluster.volumes.get(&id).is_some_and(|volume| volume.record.former_disks.contains(&disk))
        && !cluster.warm_up.is_active()
        && !cluster.is_record_suspect(id)
    {
        update_volume(cluster, id, |record| _ = record.former_disks.remove(&disk));
        notify_controller(cluster, id);
    }
}
