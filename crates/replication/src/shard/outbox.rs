//! The outputs of a shard.

use std::collections::VecDeque;
use std::net::SocketAddr;

use pipevol_protocol::{DiskId, Fence, Frame, OperationError, Request, StoreRequest};

use crate::exchange::{LinkId, Report, Requester, ShardOutput, ShardReply, ShardReport};

#[derive(Debug)]
pub enum ShardAction {
    /// Report a failure through [`super::ShardController::handle_link_closed`].
    Connect {
        link: LinkId,
        disk: DiskId,
        address: SocketAddr,
    },
    /// Queue the frame if the link is still connecting.
    Send {
        link: LinkId,
        frame: Frame<Request>,
    },
    /// Send what the socket accepts at once, and close it.
    Close {
        link: LinkId,
    },
    Reply(ShardReply),
    Report(ShardReport),
}

#[derive(Default)]
pub(super) struct Outbox {
    pub fence: Fence,
    pub actions: VecDeque<ShardAction>,
}

impl Outbox {
    pub fn send_request(&mut self, link: LinkId, message: Request) {
        let frame = Frame { epoch: self.fence.epoch, message };
        self.actions.push_back(ShardAction::Send { link, frame });
    }

    pub fn send_store_request(&mut self, link: LinkId, request: StoreRequest) {
        self.send_request(link, Request::Store(request));
    }

    pub fn send_reply(
        &mut self,
        requester: Requester,
        result: Result<ShardOutput, OperationError>,
    ) {
        self.actions.push_back(ShardAction::Reply(requester.into_reply(result)));
    }

    pub fn send_report(&mut self, report: Report) {
        let report = ShardReport { epoch: self.fence.epoch, report: Box::new(report) };
        self.actions.push_back(ShardAction::Report(report));
    }
}
