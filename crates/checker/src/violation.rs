//! The ways in which a history can break the guarantees.

use pipevol_protocol::{View, VolumeId};

use crate::{OperationId, Request, Value};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    /// `block` is the volume's byte offset divided by the block size.
    #[error("read {read} of block {block} ({volume:?}, {view:?}) {anomaly}")]
    Read { read: OperationId, volume: VolumeId, view: View, block: u64, anomaly: ReadAnomaly },
    #[error("operation {0} got a reply, but is not outstanding")]
    UnexpectedReply(OperationId),
    #[error("operation {id} ({request:?}) got a reply of the wrong type or length")]
    MalformedReply { id: OperationId, request: Request },
    #[error("{count} operations got no reply; the oldest is {id} ({request:?})")]
    MissingReply { id: OperationId, request: Request, count: usize },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadAnomaly {
    #[error("returned bytes in sector {sector} that no client wrote")]
    Corrupt { sector: usize },
    #[error("returned {value} for byte offset {written_offset}")]
    Misdirected { value: Value, written_offset: u64 },
    #[error("returned a torn block: part of write {write}, and {value} in place of the rest")]
    Torn { value: Value, write: OperationId },
    #[error("returned {value}, which is stale or foreign; {expected} would be valid")]
    Stale { value: Value, expected: Value },
    #[error("returned {value} after power loss, but the later operation {durable} was durable")]
    DurableWriteLost { value: Value, durable: OperationId },
    #[error("returned {value}, but an earlier read of the snapshot returned {expected}")]
    SnapshotChanged { value: Value, expected: Value },
    #[error("returned {value}, which never coexisted with the snapshot's block {other_block}")]
    InconsistentSnapshot { value: Value, other_block: u64 },
    #[error("reported a hole where the volume has data")]
    FalseHole,
}
