//! Tells whether a file system was unmounted between two processes of one boot.
//!
//! A mount id also changes with the mount namespace, and so at each restart of a sandboxed service. ext4 and
//! xfs instead add a directory to sysfs when they load a file system, and it gets a new inode number each time.

use std::fs;
use std::num::NonZeroU64;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use pipevol_files::DirectoryHandle;
use rustix::fs::{major, minor};

/// Returns `None` on another file system, or without sysfs.
pub(super) fn find_mount_instance(directory: &DirectoryHandle) -> Option<NonZeroU64> {
    let device = directory.as_file().metadata().ok()?.dev();
    let device_path =
        fs::read_link(format!("/sys/dev/block/{}:{}", major(device), minor(device))).ok()?;
    let device_name = device_path.file_name()?;
    let find_entry = |parent| Path::new(parent).join(device_name).metadata().ok();
    NonZeroU64::new(["/sys/fs/ext4", "/sys/fs/xfs"].into_iter().find_map(find_entry)?.ino())
}
