//! Proves to the write fence that the client of an NBD connection has not closed it.
//!
//! On a Unix socket the proof is the absence of a hang-up. On TCP a close can queue behind lost
//! data, so the proof is an acknowledged send: a reply, or a probe that starts the next reply's
//! header. A half-closed connection passes both tests. See journal/abandoned-writes.md.

use std::time::{Duration, Instant};

use pipevol_io::Connection;

use super::connection_set::ConnectionHandle;
use super::pipeline::Pipeline;

/// An acknowledgement causes no readiness event, so a timer with backoff polls for it.
const MIN_POLL_INTERVAL: Duration = Duration::from_micros(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct NbdProver {
    connection: ConnectionHandle,
    /// Absent on a Unix socket.
    tcp: Option<TcpProbes>,
}

struct TcpProbes {
    open_at: Instant,
    /// The latest probe is unacknowledged while this is later than `open_at`.
    probed_at: Instant,
}

impl NbdProver {
    /// `open_at` is the proof of the handshake.
    pub fn new(connection: ConnectionHandle, socket: &Connection, open_at: Instant) -> Self {
        let probes = TcpProbes { open_at, probed_at: open_at };
        Self { connection, tcp: socket.tracks_acknowledgements().then_some(probes) }
    }

    pub fn is_displaced(&self) -> bool {
        self.connection.get_state().is_displaced
    }

    /// Makes a system call only if a write waits for a proof, or if `has_new_requests` and the
    /// export has other connections.
    pub fn update_proof<C>(
        &mut self,
        socket: &mut Connection,
        pipeline: &mut Pipeline<C>,
        has_new_requests: bool,
    ) {
        let is_requested = pipeline.needs_open_proof();
        let is_useful = is_requested || (has_new_requests && !self.connection.is_only_connection());
        let needs_poll = if self.tcp.is_some() { is_requested } else { is_useful };
        let mut state =
            if needs_poll { self.connection.poll_socket() } else { self.connection.get_state() };
        if let Some(tcp) = &mut self.tcp {
            if is_useful && let Some(sent_at) = socket.find_acknowledged_send() {
                tcp.open_at = sent_at;
            }
            state.open_at = tcp.open_at;
        }
        pipeline.handle_socket_state(state);
    }

    /// Call it before replies are sent. After a write's reply, another connection may overwrite it
    /// and disconnect at once, which leaves no later opportunity to prove that connection open.
    pub fn prove_other_connections(&self) {
        if self.tcp.is_none() && !self.connection.is_only_connection() {
            self.connection.set.poll_sockets();
        }
    }

    /// When the unacknowledged probe was sent. No later reply has reached the client.
    pub fn get_pending_probe_time(&self) -> Option<Instant> {
        self.tcp.as_ref().filter(|tcp| tcp.open_at < tcp.probed_at).map(|tcp| tcp.probed_at)
    }

    /// For a write that waits for a proof: returns how many header bytes to send now, each in its own
    /// segment. `prefix_length` bytes of the next header are already sent, and at least one must be left.
    pub fn start_probe(&mut self, now: Instant, prefix_length: usize) -> usize {
        let Some(tcp) = &mut self.tcp else { return 0 };
        // Linux delays the acknowledgement of one small segment by 40 ms, and not that of two. Only
        // a reply renews the bytes, so the last ones wait to cover more requests.
        let (byte_count, delay_ms) = match prefix_length {
            0..4 => (2, 0),
            4 => (1, 10),
            5 => (1, 250),
            _ => (1, 2000),
        };
        if tcp.open_at < tcp.probed_at || now < tcp.probed_at + Duration::from_millis(delay_ms) {
            return 0;
        }
        tcp.probed_at = now;
        byte_count
    }

    /// For a write that waits for a proof: when to call [`Self::update_proof`] again.
    pub fn get_next_poll_time(&self, now: Instant) -> Instant {
        let elapsed = self.tcp.as_ref().map_or(Duration::ZERO, |tcp| now - tcp.probed_at);
        now + (elapsed / 2).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)
    }
}
