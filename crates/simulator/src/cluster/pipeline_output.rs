//! Collects what a pipeline sends in one turn, and puts it on the simulated network.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Wake;
use std::time::{Duration, Instant};

use pipevol_api::{ForwardTarget, VolumeAssignment};
use pipevol_protocol::{ExportId, ForwardRequest, ForwardResponse, OwnerId, ShardIndex};
use pipevol_replication::ShardRequest;
use pipevol_supervision::pipeline::{
    ClientMemory, ClientSettings, ForwardLink, LinkClosed, MemoryAccount, MemoryBudget,
    MemoryShare, Pipeline, PipelineConfig, PipelineOutput, WriteOrder,
};

use super::{ClientInfo, Context};
use crate::environment::{Time, Turn};
use crate::message::{Endpoint, Machine, Message, Route};

/// No connection waits for the node's memory.
const MEMORY_BUDGET_BYTES: u64 = 1 << 40;

enum LinkAction {
    Open(String),
    Close,
    Send(ForwardRequest),
}

/// Set when the pipeline needs a turn.
#[derive(Default)]
struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

pub(super) struct PendingOutput {
    wake_flag: Arc<WakeFlag>,
    queued: Vec<(ShardIndex, ShardRequest)>,
    sent: Vec<(ShardIndex, ShardRequest)>,
    link_actions: Vec<LinkAction>,
    pub link: Option<Route>,
    /// The controller that last answered on a link, and its export.
    pub link_owner: Option<(OwnerId, ExportId)>,
    responses: Vec<ForwardResponse>,
    is_link_closed: bool,
    received_at: Instant,
}

pub(super) fn create_pipeline<C>(
    now: Instant,
    info: &ClientInfo,
    open_at: Instant,
    shard_count: u16,
    settings: ClientSettings,
    write_order: WriteOrder,
) -> Pipeline<C, PendingOutput> {
    let share = MemoryShare::new(&MemoryBudget::new(MEMORY_BUDGET_BYTES).clients);
    let config = PipelineConfig {
        client: info.id,
        export: info.export,
        open_at,
        view: info.view,
        snapshot_size_bytes: None,
        settings,
        shard_count,
        counters: Default::default(),
        is_paused: false,
        write_order,
        memory: ClientMemory::new(MemoryAccount::new(&share)),
    };
    let (queued, sent, link_actions, link, link_owner, responses, is_link_closed) =
        Default::default();
    let wake_flag = Arc::<WakeFlag>::default();
    let output = PendingOutput {
        wake_flag: wake_flag.clone(),
        queued,
        sent,
        link_actions,
        link,
        link_owner,
        responses,
        is_link_closed,
        received_at: now,
    };
    Pipeline::new(now, config, output, wake_flag.into())
}

impl PendingOutput {
    pub fn take_wake_flag(&self) -> bool {
        self.wake_flag.0.swap(false, Ordering::Relaxed)
    }

    /// Ignores an earlier link.
    pub fn receive_messages(&mut self, now: Instant, Turn { route, messages }: Turn) {
        self.received_at = now;
        for message in messages.into_iter().filter(|_| self.link == Some(route.to_reverse())) {
            match message {
                Message::ForwardResponse(owner, response) => {
                    self.responses.push(response);
                    self.link_owner = Some(owner);
                }
                _ => self.is_link_closed = true,
            }
        }
    }

    /// The requests to the shards leave at `start`, or now if that is later.
    pub fn send_messages(&mut self, context: &mut Context, info: &ClientInfo, start: Time) {
        let (environment, from) = (&mut context.environment, info.get_endpoint());
        for (shard, request) in self.sent.drain(..) {
            let route =
                Route::for_machines(info.node, from.machine, Machine::Shard(info.owner, shard));
            environment.send_message_after(route, Message::ShardRequest(request), start);
        }
        for action in self.link_actions.drain(..) {
            let (route, message) = match action {
                LinkAction::Open(name) => {
                    let node =
                        environment.list_nodes().into_iter().find(|node| node.to_string() == name);
                    let to = Endpoint {
                        node: node.expect("the owner exists"),
                        machine: Machine::Forwarding(info.volume),
                    };
                    self.link = Some(Route::new(environment.allocate_id(), from, to));
                    let request = ForwardRequest::Open { volume: info.volume, export: info.export };
                    (self.link, Message::ForwardRequest(request))
                }
                LinkAction::Close => (self.link.take(), Message::ConnectionClosed),
                LinkAction::Send(request) => (self.link, Message::ForwardRequest(request)),
            };
            if let Some(route) = route {
                environment.send_message(route, message);
            }
        }
    }
}

impl PipelineOutput for PendingOutput {
    fn get_forward_link(&mut self) -> &mut impl ForwardLink {
        self
    }

    fn queue_request(&mut self, shard: ShardIndex, request: ShardRequest) {
        self.queued.push((shard, request));
    }

    fn send_batches(&mut self) {
        self.sent.append(&mut self.queued);
    }

    fn report_drained(&mut self) {}
}

impl ForwardLink for PendingOutput {
    fn open_link(&mut self, target: &ForwardTarget) {
        self.link_actions.push(LinkAction::Open(target.node.clone()));
    }

    fn close_link(&mut self) {
        (self.responses, self.is_link_closed) = Default::default();
        self.link_actions.push(LinkAction::Close);
    }

    fn send_request(&mut self, request: ForwardRequest) {
        self.link_actions.push(LinkAction::Send(request));
    }

    fn exchange_messages(
        &mut self,
        responses: &mut Vec<ForwardResponse>,
    ) -> (Instant, Result<(), LinkClosed>) {
        responses.append(&mut self.responses);
        (self.received_at, if self.is_link_closed { Err(LinkClosed) } else { Ok(()) })
    }
}

pub(super) fn build_settings(assignment: &VolumeAssignment, size_bytes: u64) -> ClientSettings {
    ClientSettings {
        size_bytes,
        io_timeout: Duration::from_millis(assignment.spec.io_timeout_ms),
        limiter: None,
        forward_target: assignment.get_forward_target().cloned(),
    }
}
