//! A growable set of slot offsets that is searched by runs.

use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zerocopy::IntoBytes;
use zerocopy::little_endian::U64;

#[derive(Clone, Debug, Default)]
pub struct Bitmap(Vec<U64>);

impl Bitmap {
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let mut words = vec![U64::ZERO; bytes.len().div_ceil(size_of::<U64>())];
        words.as_mut_bytes()[..bytes.len()].copy_from_slice(bytes);
        Self(words)
    }

    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }

    pub fn count_members(&self) -> u32 {
        self.0.iter().map(|word| word.get().count_ones()).sum()
    }

    /// The highest member plus one, or zero.
    pub fn get_end(&self) -> u32 {
        let last = self.0.iter().rposition(|word| word.get() != 0);
        last.map_or(0, |index| (index as u32 + 1) * 64 - self.0[index].get().leading_zeros())
    }

    pub fn insert(&mut self, offset: u32) {
        let index = offset as usize / 64;
        self.extend_to(index + 1);
        self.0[index] |= 1 << (offset % 64);
    }

    pub fn remove(&mut self, offset: u32) {
        if let Some(word) = self.0.get_mut(offset as usize / 64) {
            *word &= !(1 << (offset % 64));
        }
    }

    pub fn insert_all(&mut self, other: &Self) {
        self.extend_to(other.0.len());
        std::iter::zip(&mut self.0, &other.0).for_each(|(word, other)| *word |= *other);
    }

    /// Returns the set with each non-member added that lies between two members of its word.
    pub fn fill_single_gaps(&self) -> Self {
        let fill_gaps = |word: u64| word | (word << 1 & word >> 1);
        Self(self.0.iter().map(|word| fill_gaps(word.get()).into()).collect())
    }

    /// Returns the set of all offsets below `end`, except the runs of at least `min_length` non-members.
    pub fn fill_short_gaps(&self, end: u32, min_length: u32) -> Self {
        let mut filled = Self(vec![u64::MAX.into(); end.div_ceil(64) as usize]);
        let (mut start, padding) = (0, end..end.next_multiple_of(64));
        // The last member in each probe rules out every run that starts before it.
        while start + min_length <= end {
            match (start..start + min_length).rfind(|offset| self.contains(*offset)) {
                Some(member) => start = member + 1,
                None => {
                    let gap = start..self.find_first(start..end, true);
                    start = gap.end;
                    gap.for_each(|offset| filled.remove(offset));
                }
            }
        }
        padding.for_each(|offset| filled.remove(offset));
        filled
    }

    fn contains(&self, offset: u32) -> bool {
        self.0.get(offset as usize / 64).is_some_and(|word| word.get() >> (offset % 64) & 1 == 1)
    }

    /// The first run of non-members in `range`, cut to `max_length`.
    pub fn find_gap(&self, range: Range<u32>, max_length: u32) -> Option<Range<u32>> {
        let start = self.find_first(range.clone(), false);
        let end = self.find_first(start..range.end.min(start.saturating_add(max_length)), true);
        (start < end).then_some(start..end)
    }

    /// The runs of non-members below `end`.
    pub fn iter_gaps(&self, end: u32) -> impl Iterator<Item = Range<u32>> {
        let find_from = move |start| self.find_gap(start..end, u32::MAX);
        std::iter::successors(find_from(0), move |gap| find_from(gap.end))
    }

    /// The first offset in `range` whose membership is `is_member`, or `range.end`.
    fn find_first(&self, range: Range<u32>, is_member: bool) -> u32 {
        let mut offset = range.start;
        while offset < range.end {
            let word = self.0.get(offset as usize / 64).map_or(0, |word| word.get());
            let matches = if is_member { word } else { !word } >> (offset % 64);
            if matches != 0 {
                return range.end.min(offset + matches.trailing_zeros());
            }
            offset = (offset + 1).next_multiple_of(64);
        }
        range.end
    }

    fn extend_to(&mut self, word_count: usize) {
        if self.0.len() < word_count {
            self.0.resize(word_count, U64::ZERO);
        }
    }
}

impl Serialize for Bitmap {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.as_bytes())
    }
}

impl<'de> Deserialize<'de> for Bitmap {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::from_bytes)
    }
}
