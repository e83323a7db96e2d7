//! The block ranges in which versions may be missing. See `StoreRequest::SetLostRange`.

use std::collections::BTreeSet;
use std::ops::Range;

use pipevol_protocol::{Catalog, Generation, LostRange, Sequence};
use serde::{Deserialize, Serialize};

use super::memtable::MemtableCut;
use super::overlay::RangeAction;
use super::retained::RetainedRuns;
use super::{Block, StampedRange, intersect_ranges};
use crate::stored::StoredSequence;
use crate::validation::clamp_range;

/// See [`LostRange`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    #[serde(with = "StoredSequence")]
    stamp: Sequence,
    trimmed_generations: Vec<u32>,
}

impl Loss {
    /// Whether the view at `generation` reads `Lost` where it finds no version.
    pub fn affects_view(&self, generation: Generation, catalog: &Catalog) -> bool {
        !catalog.has_ancestor_in(generation, self.iter_trims())
    }

    pub fn iter_trims(&self) -> impl Iterator<Item = Generation> {
        self.trimmed_generations.iter().copied().map(Generation)
    }

    /// Further versions up to `stamp` are missing. They may have been written after any trim.
    fn extend_to(self, stamp: Sequence) -> Self {
        Self { stamp: self.stamp.max(stamp), trimmed_generations: Vec::new() }
    }

    /// Keeps the trims that some view needs. Returns `None` if no view is affected.
    fn normalize(mut self, catalog: &Catalog) -> Option<Self> {
        let mut generations = std::mem::take(&mut self.trimmed_generations);
        generations.sort_unstable();
        for generation in generations.into_iter().map(Generation) {
            if catalog.iter_views().any(|view| catalog.is_ancestor(generation, view))
                && self.affects_view(generation, catalog)
            {
                self.trimmed_generations.push(generation.0);
            }
        }
        catalog.iter_views().any(|view| self.affects_view(view, catalog)).then_some(self)
    }

    /// As [`Self::normalize`], but it keeps the latest trim of each view, whose `Zero` versions that view sees.
    fn keep_latest_trims(mut self, catalog: &Catalog) -> Option<Self> {
        let find_latest =
            |view| self.iter_trims().filter(|trim| catalog.is_ancestor(*trim, view)).max();
        let latest = BTreeSet::from_iter(catalog.iter_views().map(find_latest));
        self.trimmed_generations = latest.iter().flatten().map(|trim| trim.0).collect();
        latest.contains(&None).then_some(self)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostExtent {
    pub blocks: Range<Block>,
    pub loss: Loss,
}

impl From<&LostExtent> for LostRange {
    fn from(LostExtent { blocks, loss }: &LostExtent) -> Self {
        Self {
            blocks: blocks.start.into()..blocks.end.into(),
            stamp: loss.stamp,
            trimmed_generations: loss.iter_trims().collect(),
            has_read_error: false,
        }
    }
}

/// Ascending and disjoint extents.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostRanges(Vec<LostExtent>);

impl From<LostRange> for LostRanges {
    fn from(LostRange { blocks, stamp, trimmed_generations, .. }: LostRange) -> Self {
        let trimmed_generations =
            trimmed_generations.iter().map(|generation| generation.0).collect();
        let (mut ranges, loss) = (Self::default(), Loss { stamp, trimmed_generations });
        ranges.update_range(&clamp_range(&blocks), |_| Some(loss.clone()));
        ranges
    }
}

impl LostRanges {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> std::slice::Iter<'_, LostExtent> {
        self.0.iter()
    }

    pub fn find_loss(&self, block: Block) -> Option<&Loss> {
        self.find_extents(&(block..block + 1)).first().map(|extent| &extent.loss)
    }

    pub fn clip_to(&self, range: &Range<Block>) -> Self {
        let extents = self.find_extents(range).iter().map(|extent| LostExtent {
            blocks: intersect_ranges(&extent.blocks, range),
            loss: extent.loss.clone(),
        });
        Self(extents.filter(|extent| !extent.blocks.is_empty()).collect())
    }

    pub fn remove_range(&mut self, range: &Range<Block>) {
        self.update_range(range, |_| None);
    }

    /// `replacement` is within `range`.
    pub fn replace_range(&mut self, range: &Range<Block>, replacement: &Self) {
        self.remove_range(range);
        for extent in replacement.iter() {
            self.update_range(&extent.blocks, |_| Some(extent.loss.clone()));
        }
    }

    /// Call [`Self::normalize_range`] afterwards.
    pub fn trim_range(&mut self, range: &Range<Block>, generation: Generation) {
        self.update_range(range, |loss| {
            let mut loss = loss?;
            loss.trimmed_generations.push(generation.0);
            Some(loss)
        });
    }

    /// Adds the trims of `source` where the two overlap. Call [`Self::normalize_range`] afterwards.
    pub fn copy_trims(&mut self, source: &Self) {
        for LostExtent { blocks, loss } in source.iter() {
            loss.iter_trims().for_each(|generation| self.trim_range(blocks, generation));
        }
    }

    pub fn normalize_range(&mut self, range: &Range<Block>, catalog: &Catalog) {
        self.update_range(range, |loss| loss?.normalize(catalog));
    }

    /// Adds `range` to the scope of retained runs, which are older than everything in `memtables`.
    pub fn extend_scope(&mut self, range: &Range<Block>, memtables: &[MemtableCut]) {
        self.update_range(range, |_| Some(Loss::default()));
        for change in memtables.iter().flat_map(|memtable| memtable.list_range_changes(range)) {
            if let RangeAction::Trim(generation) = change.action {
                self.trim_range(&intersect_ranges(&change.range, range), generation);
            }
        }
    }

    /// Makes every `Zero` version in `range` canonical if a view sees it.
    pub fn keep_zero_versions(&mut self, range: &Range<Block>) {
        self.update_range(range, |_| Some(Loss::default()));
    }

    /// Adds the range of a damaged index object, which is older than everything in `memtables`.
    pub fn add_damage(
        &mut self,
        StampedRange { range, stamp }: &StampedRange,
        memtables: &[MemtableCut],
        catalog: &Catalog,
    ) {
        self.update_range(range, |loss| Some(loss.unwrap_or_default().extend_to(*stamp)));
        for memtable in memtables {
            for change in memtable.list_range_changes(range) {
                for blocks in change.iter_affected_ranges(range) {
                    match change.action {
                        RangeAction::Trim(generation) => self.trim_range(&blocks, generation),
                        RangeAction::MarkLost(_) => {}
                        // It drops each `Zero` version that hid only missing versions.
                        RangeAction::Prune(..) => {
                            self.update_range(&blocks, |loss| Some(loss?.extend_to(change.stamp)))
                        }
                    }
                }
            }
            for StampedRange { range, stamp } in memtable.borrow_current().iter_repair_stamps(range)
            {
                self.update_range(&range, |loss| {
                    loss.map(|loss| Loss { stamp: loss.stamp.max(stamp), ..loss })
                });
            }
        }
        self.normalize_range(range, catalog);
    }

    pub fn find_extents(&self, range: &Range<Block>) -> &[LostExtent] {
        let later = &self.0[self.0.partition_point(|extent| extent.blocks.end <= range.start)..];
        &later[..later.partition_point(|extent| extent.blocks.start < range.end)]
    }

    /// Replaces the loss of each block in `range`, and joins adjacent extents that are then equal.
    fn update_range(
        &mut self,
        range: &Range<Block>,
        update: impl Fn(Option<Loss>) -> Option<Loss>,
    ) {
        if range.is_empty() {
            return;
        }
        let indexes = self.0.partition_point(|extent| extent.blocks.end < range.start)
            ..self.0.partition_point(|extent| extent.blocks.start <= range.end);
        let ranges = self.0[indexes.clone()].iter().map(|extent| &extent.blocks).chain([range]);
        let mut boundaries = Vec::from_iter(ranges.flat_map(|range| [range.start, range.end]));
        boundaries.sort_unstable();
        boundaries.dedup();
        let mut extents = Vec::<LostExtent>::new();
        for &[start, end] in boundaries.array_windows() {
            let loss = self.find_loss(start).cloned();
            let Some(loss) = (if range.contains(&start) { update(loss) } else { loss }) else {
                continue;
            };
            match extents.last_mut() {
                Some(last) if last.blocks.end == start && last.loss == loss => {
                    last.blocks.end = end
                }
                _ => extents.push(LostExtent { blocks: start..end, loss }),
            }
        }
        self.0.splice(indexes, extents);
    }
}

/// What a store persists about its damage.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DamageRecord {
    /// See `Progress::damage_count`.
    pub count: u64,
    pub lost_ranges: LostRanges,
    /// From oldest to newest. It follows the index in a manifest, from format version 6 on.
    #[serde(skip)]
    pub retained: Vec<RetainedRuns>,
}

impl DamageRecord {
    /// Drops the trims that no view of `catalog` needs, and the losses that affect no view.
    pub fn normalize_range(&mut self, range: &Range<Block>, catalog: &Catalog) {
        self.lost_ranges.normalize_range(range, catalog);
        self.update_scopes(range, |scope| {
            scope.update_range(range, |loss| loss?.keep_latest_trims(catalog))
        });
        self.count = self.count.max((!self.lost_ranges.is_empty()).into());
    }
}
