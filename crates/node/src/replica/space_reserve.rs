//! A file that holds space until its disk is exhausted.
//!
//! Stores stop accepting writes before the disk is full, but another program can take the rest.
//! Deleting the reserve then lets the stores finish their pending writes, trim and delete snapshots.

use std::io;

use pipevol_files::DirectoryHandle;
use pipevol_io::ignore_not_found;
use rustix::fs::{FallocateFlags, OFlags, fallocate};

const RESERVE_FILE_NAME: &str = "reserve";
const MAX_RESERVE_BYTES: u64 = 8 << 20;
const RESERVE_CAPACITY_DIVISOR: u64 = 64;

/// Creates or deletes the reserve in `directory`, given the usage of its file system. Returns the
/// space that stores may fill, which never includes the reserve.
pub(super) fn update_reserve(
    directory: &DirectoryHandle,
    capacity_bytes: u64,
    available_bytes: u64,
) -> io::Result<u64> {
    let reserve_bytes = MAX_RESERVE_BYTES.min(capacity_bytes / RESERVE_CAPACITY_DIVISOR);
    let held_bytes = ignore_not_found(directory.stat_file(RESERVE_FILE_NAME))?
        .map_or(0, |status| status.st_size as u64);
    if held_bytes > 0 && available_bytes < reserve_bytes / 2 {
        directory.remove_file(RESERVE_FILE_NAME)?;
    } else if held_bytes == 0
        && available_bytes >= 2 * reserve_bytes
        && let Err(error) = allocate_file(directory, reserve_bytes)
    {
        tracing::debug!(path = ?directory.get_path(), %error, "cannot allocate the space reserve");
    }
    Ok((available_bytes + held_bytes).saturating_sub(reserve_bytes))
}

fn allocate_file(directory: &DirectoryHandle, size_bytes: u64) -> io::Result<()> {
    let file = directory.open_file(RESERVE_FILE_NAME, OFlags::WRONLY | OFlags::CREATE)?;
    Ok(fallocate(file, FallocateFlags::empty(), 0, size_bytes)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserve_exists_until_space_is_exhausted() {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let handle = DirectoryHandle::open(directory.path()).unwrap();
        let steps = [(5000, 4992, true), (892, 892, true), (0, 0, false)];
        let recovery = [(8, 0, false), (100, 92, true), (5000, 5000, true)];
        for (available_mib, usable_mib, is_held) in steps.into_iter().chain(recovery) {
            let usable_bytes = update_reserve(&handle, 8 << 30, available_mib << 20);
            assert_eq!(usable_bytes.unwrap() >> 20, usable_mib);
            assert_eq!(directory.path().join(RESERVE_FILE_NAME).exists(), is_held);
        }
    }
}
