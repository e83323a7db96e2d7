//! A second export forwards to the owner, until the volume moves to its node.

use std::time::Duration;

use pipevol_api::{AttachRequest, UpdateVolumeRequest};
use pipevol_checker::Request;
use pipevol_manager::rules::VolumeAction;
use pipevol_protocol::{OperationError, OperationResult, VolumeEventKind};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::support::*;

fn build_command(action: VolumeAction) -> AdminRequest {
    AdminRequest::Volume(VOLUME, action)
}

/// Returns a connection to the second export.
fn start_migration(simulation: &mut Simulation, destination: NodeId) -> CheckResult<ClientInfo> {
    let request =
        AttachRequest { node: Some(destination.to_string()), migrate: true, ..Default::default() };
    simulation.execute_command(build_command(VolumeAction::Attach(request)))?;
    Ok(list_clients(simulation, destination)[0])
}

fn list_clients(simulation: &Simulation, node: NodeId) -> Vec<ClientInfo> {
    simulation.cluster.iter_clients().filter(|client| client.node == node).collect()
}

fn close_clients(simulation: &mut Simulation, node: NodeId) {
    for client in list_clients(simulation, node) {
        simulation.cluster.abandon_connection(&client);
    }
}

fn wait_for_move(simulation: &mut Simulation, destination: NodeId) -> CheckResult {
    simulation.wait_until(30 * SECOND, "the move", |simulation| {
        let owner = simulation.cluster.get_membership(VOLUME).owner;
        list_clients(simulation, destination).iter().any(|client| client.owner == owner)
    })
}

fn execute_on_client(
    simulation: &mut Simulation,
    client: &ClientInfo,
    request: Request,
) -> CheckResult<OperationResult> {
    let id = simulation.cluster.submit_request(client, request);
    let find_result = |simulation: &Simulation| {
        let mut completions = simulation.cluster.list_completions().iter().rev();
        completions
            .find(|completion| completion.id == id)
            .map(|completion| completion.result.clone())
    };
    simulation
        .wait_until(60 * SECOND, "a reply", |simulation| find_result(simulation).is_some())?;
    Ok(find_result(simulation).unwrap())
}

/// Like a guest, each connection of `node` has one request at a time for its own blocks.
fn run_guest_load(
    simulation: &mut Simulation,
    node: NodeId,
    random: &mut SmallRng,
    duration: Duration,
) -> CheckResult {
    let deadline = simulation.cluster.get_time() + duration;
    while simulation.cluster.get_time() < deadline {
        for (client, index) in list_clients(simulation, node).into_iter().zip(0..) {
            if client.outstanding_count == 0 {
                let block = index * 256 + random.random_range(0..4);
                let requests =
                    [build_write(block), build_write(block), build_read(block), Request::Flush];
                simulation.cluster.submit_request(&client, requests[random.random_range(0..4)]);
            }
        }
        simulation.run_for(100 * MICROSECOND)?;
    }
    Ok(())
}

/// The requests overlap on both nodes, so one that ran twice would break the history.
#[test]
fn volume_moves_there_and_back_under_random_requests_on_both_exports() -> CheckResult {
    for seed in 0..20 {
        let mut simulation = start_used_volume(ClusterConfig { seed, ..Default::default() })?;
        for (source, destination) in
            [(CONTROLLER, OTHER_CONTROLLER), (OTHER_CONTROLLER, CONTROLLER)]
        {
            let client = start_migration(&mut simulation, destination)?;
            simulation.run_requests(200)?;
            assert_eq!(simulation.get_client().node, source);
            close_clients(&mut simulation, source);
            simulation.workload.add_requests(1000);
            wait_for_move(&mut simulation, destination)?;
            assert!(simulation.cluster.count_outstanding_requests() > 0);
            simulation.wait_for_replies()?;
            assert_eq!(simulation.get_client().id, client.id);
            simulation.execute_command(build_command(VolumeAction::CommitMigration))?;
        }
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn move_of_a_volume_with_a_silent_stale_replica_delays_no_request_for_long() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    simulation.cluster.pause_node(REPLICAS[0]);
    simulation.run_with_load(SECOND)?;
    simulation.wait_for_members(&REPLICAS[1..])?;
    simulation.wait_for_replies()?;
    start_migration(&mut simulation, OTHER_CONTROLLER)?;
    let earlier_count = simulation.cluster.list_completions().len();
    close_clients(&mut simulation, CONTROLLER);
    run_guest_load(
        &mut simulation,
        OTHER_CONTROLLER,
        &mut SmallRng::seed_from_u64(0),
        200 * MILLISECOND,
    )?;
    simulation.wait_for_replies()?;
    assert_eq!(simulation.get_client().node, OTHER_CONTROLLER);
    let completions = &simulation.cluster.list_completions()[earlier_count..];
    let max_latency = completions.iter().map(|completion| completion.latency).max().unwrap();
    assert!(max_latency < 40 * MILLISECOND, "{max_latency:?}");
    Ok(())
}

#[test]
fn kill_of_either_controller_or_of_the_manager_at_any_step_loses_no_write() -> CheckResult {
    for seed in 0..90 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let victim = [CONTROLLER, OTHER_CONTROLLER, NodeId::Manager][seed as usize % 3];
        let mut simulation = start_used_volume(ClusterConfig { seed, ..Default::default() })?;
        start_migration(&mut simulation, OTHER_CONTROLLER)?;
        close_clients(&mut simulation, CONTROLLER);
        let delay = random.random_range(Duration::ZERO..25 * MILLISECOND);
        run_guest_load(&mut simulation, OTHER_CONTROLLER, random, delay)?;
        simulation.cluster.kill_node(victim)?;
        run_guest_load(&mut simulation, OTHER_CONTROLLER, random, 30 * MILLISECOND)?;
        simulation.cluster.start_node(victim);
        simulation.run_for(5 * SECOND)?;
        simulation.wait_for_replies()?;
        simulation.execute_command(build_command(VolumeAction::CommitMigration))?;
        wait_for_move(&mut simulation, OTHER_CONTROLLER)?;
        simulation.check_recovery()?;
        assert_eq!(simulation.cluster.count_events(VolumeEventKind::DataLost), 0, "seed {seed}");
    }
    Ok(())
}

/// No process loses its memory, so every request succeeds.
#[test]
fn pause_or_partition_of_any_node_at_any_step_loses_no_write() -> CheckResult {
    for seed in 0..60 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let victim =
            [CONTROLLER, OTHER_CONTROLLER, NodeId::Manager, REPLICAS[0]][seed as usize % 4];
        let mut simulation = start_used_volume(ClusterConfig { seed, ..Default::default() })?;
        start_migration(&mut simulation, OTHER_CONTROLLER)?;
        close_clients(&mut simulation, CONTROLLER);
        let delay = random.random_range(Duration::ZERO..20 * MILLISECOND);
        run_guest_load(&mut simulation, OTHER_CONTROLLER, random, delay)?;
        let mut cuts = Vec::new();
        match random.random() {
            true => simulation.cluster.pause_node(victim),
            false => cuts = simulation.cluster.partition_network(&[victim]),
        }
        run_guest_load(&mut simulation, OTHER_CONTROLLER, random, 5 * MILLISECOND)?;
        simulation.run_for(random.random_range(Duration::ZERO..13 * SECOND))?;
        simulation.cluster.start_node(victim);
        simulation.cluster.remove_cuts(&cuts);
        run_guest_load(&mut simulation, OTHER_CONTROLLER, random, 5 * MILLISECOND)?;
        wait_for_move(&mut simulation, OTHER_CONTROLLER)?;
        simulation.wait_for_replies()?;
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn destination_takes_over_from_a_source_that_goes_silent_after_the_commit() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let client = start_migration(&mut simulation, OTHER_CONTROLLER)?;
    execute_on_client(&mut simulation, &client, build_write(0))?.unwrap();
    simulation.cluster.cut_power(CONTROLLER)?;
    simulation.cluster.submit_request(&client, build_write(1));
    simulation.execute_command(build_command(VolumeAction::CommitMigration))?;
    simulation.wait_for_replies()?;
    assert_eq!(simulation.get_client().id, client.id);
    simulation.check_recovery()
}

#[test]
fn handover_of_either_node_keeps_the_forwarded_connection() -> CheckResult {
    for node in [CONTROLLER, OTHER_CONTROLLER] {
        let mut simulation = start_used_volume(ClusterConfig::default())?;
        start_migration(&mut simulation, OTHER_CONTROLLER)?;
        let earlier_count = simulation.cluster.list_completions().len();
        simulation.workload.add_requests(2000);
        simulation.run_for(MILLISECOND)?;
        simulation.cluster.begin_handover(node);
        assert_reaches_path("successor adopts a connection", || simulation.wait_for_replies())?;
        assert_eq!(simulation.cluster.list_completions().len() - earlier_count, 2000);
        simulation.execute_command(build_command(VolumeAction::CommitMigration))?;
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn exactly_one_of_commit_and_abort_succeeds() -> CheckResult {
    let (commit, abort) = (VolumeAction::CommitMigration, VolumeAction::AbortMigration);
    for (first, second, expected) in
        [(commit.clone(), abort.clone(), OTHER_CONTROLLER), (abort, commit, CONTROLLER)]
    {
        let mut simulation = start_used_volume(ClusterConfig::default())?;
        start_migration(&mut simulation, OTHER_CONTROLLER)?;
        simulation.run_requests(100)?;
        simulation.execute_command(build_command(first.clone()))?;
        assert!(simulation.execute_admin_request(build_command(second))?.is_err());
        simulation.execute_command(build_command(first))?;
        simulation.run_for(SECOND)?;
        assert!(simulation.cluster.iter_clients().all(|client| client.node == expected));
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn forwarded_write_of_a_closed_connection_replaces_no_later_one() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let client = start_migration(&mut simulation, OTHER_CONTROLLER)?;
    execute_on_client(&mut simulation, &client, build_write(0))?.unwrap();
    simulation.cluster.stall_requests(&client, RequestQueue::Socket, SECOND);
    simulation.cluster.submit_request(&client, build_write(0));
    simulation.cluster.abandon_connection(&client);
    let expected = write_durable_block(&mut simulation)?;
    assert_reaches_path("write of a closed connection is superseded", || {
        simulation.run_for(2 * SECOND)
    })?;
    assert!(simulation.read_block(0)? == expected);
    Ok(())
}

#[test]
fn forwarded_write_that_has_timed_out_replaces_no_later_one() -> CheckResult {
    let volume = VolumeConfig { io_timeout: SECOND, ..Default::default() };
    let mut simulation = start_empty_volume(ClusterConfig::default(), volume)?;
    let client = start_migration(&mut simulation, OTHER_CONTROLLER)?;
    execute_on_client(&mut simulation, &client, build_write(0))?.unwrap();
    simulation.cluster.set_errors_forbidden(false);
    simulation.cluster.cut_one_way(OTHER_CONTROLLER, CONTROLLER);
    assert_eq!(
        execute_on_client(&mut simulation, &client, build_write(0))?,
        Err(OperationError::TimedOut)
    );
    let expected = write_durable_block(&mut simulation)?;
    simulation.cluster.remove_cuts(&[(OTHER_CONTROLLER, CONTROLLER)]);
    simulation.run_for(2 * SECOND)?;
    assert!(simulation.read_block(0)? == expected);
    execute_on_client(&mut simulation, &client, build_write(1))?.unwrap();
    Ok(())
}

/// The source's host reboots, or the destination takes over with its own boot id. The client survives both.
#[test]
fn power_loss_on_the_source_and_every_replica_fails_the_export_of_a_migrated_client() -> CheckResult
{
    for restarts_source in [true, false] {
        let mut simulation = start_used_volume(ClusterConfig::default())?;
        // Hosts differ in their boot ids.
        simulation.cluster.cut_power(OTHER_CONTROLLER)?;
        simulation.cluster.start_node(OTHER_CONTROLLER);
        simulation.run_for(SECOND)?;
        let client = start_migration(&mut simulation, OTHER_CONTROLLER)?;
        execute_on_client(&mut simulation, &client, build_write(0))?.unwrap();
        simulation.cluster.set_errors_forbidden(false);
        REPLICAS
            .into_iter()
            .chain([CONTROLLER])
            .try_for_each(|node| simulation.cluster.cut_power(node))?;
        simulation.start_nodes(&REPLICAS);
        if restarts_source {
            simulation.cluster.start_node(CONTROLLER);
        } else {
            let _ =
                simulation.execute_admin_request(build_command(VolumeAction::CommitMigration))?;
        }
        simulation.wait_until(30 * SECOND, "the takeover", |simulation| {
            simulation.cluster.count_events(VolumeEventKind::TakeoverCompleted) == 2
        })?;
        let result = execute_on_client(&mut simulation, &client, build_read(0))?;
        assert_eq!(result, Err(OperationError::Revoked), "{restarts_source}");
    }
    Ok(())
}

/// Two connections of the destination write the same blocks, so a write that ran before and after another would
/// break the history.
#[test]
fn writes_that_are_sent_again_take_effect_once() -> CheckResult {
    for seed in 0..40 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut simulation = start_used_volume(ClusterConfig { seed, ..Default::default() })?;
        let config = &mut simulation.workload.config;
        (config.hot_block_percent, config.force_unit_access_percent) = (70, 20);
        let client = start_migration(&mut simulation, OTHER_CONTROLLER)?;
        simulation.workload.only_node = Some(OTHER_CONTROLLER);
        simulation.workload.add_requests(600);
        simulation.run_for(random.random_range(MILLISECOND..5 * MILLISECOND))?;
        if seed % 2 == 0 {
            simulation.cluster.reset_links(OTHER_CONTROLLER, || random.random());
            simulation.run_for(random.random_range(MILLISECOND..40 * MILLISECOND))?;
        }
        simulation.cluster.kill_node(CONTROLLER)?;
        if seed % 4 < 2 {
            simulation.cluster.start_node(CONTROLLER);
        } else {
            simulation.execute_command(build_command(VolumeAction::CommitMigration))?;
        }
        simulation.wait_for_replies()?;
        execute_on_client(&mut simulation, &client, Request::Flush)?.unwrap();
    }
    Ok(())
}

/// The write of block 0 ran before the source's own, so its repeat must fail. That of block 1 has no such successor.
#[test]
fn repeated_write_replaces_no_later_write_of_the_source() -> CheckResult {
    for (local_block, restarts_source) in [(0, false), (0, true), (1, false)] {
        let mut simulation = start_used_volume(ClusterConfig::default())?;
        let client = start_migration(&mut simulation, OTHER_CONTROLLER)?;
        execute_on_client(&mut simulation, &client, build_write(0))?.unwrap();
        let earlier_data = simulation.read_block(0)?;
        simulation.cluster.cut_one_way(CONTROLLER, OTHER_CONTROLLER);
        let id = simulation.cluster.submit_request(&client, build_write(0));
        simulation.run_for(10 * MILLISECOND)?;
        assert!(simulation.read_block(0)? != earlier_data);
        if restarts_source {
            simulation.cluster.kill_node(CONTROLLER)?;
            simulation.cluster.start_node(CONTROLLER);
        }
        simulation.execute_request(build_write(local_block))?.unwrap();
        let expected = simulation.read_block(0)?;
        simulation.cluster.kill_node(CONTROLLER)?;
        simulation.cluster.set_errors_forbidden(local_block != 0);
        simulation.execute_command(build_command(VolumeAction::CommitMigration))?;
        simulation.wait_for_replies()?;
        assert!(simulation.read_block(0)? == expected);
        let mut completions = simulation.cluster.list_completions().iter();
        let completion = completions.find(|completion| completion.id == id).unwrap();
        assert_eq!(completion.result.is_ok(), local_block != 0);
    }
    Ok(())
}

#[test]
fn request_in_a_range_that_only_the_destination_knows_waits_for_the_source() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let client = start_migration(&mut simulation, OTHER_CONTROLLER)?;
    simulation.cluster.cut_one_way(NodeId::Manager, CONTROLLER);
    let request =
        UpdateVolumeRequest { size_bytes: Some(2 * client.size_bytes), ..Default::default() };
    simulation.start_admin_request(build_command(VolumeAction::Update(request)));
    simulation.wait_until(2 * SECOND, "the destination's new size", |simulation| {
        list_clients(simulation, OTHER_CONTROLLER)[0].size_bytes > client.size_bytes
    })?;
    simulation.cluster.submit_request(&client, build_write(client.size_bytes / BLOCK_BYTES));
    simulation.run_for(100 * MILLISECOND)?;
    execute_on_client(&mut simulation, &client, build_write(0))?.unwrap();
    assert_eq!(simulation.cluster.count_outstanding_requests(), 1);
    simulation.cluster.remove_cuts(&[(NodeId::Manager, CONTROLLER)]);
    simulation.wait_for_replies()
}
