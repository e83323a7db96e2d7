//! The spare space that a store borrows from its disk. With more free slots in each segment, small writes
//! form longer runs and so fewer device requests. See `journal/free-space.md`. Large writes borrow space so that
//! they need not fill the short gaps of an aged store. See `journal/aged-scans.md`.

use std::time::Instant;

use crate::StoreTuning;

/// A longer write is an efficient device request by itself.
const MAX_SMALL_WRITE_BLOCKS: u64 = 4;

/// Blocks or slots, by the size of their writes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct BlockCounts {
    pub small: u64,
    pub large: u64,
}

/// A store may borrow one slot for each block of small or large writes in the current or the previous period.
#[derive(Default)]
pub struct SpaceLoan {
    current: BlockCounts,
    previous: BlockCounts,
    pub period_end: Option<Instant>,
    /// The blocks of large writes less those of the others, within the size of a small segment.
    large_balance: i64,
}

impl SpaceLoan {
    pub fn record_write(&mut self, block_count: u64, tuning: &StoreTuning) {
        let is_large = block_count >= tuning.extent_blocks.into();
        if is_large {
            self.current.large += block_count;
        } else if block_count <= MAX_SMALL_WRITE_BLOCKS {
            self.current.small += block_count;
        }
        let change = if is_large { block_count as i64 } else { -(block_count as i64) };
        let bound = i64::from(tuning.min_segment_slots / 2);
        self.large_balance = (self.large_balance + change).clamp(-bound, bound);
    }

    pub fn record_defragmentation(&mut self, block_count: u64) {
        self.current.large += block_count;
    }

    /// Whether most of the recent blocks came in large writes.
    pub fn has_large_writes(&self) -> bool {
        self.large_balance > 0
    }

    pub fn get_slot_counts(&self) -> BlockCounts {
        BlockCounts {
            small: self.current.small.max(self.previous.small),
            large: self.current.large.max(self.previous.large),
        }
    }

    /// Returns whether the loan has shrunk.
    pub fn handle_timeout(&mut self, now: Instant, tuning: &StoreTuning) -> bool {
        let slot_counts = self.get_slot_counts();
        if self.period_end.take_if(|end| *end <= now).is_some() {
            self.previous = std::mem::take(&mut self.current);
        }
        if self.get_slot_counts() != BlockCounts::default() {
            self.period_end.get_or_insert(now + tuning.loan_period);
        }
        self.get_slot_counts() != slot_counts
    }
}
