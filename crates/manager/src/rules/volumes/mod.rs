//! The volumes: records, memberships, exports and snapshots, and what their controllers report.
//!
//! Only this module changes a [`Volume`]. Other modules read them through [`Volumes`], and change them
//! through the functions exported here. Each of those stores the change and updates every index.

mod attachment;
mod clones;
mod commands;
mod commits;
mod controller_placement;
mod copies;
mod enforcement;
mod evacuation;
mod export_addresses;
mod export_ports;
mod migration;
mod observation;
mod outages;
mod release;
mod repair_owner;
mod replacement;
mod replicas;
mod reports;
mod retention;
mod salvage;
mod snapshots;
mod states;
mod volume;

use std::collections::BTreeMap;
use std::ops::Deref;
use std::time::Instant;

use pipevol_api::{ApiError, ErrorCode};
use pipevol_protocol::{Membership, VolumeId};

pub use self::clones::{
    build_base_record, build_requested_clone, copy_base_volume, end_seed_wait, queue_seed,
    remove_image_name, start_base_clone, start_snapshot_clone,
};
pub use self::commands::{
    create_restoring_volume, create_volume, execute_volume_action, get_creation_order,
    get_creation_outcome, get_volume_outcome, publish_volume, replace_wrapped_key,
    require_volume_quota, validate_new_volume,
};
pub use self::commits::handle_commit;
pub use self::controller_placement::relocate_detached_volume;
pub use self::copies::{
    count_confirmed_copies, count_confirmed_copies_without, count_copies, is_below_min_replicas,
    is_protected_disk, list_last_copies,
};
pub use self::enforcement::{confirm_closed_exports, require_applied, require_available};
pub use self::evacuation::{evacuate_node, require_evacuated};
pub use self::export_ports::{ExportPortRecord, merge_export_names};
pub use self::migration::{apply_migration_reports, move_committed_volumes};
use self::repair_owner::RepairOwners;
pub use self::repair_owner::{assign_repair_owners, return_to_export_node};
pub use self::replacement::{discard_old_record, rename_volume};
pub use self::replicas::{
    add_replica, clear_queued_flag, forget_former_disk, remove_replica, set_moving_replica,
};
pub use self::reports::{amend_volume_reports, apply_volume_reports};
pub use self::retention::describe_retained_drain;
pub use self::salvage::{add_salvage_candidate, start_salvage};
pub use self::snapshots::{
    add_snapshot, complete_intents, delete_snapshot, execute_snapshot_action, get_snapshot_outcome,
    publish_snapshot, require_unfailed_clone, validate_new_snapshot,
};
pub use self::states::{explain_volume_state, get_replica_state, get_volume_state, has_all_copies};
pub use self::volume::Volume;
use super::cluster::Cluster;
use super::nodes::LoadChange;
use super::placement;
use super::records::VolumeRecord;
use super::recovery::Recovery;
use super::term::Term;
use super::write_queue::WriteQueue;

/// Dereferences to the volumes by id, for reading.
#[derive(Default)]
pub struct Volumes {
    by_id: BTreeMap<VolumeId, Box<Volume>>,
    volume_ids: BTreeMap<String, VolumeId>,
    export_ports: BTreeMap<String, ExportPortRecord>,
    /// For each node, the volumes that list it in [`VolumeRecord::unfenced_nodes`], each with an
    /// assignments counter that closes the export, once one is known.
    closing_exports: BTreeMap<String, BTreeMap<VolumeId, Option<u64>>>,
    /// The destination of each active migration.
    migration_destinations: BTreeMap<VolumeId, String>,
    repair_owners: RepairOwners,
}

impl Deref for Volumes {
    type Target = BTreeMap<VolumeId, Box<Volume>>;

    fn deref(&self) -> &Self::Target {
        &self.by_id
    }
}

impl Volumes {
    pub fn find_record(&self, id: VolumeId) -> Option<&VolumeRecord> {
        Some(&self.by_id.get(&id)?.record)
    }

    pub fn get_ids_by_name(&self) -> &BTreeMap<String, VolumeId> {
        &self.volume_ids
    }

    pub fn load_export_port(&mut self, record: ExportPortRecord) {
        self.export_ports.insert(record.address.clone(), record);
    }

    /// The volumes of which node `name` may still serve an export that was taken from it.
    pub fn iter_closing_exports(&self, name: &str) -> impl Iterator<Item = VolumeId> {
        self.closing_exports.get(name).into_iter().flat_map(BTreeMap::keys).copied()
    }

    fn get_closing_exports_mut(&mut self, name: &str) -> &mut BTreeMap<VolumeId, Option<u64>> {
        self.closing_exports.entry(name.into()).or_default()
    }

    pub fn find_volume(&self, recovery: &Recovery, name: &str) -> Result<&Volume, ApiError> {
        self.volume_ids.get(name).map(|id| &*self.by_id[id]).ok_or_else(|| {
            ErrorCode::NotFound.with_message(match recovery.count_volumes() {
                0 => format!("volume {name:?} does not exist; see `pipevol volume list`"),
                _ => format!(
                    "volume {name:?} does not exist in the metadata, which may be old; see \
                     `pipevol metadata recover --dry-run`"
                ),
            })
        })
    }

    fn get_volume_mut(&mut self, id: VolumeId) -> &mut Volume {
        self.by_id.get_mut(&id).expect("a referenced volume has a record")
    }

    fn store_membership(
        &mut self,
        term: &Term,
        write_queue: &mut WriteQueue,
        id: VolumeId,
        mut membership: Membership,
    ) {
        membership.tag = term.get_record_key().compute_membership_tag(id, &membership);
        self.get_volume_mut(id).record.membership = membership;
        write_queue.put_record(&self.by_id[&id].record.to_membership_record());
    }
}

pub fn notify_controller(cluster: &mut Cluster, id: VolumeId) {
    let controller = cluster.volumes[&id].record.controller.clone();
    cluster.volumes.get_volume_mut(id).assignments_counter = cluster.nodes.notify_node(&controller);
    cluster.volumes.notify_destination(&mut cluster.nodes, id);
}

/// Adds a volume to memory only.
pub fn insert_volume(cluster: &mut Cluster, now: Instant, mut record: VolumeRecord) {
    let id = record.id;
    record.membership.tag =
        cluster.term.get_record_key().compute_membership_tag(id, &record.membership);
    cluster.volumes.volume_ids.insert(record.name.clone(), id);
    index_placement(cluster, &record, LoadChange::Add);
    cluster.images.track_volume(now, &record);
    cluster.volumes.by_id.insert(id, Box::new(Volume::new(record, now)));
    cluster.volumes.claim_export_names(&cluster.nodes, &mut cluster.write_queue, id);
    cluster.volumes.index_closing_exports(&mut cluster.nodes, id);
    cluster.repair.track_rebuilds(&cluster.volumes, now, id);
    notify_controller(cluster, id);
}

fn remove_volume(cluster: &mut Cluster, id: VolumeId) {
    notify_controller(cluster, id);
    let record = cluster.volumes.by_id.remove(&id).expect("a removed volume has a record").record;
    cluster.repair.forget_volume(&record);
    cluster.images.forget_volume(&record);
    cluster.volumes.migration_destinations.remove(&id);
    index_placement(cluster, &record, LoadChange::Subtract);
    for name in &record.unfenced_nodes {
        cluster.volumes.get_closing_exports_mut(name).remove(&id);
    }
    cluster.volumes.volume_ids.remove(&record.name);
    cluster.write_queue.delete_volume(&record);
}

/// Stores a change that leaves the size, controller, replicas and healthy set as they are.
fn update_volume(cluster: &mut Cluster, id: VolumeId, update: impl FnOnce(&mut VolumeRecord)) {
    let Volume { record, description, .. } = cluster.volumes.get_volume_mut(id);
    description.take();
    let previous_snapshots = record.snapshots.clone();
    update(record);
    record.description_version += 1;
    cluster.volumes.claim_export_names(&cluster.nodes, &mut cluster.write_queue, id);
    let record = &cluster.volumes[&id].record;
    cluster.write_queue.put_record(record);
    if record.snapshots != previous_snapshots {
        cluster.write_queue.put_record(&record.to_snapshot_list_record());
    }
}

/// Stores any change, and sends it to the volume's controller.
fn reconfigure_volume(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    update: impl FnOnce(&mut VolumeRecord),
) {
    let mut record = std::mem::take(&mut cluster.volumes.get_volume_mut(id).record);
    index_placement(cluster, &record, LoadChange::Subtract);
    update(&mut record);
    index_placement(cluster, &record, LoadChange::Add);
    cluster.images.track_volume(now, &record);
    update_volume(cluster, id, |stored| *stored = record);
    cluster.repair.track_rebuilds(&cluster.volumes, now, id);
    notify_controller(cluster, id);
}

/// Adds the volume to the load of its controller node and disks, or subtracts it.
fn index_placement(cluster: &mut Cluster, record: &VolumeRecord, change: LoadChange) {
    cluster.nodes.count_volume(record, change);
    match change {
        LoadChange::Add => cluster.volumes.repair_owners.add_volume(record),
        LoadChange::Subtract => cluster.volumes.repair_owners.remove_volume(record),
    }
    placement::rank_controller(cluster, &record.controller);
    for replica in &record.replicas {
        cluster.disks.count_replica(record, replica, change);
        let disk = &cluster.disks[&replica.disk].record;
        // A volume in service ends the withholding of the disk's permission.
        if !disk.unverified_stores.is_empty() {
            cluster.nodes.notify_node(&disk.node);
        }
        placement::rank_disk(cluster, replica.disk);
    }
}

/// Stores a new volume, and sends it to its controller.
pub fn add_volume(cluster: &mut Cluster, now: Instant, record: VolumeRecord) {
    cluster.write_queue.put_volume(&record);
    insert_volume(cluster, now, record);
}
