//! Which controller nodes may serve a volume in recovery mode without the manager's knowledge.
//!
//! The volume may have moved to any of them since its reported replicas were last members, and the
//! metadata may not list that node. So each replica node stores the names of all controller nodes.

use std::collections::BTreeSet;

use pipevol_api::{ApiError, ErrorCode, NodeRole};

use super::assessment::Assessment;
use super::usage::iter_assessments;
use crate::rules::cluster::Cluster;
use crate::rules::nodes::{Node, Nodes};
use crate::rules::warm_up::WarmUp;

/// A silent controller may serve from the missing members, through which alone it could be fenced.
pub(super) fn require_reporting_controllers(
    warm_up: &WarmUp,
    nodes: &Nodes,
    assessment: &Assessment,
    action: &str,
) -> Result<(), ApiError> {
    let replaced = nodes.iter_controllers().filter(|record| {
        record.has_untracked_host || record.unfenced_volumes.contains(&assessment.id)
    });
    let replaced_names = Vec::from_iter(replaced.map(|record| record.name.as_str())).join(" ");
    if !replaced_names.is_empty() {
        return Err(ErrorCode::FailedPrecondition.with_message(format!(
            "cannot {action} volume {}: a controller node has rebooted or has a new host, and its \
             earlier host may still serve its clients. Start or reconnect the missing replicas. Or \
             make sure that no earlier host runs, and run `pipevol node confirm-host {replaced_names}`; \
             then repeat this command",
            assessment.get_name()
        )));
    }
    let is_silent = |name: &&String| {
        nodes.get(*name).is_none_or(|node| !node.is_up() && !nodes.is_revoked(&node.record))
    };
    let listed = nodes.iter_controllers().map(|record| &record.name);
    let unreported = listed.filter(|name| !warm_up.has_reported(name));
    let names = assessment.iter_named_controllers().chain(unreported);
    let names = names.filter(is_silent).chain(iter_reported_controllers(nodes));
    let mut silent_names = BTreeSet::from_iter(names).into_iter();
    let Some(name) = silent_names.next() else { return Ok(()) };
    let others = match silent_names.len() {
        0 => String::new(),
        count => format!(". Other such nodes: {count}"),
    };
    Err(ErrorCode::FailedPrecondition.with_message(format!(
        "cannot {action} volume {}: node {name} is down or cut off from the manager, and may still \
         serve its clients. Start or reconnect that node, or stop it for good and run `pipevol node \
         remove {name}`; then repeat this command{others}",
        assessment.get_name()
    )))
}

/// Whether `name` is a controller node whose current credential the metadata lacks.
pub fn is_unlisted_controller(cluster: &Cluster, name: &str) -> bool {
    let is_named =
        |assessment: Assessment| assessment.iter_named_controllers().any(|other| other == name);
    iter_reported_controllers(&cluster.nodes).any(|other| other == name)
        || (!cluster.nodes.contains_key(name) && iter_assessments(cluster).any(is_named))
}

/// The controller reporters that have a valid credential of which the metadata has no record.
fn iter_reported_controllers(nodes: &Nodes) -> impl Iterator<Item = &String> {
    let reporters = nodes.values().filter(|node| !nodes.is_revoked(&node.record));
    let unlisted =
        reporters.flat_map(|node| &node.unlisted_controllers).filter(|(name, serial)| {
            let is_outdated = |Node { record, .. }: &Node| {
                record.role == NodeRole::Controller && nodes.is_revoked(record)
            };
            nodes.get(*name).is_none_or(is_outdated) && **serial >= nodes.get_min_serial(name)
        });
    unlisted.map(|(name, _)| name)
}

impl<'a> Assessment<'a> {
    fn iter_named_controllers(&self) -> impl Iterator<Item = &'a String> + use<'a> {
        let records = self.record.into_iter().chain(self.description);
        records.flat_map(|record| record.unfenced_nodes.iter().chain([&record.controller]))
    }
}
