//! Nodes of the previous release, whose links have its protocol version.

use std::collections::BTreeMap;

use pipevol_protocol::{Frame, ProtocolVersion};

use crate::message::{Message, NodeId, Route};

/// For each node that still runs the previous release, the number of its starts until it is upgraded.
/// Such a node runs this release's code, and only its links and its stated feature level differ.
#[derive(Clone, Debug, Default)]
pub struct OldNodes(pub BTreeMap<NodeId, u32>);

impl OldNodes {
    pub(crate) fn record_start(&mut self, node: NodeId) {
        match self.0.get_mut(&node) {
            Some(0) => {
                tracing::debug!("node of the previous release is upgraded");
                self.0.remove(&node);
            }
            Some(start_count) => *start_count -= 1,
            None => {}
        }
    }

    /// Returns `message` as its receiver decodes it. Panics if the link's version cannot carry it.
    pub(crate) fn transmit_message(&self, route: Route, message: Message) -> Message {
        if !self.0.contains_key(&route.from.node) && !self.0.contains_key(&route.to.node) {
            return message;
        }
        match message {
            Message::Request(frame) => Message::Request(transmit_old_frame(frame)),
            Message::Response(frame) => Message::Response(transmit_old_frame(frame)),
            message => message,
        }
    }
}

fn transmit_old_frame<M: pipevol_protocol::Message>(frame: Frame<M>) -> Frame<M> {
    let (mut encoded, mut payload) = (Vec::new(), Vec::new());
    frame.encode(ProtocolVersion::OLDEST, &mut encoded, &mut payload);
    payload.iter().for_each(|bytes| encoded.extend_from_slice(bytes));
    Frame::decode(ProtocolVersion::OLDEST, encoded.into())
        .unwrap_or_else(|error| panic!("a node of the previous release refuses a frame: {error}"))
}
