//! Whom a node serves, and from which disks. The node stores this, because it also applies after a
//! restart while no manager answers.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

use pipevol_files::{encode_checked_json, load_checked_json, replace_private_file};
use pipevol_protocol::{AuthenticationTag, DiskId, VolumeId};
use serde::{Deserialize, Serialize};

use crate::{ExportNames, NodeIdentity, NodeReport};

/// One entry for each name of a node that was ever removed.
pub type Revocations = BTreeMap<String, Revocation>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revocation {
    /// Credentials with a lower serial are revoked.
    pub min_serial: u64,
    pub tag: AuthenticationTag,
}

/// Which host of a controller node may serve volumes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControllerHost {
    /// Increases with each change of `fingerprint`.
    pub generation: u64,
    /// A hash of the host's credential, address and lock. Absent while an earlier host may serve too.
    pub fingerprint: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permissions {
    /// The disks that belong to this node. Any other may be a copy of another node's disk.
    pub disks: BTreeSet<DiskId>,
    pub revocations: Revocations,
    /// For each of this node's disks that is such a copy, the node of the original.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub duplicate_owners: BTreeMap<DiskId, String>,
    /// For each of `disks`, the volumes of which it may have only an old copy. The permission does not vouch for those.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub unverified_stores: BTreeMap<DiskId, BTreeSet<VolumeId>>,
    /// Replica nodes only. The credential serial of each controller node, which old metadata may lack.
    /// Assignments omit this and `controller_hosts` if the node's previous ones had the same.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub controller_serials: BTreeMap<String, u64>,
    /// Replica nodes only. The host of each of those nodes.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub controller_hosts: BTreeMap<String, ControllerHost>,
    /// Controller nodes only. The agent derives this from the assignments, and no manager sends it.
    #[serde(default, skip_serializing_if = "ExportNames::is_empty")]
    pub export_names: ExportNames,
}

impl Permissions {
    pub fn is_revoked(&self, node: &NodeIdentity) -> bool {
        self.revocations.get(&node.name).is_some_and(|entry| node.serial < entry.min_serial)
    }

    pub fn fill_report(&self, report: &mut NodeReport) {
        report.revocations.clone_from(&self.revocations);
        report.permitted_disks.clone_from(&self.disks);
        report.duplicate_owners.clone_from(&self.duplicate_owners);
        report.unverified_stores.clone_from(&self.unverified_stores);
        report.controller_serials.clone_from(&self.controller_serials);
        report.controller_hosts.clone_from(&self.controller_hosts);
        report.export_names.clone_from(&self.export_names);
    }

    /// Keeps the revocations and the controller nodes that `assigned` lacks, as it does if the metadata is old.
    pub fn apply_assigned(&mut self, assigned: &Self) {
        self.disks.clone_from(&assigned.disks);
        self.duplicate_owners.clone_from(&assigned.duplicate_owners);
        self.unverified_stores.clone_from(&assigned.unverified_stores);
        for (name, revocation) in &assigned.revocations {
            let entry = self.revocations.entry(name.clone()).or_default();
            *entry = *revocation.max(entry);
        }
        for (name, serial) in &assigned.controller_serials {
            let entry = self.controller_serials.entry(name.clone()).or_default();
            *entry = *serial.max(entry);
        }
        self.controller_serials.retain(|name, serial| {
            self.revocations.get(name).is_none_or(|entry| entry.min_serial <= *serial)
        });
        for (name, host) in &assigned.controller_hosts {
            let entry = self.controller_hosts.entry(name.clone()).or_default();
            if entry.generation <= host.generation {
                *entry = *host;
            }
        }
        self.controller_hosts.retain(|name, _| self.controller_serials.contains_key(name));
    }
}

pub(crate) struct PermissionFile {
    path: PathBuf,
    /// Names the cluster and the credential, so that the file has no effect in a copy of the host.
    holder: String,
    permissions: Permissions,
}

impl PermissionFile {
    /// An absent or damaged file permits no disk.
    pub fn load(credential_file: &Path, holder: String) -> Self {
        let path = credential_file.with_added_extension("permissions");
        let contents = load_checked_json(&fs::read(&path).unwrap_or_default(), |upgraded| {
            replace_private_file(&path, upgraded)
        });
        let (stored_holder, permissions): (String, Permissions) = contents.unwrap_or_default();
        let permissions = match stored_holder == holder {
            true => permissions,
            // The clients of a host's ports outlast its credential.
            false => Permissions { export_names: permissions.export_names, ..Default::default() },
        };
        Self { path, holder, permissions }
    }

    pub fn get_permissions(&self) -> &Permissions {
        &self.permissions
    }

    /// If the file cannot be replaced, it is deleted, so that it permits no disk that has left.
    pub async fn update_permissions(&mut self, update: impl FnOnce(&mut Permissions)) {
        let previous = self.permissions.clone();
        update(&mut self.permissions);
        if self.permissions == previous {
            return;
        }
        let contents = encode_checked_json(&(&self.holder, &self.permissions));
        let path = self.path.clone();
        let written = tokio::task::spawn_blocking(move || {
            replace_private_file(&path, contents).inspect_err(|_| drop(fs::remove_file(&path)))
        });
        if let Err(error) = written.await.map_err(io::Error::other).flatten() {
            tracing::warn!(%error, "cannot store the permissions; a restart will need a manager");
        }
    }
}
