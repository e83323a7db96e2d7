//! The transmission phase: requests become operations, and results become replies.

use bytes::{Buf, Bytes};
use pipevol_protocol::{MAX_PAYLOAD_BYTES, Operation, OperationError, OperationResult, Output};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, IntoBytes};

use super::block_status::StatusContexts;
use super::wire::*;
use super::{ProtocolError, compute_message_length};

/// The send queue of a connection.
pub trait ReplyWriter {
    fn append_slice(&mut self, bytes: &[u8]);
    /// Appends read data, which the queue need not copy.
    fn append_buffer(&mut self, buffer: Bytes);
}

#[derive(Debug, PartialEq, Eq)]
pub enum ClientMessage {
    /// Execute the operation, then call [`Transmission::encode_reply`] once.
    Request(ReplyContext, Operation),
    /// The request was invalid or empty, and its reply is already written.
    Answered,
    /// Receive nothing more, send the outstanding replies, and close the connection.
    Disconnect,
}

/// What a reply needs from its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplyContext(RequestHeader);

/// The negotiated features of a connection. It keeps no state per request, so replies may be
/// encoded in any order, and duplicate cookies affect only the client that sent them.
///
/// A handover passes it to the next release, so a new field needs a default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transmission {
    pub(super) has_structured_replies: bool,
    pub(super) contexts: StatusContexts,
    /// The bytes of the next reply that are already in the output.
    prefix_length: usize,
}

impl Transmission {
    /// Returns the length of the message that starts `input`, or of its header until that is whole.
    #[inline]
    pub fn parse_message_length(input: &[u8]) -> Result<usize, ProtocolError> {
        let Ok((header, _)) = RequestHeader::ref_from_prefix(input) else {
            return Ok(size_of::<RequestHeader>());
        };
        if header.magic != REQUEST_MAGIC {
            return Err(ProtocolError::Magic(header.magic.get().into()));
        }
        let payload_bytes = if header.command == CMD_WRITE { header.length.get() } else { 0 };
        compute_message_length::<RequestHeader>(payload_bytes, MAX_PAYLOAD_BYTES as u32)
    }

    /// Returns the data length of the read or write that starts `input`, and 0 for anything else.
    #[inline]
    pub fn parse_payload_bytes(input: &[u8]) -> u64 {
        let Ok((header, _)) = RequestHeader::ref_from_prefix(input) else { return 0 };
        let length = u64::from(header.length.get());
        let has_data = matches!(header.command.get(), CMD_READ | CMD_WRITE);
        if has_data && length <= MAX_PAYLOAD_BYTES { length } else { 0 }
    }

    /// Decodes exactly one message. The data of a write shares the buffer of `message`.
    pub fn decode_message(
        &mut self,
        mut message: Bytes,
        output: &mut impl ReplyWriter,
    ) -> ClientMessage {
        let (request, _) = RequestHeader::read_from_prefix(&message).expect("message has a header");
        if request.command == CMD_DISC {
            return ClientMessage::Disconnect;
        }
        if let Err((error, text)) = self.validate_request(&request) {
            self.encode_error(&request, error, text, output);
            return ClientMessage::Answered;
        }
        message.advance(size_of::<RequestHeader>());
        let (offset, length) = (request.offset.get(), u64::from(request.length.get()));
        let is_durable = request.flags.get() & CMD_FLAG_FUA != 0;
        let operation = match request.command.get() {
            CMD_FLUSH => Operation::Flush,
            _ if length == 0 => {
                self.encode_success(&request, output);
                return ClientMessage::Answered;
            }
            CMD_READ => Operation::Read { offset, length },
            CMD_WRITE => Operation::Write { offset, data: message, is_durable },
            // NO_HOLE has no effect: every write takes a new slot, so stored zeros reserve nothing.
            CMD_TRIM | CMD_WRITE_ZEROES => Operation::Zero { offset, length, is_durable },
            CMD_BLOCK_STATUS => {
                if let Some(payloads) = self.contexts.encode_cached_payloads(&request) {
                    self.encode_status(&request, payloads, output);
                    return ClientMessage::Answered;
                }
                self.contexts.build_operation(&request)
            }
            command => unreachable!("validate_request accepted unknown command {command}"),
        };
        ClientMessage::Request(ReplyContext(request), operation)
    }

    /// On failure, returns the NBD error value and its message.
    #[inline]
    fn validate_request(&self, request: &RequestHeader) -> Result<(), (u32, &'static str)> {
        let command_flags = match request.command.get() {
            CMD_READ if u64::from(request.length.get()) > MAX_PAYLOAD_BYTES => {
                let error = if self.has_structured_replies { EOVERFLOW } else { EINVAL };
                return Err((error, "the read length exceeds the maximum payload size"));
            }
            CMD_FLUSH if request.offset != 0 || request.length != 0 => {
                return Err((EINVAL, "the offset and length of a flush must be zero"));
            }
            CMD_BLOCK_STATUS if self.contexts.is_empty() => {
                return Err((EINVAL, "no metadata context was negotiated"));
            }
            CMD_BLOCK_STATUS if request.length == 0 => {
                return Err((EINVAL, "the length of a block status request must not be zero"));
            }
            CMD_READ if self.has_structured_replies => CMD_FLAG_DF,
            CMD_READ | CMD_WRITE | CMD_FLUSH | CMD_TRIM => 0,
            CMD_WRITE_ZEROES => CMD_FLAG_NO_HOLE | CMD_FLAG_FAST_ZERO,
            CMD_BLOCK_STATUS => CMD_FLAG_REQ_ONE,
            _ => return Err((EINVAL, "unknown command")),
        };
        if request.flags.get() & !(command_flags | CMD_FLAG_FUA) != 0 {
            return Err((EINVAL, "a flag does not apply to the command"));
        }
        Ok(())
    }

    pub fn get_prefix_length(&self) -> usize {
        self.prefix_length
    }

    /// Whether [`Self::encode_prefix_byte`] would append a byte.
    pub fn has_prefix_byte(&self) -> bool {
        self.prefix_length < self.build_common_prefix().len()
    }

    fn build_common_prefix(&self) -> Vec<u8> {
        if self.has_structured_replies {
            [&STRUCTURED_REPLY_MAGIC.to_be_bytes()[..], &REPLY_FLAG_DONE.to_be_bytes()].concat()
        } else {
            // Every error value is below 256.
            [&SIMPLE_REPLY_MAGIC.to_be_bytes()[..], &[0; 3]].concat()
        }
    }

    /// Appends one more byte of the next reply, unless that byte depends on the reply. A request must
    /// be outstanding.
    pub fn encode_prefix_byte(&mut self, output: &mut impl ReplyWriter) {
        if let Some(&byte) = self.build_common_prefix().get(self.prefix_length) {
            output.append_slice(&[byte]);
            self.prefix_length += 1;
        }
    }

    pub fn encode_reply(
        &mut self,
        ReplyContext(request): &ReplyContext,
        result: OperationResult,
        output: &mut impl ReplyWriter,
    ) {
        match result {
            Ok(Output::Done) => self.encode_success(request, output),
            Ok(Output::Data(buffers)) => {
                self.encode_read_header(request, output);
                buffers.into_iter().for_each(|buffer| output.append_buffer(buffer));
            }
            Ok(status @ (Output::Extents(_) | Output::Diff(_))) => {
                let payloads = self.contexts.encode_payloads(request, status);
                self.encode_status(request, payloads, output)
            }
            Err(error) => {
                self.encode_error(request, map_error(request, error), &error.to_string(), output);
            }
        }
    }

    fn encode_success(&mut self, request: &RequestHeader, output: &mut impl ReplyWriter) {
        if self.has_structured_replies && (request.command == CMD_READ || self.prefix_length > 0) {
            self.encode_chunk_header(request, REPLY_TYPE_NONE, 0, output);
        } else {
            self.encode_simple_header(request, 0, output);
        }
    }

    fn encode_read_header(&mut self, request: &RequestHeader, output: &mut impl ReplyWriter) {
        if !self.has_structured_replies {
            return self.encode_simple_header(request, 0, output);
        }
        let length = size_of_val(&request.offset) + request.length.get() as usize;
        self.encode_chunk_header(request, REPLY_TYPE_OFFSET_DATA, length, output);
        output.append_slice(request.offset.as_bytes());
    }

    fn encode_error(
        &mut self,
        request: &RequestHeader,
        error: u32,
        message: &str,
        output: &mut impl ReplyWriter,
    ) {
        if !self.has_structured_replies {
            return self.encode_simple_header(request, error, output);
        }
        let message_length = (message.len() as u16).to_be_bytes();
        let payload = [&error.to_be_bytes()[..], &message_length, message.as_bytes()].concat();
        self.encode_chunk_header(request, REPLY_TYPE_ERROR, payload.len(), output);
        output.append_slice(&payload);
    }

    fn encode_status(
        &mut self,
        request: &RequestHeader,
        mut payloads: Vec<Vec<u8>>,
        output: &mut impl ReplyWriter,
    ) {
        let last = payloads.pop().expect("a context is selected");
        // Only the export of a snapshot has two contexts. It takes no writes, and so sends no prefix.
        for payload in payloads {
            let header = build_chunk_header(request, REPLY_TYPE_BLOCK_STATUS, payload.len());
            output.append_slice(ChunkHeader { flags: 0.into(), ..header }.as_bytes());
            output.append_slice(&payload);
        }
        self.encode_chunk_header(request, REPLY_TYPE_BLOCK_STATUS, last.len(), output);
        output.append_slice(&last);
    }

    fn encode_simple_header(
        &mut self,
        request: &RequestHeader,
        error: u32,
        output: &mut impl ReplyWriter,
    ) {
        let header = SimpleReplyHeader {
            magic: SIMPLE_REPLY_MAGIC.into(),
            error: error.into(),
            cookie: request.cookie,
        };
        self.append_header(header.as_bytes(), output);
    }

    /// Starts the last chunk of a reply. A read has no other, which also satisfies `CMD_FLAG_DF`.
    fn encode_chunk_header(
        &mut self,
        request: &RequestHeader,
        reply_type: u16,
        length: usize,
        output: &mut impl ReplyWriter,
    ) {
        self.append_header(build_chunk_header(request, reply_type, length).as_bytes(), output);
    }

    #[inline]
    fn append_header(&mut self, header: &[u8], output: &mut impl ReplyWriter) {
        output.append_slice(&header[std::mem::take(&mut self.prefix_length)..]);
    }
}

fn build_chunk_header(request: &RequestHeader, reply_type: u16, length: usize) -> ChunkHeader {
    ChunkHeader {
        magic: STRUCTURED_REPLY_MAGIC.into(),
        flags: REPLY_FLAG_DONE.into(),
        reply_type: reply_type.into(),
        cookie: request.cookie,
        length: (length as u32).into(),
    }
}

fn map_error(request: &RequestHeader, error: OperationError) -> u32 {
    let is_write = matches!(request.command.get(), CMD_WRITE | CMD_WRITE_ZEROES);
    match error {
        OperationError::OutOfRange if is_write => ENOSPC,
        OperationError::OutOfRange => EINVAL,
        OperationError::ReadOnly => EPERM,
        OperationError::NoSpace => ENOSPC,
        OperationError::TimedOut
        | OperationError::DataLost
        | OperationError::Revoked
        | OperationError::AbsentSnapshot
        | OperationError::MissingKey
        | OperationError::OutdatedReplicas => EIO,
    }
}
