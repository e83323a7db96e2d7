//! Keeps host space allocated after the end of the log. A staged record needs it. So does a store that
//! opens and joins an epoch on a full disk, which could otherwise serve no reads.

use super::record::{LogPosition, get_log_files};
use crate::context::Context;
use crate::directory::{AbsentFile, Directory};
use crate::disk::DiskOperation;
use crate::{Result, StoreTuning};

fn get_reserved_bytes(end: LogPosition, tuning: &StoreTuning) -> u64 {
    (end.offset + tuning.log_reserve_bytes).next_power_of_two()
}

pub fn has_log_reserve(context: &Context, end: LogPosition) -> bool {
    let usage = context.metadata_files.borrow().get_usage(get_log_files(end.number));
    usage.allocated_bytes >= get_reserved_bytes(end, &context.tuning)
}

pub async fn extend_log_reserve(context: &Context, end: LogPosition) -> Result<()> {
    if !has_log_reserve(context, end) {
        allocate_log(context.directory(), end, &context.tuning).await?;
        if end.number < context.log.borrow().appended.log.number {
            // Maintenance may have removed these files since their allocation.
            return Ok(());
        }
        let allocated_bytes = get_reserved_bytes(end, &context.tuning);
        for file in get_log_files(end.number) {
            context.metadata_files.borrow_mut().record_allocation(file, allocated_bytes);
            context.log.borrow_mut().unsynced_allocations.insert(file);
        }
    }
    Ok(())
}

pub async fn allocate_log(
    directory: Directory<'_>,
    end: LogPosition,
    tuning: &StoreTuning,
) -> Result<()> {
    let length = get_reserved_bytes(end, tuning);
    let operations =
        get_log_files(end.number).map(|file| DiskOperation::Allocate { file, offset: 0, length });
    directory.execute_all("allocate log", operations, AbsentFile::Fail).await
}
