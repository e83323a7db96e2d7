//! Requests, their errors, and notifications.

use std::io::{Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use pipevol_frontend::vhost_user::QueueError;
use pipevol_protocol::{Operation, OperationError, Output};
use rustix::event::{EventfdFlags, eventfd};

use crate::guest::*;

#[test]
fn mutations_are_durable_unless_the_guest_negotiates_flush() {
    for (features, is_durable) in [(FLUSH_FEATURE, false), (0, true)] {
        let mut guest = Guest::new(features);
        let (_device, worker) = guest.connect();
        let zero = Operation::Zero { offset: 4096, length: 1536, is_durable };
        let data = vec![7; 512];
        for (kind, input, expected) in [
            (WRITE, data.clone(), Operation::Write { offset: 1024, data: data.into(), is_durable }),
            (DISCARD, encode_words([8, 3]), zero.clone()),
            (WRITE_ZEROES, encode_words([8, 3 | 1 << 32]), zero),
            (FLUSH, vec![], Operation::Flush),
        ] {
            guest.submit_request(5, kind, 2, &input, 0);
            let (context, operation) = worker.take_only_request();
            assert_eq!(operation, expected);
            worker.complete_requests([context], Ok(Output::Done));
            assert_eq!((guest.take_used(), guest.get_status(5)), (vec![(5, 1)], STATUS_OK));
        }
    }
}

#[test]
fn write_is_copied_from_any_framing_before_the_guest_can_change_it() {
    let mut guest = Guest::new(FLUSH_FEATURE);
    let (_device, worker) = guest.connect();
    let data: Vec<u8> = (0..=250).cycle().take(1024).collect();
    // The header is split, and the buffer that ends it crosses into the second region.
    let start = REGION_BYTES - 100;
    guest.write_bytes(start, &[encode_words([WRITE.into(), 1]), data.clone()].concat());
    let status = (locate_status(0), 1, WRITABLE);
    guest.submit_chain(0, &[(start, 5, 0), (start + 5, 500, 0), (start + 505, 535, 0), status]);
    let (_, operation) = worker.take_only_request();
    let descriptor_count = worker.0.run_turn(|queue| Ok(queue.get_last_descriptor_count()));
    assert_eq!(descriptor_count.unwrap(), Some(4));
    guest.write_bytes(start, &[0; 1040]);
    assert_eq!(operation, Operation::Write { offset: 512, data: data.into(), is_durable: false });
}

#[test]
fn read_data_is_scattered_and_a_failure_writes_only_the_status() {
    let mut guest = Guest::new(0);
    let (_device, worker) = guest.connect();
    guest.write_bytes(0x3000, &encode_words([READ.into(), 8]));
    let buffers = [vec![1; 300].into(), vec![2; 724].into()].into_iter().collect();
    for (result, written_bytes, expected) in [
        (Err(OperationError::TimedOut), 1, [vec![0; 1024], vec![STATUS_IO_ERROR]].concat()),
        (Ok(Output::Data(buffers)), 1025, [vec![1; 300], vec![2; 724], vec![STATUS_OK]].concat()),
    ] {
        // The status shares the last descriptor with data.
        guest.submit_chain(0, &[(0x3000, 16, 0), (0x9000, 100, WRITABLE), (0x5000, 925, WRITABLE)]);
        let (context, operation) = worker.take_only_request();
        assert_eq!(operation, Operation::Read { offset: 4096, length: 1024 });
        worker.complete_requests([context], result);
        assert_eq!(guest.take_used(), [(0, written_bytes)]);
        assert_eq!(
            [guest.read_bytes(0x9000, 100), guest.read_bytes(0x5000, 925)].concat(),
            expected
        );
    }
}

#[test]
fn serial_is_the_export_name_and_long_names_stay_distinct() {
    let read_serial = |name: &str| {
        let mut guest = Guest::new(0);
        guest.export.name = name.into();
        let (_device, worker) = guest.connect();
        guest.submit_request(0, GET_ID, 0, &[], 20);
        assert!(worker.take_requests().unwrap().is_empty());
        assert_eq!((guest.take_used(), guest.get_status(0)), (vec![(0, 21)], STATUS_OK));
        String::from_utf8(guest.read_bytes(locate_output(0), 20)).unwrap()
    };
    assert_eq!(read_serial("db@monday").trim_end_matches('\0'), "db@monday");
    let [first, second] =
        ["customer-database-volume-1", "customer-database-volume-2"].map(read_serial);
    assert!(first.starts_with("customer-da-") && first != second, "{first} {second}");
}

#[test]
fn invalid_request_gets_an_error_status_and_the_queue_continues() {
    let mut guest = Guest::new(0);
    let (_device, worker) = guest.connect();
    let assert_refused = |guest: &mut Guest, status| {
        assert!(worker.take_requests().unwrap().is_empty());
        assert_eq!((guest.take_used(), guest.get_status(0)), (vec![(0, 1)], status));
        guest.write_bytes(locate_status(0), &[STATUS_UNWRITTEN]);
    };
    for (kind, sector, input, output_bytes, status) in [
        (99, 0, vec![], 0, STATUS_UNSUPPORTED),
        (READ, 0, vec![], 511, STATUS_IO_ERROR),
        (READ, 1 << 55, vec![], 512, STATUS_IO_ERROR),
        (READ, 0, vec![0; 512], 0, STATUS_IO_ERROR),
        (READ, 0, vec![], 4 << 20, STATUS_IO_ERROR),
        (WRITE, 0, vec![], 512, STATUS_IO_ERROR),
        (DISCARD, 0, vec![0; 15], 0, STATUS_IO_ERROR),
        (DISCARD, 0, vec![0; 32], 0, STATUS_UNSUPPORTED),
        (DISCARD, 0, encode_words([0, 1 << 32]), 0, STATUS_UNSUPPORTED),
        (WRITE_ZEROES, 0, encode_words([0, 2 << 32]), 0, STATUS_UNSUPPORTED),
        (WRITE_ZEROES, 0, encode_words([1 << 55, 1]), 0, STATUS_IO_ERROR),
    ] {
        guest.submit_request(0, kind, sector, &input, output_bytes);
        assert_refused(&mut guest, status);
    }
    guest.write_bytes(0x3000, &encode_words([WRITE.into(), 0]));
    let (header, status) = ((0x3000, 16, 0), (locate_status(0), 1, WRITABLE));
    for buffers in [
        vec![(0x3000, 15, 0), status],
        vec![header, (u64::MAX - 100, 512, 0), status],
        [&[header][..], &[(0, 1 << 20, 0); 33], &[status]].concat(),
    ] {
        guest.submit_chain(0, &buffers);
        assert_refused(&mut guest, STATUS_IO_ERROR);
    }
}

#[test]
fn chain_without_a_status_byte_stops_the_queue_and_signals_the_client() {
    let assert_stops_queue = |expected: &str, corrupt_queue: fn(&Guest)| {
        let mut guest = Guest::new(0);
        let (_device, worker) = guest.connect();
        guest.submit_request(0, FLUSH, 0, &[], 0);
        corrupt_queue(&guest);
        let error = worker.take_requests().err().unwrap().to_string();
        assert!(error.contains(expected), "{error}");
        assert_eq!((take_signal_count(&guest.error_eventfd), guest.take_used()), (1, vec![]));
        assert!(!worker.complete_requests([], Ok(Output::Done)));
    };
    assert_stops_queue("cycle", |guest| guest.write_descriptor(0, 0, (0, u32::MAX, NEXT), 0));
    assert_stops_queue("descriptor 64", |guest| guest.write_descriptor(0, 0, (0, 16, NEXT), 64));
    assert_stops_queue("another", |guest| guest.write_descriptor(0, 0, (0, 16, INDIRECT), 0));
    assert_stops_queue("status", |guest| guest.write_descriptor(0, 0, (0x3000, 17, 0), 0));
    assert_stops_queue("status", |guest| guest.write_descriptor(0, 0, (0x3000, 0, WRITABLE), 0));
    assert_stops_queue("descriptor 64", |guest| guest.write_index(AVAILABLE_RING + 4, 64));
    assert_stops_queue("65 requests", |guest| guest.write_index(AVAILABLE_RING + 2, 65));
}

#[test]
fn truncated_memory_stops_the_queue_and_never_becomes_a_write_of_zeros() {
    let mut guest = Guest::new(0);
    let (_device, worker) = guest.connect();
    guest.write_bytes(0x3000, &encode_words([WRITE.into(), 0]));
    guest.submit_chain(0, &[(0x3000, 16, 0), (REGION_BYTES, 4096, 0), (0x4000, 1, WRITABLE)]);
    guest.memory.set_len(REGION_BYTES).unwrap();
    assert!(matches!(worker.take_requests(), Err(QueueError::MemoryFault)));
    assert_eq!(guest.take_used(), []);
}

/// Completes four requests in one batch, and returns the number of interrupts.
fn run_batch(guest: &mut Guest, worker: &Worker) -> u64 {
    (0..4).for_each(|head| guest.submit_request(head, FLUSH, 0, &[], 0));
    assert!(!worker.enable_kicks_if_empty());
    let contexts = worker.take_requests().unwrap().into_iter().map(|(context, _)| context);
    take_signal_count(&guest.call_eventfd);
    worker.complete_requests(contexts, Ok(Output::Done));
    assert_eq!(guest.take_used().len(), 4);
    take_signal_count(&guest.call_eventfd)
}

#[test]
fn event_indexes_suppress_notifications_across_the_index_wrap() {
    let mut guest = Guest::new(EVENT_INDEX_FEATURE);
    guest.reset_rings(u16::MAX - 9);
    let (_device, worker) = guest.connect();
    let size = u64::from(QUEUE_SIZE);
    for (event_offset, interrupt_count) in [(-1, 0), (0, 1), (3, 1), (4, 0)] {
        let index = guest.read_index(USED_RING + 2);
        guest.write_index(AVAILABLE_RING + 4 + 2 * size, index.wrapping_add_signed(event_offset));
        assert_eq!(run_batch(&mut guest, &worker), interrupt_count, "offset {event_offset}");
        assert!(worker.enable_kicks_if_empty());
        assert_eq!(guest.read_index(USED_RING + 4 + 8 * size), index.wrapping_add(4));
    }
}

#[test]
fn flags_suppress_notifications_without_event_indexes() {
    let mut guest = Guest::new(0);
    let (_device, worker) = guest.connect();
    // More interrupts than the kernel can queue completion events for.
    (0..1000).for_each(|_| assert_eq!(run_batch(&mut guest, &worker), 1));
    guest.write_index(AVAILABLE_RING, 1);
    assert_eq!((run_batch(&mut guest, &worker), guest.read_index(USED_RING)), (0, 1));
    assert!(worker.enable_kicks_if_empty());
    assert_eq!(guest.read_index(USED_RING), 0);
}

#[test]
fn interrupt_does_not_block_on_a_full_eventfd() {
    let mut guest = Guest::new(0);
    guest.call_eventfd = eventfd(0, EventfdFlags::CLOEXEC).unwrap().into();
    guest.call_eventfd.write_all(&(u64::MAX - 1).to_ne_bytes()).unwrap();
    let (_device, worker) = guest.connect();
    assert!(worker.complete_requests([], Ok(Output::Done)));
    assert_eq!(take_signal_count(&guest.call_eventfd), u64::MAX);
}

#[test]
fn interrupt_reaches_a_socket_pair_and_does_not_block_when_it_is_full() {
    let mut guest = Guest::new(0);
    let (mut client_end, queue_end) = UnixStream::pair().unwrap();
    rustix::net::sockopt::set_socket_send_buffer_size(&queue_end, 1).unwrap();
    guest.call_eventfd = OwnedFd::from(queue_end).into();
    let (_device, worker) = guest.connect();
    let request_count = 200;
    for _ in 0..request_count {
        guest.submit_request(0, FLUSH, 0, &[], 0);
        let (context, _) = worker.take_only_request();
        assert!(worker.complete_requests([context], Ok(Output::Done)));
    }
    let size_bytes = client_end.read(&mut [0; 4096]).unwrap();
    assert!((1..request_count).contains(&(size_bytes / 8)), "size_bytes={size_bytes}");
    assert!(client_end.write(&[0]).is_err(), "the client could pass descriptors to the queue");
}
