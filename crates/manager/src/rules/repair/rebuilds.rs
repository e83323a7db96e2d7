//! Admits rebuilds under per-node limits, and times the grace period of stale replicas.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use pipevol_protocol::{DiskId, ReplicaState, VolumeId};

use super::Repair;
use super::replicas::list_surplus_replicas;
use super::reservations::is_disk_full;
use crate::rules::cluster::Cluster;
use crate::rules::nodes::Disk;
use crate::rules::term::SWEEP_INTERVAL;
use crate::rules::volumes::{self, Volume, Volumes};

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

impl Repair {
    /// Makes `rebuilds` match the volume's record.
    pub fn track_rebuilds(&mut self, volumes: &Volumes, now: Instant, id: VolumeId) {
        let record = &volumes[&id].record;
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

    pub fn is_rebuild_deferred(&self, id: VolumeId, disk: DiskId) -> bool {
        self.rebuilds.get(&(id, disk)).is_some_and(|rebuild| !rebuild.is_admitted)
    }

    pub fn restart_grace_period(&mut self, id: VolumeId, disk: DiskId) {
        if let Some(rebuild) = self.rebuilds.get_mut(&(id, disk)) {
            (rebuild.failed_duration, rebuild.was_admitted) = (Duration::ZERO, false);
        }
    }
}

pub(super) fn has_exceeded_grace_period(cluster: &Cluster, id: VolumeId, disk: DiskId) -> bool {
    let rebuild = cluster.repair.rebuilds.get(&(id, disk));
    rebuild.is_some_and(|rebuild| rebuild.failed_duration > select_grace_period(cluster, id, disk))
}

/// An unreachable replica has none while writes wait for another member. A volume waits for the whole
/// of a node's maintenance if two copies remain, and otherwise not at all.
fn select_grace_period(cluster: &Cluster, id: VolumeId, disk: DiskId) -> Duration {
    let record = &cluster.volumes[&id].record;
    let is_reachable = cluster.disks[&disk].is_reachable();
    match cluster.get_disk_node(disk).record.is_in_maintenance() {
        _ if is_reachable
            && volumes::is_below_min_replicas(&cluster.disks, &cluster.placement, record) =>
        {
            cluster.term.get_replacement_grace().min(URGENT_GRACE_PERIOD)
        }
        _ if is_reachable => cluster.term.get_replacement_grace(),
        _ if volumes::is_below_min_replicas(&cluster.disks, &cluster.placement, record) => {
            Duration::ZERO
        }
        true if volumes::count_copies(&cluster.disks, &cluster.placement, record) >= 2 => {
            Duration::MAX
        }
        true => Duration::ZERO,
        false => cluster.term.get_replacement_grace(),
    }
}

/// Time counts only while the volume is available, because a replacement needs a source. An
/// outage of the whole cluster, or of the manager's own network, therefore replaces nothing.
pub(super) fn age_rebuilds(cluster: &mut Cluster) {
    let failing = cluster.repair.rebuilds.iter().filter(|&(&(id, disk), rebuild)| {
        let volume = &cluster.volumes[&id];
        let is_stalled = rebuild.is_admitted
            && cluster.term.get_sweep_time() - rebuild.active_at >= SWEEP_INTERVAL
            && !volume.is_rebuilding(disk);
        (is_stalled
            || !cluster.disks[&disk].is_reachable()
            || cluster.repair.lacks_rebuild_space(
                &cluster.term,
                &cluster.disks,
                &cluster.volumes,
                id,
                disk,
            ))
            && volume.is_available()
            && !has_exceeded_grace_period(cluster, id, disk)
    });
    for key @ (id, disk) in Vec::from_iter(failing.map(|(key, _)| *key)) {
        // A full disk does not recover by waiting, and the volume's writes may be failing.
        let skipped_duration = (cluster.repair.lacks_rebuild_space(
            &cluster.term,
            &cluster.disks,
            &cluster.volumes,
            id,
            disk,
        ) || is_disk_full(&cluster.term, &cluster.disks, disk))
        .then(|| cluster.term.get_replacement_grace());
        cluster.repair.rebuilds.get_mut(&key).expect("a failing rebuild exists").failed_duration +=
            SWEEP_INTERVAL + skipped_duration.unwrap_or_default();
        if has_exceeded_grace_period(cluster, id, disk) {
            cluster.repair.queue_repair(&cluster.volumes, id);
        }
    }
}

pub(super) fn admit_rebuilds(cluster: &mut Cluster, now: Instant) {
    let mut ending = std::mem::take(&mut cluster.repair.ending_rebuilds);
    ending.retain(|&(id, disk), counter| {
        can_rebuild(cluster, id, disk) && {
            let volume = &cluster.volumes[&id];
            volume.is_rebuilding(disk)
                || !cluster.nodes[&volume.record.controller].has_applied(*counter)
        }
    });
    cluster.repair.ending_rebuilds = ending;

    let mut selected = select_rebuilds(cluster, now);
    while withdraw_admissions(cluster, &selected) {
        selected = select_rebuilds(cluster, now);
    }
    for (key, active_at) in selected {
        cluster.repair.ending_rebuilds.remove(&key);
        let rebuild = cluster.repair.rebuilds.get_mut(&key).expect("a selected rebuild exists");
        (rebuild.active_at, rebuild.was_admitted) = (active_at, true);
        if !std::mem::replace(&mut rebuild.is_admitted, true) {
            volumes::clear_queued_flag(cluster, key.0, key.1);
            volumes::notify_controller(cluster, key.0);
        }
    }
}

/// Returns whether any admitted rebuild was not in `selected`.
fn withdraw_admissions(
    cluster: &mut Cluster,
    selected: &BTreeMap<(VolumeId, DiskId), Instant>,
) -> bool {
    let mut withdrawn = Vec::new();
    for (key, rebuild) in &mut cluster.repair.rebuilds {
        if !selected.contains_key(key) && std::mem::take(&mut rebuild.is_admitted) {
            withdrawn.push(*key);
        }
    }
    for &(id, disk) in &withdrawn {
        volumes::notify_controller(cluster, id);
        if can_rebuild(cluster, id, disk) {
            cluster
                .repair
                .ending_rebuilds
                .insert((id, disk), cluster.volumes[&id].assignments_counter);
        }
    }
    !withdrawn.is_empty()
}

fn can_rebuild(cluster: &Cluster, id: VolumeId, disk: DiskId) -> bool {
    cluster.disks.get(&disk).is_some_and(Disk::is_usable)
        && cluster.volumes.get(&id).is_some_and(|volume| {
            volume.is_available() && !list_surplus_replicas(cluster, &volume.record).contains(&disk)
        })
        && !cluster.recovery.is_recovering(id)
        && !cluster.repair.lacks_rebuild_space(
            &cluster.term,
            &cluster.disks,
            &cluster.volumes,
            id,
            disk,
        )
}

/// The rebuilds that may run, each with its new `active_at`. Those that are under way
/// continue, and the remaining capacity goes to the volumes with the fewest copies.
fn select_rebuilds(cluster: &Cluster, now: Instant) -> BTreeMap<(VolumeId, DiskId), Instant> {
    let mut candidates = Vec::new();
    for (&(id, disk), rebuild) in &cluster.repair.rebuilds {
        let volume = &cluster.volumes[&id];
        let is_running = volume.is_rebuilding(disk);
        let is_ending = !is_running && cluster.repair.ending_rebuilds.contains_key(&(id, disk));
        if is_ending || !can_rebuild(cluster, id, disk) {
            continue;
        }
        let active_at = if is_running { now } else { rebuild.active_at };
        let is_starting = rebuild.is_admitted && now - active_at < START_TIMEOUT;
        let is_waiting = !is_running && !is_starting;
        let priority = (
            rebuild.was_admitted,
            volumes::count_copies(&cluster.disks, &cluster.placement, &volume.record),
        );
        candidates.push((is_waiting, priority, active_at, id, disk));
    }
    candidates.sort_unstable();

    let limit = cluster.term.get_policy().max_rebuilds_per_node;
    let get_node_name = |disk: &DiskId| cluster.disks[disk].record.node.as_str();
    let list_sources = |id: &VolumeId| -> Vec<&str> {
        cluster.volumes[id].record.membership.healthy_set.iter().map(get_node_name).collect()
    };
    let mut load = RebuildLoad::default();
    for (id, disk) in cluster.repair.ending_rebuilds.keys() {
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
