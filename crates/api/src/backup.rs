//! Backup targets, and the backups in them.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::Secret;

/// Where backups are stored. No response of the API contains its secrets.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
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
