//! A random mix of requests in which many overlap.

use std::time::Duration;

use pipevol_checker::SECTOR_SIZE;
use pipevol_protocol::BLOCK_SIZE;
use rand::Rng;

use crate::transport::REPLY_TIMEOUT;
use crate::{Command, CommandKind};

const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;

#[derive(Clone, Copy, Debug)]
pub struct WorkloadOptions {
    pub seed: u64,
    pub connection_count: usize,
    /// Outstanding requests over all connections.
    pub queue_depth: usize,
    /// Requests stay below this offset, a positive multiple of the block size.
    pub size_bytes: u64,
    /// Half of the requests start in this many blocks around the middle of the range.
    pub hot_block_count: u64,
    /// The other requests are mostly writes, with some flushes, trims and write-zeroes.
    pub read_percent: u32,
    /// A request that stays unanswered for this long on an open connection is an error.
    pub reply_timeout: Duration,
}

impl Default for WorkloadOptions {
    fn default() -> Self {
        Self {
            seed: 0,
            connection_count: 2,
            queue_depth: 256,
            size_bytes: 8 << 20,
            hot_block_count: 32,
            read_percent: 40,
            reply_timeout: REPLY_TIMEOUT,
        }
    }
}

impl WorkloadOptions {
    pub(super) fn generate_command(&self, random: &mut impl Rng) -> Command {
        let kind = match random.random_range(0..100) {
            _ if random.random_ratio(self.read_percent, 100) => CommandKind::Read,
            0..2 => return Command::FLUSH,
            2..4 => CommandKind::Trim,
            4..6 => CommandKind::WriteZeroes,
            _ => CommandKind::Write,
        };
        let block_count = self.size_bytes / BLOCK_BYTES;
        let span = if random.random() { self.hot_block_count } else { block_count };
        let span = span.clamp(1, block_count);
        let mut offset = ((block_count - span) / 2 + random.random_range(0..span)) * BLOCK_BYTES;
        let length = match random.random_range(0..10) {
            0 => random.random_range(2..=8) * BLOCK_BYTES,
            shape @ 1..3 => {
                offset += random.random_range(0..BLOCK_BYTES / SECTOR_SIZE) * SECTOR_SIZE;
                SECTOR_SIZE * if shape == 1 { 1 } else { random.random_range(1..=16) }
            }
            _ => BLOCK_BYTES,
        };
        let is_durable = kind != CommandKind::Read && random.random_ratio(1, 32);
        Command { kind, offset, length: length.min(self.size_bytes - offset) as u32, is_durable }
    }
}
