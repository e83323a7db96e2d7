//! Blocks, block ranges and checksums.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::MAX_VOLUME_BYTES;

pub const BLOCK_SIZE: usize = 4096;

/// Index of a block within its shard.
pub type BlockIndex = u64;
pub type BlockRange = Range<BlockIndex>;

/// Above the last block of any shard.
pub const BLOCK_LIMIT: BlockIndex = MAX_VOLUME_BYTES / BLOCK_SIZE as u64;

/// Keeps `ranges` ascending, disjoint and non-adjacent. `range` must not start before the last one.
pub fn append_range<T: Copy + Ord>(ranges: &mut Vec<Range<T>>, range: Range<T>) {
    match ranges.last_mut() {
        _ if range.is_empty() => {}
        Some(last) if range.start <= last.end => last.end = last.end.max(range.end),
        _ => ranges.push(range),
    }
}

/// XXH3-64. A CRC cannot distinguish blocks that end in their own CRC.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum(#[serde(with = "postcard::fixint::le")] pub u64);

impl Checksum {
    #[inline(never)]
    pub fn compute(bytes: &[u8]) -> Self {
        Self(twox_hash::XxHash3_64::oneshot(bytes))
    }
}

/// Whole blocks with one checksum each. The checksums travel from the controller to the disk and
/// back unchanged.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockData {
    pub checksums: SmallVec<[Checksum; 2]>,
    /// Sent after the frame body, without a copy.
    #[serde(skip)]
    pub bytes: Bytes,
}

impl BlockData {
    /// Computes the checksums of `bytes`, whose length must be a multiple of [`BLOCK_SIZE`].
    pub fn new(bytes: Bytes) -> Self {
        assert_eq!(bytes.len() % BLOCK_SIZE, 0, "block data must be whole blocks");
        Self { checksums: bytes.chunks(BLOCK_SIZE).map(Checksum::compute).collect(), bytes }
    }

    pub fn block_count(&self) -> u64 {
        self.checksums.len() as u64
    }

    /// Whether every block matches its checksum.
    pub fn is_intact(&self) -> bool {
        self.bytes.chunks(BLOCK_SIZE).map(Checksum::compute).eq(self.checksums.iter().copied())
    }

    pub fn slice_block(&self, index: usize) -> Self {
        self.slice_blocks(index..index + 1)
    }

    pub fn slice_blocks(&self, indexes: Range<usize>) -> Self {
        Self {
            bytes: self.bytes.slice(indexes.start * BLOCK_SIZE..indexes.end * BLOCK_SIZE),
            checksums: SmallVec::from_slice(&self.checksums[indexes]),
        }
    }
}

impl fmt::Debug for BlockData {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "BlockData({} blocks, {:x?})", self.block_count(), self.checksums.first())
    }
}
