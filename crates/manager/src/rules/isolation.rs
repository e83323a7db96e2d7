//! Whether the nodes may be unable to reach this leader.

use pipevol_api::NodeRole;

use super::Manager;

impl Manager {
    /// Fewer than half of the controller and replica nodes have a session, and a standby may reach the others:
    /// either no standby has a session, or nodes are sending their requests to one.
    pub fn may_be_isolated(&self) -> bool {
        let others = self.nodes.values();
        let (standbys, nodes): (Vec<_>, Vec<_>) = others
            .filter(|node| !node.record.is_removed() && node.record.name != self.options.name)
            .partition(|node| node.record.role == NodeRole::Manager);
        // A node that is refused for its version has reached this leader.
        let reached = nodes.iter().filter(|node| node.session.is_some() || node.refusal.is_some());
        let sessions = Vec::from_iter(standbys.iter().filter_map(|node| node.session.as_ref()));
        2 * reached.count() < nodes.len()
            && !standbys.is_empty()
            && (sessions.is_empty()
                || sessions.iter().any(|session| session.receives_node_requests))
    }
}
