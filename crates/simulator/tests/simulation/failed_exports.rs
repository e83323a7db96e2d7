//! An export fails if its client may have lost an acknowledged write, and only then.

use pipevol_api::{AttachRequest, UpdateVolumeRequest};
use pipevol_checker::Request;
use pipevol_manager::rules::{Command, Operation, Records, VolumeAction};
use pipevol_protocol::{MAX_HISTORY_LENGTH, VolumeEventKind};

use crate::old_metadata::{back_up_metadata, recover_metadata};
use crate::retained_writes::{lose_unsynced_writes, stall_syncs};
use crate::support::*;

pub fn start_remote_export() -> CheckResult<Simulation> {
    start_used_volume(ClusterConfig { transport: Transport::Tcp, ..Default::default() })
}

fn delay_assignments(simulation: &mut Simulation) {
    let faults = CommitFaults { assignment_delay: 3 * SECOND, ..Default::default() };
    simulation.cluster.set_commit_faults(faults);
}

/// The process ends before it can take over again.
pub fn stop_controller_cleanly(simulation: &mut Simulation) -> CheckResult {
    simulation.cluster.restart_node(CONTROLLER)?;
    while simulation.cluster.get_volume_status(VOLUME).is_some() {
        simulation.run_for(10 * MICROSECOND)?;
    }
    simulation.cluster.kill_node(CONTROLLER)
}

#[test]
fn waiting_write_of_a_replaced_export_fails_when_the_volume_returns() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let old_export = simulation.get_client().export;
    simulation.run_for(SECOND)?;
    // Every later assignment of `CONTROLLER` waits behind this one.
    let faults = CommitFaults { assignment_delay: 20 * SECOND, ..Default::default() };
    simulation.cluster.set_commit_faults(faults);
    let update = UpdateVolumeRequest { max_iops: Some(1000), ..Default::default() };
    let operation =
        Operation::Volume { volume: "volume-1".into(), action: VolumeAction::Update(update) };
    let command = Command { request_id: None, actor: "admin".into(), operation };
    simulation.cluster.call_manager(|manager, now| manager.handle_command(now, &command).unwrap());
    simulation.run_for(100 * MILLISECOND)?;
    simulation.cluster.set_commit_faults(CommitFaults::default());

    simulation.execute_command(AdminRequest::for_attach(VOLUME, Some(OTHER_CONTROLLER)))?;
    let expected = write_durable_block(&mut simulation)?;
    simulation.run_for(5 * SECOND)?;
    let completion_count = simulation.cluster.list_completions().len();
    simulation.start_admin_request(AdminRequest::for_attach(VOLUME, Some(CONTROLLER)));
    simulation.run_for(2 * SECOND)?;
    let old_client = simulation.cluster.iter_clients().find(|client| client.export == old_export);
    simulation.cluster.submit_request(&old_client.expect("the old export listens"), build_write(0));
    simulation.run_for(20 * SECOND)?;
    assert_eq!(simulation.cluster.list_completions().len(), completion_count);
    assert!(simulation.read_block(0)? == expected);
    simulation.check_recovery()
}

#[test]
fn forced_attach_during_the_takeover_inherits_the_failure() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.execute_request(build_write(0))?.unwrap();
    simulation.cluster.kill_node(CONTROLLER)?;
    REPLICAS.into_iter().try_for_each(|node| simulation.cluster.cut_power(node))?;
    simulation.cluster.start_node(CONTROLLER);
    simulation.run_for(3 * SECOND)?;
    delay_assignments(&mut simulation);
    let request = AttachRequest { force: true, single_connection: true, ..Default::default() };
    simulation.start_admin_request(AdminRequest::Volume(VOLUME, VolumeAction::Attach(request)));
    simulation.run_for(100 * MILLISECOND)?;
    simulation.start_nodes(&REPLICAS);
    simulation.run_for(10 * SECOND)?;
    simulation.cluster.remove_all_faults();
    replace_revoked_export(&mut simulation)?;
    simulation.check_recovery()
}

/// Replica 2 crashes and is evicted. The others then lose a write, and the controller stays down.
/// With `delays_assignments`, the controller node does not store the eviction.
fn lose_write_after_eviction(delays_assignments: bool) -> CheckResult<Simulation> {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.run_for(2 * SECOND)?;
    let members = [REPLICAS[0], REPLICAS[1]];
    let images = members.map(|node| (node, stall_syncs(&mut simulation, node)));
    simulation.execute_request(build_write(0))?.unwrap();
    if delays_assignments {
        delay_assignments(&mut simulation);
    }
    simulation.cluster.kill_node(REPLICAS[2])?;
    simulation.execute_request(build_write(1))?.unwrap();
    simulation.cluster.kill_node(CONTROLLER)?;
    simulation.cluster.set_commit_faults(CommitFaults::default());
    for (node, image) in images {
        lose_unsynced_writes(&mut simulation, node, image)?;
    }
    simulation.cluster.start_node(REPLICAS[2]);
    simulation.run_for(SECOND)?;
    Ok(simulation)
}

#[test]
fn replica_whose_eviction_a_recovery_lacks_does_not_refute_a_possible_loss() -> CheckResult {
    let mut simulation = lose_write_after_eviction(true)?;
    simulation.cluster.restore_metadata(Records::new())?;
    simulation.start_nodes(&[NodeId::Manager, CONTROLLER]);
    simulation.run_for(10 * SECOND)?;
    recover_metadata(&mut simulation, false)?;
    replace_revoked_export(&mut simulation)
}

#[test]
fn adopted_replica_does_not_refute_a_possible_loss() -> CheckResult {
    let mut simulation = lose_write_after_eviction(false)?;
    simulation.cluster.start_node(CONTROLLER);
    assert_reaches_path("takeover adopts a replica from outside the healthy set", || {
        simulation.wait_for_event(VolumeEventKind::TakeoverCompleted)
    })?;
    replace_revoked_export(&mut simulation)?;
    simulation.check_recovery()
}

#[test]
fn recovery_from_a_stale_replica_fails_the_export_of_a_running_controller() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.run_for(2 * SECOND)?;
    simulation.reduce_members(&REPLICAS[2..])?;
    // No watermark exposes the stale replicas.
    simulation.cluster.set_commit_faults(CommitFaults {
        late_request_probability: 1.0,
        late_request_delay: 600 * SECOND,
        ..Default::default()
    });
    write_durable_block(&mut simulation)?;
    simulation.cluster.kill_node(REPLICAS[2])?;
    simulation.cluster.restore_metadata(Records::new())?;
    simulation.start_nodes(&[NodeId::Manager, REPLICAS[0], REPLICAS[1]]);
    simulation.run_for(10 * SECOND)?;
    recover_metadata(&mut simulation, true)?;
    simulation.cluster.set_commit_faults(CommitFaults::default());
    simulation.run_for(10 * SECOND)?;
    replace_revoked_export(&mut simulation)
}

#[test]
fn lossy_recovery_distrusts_the_boot_id_of_an_old_writer() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.reduce_members(&REPLICAS[2..])?;
    let backup = back_up_metadata(&simulation);
    simulation.cluster.cut_power(CONTROLLER)?;
    simulation.cluster.start_node(CONTROLLER);
    write_durable_block(&mut simulation)?;
    simulation.kill_all_nodes()?;
    simulation.cluster.restore_metadata(backup)?;
    simulation.start_nodes(&[NodeId::Manager, CONTROLLER, REPLICAS[0], REPLICAS[1]]);
    simulation.cluster.start_node(OTHER_CONTROLLER);
    simulation.run_for(10 * SECOND)?;
    recover_metadata(&mut simulation, true)?;
    simulation.run_for(10 * SECOND)?;
    replace_revoked_export(&mut simulation)
}

/// Releases 0.1.0 and 0.2.0 record no writer.
#[test]
fn salvage_fails_an_export_whose_writer_is_unknown() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.reduce_members(&REPLICAS[2..])?;
    write_durable_block(&mut simulation)?;
    simulation.kill_all_nodes()?;
    let mut records = simulation.cluster.get_metadata().clone();
    let membership = records.get_mut(&format!("memberships/{VOLUME}")).unwrap();
    assert!(membership.contains(r#""writer":"#), "{membership}");
    *membership = membership.replace(r#""writer":"#, r#""ignored":"#);
    simulation.cluster.restore_metadata(records)?;
    simulation.start_nodes(&[NodeId::Manager, CONTROLLER, REPLICAS[0], REPLICAS[1]]);
    simulation.run_for(15 * SECOND)?;
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Salvage))?;
    replace_revoked_export(&mut simulation)
}

#[test]
fn cleanly_stopped_export_survives_a_power_loss_and_a_move() -> CheckResult {
    let mut simulation = start_remote_export()?;
    simulation.execute_request(build_write(0))?.unwrap();
    let expected = simulation.read_block(0)?;
    stop_controller_cleanly(&mut simulation)?;
    REPLICAS.into_iter().try_for_each(|node| simulation.cluster.cut_power(node))?;
    simulation.start_nodes(&REPLICAS);
    simulation.execute_command(AdminRequest::for_attach(VOLUME, Some(OTHER_CONTROLLER)))?;
    assert!(simulation.read_block(0)? == expected);

    // The clean stop covers no later write.
    simulation.execute_request(build_write(0))?.unwrap();
    simulation.cut_all_power()?;
    simulation.cluster.remove_all_faults();
    replace_revoked_export(&mut simulation)
}

#[test]
fn cleanly_stopped_export_survives_a_recovery_without_an_unrelated_node() -> CheckResult {
    let mut simulation = start_remote_export()?;
    let expected = write_durable_block(&mut simulation)?;
    let backup = back_up_metadata(&simulation);
    stop_controller_cleanly(&mut simulation)?;
    simulation.cut_all_power()?;
    simulation.cluster.restore_metadata(backup)?;
    simulation.start_nodes(&REPLICAS);
    simulation.start_nodes(&[NodeId::Manager, CONTROLLER]);
    simulation.run_for(10 * SECOND)?;
    recover_metadata(&mut simulation, true)?;
    assert_eq!(simulation.execute_request(Request::Flush)?.err(), None);
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

#[test]
fn recovery_that_removes_the_export_is_no_detach() -> CheckResult {
    let mut simulation = start_remote_export()?;
    let expected = write_durable_block(&mut simulation)?;
    simulation.execute_request(build_write(1))?.unwrap();
    simulation.cut_all_power()?;
    simulation.cluster.restore_metadata(Records::new())?;
    simulation.start_nodes(&REPLICAS);
    simulation.start_nodes(&[NodeId::Manager, OTHER_CONTROLLER]);
    simulation.run_for(10 * SECOND)?;
    recover_metadata(&mut simulation, true)?;
    simulation.run_for(5 * SECOND)?;
    assert_eq!(simulation.cluster.iter_clients().count(), 0);
    let error =
        simulation.execute_admin_request(AdminRequest::for_attach(VOLUME, None))?.unwrap_err();
    assert!(error.message.contains("fails every request"), "{error}");
    simulation.restore_export(VOLUME)?;
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

#[test]
fn full_history_hides_no_lossy_recovery_from_a_cleanly_stopped_controller() -> CheckResult {
    let mut simulation = start_remote_export()?;
    write_durable_block(&mut simulation)?;
    let backup = back_up_metadata(&simulation);
    simulation.reduce_members(&REPLICAS[2..])?;
    write_durable_block(&mut simulation)?;
    stop_controller_cleanly(&mut simulation)?;
    simulation.kill_all_nodes()?;
    simulation.cluster.restore_metadata(backup)?;
    let cuts = REPLICAS.map(|node| (CONTROLLER, node));
    cuts.into_iter().for_each(|(from, to)| simulation.cluster.cut_one_way(from, to));
    simulation.start_nodes(&[REPLICAS[0], REPLICAS[1], NodeId::Manager, CONTROLLER]);
    simulation.cluster.start_node(OTHER_CONTROLLER);
    simulation.run_for(SECOND)?;
    simulation.start_admin_request(AdminRequest::RecoverMetadata { accepts_losses: true });
    simulation.run_for(10 * SECOND)?;
    for _ in 0..=MAX_HISTORY_LENGTH {
        simulation.cluster.kill_node(CONTROLLER)?;
        simulation.cluster.start_node(CONTROLLER);
        simulation.run_for(2 * SECOND)?;
    }
    assert_eq!(simulation.cluster.get_membership(VOLUME).history.len(), MAX_HISTORY_LENGTH);
    simulation.cluster.remove_cuts(&cuts);
    replace_revoked_export(&mut simulation)
}
