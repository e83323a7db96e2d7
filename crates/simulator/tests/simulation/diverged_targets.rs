//! A replica whose contents contradict its position does not join as it is.

use pipevol_api::UpdateVolumeRequest;
use pipevol_manager::rules::VolumeAction;
use pipevol_protocol::VolumeEventKind;

use crate::erasure::start_volume;
use crate::support::*;

/// Each call gives the stores the same identity and position. Replica 1 is then down and evicted.
fn write_block_and_evict(block: u64) -> CheckResult<Simulation> {
    evict_after_write(start_volume(2, 2)?, block)
}

fn evict_after_write(mut simulation: Simulation, block: u64) -> CheckResult<Simulation> {
    write_durable_block(&mut simulation)?;
    simulation.execute_request(build_write(block))?.expect("the write succeeds");
    simulation.run_for(10 * SECOND)?;
    simulation.cluster.kill_node(REPLICAS[1])?;
    simulation.wait_for_members(&REPLICAS[..1])?;
    Ok(simulation)
}

#[test]
fn check_of_a_target_waits_for_every_chunk_of_its_sample() -> CheckResult {
    for seed in 1..20 {
        let write_and_evict = |block| {
            let config = ClusterConfig { replica_node_count: 2, ..build_in_place_config(seed) };
            let volume = VolumeConfig { replica_count: 2, shard_count: 1, ..Default::default() };
            evict_after_write(start_empty_volume(config, volume)?, block)
        };
        let image = write_and_evict(15)?.cluster.save_disk_image(REPLICAS[1]);
        let mut simulation = write_and_evict(200)?;
        simulation.cluster.restore_disk(REPLICAS[1], image)?;
        simulation.cluster.start_node(REPLICAS[1]);
        simulation.wait_for_members(&REPLICAS[..2])?;
        simulation.cluster.check_identical_replicas(VOLUME)?;
    }
    Ok(())
}

#[test]
fn target_that_differs_outside_its_missed_writes_is_compared_in_full() -> CheckResult {
    // Block 1 is in the sample that the check reads, and block 200 is not.
    let image = write_block_and_evict(1)?.cluster.save_disk_image(REPLICAS[1]);
    let mut simulation = write_block_and_evict(200)?;
    let expected = [simulation.read_block(1)?, simulation.read_block(200)?];
    simulation.cluster.restore_disk(REPLICAS[1], image)?;
    simulation.cluster.start_node(REPLICAS[1]);
    simulation.wait_for_members(&REPLICAS[..2])?;
    simulation.cluster.kill_node(REPLICAS[0])?;
    assert!([simulation.read_block(1)?, simulation.read_block(200)?] == expected);
    Ok(())
}

/// See `journal/bugs/diverged-target-joins.md`.
#[test]
#[should_panic(expected = "the diverged store has joined")]
fn target_that_differs_only_outside_the_sample_is_compared_in_full() {
    let run_scenario = || -> CheckResult {
        // Neither block is in the sample.
        let image = write_block_and_evict(199)?.cluster.save_disk_image(REPLICAS[1]);
        let mut simulation = write_block_and_evict(200)?;
        simulation.cluster.restore_disk(REPLICAS[1], image)?;
        simulation.cluster.start_node(REPLICAS[1]);
        simulation.wait_for_members(&REPLICAS[..2])?;
        simulation.cluster.check_identical_replicas(VOLUME)
    };
    if let Err(violation) = run_scenario() {
        assert!(!violation.message.contains("differs on"), "the diverged store has joined");
    }
}

/// Each call gives the stores the same identity and position. Every replica is a member.
fn write_block_and_crash(replica_count: u8, block: u64) -> CheckResult<Simulation> {
    let mut simulation = start_volume(replica_count, replica_count.into())?;
    write_durable_block(&mut simulation)?;
    simulation.execute_request(build_write(block))?.expect("the write succeeds");
    simulation.run_for(10 * SECOND)?;
    simulation.cluster.kill_node(CONTROLLER)?;
    Ok(simulation)
}

#[test]
fn takeover_keeps_the_only_intact_member() -> CheckResult {
    // Of three replicas, one diverged store stands for a copy that was rebuilt from the other.
    for (replica_count, is_rebooted) in [(3, false), (3, true), (2, true)] {
        let image_source = write_block_and_crash(replica_count, 199)?;
        let mut simulation = write_block_and_crash(replica_count, 200)?;
        for &node in &REPLICAS[1..replica_count.into()] {
            simulation.cluster.restore_disk(node, image_source.cluster.save_disk_image(node))?;
        }
        if is_rebooted {
            simulation.cluster.cut_power(REPLICAS[0])?;
            simulation.cluster.start_node(REPLICAS[0]);
        }
        restart_nodes(&mut simulation)?;
        simulation.run_for(10 * SECOND)?;
        assert_eq!(simulation.get_eviction_count(), 0, "{replica_count} replicas, {is_rebooted}");
        // The checkers expect the last write.
        simulation.cluster.kill_node(REPLICAS[1])?;
        if replica_count == 3 {
            simulation.cluster.kill_node(REPLICAS[2])?;
        }
        simulation.wait_for_members(&REPLICAS[..1])?;
        simulation.read_block(200)?;
    }
    Ok(())
}

#[test]
fn diverged_target_stays_distrusted_after_a_controller_restart() -> CheckResult {
    let image = write_block_and_evict(1)?.cluster.save_disk_image(REPLICAS[1]);
    let mut simulation = write_block_and_evict(200)?;
    simulation.cluster.restore_disk(REPLICAS[1], image)?;
    simulation.cluster.start_node(REPLICAS[1]);
    while simulation.cluster.count_events(VolumeEventKind::RebuildFailed) == 0 {
        assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[..1]);
        simulation.run_for(MILLISECOND)?;
    }
    simulation.cluster.kill_node(CONTROLLER)?;
    simulation.cluster.start_node(CONTROLLER);
    simulation.wait_for_members(&REPLICAS[..2])?;
    // The next rebuild has compared every block without finding the divergence again.
    assert_eq!(simulation.cluster.count_events(VolumeEventKind::RebuildFailed), 1);
    simulation.cluster.check_identical_replicas(VOLUME)
}

/// Restarts the process of every replica node, and starts the controller.
fn restart_nodes(simulation: &mut Simulation) -> CheckResult {
    for node in simulation.cluster.list_replica_nodes() {
        simulation.cluster.kill_node(node)?;
        simulation.cluster.start_node(node);
    }
    simulation.cluster.start_node(CONTROLLER);
    Ok(())
}

/// Restores replica 1 with block 199 instead of block 200, and restarts every node without a reboot.
fn restart_with_diverged_member(replica_count: u8) -> CheckResult<Simulation> {
    let image = write_block_and_crash(replica_count, 199)?.cluster.save_disk_image(REPLICAS[1]);
    let mut simulation = write_block_and_crash(replica_count, 200)?;
    simulation.cluster.restore_disk(REPLICAS[1], image)?;
    restart_nodes(&mut simulation)?;
    Ok(simulation)
}

/// A comparison of the first stripe, which takes 32 scans, then lasts over 6 s.
fn delay_scans(simulation: &mut Simulation) {
    for node in simulation.cluster.list_replica_nodes() {
        let faults = NetworkFaults { store_request_delay: 200 * MILLISECOND, ..Default::default() };
        simulation.cluster.set_network_faults(node, faults);
    }
}

#[test]
fn takeover_does_not_wait_for_a_long_comparison() -> CheckResult {
    let mut simulation = write_block_and_crash(3, 200)?;
    simulation.cluster.cut_power(REPLICAS[1])?;
    simulation.cluster.start_node(REPLICAS[1]);
    restart_nodes(&mut simulation)?;
    delay_scans(&mut simulation);
    simulation.run_for(3 * SECOND)?;
    assert_eq!(simulation.cluster.count_events(VolumeEventKind::TakeoverCompleted), 2);
    assert_eq!(simulation.get_eviction_count(), 0);
    Ok(())
}

#[test]
fn writes_below_the_minimum_do_not_wait_for_a_long_comparison() -> CheckResult {
    let mut simulation = write_block_and_evict(200)?;
    let update = UpdateVolumeRequest { min_replica_count: Some(2), ..Default::default() };
    simulation.start_admin_request(AdminRequest::Volume(VOLUME, VolumeAction::Update(update)));
    simulation.run_for(SECOND)?;
    delay_scans(&mut simulation);
    simulation.cluster.start_node(REPLICAS[1]);
    simulation.wait_for_members(&REPLICAS[..2])
}

/// See `journal/bugs/diverged-target-joins.md`.
#[test]
#[should_panic(expected = "the diverged store is still a member")]
fn takeover_evicts_the_diverged_one_of_two_restarted_members() {
    let mut simulation = restart_with_diverged_member(2).unwrap();
    simulation.run_for(10 * SECOND).unwrap();
    let comparison = simulation.cluster.check_identical_replicas(VOLUME);
    comparison.expect("the diverged store is still a member");
}

/// See `journal/bugs/diverged-target-joins.md`.
#[test]
#[should_panic(expected = "the diverged store is still a member")]
fn takeover_evicts_the_diverged_one_of_three_restarted_members() {
    let mut simulation = restart_with_diverged_member(3).unwrap();
    simulation.run_for(10 * SECOND).unwrap();
    let comparison = simulation.cluster.check_identical_replicas(VOLUME);
    comparison.expect("the diverged store is still a member");
}

/// Replica 1 returns to the diverged replica 0, which lacks the write of `block`. It then serves that block alone.
fn return_to_diverged_member(block: u64) -> CheckResult {
    let start_degraded_volume = |block| {
        // A random inspection would stop at the difference between the members, before the read.
        let config = ClusterConfig {
            replica_node_count: 2,
            inspection_probability: 0.0,
            ..build_in_place_config(0)
        };
        let volume = VolumeConfig { replica_count: 2, shard_count: 1, ..Default::default() };
        evict_after_write(start_empty_volume(config, volume)?, block)
    };
    let image = start_degraded_volume(199)?.cluster.save_disk_image(REPLICAS[0]);
    let mut simulation = start_degraded_volume(block)?;
    simulation.cluster.kill_node(CONTROLLER)?;
    simulation.cluster.kill_node(REPLICAS[0])?;
    simulation.cluster.restore_disk(REPLICAS[0], image)?;
    simulation.start_nodes(&[REPLICAS[0], REPLICAS[1], CONTROLLER]);
    simulation.wait_for_members(&REPLICAS[..2])?;
    simulation.cluster.kill_node(REPLICAS[0])?;
    // The checkers expect the last write.
    simulation.read_block(block).map(drop)
}

#[test]
fn returning_intact_replica_keeps_a_block_outside_the_sample() -> CheckResult {
    return_to_diverged_member(200)
}

/// See `journal/bugs/diverged-target-joins.md`.
#[test]
#[should_panic(expected = "returned the data of write")]
fn returning_intact_replica_keeps_a_block_in_the_sample() {
    return_to_diverged_member(1).unwrap();
}
