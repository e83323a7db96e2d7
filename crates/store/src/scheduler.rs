//! What a task can wait for: a disk completion, a change of state, or the next time slice.
//!
//! Multi-step work (recovery, checkpoints, queries) is written as `async` functions, which the
//! store polls itself. There is no runtime, thread or clock, so the store stays deterministic.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap, VecDeque};
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll};

use foldhash::fast::FixedState;
use pipevol_protocol::{VolumeId, define_counter};

use crate::Result;
use crate::disk::{DiskOperation, DiskRequest, DiskRequestId, DiskResult};

define_counter! {
    /// Reused after the task ends, which at worst polls another task early.
    TaskId(usize);
}

struct Operation {
    task: TaskId,
    result: Option<DiskResult>,
}

#[derive(Default)]
struct State {
    requests: VecDeque<DiskRequest>,
    next_request_id: DiskRequestId,
    operations: HashMap<DiskRequestId, Operation, FixedState>,
    current: TaskId,
    ready: VecDeque<TaskId>,
    awaiting_change: BTreeSet<TaskId>,
    awaiting_slice: VecDeque<TaskId>,
    remaining_ns: usize,
    /// The most work of any slice, and that of the current one.
    #[cfg(test)]
    slice_work_ns: (usize, usize),
    /// This task gets a slice only from [`Scheduler::resume_paced_task`].
    paced_task: Option<TaskId>,
    is_paced_task_waiting: bool,
    paced_work_ns: u64,
    retry_count: u64,
    needs_retry: bool,
}

#[derive(Default)]
pub struct Scheduler(RefCell<State>);

impl Scheduler {
    /// Queues a request that no task awaits. Consecutive calls return consecutive ids.
    pub fn submit_request(&self, volume: VolumeId, operation: DiskOperation) -> DiskRequestId {
        let state = &mut *self.0.borrow_mut();
        let id = state.next_request_id;
        state.next_request_id = id.successor();
        state.requests.push_back(DiskRequest::new(id, volume, operation));
        id
    }

    /// Queues a request at once, so that a task can start several before it awaits the first.
    pub fn start_request(&self, volume: VolumeId, operation: DiskOperation) -> Completion<'_> {
        let id = self.submit_request(volume, operation);
        let state = &mut *self.0.borrow_mut();
        state.operations.insert(id, Operation { task: state.current, result: None });
        Completion { scheduler: self, id }
    }

    pub fn pop_request(&self) -> Option<DiskRequest> {
        self.0.borrow_mut().requests.pop_front()
    }

    /// Wakes the task that awaits request `id`. Returns `result` if there is none.
    pub fn deliver_result(&self, id: DiskRequestId, result: DiskResult) -> Option<DiskResult> {
        let state = &mut *self.0.borrow_mut();
        let Some(operation) = state.operations.get_mut(&id) else { return Some(result) };
        operation.result = Some(result);
        state.ready.push_back(operation.task);
        None
    }

    pub fn wake_task(&self, task: TaskId) {
        self.0.borrow_mut().ready.push_back(task);
    }

    pub fn has_ready_task(&self) -> bool {
        !self.0.borrow().ready.is_empty()
    }

    /// Returns the next task to poll, and makes it the current one.
    pub fn select_task(&self) -> Option<TaskId> {
        let state = &mut *self.0.borrow_mut();
        state.current = state.ready.pop_front()?;
        Some(state.current)
    }

    /// Makes every task in [`Self::wait_until`] evaluate its condition again.
    pub fn notify_change(&self) {
        let state = &mut *self.0.borrow_mut();
        while let Some(task) = state.awaiting_change.pop_first() {
            state.ready.push_back(task);
        }
    }

    pub fn wait_until(&self, condition: impl Fn() -> bool) -> impl Future<Output = ()> {
        poll_fn(move |_| {
            if condition() {
                return Poll::Ready(());
            }
            let state = &mut *self.0.borrow_mut();
            state.awaiting_change.insert(state.current);
            Poll::Pending
        })
    }

    /// Ready at the next [`Self::start_retries`].
    pub fn wait_for_retry(&self) -> impl Future<Output = ()> {
        self.0.borrow_mut().needs_retry = true;
        let retry_count = self.0.borrow().retry_count;
        self.wait_until(move || self.0.borrow().retry_count > retry_count)
    }

    pub fn needs_retry(&self) -> bool {
        self.0.borrow().needs_retry
    }

    pub fn start_retries(&self) {
        self.notify_change();
        let state = &mut *self.0.borrow_mut();
        (state.retry_count, state.needs_retry) = (state.retry_count + 1, false);
    }

    /// Accounts for work that was just done, and waits for the next slice if this one is used up.
    pub fn charge_work(&self, estimated_ns: usize) -> impl Future<Output = ()> {
        self.record_work(estimated_ns);
        self.wait_for_slice()
    }

    pub fn record_work(&self, estimated_ns: usize) {
        let state = &mut *self.0.borrow_mut();
        state.remaining_ns = state.remaining_ns.saturating_sub(estimated_ns);
        if state.paced_task == Some(state.current) {
            state.paced_work_ns += estimated_ns as u64;
        }
        #[cfg(test)]
        {
            let (peak_ns, current_ns) = &mut state.slice_work_ns;
            *current_ns += estimated_ns;
            *peak_ns = (*peak_ns).max(*current_ns);
        }
    }

    #[cfg(test)]
    pub fn get_peak_slice_ns(&self) -> usize {
        self.0.borrow().slice_work_ns.0
    }

    /// Each future of a [`join_all`] starts with this, or all would take a step in a spent slice.
    pub fn wait_for_slice(&self) -> impl Future<Output = ()> {
        poll_fn(|_| {
            let state = &mut *self.0.borrow_mut();
            if state.remaining_ns > 0 {
                return Poll::Ready(());
            }
            if state.paced_task == Some(state.current) {
                state.is_paced_task_waiting = true;
            } else if !state.awaiting_slice.contains(&state.current) {
                state.awaiting_slice.push_back(state.current);
            }
            Poll::Pending
        })
    }

    /// Runs `work` as the paced task.
    pub async fn run_paced<T>(&self, work: impl Future<Output = T>) -> T {
        let current = self.0.borrow().current;
        self.0.borrow_mut().paced_task = Some(current);
        let output = work.await;
        let state = &mut *self.0.borrow_mut();
        (state.paced_task, state.is_paced_task_waiting) = (None, false);
        output
    }

    /// The total estimated work of all paced tasks.
    pub fn get_paced_work_ns(&self) -> u64 {
        self.0.borrow().paced_work_ns
    }

    pub fn is_paced_task_waiting(&self) -> bool {
        self.0.borrow().is_paced_task_waiting
    }

    pub fn resume_paced_task(&self) {
        let state = &mut *self.0.borrow_mut();
        state.is_paced_task_waiting = false;
        state.ready.extend(state.paced_task);
    }

    pub fn needs_slice(&self) -> bool {
        !self.0.borrow().awaiting_slice.is_empty()
    }

    pub fn start_slice(&self, slice_ns: usize) {
        let state = &mut *self.0.borrow_mut();
        state.remaining_ns = slice_ns;
        #[cfg(test)]
        (state.slice_work_ns.1 = 0);
        // The first task in the queue used up the previous slice, so it goes last.
        state.awaiting_slice.rotate_left(state.awaiting_slice.len().min(1));
        state.ready.append(&mut state.awaiting_slice);
    }
}

/// The result of a disk request that is already queued.
pub struct Completion<'a> {
    scheduler: &'a Scheduler,
    id: DiskRequestId,
}

impl Future for Completion<'_> {
    type Output = DiskResult;

    fn poll(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<DiskResult> {
        let state = &mut *self.scheduler.0.borrow_mut();
        let operation = state.operations.get_mut(&self.id);
        operation.and_then(|operation| operation.result.take()).map_or(Poll::Pending, Poll::Ready)
    }
}

impl Drop for Completion<'_> {
    fn drop(&mut self) {
        self.scheduler.0.borrow_mut().operations.remove(&self.id);
    }
}

/// Runs `futures` concurrently within the current task, and returns their outputs in order.
pub async fn join_all<T>(
    futures: impl IntoIterator<Item = impl Future<Output = Result<T>>>,
) -> Result<Vec<T>> {
    let mut futures: Vec<_> = futures.into_iter().map(|future| (Box::pin(future), None)).collect();
    poll_fn(|context| {
        for (future, output) in futures.iter_mut().filter(|future| future.1.is_none()) {
            if let Poll::Ready(value) = future.as_mut().poll(context)? {
                *output = Some(value);
            }
        }
        if futures.iter().any(|future| future.1.is_none()) {
            return Poll::Pending;
        }
        Poll::Ready(Ok(futures.drain(..).filter_map(|future| future.1).collect()))
    })
    .await
}
