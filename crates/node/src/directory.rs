//! Locks on a daemon's directories.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use pipevol_files::create_private_directory;
use pipevol_protocol::{BootId, Checksum};

/// Creates an owner-only `directory` if it is absent, and locks it until the result is dropped.
pub fn lock_directory(directory: &Path, lock_name: &str) -> io::Result<File> {
    create_private_directory(directory)?;
    let file = File::create(directory.join(lock_name))?;
    try_lock_file(&file)?
        .then_some(file)
        .ok_or_else(|| io::Error::other("it is in use by another process"))
}

/// See [`pipevol_api::Registration::lock_id`]. It is random if `lock` or the boot cannot be identified.
pub fn compute_lock_id(lock: &File, boot_id: Option<BootId>) -> u64 {
    let Some((boot_id, metadata)) = boot_id.zip(lock.metadata().ok()) else {
        return rand::random();
    };
    let fields = [boot_id.0, metadata.dev().into(), metadata.ino().into()].map(u128::to_le_bytes);
    Checksum::compute(fields.as_flattened()).0
}

/// Returns false if `file`, which may be a directory, is already locked.
pub fn try_lock_file(file: &File) -> io::Result<bool> {
    match file.try_lock() {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}
