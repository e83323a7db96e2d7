use super::*;

const ENCODED_SIZE: [u8; 8] = [0, 0, 0, 1, 0, 0, 0x20, 0];

#[test]
fn info_and_go_describe_the_export() {
    let expected = [
        (REP_INFO, [&[0, 0][..], &ENCODED_SIZE, &[0x09, 0x6d]].concat()),
        (REP_INFO, b"\0\x01db".to_vec()),
        (REP_INFO, vec![0, 3, 0, 0, 0, 1, 0, 0, 0x10, 0, 2, 0, 0, 0]),
        (REP_ACK, vec![]),
    ];
    let mut negotiation = Negotiation::start_writable();
    for (option, name) in [(OPT_INFO, ""), (OPT_INFO, EXPORT_NAME), (OPT_GO, EXPORT_NAME)] {
        let data = encode_info_request(name, &[INFO_BLOCK_SIZE, 999, INFO_NAME]);
        assert_eq!(negotiation.request_replies(option, &data), expected);
    }
}

#[test]
fn read_only_export_advertises_no_mutations() {
    let mut negotiation = Negotiation::start(true, FLAG_C_FIXED_NEWSTYLE).unwrap();
    negotiation.select_allocation_context();
    let replies = negotiation.request_replies(OPT_GO, &encode_info_request("", &[]));
    let expected =
        FLAG_HAS_FLAGS | FLAG_READ_ONLY | FLAG_SEND_FLUSH | FLAG_SEND_DF | FLAG_CAN_MULTI_CONN;
    assert_eq!(replies[0].1[10..], expected.to_be_bytes());
}

#[test]
fn export_name_is_padded_unless_the_client_declines() {
    for (client_flags, padding_bytes) in [(0, 124), (FLAG_C_NO_ZEROES, 0)] {
        let mut negotiation = Negotiation::start(false, client_flags).unwrap();
        let (step, output) = negotiation.send_option(OPT_EXPORT_NAME, b"db").unwrap();
        assert!(matches!(step, HandshakeStep::Transmit(_)));
        assert_eq!(output, [&ENCODED_SIZE[..], &[0x09, 0x6d], &vec![0; padding_bytes]].concat());
    }
}

#[test]
fn list_names_the_export_and_abort_closes() {
    let mut negotiation = Negotiation::start_writable();
    let expected = [(REP_SERVER, b"\0\0\0\x02db".to_vec()), (REP_ACK, vec![])];
    assert_eq!(negotiation.request_replies(OPT_LIST, &[]), expected);
    let (step, output) = negotiation.send_option(OPT_ABORT, b"ignored").unwrap();
    assert_eq!(step, HandshakeStep::Close);
    assert_eq!(OptionReplyHeader::read_from_bytes(&output).unwrap().reply_type, REP_ACK);
}

#[test]
fn negotiation_continues_after_option_errors() {
    let mut negotiation = Negotiation::start_writable();
    for (option, data, expected) in [
        (999, b"data".to_vec(), REP_ERR_UNSUP),
        (OPT_STARTTLS, vec![], REP_ERR_UNSUP),
        (OPT_LIST, vec![0], REP_ERR_INVALID),
        (OPT_STRUCTURED_REPLY, vec![0], REP_ERR_INVALID),
        (OPT_SET_META_CONTEXT, encode_queries("", &[BASE_ALLOCATION]), REP_ERR_INVALID),
        (OPT_LIST_META_CONTEXT, vec![0, 0, 0, 0, 255, 255, 255, 255], REP_ERR_INVALID),
        (OPT_LIST_META_CONTEXT, encode_queries("other", &[]), REP_ERR_UNKNOWN),
        (OPT_GO, vec![], REP_ERR_INVALID),
        (OPT_GO, vec![255, 255, 255, 255, 0, 0], REP_ERR_INVALID),
        (OPT_GO, vec![0, 0, 0, 0, 0, 2, 0, 3], REP_ERR_INVALID),
        (OPT_GO, vec![0, 0, 0, 0, 0, 0, 0, 3], REP_ERR_INVALID),
        (OPT_GO, encode_info_request("other", &[]), REP_ERR_UNKNOWN),
        (OPT_GO, encode_info_request(&"x".repeat(4097), &[]), REP_ERR_TOO_BIG),
    ] {
        assert_eq!(negotiation.request_reply_types(option, &data), [expected], "option {option}");
    }
    assert_eq!(negotiation.enter_transmission(), negotiate_transmission(false));
}

#[test]
fn wildcard_queries_list_a_context_and_do_not_select_it() {
    let mut negotiation = Negotiation::start_writable();
    negotiation.select_allocation_context();
    for (queries, is_listed, is_selected) in [
        (&[][..], true, false),
        (&["base:"], true, false),
        (&["qemu:allocation-depth", "base:other"], false, false),
        (&["x-other:", BASE_ALLOCATION, BASE_ALLOCATION], true, true),
    ] {
        let data = encode_queries("", queries);
        for (option, is_match) in
            [(OPT_LIST_META_CONTEXT, is_listed), (OPT_SET_META_CONTEXT, is_selected)]
        {
            let expected = if is_match { &[REP_META_CONTEXT, REP_ACK][..] } else { &[REP_ACK] };
            assert_eq!(negotiation.request_reply_types(option, &data), expected, "{queries:?}");
        }
    }
}

#[test]
fn violations_without_a_reply_close_the_connection() {
    assert_eq!(Negotiation::start(false, 4).err(), Some(ProtocolError::ClientFlags(4)));

    let mut negotiation = Negotiation::start_writable();
    assert_eq!(negotiation.0.parse_message_length(&[0; 16]), Err(ProtocolError::Magic(0)));
    let result = negotiation.0.parse_message_length(OptionHeader::new(OPT_GO, u32::MAX).as_bytes());
    assert!(matches!(result, Err(ProtocolError::Oversized { length: u32::MAX, .. })));
    assert_eq!(negotiation.send_option(OPT_EXPORT_NAME, b"x"), Err(ProtocolError::UnknownExport));

    let mut negotiation = Negotiation::start_writable();
    let error = (0..1000).find_map(|_| negotiation.send_option(OPT_LIST, &[]).err());
    assert!(matches!(error, Some(ProtocolError::TooManyOptions(_))));
}

#[test]
fn export_that_requires_tls_reveals_nothing_before_starttls() {
    let mut negotiation = Negotiation::start_writable();
    negotiation.0.require_tls();
    for option in [OPT_LIST, OPT_INFO, OPT_GO, OPT_STRUCTURED_REPLY, OPT_SET_META_CONTEXT, 99] {
        assert_eq!(negotiation.request_reply_types(option, &[]), [REP_ERR_TLS_REQD]);
    }
    assert_eq!(negotiation.send_option(OPT_EXPORT_NAME, b"db"), Err(ProtocolError::TlsRequired));
    assert_eq!(negotiation.request_reply_types(OPT_STARTTLS, &[0]), [REP_ERR_INVALID]);
    assert_eq!(negotiation.send_option(OPT_STARTTLS, &[]).unwrap().0, HandshakeStep::StartTls);
    assert_eq!(negotiation.request_reply_types(OPT_STARTTLS, &[]), [REP_ERR_INVALID]);
    negotiation.enter_transmission();
}
