//! The start of a term, in which the records may be old and running nodes appear to be down.

use std::collections::BTreeMap;

use pipevol_api::NodeRole;

/// Covers a node's request to the previous leader that times out, its backoff and its registration.
/// It counts sweeps, so that a pause of the manager does not use it up.
const SWEEP_COUNT: u32 = 4;

#[derive(Default)]
pub(super) struct WarmUp {
    /// The stored controller and replica nodes that have sent no complete report in this term.
    unreported_nodes: BTreeMap<String, NodeRole>,
    sweep_count: u32,
    is_active: bool,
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
