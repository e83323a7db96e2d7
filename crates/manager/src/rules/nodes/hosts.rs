//! Tracks the hosts of controller nodes. After a node has registered from another host, its reports say
//! nothing about the earlier one, which may still serve clients. A reboot looks like a copy of the host,
//! so it counts too. A takeover fences the earlier host, or an operator confirms that it has stopped.
//!
//! Each replica node stores the [`ControllerHost`] of every controller node, because the metadata can be lost.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use pipevol_api::{ControllerHost, FaultSettings, NodeIdentity, NodeRole, Registration};
use pipevol_protocol::{Checksum, VolumeId};

use super::Nodes;
use super::node::Node;
use crate::rules::cluster::Cluster;
use crate::rules::records::{NodeMode, NodeRecord};
use crate::rules::recovery::Recovery;
use crate::rules::term::Term;
use crate::rules::validation::MAX_COUNTER;
use crate::rules::volumes::{self, Volumes};
use crate::rules::warm_up::WarmUp;
use crate::rules::write_queue::WriteQueue;

/// An announcement sends every controller node's host to every replica node, so the changes of a site's
/// reboot share one. A replica node that lags has the earlier host, which differs from the new one too.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(5);

impl NodeRecord {
    pub(super) fn get_host(&self) -> ControllerHost {
        let is_sole_host = self.role == NodeRole::Controller
            && !self.is_removed()
            && !self.has_untracked_host
            && self.unfenced_volumes.is_empty();
        let Registration { address, lock_id, .. } = self.registration;
        let fingerprint = is_sole_host.then(|| {
            Checksum::compute(
                format!("{} {address} {}", self.serial, lock_id.unwrap_or(0)).as_bytes(),
            )
            .0
        });
        ControllerHost { generation: self.host_generation, fingerprint }
    }
}

impl Nodes {
    pub fn iter_controllers(&self) -> impl Iterator<Item = &NodeRecord> {
        let records = self.by_name.values().map(|node| &node.record);
        records.filter(|record| record.role == NodeRole::Controller && !record.is_removed())
    }

    /// The controller nodes that the [`pipevol_api::Permissions`] of `node` must list. The node keeps them, so
    /// there are none if its assignments of `known_counter` had the current ones.
    pub(super) fn iter_unknown_controllers(
        &self,
        node: &Node,
        known_counter: Option<u64>,
    ) -> impl Iterator<Item = &NodeRecord> {
        let (revision, first_counter) = node.controllers_revision;
        let is_known =
            revision == self.controllers_revision && known_counter >= Some(first_counter);
        let is_listed = node.record.role == NodeRole::Replica && !is_known;
        is_listed.then(|| self.iter_controllers()).into_iter().flatten()
    }

    /// `hosts` is from replica node `name`, and is empty if it has not changed.
    pub(super) fn track_reported_hosts(
        &mut self,
        write_queue: &mut WriteQueue,
        name: &str,
        hosts: BTreeMap<String, ControllerHost>,
    ) {
        if hosts.is_empty() {
            return;
        }
        let (listed, unlisted): (BTreeMap<_, _>, _) =
            hosts.into_iter().partition(|(controller, _)| self.by_name.contains_key(controller));
        let node = self.get_node_mut(name);
        node.unlisted_hosts = unlisted;
        let is_unseen = std::mem::take(&mut node.has_unseen_hosts);
        for (controller, mut host) in listed {
            // The record's generation was reached without this node, so it does not supersede its report.
            if is_unseen {
                host.generation =
                    host.generation.max(self.by_name[&controller].record.host_generation);
            }
            write_queue.start_group();
            self.compare_host(write_queue, &controller, host);
        }
    }

    /// Call this when node `name` gets its first record.
    pub(super) fn compare_reported_hosts(&mut self, write_queue: &mut WriteQueue, name: &str) {
        let reported =
            self.by_name.values_mut().filter_map(|node| node.unlisted_hosts.remove(name));
        for host in Vec::from_iter(reported) {
            self.compare_host(write_queue, name, host);
        }
    }

    /// A report from before the record's generation is outdated. Any other host may still serve.
    fn compare_host(&mut self, write_queue: &mut WriteQueue, name: &str, reported: ControllerHost) {
        let record = &self.by_name[name].record;
        let recorded = record.get_host();
        if record.role == NodeRole::Controller
            && reported != recorded
            && (recorded.generation..=MAX_COUNTER).contains(&reported.generation)
        {
            self.update_node(write_queue, name, |record| {
                record.has_untracked_host |= reported.fingerprint != recorded.fingerprint;
                record.host_generation = reported.generation + 1;
            });
        }
    }

    fn announce_hosts_if_due(&mut self, now: Instant) {
        if self.hosts_announced_at.is_none_or(|time| now - time >= ANNOUNCEMENT_INTERVAL)
            && std::mem::take(&mut self.has_unannounced_hosts)
        {
            self.hosts_announced_at = Some(now);
            self.announce_controllers();
        }
    }

    pub(super) fn announce_controllers(&mut self) {
        let replicas =
            self.by_name.iter().filter(|(_, node)| node.record.role == NodeRole::Replica);
        for name in Vec::from_iter(replicas.map(|(name, _)| name.clone())) {
            self.notify_node(&name);
        }
    }

    /// `serials` is empty if it has not changed.
    pub(super) fn track_unlisted_controllers(
        &mut self,
        write_queue: &mut WriteQueue,
        name: &str,
        mut serials: BTreeMap<String, u64>,
    ) {
        if !serials.is_empty() {
            for (controller, serial) in &serials {
                if self.by_name.get(controller).is_some_and(|Node { record, .. }| {
                    record.role == NodeRole::Controller
                        && !record.has_untracked_host
                        && self.is_earlier_credential(controller, *serial, record.serial)
                }) {
                    write_queue.start_group();
                    self.update_node(write_queue, controller, |record| {
                        record.has_untracked_host = true
                    });
                }
            }
            serials.retain(|controller, serial| {
                self.by_name.get(controller).is_none_or(|node| node.record.serial < *serial)
            });
            self.get_node_mut(name).unlisted_controllers = serials;
        }
    }

    /// Whether `registration` may come from another host than the controller node's recorded one. A copy
    /// of that host has the same credential.
    fn is_replacing_host(&self, identity: &NodeIdentity, registration: &Registration) -> bool {
        self.by_name.get(&identity.name).is_some_and(|Node { record, .. }| {
            let previous = &record.registration;
            let lock_ids = registration.lock_id.zip(previous.lock_id);
            let has_moved = registration.incarnation != previous.incarnation
                && (registration.address != previous.address
                    || lock_ids.is_some_and(|(new, old)| new != old));
            record.role == NodeRole::Controller
                && !record.is_removed()
                && (identity.serial > record.serial || has_moved)
        })
    }

    /// The [`NodeRecord::has_untracked_host`] of the node's record after `registration`.
    pub(super) fn has_untracked_host(
        &self,
        identity: &NodeIdentity,
        registration: &Registration,
    ) -> bool {
        if identity.role != NodeRole::Controller {
            return false;
        }
        let name = &identity.name;
        let record = self.by_name.get(name).map(|node| &node.record);
        if let Some(record) = record.filter(|record| !record.is_removed()) {
            return record.has_untracked_host || self.is_replacing_host(identity, registration);
        }
        let mut serials =
            self.by_name.values().filter_map(|node| node.unlisted_controllers.get(name));
        serials.any(|serial| self.is_earlier_credential(name, *serial, identity.serial))
    }

    /// Whether `serial` precedes `current_serial`, and no recorded replacement or removal has revoked it.
    fn is_earlier_credential(&self, name: &str, serial: u64, current_serial: u64) -> bool {
        (self.get_min_serial(name)..current_serial).contains(&serial)
    }

    /// The metadata is current once every replica node has reported, and none contradicts it.
    fn clear_untracked_hosts(
        &mut self,
        warm_up: &WarmUp,
        recovery: &Recovery,
        write_queue: &mut WriteQueue,
    ) {
        let untracked = self.iter_controllers().filter(|record| record.has_untracked_host);
        let names = Vec::from_iter(untracked.map(|record| record.name.clone()));
        let is_unreported = |node @ Node { record, .. }: &Node| {
            let is_inspecting = node.session.is_some() && !node.has_inspected_stores();
            record.role == NodeRole::Replica
                && !record.is_removed()
                && (is_inspecting || !warm_up.has_reported(&record.name))
        };
        if names.is_empty()
            || warm_up.is_active()
            || recovery.count_volumes() > 0
            || self.by_name.values().any(is_unreported)
        {
            return;
        }
        for name in names {
            write_queue.start_group();
            self.update_node(write_queue, &name, |record| record.has_untracked_host = false);
        }
    }

    /// A controller node whose earlier host may still serve an export of volume `id`.
    pub fn find_replaced_node(&self, id: VolumeId) -> Option<&String> {
        let mut records = self.by_name.values().map(|node| &node.record);
        records.find(|record| record.unfenced_volumes.contains(&id)).map(|record| &record.name)
    }

    /// The `unfenced_volumes` of the node's record after `registration`.
    pub(super) fn list_unfenced_volumes(
        &self,
        volumes: &Volumes,
        identity: &NodeIdentity,
        registration: &Registration,
    ) -> BTreeSet<VolumeId> {
        let Some(node) = self.by_name.get(&identity.name).filter(|node| !node.record.is_removed())
        else {
            return BTreeSet::new();
        };
        let mut unfenced = node.record.unfenced_volumes.clone();
        if self.is_replacing_host(identity, registration) {
            let attached = node.volumes.iter().filter(|id| !volumes[id].record.exports.is_empty());
            unfenced.extend(attached.copied().chain(volumes.iter_closing_exports(&identity.name)));
        }
        unfenced
    }

    /// Call this before the volume `id` leaves its controller node. See [`NodeRecord::former_volumes`].
    pub fn record_former_volume(
        &mut self,
        volumes: &Volumes,
        write_queue: &mut WriteQueue,
        id: VolumeId,
    ) {
        let node = &self.by_name[&volumes[&id].record.controller];
        if !node.is_up() && !node.record.former_volumes.contains(&id) {
            // One write then covers the moves of all its volumes.
            let (name, volumes) = (node.record.name.clone(), node.volumes.clone());
            self.update_node(write_queue, &name, |record| record.former_volumes.extend(volumes));
        }
    }

    pub(super) fn forget_former_volumes(
        &mut self,
        warm_up: &WarmUp,
        write_queue: &mut WriteQueue,
        name: &str,
    ) {
        let node = &self.by_name[name];
        // During the warm-up, a node keeps the volumes that its assignments omit.
        if !node.record.former_volumes.is_empty() && node.has_applied_all() && !warm_up.is_active()
        {
            write_queue.start_group();
            self.update_node(write_queue, name, |record| record.former_volumes.clear());
        }
    }

    /// Gives such a node a record, so that it can be removed.
    pub(super) fn record_unlisted_controller(&mut self, term: &Term, now: Instant, name: &str) {
        // A serial is the time of its join. A reported one could lock the name out for good.
        let serial = term.get_unix_time_ms(now);
        if let Some(node) = self.by_name.get_mut(name) {
            node.record.serial = node.record.serial.max(serial);
            return;
        }
        let record = NodeRecord {
            name: name.into(),
            role: NodeRole::Controller,
            mode: NodeMode::Active,
            serial,
            replacement_serial: None,
            registration: Registration {
                master_key_ids: Vec::new(),
                cluster_id: term.get_options().cluster_id,
                incarnation: 0,
                host: name.into(),
                rack: None,
                address: SocketAddr::new(Ipv4Addr::UNSPECIFIED.into(), 0),
                pid: 0,
                data_dir: Default::default(),
                core_count: 0,
                lock_id: None,
                is_returning: false,
                feature_level: Default::default(),
            },
            faults: FaultSettings::default(),
            restart: None,
            proves_metadata_loss: false,
            maintenance_ends_at_ms: None,
            former_volumes: BTreeSet::new(),
            unfenced_volumes: BTreeSet::new(),
            has_untracked_host: false,
            host_generation: 0,
        };
        self.by_name.insert(name.into(), Node::new(record, now));
    }
}

/// Ends the tracking of the volumes that a takeover has fenced or that are deleted, or of all if node `name` is
/// removed. This covers a takeover in recovery mode, whose commits do not change the record.
pub(super) fn confirm_fenced_host(cluster: &mut Cluster, name: &str) {
    let record = &cluster.nodes[name].record;
    let fenced = record.unfenced_volumes.iter().copied().filter(|id| {
        record.is_removed()
            || cluster.volumes.get(id).is_none_or(|volume| volume.has_fenced_predecessors())
    });
    for id in Vec::from_iter(fenced) {
        cluster.write_queue.start_group();
        forget_unfenced_volume(cluster, id, name);
    }
}

/// A volume may have moved since its host was tracked, and its new node's reports do not end that.
pub(super) fn sweep_hosts(cluster: &mut Cluster, now: Instant) {
    let replaced =
        cluster.nodes.iter_controllers().filter(|record| !record.unfenced_volumes.is_empty());
    for name in Vec::from_iter(replaced.map(|record| record.name.clone())) {
        confirm_fenced_host(cluster, &name);
    }
    cluster.nodes.clear_untracked_hosts(
        &cluster.warm_up,
        &cluster.recovery,
        &mut cluster.write_queue,
    );
    cluster.nodes.announce_hosts_if_due(now);
}

/// An operator declares that no earlier host of controller node `name` runs.
pub(super) fn confirm_host(cluster: &mut Cluster, name: &str) {
    let mut ids = cluster.nodes[name].record.unfenced_volumes.clone();
    cluster.nodes.update_node(&mut cluster.write_queue, name, |record| {
        (record.unfenced_volumes, record.has_untracked_host) = Default::default();
    });
    ids.retain(|id| cluster.volumes.contains_key(id));
    ids.into_iter().for_each(|id| volumes::notify_controller(cluster, id));
}

pub fn forget_unfenced_volume(cluster: &mut Cluster, id: VolumeId, name: &str) {
    cluster.nodes.update_node(&mut cluster.write_queue, name, |record| {
        _ = record.unfenced_volumes.remove(&id)
    });
    if cluster.volumes.contains_key(&id) {
        volumes::notify_controller(cluster, id);
    }
}
