//! Follows each tombstone until its store is deleted, and places a store again if its permit has ended.

use std::time::Instant;

use pipevol_protocol::{DiskId, VolumeId};

use super::replicas::place_replica;
use crate::rules::cluster::Cluster;
use crate::rules::{nodes, tombstones, volumes};

pub fn sweep_tombstones(cluster: &mut Cluster, now: Instant) {
    for (disk, volume) in Vec::from_iter(cluster.tombstones.keys().copied()) {
        cluster.write_queue.start_group();
        let is_deleted = tombstones::is_store_deleted(cluster, disk, volume);
        let has_expired =
            cluster.tombstones.update_age(&cluster.term, now, disk, volume, is_deleted);
        if is_deleted || has_expired || cluster.disks[&disk].record.is_lost {
            volumes::forget_former_disk(cluster, disk, volume);
        }
        if has_expired {
            cluster.tombstones.remove_tombstone(
                &mut cluster.nodes,
                &cluster.disks,
                &mut cluster.write_queue,
                disk,
                volume,
            );
        } else {
            tombstones::order_deletion_if_safe(cluster, disk, volume);
            retry_deletion(cluster, now, disk, volume);
        }
        if cluster.disks[&disk].is_reachable() && cluster.repair.blocked_volumes.remove(&volume) {
            cluster.repair.queue_repair(&cluster.volumes, volume);
        }
    }
    nodes::forget_unused_disks(cluster);
}

/// Repeats the order for the store of a live volume, or asks the controller for a new permit.
fn retry_deletion(cluster: &mut Cluster, now: Instant, disk: DiskId, id: VolumeId) {
    if !cluster.disks[&disk].is_usable() || !tombstones::is_store_deletable(cluster, disk, id) {
        return;
    }
    if cluster.tombstones.has_permit(disk, id) {
        if cluster.tombstones.poll_order_repeat(now, disk, id) {
            cluster.nodes.notify_node(&cluster.disks[&disk].record.node);
        }
    } else if let Some(volume) = cluster.volumes.get(&id)
        && !cluster.warm_up.is_active()
        && tombstones::is_settled(cluster, volume)
        && volume.get_replica_status(disk).is_none()
        && !tombstones::is_reuse_blocked(cluster, &volume.record, disk)
    {
        tracing::debug!("store without a permit is placed again before its deletion");
        place_replica(
            cluster,
            now,
            id,
            disk,
            "to check the others before its old store is deleted",
        );
        cluster.repair.queue_repair(&cluster.volumes, id);
    }
}
