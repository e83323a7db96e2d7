//! Cordons, drains and removes nodes, and sets their faults.

use std::collections::BTreeSet;
use std::time::Instant;

use pipevol_api::{ApiError, DrainProgress, ErrorCode, FaultSettings, NodeRole};
use pipevol_protocol::{DiskId, VolumeId};

use super::disks::mark_disk_lost;
use super::hosts::{confirm_fenced_host, confirm_host};
use super::joins::revoke_credentials;
use super::maintenance::{set_maintenance_end, start_maintenance};
use super::node::Node;
use super::restarts::{order_restart, require_restarted};
use crate::rules::cluster::Cluster;
use crate::rules::commands::{NodeAction, Outcome};
use crate::rules::records::{DeletionCause, NodeMode};
use crate::rules::recovery::{self, Recovery};
use crate::rules::volumes::{self, Volumes};
use crate::rules::{descriptions, placement, slowness, tombstones};

const MAX_FAULT_DURATION_US: u64 = 86_400_000_000;

pub fn get_drain_progress(cluster: &Cluster, name: &str) -> Result<DrainProgress, ApiError> {
    let node = cluster.nodes.find_node(name)?;
    if node.record.mode != NodeMode::Draining {
        return Err(ErrorCode::FailedPrecondition.with_message(format!(
            "node {name} is not draining; run `pipevol node drain {name}`"
        )));
    }
    Ok(measure_drain(cluster, node, &node.disks))
}

/// Counts the volumes that use `disks` of `node` or have their controller there, and the stores
/// that await deletion or inspection.
pub fn measure_drain(cluster: &Cluster, node: &Node, disks: &BTreeSet<DiskId>) -> DrainProgress {
    let recovering = recovery::list_recovering_volumes(cluster, node, disks);
    let disks = disks.iter().map(|id| &cluster.disks[id]);
    let placed = BTreeSet::from_iter(disks.clone().flat_map(|disk| &disk.volumes).copied());
    let blocked_reason =
        (recovering.first().map(|id| recovery::explain_recovery_obstacle(cluster, *id)))
            .or_else(|| find_controller_refusal_reason(cluster, node))
            .or_else(|| placed.iter().find_map(|id| find_move_obstacle(cluster, *id)));
    let volume_count = (&(&placed | &recovering) | &node.volumes).len()
        + cluster.volumes.iter_displaced_volumes(&node.record.name).count();
    let store_counts = disks.map(|disk| match node.has_inspected_stores() || !disk.is_usable() {
        true => {
            cluster.tombstones.count_undeleted_stores(disk)
                + tombstones::count_unconfirmed_deletions(cluster, disk)
        }
        false => disk.iter_unplaced_stores().count(),
    });
    DrainProgress { remaining_count: volume_count + store_counts.sum::<usize>(), blocked_reason }
}

/// Why the volume's replicas cannot move now.
fn find_move_obstacle(cluster: &Cluster, id: VolumeId) -> Option<String> {
    let volume = &cluster.volumes[&id];
    let unavailability =
        volumes::require_available(cluster, cluster.term.get_sweep_time(), volume).err();
    let unavailability = unavailability.filter(|error| error.code != ErrorCode::Pending);
    let obstacle = cluster
        .repair
        .get_placement_refusal(volume.record.id)
        .or(unavailability.map(|error| error.message));
    obstacle.or_else(|| volumes::describe_retained_drain(cluster, volume))
}

pub fn execute_node_action(
    cluster: &mut Cluster,
    now: Instant,
    name: &str,
    action: &NodeAction,
) -> Result<(), ApiError> {
    if matches!(action, NodeAction::Remove)
        && cluster.nodes.find_node(name).is_err()
        && recovery::is_unlisted_controller(cluster, name)
    {
        remove_node(cluster, now, name);
        return Ok(());
    }
    let node = cluster.nodes.find_node(name)?;
    let (verb, reason) = match action {
        NodeAction::Drain => ("drain", find_drain_refusal_reason(cluster, node)),
        NodeAction::Remove => ("remove", find_removal_refusal_reason(cluster, node)),
        NodeAction::SetFaults(faults) => {
            validate_faults(faults)?;
            ("set the faults of", find_fault_refusal_reason(node, faults).map(String::from))
        }
        NodeAction::ConfirmHost => (
            "confirm the host of",
            (node.record.role != NodeRole::Controller)
                .then(|| "it is not a controller node".into()),
        ),
        NodeAction::Evacuate(_) => (
            "evacuate",
            (node.record.role != NodeRole::Controller)
                .then(|| "it is not a controller node; drain a replica node".into()),
        ),
        NodeAction::Restart => {
            ("restart", (!node.is_up()).then(|| "it is down; start it on its host".into()))
        }
        NodeAction::DeleteOrphans => {
            ("delete the orphans of", (!node.is_up()).then(|| "it is down; start it first".into()))
        }
        NodeAction::Cordon | NodeAction::Uncordon | NodeAction::StartMaintenance(_) => ("", None),
    };
    if let Some(reason) = reason {
        return Err(ErrorCode::FailedPrecondition
            .with_message(format!("cannot {verb} node {name}: {reason}")));
    }
    match action {
        NodeAction::Cordon if node.record.mode == NodeMode::Draining => {}
        NodeAction::Cordon => set_node_mode(cluster, name, NodeMode::Cordoned),
        NodeAction::Uncordon => {
            slowness::clear_node_marks(cluster, now, name);
            set_maintenance_end(cluster, name, None);
            set_node_mode(cluster, name, NodeMode::Active);
        }
        NodeAction::StartMaintenance(request) => {
            start_maintenance(cluster, now, name, request.duration_ms)?
        }
        NodeAction::Restart => order_restart(cluster, now, name)?,
        NodeAction::Evacuate(request) => volumes::evacuate_node(cluster, now, name, request)?,
        NodeAction::Drain => set_node_mode(cluster, name, NodeMode::Draining),
        NodeAction::Remove => remove_node(cluster, now, name),
        NodeAction::ConfirmHost => confirm_host(cluster, name),
        NodeAction::DeleteOrphans => delete_orphans(cluster, now, name),
        NodeAction::SetFaults(faults) => {
            cluster
                .nodes
                .update_node(&mut cluster.write_queue, name, |record| record.faults = *faults);
            cluster.nodes.notify_node(name);
        }
    }
    Ok(())
}

pub fn get_node_outcome(
    cluster: &Cluster,
    now: Instant,
    name: &str,
    action: &NodeAction,
) -> Result<Outcome, ApiError> {
    match action {
        NodeAction::Cordon | NodeAction::Uncordon | NodeAction::StartMaintenance(_) => {
            descriptions::get_node(cluster, name).map(Outcome::Node)
        }
        NodeAction::Restart => {
            require_restarted(&cluster.term, cluster.nodes.find_node(name)?)?;
            descriptions::get_node(cluster, name).map(Outcome::Node)
        }
        NodeAction::Evacuate(_) => {
            volumes::require_evacuated(cluster, now, name).map(|()| Outcome::Done)
        }
        NodeAction::Drain => get_drain_progress(cluster, name).map(Outcome::Drain),
        NodeAction::Remove | NodeAction::ConfirmHost => Ok(Outcome::Done),
        NodeAction::DeleteOrphans | NodeAction::SetFaults(_) => {
            let node = cluster.nodes.find_node(name)?;
            if let NodeAction::SetFaults(faults) = action
                && let Some(reason) = find_fault_refusal_reason(node, faults)
            {
                let message = format!("node {name} has not confirmed its faults: {reason}");
                return Err(ErrorCode::FailedPrecondition.with_message(message));
            }
            if matches!(action, NodeAction::SetFaults(_)) && node.session.is_none() {
                return Ok(Outcome::Done);
            }
            volumes::require_applied(&cluster.term, now, node, node.assignments_counter)
                .map(|()| Outcome::Done)
        }
    }
}

fn set_node_mode(cluster: &mut Cluster, name: &str, mode: NodeMode) {
    cluster.nodes.update_node(&mut cluster.write_queue, name, |record| record.mode = mode);
    placement::update_node_eligibility(cluster, name);
}

fn remove_node(cluster: &mut Cluster, now: Instant, name: &str) {
    if recovery::is_unlisted_controller(cluster, name) {
        cluster.nodes.record_unlisted_controller(&cluster.term, now, name);
        cluster.nodes.compare_reported_hosts(&mut cluster.write_queue, name);
    }
    revoke_credentials(cluster, now, name, cluster.nodes[name].record.get_next_serial());
    cluster.warm_up.record_report(name);
    set_node_mode(cluster, name, NodeMode::Removed);
    cluster.nodes[name].disks.clone().into_iter().for_each(|disk| mark_disk_lost(cluster, disk));
    volumes::confirm_closed_exports(cluster, name);
    confirm_fenced_host(cluster, name);
}

fn delete_orphans(cluster: &mut Cluster, now: Instant, name: &str) {
    for disk in cluster.nodes[name].disks.clone() {
        for volume in tombstones::list_orphans(cluster, &cluster.disks[&disk]) {
            cluster.write_queue.start_group();
            tombstones::create_tombstone(cluster, now, disk, volume, DeletionCause::Orphan);
        }
    }
}

/// A drain copies a last replica elsewhere, so it is refused only if nothing can take the copy.
fn find_drain_refusal_reason(cluster: &Cluster, node: &Node) -> Option<String> {
    let record = volumes::list_last_copies(cluster, &node.disks).into_iter().find(|record| {
        let placed = record.iter_disks().filter(|disk| cluster.disks[disk].is_reachable());
        let eligible = cluster.placement.iter_disks().map(|(disk, _)| disk);
        placed.chain(eligible).all(|disk| node.disks.contains(&disk))
    })?;
    Some(format!(
        "it holds the last healthy replica of volume {}, and no other node can take a copy; \
         start or add a replica node first",
        record.name
    ))
}

pub fn find_removal_refusal_reason(cluster: &Cluster, node: &Node) -> Option<String> {
    if node.record.role == NodeRole::Manager && node.is_up() {
        return Some("it is a running manager; stop it first".into());
    }
    // The detached volumes of a node that is down can wait for another controller node.
    let controller_reason = match node.is_up() {
        true => find_controller_refusal_reason(cluster, node),
        false => find_attachment(&cluster.volumes, &cluster.recovery, node),
    };
    recovery::find_recovering_export(cluster, &node.record.name)
        .or(controller_reason)
        .or_else(|| recovery::find_recovering_replica(cluster, &node.disks))
        .or_else(|| {
        Some(format!(
            "it holds the last healthy replica of volume {}; start and drain the node, or wait until \
             another replica is healthy. If its data is gone for good, see `pipevol volume show`",
            volumes::list_last_copies(cluster, &node.disks).first()?.name
        ))
    })
}

/// Why some volume's controller cannot leave `node`.
fn find_controller_refusal_reason(cluster: &Cluster, node: &Node) -> Option<String> {
    let has_alternative =
        cluster.placement.iter_controllers().any(|name| *name != node.record.name);
    find_attachment(&cluster.volumes, &cluster.recovery, node).or_else(|| {
        (!node.volumes.is_empty() && !has_alternative)
            .then(|| "no other controller node can take its volumes; start or uncordon one".into())
    })
}

fn find_attachment(volumes: &Volumes, recovery: &Recovery, node: &Node) -> Option<String> {
    // A volume in recovery mode cannot be detached. Its recovery ends the exports of a removed node.
    let mut ids = volumes.list_attached_volumes(node).into_iter();
    let id = ids.find(|id| node.is_up() || !recovery.is_recovering(*id))?;
    let export = &volumes[&id].record.exports[0];
    Some(format!(
        "{} is attached on the node; detach it, attach it to another node with --force, or run \
         `pipevol node evacuate {}`",
        export.spec.name, node.record.name
    ))
}

/// Faults can be cleared on a node that is down, so that a node that is cut off returns without them.
fn find_fault_refusal_reason(node: &Node, faults: &FaultSettings) -> Option<&'static str> {
    match &node.session {
        _ if node.record.role != NodeRole::Replica => Some("only replica nodes have disks"),
        Some(session) if session.has_reported && !session.allows_fault_injection => Some(
            "fault injection is disabled; start the cluster with --fault-injection, or set \
             fault_injection = true in the node's config",
        ),
        None if *faults != FaultSettings::default() => Some("it is down; start it first"),
        _ => None,
    }
}

fn validate_faults(faults: &FaultSettings) -> Result<(), ApiError> {
    let (stall_us, period_us) =
        faults.stall.map_or((0, 1), |stall| (stall.duration_us, stall.period_us));
    let problem = if !(0.0..=1.0).contains(&faults.io_error_rate) {
        format!("the I/O error rate must be from 0 to 1, not {}", faults.io_error_rate)
    } else if period_us == 0 {
        "the stall period (--every) must be above 0".into()
    } else if faults.latency_us.max(stall_us).max(period_us) > MAX_FAULT_DURATION_US {
        "the latency, stall duration and stall period must each be at most 24 hours".into()
    } else {
        return Ok(());
    };
    Err(ErrorCode::InvalidArgument.with_message(problem))
}
