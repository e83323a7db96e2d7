//! Times the grace period of each replica outside its volume's healthy set.

use std::time::Duration;

use pipevol_protocol::{DiskId, VolumeId};

use super::rebuilds::Admission;
use super::reservations::{is_disk_full, lacks_rebuild_space};
use crate::rules::cluster::Cluster;
use crate::rules::term::SWEEP_INTERVAL;
use crate::rules::volumes;

/// While writes wait for another member, a reachable replica has this long to start its rebuild.
const URGENT_GRACE_PERIOD: Duration = Duration::from_secs(2);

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
        let is_stalled = rebuild.admission == Admission::Admitted
            && cluster.term.get_sweep_time() - rebuild.active_at >= SWEEP_INTERVAL
            && !volume.is_rebuilding(disk);
        (is_stalled
            || !cluster.disks[&disk].is_reachable()
            || lacks_rebuild_space(cluster, id, disk))
            && volume.is_available()
            && !has_exceeded_grace_period(cluster, id, disk)
    });
    for key @ (id, disk) in Vec::from_iter(failing.map(|(key, _)| *key)) {
        // A full disk does not recover by waiting, and the volume's writes may be failing.
        let skipped_duration = (lacks_rebuild_space(cluster, id, disk)
            || is_disk_full(&cluster.term, &cluster.disks, disk))
        .then(|| cluster.term.get_replacement_grace());
        cluster.repair.rebuilds.get_mut(&key).expect("a failing rebuild exists").failed_duration +=
            SWEEP_INTERVAL + skipped_duration.unwrap_or_default();
        if has_exceeded_grace_period(cluster, id, disk) {
            cluster.repair.queue_repair(&cluster.volumes, id);
        }
    }
}
