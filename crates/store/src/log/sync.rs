//! Makes held batches durable, in the disk's journal or in the store's own files. One sync of the files runs
//! at a time, because the kernel reports a write-back error to only one of two concurrent syncs of a file.

use bytes::Bytes;
use smallvec::smallvec;

use super::record::{LogPosition, get_log_file};
use super::routing::{advance_held, seal_batch, start_writeback};
use super::writer::{BatchEnd, BatchNumber};
use crate::Result;
use crate::context::Context;
use crate::directory::{AbsentFile, build_io_error};
use crate::disk::DiskOperation;
use crate::journal::request::JournalOperation;
use crate::superblock::save_superblock;

pub async fn sync_journal(context: &Context, covered: BatchEnd) -> Result<()> {
    execute_journal_operation(context, JournalOperation::Sync { end: covered.log }).await?;
    context.log.borrow_mut().finish_sync(covered);
    Ok(())
}

/// Syncs every held batch that is in the store's files now. Later batches continue meanwhile.
pub async fn sync_written_batches(context: &Context) -> Result<()> {
    let covered = context.log.borrow().get_file_sync_end(context.writeback.borrow().written);
    let files = Vec::from_iter(std::mem::take(&mut context.writeback.borrow_mut().dirty_files));
    context.directory().sync_files(&files).await?;
    // Without a durable marker, recovery would take damage to these batches for a torn tail.
    context.superblock.borrow_mut().current.durable_marker = covered.log;
    save_superblock(context).await?;
    if context.log.borrow().last_unreleased_batch.is_some() {
        context.log.borrow_mut().last_unreleased_batch.take_if(|batch| *batch <= covered.batch);
        execute_journal_operation(context, JournalOperation::Release { end: covered.log }).await?;
    }
    context.log.borrow_mut().finish_file_sync(covered);
    Ok(())
}

/// Stores a batch without data while the journal is full and its blocks lack space in the segments. The store
/// could otherwise not open or join an epoch.
pub async fn sync_standalone_record(
    context: &Context,
    batch: BatchNumber,
    (position, record): (LogPosition, Bytes),
) -> Result<()> {
    let file = get_log_file(position.number);
    let write = DiskOperation::Write { file, offset: position.offset, buffers: smallvec![record] };
    context.directory().execute_all("write log", [write], AbsentFile::Fail).await?;
    context.directory().sync_files(&[file]).await?;
    context.log.borrow_mut().finish_standalone_record(batch);
    advance_held(context);
    Ok(())
}

async fn execute_journal_operation(context: &Context, operation: JournalOperation) -> Result<()> {
    let request = context.superblock.borrow().current.build_journal_request(operation);
    let result = context.directory().start_request(request).await;
    result.map(drop).map_err(|error| build_io_error("sync journal", &error))
}

/// Asks for a sync of every operation so far in the store's own files. Returns the batch that it covers.
pub fn request_file_sync(context: &Context) -> BatchNumber {
    if context.log.borrow().has_open_batch() {
        seal_batch(context, false);
    }
    start_writeback(context, true);
    context.log.borrow_mut().request_file_sync()
}

/// Calls [`request_file_sync`] at once. The future is ready when that sync has finished.
pub fn sync_all_batches(context: &Context) -> impl Future<Output = ()> {
    let batch = request_file_sync(context);
    context.scheduler.wait_until(move || context.log.borrow().file_synced.batch >= batch)
}

/// Asks for a sync of every operation so far, for [`wait_until_durable`].
pub fn request_full_sync(context: &Context) -> BatchNumber {
    request_file_sync(context);
    context.log.borrow_mut().request_full_sync()
}

/// Ready when the store needs no journal entry up to `batch`. On a full disk, a synced journal suffices.
pub fn wait_until_durable(context: &Context, batch: BatchNumber) -> impl Future<Output = ()> {
    context.scheduler.wait_until(move || {
        let (log, is_blocked) = (context.log.borrow(), context.space_retries.borrow().is_blocked());
        batch <= if is_blocked { log.durable.batch } else { log.file_synced.batch }
    })
}

pub fn wait_until_held(context: &Context, batch: BatchNumber) -> impl Future<Output = ()> {
    context.scheduler.wait_until(move || context.log.borrow().held.batch >= batch)
}
