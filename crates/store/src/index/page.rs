//! An entry page: sorted 16-byte rows that are searched without being decoded.

use std::ops::Range;

use pipevol_protocol::{BLOCK_SIZE, Checksum, Generation};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::entry::{Entry, Location};
use super::{Block, find_partition_point};
use crate::envelope::OVERHEAD_BYTES;
use crate::slot::Slot;

pub const MAX_PAGE_ENTRIES: usize =
    (BLOCK_SIZE - OVERHEAD_BYTES - size_of::<PageHeader>()) / size_of::<Row>();

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct PageHeader {
    first_block: U32,
    generation_bits: U32,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Row {
    /// `(block - first_block) << generation_bits | generation`.
    key: U32,
    slot: U32,
    checksum: U64,
}

/// Appends a page with a non-empty prefix of `entries` to `buffer`. Returns the prefix's length.
pub fn encode_page(entries: &[Entry], buffer: &mut Vec<u8>) -> usize {
    let first_block = entries[0].block;
    let generation_union = entries.iter().fold(0, |union, entry| union | entry.generation.0);
    let generation_bits = u32::BITS - generation_union.leading_zeros();
    let pack_key = |entry: &Entry| {
        u64::from(entry.block - first_block) << generation_bits | u64::from(entry.generation.0)
    };
    let row_count = entries.partition_point(|entry| pack_key(entry) <= u32::MAX.into());
    let header =
        PageHeader { first_block: first_block.into(), generation_bits: generation_bits.into() };
    buffer.extend_from_slice(header.as_bytes());
    let start = buffer.len();
    buffer.resize(start + row_count * size_of::<Row>(), 0);
    let rows = <[Row]>::mut_from_bytes(&mut buffer[start..]).expect("the length is whole rows");
    for (row, entry) in std::iter::zip(rows, entries) {
        *row = Row {
            key: (pack_key(entry) as u32).into(),
            slot: entry.location.slot.0.into(),
            checksum: entry.location.checksum.0.into(),
        };
    }
    row_count
}

/// The entries of the page `payload` whose blocks are in `range`, unless it is malformed.
pub fn decode_page(payload: &[u8], range: Range<Block>) -> Option<impl Iterator<Item = Entry>> {
    let (header, rows) = PageHeader::ref_from_prefix(payload)
        .ok()
        .filter(|(header, _)| header.generation_bits.get() <= u32::BITS)
        .and_then(|(header, rows)| Some((header, <[Row]>::ref_from_bytes(rows).ok()?)))?;
    let (first_block, generation_bits) = (header.first_block.get(), header.generation_bits.get());
    let generation_mask = ((1u64 << generation_bits) - 1) as u32;
    let get_block = move |row: &Row| {
        first_block.wrapping_add((u64::from(row.key.get()) >> generation_bits) as Block)
    };
    let find_row = |block: Block| {
        find_partition_point(rows, block.saturating_sub(first_block) as usize, |row| {
            get_block(row) < block
        })
    };
    let rows = rows.get(find_row(range.start)..find_row(range.end)).unwrap_or_default();
    Some(rows.iter().map(move |row| Entry {
        block: get_block(row),
        generation: Generation(row.key.get() & generation_mask),
        location: Location { slot: Slot(row.slot.get()), checksum: Checksum(row.checksum.get()) },
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::index::BLOCK_LIMIT;

    #[test]
    fn a_page_ends_where_the_key_no_longer_fits() {
        let keys = [(5, 0), (5, u32::MAX), (6, 1), (BLOCK_LIMIT - 1, 3)];
        let entries =
            keys.map(|(block, generation)| Entry::new_zero(block, Generation(generation)));
        for (start, expected_count) in [(0, 2), (2, 2)] {
            let mut payload = Vec::new();
            assert_eq!(encode_page(&entries[start..], &mut payload), expected_count);
            let decoded: Vec<_> = decode_page(&payload, 0..BLOCK_LIMIT).unwrap().collect();
            assert_eq!(decoded, entries[start..][..expected_count]);
        }
    }
}
