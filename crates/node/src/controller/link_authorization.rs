//! What a volume's links present to a replica node, and which node they accept.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use pipevol_api::{Assignments, NodeRole, Subject, TlsCredential};
use pipevol_io::{LinkTarget, lock_mutex};
use pipevol_protocol::{DiskId, VolumeId};
use tokio::sync::watch;

use super::NodeContext;

/// Clones share the grant. Building a target needs no manager.
#[derive(Clone)]
pub struct LinkAuthorization {
    volume: VolumeId,
    credential: TlsCredential,
    assignments: watch::Receiver<Option<Arc<Assignments>>>,
    grant: Arc<Mutex<Vec<u8>>>,
}

impl LinkAuthorization {
    pub(super) fn new(context: &NodeContext, volume: VolumeId) -> Self {
        let assignments = context.agent.subscribe_assignments();
        Self { volume, credential: context.credential.clone(), assignments, grant: Arc::default() }
    }

    pub fn set_grant(&self, grant: Vec<u8>) {
        *lock_mutex(&self.grant) = grant;
    }

    pub fn build_target(&self, disk: DiskId, address: SocketAddr) -> LinkTarget {
        let (id, assignments) =
            (self.volume, self.assignments.borrow().clone().unwrap_or_default());
        let holds_disk = move |subject: &Subject| {
            let Subject::Node(node) = subject else { return false };
            let volumes = assignments.volumes.iter().filter(|volume| volume.spec.id == id);
            let mut replicas = volumes.flat_map(|volume| &volume.spec.replicas);
            node.role == NodeRole::Replica
                && !assignments.is_revoked(node)
                && replicas.any(|replica| replica.disk == disk && replica.node == node.name)
        };
        let tls = Arc::new(self.credential.build_client_config(holds_disk));
        LinkTarget { address, tls, grant: lock_mutex(&self.grant).clone() }
    }
}
