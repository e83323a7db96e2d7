//! Runs the [`Journal`] of one disk.

use std::time::{Duration, Instant};

use pipevol_protocol::{ShardKey, VolumeId};
use pipevol_store::disk::{DiskError, DiskOperation, DiskResult, FileInfo};
use pipevol_store::journal::{BlockingDirectory, JOURNAL_KEY, Journal, JournalRequest};

use super::queue::{DiskQueue, PendingRequest, convert_error};
use super::store_files::{StoreFiles, list_store_directory};
use super::{JOURNAL_DIRECTORY_NAME, ignore_not_found};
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

    fn handle_message(&mut self, now: Instant, message: JournalMessage) {
        match message {
            JournalMessage::Request(pending, key, request) => {
                self.journal.handle_request(now, pending, key, *request)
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

impl BlockingDirectory for StoreFiles {
    fn list_journal_files(&mut self) -> Result<Vec<FileInfo>, DiskError> {
        let files =
            ignore_not_found(list_store_directory(&self.disk.directory, JOURNAL_DIRECTORY_NAME));
        files.map(Option::unwrap_or_default).map_err(|error| convert_error(&error))
    }

    fn execute_operation(&mut self, operation: DiskOperation) -> DiskResult {
        Self::execute_operation(self, JOURNAL_KEY.volume, operation)
            .map_err(|error| convert_error(&error))
    }

    fn sleep(&mut self, duration: Duration) {
        std::thread::sleep(duration);
    }
}
