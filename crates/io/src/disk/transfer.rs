//! A read or a write with its memory, ready for any engine.

use std::io::{self, IoSlice};
use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use pipevol_protocol::BLOCK_SIZE;
use pipevol_store::disk::{DiskOutput, FileId, FileKind, RunList};
use smallvec::{SmallVec, smallvec};

use super::file::OpenFile;
use crate::MAX_IO_SLICES;
use crate::buffer_pool::PooledBuffer;

pub(super) struct Transfer {
    pub file: FileId,
    pub offset: u64,
    pub length: usize,
    pub memory: Memory,
    /// A write that includes its own sync.
    pub is_durable: bool,
    pub creates_file: bool,
    pub is_bulk_read: bool,
    /// The source's buffers as the `iovec` array of a vectored write in io_uring. Only the kernel reads it.
    pub slices: Vec<IoSlice<'static>>,
}

/// A [`pipevol_store::disk::DiskOperation::WriteRuns`].
#[derive(Clone)]
pub(super) struct RunsWrite {
    pub file: FileId,
    pub runs: Arc<RunList>,
    pub creates_file: bool,
}

impl RunsWrite {
    pub fn get_end_offset(&self) -> u64 {
        self.runs.get_ranges().iter().map(|range| range.end).max().unwrap_or(0)
    }

    pub fn iter_transfers(&self) -> impl Iterator<Item = Transfer> {
        self.runs.iter_buffers().map(|(offset, buffers)| Transfer {
            creates_file: self.creates_file,
            ..Transfer::for_write(self.file, offset, buffers)
        })
    }
}

pub(super) enum Memory {
    /// Empty, with a capacity of exactly `length`.
    Destination(BytesMut),
    Source(SmallVec<[Bytes; 1]>),
}

impl Transfer {
    pub fn for_read(file: FileId, offset: u64, length: usize) -> Self {
        // A store caches metadata for a long time, which would pin a pooled buffer.
        let buffer = match file.kind {
            FileKind::Segment | FileKind::Journal => allocate_aligned(length),
            _ => BytesMut::with_capacity(length),
        };
        Self {
            file,
            offset,
            length,
            memory: Memory::Destination(buffer),
            is_durable: false,
            creates_file: false,
            is_bulk_read: false,
            slices: Vec::new(),
        }
    }

    pub fn for_write(file: FileId, offset: u64, buffers: SmallVec<[Bytes; 1]>) -> Self {
        let length = buffers.iter().map(Bytes::len).sum();
        Self {
            file,
            offset,
            length,
            memory: Memory::Source(buffers),
            is_durable: false,
            creates_file: true,
            is_bulk_read: false,
            slices: Vec::new(),
        }
    }

    pub fn for_durable_write(file: FileId, offset: u64, buffers: SmallVec<[Bytes; 1]>) -> Self {
        Self { is_durable: true, ..Self::for_write(file, offset, buffers) }
    }

    pub fn is_write(&self) -> bool {
        matches!(self.memory, Memory::Source(_))
    }

    /// Makes the source of a write one buffer, whose address is a multiple of the block size if
    /// `needs_alignment`. A run of aligned blocks, as from several entries of the staging ring, stays as it is.
    pub fn prepare_source(&mut self, needs_alignment: bool) {
        let Memory::Source(buffers) = &mut self.memory else { return };
        let is_aligned =
            |buffer: &Bytes| (buffer.as_ptr().addr() | buffer.len()).is_multiple_of(BLOCK_SIZE);
        if (buffers.len() == 1 && !needs_alignment)
            || (!self.is_durable
                && buffers.len() <= MAX_IO_SLICES
                && buffers.iter().all(is_aligned))
        {
            return;
        }
        let mut contiguous = allocate_aligned(self.length);
        buffers.iter().for_each(|buffer| contiguous.extend_from_slice(buffer));
        *buffers = smallvec![contiguous.freeze()];
    }

    pub fn execute_blocking(self, file: &OpenFile) -> io::Result<DiskOutput> {
        match self.memory {
            Memory::Destination(mut buffer) => {
                file.read_into(self.offset, &mut buffer)?;
                Ok(DiskOutput::Data(buffer.freeze()))
            }
            Memory::Source(buffers) => {
                file.write_all(self.offset, &buffers)?;
                if self.is_durable {
                    file.sync_data()?;
                }
                Ok(DiskOutput::Done)
            }
        }
    }
}

/// Returns an empty, block-aligned buffer from the pool, with a capacity of exactly `length`.
pub(super) fn allocate_aligned(length: usize) -> BytesMut {
    let mut pooled = PooledBuffer::acquire(length + BLOCK_SIZE);
    let padding_bytes = pooled.bytes.as_ptr().addr().wrapping_neg() % BLOCK_SIZE;
    pooled.bytes.resize(padding_bytes, 0);
    pooled.bytes.advance(padding_bytes);
    let tail = pooled.bytes.split_off(length);
    let aligned = std::mem::replace(&mut pooled.bytes, tail);
    pooled.release();
    aligned
}
