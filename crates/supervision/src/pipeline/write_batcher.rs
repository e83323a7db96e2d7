//! Decides whether a connection's writes wait to form a batch, and whether polling for them pays.
//!
//! One rule holds at every rate. A client that keeps its queue full sends as fast as it gets replies,
//! so its writes leave at once and its event loops poll. Any other client has its own rate, so its
//! writes wait for the replies to the previous batch, which saves CPU time. While such a client sends
//! only writes, they wait in its socket or ring, where they wake no thread. See `journal/wake-ups.md`.
//! A client that is too slow for such batches gets those of [`WritePairing`] instead.

mod client_queue;
mod write_pairing;

use std::time::{Duration, Instant};

use self::client_queue::ClientQueue;
use self::write_pairing::WritePairing;

/// The longest time between two batches.
const MAX_BATCH_INTERVAL: Duration = Duration::from_micros(400);
/// The interval shrinks to keep this size. With a larger one, a late timer lets the client fill its socket.
const TARGET_BATCH_BYTES: u64 = 96 << 10;
/// A batch of this size leaves at once. The default buffer of a Unix socket holds 152 to 224 KiB of writes, so
/// the client may have been blocked.
const MAX_BATCH_BYTES: u64 = 148 << 10;
/// The bytes of a larger write cost more than its messages.
const MAX_PAIRED_WRITE_BYTES: u64 = 16 << 10;
/// A full queue travels as this many batches, so that the tasks of its volume work at the same time.
const FULL_QUEUE_BATCH_COUNT: usize = 4;
/// A smaller batch costs a task more for its messages than for its requests.
const MIN_SPLIT_REQUEST_COUNT: usize = 16;
/// The rate is evaluated once in this time.
const RATE_WINDOW_DURATION: Duration = Duration::from_millis(4);
/// With fewer requests in one interval, a pause of the input costs more system calls than it saves.
const MIN_PAUSED_REQUEST_COUNT: u32 = 2;
/// The input is not paused for this long after an urgent request, since a pause would delay the next one.
const URGENT_PERIOD: Duration = Duration::from_millis(20);

pub struct WriteBatcher {
    client_queue: ClientQueue,
    pairing: WritePairing,
    rate_window: RateWindow,
    /// The time in which the client fills a batch at the rate of the previous window, or the maximum.
    interval: Duration,
    /// The previous window had [`MIN_PAUSED_REQUEST_COUNT`] requests for each `interval`.
    has_frequent_requests: bool,
    urgent_until: Instant,
    /// A pause after a batch of [`MAX_BATCH_BYTES`] could limit the client's rate, and so the next interval.
    was_batch_full: bool,
    hold_end: Instant,
    batch: Batch,
}

/// The requests that have not been dispatched.
#[derive(Default)]
struct Batch {
    request_count: usize,
    size_bytes: u64,
    has_urgent_request: bool,
}

impl Batch {
    fn is_single_small_write(&self) -> bool {
        self.request_count == 1
            && !self.has_urgent_request
            && self.size_bytes <= MAX_PAIRED_WRITE_BYTES
    }
}

struct RateWindow {
    started_at: Instant,
    request_count: u32,
    size_bytes: u64,
}

impl RateWindow {
    fn new(started_at: Instant) -> Self {
        Self { started_at, request_count: 0, size_bytes: 0 }
    }
}

impl WriteBatcher {
    pub fn new(now: Instant) -> Self {
        Self {
            client_queue: ClientQueue::new(now),
            pairing: WritePairing::new(),
            rate_window: RateWindow::new(now),
            interval: MAX_BATCH_INTERVAL,
            has_frequent_requests: false,
            urgent_until: now,
            was_batch_full: false,
            hold_end: now,
            batch: Batch::default(),
        }
    }

    #[inline]
    pub fn set_pairing(&mut self, is_enabled: bool) {
        if is_enabled && !self.pairing.is_enabled {
            tracing::debug!("connection starts to pair writes");
        }
        self.pairing.is_enabled = is_enabled;
    }

    /// `write_bytes` is absent unless the request is a write without FUA. Any other request is urgent.
    #[inline]
    pub fn record_request(&mut self, write_bytes: Option<u64>) {
        self.client_queue.record_request();
        self.rate_window.request_count += 1;
        self.rate_window.size_bytes += write_bytes.unwrap_or(0);
        self.batch.request_count += 1;
        self.batch.size_bytes += write_bytes.unwrap_or(0);
        self.batch.has_urgent_request |= write_bytes.is_none();
    }

    /// `depth` counts the unanswered requests. Returns true after each window with a full queue.
    #[inline]
    pub fn record_depth(&mut self, now: Instant, depth: usize) -> bool {
        let elapsed = now - self.rate_window.started_at;
        if elapsed >= RATE_WINDOW_DURATION {
            let window = std::mem::replace(&mut self.rate_window, RateWindow::new(now));
            let batch_count = window.size_bytes.max(1) as f64 / TARGET_BATCH_BYTES as f64;
            self.interval = elapsed.div_f64(batch_count).min(MAX_BATCH_INTERVAL);
            self.has_frequent_requests =
                self.interval * window.request_count >= elapsed * MIN_PAUSED_REQUEST_COUNT;
        }
        // Pairs keep a steady depth, which would pass for a full queue.
        self.client_queue.record_depth(now, depth) && !self.pairing.is_established()
    }

    /// Returns whether the queued requests leave now.
    #[inline]
    pub fn poll_dispatch(&mut self, now: Instant) -> bool {
        if self.batch.request_count == 0 {
            return true;
        }
        if (self.batch.is_single_small_write() && self.pairing.hold_write(now))
            || self.get_hold_end(now).is_some()
        {
            return false;
        }
        let batch = std::mem::take(&mut self.batch);
        self.pairing.record_batch(now, batch.request_count, batch.has_urgent_request);
        self.was_batch_full = batch.size_bytes >= MAX_BATCH_BYTES;
        if batch.has_urgent_request {
            self.urgent_until = now + URGENT_PERIOD;
        }
        // A late timer must not enlarge the next batch.
        let is_slightly_late = (self.hold_end..=self.hold_end + self.interval / 2).contains(&now);
        self.hold_end = if is_slightly_late { self.hold_end } else { now } + self.interval;
        true
    }

    #[inline]
    pub fn get_deadline(&self) -> Option<Instant> {
        let pairing_deadline =
            self.pairing.get_deadline().filter(|_| self.batch.is_single_small_write());
        pairing_deadline.or((self.batch.request_count > 0).then_some(self.hold_end))
    }

    /// Until this time, or the next reply, the frontend should take no request from the client.
    #[inline]
    pub fn get_input_pause_end(&self, now: Instant) -> Option<Instant> {
        let may_pause =
            self.has_frequent_requests && !self.was_batch_full && self.urgent_until <= now;
        self.get_hold_end(now).filter(|_| may_pause)
    }

    /// The frontend should take at most this many requests from the client between two dispatches.
    #[inline]
    pub fn get_turn_request_limit(&self) -> usize {
        self.client_queue
            .get_full_size()
            .map_or(usize::MAX, |size| (size / FULL_QUEUE_BATCH_COUNT).max(MIN_SPLIT_REQUEST_COUNT))
    }

    /// Writes wait only while earlier requests are in flight.
    fn get_hold_end(&self, now: Instant) -> Option<Instant> {
        let is_holding = now < self.hold_end
            && self.client_queue.get_depth() > self.batch.request_count
            && self.batch.size_bytes < MAX_BATCH_BYTES
            && !(self.client_queue.is_full() || self.batch.has_urgent_request);
        is_holding.then_some(self.hold_end)
    }
}

#[cfg(test)]
mod tests;
