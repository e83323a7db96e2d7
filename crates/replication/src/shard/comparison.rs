//! Compares the scans that several replicas made at the same point of the sequence.
//!
//! The current replicas' scans merge into an *expected* scan, in which each block comes from a replica
//! whose index is intact there. A replica is rebuilt or repaired by making it equal to that.

use std::collections::BTreeMap;

use pipevol_protocol::{
    BlockIndex, BlockRange, Catalog, Content, LostRange, ScanEntry, Sequence, VersionKey,
};
use smallvec::SmallVec;

/// The content that the target must be given for each key. `None` removes the version.
pub(super) type Differences = BTreeMap<VersionKey, Option<Content>>;

#[derive(Clone, Default)]
pub(super) struct Scan {
    pub entries: Vec<ScanEntry>,
    pub lost_ranges: Vec<LostRange>,
}

/// The next change that brings a replica closer to the expected scan.
pub(super) enum Correction {
    SetLostRanges { ranges: Vec<LostRange>, is_lost: bool },
    CopyVersions(Differences),
}

type Row = SmallVec<[Option<ScanEntry>; 3]>;

/// Joins sorted scans by key. Each row has one column for each scan.
fn join_scans<'a>(
    scans: impl IntoIterator<Item = &'a Scan>,
) -> impl Iterator<Item = (VersionKey, Row)> {
    let mut cursors: Vec<_> =
        scans.into_iter().map(|scan| scan.entries.iter().copied().peekable()).collect();
    std::iter::from_fn(move || {
        let key = cursors.iter_mut().filter_map(|cursor| Some(cursor.peek()?.key)).min()?;
        let row = cursors.iter_mut().map(|cursor| cursor.next_if(|entry| entry.key == key));
        Some((key, row.collect()))
    })
}

/// Each part of the result has the lower of its two stamps.
fn intersect_ranges(left: &[LostRange], right: &[LostRange]) -> Vec<LostRange> {
    let pairs = left.iter().flat_map(|left| right.iter().map(move |right| (left, right)));
    let intersections = pairs.map(|(left, right)| LostRange {
        blocks: left.blocks.start.max(right.blocks.start)..left.blocks.end.min(right.blocks.end),
        stamp: left.stamp.min(right.stamp),
    });
    intersections.filter(|range| !range.blocks.is_empty()).collect()
}

fn subtract_ranges(ranges: &[LostRange], removed: &[LostRange]) -> Vec<LostRange> {
    let starts = [0].into_iter().chain(removed.iter().map(|range| range.blocks.end));
    let ends = removed.iter().map(|range| range.blocks.start).chain([BlockIndex::MAX]);
    intersect_ranges(
        ranges,
        &Vec::from_iter(starts.zip(ends).map(|(start, end)| build_mask(start..end))),
    )
}

fn build_mask(blocks: BlockRange) -> LostRange {
    LostRange { blocks, stamp: Sequence(u64::MAX) }
}

impl Scan {
    /// The expected scan. A version in it is corrupt only if no replica has it intact.
    pub fn merge(scans: &[Self]) -> Self {
        let lost_ranges = scans.iter().map(|scan| scan.lost_ranges.clone());
        let lost_ranges = lost_ranges.reduce(|left, right| intersect_ranges(&left, &right));
        let entries = join_scans(scans).filter_map(|(key, row)| {
            let mut columns = scans.iter().zip(&row);
            if columns.any(|(scan, entry)| entry.is_none() && !scan.is_lost(key.block)) {
                return None;
            }
            row.into_iter()
                .flatten()
                .min_by_key(|entry| (entry.content == Content::Lost, entry.is_corrupt))
        });
        Self { entries: entries.collect(), lost_ranges: lost_ranges.unwrap_or_default() }
    }

    /// Fills the lost ranges from a stale `target`, where they lack no change above `exact_prefix`.
    pub fn inherit_versions(&mut self, target: &Self, exact_prefix: Sequence) {
        let is_covered = |range: &&LostRange| range.stamp <= exact_prefix;
        let covered = Vec::from_iter(self.lost_ranges.iter().filter(is_covered).cloned());
        let inherited =
            Self { lost_ranges: subtract_ranges(&covered, &target.lost_ranges), ..Self::default() };
        self.entries = join_scans([&*self, target])
            .filter_map(|(key, row)| row[0].or(row[1].filter(|_| inherited.is_lost(key.block))))
            .collect();
        self.lost_ranges = subtract_ranges(&self.lost_ranges, &inherited.lost_ranges);
    }

    pub fn truncate(&mut self, end: BlockIndex) {
        self.entries.truncate(self.entries.partition_point(|entry| entry.key.block < end));
        self.lost_ranges = intersect_ranges(&self.lost_ranges, &[build_mask(0..end)]);
    }

    fn is_lost(&self, block: BlockIndex) -> bool {
        self.lost_ranges.iter().any(|range| range.blocks.contains(&block))
    }

    /// Whether a view of the generation of `key` would read something other than zeros without it.
    fn hides_content(&self, key: VersionKey, catalog: &Catalog) -> bool {
        let older = &self.entries[..self.entries.partition_point(|entry| entry.key < key)];
        let mut versions = older.iter().rev().take_while(|entry| entry.key.block == key.block);
        self.is_lost(key.block)
            || versions.any(|entry| {
                entry.content != Content::Zero
                    && catalog.is_ancestor(entry.key.generation, key.generation)
            })
    }
}

/// A range becomes lost before its versions are removed, and stays lost until all are copied.
pub(super) fn find_correction(
    expected: &Scan,
    target: &Scan,
    catalog: &Catalog,
) -> Option<Correction> {
    let ranges = subtract_ranges(&expected.lost_ranges, &target.lost_ranges);
    if !ranges.is_empty() {
        return Some(Correction::SetLostRanges { ranges, is_lost: true });
    }
    let differences = join_scans([expected, target]).filter_map(|(key, row)| {
        // Where a `Zero` hides nothing, it equals no version. Removing a version there could
        // expose an older one that is not collected yet.
        let get_content = |entry: Option<ScanEntry>| {
            let get_default = || (!expected.hides_content(key, catalog)).then_some(Content::Zero);
            entry.map(|entry| entry.content).or_else(get_default)
        };
        let is_corrupt = |entry: Option<ScanEntry>| entry.is_some_and(|entry| entry.is_corrupt);
        let content = get_content(row[0]);
        let is_different = content != get_content(row[1]) || is_corrupt(row[1]);
        // Without an intact copy, only a version that the target lacks altogether needs a mark.
        match is_corrupt(row[0]) {
            true => row[1].is_none().then_some((key, Some(Content::Lost))),
            false => is_different.then_some((key, content)),
        }
    });
    let differences = Differences::from_iter(differences);
    if !differences.is_empty() {
        return Some(Correction::CopyVersions(differences));
    }
    let ranges = subtract_ranges(&target.lost_ranges, &expected.lost_ranges);
    (!ranges.is_empty()).then_some(Correction::SetLostRanges { ranges, is_lost: false })
}

/// The result of comparing replicas that should be identical.
#[derive(Default)]
pub(super) struct Damage {
    pub version_count: u64,
    /// One for each version that is not intact everywhere, and for each lost range.
    pub mismatch_blocks: Vec<BlockIndex>,
    /// Intact indexes disagree. No damage explains that, so no replica is known to be right.
    pub has_divergence: bool,
}

pub(super) fn find_damage(scans: &[Scan]) -> Damage {
    let mut damage = Damage::default();
    for (key, row) in join_scans(scans) {
        damage.version_count += 1;
        if row.iter().all(|entry| *entry == row[0] && entry.is_some_and(|entry| !entry.is_corrupt))
        {
            continue;
        }
        damage.mismatch_blocks.push(key.block);
        let mut contents = (scans.iter().zip(row))
            .filter(|(scan, _)| !scan.is_lost(key.block))
            .map(|(_, entry)| entry.map(|entry| entry.content))
            .filter(|content| *content != Some(Content::Lost));
        let first = contents.next();
        damage.has_divergence |= contents.any(|content| Some(content) != first);
    }
    let lost_ranges = scans.iter().flat_map(|scan| &scan.lost_ranges);
    damage.mismatch_blocks.extend(lost_ranges.map(|range| range.blocks.start));
    damage
}

#[cfg(test)]
mod tests {
    use pipevol_protocol::{Checksum, Generation};

    use super::*;

    /// `blocks` are pairs of a block and its checksum. The lost range has the stamp 5.
    fn build_scan(blocks: &[(BlockIndex, u64)], lost_blocks: BlockRange) -> Scan {
        let entries = blocks.iter().map(|&(block, checksum)| ScanEntry {
            key: VersionKey { block, generation: Generation(0) },
            content: Content::Data(Checksum(checksum)),
            is_corrupt: false,
        });
        let lost_range = Some(LostRange { blocks: lost_blocks, stamp: Sequence(5) });
        let lost_ranges = Vec::from_iter(lost_range.filter(|range| !range.blocks.is_empty()));
        Scan { entries: entries.collect(), lost_ranges }
    }

    fn list_copied_blocks(expected: &Scan, target: &Scan) -> Option<Vec<BlockIndex>> {
        match find_correction(expected, target, &Catalog::default())? {
            Correction::CopyVersions(differences) => {
                Some(differences.keys().map(|key| key.block).collect())
            }
            Correction::SetLostRanges { .. } => None,
        }
    }

    #[test]
    fn each_range_comes_from_a_source_with_an_intact_index() {
        let expected = Scan::merge(&[build_scan(&[(1, 1)], 4..8), build_scan(&[(6, 6)], 0..4)]);
        assert_eq!(list_copied_blocks(&expected, &Scan::default()), Some(vec![1, 6]));
    }

    #[test]
    fn stale_target_keeps_a_lost_range_only_if_it_has_every_lost_change() {
        let target = build_scan(&[(1, 1), (2, 2)], 0..0);
        for (exact_prefix, expected_blocks) in [(5, Some(vec![2])), (4, None)] {
            let mut expected = build_scan(&[(2, 9)], 0..4);
            expected.inherit_versions(&target, Sequence(exact_prefix));
            assert_eq!(list_copied_blocks(&expected, &target), expected_blocks);
        }
    }
}
