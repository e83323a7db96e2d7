//! The index from `(block, generation)` to slot and checksum.
//!
//! The block space is cut into partitions. Each has a base run and up to two delta runs, which
//! are immutable, sorted and paged; newer changes are in the memtables. A write looks nothing up:
//! the slot that it replaces is found when the two entries meet in a merge.

mod arena;
mod block_map;
mod covering_changes;
pub mod entry;
pub mod lookup;
pub mod lost;
pub mod memtable;
pub mod object;
pub mod overlay;
pub mod page;
pub mod page_reuse;
pub mod reader;
pub mod retained;
pub mod retained_repairs;
pub mod run;
pub mod run_builder;
pub mod visibility;
pub mod window;

use std::ops::Range;

use pipevol_protocol::Sequence;
use serde::{Deserialize, Serialize};

use self::object::ObjectRef;
use self::run::Run;
use crate::space::bitmap::Bitmap;
use crate::stored::StoredSequence;

/// A validated block index.
pub type Block = u32;
pub const BLOCK_LIMIT: Block = pipevol_protocol::BLOCK_LIMIT as Block;

/// The smallest range that contains the ascending `ranges`.
pub fn get_span(ranges: &[Range<Block>]) -> Option<Range<Block>> {
    Some(ranges.first()?.start..ranges.last()?.end)
}

pub fn intersect_ranges(first: &Range<Block>, second: &Range<Block>) -> Range<Block> {
    first.start.max(second.start)..first.end.min(second.end)
}

/// `items.partition_point(predicate)`, trying `guess` first. In dense data the guess is right,
/// which spares the cache misses of a search.
fn find_partition_point<T>(items: &[T], guess: usize, predicate: impl Fn(&T) -> bool) -> usize {
    let (before, after) = items.split_at(guess.min(items.len()));
    if before.last().is_none_or(&predicate) && !after.first().is_some_and(&predicate) {
        return before.len();
    }
    items.partition_point(predicate)
}

/// No block in `range` has a change above `stamp` in the layer that this value came from.
#[derive(Clone, Debug)]
pub struct StampedRange {
    pub range: Range<Block>,
    pub stamp: Sequence,
}

impl StampedRange {
    pub fn clip_to(&self, range: &Range<Block>) -> Option<Self> {
        let range = intersect_ranges(&self.range, range);
        (!range.is_empty()).then_some(Self { range, stamp: self.stamp })
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Partition {
    pub range: Range<Block>,
    /// The base, then the deltas from oldest to newest.
    pub runs: Vec<Run>,
    /// Stamps all of `range`. It is the highest stamp of the runs when they last became empty.
    #[serde(with = "StoredSequence")]
    pub floor_stamp: Sequence,
    /// A sweep has yet to merge this partition.
    pub needs_sweep: bool,
}

/// Which slots of a segment the index refers to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SegmentUsage {
    pub used_count: u32,
    /// The highest used offset plus one.
    pub used_end: u32,
    /// `None` if no slot is used.
    pub bitmap: Option<ObjectRef>,
}

/// The result of a checkpoint. Its pages and slots are not reused while a reader holds it.
#[derive(Debug)]
pub struct Index {
    /// They cover all blocks, in ascending order.
    pub partitions: Vec<Partition>,
    pub segments: Vec<SegmentUsage>,
    /// For each index file, the pages that this index occupies.
    pub used_pages: Vec<Bitmap>,
    /// `segments` and `used_pages` include the space of retained runs, until a recount without any.
    pub has_retained_space: bool,
}

impl Default for Index {
    fn default() -> Self {
        let partition = Partition { range: 0..BLOCK_LIMIT, ..Partition::default() };
        Self {
            partitions: vec![partition],
            segments: Vec::new(),
            used_pages: Vec::new(),
            has_retained_space: false,
        }
    }
}

impl Index {
    pub fn find_partition(&self, block: Block) -> &Partition {
        &self.partitions[self.partitions.partition_point(|partition| partition.range.end <= block)]
    }

    pub fn needs_sweep(&self) -> bool {
        self.partitions.iter().any(|partition| partition.needs_sweep)
    }

    /// An upper bound on the used slots whose replacement no merge has found yet.
    pub fn count_delta_entries(&self) -> u64 {
        let deltas = self.partitions.iter().flat_map(|partition| partition.runs.iter().skip(1));
        deltas.map(|run| run.entry_count).sum()
    }

    pub fn estimate_memory_bytes(&self) -> u64 {
        let partition_bytes = size_of::<Partition>() + 3 * size_of::<Run>();
        let bitmap_bytes: usize = self.used_pages.iter().map(|pages| pages.as_bytes().len()).sum();
        (self.partitions.len() * partition_bytes + size_of_val(&*self.segments) + bitmap_bytes)
            as u64
    }
}
