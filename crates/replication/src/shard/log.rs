//! The mutations of one shard from sequencing until every required replica holds them.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::ops::Range;

use bytes::Bytes;
use pipevol_protocol::{BLOCK_SIZE, BlockIndex, BlockRange, Mutation, Sequence};

use crate::exchange::{Requester, get_zeros};

pub(super) struct LogEntry {
    pub mutation: Mutation,
    /// Absent for a mutation that the controller itself made.
    pub requester: Option<Requester>,
    pub is_durable: bool,
}

impl From<Mutation> for LogEntry {
    fn from(mutation: Mutation) -> Self {
        Self { mutation, requester: None, is_durable: true }
    }
}

/// The blocks of the head that `mutation` changes.
pub(super) fn get_range(mutation: &Mutation) -> BlockRange {
    match mutation {
        Mutation::Write { first_block, data } => *first_block..first_block + data.block_count(),
        Mutation::Trim(range) => range.clone(),
        Mutation::ChangeCatalog(_) => 0..0,
    }
}

pub(super) fn count_data_blocks(mutation: &Mutation) -> u64 {
    if let Mutation::Write { data, .. } = mutation { data.block_count() } else { 0 }
}

#[derive(Default)]
pub(super) struct MutationLog {
    /// Every required replica holds the mutations up to here. `entries` follow it.
    committed: Sequence,
    entries: VecDeque<LogEntry>,
    data_block_count: u64,
    latest_writes: foldhash::HashMap<BlockIndex, Sequence>,
    /// Mutations without data, whose ranges are too long for `latest_writes`.
    range_mutations: VecDeque<(Sequence, BlockRange)>,
}

impl MutationLog {
    pub fn starting_after(committed: Sequence) -> Self {
        Self { committed, ..Self::default() }
    }

    pub fn committed_sequence(&self) -> Sequence {
        self.committed
    }

    pub fn last_sequence(&self) -> Sequence {
        Sequence(self.committed.0 + self.entries.len() as u64)
    }

    pub fn entry_count(&self) -> usize {
        self.entries.len()
    }

    pub fn data_block_count(&self) -> u64 {
        self.data_block_count
    }

    pub fn append(&mut self, entry: LogEntry) -> Sequence {
        let sequence = self.last_sequence().successor();
        let range = get_range(&entry.mutation);
        if let Mutation::Write { data, .. } = &entry.mutation {
            self.data_block_count += data.block_count();
            for block in range {
                self.latest_writes.insert(block, sequence);
            }
        } else {
            self.range_mutations.push_back((sequence, range));
        }
        self.entries.push_back(entry);
        sequence
    }

    /// Removes the oldest entry, unless its sequence is above `limit`.
    pub fn commit_next(&mut self, limit: Sequence) -> Option<LogEntry> {
        if self.committed >= limit {
            return None;
        }
        let entry = self.entries.pop_front()?;
        self.committed = self.committed.successor();
        if let Mutation::Write { data, .. } = &entry.mutation {
            self.data_block_count -= data.block_count();
            for block in get_range(&entry.mutation) {
                if let Entry::Occupied(latest) = self.latest_writes.entry(block)
                    && *latest.get() == self.committed
                {
                    latest.remove();
                }
            }
        } else {
            self.range_mutations.pop_front();
        }
        Some(entry)
    }

    /// The mutations after `sequence`, which must not be below [`Self::committed_sequence`].
    pub fn iter_after(&self, sequence: Sequence) -> impl Iterator<Item = &Mutation> {
        self.entries.range((sequence.0 - self.committed.0) as usize..).map(|entry| &entry.mutation)
    }

    /// The latest uncommitted mutation of any block in `range`.
    pub fn find_latest(&self, range: &BlockRange) -> Option<(Sequence, &Mutation)> {
        if self.entries.is_empty() {
            return None;
        }
        let write = range.clone().filter_map(|block| self.latest_writes.get(&block)).max();
        let mut others = self.range_mutations.iter();
        let other = others.rfind(|(_, other)| other.start < range.end && range.start < other.end);
        let sequence = *write.max(other.map(|(sequence, _)| sequence))?;
        Some((sequence, self.iter_after(Sequence(sequence.0 - 1)).next()?))
    }

    /// Whether an uncommitted mutation gives any block from `first_block` on its content in `blocks`.
    pub fn contains_content(&self, first_block: BlockIndex, blocks: &[Bytes]) -> bool {
        self.iter_after(self.committed).any(|mutation| {
            let Range { start, end } = get_range(mutation);
            (start.max(first_block)..end.min(first_block + blocks.len() as u64)).any(|block| {
                let content = match mutation {
                    Mutation::Write { data, .. } => {
                        data.slice_block((block - start) as usize).bytes
                    }
                    _ => get_zeros(BLOCK_SIZE),
                };
                content == blocks[(block - first_block) as usize]
            })
        })
    }

    pub fn into_entries(self) -> VecDeque<LogEntry> {
        self.entries
    }
}
