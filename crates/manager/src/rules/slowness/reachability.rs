//! Tells a member that has failed from a controller that is cut off from it. See journal/suspect-controller.md.

use std::time::Instant;

use pipevol_api::HEARTBEAT_INTERVAL;
use pipevol_protocol::{DiskId, ReplicaState};

use crate::rules::cluster::Cluster;

/// The reports of other controllers lag behind the loss of a node, so its own heartbeats must continue too.
const MAX_HEARTBEAT_INTERVAL_COUNT: u32 = 2;

/// Whether a controller node other than `controller` has a working member on `disk`. One on the host of that disk
/// shows nothing about the network.
pub fn is_reached_by_others(
    cluster: &Cluster,
    now: Instant,
    controller: &str,
    disk: DiskId,
) -> bool {
    let Some(state) = cluster.disks.get(&disk).filter(|state| state.is_usable()) else {
        return false;
    };
    let node = cluster.get_disk_node(disk);
    let mut volumes = state.volumes.iter().map(|id| &cluster.volumes[id]);
    node.is_heard_within(now, MAX_HEARTBEAT_INTERVAL_COUNT * HEARTBEAT_INTERVAL)
        && volumes.any(|volume| {
            let witness = &cluster.nodes[&volume.record.controller];
            witness.record.name != controller
                && witness.record.registration.host != node.record.registration.host
                && witness.is_up()
                && volume.is_available()
                && volume.record.is_member(disk)
                && (volume.get_replica_status(disk))
                    .is_some_and(|status| status.state == ReplicaState::Healthy)
        })
}
