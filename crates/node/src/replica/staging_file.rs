//! The file on tmpfs that backs a disk's staging ring. It is beside the disk's witnesses.
//!
//! It grows and shrinks at its end, by chunks that are mapped separately. That work yields its core after each
//! step, because a thread that wakes there would otherwise wait for the next tick. See `journal/large-volumes.md`.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::thread::yield_now;

use memmap2::{MmapMut, MmapOptions};
use pipevol_files::{DirectoryHandle, InodeId};
use pipevol_io::ignore_not_found;
use pipevol_protocol::DiskId;
use pipevol_store::staging::{CHUNK_BYTES, StagingRing};
use rustix::fs::{FallocateFlags, OFlags, fallocate, fstatvfs};

pub(super) const STAGING_FILE_NAME: &str = "staging";

/// With less, a disk counts as having no ring. Only a witness makes a ring give up these bytes.
pub(super) const MIN_STAGING_BYTES: u64 = 8 << 20;
/// Bounds the time of one call of [`StagingFile::resize_file`].
const MAX_RESIZE_CHUNKS: usize = 8;
/// One step of growth, which takes about 100 µs.
static ZEROS: [u8; 256 << 10] = [0; _];

/// The caller of each function must hold the lock of `directory`.
pub(super) struct StagingFile {
    pub ring: StagingRing,
    pub inode: InodeId,
    file: File,
}

impl StagingFile {
    /// An existing file keeps its whole chunks. A new one is empty.
    pub fn open(directory: &DirectoryHandle, disk: DiskId) -> io::Result<Self> {
        let file = directory.open_file(STAGING_FILE_NAME, OFlags::RDWR | OFlags::CREATE)?;
        let metadata = file.metadata()?;
        let chunk_count = metadata.len() as usize / CHUNK_BYTES;
        // The rest of a chunk would return with the next growth, and must be zero then.
        file.set_len(to_bytes(chunk_count))?;
        let ring = StagingRing::open(map_chunks(&file, chunk_count)?, CHUNK_BYTES, disk);
        Ok(Self { ring, inode: metadata.into(), file })
    }

    pub fn has_entries(directory: &DirectoryHandle, disk: DiskId) -> io::Result<bool> {
        let status = ignore_not_found(directory.stat_file(STAGING_FILE_NAME))?;
        Ok(status.is_some_and(|status| status.st_size > 0)
            && !Self::open(directory, disk)?.ring.is_empty())
    }

    /// Moves the ring's entries to a new file. After a failure the ring is suspended.
    pub fn replace_file(&mut self, directory: &DirectoryHandle) -> io::Result<()> {
        self.ring.suspend_staging();
        while self.release_chunk()? {}
        directory.remove_file(STAGING_FILE_NAME)?;
        let file = directory.open_file(STAGING_FILE_NAME, OFlags::RDWR | OFlags::CREATE)?;
        let inode = file.metadata()?.into();
        self.ring.replace_memory(map_chunks(&file, self.ring.count_chunks())?);
        (self.inode, self.file) = (inode, file);
        Ok(())
    }

    /// Moves the size toward `target_bytes`, but leaves as much of the tmpfs free as the ring takes. Returns whether
    /// another call would continue.
    pub fn resize_file(&mut self, target_bytes: u64) -> io::Result<bool> {
        let (statistics, size_bytes) = (fstatvfs(&self.file)?, get_size_bytes(&self.ring));
        let limit_bytes = match statistics.f_blocks {
            // The tmpfs has no size limit.
            0 => u64::MAX,
            _ => (size_bytes + statistics.f_bavail * statistics.f_frsize) / 2,
        };
        let limit_bytes = limit_bytes.max(size_bytes.min(MIN_STAGING_BYTES));
        let target_count = target_bytes.min(limit_bytes) as usize / CHUNK_BYTES;
        for _ in 0..MAX_RESIZE_CHUNKS {
            let chunk_count = self.ring.count_chunks();
            if chunk_count < target_count {
                self.ring.push_chunk(self.create_chunk(chunk_count)?);
            } else if chunk_count == target_count || !self.release_chunk()? {
                return Ok(false);
            }
            yield_now();
        }
        Ok(true)
    }

    /// The first use of a page can be slow. In `mmap` it would hold a lock for which the event loops' allocations wait.
    fn create_chunk(&self, index: usize) -> io::Result<MmapMut> {
        for offset in (to_bytes(index)..to_bytes(index + 1)).step_by(ZEROS.len()) {
            if let Err(error) = self.file.write_all_at(&ZEROS, offset) {
                self.file.set_len(to_bytes(index))?;
                return Err(error);
            }
            yield_now();
        }
        map_chunk(&self.file, index)
    }

    /// Returns the last chunk to the tmpfs, unless it is in use.
    pub fn release_chunk(&mut self) -> io::Result<bool> {
        let is_released = self.ring.pop_chunk();
        if is_released {
            self.file.set_len(get_size_bytes(&self.ring))?;
        }
        Ok(is_released)
    }
}

pub(super) fn get_size_bytes(ring: &StagingRing) -> u64 {
    to_bytes(ring.count_chunks())
}

fn to_bytes(chunk_count: usize) -> u64 {
    (chunk_count * CHUNK_BYTES) as u64
}

fn map_chunks(file: &File, chunk_count: usize) -> io::Result<Vec<MmapMut>> {
    (0..chunk_count)
        .map(|index| allocate_chunk(file, index).and_then(|()| map_chunk(file, index)))
        .collect()
}

/// Extends `file` if it lacks the chunk. A store to an unallocated page of a full tmpfs would raise SIGBUS.
fn allocate_chunk(file: &File, index: usize) -> io::Result<()> {
    Ok(fallocate(file, FallocateFlags::empty(), to_bytes(index), to_bytes(1))?)
}

fn map_chunk(file: &File, index: usize) -> io::Result<MmapMut> {
    // SAFETY: the directory is private, and its lock excludes every other process that maps the file.
    unsafe { MmapOptions::new().offset(to_bytes(index)).len(CHUNK_BYTES).populate().map_mut(file) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_follows_the_size_of_the_ring_and_a_later_process_keeps_its_whole_chunks() {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let handle = DirectoryHandle::open(directory.path()).unwrap();
        let mut staging = StagingFile::open(&handle, DiskId(5)).unwrap();
        for target_bytes in [12 << 20, 4 << 20] {
            assert!(!staging.resize_file(target_bytes).unwrap());
            let status = handle.stat_file(STAGING_FILE_NAME).unwrap();
            let sizes = [status.st_size as u64, status.st_blocks as u64 * 512];
            assert_eq!((sizes, get_size_bytes(&staging.ring)), ([target_bytes; 2], target_bytes));
        }
        staging.file.set_len(5 << 20).unwrap();
        drop(staging);
        let staging = StagingFile::open(&handle, DiskId(5)).unwrap();
        assert_eq!(staging.ring.count_chunks(), 2);
        assert_eq!(staging.file.metadata().unwrap().len(), 4 << 20);
    }
}
