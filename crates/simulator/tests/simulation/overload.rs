//! Delays that must evict a member, and delays that must not.

use std::time::Duration;

use bytes::Bytes;
use pipevol_checker::Request;
use pipevol_manager::rules::SnapshotAction;
use pipevol_protocol::{Operation, VolumeState};
use pipevol_replication::ShardLimits;

use crate::support::*;

fn set_disk_stall(simulation: &mut Simulation, node: NodeId, stalls_all_requests: bool) {
    simulation
        .cluster
        .set_disk_faults(node, DiskFaults { stalls_all_requests, ..Default::default() });
}

fn get_last_latency(simulation: &Simulation) -> Duration {
    simulation.cluster.list_completions().last().expect("a request has completed").latency
}

#[test]
fn staggered_stall_of_every_disk_evicts_none() -> CheckResult {
    for (delay_ms, stall_ms) in [(50, 5100), (50, 7000), (3000, 4000), (50, 12_000)] {
        // A step of the scrub would be a pending request on every member.
        let shard_limits = ShardLimits { scrub_interval: 1000 * SECOND, ..Default::default() };
        let mut simulation =
            start_used_volume(ClusterConfig { shard_limits, ..Default::default() })?;
        simulation.execute_request(build_write(0))?.expect("the write succeeds");
        REPLICAS[1..].iter().for_each(|node| set_disk_stall(&mut simulation, *node, true));
        // The first replica completes this flush, and has no pending request when its stall begins.
        simulation.submit_request(Request::Flush);
        simulation.run_for(delay_ms * MILLISECOND)?;
        set_disk_stall(&mut simulation, REPLICAS[0], true);
        simulation.run_for(stall_ms * MILLISECOND)?;
        for node in REPLICAS {
            set_disk_stall(&mut simulation, node, false);
            simulation.run_for(100 * MILLISECOND)?;
        }
        simulation.wait_for_replies()?;
        assert_eq!(simulation.get_eviction_count(), 0, "{delay_ms} ms, then {stall_ms} ms");
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn two_hung_disks_are_evicted_beside_an_idle_member() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.execute_request(build_write(0))?.expect("the write succeeds");
    REPLICAS[1..].iter().for_each(|node| set_disk_stall(&mut simulation, *node, true));
    simulation.execute_request(Request::Flush)?.expect("the flush succeeds");
    assert!(get_last_latency(&simulation) < 5500 * MILLISECOND);
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[..1]);
    simulation.check_recovery()
}

#[test]
fn reads_succeed_while_the_syncs_of_every_member_stall() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.execute_request(build_write(1))?.expect("the write succeeds");
    for node in REPLICAS {
        let faults = DiskFaults { stalls_syncs: true, ..Default::default() };
        simulation.cluster.set_disk_faults(node, faults);
    }
    simulation.submit_request(Request::Flush);
    for second in 0..25 {
        simulation.submit_request(build_read(0));
        simulation.run_for(SECOND)?;
        assert_eq!(simulation.cluster.count_outstanding_requests(), 1, "after {second} s");
    }
    let reason = simulation.cluster.get_volume_status(VOLUME).unwrap().reason.unwrap();
    assert!(reason.starts_with("disk I/O stalls on") && !reason.contains("at risk"), "{reason}");
    assert_eq!(simulation.get_eviction_count(), 0);
    simulation.check_recovery()
}

/// Pauses the first replica for `pause` in each `period`, for 10 s. Returns the eviction count.
fn run_short_pauses(request: Request, pause: Duration, period: Duration) -> CheckResult<u64> {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let deadline = simulation.cluster.get_time() + 10 * SECOND;
    while simulation.cluster.get_time() < deadline && simulation.get_eviction_count() == 0 {
        simulation.cluster.pause_node(REPLICAS[0]);
        simulation.submit_request(request);
        simulation.run_for(pause)?;
        simulation.cluster.start_node(REPLICAS[0]);
        simulation.run_for(period - pause)?;
    }
    let eviction_count = simulation.get_eviction_count();
    assert!(simulation.cluster.list_member_nodes(VOLUME).ends_with(&REPLICAS[1..]));
    simulation.check_recovery()?;
    Ok(eviction_count)
}

#[test]
fn member_is_evicted_for_pauses_of_250_ms_and_not_for_pauses_of_50_ms() -> CheckResult {
    for request in [build_read(0), build_write(0)] {
        assert_eq!(run_short_pauses(request, 250 * MILLISECOND, 260 * MILLISECOND)?, 1);
        assert_eq!(run_short_pauses(request, 250 * MILLISECOND, SECOND)?, 1);
        assert_eq!(run_short_pauses(request, 50 * MILLISECOND, SECOND)?, 0);
    }
    Ok(())
}

#[test]
fn killed_member_costs_50_ms_and_paused_member_100_ms() -> CheckResult {
    for request in [build_read(0), build_write(0), Request::Flush] {
        for (is_killed, idle_ms) in [(true, 0), (false, 0), (false, 130), (false, 3000)] {
            let mut simulation = start_used_volume(ClusterConfig::default())?;
            simulation.run_for(idle_ms * MILLISECOND)?;
            match is_killed {
                true => simulation.cluster.kill_node(REPLICAS[0])?,
                false => simulation.cluster.pause_node(REPLICAS[0]),
            }
            simulation.execute_request(request)?.expect("the request succeeds");
            let (latency, limit_ms) =
                (get_last_latency(&simulation), if is_killed { 50 } else { 100 });
            assert!(latency <= limit_ms * MILLISECOND, "{request:?} took {latency:?}");
        }
    }
    Ok(())
}

#[test]
fn member_that_is_somewhat_slower_than_its_loaded_peers_is_not_evicted() -> CheckResult {
    // The last replica runs for 0.1 ms in each round, so a step of the scrub would take it over 5 s.
    let shard_limits = ShardLimits { scrub_interval: 1000 * SECOND, ..Default::default() };
    for seed in 0..10 {
        let mut simulation =
            start_used_volume(ClusterConfig { seed, shard_limits, ..Default::default() })?;
        // As on nodes whose event loops have long queues, each answers once in a round.
        for _ in 0..20 {
            REPLICAS.into_iter().for_each(|node| simulation.cluster.pause_node(node));
            simulation.submit_request(build_write(0));
            for (node, delay_ms) in REPLICAS.into_iter().zip([10, 350, 300]) {
                simulation.run_for(delay_ms * MILLISECOND)?;
                simulation.cluster.start_node(node);
            }
            simulation.wait_for_replies()?;
        }
        assert_eq!(simulation.get_eviction_count(), 0, "seed {seed}");
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn takeover_by_a_starved_controller_evicts_none() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.cluster.kill_node(CONTROLLER)?;
    // Its answer is the one that the controller has no time to read.
    simulation.cluster.pause_node(REPLICAS[0]);
    simulation.cluster.start_node(CONTROLLER);
    for _ in 0..4 {
        simulation.run_for(100 * MILLISECOND)?;
        simulation.cluster.pause_node(CONTROLLER);
        simulation.run_for(900 * MILLISECOND)?;
        simulation.cluster.start_node(CONTROLLER);
    }
    simulation.cluster.start_node(REPLICAS[0]);
    simulation.wait_until(5 * SECOND, "a healthy volume", |simulation| {
        simulation.get_state() == Some(VolumeState::Healthy)
    })?;
    assert_eq!(simulation.get_eviction_count(), 0);
    simulation.check_recovery()
}

#[test]
fn slow_open_does_not_evict_the_replica_after_its_join() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.reduce_members(&REPLICAS[1..])?;
    simulation.cluster.start_node(REPLICAS[0]);
    set_disk_stall(&mut simulation, REPLICAS[0], true);
    simulation.run_for(4 * SECOND)?;
    set_disk_stall(&mut simulation, REPLICAS[0], false);
    simulation.wait_for_members(&REPLICAS)?;
    let deadline = simulation.cluster.get_time() + 200 * MILLISECOND;
    while simulation.cluster.get_time() < deadline {
        simulation.run_requests(100)?;
    }
    assert_eq!(simulation.get_eviction_count(), 1);
    Ok(())
}

/// Returns the eviction count after 20 s of writes. `write_rates` are the blocks per second of each disk.
fn run_saturating_writes(write_rates: [u32; 3]) -> CheckResult<u64> {
    const SIZE_BYTES: u64 = 16 << 20;
    const QUEUE_DEPTH: usize = 256;
    let volume = VolumeConfig { size_bytes: SIZE_BYTES, shard_count: 2, ..Default::default() };
    let mut simulation = start_empty_volume(ClusterConfig::default(), volume)?;
    for (node, write_rate) in REPLICAS.into_iter().zip(write_rates) {
        let faults = DiskFaults { block_write_interval: SECOND / write_rate, ..Default::default() };
        simulation.cluster.set_disk_faults(node, faults);
    }
    let (client, mut offset) = (simulation.get_client(), 0);
    let data = Bytes::from(vec![1; BLOCK_BYTES as usize]);
    for _ in 0..2000 {
        for _ in simulation.cluster.count_outstanding_requests()..QUEUE_DEPTH {
            offset = (offset + 769 * BLOCK_BYTES) % SIZE_BYTES;
            let write = Operation::Write { offset, data: data.clone(), is_durable: false };
            simulation.cluster.submit_unchecked_operation(&client, write);
        }
        simulation.run_for(10 * MILLISECOND)?;
    }
    Ok(simulation.get_eviction_count())
}

#[test]
fn saturating_writes_evict_a_far_slower_disk_but_no_equal_one() -> CheckResult {
    assert_eq!(run_saturating_writes([500, 500, 500])?, 0);
    assert_ne!(run_saturating_writes([50, 4000, 4000])?, 0);
    Ok(())
}

#[test]
fn saturating_writes_do_not_evict_a_slightly_slower_disk() {
    let count_evictions =
        |rate| run_saturating_writes([rate, rate * 21 / 20, rate * 11 / 10]).unwrap();
    assert_eq!([400, 450, 500].map(count_evictions), [0; 3], "load has evicted a working member");
}

/// The writes in flight need 12.8 s to pass each link.
fn start_congested_volume(replica_count: u8) -> CheckResult<Simulation> {
    let volume = VolumeConfig { replica_count, shard_count: 1, ..Default::default() };
    let mut simulation = start_empty_volume(ClusterConfig::default(), volume)?;
    for node in REPLICAS {
        let faults = NetworkFaults { mutation_interval: 50 * MILLISECOND, ..Default::default() };
        simulation.cluster.set_network_faults(node, faults);
    }
    Ok(simulation)
}

/// Returns the first reason for which the volume was not healthy.
fn run_congesting_writes(
    simulation: &mut Simulation,
    duration: Duration,
) -> CheckResult<Option<String>> {
    const QUEUE_DEPTH: usize = 256;
    let (client, deadline) = (simulation.get_client(), simulation.cluster.get_time() + duration);
    let (data, mut reason) = (Bytes::from(vec![1; BLOCK_BYTES as usize]), None);
    while simulation.cluster.get_time() < deadline {
        for index in simulation.cluster.count_outstanding_requests()..QUEUE_DEPTH {
            let offset = index as u64 * BLOCK_BYTES;
            let write = Operation::Write { offset, data: data.clone(), is_durable: false };
            simulation.cluster.submit_unchecked_operation(&client, write);
        }
        simulation.run_for(10 * MILLISECOND)?;
        reason = reason.or(simulation.cluster.get_volume_status(VOLUME).unwrap().reason);
    }
    Ok(reason)
}

#[test]
fn volume_stays_healthy_while_its_pings_wait_behind_writes() -> CheckResult {
    for replica_count in [1, 3] {
        let mut simulation = start_congested_volume(replica_count)?;
        let reason = run_congesting_writes(&mut simulation, 60 * SECOND)?;
        assert_eq!(reason, None, "replica_count={replica_count}");
        assert_eq!(simulation.get_eviction_count(), 0);
    }
    Ok(())
}

/// Open: see journal/bugs/saturated-network-evicts-members.md.
#[test]
#[should_panic(expected = "no fault explains TimedOut")]
fn read_succeeds_while_writes_congest_every_link() {
    let mut simulation = start_congested_volume(3).unwrap();
    // A ping needs 20 s, and a read waits for two of them.
    let faults = NetworkFaults { mutation_interval: 80 * MILLISECOND, ..Default::default() };
    REPLICAS.iter().for_each(|node| simulation.cluster.set_network_faults(*node, faults));
    run_congesting_writes(&mut simulation, 2 * SECOND).unwrap();
    simulation.submit_request(build_read(256));
    run_congesting_writes(&mut simulation, 31 * SECOND).unwrap();
    let completion = simulation.cluster.list_completions().last().expect("the read has a reply");
    assert!(completion.result.is_ok(), "the read has timed out behind writes");
}

/// Open: see journal/bugs/restarted-member-lags-on-congested-link.md.
#[test]
#[should_panic(expected = "no fault explains TimedOut")]
fn write_succeeds_while_a_reconnected_member_lags_behind_congested_ones() {
    let run_write = |has_reset: bool| {
        let mut simulation = start_congested_volume(3).unwrap();
        let build_faults = |interval_ms: u32| NetworkFaults {
            mutation_interval: interval_ms * MILLISECOND,
            ..Default::default()
        };
        // A write needs 20 s.
        REPLICAS
            .iter()
            .for_each(|node| simulation.cluster.set_network_faults(*node, build_faults(80)));
        run_congesting_writes(&mut simulation, 2 * SECOND).unwrap();
        simulation.submit_request(build_write(256));
        run_congesting_writes(&mut simulation, 10 * SECOND).unwrap();
        if has_reset {
            // Its new connection gets a third of the bandwidth of each other member's.
            let member = simulation.cluster.list_member_nodes(VOLUME)[0];
            simulation.cluster.set_network_faults(member, build_faults(240));
            simulation.cluster.reset_links(member, || true);
        }
        run_congesting_writes(&mut simulation, 21 * SECOND).map(|_| {
            simulation.cluster.list_completions().last().is_some_and(|last| last.result.is_ok())
        })
    };
    assert!(run_write(false).is_ok_and(|is_successful| is_successful));
    assert!(run_write(true).unwrap());
}

#[test]
fn member_that_stops_on_a_congested_link_is_still_evicted() -> CheckResult {
    let mut simulation = start_congested_volume(2)?;
    run_congesting_writes(&mut simulation, 20 * SECOND)?;
    let members = simulation.cluster.list_member_nodes(VOLUME);
    simulation.cluster.pause_node(members[0]);
    // The other member is prompt only once its own link has drained.
    run_congesting_writes(&mut simulation, 20 * SECOND)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), members[1..]);
    Ok(())
}

#[test]
fn disconnected_member_is_evicted_before_the_congested_links_have_drained() -> CheckResult {
    let mut simulation = start_congested_volume(3)?;
    run_congesting_writes(&mut simulation, 20 * SECOND)?;
    let members = simulation.cluster.list_member_nodes(VOLUME);
    simulation.cluster.kill_node(members[0])?;
    run_congesting_writes(&mut simulation, 2 * SECOND)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), members[1..]);
    Ok(())
}

#[test]
fn member_with_the_only_congested_link_is_evicted_after_the_dead_timeout() -> CheckResult {
    let volume = VolumeConfig { replica_count: 2, shard_count: 1, ..Default::default() };
    let mut simulation = start_empty_volume(ClusterConfig::default(), volume)?;
    let members = simulation.cluster.list_member_nodes(VOLUME);
    // A ping needs 20 s, and a read waits for two of them.
    let faults = NetworkFaults { mutation_interval: 80 * MILLISECOND, ..Default::default() };
    simulation.cluster.set_network_faults(members[0], faults);
    run_congesting_writes(&mut simulation, 6 * SECOND)?;
    assert_eq!(simulation.get_eviction_count(), 1);
    assert!(simulation.cluster.list_member_nodes(VOLUME).contains(&members[1]));
    Ok(())
}

#[test]
fn member_whose_syncs_hang_is_evicted_although_its_slow_disk_completes_writes() -> CheckResult {
    for replica_count in [3, 2] {
        let volume = VolumeConfig { replica_count, ..Default::default() };
        let mut simulation = start_empty_volume(ClusterConfig::default(), volume)?;
        simulation.write_stripes(1)?;
        let members = simulation.cluster.list_member_nodes(VOLUME);
        let constant_latency = 150 * MILLISECOND;
        let faults = DiskFaults { constant_latency, stalls_syncs: true, ..Default::default() };
        simulation.cluster.set_disk_faults(members[0], faults);
        simulation.execute_request(build_write(0))?.expect("the write succeeds");
        simulation.submit_request(Request::Flush);
        for block in 1..=6 {
            simulation.submit_request(build_write(block));
            simulation.run_for(SECOND)?;
        }
        assert_eq!(simulation.cluster.list_member_nodes(VOLUME), members[1..]);
        assert_eq!(simulation.cluster.count_outstanding_requests(), 0);
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn snapshot_behind_a_long_backlog_evicts_no_member() -> CheckResult {
    const WRITE_BYTES: u64 = 16 * BLOCK_BYTES;
    const WRITE_COUNT: u64 = 900;
    let config = ClusterConfig {
        added_staging_chunk_count: 1200,
        inspection_probability: 0.0,
        ..Default::default()
    };
    let size_bytes = 5 * WRITE_COUNT * WRITE_BYTES;
    let mut simulation = start_empty_volume(
        config,
        VolumeConfig { size_bytes, shard_count: 1, ..Default::default() },
    )?;
    let (client, data) = (simulation.get_client(), Bytes::from(vec![1; WRITE_BYTES as usize]));
    let submit_writes = |simulation: &mut Simulation, write_count: u64| {
        (0..write_count).try_for_each(|index| {
            let write = Operation::Write {
                offset: index * WRITE_BYTES,
                data: data.clone(),
                is_durable: false,
            };
            simulation.cluster.submit_unchecked_operation(&client, write);
            simulation.run_for(MILLISECOND)
        })
    };
    // These make each store allocate space for the later ones.
    submit_writes(&mut simulation, 5 * WRITE_COUNT)?;
    let faults = DiskFaults { block_write_interval: MILLISECOND / 2, ..Default::default() };
    simulation.cluster.set_disk_faults(REPLICAS[0], faults);
    // The disk needs 7 s for these.
    submit_writes(&mut simulation, WRITE_COUNT)?;
    simulation.run_for(100 * MILLISECOND)?;
    assert_eq!(simulation.cluster.count_outstanding_requests(), 0);
    simulation.execute_snapshot_action("after", SnapshotAction::Create)?;
    assert_eq!(simulation.get_eviction_count(), 0);
    Ok(())
}
