//! No lost mark replaces data until an operator accepts the loss.

use pipevol_checker::Request;
use pipevol_manager::rules::{SnapshotAction, VolumeAction};
use pipevol_protocol::{OperationError, Output, VolumeState};
use pipevol_store::disk::FileKind;

use crate::erasure::{build_acceptance, get_retention, start_volume};
use crate::rebuild::damage_block;
use crate::support::*;

/// Stops `damaged_node`, the only member, and returns block 0 after a salvage from the kept replicas.
fn salvage_block(simulation: &mut Simulation, damaged_node: NodeId) -> CheckResult<Vec<u8>> {
    assert_eq!(simulation.cluster.list_member_nodes(VOLUME), [damaged_node]);
    assert_eq!(simulation.execute_request(build_read(0))?, Err(OperationError::DataLost));
    simulation.cluster.kill_node(damaged_node)?;
    simulation.run_for(5 * SECOND)?;
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Salvage))?;
    simulation.restore_export(VOLUME)?;
    simulation.read_block(0)
}

/// Cuts the power after only replica 0 has synced a write of `block`.
fn interrupt_write(simulation: &mut Simulation, block: u64) -> CheckResult {
    simulation.run_for(2 * SECOND)?;
    REPLICAS[1..].iter().for_each(|node| simulation.cluster.pause_node(*node));
    let offset = block * BLOCK_BYTES;
    simulation.submit_request(Request::Write { offset, length: BLOCK_BYTES, is_durable: true });
    // Without a manager, the paused members are not evicted.
    simulation.cluster.pause_node(NodeId::Manager);
    simulation.run_for(60 * SECOND)?;
    simulation.cut_all_power()
}

#[test]
fn rebuild_keeps_the_blocks_of_a_range_whose_index_the_source_has_lost() -> CheckResult {
    for accepts_loss in [false, true] {
        let mut simulation = start_volume(2, 2)?;
        let expected = write_durable_block(&mut simulation)?;
        simulation.cluster.kill_node(REPLICAS[1])?;
        simulation.execute_request(build_write(1))?.unwrap();
        simulation.run_for(60 * SECOND)?;
        simulation.cluster.kill_node(REPLICAS[0])?;
        truncate_files(&mut simulation, FileKind::Index);
        simulation.cluster.remove_all_faults();
        simulation.run_for(60 * SECOND)?;
        if accepts_loss {
            let loss = get_retention(&simulation).loss.unwrap();
            simulation.execute_command(build_acceptance(loss.block_count))?;
            simulation.wait_for_members(&REPLICAS[..2])?;
        } else {
            assert!(salvage_block(&mut simulation, REPLICAS[0])? == expected);
        }
    }
    Ok(())
}

#[test]
fn takeover_keeps_the_flushed_version_of_a_block_that_its_source_cannot_read() -> CheckResult {
    for kind in [FileKind::Segment, FileKind::Index] {
        let mut simulation = start_volume(3, 3)?;
        let expected = write_durable_block(&mut simulation)?;
        interrupt_write(&mut simulation, 0)?;
        truncate_files(&mut simulation, kind);
        simulation.cluster.remove_all_faults();
        simulation.run_for(120 * SECOND)?;
        simulation.restore_export(VOLUME)?;
        assert!(salvage_block(&mut simulation, REPLICAS[0])? == expected, "{kind:?}");
    }
    Ok(())
}

#[test]
fn takeover_replaces_a_damaged_store_from_two_sources_with_different_bad_blocks() -> CheckResult {
    let mut simulation = start_empty_volume(build_in_place_config(0), VolumeConfig::default())?;
    simulation.cluster.set_errors_forbidden(false);
    let expected = [write_durable_block(&mut simulation)?, simulation.read_block(1)?];
    // The second shard then needs replica 0.
    interrupt_write(&mut simulation, 256)?;
    truncate_files(&mut simulation, FileKind::Manifest);
    damage_block(&mut simulation, REPLICAS[1], &expected[0]);
    damage_block(&mut simulation, REPLICAS[2], &expected[1]);
    simulation.cluster.remove_all_faults();
    simulation.run_for(10 * SECOND)?;
    assert_eq!(simulation.get_state(), Some(VolumeState::Healthy));
    simulation.restore_export(VOLUME)?;
    assert!([simulation.read_block(0)?, simulation.read_block(1)?] == expected);
    Ok(())
}

#[test]
fn bad_block_on_the_only_member_does_not_time_out_a_write_below_the_minimum() -> CheckResult {
    let mut simulation = start_volume(2, 2)?;
    let update =
        pipevol_api::UpdateVolumeRequest { min_replica_count: Some(2), ..Default::default() };
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Update(update)))?;
    let damaged = write_durable_block(&mut simulation)?;
    simulation.run_for(2 * SECOND)?;
    damage_block(&mut simulation, REPLICAS[0], &damaged);
    simulation.cluster.wipe_disk(REPLICAS[1])?;
    simulation.cluster.start_node(REPLICAS[1]);
    let started_at = simulation.cluster.get_time();
    simulation.execute_request(build_write(1))?.expect("the write succeeds");
    let duration = simulation.cluster.get_time() - started_at;
    assert!(duration < 15 * SECOND, "the write took {duration:?}");
    Ok(())
}

#[test]
fn replacement_does_not_repeat_the_retries_of_the_rebuilds_that_have_stopped() -> CheckResult {
    let mut simulation = start_volume(3, 4)?;
    write_durable_block(&mut simulation)?;
    let members = simulation.cluster.list_member_nodes(VOLUME);
    members[1..].iter().try_for_each(|node| simulation.cluster.kill_node(*node))?;
    let damaged = write_durable_block(&mut simulation)?;
    simulation.run_for(2 * SECOND)?;
    damage_block(&mut simulation, members[0], &damaged);
    simulation.cluster.remove_all_faults();
    simulation.run_for(35 * SECOND)?;
    simulation.wait_until(120 * SECOND, "a replacement", |simulation| {
        simulation.cluster.get_volume_status(VOLUME).unwrap().replicas.len() == 4
    })?;
    simulation.run_for(15 * SECOND)?;
    let new_members = simulation.cluster.list_member_nodes(VOLUME);
    assert_eq!(new_members.len(), 2, "the replacement has not joined");
    assert!(!new_members.iter().any(|node| members[1..].contains(node)));
    Ok(())
}

#[test]
fn rebuild_does_not_retry_a_block_whose_loss_is_accepted() -> CheckResult {
    let mut simulation = start_volume(2, 2)?;
    write_durable_block(&mut simulation)?;
    simulation.cluster.kill_node(REPLICAS[1])?;
    let damaged = write_durable_block(&mut simulation)?;
    simulation.run_for(2 * SECOND)?;
    damage_block(&mut simulation, REPLICAS[0], &damaged);
    simulation.cluster.start_node(REPLICAS[1]);
    simulation.run_for(60 * SECOND)?;
    simulation.execute_command(build_acceptance(1))?;
    simulation.wait_for_members(&REPLICAS[..2])
}

/// A store marks a repaired snapshot version as lost, without a checksum, when it loses the index below it.
/// The stale replica has every change of that range, so the mark is all that its rebuild would copy.
#[test]
fn rebuild_keeps_a_version_that_its_source_has_marked_as_lost_without_a_checksum() -> CheckResult {
    let mut simulation = start_volume(3, 3)?;
    let expected = write_durable_block(&mut simulation)?;
    let view = create_attached_snapshot(&mut simulation, "old")?;
    simulation.run_for(60 * SECOND)?;
    simulation.cluster.kill_node(REPLICAS[2])?;
    simulation.wait_for_members(&REPLICAS[..2])?;
    damage_block(&mut simulation, REPLICAS[0], &expected);
    simulation.execute_command(AdminRequest::Verify(VOLUME))?;
    simulation.cluster.kill_node(REPLICAS[1])?;
    simulation.wait_for_members(&REPLICAS[..1])?;
    simulation.cluster.kill_node(REPLICAS[0])?;
    truncate_files(&mut simulation, FileKind::Index);
    simulation.cluster.start_node(REPLICAS[0]);
    simulation.run_for(60 * SECOND)?;
    // The rebuild must now compare the versions of this block.
    simulation.execute_request(build_write(0))?.unwrap();
    simulation.cluster.start_node(REPLICAS[2]);
    simulation.run_for(60 * SECOND)?;
    simulation.cluster.kill_node(REPLICAS[0])?;
    simulation.run_for(5 * SECOND)?;
    if simulation.cluster.list_member_nodes(VOLUME) == REPLICAS[..1] {
        simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Salvage))?;
    }
    let results = simulation.execute_requests(VOLUME, view, &[build_read(0)])?;
    assert!(matches!(&results[..], [Ok(Output::Data(buffers))] if buffers.concat() == expected));
    Ok(())
}

#[test]
fn collected_version_of_a_block_that_only_an_old_snapshot_has_lost_keeps_no_replica() -> CheckResult
{
    let mut simulation = start_volume(2, 2)?;
    let damaged = write_durable_block(&mut simulation)?;
    simulation.execute_snapshot_action("old", SnapshotAction::Create)?;
    simulation.run_for(2 * SECOND)?;
    REPLICAS[..2].iter().for_each(|node| damage_block(&mut simulation, *node, &damaged));
    write_durable_block(&mut simulation)?;
    // This copy gives replica 1 a lost mark, and a later one gives it to replica 0.
    for index in [1, 0] {
        simulation.cluster.wipe_disk(REPLICAS[index])?;
        simulation.cluster.start_node(REPLICAS[index]);
        simulation.run_for(60 * SECOND)?;
        simulation.wait_for_members(&REPLICAS[..2])?;
    }
    simulation.execute_snapshot_action("new", SnapshotAction::Create)?;
    simulation.cluster.kill_node(REPLICAS[1])?;
    write_durable_block(&mut simulation)?;
    simulation.execute_snapshot_action("new", SnapshotAction::Delete)?;
    simulation.cluster.start_node(REPLICAS[1]);
    simulation.run_for(60 * SECOND)?;
    simulation.wait_for_members(&REPLICAS[..2])
}

/// Rebuilds replica 1 during read errors on replica 0, which dies 20 s after they end, and reads block 0.
/// With `restarts_controller`, a takeover precedes the end of the errors.
fn check_repair_after_read_errors(restarts_controller: bool) -> CheckResult {
    let mut config = ClusterConfig { replica_node_count: 2, ..build_in_place_config(0) };
    config.shard_limits.scrub_interval = 3600 * SECOND;
    let volume = VolumeConfig {
        replica_count: 2,
        min_replica_count: 2,
        shard_count: 1,
        ..Default::default()
    };
    let mut simulation = start_empty_volume(config, volume)?;
    let expected = write_durable_block(&mut simulation)?;
    simulation.run_for(2 * SECOND)?;
    let faults = DiskFaults { data_read_error_probability: 1.0, ..Default::default() };
    simulation.cluster.set_disk_faults(REPLICAS[0], faults);
    simulation.cluster.wipe_disk(REPLICAS[1])?;
    simulation.cluster.start_node(REPLICAS[1]);
    simulation.run_for(20 * SECOND)?;
    simulation.wait_for_members(&REPLICAS[..2])?;
    if restarts_controller {
        simulation.cluster.kill_node(CONTROLLER)?;
        simulation.cluster.start_node(CONTROLLER);
        simulation.run_for(2 * SECOND)?;
    }
    simulation.cluster.set_disk_faults(REPLICAS[0], DiskFaults::default());
    simulation.run_for(20 * SECOND)?;
    simulation.cluster.kill_node(REPLICAS[0])?;
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

#[test]
fn lost_marks_of_a_rebuild_are_repaired_soon_after_the_read_errors_of_its_source_end() -> CheckResult
{
    check_repair_after_read_errors(false)
}

#[test]
fn lost_marks_of_a_rebuild_are_repaired_after_a_takeover_during_the_read_errors() -> CheckResult {
    check_repair_after_read_errors(true)
}

#[test]
#[should_panic(expected = "returned Err(DataLost)")]
fn flushed_block_is_readable_after_a_power_loss_and_index_damage_on_one_member() {
    let run_scenario = || {
        let mut simulation = start_volume(3, 3)?;
        write_durable_block(&mut simulation)?;
        interrupt_write(&mut simulation, 1)?;
        truncate_files(&mut simulation, FileKind::Index);
        simulation.cluster.remove_all_faults();
        simulation.run_for(120 * SECOND)?;
        simulation.restore_export(VOLUME)?;
        simulation.read_block(0)
    };
    run_scenario().unwrap();
}
