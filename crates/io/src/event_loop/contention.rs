//! Detects that the thread of an event loop competes with other threads for a core.

use std::time::{Duration, Instant};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// A thread is contended if its run-queue delay exceeds its CPU time divided by this.
const DELAY_DIVISOR: u64 = 20;
/// The response to contention lowers the delay, so one sample without delay does not end it.
const HOLD_DURATION: Duration = Duration::from_secs(1);

/// Totals since the start of the thread.
#[derive(Clone, Copy, Default)]
struct ThreadTimes {
    running_ns: u64,
    queued_ns: u64,
}

/// Returns `None` on a kernel without `CONFIG_SCHED_INFO`.
fn read_thread_times() -> Option<ThreadTimes> {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let mut fields = text.split(' ').map_while(|field| field.parse().ok());
    Some(ThreadTimes { running_ns: fields.next()?, queued_ns: fields.next()? })
}

pub(super) struct ContentionMeter {
    times: ThreadTimes,
    sampled_at: Instant,
    contended_until: Instant,
}

impl ContentionMeter {
    pub fn new(now: Instant) -> Self {
        Self { times: ThreadTimes::default(), sampled_at: now, contended_until: now }
    }

    /// Returns whether the calling thread is contended.
    pub fn detect_contention(&mut self, now: Instant) -> bool {
        if now >= self.sampled_at + SAMPLE_INTERVAL {
            self.record_sample(now, read_thread_times().unwrap_or(self.times));
        }
        now < self.contended_until
    }

    fn record_sample(&mut self, now: Instant, times: ThreadTimes) {
        let previous = std::mem::replace(&mut self.times, times);
        let running_ns = times.running_ns.saturating_sub(previous.running_ns);
        if times.queued_ns.saturating_sub(previous.queued_ns) > running_ns / DELAY_DIVISOR {
            self.contended_until = now + HOLD_DURATION;
        }
        self.sampled_at = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn contention_starts_above_the_delay_limit_and_expires() {
        let now = Instant::now();
        let mut meter = ContentionMeter::new(now);
        meter.record_sample(now, ThreadTimes { running_ns: 100_000, queued_ns: 100 });
        assert!(!meter.detect_contention(now));
        meter.record_sample(now, ThreadTimes { running_ns: 102_000, queued_ns: 201 });
        assert!(meter.detect_contention(now));
        let later = now + HOLD_DURATION;
        meter.record_sample(later, ThreadTimes { running_ns: 104_000, queued_ns: 301 });
        assert!(!meter.detect_contention(later));
    }
}
