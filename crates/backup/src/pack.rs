//! The payload of a pack: blocks of one region, followed by their numbers within it.

use bytes::Bytes;
use pipevol_protocol::BLOCK_SIZE;

use crate::buffers::{Buffer, BufferPool};

const NUMBER_BYTES: usize = size_of::<u32>();
pub const BYTES_PER_BLOCK: usize = BLOCK_SIZE + NUMBER_BYTES;

pub struct PackBuilder {
    payload: Buffer,
    blocks: Vec<u32>,
}

impl PackBuilder {
    pub fn with_capacity(buffers: &BufferPool, block_count: usize) -> Self {
        let payload = buffers.acquire_buffer(block_count * BYTES_PER_BLOCK);
        Self { payload, blocks: Vec::with_capacity(block_count) }
    }

    /// Blocks must be added in ascending order.
    pub fn add_block(&mut self, block: u32, data: &[u8]) {
        assert_eq!(data.len(), BLOCK_SIZE, "block {block} is not whole");
        self.payload.extend_from_slice(data);
        self.blocks.push(block);
    }

    /// Returns the payload and its blocks. Each number is stored as a difference, which compresses well.
    pub fn finish_payload(mut self) -> (Buffer, Vec<u32>) {
        for (previous, block) in [0].iter().chain(&self.blocks).zip(&self.blocks) {
            self.payload.extend((block - previous).to_le_bytes());
        }
        (self.payload, self.blocks)
    }
}

pub struct Pack {
    payload: Bytes,
    /// Ascending.
    pub blocks: Vec<u32>,
}

impl Pack {
    pub fn parse(payload: Bytes) -> Option<Self> {
        let block_count = payload.len() / BYTES_PER_BLOCK;
        let (differences, _) = payload[block_count * BLOCK_SIZE..].as_chunks::<NUMBER_BYTES>();
        let mut blocks = Vec::<u32>::with_capacity(block_count);
        for difference in differences {
            blocks.push(blocks.last().unwrap_or(&0).checked_add(u32::from_le_bytes(*difference))?);
        }
        let is_valid = payload.len().is_multiple_of(BYTES_PER_BLOCK)
            && blocks.is_sorted_by(|block, next| block < next);
        is_valid.then_some(Self { payload, blocks })
    }

    /// The data of `count` consecutive blocks from `first_block` on, if the pack has all of them.
    pub fn get_data(&self, first_block: u32, count: usize) -> Option<Bytes> {
        let start = self.blocks.binary_search(&first_block).ok()?;
        let is_whole = self.blocks.get(start + count - 1)? - first_block == count as u32 - 1;
        is_whole.then(|| self.payload.slice(start * BLOCK_SIZE..(start + count) * BLOCK_SIZE))
    }
}
