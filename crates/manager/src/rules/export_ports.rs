//! Keeps a reconnecting client from reaching the next volume on its TCP port.
//!
//! Without TLS, the export name is all that a client presents. On each port, a name therefore belongs
//! for good to the first volume or snapshot that was exported under it. That includes the empty name.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use pipevol_api::ExportSpec;
use pipevol_protocol::{View, VolumeId};
use serde::{Deserialize, Serialize};

use super::Manager;
use super::records::{StoredRecord, VolumeRecord};

/// Bounds a record. Further exports on its port have only their unique names.
const MAX_NAME_COUNT: usize = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ExportPortRecord {
    /// The port, on the IP address of the controller node. Nodes on one machine share its loopback ports.
    pub address: SocketAddr,
    owners: BTreeMap<String, (VolumeId, View)>,
}

impl StoredRecord for ExportPortRecord {
    fn get_key(&self) -> String {
        format!("export-ports/{}", self.address)
    }
}

impl Manager {
    /// Gives each export of the volume `id` those of its names that have no owner yet.
    pub(super) fn claim_export_names(&mut self, id: VolumeId) {
        let record = &self.volumes[&id].record;
        for spec in record.exports.iter().map(|export| &export.spec) {
            let Some(address) = self.find_plaintext_port(record, spec) else { continue };
            let port = self.export_ports.entry(address);
            let port = port.or_insert(ExportPortRecord { address, owners: BTreeMap::new() });
            for name in ["", &spec.name] {
                if port.owners.len() < MAX_NAME_COUNT && !port.owners.contains_key(name) {
                    port.owners.insert(name.into(), (id, spec.view));
                    self.write_queue.put_record(port);
                }
            }
        }
    }

    /// The exports of `record`, as its controller must serve them.
    pub(super) fn list_assigned_exports(&self, record: &VolumeRecord) -> Vec<ExportSpec> {
        let mut specs = Vec::from_iter(record.exports.iter().map(|export| export.spec.clone()));
        for spec in &mut specs {
            let address = self.find_plaintext_port(record, spec);
            let Some(port) = address.and_then(|address| self.export_ports.get(&address)) else {
                continue;
            };
            let is_ambiguous = |name: &String| match port.owners.get(name) {
                Some(owner) => *owner != (record.id, spec.view),
                None => port.owners.len() >= MAX_NAME_COUNT,
            };
            spec.ambiguous_names =
                [String::new(), spec.name.clone()].into_iter().filter(is_ambiguous).collect();
        }
        specs
    }

    fn find_plaintext_port(&self, record: &VolumeRecord, spec: &ExportSpec) -> Option<SocketAddr> {
        let port = spec.listen.filter(|_| !spec.requires_tls)?.port();
        Some(SocketAddr::new(
            self.nodes.get(&record.controller)?.record.registration.address.ip(),
            port,
        ))
    }
}
