//! The errors of a repository. Their messages contain no credential.

use pipevol_protocol::{BackupId, OperationError};

pub type Result<T, E = BackupError> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BackupError {
    #[error("{0}")]
    InvalidTarget(String),
    /// The request may succeed later.
    #[error("cannot {action} {key} in the backup target: {cause}")]
    Request { action: &'static str, key: String, cause: String },
    #[error("object {0} is missing from the backup target")]
    MissingObject(String),
    #[error("object {key} in the backup target is damaged: {reason}")]
    DamagedObject { key: String, reason: String },
    #[error("object {key} in the backup target {reason}")]
    WrongKey { key: String, reason: &'static str },
    #[error(
        "object {key} in the backup target has format version {version}; upgrade pipevol to read it"
    )]
    UnknownFormat { key: String, version: u16 },
    #[error("backup {0} does not exist in this target, or was deleted")]
    AbsentBackup(BackupId),
    #[error("backup {0} is incomplete: it is still running, or has failed")]
    IncompleteBackup(BackupId),
    #[error("cannot access the volume at offset {offset}: {cause}")]
    Volume { offset: u64, cause: OperationError },
}

impl BackupError {
    pub(crate) fn for_damage(key: impl ToString, reason: impl ToString) -> Self {
        Self::DamagedObject { key: key.to_string(), reason: reason.to_string() }
    }

    /// Whether repeating the operation may succeed without any other change.
    pub fn is_transient(&self) -> bool {
        use OperationError::{NoSpace, TimedOut};
        matches!(self, Self::Request { .. } | Self::Volume { cause: TimedOut | NoSpace, .. })
    }

    /// Whether it concerns the contents of one object.
    pub(crate) fn is_damage(&self) -> bool {
        matches!(
            self,
            Self::MissingObject(_)
                | Self::DamagedObject { .. }
                | Self::WrongKey { .. }
                | Self::UnknownFormat { .. }
        )
    }
}

/// Turns [`BackupError::MissingObject`] into `None`.
pub(crate) fn allow_missing<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(BackupError::MissingObject(_)) => Ok(None),
        result => result.map(Some),
    }
}

/// Turns every error about the contents of an object into `None`.
pub(crate) fn allow_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_damage() => Ok(None),
        result => result.map(Some),
    }
}
