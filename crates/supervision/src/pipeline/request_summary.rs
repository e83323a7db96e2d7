//! What a pipeline keeps of an outstanding request, for its memory charge and its counters.

use std::time::Instant;

use pipevol_api::IoCounters;
use pipevol_protocol::{BLOCK_SIZE, Operation};

/// The length of a block status reply is not known in advance.
const BLOCK_STATUS_RESERVED_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy)]
pub enum RequestKind {
    Read,
    Write,
    Zero,
    Flush,
    BlockStatus,
}

pub struct RequestSummary {
    pub kind: RequestKind,
    pub offset: u64,
    pub length_bytes: u64,
    pub received_at: Instant,
}

impl RequestSummary {
    #[inline]
    pub fn new(received_at: Instant, operation: &Operation) -> Self {
        let (kind, offset, length_bytes) = match *operation {
            Operation::Read { offset, length } => (RequestKind::Read, offset, length),
            Operation::Write { offset, ref data, .. } => {
                (RequestKind::Write, offset, data.len() as u64)
            }
            Operation::Zero { offset, length, .. } => (RequestKind::Zero, offset, length),
            Operation::Flush => (RequestKind::Flush, 0, 0),
            Operation::BlockStatus { offset, length } | Operation::Diff { offset, length, .. } => {
                (RequestKind::BlockStatus, offset, length)
            }
        };
        Self { kind, offset, length_bytes, received_at }
    }

    #[inline]
    pub fn get_payload_bytes(&self) -> u64 {
        if matches!(self.kind, RequestKind::Read | RequestKind::Write) {
            self.length_bytes
        } else {
            0
        }
    }

    /// The shards read and write whole blocks, however short the request is.
    #[inline]
    pub fn get_reserved_bytes(&self) -> u64 {
        const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;
        let start = self.offset % BLOCK_BYTES;
        let end = start + self.length_bytes;
        match self.kind {
            RequestKind::Read | RequestKind::Write => end.next_multiple_of(BLOCK_BYTES),
            RequestKind::Zero => {
                (u64::from(start > 0) + u64::from(!end.is_multiple_of(BLOCK_BYTES))) * BLOCK_BYTES
            }
            RequestKind::Flush => 0,
            RequestKind::BlockStatus => BLOCK_STATUS_RESERVED_BYTES,
        }
    }

    #[inline]
    pub fn record_completion(&self, now: Instant, is_error: bool, counters: &mut IoCounters) {
        let counters = match self.kind {
            RequestKind::Read => &mut counters.read,
            RequestKind::Write => &mut counters.write,
            RequestKind::Zero => &mut counters.trim,
            RequestKind::Flush => &mut counters.flush,
            RequestKind::BlockStatus => return,
        };
        counters.record_request(self.length_bytes, now - self.received_at, is_error);
    }
}
