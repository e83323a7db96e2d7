//! The member that has failed is evicted, even if the decision is delayed by a takeover or a manager outage.

use crate::support::*;

#[test]
fn takeover_evicts_a_member_that_opens_and_then_stalls() -> CheckResult {
    for stalled_node in REPLICAS {
        let mut simulation = start_used_volume(ClusterConfig::default())?;
        let expected = write_durable_block(&mut simulation)?;
        simulation.cluster.kill_node(CONTROLLER)?;
        let faults = NetworkFaults { store_request_delay: 20 * SECOND, ..Default::default() };
        simulation.cluster.set_network_faults(stalled_node, faults);
        simulation.cluster.start_node(CONTROLLER);
        assert!(simulation.read_block(0)? == expected);
        let other_nodes = Vec::from_iter(REPLICAS.into_iter().filter(|node| *node != stalled_node));
        assert_eq!(simulation.cluster.list_member_nodes(VOLUME), other_nodes);
    }
    Ok(())
}

/// Replica 0 restarts and resumes while no commit succeeds, and then replica 1 dies.
fn assert_survivor_serves(stop_manager: fn(&mut Simulation)) -> CheckResult<Simulation> {
    let config = ClusterConfig { replica_node_count: 2, ..Default::default() };
    let mut simulation =
        start_empty_volume(config, VolumeConfig { replica_count: 2, ..Default::default() })?;
    write_durable_block(&mut simulation)?;
    stop_manager(&mut simulation);
    simulation.cluster.kill_node(REPLICAS[0])?;
    simulation.submit_request(build_write(0));
    simulation.run_for(300 * MILLISECOND)?;
    simulation.cluster.start_node(REPLICAS[0]);
    let expected = write_durable_block(&mut simulation)?;
    simulation.run_for(3 * SECOND)?;
    simulation.cluster.kill_node(REPLICAS[1])?;
    simulation.cluster.start_node(NodeId::Manager);
    assert!(simulation.read_block(0)? == expected);
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[..1]);
    Ok(simulation)
}

#[test]
fn eviction_of_a_member_that_has_resumed_is_not_sent_again() -> CheckResult {
    let mut simulation = assert_survivor_serves(|simulation| {
        simulation.cluster.kill_node(NodeId::Manager).unwrap()
    })?;
    assert_eq!(simulation.get_eviction_count(), 1);
    simulation.check_recovery()
}

/// A paused manager executes the first request when it resumes.
#[test]
fn replica_that_a_late_commit_has_evicted_replaces_the_dead_member() -> CheckResult {
    assert_survivor_serves(|simulation| simulation.cluster.pause_node(NodeId::Manager))?
        .check_recovery()
}
