//! Drives one `DiskQueue` from a test's thread.

use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::time::Instant;

use pipevol_files::DirectoryHandle;
use pipevol_io::{Context, Disk, DiskEngine, DiskOptions, DiskQueue, EventLoopPool, Mailbox, Turn};
use pipevol_protocol::{BLOCK_SIZE, ShardIndex, ShardKey, VolumeId};
use pipevol_store::disk::{
    DiskOperation, DiskRequest, DiskRequestId, DiskResult, FileId, FileKind,
};
use tempfile::TempDir;

use crate::{build_pattern, receive_value, spawn_task};

pub const KEY: ShardKey = ShardKey { volume: VolumeId(1), shard: ShardIndex(0) };
pub const DEFAULT_OPTIONS: DiskOptions = DiskOptions {
    engine: None,
    uses_direct_io: None,
    uses_journal: None,
    max_open_files: 4,
    allows_fault_injection: false,
};

/// Returns `IoUring`, or `Threads` with a warning on a host that denies it, as containers often do.
pub fn get_device_engine() -> DiskEngine {
    let Err(error) = io_uring::IoUring::new(1) else { return DiskEngine::IoUring };
    // The test harness would capture `eprintln!`.
    let _ = writeln!(std::io::stderr(), "WARNING: the io_uring engine is NOT TESTED here: {error}");
    DiskEngine::Threads
}

pub fn list_engines() -> [DiskEngine; 3] {
    [DiskEngine::Inline, get_device_engine(), DiskEngine::Threads]
}

pub fn create_memory_directory() -> TempDir {
    tempfile::tempdir_in("/dev/shm").unwrap()
}

pub fn create_device_directory() -> TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

pub fn open_disk(directory: &TempDir, options: DiskOptions) -> std::io::Result<Arc<Disk>> {
    Disk::open(DirectoryHandle::open(directory.path())?, options)
}

pub fn build_segment_id(number: u64) -> FileId {
    FileId { kind: FileKind::Segment, number }
}

pub fn build_write(segment_number: u64) -> DiskOperation {
    let buffers = vec![build_pattern(0, BLOCK_SIZE).into()].into();
    DiskOperation::Write { file: build_segment_id(segment_number), offset: 0, buffers }
}

pub fn build_sync(segment_number: u64) -> DiskOperation {
    DiskOperation::Sync { file: build_segment_id(segment_number) }
}

pub struct DiskDriver {
    pub pool: EventLoopPool,
    pub disk: Arc<Disk>,
    /// `None` ends the task.
    pub mailbox: Mailbox<Option<DiskRequest>>,
    pub completions: Receiver<(DiskRequestId, DiskResult)>,
    /// Disconnects when the queue drops its guard.
    pub activity: Receiver<()>,
    pub directory: TempDir,
}

impl DiskDriver {
    pub fn start(directory: TempDir, options: DiskOptions) -> Self {
        Self::start_with_offloading(directory, options, |_| false)
    }

    /// `is_offloaded` gets the number of a turn, whose requests are already queued.
    pub fn start_with_offloading(
        directory: TempDir,
        options: DiskOptions,
        is_offloaded: fn(u64) -> bool,
    ) -> Self {
        Self::start_with_hook(directory, options, move |queue, context, turn_number| {
            queue.set_offloaded(context, is_offloaded(turn_number));
        })
    }

    /// `prepare_queue` gets the number of a turn, whose requests are already queued.
    pub fn start_with_hook(
        directory: TempDir,
        options: DiskOptions,
        mut prepare_queue: impl FnMut(&mut DiskQueue, &Context, u64) + Send + 'static,
    ) -> Self {
        let disk = open_disk(&directory, options).unwrap();
        let pool = EventLoopPool::new(Some(1));
        let ((sender, completions), (guard, activity)) = (channel(), channel());
        let task_disk = disk.clone();
        let mailbox = spawn_task(&pool, |context| {
            let mut queue = DiskQueue::new(context, task_disk, KEY, guard).unwrap();
            let (context, mut turn_number) = (context.clone(), 0);
            move |requests: Vec<Option<DiskRequest>>| {
                let now = Instant::now();
                queue.handle_timeout(now);
                for request in requests {
                    let Some(request) = request else { return Turn::Exit };
                    queue.submit_request(now, request);
                }
                turn_number += 1;
                prepare_queue(&mut queue, &context, turn_number);
                queue.drain_completions().for_each(|completion| sender.send(completion).unwrap());
                queue.finish_turn();
                match queue.has_completions() {
                    true => Turn::Yield,
                    false => Turn::Wait(queue.poll_timeout(now)),
                }
            }
        });
        let driver = Self { pool, disk, mailbox, completions, activity, directory };
        driver.execute_operation(DiskOperation::List).unwrap();
        driver
    }

    pub fn submit_operation(&self, id: u64, operation: DiskOperation) {
        self.mailbox.send(Some(DiskRequest::new(DiskRequestId(id), KEY.volume, operation)));
    }

    /// Returns the id of the next completion, which must be a success.
    pub fn wait_for_success(&self) -> u64 {
        let (id, result) = receive_value(&self.completions);
        result.map(|_| id.0).unwrap()
    }

    pub fn execute_operation(&self, operation: DiskOperation) -> DiskResult {
        self.submit_operation(0, operation);
        receive_value(&self.completions).1
    }

    pub fn get_path(&self, file: FileId) -> PathBuf {
        self.directory.path().join(format!("{}/{}/{}", KEY.volume, KEY.shard, file.to_file_name()))
    }
}

impl Drop for DiskDriver {
    /// A failed test must not leave a thread blocked in a stall.
    fn drop(&mut self) {
        self.disk.set_faults(Default::default());
    }
}
