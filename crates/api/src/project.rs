//! Projects, their quotas and their tokens.
//!
//! A volume, an image or a schedule belongs to the project that its full name, `PROJECT:NAME`, starts
//! with. Those of the default project have no prefix. Ownership thus follows a name into events, metrics,
//! backups and a metadata recovery, and a token's request cannot even name another project's volume.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{ApiError, ErrorCode, Secret, validate_name};

pub const DEFAULT_PROJECT: &str = "default";
/// A recovery that renames a volume keeps the first 30 bytes of its full name.
pub const MAX_PROJECT_NAME_LENGTH: usize = 28;
const SEPARATOR: char = ':';

/// Returns the project and the name within it.
pub fn split_full_name(name: &str) -> (&str, &str) {
    name.split_once(SEPARATOR).unwrap_or((DEFAULT_PROJECT, name))
}

pub fn get_project(full_name: &str) -> &str {
    split_full_name(full_name).0
}

pub fn format_full_name(project: &str, name: &str) -> String {
    match project {
        DEFAULT_PROJECT => name.into(),
        _ => format!("{project}{SEPARATOR}{name}"),
    }
}

/// The project that `name` states, if it is a full name.
pub fn find_stated_project(name: &str) -> Option<&str> {
    Some(name.split_once(SEPARATOR)?.0)
}

pub fn validate_project_name(name: &str) -> Result<(), ApiError> {
    validate_name("project", name)?;
    if name.len() > MAX_PROJECT_NAME_LENGTH {
        return Err(ErrorCode::InvalidArgument.with_message(format!(
            "the name of a project may have {MAX_PROJECT_NAME_LENGTH} characters, not {}",
            name.len()
        )));
    }
    Ok(())
}

/// Accepts `NAME` and `PROJECT:NAME`.
pub fn validate_full_name(kind: &str, name: &str) -> Result<(), ApiError> {
    let (project, name) = split_full_name(name);
    validate_project_name(project).and(validate_name(kind, name))
}

/// An absent limit means unlimited. In a change, it keeps its value, and [`Quota::UNLIMITED`] removes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Quota {
    /// For the sum of the sizes of the project's volumes and images.
    pub max_size_bytes: Option<u64>,
    /// Images count as volumes.
    pub max_volumes: Option<u64>,
    pub max_snapshots: Option<u64>,
}

impl Quota {
    pub const UNLIMITED: u64 = u64::MAX;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ProjectUsage {
    pub size_bytes: u64,
    pub volume_count: u64,
    pub snapshot_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateProjectRequest {
    pub name: String,
    #[serde(default)]
    pub quota: Quota,
    /// Every new volume of the project is encrypted.
    #[serde(default)]
    pub encrypt: bool,
}

/// An absent field keeps its value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ProjectSettings {
    pub quota: Quota,
    pub encrypt: Option<bool>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ProjectInfo {
    pub name: String,
    pub quota: Quota,
    pub encrypt: bool,
    pub usage: ProjectUsage,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Reader,
    Operator,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateTokenRequest {
    pub name: String,
    /// Without one, the token reads the whole cluster, and its role must be `reader`.
    pub project: Option<String>,
    pub role: Role,
    /// The default is 90 days.
    pub lifetime_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TokenInfo {
    pub name: String,
    pub project: Option<String>,
    pub role: Role,
    /// Unix time. It is higher than that of every earlier token of this name.
    pub created_at_ms: u64,
    /// Unix time.
    pub expires_at_ms: u64,
    /// Only the response to its creation has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<Secret>,
}

/// What a manager has signed in a token. The token is valid only while its record matches.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TokenClaims {
    pub name: String,
    pub project: Option<String>,
    pub created_at_ms: u64,
}
