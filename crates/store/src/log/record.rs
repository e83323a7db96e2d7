//! The contents of log records.
//!
//! A record's payload is the checksum of the preceding record, then operations. The chain ends a
//! log at the first record that is left over from an earlier use of the file.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::disk::{FileCopies, FileId, FileKind};
use crate::index::Block;
use crate::index::entry::{Entry, Location};
use crate::index::lost::LostRanges;
use crate::index::retained::RetainedRuns;
use crate::index::retained_repairs::RetainedRepairs;
use crate::stored::{StoredCatalogChange, StoredFence, StoredLineage, StoredState};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    /// Each memtable has its own log.
    pub number: u64,
    pub offset: u64,
}

impl LogPosition {
    pub fn at_start(number: u64) -> Self {
        Self { number, offset: 0 }
    }
}

/// Two pairs alternate, because rewriting a file is much cheaper than extending one.
pub fn get_log_files(log_number: u64) -> FileCopies {
    [0, 2].map(|first| FileId { kind: FileKind::Log, number: first + log_number % 2 })
}

pub type Locations = SmallVec<[Location; 1]>;

#[derive(Debug, Serialize, Deserialize)]
pub enum LogOperation {
    /// Format version 2 also marks lost blocks with it.
    Write {
        first_block: Block,
        locations: Locations,
    },
    Trim(Range<Block>),
    ChangeCatalog(StoredCatalogChange),
    Repair {
        ranges: Vec<Range<Block>>,
        entries: Vec<Entry>,
    },
    Reset(Box<StoredState>),
    SetLineage(Box<StoredLineage>),
    SetFence(Box<StoredFence>),
    /// The first record after each recovery, durable before the store opens. It differs from any
    /// torn record that it overwrites, so the records behind that one can never join the chain.
    Open,
    /// Gives a sync a record to cover.
    Padding,
    /// The last operation of a log. It freezes the memtable for a checkpoint.
    SwitchLog,
    SetRecordCopy(Bytes),
    /// Drops the versions that are not canonical.
    Prune(Range<Block>),
    /// It discards the retained runs in `range`.
    ReplaceLostRanges {
        range: Range<Block>,
        lost_ranges: LostRanges,
    },
    SetDamageCount(u64),
    /// See `Memtable::mark_backdated_lost`.
    MarkBackdatedLost(Range<Block>),
    /// As `ReplaceLostRanges`, but the retained runs stay and take its trims, and `added` joins them.
    UpdateLostRanges {
        range: Range<Block>,
        lost_ranges: LostRanges,
        added: Option<Box<RetainedRuns>>,
    },
    /// Undoes the newest `layer_count` losses of retained runs in `range`. The slots of `entries` are in
    /// the bitmaps already.
    RestoreVersions {
        range: Range<Block>,
        layer_count: usize,
        entries: Vec<Entry>,
    },
    /// As `UpdateLostRanges`, for runs that are retained together with `repairs`.
    RetainRepairs {
        range: Range<Block>,
        lost_ranges: LostRanges,
        runs: Box<RetainedRuns>,
        repairs: Box<RetainedRepairs>,
    },
}

impl LogOperation {
    /// The locations of the data that this operation wrote.
    pub fn iter_data(&self) -> impl Iterator<Item = Location> {
        let (locations, entries): (&[Location], &[Entry]) = match self {
            Self::Write { locations, .. } => (locations, &[]),
            Self::Repair { entries, .. } => (&[], entries),
            _ => (&[], &[]),
        };
        let all = locations.iter().copied().chain(entries.iter().map(|entry| entry.location));
        all.filter(|location| location.slot.has_data())
    }
}
