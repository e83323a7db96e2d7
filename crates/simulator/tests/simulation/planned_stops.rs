//! A replica node that is told to stop serves until its eviction is committed.

use std::time::Duration;

use crate::support::*;

const MANAGER_DELAY: Duration = Duration::from_millis(100);

/// Restarts replica 0 between writes and reads, while each commit takes twice `MANAGER_DELAY`.
/// Returns their longest latency.
fn restart_under_load(config: ClusterConfig) -> CheckResult<Duration> {
    let mut simulation = start_empty_volume(config, VolumeConfig::default())?;
    write_durable_block(&mut simulation)?;
    let faults = NetworkFaults { constant_delay: MANAGER_DELAY, ..Default::default() };
    simulation.cluster.set_network_faults(NodeId::Manager, faults);
    let earlier_count = simulation.cluster.list_completions().len();
    for index in 0..100 {
        if index == 10 {
            simulation.cluster.restart_node(REPLICAS[0])?;
        }
        simulation.submit_request(build_write(index));
        simulation.submit_request(build_read(index / 2));
        simulation.run_for(5 * MILLISECOND)?;
    }
    simulation.wait_for_replies()?;
    let completions = &simulation.cluster.list_completions()[earlier_count..];
    let max_latency = completions.iter().map(|completion| completion.latency).max().unwrap();
    simulation.wait_for_members(&REPLICAS)?;
    simulation.check_recovery()?;
    Ok(max_latency)
}

#[test]
fn no_request_waits_for_the_eviction_of_a_stopping_replica() -> CheckResult {
    let max_latency = restart_under_load(ClusterConfig::default())?;
    assert!(max_latency < MANAGER_DELAY / 10, "{max_latency:?}");
    Ok(())
}

#[test]
fn replica_stops_without_notice_for_a_controller_of_the_previous_release() -> CheckResult {
    let old_nodes = OldNodes([CONTROLLER, OTHER_CONTROLLER].map(|node| (node, u32::MAX)).into());
    let max_latency = restart_under_load(ClusterConfig { old_nodes, ..Default::default() })?;
    assert!(max_latency < 3 * MANAGER_DELAY, "{max_latency:?}");
    Ok(())
}

#[test]
fn quick_restart_evicts_no_replica_of_an_idle_volume() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.run_for(2 * SECOND)?;
    simulation.cluster.restart_node(REPLICAS[0])?;
    simulation.run_for(5 * SECOND)?;
    assert_eq!(simulation.get_eviction_count(), 0);
    simulation.check_recovery()
}

#[test]
fn replica_stops_although_no_manager_commits_its_eviction() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    write_durable_block(&mut simulation)?;
    simulation.cluster.kill_node(NodeId::Manager)?;
    assert_reaches_path("member resumed after a reconnect", || {
        simulation.cluster.restart_node(REPLICAS[0])?;
        simulation.run_for(3 * SECOND)
    })?;
    write_durable_block(&mut simulation).map(drop)
}
