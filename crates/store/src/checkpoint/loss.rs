//! Records the ranges that a checkpoint has dropped with damaged index objects, and finds the slots
//! and pages that only those objects referred to.

use std::cell::RefCell;
use std::rc::Rc;

use super::usage::UsageDraft;
use super::{Checkpoint, append_partition};
use crate::Result;
use crate::context::Context;
use crate::damage::probe_disk;
use crate::index::entry::Entry;
use crate::index::lost::LostRanges;
use crate::index::memtable::{Memtable, MemtableCut};
use crate::index::reader::ReadPolicy;
use crate::index::retained::RetainedRuns;
use crate::index::retained_repairs::{MAX_RETAINED_REPAIR_COUNT, RetainedRepairs};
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

/// A partition before the merge that could not read `unread_ranges`.
pub(super) struct UnreadPartition {
    pub partition: Partition,
    pub unread_ranges: Vec<StampedRange>,
    /// The frozen memtable's versions in those ranges that the merge has replaced by lost marks.
    pub backdated: Vec<Entry>,
}

/// After a crash in the checkpoint that precedes log `log_number`, the index still has the runs that it
/// retained. The repeated merge may read them, and would then free their slots.
pub(super) fn undo_uncommitted_losses(context: &Context, log_number: u64) {
    let damage = context.contents.borrow().damage.clone();
    let layers = damage.retained.iter().rev().take_while(|runs| runs.log_number == log_number);
    for extent in layers.flat_map(|runs| runs.scope.iter()) {
        let (range, entries) = (extent.blocks.clone(), Vec::new());
        context.execute_operation(&LogOperation::RestoreVersions {
            range,
            layer_count: 1,
            entries,
        });
        // The checkpoint then syncs this record before its commit.
        context.damage.borrow_mut().record_loss();
    }
}

impl Checkpoint<'_> {
    /// The manifest describes the store when the memtable froze. The losses therefore go into the log,
    /// after every repair that was accepted without knowledge of them.
    pub(super) async fn record_losses(&self) -> Result<()> {
        let (context, unread_partitions) = (self.context, self.unread_partitions.take());
        if self.damaged_ranges.borrow().is_empty() && unread_partitions.is_empty() {
            return Ok(());
        }
        probe_disk(context).await?;
        context.damage.borrow_mut().record_loss();
        for unread in unread_partitions {
            let cost_ns = context.execute_operation(&self.build_retention_operation(unread));
            context.scheduler.charge_work(cost_ns).await;
        }
        let damaged_ranges = self.damaged_ranges.take();
        if damaged_ranges.is_empty() {
            return Ok(());
        }
        let block_count: usize = damaged_ranges.iter().map(|damaged| damaged.range.len()).sum();
        let (volume, shard) = (context.key.volume, context.key.shard);
        tracing::warn!(%volume, %shard, block_count, "store lost the range of a damaged index object");
        self.needs_recount.set(true);
        for damaged in &damaged_ranges {
            self.recorded_ranges.borrow_mut().keep_zero_versions(&damaged.range);
            let cost_ns = context.execute_operation(&self.build_loss_operation(damaged));
            context.execute_operation(&LogOperation::MarkBackdatedLost(damaged.range.clone()));
            context.scheduler.charge_work(cost_ns).await;
        }
        Ok(())
    }

    /// Moves the ranges that cannot be restored to `damaged_ranges`: a repair or a reset may have dropped
    /// `Zero` versions there that hid only unread versions.
    fn build_retention_operation(&self, unread: UnreadPartition) -> LogOperation {
        let (contents, Partition { range, runs, .. }) =
            (self.context.contents.borrow(), unread.partition);
        let memtables = [self.memtable.clone(), MemtableCut::new(&contents.active)];
        let (recorded, catalog) = (&contents.damage.lost_ranges, &contents.visibility.catalog);
        let (mut lost_ranges, mut scope) = (recorded.clip_to(&range), LostRanges::default());
        for damaged in &unread.unread_ranges {
            lost_ranges.add_damage(damaged, &memtables, catalog);
            scope.extend_scope(&damaged.range, &memtables);
        }
        let capacity =
            MAX_RETAINED_REPAIR_COUNT.saturating_sub(contents.damage.count_retained_repairs());
        let repairs = RetainedRepairs::select(&unread.backdated, &self.memtable, capacity);
        // The active memtable's repairs are not in the new index yet, and so cannot be retained.
        for (memtable, retained) in memtables.iter().zip([&repairs, &RetainedRepairs::default()]) {
            for change in
                memtable.list_range_changes(&range).iter().filter(|change| !change.is_trim())
            {
                for StampedRange { range, stamp } in unread.unread_ranges.iter().cloned() {
                    let affected = change.iter_affected_ranges(&range);
                    for blocks in affected.flat_map(|blocks| retained.list_other_blocks(blocks)) {
                        scope.remove_range(&blocks);
                        self.damaged_ranges
                            .borrow_mut()
                            .push(StampedRange { range: blocks, stamp });
                    }
                }
            }
        }
        let block_count: usize = scope.iter().map(|extent| extent.blocks.len()).sum();
        let (volume, shard) = (self.context.key.volume, self.context.key.shard);
        tracing::warn!(%volume, %shard, block_count, "store cannot read an index object, and keeps it until it can");
        let (log_number, previous_losses) = (self.frozen.next_log_number, recorded.clip_to(&range));
        let runs = Box::new(RetainedRuns {
            log_number,
            runs,
            scope,
            previous_losses,
            repairs: Default::default(),
        });
        match repairs.entries.is_empty() {
            true => LogOperation::UpdateLostRanges { range, lost_ranges, added: Some(runs) },
            false => {
                LogOperation::RetainRepairs { range, lost_ranges, runs, repairs: repairs.into() }
            }
        }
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
                let replacements = self.write_bases(partition, Default::default(), false).await?;
                self.record_losses().await?;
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
        if self.has_retained_runs.get() {
            usage.keep_slots(self.usage.take());
        } else {
            context.pages.borrow_mut().retain_pages(&used_pages);
        }
        usage.extend_to(context.slots.borrow().segments.len());
        self.usage.replace(usage);
        self.write_bitmaps().await?;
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
