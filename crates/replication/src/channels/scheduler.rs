//! Numbers the outgoing frames of a link, and chooses a connection for each.

use pipevol_protocol::{Frame, Message};

use super::ConnectionId;
use super::messages::count_blocks;

#[derive(Default)]
pub(super) struct FrameScheduler {
    last_number: u64,
    /// The channel that took the previous large frame.
    last_channel: ConnectionId,
    pub min_channel_blocks: Option<u64>,
}

impl FrameScheduler {
    pub fn is_unused(&self) -> bool {
        self.last_number == 0
    }

    /// A large frame takes the one of `channels` with the fewest queued bytes, and equal ones take turns. A small
    /// frame takes the first connection, which spares it the wake-up of a channel's task on each side.
    pub fn schedule_frame(
        &mut self,
        frame: &mut Frame<impl Message>,
        channels: impl Iterator<Item = ConnectionId>,
        get_queued_bytes: impl Fn(ConnectionId) -> usize,
    ) -> ConnectionId {
        self.last_number += 1;
        frame.number = self.last_number;
        if self.min_channel_blocks.is_none_or(|min| count_blocks(&mut frame.message) < min) {
            return ConnectionId::FIRST;
        }
        let channel = channels.min_by_key(|id| (get_queued_bytes(*id), *id <= self.last_channel));
        self.last_channel = channel.unwrap_or(ConnectionId::FIRST);
        self.last_channel
    }
}
