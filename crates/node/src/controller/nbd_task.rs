//! Runs the transmission phase of one NBD connection on an event loop.

use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use pipevol_files::InheritedFile;
use pipevol_frontend::nbd::{ClientMessage, ReplyContext, ReplyWriter, Transmission};
use pipevol_io::{Connection, Context, SendQueue, Stream, Task, Turn};
use pipevol_protocol::Operation;
use pipevol_supervision::pipeline::SocketQueues;
use tokio::sync::oneshot;

use super::connection_set::ConnectionHandle;
use super::inheritance::{InheritedNbdConnection, NbdSession, log_lost_socket};
use super::nbd_prover::NbdProver;
use super::pipeline::{ClientInput, Pipeline};

/// One read from the socket can hold thousands of requests that have no payload.
const MAX_REQUESTS_PER_TURN: usize = 128;
/// How long a client with undelivered replies has to close first, unless the export is closing.
const LINGER_TIMEOUT: Duration = Duration::from_secs(10);

pub struct NbdTask {
    socket: Connection,
    transmission: Transmission,
    /// Dropped before `prover`, whose drop lets a successor start.
    pipeline: Pipeline<ReplyContext>,
    prover: NbdProver,
    span: tracing::Span,
    /// Cleared at the end of the input. The connection still outlives its requests, so a client
    /// cannot exceed its memory limit by reconnecting.
    is_receiving: bool,
    /// Cleared by a failed send. Receiving continues, because a disconnect request may follow the
    /// unread writes.
    is_sending: bool,
    /// All replies are in the socket, and input is discarded until the client closes or this passes.
    linger_deadline: Option<Instant>,
    /// See [`ClientInput::Detach`].
    detach_request: Option<oneshot::Sender<InheritedNbdConnection>>,
}

impl Task for NbdTask {
    type Message = ClientInput;

    fn handle_message(&mut self, _now: Instant, message: ClientInput) {
        match message {
            ClientInput::Detach(sender) => self.detach_request = Some(sender),
            message => message.apply_to_pipeline(&mut self.pipeline),
        }
    }

    fn run_turn(&mut self) -> Turn {
        if self.prover.is_displaced() {
            return Turn::Exit;
        }
        if let Some(sender) = self.detach_request.take() {
            if let Some(connection) = self.to_inherited() {
                let _ = sender.send(connection);
            }
            return Turn::Exit;
        }
        let now = Instant::now();
        self.prover.update_proof(&mut self.socket, &mut self.pipeline, false);
        if let Some(probed_at) = self.get_awaited_probe_time() {
            self.pipeline.extend_held_writes(now, probed_at);
        }
        // Replies leave first, so that the client works while its next requests are hashed.
        self.encode_replies(now);
        self.send_output();
        let has_input = self.socket.is_readable() || !self.needs_input();
        let has_requests = (has_input || self.pipeline.get_input_pause_end(now).is_none())
            && self.receive_requests() > 0;
        if has_requests {
            self.encode_replies(now);
        }
        self.pipeline.dispatch_requests(now);
        if has_requests {
            self.send_output();
        }
        let pause_end = self.pipeline.get_input_pause_end(now);
        if let Err(error) = self.socket.set_read_events(pause_end.is_none()) {
            tracing::warn!(parent: &self.span, %error, "closing an NBD connection that cannot be polled");
            return Turn::Exit;
        }
        let proof_poll_time = self.pipeline.needs_open_proof().then(|| self.probe_client());
        if self.pipeline.check_stall(now, self.measure_socket_queues()) {
            tracing::warn!(parent: &self.span, "closing a stalled NBD connection, because another waits for its memory");
            return Turn::Exit;
        }

        let close_deadline = self.pipeline.get_close_deadline();
        let is_closing = !self.is_receiving || close_deadline.is_some();
        let is_drained = self.pipeline.is_empty() && self.socket.output.queued_bytes() == 0;
        if close_deadline.is_some_and(|deadline| deadline <= now) {
            Turn::Exit
        } else if is_closing && is_drained {
            self.close_connection(now, close_deadline).unwrap_or(Turn::Exit)
        } else if self.can_admit_request() && (self.socket.is_readable() || !self.needs_input()) {
            Turn::Yield
        } else {
            let deadlines = [self.pipeline.poll_timeout(), proof_poll_time, pause_end];
            Turn::Wait(deadlines.into_iter().flatten().min())
        }
    }
}

impl NbdTask {
    pub fn new(
        context: &Context,
        stream: Stream,
        session: NbdSession,
        connection: ConnectionHandle,
        open_at: Instant,
        pipeline: Pipeline<ReplyContext>,
        span: tracing::Span,
    ) -> io::Result<Self> {
        let NbdSession { transmission, unparsed_input, unsent_output, is_receiving, is_sending } =
            session;
        let mut socket = Connection::new(context, stream)?;
        socket.input.push_slice(&unparsed_input);
        socket.output.push_bytes(unsent_output.into());
        let prover = NbdProver::new(connection, &socket, open_at);
        Ok(Self {
            socket,
            transmission,
            pipeline,
            prover,
            span,
            is_receiving,
            is_sending,
            linger_deadline: None,
            detach_request: None,
        })
    }

    /// Returns `None` with TLS, whose keys stay in this process.
    fn to_inherited(&self) -> Option<InheritedNbdConnection> {
        let socket = self.socket.get_plaintext_socket().filter(|_| self.pipeline.is_drained())?;
        let session = NbdSession {
            transmission: self.transmission.clone(),
            unparsed_input: self.socket.input.peek_bytes().to_vec(),
            unsent_output: Vec::from_iter(self.socket.output.iter_slices()).concat(),
            is_receiving: self.is_receiving,
            is_sending: self.is_sending,
        };
        let socket = log_lost_socket(InheritedFile::duplicate_descriptor(socket))?;
        Some(InheritedNbdConnection { socket, session })
    }

    /// Input that is unread at the close of a TCP socket, or arrives later, resets it and discards the
    /// unsent replies. A TLS `close_notify` after `NBD_CMD_DISC` is such input. A client with unanswered
    /// requests or undelivered replies therefore has time to close first. Those requests do not
    /// get `NBD_ESHUTDOWN`, which QEMU would pass to its guest instead of retrying them.
    fn close_connection(
        &mut self,
        now: Instant,
        close_deadline: Option<Instant>,
    ) -> io::Result<Turn> {
        if self.linger_deadline.is_none() {
            if self.socket.tracks_acknowledgements() && self.socket.count_undelivered_bytes() > 0 {
                self.linger_deadline = Some(now + LINGER_TIMEOUT);
            }
            self.socket.shut_down_output()?;
        }
        self.socket.receive()?;
        let unread_bytes = self.socket.input.peek_bytes().len();
        self.socket.input.skip_bytes(unread_bytes);
        if close_deadline.is_some() && (unread_bytes > 0 || self.linger_deadline.is_some()) {
            self.linger_deadline = close_deadline;
        }
        Ok(match self.linger_deadline.filter(|deadline| now < *deadline) {
            None => Turn::Exit,
            Some(_) if self.socket.is_readable() => Turn::Yield,
            deadline => Turn::Wait(deadline),
        })
    }

    fn encode_replies(&mut self, now: Instant) {
        let unsent_bytes = self.socket.output.queued_bytes();
        let mut output = ReplyQueue(&mut self.socket.output);
        self.pipeline.deliver_results(now, |reply_context, result| {
            self.transmission.encode_reply(&reply_context, result, &mut output);
        });
        if self.socket.output.queued_bytes() > unsent_bytes {
            self.prover.prove_other_connections();
        }
    }

    fn send_output(&mut self) {
        if self.is_sending && self.socket.flush().is_err() {
            self.is_sending = false;
            // The client must not wait for replies. This fails if it has reset the connection.
            let _ = self.socket.shut_down_output();
        }
        if !self.is_sending {
            self.socket.output = SendQueue::default();
        }
        self.pipeline.get_memory().update_usage(self.socket.output.queued_bytes());
    }

    /// Returns when to look for the acknowledgement.
    fn probe_client(&mut self) -> Instant {
        let now = Instant::now();
        let byte_count = match self.is_sending && self.transmission.has_prefix_byte() {
            true => self.prover.start_probe(now, self.transmission.get_prefix_length()),
            false => 0,
        };
        for _ in 0..byte_count {
            self.transmission.encode_prefix_byte(&mut ReplyQueue(&mut self.socket.output));
            self.send_output();
        }
        self.prover.get_next_poll_time(now)
    }

    /// Present while a write waits for the acknowledgement of a probe.
    fn get_awaited_probe_time(&self) -> Option<Instant> {
        self.prover.get_pending_probe_time().filter(|_| self.pipeline.needs_open_proof())
    }

    fn measure_socket_queues(&self) -> SocketQueues {
        // A full socket accepts no byte until the client has read a large part of its buffer.
        let awaits_delivery =
            self.socket.output.queued_bytes() > 0 || self.get_awaited_probe_time().is_some();
        SocketQueues {
            unparsed_bytes: self.socket.input.peek_bytes().len(),
            awaited_bytes: if awaits_delivery { self.socket.count_undelivered_bytes() } else { 0 },
        }
    }

    fn can_admit_request(&self) -> bool {
        self.is_receiving && self.pipeline.has_capacity(self.socket.output.queued_bytes())
    }

    fn needs_input(&self) -> bool {
        let input = self.socket.input.peek_bytes();
        Transmission::parse_message_length(input).is_ok_and(|length| input.len() < length)
    }

    /// Returns the number of messages that it handled.
    fn receive_requests(&mut self) -> usize {
        if !self.can_admit_request() {
            return 0;
        }
        if self.needs_input() && self.socket.receive().is_err() {
            self.is_receiving = false;
        }
        let now = Instant::now();
        if !self.needs_input() {
            self.prover.update_proof(&mut self.socket, &mut self.pipeline, true);
        }
        let mut message_count = 0;
        let max_count = MAX_REQUESTS_PER_TURN.min(self.pipeline.get_turn_request_limit());
        while message_count < max_count
            && self.can_admit_request()
            && let Some(message) = self.take_message()
        {
            message_count += 1;
            match self
                .transmission
                .decode_message(message, &mut ReplyQueue(&mut self.socket.output))
            {
                ClientMessage::Request(
                    _,
                    Operation::Read { .. } | Operation::BlockStatus { .. } | Operation::Diff { .. },
                ) if !self.is_sending => {}
                ClientMessage::Request(reply_context, operation) => {
                    self.pipeline.submit_request(now, reply_context, operation);
                }
                ClientMessage::Answered => {}
                ClientMessage::Disconnect => self.is_receiving = false,
            }
        }
        if self.socket.input.peek_bytes().is_empty() && !self.socket.is_readable() {
            self.pipeline.handle_empty_input(now);
        }
        message_count
    }

    fn take_message(&mut self) -> Option<Bytes> {
        let (input, memory) = (&mut self.socket.input, self.pipeline.get_memory());
        match Transmission::parse_message_length(input.peek_bytes()) {
            Ok(_)
                if !memory
                    .reserve_payload(Transmission::parse_payload_bytes(input.peek_bytes())) => {}
            Ok(length) if length <= input.peek_bytes().len() => {
                memory.end_reservation();
                return Some(input.take_bytes(length));
            }
            Ok(length) => input.reserve_message(length),
            Err(error) => {
                tracing::warn!(parent: &self.span, %error, "closing an NBD connection");
                self.is_receiving = false;
            }
        }
        None
    }
}

struct ReplyQueue<'a>(&'a mut SendQueue);

impl ReplyWriter for ReplyQueue<'_> {
    fn append_slice(&mut self, bytes: &[u8]) {
        self.0.push_slice(bytes);
    }

    fn append_buffer(&mut self, buffer: Bytes) {
        self.0.push_bytes(buffer);
    }
}
