//! File operations on one store's directory, with errors that name the operation.

use std::cell::RefCell;
use std::collections::BTreeSet;

use bytes::Bytes;
use pipevol_protocol::{BLOCK_SIZE, StoreError, VolumeId};
use smallvec::smallvec;

use crate::Result;
use crate::disk::{DiskError, DiskOperation, DiskOutput, FileCopies, FileId, FileInfo};
use crate::scheduler::{Completion, Scheduler};

pub fn build_io_error(action: &str, error: &DiskError) -> StoreError {
    StoreError::Io(format!("{action}: {error}"))
}

pub type ReadResult<T> = std::result::Result<T, DiskError>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReadSource {
    PageCache,
    Device,
}

/// What a missing file means to an operation.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum AbsentFile {
    Fail,
    /// A deleted segment makes its blocks unreadable, and must not stop the store.
    Ignore,
}

/// Awaits every request. `action` names them in an error.
pub async fn await_all(
    action: &str,
    requests: Vec<Completion<'_>>,
    absent: AbsentFile,
) -> Result<()> {
    for request in requests {
        match request.await {
            Err(DiskError::NotFound) if absent == AbsentFile::Ignore => {}
            Err(error) => return Err(build_io_error(action, &error)),
            Ok(_) => {}
        }
    }
    Ok(())
}

/// The files whose names are known to survive power loss.
#[derive(Default)]
pub struct DurableNames {
    files: BTreeSet<FileId>,
    /// A directory sync proves nothing if this has changed since its start.
    removal_count: u64,
}

impl DurableNames {
    pub fn contains_file(&self, file: FileId) -> bool {
        self.files.contains(&file)
    }

    pub fn remove_file(&mut self, file: FileId) {
        self.files.remove(&file);
        self.removal_count += 1;
    }
}

#[derive(Clone, Copy)]
pub struct Directory<'a> {
    pub scheduler: &'a Scheduler,
    pub volume: VolumeId,
    pub durable_names: &'a RefCell<DurableNames>,
    /// See [`DiskOperation::Read::is_bulk`].
    pub has_bulk_reads: bool,
}

impl<'a> Directory<'a> {
    pub fn start_request(self, operation: DiskOperation) -> Completion<'a> {
        self.scheduler.start_request(self.volume, operation)
    }

    /// Executes any number of independent operations, a bounded number at a time.
    pub async fn execute_all(
        self,
        action: &str,
        operations: impl IntoIterator<Item = DiskOperation>,
        absent: AbsentFile,
    ) -> Result<()> {
        let mut operations = operations.into_iter().peekable();
        loop {
            let chunk = operations.by_ref().take(32);
            let requests = chunk.map(|operation| self.start_request(operation)).collect();
            await_all(action, requests, absent).await?;
            if operations.peek().is_none() {
                return Ok(());
            }
            self.scheduler.charge_work(30_000).await;
        }
    }

    pub async fn list_files(self) -> Result<Vec<FileInfo>> {
        match self.start_request(DiskOperation::List).await {
            Ok(DiskOutput::Files(files)) => Ok(files),
            Ok(_) => unreachable!("a listing returns files"),
            Err(error) => Err(build_io_error("list directory", &error)),
        }
    }

    /// Starts the read at once. An absent file reads as an empty one.
    pub fn start_read(
        self,
        file: FileId,
        offset: u64,
        length: usize,
        source: ReadSource,
    ) -> impl Future<Output = ReadResult<Bytes>> {
        let (bypasses_cache, is_bulk) = (source == ReadSource::Device, self.has_bulk_reads);
        self.start_data_request(DiskOperation::Read {
            file,
            offset,
            length,
            bypasses_cache,
            is_bulk,
        })
    }

    pub fn start_data_request(
        self,
        operation: DiskOperation,
    ) -> impl Future<Output = ReadResult<Bytes>> {
        let completion = self.start_request(operation);
        async move {
            match completion.await {
                Ok(DiskOutput::Data(bytes)) => Ok(bytes),
                Ok(_) => unreachable!("a read returns data"),
                Err(DiskError::NotFound) => Ok(Bytes::new()),
                Err(error) => Err(error),
            }
        }
    }

    pub async fn read_file(self, file: FileId, offset: u64, length: usize) -> Result<Bytes> {
        let result = self.start_read(file, offset, length, ReadSource::PageCache).await;
        result.map_err(|error| build_io_error(&format!("read {}", file.to_file_name()), &error))
    }

    /// Returns the first copy that `verify` accepts, and the second if it accepts both. Otherwise a read error
    /// takes precedence, because it may pass.
    pub async fn read_copies(
        self,
        files: FileCopies,
        length: usize,
        verify: impl Fn(&[u8]) -> Result<()>,
    ) -> Result<(Bytes, Option<Bytes>)> {
        let read_copy = async |file| {
            self.read_file(file, 0, length).await.and_then(|bytes| verify(&bytes).map(|()| bytes))
        };
        match (read_copy(files[0]).await, read_copy(files[1]).await) {
            (Err(error @ StoreError::UnknownFormat(_)), _) => Err(error),
            (Ok(bytes), other) | (other, Ok(bytes)) => Ok((bytes, other.ok())),
            (_, Err(error @ StoreError::Io(_))) | (Err(error), _) => Err(error),
        }
    }

    /// Writes `bytes` to each of `files`, padded to whole blocks. A file system reads a block before a
    /// partial write to it, which fails for a bad sector.
    pub async fn write_blocks(
        self,
        files: &[FileId],
        offset: u64,
        mut bytes: Vec<u8>,
    ) -> Result<()> {
        bytes.resize(bytes.len().max(1).next_multiple_of(BLOCK_SIZE), 0);
        let bytes = Bytes::from(bytes);
        let writes = files.iter().map(|&file| DiskOperation::Write {
            file,
            offset,
            buffers: smallvec![bytes.clone()],
        });
        self.execute_all("write metadata", writes, AbsentFile::Fail).await
    }

    /// Makes the contents and the names of `files` durable.
    pub async fn sync_files(self, files: &[FileId]) -> Result<()> {
        let has_new_name =
            files.iter().any(|file| !self.durable_names.borrow().contains_file(*file));
        let removal_count = self.durable_names.borrow().removal_count;
        let syncs = files.iter().map(|file| DiskOperation::Sync { file: *file });
        let directory_sync = has_new_name.then_some(DiskOperation::SyncDirectory);
        self.execute_all("sync", syncs.chain(directory_sync), AbsentFile::Fail).await?;
        let names = &mut *self.durable_names.borrow_mut();
        if names.removal_count == removal_count {
            names.files.extend(files);
        }
        Ok(())
    }

    /// Removes `files` durably, so that their names can be used again.
    pub async fn remove_files(self, files: &[FileId]) -> Result<()> {
        if files.is_empty() {
            return Ok(());
        }
        for file in files {
            self.durable_names.borrow_mut().remove_file(*file);
        }
        let removals = files.iter().map(|file| DiskOperation::Remove { file: *file });
        self.execute_all("remove file", removals, AbsentFile::Fail).await?;
        self.execute_all("sync directory", [DiskOperation::SyncDirectory], AbsentFile::Fail).await
    }
}
