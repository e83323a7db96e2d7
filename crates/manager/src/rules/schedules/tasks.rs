//! The steps of one task. Each can be repeated, also by another leader.

use std::time::Instant;

use pipevol_api::{ApiError, BackupState, ErrorCode, GroupMember, ScheduleSpec};
use pipevol_backup::BackupSummary;
use pipevol_protocol::{SnapshotId, View, VolumeId};

use super::Schedules;
use crate::rules::backups::Backups;
use crate::rules::cluster::Cluster;
use crate::rules::records::{SnapshotRecord, VolumeRecord};
use crate::rules::snapshot_groups::SnapshotGroups;
use crate::rules::{recovery, volumes};

#[derive(Clone, Debug)]
pub struct ScheduledTask {
    pub schedule: String,
    pub target: Option<String>,
    /// Never empty, and in the order of `members`.
    pub volumes: Vec<VolumeId>,
    pub members: Vec<GroupMember>,
}

impl ScheduledTask {
    pub(super) fn new(
        cluster: &Cluster,
        spec: &ScheduleSpec,
        snapshot: &str,
        volumes: Vec<VolumeId>,
    ) -> Self {
        let build_member = |id| GroupMember {
            volume: cluster.volumes[id].record.name.clone(),
            snapshot: snapshot.into(),
        };
        let members = volumes.iter().map(build_member).collect();
        Self { schedule: spec.name.clone(), target: spec.target.clone(), volumes, members }
    }

    pub fn get_snapshot_name(&self) -> &str {
        &self.members[0].snapshot
    }

    fn is_creator(&self, snapshot: &SnapshotRecord) -> bool {
        snapshot.schedule.as_ref() == Some(&self.schedule)
    }

    /// Fails if a volume was deleted or renamed, so that its name cannot select another.
    fn list_records<'a>(
        &self,
        cluster: &'a Cluster,
        now: Instant,
    ) -> Result<Vec<&'a VolumeRecord>, ApiError> {
        let find_record = |(id, GroupMember { volume: name, .. }): (&VolumeId, &GroupMember)| {
            let record = cluster.volumes.find_record(*id).filter(|record| record.name == *name);
            let record = record.ok_or_else(|| {
                ErrorCode::NotFound
                    .with_message(format!("volume {name} was deleted during the run"))
            })?;
            recovery::require_recovered(cluster, now, *id, false).map(|()| record)
        };
        self.volumes.iter().zip(&self.members).map(find_record).collect()
    }

    /// Requests the snapshots, unless an earlier attempt has.
    pub(super) fn start_snapshots(
        &self,
        cluster: &mut Cluster,
        groups: &mut SnapshotGroups,
        now: Instant,
    ) -> Result<(), ApiError> {
        let has_snapshot = |record: &&VolumeRecord| {
            record.snapshots.iter().any(|snapshot| {
                snapshot.name == self.get_snapshot_name()
                    && self.is_creator(snapshot)
                    && !snapshot.is_provisional
            })
        };
        if self.list_records(cluster, now)?.iter().all(has_snapshot)
            || groups.is_running(&self.members)
        {
            return Ok(());
        }
        cluster.write_queue.start_group();
        groups.create_group(cluster, now, &self.members, Some(&self.schedule))
    }

    /// Deletes the task's own snapshots. Without a backup they are no base, and would accumulate during an outage.
    pub(super) fn discard_snapshots(
        &self,
        cluster: &mut Cluster,
        backups: &Backups,
        now: Instant,
    ) -> Result<(), ApiError> {
        self.delete_snapshots(cluster, backups, now, |_, snapshots| {
            snapshots.retain(|snapshot| snapshot.name == self.get_snapshot_name())
        })
    }

    /// `select` gets the schedule's snapshots of one volume, oldest first, and leaves those to delete.
    fn delete_snapshots(
        &self,
        cluster: &mut Cluster,
        backups: &Backups,
        now: Instant,
        select: impl Fn(&VolumeRecord, &mut Vec<&SnapshotRecord>),
    ) -> Result<(), ApiError> {
        let mut deletions = Vec::<(VolumeId, SnapshotId)>::new();
        for record in self.list_records(cluster, now)? {
            let mut snapshots = Vec::from_iter(
                record.iter_ready_snapshots().filter(|snapshot| self.is_creator(snapshot)),
            );
            select(record, &mut snapshots);
            // One that is in use is left to a later run.
            snapshots.retain(|snapshot| {
                record.find_export(View::Snapshot(snapshot.id)).is_none()
                    && !backups.has_running_backup(record.id, &snapshot.name)
            });
            deletions.extend(snapshots.iter().map(|snapshot| (record.id, snapshot.id)));
        }
        deletions.into_iter().try_for_each(|(id, snapshot)| {
            cluster.write_queue.start_group();
            volumes::delete_snapshot(cluster, now, id, snapshot)
        })
    }
}

impl Schedules {
    /// Returns `None` if the schedule was deleted since the task started.
    pub fn get_keep_count(
        &self,
        cluster: &Cluster,
        now: Instant,
        task: &ScheduledTask,
    ) -> Result<Option<usize>, ApiError> {
        let record = self.records.get(&task.schedule);
        let Some(record) = record.filter(|record| record.has_run(task.get_snapshot_name())) else {
            return Ok(None);
        };
        let is_recovered =
            |volume: &&VolumeRecord| volume.recovery_order >= Some(record.creation_order);
        if task.list_records(cluster, now)?.iter().any(is_recovered) {
            return Err(ErrorCode::FailedPrecondition.with_message(format!(
                "the run is complete, but deletes nothing, because the metadata was recovered and schedule {} may \
                 have been changed since; delete the schedule and create it again",
                task.schedule
            )));
        }
        Ok(Some(record.spec.keep_count as usize))
    }

    /// Call it once the task's snapshots, and its backups if it has a target, are complete. An earlier snapshot that
    /// has one of `stored_backups` expires at once, because the next increment has a newer base.
    pub fn delete_expired_snapshots(
        &self,
        cluster: &mut Cluster,
        backups: &Backups,
        now: Instant,
        task: &ScheduledTask,
        stored_backups: &[BackupSummary],
    ) -> Result<(), ApiError> {
        let Some(keep_count) = self.get_keep_count(cluster, now, task)? else { return Ok(()) };
        let complete = stored_backups.iter().filter(|backup| backup.state == BackupState::Complete);
        let identities = Vec::from_iter(
            complete.filter_map(|backup| Some(backup.record.as_ref()?.source.identity)),
        );
        task.delete_snapshots(cluster, backups, now, |record, snapshots| {
            let own_index =
                snapshots.iter().position(|snapshot| snapshot.name == task.get_snapshot_name());
            snapshots.truncate(own_index.unwrap_or(0));
            let mut recent = snapshots.split_off(snapshots.len().saturating_sub(keep_count - 1));
            recent.retain(|snapshot| identities.contains(&record.get_snapshot_identity(snapshot)));
            snapshots.extend(recent);
        })
    }
}
