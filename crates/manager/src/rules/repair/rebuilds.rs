//! Tracks each placed replica outside its volume's healthy set, and measures what it copies.

use std::collections::BTreeMap;
use std::time::Instant;

use pipevol_protocol::{DiskId, ReplicaState, VolumeId};

use super::Repair;
use super::budget::{Backlog, CopyPath, MAX_CHARGE_BYTES, compute_charge_bytes};
use super::grace_period::GraceTimer;
use crate::rules::cluster::Cluster;
use crate::rules::volumes::{Volume, Volumes};

/// The volume and the target.
pub(super) type RebuildKey = (VolumeId, DiskId);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Admission {
    Queued,
    Admitted,
    /// It runs, and must stop for a more urgent one.
    Paused,
}

pub(super) struct Rebuild {
    pub admission: Admission,
    /// When the rebuild was last queued, admitted or seen running.
    pub active_at: Instant,
    /// It was admitted, and then did not run in time.
    pub has_timed_out: bool,
    pub grace_timer: GraceTimer,
    /// The last reported usage of a new replica. Absent if its disk already had a store of the volume.
    pub used_bytes: Option<u64>,
    /// The controller's counter at the previous sweep.
    reported_copied_bytes: Option<u64>,
    /// The sum of that counter's increases.
    copied_bytes: u64,
}

impl Rebuild {
    /// Returns the bytes that were copied since the previous call.
    fn sample_copied_bytes(&mut self, reported_bytes: Option<u64>) -> u64 {
        let previous = std::mem::replace(&mut self.reported_copied_bytes, reported_bytes);
        let bytes = reported_bytes.zip(previous).map_or(0, |(new, old)| new.saturating_sub(old));
        self.copied_bytes = self.copied_bytes.saturating_add(bytes);
        bytes
    }
}

impl Volume {
    pub(super) fn is_rebuilding(&self, disk: DiskId) -> bool {
        self.get_replica_status(disk).is_some_and(|status| status.state == ReplicaState::Rebuilding)
    }
}

impl Repair {
    /// Makes `rebuilds` match the volume's record.
    pub fn track_rebuilds(&mut self, volumes: &Volumes, now: Instant, id: VolumeId) {
        let record = &volumes[&id].record;
        let needs_rebuild = |disk: DiskId| record.is_placed(disk) && !record.is_member(disk);
        let range = (id, DiskId(0))..=(id, DiskId(u128::MAX));
        let ended = self.rebuilds.extract_if(range, |(_, disk), _| !needs_rebuild(*disk));
        for (key @ (_, disk), rebuild) in ended {
            if record.is_member(disk) {
                self.joined_disks.insert(disk);
                self.stalled_move_counts.remove(&id);
            }
            self.ending_rebuilds
                .extend((rebuild.admission != Admission::Queued).then_some((key, 0)));
        }
        // A volume that lacks a copy keeps its stalled targets, and soon tries a further one.
        let lacks_copy = record.membership.healthy_set.len() < record.replica_count.into();
        let earlier_stall_count =
            self.stalled_move_counts.get(&id).copied().filter(|_| !lacks_copy).unwrap_or(0);
        for disk in record.iter_disks().filter(|disk| needs_rebuild(*disk)) {
            self.rebuilds.entry((id, disk)).or_insert(Rebuild {
                admission: Admission::Queued,
                active_at: now,
                has_timed_out: false,
                grace_timer: GraceTimer::new(earlier_stall_count),
                used_bytes: None,
                reported_copied_bytes: None,
                copied_bytes: 0,
            });
        }
    }

    pub fn is_rebuild_deferred(&self, id: VolumeId, disk: DiskId) -> bool {
        let rebuild = self.rebuilds.get(&(id, disk));
        rebuild.is_some_and(|rebuild| rebuild.admission != Admission::Admitted)
    }

    pub fn is_rebuild_paused(&self, id: VolumeId, disk: DiskId) -> bool {
        self.rebuilds.get(&(id, disk)).is_some_and(|rebuild| rebuild.admission == Admission::Paused)
    }

    /// Nothing shows what a returning replica lacks, so its charge grows with what it has copied.
    pub(super) fn get_rebuild_backlog(&self, key @ (id, disk): RebuildKey) -> Backlog {
        let missing_bytes = self.get_missing_bytes(id, disk);
        let copied_bytes = self.rebuilds.get(&key).map_or(0, |rebuild| rebuild.copied_bytes);
        let charge_bytes = compute_charge_bytes(missing_bytes.saturating_add(copied_bytes));
        Backlog { missing_bytes, charge_bytes }
    }
}

/// For each disk, the running rebuilds that read or write it.
fn count_running_rebuilds(cluster: &Cluster) -> BTreeMap<DiskId, u64> {
    let mut counts = BTreeMap::new();
    for (id, target) in cluster.repair.rebuilds.keys() {
        let volume = &cluster.volumes[id];
        let disks = volume.record.membership.healthy_set.iter().chain([target]);
        for disk in disks.filter(|_| volume.is_rebuilding(*target)) {
            *counts.entry(*disk).or_default() += 1;
        }
    }
    counts
}

/// Call this in each sweep, after the reservations are updated.
pub(super) fn measure_rebuilds(cluster: &mut Cluster) {
    cluster.repair.budgets.start_sweep();
    let running_counts = count_running_rebuilds(cluster);
    for key @ (id, disk) in Vec::from_iter(cluster.repair.rebuilds.keys().copied()) {
        let volume = &cluster.volumes[&id];
        let status = volume.get_replica_status(disk);
        let rebuild = cluster.repair.rebuilds.get_mut(&key).expect("a listed rebuild exists");
        let bytes =
            rebuild.sample_copied_bytes(status.map(|status| status.statistics.copied_bytes));
        // A controller of release 0.5.0 reports only the percentage.
        let progress_bytes = status.map_or(0, |status| {
            let percent = u64::from(status.rebuild_percent.unwrap_or(0));
            status.statistics.rebuild_progress_bytes.max(volume.record.size_bytes / 100 * percent)
        });
        let disks = volume.record.membership.healthy_set.iter().chain([&disk]);
        let sharing_count = disks.filter_map(|disk| running_counts.get(disk)).max();
        rebuild.grace_timer.record_progress(progress_bytes, bytes, *sharing_count.unwrap_or(&1));
        if cluster.disks[&disk].is_usable() {
            let (path, repair) = (CopyPath::new(cluster, id, disk), &mut cluster.repair);
            repair.budgets.record_copied_bytes(&path, bytes);
            repair.budgets.add_backlog(&path, repair.get_rebuild_backlog(key));
        }
    }
}

/// For a new replica, so that the following placements of the same pass see it.
pub(super) fn add_backlog(cluster: &mut Cluster, id: VolumeId, disk: DiskId) {
    let (path, repair) = (CopyPath::new(cluster, id, disk), &mut cluster.repair);
    repair.budgets.add_backlog(&path, repair.get_rebuild_backlog((id, disk)));
}

/// Whether the budgets of `disk` and of its host's link would admit another rebuild after those that are placed.
pub(super) fn has_spare_budget(cluster: &Cluster, disk: DiskId) -> bool {
    let budgets = &cluster.repair.budgets;
    CopyPath::for_target(cluster, disk).iter_resources().all(|resource| {
        budgets.get_backlog(resource).charge_bytes < budgets.get_budget_bytes(resource)
    })
}

/// What rebuilds have yet to move through `disk` and into its host, in units that delay another by seconds.
pub fn measure_target_backlog(cluster: &Cluster, disk: DiskId) -> u64 {
    let path = CopyPath::for_target(cluster, disk);
    let backlogs =
        path.iter_resources().map(|resource| cluster.repair.budgets.get_backlog(resource));
    backlogs.map(|backlog| backlog.missing_bytes / MAX_CHARGE_BYTES).sum()
}
