//! The spare space that a store borrows from its disk. With more free slots in each segment, small writes
//! form longer runs and so fewer device requests. See `journal/free-space.md`.

use std::time::Instant;

use crate::StoreTuning;

/// A longer write is an efficient device request by itself.
const MAX_SMALL_WRITE_BLOCKS: u64 = 4;

/// A store may borrow one slot for each block of small writes in the current or the previous period.
#[derive(Default)]
pub struct SpaceLoan {
    current_block_count: u64,
    previous_block_count: u64,
    pub period_end: Option<Instant>,
}

impl SpaceLoan {
    pub fn record_write(&mut self, block_count: u64) {
        if block_count <= MAX_SMALL_WRITE_BLOCKS {
            self.current_block_count += block_count;
        }
    }

    pub fn get_slot_count(&self) -> u64 {
        self.current_block_count.max(self.previous_block_count)
    }

    /// Returns whether the loan has shrunk.
    pub fn handle_timeout(&mut self, now: Instant, tuning: &StoreTuning) -> bool {
        let slot_count = self.get_slot_count();
        if self.period_end.take_if(|end| *end <= now).is_some() {
            self.previous_block_count = std::mem::take(&mut self.current_block_count);
        }
        if self.get_slot_count() > 0 {
            self.period_end.get_or_insert(now + tuning.loan_period);
        }
        self.get_slot_count() < slot_count
    }
}
