//! The blocking system calls on one open file.

#![allow(unsafe_code)]

use std::fs::File;
use std::io::{self, IoSlice};
use std::num::NonZeroU64;
use std::ops::{Deref, Range};
use std::os::fd::{AsFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use bytes::{Bytes, BytesMut};
use pipevol_files::{DirectoryHandle, InodeId};
use pipevol_protocol::BLOCK_SIZE;
use rustix::fs::{Advice, FallocateFlags, OFlags, fadvise, fallocate};
use rustix::io::{Errno, pread, pwritev, retry_on_intr};
use smallvec::SmallVec;

use super::extents::{Extent, find_direct_device, list_extents};
use super::sync_proxy::SyncProxy;
use super::transfer::allocate_aligned;
use crate::{MAX_IO_SLICES, lock_mutex};

/// A direct file grows to the next power of two, and above this size by this step.
const MAX_GROWTH_BYTES: u64 = 4 << 20;
/// tmpfs allocates page by page, under a lock for which writes wait.
const MAX_LOCKED_BYTES: u64 = 256 << 10;
/// The kernel evicts a folio of the page cache only if the advised range covers all of it.
const MAX_FOLIO_BYTES: u64 = 2 << 20;

/// What a sync must commit, apart from the data.
#[derive(PartialEq, Eq)]
struct Layout {
    extents: Vec<Extent>,
    /// A hole that was punched and filled again can get the same extent.
    finished_space_change_count: u64,
}

pub(super) struct OpenFile {
    file: File,
    pub inode: InodeId,
    /// Relative to the directory in which it was opened.
    pub path: PathBuf,
    is_direct: bool,
    /// A lower bound of the length of a direct file.
    known_length: AtomicU64,
    /// The running allocations, hole punches and writes that extend a direct file.
    space_change_count: AtomicUsize,
    finished_space_change_count: AtomicU64,
    /// From before a sync that succeeded. See [`super::device_flush`].
    synced_layout: Mutex<Option<Layout>>,
    /// A write has completed since the last sync started.
    is_dirty: AtomicBool,
    /// Locked during a sync. The kernel reports a writeback error to only one of the syncs on a
    /// descriptor, so a concurrent or later one would succeed without its data.
    sync_lock: Mutex<()>,
    has_sync_failed: AtomicBool,
    /// Set by each use, and cleared by the file cache.
    pub is_referenced: AtomicBool,
}

impl OpenFile {
    pub fn open(
        directory: &DirectoryHandle,
        name: impl AsRef<Path>,
        creates: bool,
        is_direct: bool,
    ) -> io::Result<Self> {
        let mut flags = OFlags::RDWR | OFlags::NOATIME;
        flags.set(OFlags::CREATE, creates);
        flags.set(OFlags::DIRECT, is_direct);
        let file = directory.open_file(&name, flags)?;
        let metadata = file.metadata()?;
        Ok(Self {
            known_length: AtomicU64::new(if is_direct { metadata.len() } else { 0 }),
            inode: metadata.into(),
            path: name.as_ref().to_owned(),
            file,
            is_direct,
            space_change_count: 0.into(),
            finished_space_change_count: 0.into(),
            synced_layout: Mutex::default(),
            is_dirty: false.into(),
            sync_lock: Mutex::default(),
            has_sync_failed: false.into(),
            is_referenced: true.into(),
        })
    }

    pub fn is_dirty(&self) -> bool {
        self.is_dirty.load(Ordering::SeqCst)
    }

    pub fn mark_dirty(&self) {
        self.is_dirty.store(true, Ordering::SeqCst);
    }

    /// ext4 runs a direct write past the end of a file under an exclusive lock until the device has
    /// finished. Writes into preallocated space run concurrently.
    pub fn needs_preallocation(&self, end: u64) -> bool {
        self.is_direct && end > self.known_length.load(Ordering::Relaxed)
    }

    fn preallocate_range(&self, offset: u64, end: u64) {
        let length = end.next_power_of_two().min(end.next_multiple_of(MAX_GROWTH_BYTES));
        // After a failure the write itself extends the file, or reports the error.
        let _ = self.allocate_range(offset, length - offset, false);
    }

    /// Fills the capacity of the empty `buffer`, up to the end of the file.
    pub fn read_into(&self, offset: u64, buffer: &mut BytesMut) -> io::Result<()> {
        while buffer.len() < buffer.capacity() {
            let position = offset + buffer.len() as u64;
            let byte_count = retry_on_intr(|| {
                let result = pread(&self.file, buffer.spare_capacity_mut(), position);
                result.map(|(initialized, _)| initialized.len())
            })?;
            // SAFETY: `pread` initialized the first `byte_count` bytes of the spare capacity.
            unsafe { buffer.set_len(buffer.len() + byte_count) };
            // A direct read cannot continue from the unaligned end of a truncated file.
            if byte_count == 0 || (self.is_direct && byte_count % BLOCK_SIZE != 0) {
                break;
            }
        }
        Ok(())
    }

    pub fn write_all(&self, offset: u64, buffers: &[impl Deref<Target = [u8]>]) -> io::Result<()> {
        let end = offset + buffers.iter().map(|buffer| buffer.len() as u64).sum::<u64>();
        if !self.needs_preallocation(end) {
            return self.write_range(offset..end, buffers);
        }
        // If the preallocation fails, the write changes the file's length after its extents.
        self.track_space_change(|| {
            self.preallocate_range(offset, end);
            self.write_range(offset..end, buffers)
        })
    }

    fn write_range(
        &self,
        Range { start: mut offset, end }: Range<u64>,
        buffers: &[impl Deref<Target = [u8]>],
    ) -> io::Result<()> {
        let mut slices = SmallVec::<[IoSlice<'_>; 8]>::new();
        slices.extend(buffers.iter().map(|buffer| IoSlice::new(buffer)));
        let mut unwritten = &mut slices[..];
        while offset < end {
            let batch = &unwritten[..unwritten.len().min(MAX_IO_SLICES)];
            let byte_count = retry_on_intr(|| pwritev(&self.file, batch, offset))?;
            if byte_count == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            self.mark_dirty();
            IoSlice::advance_slices(&mut unwritten, byte_count);
            offset += byte_count as u64;
        }
        Ok(())
    }

    pub fn sync_data(&self) -> io::Result<()> {
        self.sync_through(None)
    }

    pub fn sync_through(&self, proxy: Option<&SyncProxy>) -> io::Result<()> {
        let _lock = lock_mutex(&self.sync_lock);
        self.record_sync_result(Ok(()))?;
        self.is_dirty.store(false, Ordering::SeqCst);
        self.record_sync_result(match proxy {
            Some(proxy) => proxy.sync_file(&self.file),
            None => self.file.sync_data(),
        })
    }

    /// Returns `result`, or an error if an earlier sync has failed.
    pub fn record_sync_result(&self, result: io::Result<()>) -> io::Result<()> {
        if self.has_sync_failed.fetch_or(result.is_err(), Ordering::SeqCst) {
            return Err(io::Error::other("an earlier sync of the file failed"));
        }
        result
    }

    /// As [`Self::sync_data`], and lets later syncs share a flush of `device` if the file is directly on it.
    pub fn sync_and_record_layout(&self, device: (u32, u32)) -> io::Result<()> {
        let is_on_device = self.is_direct && find_direct_device(&self.file) == Some(device);
        let layout = is_on_device.then(|| self.read_layout()).flatten();
        self.sync_data()?;
        *lock_mutex(&self.synced_layout) = layout;
        Ok(())
    }

    /// Returns whether a flush of the device makes the completed writes durable. The caller must then perform
    /// one, and pass its result to [`Self::record_sync_result`]. Otherwise it must sync the file.
    pub fn start_shared_sync(&self) -> bool {
        let synced_layout = lock_mutex(&self.synced_layout);
        let is_unchanged = synced_layout.is_some() && *synced_layout == self.read_layout();
        self.is_dirty.fetch_and(!is_unchanged, Ordering::SeqCst);
        is_unchanged
    }

    /// Returns `None` if a change of space has overlapped the call.
    fn read_layout(&self) -> Option<Layout> {
        let get_stable_count = || {
            (!self.is_changing_space())
                .then(|| self.finished_space_change_count.load(Ordering::SeqCst))
        };
        let finished_space_change_count = get_stable_count()?;
        let extents = list_extents(&self.file)?;
        (get_stable_count()? == finished_space_change_count)
            .then_some(Layout { extents, finished_space_change_count })
    }

    /// Whether a write would probably wait for the inode's lock.
    pub fn is_changing_space(&self) -> bool {
        self.space_change_count.load(Ordering::SeqCst) > 0
    }

    fn change_space(&self, flags: FallocateFlags, offset: u64, length: u64) -> Result<(), Errno> {
        let (end, step) =
            (offset + length, if self.is_direct { length.max(1) } else { MAX_LOCKED_BYTES });
        self.track_space_change(|| {
            (offset..end).step_by(step as usize).try_for_each(|start| {
                // An event loop that was woken on this core would wait for the next tick.
                if start > offset {
                    std::thread::yield_now();
                }
                retry_on_intr(|| fallocate(&self.file, flags, start, step.min(end - start)))
            })
        })
    }

    fn track_space_change<T>(&self, change: impl FnOnce() -> T) -> T {
        self.space_change_count.fetch_add(1, Ordering::SeqCst);
        let result = change();
        self.finished_space_change_count.fetch_add(1, Ordering::SeqCst);
        self.space_change_count.fetch_sub(1, Ordering::SeqCst);
        result
    }

    pub fn allocate_range(&self, offset: u64, length: u64, keeps_size: bool) -> io::Result<()> {
        let flags = if keeps_size { FallocateFlags::KEEP_SIZE } else { FallocateFlags::empty() };
        match self.change_space(flags, offset, length) {
            Err(Errno::OPNOTSUPP) => return Ok(()),
            result => result?,
        }
        self.known_length
            .fetch_max(if keeps_size { 0 } else { offset + length }, Ordering::Relaxed);
        Ok(())
    }

    pub fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(self.change_space(flags, offset, length)?)
    }

    pub fn drop_cache(&self) -> io::Result<()> {
        Ok(fadvise(&self.file, 0, None, Advice::DontNeed)?)
    }

    /// Reads whole blocks from the device. A direct read leaves the page cache as it is, which may hold the only
    /// intact copy.
    pub fn read_device(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        if !self.is_direct {
            let start = offset - offset % MAX_FOLIO_BYTES;
            let end = (offset + length as u64).next_multiple_of(MAX_FOLIO_BYTES);
            fadvise(&self.file, start, NonZeroU64::new(end - start), Advice::DontNeed)?;
        }
        let mut buffer = allocate_aligned(length);
        self.read_into(offset, &mut buffer)?;
        Ok(buffer.freeze())
    }
}

impl AsFd for OpenFile {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Only ext4 shares flushes, but these rules hold on every file system that lists extents.
    #[test]
    fn only_overwrites_of_synced_extents_may_share_a_flush() {
        let executable = std::env::current_exe().unwrap();
        let directory = tempfile::tempdir_in(executable.parent().unwrap()).unwrap();
        let handle = DirectoryHandle::open(directory.path()).unwrap();
        let file = OpenFile::open(&handle, "segment", true, true).unwrap();
        let device = find_direct_device(&file.file);
        let is_supported = device.is_some() && list_extents(&file.file).is_some();
        let write_block = |index: u64| {
            let mut block = allocate_aligned(BLOCK_SIZE);
            block.resize(BLOCK_SIZE, 1);
            file.write_all(index * BLOCK_SIZE as u64, &[block.freeze()]).unwrap();
        };
        let block_bytes = BLOCK_SIZE as u64;
        let changes: [&dyn Fn(); 4] = [
            &|| write_block(0),
            &|| file.allocate_range(0, 1 << 20, false).unwrap(),
            &|| write_block(100),
            &|| {
                file.punch_hole(0, block_bytes).unwrap();
                write_block(0)
            },
        ];
        for (index, change_layout) in changes.into_iter().enumerate() {
            change_layout();
            assert!(!file.start_shared_sync() && file.is_dirty() == (index != 1), "change {index}");
            file.sync_and_record_layout(device.unwrap_or_default()).unwrap();
            write_block(0);
            assert_eq!(file.start_shared_sync(), is_supported, "after change {index}");
            file.sync_and_record_layout(device.unwrap_or_default()).unwrap();
        }
        file.sync_and_record_layout((0, 0)).unwrap();
        assert!(!file.start_shared_sync());
    }

    #[test]
    fn failed_sync_is_never_retried() {
        let directory = tempfile::tempdir().unwrap();
        let handle = DirectoryHandle::open(directory.path()).unwrap();
        // `fdatasync` fails on a FIFO.
        rustix::fs::mkfifoat(&handle, "fifo", rustix::fs::Mode::RWXU).unwrap();
        let file = OpenFile::open(&handle, "fifo", false, false).unwrap();
        assert_eq!(file.sync_data().unwrap_err().kind(), io::ErrorKind::InvalidInput);
        assert_eq!(file.sync_data().unwrap_err().to_string(), "an earlier sync of the file failed");
    }
}
