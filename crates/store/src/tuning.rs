//! Sizes and intervals that trade speed against space and memory. None of them is part of the
//! format, so a store can be opened with other values than it was written with.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct StoreTuning {
    /// Stores borrow the disk's free space above this, and return it below three quarters of this. The node
    /// sets it for each disk, except in memory, where short runs cost little. See `journal/free-space.md`.
    pub unlent_bytes: Option<u64>,
    /// A loan ends one to two of these after the last small write.
    pub(crate) loan_period: Duration,
    /// A write of this many blocks is large, and a gap of this many slots long.
    pub(crate) extent_blocks: u32,
    /// The unit of defragmentation.
    pub(crate) region_blocks: u32,
    /// It runs while clients read and write fewer blocks than this in a `space_check_interval`.
    pub(crate) low_load_blocks: u64,
    /// Slots that a busy store may occupy beyond 1.24 times its data, for longer runs.
    pub spare_slots: u64,
    /// A store is full when the host has less than this, plus the size of the index, available.
    pub full_reserve_bytes: u64,
    /// Whether flushes commit to the disk's journal. See `journal/disk-journal.md`.
    pub uses_journal: bool,
    /// Whether the node would notice that the device has lost its write cache without a reboot. Otherwise
    /// a bad block that is not flushed is a torn tail, even before the witness.
    pub detects_cache_loss: bool,
    /// A commit copies at most this many blocks to the journal.
    pub(crate) max_journaled_blocks: u64,
    /// The bounds of the host space that is allocated ahead of the writes.
    pub(crate) min_reserve_slots: u64,
    pub(crate) max_reserve_slots: u64,
    /// Beyond those, a store on a disk with spare space allocates for its recent load, up to this.
    pub(crate) max_lookahead_slots: u64,
    /// Staged blocks are written to their slots in groups of this size.
    pub(crate) writeback_blocks: u64,
    /// Their records follow after this many blocks, or after the delay, which frees the staging ring.
    pub(crate) record_writeback_blocks: u64,
    pub(crate) writeback_delay: Duration,
    /// A group is submitted only while fewer of the store's runs and blocks than these are in flight.
    pub(crate) writeback_window: u64,
    pub writeback_window_blocks: u64,
    /// The acknowledged blocks that wait for a device which cannot keep up. Each flush waits for them.
    pub(crate) short_backlog_blocks: u64,
    /// The capacity of the first segments. It doubles after every 16 segments.
    pub(crate) min_segment_slots: u32,
    pub(crate) index_file_pages: u32,
    /// A checkpoint starts at an eighth of the store's block count, within these bounds.
    pub(crate) min_memtable_entries: u64,
    pub(crate) max_memtable_entries: u64,
    pub(crate) memtable_range_count: usize,
    pub(crate) log_bytes: u64,
    /// The least preallocated space after the end of the log.
    pub(crate) log_reserve_bytes: u64,
    /// That space also holds this many record copies, whose size grows with the snapshot count.
    pub(crate) log_reserve_copy_count: u64,
    /// A trim up to this length becomes one entry per block, and forces no merge.
    pub(crate) short_trim_blocks: u32,
    pub(crate) page_entries: usize,
    pub(crate) partition_pages: usize,
    /// Deltas merge into their base before they reach its size divided by this.
    pub(crate) delta_divisor: u64,
    /// The most pages of one run that a merge or a listing processes in one step.
    pub(crate) window_pages: usize,
    /// A listing answers after this many steps, which bounds its time even over obsolete entries.
    pub(crate) listing_steps: usize,
    /// The most partitions that one checkpoint merges for a sweep.
    pub(crate) sweep_partitions: usize,
    /// The estimated background work between two calls of `handle_timeout`.
    pub(crate) slice_ns: usize,
    /// A store syncs unprompted after this many blocks or this delay.
    pub(crate) sync_blocks: u64,
    pub(crate) sync_delay: Duration,
    /// How often a busy store looks for space to release.
    pub(crate) space_check_interval: Duration,
    pub(crate) idle_delay: Duration,
    /// The shortest delay before a failed disk request is repeated.
    pub(crate) retry_interval: Duration,
}

impl Default for StoreTuning {
    fn default() -> Self {
        Self {
            unlent_bytes: None,
            loan_period: Duration::from_secs(300),
            extent_blocks: 16,
            region_blocks: 16_384,
            low_load_blocks: 4096,
            spare_slots: 65_536,
            full_reserve_bytes: 96 << 20,
            uses_journal: true,
            detects_cache_loss: true,
            max_journaled_blocks: 24,
            min_reserve_slots: 32,
            max_reserve_slots: 2048,
            max_lookahead_slots: 1 << 19,
            writeback_blocks: 16,
            record_writeback_blocks: 512,
            writeback_delay: Duration::from_millis(25),
            writeback_window: 128,
            writeback_window_blocks: 1024,
            short_backlog_blocks: 8192,
            min_segment_slots: 8192,
            index_file_pages: 16_384,
            min_memtable_entries: 4096,
            max_memtable_entries: 262_144,
            memtable_range_count: 1024,
            log_bytes: 16 << 20,
            log_reserve_bytes: 48 << 10,
            log_reserve_copy_count: 20,
            short_trim_blocks: 255,
            page_entries: crate::index::page::MAX_PAGE_ENTRIES,
            partition_pages: 252,
            delta_divisor: 9,
            window_pages: 12,
            listing_steps: 256,
            sweep_partitions: 64,
            slice_ns: 80_000,
            sync_blocks: 8192,
            sync_delay: Duration::from_secs(1),
            space_check_interval: Duration::from_secs(2),
            idle_delay: Duration::from_secs(8),
            retry_interval: Duration::from_millis(100),
        }
    }
}

impl StoreTuning {
    /// Makes checkpoints, merges, splits and slot reuse happen within tens of writes.
    pub fn tiny() -> Self {
        Self {
            unlent_bytes: Some(16 << 20),
            loan_period: Duration::from_millis(500),
            extent_blocks: 3,
            region_blocks: 16,
            low_load_blocks: 64,
            spare_slots: 16,
            full_reserve_bytes: 2 << 20,
            uses_journal: true,
            detects_cache_loss: true,
            max_journaled_blocks: 6,
            min_reserve_slots: 8,
            max_reserve_slots: 16,
            max_lookahead_slots: 64,
            writeback_blocks: 8,
            record_writeback_blocks: 24,
            writeback_delay: Duration::from_millis(50),
            writeback_window: 8,
            writeback_window_blocks: 1024,
            short_backlog_blocks: 48,
            min_segment_slots: 16,
            index_file_pages: 32,
            min_memtable_entries: 16,
            max_memtable_entries: 256,
            memtable_range_count: 8,
            log_bytes: 16 << 10,
            log_reserve_bytes: 6 << 10,
            log_reserve_copy_count: 4,
            short_trim_blocks: 3,
            page_entries: 8,
            partition_pages: 8,
            delta_divisor: 1,
            window_pages: 2,
            listing_steps: 12,
            sweep_partitions: 2,
            slice_ns: 20_000,
            sync_blocks: 48,
            sync_delay: Duration::from_millis(200),
            space_check_interval: Duration::from_millis(400),
            idle_delay: Duration::from_secs(1),
            retry_interval: Duration::from_millis(100),
        }
    }

    #[must_use]
    pub fn with_journal(self, uses_journal: bool) -> Self {
        Self { uses_journal, ..self }
    }
}
