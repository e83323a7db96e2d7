//! Runs the [`Journal`] of one disk.

use std::time::Instant;

use pipevol_protocol::{ShardKey, VolumeId};
use pipevol_store::journal::{Journal, JournalRequest};

use super::queue::{DiskQueue, PendingRequest};
use crate::event_loop::{Task, Turn};

pub(super) enum JournalMessage {
    Request(PendingRequest, ShardKey, Box<JournalRequest>),
    RemoveVolume(VolumeId),
    /// The injected faults have changed.
    Refresh,
}

pub(super) struct JournalTask {
    pub journal: Journal<PendingRequest>,
    pub queue: DiskQueue,
}

impl Task for JournalTask {
    type Message = JournalMessage;

    fn handle_message(&mut self, _now: Instant, message: JournalMessage) {
        match message {
            JournalMessage::Request(pending, key, request) => {
                self.journal.handle_request(pending, key, *request)
            }
            JournalMessage::RemoveVolume(volume) => self.journal.remove_volume(volume),
            JournalMessage::Refresh => {}
        }
    }

    fn run_turn(&mut self) -> Turn {
        let now = Instant::now();
        self.queue.handle_timeout(now);
        for (id, result) in self.queue.drain_completions() {
            self.journal.handle_disk_completion(now, id, result);
        }
        while let Some(request) = self.journal.poll_disk_request(now) {
            self.queue.submit_request(now, request);
        }
        while let Some((mut pending, result)) = self.journal.poll_completion() {
            pending.deliver_result(result);
        }
        self.queue.finish_turn();
        if self.queue.has_completions() {
            return Turn::Yield;
        }
        Turn::Wait(
            self.journal.poll_timeout().into_iter().chain(self.queue.poll_timeout(now)).min(),
        )
    }
}
