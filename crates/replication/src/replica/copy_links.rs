//! A replica's links to other replicas, over which the target of a rebuild reads from its sources.
//!
//! They last no longer than the session of the controller that has asked for them.

use std::collections::VecDeque;
use std::time::Instant;

use pipevol_protocol::{
    Checksum, CopyRead, CopyReply, FetchSource, HashedReply, Response, StoreReply, StoreRequest,
    StoreResponse, Tag, define_counter,
};

use super::copy_readers::CopyReaders;
use super::fetcher::Fetcher;
use super::{Recipient, ReplicaAction, ReplicaShard};

/// Bounds the blocks that a replica has asked for, those that it has fetched, and those that it reads for one
/// link. A controller's windows permit half as many.
pub(super) const MAX_COPY_BLOCK_COUNT: usize = 8192;

define_counter! {
    /// Never reused by one replica.
    CopyLinkId(u64);
}

#[derive(Debug)]
pub enum CopyAction {
    /// Dial `source`, and send [`pipevol_protocol::Request::OpenReader`]. Report a failure as [`CopyInput::Closed`].
    Connect {
        link: CopyLinkId,
        source: FetchSource,
    },
    SendRead {
        link: CopyLinkId,
        read: CopyRead,
    },
    SendReply {
        link: CopyLinkId,
        reply: CopyReply,
    },
    /// Drop the link, if it still exists.
    Close {
        link: CopyLinkId,
    },
}

pub enum CopyInput {
    Read(CopyRead),
    Reply(HashedReply),
    Closed,
}

#[derive(Default)]
pub(super) struct CopyOutput {
    last_link: CopyLinkId,
    actions: VecDeque<CopyAction>,
    /// For the controller.
    answers: VecDeque<StoreResponse>,
}

impl CopyOutput {
    pub fn allocate_link_id(&mut self) -> CopyLinkId {
        self.last_link = self.last_link.successor();
        self.last_link
    }

    pub fn push_action(&mut self, action: CopyAction) {
        self.actions.push_back(action);
    }

    pub fn connect_source(&mut self, source: FetchSource) -> CopyLinkId {
        let link = self.allocate_link_id();
        self.push_action(CopyAction::Connect { link, source });
        link
    }

    pub fn answer_fetch(&mut self, tag: Tag, checksums: Option<Vec<Option<Checksum>>>) {
        self.answers.push_back(StoreResponse::Reply { tag, reply: StoreReply::Fetched(checksums) });
    }
}

#[derive(Default)]
pub(super) struct CopyLinks {
    pub fetcher: Fetcher,
    pub readers: CopyReaders,
    pub output: CopyOutput,
}

impl CopyLinks {
    pub fn end_session(&mut self) {
        self.fetcher.close_links(&mut self.output);
        self.readers.set_permitted_nodes(Vec::new(), &mut self.output);
        self.output.answers.clear();
    }
}

impl ReplicaShard {
    /// `node` is the authenticated sender of an `OpenReader`. With `None`, drop its connection.
    pub fn accept_reader(&mut self, node: &str) -> Option<CopyLinkId> {
        self.copy_links.readers.accept_link(node, &mut self.copy_links.output)
    }

    pub fn handle_copy_input(&mut self, now: Instant, link: CopyLinkId, input: CopyInput) {
        let CopyLinks { fetcher, readers, output } = &mut self.copy_links;
        match input {
            CopyInput::Read(read) if readers.admit_read(link, &read, output) => {
                let tag = self.register_recipient(Recipient::Reader { link, tag: read.tag });
                let request = StoreRequest::ReadVersions { tag, keys: read.keys };
                self.report_load(now, &request);
                self.get_store().handle_request(now, request);
            }
            CopyInput::Read(_) => {}
            CopyInput::Reply(reply) => fetcher.handle_reply(now, link, reply, output),
            CopyInput::Closed => {
                fetcher.close_link(link, output);
                readers.close_link(link, output);
            }
        }
    }

    pub(super) fn poll_copy_action(&mut self) -> Option<ReplicaAction> {
        while let Some(answer) = self.copy_links.output.answers.pop_front() {
            self.send_response(Response::Store(answer));
        }
        self.copy_links.output.actions.pop_front().map(ReplicaAction::Copy)
    }
}

#[cfg(test)]
mod tests;
