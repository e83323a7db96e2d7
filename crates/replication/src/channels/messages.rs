//! What a [`super::ChannelSet`] needs to know about the messages of each direction.

use pipevol_protocol::{JoinRequest, Message, ProtocolVersion, Request, Response, VerifiedRequest};

/// A message about its own connection. It has no number, and no state machine sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChannelSignal {
    Joined,
    Leave,
}

pub trait SentMessage: Message {
    const LEAVE: Self;

    /// If this message opens a link, returns the request that joins that link.
    fn build_join_request(&self) -> Option<JoinRequest> {
        None
    }
}

pub trait ReceivedMessage: Message {
    fn get_signal(&self) -> Option<ChannelSignal>;

    /// Whether this message says that the link is open, and that its version has channels.
    fn accepts_channels(&self) -> bool {
        false
    }
}

impl SentMessage for Request {
    const LEAVE: Self = Self::LeaveChannel;

    fn build_join_request(&self) -> Option<JoinRequest> {
        if let Self::Open(request) = self { Some(request.into()) } else { None }
    }
}

impl SentMessage for Response {
    const LEAVE: Self = Self::LeaveChannel;
}

impl ReceivedMessage for VerifiedRequest {
    fn get_signal(&self) -> Option<ChannelSignal> {
        matches!(self.get_request(), Request::LeaveChannel).then_some(ChannelSignal::Leave)
    }
}

impl ReceivedMessage for Response {
    fn get_signal(&self) -> Option<ChannelSignal> {
        match self {
            Self::ChannelJoined => Some(ChannelSignal::Joined),
            Self::LeaveChannel => Some(ChannelSignal::Leave),
            _ => None,
        }
    }

    fn accepts_channels(&self) -> bool {
        matches!(self, Self::Opened(opened) if opened.version >= ProtocolVersion::V6)
    }
}

pub(super) fn count_blocks(message: &mut impl Message) -> u64 {
    let mut block_count = 0;
    message.visit_data(|data| block_count += data.block_count());
    block_count
}
