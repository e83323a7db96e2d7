//! A replica whose contents contradict its position does not join as it is.

use pipevol_api::UpdateVolumeRequest;
use pipevol_manager::rules::VolumeAction;
use pipevol_protocol::VolumeEventKind;

use crate::erasure::start_volume;
use crate::support::*;

/// Each call gives the stores the same identity and position. Replica 1 is then down and evicted.
fn write_block_and_evict(block: u64) -> CheckResult<Simulation> {
    let mut simulation = start_volume(2, 2)?;
    write_durable_block(&mut simulation)?;
    simulation.execute_request(build_write(block))?.expect("the write succeeds");
    simulation.run_for(10 * SECOND)?;
    simulation.cluster.kill_node(REPLICAS[1])?;
    simulation.wait_for_members(&REPLICAS[..1])?;
    Ok(simulation)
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

/// Replica 1 is down, and has block 199 instead of block 200. Neither is in the sample.
fn restore_diverged_replica() -> CheckResult<Simulation> {
    let image = write_block_and_evict(199)?.cluster.save_disk_image(REPLICAS[1]);
    let mut simulation = write_block_and_evict(200)?;
    simulation.cluster.restore_disk(REPLICAS[1], image)?;
    Ok(simulation)
}

#[test]
fn target_that_differs_only_outside_the_sample_is_compared_in_full() -> CheckResult {
    let mut simulation = restore_diverged_replica()?;
    simulation.cluster.start_node(REPLICAS[1]);
    simulation.wait_for_members(&REPLICAS[..2])?;
    simulation.cluster.check_identical_replicas(VOLUME)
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
fn takeover_evicts_a_restored_member_that_contradicts_the_others() -> CheckResult {
    for (replica_count, is_rebooted) in [(2, false), (3, false), (3, true)] {
        let replicas = &REPLICAS[..replica_count.into()];
        for &restored in replicas {
            let image =
                write_block_and_crash(replica_count, 199)?.cluster.save_disk_image(restored);
            let mut simulation = write_block_and_crash(replica_count, 200)?;
            simulation.cluster.restore_disk(restored, image)?;
            for &node in replicas.iter().filter(|node| is_rebooted || **node == restored) {
                simulation.cluster.cut_power(node)?;
                simulation.cluster.start_node(node);
            }
            simulation.cluster.start_node(CONTROLLER);
            simulation.run_for(10 * SECOND)?;
            simulation.wait_for_members(replicas)?;
            assert_eq!(simulation.cluster.get_membership(VOLUME).eviction_count, 1);
            simulation.cluster.check_identical_replicas(VOLUME)?;
        }
    }
    Ok(())
}

#[test]
fn diverged_target_stays_distrusted_after_a_controller_restart() -> CheckResult {
    let mut simulation = restore_diverged_replica()?;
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

/// Restores replica 1 with block 199 instead of block 200, and restarts every node without a reboot.
fn restart_with_diverged_member(replica_count: u8) -> CheckResult<Simulation> {
    let image = write_block_and_crash(replica_count, 199)?.cluster.save_disk_image(REPLICAS[1]);
    let mut simulation = write_block_and_crash(replica_count, 200)?;
    simulation.cluster.restore_disk(REPLICAS[1], image)?;
    for &node in &REPLICAS[..replica_count.into()] {
        simulation.cluster.kill_node(node)?;
        simulation.cluster.start_node(node);
    }
    simulation.cluster.start_node(CONTROLLER);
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
fn takeover_evicts_a_diverged_member_that_reaches_its_witness() -> CheckResult {
    let mut simulation = restart_with_diverged_member(3)?;
    simulation.run_for(10 * SECOND)?;
    simulation.wait_for_members(&REPLICAS)?;
    simulation.cluster.check_identical_replicas(VOLUME)
}

#[test]
fn takeover_serves_before_a_long_comparison_finds_a_diverged_member() -> CheckResult {
    let mut simulation = restart_with_diverged_member(3)?;
    delay_scans(&mut simulation);
    simulation.run_for(3 * SECOND)?;
    assert_eq!(simulation.cluster.count_events(VolumeEventKind::TakeoverCompleted), 2);
    assert_eq!(simulation.get_eviction_count(), 0);
    simulation.run_for(60 * SECOND)?;
    simulation.wait_for_members(&REPLICAS)?;
    assert_eq!(simulation.get_eviction_count(), 1);
    simulation.cluster.check_identical_replicas(VOLUME)
}

#[test]
fn writes_below_the_minimum_do_not_wait_for_a_long_comparison() -> CheckResult {
    let start_degraded_volume = |block| -> CheckResult<_> {
        let mut simulation = write_block_and_evict(block)?;
        let update = UpdateVolumeRequest { min_replica_count: Some(2), ..Default::default() };
        simulation.start_admin_request(AdminRequest::Volume(VOLUME, VolumeAction::Update(update)));
        simulation.run_for(SECOND)?;
        Ok(simulation)
    };
    let image = start_degraded_volume(199)?.cluster.save_disk_image(REPLICAS[1]);
    let mut simulation = start_degraded_volume(200)?;
    simulation.cluster.restore_disk(REPLICAS[1], image)?;
    delay_scans(&mut simulation);
    simulation.cluster.start_node(REPLICAS[1]);
    simulation.wait_for_members(&REPLICAS[..2])?;
    assert_eq!(simulation.cluster.count_events(VolumeEventKind::RebuildFailed), 0);
    simulation.run_for(60 * SECOND)?;
    simulation.wait_for_members(&REPLICAS[..2])?;
    assert_eq!(simulation.get_eviction_count(), 2);
    simulation.cluster.check_identical_replicas(VOLUME)
}

/// See `journal/bug-diverged-target-joins.md`.
#[test]
#[should_panic(expected = "the diverged store is still a member")]
fn takeover_evicts_the_diverged_one_of_two_restarted_members() {
    let mut simulation = restart_with_diverged_member(2).unwrap();
    simulation.run_for(10 * SECOND).unwrap();
    let comparison = simulation.cluster.check_identical_replicas(VOLUME);
    comparison.expect("the diverged store is still a member");
}
