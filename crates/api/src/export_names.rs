//! Who has used each NBD export name on a TCP port without TLS.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};

use pipevol_protocol::{View, VolumeId};
use serde::{Deserialize, Serialize};

use crate::{ExportSpec, VolumeAssignment};

/// Further exports on a port have only their unique names.
const MAX_NAMES_PER_PORT: usize = 1024;
/// Bounds a controller node's file and its report.
pub const MAX_EXPORT_NAMES_PER_NODE: usize = 1 << 15;

/// The default volume id stands for an owner whose record was lost, or for several.
pub type NameOwner = (VolumeId, View);

/// The owner of each name on one port.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameOwners(BTreeMap<String, NameOwner>);

impl NameOwners {
    pub fn find_owner(&self, name: &str) -> Option<NameOwner> {
        self.0.get(name).copied()
    }

    pub fn iter_owners(&self) -> impl Iterator<Item = (&String, &NameOwner)> {
        self.0.iter()
    }

    /// Records that clients of `owner` may use `name`. Returns whether that has changed anything.
    pub fn record_use(&mut self, name: &str, owner: NameOwner) -> bool {
        let owner = match self.0.get(name) {
            Some(known) if *known != owner => (VolumeId::default(), View::Head),
            None if self.0.len() >= MAX_NAMES_PER_PORT => return false,
            _ => owner,
        };
        self.0.insert(name.into(), owner) != Some(owner)
    }
}

/// The names that one controller node has served, by [`ExportSpec::get_plaintext_address`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportNames(pub BTreeMap<SocketAddr, NameOwners>);

impl ExportNames {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn count_names(&self) -> usize {
        self.0.values().map(|owners| owners.0.len()).sum()
    }

    pub fn record_exports(&mut self, volumes: &[VolumeAssignment]) {
        let mut name_count = self.count_names();
        for volume in volumes {
            for spec in &volume.exports {
                let Some(address) = spec.get_plaintext_address() else { continue };
                for name in [String::new(), spec.name.clone()] {
                    if name_count < MAX_EXPORT_NAMES_PER_NODE
                        && !spec.ambiguous_names.contains(&name)
                    {
                        let owners = self.0.entry(address).or_default();
                        name_count +=
                            usize::from(owners.record_use(&name, (volume.spec.id, spec.view)));
                    }
                }
            }
        }
    }
}

impl ExportSpec {
    /// The address under which the names of a TCP export without TLS are recorded.
    pub fn get_plaintext_address(&self) -> Option<SocketAddr> {
        let listen = self.listen.filter(|_| !self.requires_tls)?;
        // A client of `localhost` tries both `::1` and `127.0.0.1`.
        let ip = Some(listen.ip().to_canonical()).filter(|ip| ip.is_ipv4());
        Some(SocketAddr::new(ip.unwrap_or(Ipv4Addr::LOCALHOST.into()), listen.port()))
    }
}
