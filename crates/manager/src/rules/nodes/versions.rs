//! Refuses the nodes that have no protocol version in common with this manager.

use std::ops::RangeInclusive;
use std::time::Instant;

use pipevol_api::{ApiError, ErrorCode, EventKind, NodeReport, validate_name};
use pipevol_protocol::{PROTOCOL_VERSIONS, ProtocolVersion};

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
    cluster.nodes.get_node_mut(name).protocol_version = ProtocolVersion(*protocols.end());
    if PROTOCOL_VERSIONS.into_iter().any(|version| protocols.contains(&version)) {
        return Ok(());
    }
    let own_release = env!("CARGO_PKG_VERSION");
    let error = ErrorCode::FailedPrecondition.with_message(format!(
        "node {name} is refused, because it runs {} and the manager runs {}; its data is \
         unaffected, so install version {own_release} there and restart it",
        describe_version(release.unwrap_or("unknown"), &protocols),
        describe_version(own_release, &PROTOCOL_VERSIONS)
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

fn describe_version(release: &str, protocols: &RangeInclusive<u16>) -> String {
    format!("version {release} (protocol {})", protocols.end())
}
