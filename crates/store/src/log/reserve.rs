//! Keeps host space allocated after the end of the log. A staged record needs it. So does a store that
//! opens and joins an epoch on a full disk, which could otherwise serve no reads.
//!
//! While the disk has no space to extend that reserve, its first half takes trims and catalog changes. The
//! next quarter takes those that were in flight. The last takes only the records of opens and takeovers.

use super::record::{LogOperation, LogPosition, get_log_files};
use crate::Result;
use crate::context::Context;
use crate::directory::{AbsentFile, Directory};
use crate::disk::{DiskOperation, FileId, FileInfo};
use crate::maintenance::{MemtableLevel, get_memtable_level};
use crate::slot::SLOT_BYTES;
use crate::space::reserve::count_lookahead_slots;

/// Above the log space of a one-block write in a batch of several.
const LOOKAHEAD_BYTES_PER_SLOT: u64 = 32;

/// How much of the log's reserve is used, on a disk that has no space to extend it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum LogPressure {
    Normal,
    /// The controller should sequence no mutation.
    Low,
    /// Mutations wait, and the record copy stays in memory.
    Full,
}

pub fn get_log_pressure(context: &Context) -> LogPressure {
    if !context.is_disk_exhausted() {
        return LogPressure::Normal;
    }
    let (log, reserve_bytes) = (context.log.borrow(), get_reserve_bytes(context));
    let usage = context.metadata_files.borrow().get_usage(get_log_files(log.appended.log.number));
    let pending_bytes = log.pending_record_copy.as_ref().map_or(0, |copy| copy.len());
    let used_bytes = log.appended.log.offset + (log.open.get_record_bytes() + pending_bytes) as u64;
    let free_bytes = usage.allocated_bytes.max(usage.listed_bytes).saturating_sub(used_bytes);
    let is_memtable_blocked = context.space_retries.borrow().is_blocked()
        && get_memtable_level(context) == MemtableLevel::Full;
    match free_bytes {
        _ if free_bytes < reserve_bytes / 4 => LogPressure::Full,
        _ if free_bytes < reserve_bytes / 2 || is_memtable_blocked => LogPressure::Low,
        _ => LogPressure::Normal,
    }
}

/// Appends the pending record copy, unless the log is full. Returns the estimated time that it took.
pub fn append_record_copy(context: &Context) -> usize {
    if context.log.borrow().pending_record_copy.is_none()
        || get_log_pressure(context) == LogPressure::Full
    {
        return 0;
    }
    let copy = context.log.borrow_mut().pending_record_copy.take();
    copy.map_or(0, |copy| context.execute_operation(&LogOperation::SetRecordCopy(copy)))
}

/// The copy of the current log that has no reserve in the listing `files`, if the other copy has one.
pub fn find_unreserved_copy(context: &Context, files: &[FileInfo]) -> Option<FileId> {
    let end = context.log.borrow().appended.log;
    let has_reserve = |file: &FileId| {
        let used_bytes = end.offset.next_multiple_of(SLOT_BYTES);
        files.iter().any(|info| info.file == *file && info.allocated_bytes > used_bytes)
    };
    let copies = get_log_files(end.number);
    copies.into_iter().find(|file| !has_reserve(file) && copies.iter().any(has_reserve))
}

fn get_reserve_bytes(context: &Context) -> u64 {
    let logged_bytes = context.contents.borrow().metadata.record_copy.0.len();
    let copy_bytes =
        context.log.borrow().pending_record_copy.as_ref().map_or(logged_bytes, |copy| copy.len());
    context.tuning.log_reserve_bytes.max(context.tuning.log_reserve_copy_count * copy_bytes as u64)
}

/// The reserve, or the records of the writes for which the store allocates slots ahead.
fn get_lookahead_bytes(context: &Context) -> u64 {
    get_reserve_bytes(context).max(count_lookahead_slots(context) * LOOKAHEAD_BYTES_PER_SLOT)
}

fn get_reserved_bytes(end: LogPosition, reserve_bytes: u64) -> u64 {
    (end.offset + reserve_bytes).next_power_of_two()
}

pub fn has_log_reserve(context: &Context, end: LogPosition) -> bool {
    let usage = context.metadata_files.borrow().get_usage(get_log_files(end.number));
    let optional_file = context.space_retries.borrow().optional_file;
    !usage.may_have_hole
        && optional_file.is_none_or(|file| !get_log_files(end.number).contains(&file))
        && usage.allocated_bytes >= get_reserved_bytes(end, get_lookahead_bytes(context))
}

pub async fn extend_log_reserve(context: &Context, end: LogPosition) -> Result<()> {
    if !has_log_reserve(context, end) {
        let reserve_bytes = get_lookahead_bytes(context);
        allocate_log(context.directory(), end, reserve_bytes).await?;
        if end.number < context.log.borrow().appended.log.number {
            // Maintenance may have removed these files since their allocation.
            return Ok(());
        }
        let allocated_bytes = get_reserved_bytes(end, reserve_bytes);
        for file in get_log_files(end.number) {
            context
                .metadata_files
                .borrow_mut()
                .record_allocation(file, allocated_bytes)
                .may_have_hole = false;
            context.log.borrow_mut().unsynced_allocations.insert(file);
            context.space_retries.borrow_mut().optional_file.take_if(|optional| *optional == file);
        }
    }
    Ok(())
}

pub async fn allocate_log(
    directory: Directory<'_>,
    end: LogPosition,
    reserve_bytes: u64,
) -> Result<()> {
    let length = get_reserved_bytes(end, reserve_bytes);
    let operations =
        get_log_files(end.number).map(|file| DiskOperation::Allocate { file, offset: 0, length });
    directory.execute_all("allocate log", operations, AbsentFile::Fail).await
}
