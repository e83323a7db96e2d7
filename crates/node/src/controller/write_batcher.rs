//! Decides whether a connection's writes wait to form a batch, and whether polling for them pays.
//!
//! One rule holds at every rate. A client that keeps its queue full sends as fast as it gets replies,
//! so its writes leave at once and its event loops poll. Any other client has its own rate, so its
//! writes wait for the replies to the previous batch, which saves CPU time. See `journal/pacing.md`.

use std::time::{Duration, Instant};

/// The longest time between two batches.
const MAX_BATCH_INTERVAL: Duration = Duration::from_micros(150);
/// A batch of this size leaves at once, so a client with a backlog does not wait for the interval.
const MAX_BATCH_BYTES: u64 = 512 << 10;
/// The depth is evaluated once in this time.
const WINDOW_DURATION: Duration = Duration::from_millis(20);
/// The same peak depth in this many consecutive windows is the size of the client's queue.
const MIN_EQUAL_PEAK_COUNT: u32 = 4;
/// A queue is full at this ratio of mean depth to size. Below it, the client could keep its rate at
/// twice the latency, which is what waiting for one earlier batch can cost.
const MIN_FULL_DEPTH_RATIO: f32 = 0.45;
/// With fewer requests in a window, as from a client that only flushes, polling saves little of their time.
const MIN_FULL_REQUEST_COUNT: usize = 20;

pub struct WriteBatcher {
    client_queue: ClientQueue,
    dispatched_at: Instant,
    batch: Batch,
}

/// The requests that have not been dispatched.
#[derive(Default)]
struct Batch {
    request_count: usize,
    size_bytes: u64,
    has_urgent_request: bool,
}

impl WriteBatcher {
    pub fn new(now: Instant) -> Self {
        Self { client_queue: ClientQueue::new(now), dispatched_at: now, batch: Batch::default() }
    }

    /// `write_bytes` is absent unless the request is a write without FUA.
    pub fn record_request(&mut self, write_bytes: Option<u64>) {
        self.client_queue.window.request_count += 1;
        self.batch.request_count += 1;
        self.batch.size_bytes += write_bytes.unwrap_or(0);
        self.batch.has_urgent_request |= write_bytes.is_none();
    }

    /// `depth` counts the unanswered requests. Returns `true` after each window with a full queue.
    pub fn record_depth(&mut self, now: Instant, depth: usize) -> bool {
        self.client_queue.record_depth(now, depth)
    }

    /// Returns whether the queued requests leave now. They wait only while earlier ones are in flight.
    pub fn poll_dispatch(&mut self, now: Instant) -> bool {
        let Some(deadline) = self.get_deadline() else { return true };
        let is_waiting = now < deadline
            && self.client_queue.depth > self.batch.request_count
            && self.batch.size_bytes < MAX_BATCH_BYTES
            && !(self.client_queue.is_full || self.batch.has_urgent_request);
        if !is_waiting {
            (self.dispatched_at, self.batch) = (now, Batch::default());
        }
        !is_waiting
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        (self.batch.request_count > 0).then(|| self.dispatched_at + MAX_BATCH_INTERVAL)
    }
}

/// Infers from the count of unanswered requests how many the client allows, and whether that limits it.
struct ClientQueue {
    depth: usize,
    depth_changed_at: Instant,
    window: DepthWindow,
    previous_peak_depth: usize,
    /// The consecutive windows that had `previous_peak_depth`.
    equal_peak_count: u32,
    /// Kept until the depth exceeds it or another size is inferred.
    size: Option<usize>,
    /// In the previous window.
    is_full: bool,
}

struct DepthWindow {
    started_at: Instant,
    peak_depth: usize,
    /// The integral of the depth.
    request_seconds: f32,
    request_count: usize,
}

impl DepthWindow {
    fn new(started_at: Instant, depth: usize) -> Self {
        Self { started_at, peak_depth: depth, request_seconds: 0.0, request_count: 0 }
    }
}

impl ClientQueue {
    fn new(now: Instant) -> Self {
        Self {
            depth: 0,
            depth_changed_at: now,
            window: DepthWindow::new(now, 0),
            previous_peak_depth: 0,
            equal_peak_count: 0,
            size: None,
            is_full: false,
        }
    }

    /// Returns whether this ends a window in which the queue was full.
    fn record_depth(&mut self, now: Instant, depth: usize) -> bool {
        self.window.request_seconds +=
            self.depth as f32 * (now - self.depth_changed_at).as_secs_f32();
        self.window.peak_depth = self.window.peak_depth.max(depth);
        (self.depth, self.depth_changed_at) = (depth, now);
        let elapsed = now - self.window.started_at;
        if elapsed < WINDOW_DURATION {
            return false;
        }
        let window = std::mem::replace(&mut self.window, DepthWindow::new(now, depth));
        self.update_size(window.peak_depth);
        let mean_depth = window.request_seconds / elapsed.as_secs_f32();
        self.is_full = window.request_count >= MIN_FULL_REQUEST_COUNT
            && self.size.is_some_and(|size| mean_depth >= MIN_FULL_DEPTH_RATIO * size as f32);
        self.is_full
    }

    fn update_size(&mut self, peak_depth: usize) {
        let is_equal = std::mem::replace(&mut self.previous_peak_depth, peak_depth) == peak_depth;
        self.equal_peak_count = if is_equal { self.equal_peak_count.saturating_add(1) } else { 1 };
        self.size = if self.equal_peak_count >= MIN_EQUAL_PEAK_COUNT {
            Some(peak_depth)
        } else {
            self.size.filter(|size| peak_depth <= *size)
        };
    }
}

#[cfg(test)]
mod tests;
