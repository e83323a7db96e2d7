//! Exponential backoff with jitter.

use std::time::{Duration, Instant};

const MIN_DELAY: Duration = Duration::from_millis(20);
/// Bounds the time that nodes take to find a new leader.
pub(crate) const MAX_DELAY: Duration = Duration::from_millis(500);

/// The default has seen no failure.
#[derive(Default)]
pub(crate) struct Backoff {
    delay_limit: Duration,
    retry_at: Option<Instant>,
}

impl Backoff {
    /// Returns the time of the next attempt. Attempts that fail together count once.
    pub fn record_failure(&mut self, now: Instant) -> Instant {
        self.retry_at.take_if(|retry_at| *retry_at <= now);
        *self.retry_at.get_or_insert_with(|| {
            self.delay_limit = (self.delay_limit * 2).clamp(MIN_DELAY, MAX_DELAY);
            now + self.delay_limit.mul_f64(rand::random_range(0.5..1.0))
        })
    }

    pub fn is_waiting(&self, now: Instant) -> bool {
        self.retry_at > Some(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failing_callers_share_a_few_attempts_each_second() {
        let (mut backoff, start) = (Backoff::default(), Instant::now());
        let mut attempt_count = 0;
        for now in (0..10_000).map(|time_ms| start + Duration::from_millis(time_ms)) {
            if !backoff.is_waiting(now) {
                attempt_count += 1;
                assert_eq!(backoff.record_failure(now), backoff.record_failure(now));
            }
        }
        assert!((20..=45).contains(&attempt_count), "{attempt_count}");
    }
}
