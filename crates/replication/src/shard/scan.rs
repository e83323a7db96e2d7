//! What a replica lists for some block ranges at one point of the sequence.
//!
//! The current replicas' scans merge into an *expected* scan, in which each block comes from a replica
//! whose index is intact there.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use pipevol_protocol::{
    BlockIndex, BlockRange, Catalog, Content, LostRange, RepairToken, ScanEntry, Sequence,
    VersionKey, append_range,
};
use smallvec::SmallVec;

/// The content that the target must be given for each key. `None` removes the version.
pub(super) type Differences = BTreeMap<VersionKey, Option<Content>>;

#[derive(Clone, Default)]
pub(super) struct Scan {
    pub entries: Vec<ScanEntry>,
    pub lost_ranges: Vec<LostRange>,
    pub token: Option<RepairToken>,
}

pub(super) type Row = SmallVec<[Option<ScanEntry>; 3]>;

/// Joins sorted scans by key. Each row has one column for each scan.
pub(super) fn join_scans<'a>(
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

/// As [`join_scans`] for two scans, at a fraction of its cost.
pub(super) fn join_scan_pair<'a>(
    left: &'a Scan,
    right: &'a Scan,
) -> impl Iterator<Item = (VersionKey, [Option<ScanEntry>; 2])> {
    let (mut left, mut right) = (left.entries.iter().peekable(), right.entries.iter().peekable());
    std::iter::from_fn(move || {
        let key = match (left.peek(), right.peek()) {
            (Some(first), Some(second)) => first.key.min(second.key),
            (first, second) => first.or(second)?.key,
        };
        let has_key = |entry: &&ScanEntry| entry.key == key;
        Some((key, [left.next_if(has_key).copied(), right.next_if(has_key).copied()]))
    })
}

/// `select` chooses which range of an overlapping pair describes their common blocks, if any.
pub(super) fn intersect_ranges<'a>(
    left: &'a [LostRange],
    right: &'a [LostRange],
    select: impl Fn(&'a LostRange, &'a LostRange) -> Option<&'a LostRange>,
) -> Vec<LostRange> {
    let pairs = left.iter().flat_map(|left| right.iter().map(move |right| (left, right)));
    let intersections = pairs.filter_map(|(left, right)| {
        let blocks =
            left.blocks.start.max(right.blocks.start)..left.blocks.end.min(right.blocks.end);
        select(left, right)
            .filter(|_| !blocks.is_empty())
            .map(|range| LostRange { blocks, ..range.clone() })
    });
    intersections.collect()
}

/// `removed` is ascending and disjoint.
pub(super) fn subtract_ranges(ranges: &[LostRange], removed: &[LostRange]) -> Vec<LostRange> {
    let starts = [0].into_iter().chain(removed.iter().map(|range| range.blocks.end));
    let ends = removed.iter().map(|range| range.blocks.start).chain([BlockIndex::MAX]);
    clip_ranges(ranges, starts.zip(ends).map(|(start, end)| start..end))
}

fn clip_ranges(ranges: &[LostRange], kept: impl IntoIterator<Item = BlockRange>) -> Vec<LostRange> {
    let masks =
        Vec::from_iter(kept.into_iter().map(|blocks| LostRange { blocks, ..LostRange::default() }));
    intersect_ranges(ranges, &masks, |range, _| Some(range))
}

/// Returns the same blocks in ascending, disjoint ranges.
pub(super) fn merge_ranges(mut ranges: Vec<BlockRange>) -> Vec<BlockRange> {
    ranges.sort_by_key(|range| range.start);
    let mut merged = Vec::with_capacity(ranges.len());
    ranges.into_iter().for_each(|range| append_range(&mut merged, range));
    merged
}

impl Scan {
    /// The expected scan. A version in it is corrupt only if no replica has it intact.
    pub fn merge(scans: &[Self]) -> Self {
        if let [scan] = scans {
            return Self { token: None, ..scan.clone() };
        }
        let lost_ranges = scans.iter().map(|scan| scan.lost_ranges.clone());
        let lost_ranges = lost_ranges.reduce(|left, right| {
            intersect_ranges(&left, &right, |left, right| {
                [left, right]
                    .into_iter()
                    .min_by_key(|range| (range.stamp, Reverse(range.trimmed_generations.len())))
            })
        });
        let entries = join_scans(scans).filter_map(|(key, row)| {
            let mut columns = scans.iter().zip(&row);
            if columns.any(|(scan, entry)| entry.is_none() && !scan.is_lost(key.block)) {
                return None;
            }
            row.into_iter().flatten().min_by_key(|entry| {
                (entry.content == Content::Lost, entry.content.is_lost(), entry.is_corrupt)
            })
        });
        Self {
            entries: entries.collect(),
            lost_ranges: lost_ranges.unwrap_or_default(),
            token: None,
        }
    }

    /// Fills the lost ranges from a stale `target`, where they lack no change above `exact_prefix`.
    pub fn inherit_versions(&mut self, target: &Self, exact_prefix: Sequence, catalog: &Catalog) {
        let ranges = self.lost_ranges.iter().filter(|range| range.stamp <= exact_prefix);
        let inherited = Vec::from_iter(ranges.cloned());
        let mut entries = BTreeMap::new();
        for range in &inherited {
            for entry in target.find_entries(&range.blocks) {
                let trims = range.trimmed_generations.iter().copied();
                if !catalog.has_ancestor_in(entry.key.generation, trims) {
                    entries.insert(entry.key, *entry);
                }
                for &generation in &range.trimmed_generations {
                    let key = VersionKey { generation, ..entry.key };
                    entries.insert(
                        key,
                        ScanEntry {
                            key,
                            content: Content::Zero,
                            is_corrupt: false,
                            has_read_error: false,
                        },
                    );
                }
            }
        }
        entries.extend(self.entries.iter().map(|entry| (entry.key, *entry)));
        self.entries = entries.into_values().collect();
        let restored = subtract_ranges(&inherited, &target.lost_ranges);
        self.lost_ranges = subtract_ranges(&self.lost_ranges, &restored);
    }

    /// Replaces each lost version whose data `target` has. Returns whether there is one.
    pub fn inherit_lost_data(&mut self, target: &Self) -> bool {
        let mut has_inherited = false;
        for entry in &mut self.entries {
            if let Content::LostData(checksum) = entry.content
                && target
                    .find_entry(entry.key)
                    .is_some_and(|own| own.content == Content::Data(checksum))
            {
                (entry.content, has_inherited) = (Content::Data(checksum), true);
            }
        }
        has_inherited
    }

    /// Lets a stale target keep its unread versions in the lost ranges where they would be inherited.
    pub fn permit_restoration(&mut self, exact_prefix: Option<Sequence>) {
        for range in &mut self.lost_ranges {
            range.has_read_error = Some(range.stamp) <= exact_prefix;
        }
    }

    fn list_unread_ranges(&self) -> Vec<LostRange> {
        self.lost_ranges.iter().filter(|range| range.has_read_error).cloned().collect()
    }

    /// The lost ranges that `target` does not have with the same stamp and trims, or must not restore.
    pub fn list_unshared_lost_ranges(&self, target: &Self) -> Vec<LostRange> {
        let shared = intersect_ranges(&self.lost_ranges, &target.lost_ranges, |own, other| {
            (own.stamp == other.stamp
                && own.trimmed_generations == other.trimmed_generations
                && (own.has_read_error || !other.has_read_error))
                .then_some(own)
        });
        subtract_ranges(&self.lost_ranges, &shared)
    }

    /// The lost ranges, except those in which every block has been written or trimmed again.
    pub fn list_unreadable_ranges(&self, catalog: &Catalog) -> Vec<LostRange> {
        let is_unreadable = |range: &&LostRange| {
            let readable_count = self.iter_readable_blocks(range, catalog).count() as u64;
            range.blocks.start + readable_count < range.blocks.end
        };
        self.lost_ranges.iter().filter(is_unreadable).cloned().collect()
    }

    fn iter_readable_blocks(
        &self,
        range: &LostRange,
        catalog: &Catalog,
    ) -> impl Iterator<Item = BlockIndex> {
        let blocks = self
            .find_entries(&range.blocks)
            .chunk_by(|entry, next| entry.key.block == next.key.block);
        let readable = blocks.filter(|versions| {
            let generations = (versions.iter().map(|entry| entry.key.generation))
                .chain(range.trimmed_generations.iter().copied());
            // A store marks an older version as lost if the range may have had a later one.
            versions.iter().all(|entry| !entry.content.is_lost())
                && catalog
                    .iter_views()
                    .all(|view| catalog.has_ancestor_in(view, generations.clone()))
        });
        readable.map(|versions| versions[0].key.block)
    }

    pub fn has_lost_marks(&self) -> bool {
        !self.lost_ranges.is_empty() || self.entries.iter().any(|entry| entry.content.is_lost())
    }

    /// The blocks that some view cannot read, in ascending and disjoint ranges.
    pub fn list_lost_blocks(&self, catalog: &Catalog) -> Vec<BlockRange> {
        let entries =
            self.entries.iter().filter(|entry| entry.is_corrupt || entry.content.is_lost());
        let mut ranges = Vec::from_iter(entries.map(|entry| entry.key.block..entry.key.block + 1));
        for range in &self.lost_ranges {
            let mut start = range.blocks.start;
            for end in self.iter_readable_blocks(range, catalog).chain([range.blocks.end]) {
                ranges.extend((start < end).then_some(start..end));
                start = end + 1;
            }
        }
        merge_ranges(ranges)
    }

    /// Whether making `target` equal to this scan would erase data of a block that is lost here.
    pub fn replaces_data_with_loss(&self, target: &Self, catalog: &Catalog) -> bool {
        let lost_blocks = self.list_lost_blocks(catalog);
        let discarded = subtract_ranges(&target.list_unread_ranges(), &self.list_unread_ranges());
        !clip_ranges(&discarded, lost_blocks.iter().cloned()).is_empty()
            || lost_blocks.iter().flat_map(|blocks| target.find_entries(blocks)).any(|entry| {
                matches!(entry.content, Content::Data(_))
                    && match self.find_entry(entry.key) {
                        Some(own) => own.content.is_lost(),
                        None => self.may_have_lost_since(entry.key),
                    }
            })
    }

    /// Whether the version `key`, or a later one of its block, may be lost. Otherwise an absent `key` was
    /// only collected.
    fn may_have_lost_since(&self, key: VersionKey) -> bool {
        let mut versions = self.find_entries(&(key.block..key.block + 1)).iter();
        self.is_lost(key.block)
            || versions
                .any(|entry| entry.key >= key && (entry.is_corrupt || entry.content.is_lost()))
    }

    /// The blocks in which `differences` replace or remove data.
    pub fn list_replaced_blocks(&self, differences: &Differences) -> BTreeSet<BlockIndex> {
        let replaced = self.entries.iter().filter(|entry| {
            matches!(entry.content, Content::Data(_)) && differences.contains_key(&entry.key)
        });
        replaced.map(|entry| entry.key.block).collect()
    }

    /// Whether a read error, and not a checksum, keeps this replica from returning data that `expected` lacks.
    pub fn has_unread_data(&self, expected: &Self) -> bool {
        let is_needed = |entry: &ScanEntry| {
            expected.find_entry(entry.key).is_some_and(|merged| merged.is_corrupt)
        };
        self.token.is_none()
            || !intersect_ranges(&self.list_unread_ranges(), &expected.lost_ranges, |own, _| {
                Some(own)
            })
            .is_empty()
            || self.entries.iter().any(|entry| entry.has_read_error && is_needed(entry))
    }

    fn find_entry(&self, key: VersionKey) -> Option<&ScanEntry> {
        Some(&self.entries[self.entries.binary_search_by_key(&key, |entry| entry.key).ok()?])
    }

    fn find_entries(&self, blocks: &BlockRange) -> &[ScanEntry] {
        let later =
            &self.entries[self.entries.partition_point(|entry| entry.key.block < blocks.start)..];
        &later[..later.partition_point(|entry| entry.key.block < blocks.end)]
    }

    pub fn truncate(&mut self, end: BlockIndex) {
        self.entries.truncate(self.entries.partition_point(|entry| entry.key.block < end));
        self.lost_ranges = clip_ranges(&self.lost_ranges, Some(0..end));
    }

    pub fn is_lost(&self, block: BlockIndex) -> bool {
        self.lost_ranges.iter().any(|range| range.blocks.contains(&block))
    }

    /// Whether a view that descends from `key` reads `Lost` if it finds no version.
    pub fn hides_loss(&self, key: VersionKey, catalog: &Catalog) -> bool {
        self.lost_ranges.iter().any(|range| {
            range.blocks.contains(&key.block)
                && catalog.iter_views().any(|view| {
                    catalog.is_ancestor(key.generation, view)
                        && !catalog.has_ancestor_in(view, range.trimmed_generations.iter().copied())
                })
        })
    }

    /// Whether later versions hide `key` from every view. No store lists such a version.
    pub fn is_hidden(&self, key: VersionKey, catalog: &Catalog) -> bool {
        let versions = self.find_entries(&(key.block..key.block + 1)).iter();
        let later = versions
            .map(|entry| entry.key.generation)
            .filter(|generation| *generation > key.generation);
        let mut views =
            catalog.iter_views().filter(|view| catalog.is_ancestor(key.generation, *view));
        later.clone().next().is_some()
            && views.all(|view| catalog.has_ancestor_in(view, later.clone()))
    }

    /// Whether an ancestor of `key` has a version that is not `Zero`.
    pub fn hides_content(&self, key: VersionKey, catalog: &Catalog) -> bool {
        let older = &self.entries[..self.entries.partition_point(|entry| entry.key < key)];
        let mut versions = older.iter().rev().take_while(|entry| entry.key.block == key.block);
        versions.any(|entry| {
            entry.content != Content::Zero
                && catalog.is_ancestor(entry.key.generation, key.generation)
        })
    }
}
