//! Commit the owner, fence, select and commit the members, reconcile, serve.

use crate::content::{Content, Position};
use crate::controller::{Controller, PendingWrite, Phase, Proposal};
use crate::metadata::{Mode, Record};
use crate::selection::{Exclusion, Selector};
use crate::set::Set;
use crate::state::{Slot, State, require};
use crate::{Action, Protocol, Weakness};

/// Bounds the revisions of one takeover, which could evict and adopt the same replica for ever.
const MAX_SELECTION_COUNT: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TakeoverStep {
    /// A new controller commits itself as the owner. Of the two others, `survivor` keeps running.
    CommitOwner {
        survivor: Slot,
        has_high_id: bool,
    },
    /// The owner starts a new epoch with its flushed positions as watermarks, and remembers what it has acknowledged.
    RestartEpoch,
    /// Fences these replicas, and selects the healthy set. A possible loss is proposed first.
    Fence(Set, Exclusion),
    CommitProposal,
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
                for reached in self.get_replicas().iter_subsets() {
                    add_step(Fence(reached, Exclusion::None));
                    for index in (reached & owner.record.members).iter() {
                        add_step(Fence(reached, Exclusion::Blocked(index)));
                        add_step(Fence(reached, Exclusion::Protected(index)));
                    }
                }
            }
            Phase::Fencing if can_commit => add_step(CommitProposal),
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
                state.metadata.record.watermarks = durable.positions;
                state.controllers[Slot::Owner as usize] =
                    Controller { previous, released, durable, ..self.commit_owner(state, false) };
            }
            TakeoverStep::Fence(reached, exclusion) => {
                self.fence_replicas(state, reached, exclusion)?
            }
            TakeoverStep::CommitProposal => {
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

    fn fence_replicas(&self, state: &mut State, reached: Set, exclusion: Exclusion) -> Option<()> {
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
        let selector = Selector::new(self, state, reached);
        let selection = selector.select_members(exclusion);
        if let Some(members) = selection {
            let mut record = owner.record;
            let is_proven;
            (is_proven, owner.proven_ranks) = selector.check_proofs(members);
            let skips_flag =
                owner.has_served() && self.has_weakness(Weakness::OwnerSkipsPossibleLoss);
            let may_refute = !owner.unproven_members.is_empty()
                || self.has_weakness(Weakness::LaterEpochRefutesLoss);
            // The product commits them separately, and uses them only beside a damaged member.
            if !record.awaited.is_empty() && !selector.is_recovered_set_current() {
                record.flush_bounds = record.flush_bounds.or(selector.list_flush_bounds());
            }
            if !record.may_lack_writes && !is_proven && !skips_flag {
                (record.may_lack_writes, owner.unproven_members) = (true, record.members);
            } else if record.may_lack_writes && is_proven && may_refute {
                record.may_lack_writes = false;
            } else if !record.awaited.is_empty() && selector.is_recovered_set_current() {
                record.awaited = Set::default();
            } else {
                // A failed reconciliation can leave a member incomplete, and it is then not adopted again.
                record.awaited = record.awaited - (record.members - members);
                record.members = members;
            }
            if record == owner.record {
                (owner.phase, owner.links) = (Phase::Reconciling, members);
                (owner.unproven_members, owner.proven_ranks) = Default::default();
                owner.committed = self.select_content(state, &owner.record)?;
            } else {
                require(owner.record.revision < MAX_SELECTION_COUNT)?;
                let record = self.revise_record(record);
                owner.proposal = Some(Proposal { record, is_stored: false });
            }
        }
        state.controllers[Slot::Owner as usize] = owner;
        // The case without evidence: old metadata, and no reachable node or live controller knows better.
        if selection.is_some() && !has_evidence && state.metadata.mode == Mode::RolledBack {
            state.accept_loss();
            state.client_writes = Set::default();
            state.metadata.mode = Mode::Current;
            state.controllers[Slot::Superseded as usize] = Controller::default();
        }
        Some(())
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
        owner.record = self.revise_record(Record {
            watermarks,
            awaited: Set::default(),
            flush_bounds: None,
            ..owner.record
        });
        if !owner.has_served() {
            let Record { may_lack_writes, is_synced, is_revoked, .. } = &mut owner.record;
            *is_revoked |= *may_lack_writes
                && !*is_synced
                && !self.has_weakness(Weakness::IgnoresPossibleLoss);
            *may_lack_writes = false;
            *is_synced &= self.has_weakness(Weakness::KeepsCleanStop);
        }
        // A controller that remembers a flush owes it whatever happened to the disks.
        state.flushed = state.flushed | (owner.durable.list_writes() & state.acknowledged);
        for (shard, previous) in owner.previous.writes.iter_mut().enumerate() {
            let lost = released.writes[shard] - committed.writes[shard];
            if !lost.is_empty() && !self.has_weakness(Weakness::SkipsRevocation) {
                (*previous, state.has_revoked_export) = (*previous - lost, true);
                owner.record.is_revoked = true;
            }
            let ids = *previous - released.writes[shard] - committed.writes[shard];
            if !ids.is_empty() && !self.has_weakness(Weakness::SkipsRetainedWrites) {
                owner.pending[shard] = Some(PendingWrite { ids, holders: Set::default() });
            }
        }
        state.metadata.record = owner.record;
        (owner.phase, owner.released_holders) = (Phase::Serving, owner.record.members);
        (owner.released, owner.durable) = (committed, committed);
    }
}
