//! Admits rebuilds under per-node limits, and times the grace period of stale replicas.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use pipevol_protocol::{DiskId, ReplicaState, VolumeId};

use super::state::{Disk, Volume};
use super::{Manager, SWEEP_INTERVAL};

/// An admitted rebuild that does not run for this long yields to the waiting ones.
const START_TIMEOUT: Duration = Duration::from_secs(5);
/// While writes wait for another member, a reachable replica has this long to start its rebuild.
const URGENT_GRACE_PERIOD: Duration = Duration::from_secs(2);

/// A placed replica outside the healthy set.
pub(super) struct Rebuild {
    is_admitted: bool,
    /// When the rebuild was last queued, admitted or seen running.
    active_at: Instant,
    /// It has been admitted before, and did not finish.
    was_admitted: bool,
    /// The total time for which the replica itself prevented its rebuild.
    failed_duration: Duration,
    /// The last reported usage of a new replica. Absent if its disk already had a store of the volume.
    pub copied_bytes: Option<u64>,
}

/// For each node, the number of admitted rebuilds that write to it and that may read from it.
#[derive(Default)]
struct RebuildLoad<'a> {
    target_counts: BTreeMap<&'a str, usize>,
    source_counts: BTreeMap<&'a str, usize>,
}

impl<'a> RebuildLoad<'a> {
    fn has_capacity(&self, target: &str, sources: &[&str], limit: usize) -> bool {
        self.target_counts.get(target).is_none_or(|count| *count < limit)
            && sources
                .iter()
                .all(|node| self.source_counts.get(node).is_none_or(|count| *count < limit))
    }

    fn add_rebuild(&mut self, target: &'a str, sources: &[&'a str]) {
        *self.target_counts.entry(target).or_default() += 1;
        sources.iter().for_each(|node| *self.source_counts.entry(node).or_default() += 1);
    }
}

impl Volume {
    fn is_rebuilding(&self, disk: DiskId) -> bool {
        self.get_replica_status(disk).is_some_and(|status| status.state == ReplicaState::Rebuilding)
    }
}

impl Manager {
    /// Makes `rebuilds` match the volume's record.
    pub(super) fn track_rebuilds(&mut self, now: Instant, id: VolumeId) {
        let record = &self.volumes[&id].record;
        let needs_rebuild = |disk: DiskId| record.is_placed(disk) && !record.is_member(disk);
        let range = (id, DiskId(0))..=(id, DiskId(u128::MAX));
        let ended = self.rebuilds.extract_if(range, |(_, disk), _| !needs_rebuild(*disk));
        let admitted = ended.filter(|(_, rebuild)| rebuild.is_admitted);
        self.ending_rebuilds.extend(admitted.map(|(key, _)| (key, 0)));
        for disk in record.iter_disks().filter(|disk| needs_rebuild(*disk)) {
            self.rebuilds.entry((id, disk)).or_insert(Rebuild {
                is_admitted: false,
                active_at: now,
                was_admitted: false,
                failed_duration: Duration::ZERO,
                copied_bytes: None,
            });
        }
    }

    pub(super) fn is_rebuild_deferred(&self, id: VolumeId, disk: DiskId) -> bool {
        self.rebuilds.get(&(id, disk)).is_some_and(|rebuild| !rebuild.is_admitted)
    }

    pub(super) fn has_exceeded_grace_period(&self, id: VolumeId, disk: DiskId) -> bool {
        let rebuild = self.rebuilds.get(&(id, disk));
        rebuild.is_some_and(|rebuild| rebuild.failed_duration > self.select_grace_period(id, disk))
    }

    /// An unreachable replica has none while writes wait for another member. A volume waits for the whole
    /// of a node's maintenance if two copies remain, and otherwise not at all.
    fn select_grace_period(&self, id: VolumeId, disk: DiskId) -> Duration {
        let record = &self.volumes[&id].record;
        let is_reachable = self.disks[&disk].is_reachable();
        match self.get_disk_node(disk).record.is_in_maintenance() {
            _ if is_reachable && self.is_below_min_replicas(record) => {
                self.get_replacement_grace().min(URGENT_GRACE_PERIOD)
            }
            _ if is_reachable => self.get_replacement_grace(),
            _ if self.is_below_min_replicas(record) => Duration::ZERO,
            true if self.count_copies(record) >= 2 => Duration::MAX,
            true => Duration::ZERO,
            false => self.get_replacement_grace(),
        }
    }

    pub(super) fn restart_grace_period(&mut self, id: VolumeId, disk: DiskId) {
        if let Some(rebuild) = self.rebuilds.get_mut(&(id, disk)) {
            (rebuild.failed_duration, rebuild.was_admitted) = (Duration::ZERO, false);
        }
    }

    /// Time counts only while the volume is available, because a replacement needs a source. An
    /// outage of the whole cluster, or of the manager's own network, therefore replaces nothing.
    pub(super) fn age_rebuilds(&mut self) {
        let failing = self.rebuilds.iter().filter(|&(&(id, disk), rebuild)| {
            let volume = &self.volumes[&id];
            let is_stalled = rebuild.is_admitted
                && self.swept_at - rebuild.active_at >= SWEEP_INTERVAL
                && !volume.is_rebuilding(disk);
            (is_stalled || !self.disks[&disk].is_reachable() || self.lacks_rebuild_space(id, disk))
                && volume.is_available()
                && !self.has_exceeded_grace_period(id, disk)
        });
        for key @ (id, disk) in Vec::from_iter(failing.map(|(key, _)| *key)) {
            // A full disk does not recover by waiting, and the volume's writes may be failing.
            let skipped_duration = (self.lacks_rebuild_space(id, disk) || self.is_disk_full(disk))
                .then(|| self.get_replacement_grace());
            self.rebuilds.get_mut(&key).expect("a failing rebuild exists").failed_duration +=
                SWEEP_INTERVAL + skipped_duration.unwrap_or_default();
            if self.has_exceeded_grace_period(id, disk) {
                self.queue_repair(id);
            }
        }
    }

    pub(super) fn admit_rebuilds(&mut self, now: Instant) {
        let mut ending = std::mem::take(&mut self.ending_rebuilds);
        ending.retain(|&(id, disk), counter| {
            self.can_rebuild(id, disk) && {
                let volume = &self.volumes[&id];
                volume.is_rebuilding(disk)
                    || !self.nodes[&volume.record.controller].has_applied(*counter)
            }
        });
        self.ending_rebuilds = ending;

        let mut selected = self.select_rebuilds(now);
        while self.withdraw_admissions(&selected) {
            selected = self.select_rebuilds(now);
        }
        for (key, active_at) in selected {
            self.ending_rebuilds.remove(&key);
            let rebuild = self.rebuilds.get_mut(&key).expect("a selected rebuild exists");
            (rebuild.active_at, rebuild.was_admitted) = (active_at, true);
            if !std::mem::replace(&mut rebuild.is_admitted, true) {
                self.clear_queued_flag(key.0, key.1);
                self.notify_controller(key.0);
            }
        }
    }

    /// The members receive this record ahead of the rebuild's first read.
    fn clear_queued_flag(&mut self, id: VolumeId, disk: DiskId) {
        if self.volumes[&id].record.is_replica_queued(disk) {
            self.write_queue.start_group();
            self.update_volume(id, |record| {
                let replicas = record.replicas.iter_mut().filter(|replica| replica.disk == disk);
                replicas.for_each(|replica| replica.is_queued = false);
            });
        }
    }

    /// Returns whether any admitted rebuild was not in `selected`.
    fn withdraw_admissions(&mut self, selected: &BTreeMap<(VolumeId, DiskId), Instant>) -> bool {
        let mut withdrawn = Vec::new();
        for (key, rebuild) in &mut self.rebuilds {
            if !selected.contains_key(key) && std::mem::take(&mut rebuild.is_admitted) {
                withdrawn.push(*key);
            }
        }
        for &(id, disk) in &withdrawn {
            self.notify_controller(id);
            if self.can_rebuild(id, disk) {
                self.ending_rebuilds.insert((id, disk), self.volumes[&id].assignments_counter);
            }
        }
        !withdrawn.is_empty()
    }

    fn can_rebuild(&self, id: VolumeId, disk: DiskId) -> bool {
        self.disks.get(&disk).is_some_and(Disk::is_usable)
            && self.volumes.get(&id).is_some_and(|volume| {
                volume.is_available() && !self.list_surplus_replicas(&volume.record).contains(&disk)
            })
            && !self.recovery.is_recovering(id)
            && !self.lacks_rebuild_space(id, disk)
    }

    /// The rebuilds that may run, each with its new `active_at`. Those that are under way
    /// continue, and the remaining capacity goes to the volumes with the fewest copies.
    fn select_rebuilds(&self, now: Instant) -> BTreeMap<(VolumeId, DiskId), Instant> {
        let mut candidates = Vec::new();
        for (&(id, disk), rebuild) in &self.rebuilds {
            let volume = &self.volumes[&id];
            let is_running = volume.is_rebuilding(disk);
            let is_ending = !is_running && self.ending_rebuilds.contains_key(&(id, disk));
            if is_ending || !self.can_rebuild(id, disk) {
                continue;
            }
            let active_at = if is_running { now } else { rebuild.active_at };
            let is_starting = rebuild.is_admitted && now - active_at < START_TIMEOUT;
            let is_waiting = !is_running && !is_starting;
            let priority = (rebuild.was_admitted, self.count_copies(&volume.record));
            candidates.push((is_waiting, priority, active_at, id, disk));
        }
        candidates.sort_unstable();

        let limit = self.options.policy.max_rebuilds_per_node;
        let get_node_name = |disk: &DiskId| self.disks[disk].record.node.as_str();
        let list_sources = |id: &VolumeId| -> Vec<&str> {
            self.volumes[id].record.membership.healthy_set.iter().map(get_node_name).collect()
        };
        let mut load = RebuildLoad::default();
        for (id, disk) in self.ending_rebuilds.keys() {
            load.add_rebuild(get_node_name(disk), &list_sources(id));
        }
        let mut selected = BTreeMap::new();
        for (is_waiting, _, active_at, id, disk) in candidates {
            let (target, sources) = (get_node_name(&disk), list_sources(&id));
            if !is_waiting || load.has_capacity(target, &sources, limit) {
                load.add_rebuild(target, &sources);
                selected.insert((id, disk), if is_waiting { now } else { active_at });
            }
        }
        selected
    }
}
