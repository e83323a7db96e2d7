//! Keeps an abandoned write from replacing a later one.
//!
//! A client that closes a connection may send new writes on another. An old write can still be in a
//! queue, in a socket buffer or in the network. It is admitted only if its connection was open after
//! every admitted, overlapping write of another connection was sent. Otherwise the fence holds it
//! until it has such a proof.
//!
//! Overlapping changes leave the fence in order of arrival, so one proof is enough for each.

mod history;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use pipevol_protocol::{BlockIndex, BlockRange, ForwardedWrite, Mutation};

use self::history::{Conflict, ConflictQuery, RecordedWrite, WriteHistory};
use super::log::get_range;
use crate::exchange::{Change, ClientId, OpenProof, RequestKey, Requester};
use crate::striping::BLOCK_BYTES;

/// A change that waits for its proof or for its merge delays the later ones that overlap it for at
/// most this long, in case its connection is dead. A connection whose proof is overdue by this measure
/// delays no change.
const PRIORITY_DURATION: Duration = Duration::from_millis(250);

/// A change that has no sequence yet.
pub(super) struct QueuedChange {
    pub requester: Requester,
    pub change: Change,
    pub is_durable: bool,
    pub proof: OpenProof,
    pub sent_before: Instant,
    pub forwarded: Option<ForwardedWrite>,
    /// Set when the fence has held the change and released it.
    pub release: Option<Release>,
}

#[derive(Clone, Copy)]
pub(super) struct Release {
    /// The proof covers every overlapping write that was admitted before this instant.
    checked_until: Instant,
}

impl QueuedChange {
    pub fn overlaps(&self, other: &Self) -> bool {
        overlaps(&self.get_byte_range(), &other.get_byte_range())
    }

    pub fn get_block_range(&self) -> BlockRange {
        let bytes = self.get_byte_range();
        bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES)
    }

    fn get_byte_range(&self) -> Range<u64> {
        match &self.change {
            Change::Whole(mutation) => {
                let blocks = get_range(mutation);
                blocks.start * BLOCK_BYTES..blocks.end * BLOCK_BYTES
            }
            Change::Partial { block, offset, bytes, .. } => {
                let start = block * BLOCK_BYTES + *offset as u64;
                start..start + bytes.len() as u64
            }
        }
    }
}

pub(super) enum Verdict {
    Admitted(QueuedChange),
    /// The fence holds the change until this requester's connection is proven open after the instant.
    NeedsProof(Requester, Instant),
    /// The connection is closed. Only these parts of the change may take effect.
    Superseded(Requester, Vec<Mutation>),
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct HeldKey {
    first_byte: u64,
    end_byte: u64,
    arrival_index: u64,
}

impl HeldKey {
    /// The changes with one `first_byte` all overlap, so this order is their order of release.
    fn get_queue_position(&self) -> (u64, u64) {
        (self.first_byte, self.arrival_index)
    }
}

struct HeldChange {
    queued: QueuedChange,
    request: ProofRequest,
    /// A later overlapping change has passed this one.
    is_overtaken: bool,
}

impl HeldChange {
    fn is_proven(&self) -> bool {
        self.queued.proof.open_at > self.request.needs_proof_after
    }

    fn is_answered(&self) -> bool {
        self.is_proven() || self.queued.proof.is_final
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ProofRequest {
    priority_end: Instant,
    /// A later proof covers the change's conflicts, and every change that was held before it.
    needs_proof_after: Instant,
}

/// What a change may not pass.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Blocker {
    Merge(BlockIndex),
    Change(HeldKey),
}

#[derive(Default)]
pub(super) struct WriteFence {
    history: WriteHistory,
    held: BTreeMap<HeldKey, HeldChange>,
    /// The oldest one that each connection has not answered. It outlives its change, so that a timeout
    /// does not renew the connection's priority.
    proof_requests: BTreeMap<ClientId, ProofRequest>,
    /// No change in `held` is longer.
    max_held_bytes: u64,
    next_arrival_index: u64,
    /// The latest `sent_before` of all changes that were ever held.
    held_sent_before: Option<Instant>,
    /// The answered changes of `held`, by [`HeldKey::get_queue_position`]. Only the oldest at each offset
    /// can pass. Unless `are_candidates_outdated`, it is in `candidates` or in `waiters`.
    answered: BTreeMap<(u64, u64), HeldKey>,
    /// The changes that `poll_released` has yet to examine, by `arrival_index`.
    candidates: BTreeMap<u64, HeldKey>,
    /// The examined changes, which become candidates again when their blocker ends.
    waiters: BTreeSet<(Blocker, HeldKey)>,
    are_candidates_outdated: bool,
    /// The blocks that a released partial write is reading, each with the end of its priority. A
    /// write of the whole block would cancel the read and outdate the proof.
    merging_blocks: BTreeMap<BlockIndex, Instant>,
}

impl WriteFence {
    pub fn start_serving(&mut self, now: Instant) {
        self.history.start_recording(now);
    }

    pub fn has_waiting_change(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn check_change(&mut self, now: Instant, queued: QueuedChange) -> Verdict {
        let QueuedChange { requester, proof, sent_before, release, .. } = queued;
        let (client, bytes) = (requester.client, queued.get_byte_range());
        let conflicts = self.history.list_conflicts(&ConflictQuery {
            client,
            bytes: bytes.clone(),
            open_at: proof.open_at,
            admitted_since: release.map_or(proof.open_at, |release| release.checked_until),
        });
        let conflict_time = conflicts.iter().map(|conflict| conflict.sent_before).max();
        let is_blocked =
            release.is_none() && self.try_pass(now, &bytes, self.next_arrival_index).is_err();
        if is_blocked || (conflict_time.is_some() && !proof.is_final) {
            return self.hold_change(now, queued, conflict_time);
        }
        let mut record_write = |bytes| {
            self.history.record_write(RecordedWrite {
                client,
                bytes,
                sent_before,
                admitted_at: now,
            });
        };
        if conflicts.is_empty() {
            record_write(bytes);
            if let (Some(_), Change::Partial { block, .. }) = (release, &queued.change) {
                self.merging_blocks.insert(*block, now + PRIORITY_DURATION);
            }
            return Verdict::Admitted(queued);
        }
        tracing::debug!("write of a closed connection is superseded");
        let remainder = subtract_conflicts(&queued.change, conflicts);
        for blocks in remainder.iter().map(get_range) {
            record_write(blocks.start * BLOCK_BYTES..blocks.end * BLOCK_BYTES);
        }
        Verdict::Superseded(requester, remainder)
    }

    pub fn handle_proof(&mut self, client: ClientId, proof: OpenProof) {
        self.remove_answered_request(client, proof);
        let changes = self.held.iter_mut();
        for (key, held) in changes.filter(|(_, held)| held.queued.requester.client == client) {
            let was_answered = held.is_answered();
            held.queued.proof = proof;
            match (was_answered, held.is_answered()) {
                (false, true) => _ = self.answered.insert(key.get_queue_position(), *key),
                (true, false) => _ = self.answered.remove(&key.get_queue_position()),
                _ => {}
            }
            if !held.is_answered() {
                let oldest = self.proof_requests.entry(client).or_insert(held.request);
                *oldest = held.request.min(*oldest);
            }
        }
        self.are_candidates_outdated = true;
    }

    /// `requests` must be in ascending order.
    pub fn extend_deadline(
        &mut self,
        client: ClientId,
        requests: &[RequestKey],
        deadline: Instant,
    ) {
        for requester in self.held.values_mut().map(|held| &mut held.queued.requester) {
            if requester.client == client && requests.binary_search(&requester.request).is_ok() {
                requester.deadline = deadline;
            }
        }
    }

    pub fn handle_client_closed(&mut self, client: ClientId) {
        self.proof_requests.remove(&client);
    }

    fn remove_answered_request(&mut self, client: ClientId, proof: OpenProof) {
        let is_answered = |request: &ProofRequest| proof.open_at > request.needs_proof_after;
        if self.proof_requests.get(&client).is_some_and(is_answered) {
            self.proof_requests.remove(&client);
        }
    }

    /// A mutation of `blocks` has been sequenced.
    pub fn handle_mutation(&mut self, blocks: BlockRange) {
        while !self.merging_blocks.is_empty()
            && let Some((&block, _)) = self.merging_blocks.range(blocks.clone()).next()
        {
            self.merging_blocks.remove(&block);
            self.wake_waiters(Blocker::Merge(block));
        }
    }

    fn wake_waiters(&mut self, blocker: Blocker) {
        let last_key = HeldKey { first_byte: u64::MAX, ..Default::default() };
        let range = (blocker, HeldKey::default())..(blocker, last_key);
        let waiters = self.waiters.extract_if(range, |_| true);
        self.candidates.extend(waiters.map(|(_, key)| (key.arrival_index, key)));
    }

    /// The oldest answered change at the lowest offset from `first_byte` that has one.
    fn find_oldest_answered(&self, first_byte: u64) -> Option<HeldKey> {
        self.answered.range((first_byte, 0)..).next().map(|(_, key)| *key)
    }

    /// Must be called periodically while a change waits, so that priorities expire.
    pub fn retain_changes(&mut self, is_kept: impl Fn(&QueuedChange) -> bool) {
        for (key, _) in self.held.extract_if(.., |_, held| !is_kept(&held.queued)) {
            self.answered.remove(&key.get_queue_position());
        }
        self.are_candidates_outdated = true;
    }

    /// Ends the priority of each merge that has failed or was cancelled, and so sequenced no mutation.
    pub fn retain_merges(&mut self, is_reading: impl Fn(BlockIndex) -> bool) {
        self.merging_blocks.retain(|block, _| is_reading(*block));
        self.are_candidates_outdated = true;
    }

    /// Returns a held change, which must be checked again before any new one.
    pub fn poll_released(&mut self, now: Instant) -> Option<QueuedChange> {
        if std::mem::take(&mut self.are_candidates_outdated) {
            self.merging_blocks.retain(|_, priority_end| now < *priority_end);
            self.waiters.clear();
            let keys = std::iter::successors(self.find_oldest_answered(0), |key| {
                self.find_oldest_answered(key.first_byte + 1)
            });
            self.candidates = keys.map(|key| (key.arrival_index, key)).collect();
        }
        loop {
            let (_, key) = self.candidates.pop_first()?;
            if let Err(blocker) =
                self.try_pass(now, &(key.first_byte..key.end_byte), key.arrival_index)
            {
                self.waiters.insert((blocker, key));
                continue;
            }
            let held = self.held.remove(&key)?;
            self.answered.remove(&key.get_queue_position());
            self.wake_waiters(Blocker::Change(key));
            let next = self.find_oldest_answered(key.first_byte);
            let next = next.filter(|next| next.first_byte == key.first_byte);
            self.candidates.extend(next.map(|next| (next.arrival_index, next)));
            let is_checked = held.is_proven() && !held.is_overtaken;
            let checked_until = if is_checked { now } else { held.queued.proof.open_at };
            return Some(QueuedChange { release: Some(Release { checked_until }), ..held.queued });
        }
    }

    fn hold_change(
        &mut self,
        now: Instant,
        queued: QueuedChange,
        conflict_time: Option<Instant>,
    ) -> Verdict {
        tracing::debug!("write waits for a proof that its connection is open");
        let (requester, bytes) = (queued.requester, queued.get_byte_range());
        let sent_before = self.held_sent_before.into_iter().fold(queued.sent_before, Instant::max);
        self.held_sent_before = Some(sent_before);
        let needs_proof_after = conflict_time.into_iter().fold(sent_before, Instant::max);
        let max_other_bytes = if self.held.is_empty() { 0 } else { self.max_held_bytes };
        self.max_held_bytes = max_other_bytes.max(bytes.end - bytes.start);
        let key = HeldKey {
            first_byte: bytes.start,
            end_byte: bytes.end,
            arrival_index: self.next_arrival_index,
        };
        self.next_arrival_index += 1;
        let request = ProofRequest { priority_end: now + PRIORITY_DURATION, needs_proof_after };
        self.remove_answered_request(requester.client, queued.proof);
        if !queued.proof.is_final {
            self.proof_requests.entry(requester.client).or_insert(request);
        }
        let held = HeldChange { queued, request, is_overtaken: false };
        if held.is_answered() {
            self.answered.insert(key.get_queue_position(), key);
            if self.find_oldest_answered(key.first_byte) == Some(key) {
                self.candidates.insert(key.arrival_index, key);
            }
        }
        self.held.insert(key, held);
        Verdict::NeedsProof(requester, needs_proof_after)
    }

    /// Fails unless a change of `bytes` may pass those that arrived before `arrival_index`, and marks
    /// the ones that it passes.
    fn try_pass(
        &mut self,
        now: Instant,
        bytes: &Range<u64>,
        arrival_index: u64,
    ) -> Result<(), Blocker> {
        if self.held.is_empty() && self.merging_blocks.is_empty() {
            return Ok(());
        }
        let first_block = bytes.start / BLOCK_BYTES;
        let whole_blocks = first_block..first_block + (bytes.end - bytes.start) / BLOCK_BYTES;
        let mut merges = self.merging_blocks.range(whole_blocks);
        if let Some((block, _)) = merges.find(|(_, priority_end)| now < **priority_end) {
            return Err(Blocker::Merge(*block));
        }
        let [start, end] = [(bytes.start + 1).saturating_sub(self.max_held_bytes), bytes.end]
            .map(|first_byte| HeldKey { first_byte, ..Default::default() });
        let mut remaining_keys = start..end;
        while let Some((key, held)) = self.held.range_mut(remaining_keys.clone()).next() {
            if key.end_byte <= bytes.start || key.arrival_index >= arrival_index {
                // Skips the changes at this offset that end before `bytes`, and the later ones of this range.
                let end_byte = key.end_byte.max(bytes.start) + 1;
                remaining_keys.start = HeldKey { end_byte, arrival_index: 0, ..*key };
                continue;
            }
            remaining_keys.start = HeldKey { arrival_index: key.arrival_index + 1, ..*key };
            let oldest = self.proof_requests.get(&held.queued.requester.client);
            if now < oldest.unwrap_or(&held.request).priority_end || held.is_answered() {
                return Err(Blocker::Change(*key));
            }
            held.is_overtaken = true;
        }
        Ok(())
    }
}

fn overlaps(left: &Range<u64>, right: &Range<u64>) -> bool {
    left.start < right.end && right.start < left.end
}

/// The whole blocks of `change` that none of `conflicts` touches.
fn subtract_conflicts(change: &Change, mut conflicts: Vec<Conflict>) -> Vec<Mutation> {
    let Change::Whole(mutation) = change else { return Vec::new() };
    let Range { start: mut next_block, end } = get_range(mutation);
    let mut remainder: Vec<BlockRange> = Vec::new();
    conflicts.sort_unstable_by_key(|conflict| conflict.bytes.start);
    for Conflict { bytes, .. } in conflicts {
        remainder.push(next_block..bytes.start / BLOCK_BYTES);
        next_block = next_block.max(bytes.end.div_ceil(BLOCK_BYTES));
    }
    remainder.push(next_block..end);
    let slice_mutation = |blocks: BlockRange| match mutation {
        Mutation::Write { first_block, data } => {
            let indexes =
                (blocks.start - first_block) as usize..(blocks.end - first_block) as usize;
            Mutation::Write { first_block: blocks.start, data: data.slice_blocks(indexes) }
        }
        _ => Mutation::Trim(blocks),
    };
    remainder.into_iter().filter(|blocks| !blocks.is_empty()).map(slice_mutation).collect()
}

#[cfg(test)]
mod tests;
