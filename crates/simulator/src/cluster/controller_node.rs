//! Keeps one [`VolumeTask`] running for each volume that is assigned to a controller node.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use pipevol_api::{NodeReport, VolumeAssignment};
use pipevol_protocol::{OwnerId, VolumeId};
use pipevol_replication::{CopyBudget, RackDistances};
use pipevol_supervision::{
    AssignmentTracker, Handover, HandoverAction, HandoverStep, is_cache_confirmed,
};

use super::Context;
use super::agent::Agent;
use super::volume_task::{InheritedVolume, VolumeTask};
use crate::checkers::CheckResult;
use crate::environment::Turn;
use crate::message::{Endpoint, Machine, NodeId, Route};

const RESTART_DELAY: Duration = Duration::from_millis(500);

pub(super) struct ControllerProcess {
    pub tasks: BTreeMap<OwnerId, VolumeTask>,
    node: NodeId,
    agent: Agent,
    copy_budget: CopyBudget,
    rack_distances: RackDistances,
    tracker: AssignmentTracker,
    restart_times: BTreeMap<VolumeId, Instant>,
    is_stopping: bool,
    handover: Option<Handover>,
    /// The assignments that arrived while the clients were paused.
    deferred_assignments: Option<pipevol_api::Assignments>,
    /// What this process passes to the next one.
    pub inheritance: Vec<InheritedVolume>,
    /// The inherited assignments of the tasks that have had none from a manager.
    unconfirmed_volumes: BTreeMap<VolumeId, VolumeAssignment>,
}

impl ControllerProcess {
    pub fn start(context: &mut Context, node: NodeId) -> Self {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, 1));
        let lock_id = context.get_boot_id(node).0 as u64;
        Self {
            tasks: BTreeMap::new(),
            node,
            agent: Agent::start(&mut context.environment, node, address, Some(lock_id)),
            tracker: AssignmentTracker::new(
                context.controller_markers.entry(node).or_default().clone(),
            ),
            copy_budget: CopyBudget::default(),
            rack_distances: RackDistances::default(),
            restart_times: BTreeMap::new(),
            is_stopping: false,
            handover: None,
            deferred_assignments: None,
            inheritance: Vec::new(),
            unconfirmed_volumes: BTreeMap::new(),
        }
    }

    pub fn adopt_volumes(&mut self, context: &mut Context, inheritance: Vec<InheritedVolume>) {
        for inherited in inheritance {
            let assignment = inherited.assignment.clone();
            self.create_task(context, &assignment, true).adopt_clients(context, inherited);
            self.unconfirmed_volumes.insert(assignment.spec.id, assignment);
        }
    }

    fn create_task(
        &mut self,
        context: &mut Context,
        assignment: &VolumeAssignment,
        is_inherited: bool,
    ) -> &mut VolumeTask {
        let owner = OwnerId(context.environment.allocate_id().into());
        let task = VolumeTask::new(
            context,
            self.node,
            owner,
            assignment,
            &self.copy_budget,
            &self.rack_distances,
            is_inherited,
        );
        self.tasks.entry(owner).or_insert(task)
    }

    pub fn begin_handover(&mut self, context: &mut Context) {
        if !self.is_stopping && self.handover.is_none() {
            self.handover = Some(Handover::default());
            let now = context.environment.read_clock(self.node);
            context.environment.set_timer(Endpoint::for_control(self.node), Some(now));
        }
    }

    pub fn get_handover_step(&self) -> Option<HandoverStep> {
        self.handover.as_ref()?.get_step()
    }

    fn advance_handover(&mut self, context: &mut Context) {
        let now = context.environment.read_clock(self.node);
        while let Some(handover) = self.handover.as_mut().filter(|_| !self.is_stopping) {
            let obstacle = self.tasks.values().find_map(VolumeTask::find_handover_obstacle);
            let step =
                match handover.poll_action(now, obstacle.as_ref().map(|obstacle| ("", obstacle))) {
                    Some(HandoverAction::Begin(step)) => Some(step),
                    Some(HandoverAction::Cancel(_)) => None,
                    None => {
                        let deadline = handover.poll_timeout();
                        return context
                            .environment
                            .set_timer(Endpoint::for_control(self.node), deadline);
                    }
                };
            self.handover.take_if(|_| step.is_none());
            self.is_stopping = step == Some(HandoverStep::Stop);
            for task in self.tasks.values_mut() {
                self.inheritance.extend(task.set_handover_step(context, step));
            }
            self.agent.request_heartbeat(&mut context.environment);
        }
    }

    /// Returns the open connections.
    pub fn end_process(mut self, context: &mut Context) -> Vec<Route> {
        self.tasks.values_mut().for_each(|task| task.retain_exports(context, &[]));
        self.inheritance.drain(..).for_each(|volume| volume.disconnect_clients(context));
        self.iter_links().chain([self.agent.route]).collect()
    }

    pub fn iter_links(&self) -> impl Iterator<Item = Route> {
        self.tasks.values().flat_map(VolumeTask::iter_links)
    }

    pub fn begin_shutdown(&mut self, context: &mut Context) {
        self.is_stopping = true;
        self.agent.request_heartbeat(&mut context.environment);
    }

    pub fn has_shut_down(&self) -> bool {
        self.is_stopping && self.tasks.is_empty()
    }

    pub fn run_turn(&mut self, context: &mut Context, turn: Turn) -> CheckResult {
        self.dispatch_turn(context, turn)?;
        self.advance_handover(context);
        Ok(())
    }

    fn dispatch_turn(&mut self, context: &mut Context, turn: Turn) -> CheckResult {
        let owner = match turn.route.to.machine {
            Machine::Volume(owner) | Machine::Shard(owner, _) | Machine::Router(owner, _) => owner,
            Machine::Forwarding(volume) => {
                let task = self.tasks.iter().find(|(_, task)| task.volume == volume);
                task.map_or(OwnerId::default(), |(owner, _)| *owner)
            }
            _ => {
                self.run_control_turn(context, turn);
                return Ok(());
            }
        };
        let is_handover = self.get_handover_step() == Some(HandoverStep::Stop);
        let Some(task) = self.tasks.get_mut(&owner) else {
            context.refuse_connection(&turn);
            return Ok(());
        };
        task.run_turn(context, turn)?;
        if std::mem::take(&mut task.has_urgent_report) {
            self.agent.request_heartbeat(&mut context.environment);
        }
        if task.has_exited() {
            if let Some(copy) =
                task.driver.get_controller().and_then(|controller| controller.get_synced_record())
            {
                context.synced_epochs.insert((self.node, task.volume), copy.membership.epoch);
                if self.is_stopping && !is_handover {
                    context
                        .controller_markers
                        .entry(self.node)
                        .or_default()
                        .record_clean_stop(task.volume, copy);
                }
            }
            let restart_at = context.environment.read_clock(self.node) + RESTART_DELAY;
            self.restart_times.insert(task.volume, restart_at);
            self.tasks.remove(&owner);
            self.agent.request_heartbeat(&mut context.environment);
        }
        Ok(())
    }

    fn run_control_turn(&mut self, context: &mut Context, turn: Turn) {
        let now = context.environment.read_clock(self.node);
        let mut updates = BTreeMap::new();
        let step = self.get_handover_step();
        let is_frozen = self.is_stopping || step == Some(HandoverStep::Pause);
        let received = self.agent.receive_assignments(now, turn);
        self.deferred_assignments = received.or(self.deferred_assignments.take());
        if let Some(assignments) = self.deferred_assignments.take_if(|_| !is_frozen) {
            updates = self
                .tracker
                .apply_assignments(&assignments, self.tasks.values().map(|task| task.volume));
            context.controller_markers.insert(self.node, self.tracker.get_markers().clone());
        }
        for task in self.tasks.values_mut() {
            let must_stop = self.is_stopping && step != Some(HandoverStep::Stop);
            if let Some(mut assignment) = must_stop.then_some(None).or(updates.remove(&task.volume))
            {
                if let Some(inherited) = self.unconfirmed_volumes.remove(&task.volume) {
                    assignment.take_if(|assigned| !is_cache_confirmed(&inherited, assigned));
                }
                task.apply_assignment(context, assignment);
            }
        }
        self.restart_times.retain(|_, restart_at| now < *restart_at);
        let unstarted = Vec::from_iter(
            self.tracker
                .get_assignments()
                .iter()
                .filter(|(volume, _)| {
                    !is_frozen
                        && !self.restart_times.contains_key(volume)
                        && self.tasks.values().all(|task| task.volume != **volume)
                })
                .map(|(_, assignment)| assignment.clone()),
        );
        for assignment in unstarted {
            let task = self.create_task(context, &assignment, false);
            task.apply_assignment(context, Some(assignment));
            task.set_handover_step(context, step);
        }
        let next_restart_at = self.restart_times.values().copied().min();
        context.environment.set_timer(Endpoint::for_control(self.node), next_restart_at);
        self.agent.send_heartbeat_if_due(&mut context.environment, || NodeReport {
            volumes: self
                .tasks
                .values()
                .filter_map(|task| Some((task.volume, task.build_report()?)))
                .collect(),
            migrations: (self.tasks.values())
                .filter_map(|task| Some((task.volume, task.migration_report.clone()?)))
                .collect(),
            markers: Some(self.tracker.get_markers().list_evidence(None)),
            ..NodeReport::default()
        });
    }
}
