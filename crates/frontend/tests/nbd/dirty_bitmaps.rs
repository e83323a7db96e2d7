//! The contexts of QEMU's `docs/interop/nbd.rst`.

use pipevol_frontend::nbd::ClientMessage;
use pipevol_protocol::{ChangedRange, Diff, Extent, Operation, Output, SnapshotId};

use super::*;

const MONDAY: &str = "qemu:dirty-bitmap:monday";
const TUESDAY: &str = "qemu:dirty-bitmap:tuesday";

fn start_negotiation() -> Negotiation {
    let mut negotiation = Negotiation::start(true, FLAG_C_FIXED_NEWSTYLE).unwrap();
    negotiation.0.add_dirty_bitmap("monday", SnapshotId(4));
    negotiation.0.add_dirty_bitmap("tuesday", SnapshotId(7));
    assert_eq!(negotiation.request_reply_types(OPT_STRUCTURED_REPLY, &[]), [REP_ACK]);
    negotiation
}

fn request_contexts(negotiation: &mut Negotiation, option: u32, queries: &[&str]) -> Vec<String> {
    let mut replies = negotiation.request_replies(option, &encode_queries("", queries));
    assert_eq!(replies.pop(), Some((REP_ACK, Vec::new())));
    replies.into_iter().map(|(_, data)| String::from_utf8(data[4..].into()).unwrap()).collect()
}

#[test]
fn wildcards_list_the_bitmaps_and_only_a_full_name_selects_one() {
    let mut negotiation = start_negotiation();
    for (queries, listed, selected) in [
        (&[][..], &[BASE_ALLOCATION, MONDAY, TUESDAY][..], &[][..]),
        (&["qemu:"], &[MONDAY, TUESDAY], &[]),
        (&["qemu:dirty-bitmap:", MONDAY], &[MONDAY, TUESDAY], &[MONDAY]),
        (&["qemu:dirty-bitmap:mon", "qemu:dirty-bitmap", "qemu"], &[], &[]),
        (&[TUESDAY, BASE_ALLOCATION], &[BASE_ALLOCATION, TUESDAY], &[BASE_ALLOCATION, TUESDAY]),
    ] {
        assert_eq!(request_contexts(&mut negotiation, OPT_LIST_META_CONTEXT, queries), listed);
        assert_eq!(request_contexts(&mut negotiation, OPT_SET_META_CONTEXT, queries), selected);
    }
    let both = encode_queries("", &[MONDAY, TUESDAY]);
    assert_eq!(negotiation.request_reply_types(OPT_SET_META_CONTEXT, &both), [REP_ERR_TOO_BIG]);
}

#[test]
fn reply_has_one_chunk_for_each_context_and_only_the_last_is_final() {
    let mut negotiation = start_negotiation();
    request_contexts(&mut negotiation, OPT_SET_META_CONTEXT, &[BASE_ALLOCATION, TUESDAY]);
    let (mut transmission, mut output) = (negotiation.enter_transmission(), ReplyBuffer::default());
    let request = RequestHeader::new(CMD_BLOCK_STATUS, 0, 9, 100, 50);
    let ClientMessage::Request(context, operation) =
        transmission.decode_message(Bytes::copy_from_slice(request.as_bytes()), &mut output)
    else {
        panic!("the request was not decoded into an operation");
    };
    let base = SnapshotId(7);
    assert_eq!(
        operation,
        Operation::Diff { offset: 100, length: 50, base, includes_allocation: true }
    );

    let ranges = [(110, false), (115, true)].map(|(offset, is_zero)| ChangedRange {
        offset,
        length: 5,
        is_zero,
    });
    let allocation = Some(vec![Extent { length: 30, is_allocated: false }]);
    let diff = Diff { ranges: ranges.into(), end: 140, allocation };
    transmission.encode_reply(&context, Ok(Output::Diff(diff.into())), &mut output);
    let mut remainder = &output.0[..];
    for (flags, numbers) in [(0, &[1u32, 30, 3][..]), (REPLY_FLAG_DONE, &[2, 10, 0, 10, 1, 20, 0])]
    {
        let (header, tail) = ChunkHeader::read_from_prefix(remainder).unwrap();
        assert_eq!(
            (header.flags.get(), header.reply_type.get(), header.cookie.get()),
            (flags, 5, 9)
        );
        let payload;
        (payload, remainder) = tail.split_at(header.length.get() as usize);
        assert_eq!(payload, Vec::from_iter(numbers.iter().flat_map(|number| number.to_be_bytes())));
    }
    assert!(remainder.is_empty());
}

#[test]
fn request_for_one_extent_is_answered_from_the_previous_listing_if_that_covers_it() {
    let mut negotiation = start_negotiation();
    request_contexts(&mut negotiation, OPT_SET_META_CONTEXT, &[BASE_ALLOCATION, TUESDAY]);
    let mut transmission = negotiation.enter_transmission();
    let start = EXPORT_BYTES - 1000;
    let encode_request = |flags, offset: u64, length| {
        let request = RequestHeader::new(CMD_BLOCK_STATUS, flags, 9, start + offset, length);
        Bytes::copy_from_slice(request.as_bytes())
    };
    let mut output = ReplyBuffer::default();
    let ClientMessage::Request(context, _) =
        transmission.decode_message(encode_request(CMD_FLAG_REQ_ONE, 100, 50), &mut output)
    else {
        panic!("the request was not decoded into an operation");
    };
    let ranges = vec![ChangedRange { offset: start + 110, length: 10, is_zero: false }];
    let allocation = Some(vec![Extent { length: 30, is_allocated: true }]);
    let diff = Diff { ranges, end: start + 140, allocation };
    transmission.encode_reply(&context, Ok(Output::Diff(diff.into())), &mut output);

    for (flags, offset, length, expected) in [
        (CMD_FLAG_REQ_ONE, 110, 50, Some([[1u32, 20, 0], [2, 10, 1]])),
        (CMD_FLAG_REQ_ONE, 112, 3, Some([[1, 3, 0], [2, 3, 1]])),
        (CMD_FLAG_REQ_ONE, 120, 50, Some([[1, 10, 0], [2, 20, 0]])),
        (CMD_FLAG_REQ_ONE, 100, 50, Some([[1, 30, 0], [2, 10, 0]])),
        (CMD_FLAG_REQ_ONE, 99, 50, None),
        (CMD_FLAG_REQ_ONE, 130, 50, None),
        (CMD_FLAG_REQ_ONE, 110, 891, None),
        (0, 110, 50, None),
    ] {
        let mut output = ReplyBuffer::default();
        let message =
            transmission.decode_message(encode_request(flags, offset, length), &mut output);
        assert_eq!(matches!(message, ClientMessage::Answered), expected.is_some(), "{offset}");
        let payloads = output.0.chunks(size_of::<ChunkHeader>() + 12);
        let payloads = payloads.map(|chunk| chunk[size_of::<ChunkHeader>()..].to_vec());
        let expected = expected.into_iter().flatten().map(|row| row.map(u32::to_be_bytes).concat());
        assert_eq!(Vec::from_iter(payloads), Vec::from_iter(expected), "{offset}");
    }
}
