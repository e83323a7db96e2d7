//! Cordons, drains and removes nodes, and sets their faults.

use std::collections::BTreeSet;
use std::time::Instant;

use pipevol_api::{ApiError, DrainProgress, ErrorCode, FaultSettings, NodeRole};
use pipevol_protocol::{DiskId, VolumeId};

use super::records::{DeletionCause, NodeMode};
use super::state::Node;
use super::{Manager, NodeAction, Outcome};

const MAX_FAULT_DURATION_US: u64 = 86_400_000_000;

impl Manager {
    pub fn get_drain_progress(&self, name: &str) -> Result<DrainProgress, ApiError> {
        let node = self.find_node(name)?;
        if node.record.mode != NodeMode::Draining {
            return Err(ErrorCode::FailedPrecondition.with_message(format!(
                "node {name} is not draining; run `pipevol node drain {name}`"
            )));
        }
        Ok(self.measure_drain(node, &node.disks))
    }

    /// Counts the volumes that use `disks` of `node` or have their controller there, and the stores
    /// that await deletion or inspection.
    pub(super) fn measure_drain(&self, node: &Node, disks: &BTreeSet<DiskId>) -> DrainProgress {
        let recovering = self.list_recovering_volumes(node, disks);
        let disks = disks.iter().map(|id| &self.disks[id]);
        let placed = BTreeSet::from_iter(disks.clone().flat_map(|disk| &disk.volumes).copied());
        let blocked_reason = (recovering.first().map(|id| self.explain_recovery_obstacle(*id)))
            .or_else(|| self.find_controller_refusal_reason(node))
            .or_else(|| placed.iter().find_map(|id| self.find_move_obstacle(*id)));
        let volume_count = (&(&placed | &recovering) | &node.volumes).len();
        let store_counts =
            disks.map(|disk| match node.has_inspected_stores() || !disk.is_usable() {
                true => self.count_undeleted_stores(disk) + self.count_unconfirmed_deletions(disk),
                false => disk.iter_unplaced_stores().count(),
            });
        DrainProgress {
            remaining_count: volume_count + store_counts.sum::<usize>(),
            blocked_reason,
        }
    }

    /// Why the volume's replicas cannot move now.
    pub(super) fn find_move_obstacle(&self, id: VolumeId) -> Option<String> {
        let volume = &self.volumes[&id];
        let unavailability = self.require_available(self.swept_at, volume).err();
        let unavailability = unavailability.filter(|error| error.code != ErrorCode::Pending);
        let obstacle =
            volume.placement_refusal.clone().or(unavailability.map(|error| error.message));
        obstacle.or_else(|| self.describe_retained_drain(volume))
    }

    pub(super) fn execute_node_action(
        &mut self,
        now: Instant,
        name: &str,
        action: &NodeAction,
    ) -> Result<(), ApiError> {
        if matches!(action, NodeAction::Remove)
            && self.find_node(name).is_err()
            && self.is_unlisted_controller(name)
        {
            self.remove_node(now, name);
            return Ok(());
        }
        let node = self.find_node(name)?;
        let (verb, reason) = match action {
            NodeAction::Drain => ("drain", self.find_drain_refusal_reason(node)),
            NodeAction::Remove => ("remove", self.find_removal_refusal_reason(node)),
            NodeAction::SetFaults(faults) => {
                validate_faults(faults)?;
                ("set the faults of", find_fault_refusal_reason(node, faults).map(String::from))
            }
            NodeAction::DeleteOrphans => (
                "delete the orphans of",
                (!node.is_up()).then(|| "it is down; start it first".into()),
            ),
            NodeAction::Cordon | NodeAction::Uncordon | NodeAction::StartMaintenance(_) => {
                ("", None)
            }
        };
        if let Some(reason) = reason {
            return Err(ErrorCode::FailedPrecondition
                .with_message(format!("cannot {verb} node {name}: {reason}")));
        }
        match action {
            NodeAction::Cordon if node.record.mode == NodeMode::Draining => {}
            NodeAction::Cordon => self.set_node_mode(name, NodeMode::Cordoned),
            NodeAction::Uncordon => {
                self.set_maintenance_end(name, None);
                self.set_node_mode(name, NodeMode::Active);
            }
            NodeAction::StartMaintenance(request) => {
                self.start_maintenance(now, name, request.duration_ms)?
            }
            NodeAction::Drain => self.set_node_mode(name, NodeMode::Draining),
            NodeAction::Remove => self.remove_node(now, name),
            NodeAction::DeleteOrphans => self.delete_orphans(now, name),
            NodeAction::SetFaults(faults) => {
                self.update_node(name, |record| record.faults = *faults);
                self.notify_node(name);
            }
        }
        Ok(())
    }

    pub(super) fn get_node_outcome(
        &self,
        now: Instant,
        name: &str,
        action: &NodeAction,
    ) -> Result<Outcome, ApiError> {
        match action {
            NodeAction::Cordon | NodeAction::Uncordon | NodeAction::StartMaintenance(_) => {
                self.get_node(name).map(Outcome::Node)
            }
            NodeAction::Drain => self.get_drain_progress(name).map(Outcome::Drain),
            NodeAction::Remove => Ok(Outcome::Done),
            NodeAction::DeleteOrphans | NodeAction::SetFaults(_) => {
                let node = self.find_node(name)?;
                if let NodeAction::SetFaults(faults) = action
                    && let Some(reason) = find_fault_refusal_reason(node, faults)
                {
                    let message = format!("node {name} has not confirmed its faults: {reason}");
                    return Err(ErrorCode::FailedPrecondition.with_message(message));
                }
                if matches!(action, NodeAction::SetFaults(_)) && node.session.is_none() {
                    return Ok(Outcome::Done);
                }
                self.require_applied(now, node, node.assignments_counter).map(|()| Outcome::Done)
            }
        }
    }

    fn set_node_mode(&mut self, name: &str, mode: NodeMode) {
        self.update_node(name, |record| record.mode = mode);
        self.update_node_eligibility(name);
    }

    fn remove_node(&mut self, now: Instant, name: &str) {
        if self.is_unlisted_controller(name) {
            self.record_unlisted_controller(now, name);
        }
        self.revoke_credentials(now, name, self.nodes[name].record.get_next_serial());
        self.warm_up.record_report(name);
        self.set_node_mode(name, NodeMode::Removed);
        self.nodes[name].disks.clone().into_iter().for_each(|disk| self.mark_disk_lost(disk));
        self.confirm_closed_exports(name);
        self.confirm_fenced_host(name);
    }

    fn delete_orphans(&mut self, now: Instant, name: &str) {
        for disk in self.nodes[name].disks.clone() {
            for volume in self.list_orphans(&self.disks[&disk]) {
                self.write_queue.start_group();
                self.create_tombstone(now, disk, volume, DeletionCause::Orphan);
            }
        }
    }

    /// A drain copies a last replica elsewhere, so it is refused only if nothing can take the copy.
    fn find_drain_refusal_reason(&self, node: &Node) -> Option<String> {
        let record = self.list_last_copies(&node.disks).into_iter().find(|record| {
            let placed = record.iter_disks().filter(|disk| self.disks[disk].is_reachable());
            let eligible = self.placement.iter_disks().map(|(disk, _)| disk);
            placed.chain(eligible).all(|disk| node.disks.contains(&disk))
        })?;
        Some(format!(
            "it holds the last healthy replica of volume {}, and no other node can take a copy; \
             start or add a replica node first",
            record.name
        ))
    }

    pub(super) fn find_removal_refusal_reason(&self, node: &Node) -> Option<String> {
        if node.record.role == NodeRole::Manager && node.is_up() {
            return Some("it is a running manager; stop it first".into());
        }
        // The detached volumes of a node that is down can wait for another controller node.
        let controller_reason = match node.is_up() {
            true => self.find_controller_refusal_reason(node),
            false => self.find_attachment(node),
        };
        self.find_recovering_export(&node.record.name)
            .or(controller_reason)
            .or_else(|| self.find_recovering_replica(&node.disks))
            .or_else(|| {
            Some(format!(
                "it holds the last healthy replica of volume {}; start and drain the node, or wait until \
                 another replica is healthy. If its data is gone for good, see `pipevol volume show`",
                self.list_last_copies(&node.disks).first()?.name
            ))
        })
    }

    /// Why some volume's controller cannot leave `node`.
    fn find_controller_refusal_reason(&self, node: &Node) -> Option<String> {
        let has_alternative =
            self.placement.iter_controllers().any(|name| *name != node.record.name);
        self.find_attachment(node).or_else(|| {
            (!node.volumes.is_empty() && !has_alternative).then(|| {
                "no other controller node can take its volumes; start or uncordon one".into()
            })
        })
    }

    fn find_attachment(&self, node: &Node) -> Option<String> {
        // A volume in recovery mode cannot be detached. Its recovery ends the exports of a removed node.
        let volumes =
            node.volumes.iter().filter(|id| node.is_up() || !self.recovery.is_recovering(**id));
        let export = volumes.flat_map(|id| &self.volumes[id].record.exports).next()?;
        Some(format!(
            "{} is attached on the node; detach it, or attach it to another node with --force",
            export.spec.name
        ))
    }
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
