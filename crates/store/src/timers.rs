//! The deadlines that follow a change: the unprompted sync, and reviews until the store is idle.

use std::time::Instant;

use crate::context::{Context, Job};

#[derive(Default)]
pub struct Timers {
    sync_deadline: Option<Instant>,
    review_deadline: Option<Instant>,
    idle_deadline: Option<Instant>,
}

impl Timers {
    pub fn record_change(&mut self, now: Instant, context: &Context) {
        let tuning = &context.tuning;
        self.sync_deadline.get_or_insert_with(|| now + tuning.sync_delay);
        self.review_deadline.get_or_insert_with(|| now + tuning.review_interval);
        // The next review sets the deadline, which keeps clock arithmetic out of each write.
        self.idle_deadline = None;
        context.backlog.borrow_mut().end_idle_period();

        // This bounds the data that recovery verifies.
        let log = &mut *context.log.borrow_mut();
        let unsynced_blocks = log.appended.block_count - log.durable.block_count;
        if unsynced_blocks >= tuning.sync_blocks && !context.is_running(Job::Sync) {
            log.request_full_sync();
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.sync_deadline.into_iter().chain(self.review_deadline).min()
    }

    pub fn handle_timeout(&mut self, now: Instant, context: &Context) {
        let tuning = &context.tuning;
        if self.sync_deadline.take_if(|deadline| *deadline <= now).is_some() {
            context.log.borrow_mut().request_full_sync();
        }
        if self.review_deadline.take_if(|deadline| *deadline <= now).is_some() {
            let is_idle = *self.idle_deadline.get_or_insert(now + tuning.idle_delay) <= now;
            self.review_deadline = (!is_idle).then(|| now + tuning.review_interval);
            let backlog = &mut *context.backlog.borrow_mut();
            (backlog.needs_review, backlog.is_idle, backlog.may_compact) = (true, is_idle, is_idle);
        }
    }
}
