//! Moves the blocks that a shard retains during a long stall of its members' syncs into huge pages.
//!
//! Where they are, each would keep a page that the frontend's task must replace by a page fault. That doubles the
//! cost of a write in the busiest task. See `journal/slow-disk.md`.

use std::collections::VecDeque;

use bytes::{BufMut, Bytes};
use memmap2::{Advice, MmapMut};
use pipevol_protocol::{BLOCK_SIZE, Mutation};

use super::log::count_data_blocks;

const HUGE_PAGE_BLOCKS: u64 = (2 << 20) / BLOCK_SIZE as u64;
/// Twice what a shard retains before it asks for a sync. The allocator reuses that much memory.
const MIN_RETAINED_BLOCKS: u64 = 8192;

/// Describes the last retained mutations, which are still in the memory of their requests.
#[derive(Default)]
pub(super) struct BlockPacker {
    mutation_count: usize,
    block_count: u64,
}

impl BlockPacker {
    /// Call it before `next` joins `retained`, which has `retained_block_count` blocks.
    pub fn pack_blocks(
        &mut self,
        retained: &mut VecDeque<Mutation>,
        retained_block_count: u64,
        next: &Mutation,
    ) {
        if retained_block_count < MIN_RETAINED_BLOCKS {
            return *self = Self::default();
        }
        if self.block_count + count_data_blocks(next) > HUGE_PAGE_BLOCKS {
            let start = retained.len().saturating_sub(std::mem::take(self).mutation_count);
            let buffers = retained.range_mut(start..).filter_map(|mutation| match mutation {
                Mutation::Write { data, .. } => Some(&mut data.bytes),
                _ => None,
            });
            move_buffers(buffers.collect());
        }
        self.mutation_count += 1;
        self.block_count += count_data_blocks(next);
    }
}

/// Without memory for a mapping, the buffers stay where they are.
fn move_buffers(buffers: Vec<&mut Bytes>) {
    let byte_count: usize = buffers.iter().map(|buffer| buffer.len()).sum();
    let page_bytes = HUGE_PAGE_BLOCKS as usize * BLOCK_SIZE;
    // The node's memory budget counts blocks, so a page must be nearly full.
    if byte_count < page_bytes - page_bytes / 8 {
        return;
    }
    let Ok(mut memory) = MmapMut::map_anon(byte_count.max(page_bytes)) else { return };
    // A kernel without transparent huge pages uses small ones.
    let _ = memory.advise(Advice::HugePage);
    let mut destination = &mut memory[..];
    buffers.iter().for_each(|buffer| destination.put_slice(buffer));
    let mut remainder = Bytes::from_owner(memory);
    buffers.into_iter().for_each(|buffer| *buffer = remainder.split_to(buffer.len()));
}

#[cfg(test)]
mod tests {
    use pipevol_protocol::BlockData;

    use super::*;

    #[test]
    fn blocks_beyond_the_usual_retention_become_contiguous_and_keep_their_contents() {
        let build_mutation = |index: u64| match index % 7 {
            0 => Mutation::Trim(index..index + 1),
            _ => {
                let length = (1 + index as usize % 3) * BLOCK_SIZE;
                let data = BlockData::new(vec![index as u8; length].into());
                Mutation::Write { first_block: index, data }
            }
        };
        for (retained_block_count, is_packed) in [(0, false), (MIN_RETAINED_BLOCKS, true)] {
            let (mut packer, mut retained) = (BlockPacker::default(), VecDeque::new());
            for mutation in (0..1000).map(build_mutation) {
                packer.pack_blocks(&mut retained, retained_block_count, &mutation);
                retained.push_back(mutation);
            }
            let ranges = Vec::from_iter(retained.iter().filter_map(|mutation| match mutation {
                Mutation::Write { data, .. } => Some(data.bytes.as_ptr_range()),
                _ => None,
            }));
            let contiguous_count =
                ranges.windows(2).filter(|pair| pair[0].end == pair[1].start).count();
            assert_eq!(contiguous_count > 700, is_packed, "{contiguous_count} buffers");
            assert!(retained.into_iter().eq((0..1000).map(build_mutation)));
        }
    }
}
