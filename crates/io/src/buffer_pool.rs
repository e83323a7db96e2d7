//! Large buffers that one thread reuses, so that the data path neither allocates nor faults pages.
//!
//! A buffer is filled from front to back, and its contents leave as `Bytes` slices. It returns to
//! the pool at once, where its unused tail stays available. The whole buffer is available again
//! when its last slice has been dropped, on whichever thread; until then it is *pinned*.

use std::cell::RefCell;

use bytes::{Bytes, BytesMut};

/// Buffer sizes are this times a power of two, plus `HEADROOM_BYTES`.
const MIN_PAYLOAD_BYTES: usize = 1 << 20;
/// Payloads are often a power of two, and come with a header.
const HEADROOM_BYTES: usize = 64 << 10;
/// The pool forgets its oldest buffers above this total.
const MAX_POOL_BYTES: usize = 256 << 20;
/// See [`is_pin_limit_reached`].
const MAX_PINNED_BUFFERS: usize = 16;
/// A slice of this size pins only a few times its own length.
pub(crate) const LARGE_SLICE_BYTES: usize = 256 << 10;

thread_local! {
    static POOL: RefCell<Pool> = RefCell::default();
}

#[derive(Default)]
struct Pool {
    /// The most recently used one, which is likeliest to be in the CPU cache, is last.
    buffers: Vec<PooledBuffer>,
    /// This many leading buffers have not been used since the last `free_unused_buffer` that found none.
    unused_count: usize,
    is_pin_limit_reached: bool,
}

/// Dropping it instead of releasing it frees the memory.
#[derive(Default)]
pub(crate) struct PooledBuffer {
    pub bytes: BytesMut,
    allocated_bytes: usize,
}

impl PooledBuffer {
    /// Returns an empty buffer with a capacity of at least `capacity_bytes`.
    pub fn acquire(capacity_bytes: usize) -> Self {
        let payload_bytes = capacity_bytes.saturating_sub(HEADROOM_BYTES).max(MIN_PAYLOAD_BYTES);
        let allocated_bytes = payload_bytes.next_power_of_two() + HEADROOM_BYTES;
        POOL.with_borrow_mut(|pool| {
            let index = pool.buffers.iter_mut().rposition(|buffer| {
                buffer.allocated_bytes == allocated_bytes
                    && (buffer.try_reclaim() || buffer.bytes.capacity() >= capacity_bytes)
            });
            if index.is_none() || pool.is_pin_limit_reached {
                pool.update_pin_limit();
            }
            match index {
                Some(index) => pool.remove_buffer(index),
                None => {
                    pool.enforce_size_limit();
                    Self { bytes: BytesMut::with_capacity(allocated_bytes), allocated_bytes }
                }
            }
        })
    }

    /// Whether it is larger than the smallest buffer size.
    pub fn is_oversized(&self) -> bool {
        self.allocated_bytes > MIN_PAYLOAD_BYTES + HEADROOM_BYTES
    }

    pub fn release(mut self) {
        if self.allocated_bytes > 0 {
            self.bytes.clear();
            POOL.with_borrow_mut(|pool| pool.buffers.push(self));
        }
    }

    /// Restores the full capacity, unless the buffer is pinned.
    fn try_reclaim(&mut self) -> bool {
        self.bytes.try_reclaim(self.allocated_bytes)
    }
}

impl Pool {
    fn remove_buffer(&mut self, index: usize) -> PooledBuffer {
        self.unused_count -= usize::from(index < self.unused_count);
        self.buffers.remove(index)
    }

    fn update_pin_limit(&mut self) {
        let reclaimed = self.buffers.iter_mut().map(PooledBuffer::try_reclaim);
        let pinned_count = reclaimed.filter(|is_reclaimed| !is_reclaimed).count();
        self.is_pin_limit_reached = pinned_count >= MAX_PINNED_BUFFERS;
    }

    fn enforce_size_limit(&mut self) {
        let mut total_bytes: usize = self.buffers.iter().map(|buffer| buffer.allocated_bytes).sum();
        while total_bytes > MAX_POOL_BYTES {
            total_bytes -= self.remove_buffer(0).allocated_bytes;
        }
    }
}

/// Passes `fill` an empty buffer with a capacity of at least `length`, and returns its contents.
pub fn fill_pooled_buffer(length: usize, fill: impl FnOnce(&mut BytesMut)) -> Bytes {
    let mut buffer = PooledBuffer::acquire(length);
    if length < LARGE_SLICE_BYTES && is_pin_limit_reached() {
        std::mem::take(&mut buffer).release();
        buffer.bytes.reserve(length);
    }
    fill(&mut buffer.bytes);
    let contents = buffer.bytes.split().freeze();
    buffer.release();
    contents
}

/// Whether so many buffers are pinned that small slices must be copied instead of shared. Without
/// this limit, each long-lived slice of a few bytes could pin a buffer of its own.
pub(crate) fn is_pin_limit_reached() -> bool {
    POOL.with_borrow(|pool| pool.is_pin_limit_reached)
}

pub(crate) fn has_buffers() -> bool {
    POOL.with_borrow(|pool| !pool.buffers.is_empty())
}

/// Frees one buffer that is not pinned and has not been used since this last returned `false`. Returns
/// whether there was one. Unmapping all that a backlog has left would block the thread for milliseconds.
pub(crate) fn free_unused_buffer() -> bool {
    POOL.with_borrow_mut(|pool| {
        let index =
            pool.buffers[..pool.unused_count].iter_mut().position(PooledBuffer::try_reclaim);
        match index {
            Some(index) => drop(pool.remove_buffer(index)),
            None => pool.unused_count = pool.buffers.len(),
        }
        index.is_some()
    })
}

/// Returns the allocator's free pages to the kernel. Other threads' allocations can wait meanwhile.
#[allow(unsafe_code)]
pub fn release_free_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: `malloc_trim` has no preconditions, and is thread-safe.
    unsafe {
        libc::malloc_trim(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Uses up one buffer, and returns a slice that pins it.
    fn fill_buffer() -> Bytes {
        let mut buffer = PooledBuffer::acquire(MIN_PAYLOAD_BYTES);
        buffer.bytes.resize(MIN_PAYLOAD_BYTES, 0);
        let slice = buffer.bytes.split().freeze().slice(..1);
        buffer.release();
        slice
    }

    fn count_buffers() -> usize {
        POOL.with_borrow(|pool| pool.buffers.len())
    }

    #[test]
    fn buffer_is_reused_once_another_thread_drops_its_last_slice() {
        let (first, _second) = (fill_buffer(), fill_buffer());
        let address = first.as_ptr();
        std::thread::spawn(|| drop(first)).join().unwrap();
        assert_eq!((fill_buffer().as_ptr(), count_buffers()), (address, 2));
    }

    #[test]
    fn pin_limit_applies_only_while_the_slices_live() {
        let slices: Vec<_> = (0..=MAX_PINNED_BUFFERS).map(|_| fill_buffer()).collect();
        assert!(is_pin_limit_reached());
        drop(slices);
        fill_buffer();
        assert!(!is_pin_limit_reached());
    }

    #[test]
    fn only_unused_and_unpinned_buffers_are_freed_one_at_a_time() {
        let [_pinned, ..] = [(); 4].map(|()| fill_buffer());
        assert!(!free_unused_buffer());
        fill_buffer();
        let counts = [(); 3].map(|()| (free_unused_buffer(), count_buffers()));
        assert_eq!(counts, [(true, 3), (true, 2), (false, 2)]);
    }
}
