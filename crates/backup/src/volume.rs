//! The requests that a backup sends to its snapshot, and a restore to its volume.

use std::ops::Range;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use pipevol_protocol::{
    ChangedRange, MAX_TRANSFER_BLOCKS, Operation, OperationError, OperationResult, Output,
    SnapshotId,
};

use crate::{BLOCK_BYTES, BackupError, Result};

/// For each pack. Scattered blocks need this depth, and a client bounds the bytes of large requests itself.
const CONCURRENT_OPERATION_COUNT: usize = 32;

/// A connection to one view of a volume. No payload exceeds 1 MiB.
pub trait VolumeClient: Send + Sync + 'static {
    fn execute_operation(
        &self,
        operation: Operation,
    ) -> impl Future<Output = OperationResult> + Send;

    /// The length that reads and writes should have at present.
    fn get_transfer_block_count(&self) -> u64 {
        MAX_TRANSFER_BLOCKS
    }
}

async fn execute_at(
    client: &impl VolumeClient,
    offset: u64,
    operation: Operation,
) -> Result<Output> {
    client.execute_operation(operation).await.map_err(|cause| BackupError::Volume { offset, cause })
}

/// Returns `None` if one of the snapshots no longer exists.
pub async fn list_changes(
    client: &impl VolumeClient,
    base: SnapshotId,
    Range { start: mut offset, end }: Range<u64>,
) -> Result<Option<Vec<ChangedRange>>> {
    let mut ranges = Vec::new();
    while offset < end {
        let operation =
            Operation::Diff { offset, length: end - offset, base, includes_allocation: false };
        match execute_at(client, offset, operation).await {
            Ok(Output::Diff(diff)) => {
                ranges.extend(diff.ranges);
                offset = diff.end;
            }
            Err(BackupError::Volume { cause: OperationError::AbsentSnapshot, .. }) => {
                return Ok(None);
            }
            result => unreachable!("a diff returned {:?}", result?),
        }
    }
    Ok(Some(ranges))
}

/// The changes from an empty volume.
pub async fn list_allocated(
    client: &impl VolumeClient,
    Range { start: mut offset, end }: Range<u64>,
) -> Result<Vec<ChangedRange>> {
    let mut ranges = Vec::new();
    while offset < end {
        let operation = Operation::BlockStatus { offset, length: end - offset };
        let Output::Extents(extents) = execute_at(client, offset, operation).await? else {
            unreachable!("a block status request returned no extents");
        };
        for extent in extents {
            let range = ChangedRange { offset, length: extent.length, is_zero: false };
            ranges.extend(extent.is_allocated.then_some(range));
            offset += extent.length;
        }
    }
    Ok(ranges)
}

/// Splits ascending blocks into runs that one request can carry. Returns the first block and the length of each.
pub fn split_into_runs(blocks: &[u32], transfer_block_count: u64) -> Vec<(u32, usize)> {
    // A power of two keeps each run within one stripe.
    let alignment = 1 << transfer_block_count.clamp(1, MAX_TRANSFER_BLOCKS).ilog2();
    let is_continued =
        |block: &u32, next: &u32| *next == block + 1 && !next.is_multiple_of(alignment);
    blocks.chunk_by(is_continued).map(|run| (run[0], run.len())).collect()
}

/// Yields the first block and the buffers of each run in `blocks`, which count from `base_offset`.
pub fn read_blocks(
    client: &impl VolumeClient,
    base_offset: u64,
    blocks: &[u32],
) -> impl Stream<Item = Result<(u32, Vec<Bytes>)>> {
    let read_run = move |(block, count): (u32, usize)| async move {
        let (offset, length) =
            (base_offset + u64::from(block) * BLOCK_BYTES, count as u64 * BLOCK_BYTES);
        match execute_at(client, offset, Operation::Read { offset, length }).await? {
            Output::Data(buffers) => Ok((block, buffers.into_vec())),
            output => unreachable!("a read returned {output:?}"),
        }
    };
    stream::iter(split_into_runs(blocks, client.get_transfer_block_count()))
        .map(read_run)
        .buffered(CONCURRENT_OPERATION_COUNT)
}

/// Each element of `writes` is an offset and its data.
pub async fn write_ranges(client: &impl VolumeClient, writes: Vec<(u64, Bytes)>) -> Result<()> {
    let write_range = |(offset, data)| async move {
        execute_at(client, offset, Operation::Write { offset, data, is_durable: false })
            .await
            .map(drop)
    };
    stream::iter(writes)
        .map(write_range)
        .buffer_unordered(CONCURRENT_OPERATION_COUNT)
        .try_collect()
        .await
}

/// `offset` is for the error message.
pub async fn flush_volume(client: &impl VolumeClient, offset: u64) -> Result<()> {
    execute_at(client, offset, Operation::Flush).await.map(drop)
}
