//! The `Flush` requests of one link whose mutations are not durable yet.

use std::collections::VecDeque;

use pipevol_protocol::{Round, Sequence};

/// The answer to a round implies the earlier ones, so a further flush replaces the latest.
const MAX_FLUSH_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct PendingFlushes(VecDeque<(Sequence, Round)>);

impl PendingFlushes {
    pub fn add_flush(&mut self, through: Sequence, round: Round) {
        self.0.truncate(MAX_FLUSH_COUNT - 1);
        self.0.push_back((through, round));
    }

    /// Removes the flushes that `durable` covers, and returns the round that answers them all.
    pub fn take_finished_round(&mut self, durable: Sequence) -> Option<Round> {
        let index = self.0.iter().rposition(|(through, _)| *through <= durable)?;
        self.0.drain(..=index).next_back().map(|(_, round)| round)
    }
}
