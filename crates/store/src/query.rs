//! Answers reads and listings from a cut of the store, taken when the request is admitted.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use pipevol_protocol::{
    BlockRange, ScanEntry, Sequence, StoreReply, VersionKey, View, append_range,
};
use smallvec::{SmallVec, smallvec};

use crate::Result;
use crate::context::Context;
use crate::data::{read_blocks, verify_blocks};
use crate::index::entry::{Entry, Location, group_versions};
use crate::index::memtable::MemtableCut;
use crate::index::object::CachePolicy;
use crate::index::visibility::Visibility;
use crate::index::window::{Layers, Window};
use crate::index::{BLOCK_LIMIT, Block, Index, StampedRange, intersect_ranges};
use crate::listing::{RangeListing, StepBudget};
use crate::log::sync::wait_until_held;
use crate::log::writer::BatchNumber;
use crate::scheduler::join_all;
use crate::slot::{SLOT_BYTES, Slot};
use crate::validation::clamp_range;

/// This many consecutive short ranges of a scan are read concurrently.
const CONCURRENT_RANGES: usize = 32;
const SHORT_RANGE_BLOCKS: usize = 256;

/// While a cut exists, no slot or index page that it refers to is reused.
pub struct Cut {
    context: Rc<Context>,
    index: Rc<Index>,
    memtables: SmallVec<[MemtableCut; 2]>,
    visibility: Rc<Visibility>,
    /// The batch of the cut's last change. An answer never exposes a change before it is held.
    batch: BatchNumber,
    unheld_stamp: Option<Sequence>,
}

impl Cut {
    pub fn new(context: &Rc<Context>) -> Self {
        let (contents, log) = (context.contents.borrow(), context.log.borrow());
        Self {
            context: context.clone(),
            index: contents.index.clone(),
            memtables: contents.iter_memtables().map(MemtableCut::new).collect(),
            visibility: contents.visibility.clone(),
            batch: log.last_change,
            unheld_stamp: log.get_unheld_stamp(),
        }
    }

    pub async fn read_view(&self, view: View, range: BlockRange) -> Result<StoreReply> {
        let range = clamp_range(&range);
        let generation = self.visibility.catalog.get_generation(view);
        let default = Location::without_data(generation.map_or(Slot::ABSENT, |_| Slot::ZERO));
        let mut locations: SmallVec<[_; 4]> = smallvec![default; range.len()];
        let (mut start, mut highest_stamp) = (range.start, Sequence(0));
        while let Some(generation) = generation.filter(|_| start < range.end) {
            let window = self.read_window(start..range.end, CachePolicy::Use).await?;
            for versions in group_versions(&window.entries) {
                if let Some(entry) = self.visibility.find_visible(versions, generation) {
                    locations[(entry.block - range.start) as usize] = entry.location;
                }
            }
            (start, highest_stamp) = (window.end, highest_stamp.max(window.highest_stamp));
        }
        // A read waits only for the writes that it overlaps.
        if self.unheld_stamp.is_some_and(|unheld| highest_stamp >= unheld) {
            self.wait_until_held().await;
        }
        Ok(StoreReply::Blocks(read_blocks(&self.context, &locations).await))
    }

    pub async fn read_versions(&self, keys: Vec<VersionKey>) -> Result<StoreReply> {
        let mut blocks: Vec<_> = keys.iter().map(|key| key.block).collect();
        blocks.sort_unstable();
        let mut ranges = Vec::new();
        for block in blocks {
            append_range(&mut ranges, clamp_range(&(block..block + 1)));
        }
        let (entries, _) = self.list_versions(ranges, None, CachePolicy::Use).await?;
        let locate = |key| match entries.binary_search_by_key(key, Entry::get_key) {
            Ok(index) => entries[index].location,
            Err(_) => Location::without_data(Slot::ABSENT),
        };
        let locations: Vec<_> = keys.iter().map(locate).collect();
        Ok(StoreReply::Blocks(read_blocks(&self.context, &locations).await))
    }

    pub async fn scan_ranges(
        &self,
        ranges: Vec<BlockRange>,
        limit: u32,
        verifies_data: bool,
    ) -> Result<StoreReply> {
        let policy = if verifies_data { CachePolicy::Bypass } else { CachePolicy::Use };
        let clamped = ranges.iter().map(clamp_range).filter(|range| !range.is_empty()).collect();
        let (entries, end) = self.list_versions(clamped, Some(limit as usize), policy).await?;
        let is_verified = |entry: &Entry| verifies_data && entry.location.slot.has_data();
        let verified = entries.iter().filter(|entry| is_verified(entry));
        let locations: Vec<_> = verified.map(|entry| entry.location).collect();
        let mut results = verify_blocks(&self.context, &locations).await.into_iter();
        let entries = entries.iter().map(|entry| ScanEntry {
            key: entry.get_key(),
            content: entry.get_content(),
            is_corrupt: is_verified(entry) && results.next() != Some(Ok(true)),
        });
        let end = end.map_or(ranges.last().map_or(0, |range| range.end), u64::from);
        Ok(StoreReply::Entries { entries: entries.collect(), lost_ranges: Vec::new(), end })
    }

    pub async fn list_allocated(&self, view: View, requested: BlockRange) -> Result<StoreReply> {
        let mut listing = RangeListing::new(&requested, &self.context.tuning);
        self.wait_until_held().await;
        let Some(generation) = self.visibility.catalog.get_generation(view) else {
            // A reader must not take an absent snapshot for zeros.
            let range = clamp_range(&requested);
            listing.finish_step([range.clone()], range.end);
            return Ok(listing.into_reply());
        };
        while let Some(range) = listing.start_step() {
            let window = self.read_canonical_window(range, CachePolicy::Use).await?;
            let ranges = group_versions(&window.entries)
                .filter_map(|versions| self.visibility.find_visible(versions, generation))
                .filter(|entry| !entry.is_zero())
                .map(|entry| entry.block..entry.block + 1);
            listing.finish_step(ranges, window.end);
        }
        Ok(listing.into_reply())
    }

    pub async fn list_changed(&self, since: Sequence, requested: BlockRange) -> Result<StoreReply> {
        let mut listing = RangeListing::new(&requested, &self.context.tuning);
        while let Some(range) = listing.start_step() {
            let partition = self.index.find_partition(range.start);
            let blocks = intersect_ranges(&range, &partition.range);
            let mut stamps = Vec::new();
            let end = if partition.floor_stamp > since {
                stamps.push(StampedRange { range: blocks.clone(), stamp: partition.floor_stamp });
                blocks.end
            } else {
                let runs = &partition.runs;
                let old_count = runs.iter().take_while(|run| run.highest_stamp <= since).count();
                Layers::load(&self.context, &runs[old_count..], &self.memtables, CachePolicy::Use)
                    .await?
                    .list_stamps(old_count == 0, blocks, since, &mut stamps)
                    .await?
            };
            stamps.sort_by_key(|stamped| stamped.range.start);
            listing.finish_step(stamps.into_iter().map(|stamped| stamped.range), end);
        }
        Ok(listing.into_reply())
    }

    /// Reads the whole index. It takes a new cut for each window, so that slots are still reused.
    pub async fn measure_usage(self) -> Result<StoreReply> {
        let (context, snapshots) =
            (self.context.clone(), self.visibility.catalog.snapshots.clone());
        drop(self);
        let (mut usage, mut start) = (BTreeMap::new(), 0);
        while start < BLOCK_LIMIT && !snapshots.is_empty() {
            context.scheduler.notify_change();
            let cut = Self::new(&context);
            let window = cut.read_canonical_window(start..BLOCK_LIMIT, CachePolicy::Use).await?;
            group_versions(&window.entries)
                .flat_map(|versions| cut.visibility.iter_sole_viewers(versions))
                .for_each(|snapshot| *usage.entry(snapshot).or_insert(0) += SLOT_BYTES);
            context.scheduler.charge_work(2 * window.estimate_cost_ns()).await;
            start = window.end;
        }
        let get_usage = |(id, _)| (id, usage.get(&id).copied().unwrap_or(0));
        Ok(StoreReply::Usage(snapshots.into_iter().map(get_usage).collect()))
    }

    /// Returns the canonical versions in `ranges`, once they are held, and the end of the listing if it
    /// is incomplete. Without a `limit` on the entries, it is always complete.
    async fn list_versions(
        &self,
        mut ranges: Vec<Range<Block>>,
        limit: Option<usize>,
        policy: CachePolicy,
    ) -> Result<(Vec<Entry>, Option<Block>)> {
        self.wait_until_held().await;
        let (mut entries, mut index) = (Vec::<Entry>::new(), 0);
        let mut budget = StepBudget::new(&self.context.tuning);
        while index < ranges.len() {
            if limit.is_some() && !budget.consume_step() {
                return Ok((entries, Some(ranges[index].start)));
            }
            let group = ranges[index..].iter().take(CONCURRENT_RANGES);
            let count = group.clone().take_while(|range| range.len() <= SHORT_RANGE_BLOCKS).count();
            let reads = group
                .take(count.max(1))
                .map(|range| self.read_canonical_window(range.clone(), policy));
            for window in join_all(reads).await? {
                entries.extend(window.entries);
                if let Some(last_block) =
                    limit.and_then(|limit| Some(entries.get(limit - 1)?.block))
                {
                    entries.truncate(entries.partition_point(|entry| entry.block <= last_block));
                    return Ok((entries, Some(last_block + 1)));
                }
                ranges[index].start = window.end;
                if !ranges[index].is_empty() {
                    break;
                }
                index += 1;
            }
        }
        Ok((entries, None))
    }

    async fn read_window(&self, range: Range<Block>, policy: CachePolicy) -> Result<Window> {
        let partition = self.index.find_partition(range.start);
        let layers = Layers::load(&self.context, &partition.runs, &self.memtables, policy).await?;
        layers.read_window(intersect_ranges(&range, &partition.range)).await
    }

    /// Unlike a read, this counts as background work.
    async fn read_canonical_window(
        &self,
        range: Range<Block>,
        policy: CachePolicy,
    ) -> Result<Window> {
        self.context.scheduler.wait_for_slice().await;
        let mut window = self.read_window(range, policy).await?;
        self.visibility.retain_canonical(&mut window.entries, 0, &mut window.garbage);
        self.context.scheduler.charge_work(window.estimate_cost_ns()).await;
        Ok(window)
    }

    fn wait_until_held(&self) -> impl Future<Output = ()> {
        wait_until_held(&self.context, self.batch)
    }
}
