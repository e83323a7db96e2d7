//! Collects the operations and the data of one batch.

use bytes::Bytes;
use pipevol_protocol::Checksum;

use super::MAX_BATCH_BLOCKS;
use super::record::LogOperation;
use crate::envelope::{HEADER_BYTES, Structure, append_value};
use crate::run_list::RunQueue;
use crate::slot::{SLOT_BYTES, Slot};
use crate::staging::StagedCopy;

/// Bounds the time that recovery spends on one record.
const RECORD_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct OpenBatch {
    record: Vec<u8>,
    pub data: RunQueue,
    /// The batch began with its first block, and ends with its last.
    pub staged_copy: Option<StagedCopy>,
    pub block_count: u64,
    /// A slot may have no host space.
    pub needs_allocation: bool,
    /// It has more than writes and trims. A reply or an inspection may need that in the files.
    pub is_urgent: bool,
    pub switches_log: bool,
}

impl OpenBatch {
    pub fn is_empty(&self) -> bool {
        self.record.is_empty()
    }

    pub fn get_record_bytes(&self) -> usize {
        self.record.len()
    }

    pub fn is_full(&self) -> bool {
        self.switches_log
            || self.record.len() >= RECORD_BYTES
            || self.block_count >= MAX_BATCH_BLOCKS
            || (self.staged_copy.as_ref())
                .is_some_and(|copy| self.block_count * SLOT_BYTES >= copy.data.len() as u64)
    }

    pub fn add_data(&mut self, first: Slot, bytes: Bytes, is_allocated: bool) {
        self.block_count += bytes.len() as u64 / SLOT_BYTES;
        self.needs_allocation |= !is_allocated;
        self.data.add_blocks(first, bytes);
    }

    /// `previous` is the checksum of the preceding record.
    pub fn append_operation(&mut self, operation: &LogOperation, previous: Checksum) {
        if self.record.is_empty() {
            self.record.resize(HEADER_BYTES, 0);
            self.record.extend(previous.0.to_le_bytes());
        }
        append_value(&mut self.record, operation);
        self.is_urgent |= !matches!(operation, LogOperation::Write { .. } | LogOperation::Trim(_));
        self.switches_log = matches!(operation, LogOperation::SwitchLog);
    }

    /// [`Self::clear`] must follow before the next operation.
    pub fn seal_record(&mut self) -> (Bytes, Checksum) {
        let checksum = Structure::LogRecord.seal_envelope(&mut self.record);
        (Bytes::copy_from_slice(&self.record), checksum)
    }

    pub fn clear(&mut self) {
        self.record.clear();
        self.data.runs.clear();
        self.data.buffers.clear();
        (self.block_count, self.needs_allocation, self.is_urgent) = Default::default();
    }
}
