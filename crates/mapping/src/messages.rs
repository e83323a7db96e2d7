//! The mapper's protocol. A connection carries one JSON request, a half-close and one JSON response.

use std::fmt;
use std::path::PathBuf;

use pipevol_protocol::VolumeId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapRequest {
    /// The `nbd+unix` URI of an attachment. Its socket path is resolved by the mapper.
    pub uri: String,
    /// Any other export at `uri` is refused.
    pub export_id: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Device {
    /// The export's name, which is that of its volume.
    pub name: String,
    pub path: PathBuf,
    pub volume: VolumeId,
    pub export_id: u64,
    pub size_bytes: u64,
    #[serde(flatten)]
    pub health: Health,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum Health {
    Connected,
    /// Requests wait for the export, and fail after the volume's I/O timeout.
    Reconnecting {
        reason: String,
    },
    /// Another export has replaced the device's. Every request fails until the device is unmapped.
    Failed {
        reason: String,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct MapError {
    pub kind: ErrorKind,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    /// The mapper did not answer. The call may have taken effect, and can be repeated.
    ServiceUnavailable,
    InvalidArgument,
    /// No controller completed a handshake on the export's socket.
    ExportUnavailable,
    /// The socket belongs to another export than the request names.
    WrongExport,
    /// A device has this name and another export. It must be unmapped first.
    Conflict,
    InUse,
    NotMapped,
    Internal,
}

impl ErrorKind {
    pub fn with_message(self, message: impl fmt::Display) -> MapError {
        MapError { kind: self, message: message.to_string() }
    }
}

impl From<std::io::Error> for MapError {
    fn from(error: std::io::Error) -> Self {
        ErrorKind::Internal.with_message(error)
    }
}

/// The response is a `Result` whose error is a [`MapError`].
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// Returns a `Device`.
    Map(MapRequest),
    /// Returns a `Vec<Device>`.
    List,
    /// Returns a `Device`.
    Refresh { name: String },
    /// Returns an `Option<Device>`.
    Unmap { name: String },
}
