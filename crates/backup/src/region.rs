//! The index of one region: for each block, the pack that has it.

use serde::{Deserialize, Serialize};

use crate::keys::DataName;

/// A restore reads whole packs, so a backup copies blocks out of those whose share of used blocks is
/// below one in `SPARSE_DIVISOR`. It adds at most one block for every `CHANGES_PER_COPY` changed ones.
const SPARSE_DIVISOR: usize = 4;
const CHANGES_PER_COPY: usize = 6;
/// Above this, a backup also copies the smallest packs. It bounds the requests of a restore.
const MAX_INHERITED_PACK_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PackReference {
    pub name: DataName,
    /// When it was written. A collection may have dropped blocks since.
    pub block_count: u32,
}

/// The payload of an index object.
#[derive(Serialize, Deserialize)]
pub struct StoredIndex {
    packs: Vec<PackReference>,
    /// The length of each run of blocks with one entry, and that entry.
    runs: Vec<(u32, u32)>,
}

pub struct RegionIndex {
    packs: Vec<PackReference>,
    /// For each block: 0 if it reads as zeros, and otherwise one more than its index in `packs`.
    entries: Vec<u32>,
}

impl RegionIndex {
    pub fn new_empty(block_count: u32) -> Self {
        Self { packs: Vec::new(), entries: vec![0; block_count as usize] }
    }

    pub fn from_stored(StoredIndex { packs, runs }: StoredIndex, block_count: u32) -> Option<Self> {
        let total_count: u64 = runs.iter().map(|(length, _)| u64::from(*length)).sum();
        let is_valid = total_count == u64::from(block_count)
            && runs.iter().all(|(_, entry)| *entry as usize <= packs.len());
        let entries =
            runs.iter().flat_map(|&(length, entry)| std::iter::repeat_n(entry, length as usize));
        is_valid.then(|| Self { packs, entries: entries.collect() })
    }

    /// Omits the packs without a used block. Returns `None` if the whole region reads as zeros.
    pub fn to_stored(&self) -> Option<StoredIndex> {
        let (mut packs, mut new_entries) = (Vec::new(), vec![0; self.packs.len() + 1]);
        let mut runs = Vec::new();
        for run in self.entries.chunk_by(|entry, next| entry == next) {
            let entry = run[0] as usize;
            if entry > 0 && new_entries[entry] == 0 {
                packs.push(self.packs[entry - 1]);
                new_entries[entry] = packs.len() as u32;
            }
            runs.push((run.len() as u32, new_entries[entry]));
        }
        (!packs.is_empty()).then_some(StoredIndex { packs, runs })
    }

    pub fn clear_blocks(&mut self, blocks: impl IntoIterator<Item = u32>) {
        blocks.into_iter().for_each(|block| self.entries[block as usize] = 0);
    }

    pub fn add_pack(&mut self, name: DataName, blocks: &[u32]) {
        self.packs.push(PackReference { name, block_count: blocks.len() as u32 });
        blocks.iter().for_each(|block| self.entries[*block as usize] = self.packs.len() as u32);
    }

    /// Each used pack, with the ascending blocks that the region takes from it.
    pub fn list_used_packs(&self) -> Vec<(PackReference, Vec<u32>)> {
        let mut packs = Vec::from_iter(self.packs.iter().map(|pack| (*pack, Vec::new())));
        for (block, entry) in (0..).zip(&self.entries).filter(|(_, entry)| **entry > 0) {
            packs[*entry as usize - 1].1.push(block);
        }
        packs.retain(|(_, blocks)| !blocks.is_empty());
        packs
    }

    /// The unchanged blocks that a backup of `changed_count` blocks uploads again, in no order.
    pub fn select_copied_blocks(&self, changed_count: usize) -> Vec<u32> {
        let mut packs = self.list_used_packs();
        packs.sort_by_key(|(_, blocks)| blocks.len());
        let excess = packs.drain(..packs.len().saturating_sub(MAX_INHERITED_PACK_COUNT));
        let mut copied = Vec::from_iter(excess.flat_map(|(_, blocks)| blocks));
        packs.retain(|(pack, blocks)| blocks.len() * SPARSE_DIVISOR < pack.block_count as usize);
        packs.sort_by_key(|(pack, blocks)| (blocks.len() << 16) / pack.block_count as usize);
        let budget = (changed_count / CHANGES_PER_COPY).saturating_sub(copied.len());
        copied.extend(packs.into_iter().flat_map(|(_, blocks)| blocks).take(budget));
        copied
    }
}
