//! `witness_dir`: a private directory on tmpfs, which the replica processes of one user share.
//!
//! Every user can create names in `/dev/shm`. If another has taken the default path, the root gets a random
//! suffix, and later processes recognize it by its owner.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use pipevol_files::{DirectoryHandle, create_private_directory};
use pipevol_io::is_memory_file_system;
use pipevol_protocol::DiskId;
use rustix::fs::{readlinkat, symlinkat};
use rustix::process::geteuid;

use super::staging_file::StagingFile;
use crate::directory::try_lock_file;

/// The symbolic link from a disk's witness directory to its data directory.
const DATA_DIRECTORY_LINK_NAME: &str = "data-directory";

#[derive(Clone)]
pub(super) struct WitnessRoot {
    pub path: PathBuf,
    allows_suffix: bool,
}

impl WitnessRoot {
    pub fn new(configured_path: Option<PathBuf>) -> Self {
        let default_path = format!("/dev/shm/pipevol-witness-{}", geteuid().as_raw());
        Self {
            allows_suffix: configured_path.is_none(),
            path: configured_path.unwrap_or(default_path.into()),
        }
    }

    /// Removes the witnesses of disks whose data directory has been deleted. Fails if the root is unusable.
    pub fn remove_orphans(&self) -> io::Result<()> {
        for root in self.open_roots()? {
            let names = root.list_directory(".")?;
            for disk in names.iter().filter_map(|name| name.to_str()?.parse().ok()) {
                remove_if_orphaned(&root, disk);
            }
        }
        Ok(())
    }

    /// Creates the directory of `disk` if it is absent. Returns `None` if it is already locked.
    pub fn lock_directory(
        &self,
        disk: DiskId,
        data_directory: &Path,
    ) -> io::Result<Option<DirectoryHandle>> {
        let (roots, name) = (self.open_roots()?, disk.to_string());
        let root = roots.iter().find(|root| root.stat_file(&name).is_ok()).unwrap_or(&roots[0]);
        let directory = root.create_directory(name)?;
        if !try_lock_file(directory.as_file())? {
            return Ok(None);
        }
        directory.remove_file(DATA_DIRECTORY_LINK_NAME)?;
        symlinkat(data_directory, &directory, DATA_DIRECTORY_LINK_NAME)?;
        Ok(Some(directory))
    }

    /// Returns at least one directory, which it creates if there is none.
    fn open_roots(&self) -> io::Result<Vec<DirectoryHandle>> {
        if !self.allows_suffix {
            return Ok(vec![create_root(&self.path)?]);
        }
        let mut paths = Vec::new();
        for entry in fs::read_dir(self.path.parent().expect("the default path has a parent"))? {
            let entry = entry?;
            if entry.path().with_extension("") == self.path
                && entry.metadata().is_ok_and(|metadata| is_private_directory(&metadata))
            {
                paths.push(entry.path());
            }
        }
        if paths.is_empty() {
            let suffixed = self.path.with_extension(format!("{:032x}", rand::random::<u128>()));
            return Ok(vec![create_root(&self.path).or_else(|_| create_root(&suffixed))?]);
        }
        paths.sort();
        paths.iter().map(|path| create_root(path)).collect()
    }
}

fn is_private_directory(metadata: &fs::Metadata) -> bool {
    metadata.is_dir() && metadata.uid() == geteuid().as_raw() && metadata.mode() & 0o77 == 0
}

/// Verifies the directory after opening it, so that no other user can exchange it in between.
fn create_root(path: &Path) -> io::Result<DirectoryHandle> {
    create_private_directory(path)?;
    let root = DirectoryHandle::open_without_symlink(path)?;
    if !is_private_directory(&root.as_file().metadata()?) {
        return Err(io::Error::other("it is not a directory of this user with mode 0700"));
    }
    if !is_memory_file_system(&root)? {
        return Err(io::Error::other("it is not on tmpfs, so a reboot would not clear it"));
    }
    Ok(root)
}

/// Keeps the witnesses if the staging ring has entries. A running process holds their lock, and its data
/// directory may exist only in its own mount namespace.
fn remove_if_orphaned(root: &DirectoryHandle, disk: DiskId) {
    if let Ok(directory) = root.open_directory(disk.to_string())
        && let Ok(target) = readlinkat(&directory, DATA_DIRECTORY_LINK_NAME, Vec::new())
        && matches!(fs::exists(std::ffi::OsStr::from_bytes(target.as_bytes())), Ok(false))
        && matches!(try_lock_file(directory.as_file()), Ok(true))
        && matches!(StagingFile::has_entries(&directory, disk), Ok(false))
    {
        let _ = root.remove_tree(disk.to_string());
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    fn create_shared_directory(path: &Path) {
        fs::create_dir(path).unwrap();
        fs::set_permissions(path, fs::Permissions::from_mode(0o777)).unwrap();
    }

    #[test]
    fn root_must_be_private_and_volatile() {
        let get_error =
            |path| WitnessRoot::new(Some(path)).remove_orphans().unwrap_err().to_string();
        let parent = tempfile::tempdir_in("/dev/shm").unwrap();
        create_shared_directory(&parent.path().join("root"));
        assert!(get_error(parent.path().join("root")).contains("0700"));
        // It is private and never on tmpfs, which is true of no writable directory on every host.
        assert!(get_error("/proc/self/fd".into()).contains("tmpfs"));
    }

    #[test]
    fn occupied_default_path_gives_a_private_root_that_later_processes_find() {
        let parent = tempfile::tempdir_in("/dev/shm").unwrap();
        let root = WitnessRoot { path: parent.path().join("root"), ..WitnessRoot::new(None) };
        let find_directory = || {
            root.lock_directory(DiskId(5), parent.path()).unwrap().unwrap().get_path().to_owned()
        };
        create_shared_directory(&root.path);
        let path = find_directory();
        assert!(!path.starts_with(&root.path), "{path:?}");
        assert_eq!(path.parent().unwrap().metadata().unwrap().mode() & 0o777, 0o700);
        assert_eq!(find_directory(), path);
        fs::set_permissions(&root.path, fs::Permissions::from_mode(0o700)).unwrap();
        assert_eq!(find_directory(), path);
    }
}
