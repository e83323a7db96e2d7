//! The link on which the destination of a migration forwards one client connection to the volume's owner.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    BLOCK_SIZE, BlockData, ExportId, Extent, MAX_PAYLOAD_BYTES, Message, Operation, OperationError,
    OperationResult, Output, ProtocolVersion, Tag, Versioned, VolumeId,
};

const MAX_PAYLOAD_BLOCK_COUNT: u64 = MAX_PAYLOAD_BYTES / BLOCK_SIZE as u64;
/// They fit in the body of a frame. A block status may describe any prefix of its range.
const MAX_EXTENT_COUNT: usize = 1 << 16;

/// The manager raises it before a client of the source may overwrite a forwarded write, and for each new migration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WriteGeneration(pub u32);

impl WriteGeneration {
    pub fn successor(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// What the owner needs to know of a write from the destination's client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForwardedWrite {
    /// The one that the destination knew when it sent the first attempt that may have run.
    pub generation: WriteGeneration,
    /// An earlier attempt may have run.
    pub is_repeat: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ForwardRequest {
    /// The first message. `export` is the destination's.
    Open { volume: VolumeId, export: ExportId },
    /// Only after the first [`ForwardResponse::Probe`]. The last field is ignored unless the operation writes.
    Execute(Tag, ForwardedOperation, ForwardedWrite),
    /// Answers [`ForwardResponse::Probe`]: the client had not closed its connection after that arrived.
    ClientOpen,
    /// The client has closed its connection, so no probe is answered any more.
    ClientClosed,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ForwardResponse {
    Reply(Tag, Result<ForwardedOutput, OperationError>),
    /// At most one is unanswered. The first one accepts the link.
    Probe,
    /// The last message: no request without a reply has run on this link, or will.
    Drained,
}

/// An [`Operation`] on the head.
#[derive(Debug, Serialize, Deserialize)]
pub enum ForwardedOperation {
    Read { offset: u64, length: u64 },
    Write { offset: u64, data: Payload, is_durable: bool },
    Zero { offset: u64, length: u64, is_durable: bool },
    Flush,
    BlockStatus { offset: u64, length: u64 },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ForwardedOutput {
    Done,
    Data(Payload),
    Extents(Vec<Extent>),
}

/// Bytes of any length. A frame carries only whole blocks outside its body, so the last one is padded.
#[derive(Debug, Serialize, Deserialize)]
pub struct Payload {
    blocks: BlockData,
    length: u32,
}

impl Payload {
    fn new(buffers: &[Bytes]) -> Self {
        let length: usize = buffers.iter().map(Bytes::len).sum();
        let bytes = match buffers {
            [bytes] if length.is_multiple_of(BLOCK_SIZE) => bytes.clone(),
            _ => {
                let mut bytes = buffers.concat();
                bytes.resize(length.next_multiple_of(BLOCK_SIZE), 0);
                bytes.into()
            }
        };
        Self { blocks: BlockData::new(bytes), length: length as u32 }
    }

    fn into_bytes(self) -> Option<Bytes> {
        let (Self { blocks, .. }, length) = (&self, self.length as usize);
        (length <= blocks.bytes.len() && blocks.is_intact()).then(|| blocks.bytes.slice(..length))
    }
}

impl ForwardedOperation {
    /// Returns `None` for an operation that only the export of a snapshot has.
    pub fn new(operation: &Operation) -> Option<Self> {
        Some(match *operation {
            Operation::Read { offset, length } => Self::Read { offset, length },
            Operation::Write { offset, ref data, is_durable } => {
                Self::Write { offset, data: Payload::new(std::slice::from_ref(data)), is_durable }
            }
            Operation::Zero { offset, length, is_durable } => {
                Self::Zero { offset, length, is_durable }
            }
            Operation::Flush => Self::Flush,
            Operation::BlockStatus { offset, length } => Self::BlockStatus { offset, length },
            Operation::Diff { .. } => return None,
        })
    }

    /// Returns `None` if the data is damaged.
    pub fn into_operation(self) -> Option<Operation> {
        Some(match self {
            Self::Read { offset, length } => Operation::Read { offset, length },
            Self::Write { offset, data, is_durable } => {
                Operation::Write { offset, data: data.into_bytes()?, is_durable }
            }
            Self::Zero { offset, length, is_durable } => {
                Operation::Zero { offset, length, is_durable }
            }
            Self::Flush => Operation::Flush,
            Self::BlockStatus { offset, length } => Operation::BlockStatus { offset, length },
        })
    }
}

impl ForwardedOutput {
    pub fn from_result(result: OperationResult) -> Result<Self, OperationError> {
        match result? {
            Output::Done => Ok(Self::Done),
            Output::Data(buffers) => Ok(Self::Data(Payload::new(&buffers))),
            Output::Extents(mut extents) => {
                extents.truncate(MAX_EXTENT_COUNT);
                Ok(Self::Extents(extents))
            }
            Output::Diff(_) => Err(OperationError::AbsentSnapshot),
        }
    }

    /// Returns `None` if the data is damaged, or if this is no output of `operation`.
    pub fn into_output(self, operation: &Operation) -> Option<Output> {
        match (self, operation) {
            (Self::Data(payload), Operation::Read { length, .. }) => {
                let bytes = payload.into_bytes().filter(|bytes| bytes.len() as u64 == *length)?;
                Some(Output::Data(SmallVec::from([bytes])))
            }
            (Self::Extents(extents), Operation::BlockStatus { .. }) if !extents.is_empty() => {
                Some(Output::Extents(extents))
            }
            (Self::Done, Operation::Write { .. } | Operation::Zero { .. } | Operation::Flush) => {
                Some(Output::Done)
            }
            _ => None,
        }
    }
}

impl Message for ForwardRequest {
    const MAX_BLOCK_COUNT: u64 = MAX_PAYLOAD_BLOCK_COUNT;

    fn visit_data(&mut self, mut visitor: impl FnMut(&mut BlockData)) {
        if let Self::Execute(_, ForwardedOperation::Write { data, .. }, _) = self {
            visitor(&mut data.blocks);
        }
    }
}

impl Message for ForwardResponse {
    const MAX_BLOCK_COUNT: u64 = MAX_PAYLOAD_BLOCK_COUNT;

    fn visit_data(&mut self, mut visitor: impl FnMut(&mut BlockData)) {
        if let Self::Reply(_, Ok(ForwardedOutput::Data(data))) = self {
            visitor(&mut data.blocks);
        }
    }
}

impl Versioned for ForwardRequest {
    fn get_min_version(&self) -> ProtocolVersion {
        ProtocolVersion::V6
    }
}

impl Versioned for ForwardResponse {
    fn get_min_version(&self) -> ProtocolVersion {
        ProtocolVersion::V6
    }
}
