//! Acknowledged writes that the members lose before they have synced them.

use pipevol_checker::Request;
use pipevol_manager::rules::VolumeAction;
use pipevol_protocol::{OperationError, VolumeEventKind, VolumeState};

use crate::support::*;

const WRITE_COUNT: u64 = 8;

/// Returns the disk's current image.
pub fn stall_syncs(simulation: &mut Simulation, node: NodeId) -> DiskImage {
    simulation
        .cluster
        .set_disk_faults(node, DiskFaults { stalls_syncs: true, ..Default::default() });
    simulation.cluster.get_disk(node).clone()
}

/// Returns the last content of block 0.
fn write_without_flush(simulation: &mut Simulation) -> CheckResult<Vec<u8>> {
    for _ in 0..WRITE_COUNT {
        simulation.execute_request(build_write(0))?.unwrap();
    }
    simulation.read_block(0)
}

/// A power loss keeps a random part of the unsynced writes. This one keeps none since `synced_image`.
pub fn lose_unsynced_writes(
    simulation: &mut Simulation,
    node: NodeId,
    synced_image: DiskImage,
) -> CheckResult {
    simulation.cluster.cut_power(node)?;
    simulation.cluster.restore_disk(node, synced_image)?;
    simulation.cluster.set_disk_faults(node, DiskFaults::default());
    simulation.cluster.start_node(node);
    Ok(())
}

/// Makes the controller release writes that replica 0 has not synced. Returns the content of block 0.
fn release_writes(simulation: &mut Simulation) -> CheckResult<Vec<u8>> {
    let latest = write_without_flush(simulation)?;
    simulation.submit_request(Request::Flush);
    simulation.run_for(10 * MILLISECOND)?;
    Ok(latest)
}

#[test]
fn power_loss_on_every_member_loses_no_write_even_across_a_detach() -> CheckResult {
    for is_detached in [false, true] {
        let mut simulation = start_used_volume(ClusterConfig::default())?;
        let images = REPLICAS.map(|node| (node, stall_syncs(&mut simulation, node)));
        let expected = write_without_flush(&mut simulation)?;
        simulation.submit_request(Request::Flush);
        if is_detached {
            simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Detach))?;
        }
        for (node, image) in images {
            lose_unsynced_writes(&mut simulation, node, image)?;
        }
        assert_reaches_path(RESTORATION_PATH, || {
            simulation.wait_for_event(VolumeEventKind::TakeoverCompleted)
        })?;
        simulation.run_for(SECOND)?;
        simulation.execute_command(AdminRequest::for_attach(VOLUME, None))?;
        assert_eq!(simulation.read_block(0)?, expected);
        assert_eq!(simulation.cluster.count_events(VolumeEventKind::DataLost), 0);
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn last_member_that_has_synced_a_released_write_is_not_evicted() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let image = stall_syncs(&mut simulation, REPLICAS[0]);
    let latest = release_writes(&mut simulation)?;
    REPLICAS[1..].iter().try_for_each(|node| simulation.cluster.kill_node(*node))?;
    simulation.run_for(SECOND)?;
    assert_eq!(simulation.get_eviction_count(), 1);
    lose_unsynced_writes(&mut simulation, REPLICAS[0], image)?;
    simulation.run_for(10 * SECOND)?;
    simulation.cluster.remove_all_faults();
    assert_eq!(simulation.read_block(0)?, latest);
    simulation.check_recovery()
}

#[test]
fn lost_write_revokes_only_its_export_and_keeps_the_flushed_version() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let flushed = write_durable_block(&mut simulation)?;
    let image = stall_syncs(&mut simulation, REPLICAS[0]);
    release_writes(&mut simulation)?;
    simulation.cluster.set_errors_forbidden(false);
    REPLICAS[1..].iter().try_for_each(|node| simulation.cluster.wipe_disk(*node))?;
    lose_unsynced_writes(&mut simulation, REPLICAS[0], image)?;
    simulation.start_nodes(&REPLICAS);
    simulation.wait_for_event(VolumeEventKind::DataLost)?;
    for _ in 0..2 {
        for request in [Request::Flush, build_read(0), build_write(1), Request::Flush] {
            assert_eq!(simulation.execute_request(request)?, Err(OperationError::Revoked));
        }
        simulation.cluster.kill_node(CONTROLLER)?;
        simulation.cluster.start_node(CONTROLLER);
    }
    simulation.run_for(5 * SECOND)?;
    simulation.cluster.set_errors_forbidden(true);
    let snapshot = create_attached_snapshot(&mut simulation, "after")?;
    assert_eq!(
        simulation.execute_requests(VOLUME, snapshot, &[Request::Flush, build_read(0)])?.len(),
        2
    );
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Detach))?;
    simulation.execute_command(AdminRequest::for_attach(VOLUME, None))?;
    assert_eq!(simulation.read_block(0)?, flushed);
    simulation.check_recovery()
}

#[test]
fn write_is_retained_until_members_in_two_failure_domains_have_synced_it() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    for node in &REPLICAS[1..] {
        simulation.cluster.set_rack(*node, "shared");
        simulation.cluster.restart_node(*node)?;
        simulation.run_for(5 * SECOND)?;
    }
    simulation.wait_for_members(&REPLICAS)?;
    assert_eq!(simulation.get_state(), Some(VolumeState::Degraded));
    let image = stall_syncs(&mut simulation, REPLICAS[0]);
    let expected = release_writes(&mut simulation)?;
    REPLICAS[1..].iter().try_for_each(|node| simulation.cluster.wipe_disk(*node))?;
    lose_unsynced_writes(&mut simulation, REPLICAS[0], image)?;
    simulation.start_nodes(&REPLICAS);
    simulation.wait_for_event(VolumeEventKind::TakeoverCompleted)?;
    assert_eq!(simulation.cluster.count_events(VolumeEventKind::DataLost), 0);
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

#[test]
fn write_waits_for_min_replicas() -> CheckResult {
    let volume = VolumeConfig { min_replica_count: 2, ..Default::default() };
    let mut simulation = start_empty_volume(ClusterConfig::default(), volume)?;
    simulation.reduce_members(&REPLICAS[..1])?;
    simulation.submit_request(build_write(0));
    simulation.run_for(10 * SECOND)?;
    assert_eq!(simulation.cluster.count_outstanding_requests(), 1);
    simulation.cluster.start_node(REPLICAS[1]);
    simulation.wait_for_replies()?;
    simulation.check_recovery()
}

#[test]
fn write_that_waited_for_min_replicas_succeeds_only_after_it_is_restored() -> CheckResult {
    let config = ClusterConfig { replica_node_count: 2, ..Default::default() };
    let volume = VolumeConfig {
        replica_count: 2,
        min_replica_count: 2,
        shard_count: 1,
        ..Default::default()
    };
    let mut simulation = start_empty_volume(config, volume)?;
    let image = stall_syncs(&mut simulation, REPLICAS[0]);
    write_without_flush(&mut simulation)?;
    simulation.cluster.kill_node(REPLICAS[1])?;
    simulation.submit_request(build_write(1));
    simulation.run_for(100 * MILLISECOND)?;
    simulation.cluster.pause_node(NodeId::Manager);
    lose_unsynced_writes(&mut simulation, REPLICAS[0], image)?;
    simulation.run_for(3 * SECOND)?;

    // The takeover adopts replica 1, which has the longer log. Neither has the waiting write.
    simulation.cluster.remove_all_faults();
    simulation.wait_for_event(VolumeEventKind::TakeoverCompleted)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[..2]);
    REPLICAS[..2].iter().for_each(|node| simulation.cluster.pause_node(*node));
    simulation.run_for(SECOND)?;
    assert_eq!(simulation.cluster.count_outstanding_requests(), 1);
    simulation.check_recovery()
}

#[test]
fn write_that_waited_for_min_replicas_fails_if_a_salvage_loses_it() -> CheckResult {
    let volume = VolumeConfig { min_replica_count: 2, ..Default::default() };
    let mut simulation = start_empty_volume(ClusterConfig::default(), volume)?;
    let flushed = write_durable_block(&mut simulation)?;
    simulation.reduce_members(&REPLICAS[..1])?;
    simulation.submit_request(Request::Write { offset: 0, length: BLOCK_BYTES, is_durable: true });
    simulation.run_for(2 * SECOND)?;
    simulation.cluster.kill_node(REPLICAS[0])?;
    simulation.start_nodes(&REPLICAS[1..]);
    simulation.run_for(5 * SECOND)?;
    simulation.cluster.set_errors_forbidden(false);
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Salvage))?;
    simulation.wait_for_replies()?;
    let write = simulation.cluster.list_completions().last().unwrap();
    assert_eq!(write.result, Err(OperationError::Revoked));
    replace_revoked_export(&mut simulation)?;
    assert_eq!(simulation.read_block(0)?, flushed);
    Ok(())
}

#[test]
fn controller_crash_at_any_step_of_a_restoration_loses_no_write_silently() -> CheckResult {
    let mut revoked_count = 0;
    for step_count in 0.. {
        let mut simulation = start_empty_volume(ClusterConfig::default(), VolumeConfig::default())?;
        simulation.run_for(SECOND)?;
        let images = REPLICAS.map(|node| (node, stall_syncs(&mut simulation, node)));
        let expected = write_without_flush(&mut simulation)?;
        let epoch = simulation.cluster.get_membership(VOLUME).epoch;
        for (node, image) in images {
            lose_unsynced_writes(&mut simulation, node, image)?;
        }
        while simulation.cluster.get_membership(VOLUME).epoch == epoch {
            simulation.run_for(MILLISECOND)?;
        }
        simulation.run_for(step_count * 200 * MICROSECOND)?;
        simulation.cluster.kill_node(CONTROLLER)?;
        simulation.cluster.start_node(CONTROLLER);
        simulation.cluster.set_errors_forbidden(false);
        if simulation.execute_request(Request::Flush)? != Err(OperationError::Revoked) {
            assert!(simulation.read_block(0)? == expected, "write lost at step {step_count}");
            break;
        }
        revoked_count += 1;
        assert!(revoked_count < 500, "the export is revoked long after the restoration");
    }
    assert!(revoked_count > 1);
    Ok(())
}

#[test]
fn export_survives_a_power_loss_after_a_clean_stop_or_with_one_proven_member() -> CheckResult {
    for is_clean_stop in [true, false] {
        let mut simulation = start_used_volume(ClusterConfig::default())?;
        let expected = write_without_flush(&mut simulation)?;
        simulation.cluster.kill_node(NodeId::Manager)?;
        if is_clean_stop {
            simulation.cluster.restart_node(CONTROLLER)?;
            simulation.run_for(SECOND)?;
        }
        simulation.kill_all_nodes()?;
        for node in &REPLICAS[usize::from(!is_clean_stop)..] {
            simulation.cluster.cut_power(*node)?;
        }
        simulation.cluster.remove_all_faults();
        assert_eq!(simulation.read_block(0)?, expected);
    }
    Ok(())
}

#[test]
fn forced_attach_before_the_takeover_fails_if_writes_may_be_lost() -> CheckResult {
    // The client of a Unix socket cannot follow its export to another host.
    for (transport, has_lost_power, must_fail) in [
        (Transport::Tcp, true, true),
        (Transport::Tcp, false, false),
        (Transport::UnixSocket, true, false),
    ] {
        let mut simulation = start_used_volume(ClusterConfig { transport, ..Default::default() })?;
        let expected = write_durable_block(&mut simulation)?;
        simulation.execute_request(build_write(1))?.unwrap();
        simulation.cluster.kill_node(CONTROLLER)?;
        if has_lost_power {
            REPLICAS.into_iter().try_for_each(|node| simulation.cluster.cut_power(node))?;
            simulation.start_nodes(&REPLICAS);
        }
        let attach = AdminRequest::for_attach(VOLUME, Some(OTHER_CONTROLLER));
        let result = simulation.execute_admin_request(attach)?;
        assert_eq!(result.is_err(), must_fail, "{result:?}");
        if must_fail {
            replace_revoked_export(&mut simulation)?;
        }
        assert!(simulation.read_block(0)? == expected);
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn salvage_fails_the_export_whose_client_may_have_survived() -> CheckResult {
    for restarts_controller in [false, true] {
        let mut simulation = start_used_volume(ClusterConfig::default())?;
        let old = write_durable_block(&mut simulation)?;
        simulation.reduce_members(&REPLICAS[..1])?;
        write_durable_block(&mut simulation)?;
        if restarts_controller {
            simulation.cluster.kill_node(CONTROLLER)?;
        }
        simulation.cluster.kill_node(REPLICAS[0])?;
        simulation.start_nodes(&[REPLICAS[1], REPLICAS[2], CONTROLLER]);
        simulation.run_for(10 * SECOND)?;
        simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Salvage))?;
        replace_revoked_export(&mut simulation)?;
        assert!(simulation.read_block(0)? == old);
        simulation.check_recovery()?;
    }
    Ok(())
}
