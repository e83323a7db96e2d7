//! The file descriptors of one task, which move between event loops with it.

use std::io;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use slab::Slab;

use super::Context;
use super::pool::TaskId;
use crate::lock_mutex;

/// A token is a task id, followed by this many bits for the source's index within the task.
const SOURCE_INDEX_BITS: u32 = 20;

pub(super) fn get_task_id(event: &Event) -> TaskId {
    TaskId(event.token().0 >> SOURCE_INDEX_BITS)
}

#[derive(Clone)]
pub(super) struct Sources(Arc<Mutex<SourceTable>>);

struct SourceTable {
    task_id: TaskId,
    /// `None` while the task is on no event loop.
    registry: Option<Arc<Registry>>,
    entries: Slab<SourceEntry>,
}

struct SourceEntry {
    descriptor: RawFd,
    interest: Interest,
    readiness: Arc<Readiness>,
}

/// Only the thread that runs the task accesses it.
struct Readiness {
    is_readable: AtomicBool,
    is_writable: AtomicBool,
    /// No further event will announce the end of the stream.
    is_read_closed: AtomicBool,
}

impl SourceTable {
    fn build_token(&self, index: usize) -> Token {
        Token(self.task_id.0 << SOURCE_INDEX_BITS | index)
    }

    fn register_entry(&self, index: usize) -> io::Result<()> {
        let Some(registry) = &self.registry else { return Ok(()) };
        let SourceEntry { descriptor, interest, .. } = self.entries[index];
        registry.register(&mut SourceFd(&descriptor), self.build_token(index), interest)
    }

    fn remove_entry(&mut self, index: usize) -> SourceEntry {
        self.deregister_entry(index);
        self.entries.remove(index)
    }

    fn deregister_entry(&self, index: usize) {
        if let Some(registry) = &self.registry {
            // This fails only if the registration failed.
            let _ = registry.deregister(&mut SourceFd(&self.entries[index].descriptor));
        }
    }
}

impl Sources {
    pub fn new(task_id: TaskId) -> Self {
        Self(Arc::new(Mutex::new(SourceTable { task_id, registry: None, entries: Slab::new() })))
    }

    pub fn register_source<S: AsFd>(
        &self,
        source: S,
        interest: Interest,
    ) -> io::Result<Registration<S>> {
        let (index, readiness) = self.insert_entry(&source, interest);
        let registration = Registration { source, index, readiness, sources: self.clone() };
        let result = lock_mutex(&self.0).register_entry(index);
        result.map(|()| registration)
    }

    fn insert_entry(&self, source: impl AsFd, interest: Interest) -> (usize, Arc<Readiness>) {
        let readiness = Arc::new(Readiness {
            is_readable: true.into(),
            is_writable: true.into(),
            is_read_closed: false.into(),
        });
        let descriptor = source.as_fd().as_raw_fd();
        let entry = SourceEntry { descriptor, interest, readiness: readiness.clone() };
        (lock_mutex(&self.0).entries.insert(entry), readiness)
    }

    /// Moves every source to `registry`. A new registration reports the current readiness, so no
    /// edge is lost.
    pub fn set_registry(&self, registry: Option<Arc<Registry>>) -> io::Result<()> {
        let table = &mut *lock_mutex(&self.0);
        table.entries.iter().for_each(|(index, _)| table.deregister_entry(index));
        table.registry = registry;
        table.entries.iter().try_for_each(|(index, _)| table.register_entry(index))
    }

    pub fn handle_event(&self, event: &Event) {
        let table = lock_mutex(&self.0);
        let index = event.token().0 % (1 << SOURCE_INDEX_BITS);
        let Some(SourceEntry { readiness, .. }) = table.entries.get(index) else { return };
        if event.is_readable() {
            readiness.is_readable.store(true, Relaxed);
        }
        if event.is_read_closed() || event.is_error() {
            readiness.is_read_closed.store(true, Relaxed);
        }
        if event.is_writable() || event.is_write_closed() || event.is_error() {
            readiness.is_writable.store(true, Relaxed);
        }
    }
}

/// A file descriptor with its edge-triggered readiness.
pub struct Registration<S: AsFd> {
    pub source: S,
    index: usize,
    readiness: Arc<Readiness>,
    sources: Sources,
}

impl<S: AsFd> Registration<S> {
    pub fn is_readable(&self) -> bool {
        self.readiness.is_readable.load(Relaxed) || self.readiness.is_read_closed.load(Relaxed)
    }

    pub fn is_writable(&self) -> bool {
        self.readiness.is_writable.load(Relaxed)
    }

    pub fn set_readable(&self) {
        self.readiness.is_readable.store(true, Relaxed);
    }

    pub fn clear_readable(&self) {
        self.readiness.is_readable.store(false, Relaxed);
    }

    pub fn clear_writable(&self) {
        self.readiness.is_writable.store(false, Relaxed);
    }

    /// Gives the events to the task of `context` instead. The source is readable and writable again.
    pub fn move_to_task(&mut self, context: &Context) -> io::Result<()> {
        let interest = lock_mutex(&self.sources.0).remove_entry(self.index).interest;
        self.sources = context.sources.clone();
        (self.index, self.readiness) = self.sources.insert_entry(&self.source, interest);
        lock_mutex(&self.sources.0).register_entry(self.index)
    }

    pub fn set_interest(&self, interest: Interest) -> io::Result<()> {
        let table = &mut *lock_mutex(&self.sources.0);
        table.entries[self.index].interest = interest;
        let Some(registry) = &table.registry else { return Ok(()) };
        let descriptor = table.entries[self.index].descriptor;
        registry.reregister(&mut SourceFd(&descriptor), table.build_token(self.index), interest)
    }
}

impl<S: AsFd> Drop for Registration<S> {
    fn drop(&mut self) {
        // Closing the descriptor is not enough while a duplicate of it exists.
        lock_mutex(&self.sources.0).remove_entry(self.index);
    }
}
