//! An attached volume is repaired while its controller node is lost, and its client still learns of any loss.

use pipevol_api::ManagerPolicy;
use pipevol_manager::rules::VolumeAction;
use pipevol_protocol::{VolumeState, WriterState};

use crate::retained_writes::{lose_unsynced_writes, stall_syncs};
use crate::support::*;

/// Returns the members too. One further replica node is spare.
fn start_cluster(transport: Transport) -> CheckResult<(Simulation, Vec<NodeId>)> {
    let manager_policy = ManagerPolicy { replacement_grace_ms: 8000, ..Default::default() };
    let config =
        ClusterConfig { replica_node_count: 4, manager_policy, transport, ..Default::default() };
    let simulation = start_used_volume(config)?;
    let members = simulation.cluster.list_member_nodes(VOLUME);
    Ok((simulation, members))
}

fn wait_for_replacement(simulation: &mut Simulation, lost: NodeId, seconds: u32) -> CheckResult {
    simulation.wait_until(seconds * SECOND, "three copies", |simulation| {
        let members = simulation.cluster.list_member_nodes(VOLUME);
        members.len() == 3 && !members.contains(&lost)
    })
}

/// Every member loses an acknowledged write while the controller is down, and a repair owner takes over.
fn repair_after_lost_write(transport: Transport, reboots_client: bool) -> CheckResult<Simulation> {
    let (mut simulation, members) = start_cluster(transport)?;
    simulation.run_for(2 * SECOND)?;
    let images = Vec::from_iter(members.iter().map(|node| stall_syncs(&mut simulation, *node)));
    simulation.execute_request(build_write(0))?.unwrap();
    match reboots_client {
        true => simulation.cluster.cut_power(CONTROLLER)?,
        false => simulation.cluster.kill_node(CONTROLLER)?,
    }
    for (node, image) in members.iter().zip(images) {
        lose_unsynced_writes(&mut simulation, *node, image)?;
    }
    simulation.run_for(SECOND)?;
    simulation.execute_command(AdminRequest::Node(
        members[0],
        pipevol_manager::rules::NodeAction::Drain,
    ))?;
    wait_for_replacement(&mut simulation, members[0], 30)?;
    // A clean stop of the repair owner says nothing about the client's writes.
    simulation.cluster.restart_node(OTHER_CONTROLLER)?;
    simulation.run_for(5 * SECOND)?;
    let membership = simulation.cluster.get_membership(VOLUME);
    assert!(membership.may_lack_writes);
    assert_eq!(membership.writer.unwrap().state, WriterState::Active);
    Ok(simulation)
}

#[test]
fn lost_server_is_repaired_after_one_grace_period_and_its_export_returns() -> CheckResult {
    let (mut simulation, members) = start_cluster(Transport::Tcp)?;
    let export = simulation.get_client().export;
    simulation.execute_request(build_write(0))?.unwrap();
    let expected = simulation.read_block(0)?;
    [CONTROLLER, members[0]].into_iter().try_for_each(|node| simulation.cluster.cut_power(node))?;
    wait_for_replacement(&mut simulation, members[0], 20)?;
    assert_eq!(simulation.cluster.iter_clients().count(), 0);
    let info = simulation.cluster.call_manager(|manager, _| manager.get_volume("volume-1"));
    let info = info.unwrap().unwrap();
    assert_eq!((info.state, info.controller), (VolumeState::Unavailable, CONTROLLER.to_string()));

    simulation.cluster.start_node(CONTROLLER);
    assert!(simulation.read_block(0)? == expected);
    assert_eq!(
        (simulation.get_client().node, simulation.get_client().export),
        (CONTROLLER, export)
    );
    simulation.check_recovery()
}

#[test]
fn controller_that_has_lost_only_the_manager_keeps_its_volume() -> CheckResult {
    let (mut simulation, members) = start_cluster(Transport::Tcp)?;
    let epoch = simulation.cluster.get_membership(VOLUME).epoch;
    for node in [CONTROLLER, members[0]] {
        simulation.cluster.cut_one_way(node, NodeId::Manager);
    }
    simulation.run_for(40 * SECOND)?;
    assert_eq!(simulation.cluster.get_membership(VOLUME).epoch, epoch);
    simulation.run_requests(10)?;
    simulation.check_recovery()
}

#[test]
fn possible_loss_fails_the_export_of_a_surviving_client_when_its_node_returns() -> CheckResult {
    for (transport, reboots_client) in [(Transport::UnixSocket, false), (Transport::Tcp, true)] {
        let mut simulation = repair_after_lost_write(transport, reboots_client)?;
        simulation.cluster.start_node(CONTROLLER);
        replace_revoked_export(&mut simulation)?;
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn reboot_of_the_export_node_proves_that_a_local_client_has_ended() -> CheckResult {
    let mut simulation = repair_after_lost_write(Transport::UnixSocket, true)?;
    simulation.cluster.start_node(CONTROLLER);
    simulation.run_requests(10)?;
    simulation.check_recovery()
}

#[test]
fn forced_attach_to_the_repair_owner_inherits_the_possible_loss() -> CheckResult {
    let mut simulation = repair_after_lost_write(Transport::Tcp, false)?;
    simulation
        .execute_admin_request(AdminRequest::for_attach(VOLUME, Some(OTHER_CONTROLLER)))?
        .unwrap_err();
    replace_revoked_export(&mut simulation)?;
    assert_eq!(simulation.get_client().node, OTHER_CONTROLLER);
    simulation.check_recovery()
}

#[test]
fn detach_ends_the_repair_ownership() -> CheckResult {
    let mut simulation = repair_after_lost_write(Transport::Tcp, false)?;
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Detach))?;
    simulation.restore_export(VOLUME)?;
    assert_eq!(simulation.get_client().node, OTHER_CONTROLLER);
    simulation.run_requests(10)?;
    simulation.check_recovery()
}
