//! Backup targets, and the backups in them.

use pipevol_protocol::{BackupId, ExportId, JobId, SnapshotId, SnapshotIdentity};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{FailureDomain, Secret};

/// Where backups are stored. No response of the API contains its secrets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct TargetSpec {
    /// `s3://BUCKET/PREFIX` or `file:///PATH`.
    pub url: String,
    /// The URL of an S3 server other than Amazon's.
    pub endpoint: Option<String>,
    /// The default is `us-east-1`.
    pub region: Option<String>,
    /// An S3 target requires them.
    pub credentials: Option<S3Credentials>,
    /// At least 32 random characters, from which the encryption keys of the objects are derived.
    pub key: Option<Secret>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct S3Credentials {
    pub access_key_id: Secret,
    pub secret_access_key: Secret,
    pub session_token: Option<Secret>,
}

impl S3Credentials {
    pub fn iter_secrets(&self) -> impl Iterator<Item = &Secret> {
        [&self.access_key_id, &self.secret_access_key].into_iter().chain(&self.session_token)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum BackupState {
    Complete,
    /// It has no manifest, because it is running or has failed.
    Incomplete,
    /// Its record or its manifest is unreadable. Only a verification finds other damage.
    Damaged,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AddTargetRequest {
    pub name: String,
    pub target: TargetSpec,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TargetInfo {
    pub name: String,
    pub url: String,
    pub endpoint: Option<String>,
    pub is_encrypted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateBackupRequest {
    pub volume: String,
    pub snapshot: String,
    /// Reads every allocated block, and shares no object with an earlier backup.
    #[serde(default)]
    pub full: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RestoreRequest {
    /// The name of the new volume.
    pub volume: String,
    pub replica_count: Option<u8>,
    pub failure_domain: Option<FailureDomain>,
}

/// The names are empty, and the numbers 0, if a damaged backup has no readable description.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct BackupInfo {
    pub id: BackupId,
    pub volume: String,
    pub snapshot: String,
    pub state: BackupState,
    pub size_bytes: u64,
    /// The Unix time of the snapshot.
    pub created_at_ms: u64,
    pub read_bytes: u64,
    /// After compression, including the indexes.
    pub uploaded_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct BackupVerification {
    /// The volume's data that was read intact.
    pub verified_bytes: u64,
    pub damaged_object_count: u64,
    /// For the first few damaged objects.
    pub errors: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct BackupDeletion {
    pub released_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum JobKind {
    Backup,
    Restore,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum JobState {
    #[default]
    Running,
    Completed,
    Failed,
}

/// What the controller node of a job's volume reports.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct JobStatus {
    pub state: JobState,
    /// The bytes of the volume that need no further work. A restore resumes at this offset.
    pub completed_bytes: u64,
    /// What a backup has read from its snapshot.
    pub read_bytes: u64,
    pub uploaded_bytes: u64,
    /// What a restore has written since it last resumed.
    pub written_bytes: u64,
    /// Why the job has failed, or what a running one waits for.
    pub reason: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct JobInfo {
    pub id: JobId,
    pub kind: JobKind,
    pub target: String,
    pub backup: BackupId,
    /// The volume that is backed up, or the one that a restore creates.
    pub volume: String,
    pub snapshot: String,
    pub size_bytes: u64,
    #[serde(flatten)]
    pub status: JobStatus,
}

/// A job that a volume's controller node must run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobOrder {
    pub id: JobId,
    pub target: TargetSpec,
    pub backup: BackupId,
    pub size_bytes: u64,
    pub action: JobAction,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobAction {
    /// `base` is the snapshot of the backup's base, while that exists.
    Backup { snapshot: SnapshotId, base: Option<(SnapshotIdentity, SnapshotId)> },
    /// The writes belong to `export`, so that a loss of unflushed ones fails them.
    Restore { export: ExportId, start_offset: u64 },
}
