//! Follows each disk as it is added, wiped, moved to another node or returned.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Instant;

use pipevol_api::{DiskAddition, DiskReport, DuplicateDisk, EventKind, Permissions};
use pipevol_protocol::{DiskId, VolumeId};

use super::Manager;
use super::records::{DiskRecord, UnconfirmedOrigin};
use super::recovery::is_from_first_release;
use super::state::{Disk, Node};

impl Node {
    fn has_disk_permission(&self, id: DiskId) -> bool {
        self.session.as_ref().is_some_and(|session| session.permitted_disks.contains(&id))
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

impl Manager {
    pub(super) fn apply_disk_reports(
        &mut self,
        now: Instant,
        name: &str,
        reports: Vec<DiskReport>,
    ) {
        let earlier_deletions = self.list_deletions(&self.nodes[name]);
        for id in self.nodes[name].disks.clone() {
            if !reports.iter().any(|report| report.id == id) {
                self.set_disk_report(id, None);
            }
        }
        self.track_disk_conflict(now, name, &reports);
        for report in reports {
            if self.find_duplicate(name, &report).is_none() {
                self.accept_disk_report(now, name, report);
            }
        }
        self.nodes[name].disks.clone().into_iter().for_each(|id| self.update_disk_health(now, id));
        if self.list_deletions(&self.nodes[name]) != earlier_deletions {
            self.notify_node(name);
        }
    }

    fn accept_disk_report(&mut self, now: Instant, name: &str, report: DiskReport) {
        let (id, previous) = (report.id, self.disks.get(&report.id));
        let previous_node =
            previous.map(|disk| &disk.record.node).filter(|node| *node != name).cloned();
        let is_in_use = previous.is_some_and(Disk::is_reachable) && previous_node.is_none();
        self.locate_disk(now, name, &report);
        if !is_in_use {
            self.get_disk_mut(id).lacked_permission =
                previous_node.is_none() && !self.nodes[name].has_disk_permission(id);
        }
        previous_node.iter().for_each(|node| _ = self.notify_node(node));
        self.set_disk_report(id, Some(report));
    }

    /// Whether the disk has yet to serve a volume, and yields to a node that has the stored permission.
    fn is_disk_provisional(&self, disk: &Disk) -> bool {
        (disk.record.unconfirmed_origin == Some(UnconfirmedOrigin::Provisional)
            || (disk.lacked_permission && disk.is_reachable()))
            && disk.volumes.iter().all(|id| self.recovery.is_recovering(*id))
    }

    /// Whether the record of the disk `id` is absent or restored, and so does not show which node has the original.
    fn lacks_current_record(&self, id: DiskId) -> bool {
        self.disks.get(&id).is_none_or(|disk| disk.record.is_restored())
    }

    /// Whether the record of the disk `id` may be from release 0.1.0, which stored no permissions. A
    /// recovery of its volumes counts every absent disk as a missing member instead.
    fn may_predate_permissions(&self, id: DiskId) -> bool {
        self.disks.contains_key(&id)
            && self.volumes.iter().any(|(id, volume)| {
                self.recovery.is_recovering(*id) && is_from_first_release(&volume.record.membership)
            })
    }

    /// The [`DiskRecord::unconfirmed_origin`] of the disk `id` once node `name` uses it.
    fn assess_disk_origin(&self, name: &str, id: DiskId) -> Option<UnconfirmedOrigin> {
        if self.lacks_current_record(id) {
            let has_permission = self.nodes[name].has_disk_permission(id);
            return (!has_permission).then_some(UnconfirmedOrigin::Provisional);
        }
        let disk = &self.disks[&id];
        (disk.record.unconfirmed_origin)
            .filter(|_| disk.record.node == name && self.is_disk_provisional(disk))
    }

    /// The [`DiskRecord::unverified_stores`] of the disk of `report` once node `name` uses it.
    fn list_unverified_stores(&self, name: &str, report: &DiskReport) -> BTreeSet<VolumeId> {
        let Some(previous) = self.disks.get(&report.id).map(|disk| &disk.record) else {
            return BTreeSet::new();
        };
        let has_permission = self.nodes[name].has_disk_permission(report.id);
        if previous.is_restored() && !has_permission && self.may_predate_permissions(report.id) {
            return report.volumes.clone();
        }
        let is_original = previous.node != name && has_permission;
        // A store may be absent from one report, and return.
        let is_unrecovered =
            |id: &VolumeId| self.recovery.is_recovering(*id) || !self.volumes.contains_key(id);
        let stores = previous.unverified_stores.iter().copied();
        stores.filter(|id| !is_original && is_unrecovered(id)).collect()
    }

    /// Ends the additions and removals that `reports` reflect, and drops the reports of removed disks.
    pub(super) fn track_disk_changes(&mut self, name: &str, reports: &mut Vec<DiskReport>) {
        let Some(session) = &mut self.get_node_mut(name).session else { return };
        let is_added =
            |addition: &mut DiskAddition| reports.iter().any(|report| report.path == addition.path);
        if session.disk_additions.extract_if(.., is_added).count() > 0 {
            self.notify_node(name);
        }
        for record in Vec::from_iter(self.iter_removed_disks(&self.nodes[name]).cloned()) {
            let updated = match reports.extract_if(.., |report| report.id == record.id).last() {
                // A restart can renumber the mount points, and the order names the path to drop.
                Some(DiskReport { path, .. }) => DiskRecord { path, ..record.clone() },
                None if self.nodes[name].find_open_error(&record.path).is_some() => continue,
                None => DiskRecord { retirement: None, ..record.clone() },
            };
            if updated != record {
                self.write_queue.start_group();
                self.store_disk(updated);
                self.notify_node(name);
            }
        }
    }

    pub(super) fn mark_disk_lost(&mut self, id: DiskId) {
        let record = &self.disks[&id].record;
        if !record.is_lost {
            self.store_disk(DiskRecord { is_lost: true, ..record.clone() });
        }
    }

    /// A disk that is in `data_dirs` and failed to open stays listed, so that its alert persists.
    /// A lost disk keeps its tombstones, which release its obsolete replicas if it returns.
    pub(super) fn mark_unconfigured_disks_lost(&mut self, now: Instant) {
        let unconfigured = self.disks.values().filter(|disk| {
            !disk.is_reachable() && !disk.record.is_lost && disk.volumes.is_empty() && {
                let session = self.nodes[&disk.record.node].session.as_ref();
                session.is_some_and(|session| session.reports_all_disks)
            }
        });
        for record in Vec::from_iter(unconfigured.map(|disk| disk.record.clone())) {
            let DiskRecord { id, node, path, .. } = record;
            let message = format!(
                "disk {id} at {path:?} is no longer listed, because it holds no replica and is not \
                 in the data_dirs of node {node}"
            );
            self.write_queue.start_group();
            self.mark_disk_lost(id);
            self.record_event(now, EventKind::DiskLost, None, Some(&node), message);
        }
    }

    /// If `disk` is out of reach, another node that waits to use a disk with its id.
    pub(super) fn find_duplicate_holder(&self, disk: &Disk) -> Option<&str> {
        let has_duplicate = |node: &&Node| {
            node.record.name != disk.record.node
                && node.find_duplicate_disk(disk.record.id).is_some()
        };
        let node = (!disk.is_reachable()).then(|| self.nodes.values().find(has_duplicate))??;
        Some(&node.record.name)
    }

    /// A copy of a data directory has the id of the original, which may be newer. So a disk changes its
    /// node only once the recorded one runs without it, or is removed. Where the metadata is old, what
    /// a manager last told node `name` takes the place of the record.
    fn find_other_owner(&self, name: &str, id: DiskId) -> Option<&str> {
        let session = self.nodes[name].session.as_ref()?;
        let disk = self.disks.get(&id);
        if let Some(owner) = session.duplicate_owners.get(&id)
            && disk.is_none_or(|disk| !disk.is_reachable() && disk.record.node != *owner)
            && self.nodes.get(owner).is_none_or(|node| node.may_serve_unlisted_disk(id))
        {
            return Some(owner);
        }
        let disk = disk?;
        let owner = self.get_disk_node(id);
        let has_moved = (self.is_revoked(&owner.record) || self.is_disk_provisional(disk))
            && session.permitted_disks.contains(&id);
        let may_have_disk =
            !disk.record.is_lost && !has_moved && (disk.is_reachable() || !owner.is_up());
        (disk.record.node != name && may_have_disk).then_some(&disk.record.node)
    }

    /// Why node `name` may not use the disk of `report`. If that has stores and no current record, only
    /// the node's stored permission shows that it is the original.
    fn find_duplicate(&self, name: &str, report: &DiskReport) -> Option<DuplicateDisk> {
        let DiskReport { id, path, volumes, .. } = report;
        let owner = self.find_other_owner(name, *id);
        let is_unknown = self.lacks_current_record(*id)
            && !volumes.is_empty()
            && !self.nodes[name].session.as_ref()?.permitted_disks.contains(id)
            && !self.may_predate_permissions(*id);
        (owner.is_some() || is_unknown).then(|| DuplicateDisk {
            id: *id,
            path: path.clone(),
            owner: owner.map(String::from),
            is_owner_unlisted: owner.is_none_or(|owner| !self.nodes.contains_key(owner)),
        })
    }

    /// The reports of the unused disks of `node` of which the metadata lists no original.
    pub(super) fn iter_unrecorded_disks<'a>(
        &'a self,
        node: &'a Node,
    ) -> impl Iterator<Item = &'a DiskReport> {
        let reports =
            node.session.iter().flat_map(|session| session.conflicting_disks.iter().flatten());
        reports.filter(|report| {
            let duplicate = node.find_duplicate_disk(report.id);
            duplicate.is_some_and(|duplicate| self.get_view().lacks_original(duplicate))
        })
    }

    /// How to use such a disk that has a store of `volume`.
    pub(super) fn advise_on_unrecorded_store(&self, volume: VolumeId) -> Option<String> {
        self.nodes.iter().find_map(|(name, node)| {
            let report =
                self.iter_unrecorded_disks(node).find(|report| report.volumes.contains(&volume))?;
            Some(format!("node {name}: {}", node.find_duplicate_disk(report.id)?))
        })
    }

    /// Whether the next heartbeat of `node` puts one of its duplicates into service.
    pub(super) fn is_disk_move_due(&self, node: &Node) -> bool {
        let mut reports =
            node.session.iter().flat_map(|session| session.conflicting_disks.iter().flatten());
        reports.any(|report| {
            node.unused_disks.contains(&report.id)
                && self.find_duplicate(&node.record.name, report).is_none()
        })
    }

    /// Puts the duplicate at `path` into service, if no `node remove` can name its owner.
    pub(super) fn adopt_duplicate_disk(&mut self, now: Instant, name: &str, path: &Path) {
        let Some(session) = self.nodes.get_mut(name).and_then(|node| node.session.as_mut()) else {
            return;
        };
        let mut duplicates = session.duplicate_disks.iter();
        if let Some(duplicate) = duplicates.find(|disk| disk.path == path && disk.is_owner_unlisted)
            && let Some(reports) = session.conflicting_disks.clone()
        {
            session.duplicate_owners.remove(&duplicate.id);
            session.permitted_disks.insert(duplicate.id);
            self.reapply_disk_reports(now, name, reports);
        }
    }

    /// Applies the earlier `reports` of a node with a duplicate. If that comes into use, its evidence counts at once.
    pub(super) fn reapply_disk_reports(
        &mut self,
        now: Instant,
        name: &str,
        reports: Vec<DiskReport>,
    ) {
        self.apply_disk_reports(now, name, reports);
        self.advance_recovery(now, false);
    }

    /// During a recovery, a node keeps a disk that old records place on an absent node: a controller
    /// may be using it.
    pub(super) fn build_permissions(&self, node: &Node) -> Permissions {
        let is_kept = |duplicate: &&DuplicateDisk| {
            (self.recovery.count_volumes() > 0
                || self.disks.get(&duplicate.id).is_some_and(|disk| disk.record.is_restored()))
                && node
                    .session
                    .as_ref()
                    .is_some_and(|session| session.permitted_disks.contains(&duplicate.id))
                && self
                    .disks
                    .get(&duplicate.id)
                    .is_none_or(|disk| !disk.is_reachable() || self.is_disk_provisional(disk))
        };
        let (kept, unused): (Vec<_>, Vec<_>) =
            node.list_duplicate_disks().iter().partition(is_kept);
        // The node stores a permission, and a later restore takes it for proof of the original.
        let is_unverified = |disk: &Disk| {
            // The entry of a store that has never returned must not withhold the permission.
            let is_pending =
                |id: &VolumeId| self.recovery.is_recovering(*id) || disk.reports_store(*id);
            disk.record.unverified_stores.iter().any(is_pending)
                && disk.volumes.iter().all(|id| self.recovery.is_recovering(*id))
        };
        let is_permitted = |disk: &Disk| disk.is_reachable() && !is_unverified(disk);
        let owned = node.disks.iter().copied().filter(|id| is_permitted(&self.disks[id]));
        Permissions {
            disks: owned.chain(kept.iter().map(|disk| disk.id)).collect(),
            revocations: self.revocations.clone(),
            duplicate_owners: unused
                .iter()
                .filter_map(|disk| Some((disk.id, disk.owner.clone()?)))
                .collect(),
            controller_serials: self.list_controller_serials(node),
            export_names: Default::default(),
        }
    }

    fn track_disk_conflict(&mut self, now: Instant, name: &str, reports: &[DiskReport]) {
        let duplicates =
            Vec::from_iter(reports.iter().filter_map(|report| self.find_duplicate(name, report)));
        let Some(session) = &mut self.get_node_mut(name).session else { return };
        session.conflicting_disks = (!duplicates.is_empty()).then(|| reports.to_vec());
        let previous = std::mem::replace(&mut session.duplicate_disks, duplicates.clone());
        self.get_node_mut(name).unused_disks = duplicates.iter().map(|disk| disk.id).collect();
        if previous != duplicates {
            self.recovery.handle_moved_disk(name);
            self.notify_node(name);
        }
        for duplicate in duplicates.iter().filter(|duplicate| !previous.contains(duplicate)) {
            self.write_queue.start_group();
            self.record_event(
                now,
                EventKind::DiskError,
                None,
                Some(name),
                format!("node {name}: {duplicate}"),
            );
        }
    }

    fn locate_disk(&mut self, now: Instant, name: &str, report: &DiskReport) {
        let (id, path) = (report.id, &report.path);
        let previous = self.disks.get(&id).map(|disk| &disk.record);
        let unmoved = previous.filter(|known| known.node == name && !known.is_lost);
        let record = DiskRecord {
            id,
            node: name.into(),
            path: path.clone(),
            is_lost: false,
            retirement: unmoved.and_then(|known| known.retirement),
            unconfirmed_origin: self.assess_disk_origin(name, id),
            unverified_stores: self.list_unverified_stores(name, report),
        };
        if previous == Some(&record) {
            return;
        }
        let was_lost = previous.map(|previous| previous.is_lost);
        self.write_queue.start_group();
        // A disk that only moved here says nothing about the one that it displaced.
        if was_lost != Some(false) {
            self.mark_displaced_disks_lost(now, &record);
        }
        self.store_disk(record);
        self.recovery.handle_moved_disk(name);
        if was_lost == Some(true) {
            let message = format!("lost disk {id} is back at {path:?} on node {name}");
            self.record_event(now, EventKind::DiskReturned, None, Some(name), message);
        }
    }

    fn mark_displaced_disks_lost(&mut self, now: Instant, replacement: &DiskRecord) {
        let DiskRecord { node, path, .. } = replacement;
        for id in self.nodes[node].disks.clone() {
            let disk = &self.disks[&id];
            if disk.record.path == *path && !disk.record.is_lost && !disk.is_reachable() {
                let message = format!(
                    "disk {id} at {path:?} on node {node} was wiped or replaced, and its {} \
                     replicas will be rebuilt; if it is only unmounted, mount it and restart the \
                     node",
                    disk.volumes.len()
                );
                self.mark_disk_lost(id);
                self.record_event(now, EventKind::DiskLost, None, Some(node), message);
            }
        }
    }

    pub(super) fn store_disk(&mut self, record: DiskRecord) {
        let id = record.id;
        self.write_queue.put_record(&record);
        let disk = self.disks.entry(id).or_insert_with(|| Disk::new(record.clone()));
        let previous = std::mem::replace(&mut disk.record, record.clone());
        self.get_node_mut(&previous.node).disks.remove(&id);
        self.get_node_mut(&record.node).disks.insert(id);
        self.rank_disk(id);
        for volume in self.disks[&id].volumes.clone() {
            self.notify_controller(volume);
            self.queue_repair(volume);
        }
    }

    pub(super) fn set_disk_report(&mut self, id: DiskId, report: Option<DiskReport>) {
        let disk = self.get_disk_mut(id);
        let was_reachable = disk.is_reachable();
        disk.report = report;
        if was_reachable != disk.is_reachable() {
            for volume in disk.volumes.clone() {
                self.restart_grace_period(volume, id);
                self.add_salvage_candidate(volume, id);
                self.queue_repair(volume);
            }
            self.withdraw_deletions(id);
            self.notify_node(&self.disks[&id].record.node.clone());
        }
        self.rank_disk(id);
    }
}
