//! Small files and directories that only their owner can access, and that survive a power loss.

mod checked_json;
mod directory_handle;
mod inheritance;
mod private_socket;

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;

use tempfile::{NamedTempFile, PersistError};

pub use self::checked_json::{encode_checked_json, load_checked_json};
pub use self::directory_handle::{DirectoryHandle, InodeId};
pub use self::inheritance::{InheritedFile, claim_inheritance, release_inheritance};
pub use self::private_socket::bind_private_socket;

/// Makes the names in the directory at `path` durable.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Omits the byte order mark that some editors add.
pub fn read_text_file(path: &Path) -> io::Result<String> {
    Ok(fs::read_to_string(path)?.trim_start_matches('\u{feff}').into())
}

/// Creates `path` and its missing ancestors.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    let create = || {
        let path = std::path::absolute(path)?;
        let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        path.ancestors().skip(1).take(missing_count).try_for_each(sync_directory)
    };
    create().map_err(|error| add_context("create directory", path, &error))
}

/// Atomically creates or replaces the file at `path`.
pub fn replace_private_file(path: &Path, contents: impl AsRef<[u8]>) -> io::Result<()> {
    write_file(path, contents.as_ref(), |file| file.persist(path))
}

/// Atomically creates the file at `path`, which must not exist.
pub fn create_private_file(path: &Path, contents: impl AsRef<[u8]>) -> io::Result<()> {
    write_file(path, contents.as_ref(), |file| file.persist_noclobber(path))
}

fn write_file(
    path: &Path,
    contents: &[u8],
    rename: impl FnOnce(NamedTempFile) -> Result<File, PersistError>,
) -> io::Result<()> {
    let write = || {
        let directory = path.with_file_name(".");
        // The errors of `NamedTempFile::new_in` would name the temporary file.
        let create_file =
            |path: &Path| File::options().write(true).create_new(true).mode(0o600).open(path);
        let mut file = tempfile::Builder::new().make_in(&directory, create_file)?;
        file.write_all(contents)?;
        file.as_file().sync_all()?;
        rename(file)?;
        sync_directory(&directory)
    };
    write().map_err(|error| add_context("write", path, &error))
}

fn add_context(action: &str, path: &Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot {action} {}: {error}", path.display()))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn files_are_private_and_only_a_replacement_overwrites_one() {
        let root = tempfile::tempdir().unwrap();
        let (directory, path) = (root.path().join("a/b"), root.path().join("a/b/file"));
        let message = create_private_file(&path, "").unwrap_err().to_string();
        assert!(message.ends_with("a/b/file: No such file or directory (os error 2)"), "{message}");
        create_private_directory(&directory).unwrap();
        create_private_file(&path, "first").unwrap();
        replace_private_file(&path, "second").unwrap();
        let error = create_private_file(&path, "third").unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::AlreadyExists);
        assert_eq!(fs::read_to_string(&path).unwrap(), "second");
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
        let modes = [directory, path].map(|path| fs::metadata(path).unwrap().mode() & 0o777);
        assert_eq!(modes, [0o700, 0o600]);
    }
}
