//! The blocks of one shard that differ between two snapshots.

use serde::{Deserialize, Serialize};

use crate::{BlockIndex, BlockRange, MAX_LIST_LENGTH};

/// How a block of a snapshot differs from the same block of its base.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Difference {
    /// The snapshot has data from another write, which may have written the same bytes.
    Data,
    /// The snapshot reads as zeros, and the base has data.
    Zero,
    /// The store has lost the block in one of the two, so it cannot compare them.
    Lost,
}

/// Describes a requested range below `end`, which is above its start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DifferenceList {
    /// Ascending and disjoint.
    pub ranges: Vec<(BlockRange, Difference)>,
    pub end: BlockIndex,
}

impl DifferenceList {
    /// `range` must not start before the end of the last one.
    pub fn append_range(&mut self, range: BlockRange, difference: Difference) {
        match self.ranges.last_mut() {
            _ if range.is_empty() => {}
            Some((last, kind)) if last.end == range.start && *kind == difference => {
                last.end = range.end
            }
            _ => self.ranges.push((range, difference)),
        }
    }

    pub fn is_full(&self) -> bool {
        self.ranges.len() > MAX_LIST_LENGTH as usize
    }

    /// Ends the list at `end`, or earlier if it has more than [`MAX_LIST_LENGTH`] ranges.
    pub fn set_end(&mut self, end: BlockIndex) {
        self.end = self.ranges.get(MAX_LIST_LENGTH as usize).map_or(end, |(next, _)| next.start);
        self.ranges.truncate(MAX_LIST_LENGTH as usize);
    }

    pub fn has_lost_range(&self) -> bool {
        self.ranges.iter().any(|(_, difference)| *difference == Difference::Lost)
    }

    /// Whether the list can be the answer for `requested`.
    pub fn is_valid_for(&self, requested: &BlockRange) -> bool {
        let bounds = self.ranges.iter().flat_map(|(range, _)| [range.start, range.end]);
        requested.start < self.end
            && [requested.start]
                .into_iter()
                .chain(bounds)
                .chain([self.end, requested.end])
                .is_sorted()
    }

    /// Replaces the lost ranges with what `other`, another member's answer to the same request, has there.
    #[must_use]
    pub fn resolve_lost_ranges(&self, other: &Self) -> Self {
        let (mut resolved, end) = (Self::default(), self.end.min(other.end));
        for (range, difference) in self.iter_clipped(0..end) {
            if difference == Difference::Lost {
                other
                    .iter_clipped(range)
                    .for_each(|(part, kind)| resolved.append_range(part, kind));
            } else {
                resolved.append_range(range, difference);
            }
        }
        resolved.set_end(end);
        resolved
    }

    fn iter_clipped(&self, bounds: BlockRange) -> impl Iterator<Item = (BlockRange, Difference)> {
        let first = self.ranges.partition_point(|(range, _)| range.end <= bounds.start);
        let later = self.ranges[first..].iter();
        later.take_while(move |(range, _)| range.start < bounds.end).map(move |(range, kind)| {
            (range.start.max(bounds.start)..range.end.min(bounds.end), *kind)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::Difference::*;
    use super::*;

    #[test]
    fn second_answer_replaces_only_the_lost_ranges() {
        let first =
            DifferenceList { ranges: vec![(0..2, Data), (2..9, Lost), (20..30, Data)], end: 40 };
        let second =
            DifferenceList { ranges: vec![(0..3, Data), (5..6, Zero), (8..25, Lost)], end: 25 };
        let ranges = vec![(0..3, Data), (5..6, Zero), (8..9, Lost), (20..25, Data)];
        assert_eq!(first.resolve_lost_ranges(&second), DifferenceList { ranges, end: 25 });
    }

    #[test]
    fn list_outside_its_request_is_invalid() {
        let list = DifferenceList { ranges: vec![(4..6, Data)], end: 8 };
        let results = [0..8, 4..9, 5..8, 0..7, 8..9].map(|requested| list.is_valid_for(&requested));
        assert_eq!(results, [true, true, false, false, false]);
    }
}
