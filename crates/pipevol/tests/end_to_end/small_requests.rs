//! Requests for parts of blocks, which must stay within the controller's memory budget.

use std::time::Duration;

use pipevol_bench::BlockClient;
use pipevol_frontend::nbd::wire::{CMD_READ, CMD_WRITE};

use crate::harness::*;
use crate::nbd::{RawClient, encode_request};
use crate::overload::{BUDGET_OPTIONS, measure_memory_bytes};

#[test]
fn unread_replies_of_partial_blocks_stay_within_the_memory_budget() {
    const READ_COUNT: usize = 30_000;
    let cluster = TestCluster::start_with_options(BUDGET_OPTIONS);
    let export = cluster.create_export(ExportKind::Unix);
    write_pattern(&export.uri, 0..MIB, Pattern(1));
    let initial_bytes = measure_memory_bytes(&cluster, "VmHWM:");
    let mut client = RawClient::connect(&export.uri);
    client.send_bytes(&encode_request(CMD_READ, 0, 3968, 256).repeat(READ_COUNT));
    client.send_request(CMD_WRITE, 7, 2 * MIB, 1);
    let mut observer = BlockClient::connect(&export.uri).unwrap();
    wait_until(|| observer.read_at(2 * MIB, 1).unwrap()[0], |byte| *byte == 7);
    let growth_bytes = measure_memory_bytes(&cluster, "VmHWM:") - initial_bytes;
    assert!(growth_bytes < 71 * MIB, "the controller grew by {growth_bytes} bytes");
}

#[test]
fn writes_of_partial_blocks_stay_within_the_memory_budget() {
    let cluster = TestCluster::start_with_options(BUDGET_OPTIONS);
    let volume = cluster.create_named_volume("db", "--size 1G --shards 1");
    write_pattern(&volume.uri, 0..MIB, Pattern(1));
    cluster.run_command("volume set db --io-timeout 3s");
    let initial_bytes = measure_memory_bytes(&cluster, "VmHWM:");
    cluster.set_disk_faults("--flush-stall 1h --every 1h");
    // No read of a merge completes before the controller has all the writes that it admits.
    REPLICAS.into_iter().for_each(|node| cluster.pause_and_wait(node));
    let connect = |_| PipelinedClient(pipevol_bench::connect(&volume.uri).unwrap());
    let mut clients = Vec::from_iter((0..16).map(connect));
    for (client, first_index) in clients.iter_mut().zip((0..).step_by(2048)) {
        for index in first_index..first_index + 2048 {
            client.queue_write(index * 8192 + 4095, 2, 1);
        }
        client.send_requests();
    }
    std::thread::sleep(Duration::from_millis(500));
    REPLICAS.into_iter().for_each(|node| cluster.resume_node(node).unwrap());
    for client in &mut clients {
        (0..2048).for_each(|_| _ = client.wait_for_completion());
    }
    let growth_bytes = measure_memory_bytes(&cluster, "VmHWM:") - initial_bytes;
    assert!(growth_bytes < (64 + 16 * 3 + 2) * MIB, "the controller grew by {growth_bytes} bytes");
}
