//! Runs one request queue of a vhost-user-blk client on an event loop.

use std::fs::File;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use mio::Interest;
use pipevol_frontend::vhost_user::{
    GuestRequest, PayloadAllocator, Queue, QueueError, QueueWorker, ReplyContext, StartedQueue,
};
use pipevol_io::{Context, Registration, Task, Turn, fill_pooled_buffer, lock_mutex};
use pipevol_protocol::{BLOCK_SIZE, Operation};

use super::connection_set::ConnectionHandle;
use super::pipeline::{ClientInput, Pipeline};

/// About what an NBD connection reads in one turn. See [`estimate_cost_bytes`].
const MAX_BYTES_PER_TURN: usize = 256 << 10;
/// Reading one descriptor takes about as long as copying this much.
const DESCRIPTOR_COST_BYTES: usize = 256;
/// A turn that copies more than this starts a [`CopyPause`].
const LONG_TURN_BYTES: usize = 2 << 20;
/// A turn that takes more than twice this was interrupted, as by a pause of the process.
const MAX_COPY_PAUSE: Duration = Duration::from_millis(25);

/// The instant before which no queue of a volume takes a request. One write is copied in one turn, so
/// the other volumes of an event loop would otherwise wait for the largest write of each queue.
pub type CopyPause = Arc<Mutex<Option<Instant>>>;

pub struct VhostQueueTask {
    /// Dropped before `worker`, whose drop lets the client start the queue again.
    pipeline: Pipeline<ReplyContext>,
    connection: Arc<ConnectionHandle>,
    worker: QueueWorker,
    /// Never read: each write to an eventfd is a new edge.
    _kick: Registration<File>,
    pause: CopyPause,
    span: tracing::Span,
}

impl VhostQueueTask {
    pub fn new(
        context: &Context,
        StartedQueue { worker, kick_eventfd }: StartedQueue,
        connection: Arc<ConnectionHandle>,
        pipeline: Pipeline<ReplyContext>,
        pause: CopyPause,
        span: tracing::Span,
    ) -> io::Result<Self> {
        worker.set_waker(context.get_waker().clone());
        let kick = context.register_source(kick_eventfd, Interest::READABLE)?;
        Ok(Self { pipeline, connection, worker, _kick: kick, pause, span })
    }
}

impl Task for VhostQueueTask {
    type Message = ClientInput;

    fn handle_message(&mut self, _now: Instant, message: ClientInput) {
        message.apply_to_pipeline(&mut self.pipeline);
    }

    fn run_turn(&mut self) -> Turn {
        match self.worker.run_turn(|queue| {
            process_queue(queue, &mut self.pipeline, &self.connection, &self.pause)
        }) {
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
    pause: &CopyPause,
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
    // The volume's limits must not delay a stop, and a guest must not evade them by stopping.
    if !queue.is_enabled() {
        queue.return_last_request(|| pipeline.withdraw_deferred_request());
    }
    pipeline.set_urgent(!queue.is_enabled());
    // Completions leave first, so that the guest works while its next requests are hashed.
    publish_results(now, queue, pipeline)?;
    let copy_pause_end = lock_mutex(pause).filter(|pause_end| now < *pause_end);
    let mut pause_end = copy_pause_end.or_else(|| pipeline.get_input_pause_end(now));
    let has_requests = pause_end.is_none() && submit_requests(queue, pipeline, pause)?;
    if has_requests {
        publish_results(now, queue, pipeline)?;
    }
    pipeline.dispatch_requests(now);
    if has_requests {
        // The guest does not kick meanwhile. A backlog does not wait.
        pause_end = pipeline.get_input_pause_end(now).filter(|_| !queue.has_request());
    }
    let close_deadline = pipeline.get_close_deadline();
    Ok(if close_deadline.is_some_and(|deadline| deadline <= now || pipeline.is_empty()) {
        Turn::Exit
    } else if pause_end.is_some() {
        Turn::Wait(pipeline.poll_timeout().into_iter().chain(pause_end).min())
    } else if pipeline.needs_open_proof()
        || (pipeline.has_capacity(0) && !queue.enable_kicks_if_empty())
    {
        Turn::Yield
    } else {
        pipeline.handle_empty_input(now);
        Turn::Wait(pipeline.poll_timeout())
    })
}

fn publish_results(
    now: Instant,
    queue: &mut Queue,
    pipeline: &mut Pipeline<ReplyContext>,
) -> Result<(), QueueError> {
    pipeline.deliver_results(now, |reply_context, result| {
        queue.complete_request(reply_context, result)
    });
    pipeline.get_memory().update_usage(0);
    queue.publish_completions()
}

/// Returns whether it took any request.
fn submit_requests(
    queue: &mut Queue,
    pipeline: &mut Pipeline<ReplyContext>,
    pause: &CopyPause,
) -> Result<bool, QueueError> {
    let (started_at, mut taken_bytes) = (Instant::now(), 0);
    let mut remaining_count = pipeline.get_turn_request_limit();
    while taken_bytes < MAX_BYTES_PER_TURN
        && remaining_count > 0
        && pipeline.has_capacity(0)
        && let Some(request) = queue.take_request(&BufferPool(pipeline))?
    {
        remaining_count -= 1;
        taken_bytes += estimate_cost_bytes(&request, queue.get_last_descriptor_count());
        if let GuestRequest::Operation(reply_context, operation) = request {
            // The guest adds requests during this loop, so an earlier instant could precede one.
            pipeline.submit_request(Instant::now(), reply_context, operation);
        }
    }
    if taken_bytes > LONG_TURN_BYTES {
        *lock_mutex(pause) = Some(Instant::now() + get_copy_pause(started_at.elapsed()));
    }
    Ok(taken_bytes > 0)
}

/// Every request counts as at least one block.
fn estimate_cost_bytes(request: &GuestRequest, descriptor_count: usize) -> usize {
    let copied_bytes = match request {
        GuestRequest::Operation(_, Operation::Write { data, .. }) => data.len(),
        _ => 0,
    };
    copied_bytes.max(descriptor_count * DESCRIPTOR_COST_BYTES).max(BLOCK_SIZE)
}

fn get_copy_pause(turn_duration: Duration) -> Duration {
    (turn_duration / 2).min(MAX_COPY_PAUSE)
}

struct BufferPool<'a>(&'a Pipeline<ReplyContext>);

impl PayloadAllocator for BufferPool<'_> {
    fn is_writable(&self, offset: u64, length: u64) -> bool {
        self.0.is_writable(offset, length)
    }

    fn build_payload(&self, length: usize, fill: impl FnOnce(&mut BytesMut)) -> Bytes {
        fill_pooled_buffer(length, fill)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn longest_descriptor_chain_ends_a_turn_without_a_copy() {
        assert_eq!(estimate_cost_bytes(&GuestRequest::Answered, 3), BLOCK_SIZE);
        assert!(estimate_cost_bytes(&GuestRequest::Answered, 1024) >= MAX_BYTES_PER_TURN);
    }

    #[test]
    fn copy_pause_stays_short_after_a_pause_of_the_process() {
        assert_eq!(get_copy_pause(Duration::from_millis(10)), Duration::from_millis(5));
        assert!(get_copy_pause(Duration::from_secs(60)) < Duration::from_millis(100));
    }
}
