//! Reproducible volume contents.

use std::ops::Range;

use pipevol_bench::{BlockClient, ClientError};
use rustix::io::Errno;

use super::MIB;

pub const BLOCK_BYTES: u64 = pipevol_protocol::BLOCK_SIZE as u64;

/// Contents in which each block is unique to its offset and to this number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pattern(pub u64);

impl Pattern {
    pub const ZEROS: Self = Self(0);

    /// `range` is aligned to blocks.
    pub fn generate_bytes(self, range: Range<u64>) -> Vec<u8> {
        let generate_block = |offset: u64| {
            let offset = if self == Self::ZEROS { 0 } else { offset };
            [self.0.to_le_bytes(), offset.to_le_bytes()].concat().repeat(BLOCK_BYTES as usize / 16)
        };
        range.step_by(BLOCK_BYTES as usize).map(generate_block).collect::<Vec<_>>().concat()
    }
}

/// Writes and flushes.
#[track_caller]
pub fn write_pattern(uri: &str, range: Range<u64>, pattern: Pattern) {
    try_write_pattern(uri, range, pattern).unwrap();
}

pub fn try_write_pattern(
    uri: &str,
    range: Range<u64>,
    pattern: Pattern,
) -> Result<(), ClientError> {
    let mut client = BlockClient::connect(uri)?;
    for chunk in split_range(range) {
        client.write_at(chunk.start, &pattern.generate_bytes(chunk))?;
    }
    client.flush()
}

#[track_caller]
pub fn assert_pattern(uri: &str, range: Range<u64>, pattern: Pattern) {
    let mut client = BlockClient::connect(uri).unwrap();
    for chunk in split_range(range) {
        let data = client.read_at(chunk.start, (chunk.end - chunk.start) as u32).unwrap();
        assert!(data == pattern.generate_bytes(chunk.clone()), "{chunk:?} is not {pattern:?}");
    }
}

pub fn read_block(uri: &str, offset: u64) -> Result<Vec<u8>, ClientError> {
    BlockClient::connect(uri)?.read_at(offset, BLOCK_BYTES as u32)
}

#[track_caller]
pub fn assert_errno<T>(result: Result<T, ClientError>, expected: Errno) {
    match result.map(drop) {
        Err(ClientError::Failed { errno, .. }) if errno as i32 == expected.raw_os_error() => {}
        result => panic!("expected {expected}, got {result:?}"),
    }
}

fn split_range(Range { start, end }: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    (start..end).step_by(MIB as usize).map(move |offset| offset..end.min(offset + MIB))
}
