//! Selects the range changes of each block of a window, at a cost that repeated trims do not multiply.

use std::ops::Range;

use super::Block;
use super::overlay::{RangeAction, RangeChange};

pub struct CoveringChanges<'a> {
    /// Sorted by order.
    changes: &'a [RangeChange],
    /// The same changes cover each of these blocks.
    blocks: Range<Block>,
    /// Those changes, in runs of which each is one change or consecutive trims of one generation.
    covering: Vec<&'a RangeChange>,
    /// For each of `covering`, the index after the end of its run.
    run_ends: Vec<usize>,
    next_index: usize,
}

impl<'a> CoveringChanges<'a> {
    pub fn new(changes: &'a [RangeChange]) -> Self {
        Self { changes, blocks: 0..0, covering: Vec::new(), run_ends: Vec::new(), next_index: 0 }
    }

    /// Makes [`Self::visit_actions`] start at the first change of `block`.
    pub fn select_block(&mut self, block: Block) {
        self.next_index = 0;
        if self.blocks.contains(&block) {
            return;
        }
        let bounds = self.changes.iter().flat_map(|change| [change.range.start, change.range.end]);
        self.blocks = block..bounds.filter(|bound| *bound > block).min().unwrap_or(Block::MAX);
        self.covering.clear();
        self.covering.extend(self.changes.iter().filter(|change| change.range.contains(&block)));
        self.run_ends.clear();
        for run in self.covering.chunk_by(|change, next| is_same_trim(&change.action, &next.action))
        {
            let end = self.run_ends.len() + run.len();
            self.run_ends.resize(end, end);
        }
    }

    /// Visits the remaining actions up to and including `order`. It skips a trim that directly
    /// follows one of its generation in the same call, because that has no effect.
    pub fn visit_actions(&mut self, order: u32, mut visitor: impl FnMut(&RangeAction)) {
        let end = self.covering.partition_point(|change| change.order <= order);
        while self.next_index < end {
            visitor(&self.covering[self.next_index].action);
            self.next_index = self.run_ends[self.next_index].min(end);
        }
    }
}

fn is_same_trim(action: &RangeAction, other: &RangeAction) -> bool {
    matches!((action, other), (RangeAction::Trim(left), RangeAction::Trim(right)) if left == right)
}

#[cfg(test)]
mod tests {
    use pipevol_protocol::{Generation, Sequence};

    use super::*;

    fn build_trim(range: Range<Block>, order: u32, generation: u32) -> RangeChange {
        let action = RangeAction::Trim(Generation(generation));
        RangeChange { range, order, stamp: Sequence(0), action }
    }

    fn list_generations(changes: &mut CoveringChanges, order: u32) -> Vec<Option<u32>> {
        let mut generations = Vec::new();
        changes.visit_actions(order, |action| {
            generations.push(match action {
                RangeAction::Trim(generation) => Some(generation.0),
                _ => None,
            })
        });
        generations
    }

    #[test]
    fn repeated_trims_cost_one_action_for_each_block() {
        let trims = Vec::from_iter((0..1024).map(|index| build_trim(0..100 + index, index, 1)));
        let mut changes = CoveringChanges::new(&trims);
        for block in 0..1200 {
            changes.select_block(block);
            let action_count = list_generations(&mut changes, u32::MAX).len();
            assert_eq!(action_count, usize::from(block < 1123), "block {block}");
        }
    }

    #[test]
    fn trim_is_repeated_after_an_entry_or_another_action() {
        let mark = RangeChange {
            action: RangeAction::MarkLost(Default::default()),
            ..build_trim(5..6, 4, 0)
        };
        let trims = [
            build_trim(0..8, 0, 1),
            build_trim(0..8, 2, 1),
            build_trim(0..8, 3, 1),
            mark,
            build_trim(0..8, 4, 1),
            build_trim(4..8, 4, 2),
        ];
        let mut changes = CoveringChanges::new(&trims);
        for (block, expected) in [
            (3, vec![Some(1)]),
            (4, vec![Some(1), Some(2)]),
            (5, vec![Some(1), None, Some(1), Some(2)]),
            (6, vec![Some(1), Some(2)]),
        ] {
            changes.select_block(block);
            assert_eq!(list_generations(&mut changes, 2), [Some(1)]);
            assert_eq!(list_generations(&mut changes, 2), []);
            assert_eq!(list_generations(&mut changes, u32::MAX), expected, "block {block}");
        }
    }
}
