//! Follows the chain of log records through both copies of the log files, the journal and the staging ring.

use std::collections::BTreeSet;

use bytes::{Buf, Bytes};
use pipevol_protocol::{Checksum, StoreError};

use super::record::{LogOperation, LogPosition, get_log_files};
use crate::Result;
use crate::context::Context;
use crate::damage::retry_read;
use crate::directory::{AbsentFile, Directory, ReadSource, build_io_error};
use crate::disk::{DiskOperation, FileId};
use crate::envelope::{HEADER_BYTES, OpenedEnvelope, Structure};
use crate::index::entry::Location;
use crate::journal::request::{JournalEntry, JournalExtent, JournalTail};
use crate::metadata_check::repair_bad_sectors;
use crate::staging::StagedEntry;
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
    /// Both log files have it intact.
    pub has_both_copies: bool,
    pub journaled_data: Option<JournalExtent>,
    pub staged_data: Option<Bytes>,
}

impl Record {
    pub fn iter_data(&self) -> impl Iterator<Item = Location> {
        self.operations.iter().flat_map(LogOperation::iter_data)
    }

    fn is_open(&self) -> bool {
        matches!(self.operations.first(), Some(LogOperation::Open))
    }
}

/// The bytes of one log file, from the reader's position.
#[derive(Default)]
struct FileBuffer {
    bytes: Bytes,
    /// `bytes` extend to the end of the file, or a read has failed.
    is_exhausted: bool,
    error: Option<StoreError>,
}

pub struct LogReader<'a> {
    directory: Directory<'a>,
    pub position: LogPosition,
    checksum: Checksum,
    pub durable_marker: LogPosition,
    min_log_end: LogPosition,
    /// The log after the superblock's. Only a committed checkpoint lets the store switch to a further one.
    max_log_number: u64,
    /// The chain continues beyond that log, so the superblock is older than the other files.
    pub has_outdated_superblock: bool,
    journal_entries: Vec<JournalEntry>,
    /// Why `journal_entries` may be incomplete.
    journal_error: Option<StoreError>,
    pub staged_entries: Vec<StagedEntry>,
    buffers: [FileBuffer; 2],
    uncached_files: BTreeSet<FileId>,
    /// The store that is recovering, whose bad sectors the reader overwrites.
    pub repairing_store: Option<&'a Context>,
}

/// The entries at `position` in the sorted `entries`.
fn find_entries<T>(
    entries: &[T],
    position: LogPosition,
    get_position: fn(&T) -> LogPosition,
) -> &[T] {
    let entries = &entries[entries.partition_point(|entry| get_position(entry) < position)..];
    &entries[..entries.partition_point(|entry| get_position(entry) == position)]
}

impl<'a> LogReader<'a> {
    pub fn new(directory: Directory<'a>, superblock: &Superblock, tail: JournalTail) -> Self {
        Self {
            directory,
            position: LogPosition::at_start(superblock.log_number),
            checksum: superblock.log_checksum,
            durable_marker: superblock.durable_marker.max(tail.durable_marker),
            min_log_end: superblock.min_log_end,
            max_log_number: superblock.log_number + 1,
            has_outdated_superblock: false,
            journal_entries: tail.entries,
            journal_error: tail.unopened_segment.map(|(file, error)| {
                build_io_error(
                    &format!("open journal/{} at the node's start", file.to_file_name()),
                    &error,
                )
            }),
            staged_entries: Vec::new(),
            buffers: Default::default(),
            uncached_files: BTreeSet::new(),
            repairing_store: None,
        }
    }

    /// After a failed sync the page cache holds data that the disk never will.
    pub async fn drop_caches(&mut self, files: impl IntoIterator<Item = FileId>) -> Result<()> {
        let files = files.into_iter().filter(|file| self.uncached_files.insert(*file));
        let operations = files.map(|file| DiskOperation::DropCache { file });
        self.directory.execute_all("drop cache", operations, AbsentFile::Ignore).await
    }

    /// Returns `None` at the end of the chain.
    pub async fn read_record(&mut self) -> Result<Option<Record>> {
        let number = self.position.number;
        self.drop_caches(get_log_files(number)).await?;
        for index in 0..self.buffers.len() {
            self.fill_buffer(index).await?;
        }
        let Some(record) = self.select_record()? else { return self.check_end().map(|()| None) };
        if record.end.number > self.max_log_number {
            self.has_outdated_superblock = true;
            return self.check_end().map(|()| None);
        }
        (self.position, self.checksum) = (record.end, record.checksum);
        for FileBuffer { bytes, .. } in &mut self.buffers {
            bytes.advance(record.bytes.len().min(bytes.len()));
        }
        if record.end.number > number {
            self.buffers = Default::default();
        }
        self.directory.scheduler.charge_work(200 + 2 * record.bytes.len()).await;
        Ok(Some(record))
    }

    /// Reads until the buffer of copy `index` has the whole next record, if the file has one.
    async fn fill_buffer(&mut self, index: usize) -> Result<()> {
        let (files, offset) = (get_log_files(self.position.number), self.position.offset);
        let buffer = &mut self.buffers[index];
        loop {
            let length = Structure::LogRecord.parse_length(&buffer.bytes);
            let min_bytes =
                length.filter(|length| *length <= MAX_RECORD_BYTES).unwrap_or(HEADER_BYTES);
            if buffer.is_exhausted || buffer.bytes.len() >= min_bytes {
                return Ok(());
            }
            let length = min_bytes.max(CHUNK_BYTES);
            let mut result = self.directory.read_file(files[index], offset, length).await;
            if let (Err(_), Some(context)) = (&result, self.repairing_store) {
                let range = offset..offset + length as u64;
                repair_bad_sectors(context, files[index], files[1 - index], range).await?;
                // If the other copy is damaged, one transient error would end the chain early.
                let read_again = async || {
                    self.directory
                        .start_read(files[index], offset, length, ReadSource::PageCache)
                        .await
                };
                result =
                    retry_read(context, read_again().await, read_again).await?.map_or(result, Ok);
            }
            match result {
                Ok(bytes) => (buffer.is_exhausted, buffer.bytes) = (bytes.len() < length, bytes),
                Err(error) => (buffer.is_exhausted, buffer.error) = (true, Some(error)),
            }
        }
    }

    /// Call before giving up flushed data, which a segment that did not open may still have.
    pub fn check_journal_complete(&self) -> Result<()> {
        self.journal_error.clone().map_or(Ok(()), Err)
    }

    /// A read error may pass, so it must not end the chain if the other file cannot stand in.
    fn check_end(&self) -> Result<()> {
        let mut errors = self.buffers.iter().filter_map(|buffer| buffer.error.clone());
        let tolerated_count = usize::from(self.position >= self.durable_marker);
        if let Some(error) = errors.nth(tolerated_count) {
            return Err(error);
        }
        if self.position < self.durable_marker {
            self.check_journal_complete()?;
        }
        if self.position < self.min_log_end {
            let LogPosition { number, offset } = self.position;
            let name = get_log_files(number)[0].to_file_name();
            let problem = format!("at offset {offset} of {name} and of its copy is unreadable");
            return Err(Structure::LogRecord.build_damage_error(&problem));
        }
        Ok(())
    }

    fn select_record(&self) -> Result<Option<Record>> {
        let in_files = self.buffers.iter().map(|buffer| &buffer.bytes);
        let journaled = find_entries(&self.journal_entries, self.position, |entry| entry.position);
        let staged = find_entries(&self.staged_entries, self.position, |entry| entry.position);
        let mut selected: Option<Record> = None;
        for bytes in (in_files.clone())
            .chain(journaled.iter().map(|entry| &entry.record))
            .chain(staged.iter().map(|entry| &entry.record))
        {
            // The chain forks only where a recovery has cut off a torn tail.
            if selected.as_ref().is_none_or(|other| !bytes.starts_with(&other.bytes))
                && let Some(record) = self.decode_record(bytes)?
                && (selected.is_none() || record.is_open())
            {
                selected = Some(record);
            }
        }
        Ok(selected.map(|record| {
            let has_data =
                |entry: &&JournalEntry| entry.record == record.bytes && entry.data.block_count > 0;
            let staged = staged.iter().find(|entry| entry.record == record.bytes);
            Record {
                has_both_copies: in_files.clone().all(|bytes| bytes.starts_with(&record.bytes)),
                journaled_data: journaled.iter().find(has_data).map(|entry| entry.data),
                staged_data: staged.map(|entry| entry.data.clone()),
                ..record
            }
        }))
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
            has_both_copies: false,
            journaled_data: None,
            staged_data: None,
        }))
    }
}
