//! Replays the log after the manifest: a gap-free prefix of the batches.
//!
//! A record below the durable marker must be intact. One above it counts only if it is intact and
//! its data matches its checksums, because a batch's writes complete and persist in any order.

use super::reader::{LogReader, Record};
use super::record::{LogOperation, get_log_file};
use crate::Result;
use crate::consistency::{check_operation, check_state};
use crate::context::Context;
use crate::damage::{READ_RETRY_COUNT, prepare_read_retry};
use crate::data::verify_blocks;
use crate::directory::ReadResult;
use crate::envelope::Structure;
use crate::index::entry::Location;
use crate::space::slots::MemtableKind;
use crate::superblock::Superblock;

/// The blocks to verify concurrently.
const GROUP_BLOCKS: usize = 256;

/// Applies the log to the contents, and leaves the log writer at its end.
pub async fn replay_log(context: &Context, superblock: &Superblock) -> Result<()> {
    let mut reader = LogReader::new(context.directory(), superblock);
    let position = context.contents.borrow().metadata.state.position;
    context.log.borrow_mut().resume_at(position, reader.position, superblock.log_checksum);
    while reader.position < superblock.durable_marker
        && let Some(record) = reader.read_record().await?
    {
        apply_record(context, &record).await?;
    }
    while replay_tail_group(context, &mut reader).await? {}
    Ok(())
}

/// Verifies and applies the next records above the marker. Returns whether the log continues.
async fn replay_tail_group(context: &Context, reader: &mut LogReader<'_>) -> Result<bool> {
    let (mut records, mut locations) = (Vec::new(), Vec::new());
    while locations.len().max(records.len()) < GROUP_BLOCKS
        && let Some(record) = reader.read_record().await?
    {
        locations.extend(record.iter_data());
        records.push(record);
    }
    reader.drop_caches(records.iter().flat_map(Record::iter_segment_files)).await?;
    let mut results = verify_blocks(context, &locations).await.into_iter();
    for record in &records {
        for (location, result) in record.iter_data().zip(&mut results) {
            if !confirm_verification(context, location, result).await? {
                tracing::debug!("store recovery ended at a record with torn data");
                return Ok(false);
            }
        }
        let files = record.iter_segment_files().chain([get_log_file(record.start.number)]);
        context.log.borrow_mut().dirty_files.extend(files);
        apply_record(context, record).await?;
    }
    Ok(locations.len().max(records.len()) >= GROUP_BLOCKS)
}

/// Repeats a verification whose read failed. A sector that was being written when the power failed
/// can stay unreadable, and then counts as torn.
async fn confirm_verification(
    context: &Context,
    location: Location,
    mut result: ReadResult<bool>,
) -> Result<bool> {
    for _ in 0..READ_RETRY_COUNT {
        let Err(error) = &result else { break };
        prepare_read_retry(context, error, 1).await?;
        result = verify_blocks(context, &[location]).await.remove(0);
    }
    Ok(result == Ok(true))
}

async fn apply_record(context: &Context, record: &Record) -> Result<()> {
    for operation in &record.operations {
        check_operation(operation)?;
        for data in operation.iter_data() {
            let (number, offset) = (data.slot.file_number(), data.slot.offset());
            context.slots.borrow_mut().mark_allocated(
                number,
                offset..offset + 1,
                MemtableKind::Active,
            );
        }
        let cost_ns = context.contents.borrow_mut().apply_operation(operation, &context.tuning);
        if matches!(operation, LogOperation::ChangeCatalog(_)) {
            check_state(Structure::LogRecord, &context.contents.borrow().metadata.state)?;
        }
        context.scheduler.charge_work(cost_ns).await;
    }
    let position = context.contents.borrow().metadata.state.position;
    context.log.borrow_mut().resume_at(position, record.end, record.checksum);
    if record.end.number > record.start.number {
        tracing::debug!("store recovered during a checkpoint");
        context.freeze_memtable();
    }
    Ok(())
}
