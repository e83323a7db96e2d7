//! Confines a request to the project of its token.
//!
//! Every name in a request becomes a full name before the rules see it. A token's names get its project, and
//! its responses lose that prefix again.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use pipevol_api::{
    ApiError, ErrorCode, Principal, UpdateVolumeRequest, find_stated_project, format_full_name,
    get_project, split_full_name, validate_project_name,
};
use serde_json::Value;

use super::Server;
use super::request::authenticate_bearer;
use crate::rules::{ImageAction, Manager, Operation, ScheduleAction, SnapshotAction, VolumeAction};

/// The routes that a project's token may call. Any other is for the whole cluster.
const PROJECT_ROUTES: &[(&str, &str)] = &[
    ("GET", "/metrics"),
    ("GET", "/v1/openapi.json"),
    ("GET", "/v1/projects"),
    ("GET", "/v1/events"),
    ("GET", "/v1/stats"),
    ("GET POST", "/v1/volumes"),
    ("GET PATCH DELETE", "/v1/volumes/{volume}"),
    ("GET", "/v1/volumes/{volume}/stats"),
    ("GET", "/v1/volumes/{volume}/history"),
    ("POST", "/v1/volumes/{volume}/verify"),
    ("POST", "/v1/volumes/{volume}/attach"),
    ("POST", "/v1/volumes/{volume}/detach"),
    ("POST", "/v1/volumes/{volume}/release"),
    ("POST", "/v1/volumes/{volume}/migration/commit"),
    ("POST", "/v1/volumes/{volume}/migration/abort"),
    ("GET POST", "/v1/volumes/{volume}/snapshots"),
    ("DELETE", "/v1/volumes/{volume}/snapshots/{snapshot}"),
    ("GET", "/v1/volumes/{volume}/snapshots/{snapshot}/diff"),
    ("POST", "/v1/volumes/{volume}/snapshots/{snapshot}/revert"),
    ("POST", "/v1/volumes/{volume}/snapshots/{snapshot}/attach"),
    ("POST", "/v1/volumes/{volume}/snapshots/{snapshot}/detach"),
    ("POST", "/v1/volumes/{volume}/snapshots/{snapshot}/clone"),
    ("GET", "/v1/snapshots"),
    ("POST", "/v1/snapshot-groups"),
    ("GET POST", "/v1/images"),
    ("GET DELETE", "/v1/images/{image}"),
    ("GET POST", "/v1/schedules"),
    ("DELETE", "/v1/schedules/{schedule}"),
    ("POST", "/v1/schedules/{schedule}/run"),
    ("GET", "/v1/backup-targets"),
    ("GET POST", "/v1/backup-targets/{target}/backups"),
    ("DELETE", "/v1/backup-targets/{target}/backups/{id}"),
    ("POST", "/v1/backup-targets/{target}/backups/{id}/restore"),
    ("POST", "/v1/backup-targets/{target}/backups/{id}/verify"),
    ("GET", "/v1/backup-jobs"),
    ("GET", "/v1/backup-jobs/{id}"),
    ("POST", "/v1/backup-jobs/{id}/cancel"),
];

pub fn is_project_route(method: &Method, path: &str) -> bool {
    PROJECT_ROUTES
        .iter()
        .any(|route| route.1 == path && route.0.split(' ').any(|name| name == method))
}

/// What a caller may see.
#[derive(Clone, Debug, Default)]
pub struct Scope {
    /// Absent for the whole cluster.
    pub project: Option<String>,
}

impl Scope {
    pub fn includes(&self, full_name: &str) -> bool {
        self.project.as_ref().is_none_or(|project| project == get_project(full_name))
    }

    /// Returns the project that a request with this `project` field acts on.
    pub fn select_project(&self, project: Option<&str>) -> Result<Option<String>, ApiError> {
        match (&self.project, project) {
            (Some(own), Some(other)) if own != other => Err(ErrorCode::PermissionDenied
                .with_message(format!("the token is for project {own}, and not for {other:?}"))),
            (own, stated) => Ok(own.clone().or(stated.map(String::from))),
        }
    }

    /// Replaces `name` with its full name.
    pub fn qualify_name(&self, name: &mut String) -> Result<(), ApiError> {
        if let Some(project) = self.select_project(find_stated_project(name))? {
            let local_name = split_full_name(name).1;
            // The default project has no prefix, so `default:other:db` would become another project's name.
            if find_stated_project(local_name).is_some() {
                return Err(ErrorCode::InvalidArgument
                    .with_message(format!("the name {name:?} states two projects")));
            }
            *name = format_full_name(&project, local_name);
        }
        Ok(())
    }

    /// The same for the `after` of a list, which a project's token takes from the names that it sees.
    pub fn qualify_cursor(&self, after: &mut Option<String>) -> Result<(), ApiError> {
        after
            .iter_mut()
            .filter(|_| self.project.is_some())
            .try_for_each(|name| self.qualify_name(name))
    }

    /// The same for the name of a volume that should exist.
    pub fn resolve_volume(&self, rules: &Manager, name: &mut String) -> Result<(), ApiError> {
        match self.project.is_none() && find_stated_project(name).is_none() {
            true => rules.resolve_volume_alias(name).map(|full_name| *name = full_name),
            false => self.qualify_name(name),
        }
    }

    /// Handles the names from a request's body. Those from its path are full names already.
    pub fn qualify_operation(
        &self,
        rules: &Manager,
        operation: &mut Operation,
    ) -> Result<(), ApiError> {
        match operation {
            Operation::CreateVolume { request, .. } => {
                let project = self.select_project(request.project.as_deref())?;
                project.as_deref().into_iter().try_for_each(validate_project_name)?;
                Self { project }.qualify_name(&mut request.name)?;
                // It remains only to give an administrator's volume an alias.
                request.project.take_if(|_| self.project.is_some());
                request.image.iter_mut().try_for_each(|image| self.qualify_name(image))?;
                request
                    .snapshot
                    .iter_mut()
                    .try_for_each(|source| self.resolve_volume(rules, &mut source.volume))
            }
            Operation::Volume { action: VolumeAction::Update(request), .. } => {
                self.authorize_update(request)
            }
            Operation::Snapshot { volume, action: SnapshotAction::Clone { name, .. }, .. } => {
                // A clone stays in its source's project unless it states another.
                let project = find_stated_project(name).unwrap_or(get_project(volume));
                Self { project: self.select_project(Some(project))? }.qualify_name(name)
            }
            Operation::CreateSnapshotGroup(request) => request
                .members
                .iter_mut()
                .try_for_each(|member| self.resolve_volume(rules, &mut member.volume)),
            Operation::Schedule { schedule, action: ScheduleAction::Create(spec) } => {
                self.qualify_name(schedule).map(|()| spec.name.clone_from(schedule))
            }
            Operation::Image { image, action: ImageAction::Create { volume, .. } } => {
                self.qualify_name(image).and_then(|()| self.resolve_volume(rules, volume))
            }
            Operation::Volume { .. }
            | Operation::Snapshot { .. }
            | Operation::Schedule { .. }
            | Operation::Image { .. }
            | Operation::Node { .. }
            | Operation::Disk { .. }
            | Operation::Project { .. }
            | Operation::Token { .. }
            | Operation::RotateKeys
            | Operation::RecoverMetadata(_) => Ok(()),
        }
    }

    /// An administrator's limit on a volume that disturbs its neighbours must stay.
    fn authorize_update(&self, request: &UpdateVolumeRequest) -> Result<(), ApiError> {
        let limits = (request.max_iops, request.max_bandwidth_bytes, request.max_inflight);
        if self.project.is_some() && limits != (None, None, None) {
            return Err(ErrorCode::PermissionDenied
                .with_message("only an administrator can change a volume's limits"));
        }
        Ok(())
    }
}

/// Gives a project's token the names within its project.
pub async fn shorten_names(
    State(server): State<Arc<Server>>,
    request: Request,
    next: Next,
) -> Response {
    let project = match authenticate_bearer(request.headers(), &server) {
        Some(Principal::Token(claims)) => claims.project,
        _ => None,
    };
    let response = next.run(request).await;
    let Some(project) = project.filter(|_| response.status() == StatusCode::OK) else {
        return response;
    };
    let (mut parts, body) = response.into_parts();
    let bytes = axum::body::to_bytes(body, usize::MAX).await.expect("each response is in memory");
    let mut value = serde_json::from_slice(&bytes).expect("each route under /v1 answers with JSON");
    shorten_value(&project, &mut value);
    parts.headers.remove(header::CONTENT_LENGTH);
    (parts, value.to_string()).into_response()
}

fn shorten_value(project: &str, value: &mut Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(|item| shorten_value(project, item)),
        Value::Object(fields) => {
            for (key, value) in fields {
                match (key.as_str(), value.as_str().map(split_full_name)) {
                    ("labels" | "selector", _) => {}
                    ("name" | "volume" | "image", Some((owner, name))) if owner == project => {
                        *value = name.into()
                    }
                    // An administrator can create a project's volume from another project's image.
                    ("image", Some(_)) => *value = Value::Null,
                    _ => shorten_value(project, value),
                }
            }
        }
        _ => {}
    }
}
