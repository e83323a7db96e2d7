//! Seeded property tests that send damaged and random messages.

use pipevol_frontend::nbd::ClientMessage;
use pipevol_protocol::{MAX_PAYLOAD_BYTES, Operation, OperationError};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::RngSeed;

use super::*;

/// Valid option data with a few bytes changed, and sometimes truncated or extended.
fn generate_option_data() -> impl Strategy<Value = Vec<u8>> {
    let valid_data = select(vec![
        vec![],
        encode_info_request(EXPORT_NAME, &[INFO_NAME, INFO_BLOCK_SIZE]),
        encode_queries("", &["base:", BASE_ALLOCATION]),
    ]);
    let changes = vec((any::<Index>(), any::<u8>()), 0..3);
    let length = proptest::option::weighted(0.3, 0..60_usize);
    (valid_data, changes, length).prop_map(|(mut data, changes, length)| {
        data.resize(length.unwrap_or(data.len()), 0);
        if !data.is_empty() {
            changes.into_iter().for_each(|(index, value)| *index.get_mut(&mut data) = value);
        }
        data
    })
}

fn generate_request() -> impl Strategy<Value = RequestHeader> {
    let command = prop_oneof![9 => 0..9_u16, 1 => any::<u16>()];
    let flags = prop_oneof![0..2_u16, 0..32_u16, any::<u16>()];
    let offset = prop_oneof![Just(0), Just(u64::MAX), any::<u64>()];
    let length = prop_oneof![Just(0), 0..10_000_u32, MAX_PAYLOAD_BYTES as u32 + 1..];
    (command, flags, any::<u64>(), offset, length).prop_map(
        |(command, flags, cookie, offset, length)| {
            RequestHeader::new(command, flags, cookie, offset, length)
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 3000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn every_option_gets_exactly_one_final_reply(
        options in vec((OPT_LIST..13, generate_option_data()), 1..8),
    ) {
        let mut negotiation = Negotiation::start_writable();
        for (option, data) in options {
            let reply_types = negotiation.request_reply_types(option, &data);
            let is_final = |value: &u32| *value == REP_ACK || value & REP_FLAG_ERROR != 0;
            prop_assert_eq!(reply_types.iter().position(is_final), Some(reply_types.len() - 1));
        }
    }

    #[test]
    fn every_request_gets_exactly_one_reply_or_closes_the_connection(
        request in generate_request(),
        is_structured: bool,
    ) {
        let Ok(length) = Transmission::parse_message_length(request.as_bytes()) else {
            prop_assert!(request.command == CMD_WRITE && request.length.get() > 32 << 20);
            return Ok(());
        };
        prop_assert!(length <= 28 + MAX_PAYLOAD_BYTES as usize);
        let message = [request.as_bytes(), &vec![0; length - 28]].concat();
        let transmission = negotiate_transmission(is_structured);
        let mut output = ReplyBuffer::default();
        match transmission.decode_message(message.into(), &mut output) {
            ClientMessage::Disconnect => {
                prop_assert!(request.command == CMD_DISC && output.0.is_empty());
                return Ok(());
            }
            ClientMessage::Answered => {}
            ClientMessage::Request(context, operation) => {
                if let Operation::Read { length, .. } = operation {
                    prop_assert!((1..=MAX_PAYLOAD_BYTES).contains(&length));
                }
                transmission.encode_reply(&context, Err(OperationError::TimedOut), &mut output);
            }
        }
        prop_assert_eq!(output.parse_reply().0, request.cookie.get());
        if request.command == CMD_READ || !is_structured {
            let is_chunk = output.0.starts_with(&STRUCTURED_REPLY_MAGIC.to_be_bytes());
            prop_assert_eq!(is_chunk, is_structured);
        }
    }
}
