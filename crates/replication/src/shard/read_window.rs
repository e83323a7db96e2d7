//! Bounds the reads in flight on one link, and so the disk time and the bytes in front of a sync or a ping.
//!
//! An attempt counts until this link answers it, even if another member has answered the same read.

use std::time::Duration;

const MIN_BLOCK_COUNT: u64 = 16;
const INITIAL_BLOCK_COUNT: u64 = 256;
const MAX_BLOCK_COUNT: u64 = 1024;
/// A window grows only up to this queueing delay. Above this latency, it shrinks if another member is twice as fast.
const TARGET_LATENCY: Duration = Duration::from_millis(250);
/// Above this queueing delay it always shrinks. A member whose disk hangs is evicted only while another one is prompt.
const MAX_LATENCY: Duration = Duration::from_millis(600);

pub(super) struct ReadWindow {
    inflight_block_count: u64,
    limit_block_count: u64,
    /// Of the latest answered attempt.
    latency: Option<Duration>,
    /// The part of the latency that a smaller window does not remove. It is measured again at the minimum size.
    base_latency: Duration,
    /// The highest sample of `latency` since the throttle began.
    peak_latency: Option<Duration>,
    /// A read is overdue, and none has been answered since.
    has_late_read: bool,
    /// The blocks of the replies since the last check.
    pub read_block_count: u64,
}

impl Default for ReadWindow {
    fn default() -> Self {
        Self {
            inflight_block_count: 0,
            limit_block_count: INITIAL_BLOCK_COUNT,
            latency: None,
            base_latency: Duration::ZERO,
            peak_latency: None,
            has_late_read: false,
            read_block_count: 0,
        }
    }
}

impl ReadWindow {
    /// The last attempt can exceed the limit, so a read of any length fits.
    pub fn has_capacity(&self) -> bool {
        self.inflight_block_count < self.limit_block_count
    }

    pub fn is_nearly_idle(&self) -> bool {
        self.inflight_block_count < MIN_BLOCK_COUNT
    }

    /// The link with the lowest value gets the next read.
    pub fn get_load(&self) -> (bool, u64) {
        (self.has_late_read, self.inflight_block_count)
    }

    pub fn get_latency(&self) -> Option<Duration> {
        self.latency
    }

    pub fn record_attempt(&mut self, block_count: u64) {
        self.inflight_block_count += block_count;
    }

    /// While `is_throttled`, each call shrinks the window to its minimum, unless its reads cause no
    /// queueing delay. On a fast disk, the window grows back within milliseconds.
    pub fn update_throttle(&mut self, is_throttled: bool) {
        self.peak_latency = self.peak_latency.max(self.latency).filter(|_| is_throttled);
        if self.peak_latency > Some(self.base_latency * 3 / 2) {
            self.limit_block_count = MIN_BLOCK_COUNT;
        }
    }

    pub fn record_late_read(&mut self) {
        self.has_late_read = self.inflight_block_count > 0;
    }

    /// `peer_latency` is the lowest latency of the other members.
    pub fn record_reply(
        &mut self,
        block_count: u64,
        latency: Duration,
        peer_latency: Option<Duration>,
    ) {
        let is_minimal = self.limit_block_count == MIN_BLOCK_COUNT
            && self.inflight_block_count - block_count < MIN_BLOCK_COUNT;
        self.base_latency = if is_minimal { latency } else { self.base_latency.min(latency) };
        let queueing_delay = latency - self.base_latency;
        if queueing_delay > MAX_LATENCY
            || peer_latency.is_some_and(|other| latency > TARGET_LATENCY.max(2 * other))
        {
            self.limit_block_count =
                self.limit_block_count.min(self.inflight_block_count - block_count);
        } else if queueing_delay <= TARGET_LATENCY
            && 2 * self.inflight_block_count >= self.limit_block_count
        {
            self.limit_block_count += block_count;
        }
        self.limit_block_count = self.limit_block_count.clamp(MIN_BLOCK_COUNT, MAX_BLOCK_COUNT);
        self.inflight_block_count -= block_count;
        self.read_block_count += block_count;
        (self.latency, self.has_late_read) = (Some(latency), false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_opens_fully_on_a_slow_disk_whose_latency_does_not_depend_on_its_load() {
        let (mut window, mut round_block_count) = (ReadWindow::default(), 0);
        for latency_ms in [1, 1].into_iter().chain([700; 12]) {
            round_block_count = window.inflight_block_count;
            for index in 0..=round_block_count {
                if index > 0 {
                    window.record_reply(1, Duration::from_millis(latency_ms), None);
                }
                while window.has_capacity() {
                    window.record_attempt(1);
                }
            }
        }
        assert_eq!(round_block_count, MAX_BLOCK_COUNT);
    }
}
