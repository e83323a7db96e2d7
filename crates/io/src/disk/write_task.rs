//! A subtask that writes the files of a busy store to a file system in memory.
//!
//! Such a write is a copy by the calling thread, and takes a third of a store's CPU time. On a
//! device, the disk's own event loop submits the writes. See `journal/channels.md`.

use std::collections::VecDeque;
use std::io;
use std::time::Instant;

use super::queue::PendingRequest;
use super::transfer::{RunsWrite, Transfer};
use crate::{Context, Mailbox, Task, Turn};

const MAX_BYTES_PER_TURN: usize = 256 << 10;

pub(super) enum WriteMessage {
    Transfer(PendingRequest, Transfer),
    Runs(PendingRequest, RunsWrite),
    /// Ends the task after its queued writes.
    Exit,
}

struct WriteTask {
    messages: VecDeque<WriteMessage>,
}

impl Task for WriteTask {
    type Message = WriteMessage;

    fn handle_message(&mut self, _now: Instant, message: WriteMessage) {
        self.messages.push_back(message);
    }

    fn run_turn(&mut self) -> Turn {
        let mut written_bytes = 0;
        while written_bytes < MAX_BYTES_PER_TURN {
            match self.messages.pop_front() {
                Some(WriteMessage::Transfer(request, transfer)) => {
                    written_bytes += transfer.length;
                    request.transfer_in_memory(transfer);
                }
                Some(WriteMessage::Runs(request, write)) => {
                    written_bytes += write.runs.count_bytes();
                    request.write_runs_in_memory(&write);
                }
                Some(WriteMessage::Exit) => return Turn::Exit,
                None => return Turn::Wait(None),
            }
        }
        Turn::Yield
    }
}

/// Dropping it ends the task, after the writes that it has queued.
pub(super) struct WriteTaskHandle {
    mailbox: Mailbox<WriteMessage>,
    batch: Vec<WriteMessage>,
}

impl WriteTaskHandle {
    pub fn spawn_task(context: &Context) -> io::Result<Self> {
        let mailbox = context.spawn_subtask(|_| Ok(WriteTask { messages: VecDeque::new() }))?;
        Ok(Self { mailbox, batch: Vec::new() })
    }

    pub fn queue_message(&mut self, message: WriteMessage) {
        self.batch.push(message);
    }

    pub fn send_batch(&mut self) {
        self.mailbox.send_batch(&mut self.batch);
    }
}

impl Drop for WriteTaskHandle {
    fn drop(&mut self) {
        self.batch.push(WriteMessage::Exit);
        self.send_batch();
    }
}
