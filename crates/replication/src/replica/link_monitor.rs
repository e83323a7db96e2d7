//! Whether a controller still uses a store. An open connection does not show that, because its host may be gone.

use std::time::Instant;

use crate::timing::DEAD_TIMEOUT;

/// An idle controller pings each of its replicas more often than [`DEAD_TIMEOUT`].
#[derive(Default)]
pub(super) struct LinkMonitor {
    /// When the link is next checked. Absent while it is not alive.
    check_at: Option<Instant>,
    received_at: Option<Instant>,
}

impl LinkMonitor {
    pub fn is_alive(&self) -> bool {
        self.check_at.is_some()
    }

    /// Returns whether the link has become alive.
    pub fn record_frame(&mut self, now: Instant) -> bool {
        self.received_at = Some(now);
        let has_changed = !self.is_alive();
        if has_changed {
            self.check_at = Some(now + DEAD_TIMEOUT);
        }
        has_changed
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.check_at
    }

    /// Returns whether the link has ceased to be alive.
    pub fn handle_timeout(&mut self, now: Instant) -> bool {
        if self.check_at.is_none_or(|check_at| now < check_at) {
            return false;
        }
        self.check_at = self.received_at.map(|time| time + DEAD_TIMEOUT).filter(|time| now < *time);
        !self.is_alive()
    }
}
