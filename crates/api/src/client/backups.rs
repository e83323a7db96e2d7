//! The calls for backup targets, backups and their jobs.

use std::time::Duration;

use pipevol_protocol::{BackupId, JobId};
use reqwest::Method;

use crate::*;

impl Client {
    /// Initializes the target if it is new. For an existing name and URL, it replaces the credentials.
    pub async fn add_target(&self, request: &AddTargetRequest) -> Result<TargetInfo, ApiError> {
        self.send_json(Method::POST, "backup-targets", request).await
    }

    pub async fn list_targets(&self) -> Result<Vec<TargetInfo>, ApiError> {
        self.send_empty(Method::GET, "backup-targets").await
    }

    /// Keeps its backups.
    pub async fn remove_target(&self, target: &str) -> Result<(), ApiError> {
        self.send_empty(Method::DELETE, &format_target_path(target, "")?).await
    }

    /// Follow the job with [`Self::get_job`].
    pub async fn start_backup(
        &self,
        target: &str,
        request: &CreateBackupRequest,
    ) -> Result<JobInfo, ApiError> {
        self.send_json(Method::POST, &format_target_path(target, "/backups")?, request).await
    }

    /// In ascending order of id.
    pub async fn list_backups(&self, target: &str) -> Result<Vec<BackupInfo>, ApiError> {
        self.list_pages(&format_target_path(target, "/backups")?).await
    }

    /// Follow the job with [`Self::get_job`].
    pub async fn start_restore(
        &self,
        target: &str,
        id: BackupId,
        request: &RestoreRequest,
    ) -> Result<JobInfo, ApiError> {
        let path = format_target_path(target, &format!("/backups/{id}/restore"))?;
        self.send_json(Method::POST, &path, request).await
    }

    /// Waits for as long as the manager reads the backup.
    pub async fn verify_backup(
        &self,
        target: &str,
        id: BackupId,
    ) -> Result<BackupVerification, ApiError> {
        let path = format_target_path(target, &format!("/backups/{id}/verify"))?;
        self.clone().with_completion_timeout(Duration::MAX).send_empty(Method::POST, &path).await
    }

    /// Waits for as long as the manager releases the backup's space.
    pub async fn delete_backup(
        &self,
        target: &str,
        id: BackupId,
    ) -> Result<BackupDeletion, ApiError> {
        let path = format_target_path(target, &format!("/backups/{id}"))?;
        self.clone().with_completion_timeout(Duration::MAX).send_empty(Method::DELETE, &path).await
    }

    /// The running jobs, and those that have ended recently.
    pub async fn list_jobs(&self) -> Result<Vec<JobInfo>, ApiError> {
        self.list_pages("backup-jobs").await
    }

    pub async fn get_job(&self, id: JobId) -> Result<JobInfo, ApiError> {
        self.send_empty(Method::GET, &format!("backup-jobs/{id}")).await
    }

    pub async fn cancel_job(&self, id: JobId) -> Result<JobInfo, ApiError> {
        self.send_empty(Method::POST, &format!("backup-jobs/{id}/cancel")).await
    }
}

fn format_target_path(target: &str, suffix: &str) -> Result<String, ApiError> {
    validate_name("target", target)?;
    Ok(format!("backup-targets/{target}{suffix}"))
}
