//! The volume's record, its replacement by an old one, and recovery mode.

use crate::content::{Epoch, Positions};
use crate::set::Set;
use crate::state::{Disk, Slot, State, require};
use crate::{Action, Protocol, Weakness};

/// Above the number of any epoch: the first, four takeovers and a recovery.
const EPOCH_LIMIT: usize = 7;

/// Names one commit.
type Stamp = (Epoch, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Record {
    pub epoch: Epoch,
    /// Counts from 0 in each epoch. This and `history` change only if the bounds allow a restore.
    pub revision: u8,
    /// The last stamp of each earlier epoch, by number.
    pub history: [Stamp; EPOCH_LIMIT],
    pub members: Set,
    pub watermarks: Positions,
    /// The replicas that the first takeover after a recovery must reach.
    pub awaited: Set,
    /// A current member at these positions has every flushed write.
    pub flush_bounds: Option<Positions>,
    /// The members may lack acknowledged writes, whatever their continuity.
    pub may_lack_writes: bool,
    /// The last controller that served has stopped cleanly, so the client has no unsynced write.
    pub is_synced: bool,
    /// The client's export fails. Later requests stand for those of a new client.
    pub is_revoked: bool,
}

impl Record {
    pub fn visit_replica_sets(&mut self, visit: impl FnMut(&mut Set)) {
        [&mut self.members, &mut self.awaited].into_iter().for_each(visit);
    }

    fn supersedes(&self, (epoch, revision): Stamp) -> bool {
        let ends = [self.history[epoch.number()], self.get_stamp()];
        ends.iter().any(|end| end.0 == epoch && end.1 >= revision)
    }

    fn get_stamp(&self) -> Stamp {
        (self.epoch, self.revision)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Mode {
    #[default]
    Current,
    /// The record is old, and the manager does not know.
    RolledBack,
    Recovering,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Metadata {
    pub record: Record,
    pub mode: Mode,
    pub backup: Option<Record>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MetadataStep {
    BackUp,
    Restore(Mode),
    /// The serving owner reports its record, and continues.
    AdoptOwner,
    /// The operator ends recovery mode with the reports of these replicas.
    Recover(Set),
}

impl Protocol {
    pub fn has_restores(&self) -> bool {
        self.bounds.restore_count > 0
    }

    /// Whether `disk` knows of a commit that `record` lacks.
    pub fn is_contradicted(&self, record: &Record, disk: &Disk) -> bool {
        let stamps = [(disk.fence, 0), disk.record_copy.get_stamp()];
        self.has_restores() && !stamps.into_iter().all(|stamp| record.supersedes(stamp))
    }

    pub fn list_metadata_actions(&self, state: &State, actions: &mut Vec<Action>) {
        use MetadataStep::*;
        let mut add_step = |step| actions.push(Action::Metadata(step));
        if state.metadata.backup.is_some() {
            [Mode::RolledBack, Mode::Recovering].map(Restore).into_iter().for_each(add_step);
        } else if state.metadata.mode == Mode::Recovering {
            self.get_replicas().iter_subsets().map(Recover).chain([AdoptOwner]).for_each(add_step);
        } else if state.usage.restore_count < self.bounds.restore_count {
            add_step(BackUp);
        }
    }

    pub fn apply_metadata_step(&self, state: &mut State, step: MetadataStep) -> Option<()> {
        let metadata = &mut state.metadata;
        match step {
            MetadataStep::BackUp => {
                metadata.backup = Some(metadata.record);
                state.usage.restore_count += 1;
            }
            MetadataStep::Restore(mode) => {
                (metadata.record, metadata.mode) = (metadata.backup.take()?, mode)
            }
            MetadataStep::AdoptOwner => {
                let slot = if self.has_weakness(Weakness::AdoptsSupersededController) {
                    Slot::Superseded
                } else {
                    Slot::Owner
                };
                let owner = &state.controllers[slot as usize];
                // The reply to a commit does not outlive the manager that sent it.
                require(
                    owner.is_serving() && owner.proposal.is_none_or(|proposal| !proposal.is_stored),
                )?;
                (metadata.record, metadata.mode) = (owner.record, Mode::Current);
            }
            MetadataStep::Recover(reported) => self.recover_record(state, reported)?,
        }
        Some(())
    }

    /// The record that follows `record` in its epoch.
    pub fn revise_record(&self, record: Record) -> Record {
        Record { revision: record.revision + u8::from(self.has_restores()), ..record }
    }

    /// Of two epochs with one number, either may have the higher id.
    pub fn begin_epoch(&self, state: &mut State, previous: Epoch, has_high_id: bool) -> Record {
        let (record, index) = (&mut state.metadata.record, state.usage.takeover_count);
        let mut random_id = 0;
        if self.has_restores() {
            record.history[record.epoch.number()] = record.get_stamp();
            if !self.has_weakness(Weakness::OmitsEpochId) {
                random_id = if has_high_id {
                    Epoch::MAX_RANDOM_ID - index
                } else {
                    Epoch::MAX_RANDOM_ID / 2 - index
                };
            }
        }
        (record.epoch, record.revision) = (previous.successor(random_id), 0);
        *record
    }

    fn recover_record(&self, state: &mut State, reported: Set) -> Option<()> {
        let disks = reported.iter().map(|index| state.replicas[index].held);
        let records = disks.clone().map(|disk| disk.record_copy).chain([state.metadata.record]);
        let mut newest = records.max_by_key(Record::get_stamp)?;
        for fence in disks.clone().map(|disk| disk.fence).filter(|fence| *fence > newest.epoch) {
            newest.history[fence.number()] = (fence, 0);
        }
        let last_epoch = disks.map(|disk| disk.fence).fold(newest.epoch, Ord::max);
        let expected = if self.has_weakness(Weakness::ExpectsOnlyKnownMembers) {
            newest.members
        } else {
            self.get_replicas()
        };
        let holders = reported.filter(|index| state.replicas[index].held.fence > Epoch::default());
        let holders = holders.filter(|index| {
            state.replicas[index].reaches_witness()
                || self.has_weakness(Weakness::RecoveryTrustsRolledBackReplica)
        });
        let placed = match self.has_weakness(Weakness::RecoveryIgnoresEmptyReplica) {
            true => Set::default(),
            false => reported.filter(|index| state.replicas[index].is_placed),
        };
        let has_missing_member =
            !reported.includes(expected) || !holders.includes(newest.members | placed);
        newest.is_revoked |=
            has_missing_member && !self.has_weakness(Weakness::RecoveryKeepsExport);
        // The commit with which a later epoch began to serve may have reached no disk.
        newest.is_synced &= last_epoch == newest.watermarks[0].epoch
            || self.has_weakness(Weakness::RecoveryTrustsCleanStop);
        (newest.members, newest.flush_bounds) = (newest.members & holders, None);
        newest.awaited = match self.weakness {
            Some(Weakness::TrustsRewrittenMembers) => Set::default(),
            Some(Weakness::AwaitsOnlyKnownMembers) => newest.members,
            // A replica that has joined again was reset first, and then has a copy that does not list it.
            _ => holders.filter(|index| {
                newest.members.contains(index)
                    || !state.replicas[index].held.record_copy.members.contains(index)
            }),
        };
        require(!newest.members.is_empty())?;
        // A reboot clears the witness that exposes an old image.
        let may_have_lost_flushes = has_missing_member || state.has_rebooted_replica;
        if !reported.includes(expected) || (state.has_replaced_disk && may_have_lost_flushes) {
            state.accept_loss();
        }
        // A controller whose node has reported is stopped. The operator removes the node of any other.
        state.controllers = Default::default();
        (state.metadata.record, state.metadata.mode) = (newest, Mode::Current);
        self.begin_epoch(state, last_epoch, true);
        Some(())
    }
}
