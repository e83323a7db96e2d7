//! Merges the batches of writes that several connections send to one shard.
//!
//! Each connection forms its own batches, so the same rate on four connections would take four times as
//! many messages. The shard sees them all, and applies a connection's rule once more: writes wait while
//! earlier ones are in flight. See `journal/slow-writes.md`.

use std::time::{Duration, Instant};

use pipevol_protocol::Mutation;

use crate::exchange::{
    Change, ClientId, ClientMessage, RequestKey, ShardOperation, ShardReply, ShardRequest,
};

/// The longest time between two batches.
const MAX_BATCH_INTERVAL: Duration = Duration::from_micros(400);
/// A larger batch saves little more.
const MAX_HELD_BLOCK_COUNT: u64 = 24;
/// Writes are merged for this long after two consecutive ones came from different connections.
const SHARED_PERIOD: Duration = Duration::from_millis(20);
/// No write is held for this long after [`BatchMerger::suspend_merging`].
const SUSPENSION_DURATION: Duration = Duration::from_millis(50);

/// It only delays requests, and keeps their order.
///
/// In each turn, the driver calls `queue_request` for each new request, `handle_reply` for each reply,
/// and then `take_due_requests`.
pub struct BatchMerger {
    requests: Vec<ShardRequest>,
    block_count: u64,
    /// `requests` has one that is not a write without FUA.
    has_urgent_request: bool,
    last_write: Option<(ClientId, RequestKey)>,
    /// The last write of the previous batch, until its reply.
    awaited_write: Option<(ClientId, RequestKey)>,
    hold_end: Instant,
    shared_until: Instant,
    suspended_until: Instant,
}

impl BatchMerger {
    pub fn new(now: Instant) -> Self {
        Self {
            requests: Vec::new(),
            block_count: 0,
            has_urgent_request: false,
            last_write: None,
            awaited_write: None,
            hold_end: now,
            shared_until: now,
            suspended_until: now,
        }
    }

    pub fn queue_request(&mut self, now: Instant, request: ShardRequest) {
        if let ClientMessage::Part(requester, operation) = &request.0
            && let ShardOperation::Change { change, is_durable: false, .. } = operation
            && let Change::Whole(Mutation::Write { data, .. }) = change
        {
            self.block_count += data.block_count();
            let previous = self.last_write.replace((requester.client, requester.request));
            if previous.is_some_and(|(client, _)| client != requester.client) {
                self.shared_until = now + SHARED_PERIOD;
            }
        } else {
            self.has_urgent_request = true;
        }
        self.requests.push(request);
    }

    pub fn handle_reply(&mut self, reply: &ShardReply) {
        self.awaited_write.take_if(|write| *write == (reply.client, reply.request));
    }

    /// Call it while a client's rate depends on the latency of its requests.
    pub fn suspend_merging(&mut self, now: Instant) {
        self.suspended_until = now + SUSPENSION_DURATION;
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        (!self.requests.is_empty()).then_some(self.hold_end)
    }

    /// Returns all queued requests, or none.
    pub fn take_due_requests(&mut self, now: Instant) -> impl Iterator<Item = ShardRequest> {
        let is_holding = self.awaited_write.is_some()
            && (self.suspended_until..self.hold_end.min(self.shared_until)).contains(&now)
            && self.block_count < MAX_HELD_BLOCK_COUNT
            && !self.has_urgent_request;
        (!is_holding).then(|| self.take_all_requests(now)).into_iter().flatten()
    }

    /// Call it before any other input of the shard that must not overtake a request.
    pub fn take_all_requests(&mut self, now: Instant) -> impl Iterator<Item = ShardRequest> {
        if std::mem::take(&mut self.block_count) > 0 {
            (self.awaited_write, self.hold_end) = (self.last_write, now + MAX_BATCH_INTERVAL);
        }
        self.has_urgent_request = false;
        self.requests.drain(..)
    }
}
