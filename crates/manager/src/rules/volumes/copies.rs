//! The one count of a volume's copies, from which its state and every guard are decided.

use std::collections::BTreeSet;

use pipevol_protocol::{DiskId, ReplicaState, count_failure_domains};

use super::states::get_replica_state;
use super::volume::Volume;
use crate::rules::cluster::Cluster;
use crate::rules::nodes::{Disks, Nodes};
use crate::rules::placement::Placement;
use crate::rules::records::VolumeRecord;

/// The failure domains of the members that are not known to be lost.
pub fn count_copies(disks: &Disks, placement: &Placement, record: &VolumeRecord) -> usize {
    count_member_domains(placement, record, |disk| !disks[&disk].record.is_lost)
}

/// The failure domains of the members that are [confirmed](is_confirmed_member).
pub fn count_confirmed_copies(disks: &Disks, placement: &Placement, volume: &Volume) -> usize {
    count_confirmed_copies_without(disks, placement, volume, &BTreeSet::new())
}

pub fn count_confirmed_copies_without(
    disks: &Disks,
    placement: &Placement,
    volume: &Volume,
    excluded: &BTreeSet<DiskId>,
) -> usize {
    let is_included = |disk| !excluded.contains(&disk) && is_confirmed_member(disks, volume, disk);
    count_member_domains(placement, &volume.record, is_included)
}

/// Whether writes wait for another member.
pub fn is_below_min_replicas(disks: &Disks, placement: &Placement, record: &VolumeRecord) -> bool {
    count_copies(disks, placement, record) < record.min_replica_count.into()
}

/// The volumes that have a member on `disks`, and no confirmed member with a store elsewhere.
pub fn list_last_copies<'a>(
    cluster: &'a Cluster,
    disks: &BTreeSet<DiskId>,
) -> Vec<&'a VolumeRecord> {
    let is_last_copy = |volume: &&Volume| {
        let VolumeRecord { id, membership, .. } = &volume.record;
        let (local, remote): (Vec<DiskId>, Vec<_>) =
            membership.healthy_set.iter().partition(|disk| disks.contains(disk));
        let has_data = |disk: &DiskId| {
            membership.watermarks.is_empty() || cluster.disks[disk].reports_store(*id)
        };
        local.iter().any(|disk| is_protected_disk(&cluster.nodes, &cluster.disks, *disk))
            && !remote
                .iter()
                .any(|disk| is_confirmed_member(&cluster.disks, volume, *disk) && has_data(disk))
    };
    let placed = disks.iter().flat_map(|id| &cluster.disks[id].volumes);
    // `find_recovering_last_copy` judges the others by their newest known membership.
    let current = placed.filter(|id| !cluster.recovery.is_recovering(**id));
    let volumes = current.map(|id| &*cluster.volumes[id]).filter(is_last_copy);
    volumes.map(|volume| &volume.record).collect()
}

/// Whether a removal would give up the data on the disk. That includes a silent or faulty disk,
/// unless another node waits to put it into service.
pub fn is_protected_disk(nodes: &Nodes, disks: &Disks, id: DiskId) -> bool {
    let disk = &disks[&id];
    !disk.record.is_lost && nodes.find_duplicate_holder(disk).is_none()
}

/// Whether the member's node reports a working disk, and its controller has found no loss on it.
fn is_confirmed_member(disks: &Disks, volume: &Volume, disk: DiskId) -> bool {
    disks[&disk].is_usable() && get_replica_state(disks, volume, disk) == ReplicaState::Healthy
}

fn count_member_domains(
    placement: &Placement,
    record: &VolumeRecord,
    is_included: impl Fn(DiskId) -> bool,
) -> usize {
    let members = record.membership.healthy_set.iter().filter(|disk| is_included(**disk));
    count_failure_domains(members.map(|disk| placement.get_domains(*disk, record.failure_domain)))
}
