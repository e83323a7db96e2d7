//! Starts and cancels jobs, and refuses the commands that would break one.

use std::time::Instant;

use pipevol_api::{
    ApiError, AttachRequest, CreateBackupRequest, CreateVolumeRequest, ErrorCode, Event, EventKind,
    JobInfo, JobKind, JobStatus, REQUEST_ID_HEADER, RestoreRequest, format_full_name, get_project,
};
use pipevol_backup::{BackupRecord, SnapshotDescription};
use pipevol_protocol::{JobId, SnapshotIdentity, VolumeId};

use super::Backups;
use super::jobs::{JobRecord, Subject, get_history};
use crate::rules::cluster::Cluster;
use crate::rules::commands::{Operation, SnapshotAction, VolumeAction};
use crate::rules::{recovery, volumes};

const MAX_JOBS_PER_VOLUME: usize = 4;

pub struct RequestOrigin {
    pub actor: String,
    pub request_id: Option<String>,
}

impl RequestOrigin {
    /// Starts a group of writes.
    pub(super) fn record_audit_event(&self, cluster: &mut Cluster, now: Instant, message: String) {
        cluster.write_queue.start_group();
        let (actor, request_id) = (Some(self.actor.clone()), self.request_id.clone());
        let event = Event {
            actor,
            request_id,
            ..cluster.build_event(now, EventKind::Audit, None, None, message)
        };
        cluster.event_log.append_event(event, &mut cluster.write_queue);
    }

    pub(super) fn is_executed(&self, cluster: &Cluster, message: &str) -> bool {
        let event = self.request_id.as_ref().and_then(|id| cluster.event_log.find_request(id));
        event.is_some_and(|event| event.message == message)
    }
}

pub enum BackupOrigin<'a> {
    Request(&'a RequestOrigin),
    /// Only its run has events, because those of a fleet's jobs would displace all others.
    Schedule(&'a str),
}

/// The arguments of [`pipevol_backup::Repository::start_backup`].
pub struct BackupPlan {
    pub source: SnapshotDescription,
    pub candidates: Vec<SnapshotIdentity>,
}

impl Backups {
    /// The job that an earlier attempt of the request has started. `volume` and `kind` are those of the request.
    pub fn find_requested_job(
        &self,
        origin: &RequestOrigin,
        kind: JobKind,
        volume: &str,
    ) -> Result<Option<JobInfo>, ApiError> {
        let mut jobs = self.jobs.values().filter(|_| origin.request_id.is_some());
        match jobs.find(|job| job.request_id == origin.request_id).map(|job| &job.info) {
            Some(info) if (info.kind, &*info.volume) != (kind, volume) => {
                Err(ErrorCode::InvalidArgument.with_message(format!(
                    "the {REQUEST_ID_HEADER} was used for another request; use a new one"
                )))
            }
            info => Ok(info.cloned()),
        }
    }

    /// The running job that an earlier attempt of a schedule's task has started.
    pub fn find_scheduled_job(&self, volume: VolumeId, snapshot: &str) -> Option<JobId> {
        self.iter_snapshot_jobs(volume, snapshot)
            .find(|job| job.is_scheduled)
            .map(|job| job.info.id)
    }

    pub fn has_running_backup(&self, volume: VolumeId, snapshot: &str) -> bool {
        self.iter_snapshot_jobs(volume, snapshot).next().is_some()
    }

    fn iter_snapshot_jobs(
        &self,
        volume: VolumeId,
        snapshot: &str,
    ) -> impl Iterator<Item = &JobRecord> {
        self.iter_running_jobs()
            .filter(move |job| job.volume_id == volume && job.info.snapshot == snapshot)
    }

    pub fn plan_backup(
        &self,
        cluster: &Cluster,
        now: Instant,
        origin: &BackupOrigin,
        target: &str,
        request: &CreateBackupRequest,
    ) -> Result<BackupPlan, ApiError> {
        let volume = cluster.volumes.find_volume(&cluster.recovery, &request.volume)?;
        let record = &volume.record;
        recovery::require_recovered(cluster, now, record.id, false)?;
        let snapshot = record.find_ready_snapshot(&request.snapshot)?;
        volumes::require_available(cluster, now, volume)?;
        crate::rules::encryption::require_key(cluster, record)?;
        if self.get_target_spec(cluster, target)?.key.is_none() && record.wrapped_key.is_some() {
            return Err(ErrorCode::FailedPrecondition.with_message(format!("volume {} is encrypted, but backup target {target} is not; use a target that has a --key-file", record.name)));
        }
        if self.iter_running_jobs().filter(|job| job.volume_id == record.id).count()
            >= MAX_JOBS_PER_VOLUME
        {
            return Err(ErrorCode::FailedPrecondition.with_message(format!(
                "volume {} has the maximum of {MAX_JOBS_PER_VOLUME} running backups; see `pipevol backup jobs`",
                record.name
            )));
        }
        let source = SnapshotDescription {
            volume_id: record.id,
            volume: record.name.clone(),
            snapshot: snapshot.name.clone(),
            identity: record.get_snapshot_identity(snapshot),
            size_bytes: record.get_snapshot_size(snapshot),
            created_at_ms: snapshot.created_at_ms,
            is_encrypted: record.wrapped_key.is_some(),
            schedule: match origin {
                BackupOrigin::Request(_) => None,
                BackupOrigin::Schedule(name) => Some((*name).into()),
            },
        };
        // The nearest snapshot has the fewest changes, unless there was a revert.
        let mut others = Vec::from_iter(record.iter_ready_snapshots().filter(|_| !request.full));
        others.sort_by_key(|other| (other.id > snapshot.id, other.id.0.abs_diff(snapshot.id.0)));
        let candidates =
            others.into_iter().map(|other| record.get_snapshot_identity(other)).collect();
        Ok(BackupPlan { source, candidates })
    }

    /// `backup` is the record that was written for the result of [`Self::plan_backup`].
    pub fn start_backup(
        &mut self,
        cluster: &mut Cluster,
        now: Instant,
        origin: &BackupOrigin,
        target: &str,
        BackupRecord { id, source, base }: &BackupRecord,
    ) -> Result<JobInfo, ApiError> {
        let (volume, snapshot) = (source.volume.clone(), source.snapshot.clone());
        let request = CreateBackupRequest { volume, snapshot, full: true };
        if self.plan_backup(cluster, now, origin, target, &request)?.source != *source {
            return Err(ErrorCode::FailedPrecondition
                .with_message("the snapshot was replaced meanwhile; try again"));
        }
        let CreateBackupRequest { volume, snapshot, .. } = request;
        cluster.write_queue.start_group();
        if let BackupOrigin::Request(origin) = origin {
            let message = format!("snapshot {volume}@{snapshot}: back up target={target} id={id}");
            origin.record_audit_event(cluster, now, message);
        }
        let info = JobInfo {
            id: JobId(id.0),
            kind: JobKind::Backup,
            target: target.into(),
            backup: *id,
            volume,
            snapshot,
            size_bytes: source.size_bytes,
            status: JobStatus::default(),
        };
        let subject =
            Subject::Backup { snapshot: source.identity, base: base.map(|(_, identity)| identity) };
        Ok(self.add_job(cluster, origin, info, source.volume_id, subject))
    }

    /// Creates the volume under a temporary name. `volume_id` is random.
    pub fn start_restore(
        &mut self,
        cluster: &mut Cluster,
        now: Instant,
        origin: &RequestOrigin,
        (target, backup): (&str, &BackupRecord),
        (volume_id, request): (VolumeId, &RestoreRequest),
    ) -> Result<JobInfo, ApiError> {
        let RestoreRequest { volume, replica_count, failure_domain } = request.clone();
        let size_bytes = backup.source.size_bytes;
        self.get_target_spec(cluster, target)?;
        self.require_unreserved_name(&volume)?;
        volumes::validate_new_volume(cluster, now, volume_id, &volume)?;
        let name = format_full_name(get_project(&volume), &format!("restoring-{volume_id}"));
        let creation = CreateVolumeRequest {
            name,
            size_bytes,
            replica_count,
            failure_domain,
            encrypt: backup.source.is_encrypted,
            ..Default::default()
        };
        cluster.write_queue.start_group();
        volumes::create_restoring_volume(cluster, now, volume_id, &creation)?;
        let info = JobInfo {
            id: JobId(volume_id.0),
            kind: JobKind::Restore,
            target: target.into(),
            backup: backup.id,
            volume: volume.clone(),
            snapshot: backup.source.snapshot.clone(),
            size_bytes,
            status: JobStatus::default(),
        };
        let subject =
            Subject::Restore { history: get_history(&cluster.volumes[&volume_id].record) };
        let info = self.add_job(cluster, &BackupOrigin::Request(origin), info, volume_id, subject);
        // If this fails, the job repeats it.
        let _ = volumes::execute_volume_action(
            cluster,
            now,
            volume_id,
            &VolumeAction::Attach(AttachRequest::default()),
        );
        origin.record_audit_event(
            cluster,
            now,
            format!("volume {volume}: restore target={target} id={}", backup.id),
        );
        Ok(info)
    }

    fn add_job(
        &mut self,
        cluster: &mut Cluster,
        origin: &BackupOrigin,
        info: JobInfo,
        volume_id: VolumeId,
        subject: Subject,
    ) -> JobInfo {
        let (request_id, is_scheduled) = match origin {
            BackupOrigin::Request(origin) => (origin.request_id.clone(), false),
            BackupOrigin::Schedule(_) => (None, true),
        };
        let job = JobRecord {
            info: info.clone(),
            volume_id,
            subject,
            request_id,
            is_scheduled,
            ended_at_ms: None,
            report: None,
        };
        cluster.write_queue.put_record(&job);
        self.jobs.insert(info.id, job);
        volumes::notify_controller(cluster, volume_id);
        info
    }

    /// A job that has ended stays as it is.
    pub fn cancel_job(
        &mut self,
        cluster: &mut Cluster,
        now: Instant,
        origin: &RequestOrigin,
        id: JobId,
    ) -> Result<JobInfo, ApiError> {
        if let Some(job) = self.jobs.get_mut(&id).filter(|job| job.is_running()) {
            origin.record_audit_event(cluster, now, format!("backup job {id}: cancel"));
            job.end_job(cluster, now, Err("it was cancelled".into()));
        }
        self.get_job(id)
    }

    /// Refuses `operation` if it would take a job's snapshot, volume or name.
    pub fn check_operation(
        &self,
        cluster: &Cluster,
        operation: &Operation,
    ) -> Result<(), ApiError> {
        let (name, deleted_snapshot, deletes_volume) = match operation {
            Operation::CreateVolume { request, .. } => {
                return self.require_unreserved_name(&request.name);
            }
            Operation::Snapshot { action: SnapshotAction::Clone { name, .. }, .. } => {
                return self.require_unreserved_name(name);
            }
            Operation::Snapshot { volume, snapshot, action } => {
                (volume, matches!(action, SnapshotAction::Delete).then_some(snapshot), false)
            }
            Operation::CreateSnapshotGroup(request) => {
                return request.members.iter().try_for_each(|member| {
                    let (volume, snapshot) = (member.volume.clone(), member.snapshot.clone());
                    let action = SnapshotAction::Create;
                    self.check_operation(cluster, &Operation::Snapshot { volume, snapshot, action })
                });
            }
            Operation::Volume { volume, action } => {
                (volume, None, matches!(action, VolumeAction::Delete))
            }
            _ => return Ok(()),
        };
        let id = cluster.volumes.get_ids_by_name().get(name);
        let mut jobs = self.iter_running_jobs().filter(|job| Some(&job.volume_id) == id);
        let conflict = jobs.find(|job| {
            job.info.kind == JobKind::Restore
                || deletes_volume
                || deleted_snapshot == Some(&job.info.snapshot)
        });
        conflict.map_or(Ok(()), |job| Err(job.create_conflict_error("do this")))
    }

    fn require_unreserved_name(&self, name: &str) -> Result<(), ApiError> {
        let mut restores = self.iter_running_jobs().filter(|job| job.info.kind == JobKind::Restore);
        let conflict = restores.find(|job| job.info.volume == name);
        conflict
            .map_or(Ok(()), |job| Err(job.create_conflict_error(&format!("create volume {name}"))))
    }
}
