//! The calls of the server. [`super::Backups`] documents each.

use std::time::Instant;

use pipevol_api::{
    AddTargetRequest, ApiError, CreateBackupRequest, JobInfo, JobKind, PageQuery, RestoreRequest,
    TargetInfo, TargetSpec,
};
use pipevol_backup::BackupRecord;
use pipevol_protocol::{JobId, VolumeId};

use super::{BackupOrigin, BackupPlan, RequestOrigin};
use crate::rules::{Manager, Page};

impl Manager {
    pub fn validate_target(&self, request: &AddTargetRequest) -> Result<(), ApiError> {
        self.backups.validate_target(&self.cluster, request)
    }

    pub fn add_target(
        &mut self,
        now: Instant,
        origin: &RequestOrigin,
        request: &AddTargetRequest,
    ) -> Result<TargetInfo, ApiError> {
        self.backups.add_target(&mut self.cluster, now, origin, request)
    }

    pub fn remove_target(
        &mut self,
        now: Instant,
        origin: &RequestOrigin,
        name: &str,
    ) -> Result<(), ApiError> {
        self.schedules.require_unused_target(name)?;
        self.backups.remove_target(&mut self.cluster, now, origin, name)
    }

    pub fn list_targets(&self) -> Vec<TargetInfo> {
        self.backups.list_targets()
    }

    pub fn get_target_spec(&self, name: &str) -> Result<TargetSpec, ApiError> {
        self.backups.get_target_spec(&self.cluster, name)
    }

    pub fn find_requested_job(
        &self,
        origin: &RequestOrigin,
        kind: JobKind,
        volume: &str,
    ) -> Result<Option<JobInfo>, ApiError> {
        self.backups.find_requested_job(origin, kind, volume)
    }

    pub fn find_scheduled_job(&self, volume: VolumeId, snapshot: &str) -> Option<JobId> {
        self.backups.find_scheduled_job(volume, snapshot)
    }

    pub fn plan_backup(
        &self,
        now: Instant,
        origin: &BackupOrigin,
        target: &str,
        request: &CreateBackupRequest,
    ) -> Result<BackupPlan, ApiError> {
        self.backups.plan_backup(&self.cluster, now, origin, target, request)
    }

    pub fn start_backup(
        &mut self,
        now: Instant,
        origin: &BackupOrigin,
        target: &str,
        record: &BackupRecord,
    ) -> Result<JobInfo, ApiError> {
        self.backups.start_backup(&mut self.cluster, now, origin, target, record)
    }

    pub fn start_restore(
        &mut self,
        now: Instant,
        origin: &RequestOrigin,
        backup: (&str, &BackupRecord),
        volume: (VolumeId, &RestoreRequest),
    ) -> Result<JobInfo, ApiError> {
        self.backups.start_restore(&mut self.cluster, now, origin, backup, volume)
    }

    pub fn cancel_job(
        &mut self,
        now: Instant,
        origin: &RequestOrigin,
        id: JobId,
    ) -> Result<JobInfo, ApiError> {
        self.backups.cancel_job(&mut self.cluster, now, origin, id)
    }

    pub fn get_job(&self, id: JobId) -> Result<JobInfo, ApiError> {
        self.backups.get_job(id)
    }

    pub fn list_jobs(&self, query: &PageQuery) -> Page<JobInfo> {
        self.backups.list_jobs(query)
    }
}
