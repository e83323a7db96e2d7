//! The frames of protocol 5, as the codec of release 0.5.0 (commit 36a77b4) encoded them.
//!
//! Each fixture alternates between a message as JSON, and its header and body in hexadecimal. It has every
//! variant of that release. Never change the hexadecimal lines.

use std::fmt::Debug;

use pipevol_protocol::{BLOCK_SIZE, BlockData, Epoch, Frame, Message, ProtocolVersion};
use pipevol_protocol::{Request, Response};

fn check_fixture<M: Message + Clone + Debug + PartialEq>(fixture: &str, expected_count: usize) {
    let lines = Vec::from_iter(fixture.lines());
    assert_eq!(lines.len(), 2 * expected_count);
    for [json, expected_head] in lines.as_chunks().0 {
        let mut message: M = serde_json::from_str(json).expect(json);
        message.visit_data(|data: &mut BlockData| {
            data.bytes = vec![7; data.checksums.len() * BLOCK_SIZE].into();
        });
        let frame = Frame::new(Epoch::new(1, 2), message);
        let (mut head, mut payload) = (Vec::new(), Vec::new());
        frame.clone().encode(ProtocolVersion::V5, &mut head, &mut payload);
        let actual_head = String::from_iter(head.iter().map(|byte| format!("{byte:02x}")));
        assert_eq!(actual_head, *expected_head, "{json}");
        let encoded = [head, payload.concat()].concat();
        assert_eq!(Frame::decode(ProtocolVersion::V5, encoded.into()), Ok(frame));
    }
}

#[test]
fn requests_of_protocol_5_keep_their_bytes() {
    check_fixture::<Request>(include_str!("fixtures/protocol-5-requests.txt"), 24);
}

#[test]
fn responses_of_protocol_5_keep_their_bytes() {
    check_fixture::<Response>(include_str!("fixtures/protocol-5-responses.txt"), 20);
}
