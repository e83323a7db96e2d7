//! Moves the blocks that a shard retains during a long stall of its members' syncs into huge pages.
//!
//! Where they are, each would keep a page that the frontend's task must replace by a page fault. That doubles the
//! cost of a write in the busiest task. See `journal/slow-disk.md`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{BufMut, Bytes};
use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;
use pipevol_protocol::{BLOCK_SIZE, Mutation};

use super::log::count_data_blocks;

const PAGE_BYTES: usize = 2 << 20;
const PAGE_BLOCKS: u64 = (PAGE_BYTES / BLOCK_SIZE) as u64;
/// Twice what a shard retains before it asks for a sync. The allocator reuses that much memory.
const MIN_RETAINED_BLOCKS: u64 = 8192;

/// A disk that has stalled is likely to stall again, and a VM can take milliseconds to get a page back from its host.
const FREE_PAGE_LIFETIME: Duration = Duration::from_secs(5);
/// Bounds the time of one call of [`BlockPacker::unmap_unused_pages`].
const MAX_UNMAPPED_PAGES: usize = 32;

type FreePages = Arc<Mutex<Vec<MmapMut>>>;

/// Returns its memory to `free_pages` after its last block has been dropped.
struct Page {
    memory: Option<MmapMut>,
    free_pages: FreePages,
}

impl AsRef<[u8]> for Page {
    fn as_ref(&self) -> &[u8] {
        self.memory.as_deref().unwrap_or_default()
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        self.free_pages.lock().extend(self.memory.take());
    }
}

#[derive(Default)]
pub(super) struct BlockPacker {
    /// Of the last retained mutations, which are still in the memory of their requests.
    mutation_count: usize,
    block_count: u64,
    free_pages: FreePages,
    /// The first check after a page was last filled.
    unused_since: Option<Instant>,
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
            (self.mutation_count, self.block_count) = (0, 0);
            return;
        }
        if self.block_count + count_data_blocks(next) > PAGE_BLOCKS {
            let start = retained.len().saturating_sub(self.mutation_count);
            (self.mutation_count, self.block_count) = (0, 0);
            let buffers = retained.range_mut(start..).filter_map(|mutation| match mutation {
                Mutation::Write { data, .. } => Some(&mut data.bytes),
                _ => None,
            });
            self.move_buffers(buffers.collect());
        }
        self.mutation_count += 1;
        self.block_count += count_data_blocks(next);
    }

    /// Call it periodically.
    pub fn unmap_unused_pages(&mut self, now: Instant) {
        if *self.unused_since.get_or_insert(now) + FREE_PAGE_LIFETIME <= now {
            let mut free_pages = self.free_pages.lock();
            let kept_count = free_pages.len().saturating_sub(MAX_UNMAPPED_PAGES);
            free_pages.truncate(kept_count);
        }
    }

    /// Without memory for a mapping, the buffers stay where they are.
    fn move_buffers(&mut self, buffers: Vec<&mut Bytes>) {
        let byte_count: usize = buffers.iter().map(|buffer| buffer.len()).sum();
        // The node's memory budget counts blocks, so a page must be nearly full.
        if !(PAGE_BYTES - PAGE_BYTES / 8..=PAGE_BYTES).contains(&byte_count) {
            return;
        }
        let free_page = self.free_pages.lock().pop();
        let Some(mut memory) = free_page.or_else(map_page) else { return };
        let mut destination = &mut memory[..];
        buffers.iter().for_each(|buffer| destination.put_slice(buffer));
        let page = Page { memory: Some(memory), free_pages: self.free_pages.clone() };
        let mut remainder = Bytes::from_owner(page);
        buffers.into_iter().for_each(|buffer| *buffer = remainder.split_to(buffer.len()));
        self.unused_since = None;
    }
}

fn map_page() -> Option<MmapMut> {
    // A kernel without transparent huge pages uses small ones.
    MmapMut::map_anon(PAGE_BYTES).ok().inspect(|memory| _ = memory.advise(Advice::HugePage))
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

    #[test]
    fn next_stall_reuses_the_pages_until_they_expire() {
        let (mut packer, now) = (BlockPacker::default(), Instant::now());
        let data = BlockData::new(vec![1; 32 * BLOCK_SIZE].into());
        let mutation = Mutation::Write { first_block: 0, data };
        for _ in 0..2 {
            let mut retained = VecDeque::new();
            for _ in 0..50 {
                packer.pack_blocks(&mut retained, MIN_RETAINED_BLOCKS, &mutation);
                retained.push_back(mutation.clone());
            }
        }
        for (time, expected_count) in [(now, 3), (now + FREE_PAGE_LIFETIME, 0)] {
            packer.unmap_unused_pages(time);
            assert_eq!(packer.free_pages.lock().len(), expected_count);
        }
    }
}
