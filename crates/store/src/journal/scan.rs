//! Recovers the journal when its disk is opened.
//!
//! Every block is examined for a header, so a damaged one hides no other. That also finds the released
//! frames of a reused segment, which their stores ignore.

use std::time::{Duration, Instant};

use pipevol_protocol::{BLOCK_SIZE, VolumeId};

use super::format::{
    DurableMarker, FrameHeader, MARKER_FILE_COUNT, MARKER_PAIR_COUNT, decode_markers,
    get_journal_file, get_marker_numbers,
};
use super::request::{JournalExtent, JournalId};
use super::{Journal, JournalTuning};
use crate::damage::READ_RETRY_COUNT;
use crate::disk::{DiskError, DiskOperation, DiskOutput, DiskResult, FileInfo, FileKind};
use crate::slot::SLOT_BYTES;

const READ_BLOCKS: u32 = 256;
const READ_RETRY_DELAY: Duration = Duration::from_millis(100);
/// No tuning makes a longer file.
const MAX_FILE_BLOCKS: u64 = 16_384;

/// The journal's directory, before the disk serves.
pub trait BlockingDirectory {
    /// It must not create the directory, because a full disk has to open.
    fn list_journal_files(&mut self) -> Result<Vec<FileInfo>, DiskError>;
    fn execute_operation(&mut self, operation: DiskOperation) -> DiskResult;
    fn sleep(&mut self, duration: Duration);
}

impl<T> Journal<T> {
    /// Only the entries of `volumes` are kept. Commits need [`Self::prepare_markers`] too.
    pub fn recover(
        tuning: JournalTuning,
        now: Instant,
        random_seed: u64,
        volumes: &[VolumeId],
        directory: &mut impl BlockingDirectory,
    ) -> Result<Self, DiskError> {
        let mut journal = Self::new(tuning, random_seed);
        let mut files = directory.list_journal_files()?;
        files.retain(|info| info.file.kind == FileKind::Journal);
        let has_durable_names =
            files.is_empty() || try_operation(directory, DiskOperation::SyncDirectory);
        let mut has_markers = [false; MARKER_PAIR_COUNT as usize];
        let mut unopened_files = Vec::new();
        for FileInfo { file, size_bytes, .. } in files {
            let is_synced = try_operation(directory, DiskOperation::Sync { file });
            if let Err(error) = directory.execute_operation(DiskOperation::DropCache { file }) {
                tracing::error!(file = file.to_file_name(), %error, "cannot open a file of the journal");
                unopened_files.push((file, error));
                continue;
            }
            let block_count = (size_bytes / SLOT_BYTES).min(MAX_FILE_BLOCKS) as u32;
            let (bytes, is_readable) = read_file(file.number, block_count, directory)?;
            if file.number < MARKER_FILE_COUNT {
                has_markers[(file.number % MARKER_PAIR_COUNT) as usize] |=
                    journal.load_markers(file.number, &bytes);
            } else {
                let is_reusable = has_durable_names
                    && is_synced
                    && is_readable
                    && block_count >= tuning.segment_blocks;
                journal.segments.add_segment(now, file.number, is_reusable);
                journal.load_frames(file.number, &bytes);
                if !is_readable {
                    journal.segments.add_reference(file.number);
                    journal.unread_segments.push(file);
                }
            }
        }
        // Only the markers tell which stores need a segment that did not open.
        let unopened_marker =
            unopened_files.iter().find(|(file, _)| file.number < MARKER_FILE_COUNT);
        match unopened_marker {
            Some((_, error)) if unopened_files.len() > 1 || journal.id.is_none() => {
                return Err(error.clone());
            }
            Some(_) => {}
            None => journal.unopened_segment = unopened_files.pop(),
        }
        // The next write must not tear the only intact pair.
        journal.markers.next_pair = has_markers[0].into();
        journal.entries.remove_stores(|(key, _)| !volumes.contains(&key.volume));
        if !journal.unread_segments.is_empty() {
            journal.unrecovered_stores = journal.entries.list_stores();
        }
        Ok(journal)
    }

    /// Rewrites the marker files, which repairs them. A journal without an id gets one, unless that fails.
    pub fn prepare_markers(&mut self, random_seed: u64, directory: &mut impl BlockingDirectory) {
        let recovered_id = self.id;
        self.id.get_or_insert(JournalId(random_seed));
        let first_pair = self.markers.next_pair;
        let numbers = (0..MARKER_PAIR_COUNT)
            .flat_map(|count| get_marker_numbers((first_pair + count) % MARKER_PAIR_COUNT));
        // The listing creates the directory.
        let mut operations = std::iter::once(DiskOperation::List)
            .chain(numbers.map(|number| self.build_marker_write(number)))
            .chain([DiskOperation::SyncDirectory]);
        if !operations.all(|operation| try_operation(directory, operation)) {
            (self.id, self.marker_contents) = (recovered_id, Default::default());
            self.markers.expect_deleted_files();
        }
    }

    /// Returns whether the file has an intact copy.
    fn load_markers(&mut self, number: u64, bytes: &[u8]) -> bool {
        let mut has_copy = false;
        for offset in (0..bytes.len()).step_by(BLOCK_SIZE) {
            let Some((markers, id)) = decode_markers(number, &bytes[offset..]) else { continue };
            (has_copy, self.id) = (true, self.id.or(id));
            for DurableMarker { key, incarnation, position } in markers {
                self.entries.advance_marker((key.into(), incarnation), position);
            }
        }
        has_copy
    }

    fn load_frames(&mut self, segment: u64, bytes: &[u8]) {
        for (block, offset) in (0..).zip((0..bytes.len()).step_by(BLOCK_SIZE)) {
            let Some(header) = FrameHeader::decode(segment, &bytes[offset..]) else { continue };
            for (id, entry) in header.locate_entries(segment, block) {
                self.segments.add_reference(segment);
                self.entries.add_entry(id, entry);
            }
        }
    }
}

/// Returns whether it succeeded.
fn try_operation(directory: &mut impl BlockingDirectory, operation: DiskOperation) -> bool {
    let result = directory.execute_operation(operation);
    result.inspect_err(|error| tracing::warn!(%error, "cannot write or sync the journal")).is_ok()
}

/// Also returns whether every block is readable. The others read as zeros.
fn read_file(
    segment: u64,
    block_count: u32,
    directory: &mut impl BlockingDirectory,
) -> Result<(Vec<u8>, bool), DiskError> {
    let mut contents = vec![0; block_count as usize * BLOCK_SIZE];
    let mut unread =
        Vec::from_iter((0..block_count).step_by(READ_BLOCKS as usize).map(|first_block| {
            JournalExtent {
                segment,
                first_block,
                block_count: READ_BLOCKS.min(block_count - first_block),
            }
        }));
    let (mut retry_count, mut failed_probe_count) = (0, 0);
    loop {
        for extent @ JournalExtent { first_block, block_count, .. } in std::mem::take(&mut unread) {
            match directory.execute_operation(extent.build_read()) {
                Ok(DiskOutput::Data(bytes)) => {
                    contents[first_block as usize * BLOCK_SIZE..][..bytes.len()]
                        .copy_from_slice(&bytes);
                }
                Ok(_) => unreachable!("a read returns data"),
                Err(DiskError::Device) => unread.extend(
                    (first_block..first_block + block_count).map(|first_block| JournalExtent {
                        segment,
                        first_block,
                        block_count: 1,
                    }),
                ),
                Err(error) => return Err(error),
            }
        }
        if unread.is_empty() || retry_count == READ_RETRY_COUNT {
            return Ok((contents, unread.is_empty()));
        }
        let bad_block_count = unread.len();
        tracing::warn!(segment, bad_block_count, retry_count, "cannot read the journal");
        directory.sleep(READ_RETRY_DELAY);
        retry_count += 1;
        // Nothing is given up while the whole disk fails, because it may return. A marker can be the bad sector.
        // Only the first file of each pair exists before format version 6.
        let file = get_journal_file(failed_probe_count as u64 % MARKER_PAIR_COUNT);
        let probe = DiskOperation::Read {
            file,
            offset: 0,
            length: BLOCK_SIZE,
            bypasses_cache: true,
            is_bulk: false,
        };
        if directory.execute_operation(probe).is_err_and(|error| error != DiskError::NotFound) {
            (retry_count, failed_probe_count) = (0, failed_probe_count + 1);
            if failed_probe_count > READ_RETRY_COUNT {
                return Err(DiskError::Device);
            }
        }
    }
}
