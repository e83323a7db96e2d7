//! Finds how the scans of several replicas differ, and what makes one equal to the expected scan.

use pipevol_protocol::{BlockIndex, Catalog, Content, LostRange, ScanEntry, VersionKey};

use super::scan::{
    Differences, Row, Scan, intersect_ranges, join_scan_pair, join_scans, subtract_ranges,
};

/// The next change that brings a replica closer to the expected scan.
pub(super) enum Correction {
    SetLostRanges { ranges: Vec<LostRange>, is_lost: bool },
    CopyVersions(Differences),
}

impl Correction {
    pub fn marks_loss(&self) -> bool {
        match self {
            Self::SetLostRanges { is_lost, .. } => *is_lost,
            Self::CopyVersions(differences) => {
                differences.values().any(|content| content.is_some_and(Content::is_lost))
            }
        }
    }
}

/// `target` has every lost range of `expected`. Any other stays lost until its versions are copied.
pub(super) fn find_correction(
    expected: &Scan,
    target: &Scan,
    catalog: &Catalog,
) -> Option<Correction> {
    let differences = join_scan_pair(expected, target).filter_map(|(key, row)| {
        // These are nearly all rows of a rebuild: a version that it has copied, or has yet to copy.
        match row {
            [Some(own), Some(other)] if own == other => return None,
            [
                Some(ScanEntry { content: content @ Content::Data(_), is_corrupt: false, .. }),
                None,
            ] => {
                return Some((key, Some(content)));
            }
            _ => {}
        }
        // Where a `Zero` hides nothing, it equals no version. Removing a version there could
        // expose an older one that is not collected yet.
        let get_content = |entry: Option<ScanEntry>| {
            let get_default = || {
                let hides_loss =
                    expected.hides_loss(key, catalog) && target.hides_loss(key, catalog);
                (!hides_loss && !expected.hides_content(key, catalog)).then_some(Content::Zero)
            };
            entry.map(|entry| entry.content).or_else(get_default)
        };
        let is_corrupt = |entry: Option<ScanEntry>| entry.is_some_and(|entry| entry.is_corrupt);
        let content = get_content(row[0]);
        let is_different = content != get_content(row[1]) || is_corrupt(row[1]);
        // In a lost range, inherited versions can hide a trim or a `Lost` version of `expected`.
        if is_different
            && row[1].is_none()
            && content.is_some_and(|content| content == Content::Zero || content.is_lost())
            && expected.is_hidden(key, catalog)
        {
            return None;
        }
        // Without an intact copy, only a version that the target lacks altogether needs a mark.
        match is_corrupt(row[0]) {
            true => row[1].is_none().then_some((key, content.map(Content::to_lost))),
            false => is_different.then_some((key, content)),
        }
    });
    let differences = Differences::from_iter(differences);
    if !differences.is_empty() {
        return Some(Correction::CopyVersions(differences));
    }
    // A trim follows the versions, because the blocks that were written after it must not read as zeros.
    let ranges = intersect_ranges(&expected.lost_ranges, &target.lost_ranges, |own, other| {
        own.trimmed_generations
            .iter()
            .any(|generation| !other.trimmed_generations.contains(generation))
            .then_some(own)
    });
    if !ranges.is_empty() {
        return Some(Correction::SetLostRanges { ranges, is_lost: true });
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

/// Whether the intact indexes among `scans` disagree on the version `key`, whose entries are `row`.
fn is_divergent(scans: &[Scan], key: VersionKey, row: &Row) -> bool {
    let mut contents = (scans.iter().zip(row))
        .filter(|(scan, _)| !scan.is_lost(key.block))
        .map(|(_, entry)| entry.map(|entry| entry.content))
        .filter(|content| !content.is_some_and(Content::is_lost));
    let first = contents.next();
    contents.any(|content| Some(content) != first)
}

/// Whether the other scans agree, and the one at `index` contradicts them in a version that a copy would
/// change. A difference that no copy removes, such as a `Zero` that hides nothing, changes no read.
pub(super) fn has_diverged(scans: &[Scan], index: usize, catalog: &Catalog) -> bool {
    let mut others = scans.to_vec();
    let own = others.remove(index);
    let Some(Correction::CopyVersions(differences)) =
        find_correction(&Scan::merge(&others), &own, catalog)
    else {
        return false;
    };
    !find_damage(&others, catalog).has_divergence
        && join_scans(scans)
            .any(|(key, row)| differences.contains_key(&key) && is_divergent(scans, key, &row))
}

pub(super) fn find_damage(scans: &[Scan], catalog: &Catalog) -> Damage {
    let mut damage = Damage::default();
    if let [first, others @ ..] = scans
        && scans.iter().all(|scan| scan.lost_ranges.is_empty())
        && others.iter().all(|scan| scan.entries == first.entries)
        && !first.entries.iter().any(|entry| entry.is_corrupt)
    {
        return Damage { version_count: first.entries.len() as u64, ..damage };
    }
    for (key, row) in join_scans(scans) {
        damage.version_count += 1;
        if row.iter().all(|entry| *entry == row[0] && entry.is_some_and(|entry| !entry.is_corrupt))
        {
            continue;
        }
        damage.mismatch_blocks.push(key.block);
        damage.has_divergence |= is_divergent(scans, key, &row);
    }
    let lost_ranges = scans.iter().flat_map(|scan| scan.list_unreadable_ranges(catalog));
    damage.mismatch_blocks.extend(lost_ranges.map(|range| range.blocks.start));
    damage
}

#[cfg(test)]
mod tests {
    use pipevol_protocol::{BlockRange, Checksum, Generation, RepairToken, Sequence};

    use super::*;

    /// `blocks` are pairs of a block and its checksum. The lost range has the stamp 5.
    fn build_scan(blocks: &[(BlockIndex, u64)], lost_blocks: BlockRange) -> Scan {
        let entries = blocks.iter().map(|&(block, checksum)| ScanEntry {
            key: VersionKey { block, generation: Generation(0) },
            content: Content::Data(Checksum(checksum)),
            is_corrupt: false,
            has_read_error: false,
        });
        let lost_range =
            Some(LostRange { blocks: lost_blocks, stamp: Sequence(5), ..Default::default() });
        let lost_ranges = Vec::from_iter(lost_range.filter(|range| !range.blocks.is_empty()));
        Scan { entries: entries.collect(), lost_ranges, token: None }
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
        for (exact_prefix, expected_blocks) in [(5, vec![2]), (4, vec![1, 2])] {
            let mut expected = build_scan(&[(2, 9)], 0..4);
            expected.inherit_versions(&target, Sequence(exact_prefix), &Catalog::default());
            assert_eq!(list_copied_blocks(&expected, &target), Some(expected_blocks));
            assert_eq!(expected.list_unshared_lost_ranges(&target).is_empty(), exact_prefix == 5);
        }
    }

    #[test]
    fn inherited_versions_stay_hidden_by_a_later_trim() {
        let mut expected = build_scan(&[], 0..4);
        expected.lost_ranges[0].trimmed_generations.push(Generation(1));
        expected.inherit_versions(&build_scan(&[(1, 7)], 0..0), Sequence(5), &Catalog::default());
        let contents = expected.entries.iter().map(|entry| (entry.key.generation.0, entry.content));
        assert_eq!(Vec::from_iter(contents), [(0, Content::Data(Checksum(7))), (1, Content::Zero)]);
    }

    #[test]
    fn trim_or_lost_version_that_a_later_version_hides_is_not_copied() {
        let snapshots = vec![(pipevol_protocol::SnapshotId(1), Generation(0))];
        let catalog = Catalog { head: Generation(2), snapshots, ..Default::default() };
        let mut target = build_scan(&[(1, 7), (1, 8)], 0..0);
        target.entries[1].key.generation = Generation(2);
        let key = VersionKey { block: 1, generation: Generation(1) };
        for content in [Content::Zero, Content::Lost] {
            let mut expected = target.clone();
            expected
                .entries
                .insert(1, ScanEntry { key, content, is_corrupt: false, has_read_error: false });
            assert!(find_correction(&expected, &target, &catalog).is_none());
        }
    }

    #[test]
    fn lost_mark_without_a_checksum_counts_as_an_erasure_only_over_data() {
        let mut expected = build_scan(&[(1, 1)], 0..0);
        expected.entries[0].content = Content::Lost;
        for (block, is_erasure) in [(1, true), (2, false)] {
            let target = build_scan(&[(block, 1)], 0..0);
            assert_eq!(expected.replaces_data_with_loss(&target, &Catalog::default()), is_erasure);
        }
    }

    #[test]
    fn range_with_a_read_error_is_unread_and_is_kept_only_by_an_exact_prefix() {
        let (mut expected, mut target) = (build_scan(&[], 0..4), build_scan(&[], 0..4));
        target.token = Some(RepairToken(0));
        assert!(!target.has_unread_data(&expected));
        target.lost_ranges[0].has_read_error = true;
        assert!(target.has_unread_data(&expected));
        for (exact_prefix, is_kept) in [(Some(5), true), (Some(4), false), (None, false)] {
            expected.permit_restoration(exact_prefix.map(Sequence));
            assert_eq!(expected.list_unshared_lost_ranges(&target).is_empty(), is_kept);
            assert_eq!(expected.replaces_data_with_loss(&target, &Catalog::default()), !is_kept);
        }
    }

    #[test]
    fn difference_that_no_copy_removes_is_no_divergence_of_the_target() {
        let (mut scans, catalog) =
            ([build_scan(&[], 0..0), build_scan(&[(1, 1)], 0..0)], Catalog::default());
        assert!(has_diverged(&scans, 1, &catalog));
        scans[1].entries[0].content = Content::Zero;
        assert!(find_damage(&scans, &catalog).has_divergence);
        assert!(!has_diverged(&scans, 1, &catalog));
    }

    #[test]
    fn lost_version_does_not_end_its_lost_range() {
        let mut scan = build_scan(&[(1, 1)], 1..2);
        assert_eq!(scan.list_unreadable_ranges(&Catalog::default()), []);
        scan.entries[0].content = Content::Lost;
        assert_eq!(scan.list_unreadable_ranges(&Catalog::default()), scan.lost_ranges);
    }

    #[test]
    fn lost_range_of_a_stale_target_takes_the_stamp_of_the_source() {
        let (expected, mut target) = (build_scan(&[], 0..4), build_scan(&[], 0..4));
        assert_eq!(expected.list_unshared_lost_ranges(&target), []);
        target.lost_ranges[0].stamp = Sequence(1);
        assert_eq!(expected.list_unshared_lost_ranges(&target), expected.lost_ranges);
    }
}
