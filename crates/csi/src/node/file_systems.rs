//! Probes, creates and grows the file system on a device.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use pipevol_mapping::Device;
use rustix::fs::OFlags;
use tokio::process::Command;
use tonic::Status;

use super::mounts::Mount;
use super::programs::{create_program_error, get_program_output, run_program};
use crate::capability::FileSystem;
use crate::errors::{CallResult, create_internal_error};

/// Every signature that blkid knows lies this close to one end of a device.
const SIGNATURE_RANGE_BYTES: u64 = 5 << 20;
const BLKID_NO_SIGNATURE: i32 = 2;
/// Of `sb_inprogress` in the superblock.
const XFS_IN_PROGRESS_OFFSET: u64 = 126;

#[derive(Debug, PartialEq, Eq)]
pub enum Content {
    Blank,
    FileSystem(FileSystem),
    /// It is not blank and has no signature, or `mkfs` has marked it as unfinished.
    Unknown,
    /// A partition table, or a signature other than that of a supported file system.
    Other(String),
}

pub async fn probe_device(device: &Device) -> CallResult<Content> {
    let mut command = Command::new("blkid");
    command
        .args(["--probe", "--output", "value", "--match-tag", "TYPE", "--match-tag", "PTTYPE"])
        .arg(&device.path);
    let output = get_program_output(&mut command).await?;
    let name = String::from_utf8_lossy(&output.stdout).trim().to_owned();
    Ok(match (output.status.code(), FileSystem::parse_name(&name)) {
        (Some(0), Some(FileSystem::Xfs))
            if access_device(device, "read", is_unfinished_xfs).await? =>
        {
            Content::Unknown
        }
        (Some(0), Some(file_system)) => Content::FileSystem(file_system),
        (Some(0), None) => Content::Other(name),
        // blkid also gives this status for a device that it could not open or read.
        (Some(BLKID_NO_SIGNATURE), _) if access_device(device, "read", is_blank).await? => {
            Content::Blank
        }
        (Some(BLKID_NO_SIGNATURE), _) => Content::Unknown,
        _ => return Err(create_program_error(&command, &output)),
    })
}

pub async fn create_file_system(device: &Device, file_system: FileSystem) -> CallResult<()> {
    // A blank volume needs no discard. A write below 4 KiB would need a read first.
    let (program, arguments) = match file_system {
        FileSystem::Ext4 => ("mkfs.ext4", &["-q", "-b", "4096", "-m", "0", "-E", "nodiscard"][..]),
        FileSystem::Xfs => ("mkfs.xfs", &["-q", "-s", "size=4096", "-K"][..]),
    };
    run_program(Command::new(program).args(arguments).arg(&device.path)).await.map(drop)
}

/// Makes the device blank again. Call this only if nothing but `mkfs` has written to it.
pub async fn erase_file_system(device: &Device) -> CallResult<()> {
    let erase = |file: &File, size_bytes| {
        let zeros = vec![0; SIGNATURE_RANGE_BYTES.min(size_bytes) as usize];
        [0, size_bytes - zeros.len() as u64]
            .into_iter()
            .try_for_each(|offset| file.write_all_at(&zeros, offset))?;
        file.sync_all()
    };
    access_device(device, "erase the unfinished file system of", erase).await
}

/// `mount` must be writable.
pub async fn grow_file_system(device: &Device, mount: &Mount) -> CallResult<()> {
    let (program, path) = match FileSystem::parse_name(&mount.file_system_name) {
        Some(FileSystem::Xfs) => ("xfs_growfs", &mount.target),
        _ => ("resize2fs", &device.path),
    };
    run_program(Command::new(program).arg(path)).await.map(drop)
}

/// A read-only bind mount does not protect a device node.
pub async fn set_device_read_only(path: &Path, is_read_only: bool) -> CallResult<()> {
    let flag = if is_read_only { "--setro" } else { "--setrw" };
    run_program(Command::new("blockdev").arg(flag).arg(path)).await.map(drop)
}

fn is_blank(file: &File, size_bytes: u64) -> io::Result<bool> {
    let mut bytes = vec![0; SIGNATURE_RANGE_BYTES.min(size_bytes) as usize];
    for offset in [0, size_bytes - bytes.len() as u64] {
        file.read_exact_at(&mut bytes, offset)?;
        if bytes.iter().any(|byte| *byte != 0) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// `mkfs.xfs` writes its signature first, whereas `mkfs.ext4` does so last.
fn is_unfinished_xfs(file: &File, _: u64) -> io::Result<bool> {
    let mut flag = [0];
    file.read_exact_at(&mut flag, XFS_IN_PROGRESS_OFFSET).map(|()| flag != [0])
}

/// `access` receives the device's size in bytes. `action` continues "cannot".
async fn access_device<T: Send + 'static>(
    device: &Device,
    action: &str,
    access: fn(&File, u64) -> io::Result<T>,
) -> CallResult<T> {
    let Device { path, size_bytes, .. } = device.clone();
    let task = tokio::task::spawn_blocking(move || {
        // The exclusive open fails while the device is mounted, or the `mkfs` of a killed plugin runs.
        access(
            &OpenOptions::new()
                .read(true)
                .write(true)
                .custom_flags(OFlags::EXCL.bits() as i32)
                .open(path)?,
            size_bytes,
        )
    });
    task.await.unwrap_or_else(|error| Err(io::Error::other(error))).map_err(|error| {
        match error.kind() {
            io::ErrorKind::ResourceBusy => Status::aborted(format!(
                "another program uses the device of volume {}",
                device.name
            )),
            _ => create_internal_error(format_args!("{action} volume {}", device.name), error),
        }
    })
}
