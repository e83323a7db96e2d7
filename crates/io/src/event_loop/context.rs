//! A task's identity: its wake-ups, its file descriptors and its current event loop.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::task::{Wake, Waker};
use std::time::{Duration, Instant};

use mio::Interest;
use pipevol_protocol::{Stage, StageScope, VolumeId};

use super::balancer::{Load, LoopLoad, PERCENT};
use super::pool::{DedicatedLoop, LoopIndex, Loops, TaskId};
use super::sources::{Registration, Sources};
use super::{Mailbox, Task};
use crate::LatencyRecorder;

/// A subtask counts as at least this load, so it gets a loop to itself at once, and keeps it. Two subtasks
/// on one loop would run in series, and each move disturbs the volume. See `journal/slow-writes.md`.
const MIN_SUBTASK_LOAD: Load = 40 * PERCENT;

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
    pub family: Arc<TaskFamily>,
    loops: Arc<Loops>,
}

/// What a task shares with its subtasks.
pub(super) struct TaskFamily {
    pub volume: VolumeId,
    busy_nanoseconds: AtomicU64,
    /// Counts the calls of [`Context::allow_polling`].
    pub polling_request_count: AtomicU64,
}

impl TaskFamily {
    pub fn new(volume: VolumeId) -> Arc<Self> {
        Arc::new(Self { volume, busy_nanoseconds: 0.into(), polling_request_count: 0.into() })
    }

    pub fn record_turn(&self, duration: Duration) {
        self.busy_nanoseconds.fetch_add(duration.as_nanos() as u64, Ordering::Relaxed);
    }
}

impl Context {
    /// The task's first turn is already due.
    pub(super) fn new(
        loops: Arc<Loops>,
        id: TaskId,
        LoopIndex(index): LoopIndex,
        family: Arc<TaskFamily>,
    ) -> Self {
        let handle = Arc::new(TaskHandle {
            id,
            is_scheduled: true.into(),
            loop_index: index.into(),
            family,
            loops,
        });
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

    /// Lets the event loops of this task and its subtasks poll between frequent events, for the next tens of
    /// milliseconds.
    pub fn allow_polling(&self) {
        self.handle.family.polling_request_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Whether light volumes together take about a core or more of this node.
    pub fn has_many_light_volumes(&self) -> bool {
        self.handle.loops.has_many_light_volumes.load(Ordering::Relaxed)
    }

    /// Runs a task of the same volume, whose turns count toward this one's [`super::OffloadPolicy`].
    pub(crate) fn spawn_subtask<T: Task>(
        &self,
        create_task: impl FnOnce(&Context) -> io::Result<T>,
    ) -> io::Result<Mailbox<T::Message>> {
        self.handle.loops.spawn_task(self.handle.family.clone(), MIN_SUBTASK_LOAD, |context, _| {
            create_task(context)
        })
    }

    /// The time in the finished turns of this task and its subtasks.
    pub(super) fn get_busy_duration(&self) -> Duration {
        Duration::from_nanos(self.handle.family.busy_nanoseconds.load(Ordering::Relaxed))
    }

    /// Whether a subtask could have an event loop to itself.
    pub(super) fn has_idle_loop(&self, now: Instant) -> bool {
        self.handle.loops.list_loads(now).iter().any(LoopLoad::is_idle)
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
