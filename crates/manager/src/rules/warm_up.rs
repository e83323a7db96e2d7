//! The start of a term, in which the records may be old and running nodes appear to be down.

use std::collections::BTreeMap;
use std::time::Instant;

use pipevol_api::NodeRole;

use super::cluster::Cluster;
use super::{recovery, repair, volumes};

/// Covers a node's request to the previous leader that times out, its backoff and its registration.
/// It counts sweeps, so that a pause of the manager does not use it up.
const SWEEP_COUNT: u32 = 4;

#[derive(Default)]
pub struct WarmUp {
    /// The stored controller and replica nodes that have sent no complete report in this term.
    unreported_nodes: BTreeMap<String, NodeRole>,
    sweep_count: u32,
    is_active: bool,
}

pub fn end_warm_up_if_due(cluster: &mut Cluster, now: Instant) {
    if cluster.warm_up.poll_end() {
        repair::update_reservations(cluster);
        recovery::advance_recovery(cluster, now, true);
        Vec::from_iter(cluster.volumes.keys().copied())
            .into_iter()
            .for_each(|id| volumes::notify_controller(cluster, id));
        cluster.nodes.notify_all_nodes();
    }
}

impl WarmUp {
    pub fn expect_report(&mut self, name: &str, role: NodeRole) {
        if role != NodeRole::Manager {
            self.unreported_nodes.insert(name.into(), role);
            self.is_active = true;
        }
    }

    pub fn record_report(&mut self, name: &str) {
        self.unreported_nodes.remove(name);
    }

    pub fn record_sweep(&mut self) {
        self.sweep_count = self.sweep_count.saturating_add(1);
    }

    /// Returns `true` once, when the warm-up ends.
    pub fn poll_end(&mut self) -> bool {
        (self.unreported_nodes.is_empty() || self.has_timed_out())
            && std::mem::take(&mut self.is_active)
    }

    pub fn is_active(&self) -> bool {
        self.is_active
    }

    /// Whether even the running nodes that have no record have had time to report.
    pub fn has_timed_out(&self) -> bool {
        self.sweep_count >= SWEEP_COUNT
    }

    pub fn has_reported(&self, name: &str) -> bool {
        !self.unreported_nodes.contains_key(name)
    }

    pub fn have_controllers_reported(&self) -> bool {
        self.unreported_nodes.values().all(|role| *role != NodeRole::Controller)
    }
}
