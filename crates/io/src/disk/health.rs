//! Tests whether a disk still stores data and returns it.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;

use pipevol_protocol::BLOCK_SIZE;
use pipevol_store::disk::{DiskError, DiskResult, FileId, FileKind};
use rand::seq::IndexedRandom;
use rustix::fs::{SeekFrom, fstat, seek};
use rustix::io::Errno;

use super::file::OpenFile;
use super::queue::convert_error;
use super::transfer::allocate_aligned;
use super::{Disk, DiskTasks};
use crate::lock_mutex;

const PROBE_FILE_NAME: &str = "health-probe";
/// A disk cannot read if this many different data blocks fail before as many succeed. A few bad sectors
/// therefore never condemn it.
const DECISIVE_SAMPLE_COUNT: usize = 8;
const MAX_SAMPLE_ATTEMPTS: usize = 256;

impl Disk {
    pub(super) fn record_result(&self, result: &DiskResult) {
        if let Err(DiskError::Device | DiskError::Other(_)) = result {
            self.has_recent_error.store(true, Relaxed);
        }
    }

    /// Whether a request has failed since the previous call, other than for an absent file or lack of space.
    pub fn take_recent_error(&self) -> bool {
        self.has_recent_error.swap(false, Relaxed)
    }

    /// Fails if the task of the journal or of the io_uring has ended, as it does after a panic. The stores'
    /// requests then fail until the disk is opened again.
    pub fn check_tasks(&self) -> io::Result<()> {
        if lock_mutex(&self.tasks).as_ref().is_some_and(DiskTasks::has_ended_task) {
            return Err(io::Error::other("its I/O task has ended; restart the node"));
        }
        Ok(())
    }

    /// Reads a sample of the stores' data. Then writes, syncs and reads back a temporary file, subject to the
    /// injected faults. Blocks.
    pub fn probe_device(&self) -> io::Result<()> {
        // This comes first, because a full disk has no space for the file.
        self.read_data_samples()?;
        if let Some(injector) = &self.fault_injector {
            injector.wait_while_stalled(true);
            if rand::random::<f64>() < injector.get_active_faults().faults.error_rate {
                return Err(Errno::IO.into());
            }
        }
        let file = OpenFile::open(&self.directory, PROBE_FILE_NAME, true, self.uses_direct_io)?;
        let mut block = allocate_aligned(BLOCK_SIZE);
        block.extend_from_slice(&rand::random::<[u8; BLOCK_SIZE]>());
        let written = [block.freeze()];
        file.write_all(0, &written)?;
        file.sync_data()?;
        if file.read_device(0, BLOCK_SIZE)? != written[0] {
            return Err(io::Error::other("a test block was read back with other contents"));
        }
        self.directory.remove_file(PROBE_FILE_NAME)
    }

    /// A device can return what was just written, from its own cache, and still fail to read older data.
    fn read_data_samples(&self) -> io::Result<()> {
        let (segments, mut sampled) = (self.list_segments(), BTreeSet::new());
        let (mut success_count, mut failure_count) = (0, 0);
        for _ in 0..MAX_SAMPLE_ATTEMPTS {
            let Some(path) = segments.choose(&mut rand::rng()) else { break };
            let Ok(file) = OpenFile::open(&self.directory, path, false, self.uses_direct_io) else {
                continue;
            };
            let offset = select_data_offset(&file).filter(|offset| sampled.insert((path, *offset)));
            match offset.map(|offset| file.read_device(offset, BLOCK_SIZE)) {
                Some(Ok(_)) => success_count += 1,
                Some(Err(error)) if convert_error(&error) == DiskError::Device => {
                    failure_count += 1
                }
                _ => {}
            }
            if failure_count == DECISIVE_SAMPLE_COUNT {
                return Err(io::Error::other("most reads of volume data fail"));
            } else if success_count == DECISIVE_SAMPLE_COUNT {
                break;
            }
        }
        Ok(())
    }

    /// Omits the directories that cannot be listed, which concern only their own stores.
    fn list_segments(&self) -> Vec<PathBuf> {
        let mut segments = Vec::new();
        for directory in self.list_store_directories().unwrap_or_default() {
            for name in self.directory.list_directory(&directory).unwrap_or_default() {
                let file = name.to_str().and_then(FileId::from_file_name);
                if file.is_some_and(|file| file.kind == FileKind::Segment) {
                    segments.push(directory.join(name));
                }
            }
        }
        segments
    }
}

/// Returns the offset of a random block that is not a hole. A read of a hole would not reach the device.
fn select_data_offset(file: &OpenFile) -> Option<u64> {
    let block_count = fstat(file).ok()?.st_size as u64 / BLOCK_SIZE as u64;
    let start = rand::random_range(0..block_count.max(1)) * BLOCK_SIZE as u64;
    seek(file, SeekFrom::Data(start)).ok().map(|offset| offset - offset % BLOCK_SIZE as u64)
}
