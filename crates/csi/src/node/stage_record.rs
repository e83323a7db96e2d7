//! The file that marks a staging directory from before its volume is mapped until it is unmapped.
//! A staged file system hides it.

use std::io;
use std::path::Path;

use pipevol_files::replace_private_file;
use serde::{Deserialize, Serialize};

use crate::errors::{CallResult, create_internal_error};

/// It also holds the temporary file that a kill during a store leaves.
const DIRECTORY_NAME: &str = "pipevol-stage";
const FILE_NAME: &str = "record.json";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StageRecord {
    pub volume: String,
    pub is_block: bool,
    /// The volume was blank under this export, and only `mkfs` has written to it since. Under any later
    /// export, another node may have used it. An export's id is unique within a volume's id.
    pub formatting_export: Option<(pipevol_protocol::VolumeId, u64)>,
}

impl StageRecord {
    pub fn load(directory: &Path) -> CallResult<Option<Self>> {
        let path = directory.join(DIRECTORY_NAME).join(FILE_NAME);
        match std::fs::read(&path).and_then(|json| Ok(serde_json::from_slice(&json)?)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result
                .map(Some)
                .map_err(|error| create_internal_error(format_args!("read {path:?}"), error)),
        }
    }

    /// Returns once the record is on stable storage.
    pub fn store(&self, directory: &Path) -> CallResult<()> {
        let json = serde_json::to_string(self).expect("a record has a JSON encoding");
        let directory = directory.join(DIRECTORY_NAME);
        let result = std::fs::create_dir_all(&directory)
            .and_then(|()| replace_private_file(&directory.join(FILE_NAME), json));
        result.map_err(|error| create_internal_error("record the staging", error))
    }

    pub fn delete(directory: &Path) -> CallResult<()> {
        let path = directory.join(DIRECTORY_NAME);
        match std::fs::remove_dir_all(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result
                .map_err(|error| create_internal_error(format_args!("delete {path:?}"), error)),
        }
    }
}
