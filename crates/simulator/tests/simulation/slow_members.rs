//! What a slow member costs a client, and how three copies return.

use std::time::Duration;

use bytes::Bytes;
use pipevol_api::ManagerPolicy;
use pipevol_checker::Request;
use pipevol_protocol::{CpuShortage, Operation, SlownessCause, VolumeEventKind, VolumeId};
use pipevol_replication::{STRIPE_BYTES, ShardLimits};

use crate::rebuild::damage_block;
use crate::support::*;

const SLOW_NODE: NodeId = REPLICAS[0];
const NORMAL_LATENCY: Duration = Duration::from_millis(2);

/// The latencies of one period, in ascending order.
struct Latencies {
    writes: Vec<Duration>,
    flushes: Vec<Duration>,
}

impl Latencies {
    fn get_write_p99(&self) -> Duration {
        self.writes[self.writes.len() * 99 / 100]
    }

    fn get_longest(&self) -> Duration {
        *self.writes.last().max(self.flushes.last()).expect("a request has completed")
    }
}

fn start_volume(config: ClusterConfig) -> CheckResult<Simulation> {
    let config = ClusterConfig { inspection_probability: 0.002, ..config };
    let mut simulation = start_empty_volume(config, VolumeConfig::default())?;
    run_load(&mut simulation, SECOND)?;
    Ok(simulation)
}

/// Submits 500 writes and 50 flushes per second, over two stripes.
fn run_load(simulation: &mut Simulation, duration: Duration) -> CheckResult<Latencies> {
    let first_index = simulation.cluster.list_completions().len();
    for _ in 0..duration.as_millis() / 2 {
        let index = simulation.cluster.get_time().as_millis() as u64 / 2;
        simulation.submit_request(build_write(index * 67 % (2 * STRIPE_BYTES / BLOCK_BYTES)));
        if index.is_multiple_of(10) {
            simulation.submit_request(Request::Flush);
        }
        simulation.run_for(2 * MILLISECOND)?;
    }
    let [writes, flushes] = [false, true].map(|is_flush| {
        let completions = simulation.cluster.list_completions()[first_index..].iter();
        let selected =
            completions.filter(|completion| (completion.request == Request::Flush) == is_flush);
        let mut latencies = Vec::from_iter(selected.map(|completion| completion.latency));
        latencies.sort();
        latencies
    });
    Ok(Latencies { writes, flushes })
}

fn assert_members(simulation: &Simulation, expected: &[NodeId]) {
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), expected);
}

fn count_rebuilds(simulation: &Simulation) -> usize {
    simulation.cluster.count_events(VolumeEventKind::RebuildStarted)
}

fn set_delay(simulation: &mut Simulation, constant_delay: Duration) {
    let faults = NetworkFaults { constant_delay, ..Default::default() };
    simulation.cluster.set_network_faults(SLOW_NODE, faults);
}

/// Returns the latencies from the start of the pause until 1 s after its end.
fn run_pause(simulation: &mut Simulation, duration: Duration) -> CheckResult<Duration> {
    simulation.cluster.pause_node(SLOW_NODE);
    let during = run_load(simulation, duration)?;
    simulation.cluster.start_node(SLOW_NODE);
    let after = run_load(simulation, SECOND)?;
    Ok(during.writes.into_iter().chain(during.flushes).fold(after.get_longest(), Duration::max))
}

#[test]
fn paused_member_costs_100_ms_and_joins_again_without_a_rebuild() -> CheckResult {
    for (seed, pause_ms) in [(0, 150), (1, 1000), (2, 3000)] {
        let mut simulation = start_volume(ClusterConfig { seed, ..Default::default() })?;
        let longest = run_pause(&mut simulation, pause_ms * MILLISECOND)?;
        assert!(longest <= 100 * MILLISECOND, "a request took {longest:?}");
        assert_members(&simulation, &REPLICAS);
        assert_eq!((simulation.get_eviction_count(), count_rebuilds(&simulation)), (1, 0));
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn member_that_is_cut_off_in_one_direction_costs_100_ms() -> CheckResult {
    for cut in [(CONTROLLER, SLOW_NODE), (SLOW_NODE, CONTROLLER)] {
        let mut simulation = start_volume(ClusterConfig::default())?;
        simulation.cluster.cut_one_way(cut.0, cut.1);
        let longest = run_load(&mut simulation, 2 * SECOND)?.get_longest();
        assert!(longest <= 100 * MILLISECOND, "a request took {longest:?}");
        simulation.cluster.remove_cuts(&[cut]);
        run_load(&mut simulation, 2 * SECOND)?;
        assert_members(&simulation, &REPLICAS);
        assert_eq!(count_rebuilds(&simulation), 0);
    }
    Ok(())
}

#[test]
fn degraded_link_delays_writes_for_under_3_seconds() -> CheckResult {
    let healthy = NetworkFaults::default();
    let cases = [
        NetworkFaults { constant_delay: 10 * MILLISECOND, ..healthy },
        NetworkFaults { loss_probability: 0.03, ..healthy },
        NetworkFaults { block_interval: 3 * MILLISECOND, ..healthy },
    ];
    for faults in cases {
        let mut simulation = start_volume(ClusterConfig::default())?;
        simulation.cluster.set_network_faults(SLOW_NODE, faults);
        run_load(&mut simulation, 3 * SECOND)?;
        let p99 = run_load(&mut simulation, 6 * SECOND)?.get_write_p99();
        assert!(p99 < NORMAL_LATENCY, "the p99 is {p99:?} with {faults:?}");
        assert_members(&simulation, &REPLICAS[1..]);
        let slowness = simulation.get_replica_status(SLOW_NODE).slowness;
        assert_eq!(slowness.map(|slowness| slowness.cause), Some(SlownessCause::Link));
        simulation.cluster.set_network_faults(SLOW_NODE, healthy);
        simulation.wait_until(40 * SECOND, "three copies", |simulation| {
            simulation.cluster.list_member_nodes(VOLUME) == REPLICAS
        })?;
        assert_eq!(count_rebuilds(&simulation), 0, "{faults:?}");
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn delay_is_detected_on_a_link_that_has_opened_again_meanwhile() -> CheckResult {
    let mut simulation = start_volume(ClusterConfig::default())?;
    simulation.run_for(3 * SECOND)?;
    set_delay(&mut simulation, 10 * MILLISECOND);
    simulation.cluster.reset_links(SLOW_NODE, || true);
    simulation.run_for(3 * SECOND)?;
    assert_members(&simulation, &REPLICAS);
    run_load(&mut simulation, 3 * SECOND)?;
    assert!(run_load(&mut simulation, SECOND)?.get_write_p99() < NORMAL_LATENCY);
    assert_members(&simulation, &REPLICAS[1..]);
    Ok(())
}

#[test]
fn delay_is_detected_beside_members_whose_latency_varies() -> CheckResult {
    for seed in 0..4 {
        let mut simulation = start_volume(ClusterConfig { seed, ..Default::default() })?;
        let faults = NetworkFaults { delay: 2 * MILLISECOND, ..Default::default() };
        REPLICAS.into_iter().for_each(|node| simulation.cluster.set_network_faults(node, faults));
        run_load(&mut simulation, 2 * SECOND)?;
        assert_eq!(simulation.get_eviction_count(), 0);
        let faults = NetworkFaults { constant_delay: 10 * MILLISECOND, ..faults };
        simulation.cluster.set_network_faults(SLOW_NODE, faults);
        run_load(&mut simulation, 3 * SECOND)?;
        assert_members(&simulation, &REPLICAS[1..]);
    }
    Ok(())
}

/// Returns the write p99 of a controller that has started 3 s earlier, beside a delayed node.
fn restart_beside_delayed_node(simulation: &mut Simulation) -> CheckResult<Duration> {
    simulation.cluster.restart_node(CONTROLLER)?;
    simulation.run_for(SECOND)?;
    simulation.read_block(0)?;
    run_load(simulation, 3 * SECOND)?;
    Ok(run_load(simulation, 3 * SECOND)?.get_write_p99())
}

#[test]
fn controller_that_starts_during_a_delay_learns_of_it_from_the_manager() -> CheckResult {
    let mut simulation = start_volume(ClusterConfig::default())?;
    set_delay(&mut simulation, 10 * MILLISECOND);
    run_load(&mut simulation, 9 * SECOND)?;
    let p99 = restart_beside_delayed_node(&mut simulation)?;
    assert!(p99 < NORMAL_LATENCY, "the p99 is {p99:?}");
    set_delay(&mut simulation, Duration::ZERO);
    simulation.wait_for_members(&REPLICAS)
}

#[test]
fn member_that_has_always_been_distant_stays() -> CheckResult {
    let mut simulation = start_empty_volume(ClusterConfig::default(), VolumeConfig::default())?;
    set_delay(&mut simulation, 10 * MILLISECOND);
    assert!(restart_beside_delayed_node(&mut simulation)? >= 20 * MILLISECOND);
    run_load(&mut simulation, 9 * SECOND)?;
    assert_eq!(simulation.get_eviction_count(), 0);
    Ok(())
}

#[test]
fn member_that_has_always_been_delayed_is_evicted_unless_its_whole_rack_is() -> CheckResult {
    for delayed_count in [1, 2] {
        let config =
            ClusterConfig { replica_node_count: 4, controller_node_count: 1, ..Default::default() };
        let mut simulation = Simulation::start(config, WorkloadConfig::default());
        let rack = [NodeId::Replica(0), NodeId::Replica(1)];
        for node in rack {
            simulation.cluster.set_rack(node, "shared");
            simulation.cluster.restart_node(node)?;
        }
        simulation.run_for(SECOND)?;
        simulation.create_volume(VOLUME, VolumeConfig::default())?;
        simulation.create_volume(VolumeId(2), VolumeConfig::default())?;
        let members = simulation.cluster.list_member_nodes(VOLUME);
        let [member, neighbor] = if members.contains(&rack[0]) { rack } else { [rack[1], rack[0]] };
        assert!(simulation.cluster.list_member_nodes(VolumeId(2)).contains(&neighbor));
        let delay = NetworkFaults { constant_delay: 10 * MILLISECOND, ..Default::default() };
        for node in &[member, neighbor][..delayed_count] {
            simulation.cluster.set_network_faults(*node, delay);
        }
        restart_beside_delayed_node(&mut simulation)?;
        let is_member = simulation.cluster.list_member_nodes(VOLUME).contains(&member);
        assert_eq!(is_member, delayed_count == 2);
    }
    Ok(())
}

#[test]
fn overloaded_disk_costs_flushes_1200_ms() -> CheckResult {
    let config = ClusterConfig { added_staging_chunk_count: 400, ..Default::default() };
    let mut simulation = start_volume(config)?;
    let faults = DiskFaults { stalls_syncs: true, ..Default::default() };
    simulation.cluster.set_disk_faults(SLOW_NODE, faults);
    let latencies = run_load(&mut simulation, 3 * SECOND)?;
    let longest = latencies.get_longest();
    assert!((SECOND..1200 * MILLISECOND).contains(&longest), "a flush took {longest:?}");
    assert_members(&simulation, &REPLICAS[1..]);
    let slowness = simulation.get_replica_status(SLOW_NODE).slowness;
    assert_eq!(slowness.map(|slowness| slowness.cause), Some(SlownessCause::Disk));
    simulation.cluster.set_disk_faults(SLOW_NODE, DiskFaults::default());
    run_load(&mut simulation, 3 * SECOND)?;
    assert_members(&simulation, &REPLICAS);
    assert_eq!(count_rebuilds(&simulation), 0);
    simulation.check_recovery()
}

#[test]
fn stall_of_50_ms_each_second_evicts_nobody() -> CheckResult {
    let healthy = DiskFaults::default();
    let stalls = [
        Some(DiskFaults { stalls_syncs: true, ..healthy }),
        Some(DiskFaults { stalls_all_requests: true, ..healthy }),
        None,
    ];
    for (stall, has_staging_rings) in stalls.into_iter().zip([true, false, true]) {
        let mut simulation =
            start_volume(ClusterConfig { has_staging_rings, ..Default::default() })?;
        for _ in 0..8 {
            match stall {
                Some(faults) => simulation.cluster.set_disk_faults(SLOW_NODE, faults),
                None => simulation.cluster.pause_node(SLOW_NODE),
            }
            run_load(&mut simulation, 50 * MILLISECOND)?;
            simulation.cluster.set_disk_faults(SLOW_NODE, healthy);
            simulation.cluster.start_node(SLOW_NODE);
            run_load(&mut simulation, 956 * MILLISECOND)?;
        }
        assert_eq!(simulation.get_eviction_count(), 0, "{stall:?}");
        assert_eq!(simulation.get_replica_status(SLOW_NODE).slowness, None);
    }
    Ok(())
}

#[test]
fn silence_limit_rises_while_every_member_has_long_pauses() -> CheckResult {
    let mut simulation = start_volume(ClusterConfig::default())?;
    REPLICAS.into_iter().for_each(|node| simulation.cluster.pause_node(node));
    run_load(&mut simulation, 200 * MILLISECOND)?;
    simulation.start_nodes(&REPLICAS);
    run_load(&mut simulation, SECOND)?;
    run_pause(&mut simulation, 500 * MILLISECOND)?;
    assert_eq!(simulation.get_eviction_count(), 0);
    simulation.run_for(60 * SECOND)?;
    run_load(&mut simulation, SECOND)?;
    simulation.cluster.pause_node(REPLICAS[1]);
    assert!(run_load(&mut simulation, SECOND)?.get_longest() <= 100 * MILLISECOND);
    Ok(())
}

#[test]
fn short_silence_is_tolerated_while_the_controller_waits_for_cores() -> CheckResult {
    let mut simulation = start_volume(ClusterConfig::default())?;
    for _ in 0..250 {
        simulation.cluster.pause_node(CONTROLLER);
        simulation.run_for(6 * MILLISECOND)?;
        simulation.cluster.start_node(CONTROLLER);
        run_load(&mut simulation, 2 * MILLISECOND)?;
    }
    run_pause(&mut simulation, 250 * MILLISECOND)?;
    assert_eq!(simulation.get_eviction_count(), 0);
    run_load(&mut simulation, 4 * SECOND)?;
    simulation.cluster.pause_node(SLOW_NODE);
    assert!(run_load(&mut simulation, SECOND)?.get_longest() <= 100 * MILLISECOND);
    Ok(())
}

#[test]
fn member_that_lacks_cpu_time_stays_until_a_pause_of_1_s() -> CheckResult {
    let mut simulation = start_volume(ClusterConfig::default())?;
    simulation.cluster.set_cpu_shortage(SLOW_NODE, CpuShortage::Saturated);
    set_delay(&mut simulation, 10 * MILLISECOND);
    run_load(&mut simulation, 3 * SECOND)?;
    let slowness = simulation.get_replica_status(SLOW_NODE).slowness;
    assert_eq!(slowness.map(|slowness| slowness.cause), Some(SlownessCause::Cpu));
    set_delay(&mut simulation, Duration::ZERO);
    simulation.cluster.set_cpu_shortage(SLOW_NODE, CpuShortage::None);
    for _ in 0..3 {
        run_pause(&mut simulation, 250 * MILLISECOND)?;
    }
    assert_eq!(simulation.get_eviction_count(), 0);
    simulation.cluster.set_cpu_shortage(SLOW_NODE, CpuShortage::Saturated);
    run_load(&mut simulation, SECOND)?;
    run_pause(&mut simulation, 800 * MILLISECOND)?;
    for eviction_count in 1..4 {
        assert!(run_pause(&mut simulation, 2 * SECOND)? <= 1100 * MILLISECOND);
        assert_members(&simulation, &REPLICAS);
        assert_eq!(simulation.get_eviction_count(), eviction_count);
    }
    simulation.check_recovery()
}

#[test]
fn only_saturated_cores_explain_a_steady_delay() -> CheckResult {
    let mut simulation = start_volume(ClusterConfig::default())?;
    set_delay(&mut simulation, 10 * MILLISECOND);
    for shortage in [CpuShortage::None, CpuShortage::Saturated, CpuShortage::Intermittent] {
        simulation.cluster.set_cpu_shortage(SLOW_NODE, shortage);
        run_load(&mut simulation, 2 * SECOND)?;
        assert_members(&simulation, &REPLICAS[usize::from(shortage != CpuShortage::Saturated)..]);
    }
    Ok(())
}

#[test]
fn cpu_shortage_excuses_a_stalled_sync_for_4_s() -> CheckResult {
    let config = ClusterConfig { added_staging_chunk_count: 400, ..Default::default() };
    let mut simulation = start_volume(config)?;
    simulation.cluster.set_cpu_shortage(SLOW_NODE, CpuShortage::Saturated);
    set_delay(&mut simulation, 10 * MILLISECOND);
    run_load(&mut simulation, SECOND)?;
    let faults = DiskFaults { stalls_syncs: true, ..Default::default() };
    simulation.cluster.set_disk_faults(SLOW_NODE, faults);
    let longest = run_load(&mut simulation, 5 * SECOND)?.get_longest();
    assert!((4 * SECOND..4200 * MILLISECOND).contains(&longest), "a flush took {longest:?}");
    assert_members(&simulation, &REPLICAS[1..]);
    Ok(())
}

#[test]
fn member_that_keeps_lacking_cpu_time_is_moved_without_losing_a_copy() -> CheckResult {
    let manager_policy = ManagerPolicy { replacement_grace_ms: 3000, ..Default::default() };
    let config = ClusterConfig { replica_node_count: 4, manager_policy, ..Default::default() };
    let mut simulation = start_volume(config)?;
    let slow_node = simulation.cluster.list_member_nodes(VOLUME)[0];
    simulation.cluster.set_cpu_shortage(slow_node, CpuShortage::Saturated);
    let delay = NetworkFaults { constant_delay: 10 * MILLISECOND, ..Default::default() };
    simulation.cluster.set_network_faults(slow_node, delay);
    while simulation.cluster.list_member_nodes(VOLUME).contains(&slow_node) {
        assert!(simulation.cluster.get_time() < 35 * SECOND, "the member was not moved");
        run_load(&mut simulation, 100 * MILLISECOND)?;
        assert!(simulation.cluster.list_member_nodes(VOLUME).len() >= 3);
    }
    simulation.check_recovery()
}

#[test]
fn paused_member_costs_100_ms_just_after_another_has_joined_again() -> CheckResult {
    let mut simulation = start_volume(ClusterConfig::default())?;
    run_pause(&mut simulation, SECOND)?;
    assert_members(&simulation, &REPLICAS);
    simulation.cluster.pause_node(REPLICAS[1]);
    let longest = run_load(&mut simulation, SECOND)?.get_longest();
    assert!(longest <= 100 * MILLISECOND, "a request took {longest:?}");
    Ok(())
}

#[test]
fn second_slow_member_stays_until_the_learner_has_joined() -> CheckResult {
    let mut simulation = start_volume(ClusterConfig::default())?;
    simulation.cluster.pause_node(SLOW_NODE);
    run_load(&mut simulation, 200 * MILLISECOND)?;
    simulation.cluster.pause_node(REPLICAS[1]);
    run_load(&mut simulation, SECOND)?;
    assert_members(&simulation, &REPLICAS[1..]);
    simulation.cluster.start_node(SLOW_NODE);
    for _ in 0..200 {
        run_load(&mut simulation, 10 * MILLISECOND)?;
        assert!(simulation.cluster.list_member_nodes(VOLUME).len() >= 2);
    }
    assert_members(&simulation, &[SLOW_NODE, REPLICAS[2]]);
    simulation.check_recovery()
}

#[test]
fn slow_learner_joins_at_once_when_a_member_dies() -> CheckResult {
    let mut simulation = start_volume(ClusterConfig::default())?;
    set_delay(&mut simulation, 10 * MILLISECOND);
    run_load(&mut simulation, 2 * SECOND)?;
    assert_members(&simulation, &REPLICAS[1..]);
    simulation.cluster.kill_node(REPLICAS[1])?;
    run_load(&mut simulation, 300 * MILLISECOND)?;
    assert_members(&simulation, &[SLOW_NODE, REPLICAS[2]]);
    assert_eq!(count_rebuilds(&simulation), 0);
    simulation.check_recovery()
}

#[test]
fn learner_that_stays_slow_is_replaced_or_else_joins() -> CheckResult {
    let delay = NetworkFaults { constant_delay: 10 * MILLISECOND, ..Default::default() };
    let throttle = NetworkFaults { block_interval: 2200 * MICROSECOND, ..Default::default() };
    for (replica_node_count, faults) in [(4, delay), (3, delay), (3, throttle)] {
        let manager_policy = ManagerPolicy { replacement_grace_ms: 3000, ..Default::default() };
        let shard_limits = ShardLimits { max_learner_lag_block_count: 64, ..Default::default() };
        let config = ClusterConfig {
            replica_node_count,
            manager_policy,
            shard_limits,
            ..Default::default()
        };
        let mut simulation = start_volume(config)?;
        let slow_node = simulation.cluster.list_member_nodes(VOLUME)[0];
        simulation.cluster.set_network_faults(slow_node, faults);
        run_load(&mut simulation, 3 * SECOND)?;
        while simulation.cluster.list_member_nodes(VOLUME).len() < 3 {
            assert!(simulation.cluster.get_time() < 30 * SECOND, "two copies with {faults:?}");
            run_load(&mut simulation, SECOND)?;
        }
        run_load(&mut simulation, 3 * SECOND)?;
        let members = simulation.cluster.list_member_nodes(VOLUME);
        let outcome =
            (members.len(), members.contains(&slow_node), simulation.get_eviction_count());
        assert_eq!(outcome, (3, replica_node_count == 3, 1), "{faults:?}");
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn three_copies_return_while_packet_loss_a_one_way_cut_or_a_slow_disk_lasts() -> CheckResult {
    let faults: [fn(&mut Simulation, NodeId); 4] = [
        |simulation, node| {
            let faults = NetworkFaults { loss_probability: 0.03, ..Default::default() };
            simulation.cluster.set_network_faults(node, faults)
        },
        |simulation, node| simulation.cluster.cut_one_way(CONTROLLER, node),
        |simulation, node| simulation.cluster.cut_one_way(node, CONTROLLER),
        |simulation, node| {
            let faults = DiskFaults { constant_latency: SECOND, ..Default::default() };
            simulation.cluster.set_disk_faults(node, faults)
        },
    ];
    for (index, inject_fault) in faults.into_iter().enumerate() {
        let manager_policy = ManagerPolicy { replacement_grace_ms: 3000, ..Default::default() };
        let mut simulation = start_volume(ClusterConfig {
            replica_node_count: 4,
            manager_policy,
            ..Default::default()
        })?;
        let slow_node = simulation.cluster.list_member_nodes(VOLUME)[0];
        inject_fault(&mut simulation, slow_node);
        while let members = simulation.cluster.list_member_nodes(VOLUME)
            && (members.len() < 3 || members.contains(&slow_node))
        {
            assert!(members.len() >= 2, "fault {index} has left {members:?}");
            assert!(simulation.cluster.get_time() < 20 * SECOND, "{members:?} after fault {index}");
            run_load(&mut simulation, 200 * MILLISECOND)?;
        }
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn learner_that_exceeds_its_lag_is_rebuilt() -> CheckResult {
    let shard_limits = ShardLimits { max_learner_lag_block_count: 64, ..Default::default() };
    let mut simulation = start_volume(ClusterConfig { shard_limits, ..Default::default() })?;
    assert_reaches_path("learner exceeds its lag", || {
        run_pause(&mut simulation, SECOND).map(drop)
    })?;
    run_load(&mut simulation, SECOND)?;
    assert_members(&simulation, &REPLICAS);
    assert_eq!(count_rebuilds(&simulation), 1);
    simulation.check_recovery()
}

#[test]
fn learner_that_misses_a_repair_is_rebuilt() -> CheckResult {
    let mut simulation = start_empty_volume(build_in_place_config(0), VolumeConfig::default())?;
    let block = write_durable_block(&mut simulation)?;
    simulation.cluster.pause_node(SLOW_NODE);
    simulation.execute_request(build_write(1))?.expect("the write succeeds");
    damage_block(&mut simulation, REPLICAS[1], &block);
    assert_reaches_path("learner has missed a repair", || {
        assert!(simulation.read_block(0)? == block);
        simulation.wait_for_event(VolumeEventKind::CorruptionRepaired)
    })?;
    simulation.cluster.start_node(SLOW_NODE);
    simulation.wait_for_members(&REPLICAS)?;
    assert_eq!(count_rebuilds(&simulation), 1);
    simulation.check_recovery()
}

#[test]
fn rare_short_pause_is_tolerated_after_the_first() -> CheckResult {
    let mut simulation = start_volume(ClusterConfig::default())?;
    for (idle_time, pause_ms, eviction_count) in
        [(0, 150, 1), (20, 150, 1), (0, 150, 2), (20, 600, 3)]
    {
        simulation.run_for(idle_time * SECOND)?;
        run_pause(&mut simulation, pause_ms * MILLISECOND)?;
        assert_eq!(simulation.get_eviction_count(), eviction_count);
    }
    Ok(())
}

/// Keeps 256 writes in flight.
fn run_saturating_writes(simulation: &mut Simulation, duration: Duration) -> CheckResult {
    let (client, data) = (simulation.get_client(), Bytes::from(vec![1; BLOCK_BYTES as usize]));
    for step in 0..duration.as_millis() as u64 {
        for index in simulation.cluster.count_outstanding_requests() as u64..256 {
            let offset = (step * 256 + index) * 67 * BLOCK_BYTES % (2 * STRIPE_BYTES);
            let write = Operation::Write { offset, data: data.clone(), is_durable: false };
            simulation.cluster.submit_unchecked_operation(&client, write);
        }
        simulation.run_for(MILLISECOND)?;
    }
    Ok(())
}

/// Each link carries one block in its time of `block_intervals_us`.
fn start_saturated_volume(block_intervals_us: [u32; 3]) -> CheckResult<Simulation> {
    let mut simulation = start_empty_volume(ClusterConfig::default(), VolumeConfig::default())?;
    simulation.run_for(3 * SECOND)?;
    for (node, interval_us) in REPLICAS.into_iter().zip(block_intervals_us) {
        let faults =
            NetworkFaults { block_interval: interval_us * MICROSECOND, ..Default::default() };
        simulation.cluster.set_network_faults(node, faults);
    }
    run_saturating_writes(&mut simulation, 3 * SECOND)?;
    Ok(simulation)
}

#[test]
fn saturating_writes_evict_a_far_slower_link_but_no_slightly_slower_one() -> CheckResult {
    assert_reaches_path("late pings wait behind the shard's own writes", || {
        assert_eq!(start_saturated_volume([250, 200, 200])?.get_eviction_count(), 0);
        Ok(())
    })?;
    assert_members(&start_saturated_volume([1000, 100, 100])?, &REPLICAS[1..]);
    Ok(())
}

#[test]
fn learner_catches_up_beside_a_client_that_saturates_equal_links() -> CheckResult {
    let mut simulation = start_saturated_volume([200; 3])?;
    simulation.cluster.pause_node(SLOW_NODE);
    run_saturating_writes(&mut simulation, 500 * MILLISECOND)?;
    simulation.cluster.start_node(SLOW_NODE);
    // The virtual link has carried the writes meanwhile, as a socket buffer without a limit would.
    let faults = NetworkFaults { block_interval: 400 * MICROSECOND, ..Default::default() };
    simulation.cluster.set_network_faults(SLOW_NODE, faults);
    run_saturating_writes(&mut simulation, 400 * MILLISECOND)?;
    let faults = NetworkFaults { block_interval: 200 * MICROSECOND, ..Default::default() };
    simulation.cluster.set_network_faults(SLOW_NODE, faults);
    assert_members(&simulation, &REPLICAS[1..]);
    assert_reaches_path("writes slow down so that a learner catches up", || {
        run_saturating_writes(&mut simulation, 5 * SECOND)
    })?;
    assert_members(&simulation, &REPLICAS);
    assert_eq!((simulation.get_eviction_count(), count_rebuilds(&simulation)), (1, 0));
    Ok(())
}

/// Submits 1,000 writes of 16 blocks per second. Returns the most that were in flight.
fn run_steady_writes(simulation: &mut Simulation, duration: Duration) -> CheckResult<usize> {
    let (client, data) = (simulation.get_client(), Bytes::from(vec![1; 16 * BLOCK_BYTES as usize]));
    let mut max_outstanding_count = 0;
    for index in 0..duration.as_millis() as u64 {
        let offset = index * 16 * BLOCK_BYTES % (2 * STRIPE_BYTES);
        let write = Operation::Write { offset, data: data.clone(), is_durable: false };
        simulation.cluster.submit_unchecked_operation(&client, write);
        simulation.run_for(MILLISECOND)?;
        max_outstanding_count =
            max_outstanding_count.max(simulation.cluster.count_outstanding_requests());
    }
    Ok(max_outstanding_count)
}

#[test]
fn learner_whose_own_disk_almost_keeps_up_pauses_no_write() -> CheckResult {
    // With this latency, the members have a write in flight at every check.
    let config = ClusterConfig { network_latency: 3 * MILLISECOND, ..Default::default() };
    let mut simulation = start_volume(config)?;
    let faults = DiskFaults { stalls_syncs: true, ..Default::default() };
    simulation.cluster.set_disk_faults(SLOW_NODE, faults);
    run_load(&mut simulation, 1500 * MILLISECOND)?;
    // Each write has 16 blocks of data and 2 of logs. The disk completes half of them, and then 90%.
    let mut max_outstanding_count = 0;
    for (interval_us, duration) in [(111, SECOND), (62, 2 * SECOND)] {
        let block_write_interval = interval_us * MICROSECOND;
        let faults = DiskFaults { block_write_interval, ..Default::default() };
        simulation.cluster.set_disk_faults(SLOW_NODE, faults);
        max_outstanding_count =
            max_outstanding_count.max(run_steady_writes(&mut simulation, duration)?);
    }
    assert_members(&simulation, &REPLICAS[1..]);
    // A pause lasts 100 ms.
    assert!(max_outstanding_count < 75, "{max_outstanding_count} writes were in flight");
    Ok(())
}
