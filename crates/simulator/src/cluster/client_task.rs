//! One client connection and its [`RequestRouter`].

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use pipevol_api::ExportSpec;
use pipevol_checker::{OperationId, Request};
use pipevol_protocol::{Operation, OperationResult, OwnerId, View, VolumeId, VolumeSpec};
use pipevol_replication::{ClientId, RequestRouter, RouterAction, RouterConfig};

use super::Context;
use crate::checkers::{CheckResult, Invocation, completion};
use crate::environment::Turn;
use crate::message::{Endpoint, Machine, Message, NodeId, Route};

#[derive(Clone, Copy, Debug)]
pub struct ClientInfo {
    pub id: ClientId,
    pub node: NodeId,
    pub owner: OwnerId,
    pub volume: VolumeId,
    pub view: View,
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

struct PendingOperation {
    /// Absent for an operation that bypasses the history.
    invocation: Option<Invocation>,
    /// Absent until the router has received the operation.
    deadline: Option<Instant>,
}

pub(super) struct ClientTask {
    pub export_id: pipevol_protocol::ExportId,
    info: ClientInfo,
    io_timeout: Duration,
    router: RequestRouter<OperationId>,
    operations: BTreeMap<OperationId, PendingOperation>,
}

impl ClientTask {
    pub fn connect(
        context: &mut Context,
        node: NodeId,
        owner: OwnerId,
        spec: &VolumeSpec,
        export: &ExportSpec,
    ) -> Self {
        let (id, view) = (ClientId(context.environment.allocate_id()), export.view);
        let size_bytes = export.snapshot_size_bytes.unwrap_or(spec.size_bytes);
        let (io_timeout, shard_count) =
            (Duration::from_millis(spec.io_timeout_ms), spec.shard_count);
        let config = RouterConfig {
            client: id,
            export: export.id,
            open_at: context.environment.read_clock(node),
            view,
            size_bytes,
            shard_count,
            io_timeout,
        };
        context.client_change_count += 1;
        Self {
            export_id: export.id,
            info: ClientInfo {
                id,
                node,
                owner,
                volume: spec.id,
                view,
                size_bytes,
                outstanding_count: 0,
            },
            io_timeout,
            router: RequestRouter::new(config),
            operations: BTreeMap::new(),
        }
    }

    pub fn get_info(&self) -> ClientInfo {
        ClientInfo { outstanding_count: self.operations.len(), ..self.info }
    }

    pub fn set_head_size(&mut self, size_bytes: u64) {
        if self.info.view == View::Head {
            self.info.size_bytes = size_bytes;
            self.router.set_size(size_bytes);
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
        let Endpoint { node, machine } = self.get_endpoint();
        let route = Route::for_machines(node, machine, machine);
        context.environment.send_message(route, Message::Submit(id, operation));
    }

    pub fn disconnect(self, context: &mut Context) {
        context.environment.discard_messages(|route| route.from == self.get_endpoint());
        for invocation in self.operations.into_values().filter_map(|pending| pending.invocation) {
            context.checkers.observe_disconnect(&invocation);
        }
    }

    pub fn run_turn(&mut self, context: &mut Context, turn: Turn) -> CheckResult {
        let endpoint @ Endpoint { node, machine } = self.get_endpoint();
        let now = context.environment.read_clock(node);
        for message in turn.messages {
            match message {
                Message::Submit(id, operation) => {
                    let deadline = Some(now + self.io_timeout);
                    self.operations.entry(id).and_modify(|pending| pending.deadline = deadline);
                    self.router.submit(now, id, operation);
                }
                Message::ShardReply(reply) => self.router.handle_reply(reply),
                message => unreachable!("a router received {message:?}"),
            }
        }
        self.router.handle_open_proof(now);
        self.router.handle_timeout(now);
        let owner = self.info.owner;
        let send_request = |context: &mut Context, (shard, request)| {
            let route = Route::for_machines(node, machine, Machine::Shard(owner, shard));
            context.environment.send_message(route, Message::ShardRequest(request));
        };
        while let Some(action) = self.router.poll_action() {
            match action {
                RouterAction::Submit { shard, request } => send_request(context, (shard, request)),
                RouterAction::Complete { context: id, result } => {
                    self.complete_operation(context, now, id, result)?;
                }
            }
        }
        context.environment.set_timer(endpoint, self.router.poll_timeout());
        Ok(())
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
        }
        Ok(())
    }

    fn get_endpoint(&self) -> Endpoint {
        Endpoint { node: self.info.node, machine: Machine::Router(self.info.owner, self.info.id) }
    }
}
