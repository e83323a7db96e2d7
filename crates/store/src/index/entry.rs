//! One version of one block.

use pipevol_protocol::{Checksum, Content, Generation, VersionKey};
use serde::{Deserialize, Serialize};

use super::Block;
use crate::slot::Slot;
use crate::stored::{StoredChecksum, StoredGeneration};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    pub slot: Slot,
    #[serde(with = "StoredChecksum")]
    pub checksum: Checksum,
}

impl Location {
    /// `slot` is one of the markers of [`Slot`].
    pub fn without_data(slot: Slot) -> Self {
        Self { slot, checksum: Checksum(0) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub block: Block,
    #[serde(with = "StoredGeneration")]
    pub generation: Generation,
    pub location: Location,
}

impl Entry {
    pub fn new_zero(block: Block, generation: Generation) -> Self {
        Self { block, generation, location: Location::without_data(Slot::ZERO) }
    }

    pub fn is_zero(&self) -> bool {
        self.location.slot == Slot::ZERO
    }

    pub fn get_key(&self) -> VersionKey {
        VersionKey { block: self.block.into(), generation: self.generation }
    }

    pub fn get_content(&self) -> Content {
        match self.location.slot {
            Slot::ZERO => Content::Zero,
            Slot::LOST => Content::Data(self.location.checksum).to_lost(),
            _ => Content::Data(self.location.checksum),
        }
    }
}

/// Splits sorted entries into the versions of each block.
pub fn group_versions(entries: &[Entry]) -> impl Iterator<Item = &[Entry]> {
    entries.chunk_by(|entry, next| entry.block == next.block)
}

/// The slots of the entries that a merge dropped.
#[derive(Default)]
pub struct Garbage {
    pub slots: Vec<Slot>,
    /// How many of them were deleted, as opposed to overwritten with new data.
    pub deleted_count: u64,
}

impl Garbage {
    pub fn add_entry(&mut self, entry: &Entry, is_deleted: bool) {
        if entry.location.slot.has_data() {
            self.slots.push(entry.location.slot);
            self.deleted_count += u64::from(is_deleted);
        }
    }
}
