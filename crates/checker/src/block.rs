//! State that is kept for each sector of a block.

use std::ops::Range;

use crate::content::{Observation, SECTORS_PER_BLOCK};

/// One state for the whole block until its sectors first differ, then one for each sector.
#[derive(Clone, Debug)]
pub(crate) struct Block<T>(Vec<T>);

impl<T: Default> Default for Block<T> {
    fn default() -> Self {
        Self(vec![T::default()])
    }
}

impl<T: Clone> Block<T> {
    /// The states that cover exactly `sectors`.
    pub fn select_sectors(&mut self, sectors: Range<usize>) -> &mut [T] {
        if sectors.len() == SECTORS_PER_BLOCK {
            return &mut self.0;
        }
        self.split_sectors();
        &mut self.0[sectors]
    }

    pub fn select_all(&mut self) -> &mut [T] {
        &mut self.0
    }

    /// The states that `observation` covers, each with the index of its first sector.
    pub fn select_observed(
        &mut self,
        observation: &Observation,
    ) -> impl Iterator<Item = (usize, &mut T)> {
        if observation.values != [observation.values[0]; SECTORS_PER_BLOCK] {
            self.split_sectors();
        }
        observation.sectors.clone().zip(self.select_sectors(observation.sectors.clone()))
    }

    pub fn map<U>(&self, convert: impl FnMut(&T) -> U) -> Block<U> {
        Block(self.0.iter().map(convert).collect())
    }

    fn split_sectors(&mut self) {
        if self.0.len() == 1 {
            self.0.resize(SECTORS_PER_BLOCK, self.0[0].clone());
        }
    }
}
