//! Derives the state of a volume and of its replicas, and explains it.

use pipevol_protocol::{DiskId, ReplicaState, View, VolumeState};

use super::commands::describe_other_volume;
use super::copies::{count_confirmed_copies, is_below_min_replicas};
use super::outages::advise_on_outage;
use super::volume::Volume;
use crate::rules::cluster::Cluster;
use crate::rules::nodes::{self, Disks};
use crate::rules::{encryption, repair};

/// Both the controller and the record must say so, because each can be ahead of the other.
fn is_healthy(cluster: &Cluster, volume: &Volume) -> bool {
    volume.get_status().is_some_and(|status| status.state == VolumeState::Healthy)
        && has_all_copies(cluster, volume)
}

/// Whether the volume is healthy, or would be if none of its disks were full.
pub fn has_all_copies(cluster: &Cluster, volume: &Volume) -> bool {
    volume
        .get_status()
        .is_some_and(|status| status.state == VolumeState::Healthy || status.lacks_only_space)
        && !cluster.recovery.is_recovering(volume.record.id)
        && count_confirmed_copies(&cluster.disks, &cluster.placement, volume)
            >= volume.record.replica_count.into()
}

pub fn get_volume_state(cluster: &Cluster, volume: &Volume) -> VolumeState {
    if cluster.recovery.is_recovering(volume.record.id) {
        let is_serving = cluster.recovery.is_serving(cluster, volume.record.id);
        if is_serving { VolumeState::Degraded } else { VolumeState::Unavailable }
    } else if volume.record.has_failed_export()
        || volume.record.export_node.is_some()
        || encryption::describe_missing_key(cluster, &volume.record).is_some()
        || is_below_min_replicas(&cluster.disks, &cluster.placement, &volume.record)
    {
        VolumeState::Unavailable
    } else if let Some((view, _)) = volume.find_listener_failure()
        && volume.is_available()
    {
        if view == View::Head { VolumeState::Unavailable } else { VolumeState::Degraded }
    } else if is_healthy(cluster, volume) && volume.describe_retention().is_none() {
        VolumeState::Healthy
    } else if volume.is_available() {
        VolumeState::Degraded
    } else {
        VolumeState::Unavailable
    }
}

pub fn get_replica_state(disks: &Disks, volume: &Volume, id: DiskId) -> ReplicaState {
    let disk = &disks[&id];
    let is_member = volume.record.is_member(id) && !disk.record.is_lost && disk.fault.is_none();
    match volume.get_replica_status(id).map(|status| status.state) {
        Some(ReplicaState::Healthy) if is_member => ReplicaState::Healthy,
        Some(ReplicaState::Rebuilding) => ReplicaState::Rebuilding,
        None if is_member && disk.is_reachable() && volume.get_status().is_none() => {
            ReplicaState::Healthy
        }
        _ => ReplicaState::Stale,
    }
}

/// Why a volume that is not healthy is in its state.
pub fn explain_volume_state(cluster: &Cluster, volume: &Volume) -> String {
    let record = &volume.record;
    let (name, controller) = (&record.name, &record.controller);
    if cluster.recovery.is_recovering(record.id) {
        return cluster.recovery.explain_state(cluster, record.id).unwrap_or_default();
    }
    if let Some(reason) = encryption::describe_missing_key(cluster, record) {
        return reason;
    }
    if let Some(source) = record.clone_source {
        let source_name = describe_other_volume(name, &cluster.volumes[&source].record.name);
        return format!("it is being cloned from {source_name}");
    }
    if let Some(export_node) = &record.export_node {
        let progress = match volume.get_status() {
            _ if has_all_copies(cluster, volume) => "it has all of its copies",
            Some(status) => status.reason.as_deref().unwrap_or("it is adding a copy"),
            None => "it is starting",
        };
        return format!(
            "its controller node {export_node} is down. Start that node, or stop its clients and run \
             `pipevol node evacuate {export_node}`. Meanwhile node {controller} repairs it: {progress}"
        );
    }
    if let Some(refusal) = nodes::find_active_refusal(&cluster.term, &cluster.nodes[controller]) {
        return format!("its controller {refusal}");
    }
    if cluster.nodes[controller].session.is_none() {
        return format!(
            "its controller node {controller} is down or cut off from the manager; flushed data is \
             not at risk. Start that node, or stop its client and run \
             `pipevol volume attach {name} --node NODE --force`"
        );
    }
    let Some(status) = volume.get_status() else {
        return format!("its controller is starting on node {controller}");
    };
    if record.has_failed_export() && volume.is_available() {
        let mut members = record.membership.unreached_members.iter();
        let has_lost_flush =
            members.any(|member| member.lost_write_count > 0 && !member.predates_salvage);
        let retention = volume.describe_retention().filter(|_| has_lost_flush);
        return retention.unwrap_or_else(|| record.describe_failed_export());
    }
    if let Some((reason, outage)) = status.reason.as_ref().zip(status.outage.as_ref()) {
        return format!("{reason}; {}", advise_on_outage(cluster, record, outage));
    }
    let mut reasons = Vec::from_iter(volume.find_listener_failure().map(|(_, reason)| reason));
    if !is_healthy(cluster, volume) || (reasons.is_empty() && volume.describe_retention().is_none())
    {
        reasons.push(status.reason.clone().unwrap_or_else(|| {
            format!("fewer than {} replicas are healthy", record.replica_count)
        }));
    }
    for id in record.iter_disks() {
        let disk = &cluster.disks[&id];
        let node = &disk.record.node;
        if disk.fault.is_some() && !disk.record.is_lost {
            reasons.push(disk.describe_health());
        } else if !cluster.repair.is_rebuild_deferred(record.id, id)
            && (disk.is_reachable() || !record.is_member(id))
        {
            continue;
        } else if let Some(refusal) =
            nodes::find_active_refusal(&cluster.term, &cluster.nodes[node])
        {
            reasons.push(refusal.into());
        } else if !disk.is_reachable() && !disk.record.is_lost {
            reasons.push(format!("node {node} is down or lacks its disk, so check that node"));
        } else if repair::lacks_rebuild_space(cluster, record.id, id) {
            reasons.push(format!(
                "the rebuild on node {node} waits for free space at {:?}",
                disk.record.path
            ));
        } else if record.awaits_seed(id) {
            reasons.push(format!("the rebuild on node {node} waits for the volume's base there"));
        } else if disk.is_reachable() && volume.is_available() && !volume.is_kept(id) {
            reasons.push(format!("the rebuild on node {node} is queued, and starts by itself"));
        }
    }
    reasons.extend(cluster.repair.get_placement_refusal(volume.record.id));
    reasons.extend(volume.describe_retention());
    reasons.join("; ")
}
