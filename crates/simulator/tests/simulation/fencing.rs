//! Requests of connections and controllers that others have replaced.

use pipevol_checker::Request;
use pipevol_manager::rules::VolumeAction;

use crate::support::*;

#[test]
fn abandoned_write_does_not_replace_a_later_one() -> CheckResult {
    for transport in [Transport::UnixSocket, Transport::Tcp] {
        for queue in [RequestQueue::Socket, RequestQueue::Shards] {
            let mut simulation =
                start_used_volume(ClusterConfig { transport, ..Default::default() })?;
            let client = simulation.get_client();
            simulation.cluster.stall_requests(&client, queue, SECOND);
            simulation.submit_request(build_write(0));
            simulation.run_for(MILLISECOND)?;
            simulation.cluster.abandon_connection(&client);
            let expected = write_durable_block(&mut simulation)?;
            assert_reaches_path("write of a closed connection is superseded", || {
                simulation.run_for(2 * SECOND)
            })?;
            assert_eq!(simulation.read_block(0)?, expected);
        }
    }
    Ok(())
}

#[test]
fn remainder_of_an_abandoned_write_is_encrypted() -> CheckResult {
    let volume = VolumeConfig { is_encrypted: true, ..Default::default() };
    let mut simulation = start_empty_volume(ClusterConfig::default(), volume)?;
    let client = simulation.get_client();
    simulation.cluster.stall_requests(&client, RequestQueue::Shards, SECOND);
    simulation.submit_request(Request::Write {
        offset: 0,
        length: 2 * BLOCK_BYTES,
        is_durable: false,
    });
    simulation.run_for(MILLISECOND)?;
    simulation.cluster.abandon_connection(&client);
    simulation.execute_request(build_write(0))?.unwrap();
    assert_reaches_path("write of a closed connection is superseded", || {
        simulation.run_for(2 * SECOND)
    })?;
    assert_ne!(simulation.read_block(1)?, [0; BLOCK_BYTES as usize]);
    simulation.check_recovery()
}

#[test]
fn connections_that_write_one_block_all_make_progress() -> CheckResult {
    let config = ClusterConfig { transport: Transport::Tcp, ..Default::default() };
    let volume = VolumeConfig { io_timeout: 200 * MILLISECOND, ..Default::default() };
    let mut simulation = start_empty_volume(config, volume)?;
    for _ in 0..6 {
        simulation.cluster.add_connection(&simulation.get_client());
    }
    simulation.workload.config.hot_block_percent = 100;
    simulation.run_requests(3000)?;
    simulation.check_recovery()
}

#[test]
fn controller_that_was_frozen_with_its_clock_answers_no_read_and_no_flush() -> CheckResult {
    let mut simulation = start_used_volume(ClusterConfig::default())?;
    let old_client = simulation.get_client();
    [CONTROLLER, REPLICAS[0]].into_iter().for_each(|node| simulation.cluster.freeze_node(node));
    simulation.cluster.partition_network(&[CONTROLLER, REPLICAS[0]]);
    simulation.execute_command(AdminRequest::for_attach(VOLUME, Some(OTHER_CONTROLLER)))?;
    write_durable_block(&mut simulation)?;
    for request in [build_read(0), Request::Flush] {
        simulation.cluster.submit_request(&old_client, request);
    }
    simulation.start_nodes(&[CONTROLLER, REPLICAS[0]]);
    simulation.run_for(10 * SECOND)?;
    assert_eq!(simulation.cluster.count_outstanding_requests(), 2);
    simulation.check_recovery()
}

#[test]
fn answer_to_an_earlier_ping_confirms_no_read() -> CheckResult {
    // With two shards, the other one's refusal can stop the controller before the answer arrives.
    [1, 2].into_iter().try_for_each(read_before_a_late_answer)
}

fn read_before_a_late_answer(shard_count: u16) -> CheckResult {
    let config = ClusterConfig { replica_node_count: 2, ..Default::default() };
    let volume = VolumeConfig { replica_count: 2, shard_count, ..Default::default() };
    let mut simulation = start_empty_volume(config, volume)?;
    let old_client = simulation.get_client();
    // The cut holds the answer to an idle ping until after the takeover.
    simulation.cluster.cut_one_way(REPLICAS[1], CONTROLLER);
    simulation.run_for(3 * SECOND)?;
    let side = [CONTROLLER, REPLICAS[0]];
    side.into_iter().for_each(|node| simulation.cluster.freeze_node(node));
    simulation.cluster.partition_network(&side);
    simulation.execute_command(AdminRequest::for_attach(VOLUME, Some(OTHER_CONTROLLER)))?;
    write_durable_block(&mut simulation)?;
    let completion_count = simulation.cluster.list_completions().len();
    simulation.cluster.submit_request(&old_client, build_read(0));
    simulation.start_nodes(&side);
    simulation.run_for(10 * MILLISECOND)?;
    simulation.cluster.remove_cuts(&[(REPLICAS[1], CONTROLLER)]);
    simulation.run_for(SECOND)?;
    assert_eq!(simulation.cluster.list_completions().len(), completion_count);
    simulation.check_recovery()
}

#[test]
fn write_that_reaches_its_shard_after_a_detach_delays_no_write_of_the_next_export() -> CheckResult {
    let mut simulation =
        start_used_volume(ClusterConfig { transport: Transport::Tcp, ..Default::default() })?;
    let client = simulation.get_client();
    let stalled = simulation.cluster.add_connection(&client);
    simulation.cluster.stall_requests(&stalled, RequestQueue::Shards, SECOND);
    simulation.cluster.submit_request(&stalled, build_write(0));
    simulation.run_for(MILLISECOND)?;
    // The stalled write now needs a proof, which its connection cannot give after the detach.
    simulation.cluster.submit_request(&client, build_write(0));
    simulation.run_for(10 * MILLISECOND)?;
    simulation.execute_command(AdminRequest::Volume(VOLUME, VolumeAction::Detach))?;
    simulation.run_for(SECOND)?;
    simulation.restore_export(VOLUME)?;
    let started_at = simulation.cluster.get_time();
    simulation.execute_request(build_write(0))?.expect("the write succeeds");
    let duration = simulation.cluster.get_time() - started_at;
    assert!(duration < 50 * MILLISECOND, "the write took {duration:?}");
    Ok(())
}

#[test]
fn merge_that_a_detach_cancels_delays_no_write_of_the_next_export() -> CheckResult {
    let mut simulation = start_empty_volume(ClusterConfig::default(), VolumeConfig::default())?;
    simulation.cluster.set_errors_forbidden(false);
    write_durable_block(&mut simulation)?;
    simulation.run_for(15 * SECOND)?;
    let client = simulation.get_client();
    let stalled = simulation.cluster.add_connection(&client);
    let partial_write = Request::Write { offset: 0, length: 512, is_durable: false };
    simulation.cluster.stall_requests(&stalled, RequestQueue::Shards, 10 * MILLISECOND);
    simulation.cluster.submit_request(&stalled, partial_write);
    simulation.run_for(MILLISECOND)?;
    // The stalled write now needs a proof, and then reads its block until after the detach.
    simulation.cluster.submit_request(&client, partial_write);
    simulation.run_for(8 * MILLISECOND)?;
    REPLICAS.into_iter().for_each(|node| simulation.cluster.pause_node(node));
    simulation.run_for(5 * MILLISECOND)?;
    simulation.start_admin_request(AdminRequest::Volume(VOLUME, VolumeAction::Detach));
    simulation.run_for(5 * MILLISECOND)?;
    simulation.start_nodes(&REPLICAS);
    simulation.run_for(20 * MILLISECOND)?;
    simulation.restore_export(VOLUME)?;
    let started_at = simulation.cluster.get_time();
    simulation.execute_request(build_write(0))?.expect("the write succeeds");
    let duration = simulation.cluster.get_time() - started_at;
    assert!(duration < 50 * MILLISECOND, "the write took {duration:?}");
    Ok(())
}
