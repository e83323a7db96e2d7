//! Decides when a leader that may be cut off from the nodes lets its lease expire.
//!
//! A standby that is running then takes over. Otherwise the next transaction continues the same term.

use std::time::{Duration, Instant};

/// Covers the standby's takeover delay, one watch of the store and its claim.
pub const RELEASE_DURATION: Duration = Duration::from_millis(5500);
/// The time that nodes get to find the leader, after the start of its lease. It doubles after each release
/// that no standby has used.
const MIN_HOLD_DURATION: Duration = Duration::from_secs(10);
const MAX_HOLD_DURATION: Duration = Duration::from_secs(160);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub struct LeaseRelease {
    hold_duration: Duration,
    next_check_at: Instant,
}

impl LeaseRelease {
    pub fn new(now: Instant) -> Self {
        Self { hold_duration: MIN_HOLD_DURATION, next_check_at: now + MIN_HOLD_DURATION }
    }

    /// Without a lease, the leader has refused the nodes' requests, so their absence proves nothing.
    pub fn record_lease_gap(&mut self, now: Instant) {
        self.next_check_at = now + self.hold_duration;
    }

    /// Whether the leader must write nothing for [`RELEASE_DURATION`].
    pub fn poll_release(&mut self, now: Instant, may_be_isolated: impl FnOnce() -> bool) -> bool {
        if now < self.next_check_at {
            return false;
        }
        self.next_check_at = now + CHECK_INTERVAL;
        let is_due = may_be_isolated();
        self.hold_duration = if is_due {
            (2 * self.hold_duration).min(MAX_HOLD_DURATION)
        } else {
            MIN_HOLD_DURATION
        };
        is_due
    }
}
