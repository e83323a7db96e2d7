//! Locking and durable small files for a daemon's directories.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

/// Creates an owner-only `directory` if it is absent, and locks it until the result is dropped.
pub fn lock_directory(directory: &Path, lock_name: &str) -> io::Result<File> {
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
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

/// Atomically and durably replaces the file at `path`, whose directory the caller has locked.
pub fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_extension("tmp");
    let mut file = File::create(&temporary_path)?;
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(temporary_path, path)?;
    File::open(path.with_file_name("."))?.sync_all()
}
