//! Small requests beside large requests of the same volume.

use std::time::Duration;

use pipevol_checker::Request;
use pipevol_replication::STRIPE_BYTES;

use crate::support::*;

const BULK_WRITE_COUNT: u64 = 24;
/// A link carries 1 MiB in 2.6 ms.
const BLOCK_INTERVAL: Duration = Duration::from_micros(10);

/// Writes every stripe but the first, beside one `small_request` at a time if it is present. Returns the time of
/// those writes, and the median latency of the small requests.
fn run_bulk_writes(
    constant_delay: Duration,
    small_request: Option<Request>,
) -> CheckResult<(Duration, Duration)> {
    let config = ClusterConfig { inspection_probability: 0.0, ..Default::default() };
    let size_bytes = (BULK_WRITE_COUNT + 1) * STRIPE_BYTES;
    let volume = VolumeConfig { size_bytes, shard_count: 1, ..Default::default() };
    let mut simulation = start_empty_volume(config, volume)?;
    for node in REPLICAS {
        let faults =
            NetworkFaults { constant_delay, block_interval: BLOCK_INTERVAL, ..Default::default() };
        simulation.cluster.set_network_faults(node, faults);
    }
    small_request.into_iter().for_each(|request| simulation.submit_request(request));
    simulation.wait_for_replies()?;
    let is_bulk = |request| Some(request) != small_request;
    let (mut bulk_count, mut small_count, mut elapsed) = (0, 1, Duration::ZERO);
    loop {
        let completions = simulation.cluster.list_completions();
        let finished_count = completions.iter().filter(|done| is_bulk(done.request)).count() as u64;
        if finished_count == BULK_WRITE_COUNT {
            break;
        }
        let is_small_finished = completions.len() as u64 == finished_count + small_count;
        if let Some(request) = small_request.filter(|_| is_small_finished) {
            simulation.submit_request(request);
            small_count += 1;
        }
        while bulk_count < BULK_WRITE_COUNT.min(finished_count + 8) {
            bulk_count += 1;
            let (offset, length) = (bulk_count * STRIPE_BYTES, STRIPE_BYTES);
            simulation.submit_request(Request::Write { offset, length, is_durable: false });
        }
        simulation.run_for(100 * MICROSECOND)?;
        elapsed += 100 * MICROSECOND;
    }
    let small = simulation.cluster.list_completions().iter().filter(|done| !is_bulk(done.request));
    let mut latencies = Vec::from_iter(small.map(|done| done.latency));
    latencies.sort();
    Ok((elapsed, latencies.get(latencies.len() / 2).copied().unwrap_or_default()))
}

#[test]
fn small_requests_pass_the_bulk_writes_of_a_saturated_link_and_hardly_slow_them() -> CheckResult {
    for delay in [Duration::ZERO, MILLISECOND] {
        let (undisturbed_time, _) = run_bulk_writes(delay, None)?;
        for request in [build_read(0), build_write(0)] {
            let (time, latency) = run_bulk_writes(delay, Some(request))?;
            // The 8 MiB in flight take 20 ms.
            assert!(latency < 3 * MILLISECOND + 3 * delay, "{request:?} took {latency:?}");
            assert!(time < undisturbed_time * 5 / 4, "{time:?} against {undisturbed_time:?}");
        }
    }
    Ok(())
}

#[test]
fn trim_does_not_pass_a_bulk_write_that_it_overlaps() -> CheckResult {
    let volume = VolumeConfig { shard_count: 1, ..Default::default() };
    let mut simulation = start_empty_volume(ClusterConfig::default(), volume)?;
    simulation.read_block(0)?;
    let last_block = 4 * STRIPE_BYTES / BLOCK_BYTES - 1;
    let bulk_write = Request::Write { offset: 0, length: 4 * STRIPE_BYTES, is_durable: false };
    let trim =
        Request::Zero { offset: last_block * BLOCK_BYTES, length: BLOCK_BYTES, is_durable: false };
    simulation.submit_request(bulk_write);
    simulation.run_for(20 * MICROSECOND)?;
    simulation.submit_request(trim);
    simulation.wait_for_replies()?;
    assert!(simulation.read_block(last_block)?.iter().all(|byte| *byte == 0));
    Ok(())
}

#[test]
fn small_read_passes_a_scan_that_saturates_the_disks() -> CheckResult {
    let volume = VolumeConfig { shard_count: 1, ..Default::default() };
    let mut simulation = start_empty_volume(ClusterConfig::default(), volume)?;
    // In descending order, each write becomes a run of its own.
    let length = 16 * BLOCK_BYTES;
    for offset in (0..4 * STRIPE_BYTES / length).rev().map(|index| index * length) {
        simulation
            .execute_request(Request::Write { offset, length, is_durable: false })?
            .expect("the write succeeds");
    }
    simulation.run_for(WRITEBACK_TIME)?;
    let read_interval = 2 * MILLISECOND;
    for node in REPLICAS {
        simulation
            .cluster
            .set_disk_faults(node, DiskFaults { read_interval, ..Default::default() });
    }
    simulation.read_block(0)?;
    for stripe in 0..4 {
        simulation
            .submit_request(Request::Read { offset: stripe * STRIPE_BYTES, length: STRIPE_BYTES });
    }
    simulation.run_for(MILLISECOND)?;
    simulation.submit_request(build_read(1));
    simulation.wait_for_replies()?;
    let completions = simulation.cluster.list_completions();
    let latency = completions.iter().find(|done| done.request == build_read(1)).unwrap().latency;
    // With 4 MiB in flight, each disk has 16 reads or more.
    assert!(latency < 12 * read_interval, "the read took {latency:?}");
    Ok(())
}
