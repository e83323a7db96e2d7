//! A client of a volume's data path within this process, for the work that runs on Tokio.

use std::task::Waker;
use std::time::Instant;

use pipevol_io::{Context, Task, Turn};
use pipevol_protocol::{Operation, OperationError, OperationResult};
use pipevol_supervision::pipeline::SocketState;
use tokio::sync::mpsc::error::TryRecvError;
use tokio::sync::{mpsc, oneshot};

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
    pub fn new(context: &Context, pipeline: Pipeline<ReplySender>) -> (Self, LocalClientTask) {
        let (sender, requests) = mpsc::unbounded_channel();
        let client = Self { requests: sender, waker: WakeOnDrop(context.get_waker().clone()) };
        (client, LocalClientTask { pipeline, requests })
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
    pipeline: Pipeline<ReplySender>,
    requests: mpsc::UnboundedReceiver<(Operation, ReplySender)>,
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
        while self.pipeline.has_capacity(0) {
            match self.requests.try_recv() {
                Ok((operation, sender)) => self.pipeline.submit_request(now, sender, operation),
                Err(TryRecvError::Empty) => {
                    self.pipeline.handle_empty_input(now);
                    break;
                }
                Err(TryRecvError::Disconnected) => break,
            }
        }
        self.advance_pipeline(now);
        if self.requests.is_closed() {
            Turn::Exit
        } else if self.pipeline.needs_open_proof()
            || (self.pipeline.has_capacity(0) && !self.requests.is_empty())
        {
            Turn::Yield
        } else {
            Turn::Wait(self.pipeline.poll_timeout())
        }
    }
}

impl LocalClientTask {
    fn advance_pipeline(&mut self, now: Instant) {
        // The receiver is gone if its operation was cancelled.
        self.pipeline.advance(now, |sender, result| drop(sender.send(result)));
        self.pipeline.get_memory().update_usage(0);
    }
}
