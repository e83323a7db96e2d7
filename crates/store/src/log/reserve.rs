//! Keeps host space allocated after the end of the log. A store must append records to open and to
//! join an epoch, so without it a restart on a full disk would stop the reads.

use super::record::{LogPosition, get_log_file};
use crate::context::Context;
use crate::directory::{AbsentFile, Directory};
use crate::disk::DiskOperation;
use crate::{Result, StoreTuning};

fn get_reserved_bytes(end: LogPosition, tuning: &StoreTuning) -> u64 {
    (end.offset + tuning.log_reserve_bytes).next_power_of_two()
}

pub fn has_log_reserve(context: &Context, end: LogPosition) -> bool {
    let allocated_bytes =
        context.metadata_files.borrow().get_usage(get_log_file(end.number)).allocated_bytes;
    allocated_bytes >= get_reserved_bytes(end, &context.tuning)
}

pub async fn extend_log_reserve(context: &Context, end: LogPosition) -> Result<()> {
    if !has_log_reserve(context, end) {
        allocate_log(context.directory(), end, &context.tuning).await?;
        let allocated_bytes = get_reserved_bytes(end, &context.tuning);
        context
            .metadata_files
            .borrow_mut()
            .record_allocation(get_log_file(end.number), allocated_bytes);
    }
    Ok(())
}

pub async fn allocate_log(
    directory: Directory<'_>,
    end: LogPosition,
    tuning: &StoreTuning,
) -> Result<()> {
    let (file, length) = (get_log_file(end.number), get_reserved_bytes(end, tuning));
    directory
        .execute_all("allocate log", [DiskOperation::Allocate { file, length }], AbsentFile::Fail)
        .await
}
