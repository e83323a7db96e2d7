//! The writable head of one volume.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::block::Block;
use crate::content::{BlockPart, Observation, split_into_blocks};
use crate::register::{Horizon, Outcome, ReadBounds, Register};
use crate::{NEVER, OperationId, ReadAnomaly, Time, Value};

#[derive(Default)]
pub(crate) struct Volume {
    /// An absent block has always been zero.
    pub blocks: BTreeMap<u64, Block<Register>>,
    /// Outstanding reads and snapshot creations, which keep obsolete versions relevant.
    readers: BTreeMap<OperationId, Horizon>,
    /// Failed and abandoned mutations that may still take effect.
    indeterminate: Vec<(OperationId, Range<u64>)>,
    flushed_before: Time,
    /// The latest interval in which data that was not durable may have been lost.
    power_loss: Range<Time>,
}

impl Volume {
    pub fn begin_mutation(&mut self, id: OperationId, bytes: Range<u64>, value: Value) {
        let oldest_read = self.readers.values().next().copied().unwrap_or(self.get_horizon(id.0));
        self.update_registers(bytes, |register| register.begin_write(id, value, oldest_read));
    }

    pub fn acknowledge_mutation(
        &mut self,
        id: OperationId,
        bytes: Range<u64>,
        is_forced: bool,
        now: Time,
    ) {
        let may_be_lost = id.0 < self.power_loss.end && !is_forced;
        let outcome =
            if may_be_lost { Outcome::Settled } else { Outcome::Acknowledged { is_forced } };
        self.update_registers(bytes, |register| register.end_write(id, outcome, now));
    }

    pub fn abandon_mutation(&mut self, id: OperationId, bytes: Range<u64>, now: Time) {
        self.update_registers(bytes.clone(), |register| {
            register.end_write(id, Outcome::Failed, now)
        });
        self.indeterminate.push((id, bytes));
    }

    pub fn settle_mutations(&mut self, now: Time) {
        for (id, bytes) in std::mem::take(&mut self.indeterminate) {
            self.update_registers(bytes, |register| register.end_write(id, Outcome::Settled, now));
        }
    }

    pub fn acknowledge_flush(&mut self, id: OperationId) {
        // A flush cannot cover writes that may have been lost before its invocation.
        if !self.power_loss.contains(&id.0) {
            self.flushed_before = self.flushed_before.max(id.0);
        }
    }

    pub fn begin_read(&mut self, id: OperationId) {
        self.readers.insert(id, self.get_horizon(id.0));
    }

    /// Returns `None` if a revert has replaced the volume's content since the read began.
    pub fn end_read(&mut self, id: OperationId, now: Time) -> Option<ReadBounds> {
        let invocation = self.readers.remove(&id)?;
        let allows_rollback = id.0 < self.power_loss.end;
        Some(ReadBounds { invocation, completed_at: now, allows_rollback })
    }

    pub fn check_block(
        &mut self,
        block_index: u64,
        observation: &Observation,
        bounds: ReadBounds,
    ) -> Result<(), ReadAnomaly> {
        let block = self.blocks.entry(block_index).or_default();
        // A write takes effect on all of its sectors in a block at once.
        for run in observation.values.chunk_by(Value::eq) {
            if let (Value::Write(id), false) = (run[0], bounds.allows_rollback) {
                for register in block.select_all() {
                    register.record_effect(id, bounds.invocation.time, bounds.completed_at);
                }
            }
        }
        block.select_observed(observation).try_for_each(|(sector, register)| {
            register.check_read(observation.values[sector], &observation.values, bounds)
        })
    }

    pub fn may_be_zero(&mut self, part: BlockPart, bounds: ReadBounds) -> bool {
        self.blocks.get_mut(&part.block).is_none_or(|block| {
            block.select_sectors(part.sectors).iter().all(|register| {
                register.iter_candidates(bounds).any(|version| version.value == Value::Zero)
            })
        })
    }

    pub fn begin_power_loss(&mut self, now: Time) {
        if self.power_loss.end != NEVER {
            self.power_loss = now..NEVER;
        }
    }

    pub fn end_power_loss(&mut self, now: Time) {
        if self.power_loss.end == NEVER {
            self.power_loss.end = now;
            let horizon = self.get_horizon(now);
            let registers = self.blocks.values_mut().flat_map(Block::select_all);
            registers.for_each(|register| register.roll_back(horizon));
        }
    }

    pub fn replace_content(&mut self, blocks: BTreeMap<u64, Block<Register>>) {
        self.blocks = blocks;
        self.readers.clear();
        self.indeterminate.clear();
    }

    fn get_horizon(&self, time: Time) -> Horizon {
        Horizon { time, flushed_before: self.flushed_before }
    }

    fn update_registers(&mut self, bytes: Range<u64>, mut update: impl FnMut(&mut Register)) {
        for part in split_into_blocks(bytes) {
            let block = self.blocks.entry(part.block).or_default();
            block.select_sectors(part.sectors).iter_mut().for_each(&mut update);
        }
    }
}
