//! The nodes and their disks: records, credentials, sessions and reports.
//!
//! Only this module changes a [`Node`] or a [`Disk`]. Other modules read them through [`Nodes`] and
//! [`Disks`], and change them through the `pub` methods of those types and the functions exported here.

mod commands;
mod disk_commands;
mod disk_reports;
mod disk_states;
mod disks;
mod hosts;
mod isolation;
mod joins;
mod maintenance;
mod node;
mod restarts;
mod sessions;
mod versions;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Deref;
use std::time::Instant;

use pipevol_api::{ApiError, ErrorCode, NodeRole, Revocations};
use pipevol_protocol::VolumeId;

pub use self::commands::{
    execute_node_action, find_removal_refusal_reason, get_drain_progress, get_node_outcome,
    measure_drain,
};
pub use self::disk_commands::{execute_disk_action, get_disk_drain_progress, get_disk_outcome};
pub use self::disk_reports::{is_disk_move_due, mark_unconfigured_disks_lost};
pub use self::disk_states::describe_disk;
pub use self::disks::{Disk, Disks, forget_unused_disks, verify_stores};
pub use self::hosts::forget_unfenced_volume;
pub use self::joins::{admit_node, record_join_token, revoke_credentials};
pub use self::maintenance::expire_maintenance_periods;
pub use self::node::Node;
pub use self::restarts::find_restart_order;
pub use self::sessions::{
    SessionId, expire_sessions, handle_disconnect, handle_heartbeat, handle_registration,
    is_report_complete,
};
pub use self::versions::find_active_refusal;
use super::records::{NodeRecord, VolumeRecord};
use super::write_queue::WriteQueue;

/// Dereferences to the nodes by name, for reading.
pub struct Nodes {
    by_name: BTreeMap<String, Node>,
    revocations: Revocations,
    /// The name of this manager's own node.
    leader_name: String,
    standby_addresses: BTreeMap<String, SocketAddr>,
    /// The nodes whose assignments have changed since they were last sent.
    changed_nodes: BTreeSet<String>,
    /// Some controller node's host has changed since `hosts_announced_at`.
    has_unannounced_hosts: bool,
    hosts_announced_at: Option<Instant>,
    /// Increases with each change of a controller node's record.
    controllers_revision: u64,
}

impl Deref for Nodes {
    type Target = BTreeMap<String, Node>;

    fn deref(&self) -> &Self::Target {
        &self.by_name
    }
}

impl Nodes {
    pub fn new(leader_name: String) -> Self {
        Self {
            by_name: BTreeMap::new(),
            revocations: Revocations::new(),
            leader_name,
            standby_addresses: BTreeMap::new(),
            changed_nodes: BTreeSet::new(),
            has_unannounced_hosts: false,
            hosts_announced_at: None,
            controllers_revision: 0,
        }
    }

    pub fn load_node(&mut self, now: Instant, record: NodeRecord) {
        let name = record.name.clone();
        self.by_name.insert(name.clone(), Node::new(record, now));
        self.index_node(&name);
    }

    pub fn pop_changed_node(&mut self) -> Option<String> {
        self.changed_nodes.pop_first()
    }

    /// Adds the volume to the load of its controller node, or subtracts it.
    pub fn count_volume(&mut self, record: &VolumeRecord, change: LoadChange) {
        let node = self.get_node_mut(&record.controller);
        let store_count = u64::from(record.shard_count) * record.replicas.len() as u64;
        change.apply_to_set(&mut node.volumes, record.id);
        change.apply_to_sum(&mut node.linked_store_count, store_count);
    }

    /// See [`NodeRecord::proves_metadata_loss`].
    pub fn iter_unrecorded_nodes(&self) -> impl Iterator<Item = &String> {
        self.by_name
            .iter()
            .filter(|(_, node)| node.record.proves_metadata_loss)
            .map(|(name, _)| name)
    }

    pub fn clear_metadata_loss(&mut self, write_queue: &mut WriteQueue, name: &str) {
        self.update_node(write_queue, name, |record| record.proves_metadata_loss = false);
    }

    pub fn find_node(&self, name: &str) -> Result<&Node, ApiError> {
        self.by_name.get(name).filter(|node| !node.record.is_removed()).ok_or_else(|| {
            ErrorCode::NotFound
                .with_message(format!("node {name:?} does not exist; see `pipevol node list`"))
        })
    }

    fn get_node_mut(&mut self, name: &str) -> &mut Node {
        self.by_name.get_mut(name).expect("a referenced node has a record")
    }

    fn update_node(
        &mut self,
        write_queue: &mut WriteQueue,
        name: &str,
        update: impl FnOnce(&mut NodeRecord),
    ) {
        let record = &mut self.get_node_mut(name).record;
        let previous_host = record.get_host();
        update(record);
        if record.get_host().fingerprint != previous_host.fingerprint {
            record.host_generation += 1;
        }
        self.has_unannounced_hosts |= record.get_host() != previous_host;
        write_queue.put_record(&self.by_name[name].record);
        self.index_node(name);
    }

    /// Every response lists the standbys, so that must not take a pass over all nodes.
    fn index_node(&mut self, name: &str) {
        let record = &self.by_name[name].record;
        self.controllers_revision += u64::from(record.role == NodeRole::Controller);
        if record.is_removed() {
            self.standby_addresses.remove(name);
        } else if record.role == NodeRole::Manager && name != self.leader_name {
            self.standby_addresses.insert(name.into(), record.registration.address);
        }
    }

    /// Gives the node's assignments a new version, and returns its counter.
    pub fn notify_node(&mut self, name: &str) -> u64 {
        self.changed_nodes.insert(name.into());
        let revision = self.controllers_revision;
        let node = self.get_node_mut(name);
        node.assignments_counter += 1;
        if node.controllers_revision.0 != revision {
            node.controllers_revision = (revision, node.assignments_counter);
        }
        node.assignments_counter
    }

    pub fn notify_all_nodes(&mut self) {
        for name in Vec::from_iter(self.by_name.keys().cloned()) {
            self.notify_node(&name);
        }
    }

    pub fn list_standby_addresses(&self) -> Vec<SocketAddr> {
        self.standby_addresses.values().copied().collect()
    }
}

/// Whether a volume is added to the load of a node or disk, or subtracted from it.
#[derive(Clone, Copy)]
pub enum LoadChange {
    Add,
    Subtract,
}

impl LoadChange {
    fn apply_to_set(self, volumes: &mut BTreeSet<VolumeId>, id: VolumeId) {
        match self {
            Self::Add => volumes.insert(id),
            Self::Subtract => volumes.remove(&id),
        };
    }

    fn apply_to_sum(self, sum: &mut u64, amount: u64) {
        *sum = match self {
            Self::Add => sum.strict_add(amount),
            Self::Subtract => sum.strict_sub(amount),
        };
    }
}

/// The volumes that have their controller or a replica on `node`.
pub fn list_node_volumes(disks: &Disks, node: &Node) -> BTreeSet<VolumeId> {
    let placed = node.disks.iter().flat_map(|disk| &disks[disk].volumes);
    placed.chain(&node.volumes).copied().collect()
}
