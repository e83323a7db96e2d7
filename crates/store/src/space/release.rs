//! Returns space to the host. It runs between checkpoints, so the committed bitmaps are stable.

use std::ops::Range;

use super::bitmap::Bitmap;
use super::slots::read_bitmap;
use crate::Result;
use crate::context::{Context, Job};
use crate::directory::AbsentFile;
use crate::disk::{DiskOperation, FileId, FileInfo, FileKind};
use crate::index::reader::ReadPolicy;
use crate::slot::{MAX_FILE_COUNT, build_file_id, to_byte_range};

/// Updates the allocators with the host's sizes and link counts.
pub async fn observe_files(context: &Context, files: &[FileInfo]) {
    for info in files.iter().filter(|info| info.file.number < MAX_FILE_COUNT as u64) {
        match info.file.kind {
            FileKind::Segment => context.slots.borrow_mut().observe_file(info),
            FileKind::Index => {
                context.pages.borrow_mut().observe_file(info);
                let identity = (info.link_count > 1).then_some(info.identity);
                context.cache.set_shared_file(info.file.number as usize, identity);
            }
            FileKind::Journal => {}
            FileKind::Manifest | FileKind::Log => {
                context.metadata_files.borrow_mut().observe_file(info);
            }
        }
        context.scheduler.charge_work(30).await;
    }
    context.slots.borrow_mut().close_unwritable_segments();
}

/// Removes the segments without data: all of them, or only the shared ones, which cannot be reused.
pub async fn remove_empty_segments(context: &Context, removes_all: bool) -> Result<()> {
    let numbers: Vec<_> = (context.slots.borrow().segments.iter().enumerate())
        .filter(|(_, segment)| segment.length > 0 && segment.get_busy_count() == 0)
        .filter(|(_, segment)| removes_all || segment.is_shared)
        .map(|(number, _)| number)
        .collect();
    remove_segments(context, &numbers).await
}

/// Releases the spare slots of one segment, and returns their number.
pub async fn release_segment(context: &Context, number: usize) -> Result<u32> {
    let (usage, length, busy_count, spare_count) = {
        let segment = &context.slots.borrow().segments[number];
        let usage = segment.committed.clone();
        (usage, segment.length, segment.get_busy_count(), segment.get_spare_count())
    };
    if busy_count == 0 {
        return remove_segments(context, &[number]).await.map(|()| spare_count);
    }
    start_spare_release(context, &[number]).await;
    let Some(committed) = read_bitmap(context, &usage, ReadPolicy::Query).await? else {
        context.slots.borrow_mut().finish_release(number);
        return Ok(0);
    };
    let busy = context.slots.borrow().segments[number].add_allocations(committed);
    tracing::debug!("store punches holes in a used segment");
    punch_gaps(context, build_file_id(FileKind::Segment, number), &busy, length).await?;
    context.slots.borrow_mut().finish_release(number);
    context.slots.borrow_mut().set_resident_count(number, busy_count);
    Ok(spare_count)
}

/// Releases the unused index pages: all of them, or only the shared files that have no other.
pub async fn release_index_pages(context: &Context, releases_all: bool) -> Result<()> {
    let file_count = context.pages.borrow().files.len();
    for number in 0..file_count {
        let (used, length, resident_count, is_shared) = {
            let file = &context.pages.borrow().files[number];
            (file.used.clone(), file.length, file.resident_count, file.is_shared)
        };
        let (file, used_count) = (build_file_id(FileKind::Index, number), used.count_members());
        if used_count == 0 && length > 0 && (releases_all || is_shared) {
            context.directory().remove_files(&[file]).await?;
            context.pages.borrow_mut().set_resident_count(number, 0);
            context.pages.borrow_mut().files[number] = Default::default();
            context.cache.set_shared_file(number, None);
        } else if used_count < resident_count && releases_all && !is_shared {
            punch_gaps(context, file, &used, length).await?;
            context.pages.borrow_mut().set_resident_count(number, used_count);
        }
        context.scheduler.charge_work(1000).await;
    }
    Ok(())
}

async fn remove_segments(context: &Context, numbers: &[usize]) -> Result<()> {
    start_spare_release(context, numbers).await;
    let files = numbers.iter().map(|number| build_file_id(FileKind::Segment, *number));
    context.directory().remove_files(&files.collect::<Vec<_>>()).await?;
    if numbers.iter().any(|number| context.slots.borrow().segments[*number].is_shared) {
        context.space.borrow().get_budget().record_unlink();
    }
    numbers.iter().for_each(|number| context.slots.borrow_mut().reset_segment(*number));
    Ok(())
}

async fn start_spare_release(context: &Context, numbers: &[usize]) {
    for number in numbers {
        let slots = &mut *context.slots.borrow_mut();
        let spare_count = slots.segments[*number].get_spare_count();
        slots.deleted_count = slots.deleted_count.saturating_sub(spare_count.into());
    }
    start_release(context, numbers).await;
}

/// Stops all allocation in the segments, of slots and of host space.
pub(super) async fn start_release(context: &Context, numbers: &[usize]) {
    if numbers.is_empty() {
        return;
    }
    numbers
        .iter()
        .for_each(|number| context.slots.borrow_mut().segments[*number].is_releasing = true);
    context.slots.borrow_mut().close_unwritable_segments();
    context.scheduler.wait_until(|| !context.is_running(Job::SlotReserve)).await;
    context.space.borrow_mut().preallocated_bytes = 0;
    for number in numbers {
        let segment = &mut context.slots.borrow_mut().segments[*number];
        (segment.allocated, segment.reserved_end) = (0..0, 0);
    }
}

pub(super) fn build_punch(file: FileId, offsets: Range<u32>) -> DiskOperation {
    let (offset, length) = to_byte_range(&offsets);
    DiskOperation::PunchHole { file, offset, length }
}

async fn punch_gaps(context: &Context, file: FileId, busy: &Bitmap, length: u32) -> Result<()> {
    let punches = busy.iter_gaps(length).map(|gap| build_punch(file, gap));
    context.directory().execute_all("punch hole", punches, AbsentFile::Ignore).await
}
