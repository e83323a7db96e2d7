//! Flushes, and the acknowledged mutations that are not yet on stable storage on every member.

use std::collections::VecDeque;
use std::time::Instant;

use pipevol_protocol::{BlockRange, Mutation, OperationError, Position, Sequence};

use super::lease::Lease;
use super::log::get_range;
use super::outbox::Outbox;
use crate::exchange::{LossId, Requester, ShardOutput};

/// Admission stops at this many unsynced mutations, and a sync is requested at a quarter of it.
const MAX_UNSYNCED_COUNT: usize = 1 << 20;

struct UnsyncedMutation {
    range: BlockRange,
    is_trim: bool,
}

struct Waiter {
    through: Sequence,
    requester: Requester,
    /// Otherwise it is a FUA write, which covers only itself.
    is_flush: bool,
    /// See [`Lease::permits_reply`].
    waiting_since: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Durability {
    /// On stable storage on every member. `unsynced` follows it without a gap.
    durable: Position,
    unsynced: VecDeque<UnsyncedMutation>,
    /// In ascending order of sequence.
    waiters: VecDeque<Waiter>,
    sync_target: Sequence,
    /// Flushes fail until a client has been told of the last loss.
    last_loss: LossId,
    reported_loss: LossId,
}

impl Durability {
    pub fn durable(&self) -> Position {
        self.durable
    }

    pub fn sync_target(&self) -> Sequence {
        self.sync_target
    }

    pub fn has_capacity(&self) -> bool {
        self.unsynced.len() < MAX_UNSYNCED_COUNT
    }

    pub fn has_pending_sync(&self) -> bool {
        self.sync_target > self.durable.sequence
    }

    pub fn has_waiting_flush(&self) -> bool {
        self.waiters.iter().any(|waiter| waiter.is_flush)
    }

    pub fn require_sync(&mut self, through: Sequence) {
        self.sync_target = self.sync_target.max(through);
    }

    pub fn add_waiter(&mut self, through: Sequence, requester: Requester, is_flush: bool) {
        self.require_sync(through);
        self.waiters.push_back(Waiter { through, requester, is_flush, waiting_since: None });
    }

    pub fn clear_flush_error(&mut self, loss: LossId) {
        self.reported_loss = self.reported_loss.max(loss);
    }

    pub fn record_commit(&mut self, sequence: Sequence, mutation: &Mutation) {
        let is_trim = matches!(mutation, Mutation::Trim(_));
        self.unsynced.push_back(UnsyncedMutation { range: get_range(mutation), is_trim });
        if self.unsynced.len() >= MAX_UNSYNCED_COUNT / 4 && !self.has_pending_sync() {
            self.require_sync(sequence);
        }
    }

    /// `durable` is committed, and on stable storage on every required replica. A flush also needs
    /// the lease, because it covers the writes of every connection, those to a successor included.
    pub fn advance(&mut self, durable: Sequence, lease: Lease, outbox: &mut Outbox) {
        if durable > self.durable.sequence {
            self.unsynced.drain(..(durable.0 - self.durable.sequence.0) as usize);
            self.durable.sequence = durable;
        }
        let is_ready = |waiter: &mut Waiter| {
            waiter.through <= durable
                && (!waiter.is_flush || lease.permits_reply(&mut waiter.waiting_since))
        };
        // Every synced flush is visited, so that one round of pings covers all of them.
        let synced = self.waiters.iter_mut().take_while(|waiter| waiter.through <= durable);
        synced.for_each(|waiter| _ = is_ready(waiter));
        while let Some(waiter) = self.waiters.pop_front_if(is_ready) {
            let is_failed = waiter.is_flush && self.reported_loss < self.last_loss;
            let output =
                if is_failed { ShardOutput::LostWrites(self.last_loss) } else { ShardOutput::Done };
            outbox.send_reply(waiter.requester, Ok(output));
        }
    }

    pub fn drop_expired(&mut self, now: Instant) {
        self.waiters.retain(|waiter| now < waiter.requester.deadline);
        if self.unsynced.is_empty() {
            self.unsynced.shrink_to_fit();
        }
    }

    /// Forgets the acknowledged mutations above `surviving`, which no member holds. Returns the
    /// mutations that replace them: a lost trim is repeated, and a lost write is marked.
    pub fn take_lost(&mut self, surviving: Position, outbox: &mut Outbox) -> Vec<Mutation> {
        let Position { epoch, sequence: durable } = self.durable;
        let is_lost = |sequence| Position { epoch, sequence } > surviving;
        self.waiters.retain(|waiter| {
            let is_failed = !waiter.is_flush && is_lost(waiter.through);
            if is_failed {
                tracing::debug!("every member lost a FUA write before its sync");
                outbox.send_reply(waiter.requester, Err(OperationError::DataLost));
            }
            !is_failed
        });
        let sequences = (1..=self.unsynced.len() as u64).map(|count| Sequence(durable.0 + count));
        let kept_count = sequences.take_while(|sequence| !is_lost(*sequence)).count();
        let lost = self.unsynced.drain(kept_count..).filter(|lost| !lost.range.is_empty());
        let replacements: Vec<_> = lost
            .map(|lost| {
                if lost.is_trim {
                    Mutation::Trim(lost.range)
                } else {
                    Mutation::MarkLost(lost.range)
                }
            })
            .collect();
        if is_lost(durable) || !replacements.is_empty() {
            self.last_loss = self.last_loss.successor();
        }
        replacements
    }

    /// Starts an epoch whose members are identical and durable at `start`.
    pub fn start_epoch(&mut self, start: Position) {
        self.unsynced.clear();
        (self.durable, self.sync_target) = (start, start.sequence);
        self.waiters.iter_mut().for_each(|waiter| waiter.through = start.sequence);
    }

    /// Makes the waiting flushes cover every mutation up to `through`. A waiting FUA write is already
    /// durable, and must not fail if those mutations are lost.
    pub fn defer_flushes(&mut self, through: Sequence) {
        self.require_sync(through);
        let flushes = self.waiters.iter_mut().filter(|waiter| waiter.is_flush);
        flushes.for_each(|flush| flush.through = through);
        self.waiters.make_contiguous().sort_by_key(|waiter| waiter.through);
    }

    /// The flush that reports lost writes also waits for their marks.
    pub fn get_flush_target(&self, committed: Sequence) -> Sequence {
        if self.reported_loss < self.last_loss {
            committed.max(self.sync_target)
        } else {
            committed
        }
    }
}

#[cfg(test)]
mod tests {
    use pipevol_protocol::Epoch;

    use super::*;

    #[test]
    fn fua_write_that_survived_one_takeover_does_not_fail_in_the_next() {
        let (client, request, part_index) = Default::default();
        let requester = Requester { client, request, part_index, deadline: Instant::now() };
        let (mut durability, mut outbox) = (Durability::default(), Outbox::default());
        durability.add_waiter(Sequence(1), requester, false);
        let start = Position { epoch: Epoch(1), sequence: Sequence(2) };
        durability.start_epoch(start);
        durability.defer_flushes(Sequence(3));
        assert_eq!(durability.take_lost(start, &mut outbox), []);
        assert!(outbox.actions.is_empty(), "{:?}", outbox.actions);
    }
}
