//! Shares a [`Queue`] between the device, which stops it, and the thread that runs it.
//!
//! Only the queue can reach guest memory, and the worker holds its lock for a whole turn. Once the
//! device has removed the queue, guest memory is therefore never accessed again.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use parking_lot::FairMutex;

use super::QueueError;
use super::queue::{Queue, QueueSettings};

struct SharedQueue {
    queue: Option<Queue>,
    /// Set when the worker removes the queue.
    next_available: Option<u16>,
    /// `None` once the worker has been dropped.
    worker_waker: Option<Waker>,
    /// Present while the device waits for the worker to end.
    device_waker: Option<Waker>,
}

impl SharedQueue {
    fn wake_worker(&self) {
        self.worker_waker.iter().for_each(Waker::wake_by_ref);
    }
}

/// A busy worker would reacquire a plain mutex before the device's thread wakes up, so a guest could
/// block that thread, which serves other volumes too.
type QueueLock = Arc<FairMutex<SharedQueue>>;

/// The device's end. Dropping it stops the queue at once and abandons its outstanding requests.
pub(super) struct QueueHandle(QueueLock);

/// The end that executes requests.
pub struct QueueWorker(QueueLock);

pub(super) fn share_queue(queue: Queue) -> (QueueHandle, QueueWorker) {
    let shared = Arc::new(FairMutex::new(SharedQueue {
        queue: Some(queue),
        next_available: None,
        worker_waker: Some(Waker::noop().clone()),
        device_waker: None,
    }));
    (QueueHandle(shared.clone()), QueueWorker(shared))
}

impl QueueHandle {
    pub fn apply_settings(&self, settings: &QueueSettings) {
        let mut shared = self.0.lock();
        if let Some(queue) = &mut shared.queue {
            queue.apply_settings(settings.clone());
        }
        shared.wake_worker();
    }

    pub fn abort_queue(&self) {
        let mut shared = self.0.lock();
        shared.queue = None;
        shared.wake_worker();
    }

    /// Stops the queue at once. Returns the index at which it would continue, unless that abandons a request.
    pub fn suspend_queue(&self) -> Option<u16> {
        let mut shared = self.0.lock();
        shared.wake_worker();
        shared.queue.take().map_or(shared.next_available, |queue| queue.get_resume_index())
    }

    /// Waits for the outstanding requests and then for the worker to be dropped. Returns the index at
    /// which the queue would continue, or `None` if either side abandoned it.
    pub async fn drain_queue(&self) -> Option<u16> {
        poll_fn(|context| {
            let mut shared = self.0.lock();
            if shared.worker_waker.is_none() {
                return Poll::Ready(shared.next_available);
            }
            shared.queue.iter_mut().for_each(Queue::refuse_requests);
            shared.device_waker = Some(context.waker().clone());
            shared.wake_worker();
            Poll::Pending
        })
        .await
    }
}

impl Drop for QueueHandle {
    fn drop(&mut self) {
        self.abort_queue();
    }
}

impl QueueWorker {
    /// `waker` must schedule a turn.
    pub fn set_waker(&self, waker: Waker) {
        self.0.lock().worker_waker = Some(waker);
    }

    /// Returns `None` if the queue has stopped. After that or an error, drop the worker.
    pub fn run_turn<T>(
        &self,
        process_queue: impl FnOnce(&mut Queue) -> Result<T, QueueError>,
    ) -> Result<Option<T>, QueueError> {
        let shared = &mut *self.0.lock();
        let Some(queue) = &mut shared.queue else { return Ok(None) };
        match process_queue(queue) {
            Ok(_) if shared.device_waker.is_some() && queue.is_drained() => {
                shared.next_available = shared.queue.take().map(Queue::close_queue);
                Ok(None)
            }
            Ok(output) => Ok(Some(output)),
            Err(error) => {
                let queue = shared.queue.take().expect("the queue has just run");
                let (next_available, error) = queue.fail_queue(error);
                shared.next_available = Some(next_available);
                Err(error)
            }
        }
    }
}

impl Drop for QueueWorker {
    fn drop(&mut self) {
        let mut shared = self.0.lock();
        (shared.queue, shared.worker_waker) = (None, None);
        shared.device_waker.take().into_iter().for_each(Waker::wake);
    }
}
