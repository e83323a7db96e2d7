//! Snapshots and clones. Each change is stored as an intent, which the volume's controller
//! executes and then reports complete in a membership commit.

use std::time::Instant;

use pipevol_api::{ApiError, ErrorCode, ProjectUsage, SnapshotInfo, validate_name};
use pipevol_protocol::CatalogChange::{CreateSnapshot, DeleteSnapshot, Revert};
use pipevol_protocol::{
    Epoch, Intent, IntentAction, IntentId, MAX_SNAPSHOT_COUNT, Membership, SnapshotId,
    SnapshotIdentity, View, VolumeId,
};

use super::attachment::{attach_view, detach_view, get_attach_outcome};
use super::clones::start_clone;
use super::commands::{get_creation_outcome, get_volume_outcome};
use super::enforcement::require_available;
use super::{notify_controller, reconfigure_volume, remove_volume, update_volume};
use crate::rules::cluster::Cluster;
use crate::rules::commands::{Outcome, SnapshotAction, VolumeAction};
use crate::rules::records::{DeletionCause, SnapshotRecord, VolumeRecord};
use crate::rules::{images, projects, tombstones};

const MAX_PENDING_INTENTS: usize = 64;
/// Bounds [`VolumeRecord::refused_reverts`]. Every pending intent can be one.
const MAX_REFUSED_REVERTS: usize = MAX_PENDING_INTENTS;

impl VolumeRecord {
    /// The snapshots that are neither being created, alone or with a group, nor being deleted.
    pub fn iter_ready_snapshots(&self) -> impl Iterator<Item = &SnapshotRecord> {
        self.snapshots.iter().filter(|snapshot| {
            !snapshot.is_provisional
                && !self.is_pending(CreateSnapshot(snapshot.id))
                && !self.is_pending(DeleteSnapshot(snapshot.id))
        })
    }

    pub fn get_snapshot_size(&self, snapshot: &SnapshotRecord) -> u64 {
        snapshot.size_bytes.unwrap_or(self.size_bytes)
    }

    pub fn describe_snapshot(&self, snapshot: &SnapshotRecord) -> SnapshotInfo {
        SnapshotInfo {
            name: snapshot.name.clone(),
            created_at_ms: snapshot.created_at_ms,
            used_bytes: None,
            size_bytes: self.get_snapshot_size(snapshot),
            uri: self
                .find_export(View::Snapshot(snapshot.id))
                .and_then(|export| export.uri.clone()),
        }
    }

    /// Gives [`ErrorCode::Pending`] while the snapshot is being created.
    pub fn describe_created_snapshot(&self, name: &str) -> Result<SnapshotInfo, ApiError> {
        self.require_complete(name, |id| IntentAction::ChangeCatalog(CreateSnapshot(id)))?;
        self.require_complete(name, |snapshot| IntentAction::SyncName { snapshot })?;
        Ok(self.describe_snapshot(self.find_ready_snapshot(name)?))
    }

    /// Keeps each provisional snapshot under a name that promises no group. Lost metadata may have
    /// published it, or deleted another snapshot of its group.
    pub fn adopt_provisional_snapshots(&mut self) {
        for snapshot in self.snapshots.iter_mut().filter(|snapshot| snapshot.is_provisional) {
            (snapshot.name, snapshot.schedule) = (format_recovered_name(snapshot.id), None);
            (snapshot.is_provisional, snapshot.is_cut_confirmed) = (false, false);
        }
    }

    /// A salvage or a lossy recovery may continue from a replica that has other contents under the same id.
    pub fn get_snapshot_identity(&self, snapshot: &SnapshotRecord) -> SnapshotIdentity {
        let Membership { salvage_count, accepted_loss_epoch, .. } = self.membership;
        let creation = (snapshot.id, snapshot.created_at_ms, snapshot.creation_epoch);
        let text = serde_json::json!([self.id, creation, salvage_count, accepted_loss_epoch]);
        let digest = ring::digest::digest(&ring::digest::SHA256, text.to_string().as_bytes());
        SnapshotIdentity(u128::from_le_bytes(
            *digest.as_ref().first_chunk().expect("it has 32 bytes"),
        ))
    }

    /// The snapshots that are older than an exported one.
    pub fn list_base_snapshots(&self) -> Vec<(SnapshotId, String)> {
        let newest_view = self.exports.iter().map(|export| export.spec.view).max();
        let Some(View::Snapshot(newest)) = newest_view else { return Vec::new() };
        let older = self.iter_ready_snapshots().filter(|snapshot| snapshot.id < newest);
        older.map(|snapshot| (snapshot.id, snapshot.name.clone())).collect()
    }

    pub fn find_ready_snapshot(&self, name: &str) -> Result<&SnapshotRecord, ApiError> {
        self.iter_ready_snapshots().find(|snapshot| snapshot.name == name).ok_or_else(|| {
            ErrorCode::NotFound.with_message(format!(
                "snapshot {name:?} of volume {0} does not exist; see `pipevol snapshot list {0}`",
                self.name
            ))
        })
    }

    pub fn require_not_lost(&self, name: &str) -> Result<(), ApiError> {
        if !self.lost_snapshot_names.contains(name) {
            return Ok(());
        }
        Err(ErrorCode::FailedPrecondition.with_message(format!(
            "the replicas do not hold snapshot {0}@{name}, so nothing was changed; it was lost in \
             a salvage or a recovery, so run `pipevol snapshot delete {0}@{name}`",
            self.name
        )))
    }

    /// The error of the latest failed intent, if that was a clone. `subject` names what it should have created.
    pub fn describe_failed_clone(&self, subject: &str) -> Option<ApiError> {
        let cause = self.describe_clone_refusal(self.membership.failed_intent)?;
        let message = format!("{subject} was not created, because {cause}");
        Some(ErrorCode::FailedPrecondition.with_message(message))
    }

    /// Why `intent`, a clone of a snapshot that the replicas have, has failed.
    fn describe_clone_refusal(&self, intent: IntentId) -> Option<String> {
        let name = &self.name;
        if self.membership.no_space_intent == Some(intent) {
            return Some(format!(
                "a disk of volume {name} has no free space; free some and clone again; \
                 `pipevol node delete-orphans` deletes what the attempt has left"
            ));
        }
        if self.membership.io_error_intent == Some(intent) {
            return Some(format!(
                "a disk of volume {name} returned errors; `pipevol events` shows them; repair that disk and \
                 clone again; `pipevol node delete-orphans` deletes what the attempt has left"
            ));
        }
        (self.membership.lost_block_intent == Some(intent)).then(|| {
            format!(
                "volume {name} has unreadable blocks that its stale replica may restore, but not in a \
                 clone; start that replica's node or remove it, and clone again once \
                 `pipevol volume show {name}` lists no stale replica"
            )
        })
    }

    fn set_snapshot_lost(&mut self, id: SnapshotId, is_lost: bool) {
        let Some(snapshot) = self.snapshots.iter().find(|snapshot| snapshot.id == id) else {
            return;
        };
        self.lost_snapshot_names.remove(&snapshot.name);
        self.lost_snapshot_names.extend(is_lost.then(|| snapshot.name.clone()));
    }

    /// Gives [`ErrorCode::Pending`] while `action` is queued for the snapshot called `name`.
    fn require_complete(
        &self,
        name: &str,
        action: fn(SnapshotId) -> IntentAction,
    ) -> Result<(), ApiError> {
        let is_queued = |id| self.intents.iter().any(|intent| intent.action == action(id));
        if !self.snapshots.iter().any(|snapshot| snapshot.name == name && is_queued(snapshot.id)) {
            return Ok(());
        }
        Err(ErrorCode::Pending.with_message(format!(
            "the request for {0}@{name} is recorded, and continues in the background; see \
             `pipevol volume show {0}`",
            self.name
        )))
    }
}

pub fn execute_snapshot_action(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    name: &str,
    action: &SnapshotAction,
) -> Result<(), ApiError> {
    let record = &cluster.volumes[&id].record;
    let snapshot = record.find_ready_snapshot(name).map(|snapshot| snapshot.id);
    match action {
        SnapshotAction::Create => {
            validate_new_snapshot(cluster, now, id, name)?;
            add_snapshot(cluster, id, name, None, false);
            Ok(())
        }
        SnapshotAction::Attach(request) => {
            attach_view(cluster, now, id, View::Snapshot(snapshot?), request)
        }
        SnapshotAction::Detach => {
            snapshot.map(|snapshot| detach_view(cluster, id, View::Snapshot(snapshot)))
        }
        SnapshotAction::Revert => {
            let change = Revert(snapshot?);
            require_detached(record, View::Head, "revert")?;
            queue_intent(cluster, now, id, IntentAction::ChangeCatalog(change))
        }
        SnapshotAction::Clone { id: clone, name: clone_name } => {
            start_clone(cluster, now, id, name, *clone, clone_name)
        }
        SnapshotAction::Delete => delete_snapshot(cluster, now, id, snapshot?),
    }
}

pub fn delete_snapshot(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    snapshot: SnapshotId,
) -> Result<(), ApiError> {
    require_detached(
        &cluster.volumes[&id].record,
        View::Snapshot(snapshot),
        "delete the snapshot",
    )?;
    queue_intent(cluster, now, id, IntentAction::ChangeCatalog(DeleteSnapshot(snapshot)))
}

fn require_detached(
    record: &VolumeRecord,
    view: View,
    refused_action: &str,
) -> Result<(), ApiError> {
    record
        .find_export(view)
        .map_or(Ok(()), |export| Err(export.create_attached_error(refused_action)))
}

pub fn get_snapshot_outcome(
    cluster: &Cluster,
    now: Instant,
    volume_name: &str,
    name: &str,
    action: &SnapshotAction,
) -> Result<Outcome, ApiError> {
    let volume = cluster.volumes.find_volume(&cluster.recovery, volume_name);
    match action {
        SnapshotAction::Create => {
            volume?.record.describe_created_snapshot(name).map(Outcome::Snapshot)
        }
        SnapshotAction::Attach(_) => {
            let volume = volume?;
            get_attach_outcome(
                cluster,
                now,
                volume,
                View::Snapshot(volume.record.find_ready_snapshot(name)?.id),
            )
        }
        SnapshotAction::Detach => {
            get_volume_outcome(cluster, now, volume_name, &VolumeAction::Detach)
        }
        SnapshotAction::Revert => {
            let record = &volume?.record;
            record.require_complete(name, |id| IntentAction::ChangeCatalog(Revert(id)))?;
            record.require_not_lost(name).map(|()| Outcome::Done)
        }
        SnapshotAction::Clone { name: clone_name, .. } => {
            require_unfailed_clone(cluster, volume_name, name, clone_name)?;
            get_creation_outcome(cluster, now, clone_name)
        }
        SnapshotAction::Delete => {
            let deletion = |id| IntentAction::ChangeCatalog(DeleteSnapshot(id));
            volume?.record.require_complete(name, deletion).map(|()| Outcome::Done)
        }
    }
}

/// Explains why the clone of `volume_name@name` is gone, if the source has recorded a cause.
pub fn require_unfailed_clone(
    cluster: &Cluster,
    volume_name: &str,
    name: &str,
    clone_name: &str,
) -> Result<(), ApiError> {
    if cluster.volumes.volume_ids.contains_key(clone_name) {
        return Ok(());
    }
    let record = &cluster.volumes.find_volume(&cluster.recovery, volume_name)?.record;
    record.require_not_lost(name)?;
    let subject = format!("volume {clone_name}");
    let describe_base_failure = || {
        let identity = record.get_snapshot_identity(record.find_ready_snapshot(name).ok()?);
        let base = images::find_snapshot_base(cluster, identity)?;
        images::describe_failed_clone(cluster, base, &subject)
    };
    record.describe_failed_clone(&subject).or_else(describe_base_failure).map_or(Ok(()), Err)
}

/// Applies the intents that the stored membership completes. After a recovery there can be
/// several, because a store's description lags behind its membership. `epoch` is the last one that had
/// served before this commit. A higher fence on a clone's store thus proves that the record is old.
pub fn complete_intents(cluster: &mut Cluster, now: Instant, id: VolumeId, epoch: Epoch) {
    let completed_id = cluster.volumes[&id].record.membership.completed_intent;
    let is_complete = |intent: &mut Intent| intent.id <= completed_id;
    while let Some(intent) =
        cluster.volumes.get_volume_mut(id).record.intents.pop_front_if(is_complete)
    {
        apply_intent(cluster, now, id, intent, epoch);
    }
}

fn apply_intent(cluster: &mut Cluster, now: Instant, id: VolumeId, intent: Intent, epoch: Epoch) {
    let time_ms = cluster.term.get_unix_time_ms(now);
    let has_failed = cluster.volumes[&id].record.membership.failed_intent == intent.id;
    let is_refused_clone = cluster.volumes[&id].record.describe_clone_refusal(intent.id).is_some();
    update_volume(cluster, id, |record| match intent.action {
        _ if is_refused_clone => {}
        IntentAction::ChangeCatalog(CreateSnapshot(refused)) if has_failed => {
            record.snapshots.retain(|snapshot| snapshot.id != refused);
        }
        IntentAction::ChangeCatalog(CreateSnapshot(created)) => {
            for snapshot in record.snapshots.iter_mut().filter(|snapshot| snapshot.id == created) {
                (snapshot.created_at_ms, snapshot.size_bytes) = (time_ms, Some(record.size_bytes));
                snapshot.creation_epoch = Some(record.membership.epoch);
                snapshot.is_cut_confirmed =
                    snapshot.is_provisional && record.membership.group_intent == Some(intent.id);
            }
        }
        IntentAction::ChangeCatalog(DeleteSnapshot(deleted)) => {
            record.set_snapshot_lost(deleted, false);
            record.snapshots.retain(|snapshot| snapshot.id != deleted);
        }
        IntentAction::ChangeCatalog(Revert(snapshot)) => {
            record.set_snapshot_lost(snapshot, has_failed);
            record.refused_reverts.extend(has_failed.then_some(intent.id));
            if record.refused_reverts.len() > MAX_REFUSED_REVERTS {
                record.refused_reverts.pop_front();
            }
        }
        IntentAction::Clone { snapshot, .. } => record.set_snapshot_lost(snapshot, has_failed),
        IntentAction::ChangeCatalog(_)
        | IntentAction::CloneBase { .. }
        | IntentAction::Seed { .. }
        | IntentAction::SyncName { .. } => {}
    });
    notify_controller(cluster, id);
    if let IntentAction::Seed { volume, disk } = intent.action {
        images::complete_seed(cluster, now, id, (volume, disk));
    } else if let Some(clone) = intent.action.get_clone() {
        let record = cluster.volumes.get(&clone).map(|volume| &volume.record);
        // A clone that was recovered before its source is complete, and needs neither space nor blocks.
        if has_failed
            && record.is_some_and(|record| !is_refused_clone || record.clone_source.is_some())
        {
            // If this record is old, the clone exists and has data, so its stores stay.
            remove_volume(cluster, clone);
        } else {
            complete_clone(cluster, now, id, clone, epoch);
        }
    }
}

/// Names the snapshots that only the replicas know, so that an operator can use or delete them. A
/// salvage can bring back a deleted one, and the stores of release 0.1.0 know no names.
pub(super) fn name_unlisted_snapshots(cluster: &mut Cluster, now: Instant, id: VolumeId) {
    let volume = &cluster.volumes[&id];
    let record = &volume.record;
    let status = volume.get_status().filter(|status| status.revision >= record.membership.revision);
    let is_unknown = |id: &&SnapshotId| {
        record.snapshots.binary_search_by_key(*id, |snapshot| snapshot.id).is_err()
    };
    let unknown = status.into_iter().flat_map(|status| &status.snapshots).filter(is_unknown);
    let adopted: Vec<_> = unknown
        .map(|&id| SnapshotRecord {
            id,
            name: format_recovered_name(id),
            created_at_ms: cluster.term.get_unix_time_ms(now),
            ..Default::default()
        })
        .filter(|new| record.snapshots.iter().all(|snapshot| snapshot.name != new.name))
        .take(MAX_SNAPSHOT_COUNT.saturating_sub(record.snapshots.len()))
        .collect();
    if let Some(last_id) = adopted.iter().map(|snapshot| snapshot.id.0).max() {
        update_volume(cluster, id, |record| {
            record.last_id = record.last_id.max(last_id);
            record.snapshots.extend(adopted);
            record.snapshots.sort_by_key(|snapshot| snapshot.id);
        });
    }
}

fn format_recovered_name(id: SnapshotId) -> String {
    format!("recovered-{id}")
}

pub(super) fn queue_intent(
    cluster: &mut Cluster,
    now: Instant,
    id: VolumeId,
    action: IntentAction,
) -> Result<(), ApiError> {
    require_intent_capacity(cluster, now, id, 1).map(|()| add_intent(cluster, id, action))
}

/// Succeeds if the volume can queue `intent_count` more intents now.
pub(super) fn require_intent_capacity(
    cluster: &Cluster,
    now: Instant,
    id: VolumeId,
    intent_count: usize,
) -> Result<(), ApiError> {
    let volume = &cluster.volumes[&id];
    require_available(cluster, now, volume)?;
    if volume.record.intents.len() + intent_count > MAX_PENDING_INTENTS {
        return Err(ErrorCode::Pending.with_message(format!(
            "volume {} has {MAX_PENDING_INTENTS} unfinished snapshot requests; try again later",
            volume.record.name
        )));
    }
    Ok(())
}

fn add_intent(cluster: &mut Cluster, id: VolumeId, action: IntentAction) {
    update_volume(cluster, id, |record| {
        let intent = Intent { id: IntentId(record.allocate_id()), action };
        record.intents.push_back(intent);
    });
    notify_controller(cluster, id);
}

pub fn validate_new_snapshot(
    cluster: &Cluster,
    now: Instant,
    id: VolumeId,
    name: &str,
) -> Result<(), ApiError> {
    validate_name("snapshot", name)?;
    let record = &cluster.volumes[&id].record;
    if let Some(snapshot) = record.snapshots.iter().find(|snapshot| snapshot.name == name) {
        if snapshot.is_provisional {
            require_available(cluster, now, &cluster.volumes[&id])?;
            return Err(ErrorCode::Pending.with_message(format!(
                "snapshot {}@{name} belongs to an unfinished snapshot group",
                record.name
            )));
        }
        return Err(ErrorCode::AlreadyExists.with_message(format!(
            "snapshot {}@{name} already exists; choose another name",
            record.name
        )));
    }
    if record.snapshots.len() >= MAX_SNAPSHOT_COUNT {
        return Err(ErrorCode::FailedPrecondition.with_message(format!(
            "volume {} has the maximum of {MAX_SNAPSHOT_COUNT} snapshots; delete one first",
            record.name
        )));
    }
    images::require_user_volume(record, "take a snapshot of")?;
    projects::require_quota(
        cluster,
        &record.name,
        ProjectUsage { snapshot_count: 1, ..Default::default() },
    )?;
    require_intent_capacity(cluster, now, id, 1)
}

/// Call [`validate_new_snapshot`] first. A snapshot has the id of the intent that creates it.
pub fn add_snapshot(
    cluster: &mut Cluster,
    id: VolumeId,
    name: &str,
    schedule: Option<&str>,
    is_provisional: bool,
) -> SnapshotId {
    let snapshot_id = SnapshotId(cluster.volumes[&id].record.get_next_id());
    add_intent(cluster, id, IntentAction::ChangeCatalog(CreateSnapshot(snapshot_id)));
    let snapshot = SnapshotRecord {
        id: snapshot_id,
        name: name.into(),
        schedule: schedule.map(String::from),
        is_provisional,
        ..Default::default()
    };
    update_volume(cluster, id, |record| record.snapshots.push(snapshot));
    snapshot_id
}

/// The snapshots of one group get the same time. A recovery knows only what the nodes have stored, so the creation
/// stays pending until the members have the name.
pub fn publish_snapshot(cluster: &mut Cluster, now: Instant, id: VolumeId, published: SnapshotId) {
    let time_ms = cluster.term.get_unix_time_ms(now);
    update_volume(cluster, id, |record| {
        for snapshot in record.snapshots.iter_mut().filter(|snapshot| snapshot.id == published) {
            (snapshot.is_provisional, snapshot.is_cut_confirmed) = (false, false);
            snapshot.created_at_ms = time_ms;
        }
    });
    add_intent(cluster, id, IntentAction::SyncName { snapshot: published });
}

/// The clone is placed on every disk of its source. Those outside the healthy set may hold a store
/// from an interrupted attempt or, if this record is old, the clone's latest writes.
pub(super) fn complete_clone(
    cluster: &mut Cluster,
    now: Instant,
    source_id: VolumeId,
    id: VolumeId,
    epoch: Epoch,
) {
    let source = &cluster.volumes[&source_id].record;
    let disks = Vec::from_iter(source.iter_disks());
    if !cluster.volumes.contains_key(&id) {
        for disk in disks {
            if !cluster.tombstones.contains_key(&(disk, id)) {
                tombstones::create_tombstone(
                    cluster,
                    now,
                    disk,
                    id,
                    DeletionCause::UnfinishedClone,
                );
            }
        }
        return;
    }
    // A clone that was recovered before its source has its own membership.
    if cluster.volumes[&id].record.clone_source != Some(source_id) {
        return;
    }
    let healthy_set = source.membership.healthy_set.clone();
    // Under a record that may be old, the clone may have completed earlier and rebuilt any replica.
    let is_new = !cluster.is_record_suspect(source_id) && !cluster.recovery.is_recovering(id);
    let replicas = Vec::from_iter(disks.into_iter().map(|disk| {
        let is_queued =
            is_new && !healthy_set.contains(&disk) && !cluster.disks[&disk].reports_store(id);
        cluster.volumes[&id].record.build_replica(disk, is_queued)
    }));
    let shard_count = cluster.volumes[&id].record.shard_count;
    cluster.volumes.store_membership(
        &cluster.term,
        &mut cluster.write_queue,
        id,
        Membership::for_clone(healthy_set, shard_count, epoch),
    );
    cluster.volumes.get_volume_mut(id).last_available_at = now;
    reconfigure_volume(cluster, now, id, |record| {
        record.clone_source = None;
        record.replicas = replicas;
    });
    cluster.repair.queue_repair(&cluster.volumes, id);
}
