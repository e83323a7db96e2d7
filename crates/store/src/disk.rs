//! The disk interface of a store. Each store has its own directory.
//!
//! Requests run concurrently and complete in any order. A completed change survives a process
//! crash. It survives power loss only once a sync that started after its completion has completed:
//! `Sync` for file contents and length, `SyncDirectory` for names.

use std::sync::Arc;

use bytes::Bytes;
use pipevol_protocol::{VolumeId, define_counter};
use smallvec::SmallVec;

use crate::journal::request::JournalOperation;
use crate::journal::{JournalRequest, JournalTail};
pub use crate::run_list::RunList;

define_counter! {
    /// Matches a completion to its request, within one open store.
    DiskRequestId(u64);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FileKind {
    Manifest,
    Log,
    Index,
    /// Block data.
    Segment,
    /// Only in the directory of the disk's journal.
    Journal,
}

impl FileKind {
    const ALL: [Self; 5] = [Self::Manifest, Self::Log, Self::Index, Self::Segment, Self::Journal];

    /// Whether every offset and length in such a file is a multiple of the block size.
    pub fn has_whole_blocks(self) -> bool {
        matches!(self, Self::Segment | Self::Journal)
    }

    fn as_str(self) -> &'static str {
        match self {
            Self::Manifest => "manifest",
            Self::Log => "log",
            Self::Index => "index",
            Self::Segment => "segment",
            Self::Journal => "journal",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FileId {
    pub kind: FileKind,
    pub number: u64,
}

/// The files with the two copies of a structure on which a whole store depends.
pub type FileCopies = [FileId; 2];

impl FileId {
    pub fn to_file_name(self) -> String {
        format!("{}.{}", self.number, self.kind.as_str())
    }

    pub fn from_file_name(name: &str) -> Option<Self> {
        let (number, extension) = name.split_once('.')?;
        let kind = FileKind::ALL.into_iter().find(|kind| kind.as_str() == extension)?;
        Some(Self { kind, number: number.parse().ok()? })
    }
}

#[derive(Clone, Debug)]
pub struct DiskRequest {
    pub id: DiskRequestId,
    /// Selects the directory: that of the same shard of this volume, on the same disk. It differs
    /// from the store's own volume only while a clone is created.
    pub volume: VolumeId,
    pub operation: DiskOperation,
    /// The operation fails with `NotFound` instead of creating its file. The store has synced that name, and
    /// must know if it is new again.
    pub requires_file: bool,
}

impl DiskRequest {
    pub fn new(id: DiskRequestId, volume: VolumeId, operation: DiskOperation) -> Self {
        Self { id, volume, operation, requires_file: false }
    }
}

#[derive(Clone, Debug)]
pub enum DiskOperation {
    /// Durably creates the directory if it is absent, and lists it.
    List,
    /// Returns fewer bytes than `length` only at the end of the file.
    Read {
        file: FileId,
        offset: u64,
        length: usize,
        /// Reads the device instead of the page cache. The range must then be whole blocks.
        bypasses_cache: bool,
        /// It is one of many for a scan or a copy, so other reads need not wait for it.
        is_bulk: bool,
    },
    /// Writes all of `buffers`, and creates the file if it is absent.
    Write {
        file: FileId,
        offset: u64,
        buffers: SmallVec<[Bytes; 1]>,
    },
    /// A concurrent `Write` of each run. After a failure, any of them may have taken effect.
    WriteRuns {
        file: FileId,
        runs: Arc<RunList>,
    },
    /// As `Write`, and the bytes survive power loss once it has succeeded.
    WriteDurably {
        file: FileId,
        offset: u64,
        buffers: SmallVec<[Bytes; 1]>,
    },
    /// Reserves host space for the range, where the file system can. It creates the file if it is absent.
    /// A segment grows to include the range, and any other file keeps its length.
    Allocate {
        file: FileId,
        offset: u64,
        length: u64,
    },
    /// `fdatasync`.
    Sync {
        file: FileId,
    },
    SyncDirectory,
    /// Releases the range to the host. It reads as zeros, and the file keeps its length.
    PunchHole {
        file: FileId,
        offset: u64,
        length: u64,
    },
    /// Succeeds if the file is absent.
    Remove {
        file: FileId,
    },
    /// Hard-links the file of the same name from the directory of `source`.
    Link {
        file: FileId,
        source: VolumeId,
    },
    /// Evicts the file from the page cache, so that reads return what the device holds.
    DropCache {
        file: FileId,
    },
    /// The driver passes it to the disk's [`crate::journal::Journal`].
    Journal(Box<JournalRequest>),
}

impl DiskOperation {
    pub fn is_sync(&self) -> bool {
        matches!(self, Self::Sync { .. } | Self::SyncDirectory | Self::WriteDurably { .. })
    }

    /// The file that this operation creates if it is absent.
    pub fn get_created_file(&self) -> Option<FileId> {
        match self {
            Self::Write { file, .. }
            | Self::WriteRuns { file, .. }
            | Self::WriteDurably { file, .. }
            | Self::Allocate { file, .. } => Some(*file),
            _ => None,
        }
    }

    /// The file of a `Write` or a `WriteRuns`.
    pub fn get_written_file(&self) -> Option<FileId> {
        match self {
            Self::Write { file, .. } | Self::WriteRuns { file, .. } => Some(*file),
            _ => None,
        }
    }

    /// The offset and the contents of each range that this operation writes.
    pub fn list_writes(&self) -> Vec<(u64, SmallVec<[Bytes; 1]>)> {
        match self {
            Self::Write { offset, buffers, .. } | Self::WriteDurably { offset, buffers, .. } => {
                vec![(*offset, buffers.clone())]
            }
            Self::WriteRuns { runs, .. } => runs.iter_buffers().collect(),
            _ => Vec::new(),
        }
    }

    pub fn count_written_bytes(&self) -> usize {
        match self {
            Self::Write { buffers, .. } | Self::WriteDurably { buffers, .. } => {
                buffers.iter().map(Bytes::len).sum()
            }
            Self::WriteRuns { runs, .. } => runs.count_bytes(),
            _ => 0,
        }
    }

    pub fn is_journal_commit(&self) -> bool {
        matches!(self, Self::Journal(request) if matches!(request.operation, JournalOperation::Commit { .. }))
    }
}

#[derive(Clone, Debug)]
pub enum DiskOutput {
    Done,
    Data(Bytes),
    Files(Vec<FileInfo>),
    Tail(Box<JournalTail>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileInfo {
    pub file: FileId,
    pub size_bytes: u64,
    pub allocated_bytes: u64,
    pub link_count: u64,
    /// Equal for the links of one file, and different for any other file that exists on this host.
    pub identity: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskError {
    #[error("file not found")]
    NotFound,
    #[error("no space left on device")]
    NoSpace,
    /// The device or the file system failed the request, as it does for a bad sector.
    #[error("input/output error")]
    Device,
    #[error("{0}")]
    Other(String),
}

pub type DiskResult = Result<DiskOutput, DiskError>;
