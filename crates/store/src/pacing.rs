//! Spreads maintenance over time while clients are active.
//!
//! The replicas of a shard reach each checkpoint at the same write. Run at full speed, those
//! checkpoints occupy three cores for several milliseconds, which sets the tail latency.

use std::time::{Duration, Instant};

use crate::context::Context;
use crate::maintenance::{MemtableLevel, get_memtable_level};

/// Maintenance gets a slice after this many written blocks or this long, whichever comes first.
const BLOCKS_PER_SLICE: u64 = 128;
const MAX_PAUSE: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Pacer {
    last_request_at: Option<Instant>,
    /// The time of the last slice, and the store's written block count at that time.
    last_slice: Option<(Instant, u64)>,
}

impl Pacer {
    pub fn record_client_request(&mut self, now: Instant) {
        self.last_request_at = Some(now);
    }

    pub fn get_slice_time(&self, now: Instant, context: &Context) -> Option<Instant> {
        if !context.scheduler.is_paced_task_waiting() {
            return None;
        }
        let block_count = context.log.borrow().appended.block_count;
        Some(match (self.last_slice, self.last_request_at) {
            (Some((slice_at, slice_block_count)), Some(request_at))
                if block_count < slice_block_count + BLOCKS_PER_SLICE
                    && get_memtable_level(context) == MemtableLevel::Normal =>
            {
                slice_at.min(request_at) + MAX_PAUSE
            }
            _ => now,
        })
    }

    pub fn handle_timeout(&mut self, now: Instant, context: &Context) {
        if self.get_slice_time(now, context).is_some_and(|slice_at| slice_at <= now) {
            self.last_slice = Some((now, context.log.borrow().appended.block_count));
            context.scheduler.resume_paced_task();
        }
    }
}
