//! Makes held batches durable in one round of syncs. The disk's journal takes their records, and their data
//! if it is small. Otherwise the segments that have the data are synced at the same time. A second sync
//! records the durable marker, without which recovery would take damage to these batches for a torn tail.

use std::collections::BTreeSet;

use super::record::get_log_files;
use super::sync::sync_batches;
use super::writeback::WritebackScope;
use super::{BatchEnd, Log};
use crate::Result;
use crate::context::Context;
use crate::directory::build_io_error;
use crate::disk::{DiskError, FileId};
use crate::journal::request::{JournalOperation, NewEntry};
use crate::scheduler::Completion;

/// A store whose own files no longer sync releases no entry, so it must stop occupying the journal.
const MAX_PENDING_FILE_SYNC_COUNT: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
enum DataLocation {
    Journal,
    Segments,
}

pub async fn commit_batches(context: &Context, target: BatchEnd) -> Result<()> {
    let uses_journal = context.superblock.borrow().current.journal.is_some()
        && context.log.borrow().count_pending_file_syncs() <= MAX_PENDING_FILE_SYNC_COUNT;
    let is_small = context.log.borrow().fits_journal(target, context)
        && context.log.borrow().has_all_data(target);
    let is_committed = uses_journal
        && ((is_small && try_commit(context, target, DataLocation::Journal).await?)
            || try_commit(context, target, DataLocation::Segments).await?);
    if !is_committed {
        sync_batches(context, target.batch).await;
    }
    context.log.borrow_mut().mark_durable(target);
    Ok(())
}

/// Returns false if the journal has no room, or cannot write its markers.
async fn try_commit(context: &Context, target: BatchEnd, location: DataLocation) -> Result<bool> {
    let (entries, files) = context.log.borrow_mut().plan_commit(target, location);
    let marker = files.is_empty().then_some(target.log);
    let commit = start_journal_request(context, JournalOperation::Commit { entries, marker });
    if location == DataLocation::Segments {
        context.log.borrow_mut().writeback.start_group(context, WritebackScope::Data);
        let count_written = || context.log.borrow().writeback.count_written_blocks();
        context.scheduler.wait_until(|| count_written() >= target.block_count).await;
    }
    context.directory().sync_files(&files).await?;
    if !await_commit(commit).await? {
        return Ok(false);
    }
    if marker.is_none() {
        let operation = JournalOperation::Commit { entries: Vec::new(), marker: Some(target.log) };
        return await_commit(start_journal_request(context, operation)).await;
    }
    Ok(true)
}

async fn await_commit(completion: Completion<'_>) -> Result<bool> {
    match completion.await {
        Ok(_) => Ok(true),
        Err(DiskError::NoSpace) => Ok(false),
        Err(error) => Err(build_io_error("write journal", &error)),
    }
}

pub fn start_journal_request(context: &Context, operation: JournalOperation) -> Completion<'_> {
    let request = context.superblock.borrow().current.build_journal_request(operation);
    context.directory().start_request(request)
}

impl Log {
    /// Otherwise segments are synced in any case, and writing the other blocks twice would save no sync.
    fn has_all_data(&self, target: BatchEnd) -> bool {
        self.batches
            .range(..self.count_batches_through(target.batch))
            .all(|batch| batch.data.is_some())
    }

    /// Returns the entries for the journal, and the files to sync beside them.
    fn plan_commit(
        &mut self,
        target: BatchEnd,
        location: DataLocation,
    ) -> (Vec<NewEntry>, Vec<FileId>) {
        let (mut entries, mut files) = (Vec::new(), BTreeSet::new());
        for batch in self.batches.range(..self.count_batches_through(target.batch)) {
            let data = batch.data.clone().filter(|_| location == DataLocation::Journal);
            if data.is_none() {
                files.extend(&batch.segments);
            }
            // Recovery writes each entry to these files, so their space must survive a power loss. That of
            // a batch which is not staged was allocated by its own writes.
            let all_files = batch.segments.iter().copied().chain(get_log_files(batch.start.number));
            files.extend(
                all_files.filter(|file| self.unsynced_allocations.remove(file) || !batch.is_staged),
            );
            let (position, record) = (batch.start, batch.record.clone());
            entries.push(NewEntry { position, record, data: data.unwrap_or_default() });
        }
        self.last_journaled = Some(target.batch);
        (entries, Vec::from_iter(files))
    }
}
