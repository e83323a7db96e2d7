//! Allocates host space ahead of the slot allocator, because only a write that has its space is staged.
//!
//! A write without its space is acknowledged only after the whole backlog. A slow device delays allocations too, so
//! a busy store keeps space for as many writes as the staging ring can take. See `journal/slow-disk.md`.

use std::ops::Range;

use super::budget::SpaceCharge;
use super::monitor::Pressure;
use super::release::{build_punch, start_release};
use crate::Result;
use crate::context::Context;
use crate::directory::AbsentFile;
use crate::disk::{DiskOperation, FileKind};
use crate::slot::{SLOT_BYTES, build_file_id, to_byte_range};

/// The reserve follows the blocks written since the store was last idle, divided by this.
const GROWTH_DIVISOR: u64 = 8;
/// The lookahead takes at most the store's data, and the disk's free space, divided by these.
const DATA_DIVISOR: u64 = 4;
const FREE_SPACE_DIVISOR: u64 = 16;

/// Positions count the store's written blocks.
#[derive(Default)]
pub struct SlotReserve {
    idle_block_count: u64,
    next_check_block_count: u64,
    /// The starts of the previous and the current interval between space checks.
    interval_starts: [u64; 2],
}

impl SlotReserve {
    pub fn start_interval(&mut self, block_count: u64) {
        self.interval_starts = [self.interval_starts[1], block_count];
    }

    /// The allocator has changed which slots come next.
    pub fn request_check(&mut self) {
        self.next_check_block_count = 0;
    }
}

/// The blocks that were written in the previous or the current interval between space checks, whichever are more.
pub fn count_recent_blocks(context: &Context) -> u64 {
    let [previous, current] = context.slots.borrow().reserve.interval_starts;
    (current - previous).max(context.log.borrow().appended.block_count - current)
}

/// The recent blocks, as far as the disk has space to spare for as many again.
pub fn count_lookahead_slots(context: &Context) -> u64 {
    count_recent_blocks(context).min(count_max_lookahead_slots(context))
}

fn count_max_lookahead_slots(context: &Context) -> u64 {
    let free_count = context.space.borrow().count_spare_bytes(&context.tuning) / SLOT_BYTES;
    let data_count = context.contents.borrow().indexed_blocks;
    (data_count / DATA_DIVISOR)
        .min(free_count / FREE_SPACE_DIVISOR)
        .min(context.tuning.max_lookahead_slots)
}

/// For a store that has just opened. As spare slots, the space that it had allocated ahead would take the next
/// writes or be released, while the store allocated as much again.
pub fn restore_slot_reserve(context: &Context) {
    // The allocations exceed the lookahead, and have reduced the free space on which it depends.
    let max_count = 2 * count_max_lookahead_slots(context);
    context.slots.borrow_mut().restore_reserve(max_count, &context.tuning);
}

/// Returns the number of slots to keep allocated, if a check is due.
pub fn poll_reserve_check(context: &Context) -> Option<u32> {
    let (block_count, tuning) = (context.log.borrow().appended.block_count, &context.tuning);
    let has_space = context.get_pressure() != Pressure::Full;
    let SlotReserve { idle_block_count, next_check_block_count, .. } =
        context.slots.borrow().reserve;
    let recent_count = block_count - idle_block_count;
    (has_space && recent_count > 0 && block_count >= next_check_block_count).then(|| {
        let slot_count = (recent_count / GROWTH_DIVISOR)
            .clamp(tuning.min_reserve_slots, tuning.max_reserve_slots)
            .max(count_lookahead_slots(context));
        let check_interval = slot_count.min(tuning.max_reserve_slots).div_ceil(4);
        context.slots.borrow_mut().reserve.next_check_block_count = block_count + check_interval;
        slot_count as u32
    })
}

/// An error only leaves the next writes unstaged. They then report it.
pub async fn extend_slot_reserve(context: &Context, slot_count: u32) -> Result<()> {
    let start_allocation = |(number, offsets): (usize, Range<u32>)| {
        let file = build_file_id(FileKind::Segment, number);
        let (offset, length) = to_byte_range(&offsets);
        let mut charge = SpaceCharge::new(context.space.borrow().get_budget().clone());
        let growth_bytes = context.slots.borrow().segments[number].estimate_growth_bytes(&offsets);
        charge.add_bytes(growth_bytes);
        context.space.borrow_mut().preallocated_bytes += growth_bytes;
        let request =
            context.directory().start_request(DiskOperation::Allocate { file, offset, length });
        (number, offsets, charge, request)
    };
    let mut has_failed = false;
    while !has_failed {
        let ranges = context.slots.borrow_mut().list_unallocated(slot_count, &context.tuning);
        if ranges.is_empty() {
            return Ok(());
        }
        let allocations = Vec::from_iter(ranges.into_iter().map(start_allocation));
        for (number, offsets, _charge, request) in allocations {
            if request.await.is_err() {
                has_failed = true;
                continue;
            }
            context.slots.borrow_mut().segments[number].record_allocation(offsets);
            let file = build_file_id(FileKind::Segment, number);
            context.log.borrow_mut().unsynced_allocations.insert(file);
        }
    }
    tracing::debug!("store cannot allocate space for its next writes");
    context.space.borrow_mut().preallocated_bytes = 0;
    Ok(())
}

/// Returns the space after the end of each segment, for a store that has become idle.
pub async fn release_slot_reserve(context: &Context) -> Result<()> {
    context.slots.borrow_mut().reserve.idle_block_count = context.log.borrow().appended.block_count;
    let segment_count = context.slots.borrow().segments.len();
    for number in 0..segment_count {
        let get_reserved = || {
            let segment = &context.slots.borrow().segments[number];
            Some(segment.length..segment.reserved_end).filter(|_| segment.is_writable())
        };
        let Some(offsets) = get_reserved().filter(|offsets| !offsets.is_empty()) else { continue };
        start_release(context, &[number]).await;
        let punch = build_punch(build_file_id(FileKind::Segment, number), offsets);
        context.directory().execute_all("punch hole", [punch], AbsentFile::Ignore).await?;
        context.slots.borrow_mut().finish_release(number);
    }
    Ok(())
}
