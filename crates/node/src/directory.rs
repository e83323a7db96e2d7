//! Locks on a daemon's directories.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;

use pipevol_files::create_private_directory;

/// Creates an owner-only `directory` if it is absent, and locks it until the result is dropped.
pub fn lock_directory(directory: &Path, lock_name: &str) -> io::Result<File> {
    create_private_directory(directory)?;
    try_lock_file(File::create(directory.join(lock_name))?)?
        .ok_or_else(|| io::Error::other("it is in use by another process"))
}

/// Returns `None` if `file`, which may be a directory, is already locked.
pub fn try_lock_file(file: File) -> io::Result<Option<File>> {
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error),
    }
}
