//! The threads that make one disk's blocking calls. They start on demand and exit when idle.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex};

use tokio::runtime::{Builder, Runtime};

use crate::lock_mutex;

type Job = Box<dyn FnOnce() + Send>;

/// Jobs that one worker runs in order. The queue is present while that worker runs.
#[derive(Clone, Default)]
pub(super) struct JobSequence(Arc<Mutex<Option<VecDeque<Job>>>>);

impl JobSequence {
    fn take_next_job(&self) -> Option<Job> {
        let mut queue = lock_mutex(&self.0);
        let job = queue.as_mut()?.pop_front();
        queue.take_if(|_| job.is_none());
        job
    }
}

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

    pub fn append_job(&self, sequence: &JobSequence, job: impl FnOnce() + Send + 'static) {
        let mut queue = lock_mutex(&sequence.0);
        let needs_worker = queue.is_none();
        queue.get_or_insert_default().push_back(Box::new(job));
        drop(queue);
        if needs_worker {
            let sequence = sequence.clone();
            self.spawn_job(move || {
                while let Some(job) = sequence.take_next_job() {
                    job();
                    // An event loop that was woken on this core would wait for the next tick.
                    std::thread::yield_now();
                }
            });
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

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[test]
    fn sequence_runs_in_order_on_one_thread_and_again_after_its_end() {
        let (pool, sequence) = (WorkerPool::new("test", 8).unwrap(), JobSequence::default());
        for _ in 0..100 {
            let ((start_sender, start_receiver), (sender, receiver)) = (channel(), channel());
            pool.append_job(&sequence, move || start_receiver.recv().unwrap());
            for index in 0..8 {
                let sender = sender.clone();
                let job = move || sender.send((index, std::thread::current().id())).unwrap();
                pool.append_job(&sequence, job);
            }
            start_sender.send(()).unwrap();
            let results = Vec::from_iter(receiver.iter().take(8));
            assert_eq!(results, Vec::from_iter((0..8).map(|index| (index, results[0].1))));
        }
    }
}
