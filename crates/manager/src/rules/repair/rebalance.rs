//! Moves replicas from filling disks and the most loaded ones to the least loaded ones.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Instant;

use pipevol_protocol::{DiskId, VolumeId};

use super::rebuilds::has_exceeded_grace_period;
use super::replicas::place_replica;
use crate::rules::cluster::Cluster;
use crate::rules::nodes::Disk;
use crate::rules::placement::{self, ReplicaRequest, Urgency};
use crate::rules::volumes;

/// How many disks at each end of the load order one sweep considers.
const MAX_TARGET_DISKS: usize = 64;
const MAX_SOURCE_DISKS: usize = 16;
/// Disks whose loads differ by less than this part of the higher one are balanced.
const TOLERANCE_DIVISOR: u64 = 10;

/// Moves the largest replica that fits elsewhere off each disk that needs space.
pub fn relieve_filling_disks(cluster: &mut Cluster, now: Instant) {
    let sources = cluster
        .disks
        .values()
        .filter(|disk| cluster.term.get_policy().rebalancing && needs_space(cluster, disk));
    let sources = Vec::from_iter(sources.map(|disk| disk.record.id));
    if sources.is_empty() {
        return;
    }
    let mut targets = Vec::from_iter(cluster.placement.iter_disks().filter_map(|(id, _)| {
        Some((cluster.placement.get_disk(id).get_spare_bytes(Urgency::Optional)?, id))
    }));
    targets.sort_unstable_by_key(|target| Reverse(*target));
    targets.truncate(MAX_TARGET_DISKS);
    for source in sources {
        let volumes = cluster.disks[&source].volumes.iter();
        let mut volumes = Vec::from_iter(volumes.map(|id| (cluster.volumes[id].data_bytes, *id)));
        volumes.sort_unstable();
        let choice = volumes.into_iter().rev().find_map(|(data_bytes, id)| {
            let mut fitting = targets
                .iter()
                .take_while(|(spare_bytes, _)| (1..=*spare_bytes).contains(&data_bytes));
            Some((
                id,
                fitting.position(|(_, target)| can_move_replica(cluster, id, source, *target))?,
            ))
        });
        if let Some((id, target_index)) = choice {
            start_move(
                cluster,
                now,
                id,
                source,
                targets.remove(target_index).1,
                "to free space on",
            );
        }
    }
}

/// A move can free less than its size, as with a clone, so each must end before the next is chosen.
fn needs_space(cluster: &Cluster, disk: &Disk) -> bool {
    let is_leaving = |id: &VolumeId| {
        let mut replicas = cluster.volumes[id].record.replicas.iter();
        replicas.any(|replica| replica.disk == disk.record.id && replica.is_moving)
    };
    let candidate = cluster.placement.get_disk(disk.record.id);
    disk.is_usable()
        && candidate.available_bytes < candidate.limits.move_bytes
        && !disk.volumes.iter().any(is_leaving)
        && cluster.tombstones.count_undeleted_stores(disk) == 0
}

pub fn rebalance_replicas(cluster: &mut Cluster, now: Instant) {
    if !cluster.term.get_policy().rebalancing || is_repair_under_way(cluster) {
        return;
    }
    let mut rebuild_counts = BTreeMap::<String, usize>::new();
    for (_, disk) in cluster.repair.rebuilds.keys() {
        *rebuild_counts.entry(cluster.disks[disk].record.node.clone()).or_default() += 1;
    }
    // Half of the rebuild capacity stays free for failures.
    let limit = cluster.term.get_policy().max_rebuilds_per_node.div_ceil(2);
    let targets = cluster.placement.iter_disks().take(MAX_TARGET_DISKS).map(|(disk, _)| disk);
    for target in Vec::from_iter(targets) {
        let node = cluster.get_disk_node(target);
        if now - node.state_changed_at < cluster.term.get_replacement_grace() {
            continue;
        }
        let rebuild_count = rebuild_counts.entry(node.record.name.clone()).or_default();
        while *rebuild_count < limit
            && let Some((id, source)) = find_move(cluster, target)
        {
            *rebuild_count += 1;
            start_move(cluster, now, id, source, target, "to reduce the load of");
        }
    }
}

fn is_repair_under_way(cluster: &Cluster) -> bool {
    cluster.repair.rebuilds.keys().any(|(id, disk)| {
        let volume = &cluster.volumes[id];
        cluster.disks[disk].is_reachable()
            && volume.is_available()
            && !has_exceeded_grace_period(cluster, *id, *disk)
            && volumes::count_copies(&cluster.disks, &cluster.placement, &volume.record)
                < volume.record.replica_count.into()
    })
}

/// A move must leave the source at least as loaded as the target even if the volume is full,
/// so that no later move reverses it.
fn find_move(cluster: &Cluster, target: DiskId) -> Option<(VolumeId, DiskId)> {
    let target_disk = cluster.placement.get_disk(target);
    let target_load = target_disk.get_load();
    for (source, load) in cluster.placement.iter_disks().rev().take(MAX_SOURCE_DISKS) {
        let difference = load.saturating_sub(target_load);
        if difference <= load / TOLERANCE_DIVISOR {
            break;
        }
        let source_disk = cluster.placement.get_disk(source);
        let id = cluster.disks[&source].volumes.iter().find(|id| {
            let size_bytes = cluster.volumes[id].record.size_bytes;
            let max_shift = source_disk.get_max_replica_load(size_bytes)
                + target_disk.get_max_replica_load(size_bytes);
            max_shift <= difference && can_move_replica(cluster, **id, source, target)
        });
        if let Some(id) = id {
            return Some((*id, source));
        }
    }
    None
}

fn can_move_replica(cluster: &Cluster, id: VolumeId, source: DiskId, target: DiskId) -> bool {
    let volume = &cluster.volumes[&id];
    let record = &volume.record;
    let peers: Vec<DiskId> = record.iter_disks().filter(|disk| *disk != source).collect();
    let request = ReplicaRequest {
        record,
        peers: &peers,
        data_bytes: volume.data_bytes,
        urgency: Urgency::Optional,
    };
    record.replicas.len() == usize::from(record.replica_count)
        && cluster.placement.accepts_replica(request, target)
        && placement::find_store_conflict(cluster, record, target).is_none()
        && volumes::has_all_copies(cluster, volume)
}

fn start_move(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    source: DiskId,
    target: DiskId,
    purpose: &str,
) {
    cluster.write_queue.start_group();
    volumes::set_moving_replica(cluster, now, id, Some(source));
    let purpose = format!("{purpose} node {}", cluster.disks[&source].record.node);
    place_replica(cluster, now, id, target, &purpose);
}
