//! Makes held batches durable. One sync runs at a time, because the kernel reports a write-back
//! error to only one of two concurrent syncs of a file.

use super::writer::BatchNumber;
use crate::Result;
use crate::context::Context;
use crate::superblock::save_superblock;

/// Syncs every batch that is held now. Later batches continue meanwhile.
pub async fn sync_held_batches(context: &Context) -> Result<()> {
    let covered = context.log.borrow().held;
    let files = Vec::from_iter(std::mem::take(&mut context.log.borrow_mut().dirty_files));
    context.directory().sync_files(&files).await?;
    // Without a durable marker, recovery would take damage to these batches for a torn tail.
    context.superblock.borrow_mut().current.durable_marker = covered.log;
    save_superblock(context).await?;
    context.log.borrow_mut().finish_sync(covered);
    Ok(())
}

/// Asks for a sync at once. The future is ready when every operation so far is durable.
pub fn sync_all_batches(context: &Context) -> impl Future<Output = ()> {
    let batch = context.log.borrow_mut().request_full_sync();
    wait_until_durable(context, batch)
}

pub fn wait_until_durable(context: &Context, batch: BatchNumber) -> impl Future<Output = ()> {
    context.scheduler.wait_until(move || context.log.borrow().durable.batch >= batch)
}

pub fn wait_until_held(context: &Context, batch: BatchNumber) -> impl Future<Output = ()> {
    context.scheduler.wait_until(move || context.log.borrow().held.batch >= batch)
}
