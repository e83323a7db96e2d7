//! Lets a single write wait for the next one, so that both share their messages.
//!
//! The messages of a single write cost several times as much CPU time as its bytes do. Waiting pays only if the
//! client sends its next write at its own pace. A client that first needs a reply would only lose time, so each
//! batch is scored, and a low score suspends the waiting. See `journal/light-volumes.md`.

use std::time::{Duration, Instant};

pub(super) const MAX_WAIT: Duration = Duration::from_micros(600);
/// Writes that are closer together come from a burst, or follow their replies.
const MIN_USEFUL_WAIT: Duration = Duration::from_micros(50);
/// A batch adds 1 to the score if its wait was useful, and otherwise subtracts 1.
const INITIAL_SCORE: u32 = 2;
const MAX_SCORE: u32 = 32;
/// The client of a flush or a read may have waited for an earlier write.
const URGENT_BATCH_PENALTY: u32 = 4;
/// A score of 0 suspends the waiting for this many batches. The count doubles until the score has reached its maximum.
const MIN_SUSPENDED_BATCH_COUNT: u32 = 256;
const MAX_SUSPENDED_BATCH_COUNT: u32 = 8192;

pub(super) struct WritePairing {
    pub is_enabled: bool,
    score: u32,
    /// The remainder of the current suspension, and the length of the next.
    suspended_batch_count: u32,
    next_suspended_batch_count: u32,
    waiting_since: Option<Instant>,
}

impl WritePairing {
    pub fn new() -> Self {
        Self {
            is_enabled: false,
            score: INITIAL_SCORE,
            suspended_batch_count: 0,
            next_suspended_batch_count: MIN_SUSPENDED_BATCH_COUNT,
            waiting_since: None,
        }
    }

    /// Whether most recent writes came at the client's own pace.
    pub fn is_established(&self) -> bool {
        self.is_enabled && self.score > MAX_SCORE / 4
    }

    /// Call it while the batch consists of one small write. Returns whether that write waits.
    pub fn hold_write(&mut self, now: Instant) -> bool {
        self.is_enabled
            && self.suspended_batch_count == 0
            && now < *self.waiting_since.get_or_insert(now) + MAX_WAIT
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.waiting_since.map(|waiting_since| waiting_since + MAX_WAIT)
    }

    /// Call it once for each batch, when it no longer waits in [`Self::hold_write`].
    pub fn record_batch(&mut self, now: Instant, request_count: usize, has_urgent_request: bool) {
        let wait = self.waiting_since.take().map_or(Duration::ZERO, |since| now - since);
        if !self.is_enabled {
            return;
        }
        if self.suspended_batch_count > 0 {
            self.suspended_batch_count -= 1;
            return;
        }
        self.score = if has_urgent_request {
            self.score.saturating_sub(URGENT_BATCH_PENALTY)
        } else if request_count > 1 && wait >= MIN_USEFUL_WAIT {
            MAX_SCORE.min(self.score + 1)
        } else {
            self.score - 1
        };
        if self.score == MAX_SCORE {
            self.next_suspended_batch_count = MIN_SUSPENDED_BATCH_COUNT;
        } else if self.score == 0 {
            (self.score, self.suspended_batch_count) =
                (INITIAL_SCORE, self.next_suspended_batch_count);
            self.next_suspended_batch_count =
                MAX_SUSPENDED_BATCH_COUNT.min(2 * self.suspended_batch_count);
        }
    }
}
