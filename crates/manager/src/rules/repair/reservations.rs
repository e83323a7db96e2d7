//! Reserves the space that unfinished rebuilds need. Reservations are derived from reports, and not
//! stored. See journal/capacity.md.

use std::collections::BTreeMap;

use pipevol_protocol::{DiskId, VolumeId};

use super::Repair;
use crate::rules::cluster::Cluster;
use crate::rules::images;
use crate::rules::nodes::Disks;
use crate::rules::placement::{self, SpaceLimits};
use crate::rules::term::Term;

/// Whether the disk of a new replica has filled, or its volume has grown, too far for the rebuild to finish.
pub fn lacks_rebuild_space(cluster: &Cluster, id: VolumeId, disk: DiskId) -> bool {
    cluster.disks[&disk].report.as_ref().is_some_and(|report| {
        let full_bytes = SpaceLimits::new(cluster.term.get_policy(), Some(report)).full_bytes;
        let used_bytes = match report.volumes.contains(&id) {
            true => cluster.repair.rebuilds.get(&(id, disk)).and_then(|rebuild| rebuild.used_bytes),
            false => Some(0),
        };
        let missing_bytes =
            used_bytes.map_or(0, |bytes| count_missing_bytes(cluster, id, disk, bytes));
        report.available_bytes.saturating_sub(full_bytes) < missing_bytes
    })
}

impl Repair {
    /// What the rebuild on `disk` had yet to copy at the latest sweep.
    pub(super) fn get_missing_bytes(&self, id: VolumeId, disk: DiskId) -> u64 {
        self.reservations.get(&disk).and_then(|bytes| bytes.get(&id)).copied().unwrap_or(0)
    }
}

/// What a rebuild on `disk` has yet to copy. A returning replica counts as complete until it reports its usage.
fn estimate_missing_bytes(cluster: &Cluster, id: VolumeId, disk: DiskId) -> u64 {
    let status = cluster.volumes[&id].get_replica_status(disk);
    match status.map_or(0, |status| status.statistics.used_bytes) {
        // A disk that is down reports no store, and has lost none by that.
        0 if cluster.disks[&disk].reports_store(id) || !cluster.disks[&disk].is_reachable() => {
            cluster.repair.get_missing_bytes(id, disk)
        }
        used_bytes => count_missing_bytes(cluster, id, disk, used_bytes),
    }
}

/// The same for a store that has `used_bytes`.
fn count_missing_bytes(cluster: &Cluster, id: VolumeId, disk: DiskId, used_bytes: u64) -> u64 {
    let volume = &cluster.volumes[&id];
    let added_bytes = images::estimate_added_bytes(cluster, volume, disk);
    volume.data_bytes.saturating_sub(used_bytes).min(added_bytes)
}

/// For a new replica, so that the following placements of the same pass see it.
pub(super) fn reserve_space(cluster: &mut Cluster, id: VolumeId, disk: DiskId) {
    let missing_bytes = count_missing_bytes(cluster, id, disk, 0);
    cluster.repair.reservations.entry(disk).or_default().insert(id, missing_bytes);
    if let Some(rebuild) = cluster.repair.rebuilds.get_mut(&(id, disk)) {
        rebuild.used_bytes = (!cluster.disks[&disk].reports_store(id)).then_some(0);
    }
    placement::rank_disk(cluster, disk);
}

pub fn update_reservations(cluster: &mut Cluster) {
    let mut reservations = BTreeMap::<DiskId, BTreeMap<VolumeId, u64>>::new();
    for ((id, disk), rebuild) in &mut cluster.repair.rebuilds {
        let status = cluster.volumes[id].get_replica_status(*disk);
        let used_bytes = status.map_or(0, |status| status.statistics.used_bytes);
        rebuild.used_bytes = rebuild.used_bytes.map(|bytes| bytes.max(used_bytes));
    }
    for (id, disk) in cluster.repair.rebuilds.keys() {
        let missing_bytes = estimate_missing_bytes(cluster, *id, *disk);
        reservations.entry(*disk).or_default().insert(*id, missing_bytes);
    }
    let previous = std::mem::replace(&mut cluster.repair.reservations, reservations);
    let has_changed = |id: &DiskId| previous.get(id) != cluster.repair.reservations.get(id);
    let changed_disks = Vec::from_iter(cluster.disks.keys().copied().filter(has_changed));
    changed_disks.into_iter().for_each(|id| placement::rank_disk(cluster, id));
}

pub(super) fn is_disk_full(term: &Term, disks: &Disks, disk: DiskId) -> bool {
    disks[&disk].report.as_ref().is_some_and(|report| {
        report.available_bytes < SpaceLimits::new(term.get_policy(), Some(report)).resume_bytes
    })
}
