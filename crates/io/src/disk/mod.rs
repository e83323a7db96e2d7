//! Executes the disk requests of stores on a host file system.
//!
//! A [`DiskQueue`] gives each request to the disk's [`DiskEngine`] if it is a read or a write, and
//! to a worker thread otherwise. A store's files are in `<directory>/<volume id>/<shard>/`.

mod faults;
mod file;
mod file_cache;
mod probe;
mod queue;
mod ring;
mod store_files;
mod transfer;
mod workers;

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use pipevol_files::{create_private_directory, sync_directory};
use pipevol_protocol::VolumeId;

pub use self::faults::{DiskFaults, FaultInjector, Stall};
use self::file_cache::FileCache;
pub use self::probe::is_memory_file_system;
pub use self::queue::DiskQueue;
use self::workers::Workers;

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
    /// Whether segments use `O_DIRECT`. By default they do on a device that supports it.
    pub uses_direct_io: Option<bool>,
    pub max_open_files: usize,
    pub allows_fault_injection: bool,
}

pub struct Disk {
    directory: PathBuf,
    /// Every ring holds a reference too. The kernel can finish a ring's writes after the process
    /// has died, and releases the lock only then.
    locked_directory: File,
    engine: DiskEngine,
    uses_direct_io: bool,
    file_cache: FileCache,
    workers: Workers,
    fault_injector: Option<FaultInjector>,
}

impl Disk {
    /// Creates `directory` if it is absent. Blocks until no earlier `Disk` can write to it.
    pub fn open(directory: &Path, options: DiskOptions) -> io::Result<Arc<Self>> {
        create_private_directory(directory)?;
        let locked_directory = File::open(directory)?;
        if let Err(TryLockError::WouldBlock) = locked_directory.try_lock() {
            tracing::info!(?directory, "waiting for the disk requests of the previous process");
        }
        locked_directory.lock()?;
        let engine = probe::select_engine(directory, options.engine)?;
        let uses_direct_io = probe::select_direct_io(directory, options.uses_direct_io)?;
        Ok(Arc::new(Self {
            directory: directory.into(),
            locked_directory,
            engine,
            uses_direct_io,
            file_cache: FileCache::new(options.max_open_files),
            workers: Workers::new(engine == DiskEngine::Inline)?,
            fault_injector: options.allows_fault_injection.then(FaultInjector::new),
        }))
    }

    pub fn get_engine(&self) -> DiskEngine {
        self.engine
    }

    pub fn uses_direct_io(&self) -> bool {
        self.uses_direct_io
    }

    /// Returns `None` unless the disk was opened with `allows_fault_injection`.
    pub fn get_fault_injector(&self) -> Option<&FaultInjector> {
        self.fault_injector.as_ref()
    }

    /// Blocks.
    pub fn list_volumes(&self) -> io::Result<BTreeSet<VolumeId>> {
        let entries = fs::read_dir(&self.directory)?.collect::<io::Result<Vec<_>>>()?;
        Ok(entries.iter().filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect())
    }

    /// Returns the space of all stores, with each hard-linked file counted once. It blocks for one
    /// system call per file.
    pub fn measure_used_bytes(&self) -> io::Result<u64> {
        let mut used_bytes = 0;
        for volume in self.list_volumes()? {
            let stores = ignore_not_found(fs::read_dir(self.get_volume_directory(volume)))?;
            for store in stores.into_iter().flatten() {
                // One unreadable store must not hide the usage of the others.
                let files = store_files::list_store_directory(&store?.path()).unwrap_or_default();
                let shares = files.iter().map(|info| info.allocated_bytes / info.link_count.max(1));
                used_bytes += shares.sum::<u64>();
            }
        }
        Ok(used_bytes)
    }

    /// Deletes every store of `volume`, none of which may have a request in flight. Blocks.
    pub fn delete_volume(&self, volume: VolumeId) -> io::Result<()> {
        ignore_not_found(fs::remove_dir_all(self.get_volume_directory(volume)))?;
        sync_directory(&self.directory)
    }

    fn get_volume_directory(&self, volume: VolumeId) -> PathBuf {
        self.directory.join(volume.to_string())
    }
}

pub fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
