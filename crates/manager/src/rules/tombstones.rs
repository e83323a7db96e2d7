//! Deletes stores. A store without a tombstone is never deleted, so empty or old metadata costs no
//! data.
//!
//! The store of a live volume also needs a [`Permit`] from that volume's controller. A store that
//! outlasts its permit is placed again, as a surplus replica, so that the controller judges it again.

use std::collections::BTreeMap;
use std::ops::{Deref, RangeInclusive};
use std::time::{Duration, Instant};

use pipevol_api::{ApiError, NodeIdentity, ReplicaDeletion, VolumeMarker};
use pipevol_protocol::{DiskId, Epoch, VolumeId};

use super::cluster::Cluster;
use super::nodes::{Disk, Disks, Node, Nodes};
use super::records::{DeletionCause, TombstoneRecord, VolumeRecord};
use super::term::Term;
use super::volumes::{self, Volume, Volumes};
use super::write_queue::WriteQueue;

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

pub struct Tombstone {
    record: TombstoneRecord,
    /// Not stored: each leader must see for itself that the volume is healthy elsewhere.
    is_ordered: bool,
    permit: Option<Permit>,
    deleted_since: Option<Instant>,
}

impl Tombstone {
    /// Whether the metadata has had a record of the volume. If it has none now, the volume was deleted.
    pub fn had_record(&self) -> bool {
        matches!(self.record.cause, DeletionCause::Surplus | DeletionCause::DeletedVolume(_))
    }
}

/// Dereferences to the tombstones by disk and volume, for reading.
#[derive(Default)]
pub struct Tombstones {
    by_store: BTreeMap<(DiskId, VolumeId), Tombstone>,
}

impl Deref for Tombstones {
    type Target = BTreeMap<(DiskId, VolumeId), Tombstone>;

    fn deref(&self) -> &Self::Target {
        &self.by_store
    }
}

impl Tombstones {
    pub fn load_record(&mut self, record: TombstoneRecord) {
        let key = (record.disk, record.volume);
        self.by_store.insert(
            key,
            Tombstone { record, is_ordered: false, permit: None, deleted_since: None },
        );
    }

    pub fn has_disk(&self, disk: DiskId) -> bool {
        self.by_store.range(get_disk_range(disk)).next().is_some()
    }

    pub fn has_permit(&self, disk: DiskId, volume: VolumeId) -> bool {
        self.by_store[&(disk, volume)].permit.is_some()
    }

    /// Returns `true` once in each [`ORDER_REPEAT_INTERVAL`] while the store has a permit.
    pub fn poll_order_repeat(&mut self, now: Instant, disk: DiskId, volume: VolumeId) -> bool {
        let permit = self.get_tombstone_mut(disk, volume).permit.as_mut();
        let Some(permit) = permit.filter(|permit| permit.repeat_at <= now) else { return false };
        permit.repeat_at = now + ORDER_REPEAT_INTERVAL;
        true
    }

    /// Records whether the store is deleted, and returns whether its tombstone has expired.
    pub fn update_age(
        &mut self,
        term: &Term,
        now: Instant,
        disk: DiskId,
        volume: VolumeId,
        is_deleted: bool,
    ) -> bool {
        let tombstone = self.get_tombstone_mut(disk, volume);
        tombstone.deleted_since = is_deleted.then(|| tombstone.deleted_since.unwrap_or(now));
        tombstone.deleted_since.is_some_and(|since| now - since >= RETENTION)
            || term.get_unix_time_ms(now).saturating_sub(tombstone.record.created_at_ms)
                >= MAX_AGE_MS
    }

    pub fn remove_tombstone(
        &mut self,
        nodes: &mut Nodes,
        disks: &Disks,
        write_queue: &mut WriteQueue,
        disk: DiskId,
        volume: VolumeId,
    ) {
        if let Some(tombstone) = self.by_store.remove(&(disk, volume)) {
            write_queue.delete_record(&tombstone.record);
            // The node refuses every link to this replica until it has assignments without the order.
            if tombstone.record.was_ordered {
                nodes.notify_node(&disks[&disk].record.node);
            }
        }
    }

    /// The volumes may be degraded by the time that the disk returns.
    pub fn withdraw_deletions(&mut self, disk: DiskId) {
        for (_, tombstone) in self.by_store.range_mut(get_disk_range(disk)) {
            (tombstone.is_ordered, tombstone.permit) = (false, None);
        }
    }

    /// Whether the disk's node may still have an order that the manager has withdrawn.
    pub fn is_withdrawing_deletion(&self, disk: DiskId, volume: VolumeId) -> bool {
        let tombstone = self.by_store.get(&(disk, volume));
        tombstone.is_some_and(|tombstone| tombstone.record.was_ordered && !tombstone.is_ordered)
    }

    /// A faulty disk deletes nothing, so no drain waits for its stores.
    pub fn count_undeleted_stores(&self, disk: &Disk) -> usize {
        let tombstones = self.by_store.range(get_disk_range(disk.record.id));
        tombstones.filter(|((_, id), _)| disk.is_usable() && disk.reports_store(*id)).count()
    }

    fn get_tombstone_mut(&mut self, disk: DiskId, volume: VolumeId) -> &mut Tombstone {
        self.by_store.get_mut(&(disk, volume)).expect("a referenced tombstone exists")
    }
}

fn get_disk_range(disk: DiskId) -> RangeInclusive<(DiskId, VolumeId)> {
    (disk, VolumeId(0))..=(disk, VolumeId(u128::MAX))
}

pub fn create_tombstone(
    cluster: &mut Cluster,
    now: Instant,
    disk: DiskId,
    volume: VolumeId,
    cause: DeletionCause,
) {
    let created_at_ms = cluster.term.get_unix_time_ms(now);
    let record = TombstoneRecord { disk, volume, created_at_ms, was_ordered: false, cause };
    cluster.write_queue.put_record(&record);
    cluster.tombstones.load_record(record);
    order_deletion_if_safe(cluster, disk, volume);
}

/// Call this when the controller reports the replica as erasable, in a status of the current membership.
pub fn permit_deletion(cluster: &mut Cluster, now: Instant, disk: DiskId, id: VolumeId) {
    let membership = &cluster.volumes[&id].record.membership;
    cluster.tombstones.get_tombstone_mut(disk, id).permit = Some(Permit {
        epoch: membership.epoch,
        members: membership.healthy_set.clone(),
        expires_at: now + PERMIT_LIFETIME,
        repeat_at: now + ORDER_REPEAT_INTERVAL,
    });
    order_deletion_if_safe(cluster, disk, id);
}

/// Whether a message about the volume's earlier replica on `disk` could still affect a new
/// one: a deletion order, or a duplicate of a refused commit that adds it to the healthy set. A
/// store that contradicts the record must not be replaced either.
pub fn is_reuse_blocked(cluster: &Cluster, record: &VolumeRecord, disk: DiskId) -> bool {
    cluster.recovery.keeps_store(cluster, disk, record.id)
        || cluster.tombstones.get(&(disk, record.id)).is_some_and(|tombstone| {
            (tombstone.record.was_ordered && !is_store_deleted(cluster, disk, record.id))
                || record.refused_revision == Some(record.membership.revision)
        })
}

pub fn list_deletions(cluster: &Cluster, node: &Node) -> Vec<ReplicaDeletion> {
    let tombstones =
        node.disks.iter().flat_map(|disk| cluster.tombstones.range(get_disk_range(*disk)));
    tombstones
        .filter(|((disk, volume), tombstone)| {
            tombstone.is_ordered
                && is_deletion_permitted(cluster, *disk, *volume)
                && cluster.disks[disk].reports_store(*volume)
                && !cluster.recovery.keeps_store(cluster, *disk, *volume)
        })
        .map(|(&(disk, volume), tombstone)| {
            let marker = match (cluster.volumes.get(&volume), tombstone.record.cause) {
                (Some(volume), _) => Some(VolumeMarker::for_departure(&volume.record.membership)),
                (None, DeletionCause::DeletedVolume(stamp)) => Some(VolumeMarker::Deletion(stamp)),
                (None, _) => None,
            };
            ReplicaDeletion { disk, volume, marker }
        })
        .collect()
}

pub fn confirm_deletion(
    cluster: &mut Cluster,
    identity: &NodeIdentity,
    order: &ReplicaDeletion,
) -> Result<bool, ApiError> {
    cluster.nodes.get_session_id(identity)?;
    // A deposed leader does not know of later failures.
    cluster.write_queue.start_group();
    cluster.write_queue.require_transaction();
    let orders = list_deletions(cluster, &cluster.nodes[&identity.name]);
    Ok(orders.iter().any(|other| (other.disk, other.volume) == (order.disk, order.volume)))
}

/// The deleted stores of `disk` that [`VolumeRecord::former_disks`] still lists. Such an entry ends only
/// while the disk is reachable, and a recovery counts it as a missing member.
pub fn count_unconfirmed_deletions(cluster: &Cluster, disk: &Disk) -> usize {
    let is_listed = |id: &VolumeId| {
        let volume = cluster.volumes.get(id).filter(|_| !cluster.is_record_suspect(*id));
        volume.is_some_and(|volume| volume.record.former_disks.contains(&disk.record.id))
    };
    let volumes = cluster.tombstones.range(get_disk_range(disk.record.id)).map(|(key, _)| key.1);
    volumes.filter(|id| disk.is_usable() && !disk.reports_store(*id) && is_listed(id)).count()
}

/// The stores on `disk` that are not placed, and await neither deletion nor a recovery.
pub fn list_orphans(cluster: &Cluster, disk: &Disk) -> Vec<VolumeId> {
    let is_orphan = |id: &VolumeId| {
        !cluster.tombstones.contains_key(&(disk.record.id, *id))
            && cluster.volumes.get(id).is_none_or(|volume| volume.record.clone_source.is_none())
            && !cluster.recovery.keeps_store(cluster, disk.record.id, *id)
    };
    disk.iter_unplaced_stores().filter(is_orphan).collect()
}

pub fn is_store_deleted(cluster: &Cluster, id: DiskId, volume: VolumeId) -> bool {
    let disk = &cluster.disks[&id];
    disk.is_reachable()
        && !disk.reports_store(volume)
        && cluster.get_disk_node(id).has_applied_all()
}

/// The source's store would fail if the directory that it writes a clone to were deleted.
fn is_clone_in_progress(disks: &Disks, volumes: &Volumes, disk: DiskId, clone: VolumeId) -> bool {
    let sources = disks[&disk].volumes.iter().map(|id| &volumes[id].record);
    let mut intents = sources.flat_map(|source| &source.intents);
    intents.any(|intent| intent.action.get_target() == Some(clone))
}

fn is_deletion_permitted(cluster: &Cluster, disk: DiskId, id: VolumeId) -> bool {
    let Some(volume) = cluster.volumes.get(&id) else { return true };
    let membership = &volume.record.membership;
    cluster.tombstones[&(disk, id)].permit.as_ref().is_some_and(|permit| {
        cluster.term.get_sweep_time() < permit.expires_at
            && (permit.epoch, &permit.members) == (membership.epoch, &membership.healthy_set)
            && cluster.disks[&disk].is_usable()
            && volumes::has_all_copies(cluster, volume)
    })
}

/// Whether the volume has all its copies, and its controller reports on the current record.
pub fn is_settled(cluster: &Cluster, volume: &Volume) -> bool {
    volumes::has_all_copies(cluster, volume)
        && volume.is_serving_from_record()
        && cluster.nodes[&volume.record.controller].has_applied(volume.assignments_counter)
}

pub fn is_store_deletable(cluster: &Cluster, disk: DiskId, id: VolumeId) -> bool {
    cluster.disks[&disk].reports_store(id)
        && cluster.get_disk_node(disk).has_inspected_stores()
        && !cluster.recovery.keeps_store(cluster, disk, id)
        && !is_clone_in_progress(&cluster.disks, &cluster.volumes, disk, id)
}

pub fn order_deletion_if_safe(cluster: &mut Cluster, disk: DiskId, id: VolumeId) {
    let is_permitted = is_deletion_permitted(cluster, disk, id);
    let tombstone = cluster.tombstones.get_tombstone_mut(disk, id);
    tombstone.permit.take_if(|_| !is_permitted);
    let had_order = tombstone.is_ordered;
    if !cluster.disks[&disk].reports_store(id) {
        return;
    }
    let is_safe = is_permitted
        && is_store_deletable(cluster, disk, id)
        && (had_order || cluster.volumes.get(&id).is_none_or(|volume| is_settled(cluster, volume)));
    if is_safe != had_order {
        cluster.nodes.notify_node(&cluster.disks[&disk].record.node);
    }
    // A node that has applied assignments without the order will not act on an earlier one.
    let node = cluster.get_disk_node(disk);
    let is_withdrawn = node.has_applied_all() && node.has_inspected_stores();
    let tombstone = cluster.tombstones.get_tombstone_mut(disk, id);
    let was_ordered = is_safe || (tombstone.record.was_ordered && !is_withdrawn);
    tombstone.is_ordered = is_safe;
    if std::mem::replace(&mut tombstone.record.was_ordered, was_ordered) != was_ordered {
        cluster.write_queue.put_record(&cluster.tombstones[&(disk, id)].record);
    }
}
