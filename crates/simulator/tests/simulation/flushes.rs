//! The messages of a flush, and what their answers confirm.

use std::sync::mpsc;

use pipevol_checker::Request;
use pipevol_replication::STRIPE_BYTES;

use crate::support::*;

const MESSAGE_NAMES: [&str; 5] = ["Ping", "Pong", "Sync {", "Flush {", "Flushed("];
const SECOND_SHARD_BLOCK: u64 = STRIPE_BYTES / BLOCK_BYTES;

/// Counts each of [`MESSAGE_NAMES`] on the links until `request` has succeeded.
fn count_messages(simulation: &mut Simulation, request: Request) -> CheckResult<[usize; 5]> {
    let (sender, receiver) = mpsc::channel();
    let sink = Box::new(move |line: &str| sender.send(line.to_owned()).unwrap());
    record_events(Some(sink), || simulation.execute_request(request)).0?.unwrap();
    let lines = Vec::from_iter(receiver.into_iter().filter(|line| line.contains("Frame {")));
    Ok(MESSAGE_NAMES.map(|name| lines.iter().filter(|line| line.contains(name)).count()))
}

/// The volume has two shards, and its connection has completed a flush.
fn start_flushed_volume(config: ClusterConfig) -> CheckResult<Simulation> {
    let volume = VolumeConfig { shard_count: 2, ..Default::default() };
    let mut simulation = start_empty_volume(config, volume)?;
    for request in [build_write(0), build_write(0), build_write(SECOND_SHARD_BLOCK), Request::Flush]
    {
        simulation.execute_request(request)?.unwrap();
    }
    simulation.run_for(5 * MILLISECOND)?;
    Ok(simulation)
}

fn stall_syncs(simulation: &mut Simulation, node: NodeId, stalls_syncs: bool) {
    simulation.cluster.set_disk_faults(node, DiskFaults { stalls_syncs, ..Default::default() });
}

#[test]
fn flush_of_one_dirty_shard_pings_only_a_replica_of_the_previous_release() -> CheckResult {
    let old_replica = OldNodes([(REPLICAS[0], u32::MAX)].into());
    for (old_nodes, expected) in
        [(OldNodes::default(), [0, 0, 0, 3, 3]), (old_replica, [1, 1, 1, 2, 2])]
    {
        let mut simulation =
            start_flushed_volume(ClusterConfig { old_nodes, ..Default::default() })?;
        simulation.execute_request(build_write(SECOND_SHARD_BLOCK))?.unwrap();
        assert_eq!(count_messages(&mut simulation, Request::Flush)?, expected);
        assert_eq!(count_messages(&mut simulation, Request::Flush)?, [3, 3, 0, 0, 0]);
    }
    Ok(())
}

#[test]
fn first_flush_of_a_connection_is_confirmed_in_every_shard() -> CheckResult {
    let volume = VolumeConfig { shard_count: 2, ..Default::default() };
    let mut simulation = start_empty_volume(ClusterConfig::default(), volume)?;
    simulation.execute_request(build_read(0))?.unwrap();
    simulation.execute_request(build_read(SECOND_SHARD_BLOCK))?.unwrap();
    simulation.run_for(5 * MILLISECOND)?;
    assert_eq!(count_messages(&mut simulation, Request::Flush)?[..2], [6, 6]);
    Ok(())
}

#[test]
fn read_passes_a_flush_whose_sync_stalls() -> CheckResult {
    let mut simulation = start_flushed_volume(ClusterConfig::default())?;
    simulation.execute_request(build_write(0))?.unwrap();
    stall_syncs(&mut simulation, REPLICAS[0], true);
    simulation.submit_request(build_read(0));
    simulation.submit_request(Request::Flush);
    simulation.submit_request(build_read(0));
    simulation.run_for(10 * MILLISECOND)?;
    assert_eq!(simulation.cluster.count_outstanding_requests(), 1);
    Ok(())
}

#[test]
fn sync_leaves_with_a_write_after_which_the_client_usually_flushes() -> CheckResult {
    let mut simulation = start_flushed_volume(ClusterConfig::default())?;
    for _ in 0..2 {
        assert_eq!(count_messages(&mut simulation, build_write(0))?[2], 0);
        simulation.execute_request(Request::Flush)?.unwrap();
    }
    // The sync delays no reply, and the next write shows that the prediction was wrong.
    stall_syncs(&mut simulation, REPLICAS[0], true);
    assert_eq!(count_messages(&mut simulation, build_write(0))?[2], 3);
    assert_eq!(count_messages(&mut simulation, build_write(0))?[2], 0);
    Ok(())
}

#[test]
fn answer_to_an_earlier_flush_confirms_no_later_one() -> CheckResult {
    let config = ClusterConfig { replica_node_count: 2, ..Default::default() };
    let volume = VolumeConfig { replica_count: 2, shard_count: 1, ..Default::default() };
    let mut simulation = start_empty_volume(config, volume)?;
    let old_client = simulation.get_client();
    simulation.execute_request(build_write(0))?.unwrap();
    // The cut holds the answer to the first flush until after the takeover.
    simulation.cluster.cut_one_way(REPLICAS[1], CONTROLLER);
    simulation.submit_request(Request::Flush);
    simulation.run_for(10 * MILLISECOND)?;
    let side = [CONTROLLER, REPLICAS[0]];
    side.into_iter().for_each(|node| simulation.cluster.freeze_node(node));
    simulation.cluster.partition_network(&side);
    simulation.execute_command(AdminRequest::for_attach(VOLUME, Some(OTHER_CONTROLLER)))?;
    simulation.submit_request(build_write(0));
    simulation.run_for(100 * MILLISECOND)?;
    assert_eq!(simulation.cluster.count_outstanding_requests(), 1);
    let completion_count = simulation.cluster.list_completions().len();
    simulation.cluster.submit_request(&old_client, Request::Flush);
    simulation.start_nodes(&side);
    simulation.run_for(10 * MILLISECOND)?;
    simulation.cluster.remove_cuts(&[(REPLICAS[1], CONTROLLER)]);
    simulation.run_for(SECOND)?;
    let completions = &simulation.cluster.list_completions()[completion_count..];
    assert_eq!(completions.len(), 1, "only the first flush may complete");
    simulation.check_recovery()
}
