//! Which controller nodes may serve a volume in recovery mode without the manager's knowledge.
//!
//! The volume may have moved to any of them since its reported replicas were last members, and the
//! metadata may not list that node. So each replica node stores the names of all controller nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Instant;

use pipevol_api::{ApiError, ErrorCode, FaultSettings, NodeIdentity, NodeRole, Registration};
use pipevol_protocol::VolumeId;

use super::assessment::Assessment;
use crate::rules::Manager;
use crate::rules::records::{NodeMode, NodeRecord};
use crate::rules::state::Node;

impl Manager {
    /// See [`pipevol_api::Permissions::controller_serials`].
    pub(in crate::rules) fn list_controller_serials(&self, node: &Node) -> BTreeMap<String, u64> {
        match node.record.role {
            NodeRole::Replica => {
                self.iter_controllers().map(|record| (record.name.clone(), record.serial)).collect()
            }
            _ => BTreeMap::new(),
        }
    }

    pub(in crate::rules) fn announce_controllers(&mut self) {
        let replicas = self.nodes.iter().filter(|(_, node)| node.record.role == NodeRole::Replica);
        for name in Vec::from_iter(replicas.map(|(name, _)| name.clone())) {
            self.notify_node(&name);
        }
    }

    /// `serials` is empty if it has not changed.
    pub(in crate::rules) fn track_unlisted_controllers(
        &mut self,
        name: &str,
        mut serials: BTreeMap<String, u64>,
    ) {
        if !serials.is_empty() {
            for (controller, serial) in &serials {
                if self.nodes.get(controller).is_some_and(|Node { record, .. }| {
                    record.role == NodeRole::Controller
                        && !record.has_untracked_host
                        && self.is_earlier_credential(controller, *serial, record.serial)
                }) {
                    self.write_queue.start_group();
                    self.update_node(controller, |record| record.has_untracked_host = true);
                }
            }
            serials.retain(|controller, serial| {
                self.nodes.get(controller).is_none_or(|node| node.record.serial < *serial)
            });
            self.get_node_mut(name).unlisted_controllers = serials;
        }
    }

    /// The [`NodeRecord::has_untracked_host`] of the node's record after `registration`.
    pub(in crate::rules) fn has_untracked_host(
        &self,
        identity: &NodeIdentity,
        registration: &Registration,
    ) -> bool {
        if identity.role != NodeRole::Controller {
            return false;
        }
        let name = &identity.name;
        let record = self.nodes.get(name).map(|node| &node.record);
        if let Some(record) = record.filter(|record| !record.is_removed()) {
            return record.has_untracked_host || self.is_replacing_host(identity, registration);
        }
        let mut serials =
            self.nodes.values().filter_map(|node| node.unlisted_controllers.get(name));
        serials.any(|serial| self.is_earlier_credential(name, *serial, identity.serial))
    }

    /// Whether `serial` precedes `current_serial`, and no recorded replacement or removal has revoked it.
    fn is_earlier_credential(&self, name: &str, serial: u64, current_serial: u64) -> bool {
        (self.get_min_serial(name)..current_serial).contains(&serial)
    }

    /// The metadata is current once every replica node has reported, and none contradicts it.
    pub(in crate::rules) fn clear_untracked_hosts(&mut self) {
        let untracked = self.iter_controllers().filter(|record| record.has_untracked_host);
        let names = Vec::from_iter(untracked.map(|record| record.name.clone()));
        let is_unreported = |Node { record, .. }: &Node| {
            record.role == NodeRole::Replica
                && !record.is_removed()
                && !self.warm_up.has_reported(&record.name)
        };
        if names.is_empty()
            || self.is_warming_up()
            || self.recovery.count_volumes() > 0
            || self.nodes.values().any(is_unreported)
        {
            return;
        }
        for name in names {
            self.write_queue.start_group();
            self.update_node(&name, |record| record.has_untracked_host = false);
        }
    }

    /// Call this before the volume `id` leaves its controller node. See [`NodeRecord::former_volumes`].
    pub(in crate::rules) fn record_former_volume(&mut self, id: VolumeId) {
        let node = &self.nodes[&self.volumes[&id].record.controller];
        if !node.is_up() && !node.record.former_volumes.contains(&id) {
            // One write then covers the moves of all its volumes.
            let (name, volumes) = (node.record.name.clone(), node.volumes.clone());
            self.update_node(&name, |record| record.former_volumes.extend(volumes));
        }
    }

    pub(in crate::rules) fn forget_former_volumes(&mut self, name: &str) {
        let node = &self.nodes[name];
        // During the warm-up, a node keeps the volumes that its assignments omit.
        if !node.record.former_volumes.is_empty() && node.has_applied_all() && !self.is_warming_up()
        {
            self.write_queue.start_group();
            self.update_node(name, |record| record.former_volumes.clear());
        }
    }

    /// A silent controller may serve from the missing members, through which alone it could be fenced.
    pub(super) fn require_reporting_controllers(
        &self,
        assessment: &Assessment,
        action: &str,
    ) -> Result<(), ApiError> {
        let untracked = self.iter_controllers().find(|record| record.has_untracked_host);
        if let Some(name) =
            self.find_replaced_node(assessment.id).or(untracked.map(|record| &record.name))
        {
            return Err(ErrorCode::FailedPrecondition.with_message(format!(
                "cannot {action} volume {}: node {name} has a new credential or address, and its \
                 earlier host may still serve its clients. Start or reconnect the missing replicas. Or \
                 stop that host for good, stop node {name}, run `pipevol node remove {name}`, and join \
                 the node again; then repeat this command",
                assessment.get_name()
            )));
        }
        let is_silent = |name: &&String| {
            self.nodes.get(*name).is_none_or(|node| !node.is_up() && !self.is_revoked(&node.record))
        };
        let listed = self.iter_controllers().map(|record| &record.name);
        let unreported = listed.filter(|name| !self.warm_up.has_reported(name));
        let names = assessment.iter_named_controllers().chain(unreported);
        let names = names.filter(is_silent).chain(self.iter_reported_controllers());
        let mut silent_names = BTreeSet::from_iter(names).into_iter();
        let Some(name) = silent_names.next() else { return Ok(()) };
        let others = match silent_names.len() {
            0 => String::new(),
            count => format!(". Other such nodes: {count}"),
        };
        Err(ErrorCode::FailedPrecondition.with_message(format!(
            "cannot {action} volume {}: node {name} is down or cut off from the manager, and may still \
             serve its clients. Start or reconnect that node, or stop it for good and run `pipevol node \
             remove {name}`; then repeat this command{others}",
            assessment.get_name()
        )))
    }

    /// Whether `name` is a controller node whose current credential the metadata lacks.
    pub(in crate::rules) fn is_unlisted_controller(&self, name: &str) -> bool {
        let is_named =
            |assessment: Assessment| assessment.iter_named_controllers().any(|other| other == name);
        self.iter_reported_controllers().any(|other| other == name)
            || (!self.nodes.contains_key(name) && self.iter_assessments().any(is_named))
    }

    /// Gives such a node a record, so that it can be removed.
    pub(in crate::rules) fn record_unlisted_controller(&mut self, now: Instant, name: &str) {
        // A serial is the time of its join. A reported one could lock the name out for good.
        let serial = self.get_unix_time_ms(now);
        if let Some(node) = self.nodes.get_mut(name) {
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
                cluster_id: self.options.cluster_id,
                incarnation: 0,
                host: name.into(),
                rack: None,
                address: SocketAddr::new(Ipv4Addr::UNSPECIFIED.into(), 0),
                pid: 0,
                data_dir: Default::default(),
                core_count: 0,
                is_returning: false,
            },
            faults: FaultSettings::default(),
            proves_metadata_loss: false,
            maintenance_ends_at_ms: None,
            former_volumes: BTreeSet::new(),
            unfenced_volumes: BTreeSet::new(),
            has_untracked_host: false,
        };
        self.nodes.insert(name.into(), Node::new(record, now));
    }

    fn iter_controllers(&self) -> impl Iterator<Item = &NodeRecord> {
        let records = self.nodes.values().map(|node| &node.record);
        records.filter(|record| record.role == NodeRole::Controller && !record.is_removed())
    }

    /// The controller nodes that have a valid credential of which the metadata has no record.
    fn iter_reported_controllers(&self) -> impl Iterator<Item = &String> {
        let nodes = self.nodes.values().filter(|node| !self.is_revoked(&node.record));
        let unlisted =
            nodes.flat_map(|node| &node.unlisted_controllers).filter(|(name, serial)| {
                let is_outdated = |Node { record, .. }: &Node| {
                    record.role == NodeRole::Controller && self.is_revoked(record)
                };
                self.nodes.get(*name).is_none_or(is_outdated)
                    && **serial >= self.get_min_serial(name)
            });
        unlisted.map(|(name, _)| name)
    }
}

impl<'a> Assessment<'a> {
    fn iter_named_controllers(&self) -> impl Iterator<Item = &'a String> + use<'a> {
        let records = self.record.into_iter().chain(self.description);
        records.flat_map(|record| record.unfenced_nodes.iter().chain([&record.controller]))
    }
}
