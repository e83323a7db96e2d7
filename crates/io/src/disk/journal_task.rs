//! Runs the [`Journal`] of one disk.

use std::ffi::OsString;
use std::path::Path;
use std::time::{Duration, Instant};

use pipevol_protocol::{ShardKey, VolumeId};
use pipevol_store::disk::{DiskError, DiskOperation, DiskResult, FileId, FileInfo};
use pipevol_store::journal::{BlockingDirectory, JOURNAL_KEY, Journal, JournalRequest};

use super::device_flush::FlushTicket;
use super::queue::{DiskQueue, PendingRequest, convert_error};
use super::store_files::StoreFiles;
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
    /// Those of this turn's commits, until their writes have their own.
    pub flush_tickets: Vec<FlushTicket>,
}

impl Task for JournalTask {
    type Message = JournalMessage;

    fn handle_message(&mut self, now: Instant, message: JournalMessage) {
        match message {
            JournalMessage::Request(mut pending, key, request) => {
                self.flush_tickets.extend(pending.flush_ticket.take());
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
        self.flush_tickets.clear();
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
        let directory = &self.disk.directory;
        let names = ignore_not_found(directory.list_directory(JOURNAL_DIRECTORY_NAME));
        let describe_file = |name: OsString| {
            let file = FileId::from_file_name(name.to_str()?)?;
            // One damaged inode must not hide the other files. The scan reads a file of unknown size to its end.
            let status = directory.stat_file(Path::new(JOURNAL_DIRECTORY_NAME).join(name));
            let size_bytes = status.map_or(u64::MAX, |status| status.st_size as u64);
            Some(FileInfo { file, size_bytes, allocated_bytes: 0, link_count: 1, identity: 0 })
        };
        Ok(names
            .map_err(|error| convert_error(&error))?
            .into_iter()
            .flatten()
            .filter_map(describe_file)
            .collect())
    }

    fn execute_operation(&mut self, operation: DiskOperation) -> DiskResult {
        Self::execute_operation(self, JOURNAL_KEY.volume, operation, true)
            .map_err(|error| convert_error(&error))
    }

    fn sleep(&mut self, duration: Duration) {
        std::thread::sleep(duration);
    }
}
