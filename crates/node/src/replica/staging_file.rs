//! The file on tmpfs that backs a disk's staging ring. It is beside the disk's witnesses.

#![allow(unsafe_code)]

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use memmap2::MmapOptions;
use pipevol_io::ignore_not_found;
use pipevol_protocol::DiskId;
use pipevol_store::staging::{CHUNK_BYTES, StagingRing};
use rustix::fs::{FallocateFlags, fallocate};

const FILE_NAME: &str = "staging";

/// Dropping it deletes the file, unless the ring has entries.
pub(super) struct StagingFile {
    pub ring: StagingRing,
    path: PathBuf,
}

impl StagingFile {
    /// The caller must hold the lock of `directory`. An existing file keeps its size.
    pub fn open(directory: &Path, disk: DiskId, size_bytes: u64) -> io::Result<Self> {
        let path = directory.join(FILE_NAME);
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        if file.metadata()?.len() == 0 {
            // A store to an unallocated page of a full tmpfs would raise SIGBUS.
            fallocate(&file, FallocateFlags::empty(), 0, size_bytes)?;
        }
        // SAFETY: the directory is private, and its lock excludes every other process that maps the file.
        let memory = unsafe { MmapOptions::new().populate().map_mut(&file) }?;
        Ok(Self { ring: StagingRing::open(memory, CHUNK_BYTES, disk), path })
    }

    /// The caller must hold the lock of `directory`.
    pub fn has_entries(directory: &Path, disk: DiskId) -> io::Result<bool> {
        let metadata = ignore_not_found(fs::metadata(directory.join(FILE_NAME)))?;
        Ok(metadata.is_some_and(|metadata| metadata.len() > 0)
            && !Self::open(directory, disk, 0)?.ring.is_empty())
    }
}

impl Drop for StagingFile {
    fn drop(&mut self) {
        if self.ring.is_empty() {
            let _ = fs::remove_file(&self.path);
        }
    }
}
