//! Recovers the journal when its disk is opened.
//!
//! Every block is examined for a frame header, so a damaged frame hides no other. That also finds the
//! released frames of a reused segment, which their stores ignore.

use std::time::Instant;

use pipevol_protocol::{BLOCK_SIZE, VolumeId};

use super::entries::SyncRound;
use super::format::{DurableMarker, FIRST_SEGMENT, MAX_HEADER_BYTES, decode_list, locate_entries};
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
        volumes: &[VolumeId],
        mut execute: impl FnMut(DiskOperation) -> DiskResult,
    ) -> Result<Self, DiskError> {
        let mut journal = Self::new(tuning);
        let DiskOutput::Files(mut files) = execute(DiskOperation::List)? else {
            unreachable!("a listing returns files");
        };
        files.retain(|info| info.file.kind == FileKind::Journal);
        let has_durable_names = files.is_empty() || execute(DiskOperation::SyncDirectory).is_ok();
        for FileInfo { file, size_bytes, .. } in files {
            let is_synced = execute(DiskOperation::Sync { file }).is_ok();
            execute(DiskOperation::DropCache { file })?;
            let block_count = (size_bytes / SLOT_BYTES).min(MAX_FILE_BLOCKS) as u32;
            let bytes = read_file(file.number, block_count, &mut execute)?;
            if file.number < FIRST_SEGMENT {
                journal.load_markers(&bytes);
            } else {
                let is_reusable =
                    has_durable_names && is_synced && block_count >= tuning.segment_blocks;
                journal.segments.add_segment(now, file.number, is_reusable);
                journal.load_frames(file.number, &bytes);
            }
        }
        journal.entries.remove_stores(|(key, _)| !volumes.contains(&key.volume));
        Ok(journal)
    }

    fn load_markers(&mut self, bytes: &[u8]) {
        for marker in decode_list(Structure::JournalMarkers, bytes).unwrap_or_default() {
            let DurableMarker { key, incarnation, position } = marker;
            self.entries.advance_marker((key.into(), incarnation), position);
        }
    }

    fn load_frames(&mut self, segment: u64, bytes: &[u8]) {
        for offset in (0..bytes.len()).step_by(BLOCK_SIZE) {
            let header = &bytes[offset..bytes.len().min(offset + MAX_HEADER_BYTES)];
            let Some(header_bytes) = Structure::JournalFrame.parse_length(header) else { continue };
            let Some(headers) = decode_list(Structure::JournalFrame, header) else { continue };
            let first_block = (offset + header_bytes).div_ceil(BLOCK_SIZE) as u32;
            for (id, entry) in locate_entries(headers, segment, first_block) {
                self.segments.add_reference(segment);
                self.entries.add_entry(id, entry, SyncRound(0));
            }
        }
    }
}

/// A bad sector reads as zeros. If no block of a read is readable, the disk itself has failed.
fn read_file(
    segment: u64,
    block_count: u32,
    execute: &mut impl FnMut(DiskOperation) -> DiskResult,
) -> Result<Vec<u8>, DiskError> {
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
            Err(DiskError::Device) if end - start == 1 => {}
            Err(DiskError::Device)
                if (start..end).filter(|block| read_blocks(*block, 1).is_ok()).count() > 0 => {}
            result => result?,
        }
    }
    Ok(contents)
}
