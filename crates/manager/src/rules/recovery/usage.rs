//! Which disks and nodes the volumes in recovery mode use. Their records may not say.

use std::collections::BTreeSet;

use pipevol_protocol::{DiskId, VolumeId};

use super::assessment::Assessment;
use super::guards::RECOVERY_ADVICE;
use crate::rules::cluster::Cluster;
use crate::rules::nodes::Node;
use crate::rules::volumes;

/// The volumes in recovery mode that may have a replica on `disks` or their controller on `node`.
/// That is any of them while the node has not reported.
pub fn list_recovering_volumes(
    cluster: &Cluster,
    node: &Node,
    disks: &BTreeSet<DiskId>,
) -> BTreeSet<VolumeId> {
    if !node.has_inspected_stores() {
        return cluster.recovery.records.keys().copied().collect();
    }
    let mut volumes = cluster.recovery.list_frozen_volumes(cluster, &node.record.name);
    for disk in disks.iter().map(|id| &cluster.disks[id]) {
        let used = disk.volumes.iter().copied().chain(disk.iter_unplaced_stores());
        volumes.extend(used.filter(|id| {
            node.record.proves_metadata_loss
                || cluster.recovery.keeps_store(cluster, disk.record.id, *id)
        }));
    }
    volumes
}

pub fn explain_recovery_obstacle(cluster: &Cluster, id: VolumeId) -> String {
    let name = cluster.recovery.assess_volume(cluster, id, None).get_name();
    format!("volume {name} is in recovery mode, in which nothing moves; {RECOVERY_ADVICE}")
}

/// Why a volume in recovery mode prevents the removal of `disks`.
pub fn find_recovering_replica(cluster: &Cluster, disks: &BTreeSet<DiskId>) -> Option<String> {
    find_recovering_last_copy(cluster, disks).or_else(|| find_recovering_member(cluster, disks))
}

/// A serving controller gets no assignment, so it would go on counting a removed member.
fn find_recovering_member(cluster: &Cluster, disks: &BTreeSet<DiskId>) -> Option<String> {
    let is_served = |assessment: &Assessment| {
        let mut members = assessment.membership.healthy_set.iter();
        assessment.find_serving_node().is_some()
            && members.any(|disk| {
                disks.contains(disk)
                    && volumes::is_protected_disk(&cluster.nodes, &cluster.disks, *disk)
            })
    };
    let name = iter_assessments(cluster).find(is_served)?.get_name();
    Some(format!(
        "volume {name} serves from it, and cannot be changed in recovery mode; end that first with \
         `pipevol metadata recover`"
    ))
}

/// A volume in recovery mode may have its newest writes only on `disks`.
fn find_recovering_last_copy(cluster: &Cluster, disks: &BTreeSet<DiskId>) -> Option<String> {
    let is_last_copy = |assessment: &Assessment| {
        let (members, holders) = (&assessment.membership.healthy_set, assessment.list_holders());
        let has_other_member = holders.iter().any(|disk| {
            !disks.contains(disk) && members.contains(disk) && cluster.disks[disk].is_usable()
        });
        let mut removed = members.iter().chain(&holders).filter(|disk| disks.contains(disk));
        !assessment.is_deleted()
            && removed.any(|disk| {
                volumes::is_protected_disk(&cluster.nodes, &cluster.disks, *disk)
                    && (!has_other_member || assessment.has_forked_store(*disk))
            })
    };
    let name = iter_assessments(cluster).find(is_last_copy)?.get_name();
    Some(format!(
        "it may hold the last healthy replica of volume {name}, which is in recovery mode; {RECOVERY_ADVICE}"
    ))
}

/// Why controller node `name` cannot be removed: it serves an export that the metadata may lack.
pub fn find_recovering_export(cluster: &Cluster, name: &str) -> Option<String> {
    let is_exported = |assessment: &Assessment| {
        assessment.is_serving_owner(name)
            && assessment.description.is_some_and(|description| !description.exports.is_empty())
    };
    let volume = iter_assessments(cluster).find(is_exported)?.get_name();
    Some(format!("it serves volume {volume}, which is in recovery mode; {RECOVERY_ADVICE}"))
}

pub(super) fn iter_assessments(cluster: &Cluster) -> impl Iterator<Item = Assessment<'_>> {
    cluster.recovery.records.keys().map(|id| cluster.recovery.assess_volume(cluster, *id, None))
}
