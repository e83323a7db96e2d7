//! Finds the staged blocks that may not be in their slots yet, for reads.
//!
//! The slots of one batch are close together, so an index of their neighborhoods costs a few operations for each
//! batch instead of one for each run.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use pipevol_protocol::BLOCK_SIZE;

use crate::run_list::SlotRun;
use crate::slot::Slot;

const BUCKET_SLOTS: u32 = 64;

struct StagedBatch {
    runs: Vec<SlotRun>,
    data: Bytes,
}

impl StagedBatch {
    /// It can repeat a bucket, but not consecutively.
    fn iter_buckets(&self) -> impl Iterator<Item = u32> {
        let buckets = self.runs.iter().flat_map(|SlotRun { first, slot_count }| {
            first.0 / BUCKET_SLOTS..(first.0 + slot_count - 1) / BUCKET_SLOTS + 1
        });
        let mut previous = None;
        buckets.filter(move |bucket| previous.replace(*bucket) != Some(*bucket))
    }

    fn find_block(&self, slot: Slot) -> Option<Bytes> {
        let mut start = 0;
        for run in &self.runs {
            let index = slot.0.wrapping_sub(run.first.0);
            if index < run.slot_count {
                let offset = start + index as usize * BLOCK_SIZE;
                return Some(self.data.slice(offset..offset + BLOCK_SIZE));
            }
            start += run.get_length();
        }
        None
    }
}

/// A slot is in at most one batch, because it is reused only after its write.
#[derive(Default)]
pub struct StagedBlocks {
    batches: VecDeque<StagedBatch>,
    removed_count: u64,
    /// Each bucket of slots with the number of a batch that has one of them.
    buckets: BTreeSet<(u32, u64)>,
}

impl StagedBlocks {
    /// `data` fills `runs` in order.
    pub fn push_batch(&mut self, runs: Vec<SlotRun>, data: Bytes) {
        let (batch, number) = (StagedBatch { runs, data }, self.count_pushed_batches());
        self.buckets.extend(batch.iter_buckets().map(|bucket| (bucket, number)));
        self.batches.push_back(batch);
    }

    pub fn count_pushed_batches(&self) -> u64 {
        self.removed_count + self.batches.len() as u64
    }

    /// Removes the first `pushed_count` batches that were ever pushed.
    pub fn remove_batches(&mut self, pushed_count: u64) {
        while let Some(batch) = self.batches.pop_front_if(|_| self.removed_count < pushed_count) {
            batch
                .iter_buckets()
                .for_each(|bucket| _ = self.buckets.remove(&(bucket, self.removed_count)));
            self.removed_count += 1;
        }
    }

    pub fn find_block(&self, slot: Slot) -> Option<Bytes> {
        let bucket = slot.0 / BUCKET_SLOTS;
        let mut candidates = self.buckets.range((bucket, 0)..(bucket + 1, 0));
        candidates.find_map(|(_, number)| {
            self.batches[(number - self.removed_count) as usize].find_block(slot)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_exactly_the_blocks_of_the_remaining_batches() {
        let batches: [&[(u32, u32)]; 3] =
            [&[(60, 2), (63, 70)], &[(62, 1), (300, 3), (5, 1)], &[(133, 1)]];
        let list_slots = |runs: &[(u32, u32)]| {
            Vec::from_iter(runs.iter().flat_map(|(first, count)| *first..first + count))
        };
        let build_block = |slot: u32| slot.to_le_bytes().repeat(BLOCK_SIZE / 4);
        let mut staged = StagedBlocks::default();
        for runs in batches {
            let data = list_slots(runs).into_iter().flat_map(build_block).collect();
            let to_run = |&(first, slot_count)| SlotRun { first: Slot(first), slot_count };
            staged.push_batch(runs.iter().map(to_run).collect(), data);
        }
        for removed_count in 0..=batches.len() {
            staged.remove_batches(removed_count as u64);
            let slots = list_slots(&batches[removed_count..].concat());
            for slot in 0..400 {
                let expected = slots.contains(&slot).then(|| build_block(slot).into());
                assert!(staged.find_block(Slot(slot)) == expected, "slot {slot}");
            }
        }
        assert!(staged.buckets.is_empty());
    }
}
