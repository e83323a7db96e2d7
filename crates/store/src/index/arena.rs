//! An append-only array that grows by chunks, so that no append copies megabytes.

use std::ops::{Index, IndexMut};

const MIN_CHUNK_BYTES: usize = 12 << 10;

pub struct Arena<T> {
    chunks: Vec<Vec<T>>,
    length: u32,
}

impl<T> Default for Arena<T> {
    fn default() -> Self {
        Self { chunks: Vec::new(), length: 0 }
    }
}

impl<T> Arena<T> {
    const CHUNK_LENGTH: usize = (MIN_CHUNK_BYTES / size_of::<T>()).next_power_of_two();

    pub fn len(&self) -> u32 {
        self.length
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.length as usize * size_of::<T>()
    }

    /// Each step frees one chunk.
    pub fn into_drop_steps(self) -> impl Iterator<Item = ()> {
        self.chunks.into_iter().map(drop)
    }

    /// Returns the index of `value`.
    pub fn push(&mut self, value: T) -> u32 {
        let chunk_index = self.length as usize / Self::CHUNK_LENGTH;
        if chunk_index == self.chunks.len() {
            // The first chunk grows on demand, which keeps an almost idle store small.
            self.chunks.push(Vec::with_capacity(Self::CHUNK_LENGTH * chunk_index.min(1)));
        }
        self.chunks[chunk_index].push(value);
        self.length += 1;
        self.length - 1
    }
}

impl<T> Index<u32> for Arena<T> {
    type Output = T;

    fn index(&self, index: u32) -> &T {
        &self.chunks[index as usize / Self::CHUNK_LENGTH][index as usize % Self::CHUNK_LENGTH]
    }
}

impl<T> IndexMut<u32> for Arena<T> {
    fn index_mut(&mut self, index: u32) -> &mut T {
        &mut self.chunks[index as usize / Self::CHUNK_LENGTH][index as usize % Self::CHUNK_LENGTH]
    }
}
