//! The evidence that no other controller serves the volume, which reads and flushes need.

use std::time::Instant;

use crate::timing::LEASE_DURATION;

#[derive(Clone, Copy)]
pub(super) struct Lease {
    now: Instant,
    /// Every required replica has granted a request that was sent at this instant or later.
    requested_at: Option<Instant>,
    is_valid: bool,
}

impl Lease {
    pub fn new(now: Instant, requested_at: Option<Instant>) -> Self {
        let is_valid = requested_at.is_some_and(|requested_at| now < requested_at + LEASE_DURATION);
        Self { now, requested_at, is_valid }
    }

    /// Whether a finished request may be answered. The first refusal sets `waiting_since`.
    ///
    /// After a round trip above [`LEASE_DURATION`], a grant has expired when it arrives. It still
    /// proves that its replica was not fenced when the request for it was sent, so it covers the
    /// results that were ready by then.
    pub fn permits_reply(self, waiting_since: &mut Option<Instant>) -> bool {
        self.is_valid || Some(*waiting_since.get_or_insert(self.now)) < self.requested_at
    }
}
