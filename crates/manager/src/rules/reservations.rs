//! Reserves the space that unfinished rebuilds need. Reservations are derived from reports, and not
//! stored. See journal/capacity.md.

use std::collections::BTreeMap;

use pipevol_protocol::{DiskId, ReplicaState, VolumeId};

use super::Manager;
use super::placement::SpaceLimits;
use super::state::{Disk, Volume};

impl Volume {
    /// Keeps the previous value while no member reports its usage.
    pub fn update_data_bytes(&mut self) {
        let replicas = self.get_status().into_iter().flat_map(|status| &status.replicas);
        let members = replicas.filter(|replica| replica.state == ReplicaState::Healthy);
        let used_bytes =
            members.map(|replica| replica.statistics.used_bytes).filter(|bytes| *bytes > 0).min();
        // A store's usage includes borrowed space, which a copy does not need.
        let max_bytes =
            self.record.size_bytes.saturating_mul(self.record.snapshots.len() as u64 + 1);
        self.data_bytes = used_bytes.map_or(self.data_bytes, |bytes| bytes.min(max_bytes));
    }

    /// What a rebuild on `disk` has yet to copy. A returning replica counts as complete until it reports its usage.
    fn estimate_missing_bytes(&self, disk: &Disk) -> u64 {
        let (id, status) = (self.record.id, self.get_replica_status(disk.record.id));
        match status.map_or(0, |status| status.statistics.used_bytes) {
            0 if disk.reports_store(id) => disk.reservations.get(&id).copied().unwrap_or(0),
            used_bytes => self.data_bytes.saturating_sub(used_bytes),
        }
    }
}

impl Disk {
    pub fn get_reserved_bytes(&self) -> u64 {
        self.reservations.values().copied().fold(0, u64::saturating_add)
    }
}

impl Manager {
    /// For a new replica, so that the following placements of the same pass see it.
    pub(super) fn reserve_space(&mut self, id: VolumeId, disk: DiskId) {
        let data_bytes = self.volumes[&id].data_bytes;
        self.get_disk_mut(disk).reservations.insert(id, data_bytes);
        if let Some(rebuild) = self.rebuilds.get_mut(&(id, disk)) {
            rebuild.copied_bytes = (!self.disks[&disk].reports_store(id)).then_some(0);
        }
        self.rank_disk(disk);
    }

    pub(super) fn update_reservations(&mut self) {
        let mut reservations = BTreeMap::<DiskId, BTreeMap<VolumeId, u64>>::new();
        for ((id, disk), rebuild) in &mut self.rebuilds {
            let status = self.volumes[id].get_replica_status(*disk);
            let used_bytes = status.map_or(0, |status| status.statistics.used_bytes);
            rebuild.copied_bytes = rebuild.copied_bytes.map(|bytes| bytes.max(used_bytes));
            let missing_bytes = self.volumes[id].estimate_missing_bytes(&self.disks[disk]);
            reservations.entry(*disk).or_default().insert(*id, missing_bytes);
        }
        let mut changed_disks = Vec::new();
        for (id, disk) in &mut self.disks {
            let previous = std::mem::replace(
                &mut disk.reservations,
                reservations.remove(id).unwrap_or_default(),
            );
            changed_disks.extend((previous != disk.reservations).then_some(*id));
        }
        changed_disks.into_iter().for_each(|id| self.rank_disk(id));
    }

    pub(super) fn is_disk_full(&self, disk: DiskId) -> bool {
        self.disks[&disk].report.as_ref().is_some_and(|report| {
            report.available_bytes
                < SpaceLimits::new(&self.options.policy, Some(report)).resume_bytes
        })
    }

    /// Whether the disk of a new replica has filled, or its volume has grown, too far for the rebuild to finish.
    pub(super) fn lacks_rebuild_space(&self, id: VolumeId, disk: DiskId) -> bool {
        self.disks[&disk].report.as_ref().is_some_and(|report| {
            let full_bytes = SpaceLimits::new(&self.options.policy, Some(report)).full_bytes;
            let copied_bytes = match report.volumes.contains(&id) {
                true => self.rebuilds.get(&(id, disk)).and_then(|rebuild| rebuild.copied_bytes),
                false => Some(0),
            };
            let data_bytes = self.volumes[&id].data_bytes;
            let missing_bytes = copied_bytes.map_or(0, |bytes| data_bytes.saturating_sub(bytes));
            report.available_bytes.saturating_sub(full_bytes) < missing_bytes
        })
    }
}
