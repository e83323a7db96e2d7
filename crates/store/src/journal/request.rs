//! What a store asks of its disk's journal.

use bytes::Bytes;
use pipevol_protocol::BLOCK_SIZE;
use serde::{Deserialize, Serialize};

use crate::log::record::LogPosition;

/// Random. It tells a store from the earlier ones in its directory. A store
/// that has never used a journal may have the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Incarnation(#[serde(with = "postcard::fixint::le")] pub u64);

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
    /// Once it has succeeded, the log record and its data survive a process crash. It fails if the
    /// journal has no space.
    Append(NewEntry),
    Read(JournalExtent),
    /// Makes the appended entries below `end` durable. The rest of the log below `end` must be durable.
    Sync {
        end: LogPosition,
    },
    /// Frees the loaded entries, and those below `end`, which are durable in the store's own files.
    Release {
        end: LogPosition,
    },
}

#[derive(Clone, Debug)]
pub(crate) struct NewEntry {
    pub position: LogPosition,
    pub record: Bytes,
    /// The record's blocks, in its order.
    pub data: Vec<Bytes>,
}

impl NewEntry {
    pub fn count_blocks(&self) -> u32 {
        (self.data.iter().map(Bytes::len).sum::<usize>() / BLOCK_SIZE) as u32
    }
}

/// Consecutive blocks of one journal segment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct JournalExtent {
    pub segment: u64,
    pub first_block: u32,
    pub block_count: u32,
}

#[derive(Clone, Debug)]
pub(crate) struct JournalEntry {
    pub position: LogPosition,
    pub record: Bytes,
    pub data: JournalExtent,
}

/// The part of a store's log that may be only in the journal.
#[derive(Clone, Debug, Default)]
pub struct JournalTail {
    /// Sorted by position. Some may be from a torn tail that an earlier recovery cut off.
    pub(crate) entries: Vec<JournalEntry>,
    /// The log was flushed at least up to here.
    pub(crate) durable_marker: LogPosition,
}
