//! Finds an unused disk that has a volume of which neither the metadata nor the disk in use knows.
//!
//! A disk keeps a marker of each volume that leaves it. So if the disk in use has neither a store nor a
//! marker of a volume on its duplicate, it may be the older of the two.

use pipevol_protocol::{DiskId, VolumeId};

use super::Recovery;
use crate::rules::cluster::Cluster;

impl Recovery {
    /// Describes each such disk, and how to put it into service.
    pub(super) fn describe_unused_originals(&self, cluster: &Cluster) -> Vec<String> {
        let mut descriptions = Vec::new();
        for (name, node) in cluster.nodes.iter() {
            let duplicates = node.list_duplicate_disks().iter();
            for duplicate in duplicates.filter(|duplicate| !cluster.disks.lacks_original(duplicate))
            {
                let owner = &cluster.disks[&duplicate.id].record.node;
                if cluster.warm_up.has_reported(owner)
                    && !self.evidence.may_have_dropped_markers(owner, duplicate.id)
                    && let Some(id) = (self.evidence.iter_volumes(name))
                        .find(|id| self.is_only_on_duplicate(cluster, name, duplicate.id, *id))
                {
                    descriptions.push(format!(
                        "node {name}: {:?} is not used, and has volume {id}, of which neither the metadata \
                         nor the disk with its id on node {owner} knows. To recover that volume, restart \
                         {owner} without it, or run `pipevol node remove {owner}` if that host is gone. \
                         If the volume was deleted, restart {name} without this copy",
                        duplicate.path
                    ));
                }
            }
        }
        descriptions
    }

    /// Whether the unused `disk` of node `name` has the volume `id`, and nothing shows that the volume has left it.
    fn is_only_on_duplicate(
        &self,
        cluster: &Cluster,
        name: &str,
        disk: DiskId,
        id: VolumeId,
    ) -> bool {
        let has_store = || {
            (self.evidence.iter_duplicate_claims(cluster, id))
                .any(|claim| claim.node == name && claim.is_readable_store(disk))
        };
        cluster.volumes.find_record(id).is_none()
            && has_store()
            && self.evidence.iter_claims(cluster, id).all(|claim| claim.evidence.disk != Some(disk))
            && !self.assess_volume(cluster, id, None).is_deleted()
            && !cluster
                .tombstones
                .iter()
                .any(|(key, tombstone)| key.1 == id && tombstone.had_record())
    }
}
