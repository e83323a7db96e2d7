//! Virtual time, clocks and the network.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use pipevol_protocol::{BlockData, Frame, Message as _, Request, StoreRequest};
use rand::Rng;

use crate::clock::{Clock, START_INSTANT};
use crate::message::{Endpoint, Message, NodeId, Route};
use crate::random::{Random, RandomExt};
use crate::releases::OldNodes;

/// True time since the start of the simulation. No simulated node can read it.
pub type Time = Duration;

const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const TIMER_RESOLUTION: Duration = Duration::from_micros(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HostState {
    Running,
    Paused,
    /// The kernel refuses connections.
    Crashed,
    PoweredOff,
}

/// Faults of the network traffic that one node sends or receives.
#[derive(Clone, Copy, Debug, Default)]
pub struct NetworkFaults {
    pub delay: Duration,
    /// Added to each message between hosts. Unlike `delay`, it has no random variation.
    pub constant_delay: Duration,
    /// The probability that a message is lost. It and the later ones of its connection then wait for
    /// TCP's retransmission timeout.
    pub loss_probability: f64,
    /// A link to the node opens, and then stalls for this long at each store request, as with a wrong MTU.
    pub store_request_delay: Duration,
    /// Each link to the node carries one mutation in this time, and later requests queue behind them.
    pub mutation_interval: Duration,
    /// The node receives one data block in this time. All requests and copies to it wait in one queue.
    pub block_interval: Duration,
    /// No record copy reaches the node. Under release 0.5.0, a write could be acknowledged before one did.
    pub drops_record_copies: bool,
}

pub(crate) struct Host {
    pub state: HostState,
    pub clock: Clock,
    /// The rate of the clock without a fault.
    pub normal_rate_percent: u64,
    pub network_faults: NetworkFaults,
    pub resumed_at: Instant,
    pub rack: String,
    /// See [`NetworkFaults::block_interval`].
    link_idle_at: Time,
}

#[derive(Clone, Copy)]
enum Event {
    Delivery(Route),
    Timeout(Endpoint),
    DiskCompletion { node: NodeId, request_id: u64 },
}

/// One batch of inputs for the machine at `route.to`. A timeout has no messages.
pub(crate) struct Turn {
    pub route: Route,
    pub messages: Vec<Message>,
}

pub(crate) enum Step {
    Turn(Turn),
    DiskCompletion { node: NodeId, request_id: u64 },
}

pub(crate) struct Environment {
    pub now: Time,
    pub random: Random,
    /// Traffic from the first node to the second is held, as TCP would retransmit it.
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    /// Traffic on these routes is held too.
    pub stalled_routes: BTreeSet<Route>,
    /// When the last message or disk request that a fault has delayed is due, which can be after the fault's end.
    pub delayed_until: Time,
    pub old_nodes: OldNodes,
    network_latency: Duration,
    thread_latency: Duration,
    hosts: BTreeMap<NodeId, Host>,
    events: BTreeMap<(Time, u64), Event>,
    blocked_events: Vec<Event>,
    timers: BTreeMap<Endpoint, Time>,
    /// Each queue is non-empty and has a `Delivery` event.
    queues: BTreeMap<Route, VecDeque<(Time, Message)>>,
    last_id: u64,
}

impl Environment {
    pub fn new(random: Random, network_latency: Duration, thread_latency: Duration) -> Self {
        Self {
            now: Time::ZERO,
            random,
            cuts: BTreeSet::new(),
            stalled_routes: BTreeSet::new(),
            delayed_until: Time::ZERO,
            old_nodes: OldNodes::default(),
            network_latency,
            thread_latency,
            hosts: BTreeMap::new(),
            events: BTreeMap::new(),
            blocked_events: Vec::new(),
            timers: BTreeMap::new(),
            queues: BTreeMap::new(),
            last_id: 0,
        }
    }

    pub fn add_host(&mut self, node: NodeId, normal_rate_percent: u64) {
        let (state, resumed_at) = (HostState::PoweredOff, *START_INSTANT);
        let (clock, network_faults) = (Clock::new(normal_rate_percent), NetworkFaults::default());
        let rack = node.to_string();
        let host = Host {
            state,
            clock,
            normal_rate_percent,
            network_faults,
            resumed_at,
            rack,
            link_idle_at: Time::ZERO,
        };
        self.hosts.insert(node, host);
    }

    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.hosts.keys().copied().collect()
    }

    pub fn get_host(&mut self, node: NodeId) -> &mut Host {
        self.hosts.get_mut(&node).expect("the node exists")
    }

    pub fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn read_clock(&self, node: NodeId) -> Instant {
        self.hosts[&node].clock.read_instant(self.now)
    }

    /// The node's timers expire early, and their owners set them again.
    pub fn set_clock_rate(&mut self, node: NodeId, rate_percent: u64) {
        let now = self.now;
        self.get_host(node).clock.set_rate(now, rate_percent);
        let endpoints = self.timers.keys().copied().filter(|endpoint| endpoint.node == node);
        for endpoint in Vec::from_iter(endpoints) {
            self.set_timer(endpoint, Some(self.read_clock(node)));
        }
    }

    /// Gives `endpoint` a turn at `deadline` on its own clock, or earlier.
    pub fn set_timer(&mut self, endpoint: Endpoint, deadline: Option<Instant>) {
        let Some(deadline) = deadline else { return };
        let time = self.hosts[&endpoint.node]
            .clock
            .to_true_time(deadline)
            .max(self.now + TIMER_RESOLUTION);
        if self.timers.get(&endpoint).is_none_or(|armed_time| time < *armed_time) {
            self.timers.insert(endpoint, time);
            self.schedule_event(time, Event::Timeout(endpoint));
        }
    }

    pub fn schedule_disk_completion(&mut self, node: NodeId, request_id: u64, delay: Duration) {
        self.schedule_event(self.now + delay, Event::DiskCompletion { node, request_id });
    }

    pub fn send_message(&mut self, route: Route, message: Message) {
        self.send_message_after(route, message, self.now);
    }

    /// The latency of the message starts at `start`, or now if that is later.
    pub fn send_message_after(&mut self, route: Route, message: Message, start: Time) {
        let [from, to] = [route.from, route.to].map(|end| self.hosts[&end.node].network_faults);
        let latency = if route.from.node == route.to.node {
            self.random.sample_latency(self.thread_latency)
        } else {
            let mean_latency = self.network_latency + from.delay + to.delay;
            let loss_probability = from.loss_probability.max(to.loss_probability);
            let is_lost = loss_probability > 0.0 && self.random.random_bool(loss_probability);
            self.random.sample_latency(mean_latency)
                + (from.constant_delay + to.constant_delay)
                + RETRANSMISSION_TIMEOUT * u32::from(is_lost)
        };
        if !(from.delay + to.delay).is_zero() {
            self.delayed_until = self.delayed_until.max(self.now + latency);
        }
        self.send_delayed_message(route, message, start.saturating_sub(self.now) + latency);
    }

    pub fn send_delayed_message(&mut self, route: Route, message: Message, delay: Duration) {
        let mut message = self.old_nodes.transmit_message(route, message);
        let mut due_time = self.now + delay;
        if matches!(message, Message::Request(_) | Message::CopyReply(_))
            && let Some(host) = self.hosts.get_mut(&route.to.node)
            && let interval = host.network_faults.block_interval
            && !interval.is_zero()
        {
            host.link_idle_at = host.link_idle_at.max(self.now);
            let add_data =
                |data: &mut BlockData| host.link_idle_at += interval * data.block_count() as u32;
            match &mut message {
                Message::Request(frame) => frame.message.visit_data(add_data),
                Message::CopyReply(reply) => reply.visit_data(add_data),
                _ => {}
            }
            due_time = host.link_idle_at + delay;
        }
        if let Message::Request(Frame { message: Request::Store(_), .. }) = &message {
            due_time += self.hosts[&route.to.node].network_faults.store_request_delay;
        }
        let queue = self.queues.entry(route).or_default();
        let interval = self.hosts[&route.to.node].network_faults.mutation_interval;
        if let Message::Request(Frame { message: Request::Store(request), .. }) = &message
            && let StoreRequest::Mutate { mutations, .. } = request
            && !interval.is_zero()
        {
            let start_time = queue.iter().map(|(time, _)| *time).fold(due_time, Time::max);
            due_time = start_time + interval * mutations.len() as u32;
        }
        queue.push_back((due_time, message));
        if queue.len() == 1 {
            self.schedule_event(due_time, Event::Delivery(route));
        }
    }

    /// Loses a random suffix of the messages in transit on `route`.
    pub fn truncate_route(&mut self, route: Route) {
        let Some(queue) = self.queues.get_mut(&route) else { return };
        queue.truncate(self.random.random_range(0..=queue.len()));
        if queue.is_empty() {
            self.queues.remove(&route);
        }
    }

    /// Ends the delay of the assignments in transit.
    pub fn deliver_assignments(&mut self) {
        let mut routes = BTreeSet::new();
        for (route, queue) in &mut self.queues {
            for (due_time, message) in queue {
                if matches!(message, Message::Assignments(_)) && *due_time > self.now {
                    *due_time = self.now;
                    routes.insert(*route);
                }
            }
        }
        routes.into_iter().for_each(|route| self.schedule_event(self.now, Event::Delivery(route)));
    }

    /// Removes the messages in transit on `route`, each with its due time.
    pub fn take_messages(&mut self, route: Route) -> VecDeque<(Time, Message)> {
        self.queues.remove(&route).unwrap_or_default()
    }

    pub fn discard_messages(&mut self, is_discarded: impl Fn(&Route) -> bool) {
        self.queues.retain(|route, _| !is_discarded(route));
    }

    /// Reschedules the events that are no longer blocked, in random order within `max_delay`.
    pub fn release_events(&mut self, max_delay: Duration) {
        for event in std::mem::take(&mut self.blocked_events) {
            if self.is_blocked(&event) {
                self.blocked_events.push(event);
            } else {
                let delay = self.random.random_range(Duration::ZERO..=max_delay);
                self.schedule_event(self.now + delay, event);
            }
        }
    }

    /// Advances the time to the next step, or to `deadline` if there is none until then.
    pub fn poll_step(&mut self, deadline: Time) -> Option<Step> {
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= deadline)
        {
            let ((time, _), event) = entry.remove_entry();
            self.now = time;
            if self.is_blocked(&event) {
                self.blocked_events.push(event);
            } else if let Some(step) = self.build_step(event) {
                return Some(step);
            }
        }
        self.now = self.now.max(deadline);
        None
    }

    fn build_step(&mut self, event: Event) -> Option<Step> {
        match event {
            Event::DiskCompletion { node, request_id } => {
                Some(Step::DiskCompletion { node, request_id })
            }
            Event::Timeout(endpoint) => {
                self.timers.get(&endpoint).filter(|time| **time <= self.now)?;
                self.timers.remove(&endpoint);
                let route = Route::new(0, endpoint, endpoint);
                Some(Step::Turn(Turn { route, messages: Vec::new() }))
            }
            Event::Delivery(route) => {
                let queue = self.queues.get_mut(&route)?;
                let pop_due_message = || Some(queue.pop_front_if(|(time, _)| *time <= self.now)?.1);
                let messages = std::iter::from_fn(pop_due_message).collect();
                match queue.front() {
                    Some(&(time, _)) => self.schedule_event(time, event),
                    None => drop(self.queues.remove(&route)),
                }
                Some(Step::Turn(Turn { route, messages }))
            }
        }
    }

    fn is_blocked(&self, event: &Event) -> bool {
        let is_silent =
            |node| matches!(self.hosts[&node].state, HostState::Paused | HostState::PoweredOff);
        match event {
            Event::Delivery(route @ Route { from, to, .. }) => {
                is_silent(to.node)
                    || self.cuts.contains(&(from.node, to.node))
                    || self.stalled_routes.contains(route)
            }
            Event::Timeout(endpoint) => is_silent(endpoint.node),
            Event::DiskCompletion { .. } => false,
        }
    }

    fn schedule_event(&mut self, time: Time, event: Event) {
        let id = self.allocate_id();
        self.events.insert((time, id), event);
    }
}
