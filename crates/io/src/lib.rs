//! Event loop, sockets, disks and fault injection.

mod address_space;
mod buffer_pool;
mod disk;
mod event_loop;
mod network;
mod stage_latency;

pub use address_space::{hold_address_space, reap_address_space_holder};
pub use buffer_pool::{fill_pooled_buffer, release_free_memory};
pub use disk::*;
pub use event_loop::*;
pub use network::*;
pub use stage_latency::{LatencyRecorder, StageRegistry, StageWindow};

/// `IOV_MAX` on Linux.
const MAX_IO_SLICES: usize = 1024;

/// Locks `mutex`, whose data must be valid even if another thread panicked while holding it.
pub fn lock_mutex<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
