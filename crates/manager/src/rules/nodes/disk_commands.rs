//! Adds, drains and removes the disks of a running node.

use std::path::{Component, Path};
use std::time::Instant;

use pipevol_api::{
    ApiError, AssignmentsVersion, DiskAddition, DrainProgress, ErrorCode, NodeRole,
    get_variant_name,
};

use super::Nodes;
use super::commands::measure_drain;
use super::disk_reports::adopt_duplicate_disk;
use super::disk_states::describe_disk;
use super::disks::{Disk, Disks, set_disk_report, store_disk};
use super::node::Node;
use super::sessions::{MAX_DISKS_PER_NODE, MAX_PATH_LENGTH};
use crate::rules::cluster::Cluster;
use crate::rules::commands::{DiskAction, Outcome};
use crate::rules::records::{DiskRecord, DiskRetirement};
use crate::rules::{recovery, volumes};

impl Disks {
    /// The removed disks that `node` may still have open.
    pub fn iter_removed_disks(&self, node: &Node) -> impl Iterator<Item = &DiskRecord> {
        node.disks.iter().map(|id| &self.by_id[id].record).filter(|record| record.is_removing())
    }

    /// A missing disk keeps its path, at which another disk can be mounted.
    fn list_matching_disks(
        &self,
        nodes: &Nodes,
        node: &str,
        path: &Path,
    ) -> Result<Vec<&Disk>, ApiError> {
        let disks = nodes.find_node(node)?.disks.iter().map(|id| &self.by_id[id]);
        Ok(disks.filter(|disk| disk.record.is_named_by(path) && !disk.record.is_lost).collect())
    }

    fn find_open_disk(&self, nodes: &Nodes, node: &str, path: &Path) -> Option<&Disk> {
        self.list_matching_disks(nodes, node, path)
            .ok()?
            .into_iter()
            .find(|disk| disk.is_reachable())
    }

    /// Gives [`ErrorCode::Pending`] while `node` closes a removed disk at `path`.
    fn require_closed(&self, node: &Node, path: &Path) -> Result<(), ApiError> {
        if node.session.as_ref().is_some_and(|session| session.supports_disk_changes)
            && self.iter_removed_disks(node).any(|record| record.is_named_by(path))
        {
            let message = format!("node {} has not closed disk {path:?} yet", node.record.name);
            return Err(ErrorCode::Pending.with_message(message));
        }
        Ok(())
    }
}

pub fn get_disk_drain_progress(
    cluster: &Cluster,
    node: &str,
    path: &Path,
) -> Result<DrainProgress, ApiError> {
    let disk = find_disk(cluster, node, path)?;
    if !disk.record.is_draining() {
        let message =
            format!("disk {path:?} is not draining; run {}", disk.record.format_command("drain"));
        return Err(ErrorCode::FailedPrecondition.with_message(message));
    }
    Ok(measure_disk_drain(cluster, disk))
}

pub(super) fn measure_disk_drain(cluster: &Cluster, disk: &Disk) -> DrainProgress {
    measure_drain(cluster, &cluster.nodes[&disk.record.node], &[disk.record.id].into())
}

pub fn execute_disk_action(
    cluster: &mut Cluster,
    now: Instant,
    node: &str,
    path: &Path,
    action: DiskAction,
) -> Result<(), ApiError> {
    let disk = if action == DiskAction::Add {
        adopt_duplicate_disk(cluster, now, node, path);
        let Some(disk) = cluster.disks.find_open_disk(&cluster.nodes, node, path) else {
            return order_disk_addition(cluster, node, path);
        };
        disk
    } else {
        find_disk(cluster, node, path)?
    };
    let create_refusal = |message| Err(ErrorCode::FailedPrecondition.with_message(message));
    let retirement = match action {
        DiskAction::Add if !disk.is_usable() => return create_refusal(disk.describe_health()),
        DiskAction::Add => None,
        DiskAction::Drain => Some(DiskRetirement::Draining),
        DiskAction::Remove => {
            if let Some(reason) =
                recovery::find_recovering_replica(cluster, &[disk.record.id].into())
            {
                return create_refusal(format!("cannot remove disk {path:?}: {reason}"));
            }
            if let Some(volume) =
                volumes::list_last_copies(cluster, &[disk.record.id].into()).first()
            {
                return create_refusal(format!(
                    "cannot remove disk {path:?}: it holds the last healthy replica of volume {}; run {}, or wait \
                     until another replica is healthy. If its data is gone for good, see `pipevol volume show`",
                    volume.name,
                    disk.record.format_command("drain")
                ));
            }
            Some(DiskRetirement::Removing)
        }
    };
    let is_removal = action == DiskAction::Remove;
    let record = DiskRecord {
        retirement,
        is_lost: is_removal,
        was_removed: is_removal,
        ..disk.record.clone()
    };
    if record.is_lost {
        // The next heartbeat without a report would apply these again.
        let session = cluster.nodes.get_node_mut(node).session.as_mut();
        if let Some(reports) = session.and_then(|session| session.conflicting_disks.as_mut()) {
            reports.retain(|report| report.id != record.id);
        }
        set_disk_report(cluster, record.id, None);
        cluster.nodes.notify_node(node);
    }
    store_disk(cluster, record);
    Ok(())
}

pub fn get_disk_outcome(
    cluster: &Cluster,
    name: &str,
    path: &Path,
    action: DiskAction,
) -> Result<Outcome, ApiError> {
    match action {
        DiskAction::Add => match cluster.disks.find_open_disk(&cluster.nodes, name, path) {
            Some(disk) => Ok(Outcome::Disk(describe_disk(cluster, disk))),
            None => Err(explain_unfinished_addition(cluster.nodes.find_node(name)?, path)),
        },
        DiskAction::Drain => get_disk_drain_progress(cluster, name, path).map(Outcome::Drain),
        DiskAction::Remove => cluster
            .disks
            .require_closed(cluster.nodes.find_node(name)?, path)
            .map(|()| Outcome::Done),
    }
}

fn find_disk<'a>(cluster: &'a Cluster, node: &str, path: &Path) -> Result<&'a Disk, ApiError> {
    match &cluster.disks.list_matching_disks(&cluster.nodes, node, path)?[..] {
        [disk] => Ok(disk),
        [] => Err(ErrorCode::NotFound
            .with_message(format!("node {node} has no disk at {path:?}; see `pipevol disk list`"))),
        disks => {
            let choices = disks.iter().map(|disk| {
                format!(
                    "{} ({})",
                    disk.record.id,
                    get_variant_name(&describe_disk(cluster, disk).state)
                )
            });
            Err(ErrorCode::FailedPrecondition.with_message(format!(
                "node {node} lists {} disks at {path:?}; in place of the path, pass {}",
                disks.len(),
                Vec::from_iter(choices).join(" or ")
            )))
        }
    }
}

/// The order is not stored. The node records a disk that it has added.
fn order_disk_addition(cluster: &mut Cluster, name: &str, path: &Path) -> Result<(), ApiError> {
    let node = cluster.nodes.find_node(name)?;
    validate_disk_path(path)?;
    cluster.disks.require_closed(node, path)?;
    let disk_count = node.disks.iter().filter(|id| !cluster.disks[id].record.is_lost).count();
    if let Some(reason) = find_addition_refusal_reason(node, disk_count) {
        return Err(ErrorCode::FailedPrecondition
            .with_message(format!("cannot add a disk to node {name}: {reason}")));
    }
    let version = AssignmentsVersion {
        term: cluster.term.get_options().term,
        counter: cluster.nodes.notify_node(name),
    };
    let session = cluster.nodes.get_node_mut(name).session.as_mut().expect("the node is up");
    session.disk_additions.retain(|addition| {
        session.failed_disk_additions.iter().all(|(failed, _)| failed != addition)
    });
    if session.disk_additions.iter().all(|addition| addition.path != path) {
        session.disk_additions.push(DiskAddition { path: path.into(), version });
    }
    Ok(())
}

fn validate_disk_path(path: &Path) -> Result<(), ApiError> {
    let has_parent_component = path.components().any(|component| component == Component::ParentDir);
    if path.is_absolute() && !has_parent_component && path.as_os_str().len() <= MAX_PATH_LENGTH {
        return Ok(());
    }
    Err(ErrorCode::InvalidArgument.with_message(format!(
        "a disk's path must be absolute, contain no \"..\", and have at most {MAX_PATH_LENGTH} bytes"
    )))
}

fn find_addition_refusal_reason(node: &Node, disk_count: usize) -> Option<String> {
    match node.session.as_ref().filter(|_| node.is_up()) {
        _ if node.record.role != NodeRole::Replica => Some("only replica nodes have disks".into()),
        None => Some("it is down; start it first".into()),
        Some(session) if !session.supports_disk_changes => {
            Some("its version is too old; upgrade it, or edit its data_dirs and restart it".into())
        }
        Some(session) => (disk_count + session.disk_additions.len() >= MAX_DISKS_PER_NODE)
            .then(|| format!("a node can have at most {MAX_DISKS_PER_NODE} disks")),
    }
}

fn explain_unfinished_addition(node: &Node, path: &Path) -> ApiError {
    let name = &node.record.name;
    let addition = node
        .session
        .iter()
        .flat_map(|session| &session.disk_additions)
        .find(|addition| addition.path == path);
    let mut failures = node.session.iter().flat_map(|session| &session.failed_disk_additions);
    let message = if let Some(duplicate) =
        node.list_duplicate_disks().iter().find(|disk| disk.path == path)
    {
        format!("node {name}: {duplicate}")
    } else if let Some((_, error)) = failures.find(|(failed, _)| Some(failed) == addition) {
        format!("node {name} cannot use {path:?}: {error}")
    } else if addition.is_some() {
        return ErrorCode::Pending.with_message(format!("node {name} has not opened {path:?} yet"));
    } else {
        format!(
            "node {name} lost its connection to the manager before it opened {path:?}; repeat the request"
        )
    };
    ErrorCode::FailedPrecondition.with_message(message)
}
