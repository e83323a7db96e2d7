//! Moves replicas from filling disks and the most loaded ones to the least loaded ones.
//!
//! A move adds all of a volume's data to a target without its base, but frees on its source only what no other
//! volume shares.
//! See journal/rebalancing.md.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use pipevol_protocol::{DiskId, VolumeId};

use super::grace_period::has_exceeded_grace_period;
use super::rebuilds::has_spare_budget;
use super::replicas::place_replica;
use crate::rules::cluster::Cluster;
use crate::rules::images;
use crate::rules::nodes::Disk;
use crate::rules::placement::{self, Load, ReplicaRequest, Urgency};
use crate::rules::volumes::{self, Volume};

/// How many disks at each end of the load order one sweep considers.
const MAX_TARGET_DISKS: usize = 64;
const MAX_SOURCE_DISKS: usize = 16;
/// Disks whose loads differ by less than this part of the higher one are balanced.
const TOLERANCE_DIVISOR: u64 = 10;
/// The part of the added bytes that a move must free, if it only evens out loads.
const MIN_BALANCING_FREED_PERCENT: u64 = 90;
/// The same for a move off a filling disk.
const MIN_RELIEVING_FREED_PERCENT: u64 = 10;

/// What the move of one replica does to the space of its source and its target.
#[derive(Clone, Copy)]
struct MoveCost {
    id: VolumeId,
    size_bytes: u64,
    added_bytes: u64,
    freed_bytes: u64,
}

impl MoveCost {
    fn new(volume: &Volume, source: DiskId) -> Self {
        let statistics =
            volume.get_replica_status(source).map(|status| status.statistics).unwrap_or_default();
        Self {
            id: volume.record.id,
            size_bytes: volume.record.size_bytes,
            added_bytes: volume.data_bytes,
            freed_bytes: statistics.used_bytes.saturating_sub(statistics.shared_bytes),
        }
    }

    fn frees_at_least(&self, percent: u64) -> bool {
        self.freed_bytes >= self.added_bytes / 100 * percent
    }
}

fn iter_move_costs(cluster: &Cluster, source: DiskId) -> impl Iterator<Item = MoveCost> {
    cluster.disks[&source].volumes.iter().map(move |id| MoveCost::new(&cluster.volumes[id], source))
}

/// Moves the replica that frees most, and fits elsewhere, off each disk that needs space.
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
        let mut costs = Vec::from_iter(iter_move_costs(cluster, source));
        costs.retain(|cost| cost.frees_at_least(MIN_RELIEVING_FREED_PERCENT));
        costs.sort_unstable_by_key(|cost| Reverse((cost.freed_bytes, cost.id)));
        let choice = costs.into_iter().find_map(|MoveCost { id, added_bytes, .. }| {
            let mut fitting = targets
                .iter()
                .take_while(|(spare_bytes, _)| (1..=*spare_bytes).contains(&added_bytes));
            Some((
                id,
                fitting.position(|(_, target)| {
                    can_move_replica(cluster, id, source, *target, Urgency::Optional)
                })?,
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

/// Each move must end before the next is chosen, because only the disk's report shows what it has freed.
fn needs_space(cluster: &Cluster, disk: &Disk) -> bool {
    let is_leaving = |id: &VolumeId| cluster.volumes[id].record.is_replica_moving(disk.record.id);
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
    // A repair can exceed a budget but not this limit, so half of it stays free.
    let limit = cluster.term.get_policy().max_rebuilds_per_node.unwrap_or(usize::MAX).div_ceil(2);
    let targets = cluster.placement.iter_disks().take(MAX_TARGET_DISKS).map(|(disk, _)| disk);
    let mut targets = VecDeque::from_iter(targets.filter(|disk| {
        now - cluster.get_disk_node(*disk).state_changed_at >= cluster.term.get_replacement_grace()
    }));
    // The targets take turns, because the first would otherwise get all of the best moves.
    while let Some(target) = targets.pop_front() {
        let rebuild_count =
            rebuild_counts.entry(cluster.disks[&target].record.node.clone()).or_default();
        if *rebuild_count < limit
            && has_spare_budget(cluster, target)
            && let Some((id, source)) = find_move(cluster, target)
        {
            *rebuild_count += 1;
            start_move(cluster, now, id, source, target, "to reduce the load of");
            targets.push_back(target);
        }
    }
}

/// Only a new replica counts. In a large cluster, some replica is always catching up after an eviction.
fn is_repair_under_way(cluster: &Cluster) -> bool {
    cluster.repair.rebuilds.iter().any(|((id, disk), rebuild)| {
        let volume = &cluster.volumes[id];
        rebuild.used_bytes.is_some()
            && cluster.disks[disk].is_reachable()
            && volume.is_available()
            && !has_exceeded_grace_period(cluster, *id, *disk)
            && volumes::count_copies(&cluster.disks, &cluster.placement, &volume.record)
                < volume.record.replica_count.into()
    })
}

/// A move must leave the source at least as loaded as the target, so that no later move reverses it.
fn find_move(cluster: &Cluster, target: DiskId) -> Option<(VolumeId, DiskId)> {
    let target_disk = cluster.placement.get_disk(target);
    let target_load = target_disk.get_load(0);
    let is_imbalanced = |load: &Load| {
        load.get_total().saturating_sub(target_load.get_total())
            > load.get_total() / TOLERANCE_DIVISOR
    };
    let sources = cluster.placement.iter_disks().rev().take(MAX_SOURCE_DISKS).map(|(id, _)| id);
    let mut sources = Vec::from_iter(
        sources.take_while(|id| is_imbalanced(&cluster.placement.get_disk(*id).get_load(0))).map(
            |id| (id, cluster.placement.get_disk(id).get_load(sum_leaving_bytes(cluster, id))),
        ),
    );
    sources.sort_by_key(|(_, load)| Reverse(load.get_total()));
    sources.into_iter().filter(|(_, load)| is_imbalanced(load)).find_map(|(source, load)| {
        let source_disk = cluster.placement.get_disk(source);
        // Spreading decides where a base belongs.
        let costs = iter_move_costs(cluster, source)
            .filter(|cost| !cluster.volumes[&cost.id].record.is_base_volume())
            .map(|cost| MoveCost {
                added_bytes: images::estimate_added_bytes(
                    cluster,
                    &cluster.volumes[&cost.id],
                    target,
                ),
                ..cost
            })
            .filter(|cost| cost.frees_at_least(MIN_BALANCING_FREED_PERCENT));
        let mut shifts = Vec::from_iter(costs.map(|cost| {
            let shift = source_disk.get_replica_load(cost.size_bytes, cost.freed_bytes)
                + target_disk.get_replica_load(cost.size_bytes, cost.added_bytes);
            (cost.id, shift)
        }));
        shifts.retain(|(_, shift)| shift.get_total() <= load.get_total() - target_load.get_total());
        // The move that evens out the data best. Equal loads alone allow very different amounts of it.
        shifts.sort_by_key(|(_, shift)| (target_load.data + shift.data).abs_diff(load.data));
        let mut ids = shifts.into_iter().map(|(id, _)| id);
        Some((
            ids.find(|id| can_move_replica(cluster, *id, source, target, Urgency::Optional))?,
            source,
        ))
    })
}

/// The space that the disk's unfinished moves and deletions will free.
fn sum_leaving_bytes(cluster: &Cluster, disk: DiskId) -> u64 {
    let moving = cluster.disks[&disk].volumes.iter().copied();
    let moving = moving.filter(|id| cluster.volumes[id].record.is_replica_moving(disk));
    let removed = cluster.disks[&disk]
        .iter_unplaced_stores()
        .filter(|id| cluster.tombstones.contains_key(&(disk, *id)));
    let volumes = moving.chain(removed).filter_map(|id| cluster.volumes.get(&id));
    volumes
        .map(|volume| images::estimate_seeded_bytes(cluster, volume))
        .fold(0, u64::saturating_add)
}

pub fn can_move_replica(
    cluster: &Cluster,
    id: VolumeId,
    source: DiskId,
    target: DiskId,
    urgency: Urgency,
) -> bool {
    let volume = &cluster.volumes[&id];
    let record = &volume.record;
    let peers: Vec<DiskId> = record.iter_disks().filter(|disk| *disk != source).collect();
    let request = ReplicaRequest {
        record,
        peers: &peers,
        data_bytes: images::estimate_added_bytes(cluster, volume, target),
        urgency,
    };
    record.replicas.len() == usize::from(record.replica_count)
        && !cluster.repair.move_backoff.is_delayed(cluster.term.get_sweep_time(), id)
        && !cluster.slowness.is_disk_slow(target)
        && cluster.placement.accepts_replica(request, target)
        && placement::find_store_conflict(cluster, record, target).is_none()
        && volumes::has_all_copies(cluster, volume)
}

pub fn start_move(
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
