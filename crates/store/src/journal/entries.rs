//! The durable entries that each store still needs, and its durable marker.

use std::collections::{BTreeMap, VecDeque};

use super::format::{DurableMarker, StoreId};
use super::request::JournalEntry;
use crate::log::record::LogPosition;

#[derive(Default)]
struct StoreEntries {
    /// Sorted by position.
    entries: VecDeque<JournalEntry>,
    /// The log below it is durable in the store's own files.
    released: LogPosition,
    durable_marker: LogPosition,
}

#[derive(Default)]
pub struct EntryTable {
    stores: BTreeMap<StoreId, StoreEntries>,
    /// The segment of each entry that was dropped.
    pub released_segments: Vec<u64>,
}

impl EntryTable {
    pub fn add_entry(&mut self, id: StoreId, entry: JournalEntry) {
        let entries = &mut self.stores.entry(id).or_default().entries;
        entries.insert(entries.partition_point(|other| other.position <= entry.position), entry);
        // The store may have synced its own files while the entry was being written.
        self.release_entries(id, LogPosition::default());
    }

    pub fn advance_marker(&mut self, id: StoreId, position: LogPosition) {
        let marker = &mut self.stores.entry(id).or_default().durable_marker;
        *marker = position.max(*marker);
    }

    /// The markers that are ahead of their stores' superblocks.
    pub fn list_markers(&self) -> Vec<DurableMarker> {
        let build_marker = |(&(key, incarnation), store): (&StoreId, &StoreEntries)| {
            DurableMarker { key: key.into(), incarnation, position: store.durable_marker }
        };
        let stores = self.stores.iter().filter(|(_, store)| store.durable_marker > store.released);
        stores.map(build_marker).collect()
    }

    /// The stores that may need an entry for their flushed writes.
    pub fn list_stores(&self) -> Vec<StoreId> {
        let stores = self.stores.iter().filter(|(_, store)| store.durable_marker > store.released);
        stores.map(|(id, _)| *id).collect()
    }

    /// Returns the entries from `start`, and the marker.
    pub fn load_tail(
        &mut self,
        id: StoreId,
        start: LogPosition,
    ) -> (Vec<JournalEntry>, LogPosition) {
        self.remove_stores(|other| other.0 == id.0 && other != id);
        self.release_entries(id, start);
        let mut entries = Vec::from(self.stores[&id].entries.clone());
        // Recovery adds an entry for each copy of its frame's header.
        entries.dedup();
        (entries, self.stores[&id].durable_marker)
    }

    pub fn release_entries(&mut self, id: StoreId, end: LogPosition) {
        let StoreEntries { entries, released, .. } = self.stores.entry(id).or_default();
        *released = end.max(*released);
        while let Some(entry) = entries.pop_front_if(|entry| entry.position < *released) {
            self.released_segments.push(entry.data.segment);
        }
    }

    pub fn remove_stores(&mut self, is_removed: impl Fn(StoreId) -> bool) {
        let removed = self.stores.extract_if(.., |id, _| is_removed(*id));
        let entries = removed.flat_map(|(_, store)| store.entries);
        self.released_segments.extend(entries.map(|entry| entry.data.segment));
    }
}
