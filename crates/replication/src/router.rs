//! The request table of one client connection: splits each operation over the shards, and
//! completes it exactly once.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use pipevol_protocol::{
    BlockData, ExportId, ForwardedWrite, MAX_PAYLOAD_BYTES, Mutation, Operation, OperationError,
    OperationResult, Output, ShardIndex, View,
};
use slotmap::SlotMap;
use smallvec::SmallVec;

use crate::exchange::{
    Change, ClientId, ClientMessage, OpenProof, ReadKind, RequestKey, Requester, ShardOperation,
    ShardOutput, ShardReply, ShardRequest, get_zeros,
};
use crate::read_results::{join_data, join_differences, join_extents};
use crate::striping::{BLOCK_BYTES, Striping, clamp_to_stripe, round_down, round_outward};

/// Bounds the work of one block status reply or diff.
const MAX_BLOCK_STATUS_BYTES: u64 = 4 << 30;
/// A longer write becomes several mutations. A replica then stores one while the next is in transit, and
/// other requests can pass between them.
const MAX_MUTATION_BLOCKS: u64 = 32;
/// The parts of a longer read go to several members.
const MAX_READ_BLOCKS: u64 = 64;

#[derive(Clone, Copy, Debug)]
pub struct RouterConfig {
    pub client: ClientId,
    pub export: ExportId,
    /// An instant at which the client had not closed the connection.
    pub open_at: Instant,
    /// A snapshot is read-only.
    pub view: View,
    pub size_bytes: u64,
    pub shard_count: u16,
    pub io_timeout: Duration,
}

#[derive(Debug)]
pub enum RouterAction<C> {
    Submit { shard: ShardIndex, request: ShardRequest },
    Complete { context: C, result: OperationResult },
}

/// The earliest and the latest instant after which a held change needs a proof.
struct ProofRequest {
    earliest: Instant,
    latest: Instant,
}

struct PendingRequest {
    sent_before: Instant,
    deadline: Instant,
    range: Range<u64>,
    read_kind: Option<ReadKind>,
    is_flush: bool,
    remaining_part_count: u32,
    outputs: SmallVec<[(u32, ShardOutput); 1]>,
    error: Option<OperationError>,
    /// A part is held until the connection is proven open after this instant.
    needs_proof_after: Option<Instant>,
}

/// `C` is what the caller needs to reply to a request.
pub struct RequestRouter<C> {
    config: RouterConfig,
    striping: Striping,
    requests: SlotMap<RequestKey, (C, PendingRequest)>,
    proof: OpenProof,
    /// For each shard that holds changes.
    proof_requests: BTreeMap<ShardIndex, ProofRequest>,
    /// The proofs that entered `actions` since it was last polled. Each reaches its shard after every
    /// change whose request for a proof has arrived, and costs that shard a pass over its held changes.
    unsent_proofs: BTreeMap<ShardIndex, OpenProof>,
    input_ended_before: Option<Instant>,
    forwarded_write: Option<ForwardedWrite>,
    /// It confirms the next flush, because it probably has a sync that can carry the round.
    last_written_shard: ShardIndex,
    /// Until then, every shard confirms each flush. A controller that was restored from a memory image learns
    /// of its later writes only in their shards.
    has_flushed: bool,
    /// No deadline is earlier.
    next_expiry: Option<Instant>,
    actions: VecDeque<RouterAction<C>>,
}

impl<C> RequestRouter<C> {
    pub fn new(config: RouterConfig) -> Self {
        Self {
            config,
            striping: Striping { shard_count: config.shard_count },
            requests: SlotMap::default(),
            proof: OpenProof { open_at: config.open_at, is_final: false },
            proof_requests: BTreeMap::new(),
            unsent_proofs: BTreeMap::new(),
            input_ended_before: None,
            forwarded_write: None,
            last_written_shard: ShardIndex(0),
            has_flushed: false,
            next_expiry: None,
            actions: VecDeque::new(),
        }
    }

    pub fn set_size(&mut self, size_bytes: u64) {
        self.config.size_bytes = size_bytes;
    }

    /// Applies to later requests.
    pub fn set_io_timeout(&mut self, io_timeout: Duration) {
        self.config.io_timeout = io_timeout;
    }

    /// Applies to later writes. It is absent for those of this node's own client, unless they repeat a forwarded one.
    pub fn set_forwarded_write(&mut self, forwarded_write: Option<ForwardedWrite>) {
        self.forwarded_write = forwarded_write;
    }

    /// While this is set, a write waits for [`Self::handle_open_proof`] with a later instant, because
    /// another connection has written the same bytes since the last proof.
    pub fn get_proof_request(&self) -> Option<Instant> {
        self.proof_requests.values().map(|request| request.latest).max()
    }

    /// The client had not closed the connection at `open_at`. Frequent calls avoid proof requests.
    pub fn handle_open_proof(&mut self, open_at: Instant) {
        self.proof.open_at = self.proof.open_at.max(open_at);
        self.answer_proof_requests();
    }

    /// No further proof is possible. The remaining writes take effect, except in the blocks that
    /// another connection may have written since the last proof; those fail.
    pub fn handle_connection_closed(&mut self) {
        self.proof.is_final = true;
        self.answer_proof_requests();
    }

    /// No reply could reach the client since `blocked_since`. If that is a quarter of the I/O timeout ago,
    /// this restarts the timeout of each write that still lacks its proof and has used half of it.
    ///
    /// A shard learns of the new deadline later, so it never keeps a change beyond the router's deadline.
    pub fn extend_held_writes(&mut self, now: Instant, blocked_since: Instant) {
        let RouterConfig { client, io_timeout, .. } = self.config;
        let (threshold, deadline) = (now + io_timeout / 2, now + io_timeout);
        if now < blocked_since + io_timeout / 4
            || self.next_expiry.is_none_or(|expiry| threshold < expiry)
        {
            return;
        }
        let mut keys = Vec::new();
        for (key, (_, request)) in &mut self.requests {
            if request.needs_proof_after >= Some(self.proof.open_at)
                && request.deadline <= threshold
            {
                request.deadline = deadline;
                keys.push(key);
            }
        }
        keys.sort_unstable();
        for &shard in self.proof_requests.keys().filter(|_| !keys.is_empty()) {
            let request =
                ShardRequest(ClientMessage::ExtendDeadline(client, keys.clone(), deadline));
            self.actions.push_back(RouterAction::Submit { shard, request });
        }
        self.update_next_expiry();
    }

    /// The client sent all of its remaining requests before `ended_before`. They therefore conflict
    /// with no write of a connection that is proven open after that.
    pub fn handle_input_end(&mut self, ended_before: Instant) {
        self.input_ended_before = Some(ended_before);
    }

    /// Exactly one `Complete` with `context` follows, within the I/O timeout unless
    /// [`Self::extend_held_writes`] restarts that. The client must have sent the operation before `now`.
    pub fn submit(&mut self, now: Instant, context: C, operation: Operation) {
        let request = match self.build_pending_request(now, &operation) {
            Ok(request) => request,
            Err(error) => {
                return self
                    .actions
                    .push_back(RouterAction::Complete { context, result: Err(error) });
            }
        };
        let (range, read_kind) = (request.range.clone(), request.read_kind);
        let next_expiry = self.next_expiry.get_or_insert(request.deadline);
        *next_expiry = request.deadline.min(*next_expiry);
        let key = self.requests.insert((context, request));
        match operation {
            Operation::Flush if self.config.view != View::Head => self.complete_request(key),
            Operation::Flush => {
                for shard in self.striping.iter_shards() {
                    let needs_round = !self.has_flushed || shard == self.last_written_shard;
                    self.submit_part(key, shard, ShardOperation::Flush { needs_round });
                }
            }
            _ if range.is_empty() => self.complete_request(key),
            Operation::Write { data, is_durable, .. } => {
                self.split_write(key, range.start, data, is_durable, false);
            }
            Operation::Zero { is_durable, .. } => self.split_zero(key, range, is_durable),
            Operation::Read { .. } => self.split_read(key, range),
            Operation::BlockStatus { .. } | Operation::Diff { includes_allocation: false, .. } => {
                self.split_listings(key, &range, read_kind);
            }
            Operation::Diff { .. } => {
                self.split_listings(
                    key,
                    &range,
                    read_kind.into_iter().chain([ReadKind::Allocation]),
                );
            }
        }
    }

    pub fn handle_reply(&mut self, reply: ShardReply) {
        if let Ok(ShardOutput::ProofNeeded { shard, since }) = reply.result {
            let request = self.proof_requests.entry(shard);
            let request = request.or_insert(ProofRequest { earliest: since, latest: since });
            (request.earliest, request.latest) =
                (request.earliest.min(since), request.latest.max(since));
            if let Some((_, request)) = self.requests.get_mut(reply.request) {
                request.needs_proof_after = request.needs_proof_after.max(Some(since));
            }
            return self.answer_proof_requests();
        }
        let Some((_, request)) = self.requests.get_mut(reply.request) else { return };
        match reply.result {
            Ok(ShardOutput::Done) => {}
            Ok(output) => request.outputs.push((reply.part_index, output)),
            Err(error) => request.error = Some(error),
        }
        request.remaining_part_count -= 1;
        if request.remaining_part_count == 0 {
            self.complete_request(reply.request);
        }
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        if self.next_expiry.is_none_or(|expiry| now < expiry) {
            return;
        }
        let is_expired = |(key, (_, request)): (_, &(C, PendingRequest))| {
            (request.deadline <= now).then_some(key)
        };
        for key in self.requests.iter().filter_map(is_expired).collect::<Vec<_>>() {
            self.requests[key].1.error = Some(OperationError::TimedOut);
            self.complete_request(key);
        }
        self.update_next_expiry();
    }

    fn update_next_expiry(&mut self) {
        self.next_expiry = self.requests.values().map(|(_, request)| request.deadline).min();
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.next_expiry
    }

    pub fn poll_action(&mut self) -> Option<RouterAction<C>> {
        self.unsent_proofs.clear();
        self.actions.pop_front()
    }

    fn answer_proof_requests(&mut self) {
        let (proof, client) = (self.proof, self.config.client);
        self.proof_requests.retain(|&shard, pending| {
            if proof.is_final || pending.earliest < proof.open_at {
                pending.earliest = proof.open_at;
                let unsent = self.unsent_proofs.insert(shard, proof);
                if unsent.is_none_or(|old| {
                    (old.open_at, old.is_final) != (proof.open_at, proof.is_final)
                }) {
                    let request = ShardRequest(ClientMessage::ProveOpen(client, proof));
                    self.actions.push_back(RouterAction::Submit { shard, request });
                }
            }
            !proof.is_final && proof.open_at <= pending.latest
        });
    }

    fn build_pending_request(
        &self,
        now: Instant,
        operation: &Operation,
    ) -> Result<PendingRequest, OperationError> {
        let (offset, length, payload_bytes, read_kind) = match *operation {
            Operation::Write { .. } | Operation::Zero { .. } if self.config.view != View::Head => {
                return Err(OperationError::ReadOnly);
            }
            Operation::Write { offset, ref data, .. } => {
                (offset, data.len() as u64, data.len() as u64, None)
            }
            Operation::Zero { offset, length, .. } => (offset, length, 0, None),
            Operation::Read { offset, length } => (offset, length, length, Some(ReadKind::Data)),
            Operation::BlockStatus { offset, length } => {
                (offset, length, 0, Some(ReadKind::Allocation))
            }
            Operation::Diff { offset, length, base, .. } => {
                let View::Snapshot(snapshot) = self.config.view else {
                    return Err(OperationError::AbsentSnapshot);
                };
                (offset, length, 0, Some(ReadKind::Differences { base, snapshot }))
            }
            Operation::Flush => (0, 0, 0, None),
        };
        let mut end = offset
            .checked_add(length)
            .filter(|end| *end <= self.config.size_bytes && payload_bytes <= MAX_PAYLOAD_BYTES)
            .ok_or(OperationError::OutOfRange)?;
        if read_kind.is_some_and(|kind| kind != ReadKind::Data) {
            end = end.min(offset + MAX_BLOCK_STATUS_BYTES);
        }
        Ok(PendingRequest {
            sent_before: self.input_ended_before.map_or(now, |ended_before| ended_before.min(now)),
            deadline: now + self.config.io_timeout,
            range: offset..end,
            read_kind,
            is_flush: matches!(operation, Operation::Flush),
            remaining_part_count: 0,
            outputs: SmallVec::new(),
            error: None,
            needs_proof_after: None,
        })
    }

    fn split_write(
        &mut self,
        key: RequestKey,
        mut offset: u64,
        mut data: Bytes,
        is_durable: bool,
        is_trim_edge: bool,
    ) {
        while !data.is_empty() {
            let (shard, block) = self.striping.locate_block(offset);
            let (remaining, in_block) = (data.len() as u64, offset % BLOCK_BYTES);
            let change = if in_block > 0 || remaining < BLOCK_BYTES {
                let bytes = data.split_to(remaining.min(BLOCK_BYTES - in_block) as usize);
                Change::Partial { block, offset: in_block as usize, bytes, is_trim_edge }
            } else {
                let length = get_part_bytes(offset, round_down(remaining), MAX_MUTATION_BLOCKS);
                let data = BlockData::new(data.split_to(length as usize));
                Change::Whole(Mutation::Write { first_block: block, data })
            };
            offset += remaining - data.len() as u64;
            self.submit_change(key, shard, change, is_durable);
        }
    }

    fn split_zero(&mut self, key: RequestKey, range: Range<u64>, is_durable: bool) {
        let start = range.start.next_multiple_of(BLOCK_BYTES).min(range.end);
        let end = round_down(range.end).max(start);
        self.split_write(
            key,
            range.start,
            get_zeros((start - range.start) as usize),
            is_durable,
            true,
        );
        self.split_write(key, end, get_zeros((range.end - end) as usize), is_durable, true);
        for (shard, blocks) in self.striping.split_by_shard(start..end) {
            let change = Change::Whole(Mutation::Trim(blocks));
            self.submit_change(key, shard, change, is_durable);
        }
    }

    fn split_read(&mut self, key: RequestKey, range: Range<u64>) {
        let Range { mut start, end } = round_outward(&range);
        while start < end {
            let (shard, block) = self.striping.locate_block(start);
            let length = get_part_bytes(start, end - start, MAX_READ_BLOCKS);
            let (view, range) = (self.config.view, block..block + length / BLOCK_BYTES);
            self.submit_part(
                key,
                shard,
                ShardOperation::Read { kind: ReadKind::Data, view, range },
            );
            start += length;
        }
    }

    fn split_listings(
        &mut self,
        key: RequestKey,
        range: &Range<u64>,
        kinds: impl IntoIterator<Item = ReadKind>,
    ) {
        let view = self.config.view;
        for kind in kinds {
            for (shard, range) in self.striping.split_by_shard(round_outward(range)) {
                self.submit_part(key, shard, ShardOperation::Read { kind, view, range });
            }
        }
    }

    fn submit_change(
        &mut self,
        key: RequestKey,
        shard: ShardIndex,
        change: Change,
        is_durable: bool,
    ) {
        self.last_written_shard = shard;
        let (proof, sent_before) = (self.proof, self.requests[key].1.sent_before);
        let forwarded = self.forwarded_write;
        self.submit_part(
            key,
            shard,
            ShardOperation::Change { change, is_durable, proof, sent_before, forwarded },
        );
    }

    fn submit_part(&mut self, key: RequestKey, shard: ShardIndex, operation: ShardOperation) {
        let (_, request) = &mut self.requests[key];
        let requester = Requester {
            client: self.config.client,
            export: (self.config.view == View::Head).then_some(self.config.export),
            request: key,
            part_index: request.remaining_part_count,
            deadline: request.deadline,
        };
        request.remaining_part_count += 1;
        let request = ShardRequest(ClientMessage::Part(requester, operation));
        self.actions.push_back(RouterAction::Submit { shard, request });
    }

    fn complete_request(&mut self, key: RequestKey) {
        let Some((context, mut request)) = self.requests.remove(key) else { return };
        self.has_flushed |= request.is_flush && request.error.is_none();
        let result = match (request.error, request.read_kind) {
            (Some(error), _) => Err(error),
            (None, None) => Ok(Output::Done),
            (None, Some(kind)) => {
                request.outputs.sort_unstable_by_key(|(part_index, _)| *part_index);
                let outputs = request.outputs.into_iter().map(|(_, output)| output);
                Ok(match kind {
                    ReadKind::Data => join_data(request.range, outputs),
                    ReadKind::Allocation => {
                        Output::Extents(join_extents(self.striping, request.range, outputs))
                    }
                    ReadKind::Differences { .. } => {
                        Output::Diff(join_differences(self.striping, request.range, outputs).into())
                    }
                })
            }
        };
        self.actions.push_back(RouterAction::Complete { context, result });
    }
}

/// The length of the first part of the whole blocks in `length` bytes at `offset`. Equal parts leave no
/// remainder that a shard would take for a small request.
fn get_part_bytes(offset: u64, length: u64, max_block_count: u64) -> u64 {
    let block_count = clamp_to_stripe(offset, length) / BLOCK_BYTES;
    block_count.div_ceil(block_count.div_ceil(max_block_count)) * BLOCK_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    fn submit_trim(start: Instant) -> (RequestRouter<()>, ShardIndex, Requester) {
        let mut router = RequestRouter::new(RouterConfig {
            client: ClientId::default(),
            export: ExportId(1),
            open_at: start,
            view: View::Head,
            size_bytes: BLOCK_BYTES,
            shard_count: 1,
            io_timeout: Duration::from_secs(30),
        });
        router.submit(
            start,
            (),
            Operation::Zero { offset: 0, length: BLOCK_BYTES, is_durable: false },
        );
        let Some(RouterAction::Submit {
            shard,
            request: ShardRequest(ClientMessage::Part(requester, _)),
        }) = router.poll_action()
        else {
            panic!("the router has not submitted the write");
        };
        (router, shard, requester)
    }

    #[test]
    fn one_proof_answers_each_batch_of_requests() {
        let start = Instant::now();
        let (mut router, shard, requester) = submit_trim(start);
        router.handle_open_proof(start + Duration::from_secs(1));
        // The shard may have held the second batch after the first proof reached it.
        for _ in 0..2 {
            for _ in 0..100 {
                let output = ShardOutput::ProofNeeded { shard, since: start };
                router.handle_reply(requester.into_reply(Ok(output)));
            }
            assert_eq!(std::iter::from_fn(|| router.poll_action()).count(), 1);
        }
    }

    #[test]
    fn only_an_unproven_write_of_a_blocked_connection_outlives_its_timeout() {
        let start = Instant::now();
        let after = |seconds| start + Duration::from_secs(seconds);
        for (proof_s, blocked_s, has_timed_out) in [(0, 2, false), (2, 2, true), (0, 20, true)] {
            let (mut router, shard, requester) = submit_trim(start);
            router.handle_reply(
                requester.into_reply(Ok(ShardOutput::ProofNeeded { shard, since: after(1) })),
            );
            router.handle_open_proof(after(proof_s));
            router.extend_held_writes(after(21), after(blocked_s));
            router.handle_timeout(after(30));
            let mut actions = std::iter::from_fn(|| router.poll_action());
            let is_complete = actions.any(|action| matches!(action, RouterAction::Complete { .. }));
            assert_eq!(is_complete, has_timed_out, "{proof_s} s, {blocked_s} s");
        }
    }
}
