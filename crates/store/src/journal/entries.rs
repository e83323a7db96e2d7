//! The entries that each store still needs, and its durable marker.

use std::collections::{BTreeMap, VecDeque};

use pipevol_protocol::define_counter;

use super::format::{DurableMarker, StoreId};
use super::request::{JournalEntry, JournalTail};
use crate::log::record::LogPosition;

define_counter! {
    /// Counts the journal's syncs. Its recovery is round zero.
    SyncRound(u64);
}

#[derive(Default)]
struct StoreEntries {
    /// In the order of their appends, each with the round that makes it durable.
    entries: VecDeque<(JournalEntry, SyncRound)>,
    /// This many leading entries are from before the store opened.
    loaded_count: usize,
    durable_marker: LogPosition,
    /// The last entry that a failed sync has dropped, until the store releases it or opens again.
    dropped_position: Option<LogPosition>,
}

#[derive(Default)]
pub struct EntryTable {
    stores: BTreeMap<StoreId, StoreEntries>,
    /// The segment of each entry that was dropped.
    pub released_segments: Vec<u64>,
}

fn get_segment((entry, _): (JournalEntry, SyncRound)) -> u64 {
    entry.data.segment
}

impl EntryTable {
    pub fn add_entry(&mut self, id: StoreId, entry: JournalEntry, round: SyncRound) {
        self.stores.entry(id).or_default().entries.push_back((entry, round));
    }

    pub fn advance_marker(&mut self, id: StoreId, position: LogPosition) {
        let marker = &mut self.stores.entry(id).or_default().durable_marker;
        *marker = position.max(*marker);
    }

    pub fn list_markers(&self) -> Vec<DurableMarker> {
        let build_marker = |(&(key, incarnation), store): (&StoreId, &StoreEntries)| {
            DurableMarker { key: key.into(), incarnation, position: store.durable_marker }
        };
        self.stores.iter().map(build_marker).collect()
    }

    /// The end of the last entry in each segment that has one.
    pub fn find_used_ends(&self) -> BTreeMap<u64, u32> {
        let mut ends = BTreeMap::new();
        for (JournalEntry { data, .. }, _) in self.stores.values().flat_map(|store| &store.entries)
        {
            let end = ends.entry(data.segment).or_default();
            *end = (data.first_block + data.block_count).max(*end);
        }
        ends
    }

    pub fn load_tail(&mut self, id: StoreId, start: LogPosition) -> JournalTail {
        self.remove_stores(|other| other.0 == id.0 && other != id);
        let Some(store) = self.stores.get_mut(&id) else { return JournalTail::default() };
        store.entries.make_contiguous().sort_by_key(|(entry, _)| entry.position);
        (store.loaded_count, store.dropped_position) = (0, None);
        self.release_entries(id, start);
        let Some(store) = self.stores.get_mut(&id) else { return JournalTail::default() };
        store.loaded_count = store.entries.len();
        let entries = store.entries.iter().map(|(entry, _)| entry.clone()).collect();
        JournalTail { entries, durable_marker: store.durable_marker }
    }

    pub fn release_entries(&mut self, id: StoreId, end: LogPosition) {
        let Some(store) = self.stores.get_mut(&id) else { return };
        let loaded_count = std::mem::take(&mut store.loaded_count);
        let covered =
            store.entries.range(loaded_count..).take_while(|(entry, _)| entry.position < end);
        let released_count = loaded_count + covered.count();
        self.released_segments.extend(store.entries.drain(..released_count).map(get_segment));
        store.dropped_position.take_if(|position| *position < end);
        if store.entries.is_empty()
            && store.durable_marker <= end
            && store.dropped_position.is_none()
        {
            self.stores.remove(&id);
        }
    }

    pub fn remove_stores(&mut self, is_removed: impl Fn(StoreId) -> bool) {
        let removed = self.stores.extract_if(.., |id, _| is_removed(*id));
        self.released_segments
            .extend(removed.flat_map(|(_, store)| store.entries).map(get_segment));
    }

    /// Whether a recovery could end before the store's next entry.
    pub fn has_gap(&self, id: StoreId) -> bool {
        self.stores.get(&id).is_some_and(|store| store.dropped_position.is_some())
    }

    /// The round that covers the store's entries below `end`. Returns `None` if a sync has failed.
    pub fn find_round(&self, id: StoreId, end: LogPosition) -> Option<SyncRound> {
        let Some(store) = self.stores.get(&id) else { return Some(SyncRound(0)) };
        let mut appended = store.entries.range(store.loaded_count..);
        let last = appended
            .rfind(|(entry, _)| entry.position < end)
            .or_else(|| store.entries.range(..store.loaded_count).max_by_key(|(_, round)| *round));
        store.dropped_position.is_none().then(|| last.map_or(SyncRound(0), |(_, round)| *round))
    }

    /// Drops the entries that `synced` does not cover, as a power loss could, and fails their stores.
    pub fn drop_unsynced(&mut self, synced: SyncRound) {
        for store in self.stores.values_mut() {
            let loaded = store.entries.range(..store.loaded_count);
            store.loaded_count = loaded.filter(|(_, round)| *round <= synced).count();
            let (kept, dropped): (_, VecDeque<_>) =
                store.entries.drain(..).partition(|(_, round)| *round <= synced);
            store.entries = kept;
            let positions = dropped.iter().map(|(entry, _)| entry.position);
            store.dropped_position = positions.chain(store.dropped_position).max();
            self.released_segments.extend(dropped.into_iter().map(get_segment));
        }
    }
}
