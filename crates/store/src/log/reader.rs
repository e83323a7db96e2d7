//! Follows the chain of log records through the log files and the disk's journal.

use std::collections::BTreeSet;

use bytes::{Buf, Bytes};
use pipevol_protocol::Checksum;

use super::record::{LogOperation, LogPosition, get_log_file};
use crate::Result;
use crate::directory::{AbsentFile, Directory};
use crate::disk::{DiskOperation, FileId};
use crate::envelope::{HEADER_BYTES, OpenedEnvelope, Structure};
use crate::index::entry::Location;
use crate::journal::request::{JournalEntry, JournalExtent, JournalTail};
use crate::stored::version2;
use crate::superblock::Superblock;

const CHUNK_BYTES: usize = 256 << 10;
/// No request makes a longer record.
const MAX_RECORD_BYTES: usize = 8 << 20;

pub struct Record {
    pub start: LogPosition,
    pub end: LogPosition,
    pub checksum: Checksum,
    pub operations: Vec<LogOperation>,
    pub bytes: Bytes,
    /// Where the journal has the record's data, if it has the record.
    pub journaled_data: Option<JournalExtent>,
}

impl Record {
    pub fn iter_data(&self) -> impl Iterator<Item = Location> {
        self.operations.iter().flat_map(LogOperation::iter_data)
    }
}

pub struct LogReader<'a> {
    directory: Directory<'a>,
    pub position: LogPosition,
    checksum: Checksum,
    pub durable_marker: LogPosition,
    journal_entries: Vec<JournalEntry>,
    /// The bytes of the log from `position`.
    buffer: Bytes,
    /// `buffer` extends to the end of the file.
    is_file_exhausted: bool,
    uncached_files: BTreeSet<FileId>,
}

impl<'a> LogReader<'a> {
    pub fn new(directory: Directory<'a>, superblock: &Superblock, tail: JournalTail) -> Self {
        Self {
            directory,
            position: LogPosition::at_start(superblock.log_number),
            checksum: superblock.log_checksum,
            durable_marker: superblock.durable_marker.max(tail.durable_marker),
            journal_entries: tail.entries,
            is_file_exhausted: false,
            buffer: Bytes::new(),
            uncached_files: BTreeSet::new(),
        }
    }

    /// After a failed sync the page cache holds data that the disk never will.
    pub async fn drop_caches(&mut self, files: impl Iterator<Item = FileId>) -> Result<()> {
        let files = files.filter(|file| self.uncached_files.insert(*file));
        let operations = files.map(|file| DiskOperation::DropCache { file });
        self.directory.execute_all("drop cache", operations, AbsentFile::Ignore).await
    }

    async fn fill_buffer(&mut self, min_bytes: usize) -> Result<()> {
        if self.buffer.len() < min_bytes && !self.is_file_exhausted {
            let (file, length) = (get_log_file(self.position.number), min_bytes.max(CHUNK_BYTES));
            self.drop_caches([file].into_iter()).await?;
            let read = self.directory.read_file(file, self.position.offset, length);
            self.buffer = read.await?;
            self.is_file_exhausted = self.buffer.len() < length;
        }
        Ok(())
    }

    /// Returns `None` at the end of the chain, which must not be below the durable marker.
    pub async fn read_record(&mut self) -> Result<Option<Record>> {
        let record = self.select_record().await?;
        if record.is_none() && self.position < self.durable_marker {
            let LogPosition { number, offset } = self.position;
            let name = get_log_file(number).to_file_name();
            let problem = format!("at offset {offset} of {name} was flushed and is unreadable");
            return Err(Structure::LogRecord.build_damage_error(&problem));
        }
        Ok(record)
    }

    async fn select_record(&mut self) -> Result<Option<Record>> {
        self.fill_buffer(HEADER_BYTES).await?;
        let length = Structure::LogRecord.parse_length(&self.buffer);
        self.fill_buffer(length.filter(|length| *length <= MAX_RECORD_BYTES).unwrap_or(0)).await?;
        let mut selected = self.decode_record(&self.buffer)?;
        let first_index =
            self.journal_entries.partition_point(|entry| entry.position < self.position);
        for entry in self.journal_entries[first_index..]
            .iter()
            .take_while(|entry| entry.position == self.position)
        {
            let Some(record) = self.decode_record(&entry.record)? else { continue };
            // The chain forks only where a recovery has cut off a torn tail.
            let is_open =
                |record: &Record| matches!(record.operations.first(), Some(LogOperation::Open));
            if selected.as_ref().is_none_or(|other| {
                other.checksum == record.checksum || (is_open(&record) && !is_open(other))
            }) {
                selected = Some(Record { journaled_data: Some(entry.data), ..record });
            }
        }
        let Some(record) = selected else { return Ok(None) };
        (self.position, self.checksum) = (record.end, record.checksum);
        self.buffer.advance(record.bytes.len().min(self.buffer.len()));
        if record.end.number > record.start.number {
            (self.buffer, self.is_file_exhausted) = (Bytes::new(), false);
        }
        self.directory.scheduler.charge_work(200 + 2 * record.bytes.len()).await;
        Ok(Some(record))
    }

    /// Returns `None` unless `bytes` start with an intact record that continues the chain.
    fn decode_record(&self, bytes: &Bytes) -> Result<Option<Record>> {
        let structure = Structure::LogRecord;
        let Some(length) = structure.parse_length(bytes) else { return Ok(None) };
        let Ok(OpenedEnvelope { mut payload, checksum, version }) = structure.open_envelope(bytes)
        else {
            return Ok(None);
        };
        if u64::from_le_bytes(structure.take_value(&mut payload)?) != self.checksum.0 {
            return Ok(None);
        }
        let mut operations = Vec::new();
        while !payload.is_empty() {
            operations.push(match version {
                version2::VERSION => version2::take_operation(&mut payload)?,
                _ => structure.take_value(&mut payload)?,
            });
        }
        let start = self.position;
        let end = match operations.last() {
            Some(LogOperation::SwitchLog) => LogPosition::at_start(start.number + 1),
            _ => LogPosition { offset: start.offset + length as u64, ..start },
        };
        Ok(Some(Record {
            start,
            end,
            checksum,
            operations,
            bytes: bytes.slice(..length),
            journaled_data: None,
        }))
    }
}
