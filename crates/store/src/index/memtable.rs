//! The changes since a checkpoint started. A memtable only grows, so a reader pins an exact cut
//! by remembering its lengths.

use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeSet;
use std::hint::black_box;
use std::ops::Range;
use std::rc::Rc;

use pipevol_protocol::{Checksum, Generation, Sequence};

use super::arena::Arena;
use super::block_map::{BlockMap, Item};
use super::entry::{Entry, Garbage, Location};
use super::overlay::{Change, Overlay, Prune, RangeAction, RangeChange};
use super::{Block, StampedRange, get_span, intersect_ranges};
use crate::cache::Reservation;
use crate::slot::Slot;

const NO_RECORD: u32 = u32::MAX;

/// An entry without its block, which keeps it within one cache line.
#[repr(align(32))]
struct Record {
    generation: Generation,
    slot: Slot,
    checksum: Checksum,
    /// The highest stamp of the block so far.
    stamp: Sequence,
    /// The block's preceding record.
    previous: u32,
    /// The same, but it skips the records that this one overwrote, so a hot block stays cheap.
    previous_effective: u32,
}

impl Record {
    fn to_entry(&self, block: Block) -> Entry {
        let Self { generation, slot, checksum, .. } = *self;
        Entry { block, generation, location: Location { slot, checksum } }
    }
}

/// The partitions that a sweep merges although they may have no new entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SweepScope {
    /// Those in which a block may have several versions.
    MultiVersion,
    All,
}

pub struct Memtable {
    records: Arena<Record>,
    /// The latest record of each block.
    latest: BlockMap,
    range_changes: Vec<RangeChange>,
    stamped_ranges: Vec<StampedRange>,
    /// The versions that repairs set below the head. Unlike any other entry of a memtable or a delta, one
    /// of these can be hidden by a version in an older layer.
    pub backdated_keys: BTreeSet<(Block, Generation)>,
    /// The record count at the latest prune, which must see the records before it.
    prune_order: u32,
    pruned_range_count: usize,
    reservation: Reservation,
    /// The slots that were both written and replaced in this memtable.
    pub garbage: Garbage,
    pub trimmed_blocks: u64,
    pub sweep: Option<SweepScope>,
    /// The most memory that the store's load has allowed this memtable.
    pub peak_load_bytes: Cell<u64>,
}

impl Memtable {
    pub fn new(reservation: Reservation) -> Self {
        Self {
            records: Arena::default(),
            latest: BlockMap::default(),
            range_changes: Vec::new(),
            stamped_ranges: Vec::new(),
            backdated_keys: BTreeSet::new(),
            prune_order: 0,
            pruned_range_count: 0,
            reservation,
            garbage: Garbage::default(),
            trimmed_blocks: 0,
            sweep: None,
            peak_load_bytes: Cell::new(0),
        }
    }

    /// Whether a checkpoint would leave the index as it is.
    pub fn is_empty(&self) -> bool {
        self.get_entry_count() == 0 && self.get_range_count() == 0 && self.sweep.is_none()
    }

    pub fn get_entry_count(&self) -> u64 {
        self.records.len().into()
    }

    /// A measure of the lists that are searched linearly. Reads do not search the stamps.
    pub fn get_range_count(&self) -> usize {
        self.range_changes.len().max(self.stamped_ranges.len().div_ceil(8))
    }

    pub fn get_memory_bytes(&self) -> u64 {
        (self.records.get_memory_bytes()
            + self.latest.get_memory_bytes()
            + size_of_val(&*self.range_changes)
            + size_of_val(&*self.stamped_ranges)
            + self.pruned_range_count * size_of::<Range<Block>>()
            + self.backdated_keys.len() * 2 * size_of::<(Block, Generation)>()
            + size_of_val(&*self.garbage.slots)) as u64
    }

    /// Each step frees one allocation.
    pub fn into_drop_steps(self) -> impl Iterator<Item = ()> {
        self.records.into_drop_steps().chain(self.latest.into_drop_steps())
    }

    pub fn update_reservation(&mut self) {
        self.reservation.set_size(self.get_memory_bytes());
    }

    /// Overlaps the cache misses that the insertions of `blocks` would take one after another.
    pub fn prefetch_blocks(&self, blocks: impl Iterator<Item = Block>) {
        self.latest.prefetch_leaves(blocks);
    }

    pub fn insert_entry(&mut self, entry: Entry, stamp: Sequence) {
        let Entry { block, generation, location: Location { slot, checksum } } = entry;
        let records = &self.records;
        let replaced = self.latest.insert_value(block, records.len());
        let previous = replaced.unwrap_or(NO_RECORD);
        let mut record =
            Record { generation, slot, checksum, stamp, previous, previous_effective: previous };
        if let Some(replaced) = replaced.map(|index| &records[index]) {
            record.stamp = stamp.max(replaced.stamp);
            if replaced.generation == generation && previous >= self.prune_order {
                record.previous_effective = replaced.previous_effective;
                self.garbage.add_entry(&replaced.to_entry(block), !slot.has_data());
            }
        }
        self.records.push(record);
    }

    pub fn trim_range(&mut self, range: Range<Block>, generation: Generation, stamp: Sequence) {
        let (order, action) = (self.records.len(), RangeAction::Trim(generation));
        self.range_changes.push(RangeChange { range, order, stamp, action });
    }

    /// Drops the versions in `prune.ranges` that are not canonical now, whenever they are merged.
    pub fn add_prune(&mut self, prune: Prune, stamp: Sequence) {
        let Some(range) = get_span(&prune.ranges) else { return };
        self.prune_order = self.records.len();
        self.pruned_range_count += prune.ranges.len();
        let action = RangeAction::Prune(Rc::new(prune));
        self.range_changes.push(RangeChange { range, order: self.prune_order, stamp, action });
    }

    pub fn stamp_range(&mut self, range: Range<Block>, stamp: Sequence) {
        self.stamped_ranges.push(StampedRange { range, stamp });
    }

    /// The stamped ranges that overlap `range`, clipped to it.
    pub fn iter_stamped_ranges(&self, range: &Range<Block>) -> impl Iterator<Item = StampedRange> {
        let trims = self.range_changes.iter().filter(|change| change.is_trim());
        let stamps =
            trims.map(|trim| StampedRange { range: trim.range.clone(), stamp: trim.stamp });
        stamps.filter_map(|stamped| stamped.clip_to(range)).chain(self.iter_repair_stamps(range))
    }

    pub fn iter_repair_stamps(&self, range: &Range<Block>) -> impl Iterator<Item = StampedRange> {
        self.stamped_ranges.iter().filter_map(|stamped| stamped.clip_to(range))
    }

    /// Marks each version in `range` as lost that one missing from an older layer could hide.
    pub fn mark_backdated_lost(&mut self, range: &Range<Block>, head: Generation) {
        self.range_changes.extend(self.plan_lost_marks(range, head));
    }

    /// The effect of [`Self::mark_backdated_lost`], if it has any.
    pub fn plan_lost_marks(&self, range: &Range<Block>, head: Generation) -> Option<RangeChange> {
        let keys =
            self.backdated_keys.range((range.start, Generation(0))..(range.end, Generation(0)));
        let keys = BTreeSet::from_iter(keys.copied().filter(|(_, generation)| *generation < head));
        (!keys.is_empty()).then(|| RangeChange {
            range: range.clone(),
            order: self.records.len(),
            stamp: Sequence(0),
            action: RangeAction::MarkLost(Rc::new(keys)),
        })
    }

    /// Visits the entries of `block` from newest to oldest, and returns its stamp. Returns `None`
    /// if a range change covers `block`.
    pub fn visit_versions(&self, block: Block, mut visitor: impl FnMut(Entry)) -> Option<Sequence> {
        if self.range_changes.iter().any(|change| change.range.contains(&block)) {
            return None;
        }
        let mut order = self.latest.get_value(block).unwrap_or(NO_RECORD);
        let mut stamp = Sequence(0);
        while order != NO_RECORD {
            let record = &self.records[order];
            visitor(record.to_entry(block));
            (order, stamp) = (record.previous_effective, stamp.max(record.stamp));
        }
        Some(stamp)
    }

    /// Visits the latest entry and the stamp of at most `limit` blocks. Returns where it stopped.
    pub fn visit_stamps(
        &self,
        range: &Range<Block>,
        limit: usize,
        mut visitor: impl FnMut(&Entry, Sequence),
    ) -> Block {
        self.visit_blocks(range, limit, |item, record| {
            visitor(&record.to_entry(item.block), record.stamp)
        })
    }

    fn visit_blocks(
        &self,
        range: &Range<Block>,
        mut limit: usize,
        mut visitor: impl FnMut(Item, &Record),
    ) -> Block {
        for items in self.latest.iter_slices(range) {
            // This loop is short enough for the cache misses on the records to overlap.
            let records = items.iter().map(|item| &self.records[item.value]);
            black_box(records.fold(0, |union, record| union | record.previous));
            for item in items {
                if limit == 0 {
                    return item.block;
                }
                limit -= 1;
                visitor(*item, &self.records[item.value]);
            }
        }
        range.end
    }
}

/// A memtable as it was when the cut was taken.
#[derive(Clone)]
pub struct MemtableCut {
    memtable: Rc<RefCell<Memtable>>,
    record_count: u32,
    range_change_count: usize,
}

impl MemtableCut {
    pub fn new(memtable: &Rc<RefCell<Memtable>>) -> Self {
        let Memtable { records, range_changes, .. } = &*memtable.borrow();
        Self {
            memtable: memtable.clone(),
            record_count: records.len(),
            range_change_count: range_changes.len(),
        }
    }

    /// The memtable with its later changes too.
    pub fn borrow_current(&self) -> Ref<'_, Memtable> {
        self.memtable.borrow()
    }

    /// Returns the changes of at most `limit` blocks, and shortens `range` to what they cover.
    pub fn read_overlay(&self, range: &mut Range<Block>, limit: usize) -> Overlay {
        let memtable = &*self.memtable.borrow();
        let mut overlay = Overlay::default();
        range.end =
            memtable.visit_blocks(range, limit, |Item { block, value: mut order }, latest| {
                overlay.highest_stamp = overlay.highest_stamp.max(latest.stamp);
                while order != NO_RECORD && order >= self.record_count {
                    order = memtable.records[order].previous;
                }
                let start = overlay.changes.len();
                while order != NO_RECORD {
                    let record = &memtable.records[order];
                    overlay.changes.push(Change { entry: record.to_entry(block), order });
                    order = record.previous_effective;
                }
                overlay.changes[start..].reverse();
            });
        overlay.range_changes = self.list_range_changes(range);
        for trim in overlay.range_changes.iter().filter(|change| change.is_trim()) {
            overlay.highest_stamp = overlay.highest_stamp.max(trim.stamp);
        }
        overlay
    }

    pub fn list_range_changes(&self, range: &Range<Block>) -> Vec<RangeChange> {
        let changes = &self.memtable.borrow().range_changes[..self.range_change_count];
        let overlaps = |change: &&RangeChange| !intersect_ranges(&change.range, range).is_empty();
        changes.iter().filter(overlaps).cloned().collect()
    }
}
