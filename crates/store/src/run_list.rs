//! The blocks of one disk request that writes several runs of a segment.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use pipevol_protocol::BLOCK_SIZE;
use smallvec::SmallVec;

use crate::disk::{FileId, FileKind};
use crate::slot::{SLOT_BYTES, Slot, build_file_id};

/// Consecutive slots of one segment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SlotRun {
    pub first: Slot,
    pub slot_count: u32,
}

impl SlotRun {
    pub fn get_length(self) -> usize {
        self.slot_count as usize * BLOCK_SIZE
    }
}

/// Disjoint byte ranges of one file. The concatenation of the buffers fills them in order.
#[derive(Debug)]
pub struct RunList {
    ranges: Vec<Range<u64>>,
    buffers: SmallVec<[Bytes; 2]>,
}

impl RunList {
    /// The total lengths of `ranges` and of `buffers` must be equal.
    pub fn new(ranges: Vec<Range<u64>>, buffers: SmallVec<[Bytes; 2]>) -> Self {
        let list = Self { ranges, buffers };
        let range_bytes: u64 = list.ranges.iter().map(|range| range.end - range.start).sum();
        assert_eq!(range_bytes, list.count_bytes() as u64, "the buffers must fill the ranges");
        list
    }

    pub fn get_ranges(&self) -> &[Range<u64>] {
        &self.ranges
    }

    pub fn count_bytes(&self) -> usize {
        self.buffers.iter().map(Bytes::len).sum()
    }

    /// The offset and the contents of each run, without a change of any reference count.
    pub fn iter_slices(&self) -> impl Iterator<Item = (u64, SmallVec<[&[u8]; 2]>)> {
        self.iter_parts(|buffer, range| &buffer[range])
    }

    /// The offset and the contents of each run.
    pub fn iter_buffers(&self) -> impl Iterator<Item = (u64, SmallVec<[Bytes; 1]>)> {
        self.iter_parts(Bytes::slice)
    }

    /// A list that shares no memory with this one.
    #[must_use]
    pub fn copy_buffers(&self) -> Self {
        let buffers = self.buffers.iter().map(|buffer| Bytes::copy_from_slice(buffer)).collect();
        Self { ranges: self.ranges.clone(), buffers }
    }

    fn iter_parts<'a, T, L: Default + Extend<T>>(
        &'a self,
        slice_buffer: impl Fn(&'a Bytes, Range<usize>) -> T,
    ) -> impl Iterator<Item = (u64, L)> {
        let (mut buffer_index, mut start) = (0, 0);
        self.ranges.iter().map(move |range| {
            let (mut parts, mut remaining_bytes) =
                (L::default(), (range.end - range.start) as usize);
            while remaining_bytes > 0 {
                let buffer = &self.buffers[buffer_index];
                let end = buffer.len().min(start + remaining_bytes);
                parts.extend([slice_buffer(buffer, start..end)]);
                remaining_bytes -= end - start;
                (buffer_index, start) =
                    if end == buffer.len() { (buffer_index + 1, 0) } else { (buffer_index, end) };
            }
            (range.start, parts)
        })
    }
}

/// Blocks on their way to their slots. The concatenation of the buffers fills the runs in order.
#[derive(Default)]
pub(crate) struct RunQueue {
    pub runs: Vec<SlotRun>,
    pub buffers: VecDeque<Bytes>,
}

impl RunQueue {
    pub fn add_blocks(&mut self, first: Slot, bytes: Bytes) {
        self.add_run(SlotRun { first, slot_count: (bytes.len() / BLOCK_SIZE) as u32 });
        self.buffers.push_back(bytes);
    }

    /// The caller adds the run's blocks to `buffers`.
    pub fn add_run(&mut self, run: SlotRun) {
        match self.runs.last_mut() {
            Some(last) if last.first.precedes(run.first, last.slot_count) => {
                last.slot_count += run.slot_count;
            }
            _ => self.runs.push(run),
        }
    }

    /// Empties the queue into lists of at most `max_run_count` runs.
    pub fn drain_lists(&mut self, max_run_count: usize) -> Vec<(FileId, RunList)> {
        let is_same_file =
            |run: &SlotRun, next: &SlotRun| run.first.file_number() == next.first.file_number();
        let chunks = self.runs.chunk_by(is_same_file).flat_map(|runs| runs.chunks(max_run_count));
        let lists = Vec::from_iter(chunks.map(|runs| {
            let mut remaining_bytes: usize = runs.iter().map(|run| run.get_length()).sum();
            let mut buffers = SmallVec::new();
            while remaining_bytes > 0 {
                let whole = self.buffers.pop_front_if(|buffer| buffer.len() <= remaining_bytes);
                let buffer = whole.unwrap_or_else(|| self.buffers[0].split_to(remaining_bytes));
                remaining_bytes -= buffer.len();
                buffers.push(buffer);
            }
            let ranges = runs.iter().map(|run| {
                let start = u64::from(run.first.offset()) * SLOT_BYTES;
                start..start + run.get_length() as u64
            });
            let file = build_file_id(FileKind::Segment, runs[0].first.file_number());
            (file, RunList::new(ranges.collect(), buffers))
        }));
        self.runs.clear();
        lists
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn each_block_reaches_its_slot_whatever_the_bounds_of_runs_buffers_and_lists() {
        let mut random = SmallRng::seed_from_u64(1);
        for max_run_count in 1..20 {
            let (mut queue, mut expected, mut offset) = (RunQueue::default(), Vec::new(), 0);
            for index in 0..40 {
                offset += random.random_range(0..2);
                let run = SlotRun {
                    first: Slot::new(index / 15, offset),
                    slot_count: random.random_range(1..4),
                };
                queue.add_run(run);
                for _ in 0..run.slot_count {
                    let position = u64::from(offset) * SLOT_BYTES;
                    expected.push((index as u64 / 15, position, expected.len() as u8));
                    offset += 1;
                }
            }
            let mut data =
                Bytes::from_iter(expected.iter().flat_map(|block| [block.2; BLOCK_SIZE]));
            while !data.is_empty() {
                let length = data.len().min(random.random_range(1..9) * BLOCK_SIZE);
                queue.buffers.push_back(data.split_to(length));
            }
            let mut written = Vec::new();
            for (file, list) in queue.drain_lists(max_run_count) {
                assert!(list.get_ranges().len() <= max_run_count);
                for ((offset, slices), (_, buffers)) in list.iter_slices().zip(list.iter_buffers())
                {
                    assert_eq!(slices.concat(), buffers.concat());
                    let blocks = slices.iter().flat_map(|slice| slice.chunks(BLOCK_SIZE));
                    let offsets = (offset..).step_by(BLOCK_SIZE);
                    written
                        .extend(offsets.zip(blocks).map(|(at, block)| (file.number, at, block[0])));
                }
            }
            assert_eq!(written, expected);
            assert!(queue.runs.is_empty() && queue.buffers.is_empty());
        }
    }
}
