//! Moves each volume's placement towards its goal.
//!
//! Replacement, drain, rebalancing and a new replica count are one rule. Select the replicas to
//! *retain*: at most `replica_count`, in separate failure domains, members first. Place new ones
//! while too few are retained. Drop the others only once the volume is healthy without them.

use std::time::Instant;

use pipevol_api::{ApiError, EventKind};
use pipevol_protocol::{DiskId, ReplicaDirective, VolumeId};

use super::grace_period::has_exceeded_grace_period;
use super::rebuilds::add_backlog;
use super::reservations::reserve_space;
use crate::rules::cluster::Cluster;
use crate::rules::placement::{self, Urgency};
use crate::rules::records::{DeletionCause, NodeMode, ReplicaRecord, VolumeRecord};
use crate::rules::tombstones;
use crate::rules::volumes::{self, Volume};

/// Bounds the time for which one pass delays commits and heartbeats.
const MAX_REPAIRS_PER_PASS: usize = 256;

pub(super) fn drain_repair_queue(cluster: &mut Cluster, now: Instant) {
    for _ in 0..MAX_REPAIRS_PER_PASS {
        let Some((_, id)) = cluster.repair.repair_queue.pop_first() else { return };
        if cluster.volumes.contains_key(&id) {
            cluster.write_queue.start_group();
            repair_volume(cluster, now, id);
        }
    }
}

pub fn repair_volume(cluster: &mut Cluster, now: Instant, id: VolumeId) {
    if cluster.warm_up.is_active() {
        return cluster.repair.queue_repair(&cluster.volumes, id);
    } else if cluster.recovery.is_recovering(id) {
        return;
    }
    cluster.repair.needs_scheduling = true;
    cluster.repair.blocked_volumes.remove(&id);
    let mode = cluster.nodes[&cluster.volumes[&id].record.controller].record.mode;
    if matches!(mode, NodeMode::Draining | NodeMode::Removed) {
        volumes::relocate_detached_volume(cluster, now, id);
    }
    if cluster.volumes[&id].record.clone_source.is_some() {
        return;
    }
    let refusal = place_missing_replicas(cluster, now, id).err().map(|error| error.message);
    // Which replicas lack a replacement may have changed.
    let is_blocked = refusal.is_some() || cluster.repair.placement_refusals.contains_key(&id);
    set_placement_refusal(cluster, now, id, refusal);
    remove_surplus_replicas(cluster, now, id);
    let record = &cluster.volumes[&id].record;
    if is_blocked || record.replicas.len() > record.replica_count.into() {
        // The choice of the retiring replicas may have changed.
        volumes::notify_controller(cluster, id);
    }
}

pub fn select_retained_disks(cluster: &Cluster, record: &VolumeRecord) -> Vec<DiskId> {
    let is_viable = |replica: &&ReplicaRecord| {
        let disk = &cluster.disks[&replica.disk];
        !replica.is_moving
            && !disk.record.is_lost
            && !disk.record.is_draining()
            && disk.fault.is_none()
            && cluster.get_disk_node(replica.disk).record.mode != NodeMode::Draining
            && !needs_replacement(cluster, record.id, replica.disk)
    };
    let mut candidates: Vec<DiskId> =
        record.replicas.iter().filter(is_viable).map(|replica| replica.disk).collect();
    // The sort is stable, so a returning replica precedes its replacement, which has more to copy.
    candidates.sort_by_key(|disk| (!record.is_member(*disk), !cluster.disks[disk].is_reachable()));
    let mut retained = Vec::new();
    for disk in candidates {
        if retained.len() < record.replica_count.into()
            && !cluster.placement.shares_domain(record.failure_domain, &retained, disk)
        {
            retained.push(disk);
        }
    }
    retained
}

fn needs_replacement(cluster: &Cluster, id: VolumeId, disk: DiskId) -> bool {
    has_exceeded_grace_period(cluster, id, disk) || cluster.slowness.is_disk_replaced(disk)
}

/// Whether the replica has exceeded its grace period, and no disk can replace it.
pub fn lacks_replacement(cluster: &Cluster, id: VolumeId, disk: DiskId) -> bool {
    cluster.repair.placement_refusals.contains_key(&id) && needs_replacement(cluster, id, disk)
}

pub fn get_directive(cluster: &Cluster, record: &VolumeRecord, disk: DiskId) -> ReplicaDirective {
    let is_lost = cluster.disks[&disk].record.is_lost;
    if list_surplus_replicas(cluster, record).contains(&disk) {
        if is_lost { ReplicaDirective::Replaced } else { ReplicaDirective::Retiring }
    } else if is_lost {
        ReplicaDirective::Lost
    } else if cluster.repair.is_rebuild_deferred(record.id, disk) {
        ReplicaDirective::RebuildDeferred
    } else if record.is_member(disk) && is_retiring(cluster, record, disk) {
        ReplicaDirective::Retiring
    } else {
        ReplicaDirective::Active
    }
}

fn is_retiring(cluster: &Cluster, record: &VolumeRecord, member: DiskId) -> bool {
    if record.membership.healthy_set.len() <= record.replica_count.into() {
        return false;
    }
    let retained = select_retained_disks(cluster, record);
    let others = retained.iter().filter(|disk| **disk != member && record.is_member(**disk));
    others.count() == usize::from(record.replica_count)
}

fn place_missing_replicas(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
) -> Result<(), ApiError> {
    let record = &cluster.volumes[&id].record;
    let is_degraded =
        volumes::count_confirmed_copies(&cluster.disks, &cluster.placement, &cluster.volumes[&id])
            < record.replica_count.into();
    let urgency = if is_degraded { Urgency::Repair } else { Urgency::Requested };
    let mut retained = select_retained_disks(cluster, record);
    while retained.len() < cluster.volumes[&id].record.replica_count.into() {
        let disk =
            placement::choose_disk(cluster, &cluster.volumes[&id].record, &retained, urgency)?;
        place_replica(cluster, now, id, disk, "to reach its replica count");
        retained.push(disk);
    }
    Ok(())
}

pub fn place_replica(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    disk: DiskId,
    purpose: &str,
) {
    cluster.tombstones.remove_tombstone(
        &mut cluster.nodes,
        &cluster.disks,
        &mut cluster.write_queue,
        disk,
        id,
    );
    volumes::add_replica(cluster, now, id, disk);
    reserve_space(cluster, id, disk);
    add_backlog(cluster, id, disk);
    let node = cluster.disks[&disk].record.node.clone();
    let name = &cluster.volumes[&id].record.name;
    let message = format!("placed a replica of volume {name} on node {node} {purpose}");
    cluster.record_event(now, EventKind::ReplicaPlaced, Some(id), Some(&node), message);
}

fn set_placement_refusal(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    refusal: Option<String>,
) {
    let was_refused = cluster.repair.placement_refusals.remove(&id).is_some();
    let Some(message) = refusal else { return };
    if cluster.volumes[&id].record.has_moving_replica() {
        volumes::set_moving_replica(cluster, now, id, None);
        return cluster.repair.queue_repair(&cluster.volumes, id);
    }
    cluster.repair.placement_refusals.insert(id, message.clone());
    cluster.repair.block_volume(id);
    if !was_refused {
        cluster.record_event(now, EventKind::PlacementRefused, Some(id), None, message);
    }
}

/// Even a stale replica may have the only intact copy of a block, until the controller has checked
/// the members. One on a lost disk is dropped without a permit, so it is judged if it returns.
fn remove_surplus_replicas(cluster: &mut Cluster, now: Instant, id: VolumeId) {
    for disk in list_removable_replicas(cluster, &cluster.volumes[&id]) {
        if cluster.volumes[&id].record.is_replica_moving(disk) {
            cluster.repair.move_backoff.forget_volume(id);
        }
        volumes::remove_replica(cluster, now, id, disk);
        tombstones::create_tombstone(cluster, now, disk, id, DeletionCause::Surplus);
        tombstones::permit_deletion(cluster, now, disk, id);
        let node = cluster.disks[&disk].record.node.clone();
        let name = &cluster.volumes[&id].record.name;
        let message = format!("volume {name} no longer needs its replica on node {node}");
        cluster.record_event(now, EventKind::ReplicaRemoved, Some(id), Some(&node), message);
    }
}

pub fn list_removable_replicas(cluster: &Cluster, volume: &Volume) -> Vec<DiskId> {
    let mut disks = list_surplus_replicas(cluster, &volume.record);
    disks.retain(|disk| {
        // The store on an unusable disk gets no permit, and is placed again if that disk returns.
        let is_checked = volume.get_replica_status(*disk).is_some_and(|status| {
            status.is_erasable || (status.is_removable && !cluster.disks[disk].is_usable())
        });
        let is_absent = !cluster.disks[disk].is_usable()
            && volume
                .record
                .membership
                .find_unreached_member(*disk)
                .is_some_and(|member| member.lost_write_count == 0);
        volume.is_serving_from_record()
            && (is_checked || is_absent || cluster.disks[disk].record.is_lost)
    });
    disks
}

/// A degraded volume keeps its stale replicas, which may still return or be salvaged. If its
/// replacements fail too, it drops the newest of them, which have the least data.
pub(super) fn list_surplus_replicas(cluster: &Cluster, record: &VolumeRecord) -> Vec<DiskId> {
    let replica_count = usize::from(record.replica_count);
    let is_degraded =
        volumes::count_copies(&cluster.disks, &cluster.placement, record) < replica_count;
    let max_placed_count = if is_degraded { 2 * replica_count } else { replica_count };
    if record.replicas.len() <= max_placed_count || cluster.warm_up.is_active() {
        return Vec::new();
    }
    let retained = select_retained_disks(cluster, record);
    // A copy that crawls is better than none, so it continues until a replacement is placed. Placement
    // gives a degraded volume a slow disk if it has no other, and would do so again after each removal.
    let is_needed = |disk: DiskId| {
        retained.len() < replica_count
            && match is_degraded {
                true => cluster.slowness.is_disk_replaced(disk) && cluster.disks[&disk].is_usable(),
                false => cluster.volumes[&record.id].is_rebuilding(disk),
            }
    };
    let candidates = (record.iter_disks().rev())
        .filter(|disk| !record.is_member(*disk) && !retained.contains(disk) && !is_needed(*disk));
    candidates.take(record.replicas.len() - max_placed_count).collect()
}
