//! The instants at which the batches of a volume's connections leave, so that a shard sends them as one.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use crate::pipeline::lock_mutex;

/// Shared by the connections of one volume.
#[derive(Clone, Default)]
pub struct BatchClock(Arc<Mutex<ClockState>>);

#[derive(Default)]
struct ClockState {
    origin: Option<Instant>,
    /// The number and the time of the latest report of frequent writes, by any connection.
    latest_report: Option<(u64, Instant)>,
}

/// One connection's view of a [`BatchClock`].
pub(super) struct ClockMember {
    clock: BatchClock,
    origin: Instant,
    report_number: u64,
    /// The latest report of another connection that this one has seen.
    peer_reported_at: Option<Instant>,
}

impl ClockMember {
    pub fn new(now: Instant, clock: BatchClock) -> Self {
        let origin = *lock_mutex(&clock.0).origin.get_or_insert(now);
        Self { clock, origin, report_number: 0, peer_reported_at: None }
    }

    /// Returns whether another connection has made such a report within `max_age`.
    pub fn report_frequent_writes(&mut self, now: Instant, max_age: Duration) -> bool {
        let mut state = lock_mutex(&self.clock.0);
        if let Some((number, reported_at)) = state.latest_report
            && number != self.report_number
        {
            (self.report_number, self.peer_reported_at) = (number, Some(reported_at));
        }
        self.report_number += 1;
        state.latest_report = Some((self.report_number, now));
        self.peer_reported_at.is_some_and(|reported_at| now < reported_at + max_age)
    }

    /// The first instant after `time` that is a multiple of `interval` from the clock's origin.
    pub fn find_next_tick(&self, time: Instant, interval: Duration) -> Instant {
        let phase_ns = (time - self.origin).as_nanos().checked_rem(interval.as_nanos());
        time + interval - Duration::from_nanos(phase_ns.unwrap_or(0) as u64)
    }
}
