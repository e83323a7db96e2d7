//! The threads that make one disk's blocking calls. They start on demand and exit when idle.

use std::io;

use tokio::runtime::{Builder, Runtime};

/// The pools are separate, so that stalled syncs never delay a write or a flush, and a long list of removals
/// delays neither.
pub(super) struct Workers {
    pub transfers: WorkerPool,
    pub syncs: WorkerPool,
    pub journal: WorkerPool,
    pub reclamation: WorkerPool,
}

impl Workers {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            transfers: WorkerPool::new("disk-transfer", 64)?,
            syncs: WorkerPool::new("disk-sync", 64)?,
            journal: WorkerPool::new("disk-journal", 16)?,
            reclamation: WorkerPool::new("disk-reclaim", 2)?,
        })
    }
}

/// The blocking pool of a runtime that runs nothing else. It is `None` only while being dropped.
pub(super) struct WorkerPool(Option<Runtime>);

impl WorkerPool {
    fn new(thread_name: &str, max_thread_count: usize) -> io::Result<Self> {
        let mut builder = Builder::new_current_thread();
        builder.thread_name(thread_name).max_blocking_threads(max_thread_count);
        Ok(Self(Some(builder.build()?)))
    }

    pub fn spawn_job(&self, job: impl FnOnce() + Send + 'static) {
        if let Some(runtime) = &self.0 {
            runtime.spawn_blocking(job);
        }
    }
}

impl Drop for WorkerPool {
    /// One of the pool's own threads may drop it, so it must not join them.
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
