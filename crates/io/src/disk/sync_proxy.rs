//! Syncs a file on xfs without taking its inode lock.
//!
//! Before Linux 6.18, `fdatasync` on xfs holds the file's inode lock until the device has flushed, so reads and writes
//! of that file wait for a stalled flush. xfs has one log, which it commits in order, and a direct write or a writeback
//! has logged its metadata when it completes. So the `fsync` of a later change to any other file commits that metadata
//! too, and flushes the device.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::time::SystemTime;

use pipevol_files::DirectoryHandle;
use rustix::fs::{OFlags, fstatfs};

const XFS_MAGIC: u32 = 0x5846_5342;
/// Major and minor numbers. In earlier kernels `sync_file_range` can skip pages, and in later ones `fdatasync`
/// takes no inode lock.
const KERNEL_VERSIONS: Range<[u32; 2]> = [5, 2]..[6, 18];

/// An empty, unnamed file that no request reads or writes.
pub(super) struct SyncProxy {
    file: File,
    device_id: u64,
}

impl SyncProxy {
    /// Returns `None` where files must or can sync themselves. A full disk may refuse the file, and must still open.
    pub fn create_if_required(directory: &DirectoryHandle) -> io::Result<Option<Self>> {
        let kernel = rustix::system::uname();
        if !is_proxy_required(
            fstatfs(directory)?.f_type as u32,
            &kernel.release().to_string_lossy(),
        ) {
            return Ok(None);
        }
        let proxy = Self::create(directory).inspect_err(|error| {
            tracing::warn!(%error, "cannot create a temporary file, so reads and writes can wait for a flush")
        });
        Ok(proxy.ok())
    }

    fn create(directory: &DirectoryHandle) -> io::Result<Self> {
        let file = directory.open_file(".", OFlags::TMPFILE | OFlags::RDWR)?;
        Ok(Self { device_id: file.metadata()?.dev(), file })
    }

    /// Makes the completed writes of `file` durable.
    pub fn sync_file(&self, file: &File) -> io::Result<()> {
        if file.metadata()?.dev() != self.device_id {
            return file.sync_data();
        }
        write_back_pages(file)?;
        // xfs logs an explicit change of a timestamp even under `lazytime`, and even to the same value.
        self.file.set_modified(SystemTime::now())?;
        // `fdatasync` would skip the log for a timestamp.
        self.file.sync_all()
    }
}

/// Waits for the writeback of every dirty page, and reports its error as `fdatasync` would.
fn write_back_pages(file: &File) -> io::Result<()> {
    let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
        | libc::SYNC_FILE_RANGE_WRITE
        | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: The descriptor is open, and the call accesses no memory. A length of 0 selects the whole file.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

fn is_proxy_required(file_system_magic: u32, kernel_release: &str) -> bool {
    let mut numbers = kernel_release.split(|c: char| !c.is_ascii_digit()).map(str::parse::<u32>);
    match (numbers.next(), numbers.next()) {
        (Some(Ok(major)), Some(Ok(minor))) => {
            file_system_magic == XFS_MAGIC && KERNEL_VERSIONS.contains(&[major, minor])
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_xfs_from_linux_5_2_to_6_17_requires_a_proxy() {
        const EXT4_MAGIC: u32 = 0xef53;
        for release in ["5.14.0-427.el9.x86_64", "6.1.0-61-amd64", "6.2", "6.17-rc1"] {
            assert!(is_proxy_required(XFS_MAGIC, release), "{release}");
            assert!(!is_proxy_required(EXT4_MAGIC, release), "{release}");
        }
        for release in ["4.18.0-553.el8", "6.18.0", "6.100.1", "7.0.0", "10.1", "6", "unknown", ""]
        {
            assert!(!is_proxy_required(XFS_MAGIC, release), "{release}");
        }
    }

    #[test]
    fn proxy_changes_its_own_inode_only_for_files_of_its_file_system() {
        let directory = tempfile::tempdir().unwrap();
        let proxy = SyncProxy::create(&DirectoryHandle::open(directory.path()).unwrap()).unwrap();
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
        let get_modified_time = || proxy.file.metadata().unwrap().modified().unwrap();
        proxy.file.set_modified(SystemTime::UNIX_EPOCH).unwrap();

        // `fdatasync` fails on a character device.
        let error = proxy.sync_file(&File::open("/dev/null").unwrap()).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidInput);
        assert_eq!(get_modified_time(), SystemTime::UNIX_EPOCH);

        proxy.sync_file(&tempfile::tempfile_in(&directory).unwrap()).unwrap();
        assert!(get_modified_time() > SystemTime::UNIX_EPOCH);
    }
}
