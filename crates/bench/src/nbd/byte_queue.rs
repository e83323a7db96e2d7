//! A byte queue whose storage stays initialized, so that appending never clears memory first.

use std::io;

#[derive(Default)]
pub(super) struct ByteQueue {
    storage: Vec<u8>,
    start: usize,
    end: usize,
}

impl ByteQueue {
    pub fn get_bytes(&self) -> &[u8] {
        &self.storage[self.start..self.end]
    }

    pub fn take_bytes(&mut self, length: usize) -> &[u8] {
        self.start += length;
        &self.storage[self.start - length..self.start]
    }

    pub fn is_empty(&self) -> bool {
        self.start == self.end
    }

    /// Returns the free space after the queued bytes, which is at least `length` bytes.
    pub fn reserve_space(&mut self, length: usize) -> &mut [u8] {
        let is_short = self.end + length > self.storage.len();
        if self.start > 0 && (self.is_empty() || is_short) {
            self.storage.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
        }
        if is_short {
            // The slack keeps the bytes that compaction moves to a fraction of those appended.
            self.storage.resize(self.storage.len().max(2 * (self.end + length)), 0);
        }
        &mut self.storage[self.end..]
    }

    /// Appends the first `length` bytes of the space that `reserve_space` returned.
    pub fn commit_space(&mut self, length: usize) {
        self.end += length;
    }

    pub fn append_space(&mut self, length: usize) -> &mut [u8] {
        self.reserve_space(length);
        self.end += length;
        &mut self.storage[self.end - length..self.end]
    }
}

impl io::Write for ByteQueue {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.append_space(bytes.len()).copy_from_slice(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
