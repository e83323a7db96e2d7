//! Orders the running jobs, and ends them.
//!
//! A restore writes through an ordinary export of a volume with a temporary name, so every rule for lost writes applies
//! to it. It uses or deletes that volume only while [`VolumeRecord::is_restoring`] is set.

use std::collections::BTreeMap;
use std::time::Instant;

use pipevol_api::{
    ApiError, AttachRequest, ErrorCode, EventKind, JobAction, JobInfo, JobKind, JobOrder, JobState,
    JobStatus, PageQuery,
};
use pipevol_protocol::{Epoch, JobId, SnapshotId, SnapshotIdentity, View, VolumeId};
use serde::{Deserialize, Serialize};

use super::Backups;
use crate::rules::cluster::Cluster;
use crate::rules::commands::VolumeAction;
use crate::rules::descriptions::Page;
use crate::rules::records::{StoredRecord, VolumeRecord};
use crate::rules::volumes::{self, Volume};

/// How long a job is listed after its end.
const COMPLETED_RETENTION_MS: u64 = 600_000;
const FAILED_RETENTION_MS: u64 = 86_400_000;
const MAX_PAGE_LENGTH: usize = 1000;
const MAX_REASON_LENGTH: usize = 1000;

/// Changes when a volume may have lost flushed writes.
type History = (u64, Option<Epoch>);

pub(super) fn get_history(record: &VolumeRecord) -> History {
    (record.membership.salvage_count, record.membership.accepted_loss_epoch)
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Subject {
    Backup { snapshot: SnapshotIdentity, base: Option<SnapshotIdentity> },
    Restore { history: History },
}

#[derive(Serialize, Deserialize)]
pub(in crate::rules) struct JobRecord {
    /// Its status is stored when a restore advances, and at the end.
    pub(super) info: JobInfo,
    pub(super) volume_id: VolumeId,
    pub(super) subject: Subject,
    pub(super) request_id: Option<String>,
    #[serde(default)]
    pub(super) is_scheduled: bool,
    /// Unix time.
    pub(super) ended_at_ms: Option<u64>,
    /// The latest report of the controller node, until it is applied.
    #[serde(skip)]
    pub(super) report: Option<JobStatus>,
}

impl StoredRecord for JobRecord {
    fn get_key(&self) -> String {
        format!("backup-jobs/{}", self.info.id)
    }
}

impl JobRecord {
    pub(super) fn is_running(&self) -> bool {
        self.ended_at_ms.is_none()
    }

    pub(super) fn create_conflict_error(&self, action: &str) -> ApiError {
        ErrorCode::FailedPrecondition.with_message(format!(
            "cannot {action} during the {}; wait for it, or run `pipevol backup cancel {}`",
            self.describe_job(),
            self.info.id
        ))
    }

    fn describe_job(&self) -> String {
        let JobInfo { volume, snapshot, target, backup, .. } = &self.info;
        match self.info.kind {
            JobKind::Backup => format!("backup {backup} of {volume}@{snapshot} to target {target}"),
            JobKind::Restore => {
                format!("restore of backup {backup} from target {target} to volume {volume}")
            }
        }
    }

    /// Returns `None` while the restore's volume has no export that can write, and an error if the job cannot continue.
    fn plan_action(&self, volume: &Volume) -> Result<Option<JobAction>, &'static str> {
        let record = &volume.record;
        let is_salvaging = volume.salvage_count > record.membership.salvage_count;
        match self.subject {
            Subject::Backup { snapshot, base } => {
                let base = base.and_then(|base| Some((base, find_snapshot(record, base)?)));
                let snapshot = find_snapshot(record, snapshot).filter(|_| !is_salvaging);
                let snapshot =
                    snapshot.ok_or("its snapshot was deleted, or its volume was salvaged")?;
                Ok(Some(JobAction::Backup { snapshot, base }))
            }
            Subject::Restore { .. } if !record.is_restoring => Err(
                "the metadata was recovered, so the restore may have finished earlier; its volume is kept \
                 under another name",
            ),
            Subject::Restore { history } if is_salvaging || history != get_history(record) => {
                Err("its volume was salvaged")
            }
            Subject::Restore { .. } => {
                let export = record.find_export(View::Head).filter(|_| !record.has_failed_export());
                let start_offset = self.info.status.completed_bytes;
                Ok(export.map(|export| JobAction::Restore { export: export.spec.id, start_offset }))
            }
        }
    }

    fn advance_job(&mut self, cluster: &mut Cluster, now: Instant) {
        let id = self.volume_id;
        if cluster.is_record_suspect(id) {
            return;
        }
        let volume = cluster.volumes.get(&id).ok_or("its volume was deleted");
        // A metadata recovery has found the volume under the name that only this job can give it.
        if self.info.kind == JobKind::Restore
            && volume.is_ok_and(|volume| {
                !volume.record.is_restoring && volume.record.name == self.info.volume
            })
        {
            self.info.status.completed_bytes = self.info.size_bytes;
            return self.end_job(cluster, now, Ok(()));
        }
        match (volume.and_then(|volume| self.plan_action(volume)), self.report.take()) {
            (Err(reason), _) => self.end_job(cluster, now, Err(reason.into())),
            (Ok(Some(_)), Some(report)) => self.apply_report(cluster, now, report),
            (Ok(Some(_)), None) => {}
            // The writes since the last flush may be lost, and the restore repeats them.
            (Ok(None), _) => {
                cluster.write_queue.start_group();
                let result = [VolumeAction::Detach, VolumeAction::Attach(AttachRequest::default())]
                    .iter()
                    .try_for_each(|action| {
                        volumes::execute_volume_action(cluster, now, id, action)
                    });
                self.info.status.reason = result.err().map(|error| error.message);
            }
        }
    }

    fn apply_report(&mut self, cluster: &mut Cluster, now: Instant, mut report: JobStatus) {
        let previous_bytes = self.info.status.completed_bytes;
        let (state, reason) = (std::mem::take(&mut report.state), &mut report.reason);
        reason
            .iter_mut()
            .for_each(|text| text.truncate(text.floor_char_boundary(MAX_REASON_LENGTH)));
        report.completed_bytes =
            report.completed_bytes.max(previous_bytes).min(self.info.size_bytes);
        self.info.status = report;
        match (state, self.info.kind) {
            (JobState::Running, JobKind::Restore)
                if self.info.status.completed_bytes > previous_bytes =>
            {
                cluster.write_queue.start_group();
                cluster.write_queue.put_record(self);
            }
            (JobState::Running, _) => {}
            (JobState::Failed, _) => {
                let reason = self.info.status.reason.take().unwrap_or_default();
                self.end_job(cluster, now, Err(reason));
            }
            (JobState::Completed, JobKind::Backup) => self.end_job(cluster, now, Ok(())),
            (JobState::Completed, JobKind::Restore) => {
                cluster.write_queue.start_group();
                let result =
                    volumes::publish_volume(cluster, now, self.volume_id, &self.info.volume);
                self.end_job(cluster, now, result.map_err(|error| error.message));
            }
        }
    }

    pub(super) fn end_job(
        &mut self,
        cluster: &mut Cluster,
        now: Instant,
        result: Result<(), String>,
    ) {
        let (state, kind, message) = match &result {
            Ok(()) => (
                JobState::Completed,
                EventKind::BackupJobCompleted,
                format!("the {} is complete", self.describe_job()),
            ),
            Err(reason) => (
                JobState::Failed,
                EventKind::BackupJobFailed,
                format!("the {} has failed: {reason}", self.describe_job()),
            ),
        };
        (self.info.status.state, self.info.status.reason) = (state, result.err());
        self.ended_at_ms = Some(cluster.term.get_unix_time_ms(now));
        cluster.write_queue.start_group();
        cluster.write_queue.put_record(self);
        if !self.is_scheduled {
            cluster.record_event(now, kind, Some(self.volume_id), None, message);
        }
        if cluster.volumes.contains_key(&self.volume_id) {
            volumes::notify_controller(cluster, self.volume_id);
        }
    }

    /// Deletes the volume of a failed restore. Returns whether the record may be deleted too.
    fn clean_up_job(&self, cluster: &mut Cluster, now: Instant) -> bool {
        let (id, is_failed) = (self.volume_id, self.info.status.state == JobState::Failed);
        let record = cluster
            .volumes
            .find_record(id)
            .filter(|_| is_failed && self.info.kind == JobKind::Restore);
        if record.is_some_and(|record| record.is_restoring) {
            if !cluster.is_record_suspect(id) {
                cluster.write_queue.start_group();
                // The deletion is refused until the export has closed.
                let _ =
                    [VolumeAction::Detach, VolumeAction::Delete].iter().try_for_each(|action| {
                        volumes::execute_volume_action(cluster, now, id, action)
                    });
            }
            return false;
        }
        let retention_ms = if is_failed { FAILED_RETENTION_MS } else { COMPLETED_RETENTION_MS };
        self.ended_at_ms
            .is_some_and(|time_ms| time_ms + retention_ms <= cluster.term.get_unix_time_ms(now))
    }
}

fn find_snapshot(record: &VolumeRecord, identity: SnapshotIdentity) -> Option<SnapshotId> {
    let mut snapshots = record.snapshots.iter().rev();
    snapshots
        .find(|snapshot| record.get_snapshot_identity(snapshot) == identity)
        .map(|snapshot| snapshot.id)
}

impl Backups {
    pub(super) fn iter_running_jobs(&self) -> impl Iterator<Item = &JobRecord> {
        self.jobs.values().filter(|job| job.is_running())
    }

    /// By volume. A salvage and the removal of the orders that it invalidates reach the node together.
    pub fn list_orders(&self, cluster: &Cluster, node: &str) -> BTreeMap<VolumeId, Vec<JobOrder>> {
        let mut orders = BTreeMap::<_, Vec<_>>::new();
        for job @ JobRecord { info, volume_id, .. } in self.iter_running_jobs() {
            if let Some(volume) =
                cluster.volumes.get(volume_id).filter(|volume| volume.record.controller == node)
                && let Ok(Some(action)) = job.plan_action(volume)
                && let Ok(target) = self.get_target_spec(cluster, &info.target)
            {
                let JobInfo { id, backup, size_bytes, .. } = *info;
                orders.entry(*volume_id).or_default().push(JobOrder {
                    id,
                    target,
                    backup,
                    size_bytes,
                    action,
                });
            }
        }
        orders
    }

    pub fn handle_reports(
        &mut self,
        cluster: &mut Cluster,
        now: Instant,
        node: &str,
        reports: BTreeMap<JobId, JobStatus>,
    ) {
        for (id, report) in reports {
            if let Some(job) = self.jobs.get_mut(&id).filter(|job| job.is_running())
                && cluster
                    .volumes
                    .find_record(job.volume_id)
                    .is_some_and(|record| record.controller == node)
            {
                job.report = Some(report);
                job.advance_job(cluster, now);
            }
        }
    }

    pub fn sweep_jobs(&mut self, cluster: &mut Cluster, now: Instant) {
        self.jobs.retain(|_, job| {
            if job.is_running() {
                job.advance_job(cluster, now);
            } else if job.clean_up_job(cluster, now) {
                cluster.write_queue.start_group();
                cluster.write_queue.delete_record(job);
                return false;
            }
            true
        });
    }

    pub fn get_job(&self, id: JobId) -> Result<JobInfo, ApiError> {
        self.jobs.get(&id).map(|job| job.info.clone()).ok_or_else(|| {
            ErrorCode::NotFound
                .with_message(format!("job {id} does not exist; see `pipevol backup jobs`"))
        })
    }

    pub fn list_jobs(&self, query: &PageQuery) -> Page<JobInfo> {
        let after = query.after.as_ref().and_then(|text| text.parse::<JobId>().ok());
        let limit = query.limit.unwrap_or(MAX_PAGE_LENGTH).clamp(1, MAX_PAGE_LENGTH);
        let is_listed = |job: &&JobRecord| {
            Some(job.info.id) > after
                && query
                    .project
                    .as_ref()
                    .is_none_or(|project| project == pipevol_api::get_project(&job.info.volume))
        };
        let jobs = self.jobs.values().filter(is_listed).take(limit);
        let items = Vec::from_iter(jobs.map(|job| job.info.clone()));
        Page { next_after: items.get(limit - 1).map(|last| last.id.to_string()), items }
    }
}
