//! The thread-safe side of the event loops: spawning and waking tasks.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::task::{Wake, Waker};
use std::thread::JoinHandle;

use pipevol_protocol::define_counter;

use super::mailbox::{Receiver, Runnable, TaskWithReceiver};
use super::{Context, Mailbox, Task, scheduler};
use crate::lock_mutex;

/// A server runs a controller process and a replica process, and each gets half of the cores.
const CORES_PER_LOOP: usize = 2;
const MAX_DEFAULT_LOOP_COUNT: usize = 8;

define_counter! {
    /// Never reused within an event loop.
    TaskId(u64);
}

/// The event loops of a process. Dropping it drops every task and joins the threads.
pub struct EventLoopPool {
    loops: Vec<EventLoop>,
}

impl EventLoopPool {
    /// `loop_count` defaults to a share of the cores. A loop's thread starts with its first task.
    pub fn new(loop_count: Option<usize>) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let default_count = (core_count / CORES_PER_LOOP).min(MAX_DEFAULT_LOOP_COUNT);
        let create_loop = |index| EventLoop(Arc::new(Shared { index, ..Shared::default() }));
        Self { loops: (0..loop_count.unwrap_or(default_count).max(1)).map(create_loop).collect() }
    }

    pub fn list_loops(&self) -> &[EventLoop] {
        &self.loops
    }

    /// Returns `loop_count` loops, those with the fewest tasks first. A loop repeats only after all
    /// the others.
    pub fn select_loops(&self, loop_count: usize) -> Vec<EventLoop> {
        let mut loops = self.loops.clone();
        loops.sort_by_cached_key(|event_loop| event_loop.0.task_count.load(Ordering::Relaxed));
        loops.into_iter().cycle().take(loop_count).collect()
    }

    /// Returns the loop with the fewest tasks.
    pub fn select_loop(&self) -> &EventLoop {
        let count_tasks = |event_loop: &&EventLoop| event_loop.0.task_count.load(Ordering::Relaxed);
        self.loops.iter().min_by_key(count_tasks).expect("a pool has at least one loop")
    }
}

impl Drop for EventLoopPool {
    fn drop(&mut self) {
        for EventLoop(shared) in &self.loops {
            shared.update_inbox(|inbox| inbox.is_stopped = true);
        }
        for EventLoop(shared) in &self.loops {
            let thread = lock_mutex(&shared.thread).take();
            // A panic of the thread has already been printed.
            let _ = thread.map(JoinHandle::join);
        }
    }
}

#[derive(Clone)]
pub struct EventLoop(pub(super) Arc<Shared>);

#[derive(Default)]
pub(super) struct Shared {
    pub index: usize,
    pub inbox: Mutex<Inbox>,
    pub task_count: AtomicUsize,
    pub poll_waker: OnceLock<mio::Waker>,
    next_task_id: AtomicU64,
    thread: Mutex<Option<JoinHandle<()>>>,
}

#[derive(Default)]
pub(super) struct Inbox {
    /// Lists each task at most once.
    pub ready: Vec<TaskId>,
    pub spawned: Vec<SpawnRequest>,
    /// The thread is blocked in `epoll_wait`, or about to be, and nobody has woken it yet.
    pub is_sleeping: bool,
    pub is_stopped: bool,
}

impl Inbox {
    pub fn has_work(&self) -> bool {
        !self.ready.is_empty() || !self.spawned.is_empty() || self.is_stopped
    }
}

type TaskFactory = Box<dyn FnOnce(&Context) -> Box<dyn Runnable> + Send>;

pub(super) struct SpawnRequest {
    pub waker: Arc<TaskWaker>,
    pub create_task: TaskFactory,
}

impl EventLoop {
    /// Runs `create_task` on the loop's thread, with the task's own mailbox, and then runs the task.
    pub fn spawn<T: Task>(
        &self,
        create_task: impl FnOnce(&Context, &Mailbox<T::Message>) -> T + Send + 'static,
    ) -> io::Result<Mailbox<T::Message>> {
        self.start_thread()?;
        let waker = self.create_waker();
        let receiver = Receiver::new(Waker::from(waker.clone()));
        let mailbox = receiver.mailbox.clone();
        let create_task: TaskFactory = Box::new(move |context| {
            Box::new(TaskWithReceiver { task: create_task(context, &receiver.mailbox), receiver })
        });
        self.0.task_count.fetch_add(1, Ordering::Relaxed);
        let mut request = Some(SpawnRequest { waker, create_task });
        self.0.update_inbox(|inbox| inbox.spawned.extend(request.take_if(|_| !inbox.is_stopped)));
        Ok(mailbox)
    }

    /// Returns the waker of a new task, whose first turn is already due.
    pub(super) fn create_waker(&self) -> Arc<TaskWaker> {
        let id = TaskId(self.0.next_task_id.fetch_add(1, Ordering::Relaxed));
        Arc::new(TaskWaker { id, is_scheduled: true.into(), shared: self.0.clone() })
    }

    fn start_thread(&self) -> io::Result<()> {
        let mut thread = lock_mutex(&self.0.thread);
        if lock_mutex(&self.0.inbox).is_stopped {
            return Err(io::Error::other("the event loop has stopped"));
        }
        if thread.is_none() {
            let (handle, poll_waker) = scheduler::start_thread(self.clone())?;
            self.0.poll_waker.get_or_init(|| poll_waker);
            *thread = Some(handle);
        }
        Ok(())
    }
}

impl Shared {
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

pub(super) struct TaskWaker {
    pub id: TaskId,
    /// A turn that has not started yet is already due.
    pub is_scheduled: AtomicBool,
    shared: Arc<Shared>,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_scheduled.swap(true, Ordering::AcqRel) {
            self.shared.update_inbox(|inbox| inbox.ready.push(self.id));
        }
    }
}
