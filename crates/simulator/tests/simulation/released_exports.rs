//! Which losses an orchestrator's detach acknowledges, and which wait for an operator.

use pipevol_api::ReleaseRequest;
use pipevol_checker::Request;
use pipevol_manager::rules::{Records, VolumeAction};
use pipevol_protocol::{OperationError, VolumeEventKind};

use crate::old_metadata::recover_metadata;
use crate::support::*;

fn build_release(node: NodeId) -> AdminRequest {
    let request = ReleaseRequest { node: Some(node.to_string()) };
    AdminRequest::Volume(VOLUME, VolumeAction::Release(request))
}

/// The controller node stays down, and no member proves that it has the last write.
fn start_possible_loss() -> CheckResult<(Simulation, Vec<u8>)> {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    // The controller node caches the feature level, below which a loss has no recorded cause.
    simulation.run_for(5 * SECOND)?;
    let flushed = write_durable_block(&mut simulation)?;
    simulation.execute_request(build_write(1))?.unwrap();
    simulation.cluster.kill_node(CONTROLLER)?;
    REPLICAS.into_iter().try_for_each(|node| simulation.cluster.cut_power(node))?;
    Ok((simulation, flushed))
}

/// Replica 2 is the only member, and replica 0 lacks a flushed write.
fn start_last_member() -> CheckResult<Simulation> {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.reduce_members(&REPLICAS[2..])?;
    write_durable_block(&mut simulation)?;
    Ok(simulation)
}

fn lose_last_member(simulation: &mut Simulation) -> CheckResult {
    simulation.cluster.kill_node(REPLICAS[2])?;
    simulation.cluster.start_node(REPLICAS[0]);
    simulation.run_for(10 * SECOND)
}

fn salvage_volume(simulation: &mut Simulation) -> CheckResult {
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Salvage))
}

fn count_release_events(simulation: &mut Simulation) -> usize {
    let events =
        simulation.cluster.call_manager(|manager, _| manager.list_events(&Default::default()));
    let events = events.unwrap().into_iter();
    events.filter(|event| event.message.contains("an orchestrator has released")).count()
}

fn assert_needs_operator(simulation: &mut Simulation) -> CheckResult {
    let attach = AdminRequest::for_attach(VOLUME, None);
    for _ in 0..2 {
        simulation.execute_command(build_release(CONTROLLER))?;
        simulation.run_for(2 * SECOND)?;
        let error = simulation.execute_admin_request(attach.clone())?.unwrap_err();
        assert!(error.message.contains("`pipevol volume detach volume-1`"), "{error}");
    }
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Detach))?;
    simulation.execute_command(attach)?;
    assert_eq!(simulation.execute_request(Request::Flush)?.err(), None);
    Ok(())
}

#[test]
fn release_of_a_dead_node_acknowledges_unflushed_writes_once_a_takeover_has_fenced_it()
-> CheckResult {
    let (mut simulation, flushed) = start_possible_loss()?;
    let attach = AdminRequest::for_attach(VOLUME, Some(OTHER_CONTROLLER));
    for request in [build_release(CONTROLLER), attach.clone()] {
        let error = simulation.execute_admin_request(request)?.unwrap_err();
        assert!(error.message.contains("may still serve"), "{error}");
    }
    assert_eq!(simulation.cluster.count_events(VolumeEventKind::DataLost), 0);
    simulation.start_nodes(&REPLICAS);
    simulation.run_for(10 * SECOND)?;
    assert_eq!(count_release_events(&mut simulation), 1);
    simulation.execute_command(attach)?;
    assert!(simulation.read_block(0)? == flushed);
    simulation.check_recovery()
}

#[test]
fn release_leaves_an_event_for_a_loss_that_is_found_after_the_next_attach() -> CheckResult {
    let (mut simulation, flushed) = start_possible_loss()?;
    simulation.cluster.start_node(CONTROLLER);
    simulation.run_for(2 * SECOND)?;
    simulation.execute_command(build_release(CONTROLLER))?;
    simulation.start_admin_request(AdminRequest::for_attach(VOLUME, Some(CONTROLLER)));
    simulation.run_for(2 * SECOND)?;
    simulation.start_nodes(&REPLICAS);
    simulation.run_for(10 * SECOND)?;
    assert_eq!(count_release_events(&mut simulation), 1);
    assert!(simulation.read_block(0)? == flushed);
    Ok(())
}

#[test]
fn release_ends_the_failure_of_an_export_that_has_lost_unflushed_writes() -> CheckResult {
    let (mut simulation, flushed) = start_possible_loss()?;
    simulation.cluster.remove_all_faults();
    simulation.run_for(10 * SECOND)?;
    simulation.cluster.set_errors_forbidden(false);
    for node in [OTHER_CONTROLLER, CONTROLLER] {
        assert_eq!(simulation.execute_request(Request::Flush)?, Err(OperationError::Revoked));
        simulation.execute_command(build_release(node))?;
    }
    simulation.cluster.set_errors_forbidden(true);
    simulation.execute_command(AdminRequest::for_attach(VOLUME, None))?;
    assert!(simulation.read_block(0)? == flushed);
    simulation.check_recovery()
}

#[test]
fn release_acknowledges_no_salvage_before_during_or_after_it() -> CheckResult {
    for release_step in 0..3 {
        let mut simulation = start_last_member()?;
        if release_step == 0 {
            simulation.execute_command(build_release(CONTROLLER))?;
        }
        lose_last_member(&mut simulation)?;
        if release_step == 1 {
            // The salvage waits for this replica.
            let cut = (CONTROLLER, REPLICAS[0]);
            simulation.cluster.cut_one_way(cut.0, cut.1);
            simulation.start_salvage(VOLUME);
            simulation.run_for(SECOND)?;
            simulation.execute_command(build_release(CONTROLLER))?;
            assert_eq!(simulation.cluster.get_membership(VOLUME).salvage_count, 0);
            simulation.cluster.remove_cuts(&[cut]);
            simulation.run_for(10 * SECOND)?;
        } else {
            salvage_volume(&mut simulation)?;
        }
        assert_needs_operator(&mut simulation)?;
    }
    Ok(())
}

#[test]
fn salvage_of_an_export_that_has_already_failed_needs_an_operator() -> CheckResult {
    let mut simulation = start_last_member()?;
    simulation.execute_request(build_write(1))?.unwrap();
    simulation.cluster.kill_node(CONTROLLER)?;
    simulation.cluster.cut_power(REPLICAS[2])?;
    simulation.start_nodes(&[CONTROLLER, REPLICAS[2]]);
    simulation.wait_for_event(VolumeEventKind::DataLost)?;
    assert!(simulation.cluster.get_membership(VOLUME).has_only_unflushed_loss);
    lose_last_member(&mut simulation)?;
    salvage_volume(&mut simulation)?;
    assert_needs_operator(&mut simulation)
}

#[test]
fn release_acknowledges_no_lossy_recovery() -> CheckResult {
    let mut simulation = start_last_member()?;
    simulation.run_for(2 * SECOND)?;
    simulation.kill_all_nodes()?;
    simulation.cluster.restore_metadata(Records::new())?;
    simulation.start_nodes(&[
        NodeId::Manager,
        CONTROLLER,
        OTHER_CONTROLLER,
        REPLICAS[0],
        REPLICAS[1],
    ]);
    simulation.run_for(10 * SECOND)?;
    recover_metadata(&mut simulation, true)?;
    simulation.run_for(10 * SECOND)?;
    assert_needs_operator(&mut simulation)
}
