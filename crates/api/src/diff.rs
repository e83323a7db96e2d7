//! The ranges that differ between two snapshots of a volume.

use std::sync::Arc;

use pipevol_protocol::{BLOCK_SIZE, ChangedRange, SnapshotId};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The most ranges in one page.
pub const MAX_DIFF_RANGE_COUNT: usize = 65_536;
const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DiffQuery {
    /// The snapshot to compare with, which is usually the older one.
    pub base: String,
    /// The `next` value of the previous page.
    pub after: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DiffPage {
    /// Ascending and disjoint multiples of 4 KiB. A page may have none, and a range may continue on the next page.
    pub ranges: Vec<ChangedRange>,
    /// This page and the earlier ones describe the bytes below this offset.
    pub end_offset: u64,
    /// The size of the snapshot.
    pub size_bytes: u64,
    /// The `after` parameter of the next page. The last page has none.
    pub next: Option<String>,
}

/// Asks a controller node for the page that starts at `offset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiffRequest {
    pub base: SnapshotId,
    pub snapshot: SnapshotId,
    pub offset: u64,
    pub size_bytes: u64,
}

/// A page in a node's report, where a range takes about 5 bytes of JSON instead of 55.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedDiffPage {
    /// For each range, the blocks since the previous one, and then twice its block count plus `is_zero`.
    numbers: Arc<[u32]>,
    pub end_offset: u64,
}

impl EncodedDiffPage {
    /// `ranges` are ascending and disjoint, and consist of whole blocks.
    pub fn encode(ranges: &[ChangedRange], end_offset: u64) -> Self {
        let mut previous_end = 0;
        let numbers = ranges.iter().flat_map(|range| {
            let gap = range.offset - std::mem::replace(&mut previous_end, range.get_end());
            [gap / BLOCK_BYTES, 2 * range.length / BLOCK_BYTES + u64::from(range.is_zero)]
        });
        let narrow = |number| u32::try_from(number).expect("a volume has at most 2^30 blocks");
        Self { numbers: numbers.map(narrow).collect(), end_offset }
    }

    pub fn decode_ranges(&self) -> Vec<ChangedRange> {
        let mut previous_end = 0;
        let decode_range = |&[gap, count]: &[u32; 2]| {
            let offset = previous_end + u64::from(gap) * BLOCK_BYTES;
            let length = u64::from(count / 2) * BLOCK_BYTES;
            previous_end = offset + length;
            ChangedRange { offset, length, is_zero: count % 2 == 1 }
        };
        self.numbers.as_chunks().0.iter().map(decode_range).collect()
    }
}

#[cfg(test)]
mod tests {
    use pipevol_protocol::MAX_VOLUME_BYTES;

    use super::*;

    #[test]
    fn encoding_keeps_the_largest_offsets_and_lengths() {
        let build_range = |offset, length, is_zero| ChangedRange { offset, length, is_zero };
        for ranges in [
            vec![build_range(0, MAX_VOLUME_BYTES, true)],
            vec![build_range(4096, 8192, true), build_range(MAX_VOLUME_BYTES - 4096, 4096, false)],
        ] {
            assert_eq!(EncodedDiffPage::encode(&ranges, MAX_VOLUME_BYTES).decode_ranges(), ranges);
        }
    }
}
