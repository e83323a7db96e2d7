//! Recovers the journal when its disk is opened.
//!
//! Every block is examined for a frame header, so a damaged frame hides no other. That also finds the
//! released frames of a reused segment, which their stores ignore.

use std::time::Instant;

use pipevol_protocol::{BLOCK_SIZE, VolumeId};

use super::entries::SyncRound;
use super::format::{DurableMarker, MARKER_FILE_COUNT, decode_list, locate_entries};
use super::request::JournalExtent;
use super::{Journal, JournalTuning};
use crate::disk::{DiskError, DiskOperation, DiskOutput, DiskResult, FileInfo, FileKind};
use crate::envelope::Structure;
use crate::slot::SLOT_BYTES;

const READ_BLOCKS: u32 = 256;
/// No tuning makes a longer file.
const MAX_FILE_BLOCKS: u64 = 16_384;

impl<T> Journal<T> {
    /// `execute` runs one operation on the journal's directory. Only the entries of `volumes` are kept.
    pub fn recover(
        tuning: JournalTuning,
        now: Instant,
        random_seed: u64,
        volumes: &[VolumeId],
        mut execute: impl FnMut(DiskOperation) -> DiskResult,
    ) -> Result<Self, DiskError> {
        let mut journal = Self::new(tuning, random_seed);
        let DiskOutput::Files(mut files) = execute(DiskOperation::List)? else {
            unreachable!("a listing returns files");
        };
        files.retain(|info| info.file.kind == FileKind::Journal);
        let has_durable_names = files.is_empty() || execute(DiskOperation::SyncDirectory).is_ok();
        let (mut total_block_count, mut total_bad_count) = (0, 0);
        for FileInfo { file, size_bytes, .. } in files {
            let is_synced = execute(DiskOperation::Sync { file }).is_ok();
            execute(DiskOperation::DropCache { file })?;
            let block_count = (size_bytes / SLOT_BYTES).min(MAX_FILE_BLOCKS) as u32;
            let (bytes, bad_count) = read_file(file.number, block_count, &mut execute)?;
            total_block_count += block_count as usize;
            total_bad_count += bad_count;
            if file.number < MARKER_FILE_COUNT {
                journal.load_markers(file.number, &bytes);
            } else {
                let is_reusable = has_durable_names
                    && is_synced
                    && bad_count == 0
                    && block_count >= tuning.segment_blocks;
                journal.segments.add_segment(now, file.number, is_reusable);
                journal.load_frames(file.number, &bytes);
            }
        }
        // Nothing is given up while the whole disk fails, because it may return.
        if total_bad_count > 0 && total_bad_count == total_block_count {
            return Err(DiskError::Device);
        }
        journal.entries.remove_stores(|(key, _)| !volumes.contains(&key.volume));
        Ok(journal)
    }

    fn load_markers(&mut self, number: u64, bytes: &[u8]) {
        for marker in decode_list(Structure::JournalMarkers, number, bytes).unwrap_or_default() {
            let DurableMarker { key, incarnation, position } = marker;
            self.entries.advance_marker((key.into(), incarnation), position);
        }
    }

    fn load_frames(&mut self, segment: u64, bytes: &[u8]) {
        for offset in (0..bytes.len()).step_by(BLOCK_SIZE) {
            let header = &bytes[offset..];
            let Some(header_bytes) = Structure::JournalFrame.parse_length(header) else { continue };
            let Some(headers) = decode_list(Structure::JournalFrame, segment, header) else {
                continue;
            };
            let first_block = (offset + header_bytes).div_ceil(BLOCK_SIZE) as u32;
            for (id, entry) in locate_entries(headers, segment, first_block) {
                self.segments.add_reference(segment);
                self.entries.add_entry(id, entry, SyncRound(0));
            }
        }
    }
}

/// Also returns the number of unreadable blocks, which read as zeros.
fn read_file(
    segment: u64,
    block_count: u32,
    execute: &mut impl FnMut(DiskOperation) -> DiskResult,
) -> Result<(Vec<u8>, usize), DiskError> {
    let mut bad_count = 0;
    let mut contents = vec![0; block_count as usize * BLOCK_SIZE];
    let mut read_blocks = |first_block, block_count| {
        if let DiskOutput::Data(bytes) =
            execute(JournalExtent { segment, first_block, block_count }.build_read())?
        {
            contents[first_block as usize * BLOCK_SIZE..][..bytes.len()].copy_from_slice(&bytes);
        }
        Ok(())
    };
    for start in (0..block_count).step_by(READ_BLOCKS as usize) {
        let end = block_count.min(start + READ_BLOCKS);
        match read_blocks(start, end - start) {
            Err(DiskError::Device) => {
                bad_count += (start..end).filter(|block| read_blocks(*block, 1).is_err()).count()
            }
            result => result?,
        }
    }
    Ok((contents, bad_count))
}
