//! What a volume's links present to a replica node, and which node they accept.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use pipevol_api::{NodeAgent, NodeRole, Subject, TlsCredential};
use pipevol_io::{LinkTarget, lock_mutex};
use pipevol_protocol::{DiskId, ReplicaSpec};

use super::NodeContext;

/// Clones share the grant and the replicas. Building a target needs no manager.
#[derive(Clone)]
pub struct LinkAuthorization {
    replicas: Arc<Mutex<Vec<ReplicaSpec>>>,
    credential: TlsCredential,
    agent: NodeAgent,
    grant: Arc<Mutex<Vec<u8>>>,
}

impl LinkAuthorization {
    pub(super) fn new(context: &NodeContext) -> Self {
        Self {
            replicas: Arc::default(),
            credential: context.credential.clone(),
            agent: context.agent.clone(),
            grant: Arc::default(),
        }
    }

    pub fn set_grant(&self, grant: Vec<u8>) {
        *lock_mutex(&self.grant) = grant;
    }

    pub fn set_replicas(&self, replicas: &[ReplicaSpec]) {
        *lock_mutex(&self.replicas) = replicas.to_vec();
    }

    pub fn build_target(&self, disk: DiskId, address: SocketAddr) -> LinkTarget {
        let assignments = self.agent.get_assignments();
        let replicas = lock_mutex(&self.replicas).clone();
        let holds_disk = move |subject: &Subject| {
            let Subject::Node(node) = subject else { return false };

            node.role == NodeRole::Replica
                && !assignments.permissions.is_revoked(node)
                && replicas.iter().any(|replica| replica.disk == disk && replica.node == node.name)
        };
        let tls = Arc::new(self.credential.build_client_config(holds_disk));
        LinkTarget { address, tls, grant: lock_mutex(&self.grant).clone() }
    }
}
