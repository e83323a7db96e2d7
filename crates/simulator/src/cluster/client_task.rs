//! One client connection and its [`Pipeline`].

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use pipevol_api::{ExportSpec, VolumeAssignment};
use pipevol_checker::{OperationId, Request};
use pipevol_protocol::{
    ExportId, Operation, OperationError, OperationResult, OwnerId, View, VolumeId,
};
use pipevol_replication::ClientId;
use pipevol_supervision::pipeline::{self, ClientSettings, WriteOrder};

use super::Context;
use super::client_socket::{ClientSocket, InheritedSocket};
use super::pipeline_output::{PendingOutput, build_settings, create_pipeline};
use crate::checkers::{CheckResult, Invocation, completion};
use crate::environment::{Time, Turn};
use crate::message::{Endpoint, Machine, Message, NodeId, Route};

pub(super) type Pipeline = pipeline::Pipeline<OperationId, PendingOutput>;

#[derive(Clone, Copy, Debug)]
pub struct ClientInfo {
    pub id: ClientId,
    pub node: NodeId,
    pub owner: OwnerId,
    pub volume: VolumeId,
    pub view: View,
    pub export: ExportId,
    pub size_bytes: u64,
    pub outstanding_count: usize,
}

impl ClientInfo {
    pub(super) fn get_endpoint(&self) -> Endpoint {
        Endpoint { node: self.node, machine: Machine::Router(self.owner, self.id) }
    }
}

#[derive(Clone, Debug)]
pub struct Completion {
    pub id: OperationId,
    pub request: Request,
    pub result: OperationResult,
    pub latency: Duration,
}

/// Where the requests of a connection can be delayed.
#[derive(Clone, Copy, Debug)]
pub enum RequestQueue {
    /// The socket buffer or the network.
    Socket,
    /// Between the router and the shards.
    Shards,
}

struct PendingOperation {
    /// Absent for an operation that bypasses the history, or that the client has abandoned.
    invocation: Option<Invocation>,
    /// Absent until the pipeline has taken the operation.
    deadline: Option<Instant>,
}

pub(super) struct ClientTask {
    pub export_id: pipevol_protocol::ExportId,
    info: ClientInfo,
    shard_count: u16,
    settings: ClientSettings,
    write_order: WriteOrder,
    socket: ClientSocket,
    shard_queues_stalled_until: Time,
    /// The requests that have arrived, and that the pipeline has not taken.
    input: VecDeque<(OperationId, Operation)>,
    pipeline: Pipeline,
    operations: BTreeMap<OperationId, PendingOperation>,
}

/// A connection that a handover passes to the next process.
pub(super) struct InheritedClient {
    info: ClientInfo,
    socket: InheritedSocket,
    input: VecDeque<(OperationId, Operation)>,
    operations: BTreeMap<OperationId, PendingOperation>,
}

impl InheritedClient {
    pub fn disconnect(mut self, context: &mut Context) {
        abandon_operations(&mut self.operations, context);
        context.checkers.observe_closed_export(&self.info);
    }

    pub fn adopt_client(
        mut self,
        context: &mut Context,
        owner: OwnerId,
        assignment: &VolumeAssignment,
        write_order: WriteOrder,
    ) -> ClientTask {
        tracing::debug!("successor adopts a connection");
        let info = ClientInfo { owner, ..self.info };
        let settings = build_settings(assignment, info.size_bytes);
        let task = ClientTask::open_connection(
            context,
            info,
            assignment.spec.shard_count,
            settings,
            write_order,
        );
        let endpoint = task.socket.endpoint;
        let invocations = self.operations.values_mut().flat_map(|pending| &mut pending.invocation);
        invocations.for_each(|invocation| invocation.owner = owner);
        let socket = self.socket.adopt_socket(context, endpoint);
        let task = ClientTask { socket, input: self.input, operations: self.operations, ..task };
        task.schedule_turn(context);
        task
    }
}

impl ClientTask {
    pub fn connect(
        context: &mut Context,
        node: NodeId,
        owner: OwnerId,
        assignment: &VolumeAssignment,
        export: &ExportSpec,
        write_order: WriteOrder,
    ) -> Self {
        let spec = &assignment.spec;
        let (export, view, size_bytes) =
            (export.id, export.view, export.snapshot_size_bytes.unwrap_or(spec.size_bytes));
        Self::open_connection(
            context,
            ClientInfo {
                id: ClientId::default(),
                node,
                owner,
                volume: spec.id,
                view,
                export,
                size_bytes,
                outstanding_count: 0,
            },
            spec.shard_count,
            build_settings(assignment, size_bytes),
            write_order,
        )
    }

    /// Opens another connection to the same export.
    pub fn connect_again(&self, context: &mut Context) -> Self {
        Self::open_connection(
            context,
            self.info,
            self.shard_count,
            self.settings.clone(),
            self.write_order.clone(),
        )
    }

    fn open_connection(
        context: &mut Context,
        info: ClientInfo,
        shard_count: u16,
        settings: ClientSettings,
        write_order: WriteOrder,
    ) -> Self {
        let info = ClientInfo { id: ClientId(context.environment.allocate_id()), ..info };
        let open_at = context.environment.read_clock(info.node);
        context.client_change_count += 1;
        let task = Self {
            export_id: info.export,
            info,
            shard_count,
            socket: ClientSocket::new(info.get_endpoint(), open_at),
            shard_queues_stalled_until: Time::ZERO,
            input: VecDeque::new(),
            pipeline: create_pipeline(
                open_at,
                &info,
                open_at,
                shard_count,
                settings.clone(),
                write_order.clone(),
            ),
            settings,
            write_order,
            operations: BTreeMap::new(),
        };
        context.environment.set_timer(info.get_endpoint(), task.pipeline.poll_timeout());
        task
    }

    pub fn get_forward_link(&mut self) -> Option<Route> {
        self.pipeline.get_output().link
    }

    fn close_forward_link(&mut self, context: &mut Context) {
        if let Some(route) = self.get_forward_link() {
            context.environment.send_message(route, Message::ConnectionClosed);
        }
    }

    pub fn set_paused(&mut self, context: &mut Context, is_paused: bool) {
        self.pipeline.set_paused(is_paused);
        self.schedule_turn(context);
    }

    pub fn is_drained(&self) -> bool {
        self.pipeline.is_drained()
    }

    /// Call it after each turn of another client of the volume's task.
    pub fn schedule_turn_if_woken(&mut self, context: &mut Context) {
        if self.pipeline.get_output().take_wake_flag() {
            self.schedule_turn(context);
        }
    }

    fn schedule_turn(&self, context: &mut Context) {
        let now = context.environment.read_clock(self.info.node);
        context.environment.set_timer(self.socket.endpoint, Some(now));
    }

    pub fn into_inherited(mut self, context: &mut Context) -> InheritedClient {
        self.close_forward_link(context);
        assert!(self.pipeline.is_drained(), "a handover passes on a connection that has requests");
        let Self { info, socket, input, operations, .. } = self;
        InheritedClient { info, socket: socket.into_inherited(context), input, operations }
    }

    pub fn is_open(&self) -> bool {
        !self.socket.is_closed
    }

    pub fn is_finished(&self) -> bool {
        self.socket.has_input_ended && self.operations.is_empty()
    }

    pub fn find_overdue_operation(&self, context: &Context) -> Option<OperationId> {
        let now = context.environment.read_clock(self.info.node);
        self.operations.iter().find_map(|(id, pending)| (pending.deadline? < now).then_some(*id))
    }

    /// Holds the requests that enter `queue` from now on.
    pub fn stall_queue(&mut self, queue: RequestQueue, until: Time) {
        match queue {
            RequestQueue::Socket => self.socket.stalled_until = until,
            RequestQueue::Shards => self.shard_queues_stalled_until = until,
        }
    }

    /// Closes the client's end, and returns the abandoned requests. The router still receives them.
    pub fn close_client_end(&mut self, context: &mut Context) -> Vec<Request> {
        self.socket.close_client_end(context);
        abandon_operations(&mut self.operations, context)
    }

    pub fn get_info(&self) -> ClientInfo {
        ClientInfo { outstanding_count: self.operations.len(), ..self.info }
    }

    pub fn apply_assignment(&mut self, context: &mut Context, assignment: &VolumeAssignment) {
        if self.info.view == View::Head {
            self.info.size_bytes = assignment.spec.size_bytes;
        }
        let settings = build_settings(assignment, self.info.size_bytes);
        if self.settings.forward_target.is_some() {
            self.schedule_turn(context);
        }
        self.settings = settings.clone();
        self.pipeline.set_settings(settings);
    }

    pub fn submit_operation(
        &mut self,
        context: &mut Context,
        id: OperationId,
        operation: Operation,
        invocation: Option<Invocation>,
    ) {
        self.operations.insert(id, PendingOperation { invocation, deadline: None });
        self.socket.send_input(context, Message::Submit(id, operation));
    }

    /// Closes the export's end. The requests that the router has submitted still reach the shards.
    pub fn disconnect(mut self, context: &mut Context) {
        self.close_forward_link(context);
        context.environment.discard_messages(|route| route.to == self.socket.endpoint);
        abandon_operations(&mut self.operations, context);
        context.checkers.observe_closed_export(&self.info);
    }

    pub fn run_turn(&mut self, context: &mut Context, mut turn: Turn) -> CheckResult {
        let endpoint = self.socket.endpoint;
        let now = context.environment.read_clock(endpoint.node);
        if let Machine::Forwarding(_) = turn.route.from.machine {
            let messages = std::mem::take(&mut turn.messages);
            self.pipeline.get_output().receive_messages(now, Turn { messages, ..turn });
        }
        for message in turn.messages {
            match message {
                Message::Submit(id, operation) => self.input.push_back((id, operation)),
                Message::ShardReply(reply) => self.pipeline.handle_reply(reply),
                message => self.socket.handle_message(context, &mut self.pipeline, message),
            }
        }
        self.socket.update_proof(context, &mut self.pipeline, now);
        let mut results = Vec::new();
        loop {
            self.pipeline.advance(now, |id, result| results.push((id, result)));
            if self.input.is_empty() || !self.pipeline.has_capacity(0) {
                break;
            }
            self.submit_input(now);
        }
        if self.input.is_empty() {
            self.pipeline.handle_empty_input(now);
        }
        self.pipeline.get_output().send_messages(
            context,
            &self.info,
            self.shard_queues_stalled_until,
        );
        for (id, result) in results {
            self.complete_operation(context, now, id, result)?;
        }
        context.environment.set_timer(endpoint, self.pipeline.poll_timeout());
        self.socket.schedule_proof(context, &self.pipeline, now);
        Ok(())
    }

    fn submit_input(&mut self, now: Instant) {
        while self.pipeline.has_capacity(0)
            && let Some((id, operation)) = self.input.pop_front()
        {
            let deadline = Some(now + self.settings.io_timeout);
            self.operations.entry(id).and_modify(|pending| pending.deadline = deadline);
            self.pipeline.submit_request(now, id, operation);
        }
    }

    fn complete_operation(
        &mut self,
        context: &mut Context,
        now: Instant,
        id: OperationId,
        result: OperationResult,
    ) -> CheckResult {
        let pending = self.operations.remove(&id);
        let deadline = pending.as_ref().and_then(|pending| pending.deadline);
        let resumed_at = context.environment.get_host(self.info.node).resumed_at;
        completion::check_reply_time(id, now, deadline, resumed_at)?;
        context.client_change_count += 1;
        if let Some(mut invocation) = pending.and_then(|pending| pending.invocation) {
            let link_owner = self.pipeline.get_output().link_owner;
            if self.settings.forward_target.is_some() && result != Err(OperationError::TimedOut) {
                (invocation.owner, invocation.export) = link_owner.expect("an owner has answered");
            }
            tracing::trace!("operation {id} completed: {result:?}");
            context.checkers.observe_completion(&invocation, &result)?;
            let latency = context.environment.now - invocation.invoked_at;
            context.completions.push(Completion {
                id,
                request: invocation.request,
                result,
                latency,
            });
        } else if let Some(recorded) = context.recorded_results.get_mut(&id) {
            *recorded = Some(result);
        }
        Ok(())
    }
}

fn abandon_operations(
    operations: &mut BTreeMap<OperationId, PendingOperation>,
    context: &mut Context,
) -> Vec<Request> {
    let invocations = operations.values_mut().filter_map(|pending| pending.invocation.take());
    let abandoned =
        invocations.inspect(|invocation| context.checkers.observe_disconnect(invocation));
    abandoned.map(|invocation| invocation.request).collect()
}
