//! One ordered link over several connections.
//!
//! A link has its first connection and up to [`MAX_CHANNEL_COUNT`] further ones, its *channels*, so that
//! several cores can encrypt and verify its frames. The sender numbers every frame, and the receiver executes
//! them in that order. No frame is sent twice, and the loss of a connection closes the link. The state machines
//! therefore see what one connection would deliver: a prefix of the sent frames. See `journal/channels.md`.

mod messages;
mod reorder_window;
mod scheduler;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use pipevol_protocol::{
    Epoch, Frame, JoinRequest, Request, Response, VerifiedRequest, define_counter,
};

pub use self::messages::{ChannelSignal, ReceivedMessage, SentMessage};
use self::reorder_window::ReorderWindow;
use self::scheduler::FrameScheduler;

pub const MAX_CHANNEL_COUNT: usize = 3;
/// A replica also has the channels that the controller has given up, until it sees their end.
const MAX_ACCEPTED_CHANNEL_COUNT: usize = 2 * MAX_CHANNEL_COUNT;
/// A connection is not read while this much of its input waits for an earlier frame.
pub const DEFAULT_WINDOW_BYTES: usize = 1 << 20;

define_counter! {
    /// Names one connection on one side of one link, and is never reused there.
    ConnectionId(u64);
}

impl ConnectionId {
    /// The connection that has opened the link.
    pub const FIRST: Self = Self(0);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChannelError {
    #[error("connection {0} of the link was closed")]
    Closed(ConnectionId),
    #[error("connection {connection} received frame {number}, expected at least {min_number}")]
    Order { connection: ConnectionId, number: u64, min_number: u64 },
    #[error("frame {0} is missing, and every connection has received a later one")]
    Gap(u64),
    #[error("connection {0} received a frame that its state does not allow")]
    State(ConnectionId),
}

#[derive(Debug, PartialEq, Eq)]
pub enum ChannelEvent<S, R> {
    /// The next frame of the link, for the state machine.
    Execute(Frame<R>),
    /// A frame that opens or ends this channel.
    Send(ConnectionId, Frame<S>),
    /// Drop this channel's connection. The link continues.
    Close(ConnectionId),
    /// Drop every connection, and report the link as closed. It is the last event.
    Failed(ChannelError),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ChannelState {
    /// The controller waits for `ChannelJoined`. Neither side has used the channel, as far as it knows.
    Joining,
    Joined,
    /// This side has sent its last frame.
    Leaving,
    /// Both sides have sent their last frame, and the replica waits for the controller to close the connection.
    Left,
}

pub type ControllerChannels = ChannelSet<Request, Response>;
pub type ReplicaChannels = ChannelSet<Response, VerifiedRequest>;

/// The connections of one link, on the side that sends messages of type `S` and receives those of type `R`.
///
/// The driver passes each outgoing frame through [`Self::route_frame`], and each incoming one, apart from a
/// connection's first request, to [`Self::push_frame`]. It drains [`Self::poll_event`] after any other call.
pub struct ChannelSet<S, R> {
    scheduler: FrameScheduler,
    window: ReorderWindow<R>,
    channels: Vec<(ConnectionId, ChannelState)>,
    last_connection: ConnectionId,
    /// That of the link's first frame.
    epoch: Epoch,
    /// Present on the controller, once it has sent `Open`.
    join_request: Option<JoinRequest>,
    accepts_channels: bool,
    events: VecDeque<ChannelEvent<S, R>>,
    has_failed: bool,
}

impl<S: SentMessage, R: ReceivedMessage> Default for ChannelSet<S, R> {
    fn default() -> Self {
        Self::with_window_bytes(DEFAULT_WINDOW_BYTES)
    }
}

impl<S: SentMessage, R: ReceivedMessage> ChannelSet<S, R> {
    pub fn with_window_bytes(window_bytes: usize) -> Self {
        Self {
            scheduler: FrameScheduler::default(),
            window: ReorderWindow::new(window_bytes),
            channels: Vec::new(),
            last_connection: ConnectionId::FIRST,
            epoch: Epoch::default(),
            join_request: None,
            accepts_channels: false,
            events: VecDeque::new(),
            has_failed: false,
        }
    }

    /// A frame with at least this many data blocks takes a channel. With `None`, the default, no frame does.
    pub fn set_min_channel_blocks(&mut self, min_block_count: Option<u64>) {
        self.scheduler.min_channel_blocks = min_block_count;
    }

    /// Numbers `frame`, and returns the connection that must carry it.
    pub fn route_frame(
        &mut self,
        frame: &mut Frame<S>,
        get_queued_bytes: impl Fn(ConnectionId) -> usize,
    ) -> ConnectionId {
        if self.scheduler.is_unused() && self.join_request.is_none() {
            (self.epoch, self.join_request) = (frame.epoch, frame.message.build_join_request());
            if self.join_request.is_some() {
                return ConnectionId::FIRST;
            }
        }
        let joined = self.channels.iter().filter(|(_, state)| *state == ChannelState::Joined);
        self.scheduler.schedule_frame(frame, joined.map(|(id, _)| *id), get_queued_bytes)
    }

    /// False while the connection's window is full. The connection of the next frame may always be read.
    pub fn may_read(&self, connection: ConnectionId) -> bool {
        self.window.has_space(connection)
    }

    pub fn push_frame(&mut self, connection: ConnectionId, frame: Frame<R>) {
        use ChannelState::*;
        let result = match (frame.message.get_signal(), self.get_state(connection)) {
            _ if self.has_failed => Ok(()),
            (None, Some(Joined | Leaving)) => self.window.push_frame(connection, frame),
            (None, None) if connection == ConnectionId::FIRST => {
                self.accepts_channels |= frame.message.accepts_channels();
                self.window.push_frame(connection, frame)
            }
            (Some(ChannelSignal::Joined), Some(Joining)) => {
                self.set_state(connection, Joined);
                Ok(())
            }
            (Some(ChannelSignal::Leave), Some(state @ (Joined | Leaving))) => {
                self.handle_leave(connection, state);
                Ok(())
            }
            // A replica that does not have the store can answer `JoinChannel` with a refusal.
            (None, Some(Joining)) => {
                self.close_channel(connection);
                Ok(())
            }
            // The driver has yet to take this channel's `Close`.
            (_, None) if connection != ConnectionId::FIRST => Ok(()),
            _ => Err(ChannelError::State(connection)),
        };
        if let Err(error) = result {
            self.fail_link(error);
        }
    }

    /// Call it after the connection's last frame, for any error or end of input. Unless the channel has not
    /// joined or its peer has left it, the link fails once those frames are executed.
    pub fn handle_connection_closed(&mut self, connection: ConnectionId) {
        match self.remove_channel(connection) {
            Some(ChannelState::Joining | ChannelState::Left) => self.window.end_input(connection),
            None if connection != ConnectionId::FIRST => {}
            _ => self.window.record_loss(connection),
        }
    }

    pub fn has_event(&self) -> bool {
        !self.events.is_empty() || (!self.has_failed && self.window.find_next_queue() != Ok(None))
    }

    pub fn poll_event(&mut self) -> Option<ChannelEvent<S, R>> {
        if self.events.is_empty() && !self.has_failed {
            match self.window.poll_frame() {
                Ok(frame) => return frame.map(ChannelEvent::Execute),
                Err(error) => self.fail_link(error),
            }
        }
        self.events.pop_front()
    }

    /// The channels that are joining or joined.
    pub fn get_channel_count(&self) -> usize {
        let is_counted = |state| matches!(state, ChannelState::Joining | ChannelState::Joined);
        self.channels.iter().filter(|(_, state)| is_counted(*state)).count()
    }

    pub fn has_joined_channel(&self) -> bool {
        self.channels.iter().any(|(_, state)| *state == ChannelState::Joined)
    }

    /// Ends each joined channel without the loss of a frame. A replica does this only when it closes the link,
    /// so that the end of a channel does not fail the link ahead of the frames on the first connection.
    pub fn leave_channels(&mut self) {
        for (id, state) in &mut self.channels {
            if *state == ChannelState::Joined {
                *state = ChannelState::Leaving;
                self.events.push_back(ChannelEvent::Send(*id, Frame::new(self.epoch, S::LEAVE)));
            }
        }
    }

    /// Only the controller closes a connection, because the replica's answer shows that its own `LeaveChannel`
    /// has arrived.
    fn handle_leave(&mut self, connection: ConnectionId, state: ChannelState) {
        if self.join_request.is_some() {
            return self.close_channel(connection);
        }
        if state == ChannelState::Joined {
            self.events.push_back(ChannelEvent::Send(connection, Frame::new(self.epoch, S::LEAVE)));
        }
        self.set_state(connection, ChannelState::Left);
        self.window.end_input(connection);
    }

    fn add_channel(&mut self, state: ChannelState, first_message: S) -> ConnectionId {
        self.last_connection = self.last_connection.successor();
        let connection = self.last_connection;
        self.channels.push((connection, state));
        self.window.add_connection(connection);
        self.events
            .push_back(ChannelEvent::Send(connection, Frame::new(self.epoch, first_message)));
        connection
    }

    fn close_channel(&mut self, connection: ConnectionId) {
        self.remove_channel(connection);
        self.window.end_input(connection);
        self.events.push_back(ChannelEvent::Close(connection));
    }

    fn remove_channel(&mut self, connection: ConnectionId) -> Option<ChannelState> {
        Some(self.channels.extract_if(.., |(id, _)| *id == connection).next()?.1)
    }

    fn get_state(&self, connection: ConnectionId) -> Option<ChannelState> {
        Some(self.channels.iter().find(|(id, _)| *id == connection)?.1)
    }

    fn set_state(&mut self, connection: ConnectionId, state: ChannelState) {
        let entries = self.channels.iter_mut().filter(|(id, _)| *id == connection);
        entries.for_each(|entry| entry.1 = state);
    }

    fn fail_link(&mut self, error: ChannelError) {
        self.has_failed = true;
        self.channels.clear();
        self.events.push_back(ChannelEvent::Failed(error));
    }
}

impl ControllerChannels {
    /// Returns a connection to dial, unless the link is not open, has protocol 5 or has all its channels.
    pub fn open_channel(&mut self) -> Option<ConnectionId> {
        let request = self.join_request.filter(|_| self.accepts_channels && !self.has_failed)?;
        (self.channels.len() < MAX_CHANNEL_COUNT)
            .then(|| self.add_channel(ChannelState::Joining, Request::JoinChannel(request)))
    }
}

impl<R: ReceivedMessage> ChannelSet<Response, R> {
    /// Adds a connection for which [`crate::ReplicaShard::find_channel_link`] has returned this link. With
    /// `None`, drop it.
    pub fn accept_channel(&mut self) -> Option<ConnectionId> {
        (self.channels.len() < MAX_ACCEPTED_CHANNEL_COUNT && !self.has_failed)
            .then(|| self.add_channel(ChannelState::Joined, Response::ChannelJoined))
    }
}
