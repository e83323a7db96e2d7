//! The one count of a volume's copies, from which its state and every guard are decided.

use std::collections::BTreeSet;

use pipevol_protocol::{DiskId, ReplicaState, count_failure_domains};

use super::Manager;
use super::records::VolumeRecord;
use super::state::Volume;

impl Manager {
    /// The failure domains of the members that are not known to be lost.
    pub(super) fn count_copies(&self, record: &VolumeRecord) -> usize {
        self.count_member_domains(record, |disk| !self.disks[&disk].record.is_lost)
    }

    /// The failure domains of the members that are [confirmed](Self::is_confirmed_member).
    pub(super) fn count_confirmed_copies(&self, volume: &Volume) -> usize {
        self.count_member_domains(&volume.record, |disk| self.is_confirmed_member(volume, disk))
    }

    /// Whether writes wait for another member.
    pub(super) fn is_below_min_replicas(&self, record: &VolumeRecord) -> bool {
        self.count_copies(record) < record.min_replica_count.into()
    }

    /// The volumes that have a member on `disks`, and no confirmed member with a store elsewhere.
    pub(super) fn list_last_copies(&self, disks: &BTreeSet<DiskId>) -> Vec<&VolumeRecord> {
        let is_last_copy = |volume: &&Volume| {
            let VolumeRecord { id, membership, .. } = &volume.record;
            let (local, remote): (Vec<DiskId>, Vec<_>) =
                membership.healthy_set.iter().partition(|disk| disks.contains(disk));
            let has_data = |disk: &DiskId| {
                membership.watermarks.is_empty() || self.disks[disk].reports_store(*id)
            };
            local.iter().any(|disk| self.is_protected_disk(*disk))
                && !remote
                    .iter()
                    .any(|disk| self.is_confirmed_member(volume, *disk) && has_data(disk))
        };
        let placed = disks.iter().flat_map(|id| &self.disks[id].volumes);
        // `find_recovering_last_copy` judges the others by their newest known membership.
        let current = placed.filter(|id| !self.recovery.is_recovering(**id));
        let volumes = current.map(|id| &*self.volumes[id]).filter(is_last_copy);
        volumes.map(|volume| &volume.record).collect()
    }

    /// Whether a removal would give up the data on the disk. That includes a silent or faulty disk,
    /// unless another node waits to put it into service.
    pub(super) fn is_protected_disk(&self, id: DiskId) -> bool {
        let disk = &self.disks[&id];
        !disk.record.is_lost && self.find_duplicate_holder(disk).is_none()
    }

    /// Whether the member's node reports a working disk, and its controller has found no loss on it.
    fn is_confirmed_member(&self, volume: &Volume, disk: DiskId) -> bool {
        self.disks[&disk].is_usable()
            && self.get_replica_state(volume, disk) == ReplicaState::Healthy
    }

    fn count_member_domains(
        &self,
        record: &VolumeRecord,
        is_included: impl Fn(DiskId) -> bool,
    ) -> usize {
        let members = record.membership.healthy_set.iter().filter(|disk| is_included(**disk));
        count_failure_domains(
            members.map(|disk| self.placement.get_domains(*disk, record.failure_domain)),
        )
    }
}
