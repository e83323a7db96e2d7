//! A small bit set.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

/// A set of replica indexes or of write ids.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Set(u8);

impl Set {
    pub fn from_item(item: usize) -> Self {
        Self(1 << item)
    }

    /// Without the empty set.
    pub fn iter_subsets(self) -> impl Iterator<Item = Self> {
        (1..=self.0).map(Self).filter(move |subset| self.includes(*subset))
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
