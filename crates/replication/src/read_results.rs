//! Joins the shards' parts of a read, a block status request or a diff.

use std::ops::Range;

use bytes::{Buf, Bytes};
use pipevol_protocol::{BlockRange, ChangedRange, Diff, Difference, Extent, Output, ShardIndex};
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
) -> Vec<Extent> {
    let mut known_end = range.end;
    let mut allocated = Vec::new();
    for ((shard, _), output) in striping.split_by_shard(round_outward(&range)).zip(outputs) {
        let ShardOutput::Allocation { ranges, end } = output else { continue };
        known_end = known_end.min(striping.to_volume_offset(shard, end * BLOCK_BYTES));
        for blocks in ranges {
            allocated.extend(split_into_stripes(striping, shard, blocks));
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
    extents
}

/// `outputs` has the differences of each shard, and then the allocation of each if that was requested.
pub(crate) fn join_differences(
    striping: Striping,
    range: Range<u64>,
    outputs: impl Iterator<Item = ShardOutput>,
) -> Diff {
    let (mut outputs, mut end, mut ranges) = (outputs.peekable(), range.end, Vec::new());
    for ((shard, _), output) in striping.split_by_shard(round_outward(&range)).zip(&mut outputs) {
        let ShardOutput::Differences(list) = output else { continue };
        end = end.min(striping.to_volume_offset(shard, list.end * BLOCK_BYTES));
        for (blocks, difference) in list.ranges {
            let is_zero = difference == Difference::Zero;
            let parts = split_into_stripes(striping, shard, blocks);
            ranges.extend(parts.map(|(offset, length)| ChangedRange { offset, length, is_zero }));
        }
    }
    ranges.sort_by_key(|changed| changed.offset);
    ranges.retain_mut(|changed| {
        let offset = changed.offset.max(range.start);
        (changed.offset, changed.length) =
            (offset, changed.get_end().min(end).saturating_sub(offset));
        changed.length > 0
    });
    ranges.dedup_by(|next, previous| previous.try_extend(*next));
    let allocation = outputs.peek().is_some().then(|| join_extents(striping, range, outputs));
    Diff { ranges, end, allocation }
}

/// The offset in the volume and the length of each stripe's part of `blocks`.
fn split_into_stripes(
    striping: Striping,
    shard: ShardIndex,
    blocks: BlockRange,
) -> impl Iterator<Item = (u64, u64)> {
    let (mut offset, end) = (blocks.start * BLOCK_BYTES, blocks.end * BLOCK_BYTES);
    std::iter::from_fn(move || {
        let length = clamp_to_stripe(offset, end.saturating_sub(offset));
        offset += length;
        (length > 0).then(|| (striping.to_volume_offset(shard, offset - length), length))
    })
}
