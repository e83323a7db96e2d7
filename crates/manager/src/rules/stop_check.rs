//! Judges whether a set of nodes can stop together. The verdict reserves nothing.

use std::collections::BTreeSet;

use pipevol_api::{ApiError, ErrorCode, NodeRole, StopCheck, StopObstacle};
use pipevol_protocol::DiskId;

use super::cluster::Cluster;
use super::volumes::{Volume, count_confirmed_copies_without, count_copies};

/// A volume must survive one more failure while the nodes are down.
const MIN_REMAINING_COPY_COUNT: usize = 2;

pub fn check_stop(cluster: &Cluster, names: &BTreeSet<&str>) -> Result<StopCheck, ApiError> {
    let mut disks = BTreeSet::new();
    for name in names {
        disks.extend(&cluster.nodes.find_node(name)?.disks);
    }
    if cluster.recovery.count_volumes() > 0
        || cluster.nodes.iter_unrecorded_nodes().next().is_some()
    {
        return Err(ErrorCode::FailedPrecondition.with_message(
            "cannot count the copies, because the metadata may be old; see `pipevol metadata recover`",
        ));
    }
    let mut others = cluster.nodes.values().filter(|node| !names.contains(&*node.record.name));
    let keeps_manager = !names.contains(&*cluster.term.get_options().name)
        || others.any(|node| node.record.role == NodeRole::Manager && node.is_up());
    let mut check = StopCheck::default();
    // An unfinished clone has no replicas.
    for volume in cluster.volumes.values().filter(|volume| volume.record.clone_source.is_none()) {
        let name = || volume.record.name.clone();
        let reason = find_obstacle(cluster, volume, &disks, keeps_manager);
        check.obstacles.extend(reason.map(|reason| StopObstacle { volume: name(), reason }));
        let migration = volume.record.find_active_migration();
        if migration.is_some_and(|migration| names.contains(&*migration.destination))
            || (names.contains(&**volume.record.get_export_node())
                && !volume.record.exports.is_empty())
        {
            check.interrupted_volumes.push(name());
            let has_tls = volume.record.exports.iter().any(|export| export.spec.requires_tls);
            check.tls_volumes.extend(has_tls.then(name));
        }
    }
    check.obstacles.sort_by(|left, right| left.volume.cmp(&right.volume));
    check.interrupted_volumes.sort();
    check.tls_volumes.sort();
    Ok(check)
}

/// A member that the manager cannot confirm is no remaining copy, but may be a serving one.
fn find_obstacle(
    cluster: &Cluster,
    volume: &Volume,
    stopped_disks: &BTreeSet<DiskId>,
    keeps_manager: bool,
) -> Option<String> {
    let (Cluster { disks, placement, .. }, record) = (cluster, &volume.record);
    let mut members = record.membership.healthy_set.iter();
    let loses_member =
        members.any(|disk| stopped_disks.contains(disk) && !disks[disk].record.is_lost);
    let copy_count = count_copies(disks, placement, record);
    let remaining_count = count_confirmed_copies_without(disks, placement, volume, stopped_disks);
    let counts = format!("it would keep {remaining_count} of its {copy_count} current copies");
    if remaining_count < record.min_replica_count.into() {
        Some(format!("{counts}, and its writes need {}", record.min_replica_count))
    } else if loses_member && remaining_count < copy_count.min(MIN_REMAINING_COPY_COUNT) {
        Some(counts)
    } else {
        (loses_member && !keeps_manager)
            .then(|| "its writes would wait for a manager to evict the stopped replica".into())
    }
}
