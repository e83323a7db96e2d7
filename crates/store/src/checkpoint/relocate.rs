//! Moves blocks out of the segments that are being evacuated, as a merge passes their entries.
//! The copy needs no log record and no map from slots to blocks: it commits with the checkpoint.

use super::Checkpoint;
use crate::Result;
use crate::data::{BLOCK_COST_NS, CHUNK_BLOCKS};
use crate::directory::{AbsentFile, ReadSource, await_all};
use crate::disk::FileKind;
use crate::index::entry::Entry;
use crate::slot::{Slot, WriteBatch, read_slots};
use crate::space::monitor::Pressure;
use crate::space::slots::MemtableKind;

impl Checkpoint<'_> {
    pub(super) async fn relocate_blocks(&self, entries: &mut [Entry]) -> Result<()> {
        let is_evacuating = |slot: &&mut Slot| {
            let segments = &self.context.slots.borrow().segments;
            slot.has_data()
                && segments.get(slot.file_number()).is_some_and(|segment| segment.is_evacuating)
        };
        let slots = entries.iter_mut().map(|entry| &mut entry.location.slot);
        for chunk in slots.filter(is_evacuating).collect::<Vec<_>>().chunks_mut(CHUNK_BLOCKS) {
            if self.context.get_pressure() == Pressure::Full {
                self.context.maintenance.borrow_mut().has_skipped_relocation = true;
                break;
            }
            self.copy_blocks(chunk).await?;
            self.context.scheduler.charge_work(2 * BLOCK_COST_NS * chunk.len()).await;
        }
        Ok(())
    }

    /// Copies the bytes unverified. The stored checksum still exposes a corrupt block afterwards.
    async fn copy_blocks(&self, slots: &mut [&mut Slot]) -> Result<()> {
        let (context, directory) = (self.context, self.context.directory());
        let sources: Vec<_> = slots.iter().map(|slot| **slot).collect();
        let blocks =
            read_slots(directory, FileKind::Segment, &sources, ReadSource::PageCache).await;
        let mut batch = WriteBatch::default();
        for (slot, block) in std::iter::zip(slots, blocks) {
            let (allocator, usage) =
                (&mut *context.slots.borrow_mut(), &mut *self.usage.borrow_mut());
            let Ok(Some(bytes)) = block else {
                tracing::debug!("store could not read a block to relocate it");
                allocator.segments[slot.file_number()].has_failed_evacuation = true;
                continue;
            };
            let (destination, _) =
                allocator.allocate_slots(1, MemtableKind::Frozen, &context.tuning);
            batch.add_write(destination, bytes);
            usage.add_slot(destination);
            usage.free_slots(&[std::mem::replace(*slot, destination)]);
            self.relocated_block_count.update(|count| count + 1);
        }
        let (files, writes): (Vec<_>, Vec<_>) = (batch.drain_writes(FileKind::Segment))
            .map(|(file, write)| (file, directory.start_request(write)))
            .unzip();
        await_all("write segment", writes, AbsentFile::Fail).await?;
        context.log.borrow_mut().writeback.dirty_files.extend(files);
        Ok(())
    }
}
