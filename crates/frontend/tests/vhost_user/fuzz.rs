//! Seeded random input. The device must not panic, hang, or exceed the allocator's limit.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::pin::pin;

use pipevol_frontend::vhost_user::{Device, Message, MessageReader, ProtocolError, QueueError};
use pipevol_fuzz::{Case, run_cases};
use pipevol_protocol::{Operation, Output};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use zerocopy::IntoBytes;

use crate::guest::*;

/// Mostly small, or close to a limit.
fn generate_number(random: &mut SmallRng) -> u64 {
    let limits =
        [0, 0x7000_0000, REGION_BYTES, 2 * REGION_BYTES, 1 << 32, 1 << 63, random.random()];
    let distance = random.random_range(-3..=3) << *[0, 4, 9].choose(random).unwrap();
    let limit = if random.random() { 0 } else { *limits.choose(random).unwrap() };
    limit.wrapping_add_signed(distance)
}

fn corrupt_request(guest: &Guest, head: u16, random: &mut SmallRng) {
    let [address, length] = [(); 2].map(|()| generate_number(random));
    let (buffer, next) =
        ((address, length as u32, random.random_range(0..8)), random.random_range(0..4));
    let table = locate_status(head) + 16;
    match random.random_range(0..20) {
        0 => guest.write_index(AVAILABLE_RING + 2 * random.random_range(0..4), address as u16),
        1..3 => guest.write_descriptor(0, head, buffer, next),
        3..8 => guest.write_descriptor(table, random.random_range(0..3), buffer, next),
        8..15 => guest.write_bytes(table + random.random_range(0..144), &[random.random()]),
        _ => {
            let log = &guest.inflight.as_ref().unwrap().files[0];
            log.write_all_at(&address.to_ne_bytes(), random.random_range(0..128)).unwrap();
        }
    }
}

fn execute_requests(worker: &Worker, case: &mut Case) -> Result<(), QueueError> {
    for (context, operation) in worker.take_requests()? {
        let (name, output) = match operation {
            Operation::Read { length, .. } => {
                assert!(length <= 32 << 20 && length % 512 == 0, "a read has {length} bytes");
                ("Read", Output::Data([vec![0xab; length as usize].into()].into()))
            }
            Operation::Write { .. } => ("Write", Output::Done),
            _ => ("Other", Output::Done),
        };
        case.record_outcome(name);
        worker.complete_requests([context], Ok(output));
    }
    Ok(())
}

fn submit_request(guest: &Guest, head: u16, random: &mut SmallRng) {
    let shapes = [(READ, 0, 512), (WRITE, 512, 0), (DISCARD, 16, 0), (GET_ID, 0, 20)];
    let &(kind, input_bytes, output_bytes) = shapes.choose(random).unwrap();
    guest.submit_request(head, kind, 0, &vec![0; input_bytes], output_bytes);
}

fn run_worker(worker: &Worker, case: &mut Case) {
    execute_requests(worker, case).unwrap_or_else(|error| case.record_outcome(error));
}

#[test]
fn corrupted_rings_descriptors_and_inflight_logs_are_contained() {
    let expected_outcomes = "AvailableCount ChainLength DescriptorIndex MissingStatus \
                             NestedIndirectTable Other Read Write";
    run_cases(2000, expected_outcomes, |case| {
        let mut guest = Guest::new(case.random.random());
        for heads in [0..3, 3..6] {
            let (_device, worker) = guest.connect();
            for head in heads {
                submit_request(&guest, head, &mut case.random);
                corrupt_request(&guest, head, &mut case.random);
                run_worker(&worker, case);
            }
        }
    });
}

/// A message that is valid for a running device, but for its mutations.
fn generate_message(guest: &Guest, case: &mut Case) -> Message {
    let (region, inflight) = (describe_region(REGION_BYTES), guest.inflight.as_ref().unwrap());
    let templates: [(_, &[u64], &File); 12] = [
        (GET_CONFIG, &[4 << 32, 0], &guest.memory),
        (GET_INFLIGHT_FD, &decode_payload(inflight), &guest.memory),
        (SET_INFLIGHT_FD, &decode_payload(inflight), &inflight.files[0]),
        (SET_MEM_TABLE, &[&[1], &describe_region(0)[1..]].concat(), &guest.memory),
        (ADD_MEM_REG, &describe_region(0), &guest.memory),
        (ADD_MEM_REG, &region, &guest.memory),
        (REM_MEM_REG, &region, &guest.memory),
        (SET_VRING_NUM, &[u64::from(QUEUE_SIZE) << 32], &guest.memory),
        (SET_VRING_BASE, &[0], &guest.memory),
        (SET_VRING_ADDR, &describe_rings(), &guest.memory),
        (SET_VRING_KICK, &[0], &guest.call_eventfd),
        (SET_VRING_CALL, &[0], &guest.call_eventfd),
    ];
    let &(request, payload, file) = templates.choose(&mut case.random).unwrap();
    let mut message = build_message(request, payload, &[file]);
    case.mutate_bytes(&mut message.payload);
    if case.random.random_ratio(1, 5) {
        (message.request, message.flags) = (case.random.random_range(0..46), case.random.random());
        message.files.truncate(case.random.random_range(0..2));
    }
    message
}

/// Runs `workers` while the message waits for them, and adds those that it starts.
fn apply_message(
    device: &mut Device,
    message: Message,
    workers: &mut Vec<Worker>,
    case: &mut Case,
) -> Result<(), ProtocolError> {
    {
        let mut reply = pin!(device.handle_message(message));
        while poll_once(reply.as_mut()).transpose()?.is_none() {
            workers.iter().for_each(|worker| run_worker(worker, case));
            workers.retain(|worker| worker.complete_requests([], Ok(Output::Done)));
        }
    }
    workers.extend(device.start_queues()?.into_iter().map(|queue| Worker(queue.worker)));
    Ok(())
}

#[test]
fn running_device_accepts_or_refuses_mutated_messages() {
    run_cases(2000, "Read Write InvalidValue MissingFile UnsupportedRequest", |case| {
        let mut guest = Guest::new(case.random.random());
        let (mut device, worker) = guest.connect();
        let mut workers = vec![worker];
        for head in 0..8 {
            let message = generate_message(&guest, case);
            if let Err(error) = apply_message(&mut device, message, &mut workers, case) {
                return case.record_outcome(error);
            }
            submit_request(&guest, head, &mut case.random);
            workers.iter().for_each(|worker| run_worker(worker, case));
        }
    });
}

#[test]
fn mutated_stream_is_split_into_its_payloads_or_refused() {
    run_cases(3000, "Message UnexpectedEof Other", |case| {
        let mut stream = [2_u32, 9, 8, 7, 7, 1, 1, 0].as_bytes().to_vec();
        case.mutate_bytes(&mut stream);
        let (mut client, server) = UnixStream::pair().unwrap();
        client.write_all(&stream).unwrap();
        drop(client);
        let (mut reader, mut remainder) = (MessageReader::default(), &stream[..]);
        loop {
            match reader.receive_message(&server) {
                Ok(message) => remainder = remainder[12..].strip_prefix(&*message.payload).unwrap(),
                Err(error) => return case.record_outcome(error.kind()),
            }
            case.record_outcome("Message");
        }
    });
}
