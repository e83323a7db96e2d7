//! Client operations on a volume, independent of the frontend that received them.

use bytes::Bytes;
use smallvec::SmallVec;

use crate::SnapshotId;

/// The longest read or write.
pub const MAX_PAYLOAD_BYTES: u64 = 32 << 20;

/// Offsets and lengths are in bytes, at any alignment. `is_durable` is force unit access (FUA).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operation {
    Read {
        offset: u64,
        length: u64,
    },
    Write {
        offset: u64,
        data: Bytes,
        is_durable: bool,
    },
    /// Trim and write-zeroes: the range reads as zeros, and its whole blocks are released.
    Zero {
        offset: u64,
        length: u64,
        is_durable: bool,
    },
    Flush,
    BlockStatus {
        offset: u64,
        length: u64,
    },
    /// Compares the connection's snapshot with `base`.
    Diff {
        offset: u64,
        length: u64,
        base: SnapshotId,
        includes_allocation: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    Done,
    /// The concatenation of the buffers is the requested range.
    Data(SmallVec<[Bytes; 1]>),
    /// Consecutive extents that cover a non-empty prefix of the requested range.
    Extents(Vec<Extent>),
    Diff(Box<Diff>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Diff {
    /// Ascending and disjoint. They describe the requested range below `end`, which is above its start.
    pub ranges: Vec<ChangedRange>,
    pub end: u64,
    /// As [`Output::Extents`], if it was requested. It may end before or after `end`.
    pub allocation: Option<Vec<Extent>>,
}

/// Bytes that were written or trimmed between two snapshots, or that are lost in one of them.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, schemars::JsonSchema,
)]
pub struct ChangedRange {
    pub offset: u64,
    pub length: u64,
    /// The range reads as zeros in the newer snapshot, so it need not be read.
    pub is_zero: bool,
}

impl ChangedRange {
    pub fn get_end(self) -> u64 {
        self.offset + self.length
    }

    /// Extends this range by `next` if that is adjacent and of the same kind.
    pub fn try_extend(&mut self, next: Self) -> bool {
        let is_adjacent = self.get_end() == next.offset && self.is_zero == next.is_zero;
        self.length += if is_adjacent { next.length } else { 0 };
        is_adjacent
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Extent {
    pub length: u64,
    /// An extent that is not allocated reads as zeros.
    pub is_allocated: bool,
}

/// A forwarding link carries it, so a new variant goes at the end.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, thiserror::Error,
)]
pub enum OperationError {
    #[error("the range exceeds the volume size or the payload limit")]
    OutOfRange,
    #[error("the export is read-only")]
    ReadOnly,
    #[error("a replica's disk is full")]
    NoSpace,
    /// A mutation that fails this way may still take effect, but not after a later write.
    #[error("the I/O timeout expired")]
    TimedOut,
    #[error("no replica has an intact copy of the data")]
    DataLost,
    #[error("the connection is closed, or its export must be attached again")]
    Revoked,
    #[error("one of the two snapshots was deleted, or lost in a salvage")]
    AbsentSnapshot,
    #[error(
        "every healthy replica runs release 0.5.0, which cannot compare snapshots; upgrade the replica nodes"
    )]
    OutdatedReplicas,
    #[error("the volume is encrypted, and the manager lacks its master key")]
    MissingKey,
}

pub type OperationResult = Result<Output, OperationError>;
