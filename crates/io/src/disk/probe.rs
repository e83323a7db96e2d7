//! Finds out what the kernel and a file system support. An explicit choice never falls back.

use std::io;

use bytes::Bytes;
use pipevol_files::DirectoryHandle;
use pipevol_protocol::BLOCK_SIZE;

use super::file::OpenFile;
use super::{DiskEngine, ring};

const TMPFS_MAGIC: u32 = 0x0102_1994;
const RAMFS_MAGIC: u32 = 0x8584_58f6;
const PROBE_FILE_NAME: &str = "direct-io-probe";

pub fn is_memory_file_system(directory: &DirectoryHandle) -> io::Result<bool> {
    Ok(matches!(rustix::fs::fstatfs(directory)?.f_type as u32, TMPFS_MAGIC | RAMFS_MAGIC))
}

pub(super) fn select_engine(
    directory: &DirectoryHandle,
    choice: Option<DiskEngine>,
) -> io::Result<DiskEngine> {
    match choice {
        Some(engine @ (DiskEngine::Inline | DiskEngine::Threads)) => return Ok(engine),
        None if is_memory_file_system(directory)? => return Ok(DiskEngine::Inline),
        _ => {}
    }
    let is_supported = resolve_probe("io_uring", ring::create_io_uring().err(), choice.is_some())?;
    Ok(if is_supported { DiskEngine::IoUring } else { DiskEngine::Threads })
}

pub(super) fn select_direct_io(
    directory: &DirectoryHandle,
    choice: Option<bool>,
) -> io::Result<bool> {
    if !choice.unwrap_or(!is_memory_file_system(directory)?) {
        return Ok(false);
    }
    // Only `EINVAL` means unsupported. A full disk must still open.
    let error = write_direct_block(directory).err();
    let error = error.filter(|error| error.kind() == io::ErrorKind::InvalidInput);
    resolve_probe("direct I/O", error, choice.is_some())
}

/// Returns whether to use `feature`, given the `error` of its probe.
fn resolve_probe(feature: &str, error: Option<io::Error>, is_required: bool) -> io::Result<bool> {
    let Some(error) = error else { return Ok(true) };
    if is_required {
        return Err(io::Error::other(format!("{feature} is configured but unavailable: {error}")));
    }
    tracing::warn!(%error, "{feature} is unavailable, so disk I/O will cost more CPU time");
    Ok(false)
}

fn write_direct_block(directory: &DirectoryHandle) -> io::Result<()> {
    let opened = OpenFile::open(directory, PROBE_FILE_NAME, true, true);
    // Even a failed `open` may have created the file.
    let _ = directory.remove_file(PROBE_FILE_NAME);
    let zeros = Bytes::from(vec![0; 2 * BLOCK_SIZE]);
    let start = zeros.as_ptr().align_offset(BLOCK_SIZE);
    opened?.write_all(0, &[zeros.slice(start..start + BLOCK_SIZE)])
}
