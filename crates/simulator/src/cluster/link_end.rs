//! One side of a link: its [`ChannelSet`], and the sockets of its connections.

use std::collections::{BTreeMap, VecDeque};

use pipevol_protocol::{Frame, Request, Response, VerifiedRequest};
use pipevol_replication::channels::{
    ChannelEvent, ChannelSet, ChannelSignal, ConnectionId, DEFAULT_WINDOW_BYTES, ReceivedMessage,
    SentMessage,
};
use rand::Rng;

use super::Context;
use crate::checkers::CheckResult;
use crate::message::{Message, Route};

#[derive(Clone, Copy, Debug)]
pub struct ChannelConfig {
    /// The probability that a turn of a shard opens a channel of one link, or leaves its channels.
    pub open_probability: f64,
    pub leave_probability: f64,
    /// The share of the frames with at least `min_block_count` blocks that take a channel, if there is one.
    pub use_probability: f64,
    pub min_block_count: u64,
    /// With 1, a window holds one frame for each connection.
    pub window_bytes: usize,
}

/// No link has a channel.
impl Default for ChannelConfig {
    fn default() -> Self {
        Self {
            open_probability: 0.0,
            leave_probability: 0.0,
            use_probability: 1.0,
            min_block_count: 0,
            window_bytes: DEFAULT_WINDOW_BYTES,
        }
    }
}

pub(super) enum LinkInput<R> {
    Frame(Frame<R>),
    Closed,
}

struct Socket<R> {
    /// The route to the peer.
    route: Route,
    /// What has arrived, and waits for space in the window.
    unread: VecDeque<LinkInput<R>>,
    is_joined: bool,
}

pub(super) struct LinkEnd<S, R> {
    /// That of the first connection, to the peer.
    pub route: Route,
    channels: ChannelSet<S, R>,
    sockets: BTreeMap<ConnectionId, Socket<R>>,
    /// The routes from the peer whose connections had joined, and have been read to their end.
    ended_routes: Vec<Route>,
    /// Those that ended before they had joined.
    unjoined_routes: Vec<Route>,
}

impl<S: SentMessage + Clone, R: ReceivedMessage + Clone> LinkEnd<S, R>
where
    Message: From<Frame<S>> + From<Frame<R>>,
{
    pub fn new(context: &Context, route: Route) -> Self {
        let channels = ChannelSet::with_window_bytes(context.config.channels.window_bytes);
        let mut end = Self {
            route,
            channels,
            sockets: BTreeMap::new(),
            ended_routes: Vec::new(),
            unjoined_routes: Vec::new(),
        };
        end.add_socket(ConnectionId::FIRST, route, true);
        end
    }

    fn add_socket(&mut self, connection: ConnectionId, route: Route, is_joined: bool) {
        self.sockets.insert(connection, Socket { route, unread: VecDeque::new(), is_joined });
    }

    /// The route to the peer of each open connection.
    pub fn iter_routes(&self) -> impl Iterator<Item = Route> {
        self.sockets.values().map(|socket| socket.route)
    }

    pub fn send_frame(&mut self, context: &mut Context, mut frame: Frame<S>) {
        let Context { config, environment, checkers, .. } = context;
        let mut emptiest = ConnectionId::FIRST;
        if self.sockets.len() > 1 {
            let uses_channel = environment.random.random_bool(config.channels.use_probability);
            let min_block_count = uses_channel.then_some(config.channels.min_block_count);
            self.channels.set_min_channel_blocks(min_block_count);
            let index = environment.random.random_range(0..self.sockets.len());
            emptiest = *self.sockets.keys().nth(index).expect("the index is in range");
        }
        let connection = self.channels.route_frame(&mut frame, |id| usize::from(id != emptiest));
        let route = self.sockets.get(&connection).map(|socket| socket.route);
        if frame.number > 0 {
            let received = environment.old_nodes.transmit_message(self.route, frame.clone().into());
            checkers.links.record_sent_frame(self.route, route.unwrap_or(self.route), received);
        }
        route.into_iter().for_each(|route| environment.send_message(route, frame.clone().into()));
    }

    /// `route` is the one on which `input` has arrived.
    pub fn receive_input(&mut self, route: Route, input: LinkInput<R>) {
        let mut sockets = self.sockets.values_mut();
        if let Some(socket) = sockets.find(|socket| socket.route == route.to_reverse()) {
            socket.unread.push_back(input);
        }
    }

    /// Returns the next input of the state machine. After `Closed`, every connection is closed.
    pub fn poll_input(&mut self, context: &mut Context) -> CheckResult<Option<LinkInput<R>>> {
        let incoming_route = self.route.to_reverse();
        loop {
            match self.channels.poll_event() {
                Some(ChannelEvent::Execute(frame)) => {
                    let message = frame.clone().into();
                    context.checkers.links.check_executed_frame(incoming_route, &message)?;
                    return Ok(Some(LinkInput::Frame(frame)));
                }
                Some(ChannelEvent::Failed(error)) => {
                    let is_channel = context.checkers.links.check_failure(
                        incoming_route,
                        error,
                        &self.unjoined_routes,
                    )?;
                    if is_channel {
                        tracing::debug!("loss of a channel closes its link");
                    }
                    self.drop_connections(context);
                    return Ok(Some(LinkInput::Closed));
                }
                Some(event) => self.execute_event(context, event),
                None if self.read_socket() => {}
                None => {
                    if self.sockets.values().any(|socket| !socket.unread.is_empty()) {
                        tracing::debug!("full reorder window stops a connection");
                    }
                    context
                        .checkers
                        .links
                        .check_waiting_link(incoming_route, &self.ended_routes)?;
                    return Ok(None);
                }
            }
        }
    }

    fn execute_event(&mut self, context: &mut Context, event: ChannelEvent<S, R>) {
        match event {
            ChannelEvent::Send(connection, frame) => {
                if let Some(socket) = self.sockets.get(&connection) {
                    context.environment.send_message(socket.route, frame.into());
                }
            }
            ChannelEvent::Close(connection) => {
                if let Some(socket) = self.sockets.remove(&connection) {
                    tracing::debug!("channel closes, and its link continues");
                    context.environment.send_message(socket.route, Message::ConnectionClosed);
                }
            }
            ChannelEvent::Execute(_) | ChannelEvent::Failed(_) => {}
        }
    }

    /// Returns whether any connection had input that it may read.
    fn read_socket(&mut self) -> bool {
        let mut sockets = self.sockets.iter_mut().filter(|(id, _)| self.channels.may_read(**id));
        let Some((&id, socket)) = sockets.find(|(_, socket)| !socket.unread.is_empty()) else {
            return false;
        };
        if let Some(LinkInput::Frame(frame)) = socket.unread.pop_front() {
            let signal = frame.message.get_signal();
            socket.is_joined |= signal == Some(ChannelSignal::Joined);
            self.channels.push_frame(id, frame);
            if signal.is_none() && !self.channels.has_event() {
                tracing::debug!("frame arrived before its predecessor");
            }
        } else {
            let routes =
                if socket.is_joined { &mut self.ended_routes } else { &mut self.unjoined_routes };
            routes.push(socket.route.to_reverse());
            self.sockets.remove(&id);
            self.channels.handle_connection_closed(id);
        }
        true
    }

    /// An orderly close by the state machine.
    pub fn close_link(mut self, context: &mut Context) {
        self.channels.leave_channels();
        while let Some(event) = self.channels.poll_event() {
            self.execute_event(context, event);
        }
        self.drop_connections(context);
    }

    pub fn drop_connections(&mut self, context: &mut Context) {
        context.checkers.links.forget_frames(self.route.to_reverse());
        for socket in std::mem::take(&mut self.sockets).into_values() {
            context.environment.send_message(socket.route, Message::ConnectionClosed);
        }
    }
}

impl LinkEnd<Request, Response> {
    /// Opens or leaves channels at random.
    pub fn change_channels(&mut self, context: &mut Context) {
        let (config, random) = (context.config.channels, &mut context.environment.random);
        if config.open_probability == 0.0 {
            return;
        }
        if random.random_bool(config.leave_probability) {
            self.channels.leave_channels();
        }
        if random.random_bool(config.open_probability)
            && let Some(connection) = self.channels.open_channel()
        {
            self.add_socket(connection, Route { channel: connection.0, ..self.route }, false);
        }
    }
}

impl LinkEnd<Response, VerifiedRequest> {
    /// `route` leads to the controller. Returns whether the link has taken the connection.
    pub fn accept_channel(&mut self, context: &mut Context, route: Route) -> CheckResult<bool> {
        context.checkers.links.check_join(self.route, route)?;
        let Some(connection) = self.channels.accept_channel() else { return Ok(false) };
        self.add_socket(connection, route, true);
        Ok(true)
    }
}
