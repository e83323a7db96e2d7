//! Bounds the work and the reply of one listing. The controller requests the rest separately.

use std::ops::Range;

use pipevol_protocol::{BlockIndex, BlockRange, MAX_LIST_LENGTH, StoreReply, append_range};

use crate::StoreTuning;
use crate::index::Block;
use crate::validation::clamp_range;

/// The index reads that a listing may still start.
pub struct StepBudget(Range<usize>);

impl StepBudget {
    pub fn new(tuning: &StoreTuning) -> Self {
        Self(0..tuning.listing_steps)
    }

    /// Returns false if the budget is exhausted.
    pub fn consume_step(&mut self) -> bool {
        self.0.next().is_some()
    }
}

/// Builds a [`StoreReply::Ranges`].
pub struct RangeListing {
    ranges: Vec<Range<Block>>,
    unlisted: Range<Block>,
    requested_end: BlockIndex,
    budget: StepBudget,
}

impl RangeListing {
    pub fn new(requested: &BlockRange, tuning: &StoreTuning) -> Self {
        Self {
            ranges: Vec::new(),
            unlisted: clamp_range(requested),
            requested_end: requested.end,
            budget: StepBudget::new(tuning),
        }
    }

    /// Returns the blocks that remain, or `None` if the listing must end.
    pub fn start_step(&mut self) -> Option<Range<Block>> {
        let is_full = self.ranges.len() > MAX_LIST_LENGTH as usize;
        let may_continue = !self.unlisted.is_empty() && !is_full && self.budget.consume_step();
        may_continue.then(|| self.unlisted.clone())
    }

    /// `ranges` are the results below `end`, in ascending order of their start.
    pub fn finish_step(&mut self, ranges: impl IntoIterator<Item = Range<Block>>, end: Block) {
        ranges.into_iter().for_each(|range| append_range(&mut self.ranges, range));
        self.unlisted.start = end;
    }

    pub fn into_reply(self) -> StoreReply {
        let Self { ranges, unlisted, requested_end, .. } = self;
        let mut ranges = ranges.into_iter().map(|range| range.start.into()..range.end.into());
        let listed = ranges.by_ref().take(MAX_LIST_LENGTH as usize).collect();
        let reached = if unlisted.is_empty() { requested_end } else { unlisted.start.into() };
        StoreReply::Ranges { ranges: listed, end: ranges.next().map_or(reached, |next| next.start) }
    }
}
