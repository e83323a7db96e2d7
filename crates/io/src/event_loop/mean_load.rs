//! The moving average of a load.

use std::time::{Duration, Instant};

/// One pause, or one slice of a checkpoint, hardly changes a mean with this time constant.
pub(super) const MEAN_LOAD_DURATION: Duration = Duration::from_millis(64);

pub struct MeanLoad {
    core_count: f32,
    recorded_at: Instant,
}

impl MeanLoad {
    pub fn new(now: Instant) -> Self {
        Self { core_count: 0.0, recorded_at: now }
    }

    /// `busy_duration` is the work since the previous call.
    pub fn record_work(&mut self, now: Instant, busy_duration: Duration) {
        let elapsed = now - std::mem::replace(&mut self.recorded_at, now);
        let period = elapsed.max(MEAN_LOAD_DURATION);
        self.core_count *= 1.0 - elapsed.div_duration_f32(period);
        self.core_count += busy_duration.div_duration_f32(period);
    }

    pub fn get_core_count(&self) -> f32 {
        self.core_count
    }
}
