//! Messages on the socket: framing, stopping a queue, memory changes and the configuration space.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::pin::pin;

use pipevol_frontend::vhost_user::{Device, Message, MessageReader};
use pipevol_protocol::Output;
use zerocopy::IntoBytes;

use crate::guest::*;

#[test]
fn reader_waits_for_a_whole_message_and_keeps_its_files_with_it() {
    let (mut client, server) = UnixStream::pair().unwrap();
    let mut reader = MessageReader::default();
    for byte in [2_u32, 9, 4, 77].as_bytes() {
        assert_eq!(reader.receive_message(&server).unwrap_err().kind(), ErrorKind::WouldBlock);
        client.write_all(&[*byte]).unwrap();
    }
    build_message(SET_VRING_KICK, &[0], &[&create_eventfd()]).send_to_socket(&client).unwrap();
    client.write_all([2_u32, 1, 4097].as_bytes()).unwrap();
    for expected in [(2, 8, 4, 0), (12, 0, 8, 1)] {
        let Message { request, flags, payload, files } = reader.receive_message(&server).unwrap();
        assert_eq!((request, flags, payload.len(), files.len()), expected);
    }
    let error = reader.receive_message(&server).unwrap_err();
    assert_eq!(error.to_string(), "invalid payload length: 4097");
}

#[test]
fn invalid_message_is_refused_with_its_cause() {
    let guest = Guest::new(0);
    let (mut client_end, used_socket) = UnixStream::pair().unwrap();
    client_end.write_all(&[0]).unwrap();
    let [used_socket, pipe] =
        [OwnedFd::from(used_socket), std::io::pipe().unwrap().1.into()].map(File::from);
    let cases: [(_, &[u64], &[&File], _); 13] = [
        (SET_VRING_CALL, &[0], &[&used_socket], "must be empty"),
        (SET_VRING_CALL, &[0], &[&pipe], "needs an eventfd"),
        (SET_VRING_KICK, &[0], &[&used_socket], "needs an eventfd"),
        (SEND_RARP, &[0, 0], &[], "unsupported request 19"),
        (SET_FEATURES, &[], &[], "payload length"),
        (SET_VRING_NUM, &[3 << 32], &[], "queue size: 3"),
        (SET_VRING_BASE, &[64], &[], "queue index: 64"),
        (SET_VRING_KICK, &[0x100], &[], "no file descriptor"),
        (SET_VRING_CALL, &[0], &[], "no file descriptor"),
        (SET_VRING_ADDR, &[0; 5], &[], "ring address"),
        (ADD_MEM_REG, &describe_region(2 * REGION_BYTES), &[&guest.memory], "end offset"),
        (ADD_MEM_REG, &describe_region(0), &[&guest.call_eventfd], "memfd"),
        (ADD_MEM_REG, &[0, 0, 5 << 40, 0, 0], &[&guest.memory], "guest memory size"),
    ];
    for (request, payload, files, expected) in cases {
        let mut device = Device::new(guest.export.clone());
        let error = send_message(&mut device, request, payload, files).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

/// Checks that `message` waits for an outstanding request, and leaves a later one in the ring.
fn assert_drains_queue(guest: &mut Guest, message: Message) -> (Device, Option<Message>) {
    let (mut device, worker) = guest.connect();
    guest.submit_request(0, FLUSH, 0, &[], 0);
    let (context, _) = worker.take_only_request();
    let reply = {
        let mut reply = pin!(device.handle_message(message));
        assert!(poll_once(reply.as_mut()).is_none());
        guest.submit_request(1, FLUSH, 0, &[], 0);
        assert!(worker.take_requests().unwrap().is_empty());
        assert!(poll_once(reply.as_mut()).is_none());
        assert!(!worker.complete_requests([context], Ok(Output::Done)));
        drop(worker);
        poll_once(reply).unwrap().unwrap()
    };
    assert_eq!(guest.take_used(), [(0, 1)]);
    (device, reply)
}

#[test]
fn stop_waits_for_outstanding_requests_and_a_reset_queue_starts_again() {
    let mut guest = Guest::new(0);
    let (mut device, reply) =
        assert_drains_queue(&mut guest, build_message(GET_VRING_BASE, &[0], &[]));
    assert_eq!(decode_payload(&reply.unwrap()), [1 << 32]);
    assert!(device.start_queues().unwrap().is_empty());
    guest.reset_rings(0);
    let worker = guest.start_queue(&mut device);
    guest.submit_request(7, FLUSH, 0, &[], 0);
    worker.complete_requests([worker.take_only_request().0], Ok(Output::Done));
    assert_eq!(guest.take_used(), [(7, 1)]);
}

/// Removes the second region, and then submits request 2, a read into that region.
fn submit_to_removed_region(guest: &mut Guest) -> (Device, Worker) {
    let removal = build_message(REM_MEM_REG, &describe_region(REGION_BYTES), &[]);
    let (mut device, _) = assert_drains_queue(guest, removal);
    let worker = Worker(device.start_queues().unwrap().remove(0).worker);
    let status = (locate_status(2), 1, WRITABLE);
    guest.submit_chain(2, &[(0x3000, 16, 0), (REGION_BYTES, 512, WRITABLE), status]);
    worker.complete_requests([worker.take_only_request().0], Ok(Output::Done));
    assert_eq!(guest.take_used(), [(1, 1)]);
    assert!(worker.enable_kicks_if_empty(), "the waiting request must not keep the worker busy");
    (device, worker)
}

#[test]
fn request_waits_for_the_replacement_of_a_removed_region() {
    let mut guest = Guest::new(0);
    let (mut device, worker) = submit_to_removed_region(&mut guest);
    let addition = build_message(ADD_MEM_REG, &describe_region(REGION_BYTES), &[&guest.memory]);
    {
        let mut reply = pin!(device.handle_message(addition));
        assert!(poll_once(reply.as_mut()).is_none());
        assert!(!worker.complete_requests([], Ok(Output::Done)));
        drop(worker);
        poll_once(reply).unwrap().unwrap();
    }
    let worker = Worker(device.start_queues().unwrap().remove(0).worker);
    let data = Output::Data([vec![1; 512].into()].into());
    worker.complete_requests([worker.take_only_request().0], Ok(data));
    assert_eq!((guest.take_used(), guest.get_status(2)), (vec![(2, 513)], STATUS_OK));
}

#[test]
fn request_fails_if_a_removed_region_is_not_replaced() {
    let mut guest = Guest::new(0);
    let (mut device, worker) = submit_to_removed_region(&mut guest);
    device.set_memory_changing(false);
    assert!(worker.take_requests().unwrap().is_empty());
    assert_eq!((guest.take_used(), guest.get_status(2)), (vec![(2, 1)], STATUS_IO_ERROR));
}

#[test]
fn configuration_write_is_refused_and_the_connection_continues() {
    let mut device = Device::new(Guest::new(0).export);
    send_message(&mut device, SET_PROTOCOL_FEATURES, &[1 << 3], &[]).unwrap();
    let writeback = [[32_u32, 1, 0].as_bytes(), &[1]].concat();
    let no_eventfd = 0x100_u64.as_bytes().to_vec();
    for (request, payload, expected) in
        [(SET_CONFIG, writeback, 1), (SET_VRING_CALL, no_eventfd, 0)]
    {
        let message = Message { flags: 1 << 3, payload, ..build_message(request, &[], &[]) };
        let reply = deliver_message(&mut device, message).unwrap().unwrap();
        assert_eq!(decode_payload(&reply), [expected]);
    }
}

#[test]
fn guest_memory_is_not_written_after_a_disconnect() {
    let mut guest = Guest::new(0);
    let (device, worker) = guest.connect();
    guest.submit_request(0, READ, 0, &[], 512);
    let (context, _) = worker.take_only_request();
    drop(device);
    let expected = guest.read_bytes(0, REGION_BYTES);
    assert!(!worker.complete_requests([context], Ok(Output::Data([vec![1; 512].into()].into()))));
    assert!(guest.read_bytes(0, REGION_BYTES) == expected);
}

#[test]
fn growth_is_announced_once_and_changes_the_capacity() {
    let read_sector_count = |device: &mut Device| {
        let payload = [0_u32, 8, 0, 0, 0].as_bytes().to_vec();
        let message = Message { payload, ..build_message(GET_CONFIG, &[], &[]) };
        let reply = deliver_message(device, message).unwrap().unwrap();
        u64::from_le_bytes(reply.payload[12..].try_into().unwrap())
    };
    let (mut device, _worker) = Guest::new(0).connect();
    let (client, server) = UnixStream::pair().unwrap();
    send_message(&mut device, SET_BACKEND_REQ_FD, &[], &[&OwnedFd::from(server).into()]).unwrap();
    assert!(device.needs_size_announcement(), "a client that reconnects has not read the size");
    assert_eq!(read_sector_count(&mut device), 1 << 21);
    assert!(!device.needs_size_announcement());

    device.set_size(2 << 30);
    assert!(device.needs_size_announcement());
    device.announce_size().unwrap();
    assert!(!device.needs_size_announcement());
    assert_eq!(MessageReader::default().receive_message(&client).unwrap().request, 2);
    assert_eq!(read_sector_count(&mut device), 1 << 22);
}
