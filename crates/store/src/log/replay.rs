//! Replays the log after the manifest: a gap-free prefix of the batches.
//!
//! A record below a durable marker must be intact. One above it counts only if it is intact and its data
//! matches its checksums, because a batch's writes complete and persist in any order.

use std::collections::BTreeSet;

use bytes::Bytes;
use pipevol_protocol::{BLOCK_SIZE, Checksum};

use super::reader::{LogReader, Record};
use super::record::{LogOperation, get_log_file};
use crate::Result;
use crate::consistency::{check_operation, check_state};
use crate::context::Context;
use crate::damage::{READ_RETRY_COUNT, prepare_read_retry};
use crate::data::{BLOCK_COST_NS, verify_blocks};
use crate::directory::ReadResult;
use crate::disk::{FileId, FileKind};
use crate::envelope::Structure;
use crate::index::entry::Location;
use crate::journal::request::{JournalExtent, JournalOperation};
use crate::slot::build_file_id;
use crate::space::slots::MemtableKind;
use crate::superblock::Superblock;

/// The blocks to verify concurrently.
const GROUP_BLOCKS: usize = 256;

pub struct Replay<'a> {
    context: &'a Context,
    superblock: Superblock,
    reader: LogReader<'a>,
    /// The files with replayed records or blocks that the journal lacks.
    unsynced_files: BTreeSet<FileId>,
    has_damaged_block: bool,
}

fn get_segment_file(location: &Location) -> FileId {
    build_file_id(FileKind::Segment, location.slot.file_number())
}

impl<'a> Replay<'a> {
    /// Applies the records that are durable in the store's own files.
    pub async fn apply_synced_records(
        context: &'a Context,
        superblock: Superblock,
    ) -> Result<Self> {
        let tail = superblock.load_journal_tail(context.directory()).await?;
        context.log.borrow_mut().last_unreleased_batch =
            (!tail.entries.is_empty()).then(Default::default);
        let mut reader = LogReader::new(context.directory(), &superblock, tail);
        let position = context.contents.borrow().metadata.state.position;
        context.log.borrow_mut().resume_at(position, reader.position, superblock.log_checksum);
        while reader.position < superblock.durable_marker
            && let Some(record) = reader.read_record().await?
        {
            apply_record(context, &record).await?;
        }
        Ok(Self {
            context,
            superblock,
            reader,
            unsynced_files: BTreeSet::new(),
            has_damaged_block: false,
        })
    }

    /// Applies the other records, and leaves the log writer at their end. What came from the journal is
    /// queued for the writeback, and the rest is synced. Returns whether a flushed block is damaged.
    pub async fn apply_tail(mut self) -> Result<bool> {
        while self.apply_group().await? {}
        self.context.directory().sync_files(&Vec::from_iter(self.unsynced_files)).await?;
        Ok(self.has_damaged_block)
    }

    /// Verifies and applies the next records. Returns whether the log continues.
    async fn apply_group(&mut self) -> Result<bool> {
        let (context, mut records, mut block_count) = (self.context, Vec::new(), 0);
        while block_count.max(records.len()) < GROUP_BLOCKS
            && let Some(record) = self.reader.read_record().await?
        {
            block_count += record.iter_data().count();
            records.push(record);
        }
        let reads = Vec::from_iter(records.iter().map(|record| self.read_journaled_blocks(record)));
        let mut blocks = Vec::new();
        for read in reads {
            blocks.push(read.await?);
        }
        let missing = blocks.iter().flatten().filter(|(_, bytes)| bytes.is_none());
        let missing = Vec::from_iter(missing.map(|(location, _)| *location));
        self.reader.drop_caches(missing.iter().map(get_segment_file)).await?;
        let mut results = verify_blocks(context, &missing).await.into_iter();
        for (record, blocks) in records.iter().zip(blocks) {
            for ((location, _), result) in
                blocks.iter().filter(|(_, bytes)| bytes.is_none()).zip(&mut results)
            {
                let verify_again = async || verify_blocks(context, &[*location]).await.remove(0);
                if retry_read(context, result, verify_again).await? == Some(true) {
                    self.unsynced_files.insert(get_segment_file(location));
                } else if record.start < self.reader.durable_marker {
                    self.has_damaged_block = true;
                } else {
                    tracing::debug!("store recovery ended at a record with torn data");
                    return Ok(false);
                }
            }
            apply_record(context, record).await?;
            self.queue_writeback(record, blocks);
        }
        Ok(block_count.max(records.len()) >= GROUP_BLOCKS)
    }

    fn queue_writeback(&mut self, record: &Record, blocks: Vec<(Location, Option<Bytes>)>) {
        let writeback = &mut *self.context.writeback.borrow_mut();
        for (location, bytes) in blocks {
            bytes.into_iter().for_each(|bytes| writeback.add_data(location.slot, bytes, true));
        }
        if record.journaled_data.is_none() {
            self.unsynced_files.insert(get_log_file(record.start.number));
        }
        // The queued records must be consecutive.
        if record.journaled_data.is_some() || !writeback.is_empty() {
            writeback.add_record(
                record.start,
                record.bytes.clone(),
                self.context.log.borrow().appended,
            );
        }
    }

    /// Returns each location of `record`, with its block if the journal has it intact. The read starts at once.
    fn read_journaled_blocks(
        &self,
        record: &Record,
    ) -> impl Future<Output = Result<Vec<(Location, Option<Bytes>)>>> {
        let mut blocks = Vec::from_iter(record.iter_data().map(|location| (location, None)));
        let extent = record.journaled_data.filter(|extent| extent.block_count > 0);
        let read = extent.map(|extent| (extent, self.read_journal(extent)));
        async move {
            let Some((extent, read)) = read else { return Ok(blocks) };
            let mut whole = read.await;
            for (first_block, (location, block)) in (extent.first_block..).zip(&mut blocks) {
                let read_block = async || {
                    self.read_journal(JournalExtent { first_block, block_count: 1, ..extent }).await
                };
                let result = match &mut whole {
                    Ok(bytes) => Ok(bytes.split_to(BLOCK_SIZE.min(bytes.len()))),
                    Err(_) => read_block().await,
                };
                *block = retry_read(self.context, result, read_block).await?.filter(|bytes| {
                    bytes.len() == BLOCK_SIZE && Checksum::compute(bytes) == location.checksum
                });
            }
            self.context.scheduler.charge_work(blocks.len() * BLOCK_COST_NS).await;
            Ok(blocks)
        }
    }

    fn read_journal(&self, extent: JournalExtent) -> impl Future<Output = ReadResult<Bytes>> {
        self.context.directory().start_data_request(
            self.superblock.build_journal_request(JournalOperation::Read(extent)),
        )
    }
}

/// Repeats a read that failed. A sector that was being written when the power failed can stay
/// unreadable, and then gives `None`.
async fn retry_read<T>(
    context: &Context,
    mut result: ReadResult<T>,
    read_again: impl AsyncFn() -> ReadResult<T>,
) -> Result<Option<T>> {
    for _ in 0..READ_RETRY_COUNT {
        let Err(error) = &result else { break };
        prepare_read_retry(context, error, 1).await?;
        result = read_again().await;
    }
    Ok(result.ok())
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
