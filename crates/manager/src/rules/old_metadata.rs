//! While a volume's record is marked as old, a store that it does not list may have the latest
//! writes. Only then may the controller use one, because any replica node can report any store.

use std::time::Instant;

use pipevol_protocol::{DiskId, MAX_REPLICA_COUNT, VolumeId};

use super::Manager;
use super::records::VolumeRecord;

impl Manager {
    pub(super) fn can_adopt_store(&self, record: &VolumeRecord, disk: DiskId) -> bool {
        record.membership.is_restored
            && !record.is_placed(disk)
            && self.disks.get(&disk).is_some_and(|disk| disk.reports_store(record.id))
    }

    /// Absent if the record is current, and until the running nodes have reported their stores.
    pub(super) fn list_adoptable_stores(&self, record: &VolumeRecord) -> Option<Vec<DiskId>> {
        let disks = self.disks.keys().copied().filter(|disk| self.can_adopt_store(record, *disk));
        (record.membership.is_restored && !self.is_warming_up(self.swept_at))
            .then(|| disks.collect())
    }

    /// Places the unplaced `members`. The recorded replica count may be old too, so none is retired.
    pub(super) fn adopt_stores(&mut self, now: Instant, id: VolumeId, members: &[DiskId]) {
        let count = members.len().min(MAX_REPLICA_COUNT.into()) as u8;
        for &disk in members {
            if !self.volumes[&id].record.is_placed(disk) {
                self.update_volume(id, |record| {
                    record.replica_count = record.replica_count.max(count)
                });
                self.place_replica(now, id, disk, "because its data is newer than the metadata");
            }
        }
    }

    /// The specifications of these volumes depend on the reports of every node.
    pub(super) fn refresh_restored_volumes(&mut self) {
        let restored =
            self.volumes.iter().filter(|(_, volume)| volume.record.membership.is_restored);
        for id in Vec::from_iter(restored.map(|(id, _)| *id)) {
            self.notify_controller(id);
        }
    }
}
