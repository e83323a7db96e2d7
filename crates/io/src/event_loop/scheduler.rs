//! The thread of one event loop.

use std::io;
use std::num::NonZeroU64;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use pipevol_protocol::{Stage, StageScope, VolumeId};

use super::balancer::{Balancer, Load, LoopLoad};
use super::load_meter::{LoadMeter, MAX_COUNTED_TURN};
use super::mailbox::Runnable;
use super::poller::Poller;
use super::pool::{LoopIndex, Loops, TaskId};
use super::time_slice::shorten_time_slice;
use super::{Context, Turn, sources};
use crate::{LatencyRecorder, buffer_pool, lock_mutex};

/// A message between two tasks of one loop needs no `epoll_wait`, up to this many in a chain.
const MAX_ROUNDS_PER_POLL: usize = 3;
/// Pooled buffers that stay unused for this long are freed.
const BUFFER_TRIM_INTERVAL: Duration = Duration::from_secs(2);
/// The time between two of them.
const BUFFER_FREE_INTERVAL: Duration = Duration::from_millis(3);

pub(super) fn start_thread(
    loops: Arc<Loops>,
    index: LoopIndex,
) -> io::Result<(JoinHandle<()>, mio::Waker)> {
    let (poller, poll_waker) = Poller::new(loops.polling_budget.clone())?;
    let number = loops.first_number + index.0;
    let scope = StageScope { event_loop: Some(number), ..StageScope::default() };
    let mut scheduler = Scheduler {
        turn_recorder: loops.stage_registry.create_recorder(scope, Stage::LoopTurn),
        lag_recorder: loops.stage_registry.create_recorder(scope, Stage::LoopLag),
        loops,
        index,
        poller,
        tasks: HashMap::default(),
        ready: Vec::new(),
        yielded: Vec::new(),
        load_meter: LoadMeter::new(Instant::now()),
        trim_deadline: None,
    };
    let thread =
        std::thread::Builder::new().name(format!("event-loop-{number}")).spawn(move || {
            if let Err(error) = shorten_time_slice() {
                tracing::debug!(%error, "the event loop keeps the default time slice");
            }
            // The default slack would double the sleep of `Poller::coalesce_events`.
            if let Err(error) = rustix::thread::set_current_timer_slack(Some(NonZeroU64::MIN)) {
                tracing::debug!(%error, "the event loop keeps the default timer slack");
            }
            while scheduler.run_ready_tasks() {
                scheduler.wait_for_events();
                let now = Instant::now();
                scheduler.expire_timers(now);
                scheduler.balance_load(now);
                if scheduler
                    .loops
                    .get_loop(index)
                    .has_polling_request
                    .swap(false, Ordering::Relaxed)
                {
                    scheduler.poller.policy.allow_polling(now);
                }
            }
        })?;
    Ok((thread, poll_waker))
}

pub(super) struct TaskEntry {
    pub task: Box<dyn Runnable>,
    pub context: Context,
    pub volume: VolumeId,
    /// The balancer takes a lower load of the task for this one.
    pub min_load: Load,
    /// The task's entry in `timers`. It may be earlier than `requested_deadline`.
    pub deadline: Option<Instant>,
    /// What the task's latest turn has asked for.
    pub requested_deadline: Option<Instant>,
    /// That of the task's family, in the task's latest turn.
    pub polling_request_count: u64,
}

struct Scheduler {
    loops: Arc<Loops>,
    index: LoopIndex,
    poller: Poller,
    tasks: HashMap<TaskId, TaskEntry>,
    ready: Vec<TaskId>,
    yielded: Vec<TaskId>,
    load_meter: LoadMeter,
    turn_recorder: LatencyRecorder,
    lag_recorder: LatencyRecorder,
    trim_deadline: Option<Instant>,
}

impl Scheduler {
    /// Returns false if the loop must stop.
    fn run_ready_tasks(&mut self) -> bool {
        for _ in 0..MAX_ROUNDS_PER_POLL {
            let mut inbox = lock_mutex(&self.loops.get_loop(self.index).inbox);
            let mut ready = std::mem::replace(&mut inbox.ready, std::mem::take(&mut self.ready));
            let (arrivals, is_stopped) = (std::mem::take(&mut inbox.arrivals), inbox.is_stopped);
            drop(inbox);
            if is_stopped {
                return false;
            }
            ready.extend(arrivals.into_iter().map(|entry| self.add_task(entry)));
            if ready.is_empty() {
                self.ready = ready;
                break;
            }
            ready.drain(..).fold(Instant::now(), |started_at, id| self.run_task(started_at, id));
            self.ready = ready;
        }
        true
    }

    fn add_task(&mut self, entry: TaskEntry) -> TaskId {
        let id = entry.context.handle.id;
        let result = entry.context.sources.set_registry(Some(self.poller.registry.clone()));
        self.tasks.insert(id, entry);
        if let Err(error) = result {
            tracing::warn!(%error, "ending a task whose file descriptors cannot be polled");
            self.drop_task(id);
        }
        id
    }

    /// Returns the time at which the next turn can start.
    fn run_task(&mut self, mut started_at: Instant, id: TaskId) -> Instant {
        // A yield after a turn would often precede a sleep, which frees the core anyway.
        if self.poller.policy.is_yield_due(started_at) {
            started_at = self.poller.yield_core(started_at);
        }
        let Some(entry) = self.tasks.get_mut(&id) else { return started_at };
        // The swap acquires the writes of every thread that found the task already scheduled.
        entry.context.handle.is_scheduled.swap(false, Ordering::AcqRel);
        let turn = contain_panic(|| entry.task.run_turn()).unwrap_or(Turn::Exit);
        let ended_at = Instant::now();
        self.load_meter.record_turn(id, entry.volume, ended_at - started_at);
        entry.context.handle.family.record_turn(MAX_COUNTED_TURN.min(ended_at - started_at));
        self.turn_recorder.record_sample(ended_at - started_at);
        let request_count =
            entry.context.handle.family.polling_request_count.load(Ordering::Relaxed);
        if std::mem::replace(&mut entry.polling_request_count, request_count) != request_count {
            self.poller.policy.allow_polling(ended_at);
        }
        entry.requested_deadline = if let Turn::Wait(deadline) = turn { deadline } else { None };
        match turn {
            // A busy task postpones its deadline in every turn. Its entry follows only when it expires.
            Turn::Wait(Some(deadline)) if entry.deadline.is_none_or(|old| deadline < old) => {
                // The age of a deadline that has already passed is not this loop's lag.
                let deadline = deadline.max(ended_at);
                self.poller.timers.replace_deadline(
                    id,
                    entry.deadline.replace(deadline),
                    Some(deadline),
                );
            }
            Turn::Wait(_) => {}
            Turn::Yield => self.yielded.push(id),
            Turn::Exit => self.drop_task(id),
        }
        ended_at
    }

    fn remove_task(&mut self, id: TaskId) -> TaskEntry {
        let mut entry = self.tasks.remove(&id).expect("the task is on this loop");
        self.poller.timers.replace_deadline(id, entry.deadline.take(), None);
        self.load_meter.remove_task(id, entry.volume);
        entry.context.sources.set_registry(None).expect("only a registration can fail");
        entry
    }

    fn drop_task(&mut self, id: TaskId) {
        let entry = self.remove_task(id);
        contain_panic(|| drop(entry));
    }

    fn wait_for_events(&mut self) {
        if self.trim_deadline.is_none() && buffer_pool::has_buffers() {
            self.trim_deadline = Some(Instant::now() + BUFFER_TRIM_INTERVAL);
        }
        if self.yielded.is_empty() {
            self.poller.wait_for_work(&self.loops.get_loop(self.index).inbox, self.trim_deadline);
        } else {
            self.poller.poll_sources(Some(Duration::ZERO));
        }
        for event in &self.poller.events {
            if let Some(TaskEntry { context, .. }) = self.tasks.get(&sources::get_task_id(event)) {
                context.sources.handle_event(event);
                context.get_waker().wake_by_ref();
            }
        }
        for entry in self.yielded.drain(..).filter_map(|id| self.tasks.get(&id)) {
            entry.context.get_waker().wake_by_ref();
        }
    }

    fn expire_timers(&mut self, now: Instant) {
        while let Some(id) = self.poller.timers.pop_expired(now) {
            let entry = self.tasks.get_mut(&id).expect("a removed task has no deadline");
            self.lag_recorder.record_sample(now - entry.deadline.take().unwrap_or(now));
            if entry.requested_deadline.is_some_and(|deadline| deadline <= now) {
                entry.context.get_waker().wake_by_ref();
            } else {
                entry.deadline = entry.requested_deadline;
                self.poller.timers.replace_deadline(id, None, entry.deadline);
            }
        }
        if self.trim_deadline.take_if(|deadline| *deadline <= now).is_some()
            && buffer_pool::free_unused_buffer()
        {
            self.trim_deadline = Some(now + BUFFER_FREE_INTERVAL);
        }
    }

    fn balance_load(&mut self, now: Instant) {
        let Some(mut sample) = self.load_meter.poll_sample(now) else { return };
        for task in &mut sample.task_loads {
            task.load = task.load.max(self.tasks.get(&task.id).map_or(0, |entry| entry.min_load));
        }
        let mut loads = self.loops.list_loads(now);
        loads[self.index.0] = LoopLoad::new(&sample.task_loads);
        loads[self.index.0].mean_load = sample.mean_load;
        loads[self.index.0].may_poll = self.poller.policy.is_polling_allowed(now);
        let mut balancer = Balancer::new(loads);
        let _ = self.loops.has_many_light_volumes.fetch_update(
            Ordering::Relaxed,
            Ordering::Relaxed,
            |old| Some(balancer.has_many_light_volumes(old)).filter(|new| *new != old),
        );
        self.poller.policy.record_load(now, self.index, &balancer);
        for (id, index) in balancer.plan_moves(self.index, sample.task_loads, sample.allows_packing)
        {
            // Without another thread, the task continues on this one.
            if self.loops.start_thread(index).is_ok() {
                self.loops.get_loop(index).load.set_load(now, balancer.loops[index.0].clone());
                let entry = self.remove_task(id);
                self.loops.deliver_task(index, entry);
            }
        }
        self.loops
            .get_loop(self.index)
            .load
            .set_load(now, balancer.loops.swap_remove(self.index.0));
    }
}

/// Returns `None` if `function` panics.
fn contain_panic<T>(function: impl FnOnce() -> T) -> Option<T> {
    let result = catch_unwind(AssertUnwindSafe(function));
    result.inspect_err(|_| tracing::error!("a task panicked; the other tasks continue")).ok()
}
