//! The changes that have no sequence yet.
//!
//! A link delivers its frames in order, so a read, a ping or a small write waits for every byte that was sequenced
//! before it. While a shard has such small requests, its *bulk* writes therefore wait here, and only a short window of
//! them is in flight. Other changes pass them, unless they overlap. See `journal/bulk-writes.md`.

use std::collections::VecDeque;
use std::time::Instant;

use pipevol_protocol::Sequence;

use super::bulk_window::BulkWindow;
use super::log::{MutationLog, count_data_blocks};
use super::write_fence::QueuedChange;
use crate::exchange::Change;

/// Bounds the search for overlaps. Further changes wait in order.
const MAX_DEFERRED_COUNT: usize = 512;

struct SequencedWrite {
    sequence: Sequence,
    block_count: u64,
    sequenced_at: Instant,
}

pub(super) struct ChangeQueue {
    arrived: VecDeque<QueuedChange>,
    /// They precede every change in `arrived` that they overlap.
    deferred: VecDeque<QueuedChange>,
    min_bulk_block_count: u64,
    window: BulkWindow,
    /// The bulk writes that were sequenced while `window` was limiting.
    in_flight: VecDeque<SequencedWrite>,
    in_flight_block_count: u64,
}

impl ChangeQueue {
    /// A request is bulk if it fills half of a frame of `frame_block_count` blocks.
    pub fn new(frame_block_count: u64) -> Self {
        Self {
            arrived: VecDeque::new(),
            deferred: VecDeque::new(),
            min_bulk_block_count: (frame_block_count / 2).max(2),
            window: BulkWindow::new(4 * frame_block_count),
            in_flight: VecDeque::new(),
            in_flight_block_count: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.arrived.is_empty() && self.deferred.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &QueuedChange> {
        self.deferred.iter().chain(&self.arrived)
    }

    pub fn retain(&mut self, is_kept: impl Fn(&QueuedChange) -> bool + Copy) {
        self.arrived.retain(is_kept);
        self.deferred.retain(is_kept);
    }

    /// A client has asked to read or write `block_count` blocks.
    pub fn record_request(&mut self, now: Instant, block_count: u64) {
        if (1..self.min_bulk_block_count).contains(&block_count) {
            self.window.record_small_request(now);
        }
    }

    pub fn push_back(&mut self, now: Instant, queued: QueuedChange) {
        self.record_request(now, count_written_blocks(&queued));
        self.arrived.push_back(queued);
    }

    /// Returns a change that was popped.
    pub fn push_front(&mut self, queued: QueuedChange) {
        self.deferred.push_front(queued);
    }

    pub fn pop_front(&mut self, now: Instant) -> Option<QueuedChange> {
        let must_wait = !self.window.has_capacity(now, self.in_flight_block_count);
        let is_deferred = |queued: &QueuedChange| {
            must_wait && count_written_blocks(queued) >= self.min_bulk_block_count
        };
        if let Some(queued) = self.deferred.pop_front_if(|queued| !is_deferred(queued)) {
            return Some(queued);
        }
        while is_deferred(self.arrived.front()?) {
            if self.deferred.len() >= MAX_DEFERRED_COUNT {
                return None;
            }
            self.deferred.extend(self.arrived.pop_front());
        }
        self.arrived
            .pop_front_if(|queued| !self.deferred.iter().any(|earlier| earlier.overlaps(queued)))
    }

    /// A client's write of `block_count` blocks has got `sequence`.
    pub fn record_sequence(&mut self, now: Instant, sequence: Sequence, block_count: u64) {
        if block_count >= self.min_bulk_block_count && self.window.is_limiting(now) {
            self.in_flight_block_count += block_count;
            self.in_flight.push_back(SequencedWrite { sequence, block_count, sequenced_at: now });
        }
    }

    pub fn record_commits(&mut self, now: Instant, log: &MutationLog) {
        // A new epoch may have a shorter log.
        let is_finished = |write: &mut SequencedWrite| {
            write.sequence <= log.committed_sequence() || log.entry_count() == 0
        };
        while let Some(write) = self.in_flight.pop_front_if(is_finished) {
            self.window.record_completion(
                now,
                write.sequenced_at,
                write.block_count,
                self.in_flight_block_count,
            );
            self.in_flight_block_count -= write.block_count;
        }
    }
}

fn count_written_blocks(queued: &QueuedChange) -> u64 {
    match &queued.change {
        Change::Whole(mutation) => count_data_blocks(mutation),
        Change::Partial { .. } => 1,
    }
}
