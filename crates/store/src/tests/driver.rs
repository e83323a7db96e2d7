//! Connects one store to an in-memory disk and a virtual clock.

use std::collections::VecDeque;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use pipevol_protocol::*;

use crate::disk::{
    DiskError, DiskOperation, DiskOutput, DiskRequestId, DiskResult, FileId, FileKind,
};
use crate::journal::{JOURNAL_KEY, Journal, JournalTuning};
use crate::memory_disk::{MemoryDisk, PendingRequest};
use crate::staging::{StagedCopies, StagingRing};
use crate::{IndexCache, Result, Store, StoreEvent, StoreOptions, StoreTuning};

pub const KEY: ShardKey = ShardKey { volume: VolumeId(1), shard: ShardIndex(0) };
pub const ALL_BLOCKS: BlockRange = 0..MAX_VOLUME_BYTES / BLOCK_SIZE as u64;
pub const TAG: Tag = Tag(0);
pub const FIRST_TOKEN: RepairToken = RepairToken(0);

/// One of 509 blocks, in each of which every sector differs from that of the others.
pub fn get_block(value: u64) -> BlockData {
    static BLOCKS: LazyLock<Vec<BlockData>> = LazyLock::new(|| {
        let build = |value: u64| BlockData::new(value.to_le_bytes().repeat(BLOCK_SIZE / 8).into());
        (1..=509).map(build).collect()
    });
    BLOCKS[value as usize % BLOCKS.len()].clone()
}

pub fn get_content(value: u64) -> Option<Content> {
    Some(Content::Data(get_block(value).checksums[0]))
}

pub fn build_write(block: BlockIndex, value: u64) -> Mutation {
    Mutation::Write { first_block: block, data: get_block(value) }
}

pub fn is_write(operation: &DiskOperation) -> bool {
    operation.get_written_file().is_some()
}

pub fn is_data_write(operation: &DiskOperation) -> bool {
    operation.get_written_file().is_some_and(|file| file.kind == FileKind::Segment)
}

pub fn build_options(tuning: StoreTuning, budget_bytes: u64) -> StoreOptions {
    let cache = IndexCache::new(budget_bytes);
    StoreOptions {
        key: KEY,
        tuning,
        cache,
        maintenance_budget: Default::default(),
        space_budget: Default::default(),
        discards_damaged: false,
        accepts_loss: false,
        random_seed: 7,
        staging_ring: None,
        witness: None,
    }
}

/// Returns the file and the bit offset of `bytes` in the directory of `key`.
pub fn find_bytes(disk: &MemoryDisk, key: ShardKey, bytes: &[u8]) -> (FileId, u64) {
    let find_in_file = |file| {
        let contents = disk.read_file(key, file)?;
        Some((file, 8 * contents.windows(bytes.len()).position(|window| window == bytes)? as u64))
    };
    disk.list_files(key).iter().find_map(|info| find_in_file(info.file)).unwrap()
}

/// One content for each block of `runs`, or `None` for one that is absent or corrupt.
pub fn list_contents(runs: &[BlockRun]) -> Vec<Option<Content>> {
    let list_run = |run: &BlockRun| match run {
        BlockRun::Data(data) => (0..data.checksums.len())
            .map(|index| data.slice_block(index))
            .map(|block| block.is_intact().then_some(Content::Data(block.checksums[0])))
            .collect(),
        BlockRun::Zero(count) => vec![Some(Content::Zero); *count as usize],
        BlockRun::LostData(checksum) => vec![Some(Content::LostData(*checksum))],
        BlockRun::Lost(count) => vec![Some(Content::Lost); *count as usize],
        BlockRun::Absent(count) => vec![None; *count as usize],
        BlockRun::Fetched(_) => panic!("a store returned {run:?}"),
    };
    runs.iter().flat_map(list_run).collect()
}

#[derive(Clone, Copy, Debug, Default)]
pub struct IoCounts {
    pub read_count: u64,
    pub read_bytes: u64,
    pub write_count: u64,
    pub written_bytes: u64,
    /// Punched holes and removed files.
    pub release_count: u64,
}

#[derive(Debug, Default, PartialEq)]
pub struct FullScan {
    pub entries: Vec<ScanEntry>,
    pub lost_ranges: Vec<LostRange>,
    pub token: Option<RepairToken>,
}

pub struct Driver {
    pub disk: MemoryDisk,
    pub store: Store,
    pub journal: Journal<DiskRequestId>,
    pub options: StoreOptions,
    pub now: Instant,
    pub pending: Vec<PendingRequest>,
    pub events: VecDeque<StoreEvent>,
    /// Selects the requests that `complete_requests` leaves pending.
    pub is_stalled: fn(&DiskOperation) -> bool,
    /// Selects the requests that fail with EIO.
    pub is_failing: fn(&DiskOperation) -> bool,
    /// Indexed by [`FileKind`].
    pub io_counts: [IoCounts; 5],
    /// The most space that the disk has used after a request.
    pub peak_used_bytes: u64,
}

impl Driver {
    /// Starts recovery, and executes none of its requests. The store gets its own copy of the staging ring.
    pub fn new(mut disk: MemoryDisk, mut options: StoreOptions) -> Self {
        options.staging_ring = options.staging_ring.as_ref().map(StagingRing::reopen_copy);
        // A reopened store shares its maintenance budget with the earlier one, so real time would change a seed's run.
        static START: LazyLock<Instant> = LazyLock::new(Instant::now);
        let (now, (pending, events, io_counts)) = (*START, Default::default());
        let store = Store::open(options.clone(), now);
        Self {
            journal: disk.recover_journal(JournalTuning::tiny(), now),
            disk,
            store,
            options,
            now,
            pending,
            events,
            is_stalled: |_| false,
            is_failing: |_| false,
            io_counts,
            peak_used_bytes: 0,
        }
    }

    pub fn open(disk: MemoryDisk, options: StoreOptions) -> Result<Self> {
        let mut driver = Self::new(disk, options);
        driver.complete_requests();
        match driver.events.pop_front() {
            Some(StoreEvent::Opened) => Ok(driver),
            Some(StoreEvent::Failed(error)) => Err(error),
            other => panic!("recovery ended with {other:?}"),
        }
    }

    /// Block 0 has value 0 and is synced. The next slots are allocated, and the journal has a segment.
    pub fn open_staging_store() -> Self {
        let staging_ring = Some(StagingRing::create_tiny(DiskId(3)));
        let options = StoreOptions { staging_ring, ..build_options(StoreTuning::tiny(), 1 << 22) };
        let mut driver = Self::open(MemoryDisk::default(), options).unwrap();
        for sequence in 1..=2 {
            driver.apply_mutations([build_write(0, 0)]);
            driver.send_request(StoreRequest::Sync { through: Sequence(sequence) }).unwrap();
        }
        driver.send_request(StoreRequest::SyncAll { tag: TAG }).unwrap();
        driver
    }

    pub fn set_available_bytes(&mut self, available_bytes: u64) {
        self.options.space_budget.start_measurement().record_result(available_bytes);
        self.store.handle_space_change(self.now);
    }

    pub fn collect_outputs(&mut self) {
        loop {
            while let Some(request) = self
                .store
                .poll_disk_request(self.now)
                .or_else(|| self.journal.poll_disk_request(self.now))
            {
                match request.operation {
                    DiskOperation::Journal(operation) => self.journal.handle_request(
                        self.now,
                        request.id,
                        self.options.key,
                        *operation,
                    ),
                    _ => self.pending.push(self.disk.start_request(KEY.shard, request)),
                }
            }
            let Some((id, result)) = self.journal.poll_completion() else { break };
            self.store.handle_disk_completion(self.now, id, result);
        }
        self.events.extend(std::iter::from_fn(|| self.store.poll_event()));
    }

    pub fn complete_request(&mut self, request: PendingRequest) {
        let request =
            if self.options.staging_ring.is_some() { request.copy_buffers() } else { request };
        let (key, id, mut read_kind) = (request.key, request.id, None);
        match &request.operation {
            DiskOperation::Read { file, .. } => read_kind = Some(file.kind),
            DiskOperation::PunchHole { file, .. } | DiskOperation::Remove { file } => {
                self.io_counts[file.kind as usize].release_count += 1
            }
            write @ (DiskOperation::Write { file, .. }
            | DiskOperation::WriteRuns { file, .. }
            | DiskOperation::WriteDurably { file, .. }) => {
                let counts = &mut self.io_counts[file.kind as usize];
                counts.write_count += write.list_writes().len() as u64;
                counts.written_bytes += write.count_written_bytes() as u64;
            }
            _ => {}
        }
        let result = match (self.is_failing)(&request.operation) {
            true => Err(DiskError::Device),
            false => self.disk.complete_request(request),
        };
        self.peak_used_bytes = self.peak_used_bytes.max(self.disk.get_used_bytes());
        if let (Some(kind), Ok(DiskOutput::Data(bytes))) = (read_kind, &result) {
            self.io_counts[kind as usize].read_count += 1;
            self.io_counts[kind as usize].read_bytes += bytes.len() as u64;
        }
        self.deliver_result(key, id, result);
    }

    pub fn deliver_result(&mut self, key: ShardKey, id: DiskRequestId, result: DiskResult) {
        match key {
            JOURNAL_KEY => self.journal.handle_disk_completion(self.now, id, result),
            _ => self.store.handle_disk_completion(self.now, id, result),
        }
    }

    /// Advances the clock to the store's timeout. Returns false if it has none.
    pub fn fire_timeout(&mut self) -> bool {
        let Some(timeout) = self.get_timeout() else {
            return false;
        };
        self.now = self.now.max(timeout);
        self.store.handle_timeout(self.now);
        true
    }

    /// Completes the latest request, or else fires the timeout. Returns false if the store is idle.
    pub fn run_step(&mut self) -> bool {
        self.collect_outputs();
        let Some(request) = self.pending.pop() else { return self.fire_timeout() };
        self.complete_request(request);
        true
    }

    /// Does all the work that needs no time to pass.
    pub fn complete_requests(&mut self) {
        loop {
            self.collect_outputs();
            let is_stalled = self.is_stalled;
            let ready: Vec<_> =
                self.pending.extract_if(.., |request| !is_stalled(&request.operation)).collect();
            if self.store.poll_timeout().is_some_and(|timeout| timeout <= self.now) {
                self.fire_timeout();
            } else if ready.is_empty() {
                return;
            }
            ready.into_iter().for_each(|request| self.complete_request(request));
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.get_timeout().is_some_and(|timeout| timeout <= end) && self.fire_timeout() {
            self.complete_requests();
        }
    }

    fn get_timeout(&self) -> Option<Instant> {
        self.store.poll_timeout().into_iter().chain(self.journal.poll_timeout()).min()
    }

    pub fn wait_until_idle(&mut self) {
        self.complete_requests();
        while self.fire_timeout() {
            self.complete_requests();
        }
    }

    /// Returns the last reply that has arrived, if any.
    pub fn send_request(&mut self, request: StoreRequest) -> Result<Option<StoreReply>> {
        self.store.handle_request(self.now, request);
        self.take_reply()
    }

    /// Copies its blocks to the staging ring, as a link's subtask does.
    pub fn copy_request(&self, request: StoreRequest) -> (StoreRequest, StagedCopies) {
        let mut message = Request::Store(request);
        let copies = self.options.staging_ring.as_ref().map(|ring| ring.copy_blocks(&mut message));
        let Request::Store(request) = message else { unreachable!("only the data has changed") };
        (request, copies.unwrap_or_default())
    }

    pub fn take_reply(&mut self) -> Result<Option<StoreReply>> {
        self.complete_requests();
        self.events.drain(..).try_fold(None, |last, event| match event {
            StoreEvent::Response(StoreResponse::Reply { reply, .. }) => Ok(Some(reply)),
            StoreEvent::Failed(error) => Err(error),
            _ => Ok(last),
        })
    }

    pub fn apply_mutations(&mut self, mutations: impl IntoIterator<Item = Mutation>) {
        let first_sequence = self.store.get_state().position.sequence.successor();
        let mutations = mutations.into_iter().collect();
        self.send_request(StoreRequest::Mutate { first_sequence, mutations }).unwrap();
    }

    pub fn read_blocks(&mut self, range: BlockRange) -> Vec<Option<Content>> {
        self.read_view(View::Head, range)
    }

    pub fn read_view(&mut self, view: View, range: BlockRange) -> Vec<Option<Content>> {
        match self.send_request(StoreRequest::Read { tag: TAG, view, range }) {
            Ok(Some(StoreReply::Blocks(runs))) => list_contents(&runs),
            other => panic!("the read ended with {other:?}"),
        }
    }

    /// Verifies the data too.
    pub fn scan_all(&mut self) -> Result<Vec<ScanEntry>> {
        self.scan_store().map(|scan| scan.entries)
    }

    pub fn scan_store(&mut self) -> Result<FullScan> {
        let (mut all, mut range, mut tokens) = (FullScan::default(), ALL_BLOCKS, Vec::new());
        while !range.is_empty() {
            let (ranges, limit) = (vec![range.clone()], MAX_LIST_LENGTH);
            let request =
                StoreRequest::Scan { tag: TAG, ranges, limit, verifies_data: true, reuse: None };
            let Some(StoreReply::Entries { entries, lost_ranges, token, end }) =
                self.send_request(request)?
            else {
                panic!("the scan was not answered");
            };
            all.entries.extend(entries);
            all.lost_ranges.extend(lost_ranges);
            tokens.push(token);
            range.start = end;
        }
        Ok(FullScan { token: tokens.into_iter().min().flatten(), ..all })
    }

    pub fn list_files(&self, kind: FileKind) -> Vec<FileId> {
        let files = self.disk.list_files(self.options.key).into_iter().map(|info| info.file);
        files.filter(|file| file.kind == kind).collect()
    }
}
