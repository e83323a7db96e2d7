//! Checks decoded metadata against the invariants that the store's loops and indexing rely on.
//!
//! A checksum shows only that the bytes are those that were written. If a faulty writer stored them,
//! the result must be a damaged replica, which is rebuilt, and not a process that aborts or hangs.

use std::ops::Range;

use pipevol_protocol::ShardState;

use crate::Result;
use crate::envelope::Structure;
use crate::index::entry::Entry;
use crate::index::lost::LostRanges;
use crate::index::object::ObjectRef;
use crate::index::page::MAX_PAGE_ENTRIES;
use crate::index::retained::RetainedRuns;
use crate::index::retained_repairs::RetainedRepairs;
use crate::index::run::{Descriptor, PageRef, Run};
use crate::index::{BLOCK_LIMIT, Block, Index, SegmentUsage};
use crate::log::record::LogOperation;
use crate::slot::{MAX_FILE_COUNT, MAX_FILE_SLOTS};
use crate::space::bitmap::Bitmap;
use crate::superblock::Superblock;
use crate::validation::check_catalog;

/// No store reaches this sequence or log number, and none overflows from it.
const MAX_COUNTER: u64 = 3 << 62;
/// About four times the manifest of the largest store.
const MAX_MANIFEST_BYTES: u64 = 64 << 20;
/// A base and two deltas.
const MAX_RUN_COUNT: usize = 3;
/// A merge squares the entry count of a run.
const MAX_RUN_ENTRIES: u64 = 1 << 30;

fn require(structure: Structure, is_valid: bool, defect: &str) -> Result<()> {
    is_valid.then_some(()).ok_or_else(|| structure.build_damage_error(&format!("has {defect}")))
}

pub fn check_superblock(superblock: &Superblock) -> Result<()> {
    require(Structure::Superblock, superblock.log_number < MAX_COUNTER, "an invalid log number")?;
    let manifest_bytes = superblock.manifest.map_or(0, |manifest| manifest.size_bytes);
    require(Structure::Superblock, manifest_bytes <= MAX_MANIFEST_BYTES, "an invalid manifest size")
}

pub fn check_state(structure: Structure, state: &ShardState) -> Result<()> {
    require(structure, state.position.sequence.0 < MAX_COUNTER, "an invalid sequence")?;
    require(structure, check_catalog(&state.catalog).is_ok(), "an invalid catalog")
}

pub fn check_index(Index { partitions, segments, used_pages, .. }: &Index) -> Result<()> {
    let is_valid_object = |ObjectRef { pages, .. }: &ObjectRef| {
        !pages.is_empty() && pages.iter().all(|page| page.file_number() < used_pages.len())
    };
    let is_valid_run = |run: &Run| {
        is_valid_object(&run.descriptor) && run.entry_count.max(run.zero_count) <= MAX_RUN_ENTRIES
    };
    let is_valid_usage = |usage: &SegmentUsage| {
        usage.used_count <= usage.used_end
            && usage.used_end <= MAX_FILE_SLOTS
            && usage.bitmap.iter().all(is_valid_object)
    };
    let end = partitions.iter().try_fold(0, |start, partition| {
        let is_valid = partition.range.start == start
            && !partition.range.is_empty()
            && partition.runs.len() <= MAX_RUN_COUNT
            && partition.runs.iter().all(is_valid_run);
        is_valid.then_some(partition.range.end)
    });
    require(Structure::Manifest, end == Some(BLOCK_LIMIT), "an invalid partition")?;
    require(Structure::Manifest, segments.iter().all(is_valid_usage), "an invalid segment usage")
}

pub fn check_operation(operation: &LogOperation) -> Result<()> {
    let is_valid_range =
        |range: &Range<Block>| range.start <= range.end && range.end <= BLOCK_LIMIT;
    let has_valid_blocks = match operation {
        LogOperation::Write { first_block, locations } => {
            *first_block as usize + locations.len() <= BLOCK_LIMIT as usize
        }
        LogOperation::Trim(range)
        | LogOperation::Prune(range)
        | LogOperation::MarkBackdatedLost(range) => is_valid_range(range),
        LogOperation::ReplaceLostRanges { range, lost_ranges } => {
            check_lost_ranges(Structure::LogRecord, lost_ranges, range)?;
            is_valid_range(range)
        }
        LogOperation::UpdateLostRanges { range, lost_ranges, added } => {
            check_lost_ranges(Structure::LogRecord, lost_ranges, range)?;
            added.iter().try_for_each(|added| check_retained_runs(Structure::LogRecord, added))?;
            is_valid_range(range)
        }
        LogOperation::RetainRepairs { range, lost_ranges, runs, repairs } => {
            check_lost_ranges(Structure::LogRecord, lost_ranges, range)?;
            check_retained_runs(Structure::LogRecord, runs)?;
            check_retained_repairs(Structure::LogRecord, repairs)?;
            is_valid_range(range)
        }
        LogOperation::RestoreVersions { range, entries, .. } => {
            is_valid_range(range) && entries.iter().all(|entry| range.contains(&entry.block))
        }
        LogOperation::Repair { ranges, entries } => {
            ranges.iter().all(is_valid_range)
                && entries.iter().all(|entry| entry.block < BLOCK_LIMIT)
        }
        LogOperation::Reset(state) => {
            return check_state(Structure::LogRecord, &(**state).clone().into());
        }
        _ => true,
    };
    require(Structure::LogRecord, has_valid_blocks, "an invalid block range")?;
    let has_valid_slots =
        operation.iter_data().all(|data| data.slot.file_number() < MAX_FILE_COUNT);
    require(Structure::LogRecord, has_valid_slots, "an invalid slot")
}

pub fn is_valid_descriptor(Descriptor { pages, .. }: Descriptor<'_>) -> bool {
    let is_valid_page = |page: &PageRef| {
        page.first_block <= page.last_block
            && page.last_block.get() < BLOCK_LIMIT
            && page.entry_count.get() as usize <= MAX_PAGE_ENTRIES
    };
    pages.iter().all(is_valid_page)
        && pages.is_sorted_by(|page, next| page.last_block <= next.first_block)
}

/// `entries` are those that consecutive pages of one run returned for `range`.
pub fn are_valid_entries(entries: &[Entry], range: &Range<Block>) -> bool {
    let mut ends = entries.first().into_iter().chain(entries.last());
    let pack_key = |entry: &Entry| u64::from(entry.block) << 32 | u64::from(entry.generation.0);
    entries.is_sorted_by(|entry, next| pack_key(entry) < pack_key(next))
        && ends.all(|entry| range.contains(&entry.block))
}

pub fn is_valid_bitmap(bitmap: &Bitmap, usage: &SegmentUsage) -> bool {
    (bitmap.count_members(), bitmap.get_end()) == (usage.used_count, usage.used_end)
}

pub fn check_lost_ranges(
    structure: Structure,
    lost_ranges: &LostRanges,
    bounds: &Range<Block>,
) -> Result<()> {
    let end = lost_ranges.iter().try_fold(bounds.start, |end, extent| {
        (end <= extent.blocks.start && !extent.blocks.is_empty()).then_some(extent.blocks.end)
    });
    require(structure, end.is_some_and(|end| end <= bounds.end), "an invalid lost range")
}

pub fn check_retained_runs(structure: Structure, retained: &RetainedRuns) -> Result<()> {
    let RetainedRuns { runs, scope, previous_losses, .. } = retained;
    check_lost_ranges(structure, scope, &(0..BLOCK_LIMIT))?;
    check_lost_ranges(structure, previous_losses, &(0..BLOCK_LIMIT))?;
    let has_pages = runs.iter().all(|run| !run.descriptor.pages.is_empty());
    require(structure, has_pages && runs.len() <= MAX_RUN_COUNT, "an invalid retained run")
}

pub fn check_retained_repairs(structure: Structure, repairs: &RetainedRepairs) -> Result<()> {
    let is_valid = are_valid_entries(&repairs.entries, &(0..BLOCK_LIMIT))
        && are_valid_entries(&repairs.zeros, &(0..BLOCK_LIMIT))
        && repairs.zeros.iter().all(Entry::is_zero);
    require(structure, is_valid, "an invalid retained repair")
}
