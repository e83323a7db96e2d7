//! Refuses slow evictions while too many nodes have been evicted as slow.
//!
//! A cause that many nodes share, such as a congested network, would otherwise take a copy from every volume.
//! The limit counts nodes and not volumes, because one slow node of a small cluster has most of its volumes.

use std::collections::{BTreeMap, BTreeSet};

use pipevol_protocol::{DiskId, VolumeId};

use super::compute_node_limit;
use crate::rules::cluster::Cluster;
use crate::rules::volumes;

const MAX_EVICTED_NODE_PERCENT: usize = 10;
const MIN_EVICTED_NODE_LIMIT: usize = 2;

#[derive(Default)]
pub(super) struct EvictionLimit {
    /// The replicas that were evicted as slow, and whose volumes still lack a copy.
    evicted_replicas: BTreeSet<(VolumeId, DiskId)>,
    /// The nodes of those.
    evicted_nodes: BTreeSet<String>,
    /// The members that may not be evicted until fewer nodes are.
    pub refused_replicas: BTreeSet<(VolumeId, DiskId)>,
}

fn permits_eviction(cluster: &Cluster, disk: DiskId) -> bool {
    let nodes = &cluster.slowness.eviction_limit.evicted_nodes;
    let node = &cluster.disks[&disk].record.node;
    nodes.contains(node)
        || count_faults(cluster, nodes.iter().chain([node]))
            <= compute_node_limit(cluster, MAX_EVICTED_NODE_PERCENT).max(MIN_EVICTED_NODE_LIMIT)
}

/// The nodes of the rack that has most of them count as one. A rack that goes silent appears slow until its nodes
/// time out, and may be a tenth of the cluster by itself.
fn count_faults<'a>(cluster: &Cluster, names: impl Iterator<Item = &'a String>) -> usize {
    let mut rack_counts = BTreeMap::<_, usize>::new();
    for name in names {
        let rack = cluster.nodes.get(name).and_then(|node| node.record.registration.rack.as_ref());
        *rack_counts.entry(rack.ok_or(name)).or_default() += 1;
    }
    rack_counts.values().sum::<usize>() + 1 - rack_counts.values().max().unwrap_or(&1)
}

/// Returns whether the member on `disk` may be evicted as slow. The caller must then commit that.
pub fn request_slow_eviction(cluster: &mut Cluster, id: VolumeId, disk: DiskId) -> bool {
    let is_permitted = permits_eviction(cluster, disk);
    if is_permitted {
        record_eviction(cluster, id, disk);
    } else if cluster.slowness.eviction_limit.refused_replicas.insert((id, disk)) {
        tracing::debug!("manager refuses a slow eviction");
        volumes::notify_controller(cluster, id);
    }
    is_permitted
}

/// Also for an eviction that an earlier leader has committed.
pub(super) fn record_eviction(cluster: &mut Cluster, id: VolumeId, disk: DiskId) {
    let limit = &mut cluster.slowness.eviction_limit;
    if limit.evicted_replicas.insert((id, disk)) {
        limit.evicted_nodes.insert(cluster.disks[&disk].record.node.clone());
    }
}

pub(super) fn forget_ended_evictions(cluster: &mut Cluster) {
    let EvictionLimit { evicted_replicas, refused_replicas, .. } =
        std::mem::take(&mut cluster.slowness.eviction_limit);
    for (id, disk) in evicted_replicas {
        if cluster.volumes.find_record(id).is_some_and(|record| {
            record.is_placed(disk)
                && !record.is_member(disk)
                && record.membership.healthy_set.len() < record.replica_count.into()
        }) && cluster.disks[&disk].is_usable()
        {
            record_eviction(cluster, id, disk);
        }
    }
    for (id, disk) in refused_replicas {
        let Some(record) = cluster.volumes.find_record(id) else { continue };
        if record.is_member(disk) && !permits_eviction(cluster, disk) {
            cluster.slowness.eviction_limit.refused_replicas.insert((id, disk));
        } else {
            volumes::notify_controller(cluster, id);
        }
    }
}
