//! Packs a stream of sorted entries into the pages of a delta run or of base runs.

use pipevol_protocol::BLOCK_SIZE;
use zerocopy::little_endian::U64;

use super::Block;
use super::entry::Entry;
use super::object::ObjectWriter;
use super::page::encode_page;
use super::page_reuse::{ReusablePages, ReusedPage};
use super::run::{Descriptor, PageRef, Run, locate_filter_bits};
use crate::envelope::{Structure, start_envelope};
use crate::slot::Slot;

const FILTER_BITS_PER_ENTRY: u64 = 10;

#[derive(Default)]
pub struct RunBuilder {
    pub pages: Vec<PageRef>,
    page_entries: usize,
    /// Fewer entries than fill a page, followed by those that may equal the next reusable page.
    pending: Vec<Entry>,
    pub reusable_pages: ReusablePages,
    /// The index in `pages` and the envelope of each page that was not written.
    reused_pages: Vec<(usize, Vec<u8>)>,
    filter: Vec<U64>,
    zero_count: u64,
    is_multi_version: bool,
}

impl RunBuilder {
    pub fn for_base(page_entries: usize) -> Self {
        Self { page_entries, ..Self::default() }
    }

    pub fn for_delta(page_entries: usize, expected_entries: u64) -> Self {
        let word_count = (expected_entries * FILTER_BITS_PER_ENTRY).div_ceil(64).max(1);
        Self { page_entries, filter: vec![U64::ZERO; word_count as usize], ..Self::default() }
    }

    /// `entries` holds all versions of its blocks.
    pub fn add_entries(&mut self, mut entries: &[Entry], writer: &mut ObjectWriter<'_>) {
        if self.filter.is_empty() {
            self.is_multi_version = self.is_multi_version
                || entries.windows(2).any(|pair| pair[0].block == pair[1].block);
        } else {
            for entry in entries {
                let (index, bits) = locate_filter_bits(entry.block, self.filter.len());
                self.filter[index] |= bits;
                self.zero_count += u64::from(entry.is_zero());
            }
        }
        if !self.reusable_pages.is_empty() {
            return self.reuse_pages(entries, writer);
        }
        while self.pending.len() + entries.len() >= self.page_entries {
            let mut consumed_count = self.page_entries - self.pending.len();
            if self.pending.is_empty() {
                consumed_count = self.write_page(&entries[..consumed_count], writer);
            } else {
                self.pending.extend_from_slice(&entries[..consumed_count]);
                self.write_pending_page(writer);
            }
            entries = &entries[consumed_count..];
        }
        self.pending.extend_from_slice(entries);
    }

    pub fn finish_pages(&mut self, writer: &mut ObjectWriter<'_>) {
        let pending = std::mem::take(&mut self.pending);
        self.write_pages(&pending, 1, writer);
    }

    /// Writes a copy of each reused page, so that the new run shares none with the previous one.
    pub fn rewrite_reused_pages(&mut self, writer: &mut ObjectWriter<'_>) {
        for (index, buffer) in self.reused_pages.drain(..) {
            self.pages[index].slot =
                writer.add_object(Structure::EntryPage, buffer).pages[0].0.into();
        }
    }

    pub fn iter_reused_slots(&self) -> impl Iterator<Item = Slot> {
        self.reused_pages.iter().map(|(index, _)| Slot(self.pages[*index].slot.get()))
    }

    /// Takes the place of [`Self::write_bases`] if the pages are exactly those of `previous`.
    pub fn reuse_base(&self, previous: &Run) -> Run {
        Run { is_multi_version: self.is_multi_version, ..previous.clone() }
    }

    pub fn write_delta(self, writer: &mut ObjectWriter<'_>) -> Run {
        let run = Descriptor { pages: &self.pages, filter: &self.filter }.write_run(writer);
        Run { zero_count: self.zero_count, ..run }
    }

    /// Splits the pages evenly, at block boundaries, into runs of about `max_pages` or fewer.
    /// Returns each run with its first block.
    pub fn write_bases(self, max_pages: usize, writer: &mut ObjectWriter<'_>) -> Vec<(Block, Run)> {
        let mut runs = Vec::new();
        let mut pages = &self.pages[..];
        while let Some(first) = pages.first() {
            let mut count = pages.len().div_ceil(pages.len().div_ceil(max_pages));
            while count < pages.len() && pages[count].first_block == pages[count - 1].last_block {
                count += 1;
            }
            let run = Descriptor { pages: &pages[..count], filter: &[] }.write_run(writer);
            let run = Run { is_multi_version: self.is_multi_version, ..run };
            runs.push((first.first_block.get(), run));
            pages = &pages[count..];
        }
        runs
    }

    fn reuse_pages(&mut self, entries: &[Entry], writer: &mut ObjectWriter<'_>) {
        let mut pending = std::mem::take(&mut self.pending);
        pending.extend_from_slice(entries);
        let mut entries = &pending[..];
        while let Some(ReusedPage { page, range, buffer }) =
            self.reusable_pages.take_match(entries, self.page_entries)
        {
            self.write_pages(&entries[..range.start], 1, writer);
            self.reused_pages.push((self.pages.len(), buffer));
            self.pages.push(PageRef { stamp: U64::ZERO, ..page });
            entries = &entries[range.end..];
        }
        let passed = &entries[..self.reusable_pages.count_passed_entries(entries)];
        let written_count = self.write_pages(passed, self.page_entries, writer);
        self.pending = entries[written_count..].to_vec();
    }

    /// Writes pages until fewer than `min_count` of `entries` remain. Returns how many they took.
    fn write_pages(
        &mut self,
        entries: &[Entry],
        min_count: usize,
        writer: &mut ObjectWriter<'_>,
    ) -> usize {
        let mut start = 0;
        while entries.len() - start >= min_count {
            let end = entries.len().min(start + self.page_entries);
            start += self.write_page(&entries[start..end], writer);
        }
        start
    }

    fn write_pending_page(&mut self, writer: &mut ObjectWriter<'_>) {
        let mut pending = std::mem::take(&mut self.pending);
        pending.drain(..self.write_page(&pending, writer));
        self.pending = pending;
    }

    /// Returns how many of `entries` the page took.
    fn write_page(&mut self, entries: &[Entry], writer: &mut ObjectWriter<'_>) -> usize {
        let mut buffer = start_envelope(BLOCK_SIZE);
        let entry_count = encode_page(entries, &mut buffer);
        let object = writer.add_object(Structure::EntryPage, buffer);
        self.pages.push(PageRef {
            first_block: entries[0].block.into(),
            last_block: entries[entry_count - 1].block.into(),
            slot: object.pages[0].0.into(),
            entry_count: (entry_count as u32).into(),
            checksum: object.checksum.0.into(),
            stamp: U64::ZERO,
        });
        entry_count
    }
}
