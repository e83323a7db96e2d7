//! The state of the replicas, the controllers and the metadata store, and what clients are owed.

use crate::content::{Content, Epoch, MAX_SHARD_COUNT, Position, Positions};
use crate::controller::{Controller, Phase};
use crate::metadata::{Metadata, Record};
use crate::set::Set;

pub const REPLICA_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Continuity {
    #[default]
    Unproven,
    ProcessCrash,
    Uninterrupted,
}

/// The contents of a data directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Disk {
    pub fence: Epoch,
    pub content: Content,
    pub record_copy: Record,
    /// The empty trims that have followed records of removals. Each advances the position in the witness.
    pub barrier_count: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Replica {
    pub held: Disk,
    pub durable: Disk,
    /// Unless this is `Unproven`, the held position in the witness equals that of `held`.
    pub continuity: Continuity,
    /// The durable position in the witness.
    pub witness: Positions,
    /// The part of that position that [`Disk::barrier_count`] adds.
    pub witness_barrier_count: u8,
    pub image: Option<Disk>,
    /// The members' copies of the record list the replica. It is set only if the bounds allow a restore.
    pub is_placed: bool,
}

impl Replica {
    pub fn sync_disk(&mut self) {
        self.durable = self.held;
        if self.continuity == Continuity::Uninterrupted
            && self.durable.content.positions[0].epoch == self.witness[0].epoch
        {
            self.witness = self.durable.content.positions;
            self.witness_barrier_count = self.durable.barrier_count;
        }
    }

    pub fn confirm_content(&mut self) {
        (self.continuity, self.witness) =
            (Continuity::Uninterrupted, self.durable.content.positions);
        self.witness_barrier_count = self.durable.barrier_count;
    }

    /// Whether `held` is at or above the durable position in the witness.
    pub fn reaches_shard_witness(&self, shard: usize) -> bool {
        let (held, witness) = (self.held.content.positions[shard], self.witness[shard]);
        held.epoch > witness.epoch
            || (held >= witness && self.held.barrier_count >= self.witness_barrier_count)
    }

    pub fn reaches_witness(&self) -> bool {
        (0..MAX_SHARD_COUNT).all(|shard| self.reaches_shard_witness(shard))
    }
}

/// Indexes [`State::controllers`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slot {
    /// The controller that last committed itself as the owner.
    Owner,
    /// An earlier owner that has not learned of the takeover.
    Superseded,
}

/// How much of each bound an execution has used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Usage {
    pub write_count: u8,
    pub proposal_count: u8,
    pub takeover_count: u8,
    pub fault_count: u8,
    pub restore_count: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub metadata: Metadata,
    pub replicas: [Replica; REPLICA_COUNT],
    pub controllers: [Controller; 2],
    /// Every write that was ever sent to each shard.
    pub shard_writes: [Set; MAX_SHARD_COUNT],
    pub acknowledged: Set,
    /// The writes that a fault took from the last member that held them.
    pub losable: Set,
    /// The writes that clients are owed even if they are in `losable`.
    pub flushed: Set,
    /// The acknowledged writes that the client must read unless its export is revoked, whatever was lost.
    pub client_writes: Set,
    pub has_replaced_disk: bool,
    /// A controller of release 0.5.0 has removed a member. Its record copies show that release.
    pub has_previous_release: bool,
    pub has_rebooted_replica: bool,
    /// A controller has revoked the export for a write that it had acknowledged itself.
    pub has_revoked_export: bool,
    pub usage: Usage,
}

impl State {
    /// A serving volume. The replicas outside its healthy set are empty.
    pub fn new(member_count: usize, has_record_copies: bool) -> Self {
        let epoch = Epoch::default().successor(0);
        let positions = [Position { epoch, sequence: 0 }; MAX_SHARD_COUNT];
        let content = Content { positions, ..Default::default() };
        let members = (0..member_count).collect();
        let record = Record { epoch, members, watermarks: positions, ..Default::default() };
        let record_copy = if has_record_copies { record } else { Record::default() };
        let disk = Disk { fence: epoch, content, record_copy, barrier_count: 0 };
        let mut state =
            Self { metadata: Metadata { record, ..Default::default() }, ..Self::default() };
        state.replicas[..member_count].fill(Replica {
            held: disk,
            durable: disk,
            continuity: Continuity::Uninterrupted,
            witness: positions,
            witness_barrier_count: 0,
            image: None,
            is_placed: has_record_copies,
        });
        state.controllers[Slot::Owner as usize] = Controller {
            phase: Phase::Serving,
            record,
            links: members,
            confirmed: members,
            committed: content,
            released: content,
            durable: content,
            released_holders: members,
            ..Default::default()
        };
        state
    }

    pub fn get_controller(&self, slot: Slot) -> &Controller {
        &self.controllers[slot as usize]
    }

    /// Fences and syncs a replica, and replaces its link. Returns `None` if it refuses.
    pub fn open_replica(&mut self, slot: Slot, index: usize) -> Option<()> {
        let epoch = self.get_controller(slot).record.epoch;
        let replica = &mut self.replicas[index];
        require(epoch >= replica.held.fence)?;
        replica.held.fence = epoch;
        replica.sync_disk();
        self.close_links(index);
        self.controllers[slot as usize].links.insert(index);
        Some(())
    }

    pub fn close_links(&mut self, index: usize) {
        self.controllers.iter_mut().for_each(|controller| controller.links.remove(index));
    }

    /// From now on, clients are owed no earlier write.
    pub fn accept_loss(&mut self) {
        (self.acknowledged, self.flushed) = Default::default();
    }

    /// Merges states that differ only in what a fenced controller can no longer use.
    pub fn discard_irrelevant_fields(&mut self) {
        let superseded = &mut self.controllers[Slot::Superseded as usize];
        let is_permanently_fenced = |index: usize| {
            let Replica { held, image, .. } = self.replicas[index];
            held.fence.min(image.unwrap_or(held).fence) > superseded.record.epoch
        };
        let required = superseded.record.members | superseded.get_proposed_members();
        // Learning of a stored eviction can still complete a pending write.
        if required.iter().all(is_permanently_fenced)
            && (!superseded.has_pending_write() || superseded.proposal.is_none())
        {
            *superseded = Controller::default();
        }
        // It neither evicts nor takes over.
        (superseded.released, superseded.durable, superseded.synced, superseded.released_holders) =
            Default::default();
    }

    /// The representative of the states that differ only in the order of the replicas.
    pub fn sort_replicas(&self) -> Self {
        let mut state = *self;
        let mut keys: [_; REPLICA_COUNT] =
            std::array::from_fn(|index| (0u32, self.replicas[index], index));
        state.visit_shared_replica_sets(|set| {
            for (bits, _, index) in &mut keys {
                *bits = *bits << 1 | u32::from(set.contains(*index));
            }
        });
        keys.sort_unstable();
        state.replicas = keys.map(|key| key.1);
        let permute_set = |set: &mut Set| {
            *set = (0..REPLICA_COUNT).filter(|index| set.contains(keys[*index].2)).collect();
        };
        state.visit_shared_replica_sets(permute_set);
        for Replica { held, durable, image, .. } in &mut state.replicas {
            [held, durable]
                .into_iter()
                .chain(image)
                .for_each(|disk| disk.record_copy.visit_replica_sets(permute_set));
        }
        state
    }

    fn visit_shared_replica_sets(&mut self, mut visit: impl FnMut(&mut Set)) {
        self.metadata.record.visit_replica_sets(&mut visit);
        self.metadata.backup.iter_mut().for_each(|backup| backup.visit_replica_sets(&mut visit));
        for controller in &mut self.controllers {
            let Controller { record, links, confirmed, synced, released_holders, .. } = controller;
            record.visit_replica_sets(&mut visit);
            [links, confirmed, synced, released_holders].into_iter().for_each(&mut visit);
            visit(&mut controller.unrecorded_members);
            visit(&mut controller.unproven_members);
            controller
                .proposal
                .iter_mut()
                .for_each(|proposal| proposal.record.visit_replica_sets(&mut visit));
            controller.pending.iter_mut().flatten().for_each(|write| visit(&mut write.holders));
        }
    }
}

/// Disables an action unless `condition` holds.
pub fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}
