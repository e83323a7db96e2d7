//! Puts the mutation frames of one link in sequence order, whatever their order of arrival.

use std::collections::BTreeMap;

use pipevol_protocol::{Mutation, Refusal, Sequence, StoreRequest};

/// Bounds the frames that wait for an earlier one.
const MAX_REORDERED_FRAME_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct Sequencer {
    next_sequence: Sequence,
    reordered: BTreeMap<Sequence, Vec<Mutation>>,
}

impl Sequencer {
    pub fn continue_after(&mut self, sequence: Sequence) {
        self.next_sequence = sequence.successor();
    }

    /// Calls `apply` for each frame that now follows its predecessor without a gap.
    pub fn push_frame(
        &mut self,
        first_sequence: Sequence,
        mutations: Vec<Mutation>,
        mut apply: impl FnMut(StoreRequest),
    ) -> Result<(), Refusal> {
        let expected = self.next_sequence;
        if first_sequence != expected {
            if first_sequence < expected || self.reordered.len() >= MAX_REORDERED_FRAME_COUNT {
                let cause = format!("received sequence {first_sequence}, expected {expected}");
                return Err(Refusal::InvalidRequest(cause));
            }
            tracing::debug!("mutations arrived before their predecessors");
            self.reordered.insert(first_sequence, mutations);
            return Ok(());
        }
        let mut ready = Some(mutations);
        while let Some(mutations) = ready {
            let first_sequence = self.next_sequence;
            self.next_sequence.0 += mutations.len() as u64;
            apply(StoreRequest::Mutate { first_sequence, mutations });
            ready = self.reordered.remove(&self.next_sequence);
        }
        Ok(())
    }
}
