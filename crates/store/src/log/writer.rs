//! Groups operations into batches, and tracks which batches are held and which are durable.
//!
//! A batch's data writes and its log record go to the disk together. It is held when they and all
//! earlier batches have completed.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use pipevol_protocol::{Checksum, Position, Sequence, VolumeId, define_counter};
use smallvec::{SmallVec, smallvec};

use super::record::{LogOperation, LogPosition, get_log_file};
use crate::disk::{DiskOperation, DiskRequestId, FileId, FileKind};
use crate::envelope::{HEADER_BYTES, Structure, append_value};
use crate::scheduler::Scheduler;
use crate::slot::{SLOT_BYTES, Slot, WriteBatch};

/// Bounds the time that recovery spends on one record.
const RECORD_BYTES: usize = 16 << 10;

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

struct Batch {
    end: BatchEnd,
    /// The batch's requests have consecutive ids up to this one.
    last_request: DiskRequestId,
    request_count: u64,
    completed_count: u64,
    files: SmallVec<[FileId; 3]>,
}

#[derive(Default)]
pub struct LogWriter {
    /// The open batch's record, or nothing if no batch is open.
    record: Vec<u8>,
    data: WriteBatch,
    /// The checksum of the last sealed record.
    pub checksum: Checksum,
    /// Includes the open batch, except in its log position.
    pub appended: BatchEnd,
    pub operation_count: u64,
    in_flight: VecDeque<Batch>,
    pub held: BatchEnd,
    pub durable: BatchEnd,
    /// The last batch that changed the catalog or the lost ranges, or replaced the position.
    barrier: BatchNumber,
    /// The last batch that changed what a query returns.
    pub last_change: BatchNumber,
    last_repair: BatchNumber,
    /// The batches that a sync must cover. A later target must not delay an earlier one.
    sync_targets: BTreeSet<BatchNumber>,
    /// The files with completed writes that no sync has covered.
    pub dirty_files: BTreeSet<FileId>,
}

impl LogWriter {
    /// Continues a recovered log.
    pub fn resume_at(&mut self, position: Position, log: LogPosition, checksum: Checksum) {
        let end = BatchEnd { position, log, ..BatchEnd::default() };
        (self.appended, self.held, self.durable, self.checksum) = (end, end, end, checksum);
    }

    /// Adds data to the batch of the next operation.
    pub fn add_data(&mut self, first: Slot, bytes: Bytes) {
        self.appended.block_count += bytes.len() as u64 / SLOT_BYTES;
        self.data.add_write(first, bytes);
    }

    /// `position` is the store's position after `operation`. Returns whether the batch is full.
    pub fn append_operation(&mut self, operation: &LogOperation, position: Position) -> bool {
        if self.record.is_empty() {
            self.record.resize(HEADER_BYTES, 0);
            self.record.extend(self.checksum.0.to_le_bytes());
            self.appended.batch = self.appended.batch.successor();
        }
        append_value(&mut self.record, operation);
        self.appended.position = position;
        self.operation_count += 1;
        let batch = self.appended.batch;
        match operation {
            LogOperation::Write { .. } | LogOperation::Trim(_) => self.last_change = batch,
            LogOperation::Repair { .. } => (self.last_change, self.last_repair) = (batch, batch),
            LogOperation::Reset(_)
            | LogOperation::ChangeCatalog(_)
            | LogOperation::ReplaceLostRanges { .. } => {
                (self.last_change, self.barrier) = (batch, batch)
            }
            _ => {}
        }
        self.record.len() >= RECORD_BYTES
    }

    pub fn has_open_batch(&self) -> bool {
        !self.record.is_empty()
    }

    /// Submits the open batch. Returns the position at the end of its record.
    pub fn seal_batch(
        &mut self,
        scheduler: &Scheduler,
        volume: VolumeId,
        switches_log: bool,
    ) -> LogPosition {
        let LogPosition { number, offset } = self.appended.log;
        let mut files: SmallVec<_> = smallvec![get_log_file(number)];
        let mut request_count = 1;
        for (file, write) in self.data.drain_writes(FileKind::Segment) {
            scheduler.submit_request(volume, write);
            request_count += 1;
            if files.last() != Some(&file) {
                files.push(file);
            }
        }
        self.checksum = Structure::LogRecord.seal_envelope(&mut self.record);
        let record_end = LogPosition { number, offset: offset + self.record.len() as u64 };
        let buffers = smallvec![Bytes::copy_from_slice(&self.record)];
        self.record.clear();
        let write = DiskOperation::Write { file: files[0], offset, buffers };
        let last_request = scheduler.submit_request(volume, write);
        self.appended.log =
            if switches_log { LogPosition::at_start(number + 1) } else { record_end };
        let end = self.appended;
        self.in_flight.push_back(Batch {
            end,
            last_request,
            request_count,
            completed_count: 0,
            files,
        });
        record_end
    }

    /// The index of the batch in flight that request `id` belongs to.
    pub fn find_batch(&self, id: DiskRequestId) -> Option<usize> {
        let index = self.in_flight.partition_point(|batch| batch.last_request < id);
        let batch = self.in_flight.get(index)?;
        (batch.last_request.0 - id.0 < batch.request_count).then_some(index)
    }

    /// Records the success of request `id`. Returns whether another batch is now held.
    pub fn complete_request(&mut self, id: DiskRequestId) -> bool {
        if let Some(index) = self.find_batch(id) {
            self.in_flight[index].completed_count += 1;
        }
        let previous = self.held.batch;
        while let Some(batch) =
            self.in_flight.pop_front_if(|batch| batch.completed_count == batch.request_count)
        {
            self.held = batch.end;
            self.dirty_files.extend(batch.files);
        }
        self.held.batch > previous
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

    /// Asks for a sync of everything so far. Returns the batch that it covers.
    pub fn request_full_sync(&mut self) -> BatchNumber {
        self.add_sync_target(self.appended.batch);
        self.appended.batch
    }

    /// Asks for a sync that does not wait for the batches after the one that has `through`.
    pub fn request_sync(&mut self, through: Sequence) {
        let ends = [&self.durable, &self.held].into_iter();
        let covering = (ends.chain(self.in_flight.iter().map(|batch| &batch.end)))
            .find(|end| end.batch >= self.barrier && end.position.sequence >= through);
        self.add_sync_target(covering.unwrap_or(&self.appended).batch);
    }

    pub fn can_start_sync(&self) -> bool {
        self.sync_targets.first().is_some_and(|target| *target <= self.held.batch)
    }

    pub fn finish_sync(&mut self, covered: BatchEnd) {
        self.durable = covered;
        self.sync_targets.retain(|target| *target > covered.batch);
    }

    fn add_sync_target(&mut self, batch: BatchNumber) {
        if batch > self.durable.batch {
            self.sync_targets.insert(batch);
        }
    }
}
