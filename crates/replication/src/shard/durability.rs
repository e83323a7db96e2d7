//! Flushes, and the acknowledged mutations that the members could still lose.
//!
//! A mutation is kept until it is redundant: see [`super::replica_set::ReplicaSet::get_redundant_sequence`].
//! If every member loses power before that, the next epoch sends it again.

use std::collections::VecDeque;
use std::time::Instant;

use pipevol_protocol::{Mutation, OperationError, Position, Round, Sequence};

use super::log::count_data_blocks;
use super::outbox::{Outbox, RequestKind};
use super::retained_memory::BlockPacker;
use crate::exchange::Requester;

/// A sync is requested once this fraction of the limit is retained, or `MAX_SYNC_THRESHOLD_BLOCKS`. The rest of the
/// limit is for the time in which the members' disks are slow.
const SYNC_THRESHOLD_DIVISOR: u64 = 4;
const MAX_SYNC_THRESHOLD_BLOCKS: u64 = 4096;

struct Waiter {
    through: Sequence,
    requester: Requester,
    kind: RequestKind,
    /// A flush covers the writes of every connection, so it must exclude a successor as a read does,
    /// in one of its shards. A FUA write covers only itself.
    round: Round,
}

#[derive(Default)]
pub(super) struct Durability {
    /// On stable storage on every member.
    durable: Position,
    /// `retained` follows it without a gap.
    released: Position,
    retained: VecDeque<Mutation>,
    packer: BlockPacker,
    /// The last mutation that was ever retained in the epoch.
    acknowledged: Sequence,
    /// The end of the last flush or FUA write that completed, until it is taken for the members to record.
    pub unrecorded_flush: Option<Position>,
    retained_block_count: u64,
    max_retained_block_count: u64,
    /// The shard's part of the node's memory, for the retained and the uncommitted blocks.
    memory_block_count: u64,
    /// In ascending order of sequence.
    waiters: VecDeque<Waiter>,
    sync_target: Sequence,
}

/// A mutation without data takes memory too.
fn get_retention_cost(mutation: &Mutation) -> u64 {
    count_data_blocks(mutation).max(1)
}

impl Durability {
    pub fn new(max_retained_block_count: u64) -> Self {
        Self { max_retained_block_count, memory_block_count: u64::MAX, ..Self::default() }
    }

    pub fn durable(&self) -> Position {
        self.durable
    }

    /// The shard can restore every acknowledged mutation to a store at this position or above.
    pub fn released(&self) -> Position {
        self.released
    }

    pub fn is_covered_by(&self, position: Position) -> bool {
        position.epoch == self.released.epoch && position.sequence >= self.acknowledged
    }

    pub fn sync_target(&self) -> Sequence {
        self.sync_target
    }

    pub fn retained_block_count(&self) -> u64 {
        self.retained_block_count
    }

    pub fn set_memory_limit(&mut self, block_count: u64) {
        self.memory_block_count = block_count;
    }

    pub fn is_below_memory_limit(&self, block_count: u64) -> bool {
        block_count < self.memory_block_count
    }

    pub fn has_capacity(&self, uncommitted_block_count: u64) -> bool {
        self.retained_block_count < self.max_retained_block_count
            && self.retained_block_count + uncommitted_block_count < self.memory_block_count
    }

    pub fn has_pending_sync(&self) -> bool {
        self.sync_target > self.durable.sequence
    }

    pub fn has_waiter(&self) -> bool {
        !self.waiters.is_empty()
    }

    pub fn require_sync(&mut self, through: Sequence) {
        self.sync_target = self.sync_target.max(through);
    }

    pub fn add_waiter(
        &mut self,
        through: Sequence,
        requester: Requester,
        kind: RequestKind,
        round: Round,
    ) {
        self.require_sync(through);
        let index = self.waiters.iter().rposition(|waiter| waiter.through <= through);
        self.waiters
            .insert(index.map_or(0, |index| index + 1), Waiter { through, requester, kind, round });
    }

    pub fn retain_mutation(&mut self, sequence: Sequence, mutation: Mutation) {
        self.packer.pack_blocks(&mut self.retained, self.retained_block_count, &mutation);
        self.retained_block_count += get_retention_cost(&mutation);
        self.retained.push_back(mutation);
        self.acknowledged = sequence;
        let limit = self.max_retained_block_count.min(self.memory_block_count);
        if self.retained_block_count
            >= (limit / SYNC_THRESHOLD_DIVISOR).min(MAX_SYNC_THRESHOLD_BLOCKS)
            && self.sync_target <= self.released.sequence
        {
            self.require_sync(sequence);
        }
    }

    /// `through` is committed.
    pub fn release_mutations(&mut self, through: Sequence) {
        while self.released.sequence < through
            && let Some(mutation) = self.retained.pop_front()
        {
            self.retained_block_count -= get_retention_cost(&mutation);
            self.released.sequence = self.released.sequence.successor();
        }
        if !self.has_capacity(0) && self.sync_target <= self.released.sequence {
            self.require_sync(Sequence(self.released.sequence.0 + self.retained.len() as u64));
        }
    }

    /// `durable` is committed, and on stable storage on every required replica.
    pub fn complete_waiters(&mut self, durable: Sequence, confirmed: Round, outbox: &mut Outbox) {
        self.durable.sequence = self.durable.sequence.max(durable);
        let is_ready = |waiter: &mut Waiter| waiter.through <= durable && waiter.round <= confirmed;
        while let Some(waiter) = self.waiters.pop_front_if(is_ready) {
            self.unrecorded_flush = Some(Position { sequence: waiter.through, ..self.durable });
            outbox.acknowledge(waiter.requester, waiter.kind);
        }
    }

    pub fn fail_waiting_writes(&mut self, outbox: &mut Outbox) {
        for waiter in std::mem::take(&mut self.waiters) {
            match waiter.kind {
                RequestKind::Write => {
                    outbox.send_reply(waiter.requester, Err(OperationError::DataLost))
                }
                RequestKind::Flush => self.waiters.push_back(waiter),
            }
        }
    }

    pub fn drop_expired(&mut self, now: Instant) {
        self.waiters.retain(|waiter| now < waiter.requester.deadline);
        self.packer.unmap_unused_pages(now);
        if self.retained.is_empty() {
            self.retained.shrink_to_fit();
        }
    }

    /// Removes and returns the retained mutations that a store at `surviving` lacks.
    pub fn take_missing(&mut self, surviving: Position) -> VecDeque<Mutation> {
        let Position { epoch, sequence } = self.released;
        let positions = (1..=self.retained.len() as u64)
            .map(|count| Position { epoch, sequence: Sequence(sequence.0 + count) });
        let missing = self
            .retained
            .split_off(positions.take_while(|position| *position <= surviving).count());
        self.retained_block_count -= missing.iter().map(get_retention_cost).sum::<u64>();
        missing
    }

    /// Starts an epoch whose members are identical and durable at `start`.
    pub fn start_epoch(&mut self, start: Position) {
        self.retained.clear();
        (self.retained_block_count, self.acknowledged) = (0, start.sequence);
        (self.durable, self.released, self.sync_target) = (start, start, start.sequence);
    }

    /// Makes every waiter cover the mutations up to `through`, which replace those of an earlier epoch.
    pub fn defer_waiters(&mut self, through: Sequence) {
        self.sync_target = through;
        self.waiters.iter_mut().for_each(|waiter| waiter.through = through);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn retain_trims(durability: &mut Durability, sequences: std::ops::RangeInclusive<u64>) {
        for sequence in sequences {
            durability.retain_mutation(Sequence(sequence), Mutation::Trim(sequence..sequence + 1));
        }
    }

    #[test]
    fn only_the_mutations_above_the_surviving_position_are_missing() {
        let mut durability = Durability::new(100);
        retain_trims(&mut durability, 1..=5);
        durability.release_mutations(Sequence(2));
        let surviving = Position { sequence: Sequence(3), ..Position::default() };
        assert_eq!(
            durability.take_missing(surviving),
            [Mutation::Trim(4..5), Mutation::Trim(5..6)]
        );
        assert_eq!(durability.take_missing(Position::default()), [Mutation::Trim(3..4)]);
    }

    #[test]
    fn retention_requests_a_sync_before_it_stops_admission() {
        let mut durability = Durability::new(8);
        retain_trims(&mut durability, 1..=7);
        assert_eq!((durability.sync_target(), durability.has_capacity(0)), (Sequence(2), true));
        retain_trims(&mut durability, 8..=12);
        durability.release_mutations(Sequence(2));
        assert_eq!((durability.sync_target(), durability.has_capacity(0)), (Sequence(12), false));
    }
}
