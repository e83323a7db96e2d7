//! Decides when a store grows, which segment it refills, and which ones it empties or releases.

use std::cmp::Reverse;

use super::loan::BlockCounts;
use super::monitor::LoanSlots;
use super::slots::{Segment, SlotAllocator};
use crate::StoreTuning;

/// With the index, this keeps a store within 1.25 times its data. Its loans together raise that to twice.
const MAX_OVERHEAD_PERCENT: u64 = 24;
/// A segment with this share of free slots has runs long enough to prefer it to growth.
const REUSE_PERMILLE: u32 = 750;
/// A segment with holes is punched again once this fraction of its resident slots is spare.
const RETIRED_SPARE_DIVISOR: u32 = 8;

fn to_permille(count: u32, segment: &Segment) -> u32 {
    count * 1000 / segment.length.max(1)
}

fn get_free_permille(segment: &Segment) -> u32 {
    to_permille(segment.length.saturating_sub(segment.get_busy_count()), segment)
}

fn get_spare_permille(segment: &Segment) -> u32 {
    to_permille(segment.get_spare_count(), segment)
}

pub struct SpacePolicy<'a> {
    slots: &'a SlotAllocator,
    tuning: &'a StoreTuning,
    /// The host is short of space, so the store keeps no spare slots for speed.
    is_space_low: bool,
    loan: LoanSlots,
    /// The slots that are allocated ahead. They count toward a loan.
    lookahead_count: u64,
    /// Totals of the segments that are not shared.
    resident_count: u64,
    live_count: u64,
}

impl<'a> SpacePolicy<'a> {
    pub fn new(
        slots: &'a SlotAllocator,
        tuning: &'a StoreTuning,
        is_space_low: bool,
        loan: LoanSlots,
        lookahead_count: u64,
    ) -> Self {
        let (mut resident_count, mut used_count) = (0, 0);
        for segment in slots.segments.iter().filter(|segment| !segment.is_shared) {
            resident_count += u64::from(segment.resident_count);
            used_count += u64::from(segment.committed.used_count);
        }
        let live_count = used_count.saturating_sub(slots.delta_count);
        Self { slots, tuning, is_space_low, loan, lookahead_count, resident_count, live_count }
    }

    /// The next segment to refill, or `None` to append.
    pub fn select_segment(&self) -> Option<usize> {
        let needs_long_gaps = self.needs_long_gaps();
        // The holes of such a segment would only have to be punched again, so it drains instead.
        let max_hole_count = self.get_busy_limit().saturating_sub(self.resident_count);
        let is_retired = |segment: &Segment| {
            !self.is_space_low && u64::from(segment.get_hole_count()) > max_hole_count
        };
        let find_best = |get_permille: fn(&Segment) -> u32, min_permille| {
            self.iter_segments()
                .filter(|(number, segment)| segment.is_writable() && !self.slots.is_open(*number))
                .filter(|(_, segment)| !(needs_long_gaps && segment.has_short_gaps))
                .filter(|(_, segment)| !is_retired(segment))
                .map(|(number, segment)| (get_permille(segment), Reverse(number)))
                .max()
                .filter(|best| best.0 >= min_permille)
                .map(|best| best.1.0)
        };
        let limit = self.get_growth_limit(self.loan.growth.small);
        let retired_spare_count: u64 = (self.iter_segments())
            .filter(|(_, segment)| !segment.is_shared && is_retired(segment))
            .map(|(_, segment)| u64::from(segment.get_spare_count()))
            .sum();
        if self.is_space_low || self.resident_count >= limit + retired_spare_count {
            return find_best(get_spare_permille, 10);
        }
        find_best(get_spare_permille, REUSE_PERMILLE)
            .or_else(|| find_best(get_free_permille, REUSE_PERMILLE))
    }

    /// Whether the store grows rather than fill short gaps.
    pub fn needs_long_gaps(&self) -> bool {
        let BlockCounts { small, large } = self.loan.growth;
        let limit =
            (self.get_growth_limit(small) + large).min(self.get_growth_limit(self.live_count));
        self.loan.has_large_writes && large > 0 && self.resident_count < limit
    }

    /// How many regions fit the largest loan, or `None` if the disk lends nothing. The slots of rewritten
    /// blocks are scattered, so a rewrite empties no segment until most of the data has moved.
    pub fn count_rewritable_regions(&self) -> Option<usize> {
        let limit = self.get_growth_limit(self.live_count) + self.count_reserve_slots();
        let region_blocks = self.live_count.clamp(1, self.tuning.region_blocks.into());
        let region_count = limit.saturating_sub(self.resident_count) / region_blocks;
        (self.loan.is_available && !self.is_space_low).then_some(region_count as usize)
    }

    /// How many spare slots to give back to the host.
    pub fn count_excess_slots(&self, is_idle: bool) -> u64 {
        if is_idle && self.is_space_low {
            return self.resident_count;
        }
        let min_deleted_count = if is_idle { 0 } else { self.tuning.min_segment_slots / 8 };
        let limit = if is_idle { self.get_idle_limit() } else { self.get_busy_limit() };
        // A busy store whose loan covers the deleted slots is about to overwrite them.
        let deleted_count = Some(self.slots.deleted_count)
            .filter(|count| is_idle || *count > self.loan.kept.small)
            .filter(|count| *count >= min_deleted_count.into());
        let excess_count = self.resident_count.saturating_sub(limit);
        excess_count.max(deleted_count.unwrap_or(0))
    }

    /// The segment whose spare slots are released with the fewest holes for each slot. A busy store
    /// prefers one that has holes already, so that it keeps the others whole.
    pub fn select_release(&self, is_idle: bool) -> Option<usize> {
        let is_preferred = |segment: &Segment| {
            !is_idle
                && segment.get_hole_count() > 0
                && segment.get_spare_count() >= segment.resident_count / RETIRED_SPARE_DIVISOR
        };
        self.iter_segments()
            .filter(|(_, segment)| segment.is_writable() && segment.get_spare_count() > 0)
            .max_by_key(|(_, segment)| (is_preferred(segment), get_spare_permille(segment)))
            .map(|(number, _)| number)
    }

    /// Mostly unused shared segments, whose space returns only when every store has unlinked them.
    /// An evacuation merges the whole index, so it must gain more than a few slots.
    pub fn list_shared_victims(&self) -> Vec<usize> {
        let (mut victims, mut gained_count, mut busy_count) = (Vec::new(), 0, 0);
        for (number, segment) in self.iter_segments() {
            busy_count += u64::from(segment.get_busy_count());
            if segment.is_shared
                && !segment.has_failed_evacuation
                && (1..=segment.resident_count / 4).contains(&segment.get_busy_count())
            {
                victims.push(number);
                gained_count += u64::from(segment.get_spare_count());
            }
        }
        if self.is_space_low || gained_count <= busy_count / 64 {
            victims.clear();
        }
        victims
    }

    fn iter_segments(&self) -> impl Iterator<Item = (usize, &'a Segment)> {
        self.slots.segments.iter().enumerate()
    }

    fn count_reserve_slots(&self) -> u64 {
        self.tuning.spare_slots.min(self.live_count)
    }

    /// The resident slots up to which a store grows with a loan of `loan_count` slots.
    fn get_growth_limit(&self, loan_count: u64) -> u64 {
        let borrowed_limit = self.get_limit(loan_count).saturating_sub(self.lookahead_count);
        borrowed_limit.max(self.get_limit(0)) + self.count_reserve_slots()
    }

    /// The resident slots above which an idle store releases space.
    fn get_idle_limit(&self) -> u64 {
        self.get_limit(self.loan.kept.small + self.loan.kept.large)
    }

    /// The same for a busy store. A slow checkpoint makes it use its lookahead, and so would the next one.
    fn get_busy_limit(&self) -> u64 {
        self.get_idle_limit().max(self.get_limit(0) + self.lookahead_count)
            + 2 * self.tuning.spare_slots
    }

    fn get_limit(&self, loan_count: u64) -> u64 {
        let spare_count = self.live_count * MAX_OVERHEAD_PERCENT / 100 + loan_count;
        self.live_count + spare_count.min(self.live_count)
    }
}
