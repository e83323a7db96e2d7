//! Packs a stream of sorted entries into the pages of a delta run or of base runs.

use pipevol_protocol::BLOCK_SIZE;
use zerocopy::little_endian::U64;

use super::Block;
use super::entry::Entry;
use super::object::ObjectWriter;
use super::page::encode_page;
use super::run::{Descriptor, PageRef, Run, locate_filter_bits};
use crate::envelope::{Structure, start_envelope};

const FILTER_BITS_PER_ENTRY: u64 = 10;

#[derive(Default)]
pub struct RunBuilder {
    pub pages: Vec<PageRef>,
    page_entries: usize,
    /// Fewer entries than fill a page.
    pending: Vec<Entry>,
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
        while !self.pending.is_empty() {
            self.write_pending_page(writer);
        }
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
