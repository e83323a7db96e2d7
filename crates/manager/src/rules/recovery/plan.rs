//! Describes a recovery to operators.

use pipevol_api::{RecoveryAction, RecoveryPlan, VolumeRecovery};
use pipevol_protocol::{Checksum, DiskId, VolumeId};

use super::assessment::Assessment;
use super::names::{Renaming, Renamings};
use super::{Recovery, describe_unused_disks};
use crate::rules::cluster::Cluster;
use crate::rules::records::VolumeRecord;

impl Recovery {
    /// Lists the volumes in the order of their recovery, in which a removal frees its name first.
    pub(super) fn build_plan(
        &self,
        cluster: &Cluster,
        preferred_node: Option<&str>,
    ) -> RecoveryPlan {
        let names = self.resolve_names(cluster, preferred_node);
        let describe = |id| {
            let assessment = self.assess_volume(cluster, id, preferred_node);
            assessment.describe_recovery(&names[&assessment.get_name()])
        };
        let mut volumes = Vec::from_iter(self.iter_volumes().map(describe));
        volumes.sort_by(|first, second| {
            (first.action, &first.name).cmp(&(second.action, &second.name))
        });
        let losses = volumes
            .iter()
            .filter_map(|volume| Some(format!("{} {}\n", volume.id, volume.loss.as_ref()?)));

        let records = cluster.nodes.values().map(|node| &node.record);
        let records = records
            .filter(|node| node.role != pipevol_api::NodeRole::Manager && !node.is_removed());
        let (reported_nodes, unreported_nodes): (_, Vec<_>) = records
            .map(|node| node.name.clone())
            .partition(|name| cluster.warm_up.has_reported(name));
        // After a salvage, even a node outside the newest known healthy set can have later writes.
        let losses = String::from_iter(
            losses.chain(unreported_nodes.iter().map(|name| format!("{name}\n"))),
        );
        let loss_digest = (!losses.is_empty())
            .then(|| format!("{:016x}", Checksum::compute(losses.as_bytes()).0));
        let unrecorded_nodes = cluster.nodes.iter_unrecorded_nodes().cloned().collect();
        let unused_disks =
            describe_unused_disks(cluster).chain(self.describe_unused_originals(cluster)).collect();
        RecoveryPlan {
            reported_nodes,
            unreported_nodes,
            unrecorded_nodes,
            unused_disks,
            volumes,
            loss_digest,
        }
    }

    pub fn is_serving(&self, cluster: &Cluster, id: VolumeId) -> bool {
        let node = self.assess_volume(cluster, id, None).find_serving_node();
        let volume = &cluster.volumes[&id];
        // The manager has a status only from the node in the record.
        node.is_some_and(|node| node != volume.record.controller || volume.is_available())
    }

    /// Why the volume waits for a recovery, and what to do.
    pub fn explain_state(&self, cluster: &Cluster, id: VolumeId) -> Option<String> {
        if !self.is_recovering(id) && !self.disputed_volumes.contains(&id) {
            return None;
        }
        let assessment = self.assess_volume(cluster, id, None);
        let mut reasons = vec![String::from(match assessment.record {
            None => "it has no record in the metadata, so it is in recovery mode",
            _ if assessment.is_restored() => "it is in recovery mode after a metadata restore",
            _ if self.is_recovering(id) => {
                "it is in recovery mode, because the metadata is older than the volume"
            }
            _ => "a node that its record does not list contradicts the metadata",
        })];
        let missing_members = assessment.list_node_names(assessment.list_missing_members());
        if self.is_recovering(id) && !missing_members.is_empty() {
            reasons.push(format!("it waits for the replicas on {}", missing_members.join(", ")));
        }
        reasons.push("start every node, then see `pipevol metadata recover`".into());
        Some(reasons.join("; "))
    }
}

impl Assessment<'_> {
    /// The record, unless it has the temporary name of a restore that may have finished since.
    pub fn find_named_record(&self) -> Option<&VolumeRecord> {
        self.record.filter(|record| !record.is_restoring)
    }

    pub fn get_name(&self) -> String {
        self.find_named_record()
            .or(self.description)
            .map_or_else(|| self.id.to_string(), |record| record.name.clone())
    }

    fn describe_recovery(&self, renamings: &Renamings) -> VolumeRecovery {
        let claims = self.claims.trusted.iter().chain(&self.claims.untrusted);
        let action = self.get_action();
        let missing_members =
            self.list_missing_members().into_iter().filter(|_| action != RecoveryAction::Remove);
        VolumeRecovery {
            id: self.id,
            name: self.get_name(),
            action,
            store_nodes: self.list_node_names(claims.filter_map(|claim| claim.get_store_disk())),
            missing_members: self.list_node_names(missing_members),
            loss: self.describe_loss(action, renamings),
        }
    }

    fn describe_loss(&self, action: RecoveryAction, renamings: &Renamings) -> Option<String> {
        let missing_members = self.list_missing_members();
        let missing_nodes = self.list_node_names(missing_members.iter().copied()).join(", ");
        let mut losses = Vec::new();
        // A successor of the serving controller would have fenced one of its members.
        let is_controller_current = self.keeps_controller()
            && self.list_conflicting_nodes().is_empty()
            && self
                .membership
                .healthy_set
                .iter()
                .all(|disk| self.iter_stores().any(|claim| claim.is_readable_store(*disk)));
        match action {
            RecoveryAction::Wait => return None,
            RecoveryAction::Remove if !self.is_deleted() => {
                return Some("the volume, of which no node reports a readable replica".into());
            }
            RecoveryAction::Remove => {
                let mut members = self.list_holders();
                members.retain(|disk| self.membership.healthy_set.contains(disk));
                let nodes = self.list_node_names(members).join(", ");
                let loss = format!(
                    "the volume, which a node reports as deleted; its replicas on {nodes} become \
                     orphans"
                );
                return (!nodes.is_empty()).then_some(loss);
            }
            _ if missing_members.is_empty() || is_controller_current => {}
            _ if self.membership.healthy_set.iter().all(|disk| missing_members.contains(disk)) => {
                losses.push(format!(
                    "the flushed writes that are only on {missing_nodes}; every reported replica \
                     is stale"
                ));
            }
            _ => losses.push(format!("any writes that are only on {missing_nodes}")),
        }
        let conflicting_nodes = Vec::from_iter(self.list_conflicting_nodes());
        if !conflicting_nodes.is_empty() {
            losses.push(format!(
                "the writes of another history, known to {}; --prefer-node keeps that one instead",
                conflicting_nodes.join(", ")
            ));
        } else if self.has_fork() {
            losses.push("the writes of another history".into());
        }
        losses.extend(self.iter_newer_duplicates().map(|claim| {
            format!("the newer writes on an unused disk of {}; `pipevol status` says how to use that disk instead", claim.node)
        }));
        losses.extend(self.iter_unpermitted_stores().map(|claim| {
            format!("any newer writes on the original of the disk of {}, which may be an old copy; start every node first", claim.node)
        }));
        losses.extend(
            renamings.iter().filter_map(|(id, renaming)| self.describe_renaming(*id, renaming)),
        );
        losses.extend(self.describe_lost_exports(renamings.get(&self.id)));
        (!losses.is_empty()).then(|| losses.join("; and "))
    }

    /// Another volume that is in recovery mode has its own entry in the plan.
    fn describe_renaming(&self, id: VolumeId, renaming: &Renaming) -> Option<String> {
        let new_name = &renaming.new_name;
        if id == self.id {
            return Some(format!("its name, which another volume has too, and becomes {new_name}"));
        }
        renaming.is_in_service.then(|| {
            format!("the name and the exports of the listed volume, which becomes {new_name}")
        })
    }

    fn describe_lost_exports(&self, renaming: Option<&Renaming>) -> Option<String> {
        let VolumeRecord { controller, exports, .. } = self.description?;
        let name = renaming.map_or_else(|| self.get_name(), |renaming| renaming.new_name.clone());
        let advice = match self.is_renamed_to(&name) {
            true => "",
            false if exports.iter().any(|export| self.may_be_revoked(export)) => {
                ", because a detach since the backup may have revoked a TLS credential; attach again afterwards"
            }
            false if !self.is_controller_node(controller) => ", unless that node reports first",
            false => return None,
        };
        let names = Vec::from_iter(exports.iter().map(|export| export.spec.name.as_str()));
        (!names.is_empty())
            .then(|| format!("the export of {} on {controller}{advice}", names.join(", ")))
    }

    fn list_node_names(&self, disks: impl IntoIterator<Item = DiskId>) -> Vec<String> {
        let get_name = |id| {
            self.cluster
                .disks
                .get(&id)
                .map_or_else(|| format!("unknown disk {id}"), |disk| disk.record.node.clone())
        };
        let mut names = Vec::from_iter(disks.into_iter().map(get_name));
        names.sort();
        names
    }
}
