//! Records the ranges that a checkpoint has dropped with damaged index objects, and finds the slots
//! and pages that only those objects referred to.

use std::cell::RefCell;
use std::rc::Rc;

use super::usage::UsageDraft;
use super::{Checkpoint, append_partition};
use crate::Result;
use crate::damage::probe_disk;
use crate::index::memtable::{Memtable, MemtableCut};
use crate::index::reader::ReadPolicy;
use crate::index::window::Layers;
use crate::index::{Partition, StampedRange};
use crate::log::record::LogOperation;
use crate::slot::Slot;
use crate::space::bitmap::Bitmap;

/// What one partition refers to.
struct References {
    slots: Vec<Slot>,
    pages: Vec<Slot>,
}

impl Checkpoint<'_> {
    /// The manifest describes the store when the memtable froze. The losses therefore go into the log,
    /// after every repair that was accepted without knowledge of them.
    pub(super) async fn record_losses(&self) -> Result<()> {
        let (context, damaged_ranges) = (self.context, self.damaged_ranges.take());
        if damaged_ranges.is_empty() {
            return Ok(());
        }
        probe_disk(context).await?;
        let block_count: usize = damaged_ranges.iter().map(|damaged| damaged.range.len()).sum();
        let (volume, shard) = (context.key.volume, context.key.shard);
        tracing::warn!(%volume, %shard, block_count, "store lost the range of a damaged index object");
        self.needs_recount.set(true);
        context.damage.borrow_mut().record_loss();
        for damaged in &damaged_ranges {
            let cost_ns = context.execute_operation(&self.build_loss_operation(damaged));
            context.execute_operation(&LogOperation::MarkBackdatedLost(damaged.range.clone()));
            context.scheduler.charge_work(cost_ns).await;
        }
        Ok(())
    }

    fn build_loss_operation(&self, damaged: &StampedRange) -> LogOperation {
        let contents = self.context.contents.borrow();
        let memtables = [self.memtable.clone(), MemtableCut::new(&contents.active)];
        let mut lost_ranges = contents.damage.lost_ranges.clip_to(&damaged.range);
        lost_ranges.add_damage(damaged, &memtables, &contents.visibility.catalog);
        LogOperation::ReplaceLostRanges { range: damaged.range.clone(), lost_ranges }
    }

    /// Reads all of the new index, and writes every bitmap again. Returns `partitions`, with those
    /// replaced in which it found further damage.
    pub(super) async fn recount_usage(
        &mut self,
        mut partitions: Vec<Partition>,
    ) -> Result<Vec<Partition>> {
        let context = self.context;
        // The frozen memtable is in `partitions` already.
        let empty = Memtable::new(context.cache.create_reservation());
        self.memtable = MemtableCut::new(&Rc::new(RefCell::new(empty)));
        let (mut intact, mut usage) = (Vec::new(), UsageDraft::default());
        let mut used_pages = Vec::<Bitmap>::new();
        partitions.reverse();
        while let Some(partition) = partitions.pop() {
            let Some(References { slots, pages }) = self.list_references(&partition).await? else {
                let replacements = self.write_bases(partition, Default::default()).await?;
                partitions.extend(replacements.into_iter().rev());
                continue;
            };
            slots.iter().for_each(|slot| usage.add_slot(*slot));
            for page in pages {
                used_pages
                    .resize_with(used_pages.len().max(page.file_number() + 1), Bitmap::default);
                used_pages[page.file_number()].insert(page.offset());
            }
            append_partition(&mut intact, partition);
            context.scheduler.charge_work(1000 + 5 * slots.len()).await;
        }
        context.pages.borrow_mut().retain_pages(&used_pages);
        usage.extend_to(context.slots.borrow().segments.len());
        self.usage.replace(usage);
        self.write_bitmaps().await?;
        self.record_losses().await?;
        Ok(intact)
    }

    /// Returns `None` if the partition is damaged.
    async fn list_references(&self, partition: &Partition) -> Result<Option<References>> {
        let layers = Layers::load(self.context, partition, 0, ReadPolicy::Checkpoint).await?;
        let (mut slots, mut range) = (Vec::new(), partition.range.clone());
        while !range.is_empty() {
            let window = layers.read_window(range.clone()).await?;
            if !window.damaged_ranges.is_empty() {
                return Ok(None);
            }
            // A version that a delta replaces keeps its slot until the two are merged.
            slots.extend(&window.garbage.slots);
            let current = window.entries.iter().map(|entry| entry.location.slot);
            slots.extend(current.filter(|slot| slot.has_data()));
            range.start = window.end;
            self.context.scheduler.charge_work(window.estimate_cost_ns()).await;
        }
        Ok(Some(References { slots, pages: layers.iter_pages().collect() }))
    }
}
