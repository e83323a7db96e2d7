//! Client operations on a volume, independent of the frontend that received them.

use bytes::Bytes;
use smallvec::SmallVec;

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
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    Done,
    /// The concatenation of the buffers is the requested range.
    Data(SmallVec<[Bytes; 1]>),
    /// Consecutive extents that cover a non-empty prefix of the requested range.
    Extents(Vec<Extent>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub length: u64,
    /// An extent that is not allocated reads as zeros.
    pub is_allocated: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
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
}

pub type OperationResult = Result<Output, OperationError>;
