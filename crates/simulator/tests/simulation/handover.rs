//! A controller passes its clients to its next process.

use std::time::Duration;

use pipevol_checker::Request;
use pipevol_protocol::VolumeEventKind;

use crate::support::*;

const STEPS: [HandoverStep; 4] =
    [HandoverStep::Sync, HandoverStep::Commit, HandoverStep::Pause, HandoverStep::Stop];
const TRANSPORTS: [Transport; 2] = [Transport::UnixSocket, Transport::Tcp];

fn start_volume(transport: Transport, seed: u64) -> CheckResult<Simulation> {
    start_used_volume(ClusterConfig { transport, seed, ..Default::default() })
}

/// Writes without a flush in each 50 µs, until `is_done`. Returns the number of writes.
fn write_until(
    simulation: &mut Simulation,
    is_done: impl Fn(&Simulation) -> bool,
) -> CheckResult<usize> {
    let mut write_count = 0;
    for _ in 0..2000 {
        // The simulator has no client while its connection is between two processes.
        let client = simulation.cluster.iter_clients().next();
        if let Some(client) = client {
            simulation.cluster.submit_request(&client, build_write(write_count as u64 % 300));
            write_count += 1;
        }
        for _ in 0..50 {
            simulation.run_for(MICROSECOND)?;
            if is_done(simulation) {
                return Ok(write_count);
            }
        }
    }
    panic!("the condition is still false after 100 ms");
}

fn write_until_step(simulation: &mut Simulation, step: HandoverStep) -> CheckResult<usize> {
    simulation.cluster.begin_handover(CONTROLLER);
    write_until(simulation, |simulation| {
        simulation.cluster.get_handover_step(CONTROLLER) == Some(step)
    })
}

#[test]
fn every_request_succeeds_on_its_own_connection_within_milliseconds() -> CheckResult {
    for transport in TRANSPORTS {
        let mut simulation = start_volume(transport, 0)?;
        let earlier_count = simulation.cluster.list_completions().len();
        simulation.cluster.begin_handover(CONTROLLER);
        let write_count = write_until(&mut simulation, |simulation| {
            simulation.cluster.count_events(VolumeEventKind::TakeoverCompleted) == 2
        })?;
        simulation.wait_for_replies()?;
        let completions = &simulation.cluster.list_completions()[earlier_count..];
        assert_eq!(completions.len(), write_count);
        let max_latency = completions.iter().map(|completion| completion.latency).max().unwrap();
        assert!(max_latency < Duration::from_millis(30), "{max_latency:?}");
        simulation.check_recovery()?;
    }
    Ok(())
}

/// No process keeps a copy of a write then, and no member can prove its continuity.
#[test]
fn power_loss_on_every_replica_after_the_last_step_loses_no_write_and_fails_no_export()
-> CheckResult {
    for seed in 0..10 {
        let mut simulation = start_volume(Transport::Tcp, seed)?;
        write_until_step(&mut simulation, HandoverStep::Stop)?;
        REPLICAS.into_iter().try_for_each(|node| simulation.cluster.cut_power(node))?;
        simulation.start_nodes(&REPLICAS);
        simulation.wait_for_event(VolumeEventKind::TakeoverCompleted)?;
        simulation.wait_for_replies()?;
        (0..300).try_for_each(|block| simulation.read_block(block).map(drop))?;
        assert_eq!(simulation.cluster.count_events(VolumeEventKind::DataLost), 0);
    }
    Ok(())
}

#[test]
fn inherited_write_of_a_closed_connection_replaces_no_later_one() -> CheckResult {
    for transport in TRANSPORTS {
        let mut simulation = start_volume(transport, 0)?;
        let client = simulation.get_client();
        simulation.cluster.stall_requests(&client, RequestQueue::Socket, SECOND);
        simulation.cluster.submit_request(&client, build_write(0));
        simulation.cluster.abandon_connection(&client);
        let expected = write_durable_block(&mut simulation)?;
        assert_reaches_path("write of a closed connection is superseded", || {
            simulation.cluster.begin_handover(CONTROLLER);
            simulation.wait_for_event(VolumeEventKind::TakeoverCompleted)?;
            simulation.run_for(2 * SECOND)
        })?;
        assert!(simulation.read_block(0)? == expected);
    }
    Ok(())
}

#[test]
fn old_process_continues_without_a_manager_or_if_a_sync_stalls_at_any_step() -> CheckResult {
    for (step, stalls_syncs) in
        [(STEPS[0], false), (STEPS[0], true), (STEPS[1], true), (STEPS[2], true)]
    {
        let mut simulation = start_volume(Transport::UnixSocket, 0)?;
        let client = simulation.get_client();
        simulation.execute_request(build_write(0))?.unwrap();
        write_until_step(&mut simulation, step)?;
        if stalls_syncs {
            let faults = DiskFaults { stalls_syncs, ..Default::default() };
            REPLICAS.into_iter().for_each(|node| simulation.cluster.set_disk_faults(node, faults));
        } else {
            simulation.cluster.kill_node(NodeId::Manager)?;
        }
        assert_reaches_path("handover is cancelled", || simulation.run_for(16 * SECOND))?;
        REPLICAS
            .into_iter()
            .for_each(|node| simulation.cluster.set_disk_faults(node, Default::default()));
        simulation.execute_request(Request::Flush)?.unwrap();
        assert_eq!(simulation.get_client().id, client.id, "{step:?}");
        simulation.check_recovery()?;
    }
    Ok(())
}

#[test]
fn kill_of_either_process_or_of_the_manager_at_any_step_loses_no_write() -> CheckResult {
    let delays = [Duration::ZERO, 200 * MICROSECOND, 2 * MILLISECOND, 6 * MILLISECOND];
    for (step, delay) in STEPS.into_iter().flat_map(|step| delays.map(|delay| (step, delay))) {
        for (victim, transport) in [CONTROLLER, NodeId::Manager]
            .into_iter()
            .flat_map(|node| TRANSPORTS.map(|transport| (node, transport)))
        {
            let mut simulation = start_volume(transport, 0)?;
            write_until_step(&mut simulation, step)?;
            simulation.run_for(delay)?;
            simulation.cluster.kill_node(victim)?;
            simulation.run_for(100 * MILLISECOND)?;
            simulation.cluster.start_node(victim);
            simulation.run_for(5 * SECOND)?;
            simulation.check_recovery()?;
            assert_eq!(simulation.cluster.count_events(VolumeEventKind::DataLost), 0);
        }
    }
    Ok(())
}
