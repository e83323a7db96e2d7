//! Maps volume byte offsets to shards and back.

use pipevol_protocol::{BLOCK_SIZE, MAX_TRANSFER_BLOCKS, ShardIndex};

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

    pub fn find_shard(self, volume_offset: u64) -> ShardIndex {
        ShardIndex((volume_offset / STRIPE_BYTES % u64::from(self.shard_count)) as u16)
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
