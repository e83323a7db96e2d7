//! The recent writes of one shard, by connection and time.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Instant;

use super::overlaps;
use crate::exchange::ClientId;

/// An older write is known only by its regions.
pub(super) const MAX_RECENT_WRITE_COUNT: usize = 4096;
pub(super) const REGION_BYTES: u64 = 1 << 20;
/// Regions whose indexes are equal modulo this count share one entry.
const REGION_ENTRY_COUNT: usize = 256;

pub(super) struct RecordedWrite {
    pub client: ClientId,
    pub bytes: Range<u64>,
    /// At most `admitted_at`.
    pub sent_before: Instant,
    pub admitted_at: Instant,
}

/// Selects the writes of other connections to `bytes` that may have been sent after `open_at`.
pub(super) struct ConflictQuery {
    pub client: ClientId,
    pub bytes: Range<u64>,
    pub open_at: Instant,
    /// Writes that were admitted earlier are ignored. At least `open_at`.
    pub admitted_since: Instant,
}

pub(super) struct Conflict {
    pub bytes: Range<u64>,
    pub sent_before: Instant,
}

/// For any client, the admission time of the latest recorded write of all other clients.
#[derive(Clone, Copy, Default)]
struct LatestWrites {
    latest: Option<(ClientId, Instant)>,
    latest_of_others: Option<Instant>,
}

impl LatestWrites {
    fn record_write(&mut self, write: &RecordedWrite) {
        self.latest_of_others = self.get_foreign_write_time(write.client);
        self.latest = Some((write.client, write.admitted_at));
    }

    fn get_foreign_write_time(&self, client: ClientId) -> Option<Instant> {
        let latest = self.latest.filter(|(writer, _)| *writer != client);
        latest.map(|(_, admitted_at)| admitted_at).or(self.latest_of_others)
    }
}

#[derive(Default)]
pub(super) struct WriteHistory {
    /// In order of admission.
    recent: VecDeque<RecordedWrite>,
    all_writes: LatestWrites,
    /// The writes that have left `recent`. Empty until the first one does.
    old_writes_by_region: Vec<LatestWrites>,
    /// Another controller may have written any block until then.
    started_at: Option<Instant>,
}

impl WriteHistory {
    pub fn start_recording(&mut self, now: Instant) {
        self.started_at.get_or_insert(now);
    }

    pub fn record_write(&mut self, write: RecordedWrite) {
        if self.recent.len() == MAX_RECENT_WRITE_COUNT
            && let Some(oldest) = self.recent.pop_front()
        {
            self.old_writes_by_region.resize(REGION_ENTRY_COUNT, LatestWrites::default());
            for index in iter_region_entries(&oldest.bytes) {
                self.old_writes_by_region[index].record_write(&oldest);
            }
        }
        self.all_writes.record_write(&write);
        self.recent.push_back(write);
    }

    /// A write whose range is not known exactly conflicts with all of `query.bytes`.
    pub fn list_conflicts(&self, query: &ConflictQuery) -> Vec<Conflict> {
        let &ConflictQuery { client, ref bytes, open_at, admitted_since } = query;
        let foreign_write_time = self.all_writes.get_foreign_write_time(client);
        if foreign_write_time.max(self.started_at) < Some(admitted_since) {
            return Vec::new();
        }
        let unknown = iter_region_entries(bytes)
            .filter_map(|index| {
                self.old_writes_by_region.get(index)?.get_foreign_write_time(client)
            })
            .chain(self.started_at)
            .max()
            .filter(|time| *time >= admitted_since)
            .map(|sent_before| Conflict { bytes: bytes.clone(), sent_before });
        let has_recent_foreign_write =
            foreign_write_time >= self.recent.front().map(|write| write.admitted_at);
        let known = (self.recent.iter().rev())
            .take_while(|write| has_recent_foreign_write && write.admitted_at >= admitted_since)
            .filter(|write| overlaps(&write.bytes, bytes))
            .filter(|write| write.client != client && write.sent_before >= open_at)
            .map(|write| Conflict { bytes: write.bytes.clone(), sent_before: write.sent_before });
        known.chain(unknown).collect()
    }
}

fn iter_region_entries(bytes: &Range<u64>) -> impl Iterator<Item = usize> {
    let regions = bytes.start / REGION_BYTES..bytes.end.div_ceil(REGION_BYTES);
    regions.take(REGION_ENTRY_COUNT).map(|region| region as usize % REGION_ENTRY_COUNT)
}
