//! The thread of one event loop.

use std::cell::RefCell;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Wake;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};

use super::context::{FIRST_SOURCE_TOKEN, Sources};
use super::mailbox::Runnable;
use super::pool::{SpawnRequest, TaskId, TaskWaker};
use super::timers::Timers;
use super::{Context, EventLoop, Turn};
use crate::{buffer_pool, lock_mutex};

const WAKER_TOKEN: Token = Token(FIRST_SOURCE_TOKEN - 2);
const TIMER_TOKEN: Token = Token(FIRST_SOURCE_TOKEN - 1);
const MAX_EVENTS_PER_POLL: usize = 256;
/// A message between two tasks of one loop needs no `epoll_wait`, up to this many in a chain.
const MAX_ROUNDS_PER_POLL: usize = 3;
/// Waking an idle core takes longer than a batch does, so a loop whose last wait was shorter than
/// `MAX_POLLED_WAIT` polls for `POLL_DURATION` before it sleeps. See `journal/speed.md`.
const MAX_POLLED_WAIT: Duration = Duration::from_micros(300);
const POLL_DURATION: Duration = Duration::from_micros(100);
/// Pooled buffers that stay unused for this long are freed.
const BUFFER_TRIM_INTERVAL: Duration = Duration::from_secs(2);

pub(super) fn start_thread(event_loop: EventLoop) -> io::Result<(JoinHandle<()>, mio::Waker)> {
    let poll = Poll::new()?;
    let registry = poll.registry().try_clone()?;
    let poll_waker = mio::Waker::new(&registry, WAKER_TOKEN)?;
    let timers = Timers::new()?;
    registry.register(
        &mut SourceFd(&timers.as_fd().as_raw_fd()),
        TIMER_TOKEN,
        Interest::READABLE,
    )?;
    let builder = std::thread::Builder::new().name(format!("event-loop-{}", event_loop.0.index));
    let thread = builder.spawn(move || {
        let mut scheduler = Scheduler {
            event_loop,
            poll,
            events: Events::with_capacity(MAX_EVENTS_PER_POLL),
            sources: Rc::new(Sources::new(registry)),
            timers,
            tasks: HashMap::default(),
            local_tasks: Rc::default(),
            ready: Vec::new(),
            yielded: Vec::new(),
            trim_deadline: None,
            last_wait: Duration::MAX,
        };
        while scheduler.run_ready_tasks() {
            scheduler.wait_for_events();
            scheduler.expire_timers();
        }
    })?;
    Ok((thread, poll_waker))
}

pub(super) struct TaskEntry {
    pub task: Box<dyn Runnable>,
    pub waker: Arc<TaskWaker>,
    /// The task's entry in `timers`. It may be earlier than the task last asked for.
    pub deadline: Option<Instant>,
}

struct Scheduler {
    event_loop: EventLoop,
    poll: Poll,
    events: Events,
    sources: Rc<Sources>,
    timers: Timers,
    tasks: HashMap<TaskId, TaskEntry>,
    local_tasks: Rc<RefCell<Vec<TaskEntry>>>,
    ready: Vec<TaskId>,
    yielded: Vec<TaskId>,
    trim_deadline: Option<Instant>,
    last_wait: Duration,
}

impl Scheduler {
    /// Returns false if the loop must stop.
    fn run_ready_tasks(&mut self) -> bool {
        for _ in 0..MAX_ROUNDS_PER_POLL {
            let mut inbox = lock_mutex(&self.event_loop.0.inbox);
            let mut ready = std::mem::replace(&mut inbox.ready, std::mem::take(&mut self.ready));
            let (spawned, is_stopped) = (std::mem::take(&mut inbox.spawned), inbox.is_stopped);
            drop(inbox);
            if is_stopped {
                return false;
            }
            self.tasks
                .extend(self.local_tasks.take().into_iter().map(|entry| (entry.waker.id, entry)));
            let is_idle = ready.is_empty();
            spawned.into_iter().for_each(|request| self.start_task(request));
            ready.drain(..).for_each(|id| self.run_task(id));
            self.ready = ready;
            if is_idle {
                break;
            }
        }
        true
    }

    fn start_task(&mut self, SpawnRequest { waker, create_task }: SpawnRequest) {
        let id = waker.id;
        let context = Context {
            event_loop: self.event_loop.clone(),
            sources: self.sources.clone(),
            local_tasks: self.local_tasks.clone(),
            waker: waker.clone().into(),
        };
        let Some(task) = contain_panic(|| create_task(&context)) else {
            return self.remove_task(id);
        };
        self.tasks.insert(id, TaskEntry { task, waker, deadline: None });
        self.run_task(id);
    }

    fn run_task(&mut self, id: TaskId) {
        let Some(entry) = self.tasks.get_mut(&id) else { return };
        // The swap acquires the writes of every thread that found the task already scheduled.
        entry.waker.is_scheduled.swap(false, Ordering::AcqRel);
        match contain_panic(|| entry.task.run_turn()).unwrap_or(Turn::Exit) {
            // A busy task postpones its deadline in every turn. Keeping the earlier one costs a
            // spurious turn, and saves all of those updates.
            Turn::Wait(Some(deadline)) if entry.deadline.is_none_or(|old| deadline < old) => {
                self.timers.replace_deadline(id, entry.deadline.replace(deadline), Some(deadline));
            }
            Turn::Wait(_) => {}
            Turn::Yield => self.yielded.push(id),
            Turn::Exit => self.remove_task(id),
        }
    }

    fn remove_task(&mut self, id: TaskId) {
        self.event_loop.0.task_count.fetch_sub(1, Ordering::Relaxed);
        if let Some(entry) = self.tasks.remove(&id) {
            self.timers.replace_deadline(id, entry.deadline, None);
            contain_panic(|| drop(entry));
        }
    }

    fn wait_for_events(&mut self) {
        if self.trim_deadline.is_none() && buffer_pool::has_buffers() {
            self.trim_deadline = Some(Instant::now() + BUFFER_TRIM_INTERVAL);
        }
        if !self.yielded.is_empty() {
            self.poll_sources(Some(Duration::ZERO));
        } else {
            let started_at = Instant::now();
            if !(self.last_wait < MAX_POLLED_WAIT && self.poll_until(started_at + POLL_DURATION)) {
                self.sleep_until_event();
            }
            self.last_wait = started_at.elapsed();
        }
        self.events.iter().for_each(|event| self.sources.handle_event(event));
        for entry in self.yielded.drain(..).filter_map(|id| self.tasks.get(&id)) {
            entry.waker.wake_by_ref();
        }
    }

    /// Returns whether there is work before `deadline`. Any runnable thread gets the core meanwhile.
    fn poll_until(&mut self, deadline: Instant) -> bool {
        loop {
            self.poll_sources(Some(Duration::ZERO));
            let now = Instant::now();
            if !self.events.is_empty()
                || self.timers.has_expired(now)
                || lock_mutex(&self.event_loop.0.inbox).has_work()
            {
                return true;
            }
            if now >= deadline {
                return false;
            }
            std::thread::yield_now();
        }
    }

    fn sleep_until_event(&mut self) {
        let may_sleep = self.timers.arm_timer(self.trim_deadline);
        let mut inbox = lock_mutex(&self.event_loop.0.inbox);
        inbox.is_sleeping = may_sleep && !inbox.has_work();
        let timeout = (!inbox.is_sleeping).then_some(Duration::ZERO);
        drop(inbox);
        self.poll_sources(timeout);
        lock_mutex(&self.event_loop.0.inbox).is_sleeping = false;
    }

    fn poll_sources(&mut self, timeout: Option<Duration>) {
        if let Err(error) = self.poll.poll(&mut self.events, timeout) {
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "epoll_wait failed: {error}");
        }
    }

    fn expire_timers(&mut self) {
        let now = Instant::now();
        while let Some(id) = self.timers.pop_expired(now) {
            let entry = self.tasks.get_mut(&id).expect("a removed task has no deadline");
            entry.deadline = None;
            entry.waker.wake_by_ref();
        }
        if self.trim_deadline.is_some_and(|deadline| deadline <= now) {
            buffer_pool::free_unused_buffers();
            self.trim_deadline = None;
        }
    }
}

/// Returns `None` if `function` panics.
fn contain_panic<T>(function: impl FnOnce() -> T) -> Option<T> {
    let result = catch_unwind(AssertUnwindSafe(function));
    result.inspect_err(|_| tracing::error!("a task panicked; the other tasks continue")).ok()
}
