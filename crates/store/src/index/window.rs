//! Reads the layers of one partition a window at a time: a bounded prefix of a block range.
//! Reads, listings and merges all see the index through these two functions.

use std::ops::Range;

use pipevol_protocol::Sequence;
use smallvec::SmallVec;

use super::entry::{Entry, Garbage};
use super::memtable::MemtableCut;
use super::object::{CachePolicy, Payloads, read_objects};
use super::overlay::{Change, Overlay};
use super::page::decode_page;
use super::run::{Descriptor, PageRef, Run};
use super::{Block, StampedRange, intersect_ranges};
use crate::Result;
use crate::consistency::check_entries;
use crate::context::Context;
use crate::envelope::Structure;

#[derive(Default)]
pub struct Window {
    /// Every version of the blocks below `end`, canonical or not, sorted by key.
    pub entries: Vec<Entry>,
    pub end: Block,
    pub garbage: Garbage,
    /// The highest stamp of the memtable changes that took part.
    pub highest_stamp: Sequence,
}

impl Window {
    pub fn estimate_cost_ns(&self) -> usize {
        1000 + 15 * self.entries.len() + 60 * self.garbage.slots.len()
    }
}

/// Consecutive layers of one partition, from oldest to newest.
pub struct Layers<'a> {
    context: &'a Context,
    pub descriptors: Payloads,
    memtables: &'a [MemtableCut],
    policy: CachePolicy,
}

impl<'a> Layers<'a> {
    pub async fn load(
        context: &'a Context,
        runs: &[Run],
        memtables: &'a [MemtableCut],
        policy: CachePolicy,
    ) -> Result<Self> {
        let objects = runs.iter().map(|run| run.descriptor.clone());
        let descriptors = read_objects(context, Structure::RunDescriptor, objects, policy).await?;
        Ok(Self { context, descriptors, memtables, policy })
    }

    pub fn with_memtables(self, memtables: &'a [MemtableCut]) -> Self {
        Self { memtables, ..self }
    }

    /// Merges the layers in a non-empty prefix of `range`.
    pub async fn read_window(&self, mut range: Range<Block>) -> Result<Window> {
        let mut page_lists = SmallVec::<[&[PageRef]; 3]>::new();
        for descriptor in &self.descriptors {
            page_lists.push(self.select_pages(Descriptor::parse(descriptor)?, &mut range));
        }
        let mut overlays: SmallVec<[Overlay; 2]> = (self.memtables.iter())
            .map(|memtable| memtable.read_overlay(&mut range, self.get_block_limit()))
            .collect();
        for pages in &mut page_lists {
            *pages = &pages[..pages.partition_point(|page| page.first_block.get() < range.end)];
        }
        let payloads = self.read_pages(page_lists.iter().copied().flatten()).await?;

        let mut window = Window { end: range.end, ..Window::default() };
        let mut payloads = payloads.iter();
        for (index, pages) in page_lists.iter().enumerate() {
            let mut overlay = Overlay::default();
            if index == 0 && pages.len() > 2 {
                window.entries.reserve(pages.len() * self.context.tuning.page_entries);
            }
            for payload in payloads.by_ref().take(pages.len()) {
                let entries = decode_page(payload, range.clone())?;
                match index {
                    0 => window.entries.extend(entries),
                    _ => overlay.changes.extend(entries.map(|entry| Change { entry, order: 0 })),
                }
            }
            match index {
                0 => check_entries(window.entries.iter(), &range)?,
                _ => check_entries(overlay.changes.iter().map(|change| &change.entry), &range)?,
            }
            window.entries = overlay.apply_to(window.entries, &mut window.garbage);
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
    /// Returns the end of that prefix. `has_base` says whether the first run is a base.
    pub async fn list_stamps(
        &self,
        has_base: bool,
        mut range: Range<Block>,
        since: Sequence,
        stamps: &mut Vec<StampedRange>,
    ) -> Result<Block> {
        let (base, deltas) = self.descriptors.split_at(self.descriptors.len().min(has_base.into()));
        let mut pages = Vec::new();
        for delta in deltas {
            pages.extend(self.select_pages(Descriptor::parse(delta)?, &mut range));
        }
        let mut found = Vec::new();
        let mut add_block = |entry: &Entry, stamp| {
            found.push(StampedRange { range: entry.block..entry.block + 1, stamp });
        };
        for memtable in self.memtables {
            let limit = self.get_block_limit();
            range.end = memtable.borrow_current().visit_stamps(&range, limit, &mut add_block);
        }
        pages.retain(|page: &&PageRef| {
            page.stamp.get() > since.0 && page.first_block.get() < range.end
        });
        for (page, payload) in pages.iter().zip(self.read_pages(pages.iter().copied()).await?) {
            let stamp = Sequence(page.stamp.get());
            decode_page(&payload, range.clone())?.for_each(|entry| add_block(&entry, stamp));
        }
        for memtable in self.memtables {
            found.extend(memtable.borrow_current().iter_stamped_ranges(&range));
        }
        for descriptor in base {
            found.extend(Descriptor::parse(descriptor)?.iter_base_stamps());
        }
        let cost_ns = 1000 + 20 * found.len();
        stamps.extend(found.into_iter().filter_map(|StampedRange { range: blocks, stamp }| {
            let range = intersect_ranges(&blocks, &range);
            (stamp > since && !range.is_empty()).then_some(StampedRange { range, stamp })
        }));
        self.context.scheduler.charge_work(cost_ns).await;
        Ok(range.end)
    }

    /// A memtable block costs several times as much as a row of a page.
    fn get_block_limit(&self) -> usize {
        self.context.tuning.window_pages * self.context.tuning.page_entries / 4
    }

    /// Returns a bounded number of the pages in `range`, and shortens `range` to what they cover.
    fn select_pages<'b>(
        &self,
        descriptor: Descriptor<'b>,
        range: &mut Range<Block>,
    ) -> &'b [PageRef] {
        let pages = descriptor.find_pages(range);
        let limit = self.context.tuning.window_pages;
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
        read_objects(self.context, Structure::EntryPage, objects, self.policy)
    }
}
