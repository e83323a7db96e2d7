//! Writes sealed batches to the store's own files, in groups.
//!
//! The staging ring holds a batch meanwhile, so its blocks can wait for those of adjacent slots.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::fast::FixedState;
use pipevol_protocol::BLOCK_SIZE;
use smallvec::{SmallVec, smallvec};

use super::BatchEnd;
use super::record::{LogPosition, get_log_files};
use crate::StoreTuning;
use crate::directory::Directory;
use crate::disk::{DiskOperation, DiskRequestId, FileId, FileKind};
use crate::slot::{Slot, WriteBatch};

/// At this latency, a query of 50 dependent disk requests takes the controller's timeout for a dead disk.
const SLOW_GROUP_LATENCY: Duration = Duration::from_millis(100);
/// How long a slow group is reported. Under saturation, groups can be seconds apart.
const SLOW_GROUP_REPORT_PERIOD: Duration = Duration::from_secs(2);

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
    /// The group's requests have consecutive ids up to this one.
    last_request: DiskRequestId,
    request_count: u64,
    completed_count: u64,
    submitted_at: Option<Instant>,
    files: SmallVec<[FileId; 3]>,
    cached_slots: Vec<Slot>,
}

#[derive(Default)]
pub struct Writeback {
    data: WriteBatch,
    /// The queued records of each log, with the position of the first.
    records: Vec<(LogPosition, Vec<u8>)>,
    queued_end: BatchEnd,
    /// The store's block count at the last record that was submitted.
    submitted_block_count: u64,
    pub queued_block_count: u64,
    /// The blocks that are queued or in flight.
    unwritten_block_count: u64,
    /// The staged blocks among them, for reads.
    cached_blocks: HashMap<Slot, Bytes, FixedState>,
    queued_cached_slots: Vec<Slot>,
    in_flight: VecDeque<Group>,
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

    /// Data that `is_cached` can be read before it is written.
    pub fn add_data(&mut self, first: Slot, bytes: Bytes, is_cached: bool) {
        let block_count = bytes.len() / BLOCK_SIZE;
        if is_cached {
            for (slot, block) in (first.0..).map(Slot).zip(bytes.chunks(BLOCK_SIZE)) {
                self.cached_blocks.insert(slot, bytes.slice_ref(block));
                self.queued_cached_slots.push(slot);
            }
        }
        self.queued_block_count += block_count as u64;
        self.unwritten_block_count += block_count as u64;
        self.data.add_write(first, bytes);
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
    pub fn find_block(&self, slot: Slot) -> Option<&Bytes> {
        self.cached_blocks.get(&slot)
    }

    pub fn start_group(&mut self, directory: Directory, scope: WritebackScope) {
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
        let (mut files, mut request_count, mut last_request) = (SmallVec::new(), 0, None);
        for (file, write) in self.data.drain_writes(FileKind::Segment).chain(log_writes) {
            last_request = Some(directory.scheduler.submit_request(directory.volume, write));
            request_count += 1;
            if files.last() != Some(&file) {
                files.push(file);
            }
        }
        self.in_flight.extend(last_request.map(|last_request| Group {
            end,
            block_count: std::mem::take(&mut self.queued_block_count),
            last_request,
            request_count,
            completed_count: 0,
            submitted_at: None,
            files,
            cached_slots: std::mem::take(&mut self.queued_cached_slots),
        }));
    }

    /// The index of the group in flight that request `id` belongs to.
    pub fn find_group(&self, id: DiskRequestId) -> Option<usize> {
        let index = self.in_flight.partition_point(|group| group.last_request < id);
        let group = self.in_flight.get(index)?;
        (group.last_request.0 - id.0 < group.request_count).then_some(index)
    }

    /// Starts the timing of the groups that were started since the last call.
    pub fn record_submission(&mut self, now: Instant) {
        let groups = self.in_flight.iter_mut().rev();
        for group in groups.take_while(|group| group.submitted_at.is_none()) {
            group.submitted_at = Some(now);
        }
    }

    /// See [`pipevol_protocol::Progress::has_slow_writeback`].
    pub fn has_slow_group(&self, now: Instant) -> bool {
        self.slow_group_at.is_some_and(|ended_at| now < ended_at + SLOW_GROUP_REPORT_PERIOD)
    }

    /// Records the success of request `id`. Returns whether a group has ended.
    pub fn complete_request(&mut self, now: Instant, id: DiskRequestId) -> bool {
        let Some(index) = self.find_group(id) else { return false };
        self.in_flight[index].completed_count += 1;
        let group_count = self.in_flight.len();
        while let Some(group) =
            self.in_flight.pop_front_if(|group| group.completed_count == group.request_count)
        {
            if group.submitted_at.is_some_and(|start| start + SLOW_GROUP_LATENCY <= now) {
                self.slow_group_at = Some(now);
            }
            self.written = group.end.unwrap_or(self.written);
            self.unwritten_block_count -= group.block_count;
            self.dirty_files.extend(group.files);
            group.cached_slots.iter().for_each(|slot| _ = self.cached_blocks.remove(slot));
        }
        self.in_flight.len() < group_count
    }
}
