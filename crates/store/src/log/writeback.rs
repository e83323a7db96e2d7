//! Writes sealed batches to the store's own files, in groups.
//!
//! The staging ring holds a batch meanwhile, so its blocks can wait for those of adjacent slots. A backlog waits
//! here and not in the device's queue, where every sync and read would wait behind it. See `journal/slow-disk.md`.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use smallvec::{SmallVec, smallvec};

use super::BatchEnd;
use super::record::{LogPosition, get_log_files};
use super::staged_blocks::StagedBlocks;
use crate::StoreTuning;
use crate::context::Context;
use crate::disk::{DiskOperation, DiskRequestId, FileId};
use crate::run_list::RunQueue;
use crate::slot::Slot;

/// At this latency, a query of 50 dependent disk requests takes the controller's timeout for a dead disk.
const SLOW_GROUP_LATENCY: Duration = Duration::from_millis(100);
/// How long a slow group is reported. Under saturation, groups can be seconds apart.
const SLOW_GROUP_REPORT_PERIOD: Duration = Duration::from_secs(2);
/// A device whose writes take this long gets less background work.
const BACKLOG_LATENCY: Duration = Duration::from_millis(50);
/// An older backlog stops growing, although the staging ring may have space because of other stores.
const MAX_BACKLOG_AGE: Duration = Duration::from_secs(2);
/// A flush waits for the backlog and at most this fraction of it more. Each further commit costs device flushes.
const COMMITS_PER_BACKLOG: u64 = 4;
/// A request has at most this fraction of the window, so that the device stays busy when one completes.
const REQUESTS_PER_WINDOW: u64 = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WritebackScope {
    /// The log records stay queued, and their batches staged.
    Data,
    All,
}

struct Group {
    /// Absent if the log records stay queued.
    end: Option<BatchEnd>,
    block_count: u64,
    /// When it stopped taking blocks.
    closed_at: Option<Instant>,
    files: SmallVec<[FileId; 3]>,
    /// The staged batches so far, with those of this group.
    staged_batch_count: u64,
}

struct SubmittedGroup {
    group: Group,
    /// The group's requests have consecutive ids up to this one.
    last_request: DiskRequestId,
    /// The runs of each request, from the last to the first, or 0 once it has completed.
    run_counts: SmallVec<[u64; 4]>,
}

#[derive(Default)]
pub struct Writeback {
    data: RunQueue,
    /// The queued records of each log, with the position of the first.
    records: Vec<(LogPosition, Vec<u8>)>,
    queued_end: BatchEnd,
    /// The store's block count at the last record that was submitted.
    submitted_block_count: u64,
    pub queued_block_count: u64,
    /// The blocks that are queued or in flight.
    unwritten_block_count: u64,
    /// The staged ones among them.
    staged_blocks: StagedBlocks,
    /// The queued blocks form a group as soon as one could be submitted. Until then their runs can grow.
    is_data_due: bool,
    /// The groups that wait for the window, with their writes.
    waiting: VecDeque<(Group, Vec<DiskOperation>)>,
    in_flight: VecDeque<SubmittedGroup>,
    /// The runs in the unfinished requests of `in_flight`.
    run_count: u64,
    /// The blocks of `in_flight`. Groups end in order, so this bounds the pauses between their ends.
    in_flight_block_count: u64,
    /// The oldest unfinished group had waited for [`MAX_BACKLOG_AGE`] at the last [`Self::time_groups`].
    pub is_backlog_overdue: bool,
    /// When a group last ended after [`SLOW_GROUP_LATENCY`] or more.
    slow_group_at: Option<Instant>,
    /// Every batch up to here is in the store's files.
    pub written: BatchEnd,
    /// The files with completed writes that no sync has covered.
    pub dirty_files: BTreeSet<FileId>,
}

impl Writeback {
    /// The store's block count up to which all data is in the segments.
    pub fn count_written_blocks(&self) -> u64 {
        self.queued_end.block_count.saturating_sub(self.unwritten_block_count)
    }

    /// What has accumulated enough to be written.
    pub fn find_due_scope(&self, tuning: &StoreTuning) -> Option<WritebackScope> {
        if self.queued_end.block_count
            >= self.submitted_block_count + tuning.record_writeback_blocks
        {
            return Some(WritebackScope::All);
        }
        (self.queued_block_count >= tuning.writeback_blocks).then_some(WritebackScope::Data)
    }

    /// Takes the blocks of a batch. Those of its `staged` copy can be read before they are written.
    pub fn add_data(&mut self, batch: &mut RunQueue, staged: Option<&Bytes>) {
        let block_count: u64 = batch.runs.iter().map(|run| u64::from(run.slot_count)).sum();
        batch.runs.iter().for_each(|run| self.data.add_run(*run));
        match staged.filter(|_| block_count > 0) {
            Some(staged) => {
                self.data.buffers.push_back(staged.clone());
                self.staged_blocks.push_batch(batch.runs.clone(), staged.clone());
            }
            None => self.data.buffers.append(&mut batch.buffers),
        }
        self.queued_block_count += block_count;
        self.unwritten_block_count += block_count;
    }

    /// The record's data must have been added.
    pub fn add_record(&mut self, position: LogPosition, record: &[u8], end: BatchEnd) {
        match self.records.last_mut().filter(|(first, _)| first.number == position.number) {
            Some((_, records)) => records.extend(record),
            None => self.records.push((position, record.to_vec())),
        }
        self.queued_end = end;
    }

    /// The contents of `slot`, if they may not be in its file yet.
    pub fn find_block(&self, slot: Slot) -> Option<Bytes> {
        self.staged_blocks.find_block(slot)
    }

    /// Writes everything of `scope` that is queued, after the earlier groups.
    pub fn start_group(&mut self, context: &Context, scope: WritebackScope) {
        match scope {
            WritebackScope::Data => self.is_data_due = true,
            WritebackScope::All => self.close_group(&context.tuning, scope),
        }
        self.submit_groups(context);
    }

    fn close_group(&mut self, tuning: &StoreTuning, scope: WritebackScope) {
        self.is_data_due = false;
        let log_count = if scope == WritebackScope::All { self.records.len() } else { 0 };
        let end = (log_count > 0).then_some(self.queued_end);
        self.submitted_block_count = end.map_or(self.submitted_block_count, |end| end.block_count);
        let log_writes = self.records.drain(..log_count).flat_map(
            |(LogPosition { number, offset }, records)| {
                let records = Bytes::from(records);
                get_log_files(number).map(|file| {
                    (
                        file,
                        DiskOperation::Write { file, offset, buffers: smallvec![records.clone()] },
                    )
                })
            },
        );
        let mut files = SmallVec::new();
        let max_run_count = tuning.writeback_window.div_ceil(REQUESTS_PER_WINDOW) as usize;
        let data_writes = (self.data.drain_lists(max_run_count).into_iter())
            .map(|(file, runs)| (file, DiskOperation::WriteRuns { file, runs: Arc::new(runs) }));
        let writes = Vec::from_iter(data_writes.chain(log_writes).map(|(file, write)| {
            files.extend((files.last() != Some(&file)).then_some(file));
            write
        }));
        if !writes.is_empty() {
            let block_count = std::mem::take(&mut self.queued_block_count);
            let staged_batch_count = self.staged_blocks.count_pushed_batches();
            let group = Group { end, block_count, closed_at: None, files, staged_batch_count };
            self.waiting.push_back((group, writes));
        }
    }

    fn submit_groups(&mut self, context: &Context) {
        let StoreTuning { writeback_window, writeback_window_blocks, .. } = context.tuning;
        while self.run_count < writeback_window
            && self.in_flight_block_count < writeback_window_blocks
        {
            if self.is_data_due && self.waiting.is_empty() {
                self.close_group(&context.tuning, WritebackScope::Data);
            }
            let Some((group, writes)) = self.waiting.pop_front() else { return };
            let run_counts = SmallVec::from_iter(writes.iter().rev().map(|write| match write {
                DiskOperation::WriteRuns { runs, .. } => runs.get_ranges().len() as u64,
                _ => 1,
            }));
            let mut last_request = DiskRequestId::default();
            for write in writes {
                last_request = context.scheduler.submit_request(context.key.volume, write);
            }
            self.run_count += run_counts.iter().sum::<u64>();
            self.in_flight_block_count += group.block_count;
            self.in_flight.push_back(SubmittedGroup { group, last_request, run_counts });
        }
    }

    /// The index of the group in flight that request `id` belongs to.
    pub fn find_group(&self, id: DiskRequestId) -> Option<usize> {
        let index = self.in_flight.partition_point(|group| group.last_request < id);
        let group = self.in_flight.get(index)?;
        (group.last_request.0 - id.0 < group.run_counts.len() as u64).then_some(index)
    }

    /// Starts the timing of the groups that were closed since the last call.
    pub fn time_groups(&mut self, now: Instant) {
        let in_flight = self.in_flight.iter_mut().map(|submitted| &mut submitted.group);
        let groups = in_flight.chain(self.waiting.iter_mut().map(|(group, _)| group));
        for group in groups.rev().take_while(|group| group.closed_at.is_none()) {
            group.closed_at = Some(now);
        }
        self.is_backlog_overdue = self.has_backlog_of(MAX_BACKLOG_AGE, now);
    }

    /// Whether the oldest unfinished group has waited for [`BACKLOG_LATENCY`].
    pub fn has_backlog(&self, now: Instant) -> bool {
        self.has_backlog_of(BACKLOG_LATENCY, now)
    }

    /// Whether more blocks wait than the window has in flight.
    pub fn has_waiting_window(&self, tuning: &StoreTuning) -> bool {
        self.unwritten_block_count >= self.in_flight_block_count + tuning.writeback_window_blocks
    }

    fn has_backlog_of(&self, age: Duration, now: Instant) -> bool {
        let closed_at = self.in_flight.front().and_then(|submitted| submitted.group.closed_at);
        closed_at.is_some_and(|closed_at| closed_at + age <= now)
    }

    /// The most unwritten blocks that a commit should wait for, if it has an earlier target. With the latest
    /// target, a flush would wait for the backlog twice: in the running commit, and in its own.
    pub fn count_commit_step_blocks(&self, tuning: &StoreTuning) -> u64 {
        let step_blocks = self.unwritten_block_count / COMMITS_PER_BACKLOG;
        step_blocks.min(tuning.sync_blocks).max(tuning.record_writeback_blocks)
    }

    /// See [`pipevol_protocol::Progress::has_slow_writeback`].
    pub fn has_slow_group(&self, now: Instant) -> bool {
        self.slow_group_at.is_some_and(|ended_at| now < ended_at + SLOW_GROUP_REPORT_PERIOD)
    }

    /// Records the success of request `id`. Returns whether a group has ended.
    pub fn complete_request(&mut self, now: Instant, context: &Context, id: DiskRequestId) -> bool {
        let Some(index) = self.find_group(id) else { return false };
        let SubmittedGroup { last_request, run_counts, .. } = &mut self.in_flight[index];
        self.run_count -= std::mem::take(&mut run_counts[(last_request.0 - id.0) as usize]);
        let mut has_ended_group = false;
        while let Some(SubmittedGroup { group, .. }) =
            self.in_flight.pop_front_if(|group| group.run_counts.iter().all(|count| *count == 0))
        {
            if group.closed_at.is_some_and(|start| start + SLOW_GROUP_LATENCY <= now) {
                self.slow_group_at = Some(now);
            }
            self.written = group.end.unwrap_or(self.written);
            self.unwritten_block_count -= group.block_count;
            self.in_flight_block_count -= group.block_count;
            self.dirty_files.extend(group.files);
            self.staged_blocks.remove_batches(group.staged_batch_count);
            has_ended_group = true;
        }
        self.submit_groups(context);
        has_ended_group
    }
}
