//! Reads that saturate the disks must cause backpressure, and no eviction.

use std::time::Duration;

use pipevol_checker::Request;
use pipevol_protocol::Operation;

use crate::support::*;

/// Below the limit at which a connection is no longer read, so that every request reaches the shards.
const MAX_CONNECTION_DEPTH: usize = 2000;

/// `read_rates` are the reads per second of each disk.
fn start_limited_disks(read_rates: [u32; 3]) -> CheckResult<Simulation> {
    let mut simulation = start_empty_volume(ClusterConfig::default(), VolumeConfig::default())?;
    simulation.write_stripes(1)?;
    simulation.run_for(SECOND)?;
    for (node, read_rate) in REPLICAS.into_iter().zip(read_rates) {
        let faults = DiskFaults { read_interval: SECOND / read_rate, ..Default::default() };
        simulation.cluster.set_disk_faults(node, faults);
    }
    Ok(simulation)
}

/// Returns the number of completed reads.
fn run_reads(
    simulation: &mut Simulation,
    queue_depth: usize,
    duration: Duration,
) -> CheckResult<usize> {
    let first_client = simulation.get_client();
    let mut read_count = simulation.cluster.count_outstanding_requests();
    let deadline = simulation.cluster.get_time() + duration;
    while simulation.cluster.get_time() < deadline {
        for _ in simulation.cluster.count_outstanding_requests()..queue_depth {
            let offset = (read_count % 256) as u64 * BLOCK_BYTES;
            let operation = Operation::Read { offset, length: BLOCK_BYTES };
            let client = (simulation.cluster.iter_clients())
                .find(|client| client.outstanding_count < MAX_CONNECTION_DEPTH);
            let client = client.unwrap_or_else(|| simulation.cluster.add_connection(&first_client));
            simulation.cluster.submit_unchecked_operation(&client, operation);
            read_count += 1;
        }
        simulation.run_for(10 * MILLISECOND)?;
    }
    Ok(read_count - simulation.cluster.count_outstanding_requests())
}

#[test]
fn saturated_disks_share_the_reads_and_none_is_evicted() -> CheckResult {
    for (read_rates, queue_depth) in [([600, 400, 200], 300), ([1200, 1000, 40], 1000)] {
        let mut simulation = start_limited_disks(read_rates)?;
        let read_rate = run_reads(&mut simulation, queue_depth, 15 * SECOND)? as u32 / 15;
        assert_eq!(simulation.get_eviction_count(), 0, "{read_rates:?}");
        let total_rate: u32 = read_rates.iter().sum();
        assert!(read_rate.abs_diff(total_rate) < total_rate / 5, "{read_rate} of {read_rates:?}");
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn burst_of_small_reads_delays_no_write() -> CheckResult {
    let mut simulation = start_limited_disks([1200, 600, 400])?;
    run_reads(&mut simulation, 20_000, SECOND)?;
    let completion_count = simulation.cluster.list_completions().len();
    simulation.submit_request(build_write(0));
    simulation.run_for(100 * MILLISECOND)?;
    assert_eq!(simulation.cluster.list_completions().len(), completion_count + 1);
    simulation.run_for(12 * SECOND)?;
    assert_eq!(simulation.cluster.count_outstanding_requests(), 0);
    assert_eq!(simulation.get_eviction_count(), 0);
    Ok(())
}

#[test]
fn disk_that_hangs_under_read_load_delays_no_read_until_its_eviction() -> CheckResult {
    let mut simulation = start_limited_disks([1000, 1000, 1000])?;
    run_reads(&mut simulation, 300, SECOND)?;
    let faults = DiskFaults { stalls_all_requests: true, ..Default::default() };
    simulation.cluster.set_disk_faults(REPLICAS[0], faults);
    run_reads(&mut simulation, 300, 2 * SECOND)?;
    simulation.run_for(SECOND)?;
    assert_eq!(simulation.cluster.count_outstanding_requests(), 0);
    run_reads(&mut simulation, 300, 2200 * MILLISECOND)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[1..]);
    simulation.check_recovery()
}

#[test]
fn reads_that_saturate_equally_slow_disks_do_not_delay_an_eviction() -> CheckResult {
    let mut simulation = start_limited_disks([500, 500, 500])?;
    run_reads(&mut simulation, 4096, 5 * SECOND)?;
    let faults = DiskFaults { stalls_all_requests: true, ..Default::default() };
    simulation.cluster.set_disk_faults(REPLICAS[0], faults);
    run_reads(&mut simulation, 4096, 5800 * MILLISECOND)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[1..]);
    simulation.check_recovery()
}

#[test]
fn member_whose_syncs_stall_under_read_load_is_evicted() -> CheckResult {
    let mut simulation = start_limited_disks([500, 500, 500])?;
    for block in 0..5 {
        run_reads(&mut simulation, 4096, 3 * SECOND)?;
        let (offset, length) = (block * BLOCK_BYTES, BLOCK_BYTES);
        simulation.submit_request(Request::Write { offset, length, is_durable: true });
    }
    run_reads(&mut simulation, 4096, 3 * SECOND)?;
    let faults =
        DiskFaults { stalls_syncs: true, read_interval: SECOND / 500, ..Default::default() };
    simulation.cluster.set_disk_faults(REPLICAS[0], faults);
    simulation.submit_request(Request::Write { offset: 0, length: BLOCK_BYTES, is_durable: true });
    run_reads(&mut simulation, 4096, 6 * SECOND)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[1..]);
    simulation.check_recovery()
}

#[test]
fn disks_with_a_constant_high_latency_serve_a_deep_queue_in_parallel() -> CheckResult {
    let mut simulation = start_single_copy(ClusterConfig::default())?;
    simulation.write_stripes(1)?;
    simulation.run_for(SECOND)?;
    let faults = DiskFaults { constant_latency: 700 * MILLISECOND, ..Default::default() };
    simulation.cluster.set_disk_faults(REPLICAS[0], faults);
    run_reads(&mut simulation, 1024, 8 * SECOND)?;
    for has_flushes in [false, true] {
        let mut read_count = 0;
        for _ in 0..7 {
            if has_flushes {
                simulation.submit_request(Request::Write {
                    offset: 0,
                    length: BLOCK_BYTES,
                    is_durable: true,
                });
            }
            read_count += run_reads(&mut simulation, 1024, SECOND)?;
        }
        assert!(read_count / 7 > 1000, "{read_count} reads in 7 s, {has_flushes:?}");
    }
    Ok(())
}

#[test]
fn late_sync_reduces_the_reads_in_front_of_it() -> CheckResult {
    let mut simulation = start_limited_disks([500, 500, 500])?;
    run_reads(&mut simulation, 4096, 3 * SECOND)?;
    let faults = DiskFaults { read_interval: SECOND / 500, ..Default::default() };
    simulation.cluster.set_disk_faults(REPLICAS[0], DiskFaults { stalls_syncs: true, ..faults });
    let completion_count = simulation.cluster.list_completions().len();
    simulation.submit_request(Request::Write { offset: 0, length: BLOCK_BYTES, is_durable: true });
    run_reads(&mut simulation, 4096, 3 * SECOND)?;
    simulation.cluster.set_disk_faults(REPLICAS[0], faults);
    // The marker's write and its sync each wait for the disk's queue.
    run_reads(&mut simulation, 4096, 400 * MILLISECOND)?;
    assert_eq!(simulation.cluster.list_completions().len(), completion_count + 1);
    Ok(())
}
