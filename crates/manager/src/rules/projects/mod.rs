//! Projects, with their quotas and tokens. See journal/projects.md.

mod quotas;
mod tokens;

use std::collections::BTreeMap;

use pipevol_api::{
    ApiError, DEFAULT_PROJECT, ErrorCode, Page, PageQuery, ProjectInfo, ProjectSettings, Quota,
    TokenInfo, format_full_name, get_project, validate_project_name,
};
use pipevol_protocol::FeatureLevel;
use serde::{Deserialize, Serialize};

pub use self::quotas::require_quota;
pub use self::tokens::{TokenAction, execute_token_action, get_token_outcome};
use super::cluster::Cluster;
use super::commands::Outcome;
use super::descriptions::build_page;
use super::feature_gate::require_feature_level;
use super::manager::Manager;
use super::records::StoredRecord;
use super::schedules::Schedules;

const MAX_PROJECT_COUNT: usize = 10_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProjectRecord {
    name: String,
    quota: Quota,
    #[serde(default)]
    encrypt: bool,
}

impl StoredRecord for ProjectRecord {
    fn get_key(&self) -> String {
        format!("projects/{}", self.name)
    }
}

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum ProjectAction {
    Create(ProjectSettings),
    Update(ProjectSettings),
    Delete,
}

pub struct Projects {
    /// The default project is stored only once it has been changed.
    records: BTreeMap<String, ProjectRecord>,
    tokens: BTreeMap<String, TokenInfo>,
}

impl Default for Projects {
    fn default() -> Self {
        let record = ProjectRecord { name: DEFAULT_PROJECT.into(), ..Default::default() };
        Self { records: [(record.name.clone(), record)].into(), tokens: BTreeMap::new() }
    }
}

impl Projects {
    pub fn load_project(&mut self, record: ProjectRecord) {
        self.records.insert(record.name.clone(), record);
    }

    fn find_project(&self, name: &str) -> Result<&ProjectRecord, ApiError> {
        self.records.get(name).ok_or_else(|| {
            ErrorCode::NotFound.with_message(format!(
                "project {name:?} does not exist; see `pipevol project list`"
            ))
        })
    }

    pub fn requires_encryption(&self, full_name: &str) -> bool {
        self.records.get(get_project(full_name)).is_some_and(|record| record.encrypt)
    }

    pub fn require_project(&self, name: &str) -> Result<(), ApiError> {
        self.find_project(name).map(drop)
    }
}

pub fn execute_project_action(
    cluster: &mut Cluster,
    schedules: &Schedules,
    name: &str,
    action: &ProjectAction,
) -> Result<(), ApiError> {
    let (
        ProjectRecord { quota, encrypt, .. },
        ProjectSettings { quota: change, encrypt: encrypt_change },
    ) = match action {
        ProjectAction::Create(change) => (
            validate_new_project(&cluster.projects, name).map(|()| ProjectRecord::default())?,
            change,
        ),
        ProjectAction::Update(change) => (cluster.projects.find_project(name)?.clone(), change),
        ProjectAction::Delete => return delete_project(cluster, schedules, name),
    };
    require_feature_level(cluster, FeatureLevel::V6, "create or change a project")?;
    let merge =
        |change: Option<u64>, limit| change.or(limit).filter(|limit| *limit != Quota::UNLIMITED);
    let quota = Quota {
        max_size_bytes: merge(change.max_size_bytes, quota.max_size_bytes),
        max_volumes: merge(change.max_volumes, quota.max_volumes),
        max_snapshots: merge(change.max_snapshots, quota.max_snapshots),
    };
    let record =
        ProjectRecord { name: name.into(), quota, encrypt: encrypt_change.unwrap_or(encrypt) };
    cluster.write_queue.put_record(&record);
    cluster.projects.load_project(record);
    Ok(())
}

pub fn get_project_outcome(
    cluster: &Cluster,
    name: &str,
    action: &ProjectAction,
) -> Result<Outcome, ApiError> {
    match action {
        ProjectAction::Delete => Ok(Outcome::Done),
        _ => Ok(Outcome::Project(describe_project(cluster, cluster.projects.find_project(name)?))),
    }
}

fn validate_new_project(projects: &Projects, name: &str) -> Result<(), ApiError> {
    validate_project_name(name)?;
    if projects.records.contains_key(name) {
        return Err(ErrorCode::AlreadyExists.with_message(format!("project {name} already exists")));
    }
    if projects.records.len() >= MAX_PROJECT_COUNT {
        let message = format!("the cluster has the maximum of {MAX_PROJECT_COUNT} projects");
        return Err(ErrorCode::FailedPrecondition.with_message(message));
    }
    Ok(())
}

fn delete_project(
    cluster: &mut Cluster,
    schedules: &Schedules,
    name: &str,
) -> Result<(), ApiError> {
    let record = cluster.projects.find_project(name)?;
    let obstacle = if name == DEFAULT_PROJECT {
        "it is the default project"
    } else if cluster.recovery.count_volumes() > 0 {
        "the metadata may lack its volumes; see `pipevol metadata recover`"
    } else if quotas::measure_usage(cluster, name).volume_count > 0 {
        "it has volumes or images; delete them first"
    } else if schedules.count_project_schedules(name) > 0 {
        "it has schedules; delete them first"
    } else if cluster.projects.tokens.values().any(|token| token.project.as_deref() == Some(name)) {
        "it has tokens; revoke them first"
    } else {
        cluster.write_queue.delete_record(record);
        cluster.projects.records.remove(name);
        return Ok(());
    };
    Err(ErrorCode::FailedPrecondition
        .with_message(format!("cannot delete project {name}, because {obstacle}")))
}

fn describe_project(
    cluster: &Cluster,
    ProjectRecord { name, quota, encrypt }: &ProjectRecord,
) -> ProjectInfo {
    ProjectInfo {
        name: name.clone(),
        quota: *quota,
        encrypt: *encrypt,
        usage: quotas::measure_usage(cluster, name),
    }
}

impl Manager {
    pub fn list_projects(&self, query: &PageQuery) -> Page<ProjectInfo> {
        let cluster = &self.cluster;
        build_page(
            &cluster.projects.records,
            &PageQuery { project: None, ..query.clone() },
            |record| {
                query
                    .project
                    .as_ref()
                    .is_none_or(|name| *name == record.name)
                    .then(|| describe_project(cluster, record))
            },
        )
    }

    /// The full name of the volume that an administrator means by `name`, which states no project.
    ///
    /// Besides the default project's volume, that can be one which an administrator has created under that name
    /// for another project. It is never one that a token has named, so no tenant can attract such a request.
    pub fn resolve_volume_alias(&self, name: &str) -> Result<String, ApiError> {
        let volumes = &self.cluster.volumes;
        let names =
            self.cluster.projects.records.keys().map(|project| format_full_name(project, name));
        let matches = Vec::from_iter(names.filter(|full_name| {
            volumes
                .get_ids_by_name()
                .get(full_name)
                .is_some_and(|id| full_name == name || volumes[id].record.has_alias)
        }));
        match &matches[..] {
            [] => Ok(name.into()),
            [full_name] => Ok(full_name.clone()),
            _ => Err(ErrorCode::InvalidArgument.with_message(format!(
                "several projects have a volume {name}; name it as PROJECT:{name}, such as {DEFAULT_PROJECT}:{name}"
            ))),
        }
    }
}
