//! The encoding of frames and durable markers.

use bytes::Bytes;
use pipevol_protocol::{BLOCK_SIZE, ShardKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::request::{Incarnation, JournalEntry, JournalExtent, JournalId, NewEntry};
use crate::disk::{DiskOperation, FileId, FileKind};
use crate::envelope::{HEADER_BYTES, Structure, append_value, start_envelope};
use crate::log::record::LogPosition;
use crate::slot::SLOT_BYTES;
use crate::stored::StoredKey;

/// The files below this number hold the durable markers. The others are segments.
pub const MARKER_FILE_COUNT: u64 = 2 * MARKER_PAIR_COUNT;
/// The pairs of marker files are written in turn, because a power loss can tear both files of one.
pub const MARKER_PAIR_COUNT: u64 = 2;

pub fn get_marker_numbers(pair: u64) -> [u64; 2] {
    [pair, pair + MARKER_PAIR_COUNT]
}

/// Covers the other fields of an [`EntryHeader`], and the envelope.
const MAX_ENTRY_OVERHEAD_BYTES: usize = 112;

pub type StoreId = (ShardKey, Incarnation);

#[derive(Serialize, Deserialize)]
pub struct EntryHeader {
    key: StoredKey,
    incarnation: Incarnation,
    pub position: LogPosition,
    /// Zero if the record's data is only in the store's segments.
    pub block_count: u16,
    pub record: Bytes,
}

impl EntryHeader {
    pub fn new(store: StoreId, position: LogPosition, record: Bytes, block_count: u16) -> Self {
        Self { key: store.0.into(), incarnation: store.1, position, block_count, record }
    }

    pub fn get_store(&self) -> StoreId {
        (self.key.into(), self.incarnation)
    }
}

/// A frame is the copies of its header, each padded to whole blocks, and then the data of each entry.
pub struct FrameHeader {
    pub entries: Vec<EntryHeader>,
    /// The blocks from the start of this copy to the data.
    pub data_offset: u32,
    /// In the staging ring, the log number of the store's committed checkpoint. Otherwise, and from release 0.3.0, it is 0.
    pub checkpoint_log_number: u64,
}

impl FrameHeader {
    /// Tenants must not know `nonce`, so that their data cannot pass for a header.
    pub fn encode(nonce: u64, entries: &[EntryHeader], later_copy_count: u8) -> Vec<u8> {
        encode_list(Structure::JournalFrame, nonce, entries, later_copy_count)
    }

    pub fn encode_staged(nonce: u64, entry: &EntryHeader, checkpoint_log_number: u64) -> Vec<u8> {
        encode_list(Structure::JournalFrame, nonce, &[entry], (0u8, checkpoint_log_number))
    }

    /// Returns `None` unless `bytes` start with an intact header.
    pub fn decode(nonce: u64, bytes: &[u8]) -> Option<Self> {
        let structure = Structure::JournalFrame;
        let (entries, mut trailer) = decode_list(structure, nonce, bytes)?;
        let later_copy_count: u8 = structure.take_added_value(&mut trailer).ok()?;
        let checkpoint_log_number = structure.take_added_value(&mut trailer).ok()?;
        let block_count = structure.parse_length(bytes)?.div_ceil(BLOCK_SIZE) as u32;
        let data_offset = block_count * (1 + u32::from(later_copy_count));
        Some(Self { entries, data_offset, checkpoint_log_number })
    }

    /// The entries, if this copy starts at `header_block` of `segment`.
    pub fn locate_entries(
        self,
        segment: u64,
        header_block: u32,
    ) -> impl Iterator<Item = (StoreId, JournalEntry)> {
        let mut first_block = header_block + self.data_offset;
        self.entries.into_iter().map(move |header| {
            let data =
                JournalExtent { segment, first_block, block_count: header.block_count.into() };
            first_block += data.block_count;
            (
                header.get_store(),
                JournalEntry { position: header.position, record: header.record, data },
            )
        })
    }
}

/// An upper bound of a frame's size.
#[derive(Clone, Copy, Default)]
pub struct FrameSize {
    header_bytes: usize,
    pub data_blocks: u32,
}

impl FrameSize {
    pub fn add_entries(self, entries: &[NewEntry]) -> Self {
        entries.iter().fold(self, |size, entry| Self {
            header_bytes: size.header_bytes + entry.record.len() + MAX_ENTRY_OVERHEAD_BYTES,
            data_blocks: size.data_blocks + u32::from(entry.count_blocks()),
        })
    }

    pub fn count_blocks(self) -> u32 {
        2 * self.header_bytes.div_ceil(BLOCK_SIZE) as u32 + self.data_blocks
    }
}

#[derive(Serialize, Deserialize)]
pub struct DurableMarker {
    pub key: StoredKey,
    pub incarnation: Incarnation,
    pub position: LogPosition,
}

/// Returns the contents of marker file `number`.
pub fn encode_markers(number: u64, markers: &[DurableMarker], id: Option<JournalId>) -> Bytes {
    join_copies([(); 2].map(|()| encode_list(Structure::JournalMarkers, number, markers, id)))
}

/// Returns `None` unless `bytes` start with an intact copy. Format version 4 has no id.
pub fn decode_markers(
    number: u64,
    bytes: &[u8],
) -> Option<(Vec<DurableMarker>, Option<JournalId>)> {
    let (markers, mut trailer) = decode_list(Structure::JournalMarkers, number, bytes)?;
    Some((markers, Structure::JournalMarkers.take_added_value(&mut trailer).ok()?))
}

/// Pads each copy to whole blocks, so that no bad sector affects both.
pub fn join_copies(copies: [Vec<u8>; 2]) -> Bytes {
    let padded_bytes = copies[0].len().next_multiple_of(BLOCK_SIZE);
    let mut buffer = vec![0; 2 * padded_bytes];
    for (blocks, copy) in buffer.chunks_mut(padded_bytes).zip(copies) {
        blocks[..copy.len()].copy_from_slice(&copy);
    }
    buffer.into()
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
            is_bulk: false,
        }
    }
}

pub fn build_durable_write(number: u64, first_block: u32, buffers: Vec<Bytes>) -> DiskOperation {
    let (file, offset) = (get_journal_file(number), u64::from(first_block) * SLOT_BYTES);
    DiskOperation::WriteDurably { file, offset, buffers: buffers.into() }
}

fn encode_list(
    structure: Structure,
    nonce: u64,
    items: &[impl Serialize],
    trailer: impl Serialize,
) -> Vec<u8> {
    let mut buffer = start_envelope(1024);
    buffer.extend(nonce.to_le_bytes());
    append_value(&mut buffer, &(items, trailer));
    structure.seal_envelope(&mut buffer);
    buffer
}

/// Returns the items and the encoded trailer.
fn decode_list<T: DeserializeOwned>(
    structure: Structure,
    nonce: u64,
    bytes: &[u8],
) -> Option<(Vec<T>, &[u8])> {
    let prefix = nonce.to_le_bytes();
    bytes.get(HEADER_BYTES..)?.strip_prefix(&prefix)?;
    let payload = &mut structure.open_envelope(bytes).ok()?.payload.strip_prefix(&prefix)?;
    Some((structure.take_value(payload).ok()?, payload))
}
