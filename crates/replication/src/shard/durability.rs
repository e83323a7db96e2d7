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

    pub fn add_fua_write(&mut self, sequence: Sequence, requester: Requester) {
        self.add_waiter(sequence, requester, false);
    }

    /// The flush that reports lost writes also waits for their marks.
    pub fn add_flush(&mut self, committed: Sequence, requester: Requester) {
        let through =
            if self.has_unreported_loss() { committed.max(self.sync_target) } else { committed };
        self.add_waiter(through, requester, true);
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
    pub fn complete_waiters(&mut self, durable: Sequence, lease: Lease, outbox: &mut Outbox) {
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
            let is_failed = waiter.is_flush && self.has_unreported_loss();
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

    fn add_waiter(&mut self, through: Sequence, requester: Requester, is_flush: bool) {
        self.require_sync(through);
        self.waiters.push_back(Waiter { through, requester, is_flush, waiting_since: None });
    }

    fn has_unreported_loss(&self) -> bool {
        self.reported_loss < self.last_loss
    }
}

#[cfg(test)]
mod tests {
    use pipevol_protocol::{BLOCK_SIZE, BlockData, Epoch};

    use super::*;
    use crate::ShardAction;
    use crate::exchange::{ShardReply, get_zeros};

    fn build_requester() -> Requester {
        let (client, request, part_index) = Default::default();
        Requester { client, request, part_index, deadline: Instant::now() }
    }

    /// Acknowledges a write, and starts the next epoch from members that lack it.
    fn lose_write(durability: &mut Durability) {
        let surviving = durability.durable();
        let (epoch, sequence) = (surviving.epoch.successor(), surviving.sequence.successor());
        let write = Mutation::Write { first_block: 0, data: BlockData::new(get_zeros(BLOCK_SIZE)) };
        durability.record_commit(sequence, &write);
        let replacements = durability.take_lost(surviving, &mut Outbox::default());
        assert_eq!(replacements, [Mutation::MarkLost(0..1)]);
        durability.start_epoch(Position { epoch, sequence });
    }

    fn report_sync(durability: &mut Durability, durable: Sequence) -> Option<ShardAction> {
        let (now, mut outbox) = (Instant::now(), Outbox::default());
        durability.complete_waiters(durable, Lease::new(now, Some(now)), &mut outbox);
        outbox.actions.pop_front()
    }

    /// Returns the loss that the flush reports.
    fn execute_flush(durability: &mut Durability) -> Option<LossId> {
        let durable = durability.durable().sequence;
        durability.add_flush(durable, build_requester());
        match report_sync(durability, durable) {
            Some(ShardAction::Reply(ShardReply { result: Ok(ShardOutput::Done), .. })) => None,
            Some(ShardAction::Reply(ShardReply {
                result: Ok(ShardOutput::LostWrites(loss)),
                ..
            })) => Some(loss),
            action => panic!("expected the reply to a flush, got {action:?}"),
        }
    }

    #[test]
    fn flushes_fail_until_a_client_has_received_the_error_of_the_last_loss() {
        let durability = &mut Durability::default();
        assert_eq!(execute_flush(durability), None);
        lose_write(durability);
        let first_loss = execute_flush(durability).unwrap();
        assert_eq!(execute_flush(durability), Some(first_loss));

        lose_write(durability);
        durability.clear_flush_error(first_loss);
        let second_loss = execute_flush(durability).expect("only the first loss was reported");
        durability.clear_flush_error(second_loss);
        assert_eq!(execute_flush(durability), None);
        // Another connection confirms the first error late.
        durability.clear_flush_error(first_loss);
        assert_eq!(execute_flush(durability), None);
    }

    #[test]
    fn flush_reports_a_loss_only_once_its_marks_are_durable() {
        let durability = &mut Durability::default();
        lose_write(durability);
        let committed = durability.durable().sequence;
        durability.defer_flushes(committed.successor());
        durability.add_flush(committed, build_requester());
        durability.record_commit(committed.successor(), &Mutation::MarkLost(0..1));
        assert!(report_sync(durability, committed).is_none());
        assert!(report_sync(durability, committed.successor()).is_some());
    }

    #[test]
    fn fua_write_that_survived_one_takeover_does_not_fail_in_the_next() {
        let (mut durability, mut outbox) = (Durability::default(), Outbox::default());
        durability.add_fua_write(Sequence(1), build_requester());
        let start = Position { epoch: Epoch(1), sequence: Sequence(2) };
        durability.start_epoch(start);
        durability.defer_flushes(Sequence(3));
        assert_eq!(durability.take_lost(start, &mut outbox), []);
        assert!(outbox.actions.is_empty(), "{:?}", outbox.actions);
    }
}
