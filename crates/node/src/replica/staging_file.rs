//! The file on tmpfs that backs a disk's staging ring. It is beside the disk's witnesses.

#![allow(unsafe_code)]

use std::io;

use memmap2::{MmapMut, MmapOptions};
use pipevol_files::{DirectoryHandle, InodeId};
use pipevol_io::ignore_not_found;
use pipevol_protocol::DiskId;
use pipevol_store::staging::{CHUNK_BYTES, StagingRing};
use rustix::fs::{FallocateFlags, OFlags, fallocate};

pub(super) const STAGING_FILE_NAME: &str = "staging";

/// The caller of each function must hold the lock of `directory`.
pub(super) struct StagingFile {
    pub ring: StagingRing,
    pub inode: InodeId,
    size_bytes: u64,
}

impl StagingFile {
    /// An existing file keeps its size.
    pub fn open(directory: &DirectoryHandle, disk: DiskId, size_bytes: u64) -> io::Result<Self> {
        let (memory, inode) = map_file(directory, size_bytes)?;
        let size_bytes = memory.len() as u64;
        Ok(Self { ring: StagingRing::open(memory, CHUNK_BYTES, disk), inode, size_bytes })
    }

    pub fn has_entries(directory: &DirectoryHandle, disk: DiskId) -> io::Result<bool> {
        let status = ignore_not_found(directory.stat_file(STAGING_FILE_NAME))?;
        Ok(status.is_some_and(|status| status.st_size > 0)
            && !Self::open(directory, disk, 0)?.ring.is_empty())
    }

    /// Moves the ring to a new file. After a failure the ring is suspended.
    pub fn replace_file(&mut self, directory: &DirectoryHandle) -> io::Result<()> {
        self.ring.suspend_staging();
        directory.remove_file(STAGING_FILE_NAME)?;
        let (memory, inode) = map_file(directory, self.size_bytes)?;
        self.ring.replace_memory(memory);
        self.inode = inode;
        Ok(())
    }
}

fn map_file(directory: &DirectoryHandle, size_bytes: u64) -> io::Result<(MmapMut, InodeId)> {
    let file = directory.open_file(STAGING_FILE_NAME, OFlags::RDWR | OFlags::CREATE)?;
    let metadata = file.metadata()?;
    if metadata.len() == 0 {
        // A store to an unallocated page of a full tmpfs would raise SIGBUS.
        fallocate(&file, FallocateFlags::empty(), 0, size_bytes)?;
    }
    // SAFETY: the directory is private, and its lock excludes every other process that maps the file.
    let memory = unsafe { MmapOptions::new().populate().map_mut(&file) }?;
    Ok((memory, metadata.into()))
}
