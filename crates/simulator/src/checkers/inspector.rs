//! Recovers a store from a copy of its disk, and reads its bytes.

use std::collections::BTreeMap;
use std::time::Instant;

use pipevol_protocol::{
    BLOCK_SIZE, BlockIndex, BlockRange, BlockRun, Checksum, Content, DiskId, MAX_TRANSFER_BLOCKS,
    MAX_VOLUME_BYTES, Position, ScanEntry, ShardKey, ShardState, StoreError, StoreReply,
    StoreRequest, StoreResponse, Tag, VersionKey, View,
};
use pipevol_replication::Witness;
use pipevol_store::memory_disk::MemoryDisk;
use pipevol_store::staging::StagingRing;
use pipevol_store::{IndexCache, Store, StoreEvent, StoreOptions, StoreTuning};
use rand::SeedableRng;

use super::observations::get_complete_position;
use super::unreadable::iter_blocks;
use crate::clock::START_INSTANT;
use crate::random::Random;

const BLOCK_LIMIT: BlockIndex = MAX_VOLUME_BYTES / BLOCK_SIZE as u64;
/// A lost range can extend to [`BLOCK_LIMIT`]. It is read only up to here, beyond every random request.
const LOST_BLOCK_LIMIT: BlockIndex = 9 * MAX_TRANSFER_BLOCKS;

/// The blocks of a view that are not holes. `None` is a block that cannot be read, or whose bytes do
/// not match its checksum.
pub(super) type ViewContents = BTreeMap<BlockIndex, Option<Content>>;

#[derive(Clone, Copy, Debug)]
pub(super) enum Interruption {
    ProcessCrash,
    PowerLoss { seed: u64 },
}

/// Every version of a store, with its data verified.
#[derive(Default)]
pub(super) struct StoreScan {
    pub position: Position,
    pub entries: BTreeMap<VersionKey, ScanEntry>,
    /// The store lacks flushed records, so it can serve only after a salvage.
    pub is_rolled_back: bool,
    lost_ranges: Vec<BlockRange>,
}

impl StoreScan {
    pub fn is_lost(&self, block: BlockIndex) -> bool {
        self.lost_ranges.iter().any(|range| range.contains(&block))
    }

    fn iter_unreadable_ranges(&self) -> impl Iterator<Item = BlockRange> {
        let entries =
            self.entries.values().filter(|entry| entry.is_corrupt || entry.content.is_lost());
        entries.map(|entry| entry.key.block..entry.key.block + 1).chain(self.lost_ranges.clone())
    }
}

/// A disk, and the memory of its host that survives a process crash.
pub(crate) struct InspectedHost<'a> {
    pub files: &'a MemoryDisk,
    pub staging_ring: Option<&'a StagingRing>,
    pub witnesses: &'a BTreeMap<(DiskId, ShardKey), Witness>,
}

pub(crate) struct Inspector<'a> {
    pub disks: BTreeMap<DiskId, InspectedHost<'a>>,
    pub tuning: &'a StoreTuning,
}

impl Inspector<'_> {
    /// Whether each of `keys` has a position above `base` on one of `disks` whose stores all open.
    pub fn has_copy_of_every_shard(
        &self,
        disks: &[DiskId],
        keys: &[ShardKey],
        base: Position,
    ) -> bool {
        let list_positions = |disk: &DiskId| -> Option<Vec<_>> {
            let stores =
                keys.iter().map(|key| self.recover_store(*disk, *key, Interruption::ProcessCrash));
            stores.map(|store| Some(get_complete_position(&store.ok()?.get_state()))).collect()
        };
        let copies = Vec::from_iter(disks.iter().filter_map(list_positions));
        (0..keys.len()).all(|index| copies.iter().any(|copy| copy[index] > base))
    }

    /// Whether the stores of `key` open on all `disks`, and one block is unreadable on each.
    pub fn has_block_without_copy(&self, disks: &[DiskId], key: ShardKey) -> bool {
        let scans: Vec<_> = Result::from_iter(disks.iter().map(|disk| self.scan_store(*disk, key)))
            .unwrap_or_default();
        scans.iter().flat_map(StoreScan::iter_unreadable_ranges).any(
            |BlockRange { start, .. }| {
                scans
                    .iter()
                    .all(|scan| scan.iter_unreadable_ranges().any(|range| range.contains(&start)))
            },
        )
    }

    pub(super) fn get_witnessed_position(&self, disk: DiskId, key: ShardKey) -> Option<Position> {
        self.disks.get(&disk)?.witnesses.get(&(disk, key))?.held
    }

    pub(super) fn scan_store(&self, disk: DiskId, key: ShardKey) -> Result<StoreScan, StoreError> {
        let mut store = self.recover_store(disk, key, Interruption::ProcessCrash)?;
        let (mut scan, mut start) =
            (StoreScan { position: store.get_state().position, ..Default::default() }, 0);
        while start < BLOCK_LIMIT {
            let ranges = Vec::from_iter(Some(start..BLOCK_LIMIT));
            let request = StoreRequest::Scan {
                tag: Tag(0),
                ranges,
                limit: MAX_TRANSFER_BLOCKS as u32,
                verifies_data: true,
                reuse: None,
            };
            let StoreReply::Entries { entries, lost_ranges, end, .. } =
                store.execute_query(request)?
            else {
                panic!("a scan must return entries");
            };
            scan.entries.extend(entries.into_iter().map(|entry| (entry.key, entry)));
            scan.lost_ranges.extend(lost_ranges.into_iter().map(|range| range.blocks));
            start = end;
        }
        Ok(StoreScan { is_rolled_back: store.store.is_rolled_back(), ..scan })
    }

    pub(super) fn recover_store(
        &self,
        disk: DiskId,
        key: ShardKey,
        interruption: Interruption,
    ) -> Result<RecoveredStore, StoreError> {
        let missing = || StoreError::Io("no node has the disk".to_owned());
        let host = self.disks.get(&disk).ok_or_else(missing)?;
        let mut staging_ring = host.staging_ring.map(StagingRing::reopen_copy);
        let mut witness = host.witnesses.get(&(disk, key)).and_then(Witness::get_held);
        let mut disk = host.files.clone();
        disk.set_capacity_bytes(MemoryDisk::default().get_available_bytes());
        if let Interruption::PowerLoss { seed } = interruption {
            disk.lose_power(&mut Random::seed_from_u64(seed));
            (staging_ring, witness) = (None, None);
        }
        let (tuning, cache, now) =
            (self.tuning.clone().with_journal(false), IndexCache::new(16 << 20), *START_INSTANT);
        let options = StoreOptions {
            key,
            tuning,
            cache,
            maintenance_budget: Default::default(),
            space_budget: Default::default(),
            discards_damaged: false,
            accepts_loss: false,
            random_seed: 0,
            staging_ring,
            witness,
        };
        let mut store = RecoveredStore { store: Store::open(options, now), disk, key, now };
        while store.wait_for_event()? != StoreEvent::Opened {}
        Ok(store)
    }
}

pub(super) struct RecoveredStore {
    store: Store,
    disk: MemoryDisk,
    key: ShardKey,
    now: Instant,
}

impl RecoveredStore {
    pub fn get_state(&self) -> ShardState {
        self.store.get_state()
    }

    pub fn read_view(&mut self, view: View) -> Result<ViewContents, StoreError> {
        let (mut contents, mut start, tag) = (ViewContents::new(), 0, Tag(0));
        while start < BLOCK_LIMIT {
            let request = StoreRequest::ListAllocated { tag, view, range: start..BLOCK_LIMIT };
            let StoreReply::Ranges { ranges, end } = self.execute_query(request)? else {
                panic!("a listing must return ranges");
            };
            for range in ranges {
                for first in range.clone().step_by(MAX_TRANSFER_BLOCKS as usize) {
                    let part = first..range.end.min(first + MAX_TRANSFER_BLOCKS);
                    contents.extend(part.clone().zip(self.read_blocks(view, part)?));
                    if contents
                        .extract_if(LOST_BLOCK_LIMIT.max(first).., |_, content| {
                            *content == Some(Content::Lost)
                        })
                        .count()
                        > 0
                    {
                        break;
                    }
                }
            }
            start = end;
        }
        contents.retain(|_, content| *content != Some(Content::Zero));
        Ok(contents)
    }

    fn read_blocks(
        &mut self,
        view: View,
        range: BlockRange,
    ) -> Result<Vec<Option<Content>>, StoreError> {
        let StoreReply::Blocks(runs) =
            self.execute_query(StoreRequest::Read { tag: Tag(0), view, range })?
        else {
            panic!("a read must return blocks");
        };
        let read_block = |run: &BlockRun, index: usize| match run {
            BlockRun::Data(data) => {
                let checksum = Checksum::compute(&data.slice_block(index).bytes);
                (checksum == data.checksums[index]).then_some(Content::Data(checksum))
            }
            BlockRun::Zero(_) => Some(Content::Zero),
            BlockRun::Lost(_) | BlockRun::LostData(_) => Some(Content::Lost),
            BlockRun::Absent(_) | BlockRun::Fetched(_) => None,
        };
        Ok(iter_blocks(&runs).map(|(run, index)| read_block(run, index)).collect())
    }

    fn execute_query(&mut self, request: StoreRequest) -> Result<StoreReply, StoreError> {
        self.store.handle_request(self.now, request);
        loop {
            if let StoreEvent::Response(StoreResponse::Reply { reply, .. }) =
                self.wait_for_event()?
            {
                return Ok(reply);
            }
        }
    }

    fn wait_for_event(&mut self) -> Result<StoreEvent, StoreError> {
        loop {
            while let Some(request) = self.store.poll_disk_request(self.now) {
                let id = request.id;
                let result = self.disk.execute_request(self.key.shard, request);
                self.store.handle_disk_completion(self.now, id, result);
            }
            match self.store.poll_event() {
                Some(StoreEvent::Failed(error)) => return Err(error),
                Some(event) => return Ok(event),
                None => {
                    let deadline = self.store.poll_timeout().expect("a busy store has a timeout");
                    self.now = self.now.max(deadline);
                    self.store.handle_timeout(self.now);
                }
            }
        }
    }
}
