//! Orders a node to replace its process with its installed executable.
//!
//! The order is stored, because the leader may be that node. It ends when another process of the node
//! registers, and expires, so that a node which returns later does not stop while others are down.

use std::time::Instant;

use pipevol_api::{ApiError, ErrorCode, NodeRole, RestartOrder};
use pipevol_protocol::FeatureLevel;

use super::node::Node;
use crate::rules::cluster::Cluster;
use crate::rules::feature_gate::require_feature_level;
use crate::rules::term::Term;

/// It exceeds the time that a node may take to stop, and is below a client's timeout.
const RESTART_TIMEOUT_MS: u64 = 50_000;

pub(super) fn order_restart(
    cluster: &mut Cluster,
    now: Instant,
    name: &str,
) -> Result<(), ApiError> {
    require_feature_level(cluster, FeatureLevel::V6, &format!("restart node {name}"))?;
    let expires_at_ms = cluster.term.get_unix_time_ms(now) + RESTART_TIMEOUT_MS;
    cluster.nodes.update_node(&mut cluster.write_queue, name, |record| {
        // The time also distinguishes this order from one that the node has refused.
        let min_time_ms = record.restart.map_or(0, |previous| previous.expires_at_ms + 1);
        record.restart = Some(RestartOrder { expires_at_ms: expires_at_ms.max(min_time_ms) });
    });
    cluster.nodes.notify_node(name);
    Ok(())
}

pub fn find_restart_order(term: &Term, node: &Node) -> Option<RestartOrder> {
    let time_ms = term.get_unix_time_ms(term.get_sweep_time());
    node.record.restart.filter(|order| time_ms < order.expires_at_ms)
}

/// Gives [`ErrorCode::Pending`] until a new process of the node serves.
pub(super) fn require_restarted(term: &Term, node: &Node) -> Result<(), ApiError> {
    let name = &node.record.name;
    let create_pending_error = || {
        ErrorCode::Pending.with_message(format!("node {name} does not serve yet; check its log"))
    };
    let Some(order) = node.record.restart else {
        let has_assignments = node.record.role == NodeRole::Manager || node.has_applied(0);
        let is_serving = node.has_inspected_stores() && has_assignments;
        return is_serving.then_some(()).ok_or_else(create_pending_error);
    };
    let message = match node.session.as_ref().and_then(|session| session.restart_refusal.as_ref()) {
        Some((refused, cause)) if *refused == order => {
            format!("node {name} continues with its old process, because {cause}")
        }
        _ if find_restart_order(term, node).is_some() => return Err(create_pending_error()),
        _ => format!(
            "no new process of node {name} has registered within {} s; check its log",
            RESTART_TIMEOUT_MS / 1000
        ),
    };
    Err(ErrorCode::FailedPrecondition.with_message(message))
}
