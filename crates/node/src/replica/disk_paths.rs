//! The node's data directories: `data_dirs`, with the changes of `disk add` and `disk remove`.
//!
//! The node stores the changes itself, because it must open every disk while no manager answers, and
//! after the metadata was lost.

use std::path::{Path, PathBuf};
use std::{fs, io};

use pipevol_api::ReplicaConfig;
use pipevol_files::{encode_checked_json, load_checked_json, replace_private_file};
use pipevol_io::ignore_not_found;
use pipevol_protocol::DiskId;
use serde::{Deserialize, Serialize};

use super::ReplicaError;
use super::data_directory::DataDirectory;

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
    /// The disk that each path in `removed` had. Release 0.4.0 did not store it.
    removed_disks: Vec<(DiskId, PathBuf)>,
}

impl PathChanges {
    fn remove_entries(&mut self, path: &Path) {
        self.added.retain(|added| added != path);
        self.removed.retain(|removed| removed != path);
        self.removed_disks.retain(|(_, removed)| removed != path);
    }

    fn insert_removal(&mut self, id: DiskId, path: &Path) {
        self.remove_entries(path);
        self.removed.push(path.into());
        self.removed_disks.push((id, path.into()));
    }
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
        paths.store_changes(paths.changes.clone())?;
        while let Some((id, old_path, new_path)) = paths.find_moved_removal() {
            let mut changes = paths.changes.clone();
            changes.remove_entries(&old_path);
            changes.insert_removal(id, &new_path);
            paths.store_changes(changes)?;
        }
        for path in paths.configured.iter().filter(|path| paths.changes.removed.contains(path)) {
            tracing::warn!(?path, "ignoring a removed disk in data_dirs until `pipevol disk add`");
        }
        Ok(paths)
    }

    /// A removed disk that is now at another path of `data_dirs`, with its old and its new path. The old
    /// path must hold another disk. It is read last, because the requests of a removed disk may hang.
    fn find_moved_removal(&self) -> Option<(DiskId, PathBuf, PathBuf)> {
        self.changes.removed_disks.iter().find_map(|(id, old_path)| {
            let mut paths =
                self.configured.iter().filter(|path| !self.changes.removed.contains(path));
            let new_path = paths.find(|path| DataDirectory::read_disk_id(path) == Some(*id))?;
            (DataDirectory::read_disk_id(old_path)? != *id)
                .then(|| (*id, old_path.clone(), new_path.clone()))
        })
    }

    pub fn list_paths(&self) -> Vec<PathBuf> {
        let paths = self.configured.iter().chain(&self.changes.added);
        paths.filter(|path| !self.changes.removed.contains(path)).cloned().collect()
    }

    /// Blocks.
    pub fn record_addition(&mut self, id: DiskId, path: &Path) -> io::Result<()> {
        let mut changes = self.changes.clone();
        changes.remove_entries(path);
        changes.removed_disks.retain(|(removed, _)| *removed != id);
        changes.added.push(path.into());
        self.store_changes(changes)
    }

    /// Blocks.
    pub fn record_removal(&mut self, id: DiskId, path: &Path) -> io::Result<()> {
        let mut changes = self.changes.clone();
        changes.insert_removal(id, path);
        self.store_changes(changes)
    }

    /// Omits the changes that `data_dirs` reflects, so that a later edit of the config takes effect.
    fn store_changes(&mut self, mut changes: PathChanges) -> io::Result<()> {
        changes.added.retain(|path| !self.configured.contains(path));
        changes.removed.retain(|path| self.configured.contains(path));
        changes.removed_disks.retain(|(_, path)| self.configured.contains(path));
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
        paths.record_addition(DiskId(2), "/new".as_ref()).unwrap();
        paths.record_removal(DiskId(1), "/old".as_ref()).unwrap();
        for (configured, expected) in [("/old", "/new"), ("/new", "/new"), ("/old", "/old")] {
            assert_eq!(load_paths(configured).list_paths(), [Path::new(expected)]);
        }
    }

    #[test]
    fn removal_without_a_disk_id_applies_to_its_path() {
        let directory = tempfile::tempdir().unwrap();
        let file_path = directory.path().join("disks");
        fs::write(&file_path, r#"{"added":["/new"],"removed":["/old"]}"#).unwrap();
        let paths = DiskPaths::load_file(&file_path, &["/old".into()]).unwrap();
        assert_eq!(paths.list_paths(), [Path::new("/new")]);
    }
}
