//! The staging ring of one disk: memory that outlives the process, and holds each batch from its
//! acknowledgement until it is in its store's files. See `journal/staging-ring.md`.
//!
//! An entry is a journal frame with one header. Its record names its position and the checksum of its
//! predecessor, so it can extend only the log that it was staged for.

mod arena;
pub(crate) mod backlog_limit;
mod copies;
mod sizing;

use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::{BufMut, Bytes};
use parking_lot::{Mutex, MutexGuard};
use pipevol_protocol::{BLOCK_SIZE, DiskId, VolumeId};

pub use self::arena::ChunkMemory;
use self::arena::{Arena, Region};
use self::backlog_limit::RingShare;
pub use self::copies::StagedCopies;
pub(crate) use self::copies::StagedCopy;
pub use self::sizing::RingSizer;
use crate::envelope::HEADER_BYTES;
use crate::journal::format::{EntryHeader, FrameHeader, StoreId};
use crate::log::record::LogPosition;

/// It fits a batch of [`crate::log::MAX_BATCH_BLOCKS`] and one further write of the largest size.
pub const CHUNK_BYTES: usize = 2 << 20;
/// A ring's headroom is this many chunks and an eighth of the ring, and at most half of it. This part fits
/// the writes that a controller has in flight for one store.
const MIN_HEADROOM_CHUNKS: usize = 16;
/// Copies from several connections reach a store out of order, so its entries can return to a chunk within this many.
const CHUNK_RETURN_DISTANCE: usize = 16;
const TINY_CHUNK_BYTES: usize = 20 * BLOCK_SIZE;

/// A batch that recovery finds in the ring.
pub(crate) struct StagedEntry {
    pub position: LogPosition,
    /// The batch may reuse slots that the checkpoint with this log number has freed.
    pub checkpoint_log_number: u64,
    pub record: Bytes,
    pub data: Bytes,
}

struct Entry {
    position: LogPosition,
    checkpoint_log_number: u64,
    record: Bytes,
    header: Region,
    data: Bytes,
    /// How often the store's entries up to this one have moved to another chunk.
    chunk_change_count: usize,
}

impl Entry {
    /// Hides the entry from the next process.
    fn invalidate(mut self) {
        self.header.as_mut()[..HEADER_BYTES].fill(0);
    }
}

struct State {
    arena: Arena,
    /// No list is empty, and each is in log order.
    stores: BTreeMap<StoreId, VecDeque<Entry>>,
    /// A later process would not find the memory, so it takes no entry.
    is_suspended: bool,
    /// How often the memory was replaced.
    generation: u64,
    /// The total size of the entries that were ever staged.
    staged_bytes: u64,
}

impl State {
    fn recover_entries(arena: Arena, nonce: u64) -> Self {
        let (stores, is_suspended, generation, staged_bytes) = Default::default();
        let mut state = Self { arena, stores, is_suspended, generation, staged_bytes };
        for mut chunk in Vec::from_iter(std::iter::from_fn(|| state.arena.take_free_chunk())) {
            loop {
                let frame = FrameHeader::decode(nonce, chunk.as_ref());
                let header_blocks = frame.as_ref().map_or(1, |frame| frame.data_offset.max(1));
                let Some(header) = chunk.take_blocks(header_blocks as usize) else { break };
                if let Some(mut frame) = frame
                    && let Some(listed) = frame.entries.pop()
                    && let Some(data) = chunk.take_blocks(listed.block_count.into())
                {
                    let data = Bytes::from_owner(data);
                    state.add_entry(listed, frame.checkpoint_log_number, header, data);
                }
            }
        }
        state
    }

    /// Copies the entries to `chunks`, which are zeroed and as many as those of the arena. Returns their state.
    fn copy_entries(&self, mut chunks: Vec<impl ChunkMemory>, nonce: u64) -> Self {
        let mut unused = Vec::from_iter(chunks.iter_mut().map(|memory| &mut memory[..]));
        for Entry { header, data, .. } in self.stores.values().flatten() {
            unused[header.get_chunk_index()].put_slice(header.as_ref());
            unused[header.get_chunk_index()].put_slice(data);
        }
        Self::recover_entries(Arena::new(chunks, self.arena.chunk_bytes), nonce)
    }

    fn add_entry(
        &mut self,
        listed: EntryHeader,
        checkpoint_log_number: u64,
        header: Region,
        data: Bytes,
    ) -> Bytes {
        let entries = self.stores.entry(listed.get_store()).or_default();
        let is_new_chunk = (entries.iter().rev().take(CHUNK_RETURN_DISTANCE))
            .all(|recent| recent.header.get_chunk_index() != header.get_chunk_index());
        let chunk_change_count =
            entries.back().map_or(0, |last| last.chunk_change_count + usize::from(is_new_chunk));
        let EntryHeader { position, record, .. } = listed;
        let entry = Entry {
            position,
            checkpoint_log_number,
            record,
            header,
            data: data.clone(),
            chunk_change_count,
        };
        entries.insert(entries.partition_point(|other| other.position <= position), entry);
        data
    }

    /// The free chunks that no store's backlog may take.
    fn count_headroom_chunks(&self) -> usize {
        let chunk_count = self.arena.count_chunks();
        (MIN_HEADROOM_CHUNKS + chunk_count / 8).min(chunk_count / 2)
    }

    fn has_spare_chunks(&self) -> bool {
        self.arena.count_free_chunks() > self.count_headroom_chunks()
    }

    fn allocate_blocks(&mut self, block_count: usize) -> Option<Region> {
        let region = self.arena.allocate_blocks(block_count)?;
        self.staged_bytes += (block_count * BLOCK_SIZE) as u64;
        Some(region)
    }

    /// A store whose writes are stuck leaves half of the headroom to the others.
    fn has_quota(&self, store: StoreId) -> bool {
        self.stores.get(&store).is_none_or(|entries| {
            let change_count =
                entries[entries.len() - 1].chunk_change_count - entries[0].chunk_change_count;
            change_count + 1 + self.count_headroom_chunks().div_ceil(2) < self.arena.count_chunks()
        })
    }

    fn remove_stores(&mut self, is_removed: impl Fn(StoreId) -> bool) {
        let removed = self.stores.extract_if(.., |store, _| is_removed(*store));
        removed.flat_map(|(_, entries)| entries).for_each(Entry::invalidate);
    }
}

/// A clone refers to the same ring. Stores copy their data concurrently, outside its lock.
#[derive(Clone)]
pub struct StagingRing {
    state: Arc<Mutex<State>>,
    /// Unknown to tenants, so that their data cannot pass for a header.
    nonce: u64,
}

impl StagingRing {
    /// Recovers the entries that an earlier process has left in `chunks`.
    pub fn open(chunks: Vec<impl ChunkMemory>, chunk_bytes: usize, disk: DiskId) -> Self {
        let nonce = disk.0 as u64;
        let state = State::recover_entries(Arena::new(chunks, chunk_bytes), nonce);
        Self { state: Arc::new(Mutex::new(state)), nonce }
    }

    /// A ring that fills up within tens of writes, for tests and the simulator.
    pub fn create_tiny(disk: DiskId) -> Self {
        Self::open(vec![vec![0; TINY_CHUNK_BYTES]; 6], TINY_CHUNK_BYTES, disk)
    }

    /// Moves the size of a ring from [`Self::create_tiny`] by one chunk toward `chunk_count`.
    pub fn resize_tiny(&self, chunk_count: usize) {
        match self.count_chunks().cmp(&chunk_count) {
            Ordering::Less => self.push_chunk(vec![0; TINY_CHUNK_BYTES]),
            Ordering::Equal => {}
            Ordering::Greater => _ = self.pop_chunk(),
        }
    }

    /// `memory` is zeroed, and a later process finds it after the other chunks.
    pub fn push_chunk(&self, memory: impl ChunkMemory) {
        self.state.lock().arena.push_chunk(memory);
    }

    /// Removes the last chunk and returns true, unless an entry, a disk request or a read still uses it.
    pub fn pop_chunk(&self) -> bool {
        // Its memory is unmapped outside the lock.
        let chunk = self.state.lock().arena.pop_chunk();
        chunk.is_some()
    }

    pub fn count_chunks(&self) -> usize {
        self.state.lock().arena.count_chunks()
    }

    /// The total size of the entries that this process has staged.
    pub fn get_staged_bytes(&self) -> u64 {
        self.state.lock().staged_bytes
    }

    /// A separate ring with the entries that a process would recover after a crash, for the same uses.
    #[must_use]
    pub fn reopen_copy(&self) -> Self {
        let state = self.state.lock();
        let chunks = vec![vec![0; state.arena.chunk_bytes]; state.arena.count_chunks()];
        let copy = state.copy_entries(chunks, self.nonce);
        Self { state: Arc::new(Mutex::new(copy)), nonce: self.nonce }
    }

    /// Stages no batch until [`Self::replace_memory`], so that stores acknowledge from their files.
    pub fn suspend_staging(&self) {
        self.state.lock().is_suspended = true;
    }

    pub fn is_suspended(&self) -> bool {
        self.state.lock().is_suspended
    }

    /// Moves the entries to `chunks`, which are zeroed and as many as the previous ones.
    pub fn replace_memory(&self, chunks: Vec<impl ChunkMemory>) {
        let mut state = self.state.lock();
        let (generation, staged_bytes) = (state.generation + 1, state.staged_bytes);
        let moved = State { generation, staged_bytes, ..state.copy_entries(chunks, self.nonce) };
        let mut previous = std::mem::replace(&mut *state, moved);
        drop(state);
        previous.remove_stores(|_| true);
    }

    pub fn is_empty(&self) -> bool {
        self.state.lock().stores.is_empty()
    }

    /// The stores of `volume` must be closed.
    pub fn remove_volume(&self, volume: VolumeId) {
        self.state.lock().remove_stores(|(key, _)| key.volume == volume);
    }

    /// Returns the entries of `store`, and releases those of its directory's other incarnations.
    pub(crate) fn load_entries(&self, store: StoreId) -> Vec<StagedEntry> {
        let mut state = self.state.lock();
        state.remove_stores(|other| other.0 == store.0 && other != store);
        let copy_entry = |entry: &Entry| StagedEntry {
            position: entry.position,
            checkpoint_log_number: entry.checkpoint_log_number,
            record: entry.record.clone(),
            data: entry.data.clone(),
        };
        state.stores.get(&store).into_iter().flatten().map(copy_entry).collect()
    }

    /// Returns the copy of `data`, which is contiguous and block-aligned, or `None` if the ring cannot take it.
    /// If `data` is exactly `copy`, only the header is written.
    pub(crate) fn stage_batch<'a>(
        &self,
        listed: EntryHeader,
        checkpoint_log_number: u64,
        data: impl Iterator<Item = &'a Bytes> + Clone,
        copy: Option<StagedCopy>,
    ) -> Option<Bytes> {
        let encoded = FrameHeader::encode_staged(self.nonce, &listed, checkpoint_log_number);
        let header_blocks = encoded.len().div_ceil(BLOCK_SIZE);
        let copy = copy.filter(|copy| header_blocks == 1 && copy.is_filled_by(data.clone()));
        let mut state = self.state.lock();
        if state.is_suspended || !state.has_quota(listed.get_store()) {
            return None;
        }
        let generation = state.generation;
        let (mut header, data) = match copy.filter(|copy| copy.generation == generation) {
            Some(copy) => (copy.header, copy.data),
            None => {
                let mut region =
                    state.allocate_blocks(header_blocks + usize::from(listed.block_count))?;
                let header = region.take_blocks(header_blocks)?;
                MutexGuard::unlocked(&mut state, || {
                    let mut destination = region.as_mut();
                    data.for_each(|bytes| destination.put_slice(bytes));
                });
                (header, Bytes::from_owner(region))
            }
        };
        (state.generation == generation).then(|| {
            header.as_mut().put_slice(&encoded);
            state.add_entry(listed, checkpoint_log_number, header, data)
        })
    }

    /// Frees the entries of `store` below `end`, which must be in its files.
    pub(crate) fn release_entries(&self, store: StoreId, end: LogPosition) {
        let mut state = self.state.lock();
        let Some(entries) = state.stores.get_mut(&store) else { return };
        while let Some(entry) = entries.pop_front_if(|entry| entry.position < end) {
            entry.invalidate();
        }
        if entries.is_empty() {
            state.stores.remove(&store);
        }
    }

    pub(crate) fn get_share(&self) -> RingShare {
        let state = self.state.lock();
        RingShare {
            total_blocks: state.arena.count_blocks() as u64,
            equal_blocks: (state.arena.count_blocks() / 2 / state.stores.len().max(1)) as u64,
            has_spare_chunks: state.has_spare_chunks(),
        }
    }
}

impl std::fmt::Debug for StagingRing {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("StagingRing").finish_non_exhaustive()
    }
}
