//! Which disks and nodes the volumes in recovery mode use. Their records may not say.

use std::collections::BTreeSet;

use pipevol_protocol::{DiskId, VolumeId};

use super::assessment::Assessment;
use super::guards::RECOVERY_ADVICE;
use crate::rules::Manager;
use crate::rules::state::Node;

impl Manager {
    /// The volumes in recovery mode that may have a replica on `disks` or their controller on `node`.
    /// That is any of them while the node has not reported.
    pub(in crate::rules) fn list_recovering_volumes(
        &self,
        node: &Node,
        disks: &BTreeSet<DiskId>,
    ) -> BTreeSet<VolumeId> {
        let view = self.get_view();
        if !node.has_inspected_stores() {
            return self.recovery.records.keys().copied().collect();
        }
        let mut volumes = self.recovery.list_frozen_volumes(view, &node.record.name);
        for disk in disks.iter().map(|id| &self.disks[id]) {
            let used = disk.volumes.iter().copied().chain(disk.iter_unplaced_stores());
            volumes.extend(used.filter(|id| {
                node.record.proves_metadata_loss
                    || self.recovery.keeps_store(view, disk.record.id, *id)
            }));
        }
        volumes
    }

    pub(in crate::rules) fn explain_recovery_obstacle(&self, id: VolumeId) -> String {
        let name = self.recovery.assess_volume(self.get_view(), id, None).get_name();
        format!("volume {name} is in recovery mode, in which nothing moves; {RECOVERY_ADVICE}")
    }

    /// Why a volume in recovery mode prevents the removal of `disks`.
    pub(in crate::rules) fn find_recovering_replica(
        &self,
        disks: &BTreeSet<DiskId>,
    ) -> Option<String> {
        self.find_recovering_last_copy(disks).or_else(|| self.find_recovering_member(disks))
    }

    /// A serving controller gets no assignment, so it would go on counting a removed member.
    fn find_recovering_member(&self, disks: &BTreeSet<DiskId>) -> Option<String> {
        let is_served = |assessment: &Assessment| {
            let mut members = assessment.membership.healthy_set.iter();
            assessment.find_serving_node().is_some()
                && members.any(|disk| disks.contains(disk) && self.is_protected_disk(*disk))
        };
        let name = self.iter_assessments().find(is_served)?.get_name();
        Some(format!(
            "volume {name} serves from it, and cannot be changed in recovery mode; end that first with \
             `pipevol metadata recover`"
        ))
    }

    /// A volume in recovery mode may have its newest writes only on `disks`.
    fn find_recovering_last_copy(&self, disks: &BTreeSet<DiskId>) -> Option<String> {
        let is_last_copy = |assessment: &Assessment| {
            let (members, holders) =
                (&assessment.membership.healthy_set, assessment.list_holders());
            let has_other_member = holders.iter().any(|disk| {
                !disks.contains(disk) && members.contains(disk) && self.disks[disk].is_usable()
            });
            let mut removed = members.iter().chain(&holders).filter(|disk| disks.contains(disk));
            !assessment.is_deleted()
                && removed.any(|disk| {
                    self.is_protected_disk(*disk)
                        && (!has_other_member || assessment.has_forked_store(*disk))
                })
        };
        let name = self.iter_assessments().find(is_last_copy)?.get_name();
        Some(format!(
            "it may hold the last healthy replica of volume {name}, which is in recovery mode; {RECOVERY_ADVICE}"
        ))
    }

    /// Why controller node `name` cannot be removed: it serves an export that the metadata may lack.
    pub(in crate::rules) fn find_recovering_export(&self, name: &str) -> Option<String> {
        let is_exported = |assessment: &Assessment| {
            assessment.is_serving_owner(name)
                && assessment.description.is_some_and(|description| !description.exports.is_empty())
        };
        let volume = self.iter_assessments().find(is_exported)?.get_name();
        Some(format!("it serves volume {volume}, which is in recovery mode; {RECOVERY_ADVICE}"))
    }

    pub(super) fn iter_assessments(&self) -> impl Iterator<Item = Assessment<'_>> {
        self.recovery
            .records
            .keys()
            .map(|id| self.recovery.assess_volume(self.get_view(), *id, None))
    }
}
