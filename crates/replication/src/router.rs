//! The request table of one client connection: splits each operation over the shards, and
//! completes it exactly once.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use pipevol_protocol::{
    BlockData, MAX_PAYLOAD_BYTES, Mutation, Operation, OperationError, OperationResult, Output,
    ShardIndex, View,
};
use slotmap::SlotMap;
use smallvec::SmallVec;

use crate::exchange::{
    Change, ClientId, ReadKind, RequestKey, Requester, ShardOperation, ShardOutput, ShardReply,
    ShardRequest, get_zeros,
};
use crate::read_results::{join_data, join_extents};
use crate::striping::{BLOCK_BYTES, Striping, clamp_to_stripe, round_down, round_outward};

/// Bounds the work of one block status reply.
const MAX_BLOCK_STATUS_BYTES: u64 = 4 << 30;

#[derive(Clone, Copy, Debug)]
pub struct RouterConfig {
    pub client: ClientId,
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

struct PendingRequest {
    deadline: Instant,
    range: Range<u64>,
    read_kind: Option<ReadKind>,
    remaining_part_count: u32,
    outputs: SmallVec<[(u32, ShardOutput); 1]>,
    error: Option<OperationError>,
}

/// `C` is what the caller needs to reply to a request.
pub struct RequestRouter<C> {
    config: RouterConfig,
    striping: Striping,
    requests: SlotMap<RequestKey, (C, PendingRequest)>,
    /// The lost writes that completed flushes have reported since `confirm_replies`.
    reported_losses: Vec<(ShardIndex, ShardRequest)>,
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
            reported_losses: Vec::new(),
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

    /// Call it once every result so far has been sent to the client, and submit what it returns.
    /// Until then, a flush that the client repeats on a new connection fails too.
    pub fn confirm_replies(&mut self) -> impl Iterator<Item = (ShardIndex, ShardRequest)> {
        self.reported_losses.drain(..)
    }

    /// Exactly one `Complete` with `context` follows, within the I/O timeout.
    pub fn submit(&mut self, now: Instant, context: C, operation: Operation) {
        let request = match self.build_pending_request(now, &operation) {
            Ok(request) => request,
            Err(error) => {
                return self
                    .actions
                    .push_back(RouterAction::Complete { context, result: Err(error) });
            }
        };
        let range = request.range.clone();
        let next_expiry = self.next_expiry.get_or_insert(request.deadline);
        *next_expiry = request.deadline.min(*next_expiry);
        let key = self.requests.insert((context, request));
        match operation {
            // A snapshot has nothing to flush, and must not consume the report of a lost write.
            Operation::Flush if self.config.view != View::Head => self.complete_request(key),
            Operation::Flush => {
                for shard in self.striping.iter_shards() {
                    self.submit_part(key, shard, ShardOperation::Flush);
                }
            }
            _ if range.is_empty() => self.complete_request(key),
            Operation::Write { data, is_durable, .. } => {
                self.split_write(key, range.start, data, is_durable);
            }
            Operation::Zero { is_durable, .. } => self.split_zero(key, range, is_durable),
            Operation::Read { .. } => self.split_read(key, range),
            Operation::BlockStatus { .. } => {
                let (kind, view) = (ReadKind::Allocation, self.config.view);
                for (shard, range) in self.striping.split_by_shard(round_outward(&range)) {
                    self.submit_part(key, shard, ShardOperation::Read { kind, view, range });
                }
            }
        }
    }

    pub fn handle_reply(&mut self, reply: ShardReply) {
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
        self.next_expiry = self.requests.values().map(|(_, request)| request.deadline).min();
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.next_expiry
    }

    pub fn poll_action(&mut self) -> Option<RouterAction<C>> {
        self.actions.pop_front()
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
            Operation::Flush => (0, 0, 0, None),
        };
        let mut end = offset
            .checked_add(length)
            .filter(|end| *end <= self.config.size_bytes && payload_bytes <= MAX_PAYLOAD_BYTES)
            .ok_or(OperationError::OutOfRange)?;
        if read_kind == Some(ReadKind::Allocation) {
            end = end.min(offset + MAX_BLOCK_STATUS_BYTES);
        }
        Ok(PendingRequest {
            deadline: now + self.config.io_timeout,
            range: offset..end,
            read_kind,
            remaining_part_count: 0,
            outputs: SmallVec::new(),
            error: None,
        })
    }

    fn split_write(&mut self, key: RequestKey, mut offset: u64, mut data: Bytes, is_durable: bool) {
        while !data.is_empty() {
            let (shard, block) = self.striping.locate_block(offset);
            let (remaining, in_block) = (data.len() as u64, offset % BLOCK_BYTES);
            let change = if in_block > 0 || remaining < BLOCK_BYTES {
                let bytes = data.split_to(remaining.min(BLOCK_BYTES - in_block) as usize);
                Change::Partial { block, offset: in_block as usize, bytes }
            } else {
                let length = clamp_to_stripe(offset, round_down(remaining));
                let data = BlockData::new(data.split_to(length as usize));
                Change::Whole(Mutation::Write { first_block: block, data })
            };
            offset += remaining - data.len() as u64;
            self.submit_part(key, shard, ShardOperation::Change { change, is_durable });
        }
    }

    fn split_zero(&mut self, key: RequestKey, range: Range<u64>, is_durable: bool) {
        let start = range.start.next_multiple_of(BLOCK_BYTES).min(range.end);
        let end = round_down(range.end).max(start);
        self.split_write(key, range.start, get_zeros((start - range.start) as usize), is_durable);
        self.split_write(key, end, get_zeros((range.end - end) as usize), is_durable);
        for (shard, blocks) in self.striping.split_by_shard(start..end) {
            let change = Change::Whole(Mutation::Trim(blocks));
            self.submit_part(key, shard, ShardOperation::Change { change, is_durable });
        }
    }

    fn split_read(&mut self, key: RequestKey, range: Range<u64>) {
        let Range { mut start, end } = round_outward(&range);
        while start < end {
            let (shard, block) = self.striping.locate_block(start);
            let length = clamp_to_stripe(start, end - start);
            let (view, range) = (self.config.view, block..block + length / BLOCK_BYTES);
            self.submit_part(
                key,
                shard,
                ShardOperation::Read { kind: ReadKind::Data, view, range },
            );
            start += length;
        }
    }

    fn submit_part(&mut self, key: RequestKey, shard: ShardIndex, operation: ShardOperation) {
        let (_, request) = &mut self.requests[key];
        let requester = Requester {
            client: self.config.client,
            request: key,
            part_index: request.remaining_part_count,
            deadline: request.deadline,
        };
        request.remaining_part_count += 1;
        let request = ShardRequest { requester, operation };
        self.actions.push_back(RouterAction::Submit { shard, request });
    }

    fn record_reported_losses(&mut self, key: RequestKey, flush: PendingRequest) {
        let (client, deadline) = (self.config.client, flush.deadline);
        self.reported_losses.clear();
        for (part_index, output) in flush.outputs {
            let ShardOutput::LostWrites(loss) = output else { continue };
            let requester = Requester { client, request: key, part_index, deadline };
            let request =
                ShardRequest { requester, operation: ShardOperation::ClearFlushError(loss) };
            // A flush has one part for each shard, in order.
            self.reported_losses.push((ShardIndex(part_index as u16), request));
        }
    }

    fn complete_request(&mut self, key: RequestKey) {
        let Some((context, mut request)) = self.requests.remove(key) else { return };
        let result = match (request.error, request.read_kind) {
            (Some(error), _) => Err(error),
            (None, None) if request.outputs.is_empty() => Ok(Output::Done),
            (None, None) => {
                self.record_reported_losses(key, request);
                Err(OperationError::DataLost)
            }
            (None, Some(kind)) => {
                request.outputs.sort_unstable_by_key(|(part_index, _)| *part_index);
                let outputs = request.outputs.into_iter().map(|(_, output)| output);
                Ok(match kind {
                    ReadKind::Data => join_data(request.range, outputs),
                    ReadKind::Allocation => join_extents(self.striping, request.range, outputs),
                })
            }
        };
        self.actions.push_back(RouterAction::Complete { context, result });
    }
}
