//! The state of the replicas and of the metadata store.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

use crate::controller::{Controller, Phase};

pub const REPLICA_COUNT: usize = 3;
pub const MAX_SHARD_COUNT: usize = 2;

/// A set of replica indexes or of write ids.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Set(u8);

impl Set {
    pub fn from_item(item: usize) -> Self {
        Self(1 << item)
    }

    pub fn iter_replica_subsets() -> impl Iterator<Item = Self> {
        (1..1 << REPLICA_COUNT).map(Self)
    }

    pub fn iter(self) -> impl Iterator<Item = usize> + Clone {
        (0..(u8::BITS - self.0.leading_zeros()) as usize).filter(move |item| self.contains(*item))
    }

    pub fn filter(self, is_kept: impl Fn(usize) -> bool) -> Self {
        self.iter().filter(|item| is_kept(*item)).collect()
    }

    pub fn contains(self, item: usize) -> bool {
        self.includes(Self::from_item(item))
    }

    pub fn includes(self, other: Self) -> bool {
        (other - self).is_empty()
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn insert(&mut self, item: usize) {
        *self = *self | Self::from_item(item);
    }

    pub fn remove(&mut self, item: usize) {
        *self = *self - Self::from_item(item);
    }
}

impl BitOr for Set {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for Set {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for Set {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl FromIterator<usize> for Set {
    fn from_iter<I: IntoIterator<Item = usize>>(items: I) -> Self {
        items.into_iter().map(Self::from_item).fold(Self(0), Self::bitor)
    }
}

impl fmt::Debug for Set {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub epoch: u8,
    pub sequence: u8,
}

pub type Positions = [Position; MAX_SHARD_COUNT];

/// The stores of one replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Content {
    pub positions: Positions,
    pub writes: [Set; MAX_SHARD_COUNT],
}

impl Content {
    pub fn list_writes(&self) -> Set {
        self.writes.into_iter().fold(Set(0), Set::bitor)
    }

    pub fn reaches(&self, positions: Positions) -> bool {
        self.positions.into_iter().zip(positions).all(|(own, other)| own >= other)
    }

    pub fn append_write(&mut self, shard: usize, id: u8) {
        self.positions[shard].sequence += 1;
        self.writes[shard].insert(id.into());
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Continuity {
    #[default]
    Unproven,
    ProcessCrash,
    Uninterrupted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Replica {
    pub fence: u8,
    pub held: Content,
    pub durable: Content,
    /// Unless this is `Unproven`, the witness equals the positions of `held`.
    pub continuity: Continuity,
    /// Whether a takeover that opens this replica learns of the leases that it has granted.
    pub reports_leases: bool,
    /// An old copy of the fence and the content.
    pub image: Option<(u8, Content)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record {
    pub members: Set,
    pub watermarks: Positions,
}

/// Indexes [`State::controllers`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slot {
    /// The controller in the metadata record. Only its compare-and-swap can succeed.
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
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub record: Record,
    pub replicas: [Replica; REPLICA_COUNT],
    pub controllers: [Controller; 2],
    pub acknowledged: Set,
    /// The writes that a fault took from the last member that held them.
    pub losable: Set,
    /// The writes that clients are owed even if they are in `losable`.
    pub flushed: Set,
    pub usage: Usage,
}

impl State {
    /// A serving volume. The replicas outside its healthy set are empty.
    pub fn new(member_count: usize) -> Self {
        let positions = [Position { epoch: 1, sequence: 0 }; MAX_SHARD_COUNT];
        let content = Content { positions, ..Default::default() };
        let members = (0..member_count).collect();
        let mut state =
            Self { record: Record { members, watermarks: positions }, ..Self::default() };
        state.replicas[..member_count].fill(Replica {
            fence: 1,
            held: content,
            durable: content,
            continuity: Continuity::Uninterrupted,
            reports_leases: true,
            image: None,
        });
        state.controllers[Slot::Owner as usize] = Controller {
            phase: Phase::Serving,
            epoch: 1,
            members,
            links: members,
            leases: members,
            committed: content,
            durable: content,
            ..Default::default()
        };
        state
    }

    pub fn get_controller(&self, slot: Slot) -> &Controller {
        &self.controllers[slot as usize]
    }

    /// Fences and syncs a replica, and replaces its link. Returns `None` if it refuses.
    pub fn open_replica(&mut self, slot: Slot, index: usize) -> Option<()> {
        let epoch = self.get_controller(slot).epoch;
        let replica = &mut self.replicas[index];
        require(epoch >= replica.fence)?;
        (replica.fence, replica.durable) = (epoch, replica.held);
        self.close_links(index);
        self.controllers[slot as usize].links.insert(index);
        Some(())
    }

    pub fn close_links(&mut self, index: usize) {
        self.controllers.iter_mut().for_each(|controller| controller.links.remove(index));
    }

    /// Merges states that differ only in what a fenced controller can no longer use.
    pub fn discard_irrelevant_fields(&mut self) {
        let superseded = &mut self.controllers[Slot::Superseded as usize];
        let proposed = superseded.get_proposed_members();
        let permanently_fenced = (superseded.members | proposed).filter(|index| {
            let Replica { fence, image, .. } = self.replicas[index];
            image.map_or(fence, |image| fence.min(image.0)) > superseded.epoch
        });
        let blocking = permanently_fenced & superseded.members & proposed;
        if permanently_fenced == superseded.members | proposed {
            // Learning of a stored eviction can still complete a pending write.
            if !superseded.has_pending_write() || superseded.proposal.is_none() {
                *superseded = Controller::default();
            }
        } else if !superseded.leases.includes(blocking) {
            (superseded.leases, superseded.durable) = Default::default();
        }
    }

    /// The representative of the states that differ only in the order of the replicas.
    pub fn sort_replicas(&self) -> Self {
        let mut state = *self;
        let mut keys: [_; REPLICA_COUNT] =
            std::array::from_fn(|index| (0u32, self.replicas[index], index));
        state.visit_replica_sets(|set| {
            for (bits, _, index) in &mut keys {
                *bits = *bits << 1 | u32::from(set.contains(*index));
            }
        });
        keys.sort_unstable();
        state.replicas = keys.map(|key| key.1);
        state.visit_replica_sets(|set| {
            *set = (0..REPLICA_COUNT).filter(|index| set.contains(keys[*index].2)).collect();
        });
        state
    }

    fn visit_replica_sets(&mut self, mut visit: impl FnMut(&mut Set)) {
        visit(&mut self.record.members);
        for Controller { members, links, leases, proposal, pending, .. } in &mut self.controllers {
            [members, links, leases].into_iter().for_each(&mut visit);
            proposal.iter_mut().for_each(|proposal| visit(&mut proposal.record.members));
            pending.iter_mut().flatten().for_each(|write| visit(&mut write.holders));
        }
    }
}

/// Disables an action unless `condition` holds.
pub fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}
