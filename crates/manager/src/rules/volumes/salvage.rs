//! Starts and ends a salvage, which must have every copy that a running node holds to select from.

use std::time::Instant;

use pipevol_api::{ApiError, ErrorCode};
use pipevol_protocol::{DiskId, VolumeId};

use super::enforcement::require_closed_exports;
use super::outages::advise_on_unused_disk;
use super::states::explain_volume_state;
use super::volume::Volume;
use super::{notify_controller, remove_volume, update_volume};
use crate::rules::cluster::Cluster;
use crate::rules::{repair, tombstones};

pub(super) fn salvage_volume(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
) -> Result<(), ApiError> {
    let volume = &cluster.volumes[&id];
    let record = &volume.record;
    let unplaced_disks = plan_salvage(cluster, now, volume).map_err(|error| {
        error.code.with_message(format!("cannot salvage volume {}: {error}", record.name))
    })?;
    // A salvage can change a snapshot, and an unfinished clone would mix stores of both contents.
    for clone in Vec::from_iter(record.iter_pending_clones()) {
        if cluster.volumes.contains_key(&clone) {
            tracing::debug!("salvage cancels an unfinished clone");
            remove_volume(cluster, clone);
        }
    }
    for disk in unplaced_disks {
        repair::place_replica(
            cluster,
            now,
            id,
            disk,
            "so that the salvage considers its old store",
        );
    }
    let is_candidate =
        |disk: &DiskId| cluster.disks[disk].is_reachable() && cluster.disks[disk].reports_store(id);
    let candidates = cluster.volumes[&id].record.iter_disks().filter(is_candidate).collect();
    start_salvage(cluster, now, id, candidates);
    Ok(())
}

/// The takeover waits until each of `candidates` has opened.
pub fn start_salvage(cluster: &mut Cluster, now: Instant, id: VolumeId, candidates: Vec<DiskId>) {
    let volume = cluster.volumes.get_volume_mut(id);
    volume.salvage_candidates = candidates;
    // An acceptance names only a count, which the losses of this salvage could match.
    volume.accepted_loss = None;
    volume.salvaged_export = volume.record.get_first_export();
    volume.last_available_at = now;
    volume.salvage_count = volume.record.membership.salvage_count + 1;
    notify_controller(cluster, id);
}

/// A replica that returns while a salvage waits may be the newest, so the salvage waits for it too.
pub fn add_salvage_candidate(cluster: &mut Cluster, id: VolumeId, disk: DiskId) {
    let volume = &cluster.volumes[&id];
    if volume.salvage_count > volume.record.membership.salvage_count
        && cluster.disks[&disk].reports_store(id)
        && !volume.salvage_candidates.contains(&disk)
        && !cluster.recovery.is_recovering(id)
    {
        // The new version refuses the commit of a selection from the earlier candidates.
        update_volume(cluster, id, |_| {});
        cluster.volumes.get_volume_mut(id).salvage_candidates.push(disk);
        notify_controller(cluster, id);
    }
}

/// A salvage that has ended, or that the volume recovered without, must not let a later takeover
/// lose data.
pub(super) fn clear_ended_salvage(cluster: &mut Cluster, id: VolumeId) {
    let volume = cluster.volumes.get_volume_mut(id);
    let has_ended = volume.salvage_count <= volume.record.membership.salvage_count;
    if volume.salvage_count > 0 && (has_ended || volume.is_available()) {
        volume.salvage_count = 0;
        volume.salvage_candidates.clear();
        volume.salvaged_export = None;
        notify_controller(cluster, id);
    }
}

/// Returns the disks that still have the store of a removed replica.
fn plan_salvage(cluster: &Cluster, now: Instant, volume: &Volume) -> Result<Vec<DiskId>, ApiError> {
    let record = &volume.record;
    let create_refusal = |problem: &str| Err(ErrorCode::FailedPrecondition.with_message(problem));
    if volume.is_available() {
        return create_refusal("a current replica serves, so it needs no salvage");
    }
    if volume.get_status().is_none() {
        let is_starting = cluster.nodes[&record.controller].session.is_some();
        let code = if is_starting { ErrorCode::Pending } else { ErrorCode::FailedPrecondition };
        return Err(code.with_message(explain_volume_state(cluster, volume)));
    }
    // A salvage may fence no member of the earlier controller.
    require_closed_exports(cluster, now, volume, Some(&record.controller))?;
    if let Some(advice) = record.iter_disks().find_map(|disk| advise_on_unused_disk(cluster, disk))
    {
        return create_refusal(&format!("that would ignore a replica that still exists; {advice}"));
    }
    if let Some(advice) = cluster.disks.advise_on_unrecorded_store(&cluster.nodes, record.id) {
        return create_refusal(&format!("that would ignore a replica that still exists; {advice}"));
    }
    let holders = cluster.disks.values().filter(|disk| disk.reports_store(record.id));
    let mut disks =
        Vec::from_iter(holders.map(|disk| disk.record.id).filter(|id| !record.is_placed(*id)));
    if disks.iter().any(|disk| cluster.tombstones.is_withdrawing_deletion(*disk, record.id)) {
        return Err(ErrorCode::Pending
            .with_message("a node has not confirmed that it keeps a removed replica"));
    }
    disks.retain(|disk| !tombstones::is_reuse_blocked(cluster, record, *disk));
    // Otherwise the first replica to return would win, however old it is.
    if disks.is_empty() && !record.iter_disks().any(|disk| cluster.disks[&disk].is_reachable()) {
        return create_refusal(
            "none of its replica nodes is up; start every one that still exists first",
        );
    }
    Ok(disks)
}
