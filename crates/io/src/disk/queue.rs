//! The disk requests of one store, from submission to completion.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::task::Waker;
use std::time::Instant;

use pipevol_protocol::{ShardKey, VolumeId};
use pipevol_store::disk::{
    DiskError, DiskOperation, DiskOutput, DiskRequest, DiskRequestId, DiskResult, FileId, FileKind,
};
use rustix::io::Errno;

use super::device_flush::{FlushHandle, FlushTicket};
use super::faults::{ActiveFaults, FaultInjector};
use super::file::OpenFile;
use super::journal_task::{JournalClient, QueuedRequest};
use super::request_timer::RequestTimer;
use super::ring::{RingMessage, RingTransfer};
use super::store_files::StoreFiles;
use super::tasks::DiskTasks;
use super::transfer::{RunsWrite, Transfer};
use super::workers::JobSequence;
use super::write_task::{WriteMessage, WriteTaskHandle};
use super::{Disk, DiskEngine};
use crate::{Context, lock_mutex};

/// In each turn, the owning task calls `handle_timeout`, submits requests and drains completions.
/// It then calls `finish_turn`. It yields while `has_completions`, and otherwise waits no longer
/// than `poll_timeout`. The store bounds the number of requests.
pub struct DiskQueue {
    shared: Arc<Shared>,
    /// That of the disk, or `Threads` if its ring could not be created.
    engine: DiskEngine,
    tasks: DiskTasks,
    /// The transfers of this turn.
    ring_batch: Vec<RingMessage>,
    write_task: Option<WriteTaskHandle>,
    /// Absent in the journal's own queue.
    journal: Option<JournalClient>,
    /// The writeback of this turn to a file system in memory, which must not delay the turn's responses.
    inline_batch: Vec<(DiskRequestId, VolumeId, RunsWrite)>,
    /// The journal's running commit. Its completion gives the task a turn.
    commit_id: Option<DiskRequestId>,
    /// See [`Self::defer_writeback`].
    deferred_until: Option<Instant>,
    /// Requests that an injected fault holds, with their submission times. The second queue has the syncs.
    held: [VecDeque<(Instant, DiskRequest)>; 2],
    drained: Vec<(DiskRequestId, DiskResult)>,
    timer: RequestTimer,
}

struct Shared {
    files: StoreFiles,
    completions: Mutex<Vec<(DiskRequestId, DiskResult)>>,
    waker: Waker,
    /// A completed writeback does not wake the task.
    defers_writeback: AtomicBool,
    /// The writes to memory that wait for a change of space. Concurrent ones would spin on the file's lock.
    blocked_writes: JobSequence,
    /// The task runs the journal, and looks for completions afterwards, so none wakes it.
    is_running_journal: AtomicBool,
    _guard: Box<dyn Send + Sync>,
}

/// A request that has left the task. Completing it gives the task a turn. Dropping it fails it.
pub(super) struct PendingRequest {
    shared: Arc<Shared>,
    id: DiskRequestId,
    pub volume: VolumeId,
    is_completed: bool,
    is_writeback: bool,
    pub flush_ticket: Option<FlushTicket>,
    /// Present if this is one run of a larger request.
    whole: Option<Arc<SplitRequest>>,
}

/// Completes its request after the last of its parts, with the first error among them.
struct SplitRequest {
    request: PendingRequest,
    error: OnceLock<DiskError>,
}

impl Drop for SplitRequest {
    fn drop(&mut self) {
        self.request.deliver_result(self.error.take().map_or(Ok(DiskOutput::Done), Err));
    }
}

impl DiskQueue {
    /// `guard` is dropped once the queue has been dropped and none of its requests is running.
    pub fn new(
        context: &Context,
        disk: Arc<Disk>,
        key: ShardKey,
        guard: impl Send + Sync + 'static,
    ) -> io::Result<Self> {
        let tasks = disk.find_or_start_tasks(context)?;
        Ok(Self::for_files(context, StoreFiles::new(disk, Some(key)), tasks, guard))
    }

    pub(super) fn for_files(
        context: &Context,
        files: StoreFiles,
        tasks: DiskTasks,
        guard: impl Send + Sync + 'static,
    ) -> Self {
        let engine = match files.disk.engine {
            DiskEngine::IoUring if tasks.ring.is_none() => DiskEngine::Threads,
            engine => engine,
        };
        let shared = Shared {
            files,
            completions: Mutex::default(),
            waker: context.get_waker().clone(),
            defers_writeback: false.into(),
            blocked_writes: JobSequence::default(),
            is_running_journal: false.into(),
            _guard: Box::new(guard),
        };
        let is_inline = engine == DiskEngine::Inline;
        Self {
            shared: Arc::new(shared),
            journal: tasks.journal.clone().map(|handle| JournalClient::new(handle, is_inline)),
            engine,
            tasks,
            ring_batch: Vec::new(),
            write_task: None,
            inline_batch: Vec::new(),
            commit_id: None,
            deferred_until: None,
            held: Default::default(),
            drained: Vec::new(),
            timer: RequestTimer::default(),
        }
    }

    pub fn submit_request(&mut self, now: Instant, request: DiskRequest) {
        self.timer.record_submission(now, &request);
        self.commit_id =
            request.operation.is_journal_commit().then_some(request.id).or(self.commit_id);
        // The journal's own queue applies the faults to its requests.
        if self.shared.files.disk.fault_injector.is_none()
            || matches!(request.operation, DiskOperation::Journal(_))
        {
            return self.start_request(request);
        }
        self.held[usize::from(request.operation.is_sync())].push_back((now, request));
        self.handle_timeout(now);
    }

    /// Extends [`Context::allow_polling`] to the disk's event loops.
    pub fn allow_polling(&self) {
        if !self.journal.as_ref().is_some_and(|journal| journal.is_inline) {
            self.tasks.allow_polling();
        }
    }

    /// Call it with each decision of an [`crate::OffloadPolicy`] of the owner, which has `context`.
    pub fn set_offloaded(&mut self, context: &Context, is_offloaded: bool) {
        if !is_offloaded {
            self.write_task = None;
        } else if self.engine == DiskEngine::Inline && self.write_task.is_none() {
            // Without another thread, the owner continues to write.
            self.write_task = WriteTaskHandle::spawn_task(context).ok();
        }
        if let Some(journal) = &mut self.journal {
            journal.is_inline = self.engine == DiskEngine::Inline && !is_offloaded;
        }
    }

    /// Whether a completion of the journal is due, so that a flush does not wait for the writeback alone.
    pub fn has_running_commit(&self) -> bool {
        self.commit_id.is_some()
    }

    /// Lets completed writeback wait until `deadline` for a turn that has another cause. A wake-up costs as
    /// much as the writeback of a batch. With `None`, each completion gives the task a turn.
    pub fn defer_writeback(&mut self, deadline: Option<Instant>) {
        let is_writeback = |(_, request): &(_, DiskRequest)| {
            matches!(request.operation, DiskOperation::WriteRuns { .. })
        };
        self.deferred_until = deadline
            .filter(|_| !self.timer.is_timing_writeback() && self.held[0].iter().all(is_writeback));
        // The lock of `completions` orders this store against each completion.
        self.shared.defers_writeback.store(self.deferred_until.is_some(), Ordering::Relaxed);
    }

    pub fn finish_turn(&mut self) {
        if let Some(journal) = &mut self.journal {
            // The lock of `completions` orders these stores against each completion.
            self.shared.is_running_journal.store(true, Ordering::Relaxed);
            journal.run_rounds();
            self.shared.is_running_journal.store(false, Ordering::Relaxed);
        }
        let mut batch = std::mem::take(&mut self.inline_batch);
        batch
            .drain(..)
            .for_each(|(id, volume, write)| self.write_runs_in_memory(id, volume, &write));
        self.inline_batch = batch;
        self.write_task.iter_mut().for_each(WriteTaskHandle::send_batch);
        if let Some(ring) = &self.tasks.ring {
            ring.send_batch(&mut self.ring_batch);
        }
    }

    pub fn has_completions(&self) -> bool {
        !lock_mutex(&self.shared.completions).is_empty()
    }

    pub fn drain_completions(&mut self) -> impl Iterator<Item = (DiskRequestId, DiskResult)> {
        std::mem::swap(&mut self.drained, &mut lock_mutex(&self.shared.completions));
        for (id, result) in &self.drained {
            self.commit_id.take_if(|commit_id| commit_id == id);
            self.shared.files.disk.record_result(result);
            self.timer.record_completion(*id, &self.shared.files.disk.recorders);
        }
        self.drained.drain(..)
    }

    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        let active = self.get_faults_of_held_requests();
        let [transfer_at, sync_at] =
            [false, true].map(|is_sync| self.get_release_time(now, active.as_ref()?, is_sync));
        // Each request that has left the task has a reference.
        let has_requests = transfer_at.is_some() || Arc::strong_count(&self.shared) > 1;
        let transfer_at = self.deferred_until.filter(|_| has_requests).or(transfer_at);
        let journal_at = self.journal.as_ref().and_then(|journal| journal.deadline);
        [transfer_at, sync_at, journal_at].into_iter().flatten().min()
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        let Some(active) = self.get_faults_of_held_requests() else { return };
        let error_rate = active.faults.error_rate;
        for is_sync in [false, true] {
            while self
                .get_release_time(now, &active, is_sync)
                .is_some_and(|release_time| release_time <= now)
                && let Some((_, request)) = self.held[usize::from(is_sync)].pop_front()
            {
                if error_rate > 0.0 && rand::random::<f64>() < error_rate {
                    self.shared.push_completion(request.id, Err(Errno::IO.into()));
                } else {
                    self.start_request(request);
                }
            }
        }
    }

    fn get_faults_of_held_requests(&self) -> Option<ActiveFaults> {
        let injector = self.shared.files.disk.fault_injector.as_ref();
        injector
            .filter(|_| self.held.iter().any(|held| !held.is_empty()))
            .map(FaultInjector::get_active_faults)
    }

    /// Returns when the oldest held request may start. A stalled disk holds requests here, because an event loop
    /// never waits for a device. Worker threads block where they make the system call.
    fn get_release_time(
        &self,
        now: Instant,
        active: &ActiveFaults,
        is_sync: bool,
    ) -> Option<Instant> {
        let (submitted_at, request) = self.held[usize::from(is_sync)].front()?;
        let release_time = *submitted_at + active.faults.latency;
        let needs_no_worker = self.engine == DiskEngine::Inline
            || matches!(request.operation, DiskOperation::WriteDurably { .. });
        let stall = active
            .get_remaining_stall(now, is_sync && needs_no_worker)
            .filter(|_| self.engine != DiskEngine::Threads);
        Some(stall.map_or(release_time, |remaining| release_time.max(now + remaining)))
    }

    fn start_request(&mut self, DiskRequest { id, volume, operation, requires_file }: DiskRequest) {
        let (workers, creates_file) = (&self.shared.files.disk.workers, !requires_file);
        let may_need_flush = operation.is_journal_commit()
            || matches!(operation, DiskOperation::Sync { file } if file.kind.has_whole_blocks());
        let flush_ticket = may_need_flush.then(|| self.acquire_flush_ticket()).flatten();
        let pool = match operation {
            DiskOperation::Read { file, bypasses_cache: true, .. }
                if !self.is_transfer_uncached(volume, file) =>
            {
                &workers.transfers
            }
            DiskOperation::Read { file, offset, length, is_bulk, .. } => {
                let transfer = Transfer::for_read(file, offset, length);
                return self.start_transfer(
                    id,
                    volume,
                    Transfer { is_bulk_read: is_bulk, ..transfer },
                );
            }
            DiskOperation::Write { file, offset, buffers } => {
                let transfer = Transfer::for_write(file, offset, buffers);
                return self.start_transfer(id, volume, Transfer { creates_file, ..transfer });
            }
            DiskOperation::WriteRuns { file, runs } => {
                return self.start_runs(id, volume, RunsWrite { file, runs, creates_file });
            }
            DiskOperation::WriteDurably { file, offset, buffers } => {
                let transfer = Transfer::for_durable_write(file, offset, buffers);
                return self.start_transfer(id, volume, Transfer { creates_file, ..transfer });
            }
            DiskOperation::Sync { .. } if self.engine == DiskEngine::Inline => {
                return self
                    .create_pending_request(id, volume)
                    .execute_operation(operation, creates_file);
            }
            DiskOperation::Journal(request) => {
                let mut pending = self.create_pending_request(id, volume);
                pending.flush_ticket = flush_ticket;
                let (journal, key) = (self.journal.as_mut().zip(self.shared.files.key))
                    .expect("only a store uses the journal");
                return journal.submit_request(QueuedRequest(pending, key, request));
            }
            DiskOperation::PunchHole { .. } | DiskOperation::Remove { .. } => &workers.reclamation,
            DiskOperation::Allocate { .. } => &workers.transfers,
            _ if self.shared.files.key.is_none() => &workers.journal,
            _ => &workers.syncs,
        };
        let mut request = self.create_pending_request(id, volume);
        pool.spawn_job(move || {
            request.wait_while_stalled(operation.is_sync());
            if let (Some(ticket), DiskOperation::Sync { file: id }) = (flush_ticket, &operation)
                && let Some(file) = request.shared.files.find_open_file(volume, *id)
                && request.check_name(&file).is_ok()
                && file.start_shared_sync()
            {
                return ticket.join_flush(request, *id, file);
            }
            request.execute_operation(operation, creates_file);
            request.shared.waker.wake_by_ref();
        });
    }

    /// Whether an ordinary read of `file` returns what the device would after a restart.
    fn is_transfer_uncached(&self, volume: VolumeId, file: FileId) -> bool {
        let files = &self.shared.files;
        (self.engine == DiskEngine::Inline
            || (file.kind == FileKind::Segment && files.is_direct(file)))
            && files.find_open_file(volume, file).is_none_or(|open| files.check_name(&open).is_ok())
    }

    fn acquire_flush_ticket(&self) -> Option<FlushTicket> {
        self.tasks.flush.as_ref().map(FlushHandle::acquire_ticket)
    }

    fn create_pending_request(&self, id: DiskRequestId, volume: VolumeId) -> PendingRequest {
        PendingRequest {
            shared: self.shared.clone(),
            id,
            volume,
            is_completed: false,
            is_writeback: false,
            flush_ticket: None,
            whole: None,
        }
    }

    /// The store's task does no work for each run, except where it writes to memory itself.
    fn start_runs(&mut self, id: DiskRequestId, volume: VolumeId, write: RunsWrite) {
        if self.engine == DiskEngine::Inline && self.write_task.is_none() {
            return self.inline_batch.push((id, volume, write));
        }
        let mut request = self.create_pending_request(id, volume);
        request.is_writeback = true;
        if self.write_task.is_some() {
            return self.offload_write(WriteMessage::Runs(request, write));
        }
        let file = self.shared.files.find_open_file(volume, write.file);
        match file.filter(|file| !file.needs_preallocation(write.get_end_offset())) {
            Some(file) if self.engine == DiskEngine::IoUring => {
                self.ring_batch.push(RingMessage::Runs(request, file, write));
            }
            _ => request.write_runs_on_workers(&write),
        }
    }

    /// A later request of the turn may have started a change of space, so the file is checked only now.
    fn write_runs_in_memory(&self, id: DiskRequestId, volume: VolumeId, write: &RunsWrite) {
        let files = &self.shared.files;
        if can_write_inline(files, write.file, files.find_open_file(volume, write.file).as_deref())
        {
            self.shared.push_completion(id, files.write_runs(volume, write));
        } else {
            self.create_pending_request(id, volume).write_runs_on_workers(write);
        }
    }

    fn offload_write(&mut self, message: WriteMessage) {
        self.write_task.as_mut().expect("the caller has checked it").queue_message(message);
    }

    fn start_transfer(&mut self, id: DiskRequestId, volume: VolumeId, mut transfer: Transfer) {
        let files = &self.shared.files;
        let is_direct = files.is_direct(transfer.file);

        if is_direct || self.engine == DiskEngine::IoUring {
            transfer.prepare_source(is_direct);
        }
        if self.write_task.is_some() && transfer.is_write() && !transfer.is_durable {
            let request = self.create_pending_request(id, volume);
            return self.offload_write(WriteMessage::Transfer(request, transfer));
        }
        let file = files.find_open_file(volume, transfer.file);
        // The zeros of a journal's new segment allocate pages, for which no store may wait.
        let is_fill = files.key.is_none() && transfer.is_write() && !transfer.is_durable;
        if self.engine == DiskEngine::Inline && !is_fill && !would_block(&transfer, file.as_deref())
        {
            return self.shared.push_completion(id, files.execute_transfer(volume, transfer));
        }
        let mut request = self.create_pending_request(id, volume);
        let end = transfer.offset + transfer.length as u64;
        // Opening and preallocating block, so a worker does them along with the transfer. The kernel reports
        // a failed writeback of buffered data to only one sync, so those must not run concurrently.
        if self.engine == DiskEngine::IoUring
            && (is_direct || !transfer.is_durable)
            && let Some(file) = file
            && !(transfer.is_write() && file.needs_preallocation(end))
        {
            if transfer.is_durable {
                request.flush_ticket = self.acquire_flush_ticket();
            }
            return self
                .ring_batch
                .push(RingMessage::Transfer(RingTransfer::new(request, file, transfer)));
        }
        request.transfer_on_worker(transfer);
    }
}

/// Whether a transfer in memory would wait for the lock of `file`.
fn would_block(transfer: &Transfer, file: Option<&OpenFile>) -> bool {
    transfer.is_write() && file.is_some_and(OpenFile::is_changing_space)
}

/// A direct write needs aligned copies, and a change of space holds the lock of the file.
fn can_write_inline(files: &StoreFiles, id: FileId, file: Option<&OpenFile>) -> bool {
    !files.is_direct(id) && !file.is_some_and(OpenFile::is_changing_space)
}

pub(super) fn convert_error(error: &io::Error) -> DiskError {
    // A medium error of a direct read is `ENODATA`. ext4 and XFS report their own failed checksums
    // as `EBADMSG` or `EUCLEAN`.
    let is_device_error = matches!(
        Errno::from_io_error(error),
        Some(Errno::IO | Errno::NODATA | Errno::BADMSG | Errno::UCLEAN)
    );
    match error.kind() {
        io::ErrorKind::NotFound => DiskError::NotFound,
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => DiskError::NoSpace,
        _ if is_device_error => DiskError::Device,
        _ => DiskError::Other(error.to_string()),
    }
}

impl Shared {
    fn push_completion(&self, id: DiskRequestId, result: io::Result<DiskOutput>) {
        let result = result.map_err(|error| convert_error(&error));
        lock_mutex(&self.completions).push((id, result));
    }
}

impl PendingRequest {
    pub fn complete_with(&mut self, result: io::Result<DiskOutput>) {
        self.deliver_result(result.map_err(|error| convert_error(&error)));
    }

    /// See [`StoreFiles::check_name`].
    pub fn check_name(&self, file: &OpenFile) -> io::Result<()> {
        self.shared.files.check_name(file)
    }

    pub fn fail_transfer(&mut self, transfer: &Transfer, error: io::Error) {
        if transfer.is_durable {
            self.shared.files.handle_failed_sync(transfer.file);
        }
        self.complete_with(Err(error));
    }

    pub fn deliver_result(&mut self, result: DiskResult) {
        self.is_completed = true;
        match (&self.whole, result) {
            (Some(whole), Err(error)) => _ = whole.error.set(error),
            (Some(_), Ok(_)) => {}
            (None, result) => {
                lock_mutex(&self.shared.completions).push((self.id, result));
                let Shared { defers_writeback, is_running_journal, .. } = &*self.shared;
                if !(is_running_journal.load(Ordering::Relaxed)
                    || (self.is_writeback && defers_writeback.load(Ordering::Relaxed)))
                {
                    self.shared.waker.wake_by_ref();
                }
            }
        }
    }

    fn wait_while_stalled(&self, is_sync: bool) {
        if let Some(injector) = &self.shared.files.disk.fault_injector {
            injector.wait_while_stalled(is_sync);
        }
    }

    /// Blocks, and does not wake the task.
    fn execute_operation(&mut self, operation: DiskOperation, creates_file: bool) {
        let synced_file =
            if let DiskOperation::Sync { file } = operation { Some(file) } else { None };
        let result = self.shared.files.execute_operation(self.volume, operation, creates_file);
        self.push_result(synced_file, result);
    }

    /// Syncs `file`, to which this request has written without `RWF_DSYNC`.
    pub fn sync_written_file(mut self, ticket: FlushTicket, id: FileId, file: Arc<OpenFile>) {
        if file.start_shared_sync() {
            return ticket.join_flush(self, id, file);
        }
        let disk = self.shared.files.disk.clone();
        disk.workers.journal.spawn_job(move || {
            self.execute_operation(DiskOperation::Sync { file: id }, false);
            self.shared.waker.wake_by_ref();
        });
    }

    pub fn finish_sync(mut self, id: FileId, result: io::Result<()>) {
        self.push_result(Some(id), result.map(|()| DiskOutput::Done));
        self.shared.waker.wake_by_ref();
    }

    fn push_result(&mut self, synced_file: Option<FileId>, result: io::Result<DiskOutput>) {
        let mut completions = lock_mutex(&self.shared.completions);
        // The store's recovery needs new descriptors. A sync on one of them could succeed, so the
        // files are closed under the lock, which keeps that success behind this failure.
        if let Some(file) = synced_file.filter(|_| result.is_err()) {
            self.shared.files.handle_failed_sync(file);
        }
        self.is_completed = true;
        completions.push((self.id, result.map_err(|error| convert_error(&error))));
    }

    pub fn transfer_in_memory(mut self, transfer: Transfer) {
        let files = &self.shared.files;
        if would_block(&transfer, files.find_open_file(self.volume, transfer.file).as_deref()) {
            return self.transfer_on_worker(transfer);
        }
        let result = files.execute_transfer(self.volume, transfer);
        self.complete_with(result);
    }

    pub fn write_runs_in_memory(mut self, write: &RunsWrite) {
        let files = &self.shared.files;
        let file = files.find_open_file(self.volume, write.file);
        if !can_write_inline(files, write.file, file.as_deref()) {
            return self.write_runs_on_workers(write);
        }
        let result = files.write_runs(self.volume, write);
        self.complete_with(result);
    }

    /// A device executes the runs concurrently. In memory they would only wait for each other.
    fn write_runs_on_workers(mut self, write: &RunsWrite) {
        let disk = self.shared.files.disk.clone();
        if disk.engine != DiskEngine::Inline || self.shared.files.is_direct(write.file) {
            return self.split_runs(write).for_each(|(part, run)| part.transfer_on_worker(run));
        }
        let (write, sequence) = (write.clone(), self.shared.blocked_writes.clone());
        disk.workers.transfers.append_job(&sequence, move || {
            self.wait_while_stalled(false);
            let result = self.shared.files.write_runs(self.volume, &write);
            self.complete_with(result);
        });
    }

    /// Returns a part of this request for each run, with a prepared source.
    pub fn split_runs(self, write: &RunsWrite) -> impl Iterator<Item = (Self, Transfer)> {
        let (id, volume, is_direct) =
            (self.id, self.volume, self.shared.files.is_direct(write.file));
        let whole = Arc::new(SplitRequest { request: self, error: OnceLock::new() });
        write.iter_transfers().map(move |mut transfer| {
            transfer.prepare_source(is_direct);
            let (shared, whole) = (whole.request.shared.clone(), Some(whole.clone()));
            (
                Self {
                    shared,
                    id,
                    volume,
                    is_completed: false,
                    is_writeback: false,
                    flush_ticket: None,
                    whole,
                },
                transfer,
            )
        })
    }

    pub fn transfer_on_worker(mut self, transfer: Transfer) {
        self.flush_ticket = None;
        let disk = self.shared.files.disk.clone();
        let sequence = (disk.engine == DiskEngine::Inline && transfer.is_write())
            .then(|| self.shared.blocked_writes.clone());
        let job = move || {
            self.wait_while_stalled(false);
            let result = self.shared.files.execute_transfer(self.volume, transfer);
            self.complete_with(result);
        };
        match sequence {
            Some(sequence) => disk.workers.transfers.append_job(&sequence, job),
            None => disk.workers.transfers.spawn_job(job),
        }
    }
}

impl Drop for PendingRequest {
    fn drop(&mut self) {
        if !self.is_completed {
            self.complete_with(Err(io::Error::other("the disk engine dropped the request")));
        }
    }
}
