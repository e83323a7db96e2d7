//! Commit the owner, fence, select and commit the members, reconcile, serve.

use crate::content::{Content, Position};
use crate::controller::{Controller, PendingWrite, Phase, Proposal};
use crate::metadata::{Mode, Record};
use crate::set::Set;
use crate::state::{Continuity, Slot, State, require};
use crate::{Action, Protocol, Weakness};

/// Bounds the revisions of one takeover, which could evict and adopt the same replica for ever.
const MAX_SELECTION_COUNT: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TakeoverStep {
    /// A new controller commits itself as the owner. Of the two others, `survivor` keeps running.
    CommitOwner {
        survivor: Slot,
        has_high_id: bool,
    },
    /// The owner starts a new epoch, and remembers what it has acknowledged.
    RestartEpoch,
    /// Fences these replicas, and selects the healthy set.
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
        let (owner, metadata) = (state.get_controller(Slot::Owner), &state.metadata);
        if metadata.mode == Mode::Recovering && !self.has_weakness(Weakness::SkipsRecoveryMode) {
            return;
        }
        let can_commit = owner.record == metadata.record;
        if state.usage.takeover_count < self.bounds.takeover_count {
            for has_high_id in
                [false].into_iter().chain((metadata.mode == Mode::RolledBack).then_some(true))
            {
                if owner.is_serving() {
                    add_step(CommitOwner { survivor: Slot::Owner, has_high_id });
                }
                if !owner.is_serving() || state.get_controller(Slot::Superseded).is_serving() {
                    add_step(CommitOwner { survivor: Slot::Superseded, has_high_id });
                }
            }
            if owner.is_serving() && !owner.is_restoring() && can_commit {
                add_step(RestartEpoch);
            }
        }
        match owner.phase {
            Phase::Fencing if owner.proposal.is_none() => {
                Set::iter_replica_subsets().map(Fence).for_each(add_step)
            }
            Phase::Fencing if can_commit => add_step(CommitMembers),
            Phase::Reconciling => {
                let unreconciled = owner
                    .links
                    .filter(|index| state.replicas[index].held.content != owner.committed);
                unreconciled.iter().map(Reconcile).for_each(&mut add_step);
                if unreconciled.is_empty() && owner.links == owner.record.members {
                    add_step(SyncAndConfirm);
                }
            }
            Phase::Reconciled if can_commit => add_step(CommitWatermarks),
            _ => {}
        }
    }

    pub fn apply_takeover_step(&self, state: &mut State, step: TakeoverStep) -> Option<()> {
        let owner = &mut state.controllers[Slot::Owner as usize];
        match step {
            TakeoverStep::CommitOwner { survivor, has_high_id } => {
                state.controllers =
                    [self.commit_owner(state, has_high_id), *state.get_controller(survivor)];
            }
            TakeoverStep::RestartEpoch => {
                let Controller { committed: previous, released, durable, .. } = *owner;
                state.controllers[Slot::Owner as usize] =
                    Controller { previous, released, durable, ..self.commit_owner(state, false) };
            }
            TakeoverStep::Fence(reached) => self.fence_replicas(state, reached)?,
            TakeoverStep::CommitMembers => {
                owner.record = owner.proposal.take()?.record;
                state.metadata.record = owner.record;
            }
            TakeoverStep::Reconcile(index) => {
                state.replicas[index].held.content = owner.committed;
                self.deliver_record_copy(state, Slot::Owner, index);
            }
            TakeoverStep::SyncAndConfirm => {
                owner.phase = Phase::Reconciled;
                for index in owner.record.members.iter() {
                    state.replicas[index].sync_disk();
                    state.replicas[index].confirm_content();
                }
            }
            TakeoverStep::CommitWatermarks => self.start_serving(state),
        }
        Some(())
    }

    fn commit_owner(&self, state: &mut State, has_high_id: bool) -> Controller {
        state.usage.takeover_count += 1;
        let record = self.begin_epoch(state, state.metadata.record.epoch, has_high_id);
        Controller { phase: Phase::Fencing, record, ..Default::default() }
    }

    fn fence_replicas(&self, state: &mut State, reached: Set) -> Option<()> {
        let mut owner = *state.get_controller(Slot::Owner);
        let old_links = state.get_controller(Slot::Superseded).links;
        let has_evidence = reached
            .iter()
            .any(|index| self.is_contradicted(&owner.record, &state.replicas[index].held));
        require(!has_evidence || self.has_weakness(Weakness::IgnoresNewerEvidence))?;
        reached.iter().try_for_each(|index| state.open_replica(Slot::Owner, index))?;
        if self.has_weakness(Weakness::KeepsFencedLink) {
            state.controllers[Slot::Superseded as usize].links = old_links;
        }
        let selection = self.select_members(state, reached);
        match selection {
            None => {}
            Some(members) if members == owner.record.members => {
                (owner.phase, owner.links) = (Phase::Reconciling, members);
                owner.committed = self.select_content(state, &owner.record)?;
            }
            Some(members) => {
                require(owner.record.revision < MAX_SELECTION_COUNT)?;
                let record = self.revise_record(Record { members, ..owner.record });
                owner.proposal = Some(Proposal { record, is_stored: false });
            }
        }
        state.controllers[Slot::Owner as usize] = owner;
        // The case without evidence: old metadata, and no reachable node or live controller knows better.
        if selection.is_some() && !has_evidence && state.metadata.mode == Mode::RolledBack {
            state.accept_loss();
            state.metadata.mode = Mode::Current;
            state.controllers[Slot::Superseded as usize] = Controller::default();
        }
        Some(())
    }

    fn select_members(&self, state: &State, reached: Set) -> Option<Set> {
        let owner = state.get_controller(Slot::Owner);
        let (members, has_served) = (owner.record.members, owner.released != Content::default());
        let get_rank =
            |index: usize, shard: usize| state.replicas[index].held.content.positions[shard];
        let find_best = |set: Set, shard| set.iter().max_by_key(|index| get_rank(*index, shard));
        let list_current = |shard: usize| {
            reached.filter(|index| {
                let rank = get_rank(index, shard);
                rank >= owner.durable.positions[shard]
                    && (rank >= owner.record.watermarks[shard]
                        || self.has_weakness(Weakness::IgnoresWatermark))
                    && (rank >= state.replicas[index].witness[shard]
                        || self.has_weakness(Weakness::IgnoresDurableWitness))
            })
        };
        let list_proven = |least| members.filter(|index| state.replicas[index].continuity >= least);
        let shards = 0..usize::from(self.bounds.shard_count);
        let may_omit_members = shards.clone().all(|shard| {
            let current = list_current(shard);
            let needed = if self.has_weakness(Weakness::TrustsRetainedWrites) {
                owner.released
            } else {
                owner.previous
            };
            (has_served
                && (current & members)
                    .iter()
                    .any(|index| get_rank(index, shard) >= needed.positions[shard]))
                || !(current & list_proven(Continuity::Uninterrupted)).is_empty()
                || (current & list_proven(Continuity::ProcessCrash)).iter().count() >= 2
        });
        require(
            reached.includes(members)
                || may_omit_members
                || self.has_weakness(Weakness::TrustsRestartedReplica),
        )?;

        require(reached.includes(owner.record.awaited))?;
        let is_ahead = |index: usize| {
            let mut pairs = shards.clone().map(|shard| {
                let best = find_best(list_current(shard) & members, shard);
                (
                    get_rank(index, shard),
                    best.map_or(Position::default(), |best| get_rank(best, shard)),
                )
            });
            pairs.clone().any(|(own, best)| own > best)
                && (pairs.all(|(own, best)| own.epoch == best.epoch && own >= best)
                    || self.has_weakness(Weakness::AdoptsPartlyAheadReplica))
        };
        let whole = shards.clone().fold(reached, |set, shard| set & list_current(shard));
        let whole = whole.filter(|index| members.contains(index) || is_ahead(index));
        let mut selected = whole;
        for shard in shards {
            let current = list_current(shard);
            let best = find_best(current & members, shard)
                .or(find_best(current, shard).filter(|_| has_served))?;
            let equal = members.filter(|index| get_rank(index, shard) == get_rank(best, shard));
            if (whole & (list_proven(Continuity::ProcessCrash) | equal)).is_empty() {
                selected.insert(best);
            }
        }
        Some(selected)
    }

    fn select_content(&self, state: &State, record: &Record) -> Option<Content> {
        let mut content = Content::default();
        content.positions.fill(Position { epoch: record.epoch, sequence: 0 });
        for shard in 0..self.bounds.shard_count.into() {
            let contents = record.members.iter().map(|index| state.replicas[index].held.content);
            let source = match self.has_weakness(Weakness::IgnoresRank) {
                true => contents.min_by_key(|member| member.positions[shard]),
                false => contents.max_by_key(|member| member.positions[shard]),
            }?;
            content.writes[shard] = source.writes[shard];
        }
        Some(content)
    }

    fn start_serving(&self, state: &mut State) {
        let owner = &mut state.controllers[Slot::Owner as usize];
        let Controller { committed, released, .. } = *owner;
        let watermarks = committed.positions;
        owner.record =
            self.revise_record(Record { watermarks, awaited: Set::default(), ..owner.record });
        state.metadata.record = owner.record;
        // A controller that remembers a flush owes it whatever happened to the disks.
        state.flushed = state.flushed | (owner.durable.list_writes() & state.acknowledged);
        for (shard, previous) in owner.previous.writes.iter_mut().enumerate() {
            let lost = released.writes[shard] - committed.writes[shard];
            if !lost.is_empty() && !self.has_weakness(Weakness::SkipsRevocation) {
                (*previous, state.has_revoked_export) = (*previous - lost, true);
            }
            let ids = *previous - released.writes[shard] - committed.writes[shard];
            if !ids.is_empty() && !self.has_weakness(Weakness::SkipsRetainedWrites) {
                owner.pending[shard] = Some(PendingWrite { ids, holders: Set::default() });
            }
        }
        (owner.phase, owner.released_holders) = (Phase::Serving, owner.record.members);
        (owner.released, owner.durable) = (committed, committed);
    }
}
