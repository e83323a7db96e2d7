//! The framed connection between a controller and a replica.

use std::io;
use std::task::Poll;

use bytes::Bytes;
use pipevol_protocol::{Frame, FrameError, Message, ProtocolVersion, parse_limited_frame_length};
use tokio::task::JoinSet;

use super::Connection;
use super::handshake::{self, HandshakeError, LinkStream, LinkTarget};
use crate::Context;

#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error(transparent)]
    Handshake(#[from] HandshakeError),
}

/// Opens links. The handshakes run on Tokio, off the data path.
#[derive(Clone)]
pub struct LinkConnector {
    encrypts_loopback: bool,
    runtime: tokio::runtime::Handle,
}

impl LinkConnector {
    /// Must be called within a Tokio runtime.
    pub fn new(encrypts_loopback: bool) -> Self {
        Self { encrypts_loopback, runtime: tokio::runtime::Handle::current() }
    }

    /// As [`Self::new`], but the handshakes run on `runtime`.
    pub fn with_runtime(encrypts_loopback: bool, runtime: tokio::runtime::Handle) -> Self {
        Self { encrypts_loopback, runtime }
    }

    /// The link queues frames at once. [`Link::receive`] reports a failure to connect.
    pub fn connect(&self, context: &Context, target: LinkTarget) -> Link {
        let mut handshake = JoinSet::new();
        let connected = handshake::connect_stream(target, self.encrypts_loopback);
        handshake.spawn_on(connected, &self.runtime);
        // The next `receive` registers the task for the handshake's result.
        context.get_waker().wake_by_ref();
        let state = State::Connecting { context: context.clone(), handshake, frames: Vec::new() };
        Link { state, version: ProtocolVersion::OLDEST, payload: Vec::new() }
    }
}

/// In each turn, the owning task calls `receive` once, `poll_frame` until it returns `None`,
/// `queue_frame` for its output, and `flush`. It then yields if `is_readable`. It drops the link
/// after any error.
pub struct Link {
    state: State,
    /// Valid once the link is connected.
    version: ProtocolVersion,
    /// Reused by `queue_frame`.
    payload: Vec<Bytes>,
}

/// Queues one frame, whose encoding depends on the result of the handshake.
type DeferredFrame = Box<dyn FnOnce(&mut Link) + Send>;

enum State {
    Connecting {
        context: Context,
        /// Holds one task, and aborts it when the link is dropped.
        handshake: JoinSet<Result<LinkStream, HandshakeError>>,
        frames: Vec<DeferredFrame>,
    },
    Connected(Connection),
}

impl Link {
    /// Wraps a stream from a [`super::LinkListener`].
    pub fn new(context: &Context, LinkStream { stream, version }: LinkStream) -> io::Result<Self> {
        let state = State::Connected(Connection::new(context, stream)?);
        Ok(Self { state, version, payload: Vec::new() })
    }

    /// Answers a stream from a [`super::LinkListener`] with one small frame, and closes it.
    pub fn refuse_stream<M: Message>(
        LinkStream { mut stream, version }: LinkStream,
        frame: Frame<M>,
    ) {
        let mut head = Vec::new();
        frame.encode(version, &mut head, &mut Vec::new());
        // The socket's buffer is empty, so only a peer that has gone causes an error.
        let _ = stream.send(&[io::IoSlice::new(&head)]);
    }

    pub fn is_readable(&self) -> bool {
        matches!(&self.state, State::Connected(connection) if connection.is_readable())
    }

    pub fn queued_bytes(&self) -> usize {
        let State::Connected(Connection { output, .. }) = &self.state else { return 0 };
        output.queued_bytes()
    }

    pub(super) fn can_send(&self) -> bool {
        matches!(&self.state, State::Connected(connection) if connection.can_send())
    }

    /// The caller must give the task of `new_context` a turn.
    pub(super) fn move_to_task(&mut self, new_context: &Context) -> io::Result<()> {
        match &mut self.state {
            State::Connected(connection) => connection.move_to_task(new_context)?,
            State::Connecting { context, .. } => *context = new_context.clone(),
        }
        Ok(())
    }

    /// Makes at most one bounded read, and returns its length.
    pub fn receive(&mut self) -> Result<usize, LinkError> {
        match &mut self.state {
            State::Connected(connection) => return Ok(connection.receive()?),
            State::Connecting { context, handshake, frames } => {
                let mut task_context = std::task::Context::from_waker(context.get_waker());
                if let Poll::Ready(Some(result)) = handshake.poll_join_next(&mut task_context) {
                    let frames = std::mem::take(frames);
                    *self = Self::new(context, result.map_err(io::Error::other)??)?;
                    frames.into_iter().for_each(|queue_frame| queue_frame(self));
                }
            }
        }
        Ok(0)
    }

    /// Returns the next frame that has been received completely.
    pub fn poll_frame<M: Message>(&mut self) -> Result<Option<Frame<M>>, LinkError> {
        let State::Connected(Connection { input, .. }) = &mut self.state else { return Ok(None) };
        let Some(frame_bytes) = parse_limited_frame_length(input.peek_bytes(), M::MAX_BLOCK_COUNT)?
        else {
            return Ok(None);
        };
        if input.peek_bytes().len() < frame_bytes {
            input.reserve_message(frame_bytes);
            return Ok(None);
        }
        Ok(Some(Frame::decode(self.version, input.take_bytes(frame_bytes))?))
    }

    pub fn queue_frame<M: Message>(&mut self, frame: Frame<M>) {
        let output = match &mut self.state {
            State::Connected(connection) => &mut connection.output,
            State::Connecting { frames, .. } => {
                return frames.push(Box::new(|link| link.queue_frame(frame)));
            }
        };
        output.push_encoded(|head| frame.encode(self.version, head, &mut self.payload));
        self.payload.drain(..).for_each(|bytes| output.push_bytes(bytes));
    }

    /// Sends the queued frames until the socket is full.
    pub fn flush(&mut self) -> Result<(), LinkError> {
        let State::Connected(connection) = &mut self.state else { return Ok(()) };
        Ok(connection.flush()?)
    }

    /// See [`Connection::shut_down_output`].
    pub fn shut_down_output(&mut self) -> Result<(), LinkError> {
        let State::Connected(connection) = &mut self.state else { return Ok(()) };
        Ok(connection.shut_down_output()?)
    }

    /// See [`Connection::send_batch`]. The task must yield if it returns true.
    pub fn send_batch(&mut self) -> Result<bool, LinkError> {
        let State::Connected(connection) = &mut self.state else { return Ok(false) };
        Ok(connection.send_batch()?)
    }
}
