//! Groups operations into batches, and tracks which batches are held and which are durable.
//!
//! A batch is stored once the journal or the store's own files have its log record and its data. It is held
//! when it and all earlier batches are stored.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use pipevol_protocol::{Checksum, Position, Sequence, define_counter};

use super::record::{LogOperation, LogPosition};
use crate::disk::{DiskError, DiskRequestId};
use crate::envelope::{HEADER_BYTES, Structure, append_value};
use crate::slot::{SLOT_BYTES, Slot};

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

/// How a sealed batch is stored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Route {
    Appending(DiskRequestId),
    /// Or it has no data, and its record is synced in the log.
    Journaled,
    InPlace,
}

struct Batch {
    end: BatchEnd,
    route: Route,
    /// The record of a batch without data, while it need not wait for the writeback of earlier batches.
    standalone_record: Option<(LogPosition, Bytes)>,
}

#[derive(Default)]
pub struct LogWriter {
    /// The open batch's record, or nothing if no batch is open.
    record: Vec<u8>,
    /// The open batch's data.
    pub data: Vec<(Slot, Bytes)>,
    /// The checksum of the last sealed record.
    pub checksum: Checksum,
    /// Includes the open batch, except in its log position.
    pub appended: BatchEnd,
    pub operation_count: u64,
    /// The sealed batches after `durable`.
    batches: VecDeque<Batch>,
    pub held: BatchEnd,
    pub durable: BatchEnd,
    /// Durable in the store's own files.
    pub file_synced: BatchEnd,
    /// The last held batch that is not in the journal.
    last_in_place: BatchNumber,
    /// The last batch that may be in the journal, until it is released. Recovered entries count as zero.
    pub last_unreleased_batch: Option<BatchNumber>,
    /// The last batch that changed the catalog or the lost ranges, or replaced the position.
    barrier: BatchNumber,
    /// The last batch that changed what a query returns.
    pub last_change: BatchNumber,
    last_repair: BatchNumber,
    /// The batches that a sync must cover. A later target must not delay an earlier one.
    sync_targets: BTreeSet<BatchNumber>,
    /// The same for syncs of the store's own files.
    file_sync_targets: BTreeSet<BatchNumber>,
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
        self.data.push((first, bytes));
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

    /// Ends the open batch, and returns its record. [`Self::add_batch`] must follow.
    pub fn seal_record(&mut self, switches_log: bool) -> Bytes {
        self.checksum = Structure::LogRecord.seal_envelope(&mut self.record);
        let record = Bytes::copy_from_slice(&self.record);
        self.record.clear();
        self.appended.log.offset += record.len() as u64;
        if switches_log {
            self.appended.log = LogPosition::at_start(self.appended.log.number + 1);
        }
        record
    }

    pub fn add_batch(&mut self, route: Route, standalone_record: Option<(LogPosition, Bytes)>) {
        self.batches.push_back(Batch { end: self.appended, route, standalone_record });
    }

    /// Returns false if request `id` is not the append of a batch.
    pub fn finish_append(&mut self, id: DiskRequestId, error: Option<&DiskError>) -> bool {
        let mut unheld = self.batches.range_mut(self.count_batches_through(self.held.batch)..);
        let Some(batch) = unheld.find(|batch| batch.route == Route::Appending(id)) else {
            return false;
        };
        batch.route = error.map_or(Route::Journaled, |_| Route::InPlace);
        // After another error, the journal may lack the earlier batches too.
        batch.standalone_record.take_if(|_| error != Some(&DiskError::NoSpace));
        true
    }

    /// The first batch that is not held, if a write of its record stores it.
    pub fn find_standalone_record(&self) -> Option<(BatchNumber, (LogPosition, Bytes))> {
        let batch = self.batches.get(self.count_batches_through(self.held.batch));
        let batch = batch.filter(|batch| batch.route == Route::InPlace)?;
        Some((batch.end.batch, batch.standalone_record.clone()?))
    }

    pub fn finish_standalone_record(&mut self, number: BatchNumber) {
        if number > self.held.batch {
            let index = self.count_batches_through(number) - 1;
            self.batches[index].route = Route::Journaled;
        }
    }

    /// `written` is the last batch in the store's files. Data beyond `max_block_count` is not reported yet,
    /// which slows the writer to the rate of the writeback.
    pub fn advance_held(&mut self, written: BatchNumber, max_block_count: u64) {
        for Batch { end, route, .. } in
            self.batches.range(self.count_batches_through(self.held.batch)..)
        {
            match route {
                Route::Journaled
                    if end.block_count <= max_block_count.max(self.held.block_count) => {}
                Route::InPlace if end.batch <= written => self.last_in_place = end.batch,
                _ => break,
            }
            self.held = *end;
        }
    }

    pub fn is_awaiting_writeback(&self) -> bool {
        let mut unheld = self.batches.range(self.count_batches_through(self.held.batch)..);
        unheld.next().is_some_and(|batch| !matches!(batch.route, Route::Appending(_)))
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

    /// Asks for a sync of everything so far. Returns the batch that it covers.
    pub fn request_full_sync(&mut self) -> BatchNumber {
        self.add_sync_target(self.appended.batch);
        self.appended.batch
    }

    /// Asks for a sync of everything so far in the store's own files.
    pub fn request_file_sync(&mut self) -> BatchNumber {
        self.file_sync_targets
            .extend(Some(self.appended.batch).filter(|batch| *batch > self.file_synced.batch));
        self.appended.batch
    }

    /// Asks for a sync that does not wait for the batches after the one that has `through`.
    pub fn request_sync(&mut self, through: Sequence) {
        let covers = |end: &BatchEnd| end.batch >= self.barrier && end.position.sequence >= through;
        if !covers(&self.durable) {
            let index = self.batches.partition_point(|batch| !covers(&batch.end));
            self.add_sync_target(
                self.batches.get(index).map_or(self.appended, |batch| batch.end).batch,
            );
        }
    }

    /// The last held batch that waits for a sync, if a sync of the journal makes it durable.
    pub fn find_journal_sync_target(&self) -> Option<BatchEnd> {
        let target = *self.sync_targets.range(..=self.held.batch).next_back()?;
        (self.last_in_place <= self.durable.batch)
            .then(|| self.batches[self.count_batches_through(target) - 1].end)
    }

    /// What a sync of the store's files covers, if `written` is the last batch in them.
    pub fn get_file_sync_end(&self, written: BatchEnd) -> BatchEnd {
        std::cmp::min_by_key(written, self.held, |end| end.batch)
    }

    pub fn count_pending_file_syncs(&self) -> usize {
        self.file_sync_targets.len()
    }

    pub fn needs_file_sync(&self, written: BatchNumber) -> bool {
        let has_target =
            |targets: &BTreeSet<_>, end| targets.first().is_some_and(|target| *target <= end);
        has_target(&self.file_sync_targets, written.min(self.held.batch))
            || (self.last_in_place > self.durable.batch
                && has_target(&self.sync_targets, self.held.batch))
    }

    pub fn finish_file_sync(&mut self, covered: BatchEnd) {
        self.file_synced = covered;
        self.file_sync_targets.retain(|target| *target > covered.batch);
        self.finish_sync(covered);
    }

    pub fn finish_sync(&mut self, covered: BatchEnd) {
        if covered.batch > self.durable.batch {
            self.batches.drain(..self.count_batches_through(covered.batch));
            self.durable = covered;
            self.sync_targets.retain(|target| *target > covered.batch);
        }
    }

    fn add_sync_target(&mut self, batch: BatchNumber) {
        if batch > self.durable.batch {
            self.sync_targets.insert(batch);
        }
    }
}
