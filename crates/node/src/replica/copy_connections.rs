//! The connections of one store to other replicas: to the sources of its rebuild, and from the targets that read it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use pipevol_api::{NodeAgent, NodeRole, Subject, TlsCredential};
use pipevol_io::{
    Context, Link, LinkConnector, LinkError, LinkStream, LinkTarget, OffloadableLink,
};
use pipevol_protocol::{
    CopyRead, CopyReply, Epoch, FetchSource, Frame, HashedReply, Message, Request, ShardKey,
};
use pipevol_replication::{CopyAction, CopyInput, CopyLinkId, ReplicaShard};

/// A reader's link is not read while this much waits for it.
const MAX_QUEUED_BYTES: usize = 16 << 20;

/// Dials other replica nodes.
#[derive(Clone)]
pub(super) struct SourceDialer {
    pub connector: LinkConnector,
    pub credential: TlsCredential,
    pub agent: NodeAgent,
}

impl SourceDialer {
    fn dial_source(&self, context: &Context, source: FetchSource) -> Link {
        let (assignments, FetchSource { node: name, address, .. }) =
            (self.agent.get_assignments(), source);
        let is_source = move |subject: &Subject| {
            matches!(subject, Subject::Node(node) if node.role == NodeRole::Replica
                && node.name == name
                && !assignments.permissions.is_revoked(node))
        };
        let tls = Arc::new(self.credential.build_client_config(is_source));
        self.connector.connect(context, LinkTarget { address, tls, grant: Vec::new() })
    }
}

pub(super) struct CopyConnections {
    context: Context,
    dialer: SourceDialer,
    key: ShardKey,
    sources: BTreeMap<CopyLinkId, OffloadableLink<CopyRead, HashedReply>>,
    readers: BTreeMap<CopyLinkId, OffloadableLink<CopyReply, CopyRead>>,
    /// Since the last [`Self::receive_frames`].
    failed_links: Vec<CopyLinkId>,
    can_send_more: bool,
    is_offloaded: bool,
}

/// A copy link has no epoch: the replica closes it when its controller's session ends.
fn build_frame<M>(message: M) -> Frame<M> {
    Frame::new(Epoch::default(), message)
}

fn receive_messages<S: Message, R: Message>(
    link: &mut OffloadableLink<S, R>,
    mut handle_message: impl FnMut(R),
) -> Result<(), LinkError> {
    if link.has_queued_bytes(MAX_QUEUED_BYTES) {
        return Ok(());
    }
    link.receive()?;
    while let Some(frame) = link.poll_frame()? {
        handle_message(frame.message);
    }
    Ok(())
}

fn has_input<S: Message, R: Message>(link: &OffloadableLink<S, R>) -> bool {
    link.is_readable() && !link.has_queued_bytes(MAX_QUEUED_BYTES)
}

/// Drops each link for which `visitor` fails, and adds it to `failed_links`.
fn visit_links<L>(
    links: &mut BTreeMap<CopyLinkId, L>,
    failed_links: &mut Vec<CopyLinkId>,
    mut visitor: impl FnMut(CopyLinkId, &mut L) -> Result<(), LinkError>,
) {
    links.retain(|id, link| {
        let Err(error) = visitor(*id, link) else { return true };
        tracing::debug!(%error, "a copy link was closed");
        failed_links.push(*id);
        false
    });
}

impl CopyConnections {
    pub fn new(context: &Context, dialer: SourceDialer, key: ShardKey) -> Self {
        Self {
            context: context.clone(),
            dialer,
            key,
            sources: BTreeMap::new(),
            readers: BTreeMap::new(),
            failed_links: Vec::new(),
            can_send_more: false,
            is_offloaded: false,
        }
    }

    pub fn add_reader(&mut self, shard: &mut ReplicaShard, stream: LinkStream, node: &str) {
        let Some(id) = shard.accept_reader(node) else {
            return tracing::debug!(node, "refused a reader that the controller has not named");
        };
        match Link::new(&self.context, stream) {
            Ok(link) => _ = self.readers.insert(id, OffloadableLink::new(&self.context, link)),
            Err(error) => {
                tracing::warn!(%error, "cannot register a copy link");
                self.failed_links.push(id);
            }
        }
    }

    /// Call it with each decision of the task's [`pipevol_io::OffloadPolicy`]. Returns whether the links have subtasks.
    pub fn set_offloaded(&mut self, is_offloaded: bool) -> bool {
        self.is_offloaded = (is_offloaded || self.is_offloaded)
            && !(self.sources.is_empty() && self.readers.is_empty());
        self.sources.values_mut().for_each(|link| link.set_offloaded(self.is_offloaded));
        self.readers.values_mut().for_each(|link| link.set_offloaded(self.is_offloaded));
        self.is_offloaded
    }

    pub fn receive_frames(&mut self, now: Instant, shard: &mut ReplicaShard) {
        let Self { sources, readers, failed_links, .. } = self;
        visit_links(sources, failed_links, |id, link| {
            receive_messages(link, |reply| {
                shard.handle_copy_input(now, id, CopyInput::Reply(reply))
            })
        });
        visit_links(readers, failed_links, |id, link| {
            receive_messages(link, |read| shard.handle_copy_input(now, id, CopyInput::Read(read)))
        });
        failed_links.drain(..).for_each(|id| shard.handle_copy_input(now, id, CopyInput::Closed));
    }

    pub fn execute_action(&mut self, action: CopyAction) {
        match action {
            CopyAction::Connect { link: id, source } => {
                let request = Request::OpenReader { disk: source.disk, key: self.key };
                let mut link = self.dialer.dial_source(&self.context, source);
                link.queue_frame(build_frame(request));
                self.sources.insert(id, OffloadableLink::new(&self.context, link));
            }
            CopyAction::SendRead { link, read } => {
                if let Some(link) = self.sources.get_mut(&link) {
                    link.queue_frame(build_frame(read));
                }
            }
            CopyAction::SendReply { link, reply } => {
                if let Some(link) = self.readers.get_mut(&link) {
                    link.queue_frame(build_frame(reply));
                }
            }
            CopyAction::Close { link } => {
                self.sources.remove(&link);
                self.readers.remove(&link);
            }
        }
    }

    /// Makes at most one bounded write on each link.
    pub fn send_frames(&mut self) {
        let Self { sources, readers, failed_links, can_send_more, .. } = self;
        *can_send_more = false;
        let mut record_result = |can_send| *can_send_more |= can_send;
        visit_links(sources, failed_links, |_, link| link.send_batch().map(&mut record_result));
        visit_links(readers, failed_links, |_, link| link.send_batch().map(&mut record_result));
    }

    /// Whether there is work that no further event announces.
    pub fn needs_turn(&self) -> bool {
        self.can_send_more
            || !self.failed_links.is_empty()
            || self.sources.values().any(has_input)
            || self.readers.values().any(has_input)
    }
}
