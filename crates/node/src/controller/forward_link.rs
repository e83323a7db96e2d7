//! The link from a client's task on the destination of a migration to the volume's owner.

use std::sync::Arc;
use std::time::Instant;

use pipevol_api::{ForwardTarget, NodeAgent, NodeRole, Subject, TlsCredential};
use pipevol_io::{Context, Link, LinkConnector, LinkError, LinkTarget};
use pipevol_protocol::{Epoch, ExportId, ForwardRequest, ForwardResponse, Frame, VolumeId};
use pipevol_supervision::pipeline::{ForwardLink, LinkClosed};

/// What a node needs to open such links.
#[derive(Clone)]
pub struct ForwardConnector {
    pub connector: LinkConnector,
    pub credential: TlsCredential,
    pub agent: NodeAgent,
}

pub struct OwnerLink {
    connector: ForwardConnector,
    context: Context,
    volume: VolumeId,
    export: ExportId,
    link: Option<Box<Link>>,
}

impl OwnerLink {
    pub fn new(
        connector: ForwardConnector,
        context: &Context,
        volume: VolumeId,
        export: ExportId,
    ) -> Self {
        Self { connector, context: context.clone(), volume, export, link: None }
    }
}

impl ForwardLink for OwnerLink {
    fn open_link(&mut self, target: &ForwardTarget) {
        let ForwardConnector { connector, credential, agent } = &self.connector;
        let (assignments, name) = (agent.get_assignments(), target.node.clone());
        let is_owner = move |subject: &Subject| {
            matches!(subject, Subject::Node(node) if node.role == NodeRole::Controller
                && node.name == name
                && !assignments.permissions.is_revoked(node))
        };
        let tls = Arc::new(credential.build_client_config(is_owner));
        let target = LinkTarget { address: target.address, tls, grant: Vec::new() };
        self.link = Some(connector.connect(&self.context, target).into());
        self.send_request(ForwardRequest::Open { volume: self.volume, export: self.export });
    }

    fn close_link(&mut self) {
        self.link = None;
    }

    fn send_request(&mut self, request: ForwardRequest) {
        if let Some(link) = &mut self.link {
            link.queue_frame(Frame::new(Epoch::default(), request));
        }
    }

    fn exchange_messages(
        &mut self,
        responses: &mut Vec<ForwardResponse>,
    ) -> (Instant, Result<(), LinkClosed>) {
        let link = self.link.as_mut().expect("the link is open");
        let result = transfer_frames(link, responses).map_err(|error| {
            tracing::debug!(volume = %self.volume, %error, "forwarding link closed");
            LinkClosed
        });
        if link.is_readable() {
            self.context.get_waker().wake_by_ref();
        }
        (Instant::now(), result)
    }
}

/// A failed send is left to a later read, so that no reply is lost whose request the owner has executed.
fn transfer_frames(link: &mut Link, responses: &mut Vec<ForwardResponse>) -> Result<(), LinkError> {
    link.receive()?;
    while let Some(frame) = link.poll_frame()? {
        responses.push(frame.message);
    }
    link.flush().or_else(|error| if link.is_readable() { Ok(()) } else { Err(error) })
}
