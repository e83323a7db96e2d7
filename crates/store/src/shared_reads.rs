//! Lets the stores of one process use each other's device reads of the segments that they share.
//!
//! The clones of one base link the same files, and the checks and scrubs of each would read all of them. A check
//! before an erasure uses only the reads that started after it did, so it has the same evidence as from its own
//! reads. See journal/shared-reads.md.

use std::collections::HashMap;
use std::rc::Rc;
use std::sync::{Mutex, MutexGuard};

use foldhash::fast::FixedState;
use pipevol_protocol::{Epoch, ReadScope};

use crate::context::Context;
use crate::data::verify_blocks;
use crate::directory::{ReadResult, ReadSource};
use crate::disk::FileKind;
use crate::index::entry::Location;
use crate::slot::Slot;

const GROUP_SLOT_COUNT: u32 = u64::BITS;
/// They describe 56 GiB in 13 MB. A full table is emptied, which only causes further reads.
const MAX_GROUP_COUNT: usize = 229_376;

/// A logical time, which orders the reads of one process.
type Tick = u64;
/// The [`crate::disk::FileInfo::identity`] of a segment, and the index of a group in it.
type GroupKey = (u64, u32);

/// Consecutive slots, with one bit for each.
#[derive(Default)]
struct SlotGroup {
    /// No read of `intact` or `pending` started earlier.
    started_at: Tick,
    /// The store that made the first of those reads.
    reader: u64,
    intact: u64,
    pending: u64,
}

#[derive(Default)]
struct ReadTable {
    now: Tick,
    groups: HashMap<GroupKey, SlotGroup, FixedState>,
}

#[derive(Default)]
pub(crate) struct SharedReads(Mutex<ReadTable>);

impl SharedReads {
    /// Each call advances the time.
    fn lock_table(&self) -> MutexGuard<'_, ReadTable> {
        let mut table = self.0.lock().expect("no table operation panics");
        table.now += 1;
        table
    }
}

/// One check or one pass of the scrub, on one store.
pub(crate) struct ReadSession {
    key: (Epoch, ReadScope),
    started_at: Tick,
    /// The reads of other stores count from this time on.
    foreign_since: Tick,
    /// By segment number, from a listing in this session. That also proves that this store still has its links.
    identities: HashMap<usize, u64, FixedState>,
}

/// The latest session of a check, and of the scrub. They must end when one of the store's own segments becomes shared.
pub(crate) type ReadSessions = [Option<Rc<ReadSession>>; 2];

#[derive(Clone, Copy, PartialEq, Eq)]
enum SlotState {
    Intact,
    /// Another scan is reading it.
    Pending,
    Unread,
}

impl ReadSession {
    /// Returns `None` if the store shares no segment, or cannot list its files.
    pub async fn open(context: &Context, scope: ReadScope, starts_pass: bool) -> Option<Rc<Self>> {
        let key = (context.contents.borrow().metadata.fence.epoch, scope);
        let is_scrub = scope == ReadScope::Scrub;
        let previous = context.read_sessions.borrow()[usize::from(is_scrub)].clone();
        match previous {
            _ if context.slots.borrow().shared_count == 0 => return None,
            Some(session) if session.key == key && !(is_scrub && starts_pass) => {
                return Some(session);
            }
            _ => {}
        }
        let files = context.directory().list_files().await;
        let shared = files
            .ok()?
            .into_iter()
            .filter(|info| info.file.kind == FileKind::Segment && info.link_count > 1);
        let identities = shared.map(|info| (info.file.number as usize, info.identity)).collect();
        let started_at = context.cache.get_shared_reads().lock_table().now;
        // A scrub erases nothing. Each block is still read in every pass of the store that last read it.
        let foreign_since =
            if is_scrub { previous.map_or(0, |session| session.started_at) } else { started_at };
        let session = Rc::new(Self { key, started_at, foreign_since, identities });
        context.read_sessions.borrow_mut()[usize::from(is_scrub)] = Some(session.clone());
        Some(session)
    }

    /// As [`verify_blocks`] on the device, for a prefix of `locations` of at least `min_count`. It reads about
    /// `read_limit` blocks.
    ///
    /// Concurrent checks catch up with each other. One that finds its next blocks pending reads later ones meanwhile,
    /// so that they divide the work.
    pub async fn verify_prefix(
        &self,
        context: &Context,
        locations: &[Location],
        min_count: usize,
        read_limit: usize,
    ) -> Vec<ReadResult<bool>> {
        let mut results = vec![None; locations.len()];
        let is_unread = |_, state| state == SlotState::Unread;
        self.read_blocks(context, locations, &mut results, read_limit, is_unread).await;
        let is_required = |index, _| index < min_count;
        self.read_blocks(context, locations, &mut results, min_count, is_required).await;
        results.into_iter().map_while(|result| result).collect()
    }

    /// Fills `results` from the table, and by reading at most `read_limit` of the selected blocks.
    async fn read_blocks(
        &self,
        context: &Context,
        locations: &[Location],
        results: &mut [Option<ReadResult<bool>>],
        read_limit: usize,
        is_selected: impl Fn(usize, SlotState) -> bool,
    ) {
        let (shared_reads, reader) = (context.cache.get_shared_reads(), context.cache.get_id());
        let mut indexes = Vec::new();
        let started_at = {
            let table = &mut *shared_reads.lock_table();
            for (index, (location, result)) in locations.iter().zip(&mut *results).enumerate() {
                if result.is_some() {
                    continue;
                }
                let position = self.locate_slot(context, location.slot);
                let state = position.map_or(SlotState::Unread, |(key, bit)| {
                    match table.groups.get(&key).filter(|group| self.is_current(group, reader)) {
                        Some(group) if group.intact & bit != 0 => SlotState::Intact,
                        Some(group) if group.pending & bit != 0 => SlotState::Pending,
                        _ => SlotState::Unread,
                    }
                });
                if state == SlotState::Intact {
                    *result = Some(Ok(true));
                } else if is_selected(index, state) {
                    if indexes.len() == read_limit {
                        break;
                    }
                    indexes.push(index);
                    position
                        .into_iter()
                        .for_each(|position| self.start_read(table, position, reader));
                }
            }
            table.now
        };
        let selected = Vec::from_iter(indexes.iter().map(|index| locations[*index]));
        let read_results = verify_blocks(context, &selected, ReadSource::Device).await;
        let table = &mut *shared_reads.lock_table();
        for (index, result) in indexes.into_iter().zip(read_results) {
            if let Some((key, bit)) = self.locate_slot(context, locations[index].slot)
                && let Some(group) = table.groups.get_mut(&key)
            {
                if result != Ok(true) {
                    // Any read of the group may be older than the damage.
                    *group = SlotGroup { started_at: table.now, ..SlotGroup::default() };
                } else if group.started_at <= started_at {
                    group.intact |= bit;
                }
            }
            results[index] = Some(result);
        }
    }

    fn start_read(&self, table: &mut ReadTable, (key, bit): (GroupKey, u64), reader: u64) {
        if table.groups.len() >= MAX_GROUP_COUNT {
            table.groups.clear();
        }
        let group = table.groups.entry(key).or_default();
        if group.pending == 0 || !self.is_current(group, reader) {
            *group = SlotGroup { started_at: table.now, reader, ..SlotGroup::default() };
        }
        group.pending |= bit;
    }

    fn is_current(&self, group: &SlotGroup, reader: u64) -> bool {
        group.started_at
            >= if group.reader == reader { self.started_at } else { self.foreign_since }
    }

    /// Returns `None` unless the segment of `slot` has been shared, and so immutable, throughout this session.
    fn locate_slot(&self, context: &Context, slot: Slot) -> Option<(GroupKey, u64)> {
        let identity = *self.identities.get(&slot.file_number())?;
        let is_shared = context.slots.borrow().segments.get(slot.file_number())?.is_shared;
        let (group_index, bit) =
            (slot.offset() / GROUP_SLOT_COUNT, 1 << (slot.offset() % GROUP_SLOT_COUNT));
        is_shared.then_some(((identity, group_index), bit))
    }
}
