//! Which replicas a takeover starts from, and whether they provably have every acknowledged write.

use crate::content::{Content, Position, Positions};
use crate::controller::Controller;
use crate::metadata::Record;
use crate::set::Set;
use crate::state::{Continuity, Slot, State, require};
use crate::{Protocol, Weakness};

/// The reached members that a takeover leaves out after a failed reconciliation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exclusion {
    None,
    /// This member is selected only if a shard needs it.
    Blocked(usize),
    /// Likewise, and lost marks would then overwrite its data. A single member is selected if one suffices.
    Protected(usize),
}

/// What the owner knows once it has fenced the `reached` replicas.
pub struct Selector<'a> {
    protocol: &'a Protocol,
    state: &'a State,
    owner: &'a Controller,
    reached: Set,
}

impl<'a> Selector<'a> {
    pub fn new(protocol: &'a Protocol, state: &'a State, reached: Set) -> Self {
        Self { protocol, state, owner: state.get_controller(Slot::Owner), reached }
    }

    pub fn select_members(&self, exclusion: Exclusion) -> Option<Set> {
        let members = self.owner.record.members;
        require(
            self.reached.includes(members)
                || self.iter_shards().all(|shard| self.may_omit_members(shard))
                || self.protocol.has_weakness(Weakness::TrustsRestartedReplica),
        )?;
        require(self.reached.includes(self.owner.record.awaited))?;
        let mut whole = (self.iter_shards())
            .fold(self.reached, |set, shard| set & self.list_current(shard))
            .filter(|index| members.contains(index) || self.is_ahead(index));
        if let Exclusion::Blocked(index) | Exclusion::Protected(index) = exclusion {
            whole.remove(index);
        }
        let mut selected = whole;
        for shard in self.iter_shards() {
            let current = self.list_current(shard);
            let best = (self.find_best(current & members, shard))
                .or(self.find_best(current, shard).filter(|_| self.owner.has_served()))?;
            if !(whole & members).iter().any(|index| self.can_replace(index, best, shard)) {
                selected.insert(best);
            }
        }
        let has_awaited_adoption = !((selected - members) & self.owner.record.awaited).is_empty();
        let is_protected = selected.iter().any(|index| exclusion == Exclusion::Protected(index))
            && (!has_awaited_adoption
                || self.protocol.has_weakness(Weakness::SingleMemberReplacesAdopted));
        let get_assurance =
            |index: &usize| self.iter_shards().map(|shard| self.get_assurance(*index, shard)).min();
        let sufficient = members.iter().filter(|index| is_protected && self.is_sufficient(*index));
        Some(sufficient.max_by_key(get_assurance).map_or(selected, Set::from_item))
    }

    /// Whether `selected` provably has every acknowledged write. Also returns [`Controller::proven_ranks`].
    pub fn check_proofs(&self, selected: Set) -> (bool, Option<Positions>) {
        let Controller { record, unproven_members, proven_ranks, .. } = *self.owner;
        let has_weakness = |weakness| self.protocol.has_weakness(weakness);
        let members = match record.may_lack_writes {
            true if has_weakness(Weakness::AdoptedReplicaRefutesLoss) => record.members,
            true if !has_weakness(Weakness::LaterEpochRefutesLoss) => unproven_members,
            _ => record.members,
        };
        let is_set_known = record.awaited.is_empty()
            || self.have_continuity(members)
            || has_weakness(Weakness::TrustsRecoveredMember);
        let proven_ranks = (is_set_known && !self.owner.has_served() && !record.may_lack_writes)
            .then(|| self.list_proven_ranks().or(proven_ranks))
            .flatten();
        let reaches_ranks = |ranks: Positions| {
            self.iter_shards().all(|shard| {
                let current = self.list_current(shard) & record.members & selected;
                current.iter().any(|index| self.get_rank(index, shard) >= ranks[shard])
            })
        };
        let is_proven = (is_set_known && self.has_acknowledged_writes(members & selected))
            || proven_ranks.is_some_and(reaches_ranks);
        (is_proven, proven_ranks)
    }

    /// Present if the members of a recovered record prove that no write was flushed without one of them.
    pub fn list_flush_bounds(&self) -> Option<Positions> {
        let Record { members, may_lack_writes, .. } = self.owner.record;
        let has_confirmed_record =
            |index: usize| self.state.replicas[index].held.record_copy.awaited.is_empty();
        let is_proven = !may_lack_writes
            && !self.state.has_previous_release
            && !self.has_unproven_successor(members)
            && self.iter_shards().all(|shard| self.list_current(shard).includes(members))
            && members.iter().all(has_confirmed_record);
        self.list_proven_ranks().filter(|_| is_proven)
    }

    /// Whether they prove the same for acknowledged writes.
    pub fn is_recovered_set_current(&self) -> bool {
        self.list_flush_bounds().is_some() && self.have_continuity(self.owner.record.members)
    }

    fn have_continuity(&self, members: Set) -> bool {
        members.iter().all(|index| self.has_acknowledged_writes(Set::from_item(index)))
            && !self.has_unproven_successor(members)
    }

    /// Whether an awaited replica may have replaced `members`, and lost writes since.
    fn has_unproven_successor(&self, members: Set) -> bool {
        let mut others = (self.owner.record.awaited - members).iter();
        others.any(|index| self.state.replicas[index].continuity == Continuity::Unproven)
            && !self.protocol.has_weakness(Weakness::IgnoresUnprovenSuccessor)
    }

    fn has_acknowledged_writes(&self, replicas: Set) -> bool {
        self.iter_shards().all(|shard| {
            let proven = match self.owner.has_served() {
                true => self.list_reaching(&self.owner.previous, shard),
                false => self.list_proven(Continuity::ProcessCrash),
            };
            !(proven & replicas & self.list_current(shard)).is_empty()
        })
    }

    /// For each shard, the lowest rank of a member that proves its continuity.
    fn list_proven_ranks(&self) -> Option<Positions> {
        let mut ranks = Positions::default();
        for shard in self.iter_shards() {
            let proven = self.list_current(shard) & self.list_proven(Continuity::ProcessCrash);
            ranks[shard] = proven.iter().map(|index| self.get_rank(index, shard)).min()?;
        }
        Some(ranks)
    }

    fn may_omit_members(&self, shard: usize) -> bool {
        let current = self.list_current(shard) & self.owner.record.members;
        let needed = match self.protocol.has_weakness(Weakness::TrustsRetainedWrites) {
            true => &self.owner.released,
            false => &self.owner.previous,
        };
        (self.owner.has_served() && !(current & self.list_reaching(needed, shard)).is_empty())
            || !(current & self.list_proven(Continuity::Uninterrupted)).is_empty()
            || (current & self.list_proven(Continuity::ProcessCrash)).iter().count() >= 2
    }

    /// Whether a replica outside the healthy set has a longer prefix of the members' log.
    fn is_ahead(&self, index: usize) -> bool {
        let mut pairs = self.iter_shards().map(|shard| {
            let best = self.find_best(self.list_current(shard) & self.owner.record.members, shard);
            let best_rank = best.map_or(Position::default(), |best| self.get_rank(best, shard));
            (self.get_rank(index, shard), best_rank)
        });
        // After a recovery, it may have replaced the members, and lack their unacknowledged writes.
        let may_lag = self.owner.record.awaited.contains(index)
            && !self.protocol.has_weakness(Weakness::RecoveryOmitsPartlyAheadReplica);
        pairs.clone().any(|(own, best)| own > best)
            && (pairs.all(|(own, best)| own.epoch == best.epoch && (own >= best || may_lag))
                || self.protocol.has_weakness(Weakness::AdoptsPartlyAheadReplica))
    }

    /// Whether a member lacks only writes that were never acknowledged or can be sent again.
    fn is_sufficient(&self, index: usize) -> bool {
        self.iter_shards().all(|shard| {
            let current = self.list_current(shard) & self.owner.record.members;
            let is_restorable = self.owner.has_served() && self.has_released_writes(index, shard);
            let best = self.find_best(current, shard).filter(|_| current.contains(index));
            best.is_some_and(|best| is_restorable || self.can_replace(index, best, shard))
        })
    }

    fn can_replace(&self, index: usize, best: usize, shard: usize) -> bool {
        // After a recovery, a member may have been evicted before the last acknowledged write.
        let is_set_known = self.owner.record.awaited.is_empty()
            || self.protocol.has_weakness(Weakness::RecoveredMemberReplacesNewer);
        self.get_rank(index, shard) == self.get_rank(best, shard)
            || (is_set_known && self.get_assurance(index, shard) == (true, true))
    }

    fn find_best(&self, replicas: Set, shard: usize) -> Option<usize> {
        let get_key =
            |index: &usize| (self.get_rank(*index, shard), self.get_assurance(*index, shard));
        replicas.iter().max_by_key(get_key)
    }

    fn get_assurance(&self, index: usize, shard: usize) -> (bool, bool) {
        let is_proven = self.state.replicas[index].continuity >= Continuity::ProcessCrash;
        (self.has_released_writes(index, shard), is_proven)
    }

    fn has_released_writes(&self, index: usize, shard: usize) -> bool {
        self.list_reaching(&self.owner.released, shard).contains(index)
    }

    /// The reached replicas of which nothing shows that they lack a flushed write.
    fn list_current(&self, shard: usize) -> Set {
        self.list_reaching(&self.owner.durable, shard).filter(|index| {
            let rank = self.get_rank(index, shard);
            (rank >= self.owner.record.watermarks[shard]
                || self.protocol.has_weakness(Weakness::IgnoresWatermark))
                && (self.state.replicas[index].reaches_shard_witness(shard)
                    || self.protocol.has_weakness(Weakness::IgnoresDurableWitness))
        })
    }

    fn list_reaching(&self, content: &Content, shard: usize) -> Set {
        self.reached.filter(|index| self.get_rank(index, shard) >= content.positions[shard])
    }

    fn list_proven(&self, least: Continuity) -> Set {
        self.owner.record.members.filter(|index| self.state.replicas[index].continuity >= least)
    }

    fn get_rank(&self, index: usize, shard: usize) -> Position {
        self.state.replicas[index].held.content.positions[shard]
    }

    fn iter_shards(&self) -> std::ops::Range<usize> {
        0..self.protocol.bounds.shard_count.into()
    }
}
