//! A virtual disk: latency, stalls and I/O errors in front of a [`MemoryDisk`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use pipevol_protocol::{BLOCK_SIZE, Checksum, DiskId, ShardKey};
use pipevol_store::disk::{
    DiskError, DiskOperation, DiskRequest, DiskRequestId, DiskResult, FileId, FileKind,
};
use pipevol_store::journal::{JOURNAL_KEY, Journal, JournalTuning};
use pipevol_store::memory_disk::{MemoryDisk, PendingRequest};
use pipevol_supervision::VolumeMarkers;
use rand::Rng;

use super::Context;
use super::damaged_copies::DamagedCopies;
use crate::checkers::DiskFault;
use crate::clock::START_INSTANT;
use crate::environment::{Environment, Time};
use crate::message::{Machine, Message, NodeId, Route};
use crate::random::{Random, RandomExt};

#[derive(Clone, Copy, Debug, Default)]
pub struct DiskFaults {
    pub extra_latency: Duration,
    /// Unlike `extra_latency`, it has no random variation.
    pub constant_latency: Duration,
    /// The disk starts at most one read in this time. Every request waits for the earlier reads.
    pub read_interval: Duration,
    /// The time in that queue for each written block.
    pub block_write_interval: Duration,
    pub stalls_all_requests: bool,
    pub stalls_syncs: bool,
    /// The requests that an ending stall has held complete newest first, not oldest first.
    pub reverses_stalled_requests: bool,
    pub read_error_probability: f64,
    pub fails_index_reads: bool,
    pub fails_links: bool,
    /// For the reads of segments alone.
    pub data_read_error_probability: f64,
    pub write_error_probability: f64,
    pub sync_error_probability: f64,
    /// Exactly one sync fails, after this many others.
    pub failed_sync_index: Option<u32>,
}

/// A store, its segment and a byte offset.
type SlotAddress = (ShardKey, FileId, u64);

/// The contents of a data directory, which include the disk's id.
#[derive(Clone)]
pub struct DiskImage {
    pub id: DiskId,
    pub files: MemoryDisk,
    pub markers: VolumeMarkers,
    /// The total that has been requested from segments.
    pub read_data_bytes: u64,
    pub(super) damaged_copies: DamagedCopies,
    /// The slots whose host space a truncation or deletion has taken, until their next write.
    pub(super) deallocated_slots: BTreeSet<SlotAddress>,
    /// Likewise the logs, until their next allocation.
    pub(super) deallocated_logs: BTreeSet<(ShardKey, FileId)>,
    /// A write to such a slot, or to a log with two such copies, has got `ENOSPC` since the free space was last set.
    pub(crate) lacks_deallocated_space: bool,
    /// The blocks whose writes have started and not succeeded.
    unwritten_blocks: BTreeMap<SlotAddress, Checksum>,
    /// The data blocks of journal frames whose writes have started, until any write of the same data succeeds.
    unjournaled_blocks: Vec<Checksum>,
}

impl DiskImage {
    pub(super) fn create_empty(environment: &mut Environment) -> Self {
        Self {
            id: DiskId(environment.allocate_id().into()),
            files: MemoryDisk::default(),
            markers: VolumeMarkers::default(),
            read_data_bytes: 0,
            damaged_copies: DamagedCopies::default(),
            deallocated_slots: BTreeSet::new(),
            deallocated_logs: BTreeSet::new(),
            lacks_deallocated_space: false,
            unwritten_blocks: BTreeMap::new(),
            unjournaled_blocks: Vec::new(),
        }
    }

    pub(super) fn list_unwritten_blocks(&self) -> BTreeMap<ShardKey, Vec<Checksum>> {
        let in_slots = self.unwritten_blocks.iter().map(|((key, ..), checksum)| (*key, *checksum));
        // The stores share the journal, so only its checksum attributes a block to one of them.
        let keys = self.files.list_directories().into_iter().filter(|key| *key != JOURNAL_KEY);
        let in_frames =
            keys.flat_map(|key| self.unjournaled_blocks.iter().map(move |block| (key, *block)));
        group_by_key(in_slots.chain(in_frames))
    }

    fn update_deallocated_space(&mut self, request: &PendingRequest, result: &DiskResult) {
        match (&request.operation, result) {
            (DiskOperation::Allocate { file, .. }, Ok(_)) => {
                self.deallocated_logs.remove(&(request.key, *file));
            }
            (
                DiskOperation::Write { file, .. } | DiskOperation::WriteRuns { file, .. },
                Err(DiskError::NoSpace),
            ) => {
                let slots = list_written_slots(request);
                let other_copy = FileId { number: file.number ^ 2, ..*file };
                self.lacks_deallocated_space |= [*file, other_copy]
                    .iter()
                    .all(|file| self.deallocated_logs.contains(&(request.key, *file)))
                    || slots.iter().any(|(slot, _)| self.deallocated_slots.contains(slot));
            }
            _ => {}
        }
    }

    fn record_start(&mut self, id: u64, request: &PendingRequest) {
        self.damaged_copies.record_start(id, request);
        self.unwritten_blocks.extend(list_written_slots(request));
        self.unjournaled_blocks.extend(list_frame_blocks(request));
    }

    fn record_success(&mut self, id: u64, request: &PendingRequest) {
        self.damaged_copies.record_success(id, &request.operation);
        let mut written = list_frame_blocks(request);
        for (slot, _) in list_written_slots(request) {
            written.extend(self.unwritten_blocks.remove(&slot));
            self.deallocated_slots.remove(&slot);
        }
        self.unjournaled_blocks.retain(|block| !written.contains(block));
    }

    /// The blocks of `file` that are only in the page cache, and that no sync will write.
    fn list_cache_only_blocks(&self, key: ShardKey, file: FileId) -> Vec<Checksum> {
        let (mut device, operation) = (self.files.clone(), DiskOperation::DropCache { file });
        device
            .execute_request(key.shard, DiskRequest::new(DiskRequestId(0), key.volume, operation))
            .ok();
        let [cached, stored] =
            [&self.files, &device].map(|files| files.read_file(key, file).unwrap_or_default());
        let mut stored_blocks = stored.chunks(BLOCK_SIZE);
        let blocks = cached.chunks(BLOCK_SIZE).filter(|block| stored_blocks.next() != Some(block));
        blocks.map(Checksum::compute).collect()
    }
}

fn list_written_slots(request: &PendingRequest) -> Vec<(SlotAddress, Checksum)> {
    let file = request.operation.get_written_file();
    let Some(file) = file.filter(|file| file.kind == FileKind::Segment) else { return Vec::new() };
    let mut blocks = Vec::new();
    for (offset, buffers) in request.operation.list_writes() {
        let slots = (offset..).step_by(BLOCK_SIZE).map(|offset| (request.key, file, offset));
        let contents =
            (buffers.iter()).flat_map(|buffer| buffer.chunks(BLOCK_SIZE).map(Checksum::compute));
        blocks.extend(slots.zip(contents));
    }
    blocks
}

/// The first buffer of a frame is its header. A write of the markers has no other.
fn list_frame_blocks(request: &PendingRequest) -> Vec<Checksum> {
    match &request.operation {
        DiskOperation::WriteDurably { file, buffers, .. } if file.kind == FileKind::Journal => {
            let blocks = buffers.iter().skip(1).flat_map(|buffer| buffer.chunks(BLOCK_SIZE));
            blocks.map(Checksum::compute).collect()
        }
        _ => Vec::new(),
    }
}

fn group_by_key(
    blocks: impl Iterator<Item = (ShardKey, Checksum)>,
) -> BTreeMap<ShardKey, Vec<Checksum>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    blocks.for_each(|(key, checksum)| groups.entry(key).or_default().push(checksum));
    groups
}

pub(super) struct VirtualDisk {
    pub image: DiskImage,
    pub loses_released_space: bool,
    node: NodeId,
    latency: Duration,
    faults: DiskFaults,
    /// Each request with the store that issued it.
    requests: BTreeMap<u64, (ShardKey, PendingRequest)>,
    stalled_ids: Vec<u64>,
    /// See [`DiskFaults::read_interval`].
    last_read_at: Time,
    /// Absent while the node's process is down.
    pub journal: Option<Journal<u64>>,
    /// The id and the time of the event that wakes the journal.
    journal_timer: Option<(u64, Instant)>,
    /// The unanswered requests of stores that still exist.
    journal_requests: BTreeMap<u64, (ShardKey, DiskRequestId)>,
    /// The syncs and commits whose results the stores have not received, each with the blocks that it dropped.
    unanswered_syncs: BTreeMap<(ShardKey, DiskRequestId), Vec<Checksum>>,
}

impl VirtualDisk {
    pub fn new(node: NodeId, latency: Duration, image: DiskImage) -> Self {
        let (faults, requests, stalled_ids, journal, journal_timer, journal_requests) =
            Default::default();
        Self {
            image,
            loses_released_space: false,
            node,
            latency,
            faults,
            requests,
            stalled_ids,
            last_read_at: Time::ZERO,
            journal,
            journal_timer,
            journal_requests,
            unanswered_syncs: BTreeMap::new(),
        }
    }

    /// The blocks that were dropped by failed syncs whose errors no store has received.
    pub fn list_dropped_blocks(&self) -> BTreeMap<ShardKey, Vec<Checksum>> {
        let blocks = self.unanswered_syncs.iter();
        group_by_key(
            blocks.flat_map(|((key, _), dropped)| dropped.iter().map(|checksum| (*key, *checksum))),
        )
    }

    /// Call when the store of `key` receives `result`.
    pub fn record_delivery(
        &mut self,
        context: &mut Context,
        key: ShardKey,
        id: DiskRequestId,
        result: &DiskResult,
    ) {
        if self.unanswered_syncs.remove(&(key, id)).is_some()
            && matches!(result, Err(DiskError::Device))
        {
            context.checkers.observe_fault(self.image.id, DiskFault::EndedContinuity(key));
        }
    }

    pub fn recover_journal(&mut self, environment: &Environment) {
        self.journal = Some(
            self.image
                .files
                .recover_journal(JournalTuning::tiny(), *START_INSTANT + environment.now),
        );
    }

    fn advance_journal(&mut self, environment: &mut Environment) {
        let Some(mut journal) = self.journal.take() else { return };
        let now = *START_INSTANT + environment.now;
        while let Some(request) = journal.poll_disk_request(now) {
            self.start_request(environment, JOURNAL_KEY, request);
        }
        while let Some((token, result)) = journal.poll_completion() {
            if let Some((key, id)) = self.journal_requests.remove(&token) {
                self.deliver_result(environment, key, id, result);
            }
        }
        if let Some(deadline) = journal.poll_timeout()
            && self.journal_timer.is_none_or(|(_, time)| deadline < time)
        {
            let id = environment.allocate_id();
            self.journal_timer = Some((id, deadline));
            environment.schedule_disk_completion(self.node, id, deadline - now);
        }
        self.journal = Some(journal);
    }

    fn deliver_result(
        &mut self,
        environment: &mut Environment,
        key: ShardKey,
        id: DiskRequestId,
        result: DiskResult,
    ) {
        if let (JOURNAL_KEY, Some(journal)) = (key, &mut self.journal) {
            journal.handle_disk_completion(*START_INSTANT + environment.now, id, result);
            return self.advance_journal(environment);
        }
        let machine = Machine::Store(key.volume, key.shard);
        environment.send_message(
            Route::for_machines(self.node, machine, machine),
            Message::DiskCompletion(id, result),
        );
    }

    /// `id` names a request or a timer of the journal.
    pub fn handle_event(&mut self, context: &mut Context, id: u64) {
        if self.journal_timer.take_if(|timer| timer.0 == id).is_some() {
            self.advance_journal(&mut context.environment);
        } else if let Some((key, id, result)) = self.complete_request(context, id) {
            self.deliver_result(&mut context.environment, key, id, result);
        }
    }

    pub fn start_request(
        &mut self,
        environment: &mut Environment,
        key: ShardKey,
        request: DiskRequest,
    ) {
        let id = environment.allocate_id();
        if key != JOURNAL_KEY
            && (request.operation.is_sync() || request.operation.is_journal_commit())
        {
            self.unanswered_syncs.insert((key, request.id), Vec::new());
        }
        if let DiskOperation::Journal(operation) = request.operation {
            self.journal_requests.insert(id, (key, request.id));
            self.journal.as_mut().expect("the process is running").handle_request(
                *START_INSTANT + environment.now,
                id,
                key,
                *operation,
            );
            return self.advance_journal(environment);
        }
        let request = self.image.files.start_request(key.shard, request).copy_buffers();
        self.image.record_start(id, &request);
        if let DiskOperation::Read { file, length, .. } = request.operation
            && file.kind == FileKind::Segment
        {
            self.image.read_data_bytes += length as u64;
        }
        let mut delay = environment.random.sample_latency(self.latency + self.faults.extra_latency);
        let service_time = match &request.operation {
            DiskOperation::Read { .. } => self.faults.read_interval,
            other => {
                let block_count = other.count_written_bytes().div_ceil(BLOCK_SIZE);
                self.faults.block_write_interval * block_count as u32
            }
        };
        self.last_read_at = self.last_read_at.max(environment.now) + service_time;
        delay += self.faults.constant_latency + self.last_read_at.saturating_sub(environment.now);
        if !self.faults.extra_latency.is_zero() {
            environment.delayed_until = environment.delayed_until.max(environment.now + delay);
        }
        self.requests.insert(id, (key, request));
        environment.schedule_disk_completion(self.node, id, delay);
    }

    /// Returns `None` if the request is stalled or was interrupted.
    fn complete_request(
        &mut self,
        context: &mut Context,
        id: u64,
    ) -> Option<(ShardKey, DiskRequestId, DiskResult)> {
        let (_, request) = self.requests.get(&id)?;
        let (faults, losses) = (&self.faults, &context.checkers.losses);
        let (is_sync, error_probability, fault) = match request.operation {
            DiskOperation::Sync { .. } if request.key != JOURNAL_KEY => {
                (true, faults.sync_error_probability, Some(DiskFault::FailedSync(request.key)))
            }
            ref operation if operation.is_sync() => (true, faults.sync_error_probability, None),
            DiskOperation::Read { file, .. }
                if faults.fails_index_reads && file.kind == FileKind::Index =>
            {
                (false, 1.0, Some(DiskFault::DamagedIndex))
            }
            DiskOperation::Read { file, .. } if file.kind == FileKind::Segment => {
                let probability =
                    faults.read_error_probability.max(faults.data_read_error_probability);
                (false, probability, Some(DiskFault::ReadError))
            }
            DiskOperation::Read { .. } => {
                (false, faults.read_error_probability, Some(DiskFault::ReadError))
            }
            DiskOperation::Link { .. } if faults.fails_links => (false, 1.0, None),
            _ => (false, faults.write_error_probability, None),
        };
        if faults.stalls_all_requests || (is_sync && faults.stalls_syncs) {
            self.stalled_ids.push(id);
            return None;
        }
        let (key, request) = self.requests.remove(&id)?;
        let (request_id, random) = (request.id, &mut context.environment.random);
        let mut is_failed = random.random_bool(error_probability);
        if is_sync && let Some(index) = self.faults.failed_sync_index {
            is_failed |= index == 0;
            self.faults.failed_sync_index = index.checked_sub(1);
        }
        tracing::trace!("{} disk (failed: {is_failed}): {request:?}", self.node);
        if !is_failed {
            let syncs_damaged_file = matches!(request.operation, DiskOperation::Sync { file }
                if losses.has_damaged_file(self.image.id, request.key, file));
            let result = self.image.files.complete_request(request.clone());
            self.image.update_deallocated_space(&request, &result);
            if result.is_ok() {
                self.image.record_success(id, &request);
            }
            // The sync of a file that a fault has deleted fails too. A file that the store itself has removed,
            // or never created, excuses nothing.
            if let Some(fault) = fault.filter(|_| syncs_damaged_file && result.is_err()) {
                context.checkers.observe_fault(self.image.id, fault);
            }
            if self.loses_released_space {
                self.image.files.set_capacity_bytes(self.image.files.get_used_bytes());
            }
            return Some((key, request_id, result));
        }
        if let Some(fault) = fault {
            context.checkers.observe_fault(self.image.id, fault);
        }
        let result = self.image.files.fail_request(request.clone(), random);
        if let DiskOperation::Sync { file: file @ FileId { kind: FileKind::Segment, .. } } =
            request.operation
        {
            self.unanswered_syncs
                .insert((key, request_id), self.image.list_cache_only_blocks(key, file));
        }
        Some((key, request_id, result))
    }

    pub fn set_faults(&mut self, environment: &mut Environment, faults: DiskFaults) {
        self.faults = faults;
        self.stalled_ids.sort_unstable();
        if faults.reverses_stalled_requests {
            self.stalled_ids.reverse();
        }
        for (id, delay_us) in self.stalled_ids.drain(..).zip(1..) {
            environment.schedule_disk_completion(self.node, id, Duration::from_micros(delay_us));
        }
    }

    /// Ends the requests of the selected stores with all, some or none of their effect.
    pub fn interrupt_requests(
        &mut self,
        random: &mut Random,
        is_selected: impl Fn(ShardKey) -> bool,
    ) {
        self.journal_requests.retain(|_, (key, _)| !is_selected(*key));
        self.unanswered_syncs.retain(|(key, _), _| !is_selected(*key));
        for (_, (_, request)) in self.requests.extract_if(.., |_, (key, _)| is_selected(*key)) {
            self.image.files.interrupt_request(request, random);
        }
    }
}
