//! Reads block data from the segments.

use bytes::Bytes;
use pipevol_protocol::{BLOCK_SIZE, BlockData, BlockRun, Checksum};
use smallvec::SmallVec;

use crate::context::Context;
use crate::directory::{ReadResult, ReadSource};
use crate::disk::{DiskError, FileKind};
use crate::index::entry::Location;
use crate::slot::{Slot, read_extent, read_slots, reread_slots};

/// The time to read and hash one block, where the driver reads inline.
pub const BLOCK_COST_NS: usize = 1000;
/// The most blocks that background work reads at once.
pub const CHUNK_BLOCKS: usize = 128;

/// Returns the blocks at `locations` with their stored checksums, unverified.
pub async fn read_blocks(context: &Context, locations: &[Location]) -> SmallVec<[BlockRun; 1]> {
    let is_written =
        |location: &Location| context.log.borrow().writeback.find_block(location.slot).is_none();
    let is_same_extent = |location: &Location, next: &Location| {
        (location.slot.precedes(next.slot, 1) && is_written(location) && is_written(next))
            || (location.slot == next.slot && !next.slot.has_data())
    };
    let start_read = |extent: &[Location]| {
        let (directory, first) = (context.get_read_directory(locations.len()), extent[0].slot);
        // A reply that waits for its link must not occupy the staging ring.
        let unwritten = context
            .log
            .borrow()
            .writeback
            .find_block(first)
            .map(|block| Bytes::copy_from_slice(&block));
        let read = (first.has_data() && unwritten.is_none()).then(|| {
            read_extent(directory, FileKind::Segment, first, extent.len(), ReadSource::PageCache)
        });
        (unwritten, read)
    };
    let reads: SmallVec<[_; 1]> =
        locations.chunk_by(is_same_extent).map(|extent| (extent, start_read(extent))).collect();
    let mut runs = SmallVec::new();
    for (extent, (mut bytes, read)) in reads {
        let block_count = extent.len() as u32;
        if let Some(read) = read {
            match read.await {
                Ok(read_bytes) => bytes = Some(read_bytes),
                Err(error) => {
                    runs.extend(Box::pin(reread_blocks(context, extent, error)).await);
                    continue;
                }
            }
        }
        let Some(mut bytes) = bytes else {
            runs.push(match extent[0].slot {
                Slot::ZERO => BlockRun::Zero(block_count),
                Slot::LOST => BlockRun::Lost(block_count),
                _ => BlockRun::Absent(block_count),
            });
            continue;
        };
        let read_count = bytes.len() / BLOCK_SIZE;
        bytes.truncate(read_count * BLOCK_SIZE);
        if read_count > 0 {
            let checksums = extent[..read_count].iter().map(|location| location.checksum).collect();
            runs.push(BlockRun::Data(BlockData { checksums, bytes }));
        }
        if read_count < extent.len() {
            runs.push(BlockRun::Absent(block_count - read_count as u32));
        }
    }
    runs
}

/// An unreadable block is `Absent`. The controller then reads another replica, and repairs this one.
async fn reread_blocks(context: &Context, extent: &[Location], error: DiskError) -> Vec<BlockRun> {
    let (directory, first, source) = (context.directory(), extent[0].slot, ReadSource::PageCache);
    let blocks =
        reread_slots(directory, FileKind::Segment, first, extent.len(), source, error).await;
    let build_run = |(location, block): (&Location, _)| match block {
        Ok(Some(bytes)) => BlockRun::Data(BlockData {
            checksums: [location.checksum].into_iter().collect(),
            bytes,
        }),
        _ => BlockRun::Absent(1),
    };
    std::iter::zip(extent, blocks).map(build_run).collect()
}

/// Whether each of `locations`, which all have data, holds bytes that match its checksum.
pub async fn verify_blocks(
    context: &Context,
    locations: &[Location],
    source: ReadSource,
) -> Vec<ReadResult<bool>> {
    let mut results = Vec::with_capacity(locations.len());
    for chunk in locations.chunks(CHUNK_BLOCKS) {
        let slots: Vec<_> = chunk.iter().map(|location| location.slot).collect();
        let unwritten = Vec::from_iter(
            slots.iter().map(|slot| context.log.borrow().writeback.find_block(*slot)),
        );
        let blocks =
            read_slots(context.get_read_directory(slots.len()), FileKind::Segment, &slots, source)
                .await;
        results.extend(std::iter::zip(chunk, blocks).zip(unwritten).map(
            |((location, block), unwritten)| {
                Ok(unwritten
                    .map_or(block, |bytes| Ok(Some(bytes)))?
                    .is_some_and(|bytes| Checksum::compute(&bytes) == location.checksum))
            },
        ));
        context.scheduler.charge_work(chunk.len() * BLOCK_COST_NS).await;
    }
    results
}
