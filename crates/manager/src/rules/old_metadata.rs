//! Tells a controller of the stores that its volume's record does not list. If the record is old,
//! they may have the latest writes.

use std::time::{Duration, Instant};

use pipevol_protocol::{DiskId, MAX_REPLICA_COUNT, Membership, VolumeId};

use super::Manager;
use super::records::VolumeRecord;

/// Covers a request to the previous manager that times out, the node's backoff and its registration.
const REPORT_TIMEOUT: Duration = Duration::from_secs(4);

impl Manager {
    pub(super) fn index_unplaced_stores(&mut self, disk: DiskId) {
        for id in Vec::from_iter(self.disks[&disk].iter_unplaced_stores()) {
            if self.has_unplaced_store(disk, id)
                && self.unplaced_stores.insert((id, disk))
                && self.may_be_current(disk, id)
            {
                self.notify_controller(id);
            }
        }
    }

    pub(super) fn iter_orphan_disks(&self, id: VolumeId) -> impl Iterator<Item = DiskId> {
        let entries = self.unplaced_stores.range((id, DiskId(0))..=(id, DiskId(u128::MAX)));
        let disks = entries.map(|(_, disk)| *disk);
        disks.filter(move |disk| {
            self.has_unplaced_store(*disk, id) && self.may_be_current(*disk, id)
        })
    }

    pub(super) fn may_be_member(
        &self,
        record: &VolumeRecord,
        proposal: &Membership,
        disk: DiskId,
    ) -> bool {
        let is_record_old = proposal.revision > record.membership.revision.successor();
        record.is_placed(disk)
            || (self.unplaced_stores.contains(&(record.id, disk))
                && self.has_unplaced_store(disk, record.id)
                && (is_record_old || self.may_be_current(disk, record.id)))
    }

    /// A disk that has become unreachable still holds the store that it reported.
    fn has_unplaced_store(&self, disk: DiskId, id: VolumeId) -> bool {
        let record = self.volumes.get(&id).map(|volume| &volume.record);
        record.is_some_and(|record| record.clone_source.is_none() && !record.is_placed(disk))
            && self.disks.get(&disk).is_some_and(|disk| {
                !disk.record.is_lost && (disk.reports_store(id) || !disk.is_reachable())
            })
    }

    /// A store that was obsolete at the time of an old record may have been placed again since.
    fn may_be_current(&self, disk: DiskId, id: VolumeId) -> bool {
        self.volumes.get(&id).is_some_and(|volume| {
            let is_obsolete = self.tombstones.contains_key(&(disk, id))
                || volume.record.obsolete_orphans.contains(&disk);
            volume.record.membership.is_restored || !is_obsolete
        })
    }

    /// An old record lacks the nodes that joined later, so only time shows that all have reported.
    pub(super) fn has_report_timeout_elapsed(&self) -> bool {
        self.swept_at - self.started_at >= REPORT_TIMEOUT
    }

    /// Places the unplaced `members`. The recorded replica count may be old too, so none is retired.
    pub(super) fn adopt_orphans(&mut self, now: Instant, id: VolumeId, members: &[DiskId]) {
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

    pub(super) fn sweep_unplaced_stores(&mut self) {
        for (id, disk) in self.unplaced_stores.clone() {
            let is_listed = self.may_be_current(disk, id);
            if !self.has_unplaced_store(disk, id) {
                self.unplaced_stores.remove(&(id, disk));
            } else if is_listed && self.volumes[&id].is_serving_from_record() {
                self.write_queue.start_group();
                self.update_volume(id, |record| record.obsolete_orphans.extend([disk]));
            } else {
                continue;
            }
            if is_listed {
                self.notify_controller(id);
            }
        }
    }

    /// Sends the specifications that depend on the state of other nodes, or all if `includes_all`.
    pub(super) fn refresh_specs(&mut self, includes_all: bool) {
        let volumes = self.volumes.iter();
        let selected =
            volumes.filter(|(_, volume)| includes_all || volume.record.membership.is_restored);
        for id in Vec::from_iter(selected.map(|(id, _)| *id)) {
            self.notify_controller(id);
        }
    }
}
