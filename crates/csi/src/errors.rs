//! Converts errors to the codes of the CSI specification.

use std::fmt::Display;

use pipevol_api::{ApiError, ErrorCode};
use pipevol_mapping::{ErrorKind, MapError};
use tonic::{Code, Status};

pub type CallResult<T> = Result<T, Status>;
pub type Reply<T> = CallResult<tonic::Response<T>>;

pub fn convert_api_error(error: ApiError) -> Status {
    let code = match error.code {
        ErrorCode::InvalidArgument => Code::InvalidArgument,
        ErrorCode::Unauthenticated => Code::Unauthenticated,
        ErrorCode::PermissionDenied => Code::PermissionDenied,
        ErrorCode::NotFound => Code::NotFound,
        ErrorCode::AlreadyExists => Code::AlreadyExists,
        ErrorCode::FailedPrecondition => Code::FailedPrecondition,
        ErrorCode::PlacementRefused | ErrorCode::QuotaExceeded => Code::ResourceExhausted,
        // An orchestrator takes these two to mean that the call may still take effect.
        ErrorCode::Pending => Code::Aborted,
        ErrorCode::Unavailable => Code::Unavailable,
        ErrorCode::NotRegistered | ErrorCode::Internal => Code::Internal,
    };
    Status::new(code, error.message)
}

pub fn convert_map_error(error: MapError) -> Status {
    let code = match error.kind {
        ErrorKind::ServiceUnavailable | ErrorKind::ExportUnavailable | ErrorKind::WrongExport => {
            Code::Unavailable
        }
        ErrorKind::InvalidArgument | ErrorKind::Conflict | ErrorKind::InUse => {
            Code::FailedPrecondition
        }
        ErrorKind::NotMapped => Code::NotFound,
        ErrorKind::Internal => Code::Internal,
    };
    Status::new(code, error.message)
}

/// `action` continues "cannot".
pub fn create_internal_error(action: impl Display, cause: impl Display) -> Status {
    Status::internal(format!("cannot {action}: {cause}"))
}

pub fn require_field<'a>(field_name: &str, value: &'a str) -> CallResult<&'a str> {
    if value.is_empty() {
        return Err(create_missing_error(field_name));
    }
    Ok(value)
}

pub fn create_missing_error(field_name: &str) -> Status {
    Status::invalid_argument(format!("the field {field_name} is required"))
}
