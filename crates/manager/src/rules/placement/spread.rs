//! Chooses among the eligible disks so that a repair uses many links.
//!
//! The least loaded disk alone would give a new server every replacement of a lost one. It would also keep
//! equally loaded disks together in every volume, so that all rebuilds after a failure read from the same two.

use pipevol_protocol::DiskId;

use super::{ReplicaRequest, Urgency};
use crate::rules::cluster::Cluster;
use crate::rules::repair;

/// Bound the time of one placement.
const MAX_BACKLOG_CANDIDATES: usize = 256;
const MAX_SIMILAR_CANDIDATES: usize = 16;

/// `candidates` has the eligible disks with their loads, in ascending order. A repair takes one with the least
/// backlog. Among disks of similar load, the one that shares the fewest volumes with the peers comes first.
pub(super) fn select_spreading_disk(
    cluster: &Cluster,
    request: ReplicaRequest,
    candidates: impl Iterator<Item = (DiskId, u64)>,
) -> Option<DiskId> {
    let mut candidates = candidates.take(MAX_BACKLOG_CANDIDATES).peekable();
    let &(first, least_load) = candidates.peek()?;
    let replica_load =
        cluster.placement.get_disk(first).get_replica_load(request.record.size_bytes, 0);
    let max_similar_load = least_load + replica_load.get_total() / 2;
    let mut best: Option<((u64, usize), DiskId)> = None;
    for (index, (disk, load)) in candidates.enumerate() {
        let is_similar = index < MAX_SIMILAR_CANDIDATES && load <= max_similar_load;
        if best.is_some_and(|((backlog, shared_count), _)| {
            backlog == 0 && (shared_count == 0 || !is_similar)
        }) {
            break;
        }
        let backlog = match request.urgency {
            Urgency::Repair => repair::measure_target_backlog(cluster, disk),
            Urgency::Requested | Urgency::Optional => 0,
        };
        let shared_count = if is_similar {
            count_shared_volumes(cluster, request.peers, disk)
        } else {
            usize::MAX
        };
        let cost = (backlog, shared_count);
        if best.is_none_or(|(least_cost, _)| cost < least_cost) {
            best = Some((cost, disk));
        }
    }
    best.map(|(_, disk)| disk)
}

fn count_shared_volumes(cluster: &Cluster, peers: &[DiskId], disk: DiskId) -> usize {
    let volumes = &cluster.disks[&disk].volumes;
    peers.iter().map(|peer| cluster.disks[peer].volumes.intersection(volumes).count()).sum()
}
