//! Deletes stores. A store without a tombstone is never deleted, so empty or old metadata costs no
//! data.
//!
//! The store of a live volume also needs a [`Permit`] from that volume's controller. A store that
//! outlasts its permit is placed again, as a surplus replica, so that the controller judges it again.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use pipevol_api::{ApiError, NodeIdentity, ReplicaDeletion, VolumeMarker};
use pipevol_protocol::{DiskId, Epoch, VolumeId};

use super::Manager;
use super::records::{DeletionCause, TombstoneRecord, VolumeRecord};
use super::state::{Disk, Node, Volume};

/// A tombstone lasts until its store has been absent for this long, because a controller that is
/// cut off from the managers creates the store again with each `Open`.
const RETENTION: Duration = Duration::from_secs(600);
/// After this long the tombstones of an absent disk are dropped. Its stores are then orphans.
const MAX_AGE_MS: u64 = 30 * 24 * 3_600_000;
const PERMIT_LIFETIME: Duration = Duration::from_secs(120);
/// A node makes one attempt for each order to delete the store of a live volume.
const ORDER_REPEAT_INTERVAL: Duration = Duration::from_secs(10);

/// The controller has found that these members need no data of the store.
struct Permit {
    epoch: Epoch,
    members: Vec<DiskId>,
    expires_at: Instant,
    repeat_at: Instant,
}

pub(super) struct Tombstone {
    record: TombstoneRecord,
    /// Not stored: each leader must see for itself that the volume is healthy elsewhere.
    is_ordered: bool,
    permit: Option<Permit>,
    deleted_since: Option<Instant>,
}

impl Tombstone {
    pub fn new(record: TombstoneRecord) -> Self {
        Self { record, is_ordered: false, permit: None, deleted_since: None }
    }

    /// Whether the metadata has had a record of the volume. If it has none now, the volume was deleted.
    pub fn had_record(&self) -> bool {
        matches!(self.record.cause, DeletionCause::Surplus | DeletionCause::DeletedVolume(_))
    }
}

fn get_disk_range(disk: DiskId) -> RangeInclusive<(DiskId, VolumeId)> {
    (disk, VolumeId(0))..=(disk, VolumeId(u128::MAX))
}

impl Manager {
    pub(super) fn create_tombstone(
        &mut self,
        now: Instant,
        disk: DiskId,
        volume: VolumeId,
        cause: DeletionCause,
    ) {
        let created_at_ms = self.get_unix_time_ms(now);
        let record = TombstoneRecord { disk, volume, created_at_ms, was_ordered: false, cause };
        self.write_queue.put_record(&record);
        self.tombstones.insert((disk, volume), Tombstone::new(record));
        self.order_deletion_if_safe(disk, volume);
    }

    /// Call this when the controller reports the replica as erasable, in a status of the current membership.
    pub(super) fn permit_deletion(&mut self, now: Instant, disk: DiskId, id: VolumeId) {
        let membership = &self.volumes[&id].record.membership;
        self.get_tombstone_mut(disk, id).permit = Some(Permit {
            epoch: membership.epoch,
            members: membership.healthy_set.clone(),
            expires_at: now + PERMIT_LIFETIME,
            repeat_at: now + ORDER_REPEAT_INTERVAL,
        });
        self.order_deletion_if_safe(disk, id);
    }

    pub(super) fn remove_tombstone(&mut self, disk: DiskId, volume: VolumeId) {
        if let Some(tombstone) = self.tombstones.remove(&(disk, volume)) {
            self.write_queue.delete_record(&tombstone.record);
            // The node refuses every link to this replica until it has assignments without the order.
            if tombstone.record.was_ordered {
                self.notify_node(&self.disks[&disk].record.node.clone());
            }
        }
    }

    /// The volumes may be degraded by the time that the disk returns.
    pub(super) fn withdraw_deletions(&mut self, disk: DiskId) {
        for (_, tombstone) in self.tombstones.range_mut(get_disk_range(disk)) {
            (tombstone.is_ordered, tombstone.permit) = (false, None);
        }
    }

    /// Whether the disk's node may still have an order that the manager has withdrawn.
    pub(super) fn is_withdrawing_deletion(&self, disk: DiskId, volume: VolumeId) -> bool {
        let tombstone = self.tombstones.get(&(disk, volume));
        tombstone.is_some_and(|tombstone| tombstone.record.was_ordered && !tombstone.is_ordered)
    }

    /// Whether a message about the volume's earlier replica on `disk` could still affect a new
    /// one: a deletion order, or a duplicate of a refused commit that adds it to the healthy set. A
    /// store that contradicts the record must not be replaced either.
    pub(super) fn is_reuse_blocked(&self, record: &VolumeRecord, disk: DiskId) -> bool {
        self.recovery.keeps_store(self.get_view(), disk, record.id)
            || self.tombstones.get(&(disk, record.id)).is_some_and(|tombstone| {
                (tombstone.record.was_ordered && !self.is_store_deleted(disk, record.id))
                    || record.refused_revision == Some(record.membership.revision)
            })
    }

    pub(super) fn list_deletions(&self, node: &Node) -> Vec<ReplicaDeletion> {
        let tombstones =
            node.disks.iter().flat_map(|disk| self.tombstones.range(get_disk_range(*disk)));
        tombstones
            .filter(|((disk, volume), tombstone)| {
                tombstone.is_ordered
                    && self.is_deletion_permitted(*disk, *volume)
                    && self.disks[disk].reports_store(*volume)
                    && !self.recovery.keeps_store(self.get_view(), *disk, *volume)
            })
            .map(|(&(disk, volume), tombstone)| {
                let marker = match (self.volumes.get(&volume), tombstone.record.cause) {
                    (Some(volume), _) => {
                        Some(VolumeMarker::for_departure(&volume.record.membership))
                    }
                    (None, DeletionCause::DeletedVolume(stamp)) => {
                        Some(VolumeMarker::Deletion(stamp))
                    }
                    (None, _) => None,
                };
                ReplicaDeletion { disk, volume, marker }
            })
            .collect()
    }

    /// Whether the node may execute `order` now.
    pub fn confirm_deletion(
        &mut self,
        identity: &NodeIdentity,
        order: &ReplicaDeletion,
    ) -> Result<bool, ApiError> {
        self.get_session_id(identity)?;
        // A deposed leader does not know of later failures.
        self.write_queue.start_group();
        self.write_queue.require_transaction();
        let orders = self.list_deletions(&self.nodes[&identity.name]);
        Ok(orders.iter().any(|other| (other.disk, other.volume) == (order.disk, order.volume)))
    }

    /// A faulty disk deletes nothing, so no drain waits for its stores.
    pub(super) fn count_undeleted_stores(&self, disk: &Disk) -> usize {
        let tombstones = self.tombstones.range(get_disk_range(disk.record.id));
        tombstones.filter(|((_, id), _)| disk.is_usable() && disk.reports_store(*id)).count()
    }

    /// The deleted stores of `disk` that [`VolumeRecord::former_disks`] still lists. Such an entry ends only
    /// while the disk is reachable, and a recovery counts it as a missing member.
    pub(super) fn count_unconfirmed_deletions(&self, disk: &Disk) -> usize {
        let is_listed = |id: &VolumeId| {
            let volume = self.volumes.get(id).filter(|_| !self.is_record_suspect(*id));
            volume.is_some_and(|volume| volume.record.former_disks.contains(&disk.record.id))
        };
        let volumes = self.tombstones.range(get_disk_range(disk.record.id)).map(|(key, _)| key.1);
        volumes.filter(|id| disk.is_usable() && !disk.reports_store(*id) && is_listed(id)).count()
    }

    /// The stores on `disk` that are not placed, and await neither deletion nor a recovery.
    pub(super) fn list_orphans(&self, disk: &Disk) -> Vec<VolumeId> {
        let is_orphan = |id: &VolumeId| {
            !self.tombstones.contains_key(&(disk.record.id, *id))
                && self.volumes.get(id).is_none_or(|volume| volume.record.clone_source.is_none())
                && !self.recovery.keeps_store(self.get_view(), disk.record.id, *id)
        };
        disk.iter_unplaced_stores().filter(is_orphan).collect()
    }

    pub(super) fn sweep_tombstones(&mut self, now: Instant) {
        let time_ms = self.get_unix_time_ms(now);
        for (disk, volume) in Vec::from_iter(self.tombstones.keys().copied()) {
            self.write_queue.start_group();
            let is_deleted = self.is_store_deleted(disk, volume);
            let tombstone = self.get_tombstone_mut(disk, volume);
            tombstone.deleted_since = is_deleted.then(|| tombstone.deleted_since.unwrap_or(now));
            let has_expired = tombstone.deleted_since.is_some_and(|since| now - since >= RETENTION)
                || time_ms.saturating_sub(tombstone.record.created_at_ms) >= MAX_AGE_MS;
            if is_deleted || has_expired || self.disks[&disk].record.is_lost {
                self.forget_former_disk(disk, volume);
            }
            if has_expired {
                self.remove_tombstone(disk, volume);
            } else {
                self.order_deletion_if_safe(disk, volume);
                self.retry_deletion(now, disk, volume);
            }
            if self.disks[&disk].is_reachable() && self.blocked_volumes.remove(&volume) {
                self.queue_repair(volume);
            }
        }
        self.forget_unused_disks();
    }

    /// See [`VolumeRecord::former_disks`].
    fn forget_former_disk(&mut self, disk: DiskId, id: VolumeId) {
        if self.volumes.get(&id).is_some_and(|volume| volume.record.former_disks.contains(&disk))
            && !self.is_warming_up()
            && !self.is_record_suspect(id)
        {
            self.update_volume(id, |record| _ = record.former_disks.remove(&disk));
            self.notify_controller(id);
        }
    }

    fn get_tombstone_mut(&mut self, disk: DiskId, volume: VolumeId) -> &mut Tombstone {
        self.tombstones.get_mut(&(disk, volume)).expect("a referenced tombstone exists")
    }

    fn is_store_deleted(&self, id: DiskId, volume: VolumeId) -> bool {
        let disk = &self.disks[&id];
        disk.is_reachable()
            && !disk.reports_store(volume)
            && self.get_disk_node(id).has_applied_all()
    }

    /// The source's store would fail if the directory that it writes a clone to were deleted.
    fn is_clone_in_progress(&self, disk: DiskId, clone: VolumeId) -> bool {
        let sources = self.disks[&disk].volumes.iter().map(|id| &self.volumes[id].record);
        sources.flat_map(VolumeRecord::iter_pending_clones).any(|pending| pending == clone)
    }

    fn is_deletion_permitted(&self, disk: DiskId, id: VolumeId) -> bool {
        let Some(volume) = self.volumes.get(&id) else { return true };
        let membership = &volume.record.membership;
        self.tombstones[&(disk, id)].permit.as_ref().is_some_and(|permit| {
            self.swept_at < permit.expires_at
                && (permit.epoch, &permit.members) == (membership.epoch, &membership.healthy_set)
                && self.disks[&disk].is_usable()
                && self.has_all_copies(volume)
        })
    }

    /// Whether the volume has all its copies, and its controller reports on the current record.
    fn is_settled(&self, volume: &Volume) -> bool {
        self.has_all_copies(volume)
            && volume.is_serving_from_record()
            && self.nodes[&volume.record.controller].has_applied(volume.assignments_counter)
    }

    fn is_store_deletable(&self, disk: DiskId, id: VolumeId) -> bool {
        self.disks[&disk].reports_store(id)
            && self.get_disk_node(disk).has_inspected_stores()
            && !self.recovery.keeps_store(self.get_view(), disk, id)
            && !self.is_clone_in_progress(disk, id)
    }

    fn order_deletion_if_safe(&mut self, disk: DiskId, id: VolumeId) {
        let is_permitted = self.is_deletion_permitted(disk, id);
        let tombstone = self.get_tombstone_mut(disk, id);
        tombstone.permit.take_if(|_| !is_permitted);
        let had_order = tombstone.is_ordered;
        if !self.disks[&disk].reports_store(id) {
            return;
        }
        let is_safe = is_permitted
            && self.is_store_deletable(disk, id)
            && (had_order || self.volumes.get(&id).is_none_or(|volume| self.is_settled(volume)));
        if is_safe != had_order {
            self.notify_node(&self.disks[&disk].record.node.clone());
        }
        // A node that has applied assignments without the order will not act on an earlier one.
        let node = self.get_disk_node(disk);
        let is_withdrawn = node.has_applied_all() && node.has_inspected_stores();
        let tombstone = self.get_tombstone_mut(disk, id);
        let was_ordered = is_safe || (tombstone.record.was_ordered && !is_withdrawn);
        tombstone.is_ordered = is_safe;
        if std::mem::replace(&mut tombstone.record.was_ordered, was_ordered) != was_ordered {
            self.write_queue.put_record(&self.tombstones[&(disk, id)].record);
        }
    }

    /// Repeats the order for the store of a live volume, or asks the controller for a new permit.
    fn retry_deletion(&mut self, now: Instant, disk: DiskId, id: VolumeId) {
        if !self.disks[&disk].is_usable() || !self.is_store_deletable(disk, id) {
            return;
        }
        if let Some(permit) = &mut self.get_tombstone_mut(disk, id).permit {
            if permit.repeat_at <= now {
                permit.repeat_at = now + ORDER_REPEAT_INTERVAL;
                self.notify_node(&self.disks[&disk].record.node.clone());
            }
        } else if let Some(volume) = self.volumes.get(&id)
            && !self.is_warming_up()
            && self.is_settled(volume)
            && volume.get_replica_status(disk).is_none()
            && !self.is_reuse_blocked(&volume.record, disk)
        {
            tracing::debug!("store without a permit is placed again before its deletion");
            self.place_replica(
                now,
                id,
                disk,
                "to check the others before its old store is deleted",
            );
            self.queue_repair(id);
        }
    }

    fn forget_unused_disks(&mut self) {
        // Old metadata does not know which volumes a disk holds.
        if self.recovery.count_volumes() > 0 {
            return;
        }
        // Without the record, a duplicate that its next heartbeat puts into service would need `disk add`.
        let nodes = self.nodes.values().filter(|node| self.is_disk_move_due(node));
        let moving_disks = Vec::from_iter(nodes.flat_map(|node| &node.unused_disks).copied());
        let is_unused = |id: &DiskId, disk: &mut Disk| {
            disk.record.is_lost
                && !moving_disks.contains(id)
                && (!disk.record.is_removing() || self.nodes[&disk.record.node].record.is_removed())
                && disk.volumes.is_empty()
                && self.tombstones.range(get_disk_range(*id)).next().is_none()
        };
        for (id, disk) in Vec::from_iter(self.disks.extract_if(.., is_unused)) {
            self.get_node_mut(&disk.record.node).disks.remove(&id);
            self.placement.remove_disk(id);
            self.write_queue.start_group();
            self.write_queue.delete_record(&disk.record);
        }
    }
}
