//! Executes the disk requests of stores on a host file system.
//!
//! A [`DiskQueue`] gives each request to the disk's [`DiskEngine`] if it is a read or a write, and
//! to a worker thread otherwise. A store's files are in `<directory>/<volume id>/<shard>/`, and those
//! of the disk's journal in `<directory>/journal/`. Every operation is relative to the open directory, so none
//! reaches another disk that is mounted at the same path later.

mod device_flush;
mod extents;
mod fair_queue;
mod faults;
mod file;
mod file_cache;
mod health;
mod journal_task;
mod probe;
mod queue;
mod request_timer;
mod ring;
mod store_files;
mod sync_proxy;
mod tasks;
mod transfer;
mod workers;
mod write_task;

use std::collections::BTreeSet;
use std::fs::TryLockError;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use pipevol_files::DirectoryHandle;
use pipevol_protocol::VolumeId;
use pipevol_store::journal::{Journal, JournalTuning};

use self::device_flush::DeviceFlush;
use self::faults::FaultInjector;
pub use self::faults::{DiskFaults, Stall};
use self::file_cache::FileCache;
use self::journal_task::JournalHandle;
pub use self::probe::is_memory_file_system;
pub use self::queue::DiskQueue;
use self::queue::PendingRequest;
pub use self::request_timer::DiskRecorders;
use self::store_files::{StoreFiles, list_store_directory};
use self::sync_proxy::SyncProxy;
use self::tasks::DiskTasks;
use self::workers::Workers;
use crate::event_loop::Context;
use crate::lock_mutex;

const JOURNAL_DIRECTORY_NAME: &str = "journal";

/// How reads and writes reach the kernel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskEngine {
    /// System calls on the event loop. It suits only file systems in memory, which never wait.
    Inline,
    IoUring,
    /// System calls on worker threads.
    Threads,
}

#[derive(Clone, Copy, Debug)]
pub struct DiskOptions {
    /// The default is `Inline` in memory, else `IoUring` if the kernel allows it, else `Threads`.
    pub engine: Option<DiskEngine>,
    /// Whether segments and the journal use `O_DIRECT`. By default they do on a device that supports it.
    pub uses_direct_io: Option<bool>,
    /// Whether stores write to the journal. By default they do.
    pub uses_journal: Option<bool>,
    pub max_open_files: usize,
    pub allows_fault_injection: bool,
}

pub struct Disk {
    pub recorders: DiskRecorders,
    /// The ring holds a reference too. The kernel can finish a ring's writes after the process
    /// has died, and releases the lock only then.
    directory: DirectoryHandle,
    engine: DiskEngine,
    uses_direct_io: bool,
    sync_proxy: Option<SyncProxy>,
    device_flush: Option<Arc<DeviceFlush>>,
    file_cache: FileCache,
    workers: Workers,
    fault_injector: Option<FaultInjector>,
    uses_journal: bool,
    /// Moves to its task when that starts.
    journal: Mutex<Option<Journal<PendingRequest>>>,
    tasks: Mutex<Option<DiskTasks>>,
    has_recent_error: AtomicBool,
}

impl Disk {
    /// Blocks until no earlier `Disk` can write to `directory`.
    pub fn open(directory: DirectoryHandle, options: DiskOptions) -> io::Result<Arc<Self>> {
        if let Err(TryLockError::WouldBlock) = directory.as_file().try_lock() {
            tracing::info!(directory = ?directory.get_path(), "waiting for the disk requests of the previous process");
        }
        directory.as_file().lock()?;
        let engine = probe::select_engine(&directory, options.engine)?;
        let uses_direct_io = probe::select_direct_io(&directory, options.uses_direct_io)?;
        let disk = Arc::new(Self {
            uses_journal: options.uses_journal.unwrap_or(true),
            journal: Mutex::default(),
            tasks: Mutex::default(),
            has_recent_error: AtomicBool::default(),
            recorders: DiskRecorders::default(),
            sync_proxy: SyncProxy::create_if_required(&directory)?,
            device_flush: (engine == DiskEngine::IoUring && uses_direct_io)
                .then(|| DeviceFlush::create_if_useful(&directory))
                .flatten(),
            directory,
            engine,
            uses_direct_io,
            file_cache: FileCache::new(options.max_open_files),
            workers: Workers::new()?,
            fault_injector: options.allows_fault_injection.then(FaultInjector::new),
        });
        *lock_mutex(&disk.journal) = Some(disk.recover_journal()?);
        Ok(disk)
    }

    fn recover_journal(self: &Arc<Self>) -> io::Result<Journal<PendingRequest>> {
        let (mut files, volumes) =
            (StoreFiles::new(self.clone(), None), Vec::from_iter(self.list_volumes()?));
        let (tuning, now) = (JournalTuning::default(), Instant::now());
        let mut journal = Journal::recover(tuning, now, rand::random(), &volumes, &mut files)
            .map_err(|error| io::Error::other(format!("cannot read the journal: {error}")))?;
        if self.uses_journal {
            journal.prepare_markers(rand::random(), &mut files);
        }
        Ok(journal)
    }

    fn find_or_start_tasks(self: &Arc<Self>, context: &Context) -> io::Result<DiskTasks> {
        let mut started = lock_mutex(&self.tasks);
        if let Some(tasks) = &*started {
            return Ok(tasks.clone());
        }
        Ok(started.insert(DiskTasks::start(context, self)?).clone())
    }

    /// Ends the disk's own tasks, so that dropping it closes every file. Its queues must have ended, and
    /// it gets no new one.
    pub async fn stop_tasks(&self) {
        let Some(tasks) = lock_mutex(&self.tasks).clone() else { return };
        tasks.stop_loops().await;
    }

    pub fn set_max_open_files(&self, file_count: usize) {
        self.file_cache.set_max_file_count(file_count);
    }

    fn find_journal(&self) -> Option<JournalHandle> {
        lock_mutex(&self.tasks).as_ref()?.journal.clone()
    }

    pub fn uses_journal(&self) -> bool {
        self.uses_journal
    }

    pub fn get_engine(&self) -> DiskEngine {
        self.engine
    }

    pub fn uses_direct_io(&self) -> bool {
        self.uses_direct_io
    }

    /// Replaces the injected faults, and returns whether they changed, which needs `allows_fault_injection`.
    /// The requests that a queue holds follow the change in its task's next turn.
    pub fn set_faults(&self, faults: DiskFaults) -> bool {
        let is_changed =
            self.fault_injector.as_ref().is_some_and(|injector| injector.set_faults(faults));
        self.find_journal().inspect(JournalHandle::wake_task);
        is_changed
    }

    /// Blocks.
    pub fn list_volumes(&self) -> io::Result<BTreeSet<VolumeId>> {
        let names = self.directory.list_directory(".")?;
        Ok(names.iter().filter_map(|name| name.to_str()?.parse().ok()).collect())
    }

    /// Gives `NotFound` if the disk is no longer at the path where it was opened. Blocks.
    pub fn check_presence(&self) -> io::Result<()> {
        self.directory.check_presence()
    }

    /// The paths are relative to the disk's directory. Blocks.
    fn list_store_directories(&self) -> io::Result<Vec<PathBuf>> {
        let mut directories = Vec::new();
        for volume in self.list_volumes()?.iter().map(VolumeId::to_string) {
            let shards = ignore_not_found(self.directory.list_directory(&volume))?;
            directories.extend(shards.iter().flatten().map(|shard| Path::new(&volume).join(shard)));
        }
        Ok(directories)
    }

    /// Returns the space of the journal and all stores, with each hard-linked file counted once. It blocks for one
    /// system call per file.
    pub fn measure_used_bytes(&self) -> io::Result<u64> {
        let mut directories = self.list_store_directories()?;
        directories.push(JOURNAL_DIRECTORY_NAME.into());
        // One unreadable store must not hide the usage of the others.
        let files = directories
            .iter()
            .flat_map(|path| list_store_directory(&self.directory, path).unwrap_or_default());
        Ok(files.map(|info| info.allocated_bytes / info.link_count.max(1)).sum())
    }

    /// Deletes every store of `volume`, none of which may have a request in flight. Blocks.
    pub fn delete_volume(&self, volume: VolumeId) -> io::Result<()> {
        self.directory.remove_tree(volume.to_string())?;
        self.directory.sync_directory(".")?;
        self.find_journal().inspect(|journal| journal.remove_volume(volume));
        Ok(())
    }
}

pub fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
