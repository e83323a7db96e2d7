//! Runs one volume's [`VolumeDriver`], and owns its shards and clients.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use pipevol_api::{
    ExportReport, ExportSpec, ExportState, MigrationReport, VolumeAssignment, VolumeReport,
};
use pipevol_protocol::{
    CommitRequest, ExportId, ForwardRequest, GroupProgress, OwnerId, ShardIndex, ShardKey, View,
    VolumeEvent, VolumeEventKind, VolumeId,
};
use pipevol_replication::{ClientId, CopyBudget, HostEvidence, RackDistances};
use pipevol_supervision::pipeline::WriteOrder;
use pipevol_supervision::{
    DriverAction, HandoverObstacle, HandoverStep, HeadClients, VolumeDriver,
};
use rand::Rng;

use super::client_task::{ClientTask, InheritedClient};
use super::forwarded_task::ForwardedTask;
use super::pipeline_output::build_settings;
use super::shard_task::ShardTask;
use super::{ClientInfo, Context};
use crate::checkers::CheckResult;
use crate::environment::Turn;
use crate::message::{Endpoint, Machine, Message, NodeId, Route};

const COMMIT_TIMEOUT: Duration = Duration::from_secs(2);
const CLIENTS_PER_EXPORT: usize = 2;

struct PendingCommit {
    connection: u64,
    deadline: Instant,
}

/// What a handover passes to the next process.
pub(super) struct InheritedVolume {
    pub assignment: VolumeAssignment,
    export_ids: Vec<ExportId>,
    clients: Vec<InheritedClient>,
}

impl InheritedVolume {
    pub fn disconnect_clients(self, context: &mut Context) {
        self.clients.into_iter().for_each(|client| client.disconnect(context));
    }
}

pub(super) struct VolumeTask {
    pub volume: VolumeId,
    pub driver: VolumeDriver,
    pub clients: BTreeMap<ClientId, ClientTask>,
    pub has_urgent_report: bool,
    node: NodeId,
    owner: OwnerId,
    shards: BTreeMap<ShardIndex, ShardTask>,
    export_ids: Vec<ExportId>,
    pending_commit: Option<PendingCommit>,
    group_progress: Option<GroupProgress>,
    is_paused: bool,
    has_had_migration: bool,
    started_at: Instant,
    write_order: WriteOrder,
    forwarded_clients: BTreeMap<ClientId, ForwardedTask>,
    pub migration_report: Option<MigrationReport>,
}

impl VolumeTask {
    /// The controller starts with the first [`Self::apply_assignment`].
    pub fn new(
        context: &mut Context,
        node: NodeId,
        owner: OwnerId,
        assignment: &VolumeAssignment,
        copy_budget: &CopyBudget,
        rack_distances: &RackDistances,
        is_inherited: bool,
    ) -> Self {
        let (spec, limits) = (&assignment.spec, context.config.shard_limits);
        let shards = (0..spec.shard_count).map(ShardIndex).map(|shard| {
            (
                shard,
                ShardTask::new(
                    node,
                    owner,
                    ShardKey { volume: spec.id, shard },
                    limits,
                    copy_budget.clone(),
                    rack_distances.clone(),
                ),
            )
        });

        let synced_epoch = context.synced_epochs.get(&(node, spec.id)).copied();
        let host = HostEvidence {
            boot_id: Some(context.get_boot_id(node)),
            synced_epoch,
            predecessor_epoch: synced_epoch.filter(|_| is_inherited),
        };
        Self {
            volume: spec.id,
            driver: VolumeDriver::new(owner, assignment.clone(), host),
            clients: BTreeMap::new(),
            has_urgent_report: false,
            node,
            owner,
            shards: shards.collect(),
            export_ids: Vec::new(),
            pending_commit: None,
            group_progress: None,
            is_paused: false,
            has_had_migration: assignment.migration.is_some(),
            started_at: context.environment.read_clock(node),
            write_order: WriteOrder::default(),
            forwarded_clients: BTreeMap::new(),
            migration_report: None,
        }
    }

    pub fn adopt_clients(&mut self, context: &mut Context, inherited: InheritedVolume) {
        self.export_ids = inherited.export_ids;
        for client in inherited.clients {
            let client = client.adopt_client(
                context,
                self.owner,
                &inherited.assignment,
                self.write_order.clone(),
            );
            self.clients.insert(client.get_info().id, client);
        }
    }

    pub fn add_client(&mut self, context: &mut Context, mut client: ClientTask) {
        if self.is_paused {
            client.set_paused(context, true);
        }
        self.clients.insert(client.get_info().id, client);
    }

    pub fn find_handover_obstacle(&self) -> Option<HandoverObstacle> {
        self.driver.find_handover_obstacle(self.clients.len() + self.forwarded_clients.len() > 0)
    }

    /// Returns the connections at [`HandoverStep::Stop`].
    pub fn set_handover_step(
        &mut self,
        context: &mut Context,
        step: Option<HandoverStep>,
    ) -> Option<InheritedVolume> {
        let inherited = (step == Some(HandoverStep::Stop)).then(|| InheritedVolume {
            assignment: self.driver.get_assignment().clone(),
            export_ids: std::mem::take(&mut self.export_ids),
            clients: (std::mem::take(&mut self.clients).into_values())
                .map(|client| client.into_inherited(context))
                .collect(),
        });
        self.driver.set_handover_step(context.environment.read_clock(self.node), step);
        self.execute_actions(context);
        self.report_drained_clients(context);
        inherited
    }

    fn report_drained_clients(&mut self, context: &mut Context) {
        if self.is_paused
            && self.clients.values().all(ClientTask::is_drained)
            && self.forwarded_clients.values().all(|task| task.pipeline.is_drained())
        {
            self.driver.handle_drained_clients(context.environment.read_clock(self.node));
            self.execute_actions(context);
        }
    }

    fn set_paused(&mut self, context: &mut Context, is_paused: bool) {
        self.is_paused = is_paused;
        self.clients.values_mut().for_each(|client| client.set_paused(context, is_paused));
        let now = context.environment.read_clock(self.node);
        for task in self.forwarded_clients.values_mut() {
            task.pipeline.set_paused(is_paused);
            context.environment.set_timer(task.info.get_endpoint(), Some(now));
        }
    }

    pub fn has_exited(&self) -> bool {
        self.shards.is_empty()
    }

    pub fn iter_links(&self) -> impl Iterator<Item = Route> {
        let forwarded = self.forwarded_clients.values().map(|task| task.route.to_reverse());
        self.shards.values().flat_map(ShardTask::iter_links).chain(forwarded)
    }

    /// `None` stops the controller.
    pub fn apply_assignment(
        &mut self,
        context: &mut Context,
        assignment: Option<VolumeAssignment>,
    ) {
        self.driver.handle_update(assignment);
        self.execute_actions(context);
        self.update_migration_report(context);
    }

    /// Disconnects the clients of all other exports, without waiting for their requests.
    pub fn retain_exports(&mut self, context: &mut Context, exports: &[ExportSpec]) {
        self.export_ids.retain(|id| exports.iter().any(|export| export.id == *id));
        let is_closed =
            |_: &_, client: &mut ClientTask| !self.export_ids.contains(&client.export_id);
        for (id, client) in self.clients.extract_if(.., is_closed) {
            client.disconnect(context);
            self.shards.values_mut().for_each(|shard| shard.controller.handle_client_closed(id));
        }
    }

    pub fn build_report(&self) -> Option<VolumeReport> {
        let build_export =
            |&id| ExportReport { id, state: ExportState::Listening { uri: "uri".into() } };
        Some(VolumeReport {
            exports: self.export_ids.iter().map(build_export).collect(),
            ..self.driver.build_report()?
        })
    }

    pub fn run_turn(&mut self, context: &mut Context, turn: Turn) -> CheckResult {
        match turn.route.to.machine {
            Machine::Forwarding(_) => self.run_link_turn(context, turn),
            Machine::Router(_, client) if self.forwarded_clients.contains_key(&client) => {
                self.run_forwarded_turn(context, client, turn.messages)
            }
            Machine::Router(_, client) => match self.clients.get_mut(&client) {
                Some(client) => client.run_turn(context, turn)?,
                None => context.refuse_connection(&turn),
            },
            Machine::Shard(_, index) => match self.shards.get_mut(&index) {
                Some(shard) => {
                    let sender = turn.route.from.machine;
                    if shard.run_turn(context, turn)?.is_break() {
                        self.shards.remove(&index);
                    } else if let Machine::Router(_, client) = sender
                        && !self.clients.contains_key(&client)
                        && !self.forwarded_clients.contains_key(&client)
                    {
                        // A real shard learns of a close after the last request of that client.
                        shard.controller.handle_client_closed(client);
                    }
                }
                None => context.refuse_connection(&turn),
            },
            _ => {
                self.handle_messages(context.environment.read_clock(self.node), turn);
                self.execute_actions(context);
            }
        }
        self.clients.values_mut().for_each(|client| client.schedule_turn_if_woken(context));
        self.report_drained_clients(context);
        self.update_migration_report(context);
        Ok(())
    }

    fn run_link_turn(&mut self, context: &mut Context, mut turn: Turn) {
        let route = turn.route;
        if let Some(&Message::ForwardRequest(ForwardRequest::Open { export, .. })) =
            turn.messages.first()
            && self.driver.find_forwarded_export(&route.from.node.to_string()) == Some(export)
        {
            turn.messages.remove(0);
            let (assignment, now) =
                (self.driver.get_assignment(), context.environment.read_clock(self.node));
            let info = ClientInfo {
                id: ClientId(context.environment.allocate_id()),
                node: self.node,
                owner: self.owner,
                volume: self.volume,
                view: View::Head,
                export: assignment.spec.head_export.expect("a source has an export"),
                size_bytes: assignment.spec.size_bytes,
                outstanding_count: 0,
            };
            let mut task =
                ForwardedTask::new(now, self.started_at, info, (route, export), assignment);
            task.pipeline.set_paused(self.is_paused);
            self.forwarded_clients.insert(info.id, task);
        }
        match self.forwarded_clients.values().find(|task| task.route == route) {
            Some(task) => self.run_forwarded_turn(context, task.info.id, turn.messages),
            None => context.refuse_connection(&turn),
        }
    }

    fn run_forwarded_turn(&mut self, context: &mut Context, id: ClientId, messages: Vec<Message>) {
        let task = self.forwarded_clients.get_mut(&id).expect("the link is open");
        if !task.run_turn(context, messages) {
            context.environment.send_message(task.route.to_reverse(), Message::ConnectionClosed);
            self.forwarded_clients.remove(&id);
            self.shards.values_mut().for_each(|shard| shard.controller.handle_client_closed(id));
            self.execute_actions(context);
        }
    }

    fn drain_ended_migration(&mut self, context: &mut Context) {
        let export = self.driver.get_assignment().get_forwarded_export();
        let tasks = self.forwarded_clients.values_mut();
        tasks
            .filter(|task| Some(task.forwarded_export) != export)
            .for_each(|task| task.begin_drain(context));
    }

    fn update_migration_report(&mut self, context: &mut Context) {
        let is_local =
            |client: &ClientTask| client.is_open() && client.get_info().view == View::Head;
        let clients = HeadClients {
            has_local: self.clients.values().any(is_local),
            has_forwarded: self.forwarded_clients.values().any(|task| !task.is_draining()),
        };
        let report = match self.driver.get_assignment().get_forward_target() {
            Some(_) => self.export_ids.first().map(|id| {
                MigrationReport::Destination(*id, ExportState::Listening { uri: "uri".into() })
            }),
            None => {
                self.driver.build_source_report(context.environment.read_clock(self.node), clients)
            }
        };
        self.has_urgent_report |= self.migration_report != report;
        self.migration_report = report;
    }

    fn open_exports(&mut self, context: &mut Context) {
        let assignment = self.driver.get_assignment().clone();
        self.clients.values_mut().for_each(|client| client.apply_assignment(context, &assignment));
        for task in self.forwarded_clients.values_mut() {
            task.pipeline.set_settings(build_settings(&assignment, assignment.spec.size_bytes));
        }
        self.has_had_migration |= assignment.migration.is_some();
        for export in &assignment.exports {
            let is_new = !self.export_ids.contains(&export.id);
            self.export_ids.extend(is_new.then_some(export.id));
            // A guest that has ended during a migration starts again once that is over.
            let needs_guest = assignment.migration.is_none()
                && self.has_had_migration
                && !self
                    .clients
                    .values()
                    .any(|client| client.export_id == export.id && client.is_open());
            if is_new || needs_guest {
                for _ in 0..CLIENTS_PER_EXPORT {
                    let client = ClientTask::connect(
                        context,
                        self.node,
                        self.owner,
                        &assignment,
                        export,
                        self.write_order.clone(),
                    );
                    self.add_client(context, client);
                }
            }
        }
    }

    fn handle_messages(&mut self, now: Instant, Turn { route, messages }: Turn) {
        let Some(controller) = self.driver.get_controller_mut() else { return };
        for message in messages {
            let outcome = match (message, route.from.machine) {
                (Message::ShardReport(report), Machine::Shard(_, shard)) => {
                    controller.handle_report(now, shard, report);
                    continue;
                }
                (Message::CommitOutcome(outcome), _) => Some(*outcome),
                (Message::ConnectionClosed, _) => None,
                (message, _) => unreachable!("a volume controller received {message:?}"),
            };
            if self.pending_commit.take_if(|commit| commit.connection == route.connection).is_some()
            {
                self.has_urgent_report |= outcome.is_some();
                controller.handle_commit_result(now, outcome);
            }
        }
        if self.pending_commit.take_if(|commit| commit.deadline <= now).is_some() {
            controller.handle_commit_result(now, None);
        }
    }

    fn execute_actions(&mut self, context: &mut Context) {
        let now = context.environment.read_clock(self.node);
        while let Some(action) = self
            .driver
            .poll_action(now, self.forwarded_clients.values().any(ForwardedTask::is_draining))
        {
            match action {
                DriverAction::RetainExports => {
                    self.drain_ended_migration(context);
                    self.retain_exports(context, &self.driver.get_assignment().exports.clone())
                }
                DriverAction::OpenExports => self.open_exports(context),
                DriverAction::PauseClients => self.set_paused(context, true),
                DriverAction::ResumeClients => self.set_paused(context, false),
                DriverAction::Command { shard, command } => {
                    self.send_to_shard(context, shard, Message::ShardCommand(command));
                }
                DriverAction::Commit(request) => self.send_commit(context, *request),
                DriverAction::Event(event) => self.record_event(context, event),
                DriverAction::QueryFinished => self.has_urgent_report = true,
                DriverAction::Stopped { .. } => {
                    self.retain_exports(context, &[]);
                    for task in std::mem::take(&mut self.forwarded_clients).into_values() {
                        context
                            .environment
                            .send_message(task.route.to_reverse(), Message::ConnectionClosed);
                    }
                    for shard in self.shards.keys() {
                        self.send_to_shard(context, *shard, Message::ShardExit);
                    }
                }
            }
        }
        let progress =
            self.driver.get_controller().and_then(|controller| controller.get_group_progress());
        self.has_urgent_report |= std::mem::replace(&mut self.group_progress, progress) != progress;
        let commit_deadline = self.pending_commit.as_ref().map(|commit| commit.deadline);
        context.environment.set_timer(self.get_endpoint(), commit_deadline);
        context.environment.set_timer(self.get_endpoint(), self.driver.poll_timeout());
    }

    fn send_commit(&mut self, context: &mut Context, request: CommitRequest) {
        let Context { environment, checkers, commit_faults, .. } = context;
        checkers.observe_proposal(&request.membership);
        let connection = environment.allocate_id();
        let route = Route::new(connection, self.get_endpoint(), Endpoint::MANAGER);
        let deadline = environment.read_clock(self.node) + COMMIT_TIMEOUT;
        let previous = self.pending_commit.replace(PendingCommit { connection, deadline });
        assert!(previous.is_none(), "the controller has two commits in flight");
        let message = Message::Commit(request.into());
        if environment.random.random_bool(commit_faults.late_request_probability) {
            environment.send_delayed_message(route, message, commit_faults.late_request_delay);
            environment.send_message(route.to_reverse(), Message::ConnectionClosed);
        } else {
            environment.send_message(route, message);
        }
    }

    fn record_event(&mut self, context: &mut Context, event: VolumeEvent) {
        tracing::debug!(kind = ?event.kind, volume = ?self.volume, "{}", event.message);
        if event.kind == VolumeEventKind::TakeoverCompleted {
            context.checkers.observe_takeover(self.volume, self.owner);
        }
        context.volume_events.push(event.kind);
        self.has_urgent_report = true;
    }

    fn send_to_shard(&self, context: &mut Context, shard: ShardIndex, message: Message) {
        let (from, to) = (Machine::Volume(self.owner), Machine::Shard(self.owner, shard));
        context.environment.send_message(Route::for_machines(self.node, from, to), message);
    }

    fn get_endpoint(&self) -> Endpoint {
        Endpoint { node: self.node, machine: Machine::Volume(self.owner) }
    }
}
