//! Hands out disjoint regions of the staging ring's memory, which is reused a chunk at a time.

#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::ops::{DerefMut, Range};
use std::ptr::NonNull;
use std::sync::Arc;

use parking_lot::Mutex;
use pipevol_protocol::BLOCK_SIZE;

/// The memory of one chunk.
pub trait ChunkMemory: DerefMut<Target = [u8]> + Send + Sync + 'static {}

impl<M: DerefMut<Target = [u8]> + Send + Sync + 'static> ChunkMemory for M {}

#[derive(Clone)]
pub struct Chunk {
    start: NonNull<u8>,
    _memory: Arc<dyn Send + Sync>,
}

// SAFETY: a chunk keeps its memory alive, and only the region that owns a range accesses it.
unsafe impl Send for Chunk {}
// SAFETY: as above.
unsafe impl Sync for Chunk {}

/// One use of a chunk, which is free again when the last of its regions is dropped.
struct Lease {
    chunk: Chunk,
    chunk_index: usize,
    free_indexes: Arc<Mutex<BTreeSet<usize>>>,
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.free_indexes.lock().insert(self.chunk_index);
    }
}

/// Owns a range of one chunk.
pub struct Region {
    lease: Arc<Lease>,
    range: Range<usize>,
}

impl Region {
    pub fn get_chunk_index(&self) -> usize {
        self.lease.chunk_index
    }

    /// Returns the first `block_count` blocks, if the region has that many, and keeps the others.
    pub fn take_blocks(&mut self, block_count: usize) -> Option<Self> {
        let range = self.range.start..self.range.start + block_count * BLOCK_SIZE;
        (range.end <= self.range.end).then(|| {
            self.range.start = range.end;
            Self { lease: self.lease.clone(), range }
        })
    }

    fn get_slice(&self) -> NonNull<[u8]> {
        // SAFETY: `range` is within the chunk.
        let start = unsafe { self.lease.chunk.start.add(self.range.start) };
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
    chunks: Vec<Chunk>,
    free_indexes: Arc<Mutex<BTreeSet<usize>>>,
    pub chunk_bytes: usize,
    /// The unallocated end of the chunk that is being filled.
    remainder: Option<Region>,
}

impl Arena {
    pub fn new(chunks: Vec<impl ChunkMemory>, chunk_bytes: usize) -> Self {
        let (free_indexes, remainder) = Default::default();
        let mut arena = Self { chunks: Vec::new(), free_indexes, chunk_bytes, remainder };
        chunks.into_iter().for_each(|memory| arena.push_chunk(memory));
        arena
    }

    pub fn push_chunk(&mut self, memory: impl ChunkMemory) {
        // The pointer is taken after the last move of `memory`, which is then only dropped.
        let mut memory = Arc::new(memory);
        let bytes = Arc::get_mut(&mut memory).expect("the memory is not shared yet");
        let start = NonNull::from(&mut bytes[..self.chunk_bytes]).cast();
        self.free_indexes.lock().insert(self.chunks.len());
        self.chunks.push(Chunk { start, _memory: memory });
    }

    /// Removes the last chunk, unless a region refers to it.
    pub fn pop_chunk(&mut self) -> Option<Chunk> {
        let last_index = self.chunks.len().checked_sub(1)?;
        self.remainder.take_if(|region| region.get_chunk_index() == last_index);
        let is_free = self.free_indexes.lock().remove(&last_index);
        self.chunks.pop_if(|_| is_free)
    }

    pub fn count_chunks(&self) -> usize {
        self.chunks.len()
    }

    pub fn count_free_chunks(&self) -> usize {
        self.free_indexes.lock().len()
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

    /// The lowest one, which is the likeliest to be in the CPU's cache, and leaves the last ones free for removal.
    pub fn take_free_chunk(&mut self) -> Option<Region> {
        let chunk_index = self.free_indexes.lock().pop_first()?;
        let (chunk, free_indexes) = (self.chunks[chunk_index].clone(), self.free_indexes.clone());
        let lease = Arc::new(Lease { chunk, chunk_index, free_indexes });
        Some(Region { lease, range: 0..self.chunk_bytes })
    }
}
