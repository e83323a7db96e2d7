//! The data of a replica, and the names of its versions.

use crate::set::Set;

pub const MAX_SHARD_COUNT: usize = 2;

/// A number in the high four bits, and a random id in the low ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Epoch(u8);

impl Epoch {
    pub const MAX_RANDOM_ID: u8 = 15;

    pub fn number(self) -> usize {
        (self.0 >> 4).into()
    }

    pub fn successor(self, random_id: u8) -> Self {
        Self((self.0 | Self::MAX_RANDOM_ID) + 1 + random_id)
    }
}

/// Sequences are compared only within an epoch, so the model restarts them at 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub epoch: Epoch,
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
        self.writes.into_iter().fold(Set::default(), std::ops::BitOr::bitor)
    }

    pub fn reaches(&self, positions: Positions) -> bool {
        self.positions.into_iter().zip(positions).all(|(own, other)| own >= other)
    }

    pub fn append_writes(&mut self, shard: usize, ids: Set) {
        self.positions[shard].sequence += 1;
        self.writes[shard] = self.writes[shard] | ids;
    }
}
