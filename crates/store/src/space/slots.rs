//! The allocator of data slots.
//!
//! A slot is free if neither the committed index nor a memtable has it. The committed bitmaps are
//! index objects, and only those of the next few segments are loaded, ahead of need. When none is
//! loaded the allocator appends to a segment, so a write never waits.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use super::bitmap::Bitmap;
use super::reserve::SlotReserve;
use crate::consistency::is_valid_bitmap;
use crate::context::Context;
use crate::disk::FileInfo;
use crate::envelope::Structure;
use crate::index::SegmentUsage;
use crate::index::reader::{ObjectError, ObjectReader, ReadPolicy};
use crate::slot::{MAX_FILE_COUNT, MAX_FILE_SLOTS, SLOT_BYTES, Slot};
use crate::{Result, StoreTuning};

const MAX_OPEN_SEGMENTS: usize = 8;
/// The open segments have this fraction of the lookahead, so that their space is allocated before their first write.
const OPEN_LOOKAHEAD_DIVISOR: u64 = 16;
/// Bounds one request for host space, for which the next writes may be waiting. On tmpfs it takes as long as a write.
const RESERVES_PER_ALLOCATION: u32 = 4;
/// tmpfs allocates the pages of one file under one lock, at half the rate at which a store can fill them.
const MAX_CONCURRENT_ALLOCATIONS: usize = 4;
/// A store with a backlog skips the gaps below the first of these that leaves most of the free space.
const BACKLOG_GAP_LENGTHS: [u32; 3] = [16, 8, 4];
/// The segment numbers that are kept for the writes in flight once a store reports itself full.
const RESERVED_SEGMENT_COUNT: usize = 512;

/// The slots of a segment that were allocated for one memtable.
#[derive(Default)]
pub struct Allocations {
    pub slots: Bitmap,
    count: u32,
}

/// The memtable whose checkpoint records an allocation.
#[derive(Clone, Copy)]
pub enum MemtableKind {
    Active,
    Frozen,
}

#[derive(Default)]
pub struct Segment {
    pub committed: SegmentUsage,
    active: Allocations,
    pub frozen: Allocations,
    pub length: u32,
    /// The slots that occupy host space. It is an estimate while punched holes are refilled.
    pub resident_count: u32,
    /// Slots that are known to have host space. They may extend beyond `length`.
    pub allocated: Range<u32>,
    /// The end of all requests for host space since the last release. The file may be this long.
    pub reserved_end: u32,
    /// The file has other links, so it is read-only.
    pub is_shared: bool,
    /// A sweep is moving the segment's blocks to other segments.
    pub is_evacuating: bool,
    /// Holes are being punched, or the file is being removed.
    pub is_releasing: bool,
    /// An evacuation left a slot behind, so another one would not empty the segment either.
    pub has_failed_evacuation: bool,
    /// Most of its free slots are known to be in gaps that are too short for large writes.
    pub has_short_gaps: bool,
}

impl Segment {
    pub fn get_busy_count(&self) -> u32 {
        self.committed.used_count + self.active.count + self.frozen.count
    }

    /// The highest busy offset plus one.
    pub fn get_busy_end(&self) -> u32 {
        self.committed.used_end.max(self.active.slots.get_end()).max(self.frozen.slots.get_end())
    }

    /// The free slots that occupy host space.
    pub fn get_spare_count(&self) -> u32 {
        self.resident_count.saturating_sub(self.get_busy_count())
    }

    /// The slots without host space. Opening the segment allocates all of them.
    pub fn get_hole_count(&self) -> u32 {
        self.length - self.resident_count
    }

    fn count_shared_slots(&self) -> u64 {
        if self.is_shared { self.resident_count.into() } else { 0 }
    }

    pub fn is_writable(&self) -> bool {
        !(self.is_shared || self.is_evacuating || self.is_releasing)
    }

    pub fn is_allocated(&self, offsets: &Range<u32>) -> bool {
        self.allocated.start <= offsets.start && offsets.end <= self.allocated.end
    }

    /// The most host space that an allocation of `offsets` takes.
    pub fn estimate_growth_bytes(&self, offsets: &Range<u32>) -> u64 {
        let absent_count = self.length.max(offsets.end).saturating_sub(self.resident_count);
        u64::from(absent_count.min(offsets.len() as u32)) * SLOT_BYTES
    }

    pub fn record_allocation(&mut self, offsets: Range<u32>) {
        let Range { start, end } = self.allocated;
        let is_adjacent = offsets.start <= end && start <= offsets.end;
        self.allocated =
            if is_adjacent { start.min(offsets.start)..end.max(offsets.end) } else { offsets };
    }

    /// Adds the memtables' slots to `committed`, the segment's committed bitmap.
    pub fn add_allocations(&self, mut committed: Bitmap) -> Bitmap {
        committed.insert_all(&self.active.slots);
        committed.insert_all(&self.frozen.slots);
        committed
    }
}

/// A segment whose free slots are being handed out in ascending order.
struct OpenSegment {
    number: usize,
    busy: Bitmap,
    remaining: Range<u32>,
    free_count: u32,
}

#[derive(Default)]
pub struct SlotAllocator {
    pub segments: Vec<Segment>,
    open: VecDeque<OpenSegment>,
    /// No segment below this number can be appended to.
    tail: usize,
    /// The slots to allocate before the next search for a segment to open.
    selection_countdown: u32,
    file_count: usize,
    pub resident_count: u64,
    /// The resident slots of the shared segments.
    pub shared_count: u64,
    /// How many slots allocations have ever made resident.
    pub growth_count: u64,
    /// The committed slots that may have been replaced, by entries in delta runs.
    pub delta_count: u64,
    /// The slots freed by deletion, whose space goes back to the host.
    pub deleted_count: u64,
    pub reserve: SlotReserve,
}

/// Small stores get small segments, and large stores few files.
fn get_capacity(number: usize, tuning: &StoreTuning) -> u32 {
    (tuning.min_segment_slots << (number / 16).min(13)).min(MAX_FILE_SLOTS)
}

impl SlotAllocator {
    /// Returns the first and the number of at most `max_count` consecutive slots.
    pub fn allocate_slots(
        &mut self,
        max_count: u32,
        memtable: MemtableKind,
        tuning: &StoreTuning,
    ) -> (Slot, u32) {
        let (number, offsets) =
            self.take_gap(max_count).unwrap_or_else(|| self.find_tail(max_count, tuning));
        self.allocate_offsets(number, offsets, memtable)
    }

    /// A slot for the running checkpoint that follows the previous one, unless its segment ends.
    pub fn allocate_tail_slot(&mut self, tuning: &StoreTuning) -> Slot {
        let (number, offsets) = self.find_tail(1, tuning);
        self.reserve.request_check();
        self.allocate_offsets(number, offsets, MemtableKind::Frozen).0
    }

    /// Whether `slot` has data that no other store shares.
    pub fn is_exclusive(&self, slot: Slot) -> bool {
        slot.has_data()
            && self.segments.get(slot.file_number()).is_some_and(|segment| !segment.is_shared)
    }

    fn allocate_offsets(
        &mut self,
        number: usize,
        offsets: Range<u32>,
        memtable: MemtableKind,
    ) -> (Slot, u32) {
        let count = offsets.len() as u32;
        self.mark_allocated(number, offsets.clone(), memtable);
        self.selection_countdown = self.selection_countdown.saturating_sub(count);
        let segment = &mut self.segments[number];
        let growth = count.min(segment.length - segment.resident_count);
        segment.resident_count += growth;
        self.resident_count += u64::from(growth);
        self.growth_count += u64::from(growth);
        (Slot::new(number, offsets.start), count)
    }

    /// Returns a range to allocate for each of the first segments in which one of about the next `slot_count` slots may
    /// lack host space. It covers as many slots again, up to [`StoreTuning::max_reserve_slots`], so that allocations are rare.
    pub fn list_unallocated(
        &mut self,
        slot_count: u32,
        tuning: &StoreTuning,
    ) -> Vec<(usize, Range<u32>)> {
        let open =
            self.open.iter().map(|open| (open.number, open.remaining.clone(), open.free_count));
        let empty = Segment::default();
        let get_segment = |number| self.segments.get(number).unwrap_or(&empty);
        let tails = (self.tail..MAX_FILE_COUNT).filter(|number| get_segment(*number).is_writable());
        let tails = tails.map(|number| {
            let offsets = get_segment(number).length..get_capacity(number, tuning);
            (number, offsets.clone(), offsets.len() as u32)
        });
        let (mut needed_count, extra_count) =
            (slot_count, slot_count.min(tuning.max_reserve_slots as u32));
        // A segment records one allocated range, so its tail waits while it has open gaps.
        let mut numbers = BTreeSet::new();
        let mut candidates = (open.chain(tails).filter(|(.., free_count)| *free_count > 0))
            .take_while(|(number, ..)| numbers.insert(*number));
        let mut ranges = Vec::new();
        while needed_count > 0
            && ranges.len() < MAX_CONCURRENT_ALLOCATIONS
            && let Some((number, offsets, free_count)) = candidates.next()
        {
            let find_end = |count: u32| {
                let length = offsets.len() as u64 * u64::from(count.min(free_count));
                offsets.start + (length / u64::from(free_count)) as u32
            };
            let segment = get_segment(number);
            if !segment.is_allocated(&(offsets.start..find_end(needed_count))) {
                let is_started = segment.allocated.contains(&offsets.start);
                let start = if is_started { segment.allocated.end } else { offsets.start };
                let max_end = start + RESERVES_PER_ALLOCATION * tuning.max_reserve_slots as u32;
                ranges.push((number, start..find_end(needed_count + extra_count).min(max_end)));
            }
            needed_count = needed_count.saturating_sub(free_count);
        }
        for (number, offsets) in &ranges {
            let segment = self.extend_segment(*number, 0);
            segment.reserved_end = segment.reserved_end.max(offsets.end);
        }
        ranges
    }

    pub fn finish_release(&mut self, number: usize) {
        self.segments[number].is_releasing = false;
        self.tail = self.tail.min(number);
    }

    pub fn mark_allocated(&mut self, number: usize, offsets: Range<u32>, memtable: MemtableKind) {
        let segment = self.extend_segment(number, offsets.end);
        let allocations = match memtable {
            MemtableKind::Active => &mut segment.active,
            MemtableKind::Frozen => &mut segment.frozen,
        };
        allocations.count += offsets.len() as u32;
        offsets.for_each(|offset| allocations.slots.insert(offset));
    }

    pub fn freeze_allocations(&mut self) {
        for segment in self.segments.iter_mut().filter(|segment| segment.active.count > 0) {
            segment.frozen = std::mem::take(&mut segment.active);
        }
    }

    /// Frees the slots of segment `number` that neither `usage` nor the active memtable has.
    pub fn commit_usage(&mut self, number: usize, usage: &SegmentUsage) {
        let segment = self.extend_segment(number, usage.used_end);
        segment.has_short_gaps &= usage.used_count >= segment.committed.used_count;
        segment.committed = usage.clone();
        segment.frozen = Allocations::default();
        self.selection_countdown = 0;
    }

    pub fn observe_file(&mut self, info: &FileInfo) {
        let number = info.file.number as usize;
        let to_slots = |bytes: u64| bytes.div_ceil(SLOT_BYTES).min(MAX_FILE_SLOTS.into()) as u32;
        let (file_length, segment) = (to_slots(info.size_bytes), self.extend_segment(number, 0));
        // As spare slots, the space that is allocated ahead would be released, and then allocated again.
        let is_reserve = (1..=segment.reserved_end).contains(&file_length) && info.link_count == 1;
        let segment = self.extend_segment(number, if is_reserve { 0 } else { file_length.max(1) });
        let reserved_count = file_length.saturating_sub(segment.length);
        let resident_count = (to_slots(info.allocated_bytes).saturating_sub(reserved_count))
            .max(segment.get_busy_count())
            .min(segment.length);
        self.set_resident_count(number, resident_count);
        self.set_shared(number, info.link_count > 1);
    }

    /// Takes long free ends of segments, of at most `max_count` slots together, for space that is allocated ahead.
    pub fn restore_reserve(&mut self, mut max_count: u64, tuning: &StoreTuning) {
        for number in 0..self.segments.len() {
            let segment = &mut self.segments[number];
            let busy_end = segment.get_busy_end();
            let free_count = u64::from(segment.length - busy_end);
            if (tuning.max_reserve_slots..=max_count).contains(&free_count)
                && segment.get_hole_count() == 0
                && !segment.is_shared
            {
                tracing::debug!("reopened store keeps space that is allocated ahead");
                max_count -= free_count;
                (segment.reserved_end, segment.length) = (segment.length, busy_end);
                self.file_count -= usize::from(busy_end == 0);
                self.set_resident_count(number, busy_end);
            }
        }
    }

    pub fn set_shared(&mut self, number: usize, is_shared: bool) {
        let segment = &mut self.segments[number];
        self.shared_count -= segment.count_shared_slots();
        segment.is_shared = is_shared;
        self.shared_count += segment.count_shared_slots();
    }

    pub fn set_resident_count(&mut self, number: usize, resident_count: u32) {
        self.resident_count -= u64::from(self.segments[number].resident_count);
        self.resident_count += u64::from(resident_count);
        self.shared_count -= self.segments[number].count_shared_slots();
        self.segments[number].resident_count = resident_count;
        self.shared_count += self.segments[number].count_shared_slots();
        self.tail = self.tail.min(number);
    }

    /// Forgets a segment whose file was removed.
    pub fn reset_segment(&mut self, number: usize) {
        self.set_resident_count(number, 0);
        self.segments[number] = Segment::default();
        self.file_count -= 1;
    }

    /// Whether nearly all slot addresses, about 15 TiB, are taken.
    pub fn is_nearly_exhausted(&self) -> bool {
        self.file_count + RESERVED_SEGMENT_COUNT >= MAX_FILE_COUNT
    }

    /// Whether the next request might find no slot address.
    pub fn is_exhausted(&self) -> bool {
        self.file_count + RESERVED_SEGMENT_COUNT / 2 >= MAX_FILE_COUNT
    }

    /// Whether to look for another segment to open. The search is linear, so it is rate-limited.
    pub fn poll_selection_due(&mut self, lookahead_count: u64, tuning: &StoreTuning) -> bool {
        if self.selection_countdown > 0 {
            return false;
        }
        self.selection_countdown = tuning.min_segment_slots / 8;
        let free_count: u32 = self.open.iter().map(|open| open.free_count).sum();
        let min_count = (lookahead_count / OPEN_LOOKAHEAD_DIVISOR) as u32;
        self.open.len() < MAX_OPEN_SEGMENTS
            && free_count < min_count.max(tuning.min_segment_slots / 4)
    }

    pub fn is_open(&self, number: usize) -> bool {
        self.open.iter().any(|open| open.number == number)
    }

    /// Stops allocating from the open segments that are no longer writable.
    pub fn close_unwritable_segments(&mut self) {
        self.open.retain(|open| self.segments[open.number].is_writable());
        self.selection_countdown = 0;
    }

    /// With `min_gap_length`, it opens only the gaps of that length, and none unless they are most of the free space.
    fn open_segment(
        &mut self,
        number: usize,
        committed: Bitmap,
        min_gap_length: Option<u32>,
        has_backlog: bool,
    ) {
        self.selection_countdown = 0;
        let segment = &mut self.segments[number];
        if !segment.is_writable() {
            return;
        }
        let (mut busy, length) = (segment.add_allocations(committed), segment.length);
        let count_free = |busy: &Bitmap| length - busy.count_members();
        // A single free slot costs a whole disk request, so it waits for a neighbor to be
        // freed, unless such slots are most of the free space.
        let is_most_free = |filled: &Bitmap| 2 * count_free(filled) >= count_free(&busy);
        // A slow device completes a fixed number of requests, so a backlog skips longer gaps too.
        let lengths = has_backlog.then_some(BACKLOG_GAP_LENGTHS).into_iter().flatten();
        let filled = match min_gap_length {
            Some(min_length) => busy.fill_short_gaps(length, min_length),
            None => (lengths.map(|min_length| busy.fill_short_gaps(length, min_length)))
                .find(is_most_free)
                .unwrap_or_else(|| busy.fill_single_gaps()),
        };
        if is_most_free(&filled) {
            busy = filled;
        } else if min_gap_length.is_some() {
            segment.has_short_gaps = true;
            return;
        }
        let free_count = count_free(&busy);
        self.open.push_back(OpenSegment { number, busy, remaining: 0..length, free_count });
        self.reserve.request_check();
    }

    fn take_gap(&mut self, max_count: u32) -> Option<(usize, Range<u32>)> {
        loop {
            let open = self.open.front_mut()?;
            if let Some(gap) = open.busy.find_gap(open.remaining.clone(), max_count) {
                open.remaining.start = gap.end;
                open.free_count -= gap.len() as u32;
                return Some((open.number, gap));
            }
            self.open.pop_front();
            self.selection_countdown = 0;
        }
    }

    fn find_tail(&mut self, max_count: u32, tuning: &StoreTuning) -> (usize, Range<u32>) {
        loop {
            let (number, capacity) = (self.tail, get_capacity(self.tail, tuning));
            let segment = self.extend_segment(number, 0);
            if segment.is_writable() && segment.length < capacity {
                return (number, segment.length..capacity.min(segment.length + max_count));
            }
            self.tail += 1;
        }
    }

    fn extend_segment(&mut self, number: usize, length: u32) -> &mut Segment {
        if number >= self.segments.len() {
            self.segments.resize_with(number + 1, Segment::default);
        }
        let segment = &mut self.segments[number];
        self.file_count += usize::from(segment.length == 0 && length > 0);
        segment.length = segment.length.max(length);
        segment
    }
}

/// Returns `None` if the bitmap is damaged. A checkpoint then computes it from the index.
pub async fn read_bitmap(
    context: &Context,
    usage: &SegmentUsage,
    policy: ReadPolicy,
) -> Result<Option<Bitmap>> {
    let reader = ObjectReader { context, policy, block: None };
    let mut payloads =
        reader.read_objects(Structure::SlotBitmap, usage.bitmap.iter().cloned()).await?;
    let Ok(payload) = payloads.pop().transpose() else { return Ok(None) };
    let bitmap = Bitmap::from_bytes(&payload.unwrap_or_default());
    if !is_valid_bitmap(&bitmap, usage) {
        reader.report_error(&ObjectError::Corrupt);
        return Ok(None);
    }
    Ok(Some(bitmap))
}

/// Loads a segment's bitmap for the allocator. A checkpoint frees no slots meanwhile.
pub async fn prefetch_segment(context: &Context, number: usize) -> Result<()> {
    let usage = context.slots.borrow().segments[number].committed.clone();
    if let Some(committed) = read_bitmap(context, &usage, ReadPolicy::Query).await? {
        let needs_long_gaps = context.evaluate_space_policy(|policy| policy.needs_long_gaps());
        let min_gap_length = needs_long_gaps.then_some(context.tuning.extent_blocks);
        let has_backlog = context.log.borrow().writeback.has_waiting_window(&context.tuning);
        context.slots.borrow_mut().open_segment(number, committed, min_gap_length, has_backlog);
        if needs_long_gaps || has_backlog {
            context.scheduler.charge_work(1000 + usage.used_end as usize / 4).await;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserve_of_a_segment_with_gaps_and_a_tail_needs_one_allocation() {
        let (mut allocator, tuning) = (SlotAllocator::default(), StoreTuning::default());
        allocator.extend_segment(0, 8);
        allocator.open_segment(0, Bitmap::from_bytes(&[0b0000_1111]), None, false);
        allocator.extend_segment(0, 64);
        let (number, offsets) = allocator.list_unallocated(32, &tuning).remove(0);
        allocator.segments[number].record_allocation(offsets);
        assert_eq!(allocator.list_unallocated(32, &tuning), []);
    }

    #[test]
    fn reserve_of_several_segments_is_allocated_at_once() {
        let (mut allocator, tuning) = (SlotAllocator::default(), StoreTuning::default());
        let capacity = tuning.min_segment_slots;
        let ranges = allocator.list_unallocated(6 * capacity, &tuning);
        assert_eq!(ranges, [0, 1, 2, 3].map(|number| (number, 0..capacity)));
        allocator.segments[1].record_allocation(0..capacity);
        let ranges = allocator.list_unallocated(6 * capacity, &tuning);
        assert_eq!(ranges, [0, 2, 3, 4].map(|number| (number, 0..capacity)));
    }

    #[test]
    fn backlog_skips_short_gaps_as_long_as_most_of_the_free_space_remains() {
        for (has_backlog, expected_lengths) in [(false, &[2, 3, 5, 9][..]), (true, &[5, 9])] {
            let (mut allocator, mut used) = (SlotAllocator::default(), Bitmap::default());
            [2, 6, 12, 22].into_iter().for_each(|offset| used.insert(offset));
            allocator.extend_segment(0, 23);
            allocator.open_segment(0, used, None, has_backlog);
            let gaps = std::iter::from_fn(|| allocator.take_gap(64));
            assert_eq!(Vec::from_iter(gaps.map(|gap| gap.1.len())), expected_lengths);
        }
    }

    #[test]
    fn single_free_slots_are_skipped_unless_they_are_most_of_the_free_space() {
        for (used_bits, expected_offsets) in [(0b1100_1101, &[4, 5][..]), (0b1101_0101, &[1, 3, 5])]
        {
            let mut allocator = SlotAllocator::default();
            allocator.extend_segment(0, 8);
            allocator.open_segment(0, Bitmap::from_bytes(&[used_bits]), None, false);
            let gaps = std::iter::from_fn(|| allocator.take_gap(8));
            assert_eq!(gaps.flat_map(|gap| gap.1).collect::<Vec<_>>(), expected_offsets);
        }
    }
}
