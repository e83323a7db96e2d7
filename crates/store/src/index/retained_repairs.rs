//! The snapshot versions that were repaired or restored just before their blocks' runs became unreadable.
//!
//! An unread version could hide such a *backdated* one from some views, so the index gets a lost mark in its
//! place. The version and its slot are kept with the [retained runs](super::retained), and return with them.

use std::collections::BTreeSet;
use std::iter::once;
use std::ops::Range;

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
}

impl RetainedRepairs {
    /// Keeps those of the `backdated` entries of `memtable` whose block a restoration can reproduce.
    pub fn select(backdated: &[Entry], memtable: &MemtableCut) -> Self {
        let mut repairs = Self::default();
        for versions in group_versions(backdated) {
            let block = versions[0].block;
            let Some(drops_zeros) =
                judge_changes(&memtable.read_overlay(&mut (block..block + 1), 1), block)
            else {
                continue;
            };
            repairs.entries.extend(versions);
            repairs.pruned_blocks.extend(drops_zeros.then_some(block));
        }
        repairs
    }

    pub fn find_entries(&self, range: &Range<Block>) -> &[Entry] {
        let later =
            &self.entries[self.entries.partition_point(|entry| entry.block < range.start)..];
        &later[..later.partition_point(|entry| entry.block < range.end)]
    }

    /// The parts of `range` without an entry.
    pub fn list_other_blocks(&self, range: Range<Block>) -> Vec<Range<Block>> {
        let blocks = self.find_entries(&range).iter().map(|entry| entry.block);
        let starts = once(range.start).chain(blocks.clone().map(|block| block + 1));
        let parts = starts.zip(blocks.chain([range.end])).map(|(start, end)| start..end);
        parts.filter(|part| !part.is_empty()).collect()
    }

    /// The first block of the runs' `entries` with a `Zero` version that its repair may have dropped. That depends
    /// on the snapshots at that time, unless a view still sees an ancestor with content. After a revert, a newer
    /// version on another branch may have hidden even that one.
    pub fn find_ambiguous_block(
        &self,
        entries: &[Entry],
        visibility: &Visibility,
    ) -> Option<Block> {
        let (mut blocks, has_branches) =
            (group_versions(entries), !visibility.catalog.branches.is_empty());
        let ambiguous = blocks.find(|versions| {
            self.pruned_blocks.contains(&versions[0].block) && {
                let mut canonical = versions.to_vec();
                visibility.retain_canonical(
                    &mut canonical,
                    0,
                    &Default::default(),
                    &mut Default::default(),
                );
                versions
                    .iter()
                    .any(|entry| entry.is_zero() && (has_branches || !canonical.contains(entry)))
            }
        });
        ambiguous.map(|versions| versions[0].block)
    }
}

/// Returns whether a prune in `overlay` drops `Zero` versions of `block`, or `None` if the merge has applied a change
/// whose result depends on the unread versions.
fn judge_changes(overlay: &Overlay, block: Block) -> Option<bool> {
    let (mut drops_zeros, mut has_zeros) = (false, false);
    for change in &overlay.range_changes {
        match &change.action {
            _ if change.iter_affected_ranges(&(block..block + 1)).next().is_none() => {}
            RangeAction::Trim(_) => has_zeros = true,
            RangeAction::Prune(prune) if prune.is_repair => {
                let loss = prune.lost_ranges.find_loss(block);
                drops_zeros |= loss.is_none_or(|loss| loss.iter_trims().next().is_some());
            }
            RangeAction::Prune(_) | RangeAction::MarkLost(_) => return None,
        }
    }
    let mut entries = overlay.changes.iter().map(|change| change.entry);
    has_zeros |= entries.clone().any(|entry| entry.is_zero());
    let has_removal = entries.any(|entry| entry.location.slot == Slot::ABSENT);
    (!(has_removal || (drops_zeros && has_zeros))).then_some(drops_zeros)
}
