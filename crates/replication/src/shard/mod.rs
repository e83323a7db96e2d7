//! The controller side of one shard.
//!
//! Inputs only record what happened. `poll_action` then advances the whole shard once, so that a
//! batch of requests leaves as a few frames, and one acknowledgement completes many writes.

mod background_clients;
mod blocked_writes;
mod broadcast;
mod bulk_window;
mod change_queue;
mod chunk;
mod cipher;
mod commands;
mod comparison;
mod confirmation;
mod copy;
mod distance;
mod durability;
mod excess_latency;
mod failure_detector;
mod fetch_paths;
mod flush_predictor;
mod flush_record;
mod health;
mod job_budget;
mod jobs;
mod learner;
mod link_comparison;
mod log;
mod loss_guard;
mod outbox;
mod peer;
mod read_window;
mod reads;
mod rebuild;
mod repeat_guard;
mod replica_set;
mod retained_memory;
mod scan;
mod slow_replicas;
mod takeover;
mod target_lag;
mod traversal;
mod write_fence;
mod writes;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

pub use distance::RackDistances;
pub use outbox::ShardAction;
use pipevol_protocol::{
    BlockIndex, Catalog, DiskId, EncodedRecordCopy, Frame, Lineage, LoadReport, OperationError,
    Position, Progress, Response, Round, Sequence, ShardKey, StoreReply, StoreResponse, Tag,
};
use slotmap::KeyData;

use self::background_clients::BackgroundClients;
use self::change_queue::ChangeQueue;
use self::cipher::ShardCipher;
use self::durability::Durability;
use self::failure_detector::CheckTimer;
use self::flush_predictor::FlushPredictor;
use self::jobs::JobTable;
use self::log::{LogEntry, MutationLog};
use self::outbox::RequestKind;
use self::peer::Role;
use self::reads::{FinishedRead, ReadTable, Reader};
use self::rebuild::TargetCheck;
use self::repeat_guard::RepeatGuard;
use self::replica_set::{Query, QueryKey, QueryOwner, ReplicaSet};
use self::slow_replicas::{SlowReplicas, record_lags};
use self::target_lag::TargetThrottle;
use self::write_fence::{QueuedChange, WriteFence};
use self::writes::PendingMerge;
use crate::CopyBudget;
use crate::exchange::{
    ClientMessage, Failure, LinkId, ShardOperation, ShardOutput, ShardRequest, ShardStatus,
};
use crate::striping::BLOCK_BYTES;

#[derive(Clone, Copy, Debug)]
pub struct ShardLimits {
    /// The most mutations, and the most data blocks, between sequencing and commit.
    pub max_mutation_count: usize,
    pub max_block_count: u64,
    /// The most acknowledged blocks that wait for two members to sync them.
    pub max_retained_block_count: u64,
    /// A frame of mutations ends once it has this many blocks.
    pub frame_block_count: u64,
    /// A rebuild fails when its target lags this many blocks behind the live writes.
    pub max_target_lag_block_count: u64,
    /// A learner needs a rebuild once it lags this many blocks.
    pub max_learner_lag_block_count: u64,
    /// The versions in one index scan of a rebuild. A scan that reads data has an eighth as many.
    pub scan_entry_count: u32,
    /// The most versions in one copy of a rebuild or repair.
    pub copy_version_count: usize,
    /// The time between two scans of a volume's background scrub.
    pub scrub_interval: Duration,
}

impl Default for ShardLimits {
    fn default() -> Self {
        Self {
            max_mutation_count: 4096,
            max_block_count: 8192,
            // 2 s at 262,144 writes/s. The node's memory budget may allow less.
            max_retained_block_count: 1 << 19,
            frame_block_count: 32,
            max_target_lag_block_count: 16384,
            // 1 s at 262,144 writes/s. The node's memory budget may allow less.
            max_learner_lag_block_count: 1 << 18,
            scan_entry_count: 2048,
            copy_version_count: 64,
            // 512 KiB/s covers a full 500 GB volume in 11 days.
            scrub_interval: Duration::from_secs(2),
        }
    }
}

impl ShardLimits {
    fn get_data_scan_entry_count(&self) -> u32 {
        self.scan_entry_count.div_ceil(8)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Suspended,
    Reconciling,
    Reconciled,
    Serving,
}

pub struct ShardController {
    limits: ShardLimits,
    phase: Phase,
    replicas: ReplicaSet,
    /// As of the last sequenced mutation.
    catalog: Catalog,
    lineage: Lineage,
    record_copy: EncodedRecordCopy,
    queued_changes: ChangeQueue,
    write_fence: WriteFence,
    repeat_guard: RepeatGuard,
    cipher: ShardCipher,
    merges: BTreeMap<BlockIndex, PendingMerge>,
    /// The changes in `merges`, each of which becomes a mutation of one block.
    merging_change_count: usize,
    log: MutationLog,
    /// Mutations of an ended epoch, which the next one sequences first.
    replayed_entries: VecDeque<LogEntry>,
    /// The end of those mutations. Some were acknowledged, so reads and flushes must include them.
    replay_end: Sequence,
    /// See [`crate::exchange::Report::Reconciled`].
    has_lost_writes: bool,
    /// The next reconciliation undoes the writes that `suspend_without_writes` has failed.
    has_dropped_writes: bool,
    durability: Durability,
    flush_predictor: FlushPredictor,
    reads: ReadTable,
    jobs: JobTable,
    background_clients: BackgroundClients,
    copy_budget: CopyBudget,
    target_throttle: TargetThrottle,
    slow_replicas: SlowReplicas,
    /// They outlive their links, so that an interrupted check continues.
    target_checks: BTreeMap<DiskId, TargetCheck>,
    /// See [`crate::exchange::PeerStatus::rebuild_cursors`]. An entry lasts until its replica joins.
    rebuild_cursors: BTreeMap<DiskId, [BlockIndex; 2]>,
    /// No later mutation is acknowledged until every shard has sequenced this catalog change.
    unreleased_cut: Option<Sequence>,
    /// The members hold the record of the latest removal once they hold this mutation.
    removal_barrier: Sequence,
    /// No later mutation counts as durable until `removal_barrier` is.
    committed_before_removal: Sequence,
    /// The catalog change of the current intent, until it is durable.
    unsynced_cut: Option<Sequence>,
    /// The id of a [`crate::exchange::Command::Sync`], and the last mutation that it covers.
    commanded_sync: Option<(u64, Sequence)>,
    is_stopping: bool,
    last_request_at: Option<Instant>,
    flush_recorded_at: Option<Instant>,
    check_timer: CheckTimer,
    next_status_at: Option<Instant>,
    reported_status: ShardStatus,
    has_link_change: bool,
    has_input: bool,
}

impl ShardController {
    pub fn new(
        key: ShardKey,
        limits: ShardLimits,
        copy_budget: CopyBudget,
        rack_distances: RackDistances,
    ) -> Self {
        Self {
            limits,
            phase: Phase::Suspended,
            replicas: ReplicaSet::new(key),
            catalog: Catalog::default(),
            lineage: Lineage::default(),
            record_copy: EncodedRecordCopy::default(),
            queued_changes: ChangeQueue::new(limits.frame_block_count),
            write_fence: WriteFence::default(),
            repeat_guard: RepeatGuard::default(),
            cipher: ShardCipher::new(key.shard),
            merges: BTreeMap::new(),
            merging_change_count: 0,
            log: MutationLog::default(),
            replayed_entries: VecDeque::new(),
            replay_end: Sequence(0),
            has_lost_writes: false,
            has_dropped_writes: false,
            durability: Durability::new(limits.max_retained_block_count),
            flush_predictor: FlushPredictor::default(),
            reads: ReadTable::default(),
            jobs: JobTable::default(),
            background_clients: BackgroundClients::default(),
            copy_budget,
            target_throttle: TargetThrottle::default(),
            slow_replicas: SlowReplicas::new(rack_distances),
            target_checks: BTreeMap::new(),
            rebuild_cursors: BTreeMap::new(),
            unreleased_cut: None,
            removal_barrier: Sequence(0),
            committed_before_removal: Sequence(0),
            unsynced_cut: None,
            commanded_sync: None,
            is_stopping: false,
            last_request_at: None,
            flush_recorded_at: None,
            check_timer: CheckTimer::default(),
            next_status_at: None,
            reported_status: ShardStatus::default(),
            has_link_change: false,
            has_input: false,
        }
    }

    pub fn handle_request(&mut self, now: Instant, request: ShardRequest) {
        (self.has_input, self.last_request_at) = (true, Some(now));
        let (requester, operation) = match request.0 {
            ClientMessage::Part(requester, operation) => (requester, operation),
            ClientMessage::ProveOpen(client, proof) => {
                return self.write_fence.handle_proof(client, proof);
            }
            ClientMessage::ExtendDeadline(client, requests, deadline) => {
                return self.write_fence.extend_deadline(client, &requests, deadline);
            }
        };
        self.background_clients.record_request(requester.client);
        match operation {
            ShardOperation::Change { change, is_durable, proof, sent_before, forwarded } => {
                self.queued_changes.push_back(
                    now,
                    QueuedChange {
                        requester,
                        change,
                        is_durable,
                        proof,
                        sent_before,
                        forwarded,
                        release: None,
                    },
                );
            }
            ShardOperation::Read { kind, view, range } => {
                self.queued_changes.record_request(now, range.end - range.start);
                self.reads.record_request(now, range.end - range.start);
                let reader = Reader::Client(requester, self.replicas.rounds.add_read());
                self.reads.insert(reader, kind, view, range);
            }
            ShardOperation::Flush { needs_round } => {
                self.flush_predictor.record_flush();
                let through = self.log.committed_sequence().max(self.replay_end);
                let round =
                    if needs_round { self.replicas.rounds.add_flush(through) } else { Round(0) };
                self.durability.add_waiter(through, requester, RequestKind::Flush, round);
            }
        }
    }

    pub fn handle_response(&mut self, now: Instant, link: LinkId, frame: Frame<Response>) {
        let Some(index) = self.replicas.find_by_connection(link) else { return };
        let Some(state) = &mut self.replicas.peers[index].link else { return };
        (self.has_input, state.latency.last_response_at) = (true, now);
        let (link, is_open) = (state.id, state.is_open);
        let result = match frame.message {
            Response::Refused(refusal) => Err(Failure::Refused(refusal)),
            _ if frame.epoch != self.replicas.outbox.fence.epoch => Err(Failure::InvalidResponse),
            Response::Opened(opened) if !is_open => {
                // A restore's first writes would otherwise count as a tenant's.
                self.handle_opened(now, index, *opened)
                    .inspect(|()| self.background_clients.announce_views(&mut self.replicas))
            }
            Response::Load(LoadReport { link, disk, has_disk_backlog }) if is_open => {
                self.replicas.peers[index].has_disk_backlog = has_disk_backlog;
                let resources = self.replicas.peers[index].list_resources();
                self.copy_budget.record_loads(now, resources.into_iter().zip([link, disk]));
                Ok(())
            }
            Response::Flushed(round) if is_open => self.replicas.handle_flushed(index, round),
            Response::Stopping if is_open => self.handle_stop_notice(now, index),
            Response::CpuShortage(shortage) if is_open => {
                state.latency.cpu_shortage = shortage;
                Ok(())
            }
            Response::Pong if is_open => self.handle_pong(now, index),
            Response::Store(StoreResponse::Progress(progress)) if is_open => {
                self.record_progress(now, index, progress);
                Ok(())
            }
            Response::Store(StoreResponse::Reply { tag, reply }) if is_open => {
                self.handle_query_reply(now, link, tag, reply)
            }
            _ => Err(Failure::InvalidResponse),
        };
        if let Err(failure) = result {
            self.fail_link(now, index, failure);
        }
    }

    pub fn handle_link_closed(&mut self, now: Instant, link: LinkId) {
        if let Some(index) = self.replicas.find_by_connection(link) {
            self.fail_link(now, index, Failure::Disconnected);
        }
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        self.has_input = true;
        self.reads.hedge_late_reads(now, &mut self.replicas);
        self.jobs.handle_timeout(now);
        let delay = self.check_timer.get_delay(now);
        if let Some(elapsed) = self.check_timer.poll_check(now) {
            self.slow_replicas.record_check(now, &mut self.replicas, elapsed, delay);
            self.retain_changes(|queued| now < queued.requester.deadline);
            self.replicas.outbox.drop_expired(now);
            self.reads.drop_expired(now);
            self.durability.drop_expired(now);
            self.check_peers(now, elapsed);
            self.unblock_reads(now);
            if self.next_status_at.is_none_or(|status_at| status_at <= now) {
                self.report_status(now);
            }
        }
    }

    /// The bytes of the admitted mutations that this shard keeps.
    pub fn get_memory_bytes(&self) -> u64 {
        let block_count = self.durability.retained_block_count() + self.count_uncommitted_blocks();
        // Both are the latest mutations, and share their buffers.
        block_count.max(self.count_target_lag_blocks()) * BLOCK_BYTES
    }

    /// No change is admitted while [`Self::get_memory_bytes`] is at `limit_bytes`, which must be positive.
    /// It takes effect with the next input.
    pub fn set_memory_limit(&mut self, limit_bytes: u64) {
        self.durability.set_memory_limit(limit_bytes.div_ceil(BLOCK_BYTES));
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        [
            self.check_timer.poll_timeout(),
            self.reads.poll_timeout(),
            self.jobs.poll_timeout(),
            self.target_throttle.poll_timeout(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub fn poll_action(&mut self, now: Instant) -> Option<ShardAction> {
        while std::mem::take(&mut self.has_input) {
            self.advance(now);
        }
        self.replicas.outbox.actions.pop_front()
    }

    fn advance(&mut self, now: Instant) {
        if std::mem::take(&mut self.has_link_change) {
            self.reads.requeue_interrupted_reads(&self.replicas);
            self.jobs.wake();
        }
        if self.phase == Phase::Serving {
            let confirmed = self.replicas.get_confirmed_round();
            self.commit_mutations(confirmed);
            let previous_sequence = self.log.last_sequence();
            self.finish_reads(now, confirmed);
            record_lags(now, &mut self.replicas.peers);
            self.drop_failed_learners(now);
            let has_pending_writes = self.log.entry_count() > 0;
            self.slow_replicas.comparison.advance(now, &mut self.replicas, has_pending_writes);
            if self.throttle_writes(now) && !self.slow_replicas.comparison.is_draining() {
                self.admit_changes(now);
            }
            if self.log.last_sequence() > previous_sequence && self.flush_predictor.record_batch() {
                self.durability.require_sync(self.log.last_sequence());
            }
            self.transmit_mutations(now);
            self.replicas.request_syncs(now, self.durability.sync_target());
            if self.has_restored_writes() {
                self.reads.dispatch_reads(now, &mut self.replicas, &self.log);
                if !self.reported_status.has_restored_writes {
                    self.report_status(now);
                }
            }
            self.record_flushed_position(now);
            self.report_synced_commands(now);
        }
        self.advance_jobs(now);
        self.monitor_peers(now);
    }

    fn has_restored_writes(&self) -> bool {
        self.phase == Phase::Serving && self.log.committed_sequence() >= self.replay_end
    }

    fn transmit_mutations(&mut self, now: Instant) {
        self.replicas.transmit_mutations(now, &self.log, self.limits.frame_block_count);
    }

    fn record_progress(&mut self, now: Instant, index: usize, mut progress: Progress) {
        for position in [&mut progress.held, &mut progress.durable] {
            if position.epoch != self.replicas.outbox.fence.epoch {
                *position = Position::default();
            }
        }
        let peer = &mut self.replicas.peers[index];
        if progress.damage_count > peer.damage_count && peer.role >= Role::Promoting {
            self.jobs.request_urgent_scrub();
        }
        peer.record_progress(now, progress);
        if !peer.lacks_repair_space && std::mem::take(&mut peer.has_deferred_repair) {
            self.jobs.request_urgent_scrub();
        }
    }

    fn handle_query_reply(
        &mut self,
        now: Instant,
        link: LinkId,
        tag: Tag,
        reply: StoreReply,
    ) -> Result<(), Failure> {
        let key = QueryKey::from(KeyData::from_ffi(tag.0));
        let Some(&Query { owner, expected_at, .. }) =
            self.replicas.queries.get(key).filter(|query| query.link == link)
        else {
            return Ok(());
        };
        if let Some(link) = self.replicas.get_link_mut(link)
            && expected_at.is_some_and(|expected_at| Some(expected_at) == link.oldest_query_at)
        {
            link.query_progress_at = now;
        }
        let (read, block_count) = match owner {
            QueryOwner::Read { key, block_count } => (key, block_count),
            QueryOwner::Job(_) => {
                self.replicas.queries[key].reply = Some(Box::new(reply));
                self.jobs.wake();
                return Ok(());
            }
            QueryOwner::Probe => {
                self.replicas.queries.remove(key);
                self.handle_probe_reply(link);
                return Ok(());
            }
        };
        self.replicas.queries.remove(key);
        self.replicas.record_read_reply(link, block_count, now - expected_at.unwrap_or(now));
        self.reads.handle_bypass_reply(read, link, &reply, &self.log);
        if let Some(damaged_range) = self.reads.handle_reply(now, read, link, reply)? {
            self.jobs.start_read_repair(now, damaged_range);
        }
        Ok(())
    }

    fn finish_reads(&mut self, now: Instant, confirmed: Round) {
        for _ in 0..self.reads.answered_count() {
            match self.reads.poll_answered(self.log.committed_sequence(), confirmed) {
                Some(FinishedRead { reader: Reader::Client(requester, _), range, result }) => {
                    let result =
                        result.and_then(|output| self.cipher.decrypt_output(range.start, output));
                    self.replicas.outbox.send_reply(requester, result);
                }
                Some(FinishedRead { reader: Reader::Merge, range, result }) => {
                    let contents = match result {
                        Ok(ShardOutput::Data(mut buffers)) => buffers.pop(),
                        _ => None,
                    };
                    self.finish_merge(now, range.start, contents.ok_or(OperationError::DataLost));
                }
                None => {}
            }
        }
    }
}
