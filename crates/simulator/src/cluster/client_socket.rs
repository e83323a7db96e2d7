//! The socket between a client and its router, and the proofs that it is open.

use std::collections::VecDeque;
use std::time::Instant;

use pipevol_supervision::pipeline::SocketState;

use super::Context;
use super::client_task::Pipeline;
use crate::environment::Time;
use crate::message::{Endpoint, Message, Route};
use crate::random::RandomExt;

/// Acknowledgements pass the requests that wait for their retransmission, so they have their own route.
const REQUEST_CONNECTION: u64 = 0;
const PROBE_CONNECTION: u64 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    /// The server sees a close at once, before the requests in its socket buffer.
    UnixSocket,
    /// A close follows the requests, and a proof takes a round trip.
    Tcp,
}

pub(super) struct ClientSocket {
    pub endpoint: Endpoint,
    /// The client has closed its end.
    pub is_closed: bool,
    pub has_input_ended: bool,
    pub stalled_until: Time,
    has_pending_probe: bool,
    /// What the server knows.
    state: SocketState,
}

/// What the kernel keeps of a socket between two processes.
pub(super) struct InheritedSocket {
    socket: ClientSocket,
    input: VecDeque<(Time, Message)>,
}

impl InheritedSocket {
    /// Like the daemon, the successor gives the time of the adoption as its first proof, without a test.
    pub fn adopt_socket(self, context: &mut Context, endpoint: Endpoint) -> ClientSocket {
        let open_at = context.environment.read_clock(endpoint.node);
        let state = SocketState { open_at, ..self.socket.state };
        let socket = ClientSocket { endpoint, has_pending_probe: false, state, ..self.socket };
        for (due_time, message) in self.input {
            let delay = due_time.saturating_sub(context.environment.now);
            let route = socket.get_route(REQUEST_CONNECTION);
            context.environment.send_delayed_message(route, message, delay);
        }
        socket
    }
}

impl ClientSocket {
    pub fn new(endpoint: Endpoint, open_at: Instant) -> Self {
        let (is_closed, has_input_ended, stalled_until, has_pending_probe) = Default::default();
        let state = SocketState {
            open_at,
            input_ended_before: None,
            has_hang_up: false,
            is_displaced: false,
        };
        Self { endpoint, is_closed, has_input_ended, stalled_until, has_pending_probe, state }
    }

    pub fn into_inherited(self, context: &mut Context) -> InheritedSocket {
        let input = context.environment.take_messages(self.get_route(REQUEST_CONNECTION));
        InheritedSocket { socket: self, input }
    }

    pub fn send_input(&self, context: &mut Context, message: Message) {
        let route = self.get_route(REQUEST_CONNECTION);
        context.environment.send_message_after(route, message, self.stalled_until);
    }

    pub fn close_client_end(&mut self, context: &mut Context) {
        self.is_closed = true;
        self.send_input(context, Message::ConnectionClosed);
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        pipeline: &mut Pipeline,
        message: Message,
    ) {
        match message {
            Message::Probe(_) if self.is_closed => {
                self.send_segment(context, Message::ConnectionReset)
            }
            Message::Probe(sent_at) => {
                self.send_segment(context, Message::ProbeAcknowledged(sent_at))
            }
            Message::ProbeAcknowledged(sent_at) => {
                self.has_pending_probe = false;
                self.state.open_at = sent_at;
            }
            Message::ConnectionReset => self.state.has_hang_up = true,
            Message::ConnectionClosed => {
                self.has_input_ended = true;
                self.state.has_hang_up = true;
            }
            message => unreachable!("a router received {message:?}"),
        }
        pipeline.handle_socket_state(self.state);
    }

    /// Gives `pipeline` the proof that is available at `now`, and obtains the one that it requests.
    pub fn update_proof(&mut self, context: &mut Context, pipeline: &mut Pipeline, now: Instant) {
        match context.config.transport {
            Transport::UnixSocket if self.is_closed => self.state.has_hang_up = true,
            Transport::UnixSocket => {
                self.state.open_at = now;
            }
            Transport::Tcp if pipeline.needs_open_proof() && !self.has_pending_probe => {
                self.has_pending_probe = true;
                self.send_segment(context, Message::Probe(now));
            }
            Transport::Tcp => {}
        }
        pipeline.handle_socket_state(self.state);
    }

    pub fn schedule_proof(&self, context: &mut Context, pipeline: &Pipeline, now: Instant) {
        if context.config.transport == Transport::UnixSocket && pipeline.needs_open_proof() {
            // A proof must be later than its request, and no virtual time may have passed since.
            context.environment.set_timer(self.endpoint, Some(now));
        }
    }

    fn send_segment(&self, context: &mut Context, message: Message) {
        let delay = context.environment.random.sample_latency(context.config.network_latency);
        context.environment.send_delayed_message(self.get_route(PROBE_CONNECTION), message, delay);
    }

    fn get_route(&self, connection: u64) -> Route {
        Route::new(connection, self.endpoint, self.endpoint)
    }
}
