//! The bitmap in which a device marks each page of guest memory that it writes during a live migration.
//!
//! The client copies a page again if it finds its bit set, so a page is marked only after the write.

use super::mapping::SharedMemory;

const PAGE_BYTES: u64 = 4096;

#[derive(Clone)]
pub(super) struct DirtyLog(pub SharedMemory);

impl DirtyLog {
    /// Ignores the pages beyond the bitmap, which the client extends before it adds memory.
    #[cold]
    pub fn mark_range(&self, guest_address: u64, length: usize) {
        let end_page = guest_address.saturating_add(length as u64).div_ceil(PAGE_BYTES);
        for page in guest_address / PAGE_BYTES..end_page.min(self.0.get_length() as u64 * 8) {
            self.0.set_bits((page / 8) as usize, 1 << (page % 8));
        }
    }
}
