//! Brings the segments' bitmaps up to date with the index that a checkpoint builds.

use pipevol_protocol::BLOCK_SIZE;

use super::Checkpoint;
use crate::Result;
use crate::envelope::{Structure, start_envelope};
use crate::index::SegmentUsage;
use crate::index::object::ObjectWriter;
use crate::index::reader::ReadPolicy;
use crate::scheduler::join_all;
use crate::slot::Slot;
use crate::space::bitmap::Bitmap;
use crate::space::pages::PageAllocator;
use crate::space::slots::{SlotAllocator, read_bitmap};

const CONCURRENT_BITMAPS: usize = 8;

#[derive(Default)]
struct SegmentDraft {
    usage: SegmentUsage,
    /// The changes that are not in `usage` yet. Additions apply first.
    added: Bitmap,
    freed: Vec<u32>,
    is_changed: bool,
}

#[derive(Default)]
pub struct UsageDraft {
    segments: Vec<SegmentDraft>,
    freed_count: usize,
}

impl UsageDraft {
    pub fn new(slots: &SlotAllocator) -> Self {
        let segments = slots.segments.iter().map(|segment| SegmentDraft {
            usage: segment.committed.clone(),
            added: segment.frozen.slots.clone(),
            freed: Vec::new(),
            is_changed: segment.frozen.slots.get_end() > 0,
        });
        Self { segments: segments.collect(), freed_count: 0 }
    }

    pub fn add_slot(&mut self, slot: Slot) {
        self.change_segment(slot).added.insert(slot.offset());
    }

    pub fn free_slots(&mut self, slots: &[Slot]) {
        slots.iter().for_each(|slot| self.change_segment(*slot).freed.push(slot.offset()));
        self.freed_count += slots.len();
    }

    pub fn get_freed_bytes(&self) -> u64 {
        (self.freed_count * size_of::<u32>()) as u64
    }

    /// Rewrites the bitmaps in the shared index files that a sweep must leave unused.
    pub fn move_shared_bitmaps(&mut self, pages: &PageAllocator) {
        for segment in &mut self.segments {
            let mut slots = segment.usage.bitmap.iter().flat_map(|bitmap| &bitmap.pages);
            segment.is_changed |= slots.any(|slot| pages.is_being_emptied(*slot));
        }
    }

    /// Keeps every slot of `written`, a draft of the same index, and rewrites each of its bitmaps.
    pub fn keep_slots(&mut self, written: Self) {
        self.extend_to(written.segments.len());
        for (segment, written) in std::iter::zip(&mut self.segments, written.segments) {
            segment.added.insert_all(&written.added);
            (segment.usage, segment.freed, segment.is_changed) =
                (written.usage, written.freed, true);
        }
    }

    pub fn into_segments(self) -> Vec<SegmentUsage> {
        self.segments.into_iter().map(|segment| segment.usage).collect()
    }

    pub fn extend_to(&mut self, segment_count: usize) {
        if segment_count > self.segments.len() {
            self.segments.resize_with(segment_count, SegmentDraft::default);
        }
    }

    fn change_segment(&mut self, slot: Slot) -> &mut SegmentDraft {
        self.extend_to(slot.file_number() + 1);
        let segment = &mut self.segments[slot.file_number()];
        segment.is_changed = true;
        segment
    }
}

impl SegmentDraft {
    async fn write_bitmap(&mut self, checkpoint: &Checkpoint<'_>) -> Result<()> {
        let context = checkpoint.context;
        let Self { usage, added, freed, .. } = std::mem::take(self);
        context.scheduler.wait_for_slice().await;
        let bitmap = read_bitmap(context, &usage, ReadPolicy::Checkpoint).await?;
        let mut used = bitmap.unwrap_or_else(|| {
            // Retained runs may use any slot. Without them, the recount replaces this bitmap.
            checkpoint.needs_recount.set(true);
            let mut all_slots = Bitmap::default();
            (0..usage.used_end).for_each(|offset| all_slots.insert(offset));
            all_slots
        });
        used.insert_all(&added);
        for offsets in freed.chunks(16_384) {
            offsets.iter().for_each(|offset| used.remove(*offset));
            context.scheduler.charge_work(2 * offsets.len()).await;
        }
        for page in usage.bitmap.iter().flat_map(|bitmap| &bitmap.pages) {
            context.pages.borrow_mut().free_page(*page);
        }
        let mut writer = ObjectWriter::new(context);
        let (used_count, used_end) = (used.count_members(), used.get_end());
        let bitmap = (used_count > 0).then(|| {
            let mut buffer = start_envelope(BLOCK_SIZE);
            buffer.extend_from_slice(&used.as_bytes()[..used_end.div_ceil(8) as usize]);
            writer.add_object(Structure::SlotBitmap, buffer)
        });
        self.usage = SegmentUsage { used_count, used_end, bitmap };
        context.scheduler.charge_work(3000 + used.as_bytes().len()).await;
        writer.finish_writes().await
    }
}

impl Checkpoint<'_> {
    pub(super) async fn write_bitmaps(&self) -> Result<()> {
        let mut segments = self.usage.take().segments;
        let mut changed: Vec<_> =
            segments.iter_mut().filter(|segment| segment.is_changed).collect();
        for group in changed.chunks_mut(CONCURRENT_BITMAPS) {
            join_all(group.iter_mut().map(|segment| segment.write_bitmap(self))).await?;
        }
        self.usage.replace(UsageDraft { segments, freed_count: 0 });
        Ok(())
    }
}
