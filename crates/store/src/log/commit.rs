//! Makes held batches durable in two rounds of device requests. See `journal/flush-path.md`.
//!
//! In the first, the disk's journal takes the records and the blocks that are not in their slots yet, while the
//! segments with the other blocks are synced. The second records the durable marker, without which recovery
//! would take damage to these batches for a torn tail.

use std::collections::BTreeSet;
use std::collections::vec_deque::Iter;

use pipevol_protocol::Sequence;

use super::record::get_log_files;
use super::sync::sync_batches;
use super::writeback::WritebackScope;
use super::{Batch, BatchEnd, BatchNumber, Log};
use crate::context::Context;
use crate::directory::build_io_error;
use crate::disk::{DiskError, FileId};
use crate::journal::request::{JournalOperation, NewEntry};
use crate::scheduler::Completion;
use crate::slot::SLOT_BYTES;
use crate::{Result, StoreTuning};

/// A store whose own files no longer sync releases no entry, so it must stop occupying the journal.
const MAX_PENDING_FILE_SYNC_COUNT: usize = 4;
/// One for each round. Further flushes share the next commit.
const MAX_RUNNING_COMMIT_COUNT: usize = 2;

/// The batches after `start`, up to `end`.
#[derive(Clone, Copy)]
pub struct CommitRange {
    start: BatchEnd,
    end: BatchEnd,
}

/// The commits of one store. Their ranges are consecutive, and their first rounds may overlap.
#[derive(Default)]
pub(super) struct CommitState {
    /// The batches that a commit must cover. A later target must not delay an earlier one.
    pub targets: BTreeSet<BatchNumber>,
    /// The last batch of each unfinished commit.
    running: BTreeSet<BatchNumber>,
    /// The end of the latest commit that has started.
    started: BatchEnd,
    /// The batches up to here are on stable storage, so a marker may cover them.
    synced: BatchNumber,
}

#[derive(Default)]
struct CommitPlan {
    entries: Vec<NewEntry>,
    /// The files to sync while the entries are written.
    files: BTreeSet<FileId>,
}

/// `range` must come from [`Log::start_commit`].
pub async fn commit_batches(context: &Context, range: CommitRange) -> Result<()> {
    let uses_journal = context.superblock.borrow().current.journal.is_some()
        && context.log.borrow().count_pending_file_syncs() <= MAX_PENDING_FILE_SYNC_COUNT;
    if !(uses_journal && commit_to_journal(context, range).await?) {
        sync_batches(context, range.end.batch).await;
    }
    let log = &mut *context.log.borrow_mut();
    log.mark_durable(range.end);
    log.commits.running.remove(&range.end.batch);
    Ok(())
}

/// Returns false if the journal has no room, or cannot write its markers.
async fn commit_to_journal(context: &Context, range: CommitRange) -> Result<bool> {
    let plan = plan_commit(context, range, context.tuning.max_journaled_blocks).await;
    let has_data = plan.entries.iter().any(|entry| !entry.data.is_empty());
    // The journal may have refused only the data, which exceeds the disk's budget.
    Ok(execute_plan(context, range, plan).await?
        || (has_data && execute_plan(context, range, plan_commit(context, range, 0).await).await?))
}

/// Waits until at most `max_block_count` blocks of `range` need a copy in the journal.
async fn plan_commit(context: &Context, range: CommitRange, max_block_count: u64) -> CommitPlan {
    let find_start = || context.log.borrow().find_copy_start(range, max_block_count);
    let mut allocations = BTreeSet::new();
    if find_start().is_none() {
        // The next commit may take these meanwhile, and this one must not rely on its syncs.
        allocations = context.log.borrow().unsynced_allocations.clone();
        context.log.borrow_mut().writeback.start_group(context, WritebackScope::Data);
    }
    context.scheduler.wait_until(|| find_start().is_some()).await;
    let copy_start = find_start().expect("no task has run since the wait ended");
    let log = &mut *context.log.borrow_mut();
    log.unsynced_allocations.append(&mut allocations);
    log.build_plan(range, copy_start)
}

async fn execute_plan(context: &Context, range: CommitRange, plan: CommitPlan) -> Result<bool> {
    let follows_synced_batch = || context.log.borrow().get_synced_batch() >= range.start.batch;
    let CommitPlan { entries, files } = plan;
    let marker = (files.is_empty() && follows_synced_batch()).then_some(range.end.log);
    let commit = start_journal_request(context, JournalOperation::Commit { entries, marker });
    context.directory().sync_files(&Vec::from_iter(files)).await?;
    let is_committed = await_commit(commit).await?;
    if !is_committed || marker.is_some() {
        return Ok(is_committed);
    }
    context.scheduler.wait_until(follows_synced_batch).await;
    let synced = context.log.borrow().commits.synced.max(range.end.batch);
    context.log.borrow_mut().commits.synced = synced;
    context.scheduler.notify_change();
    let operation = JournalOperation::Commit { entries: Vec::new(), marker: Some(range.end.log) };
    await_commit(start_journal_request(context, operation)).await
}

async fn await_commit(completion: Completion<'_>) -> Result<bool> {
    match completion.await {
        Ok(_) => Ok(true),
        Err(DiskError::NoSpace) => Ok(false),
        Err(error) => Err(build_io_error("write journal", &error)),
    }
}

/// The future is ready when the commits that are running now have ended.
pub fn wait_for_running_commits(context: &Context) -> impl Future<Output = ()> {
    let last = context.log.borrow().commits.started.batch;
    let has_ended = move || context.log.borrow().commits.running.range(..=last).next().is_none();
    context.scheduler.wait_until(has_ended)
}

pub fn start_journal_request(context: &Context, operation: JournalOperation) -> Completion<'_> {
    let request = context.superblock.borrow().current.build_journal_request(operation);
    context.directory().start_request(request)
}

impl Log {
    /// Asks for a commit that does not wait for the batches after the one that has `through`.
    pub fn request_commit(&mut self, through: Sequence) {
        let covers = |end: &BatchEnd| end.batch >= self.barrier && end.position.sequence >= through;
        let index = self.batches.partition_point(|batch| !covers(&batch.end));
        let target = self.batches.get(index).map_or(self.appended, |batch| batch.end).batch;
        if !covers(&self.durable) && target > self.get_commit_start().batch {
            self.commits.targets.insert(target);
        }
    }

    /// The last held batch that waits for a commit and is within one step of the writeback, or else the first.
    pub fn find_commit_target(&self, tuning: &StoreTuning) -> Option<BatchEnd> {
        if self.commits.running.len() >= MAX_RUNNING_COMMIT_COUNT {
            return None;
        }
        let targets = self.commits.targets.range(..=self.held.batch);
        let mut ends =
            targets.map(|batch| self.batches[self.count_batches_through(*batch) - 1].end);
        let first = ends.next()?;
        let start = self.get_commit_start().block_count.max(self.writeback.count_written_blocks());
        let horizon = start + self.writeback.count_commit_step_blocks(tuning);
        ends.take_while(|end| end.block_count <= horizon).last().or(Some(first))
    }

    /// The caller must pass the result to [`commit_batches`].
    pub fn start_commit(&mut self, tuning: &StoreTuning) -> Option<CommitRange> {
        let range =
            CommitRange { end: self.find_commit_target(tuning)?, start: self.get_commit_start() };
        self.commits.targets.retain(|target| *target > range.end.batch);
        self.commits.running.insert(range.end.batch);
        self.commits.started = range.end;
        Some(range)
    }

    /// Whether the next commit could still copy all of its blocks to the journal.
    pub(super) fn is_next_commit_small(&self, context: &Context) -> bool {
        let block_count = self.appended.block_count - self.get_commit_start().block_count;
        block_count <= context.tuning.max_journaled_blocks
    }

    fn get_commit_start(&self) -> BatchEnd {
        std::cmp::max_by_key(self.commits.started, self.durable, |end| end.batch)
    }

    fn get_synced_batch(&self) -> BatchNumber {
        self.commits.synced.max(self.durable.batch)
    }

    /// Omits the batches that have become durable since the commit started.
    fn iter_batches(&self, CommitRange { start, end }: CommitRange) -> Iter<'_, Batch> {
        self.batches
            .range(self.count_batches_through(start.batch)..self.count_batches_through(end.batch))
    }

    /// Returns the batch after which the journal takes the data of `range`, unless that data would exceed
    /// `max_block_count`. A copy of written data pays only if no segment then needs a sync.
    fn find_copy_start(&self, range: CommitRange, max_block_count: u64) -> Option<BatchNumber> {
        let written_count = self.writeback.count_written_blocks();
        let (mut copy_start, mut block_count) = (None, 0);
        for Batch { end, data, .. } in self.iter_batches(range).rev() {
            if end.block_count <= written_count {
                copy_start.get_or_insert(end.batch);
            }
            block_count += data.as_ref().map_or(0, |data| data.len() as u64 / SLOT_BYTES);
            if data.is_none() || block_count > max_block_count {
                return copy_start;
            }
        }
        Some(range.start.batch)
    }

    fn build_plan(&mut self, range: CommitRange, copy_start: BatchNumber) -> CommitPlan {
        let (mut plan, mut used_files) = (CommitPlan::default(), BTreeSet::new());
        for batch in self.iter_batches(range) {
            let data = batch.data.clone().filter(|_| batch.end.batch > copy_start);
            if data.is_none() {
                plan.files.extend(&batch.segments);
            }
            // Recovery writes each entry to these files, so their space must survive a power loss. That of
            // a batch which is not staged was allocated by its own writes.
            let files = if batch.is_staged { &mut used_files } else { &mut plan.files };
            files.extend(batch.segments.iter().copied().chain(get_log_files(batch.start.number)));
            let (position, record) = (batch.start, batch.record.clone());
            plan.entries.push(NewEntry { position, record, data: data.unwrap_or_default() });
        }
        plan.files.extend(used_files.intersection(&self.unsynced_allocations));
        self.unsynced_allocations.retain(|file| !plan.files.contains(file));
        self.last_journaled = self.last_journaled.max(Some(range.end.batch));
        plan
    }
}
