//! The thread-safe side of the event loops: spawning tasks, and delivering them to a loop.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::JoinHandle;
use std::time::Instant;

use pipevol_protocol::{VolumeId, define_counter};

use super::balancer::{Balancer, Load, LoopLoad};
use super::context::TaskFamily;
use super::load_meter::PublishedLoad;
use super::mailbox::{Receiver, TaskWithReceiver};
use super::polling_budget::PollingBudget;
use super::scheduler::{self, TaskEntry};
use super::{Context, Mailbox, Task};
use crate::{StageRegistry, lock_mutex};

/// A server runs a controller process and a replica process, and each gets half of the cores.
const CORES_PER_LOOP: usize = 2;
const MAX_DEFAULT_LOOP_COUNT: usize = 16;

define_counter! {
    /// Never reused within a pool. Zero stands for an event loop itself.
    TaskId(usize);
}

define_counter! {
    /// The position of an event loop in its pool.
    LoopIndex(usize);
}

/// The event loops of a process. Dropping it drops every task and joins the threads.
pub struct EventLoopPool(Arc<Loops>);

impl EventLoopPool {
    /// `loop_count` defaults to a share of the cores. A loop's thread starts with its first task.
    pub fn new(loop_count: Option<usize>) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let default_count = (core_count / CORES_PER_LOOP).min(MAX_DEFAULT_LOOP_COUNT);
        let loop_count = loop_count.unwrap_or(default_count).max(1);
        let polling_budget = Arc::new(PollingBudget::new(Instant::now(), loop_count));
        Self::with_loops(0..loop_count, StageRegistry::default(), polling_budget)
    }

    fn with_loops(
        numbers: Range<usize>,
        stage_registry: StageRegistry,
        polling_budget: Arc<PollingBudget>,
    ) -> Self {
        Self(Arc::new(Loops {
            first_number: numbers.start,
            loops: numbers.map(|_| EventLoop::default()).collect(),
            next_task_id: 1.into(),
            dedicated_pools: Mutex::new(Some(Vec::new())),
            stage_registry,
            polling_budget,
            has_many_light_volumes: false.into(),
        }))
    }

    pub fn get_loop_count(&self) -> usize {
        self.0.loops.len()
    }

    /// Has the recorders of the loops and of their tasks.
    pub fn get_stage_registry(&self) -> &StageRegistry {
        &self.0.stage_registry
    }

    /// Calls `create_task` with the task's own context and mailbox, and then runs the task.
    pub fn spawn_task<T: Task>(
        &self,
        volume: VolumeId,
        create_task: impl FnOnce(&Context, &Mailbox<T::Message>) -> io::Result<T>,
    ) -> io::Result<Mailbox<T::Message>> {
        self.0.spawn_task(TaskFamily::new(volume), 0, create_task)
    }
}

impl Drop for EventLoopPool {
    fn drop(&mut self) {
        for event_loop in &self.0.loops {
            event_loop.update_inbox(|inbox| inbox.is_stopped = true);
        }
        for event_loop in &self.0.loops {
            let thread = lock_mutex(&event_loop.thread).take();
            // A panic of the thread has already been printed.
            let _ = thread.map(JoinHandle::join);
        }
        let _dedicated_pools = lock_mutex(&self.0.dedicated_pools).take();
    }
}

/// An event loop for tasks whose system calls can block. No other task moves to it. It stops with its pool.
#[derive(Clone)]
pub(crate) struct DedicatedLoop(Arc<Loops>);

impl DedicatedLoop {
    pub fn spawn_task<T: Task>(
        &self,
        create_task: impl FnOnce(&Context) -> io::Result<T>,
    ) -> io::Result<Mailbox<T::Message>> {
        self.0.spawn_task(TaskFamily::new(VolumeId(0)), 0, |context, _| create_task(context))
    }

    /// Makes the loop drop its tasks and end its thread.
    pub fn stop(&self) {
        self.0.get_loop(LoopIndex(0)).update_inbox(|inbox| inbox.is_stopped = true);
    }

    /// See [`Context::allow_polling`].
    pub fn allow_polling(&self) {
        self.0.get_loop(LoopIndex(0)).has_polling_request.store(true, Ordering::Relaxed);
    }
}

pub(super) struct Loops {
    loops: Vec<EventLoop>,
    next_task_id: AtomicUsize,
    /// The first loop's number in thread names and metrics.
    pub first_number: usize,
    /// Each has one loop. It is `None` once this pool has stopped.
    dedicated_pools: Mutex<Option<Vec<EventLoopPool>>>,
    pub stage_registry: StageRegistry,
    /// Shared with the dedicated pools.
    pub polling_budget: Arc<PollingBudget>,
    /// See [`Balancer::has_many_light_volumes`].
    pub has_many_light_volumes: AtomicBool,
}

/// Aligned, so that two loops never poll the same cache line.
#[derive(Default)]
#[repr(align(128))]
pub(super) struct EventLoop {
    pub inbox: Mutex<Inbox>,
    pub load: PublishedLoad,
    pub has_polling_request: AtomicBool,
    poll_waker: OnceLock<mio::Waker>,
    thread: Mutex<Option<JoinHandle<()>>>,
}

#[derive(Default)]
pub(super) struct Inbox {
    pub ready: Vec<TaskId>,
    /// Tasks that are new, or come from another loop.
    pub arrivals: Vec<TaskEntry>,
    /// The thread is blocked in `epoll_wait`, or about to be, and nobody has woken it yet.
    pub is_sleeping: bool,
    pub is_stopped: bool,
}

impl Inbox {
    pub fn has_work(&self) -> bool {
        !self.ready.is_empty() || !self.arrivals.is_empty() || self.is_stopped
    }
}

impl Loops {
    pub fn get_loop(&self, index: LoopIndex) -> &EventLoop {
        &self.loops[index.0]
    }

    pub fn create_dedicated_loop(&self) -> io::Result<DedicatedLoop> {
        let mut pools = lock_mutex(&self.dedicated_pools);
        let pools = pools.as_mut().ok_or_else(create_stopped_error)?;
        let number = self.loops.len() + pools.len();
        let pool = EventLoopPool::with_loops(
            number..number + 1,
            self.stage_registry.clone(),
            self.polling_budget.clone(),
        );
        let dedicated = DedicatedLoop(pool.0.clone());
        pools.push(pool);
        Ok(dedicated)
    }

    pub fn list_loads(&self, now: Instant) -> Vec<LoopLoad> {
        self.loops.iter().map(|event_loop| event_loop.get_load(now)).collect()
    }

    pub fn spawn_task<T: Task>(
        self: &Arc<Self>,
        family: Arc<TaskFamily>,
        min_load: Load,
        create_task: impl FnOnce(&Context, &Mailbox<T::Message>) -> io::Result<T>,
    ) -> io::Result<Mailbox<T::Message>> {
        let volume = family.volume;
        let now = Instant::now();
        let mut balancer = Balancer::new(self.list_loads(now));
        let index = balancer.place_task(volume, min_load);
        self.start_thread(index)?;
        if min_load > 0 {
            self.get_loop(index).load.set_load(now, balancer.loops.swap_remove(index.0));
        }
        let id = TaskId(self.next_task_id.fetch_add(1, Ordering::Relaxed));
        let context = Context::new(self.clone(), id, index, family);
        let receiver = Receiver::new(context.get_waker().clone());
        let mailbox = receiver.mailbox.clone();
        let task = Box::new(TaskWithReceiver { task: create_task(&context, &mailbox)?, receiver });
        self.deliver_task(
            index,
            TaskEntry {
                task,
                context,
                volume,
                min_load,
                deadline: None,
                requested_deadline: None,
                polling_request_count: 0,
            },
        );
        Ok(mailbox)
    }

    /// The thread of loop `index` must have started. A loop that has stopped drops the task.
    pub fn deliver_task(&self, index: LoopIndex, entry: TaskEntry) {
        entry.context.handle.is_scheduled.swap(true, Ordering::AcqRel);
        entry.context.handle.loop_index.store(index.0, Ordering::Relaxed);
        let mut entry = Some(entry);
        self.get_loop(index)
            .update_inbox(|inbox| inbox.arrivals.extend(entry.take_if(|_| !inbox.is_stopped)));
    }

    /// Does nothing if the thread is running.
    pub fn start_thread(self: &Arc<Self>, index: LoopIndex) -> io::Result<()> {
        let event_loop = self.get_loop(index);
        let mut thread = lock_mutex(&event_loop.thread);
        if lock_mutex(&event_loop.inbox).is_stopped {
            return Err(create_stopped_error());
        }
        if thread.is_none() {
            let (handle, poll_waker) = scheduler::start_thread(self.clone(), index)?;
            event_loop.poll_waker.get_or_init(|| poll_waker);
            *thread = Some(handle);
        }
        Ok(())
    }
}

fn create_stopped_error() -> io::Error {
    io::Error::other("the event loop has stopped")
}

impl EventLoop {
    fn get_load(&self, now: Instant) -> LoopLoad {
        self.load.get_load(now).unwrap_or_else(|| {
            let is_blocked =
                self.poll_waker.get().is_some() && !lock_mutex(&self.inbox).is_sleeping;
            if is_blocked { LoopLoad::BLOCKED } else { LoopLoad::default() }
        })
    }

    /// Makes a system call only if the thread sleeps.
    pub fn update_inbox(&self, update: impl FnOnce(&mut Inbox)) {
        let mut inbox = lock_mutex(&self.inbox);
        update(&mut inbox);
        let was_sleeping = std::mem::take(&mut inbox.is_sleeping);
        drop(inbox);
        if was_sleeping {
            self.poll_waker.wait().wake().expect("cannot write to the eventfd of an event loop");
        }
    }
}
