//! A copy is erased only if a current check shows that the members need none of its data.

use pipevol_api::AcceptLossRequest;
use pipevol_manager::rules::{NodeAction, VolumeAction};
use pipevol_protocol::{OperationError, Retention, VolumeEventKind};
use pipevol_store::disk::FileKind;

use crate::rebuild::damage_block;
use crate::support::*;

pub fn start_volume(replica_count: u8, replica_node_count: usize) -> CheckResult<Simulation> {
    let config = ClusterConfig { replica_node_count, ..build_in_place_config(0) };
    let volume = VolumeConfig { replica_count, shard_count: 1, ..Default::default() };
    let mut simulation = start_empty_volume(config, volume)?;
    simulation.cluster.set_errors_forbidden(false);
    Ok(simulation)
}

fn fail_data_reads(simulation: &mut Simulation, node: NodeId, data_read_error_probability: f64) {
    let faults = DiskFaults { data_read_error_probability, ..Default::default() };
    simulation.cluster.set_disk_faults(node, faults);
}

/// Drains the only copy from replica 0 to replica 1 for two minutes. Also returns block 0.
fn drain_with_read_errors(faulty: NodeId, probability: f64) -> CheckResult<(Simulation, Vec<u8>)> {
    let mut simulation = start_volume(1, 2)?;
    let expected = write_durable_block(&mut simulation)?;
    simulation.run_for(2 * SECOND)?;
    fail_data_reads(&mut simulation, faulty, probability);
    simulation.execute_command(AdminRequest::Node(REPLICAS[0], NodeAction::Drain))?;
    simulation.run_for(120 * SECOND)?;
    Ok((simulation, expected))
}

pub fn get_retention(simulation: &Simulation) -> Retention {
    simulation.cluster.get_volume_status(VOLUME).unwrap().retention.expect("a replica is kept")
}

pub fn build_acceptance(block_count: u64) -> AdminRequest {
    AdminRequest::Volume(VOLUME, VolumeAction::AcceptLoss(AcceptLossRequest { block_count }))
}

pub fn wait_for_deletion(simulation: &mut Simulation, node: NodeId) -> CheckResult {
    simulation.wait_until(200 * SECOND, "the deletion", |simulation| {
        get_store_bytes(simulation, node) == 0
    })
}

#[test]
fn drain_keeps_a_source_with_read_errors_until_it_is_read() -> CheckResult {
    let (mut simulation, expected) = drain_with_read_errors(REPLICAS[0], 1.0)?;
    assert_ne!(get_store_bytes(&simulation, REPLICAS[0]), 0);
    assert!(get_retention(&simulation).reason.contains("256 unreadable blocks"));
    fail_data_reads(&mut simulation, REPLICAS[0], 0.0);
    wait_for_deletion(&mut simulation, REPLICAS[0])?;
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

#[test]
fn operator_gives_up_unread_blocks_only_by_their_count() -> CheckResult {
    let (mut simulation, _) = drain_with_read_errors(REPLICAS[0], 1.0)?;
    let error = simulation.execute_admin_request(build_acceptance(255))?.unwrap_err();
    assert!(error.message.contains("256 unreadable blocks, not 255"), "{error}");
    simulation.execute_command(build_acceptance(256))?;
    wait_for_deletion(&mut simulation, REPLICAS[0])?;
    assert!(simulation.execute_admin_request(build_acceptance(256))?.is_err());
    Ok(())
}

#[test]
fn drain_keeps_the_source_while_the_new_copy_cannot_be_read_back() -> CheckResult {
    let (mut simulation, expected) = drain_with_read_errors(REPLICAS[1], 1.0)?;
    assert!(simulation.read_block(0)? == expected);
    assert!(get_retention(&simulation).reason.contains("fails to store or return"));
    assert_eq!(simulation.cluster.count_events(VolumeEventKind::DataLost), 0);
    Ok(())
}

#[test]
fn drain_of_a_source_with_intermittent_read_errors_finishes() -> CheckResult {
    let (mut simulation, expected) = drain_with_read_errors(REPLICAS[0], 0.5)?;
    wait_for_deletion(&mut simulation, REPLICAS[0])?;
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

#[test]
fn returning_lost_disk_restores_a_block_before_its_store_is_deleted() -> CheckResult {
    let mut simulation = start_volume(2, 3)?;
    let members = simulation.cluster.list_member_nodes(VOLUME);
    let expected = write_durable_block(&mut simulation)?;
    simulation.execute_command(AdminRequest::Node(members[0], NodeAction::Cordon))?;
    simulation.run_for(2 * SECOND)?;
    damage_block(&mut simulation, members[1], &expected);
    let image = simulation.cluster.save_disk_image(members[0]);
    simulation.cluster.wipe_disk(members[0])?;
    simulation.cluster.start_node(members[0]);
    simulation.run_for(120 * SECOND)?;
    assert_eq!(simulation.execute_request(build_read(0))?, Err(OperationError::DataLost));

    simulation.cluster.restore_disk(members[0], image)?;
    simulation.cluster.start_node(members[0]);
    wait_for_deletion(&mut simulation, members[0])?;
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

#[test]
fn full_copy_of_a_lost_mark_permits_no_erasure_after_a_controller_restart() -> CheckResult {
    let mut simulation = start_volume(2, 4)?;
    let members = simulation.cluster.list_member_nodes(VOLUME);
    let expected = write_durable_block(&mut simulation)?;
    simulation.run_for(2 * SECOND)?;
    simulation.cluster.kill_node(members[0])?;
    damage_block(&mut simulation, members[1], &expected);
    simulation.run_for(150 * SECOND)?;
    simulation.cluster.kill_node(members[1])?;
    simulation.cluster.kill_node(CONTROLLER)?;
    simulation.cluster.start_node(CONTROLLER);
    simulation.run_for(150 * SECOND)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME).len(), 2);

    simulation.cluster.start_node(members[0]);
    simulation.run_for(60 * SECOND)?;
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

#[test]
fn lower_replica_count_needs_a_new_check_while_a_replica_is_kept() -> CheckResult {
    let mut simulation = start_volume(2, 3)?;
    let members = simulation.cluster.list_member_nodes(VOLUME);
    let [lost, expected] = [write_durable_block(&mut simulation)?, simulation.read_block(200)?];
    simulation.run_for(2 * SECOND)?;
    simulation.cluster.kill_node(members[0])?;
    damage_block(&mut simulation, members[1], &lost);
    simulation.run_for(200 * SECOND)?;
    damage_block(&mut simulation, members[1], &expected);
    let update = pipevol_api::UpdateVolumeRequest { replica_count: Some(1), ..Default::default() };
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Update(update)))?;
    simulation.wait_for_members(&members[1..])?;
    assert!(simulation.read_block(200)? == expected);
    Ok(())
}

#[test]
fn replica_whose_retirement_was_delayed_is_deleted_only_after_a_new_check() -> CheckResult {
    let mut simulation = start_volume(2, 2)?;
    let expected = write_durable_block(&mut simulation)?;
    simulation.run_for(2 * SECOND)?;
    let update = pipevol_api::UpdateVolumeRequest { replica_count: Some(1), ..Default::default() };
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Update(update)))?;
    simulation.cluster.pause_node(NodeId::Manager);
    simulation.run_for(3 * SECOND)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[..2]);
    damage_block(&mut simulation, REPLICAS[0], &expected);
    simulation.cluster.start_node(NodeId::Manager);
    wait_for_deletion(&mut simulation, REPLICAS[1])?;
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

#[test]
fn target_that_stays_full_does_not_extend_the_check_for_another() -> CheckResult {
    let mut config = build_in_place_config(0);
    config.shard_limits.scrub_interval = 3600 * SECOND;
    let mut simulation =
        start_empty_volume(config, VolumeConfig { shard_count: 1, ..Default::default() })?;
    let damaged = write_durable_block(&mut simulation)?;
    simulation.run_for(2 * SECOND)?;
    simulation.reduce_members(&REPLICAS[2..])?;
    simulation.cluster.fill_disk(REPLICAS[1]);
    simulation.cluster.start_node(REPLICAS[1]);
    simulation.run_for(10 * SECOND)?;
    truncate_files(&mut simulation, FileKind::Manifest);
    simulation.cluster.start_node(REPLICAS[0]);
    assert_reaches_path("members are checked before a copy is erased", || {
        simulation.wait_until(10 * SECOND, "the report of the damage", |simulation| {
            let reason = simulation.cluster.get_volume_status(VOLUME).unwrap().reason;
            reason.is_some_and(|reason| reason.contains("is erased and rebuilt once"))
        })
    })?;
    simulation.cluster.kill_node(REPLICAS[0])?;
    simulation.run_for(100 * SECOND)?;

    damage_block(&mut simulation, REPLICAS[2], &damaged);
    simulation.cluster.start_node(REPLICAS[0]);
    simulation.run_for(30 * SECOND)?;
    assert_eq!(get_retention(&simulation).disks, [simulation.cluster.get_disk(REPLICAS[0]).id]);
    Ok(())
}

#[test]
fn accepted_loss_does_not_stop_the_rebuild_of_a_replica_that_restores_a_block() -> CheckResult {
    let mut simulation = start_volume(3, 5)?;
    let members = simulation.cluster.list_member_nodes(VOLUME);
    let expected = write_durable_block(&mut simulation)?;
    simulation.run_for(2 * SECOND)?;
    members[..2].iter().try_for_each(|node| simulation.cluster.kill_node(*node))?;
    simulation.execute_request(build_write(1))?.unwrap();
    let newer = simulation.read_block(1)?;
    simulation.run_for(2 * SECOND)?;
    [&expected, &newer].iter().for_each(|block| damage_block(&mut simulation, members[2], block));
    simulation.run_for(300 * SECOND)?;
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME).len(), 3);

    simulation.cluster.start_node(members[0]);
    simulation.wait_for_event(VolumeEventKind::RebuildStarted)?;
    simulation.execute_command(build_acceptance(2))?;
    simulation.run_for(100 * SECOND)?;
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}
