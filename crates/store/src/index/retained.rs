//! The runs that a checkpoint dropped from the index because the device failed their reads.
//!
//! Their range is lost like that of a corrupt object, but their pages and slots stay allocated. When the
//! reads succeed again, their versions fill that range. A later loss in the same range adds another layer,
//! and the layers are restored from the newest to the oldest.

use std::collections::BTreeMap;
use std::ops::Range;

use pipevol_protocol::{Catalog, Generation};
use serde::{Deserialize, Serialize};

use super::entry::Entry;
use super::lost::{DamageRecord, LostRanges};
use super::reader::ReadPolicy;
use super::retained_repairs::RetainedRepairs;
use super::run::Run;
use super::visibility::Visibility;
use super::window::{Layers, Window};
use super::{BLOCK_LIMIT, Block, Partition};
use crate::Result;
use crate::context::Context;
use crate::slot::Slot;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RetainedRuns {
    /// The log that follows the checkpoint which dropped them.
    pub log_number: u64,
    /// All runs of the partition before that checkpoint.
    pub runs: Vec<Run>,
    /// The blocks that they can restore, with the trims that are newer than the runs. Its stamps are unused.
    pub scope: LostRanges,
    /// The lost ranges of the partition before this loss.
    pub previous_losses: LostRanges,
    /// They are newer than the runs. They follow all retained runs in a manifest, if there are any.
    #[serde(skip)]
    pub repairs: RetainedRepairs,
}

impl RetainedRuns {
    /// The lost ranges that remain in `range` once the runs are restored there.
    fn list_remaining_losses(&self, range: &Range<Block>, catalog: &Catalog) -> LostRanges {
        let mut losses = self.previous_losses.clip_to(range);
        losses.copy_trims(&self.scope.clip_to(range));
        losses.normalize_range(range, catalog);
        losses
    }

    /// Adds the repairs and the runs' `entries` in `range` to `versions`, which are newer, and hides those that were
    /// trimmed since.
    fn add_versions(
        &self,
        range: &Range<Block>,
        entries: &[Entry],
        versions: &mut VersionMap,
        catalog: &Catalog,
    ) {
        let repaired = self.repairs.find_entries(range);
        for entry in repaired {
            let key = (entry.block, entry.generation);
            if versions.get(&key).is_some_and(|mark| mark.location.slot == Slot::LOST) {
                versions.remove(&key);
            }
        }
        for entry in repaired.iter().chain(self.repairs.find_zeros(range)).chain(entries) {
            let Some(loss) = self.scope.find_loss(entry.block) else { continue };
            let zeros = loss.iter_trims().map(|trim| Entry::new_zero(entry.block, trim));
            let kept = loss.affects_view(entry.generation, catalog).then_some(*entry);
            for entry in zeros.chain(kept) {
                versions.entry((entry.block, entry.generation)).or_insert(entry);
            }
        }
    }
}

type VersionMap = BTreeMap<(Block, Generation), Entry>;

impl DamageRecord {
    /// The first retained block at or after `start`.
    pub fn find_retained_block(&self, start: Block) -> Option<Block> {
        let range = start..BLOCK_LIMIT;
        let extents =
            self.retained.iter().filter_map(|runs| runs.scope.find_extents(&range).first());
        extents.map(|extent| extent.blocks.start.max(start)).min()
    }

    pub fn count_retained_repairs(&self) -> usize {
        self.retained.iter().map(|runs| runs.repairs.count_versions()).sum()
    }

    pub fn is_retained(&self, block: Block) -> bool {
        self.iter_layers(block).next().is_some()
    }

    /// From the newest to the oldest.
    fn iter_layers(&self, block: Block) -> impl Iterator<Item = &RetainedRuns> {
        self.retained.iter().rev().filter(move |runs| runs.scope.find_loss(block).is_some())
    }

    /// The end of the prefix of `range` in which every block has the same layers.
    pub fn find_uniform_end(&self, range: &Range<Block>) -> Block {
        let extents =
            self.retained.iter().filter_map(|runs| runs.scope.find_extents(range).first());
        let boundaries = extents.flat_map(|extent| [extent.blocks.start, extent.blocks.end]);
        boundaries.filter(|boundary| *boundary > range.start).fold(range.end, Block::min)
    }

    /// Prepares `lost_ranges`, which are within `range`, for a collection of garbage. A `Zero` version
    /// that is not canonical now may become so above a restored version.
    pub fn protect_zero_versions(&self, lost_ranges: &mut LostRanges, range: &Range<Block>) {
        let extents = self.retained.iter().flat_map(|runs| runs.scope.find_extents(range));
        extents.for_each(|extent| lost_ranges.keep_zero_versions(&extent.blocks));
    }

    /// Applies `update` to the scope of each layer that overlaps `range`, and forgets the empty layers.
    pub fn update_scopes(&mut self, range: &Range<Block>, update: impl Fn(&mut LostRanges)) {
        self.retained.retain_mut(|RetainedRuns { scope, .. }| {
            if !scope.find_extents(range).is_empty() {
                update(scope);
            }
            !scope.is_empty()
        });
    }

    /// Makes the loss of `range` permanent.
    pub fn discard_layers(&mut self, range: &Range<Block>) {
        self.update_scopes(range, |scope| scope.remove_range(range));
    }

    /// Undoes the newest `layer_count` losses in `range`. Each of those layers covers all of it.
    pub fn remove_layers(&mut self, range: &Range<Block>, layer_count: usize, catalog: &Catalog) {
        let layers = self.retained.iter_mut().rev();
        for runs in
            layers.filter(|runs| runs.scope.find_loss(range.start).is_some()).take(layer_count)
        {
            self.lost_ranges.replace_range(range, &runs.list_remaining_losses(range, catalog));
            runs.scope.remove_range(range);
        }
        self.retained.retain(|runs| !runs.scope.is_empty());
    }
}

/// What the retained runs have given for a window.
#[derive(Default)]
pub struct Restoration {
    /// The layers that were readable.
    pub layer_count: usize,
    /// The canonical versions that only those layers have, and `Zero` versions for the lost marks that they supersede.
    pub entries: Vec<Entry>,
    /// The next layer is corrupt or ambiguous, so it and the older ones can never be restored.
    pub has_corrupt_layer: bool,
    /// The next layer has a read error.
    pub has_read_error: bool,
}

impl Restoration {
    pub fn changes_store(&self) -> bool {
        self.layer_count > 0 || self.has_corrupt_layer
    }
}

/// Shortens `window`, which begins at `start`, to a prefix with one result, and fills it from the
/// retained runs that are readable.
pub async fn restore_window(
    context: &Context,
    damage: &DamageRecord,
    visibility: &Visibility,
    start: Block,
    window: &mut Window,
) -> Result<Restoration> {
    let (mut restoration, catalog) = (Restoration::default(), &visibility.catalog);
    let mut range = start..damage.find_uniform_end(&(start..window.end));
    window.truncate(range.end);
    let mut readable_layers = Vec::new();
    // A damaged object of the index may have versions that hide the retained ones.
    for runs in damage.iter_layers(start).filter(|_| window.damaged_ranges.is_empty()) {
        let partition = Partition { runs: runs.runs.clone(), ..Partition::default() };
        let layers = Layers::load(context, &partition, 0, ReadPolicy::Retained).await?;
        let older = layers.read_window(range.clone()).await?;
        let damaged = older.damaged_ranges.iter().map(|damaged| &damaged.range);
        let first_damaged = damaged.min_by_key(|blocks| blocks.start);
        if let Some(blocks) = first_damaged.filter(|blocks| blocks.start == start) {
            range.end = blocks.end;
            restoration.has_read_error = older.has_read_error;
            restoration.has_corrupt_layer = !older.has_read_error;
            break;
        }
        range.end = first_damaged.map_or(older.end, |blocks| blocks.start);
        let ambiguous_block =
            runs.repairs.find_ambiguous_block(range.clone(), &older.entries, visibility);
        if ambiguous_block == Some(start) {
            (range.end, restoration.has_corrupt_layer) = (start + 1, true);
            break;
        }
        range.end = range.end.min(ambiguous_block.unwrap_or(BLOCK_LIMIT));
        readable_layers.push((runs, older));
    }
    window.truncate(range.end);
    let Some((oldest, _)) = readable_layers.last() else { return Ok(restoration) };

    damage.protect_zero_versions(&mut window.lost_ranges, &range);
    visibility.retain_canonical(&mut window.entries, 0, &window.lost_ranges, &mut window.garbage);
    window.lost_ranges = oldest.list_remaining_losses(&range, catalog);
    let current = std::mem::take(&mut window.entries);
    let mut versions = VersionMap::from_iter(
        current.iter().map(|entry| ((entry.block, entry.generation), *entry)),
    );
    for (runs, older) in &mut readable_layers {
        older.truncate(range.end);
        runs.add_versions(&range, &older.entries, &mut versions, catalog);
    }
    window.entries = versions.into_values().collect();
    // The slot of a version that is not canonical may have been freed.
    visibility.retain_canonical(&mut window.entries, 0, &window.lost_ranges, &mut window.garbage);
    let is_added = |entry: &&Entry| {
        let index = current.binary_search_by_key(&entry.get_key(), Entry::get_key);
        !index.is_ok_and(|index| current[index] == **entry)
    };
    restoration.entries = window.entries.iter().filter(is_added).copied().collect();
    // A lost mark must also go if the repair that it stands for is no longer canonical.
    let is_dropped_mark = |entry: &&Entry| {
        entry.location.slot == Slot::LOST
            && window.entries.binary_search_by_key(&entry.get_key(), Entry::get_key).is_err()
    };
    let dropped_marks = current.iter().filter(is_dropped_mark);
    restoration
        .entries
        .extend(dropped_marks.map(|mark| Entry::new_zero(mark.block, mark.generation)));
    restoration.layer_count = readable_layers.len();
    Ok(restoration)
}
