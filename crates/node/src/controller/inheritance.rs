//! What a controller passes to its next process. The next release reads it, so a new field needs a default.

use std::io;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use pipevol_api::VolumeAssignment;
use pipevol_files::InheritedFile;
use pipevol_frontend::nbd::Transmission;
use pipevol_frontend::vhost_user::{InheritedDevice, InheritedMessage};
use pipevol_protocol::{Epoch, ExportId};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::listener::FileId;

/// Rises with a change that the previous release's state cannot satisfy. A process replaces itself only
/// with an executable that confirms this format.
pub const HANDOVER_FORMAT: u32 = 1;

#[derive(Default, Serialize, Deserialize)]
pub struct Inheritance {
    pub volumes: Vec<InheritedVolume>,
    /// See [`pipevol_io::hold_address_space`].
    #[serde(default)]
    pub holder_pid: Option<i32>,
}

#[derive(Serialize, Deserialize)]
pub struct InheritedVolume {
    /// As in the cache, whose file may be outdated.
    pub assignment: VolumeAssignment,
    /// See [`pipevol_replication::HostEvidence::synced_epoch`].
    pub synced_epoch: Option<Epoch>,
    pub exports: Vec<InheritedExport>,
}

#[derive(Serialize, Deserialize)]
pub struct InheritedExport {
    pub id: ExportId,
    pub listener: Option<InheritedListener>,
    pub nbd_connections: Vec<InheritedNbdConnection>,
    pub vhost_connections: Vec<InheritedVhostConnection>,
}

#[derive(Serialize, Deserialize)]
pub struct InheritedListener {
    pub socket: InheritedFile,
    /// Absent for TCP.
    pub file_id: Option<FileId>,
}

/// It has no outstanding request.
#[derive(Serialize, Deserialize)]
pub struct InheritedNbdConnection {
    pub socket: InheritedFile,
    pub session: NbdSession,
}

/// The state of a connection in its transmission phase, outside its socket.
#[derive(Serialize, Deserialize)]
pub struct NbdSession {
    pub transmission: Transmission,
    #[serde(serialize_with = "encode_bytes", deserialize_with = "decode_bytes")]
    pub unparsed_input: Vec<u8>,
    #[serde(serialize_with = "encode_bytes", deserialize_with = "decode_bytes")]
    pub unsent_output: Vec<u8>,
    pub is_receiving: bool,
    pub is_sending: bool,
}

impl NbdSession {
    pub fn new(transmission: Transmission) -> Self {
        let (unparsed_input, unsent_output) = Default::default();
        Self { transmission, unparsed_input, unsent_output, is_receiving: true, is_sending: true }
    }
}

#[derive(Serialize, Deserialize)]
pub struct InheritedVhostConnection {
    pub socket: InheritedFile,
    pub device: InheritedDevice,
    pub message: InheritedMessage,
}

/// The handover continues without a socket that cannot be passed on, as for lack of descriptors.
pub fn log_lost_socket<T>(result: io::Result<T>) -> Option<T> {
    result.inspect_err(|error| tracing::warn!(%error, "closing a socket in a handover")).ok()
}

fn encode_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&BASE64_STANDARD.encode(bytes))
}

fn decode_bytes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    BASE64_STANDARD.decode(<&str>::deserialize(deserializer)?).map_err(de::Error::custom)
}
