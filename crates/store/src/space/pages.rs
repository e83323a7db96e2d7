//! The allocator of index pages. Only checkpoints allocate, so its bitmaps stay in memory: they
//! take one bit for each MiB of data.

use super::bitmap::Bitmap;
use crate::StoreTuning;
use crate::disk::{FileId, FileInfo, FileKind};
use crate::slot::{MAX_FILE_SLOTS, SLOT_BYTES, Slot, build_file_id};

#[derive(Default)]
pub struct IndexFile {
    /// The pages of the index that the running checkpoint is building.
    pub used: Bitmap,
    /// `used`, and the pages of the committed index.
    unavailable: Bitmap,
    /// The pages that the running checkpoint has allocated.
    recent: Bitmap,
    pub length: u32,
    /// The pages that occupy host space.
    pub resident_count: u32,
    /// The file has other links, so it is read-only.
    pub is_shared: bool,
    /// A sweep has been started to empty this shared file. A second one would move nothing.
    is_swept: bool,
}

#[derive(Default)]
pub struct PageAllocator {
    pub files: Vec<IndexFile>,
    /// No page below this file number and offset is available.
    cursor: (usize, u32),
    pub resident_count: u64,
}

impl PageAllocator {
    /// Makes every page outside `used_pages` available.
    pub fn commit_usage(&mut self, used_pages: &[Bitmap]) {
        for (number, used) in used_pages.iter().enumerate() {
            let file = self.get_file(number);
            (file.used, file.unavailable) = (used.clone(), used.clone());
            file.recent = Bitmap::default();
        }
        self.cursor = (0, 0);
    }

    pub fn observe_file(&mut self, info: &FileInfo) {
        let file = self.get_file(info.file.number as usize);
        file.length = info.size_bytes.div_ceil(SLOT_BYTES).clamp(1, MAX_FILE_SLOTS.into()) as u32;
        file.is_shared = info.link_count > 1;
        file.is_swept &= file.is_shared;
        let resident_count = (info.allocated_bytes / SLOT_BYTES).min(file.length.into());
        self.set_resident_count(info.file.number as usize, resident_count as u32);
    }

    pub fn set_resident_count(&mut self, number: usize, resident_count: u32) {
        let previous = std::mem::replace(&mut self.files[number].resident_count, resident_count);
        self.resident_count = self.resident_count + u64::from(resident_count) - u64::from(previous);
    }

    /// First fit, which prefers the pages that already occupy host space.
    pub fn allocate_page(&mut self, tuning: &StoreTuning) -> Slot {
        loop {
            let (number, start) = self.cursor;
            let file = self.get_file(number);
            let gap = file.unavailable.find_gap(start..tuning.index_file_pages, 1);
            let Some(gap) = gap.filter(|_| !file.is_shared) else {
                self.cursor = (number + 1, 0);
                continue;
            };
            for pages in [&mut file.used, &mut file.unavailable, &mut file.recent] {
                pages.insert(gap.start);
            }
            file.length = file.length.max(gap.end);
            let resident_count = file.resident_count.max(gap.end);
            self.set_resident_count(number, resident_count);
            self.cursor = (number, gap.end);
            return Slot::new(number, gap.start);
        }
    }

    /// No write to `page` may be in flight. A committed page stays unavailable until the commit.
    pub fn free_page(&mut self, page: Slot) {
        let (number, offset) = (page.file_number(), page.offset());
        let file = self.get_file(number);
        file.used.remove(offset);
        if file.recent.find_gap(offset..offset + 1, 1).is_none() {
            file.unavailable.remove(offset);
            self.cursor = self.cursor.min((number, offset));
        }
    }

    /// Undoes [`Self::free_page`] for a page of the committed index.
    pub fn keep_page(&mut self, page: Slot) {
        self.get_file(page.file_number()).used.insert(page.offset());
    }

    /// Frees every page that is not in `used_pages`.
    pub fn retain_pages(&mut self, used_pages: &[Bitmap]) {
        let empty = Bitmap::default();
        for number in 0..self.files.len() {
            let gaps = used_pages
                .get(number)
                .unwrap_or(&empty)
                .iter_gaps(self.files[number].used.get_end());
            gaps.flatten().for_each(|offset| self.free_page(Slot::new(number, offset)));
        }
    }

    /// The files that the running checkpoint has written.
    pub fn list_written_files(&self) -> Vec<FileId> {
        let numbers =
            (0..self.files.len()).filter(|number| self.files[*number].recent.get_end() > 0);
        numbers.map(|number| build_file_id(FileKind::Index, number)).collect()
    }

    pub fn count_used_pages(&self) -> u64 {
        self.files.iter().map(|file| u64::from(file.used.count_members())).sum()
    }

    pub fn has_shared_file(&self) -> bool {
        self.files.iter().any(|file| file.is_shared)
    }

    /// Whether a sweep must move `page`, so that the store can unlink its file.
    pub fn is_being_emptied(&self, page: Slot) -> bool {
        self.files.get(page.file_number()).is_some_and(|file| file.is_swept)
    }

    pub fn mark_shared_files_swept(&mut self) {
        self.files.iter_mut().for_each(|file| file.is_swept = file.is_shared);
    }

    /// The resident pages that are not used, in the shared files that await a sweep or in the others.
    pub fn count_spare_pages(&self, is_shared: bool) -> u64 {
        let files = self.files.iter().filter(|file| file.is_shared == is_shared && !file.is_swept);
        files
            .map(|file| u64::from(file.resident_count.saturating_sub(file.used.count_members())))
            .sum()
    }

    fn get_file(&mut self, number: usize) -> &mut IndexFile {
        self.files.resize_with(self.files.len().max(number + 1), IndexFile::default);
        &mut self.files[number]
    }
}
