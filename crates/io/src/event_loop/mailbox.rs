//! Messages to a task, from any thread.

use std::sync::{Arc, Mutex};
use std::task::Waker;
use std::time::Instant;

use tokio::sync::Notify;

use super::{Task, Turn};
use crate::lock_mutex;

/// Delivers messages to one task in FIFO order, and drops them once the task has ended.
///
/// Sending never blocks, because two event loops that wait for each other would deadlock. Senders
/// bound the queue by limiting their outstanding requests.
pub struct Mailbox<M>(Arc<Shared<M>>);

struct Shared<M> {
    /// `None` once the task has ended.
    queue: Mutex<Option<Vec<M>>>,
    waker: Waker,
    closed: Notify,
}

impl<M> Clone for Mailbox<M> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<M> Mailbox<M> {
    pub fn send(&self, message: M) {
        self.update_queue(|queue| queue.push(message));
    }

    /// Sends and clears `messages`, with one lock and at most one wake-up.
    pub fn send_batch(&self, messages: &mut Vec<M>) {
        if !messages.is_empty() {
            self.update_queue(|queue| queue.append(messages));
            messages.clear();
        }
    }

    fn update_queue(&self, update: impl FnOnce(&mut Vec<M>)) {
        let mut guard = lock_mutex(&self.0.queue);
        let Some(queue) = guard.as_mut() else { return };
        let was_empty = queue.is_empty();
        update(queue);
        drop(guard);
        if was_empty {
            self.0.waker.wake_by_ref();
        }
    }

    /// Whether the task has been dropped, after an exit or a panic.
    pub fn is_closed(&self) -> bool {
        lock_mutex(&self.0.queue).is_none()
    }

    pub async fn wait_closed(&self) {
        let closed = self.0.closed.notified();
        if !self.is_closed() {
            closed.await;
        }
    }
}

/// The task's end of a [`Mailbox`]. Dropping it closes the mailbox.
pub(super) struct Receiver<M> {
    pub mailbox: Mailbox<M>,
    batch: Vec<M>,
}

impl<M> Receiver<M> {
    pub fn new(waker: Waker) -> Self {
        let shared = Shared { queue: Mutex::new(Some(Vec::new())), waker, closed: Notify::new() };
        Self { mailbox: Mailbox(Arc::new(shared)), batch: Vec::new() }
    }
}

impl<M> Drop for Receiver<M> {
    fn drop(&mut self) {
        let _undelivered = lock_mutex(&self.mailbox.0.queue).take();
        self.mailbox.0.closed.notify_waiters();
    }
}

/// A task with its message type erased.
pub(super) trait Runnable: Send {
    fn run_turn(&mut self) -> Turn;
}

/// The field order makes the mailbox close only after the task has been dropped.
pub(super) struct TaskWithReceiver<T: Task> {
    pub task: T,
    pub receiver: Receiver<T::Message>,
}

impl<T: Task> Runnable for TaskWithReceiver<T> {
    fn run_turn(&mut self) -> Turn {
        let Receiver { mailbox, batch } = &mut self.receiver;
        if let Some(queue) = lock_mutex(&mailbox.0.queue).as_mut() {
            std::mem::swap(queue, batch);
        }
        if !batch.is_empty() {
            let now = Instant::now();
            batch.drain(..).for_each(|message| self.task.handle_message(now, message));
        }
        self.task.run_turn()
    }
}
