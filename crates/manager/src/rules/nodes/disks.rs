//! The disks in memory: each stored record with its latest report and its load.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use pipevol_api::{DiskFault, DiskReport, DiskState, DuplicateDisk};
use pipevol_protocol::{DiskId, VolumeId};

use super::disk_reports::is_disk_move_due;
use super::{LoadChange, Nodes};
use crate::rules::cluster::Cluster;
use crate::rules::records::{DiskRecord, ReplicaRecord, VolumeRecord};
use crate::rules::write_queue::WriteQueue;
use crate::rules::{placement, volumes};

/// Dereferences to the disks by id, for reading.
#[derive(Default)]
pub struct Disks {
    pub(super) by_id: BTreeMap<DiskId, Disk>,
}

impl Deref for Disks {
    type Target = BTreeMap<DiskId, Disk>;

    fn deref(&self) -> &Self::Target {
        &self.by_id
    }
}

impl Disks {
    /// Sets a disk's record in memory, and lists the disk on the node that the record names.
    pub fn insert_record(&mut self, nodes: &mut Nodes, record: DiskRecord) {
        let disk = self.by_id.entry(record.id).or_insert_with(|| Disk::new(record.clone()));
        nodes.get_node_mut(&disk.record.node).disks.remove(&record.id);
        nodes.get_node_mut(&record.node).disks.insert(record.id);
        disk.record = record;
    }

    /// Adds a replica of the volume to the load of its disk, or subtracts it.
    pub fn count_replica(
        &mut self,
        record: &VolumeRecord,
        replica: &ReplicaRecord,
        change: LoadChange,
    ) {
        let disk = self.get_disk_mut(replica.disk);
        change.apply_to_set(&mut disk.volumes, record.id);
        change.apply_to_sum(&mut disk.store_count, record.shard_count.into());
        if !replica.is_moving {
            change.apply_to_sum(&mut disk.replica_count, 1);
            change.apply_to_sum(&mut disk.provisioned_bytes, record.size_bytes);
        }
    }

    /// Whether the metadata lists no disk of which `duplicate` could be a copy.
    pub fn lacks_original(&self, duplicate: &DuplicateDisk) -> bool {
        duplicate.owner.is_none() || !self.by_id.contains_key(&duplicate.id)
    }

    pub(super) fn remove_disk(
        &mut self,
        nodes: &mut Nodes,
        write_queue: &mut WriteQueue,
        id: DiskId,
    ) {
        let disk = self.by_id.remove(&id).expect("a removed disk has a record");
        nodes.get_node_mut(&disk.record.node).disks.remove(&id);
        write_queue.delete_record(&disk.record);
    }

    pub(super) fn get_disk_mut(&mut self, id: DiskId) -> &mut Disk {
        self.by_id.get_mut(&id).expect("a referenced disk has a record")
    }
}

pub(super) fn store_disk(cluster: &mut Cluster, record: DiskRecord) {
    let id = record.id;
    cluster.write_queue.put_record(&record);
    cluster.disks.insert_record(&mut cluster.nodes, record);
    placement::rank_disk(cluster, id);
    for volume in cluster.disks[&id].volumes.clone() {
        volumes::notify_controller(cluster, volume);
        cluster.repair.queue_repair(&cluster.volumes, volume);
    }
}

pub(super) fn mark_disk_lost(cluster: &mut Cluster, id: DiskId) {
    let record = &cluster.disks[&id].record;
    if !record.is_lost {
        store_disk(cluster, DiskRecord { is_lost: true, ..record.clone() });
    }
}

pub(super) fn set_disk_report(cluster: &mut Cluster, id: DiskId, report: Option<DiskReport>) {
    let disk = cluster.disks.get_disk_mut(id);
    let was_reachable = disk.is_reachable();
    disk.report = report;
    if was_reachable != disk.is_reachable() {
        for volume in disk.volumes.clone() {
            if !was_reachable {
                cluster.repair.handle_returned_disk(volume, id);
            }
            volumes::add_salvage_candidate(cluster, volume, id);
            cluster.repair.queue_repair(&cluster.volumes, volume);
        }
        cluster.tombstones.withdraw_deletions(id);
        cluster.nodes.notify_node(&cluster.disks[&id].record.node);
    }
    placement::rank_disk(cluster, id);
}

/// Call this once the volume is recovered. See [`DiskRecord::unverified_stores`].
pub fn verify_stores(cluster: &mut Cluster, id: VolumeId) {
    for disk in Vec::from_iter(cluster.volumes[&id].record.iter_disks()) {
        let mut record = cluster.disks[&disk].record.clone();
        if record.unverified_stores.remove(&id) {
            cluster.nodes.notify_node(&record.node);
            store_disk(cluster, record);
        }
    }
}

pub fn forget_unused_disks(cluster: &mut Cluster) {
    // Old metadata does not know which volumes a disk holds.
    if cluster.recovery.count_volumes() > 0 {
        return;
    }
    // Without the record, a duplicate that its next heartbeat puts into service would need `disk add`.
    let nodes = cluster.nodes.values().filter(|node| is_disk_move_due(cluster, node));
    let moving_disks = Vec::from_iter(nodes.flat_map(|node| &node.unused_disks).copied());
    let is_unused = |id: &DiskId, disk: &Disk| {
        disk.record.is_lost
            && !moving_disks.contains(id)
            && (!(disk.record.is_removing() || disk.record.was_removed)
                || cluster.nodes[&disk.record.node].record.is_removed())
            && disk.volumes.is_empty()
            && !cluster.tombstones.has_disk(*id)
    };
    let unused = cluster.disks.iter().filter(|(id, disk)| is_unused(id, disk));
    for id in Vec::from_iter(unused.map(|(id, _)| *id)) {
        cluster.write_queue.start_group();
        cluster.disks.remove_disk(&mut cluster.nodes, &mut cluster.write_queue, id);
        cluster.placement.remove_disk(id);
    }
}

pub struct Disk {
    pub record: DiskRecord,
    /// Present while the disk's node is up and reports the disk.
    pub report: Option<DiskReport>,
    /// The disk came into use by its record or as a new one, and its node had no stored permission for it.
    pub lacked_permission: bool,
    /// Also present if the node could not open the disk.
    pub fault: Option<DiskFault>,
    /// What the node's latest report means. It is never one of the states of a drain, or `Down`.
    pub health: DiskState,
    /// The volumes that are placed on the disk.
    pub volumes: BTreeSet<VolumeId>,
    /// The count and total size of the placed replicas that are not moving away.
    pub replica_count: u64,
    pub provisioned_bytes: u64,
    /// One for each shard of each placed replica.
    pub store_count: u64,
}

impl Disk {
    pub fn new(record: DiskRecord) -> Self {
        Self {
            record,
            report: None,
            lacked_permission: false,
            fault: None,
            health: DiskState::Healthy,
            volumes: BTreeSet::new(),
            replica_count: 0,
            provisioned_bytes: 0,
            store_count: 0,
        }
    }

    pub fn is_reachable(&self) -> bool {
        self.report.is_some()
    }

    pub fn is_usable(&self) -> bool {
        self.is_reachable() && self.fault.is_none()
    }

    pub fn iter_unplaced_stores(&self) -> impl Iterator<Item = VolumeId> {
        self.report.iter().flat_map(|report| report.volumes.difference(&self.volumes)).copied()
    }

    pub fn reports_store(&self, volume: VolumeId) -> bool {
        self.report.as_ref().is_some_and(|report| report.volumes.contains(&volume))
    }
}
