//! Self-describing data. Each sector names its write, its own index, and the sectors of its block
//! that the write covered. The remaining bytes are a function of those three fields.

use std::fmt;
use std::ops::Range;

use pipevol_protocol::BLOCK_SIZE;

use crate::{OperationId, ReadAnomaly};

/// The alignment of every checked request.
pub const SECTOR_SIZE: u64 = 512;
pub(crate) const SECTORS_PER_BLOCK: usize = BLOCK_SIZE / SECTOR_SIZE as usize;

type Sector = [u8; SECTOR_SIZE as usize];
const ZERO_SECTOR: Sector = [0; SECTOR_SIZE as usize];

/// What a sector holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value {
    Zero,
    Write(OperationId),
}

impl Value {
    /// The value of each sector of `data`, which the checker has accepted as the reply to a read.
    pub fn decode_sectors(data: &[u8]) -> impl Iterator<Item = Self> {
        data.as_chunks().0.iter().map(|sector: &Sector| {
            match u64::from_le_bytes(sector.as_chunks().0[0]) {
                0 => Self::Zero,
                id => Self::Write(OperationId(id)),
            }
        })
    }
}

impl fmt::Display for Value {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Zero => write!(formatter, "zeros"),
            Self::Write(id) => write!(formatter, "the data of write {id}"),
        }
    }
}

/// The sectors of one block that a request covers.
#[derive(Clone, Debug)]
pub(crate) struct BlockPart {
    pub block: u64,
    pub sectors: Range<usize>,
}

impl BlockPart {
    fn get_sector_index(&self, sector: usize) -> u64 {
        self.block * SECTORS_PER_BLOCK as u64 + sector as u64
    }
}

pub(crate) fn split_into_blocks(bytes: Range<u64>) -> impl Iterator<Item = BlockPart> {
    let block_size = BLOCK_SIZE as u64;
    let parts = (bytes.start / block_size..bytes.end.div_ceil(block_size)).map(move |block| {
        let get_sector = |offset: u64| {
            (offset.saturating_sub(block * block_size).min(block_size) / SECTOR_SIZE) as usize
        };
        BlockPart { block, sectors: get_sector(bytes.start)..get_sector(bytes.end) }
    });
    parts.filter(|part| !part.sectors.is_empty())
}

fn encode_sector(header: [u64; 3]) -> Sector {
    let mut sector = ZERO_SECTOR;
    let mut state = 0u64;
    let (header_words, body_words) = sector.as_chunks_mut().0.split_at_mut(header.len());
    for (word, field) in header_words.iter_mut().zip(header) {
        *word = field.to_le_bytes();
        state = (state ^ field).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
    }
    let increment = state | 1;
    for word in body_words {
        state = state.wrapping_add(increment);
        *word = state.to_le_bytes();
    }
    sector
}

pub(crate) fn encode_write(id: OperationId, bytes: Range<u64>) -> Vec<u8> {
    let mut data = Vec::with_capacity((bytes.end - bytes.start) as usize);
    for part in split_into_blocks(bytes) {
        let mask = (1 << part.sectors.end) - (1 << part.sectors.start);
        for sector in part.sectors.clone() {
            data.extend_from_slice(&encode_sector([id.0, part.get_sector_index(sector), mask]));
        }
    }
    data
}

/// What one read returned for one block.
pub(crate) struct Observation {
    pub sectors: Range<usize>,
    /// `Zero` outside `sectors`.
    pub values: [Value; SECTORS_PER_BLOCK],
}

/// Decodes the bytes of `part`, and checks that some order of whole writes produces them.
pub(crate) fn decode_block(part: &BlockPart, data: &[u8]) -> Result<Observation, ReadAnomaly> {
    let mut values = [Value::Zero; SECTORS_PER_BLOCK];
    let mut masks = [0; SECTORS_PER_BLOCK];
    for (sector, bytes) in part.sectors.clone().zip(data.as_chunks().0) {
        if *bytes == ZERO_SECTOR {
            continue;
        }
        let header @ [id, sector_index, mask] =
            std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]));
        if *bytes != encode_sector(header) {
            return Err(ReadAnomaly::Corrupt { sector });
        }
        let value = Value::Write(OperationId(id));
        if sector_index != part.get_sector_index(sector) {
            let written_offset = sector_index * SECTOR_SIZE;
            return Err(ReadAnomaly::Misdirected { value, written_offset });
        }
        // Whichever of two writes is later hides the other wherever they overlap.
        let conflict = (part.sectors.start..sector).find(|other| {
            values[*other] != value && mask >> other & 1 == 1 && masks[*other] >> sector & 1 == 1
        });
        if let Some(other) = conflict {
            return Err(ReadAnomaly::Torn { value: values[other], write: OperationId(id) });
        }
        (values[sector], masks[sector]) = (value, mask);
    }
    Ok(Observation { sectors: part.sectors.clone(), values })
}
