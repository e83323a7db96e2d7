//! Reads and changes the mount table.

use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{major, minor};
use serde::Deserialize;
use tokio::process::Command;

use super::programs::run_program;
use crate::errors::{CallResult, create_internal_error};

#[derive(Clone, Debug, Deserialize)]
pub struct Mount {
    pub target: PathBuf,
    #[serde(rename = "maj:min")]
    device_number: String,
    /// The path within the mounted file system.
    #[serde(rename = "fsroot")]
    root: PathBuf,
    #[serde(rename = "fstype")]
    pub file_system_name: String,
    #[serde(rename = "vfs-options")]
    mount_options: String,
    #[serde(rename = "fs-options")]
    file_system_options: String,
}

impl Mount {
    pub fn is_read_only(&self) -> bool {
        self.mount_options.split(',').any(|option| option == "ro")
    }

    /// ext4 enters this state after an I/O error.
    pub fn has_become_read_only(&self) -> bool {
        !self.is_read_only()
            && self
                .file_system_options
                .split(',')
                .any(|option| ["ro", "emergency_ro"].contains(&option))
    }

    /// Propagation can show one mount under several paths, whose parents are then one directory.
    pub fn has_mount_point(&self, path: &Path) -> bool {
        let identify_parent =
            |path: &Path| path.parent()?.metadata().ok().map(|parent| (parent.dev(), parent.ino()));
        self.target.file_name() == path.file_name()
            && identify_parent(&self.target) == identify_parent(path)
    }
}

/// In the order in which they were mounted.
#[derive(Deserialize)]
pub struct MountTable {
    #[serde(rename = "filesystems")]
    mounts: Vec<Mount>,
}

/// The mounts that expose one device.
#[derive(Default)]
pub struct DeviceMounts {
    pub file_systems: Vec<Mount>,
    /// Bind mounts of its device node. They do not open the device, and so would expose its next volume too.
    pub device_nodes: Vec<Mount>,
}

impl DeviceMounts {
    pub fn iter_mounts(&self) -> impl Iterator<Item = &Mount> {
        self.file_systems.iter().chain(&self.device_nodes)
    }

    pub fn find_mount(&self, path: &Path) -> Option<&Mount> {
        self.iter_mounts().find(|mount| mount.target == path)
    }
}

impl MountTable {
    pub async fn load() -> CallResult<Self> {
        let columns = "TARGET,MAJ:MIN,FSROOT,FSTYPE,VFS-OPTIONS,FS-OPTIONS";
        let json =
            run_program(Command::new("findmnt").args(["--json", "--list", "--output", columns]))
                .await?;
        // The path of an unrelated mount need not be UTF-8.
        serde_json::from_str(&String::from_utf8_lossy(&json))
            .map_err(|error| create_internal_error("parse the output of findmnt", error))
    }

    pub fn is_mount_point(&self, path: &Path) -> bool {
        self.mounts.iter().any(|mount| mount.target == path)
    }

    pub fn list_device_mounts(&self, device_path: &Path) -> CallResult<DeviceMounts> {
        let metadata = device_path.metadata();
        let id = metadata
            .map_err(|error| {
                create_internal_error(format_args!("find the device {device_path:?}"), error)
            })?
            .rdev();
        let device_number = format!("{}:{}", major(id), minor(id));
        let is_device_node = |mount: &&Mount| {
            mount.root.file_name() == device_path.file_name()
                && mount.target != device_path
                && mount
                    .target
                    .metadata()
                    .is_ok_and(|node| node.file_type().is_block_device() && node.rdev() == id)
        };
        Ok(DeviceMounts {
            file_systems: self
                .mounts
                .iter()
                .filter(|mount| mount.device_number.trim() == device_number)
                .cloned()
                .collect(),
            device_nodes: self.mounts.iter().filter(is_device_node).cloned().collect(),
        })
    }
}

/// Both paths must be absolute.
pub async fn create_mount(
    file_system_name: &str,
    source: &Path,
    target: &Path,
    options: &[String],
) -> CallResult<()> {
    let options = ["defaults"].into_iter().chain(options.iter().map(String::as_str));
    let mut command = Command::new("mount");
    command.args(["-t", file_system_name, "-o", &Vec::from_iter(options).join(",")]);
    run_program(command.args([source, target])).await.map(drop)
}

/// The `mount` of a killed plugin and that of its successor can both have succeeded.
pub async fn remove_mount(target: &Path) -> CallResult<()> {
    while MountTable::load().await?.is_mount_point(target) {
        run_program(Command::new("umount").arg(target)).await?;
    }
    Ok(())
}
