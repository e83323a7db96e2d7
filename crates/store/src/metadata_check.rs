//! Finds a bad copy of the superblock, the manifest, the log or the journal's markers while the store is
//! open, and so before the other copy is needed.

use std::ops::Range;

use pipevol_protocol::BLOCK_SIZE;

use crate::Result;
use crate::context::Context;
use crate::damage::retry_read;
use crate::directory::{AbsentFile, ReadSource, await_all};
use crate::disk::{FileCopies, FileId};
use crate::envelope::{OVERHEAD_BYTES, Structure};
use crate::journal::format::MARKER_FILE_COUNT;
use crate::journal::request::JournalOperation;
use crate::log::commit::start_journal_request;
use crate::log::record::{LogOperation, get_log_files};
use crate::log::sync::sync_all_batches;
use crate::maintenance::{request_checkpoint, wait_for_checkpoint};
use crate::manifest::get_manifest_files;
use crate::scheduler::join_all;
use crate::superblock::{SUPERBLOCK_FILES, Superblock};

/// The first write to each pair of deleted files fails, and only closes them.
const MARKER_REPAIR_ATTEMPT_COUNT: usize = 3;

/// The reads run concurrently, because the controller times the scan that waits for them.
pub async fn repair_metadata(context: &Context) {
    let marker_repair = repair_markers(context);
    repair_store_files(context).await;
    // The journal logs and repeats a failed write.
    marker_repair.await;
}

/// Starts at once. Returns whether the marker files are intact, or the store does not use the journal.
fn repair_markers(context: &Context) -> impl Future<Output = bool> {
    let uses_journal = context.superblock.borrow().current.journal.is_some();
    let repairs =
        Vec::from_iter((0..MARKER_FILE_COUNT).filter(|_| uses_journal).map(|number| {
            start_journal_request(context, JournalOperation::RepairMarkers { number })
        }));
    async move { await_all("repair markers", repairs, AbsentFile::Fail).await.is_ok() }
}

/// Stops using a journal whose markers cannot be repaired, until the next open. Without its markers, the
/// store would open as rolled back after a reboot.
pub async fn leave_damaged_journal(context: &Context) {
    for _ in 0..MARKER_REPAIR_ATTEMPT_COUNT {
        if repair_markers(context).await {
            return;
        }
    }
    let (volume, shard) = (context.key.volume, context.key.shard);
    tracing::warn!(%volume, %shard, "the journal cannot write its markers, so the store flushes to its own files");
    context.superblock.borrow_mut().current.journal = None;
    context.execute_operation(&LogOperation::Padding);
    sync_all_batches(context).await;
}

/// A checkpoint replaces all three. A concurrent write can look like damage, which costs only that.
async fn repair_store_files(context: &Context) {
    let Superblock { manifest, log_number, durable_marker, .. } =
        context.superblock.borrow().current;
    let manifest_bytes = manifest.map_or(0, |manifest| manifest.size_bytes);
    for (structure, files, size_bytes) in [
        (Structure::Superblock, SUPERBLOCK_FILES, 1),
        (Structure::Manifest, get_manifest_files(log_number), manifest_bytes),
        (Structure::LogRecord, get_log_files(durable_marker.number), durable_marker.offset),
    ] {
        if size_bytes > 0
            && !has_intact_copies(context, structure, files, size_bytes as usize).await
        {
            tracing::debug!("store found a bad copy of its metadata");
            if structure == Structure::LogRecord {
                context.metadata_files.borrow_mut().mark_damaged(files);
            }
            wait_for_checkpoint(context, request_checkpoint(context)).await;
            return;
        }
    }
}

/// Whether intact envelopes cover the first `length` bytes of both files on the device.
async fn has_intact_copies(
    context: &Context,
    structure: Structure,
    files: FileCopies,
    length: usize,
) -> bool {
    let padded_length = length.next_multiple_of(BLOCK_SIZE);
    let start_read =
        |file| context.directory().start_read(file, 0, padded_length, ReadSource::Device);
    for read in files.map(start_read) {
        let (bytes, mut offset) = (read.await.unwrap_or_default(), 0);
        while offset < length {
            let Ok(envelope) = structure.open_envelope(&bytes[offset..]) else { return false };
            offset += envelope.payload.len() + OVERHEAD_BYTES;
            context.scheduler.charge_work(50 + envelope.payload.len() / 8).await;
        }
    }
    true
}

/// Overwrites each unreadable block of `file` within `range` with that of `copy`, if that is readable.
/// A bad sector would otherwise hide the records after it, and fail an append.
pub async fn repair_bad_sectors(
    context: &Context,
    file: FileId,
    copy: FileId,
    range: Range<u64>,
) -> Result<()> {
    let directory = context.directory();
    let repair_block = async |offset| {
        let read_block =
            async |file| directory.start_read(file, offset, BLOCK_SIZE, ReadSource::Device).await;
        if retry_read(context, read_block(file).await, async || read_block(file).await)
            .await?
            .is_none()
            && let Ok(bytes) = read_block(copy).await
        {
            tracing::debug!("store overwrote a bad sector of its log");
            directory.write_blocks(&[file], offset, bytes.into()).await?;
        }
        Ok(())
    };
    let start = range.start - range.start % BLOCK_SIZE as u64;
    join_all((start..range.end).step_by(BLOCK_SIZE).map(repair_block)).await.map(drop)
}
