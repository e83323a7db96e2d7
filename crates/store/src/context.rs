//! The state that a store shares with its tasks. No borrow of it is held across an `await`.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use pipevol_protocol::ShardKey;

use crate::cache::{CacheClient, IndexCache};
use crate::contents::StoreContents;
use crate::damage::DamageTracker;
use crate::directory::{Directory, DurableNames};
use crate::disk::{FileCopies, FileId, FileInfo};
use crate::log::Log;
use crate::log::record::LogOperation;
use crate::maintenance::PendingMaintenance;
use crate::scheduler::Scheduler;
use crate::shared_reads::ReadSessions;
use crate::slot::SLOT_BYTES;
use crate::space::budget::SpaceBudget;
use crate::space::defragmenter::Defragmenter;
use crate::space::monitor::{Pressure, SpaceMonitor};
use crate::space::pages::PageAllocator;
use crate::space::policy::SpacePolicy;
use crate::space::reserve::count_lookahead_slots;
use crate::space::retries::SpaceRetries;
use crate::space::slots::SlotAllocator;
use crate::superblock::SuperblockWriter;
use crate::tuning::StoreTuning;

#[derive(Clone, Copy, Default)]
pub struct FileUsage {
    pub size_bytes: u64,
    pub allocated_bytes: u64,
    /// The host space in the last listing. It may include blocks of the file system's own, so nothing
    /// is staged on its account.
    pub listed_bytes: u64,
    /// The file was damaged since its last allocation, so that space may be gone.
    pub may_have_hole: bool,
}

/// The sizes of the superblock, manifest and log files, in whole pages.
#[derive(Default)]
pub struct MetadataFiles {
    files: BTreeMap<FileId, FileUsage>,
    total_bytes: u64,
}

impl MetadataFiles {
    pub fn observe_file(&mut self, info: &FileInfo) {
        self.extend_file(info.file, info.size_bytes);
        let usage = self.files.entry(info.file).or_default();
        usage.listed_bytes = info.allocated_bytes;
        usage.may_have_hole |= info.allocated_bytes < usage.allocated_bytes;
    }

    pub fn extend_file(&mut self, file: FileId, size_bytes: u64) {
        let size_bytes = size_bytes.next_multiple_of(SLOT_BYTES);
        let usage = self.record_allocation(file, size_bytes);
        usage.size_bytes = usage.size_bytes.max(size_bytes);
    }

    /// Returns whether the space was allocated already.
    pub fn extend_files(&mut self, files: FileCopies, size_bytes: u64) -> bool {
        let is_allocated = size_bytes <= self.get_usage(files).allocated_bytes;
        files.into_iter().for_each(|file| self.extend_file(file, size_bytes));
        is_allocated
    }

    pub fn record_allocation(&mut self, file: FileId, allocated_bytes: u64) -> &mut FileUsage {
        let usage = self.files.entry(file).or_default();
        let growth_bytes = allocated_bytes.saturating_sub(usage.allocated_bytes);
        usage.allocated_bytes += growth_bytes;
        self.total_bytes += growth_bytes;
        usage
    }

    pub fn mark_damaged(&mut self, files: FileCopies) {
        files.into_iter().for_each(|file| self.files.entry(file).or_default().may_have_hole = true);
    }

    /// Returns whether the file existed.
    pub fn forget_file(&mut self, file: FileId) -> bool {
        self.files
            .remove(&file)
            .inspect(|usage| self.total_bytes -= usage.allocated_bytes)
            .is_some()
    }

    /// The size of the longer file, and the space that both have.
    pub fn get_usage(&self, files: FileCopies) -> FileUsage {
        let [first, second] = files.map(|file| self.files.get(&file).copied().unwrap_or_default());
        FileUsage {
            size_bytes: first.size_bytes.max(second.size_bytes),
            allocated_bytes: first.allocated_bytes.min(second.allocated_bytes),
            listed_bytes: first.listed_bytes.min(second.listed_bytes),
            may_have_hole: first.may_have_hole || second.may_have_hole,
        }
    }
}

/// The tasks of which at most one runs at a time.
#[derive(Clone, Copy)]
pub enum Job {
    FileSync,
    Prefetch,
    LogReserve,
    SlotReserve,
    Maintenance,
}

pub struct Context {
    pub key: ShardKey,
    pub tuning: StoreTuning,
    pub cache: CacheClient,
    pub scheduler: Scheduler,
    pub contents: RefCell<StoreContents>,
    pub log: RefCell<Log>,
    pub slots: RefCell<SlotAllocator>,
    pub pages: RefCell<PageAllocator>,
    pub superblock: RefCell<SuperblockWriter>,
    pub space: RefCell<SpaceMonitor>,
    pub space_retries: RefCell<SpaceRetries>,
    pub defragmenter: RefCell<Defragmenter>,
    pub damage: RefCell<DamageTracker>,
    pub maintenance: RefCell<PendingMaintenance>,
    pub metadata_files: RefCell<MetadataFiles>,
    pub read_sessions: RefCell<ReadSessions>,
    running_jobs: [Cell<bool>; 5],
    pub durable_names: RefCell<DurableNames>,
}

impl Context {
    pub fn new(
        key: ShardKey,
        tuning: StoreTuning,
        cache: IndexCache,
        space_budget: SpaceBudget,
    ) -> Self {
        let cache = CacheClient::new(cache);
        Self {
            key,
            tuning,
            scheduler: Scheduler::default(),
            contents: RefCell::new(StoreContents::new(Default::default(), &cache)),
            cache,
            log: RefCell::default(),
            slots: RefCell::default(),
            pages: RefCell::default(),
            superblock: RefCell::default(),
            space: RefCell::new(SpaceMonitor::new(space_budget)),
            space_retries: RefCell::default(),
            defragmenter: RefCell::default(),
            damage: RefCell::default(),
            maintenance: RefCell::default(),
            metadata_files: RefCell::default(),
            read_sessions: RefCell::default(),
            running_jobs: Default::default(),
            durable_names: RefCell::default(),
        }
    }

    pub fn directory(&self) -> Directory<'_> {
        Directory {
            scheduler: &self.scheduler,
            volume: self.key.volume,
            durable_names: &self.durable_names,
            has_bulk_reads: false,
        }
    }

    /// The directory for the reads of `block_count` blocks.
    pub fn get_read_directory(&self, block_count: usize) -> Directory<'_> {
        Directory {
            has_bulk_reads: block_count >= self.tuning.extent_blocks as usize,
            ..self.directory()
        }
    }

    pub fn is_running(&self, job: Job) -> bool {
        self.running_jobs[job as usize].get()
    }

    pub fn set_running(&self, job: Job, is_running: bool) {
        self.running_jobs[job as usize].set(is_running);
    }

    /// Applies `operation` and adds it to the open batch. Returns the estimated time that it took.
    pub fn execute_operation(&self, operation: &LogOperation) -> usize {
        let cost_ns = self.contents.borrow_mut().apply_operation(operation, &self.tuning);
        let position = self.contents.borrow().metadata.state.position;
        self.log.borrow_mut().append_operation(self, operation, position);
        if matches!(operation, LogOperation::SwitchLog) {
            self.freeze_memtable();
        }
        cost_ns
    }

    /// The log must be at the start of the next file.
    pub fn freeze_memtable(&self) {
        let log = self.log.borrow();
        self.contents.borrow_mut().freeze_memtable(
            log.appended.log.number,
            log.checksum,
            &self.cache,
        );
        self.slots.borrow_mut().freeze_allocations();
    }

    pub fn get_pressure(&self) -> Pressure {
        if self.slots.borrow().is_nearly_exhausted() || self.space_retries.borrow().is_blocked() {
            return Pressure::Full;
        }
        self.space.borrow().pressure
    }

    pub fn evaluate_space_policy<T>(&self, decide: impl FnOnce(&SpacePolicy) -> T) -> T {
        let is_space_low = self.get_pressure() >= Pressure::Low;
        let loan_slots = self.space.borrow().get_loan_slots();
        let (lookahead_count, slots) = (count_lookahead_slots(self), self.slots.borrow());
        decide(&SpacePolicy::new(&slots, &self.tuning, is_space_low, loan_slots, lookahead_count))
    }

    /// Charges the store's growth to the disk's budget. Returns the bytes that client writes may still take.
    pub fn charge_growth(&self) -> u64 {
        let (log, space) = (self.log.borrow(), &mut *self.space.borrow_mut());
        let unwritten_count = log.appended.block_count - log.writeback.count_written_blocks();
        space.charge_growth(self.slots.borrow().growth_count, unwritten_count);
        space.get_writable_bytes(&self.tuning)
    }

    /// Whether the disk refuses a request, or has no space beyond its reserve for metadata.
    pub fn is_disk_exhausted(&self) -> bool {
        self.space_retries.borrow().is_blocked()
            || self.space.borrow().get_writable_bytes(&self.tuning) == 0
    }

    pub fn get_used_bytes(&self) -> u64 {
        let slot_count = self.slots.borrow().resident_count + self.pages.borrow().resident_count;
        slot_count * SLOT_BYTES + self.metadata_files.borrow().total_bytes
    }
}
