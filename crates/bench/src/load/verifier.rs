//! Generates and checks data at about the cost of copying it.
//!
//! A sector is a stamp (offset, run id, version) followed by a window of a random pool, which the
//! stamp selects. Runs with one data seed share the pool, so they check each other's sectors for
//! everything but staleness.
//!
//! Versions count the writes of one run to one unit. Writes that overlap in time form a group,
//! within which any order is valid; once one of them is acknowledged, all earlier groups are stale.
//! That is weaker than the history checker for a unit that always has a write outstanding, but it
//! needs no global order of events.

use std::ops::RangeInclusive;
use std::sync::{Mutex, MutexGuard};

use pipevol_protocol::BLOCK_SIZE;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::LoadOptions;

const SECTOR_BYTES: usize = pipevol_checker::SECTOR_SIZE as usize;
const BODY_BYTES: usize = SECTOR_BYTES - size_of::<Stamp>();
/// The pool is about 16 KiB, so that it stays in the first-level cache.
const WINDOW_COUNT_LOG2: u32 = 10;
const WINDOW_STEP_BYTES: usize = 16;
/// In a larger range, evenly spaced units are checked for staleness, and all for integrity.
const MAX_TRACKED_UNITS: u64 = 1 << 21;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DataError {
    #[error("the sector at offset {offset} holds bytes that this run never wrote there")]
    Corrupt { offset: u64 },
    #[error("the sector at offset {offset} and the start of its block are from different writes")]
    Torn { offset: u64 },
    #[error("the block at offset {offset} holds version {version}; expected {expected:?}")]
    Stale { offset: u64, version: u32, expected: RangeInclusive<u32> },
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Stamp {
    /// The pool id, XORed with the sector's offset.
    key: u64,
    run_id: u32,
    version: u32,
}

/// Version 0 is the content before the first write.
#[derive(Default)]
struct Unit {
    latest_version: u32,
    group_first_version: u32,
    min_valid_version: u32,
    outstanding_count: u32,
}

pub(super) struct Verifier {
    run_id: u32,
    pool_id: u64,
    pool: Vec<u8>,
    units: Vec<Mutex<Unit>>,
    /// The offset of the first unit.
    offset_bytes: u64,
    /// The distance between tracked units.
    stride_bytes: u64,
    is_prefilled: bool,
    has_data_seed: bool,
}

impl Verifier {
    pub fn new(options: &LoadOptions) -> Self {
        let mut pool = vec![0; (WINDOW_STEP_BYTES << WINDOW_COUNT_LOG2) + BODY_BYTES];
        let mut random = SmallRng::seed_from_u64(options.data_seed.unwrap_or_else(rand::random));
        random.fill(&mut pool[..]);
        let stride = options.get_unit_count().div_ceil(MAX_TRACKED_UNITS);
        Self {
            run_id: rand::random(),
            pool_id: random.random(),
            pool,
            units: (0..options.get_unit_count().div_ceil(stride))
                .map(|_| Mutex::default())
                .collect(),
            offset_bytes: options.offset_bytes,
            stride_bytes: stride * options.request_bytes,
            is_prefilled: options.prefills,
            has_data_seed: options.data_seed.is_some(),
        }
    }

    /// Overlaps the cache misses that locking the units at `offsets` would take one after another.
    pub fn prefetch_units(&self, offsets: impl Iterator<Item = u64>) {
        let units = offsets.filter_map(|offset| self.find_unit(offset));
        std::hint::black_box(units.filter(|unit| unit.is_poisoned()).count());
    }

    /// Returns the version to write, or `None` if the unit is not tracked.
    pub fn begin_write(&self, offset: u64) -> Option<u32> {
        let mut unit = self.lock_unit(offset)?;
        unit.latest_version = unit.latest_version.saturating_add(1);
        if unit.outstanding_count == 0 {
            unit.group_first_version = unit.latest_version;
        }
        unit.outstanding_count += 1;
        Some(unit.latest_version)
    }

    pub fn end_write(&self, offset: u64) {
        if let Some(mut unit) = self.lock_unit(offset) {
            unit.outstanding_count -= 1;
            unit.min_valid_version = unit.group_first_version;
        }
    }

    /// Returns the lowest version that a read that is sent now may return.
    pub fn begin_read(&self, offset: u64) -> u32 {
        self.lock_unit(offset).map_or(0, |unit| unit.min_valid_version)
    }

    pub fn fill_buffer(&self, offset: u64, version: u32, buffer: &mut [u8]) {
        let sectors = buffer.as_chunks_mut::<SECTOR_BYTES>().0;
        for (offset, sector) in (offset..).step_by(SECTOR_BYTES).zip(sectors) {
            let stamp = Stamp { key: self.pool_id ^ offset, run_id: self.run_id, version };
            let (header, body) = sector.split_at_mut(size_of::<Stamp>());
            header.copy_from_slice(stamp.as_bytes());
            body.copy_from_slice(self.get_body(stamp));
        }
    }

    /// Returns false if `data` includes content from before the run that cannot be checked.
    pub fn check_read(&self, start: u64, min_version: u32, data: &[u8]) -> Result<bool, DataError> {
        let max_version = self.lock_unit(start).map_or(u32::MAX, |unit| unit.latest_version);
        let expected = min_version..=max_version;
        let accepts_earlier_content = !self.is_prefilled && min_version == 0;
        let (mut block_write_id, mut is_checked) = (None, true);
        let sectors = data.as_chunks::<SECTOR_BYTES>().0;
        for (offset, sector) in (start..).step_by(SECTOR_BYTES).zip(sectors) {
            let (stamp, body) = Stamp::read_from_prefix(sector).expect("a sector holds a stamp");
            let write_id =
                (stamp.key == self.pool_id ^ offset).then_some((stamp.run_id, stamp.version));
            match write_id {
                Some(_) if body != self.get_body(stamp) => {
                    return Err(DataError::Corrupt { offset });
                }
                Some((run_id, version))
                    if run_id == self.run_id && !expected.contains(&version) =>
                {
                    return Err(DataError::Stale { offset, version, expected });
                }
                Some((run_id, _)) if run_id == self.run_id || accepts_earlier_content => {}
                None if accepts_earlier_content && !self.has_data_seed => is_checked = false,
                _ => return Err(DataError::Corrupt { offset }),
            }
            if offset == start || offset.is_multiple_of(BLOCK_SIZE as u64) {
                block_write_id = write_id;
            } else if write_id != block_write_id {
                return Err(DataError::Torn { offset });
            }
        }
        Ok(is_checked)
    }

    /// The offsets of at most `count` random units that the load has written.
    pub fn sample_written_offsets(&self, count: usize) -> Vec<u64> {
        let offsets =
            (0..self.units.len() as u64).map(|index| self.offset_bytes + index * self.stride_bytes);
        let written = offsets.filter(|offset| self.begin_read(*offset) > 0);
        written.choose_multiple(&mut rand::rng(), count)
    }

    fn get_body(&self, stamp: Stamp) -> &[u8] {
        let write_id = u64::from(stamp.run_id) << u32::BITS | u64::from(stamp.version);
        let hash = stamp.key.wrapping_add(write_id).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let window = (hash >> (u64::BITS - WINDOW_COUNT_LOG2)) as usize;
        &self.pool[window * WINDOW_STEP_BYTES..][..BODY_BYTES]
    }

    fn find_unit(&self, offset: u64) -> Option<&Mutex<Unit>> {
        let relative_offset = offset - self.offset_bytes;
        let is_tracked = relative_offset.is_multiple_of(self.stride_bytes);
        is_tracked.then(|| &self.units[(relative_offset / self.stride_bytes) as usize])
    }

    fn lock_unit(&self, offset: u64) -> Option<MutexGuard<'_, Unit>> {
        self.find_unit(offset).map(|unit| unit.lock().expect("a load thread panicked"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn begin_write(verifier: &Verifier) -> Vec<u8> {
        let mut data = vec![0; 4096];
        verifier.fill_buffer(0, verifier.begin_write(0).unwrap(), &mut data);
        data
    }

    #[test]
    fn accepts_concurrent_writes_and_rejects_stale_torn_and_corrupt_data() {
        let options = LoadOptions { size_bytes: 8192, prefills: false, ..Default::default() };
        let verifier = Verifier::new(&options);
        let check = |data: &[u8]| verifier.check_read(0, verifier.begin_read(0), data);
        let old = begin_write(&verifier);
        assert_eq!(check(&[0; 4096]), Ok(false));
        verifier.end_write(0);
        assert_eq!(check(&[0; 4096]), Err(DataError::Corrupt { offset: 0 }));

        let [first, mut second] = [begin_write(&verifier), begin_write(&verifier)];
        assert_eq!(check(&old), Ok(true));
        verifier.end_write(0);
        verifier.end_write(0);
        assert_eq!([check(&first), check(&second)], [Ok(true), Ok(true)]);
        assert_eq!(check(&old), Err(DataError::Stale { offset: 0, version: 1, expected: 2..=3 }));
        let torn = [&first[..512], &second[512..]].concat();
        assert_eq!(check(&torn), Err(DataError::Torn { offset: 512 }));
        assert_eq!(check(&first[512..]), Err(DataError::Corrupt { offset: 0 }));
        second[4095] ^= 1;
        assert_eq!(check(&second), Err(DataError::Corrupt { offset: 3584 }));
    }

    #[test]
    fn data_seed_accepts_only_intact_data_of_earlier_runs_until_it_is_overwritten() {
        let options = LoadOptions { size_bytes: 8192, prefills: false, ..Default::default() };
        let start_run = |seed| Verifier::new(&LoadOptions { data_seed: Some(seed), ..options });
        let [first, mut second, foreign] = [1, 1, 2].map(|seed| begin_write(&start_run(seed)));
        let verifier = start_run(1);
        let check = |data: &[u8]| verifier.check_read(0, verifier.begin_read(0), data);
        assert_eq!(check(&first), Ok(true));
        let torn = [&first[..512], &second[512..]].concat();
        assert_eq!(check(&torn), Err(DataError::Torn { offset: 512 }));
        second[100] ^= 1;
        for data in [second, foreign, vec![0; 4096]] {
            assert_eq!(check(&data), Err(DataError::Corrupt { offset: 0 }));
        }

        begin_write(&verifier);
        verifier.end_write(0);
        assert_eq!(check(&first), Err(DataError::Corrupt { offset: 0 }));
    }
}
