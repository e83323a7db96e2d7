//! The encoding of frames and durable markers.

use bytes::Bytes;
use pipevol_protocol::{BLOCK_SIZE, ShardKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::request::{Incarnation, JournalEntry, JournalExtent, NewEntry};
use crate::disk::{DiskOperation, FileId, FileKind};
use crate::envelope::{HEADER_BYTES, Structure, append_value, start_envelope};
use crate::log::record::LogPosition;
use crate::slot::SLOT_BYTES;
use crate::stored::StoredKey;

/// The files below this number hold the durable markers, and are written in turn. The others are segments.
pub const MARKER_FILE_COUNT: u64 = 2;

/// Covers the other fields of an [`EntryHeader`], and the envelope.
const MAX_ENTRY_OVERHEAD_BYTES: usize = 104;

pub type StoreId = (ShardKey, Incarnation);

/// A frame is a list of these, padded to whole blocks, and then the data of each.
#[derive(Serialize, Deserialize)]
pub struct EntryHeader {
    key: StoredKey,
    incarnation: Incarnation,
    position: LogPosition,
    block_count: u16,
    record: Bytes,
}

#[derive(Serialize, Deserialize)]
pub struct DurableMarker {
    pub key: StoredKey,
    pub incarnation: Incarnation,
    pub position: LogPosition,
}

impl EntryHeader {
    pub fn new((key, incarnation): StoreId, entry: &NewEntry) -> Self {
        let (position, record) = (entry.position, entry.record.clone());
        Self {
            key: key.into(),
            incarnation,
            position,
            block_count: entry.count_blocks() as u16,
            record,
        }
    }
}

/// An upper bound of a frame's size.
#[derive(Clone, Copy, Default)]
pub struct FrameSize {
    header_bytes: usize,
    data_blocks: u32,
}

impl FrameSize {
    pub fn add_entry(self, entry: &NewEntry) -> Self {
        Self {
            header_bytes: self.header_bytes + entry.record.len() + MAX_ENTRY_OVERHEAD_BYTES,
            data_blocks: self.data_blocks + entry.count_blocks(),
        }
    }

    pub fn count_blocks(self) -> u32 {
        self.header_bytes.div_ceil(BLOCK_SIZE) as u32 + self.data_blocks
    }
}

pub fn get_journal_file(number: u64) -> FileId {
    FileId { kind: FileKind::Journal, number }
}

impl JournalExtent {
    pub fn build_read(self) -> DiskOperation {
        DiskOperation::Read {
            file: get_journal_file(self.segment),
            offset: u64::from(self.first_block) * SLOT_BYTES,
            length: self.block_count as usize * BLOCK_SIZE,
            bypasses_cache: false,
        }
    }
}

pub fn build_write(number: u64, first_block: u32, buffers: Vec<Bytes>) -> DiskOperation {
    let offset = u64::from(first_block) * SLOT_BYTES;
    DiskOperation::Write { file: get_journal_file(number), offset, buffers: buffers.into() }
}

/// Returns whole blocks for file `number`. That of a segment is random, so no tenant data can pass for a frame.
pub fn encode_list(structure: Structure, number: u64, items: &[impl Serialize]) -> Bytes {
    let mut buffer = start_envelope(BLOCK_SIZE);
    buffer.extend(number.to_le_bytes());
    append_value(&mut buffer, &items);
    structure.seal_envelope(&mut buffer);
    buffer.resize(buffer.len().next_multiple_of(BLOCK_SIZE), 0);
    buffer.into()
}

/// Returns `None` unless `bytes` start with an intact list.
pub fn decode_list<T: DeserializeOwned>(
    structure: Structure,
    number: u64,
    bytes: &[u8],
) -> Option<Vec<T>> {
    let prefix = number.to_le_bytes();
    bytes.get(HEADER_BYTES..)?.strip_prefix(&prefix)?;
    structure
        .take_value(&mut structure.open_envelope(bytes).ok()?.payload.strip_prefix(&prefix)?)
        .ok()
}

/// The entries of a frame whose data starts at `first_block` of `segment`.
pub fn locate_entries(
    headers: Vec<EntryHeader>,
    segment: u64,
    mut first_block: u32,
) -> impl Iterator<Item = (StoreId, JournalEntry)> {
    headers.into_iter().map(
        move |EntryHeader { key, incarnation, position, block_count, record }| {
            let data = JournalExtent { segment, first_block, block_count: block_count.into() };
            first_block += data.block_count;
            ((key.into(), incarnation), JournalEntry { position, record, data })
        },
    )
}
