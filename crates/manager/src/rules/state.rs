//! Nodes, disks and volumes in memory: each stored record with its reports and indexes.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use pipevol_api::{
    ApiError, DiskFault, DiskReport, DiskState, DuplicateDisk, ErrorCode, NodeRole, RecordKey,
    VolumeReport,
};
use pipevol_protocol::{
    BlockLoss, DiskId, ExportId, Membership, ReplicaStatus, VolumeDescription, VolumeId,
    VolumeState, VolumeStatus,
};

use super::Manager;
use super::observation::Observation;
use super::queries::ActiveQuery;
use super::records::{DiskRecord, NodeMode, NodeRecord, VolumeRecord};
use super::sessions::Session;
use super::versions::VersionRefusal;

pub(super) struct Node {
    pub record: NodeRecord,
    pub session: Option<Session>,
    /// The latest processes that another one has replaced in this term, newest first.
    pub replaced_incarnations: Vec<u64>,
    /// The number of registrations in this term.
    pub session_count: u64,
    /// When the node last came up or went down, or the start of the term.
    pub state_changed_at: Instant,
    /// The number of events of the current incarnation that have been recorded.
    pub event_count: u64,
    pub assignments_counter: u64,
    pub disks: BTreeSet<DiskId>,
    /// The ids of its last [duplicates](Self::list_duplicate_disks). Like its evidence, they outlast a session.
    pub unused_disks: BTreeSet<DiskId>,
    /// The volumes whose controller is on this node.
    pub volumes: BTreeSet<VolumeId>,
    /// The stores of `volumes`. The node has one link to each.
    pub linked_store_count: u64,
    /// The volumes that list this node in [`VolumeRecord::unfenced_nodes`], each with an assignments
    /// counter that closes the export, once one is known.
    pub closing_exports: BTreeMap<VolumeId, Option<u64>>,
    pub queries: BTreeMap<(VolumeId, u64), ActiveQuery>,
    /// The controller nodes that this node has reported with a newer serial than that of their record, if any.
    pub unlisted_controllers: BTreeMap<String, u64>,
    /// As last reported in this term, also while the node is down.
    pub software_version: Option<String>,
    pub certificate_expires_at_ms: Option<u64>,
    pub refusal: Option<VersionRefusal>,
}

impl Node {
    pub fn new(record: NodeRecord, now: Instant) -> Self {
        Self {
            record,
            session: None,
            replaced_incarnations: Vec::new(),
            session_count: 0,
            state_changed_at: now,
            event_count: 0,
            assignments_counter: 0,
            disks: BTreeSet::new(),
            unused_disks: BTreeSet::new(),
            volumes: BTreeSet::new(),
            linked_store_count: 0,
            closing_exports: BTreeMap::new(),
            queries: BTreeMap::new(),
            unlisted_controllers: BTreeMap::new(),
            software_version: None,
            certificate_expires_at_ms: None,
            refusal: None,
        }
    }

    pub fn is_up(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.has_reported)
    }

    pub fn has_inspected_stores(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.has_inspected_stores)
    }

    pub fn list_duplicate_disks(&self) -> &[DuplicateDisk] {
        self.session.as_ref().map_or(&[], |session| &session.duplicate_disks)
    }

    pub fn find_duplicate_disk(&self, id: DiskId) -> Option<&DuplicateDisk> {
        self.list_duplicate_disks().iter().find(|duplicate| duplicate.id == id)
    }

    pub fn accepts_volumes(&self) -> bool {
        self.is_up() && self.record.mode == NodeMode::Active && !self.record.is_in_maintenance()
    }

    /// Whether the assignments with `counter`, or later ones, are in effect on the node.
    pub fn has_applied(&self, counter: u64) -> bool {
        self.session.as_ref().is_some_and(|session| session.applied_counter >= Some(counter))
    }

    pub fn has_applied_all(&self) -> bool {
        self.has_applied(self.assignments_counter)
    }
}

pub(super) struct Disk {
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
    /// The bytes that each unfinished rebuild has yet to copy to the disk.
    pub reservations: BTreeMap<VolumeId, u64>,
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
            reservations: BTreeMap::new(),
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

pub(super) struct Volume {
    pub record: VolumeRecord,
    /// Every assignment to the volume's node repeats it.
    description: OnceCell<VolumeDescription>,
    /// From the current session of the volume's controller node.
    pub observation: Option<Observation>,
    /// The space that a new replica needs. It is 0 until a member has reported in this term.
    pub data_bytes: u64,
    /// When the volume was last available, or last got a new chance to become so.
    pub last_available_at: Instant,
    /// The controller node's assignments counter at the volume's latest change.
    pub assignments_counter: u64,
    /// See [`pipevol_protocol::VolumeSpec::salvage_count`]. It is not stored, so that a salvage ends
    /// with its term, and old metadata cannot repeat one.
    pub salvage_count: u64,
    /// See [`pipevol_protocol::VolumeSpec::salvage_candidates`].
    pub salvage_candidates: Vec<DiskId>,
    /// See [`pipevol_protocol::VolumeSpec::salvaged_export`].
    pub salvaged_export: Option<ExportId>,
    /// See [`pipevol_protocol::VolumeSpec::accepted_loss`]. Like a salvage, it ends with the term.
    pub accepted_loss: Option<BlockLoss>,
    /// Why a replica that the volume needs cannot be placed.
    pub placement_refusal: Option<String>,
    /// Why the latest attach failed.
    pub export_failure: Option<String>,
}

impl Volume {
    pub fn get_description(&self, key: &RecordKey) -> &VolumeDescription {
        self.description.get_or_init(|| self.record.encode_description(key))
    }

    /// The report of the current owner.
    pub fn get_report(&self) -> Option<&VolumeReport> {
        let report = &self.observation.as_ref()?.report;
        (report.status.revision >= self.record.takeover_revision).then_some(report)
    }

    pub fn get_status(&self) -> Option<&VolumeStatus> {
        Some(&self.get_report()?.status)
    }

    pub fn get_replica_status(&self, disk: DiskId) -> Option<&ReplicaStatus> {
        self.get_status()?.replicas.iter().find(|replica| replica.disk == disk)
    }

    pub fn is_available(&self) -> bool {
        self.get_status().is_some_and(|status| status.state != VolumeState::Unavailable)
    }

    /// Whether the controller serves, and its status reflects the latest commit.
    pub fn is_serving_from_record(&self) -> bool {
        self.is_available()
            && self
                .get_status()
                .is_some_and(|status| status.revision == self.record.membership.revision)
    }

    /// Call this before a change that may make the volume unavailable.
    pub fn record_last_available_time(&mut self, now: Instant) {
        if self.is_available() {
            self.last_available_at = now;
        }
    }
}

impl Manager {
    pub(super) fn find_volume(&self, name: &str) -> Result<&Volume, ApiError> {
        self.volume_ids.get(name).map(|id| &*self.volumes[id]).ok_or_else(|| {
            ErrorCode::NotFound.with_message(match self.recovery.count_volumes() {
                0 => format!("volume {name:?} does not exist; see `pipevol volume list`"),
                _ => format!(
                    "volume {name:?} does not exist in the metadata, which may be old; see \
                     `pipevol metadata recover --dry-run`"
                ),
            })
        })
    }

    pub(super) fn find_node(&self, name: &str) -> Result<&Node, ApiError> {
        self.nodes.get(name).filter(|node| !node.record.is_removed()).ok_or_else(|| {
            ErrorCode::NotFound
                .with_message(format!("node {name:?} does not exist; see `pipevol node list`"))
        })
    }

    pub(super) fn get_node_mut(&mut self, name: &str) -> &mut Node {
        self.nodes.get_mut(name).expect("a referenced node has a record")
    }

    pub(super) fn get_disk_mut(&mut self, id: DiskId) -> &mut Disk {
        self.disks.get_mut(&id).expect("a referenced disk has a record")
    }

    pub(super) fn get_volume_mut(&mut self, id: VolumeId) -> &mut Volume {
        self.volumes.get_mut(&id).expect("a referenced volume has a record")
    }

    pub(super) fn get_disk_node(&self, disk: DiskId) -> &Node {
        &self.nodes[&self.disks[&disk].record.node]
    }

    /// The volumes that have their controller or a replica on `node`.
    pub(super) fn list_node_volumes(&self, node: &Node) -> BTreeSet<VolumeId> {
        let placed = node.disks.iter().flat_map(|disk| &self.disks[disk].volumes);
        placed.chain(&node.volumes).copied().collect()
    }

    pub(super) fn update_node(&mut self, name: &str, update: impl FnOnce(&mut NodeRecord)) {
        update(&mut self.get_node_mut(name).record);
        self.write_queue.put_record(&self.nodes[name].record);
        self.index_node(name);
    }

    /// Every response lists the standbys, so that must not take a pass over all nodes.
    pub(super) fn index_node(&mut self, name: &str) {
        let record = &self.nodes[name].record;

        if record.is_removed() {
            self.standby_addresses.remove(name);
        } else if record.role == NodeRole::Manager && name != self.options.name {
            self.standby_addresses.insert(name.into(), record.registration.address);
        }
    }

    /// Gives the node's assignments a new version, and returns its counter.
    pub(super) fn notify_node(&mut self, name: &str) -> u64 {
        self.changed_nodes.insert(name.into());
        let node = self.get_node_mut(name);
        node.assignments_counter += 1;
        node.assignments_counter
    }

    pub(super) fn notify_all_nodes(&mut self) {
        for name in Vec::from_iter(self.nodes.keys().cloned()) {
            self.notify_node(&name);
        }
    }

    pub(super) fn notify_controller(&mut self, id: VolumeId) {
        let controller = self.volumes[&id].record.controller.clone();
        self.get_volume_mut(id).assignments_counter = self.notify_node(&controller);
    }

    /// Adds a volume to memory only.
    pub(super) fn insert_volume(&mut self, now: Instant, mut record: VolumeRecord) {
        let id = record.id;
        record.membership.tag =
            self.options.record_key.compute_membership_tag(id, &record.membership);
        self.volume_ids.insert(record.name.clone(), id);
        self.index_placement(&record, true);
        let volume = Volume {
            salvage_count: 0,
            salvage_candidates: Vec::new(),
            salvaged_export: None,
            description: OnceCell::new(),
            record,
            observation: None,
            data_bytes: 0,
            last_available_at: now,
            assignments_counter: 0,
            accepted_loss: None,
            placement_refusal: None,
            export_failure: None,
        };
        self.volumes.insert(id, Box::new(volume));
        self.claim_export_names(id);
        self.index_closing_exports(id);
        self.track_rebuilds(now, id);
        self.notify_controller(id);
    }

    pub(super) fn remove_volume(&mut self, id: VolumeId) {
        self.notify_controller(id);
        let record = self.volumes.remove(&id).expect("a removed volume has a record").record;
        self.index_placement(&record, false);
        for name in &record.unfenced_nodes {
            self.get_node_mut(name).closing_exports.remove(&id);
        }
        self.volume_ids.remove(&record.name);
        self.blocked_volumes.remove(&id);
        for disk in record.iter_disks() {
            self.rebuilds.remove(&(id, disk));
        }
        self.write_queue.delete_volume(&record);
    }

    pub(super) fn store_membership(&mut self, id: VolumeId, mut membership: Membership) {
        membership.tag = self.options.record_key.compute_membership_tag(id, &membership);
        self.get_volume_mut(id).record.membership = membership;
        self.write_queue.put_record(&self.volumes[&id].record.to_membership_record());
    }

    /// Stores a change that leaves the size, controller, replicas and healthy set as they are.
    pub(super) fn update_volume(&mut self, id: VolumeId, update: impl FnOnce(&mut VolumeRecord)) {
        let Volume { record, description, .. } = self.get_volume_mut(id);
        description.take();
        let previous_snapshots = record.snapshots.clone();
        update(record);
        record.description_version += 1;
        self.claim_export_names(id);
        let record = &self.volumes[&id].record;
        self.write_queue.put_record(record);
        if record.snapshots != previous_snapshots {
            self.write_queue.put_record(&record.to_snapshot_list_record());
        }
    }

    /// Stores any change, and sends it to the volume's controller.
    pub(super) fn reconfigure_volume(
        &mut self,
        now: Instant,
        id: VolumeId,
        update: impl FnOnce(&mut VolumeRecord),
    ) {
        let mut record = std::mem::take(&mut self.get_volume_mut(id).record);
        self.index_placement(&record, false);
        update(&mut record);
        self.index_placement(&record, true);
        self.update_volume(id, |stored| *stored = record);
        self.track_rebuilds(now, id);
        self.notify_controller(id);
    }

    /// Adds the volume to the load of its controller node and disks, or subtracts it.
    fn index_placement(&mut self, record: &VolumeRecord, is_added: bool) {
        let update_set = |volumes: &mut BTreeSet<VolumeId>| {
            if is_added { volumes.insert(record.id) } else { volumes.remove(&record.id) }
        };
        let update_sum = if is_added { u64::strict_add } else { u64::strict_sub };
        let node = self.get_node_mut(&record.controller);
        update_set(&mut node.volumes);
        let store_count = u64::from(record.shard_count) * record.replicas.len() as u64;
        node.linked_store_count = update_sum(node.linked_store_count, store_count);
        self.rank_controller(&record.controller);
        for replica in &record.replicas {
            let disk = self.get_disk_mut(replica.disk);
            update_set(&mut disk.volumes);
            disk.store_count = update_sum(disk.store_count, record.shard_count.into());
            if !replica.is_moving {
                disk.replica_count = update_sum(disk.replica_count, 1);
                disk.provisioned_bytes = update_sum(disk.provisioned_bytes, record.size_bytes);
            }
            // A volume in service ends the withholding of the disk's permission.
            if !disk.record.unverified_stores.is_empty() {
                let name = disk.record.node.clone();
                self.notify_node(&name);
            }
            self.rank_disk(replica.disk);
        }
    }
}
