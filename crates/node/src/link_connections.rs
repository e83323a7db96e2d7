//! The connections of one link, at either end: its first connection and its channels.
//!
//! [`ChannelSet`] has the rules for their order and their failures. This module moves frames between it and
//! the sockets, and decides which connections get a subtask. See `journal/channels.md`.

use std::time::Duration;

use pipevol_io::{Context, Link, LinkError, MessageHook, OffloadableLink};
use pipevol_protocol::{Frame, Message, Request, Response};
use pipevol_replication::channels::{
    ChannelError, ChannelEvent, ChannelSet, ConnectionId, ReceivedMessage, SentMessage,
};
use tokio::sync::OwnedSemaphorePermit;

/// With fewer data blocks between two calls of `set_offloaded`, a connection is not worth a task.
const MIN_OFFLOADED_BLOCK_COUNT: u64 = 128;
/// The same for the mean of its reads and sends, because each would also cost a wake-up. The batches of a
/// saturated task grow until they reach this, unless its client has few requests in flight.
const MIN_OFFLOADED_BATCH_BLOCK_COUNT: u64 = 16;
/// The data frames of one turn share a channel, and so one system call, up to this many blocks.
const MAX_BATCH_BLOCK_COUNT: u64 = 48;
/// A subtask's channel takes every batch while it has less than this queued. The next channel gets only
/// the excess, so that a steady load keeps few threads busy, and a backlog has all of them.
const OVERFLOW_BYTES: usize = 1 << 20;

/// Stands for one descriptor of the node's budget for channels.
pub type ChannelPermit = OwnedSemaphorePermit;

#[derive(Debug, thiserror::Error)]
pub enum LinkFailure {
    #[error(transparent)]
    Connection(LinkError),
    #[error(transparent)]
    Channels(ChannelError),
}

/// In each turn, the owning task calls `receive` once, `poll_frame` until it returns `None` or the turn is long
/// enough, `queue_frame` for its output, and `send_batch`. It then yields if `is_readable`. It drops the link
/// after a failure.
pub struct LinkConnections<S, R> {
    context: Context,
    hook: Option<MessageHook<R>>,
    channels: ChannelSet<S, R>,
    connections: Vec<LinkConnection<S, R>>,
    /// The connection of this turn's latest data frames, and their block count.
    batch: Option<(ConnectionId, u64)>,
    /// Since the last `set_offloaded`.
    traffic: Traffic,
    /// The owner offloads, and the link carries data.
    is_offloaded: bool,
    /// See [`OVERFLOW_BYTES`]. Otherwise the channels take turns.
    pub prefers_first_channel: bool,
    /// The errors of the connections that have closed since `channels` last had no event.
    errors: Vec<(ConnectionId, LinkError)>,
}

struct LinkConnection<S, R> {
    id: ConnectionId,
    link: OffloadableLink<S, R>,
    /// Absent on the first connection.
    permit: Option<ChannelPermit>,
}

/// The data of both directions.
#[derive(Default)]
struct Traffic {
    block_count: u64,
    batch_count: u64,
}

impl Traffic {
    fn record_batch(&mut self, block_count: u64) {
        self.block_count += block_count;
        self.batch_count += u64::from(block_count > 0);
    }

    fn is_worth_offloading(&self) -> bool {
        self.block_count
            >= MIN_OFFLOADED_BLOCK_COUNT.max(MIN_OFFLOADED_BATCH_BLOCK_COUNT * self.batch_count)
    }
}

/// Orders the connections by their multiples of [`OVERFLOW_BYTES`], and then by their age.
fn rank_by_backlog<S: SentMessage, R: ReceivedMessage>(
    connections: &[LinkConnection<S, R>],
    id: ConnectionId,
) -> usize {
    connections.iter().position(|entry| entry.id == id).map_or(usize::MAX, |index| {
        connections[index].link.get_queued_bytes() / OVERFLOW_BYTES * connections.len() + index
    })
}

fn count_blocks(message: &mut impl Message) -> u64 {
    let mut block_count = 0;
    message.visit_data(|data| block_count += data.block_count());
    block_count
}

impl<S: SentMessage, R: ReceivedMessage> LinkConnections<S, R> {
    /// `link` is the first connection, and belongs to the task of `context`.
    pub fn new(context: &Context, link: Link) -> Self {
        let mut channels = ChannelSet::default();
        channels.set_min_channel_blocks(Some(1));
        let link = OffloadableLink::new(context, link);
        Self {
            context: context.clone(),
            hook: None,
            channels,
            connections: vec![LinkConnection { id: ConnectionId::FIRST, link, permit: None }],
            batch: None,
            traffic: Traffic::default(),
            is_offloaded: false,
            prefers_first_channel: false,
            errors: Vec::new(),
        }
    }

    /// The subtasks of this link's connections call `hook`.
    pub fn with_hook(mut self, hook: Option<MessageHook<R>>) -> Self {
        self.connections.iter_mut().for_each(|entry| entry.link.hook = hook.clone());
        Self { hook, ..self }
    }

    fn add_channel(&mut self, id: ConnectionId, link: Link, permit: ChannelPermit) {
        let mut link = OffloadableLink::new(&self.context, link);
        link.hook = self.hook.clone();
        link.set_offloaded(self.is_offloaded);
        self.connections.push(LinkConnection { id, link, permit: Some(permit) });
    }

    /// The channels that are joining or joined.
    pub fn get_channel_count(&self) -> usize {
        self.channels.get_channel_count()
    }

    /// Call it with each decision of a [`pipevol_io::OffloadPolicy`], before `receive`. Returns whether the
    /// link has subtasks until the next call.
    pub fn set_offloaded(&mut self, is_offloaded: bool) -> bool {
        let traffic = std::mem::take(&mut self.traffic);
        // A pause does not end the subtasks, because a backlog follows it.
        let starts_offloading = is_offloaded && !self.is_offloaded && traffic.is_worth_offloading();
        if starts_offloading {
            tracing::debug!("a link starts to offload");
        }
        self.is_offloaded = starts_offloading || (is_offloaded && self.is_offloaded);
        // Beside a channel, the first connection has only small frames, which a subtask would delay.
        let has_channels = self.channels.has_joined_channel();
        for LinkConnection { link, permit, .. } in &mut self.connections {
            link.set_offloaded(self.is_offloaded && permit.is_some() == has_channels);
        }
        self.is_offloaded
    }

    /// The time that the subtasks have worked since the previous call.
    pub fn take_busy_duration(&mut self) -> Duration {
        self.connections.iter_mut().map(|entry| entry.link.take_busy_duration()).sum()
    }

    /// Whether `receive` and `poll_frame` have work that no further event announces.
    pub fn is_readable(&self) -> bool {
        let is_readable = |entry: &LinkConnection<S, R>| {
            entry.link.is_readable() && self.channels.may_read(entry.id)
        };
        self.channels.has_event() || self.connections.iter().any(is_readable)
    }

    /// Whether a connection has its share of `limit_bytes` waiting for the socket. The owner then gets a turn
    /// when some are sent.
    pub fn has_queued_bytes(&self, limit_bytes: usize) -> bool {
        let share_bytes = limit_bytes.div_ceil(self.connections.len().max(1));
        self.connections.iter().any(|entry| entry.link.has_queued_bytes(share_bytes))
    }

    /// Takes a bounded amount of input from each connection, unless `poll_frame` has work already.
    pub fn receive(&mut self) {
        if self.channels.has_event() {
            return;
        }
        let mut block_count = 0;
        self.visit_connections(|channels, LinkConnection { id, link, .. }| {
            if channels.may_read(*id) {
                link.receive()?;
                while let Some(mut frame) = link.poll_frame()? {
                    block_count += count_blocks(&mut frame.message);
                    channels.push_frame(*id, frame);
                }
            }
            Ok(())
        });
        self.traffic.record_batch(block_count);
    }

    /// Returns the next frame in the sender's order.
    pub fn poll_frame(&mut self) -> Result<Option<Frame<R>>, LinkFailure> {
        while let Some(event) = self.channels.poll_event() {
            match event {
                ChannelEvent::Execute(frame) => return Ok(Some(frame)),
                ChannelEvent::Send(id, frame) => self.queue_on_connection(id, frame),
                ChannelEvent::Close(id) => self.connections.retain(|entry| entry.id != id),
                ChannelEvent::Failed(error) => return Err(self.describe_failure(error)),
            }
        }
        for (id, error) in self.errors.drain(..) {
            tracing::debug!(connection = %id, %error, "a connection of a link was closed");
        }
        Ok(None)
    }

    fn describe_failure(&mut self, error: ChannelError) -> LinkFailure {
        let cause = self.errors.drain(..).find(|(id, _)| error == ChannelError::Closed(*id));
        cause.map_or(LinkFailure::Channels(error), |(_, cause)| LinkFailure::Connection(cause))
    }

    pub fn queue_frame(&mut self, mut frame: Frame<S>) {
        let block_count = count_blocks(&mut frame.message);
        let batch = self.batch.filter(|(_, count)| count + block_count <= MAX_BATCH_BLOCK_COUNT);
        let get_rank = |id| match batch {
            Some((batch_id, _)) => usize::from(batch_id != id),
            None if self.is_offloaded && self.prefers_first_channel => {
                rank_by_backlog(&self.connections, id)
            }
            // Equal channels take turns.
            None => 0,
        };
        let id = self.channels.route_frame(&mut frame, get_rank);
        if block_count > 0 {
            self.batch = Some((id, block_count + batch.map_or(0, |(_, count)| count)));
            self.traffic.block_count += block_count;
        }
        self.queue_on_connection(id, frame);
    }

    fn queue_on_connection(&mut self, id: ConnectionId, frame: Frame<S>) {
        if let Some(entry) = self.connections.iter_mut().find(|entry| entry.id == id) {
            entry.link.queue_frame(frame);
        }
    }

    /// Makes at most one bounded write on each connection. The owner must yield if it returns true.
    pub fn send_batch(&mut self) -> bool {
        self.traffic.batch_count += u64::from(self.batch.take().is_some());
        let mut can_send_more = false;
        self.visit_connections(|_, entry| {
            entry.link.send_batch().map(|can_send| can_send_more |= can_send)
        });
        can_send_more
    }

    /// Sends the queued frames until the sockets are full, or passes them to the subtasks.
    pub fn flush(&mut self) {
        while self.send_batch() {}
    }

    /// Prepares an orderly close: ends the subtasks and the channels, and discards the received frames.
    pub fn start_closing(&mut self) {
        self.set_offloaded(false);
        self.channels.leave_channels();
        while let Ok(Some(_)) = self.poll_frame() {}
    }

    /// Closes each connection for which `visitor` fails.
    fn visit_connections(
        &mut self,
        mut visitor: impl FnMut(
            &mut ChannelSet<S, R>,
            &mut LinkConnection<S, R>,
        ) -> Result<(), LinkError>,
    ) {
        self.connections.retain_mut(|entry| {
            let Err(error) = visitor(&mut self.channels, entry) else { return true };
            self.channels.handle_connection_closed(entry.id);
            self.errors.push((entry.id, error));
            false
        });
    }
}

impl LinkConnections<Request, Response> {
    /// Returns false, without a call of `connect`, if the link can have no further channel now.
    pub fn open_channel(&mut self, permit: ChannelPermit, connect: impl FnOnce() -> Link) -> bool {
        let id = self.channels.open_channel();
        id.map(|id| self.add_channel(id, connect(), permit)).is_some()
    }

    pub fn leave_channels(&mut self) {
        self.channels.leave_channels();
    }
}

impl<R: ReceivedMessage> LinkConnections<Response, R> {
    /// Drops `link` if the link has too many channels.
    pub fn accept_channel(&mut self, permit: ChannelPermit, link: Link) {
        if let Some(id) = self.channels.accept_channel() {
            tracing::debug!("a channel has joined");
            self.add_channel(id, link, permit);
        }
    }
}
