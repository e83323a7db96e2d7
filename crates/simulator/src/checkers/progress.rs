//! After the faults stop, every request and command finishes, and every volume becomes healthy and
//! serves I/O. An operator intervenes only where no member has every flushed write, or an intact copy of a block.

use std::collections::BTreeMap;
use std::time::Duration;

use pipevol_api::{AcceptLossRequest, ErrorCode, PageQuery};
use pipevol_checker::Request;
use pipevol_manager::rules::{NodeAction, SnapshotAction, VolumeAction};
use pipevol_protocol::{BLOCK_SIZE, DiskId, OperationError, View, VolumeId, VolumeState};
use pipevol_replication::STRIPE_BYTES;

use super::observations::is_serving;
use super::{CheckResult, CheckerKind, Checkers};
use crate::admin_client::AdminRequest;
use crate::environment::Time;
use crate::message::NodeId;
use crate::simulation::Simulation;

/// Covers the longest rebuild delay of a flapping replica and the retries of an unreadable block.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(150);
/// Each rebuild retries an unreadable version for this long, and the manager may run one at a time.
const UNREADABLE_RETRY_DURATION: Duration = Duration::from_secs(32);
/// How long the operator lets a volume recover by itself before a salvage.
const SALVAGE_DELAY: Duration = Duration::from_secs(15);
/// Longer than the interval at which an idle controller checks its replicas.
const STABLE_DURATION: Duration = Duration::from_secs(3);
const PROBE_TIMEOUT: Duration = Duration::from_secs(30);

/// Waits for `condition`, and salvages the unavailable volumes that may need it.
pub(crate) fn wait_with_salvage(
    simulation: &mut Simulation,
    description: &str,
    mut condition: impl FnMut(&mut Simulation) -> bool,
) -> CheckResult {
    let deadline = simulation.cluster.get_time() + RECOVERY_TIMEOUT;
    let mut recovery_count = 0;
    while !simulation.run_until(SALVAGE_DELAY, &mut condition)? {
        simulation.has_aborted_wait = simulation.may_salvage
            && simulation.cluster.count_outstanding_requests() == 0
            // The other volumes may need a recovery that accepts losses.
            && (recovery_count > 1 || is_recovering(simulation) != Some(true))
            && has_destroyed_volume(simulation);
        let marked_count = simulation.cluster.get_checkers().unreadable.marked_replicas.len();
        let deadline = deadline + UNREADABLE_RETRY_DURATION * marked_count as u32;
        if simulation.has_aborted_wait || simulation.cluster.get_time() >= deadline {
            return report_stall(simulation, description);
        }
        if add_unknown_disks(simulation) {
            tracing::debug!("operator confirms a disk that the metadata lacks");
        } else if simulation.may_salvage && is_recovering(simulation) == Some(true) {
            let accepts_losses = recovery_count > 0;
            simulation.cluster.get_checkers().metadata.has_every_report = true;
            simulation.operator.queue_recovery(AdminRequest::RecoverMetadata { accepts_losses });
            recovery_count += 1;
        } else if simulation.may_salvage {
            for volume in list_salvage_candidates(simulation) {
                simulation
                    .operator
                    .queue_request(AdminRequest::Volume(volume, VolumeAction::Salvage));
            }
            for loss in simulation.cluster.list_confirmed_losses() {
                tracing::debug!("operator accepts the loss of unreadable blocks");
                accept_loss(simulation, loss);
            }
        }
        for loss in simulation.cluster.list_salvage_losses() {
            tracing::debug!("operator releases a replica from before a salvage");
            accept_loss(simulation, loss);
        }
        delete_blocking_orphans(simulation);
    }
    Ok(())
}

/// Runs `node delete-orphans` where the orphan of a volume with an accepted loss may prevent its repair.
fn delete_blocking_orphans(simulation: &mut Simulation) {
    let cluster = &mut simulation.cluster;
    for node in cluster.list_replica_nodes() {
        let info = cluster.call_manager(|manager, _| manager.get_node(&node.to_string()));
        let disks = info.and_then(Result::ok).into_iter().flat_map(|info| info.disks);
        if disks.flat_map(|disk| disk.orphans).any(|volume| {
            cluster.get_checkers().losses.get_allowances(volume).old_data
                && cluster
                    .get_volume_status(volume)
                    .is_some_and(|status| status.state == VolumeState::Degraded)
                && cluster.get_membership(volume).accepted_loss_epoch.is_some()
        }) {
            tracing::debug!("operator deletes an orphan from before a recovery");
            simulation.operator.queue_request(AdminRequest::Node(node, NodeAction::DeleteOrphans));
        }
    }
}

fn accept_loss(simulation: &mut Simulation, (volume, block_count): (VolumeId, u64)) {
    let action = VolumeAction::AcceptLoss(AcceptLossRequest { block_count });
    simulation.operator.queue_request(AdminRequest::Volume(volume, action));
}

/// Also ends the drains that old metadata has brought back.
pub(crate) fn wait_for_recovered_metadata(simulation: &mut Simulation) -> CheckResult {
    simulation.run_for(STABLE_DURATION)?;
    if add_unknown_disks(simulation) {
        simulation.run_for(STABLE_DURATION)?;
    }
    wait_with_salvage(simulation, "the end of recovery mode", |simulation| {
        is_recovering(simulation) == Some(false)
    })?;
    for node in simulation.cluster.list_replica_nodes() {
        simulation.retry_admin_request(AdminRequest::Node(node, NodeAction::Uncordon))?;
    }
    forget_lost_objects(simulation)?;
    // A salvage accepts losses too.
    wait_until_healthy(simulation)?;
    forget_lost_objects(simulation)
}

/// Forgets the volumes and snapshots that an accepted loss has removed.
pub(super) fn forget_lost_objects(simulation: &mut Simulation) -> CheckResult {
    for (volume, mut snapshots) in simulation.inventory.clone() {
        if !simulation.cluster.get_checkers().losses.get_allowances(volume).old_data {
            continue;
        }
        let mut is_absent = |request| -> CheckResult<bool> {
            Ok(simulation
                .execute_admin_request(request)?
                .is_err_and(|error| error.code == ErrorCode::NotFound))
        };
        for name in snapshots.clone().into_keys() {
            if is_absent(AdminRequest::Snapshot(volume, name.clone(), SnapshotAction::Detach))? {
                snapshots.remove(&name);
            }
        }
        let is_lost = is_absent(AdminRequest::ListSnapshots(volume))?
            && (simulation.cluster.get_checkers().metadata.removed_volumes.contains(&volume)
                || simulation.cluster.is_volume_destroyed(volume));
        match is_lost {
            true => simulation.inventory.remove(&volume),
            false => simulation.inventory.insert(volume, snapshots),
        };
    }
    Ok(())
}

/// Runs `disk add` for each disk that old metadata holds back as a possible copy. Returns whether there is one.
fn add_unknown_disks(simulation: &mut Simulation) -> bool {
    if !simulation.cluster.get_checkers().metadata.was_replaced {
        return false;
    }
    let mut nodes = simulation.cluster.list_replica_nodes();
    nodes.retain(|node| {
        let info =
            simulation.cluster.call_manager(|manager, _| manager.get_node(&node.to_string()));
        let duplicates = info.and_then(Result::ok).map(|info| info.duplicate_disks);
        duplicates.iter().flatten().any(|duplicate| duplicate.owner.is_none())
    });
    nodes.iter().for_each(|node| simulation.operator.queue_request(AdminRequest::AddDisk(*node)));
    !nodes.is_empty()
}

fn is_recovering(simulation: &mut Simulation) -> Option<bool> {
    simulation.cluster.call_manager(|manager, _| manager.count_recovering_volumes() > 0)
}

/// Every volume that still has its flushed writes must answer reads beside a destroyed one. It need
/// not be healthy, because an uncordon can be queued behind a command on the destroyed volume.
pub(crate) fn check_surviving_volumes(simulation: &mut Simulation) -> CheckResult {
    simulation.may_salvage = false;
    for volume in simulation.list_volumes() {
        if may_need_salvage(simulation.cluster.get_checkers(), volume) {
            continue;
        }
        simulation.wait_until(RECOVERY_TIMEOUT, "a surviving volume", |simulation| {
            get_state(simulation, volume).is_some_and(|state| state != VolumeState::Unavailable)
        })?;
        let results = simulation.read_regions(volume, View::Head)?;
        if results.is_empty() || results.contains(&Err(OperationError::TimedOut)) {
            return report_stall(simulation, "reads of a surviving volume");
        }
        tracing::debug!("volume serves beside a destroyed one");
    }
    Ok(())
}

/// Such a volume must stay unavailable, so no progress can be required of it.
fn has_destroyed_volume(simulation: &mut Simulation) -> bool {
    list_salvage_candidates(simulation)
        .into_iter()
        .any(|volume| simulation.cluster.is_volume_destroyed(volume))
}

pub(crate) fn wait_until_healthy(simulation: &mut Simulation) -> CheckResult {
    wait_with_salvage(simulation, "healthy volumes", |simulation| {
        simulation.administrator.is_idle()
            && simulation.operator.is_idle()
            && simulation.list_volumes().into_iter().all(|volume| is_settled(simulation, volume))
    })
}

/// Returns the base volumes, once each of them is healthy.
pub(crate) fn wait_for_healthy_bases(simulation: &mut Simulation) -> CheckResult<Vec<VolumeId>> {
    let mut volumes = Vec::new();
    wait_with_salvage(simulation, "healthy base volumes", |simulation| {
        let query = PageQuery::default();
        let page = simulation.cluster.call_manager(|manager, _| manager.list_base_volumes(&query));
        page.is_some_and(|page| {
            volumes = page.items.iter().map(|volume| volume.id).collect();
            volumes.iter().all(|volume| is_settled(simulation, *volume))
        })
    })?;
    Ok(volumes)
}

/// A replica that was rebuilt after `faults_ended_at` must stay a member of an idle volume, unless an
/// operator has since accepted a recovery plan that names it as missing.
pub(crate) fn check_stable_members(
    simulation: &mut Simulation,
    faults_ended_at: Time,
) -> CheckResult {
    simulation.run_for(STABLE_DURATION)?;
    let Checkers { observations, losses, metadata, .. } = simulation.cluster.get_checkers();
    for volume in observations.list_volumes() {
        let (mut joined_disks, mut departure_times) = (Vec::new(), BTreeMap::<DiskId, Time>::new());
        for [(_, old), (time, new)] in observations.list_commits(volume).array_windows() {
            let is_evicted = |disk: &&DiskId| {
                let removed_at = metadata.member_removal_times.get(&(volume, **disk));
                let is_given_up = new.epoch != old.epoch
                    && removed_at.is_some_and(|at| (faults_ended_at..*time).contains(at));
                let left_at = departure_times.get(*disk).copied().unwrap_or(Time::ZERO);
                // A store that stayed open finds a deleted segment only in its next sync.
                let has_synced_deleted_file = (observations.iter_shards(volume)).any(|key| {
                    losses.has_failed_sync(**disk, key, left_at.max(faults_ended_at)..*time)
                });
                new.eviction_count > old.eviction_count
                    && !has_synced_deleted_file
                    && !is_given_up
                    && old.healthy_set.contains(disk)
                    && !new.healthy_set.contains(disk)
            };
            if let Some(disk) = joined_disks.iter().find(is_evicted) {
                return CheckerKind::Progress.report_violation(format!(
                    "{disk:?} was evicted from {volume:?} without a fault at {time:?}"
                ));
            }
            let removed = old.healthy_set.iter().filter(|disk| !new.healthy_set.contains(disk));
            departure_times.extend(removed.map(|disk| (*disk, *time)));
            let added = new.healthy_set.iter().filter(|disk| !old.healthy_set.contains(disk));
            joined_disks.extend(added.filter(|disk| {
                let was_opened =
                    |key| losses.has_confirmed_link(**disk, key, faults_ended_at..*time);
                is_serving(new)
                    && !losses.get_disk(**disk).has_damaged_copy
                    && observations.iter_shards(volume).all(was_opened)
            }));
        }
    }
    Ok(())
}

/// A write to every shard, a flush and a read of every shard must succeed in a row.
pub(crate) fn check_serves_requests(simulation: &mut Simulation, volume: VolumeId) -> CheckResult {
    let shard_count = simulation.cluster.get_checkers().observations.get_shard_count(volume);
    let offsets = (0..u64::from(shard_count)).map(|shard| shard * STRIPE_BYTES);
    let length = BLOCK_SIZE as u64;
    let batches = [
        offsets
            .clone()
            .map(|offset| Request::Write { offset, length, is_durable: false })
            .collect(),
        vec![Request::Flush],
        offsets.map(|offset| Request::Read { offset, length }).collect(),
    ];
    let mut deadline = None;
    loop {
        let mut has_succeeded = true;
        for batch in &batches {
            let results = simulation.execute_requests(volume, View::Head, batch)?;
            has_succeeded &= results.len() == batch.len() && results.iter().all(Result::is_ok);
        }
        if has_succeeded {
            return Ok(());
        }
        simulation.run_for(Duration::from_millis(200))?;
        wait_until_healthy(simulation)?;
        simulation.restore_export(volume)?;
        let now = simulation.cluster.get_time();
        if now > *deadline.get_or_insert(now + PROBE_TIMEOUT) {
            return report_stall(simulation, "successful requests");
        }
    }
}

/// Reads must succeed on disks that another program has filled, also after `restarted_nodes` crash.
/// No write may be in flight, because the reads of its blocks would wait for it.
pub(crate) fn check_reads_from_full_disks(
    simulation: &mut Simulation,
    restarted_nodes: &[NodeId],
) -> CheckResult {
    for node in simulation.cluster.list_replica_nodes() {
        simulation.cluster.fill_disk(node);
    }
    for node in restarted_nodes {
        simulation.cluster.kill_node(*node)?;
        simulation.cluster.start_node(*node);
    }
    simulation.run_for(SALVAGE_DELAY)?;
    for volume in simulation.list_volumes() {
        // A store opens only once its acknowledged writes and a new record are in its files, whose space it had
        // allocated. A takeover can leave it out beside two restarted members, or one that has kept running.
        let members = simulation.cluster.list_member_nodes(volume).into_iter();
        let (blocked, others): (Vec<_>, Vec<_>) =
            members.partition(|node| simulation.cluster.get_disk(*node).lacks_deallocated_space);
        if others.len() < 2 && others.iter().all(|node| restarted_nodes.contains(node)) {
            for node in blocked {
                tracing::debug!(
                    "operator frees space for a write whose space a fault has deallocated"
                );
                simulation.cluster.limit_free_space(node, None);
                simulation.run_for(SALVAGE_DELAY)?;
            }
        }
        if simulation.read_regions(volume, View::Head)?.contains(&Err(OperationError::TimedOut)) {
            return report_stall(simulation, "reads from full disks");
        }
    }
    tracing::debug!("volumes serve reads from full disks");
    Ok(())
}

pub(crate) fn report_stall<T>(simulation: &mut Simulation, description: &str) -> CheckResult<T> {
    let volumes = simulation.cluster.get_checkers().observations.list_volumes();
    let plan = simulation.cluster.call_manager(|manager, now| manager.get_recovery_plan(now, None));
    let describe = |volume| {
        let status = simulation.cluster.get_volume_status(volume);
        (volume, status.map(|status| (status.state, status.reason)))
    };
    CheckerKind::Progress.report_violation(format!(
        "timeout at {:?} waiting for {description}; volumes: {:?}; commands: {:?}; recovery: {:?}",
        simulation.cluster.get_time(),
        volumes.into_iter().map(describe).collect::<Vec<_>>(),
        [&simulation.administrator, &simulation.operator]
            .map(|client| client.iter_requests().next()),
        plan.and_then(Result::ok).map(|plan| plan.volumes),
    ))
}

fn list_salvage_candidates(simulation: &mut Simulation) -> Vec<VolumeId> {
    let mut volumes = simulation.cluster.get_checkers().observations.list_volumes();
    volumes.retain(|volume| {
        get_state(simulation, *volume).is_none_or(|state| state == VolumeState::Unavailable)
            && may_need_salvage(simulation.cluster.get_checkers(), *volume)
    });
    volumes
}

fn may_need_salvage(checkers: &Checkers, volume: VolumeId) -> bool {
    let Checkers { observations, losses, .. } = checkers;
    // A clone of a salvaged volume may lack its snapshot.
    let has_served = observations.list_commits(volume).iter().any(|(_, commit)| is_serving(commit));
    losses.list_durable_members(observations, volume).is_empty()
        || (losses.get_allowances(volume).old_data && !has_served)
}

fn get_state(simulation: &Simulation, volume: VolumeId) -> Option<VolumeState> {
    Some(simulation.cluster.get_volume_status(volume)?.state)
}

/// Whether the volume is healthy, and its members are exactly its placed replicas.
fn is_settled(simulation: &mut Simulation, volume: VolumeId) -> bool {
    let member_count = simulation.cluster.list_member_nodes(volume).len();
    let is_healthy = simulation.cluster.get_volume_status(volume).is_some_and(|status| {
        status.state == VolumeState::Healthy && status.replicas.len() == member_count
    });
    let checkers = simulation.cluster.get_checkers();
    is_healthy && checkers.losses.are_members_confirmed(&checkers.observations, volume)
}
