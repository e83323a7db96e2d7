//! Clients and replicas that would make a node exceed its resources.

use pipevol_bench::{BlockClient, Command, CommandKind};
use pipevol_frontend::nbd::wire::{CMD_READ, CMD_WRITE};

use crate::harness::*;
use crate::nbd::{RawClient, encode_request};

pub const BUDGET_OPTIONS: &str = "overrides.controller.memory_budget_bytes = 67108864";

/// `name` is a field of the controller's `/proc/PID/status`.
pub fn measure_memory_bytes(cluster: &TestCluster, name: &str) -> u64 {
    let pid = cluster.get_pid("controller-1").unwrap();
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let value = status.split_once(name).unwrap().1.split_whitespace().next().unwrap();
    value.parse::<u64>().unwrap() << 10
}

#[test]
fn clients_that_read_no_reply_stay_within_the_memory_budget() {
    let cluster = TestCluster::start_with_options(BUDGET_OPTIONS);
    let (export, other_volume) = (
        cluster.create_export(ExportKind::Unix),
        cluster.create_named_volume("other", "--size 1G"),
    );
    write_pattern(&export.uri, 0..12 * MIB, Pattern(1));
    let initial_bytes = measure_memory_bytes(&cluster, "VmHWM:");
    let mut clients = Vec::from_iter((0..24).map(|_| export.connect_client()));
    for client in &mut clients {
        client.0.submit_command(Command::new(CommandKind::Read, 0, 12 * MIB as u32), ());
        client.send_requests();
    }
    // This read follows every admitted one through the shards.
    BlockClient::connect(&export.uri).unwrap().read_at(0, MIB as u32).unwrap();
    BlockClient::connect(&other_volume.uri).unwrap().read_at(0, 8 * MIB as u32).unwrap();
    std::thread::scope(|scope| {
        for client in &mut clients {
            scope.spawn(|| assert!(client.wait_for_completion()));
        }
    });
    let growth_bytes = measure_memory_bytes(&cluster, "VmHWM:") - initial_bytes;
    assert!(growth_bytes < 96 * MIB, "the controller grew by {growth_bytes} bytes");
}

#[test]
fn incomplete_large_write_is_closed_when_another_connection_needs_its_memory() {
    let cluster = TestCluster::start_with_options(BUDGET_OPTIONS);
    let export = cluster.create_export(ExportKind::Unix);
    cluster.run_command("volume set unix --io-timeout 4s");
    let (mut stalled, socket) = export.track_connection(|| export.connect_client());
    // The socket accepts only the start of the payload, which exceeds the volume's share.
    stalled.queue_write(0, 32 * MIB as u32, 1);
    stalled.send_requests();
    let mut client = BlockClient::connect(&export.uri).unwrap();
    client.write_at(0, &[2; 4096]).unwrap();
    client.flush().unwrap();
    client.read_at(0, 4 * MIB as u32).unwrap();
    export.wait_for_close(socket);
}

#[test]
fn input_after_a_large_write_does_not_keep_its_buffer() {
    const WRITE_BYTES: u32 = 32 << 20;
    let cluster = TestCluster::start_with_options(
        "overrides.controller = { memory_budget_bytes = 67108864, event_loop_count = 1 }",
    );
    let uri = cluster.create_export(ExportKind::Unix).uri;
    // The volume is smaller, so the write fails at once. The start of another request follows it.
    let mut input = encode_request(CMD_WRITE, 0, 0, WRITE_BYTES);
    input.extend(&encode_request(CMD_READ, 0, 0, 0)[..4]);
    let initial_bytes = measure_memory_bytes(&cluster, "VmHWM:");
    let mut clients = Vec::from_iter((0..12).map(|_| RawClient::connect(&uri)));
    for client in &mut clients {
        client.send_bytes(&input);
        assert_ne!(client.receive_reply().1, 0);
    }
    let growth_bytes = measure_memory_bytes(&cluster, "VmHWM:") - initial_bytes;
    assert!(growth_bytes < 128 * MIB, "the controller grew by {growth_bytes} bytes");
}

#[test]
fn slow_reader_is_not_closed_as_stalled() {
    const READ_BYTES: u32 = 32 << 20;
    const STEP_BYTES: u32 = 16 << 10;
    const STEP_COUNT: u32 = 20;
    let cluster = TestCluster::start_with_options(BUDGET_OPTIONS);
    let uri = cluster.create_named_volume("db", "--size 1G --io-timeout 6s").uri;
    let [mut slow_client, mut waiting_client] = [(); 2].map(|()| RawClient::connect(&uri));
    assert_eq!(slow_client.execute_request(CMD_READ, 0, 0, READ_BYTES), 0);
    waiting_client.send_request(CMD_READ, 1, 0, 4 << 20);
    for _ in 0..STEP_COUNT {
        std::thread::sleep(std::time::Duration::from_millis(200));
        slow_client.receive_data(STEP_BYTES);
    }
    slow_client.receive_data(READ_BYTES - STEP_COUNT * STEP_BYTES);
    assert_eq!(waiting_client.receive_reply(), (1, 0));
}

/// Returns the number of bytes that the volume accepts without a sync, up to 56 MiB.
fn write_until_blocked(uri: &str) -> u64 {
    let mut client = BlockClient::connect(uri).unwrap();
    let (data, offsets) = (vec![1; 256 << 10], (0..56 * MIB).step_by(256 << 10));
    (offsets.take_while(|offset| client.write_at(*offset, &data).is_ok()).count() * data.len())
        as u64
}

#[test]
fn unsynced_writes_of_all_volumes_stay_within_the_memory_budget_and_are_released() {
    let options = format!("overrides.controller.memory_budget_bytes = {}", 160 * MIB);
    let cluster = TestCluster::start_with_options(&options);
    let volumes = ["first", "second", "third"]
        .map(|name| cluster.create_named_volume(name, "--size 1G --shards 1"));
    for volume in &volumes {
        write_pattern(&volume.uri, 0..MIB, Pattern(1));
        cluster.run_command(&format!("volume set {} --io-timeout 1s", volume.name));
    }
    let initial_bytes = measure_memory_bytes(&cluster, "RssAnon:");
    cluster.set_disk_faults("--flush-stall 1h --every 1h");
    let accepted = std::thread::scope(|scope| {
        let uris = volumes.each_ref().map(|volume| &volume.uri);
        uris.map(|uri| scope.spawn(|| write_until_blocked(uri)))
            .map(|thread| thread.join().unwrap())
    });
    assert!(accepted.iter().sum::<u64>() <= (80 + 3 * 2) * MIB, "{accepted:?}");

    cluster.set_disk_faults("--latency 1us");
    for volume in &volumes {
        cluster.run_command(&format!("volume set {} --io-timeout 30s", volume.name));
        write_pattern(&volume.uri, 0..MIB, Pattern(2));
    }
    wait_until(
        || measure_memory_bytes(&cluster, "RssAnon:"),
        |used_bytes| *used_bytes < initial_bytes + 32 * MIB,
    );
}

/// `role` is the subcommand of the node's daemon.
fn restart_with_descriptor_limit(cluster: &TestCluster, role: &str, limit: u32) -> ChildProcess {
    let node = format!("{role}-1");
    cluster.stop_node(&node).unwrap();
    let script = format!(r#"ulimit -n {limit} && exec "$@""#);
    let daemon = ChildProcess::spawn(
        std::process::Command::new("sh")
            .args(["-c", &script, "sh", EXECUTABLE, role, "--config"])
            .arg(cluster.get_config_path(&node))
            .stderr(std::process::Stdio::null()),
    );
    wait_until(
        || cluster.build_command(&format!("node show {node}")).expect_json(),
        |node| node["pid"] == daemon.0.id() && node["state"] == "up",
    );
    daemon
}

#[test]
fn controller_node_refuses_volumes_before_it_exhausts_its_descriptors() {
    let cluster = TestCluster::start_with_options("overrides.controller.event_loop_count = 2");
    let _daemon = restart_with_descriptor_limit(&cluster, "controller", 128);
    let volumes =
        ["first", "second"].map(|name| cluster.create_named_volume(name, "--size 1G --shards 4"));
    cluster.run_command("snapshot create first@base");
    for command in ["volume create third --size 1G", "volume clone first@base third"] {
        cluster.build_command(command).expect_failure("limit of open files (RLIMIT_NOFILE)");
    }
    let connect_client = |_| BlockClient::connect(&volumes[0].uri).unwrap();
    for mut client in Vec::from_iter((0..32).map(connect_client)) {
        client.read_at(0, 4096).unwrap();
    }
    cluster.run_command("volume detach second");
    cluster.run_command("volume delete second --yes");
    cluster.run_command("volume create third --size 1G");
}

#[test]
fn links_work_without_the_channels_that_a_replica_node_has_no_descriptors_for() {
    let cluster = TestCluster::start_with_options("overrides.controller.min_channel_count = 3");
    let _daemon = restart_with_descriptor_limit(&cluster, "replica", 160);
    let volume = cluster.create_named_volume("db", "--size 1G --shards 4");
    let load = volume.start_load();
    cluster.wait_for_connection_count("replica-2", 4 + 12);
    cluster.wait_for_connection_count("replica-1", 4 + 160 / 16);
    load.stop_without_errors();
    assert_eq!(volume.get_info().eviction_count, 0);
}

#[test]
fn replica_node_refuses_volumes_before_it_exhausts_its_descriptors() {
    let cluster = TestCluster::start();
    let _daemon = restart_with_descriptor_limit(&cluster, "replica", 192);
    let volumes =
        ["first", "second"].map(|name| cluster.create_named_volume(name, "--size 1G --shards 4"));
    cluster.run_command("snapshot create first@base");
    for command in ["volume create third --size 1G", "volume clone first@base third"] {
        cluster.build_command(command).expect_failure("limit of 192 open files (RLIMIT_NOFILE)");
    }
    for volume in &volumes {
        write_pattern(&volume.uri, 0..4 * MIB, Pattern(1));
        assert_eq!(volume.get_info().eviction_count, 0);
    }
}
