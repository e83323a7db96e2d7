//! The steps that use both the rules and a backup target. Requests and schedules share them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pipevol_api::{ApiError, CreateBackupRequest, ErrorCode, JobInfo, TokenClaims};
use pipevol_backup::{
    BackupError, CollectionReport, Repository, VerificationReport, spawn_transfer,
};
use pipevol_protocol::BackupId;
use tokio::sync::Semaphore;

use crate::rules::{BackupOrigin, Manager};
use crate::term::{Term, guard_call};

/// Covers a takeover of the volume, and the warm-up of a new leader.
const MAX_RULE_WAIT: Duration = Duration::from_secs(45);

/// For verifications and collections, each of which holds up to about 200 MiB.
static TRANSFER_PERMITS: Semaphore = Semaphore::const_new(2);

pub async fn poll_rules<T>(
    term: &Term,
    call: impl FnMut(&mut Manager, Instant) -> Result<T, ApiError>,
) -> Result<T, ApiError> {
    term.poll_rules(MAX_RULE_WAIT, call).await
}

pub struct TargetAccess {
    term: Arc<Term>,
    pub target: String,
    pub repository: Repository,
}

impl TargetAccess {
    pub async fn open(term: Arc<Term>, target: &str) -> Result<Self, ApiError> {
        let spec = poll_rules(&term, |rules, _| rules.get_target_spec(target)).await?;
        let repository = Repository::open(&spec).await.map_err(convert_error)?;
        Ok(Self { term, target: target.into(), repository })
    }

    pub async fn start_backup(
        &self,
        origin: &BackupOrigin<'_>,
        token: Option<&TokenClaims>,
        request: &CreateBackupRequest,
    ) -> Result<JobInfo, ApiError> {
        let Self { term, target, repository } = self;
        let plan = guard_call(token, |rules, now| rules.plan_backup(now, origin, target, request));
        let plan = poll_rules(term, plan).await?;
        let record =
            repository.start_backup(plan.source, &plan.candidates).await.map_err(convert_error)?;
        let start =
            guard_call(token, |rules, now| rules.start_backup(now, origin, target, &record));
        let result = poll_rules(term, start).await;
        // After `Unavailable`, the job may have been stored.
        if result.as_ref().is_err_and(|error| error.code != ErrorCode::Unavailable) {
            repository.delete_backup(record.id).await.map_err(convert_error)?;
        }
        result
    }

    pub async fn verify_backup(&self, id: BackupId) -> Result<VerificationReport, ApiError> {
        let _permit = TRANSFER_PERMITS.acquire().await;
        self.repository.verify_backup(id).await.map_err(convert_error)
    }

    /// Releases the space of the deleted backup `id`, and of the other deleted ones of its volume.
    pub async fn collect_garbage(&self, id: BackupId) -> Result<CollectionReport, ApiError> {
        let (_permit, repository) = (TRANSFER_PERMITS.acquire().await, self.repository.clone());
        spawn_transfer(async move { repository.collect_garbage(id).await }).await.map_err(|error| {
            ErrorCode::FailedPrecondition.with_message(format!(
                "backup {id} is deleted, but not all of its space is released; repeat `pipevol backup delete` \
                 once this is fixed: {error}"
            ))
        })
    }
}

/// An outage of the target is not `Unavailable`, after which a client would try another manager.
pub fn convert_error(error: BackupError) -> ApiError {
    let code = match error {
        BackupError::InvalidTarget(_) => ErrorCode::InvalidArgument,
        BackupError::AbsentBackup(_) => ErrorCode::NotFound,
        _ => ErrorCode::FailedPrecondition,
    };
    code.with_message(error.to_string())
}
