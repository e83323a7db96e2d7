//! Members whose fault comes and goes.

use std::time::Duration;

use crate::support::*;

#[test]
fn replica_with_repeated_short_pauses_stays_out_until_they_end() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    for _ in 0..200 {
        simulation.cluster.pause_node(REPLICAS[0]);
        simulation.submit_request(build_read(0));
        simulation.run_for(250 * MILLISECOND)?;
        simulation.cluster.start_node(REPLICAS[0]);
        simulation.run_for(10 * MILLISECOND)?;
    }
    let eviction_count = simulation.get_eviction_count();
    assert!((1..=2).contains(&eviction_count), "{eviction_count} evictions");
    simulation.wait_for_members(&REPLICAS)?;
    simulation.check_recovery()
}

/// Restarts replica 0 often enough for the longest rebuild delay, and requires each rejoin.
fn restart_distant_replica(simulation: &mut Simulation, round_trip: Duration) -> CheckResult {
    let faults = NetworkFaults { constant_delay: round_trip / 2, ..Default::default() };
    simulation.cluster.set_network_faults(REPLICAS[0], faults);
    let is_member = |simulation: &Simulation| {
        simulation.cluster.list_member_nodes(VOLUME).contains(&REPLICAS[0])
    };
    for _ in 0..7 {
        simulation.cluster.kill_node(REPLICAS[0])?;
        simulation.execute_request(build_write(0))?.unwrap();
        assert!(!is_member(simulation));
        simulation.cluster.start_node(REPLICAS[0]);
        simulation.wait_until(60 * SECOND, "the rejoin", |simulation| is_member(simulation))?;
    }
    Ok(())
}

#[test]
fn constant_round_trip_time_does_not_count_as_a_pause() -> CheckResult {
    for round_trip in [150 * MILLISECOND, 300 * MILLISECOND] {
        let mut simulation = start_used_volume(ClusterConfig::default())?;
        restart_distant_replica(&mut simulation, round_trip)?;
        let eviction_count = simulation.get_eviction_count();
        for _ in 0..100 {
            simulation.read_block(0)?;
        }
        assert_eq!(simulation.get_eviction_count(), eviction_count);
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn slow_replica_rejoins_if_too_few_members_exist_to_evict_it() -> CheckResult {
    let config = ClusterConfig { replica_node_count: 2, ..Default::default() };
    let volume = VolumeConfig { replica_count: 2, ..Default::default() };
    let mut simulation = start_empty_volume(config, volume)?;
    restart_distant_replica(&mut simulation, 600 * MILLISECOND)?;
    simulation.check_recovery()
}
