//! The owner's end of a link on which the destination of a migration forwards one client connection.
//!
//! A probe's answer can follow any number of requests, so the link is read even while the pipeline is full.

use std::collections::VecDeque;
use std::time::Instant;

use pipevol_protocol::{
    ForwardRequest, ForwardResponse, ForwardedOutput, ForwardedWrite, MAX_PAYLOAD_BYTES, Operation,
    Tag,
};

use super::{
    LinkClosed, MAX_BUFFERED_BYTES, MAX_REQUEST_COUNT, Pipeline, PipelineOutput, SocketState,
};

/// The destination's own limits keep it below these, unless its reads time out.
const MAX_BACKLOG_COUNT: usize = 2 * MAX_REQUEST_COUNT;
const MAX_BACKLOG_BYTES: u64 = 2 * (MAX_BUFFERED_BYTES + MAX_PAYLOAD_BYTES);

pub struct ForwardedClient {
    /// The requests that the pipeline has not taken.
    backlog: VecDeque<(Tag, Operation, ForwardedWrite)>,
    backlog_bytes: u64,
    state: SocketState,
    /// When the unanswered probe was sent.
    probed_at: Option<Instant>,
    has_probed: bool,
    /// [`ForwardResponse::Drained`] is sent.
    is_drained: bool,
}

impl ForwardedClient {
    /// An open link proves nothing about its client. So `open_at`, which the pipeline must have too, must
    /// precede every write of the volume's current controller.
    pub fn new(open_at: Instant) -> Self {
        let state = SocketState {
            open_at,
            input_ended_before: None,
            has_hang_up: false,
            is_displaced: false,
        };
        Self {
            backlog: VecDeque::new(),
            backlog_bytes: 0,
            state,
            probed_at: None,
            has_probed: false,
            is_drained: false,
        }
    }

    /// After an error, the link must close.
    pub fn handle_request(&mut self, request: ForwardRequest) -> Result<(), LinkClosed> {
        match request {
            ForwardRequest::Open { .. } => return Err(LinkClosed),
            ForwardRequest::Execute(tag, operation, write) => {
                let operation = operation.into_operation().ok_or(LinkClosed)?;
                self.backlog_bytes += get_write_bytes(&operation);
                self.backlog.push_back((tag, operation, write));
            }
            ForwardRequest::ClientOpen => {
                self.state.open_at = self.probed_at.take().ok_or(LinkClosed)?
            }
            ForwardRequest::ClientClosed => self.state.has_hang_up = true,
        }
        let is_bounded =
            self.backlog.len() <= MAX_BACKLOG_COUNT && self.backlog_bytes <= MAX_BACKLOG_BYTES;
        is_bounded.then_some(()).ok_or(LinkClosed)
    }

    /// `unsent_bytes` is the length of the responses that the link has not accepted yet.
    pub fn advance<O: PipelineOutput>(
        &mut self,
        now: Instant,
        pipeline: &mut Pipeline<Tag, O>,
        unsent_bytes: usize,
        mut send_response: impl FnMut(ForwardResponse),
    ) {
        pipeline.handle_socket_state(self.state);
        if self.is_drained {
            self.backlog.clear();
            self.backlog_bytes = 0;
        }
        loop {
            pipeline.advance(now, |tag, result| {
                send_response(ForwardResponse::Reply(tag, ForwardedOutput::from_result(result)))
            });
            if self.backlog.is_empty() || !pipeline.has_capacity(unsent_bytes) {
                break;
            }
            while pipeline.has_capacity(unsent_bytes)
                && let Some((tag, operation, write)) = self.backlog.pop_front()
            {
                self.backlog_bytes -= get_write_bytes(&operation);
                // A request that the limiter defers leaves no capacity, so it is still the latest at its admission.
                pipeline.router.set_forwarded_write(Some(write));
                pipeline.submit_request(now, tag, operation);
            }
        }
        if self.backlog.is_empty() {
            pipeline.handle_empty_input(now);
        }
        pipeline.get_memory().update_usage(unsent_bytes + self.backlog_bytes as usize);
        if self.is_drained {
            return;
        }
        if pipeline.is_drained() || (pipeline.get_close_deadline().is_some() && pipeline.is_empty())
        {
            self.is_drained = true;
            return send_response(ForwardResponse::Drained);
        }
        // The first probe accepts the link, and saves the first write a round trip.
        let needs_probe =
            !std::mem::replace(&mut self.has_probed, true) || pipeline.needs_open_proof();
        if needs_probe && self.probed_at.is_none() && !self.state.has_hang_up {
            self.probed_at = Some(now);
            send_response(ForwardResponse::Probe);
        }
    }
}

fn get_write_bytes(operation: &Operation) -> u64 {
    if let Operation::Write { data, .. } = operation { data.len() as u64 } else { 0 }
}
