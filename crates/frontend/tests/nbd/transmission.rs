use pipevol_frontend::nbd::ClientMessage;
use pipevol_protocol::{Extent, Operation, OperationError, OperationResult, Output};

use super::*;

const COOKIE: u64 = u64::from_be_bytes(*b"<cookie>");
const MAX_LENGTH: u32 = 32 << 20;

fn encode_request(command: u16, flags: u16, offset: u64, length: u32) -> Bytes {
    let payload = vec![b'w'; if command == CMD_WRITE { length as usize } else { 0 }];
    [RequestHeader::new(command, flags, COOKIE, offset, length).as_bytes(), &payload]
        .concat()
        .into()
}

/// Returns the decoded operation, and the reply for `result`.
fn execute_request(
    is_structured: bool,
    message: Bytes,
    result: OperationResult,
) -> (Operation, ReplyBuffer) {
    let (mut transmission, mut output) =
        (negotiate_transmission(is_structured), ReplyBuffer::default());
    assert_eq!(Transmission::parse_message_length(&message), Ok(message.len()));
    let ClientMessage::Request(context, operation) =
        transmission.decode_message(message, &mut output)
    else {
        panic!("the request was not decoded into an operation");
    };
    transmission.encode_reply(&context, result, &mut output);
    (operation, output)
}

fn get_immediate_reply(mut transmission: Transmission, message: Bytes) -> ReplyBuffer {
    let mut output = ReplyBuffer::default();
    assert_eq!(transmission.decode_message(message, &mut output), ClientMessage::Answered);
    output
}

#[test]
fn write_data_shares_the_receive_buffer() {
    let message = encode_request(CMD_WRITE, CMD_FLAG_FUA, 513, 3);
    let (operation, reply) = execute_request(true, message.clone(), Ok(Output::Done));
    let Operation::Write { offset: 513, data, is_durable: true } = operation else {
        panic!("unexpected operation {operation:?}");
    };
    assert_eq!(data.as_ptr_range(), message[28..].as_ptr_range());
    assert_eq!(reply.0, b"\x67\x44\x66\x98\0\0\0\0<cookie>");
}

#[test]
fn prefix_of_any_length_starts_every_kind_of_reply() {
    let cases = [
        (CMD_WRITE, Ok(Output::Done), 0),
        (CMD_WRITE, Err(OperationError::NoSpace), ENOSPC),
        (CMD_READ, Err(OperationError::TimedOut), EIO),
        (99, Ok(Output::Done), EINVAL),
    ];
    for (is_structured, max_length) in [(false, 7), (true, 6)] {
        let mut transmission = negotiate_transmission(is_structured);
        for byte_count in 0..10 {
            for (command, result, expected_error) in cases.clone() {
                let mut output = ReplyBuffer::default();
                (0..byte_count).for_each(|_| transmission.encode_prefix_byte(&mut output));
                assert_eq!(output.0.len(), byte_count.min(max_length));
                if let ClientMessage::Request(context, _) =
                    transmission.decode_message(encode_request(command, 0, 0, 1), &mut output)
                {
                    transmission.encode_reply(&context, result, &mut output);
                }
                assert_eq!(output.parse_reply(), (COOKIE, expected_error));
            }
        }
    }
}

#[test]
fn commands_become_operations() {
    let zero = |is_durable| Operation::Zero { offset: 0, length: u32::MAX.into(), is_durable };
    let zero_flags = CMD_FLAG_FUA | CMD_FLAG_NO_HOLE | CMD_FLAG_FAST_ZERO;
    for (command, flags, length, expected) in [
        (CMD_READ, CMD_FLAG_DF, MAX_LENGTH, Operation::Read { offset: 0, length: 32 << 20 }),
        (CMD_FLUSH, CMD_FLAG_FUA, 0, Operation::Flush),
        (CMD_TRIM, 0, u32::MAX, zero(false)),
        (CMD_WRITE_ZEROES, zero_flags, u32::MAX, zero(true)),
        (CMD_BLOCK_STATUS, 0, 9, Operation::BlockStatus { offset: 0, length: 9 }),
    ] {
        let message = encode_request(command, flags, 0, length);
        assert_eq!(execute_request(true, message, Err(OperationError::TimedOut)).0, expected);
    }
}

#[test]
fn read_reply_is_simple_or_one_chunk() {
    let data = Output::Data(vec![Bytes::from("ab"), Bytes::from("c")].into());
    for (is_structured, expected) in [
        (false, &b"\x67\x44\x66\x98\0\0\0\0<cookie>abc"[..]),
        (true, b"\x66\x8e\x33\xef\0\x01\0\x01<cookie>\0\0\0\x0b\0\0\0\0\0\0\0\x07abc"),
    ] {
        let message = encode_request(CMD_READ, 0, 7, 3);
        assert_eq!(execute_request(is_structured, message, Ok(data.clone())).1.0, expected);
    }
}

#[test]
fn block_status_reply_honors_req_one() {
    let extents =
        vec![Extent { length: 5, is_allocated: false }, Extent { length: 6, is_allocated: true }];
    for (flags, expected) in [
        (0, &b"\0\x05<cookie>\0\0\0\x14\0\0\0\x01\0\0\0\x05\0\0\0\x03\0\0\0\x06\0\0\0\0"[..]),
        (CMD_FLAG_REQ_ONE, b"\0\x05<cookie>\0\0\0\x0c\0\0\0\x01\0\0\0\x05\0\0\0\x03"),
    ] {
        let message = encode_request(CMD_BLOCK_STATUS, flags, 4091, 11);
        let (_, reply) = execute_request(true, message, Ok(Output::Extents(extents.clone())));
        assert_eq!(&reply.0[6..], expected);
    }
}

#[test]
fn search_for_one_extent_follows_the_length_of_the_previous_extent() {
    let (mut transmission, mut output) = (negotiate_transmission(true), ReplyBuffer::default());
    for (flags, expected_length, extent_length) in [
        (CMD_FLAG_REQ_ONE, 1 << 20, 1 << 20),
        (CMD_FLAG_REQ_ONE, 64 << 20, 64 << 20),
        (CMD_FLAG_REQ_ONE, 2 << 30, 4096),
        (CMD_FLAG_REQ_ONE, 1 << 20, 4096),
        (0, 2 << 30, 4096),
    ] {
        let message = encode_request(CMD_BLOCK_STATUS, flags, 0, 2 << 30);
        let ClientMessage::Request(context, operation) =
            transmission.decode_message(message, &mut output)
        else {
            panic!("the request was not decoded into an operation");
        };
        assert_eq!(operation, Operation::BlockStatus { offset: 0, length: expected_length });
        let extents = vec![Extent { length: extent_length, is_allocated: false }];
        transmission.encode_reply(&context, Ok(Output::Extents(extents)), &mut output);
    }
}

#[test]
fn failed_context_selection_disables_block_status() {
    let mut negotiation = Negotiation::start_writable();
    negotiation.select_allocation_context();
    assert_eq!(negotiation.request_reply_types(OPT_SET_META_CONTEXT, &[1]), [REP_ERR_INVALID]);
    let message = encode_request(CMD_BLOCK_STATUS, 0, 0, 1);
    let reply = get_immediate_reply(negotiation.enter_transmission(), message);
    assert_eq!(reply.parse_reply(), (COOKIE, EINVAL));
}

#[test]
fn operation_errors_have_the_specified_values() {
    for (command, error, expected) in [
        (CMD_WRITE, OperationError::OutOfRange, 28),
        (CMD_WRITE_ZEROES, OperationError::OutOfRange, 28),
        (CMD_READ, OperationError::OutOfRange, 22),
        (CMD_TRIM, OperationError::OutOfRange, 22),
        (CMD_TRIM, OperationError::ReadOnly, 1),
        (CMD_WRITE, OperationError::NoSpace, 28),
        (CMD_WRITE, OperationError::TimedOut, 5),
        (CMD_READ, OperationError::DataLost, 5),
    ] {
        for is_structured in [false, true] {
            let message = encode_request(command, 0, 0, 1);
            let (_, reply) = execute_request(is_structured, message, Err(error));
            assert_eq!(reply.parse_reply(), (COOKIE, expected), "command {command}, {error:?}");
        }
    }
}

#[test]
fn invalid_and_empty_requests_are_answered_without_an_operation() {
    for (is_structured, command, flags, length, expected) in [
        (false, 99, 0, 1, EINVAL),
        (false, 99, 0, 0, EINVAL),
        (false, CMD_READ, CMD_FLAG_DF, 1, EINVAL),
        (false, CMD_READ, 0, MAX_LENGTH + 1, EINVAL),
        (true, CMD_READ, 0, MAX_LENGTH + 1, EOVERFLOW),
        (true, CMD_WRITE, CMD_FLAG_NO_HOLE, 1, EINVAL),
        (true, CMD_TRIM, 1 << 15, 1, EINVAL),
        (true, CMD_FLUSH, 0, 1, EINVAL),
        (true, CMD_BLOCK_STATUS, 0, 0, EINVAL),
        (true, CMD_READ, 0, 0, 0),
        (false, CMD_WRITE, 0, 0, 0),
    ] {
        let message = encode_request(command, flags, 0, length);
        let reply = get_immediate_reply(negotiate_transmission(is_structured), message);
        assert_eq!(reply.parse_reply(), (COOKIE, expected), "command {command}, length {length}");
    }
}

#[test]
fn oversized_write_and_bad_magic_are_refused_from_the_header() {
    let parse_write = |length| {
        Transmission::parse_message_length(
            RequestHeader::new(CMD_WRITE, 0, 0, 0, length).as_bytes(),
        )
    };
    assert_eq!(parse_write(MAX_LENGTH), Ok(28 + (32 << 20)));
    assert!(matches!(parse_write(MAX_LENGTH + 1), Err(ProtocolError::Oversized { .. })));
    assert_eq!(Transmission::parse_message_length(&[0; 27]), Ok(28));
    assert_eq!(Transmission::parse_message_length(&[0; 28]), Err(ProtocolError::Magic(0)));
}
