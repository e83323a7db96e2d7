//! Keeps one [`VolumeTask`] running for each volume that is assigned to a controller node.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use pipevol_api::NodeReport;
use pipevol_protocol::{OwnerId, VolumeId};
use pipevol_replication::CopyBudget;
use pipevol_supervision::AssignmentTracker;

use super::Context;
use super::agent::Agent;
use super::volume_task::VolumeTask;
use crate::checkers::CheckResult;
use crate::environment::Turn;
use crate::message::{Endpoint, Machine, NodeId, Route};

const RESTART_DELAY: Duration = Duration::from_millis(500);

pub(super) struct ControllerProcess {
    pub tasks: BTreeMap<OwnerId, VolumeTask>,
    node: NodeId,
    agent: Agent,
    copy_budget: CopyBudget,
    tracker: AssignmentTracker,
    restart_times: BTreeMap<VolumeId, Instant>,
    is_stopping: bool,
}

impl ControllerProcess {
    pub fn start(context: &mut Context, node: NodeId) -> Self {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, 1));
        let lock_id = context.boot_ids.entry(node).or_default().0 as u64;
        Self {
            tasks: BTreeMap::new(),
            node,
            agent: Agent::start(&mut context.environment, node, address, Some(lock_id)),
            tracker: AssignmentTracker::new(
                context.controller_markers.entry(node).or_default().clone(),
            ),
            copy_budget: CopyBudget::default(),
            restart_times: BTreeMap::new(),
            is_stopping: false,
        }
    }

    /// Returns the open connections.
    pub fn end_process(mut self, context: &mut Context) -> Vec<Route> {
        self.tasks.values_mut().for_each(|task| task.retain_exports(context, &[]));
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
        let (Machine::Volume(owner) | Machine::Shard(owner, _) | Machine::Router(owner, _)) =
            turn.route.to.machine
        else {
            self.run_control_turn(context, turn);
            return Ok(());
        };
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
                if self.is_stopping {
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
        if let Some(assignments) =
            self.agent.receive_assignments(now, turn).filter(|_| !self.is_stopping)
        {
            updates = self
                .tracker
                .apply_assignments(&assignments, self.tasks.values().map(|task| task.volume));
            context.controller_markers.insert(self.node, self.tracker.get_markers().clone());
        }
        for task in self.tasks.values_mut() {
            if let Some(assignment) =
                self.is_stopping.then_some(None).or(updates.remove(&task.volume))
            {
                task.apply_assignment(context, assignment);
            }
        }
        self.restart_times.retain(|_, restart_at| now < *restart_at);
        for (&volume, assignment) in self.tracker.get_assignments() {
            if !self.is_stopping
                && !self.restart_times.contains_key(&volume)
                && self.tasks.values().all(|task| task.volume != volume)
            {
                let owner = OwnerId(context.environment.allocate_id().into());
                self.tasks.insert(
                    owner,
                    VolumeTask::start(context, self.node, owner, assignment, &self.copy_budget),
                );
            }
        }
        let next_restart_at = self.restart_times.values().copied().min();
        context.environment.set_timer(Endpoint::for_control(self.node), next_restart_at);
        self.agent.send_heartbeat_if_due(&mut context.environment, || NodeReport {
            volumes: self
                .tasks
                .values()
                .filter_map(|task| Some((task.volume, task.build_report()?)))
                .collect(),
            markers: Some(self.tracker.get_markers().list_evidence(None)),
            ..NodeReport::default()
        });
    }
}
