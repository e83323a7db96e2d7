//! The snapshot versions that were repaired or restored just before their blocks' runs became unreadable.
//!
//! An unread version could hide such a *backdated* one from some views, so the index gets a lost mark in its
//! place. The version and its slot are kept with the [retained runs](super::retained), and return with them.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::once;
use std::ops::Range;

use pipevol_protocol::Generation;
use serde::{Deserialize, Serialize};

use super::Block;
use super::entry::{Entry, group_versions};
use super::memtable::MemtableCut;
use super::overlay::{Overlay, RangeAction};
use super::visibility::Visibility;
use crate::slot::Slot;

/// Bounds a store's manifest, and one log record, to about 1.5 MB more.
pub const MAX_RETAINED_REPAIR_COUNT: usize = 1 << 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RetainedRepairs {
    /// Sorted by key.
    pub entries: Vec<Entry>,
    /// The blocks whose repair would have dropped each `Zero` version of the runs that hid nothing.
    pruned_blocks: BTreeSet<Block>,
    /// The memtable's `Zero` versions of those blocks, sorted by key. The merge has dropped each that hid only
    /// unread versions.
    pub zeros: Vec<Entry>,
}

impl RetainedRepairs {
    /// Keeps those of the `backdated` entries of `memtable` whose block a restoration can reproduce, or none if that
    /// takes more than `max_count` versions.
    pub fn select(backdated: &[Entry], memtable: &MemtableCut, max_count: usize) -> Self {
        let mut repairs = Self::default();
        for versions in group_versions(backdated) {
            let block = versions[0].block;
            let overlay = memtable.read_overlay(&mut (block..block + 1), 1);
            let Some(changes) = judge_changes(&overlay, versions) else { continue };
            repairs.entries.extend(versions);
            if let PruneEffect::DropsZeros(generations) = changes {
                repairs.pruned_blocks.insert(block);
                repairs
                    .zeros
                    .extend(generations.into_iter().map(|zero| Entry::new_zero(block, zero)));
            }
            if repairs.count_versions() > max_count {
                return Self::default();
            }
        }
        repairs
    }

    pub fn count_versions(&self) -> usize {
        self.entries.len() + self.zeros.len()
    }

    pub fn find_entries(&self, range: &Range<Block>) -> &[Entry] {
        select_entries(&self.entries, range)
    }

    pub fn find_zeros(&self, range: &Range<Block>) -> &[Entry] {
        select_entries(&self.zeros, range)
    }

    /// The parts of `range` without an entry.
    pub fn list_other_blocks(&self, range: Range<Block>) -> Vec<Range<Block>> {
        let blocks = self.find_entries(&range).iter().map(|entry| entry.block);
        let starts = once(range.start).chain(blocks.clone().map(|block| block + 1));
        let parts = starts.zip(blocks.chain([range.end])).map(|(start, end)| start..end);
        parts.filter(|part| !part.is_empty()).collect()
    }

    /// The first block in `range` with a `Zero` version, in the runs' `entries` or in the memtable, that its repair may
    /// have dropped. That depends on the snapshots at that time, unless a view still sees an ancestor with content.
    /// After a revert, a newer version on another branch may have hidden even that one.
    pub fn find_ambiguous_block(
        &self,
        range: Range<Block>,
        entries: &[Entry],
        visibility: &Visibility,
    ) -> Option<Block> {
        let has_branches = !visibility.catalog.branches.is_empty();
        self.pruned_blocks.range(range).copied().find(|&block| {
            let layers = [entries, &self.zeros].map(|all| select_entries(all, &(block..block + 1)));
            let versions = BTreeMap::from_iter(
                layers.into_iter().flatten().map(|entry| (entry.generation, *entry)),
            );
            let mut canonical = Vec::from_iter(versions.values().copied());
            visibility.retain_canonical(
                &mut canonical,
                0,
                &Default::default(),
                &mut Default::default(),
            );
            (versions.values())
                .any(|entry| entry.is_zero() && (has_branches || !canonical.contains(entry)))
        })
    }
}

/// `entries` are sorted by key.
fn select_entries<'a>(entries: &'a [Entry], range: &Range<Block>) -> &'a [Entry] {
    let later = &entries[entries.partition_point(|entry| entry.block < range.start)..];
    &later[..later.partition_point(|entry| entry.block < range.end)]
}

/// What the prunes in a memtable do to one block.
enum PruneEffect {
    KeepsZeros,
    /// Has the generations of the memtable's own `Zero` versions.
    DropsZeros(BTreeSet<Generation>),
}

/// Returns `None` if the merge has applied another change whose result depends on the unread versions. `repaired` are
/// the backdated versions of the block that `overlay` covers.
fn judge_changes(overlay: &Overlay, repaired: &[Entry]) -> Option<PruneEffect> {
    let block = repaired[0].block;
    let (mut drops_zeros, mut zeros) = (false, BTreeSet::new());
    for change in &overlay.range_changes {
        match &change.action {
            _ if change.iter_affected_ranges(&(block..block + 1)).next().is_none() => {}
            RangeAction::Trim(generation) => _ = zeros.insert(*generation),
            RangeAction::Prune(prune) if prune.is_repair => {
                let loss = prune.lost_ranges.find_loss(block);
                drops_zeros |= loss.is_none_or(|loss| loss.iter_trims().next().is_some());
            }
            RangeAction::Prune(_) | RangeAction::MarkLost(_) => return None,
        }
    }
    // The scope of the runs would hide a version that is not older than a long trim.
    let is_behind_trim =
        zeros.first().is_some_and(|trim| repaired.iter().any(|entry| entry.generation >= *trim));
    let mut entries = overlay.changes.iter().map(|change| change.entry);
    zeros.extend(entries.clone().filter(Entry::is_zero).map(|entry| entry.generation));
    if entries.any(|entry| entry.location.slot == Slot::ABSENT) {
        return None;
    }
    match drops_zeros {
        true => (!is_behind_trim).then_some(PruneEffect::DropsZeros(zeros)),
        false => Some(PruneEffect::KeepsZeros),
    }
}
