//! Answers reads and listings from a cut of the store, taken when the request is admitted.

mod diff;

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use pipevol_protocol::{
    BlockRange, Generation, LostRange, RepairToken, ScanEntry, Sequence, StoreReply, VersionKey,
    View, append_range,
};
use smallvec::{SmallVec, smallvec};

use crate::Result;
use crate::context::Context;
use crate::data::{read_blocks, verify_blocks};
use crate::directory::ReadSource;
use crate::index::entry::{Entry, Location, group_versions};
use crate::index::lost::{DamageRecord, LostRanges};
use crate::index::memtable::MemtableCut;
use crate::index::reader::ReadPolicy;
use crate::index::retained::{Restoration, restore_window};
use crate::index::visibility::Visibility;
use crate::index::window::{Layers, Window};
use crate::index::{BLOCK_LIMIT, Block, Index, StampedRange, intersect_ranges};
use crate::listing::{RangeListing, StepBudget};
use crate::log::BatchNumber;
use crate::log::sync::wait_until_held;
use crate::scheduler::join_all;
use crate::shared_reads::ReadSession;
use crate::slot::{SLOT_BYTES, Slot};
use crate::space::defragmenter::Fragmentation;
use crate::validation::clamp_range;

/// This many consecutive short ranges of a scan are read concurrently.
const CONCURRENT_RANGES: usize = 32;
const SHORT_RANGE_BLOCKS: usize = 256;

/// A scan ends after this many lost ranges.
const MAX_LOST_RANGE_COUNT: usize = 256;

#[derive(Default)]
struct VersionListing {
    entries: Vec<Entry>,
    lost_ranges: LostRanges,
    /// It met damage that no checkpoint has recorded.
    is_provisional: bool,
    /// Present if the listing is incomplete.
    end: Option<Block>,
}

impl VersionListing {
    fn end_at(mut self, end: Block) -> Self {
        self.entries.truncate(self.entries.partition_point(|entry| entry.block < end));
        Self { lost_ranges: self.lost_ranges.clip_to(&(0..end)), end: Some(end), ..self }
    }

    /// Where the listing must end, if it has reached a limit.
    fn find_end(&self, entry_limit: usize) -> Option<Block> {
        let entry_end = self.entries.get(entry_limit - 1).map(|entry| entry.block + 1);
        let excess = self.lost_ranges.iter().nth(MAX_LOST_RANGE_COUNT);
        entry_end.into_iter().chain(excess.map(|extent| extent.blocks.start)).min()
    }
}

/// While a cut exists, no slot or index page that it refers to is reused.
pub struct Cut {
    context: Rc<Context>,
    index: Rc<Index>,
    memtables: SmallVec<[MemtableCut; 2]>,
    visibility: Rc<Visibility>,
    damage: Rc<DamageRecord>,
    token: Option<RepairToken>,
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
            damage: contents.damage.clone(),
            token: context.damage.borrow().get_token(),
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
            let mut window = self.read_window(start..range.end, ReadPolicy::Query).await?;
            if self.lacks_version(&window, generation) {
                self.add_retained_versions(start, &mut window).await?;
            }
            let marker = if window.has_read_error { Slot::ABSENT } else { Slot::LOST };
            for block in self.iter_lost_blocks(&window, generation).flatten() {
                locations[(block - range.start) as usize] = Location::without_data(marker);
            }
            for versions in group_versions(&window.entries) {
                if let Some(entry) = self.visibility.find_visible(versions, generation) {
                    locations[(entry.block - range.start) as usize] = entry.location;
                }
            }
            (start, highest_stamp) = (window.end, highest_stamp.max(window.highest_stamp));
        }
        // Snapshots are read once, by backups.
        if view == View::Head {
            self.record_scan(range.start, &locations);
        }
        // A read waits only for the writes that it overlaps.
        if self.unheld_stamp.is_some_and(|unheld| highest_stamp >= unheld) {
            self.wait_until_held().await;
        }
        Ok(StoreReply::Blocks(read_blocks(&self.context, &locations).await))
    }

    fn record_scan(&self, block: Block, locations: &[Location]) {
        let Context { tuning, slots, defragmenter, .. } = &*self.context;
        if tuning.unlent_bytes.is_some() && locations.len() >= tuning.extent_blocks as usize {
            let read_slots = locations.iter().map(|location| location.slot);
            let measured = Fragmentation::measure(read_slots, &slots.borrow());
            defragmenter.borrow_mut().record_scan(block, measured, tuning);
        }
    }

    pub async fn read_versions(&self, keys: Vec<VersionKey>) -> Result<StoreReply> {
        let mut blocks: Vec<_> = keys.iter().map(|key| key.block).collect();
        blocks.sort_unstable();
        let mut ranges = Vec::new();
        for block in blocks {
            append_range(&mut ranges, clamp_range(&(block..block + 1)));
        }
        let entries = self.list_versions(ranges, None, ReadPolicy::Query).await?.entries;
        let locate = |key| match entries.binary_search_by_key(key, Entry::get_key) {
            Ok(index) => entries[index].location,
            Err(_) => Location::without_data(Slot::ABSENT),
        };
        let locations: Vec<_> = keys.iter().map(locate).collect();
        Ok(StoreReply::Blocks(read_blocks(&self.context, &locations).await))
    }

    /// `reuse` has the [`pipevol_protocol::ReadReuse::entry_limit`].
    pub async fn scan_ranges(
        &self,
        ranges: Vec<BlockRange>,
        limit: u32,
        verifies_data: bool,
        reuse: Option<(&ReadSession, u32)>,
    ) -> Result<StoreReply> {
        let policy = if verifies_data { ReadPolicy::Scrub } else { ReadPolicy::Query };
        let clamped = ranges.iter().map(clamp_range).filter(|range| !range.is_empty()).collect();
        let entry_limit = reuse.map_or(limit, |(_, entry_limit)| entry_limit.max(limit));
        let mut listing = self.list_versions(clamped, Some(entry_limit as usize), policy).await?;
        // Another replica may be erased because of this scan.
        listing.is_provisional |=
            verifies_data && self.context.damage.borrow().has_pending_rewrite();
        let is_verified = |entry: &Entry| verifies_data && entry.location.slot.has_data();
        let verified = Vec::from_iter(listing.entries.iter().filter(|entry| is_verified(entry)));
        let locations: Vec<_> = verified.iter().map(|entry| entry.location).collect();
        let results = match reuse {
            Some((session, _)) => {
                let min_end = listing.find_end(limit as usize).unwrap_or(Block::MAX);
                let min_count = verified.partition_point(|entry| entry.block < min_end);
                session.verify_prefix(&self.context, &locations, min_count, limit as usize).await
            }
            None => verify_blocks(&self.context, &locations, ReadSource::Device).await,
        };
        if let Some(unverified_block) = verified.get(results.len()).map(|entry| entry.block) {
            listing = listing.end_at(unverified_block);
        }
        let VersionListing { entries, lost_ranges, is_provisional, end } = listing;
        let mut results = results.into_iter();
        let entries = entries.iter().map(|entry| {
            let result = if is_verified(entry) { results.next() } else { Some(Ok(true)) };
            ScanEntry {
                key: entry.get_key(),
                content: entry.get_content(),
                is_corrupt: result != Some(Ok(true)),
                has_read_error: matches!(result, Some(Err(_))),
            }
        });
        let end = end.map_or(ranges.last().map_or(0, |range| range.end), u64::from);
        Ok(StoreReply::Entries {
            entries: entries.collect(),
            lost_ranges: self.describe_lost_ranges(&lost_ranges),
            token: self.token.filter(|_| !is_provisional),
            end,
        })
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
            let window = self.read_canonical_window(range, ReadPolicy::Query).await?;
            let ranges = group_versions(&window.entries)
                .filter_map(|versions| self.visibility.find_visible(versions, generation))
                .filter(|entry| !entry.is_zero())
                .map(|entry| entry.block..entry.block + 1);
            let mut ranges =
                Vec::from_iter(ranges.chain(self.iter_lost_blocks(&window, generation)));
            ranges.sort_by_key(|range| range.start);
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
                Layers::load(&self.context, partition, old_count, ReadPolicy::Query)
                    .await?
                    .with_memtables(&self.memtables)
                    .list_stamps(blocks, since, &mut stamps)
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
            let window = cut.read_canonical_window(start..BLOCK_LIMIT, ReadPolicy::Query).await?;
            group_versions(&window.entries)
                .flat_map(|versions| cut.visibility.iter_sole_viewers(versions))
                .for_each(|snapshot| *usage.entry(snapshot).or_insert(0) += SLOT_BYTES);
            context.scheduler.charge_work(2 * window.estimate_cost_ns()).await;
            start = window.end;
        }
        let get_usage = |(id, _)| (id, usage.get(&id).copied().unwrap_or(0));
        Ok(StoreReply::Usage(snapshots.into_iter().map(get_usage).collect()))
    }

    /// Returns the canonical versions in `ranges`, once they are held. Without a `limit` on the
    /// entries, the listing is always complete.
    async fn list_versions(
        &self,
        mut ranges: Vec<Range<Block>>,
        limit: Option<usize>,
        policy: ReadPolicy,
    ) -> Result<VersionListing> {
        self.wait_until_held().await;
        let (mut listing, mut index) = (VersionListing::default(), 0);
        let mut budget = StepBudget::new(&self.context.tuning);
        while index < ranges.len() {
            if limit.is_some() && !budget.consume_step() {
                return Ok(listing.end_at(ranges[index].start));
            }
            let group = ranges[index..].iter().take(CONCURRENT_RANGES);
            let count = group.clone().take_while(|range| range.len() <= SHORT_RANGE_BLOCKS).count();
            let reads = group
                .take(count.max(1))
                .map(|range| self.read_canonical_window(range.clone(), policy));
            for window in join_all(reads).await? {
                listing.entries.extend(window.entries);
                listing
                    .lost_ranges
                    .replace_range(&(ranges[index].start..window.end), &window.lost_ranges);
                listing.is_provisional |=
                    !window.damaged_ranges.is_empty() || window.needs_restoration;
                if let Some(end) = limit.and_then(|limit| listing.find_end(limit)) {
                    return Ok(listing.end_at(end));
                }
                ranges[index].start = window.end;
                if !ranges[index].is_empty() {
                    break;
                }
                index += 1;
            }
        }
        Ok(listing)
    }

    async fn read_window(&self, range: Range<Block>, policy: ReadPolicy) -> Result<Window> {
        let partition = self.index.find_partition(range.start);
        let layers = Layers::load(&self.context, partition, 0, policy)
            .await?
            .with_memtables(&self.memtables);
        let mut window = layers.read_window(intersect_ranges(&range, &partition.range)).await?;
        window.apply_losses(
            range.start,
            &self.damage.lost_ranges,
            &self.memtables,
            &self.visibility.catalog,
        );
        Ok(window)
    }

    /// Whether the view at `generation` reads `Lost` for a block of `window` that has no version.
    fn lacks_version(&self, window: &Window, generation: Generation) -> bool {
        self.iter_lost_blocks(window, generation).flatten().any(|block| {
            let later =
                &window.entries[window.entries.partition_point(|entry| entry.block < block)..];
            let versions = &later[..later.partition_point(|entry| entry.block == block)];
            // A retained repair can replace a lost mark.
            let visible = self.visibility.find_visible(versions, generation);
            visible.is_none_or(|entry| entry.location.slot == Slot::LOST)
        })
    }

    /// It may shorten `window`, which begins at `start`.
    async fn add_retained_versions(&self, start: Block, window: &mut Window) -> Result<()> {
        if self.damage.retained.is_empty() {
            return Ok(());
        }
        let restoration =
            restore_window(&self.context, &self.damage, &self.visibility, start, window);
        let restoration = Box::pin(restoration).await?;
        window.has_read_error |= restoration.has_read_error;
        window.needs_restoration = restoration.changes_store();
        self.context.damage.borrow_mut().needs_restoration |= window.needs_restoration;
        Ok(())
    }

    /// Reads a window of `range`, with what the retained runs add to it.
    pub async fn read_restoration(&self, range: Range<Block>) -> Result<(Window, Restoration)> {
        let mut window = self.read_window(range.clone(), ReadPolicy::Query).await?;
        let restoration =
            restore_window(&self.context, &self.damage, &self.visibility, range.start, &mut window)
                .await?;
        Ok((window, restoration))
    }

    /// Splits `lost_ranges` into the parts with and without retained runs.
    fn describe_lost_ranges(&self, lost_ranges: &LostRanges) -> Vec<LostRange> {
        let mut parts = Vec::<LostRange>::new();
        for extent in lost_ranges.iter() {
            let mut start = extent.blocks.start;
            while start < extent.blocks.end {
                let end = self.damage.find_uniform_end(&(start..extent.blocks.end));
                let (blocks, has_read_error) =
                    (start.into()..end.into(), self.damage.is_retained(start));
                parts.push(LostRange { blocks, has_read_error, ..extent.into() });
                start = end;
            }
        }
        parts
    }

    /// The ranges in which the view at `generation` cannot take a missing version for zeros.
    fn iter_lost_blocks(
        &self,
        window: &Window,
        generation: Generation,
    ) -> impl Iterator<Item = Range<Block>> {
        let (extents, catalog) = (window.lost_ranges.iter(), &self.visibility.catalog);
        extents
            .filter(move |extent| extent.loss.affects_view(generation, catalog))
            .map(|extent| extent.blocks.clone())
    }

    /// Unlike a read, this counts as background work.
    async fn read_canonical_window(
        &self,
        range: Range<Block>,
        policy: ReadPolicy,
    ) -> Result<Window> {
        self.context.scheduler.wait_for_slice().await;
        let mut window = self.read_window(range.clone(), policy).await?;
        self.add_retained_versions(range.start, &mut window).await?;
        self.visibility.retain_canonical(
            &mut window.entries,
            0,
            &window.lost_ranges,
            &mut window.garbage,
        );
        self.context.scheduler.charge_work(window.estimate_cost_ns()).await;
        Ok(window)
    }

    fn wait_until_held(&self) -> impl Future<Output = ()> {
        wait_until_held(&self.context, self.batch)
    }
}
