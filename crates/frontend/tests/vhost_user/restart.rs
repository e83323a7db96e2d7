//! The guest sees each request complete exactly once, however often the device restarts.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;

use pipevol_protocol::{Operation, Output};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::guest::*;

fn run_restarts(seed: u64, keeps_inflight_region: bool) -> Result<(), String> {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut guest = Guest::new(EVENT_INDEX_FEATURE);
    guest.reset_rings(u16::MAX - 100);
    // Each request reads the sector after that of the previous one.
    let (mut sectors_by_head, mut sectors) = (BTreeMap::new(), 0..);
    for _ in 0..10 {
        guest.inflight.take_if(|_| !keeps_inflight_region);
        let (_device, worker) = guest.connect();
        let log = guest.inflight.as_ref().unwrap().files[0].try_clone().unwrap();
        let mut requests = Vec::new();
        for remaining_batch_count in (0..random.random_range(1..4)).rev() {
            for head in (0..QUEUE_SIZE).filter(|_| random.random_bool(0.5)) {
                sectors_by_head.entry(head).or_insert_with(|| {
                    let sector = sectors.next().unwrap();
                    guest.submit_request(head, READ, sector, &[], 512);
                    sector
                });
            }
            requests.extend(worker.take_requests().map_err(|error| error.to_string())?);
            let mut expected: Vec<_> =
                sectors_by_head.values().map(|sector| sector * 512).collect();
            expected.sort_unstable();
            let reads = expected.iter().map(|&offset| Operation::Read { offset, length: 512 });
            if !requests.iter().map(|(_, operation)| operation.clone()).eq(reads) {
                return Err(format!("the device does not execute the reads at {expected:?}"));
            }

            let mut batch: Vec<_> = requests.extract_if(.., |_| random.random_bool(0.6)).collect();
            batch.shuffle(&mut random);
            let old_used_index = guest.read_index(USED_RING + 2);
            worker.complete_requests(batch.into_iter().map(|request| request.0), Ok(Output::Done));
            // Undoing the last stores leaves what a crash just after the used ring's update leaves.
            let is_interrupted = remaining_batch_count == 0 && random.random();
            for (head, _) in guest.take_used() {
                sectors_by_head.remove(&head).ok_or("a request completed twice")?;
                if is_interrupted {
                    log.write_all_at(&old_used_index.to_ne_bytes(), 14).unwrap();
                    let is_inflight = random.random_range(0..=1);
                    log.write_all_at(&[is_inflight], 16 + 16 * u64::from(head)).unwrap();
                }
            }
        }
        assert!(take_signal_count(&guest.call_eventfd) > 0, "a restart sends an interrupt");
    }
    Ok(())
}

#[test]
fn restarted_device_executes_exactly_the_outstanding_requests_in_order() {
    (0..100).for_each(|seed| assert_eq!(run_restarts(seed, true), Ok(()), "seed {seed}"));
}

#[test]
fn restart_check_fails_without_the_inflight_region() {
    assert!(run_restarts(0, false).is_err());
}

#[test]
fn queue_without_an_inflight_log_resumes_at_the_used_index_only_after_a_drain() {
    for features in [0, EVENT_INDEX_FEATURE] {
        let mut guest = Guest::new(features);
        guest.base_ring = AVAILABLE_RING;
        let (_device, worker) = guest.connect();
        guest.submit_request(0, FLUSH, 0, &[], 0);
        worker.complete_requests([worker.take_only_request().0], Ok(Output::Done));
        guest.submit_request(1, READ, 1, &[], 512);
        guest.inflight = None;
        let (_device, worker) = guest.connect();
        assert_eq!(worker.take_only_request().1, Operation::Read { offset: 512, length: 512 });

        // The used index reaches the event index, but points at the completed request.
        assert!(worker.enable_kicks_if_empty());
        guest.submit_request(2, FLUSH, 0, &[], 0);
        worker.complete_requests([worker.take_only_request().0], Ok(Output::Done));
        guest.inflight = None;
        let (_device, worker) = guest.connect();
        assert!(worker.take_requests().unwrap().is_empty());
    }
}
