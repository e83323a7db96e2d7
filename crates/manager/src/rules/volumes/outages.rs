//! Chooses the least destructive action for a volume that waits for replicas. Its controller knows
//! which data is at risk, and the manager knows why a disk is out of reach.

use pipevol_protocol::{DiskId, ReplicaOutage, ReplicaOutageKind};

use crate::rules::cluster::Cluster;
use crate::rules::nodes;
use crate::rules::records::{DiskRecord, VolumeRecord};

pub(super) fn advise_on_outage(
    cluster: &Cluster,
    record: &VolumeRecord,
    outage: &ReplicaOutage,
) -> String {
    let disks = Vec::from_iter(outage.disks.iter().copied().filter(|id| record.is_placed(*id)));
    if let Some(advice) = disks.iter().find_map(|disk| advise_on_unused_disk(cluster, *disk)) {
        return advice;
    }
    let nodes = Vec::from_iter(disks.iter().map(|disk| cluster.get_disk_node(*disk)));
    let names = Vec::from_iter(nodes.iter().map(|node| node.record.name.as_str()));
    let node_list = names.join(", ");
    let salvage = format!("`pipevol volume salvage {}`", record.name);
    let last_resort = match outage.kind {
        ReplicaOutageKind::UnflushedWritesUnreached | ReplicaOutageKind::FlushedWritesUnreached
            if disks.iter().all(|disk| cluster.disks[disk].is_reachable()) =>
        {
            let advice = format!(
                "the manager reaches {node_list}, so check the disk there and the network from \
                 {}, and erase nothing; the volume resumes by itself",
                record.controller
            );
            if outage.kind == ReplicaOutageKind::FlushedWritesUnreached {
                return advice;
            }
            let removals = disks.iter().map(|id| cluster.disks[id].record.format_command("remove"));
            return format!(
                "{advice}. Only if that disk has failed for good, stop the client and run {}",
                Vec::from_iter(removals).join(" and ")
            );
        }
        ReplicaOutageKind::UnflushedWritesUnreached => {
            let is_removable = nodes.iter().all(|node| {
                !node.is_up() && nodes::find_removal_refusal_reason(cluster, node).is_none()
            });
            let removals = names.iter().map(|name| format!("`pipevol node remove {name}`"));
            let commands =
                if is_removable { Vec::from_iter(removals).join(" and ") } else { salvage };
            format!("stop the client and run {commands}, which keeps this volume's flushed data")
        }
        ReplicaOutageKind::FlushedWritesUnreached | ReplicaOutageKind::NoCurrentMember => {
            format!("{salvage} continues from the newest other copy, and loses the later writes")
        }
    };
    format!(
        "start {node_list} with the original disk, or add that disk to another node's data_dirs. \
         Only if it is gone for good, {last_resort}"
    )
}

/// How to put a disk into service that a running node has and that the manager does not use.
pub(super) fn advise_on_unused_disk(cluster: &Cluster, id: DiskId) -> Option<String> {
    if let Some(refusal) = nodes::find_active_refusal(&cluster.term, cluster.get_disk_node(id)) {
        return Some(refusal.into());
    }
    let disk = &cluster.disks[&id];
    if !disk.record.is_lost && !disk.is_reachable() && disk.fault.is_some() {
        let DiskRecord { node, path, .. } = &disk.record;
        return Some(format!(
            "node {node} runs, but could not open its disk at {path:?}. Repair or mount it, and run \
             `pipevol disk add` for it or restart the node. Only if that disk is gone for good, replace \
             it or stop the node, and then salvage"
        ));
    }
    if let Some(duplicate) = cluster.get_disk_node(id).find_duplicate_disk(id) {
        return Some(format!("node {}: {duplicate}", disk.record.node));
    }
    let (owner, holder) = (&disk.record.node, cluster.nodes.find_duplicate_holder(disk)?);
    Some(format!(
        "node {holder} has the disk of {owner}, or a copy of it. Start {owner} if that host still \
         exists; otherwise `pipevol node remove {owner}` puts the disk on {holder} into service"
    ))
}
