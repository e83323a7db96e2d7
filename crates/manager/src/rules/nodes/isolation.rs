//! Whether the nodes may be unable to reach this leader.

use pipevol_api::NodeRole;

use super::Nodes;
use super::node::Node;

impl Nodes {
    pub fn may_be_isolated(&self) -> bool {
        let iter_nodes = |role| {
            self.by_name.values().filter(move |Node { record, .. }| {
                record.role == role && !record.is_removed() && record.name != self.leader_name
            })
        };
        // A node that is refused for its version has reached this leader.
        let is_reached = |node: &&Node| node.session.is_some() || node.refusal.is_some();
        let lacks_half =
            |role| 2 * iter_nodes(role).filter(is_reached).count() < iter_nodes(role).count();
        let standbys = Vec::from_iter(iter_nodes(NodeRole::Manager));
        let sessions = Vec::from_iter(standbys.iter().filter_map(|node| node.session.as_ref()));
        (lacks_half(NodeRole::Controller) || lacks_half(NodeRole::Replica))
            && !standbys.is_empty()
            && (sessions.is_empty()
                || sessions.iter().any(|session| session.receives_node_requests))
    }
}
