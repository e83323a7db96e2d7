//! Runs the [`Journal`] of one disk.
//!
//! Its task has a loop of its own, because a device's requests can block. Those of a file system in memory are
//! copies, which cost less than the wake-ups of that loop. There a store that has time runs the journal within
//! its own turn, and the task does the rest. See `journal/cpu-time.md`.

use std::ffi::OsString;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use pipevol_protocol::{ShardKey, VolumeId};
use pipevol_store::disk::{DiskError, DiskOperation, DiskResult, FileId, FileInfo};
use pipevol_store::journal::{BlockingDirectory, JOURNAL_KEY, Journal, JournalRequest};

use super::device_flush::FlushTicket;
use super::queue::{DiskQueue, PendingRequest, convert_error};
use super::store_files::StoreFiles;
use super::{JOURNAL_DIRECTORY_NAME, ignore_not_found};
use crate::event_loop::{Context, DedicatedLoop, Mailbox, Task, Turn};
use crate::lock_mutex;

/// A store that has run the journal also serves its next deadline, if that is this close.
const MAX_DELEGATED_WAIT: Duration = Duration::from_millis(1);
/// A commit's frame, its markers and its completion. The journal's task continues any longer work.
const MAX_INLINE_ROUND_COUNT: usize = 3;

pub(super) struct QueuedRequest(pub PendingRequest, pub ShardKey, pub Box<JournalRequest>);

/// Both fields are empty once the journal's task has ended.
#[derive(Default)]
struct SharedJournal {
    /// One queue keeps a store's requests in order, whichever task runs them.
    requests: Mutex<Option<Vec<QueuedRequest>>>,
    /// A panic on any thread poisons it, which ends the journal's task.
    state: Mutex<Option<JournalState>>,
}

struct JournalState {
    journal: Journal<PendingRequest>,
    queue: DiskQueue,
    /// Those of this round's commits, until their writes have their own.
    flush_tickets: Vec<FlushTicket>,
    /// The journal's task gets a turn by this time.
    task_deadline: Option<Instant>,
}

impl JournalState {
    /// Returns when the next round is due, unless `queue` has completions.
    fn run_round(&mut self, now: Instant, shared: &SharedJournal) -> Option<Instant> {
        let requests = lock_mutex(&shared.requests).as_mut().map(std::mem::take);
        for QueuedRequest(mut pending, key, request) in requests.into_iter().flatten() {
            self.flush_tickets.extend(pending.flush_ticket.take());
            self.journal.handle_request(now, pending, key, *request)
        }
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
        self.journal.poll_timeout().into_iter().chain(self.queue.poll_timeout(now)).min()
    }
}

struct JournalTask(Arc<SharedJournal>);

impl Task for JournalTask {
    type Message = ();

    fn handle_message(&mut self, _now: Instant, (): ()) {}

    fn run_turn(&mut self) -> Turn {
        let mut guard = self.0.state.lock();
        let Ok(Some(state)) = guard.as_deref_mut() else { return Turn::Exit };
        state.task_deadline = state.run_round(Instant::now(), &self.0);
        if state.queue.has_completions() { Turn::Yield } else { Turn::Wait(state.task_deadline) }
    }
}

impl Drop for JournalTask {
    fn drop(&mut self) {
        let _requests = lock_mutex(&self.0.requests).take();
        let _state = lock_mutex(&self.0.state).take();
    }
}

#[derive(Clone)]
pub(super) struct JournalHandle {
    shared: Arc<SharedJournal>,
    pub mailbox: Mailbox<()>,
}

impl JournalHandle {
    pub fn spawn_task(
        event_loop: &DedicatedLoop,
        journal: Journal<PendingRequest>,
        create_queue: impl FnOnce(&Context) -> DiskQueue,
    ) -> io::Result<Self> {
        let shared = Arc::new(SharedJournal::default());
        let mailbox = event_loop.spawn_task(|context| {
            let (queue, flush_tickets) = (create_queue(context), Vec::new());
            *lock_mutex(&shared.requests) = Some(Vec::new());
            *lock_mutex(&shared.state) =
                Some(JournalState { journal, queue, flush_tickets, task_deadline: None });
            Ok(JournalTask(shared.clone()))
        })?;
        Ok(Self { shared, mailbox })
    }

    pub fn wake_task(&self) {
        self.mailbox.send(());
    }

    /// No store of `volume` may have a request in flight. Blocks.
    pub fn remove_volume(&self, volume: VolumeId) {
        if let Ok(Some(state)) = self.shared.state.lock().as_deref_mut() {
            state.journal.remove_volume(volume);
        }
        self.wake_task();
    }
}

/// One store's access to the journal.
pub(super) struct JournalClient {
    handle: JournalHandle,
    /// The store runs the journal itself, in [`Self::run_rounds`].
    pub is_inline: bool,
    /// When to call that. The journal's task may not know of this deadline.
    pub deadline: Option<Instant>,
}

impl JournalClient {
    pub fn new(handle: JournalHandle, is_inline: bool) -> Self {
        Self { handle, is_inline, deadline: None }
    }

    /// `request` fails if the journal's task has ended.
    pub fn submit_request(&mut self, request: QueuedRequest) {
        if let Some(requests) = &mut *lock_mutex(&self.handle.shared.requests) {
            requests.push(request);
        }
        if self.is_inline {
            self.deadline = Some(Instant::now());
        } else {
            self.handle.wake_task();
        }
    }

    pub fn run_rounds(&mut self) {
        let Some(deadline) = self.deadline else { return };
        let now = Instant::now();
        if deadline <= now && !self.try_rounds(now) {
            self.deadline = None;
            self.handle.wake_task();
        }
    }

    /// Returns false if the journal's task must continue. After a panic, the drop of `self` wakes that task.
    fn try_rounds(&mut self, now: Instant) -> bool {
        let shared = &self.handle.shared;
        let mut guard = shared.state.try_lock();
        let Ok(Some(state)) = guard.as_deref_mut() else { return false };
        for _ in 0..MAX_INLINE_ROUND_COUNT {
            let deadline = state.run_round(now, shared);
            if !state.queue.has_completions() {
                self.deadline = deadline.filter(|deadline| *deadline <= now + MAX_DELEGATED_WAIT);
                return deadline == self.deadline
                    || state.task_deadline.is_some_and(|known| Some(known) <= deadline);
            }
        }
        false
    }
}

impl Drop for JournalClient {
    fn drop(&mut self) {
        if self.deadline.is_some() {
            self.handle.wake_task();
        }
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
