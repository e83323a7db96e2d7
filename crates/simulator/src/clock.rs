//! The monotonic clock of one host, which may run at any rate or stop.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use crate::environment::Time;

/// Only differences between instants are used, so the value does not affect a simulation.
pub(crate) static START_INSTANT: LazyLock<Instant> = LazyLock::new(Instant::now);

pub(crate) struct Clock {
    /// The true time of the last change of rate, and the reading then.
    origin: (Time, Instant),
    rate_percent: u64,
}

impl Clock {
    pub fn new(rate_percent: u64) -> Self {
        Self { origin: (Time::ZERO, *START_INSTANT), rate_percent }
    }

    pub fn rate_percent(&self) -> u64 {
        self.rate_percent
    }

    pub fn set_rate(&mut self, now: Time, rate_percent: u64) {
        *self = Self { origin: (now, self.read_instant(now)), rate_percent };
    }

    pub fn read_instant(&self, now: Time) -> Instant {
        let elapsed_ns = (now - self.origin.0).as_nanos() as u64;
        self.origin.1 + Duration::from_nanos(elapsed_ns * self.rate_percent / 100)
    }

    /// The true time at which the clock reaches `deadline`. It is too early for a stopped clock.
    pub fn to_true_time(&self, deadline: Instant) -> Time {
        let local_ns = (deadline - self.origin.1).as_nanos() as u64;
        self.origin.0 + Duration::from_nanos((local_ns * 100).div_ceil(self.rate_percent.max(1)))
    }
}
