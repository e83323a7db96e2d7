//! Slows a shard's writes while they and a copy together exceed the rate of the rebuild's target.
//!
//! Only the members pace a client. One that saturates their links would fill the target's too, and each
//! copied byte would add to its lag until the rebuild fails. The shard therefore lets the members idle for
//! up to a third of the time, which covers the copy's guaranteed quarter. A target that is slower than that
//! still fails, so a client never runs at the rate of a replica that counts for nothing.

use std::time::{Duration, Instant};

/// Writes are admitted for this long between two pauses.
const ADMISSION_PERIOD: Duration = Duration::from_millis(8);
const MAX_IDLE_TIME: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Default)]
pub(super) enum TargetThrottle {
    #[default]
    Inactive,
    Admitting {
        until: Instant,
    },
    /// The members work through the admitted writes, so this time frees nothing for the copy.
    Draining {
        since: Instant,
    },
    Idle {
        until: Instant,
    },
}

impl TargetThrottle {
    /// `has_lag`: a target makes progress, and is far behind the members.
    pub fn update_state(&mut self, now: Instant, has_lag: bool, has_uncommitted_writes: bool) {
        *self = match *self {
            Self::Admitting { until } if now < until => *self,
            _ if !has_lag => Self::Inactive,
            Self::Inactive | Self::Admitting { .. } => Self::Draining { since: now },
            Self::Idle { until } if until <= now => {
                Self::Admitting { until: now + ADMISSION_PERIOD }
            }
            state => state,
        };
        if let Self::Draining { since } = *self
            && !has_uncommitted_writes
        {
            let busy_time = ADMISSION_PERIOD + (now - since);
            *self = Self::Idle { until: now + MAX_IDLE_TIME.min(busy_time / 2) };
        }
    }

    pub fn is_paused(&self) -> bool {
        matches!(self, Self::Draining { .. } | Self::Idle { .. })
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        if let Self::Idle { until } = *self { Some(until) } else { None }
    }
}
