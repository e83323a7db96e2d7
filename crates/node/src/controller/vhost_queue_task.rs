//! Runs one request queue of a vhost-user-blk client on an event loop.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use bytes::{Bytes, BytesMut};
use mio::Interest;
use pipevol_frontend::vhost_user::{
    GuestRequest, PayloadAllocator, Queue, QueueError, QueueWorker, ReplyContext, StartedQueue,
};
use pipevol_io::{Context, Registration, Task, Turn, fill_pooled_buffer};
use pipevol_protocol::{BLOCK_SIZE, Operation};

use super::connection_set::ConnectionHandle;
use super::pipeline::{ClientInput, Pipeline};

/// About what an NBD connection reads in one turn. Every request counts as at least one block.
const MAX_BYTES_PER_TURN: usize = 256 << 10;

pub struct VhostQueueTask {
    /// Dropped before `worker`, whose drop lets the client start the queue again.
    pipeline: Pipeline<ReplyContext>,
    connection: Arc<ConnectionHandle>,
    worker: QueueWorker,
    /// Never read: each write to an eventfd is a new edge.
    _kick: Registration<File>,
    span: tracing::Span,
}

impl VhostQueueTask {
    pub fn new(
        context: &Context,
        StartedQueue { worker, kick_eventfd }: StartedQueue,
        connection: Arc<ConnectionHandle>,
        pipeline: Pipeline<ReplyContext>,
        span: tracing::Span,
    ) -> io::Result<Self> {
        worker.set_waker(context.get_waker().clone());
        let kick = context.register_source(kick_eventfd, Interest::READABLE)?;
        Ok(Self { pipeline, connection, worker, _kick: kick, span })
    }
}

impl Task for VhostQueueTask {
    type Message = ClientInput;

    fn handle_message(&mut self, _now: Instant, message: ClientInput) {
        self.pipeline.handle_input(message);
    }

    fn run_turn(&mut self) -> Turn {
        match self
            .worker
            .run_turn(|queue| process_queue(queue, &mut self.pipeline, &self.connection))
        {
            Ok(turn) => turn.unwrap_or(Turn::Exit),
            Err(error) => {
                tracing::warn!(parent: &self.span, %error, "stopped a vhost-user-blk queue");
                Turn::Exit
            }
        }
    }
}

fn process_queue(
    queue: &mut Queue,
    pipeline: &mut Pipeline<ReplyContext>,
    connection: &ConnectionHandle,
) -> Result<Turn, QueueError> {
    let now = Instant::now();
    if pipeline.needs_open_proof() || (pipeline.has_capacity(0) && queue.has_request()) {
        let state = connection.poll_socket();
        if state.input_ended_before.is_some() {
            // No request may fail, because a client that reconnects runs them again.
            return Ok(Turn::Exit);
        }
        pipeline.handle_socket_state(state);
    }
    // Completions leave first, so that the guest works while its next requests are hashed.
    advance_pipeline(now, queue, pipeline)?;
    if submit_requests(queue, pipeline)? {
        advance_pipeline(now, queue, pipeline)?;
    }
    let close_deadline = pipeline.get_close_deadline();
    Ok(if close_deadline.is_some_and(|deadline| deadline <= now || pipeline.is_empty()) {
        Turn::Exit
    } else if pipeline.needs_open_proof()
        || (pipeline.has_capacity(0) && !queue.enable_kicks_if_empty())
    {
        Turn::Yield
    } else {
        pipeline.handle_empty_input(now);
        Turn::Wait(pipeline.poll_timeout())
    })
}

fn advance_pipeline(
    now: Instant,
    queue: &mut Queue,
    pipeline: &mut Pipeline<ReplyContext>,
) -> Result<(), QueueError> {
    pipeline.advance(now, |reply_context, result| queue.complete_request(reply_context, result));
    pipeline.get_memory().update_usage(0);
    queue.publish_completions()
}

/// Returns whether it took any request.
fn submit_requests(
    queue: &mut Queue,
    pipeline: &mut Pipeline<ReplyContext>,
) -> Result<bool, QueueError> {
    let mut taken_bytes = 0;
    while taken_bytes < MAX_BYTES_PER_TURN
        && pipeline.has_capacity(0)
        && let Some(request) = queue.take_request(&BufferPool)?
    {
        taken_bytes += match &request {
            GuestRequest::Operation(_, Operation::Write { data, .. }) => data.len().max(BLOCK_SIZE),
            _ => BLOCK_SIZE,
        };
        if let GuestRequest::Operation(reply_context, operation) = request {
            // The guest adds requests during this loop, so an earlier instant could precede one.
            pipeline.submit_request(Instant::now(), reply_context, operation);
        }
    }
    Ok(taken_bytes > 0)
}

struct BufferPool;

impl PayloadAllocator for BufferPool {
    fn build_payload(&self, length: usize, fill: impl FnOnce(&mut BytesMut)) -> Bytes {
        fill_pooled_buffer(length, fill)
    }
}
