//! Reads the layers of one partition a window at a time: a bounded prefix of a block range.
//! Reads, listings and merges all see the index through these two functions.

use std::ops::Range;

use pipevol_protocol::{Catalog, Sequence};
use smallvec::SmallVec;

use super::entry::{Entry, Garbage};
use super::lost::LostRanges;
use super::memtable::MemtableCut;
use super::overlay::Overlay;
use super::page::decode_page;
use super::reader::{ObjectError, ObjectReader, Payload, Payloads, ReadPolicy};
use super::run::{Descriptor, PageRef, Run};
use super::{Block, Partition, StampedRange, intersect_ranges};
use crate::Result;
use crate::consistency::are_valid_entries;
use crate::context::Context;
use crate::envelope::Structure;
use crate::slot::Slot;

/// A merge of deltas has two runs of similar density, and inserts entries where that of a base overwrites them.
const DELTA_WINDOW_DIVISOR: usize = 3;

#[derive(Default)]
pub struct Window {
    /// Every version of the blocks below `end`, canonical or not, sorted by key.
    pub entries: Vec<Entry>,
    pub end: Block,
    pub garbage: Garbage,
    /// The highest stamp of the memtable changes that took part.
    pub highest_stamp: Sequence,
    /// The blocks that damaged objects map. `entries` lacks the older versions that they could replace.
    pub damaged_ranges: Vec<StampedRange>,
    /// Some of that damage is a read error, which may be transient.
    pub has_read_error: bool,
    /// It includes versions of retained runs, or those runs are corrupt.
    pub needs_restoration: bool,
    /// Set by [`Self::apply_losses`].
    pub lost_ranges: LostRanges,
}

impl Window {
    /// Combines the `recorded` lost ranges with the damage in this window, which begins at `start`.
    pub fn apply_losses(
        &mut self,
        start: Block,
        recorded: &LostRanges,
        memtables: &[MemtableCut],
        catalog: &Catalog,
    ) {
        self.lost_ranges = recorded.clip_to(&(start..self.end));
        for damaged in &self.damaged_ranges {
            self.lost_ranges.add_damage(damaged, memtables, catalog);
            for memtable in memtables {
                let change =
                    memtable.borrow_current().plan_lost_marks(&damaged.range, catalog.head);
                let markers =
                    Overlay { range_changes: Vec::from_iter(change), ..Overlay::default() };
                self.entries =
                    markers.apply_to(std::mem::take(&mut self.entries), &mut self.garbage);
            }
        }
    }

    /// As [`Self::apply_losses`] after a read error. Returns the entries that lost marks have replaced, and keeps
    /// their slots out of the garbage.
    pub fn apply_temporary_losses(
        &mut self,
        start: Block,
        recorded: &LostRanges,
        memtables: &[MemtableCut],
        catalog: &Catalog,
    ) -> Vec<Entry> {
        let (entries, garbage) = (self.entries.clone(), std::mem::take(&mut self.garbage));
        self.apply_losses(start, recorded, memtables, catalog);
        self.garbage = garbage;
        let pairs = std::iter::zip(entries, &self.entries);
        pairs.filter(|(old, new)| old != *new).map(|(old, _)| old).collect()
    }

    /// Shortens the window to the blocks below `end`.
    pub fn truncate(&mut self, end: Block) {
        self.entries.truncate(self.entries.partition_point(|entry| entry.block < end));
        self.damaged_ranges.retain(|damaged| damaged.range.start < end);
        (self.lost_ranges, self.end) = (self.lost_ranges.clip_to(&(0..end)), end);
    }

    pub fn estimate_cost_ns(&self) -> usize {
        1000 + 15 * self.entries.len() + 60 * self.garbage.slots.len()
    }
}

/// Consecutive layers of one partition, from oldest to newest.
pub struct Layers<'a> {
    reader: ObjectReader<'a>,
    runs: &'a [Run],
    has_base: bool,
    floor_stamp: Sequence,
    descriptors: Payloads,
    memtables: &'a [MemtableCut],
}

impl<'a> Layers<'a> {
    /// Loads the runs of `partition` after the first `skipped_count`.
    pub async fn load(
        context: &'a Context,
        partition: &'a Partition,
        skipped_count: usize,
        policy: ReadPolicy,
    ) -> Result<Self> {
        let reader = ObjectReader { context, policy, block: Some(partition.range.start) };
        let (runs, floor_stamp) = (&partition.runs[skipped_count..], partition.floor_stamp);
        let objects = runs.iter().map(|run| run.descriptor.clone());
        let descriptors = reader.read_objects(Structure::RunDescriptor, objects).await?;
        Ok(Self {
            reader,
            runs,
            has_base: skipped_count == 0,
            floor_stamp,
            descriptors,
            memtables: &[],
        })
    }

    /// Returns `None` if the descriptor is damaged.
    pub fn get_descriptor(&self, run_index: usize) -> Option<Descriptor<'_>> {
        Descriptor::parse(self.descriptors[run_index].as_ref().ok()?)
    }

    /// The index pages of the runs, except the entry pages of a damaged descriptor.
    pub fn iter_pages(&self) -> impl Iterator<Item = Slot> {
        self.runs.iter().enumerate().flat_map(|(index, run)| {
            let pages = self.get_descriptor(index).unwrap_or_default().pages.iter();
            pages.map(|page| Slot(page.slot.get())).chain(run.descriptor.pages.iter().copied())
        })
    }

    pub fn with_memtables(self, memtables: &'a [MemtableCut]) -> Self {
        Self { memtables, ..self }
    }

    /// Merges the layers in a non-empty prefix of `range`.
    pub async fn read_window(&self, mut range: Range<Block>) -> Result<Window> {
        let mut page_lists = SmallVec::<[&[PageRef]; 3]>::new();
        for index in 0..self.runs.len() {
            page_lists.push(self.select_pages(index, &mut range));
        }
        let mut overlays: SmallVec<[Overlay; 2]> = (self.memtables.iter())
            .map(|memtable| memtable.read_overlay(&mut range, self.get_block_limit()))
            .collect();
        for pages in &mut page_lists {
            *pages = &pages[..pages.partition_point(|page| page.first_block.get() < range.end)];
        }
        let payloads = self.read_pages(page_lists.iter().copied().flatten()).await?;
        if self.reader.policy == ReadPolicy::Checkpoint {
            // The reads of concurrent merges complete together, and their windows must not share one slice.
            self.reader.context.scheduler.wait_for_slice().await;
        }

        let mut window = Window { end: range.end, ..Window::default() };
        window.has_read_error = (self.descriptors.iter().chain(&payloads))
            .any(|payload| matches!(payload, Err(ObjectError::Unreadable(_))));
        let mut payloads = payloads.iter();
        for (index, pages) in page_lists.iter().enumerate() {
            self.apply_run(&mut window, index, pages.iter().zip(&mut payloads), &range);
        }
        for overlay in &mut overlays {
            let length = overlay.changes.partition_point(|change| change.entry.block < range.end);
            overlay.changes.truncate(length);
            window.entries = overlay.apply_to(window.entries, &mut window.garbage);
            window.highest_stamp = window.highest_stamp.max(overlay.highest_stamp);
        }
        Ok(window)
    }

    /// Appends the stamps above `since` in a non-empty prefix of `range` to `stamps`, in no order.
    /// Returns the end of that prefix.
    pub async fn list_stamps(
        &self,
        mut range: Range<Block>,
        since: Sequence,
        stamps: &mut Vec<StampedRange>,
    ) -> Result<Block> {
        let mut pages = Vec::new();
        for index in usize::from(self.has_base)..self.runs.len() {
            pages.extend(self.select_pages(index, &mut range));
        }
        let mut found = Vec::new();
        let stamp_block = |block: Block, stamp| StampedRange { range: block..block + 1, stamp };
        for memtable in self.memtables {
            let limit = self.get_block_limit();
            range.end = memtable.borrow_current().visit_stamps(&range, limit, |entry, stamp| {
                found.push(stamp_block(entry.block, stamp))
            });
        }
        pages.retain(|page: &&PageRef| {
            page.stamp.get() > since.0 && page.first_block.get() < range.end
        });
        for (page, payload) in pages.iter().zip(self.read_pages(pages.iter().copied()).await?) {
            let stamp = Sequence(page.stamp.get());
            match decode_payload(&payload, &range) {
                Some(entries) => found.extend(entries.map(|entry| stamp_block(entry.block, stamp))),
                None => found.push(StampedRange { range: page.get_blocks(), stamp }),
            }
        }
        for memtable in self.memtables {
            found.extend(memtable.borrow_current().iter_stamped_ranges(&range));
        }
        for index in (0..self.runs.len())
            .filter(|index| self.is_base(*index) || self.descriptors[*index].is_err())
        {
            found.extend(self.list_page_stamps(index));
        }
        let newer = found.iter().filter(|stamped| stamped.stamp > since);
        stamps.extend(newer.filter_map(|stamped| stamped.clip_to(&range)));
        self.reader.context.scheduler.charge_work(1000 + 20 * found.len()).await;
        Ok(range.end)
    }

    /// Puts the entries in `range` of one run on top of `window`.
    fn apply_run<'b>(
        &self,
        window: &mut Window,
        run_index: usize,
        pages: impl ExactSizeIterator<Item = (&'b PageRef, &'b Payload)>,
        range: &Range<Block>,
    ) {
        let (mut entries, mut damaged) = (Vec::new(), Vec::new());
        if pages.len() > 2 {
            entries.reserve(pages.len() * self.reader.context.tuning.page_entries);
        }
        if self.descriptors[run_index].is_err() {
            damaged.push(self.runs[run_index].blocks.clone());
        }
        for (page, payload) in pages {
            match decode_payload(payload, range) {
                Some(decoded) => entries.extend(decoded),
                None => damaged.push(page.get_blocks()),
            }
        }
        if !are_valid_entries(&entries, range) {
            (entries, damaged) = (Vec::new(), vec![range.clone()]);
        }
        let clipped = damaged.iter().map(|blocks| intersect_ranges(blocks, range));
        for blocks in clipped.filter(|blocks| !blocks.is_empty()) {
            if !window.has_read_error {
                self.reader.report_error(&ObjectError::Corrupt);
            }
            // The versions of one block can span two pages.
            entries.retain(|entry| !blocks.contains(&entry.block));
            // The filter of a delta shows that most blocks had no entry in it.
            let descriptor = self.get_descriptor(run_index).unwrap_or_default();
            window.entries.retain(|entry| {
                !(blocks.contains(&entry.block) && descriptor.may_contain(entry.block))
            });
            let stamps = (0..=run_index).flat_map(|index| self.list_page_stamps(index));
            let stamps = stamps.filter_map(|stamped| Some(stamped.clip_to(&blocks)?.stamp));
            let stamp = stamps.fold(self.floor_stamp, Sequence::max);
            window.damaged_ranges.push(StampedRange { range: blocks, stamp });
        }
        window.entries = match run_index {
            0 => entries,
            _ => Overlay::from_iter(entries)
                .apply_to(std::mem::take(&mut window.entries), &mut window.garbage),
        };
    }

    fn is_base(&self, run_index: usize) -> bool {
        self.has_base && run_index == 0
    }

    /// The stamps of a run, as precisely as they are known without its entry pages.
    fn list_page_stamps(&self, run_index: usize) -> Vec<StampedRange> {
        let (Run { blocks, highest_stamp: stamp, .. }, is_base) =
            (&self.runs[run_index], self.is_base(run_index));
        let stamp_page = |page: &PageRef| StampedRange {
            range: page.get_blocks(),
            stamp: Sequence(page.stamp.get()),
        };
        match self.get_descriptor(run_index) {
            Some(base) if is_base => base.iter_base_stamps().collect(),
            Some(delta) => delta.pages.iter().map(stamp_page).collect(),
            None if is_base => vec![StampedRange { range: 0..Block::MAX, stamp: *stamp }],
            None => vec![StampedRange { range: blocks.clone(), stamp: *stamp }],
        }
    }

    /// A memtable block costs several times as much as a row of a page.
    fn get_block_limit(&self) -> usize {
        let tuning = &self.reader.context.tuning;
        tuning.window_pages * tuning.page_entries / 4
    }

    /// Returns a bounded number of the pages in `range`, and shortens `range` to what they cover.
    fn select_pages(&self, run_index: usize, range: &mut Range<Block>) -> &[PageRef] {
        let pages = self.get_descriptor(run_index).unwrap_or_default().find_pages(range);
        let divisor = if self.has_base { 1 } else { DELTA_WINDOW_DIVISOR };
        let limit = self.reader.context.tuning.window_pages.div_ceil(divisor);
        if pages.len() <= limit {
            return pages;
        }
        range.end = pages[limit - 1].last_block.get() + 1;
        &pages[..pages.partition_point(|page| page.first_block.get() < range.end)]
    }

    fn read_pages<'b>(
        &self,
        pages: impl Iterator<Item = &'b PageRef>,
    ) -> impl Future<Output = Result<Payloads>> {
        let objects = pages.copied().map(PageRef::to_object);
        self.reader.read_objects(Structure::EntryPage, objects)
    }
}

fn decode_payload(payload: &Payload, range: &Range<Block>) -> Option<impl Iterator<Item = Entry>> {
    decode_page(payload.as_ref().ok()?, range.clone())
}
