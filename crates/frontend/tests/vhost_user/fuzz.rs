//! Seeded random input. The device must not panic, hang, or exceed the allocator's limit.

use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;

use pipevol_frontend::vhost_user::{Device, QueueError};
use pipevol_protocol::{Operation, Output};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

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

fn execute_requests(worker: &Worker, outcomes: &mut BTreeSet<String>) -> Result<(), QueueError> {
    for (context, operation) in worker.take_requests()? {
        let (name, output) = match operation {
            Operation::Read { length, .. } => {
                assert!(length <= 32 << 20 && length % 512 == 0, "a read has {length} bytes");
                ("Read", Output::Data([vec![0xab; length as usize].into()].into()))
            }
            Operation::Write { .. } => ("Write", Output::Done),
            _ => ("Other", Output::Done),
        };
        outcomes.insert(name.into());
        worker.complete_requests([context], Ok(output));
    }
    Ok(())
}

#[test]
fn corrupted_rings_descriptors_and_inflight_logs_are_contained() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..2000 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut guest = Guest::new(random.random());
        for heads in [0..3, 3..6] {
            let (_device, worker) = guest.connect();
            for head in heads {
                let shapes = [(READ, 0, 512), (WRITE, 512, 0), (DISCARD, 16, 0), (GET_ID, 0, 20)];
                let &(kind, input_bytes, output_bytes) = shapes.choose(&mut random).unwrap();
                guest.submit_request(head, kind, 0, &vec![0; input_bytes], output_bytes);
                corrupt_request(&guest, head, &mut random);
                if let Err(error) = execute_requests(&worker, &mut outcomes) {
                    outcomes.insert(format!("{error:?}").split('(').next().unwrap().into());
                }
            }
        }
    }
    let expected = "AvailableCount ChainLength DescriptorIndex MissingStatus NestedIndirectTable \
                    Other Read Write";
    assert_eq!(Vec::from_iter(outcomes).join(" "), expected, "the seeds reach every outcome");
}

#[test]
fn random_messages_are_accepted_or_refused() {
    let mut accepted_count = 0;
    for seed in 0..300 {
        let mut random = SmallRng::seed_from_u64(seed);
        let guest = Guest::new(0);
        let mut device = Device::new(guest.export.clone());
        for _ in 0..100 {
            let length = random.random_range(0..7);
            let payload: Vec<_> = (0..length).map(|_| generate_number(&mut random)).collect();
            let files = &[&guest.memory, &guest.call_eventfd][random.random_range(0..=2)..];
            let mut message = build_message(SET_OWNER, &payload, files);
            (message.request, message.flags) = (random.random_range(0..46), random.random());
            accepted_count += u32::from(deliver_message(&mut device, message).is_ok());
            drop(device.start_queues());
        }
    }
    assert!((3000..27_000).contains(&accepted_count), "{accepted_count} messages were accepted");
}
