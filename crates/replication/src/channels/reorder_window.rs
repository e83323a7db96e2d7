//! Returns the incoming frames of a link in the order of their numbers.
//!
//! Numbers ascend on each connection, so each has a FIFO queue, and the next frame is the head that has the
//! expected number. That frame always has space: the earlier frames of its connection have been executed, so
//! its queue is empty. A full queue is therefore backpressure, and never a deadlock.

use std::collections::VecDeque;

use pipevol_protocol::{BLOCK_SIZE, Frame, Message};

use super::messages::count_blocks;
use super::{ChannelError, ConnectionId};

/// What a frame is charged beside its blocks.
const FRAME_OVERHEAD_BYTES: usize = 512;

#[derive(Clone, Copy, PartialEq, Eq)]
enum InputState {
    Open,
    /// Every frame that the peer has sent on the connection has arrived.
    Ended,
    /// The connection may have lost frames.
    Lost,
}

struct Queue<R> {
    connection: ConnectionId,
    state: InputState,
    frames: VecDeque<(Frame<R>, usize)>,
    queued_bytes: usize,
    last_number: u64,
}

pub(super) struct ReorderWindow<R> {
    /// It starts with that of the first connection.
    queues: Vec<Queue<R>>,
    next_number: u64,
    max_queue_bytes: usize,
}

impl<R: Message> ReorderWindow<R> {
    pub fn new(max_queue_bytes: usize) -> Self {
        let mut window = Self { queues: Vec::new(), next_number: 1, max_queue_bytes };
        window.add_connection(ConnectionId::FIRST);
        window
    }

    pub fn add_connection(&mut self, connection: ConnectionId) {
        self.queues.retain(|queue| queue.state != InputState::Ended || !queue.frames.is_empty());
        let (state, frames) = (InputState::Open, VecDeque::new());
        self.queues.push(Queue { connection, state, frames, queued_bytes: 0, last_number: 0 });
    }

    pub fn end_input(&mut self, connection: ConnectionId) {
        self.set_state(connection, InputState::Ended);
    }

    pub fn record_loss(&mut self, connection: ConnectionId) {
        self.set_state(connection, InputState::Lost);
    }

    fn set_state(&mut self, connection: ConnectionId, state: InputState) {
        let queues = self.queues.iter_mut().filter(|queue| queue.connection == connection);
        queues.for_each(|queue| queue.state = state);
    }

    pub fn has_space(&self, connection: ConnectionId) -> bool {
        let queue = self.queues.iter().find(|queue| queue.connection == connection);
        queue.is_none_or(|queue| {
            queue.frames.is_empty() || queue.queued_bytes < self.max_queue_bytes
        })
    }

    pub fn push_frame(
        &mut self,
        connection: ConnectionId,
        mut frame: Frame<R>,
    ) -> Result<(), ChannelError> {
        let queue = self.queues.iter_mut().find(|queue| queue.connection == connection);
        let queue = queue.ok_or(ChannelError::State(connection))?;
        // A link of protocol 5 has one connection, and no numbers.
        let is_unnumbered =
            frame.number == 0 && connection == ConnectionId::FIRST && queue.last_number == 0;
        let min_number = self.next_number.max(queue.last_number.saturating_add(1));
        if frame.number < min_number && !is_unnumbered {
            return Err(ChannelError::Order { connection, number: frame.number, min_number });
        }
        let bytes = FRAME_OVERHEAD_BYTES + count_blocks(&mut frame.message) as usize * BLOCK_SIZE;
        queue.last_number = frame.number;
        queue.queued_bytes += bytes;
        queue.frames.push_back((frame, bytes));
        Ok(())
    }

    /// The index of the queue whose head is the next frame.
    pub fn find_next_queue(&self) -> Result<Option<usize>, ChannelError> {
        let (mut next_index, mut expects_input) = (None, false);
        for (index, Queue { connection, state, frames, .. }) in self.queues.iter().enumerate() {
            match (frames.front().map(|(frame, _)| frame.number), state) {
                (Some(number), _) if number == self.next_number || number == 0 => {
                    next_index.get_or_insert(index);
                }
                // Two connections have carried this number.
                (Some(number), _) if number < self.next_number => {
                    let (connection, min_number) = (*connection, self.next_number);
                    return Err(ChannelError::Order { connection, number, min_number });
                }
                (None, InputState::Lost) => return Err(ChannelError::Closed(*connection)),
                (None, InputState::Open) => expects_input = true,
                (Some(_), _) | (None, InputState::Ended) => {}
            }
        }
        if next_index.is_none() && !expects_input {
            return Err(ChannelError::Gap(self.next_number));
        }
        Ok(next_index)
    }

    pub fn poll_frame(&mut self) -> Result<Option<Frame<R>>, ChannelError> {
        let Some(index) = self.find_next_queue()? else { return Ok(None) };
        let queue = &mut self.queues[index];
        let (frame, bytes) = queue.frames.pop_front().expect("the queue has the next frame");
        queue.queued_bytes -= bytes;
        self.next_number += u64::from(frame.number != 0);
        Ok(Some(frame))
    }
}
