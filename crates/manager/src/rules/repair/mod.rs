//! Keeps each volume at its replica count: placement of replacements, rebuild admission, rebalancing
//! and the deletion of surplus stores.
//!
//! [`Repair`] stores nothing. Each term derives it from the volumes' records and the nodes' reports.

mod admission;
mod budget;
mod deletions;
mod grace_period;
mod move_backoff;
mod rebalance;
mod rebuilds;
mod replicas;
mod reservations;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use pipevol_protocol::{DiskId, VolumeId};

use self::admission::admit_rebuilds;
use self::budget::Budgets;
pub use self::deletions::sweep_tombstones;
use self::grace_period::age_rebuilds;
use self::move_backoff::MoveBackoff;
pub use self::rebalance::{
    can_move_replica, rebalance_replicas, relieve_filling_disks, start_move,
};
pub use self::rebuilds::measure_target_backlog;
use self::rebuilds::{Rebuild, RebuildKey, measure_rebuilds};
use self::replicas::drain_repair_queue;
pub use self::replicas::{
    get_directive, lacks_replacement, list_removable_replicas, place_replica, repair_volume,
    select_retained_disks,
};
pub use self::reservations::{lacks_rebuild_space, update_reservations};
use super::cluster::Cluster;
use super::records::VolumeRecord;
use super::volumes::Volumes;

/// A refused placement is repeated this often, because a disk can gain capacity without any event.
const PLACEMENT_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// Changes within an interval share one pass of repair and rebuild admission. A pass visits every
/// waiting rebuild, so the interval grows with their count.
const MIN_SCHEDULING_INTERVAL: Duration = Duration::from_millis(5);
const MAX_SCHEDULING_INTERVAL: Duration = Duration::from_millis(50);
const SCHEDULING_INTERVAL_PER_REBUILD: Duration = Duration::from_micros(10);

pub struct Repair {
    /// The volumes whose placement must be checked again, by the size of their healthy set.
    repair_queue: BTreeSet<(usize, VolumeId)>,
    /// The volumes that wait for a disk or a controller node to become eligible.
    blocked_volumes: BTreeSet<VolumeId>,
    /// Why a replica that a volume needs cannot be placed.
    placement_refusals: BTreeMap<VolumeId, String>,
    /// One for each placed replica outside its volume's healthy set.
    rebuilds: BTreeMap<RebuildKey, Rebuild>,
    /// Rebuilds that have lost their admission. Each counts toward the budgets until its controller
    /// has applied this assignments counter and reports that it is not running.
    ending_rebuilds: BTreeMap<RebuildKey, u64>,
    /// For each disk, the bytes that each unfinished rebuild has yet to copy to it.
    reservations: BTreeMap<DiskId, BTreeMap<VolumeId, u64>>,
    budgets: Budgets,
    move_backoff: MoveBackoff,
    /// How many targets in a row have stalled while their volume had all its copies.
    stalled_move_counts: BTreeMap<VolumeId, u32>,
    /// The disks on which a rebuild has joined since the last sweep.
    joined_disks: BTreeSet<DiskId>,
    needs_scheduling: bool,
    scheduled_at: Instant,
    placement_retried_at: Instant,
}

impl Repair {
    pub fn new(now: Instant) -> Self {
        Self {
            repair_queue: BTreeSet::new(),
            blocked_volumes: BTreeSet::new(),
            placement_refusals: BTreeMap::new(),
            rebuilds: BTreeMap::new(),
            ending_rebuilds: BTreeMap::new(),
            reservations: BTreeMap::new(),
            budgets: Budgets::default(),
            move_backoff: MoveBackoff::default(),
            stalled_move_counts: BTreeMap::new(),
            joined_disks: BTreeSet::new(),
            needs_scheduling: false,
            scheduled_at: now,
            placement_retried_at: now,
        }
    }

    /// When [`run_scheduling_pass`] is due, if anything has changed.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let interval = if !self.repair_queue.is_empty() {
            MAX_SCHEDULING_INTERVAL
        } else if self.needs_scheduling {
            (SCHEDULING_INTERVAL_PER_REBUILD * self.rebuilds.len() as u32)
                .clamp(MIN_SCHEDULING_INTERVAL, MAX_SCHEDULING_INTERVAL)
        } else {
            return None;
        };
        Some(self.scheduled_at + interval)
    }

    pub fn request_scheduling(&mut self) {
        self.needs_scheduling = true;
    }

    /// The report may show that a rebuild without an admission has ended.
    pub fn handle_controller_report(&mut self) {
        self.needs_scheduling |= !self.ending_rebuilds.is_empty();
    }

    /// Makes the volume wait for a disk or a controller node to become eligible.
    pub fn block_volume(&mut self, id: VolumeId) {
        self.blocked_volumes.insert(id);
    }

    pub fn get_placement_refusal(&self, id: VolumeId) -> Option<String> {
        self.placement_refusals.get(&id).cloned()
    }

    pub fn get_reserved_bytes(&self, disk: DiskId) -> u64 {
        let reservations = self.reservations.get(&disk).into_iter().flat_map(BTreeMap::values);
        reservations.copied().fold(0, u64::saturating_add)
    }

    pub fn forget_volume(&mut self, record: &VolumeRecord) {
        self.blocked_volumes.remove(&record.id);
        self.placement_refusals.remove(&record.id);
        self.move_backoff.forget_volume(record.id);
        self.stalled_move_counts.remove(&record.id);
        for disk in record.iter_disks() {
            self.rebuilds.remove(&(record.id, disk));
        }
    }

    pub fn queue_repair(&mut self, volumes: &Volumes, id: VolumeId) {
        self.repair_queue.insert((volumes[&id].record.membership.healthy_set.len(), id));
    }

    pub fn retry_blocked_volumes(&mut self, volumes: &Volumes) {
        std::mem::take(&mut self.blocked_volumes)
            .into_iter()
            .for_each(|id| self.queue_repair(volumes, id));
    }
}

/// Call this in each sweep, before anything else uses the reservations.
pub fn check_progress(cluster: &mut Cluster, now: Instant) {
    if now - cluster.repair.placement_retried_at >= PLACEMENT_RETRY_INTERVAL {
        cluster.repair.placement_retried_at = now;
        cluster.repair.retry_blocked_volumes(&cluster.volumes);
    }
    if !cluster.warm_up.is_active() {
        update_reservations(cluster);
        measure_rebuilds(cluster);
        age_rebuilds(cluster);
    }
}

pub fn run_scheduling_pass(cluster: &mut Cluster, now: Instant) {
    if !cluster.warm_up.is_active() {
        drain_repair_queue(cluster, now);
        admit_rebuilds(cluster, now);
    }
    (cluster.repair.scheduled_at, cluster.repair.needs_scheduling) = (now, false);
}
