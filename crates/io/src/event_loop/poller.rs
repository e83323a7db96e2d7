//! How an event loop waits: it polls briefly while events are frequent, and sleeps otherwise.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};

use super::polling_budget::PollingBudget;
use super::polling_policy::PollingPolicy;
use super::pool::Inbox;
use super::timers::Timers;
use crate::lock_mutex;

const WAKER_TOKEN: Token = Token(0);
const TIMER_TOKEN: Token = Token(1);
const MAX_EVENTS_PER_POLL: usize = 256;

pub(super) struct Poller {
    poll: Poll,
    pub registry: Arc<Registry>,
    pub events: Events,
    pub timers: Timers,
    pub policy: PollingPolicy,
}

impl Poller {
    pub fn new(budget: Arc<PollingBudget>) -> io::Result<(Self, mio::Waker)> {
        let (poll, timers) = (Poll::new()?, Timers::new()?);
        let registry = Arc::new(poll.registry().try_clone()?);
        let waker = mio::Waker::new(&registry, WAKER_TOKEN)?;
        let timer_descriptor = timers.as_fd().as_raw_fd();
        registry.register(&mut SourceFd(&timer_descriptor), TIMER_TOKEN, Interest::READABLE)?;
        let events = Events::with_capacity(MAX_EVENTS_PER_POLL);
        let policy = PollingPolicy::new(Instant::now(), budget);
        Ok((Self { poll, registry, events, timers, policy }, waker))
    }

    /// Returns at an event, at work in `inbox`, at a timer's deadline or at `extra_deadline`.
    pub fn wait_for_work(&mut self, inbox: &Mutex<Inbox>, extra_deadline: Option<Instant>) {
        let started_at = Instant::now();
        let poll_deadline = self.policy.get_poll_deadline(started_at);
        let has_work = poll_deadline.is_some_and(|deadline| {
            let has_work = self.poll_until(inbox, deadline);
            self.policy.record_polling(started_at.elapsed());
            has_work
        });
        if !has_work && !self.coalesce_events(inbox, started_at) {
            self.sleep_until_event(inbox, extra_deadline);
        }
        self.policy.record_wait(started_at, started_at.elapsed());
    }

    /// Lets any runnable thread use the core. Returns the time at which this thread continued.
    pub fn yield_core(&mut self, now: Instant) -> Instant {
        std::thread::yield_now();
        let resumed_at = Instant::now();
        self.policy.record_yield(now, resumed_at - now);
        resumed_at
    }

    /// Returns whether there is work already. Otherwise it may sleep briefly, and the caller must still wait.
    fn coalesce_events(&mut self, inbox: &Mutex<Inbox>, now: Instant) -> bool {
        let Some(duration) = self.policy.get_coalescing_duration(now) else { return false };
        let has_work = self.poll_until(inbox, now);
        if !has_work {
            std::thread::sleep(duration);
        }
        has_work
    }

    /// Returns whether there is work before `deadline`.
    fn poll_until(&mut self, inbox: &Mutex<Inbox>, deadline: Instant) -> bool {
        loop {
            self.poll_sources(Some(Duration::ZERO));
            let now = Instant::now();
            if !self.events.is_empty()
                || self.timers.has_expired(now)
                || lock_mutex(inbox).has_work()
            {
                return true;
            }
            if now >= deadline {
                return false;
            }
            self.yield_core(now);
        }
    }

    fn sleep_until_event(&mut self, inbox: &Mutex<Inbox>, extra_deadline: Option<Instant>) {
        let may_sleep = self.timers.arm_timer(extra_deadline, self.policy.get_timer_slack());
        let mut locked_inbox = lock_mutex(inbox);
        locked_inbox.is_sleeping = may_sleep && !locked_inbox.has_work();
        let timeout = (!locked_inbox.is_sleeping).then_some(Duration::ZERO);
        drop(locked_inbox);
        self.poll_sources(timeout);
        lock_mutex(inbox).is_sleeping = false;
    }

    pub fn poll_sources(&mut self, timeout: Option<Duration>) {
        if let Err(error) = self.poll.poll(&mut self.events, timeout) {
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "epoll_wait failed: {error}");
        }
    }
}
