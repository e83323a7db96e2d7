//! The outputs of a shard.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Instant;

use pipevol_protocol::{
    DiskId, EncodedRecordCopy, Fence, Frame, OperationError, Request, StoreRequest,
};

use crate::exchange::{
    ClientPolicy, LinkId, Report, Requester, ShardOutput, ShardReply, ShardReport,
};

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

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RequestKind {
    Write,
    Flush,
}

#[derive(Default)]
pub(super) struct Outbox {
    pub fence: Fence,
    pub actions: VecDeque<ShardAction>,
    pub policy: ClientPolicy,
    /// The new name and the driver's name of each renamed link.
    pub renamed_links: Vec<(LinkId, LinkId)>,
    /// The writes and flushes that have finished on too few members.
    withheld: Vec<(Requester, RequestKind)>,
    has_enough_members: bool,
}

impl Outbox {
    pub fn send_request(&mut self, link: LinkId, message: Request) {
        let frame = Frame::new(self.fence.epoch, message);
        let renamed = self.renamed_links.iter().find(|(id, _)| *id == link);
        let link = renamed.map_or(link, |(_, connection)| *connection);
        self.actions.push_back(ShardAction::Send { link, frame });
    }

    pub fn send_store_request(&mut self, link: LinkId, request: StoreRequest) {
        self.send_request(link, Request::Store(request));
    }

    pub fn send_record_copy(&mut self, link: LinkId, copy: &EncodedRecordCopy) {
        self.send_store_request(link, StoreRequest::SetRecordCopy(copy.clone()));
    }

    pub fn send_reply(
        &mut self,
        requester: Requester,
        result: Result<ShardOutput, OperationError>,
    ) {
        let result =
            if self.is_revoked(&requester) { Err(OperationError::Revoked) } else { result };
        self.actions.push_back(ShardAction::Reply(requester.into_reply(result)));
    }

    pub fn is_revoked(&self, requester: &Requester) -> bool {
        requester.export.is_some_and(|export| export < self.policy.min_export)
    }

    /// Reports the success of a write or flush, once enough members have it.
    pub fn acknowledge(&mut self, requester: Requester, kind: RequestKind) {
        if self.has_enough_members {
            self.send_reply(requester, Ok(ShardOutput::Done));
        } else {
            self.withheld.push((requester, kind));
        }
    }

    /// Otherwise the replies to writes and flushes wait for another member.
    pub fn has_enough_members(&self) -> bool {
        self.has_enough_members
    }

    /// A new member has every committed mutation on stable storage.
    pub fn set_member_count(&mut self, member_count: usize) {
        self.has_enough_members = member_count >= self.policy.min_member_count;
        if self.has_enough_members {
            std::mem::take(&mut self.withheld)
                .into_iter()
                .for_each(|(requester, kind)| self.acknowledge(requester, kind));
        }
    }

    pub fn fail_withheld_writes(&mut self) {
        let writes = self.withheld.extract_if(.., |(_, kind)| *kind == RequestKind::Write);
        for (requester, _) in Vec::from_iter(writes) {
            self.send_reply(requester, Err(OperationError::DataLost));
        }
    }

    pub fn drop_expired(&mut self, now: Instant) {
        self.withheld.retain(|(requester, _)| now < requester.deadline);
    }

    pub fn send_report(&mut self, report: Report) {
        let report = ShardReport { epoch: self.fence.epoch, report: Box::new(report) };
        self.actions.push_back(ShardAction::Report(report));
    }
}
