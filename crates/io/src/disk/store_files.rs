//! The files of one store, and the blocking form of every disk operation.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use foldhash::HashMap;
use pipevol_files::DirectoryHandle;
use pipevol_protocol::{Checksum, ShardKey, VolumeId};
use pipevol_store::disk::{DiskOperation, DiskOutput, FileId, FileInfo};
use rustix::fs::{AtFlags, OFlags, linkat};

use super::file::OpenFile;
use super::file_cache::CachedFile;
use super::transfer::{RunsWrite, Transfer};
use super::{Disk, JOURNAL_DIRECTORY_NAME, ignore_not_found};
use crate::lock_mutex;

/// The unit of `st_blocks`.
const STAT_BLOCK_BYTES: u64 = 512;

pub(super) struct StoreFiles {
    pub disk: Arc<Disk>,
    /// Absent for the disk's journal.
    pub key: Option<ShardKey>,
    /// Only the store's own files. Those of a clone will belong to another store.
    cached_files: Mutex<HashMap<FileId, CachedFile>>,
    /// Held while a name is opened or removed, so that a removed file is never cached.
    namespace: Mutex<()>,
}

impl StoreFiles {
    pub fn new(disk: Arc<Disk>, key: Option<ShardKey>) -> Self {
        Self { disk, key, cached_files: Mutex::default(), namespace: Mutex::default() }
    }

    pub fn is_direct(&self, file: FileId) -> bool {
        self.disk.uses_direct_io && file.kind.has_whole_blocks()
    }

    fn is_own_volume(&self, volume: VolumeId) -> bool {
        self.key.is_none_or(|key| key.volume == volume)
    }

    /// Never waits for the disk.
    pub fn find_open_file(&self, volume: VolumeId, file: FileId) -> Option<Arc<OpenFile>> {
        lock_mutex(&self.cached_files).get(&file).filter(|_| self.is_own_volume(volume))?.get_file()
    }

    /// Gives `NotFound` unless the path of `file` still leads to it. A file that another program has deleted
    /// or replaced still accepts reads, writes and syncs, and a clone's link keeps its link count above zero.
    /// The open file keeps its path in the kernel's cache, so success waits for no device.
    pub fn check_name(&self, file: &OpenFile) -> io::Result<()> {
        let inode = self.disk.directory.identify_file(&file.path)?;
        if inode == file.inode { Ok(()) } else { Err(io::ErrorKind::NotFound.into()) }
    }

    pub fn execute_transfer(&self, volume: VolumeId, transfer: Transfer) -> io::Result<DiskOutput> {
        let (id, is_durable) = (transfer.file, transfer.is_durable);
        let file = self.open_file(volume, id, transfer.creates_file)?;
        let result = transfer.execute_blocking(&file).and_then(|output| match is_durable {
            true => self.check_name(&file).map(|()| output),
            false => Ok(output),
        });
        if is_durable && result.is_err() {
            self.handle_failed_sync(id);
        }
        result
    }

    pub fn write_runs(&self, volume: VolumeId, write: &RunsWrite) -> io::Result<DiskOutput> {
        let file = self.open_file(volume, write.file, write.creates_file)?;
        write
            .runs
            .iter_slices()
            .try_for_each(|(offset, slices)| file.write_all(offset, &slices))?;
        Ok(DiskOutput::Done)
    }

    pub fn execute_operation(
        &self,
        volume: VolumeId,
        operation: DiskOperation,
        creates_file: bool,
    ) -> io::Result<DiskOutput> {
        let open_existing = |file| self.open_file(volume, file, false);
        match operation {
            DiskOperation::List => return self.list_files(volume).map(DiskOutput::Files),
            DiskOperation::Sync { file } => {
                // No read or write waits for a journal file, whose own sync is cheaper.
                let proxy = self.disk.sync_proxy.as_ref().filter(|_| self.key.is_some());
                let open = open_existing(file)?;
                match &self.disk.device_flush {
                    Some(flush) => open.sync_and_record_layout(flush.device)?,
                    None => open.sync_through(proxy)?,
                }
                self.check_name(&open)?
            }
            DiskOperation::SyncDirectory => {
                self.disk.directory.sync_directory(self.get_directory(volume))?
            }
            DiskOperation::PunchHole { file, offset, length } => {
                open_existing(file)?.punch_hole(offset, length)?;
            }
            DiskOperation::Allocate { file, offset, length } => {
                let keeps_size = !file.kind.has_whole_blocks();
                self.open_file(volume, file, creates_file)?
                    .allocate_range(offset, length, keeps_size)?
            }
            DiskOperation::WriteDurably { file, offset, buffers } => {
                let mut transfer = Transfer::for_durable_write(file, offset, buffers);
                transfer.prepare_source(self.is_direct(file));
                return self.execute_transfer(volume, transfer);
            }
            DiskOperation::Remove { file } => self.remove_file(volume, file)?,
            DiskOperation::Link { file, source } => {
                let root = &self.disk.directory;
                linkat(
                    root,
                    self.get_path(source, file),
                    root,
                    self.get_path(volume, file),
                    AtFlags::empty(),
                )?;
            }
            DiskOperation::DropCache { file } => open_existing(file)?.drop_cache()?,
            DiskOperation::Read { file, offset, length, .. } => {
                let (path, is_direct) = (self.get_path(volume, file), self.disk.uses_direct_io);
                let file = OpenFile::open(&self.disk.directory, path, false, is_direct)?;
                return file.read_device(offset, length).map(DiskOutput::Data);
            }
            DiskOperation::Write { .. }
            | DiskOperation::WriteRuns { .. }
            | DiskOperation::Journal(_) => {
                unreachable!("the queue routes these")
            }
        }
        Ok(DiskOutput::Done)
    }

    /// Relative to the disk's directory.
    fn get_directory(&self, volume: VolumeId) -> PathBuf {
        match self.key {
            Some(key) => format!("{volume}/{}", key.shard).into(),
            None => JOURNAL_DIRECTORY_NAME.into(),
        }
    }

    fn get_path(&self, volume: VolumeId, file: FileId) -> PathBuf {
        self.get_directory(volume).join(file.to_file_name())
    }

    fn open_file(&self, volume: VolumeId, id: FileId, creates: bool) -> io::Result<Arc<OpenFile>> {
        if let Some(file) = self.find_open_file(volume, id) {
            return Ok(file);
        }
        let _namespace = lock_mutex(&self.namespace);
        if let Some(file) = self.find_open_file(volume, id) {
            return Ok(file);
        }
        let path = self.get_path(volume, id);
        let file =
            Arc::new(OpenFile::open(&self.disk.directory, path, creates, self.is_direct(id))?);
        if self.is_own_volume(volume) {
            let cached = self.disk.file_cache.insert_file(file.clone());
            lock_mutex(&self.cached_files).insert(id, cached);
        }
        Ok(file)
    }

    /// A store then fails, but the journal continues to use its other files.
    pub fn handle_failed_sync(&self, file: FileId) {
        if self.key.is_some() { self.close_files() } else { self.close_file(file) }
    }

    fn close_file(&self, file: FileId) {
        let cached = lock_mutex(&self.cached_files).remove(&file);
        self.disk.file_cache.remove_files(cached);
    }

    fn close_files(&self) {
        let cached_files = std::mem::take(&mut *lock_mutex(&self.cached_files));
        self.disk.file_cache.remove_files(cached_files.into_values());
    }

    fn remove_file(&self, volume: VolumeId, file: FileId) -> io::Result<()> {
        let path = self.get_path(volume, file);
        // Freeing the blocks is slow. It happens when this descriptor closes, outside the lock.
        let _descriptor = self.disk.directory.open_file(&path, OFlags::RDONLY);
        let _namespace = lock_mutex(&self.namespace);
        if self.is_own_volume(volume) {
            self.close_file(file);
        }
        self.disk.directory.remove_file(path)
    }

    fn list_files(&self, volume: VolumeId) -> io::Result<Vec<FileInfo>> {
        let (root, directory) = (&self.disk.directory, self.get_directory(volume));
        // A disk that was wiped or unmounted opens no store.
        root.check_presence()?;
        if self.key.is_some() {
            root.create_directory(volume.to_string())?;
        }
        root.create_directory(&directory)?;
        list_store_directory(root, directory)
    }
}

impl Drop for StoreFiles {
    fn drop(&mut self) {
        self.close_files();
    }
}

pub(super) fn list_store_directory(
    root: &DirectoryHandle,
    path: impl AsRef<Path>,
) -> io::Result<Vec<FileInfo>> {
    let mut files = Vec::new();
    for name in root.list_directory(&path)? {
        let Some(file) = name.to_str().and_then(FileId::from_file_name) else {
            continue;
        };
        let status = ignore_not_found(root.stat_file(path.as_ref().join(name)))?;
        files.extend(status.map(|status| {
            FileInfo {
                file,
                size_bytes: status.st_size as u64,
                allocated_bytes: status.st_blocks as u64 * STAT_BLOCK_BYTES,
                link_count: status.st_nlink as _,
                identity: Checksum::compute(
                    [status.st_dev, status.st_ino].map(u64::to_le_bytes).as_flattened(),
                )
                .0,
            }
        }));
    }
    files.sort_unstable_by_key(|info| info.file);
    Ok(files)
}
