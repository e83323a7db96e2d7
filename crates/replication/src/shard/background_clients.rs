//! The clients that charge their requests to the copy budget themselves, such as a backup or a restore.
//!
//! They use the path of a tenant, so a replica would raise the floor of its copies for them, and the budget would
//! keep its queues short for them.

use std::time::Instant;

use pipevol_protocol::{ProtocolVersion, Request, View};

use super::replica_set::ReplicaSet;
use crate::CopyBudget;
use crate::exchange::ClientId;

#[derive(Default)]
pub(super) struct BackgroundClients {
    clients: Vec<(ClientId, View)>,
    /// Since the last check.
    has_tenant_request: bool,
}

impl BackgroundClients {
    pub fn is_empty(&self) -> bool {
        self.clients.is_empty()
    }

    pub fn add_client(&mut self, client: ClientId, view: View) {
        self.clients.push((client, view));
    }

    pub fn remove_client(&mut self, client: ClientId) {
        self.clients.retain(|(other, _)| *other != client);
    }

    pub fn record_request(&mut self, client: ClientId) {
        self.has_tenant_request |= self.clients.iter().all(|(other, _)| *other != client);
    }

    /// Runs at each check.
    pub fn publish_state(&mut self, now: Instant, replicas: &mut ReplicaSet, budget: &CopyBudget) {
        if std::mem::take(&mut self.has_tenant_request) {
            budget.record_tenant_request(now);
        }
        self.announce_views(replicas);
    }

    pub fn announce_views(&self, replicas: &mut ReplicaSet) {
        let views = Vec::from_iter(self.clients.iter().map(|(_, view)| *view));
        for link in replicas.peers.iter_mut().filter_map(|peer| peer.link.as_mut()) {
            if link.version >= ProtocolVersion::V6 && link.background_views != views {
                link.background_views.clone_from(&views);
                replicas.outbox.send_request(link.id, Request::SetBackgroundViews(views.clone()));
            }
        }
    }
}
