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
                if self.shared_until < now {
                    tracing::debug!("shard starts to merge batches");
                }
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

#[cfg(test)]
mod tests {
    use pipevol_protocol::{BLOCK_SIZE, BlockData};

    use super::*;
    use crate::exchange::{OpenProof, Requester, ShardOutput, get_zeros};

    const STEP: Duration = Duration::from_micros(10);

    fn build_requester(now: Instant, client: u64) -> Requester {
        let (client, request) = (ClientId(client), RequestKey::default());
        Requester { client, export: None, request, part_index: 0, deadline: now }
    }

    fn build_write(now: Instant, client: u64, block_count: u64) -> ShardRequest {
        let data = BlockData::new(get_zeros(block_count as usize * BLOCK_SIZE));
        let operation = ShardOperation::Change {
            change: Change::Whole(Mutation::Write { first_block: 0, data }),
            is_durable: false,
            proof: OpenProof { open_at: now, is_final: false },
            sent_before: now,
            forwarded: None,
        };
        ShardRequest(ClientMessage::Part(build_requester(now, client), operation))
    }

    /// Returns the client of each request that leaves.
    fn list_due_clients(merger: &mut BatchMerger, now: Instant) -> Vec<u64> {
        let get_client = |request: ShardRequest| match request.0 {
            ClientMessage::Part(requester, _) => requester.client.0,
            message => panic!("unexpected {message:?}"),
        };
        merger.take_due_requests(now).map(get_client).collect()
    }

    /// A write of client 1 is in flight since `start`, and those of clients 2 and 3 are held.
    fn create_holding_merger(start: Instant) -> BatchMerger {
        let mut merger = BatchMerger::new(start);
        for (client, expected_clients) in [(1, vec![1]), (2, vec![]), (3, vec![])] {
            merger.queue_request(start, build_write(start, client, 1));
            assert_eq!(list_due_clients(&mut merger, start), expected_clients);
        }
        merger
    }

    #[test]
    fn writes_of_one_connection_are_never_held() {
        let now = Instant::now();
        let mut merger = BatchMerger::new(now);
        for _ in 0..3 {
            merger.queue_request(now, build_write(now, 1, 1));
            assert_eq!(list_due_clients(&mut merger, now), [1]);
            assert_eq!(merger.poll_timeout(), None);
        }
    }

    #[test]
    fn held_writes_leave_at_the_reply_to_the_previous_batch_or_at_the_timeout() {
        let start = Instant::now();
        let mut merger = create_holding_merger(start);
        let build_reply = |client| build_requester(start, client).into_reply(Ok(ShardOutput::Done));
        merger.handle_reply(&build_reply(4));
        assert_eq!(list_due_clients(&mut merger, start + STEP), [0; 0]);
        merger.handle_reply(&build_reply(1));
        assert_eq!(list_due_clients(&mut merger, start + STEP), [2, 3]);

        let mut merger = create_holding_merger(start);
        let deadline = merger.poll_timeout().unwrap();
        assert_eq!(deadline, start + MAX_BATCH_INTERVAL);
        assert_eq!(list_due_clients(&mut merger, deadline - STEP), [0; 0]);
        assert_eq!(list_due_clients(&mut merger, deadline), [2, 3]);
    }

    #[test]
    fn flush_or_large_write_leaves_at_once_after_the_held_writes() {
        let now = Instant::now();
        let flush = ShardOperation::Flush { needs_round: true };
        let flush = ShardRequest(ClientMessage::Part(build_requester(now, 4), flush));
        for request in [flush, build_write(now, 4, MAX_HELD_BLOCK_COUNT)] {
            let mut merger = create_holding_merger(now);
            merger.queue_request(now, request);
            assert_eq!(list_due_clients(&mut merger, now), [2, 3, 4]);
        }
    }

    #[test]
    fn no_write_is_held_while_a_client_keeps_its_queue_full() {
        let now = Instant::now();
        let mut merger = create_holding_merger(now);
        merger.suspend_merging(now);
        assert_eq!(list_due_clients(&mut merger, now + STEP), [2, 3]);
    }
}
