//! Wire format of data-path frames: a fixed header, a postcard body, then the body's block data.
//! Since protocol 6, the body starts with the frame's number.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::{
    BLOCK_SIZE, BlockData, BlockRun, Checksum, Epoch, MAX_FRAME_BLOCKS, Mutation, ProtocolVersion,
    Request, Response, StoreReply, StoreRequest, StoreResponse, Versioned,
};

pub const FRAME_HEADER_SIZE: usize = size_of::<FrameHeader>();
const FRAME_MAGIC: [u8; 4] = *b"PVFR";
const MAX_BODY_BYTES: usize = 2 << 20;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct FrameHeader {
    /// Covers the rest of the header, and the body.
    checksum: U64,
    magic: [u8; 4],
    body_bytes: U32,
    block_count: U32,
    epoch: U64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame<M> {
    /// The position in the order of its link, from 1 in each direction, whichever connection it takes. It is 0
    /// in protocol 5, and in the frames that open or end a connection.
    pub number: u64,
    pub epoch: Epoch,
    pub message: M,
}

impl<M> Frame<M> {
    /// The link assigns the number when it sends the frame.
    pub fn new(epoch: Epoch, message: M) -> Self {
        Self { number: 0, epoch, message }
    }

    pub fn map_message<N>(self, convert: impl FnOnce(M) -> N) -> Frame<N> {
        Frame { number: self.number, epoch: self.epoch, message: convert(self.message) }
    }
}

#[derive(Serialize, Deserialize)]
struct FrameBody<M> {
    #[serde(with = "crate::since_v6")]
    number: u64,
    message: M,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("frame has an invalid magic number")]
    Magic,
    #[error("frame with {body_bytes} body bytes and {block_count} blocks exceeds the size limit")]
    Oversized { body_bytes: u32, block_count: u32 },
    #[error("frame checksum mismatch")]
    Checksum,
    #[error("frame body is malformed: {0}")]
    Body(#[from] postcard::Error),
    #[error("frame length does not match its contents")]
    Length,
    #[error("frame needs protocol {}, and its link has protocol {}", .required.0, .link.0)]
    Version { required: ProtocolVersion, link: ProtocolVersion },
}

/// A message that can travel in a [`Frame`].
pub trait Message: Serialize + DeserializeOwned + Versioned + Send + 'static {
    /// The most blocks in one frame.
    const MAX_BLOCK_COUNT: u64 = MAX_FRAME_BLOCKS;

    /// Visits the message's block data in wire order.
    fn visit_data(&mut self, visitor: impl FnMut(&mut BlockData));

    /// Runs in [`Frame::decode`], once the message has its block data.
    fn finish_decoding(&mut self) {}
}

pub(crate) fn get_run_data(run: &mut BlockRun) -> Option<&mut BlockData> {
    if let BlockRun::Data(data) = run { Some(data) } else { None }
}

impl Message for Request {
    fn visit_data(&mut self, mut visitor: impl FnMut(&mut BlockData)) {
        match self {
            Self::Store(StoreRequest::Mutate { mutations, .. }) => {
                for mutation in mutations {
                    if let Mutation::Write { data, .. } = mutation {
                        visitor(data);
                    }
                }
            }
            Self::Store(StoreRequest::Repair { versions, .. }) => {
                versions.iter_mut().filter_map(|(_, run)| get_run_data(run)).for_each(visitor);
            }
            _ => {}
        }
    }
}

impl Message for Response {
    fn visit_data(&mut self, visitor: impl FnMut(&mut BlockData)) {
        if let Self::Store(StoreResponse::Reply { reply: StoreReply::Blocks(runs), .. }) = self {
            runs.iter_mut().filter_map(get_run_data).for_each(visitor);
        }
    }
}

/// Returns the total length of the frame that starts `input`, or `None` until its header is whole.
pub fn parse_frame_length(input: &[u8]) -> Result<Option<usize>, FrameError> {
    parse_limited_frame_length(input, MAX_FRAME_BLOCKS)
}

/// The same for a message whose [`Message::MAX_BLOCK_COUNT`] is `max_block_count`.
#[inline]
pub fn parse_limited_frame_length(
    input: &[u8],
    max_block_count: u64,
) -> Result<Option<usize>, FrameError> {
    let Ok((header, _)) = FrameHeader::ref_from_prefix(input) else { return Ok(None) };
    let (body_bytes, block_count) = (header.body_bytes.get(), header.block_count.get());
    if header.magic != FRAME_MAGIC {
        return Err(FrameError::Magic);
    }
    if body_bytes as usize > MAX_BODY_BYTES || u64::from(block_count) > max_block_count {
        return Err(FrameError::Oversized { body_bytes, block_count });
    }
    Ok(Some(FRAME_HEADER_SIZE + body_bytes as usize + block_count as usize * BLOCK_SIZE))
}

impl<M: Message> Frame<M> {
    /// Appends the header and body to `head`, and the buffers that follow them to `payload`.
    pub fn encode(
        mut self,
        version: ProtocolVersion,
        head: &mut Vec<u8>,
        payload: &mut Vec<Bytes>,
    ) {
        let start = head.len();
        head.resize(start + FRAME_HEADER_SIZE, 0);
        let body = FrameBody { number: self.number, message: &self.message };
        version
            .run_codec(|| postcard::to_io(&body, &mut *head))
            .expect("writing to a vector cannot fail");
        let mut block_count = 0;
        self.message.visit_data(|data| {
            block_count += data.checksums.len() as u32;
            payload.push(std::mem::take(&mut data.bytes));
        });
        let frame = &mut head[start..];
        let header = FrameHeader {
            checksum: 0.into(),
            magic: FRAME_MAGIC,
            body_bytes: ((frame.len() - FRAME_HEADER_SIZE) as u32).into(),
            block_count: block_count.into(),
            epoch: self.epoch.0.into(),
        };
        frame[..FRAME_HEADER_SIZE].copy_from_slice(header.as_bytes());
        let (checksum, covered) = frame.split_at_mut(size_of::<U64>());
        checksum.copy_from_slice(&Checksum::compute(covered).0.to_le_bytes());
    }

    /// Decodes exactly one frame. Its block data shares the buffer of `input`, and only a
    /// [`crate::VerifiedRequest`] verifies it.
    pub fn decode(version: ProtocolVersion, mut input: Bytes) -> Result<Self, FrameError> {
        if parse_limited_frame_length(&input, M::MAX_BLOCK_COUNT)? != Some(input.len()) {
            return Err(FrameError::Length);
        }
        let (header, _) = FrameHeader::read_from_prefix(&input).map_err(|_| FrameError::Length)?;
        let head = &input[..FRAME_HEADER_SIZE + header.body_bytes.get() as usize];
        if Checksum::compute(&head[size_of::<U64>()..]).0 != header.checksum.get() {
            return Err(FrameError::Checksum);
        }
        let FrameBody::<M> { number, mut message } =
            version.run_codec(|| postcard::from_bytes(&head[FRAME_HEADER_SIZE..]))?;
        if version < ProtocolVersion::LATEST && version < message.get_min_version() {
            return Err(FrameError::Version { required: message.get_min_version(), link: version });
        }
        let head_bytes = head.len();
        bytes::Buf::advance(&mut input, head_bytes);
        let mut is_truncated = false;
        message.visit_data(|data| match data.checksums.len() * BLOCK_SIZE {
            length if length <= input.len() => data.bytes = input.split_to(length),
            _ => is_truncated = true,
        });
        if is_truncated || !input.is_empty() {
            return Err(FrameError::Length);
        }
        message.finish_decoding();
        Ok(Self { number, epoch: Epoch(header.epoch.get()), message })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        DiskId, OpenRequest, OwnerId, Sequence, ShardIndex, ShardKey, VerifiedRequest, VolumeId,
    };

    /// Returns a frame, its encoding, and the length of its header and body.
    fn encode_sample() -> (Frame<Request>, Vec<u8>, usize) {
        let write = |first_block, fill, block_count| Mutation::Write {
            first_block,
            data: BlockData::new(vec![fill; block_count * BLOCK_SIZE].into()),
        };
        let mutations = vec![write(7, 1, 1), Mutation::Trim(3..900), write(9, 2, 3)];
        let request = StoreRequest::Mutate { first_sequence: Sequence(5), mutations };
        let frame = Frame { number: 300, epoch: Epoch(4), message: Request::Store(request) };
        let (mut head, mut payload) = (Vec::new(), Vec::new());
        frame.clone().encode(ProtocolVersion::LATEST, &mut head, &mut payload);
        (frame, [head.clone(), payload.concat()].concat(), head.len())
    }

    #[test]
    fn frame_round_trips() {
        let (frame, encoded, _) = encode_sample();
        assert_eq!(parse_frame_length(&encoded[..FRAME_HEADER_SIZE - 1]), Ok(None));
        assert_eq!(Frame::decode(ProtocolVersion::LATEST, encoded.into()), Ok(frame));
    }

    #[test]
    fn protocol_5_omits_the_frame_number() {
        let mut head = Vec::new();
        let unnumbered = Frame::new(Epoch(1), Request::Ping);
        let numbered = Frame { number: 7, ..unnumbered.clone() };
        numbered.encode(ProtocolVersion::V5, &mut head, &mut Vec::new());
        assert_eq!(Frame::decode(ProtocolVersion::V5, head.into()), Ok(unnumbered));
    }

    #[test]
    fn decoding_a_verified_request_checks_its_blocks() {
        let (frame, mut encoded, _) = encode_sample();
        let decode_request = |bytes: Vec<u8>| {
            let frame = Frame::<VerifiedRequest>::decode(ProtocolVersion::LATEST, bytes.into());
            frame.unwrap().message.into_intact_request()
        };
        assert_eq!(decode_request(encoded.clone()), Some(frame.message));
        *encoded.last_mut().unwrap() ^= 1;
        assert_eq!(decode_request(encoded), None);
    }

    fn transmit_message<M: Message>(version: ProtocolVersion, message: M) -> Result<M, FrameError> {
        let mut head = Vec::new();
        Frame::new(Epoch(1), message).encode(version, &mut head, &mut Vec::new());
        Ok(Frame::decode(version, head.into())?.message)
    }

    #[test]
    fn open_request_tells_the_replica_the_version_of_its_link() {
        let build_request = |version| {
            Request::Open(OpenRequest {
                disk: DiskId(1),
                key: ShardKey { volume: VolumeId(2), shard: ShardIndex(3) },
                owner: OwnerId(4),
                link_number: 5,
                discards_damaged: false,
                accepts_loss: true,
                version,
            })
        };
        for version in [ProtocolVersion::V5, ProtocolVersion::V6] {
            let received = transmit_message(version, build_request(ProtocolVersion::LATEST));
            assert_eq!(received, Ok(build_request(version)));
        }
    }

    #[test]
    fn message_of_a_later_version_than_its_link_is_refused() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct NewMessage;
        impl Versioned for NewMessage {
            fn get_min_version(&self) -> ProtocolVersion {
                ProtocolVersion::V6
            }
        }
        impl Message for NewMessage {
            fn visit_data(&mut self, _: impl FnMut(&mut BlockData)) {}
        }
        let (link, required) = (ProtocolVersion::V5, ProtocolVersion::V6);
        assert_eq!(transmit_message(required, NewMessage), Ok(NewMessage));
        assert_eq!(transmit_message(link, NewMessage), Err(FrameError::Version { required, link }));
    }

    #[test]
    fn any_flipped_bit_in_header_or_body_is_rejected() {
        let (_, encoded, head_bytes) = encode_sample();
        for bit in 0..head_bytes * 8 {
            let mut damaged = encoded.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(
                Frame::<Request>::decode(ProtocolVersion::LATEST, damaged.into()).is_err(),
                "bit {bit}"
            );
        }
    }
}
