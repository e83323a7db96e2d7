//! Executes the tasks of schedules during one term. The rules decide when each starts, and what expires.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pipevol_api::{ApiError, BackupState, CreateBackupRequest, ErrorCode, GroupMember, JobState};
use pipevol_backup::{BackupError, BackupSummary};
use pipevol_protocol::{JobId, VolumeId};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::rules::{BackupOrigin, ScheduledTask, select_expired_backups};
use crate::target_access::{TargetAccess, convert_error, poll_rules};
use crate::term::Term;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Never returns. Dropping the future cancels the tasks, and the next leader resumes them.
pub async fn run_schedules(term: Arc<Term>) {
    let mut tasks = JoinSet::new();
    loop {
        // Each step of a task waits until the start of its run is stored.
        let started = term.update_rules(|rules, now| {
            let may_start = term.get_progress().is_leading() && rules.require_warmed_up().is_ok();
            if may_start { rules.poll_tasks(now) } else { Vec::new() }
        });
        for task in started.unwrap_or_default() {
            tasks.spawn(run_task(term.clone(), task));
        }
        while let Some(result) = tasks.try_join_next() {
            result.expect("a task of a schedule has panicked");
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn run_task(term: Arc<Term>, task: ScheduledTask) {
    let result = loop {
        match execute_steps(&term, &task).await {
            // The term may continue after a gap in its lease.
            Err(ApiError { code: ErrorCode::Unavailable, .. }) => sleep(POLL_INTERVAL).await,
            result => break result.map_err(|error| error.message),
        }
    };
    let _ = term.update_rules(|rules, now| rules.finish_task(now, &task, result));
}

async fn execute_steps(term: &Arc<Term>, task: &ScheduledTask) -> Result<(), ApiError> {
    poll_rules(term, |rules, now| rules.start_task_snapshots(now, task)).await?;
    poll_rules(term, |rules, _| rules.get_task_snapshots(task)).await?;
    let backups = match &task.target {
        Some(target) => Some(back_up_snapshots(term, target, task).await),
        None => None,
    };
    if let Some(Err(ApiError { code, .. })) = backups
        && code != ErrorCode::Unavailable
    {
        let _ = poll_rules(term, |rules, now| rules.discard_task_snapshots(now, task)).await;
    }
    let access = backups.transpose()?;
    let mut stored = Vec::new();
    if let Some(TargetAccess { repository, .. }) = &access {
        for volume in &task.volumes {
            stored.extend(repository.list_volume_backups(*volume).await.map_err(convert_error)?);
        }
    }
    poll_rules(term, |rules, now| rules.delete_expired_snapshots(now, task, &stored)).await?;
    match access {
        Some(access) => delete_expired_backups(term, &access, task, &stored).await,
        None => Ok(()),
    }
}

/// Returns once every job that it has started has ended.
async fn back_up_snapshots(
    term: &Arc<Term>,
    target: &str,
    task: &ScheduledTask,
) -> Result<TargetAccess, ApiError> {
    let access = TargetAccess::open(term.clone(), target).await?;
    let mut jobs = Vec::new();
    for (&volume, member) in task.volumes.iter().zip(&task.members) {
        jobs.push(resume_backup(term, &access, task, volume, member).await);
    }
    let mut result = Ok(());
    for job in jobs.into_iter().filter_map(Result::transpose) {
        result = result.and(async { wait_for_job(term, job?).await }.await);
    }
    result.map(|()| access)
}

/// Returns the job that backs up `member`, or `None` if the target has that backup.
async fn resume_backup(
    term: &Term,
    access: &TargetAccess,
    task: &ScheduledTask,
    volume: VolumeId,
    member: &GroupMember,
) -> Result<Option<JobId>, ApiError> {
    // A job that ends after this call has its manifest in the listing.
    let job =
        poll_rules(term, |rules, _| Ok(rules.find_scheduled_job(volume, &member.snapshot))).await?;
    if job.is_some() {
        return Ok(job);
    }
    let origin = BackupOrigin::Schedule(&task.schedule);
    let request = CreateBackupRequest {
        volume: member.volume.clone(),
        snapshot: member.snapshot.clone(),
        full: false,
    };
    let source =
        poll_rules(term, |rules, now| rules.plan_backup(now, &origin, &access.target, &request))
            .await?
            .source;
    let is_same_backup = |backup: &BackupSummary| {
        backup.state == BackupState::Complete
            && backup.record.as_ref().is_some_and(|record| record.source == source)
    };
    if access
        .repository
        .list_volume_backups(volume)
        .await
        .map_err(convert_error)?
        .iter()
        .any(is_same_backup)
    {
        return Ok(None);
    }
    Ok(Some(access.start_backup(&origin, None, &request).await?.id))
}

async fn wait_for_job(term: &Term, id: JobId) -> Result<(), ApiError> {
    loop {
        let job = poll_rules(term, |rules, _| rules.get_job(id)).await?;
        match job.status.state {
            JobState::Running => sleep(POLL_INTERVAL).await,
            JobState::Completed => return Ok(()),
            JobState::Failed => {
                let reason = job.status.reason.unwrap_or_default();
                return Err(ErrorCode::FailedPrecondition.with_message(format!(
                    "the backup of {}@{} has failed: {reason}",
                    job.volume, job.snapshot
                )));
            }
        }
    }
}

async fn delete_expired_backups(
    term: &Term,
    access: &TargetAccess,
    task: &ScheduledTask,
    backups: &[BackupSummary],
) -> Result<(), ApiError> {
    let Some(keep_count) = poll_rules(term, |rules, now| rules.get_keep_count(now, task)).await?
    else {
        return Ok(());
    };
    let expired = select_expired_backups(task, keep_count, backups);
    let mut last_deletions = BTreeMap::new();
    for record in backups
        .iter()
        .filter_map(|backup| backup.record.as_ref())
        .filter(|record| expired.contains(&record.id))
    {
        match access.repository.delete_backup(record.id).await {
            Ok(()) | Err(BackupError::AbsentBackup(_)) => {
                last_deletions.insert(record.source.volume_id, record.id)
            }
            Err(error) => return Err(convert_error(error)),
        };
    }
    for id in last_deletions.into_values() {
        access.collect_garbage(id).await?;
    }
    Ok(())
}
