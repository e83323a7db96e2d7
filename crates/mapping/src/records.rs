//! What a restarted mapper learns about a device. Later releases must still parse both records.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::export::ExportIdentity;
use crate::sysfs::DeviceIndex;

const BACKEND_PREFIX: &str = "pipevol:";

/// What a device maps. It is the device's backend identifier, and never changes.
#[derive(Serialize, Deserialize)]
pub struct MappingRecord {
    pub uri: String,
    pub identity: ExportIdentity,
}

impl MappingRecord {
    pub fn encode(&self) -> String {
        format!("{BACKEND_PREFIX}{}", serde_json::to_string(self).expect("the record is JSON"))
    }

    pub fn decode(backend: &str) -> Option<Self> {
        serde_json::from_str(backend.strip_prefix(BACKEND_PREFIX)?).ok()
    }
}

/// What the latest handshake showed, for a restart while the export is unreachable.
#[derive(Serialize, Deserialize)]
pub struct SavedState {
    pub io_timeout: Duration,
    /// Why the device has failed for good.
    pub failure: Option<String>,
}

impl SavedState {
    pub fn get_path(state_directory: &Path, index: DeviceIndex) -> PathBuf {
        state_directory.join(format!("nbd{}.json", index.0))
    }

    /// Without a readable file, requests wait for the next handshake, which shows both fields again.
    pub fn load(path: &Path) -> Self {
        let state = std::fs::read(path).ok().and_then(|text| serde_json::from_slice(&text).ok());
        state.unwrap_or(Self { io_timeout: Duration::MAX, failure: None })
    }

    pub fn save(&self, path: &Path) -> io::Result<()> {
        pipevol_files::replace_private_file(path, serde_json::to_vec(self)?)
    }
}
