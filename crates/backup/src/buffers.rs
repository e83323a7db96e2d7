//! Reuses the buffers of packs. The allocator would return each to the kernel, and fault its pages in again.

use std::ops::{Deref, DerefMut};
use std::sync::{Arc, Mutex};

/// The allocator reuses smaller buffers itself.
const MIN_POOLED_BYTES: usize = 1 << 20;

/// It has at most as many buffers as were once in use together, and frees them with its last clone.
#[derive(Clone, Default)]
pub struct BufferPool(Arc<Mutex<Vec<Vec<u8>>>>);

pub struct Buffer {
    bytes: Vec<u8>,
    pool: Option<BufferPool>,
}

impl BufferPool {
    /// Returns an empty buffer with at least `capacity_bytes`.
    pub fn acquire_buffer(&self, capacity_bytes: usize) -> Buffer {
        let pool = (capacity_bytes >= MIN_POOLED_BYTES).then(|| self.clone());
        let reused =
            pool.as_ref().and_then(|pool| pool.0.lock().expect("no panic occurs under it").pop());
        let mut bytes = reused.unwrap_or_default();
        bytes.clear();
        bytes.reserve_exact(capacity_bytes);
        Buffer { bytes, pool }
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if let Some(pool) = &self.pool {
            pool.0.lock().expect("no panic occurs under it").push(std::mem::take(&mut self.bytes));
        }
    }
}

impl Deref for Buffer {
    type Target = Vec<u8>;

    fn deref(&self) -> &Vec<u8> {
        &self.bytes
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut Vec<u8> {
        &mut self.bytes
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
