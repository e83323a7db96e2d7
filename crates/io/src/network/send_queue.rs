//! Bytes that wait for one vectored write.

use std::collections::VecDeque;
use std::io::{self, IoSlice};

use bytes::{Buf, Bytes};
use smallvec::SmallVec;

use super::stream::{SocketProgress, Stream};
use crate::MAX_IO_SLICES;

/// A shorter buffer costs less to copy than to send as a slice of its own.
const MIN_SHARED_BYTES: usize = 256;
/// Bounds the sent prefix of the inline buffer, and its capacity while it is empty.
const MAX_IDLE_INLINE_BYTES: usize = 64 << 10;

/// One system call takes no further part once it has this many bytes.
const BATCH_BYTES: usize = 272 << 10;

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

    /// Queues `bytes` without a copy.
    pub fn push_bytes(&mut self, bytes: Bytes) {
        if bytes.len() < MIN_SHARED_BYTES {
            return self.push_slice(&bytes);
        }
        self.queued_bytes += bytes.len();
        self.parts.push_back(Part::Shared(bytes));
    }

    /// Queues the bytes that `encode` appends to its argument.
    pub(super) fn push_encoded(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        let start = self.inline.len();
        encode(&mut self.inline);
        let added_bytes = self.inline.len() - start;
        self.queued_bytes += added_bytes;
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
        })
    }

    pub(super) fn send_to(&mut self, stream: &mut Stream) -> io::Result<SocketProgress> {
        let mut slices = SmallVec::<[IoSlice<'_>; MAX_IO_SLICES]>::new();
        let mut batch_bytes = 0;
        for slice in self.iter_slices().take(MAX_IO_SLICES) {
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
