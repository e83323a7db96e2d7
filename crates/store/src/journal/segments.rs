//! Allocates frames in the journal's segment files, and decides when to add or remove a file.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::JournalTuning;
use super::format::MARKER_FILE_COUNT;

/// A free segment is removed after this long. One that is referenced for this long belongs to a store that
/// is closed or stuck, and no longer counts toward the limit.
const MAX_AGE: Duration = Duration::from_secs(10);
const CREATION_RETRY_DELAY: Duration = Duration::from_secs(1);

struct Segment {
    /// The entries, written or in flight, that are not released.
    reference_count: usize,
    /// When it was created, or last got a frame.
    used_at: Instant,
    is_reusable: bool,
}

pub struct SegmentTable {
    tuning: JournalTuning,
    segments: BTreeMap<u64, Segment>,
    /// The segment that is being filled, and its first free block.
    cursor: Option<(u64, u32)>,
    next_number: u64,
    /// An allocation has left too few free segments.
    needs_segment: bool,
    is_creating: bool,
    creation_failed_at: Option<Instant>,
    trim_deadline: Option<Instant>,
}

impl SegmentTable {
    pub fn new(tuning: JournalTuning, random_seed: u64) -> Self {
        Self {
            tuning,
            segments: BTreeMap::new(),
            cursor: None,
            next_number: MARKER_FILE_COUNT + random_seed / 2,
            needs_segment: false,
            is_creating: false,
            creation_failed_at: None,
            trim_deadline: None,
        }
    }

    pub fn add_segment(&mut self, now: Instant, number: u64, is_reusable: bool) {
        self.segments.insert(number, Segment { reference_count: 0, used_at: now, is_reusable });

        self.trim_deadline.get_or_insert(now + MAX_AGE);
    }

    /// Returns a segment and a block in it. The caller must add a reference before the next allocation.
    pub fn allocate_blocks(&mut self, now: Instant, block_count: u32) -> Option<(u64, u32)> {
        if self.cursor.is_none_or(|(_, block)| block + block_count > self.tuning.segment_blocks) {
            self.cursor = None;
            let number = self.iter_free_segments().next();
            self.cursor = number.map(|number| (number, 0));
            self.update_demand(now);
        }
        let (number, first_block) = self.cursor?;
        self.cursor = Some((number, first_block + block_count));
        self.get_segment(number).used_at = now;
        Some((number, first_block))
    }

    pub fn add_reference(&mut self, number: u64) {
        self.get_segment(number).reference_count += 1;
    }

    pub fn remove_reference(&mut self, now: Instant, number: u64) {
        self.get_segment(number).reference_count -= 1;
        self.trim_deadline.get_or_insert_with(|| now + MAX_AGE);
    }

    /// Writes no further frame to segment `number`.
    pub fn retire_segment(&mut self, number: u64) {
        self.cursor.take_if(|cursor| cursor.0 == number);
        self.get_segment(number).is_reusable = false;
    }

    /// Returns the number of a segment to create.
    pub fn poll_creation(&mut self, now: Instant) -> Option<u64> {
        let may_retry =
            || self.creation_failed_at.is_none_or(|time| time + CREATION_RETRY_DELAY <= now);
        (self.needs_segment && !self.is_creating && may_retry()).then(|| {
            self.is_creating = true;
            self.next_number += 1;
            while self.segments.contains_key(&self.next_number) {
                self.next_number += 1;
            }
            self.next_number
        })
    }

    pub fn finish_creation(&mut self, now: Instant, number: u64, is_success: bool) {
        (self.is_creating, self.needs_segment) = (false, false);
        self.creation_failed_at = (!is_success).then_some(now);
        if is_success {
            self.add_segment(now, number, true);
            self.update_demand(now);
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.trim_deadline
    }

    /// Forgets the segments that are no longer needed, and returns their numbers.
    pub fn take_surplus(&mut self, now: Instant) -> Vec<u64> {
        if self.trim_deadline.take_if(|deadline| *deadline <= now).is_none() {
            return Vec::new();
        }
        let spare_segments = self.iter_free_segments().skip(self.get_spare_target(now));
        let (mut surplus, recent): (Vec<_>, Vec<_>) =
            spare_segments.partition(|number| self.segments[number].used_at + MAX_AGE <= now);
        self.trim_deadline = (!recent.is_empty()).then(|| now + MAX_AGE);
        let retired = self
            .segments
            .iter()
            .filter(|(_, segment)| !segment.is_reusable && segment.reference_count == 0);
        surplus.extend(retired.map(|(number, _)| *number));
        surplus.iter().for_each(|number| _ = self.segments.remove(number));
        surplus
    }

    fn update_demand(&mut self, now: Instant) {
        let free_count = self.iter_free_segments().count();
        self.needs_segment = free_count < self.get_spare_target(now)
            && free_count + self.count_active_segments(now) < self.tuning.max_segment_count;
    }

    fn get_spare_target(&self, now: Instant) -> usize {
        1 + self.count_active_segments(now) / 4
    }

    fn count_active_segments(&self, now: Instant) -> usize {
        let is_active =
            |segment: &&Segment| segment.reference_count > 0 && now < segment.used_at + MAX_AGE;
        self.segments.values().filter(is_active).count()
    }

    fn iter_free_segments(&self) -> impl Iterator<Item = u64> {
        let free = self
            .segments
            .iter()
            .filter(|(_, segment)| segment.is_reusable && segment.reference_count == 0);
        free.map(|(number, _)| *number)
            .filter(|number| self.cursor.is_none_or(|cursor| cursor.0 != *number))
    }

    fn get_segment(&mut self, number: u64) -> &mut Segment {
        self.segments.get_mut(&number).expect("a segment in use is not removed")
    }
}
