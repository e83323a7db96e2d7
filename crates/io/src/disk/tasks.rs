//! The event loops of one disk. An io_uring submission can wait for a file system lock or run a device flush,
//! so no store shares them.

use std::io;
use std::sync::Arc;

use super::device_flush::{FlushHandle, FlushTask};
use super::journal_task::JournalHandle;
use super::queue::DiskQueue;
use super::ring::{RingMessage, RingTask};
use super::store_files::StoreFiles;
use super::{Disk, DiskEngine};
use crate::event_loop::{Context, DedicatedLoop, Mailbox};
use crate::lock_mutex;

/// They start with the disk's first queue, and end with [`Self::stop_loops`] or the node's event loops.
#[derive(Clone, Default)]
pub(super) struct DiskTasks {
    event_loops: Vec<DedicatedLoop>,
    pub ring: Option<Mailbox<RingMessage>>,
    /// The journal's own ring, if its loop waits for the device's flushes. No read or write of a store may.
    journal_ring: Option<Mailbox<RingMessage>>,
    pub flush: Option<FlushHandle>,
    /// Absent in the journal's own queue.
    pub journal: Option<JournalHandle>,
}

impl DiskTasks {
    pub fn start(context: &Context, disk: &Arc<Disk>) -> io::Result<Self> {
        let start_ring = |event_loop: &DedicatedLoop| {
            let ring = event_loop.spawn_task(|context| RingTask::new(context, disk));
            ring.inspect_err(|error| tracing::warn!(%error, "cannot create an io_uring, so this disk uses worker threads")).ok()
        };
        let mut journal_loop = context.create_dedicated_loop()?;
        let mut tasks = Self { event_loops: vec![journal_loop.clone()], ..Self::default() };
        if disk.engine == DiskEngine::IoUring {
            tasks.ring = start_ring(&journal_loop);
        }
        let mut own_tasks = tasks.clone();
        if let Some(flush) = disk.device_flush.clone() {
            journal_loop = context.create_dedicated_loop()?;
            let mailbox = journal_loop.spawn_task(|_| Ok(FlushTask::new(flush.clone())))?;
            tasks.event_loops.push(journal_loop.clone());
            (tasks.journal_ring, tasks.flush) =
                (start_ring(&journal_loop), Some(FlushHandle { flush, mailbox }));
            own_tasks = Self { ring: tasks.journal_ring.clone(), ..tasks.clone() };
        }
        let journal = lock_mutex(&disk.journal).take().expect("the tasks start once");
        tasks.journal = Some(JournalHandle::spawn_task(&journal_loop, journal, |context| {
            DiskQueue::for_files(context, StoreFiles::new(disk.clone(), None), own_tasks, ())
        })?);
        Ok(tasks)
    }

    pub fn allow_polling(&self) {
        self.event_loops.iter().for_each(DedicatedLoop::allow_polling);
    }

    pub fn has_ended_task(&self) -> bool {
        self.ring.iter().chain(&self.journal_ring).any(Mailbox::is_closed)
            || self.flush.as_ref().is_some_and(|flush| flush.mailbox.is_closed())
            || self.journal.as_ref().is_some_and(|journal| journal.mailbox.is_closed())
    }

    pub async fn stop_loops(self) {
        self.event_loops.iter().for_each(DedicatedLoop::stop);
        if let Some(journal) = self.journal {
            journal.mailbox.wait_closed().await;
        }
        for ring in self.ring.into_iter().chain(self.journal_ring) {
            ring.wait_closed().await;
        }
        if let Some(flush) = self.flush {
            flush.mailbox.wait_closed().await;
        }
    }
}
