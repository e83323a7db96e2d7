//! Infers from the count of unanswered requests how many the client allows, and whether that limits it.
//!
//! A client with its own rate can have a steady depth too, but any slow reply raises it. So only a
//! depth that the client has not exceeded for a long time can be the size of its queue.

use std::time::{Duration, Instant};

/// The depth is evaluated once in this time.
pub(super) const WINDOW_DURATION: Duration = Duration::from_millis(20);
/// The same peak depth in this many consecutive windows can be the size of the client's queue.
pub(super) const MIN_EQUAL_PEAK_COUNT: u32 = 4;
/// A peak excludes every smaller size for one to two of these.
pub(super) const PERIOD_DURATION: Duration = Duration::from_millis(500);
/// A queue is full at this ratio of mean depth to size. Below it, the client could keep its rate at
/// twice the latency, which is what waiting for one earlier batch can cost.
const MIN_FULL_DEPTH_RATIO: f32 = 0.45;
/// With fewer requests in a window, as from a client that only flushes, polling saves little of their time.
const MIN_FULL_REQUEST_COUNT: usize = 20;

pub(super) struct ClientQueue {
    depth: usize,
    depth_changed_at: Instant,
    window: DepthWindow,
    previous_peak_depth: usize,
    /// The consecutive windows that had `previous_peak_depth`.
    equal_peak_count: u32,
    period_started_at: Instant,
    /// Of the previous period and of the current one.
    period_peak_depths: [usize; 2],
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
    fn new(started_at: Instant, peak_depth: usize) -> Self {
        Self { started_at, peak_depth, request_seconds: 0.0, request_count: 0 }
    }
}

impl ClientQueue {
    pub fn new(now: Instant) -> Self {
        Self {
            depth: 0,
            depth_changed_at: now,
            window: DepthWindow::new(now, 0),
            previous_peak_depth: 0,
            equal_peak_count: 0,
            period_started_at: now,
            period_peak_depths: [0; 2],
            size: None,
            is_full: false,
        }
    }

    pub fn get_depth(&self) -> usize {
        self.depth
    }

    pub fn is_full(&self) -> bool {
        self.is_full
    }

    /// The size of the queue, while it is full.
    pub fn get_full_size(&self) -> Option<usize> {
        self.size.filter(|_| self.is_full)
    }

    pub fn record_request(&mut self) {
        self.window.request_count += 1;
    }

    /// Returns whether this ends a window in which the queue was full.
    pub fn record_depth(&mut self, now: Instant, depth: usize) -> bool {
        self.window.request_seconds +=
            self.depth as f32 * (now - self.depth_changed_at).as_secs_f32();
        self.window.peak_depth = self.window.peak_depth.max(depth);
        (self.depth, self.depth_changed_at) = (depth, now);
        let elapsed = now - self.window.started_at;
        if elapsed < WINDOW_DURATION {
            return false;
        }
        let window = std::mem::replace(&mut self.window, DepthWindow::new(now, depth));
        self.update_size(now, &window);
        let mean_depth = window.request_seconds / elapsed.as_secs_f32();
        self.is_full = window.request_count >= MIN_FULL_REQUEST_COUNT
            && self.size.is_some_and(|size| mean_depth >= MIN_FULL_DEPTH_RATIO * size as f32);
        self.is_full
    }

    fn update_size(&mut self, now: Instant, &DepthWindow { peak_depth, .. }: &DepthWindow) {
        let [previous, current] = &mut self.period_peak_depths;
        *current = peak_depth.max(*current);
        let period_count = (now - self.period_started_at).div_duration_f32(PERIOD_DURATION) as u32;
        if period_count > 0 {
            // After an idle period, the client starts without a history.
            *previous = if period_count == 1 { *current } else { 0 };
            (*current, self.period_started_at) = (0, now);
        }
        let is_highest = peak_depth >= *previous && peak_depth >= *current;
        let is_equal = std::mem::replace(&mut self.previous_peak_depth, peak_depth) == peak_depth;
        self.equal_peak_count = if is_equal { self.equal_peak_count.saturating_add(1) } else { 1 };
        self.size = if is_highest && self.equal_peak_count >= MIN_EQUAL_PEAK_COUNT {
            Some(peak_depth)
        } else {
            self.size.filter(|size| peak_depth <= *size)
        };
    }
}
