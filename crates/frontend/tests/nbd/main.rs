//! Tests of the NBD server against the protocol specification.

mod dirty_bitmaps;
mod fuzz;
mod handshake;
mod transmission;

use bytes::Bytes;
use pipevol_frontend::nbd::wire::*;
use pipevol_frontend::nbd::{
    Export, Handshake, HandshakeStep, ProtocolError, ReplyWriter, Transmission,
};
use zerocopy::{FromBytes, IntoBytes};

const EXPORT_NAME: &str = "db";
const EXPORT_BYTES: u64 = 0x1_0000_2000;

/// A handshake that has received the client flags.
struct Negotiation(Handshake);

impl Negotiation {
    fn start(is_read_only: bool, client_flags: u32) -> Result<Self, ProtocolError> {
        let export = Export { name: EXPORT_NAME.into(), size_bytes: EXPORT_BYTES, is_read_only };
        let mut output = Vec::new();
        let mut handshake = Handshake::new(export, &mut output);
        assert_eq!(handshake.parse_message_length(&[]), Ok(4));
        handshake.handle_message(&client_flags.to_be_bytes(), &mut output)?;
        assert_eq!(output, b"NBDMAGICIHAVEOPT\0\x03");
        Ok(Self(handshake))
    }

    fn start_writable() -> Self {
        Self::start(false, FLAG_C_FIXED_NEWSTYLE | FLAG_C_NO_ZEROES).unwrap()
    }

    fn send_option(
        &mut self,
        option: u32,
        data: &[u8],
    ) -> Result<(HandshakeStep, Vec<u8>), ProtocolError> {
        let message = [OptionHeader::new(option, data.len() as u32).as_bytes(), data].concat();
        assert_eq!(self.0.parse_message_length(&message)?, message.len());
        let mut output = Vec::new();
        Ok((self.0.handle_message(&message, &mut output)?, output))
    }

    /// Returns the type and data of each reply to an option.
    fn request_replies(&mut self, option: u32, data: &[u8]) -> Vec<(u32, Vec<u8>)> {
        let (_, output) = self.send_option(option, data).unwrap();
        let (mut remainder, mut replies) = (&output[..], Vec::new());
        while !remainder.is_empty() {
            let (header, tail) = OptionReplyHeader::read_from_prefix(remainder).unwrap();
            assert_eq!((header.magic.get(), header.option.get()), (0x3e889045565a9, option));
            let (data, tail) = tail.split_at(header.length.get() as usize);
            replies.push((header.reply_type.get(), data.to_vec()));
            remainder = tail;
        }
        replies
    }

    fn request_reply_types(&mut self, option: u32, data: &[u8]) -> Vec<u32> {
        self.request_replies(option, data).into_iter().map(|reply| reply.0).collect()
    }

    fn select_allocation_context(&mut self) {
        assert_eq!(self.request_reply_types(OPT_STRUCTURED_REPLY, &[]), [REP_ACK]);
        let data = encode_queries(EXPORT_NAME, &[BASE_ALLOCATION]);
        let expected =
            [(REP_META_CONTEXT, b"\0\0\0\x01base:allocation".to_vec()), (REP_ACK, vec![])];
        assert_eq!(self.request_replies(OPT_SET_META_CONTEXT, &data), expected);
    }

    fn enter_transmission(mut self) -> Transmission {
        match self.send_option(OPT_GO, &encode_info_request(EXPORT_NAME, &[])).unwrap() {
            (HandshakeStep::Transmit(transmission), _) => transmission,
            (step, _) => panic!("OPT_GO returned {step:?}"),
        }
    }
}

/// With `is_structured`, also selects `base:allocation`.
fn negotiate_transmission(is_structured: bool) -> Transmission {
    let mut negotiation = Negotiation::start_writable();
    if is_structured {
        negotiation.select_allocation_context();
    }
    negotiation.enter_transmission()
}

fn encode_string(text: &str) -> Vec<u8> {
    [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat()
}

fn encode_info_request(name: &str, info_types: &[u16]) -> Vec<u8> {
    let mut data = encode_string(name);
    data.extend((info_types.len() as u16).to_be_bytes());
    data.extend(info_types.iter().flat_map(|info_type| info_type.to_be_bytes()));
    data
}

fn encode_queries(name: &str, queries: &[&str]) -> Vec<u8> {
    let mut data = encode_string(name);
    data.extend((queries.len() as u32).to_be_bytes());
    data.extend(queries.iter().flat_map(|query| encode_string(query)));
    data
}

#[derive(Default)]
struct ReplyBuffer(Vec<u8>);

impl ReplyWriter for ReplyBuffer {
    fn append_slice(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    fn append_buffer(&mut self, buffer: Bytes) {
        self.0.extend_from_slice(&buffer);
    }
}

impl ReplyBuffer {
    /// Checks that the buffer is one whole reply without simple read data, and returns its cookie
    /// and error value.
    fn parse_reply(&self) -> (u64, u32) {
        if let Ok(header) = SimpleReplyHeader::read_from_bytes(&self.0) {
            assert_eq!(header.magic.get(), 0x67446698);
            return (header.cookie.get(), header.error.get());
        }
        let (header, payload) = ChunkHeader::read_from_prefix(&self.0).unwrap();
        assert_eq!((header.magic.get(), header.flags.get()), (0x668e33ef, REPLY_FLAG_DONE));
        assert_eq!(header.length.get() as usize, payload.len());
        if header.reply_type != REPLY_TYPE_ERROR {
            return (header.cookie.get(), 0);
        }
        assert_eq!(payload[4..6], (payload.len() as u16 - 6).to_be_bytes());
        (header.cookie.get(), u32::from_be_bytes(*payload.first_chunk().unwrap()))
    }
}
