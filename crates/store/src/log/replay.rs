//! Replays the log after the manifest: a gap-free prefix of the batches.
//!
//! A record below the durable marker must be intact. One above it counts only if it is intact and
//! its data matches its checksums, because a batch's writes complete and persist in any order.

use std::collections::BTreeSet;

use bytes::{Buf, Bytes};
use pipevol_protocol::Checksum;

use super::record::{LogOperation, LogPosition, get_log_file};
use crate::Result;
use crate::consistency::{check_operation, check_state};
use crate::context::Context;
use crate::data::verify_blocks;
use crate::directory::AbsentFile;
use crate::disk::{DiskOperation, FileId, FileKind};
use crate::envelope::{HEADER_BYTES, Structure};
use crate::slot::build_file_id;
use crate::space::slots::MemtableKind;
use crate::superblock::Superblock;

const CHUNK_BYTES: usize = 256 << 10;
/// No request makes a longer record.
const MAX_RECORD_BYTES: usize = 8 << 20;
/// The blocks to verify concurrently.
const GROUP_BLOCKS: usize = 256;

struct Record {
    start: LogPosition,
    end: LogPosition,
    checksum: Checksum,
    operations: Vec<LogOperation>,
}

impl Record {
    fn iter_data(&self) -> impl Iterator<Item = crate::index::entry::Location> {
        self.operations.iter().flat_map(LogOperation::iter_data)
    }

    fn iter_segment_files(&self) -> impl Iterator<Item = FileId> {
        self.iter_data().map(|data| build_file_id(FileKind::Segment, data.slot.file_number()))
    }
}

struct LogReader<'a> {
    context: &'a Context,
    position: LogPosition,
    checksum: Checksum,
    /// The bytes of the log from `position`.
    buffer: Bytes,
    uncached_files: BTreeSet<FileId>,
}

impl LogReader<'_> {
    /// After a failed sync the page cache holds data that the disk never will.
    async fn drop_caches(&mut self, files: impl Iterator<Item = FileId>) -> Result<()> {
        let files = files.filter(|file| self.uncached_files.insert(*file));
        let operations = files.map(|file| DiskOperation::DropCache { file });
        self.context.directory().execute_all("drop cache", operations, AbsentFile::Ignore).await
    }

    async fn fill_buffer(&mut self, min_bytes: usize) -> Result<()> {
        if self.buffer.len() < min_bytes {
            let (file, length) = (get_log_file(self.position.number), min_bytes.max(CHUNK_BYTES));
            self.drop_caches([file].into_iter()).await?;
            let read = self.context.directory().read_file(file, self.position.offset, length);
            self.buffer = read.await?;
        }
        Ok(())
    }

    /// Returns `None` at the end of the chain.
    async fn read_record(&mut self) -> Result<Option<Record>> {
        let structure = Structure::LogRecord;
        self.fill_buffer(HEADER_BYTES).await?;
        let length = structure.parse_length(&self.buffer);
        let Some(length) = length.filter(|length| *length <= MAX_RECORD_BYTES) else {
            return Ok(None);
        };
        self.fill_buffer(length).await?;
        let Ok((mut payload, checksum)) = structure.open_envelope(&self.buffer) else {
            return Ok(None);
        };
        if structure.take_value::<Checksum>(&mut payload)? != self.checksum {
            return Ok(None);
        }
        let mut operations = Vec::new();
        while !payload.is_empty() {
            operations.push(structure.take_value(&mut payload)?);
        }
        let start = self.position;
        self.checksum = checksum;
        if matches!(operations.last(), Some(LogOperation::SwitchLog)) {
            (self.position, self.buffer) = (LogPosition::at_start(start.number + 1), Bytes::new());
        } else {
            self.position.offset += length as u64;
            self.buffer.advance(length);
        }
        self.context.scheduler.charge_work(200 + 2 * length).await;
        Ok(Some(Record { start, end: self.position, checksum, operations }))
    }
}

/// Applies the log to the tables, and leaves the log writer at its end.
pub async fn replay_log(context: &Context, superblock: &Superblock) -> Result<()> {
    let (position, checksum) =
        (LogPosition::at_start(superblock.log_number), superblock.log_checksum);
    let store_position = context.tables.borrow().label.state.position;
    context.log.borrow_mut().resume_at(store_position, position, checksum);
    let (buffer, uncached_files) = Default::default();
    let mut reader = LogReader { context, position, checksum, buffer, uncached_files };
    while reader.position < superblock.durable_marker {
        let Some(record) = reader.read_record().await? else {
            let LogPosition { number, offset } = reader.position;
            let name = get_log_file(number).to_file_name();
            let problem = format!("at offset {offset} of {name} was flushed and is unreadable");
            return Err(Structure::LogRecord.build_damage_error(&problem));
        };
        apply_record(context, &record).await?;
    }
    while replay_tail_group(&mut reader).await? {}
    Ok(())
}

/// Verifies and applies the next records above the marker. Returns whether the log continues.
async fn replay_tail_group(reader: &mut LogReader<'_>) -> Result<bool> {
    let context = reader.context;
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
        for is_intact in results.by_ref().take(record.iter_data().count()) {
            if !is_intact? {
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
        let cost_ns = context.tables.borrow_mut().apply_operation(operation, &context.tuning);
        if matches!(operation, LogOperation::ChangeCatalog(_)) {
            check_state(Structure::LogRecord, &context.tables.borrow().label.state)?;
        }
        context.scheduler.charge_work(cost_ns).await;
    }
    let position = context.tables.borrow().label.state.position;
    context.log.borrow_mut().resume_at(position, record.end, record.checksum);
    if record.end.number > record.start.number {
        tracing::debug!("store recovered during a checkpoint");
        context.freeze_memtable();
    }
    Ok(())
}
