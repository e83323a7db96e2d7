//! Received bytes that have not been parsed yet.

use std::io;

use bytes::{Buf, Bytes};

use super::stream::{SocketProgress, Stream};
use crate::buffer_pool::{self, LARGE_SLICE_BYTES, PooledBuffer};

/// The size of one read, and so of one connection's turn, unless a single message is longer.
const READ_BYTES: usize = 272 << 10;
/// With less spare capacity, a read would probably end in a message that does not fit.
const MIN_SPARE_BYTES: usize = 2 * READ_BYTES;
/// Copying this much to another buffer costs less than one more system call.
const CHEAP_COPY_BYTES: usize = 8 << 10;

/// Keeps each message contiguous, and holds no memory while it is empty.
#[derive(Default)]
pub struct ReceiveBuffer {
    buffer: PooledBuffer,
    message_bytes: usize,
}

impl ReceiveBuffer {
    #[inline]
    pub fn peek_bytes(&self) -> &[u8] {
        &self.buffer.bytes
    }

    /// Appends bytes that another process has received.
    pub fn push_slice(&mut self, bytes: &[u8]) {
        self.reserve_spare(bytes.len());
        self.buffer.bytes.extend_from_slice(bytes);
    }

    /// Removes the first `length` bytes and returns them, normally without a copy.
    pub fn take_bytes(&mut self, length: usize) -> Bytes {
        let bytes = self.buffer.bytes.split_to(length);
        self.finish_consuming(length);
        if length < LARGE_SLICE_BYTES && buffer_pool::is_pin_limit_reached() {
            return Bytes::copy_from_slice(&bytes);
        }
        bytes.freeze()
    }

    pub fn skip_bytes(&mut self, length: usize) {
        self.buffer.bytes.advance(length);
        self.finish_consuming(length);
    }

    /// Announces that the buffered bytes start an incomplete message of `message_bytes` in total.
    /// The caller must have checked that length against its own limit.
    pub fn reserve_message(&mut self, message_bytes: usize) {
        self.message_bytes = message_bytes;
    }

    fn finish_consuming(&mut self, length: usize) {
        self.message_bytes = self.message_bytes.saturating_sub(length);
        if self.buffer.bytes.is_empty() {
            std::mem::take(&mut self.buffer).release();
        } else if self.buffer.is_oversized()
            && length > 0
            && self.message_bytes == 0
            && self.buffer.bytes.len() <= READ_BYTES
        {
            // The input that follows a large message must not keep that message's buffer.
            self.replace_buffer(self.buffer.bytes.len());
        }
    }

    pub(super) fn receive_from(&mut self, stream: &mut Stream) -> io::Result<SocketProgress> {
        let buffered_bytes = self.buffer.bytes.len();
        let missing_bytes = self.message_bytes.saturating_sub(buffered_bytes);
        if missing_bytes > 0 && buffered_bytes > CHEAP_COPY_BYTES {
            self.reserve_spare(missing_bytes);
        } else {
            self.reserve_spare(missing_bytes.max(MIN_SPARE_BYTES));
        }
        // Near the end of a buffer, stop soon after the current message, so that little is copied.
        let spare_bytes = self.buffer.bytes.capacity() - buffered_bytes;
        let batch_bytes = if spare_bytes >= MIN_SPARE_BYTES { READ_BYTES } else { 0 };
        let limit_bytes = (missing_bytes + CHEAP_COPY_BYTES).max(batch_bytes).min(spare_bytes);
        let result = stream.receive(&mut self.buffer.bytes, limit_bytes);
        self.finish_consuming(0);
        result
    }

    fn reserve_spare(&mut self, spare_bytes: usize) {
        let capacity_bytes = self.buffer.bytes.len() + spare_bytes;
        if self.buffer.bytes.capacity() < capacity_bytes {
            self.replace_buffer(capacity_bytes);
        }
    }

    fn replace_buffer(&mut self, capacity_bytes: usize) {
        let old = std::mem::replace(&mut self.buffer, PooledBuffer::acquire(capacity_bytes));
        self.buffer.bytes.extend_from_slice(&old.bytes);
        old.release();
    }
}
