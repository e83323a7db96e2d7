//! The cached and the durable contents of one in-memory file.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use rand::Rng;

pub(super) const PAGE_BYTES: u64 = 4096;
const SECTOR_BYTES: u64 = 512;

/// Splits `range` at the multiples of `alignment`.
fn split_range(range: Range<u64>, alignment: u64) -> impl Iterator<Item = Range<u64>> {
    (range.start / alignment..range.end.div_ceil(alignment)).map(move |index| {
        range.start.max(index * alignment)..range.end.min((index + 1) * alignment)
    })
}

#[derive(Clone, Debug)]
pub(super) enum Change {
    Write { offset: u64, bytes: Bytes },
    PunchHole(Range<u64>),
    Allocate { range: Range<u64>, keeps_size: bool },
}

impl Change {
    pub fn get_range(&self) -> Range<u64> {
        match self {
            Self::Write { offset, bytes } => *offset..offset + bytes.len() as u64,
            Self::Allocate { range, .. } | Self::PunchHole(range) => range.clone(),
        }
    }

    /// Returns the parts of this change that an interruption keeps, each with `probability`.
    pub fn sample_parts(&self, probability: f64, random: &mut impl Rng) -> Vec<Self> {
        match self {
            Self::Write { offset, bytes } => {
                let end = offset + bytes.len() as u64;
                // The empty write extends the file: its length can persist without its data.
                split_range(*offset..end, SECTOR_BYTES)
                    .chain(std::iter::once(end..end))
                    .filter(|_| random.random_bool(probability))
                    .map(|part| Self::Write {
                        offset: part.start,
                        bytes: bytes
                            .slice((part.start - offset) as usize..(part.end - offset) as usize),
                    })
                    .collect()
            }
            Self::PunchHole(_) | Self::Allocate { .. } => {
                random.random_bool(probability).then(|| self.clone()).into_iter().collect()
            }
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Contents {
    pages: BTreeMap<u64, Bytes>,
    pub size_bytes: u64,
}

impl Contents {
    pub fn get_allocated_bytes(&self) -> u64 {
        self.pages.len() as u64 * PAGE_BYTES
    }

    /// The bytes that `change` would allocate.
    pub fn count_unallocated_bytes(&self, change: &Change) -> u64 {
        if matches!(change, Change::PunchHole(_)) {
            return 0;
        }
        let range = change.get_range();
        let pages = range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES);
        (pages.end - pages.start - self.pages.range(pages).count() as u64) * PAGE_BYTES
    }

    pub fn read_range(&self, offset: u64, length: usize) -> Bytes {
        let end = self.size_bytes.min(offset + length as u64).max(offset);
        if offset.is_multiple_of(PAGE_BYTES)
            && end - offset == PAGE_BYTES
            && let Some(page) = self.pages.get(&(offset / PAGE_BYTES))
        {
            return page.clone();
        }
        let mut output = vec![0; (end - offset) as usize];
        for part in split_range(offset..end, PAGE_BYTES) {
            if let Some(page) = self.pages.get(&(part.start / PAGE_BYTES)) {
                let length = (part.end - part.start) as usize;
                output[(part.start - offset) as usize..][..length]
                    .copy_from_slice(&page[(part.start % PAGE_BYTES) as usize..][..length]);
            }
        }
        output.into()
    }

    pub fn apply_change(&mut self, change: &Change) {
        match change {
            Change::Write { offset, bytes } => {
                let end = offset + bytes.len() as u64;
                self.size_bytes = self.size_bytes.max(end);
                for part in split_range(*offset..end, PAGE_BYTES).filter(|part| !part.is_empty()) {
                    let source = (part.start - offset) as usize..(part.end - offset) as usize;
                    self.write_in_page(part.start, bytes.slice(source));
                }
            }
            Change::Allocate { range, keeps_size } => {
                self.size_bytes = self.size_bytes.max(if *keeps_size { 0 } else { range.end });
                for index in range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES) {
                    self.pages
                        .entry(index)
                        .or_insert(Bytes::from_static(&[0; PAGE_BYTES as usize]));
                }
            }
            Change::PunchHole(range) => {
                for part in split_range(range.clone(), PAGE_BYTES) {
                    let length = part.end - part.start;
                    if length == PAGE_BYTES {
                        self.pages.remove(&(part.start / PAGE_BYTES));
                    } else if self.pages.contains_key(&(part.start / PAGE_BYTES)) {
                        self.write_in_page(part.start, vec![0; length as usize].into());
                    }
                }
            }
        }
    }

    pub fn truncate(&mut self, size_bytes: u64) {
        if size_bytes < self.size_bytes {
            let end = self.size_bytes.next_multiple_of(PAGE_BYTES);
            self.apply_change(&Change::PunchHole(size_bytes..end));
            self.size_bytes = size_bytes;
        }
    }

    pub fn flip_bit(&mut self, bit_offset: u64) {
        if let Some(byte) = self.read_range(bit_offset / 8, 1).first() {
            self.write_in_page(bit_offset / 8, vec![byte ^ (1 << (bit_offset % 8))].into());
        }
    }

    fn write_in_page(&mut self, offset: u64, bytes: Bytes) {
        let page = self.pages.entry(offset / PAGE_BYTES).or_default();
        if bytes.len() as u64 == PAGE_BYTES {
            *page = bytes;
            return;
        }
        let mut copy = Vec::from(std::mem::take(page));
        copy.resize(PAGE_BYTES as usize, 0);
        copy[(offset % PAGE_BYTES) as usize..][..bytes.len()].copy_from_slice(&bytes);
        *page = copy.into();
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Inode {
    /// What a read returns.
    pub cached: Contents,
    pub durable: Contents,
    /// Changes with their completion times, in order.
    pub unsynced: VecDeque<(u64, Change)>,
    pub link_count: u64,
    /// The pages that fail each read and partial write, until they are overwritten.
    pub bad_pages: BTreeSet<u64>,
}

impl Inode {
    pub fn is_readable(&self, range: Range<u64>) -> bool {
        self.bad_pages
            .range(range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES))
            .next()
            .is_none()
    }

    /// Repairs the pages that a write of `range` covers. Returns false if it has a part of a bad page.
    pub fn overwrite_bad_pages(&mut self, range: Range<u64>) -> bool {
        let pages = range.start.div_ceil(PAGE_BYTES)..range.end / PAGE_BYTES;
        self.bad_pages.retain(|page| !pages.contains(page));
        range.is_empty() || self.is_readable(range)
    }

    /// Writes back the changes that completed by `time`.
    pub fn sync_changes(&mut self, time: u64) {
        while let Some((_, change)) = self.unsynced.pop_front_if(|change| change.0 <= time) {
            self.durable.apply_change(&change);
        }
    }

    /// Writes back the last `change_count` changes, after every change up to the last that they overlap.
    pub fn sync_last_writes(&mut self, change_count: usize) {
        let writes = self.unsynced.split_off(self.unsynced.len() - change_count);
        let (start, end) =
            (writes[0].1.get_range().start, writes[change_count - 1].1.get_range().end);
        let overlaps = |range: Range<u64>| range.start < end && start < range.end;
        let last_index = self.unsynced.iter().rposition(|(_, change)| overlaps(change.get_range()));
        for (_, change) in
            self.unsynced.drain(..last_index.map_or(0, |index| index + 1)).chain(writes)
        {
            self.durable.apply_change(&change);
        }
    }

    /// Writes back a random part of the changes that completed by `time`, and forgets the rest.
    pub fn drop_changes(&mut self, time: u64, probability: f64, random: &mut impl Rng) {
        while let Some((_, change)) = self.unsynced.pop_front_if(|change| change.0 <= time) {
            for part in change.sample_parts(probability, random) {
                self.durable.apply_change(&part);
            }
        }
    }

    /// Evicts everything but the unsynced changes from the cache.
    pub fn drop_cache(&mut self) {
        self.cached = self.durable.clone();
        self.unsynced.iter().for_each(|(_, change)| self.cached.apply_change(change));
    }
}
