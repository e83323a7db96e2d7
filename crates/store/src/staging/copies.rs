//! Copies the blocks of a request to the ring before the store gets it, in the task that has just decrypted them.
//!
//! Recovery finds data only through a header. The store writes that in log order, so a copy is neither held nor
//! replayed before then. A store that cannot use a copy stages the batch itself. See `journal/store-task.md`.

use bytes::{BufMut, Bytes};
use pipevol_protocol::{BLOCK_SIZE, BlockData, Message};

use super::StagingRing;
use super::arena::Region;
use crate::log::MAX_BATCH_BLOCKS;

/// The blocks of one future batch, after a block for its header.
pub(crate) struct StagedCopy {
    pub(super) header: Region,
    pub data: Bytes,
    /// That of the ring's memory.
    pub(super) generation: u64,
}

/// The copies of one request, in order. Dropping it and the request frees them.
#[derive(Default)]
pub struct StagedCopies(pub(crate) Vec<StagedCopy>);

impl StagedCopy {
    /// Whether `buffers` refer to all of this copy, in order, and to nothing else.
    pub(super) fn is_filled_by<'a>(&self, mut buffers: impl Iterator<Item = &'a Bytes>) -> bool {
        let range = self.data.as_ptr_range();
        let end = buffers.try_fold(range.start, |start, buffer| {
            (buffer.as_ptr() == start).then_some(buffer.as_ptr_range().end)
        });
        end == Some(range.end)
    }
}

impl StagingRing {
    /// Makes the block data of `message` refer to copies in the ring, as far as the ring has spare chunks.
    /// Each copy becomes a batch of its own.
    pub fn copy_blocks(&self, message: &mut impl Message) -> StagedCopies {
        let mut sources = Vec::with_capacity(MAX_BATCH_BLOCKS as usize);
        message.visit_data(|data| sources.push(std::mem::take(&mut data.bytes)));
        let (mut copies, mut start, mut block_count) = (Vec::new(), 0, 0);
        for index in 0..sources.len() {
            block_count += sources[index].len() / BLOCK_SIZE;
            // A store ends its batches at the same writes.
            if block_count as u64 >= MAX_BATCH_BLOCKS || index + 1 == sources.len() {
                copies.extend(self.copy_batch(&mut sources[start..=index], block_count));
                (start, block_count) = (index + 1, 0);
            }
        }
        let mut sources = sources.into_iter();
        message.visit_data(|BlockData { bytes, .. }| {
            *bytes = sources.next().expect("the message has not changed");
        });
        StagedCopies(copies)
    }

    fn copy_batch(&self, sources: &mut [Bytes], block_count: usize) -> Option<StagedCopy> {
        let (mut region, generation) = {
            let mut state = self.state.lock();
            // No store's quota covers a copy, so copies leave the headroom alone.
            if block_count == 0 || state.is_suspended || !state.has_spare_chunks() {
                return None;
            }
            (state.allocate_blocks(1 + block_count)?, state.generation)
        };
        let header = region.take_blocks(1)?;
        let mut destination = region.as_mut();
        sources.iter().for_each(|bytes| destination.put_slice(bytes));
        let data = Bytes::from_owner(region);
        let mut remainder = data.clone();
        sources.iter_mut().for_each(|bytes| *bytes = remainder.split_to(bytes.len()));
        Some(StagedCopy { header, data, generation })
    }
}
