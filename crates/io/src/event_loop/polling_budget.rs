//! Bounds the time that all event loops of a node spend polling.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use crate::lock_mutex;

/// The budget is one core for this many event loops, and at least one.
const LOOPS_PER_POLLING_CORE: usize = 8;
/// The loops may exceed the budget for this long. Each reports its polling once in 8 ms.
const MAX_DEBT: Duration = Duration::from_millis(24);

pub(super) struct PollingBudget {
    core_count: u32,
    /// When the budget has paid for all polling so far.
    repaid_at: Mutex<Instant>,
}

impl PollingBudget {
    pub fn new(now: Instant, loop_count: usize) -> Self {
        let core_count = (loop_count / LOOPS_PER_POLLING_CORE).max(1) as u32;
        Self { core_count, repaid_at: Mutex::new(now) }
    }

    /// Records that one loop has polled for `duration`. Returns whether it may continue.
    pub fn charge_polling(&self, now: Instant, duration: Duration) -> bool {
        let mut repaid_at = lock_mutex(&self.repaid_at);
        *repaid_at = now.max(*repaid_at) + duration / self.core_count;
        *repaid_at < now + MAX_DEBT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Duration = Duration::from_millis(8);
    const WINDOW_COUNT: u32 = 1000;

    /// Returns the mean number of polling loops, if `polling_count` of 16 would poll all the time.
    fn count_polling_loops(polling_count: usize) -> f32 {
        let start = Instant::now();
        let budget = PollingBudget::new(start, 16);
        let (mut permissions, mut total_count) = (vec![true; polling_count], 0);
        for index in 1..=WINDOW_COUNT {
            for may_poll in &mut permissions {
                total_count += u32::from(*may_poll);
                let duration = WINDOW * u32::from(*may_poll);
                *may_poll = budget.charge_polling(start + index * WINDOW, duration);
            }
        }
        total_count as f32 / WINDOW_COUNT as f32
    }

    #[test]
    fn loops_poll_freely_within_the_budget_and_share_it_above() {
        assert_eq!([1, 2].map(count_polling_loops), [1.0, 2.0]);
        for polling_count in [3, 16] {
            let mean_count = count_polling_loops(polling_count);
            assert!((1.9..2.1).contains(&mean_count), "{polling_count}: {mean_count}");
        }
    }
}
