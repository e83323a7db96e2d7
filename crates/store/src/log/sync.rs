//! Makes written batches durable in the store's own files, which releases their journal entries.

use super::BatchNumber;
use super::commit::start_journal_request;
use super::writeback::WritebackScope;
use crate::Result;
use crate::context::Context;
use crate::journal::request::JournalOperation;
use crate::superblock::save_superblock;

/// Syncs every batch that is in the store's files now. Later batches continue meanwhile.
pub async fn sync_written_batches(context: &Context) -> Result<()> {
    let covered = context.log.borrow().writeback.written;
    let files = std::mem::take(&mut context.log.borrow_mut().writeback.dirty_files);
    context.directory().sync_files(&Vec::from_iter(files)).await?;
    // Without a durable marker, recovery would take damage to these batches for a torn tail.
    context.superblock.borrow_mut().current.durable_marker = covered.log;
    save_superblock(context).await?;
    let log = &mut *context.log.borrow_mut();
    if log.last_journaled.is_some() {
        log.last_journaled.take_if(|batch| *batch <= covered.batch);
        drop(start_journal_request(context, JournalOperation::Release { end: covered.log }));
    }
    log.file_synced = covered;
    log.file_sync_targets.retain(|target| *target > covered.batch);
    log.mark_durable(covered);
    Ok(())
}

/// Asks at once for a sync up to `batch`, which must be sealed. The future is ready when it has finished.
pub fn sync_batches(context: &Context, batch: BatchNumber) -> impl Future<Output = ()> {
    let log = &mut *context.log.borrow_mut();
    log.writeback.start_group(context, WritebackScope::All);
    log.file_sync_targets.extend((batch > log.file_synced.batch).then_some(batch));
    wait_until_synced(context, batch)
}

/// Asks for a sync of every operation so far. Returns the batch that it covers.
pub fn request_file_sync(context: &Context) -> BatchNumber {
    context.log.borrow_mut().seal_batch(context);
    let batch = context.log.borrow().appended.batch;
    drop(sync_batches(context, batch));
    batch
}

/// Calls [`request_file_sync`] at once. The future is ready when that sync has finished.
pub fn sync_all_batches(context: &Context) -> impl Future<Output = ()> {
    wait_until_synced(context, request_file_sync(context))
}

pub fn wait_until_synced(context: &Context, batch: BatchNumber) -> impl Future<Output = ()> {
    context.scheduler.wait_until(move || context.log.borrow().file_synced.batch >= batch)
}

pub fn wait_until_written(context: &Context, batch: BatchNumber) -> impl Future<Output = ()> {
    context.scheduler.wait_until(move || context.log.borrow().writeback.written.batch >= batch)
}

pub fn wait_until_held(context: &Context, batch: BatchNumber) -> impl Future<Output = ()> {
    context.scheduler.wait_until(move || context.log.borrow().held.batch >= batch)
}
