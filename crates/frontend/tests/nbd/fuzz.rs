//! Mutated and random client messages.

use pipevol_frontend::nbd::ClientMessage;
use pipevol_fuzz::{Case, run_cases};
use pipevol_protocol::{MAX_PAYLOAD_BYTES, Operation, OperationError};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::*;

fn list_valid_options() -> [(u32, Vec<u8>); 6] {
    [
        (OPT_STARTTLS, vec![]),
        (OPT_STRUCTURED_REPLY, vec![]),
        (OPT_SET_META_CONTEXT, encode_queries("", &["base:", BASE_ALLOCATION])),
        (OPT_GO, encode_info_request(EXPORT_NAME, &[INFO_NAME, INFO_BLOCK_SIZE])),
        (OPT_EXPORT_NAME, EXPORT_NAME.into()),
        (OPT_ABORT, vec![]),
    ]
}

#[test]
fn every_option_gets_exactly_one_final_reply() {
    let options = list_valid_options();
    run_cases(3000, "Accepted Refused", |case| {
        let mut negotiation = Negotiation::start_writable();
        for _ in 0..6 {
            let (_, mut data) = options.choose(&mut case.random).unwrap().clone();
            if case.random.random() {
                case.mutate_bytes(&mut data);
            }
            let option = case.random.random_range(OPT_LIST..13);
            let reply_types = negotiation.request_reply_types(option, &data);
            let is_final = |value: &u32| *value == REP_ACK || value & REP_FLAG_ERROR != 0;
            assert_eq!(reply_types.iter().position(is_final), Some(reply_types.len() - 1));
            case.record_outcome(if reply_types.contains(&REP_ACK) {
                "Accepted"
            } else {
                "Refused"
            });
        }
    });
}

/// Returns the step that ends the plaintext negotiation, or `Continue` at the end of `input`.
fn negotiate_stream(requires_tls: bool, mut input: &[u8]) -> Result<HandshakeStep, ProtocolError> {
    let export = Export { name: EXPORT_NAME.into(), size_bytes: EXPORT_BYTES, is_read_only: false };
    let mut handshake = Handshake::new(export, &mut Vec::new());
    if requires_tls {
        handshake.require_tls();
    }
    let mut step = HandshakeStep::Continue;
    while step == HandshakeStep::Continue {
        let length = handshake.parse_message_length(input)?;
        assert!(length < 1 << 20, "the caller would allocate {length} bytes");
        let Some(message) = input.split_off(..length) else { break };
        step = handshake.handle_message(message, &mut Vec::new())?;
    }
    Ok(step)
}

#[test]
fn mutated_handshake_never_bypasses_tls() {
    let mut valid_stream = FLAG_C_FIXED_NEWSTYLE.to_be_bytes().to_vec();
    for (option, data) in list_valid_options() {
        valid_stream.extend(OptionHeader::new(option, data.len() as u32).as_bytes());
        valid_stream.extend(data);
    }
    run_cases(10_000, "Transmit StartTls Close Continue ClientFlags Magic Oversized", |case| {
        let (mut stream, requires_tls) = (valid_stream.clone(), case.random.random());
        case.mutate_bytes(&mut stream);
        match negotiate_stream(requires_tls, &stream) {
            Ok(HandshakeStep::Transmit(_)) if requires_tls => panic!("{stream:x?} bypasses TLS"),
            Ok(step) => case.record_outcome(step),
            Err(error) => case.record_outcome(error),
        }
    });
}

fn generate_request(case: &mut Case) -> RequestHeader {
    let [cookie, offset, length] =
        [(); 3].map(|()| if case.random.random_ratio(1, 4) { 0 } else { case.generate_number() });
    let [command, flags] = [[7, 7, 15, u16::MAX], [0, 1, 31, u16::MAX]]
        .map(|masks| case.random.random::<u16>() & masks.choose(&mut case.random).unwrap());
    RequestHeader::new(command, flags, cookie, offset, length as u32)
}

#[test]
fn every_request_gets_exactly_one_reply_or_closes_the_connection() {
    run_cases(5000, "Oversized Disconnect Answered Read Write Zero Flush BlockStatus", |case| {
        let (request, is_structured) = (generate_request(case), case.random.random());
        let Ok(length) = Transmission::parse_message_length(request.as_bytes()) else {
            assert!(request.command == CMD_WRITE && request.length.get() > 32 << 20);
            return case.record_outcome("Oversized");
        };
        assert!(length <= 28 + MAX_PAYLOAD_BYTES as usize);
        let mut message = vec![0; length];
        request.write_to_prefix(&mut message).unwrap();
        let mut transmission = negotiate_transmission(is_structured);
        let mut output = ReplyBuffer::default();
        match transmission.decode_message(message.into(), &mut output) {
            ClientMessage::Disconnect => {
                assert!(request.command == CMD_DISC && output.0.is_empty());
                return case.record_outcome("Disconnect");
            }
            ClientMessage::Answered => case.record_outcome("Answered"),
            ClientMessage::Request(context, mut operation) => {
                match &mut operation {
                    Operation::Read { length, .. } => assert!((1..=32 << 20).contains(length)),
                    Operation::Write { data, .. } => {
                        assert_eq!(std::mem::take(data).len(), request.length.get() as usize);
                    }
                    _ => {}
                }
                case.record_outcome(operation);
                transmission.encode_reply(&context, Err(OperationError::TimedOut), &mut output);
            }
        }
        assert_eq!(output.parse_reply().0, request.cookie.get());
        if request.command == CMD_READ || !is_structured {
            let is_chunk = output.0.starts_with(&STRUCTURED_REPLY_MAGIC.to_be_bytes());
            assert_eq!(is_chunk, is_structured);
        }
    });
}
