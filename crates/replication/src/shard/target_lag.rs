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

/// A target that has only paused catches up by itself within this time.
const MIN_LAG_DURATION: Duration = Duration::from_millis(300);
/// A lag continues across shorter gaps, which the pauses themselves cause.
const MAX_LAG_GAP: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct TargetThrottle {
    state: State,
    /// The start and the latest instant of the current lag.
    lag_period: Option<(Instant, Instant)>,
}

#[derive(Clone, Copy, Default)]
enum State {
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
        let current_period = self.lag_period.filter(|(_, end)| now < *end + MAX_LAG_GAP);
        let lag_start = current_period.map_or(now, |(start, _)| start);
        self.lag_period = if has_lag { Some((lag_start, now)) } else { current_period };
        let has_lag = has_lag && lag_start + MIN_LAG_DURATION <= now;
        self.state = match self.state {
            State::Admitting { until } if now < until => self.state,
            _ if !has_lag => State::Inactive,
            State::Inactive | State::Admitting { .. } => State::Draining { since: now },
            State::Idle { until } if until <= now => {
                State::Admitting { until: now + ADMISSION_PERIOD }
            }
            state => state,
        };
        if let State::Draining { since } = self.state
            && !has_uncommitted_writes
        {
            let busy_time = ADMISSION_PERIOD + (now - since);
            self.state = State::Idle { until: now + MAX_IDLE_TIME.min(busy_time / 2) };
        }
    }

    pub fn is_paused(&self) -> bool {
        matches!(self.state, State::Draining { .. } | State::Idle { .. })
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        if let State::Idle { until } = self.state { Some(until) } else { None }
    }
}
