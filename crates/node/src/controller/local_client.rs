//! A client of a volume's data path within this process, for the work that runs on Tokio.

use std::task::Waker;
use std::time::Instant;

use pipevol_io::{Context, Task, Turn};
use pipevol_protocol::{Operation, OperationError, OperationResult};
use pipevol_supervision::pipeline::SocketState;
use tokio::sync::{mpsc, oneshot};

use super::job_throttle::{Charge, JobThrottle};
use super::pipeline::{ClientInput, Pipeline};

type ReplySender = oneshot::Sender<OperationResult>;

/// Its user bounds the outstanding operations. Dropping it ends the task.
pub struct LocalClient {
    /// Dropped before `waker`, whose drop lets the task find the channel closed.
    requests: mpsc::UnboundedSender<(Operation, ReplySender)>,
    waker: WakeOnDrop,
}

struct WakeOnDrop(Waker);

impl Drop for WakeOnDrop {
    fn drop(&mut self) {
        self.0.wake_by_ref();
    }
}

impl LocalClient {
    pub fn new(
        context: &Context,
        pipeline: Pipeline<(ReplySender, Charge)>,
        throttle: Option<JobThrottle>,
    ) -> (Self, LocalClientTask) {
        let (sender, requests) = mpsc::unbounded_channel();
        let client = Self { requests: sender, waker: WakeOnDrop(context.get_waker().clone()) };
        (client, LocalClientTask { pipeline, requests, throttle, throttled_request: None })
    }

    /// The payload of `operation` must not exceed 1 MiB, which needs no reservation of memory.
    pub async fn execute_operation(&self, operation: Operation) -> OperationResult {
        let (sender, receiver) = oneshot::channel();
        self.requests.send((operation, sender)).map_err(|_| OperationError::Revoked)?;
        self.waker.0.wake_by_ref();
        receiver.await.unwrap_or(Err(OperationError::Revoked))
    }
}

pub struct LocalClientTask {
    pipeline: Pipeline<(ReplySender, Charge)>,
    requests: mpsc::UnboundedReceiver<(Operation, ReplySender)>,
    throttle: Option<JobThrottle>,
    /// It precedes `requests`.
    throttled_request: Option<(Operation, ReplySender)>,
}

impl Task for LocalClientTask {
    type Message = ClientInput;

    fn handle_message(&mut self, _now: Instant, message: ClientInput) {
        message.apply_to_pipeline(&mut self.pipeline);
    }

    fn run_turn(&mut self) -> Turn {
        let now = Instant::now();
        if self.pipeline.needs_open_proof() {
            self.pipeline.handle_socket_state(SocketState {
                open_at: now,
                input_ended_before: None,
                has_hang_up: false,
                is_displaced: false,
            });
        }
        self.advance_pipeline(now);
        let is_throttled = self.submit_requests(now);
        let has_reply = self.advance_pipeline(now);
        let has_request = self.throttled_request.is_some() || !self.requests.is_empty();
        if self.requests.is_closed() {
            Turn::Exit
        } else if self.pipeline.needs_open_proof()
            || (self.pipeline.has_capacity(0) && has_request && (has_reply || !is_throttled))
        {
            Turn::Yield
        } else {
            Turn::Wait(self.pipeline.poll_timeout())
        }
    }
}

impl LocalClientTask {
    /// Returns whether a request waits for the throttle, and so for a reply.
    fn submit_requests(&mut self, now: Instant) -> bool {
        while self.pipeline.has_capacity(0) {
            let request = self.throttled_request.take().or_else(|| self.requests.try_recv().ok());
            let Some((operation, sender)) = request else { break };
            let charge = match &mut self.throttle {
                _ if sender.is_closed() => continue,
                Some(throttle) => throttle.start_transfer(now, &operation),
                None => Some(Charge::default()),
            };
            match charge {
                Some(charge) => self.pipeline.submit_request(now, (sender, charge), operation),
                None => {
                    self.throttled_request = Some((operation, sender));
                    break;
                }
            }
        }
        if self.pipeline.has_capacity(0) {
            self.pipeline.handle_empty_input(now);
        }
        self.throttled_request.is_some()
    }

    /// Returns whether it has answered a request.
    fn advance_pipeline(&mut self, now: Instant) -> bool {
        let mut has_reply = false;
        self.pipeline.advance(now, |(sender, charge), result| {
            has_reply = true;
            if let Some(throttle) = &mut self.throttle {
                throttle.finish_transfer(now, charge, result.is_ok());
            }
            // The receiver is gone if its operation was cancelled.
            drop(sender.send(result));
        });
        self.pipeline.get_memory().update_usage(0);
        has_reply
    }
}
