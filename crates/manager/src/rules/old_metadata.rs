//! Tells a controller of the stores that its volume's record does not list. If the record is old,
//! they may have the latest writes.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use pipevol_protocol::{DiskId, MAX_REPLICA_COUNT, VolumeId};

use super::Manager;
use super::records::VolumeRecord;

/// Covers a request to the previous manager that times out, the node's backoff and its registration.
const REPORT_TIMEOUT: Duration = Duration::from_secs(4);

impl Manager {
    pub(super) fn index_orphans(&mut self, disk: DiskId) {
        for id in self.list_orphans(&self.disks[&disk]) {
            if self.may_hold_orphan(disk, id) && self.orphans.insert((id, disk)) {
                self.notify_controller(id);
            }
        }
    }

    pub(super) fn iter_orphan_disks(&self, id: VolumeId) -> impl Iterator<Item = DiskId> {
        let entries = self.orphans.range((id, DiskId(0))..=(id, DiskId(u128::MAX)));
        entries.map(|(_, disk)| *disk).filter(move |disk| self.may_hold_orphan(*disk, id))
    }

    /// A disk that has become unreachable still holds the store that it reported.
    fn may_hold_orphan(&self, disk: DiskId, id: VolumeId) -> bool {
        self.volumes.get(&id).is_some_and(|volume| !volume.record.is_placed(disk))
            && !self.tombstones.contains_key(&(disk, id))
            && self.disks.get(&disk).is_some_and(|disk| {
                !disk.record.is_lost && (disk.reports_store(id) || !disk.is_reachable())
            })
    }

    /// An old record lacks the nodes that joined later, so only time shows that all have reported.
    pub(super) fn has_all_orphans(&self, record: &VolumeRecord) -> bool {
        record.membership.is_restored && self.swept_at - self.started_at >= REPORT_TIMEOUT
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

    /// The specification of a restored volume depends on the time and on the state of other nodes.
    pub(super) fn sweep_old_metadata(&mut self) {
        let (current, ended): (BTreeSet<_>, BTreeSet<_>) =
            self.orphans.iter().partition(|(id, disk)| self.may_hold_orphan(*disk, *id));
        self.orphans = current;
        let changed = ended.iter().map(|(id, _)| id).filter(|id| self.volumes.contains_key(id));
        let restored =
            self.volumes.iter().filter(|(_, volume)| volume.record.membership.is_restored);
        for id in Vec::from_iter(restored.map(|(id, _)| id).chain(changed).copied()) {
            self.notify_controller(id);
        }
    }
}
