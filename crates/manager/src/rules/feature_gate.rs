//! The cluster's feature level. It rises once every node supports the next one, and never falls.
//!
//! Each node states its level when it registers, and its record keeps that. So a silent node holds the
//! level until it returns or is removed, also under another leader. A leader of release 0.5.0 stores no
//! level, which counts as the oldest.

use std::time::Instant;

use pipevol_api::{ApiError, ErrorCode, EventKind, NodeRole};
use pipevol_protocol::{CommitRequest, FeatureLevel};
use serde::{Deserialize, Serialize};

use super::cluster::Cluster;
use super::records::StoredRecord;

/// The record exists only above the oldest level, because release 0.5.0 refuses an unknown key.
pub const FEATURE_LEVEL_KEY: &str = "feature-level";
const MAX_NAMED_NODE_COUNT: usize = 5;

#[derive(Serialize, Deserialize)]
pub(super) struct FeatureLevelRecord {
    level: FeatureLevel,
}

impl StoredRecord for FeatureLevelRecord {
    fn get_key(&self) -> String {
        FEATURE_LEVEL_KEY.into()
    }
}

#[derive(Default)]
pub struct FeatureGate {
    level: FeatureLevel,
}

impl FeatureGate {
    pub fn load_record(&mut self, record: FeatureLevelRecord) {
        self.level = record.level;
    }

    pub fn get_level(&self) -> FeatureLevel {
        self.level
    }
}

/// Call this before a command stores or orders anything that `level` has added. `action` continues "cannot".
pub fn require_feature_level(
    cluster: &Cluster,
    level: FeatureLevel,
    action: &str,
) -> Result<(), ApiError> {
    if cluster.feature_gate.level >= level {
        return Ok(());
    }
    Err(match find_level_obstacle(cluster) {
        Some(obstacle) => ErrorCode::FailedPrecondition.with_message(format!(
            "cannot {action} before the cluster has feature level {level}: {obstacle}"
        )),
        None => ErrorCode::Pending.with_message("the cluster's feature level is about to rise"),
    })
}

/// Why the level is not the latest, and what to do.
pub fn find_level_obstacle(cluster: &Cluster) -> Option<String> {
    if cluster.feature_gate.level >= FeatureLevel::LATEST {
        return None;
    }
    let records = cluster.nodes.values().map(|node| &node.record);
    let mut records = records.filter(|record| !record.is_removed());
    let old_nodes =
        records.clone().filter(|record| record.registration.feature_level < FeatureLevel::LATEST);
    let old_names = Vec::from_iter(old_nodes.map(|record| record.name.as_str()));
    if !old_names.is_empty() {
        let (named, omitted) = old_names.split_at(old_names.len().min(MAX_NAMED_NODE_COUNT));
        let mut names = named.join(", ");
        if !omitted.is_empty() {
            names += &format!(" and {} more", omitted.len());
        }
        return Some(format!(
            "{names} last ran an earlier version; start version {} there, or run `pipevol node \
             remove` for a node that is gone",
            env!("CARGO_PKG_VERSION")
        ));
    }
    // Old or lost metadata does not list every node. Only a replica node shows that it is lost.
    if cluster.recovery.count_volumes() > 0
        || cluster.nodes.iter_unrecorded_nodes().next().is_some()
    {
        return Some("the metadata may lack nodes; see `pipevol metadata recover`".into());
    }
    let has_replica_node = records.any(|record| record.role == NodeRole::Replica);
    (!has_replica_node).then(|| "no replica node has registered; start one".into())
}

pub fn raise_level_if_due(cluster: &mut Cluster, now: Instant) {
    let level = FeatureLevel::LATEST;
    if cluster.feature_gate.level >= level
        || !cluster.are_records_checked()
        || find_level_obstacle(cluster).is_some()
    {
        return;
    }
    cluster.feature_gate.level = level;
    cluster.write_queue.start_group();
    cluster.write_queue.put_record(&FeatureLevelRecord { level });
    // The command of release 0.5.0 cannot list the events if one has a new kind.
    let message = format!("every node supports feature level {level}, so the cluster now has it");
    cluster.record_event(now, EventKind::NodeUp, None, None, message);
    cluster.nodes.notify_all_nodes();
}

/// Refuses a commit that may drop a value, or that adds one which another node may drop.
///
/// A controller needs no session to commit, so the request states its level. After a restore, the level
/// can be below that of a stored membership, whose volume must still evict.
pub fn check_commit_level(
    cluster: &Cluster,
    controller: &str,
    request: &CommitRequest,
) -> Result<(), ApiError> {
    let record = cluster.volumes.find_record(request.volume);
    let stored_level = record.map(|record| record.membership.get_min_feature_level());
    let level = cluster.feature_gate.level.max(stored_level.unwrap_or_default());
    if request.feature_level < level {
        return Err(ErrorCode::FailedPrecondition.with_message(format!(
            "node {controller} cannot commit, because it supports feature level {} and the volume \
             needs {level}; install version {} there and restart it",
            request.feature_level,
            env!("CARGO_PKG_VERSION")
        )));
    }
    let proposed_level = request.membership.get_min_feature_level();
    if proposed_level <= level || cluster.recovery.is_recovering(request.volume) {
        return Ok(());
    }
    require_feature_level(cluster, proposed_level, "commit this membership")
}
