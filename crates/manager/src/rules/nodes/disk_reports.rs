//! Follows each disk as it is added, wiped, moved to another node or returned.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Instant;

use pipevol_api::{DiskAddition, DiskReport, DuplicateDisk, EventKind, Permissions};
use pipevol_protocol::{DiskId, VolumeId};

use super::Nodes;
use super::disk_states::update_disk_health;
use super::disks::{Disk, Disks, mark_disk_lost, set_disk_report, store_disk};
use super::node::Node;
use crate::rules::cluster::Cluster;
use crate::rules::records::{DiskRecord, DiskRetirement, UnconfirmedOrigin};
use crate::rules::recovery::{self, Recovery, is_from_first_release};
use crate::rules::tombstones;
use crate::rules::volumes::Volumes;

impl Node {
    fn has_disk_permission(&self, id: DiskId) -> bool {
        self.session.as_ref().is_some_and(|session| session.permitted_disks.contains(&id))
    }

    /// The stores on the disk `id` for which the node's stored permission does not vouch.
    fn iter_unverified_stores(&self, id: DiskId) -> impl Iterator<Item = VolumeId> {
        self.session
            .iter()
            .filter_map(move |session| session.unverified_stores.get(&id))
            .flatten()
            .copied()
    }

    /// Whether the node may be serving the disk `id`, which the metadata does not place on it.
    fn may_serve_unlisted_disk(&self, id: DiskId) -> bool {
        match self.session.as_ref().filter(|_| self.is_up()) {
            Some(session) => {
                session.permitted_disks.contains(&id) && self.unused_disks.contains(&id)
            }
            None => !self.record.is_removed(),
        }
    }
}

impl Disks {
    /// Whether the record of the disk `id` is absent or restored, and so does not show which node has the original.
    fn lacks_current_record(&self, id: DiskId) -> bool {
        self.by_id.get(&id).is_none_or(|disk| disk.record.is_restored())
    }

    /// Whether the record of the disk `id` may be from release 0.1.0, which stored no permissions. A
    /// recovery of its volumes counts every absent disk as a missing member instead.
    fn may_predate_permissions(&self, volumes: &Volumes, recovery: &Recovery, id: DiskId) -> bool {
        self.by_id.contains_key(&id)
            && volumes.iter().any(|(id, volume)| {
                recovery.is_recovering(*id) && is_from_first_release(&volume.record.membership)
            })
    }

    /// The [`DiskRecord::unconfirmed_origin`] of the disk `id` once node `name` uses it.
    fn assess_disk_origin(
        &self,
        nodes: &Nodes,
        recovery: &Recovery,
        name: &str,
        id: DiskId,
    ) -> Option<UnconfirmedOrigin> {
        if self.lacks_current_record(id) {
            let has_permission = nodes[name].has_disk_permission(id);
            return (!has_permission).then_some(UnconfirmedOrigin::Provisional);
        }
        let disk = &self.by_id[&id];
        (disk.record.unconfirmed_origin)
            .filter(|_| disk.record.node == name && is_disk_provisional(recovery, disk))
    }

    /// The [`DiskRecord::unverified_stores`] of the disk of `report` once node `name` uses it.
    fn list_unverified_stores(
        &self,
        nodes: &Nodes,
        volumes: &Volumes,
        recovery: &Recovery,
        name: &str,
        report: &DiskReport,
    ) -> BTreeSet<VolumeId> {
        let previous = self.by_id.get(&report.id).map(|disk| &disk.record);
        let has_permission = nodes[name].has_disk_permission(report.id);
        if previous.is_some_and(DiskRecord::is_restored)
            && !has_permission
            && self.may_predate_permissions(volumes, recovery, report.id)
        {
            return report.volumes.clone();
        }
        let recorded = previous.filter(|previous| previous.node == name || !has_permission);
        let recorded =
            recorded.into_iter().flat_map(|previous| &previous.unverified_stores).copied();
        let stored = nodes[name]
            .iter_unverified_stores(report.id)
            .filter(|_| self.lacks_current_record(report.id));
        // A store may be absent from one report, and return.
        let is_unrecovered =
            |id: &VolumeId| recovery.is_recovering(*id) || !volumes.contains_key(id);
        recorded.chain(stored).filter(is_unrecovered).collect()
    }

    /// The reports of the unused disks of `node` of which the metadata lists no original.
    pub fn iter_unrecorded_disks<'a>(
        &'a self,
        node: &'a Node,
    ) -> impl Iterator<Item = &'a DiskReport> {
        let reports =
            node.session.iter().flat_map(|session| session.conflicting_disks.iter().flatten());
        reports.filter(|report| {
            let duplicate = node.find_duplicate_disk(report.id);
            duplicate.is_some_and(|duplicate| self.lacks_original(duplicate))
        })
    }

    /// How to use such a disk that has a store of `volume`.
    pub fn advise_on_unrecorded_store(&self, nodes: &Nodes, volume: VolumeId) -> Option<String> {
        nodes.iter().find_map(|(name, node)| {
            let report =
                self.iter_unrecorded_disks(node).find(|report| report.volumes.contains(&volume))?;
            Some(format!("node {name}: {}", node.find_duplicate_disk(report.id)?))
        })
    }

    /// During a recovery, a node keeps a disk that old records place on an absent node: a controller
    /// may be using it.
    pub fn build_permissions(
        &self,
        nodes: &Nodes,
        recovery: &Recovery,
        node: &Node,
        known_counter: Option<u64>,
    ) -> Permissions {
        let iter_controllers = || nodes.iter_unknown_controllers(node, known_counter);
        let is_kept = |duplicate: &&DuplicateDisk| {
            (recovery.count_volumes() > 0
                || self.by_id.get(&duplicate.id).is_some_and(|disk| disk.record.is_restored()))
                && node
                    .session
                    .as_ref()
                    .is_some_and(|session| session.permitted_disks.contains(&duplicate.id))
                && self
                    .by_id
                    .get(&duplicate.id)
                    .is_none_or(|disk| !disk.is_reachable() || is_disk_provisional(recovery, disk))
        };
        let (kept, unused): (Vec<_>, Vec<_>) =
            node.list_duplicate_disks().iter().partition(is_kept);
        // A node of release 0.5.0 stores a permission without its unverified stores.
        let is_unverified = |disk: &Disk| {
            // The entry of a store that has never returned must not withhold the permission.
            let is_pending = |id: &VolumeId| recovery.is_recovering(*id) || disk.reports_store(*id);
            disk.record.unverified_stores.iter().any(is_pending)
                && disk.volumes.iter().all(|id| recovery.is_recovering(*id))
        };
        let is_permitted = |disk: &Disk| disk.is_reachable() && !is_unverified(disk);
        let owned = node.disks.iter().copied().filter(|id| is_permitted(&self.by_id[id]));
        let recorded =
            owned.clone().map(|id| (id, self.by_id[&id].record.unverified_stores.clone()));
        let stored =
            kept.iter().map(|disk| (disk.id, node.iter_unverified_stores(disk.id).collect()));
        Permissions {
            unverified_stores: recorded
                .chain(stored)
                .filter(|(_, stores)| !stores.is_empty())
                .collect(),
            disks: owned.chain(kept.iter().map(|disk| disk.id)).collect(),
            revocations: nodes.revocations.clone(),
            duplicate_owners: unused
                .iter()
                .filter_map(|disk| Some((disk.id, disk.owner.clone()?)))
                .collect(),
            controller_serials: iter_controllers()
                .map(|record| (record.name.clone(), record.serial))
                .collect(),
            controller_hosts: iter_controllers()
                .map(|record| (record.name.clone(), record.get_host()))
                .collect(),
            export_names: Default::default(),
        }
    }
}

impl Nodes {
    /// If `disk` is out of reach, another node that waits to use a disk with its id.
    pub fn find_duplicate_holder(&self, disk: &Disk) -> Option<&str> {
        let has_duplicate = |node: &&Node| {
            node.record.name != disk.record.node
                && node.find_duplicate_disk(disk.record.id).is_some()
        };
        let node = (!disk.is_reachable()).then(|| self.by_name.values().find(has_duplicate))??;
        Some(&node.record.name)
    }
}

pub(super) fn apply_disk_reports(
    cluster: &mut Cluster,
    now: Instant,
    name: &str,
    reports: Vec<DiskReport>,
) {
    let earlier_deletions = tombstones::list_deletions(cluster, &cluster.nodes[name]);
    for id in cluster.nodes[name].disks.clone() {
        if !reports.iter().any(|report| report.id == id) {
            set_disk_report(cluster, id, None);
        }
    }
    track_disk_conflict(cluster, now, name, &reports);
    for report in reports {
        if find_duplicate(cluster, name, &report).is_none() {
            accept_disk_report(cluster, now, name, report);
        }
    }
    cluster.nodes[name]
        .disks
        .clone()
        .into_iter()
        .for_each(|id| update_disk_health(cluster, now, id));
    if tombstones::list_deletions(cluster, &cluster.nodes[name]) != earlier_deletions {
        cluster.nodes.notify_node(name);
    }
}

fn accept_disk_report(cluster: &mut Cluster, now: Instant, name: &str, report: DiskReport) {
    let (id, previous) = (report.id, cluster.disks.get(&report.id));
    let previous_node =
        previous.map(|disk| &disk.record.node).filter(|node| *node != name).cloned();
    let is_in_use = previous.is_some_and(Disk::is_reachable) && previous_node.is_none();
    locate_disk(cluster, now, name, &report);
    if !is_in_use {
        cluster.disks.get_disk_mut(id).lacked_permission =
            previous_node.is_none() && !cluster.nodes[name].has_disk_permission(id);
    }
    previous_node.iter().for_each(|node| _ = cluster.nodes.notify_node(node));
    set_disk_report(cluster, id, Some(report));
}

/// Whether the disk has yet to serve a volume, and yields to a node that has the stored permission.
fn is_disk_provisional(recovery: &Recovery, disk: &Disk) -> bool {
    (disk.record.unconfirmed_origin == Some(UnconfirmedOrigin::Provisional)
        || (disk.lacked_permission && disk.is_reachable()))
        && disk.volumes.iter().all(|id| recovery.is_recovering(*id))
}

/// Repeats the removal of a disk that a change of the mounts has brought back, or ends it after an addition.
fn check_removed_disk(cluster: &mut Cluster, name: &str, report: &DiskReport) {
    let record = cluster.disks.get(&report.id).map(|disk| &disk.record);
    let Some(record) =
        record.filter(|record| record.was_removed && record.node == name && !record.is_removing())
    else {
        return;
    };
    let node = &cluster.nodes[name];
    let mut additions = node.session.iter().flat_map(|session| &session.disk_additions);
    // The node lost its permission with the disk, so a new one shows an addition that the record lacks.
    let is_added = additions.any(|addition| addition.path == report.path)
        || node.has_disk_permission(report.id);
    let record = match is_added {
        true => DiskRecord { was_removed: false, ..record.clone() },
        false => DiskRecord { retirement: Some(DiskRetirement::Removing), ..record.clone() },
    };
    cluster.write_queue.start_group();
    store_disk(cluster, record);
    cluster.nodes.notify_node(name);
}

/// Ends the additions and removals that `reports` reflect, and drops the reports of removed disks.
pub(super) fn track_disk_changes(cluster: &mut Cluster, name: &str, reports: &mut Vec<DiskReport>) {
    reports.iter().for_each(|report| check_removed_disk(cluster, name, report));
    let Some(session) = &mut cluster.nodes.get_node_mut(name).session else { return };
    let is_added =
        |addition: &mut DiskAddition| reports.iter().any(|report| report.path == addition.path);
    if session.disk_additions.extract_if(.., is_added).count() > 0 {
        cluster.nodes.notify_node(name);
    }
    for record in Vec::from_iter(cluster.disks.iter_removed_disks(&cluster.nodes[name]).cloned()) {
        let updated = match reports.extract_if(.., |report| report.id == record.id).last() {
            // A restart can renumber the mount points, and the order names the path to drop.
            Some(DiskReport { path, .. }) => DiskRecord { path, ..record.clone() },
            None if cluster.nodes[name].find_open_error(&record.path).is_some() => continue,
            None => DiskRecord { retirement: None, ..record.clone() },
        };
        if updated != record {
            cluster.write_queue.start_group();
            store_disk(cluster, updated);
            cluster.nodes.notify_node(name);
        }
    }
}

/// A disk that is in `data_dirs` and failed to open stays listed, so that its alert persists.
/// A lost disk keeps its tombstones, which release its obsolete replicas if it returns.
pub fn mark_unconfigured_disks_lost(cluster: &mut Cluster, now: Instant) {
    let unconfigured = cluster.disks.values().filter(|disk| {
        !disk.is_reachable() && !disk.record.is_lost && disk.volumes.is_empty() && {
            let session = cluster.nodes[&disk.record.node].session.as_ref();
            session.is_some_and(|session| session.reports_all_disks)
        }
    });
    for record in Vec::from_iter(unconfigured.map(|disk| disk.record.clone())) {
        let DiskRecord { id, node, path, .. } = record;
        let message = format!(
            "disk {id} at {path:?} is no longer listed, because it holds no replica and is not \
             in the data_dirs of node {node}"
        );
        cluster.write_queue.start_group();
        mark_disk_lost(cluster, id);
        cluster.record_event(now, EventKind::DiskLost, None, Some(&node), message);
    }
}

/// A copy of a data directory has the id of the original, which may be newer. So a disk changes its
/// node only once the recorded one runs without it, or is removed. Where the metadata is old, what
/// a manager last told node `name` takes the place of the record.
fn find_other_owner<'a>(cluster: &'a Cluster, name: &str, id: DiskId) -> Option<&'a str> {
    let session = cluster.nodes[name].session.as_ref()?;
    let disk = cluster.disks.get(&id);
    if let Some(owner) = session.duplicate_owners.get(&id)
        && disk.is_none_or(|disk| !disk.is_reachable() && disk.record.node != *owner)
        && cluster.nodes.get(owner).is_none_or(|node| node.may_serve_unlisted_disk(id))
    {
        return Some(owner);
    }
    let disk = disk?;
    let owner = cluster.get_disk_node(id);
    let has_moved = (cluster.nodes.is_revoked(&owner.record)
        || is_disk_provisional(&cluster.recovery, disk))
        && session.permitted_disks.contains(&id);
    let may_have_disk =
        !disk.record.is_lost && !has_moved && (disk.is_reachable() || !owner.is_up());
    (disk.record.node != name && may_have_disk).then_some(&disk.record.node)
}

/// Why node `name` may not use the disk of `report`. If that has stores and no current record, only
/// the node's stored permission shows that it is the original.
fn find_duplicate(cluster: &Cluster, name: &str, report: &DiskReport) -> Option<DuplicateDisk> {
    let DiskReport { id, path, volumes, .. } = report;
    let owner = find_other_owner(cluster, name, *id);
    let is_unknown = cluster.disks.lacks_current_record(*id)
        && !volumes.is_empty()
        && !cluster.nodes[name].session.as_ref()?.permitted_disks.contains(id)
        && !cluster.disks.may_predate_permissions(&cluster.volumes, &cluster.recovery, *id);
    (owner.is_some() || is_unknown).then(|| DuplicateDisk {
        id: *id,
        path: path.clone(),
        owner: owner.map(String::from),
        is_owner_unlisted: owner.is_none_or(|owner| !cluster.nodes.contains_key(owner)),
    })
}

/// Whether the next heartbeat of `node` puts one of its duplicates into service.
pub fn is_disk_move_due(cluster: &Cluster, node: &Node) -> bool {
    let mut reports =
        node.session.iter().flat_map(|session| session.conflicting_disks.iter().flatten());
    reports.any(|report| {
        node.unused_disks.contains(&report.id)
            && find_duplicate(cluster, &node.record.name, report).is_none()
    })
}

/// Puts the duplicate at `path` into service, if no `node remove` can name its owner.
pub(super) fn adopt_duplicate_disk(cluster: &mut Cluster, now: Instant, name: &str, path: &Path) {
    let Some(session) = cluster.nodes.by_name.get_mut(name).and_then(|node| node.session.as_mut())
    else {
        return;
    };
    let mut duplicates = session.duplicate_disks.iter();
    if let Some(duplicate) = duplicates.find(|disk| disk.path == path && disk.is_owner_unlisted)
        && let Some(reports) = session.conflicting_disks.clone()
    {
        session.duplicate_owners.remove(&duplicate.id);
        session.permitted_disks.insert(duplicate.id);
        reapply_disk_reports(cluster, now, name, reports);
    }
}

/// Applies the earlier `reports` of a node with a duplicate. If that comes into use, its evidence counts at once.
pub(super) fn reapply_disk_reports(
    cluster: &mut Cluster,
    now: Instant,
    name: &str,
    reports: Vec<DiskReport>,
) {
    apply_disk_reports(cluster, now, name, reports);
    recovery::advance_recovery(cluster, now, false);
}

fn track_disk_conflict(cluster: &mut Cluster, now: Instant, name: &str, reports: &[DiskReport]) {
    let duplicates =
        Vec::from_iter(reports.iter().filter_map(|report| find_duplicate(cluster, name, report)));
    let Some(session) = &mut cluster.nodes.get_node_mut(name).session else { return };
    session.conflicting_disks = (!duplicates.is_empty()).then(|| reports.to_vec());
    let previous = std::mem::replace(&mut session.duplicate_disks, duplicates.clone());
    cluster.nodes.get_node_mut(name).unused_disks = duplicates.iter().map(|disk| disk.id).collect();
    if previous != duplicates {
        cluster.recovery.handle_moved_disk(name);
        cluster.nodes.notify_node(name);
    }
    for duplicate in duplicates.iter().filter(|duplicate| !previous.contains(duplicate)) {
        cluster.write_queue.start_group();
        cluster.record_event(
            now,
            EventKind::DiskError,
            None,
            Some(name),
            format!("node {name}: {duplicate}"),
        );
    }
}

fn locate_disk(cluster: &mut Cluster, now: Instant, name: &str, report: &DiskReport) {
    let (id, path) = (report.id, &report.path);
    let previous = cluster.disks.get(&id).map(|disk| &disk.record);
    let unmoved = previous.filter(|known| known.node == name && !known.is_lost);
    let record = DiskRecord {
        id,
        node: name.into(),
        path: path.clone(),
        is_lost: false,
        was_removed: false,
        retirement: unmoved.and_then(|known| known.retirement),
        unconfirmed_origin: cluster.disks.assess_disk_origin(
            &cluster.nodes,
            &cluster.recovery,
            name,
            id,
        ),
        unverified_stores: cluster.disks.list_unverified_stores(
            &cluster.nodes,
            &cluster.volumes,
            &cluster.recovery,
            name,
            report,
        ),
    };
    if previous == Some(&record) {
        return;
    }
    let was_lost = previous.map(|previous| previous.is_lost);
    if previous.is_some_and(|previous| previous.unverified_stores != record.unverified_stores) {
        cluster.nodes.notify_node(name);
    }
    cluster.write_queue.start_group();
    // A disk that only moved here says nothing about the one that it displaced.
    if was_lost != Some(false) {
        mark_displaced_disks_lost(cluster, now, &record);
    }
    store_disk(cluster, record);
    cluster.recovery.handle_moved_disk(name);
    if was_lost == Some(true) {
        let message = format!("lost disk {id} is back at {path:?} on node {name}");
        cluster.record_event(now, EventKind::DiskReturned, None, Some(name), message);
    }
}

fn mark_displaced_disks_lost(cluster: &mut Cluster, now: Instant, replacement: &DiskRecord) {
    let DiskRecord { node, path, .. } = replacement;
    for id in cluster.nodes[node].disks.clone() {
        let disk = &cluster.disks[&id];
        if disk.record.path == *path && !disk.record.is_lost && !disk.is_reachable() {
            let message = format!(
                "disk {id} at {path:?} on node {node} was wiped or replaced, and its {} \
                 replicas will be rebuilt; if it is only unmounted, mount it and restart the \
                 node",
                disk.volumes.len()
            );
            mark_disk_lost(cluster, id);
            cluster.record_event(now, EventKind::DiskLost, None, Some(node), message);
        }
    }
}
