//! A run: sorted entries in pages, and a descriptor that lists the pages.

use std::ops::Range;

use pipevol_protocol::{Checksum, Sequence};
use serde::{Deserialize, Serialize};
use smallvec::smallvec;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::object::{ObjectRef, ObjectWriter};
use super::page::MAX_PAGE_ENTRIES;
use super::{BLOCK_LIMIT, Block, StampedRange, find_partition_point};
use crate::envelope::{Structure, start_envelope};
use crate::slot::Slot;
use crate::stored::StoredSequence;

/// A range of at most this many blocks is looked up in a delta's filter, block by block.
const MAX_FILTERED_BLOCKS: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    pub descriptor: ObjectRef,
    /// Contains every entry, and so bounds what is lost with the descriptor.
    pub blocks: Range<Block>,
    pub entry_count: u64,
    /// In a delta: the trimmed blocks, whose slots only a merge with the base releases.
    pub zero_count: u64,
    /// In a base: whether a block may have several versions.
    pub is_multi_version: bool,
    #[serde(with = "StoredSequence")]
    pub highest_stamp: Sequence,
}

#[derive(Clone, Copy, PartialEq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct PageRef {
    pub first_block: U32,
    pub last_block: U32,
    pub slot: U32,
    pub entry_count: U32,
    pub checksum: U64,
    /// In a delta it stamps the page's entries. In a base it stamps every block up to the next
    /// page, so it survives the removal of entries.
    pub stamp: U64,
}

impl PageRef {
    pub fn get_blocks(&self) -> Range<Block> {
        self.first_block.get()..self.last_block.get() + 1
    }

    pub fn to_object(self) -> ObjectRef {
        ObjectRef {
            pages: smallvec![Slot(self.slot.get())],
            checksum: Checksum(self.checksum.get()),
        }
    }
}

/// The word of a blocked Bloom filter that `block` belongs to, and its bits there.
pub fn locate_filter_bits(block: Block, word_count: usize) -> (usize, u64) {
    let hash = u64::from(block).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let hash = (hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let bits = [8, 14, 20, 26].iter().fold(0, |bits, shift| bits | 1 << ((hash >> shift) % 64));
    ((((hash >> 32) * word_count as u64) >> 32) as usize, bits)
}

#[derive(Clone, Copy, Default)]
pub struct Descriptor<'a> {
    pub pages: &'a [PageRef],
    /// Empty in a base.
    pub filter: &'a [U64],
}

impl<'a> Descriptor<'a> {
    pub fn parse(payload: &'a [u8]) -> Option<Self> {
        let (page_count, remainder) = U32::read_from_prefix(payload).ok()?;
        let (pages, filter) =
            <[PageRef]>::ref_from_prefix_with_elems(remainder, page_count.get() as usize).ok()?;
        Some(Self { pages, filter: <[U64]>::ref_from_bytes(filter).ok()? })
    }

    pub fn write_run(self, writer: &mut ObjectWriter<'_>) -> Run {
        let mut buffer = start_envelope(pipevol_protocol::BLOCK_SIZE);
        buffer.extend((self.pages.len() as u32).to_le_bytes());
        buffer.extend_from_slice(self.pages.as_bytes());
        buffer.extend_from_slice(self.filter.as_bytes());
        let highest_stamp = self.pages.iter().map(|page| page.stamp.get()).max();
        let start = self.pages.first().map_or(0, |page| page.first_block.get());
        Run {
            descriptor: writer.add_object(Structure::RunDescriptor, buffer),
            blocks: start..self.pages.last().map_or(0, |page| page.last_block.get() + 1),
            entry_count: self.pages.iter().map(|page| u64::from(page.entry_count.get())).sum(),
            zero_count: 0,
            is_multi_version: false,
            highest_stamp: Sequence(highest_stamp.unwrap_or(0)),
        }
    }

    pub fn may_contain(self, block: Block) -> bool {
        let (index, bits) = locate_filter_bits(block, self.filter.len());
        self.filter.get(index).is_none_or(|word| word.get() & bits == bits)
    }

    /// The pages that may have entries in `range`.
    pub fn find_pages(self, range: &Range<Block>) -> &'a [PageRef] {
        if range.len() <= MAX_FILTERED_BLOCKS && !range.clone().any(|block| self.may_contain(block))
        {
            return &[];
        }
        let first_block = self.pages.first().map_or(0, |page| page.first_block.get());
        let guess = range.start.saturating_sub(first_block) as usize / MAX_PAGE_ENTRIES;
        let start =
            find_partition_point(self.pages, guess, |page| page.last_block.get() < range.start);
        let pages = &self.pages[start..];
        &pages[..pages.iter().take_while(|page| page.first_block.get() < range.end).count()]
    }

    /// The stamps of a base. They cover all blocks.
    pub fn iter_base_stamps(self) -> impl Iterator<Item = StampedRange> {
        let get_boundary = move |index: usize| match index {
            0 => 0,
            _ => self.pages.get(index).map_or(BLOCK_LIMIT, |page| page.first_block.get()),
        };
        self.pages.iter().enumerate().map(move |(index, page)| StampedRange {
            range: get_boundary(index)..get_boundary(index + 1),
            stamp: Sequence(page.stamp.get()),
        })
    }
}

/// Raises the stamps of the pages that answer for the blocks of `stamps`.
pub fn raise_stamps(pages: &mut [PageRef], stamps: &[StampedRange]) {
    let mut index = 0;
    for StampedRange { range, stamp } in stamps {
        // The stamps are mostly ascending, so the previous page is usually right.
        let starts_by = |page: &PageRef| page.first_block.get() <= range.start;
        if !pages.get(index).is_some_and(starts_by) || pages.get(index + 1).is_some_and(starts_by) {
            index = pages.partition_point(starts_by).saturating_sub(1);
        }
        for (distance, page) in pages[index..].iter_mut().enumerate() {
            if distance > 0 && page.first_block.get() >= range.end {
                break;
            }
            page.stamp.set(page.stamp.get().max(stamp.0));
        }
    }
}
