//! Follows the chain of log records.

use std::collections::BTreeSet;

use bytes::{Buf, Bytes};
use pipevol_protocol::Checksum;

use super::record::{LogOperation, LogPosition, get_log_file};
use crate::Result;
use crate::directory::{AbsentFile, Directory};
use crate::disk::{DiskOperation, FileId, FileKind};
use crate::envelope::{HEADER_BYTES, OpenedEnvelope, Structure};
use crate::index::entry::Location;
use crate::slot::build_file_id;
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
}

impl Record {
    pub fn iter_data(&self) -> impl Iterator<Item = Location> {
        self.operations.iter().flat_map(LogOperation::iter_data)
    }

    pub fn iter_segment_files(&self) -> impl Iterator<Item = FileId> {
        self.iter_data().map(|data| build_file_id(FileKind::Segment, data.slot.file_number()))
    }
}

pub struct LogReader<'a> {
    directory: Directory<'a>,
    pub position: LogPosition,
    checksum: Checksum,
    durable_marker: LogPosition,
    /// The bytes of the log from `position`.
    buffer: Bytes,
    uncached_files: BTreeSet<FileId>,
}

impl<'a> LogReader<'a> {
    pub fn new(directory: Directory<'a>, superblock: &Superblock) -> Self {
        Self {
            directory,
            position: LogPosition::at_start(superblock.log_number),
            checksum: superblock.log_checksum,
            durable_marker: superblock.durable_marker,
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
        if self.buffer.len() < min_bytes {
            let (file, length) = (get_log_file(self.position.number), min_bytes.max(CHUNK_BYTES));
            self.drop_caches([file].into_iter()).await?;
            let read = self.directory.read_file(file, self.position.offset, length);
            self.buffer = read.await?;
        }
        Ok(())
    }

    /// Returns `None` at the end of the chain, which must not be below the durable marker.
    pub async fn read_record(&mut self) -> Result<Option<Record>> {
        let record = self.decode_record().await?;
        if record.is_none() && self.position < self.durable_marker {
            let LogPosition { number, offset } = self.position;
            let name = get_log_file(number).to_file_name();
            let problem = format!("at offset {offset} of {name} was flushed and is unreadable");
            return Err(Structure::LogRecord.build_damage_error(&problem));
        }
        Ok(record)
    }

    async fn decode_record(&mut self) -> Result<Option<Record>> {
        let structure = Structure::LogRecord;
        self.fill_buffer(HEADER_BYTES).await?;
        let length = structure.parse_length(&self.buffer);
        let Some(length) = length.filter(|length| *length <= MAX_RECORD_BYTES) else {
            return Ok(None);
        };
        self.fill_buffer(length).await?;
        let Ok(OpenedEnvelope { mut payload, checksum, version }) =
            structure.open_envelope(&self.buffer)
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
        self.checksum = checksum;
        if matches!(operations.last(), Some(LogOperation::SwitchLog)) {
            (self.position, self.buffer) = (LogPosition::at_start(start.number + 1), Bytes::new());
        } else {
            self.position.offset += length as u64;
            self.buffer.advance(length);
        }
        self.directory.scheduler.charge_work(200 + 2 * length).await;
        Ok(Some(Record { start, end: self.position, checksum, operations }))
    }
}
