//! The metadata log: one record for each batch of requests, written beside the batch's data.
//!
//! [`Log`] owns the life cycle of a batch:
//!
//! 1. *Open*: operations join it.
//! 2. *Sealed*: it is copied to the staging ring, and queued for the [`writeback`] to the store's files.
//! 3. *Held*: it and all earlier batches are staged or written, so they survive a process crash.
//! 4. *Durable*: a [`commit`] has covered it, so it survives power loss.
//! 5. *File-synced*: a [`sync`] has made it durable without the journal.

pub mod commit;
mod open_batch;
pub mod reader;
pub mod record;
pub mod replay;
pub mod reserve;
mod staged_blocks;
pub mod sync;
pub mod writeback;

use std::collections::{BTreeSet, VecDeque};
use std::time::Instant;

use bytes::Bytes;
use pipevol_protocol::{Checksum, Position, Sequence, define_counter};
use smallvec::SmallVec;

use self::commit::CommitState;
use self::open_batch::OpenBatch;
use self::record::{LogOperation, LogPosition, get_log_files};
use self::writeback::{Writeback, WritebackScope};
use crate::StoreTuning;
use crate::context::Context;
use crate::disk::{DiskRequestId, FileId, FileKind};
use crate::journal::format::{EntryHeader, StoreId};
use crate::slot::{SLOT_BYTES, Slot, build_file_id};
use crate::staging::backlog_limit::{BacklogLimit, BlockCounts};
use crate::staging::{StagedCopy, StagingRing};

/// A batch is sealed once it has this many blocks.
pub const MAX_BATCH_BLOCKS: u64 = 128;

define_counter! {
    /// Counts from 1 in each open store.
    BatchNumber(u64);
}

/// The state of the store at the end of a batch.
#[derive(Clone, Copy, Default)]
pub struct BatchEnd {
    pub batch: BatchNumber,
    pub position: Position,
    pub log: LogPosition,
    /// The data blocks written since the store opened.
    pub block_count: u64,
}

/// What a commit needs of a sealed batch.
struct Batch {
    start: LogPosition,
    end: BatchEnd,
    record: Bytes,
    segments: SmallVec<[FileId; 1]>,
    is_staged: bool,
    /// The blocks of a staged batch, while a commit may copy them to the journal.
    data: Option<Bytes>,
}

#[derive(Default)]
pub struct Log {
    open: OpenBatch,
    /// It waits for space in the log, and every later mutation waits for it.
    pub pending_record_copy: Option<Bytes>,
    /// Absent during recovery, and on a disk without a ring.
    pub staging: Option<(StagingRing, StoreId)>,
    /// Those of the writes that are not in a batch yet, in order.
    pub staged_copies: VecDeque<StagedCopy>,
    /// The size of the staging ring at the last batch.
    pub ring_block_count: u64,
    pub writeback: Writeback,
    backlog_limit: BacklogLimit,
    /// The checksum of the last sealed record.
    pub checksum: Checksum,
    /// Includes the open batch, except in its log position.
    pub appended: BatchEnd,
    pub operation_count: u64,
    /// The sealed batches after `durable`.
    batches: VecDeque<Batch>,
    pub held: BatchEnd,
    pub durable: BatchEnd,
    pub file_synced: BatchEnd,
    /// The last batch that was sent to the journal, until it is released.
    last_journaled: Option<BatchNumber>,
    /// The last batch that changed the catalog or the lost ranges, or replaced the position.
    barrier: BatchNumber,
    /// The last batch that changed what a query returns.
    pub last_change: BatchNumber,
    last_repair: BatchNumber,
    commits: CommitState,
    /// The batches that a sync of the store's own files must cover. A later target must not delay an earlier one.
    file_sync_targets: BTreeSet<BatchNumber>,
    /// When the written part of a backlog is next synced. Without that progress the device would count as dead.
    backlog_sync_at: Option<Instant>,
    /// The files whose preallocated space a power loss could take back.
    pub unsynced_allocations: BTreeSet<FileId>,
}

impl Log {
    /// Continues a recovered log.
    pub fn resume_at(&mut self, position: Position, log: LogPosition, checksum: Checksum) {
        let end = BatchEnd { position, log, ..BatchEnd::default() };
        (self.appended, self.held, self.durable, self.checksum) = (end, end, end, checksum);
    }

    /// Call it before the first [`Self::add_data`] of a write. If `bytes` start a copy, they start a batch too.
    pub fn start_write(&mut self, context: &Context, bytes: &Bytes) {
        let copy = self.staged_copies.pop_front_if(|copy| copy.data.as_ptr() == bytes.as_ptr());
        if copy.is_some() {
            self.seal_batch(context);
            self.open.staged_copy = copy;
        }
    }

    /// Adds data to the batch of the next operation. Its slots have host space if `is_allocated`.
    pub fn add_data(&mut self, first: Slot, bytes: Bytes, is_allocated: bool) {
        self.appended.block_count += bytes.len() as u64 / SLOT_BYTES;
        self.open.add_data(first, bytes, is_allocated);
    }

    /// `position` is the store's position after `operation`.
    pub fn append_operation(
        &mut self,
        context: &Context,
        operation: &LogOperation,
        position: Position,
    ) {
        if self.open.is_empty() {
            self.appended.batch = self.appended.batch.successor();
        }
        self.open.append_operation(operation, self.checksum);
        self.appended.position = position;
        self.operation_count += 1;
        let batch = self.appended.batch;
        match operation {
            LogOperation::Write { .. } | LogOperation::Trim(_) => self.last_change = batch,
            LogOperation::Repair { .. } => (self.last_change, self.last_repair) = (batch, batch),
            LogOperation::Reset(_)
            | LogOperation::ChangeCatalog(_)
            | LogOperation::ReplaceLostRanges { .. }
            | LogOperation::UpdateLostRanges { .. }
            | LogOperation::RetainRepairs { .. }
            | LogOperation::RestoreVersions { .. } => {
                (self.last_change, self.barrier) = (batch, batch)
            }
            _ => {}
        }
        if self.open.is_full() {
            self.seal_batch(context);
        }
    }

    /// Ends the open batch, if there is one.
    pub fn seal_batch(&mut self, context: &Context) {
        if self.open.is_empty() {
            return;
        }
        let (start, (record, checksum)) = (self.appended.log, self.open.seal_record());
        self.checksum = checksum;
        let end_offset = start.offset + record.len() as u64;
        self.appended.log = match self.open.switches_log {
            true => LogPosition::at_start(start.number + 1),
            false => LogPosition { offset: end_offset, ..start },
        };
        let has_log_space = context
            .metadata_files
            .borrow_mut()
            .extend_files(get_log_files(start.number), end_offset);
        let data = self.stage_batch(context, start, &record, has_log_space);
        let is_staged = data.is_some();
        if !is_staged {
            // This batch may wait for space, and the acknowledged ones must not wait with it.
            self.writeback.start_group(context, WritebackScope::All);
        }
        let mut segments = SmallVec::new();
        let is_urgent = !is_staged || self.open.is_urgent;
        for run in &self.open.data.runs {
            let segment = build_file_id(FileKind::Segment, run.first.file_number());
            if segments.last() != Some(&segment) {
                segments.push(segment);
            }
        }
        self.writeback.add_data(&mut self.open.data, data.as_ref());
        self.open.clear();
        self.writeback.add_record(start, &record, self.appended);
        self.batches.push_back(Batch {
            start,
            end: self.appended,
            record,
            segments,
            is_staged,
            data,
        });
        if let Some(scope) = is_urgent
            .then_some(WritebackScope::All)
            .or(self.writeback.find_due_scope(&context.tuning))
        {
            self.writeback.start_group(context, scope);
        }
        self.advance_held(context);
    }

    /// An acknowledged write cannot fail with `ENOSPC`, so only a batch whose space is allocated is staged.
    fn stage_batch(
        &mut self,
        context: &Context,
        start: LogPosition,
        record: &Bytes,
        has_log_space: bool,
    ) -> Option<Bytes> {
        let copy = self.open.staged_copy.take();
        let is_allocated = has_log_space && !self.open.needs_allocation;
        let (ring, store) = self.staging.as_ref()?;
        if !is_allocated {
            let unwritten_count = self.appended.block_count - self.writeback.count_written_blocks();
            tracing::debug!(
                has_log_space,
                unwritten_count,
                "a batch without allocated space is not staged"
            );
            return None;
        }
        let block_count = self.open.block_count.try_into().ok()?;
        let header = EntryHeader::new(*store, start, record.clone(), block_count);
        let checkpoint_log_number = context.superblock.borrow().get_synced_log_number();
        let staged =
            ring.stage_batch(header, checkpoint_log_number, self.open.data.buffers.iter(), copy);
        if staged.is_none() {
            tracing::debug!("staging ring has no space for a batch");
        }
        staged
    }

    /// Records the success of a request that no task awaits. Returns whether it ends a group of writes.
    pub fn handle_completion(
        &mut self,
        now: Instant,
        context: &Context,
        id: DiskRequestId,
    ) -> bool {
        let previous = self.writeback.written.batch;
        if !self.writeback.complete_request(now, context, id) {
            return false;
        }
        let written = self.writeback.written;
        // With less than a window left, this sync would only delay the one that covers everything.
        let has_long_backlog = self.appended.block_count
            > written.block_count + context.tuning.writeback_window_blocks;
        if has_long_backlog
            && self.writeback.has_slow_group(now)
            && written.batch > previous
            && self.backlog_sync_at <= Some(now)
        {
            self.backlog_sync_at = Some(now + context.tuning.sync_delay);
            self.file_sync_targets.insert(written.batch);
        }
        if let Some((ring, store)) = self.staging.as_ref().filter(|_| written.batch > previous) {
            ring.release_entries(*store, written.log);
            let is_small = self.is_next_commit_small(context);
            let indexes =
                self.count_batches_through(previous)..self.count_batches_through(written.batch);
            for Batch { data, .. } in self.batches.range_mut(indexes) {
                *data = data.as_deref().filter(|_| is_small).map(Bytes::copy_from_slice);
            }
        }
        context.scheduler.notify_change();
        self.advance_held(context);
        true
    }

    /// A staged batch beyond the store's [`BacklogLimit`] is not reported yet, which slows the controller
    /// to the rate of the writeback.
    fn advance_held(&mut self, context: &Context) {
        if self.held.batch == self.appended.batch {
            return;
        }
        let share = self.staging.as_ref().map(|(ring, _)| ring.get_share()).unwrap_or_default();
        self.ring_block_count = share.total_blocks;
        let short_blocks = share.equal_blocks.min(context.tuning.short_backlog_blocks);
        if self.writeback.queued_block_count > short_blocks {
            // The share can be smaller than a group, which would leave the batch waiting for the timer.
            self.writeback.start_group(context, WritebackScope::Data);
        }
        let counts = BlockCounts {
            written: self.writeback.count_written_blocks(),
            held: self.held.block_count,
            appended: self.appended.block_count,
        };
        let may_grow = share.has_spare_chunks && !self.writeback.is_backlog_overdue;
        let max_block_count =
            self.backlog_limit.compute_max_held_count(counts, short_blocks, may_grow);
        for Batch { end, is_staged, .. } in
            self.batches.range(self.count_batches_through(self.held.batch)..)
        {
            let is_within_share = end.block_count <= max_block_count.max(self.held.block_count);
            if !(*is_staged && is_within_share) && end.batch > self.writeback.written.batch {
                break;
            }
            self.held = *end;
            context.scheduler.notify_change();
        }
    }

    fn count_batches_through(&self, batch: BatchNumber) -> usize {
        batch.0.saturating_sub(self.durable.batch.0) as usize
    }

    /// Changes with a lower stamp are held. `None` means that all changes are.
    pub fn get_unheld_stamp(&self) -> Option<Sequence> {
        let BatchEnd { batch, position, .. } = self.held;
        if self.barrier > batch {
            Some(Sequence(0))
        } else if self.last_repair > batch {
            // A repair is stamped with the sequence of the mutation before it.
            Some(position.sequence)
        } else {
            (self.last_change > batch).then(|| position.sequence.successor())
        }
    }

    pub fn count_pending_file_syncs(&self) -> usize {
        self.file_sync_targets.len()
    }

    /// The limit in blocks bounds the data that recovery verifies, and makes a backlog durable as it is written.
    pub fn needs_file_sync(&self, tuning: &StoreTuning) -> bool {
        let written = self.writeback.written;
        written.block_count >= self.file_synced.block_count + tuning.sync_blocks
            || self.file_sync_targets.first().is_some_and(|target| *target <= written.batch)
    }

    fn mark_durable(&mut self, covered: BatchEnd) {
        if covered.batch > self.durable.batch {
            self.batches.drain(..self.count_batches_through(covered.batch));
            self.durable = covered;
            self.commits.targets.retain(|target| *target > covered.batch);
        }
    }
}
