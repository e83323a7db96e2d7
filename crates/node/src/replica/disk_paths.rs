//! The node's data directories: `data_dirs`, with the changes of `disk add` and `disk remove`.
//!
//! The node stores the changes itself, because it must open every disk while no manager answers, and
//! after the metadata was lost.

use std::path::{Path, PathBuf};
use std::{fs, io};

use pipevol_api::ReplicaConfig;
use pipevol_files::{encode_checked_json, load_checked_json, replace_private_file};
use pipevol_io::ignore_not_found;
use serde::{Deserialize, Serialize};

use super::ReplicaError;

pub(super) struct DiskPaths {
    file_path: PathBuf,
    configured: Vec<PathBuf>,
    changes: PathChanges,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct PathChanges {
    added: Vec<PathBuf>,
    removed: Vec<PathBuf>,
}

impl DiskPaths {
    pub fn load(config: &ReplicaConfig) -> Result<Self, ReplicaError> {
        let path = config.cluster.credential_file.with_added_extension("disks");
        Self::load_file(&path, &config.data_dirs)
            .map_err(|cause| ReplicaError::DiskList { path, cause })
    }

    fn load_file(file_path: &Path, data_dirs: &[PathBuf]) -> io::Result<Self> {
        let contents = ignore_not_found(fs::read(file_path))?;
        let changes = contents.map(|bytes| {
            load_checked_json(&bytes, |upgraded| replace_private_file(file_path, upgraded))
        });
        let mut paths = Self {
            file_path: file_path.into(),
            configured: data_dirs.iter().map(std::path::absolute).collect::<io::Result<_>>()?,
            changes: changes.transpose()?.unwrap_or_default(),
        };
        for path in paths.configured.iter().filter(|path| paths.changes.removed.contains(path)) {
            tracing::warn!(?path, "ignoring a removed disk in data_dirs until `pipevol disk add`");
        }
        paths.store_changes(paths.changes.clone())?;
        Ok(paths)
    }

    pub fn list_paths(&self) -> Vec<PathBuf> {
        let paths = self.configured.iter().chain(&self.changes.added);
        paths.filter(|path| !self.changes.removed.contains(path)).cloned().collect()
    }

    /// Blocks.
    pub fn set_listed(&mut self, path: &Path, is_listed: bool) -> io::Result<()> {
        let mut changes = self.changes.clone();
        changes.added.retain(|added| added != path);
        changes.removed.retain(|removed| removed != path);
        (if is_listed { &mut changes.added } else { &mut changes.removed }).push(path.into());
        self.store_changes(changes)
    }

    /// Omits the changes that `data_dirs` reflects, so that a later edit of the config takes effect.
    fn store_changes(&mut self, mut changes: PathChanges) -> io::Result<()> {
        changes.added.retain(|path| !self.configured.contains(path));
        changes.removed.retain(|path| self.configured.contains(path));
        if changes != self.changes {
            replace_private_file(&self.file_path, encode_checked_json(&changes))?;
            self.changes = changes;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_apply_until_the_config_reflects_them() {
        let directory = tempfile::tempdir().unwrap();
        let load_paths = |path: &str| {
            DiskPaths::load_file(&directory.path().join("disks"), &[path.into()]).unwrap()
        };
        let mut paths = load_paths("/old");
        paths.set_listed("/new".as_ref(), true).unwrap();
        paths.set_listed("/old".as_ref(), false).unwrap();
        for (configured, expected) in [("/old", "/new"), ("/new", "/new"), ("/old", "/old")] {
            assert_eq!(load_paths(configured).list_paths(), [Path::new(expected)]);
        }
    }
}
