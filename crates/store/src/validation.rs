//! Checks requests against the store's limits before they have any effect.

use std::ops::Range;

use pipevol_protocol::{
    BLOCK_SIZE, BlockData, BlockIndex, BlockRange, BlockRun, Catalog, EncodedRecordCopy,
    MAX_FRAME_BLOCKS, MAX_LIST_LENGTH, MAX_SNAPSHOT_COUNT, MAX_TRANSFER_BLOCKS, Mutation,
    StoreError, StoreRequest, VolumeId,
};

use crate::Result;
use crate::index::{BLOCK_LIMIT, Block};
use crate::manifest::StoreMetadata;

/// Bounds the lists in a request that the protocol bounds only by the size of a frame.
const MAX_ITEM_COUNT: usize = 4 * MAX_LIST_LENGTH as usize;

/// The part of `range` that can hold blocks.
pub fn clamp_range(range: &BlockRange) -> Range<Block> {
    let clamp = |block: BlockIndex| block.min(BLOCK_LIMIT.into()) as Block;
    clamp(range.start)..clamp(range.end)
}

macro_rules! require {
    ($condition:expr, $($message:tt)*) => {
        if !$condition {
            return Err(StoreError::InvalidRequest(format!($($message)*)));
        }
    };
}

/// Checks `request`, and advances `metadata` past it. `volume` is the store's own.
pub fn accept_request(
    metadata: &mut StoreMetadata,
    request: &StoreRequest,
    volume: VolumeId,
) -> Result<()> {
    let state = &mut metadata.state;
    match request {
        StoreRequest::Mutate { first_sequence, mutations } => {
            let expected = state.position.sequence.successor();
            require!(
                *first_sequence == expected,
                "got sequence {first_sequence}, expected {expected}"
            );
            for mutation in mutations {
                state.position.sequence = state.position.sequence.successor();
                match mutation {
                    Mutation::Write { first_block, data } => {
                        check_data(data)?;
                        check_extent(*first_block, data.block_count(), MAX_TRANSFER_BLOCKS)?;
                    }
                    Mutation::Trim(range) => check_blocks(range, u64::MAX)?,
                    Mutation::ChangeCatalog(change) => {
                        state.catalog.apply_change(*change, state.position.sequence);
                        check_catalog(&state.catalog)?;
                    }
                }
            }
        }
        StoreRequest::Read { range, .. } => check_blocks(range, MAX_TRANSFER_BLOCKS)?,
        StoreRequest::ListAllocated { range, .. }
        | StoreRequest::ListChanged { range, .. }
        | StoreRequest::ListDifferences { range, .. } => {
            check_ranges(std::slice::from_ref(range))?;
        }
        StoreRequest::Scan { ranges, limit, reuse, .. } => {
            let entry_limit = reuse.map_or(0, |reuse| reuse.entry_limit);
            require!(
                entry_limit <= MAX_LIST_LENGTH,
                "scan entry_limit {entry_limit} exceeds {MAX_LIST_LENGTH}"
            );
            require!(
                (1..=MAX_LIST_LENGTH).contains(limit),
                "scan limit {limit} is not in 1..={MAX_LIST_LENGTH}"
            );
            require!(
                ranges.is_sorted_by(|range, next| range.end <= next.start),
                "scan ranges overlap or descend"
            );
            check_ranges(ranges)?;
        }
        StoreRequest::ReadVersions { keys, .. } => {
            check_extent(0, keys.len() as u64, MAX_FRAME_BLOCKS)?;
            keys.iter().try_for_each(|key| check_extent(key.block, 1, 1))?;
        }
        StoreRequest::Repair { ranges, versions, .. } => {
            check_ranges(ranges)?;
            let (mut remaining_count, head) = (MAX_ITEM_COUNT as u64, state.catalog.head);
            for (key, run) in versions {
                require!(
                    key.generation <= head,
                    "generation {} is above the head, {head}",
                    key.generation
                );
                check_extent(key.block, run.block_count(), remaining_count)?;
                remaining_count -= run.block_count();
                require!(!matches!(run, BlockRun::Fetched(_)), "block {} has no data", key.block);
                if let BlockRun::Data(data) = run {
                    check_data(data)?;
                }
            }
        }
        StoreRequest::Reset(replacement) => {
            let sequence = replacement.position.sequence;
            require!(sequence.0 < 1 << 63, "sequence {sequence} is too high");
            check_catalog(&replacement.catalog)?;
            *state = (**replacement).clone();
        }
        StoreRequest::SetLineage(lineage) => state.lineage = lineage.clone(),
        StoreRequest::SetRecordCopy(copy) => {
            let (size_bytes, max_bytes) = (copy.0.len(), EncodedRecordCopy::MAX_BYTES);
            require!(
                size_bytes <= max_bytes,
                "a record copy of {size_bytes} bytes exceeds the limit of {max_bytes}"
            );
            metadata.record_copy = copy.clone();
        }
        StoreRequest::SetLostRange { range, .. } => {
            check_blocks(&range.blocks, u64::MAX)?;
            let trim_count = range.trimmed_generations.len();
            require!(
                trim_count <= MAX_ITEM_COUNT,
                "{trim_count} trimmed generations exceed the limit of {MAX_ITEM_COUNT}"
            );
        }
        StoreRequest::SetFence(fence) => metadata.fence = *fence,
        StoreRequest::Clone { volume: target, .. }
        | StoreRequest::CloneHead { volume: target, .. } => {
            require!(*target != volume, "volume {volume} cannot be its own clone");
        }
        StoreRequest::Sync { .. }
        | StoreRequest::SyncAll { .. }
        | StoreRequest::Checkpoint { .. }
        | StoreRequest::GetUsage { .. }
        | StoreRequest::RecordDamage
        | StoreRequest::ClearDamage { .. }
        | StoreRequest::Discard => {}
    }
    Ok(())
}

fn check_data(data: &BlockData) -> Result<()> {
    let (byte_count, checksum_count) = (data.bytes.len(), data.checksums.len());
    require!(
        byte_count == checksum_count * BLOCK_SIZE,
        "{byte_count} bytes have {checksum_count} checksums"
    );
    Ok(())
}

fn check_extent(first_block: BlockIndex, block_count: u64, max_count: u64) -> Result<()> {
    require!(block_count <= max_count, "{block_count} blocks exceed the limit of {max_count}");
    let end = first_block.saturating_add(block_count);
    require!(end <= BLOCK_LIMIT.into(), "blocks {first_block}..{end} pass block {BLOCK_LIMIT}");
    Ok(())
}

fn check_blocks(range: &BlockRange, max_count: u64) -> Result<()> {
    check_ranges(std::slice::from_ref(range))?;
    check_extent(range.start, range.end - range.start, max_count)
}

fn check_ranges(ranges: &[BlockRange]) -> Result<()> {
    require!(
        ranges.len() <= MAX_ITEM_COUNT,
        "{} ranges exceed the limit of {MAX_ITEM_COUNT}",
        ranges.len()
    );
    for range in ranges {
        require!(range.start <= range.end, "range {range:?} ends before it starts");
    }
    Ok(())
}

pub fn check_catalog(catalog: &Catalog) -> Result<()> {
    let Catalog { head, snapshots, branches, .. } = catalog;
    require!(snapshots.len() <= MAX_SNAPSHOT_COUNT, "more than {MAX_SNAPSHOT_COUNT} snapshots");
    require!(head.0 < u32::MAX - 1, "generation {head} is too high");
    let is_ordered = catalog.iter_views().is_sorted_by(|view, next| view < next)
        && branches.is_sorted_by(|branch, next| branch.first < next.first)
        && branches.iter().all(|branch| branch.parent < branch.first && branch.first <= *head);
    require!(is_ordered, "the catalog's generations are out of order");
    Ok(())
}
