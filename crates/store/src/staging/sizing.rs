//! Chooses the size of a staging ring from its recent load. See `journal/slow-disk.md`.
//!
//! The ring grows before a slow period and not during it, because fresh memory can arrive more slowly than writes.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The ring fits the entries of this time. Without its headroom, that is a backlog of about 2 s.
const LOAD_WINDOW: Duration = Duration::from_millis(2500);
/// Beyond `BURST_BYTES`, the ring follows the mean load of this time. A burst of a few gigabytes, such as a restore,
/// would otherwise take a third of its size in memory.
const SUSTAINED_WINDOW: Duration = Duration::from_secs(25);
const BURST_BYTES: u64 = 1 << 30;
/// The ring keeps the size for its highest load for one to two of these.
const PEAK_PERIOD: Duration = Duration::from_secs(15);
/// The ring shrinks only by more than this fraction, so that the variations of a steady load unmap no memory.
const MIN_SHRINK_DIVISOR: u64 = 4;

pub struct RingSizer {
    /// The times and totals of the calls in the last [`SUSTAINED_WINDOW`], and of the one before them.
    samples: VecDeque<(Instant, u64)>,
    /// Of the previous and the current period.
    peak_bytes: [u64; 2],
    period_end: Instant,
    size_bytes: u64,
}

impl RingSizer {
    pub fn new(now: Instant) -> Self {
        Self { samples: [(now, 0)].into(), peak_bytes: [0; 2], period_end: now, size_bytes: 0 }
    }

    /// Returns the size for the load. `staged_bytes` is [`super::StagingRing::get_staged_bytes`].
    pub fn compute_size_bytes(&mut self, now: Instant, staged_bytes: u64) -> u64 {
        self.samples.push_back((now, staged_bytes));
        while self.samples[1].0 + SUSTAINED_WINDOW <= now {
            self.samples.pop_front();
        }
        if self.period_end <= now {
            (self.peak_bytes, self.period_end) = ([self.peak_bytes[1], 0], now + PEAK_PERIOD);
        }
        let old_count = self.samples.partition_point(|sample| sample.0 + LOAD_WINDOW <= now);
        let recent_bytes = staged_bytes - self.samples[old_count.saturating_sub(1)].1;
        let window_count = (SUSTAINED_WINDOW.as_millis() / LOAD_WINDOW.as_millis()) as u64;
        let sustained_bytes = (staged_bytes - self.samples[0].1) / window_count;
        let load_bytes = recent_bytes.min(sustained_bytes.max(BURST_BYTES));
        self.peak_bytes[1] = self.peak_bytes[1].max(load_bytes);
        let needed_bytes = self.peak_bytes[0].max(self.peak_bytes[1]);
        let min_kept_bytes = self.size_bytes - self.size_bytes / MIN_SHRINK_DIVISOR;
        if !(min_kept_bytes..self.size_bytes).contains(&needed_bytes) {
            self.size_bytes = needed_bytes;
        }
        self.size_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn size_follows_the_load_outlasts_a_stall_and_returns_to_zero() {
        let (start, interval) = (Instant::now(), Duration::from_millis(250));
        let mut sizer = RingSizer::new(start);
        // 100 bytes/s for 20 s, then nothing.
        let sizes = Vec::from_iter((1..=220).map(|index| {
            sizer.compute_size_bytes(start + interval * index, 25 * u64::from(index.min(80)))
        }));
        assert_eq!(sizes[..3], [25, 50, 75]);
        assert!(sizes[9..140].iter().all(|size| *size == 250), "{sizes:?}");
        assert_eq!(sizes.last(), Some(&0));
    }

    #[test]
    fn size_is_kept_until_the_load_has_fallen_by_a_quarter() {
        let (mut now, mut staged_bytes) = (Instant::now(), 0);
        let mut sizer = RingSizer::new(now);
        // Each load lasts a minute, and is given for 250 ms.
        let sizes = [100, 80, 70].map(|step_bytes| {
            let sizes = (0..240).map(|_| {
                (now, staged_bytes) = (now + Duration::from_millis(250), staged_bytes + step_bytes);
                sizer.compute_size_bytes(now, staged_bytes)
            });
            sizes.reduce(|_, size| size)
        });
        assert_eq!(sizes, [1000, 1000, 700].map(Some));
    }

    #[test]
    fn only_a_sustained_load_gets_more_than_a_gibibyte() {
        let (start, interval) = (Instant::now(), Duration::from_millis(250));
        let mut sizer = RingSizer::new(start);
        // 1 GiB/s.
        let sizes_mib = Vec::from_iter((1..=120).map(|index| {
            sizer.compute_size_bytes(start + interval * index, u64::from(index) << 28) >> 20
        }));
        assert!(sizes_mib[3..40].iter().all(|size| *size == 1024), "{sizes_mib:?}");
        assert_eq!(sizes_mib[99..], [2560; 21]);
    }
}
