//! Ordering and flush stalls on a healthy volume.

use std::sync::mpsc;
use std::time::Duration;

use pipevol_checker::Request;
use pipevol_replication::ShardLimits;

use crate::support::*;

/// Asserts that the replicas agree on block 0 now, after a restart, and when read alone.
fn assert_replicas_agree(simulation: &mut Simulation) -> CheckResult {
    simulation.wait_for_replies()?;
    simulation.cluster.check_identical_replicas(VOLUME)?;
    let expected = simulation.read_block(0)?;
    simulation.kill_all_nodes()?;
    simulation.cluster.remove_all_faults();
    assert_eq!(simulation.read_block(0)?, expected);
    simulation.cluster.check_identical_replicas(VOLUME)?;
    simulation.reduce_members(&REPLICAS[..1])?;
    assert_eq!(simulation.read_block(0)?, expected);
    Ok(())
}

#[test]
fn writes_that_arrive_in_opposite_orders_leave_identical_replicas() -> CheckResult {
    let shard_limits = ShardLimits { frame_block_count: 1, ..Default::default() };
    let channels =
        ChannelConfig { open_probability: 1.0, min_block_count: 1, ..Default::default() };
    let config = ClusterConfig {
        shard_limits,
        channels,
        thread_latency: Duration::ZERO,
        ..Default::default()
    };
    let mut simulation = start_empty_volume(config, VolumeConfig::default())?;
    (0..16).for_each(|_| simulation.submit_request(build_write(0)));
    assert_reaches_path("frame arrived before its predecessor", || {
        assert_replicas_agree(&mut simulation)
    })
}

#[test]
fn writes_that_complete_on_disk_in_opposite_orders_leave_identical_replicas() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    for node in REPLICAS {
        simulation
            .cluster
            .set_disk_faults(node, DiskFaults { stalls_all_requests: true, ..Default::default() });
    }
    for _ in 0..2 {
        simulation.submit_request(build_write(0));
        simulation.run_for(WRITEBACK_TIME)?;
    }
    for node in REPLICAS {
        let reverses_stalled_requests = node == REPLICAS[0];
        simulation
            .cluster
            .set_disk_faults(node, DiskFaults { reverses_stalled_requests, ..Default::default() });
    }
    let (sender, receiver) = mpsc::channel();
    let sink = Box::new(move |line: &str| sender.send(line.to_owned()).unwrap());
    record_events(Some(sink), || simulation.run_for(5 * MILLISECOND)).0?;
    simulation.wait_for_replies()?;

    let trace = Vec::from_iter(receiver);
    let [mut reversed, ordered, _] = REPLICAS.map(|node| {
        let lines = trace
            .iter()
            .filter(|line| line.contains(&format!("{node} disk")) && line.contains("Segment"));
        Vec::from_iter(lines.filter_map(|line| Some(&line.split_once("buffers")?.1[..40])))
    });
    assert_ne!(reversed, ordered);
    reversed.reverse();
    assert_eq!((reversed.len(), reversed), (2, ordered));
    assert_replicas_agree(&mut simulation)
}

/// Runs 200 concurrent writes and one flush for each 150 ms period. Returns the latencies of the
/// writes and of the flushes.
fn measure_latencies(stalls_syncs: bool) -> CheckResult<[Vec<Duration>; 2]> {
    // Long latencies keep the number of writes, and the CPU time of the test, small.
    let (network_latency, disk_latency) = (MILLISECOND, 500 * MICROSECOND);
    let config = ClusterConfig {
        network_latency,
        disk_latency,
        inspection_probability: 0.0,
        ..Default::default()
    };
    let mut simulation = start_empty_volume(config, VolumeConfig::default())?;
    simulation.workload.config = WorkloadConfig {
        queue_depth: 100,
        region_radius_blocks: 128,
        max_request_blocks: 1,
        hot_block_percent: 0,
        unaligned_percent: 0,
        force_unit_access_percent: 0,
        read_weight: 0,
        write_weight: 1,
        trim_weight: 0,
        flush_weight: 0,
        block_status_weight: 0,
    };
    simulation.workload.add_requests(u64::MAX);
    simulation.run_for(30 * MILLISECOND)?;
    for _ in 0..3 {
        simulation
            .cluster
            .set_disk_faults(REPLICAS[0], DiskFaults { stalls_syncs, ..Default::default() });
        simulation.submit_request(Request::Flush);
        simulation.run_for(50 * MILLISECOND)?;
        assert_eq!(simulation.cluster.count_outstanding_requests(), 200);
        simulation.cluster.set_disk_faults(REPLICAS[0], DiskFaults::default());
        simulation.run_for(100 * MILLISECOND)?;
    }
    assert_eq!(simulation.get_eviction_count(), 0);
    Ok([false, true].map(|is_flush| {
        let completions = simulation.cluster.list_completions().iter();
        let selected =
            completions.filter(|completion| (completion.request == Request::Flush) == is_flush);
        selected.map(|completion| completion.latency).collect()
    }))
}

#[test]
fn flush_stall_delays_flushes_and_no_write() -> CheckResult {
    let [baseline_writes, _] = measure_latencies(false)?;
    let [writes, flushes] = measure_latencies(true)?;
    assert!(
        flushes.len() == 3 && flushes.iter().all(|latency| *latency >= 50 * MILLISECOND),
        "{flushes:?}"
    );
    assert!(
        writes.len() * 10 >= baseline_writes.len() * 9,
        "{} of {} writes",
        writes.len(),
        baseline_writes.len()
    );
    let longest_write = writes.into_iter().max().unwrap();
    assert!(longest_write < 40 * MILLISECOND, "{longest_write:?}");
    Ok(())
}

#[test]
fn verification_that_the_manager_has_dropped_is_cancelled() -> CheckResult {
    let mut simulation = start_used_volume(build_small_config(0))?;
    simulation.write_stripes(4)?;
    let faults = DiskFaults { extra_latency: 20 * MILLISECOND, ..Default::default() };
    simulation.cluster.set_disk_faults(REPLICAS[0], faults);
    simulation.start_admin_request(AdminRequest::Verify(VOLUME));
    simulation.run_for(SECOND)?;
    // Queries are not stored, so a restarted manager has none.
    simulation.cluster.restart_node(NodeId::Manager)?;
    assert_reaches_path("verification is cancelled", || simulation.run_for(2 * SECOND))?;
    simulation.check_recovery()
}
