//! Writes, flushes, evictions, joins and redials of a serving controller.

use crate::controller::{Controller, PendingWrite, Proposal};
use crate::metadata::{Mode, Record};
use crate::set::Set;
use crate::state::{Continuity, Slot, State, require};
use crate::{Action, Protocol, Weakness};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ServingStep {
    /// A replica receives the shard's pending write, or a new one.
    Write {
        shard: usize,
        replica: usize,
    },
    Flush,
    /// A member syncs by itself, and reports that.
    Sync(usize),
    Redial(usize),
    /// Failure detection may be wrong, so any member can be evicted.
    ProposeEviction(usize),
    /// Rebuilds the replica first. An unfinished rebuild keeps its old rank, so it is not a step.
    ProposeJoin(usize),
    ProposeWatermarks,
    /// The owner has restored the writes that its own takeover found missing.
    ProposeRestoration,
    /// The owner commits that every member has synced every write, and ends.
    StopCleanly,
    StoreProposal,
    /// A controller of release 0.5.0 does not wait for [`Self::HoldRecord`].
    LearnOutcome {
        is_previous_release: bool,
    },
    /// A member reports that it holds the record of a removal.
    HoldRecord(usize),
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
            (controller.unrecorded_members & controller.links)
                .iter()
                .map(HoldRecord)
                .for_each(&mut add_step);
            if slot == Slot::Owner {
                (controller.record.members & controller.links)
                    .iter()
                    .map(Sync)
                    .for_each(&mut add_step);
            }
            if controller.links.includes(required)
                && !controller.is_restoring()
                && controller.durable != controller.committed
            {
                add_step(Flush);
            }
            if slot == Slot::Owner
                && controller.proposal.is_none()
                && controller.record.may_lack_writes
                && (!controller.is_restoring()
                    || self.has_weakness(Weakness::ClearsLossBeforeRestoration))
            {
                add_step(ProposeRestoration);
            }
            match controller.proposal {
                Some(Proposal { is_stored: true, .. }) => {
                    add_step(LearnOutcome { is_previous_release: false });
                    if self.has_restores() && controller.has_pending_write() {
                        add_step(LearnOutcome { is_previous_release: true });
                    }
                }
                _ if slot == Slot::Superseded => {}
                Some(_) => add_step(StoreProposal),
                None if state.usage.proposal_count == self.bounds.proposal_count => {}
                None => {
                    add_step(ProposeWatermarks);
                    add_step(StopCleanly);
                    for index in self.get_replicas().iter() {
                        let is_member = controller.record.members.contains(index);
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
        let members = controller.record.members;
        match step {
            ServingStep::Write { shard, replica } => {
                if controller.pending[shard].is_none() {
                    require(state.usage.write_count < self.bounds.write_count)?;
                    let ids = Set::from_item(state.usage.write_count.into());
                    controller.pending[shard] = Some(PendingWrite { ids, holders: Set::default() });
                    state.shard_writes[shard] = state.shard_writes[shard] | ids;
                    state.usage.write_count += 1;
                }
                let write = controller.pending[shard].as_mut()?;
                require(!write.holders.contains(replica))?;
                write.holders.insert(replica);
                state.replicas[replica].held.content.append_writes(shard, write.ids);
                self.deliver_record_copy(state, slot, replica);
            }
            ServingStep::Flush => {
                controller.durable = controller.committed;
                state.flushed = state.flushed | controller.committed.list_writes();
                self.get_required(controller)
                    .iter()
                    .for_each(|index| sync_replica(state, slot, index));
            }
            ServingStep::Sync(index) => {
                // The reboot that keeps the unsynced writes covers a sync that tells the controller nothing.
                require(
                    controller.released != controller.committed
                        || !controller.released_holders.contains(index),
                )?;
                sync_replica(state, slot, index);
            }
            ServingStep::Redial(index) => self.redial_replica(state, slot, index)?,
            ServingStep::ProposeEviction(index) => {
                let survivors = members - Set::from_item(index);
                require(!(survivors & controller.links).is_empty())?;
                require(
                    !(survivors & controller.released_holders).is_empty()
                        || self.has_weakness(Weakness::EvictsSoleDurableMember),
                )?;
                self.propose_members(state, survivors);
            }
            ServingStep::ProposeJoin(index) => {
                require(
                    !controller.has_pending_write() && !(members & controller.links).is_empty(),
                )?;
                self.rebuild_replica(state, index)?;
                self.propose_members(state, members | Set::from_item(index));
            }
            ServingStep::ProposeWatermarks => {
                require(controller.durable.positions != controller.record.watermarks)?;
                self.propose_members(state, members);
            }
            ServingStep::ProposeRestoration => {
                let record =
                    self.revise_record(Record { may_lack_writes: false, ..controller.record });
                controller.proposal = Some(Proposal { record, is_stored: false });
            }
            ServingStep::StopCleanly => {
                require(
                    !controller.has_pending_write() && controller.record == state.metadata.record,
                )?;
                require(
                    controller.durable == controller.committed
                        || self.has_weakness(Weakness::StopsWithoutSync),
                )?;
                let watermarks = controller.durable.positions;
                state.metadata.record =
                    self.revise_record(Record { watermarks, is_synced: true, ..controller.record });
                *controller = Controller::default();
                state.usage.proposal_count += 1;
            }
            ServingStep::StoreProposal => {
                let proposal = controller.proposal.as_mut()?;
                require(
                    state.metadata.record == controller.record
                        || state.metadata.mode == Mode::Recovering,
                )?;
                (state.metadata.record, proposal.is_stored) = (proposal.record, true);
            }
            ServingStep::LearnOutcome { is_previous_release } => {
                controller.record = controller.proposal.take()?.record;
                if self.has_restores()
                    && !controller.record.members.includes(members)
                    && controller.has_pending_write()
                    && !self.has_weakness(Weakness::AcknowledgesBeforeRecord)
                {
                    match is_previous_release {
                        true => state.has_previous_release = true,
                        false => controller.unrecorded_members = controller.record.members,
                    }
                }
                let Controller {
                    record, links, confirmed, synced, released_holders, pending, ..
                } = controller;
                let holders = pending.iter_mut().flatten().map(|write| &mut write.holders);
                for set in holders.chain([links, confirmed, synced, released_holders]) {
                    *set = *set & record.members;
                }
            }
            ServingStep::HoldRecord(index) => {
                controller.unrecorded_members.remove(index);
                state.replicas[index].held.barrier_count += 1;
                self.deliver_record_copy(state, slot, index);
            }
        }
        Some(())
    }

    /// Acknowledges every write and answers every ping that can be. Both only add obligations, so the
    /// executions in which they happen later need no separate exploration.
    pub fn deliver_replies(&self, state: &mut State) {
        let previous = state.acknowledged;
        let controllers = state.controllers.iter_mut();
        for controller in controllers.filter(|controller| controller.unrecorded_members.is_empty())
        {
            let required = self.get_required(controller);
            for (shard, pending) in controller.pending.iter_mut().enumerate() {
                if let Some(write) = pending.take_if(|write| write.holders.includes(required)) {
                    controller.committed.append_writes(shard, write.ids);
                    (controller.synced, state.acknowledged) =
                        (Set::default(), state.acknowledged | write.ids);
                    state.client_writes = state.client_writes | write.ids;
                }
            }
        }
        let starts_round =
            state.acknowledged != previous && !self.has_weakness(Weakness::AcceptsEarlierPing);
        for controller in state.controllers.iter_mut().filter(|controller| controller.is_serving())
        {
            let earlier = if starts_round { Set::default() } else { controller.confirmed };
            controller.confirmed = earlier | (self.get_required(controller) & controller.links);
            if controller.committed.list_writes().includes(controller.previous.list_writes()) {
                controller.previous = Default::default();
            }
        }
    }

    /// The replicas that writes, flushes and reads need.
    pub fn get_required(&self, controller: &Controller) -> Set {
        match self.weakness {
            Some(Weakness::EvictsBeforeCommit) => controller.get_proposed_members(),
            Some(Weakness::AbandonsJoin) => controller.record.members,
            _ => controller.record.members | controller.get_proposed_members(),
        }
    }

    /// A copy arrives as late as its link allows: with the next change of the replica's data.
    pub fn deliver_record_copy(&self, state: &mut State, slot: Slot, index: usize) {
        if self.has_restores() {
            state.replicas[index].held.record_copy = state.get_controller(slot).record;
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
                (replica.held.content.positions[shard], controller.committed.positions[shard]);
            require(held.epoch == committed.epoch && held >= committed)?;
            if let Some(write) = pending.as_mut().filter(|_| held == committed) {
                write.holders.remove(index);
            }
        }
        replica.confirm_content();
        Some(())
    }

    fn rebuild_replica(&self, state: &mut State, index: usize) -> Option<()> {
        require(!self.is_contradicted(
            &state.get_controller(Slot::Owner).record,
            &state.replicas[index].held,
        ))?;
        state.open_replica(Slot::Owner, index)?;
        self.deliver_record_copy(state, Slot::Owner, index);
        let (owner, replica) =
            (&mut state.controllers[Slot::Owner as usize], &mut state.replicas[index]);
        replica.is_placed = self.has_restores();
        let old = std::mem::replace(&mut replica.held.content, owner.committed);
        // A rebuild copies nothing to a store that is at the position of its source.
        for (shard, writes) in replica.held.content.writes.iter_mut().enumerate() {
            if old.positions[shard] == owner.committed.positions[shard] {
                *writes = old.writes[shard];
            }
        }
        if !self.has_weakness(Weakness::JoinsWithoutSync) {
            replica.sync_disk();
        }
        replica.confirm_content();
        owner.released_holders.insert(index);
        Some(())
    }

    fn propose_members(&self, state: &mut State, members: Set) {
        let owner = &mut state.controllers[Slot::Owner as usize];
        let record = self.revise_record(Record {
            members,
            watermarks: owner.durable.positions,
            ..owner.record
        });
        owner.proposal = Some(Proposal { record, is_stored: false });
        state.usage.proposal_count += 1;
    }
}

fn sync_replica(state: &mut State, slot: Slot, index: usize) {
    state.replicas[index].sync_disk();
    let controller = &mut state.controllers[slot as usize];
    if controller.released == controller.committed {
        return controller.released_holders.insert(index);
    }
    controller.synced.insert(index);
    let members = controller.record.members;
    if (controller.synced & members).iter().count() >= members.iter().count().min(2) {
        controller.released = controller.committed;
        controller.released_holders = std::mem::take(&mut controller.synced);
    }
}
