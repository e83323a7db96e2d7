//! One client connection and its [`Pipeline`].

use std::collections::{BTreeMap, VecDeque};
use std::task::Waker;
use std::time::{Duration, Instant};

use pipevol_api::ExportSpec;
use pipevol_checker::{OperationId, Request};
use pipevol_protocol::{
    ExportId, Operation, OperationResult, OwnerId, ShardIndex, View, VolumeId, VolumeSpec,
};
use pipevol_replication::{ClientId, ShardRequest};
use pipevol_supervision::pipeline::{
    self, ClientMemory, ClientSettings, MemoryAccount, MemoryBudget, MemoryShare, PipelineConfig,
    PipelineOutput,
};

use super::Context;
use super::client_socket::{ClientSocket, InheritedSocket};
use crate::checkers::{CheckResult, Invocation, completion};
use crate::environment::{Time, Turn};
use crate::message::{Endpoint, Machine, Message, NodeId, Route};

/// No connection waits for the node's memory.
const MEMORY_BUDGET_BYTES: u64 = 1 << 40;

pub(super) type Pipeline = pipeline::Pipeline<OperationId, ShardBatches>;

#[derive(Default)]
pub(super) struct ShardBatches {
    queued: Vec<(ShardIndex, ShardRequest)>,
    sent: Vec<(ShardIndex, ShardRequest)>,
}

impl PipelineOutput for ShardBatches {
    fn queue_request(&mut self, shard: ShardIndex, request: ShardRequest) {
        self.queued.push((shard, request));
    }

    fn send_batches(&mut self) {
        self.sent.append(&mut self.queued);
    }

    fn report_drained(&mut self) {}
}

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
    io_timeout: Duration,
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
        spec: &VolumeSpec,
    ) -> ClientTask {
        tracing::debug!("successor adopts a connection");
        let info = ClientInfo { owner, ..self.info };
        let io_timeout = Duration::from_millis(spec.io_timeout_ms);
        let task = ClientTask::open_connection(context, info, spec.shard_count, io_timeout);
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
        spec: &VolumeSpec,
        export: &ExportSpec,
    ) -> Self {
        let (export, view, size_bytes) =
            (export.id, export.view, export.snapshot_size_bytes.unwrap_or(spec.size_bytes));
        let (io_timeout, shard_count) =
            (Duration::from_millis(spec.io_timeout_ms), spec.shard_count);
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
            shard_count,
            io_timeout,
        )
    }

    /// Opens another connection to the same export.
    pub fn connect_again(&self, context: &mut Context) -> Self {
        Self::open_connection(context, self.info, self.shard_count, self.io_timeout)
    }

    fn open_connection(
        context: &mut Context,
        info: ClientInfo,
        shard_count: u16,
        io_timeout: Duration,
    ) -> Self {
        let ClientInfo { node, owner, export, view, size_bytes, .. } = info;
        let (id, open_at) =
            (ClientId(context.environment.allocate_id()), context.environment.read_clock(node));
        context.client_change_count += 1;
        let share = MemoryShare::new(&MemoryBudget::new(MEMORY_BUDGET_BYTES).clients);
        let config = PipelineConfig {
            client: id,
            export,
            open_at,
            view,
            snapshot_size_bytes: None,
            settings: ClientSettings { size_bytes, io_timeout, limiter: None },
            shard_count,
            counters: Default::default(),
            is_paused: false,
            memory: ClientMemory::new(MemoryAccount::new(&share)),
        };
        Self {
            export_id: info.export,
            info: ClientInfo { id, ..info },
            shard_count,
            io_timeout,
            socket: ClientSocket::new(
                Endpoint { node, machine: Machine::Router(owner, id) },
                open_at,
            ),
            shard_queues_stalled_until: Time::ZERO,
            input: VecDeque::new(),
            pipeline: Pipeline::new(open_at, config, Default::default(), Waker::noop().clone()),
            operations: BTreeMap::new(),
        }
    }

    pub fn set_paused(&mut self, context: &mut Context, is_paused: bool) {
        self.pipeline.set_paused(is_paused);
        self.schedule_turn(context);
    }

    pub fn is_drained(&self) -> bool {
        self.pipeline.is_drained()
    }

    fn schedule_turn(&self, context: &mut Context) {
        let now = context.environment.read_clock(self.info.node);
        context.environment.set_timer(self.socket.endpoint, Some(now));
    }

    pub fn into_inherited(self, context: &mut Context) -> InheritedClient {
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

    pub fn set_head_size(&mut self, size_bytes: u64) {
        if self.info.view == View::Head {
            self.info.size_bytes = size_bytes;
            let io_timeout = self.io_timeout;
            self.pipeline.set_settings(ClientSettings { size_bytes, io_timeout, limiter: None });
        }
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
        context.environment.discard_messages(|route| route.to == self.socket.endpoint);
        abandon_operations(&mut self.operations, context);
        context.checkers.observe_closed_export(&self.info);
    }

    pub fn run_turn(&mut self, context: &mut Context, turn: Turn) -> CheckResult {
        let endpoint @ Endpoint { node, machine } = self.socket.endpoint;
        let now = context.environment.read_clock(node);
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
        for (shard, request) in self.pipeline.get_output().sent.drain(..) {
            let route = Route::for_machines(node, machine, Machine::Shard(self.info.owner, shard));
            let (message, start) =
                (Message::ShardRequest(request), self.shard_queues_stalled_until);
            context.environment.send_message_after(route, message, start);
        }
        for (id, result) in results {
            self.complete_operation(context, now, id, result)?;
        }
        context.environment.set_timer(endpoint, self.pipeline.poll_timeout());
        Ok(())
    }

    fn submit_input(&mut self, now: Instant) {
        while self.pipeline.has_capacity(0)
            && let Some((id, operation)) = self.input.pop_front()
        {
            let deadline = Some(now + self.io_timeout);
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
        if let Some(invocation) = pending.and_then(|pending| pending.invocation) {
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
