//! The evidence that no other controller serves the volume, which reads and flushes need.
//!
//! A successor fences at least one member before it acknowledges a write. If every member answers a
//! ping that was sent after a request arrived, no successor had done so at that time. The argument
//! uses no clock, so it also holds for a host that was frozen.

use pipevol_protocol::define_counter;

define_counter! {
    /// Each ping belongs to a round, and confirms the requests of that round and of earlier ones.
    Round(u64);
}

#[derive(Default)]
pub(super) struct RoundCounter {
    latest: Round,
    /// No ping of the latest round has been sent, so further requests can join it.
    is_open: bool,
}

impl RoundCounter {
    /// The round that confirms a request that arrives now.
    pub fn join_round(&mut self) -> Round {
        if !std::mem::replace(&mut self.is_open, true) {
            self.latest = self.latest.successor();
        }
        self.latest
    }

    pub fn latest(&self) -> Round {
        self.latest
    }

    /// The round of a ping that is sent now.
    pub fn close_round(&mut self) -> Round {
        self.is_open = false;
        self.latest
    }
}
