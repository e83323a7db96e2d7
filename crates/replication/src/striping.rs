//! Maps volume byte offsets to shards and back.

use std::ops::Range;

use pipevol_protocol::{BLOCK_SIZE, BlockIndex, BlockRange, MAX_TRANSFER_BLOCKS, ShardIndex};

pub(crate) const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;
pub const STRIPE_BYTES: u64 = MAX_TRANSFER_BLOCKS * BLOCK_BYTES;

/// Stripes go to the shards in rotation, and are contiguous within each shard.
#[derive(Clone, Copy)]
pub(crate) struct Striping {
    pub shard_count: u16,
}

impl Striping {
    pub fn iter_shards(self) -> impl Iterator<Item = ShardIndex> {
        (0..self.shard_count).map(ShardIndex)
    }

    pub fn locate_block(self, volume_offset: u64) -> (ShardIndex, BlockIndex) {
        let shard = ShardIndex((volume_offset / STRIPE_BYTES % u64::from(self.shard_count)) as u16);
        (shard, self.to_shard_offset(shard, volume_offset) / BLOCK_BYTES)
    }

    /// The non-empty part of the block-aligned byte `range` in each shard.
    pub fn split_by_shard(
        self,
        range: Range<u64>,
    ) -> impl Iterator<Item = (ShardIndex, BlockRange)> {
        let to_block = move |shard, offset| self.to_shard_offset(shard, offset) / BLOCK_BYTES;
        self.iter_shards()
            .map(move |shard| (shard, to_block(shard, range.start)..to_block(shard, range.end)))
            .filter(|(_, blocks)| !blocks.is_empty())
    }

    /// The number of bytes below `volume_offset` that belong to `shard`.
    pub fn to_shard_offset(self, shard: ShardIndex, volume_offset: u64) -> u64 {
        let row_bytes = STRIPE_BYTES * u64::from(self.shard_count);
        let in_row = (volume_offset % row_bytes).saturating_sub(u64::from(shard.0) * STRIPE_BYTES);
        volume_offset / row_bytes * STRIPE_BYTES + in_row.min(STRIPE_BYTES)
    }

    pub fn to_volume_offset(self, shard: ShardIndex, shard_offset: u64) -> u64 {
        let stripe = shard_offset / STRIPE_BYTES * u64::from(self.shard_count) + u64::from(shard.0);
        stripe * STRIPE_BYTES + shard_offset % STRIPE_BYTES
    }
}

/// The part of `length` bytes at `offset` that is in the stripe of `offset`.
pub(crate) fn clamp_to_stripe(offset: u64, length: u64) -> u64 {
    length.min(STRIPE_BYTES - offset % STRIPE_BYTES)
}

/// Rounds to a block boundary.
pub(crate) fn round_down(offset: u64) -> u64 {
    offset - offset % BLOCK_BYTES
}

/// Extends the byte `range` to whole blocks.
pub(crate) fn round_outward(range: &Range<u64>) -> Range<u64> {
    round_down(range.start)..range.end.next_multiple_of(BLOCK_BYTES)
}
