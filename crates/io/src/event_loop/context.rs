//! A task's access to its event loop: wake-ups and readiness of file descriptors.

use std::cell::{Cell, RefCell};
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::rc::Rc;
use std::sync::atomic::Ordering;
use std::task::Waker;

use foldhash::HashMap;
use mio::unix::SourceFd;
use mio::{Interest, Token};

use super::mailbox::{Receiver, TaskWithReceiver};
use super::scheduler::TaskEntry;
use super::{EventLoop, Mailbox, Task};

/// Tokens below this one belong to the event loop itself.
pub(super) const FIRST_SOURCE_TOKEN: usize = 2;

/// Identifies one task. It cannot leave the task's thread.
#[derive(Clone)]
pub struct Context {
    pub(super) event_loop: EventLoop,
    pub(super) sources: Rc<Sources>,
    /// Tasks from `spawn_local` that the scheduler has not adopted yet.
    pub(super) local_tasks: Rc<RefCell<Vec<TaskEntry>>>,
    pub(super) waker: Waker,
}

impl Context {
    /// Schedules a turn of this task, from any thread.
    pub fn get_waker(&self) -> &Waker {
        &self.waker
    }

    /// Creates another task on this event loop at once, so that the caller receives its error.
    pub(crate) fn spawn_local<T: Task>(
        &self,
        create_task: impl FnOnce(&Context) -> io::Result<T>,
    ) -> io::Result<Mailbox<T::Message>> {
        let waker = self.event_loop.create_waker();
        let context = Self { waker: waker.clone().into(), ..self.clone() };
        let (task, receiver) = (create_task(&context)?, Receiver::new(context.waker));
        let mailbox = receiver.mailbox.clone();
        self.event_loop.0.task_count.fetch_add(1, Ordering::Relaxed);
        self.event_loop.0.update_inbox(|inbox| inbox.ready.push(waker.id));
        let task = Box::new(TaskWithReceiver { task, receiver });
        self.local_tasks.borrow_mut().push(TaskEntry { task, waker, deadline: None });
        Ok(mailbox)
    }

    /// Gives this task a turn whenever `source` becomes ready. It starts as readable and writable.
    pub fn register_source<S: AsFd>(
        &self,
        source: S,
        interest: Interest,
    ) -> io::Result<Registration<S>> {
        let sources = self.sources.clone();
        let token = Token(sources.next_token.replace(sources.next_token.get() + 1));
        sources.registry.register(&mut SourceFd(&source.as_fd().as_raw_fd()), token, interest)?;
        let readiness = Rc::new(Readiness {
            is_readable: Cell::new(true),
            is_writable: Cell::new(true),
            is_read_closed: Cell::new(false),
            waker: self.waker.clone(),
        });
        sources.readiness_by_token.borrow_mut().insert(token, readiness.clone());
        Ok(Registration { source, token, readiness, sources })
    }
}

struct Readiness {
    is_readable: Cell<bool>,
    is_writable: Cell<bool>,
    /// No further event will announce the end of the stream.
    is_read_closed: Cell<bool>,
    waker: Waker,
}

/// The file descriptors of one event loop.
pub(super) struct Sources {
    registry: mio::Registry,
    next_token: Cell<usize>,
    readiness_by_token: RefCell<HashMap<Token, Rc<Readiness>>>,
}

impl Sources {
    pub fn new(registry: mio::Registry) -> Self {
        Self { registry, next_token: FIRST_SOURCE_TOKEN.into(), readiness_by_token: <_>::default() }
    }

    pub fn handle_event(&self, event: &mio::event::Event) {
        let readiness_by_token = self.readiness_by_token.borrow();
        let Some(readiness) = readiness_by_token.get(&event.token()) else { return };
        if event.is_readable() {
            readiness.is_readable.set(true);
        }
        if event.is_read_closed() || event.is_error() {
            readiness.is_read_closed.set(true);
        }
        if event.is_writable() || event.is_write_closed() || event.is_error() {
            readiness.is_writable.set(true);
        }
        readiness.waker.wake_by_ref();
    }
}

/// A file descriptor with its edge-triggered readiness.
pub struct Registration<S: AsFd> {
    pub source: S,
    token: Token,
    readiness: Rc<Readiness>,
    sources: Rc<Sources>,
}

impl<S: AsFd> Registration<S> {
    pub fn is_readable(&self) -> bool {
        self.readiness.is_readable.get() || self.readiness.is_read_closed.get()
    }

    pub fn is_writable(&self) -> bool {
        self.readiness.is_writable.get()
    }

    pub fn clear_readable(&self) {
        self.readiness.is_readable.set(false);
    }

    pub fn clear_writable(&self) {
        self.readiness.is_writable.set(false);
    }

    pub fn set_interest(&self, interest: Interest) -> io::Result<()> {
        let descriptor = self.source.as_fd().as_raw_fd();
        self.sources.registry.reregister(&mut SourceFd(&descriptor), self.token, interest)
    }
}

impl<S: AsFd> Drop for Registration<S> {
    fn drop(&mut self) {
        self.sources.readiness_by_token.borrow_mut().remove(&self.token);
        // Closing the descriptor is not enough while a duplicate of it exists.
        let _ = self.sources.registry.deregister(&mut SourceFd(&self.source.as_fd().as_raw_fd()));
    }
}
