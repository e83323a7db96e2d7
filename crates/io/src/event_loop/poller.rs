//! How an event loop waits: it polls briefly while events are frequent, and sleeps otherwise.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};

use super::balancer::Load;
use super::pool::Inbox;
use super::timers::Timers;
use crate::lock_mutex;

const WAKER_TOKEN: Token = Token(0);
const TIMER_TOKEN: Token = Token(1);
const MAX_EVENTS_PER_POLL: usize = 256;
/// Waking an idle core takes longer than a batch does, so a loop polls before it sleeps, unless its
/// last wait was over `MAX_WAIT_FACTOR` times as long as that. See `journal/speed.md`.
const POLL_DURATION: Duration = Duration::from_micros(100);
const MAX_WAIT_FACTOR: u32 = 3;
/// For a loop with this load in a pool of this size. On fewer cores it delays other threads.
const LONG_POLL_DURATION: Duration = Duration::from_micros(300);
const MIN_LONG_POLL_LOAD: Load = 100;
const MIN_LONG_POLL_LOOP_COUNT: usize = 4;

pub(super) struct Poller {
    poll: Poll,
    pub registry: Arc<Registry>,
    pub events: Events,
    pub timers: Timers,
    poll_duration: Duration,
    last_wait: Duration,
}

impl Poller {
    pub fn new() -> io::Result<(Self, mio::Waker)> {
        let (poll, timers) = (Poll::new()?, Timers::new()?);
        let registry = Arc::new(poll.registry().try_clone()?);
        let waker = mio::Waker::new(&registry, WAKER_TOKEN)?;
        let timer_descriptor = timers.as_fd().as_raw_fd();
        registry.register(&mut SourceFd(&timer_descriptor), TIMER_TOKEN, Interest::READABLE)?;
        let events = Events::with_capacity(MAX_EVENTS_PER_POLL);
        Ok((
            Self {
                poll,
                registry,
                events,
                timers,
                poll_duration: POLL_DURATION,
                last_wait: Duration::MAX,
            },
            waker,
        ))
    }

    pub fn update_duration(&mut self, load: Load, loop_count: usize) {
        let is_long = load >= MIN_LONG_POLL_LOAD && loop_count >= MIN_LONG_POLL_LOOP_COUNT;
        self.poll_duration = if is_long { LONG_POLL_DURATION } else { POLL_DURATION };
    }

    /// Returns at an event, at work in `inbox`, at a timer's deadline or at `extra_deadline`.
    pub fn wait_for_work(&mut self, inbox: &Mutex<Inbox>, extra_deadline: Option<Instant>) {
        let started_at = Instant::now();
        let polls = self.last_wait < MAX_WAIT_FACTOR * self.poll_duration;
        if !(polls && self.poll_until(inbox, started_at + self.poll_duration)) {
            self.sleep_until_event(inbox, extra_deadline);
        }
        self.last_wait = started_at.elapsed();
    }

    /// Returns whether there is work before `deadline`. Any runnable thread gets the core meanwhile.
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
            std::thread::yield_now();
        }
    }

    fn sleep_until_event(&mut self, inbox: &Mutex<Inbox>, extra_deadline: Option<Instant>) {
        let may_sleep = self.timers.arm_timer(extra_deadline);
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
