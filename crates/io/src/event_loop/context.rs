//! A task's identity: its wake-ups, its file descriptors and its current event loop.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::{Wake, Waker};

use mio::Interest;
use pipevol_protocol::{Stage, StageScope};

use super::pool::{DedicatedLoop, LoopIndex, Loops, TaskId};
use super::sources::{Registration, Sources};
use crate::LatencyRecorder;

/// Identifies one task.
#[derive(Clone)]
pub struct Context {
    pub(super) handle: Arc<TaskHandle>,
    pub(super) sources: Sources,
    waker: Waker,
}

pub(super) struct TaskHandle {
    pub id: TaskId,
    /// A turn that has not started yet is already due.
    pub is_scheduled: AtomicBool,
    /// Changes only while `is_scheduled` is set.
    pub loop_index: AtomicUsize,
    loops: Arc<Loops>,
}

impl Context {
    /// The task's first turn is already due.
    pub(super) fn new(loops: Arc<Loops>, id: TaskId, LoopIndex(index): LoopIndex) -> Self {
        let handle =
            Arc::new(TaskHandle { id, is_scheduled: true.into(), loop_index: index.into(), loops });
        Self { waker: handle.clone().into(), sources: Sources::new(id), handle }
    }

    /// Schedules a turn of this task, from any thread.
    pub fn get_waker(&self) -> &Waker {
        &self.waker
    }

    /// Gives this task a turn whenever `source` becomes ready. It starts as readable and writable.
    pub fn register_source<S: AsFd>(
        &self,
        source: S,
        interest: Interest,
    ) -> io::Result<Registration<S>> {
        self.sources.register_source(source, interest)
    }

    /// Lets this task's event loop poll between frequent events for the next tens of milliseconds.
    pub fn allow_polling(&self) {
        self.handle
            .loops
            .get_loop(self.handle.get_loop_index())
            .has_polling_request
            .store(true, Ordering::Relaxed);
    }

    pub fn create_recorder(&self, scope: StageScope, stage: Stage) -> LatencyRecorder {
        self.handle.loops.stage_registry.create_recorder(scope, stage)
    }

    pub(crate) fn create_dedicated_loop(&self) -> io::Result<DedicatedLoop> {
        self.handle.loops.create_dedicated_loop()
    }
}

impl TaskHandle {
    fn get_loop_index(&self) -> LoopIndex {
        LoopIndex(self.loop_index.load(Ordering::Relaxed))
    }
}

impl Wake for TaskHandle {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    /// A task that moves meanwhile gets a turn on arrival, so an outdated index loses nothing.
    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_scheduled.swap(true, Ordering::AcqRel) {
            self.loops
                .get_loop(self.get_loop_index())
                .update_inbox(|inbox| inbox.ready.push(self.id));
        }
    }
}
