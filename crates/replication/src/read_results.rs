//! Joins the shards' parts of a read or of a block status request.

use std::ops::Range;

use bytes::{Buf, Bytes};
use pipevol_protocol::{Extent, Output};
use smallvec::SmallVec;

use crate::exchange::ShardOutput;
use crate::striping::{BLOCK_BYTES, Striping, clamp_to_stripe, round_outward};

/// A reply is charged by its length, so a buffer is copied if the cut removes more than this fraction.
const MAX_UNUSED_DIVISOR: usize = 16;

/// Cuts the whole blocks in `outputs` to the byte `range`.
pub(crate) fn join_data(range: Range<u64>, outputs: impl Iterator<Item = ShardOutput>) -> Output {
    let mut skipped_bytes = (range.start % BLOCK_BYTES) as usize;
    let mut remaining_bytes = (range.end - range.start) as usize;
    let mut joined = SmallVec::new();
    for output in outputs {
        let ShardOutput::Data(buffers) = output else { continue };
        for mut buffer in buffers {
            let whole_bytes = buffer.len();
            buffer.advance(std::mem::take(&mut skipped_bytes));
            buffer.truncate(remaining_bytes);
            remaining_bytes -= buffer.len();
            if whole_bytes - buffer.len() > whole_bytes / MAX_UNUSED_DIVISOR {
                buffer = Bytes::copy_from_slice(&buffer);
            }
            joined.push(buffer);
        }
    }
    Output::Data(joined)
}

pub(crate) fn join_extents(
    striping: Striping,
    range: Range<u64>,
    outputs: impl Iterator<Item = ShardOutput>,
) -> Output {
    let mut known_end = range.end;
    let mut allocated = Vec::new();
    for ((shard, _), output) in striping.split_by_shard(round_outward(&range)).zip(outputs) {
        let ShardOutput::Allocation { ranges, end } = output else { continue };
        known_end = known_end.min(striping.to_volume_offset(shard, end * BLOCK_BYTES));
        for blocks in ranges {
            let (mut offset, end) = (blocks.start * BLOCK_BYTES, blocks.end * BLOCK_BYTES);
            while offset < end {
                let length = clamp_to_stripe(offset, end - offset);
                allocated.push((striping.to_volume_offset(shard, offset), length));
                offset += length;
            }
        }
    }
    allocated.sort_unstable();

    let mut extents: Vec<Extent> = Vec::new();
    let mut cursor = range.start;
    let mut extend_to = |end: u64, is_allocated| {
        let length = end.min(known_end).saturating_sub(cursor);
        cursor += length;
        match extents.last_mut() {
            Some(last) if last.is_allocated == is_allocated => last.length += length,
            _ if length > 0 => extents.push(Extent { length, is_allocated }),
            _ => {}
        }
    };
    for (offset, length) in allocated {
        extend_to(offset, false);
        extend_to(offset + length, true);
    }
    extend_to(known_end, false);
    Output::Extents(extents)
}
