//! Spreads maintenance over time while a disk's clients are active.
//!
//! The replicas of a shard reach each checkpoint at the same write, and so can the stores of a disk. Run at
//! full speed, those checkpoints occupy the event loops for several milliseconds, which sets the tail latency.
//! Under a heavy load, each written block pays for an equal share of the work. See `journal/store-task.md`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::context::Context;
use crate::maintenance::{MemtableLevel, get_memtable_level};
use crate::space::monitor::Pressure;

/// A checkpoint should end after this share of the writes until the next one, which leaves a margin.
const CHECKPOINT_PERCENT: u64 = 65;
/// It should also end before writes to this share of the store's blocks. It holds back the replaced slots, and
/// fewer free slots make shorter runs.
const DELAY_PERCENT: u64 = 5;
/// The bounds and the initial value of the estimated work that a written block pays for.
const MIN_NS_PER_BLOCK: u64 = 250;
const MAX_NS_PER_BLOCK: u64 = 2000;
const INITIAL_NS_PER_BLOCK: u64 = 625;
/// With fewer writes, this is the least time between two slices of a store, and of a disk. A slice takes about 200 µs,
/// and an event loop that is 70% busy must have time for those of all its stores. See `journal/wake-ups.md`.
const STORE_SLICE_INTERVAL: Duration = Duration::from_millis(3);
const DISK_SLICE_INTERVAL: Duration = Duration::from_micros(750);
/// Maintenance runs at full speed on a disk that has had no client request for this long.
const IDLE_DELAY: Duration = Duration::from_millis(1);
/// A device counts as backlogged for this long after a store last had a backlog on it.
const BACKLOG_PERIOD: Duration = Duration::from_secs(1);
/// Meanwhile the disk's stores together return space to the host only this often, a segment at a time.
const BACKLOG_RELEASE_INTERVAL: Duration = Duration::from_secs(1);

/// Shared by the stores of one disk.
#[derive(Clone, Debug, Default)]
pub struct MaintenanceBudget(Arc<Mutex<BudgetState>>);

#[derive(Debug, Default)]
struct BudgetState {
    idle_at: Option<Instant>,
    next_slice_at: Option<Instant>,
    backlog_ends_at: Option<Instant>,
    next_release_at: Option<Instant>,
}

impl MaintenanceBudget {
    pub(crate) fn record_client_request(&self, now: Instant) {
        self.0.lock().idle_at = Some(now + IDLE_DELAY);
    }

    pub(crate) fn record_backlog(&self, now: Instant) {
        self.0.lock().backlog_ends_at = Some(now + BACKLOG_PERIOD);
    }

    /// Whether acknowledged writes wait for the disk's device. Background I/O should then run at its floor.
    pub fn has_backlog(&self, now: Instant) -> bool {
        self.0.lock().backlog_ends_at > Some(now)
    }

    /// Returns when to ask again, or `None` if the caller may release space now.
    fn request_release(&self, now: Instant) -> Option<Instant> {
        let state = &mut *self.0.lock();
        let retry_at = state.backlog_ends_at.min(state.next_release_at).filter(|at| *at > now);
        if retry_at.is_none() {
            state.next_release_at = Some(now + BACKLOG_RELEASE_INTERVAL);
        }
        retry_at
    }

    /// Returns the time of the next slice of a store that runs one now.
    fn reserve_slice(&self, now: Instant) -> Instant {
        let state = &mut *self.0.lock();
        let is_active = state.idle_at > Some(now);
        let free_at = state.next_slice_at.filter(|_| is_active).unwrap_or(now);
        let slice_at = free_at.max(now + STORE_SLICE_INTERVAL);
        state.next_slice_at = Some(slice_at + DISK_SLICE_INTERVAL);
        slice_at
    }
}

/// Since the store opened.
#[derive(Clone, Copy, Default)]
struct WorkCounts {
    block_count: u64,
    paced_work_ns: u64,
}

impl WorkCounts {
    fn measure(context: &Context) -> Self {
        let block_count = context.log.borrow().appended.block_count;
        Self { block_count, paced_work_ns: context.scheduler.get_paced_work_ns() }
    }
}

pub struct Pacer {
    pub budget: MaintenanceBudget,
    reserved_at: Instant,
    ns_per_block: u64,
    /// At the last slice. Its work includes what the blocks before it had paid for.
    slice_start: WorkCounts,
    /// The number of the current log, and the counts at its start.
    period_start: (u64, WorkCounts),
    /// When to call [`Self::pace_release`] again.
    pub release_retry_at: Option<Instant>,
}

impl Pacer {
    pub fn new(now: Instant, budget: MaintenanceBudget) -> Self {
        Self {
            budget,
            reserved_at: now,
            ns_per_block: INITIAL_NS_PER_BLOCK,
            slice_start: WorkCounts::default(),
            period_start: Default::default(),
            release_retry_at: None,
        }
    }

    /// Decides whether the next round of maintenance may punch holes and remove files, which the file system
    /// turns into journal writes and discards. A disk that is short of space defers nothing.
    pub fn pace_release(&mut self, now: Instant, context: &Context) {
        let may_defer = context.maintenance.borrow().has_release_work()
            && context.get_pressure() == Pressure::Normal;
        self.release_retry_at = may_defer.then(|| self.budget.request_release(now)).flatten();
        context.maintenance.borrow_mut().is_release_deferred = self.release_retry_at.is_some();
    }

    pub fn get_slice_time(&self, now: Instant, context: &Context) -> Option<Instant> {
        if !context.scheduler.is_paced_task_waiting() {
            return None;
        }
        let may_wait = self.compute_credit_ns(context) == 0
            && get_memtable_level(context) == MemtableLevel::Normal;
        let idle_at = self.budget.0.lock().idle_at.filter(|_| may_wait);
        Some(idle_at.map_or(now, |idle_at| idle_at.min(self.reserved_at)))
    }

    /// Returns the estimated work that the store's tasks may do until the next call.
    pub fn handle_timeout(&mut self, now: Instant, context: &Context) -> usize {
        self.release_retry_at.take_if(|retry_at| *retry_at <= now);
        if self.budget.has_backlog(now) {
            context.defragmenter.borrow_mut().record_backlog(&context.tuning);
        }
        let full_ns = context.tuning.slice_ns;
        if self.get_slice_time(now, context).is_none_or(|slice_at| slice_at > now) {
            return full_ns;
        }
        context.scheduler.resume_paced_task();
        let credit_ns = self.compute_credit_ns(context).min(full_ns as u64);
        self.slice_start = WorkCounts::measure(context);
        self.slice_start.paced_work_ns += credit_ns;
        self.update_rate(context);
        if credit_ns > 0 && get_memtable_level(context) == MemtableLevel::Normal {
            self.reserved_at = self.reserved_at.max(now + STORE_SLICE_INTERVAL);
            return credit_ns as usize;
        }
        if self.reserved_at <= now {
            self.reserved_at = self.budget.reserve_slice(now);
        }
        full_ns
    }

    /// The work that written blocks have paid for, and that has not run. A step that exceeds its slice delays the next.
    fn compute_credit_ns(&self, context: &Context) -> u64 {
        let (start, current) = (self.slice_start, WorkCounts::measure(context));
        let paid_ns = (current.block_count - start.block_count) * self.ns_per_block;
        paid_ns.saturating_sub(current.paced_work_ns.saturating_sub(start.paced_work_ns))
    }

    /// The previous checkpoints predict the next one. The rate falls slowly, because only some of them merge bases.
    fn update_rate(&mut self, context: &Context) {
        let (number, current) =
            (context.log.borrow().appended.log.number, WorkCounts::measure(context));
        if number == self.period_start.0 {
            return;
        }
        let (_, start) = std::mem::replace(&mut self.period_start, (number, current));
        let block_count = current.block_count - start.block_count;
        if block_count >= context.tuning.min_memtable_entries {
            let work_ns = current.paced_work_ns - start.paced_work_ns;
            let delay_count = context.contents.borrow().indexed_blocks * DELAY_PERCENT / 100;
            let needed_ns =
                work_ns / (block_count * CHECKPOINT_PERCENT / 100).min(delay_count).max(1);
            self.ns_per_block =
                needed_ns.max(self.ns_per_block * 7 / 8).clamp(MIN_NS_PER_BLOCK, MAX_NS_PER_BLOCK);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_of_a_disk_are_spaced_only_while_a_client_is_active() {
        let (budget, now) = (MaintenanceBudget::default(), Instant::now());
        let reserve_slices = || [(); 2].map(|()| (budget.reserve_slice(now) - now).as_micros());
        assert_eq!(reserve_slices(), [3000, 3000]);
        budget.record_client_request(now);
        assert_eq!(reserve_slices(), [3750, 4500]);
    }
}
