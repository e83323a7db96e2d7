//! Finds the pages of a base run that a merge leaves unchanged, so that its new base refers to them.
//!
//! A clone thus shares its index pages until it changes them, and a sweep writes only the pages from which it drops
//! a version. See `journal/golden-images.md`.

use std::collections::VecDeque;
use std::ops::Range;

use super::entry::Entry;
use super::page::encode_page;
use super::run::PageRef;
use crate::envelope::{Structure, start_envelope};

/// The versions of one block can span two pages, so a page can have several offsets among the merged entries.
const MAX_CANDIDATE_COUNT: usize = 4;

pub struct ReusedPage {
    pub page: PageRef,
    /// Of its entries among those that were searched.
    pub range: Range<usize>,
    /// An envelope that is not sealed yet.
    pub buffer: Vec<u8>,
}

/// The pages of the previous base that may be reused and that the merge has not passed, in ascending order.
#[derive(Default)]
pub struct ReusablePages(VecDeque<PageRef>);

impl ReusablePages {
    pub fn new(pages: impl Iterator<Item = PageRef>) -> Self {
        Self(pages.collect())
    }

    /// Returns the next page that equals a part of `entries`, which hold all versions of their blocks. The
    /// entries before that page must fill their own last page so far that the two do not fit in one.
    pub fn take_match(&mut self, entries: &[Entry], page_entries: usize) -> Option<ReusedPage> {
        let last_block = entries.last()?.block;
        // The second condition bounds the entries that wait for the end of a sparse page.
        let is_decided = |page: &mut PageRef| {
            page.last_block.get() <= last_block
                || entries.len() - find_start(page, entries) > 2 * page_entries
        };
        while let Some(page) = self.0.pop_front_if(is_decided) {
            let reused = find_page(page, entries).filter(|ReusedPage { range, .. }| {
                let preceding_count = range.start % page_entries;
                preceding_count == 0 || preceding_count + range.len() > page_entries
            });
            if reused.is_some() {
                return reused;
            }
        }
        None
    }

    /// How many of the first `entries` can belong to no remaining page.
    pub fn count_passed_entries(&self, entries: &[Entry]) -> usize {
        self.0.front().map_or(entries.len(), |page| find_start(page, entries))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

fn find_start(page: &PageRef, entries: &[Entry]) -> usize {
    entries.partition_point(|entry| entry.block < page.first_block.get())
}

fn find_page(page: PageRef, entries: &[Entry]) -> Option<ReusedPage> {
    let (start, entry_count) = (find_start(&page, entries), page.entry_count.get().max(1) as usize);
    let candidates = (start..)
        .zip(entries[start..].windows(entry_count))
        .take_while(|(_, candidate)| candidate[0].block == page.first_block.get())
        .filter(|(_, candidate)| candidate[entry_count - 1].block == page.last_block.get());
    candidates.take(MAX_CANDIDATE_COUNT).find_map(|(start, candidate)| {
        let mut buffer = start_envelope(pipevol_protocol::BLOCK_SIZE);
        let is_equal = encode_page(candidate, &mut buffer) == entry_count
            && Structure::EntryPage.seal_envelope(&mut buffer.clone()).0 == page.checksum.get();
        is_equal.then_some(ReusedPage { page, range: start..start + entry_count, buffer })
    })
}
