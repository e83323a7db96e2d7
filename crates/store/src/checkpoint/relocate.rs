//! Moves blocks out of the segments that are being evacuated, and those of fragmented regions, as a merge passes their entries.
//! The copy needs no log record and no map from slots to blocks: it commits with the checkpoint.

use std::ops::Range;

use pipevol_protocol::Checksum;

use super::Checkpoint;
use crate::Result;
use crate::data::{BLOCK_COST_NS, CHUNK_BLOCKS};
use crate::directory::{AbsentFile, ReadSource, await_all};
use crate::disk::FileKind;
use crate::index::Block;
use crate::index::entry::{Entry, Location};
use crate::index::window::Window;
use crate::slot::{WriteBatch, read_slots};
use crate::space::defragmenter::Fragmentation;
use crate::space::monitor::Pressure;
use crate::space::slots::MemtableKind;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    /// Every block must move. The stored checksum still exposes a corrupt one afterwards.
    Evacuation,
    /// A block that fails its checksum stays, because another read of its slot may be intact.
    Defragmentation,
}

impl Checkpoint<'_> {
    pub(super) async fn relocate_blocks(&self, entries: &mut [Entry]) -> Result<()> {
        let is_evacuating = |Location { slot, .. }: &&mut Location| {
            let segments = &self.context.slots.borrow().segments;
            slot.has_data()
                && segments.get(slot.file_number()).is_some_and(|segment| segment.is_evacuating)
        };
        let locations = entries.iter_mut().map(|entry| &mut entry.location);
        for chunk in locations.filter(is_evacuating).collect::<Vec<_>>().chunks_mut(CHUNK_BLOCKS) {
            if self.context.get_pressure() == Pressure::Full {
                self.context.maintenance.borrow_mut().has_skipped_relocation = true;
                break;
            }
            self.copy_blocks(chunk, Purpose::Evacuation).await?;
        }
        Ok(())
    }

    pub(super) fn is_defragmenting(&self, blocks: &Range<Block>) -> bool {
        let (defragmenter, tuning) = (self.context.defragmenter.borrow(), &self.context.tuning);
        defragmenter.is_selected(blocks, tuning) && defragmenter.has_low_load(tuning)
    }

    /// Moves the fragmented parts of the head to consecutive slots. `window` must have all versions of its blocks.
    pub(super) async fn defragment_blocks(&self, window: &mut Window) -> Result<()> {
        let (context, visibility) = (self.context, &self.frozen.visibility);
        // Retained runs may refer to the same slots.
        if self.has_retained_runs.get() || !window.damaged_ranges.is_empty() {
            return Ok(());
        }
        let versions = window.entries.chunk_by_mut(|entry, next| entry.block == next.block);
        let mut locations = Vec::from_iter(versions.filter_map(|versions| {
            let head = *visibility.find_visible(versions, visibility.catalog.head)?;
            let is_moved = context.slots.borrow().is_exclusive(head.location.slot)
                && self.is_defragmenting(&(head.block..head.block + 1));
            let entry = versions.iter_mut().find(|entry| **entry == head && is_moved)?;
            Some(&mut entry.location)
        }));
        for chunk in locations.chunks_mut(CHUNK_BLOCKS) {
            let slots = chunk.iter().map(|location| location.slot);
            if Fragmentation::measure(slots, &context.slots.borrow()).is_high()
                && context.defragmenter.borrow().has_low_load(&context.tuning)
                && context.get_pressure() == Pressure::Normal
            {
                tracing::debug!("store defragments blocks");
                context.space.borrow_mut().loan.record_defragmentation(chunk.len() as u64);
                self.copy_blocks(chunk, Purpose::Defragmentation).await?;
            }
        }
        Ok(())
    }

    async fn copy_blocks(&self, locations: &mut [&mut Location], purpose: Purpose) -> Result<()> {
        let (context, directory) = (self.context, self.context.get_read_directory(locations.len()));
        let sources: Vec<_> = locations.iter().map(|location| location.slot).collect();
        let blocks =
            read_slots(directory, FileKind::Segment, &sources, ReadSource::PageCache).await;
        let mut batch = WriteBatch::default();
        for (Location { slot, checksum }, block) in std::iter::zip(locations, blocks) {
            let (allocator, usage) =
                (&mut *context.slots.borrow_mut(), &mut *self.usage.borrow_mut());
            let Ok(Some(bytes)) = block else {
                tracing::debug!("store could not read a block to relocate it");
                allocator.segments[slot.file_number()].has_failed_evacuation |=
                    purpose == Purpose::Evacuation;
                continue;
            };
            let destination = match purpose {
                Purpose::Evacuation => {
                    allocator.allocate_slots(1, MemtableKind::Frozen, &context.tuning).0
                }
                Purpose::Defragmentation if Checksum::compute(&bytes) != *checksum => continue,
                Purpose::Defragmentation => allocator.allocate_tail_slot(&context.tuning),
            };
            batch.add_write(destination, bytes);
            usage.add_slot(destination);
            usage.free_slots(&[std::mem::replace(slot, destination)]);
            self.relocated_block_count.update(|count| count + 1);
        }
        let (files, writes): (Vec<_>, Vec<_>) = (batch.drain_writes(FileKind::Segment))
            .map(|(file, write)| (file, directory.start_request(write)))
            .unzip();
        await_all("write segment", writes, AbsentFile::Fail).await?;
        context.log.borrow_mut().writeback.dirty_files.extend(files);
        context.scheduler.charge_work(2 * BLOCK_COST_NS * sources.len()).await;
        Ok(())
    }
}
