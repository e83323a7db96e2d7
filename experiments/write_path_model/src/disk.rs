//! A staging ring, writes into free slots, and group commit. Positions count the blocks staged so far.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use io_uring::{IoUring, opcode, squeue, types};
use memmap2::MmapMut;
use twox_hash::XxHash3_64;

use crate::transport::RECORD_BYTES;
use crate::{BLOCK_BYTES, Mode, Options};

const RING_BLOCKS: u64 = 8192;
const RING_BYTES: usize = RING_BLOCKS as usize * BLOCK_BYTES;
const MAX_RUN_BLOCKS: u64 = 64;
/// A commit with more blocks is not written inline.
const MAX_INLINE_BLOCKS: u64 = 1024;
const MAX_DATA_WRITES_IN_FLIGHT: usize = 160;
const COMMIT_TAG: u64 = 1 << 62;
const SYNC_TAG: u64 = u64::MAX;

/// Fills the free slots in address order, and starts again at the end.
struct Allocator {
    slots: Vec<u32>,
    is_used: Vec<bool>,
    cursor: usize,
}

impl Allocator {
    /// Starts as if every block had been overwritten four times at random.
    fn new_aged(block_count: usize, slot_count: usize) -> Self {
        let is_used = (0..slot_count).map(|slot| slot < block_count).collect();
        let mut allocator = Self { slots: (0..block_count as u32).collect(), is_used, cursor: 0 };
        for index in 0..4 * block_count {
            allocator
                .allocate_slot(XxHash3_64::oneshot(&index.to_le_bytes()) as usize % block_count);
        }
        allocator
    }

    fn allocate_slot(&mut self, block: usize) -> u64 {
        while self.is_used[self.cursor] {
            self.cursor = (self.cursor + 1) % self.is_used.len();
        }
        self.is_used[self.cursor] = true;
        self.is_used[std::mem::replace(&mut self.slots[block], self.cursor as u32) as usize] =
            false;
        self.cursor as u64
    }
}

struct Run {
    position: u64,
    slot: u64,
    block_count: u64,
    is_written: bool,
}

struct Commit {
    position: u64,
    is_inline: bool,
    is_written: bool,
}

pub struct Disk<'a> {
    options: &'a Options,
    allocator: Allocator,
    staging_ring: MmapMut,
    data_file: File,
    journal_file: File,
    /// Absent on tmpfs.
    uring: Option<IoUring>,
    pub completion_event: File,
    runs: VecDeque<Run>,
    submitted_run_count: usize,
    commits: VecDeque<Commit>,
    pending_sync_count: usize,
    opened_at: Instant,
    stall_duration: Duration,
    pub staged_count: u64,
    pub written_count: u64,
    requested_count: u64,
    journaled_count: u64,
    syncing_count: u64,
    pub durable_count: u64,
}

/// Writes the file up to `length`, so that no later write allocates.
fn open_written_file(path: &Path, length: usize, flags: i32) -> io::Result<File> {
    let file =
        File::options().read(true).write(true).custom_flags(libc::O_CREAT | flags).open(path)?;
    let mut buffer = MmapMut::map_anon(4 << 20)?;
    buffer.fill(1);
    for offset in (file.metadata()?.len()..length as u64).step_by(buffer.len()) {
        file.write_all_at(&buffer, offset)?;
    }
    file.sync_all()?;
    Ok(file)
}

fn get_ring_offset(position: u64) -> usize {
    (position % RING_BLOCKS) as usize * BLOCK_BYTES
}

impl<'a> Disk<'a> {
    pub fn open(options: &'a Options, index: u16) -> io::Result<Self> {
        let disk_directory = options.disk_directory.as_ref().filter(|_| index == 0);
        let directory = disk_directory.unwrap_or(&options.memory_directory);
        let flags = if disk_directory.is_some() { libc::O_DIRECT } else { 0 };
        let block_count = options.volume_count * (options.volume_mib << 20) / BLOCK_BYTES;
        let slot_count = (block_count as f64 * options.space_ratio) as usize;
        let ring_file = open_written_file(
            &options.memory_directory.join(format!("{index}.ring")),
            RING_BYTES,
            0,
        )?;
        // SAFETY: no other process uses the file, and nothing else owns the new descriptor.
        let (mut staging_ring, completion_event) = unsafe {
            (MmapMut::map_mut(&ring_file)?, File::from_raw_fd(libc::eventfd(0, libc::EFD_NONBLOCK)))
        };
        let mut uring = None;
        if disk_directory.is_some() {
            let uring = uring.insert(
                IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(1024)?,
            );
            uring.submitter().register_eventfd(completion_event.as_raw_fd())?;
            let buffer =
                libc::iovec { iov_base: staging_ring.as_mut_ptr().cast(), iov_len: RING_BYTES };
            // SAFETY: the mapping lives until the process exits.
            unsafe { uring.submitter().register_buffers(&[buffer])? };
        }
        Ok(Self {
            options,
            allocator: Allocator::new_aged(block_count, slot_count),
            staging_ring,
            data_file: open_written_file(
                &directory.join(format!("{index}.data")),
                slot_count * BLOCK_BYTES,
                flags,
            )?,
            journal_file: open_written_file(
                &directory.join(format!("{index}.journal")),
                RING_BYTES,
                flags,
            )?,
            uring,
            completion_event,
            runs: VecDeque::new(),
            submitted_run_count: 0,
            commits: VecDeque::new(),
            pending_sync_count: 0,
            opened_at: Instant::now(),
            stall_duration: Duration::from_millis(if index == 0 {
                options.flush_stall_ms
            } else {
                0
            }),
            staged_count: 0,
            written_count: 0,
            requested_count: 0,
            journaled_count: 0,
            syncing_count: 0,
            durable_count: 0,
        })
    }

    /// Blocks while the ring is full.
    pub fn stage_block(&mut self, address: usize, block: &[u8]) -> io::Result<()> {
        self.wait_until_written((self.staged_count + 1).saturating_sub(RING_BLOCKS))?;
        let (position, slot) = (self.staged_count, self.allocator.allocate_slot(address));
        let offset = get_ring_offset(position);
        self.staging_ring[offset..][..BLOCK_BYTES].copy_from_slice(block);
        self.staged_count += 1;
        match self.runs.range_mut(self.submitted_run_count..).next_back() {
            Some(run)
                if run.slot + run.block_count == slot
                    && offset > 0
                    && run.block_count < MAX_RUN_BLOCKS =>
            {
                run.block_count += 1
            }
            _ => self.runs.push_back(Run { position, slot, block_count: 1, is_written: false }),
        }
        Ok(())
    }

    pub fn request_commit(&mut self, position: u64) {
        self.requested_count = self.requested_count.max(position);
    }

    /// Blocks. It only serves the read-back after a benchmark.
    pub fn read_blocks(&mut self, first_address: usize, block_count: usize) -> io::Result<MmapMut> {
        self.wait_until_written(self.staged_count)?;
        let mut data = MmapMut::map_anon(block_count * BLOCK_BYTES)?;
        for (block, slot) in
            data.chunks_mut(BLOCK_BYTES).zip(&self.allocator.slots[first_address..])
        {
            self.data_file.read_exact_at(block, u64::from(*slot) * BLOCK_BYTES as u64)?;
        }
        Ok(data)
    }

    /// The end of the injected stall, if a commit may be waiting for it.
    pub fn get_stall_deadline(&self) -> Option<Instant> {
        let end = self.get_stall_end();
        let is_waiting = self.pending_sync_count == 0
            && self.commits.front().is_some_and(|commit| self.is_ready(commit));
        is_waiting.then_some(end)
    }

    pub fn run_turn(&mut self) -> io::Result<()> {
        if self.uring.is_some() {
            _ = self.completion_event.read(&mut [0; 8]);
        }
        self.start_commit();
        self.start_data_writes()?;
        self.reap_completions(0)?;
        while self.start_sync() | self.start_data_writes()? {
            self.reap_completions(0)?;
        }
        Ok(())
    }

    fn get_stall_end(&self) -> Instant {
        self.opened_at
            + Duration::from_secs(self.opened_at.elapsed().as_secs())
            + self.stall_duration
    }

    fn is_ready(&self, commit: &Commit) -> bool {
        commit.is_written && (commit.is_inline || commit.position <= self.written_count)
    }

    fn wait_until_written(&mut self, position: u64) -> io::Result<()> {
        while self.written_count < position {
            self.start_data_writes()?;
            self.reap_completions(1)?;
        }
        Ok(())
    }

    /// Writes as many bytes as the commit's records and inline blocks would take. Their contents are arbitrary.
    fn start_commit(&mut self) {
        let (position, block_count) =
            (self.requested_count, self.requested_count - self.journaled_count);
        if block_count == 0 {
            return;
        }
        let is_inline = self.options.mode == Mode::Inline && block_count <= MAX_INLINE_BLOCKS;
        let entry_bytes = RECORD_BYTES + if is_inline { BLOCK_BYTES } else { 0 };
        let length =
            (block_count.min(RING_BLOCKS) as usize * entry_bytes).next_multiple_of(BLOCK_BYTES);
        let offset = get_ring_offset(self.journaled_count).min(RING_BYTES - length);
        self.push_entry(
            self.build_write(&self.journal_file, offset, length, offset as u64),
            COMMIT_TAG + position,
        );
        self.commits.push_back(Commit { position, is_inline, is_written: self.uring.is_none() });
        self.journaled_count = position;
    }

    fn start_data_writes(&mut self) -> io::Result<bool> {
        let indexes = self.submitted_run_count..self.runs.len().min(MAX_DATA_WRITES_IN_FLIGHT);
        for index in indexes.clone() {
            let Run { position, slot, block_count, .. } = self.runs[index];
            let (start, length) = (get_ring_offset(position), block_count as usize * BLOCK_BYTES);
            let file_offset = slot * BLOCK_BYTES as u64;
            self.push_entry(
                self.build_write(&self.data_file, start, length, file_offset),
                position,
            );
            if self.uring.is_none() {
                self.data_file.write_all_at(&self.staging_ring[start..][..length], file_offset)?;
                self.runs[index].is_written = true;
            }
        }
        self.submitted_run_count = indexes.end;
        Ok(!indexes.is_empty())
    }

    fn start_sync(&mut self) -> bool {
        let ready_count = self.commits.iter().take_while(|commit| self.is_ready(commit)).count();
        if ready_count == 0 || self.pending_sync_count > 0 || Instant::now() < self.get_stall_end()
        {
            return false;
        }
        self.syncing_count = self.commits[ready_count - 1].position;
        let is_inline = self.commits.drain(..ready_count).all(|commit| commit.is_inline);
        let sync_count = if is_inline { 1 } else { self.options.sync_count };
        for descriptor in
            [&self.journal_file, &self.data_file].map(File::as_raw_fd).into_iter().take(sync_count)
        {
            let sync = opcode::Fsync::new(types::Fd(descriptor)).flags(types::FsyncFlags::DATASYNC);
            self.push_entry(sync.build(), SYNC_TAG);
            self.pending_sync_count += usize::from(self.uring.is_some());
        }
        true
    }

    fn build_write(
        &self,
        file: &File,
        ring_offset: usize,
        length: usize,
        file_offset: u64,
    ) -> squeue::Entry {
        let pointer = self.staging_ring[ring_offset..][..length].as_ptr();
        opcode::WriteFixed::new(types::Fd(file.as_raw_fd()), pointer, length as u32, 0)
            .offset(file_offset)
            .build()
    }

    fn push_entry(&mut self, entry: squeue::Entry, tag: u64) {
        if let Some(uring) = &mut self.uring {
            // SAFETY: the ring and the files live until the process exits.
            unsafe { uring.submission().push(&entry.user_data(tag)) }.unwrap();
        }
    }

    fn reap_completions(&mut self, min_count: u32) -> io::Result<()> {
        if let Some(uring) = &mut self.uring {
            let entry_count = uring.submission().len() as u32;
            // SAFETY: no argument is passed. The flag is IORING_ENTER_GETEVENTS.
            unsafe { uring.submitter().enter::<libc::sigset_t>(entry_count, min_count, 1, None)? };
            for entry in uring.completion() {
                assert!(entry.result() >= 0, "disk request failed with errno {}", -entry.result());
                match entry.user_data() {
                    SYNC_TAG => self.pending_sync_count -= 1,
                    tag @ COMMIT_TAG.. => {
                        let index = self
                            .commits
                            .partition_point(|commit| commit.position < tag - COMMIT_TAG);
                        self.commits[index].is_written = true;
                    }
                    position => {
                        let index = self.runs.partition_point(|run| run.position < position);
                        self.runs[index].is_written = true;
                    }
                }
            }
        }
        while let Some(run) = self.runs.pop_front_if(|run| run.is_written) {
            self.written_count = run.position + run.block_count;
            self.submitted_run_count -= 1;
        }
        if self.pending_sync_count == 0 {
            self.durable_count = self.syncing_count;
        }
        Ok(())
    }
}
