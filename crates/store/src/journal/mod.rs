//! The write-ahead journal that the stores of one disk share. See `journal/disk-journal.md`.
//!
//! An entry is a log record with its data. The entries that arrive together form a frame, which is one
//! write to a prewritten file, and one sync makes the frames of all stores durable. The journal needs no
//! order of its own, because each log record names its position and the checksum of its predecessor.

mod entries;
mod format;
mod jobs;
pub(crate) mod request;
mod scan;
mod segments;

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use pipevol_protocol::{BLOCK_SIZE, ShardIndex, ShardKey, VolumeId};

use self::entries::{EntryTable, SyncRound};
use self::format::{
    EntryHeader, FrameSize, MARKER_FILE_COUNT, StoreId, build_write, encode_list, get_journal_file,
    locate_entries,
};
use self::jobs::JobQueue;
use self::request::{JournalEntry, JournalOperation, NewEntry};
pub use self::request::{JournalRequest, JournalTail};
use self::segments::SegmentTable;
use crate::disk::{DiskError, DiskOperation, DiskOutput, DiskRequest, DiskRequestId, DiskResult};
use crate::envelope::Structure;
use crate::log::record::LogPosition;

/// Stands for the journal's directory.
pub const JOURNAL_KEY: ShardKey = ShardKey { volume: VolumeId(0), shard: ShardIndex(0) };

/// Further entries wait, so frames grow with the load.
const MAX_FRAMES_IN_FLIGHT: usize = 4;
/// A new segment is filled with zeros in writes of this size, so that its syncs need no file system commit.
const FILL_BLOCKS: u32 = 64;
/// The most time from a sync to the write of its durable markers.
const MARKER_DELAY: Duration = Duration::from_millis(8);
const MARKER_RETRY_DELAY: Duration = Duration::from_millis(500);

/// None of these is part of the format.
#[derive(Clone, Copy, Debug)]
pub struct JournalTuning {
    segment_blocks: u32,
    max_segment_count: usize,
    max_frame_blocks: u32,
}

impl Default for JournalTuning {
    fn default() -> Self {
        Self { segment_blocks: 2048, max_segment_count: 64, max_frame_blocks: 192 }
    }
}

impl JournalTuning {
    /// Makes the journal fill up and reuse its segments within tens of writes.
    pub fn tiny() -> Self {
        Self { segment_blocks: 24, max_segment_count: 5, max_frame_blocks: 16 }
    }
}

fn build_gap_error() -> DiskError {
    DiskError::Other("an earlier sync of the journal failed".into())
}

enum Purpose<T> {
    WriteFrame { number: u64 },
    SyncSegment,
    WriteMarkers,
    CreateSegment { number: u64 },
    RemoveSegment,
    Read(T),
}

struct Frame<T> {
    entries: Vec<(T, (StoreId, JournalEntry))>,
    is_written: bool,
    error: Option<DiskError>,
}

struct SyncWaiter<T> {
    token: T,
    store: StoreId,
    end: LogPosition,
    round: SyncRound,
}

/// `T` identifies a store's request. After any group of inputs, and at [`Self::poll_timeout`], drain
/// [`Self::poll_disk_request`] and then [`Self::poll_completion`].
pub struct Journal<T> {
    tuning: JournalTuning,
    segments: SegmentTable,
    entries: EntryTable,
    jobs: JobQueue<Purpose<T>>,
    completions: VecDeque<(T, DiskResult)>,
    queued: VecDeque<(T, StoreId, NewEntry)>,
    /// They are answered in order.
    frames: VecDeque<Frame<T>>,
    answered_frame_count: u64,
    /// The segments with answered frames that no started sync covers.
    dirty_segments: BTreeSet<u64>,
    sync_waiters: Vec<SyncWaiter<T>>,
    started_round: SyncRound,
    synced_round: SyncRound,
    running_sync_count: usize,
    marker_deadline: Option<Instant>,
    is_writing_markers: bool,
    marker_write_count: u64,
}

impl<T> Journal<T> {
    fn new(tuning: JournalTuning, random_seed: u64) -> Self {
        Self {
            tuning,
            segments: SegmentTable::new(tuning, random_seed),
            entries: EntryTable::default(),
            jobs: JobQueue::new(),
            completions: VecDeque::new(),
            queued: VecDeque::new(),
            frames: VecDeque::new(),
            answered_frame_count: 0,
            dirty_segments: BTreeSet::new(),
            sync_waiters: Vec::new(),
            started_round: SyncRound(0),
            synced_round: SyncRound(0),
            running_sync_count: 0,
            marker_deadline: None,
            is_writing_markers: false,
            marker_write_count: 0,
        }
    }

    pub fn handle_request(&mut self, token: T, key: ShardKey, request: JournalRequest) {
        let store = (key, request.incarnation);
        let result = match request.operation {
            JournalOperation::Load { start } => {
                Ok(DiskOutput::Tail(self.entries.load_tail(store, start).into()))
            }
            JournalOperation::Append(entry) => return self.queued.push_back((token, store, entry)),
            JournalOperation::Read(extent) => {
                return self.jobs.start_job(Purpose::Read(token), vec![extent.build_read()]);
            }
            JournalOperation::Sync { end } => match self.entries.find_round(store, end) {
                Some(round) => {
                    return self.sync_waiters.push(SyncWaiter { token, store, end, round });
                }
                None => Err(build_gap_error()),
            },
            JournalOperation::Release { end } => {
                self.entries.release_entries(store, end);
                Ok(DiskOutput::Done)
            }
        };
        self.completions.push_back((token, result));
    }

    /// The stores of `volume` must have been deleted.
    pub fn remove_volume(&mut self, volume: VolumeId) {
        self.entries.remove_stores(|(key, _)| key.volume == volume);
    }

    pub fn handle_disk_completion(&mut self, now: Instant, id: DiskRequestId, result: DiskResult) {
        match self.jobs.handle_completion(id, &result) {
            Some(Purpose::WriteFrame { number }) => self.finish_frame(number, result.err()),
            Some(Purpose::SyncSegment) => self.finish_sync(result.err()),
            Some(Purpose::WriteMarkers) => {
                self.is_writing_markers = false;
                match result {
                    Ok(_) => self.marker_write_count += 1,
                    Err(_) => self.marker_deadline = Some(now + MARKER_RETRY_DELAY),
                }
            }
            Some(Purpose::CreateSegment { number }) => {
                self.segments.finish_creation(now, number, result.is_ok());
                if result.is_err() {
                    self.remove_segment(number);
                }
            }
            Some(Purpose::Read(token)) => self.completions.push_back((token, result)),
            Some(Purpose::RemoveSegment) | None => {}
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let marker_deadline = self.marker_deadline.filter(|_| !self.is_writing_markers);
        let trim_deadline = self.segments.get_deadline().filter(|_| self.running_sync_count == 0);
        marker_deadline.into_iter().chain(trim_deadline).min()
    }

    pub fn poll_disk_request(&mut self, now: Instant) -> Option<DiskRequest> {
        self.jobs.poll_request().or_else(|| {
            self.advance(now);
            self.jobs.poll_request()
        })
    }

    pub fn poll_completion(&mut self) -> Option<(T, DiskResult)> {
        self.completions.pop_front()
    }

    fn advance(&mut self, now: Instant) {
        for number in self.entries.released_segments.drain(..) {
            self.segments.remove_reference(now, number);
        }
        while self.frames.len() < MAX_FRAMES_IN_FLIGHT && !self.queued.is_empty() {
            self.write_frame(now);
        }
        if !self.is_writing_markers
            && self.marker_deadline.take_if(|deadline| *deadline <= now).is_some()
        {
            self.write_markers();
        }
        if let Some(number) = self.segments.poll_creation(now) {
            self.create_segment(number);
        }
        self.answer_syncs(now);
        if self.running_sync_count == 0 {
            // A sync of a removed file fails.
            self.segments
                .take_surplus(now)
                .into_iter()
                .for_each(|number| self.remove_segment(number));
            self.start_sync();
            self.answer_syncs(now);
        }
    }

    /// Takes at least one queued entry.
    fn write_frame(&mut self, now: Instant) {
        let (mut size, mut entry_count) = (FrameSize::default(), 0);
        while let Some(next) = self.queued.get(entry_count).map(|queued| size.add_entry(&queued.2))
            && next.count_blocks() <= self.tuning.max_frame_blocks
        {
            (size, entry_count) = (next, entry_count + 1);
        }
        // Recovered entries can occupy every segment, and on a full disk a store can open only through the journal.
        if self.answered_frame_count == 0 && self.frames.is_empty() && self.segments.is_exhausted()
        {
            self.segments.resume_segment(self.entries.find_used_ends());
        }
        let location =
            (entry_count > 0).then(|| self.segments.allocate_blocks(now, size.count_blocks()));
        let queued = self.queued.drain(..entry_count.max(1));
        let Some((segment, first_block)) = location.flatten() else {
            tracing::debug!("journal has no space for an entry");
            return self.completions.extend(queued.map(|(token, store, _)| {
                let has_gap = self.entries.has_gap(store);
                (token, Err(if has_gap { build_gap_error() } else { DiskError::NoSpace }))
            }));
        };
        let (mut tokens, mut headers, mut buffers) = (Vec::new(), Vec::new(), vec![Bytes::new()]);
        for (token, store, entry) in queued {
            self.segments.add_reference(segment);
            tokens.push(token);
            headers.push(EntryHeader::new(store, &entry));
            buffers.extend(entry.data);
        }
        buffers[0] = encode_list(Structure::JournalFrame, segment, &headers);
        let entries =
            locate_entries(headers, segment, first_block + (buffers[0].len() / BLOCK_SIZE) as u32);
        let number = self.answered_frame_count + self.frames.len() as u64;
        let entries = tokens.into_iter().zip(entries).collect();
        self.frames.push_back(Frame { entries, is_written: false, error: None });
        self.jobs.start_job(
            Purpose::WriteFrame { number },
            vec![build_write(segment, first_block, buffers)],
        );
    }

    fn finish_frame(&mut self, number: u64, error: Option<DiskError>) {
        let frame = &mut self.frames[(number - self.answered_frame_count) as usize];
        (frame.is_written, frame.error) = (true, frame.error.take().or(error));
        while let Some(frame) = self.frames.pop_front_if(|frame| frame.is_written) {
            self.answered_frame_count += 1;
            for (token, (store, entry)) in frame.entries {
                let error = frame
                    .error
                    .clone()
                    .or_else(|| self.entries.has_gap(store).then(build_gap_error));
                if error.is_some() {
                    self.entries.released_segments.push(entry.data.segment);
                } else {
                    self.dirty_segments.insert(entry.data.segment);
                    self.entries.add_entry(store, entry, self.started_round.successor());
                }
                self.completions.push_back((token, error.map_or(Ok(DiskOutput::Done), Err)));
            }
        }
    }

    fn answer_syncs(&mut self, now: Instant) {
        for waiter in self.sync_waiters.extract_if(.., |waiter| waiter.round <= self.synced_round) {
            self.entries.advance_marker(waiter.store, waiter.end);
            self.marker_deadline.get_or_insert(now + MARKER_DELAY);
            self.completions.push_back((waiter.token, Ok(DiskOutput::Done)));
        }
    }

    fn start_sync(&mut self) {
        if !self.sync_waiters.is_empty() {
            self.started_round = self.started_round.successor();
            self.running_sync_count = self.dirty_segments.len();
            if self.running_sync_count == 0 {
                self.synced_round = self.started_round;
            }
            for file in std::mem::take(&mut self.dirty_segments).into_iter().map(get_journal_file) {
                self.jobs.start_job(Purpose::SyncSegment, vec![DiskOperation::Sync { file }]);
            }
        }
    }

    /// No later sync would write what a failed one has dropped, which can include the frames in flight.
    fn finish_sync(&mut self, error: Option<DiskError>) {
        if let Some(error) = error {
            tracing::warn!(%error, "a sync of the journal failed");
            self.entries.drop_unsynced(self.synced_round);
            self.segments.retire_segments();
            self.dirty_segments.clear();
            self.frames.iter_mut().for_each(|frame| frame.error = Some(error.clone()));
            self.completions.extend(
                self.sync_waiters.drain(..).map(|waiter| (waiter.token, Err(error.clone()))),
            );
        }
        self.running_sync_count -= 1;
        if self.running_sync_count == 0 {
            self.synced_round = self.started_round;
        }
    }

    /// The markers are outside the segments, so a truncated or deleted segment cannot pass for a torn one.
    fn write_markers(&mut self) {
        let number = self.marker_write_count % MARKER_FILE_COUNT;
        let bytes = encode_list(Structure::JournalMarkers, number, &self.entries.list_markers());
        let mut operations = vec![
            build_write(number, 0, vec![bytes]),
            DiskOperation::Sync { file: get_journal_file(number) },
        ];
        operations.extend(
            (self.marker_write_count < MARKER_FILE_COUNT).then_some(DiskOperation::SyncDirectory),
        );
        self.jobs.start_job(Purpose::WriteMarkers, operations);
        self.is_writing_markers = true;
    }

    fn create_segment(&mut self, number: u64) {
        let fill_blocks = FILL_BLOCKS.min(self.tuning.segment_blocks) as usize;
        let zeros = Bytes::from(vec![0; fill_blocks * BLOCK_SIZE]);
        let first_blocks = (0..self.tuning.segment_blocks).step_by(fill_blocks);
        // The listing creates the directory.
        let mut operations = vec![DiskOperation::List];
        operations
            .extend(first_blocks.map(|block| build_write(number, block, vec![zeros.clone()])));
        operations.extend([
            DiskOperation::Sync { file: get_journal_file(number) },
            DiskOperation::SyncDirectory,
        ]);
        self.jobs.start_job(Purpose::CreateSegment { number }, operations);
    }

    fn remove_segment(&mut self, number: u64) {
        self.dirty_segments.remove(&number);
        let removal = DiskOperation::Remove { file: get_journal_file(number) };
        self.jobs.start_job(Purpose::RemoveSegment, vec![removal]);
    }
}
