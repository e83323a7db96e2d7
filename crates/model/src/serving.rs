//! Writes, flushes, evictions, joins and redials of a serving controller.

use crate::controller::{Controller, PendingWrite, Proposal};
use crate::state::{Continuity, REPLICA_COUNT, Record, Set, Slot, State, require};
use crate::{Action, Protocol, Weakness};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ServingStep {
    /// A replica receives the shard's pending write, or a new one.
    Write {
        shard: usize,
        replica: usize,
    },
    Flush,
    Redial(usize),
    /// Failure detection may be wrong, so any member can be evicted.
    ProposeEviction(usize),
    /// Rebuilds the replica first. An unfinished rebuild keeps its old rank, so it is not a step.
    ProposeJoin(usize),
    ProposeWatermarks,
    StoreProposal,
    LearnOutcome,
}

impl Protocol {
    pub fn list_serving_actions(&self, state: &State, actions: &mut Vec<Action>) {
        use ServingStep::*;
        let slots = [Slot::Owner, Slot::Superseded].into_iter();
        for slot in slots.filter(|slot| state.get_controller(*slot).is_serving()) {
            let controller = state.get_controller(slot);
            let mut add_step = |step| actions.push(Action::Serving(slot, step));
            let required = self.get_required(controller);
            for replica in (required & controller.links).iter() {
                let shards = 0..self.bounds.shard_count.into();
                shards.for_each(|shard| add_step(Write { shard, replica }));
            }
            (required - controller.links).iter().map(Redial).for_each(&mut add_step);
            if controller.links.includes(required) && controller.durable != controller.committed {
                add_step(Flush);
            }
            match controller.proposal {
                Some(Proposal { is_stored: true, .. }) => add_step(LearnOutcome),
                _ if slot == Slot::Superseded => {}
                Some(_) => add_step(StoreProposal),
                None if state.usage.proposal_count == self.bounds.proposal_count => {}
                None => {
                    add_step(ProposeWatermarks);
                    for index in 0..REPLICA_COUNT {
                        let is_member = controller.members.contains(index);
                        add_step(if is_member {
                            ProposeEviction(index)
                        } else {
                            ProposeJoin(index)
                        });
                    }
                }
            }
        }
    }

    pub fn apply_serving_step(
        &self,
        state: &mut State,
        slot: Slot,
        step: ServingStep,
    ) -> Option<()> {
        let controller = &mut state.controllers[slot as usize];
        let members = controller.members;
        match step {
            ServingStep::Write { shard, replica } => {
                if controller.pending[shard].is_none() {
                    require(state.usage.write_count < self.bounds.write_count)?;
                    let id = state.usage.write_count;
                    controller.pending[shard] = Some(PendingWrite { id, holders: Set::default() });
                    state.usage.write_count += 1;
                }
                let write = controller.pending[shard].as_mut()?;
                require(!write.holders.contains(replica))?;
                write.holders.insert(replica);
                state.replicas[replica].held.append_write(shard, write.id);
            }
            ServingStep::Flush => {
                for index in self.get_required(controller).iter() {
                    state.replicas[index].durable = state.replicas[index].held;
                }
                controller.durable = controller.committed;
                state.flushed = state.flushed | controller.committed.list_writes();
            }
            ServingStep::Redial(index) => self.redial_replica(state, slot, index)?,
            ServingStep::ProposeEviction(index) => {
                let survivors = members - Set::from_item(index);
                require(!(survivors & controller.links).is_empty())?;
                propose_members(state, survivors);
            }
            ServingStep::ProposeJoin(index) => {
                require(
                    !controller.has_pending_write() && !(members & controller.links).is_empty(),
                )?;
                self.rebuild_replica(state, index)?;
                propose_members(state, members | Set::from_item(index));
            }
            ServingStep::ProposeWatermarks => {
                require(controller.durable.positions != state.record.watermarks)?;
                propose_members(state, members);
            }
            ServingStep::StoreProposal => {
                let proposal = controller.proposal.as_mut()?;
                (state.record, proposal.is_stored) = (proposal.record, true);
            }
            ServingStep::LearnOutcome => {
                let members = controller.proposal.take()?.record.members;
                controller.members = members;
                let holders =
                    controller.pending.iter_mut().flatten().map(|write| &mut write.holders);
                for set in holders.chain([&mut controller.links, &mut controller.leases]) {
                    *set = *set & members;
                }
            }
        }
        Some(())
    }

    /// Renews every lease and acknowledges every write that can be. Both only add obligations, so
    /// the executions in which they happen later need no separate exploration.
    pub fn deliver_replies(&self, state: &mut State) {
        for slot in [Slot::Owner, Slot::Superseded] {
            let controller = &mut state.controllers[slot as usize];
            if !controller.is_serving() {
                continue;
            }
            let required = self.get_required(controller);
            for index in (required & controller.links).iter() {
                controller.leases.insert(index);
                state.replicas[index].reports_leases = true;
            }
            for (shard, pending) in controller.pending.iter_mut().enumerate() {
                if let Some(write) = pending.take_if(|write| write.holders.includes(required)) {
                    controller.committed.append_write(shard, write.id);
                    state.acknowledged.insert(write.id.into());
                }
            }
        }
    }

    /// The replicas that writes, flushes and leases need.
    pub fn get_required(&self, controller: &Controller) -> Set {
        match self.weakness {
            Some(Weakness::EvictsBeforeCommit) => controller.get_proposed_members(),
            Some(Weakness::AbandonsJoin) => controller.members,
            _ => controller.members | controller.get_proposed_members(),
        }
    }

    fn redial_replica(&self, state: &mut State, slot: Slot, index: usize) -> Option<()> {
        state.open_replica(slot, index)?;
        let (controller, replica) =
            (&mut state.controllers[slot as usize], &mut state.replicas[index]);
        let is_proven = replica.continuity != Continuity::Unproven;
        require(is_proven || self.has_weakness(Weakness::ResumesUnprovenMember))?;
        for (shard, pending) in controller.pending.iter_mut().enumerate() {
            let (held, committed) =
                (replica.held.positions[shard], controller.committed.positions[shard]);
            require(held.epoch == committed.epoch && held >= committed)?;
            if let Some(write) = pending.as_mut().filter(|_| held == committed) {
                write.holders.remove(index);
            }
        }
        replica.continuity = Continuity::Uninterrupted;
        Some(())
    }

    fn rebuild_replica(&self, state: &mut State, index: usize) -> Option<()> {
        state.open_replica(Slot::Owner, index)?;
        let content = state.get_controller(Slot::Owner).committed;
        let replica = &mut state.replicas[index];
        (replica.held, replica.continuity) = (content, Continuity::Uninterrupted);
        if !self.has_weakness(Weakness::JoinsWithoutSync) {
            replica.durable = content;
        }
        Some(())
    }
}

fn propose_members(state: &mut State, members: Set) {
    let controller = &mut state.controllers[Slot::Owner as usize];
    let record = Record { members, watermarks: controller.durable.positions };
    controller.proposal = Some(Proposal { record, is_stored: false });
    state.usage.proposal_count += 1;
}
