//! The read path of a shard: choice of replica, hedging, checksum verification and confirmation.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use pipevol_protocol::{
    BLOCK_SIZE, BlockRange, BlockRun, DifferenceList, OperationError, ProtocolVersion, Round,
    Sequence, StoreReply, StoreRequest, View,
};
use slotmap::SlotMap;
use smallvec::SmallVec;

use super::bulk_window::BulkWindow;
use super::log::MutationLog;
use super::peer::{LinkState, Peer};
use super::read_window::ReadWindow;
use super::replica_set::{QueryOwner, ReplicaSet};
use crate::exchange::{Failure, LinkId, ReadKind, Requester, ShardOutput, get_zeros};

/// A read is hedged after this time plus three times the recent mean latency.
const MIN_HEDGE_DELAY: Duration = Duration::from_micros(500);
/// A member that is nearly idle gets the hedge after this time at the latest.
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// Reads that arrive together go to one replica, up to this many blocks, to share system calls.
/// Larger batches gain nothing, because every member gets a ping anyway.
const BATCH_BLOCK_COUNT: u64 = 6;

/// Reads of this size are *bulk* reads.
const MIN_BULK_BLOCK_COUNT: u64 = 16;
/// Bounds the bulk reads in flight, and so the bytes in front of an acknowledgement or a ping on a link.
const MAX_BULK_BLOCK_COUNT: u64 = 1024;

/// The least of that while the shard also has small reads.
const MIN_BULK_WINDOW_BLOCK_COUNT: u64 = 256;

slotmap::new_key_type! { pub(super) struct ReadKey; }

pub(super) enum Reader {
    Client(Requester, Round),
    /// A partial write. It needs no confirmation, because the resulting write is fenced.
    Merge,
}

struct Read {
    reader: Reader,
    kind: ReadKind,
    view: View,
    range: BlockRange,
    /// The result may include mutations up to here, and is withheld until they are committed.
    barrier: Sequence,
    /// The links that were asked, and when.
    attempts: SmallVec<[(LinkId, Instant); 1]>,
    /// The links that answered with damaged blocks, and the intact blocks of those answers.
    damaged_links: Vec<LinkId>,
    intact_blocks: Vec<Option<Bytes>>,
    /// The same for a comparison of snapshots: the answers with lost ranges, combined.
    differences: Option<Box<DifferenceList>>,
    /// See [`ReadTable::bypass_blocked_writes`].
    bypass_link: Option<LinkId>,
    result: Option<Result<ShardOutput, OperationError>>,
}

pub(super) struct FinishedRead {
    pub reader: Reader,
    pub range: BlockRange,
    pub result: Result<ShardOutput, OperationError>,
}

struct BulkReads {
    waiting: VecDeque<ReadKey>,
    started: Vec<(ReadKey, Instant, u64)>,
    window: BulkWindow,
}

impl Default for BulkReads {
    fn default() -> Self {
        Self {
            waiting: VecDeque::new(),
            started: Vec::new(),
            window: BulkWindow::new(MIN_BULK_WINDOW_BLOCK_COUNT),
        }
    }
}

#[derive(Default)]
pub(super) struct ReadTable {
    reads: SlotMap<ReadKey, Read>,
    /// Reads wait in the next three queues for room in a [`ReadWindow`]. These have no attempt yet.
    unsent: VecDeque<ReadKey>,
    /// Their attempts were interrupted, or returned damaged blocks.
    retried: VecDeque<ReadKey>,
    /// Their hedge timers have expired.
    late: VecDeque<ReadKey>,
    bulk: BulkReads,
    hedge_timers: VecDeque<(Instant, ReadKey)>,
    /// Reads with a result, which wait for their barrier or for their round.
    answered: VecDeque<ReadKey>,
    mean_latency: Duration,
}

impl ReadTable {
    pub fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    pub fn answered_count(&self) -> usize {
        self.answered.len()
    }

    pub fn insert(
        &mut self,
        reader: Reader,
        kind: ReadKind,
        view: View,
        range: BlockRange,
    ) -> ReadKey {
        let is_bulk =
            matches!(kind, ReadKind::Data) && range.end - range.start >= MIN_BULK_BLOCK_COUNT;
        let read = Read {
            reader,
            kind,
            view,
            range,
            barrier: Sequence(0),
            attempts: SmallVec::new(),
            damaged_links: Vec::new(),
            intact_blocks: Vec::new(),
            differences: None,
            bypass_link: None,
            result: None,
        };
        let key = self.reads.insert(read);
        if is_bulk {
            self.bulk.waiting.push_back(key)
        } else {
            self.unsent.push_back(key)
        }
        key
    }

    /// A client has asked to read `block_count` blocks.
    pub fn record_request(&mut self, now: Instant, block_count: u64) {
        if block_count < MIN_BULK_BLOCK_COUNT {
            self.bulk.window.record_small_request(now);
        }
    }

    pub fn cancel(&mut self, key: ReadKey) {
        self.reads.remove(key);
    }

    pub fn drop_expired(&mut self, now: Instant) {
        self.reads.retain(|_, read| match read.reader {
            Reader::Client(requester, _) => now < requester.deadline,
            Reader::Merge => true,
        });
        for queue in [&mut self.unsent, &mut self.retried, &mut self.late, &mut self.bulk.waiting] {
            queue.retain(|key| self.reads.contains_key(*key));
        }
    }

    /// Discards every result and attempt, which belong to an epoch that has ended.
    pub fn requeue_all(&mut self) {
        for (_, read) in std::mem::take(self).reads {
            self.insert(read.reader, read.kind, read.view, read.range);
        }
    }

    /// Queues the reads that a change of links or members has left without an outstanding query.
    pub fn requeue_interrupted_reads(&mut self, replicas: &ReplicaSet) {
        let waiting = BTreeSet::from_iter(
            self.bulk.waiting.iter().chain(&self.unsent).chain(&self.retried).copied(),
        );
        for (key, read) in self
            .reads
            .iter_mut()
            .filter(|(key, read)| read.result.is_none() && !waiting.contains(key))
        {
            read.attempts.retain(|(link, _)| replicas.find_by_link(*link).is_some());
            if read.attempts.iter().all(|(link, _)| read.damaged_links.contains(link)) {
                self.retried.push_back(key);
            }
        }
    }

    fn advance_bulk_reads(&mut self, now: Instant) {
        let BulkReads { waiting, started, window } = &mut self.bulk;
        let mut in_flight_count: u64 = started.iter().map(|(.., block_count)| block_count).sum();
        started.retain(|&(key, started_at, block_count)| {
            let is_pending = self.reads.get(key).is_some_and(|read| read.result.is_none());
            if !is_pending {
                window.record_completion(now, started_at, block_count, in_flight_count);
                in_flight_count -= block_count;
            }
            is_pending
        });
        while let Some(&key) = waiting.front() {
            if let Some(read) = self.reads.get(key) {
                // The copy budget paces the backups, which read snapshots.
                let has_capacity =
                    read.view != View::Head || window.has_capacity(now, in_flight_count);
                if in_flight_count >= MAX_BULK_BLOCK_COUNT || !has_capacity {
                    break;
                }
                let block_count = read.range.end - read.range.start;
                in_flight_count += block_count;
                started.push((key, now, block_count));
                self.unsent.push_back(key);
            }
            waiting.pop_front();
        }
    }

    /// Sends each queued read to the least loaded member that it has not asked yet, as far as the read
    /// windows allow.
    pub fn dispatch_reads(&mut self, now: Instant, replicas: &mut ReplicaSet, log: &MutationLog) {
        if !(self.bulk.waiting.is_empty() && self.bulk.started.is_empty()) {
            self.advance_bulk_reads(now);
        }
        let hedge_delay = MIN_HEDGE_DELAY + 3 * self.mean_latency;
        let queues =
            [(&mut self.retried, false), (&mut self.late, true), (&mut self.unsent, false)];
        for (queue, is_hedge) in queues {
            let (mut batch_link, mut batch_block_count) = (None, 0);
            while let Some(key) = queue.pop_front() {
                let Some(read) = self.reads.get_mut(key).filter(|read| read.result.is_none())
                else {
                    continue;
                };
                if batch_link.is_none()
                    || batch_block_count >= BATCH_BLOCK_COUNT
                    || !read.attempts.is_empty()
                    || read.get_min_version() > ProtocolVersion::OLDEST
                {
                    // On saturated disks every read exceeds `MAX_HEDGE_DELAY`, and a hedge only adds load.
                    let is_early = is_hedge
                        && read.attempts.last().is_some_and(|(_, at)| now < *at + hedge_delay);
                    let is_usable = if is_early {
                        ReadWindow::is_nearly_idle
                    } else {
                        ReadWindow::has_capacity
                    };
                    (batch_link, batch_block_count) = (read.choose_link(replicas, is_usable), 0);
                }
                if let Some(link) = batch_link {
                    batch_block_count += read.range.end - read.range.start;
                    read.send_attempt(now, key, link, replicas, log);
                    self.hedge_timers.push_back((now + hedge_delay.min(MAX_HEDGE_DELAY), key));
                } else if read.iter_unasked_links(replicas).next().is_some() {
                    queue.push_front(key);
                    break;
                } else if replicas.list_member_links().is_some()
                    && read
                        .iter_capable_links(replicas)
                        .all(|link| read.damaged_links.contains(&link.id))
                {
                    read.result = Some(read.take_incomplete_result());
                    self.answered.push_back(key);
                }
            }
        }
    }

    /// Repeats the reads that wait for a commit on `link`, whose member has no space for the next
    /// mutation. That member may still return the committed versions.
    pub fn bypass_blocked_writes(
        &mut self,
        now: Instant,
        link: LinkId,
        replicas: &mut ReplicaSet,
        log: &MutationLog,
    ) {
        for &key in &self.answered {
            if let Some(read) = self.reads.get_mut(key)
                && read.barrier > log.committed_sequence()
                && matches!((&read.reader, read.kind), (Reader::Client(..), ReadKind::Data))
                && replicas.get_link_mut(link).is_some_and(|link| link.read_window.has_capacity())
                && read.bypass_link.replace(link) != Some(link)
            {
                read.send_attempt(now, key, link, replicas, log);
            }
        }
    }

    /// A member holds every committed mutation. So a block whose content no uncommitted one has written
    /// is a committed version that was current during the read, and needs no barrier.
    pub fn handle_bypass_reply(
        &mut self,
        key: ReadKey,
        link: LinkId,
        reply: &StoreReply,
        log: &MutationLog,
    ) {
        if let Some(read) = self.reads.get_mut(key).filter(|read| read.bypass_link == Some(link))
            && let StoreReply::Blocks(runs) = reply
            && runs.iter().map(BlockRun::block_count).sum::<u64>()
                == read.range.end - read.range.start
            && runs.iter().all(is_intact)
        {
            let blocks = SmallVec::from_iter(split_runs(runs).map(into_bytes));
            if !log.contains_content(read.range.start, &blocks) {
                tracing::debug!("read passes a write that waits for space");
                (read.result, read.barrier) = (Some(Ok(ShardOutput::Data(blocks))), Sequence(0));
            }
        }
    }

    /// Returns the range of the read if the reply has blocks that need repair.
    pub fn handle_reply(
        &mut self,
        now: Instant,
        key: ReadKey,
        link: LinkId,
        reply: StoreReply,
    ) -> Result<Option<BlockRange>, Failure> {
        let Some(read) = self.reads.get_mut(key).filter(|read| read.result.is_none()) else {
            return Ok(None);
        };
        let mut damaged_range = None;
        let block_count = read.range.end - read.range.start;
        let output = match (read.kind, reply) {
            (ReadKind::Allocation, StoreReply::Ranges { ranges, end })
                if end > read.range.start =>
            {
                Some(ShardOutput::Allocation { ranges, end: end.min(read.range.end) })
            }
            (ReadKind::Differences { .. }, StoreReply::Differences(None)) => {
                read.result = Some(Err(OperationError::AbsentSnapshot));
                self.answered.push_back(key);
                return Ok(None);
            }
            (ReadKind::Differences { .. }, StoreReply::Differences(Some(list)))
                if list.is_valid_for(&read.range) =>
            {
                read.collect_differences(link, list).map(ShardOutput::Differences)
            }
            (ReadKind::Data, StoreReply::Blocks(runs))
                if runs.iter().map(BlockRun::block_count).sum::<u64>() == block_count =>
            {
                if runs.iter().all(is_intact) {
                    Some(ShardOutput::Data(runs.into_iter().map(into_bytes).collect()))
                } else {
                    tracing::debug!("read received a damaged or lost block");
                    damaged_range = Some(read.range.clone());
                    read.damaged_links.push(link);
                    read.collect_intact_blocks(&runs).map(ShardOutput::Data)
                }
            }
            _ => return Err(Failure::InvalidResponse),
        };
        if let Some((_, sent_at)) = read.attempts.iter().find(|attempt| attempt.0 == link) {
            // The cap keeps one stall from delaying the hedges of the next.
            let latency = (now - *sent_at).min(MIN_HEDGE_DELAY + 4 * self.mean_latency);
            self.mean_latency = (self.mean_latency * 63 + latency) / 64;
        }
        read.result = output.map(Ok);
        if read.result.is_some() {
            self.answered.push_back(key);
        } else {
            self.retried.push_back(key);
        }
        let is_answered = |key| self.reads.get(key).is_none_or(|read| read.result.is_some());
        while self.hedge_timers.pop_front_if(|(_, key)| is_answered(*key)).is_some() {}
        Ok(damaged_range)
    }

    /// Examines the oldest answered read: returns it if its result may be revealed, and otherwise
    /// moves it to the back.
    pub fn poll_answered(&mut self, committed: Sequence, confirmed: Round) -> Option<FinishedRead> {
        let key = self.answered.pop_front()?;
        let read = self.reads.get_mut(key)?;
        if read.barrier > committed
            || matches!(read.reader, Reader::Client(_, round) if round > confirmed)
        {
            self.answered.push_back(key);
            return None;
        }
        let Read { reader, range, result, .. } = self.reads.remove(key)?;
        Some(FinishedRead { reader, range, result: result? })
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.hedge_timers.front().map(|(hedge_at, _)| *hedge_at)
    }

    pub fn hedge_late_reads(&mut self, now: Instant, replicas: &mut ReplicaSet) {
        while let Some((_, key)) = self.hedge_timers.pop_front_if(|(hedge_at, _)| *hedge_at <= now)
        {
            let Some(read) = self.reads.get(key).filter(|read| read.result.is_none()) else {
                continue;
            };
            if let Some(link) = read.attempts.last().and_then(|(id, _)| replicas.get_link_mut(*id))
            {
                link.read_window.record_late_read();
            }
            tracing::debug!("read hedged");
            self.late.push_back(key);
        }
    }
}

impl Read {
    fn get_min_version(&self) -> ProtocolVersion {
        match self.kind {
            ReadKind::Data | ReadKind::Allocation => ProtocolVersion::V5,
            ReadKind::Differences { .. } => ProtocolVersion::V6,
        }
    }

    /// The result once every capable member has answered with damage.
    fn take_incomplete_result(&mut self) -> Result<ShardOutput, OperationError> {
        if self.damaged_links.is_empty() {
            return Err(OperationError::OutdatedReplicas);
        }
        tracing::debug!("read found no intact copy");
        Ok(ShardOutput::Differences(*self.differences.take().ok_or(OperationError::DataLost)?))
    }

    fn iter_capable_links<'a>(
        &self,
        replicas: &'a ReplicaSet,
    ) -> impl Iterator<Item = &'a LinkState> {
        let links = replicas.peers.iter().filter_map(Peer::get_member_link);
        links.filter(|link| link.version >= self.get_min_version())
    }

    fn iter_unasked_links<'a>(
        &self,
        replicas: &'a ReplicaSet,
    ) -> impl Iterator<Item = &'a LinkState> {
        let links = self.iter_capable_links(replicas);
        links.filter(|link| self.attempts.iter().all(|(id, _)| *id != link.id))
    }

    fn choose_link(
        &self,
        replicas: &ReplicaSet,
        is_usable: fn(&ReadWindow) -> bool,
    ) -> Option<LinkId> {
        let links = self.iter_unasked_links(replicas).filter(|link| is_usable(&link.read_window));
        links.min_by_key(|link| link.read_window.get_load()).map(|link| link.id)
    }

    fn send_attempt(
        &mut self,
        now: Instant,
        key: ReadKey,
        link: LinkId,
        replicas: &mut ReplicaSet,
        log: &MutationLog,
    ) {
        let (kind, view, range) = (self.kind, self.view, self.range.clone());
        let barrier = match (view, kind) {
            (View::Snapshot(_), _) => None,
            (View::Head, ReadKind::Data) => log.find_latest(&range).map(|(sequence, _)| sequence),
            (View::Head, _) => Some(log.last_sequence()),
        };
        self.barrier = self.barrier.max(barrier.unwrap_or_default());
        self.attempts.push((link, now));
        let block_count = match kind {
            ReadKind::Data => range.end - range.start,
            _ => (range.end - range.start).min(MIN_BULK_BLOCK_COUNT),
        };
        if let Some(link) = replicas.get_link_mut(link) {
            link.read_window.record_attempt(block_count);
        }
        replicas.send_query(now, link, QueryOwner::Read { key, block_count }, |tag| match kind {
            ReadKind::Data => StoreRequest::Read { tag, view, range },
            ReadKind::Allocation => StoreRequest::ListAllocated { tag, view, range },
            ReadKind::Differences { base, snapshot } => {
                StoreRequest::ListDifferences { tag, base, snapshot, range }
            }
        });
    }

    /// Returns the differences once no range is lost in every reply.
    fn collect_differences(
        &mut self,
        link: LinkId,
        list: DifferenceList,
    ) -> Option<DifferenceList> {
        let earlier = self.differences.take();
        let list = earlier.map(|earlier| earlier.resolve_lost_ranges(&list)).unwrap_or(list);
        if !list.has_lost_range() {
            return Some(list);
        }
        tracing::debug!("comparison of snapshots received a lost range");
        self.damaged_links.push(link);
        self.differences = Some(Box::new(list));
        None
    }

    /// Returns the data once each block has been intact in some reply.
    fn collect_intact_blocks(&mut self, runs: &[BlockRun]) -> Option<SmallVec<[Bytes; 1]>> {
        self.intact_blocks.resize((self.range.end - self.range.start) as usize, None);
        for (intact_block, block) in self.intact_blocks.iter_mut().zip(split_runs(runs)) {
            if intact_block.is_none() && is_intact(&block) {
                *intact_block = Some(into_bytes(block));
            }
        }
        self.intact_blocks.iter().cloned().collect()
    }
}

/// Splits `runs` into runs of one block.
pub(super) fn split_runs(runs: &[BlockRun]) -> impl Iterator<Item = BlockRun> {
    runs.iter().flat_map(|run| {
        (0..run.block_count() as usize).map(move |index| match run {
            BlockRun::Data(data) => BlockRun::Data(data.slice_block(index)),
            BlockRun::Zero(_) => BlockRun::Zero(1),
            BlockRun::Lost(_) | BlockRun::LostData(_) => BlockRun::Lost(1),
            BlockRun::Absent(_) | BlockRun::Fetched(_) => BlockRun::Absent(1),
        })
    })
}

fn is_intact(run: &BlockRun) -> bool {
    match run {
        BlockRun::Data(data) => data.is_intact(),
        BlockRun::Zero(_) => true,
        BlockRun::Lost(_) | BlockRun::LostData(_) | BlockRun::Absent(_) | BlockRun::Fetched(_) => {
            false
        }
    }
}

/// `run` must be intact.
fn into_bytes(run: BlockRun) -> Bytes {
    match run {
        BlockRun::Data(data) => data.bytes,
        zeros => get_zeros(zeros.block_count() as usize * BLOCK_SIZE),
    }
}
