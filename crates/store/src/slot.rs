//! Addresses of 4 KiB slots in segment and index files, and the batching of I/O on them.

use std::ops::Range;

use bytes::Bytes;
use pipevol_protocol::BLOCK_SIZE;
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::directory::{Directory, ReadResult, ReadSource};
use crate::disk::{DiskError, DiskOperation, FileId, FileKind};

const OFFSET_BITS: u32 = 17;
pub const MAX_FILE_SLOTS: u32 = 1 << OFFSET_BITS;
/// The last file number is left for the markers in [`Slot`].
pub const MAX_FILE_COUNT: usize = (1 << (32 - OFFSET_BITS)) - 1;
pub const SLOT_BYTES: u64 = BLOCK_SIZE as u64;
const MAX_WRITE_BUFFERS: usize = 256;

/// A file number and a slot offset in that file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Slot(#[serde(with = "postcard::fixint::le")] pub u32);

impl Slot {
    /// Marks a version of which no good copy exists.
    pub const LOST: Self = Self(u32::MAX - 2);
    /// Marks a trimmed version.
    pub const ZERO: Self = Self(u32::MAX - 1);
    /// Marks the removal of a version. It is never stored in a run.
    pub const ABSENT: Self = Self(u32::MAX);

    pub fn new(file_number: usize, offset: u32) -> Self {
        Self((file_number as u32) << OFFSET_BITS | offset)
    }

    pub fn file_number(self) -> usize {
        (self.0 >> OFFSET_BITS) as usize
    }

    pub fn offset(self) -> u32 {
        self.0 % MAX_FILE_SLOTS
    }

    pub fn has_data(self) -> bool {
        self.0 < Self::LOST.0
    }

    /// Whether `next` is `distance` slots further in the same file.
    pub fn precedes(self, next: Self, distance: u32) -> bool {
        next.has_data() && next.offset() >= distance && next.0 - distance == self.0
    }

    fn to_file_position(self, kind: FileKind) -> (FileId, u64) {
        (build_file_id(kind, self.file_number()), u64::from(self.offset()) * SLOT_BYTES)
    }
}

pub fn build_file_id(kind: FileKind, number: usize) -> FileId {
    FileId { kind, number: number as u64 }
}

/// The offset and the length in bytes.
pub fn to_byte_range(offsets: &Range<u32>) -> (u64, u64) {
    (u64::from(offsets.start) * SLOT_BYTES, offsets.len() as u64 * SLOT_BYTES)
}

struct PendingWrite {
    first: Slot,
    slot_count: u32,
    buffers: SmallVec<[Bytes; 1]>,
}

/// Merges writes to consecutive slots into one disk request.
#[derive(Default)]
pub struct WriteBatch(Vec<PendingWrite>);

impl WriteBatch {
    pub fn add_write(&mut self, first: Slot, bytes: Bytes) {
        let slot_count = (bytes.len() / BLOCK_SIZE) as u32;
        match self.0.last_mut() {
            Some(last)
                if last.first.precedes(first, last.slot_count)
                    && last.buffers.len() < MAX_WRITE_BUFFERS =>
            {
                last.slot_count += slot_count;
                if !last.buffers.spilled() {
                    last.buffers.grow(8);
                }
                last.buffers.push(bytes);
            }
            _ => self.0.push(PendingWrite { first, slot_count, buffers: smallvec![bytes] }),
        }
    }

    pub fn drain_writes(
        &mut self,
        kind: FileKind,
    ) -> impl Iterator<Item = (FileId, DiskOperation)> {
        self.0.drain(..).map(move |write| {
            let (file, offset) = write.first.to_file_position(kind);
            (file, DiskOperation::Write { file, offset, buffers: write.buffers })
        })
    }
}

/// Starts one read of consecutive slots. A truncated or absent file gives fewer bytes.
pub fn read_extent(
    directory: Directory<'_>,
    kind: FileKind,
    first: Slot,
    slot_count: usize,
    source: ReadSource,
) -> impl Future<Output = ReadResult<Bytes>> {
    let (file, offset) = first.to_file_position(kind);
    directory.start_read(file, offset, slot_count * BLOCK_SIZE, source)
}

/// Repeats a read of consecutive slots that failed with `error`, with one request for each slot. A device fails
/// a whole request for one bad sector, and the kernel merges concurrent requests for adjacent blocks, so they
/// run one at a time.
pub async fn reread_slots(
    directory: Directory<'_>,
    kind: FileKind,
    first: Slot,
    slot_count: usize,
    source: ReadSource,
    error: DiskError,
) -> Vec<ReadResult<Option<Bytes>>> {
    if slot_count == 1 {
        return vec![Err(error)];
    }
    let mut blocks = Vec::with_capacity(slot_count);
    for slot in (first.0..).map(Slot).take(slot_count) {
        let result = read_extent(directory, kind, slot, 1, source).await;
        blocks.push(result.map(|mut bytes| take_block(&mut bytes)));
    }
    blocks
}

/// Reads `slots` concurrently. A slot beyond the end of its file gives `Ok(None)`, and an error is that of a
/// read of its slot alone.
pub async fn read_slots(
    directory: Directory<'_>,
    kind: FileKind,
    slots: &[Slot],
    source: ReadSource,
) -> Vec<ReadResult<Option<Bytes>>> {
    let reads: Vec<_> = slots
        .chunk_by(|slot, next| slot.precedes(*next, 1))
        .map(|extent| (extent, read_extent(directory, kind, extent[0], extent.len(), source)))
        .collect();
    let mut blocks = Vec::with_capacity(slots.len());
    for (extent, read) in reads {
        match read.await {
            Ok(mut bytes) => blocks.extend(extent.iter().map(|_| Ok(take_block(&mut bytes)))),
            Err(error) => blocks.extend(
                reread_slots(directory, kind, extent[0], extent.len(), source, error).await,
            ),
        }
    }
    blocks
}

fn take_block(bytes: &mut Bytes) -> Option<Bytes> {
    (bytes.len() >= BLOCK_SIZE).then(|| bytes.split_to(BLOCK_SIZE))
}
