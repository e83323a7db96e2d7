//! Locks on a daemon's directories.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;

use pipevol_files::create_private_directory;

/// Creates an owner-only `directory` if it is absent, and locks it until the result is dropped.
pub fn lock_directory(directory: &Path, lock_name: &str) -> io::Result<File> {
    create_private_directory(directory)?;
    let file = File::create(directory.join(lock_name))?;
    try_lock_file(&file)?
        .then_some(file)
        .ok_or_else(|| io::Error::other("it is in use by another process"))
}

/// Returns false if `file`, which may be a directory, is already locked.
pub fn try_lock_file(file: &File) -> io::Result<bool> {
    match file.try_lock() {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error),
    }
}
