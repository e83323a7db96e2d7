//! File operations that are relative to an open directory.

use std::ffi::{OsStr, OsString};
use std::fs::{File, Metadata};
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{
    AtFlags, CWD, Dir, Mode, OFlags, Stat, StatxFlags, makedev, mkdirat, openat, renameat, statat,
    statx, unlinkat,
};
use rustix::io::Errno;

use crate::add_context;

/// Identifies a file for as long as that is open or mapped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InodeId {
    device: u64,
    number: u64,
}

impl From<Metadata> for InodeId {
    fn from(metadata: Metadata) -> Self {
        Self { device: metadata.dev(), number: metadata.ino() }
    }
}

impl From<Stat> for InodeId {
    fn from(status: Stat) -> Self {
        Self { device: status.st_dev, number: status.st_ino }
    }
}

/// Every operation reaches the directory that was opened, whatever is mounted at its path later. Each `name`
/// is a relative path. New files have mode 0600, and new directories mode 0700.
#[derive(Debug)]
pub struct DirectoryHandle {
    file: File,
    path: PathBuf,
}

impl DirectoryHandle {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { file: open_relative(CWD, path, OFlags::DIRECTORY)?, path: path.into() })
    }

    /// Fails if the last component of `path` is a symbolic link.
    pub fn open_without_symlink(path: &Path) -> io::Result<Self> {
        let file = open_relative(CWD, path, OFlags::DIRECTORY | OFlags::NOFOLLOW)?;
        Ok(Self { file, path: path.into() })
    }

    /// Where the directory was when it was opened.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn as_file(&self) -> &File {
        &self.file
    }

    pub fn get_inode_id(&self) -> io::Result<InodeId> {
        self.file.metadata().map(InodeId::from)
    }

    /// Gives `NotFound` if [`Self::get_path`] no longer leads to this directory.
    pub fn check_presence(&self) -> io::Result<()> {
        if InodeId::from(self.path.metadata()?) != self.get_inode_id()? {
            return Err(io::ErrorKind::NotFound.into());
        }
        Ok(())
    }

    pub fn open_file(&self, name: impl AsRef<Path>, flags: OFlags) -> io::Result<File> {
        open_relative(self, name.as_ref(), flags)
    }

    pub fn open_directory(&self, name: impl AsRef<Path>) -> io::Result<Self> {
        Ok(Self { file: self.open_file(&name, OFlags::DIRECTORY)?, path: self.path.join(name) })
    }

    /// Succeeds if the directory exists, and fails if its parent does not. Makes the name durable.
    pub fn create_directory(&self, name: impl AsRef<Path>) -> io::Result<Self> {
        match mkdirat(self, name.as_ref(), Mode::RWXU) {
            // Whoever created an existing directory may not have synced its name.
            Ok(()) | Err(Errno::EXIST) => self.sync_directory(name.as_ref().join(".."))?,
            Err(errno) => return Err(errno.into()),
        }
        self.open_directory(name)
    }

    /// Makes the names in the directory `name` durable.
    pub fn sync_directory(&self, name: impl AsRef<Path>) -> io::Result<()> {
        self.open_file(name, OFlags::DIRECTORY)?.sync_all()
    }

    pub fn list_directory(&self, name: impl AsRef<Path>) -> io::Result<Vec<OsString>> {
        let mut names = Vec::new();
        for entry in Dir::new(self.open_file(name, OFlags::DIRECTORY)?)? {
            match entry?.file_name().to_bytes() {
                b"." | b".." => {}
                bytes => names.push(OsStr::from_bytes(bytes).into()),
            }
        }
        Ok(names)
    }

    pub fn stat_file(&self, name: impl AsRef<Path>) -> io::Result<Stat> {
        Ok(statat(self, name.as_ref(), AtFlags::empty())?)
    }

    /// Unlike [`Self::stat_file`], it reads no timestamp. Since Linux 6.13, that would make the file's next write
    /// update its inode.
    pub fn identify_file(&self, name: impl AsRef<Path>) -> io::Result<InodeId> {
        let status = statx(self, name.as_ref(), AtFlags::empty(), StatxFlags::INO)?;
        let device = makedev(status.stx_dev_major, status.stx_dev_minor);
        Ok(InodeId { device, number: status.stx_ino })
    }

    pub fn read_file(&self, name: impl AsRef<Path>) -> io::Result<Vec<u8>> {
        let mut contents = Vec::new();
        self.open_file(name, OFlags::RDONLY)?.read_to_end(&mut contents)?;
        Ok(contents)
    }

    /// Atomically and durably creates or replaces a file. Calls with one `file_name` must not overlap.
    pub fn replace_file(&self, file_name: &str, contents: &[u8]) -> io::Result<()> {
        let write = || {
            let temporary_name = format!(".{file_name}.tmp");
            let mut file =
                self.open_file(&temporary_name, OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC)?;
            (file.write_all(contents).and_then(|()| file.sync_all()))
                .and_then(|()| Ok(renameat(self, &temporary_name, self, file_name)?))
                .inspect_err(|_| drop(self.remove_file(&temporary_name)))?;
            self.sync_directory(".")
        };
        write().map_err(|error| add_context("write", &self.path.join(file_name), &error))
    }

    /// Succeeds if the file is absent.
    pub fn remove_file(&self, name: impl AsRef<Path>) -> io::Result<()> {
        match unlinkat(self, name.as_ref(), AtFlags::empty()) {
            Err(Errno::NOENT) => Ok(()),
            result => Ok(result?),
        }
    }

    /// Removes `name` and everything below it, and follows no symbolic link. Succeeds if it is absent.
    pub fn remove_tree(&self, name: impl AsRef<Path>) -> io::Result<()> {
        let name = name.as_ref();
        match self.remove_file(name) {
            Err(error) if error.kind() == io::ErrorKind::IsADirectory => {}
            result => return result,
        }
        let file = self.open_file(name, OFlags::DIRECTORY | OFlags::NOFOLLOW)?;
        let directory = Self { file, path: self.path.join(name) };
        for child_name in directory.list_directory(".")? {
            directory.remove_tree(Path::new(&child_name))?;
        }
        Ok(unlinkat(self, name, AtFlags::REMOVEDIR)?)
    }
}

impl AsFd for DirectoryHandle {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

fn open_relative(directory: impl AsFd, name: &Path, flags: OFlags) -> io::Result<File> {
    Ok(openat(directory, name, flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)?.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tree_removal_follows_no_symbolic_link() {
        let root = tempfile::tempdir().unwrap();
        let handle = DirectoryHandle::open(root.path()).unwrap();
        handle.create_directory("kept").unwrap().replace_file("file", b"contents").unwrap();
        handle.create_directory("removed").unwrap().create_directory("child").unwrap();
        rustix::fs::symlinkat("../../kept", &handle, "removed/child/link").unwrap();
        (0..2).for_each(|_| handle.remove_tree("removed").unwrap());
        assert_eq!(handle.list_directory(".").unwrap(), ["kept"]);
        assert_eq!(handle.read_file("kept/file").unwrap(), b"contents");
    }
}
