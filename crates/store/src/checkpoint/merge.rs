//! Merges one partition's share of the frozen memtable with some or all of its runs.

use pipevol_protocol::Sequence;

use super::Checkpoint;
use super::loss::UnreadPartition;
use crate::Result;
use crate::contents::FrozenState;
use crate::index::memtable::SweepScope;
use crate::index::object::ObjectWriter;
use crate::index::page_reuse::ReusablePages;
use crate::index::reader::ReadPolicy;
use crate::index::run::{Descriptor, PageRef, Run, raise_stamps};
use crate::index::run_builder::RunBuilder;
use crate::index::window::Layers;
use crate::index::{Partition, StampedRange};
use crate::slot::Slot;

const STAMP_CHUNK_LENGTH: usize = 1024;
/// Trimmed blocks force a merge with the base once they are this fraction of it.
const ZERO_DIVISOR: u64 = 64;

/// What the frozen memtable holds for one partition.
#[derive(Default)]
pub(super) struct Incoming {
    block_count: u64,
    zero_count: u64,
    has_range_change: bool,
    stamps: Vec<StampedRange>,
}

impl Checkpoint<'_> {
    /// Returns the partitions that replace `partition`.
    pub(super) async fn merge_partition(&self, partition: &Partition) -> Result<Vec<Partition>> {
        self.context.scheduler.wait_for_slice().await;
        let incoming = self.summarize_incoming(partition).await;
        let needs_sweep = self.needs_sweep(partition, &incoming);
        let partition = Partition { needs_sweep, ..partition.clone() };
        let is_swept = needs_sweep && self.consume_sweep_budget();
        let is_suspect = self.suspect_blocks.range(partition.range.clone()).next().is_some();
        if is_swept || is_suspect || self.is_defragmenting(&partition.range) {
            return self.write_bases(partition, incoming, !is_suspect).await;
        }
        if incoming.stamps.is_empty() && !incoming.has_range_change {
            return Ok(vec![partition]);
        }
        let kept_count = self.count_kept_runs(&partition, &incoming);
        if kept_count == 0 {
            // Otherwise the deltas are full, and random writes have changed every page.
            let reuses_pages =
                incoming.has_range_change || self.context.pages.borrow().has_shared_file();
            return self.write_bases(partition, incoming, reuses_pages).await;
        }
        let mut writer = ObjectWriter::new(self.context);
        let runs = self.write_delta(&partition, kept_count, incoming, &mut writer).await?;
        writer.finish_writes().await?;
        if let Some(runs) = runs {
            return Ok(vec![Partition { runs, ..partition }]);
        }
        // The abandoned merge has allocated and freed pages and slots.
        self.needs_recount.set(true);
        let incoming = self.summarize_incoming(&partition).await;
        self.write_bases(partition, incoming, false).await
    }

    /// The stamps of the blocks come first, then those of ranges.
    async fn summarize_incoming(&self, partition: &Partition) -> Incoming {
        let has_range_change = !self.memtable.list_range_changes(&partition.range).is_empty();
        let mut incoming = Incoming { has_range_change, ..Incoming::default() };
        let mut range = partition.range.clone();
        while !range.is_empty() {
            let cost_ns = {
                let (memtable, initial_count) =
                    (self.memtable.borrow_current(), incoming.stamps.len());
                range.start = memtable.visit_stamps(&range, STAMP_CHUNK_LENGTH, |entry, stamp| {
                    incoming
                        .stamps
                        .push(StampedRange { range: entry.block..entry.block + 1, stamp });
                    incoming.zero_count += u64::from(entry.is_zero());
                });
                500 + 8 * memtable.get_range_count() + 60 * (incoming.stamps.len() - initial_count)
            };
            self.context.scheduler.charge_work(cost_ns).await;
        }
        incoming.block_count = incoming.stamps.len() as u64;
        incoming
            .stamps
            .extend(self.memtable.borrow_current().iter_stamped_ranges(&partition.range));
        incoming
    }

    fn needs_sweep(&self, partition: &Partition, incoming: &Incoming) -> bool {
        let Some(base) = partition.runs.first() else { return false };
        partition.needs_sweep
            || self.memtable.borrow_current().sweep.is_some_and(|scope| {
                let has_newer_layer = partition.runs.len() > 1 || incoming.block_count > 0;
                scope == SweepScope::All || base.is_multi_version || has_newer_layer
            })
    }

    /// A sweep spans many checkpoints, so that none of them holds back the next memtable.
    fn consume_sweep_budget(&self) -> bool {
        let tuning = &self.context.tuning;
        self.swept_partition_count.update(|count| count + 1);
        self.swept_partition_count.get() <= tuning.sweep_partitions
            && self.relocated_block_count.get() < tuning.max_memtable_entries
    }

    /// How many of the partition's oldest runs stay as they are.
    fn count_kept_runs(&self, partition: &Partition, incoming: &Incoming) -> usize {
        let tuning = &self.context.tuning;
        let Some((base, deltas)) = partition.runs.split_first() else { return 0 };
        let sum_deltas = |get: fn(&Run) -> u64| deltas.iter().map(get).sum::<u64>();
        let entry_count = incoming.block_count + sum_deltas(|run| run.entry_count);
        let zero_count = incoming.zero_count + sum_deltas(|run| run.zero_count);
        // The limit varies by up to a half, or uniform writes would merge all bases at once.
        let sixteenths = 16 - base.descriptor.checksum.0 % 8;
        let entry_limit = base.entry_count * sixteenths / 16 / tuning.delta_divisor;
        if incoming.has_range_change
            || entry_count > entry_limit
            || zero_count > base.entry_count / ZERO_DIVISOR.min(8 * tuning.delta_divisor)
        {
            return 0;
        }
        // Each checkpoint rewrites the newer delta. It joins the older one when those rewrites
        // have cost as much as that merge does, which minimizes their sum.
        let Some(older) = deltas.first() else { return 1 };
        let newer_count = entry_count - older.entry_count;
        let is_older_cheap = older.entry_count < tuning.page_entries as u64
            || newer_count * newer_count >= 2 * incoming.block_count * older.entry_count;
        if is_older_cheap { 1 } else { 2 }
    }

    /// Returns the partition's new runs, or `None` if it met damage, which only a new base can remove.
    async fn write_delta(
        &self,
        partition: &Partition,
        kept_count: usize,
        mut incoming: Incoming,
        writer: &mut ObjectWriter<'_>,
    ) -> Result<Option<Vec<Run>>> {
        let mut runs = partition.runs.clone();
        // A delta stamps only its own entries.
        let range_stamps = incoming.stamps.split_off(incoming.block_count as usize);
        if !range_stamps.is_empty() {
            let Some(base) = self.stamp_base(partition, &range_stamps, writer).await? else {
                return Ok(None);
            };
            runs[0] = base;
        }
        if incoming.block_count > 0 {
            let merged_count: u64 = runs.drain(kept_count..).map(|run| run.entry_count).sum();
            let mut builder = RunBuilder::for_delta(
                self.context.tuning.page_entries,
                incoming.block_count + merged_count,
            );
            if !self
                .merge_runs(partition, kept_count, &mut incoming.stamps, &mut builder, writer)
                .await?
            {
                return Ok(None);
            }
            runs.push(builder.write_delta(writer));
        }
        Ok(Some(runs))
    }

    /// With `reuses_pages`, the new bases refer to the unchanged pages of the previous one.
    pub(super) async fn write_bases(
        &self,
        partition: Partition,
        mut incoming: Incoming,
        reuses_pages: bool,
    ) -> Result<Vec<Partition>> {
        let (tuning, mut writer) = (&self.context.tuning, ObjectWriter::new(self.context));
        let mut builder = RunBuilder::for_base(tuning.page_entries);
        let previous_pages = match reuses_pages {
            true => self.load_base_pages(&partition).await?,
            false => Vec::new(),
        };
        let is_reusable = |slot| !self.context.pages.borrow().is_being_emptied(slot);
        let reusable = previous_pages.iter().filter(|page| is_reusable(Slot(page.slot.get())));
        builder.reusable_pages = ReusablePages::new(reusable.copied());
        self.merge_runs(&partition, 0, &mut incoming.stamps, &mut builder, &mut writer).await?;
        let unchanged_base = partition.runs.first().filter(|base| {
            !previous_pages.is_empty()
                && builder.pages == previous_pages
                && base.descriptor.pages.iter().copied().all(is_reusable)
        });
        let bases = match unchanged_base {
            Some(base) => {
                self.keep_pages(base.descriptor.pages.iter().copied());
                vec![(base.blocks.start, builder.reuse_base(base))]
            }
            None => builder.write_bases(tuning.partition_pages, &mut writer),
        };
        writer.finish_writes().await?;
        let Partition { range, floor_stamp, .. } = partition;
        if bases.is_empty() {
            let stamps = incoming.stamps.iter().map(|stamped| stamped.stamp);
            let floor_stamp = stamps.fold(floor_stamp, Sequence::max);
            return Ok(vec![Partition { range, floor_stamp, ..Partition::default() }]);
        }
        let get_boundary = |index: usize| match index {
            0 => range.start,
            _ => bases.get(index).map_or(range.end, |base| base.0),
        };
        let partitions = bases.iter().enumerate().map(|(index, (_, run))| Partition {
            range: get_boundary(index)..get_boundary(index + 1),
            runs: vec![run.clone()],
            floor_stamp,
            needs_sweep: false,
        });
        Ok(partitions.collect())
    }

    /// Empty if the partition has no base, or its descriptor is damaged.
    async fn load_base_pages(&self, partition: &Partition) -> Result<Vec<PageRef>> {
        let layers = Layers::load(self.context, partition, 0, ReadPolicy::Retained).await?;
        let descriptor = partition.runs.first().and_then(|_| layers.get_descriptor(0));
        Ok(descriptor.unwrap_or_default().pages.to_vec())
    }

    /// Feeds `builder` with the memtable and the runs after the first `kept_count`, and frees those
    /// runs. Only a merge that includes the base sees all versions of a block, and can drop any.
    /// Any other merge returns false at the first damaged object.
    async fn merge_runs(
        &self,
        partition: &Partition,
        kept_count: usize,
        stamps: &mut Vec<StampedRange>,
        builder: &mut RunBuilder,
        writer: &mut ObjectWriter<'_>,
    ) -> Result<bool> {
        let (context, memtables) = (self.context, std::slice::from_ref(&self.memtable));
        let layers = Layers::load(context, partition, kept_count, ReadPolicy::Checkpoint).await?;
        let mut range = partition.range.clone();
        while !range.is_empty() {
            range.start = layers.list_stamps(range.clone(), Sequence(0), stamps).await?;
        }
        let layers = layers.with_memtables(memtables);
        let (mut range, mut unread_ranges, mut backdated) =
            (partition.range.clone(), Vec::new(), Vec::new());
        while !range.is_empty() {
            let mut window = layers.read_window(range.clone()).await?;
            if kept_count == 0 {
                let FrozenState { damage, visibility, .. } = self.frozen;
                let (recorded, catalog) = (&damage.lost_ranges, &visibility.catalog);
                if window.has_read_error {
                    backdated.extend(window.apply_temporary_losses(
                        range.start,
                        recorded,
                        memtables,
                        catalog,
                    ));
                } else {
                    window.apply_losses(range.start, recorded, memtables, catalog);
                }
                // A recount merges partitions again, above the runs that this checkpoint has retained.
                for damage in [damage, &context.contents.borrow().damage] {
                    damage
                        .protect_zero_versions(&mut window.lost_ranges, &(range.start..window.end));
                }
                // Without its `Zero` version, a trimmed block would be restored from before the trim.
                for extent in self.recorded_ranges.borrow().find_extents(&(range.start..window.end))
                {
                    window.lost_ranges.keep_zero_versions(&extent.blocks);
                }
                for damaged in window.damaged_ranges.iter().filter(|_| window.has_read_error) {
                    window.lost_ranges.keep_zero_versions(&damaged.range);
                }
                visibility.retain_canonical(
                    &mut window.entries,
                    0,
                    &window.lost_ranges,
                    &mut window.garbage,
                );
                match window.has_read_error {
                    true => unread_ranges.append(&mut window.damaged_ranges),
                    false => self.damaged_ranges.borrow_mut().append(&mut window.damaged_ranges),
                }
            } else if !window.damaged_ranges.is_empty() {
                return Ok(false);
            }
            if self.is_evacuating {
                self.relocate_blocks(&mut window.entries).await?;
            }
            if kept_count == 0 && self.is_defragmenting(&(range.start..window.end)) {
                self.defragment_blocks(&mut window).await?;
            }
            builder.add_entries(&window.entries, writer);
            self.usage.borrow_mut().free_slots(&window.garbage.slots);
            context.slots.borrow_mut().deleted_count += window.garbage.deleted_count;
            range.start = window.end;
            context.scheduler.record_work(window.estimate_cost_ns());
            drop(window);
            writer.flush_if_full().await?;
            context.scheduler.wait_for_slice().await;
        }
        builder.finish_pages(writer);
        self.apply_stamps(&mut builder.pages, stamps).await;
        // Retained runs own their pages, and a page that is intact only in memory must be written.
        if !unread_ranges.is_empty() || context.damage.borrow().has_pending_rewrite() {
            builder.rewrite_reused_pages(writer);
        }
        if unread_ranges.is_empty() {
            self.free_pages(layers.iter_pages());
            self.keep_pages(builder.iter_reused_slots());
        } else {
            // An abandoned merge may have freed the descriptor of the base.
            self.keep_pages(layers.iter_pages());
            self.has_retained_runs.set(true);
            let partition = partition.clone();
            self.unread_partitions.borrow_mut().push(UnreadPartition {
                partition,
                unread_ranges,
                backdated,
            });
        }
        Ok(true)
    }

    /// Rewrites only the descriptor of the base. Returns `None` if it is damaged.
    async fn stamp_base(
        &self,
        partition: &Partition,
        stamps: &[StampedRange],
        writer: &mut ObjectWriter<'_>,
    ) -> Result<Option<Run>> {
        let layers = Layers::load(self.context, partition, 0, ReadPolicy::Checkpoint).await?;
        let Some(descriptor) = layers.get_descriptor(0) else { return Ok(None) };
        let (base, mut pages) = (&partition.runs[0], descriptor.pages.to_vec());
        self.apply_stamps(&mut pages, stamps).await;
        self.free_pages(base.descriptor.pages.iter().copied());
        let run = Descriptor { pages: &pages, filter: &[] }.write_run(writer);
        Ok(Some(Run { is_multi_version: base.is_multi_version, ..run }))
    }

    async fn apply_stamps(&self, pages: &mut [PageRef], stamps: &[StampedRange]) {
        for chunk in stamps.chunks(STAMP_CHUNK_LENGTH) {
            raise_stamps(pages, chunk);
            self.context.scheduler.charge_work(3000 + 5 * chunk.len()).await;
        }
    }

    fn keep_pages(&self, pages: impl Iterator<Item = Slot>) {
        let allocator = &mut *self.context.pages.borrow_mut();
        pages.for_each(|page| allocator.keep_page(page));
    }

    fn free_pages(&self, pages: impl Iterator<Item = Slot>) {
        let allocator = &mut *self.context.pages.borrow_mut();
        pages.for_each(|page| allocator.free_page(page));
    }
}
