//! The snapshots of a group match one instant, or none of them exists.

use std::time::Duration;

use pipevol_api::AttachRequest;
use pipevol_manager::rules::SnapshotAction;
use pipevol_protocol::{GroupProgress, SnapshotId, View, VolumeId};

use crate::old_metadata::{back_up_metadata, recover_metadata};
use crate::support::*;

const OTHER_VOLUME: VolumeId = VolumeId(2);
const VOLUMES: [VolumeId; 2] = [VOLUME, OTHER_VOLUME];
const MAX_PAUSE: Duration = Duration::from_millis(50);

/// Each volume has its own controller node, and the other one is `delay` away from every node.
fn start_volumes(delay: Duration) -> CheckResult<Simulation> {
    let mut simulation = start_empty_volume(ClusterConfig::default(), VolumeConfig::default())?;
    simulation.create_volume(OTHER_VOLUME, VolumeConfig::default())?;
    for (volume, node) in VOLUMES.into_iter().zip([CONTROLLER, OTHER_CONTROLLER]) {
        simulation.execute_command(AdminRequest::for_attach(volume, Some(node)))?;
    }
    set_delay(&mut simulation, OTHER_CONTROLLER, delay);
    Ok(simulation)
}

fn set_delay(simulation: &mut Simulation, node: NodeId, constant_delay: Duration) {
    simulation
        .cluster
        .set_network_faults(node, NetworkFaults { constant_delay, ..Default::default() });
}

fn build_request() -> AdminRequest {
    AdminRequest::SnapshotGroup(VOLUMES.into(), "group".into())
}

/// Submits a write to each volume every 2 ms, until `is_done`. Returns the longest latency.
fn write_until(
    simulation: &mut Simulation,
    mut is_done: impl FnMut(&mut Simulation) -> bool,
) -> CheckResult<Duration> {
    let (earlier_count, deadline) =
        (simulation.cluster.list_completions().len(), simulation.cluster.get_time() + 40 * SECOND);
    for index in 0.. {
        if is_done(simulation) {
            break;
        }
        assert!(simulation.cluster.get_time() < deadline);
        for client in
            VOLUMES.map(|volume| simulation.find_client(volume, View::Head)).into_iter().flatten()
        {
            simulation.cluster.submit_request(&client, build_write(index % 16));
        }
        simulation.run_for(2 * MILLISECOND)?;
    }
    let completions = &simulation.cluster.list_completions()[earlier_count..];
    Ok(completions.iter().map(|completion| completion.latency).max().unwrap_or_default())
}

fn list_snapshots(simulation: &Simulation) -> [Vec<SnapshotId>; 2] {
    VOLUMES.map(|volume| {
        simulation
            .cluster
            .get_volume_status(volume)
            .map(|status| status.snapshots)
            .unwrap_or_default()
    })
}

fn is_holding(simulation: &Simulation, volume: VolumeId) -> bool {
    let progress =
        simulation.cluster.get_volume_status(volume).and_then(|status| status.group_progress);
    matches!(progress, Some(GroupProgress::Holding(..)))
}

/// Waits for the request under load. Then the checker reads both snapshots.
fn check_group(simulation: &mut Simulation) -> CheckResult<Duration> {
    let max_latency = write_until(simulation, |simulation| simulation.is_administrator_idle())?;
    simulation.cluster.remove_all_faults();
    for volume in VOLUMES {
        let attach = SnapshotAction::Attach(AttachRequest::default());
        simulation.execute_command(AdminRequest::Snapshot(volume, "group".into(), attach))?;
    }
    assert_eq!(list_snapshots(simulation).map(|ids| ids.len()), [1, 1]);
    simulation.check_recovery().map(|()| max_latency)
}

#[test]
fn group_of_distant_controllers_matches_one_instant() -> CheckResult {
    let mut simulation = start_volumes(5 * MILLISECOND)?;
    simulation.start_admin_request(build_request());
    let max_latency = check_group(&mut simulation)?;
    assert!((10 * MILLISECOND..MAX_PAUSE).contains(&max_latency), "{max_latency:?}");
    Ok(())
}

#[test]
fn cut_that_was_released_early_is_taken_again() -> CheckResult {
    let mut simulation = start_volumes(MILLISECOND)?;
    simulation.start_admin_request(build_request());
    write_until(&mut simulation, |simulation| is_holding(simulation, VOLUME))?;
    // The other node takes its cut after the first has resumed, and the manager learns of that last.
    simulation.cluster.pause_node(OTHER_CONTROLLER);
    write_until(&mut simulation, |simulation| !is_holding(simulation, VOLUME))?;
    let faults = NetworkFaults { constant_delay: 30 * MILLISECOND, ..Default::default() };
    simulation.cluster.set_network_faults(CONTROLLER, faults);
    let resume_at = simulation.cluster.get_time() + 70 * MILLISECOND;
    write_until(&mut simulation, |simulation| simulation.cluster.get_time() >= resume_at)?;
    simulation.cluster.start_node(OTHER_CONTROLLER);
    let end_at = resume_at + 500 * MILLISECOND;
    write_until(&mut simulation, |simulation| simulation.cluster.get_time() >= end_at)?;
    assert!(!simulation.is_administrator_idle());
    set_delay(&mut simulation, CONTROLLER, Duration::ZERO);
    check_group(&mut simulation).map(drop)
}

#[test]
fn takeover_during_the_hold_discards_that_attempt() -> CheckResult {
    let mut simulation = start_volumes(5 * MILLISECOND)?;
    simulation.start_admin_request(build_request());
    write_until(&mut simulation, |simulation| is_holding(simulation, VOLUME))?;
    let first_id = get_held_snapshot(&simulation);
    simulation.cluster.kill_node(CONTROLLER)?;
    simulation.cluster.start_node(CONTROLLER);
    check_group(&mut simulation)?;
    assert!(list_snapshots(&simulation)[0][0] > first_id);
    Ok(())
}

fn get_held_snapshot(simulation: &Simulation) -> SnapshotId {
    match simulation.cluster.get_volume_status(VOLUME).unwrap().group_progress {
        Some(GroupProgress::Holding(intent, _)) => SnapshotId(intent.0),
        progress => panic!("the volume holds no cut: {progress:?}"),
    }
}

#[test]
fn manager_that_dies_during_the_hold_pauses_writes_briefly_and_leaves_no_snapshot() -> CheckResult {
    let mut simulation = start_volumes(MILLISECOND)?;
    simulation.start_admin_request(build_request());
    write_until(&mut simulation, |simulation| is_holding(simulation, VOLUME))?;
    simulation.cluster.kill_node(NodeId::Manager)?;
    let restart_at = simulation.cluster.get_time() + 200 * MILLISECOND;
    let max_latency =
        write_until(&mut simulation, |simulation| simulation.cluster.get_time() >= restart_at)?;
    assert!((30 * MILLISECOND..MAX_PAUSE).contains(&max_latency), "{max_latency:?}");
    assert_eq!(list_snapshots(&simulation)[0].len(), 1);
    simulation.cluster.start_node(NodeId::Manager);
    simulation.run_for(10 * SECOND)?;
    assert!(simulation.is_administrator_idle());
    assert_eq!(list_snapshots(&simulation), [[], []]);
    simulation.start_admin_request(build_request());
    check_group(&mut simulation).map(drop)
}

#[test]
fn unavailable_volume_fails_the_group_and_leaves_no_snapshot() -> CheckResult {
    let mut simulation = start_volumes(Duration::ZERO)?;
    simulation.cluster.pause_node(OTHER_CONTROLLER);
    let error = simulation.execute_admin_request(build_request())?.unwrap_err();
    assert!(
        error.message.contains("no snapshot of the group was created, because volume volume-2"),
        "{error}"
    );
    simulation.cluster.start_node(OTHER_CONTROLLER);
    simulation.run_for(10 * SECOND)?;
    assert_eq!(list_snapshots(&simulation), [[], []]);
    simulation.check_recovery()
}

#[test]
fn group_that_has_succeeded_keeps_its_names_through_a_recovery() -> CheckResult {
    let mut simulation = start_volumes(5 * MILLISECOND)?;
    let backup = back_up_metadata(&simulation);
    simulation.start_admin_request(build_request());
    // The controllers crash before they learn that the group is published.
    while VOLUMES.iter().any(|id| simulation.cluster.get_membership(*id).group_intent.is_none()) {
        simulation.run_for(10 * MICROSECOND)?;
    }
    let controllers = [CONTROLLER, OTHER_CONTROLLER];
    controllers.into_iter().try_for_each(|node| simulation.cluster.kill_node(node))?;
    simulation.run_for(SECOND)?;
    if !simulation.is_administrator_idle() {
        simulation.start_nodes(&controllers);
    }
    simulation
        .wait_until(10 * SECOND, "the group", |simulation| simulation.is_administrator_idle())?;
    simulation.kill_all_nodes()?;
    simulation.cluster.discard_held_traffic();
    simulation.cluster.restore_metadata(backup)?;
    simulation.cluster.remove_all_faults();
    simulation.run_for(10 * SECOND)?;
    recover_metadata(&mut simulation, false)?;
    check_group(&mut simulation).map(drop)
}
