//! The evidence that no other controller serves the volume, which reads and flushes need.
//!
//! A successor fences at least one member before it acknowledges a write. If every member answers a
//! message that was sent after a request arrived, no successor had done so at that time. The argument
//! uses no clock, so it also holds for a host that was frozen.
//!
//! That message is a `Ping`, or the `Flush` that asks for a flush's sync. The answer to a `Flush` waits for the
//! disk, so a read never depends on one.

use pipevol_protocol::{Round, Sequence};

#[derive(Clone, Copy, Default)]
pub(super) struct FlushRound {
    pub through: Sequence,
    pub round: Round,
}

#[derive(Default)]
pub(super) struct RoundCounter {
    latest: Round,
    /// No message of the latest round has been sent, so further requests can join it.
    is_open: bool,
    latest_read: Round,
    latest_flush: FlushRound,
}

/// What one link has done for the rounds of flushes.
#[derive(Default)]
pub(super) struct LinkRounds {
    /// The latest round that a `Flush` has carried.
    pub carried: Round,
    /// The latest round that is left to a `Ping`.
    pub pinged: Round,
}

impl RoundCounter {
    /// The round that confirms a read that arrives now.
    pub fn add_read(&mut self) -> Round {
        self.latest_read = self.join_round();
        self.latest_read
    }

    /// The round that confirms a flush that arrives now, and covers the mutations up to `through`.
    pub fn add_flush(&mut self, through: Sequence) -> Round {
        self.latest_flush = FlushRound { through, round: self.join_round() };
        self.latest_flush.round
    }

    fn join_round(&mut self) -> Round {
        if !std::mem::replace(&mut self.is_open, true) {
            self.latest = self.latest.successor();
        }
        self.latest
    }

    /// The latest flush, unless `link` has handled it or its replica has `confirmed` it.
    pub fn find_new_flush(&self, link: &LinkRounds, confirmed: Round) -> Option<FlushRound> {
        Some(self.latest_flush)
            .filter(|flush| flush.round > confirmed.max(link.carried).max(link.pinged))
    }

    pub fn needs_ping(&self, link: &LinkRounds, confirmed: Round) -> bool {
        confirmed < self.latest_read.max(link.pinged)
    }

    /// The round of a message that is sent now.
    pub fn close_round(&mut self) -> Round {
        self.is_open = false;
        self.latest
    }
}
