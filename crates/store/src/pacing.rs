//! Spreads maintenance over time while a disk's clients are active.
//!
//! The replicas of a shard reach each checkpoint at the same write, and so can the stores of a disk. Run at
//! full speed, those checkpoints occupy the event loops for several milliseconds, which sets the tail latency.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::context::Context;
use crate::maintenance::{MemtableLevel, get_memtable_level};
use crate::space::monitor::Pressure;

/// A store gets a slice after this many written blocks in any case, so that maintenance keeps up.
const BLOCKS_PER_SLICE: u64 = 128;
/// Otherwise, this is the least time between two slices of a store, and of a disk. A slice takes about 200 µs,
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

pub struct Pacer {
    pub budget: MaintenanceBudget,
    reserved_at: Instant,
    /// The store's written block count at its last slice.
    slice_block_count: u64,
    /// When to call [`Self::pace_release`] again.
    pub release_retry_at: Option<Instant>,
}

impl Pacer {
    pub fn new(now: Instant, budget: MaintenanceBudget) -> Self {
        Self { budget, reserved_at: now, slice_block_count: 0, release_retry_at: None }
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
        let block_count = context.log.borrow().appended.block_count;
        let may_wait = block_count < self.slice_block_count + BLOCKS_PER_SLICE
            && get_memtable_level(context) == MemtableLevel::Normal;
        let idle_at = self.budget.0.lock().idle_at.filter(|_| may_wait);
        Some(idle_at.map_or(now, |idle_at| idle_at.min(self.reserved_at)))
    }

    pub fn handle_timeout(&mut self, now: Instant, context: &Context) {
        self.release_retry_at.take_if(|retry_at| *retry_at <= now);
        if self.budget.has_backlog(now) {
            context.defragmenter.borrow_mut().record_backlog(&context.tuning);
        }
        if self.get_slice_time(now, context).is_some_and(|slice_at| slice_at <= now) {
            if self.reserved_at <= now {
                self.reserved_at = self.budget.reserve_slice(now);
            }
            self.slice_block_count = context.log.borrow().appended.block_count;
            context.scheduler.resume_paced_task();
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
