//! Hands out disjoint regions of the staging ring's memory, which is reused a chunk at a time.

#![allow(unsafe_code)]

use std::ops::{DerefMut, Range};
use std::ptr::NonNull;
use std::sync::Arc;

use pipevol_protocol::BLOCK_SIZE;

/// Free when only the arena refers to it.
struct Chunk {
    start: NonNull<u8>,
    _memory: Arc<dyn Send + Sync>,
}

// SAFETY: a chunk keeps its memory alive, and only the region that owns a range accesses it.
unsafe impl Send for Chunk {}
// SAFETY: as above.
unsafe impl Sync for Chunk {}

/// Owns a range of one chunk.
pub struct Region {
    chunk: Arc<Chunk>,
    pub chunk_index: usize,
    range: Range<usize>,
}

impl Region {
    /// Returns the first `block_count` blocks, if the region has that many, and keeps the others.
    pub fn take_blocks(&mut self, block_count: usize) -> Option<Self> {
        let range = self.range.start..self.range.start + block_count * BLOCK_SIZE;
        (range.end <= self.range.end).then(|| {
            self.range.start = range.end;
            Self { chunk: self.chunk.clone(), chunk_index: self.chunk_index, range }
        })
    }

    fn get_slice(&self) -> NonNull<[u8]> {
        // SAFETY: `range` is within the chunk.
        let start = unsafe { self.chunk.start.add(self.range.start) };
        NonNull::slice_from_raw_parts(start, self.range.len())
    }
}

impl AsRef<[u8]> for Region {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: the memory is alive and initialized, and no other region overlaps this one.
        unsafe { self.get_slice().as_ref() }
    }
}

impl AsMut<[u8]> for Region {
    fn as_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `as_ref`, and `self` is borrowed exclusively.
        unsafe { self.get_slice().as_mut() }
    }
}

pub struct Arena {
    chunks: Vec<Arc<Chunk>>,
    pub chunk_bytes: usize,
    /// The unallocated end of the chunk that is being filled.
    remainder: Option<Region>,
}

impl Arena {
    pub fn new<M>(memory: M, chunk_bytes: usize) -> Self
    where
        M: DerefMut<Target = [u8]> + Send + Sync + 'static,
    {
        // The pointers are taken after the last move of `memory`, which is then only dropped.
        let mut memory = Arc::new(memory);
        let bytes = Arc::get_mut(&mut memory).expect("the memory is not shared yet");
        let starts = Vec::from_iter(bytes.chunks_exact_mut(chunk_bytes).map(NonNull::from));
        let build_chunk =
            |start: NonNull<[u8]>| Chunk { start: start.cast(), _memory: memory.clone() };
        let chunks = starts.into_iter().map(build_chunk).map(Arc::new).collect();
        Self { chunks, chunk_bytes, remainder: None }
    }

    pub fn count_chunks(&self) -> usize {
        self.chunks.len()
    }

    pub fn count_blocks(&self) -> usize {
        self.chunks.len() * self.chunk_bytes / BLOCK_SIZE
    }

    pub fn allocate_blocks(&mut self, block_count: usize) -> Option<Region> {
        self.remainder.as_mut().and_then(|region| region.take_blocks(block_count)).or_else(|| {
            self.remainder = None;
            self.remainder = self.take_free_chunk();
            self.remainder.as_mut()?.take_blocks(block_count)
        })
    }

    /// The lowest one, which is the likeliest to be in the CPU's cache.
    pub fn take_free_chunk(&mut self) -> Option<Region> {
        let chunk_index = self.chunks.iter_mut().position(|chunk| Arc::get_mut(chunk).is_some())?;
        let chunk = self.chunks[chunk_index].clone();
        Some(Region { chunk, chunk_index, range: 0..self.chunk_bytes })
    }
}
