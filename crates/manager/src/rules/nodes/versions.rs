//! Refuses the nodes that do not support the cluster's feature level.

use std::time::Instant;

use pipevol_api::{ApiError, ErrorCode, EventKind, NodeReport, validate_name};

use super::node::Node;
use super::sessions::end_session;
use crate::rules::cluster::Cluster;
use crate::rules::term::Term;

/// Lasts until another process of the node registers. The node gets no session, and so no
/// assignments: its volumes continue as they do while every manager is down.
pub struct VersionRefusal {
    pub error: ApiError,
    pub heard_at: Instant,
}

/// `report` is the first of its session, and so is complete.
pub(super) fn check_version(
    cluster: &mut Cluster,
    now: Instant,
    name: &str,
    report: &NodeReport,
) -> Result<(), ApiError> {
    let (release, protocols) = match (&report.protocol_versions, &report.markers) {
        (Some(protocols), _) => (report.software_version.as_deref(), protocols.clone()),
        // Both of these releases report the software version 0.1.0.
        (None, Some(_)) => (Some("0.2.0"), 3..=3),
        (None, None) => (Some("0.1.0"), 2..=2),
    };
    // The version becomes a metric label.
    let release = release.filter(|release| validate_name("version", release).is_ok());
    cluster.nodes.get_node_mut(name).software_version = release.map(String::from);
    let level = cluster.feature_gate.get_level();
    if protocols.contains(&level.0) {
        return Ok(());
    }
    let own_release = env!("CARGO_PKG_VERSION");
    let error = ErrorCode::FailedPrecondition.with_message(format!(
        "node {name} is refused, because it runs version {} (protocol {}) and the manager runs \
         version {own_release} at feature level {level}; its data is unaffected, so install version \
         {own_release} there and restart it",
        release.unwrap_or("unknown"),
        protocols.end()
    ));
    cluster.write_queue.start_group();
    end_session(cluster, now, name);
    cluster.record_event(now, EventKind::NodeDown, None, Some(name), error.message.clone());
    cluster.nodes.get_node_mut(name).refusal =
        Some(VersionRefusal { error: error.clone(), heard_at: now });
    Err(error)
}

/// The message of the node's refusal, if its process still tries to register.
pub fn find_active_refusal<'a>(term: &Term, node: &'a Node) -> Option<&'a str> {
    let refusal = node.refusal.as_ref()?;
    (term.get_sweep_time() < refusal.heard_at + term.get_node_timeout())
        .then_some(&refusal.error.message)
}
