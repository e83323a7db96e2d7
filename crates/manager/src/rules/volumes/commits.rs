//! Judges and stores the membership commits that controllers send.

use std::time::Instant;

use pipevol_api::{ApiError, ErrorCode, NodeIdentity, NodeRole};
use pipevol_protocol::{CommitOutcome, CommitRequest, DiskId, Membership, VolumeId};

use super::enforcement::confirm_fenced_exports;
use super::migration::move_volume_if_due;
use super::release::{forget_fenced_client, report_released_loss};
use super::snapshots::complete_intents;
use super::{notify_controller, update_volume};
use crate::rules::cluster::Cluster;
use crate::rules::feature_gate::check_commit_level;
use crate::rules::nodes::Disks;
use crate::rules::records::VolumeRecord;
use crate::rules::validation::validate_proposal;
use crate::rules::{recovery, repair, slowness};

pub fn handle_commit(
    cluster: &mut Cluster,
    now: Instant,
    identity: &NodeIdentity,
    request: CommitRequest,
) -> Result<CommitOutcome, ApiError> {
    let node = cluster.nodes.authorize_node(identity)?;
    if let Some(refusal) = node.and_then(|node| node.refusal.as_ref()) {
        return Err(refusal.error.clone());
    }
    let is_up = node.map(|node| node.is_up());
    if identity.role != NodeRole::Controller {
        return Err(ErrorCode::PermissionDenied
            .with_message("only a controller node can commit a membership"));
    }
    check_commit_level(cluster, &identity.name, &request)?;
    // Any outcome from old metadata could stop a volume that a recovery continues.
    let create_pending_error =
        || ErrorCode::Pending.with_message("the manager is waiting for the nodes' reports");
    let is_up = is_up.ok_or_else(create_pending_error)?;
    // The controller acts on a refusal too, so no outcome may come from a deposed leader.
    cluster.write_queue.start_group();
    cluster.write_queue.require_transaction();
    if cluster.recovery.is_frozen(cluster, &identity.name, request.volume) {
        return Ok(recovery::commit_during_recovery(cluster, &identity.name, &request));
    }
    let CommitRequest { volume: id, expected, ref membership, spec_version, .. } = request;
    let record = cluster.volumes.get(&id).map(|volume| &volume.record);
    let Some(record) =
        record.filter(|record| record.controller == identity.name && record.clone_source.is_none())
    else {
        return is_up.then_some(CommitOutcome::NotAssigned).ok_or_else(create_pending_error);
    };
    if !(cluster.are_records_checked()
        || is_up
            && cluster.recovery.excludes_successor(cluster, id, &record.membership, membership))
    {
        return Err(create_pending_error());
    }
    if record.membership.get_stamp() == expected {
        validate_proposal(&record.membership, membership, record.shard_count)?;
        if spec_version < record.description_version
            && request.needs_current_spec(&record.membership)
        {
            notify_controller(cluster, id);
            return Ok(CommitOutcome::Outdated);
        }
        let is_reached = |disk| slowness::is_reached_by_others(cluster, now, &identity.name, disk);
        if request.unreachable_members.iter().copied().any(is_reached) {
            return Ok(CommitOutcome::Deferred);
        }
        let mut members = record.membership.healthy_set.iter().copied();
        let slow_member =
            members.find(|disk| request.is_slow_eviction && !membership.healthy_set.contains(disk));
        if !permits_healthy_set(&cluster.disks, record, &membership.healthy_set) {
            update_volume(cluster, id, |record| record.refused_revision = Some(expected.revision));
        } else if slow_member.is_none_or(|disk| slowness::request_slow_eviction(cluster, id, disk))
        {
            swap_membership(cluster, now, id, request.membership);
            move_volume_if_due(cluster, now, id);
        }
    }
    Ok(CommitOutcome::Current(cluster.volumes[&id].record.membership.clone()))
}

/// The controller may not know yet that a replica is no longer placed, or that its node was removed.
fn permits_healthy_set(disks: &Disks, record: &VolumeRecord, members: &[DiskId]) -> bool {
    members.iter().all(|disk| record.is_placed(*disk))
        && (members == record.membership.healthy_set
            || members.iter().any(|disk| !disks[disk].record.is_lost))
}

fn swap_membership(cluster: &mut Cluster, now: Instant, id: VolumeId, membership: Membership) {
    let volume = cluster.volumes.get_volume_mut(id);
    volume.record_last_available_time(now);
    let previous = &volume.record.membership;
    let has_same_members = previous.healthy_set == membership.healthy_set;
    let served_epoch = previous.get_served_stamp().epoch;
    let unproven_writer = previous.writer.filter(|_| previous.may_lack_writes);
    if (previous.epoch, previous.owner) != (membership.epoch, membership.owner) {
        volume.record.takeover_revision = membership.revision;
    }
    cluster.volumes.store_membership(&cluster.term, &mut cluster.write_queue, id, membership);
    if cluster.volumes[&id].record.membership.get_served_stamp().epoch > served_epoch {
        confirm_fenced_exports(cluster, id);
        if let Some(writer) = unproven_writer {
            report_released_loss(cluster, now, id, writer.export);
        }
        forget_fenced_client(cluster, now, id);
    }
    complete_intents(cluster, now, id, served_epoch);
    if !has_same_members {
        cluster.repair.track_rebuilds(&cluster.volumes, now, id);
        notify_controller(cluster, id);
        cluster.write_queue.start_group();
        repair::repair_volume(cluster, now, id);
    }
}
