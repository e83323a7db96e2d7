//! The journal that the stores of one disk share. See `journal/disk-journal.md`.
//!
//! A store commits its log records to it, and their data too if that is small. The commits that arrive
//! together form a frame, which is one durable write to a prewritten file. The journal needs no order of its
//! own, because each log record names its position and the checksum of its predecessor.

mod entries;
pub(crate) mod format;
mod jobs;
mod markers;
pub(crate) mod request;
mod scan;
mod segments;

use std::collections::VecDeque;
use std::time::Instant;

use bytes::Bytes;
use pipevol_protocol::{BLOCK_SIZE, ShardIndex, ShardKey, VolumeId};
use smallvec::smallvec;

use self::entries::EntryTable;
use self::format::{
    EntryHeader, FrameHeader, FrameSize, MARKER_FILE_COUNT, MARKER_PAIR_COUNT, StoreId,
    build_durable_write, encode_markers, get_journal_file, get_marker_numbers, join_copies,
};
use self::jobs::JobQueue;
use self::markers::MarkerSchedule;
use self::request::{JournalEntry, JournalId, JournalOperation, NewEntry};
pub use self::request::{JournalRequest, JournalTail};
pub use self::scan::BlockingDirectory;
use self::segments::SegmentTable;
use crate::disk::{
    DiskError, DiskOperation, DiskOutput, DiskRequest, DiskRequestId, DiskResult, FileId,
};
use crate::log::record::LogPosition;
use crate::slot::SLOT_BYTES;

/// Stands for the journal's directory.
pub const JOURNAL_KEY: ShardKey = ShardKey { volume: VolumeId(0), shard: ShardIndex(0) };

/// Further commits wait, so frames grow with the load.
const MAX_FRAMES_IN_FLIGHT: usize = 4;
/// A new segment is filled with zeros in writes of this size, so that its frames need no file system commit.
const FILL_BLOCKS: u32 = 64;

/// None of these is part of the format.
#[derive(Clone, Copy, Debug)]
pub struct JournalTuning {
    segment_blocks: u32,
    max_segment_count: usize,
    max_frame_blocks: u32,
    /// The disk's budget for data that is written twice: the most blocks in all unfinished commits.
    max_data_blocks: u32,
}

impl Default for JournalTuning {
    fn default() -> Self {
        Self {
            segment_blocks: 2048,
            max_segment_count: 64,
            max_frame_blocks: 192,
            max_data_blocks: 96,
        }
    }
}

impl JournalTuning {
    /// Makes the journal fill up and reuse its segments within tens of writes.
    pub fn tiny() -> Self {
        Self { segment_blocks: 24, max_segment_count: 5, max_frame_blocks: 16, max_data_blocks: 10 }
    }
}

enum Purpose<T> {
    WriteFrame(Frame<T>),
    WriteMarkers,
    CheckMarkers { token: T, number: u64, version: u64 },
    CreateSegment { number: u64 },
    RemoveSegment,
    Read(T),
}

struct Commit<T> {
    token: T,
    store: StoreId,
    entries: Vec<NewEntry>,
    marker: Option<LogPosition>,
}

impl<T> Commit<T> {
    fn get_size(&self) -> FrameSize {
        FrameSize::default().add_entries(&self.entries)
    }
}

struct Frame<T> {
    segment: u64,
    commits: Vec<Commit<T>>,
    entries: Vec<(StoreId, JournalEntry)>,
}

/// `T` identifies a store's request. After any group of inputs, and at [`Self::poll_timeout`], drain
/// [`Self::poll_disk_request`] and then [`Self::poll_completion`].
pub struct Journal<T> {
    tuning: JournalTuning,
    id: Option<JournalId>,
    segments: SegmentTable,
    /// See [`JournalTail::unopened_segment`].
    unopened_segment: Option<(FileId, DiskError)>,
    /// A later start may read them, so each has a reference while one of `unrecovered_stores` is left.
    unread_segments: Vec<FileId>,
    unrecovered_stores: Vec<StoreId>,
    entries: EntryTable,
    markers: MarkerSchedule<T>,
    /// What was last written to each marker file, or nothing if that is unknown.
    marker_contents: [Bytes; MARKER_FILE_COUNT as usize],
    jobs: JobQueue<Purpose<T>>,
    completions: VecDeque<(T, DiskResult)>,
    queued: VecDeque<Commit<T>>,
    running_frame_count: usize,
    /// In the commits that are queued or being written.
    pending_data_blocks: u32,
}

impl<T> Journal<T> {
    fn new(tuning: JournalTuning, random_seed: u64) -> Self {
        Self {
            tuning,
            id: None,
            segments: SegmentTable::new(tuning, random_seed),
            unopened_segment: None,
            unread_segments: Vec::new(),
            unrecovered_stores: Vec::new(),
            entries: EntryTable::default(),
            markers: MarkerSchedule::new(),
            marker_contents: Default::default(),
            jobs: JobQueue::new(),
            completions: VecDeque::new(),
            queued: VecDeque::new(),
            running_frame_count: 0,
            pending_data_blocks: 0,
        }
    }

    pub fn handle_request(
        &mut self,
        now: Instant,
        token: T,
        key: ShardKey,
        request: JournalRequest,
    ) {
        let store = (key, request.incarnation);
        let output = match request.operation {
            JournalOperation::Load { start } => {
                let (entries, durable_marker) = self.entries.load_tail(store, start);
                DiskOutput::Tail(
                    JournalTail {
                        id: self.id,
                        entries,
                        durable_marker,
                        unopened_segment: self.unopened_segment.clone(),
                        unread_segment: self
                            .unread_segments
                            .first()
                            .copied()
                            .filter(|_| self.unrecovered_stores.contains(&store)),
                    }
                    .into(),
                )
            }
            JournalOperation::Commit { entries, marker } => {
                return self.admit_commit(now, Commit { token, store, entries, marker });
            }
            JournalOperation::Read(extent) => {
                return self.jobs.start_job(Purpose::Read(token), vec![extent.build_read()]);
            }
            JournalOperation::RepairMarkers { number } => {
                let length = self.marker_contents[number as usize].len();
                if let Some(version) = self.markers.get_idle_version().filter(|_| length > 0) {
                    let file = get_journal_file(number);
                    let read = DiskOperation::Read {
                        file,
                        offset: 0,
                        length,
                        bypasses_cache: true,
                        is_bulk: false,
                    };
                    let purpose = Purpose::CheckMarkers { token, number, version };
                    return self.jobs.start_job(purpose, vec![read]);
                }
                return self.finish_skipped_check(now, token);
            }
            JournalOperation::Release { end } => {
                self.entries.release_entries(store, end);
                DiskOutput::Done
            }
        };
        self.completions.push_back((token, Ok(output)));
    }

    /// The stores of `volume` must have been deleted.
    pub fn remove_volume(&mut self, volume: VolumeId) {
        self.entries.remove_stores(|(key, _)| key.volume == volume);
    }

    pub fn handle_disk_completion(&mut self, now: Instant, id: DiskRequestId, result: DiskResult) {
        if let Err(error) = &result {
            tracing::warn!(%error, "a disk request of the journal failed");
        }
        match self.jobs.handle_completion(id, &result) {
            Some(Purpose::WriteFrame(frame)) => self.finish_frame(now, frame, result.err()),
            Some(Purpose::WriteMarkers) => {
                let waiters = self.markers.finish_write(now, result.is_ok());
                let result = if self.markers.has_failed {
                    Err(DiskError::NoSpace)
                } else {
                    Ok(DiskOutput::Done)
                };
                self.completions.extend(waiters.into_iter().map(|token| (token, result.clone())));
            }
            Some(Purpose::CheckMarkers { token, number, version }) => {
                let expected = &self.marker_contents[number as usize];
                let is_intact = matches!(&result, Ok(DiskOutput::Data(bytes)) if bytes == expected);
                if is_intact {
                    return self.completions.push_back((token, Ok(DiskOutput::Done)));
                } else if self.markers.get_idle_version() != Some(version) {
                    return self.finish_skipped_check(now, token);
                }
                tracing::warn!(number, "a marker file of the journal is damaged, and is rewritten");
                // A write to the other pair could tear the only intact files.
                self.markers.next_pair = number % MARKER_PAIR_COUNT;
                self.markers.expect_deleted_files();
                self.markers.add_waiter(now, token);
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
        self.markers.get_deadline().into_iter().chain(self.segments.get_deadline()).min()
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
        if !self.unread_segments.is_empty() {
            let stores = self.entries.list_stores();
            self.unrecovered_stores.retain(|store| stores.contains(store));
            if self.unrecovered_stores.is_empty() {
                let numbers = self.unread_segments.drain(..).map(|file| file.number);
                self.entries.released_segments.extend(numbers);
            }
        }
        for number in self.entries.released_segments.drain(..) {
            self.segments.remove_reference(now, number);
        }
        while self.running_frame_count < MAX_FRAMES_IN_FLIGHT && !self.queued.is_empty() {
            self.write_frame(now);
        }
        if self.markers.poll_write(now) {
            for number in get_marker_numbers(self.markers.next_pair) {
                let write = self.build_marker_write(number);
                // After a deletion, the listing creates the directory, and the write the file.
                let operations = match self.markers.may_create_files() {
                    true => vec![DiskOperation::List, write, DiskOperation::SyncDirectory],
                    false => vec![write],
                };
                self.jobs.start_job(Purpose::WriteMarkers, operations);
            }
        }
        if let Some(number) = self.segments.poll_creation(now) {
            self.create_segment(number);
        }
        for number in self.segments.take_surplus(now) {
            self.remove_segment(number);
        }
    }

    /// Answers a check of marker files that are being rewritten, or whose contents are unknown.
    fn finish_skipped_check(&mut self, now: Instant, token: T) {
        match self.markers.may_create_files() {
            true => self.markers.add_waiter(now, token),
            false => self.completions.push_back((token, Ok(DiskOutput::Done))),
        }
    }

    fn admit_commit(&mut self, now: Instant, commit: Commit<T>) {
        let size = commit.get_size();
        self.pending_data_blocks += size.data_blocks;
        if self.markers.has_failed {
            self.finish_commit(now, commit, Some(DiskError::NoSpace));
        } else if commit.entries.is_empty() {
            self.finish_commit(now, commit, None);
        } else if size.count_blocks() > self.tuning.max_frame_blocks
            || self.pending_data_blocks > self.tuning.max_data_blocks
        {
            tracing::debug!("journal refused a commit that exceeds its budget");
            self.finish_commit(now, commit, Some(DiskError::NoSpace));
        } else {
            self.queued.push_back(commit);
        }
    }

    /// Takes at least one queued commit.
    fn write_frame(&mut self, now: Instant) {
        let (mut size, mut commits) = (FrameSize::default(), Vec::new());
        while let Some(commit) = self.queued.pop_front_if(|commit| {
            size.add_entries(&commit.entries).count_blocks() <= self.tuning.max_frame_blocks
        }) {
            size = size.add_entries(&commit.entries);
            commits.push(commit);
        }
        let Some((segment, first_block)) = self.segments.allocate_blocks(now, size.count_blocks())
        else {
            tracing::debug!("journal has no space for an entry");
            let refuse = |commit| self.finish_commit(now, commit, Some(DiskError::NoSpace));
            return commits.into_iter().for_each(refuse);
        };
        let (mut headers, mut buffers) = (Vec::new(), vec![Bytes::new()]);
        for Commit { store, entries, .. } in &commits {
            for entry @ NewEntry { position, record, data } in entries {
                self.segments.add_reference(segment);
                headers.push(EntryHeader::new(
                    *store,
                    *position,
                    record.clone(),
                    entry.count_blocks(),
                ));
                buffers.extend((!data.is_empty()).then(|| data.clone()));
            }
        }
        buffers[0] = join_copies([1, 0].map(|count| FrameHeader::encode(segment, &headers, count)));
        let header = FrameHeader {
            entries: headers,
            data_offset: (buffers[0].len() / BLOCK_SIZE) as u32,
            checkpoint_log_number: 0,
        };
        let entries = header.locate_entries(segment, first_block).collect();
        self.running_frame_count += 1;
        self.jobs.start_job(
            Purpose::WriteFrame(Frame { segment, commits, entries }),
            vec![build_durable_write(segment, first_block, buffers)],
        );
    }

    fn finish_frame(&mut self, now: Instant, frame: Frame<T>, error: Option<DiskError>) {
        self.running_frame_count -= 1;
        if error.is_some() {
            self.segments.retire_segment(frame.segment);
            self.entries.released_segments.extend(frame.entries.iter().map(|_| frame.segment));
        } else {
            frame
                .entries
                .into_iter()
                .for_each(|(store, entry)| self.entries.add_entry(store, entry));
        }
        frame.commits.into_iter().for_each(|commit| self.finish_commit(now, commit, error.clone()));
    }

    fn finish_commit(&mut self, now: Instant, commit: Commit<T>, error: Option<DiskError>) {
        self.pending_data_blocks -= commit.get_size().data_blocks;
        if let Some(error) = error {
            return self.completions.push_back((commit.token, Err(error)));
        }
        let Some(marker) = commit.marker else {
            self.markers.expect_marker();
            return self.completions.push_back((commit.token, Ok(DiskOutput::Done)));
        };
        self.entries.advance_marker(commit.store, marker);
        self.markers.record_change();
        match commit.entries.is_empty() {
            true => self.markers.add_expected_waiter(now, commit.token),
            false => self.markers.add_waiter(now, commit.token),
        }
    }

    /// The markers are outside the segments, so a truncated or deleted segment cannot pass for a torn one.
    fn build_marker_write(&mut self, number: u64) -> DiskOperation {
        let contents = encode_markers(number, &self.entries.list_markers(), self.id);
        self.marker_contents[number as usize] = contents.clone();
        build_durable_write(number, 0, vec![contents])
    }

    fn create_segment(&mut self, number: u64) {
        let (file, block_count) = (get_journal_file(number), self.tuning.segment_blocks);
        let zeros = Bytes::from(vec![0; FILL_BLOCKS.min(block_count) as usize * BLOCK_SIZE]);
        let offsets = (0..u64::from(block_count) * SLOT_BYTES).step_by(zeros.len());
        let writes = offsets.map(|offset| DiskOperation::Write {
            file,
            offset,
            buffers: smallvec![zeros.clone()],
        });
        let operations = writes.chain([DiskOperation::Sync { file }, DiskOperation::SyncDirectory]);
        self.jobs.start_job(Purpose::CreateSegment { number }, operations.collect());
    }

    fn remove_segment(&mut self, number: u64) {
        let removal = DiskOperation::Remove { file: get_journal_file(number) };
        self.jobs.start_job(Purpose::RemoveSegment, vec![removal]);
    }
}
