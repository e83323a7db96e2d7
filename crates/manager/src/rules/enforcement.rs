//! Decides when a recorded change is in effect. A node without a session has applied nothing, and may
//! still serve.
//!
//! An export that the record takes from a node has ended only once that node has applied the change,
//! a takeover on another node has fenced it, or an operator has removed it. After a node has registered
//! with a new credential or from a new address, its reports say nothing about the earlier host.

use std::collections::BTreeSet;
use std::time::Instant;

use pipevol_api::{ApiError, ErrorCode, NodeIdentity, NodeRole, Registration};
use pipevol_protocol::VolumeId;

use super::state::{Node, Volume};
use super::{Manager, SWEEP_INTERVAL};

impl Manager {
    /// Gives [`ErrorCode::Pending`] while `node` may be about to apply `counter`.
    pub(super) fn require_applied(
        &self,
        now: Instant,
        node: &Node,
        counter: u64,
    ) -> Result<(), ApiError> {
        if node.has_applied(counter) {
            return Ok(());
        }
        let name = &node.record.name;
        Err(match self.may_report_soon(now, node) {
            true => ErrorCode::Pending
                .with_message(format!("node {name} has not applied the change yet")),
            false => ErrorCode::FailedPrecondition.with_message(format!(
                "the change is recorded but not in effect, because node {name} is down or cut off \
                 from the manager; it takes effect when that node returns"
            )),
        })
    }

    /// Succeeds once every export of the volume follows its record.
    pub(super) fn require_enforced(&self, now: Instant, volume: &Volume) -> Result<(), ApiError> {
        self.require_recovered(now, volume.record.id, false)?;
        self.require_closed_exports(now, volume, None)?;
        let node = &self.nodes[&volume.record.controller];
        if node.session.is_none() && volume.record.exports.is_empty() {
            return Ok(());
        }
        self.require_applied(now, node, volume.assignments_counter)
    }

    /// Succeeds if no restart of the volume's controller node can give a client an earlier size.
    pub(super) fn require_stored_size(&self, volume: &Volume) -> Result<(), ApiError> {
        let (name, node) = (&volume.record.name, &self.nodes[&volume.record.controller]);
        if node.session.as_ref().is_none_or(|session| !session.has_outdated_cache) {
            return Ok(());
        }
        Err(ErrorCode::FailedPrecondition.with_message(format!(
            "the size of volume {name} is recorded, but node {} can neither replace nor delete exports.json \
             in {:?}, so after a restart it could give clients the old size. Repair that file system, and \
             repeat this command before the new space is used",
            node.record.name, node.record.registration.data_dir
        )))
    }

    /// Succeeds once no node other than `exempt_node` can serve an export that was taken from it.
    pub(super) fn require_closed_exports(
        &self,
        now: Instant,
        volume: &Volume,
        exempt_node: Option<&String>,
    ) -> Result<(), ApiError> {
        self.require_fenced_host(now, volume)?;
        let record = &volume.record;
        let Some(name) = record.unfenced_nodes.iter().find(|name| Some(*name) != exempt_node)
        else {
            return Ok(());
        };
        let may_be_fenced_soon = if *name == record.controller {
            record.exports.is_empty() && self.placement.choose_controller().is_ok()
        } else {
            self.require_available(now, volume).is_err_and(|error| error.code == ErrorCode::Pending)
        };
        let is_pending = may_be_fenced_soon || self.may_report_soon(now, &self.nodes[name]);
        let code = if is_pending { ErrorCode::Pending } else { ErrorCode::FailedPrecondition };
        Err(code.with_message(format!(
            "an export of volume {} is recorded as closed, but node {name} has not confirmed that, \
             and may still serve its clients. Start or reconnect that node, or stop it for good and \
             run `pipevol node remove {name}`; then repeat this command",
            record.name
        )))
    }

    /// Succeeds once no replaced host of a controller node can serve an export of the volume.
    fn require_fenced_host(&self, now: Instant, volume: &Volume) -> Result<(), ApiError> {
        let Some(name) = self.find_replaced_node(volume.record.id) else {
            return Ok(());
        };
        let is_pending = volume.is_available()
            || self
                .require_available(now, volume)
                .is_err_and(|error| error.code == ErrorCode::Pending);
        let code = if is_pending { ErrorCode::Pending } else { ErrorCode::FailedPrecondition };
        Err(code.with_message(describe_replaced_node(name, &volume.record.name)))
    }

    /// A controller node whose earlier host may still serve an export of volume `id`.
    pub(super) fn find_replaced_node(&self, id: VolumeId) -> Option<&String> {
        let mut records = self.nodes.values().map(|node| &node.record);
        records.find(|record| record.unfenced_volumes.contains(&id)).map(|record| &record.name)
    }

    /// Whether `registration` may come from another host than the controller node's recorded one. A copy
    /// of that host has the same credential.
    pub(super) fn is_replacing_host(
        &self,
        identity: &NodeIdentity,
        registration: &Registration,
    ) -> bool {
        self.nodes.get(&identity.name).is_some_and(|Node { record, .. }| {
            let has_moved = registration.incarnation != record.registration.incarnation
                && registration.address != record.registration.address;
            record.role == NodeRole::Controller
                && !record.is_removed()
                && (identity.serial > record.serial || has_moved)
        })
    }

    /// The `unfenced_volumes` of the node's record after `registration`.
    pub(super) fn list_unfenced_volumes(
        &self,
        identity: &NodeIdentity,
        registration: &Registration,
    ) -> BTreeSet<VolumeId> {
        let Some(node) = self.nodes.get(&identity.name).filter(|node| !node.record.is_removed())
        else {
            return BTreeSet::new();
        };
        let mut volumes = node.record.unfenced_volumes.clone();
        if self.is_replacing_host(identity, registration) {
            let attached =
                node.volumes.iter().filter(|id| !self.volumes[id].record.exports.is_empty());
            volumes.extend(attached.chain(node.closing_exports.keys()));
        }
        volumes
    }

    /// Ends the tracking of the volumes that serve again or are deleted, or of all if node `name` is
    /// removed. This covers a takeover in recovery mode, whose commits do not change the record.
    pub(super) fn confirm_fenced_host(&mut self, name: &str) {
        let record = &self.nodes[name].record;
        let fenced = record.unfenced_volumes.iter().copied().filter(|id| {
            record.is_removed() || self.volumes.get(id).is_none_or(|volume| volume.is_available())
        });
        for id in Vec::from_iter(fenced) {
            self.write_queue.start_group();
            self.forget_unfenced_volume(id, name);
        }
    }

    fn forget_unfenced_volume(&mut self, id: VolumeId, name: &str) {
        self.update_node(name, |record| _ = record.unfenced_volumes.remove(&id));
        if self.volumes.contains_key(&id) {
            self.notify_controller(id);
        }
    }

    /// Call this when the record takes an export from the volume's controller node.
    pub(super) fn track_closing_export(&mut self, id: VolumeId) {
        let name = self.volumes[&id].record.controller.clone();
        let node = self.get_node_mut(&name);
        if !node.record.is_removed() && node.closing_exports.insert(id, None).is_none() {
            self.update_volume(id, |record| _ = record.unfenced_nodes.insert(name.clone()));
        }
    }

    /// Indexes the `unfenced_nodes` of a record that was loaded or recovered.
    pub(super) fn index_closing_exports(&mut self, id: VolumeId) {
        let names =
            &mut self.volumes.get_mut(&id).expect("the volume exists").record.unfenced_nodes;
        names.retain(|name| {
            let node = self.nodes.get_mut(name).filter(|node| !node.record.is_removed());
            node.map(|node| node.closing_exports.insert(id, None)).is_some()
        });
        names.clone().iter().for_each(|name| _ = self.notify_node(name));
    }

    /// Ends the tracking of the exports that node `name` has closed, or of all if it is removed.
    pub(super) fn confirm_closed_exports(&mut self, name: &str) {
        for (id, counter) in self.nodes[name].closing_exports.clone() {
            // A node keeps a volume as it is while its assignments omit the record.
            let is_omitted =
                !self.are_records_checked() || self.recovery.is_frozen(self.get_view(), name, id);
            let node = self.get_node_mut(name);
            let counter = (!is_omitted).then(|| counter.unwrap_or(node.assignments_counter));
            node.closing_exports.insert(id, counter);
            if node.record.is_removed() || counter.is_some_and(|counter| node.has_applied(counter))
            {
                self.write_queue.start_group();
                self.forget_closing_export(id, name);
            }
        }
    }

    /// A completed takeover has fenced every earlier owner.
    pub(super) fn confirm_fenced_exports(&mut self, id: VolumeId) {
        while let Some(name) = self.find_replaced_node(id).cloned() {
            self.forget_unfenced_volume(id, &name);
        }
        let record = &self.volumes[&id].record;
        let fenced = record.unfenced_nodes.iter().filter(|name| **name != record.controller);
        for name in Vec::from_iter(fenced.cloned()) {
            self.forget_closing_export(id, &name);
        }
    }

    fn forget_closing_export(&mut self, id: VolumeId, name: &str) {
        self.get_node_mut(name).closing_exports.remove(&id);
        self.update_volume(id, |record| _ = record.unfenced_nodes.remove(name));
        self.notify_controller(id);
    }

    /// Covers a restart of the node, and the delay before its detached volumes move.
    fn may_report_soon(&self, now: Instant, node: &Node) -> bool {
        node.session.is_some()
            || now - node.state_changed_at < self.get_node_timeout() + SWEEP_INTERVAL
    }
}

fn describe_replaced_node(name: &str, volume_name: &str) -> String {
    format!(
        "node {name} has a new credential or address, and its earlier host may still serve its \
         clients of volume {volume_name}. Start or reconnect a current replica, so that a takeover \
         fences that host. Or stop that host for good, stop node {name}, detach its exports (a detach \
         is recorded although it fails), run `pipevol node remove {name}`, and join the node again; \
         then repeat this command"
    )
}
