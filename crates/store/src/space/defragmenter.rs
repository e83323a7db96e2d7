//! Chooses the regions of a store whose blocks a checkpoint rewrites in the order of their addresses.
//!
//! Slots follow the order of arrival, so a scan of randomly overwritten data takes a disk request for each
//! block. Only regions that clients scan are rewritten, and only while the store's load is low. See
//! `journal/aged-scans.md`.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::time::Instant;

use foldhash::fast::FixedState;

use super::slots::SlotAllocator;
use crate::StoreTuning;
use crate::index::Block;
use crate::slot::Slot;

/// Data is fragmented if its runs of slots are shorter than this on average. A scan then takes twice as long.
const MIN_RUN_BLOCKS: u64 = 4;
/// A region counts as scanned once large reads have covered its size divided by this. Each replica
/// serves only a part of a scan.
const SCAN_DIVISOR: u64 = 8;
/// One rewrite can follow a scan, and one can precede the next. This bounds the wear of the device.
const REWRITES_PER_SCAN: u8 = 2;
const REGIONS_PER_CHECKPOINT: usize = 4;

/// The blocks that a store may move, and how many of them do not follow their predecessor's slot.
#[derive(Clone, Copy, Default)]
pub struct Fragmentation {
    block_count: u64,
    break_count: u64,
}

impl Fragmentation {
    pub fn measure(slots: impl Iterator<Item = Slot>, allocator: &SlotAllocator) -> Self {
        let (mut measured, mut previous) = (Self::default(), None::<Slot>);
        for slot in slots.filter(|slot| allocator.is_exclusive(*slot)) {
            let is_break = previous.replace(slot).is_some_and(|earlier| !earlier.precedes(slot, 1));
            measured.block_count += 1;
            measured.break_count += u64::from(is_break);
        }
        measured
    }

    pub fn is_high(self) -> bool {
        self.break_count * MIN_RUN_BLOCKS > self.block_count
    }
}

#[derive(Default)]
struct Region {
    /// What large reads have found since it last counted as scanned.
    sample: Fragmentation,
    /// An estimate for the whole region.
    break_count: u64,
    permitted_rewrite_count: u8,
}

#[derive(Default)]
pub struct Defragmenter {
    regions: HashMap<Block, Region, FixedState>,
    /// The fragmented regions that may be rewritten.
    candidates: BTreeSet<Block>,
    /// Those of the running checkpoint.
    selected: Vec<Block>,
    /// The blocks that clients have read or written in this interval or checkpoint.
    load_block_count: u64,
    /// The end of the interval in which the load is measured.
    pub interval_end: Option<Instant>,
    /// The load was low, so the next round of maintenance selects regions.
    pub is_due: bool,
}

impl Defragmenter {
    pub fn record_read(&mut self, block_count: u64) {
        self.load_block_count += block_count;
    }

    /// The disk's device has a backlog, which counts as a high load.
    pub fn record_backlog(&mut self, tuning: &StoreTuning) {
        (self.load_block_count, self.is_due) = (tuning.low_load_blocks, false);
    }

    /// A large read from `block` on has found `measured`.
    pub fn record_scan(&mut self, block: Block, measured: Fragmentation, tuning: &StoreTuning) {
        let (index, size) = (block / tuning.region_blocks, u64::from(tuning.region_blocks));
        let region = self.regions.entry(index).or_default();
        region.sample.block_count += measured.block_count;
        region.sample.break_count += measured.break_count;
        if region.sample.block_count * SCAN_DIVISOR >= size {
            let Fragmentation { block_count, break_count } = std::mem::take(&mut region.sample);
            region.break_count = region.break_count.max(break_count * size / block_count);
            region.permitted_rewrite_count = REWRITES_PER_SCAN;
            self.add_breaks(index, 0, tuning);
        }
    }

    pub fn record_write(&mut self, block: Block, block_count: u64, tuning: &StoreTuning) {
        self.load_block_count += block_count;
        if !self.regions.is_empty() && block_count < tuning.extent_blocks.into() {
            self.add_breaks(block / tuning.region_blocks, 2, tuning);
        }
    }

    fn add_breaks(&mut self, index: Block, count: u64, tuning: &StoreTuning) {
        let Some(region) = self.regions.get_mut(&index) else { return };
        region.break_count += count;
        let (block_count, break_count) = (tuning.region_blocks.into(), region.break_count);
        if region.permitted_rewrite_count > 0
            && (Fragmentation { block_count, break_count }).is_high()
        {
            // A candidate's further writes then skip the set.
            region.break_count = 0;
            self.candidates.insert(index);
        }
    }

    /// Call it after each input.
    pub fn schedule_interval(&mut self, now: Instant, tuning: &StoreTuning) {
        let is_waiting = !self.candidates.is_empty() && !self.is_due && self.selected.is_empty();
        if is_waiting && self.interval_end.is_none() {
            (self.interval_end, self.load_block_count) =
                (Some(now + tuning.space_check_interval), 0);
        }
    }

    pub fn handle_timeout(&mut self, now: Instant, tuning: &StoreTuning) {
        if self.interval_end.take_if(|end| *end <= now).is_some() {
            self.is_due = self.has_low_load(tuning);
        }
    }

    pub fn has_low_load(&self, tuning: &StoreTuning) -> bool {
        self.load_block_count < tuning.low_load_blocks
    }

    /// Selects at most `max_count` regions for the next checkpoint.
    pub fn select_regions(&mut self, max_count: usize) {
        let region_count = max_count.min(REGIONS_PER_CHECKPOINT);
        self.selected = self.candidates.iter().copied().take(region_count).collect();
        self.load_block_count = 0;
    }

    pub fn is_selected(&self, blocks: &Range<Block>, tuning: &StoreTuning) -> bool {
        let indexes =
            blocks.start / tuning.region_blocks..blocks.end.div_ceil(tuning.region_blocks);
        self.selected.iter().any(|index| indexes.contains(index))
    }

    /// The checkpoint has ended. If the load has risen meanwhile, it has skipped blocks, and its regions remain.
    pub fn finish_regions(&mut self, tuning: &StoreTuning) {
        let has_low_load = self.has_low_load(tuning);
        for index in std::mem::take(&mut self.selected).into_iter().filter(|_| has_low_load) {
            self.candidates.remove(&index);
            let region = self.regions.entry(index).or_default();
            let permitted_rewrite_count = region.permitted_rewrite_count.saturating_sub(1);
            *region = Region { permitted_rewrite_count, ..Region::default() };
        }
        self.continue_if_load_is_low(tuning);
    }

    /// Otherwise the next step waits for an interval with a low load.
    pub fn continue_if_load_is_low(&mut self, tuning: &StoreTuning) {
        self.is_due = self.has_low_load(tuning) && !self.candidates.is_empty();
    }

    /// Forgets the candidates, which later scans find again.
    pub fn cancel_candidates(&mut self) {
        (self.candidates, self.is_due) = (BTreeSet::new(), false);
    }
}
