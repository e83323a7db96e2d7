//! Commit the owner, fence, wait out the lease, select and commit the members, reconcile, serve.

use crate::controller::{Controller, Phase, Proposal};
use crate::state::{Content, Continuity, Position, Record, Set, Slot, State, require};
use crate::{Action, Protocol, Weakness};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TakeoverStep {
    /// A new controller commits itself as the owner. Of the two others, `survivor` keeps running.
    CommitOwner {
        survivor: Slot,
    },
    /// The owner starts a new epoch, and remembers what it has flushed.
    RestartEpoch,
    /// Fences these replicas, waits out their leases, and selects the healthy set.
    Fence(Set),
    CommitMembers,
    /// Resets a member and copies what it lacks, without a sync.
    Reconcile(usize),
    SyncAndConfirm,
    CommitWatermarks,
}

impl Protocol {
    pub fn list_takeover_actions(&self, state: &State, actions: &mut Vec<Action>) {
        use TakeoverStep::*;
        let mut add_step = |step| actions.push(Action::Takeover(step));
        let owner = state.get_controller(Slot::Owner);
        if state.usage.takeover_count < self.bounds.takeover_count {
            if owner.is_serving() {
                add_step(CommitOwner { survivor: Slot::Owner });
                add_step(RestartEpoch);
            }
            if !owner.is_serving() || state.get_controller(Slot::Superseded).is_serving() {
                add_step(CommitOwner { survivor: Slot::Superseded });
            }
        }
        match owner.phase {
            Phase::Fencing if owner.proposal.is_some() => add_step(CommitMembers),
            Phase::Fencing => Set::iter_replica_subsets().map(Fence).for_each(add_step),
            Phase::Reconciling => {
                let unreconciled =
                    owner.links.filter(|index| state.replicas[index].held != owner.committed);
                unreconciled.iter().map(Reconcile).for_each(&mut add_step);
                if unreconciled.is_empty() && owner.links == owner.members {
                    add_step(SyncAndConfirm);
                }
            }
            Phase::Reconciled => add_step(CommitWatermarks),
            Phase::Serving | Phase::Stopped => {}
        }
    }

    pub fn apply_takeover_step(&self, state: &mut State, step: TakeoverStep) -> Option<()> {
        let owner = &mut state.controllers[Slot::Owner as usize];
        let successor =
            Controller { phase: Phase::Fencing, epoch: owner.epoch + 1, ..Default::default() };
        match step {
            TakeoverStep::CommitOwner { survivor } => {
                state.controllers = [successor, *state.get_controller(survivor)];
                state.usage.takeover_count += 1;
            }
            TakeoverStep::RestartEpoch => {
                *owner = Controller { durable: owner.durable, ..successor };
                state.usage.takeover_count += 1;
            }
            TakeoverStep::Fence(reached) => self.fence_replicas(state, reached)?,
            TakeoverStep::CommitMembers => state.record = owner.proposal.take()?.record,
            TakeoverStep::Reconcile(index) => state.replicas[index].held = owner.committed,
            TakeoverStep::SyncAndConfirm => {
                owner.phase = Phase::Reconciled;
                for index in owner.members.iter() {
                    let replica = &mut state.replicas[index];
                    (replica.durable, replica.continuity) =
                        (replica.held, Continuity::Uninterrupted);
                }
            }
            TakeoverStep::CommitWatermarks => {
                state.record.watermarks = owner.committed.positions;
                // A controller that remembers a flush owes it whatever happened to the disks.
                state.flushed = state.flushed | owner.durable.list_writes();
                (owner.phase, owner.durable) = (Phase::Serving, owner.committed);
            }
        }
        Some(())
    }

    fn fence_replicas(&self, state: &mut State, reached: Set) -> Option<()> {
        let old_links = state.get_controller(Slot::Superseded).links;
        for index in reached.iter() {
            state.open_replica(Slot::Owner, index)?;
            if state.replicas[index].reports_leases && !self.has_weakness(Weakness::SkipsLeaseWait)
            {
                state.controllers[Slot::Superseded as usize].leases.remove(index);
            }
        }
        if self.has_weakness(Weakness::KeepsFencedLink) {
            state.controllers[Slot::Superseded as usize].links = old_links;
        }
        let mut owner = Controller { links: Set::default(), ..*state.get_controller(Slot::Owner) };
        match self.select_members(state, reached) {
            None => {}
            Some(members) if members == state.record.members => {
                (owner.phase, owner.members, owner.links) = (Phase::Reconciling, members, members);
                owner.committed = self.select_content(state)?;
            }
            Some(members) => {
                let record = Record { members, ..state.record };
                owner.proposal = Some(Proposal { record, is_stored: false });
            }
        }
        state.controllers[Slot::Owner as usize] = owner;
        Some(())
    }

    fn select_members(&self, state: &State, reached: Set) -> Option<Set> {
        let get_content = |index: usize| state.replicas[index].held;
        let current = reached.filter(|index| {
            get_content(index).reaches(state.get_controller(Slot::Owner).durable.positions)
                && (get_content(index).reaches(state.record.watermarks)
                    || self.has_weakness(Weakness::IgnoresWatermark))
        });
        let members = current & state.record.members;
        let count_members = |least| {
            members.iter().filter(|index| state.replicas[*index].continuity >= least).count()
        };
        let may_omit_members = count_members(Continuity::Uninterrupted) >= 1
            || count_members(Continuity::ProcessCrash) >= 2
            || self.has_weakness(Weakness::TrustsRestartedReplica);
        require(
            !members.is_empty() && (may_omit_members || reached.includes(state.record.members)),
        )?;

        let list_positions =
            |shard| members.iter().map(move |index| get_content(index).positions[shard]);
        let highest =
            std::array::from_fn(|shard: usize| list_positions(shard).max().unwrap_or_default());
        let ahead = (current - members).filter(|index| {
            let content = get_content(index);
            content.positions.into_iter().zip(highest).any(|(own, other)| own > other)
                && (content.reaches(highest)
                    || self.has_weakness(Weakness::AdoptsPartlyAheadReplica))
        });
        Some(members | ahead)
    }

    /// Sequences are compared only within an epoch, so the model restarts them at 0.
    fn select_content(&self, state: &State) -> Option<Content> {
        let mut content = Content::default();
        content
            .positions
            .fill(Position { epoch: state.get_controller(Slot::Owner).epoch, sequence: 0 });
        for (shard, writes) in content.writes.iter_mut().enumerate() {
            let members = state.record.members.iter().map(|index| state.replicas[index].held);
            let source = match self.has_weakness(Weakness::IgnoresRank) {
                true => members.min_by_key(|member| member.positions[shard]),
                false => members.max_by_key(|member| member.positions[shard]),
            };
            *writes = source?.writes[shard];
        }
        Some(content)
    }
}
