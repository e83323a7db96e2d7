//! What a store asks of its disk's journal.

use bytes::Bytes;
use pipevol_protocol::BLOCK_SIZE;
use serde::{Deserialize, Serialize};

use crate::disk::{DiskError, FileId};
use crate::log::record::LogPosition;

/// Random, and replaced each time that a store has opened. The journal and the staging ring can therefore
/// extend only the log that their entries were written for. A store that has never opened has the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Incarnation(#[serde(with = "postcard::fixint::le")] pub u64);

/// Random. A journal whose files were lost gets a new one, so it cannot pass for an empty history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct JournalId(#[serde(with = "postcard::fixint::le")] pub u64);

/// The requests of one store must reach the journal in order.
#[derive(Clone, Debug)]
pub struct JournalRequest {
    pub(crate) incarnation: Incarnation,
    pub(crate) operation: JournalOperation,
}

#[derive(Clone, Debug)]
pub(crate) enum JournalOperation {
    /// Returns the store's entries from `start`, and releases the others of its directory.
    Load {
        start: LogPosition,
    },
    /// Makes `entries` durable, and then the store's marker. It fails with
    /// [`crate::disk::DiskError::NoSpace`] if they exceed the journal's free space or its budget for data,
    /// or if the marker cannot be written. The store then syncs its own files.
    Commit {
        entries: Vec<NewEntry>,
        /// The records below it, and their data, are durable once `entries` are.
        marker: Option<LogPosition>,
    },
    Read(JournalExtent),
    /// Reads marker file `number` from the device, and rewrites it if it is damaged.
    RepairMarkers {
        number: u64,
    },
    /// Frees the entries below `end`, which are durable in the store's own files.
    Release {
        end: LogPosition,
    },
}

#[derive(Clone, Debug)]
pub(crate) struct NewEntry {
    pub position: LogPosition,
    pub record: Bytes,
    /// All of the record's blocks, in its order, or none.
    pub data: Bytes,
}

impl NewEntry {
    pub fn count_blocks(&self) -> u16 {
        (self.data.len() / BLOCK_SIZE) as u16
    }
}

/// Consecutive blocks of one journal segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct JournalExtent {
    pub segment: u64,
    pub first_block: u32,
    pub block_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct JournalEntry {
    pub position: LogPosition,
    pub record: Bytes,
    pub data: JournalExtent,
}

/// The part of a store's log that may be only in the journal.
#[derive(Clone, Debug, Default)]
pub struct JournalTail {
    /// Absent if the journal accepts no commit.
    pub(crate) id: Option<JournalId>,
    /// Sorted by position. Some may be from a torn tail that an earlier recovery cut off.
    pub(crate) entries: Vec<JournalEntry>,
    /// The log was flushed at least up to here.
    pub(crate) durable_marker: LogPosition,
    /// A segment that may have further entries. It is neither reused nor removed.
    pub(crate) unopened_segment: Option<(FileId, DiskError)>,
    /// A segment with blocks that were unreadable at the node's start, and may be further entries.
    pub(crate) unread_segment: Option<FileId>,
}
