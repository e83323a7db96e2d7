//! Tells delay that comes and goes, such as waits for a core, from a queue of copies.
//!
//! A smaller window does not remove such delay. It only multiplies the messages for each byte, which take more
//! of the cores. See journal/copies-under-jitter.md.

use std::time::Duration;

/// A link of this rate passes a transfer of [`Jitter::get_transfer_bytes`] within the jitter.
const BYTES_PER_SECOND: f64 = 67_108_864.0;
const MAX_JITTER: Duration = Duration::from_millis(8);
/// Bounds the effect of one stall.
const MAX_SAMPLE: Duration = Duration::from_millis(25);
const SMOOTHING_SAMPLE_COUNT: u32 = 8;

/// The mean difference between consecutive probes, less the delay that all recent probes have met.
#[derive(Default)]
pub(super) struct Jitter {
    /// The newest is first.
    recent_delays: [Duration; 4],
    mean: Duration,
}

impl Jitter {
    /// `delay` is the probe's latency above the lowest one.
    pub fn record_probe(&mut self, delay: Duration) {
        let difference = self.recent_delays[0].abs_diff(delay).min(MAX_SAMPLE);
        self.recent_delays.rotate_right(1);
        self.recent_delays[0] = delay;
        // A long queue varies too, and larger transfers would lengthen it.
        let standing_delay = self.recent_delays.into_iter().fold(delay, Duration::min);
        let sample = difference.saturating_sub(standing_delay);
        self.mean = (self.mean * (SMOOTHING_SAMPLE_COUNT - 1) + sample) / SMOOTHING_SAMPLE_COUNT;
    }

    /// The size of a transfer that delays tenants no more than the jitter does.
    pub fn get_transfer_bytes(&self) -> u64 {
        (BYTES_PER_SECOND * self.mean.min(MAX_JITTER).as_secs_f64()) as u64
    }
}
