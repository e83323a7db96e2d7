//! Injected latency, stalls and I/O errors of one disk.

use std::sync::{Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use crate::lock_mutex;

/// The default injects no fault.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct DiskFaults {
    /// Delays the start of each operation, independently of the others.
    pub latency: Duration,
    pub stall: Option<Stall>,
    /// The probability that an operation fails with `EIO` and has no effect.
    pub error_rate: f64,
}

/// The disk is stalled for the first `duration` of each `period`, from when the faults are set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stall {
    /// Otherwise it holds every operation.
    pub holds_only_syncs: bool,
    pub duration: Duration,
    pub period: Duration,
}

#[derive(Clone, Copy)]
pub(super) struct ActiveFaults {
    pub faults: DiskFaults,
    started_at: Instant,
}

impl ActiveFaults {
    /// Returns how much longer the current stall holds an operation.
    pub fn get_remaining_stall(&self, now: Instant, is_sync: bool) -> Option<Duration> {
        let stall = self.faults.stall.filter(|stall| is_sync || !stall.holds_only_syncs)?;
        let phase_ns = (now - self.started_at).as_nanos().checked_rem(stall.period.as_nanos())?;
        let remaining = stall.duration.saturating_sub(Duration::from_nanos(phase_ns as u64));
        (!remaining.is_zero()).then_some(remaining)
    }
}

pub(super) struct FaultInjector {
    active: Mutex<ActiveFaults>,
    changed: Condvar,
}

impl FaultInjector {
    pub(super) fn new() -> Self {
        let active = ActiveFaults { faults: DiskFaults::default(), started_at: Instant::now() };
        Self { active: Mutex::new(active), changed: Condvar::new() }
    }

    /// Replaces the faults, and returns whether they changed.
    pub fn set_faults(&self, faults: DiskFaults) -> bool {
        let mut active = lock_mutex(&self.active);
        let is_changed = active.faults != faults;
        if is_changed {
            *active = ActiveFaults { faults, started_at: Instant::now() };
            self.changed.notify_all();
        }
        is_changed
    }

    pub(super) fn get_active_faults(&self) -> ActiveFaults {
        *lock_mutex(&self.active)
    }

    /// Blocks the calling thread, as a system call on a stalled disk would.
    pub(super) fn wait_while_stalled(&self, is_sync: bool) {
        let mut active = lock_mutex(&self.active);
        while active.faults.stall.is_some()
            && let Some(remaining) = active.get_remaining_stall(Instant::now(), is_sync)
        {
            let result = self.changed.wait_timeout(active, remaining);
            active = result.unwrap_or_else(PoisonError::into_inner).0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flush_stall_holds_only_syncs_at_the_start_of_each_period() {
        let millis = Duration::from_millis;
        let stall = Stall { holds_only_syncs: true, duration: millis(50), period: millis(150) };
        let faults = DiskFaults { stall: Some(stall), ..DiskFaults::default() };
        let active = ActiveFaults { faults, started_at: Instant::now() };
        let cases = [(0, Some(50)), (49, Some(1)), (50, None), (149, None), (460, Some(40))];
        for (elapsed_ms, expected_ms) in cases {
            let now = active.started_at + millis(elapsed_ms);
            assert_eq!(active.get_remaining_stall(now, true), expected_ms.map(millis));
            assert_eq!(active.get_remaining_stall(now, false), None);
        }
    }
}
