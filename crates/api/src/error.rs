//! The body of every failed API response.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub const MAX_NAME_LENGTH: usize = 63;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidArgument,
    Unauthenticated,
    PermissionDenied,
    NotFound,
    AlreadyExists,
    /// The current state forbids the request.
    FailedPrecondition,
    /// No node satisfies the placement constraints.
    PlacementRefused,
    /// The request would take a project above its quota.
    QuotaExceeded,
    /// The node must register with this manager first.
    NotRegistered,
    /// The request is not complete. Repeat it with the same request id to keep waiting.
    Pending,
    /// No manager can answer now. The request may or may not have taken effect.
    Unavailable,
    #[serde(other)]
    Internal,
}

impl ErrorCode {
    pub fn with_message(self, message: impl Into<String>) -> ApiError {
        ApiError { code: self, message: message.into() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub code: ErrorCode,
    /// The cause, and what to do.
    pub message: String,
}

/// Valid names need no escaping in paths, URIs, metric labels and shell commands.
pub fn validate_name(kind: &str, name: &str) -> Result<(), ApiError> {
    let is_valid = name.len() <= MAX_NAME_LENGTH
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    if is_valid {
        return Ok(());
    }
    let prefix: String = name.chars().take(MAX_NAME_LENGTH + 1).collect();
    Err(ErrorCode::InvalidArgument.with_message(format!(
        "invalid {kind} name {prefix:?}: use 1 to {MAX_NAME_LENGTH} ASCII letters, digits, '.', \
         '_' or '-', starting with a letter or digit"
    )))
}
