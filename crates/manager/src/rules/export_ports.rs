//! Keeps a reconnecting client from reaching the next volume on its TCP port.
//!
//! Without TLS, the export name is all that a client presents. On each port, a name therefore belongs
//! for good to the first volume or snapshot that was exported under it. That includes the empty name.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};

use pipevol_api::ExportSpec;
use pipevol_protocol::{View, VolumeId};
use serde::{Deserialize, Serialize};

use super::Manager;
use super::records::{StoredRecord, VolumeRecord};

/// Bounds a record. Further exports on its port have only their unique names.
const MAX_NAME_COUNT: usize = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ExportPortRecord {
    /// The IP address of the controller node, and the listening address. Nodes on one machine share its ports.
    pub address: String,
    /// The default volume id stands for an owner whose record was lost.
    owners: BTreeMap<String, (VolumeId, View)>,
}

impl StoredRecord for ExportPortRecord {
    fn get_key(&self) -> String {
        format!("export-ports/{}", self.address)
    }
}

impl Manager {
    /// Gives each export of the volume `id` those of its names that have no owner yet, and adds the others
    /// to its `ambiguous_names`. Those stay with the export, also through a recovery of the metadata.
    pub(super) fn claim_export_names(&mut self, id: VolumeId) {
        for index in 0..self.volumes[&id].record.exports.len() {
            let record = &self.volumes[&id].record;
            let mut spec = record.exports[index].spec.clone();
            // Its clients use its names, even if a restored backup gives them to a deleted volume.
            let has_listened = record.exports[index].uri.is_some();
            let Some(address) = self.find_plaintext_port(record, &spec) else { continue };
            let port = self.export_ports.entry(address.clone());
            let port = port.or_insert(ExportPortRecord { address, owners: BTreeMap::new() });
            for name in [String::new(), spec.name.clone()] {
                let is_ambiguous = spec.ambiguous_names.contains(&name);
                if port.owners.len() < MAX_NAME_COUNT && !port.owners.contains_key(&name) {
                    let owner = if is_ambiguous { VolumeId::default() } else { id };
                    port.owners.insert(name.clone(), (owner, spec.view));
                    self.write_queue.put_record(port);
                }
                if !is_ambiguous
                    && !has_listened
                    && port.owners.get(&name) != Some(&(id, spec.view))
                {
                    spec.ambiguous_names.push(name);
                }
            }
            self.get_volume_mut(id).record.exports[index].spec = spec;
        }
    }

    fn find_plaintext_port(&self, record: &VolumeRecord, spec: &ExportSpec) -> Option<String> {
        let listen = spec.listen.filter(|_| !spec.requires_tls)?;
        // A client of `localhost` tries both `::1` and `127.0.0.1`.
        let ip = Some(listen.ip().to_canonical()).filter(|ip| ip.is_ipv4());
        let listen = SocketAddr::new(ip.unwrap_or(Ipv4Addr::LOCALHOST.into()), listen.port());
        let node = &self.nodes.get(&record.controller)?.record;
        Some(format!("{}/{listen}", node.registration.address.ip()))
    }
}
