//! Allocates host space ahead of the slot allocator, because only a write that has its space is staged.

use super::budget::SpaceCharge;
use super::monitor::Pressure;
use super::release::{build_punch, start_release};
use crate::Result;
use crate::context::Context;
use crate::directory::AbsentFile;
use crate::disk::{DiskOperation, FileKind};
use crate::slot::{build_file_id, to_byte_range};

/// The reserve follows the blocks written since the store was last idle, divided by this.
const GROWTH_DIVISOR: u64 = 8;

/// Positions count the store's written blocks.
#[derive(Default)]
pub struct SlotReserve {
    idle_block_count: u64,
    next_check_block_count: u64,
}

impl SlotReserve {
    /// The allocator has changed which slots come next.
    pub fn request_check(&mut self) {
        self.next_check_block_count = 0;
    }
}

/// Returns the number of slots to keep allocated, if a check is due.
pub fn poll_reserve_check(context: &Context) -> Option<u32> {
    let (block_count, tuning) = (context.log.borrow().appended.block_count, &context.tuning);
    let has_space = context.get_pressure() != Pressure::Full;
    let reserve = &mut context.slots.borrow_mut().reserve;
    let recent_count = block_count - reserve.idle_block_count;
    (has_space && recent_count > 0 && block_count >= reserve.next_check_block_count).then(|| {
        let slot_count = (recent_count / GROWTH_DIVISOR)
            .clamp(tuning.min_reserve_slots, tuning.max_reserve_slots);
        reserve.next_check_block_count = block_count + slot_count.div_ceil(4);
        slot_count as u32
    })
}

/// An error only leaves the next writes unstaged. They then report it.
pub async fn extend_slot_reserve(context: &Context, slot_count: u32) -> Result<()> {
    let find_range = || context.slots.borrow_mut().find_unallocated(slot_count, &context.tuning);
    while let Some((number, offsets)) = find_range() {
        let file = build_file_id(FileKind::Segment, number);
        let (offset, length) = to_byte_range(&offsets);
        let mut charge = SpaceCharge::new(context.space.borrow().get_budget().clone());
        let growth_bytes = context.slots.borrow().segments[number].estimate_growth_bytes(&offsets);
        charge.add_bytes(growth_bytes);
        context.space.borrow_mut().preallocated_bytes += growth_bytes;
        let request =
            context.directory().start_request(DiskOperation::Allocate { file, offset, length });
        if request.await.is_err() {
            tracing::debug!("store cannot allocate space for its next writes");
            context.space.borrow_mut().preallocated_bytes = 0;
            break;
        }
        context.slots.borrow_mut().segments[number].record_allocation(offsets);
        context.log.borrow_mut().unsynced_allocations.insert(file);
    }
    Ok(())
}

/// Returns the space after the end of each segment, for a store that has become idle.
pub async fn release_slot_reserve(context: &Context) -> Result<()> {
    context.slots.borrow_mut().reserve.idle_block_count = context.log.borrow().appended.block_count;
    let segment_count = context.slots.borrow().segments.len();
    for number in 0..segment_count {
        let get_reserved = || {
            let segment = &context.slots.borrow().segments[number];
            Some(segment.length..segment.allocated.end).filter(|_| segment.is_writable())
        };
        let Some(offsets) = get_reserved().filter(|offsets| !offsets.is_empty()) else { continue };
        start_release(context, &[number]).await;
        let punch = build_punch(build_file_id(FileKind::Segment, number), offsets);
        context.directory().execute_all("punch hole", [punch], AbsentFile::Ignore).await?;
        context.slots.borrow_mut().finish_release(number);
    }
    Ok(())
}
