//! Fails the requests that waited behind backpressure while the volume was unavailable.
//!
//! Each window of a connection's requests would otherwise wait for a whole I/O timeout of its own.
//! The age of a request that is still in the client is unknown, so the backlog is taken to last until
//! the client pauses. See journal/backlog-timeouts.md.

use std::time::{Duration, Instant};

use pipevol_protocol::Operation;

/// A request that follows this much time without input was not part of the backlog.
const MAX_INPUT_GAP: Duration = Duration::from_millis(100);

/// An internal request. Its completion, at the recovery of the volume or at its own timeout, ends
/// the rejections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Probe {
    Read,
    Flush,
}

impl Probe {
    /// `offset` is that of the request that timed out.
    pub fn build_operation(self, offset: u64) -> Operation {
        match self {
            Self::Read => Operation::Read { offset, length: 1 },
            Self::Flush => Operation::Flush,
        }
    }
}

#[derive(Default)]
pub struct CircuitBreaker {
    last_success_at: Option<Instant>,
    has_backlog: bool,
    input_empty_since: Option<Instant>,
    pending_probes: Vec<Probe>,
}

impl CircuitBreaker {
    #[inline]
    pub fn handle_success(&mut self, now: Instant) {
        self.last_success_at = Some(now);
    }

    /// A request timed out after `wait_time`, while the connection was not read. Returns the probes
    /// to submit.
    pub fn handle_blocked_timeout(&mut self, now: Instant, wait_time: Duration) -> &[Probe] {
        let pending_count = self.pending_probes.len();
        if self.last_success_at.is_none_or(|success_at| now - success_at >= wait_time / 2) {
            (self.has_backlog, self.input_empty_since) = (true, None);
            for probe in [Probe::Read, Probe::Flush] {
                if !self.pending_probes.contains(&probe) {
                    self.pending_probes.push(probe);
                }
            }
        }
        &self.pending_probes[pending_count..]
    }

    pub fn handle_probe_completion(&mut self, probe: Probe) {
        self.pending_probes.retain(|pending| *pending != probe);
    }

    pub fn handle_empty_input(&mut self, now: Instant) {
        self.input_empty_since.get_or_insert(now);
    }

    /// Returns false if the request must fail at once.
    #[inline]
    pub fn admit_request(&mut self, now: Instant, is_read: bool) -> bool {
        if !self.has_backlog {
            return true;
        }
        let gap = self.input_empty_since.take().map(|empty_since| now - empty_since);
        self.has_backlog = gap < Some(MAX_INPUT_GAP) && !self.pending_probes.is_empty();
        !self.has_backlog || (is_read && !self.pending_probes.contains(&Probe::Read))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IO_TIMEOUT: Duration = Duration::from_secs(30);

    fn create_rejecting_breaker(now: Instant) -> CircuitBreaker {
        let mut breaker = CircuitBreaker::default();
        assert_eq!(breaker.handle_blocked_timeout(now, IO_TIMEOUT), [Probe::Read, Probe::Flush]);
        assert_eq!(breaker.handle_blocked_timeout(now, IO_TIMEOUT), []);
        assert!(!breaker.admit_request(now, true));
        breaker
    }

    #[test]
    fn completed_probes_end_the_rejections() {
        let now = Instant::now();
        let mut breaker = create_rejecting_breaker(now);
        breaker.handle_probe_completion(Probe::Read);
        assert!(breaker.admit_request(now, true) && !breaker.admit_request(now, false));
        breaker.handle_probe_completion(Probe::Flush);
        assert!(breaker.admit_request(now, false));
    }

    #[test]
    fn only_a_long_input_gap_ends_the_backlog() {
        let now = Instant::now();
        let mut breaker = create_rejecting_breaker(now);
        for (gap, expected) in [(MAX_INPUT_GAP / 2, false), (MAX_INPUT_GAP, true)] {
            breaker.handle_empty_input(now);
            assert_eq!(breaker.admit_request(now + gap, true), expected);
        }
    }

    #[test]
    fn timeout_among_successes_rejects_nothing() {
        let (now, mut breaker) = (Instant::now(), CircuitBreaker::default());
        breaker.handle_success(now);
        assert_eq!(breaker.handle_blocked_timeout(now, IO_TIMEOUT), []);
        assert!(breaker.admit_request(now, false));
    }
}
