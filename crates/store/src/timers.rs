//! The deadlines of the writeback and the unprompted sync, of space checks until the store is idle, and of retries.

use std::time::Instant;

use crate::context::Context;
use crate::log::sync::request_file_sync;
use crate::log::writeback::WritebackScope;

#[derive(Default)]
pub struct Timers {
    writeback_deadline: Option<Instant>,
    sync_deadline: Option<Instant>,
    space_check_deadline: Option<Instant>,
    idle_deadline: Option<Instant>,
    retry_deadline: Option<Instant>,
}

impl Timers {
    pub fn record_change(&mut self, now: Instant, context: &Context) {
        let tuning = &context.tuning;
        self.writeback_deadline.get_or_insert_with(|| now + tuning.writeback_delay);
        self.sync_deadline.get_or_insert_with(|| now + tuning.sync_delay);
        self.space_check_deadline.get_or_insert_with(|| now + tuning.space_check_interval);
        // The next space check sets the deadline, which keeps clock arithmetic out of each write.
        self.idle_deadline = None;
        context.maintenance.borrow_mut().end_idle_period();
    }

    pub fn schedule_retry(&mut self, now: Instant, context: &Context) {
        context.defragmenter.borrow_mut().schedule_interval(now, &context.tuning);
        if context.scheduler.needs_retry() || context.space_retries.borrow().is_blocked() {
            self.retry_deadline.get_or_insert_with(|| now + context.tuning.retry_interval);
        }
    }

    pub fn get_deadline(&self, context: &Context) -> Option<Instant> {
        [
            self.writeback_deadline,
            self.sync_deadline,
            self.space_check_deadline,
            self.retry_deadline,
            context.space.borrow().loan.period_end,
            context.defragmenter.borrow().interval_end,
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub fn handle_timeout(&mut self, now: Instant, context: &Context) {
        let tuning = &context.tuning;
        if self.retry_deadline.take_if(|deadline| *deadline <= now).is_some() {
            context.scheduler.start_retries();
            context.space_retries.borrow_mut().start_retry();
        }
        if self.sync_deadline.take_if(|deadline| *deadline <= now).is_some() {
            request_file_sync(context);
        }
        if self.writeback_deadline.take_if(|deadline| *deadline <= now).is_some() {
            context.log.borrow_mut().seal_batch(context);
            context.log.borrow_mut().writeback.start_group(context, WritebackScope::All);
        }
        context.defragmenter.borrow_mut().handle_timeout(now, tuning);
        if context.space.borrow_mut().loan.handle_timeout(now, tuning) {
            context.maintenance.borrow_mut().needs_space_check = true;
        }
        if self.space_check_deadline.take_if(|deadline| *deadline <= now).is_some() {
            let is_idle = *self.idle_deadline.get_or_insert(now + tuning.idle_delay) <= now;
            self.space_check_deadline = (!is_idle).then(|| now + tuning.space_check_interval);
            let block_count = context.log.borrow().appended.block_count;
            context.slots.borrow_mut().reserve.start_interval(block_count);
            let maintenance = &mut *context.maintenance.borrow_mut();
            (maintenance.needs_space_check, maintenance.is_idle) = (true, is_idle);
        }
    }
}
