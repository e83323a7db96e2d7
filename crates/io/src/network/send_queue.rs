//! Bytes that wait for one vectored write.

use std::collections::VecDeque;
use std::io::{self, IoSlice};

use bytes::{Buf, Bytes};
use smallvec::SmallVec;

use super::spool::SpoolPage;
use super::stream::{SocketProgress, Stream};
use crate::MAX_IO_SLICES;

/// A shorter buffer costs less to copy than to send as a slice of its own.
const MIN_SHARED_BYTES: usize = 256;
/// Bounds the sent prefix of the inline buffer, and its capacity while it is empty.
const MAX_IDLE_INLINE_BYTES: usize = 64 << 10;

/// One system call takes no further part once it has this many bytes.
const BATCH_BYTES: usize = 272 << 10;

/// A queue with this many parts and bytes has a stalled or slow receiver, and copies further bytes to the spool.
const MIN_SPOOLED_PART_COUNT: usize = 1024;
const MIN_SPOOLED_BYTES: usize = 4 << 20;

/// The owner bounds the queue, by producing no more output while `queued_bytes` is high.
#[derive(Default)]
pub struct SendQueue {
    parts: VecDeque<Part>,
    /// From `inline_offset` on: the bytes of every `Part::Inline`, in order.
    inline: Vec<u8>,
    inline_offset: usize,
    queued_bytes: usize,
}

enum Part {
    Inline { length: usize },
    Shared(Bytes),
    Spooled(SpoolPage),
}

impl SendQueue {
    #[inline]
    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Copies `bytes`. Consecutive copies are sent as one slice.
    #[inline]
    pub fn push_slice(&mut self, bytes: &[u8]) {
        self.push_encoded(|inline| inline.extend_from_slice(bytes));
    }

    /// Queues `bytes` without a copy, unless the queue has a long backlog.
    pub fn push_bytes(&mut self, mut bytes: Bytes) {
        if bytes.len() < MIN_SHARED_BYTES {
            return self.push_slice(&bytes);
        }
        self.queued_bytes += bytes.len();
        bytes.advance(spool_bytes(&mut self.parts, self.queued_bytes, &bytes));
        if !bytes.is_empty() {
            self.parts.push_back(Part::Shared(bytes));
        }
    }

    /// Queues the bytes that `encode` appends to its argument.
    pub(super) fn push_encoded(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        let start = self.inline.len();
        encode(&mut self.inline);
        self.queued_bytes += self.inline.len() - start;
        let spooled_bytes = spool_bytes(&mut self.parts, self.queued_bytes, &self.inline[start..]);
        if spooled_bytes > 0 {
            self.inline.drain(start..start + spooled_bytes);
        }
        let added_bytes = self.inline.len() - start;
        match self.parts.back_mut() {
            Some(Part::Inline { length }) => *length += added_bytes,
            _ if added_bytes == 0 => {}
            _ => self.parts.push_back(Part::Inline { length: added_bytes }),
        }
    }

    /// The unsent bytes, in order.
    pub fn iter_slices(&self) -> impl Iterator<Item = &[u8]> {
        let mut inline = &self.inline[self.inline_offset..];
        self.parts.iter().map(move |part| match part {
            Part::Inline { length } => {
                inline.split_off(..*length).expect("inline parts are in the buffer")
            }
            Part::Shared(bytes) => &bytes[..],
            Part::Spooled(page) => page.get_unsent_bytes(),
        })
    }

    pub(super) fn send_to(&mut self, stream: &mut Stream) -> io::Result<SocketProgress> {
        let mut slices = SmallVec::<[IoSlice<'_>; MAX_IO_SLICES]>::new();
        let mut batch_bytes = 0;
        let chunks = self.iter_slices().flat_map(|slice| slice.chunks(BATCH_BYTES));
        for slice in chunks.take(MAX_IO_SLICES) {
            slices.push(IoSlice::new(slice));
            batch_bytes += slice.len();
            if batch_bytes >= BATCH_BYTES {
                break;
            }
        }
        let transfer = stream.send(&slices)?;
        drop(slices);
        self.discard_sent(transfer.byte_count);
        Ok(transfer)
    }

    fn discard_sent(&mut self, mut sent_bytes: usize) {
        self.queued_bytes -= sent_bytes;
        while sent_bytes > 0 {
            let part_bytes = match &mut self.parts[0] {
                Part::Inline { length } => {
                    self.inline_offset += sent_bytes.min(*length);
                    std::mem::replace(length, length.saturating_sub(sent_bytes))
                }
                Part::Shared(bytes) => {
                    let length = bytes.len();
                    bytes.advance(sent_bytes.min(length));
                    length
                }
                Part::Spooled(page) => {
                    let length = page.get_unsent_bytes().len();
                    page.discard_bytes(sent_bytes);
                    length
                }
            };
            if part_bytes <= sent_bytes {
                self.parts.pop_front();
            }
            sent_bytes = sent_bytes.saturating_sub(part_bytes);
        }
        let unsent_bytes = self.inline.len() - self.inline_offset;
        if unsent_bytes == 0 || self.inline_offset > unsent_bytes.max(MAX_IDLE_INLINE_BYTES) {
            self.inline.drain(..std::mem::take(&mut self.inline_offset));
            self.inline.shrink_to(MAX_IDLE_INLINE_BYTES.max(2 * unsent_bytes));
        }
    }
}

/// Returns how many of `bytes` it has appended to `parts`, which have `queued_bytes`.
#[inline]
fn spool_bytes(parts: &mut VecDeque<Part>, queued_bytes: usize, bytes: &[u8]) -> usize {
    let mut remainder = bytes;
    while queued_bytes >= MIN_SPOOLED_BYTES && !remainder.is_empty() {
        let is_long = parts.len() >= MIN_SPOOLED_PART_COUNT;
        match parts.back_mut() {
            Some(Part::Spooled(page)) if !page.is_full() => {
                remainder = page.append_bytes(remainder)
            }
            last if (is_long || matches!(last, Some(Part::Spooled(_))))
                && let Some(page) = SpoolPage::acquire_page() =>
            {
                parts.push_back(Part::Spooled(page))
            }
            _ => break,
        }
    }
    bytes.len() - remainder.len()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Queues a header and a block, and returns the block.
    fn push_message(queue: &mut SendQueue, expected: &mut VecDeque<u8>) -> Bytes {
        let number = expected.len().to_le_bytes();
        let block = Bytes::from(number.repeat(512));
        queue.push_slice(&number[..5]);
        queue.push_bytes(block.clone());
        expected.extend(number[..5].iter().chain(&block));
        block
    }

    #[test]
    fn long_backlog_releases_its_buffers_and_keeps_the_order_of_its_bytes() {
        let (mut queue, mut expected) = (SendQueue::default(), VecDeque::new());
        assert!(!push_message(&mut queue, &mut expected).is_unique());
        let mut released_count = 0;
        while released_count < 1200 {
            assert!(expected.len() < 64 << 20, "only {released_count} blocks were released");
            let is_released = push_message(&mut queue, &mut expected).is_unique();
            released_count += usize::from(is_released);
            if !is_released && queue.queued_bytes() > MIN_SPOOLED_BYTES {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
        while queue.queued_bytes() > 0 {
            let slice = queue.iter_slices().next().expect("the queue has bytes");
            let sent_bytes = slice.len().min(100_000);
            assert!(expected.drain(..sent_bytes).eq(slice[..sent_bytes].iter().copied()));
            queue.discard_sent(sent_bytes);
            if sent_bytes == 100_000 {
                push_message(&mut queue, &mut expected);
            }
        }
        assert!(expected.is_empty() && queue.parts.is_empty());
    }
}
