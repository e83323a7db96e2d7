//! Gives an attached volume whose controller node is lost to another node, which only repairs it.
//!
//! The exports stay recorded for their own node, and the volume returns there with that node. This is no
//! detach, so a client that survives still learns of any loss. See journal/repair-owner.md.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use pipevol_api::EventKind;
use pipevol_protocol::{DiskId, FeatureLevel, VolumeId};

use super::controller_placement::release_controller;
use super::copies::count_confirmed_copies;
use super::{Volume, Volumes, reconfigure_volume};
use crate::rules::cluster::Cluster;
use crate::rules::records::VolumeRecord;
use crate::rules::repair;
use crate::rules::term::SWEEP_INTERVAL;

#[derive(Default)]
pub(super) struct RepairOwners {
    /// The volumes that have one, by [`VolumeRecord::export_node`].
    volumes: BTreeSet<(String, VolumeId)>,
    /// For each attached volume on a node that is down, the time for which the manager has reached a member.
    orphaned_durations: BTreeMap<VolumeId, Duration>,
}

impl RepairOwners {
    pub fn add_volume(&mut self, record: &VolumeRecord) {
        self.volumes.extend(record.export_node.clone().map(|name| (name, record.id)));
    }

    pub fn remove_volume(&mut self, record: &VolumeRecord) {
        record.export_node.clone().map(|name| self.volumes.remove(&(name, record.id)));
    }
}

impl Volumes {
    /// The volumes whose exports are on node `name`, and which another node owns for their repair.
    pub fn iter_displaced_volumes(&self, name: &str) -> impl Iterator<Item = VolumeId> + use<'_> {
        let range = (name.to_owned(), VolumeId(0))..=(name.to_owned(), VolumeId(u128::MAX));
        self.repair_owners.volumes.range(range).map(|(_, id)| *id)
    }

    /// The volumes that have an export on `node`.
    pub fn list_attached_volumes(&self, node: &crate::rules::nodes::Node) -> Vec<VolumeId> {
        let name = &node.record.name;
        let ids = node.volumes.iter().copied().chain(self.iter_displaced_volumes(name));
        Vec::from_iter(ids.filter(|id| {
            let record = &self[id].record;
            !record.exports.is_empty() && record.get_export_node() == name
        }))
    }
}

/// Call this in each sweep, with the volumes whose controller node is down.
pub fn assign_repair_owners(cluster: &mut Cluster, now: Instant, ids: Vec<VolumeId>) {
    let previous = std::mem::take(&mut cluster.volumes.repair_owners.orphaned_durations);
    for id in ids {
        let volume = &cluster.volumes[&id];
        // After an outage of the whole site, the controller nodes get the grace period too.
        if volume.record.exports.is_empty()
            || volume.record.export_node.is_some()
            || iter_reachable_members(cluster, volume).next().is_none()
        {
            continue;
        }
        let duration = previous.get(&id).copied().unwrap_or_default() + SWEEP_INTERVAL;
        let absence = duration + cluster.term.get_node_timeout();
        if absence > cluster.term.get_replacement_grace()
            && needs_repair_owner(cluster, volume)
            && let Ok(node) = cluster.placement.choose_controller()
        {
            tracing::debug!("manager gives an attached volume to a repair owner");
            transfer_volume(cluster, now, id, node);
        } else {
            cluster.volumes.repair_owners.orphaned_durations.insert(id, duration);
        }
    }
    let names = cluster.volumes.repair_owners.volumes.iter().map(|(name, _)| name.clone());
    for name in BTreeSet::from_iter(names) {
        return_to_export_node(cluster, now, &name);
    }
}

fn iter_reachable_members(cluster: &Cluster, volume: &Volume) -> impl Iterator<Item = DiskId> {
    let members = volume.record.membership.healthy_set.iter().copied();
    members.filter(|disk| cluster.disks[disk].is_usable())
}

/// A controller that has lost only the manager still serves. It needs every member for that, so the
/// reachable ones show whether it does.
fn needs_repair_owner(cluster: &Cluster, volume: &Volume) -> bool {
    let record = &volume.record;
    let is_unlinked = |disk: DiskId| {
        let session = cluster.get_disk_node(disk).session.as_ref();
        session.is_some_and(|session| session.unlinked_replicas.contains(&(disk, record.id)))
    };
    let replica_count = usize::from(record.replica_count);
    let copy_count = count_confirmed_copies(&cluster.disks, &cluster.placement, volume);
    let needs_repair = match cluster.nodes[&record.controller].record.is_in_maintenance() {
        true => copy_count < replica_count.min(2),
        false => {
            copy_count < replica_count
                || record.replicas.len() > replica_count
                || repair::select_retained_disks(cluster, record).len() < replica_count
        }
    };
    // A move would end a migration, whose commit is the way to continue without the source.
    needs_repair
        && record.find_active_migration().is_none()
        && cluster.feature_gate.get_level() >= FeatureLevel::V6
        && !cluster.warm_up.is_active()
        && !cluster.is_record_suspect(record.id)
        && iter_reachable_members(cluster, volume).all(is_unlinked)
}

/// Call this before node `name` gets assignments, which would otherwise close the exports that it has opened again.
pub fn return_to_export_node(cluster: &mut Cluster, now: Instant, name: &str) {
    for id in Vec::from_iter(cluster.volumes.iter_displaced_volumes(name)) {
        if cluster.nodes[name].is_up() && !cluster.is_record_suspect(id) {
            tracing::debug!("volume returns from its repair owner");
            transfer_volume(cluster, now, id, name.into());
        }
    }
}

/// Makes `node` the owner, and leaves the exports where they are.
pub(super) fn transfer_volume(cluster: &mut Cluster, now: Instant, id: VolumeId, node: String) {
    cluster.write_queue.start_group();
    let record = &cluster.volumes[&id].record;
    let export_node = Some(record.get_export_node().clone()).filter(|name| *name != node);
    let message = match &export_node {
        Some(name) => format!(
            "node {node} repairs volume {}, because node {name} is down; its exports stay on {name}",
            record.name
        ),
        None => format!("volume {} returns to node {node} with its exports", record.name),
    };
    cluster.record_event(now, EventKind::ControllerMoved, Some(id), Some(&node), message);
    release_controller(cluster, now, id);
    reconfigure_volume(cluster, now, id, |record| {
        (record.controller, record.export_node) = (node, export_node);
    });
}
