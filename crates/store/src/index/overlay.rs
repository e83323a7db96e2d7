//! Applies a newer layer of the index (a delta run or a memtable) to the entries below it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use pipevol_protocol::{Generation, Sequence};

use super::covering_changes::CoveringChanges;
use super::entry::{Entry, Garbage, Location};
use super::lost::LostRanges;
use super::visibility::Visibility;
use super::{Block, find_partition_point, intersect_ranges};
use crate::slot::Slot;

#[derive(Clone, Copy)]
pub struct Change {
    pub entry: Entry,
    pub order: u32,
}

#[derive(Clone)]
pub enum RangeAction {
    Trim(Generation),
    Prune(Rc<Prune>),
    /// Replaces those of these versions that exist.
    MarkLost(Rc<BTreeSet<(Block, Generation)>>),
}

/// Drops the versions that are not canonical under `visibility` and `lost_ranges`.
pub struct Prune {
    /// Ascending and disjoint. The blocks between them stay as they are.
    pub ranges: Vec<Range<Block>>,
    pub visibility: Rc<Visibility>,
    pub lost_ranges: LostRanges,
    /// It precedes the versions of a repair or a restoration.
    pub is_repair: bool,
}

impl Prune {
    fn find_ranges(&self, range: &Range<Block>) -> &[Range<Block>] {
        let later = &self.ranges[self.ranges.partition_point(|own| own.end <= range.start)..];
        &later[..later.partition_point(|own| own.start < range.end)]
    }
}

#[derive(Clone)]
pub struct RangeChange {
    pub range: Range<Block>,
    /// It takes effect just before the [`Change`] of this order.
    pub order: u32,
    pub stamp: Sequence,
    pub action: RangeAction,
}

impl RangeChange {
    pub fn is_trim(&self) -> bool {
        matches!(self.action, RangeAction::Trim(_))
    }

    /// The parts of `range` that it can change.
    pub fn iter_affected_ranges(&self, range: &Range<Block>) -> impl Iterator<Item = Range<Block>> {
        let ranges = match &self.action {
            RangeAction::Prune(prune) => prune.find_ranges(range),
            _ => std::slice::from_ref(&self.range),
        };
        ranges.iter().map(|own| intersect_ranges(own, range)).filter(|part| !part.is_empty())
    }
}

#[derive(Default)]
pub struct Overlay {
    /// Sorted by block, then by order.
    pub changes: Vec<Change>,
    /// Sorted by order.
    pub range_changes: Vec<RangeChange>,
    pub highest_stamp: Sequence,
}

impl FromIterator<Entry> for Overlay {
    /// `entries` are sorted by key.
    fn from_iter<T: IntoIterator<Item = Entry>>(entries: T) -> Self {
        let changes = entries.into_iter().map(|entry| Change { entry, order: 0 });
        Self { changes: changes.collect(), ..Self::default() }
    }
}

impl Overlay {
    /// `lower` and the result are sorted by key.
    pub fn apply_to(&self, mut lower: Vec<Entry>, garbage: &mut Garbage) -> Vec<Entry> {
        let mut changes = &self.changes[..];
        if self.range_changes.is_empty() {
            overwrite_versions(&mut lower, &mut changes, garbage);
            if changes.is_empty() {
                return lower;
            }
        }
        let mut output = Vec::with_capacity(lower.len() + changes.len());
        let mut lower = &lower[..];
        let mut covering_changes = CoveringChanges::new(&self.range_changes);
        loop {
            // Without range changes, the blocks between two changes are copied in bulk.
            let lower_block = lower.first().filter(|_| !self.range_changes.is_empty());
            let candidates = lower_block.into_iter().chain(changes.first().map(|next| &next.entry));
            let Some(block) = candidates.map(|entry| entry.block).min() else { break };
            let copied = take_prefix(&mut lower, |entry| entry.block <= block);
            output.extend_from_slice(copied);
            let version_count = copied.iter().rev().take_while(|old| old.block == block).count();
            let start = output.len() - version_count;
            let mut versions = Versions { entries: &mut output, start, garbage };
            covering_changes.select_block(block);
            for change in take_prefix(&mut changes, |change| change.entry.block == block) {
                covering_changes
                    .visit_actions(change.order, |action| versions.apply_action(action));
                versions.set_version(change.entry);
            }
            covering_changes.visit_actions(u32::MAX, |action| versions.apply_action(action));
        }
        output.extend_from_slice(lower);
        output
    }
}

/// Applies and removes the first `changes` that replace the oldest version of their block, which moves no entry.
/// That is all of them in a full store without snapshots.
fn overwrite_versions(mut entries: &mut [Entry], changes: &mut &[Change], garbage: &mut Garbage) {
    while let Some((Change { entry, .. }, remainder)) = changes.split_first()
        && let Some(first) = entries.first()
    {
        let guess = entry.block.saturating_sub(first.block) as usize;
        let index = find_partition_point(entries, guess, |old| old.block < entry.block);
        entries = &mut entries[index..];
        let is_replaced = |old: &&mut Entry| {
            (old.block, old.generation) == (entry.block, entry.generation)
                && entry.location.slot != Slot::ABSENT
        };
        let Some(old) = entries.first_mut().filter(is_replaced) else { return };
        garbage.add_entry(old, !entry.location.slot.has_data());
        (*old, *changes) = (*entry, remainder);
    }
}

fn take_prefix<'a, T>(items: &mut &'a [T], predicate: impl Fn(&T) -> bool) -> &'a [T] {
    let length = items.iter().position(|item| !predicate(item)).unwrap_or(items.len());
    let (prefix, remainder) = items.split_at(length);
    *items = remainder;
    prefix
}

/// The versions of one block: `entries[start..]`.
struct Versions<'a> {
    entries: &'a mut Vec<Entry>,
    start: usize,
    garbage: &'a mut Garbage,
}

impl Versions<'_> {
    fn set_version(&mut self, entry: Entry) {
        let versions = &self.entries[self.start..];
        let index = self.start + versions.partition_point(|old| old.generation < entry.generation);
        let is_removal = entry.location.slot == Slot::ABSENT;
        match self.entries.get_mut(index).filter(|old| old.generation == entry.generation) {
            Some(old) => {
                self.garbage.add_entry(old, !entry.location.slot.has_data());
                *old = entry;
                if is_removal {
                    self.entries.remove(index);
                }
            }
            None if is_removal => {}
            None => self.entries.insert(index, entry),
        }
    }

    fn apply_action(&mut self, action: &RangeAction) {
        // A block without versions already reads as zeros.
        let Some(block) = self.entries.get(self.start).map(|entry| entry.block) else { return };
        match action {
            RangeAction::Trim(generation) => {
                self.set_version(Entry::new_zero(block, *generation));
            }
            RangeAction::MarkLost(keys) => {
                for entry in self.entries[self.start..]
                    .iter_mut()
                    .filter(|entry| keys.contains(&(block, entry.generation)))
                {
                    self.garbage.add_entry(entry, true);
                    entry.location = Location::without_data(Slot::LOST);
                }
            }
            RangeAction::Prune(prune) if prune.find_ranges(&(block..block + 1)).is_empty() => {}
            RangeAction::Prune(prune) => {
                let Prune { visibility, lost_ranges, .. } = &**prune;
                visibility.retain_canonical(self.entries, self.start, lost_ranges, self.garbage);
            }
        }
    }
}
