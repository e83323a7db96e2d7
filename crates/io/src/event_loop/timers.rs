//! The deadlines of one event loop.
//!
//! The timeout of `epoll_wait` has a resolution of 1 ms, and starts and cancels a kernel timer in
//! every sleep. A timerfd is precise, and is set only when it has expired or would expire too late.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::{Duration, Instant};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

use super::pool::TaskId;

pub(super) struct Timers {
    deadlines: BTreeSet<(Instant, TaskId)>,
    timer: OwnedFd,
    /// The timerfd has not expired before this time, and expires soon after it.
    armed_deadline: Option<Instant>,
}

impl Timers {
    pub fn new() -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        Ok(Self { deadlines: BTreeSet::new(), timer, armed_deadline: None })
    }

    pub fn replace_deadline(&mut self, id: TaskId, old: Option<Instant>, new: Option<Instant>) {
        if let Some(old) = old {
            self.deadlines.remove(&(old, id));
        }
        self.deadlines.extend(new.map(|new| (new, id)));
    }

    pub fn has_expired(&self, now: Instant) -> bool {
        self.deadlines.first().is_some_and(|(deadline, _)| *deadline <= now)
    }

    /// Must be called after every `epoll_wait`.
    pub fn pop_expired(&mut self, now: Instant) -> Option<TaskId> {
        self.armed_deadline.take_if(|deadline| *deadline <= now);
        self.has_expired(now).then(|| self.deadlines.pop_first())?.map(|(_, id)| id)
    }

    /// Makes the timerfd readable at most `slack` after the first deadline of any task, and after `extra_deadline`.
    /// Returns false if the caller must not sleep, because that deadline has passed.
    #[must_use]
    pub fn arm_timer(&mut self, extra_deadline: Option<Instant>, slack: Duration) -> bool {
        let first_deadline = self.deadlines.first().map(|(deadline, _)| *deadline);
        let Some(deadline) = first_deadline.into_iter().chain(extra_deadline).min() else {
            return true;
        };
        let now = Instant::now();
        if deadline <= now {
            return false;
        }
        let deadline = deadline + slack;
        if self.armed_deadline.is_some_and(|armed| armed <= deadline) {
            return true;
        }
        let delay = deadline - now;
        let setting = Itimerspec {
            it_interval: Timespec::default(),
            it_value: delay.try_into().expect("a difference of instants fits a timespec"),
        };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)
            .expect("cannot set the timerfd of an event loop");
        self.armed_deadline = Some(deadline);
        true
    }
}

impl AsFd for Timers {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.timer.as_fd()
    }
}
