//! The routes for backup targets, backups and jobs. The manager accesses a target itself, except for the data of a job.

use std::sync::Arc;
use std::time::Instant;

use axum::Json;
use axum::response::IntoResponse;
use pipevol_api::*;
use pipevol_backup::{BackupError, BackupSummary, Repository};
use pipevol_protocol::{BackupId, JobId, VolumeId};
use serde::Serialize;
use serde_json::{Value, json};

use super::Server;
use super::openapi::DocumentedRouter;
use super::request::{ErrorResponse, Input, NoInput, Operator, PathNames, Reply};
use super::scope::Scope;
use crate::rules::{BackupOrigin, Manager, RequestOrigin};
use crate::target_access::{TargetAccess, convert_error, poll_rules};
use crate::term::guard_call;

const MAX_PAGE_LENGTH: usize = 1000;

pub fn add_backup_routes(router: &mut DocumentedRouter) {
    let route =
        |method: &str, suffix: &str| format!("{method} /v1/backup-targets/{{target}}{suffix}");
    router.add_route::<AddTargetRequest, TargetInfo, _>(
        "addBackupTarget",
        "POST /v1/backup-targets",
        async |operator, Input(request)| run_request(operator, request, add_target).await,
    );
    router.add_route::<NoInput, Vec<TargetInfo>, _>(
        "listBackupTargets",
        "GET /v1/backup-targets",
        list_targets,
    );
    router.add_route::<NoInput, (), _>("removeBackupTarget", &route("DELETE", ""), remove_target);
    router.add_route::<CreateBackupRequest, JobInfo, _>(
        "startBackup",
        &route("POST", "/backups"),
        async |operator, Input(request)| run_request(operator, request, start_backup).await,
    );
    router.add_route::<PageQuery, Vec<BackupInfo>, _>(
        "listBackups",
        &route("GET", "/backups"),
        list_backups,
    );
    router.add_route::<RestoreRequest, JobInfo, _>(
        "startRestore",
        &route("POST", "/backups/{id}/restore"),
        async |operator, Input(request)| run_request(operator, request, start_restore).await,
    );
    router.add_route::<NoInput, BackupVerification, _>(
        "verifyBackup",
        &route("POST", "/backups/{id}/verify"),
        async |operator, _: Input<NoInput>| run_request(operator, "verify", verify_backup).await,
    );
    router.add_route::<NoInput, BackupDeletion, _>(
        "deleteBackup",
        &route("DELETE", "/backups/{id}"),
        async |operator, _: Input<NoInput>| run_request(operator, "delete", delete_backup).await,
    );
    router.add_route::<PageQuery, Vec<JobInfo>, _>(
        "listBackupJobs",
        "GET /v1/backup-jobs",
        list_jobs,
    );
    router.add_route::<NoInput, JobInfo, _>("getBackupJob", "GET /v1/backup-jobs/{id}", get_job);
    router.add_route::<NoInput, JobInfo, _>(
        "cancelBackupJob",
        "POST /v1/backup-jobs/{id}/cancel",
        cancel_job,
    );
}

/// What the work of a request uses.
struct Call {
    server: Arc<Server>,
    origin: RequestOrigin,
    names: PathNames,
    scope: Scope,
    token: Option<TokenClaims>,
}

impl Call {
    async fn poll_rules<T>(
        &self,
        call: impl FnMut(&mut Manager, Instant) -> Result<T, ApiError>,
    ) -> Result<T, ApiError> {
        poll_rules(&*self.server.get_term()?, guard_call(self.token.as_ref(), call)).await
    }

    async fn open_target(&self) -> Result<TargetAccess, ApiError> {
        TargetAccess::open(self.server.get_term()?, &self.names.target).await
    }

    /// Opens the target of the backup in the request's path. Another project's backup looks like an absent one.
    async fn open_backup(&self) -> Result<(TargetAccess, BackupId), ApiError> {
        let (id, access) = (parse_id(&self.names)?, self.open_target().await?);
        if self.scope.project.is_some() {
            let next = access
                .repository
                .list_backups(id.0.checked_sub(1).map(BackupId), 1)
                .await
                .map_err(convert_error)?;
            if !next.iter().any(|summary| summary.id == id && is_visible(&self.scope, summary)) {
                return Err(convert_error(BackupError::AbsentBackup(id)));
            }
            // The token may have been revoked while the target answered.
            self.poll_rules(|_, _| Ok(())).await?;
        }
        Ok((access, id))
    }
}

/// A backup whose description is unreadable belongs to no project.
fn is_visible(scope: &Scope, summary: &BackupSummary) -> bool {
    summary
        .record
        .as_ref()
        .map_or(scope.project.is_none(), |record| scope.includes(&record.source.volume))
}

async fn run_request<I: Serialize, O: Serialize, F>(
    operator: Operator,
    input: I,
    work: fn(Call, I) -> F,
) -> Reply<Value>
where
    F: Future<Output = Result<O, ApiError>> + Send + 'static,
{
    // A standby must refuse the request before it touches a target.
    operator.server.get_term()?;
    let (server, names) = (operator.server.clone(), operator.names.clone());
    let arguments = json!([names.target, names.id, input]);
    let work = work(
        Call {
            server,
            origin: get_origin(&operator),
            names,
            scope: operator.scope.clone(),
            token: operator.token.clone(),
        },
        input,
    );
    let requests = &operator.server.long_requests;
    let result = requests.poll_result(operator.request_id.as_ref(), &arguments, work).await?;
    if operator.token.is_some() {
        // A token that was revoked meanwhile gets no result.
        let Json(()) = operator.poll_rules(|_, _| Ok(())).await?;
    }
    Ok(Json(result))
}

async fn add_target(call: Call, request: AddTargetRequest) -> Result<TargetInfo, ApiError> {
    call.poll_rules(|rules, _| rules.validate_target(&request)).await?;
    Repository::initialize(&request.target).await.map_err(convert_error)?;
    call.poll_rules(|rules, now| rules.add_target(now, &call.origin, &request)).await
}

async fn list_targets(operator: Operator, _: Input<NoInput>) -> Reply<Vec<TargetInfo>> {
    operator.poll_rules(|rules, _| Ok(rules.list_targets())).await
}

async fn remove_target(operator: Operator, _: Input<NoInput>) -> Reply<()> {
    let origin = get_origin(&operator);
    operator
        .poll_rules(|rules, now| rules.remove_target(now, &origin, &operator.names.target))
        .await
}

async fn start_backup(call: Call, mut request: CreateBackupRequest) -> Result<JobInfo, ApiError> {
    call.poll_rules(|rules, _| call.scope.resolve_volume(rules, &mut request.volume)).await?;
    let origin = &call.origin;
    if let Some(job) = call
        .poll_rules(|rules, _| rules.find_requested_job(origin, JobKind::Backup, &request.volume))
        .await?
    {
        return Ok(job);
    }
    call.open_target()
        .await?
        .start_backup(&BackupOrigin::Request(origin), call.token.as_ref(), &request)
        .await
}

async fn start_restore(call: Call, mut request: RestoreRequest) -> Result<JobInfo, ApiError> {
    call.scope.qualify_name(&mut request.volume)?;
    let Call { origin, names, .. } = &call;
    if let Some(job) = call
        .poll_rules(|rules, _| rules.find_requested_job(origin, JobKind::Restore, &request.volume))
        .await?
    {
        return Ok(job);
    }
    let (access, id) = call.open_backup().await?;
    let backup = access.repository.get_backup(id).await.map_err(convert_error)?;
    let (record, volume_id) =
        (backup.record.expect("a complete backup has a record"), VolumeId(rand::random()));
    call.poll_rules(|rules, now| {
        rules.start_restore(now, origin, (&names.target, &record), (volume_id, &request))
    })
    .await
}

async fn list_backups(
    operator: Operator,
    Input(query): Input<PageQuery>,
) -> Result<impl IntoResponse, ErrorResponse> {
    let limit = query.limit.unwrap_or(MAX_PAGE_LENGTH).clamp(1, MAX_PAGE_LENGTH);
    let after = query
        .after
        .as_deref()
        .map(str::parse::<BackupId>)
        .transpose()
        .map_err(create_invalid_error)?;
    let list_page = |call: Call, (mut after, limit, project): (_, usize, _)| async move {
        let repository = call.open_target().await?.repository;
        let (scope, mut summaries) = (Scope { project }, Vec::new());
        // The page is filled with visible backups, so that its cursor is no id of another project.
        let batch_length = if scope.project.is_some() { MAX_PAGE_LENGTH } else { limit };
        loop {
            let batch =
                repository.list_backups(after, batch_length).await.map_err(convert_error)?;
            after = batch.get(batch_length - 1).map(|last| last.id);
            summaries.extend(batch.into_iter().filter(|summary| is_visible(&scope, summary)));
            if after.is_none() || summaries.len() >= limit {
                break;
            }
        }
        summaries.truncate(limit);
        let next_after = summaries.get(limit - 1).map(|last| last.id);
        Ok((Vec::from_iter(summaries.into_iter().map(describe_backup)), next_after))
    };
    let project = operator.scope.select_project(query.project.as_deref())?;
    let Json(mut page) = run_request(operator, (after, limit, project), list_page).await?;
    Ok((page[1].as_str().map(|id| [(NEXT_PAGE_HEADER, id.to_owned())]), Json(page[0].take())))
}

async fn verify_backup(call: Call, _: &str) -> Result<BackupVerification, ApiError> {
    let (access, id) = call.open_backup().await?;
    let report = access.verify_backup(id).await?;
    Ok(BackupVerification {
        verified_bytes: report.verified_bytes,
        damaged_object_count: report.damaged_object_count,
        errors: report.errors.iter().map(ToString::to_string).collect(),
    })
}

async fn delete_backup(call: Call, _: &str) -> Result<BackupDeletion, ApiError> {
    let (access, id) = call.open_backup().await?;
    let absence = match access.repository.delete_backup(id).await {
        Ok(()) => {
            let message = format!("backup {id}: delete target={}", call.names.target);
            let audit = |rules: &mut Manager, now| {
                rules.record_audit_event(now, call.origin.actor.clone(), message.clone());
                Ok(())
            };
            // The backup is gone, even if the token has been revoked meanwhile.
            poll_rules(&*call.server.get_term()?, audit).await.map(|()| None)?
        }
        // An earlier deletion may have stopped before it released the space.
        Err(error @ BackupError::AbsentBackup(_)) => Some(error),
        Err(error) => return Err(convert_error(error)),
    };
    let report = access.collect_garbage(id).await?;
    match absence.filter(|_| report.released_bytes == 0) {
        Some(error) => Err(convert_error(error)),
        None => Ok(BackupDeletion { released_bytes: report.released_bytes }),
    }
}

async fn list_jobs(
    operator: Operator,
    Input(query): Input<PageQuery>,
) -> Result<impl IntoResponse, ErrorResponse> {
    let query =
        PageQuery { project: operator.scope.select_project(query.project.as_deref())?, ..query };
    let Json(page) = operator.poll_rules(|rules, _| Ok(rules.list_jobs(&query))).await?;
    Ok((page.next_after.map(|id| [(NEXT_PAGE_HEADER, id)]), Json(page.items)))
}

async fn get_job(operator: Operator, _: Input<NoInput>) -> Reply<JobInfo> {
    let id = JobId(parse_id(&operator.names)?.0);
    operator.poll_rules(|rules, _| find_job(rules, &operator.scope, id)).await
}

async fn cancel_job(operator: Operator, _: Input<NoInput>) -> Reply<JobInfo> {
    let (id, origin) = (JobId(parse_id(&operator.names)?.0), get_origin(&operator));
    operator
        .poll_rules(|rules, now| {
            find_job(rules, &operator.scope, id).and_then(|_| rules.cancel_job(now, &origin, id))
        })
        .await
}

fn find_job(rules: &Manager, scope: &Scope, id: JobId) -> Result<JobInfo, ApiError> {
    rules.get_job(id).ok().filter(|job| scope.includes(&job.volume)).ok_or_else(|| {
        ErrorCode::NotFound
            .with_message(format!("job {id} does not exist; see `pipevol backup jobs`"))
    })
}

fn get_origin(operator: &Operator) -> RequestOrigin {
    RequestOrigin { actor: operator.actor.clone(), request_id: operator.request_id.clone() }
}

fn parse_id(names: &PathNames) -> Result<BackupId, ApiError> {
    names.id.parse().map_err(create_invalid_error)
}

fn describe_backup(BackupSummary { id, state, record, totals }: BackupSummary) -> BackupInfo {
    let source = record.map(|record| record.source).unwrap_or_default();
    BackupInfo {
        id,
        volume: source.volume,
        snapshot: source.snapshot,
        state,
        size_bytes: source.size_bytes,
        created_at_ms: source.created_at_ms,
        read_bytes: totals.read_bytes,
        uploaded_bytes: totals.uploaded_bytes,
    }
}

fn create_invalid_error(cause: impl ToString) -> ApiError {
    ErrorCode::InvalidArgument.with_message(cause.to_string())
}
