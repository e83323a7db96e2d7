//! Limits the large transfers of one direction while a shard also has small requests, which wait behind them on
//! the links. See `journal/bulk-writes.md`.

use std::time::{Duration, Instant};

/// Bulk transfers are limited for this long after a small request.
const LIMIT_PERIOD: Duration = Duration::from_millis(500);
/// The queueing delay that bulk transfers may add, besides half of their base latency.
const TARGET_DELAY: Duration = Duration::from_micros(300);
/// A standing queue would pass for base latency, so the window starts again from its minimum this often.
const BASE_LATENCY_LIFETIME: Duration = Duration::from_secs(1);

/// Sizes the bulk transfers in flight by their own latency.
pub(super) struct BulkWindow {
    min_block_count: u64,
    limit_block_count: u64,
    small_request_at: Option<Instant>,
    /// The lowest latency since that instant.
    base_latency: Option<(Instant, Duration)>,
}

impl BulkWindow {
    pub fn new(min_block_count: u64) -> Self {
        Self {
            min_block_count,
            limit_block_count: min_block_count,
            small_request_at: None,
            base_latency: None,
        }
    }

    pub fn record_small_request(&mut self, now: Instant) {
        self.small_request_at = Some(now);
    }

    pub fn is_limiting(&self, now: Instant) -> bool {
        self.small_request_at.is_some_and(|request_at| now < request_at + LIMIT_PERIOD)
    }

    pub fn has_capacity(&self, now: Instant, in_flight_block_count: u64) -> bool {
        in_flight_block_count < self.limit_block_count || !self.is_limiting(now)
    }

    /// `in_flight_block_count` includes the `block_count` of the transfer that has ended.
    pub fn record_completion(
        &mut self,
        now: Instant,
        started_at: Instant,
        block_count: u64,
        in_flight_block_count: u64,
    ) {
        let latency = now - started_at;
        if self.base_latency.take_if(|(since, _)| *since + BASE_LATENCY_LIFETIME <= now).is_some() {
            self.limit_block_count = self.min_block_count;
        }
        let (_, base_latency) = self.base_latency.get_or_insert((now, latency));
        *base_latency = latency.min(*base_latency);
        let step = block_count.div_ceil(4);
        if latency > *base_latency * 3 / 2 + TARGET_DELAY {
            self.limit_block_count =
                self.limit_block_count.saturating_sub(step).max(self.min_block_count);
        } else if 2 * in_flight_block_count > self.limit_block_count {
            self.limit_block_count += step;
        }
    }
}
