//! A backup or an unmarked copy of the metadata must neither promote a stale replica nor repeat a
//! request that has completed since.

use std::time::Instant;

use pipevol_api::{AttachRequest, UpdateVolumeRequest, VolumeInfo};
use pipevol_manager::rules::{
    Manager, NodeAction, Records, SnapshotAction, VolumeAction, prepare_restored_records,
};
use pipevol_protocol::{
    OperationError, Output, SnapshotId, View, VolumeEventKind, VolumeId, VolumeState,
};
use pipevol_store::disk::FileKind;
use rand::prelude::*;

use crate::support::*;

pub fn back_up_metadata(simulation: &Simulation) -> Records {
    prepare_restored_records(simulation.cluster.get_metadata().clone()).unwrap()
}

pub fn call_manager<T>(
    simulation: &mut Simulation,
    call: impl Fn(&mut Manager, Instant) -> T,
) -> CheckResult<T> {
    let mut result = None;
    simulation.wait_until(SECOND, "the manager", |simulation| {
        result = simulation.cluster.call_manager(&call);
        result.is_some()
    })?;
    Ok(result.unwrap())
}

fn describe_volume(simulation: &mut Simulation, volume: VolumeId) -> CheckResult<VolumeInfo> {
    call_manager(simulation, |manager, _| {
        manager.get_volume(&format!("volume-{}", volume.0)).unwrap()
    })
}

/// Asserts that no volume stays in recovery mode.
pub fn recover_metadata(simulation: &mut Simulation, accepts_losses: bool) -> CheckResult {
    simulation.run_for(SECOND)?;
    simulation.execute_command(AdminRequest::RecoverMetadata { accepts_losses })?;
    simulation.run_for(2 * SECOND)?;
    assert_eq!(call_manager(simulation, |manager, _| manager.count_recovering_volumes())?, 0);
    Ok(())
}

fn restart_from_metadata(
    simulation: &mut Simulation,
    records: Records,
    is_controller_alive: bool,
) -> CheckResult {
    if !is_controller_alive {
        simulation.kill_all_nodes()?;
    }
    simulation.cluster.restore_metadata(records)?;
    simulation.cluster.remove_all_faults();
    Ok(())
}

/// Asserts that no takeover completes, even after a recovery that accepts no loss.
pub fn assert_waits_for_node(
    simulation: &mut Simulation,
    volume: VolumeId,
    node: NodeId,
) -> CheckResult {
    let watermarks = simulation.cluster.get_membership(volume).watermarks;
    simulation.run_for(6 * SECOND)?;
    simulation.execute_command(AdminRequest::RecoverMetadata { accepts_losses: false })?;
    let completion_count = simulation.cluster.list_completions().len();
    if let Some(client) = simulation.find_client(volume, View::Head) {
        simulation.cluster.submit_request(&client, build_read(0));
    }
    simulation.run_for(10 * SECOND)?;
    assert_eq!(simulation.cluster.list_completions().len(), completion_count);
    let VolumeInfo { state, reason, .. } = describe_volume(simulation, volume)?;
    assert!(
        reason.as_ref().is_some_and(
            |reason| reason.contains("recovery mode") && reason.contains(&node.to_string())
        ),
        "{reason:?}"
    );
    assert_eq!(
        (state, simulation.cluster.get_membership(volume).watermarks),
        (VolumeState::Unavailable, watermarks)
    );
    Ok(())
}

#[test]
fn takeover_after_a_metadata_restore_waits_for_every_replica() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let backup = back_up_metadata(&simulation);
    simulation.reduce_members(&REPLICAS[2..])?;
    let expected = write_durable_block(&mut simulation)?;
    simulation.kill_all_nodes()?;
    simulation.cluster.restore_metadata(backup)?;
    // The backup lists both stale replicas as members, and both prove a process crash.
    simulation.start_nodes(&[REPLICAS[0], REPLICAS[1], NodeId::Manager, CONTROLLER]);
    assert_waits_for_node(&mut simulation, VOLUME, REPLICAS[2])?;
    simulation.cluster.start_node(REPLICAS[2]);
    recover_metadata(&mut simulation, false)?;
    assert_eq!(simulation.read_block(0)?, expected);
    simulation.check_recovery()
}

/// Restarts the cluster from an unmarked copy of the metadata, without its newest replica. The
/// volume must wait for that replica, also after `controller` and the manager have restarted.
fn assert_old_metadata_is_detected(
    mut simulation: Simulation,
    copy: Records,
    controller: NodeId,
) -> CheckResult {
    let is_restored = copy.keys().any(|key| key.starts_with("recoveries/"));
    simulation.reduce_members(&REPLICAS[2..])?;
    let expected = write_durable_block(&mut simulation)?;
    simulation.kill_all_nodes()?;
    simulation.cluster.restore_metadata(copy)?;
    simulation.start_nodes(&[REPLICAS[0], REPLICAS[1], NodeId::Manager, controller]);
    simulation.run_for(SECOND)?;
    simulation.start_admin_request(AdminRequest::for_attach(VOLUME, Some(controller)));
    for _ in 0..2 {
        assert_waits_for_node(&mut simulation, VOLUME, REPLICAS[2])?;
        for node in [controller, NodeId::Manager] {
            simulation.cluster.kill_node(node)?;
            simulation.cluster.start_node(node);
        }
    }
    simulation.cluster.start_node(REPLICAS[2]);
    if is_restored {
        recover_metadata(&mut simulation, false)?;
    }
    simulation.run_for(5 * SECOND)?;
    simulation.execute_command(AdminRequest::for_attach(VOLUME, Some(controller)))?;
    assert_eq!(simulation.read_block(0)?, expected);
    simulation.check_recovery()
}

#[test]
fn controller_node_detects_an_unmarked_copy_of_old_metadata() -> CheckResult {
    let simulation = start_used_volume(ClusterConfig::default())?;
    let copy = simulation.cluster.get_metadata().clone();
    assert_old_metadata_is_detected(simulation, copy, CONTROLLER)
}

#[test]
fn higher_fence_exposes_an_unmarked_copy_of_old_metadata() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let copy = simulation.cluster.get_metadata().clone();
    simulation.cluster.restart_node(CONTROLLER)?;
    simulation.wait_for_event(VolumeEventKind::TakeoverCompleted)?;
    assert_old_metadata_is_detected(simulation, copy, OTHER_CONTROLLER)
}

#[test]
fn newer_non_member_exposes_an_unmarked_copy_of_old_metadata() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.reduce_members(&REPLICAS[..1])?;
    let copy = simulation.cluster.get_metadata().clone();
    simulation.check_recovery()?;
    simulation.reduce_members(&REPLICAS[1..])?;
    simulation.write_stripes(2)?;
    assert_old_metadata_is_detected(simulation, copy, OTHER_CONTROLLER)
}

#[test]
fn rebuilding_member_exposes_an_unmarked_copy_of_old_metadata() -> CheckResult {
    let mut simulation = start_used_volume(build_small_config(0))?;
    let copy = simulation.cluster.get_metadata().clone();
    simulation.reduce_members(&REPLICAS[1..])?;
    simulation.write_stripes(2)?;
    start_partial_rebuild(&mut simulation)?;
    assert_old_metadata_is_detected(simulation, copy, OTHER_CONTROLLER)
}

#[test]
fn member_that_outlived_another_exposes_an_unmarked_copy_of_old_metadata() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let copy = simulation.cluster.get_metadata().clone();
    simulation.reduce_members(&REPLICAS[1..])?;
    assert_old_metadata_is_detected(simulation, copy, OTHER_CONTROLLER)
}

#[test]
fn damage_to_the_newest_member_of_a_backup_rolls_nothing_back() -> CheckResult {
    assert_damage_rolls_nothing_back(|copy| prepare_restored_records(copy).unwrap(), CONTROLLER)
}

#[test]
fn damage_to_the_newest_member_of_an_unmarked_copy_rolls_nothing_back() -> CheckResult {
    assert_damage_rolls_nothing_back(|copy| copy, OTHER_CONTROLLER)
}

fn assert_damage_rolls_nothing_back(
    prepare: fn(Records) -> Records,
    controller: NodeId,
) -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let backup = prepare(simulation.cluster.get_metadata().clone());
    simulation.reduce_members(&REPLICAS[..1])?;
    write_durable_block(&mut simulation)?;
    simulation.kill_all_nodes()?;
    truncate_files(&mut simulation, FileKind::Segment);
    simulation.cluster.restore_metadata(backup)?;
    simulation.start_nodes(&REPLICAS);
    simulation.start_nodes(&[NodeId::Manager, controller, OTHER_CONTROLLER]);
    simulation.cluster.set_errors_forbidden(false);
    recover_metadata(&mut simulation, false)?;
    if controller != CONTROLLER {
        simulation.start_admin_request(AdminRequest::for_attach(VOLUME, Some(controller)));
    }
    // The stale replicas are kept until an operator gives up the blocks.
    simulation.wait_until(59 * SECOND, "the takeover", |simulation| {
        simulation
            .cluster
            .get_volume_status(VOLUME)
            .is_some_and(|status| status.retention.is_some())
    })?;
    assert_eq!(simulation.execute_request(build_read(0))?, Err(OperationError::DataLost));
    let loss = crate::erasure::get_retention(&simulation).loss.unwrap();
    simulation.execute_command(crate::erasure::build_acceptance(loss.block_count))?;
    // A rebuild retries unreadable blocks for 30 s before it marks them as lost.
    simulation.wait_until(59 * SECOND, "the rebuilds", |simulation| {
        simulation.get_state() == Some(VolumeState::Healthy)
    })?;
    assert_eq!(simulation.execute_request(build_read(0))?, Err(OperationError::DataLost));
    Ok(())
}

#[test]
fn salvage_after_a_metadata_restore_keeps_no_incomplete_snapshot() -> CheckResult {
    let mut simulation = start_used_volume(build_small_config(0))?;
    let backup = back_up_metadata(&simulation);
    simulation.reduce_members(&REPLICAS[1..])?;
    simulation.write_stripes(2)?;
    simulation.execute_snapshot_action("incomplete", SnapshotAction::Create)?;
    start_partial_rebuild(&mut simulation)?;
    simulation.kill_all_nodes()?;
    simulation.cluster.restore_metadata(backup)?;
    simulation.start_nodes(&[REPLICAS[0], NodeId::Manager, CONTROLLER]);
    simulation.cluster.start_node(OTHER_CONTROLLER);
    recover_metadata(&mut simulation, true)?;
    simulation.run_for(5 * SECOND)?;
    assert_eq!(simulation.cluster.count_events(VolumeEventKind::VolumeSalvaged), 1);
    assert_eq!(simulation.cluster.get_volume_status(VOLUME).unwrap().snapshots, []);
    Ok(())
}

/// Executes `request`, and returns the first version of the metadata that follows it.
fn copy_metadata_during(
    simulation: &mut Simulation,
    request: AdminRequest,
) -> CheckResult<Records> {
    simulation.run_for(2 * SECOND)?;
    let previous = simulation.cluster.get_metadata().clone();
    let membership = simulation.cluster.get_membership(VOLUME);
    let deadline = simulation.cluster.get_time() + SECOND;
    let is_intent = matches!(request, AdminRequest::Snapshot(..));
    simulation.start_admin_request(request);
    while *simulation.cluster.get_metadata() == previous {
        assert!(simulation.cluster.get_time() < deadline, "the request was not recorded");
        simulation.run_for(10 * MICROSECOND)?;
    }
    let copy = simulation.cluster.get_metadata().clone();
    assert_eq!(simulation.cluster.get_membership(VOLUME), membership);
    assert_eq!(copy[&format!("volumes/{VOLUME}")].contains(r#""intents":[{"#), is_intent);
    simulation.run_for(5 * SECOND)?;
    assert_ne!(simulation.cluster.get_membership(VOLUME), membership);
    Ok(copy)
}

fn restart_from_copy(
    simulation: &mut Simulation,
    copy: Records,
    controller: NodeId,
) -> CheckResult {
    simulation.kill_all_nodes()?;
    simulation.cluster.restore_metadata(copy)?;
    simulation.start_nodes(&REPLICAS);
    simulation.start_nodes(&[NodeId::Manager, controller]);
    simulation.run_for(20 * SECOND)?;
    simulation.execute_command(AdminRequest::for_attach(VOLUME, Some(controller)))
}

#[test]
fn revert_that_is_pending_in_old_metadata_is_not_repeated() -> CheckResult {
    for controller in [CONTROLLER, OTHER_CONTROLLER] {
        let mut simulation = start_used_volume(ClusterConfig::default())?;
        simulation.execute_snapshot_action("old", SnapshotAction::Create)?;
        simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Detach))?;
        let revert = AdminRequest::Snapshot(VOLUME, "old".into(), SnapshotAction::Revert);
        let copy = copy_metadata_during(&mut simulation, revert)?;
        simulation.execute_command(AdminRequest::for_attach(VOLUME, Some(CONTROLLER)))?;
        let expected = write_durable_block(&mut simulation)?;
        restart_from_copy(&mut simulation, copy, controller)?;
        assert!(simulation.read_block(0)? == expected, "the revert erased a later write");
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn snapshot_that_is_pending_in_old_metadata_keeps_its_contents() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let expected = write_durable_block(&mut simulation)?;
    let creation = AdminRequest::Snapshot(VOLUME, "old".into(), SnapshotAction::Create);
    let copy = copy_metadata_during(&mut simulation, creation)?;
    let snapshot = SnapshotId(simulation.cluster.get_membership(VOLUME).completed_intent.0);
    write_durable_block(&mut simulation)?;
    restart_from_copy(&mut simulation, copy, CONTROLLER)?;
    simulation.execute_snapshot_action("old", SnapshotAction::Attach(AttachRequest::default()))?;
    let results =
        simulation.execute_requests(VOLUME, View::Snapshot(snapshot), &[build_read(0)])?;
    assert!(matches!(&results[..], [Ok(Output::Data(data))] if data.concat() == expected));
    simulation.check_recovery()
}

#[test]
fn salvage_that_was_pending_at_a_copy_of_the_metadata_is_not_repeated() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.reduce_members(&REPLICAS[2..])?;
    simulation.cluster.kill_node(REPLICAS[2])?;
    simulation.start_nodes(&REPLICAS[..2]);
    simulation.run_for(5 * SECOND)?;
    let salvage = AdminRequest::Volume(VOLUME, VolumeAction::Salvage);
    let copy = copy_metadata_during(&mut simulation, salvage)?;
    simulation.wait_for_members(&REPLICAS[..2])?;
    replace_revoked_export(&mut simulation)?;
    simulation.reduce_members(&REPLICAS[1..2])?;
    write_durable_block(&mut simulation)?;
    simulation.kill_all_nodes()?;
    simulation.cluster.restore_metadata(copy)?;
    let salvage_count = simulation.cluster.count_events(VolumeEventKind::VolumeSalvaged);
    simulation.start_nodes(&[REPLICAS[0], NodeId::Manager, CONTROLLER]);
    simulation.run_for(10 * SECOND)?;
    assert_eq!(simulation.cluster.count_events(VolumeEventKind::VolumeSalvaged), salvage_count);
    assert_waits_for_node(&mut simulation, VOLUME, REPLICAS[1])
}

#[test]
fn old_metadata_reuses_no_intent_id_of_a_running_controller() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let copy = simulation.cluster.get_metadata().clone();
    for action in [SnapshotAction::Create, SnapshotAction::Delete] {
        simulation.execute_snapshot_action("deleted", action)?;
    }
    let completed_intent = simulation.cluster.get_membership(VOLUME).completed_intent;
    simulation.cluster.restore_metadata(copy)?;
    simulation.cluster.start_node(NodeId::Manager);
    simulation.execute_snapshot_action("new", SnapshotAction::Create)?;
    let snapshots = simulation.cluster.get_volume_status(VOLUME).unwrap().snapshots;
    assert!(matches!(snapshots[..], [SnapshotId(id)] if id > completed_intent.0), "{snapshots:?}");
    simulation.check_recovery()
}

fn drain_node(simulation: &mut Simulation, node: NodeId) -> CheckResult {
    simulation.execute_command(AdminRequest::Node(node, NodeAction::Drain))?;
    simulation.wait_until(30 * SECOND, "the drain", |simulation| {
        simulation.cluster.get_disk(node).files.list_directories().is_empty()
    })
}

#[test]
fn replica_that_moved_after_a_backup_is_adopted() -> CheckResult {
    for is_controller_alive in [false, true] {
        let (mut simulation, old_node, _) = start_volume_with_spare()?;
        let backup = back_up_metadata(&simulation);
        drain_node(&mut simulation, old_node)?;
        let expected = write_durable_block(&mut simulation)?;
        restart_from_metadata(&mut simulation, backup, is_controller_alive)?;
        recover_metadata(&mut simulation, false)?;
        assert!(simulation.read_block(0)? == expected);
        simulation.execute_snapshot_action("new", SnapshotAction::Create)?;
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn replica_that_was_placed_after_an_unmarked_copy_prevents_a_promotion() -> CheckResult {
    let config = ClusterConfig { replica_node_count: 6, ..Default::default() };
    let mut simulation = start_used_volume(config)?;
    let copy = simulation.cluster.get_metadata().clone();
    let old_members = simulation.cluster.list_member_nodes(VOLUME);
    // None of the old members keeps a newer store: one stops, and the others are emptied.
    simulation.cluster.kill_node(old_members[0])?;
    simulation.execute_command(AdminRequest::Node(old_members[0], NodeAction::Drain))?;
    old_members[1..].iter().try_for_each(|node| drain_node(&mut simulation, *node))?;
    let expected = write_durable_block(&mut simulation)?;
    simulation.kill_all_nodes()?;
    simulation.cluster.restore_metadata(copy)?;
    simulation.start_nodes(&old_members);
    simulation.start_nodes(&[NodeId::Manager, OTHER_CONTROLLER]);
    simulation.run_for(SECOND)?;
    simulation.start_admin_request(AdminRequest::for_attach(VOLUME, Some(OTHER_CONTROLLER)));
    simulation.run_for(20 * SECOND)?;
    simulation.start_nodes(&simulation.cluster.list_replica_nodes());
    simulation.run_for(10 * SECOND)?;
    simulation.execute_command(AdminRequest::for_attach(VOLUME, Some(OTHER_CONTROLLER)))?;
    assert!(simulation.read_block(0)? == expected, "a stale replica was promoted");
    simulation.check_recovery()
}

#[test]
fn clone_that_is_pending_in_old_metadata_is_not_created_again() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let request = prepare_clone(&mut simulation)?;
    let copy = copy_metadata_during(&mut simulation, request)?;
    let update = UpdateVolumeRequest { replica_count: Some(2), ..Default::default() };
    simulation.execute_command(AdminRequest::Volume(CLONE, VolumeAction::Update(update)))?;
    simulation.run_for(5 * SECOND)?;
    simulation.execute_command(AdminRequest::for_attach(CLONE, Some(CONTROLLER)))?;
    simulation.execute_requests(CLONE, View::Head, &[build_write(0)])?;

    // A new store of the clone would start at the source's position, and outrank the others.
    simulation.run_requests(100)?;
    let expected = simulation.execute_requests(CLONE, View::Head, &[build_read(0)])?;
    restart_from_copy(&mut simulation, copy, CONTROLLER)?;
    simulation.cluster.start_node(OTHER_CONTROLLER);
    simulation.run_for(5 * SECOND)?;
    simulation.execute_command(AdminRequest::for_attach(CLONE, Some(CONTROLLER)))?;
    assert!(simulation.execute_requests(CLONE, View::Head, &[build_read(0)])? == expected);
    simulation.check_recovery()
}

#[test]
fn takeover_waits_for_a_disk_that_was_lost_in_a_backup_and_returned() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let image = simulation.cluster.get_disk(REPLICAS[2]).clone();
    simulation.execute_command(AdminRequest::Node(REPLICAS[2], NodeAction::Cordon))?;
    simulation.cluster.wipe_disk(REPLICAS[2])?;
    simulation.cluster.start_node(REPLICAS[2]);
    simulation.run_for(5 * SECOND)?;
    let backup = back_up_metadata(&simulation);
    simulation.cluster.restore_disk(REPLICAS[2], image)?;
    simulation.cluster.start_node(REPLICAS[2]);
    simulation.wait_for_members(&REPLICAS)?;
    assert_old_metadata_is_detected(simulation, backup, CONTROLLER)
}

/// Starts a volume with one replica, and returns its node and the spare node.
fn start_volume_with_spare() -> CheckResult<(Simulation, NodeId, NodeId)> {
    let config = ClusterConfig { replica_node_count: 2, ..Default::default() };
    let simulation =
        start_empty_volume(config, VolumeConfig { replica_count: 1, ..Default::default() })?;
    let node = simulation.cluster.list_member_nodes(VOLUME)[0];
    Ok((simulation, node, REPLICAS[usize::from(node == REPLICAS[0])]))
}

/// Adds a second replica, and stops the first, on `old_node`, before the returned write.
fn write_on_spare(simulation: &mut Simulation, old_node: NodeId) -> CheckResult<Vec<u8>> {
    let update = UpdateVolumeRequest { replica_count: Some(2), ..Default::default() };
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Update(update)))?;
    simulation.wait_for_members(&REPLICAS[..2])?;
    simulation.cluster.kill_node(old_node)?;
    write_durable_block(simulation)
}

#[test]
fn tombstone_in_a_backup_hides_no_replica_that_was_placed_again() -> CheckResult {
    let (mut simulation, first_node, second_node) = start_volume_with_spare()?;
    drain_node(&mut simulation, first_node)?;
    simulation.execute_command(AdminRequest::Node(first_node, NodeAction::Uncordon))?;
    let backup = back_up_metadata(&simulation);
    assert!(backup.keys().any(|key| key.starts_with("tombstones/")));
    let expected = write_on_spare(&mut simulation, second_node)?;
    simulation.kill_all_nodes()?;
    simulation.cluster.restore_metadata(backup)?;
    simulation.cluster.remove_all_faults();
    recover_metadata(&mut simulation, false)?;
    assert!(simulation.read_block(0)? == expected, "a stale replica was promoted");
    simulation.check_recovery()
}

#[test]
fn orphan_that_returns_after_a_salvage_stops_no_later_takeover() -> CheckResult {
    let (mut simulation, old_node, _) = start_volume_with_spare()?;
    write_durable_block(&mut simulation)?;
    let old_image = simulation.cluster.get_disk(old_node).clone();
    let restart_controller = |simulation: &mut Simulation| {
        simulation.cluster.restart_node(CONTROLLER)?;
        simulation.wait_for_event(VolumeEventKind::TakeoverCompleted)
    };
    restart_controller(&mut simulation)?;
    let backup = back_up_metadata(&simulation);
    write_on_spare(&mut simulation, old_node)?;
    (0..8).try_for_each(|_| restart_controller(&mut simulation))?;
    simulation.kill_all_nodes()?;
    simulation.cluster.restore_metadata(backup)?;
    simulation.cluster.restore_disk(old_node, old_image)?;
    simulation.start_nodes(&[old_node, NodeId::Manager, CONTROLLER]);
    simulation.cluster.start_node(OTHER_CONTROLLER);
    recover_metadata(&mut simulation, true)?;
    replace_revoked_export(&mut simulation)?;
    let expected = write_durable_block(&mut simulation)?;
    simulation.cluster.remove_all_faults();
    simulation.run_for(3 * SECOND)?;
    restart_controller(&mut simulation)?;
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

#[test]
fn running_controller_keeps_a_member_that_has_a_tombstone_in_an_unmarked_copy() -> CheckResult {
    let (mut simulation, first_node, second_node) = start_volume_with_spare()?;
    drain_node(&mut simulation, first_node)?;
    simulation.execute_command(AdminRequest::Node(first_node, NodeAction::Uncordon))?;
    let copy = simulation.cluster.get_metadata().clone();
    write_on_spare(&mut simulation, second_node)?;
    simulation.cluster.restore_metadata(copy)?;
    simulation.check_recovery()
}

#[test]
fn clone_that_is_pending_in_old_metadata_waits_for_its_last_member() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let request = prepare_clone(&mut simulation)?;
    let copy = copy_metadata_during(&mut simulation, request)?;
    simulation.reduce_members(&REPLICAS[2..])?;
    // The controller node that starts again has never seen the clone.
    simulation.execute_command(AdminRequest::for_attach(CLONE, Some(OTHER_CONTROLLER)))?;
    simulation.execute_requests(CLONE, View::Head, &[build_write(0)])?;
    simulation.kill_all_nodes()?;
    simulation.cluster.restore_metadata(copy)?;
    simulation.start_nodes(&[REPLICAS[0], REPLICAS[1], NodeId::Manager, CONTROLLER]);
    assert_waits_for_node(&mut simulation, CLONE, REPLICAS[2])?;
    simulation.check_recovery()
}

#[test]
fn recovery_of_a_source_keeps_the_record_of_its_recovered_clone() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let request = prepare_clone(&mut simulation)?;
    let backup = prepare_restored_records(copy_metadata_during(&mut simulation, request)?).unwrap();
    let update = UpdateVolumeRequest { replica_count: Some(2), ..Default::default() };
    simulation.execute_command(AdminRequest::Volume(CLONE, VolumeAction::Update(update)))?;
    simulation.run_for(5 * SECOND)?;
    let members = simulation.cluster.list_member_nodes(CLONE);
    simulation.kill_all_nodes()?;
    // Only the source then has a loss to accept.
    simulation
        .cluster
        .wipe_disk(REPLICAS.into_iter().find(|node| !members.contains(node)).unwrap())?;
    restart_from_metadata(&mut simulation, backup, false)?;
    simulation.run_for(SECOND)?;
    simulation.execute_command(AdminRequest::RecoverMetadata { accepts_losses: false })?;
    simulation.run_for(5 * SECOND)?;
    // The source, and the base on its disks.
    assert_eq!(call_manager(&mut simulation, |manager, _| manager.count_recovering_volumes())?, 2);
    let key = format!("volumes/{CLONE}");
    let expected = simulation.cluster.get_metadata()[&key].clone();
    recover_metadata(&mut simulation, true)?;
    assert_eq!(simulation.cluster.get_metadata()[&key], expected);
    simulation.check_recovery()
}

#[test]
fn manager_with_empty_metadata_deletes_no_replica() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let records = simulation.cluster.get_metadata().clone();
    simulation.cluster.restore_metadata(Records::new())?;
    simulation.cluster.start_node(NodeId::Manager);
    simulation.run_for(200 * SECOND)?;
    for node in REPLICAS {
        assert_eq!(simulation.cluster.get_disk(node).files.list_directories().len(), 2);
    }
    simulation.cluster.restore_metadata(records)?;
    simulation.check_recovery()
}

#[test]
fn manager_with_old_metadata_promotes_no_stale_replica() -> CheckResult {
    for is_controller_alive in [true, false] {
        let mut simulation = start_used_volume(ClusterConfig::default())?;
        simulation.reduce_members(&REPLICAS[..1])?;
        let backup = prepare_restored_records(simulation.cluster.get_metadata().clone()).unwrap();
        simulation.check_recovery()?;
        // The only member that the backup knows becomes stale.
        simulation.reduce_members(&REPLICAS[1..])?;
        simulation.run_requests(100)?;
        simulation.run_for(2 * SECOND)?;
        restart_from_metadata(&mut simulation, backup, is_controller_alive)?;
        recover_metadata(&mut simulation, false)?;
        simulation.read_regions(VOLUME, View::Head)?;
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn manager_with_old_metadata_deletes_no_replica_that_was_placed_later() -> CheckResult {
    for is_controller_alive in [false, true] {
        let config = ClusterConfig { replica_node_count: 4, ..Default::default() };
        let mut simulation = start_used_volume(config)?;
        let backup = prepare_restored_records(simulation.cluster.get_metadata().clone()).unwrap();
        let nodes = simulation.cluster.list_replica_nodes();
        let update = UpdateVolumeRequest { replica_count: Some(4), ..Default::default() };
        simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Update(update)))?;
        simulation.wait_for_members(&nodes)?;
        simulation.run_with_load(2 * SECOND)?;
        restart_from_metadata(&mut simulation, backup, is_controller_alive)?;
        recover_metadata(&mut simulation, false)?;
        simulation.run_with_load(10 * SECOND)?;
        for node in nodes {
            assert_eq!(simulation.cluster.get_disk(node).files.list_directories().len(), 2);
        }
        simulation.execute_snapshot_action("new", SnapshotAction::Create)?;
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn volume_without_a_record_is_created_from_its_replicas() -> CheckResult {
    for is_controller_alive in [false, true] {
        let mut simulation = start_used_volume(ClusterConfig::default())?;
        let request = prepare_clone(&mut simulation)?;
        simulation.execute_command(request)?;
        let expected = write_durable_block(&mut simulation)?;
        let client = simulation.get_client().id;
        restart_from_metadata(&mut simulation, Records::new(), is_controller_alive)?;
        if is_controller_alive {
            simulation.run_with_load(5 * SECOND)?;
            simulation.reduce_members(&REPLICAS[1..])?;
        }
        recover_metadata(&mut simulation, false)?;
        assert!(is_controller_alive || simulation.read_block(0)? == expected);
        assert_eq!(describe_volume(&mut simulation, VOLUME)?.snapshot_count, 1);
        simulation.check_recovery()?;
        assert_eq!(simulation.get_client().id == client, is_controller_alive);
    }
    Ok(())
}

#[test]
fn old_metadata_never_shrinks_a_volume() -> CheckResult {
    for is_controller_alive in [false, true] {
        let mut simulation = start_used_volume(ClusterConfig::default())?;
        let copy = simulation.cluster.get_metadata().clone();
        let update = UpdateVolumeRequest { size_bytes: Some(6 << 20), ..Default::default() };
        simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Update(update)))?;
        simulation.write_stripes(6)?;
        if is_controller_alive {
            restart_from_metadata(&mut simulation, copy, true)?;
            simulation.run_for(3 * SECOND)?;
        } else {
            restart_from_copy(&mut simulation, copy, OTHER_CONTROLLER)?;
        }
        assert_eq!(
            [
                describe_volume(&mut simulation, VOLUME)?.size_bytes,
                simulation.get_client().size_bytes
            ],
            [6 << 20; 2]
        );
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn deleted_volume_neither_returns_from_a_leftover_store_nor_keeps_its_record() -> CheckResult {
    for has_backup in [false, true] {
        let mut simulation = start_used_volume(ClusterConfig::default())?;
        let records = if has_backup { back_up_metadata(&simulation) } else { Records::new() };
        simulation.cluster.kill_node(REPLICAS[0])?;
        for action in [VolumeAction::Detach, VolumeAction::Delete] {
            simulation.execute_command(AdminRequest::Volume(VOLUME, action))?;
        }
        simulation.run_for(3 * SECOND)?;
        restart_from_metadata(&mut simulation, records, false)?;
        recover_metadata(&mut simulation, true)?;
        let status = call_manager(&mut simulation, |manager, _| manager.get_status())?;
        assert_eq!((status.volumes, status.recovering_volume_count), Default::default());
    }
    Ok(())
}

#[test]
fn cut_off_controller_cannot_evict_the_member_of_its_successor() -> CheckResult {
    let mut stalled_count = 0;
    for seed in 0..6 {
        let mut simulation = start_used_volume(ClusterConfig { seed, ..Default::default() })?;
        let backup = back_up_metadata(&simulation);
        simulation.cluster.set_errors_forbidden(false);
        let old_client = simulation.get_client();
        let cuts = simulation.cluster.partition_network(&[CONTROLLER, REPLICAS[0], REPLICAS[1]]);
        simulation.execute_command(AdminRequest::for_attach(VOLUME, Some(OTHER_CONTROLLER)))?;
        let expected = write_durable_block(&mut simulation)?;
        [OTHER_CONTROLLER, REPLICAS[2]]
            .into_iter()
            .try_for_each(|node| simulation.cluster.cut_power(node))?;
        simulation.cluster.restore_metadata(backup)?;
        simulation.cluster.start_node(NodeId::Manager);
        let is_manager_link =
            |(from, to): &(NodeId, NodeId)| [from, to].contains(&&NodeId::Manager);
        simulation.cluster.remove_cuts(&Vec::from_iter(cuts.into_iter().filter(is_manager_link)));
        simulation.cluster.submit_request(&old_client, build_read(0));
        simulation.run_for(20 * SECOND)?;
        assert_eq!(simulation.cluster.list_member_nodes(VOLUME), REPLICAS[2..]);
        // In some runs, a delayed assignment from the lost manager stops the controller.
        stalled_count += simulation.cluster.count_outstanding_requests();
        simulation.cluster.remove_all_faults();
        recover_metadata(&mut simulation, false)?;
        assert!(simulation.read_block(0)? == expected);
        simulation.check_recovery()?;
    }
    assert_ne!(stalled_count, 0);
    Ok(())
}

/// The last eviction before a restore may have reached no store, so a report does not prove that the
/// other members are current.
#[test]
fn first_takeover_after_a_recovery_waits_for_a_member_that_reported_and_then_failed() -> CheckResult
{
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let backup = back_up_metadata(&simulation);
    simulation.kill_all_nodes()?;
    simulation.cluster.restore_metadata(backup)?;
    simulation.start_nodes(&REPLICAS);
    simulation.cluster.start_node(NodeId::Manager);
    recover_metadata(&mut simulation, false)?;
    simulation.cluster.kill_node(REPLICAS[2])?;
    simulation.cluster.start_node(CONTROLLER);
    simulation.assert_unavailable()?;
    simulation.check_recovery()
}

/// The stamp of the eviction matches the record, so only the warm-up prevents a stale read.
#[test]
fn unmarked_copy_lets_no_cut_off_controller_evict_before_its_successor_can_report() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let copy = simulation.cluster.get_metadata().clone();
    simulation.cluster.set_errors_forbidden(false);
    let old_client = simulation.get_client();
    let mut cuts = simulation.cluster.partition_network(&[CONTROLLER, REPLICAS[0], REPLICAS[1]]);
    simulation.execute_command(AdminRequest::for_attach(VOLUME, Some(OTHER_CONTROLLER)))?;
    let expected = write_durable_block(&mut simulation)?;
    [OTHER_CONTROLLER, REPLICAS[2]]
        .into_iter()
        .for_each(|node| simulation.cluster.pause_node(node));
    simulation.cluster.restore_metadata(copy)?;
    simulation.cluster.discard_held_traffic();
    simulation.cluster.start_node(NodeId::Manager);
    // The other cuts hold frames of the successor's epoch, which would fence the old controller.
    cuts.retain(|(from, to)| [from, to].contains(&&NodeId::Manager));
    simulation.cluster.remove_cuts(&cuts);
    simulation.cluster.submit_request(&old_client, build_read(0));
    simulation.run_for(2500 * MILLISECOND)?;
    assert_eq!(simulation.cluster.count_outstanding_requests(), 1);
    simulation.cluster.remove_all_faults();
    simulation.run_for(10 * SECOND)?;
    assert!(simulation.read_block(0)? == expected);
    simulation.check_recovery()
}

/// Every node that knows of the later history is down when the old metadata starts to serve.
#[test]
fn forked_history_is_reported_and_kept_until_the_operator_gives_it_up() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let copy = simulation.cluster.get_metadata().clone();
    [CONTROLLER, REPLICAS[0], REPLICAS[1]]
        .into_iter()
        .try_for_each(|node| simulation.cluster.kill_node(node))?;
    simulation.execute_command(AdminRequest::for_attach(VOLUME, Some(OTHER_CONTROLLER)))?;
    simulation.kill_all_nodes()?;
    simulation.cluster.restore_metadata(copy)?;
    simulation.start_nodes(&[REPLICAS[0], REPLICAS[1], NodeId::Manager, CONTROLLER]);
    write_durable_block(&mut simulation)?;

    let rebuild_count = simulation.cluster.count_events(VolumeEventKind::RebuildStarted);
    simulation.cluster.remove_all_faults();
    simulation.run_with_load(20 * SECOND)?;
    simulation.wait_for_replies()?;
    assert_eq!(simulation.cluster.count_events(VolumeEventKind::RebuildStarted), rebuild_count);
    assert!(describe_volume(&mut simulation, VOLUME)?.reason.unwrap().contains("recovery mode"));
    simulation.reduce_members(&REPLICAS[1..2])?;
    let expected = write_durable_block(&mut simulation)?;
    recover_metadata(&mut simulation, true)?;
    assert!(simulation.read_block(0)? == expected);
    simulation.check_recovery()
}

/// The abandoned history has the higher epoch, and the selected one has lost its only member.
#[test]
fn recovery_continues_from_a_stale_replica_and_not_from_the_abandoned_history() -> CheckResult {
    for is_below_watermark in [false, true] {
        let mut simulation = start_used_volume(ClusterConfig::default())?;
        let copy = simulation.cluster.get_metadata().clone();
        simulation.reduce_members(&REPLICAS[2..])?;
        for _ in 0..2 {
            simulation.cluster.kill_node(CONTROLLER)?;
            simulation.cluster.start_node(CONTROLLER);
            simulation.run_for(5 * SECOND)?;
        }
        write_durable_block(&mut simulation)?;
        simulation.kill_all_nodes()?;
        simulation.cluster.restore_metadata(copy)?;
        simulation.start_nodes(&[REPLICAS[0], REPLICAS[1], NodeId::Manager, OTHER_CONTROLLER]);
        simulation.execute_command(AdminRequest::for_attach(VOLUME, Some(OTHER_CONTROLLER)))?;
        let expected = write_durable_block(&mut simulation)?;
        simulation.reduce_members(&REPLICAS[1..2])?;
        if is_below_watermark {
            simulation.execute_request(build_write(1))?.unwrap();
            simulation.execute_request(pipevol_checker::Request::Flush)?.unwrap();
            simulation.run_for(2 * SECOND)?;
        }
        simulation.kill_all_nodes()?;
        simulation.cluster.wipe_disk(REPLICAS[1])?;
        simulation.cluster.restore_metadata(back_up_metadata(&simulation))?;
        simulation.cluster.remove_all_faults();
        recover_metadata(&mut simulation, true)?;
        replace_revoked_export(&mut simulation)?;
        assert!(simulation.read_block(0)? == expected, "{is_below_watermark}");
    }
    Ok(())
}

#[test]
fn recovery_that_accepts_no_loss_keeps_a_salvaged_history_on_an_unreported_node() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.reduce_members(&REPLICAS[2..])?;
    let backup = back_up_metadata(&simulation);
    [CONTROLLER, REPLICAS[2]]
        .into_iter()
        .try_for_each(|node| simulation.cluster.kill_node(node))?;
    simulation.cluster.start_node(REPLICAS[0]);
    simulation
        .execute_admin_request(AdminRequest::for_attach(VOLUME, Some(OTHER_CONTROLLER)))?
        .unwrap_err();
    simulation.cluster.start_node(CONTROLLER);
    simulation.run_for(SECOND)?;
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Salvage))?;
    replace_revoked_export(&mut simulation)?;
    let expected = write_durable_block(&mut simulation)?;
    simulation.kill_all_nodes()?;
    simulation.cluster.restore_metadata(backup)?;
    simulation.start_nodes(&[REPLICAS[2], NodeId::Manager]);
    assert_waits_for_node(&mut simulation, VOLUME, REPLICAS[0])?;

    simulation.start_nodes(&[REPLICAS[0], REPLICAS[1], OTHER_CONTROLLER]);
    recover_metadata(&mut simulation, false)?;
    assert!(simulation.read_block(0)? == expected);
    simulation.check_recovery()
}

#[test]
fn stale_replica_is_deleted_only_after_a_member_was_checked() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.reduce_members(&REPLICAS[1..])?;
    assert_reaches_path("members are checked before a copy is erased", || {
        let update = UpdateVolumeRequest { replica_count: Some(2), ..Default::default() };
        simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Update(update)))?;
        simulation.run_for(5 * SECOND)
    })?;
    assert_eq!(describe_volume(&mut simulation, VOLUME)?.replicas.len(), 2);
    simulation.check_recovery()
}

/// Changes the healthy set, the placement, the controller or the snapshots.
fn apply_random_change(simulation: &mut Simulation, random: &mut SmallRng) -> CheckResult {
    let members = simulation.cluster.list_member_nodes(VOLUME);
    let member = *members.choose(random).unwrap();
    match random.random_range(0..7) {
        0 | 1 if members.len() > 1 => simulation.cluster.kill_node(member)?,
        2 => {
            let controller = [CONTROLLER, OTHER_CONTROLLER].choose(random).copied();
            simulation.execute_command(AdminRequest::for_attach(VOLUME, controller))?;
        }
        3 => {
            let name = simulation.cluster.get_time().as_millis().to_string();
            simulation.execute_snapshot_action(&name, SnapshotAction::Create)?;
        }
        4 => {
            // The drain of a last replica is refused while no other node is up.
            simulation.start_admin_request(AdminRequest::Node(member, NodeAction::Drain));
            simulation.run_for(3 * SECOND)?;
            simulation.execute_command(AdminRequest::Node(member, NodeAction::Uncordon))?;
        }
        _ => simulation.cluster.remove_all_faults(),
    }
    simulation.run_requests(20)?;
    simulation.run_for(3 * SECOND)
}

#[test]
fn metadata_from_any_earlier_time_is_recovered_without_a_loss() -> CheckResult {
    let seed_count = std::env::var("PIPEVOL_SEED_COUNT").map_or(12, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut random = SmallRng::seed_from_u64(seed);
        let mut simulation =
            start_used_volume(ClusterConfig { seed, replica_node_count: 5, ..Default::default() })?;
        let mut copies = vec![Records::new()];
        for _ in 0..2 {
            for _ in 0..6 {
                copies.push(simulation.cluster.get_metadata().clone());
                apply_random_change(&mut simulation, &mut random)?;
            }
            let copy = copies.choose(&mut random).unwrap().clone();
            let is_restored = copy.is_empty() || random.random();
            simulation.workload.add_requests(20);
            simulation.run_for(MILLISECOND)?;
            let mut nodes = simulation.cluster.list_nodes();
            nodes
                .iter()
                .filter(|_| random.random())
                .try_for_each(|node| simulation.cluster.kill_node(*node))?;
            simulation.cluster.restore_metadata(if is_restored {
                prepare_restored_records(copy).unwrap()
            } else {
                copy
            })?;
            // Only a restore is safe while every node that knows better is down.
            nodes.shuffle(&mut random);
            for node in nodes {
                simulation.cluster.start_node(node);
                simulation.run_for(
                    random.random_range(0..if is_restored { 2000 } else { 300 }) * MILLISECOND,
                )?;
            }
            if is_restored {
                recover_metadata(&mut simulation, false)?;
            }
            simulation.run_for(5 * SECOND)?;
            assert_eq!(
                call_manager(&mut simulation, |manager, _| manager.count_recovering_volumes())?,
                0
            );
            simulation.run_requests(20)?;
        }
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn recovery_that_gives_up_writes_fails_the_export_of_a_cleanly_stopped_controller() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let expected = write_durable_block(&mut simulation)?;
    let backup = back_up_metadata(&simulation);
    simulation.reduce_members(&REPLICAS[2..])?;
    write_durable_block(&mut simulation)?;
    simulation.cluster.kill_node(NodeId::Manager)?;
    simulation.cluster.restart_node(CONTROLLER)?;
    simulation.run_for(10 * SECOND)?;
    simulation.kill_all_nodes()?;
    simulation.cluster.restore_metadata(backup)?;
    simulation.start_nodes(&[REPLICAS[0], REPLICAS[1], NodeId::Manager, CONTROLLER]);
    simulation.cluster.start_node(OTHER_CONTROLLER);
    // The controller node reports, and returns only after the recovery, which must fail the export by itself.
    simulation.run_for(10 * SECOND)?;
    simulation.cluster.pause_node(CONTROLLER);
    recover_metadata(&mut simulation, true)?;
    let error =
        simulation.execute_admin_request(AdminRequest::for_attach(VOLUME, None))?.unwrap_err();
    assert!(error.message.contains("fails every request"), "{error}");
    simulation.cluster.kill_node(CONTROLLER)?;
    simulation.cluster.start_node(CONTROLLER);
    replace_revoked_export(&mut simulation)?;
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

/// Only a controller node knows the history with the higher epoch.
#[test]
fn recovery_does_not_select_a_history_whose_member_was_rebuilt_into_another() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let copy = simulation.cluster.get_metadata().clone();
    let image = simulation.cluster.save_disk_image(REPLICAS[2]);
    simulation.reduce_members(&REPLICAS[2..])?;
    for _ in 0..2 {
        simulation.cluster.kill_node(CONTROLLER)?;
        simulation.cluster.start_node(CONTROLLER);
        simulation.run_for(5 * SECOND)?;
    }
    simulation.kill_all_nodes()?;
    simulation.cluster.restore_metadata(copy)?;
    simulation.cluster.restore_disk(REPLICAS[2], image)?;
    simulation.start_nodes(&REPLICAS);
    simulation.start_nodes(&[NodeId::Manager, OTHER_CONTROLLER]);
    simulation.execute_command(AdminRequest::for_attach(VOLUME, Some(OTHER_CONTROLLER)))?;
    let expected = write_durable_block(&mut simulation)?;
    simulation.wait_for_members(&REPLICAS)?;
    restart_from_metadata(&mut simulation, Records::new(), false)?;
    recover_metadata(&mut simulation, true)?;
    replace_revoked_export(&mut simulation)?;
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

/// Neither takeover serves, and the recovery continues from the one that has reached no member.
#[test]
fn recovery_keeps_the_possible_loss_of_another_history() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.execute_request(build_write(0))?.unwrap();
    REPLICAS.into_iter().try_for_each(|node| simulation.cluster.cut_power(node))?;
    simulation.cluster.kill_node(CONTROLLER)?;
    let copy = simulation.cluster.get_metadata().clone();
    let served_epoch = simulation.cluster.get_membership(VOLUME).epoch;
    // The second assignment has the epoch of the first takeover, and the node stores it.
    for _ in 0..2 {
        simulation.cluster.start_node(CONTROLLER);
        simulation.run_for(5 * SECOND)?;
        simulation.cluster.kill_node(CONTROLLER)?;
    }
    let membership = simulation.cluster.get_membership(VOLUME);
    assert!(membership.epoch > served_epoch && !membership.may_lack_writes, "{membership:?}");

    simulation.cluster.restore_metadata(copy)?;
    simulation.start_nodes(&REPLICAS);
    simulation.start_nodes(&[NodeId::Manager, OTHER_CONTROLLER]);
    simulation.start_admin_request(AdminRequest::for_attach(VOLUME, Some(OTHER_CONTROLLER)));
    let deadline = simulation.cluster.get_time() + 30 * SECOND;
    while !simulation.cluster.get_membership(VOLUME).may_lack_writes {
        assert!(simulation.cluster.get_time() < deadline, "may_lack_writes is unset after 30 s");
        simulation.run_for(10 * MICROSECOND)?;
    }
    // The takeover confirms the members, which then look complete, but cannot commit the revocation.
    simulation.cluster.kill_node(NodeId::Manager)?;
    simulation.run_for(SECOND)?;
    simulation.cluster.kill_node(OTHER_CONTROLLER)?;
    assert!(simulation.cluster.get_membership(VOLUME).may_lack_writes);

    simulation.start_nodes(&[NodeId::Manager, CONTROLLER]);
    assert_reaches_path(r#"event "recovery_completed""#, || simulation.run_for(10 * SECOND))?;
    simulation.cluster.start_node(OTHER_CONTROLLER);
    replace_revoked_export(&mut simulation)?;
    simulation.check_recovery()
}

/// Open: see journal/bugs/unserved-volume-is-forgotten.md.
#[test]
#[should_panic(expected = "the recovery has forgotten the clone")]
fn clone_that_has_never_served_is_recovered_from_empty_metadata() {
    let run_scenario = || -> CheckResult<_> {
        let mut simulation = start_used_volume(ClusterConfig::default())?;
        let request = prepare_clone(&mut simulation)?;
        let snapshot_intent = simulation.cluster.get_membership(VOLUME).completed_intent;
        simulation.start_admin_request(request);
        while simulation.cluster.get_membership(VOLUME).completed_intent == snapshot_intent {
            simulation.run_for(10 * MICROSECOND)?;
        }
        [CONTROLLER, OTHER_CONTROLLER]
            .into_iter()
            .try_for_each(|node| simulation.cluster.kill_node(node))?;
        simulation.wait_until(60 * SECOND, "the clone", |simulation| {
            simulation.is_administrator_idle()
        })?;
        assert!(simulation.list_volumes().contains(&CLONE), "the clone command has failed");
        restart_from_metadata(&mut simulation, Records::new(), false)?;
        simulation.run_for(10 * SECOND)?;
        recover_metadata(&mut simulation, false)?;
        call_manager(&mut simulation, |manager, _| manager.get_volume("volume-2"))
    };
    run_scenario().unwrap().expect("the recovery has forgotten the clone");
}
