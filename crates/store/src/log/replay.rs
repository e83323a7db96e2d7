//! Replays the log after the manifest: a gap-free prefix of the batches.
//!
//! A batch's writes complete and persist in any order, so a record whose data fails its checksums is a torn
//! tail. It is damage instead if a durable marker covers it, or if the chain reaches the witness after it.
//! A damaged entry of the staging ring ends the chain as a missing one does, so that the controller sends its
//! writes again or reports their loss, and the flushed versions remain.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pipevol_protocol::{BLOCK_SIZE, Checksum, Fence, Position, ShardState, StoreError};

use super::reader::{LogReader, Record};
use super::record::{LogOperation, LogPosition};
use crate::Result;
use crate::consistency::{check_operation, check_state};
use crate::context::Context;
use crate::damage::retry_read;
use crate::data::{BLOCK_COST_NS, verify_blocks};
use crate::directory::{ReadResult, ReadSource};
use crate::disk::{FileId, FileKind};
use crate::envelope::Structure;
use crate::index::entry::Location;
use crate::journal::format::get_journal_file;
use crate::journal::request::{JournalExtent, JournalOperation};
use crate::run_list::RunQueue;
use crate::slot::build_file_id;
use crate::space::slots::MemtableKind;
use crate::staging::StagingRing;
use crate::superblock::Superblock;

/// The blocks to verify concurrently.
const GROUP_BLOCKS: usize = 256;

#[derive(Default)]
pub struct ReplayOutcome {
    /// An acknowledged block has no intact copy.
    pub has_damaged_block: bool,
    /// A synced record is intact in only one log file.
    pub has_single_copy: bool,
    /// Flushed records are missing, or may be.
    pub is_rolled_back: bool,
}

pub struct Replay<'a> {
    context: &'a Context,
    superblock: Superblock,
    reader: LogReader<'a>,
    /// The journal that the store committed to is gone.
    has_lost_journal: bool,
    /// The segments with replayed blocks that only they have.
    unsynced_files: BTreeSet<FileId>,
    /// See [`crate::StoreOptions::accepts_loss`].
    accepts_loss: bool,
    /// A segment of the journal whose unreadable blocks may be headers.
    unread_segment: Option<FileId>,
    /// The slots whose copy in the journal is unreadable, with its segment.
    unread_slots: RefCell<BTreeMap<u32, FileId>>,
    outcome: ReplayOutcome,
}

fn get_segment_file(location: &Location) -> FileId {
    build_file_id(FileKind::Segment, location.slot.file_number())
}

impl<'a> Replay<'a> {
    /// Applies the records that are durable in the store's own files.
    pub async fn apply_synced_records(
        context: &'a Context,
        superblock: Superblock,
        ring: Option<&StagingRing>,
        accepts_loss: bool,
    ) -> Result<Self> {
        let tail = superblock.load_journal_tail(context.directory()).await?;
        let has_lost_journal = superblock.journal.is_some() && superblock.journal != tail.id;
        let unread_segment = tail.unread_segment;
        let mut reader = LogReader::new(context.directory(), &superblock, tail);
        reader.repairing_store = Some(context);
        if let Some(ring) = ring {
            reader.staged_entries = ring.load_entries((context.key, superblock.incarnation));
            // An image from before a checkpoint's commit can have the whole chain, and still uses the freed slots.
            reader
                .staged_entries
                .retain(|entry| entry.checkpoint_log_number <= superblock.log_number);
        }
        let position = context.contents.borrow().metadata.state.position;
        context.log.borrow_mut().resume_at(position, reader.position, superblock.log_checksum);
        let mut outcome = ReplayOutcome::default();
        while reader.position < superblock.durable_marker
            && let Some(record) = reader.read_record().await?
        {
            outcome.has_single_copy |= !record.has_both_copies;
            apply_record(context, &record).await?;
        }
        let unsynced_files = BTreeSet::new();
        Ok(Self {
            context,
            superblock,
            reader,
            has_lost_journal,
            unsynced_files,
            accepts_loss,
            unread_segment,
            unread_slots: RefCell::default(),
            outcome,
        })
    }

    /// Applies the other records, and queues them for the writeback, with the blocks that came from the
    /// journal or the staging ring. See [`crate::StoreOptions::witness`].
    pub async fn apply_tail(mut self, witness: Option<Position>) -> Result<ReplayOutcome> {
        let (start, mut records) = (self.reader.position, Vec::new());
        while let Some(record) = self.reader.read_record().await? {
            records.push(record);
        }
        let witnessed_end =
            witness.and_then(|witness| self.find_position(start, &records, witness));
        let mut cost = 0;
        let is_same_group = |record: &Record, _: &Record| {
            cost += record.iter_data().count().max(1);
            cost < GROUP_BLOCKS || std::mem::take(&mut cost) == 0
        };
        for group in records.chunk_by(is_same_group) {
            if !self.apply_group(group, witnessed_end).await? {
                break;
            }
        }
        let end = self.context.log.borrow().appended.log;
        if end < self.reader.durable_marker {
            self.check_unread_segment(self.unread_segment)?;
        }
        self.outcome.is_rolled_back = end < self.reader.durable_marker
            || self.reader.has_outdated_superblock
            || (self.has_lost_journal && witnessed_end.is_none_or(|witnessed| end < witnessed));
        self.context.directory().sync_files(&Vec::from_iter(self.unsynced_files)).await?;
        Ok(self.outcome)
    }

    /// Call before giving up flushed data, which `segment` may return later. The error persists nothing.
    fn check_unread_segment(&self, segment: Option<FileId>) -> Result<()> {
        segment.filter(|_| !self.accepts_loss).map_or(Ok(()), |file| {
            Err(StoreError::Damaged(format!(
                "flushed writes are in unreadable sectors of journal/{}; restart the node once they are readable",
                file.to_file_name()
            )))
        })
    }

    /// Where `records`, which follow `start`, last arrive at the fence epoch and the sequence of `target`.
    fn find_position(
        &self,
        start: LogPosition,
        records: &[Record],
        target: Position,
    ) -> Option<LogPosition> {
        let metadata = &self.context.contents.borrow().metadata;
        let mut position = Position { epoch: metadata.fence.epoch, ..metadata.state.position };
        let mut found = (position == target).then_some(start);
        for record in records {
            let previous = position;
            for operation in &record.operations {
                match operation {
                    LogOperation::Write { .. }
                    | LogOperation::Trim(_)
                    | LogOperation::ChangeCatalog(_) => {
                        position.sequence = position.sequence.successor();
                    }
                    LogOperation::Reset(state) if check_operation(operation).is_ok() => {
                        position.sequence = ShardState::from((**state).clone()).position.sequence;
                    }
                    LogOperation::SetFence(fence) => position.epoch = Fence::from(**fence).epoch,
                    _ => {}
                }
            }
            if position == target && previous != target {
                found = Some(record.end);
            }
        }
        found
    }

    /// Verifies and applies `records`. Returns false at a torn tail.
    async fn apply_group(
        &mut self,
        records: &[Record],
        witnessed_end: Option<LogPosition>,
    ) -> Result<bool> {
        let context = self.context;
        let reads = Vec::from_iter(records.iter().map(|record| self.read_copied_blocks(record)));
        let mut blocks = Vec::new();
        for read in reads {
            blocks.push(read.await?);
        }
        let missing = blocks.iter().flatten().filter(|(_, bytes)| bytes.is_none());
        let missing = Vec::from_iter(missing.map(|(location, _)| *location));
        self.reader.drop_caches(missing.iter().map(get_segment_file)).await?;
        let mut results = verify_blocks(context, &missing, ReadSource::PageCache).await.into_iter();
        for (record, blocks) in records.iter().zip(blocks) {
            let is_witnessed = context.tuning.detects_cache_loss
                && record.staged_data.is_none()
                && Some(record.start) < witnessed_end;
            for ((location, _), result) in
                blocks.iter().filter(|(_, bytes)| bytes.is_none()).zip(&mut results)
            {
                let verify_again = async || {
                    verify_blocks(context, &[*location], ReadSource::PageCache).await.remove(0)
                };
                if retry_read(context, result, verify_again).await? == Some(true) {
                    self.unsynced_files.insert(get_segment_file(location));
                } else if is_witnessed || record.start < self.reader.durable_marker {
                    self.reader.check_journal_complete()?;
                    // Without an entry, the data may be in a frame whose headers are unreadable.
                    let unread_header =
                        self.unread_segment.filter(|_| record.journaled_data.is_none());
                    let unread_data = self.unread_slots.borrow().get(&location.slot.0).copied();
                    self.check_unread_segment(unread_data.or(unread_header))?;
                    self.outcome.has_damaged_block = true;
                } else {
                    tracing::debug!("store recovery ended at a record with torn data");
                    return Ok(false);
                }
            }
            apply_record(context, record).await?;
            self.queue_writeback(record, blocks);
        }
        Ok(true)
    }

    fn queue_writeback(&self, record: &Record, blocks: Vec<(Location, Option<Bytes>)>) {
        let log = &mut *self.context.log.borrow_mut();
        let mut data = RunQueue::default();
        for (location, bytes) in blocks {
            bytes.into_iter().for_each(|bytes| data.add_blocks(location.slot, bytes));
        }
        log.writeback.add_data(&mut data, None);
        log.writeback.add_record(record.start, &record.bytes, log.appended);
    }

    /// Returns each location of `record`, with its block if the staging ring or the journal has it intact.
    /// The read starts at once.
    fn read_copied_blocks(
        &self,
        record: &Record,
    ) -> impl Future<Output = Result<Vec<(Location, Option<Bytes>)>>> {
        let mut staged = record.staged_data.clone().unwrap_or_default();
        let mut blocks = Vec::from_iter(record.iter_data().map(|location| {
            (location, verify_block(&location, staged.split_to(BLOCK_SIZE.min(staged.len()))))
        }));
        let extent = record.journaled_data;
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
                if block.is_none() {
                    let bytes = retry_read(self.context, result, read_block).await?;
                    if bytes.is_none() {
                        let segment = get_journal_file(extent.segment);
                        self.unread_slots.borrow_mut().insert(location.slot.0, segment);
                    }
                    *block = bytes.and_then(|bytes| verify_block(location, bytes));
                }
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

fn verify_block(location: &Location, bytes: Bytes) -> Option<Bytes> {
    (bytes.len() == BLOCK_SIZE && Checksum::compute(&bytes) == location.checksum).then_some(bytes)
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
