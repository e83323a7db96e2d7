//! Keeps a reconnecting client from reaching the next volume on its TCP port.
//!
//! Without TLS, the export name is all that a client presents. On each port, a name therefore belongs
//! for good to the first volume or snapshot that was exported under it. That includes the empty name.
//! Each controller node also stores the names that it has served, in case the metadata loses them.

use std::net::SocketAddr;

use pipevol_api::{ExportNames, NameOwners};
use pipevol_protocol::VolumeId;
use serde::{Deserialize, Serialize};

use super::{Volumes, notify_controller};
use crate::rules::cluster::Cluster;
use crate::rules::nodes::Nodes;
use crate::rules::records::StoredRecord;
use crate::rules::write_queue::WriteQueue;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExportPortRecord {
    /// The IP address of the controller node, and the listening address. Nodes on one machine share its ports.
    pub address: String,
    owners: NameOwners,
}

impl StoredRecord for ExportPortRecord {
    fn get_key(&self) -> String {
        format!("export-ports/{}", self.address)
    }
}

impl Volumes {
    /// Gives each export of the volume `id` those of its names that have no owner yet, and adds the others
    /// to its `ambiguous_names`. Those stay with the export, also through a recovery of the metadata.
    /// Returns whether it has added one.
    pub(super) fn claim_export_names(
        &mut self,
        nodes: &Nodes,
        write_queue: &mut WriteQueue,
        id: VolumeId,
    ) -> bool {
        let mut has_changed = false;
        for index in 0..self.by_id[&id].record.exports.len() {
            let record = &self.by_id[&id].record;
            let mut spec = record.exports[index].spec.clone();
            // Its clients use its names, even if a restored backup gives them to a deleted volume.
            let has_listened = record.exports[index].uri.is_some();
            let Some(listen) = spec.get_plaintext_address() else { continue };
            let address = format_port_address(nodes, record.get_export_node(), listen);
            let port = self.export_ports.entry(address.clone());
            let port = port.or_insert(ExportPortRecord { address, ..Default::default() });
            for name in [String::new(), spec.name.clone()] {
                let is_ambiguous = spec.ambiguous_names.contains(&name);
                let owner = if is_ambiguous { VolumeId::default() } else { id };
                if port.owners.find_owner(&name).is_none()
                    && port.owners.record_use(&name, (owner, spec.view))
                {
                    write_queue.put_record(port);
                }
                if !is_ambiguous
                    && !has_listened
                    && port.owners.find_owner(&name) != Some((id, spec.view))
                {
                    spec.ambiguous_names.push(name);
                    has_changed = true;
                }
            }
            self.get_volume_mut(id).record.exports[index].spec = spec;
        }
        has_changed
    }
}

/// Adds the `names` that controller node `node` has served to the records of its ports.
pub fn merge_export_names(cluster: &mut Cluster, node: &str, names: ExportNames) {
    let mut has_new_names = false;
    for (listen, owners) in names.0 {
        let address = format_port_address(&cluster.nodes, node, listen);
        let port = cluster.volumes.export_ports.entry(address.clone());
        let port = port.or_insert(ExportPortRecord { address, ..Default::default() });
        let added =
            owners.iter_owners().filter(|(name, owner)| port.owners.record_use(name, **owner));
        if added.count() > 0 {
            cluster.write_queue.start_group();
            cluster.write_queue.put_record(port);
            has_new_names = true;
        }
    }
    if !has_new_names {
        return;
    }
    // An attach may have been recorded while the node was down.
    for id in cluster.nodes[node].volumes.clone() {
        cluster.write_queue.start_group();
        // The record is stored once the export listens. Until then, each term repeats the claim.
        if cluster.volumes.claim_export_names(&cluster.nodes, &mut cluster.write_queue, id) {
            notify_controller(cluster, id);
        }
    }
}

fn format_port_address(nodes: &Nodes, controller: &str, listen: SocketAddr) -> String {
    format!("{}/{listen}", nodes[controller].record.registration.address.ip())
}
