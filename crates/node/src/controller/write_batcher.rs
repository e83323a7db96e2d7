//! Decides whether a connection's writes wait to form a batch, and whether polling for them pays.
//!
//! A client that keeps its queue full sends as fast as it gets replies, so latency sets its rate. Any other
//! client has its own rate, and small batches and polling only cost CPU time. See `journal/pacing.md`.

use std::time::{Duration, Instant};

const WINDOW_DURATION: Duration = Duration::from_millis(20);
/// The peak depth is that of the last one or two periods of this many windows.
const PEAK_WINDOW_COUNT: u32 = 10;
/// A depth-limited client reaches its peak depth in every window, and has at least this share of it on average.
const MIN_MEAN_DEPTH_RATIO: f32 = 0.45;
/// A client is depth-limited if that held in this many of the last eight windows.
const MIN_LIMITED_WINDOW_COUNT: u32 = 5;
/// With fewer requests in a window, polling saves a small part of their time.
const MIN_REQUEST_COUNT: usize = 20;
/// With more, batching and sleeping lengthen the tail, so the client is treated as depth-limited.
const MAX_BATCHED_REQUEST_COUNT: usize = 600;
/// The longest time between two batches.
const BATCH_INTERVAL: Duration = Duration::from_micros(400);
const MAX_BATCH_BYTES: u64 = 512 << 10;

pub struct WriteBatcher {
    /// One bit for each window.
    limited_windows: u8,
    window_peak_depth: usize,
    depth: usize,
    depth_changed_at: Instant,
    window_started_at: Instant,
    /// The integral of the depth over the window.
    request_seconds: f32,
    request_count: usize,
    window_count: u32,
    /// Of the current and the previous period.
    peak_depths: [usize; 2],
    dispatched_at: Instant,
    queued_count: usize,
    queued_bytes: u64,
    has_urgent_request: bool,
}

impl WriteBatcher {
    pub fn new(now: Instant) -> Self {
        Self {
            limited_windows: 0,
            window_peak_depth: 0,
            depth: 0,
            depth_changed_at: now,
            window_started_at: now,
            request_seconds: 0.0,
            request_count: 0,
            window_count: 0,
            peak_depths: [0; 2],
            dispatched_at: now,
            queued_count: 0,
            queued_bytes: 0,
            has_urgent_request: false,
        }
    }

    /// `write_bytes` is absent unless the request is a write without FUA.
    pub fn record_request(&mut self, write_bytes: Option<u64>) {
        self.request_count += 1;
        self.queued_count += 1;
        self.queued_bytes += write_bytes.unwrap_or(0);
        self.has_urgent_request |= write_bytes.is_none();
    }

    /// `depth` counts the unanswered requests. Returns `true` once in each window of a depth-limited client.
    pub fn record_depth(&mut self, now: Instant, depth: usize) -> bool {
        self.request_seconds += self.depth as f32 * (now - self.depth_changed_at).as_secs_f32();
        (self.depth, self.depth_changed_at) = (depth, now);
        self.window_peak_depth = self.window_peak_depth.max(depth);
        let elapsed = now - self.window_started_at;
        if elapsed < WINDOW_DURATION {
            return false;
        }
        let peak_depth = std::mem::replace(&mut self.window_peak_depth, depth);
        self.peak_depths[0] = self.peak_depths[0].max(peak_depth);
        let is_limited = self.request_count >= MIN_REQUEST_COUNT
            && self.peak_depths.iter().all(|other| peak_depth >= other - other / 16)
            && self.request_seconds
                >= MIN_MEAN_DEPTH_RATIO * peak_depth as f32 * elapsed.as_secs_f32();
        let is_limited = is_limited || self.request_count > MAX_BATCHED_REQUEST_COUNT;
        self.limited_windows = self.limited_windows << 1 | u8::from(is_limited);
        (self.window_started_at, self.request_seconds, self.request_count) = (now, 0.0, 0);
        self.window_count = (self.window_count + 1) % PEAK_WINDOW_COUNT;
        if self.window_count == 0 {
            self.peak_depths = [depth, self.peak_depths[0]];
        }
        self.is_depth_limited()
    }

    fn is_depth_limited(&self) -> bool {
        self.limited_windows.count_ones() >= MIN_LIMITED_WINDOW_COUNT
    }

    /// Returns whether the queued requests leave now. They wait only while earlier ones are in flight.
    pub fn poll_dispatch(&mut self, now: Instant) -> bool {
        let is_waiting = self.get_deadline().is_some_and(|deadline| now < deadline)
            && self.depth > self.queued_count
            && self.queued_bytes < MAX_BATCH_BYTES
            && !(self.is_depth_limited() || self.has_urgent_request);
        if !is_waiting && self.queued_count > 0 {
            (self.dispatched_at, self.queued_count, self.queued_bytes, self.has_urgent_request) =
                (now, 0, 0, false);
        }
        !is_waiting
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        (self.queued_count > 0).then(|| self.dispatched_at + BATCH_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_micros(50);

    /// Returns whether polling was allowed during one second with one request in each step.
    fn allows_polling(get_depth: impl Fn(u32) -> u32) -> bool {
        let start = Instant::now();
        let mut batcher = WriteBatcher::new(start);
        (0..20_000).any(|step| {
            batcher.record_request(Some(4096));
            batcher.record_depth(start + step * STEP, get_depth(step) as usize)
        })
    }

    #[test]
    fn only_a_client_that_keeps_its_queue_full_allows_polling() {
        assert!(allows_polling(|step| u32::from(step % 3 > 0)));
        assert!(allows_polling(|step| 64 - step % 32));
        assert!(!allows_polling(|step| u32::from(step % 3 == 0)));
        assert!(!allows_polling(|step| if step % 2000 == 0 { 30 } else { 20 }));
    }

    #[test]
    fn write_waits_only_behind_another_and_only_until_the_deadline() {
        let start = Instant::now();
        let mut batcher = WriteBatcher::new(start);
        let submit_request = |batcher: &mut WriteBatcher, write_bytes, depth| {
            batcher.record_request(write_bytes);
            batcher.record_depth(start, depth);
            batcher.poll_dispatch(start)
        };
        assert!(submit_request(&mut batcher, Some(4096), 1));
        assert!(!submit_request(&mut batcher, Some(4096), 2));
        assert!(submit_request(&mut batcher, None, 3));
        assert!(submit_request(&mut batcher, Some(MAX_BATCH_BYTES), 4));
        assert!(!submit_request(&mut batcher, Some(4096), 5));
        assert!(batcher.poll_dispatch(batcher.get_deadline().unwrap()));
        assert_eq!(batcher.get_deadline(), None);
    }
}
