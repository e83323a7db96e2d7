//! The part of a client connection that does not depend on its frontend: admission, routing to the
//! shards, and counters.

mod circuit_breaker;
mod client_memory;
mod forwarded_client;
mod forwarder;
mod limiter;
mod memory_budget;
mod request_summary;
mod write_batcher;
mod write_order;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Waker;
use std::time::{Duration, Instant};

use pipevol_api::{ForwardTarget, IoCounters};
use pipevol_protocol::{ExportId, Operation, OperationError, OperationResult, ShardIndex, View};
use pipevol_replication::{
    ClientId, RequestRouter, RouterAction, RouterConfig, ShardReply, ShardRequest,
};

use self::circuit_breaker::{CircuitBreaker, Probe};
pub use self::client_memory::{ClientMemory, SocketQueues};
pub use self::forwarded_client::ForwardedClient;
pub use self::forwarder::{ForwardLink, LinkClosed};
use self::forwarder::{Forwarder, HeldRequest};
pub use self::limiter::VolumeLimiter;
use self::limiter::{Admission, ClientLimiter};
pub use self::memory_budget::{MemoryAccount, MemoryBudget, MemoryShare};
use self::request_summary::{RequestKind, RequestSummary};
use self::write_batcher::WriteBatcher;
pub use self::write_order::WriteOrder;
use self::write_order::WriteTicket;

/// A connection is not read while it has this many outstanding requests.
const MAX_REQUEST_COUNT: usize = 2048;
/// The same for the bytes of its outstanding requests and unsent replies. The last admitted request
/// can exceed it by one payload.
const MAX_BUFFERED_BYTES: u64 = 16 << 20;
/// A connection that has owed a proof for this long may be dead, and must delay no other.
const PROOF_TIMEOUT: Duration = Duration::from_millis(250);

/// Receives what a [`Pipeline`] sends. It is a type parameter, so that a request is moved only once.
pub trait PipelineOutput {
    /// It is used only while the settings have a [`ClientSettings::forward_target`].
    fn get_forward_link(&mut self) -> &mut impl ForwardLink;

    /// The request leaves with the next [`Self::send_batches`].
    fn queue_request(&mut self, shard: ShardIndex, request: ShardRequest);

    fn send_batches(&mut self);

    /// The client's rate depends on the latency of its requests.
    fn allow_polling(&mut self) {}

    /// Whether saving CPU time justifies that a write waits for the next one.
    fn has_many_light_volumes(&self) -> bool {
        false
    }

    fn record_admission(&mut self, _now: Instant, _received_at: Instant) {}

    /// Called at least once when [`Pipeline::is_drained`] has become true.
    fn report_drained(&mut self);
}

#[derive(Clone, Copy)]
pub struct SocketState {
    /// The socket had no hang-up then. On a Unix socket, the client had therefore not closed it.
    pub open_at: Instant,
    /// The client closed or half-closed the connection before this instant.
    pub input_ended_before: Option<Instant>,
    /// Both directions are closed.
    pub has_hang_up: bool,
    /// A later connection to a single-connection export waits for this one to end.
    pub is_displaced: bool,
}

/// The properties of a volume that can change while a client is connected.
#[derive(Clone, PartialEq)]
pub struct ClientSettings {
    pub size_bytes: u64,
    pub io_timeout: Duration,
    pub limiter: Option<VolumeLimiter>,
    /// Requests go to this node instead of the shards. A client that has used the shards never gets one.
    pub forward_target: Option<ForwardTarget>,
}

/// Written by one connection once per batch, and read a few times per second.
#[derive(Clone, Default)]
pub struct SharedCounters(Arc<Mutex<IoCounters>>);

impl SharedCounters {
    pub fn lock(&self) -> MutexGuard<'_, IoCounters> {
        lock_mutex(&self.0)
    }
}

pub struct PipelineConfig {
    pub client: ClientId,
    pub export: ExportId,
    pub open_at: Instant,
    pub view: View,
    pub snapshot_size_bytes: Option<u64>,
    pub settings: ClientSettings,
    pub shard_count: u16,
    pub counters: SharedCounters,
    pub memory: ClientMemory,
    pub write_order: WriteOrder,
    /// See [`Pipeline::set_paused`].
    pub is_paused: bool,
}

/// `C` is what the frontend needs to reply to a request.
///
/// In each turn, the frontend calls `deliver_results`, then `submit_request` while `has_capacity`, and then
/// `advance`.
pub struct Pipeline<C, O> {
    config: PipelineConfig,
    output: O,
    waker: Waker,
    batcher: WriteBatcher,
    router: RequestRouter<RequestOwner<C>>,
    forwarder: Option<Box<Forwarder<RequestOwner<C>>>>,
    /// Includes the deferred and the rejected requests.
    request_count: usize,
    reserved_bytes: u64,
    limiter: Option<ClientLimiter>,
    deferred: Option<DeferredRequest<C>>,
    is_urgent: bool,
    /// The latest proof that the connection is open, and when the next one is overdue.
    open_at: Instant,
    proof_deadline: Option<Instant>,
    breaker: CircuitBreaker,
    /// They fail in the next `advance`.
    rejected: Vec<(C, RequestSummary)>,
    close_deadline: Option<Instant>,
}

enum RequestOwner<C> {
    Client((C, RequestSummary)),
    Breaker(Probe),
    /// A write that may have run on the source of a migration.
    Repeat(Box<(Self, Option<WriteTicket>)>),
}

/// A request that the limiter has not admitted yet.
struct DeferredRequest<C> {
    context: (C, RequestSummary),
    operation: Operation,
    retry_at: Option<Instant>,
}

impl<C, O: PipelineOutput> Pipeline<C, O> {
    /// `waker` must schedule a turn of the frontend.
    pub fn new(now: Instant, config: PipelineConfig, output: O, waker: Waker) -> Self {
        let router = RequestRouter::new(RouterConfig {
            client: config.client,
            export: config.export,
            open_at: config.open_at,
            view: config.view,
            size_bytes: config.settings.size_bytes,
            shard_count: config.shard_count,
            io_timeout: config.settings.io_timeout,
        });
        let PipelineConfig { ref settings, ref write_order, .. } = config;
        // Another connection may still repeat its writes after the volume has moved here.
        let forwarder = (settings.forward_target.is_some() || !write_order.end_forwarding())
            .then(|| Forwarder::new(now, settings, write_order.clone(), waker.clone()).into());
        let mut pipeline = Self {
            forwarder,
            output,
            waker: waker.clone(),
            batcher: WriteBatcher::new(now),
            router,
            request_count: 0,
            reserved_bytes: 0,
            limiter: None,
            deferred: None,
            is_urgent: false,
            open_at: config.open_at,
            proof_deadline: None,
            breaker: CircuitBreaker::default(),
            rejected: Vec::new(),
            close_deadline: None,
            config,
        };
        pipeline.config.memory.set_waker(waker);
        pipeline.apply_settings();
        pipeline
    }

    pub fn get_output(&mut self) -> &mut O {
        &mut self.output
    }

    pub fn handle_reply(&mut self, reply: ShardReply) {
        self.router.handle_reply(reply);
    }

    pub fn set_settings(&mut self, settings: ClientSettings) {
        self.config.settings = settings;
        self.apply_settings();
    }

    /// Admits no further request. The frontend ends once all replies are sent or `deadline` has passed.
    pub fn set_close_deadline(&mut self, deadline: Instant) {
        self.close_deadline = Some(deadline);
    }

    /// A paused pipeline admits no request, and the volume's limits do not delay the one that it has taken.
    pub fn set_paused(&mut self, is_paused: bool) {
        self.config.is_paused = is_paused;
    }

    /// Whether the pipeline is paused, and has answered every request.
    pub fn is_drained(&self) -> bool {
        self.config.is_paused && self.is_empty()
    }

    fn apply_settings(&mut self) {
        let PipelineConfig { client, snapshot_size_bytes, ref settings, .. } = self.config;
        self.router.set_size(snapshot_size_bytes.unwrap_or(settings.size_bytes));
        self.router.set_io_timeout(settings.io_timeout);
        if let Some(forwarder) = &mut self.forwarder {
            forwarder.apply_settings(settings, self.output.get_forward_link());
        }
        let inflight_count = self.count_inflight_requests();
        let join_limiter =
            |volume| ClientLimiter::new(volume, client, self.waker.clone(), inflight_count);
        self.limiter = settings.limiter.clone().map(join_limiter);
    }

    fn count_inflight_requests(&self) -> usize {
        self.request_count - usize::from(self.deferred.is_some()) - self.rejected.len()
    }

    /// `unsent_bytes` is the length of the replies that the client has not accepted yet.
    pub fn has_capacity(&self, unsent_bytes: usize) -> bool {
        self.request_count < MAX_REQUEST_COUNT
            && self.reserved_bytes + (unsent_bytes as u64) < MAX_BUFFERED_BYTES
            && self.config.memory.has_capacity(self.reserved_bytes + unsent_bytes as u64)
            && self.deferred.is_none()
            && self.close_deadline.is_none()
            && !self.config.is_paused
    }

    pub fn get_memory(&mut self) -> &mut ClientMemory {
        self.config.memory.set_request_bytes(self.reserved_bytes);
        &mut self.config.memory
    }

    /// See [`ClientMemory::check_stall`]. The waiting request keeps half of its I/O timeout.
    pub fn check_stall(&mut self, now: Instant, queues: SocketQueues) -> bool {
        self.config.memory.check_stall(now, queues, self.config.settings.io_timeout / 2)
    }

    /// See [`WriteBatcher::get_input_pause_end`]. The frontend needs a turn at that time.
    pub fn get_input_pause_end(&self, now: Instant) -> Option<Instant> {
        self.batcher.get_input_pause_end(now)
    }

    /// See [`WriteBatcher::get_turn_request_limit`].
    pub fn get_turn_request_limit(&self) -> usize {
        self.batcher.get_turn_request_limit()
    }

    pub fn is_empty(&self) -> bool {
        self.request_count == 0
    }

    /// See [`Self::set_close_deadline`].
    pub fn get_close_deadline(&self) -> Option<Instant> {
        self.close_deadline
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let retry_at = self.deferred.as_ref().and_then(|request| request.retry_at);
        [self.router.poll_timeout(), retry_at, self.close_deadline, self.batcher.get_deadline()]
            .into_iter()
            .flatten()
            .chain(self.config.memory.poll_timeout())
            .chain(self.forwarder.as_ref().and_then(|forwarder| forwarder.poll_timeout()))
            .min()
    }

    /// Whether a write waits for [`Self::handle_socket_state`] with a newer proof.
    pub fn needs_open_proof(&self) -> bool {
        self.forwarder.as_ref().is_some_and(|forwarder| forwarder.needs_open_proof())
            || (!self.is_empty() && self.router.get_proof_request().is_some())
    }

    /// See [`RequestRouter::extend_held_writes`].
    pub fn extend_held_writes(&mut self, now: Instant, blocked_since: Instant) {
        self.router.extend_held_writes(now, blocked_since);
    }

    /// The client must not have closed the connection before `state.open_at`.
    pub fn handle_socket_state(&mut self, state: SocketState) {
        if state.open_at > self.open_at {
            (self.open_at, self.proof_deadline) = (state.open_at, None);
        }
        self.forwarder.iter_mut().for_each(|forwarder| forwarder.handle_socket_state(state));
        self.router.handle_open_proof(state.open_at);
        if let Some(ended_before) = state.input_ended_before {
            self.router.handle_input_end(ended_before);
        }
        if state.has_hang_up {
            self.router.handle_connection_closed();
        }
    }

    /// The client has no request ready that the frontend could submit.
    pub fn handle_empty_input(&mut self, now: Instant) {
        self.breaker.handle_empty_input(now);
    }

    /// The client must have sent the request before `now`.
    pub fn submit_request(&mut self, now: Instant, reply_context: C, operation: Operation) {
        let summary = RequestSummary::new(now, &operation);
        self.reserved_bytes += summary.get_reserved_bytes();
        self.request_count += 1;
        self.admit_request(now, (reply_context, summary), operation);
    }

    /// Whether a write of this range could succeed.
    pub fn is_writable(&self, offset: u64, length: u64) -> bool {
        self.config.view == View::Head
            && offset.saturating_add(length) <= self.config.settings.size_bytes
    }

    /// Cancels the latest request if the volume's limits have not admitted it yet.
    pub fn withdraw_deferred_request(&mut self) -> Option<C> {
        let (reply_context, summary) = self.deferred.take()?.context;
        self.limiter.iter_mut().for_each(ClientLimiter::withdraw_request);
        self.request_count -= 1;
        self.reserved_bytes -= summary.get_reserved_bytes();
        Some(reply_context)
    }

    /// See [`ClientLimiter::admit_request`].
    pub fn set_urgent(&mut self, is_urgent: bool) {
        self.is_urgent = is_urgent;
    }

    fn admit_request(&mut self, now: Instant, context: (C, RequestSummary), operation: Operation) {
        let is_read = matches!(context.1.kind, RequestKind::Read | RequestKind::BlockStatus);
        if !self.breaker.admit_request(now, is_read) {
            self.limiter.iter_mut().for_each(ClientLimiter::withdraw_request);
            return self.rejected.push(context);
        }
        let admission = self.limiter.as_mut().map_or(Admission::Granted, |limiter| {
            let is_urgent = self.is_urgent || self.config.is_paused;
            limiter.admit_request(now, context.1.get_payload_bytes(), is_urgent)
        });
        match admission {
            Admission::Granted => {
                let is_plain_write =
                    matches!(operation, Operation::Write { is_durable: false, .. });
                self.batcher.record_request(is_plain_write.then_some(context.1.length_bytes));
                self.output.record_admission(now, context.1.received_at);
                route_request(
                    &mut self.router,
                    &mut self.forwarder,
                    now,
                    RequestOwner::Client(context),
                    operation,
                );
            }
            Admission::Deferred(retry_at) => {
                self.deferred = Some(DeferredRequest { context, operation, retry_at });
            }
        }
    }

    /// Sends one batch of requests to each shard, and passes each result to `complete_request`.
    pub fn advance(&mut self, now: Instant, complete_request: impl FnMut(C, OperationResult)) {
        self.deliver_results(now, complete_request);
        self.dispatch_requests(now);
    }

    /// Sends the queued requests to the shards, unless they wait to form a batch. This can start a pause of the
    /// input, so a frontend first takes what has arrived during the previous pause.
    pub fn dispatch_requests(&mut self, now: Instant) {
        if self.batcher.poll_dispatch(now) {
            self.output.send_batches();
        }
    }

    /// As [`Self::advance`], but the requests stay queued until [`Self::dispatch_requests`].
    pub fn deliver_results(
        &mut self,
        now: Instant,
        complete_request: impl FnMut(C, OperationResult),
    ) {
        if let Some(limiter) = &mut self.limiter {
            let deadline = self.proof_deadline.unwrap_or(now + PROOF_TIMEOUT);
            self.proof_deadline = self.router.get_proof_request().map(|_| deadline);
            limiter.set_unresponsive(self.proof_deadline.is_some_and(|deadline| deadline <= now));
        }
        if let Some(request) = self.deferred.take() {
            // `now` can be from the start of the turn in which the request arrived.
            let now = now.max(request.context.1.received_at);
            self.admit_request(now, request.context, request.operation);
        }
        self.router.handle_timeout(now);
        if let Some(forwarder) = &mut self.forwarder {
            forwarder.advance(now, self.output.get_forward_link(), |request| {
                submit_held_request(&mut self.router, request)
            });
            self.forwarder.take_if(|forwarder| forwarder.is_finished());
        }
        let inflight_count = self.count_inflight_requests();
        self.execute_actions(now, complete_request);
        // Writes to different shards share no message.
        self.batcher
            .set_pairing(self.config.shard_count == 1 && self.output.has_many_light_volumes());
        if self.batcher.record_depth(now, self.count_inflight_requests()) {
            self.output.allow_polling();
        }
        let completed_count = inflight_count - self.count_inflight_requests();
        if let Some(limiter) = self.limiter.as_mut().filter(|_| completed_count > 0) {
            limiter.release_requests(completed_count);
        }
        if self.is_drained() {
            self.output.report_drained();
        }
    }

    fn execute_actions(
        &mut self,
        now: Instant,
        mut complete_request: impl FnMut(C, OperationResult),
    ) {
        let was_blocked = !self.has_capacity(0) && !self.config.is_paused;
        let mut counters = self.config.counters.lock();
        let mut finish_request = |(reply_context, summary): (C, RequestSummary),
                                  result: OperationResult| {
            self.request_count -= 1;
            self.reserved_bytes -= summary.get_reserved_bytes();
            summary.record_completion(now, result.is_err(), &mut counters);
            complete_request(reply_context, result);
        };
        for context in self.rejected.drain(..) {
            finish_request(context, Err(OperationError::TimedOut));
        }
        while let Some(action) = self.router.poll_action().or_else(|| {
            let (context, result) = self.forwarder.as_mut()?.poll_result()?;
            Some(RouterAction::Complete { context, result })
        }) {
            let (owner, result) = match action {
                RouterAction::Submit { shard, request } => {
                    self.output.queue_request(shard, request);
                    continue;
                }
                RouterAction::Complete { context: RequestOwner::Repeat(repeat), result } => {
                    (repeat.0, result)
                }
                RouterAction::Complete { context, result } => (context, result),
            };
            match owner {
                RequestOwner::Repeat(_) => {
                    unreachable!("a request is repeated on this node only once")
                }
                RequestOwner::Breaker(probe) => self.breaker.handle_probe_completion(probe),
                RequestOwner::Client(context) => {
                    if result.is_ok() {
                        self.breaker.handle_success(now);
                    } else if was_blocked && result == Err(OperationError::TimedOut) {
                        let wait_time = now - context.1.received_at;
                        for &probe in self.breaker.handle_blocked_timeout(now, wait_time) {
                            let operation = probe.build_operation(context.1.offset);
                            route_request(
                                &mut self.router,
                                &mut self.forwarder,
                                now,
                                RequestOwner::Breaker(probe),
                                operation,
                            );
                        }
                    }
                    finish_request(context, result);
                }
            }
        }
        counters.inflight_count = self.count_inflight_requests() as u64;
    }
}

fn submit_held_request<C>(
    router: &mut RequestRouter<RequestOwner<C>>,
    request: HeldRequest<RequestOwner<C>>,
) {
    let repeat = request.get_repeat();
    let HeldRequest { mut context, operation, submitted_at, ticket, .. } = request;
    if repeat.is_some() {
        tracing::debug!("forwarded write runs again after the move");
        context = RequestOwner::Repeat((context, ticket).into());
    }
    router.set_forwarded_write(repeat);
    router.submit(submitted_at, context, operation);
    router.set_forwarded_write(None);
}

fn route_request<C>(
    router: &mut RequestRouter<C>,
    forwarder: &mut Option<Box<Forwarder<C>>>,
    now: Instant,
    context: C,
    operation: Operation,
) {
    match forwarder {
        Some(forwarder) => forwarder.submit_request(now, context, operation),
        None => router.submit(now, context, operation),
    }
}

/// The data of `mutex` must be valid even if another thread panicked while holding it.
fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
