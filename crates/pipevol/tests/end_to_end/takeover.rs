//! The controller fails or moves, alone or together with replicas.

use std::fs::{self, File};
use std::time::Instant;

use pipevol::cluster::LocalCluster;
use pipevol_bench::BlockClient;
use pipevol_protocol::ReplicaState;
use rustix::io::Errno;

use crate::harness::*;

const DATA: std::ops::Range<u64> = LOAD_BYTES..LOAD_BYTES + 2 * MIB;
const FIRST_HOST: [&str; 2] = ["controller-1", "replica-1"];

/// Leaves pattern 1 on replica-1, pattern 2 on replica-2 and pattern 3 on replica-3, the only member.
fn reduce_to_one_replica(cluster: &TestCluster, volume: &TestVolume) {
    write_pattern(&volume.uri, DATA, Pattern(1));
    cluster.kill_node("replica-1").unwrap();
    write_pattern(&volume.uri, DATA, Pattern(2));
    cluster.kill_node("replica-2").unwrap();
    write_pattern(&volume.uri, DATA, Pattern(3));
}

#[test]
fn killing_every_process_loses_no_acknowledged_write() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    let load = volume.start_load();
    for _ in 0..3 {
        cluster.kill_all_nodes().unwrap();
        cluster.start_stopped_nodes();
        load.wait_for_progress();
    }
    load.stop_after_disconnects();
    volume.assert_converged();
}

#[test]
fn half_replicated_writes_are_reconciled_after_a_controller_kill() {
    let cluster = TestCluster::start_with_options("has_proxies = true");
    let network = cluster.get_network();
    let volume = cluster.create_volume();
    let load = volume.start_load();
    // The first cut prevents an eviction, so the outstanding writes stay on only two members.
    network.cut("controller-1", "manager-1");
    network.cut("controller-1", "replica-1");
    let mut client = BlockClient::connect(&volume.uri).unwrap();
    let block = Pattern(1).generate_bytes(DATA.start..DATA.start + BLOCK_BYTES);
    std::thread::scope(|scope| {
        scope.spawn(|| assert!(client.write_at(DATA.start, &block).is_err()));
        wait_until(|| volume.find_stored_blocks("replica-2", &block), |found| !found.is_empty());
        cluster.kill_node("controller-1").unwrap();
    });
    network.reset("controller-1", "manager-1");
    network.reset("controller-1", "replica-1");
    network.heal();
    load.0.abort().unwrap();
    cluster.start_stopped_nodes();
    volume.assert_converged();
}

/// Moves the volume while `isolate_controller` keeps the old controller unaware of that.
fn check_forced_takeover(
    cluster: &TestCluster,
    isolate_controller: impl Fn(),
    resume_controller: impl Fn(),
) {
    cluster.run_command("volume create db --size 1G --shards 2");
    cluster.run_command("volume attach db --node controller-1");
    let mut volume = cluster.attach_volume("db");
    volume.start_load().stop_without_errors();
    write_pattern(&volume.uri, DATA, Pattern(1));
    volume.assert_converged();
    cluster.build_command("volume attach db --node controller-2").expect_failure("--force");
    let [mut reader, mut writer] = [(); 2].map(|()| BlockClient::connect(&volume.uri).unwrap());
    reader.read_at(DATA.start, 4096).unwrap();
    cluster.run_command("volume set db --io-timeout 1s");

    isolate_controller();
    volume.uri = cluster.run_command("volume attach db --node controller-2 --force");
    cluster.run_command("volume set db --io-timeout 30s");
    write_pattern(&volume.uri, DATA, Pattern(2));
    resume_controller();
    assert!(reader.read_at(DATA.start, 4096).is_err());
    assert!(writer.write_at(DATA.start, &[3; 4096]).is_err());

    cluster.get_network().heal();
    volume.start_load().stop_without_errors();
    volume.assert_converged();
    assert_pattern(&volume.uri, DATA, Pattern(2));
    assert_eq!(volume.get_info().controller, "controller-2");
}

#[test]
fn controller_cut_off_with_one_replica_serves_no_old_data() {
    let cluster = TestCluster::start_with_options("controller_count = 2\nhas_proxies = true");
    check_forced_takeover(&cluster, || isolate_first_host(&cluster), || {});
}

#[test]
fn controller_cut_off_with_open_channels_serves_no_old_data() {
    let cluster = TestCluster::start_with_options(
        "controller_count = 2\nhas_proxies = true\noverrides.controller.min_channel_count = 2",
    );
    // Each of the two shards has its first connection and two channels.
    let isolate_controller = || {
        cluster.wait_for_connection_count("replica-1", 6);
        isolate_first_host(&cluster);
    };
    check_forced_takeover(&cluster, isolate_controller, || {});
    REPLICAS.iter().for_each(|node| cluster.wait_for_connection_count(node, 6));
}

fn isolate_first_host(cluster: &TestCluster) {
    for node in ["manager-1", "controller-2", "replica-2", "replica-3"] {
        FIRST_HOST.iter().for_each(|isolated| cluster.get_network().cut(isolated, node));
    }
}

/// Restarts the nodes of the first host with `stopped_clock.c`, and returns its offset file.
fn preload_stopped_clock(cluster: &TestCluster) -> File {
    let directory = cluster.get_directory();
    let script = format!(
        "#!/bin/sh\nLD_PRELOAD=\"$0.so\" CLOCK_OFFSET_FILE=\"$0.offset\" exec '{EXECUTABLE}' \"$@\""
    );
    fs::write(directory.join("clock.sh"), script).unwrap();
    fs::write(directory.join("clock.c"), include_str!("stopped_clock.c")).unwrap();
    // A file that this process wrote can still be open in a child, and then cannot be executed.
    for (program, arguments) in
        [("install", "clock.sh clock"), ("cc", "-shared -fPIC clock.c -o clock.so")]
    {
        build_command(program, arguments).current_dir(directory).expect_success();
    }
    let offset_file = File::create(directory.join("clock.offset")).unwrap();
    cluster.kill_nodes(&FIRST_HOST).unwrap();
    LocalCluster::open(directory, directory.join("clock")).unwrap().start().unwrap();
    offset_file
}

#[test]
fn host_that_was_frozen_with_its_clock_serves_no_old_data() {
    let cluster = TestCluster::start_with_options("controller_count = 2\nhas_proxies = true");
    let offset_file = preload_stopped_clock(&cluster);
    let frozen_at = std::cell::Cell::new(Instant::now());
    let freeze_host = || {
        FIRST_HOST.iter().for_each(|node| cluster.pause_and_wait(node));
        frozen_at.set(Instant::now());
        isolate_first_host(&cluster);
    };
    let resume_host = || {
        offset_file.set_len(frozen_at.get().elapsed().as_millis() as u64).unwrap();
        FIRST_HOST.iter().for_each(|node| cluster.resume_node(node).unwrap());
    };
    check_forced_takeover(&cluster, freeze_host, resume_host);
}

#[test]
fn paused_controller_serves_no_old_data() {
    let cluster = TestCluster::start_with_options("controller_count = 2\nhas_proxies = true");
    let pause_controller = || {
        cluster.pause_node("controller-1").unwrap();
        cluster.get_network().cut("controller-1", "manager-1");
    };
    let resume_controller = || cluster.resume_node("controller-1").unwrap();
    check_forced_takeover(&cluster, pause_controller, resume_controller);
}

#[test]
fn volume_waits_for_the_last_survivor() {
    for stale_nodes in [["replica-1", "replica-2"], ["replica-2", "replica-1"]] {
        let cluster = TestCluster::start();
        let volume = cluster.create_volume();
        reduce_to_one_replica(&cluster, &volume);
        cluster.kill_all_nodes().unwrap();
        for node in stale_nodes {
            cluster.run_command(&format!("up --detach --only manager-1,controller-1,{node}"));
            volume.assert_waits_for_node("replica-3");
        }
        cluster.start_stopped_nodes();
        assert_pattern(&volume.uri, DATA, Pattern(3));
        volume.assert_converged();
    }
}

#[test]
fn salvage_continues_from_the_best_remaining_replica() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    reduce_to_one_replica(&cluster, &volume);
    cluster.kill_node("replica-3").unwrap();
    cluster.run_command("up --detach --only replica-1,replica-2");
    volume.assert_waits_for_node("replica-3");
    cluster.run_command("volume salvage db --yes");
    assert_errno(read_block(&volume.uri, LOAD_BYTES), Errno::IO);
    cluster.run_command("volume detach db");
    let volume = cluster.attach_volume("db");
    assert_pattern(&volume.uri, DATA, Pattern(2));
    cluster.start_stopped_nodes();
    let reason = volume.wait_for_reason("a salvage has given up").reason.unwrap();
    let advice = reason.split('`').find_map(|text| text.strip_prefix("pipevol volume accept-loss"));
    cluster.run_command(&format!("volume accept-loss{} --yes", advice.unwrap()));
    volume.assert_converged();
    assert_pattern(&volume.uri, DATA, Pattern(2));
}

#[test]
fn flushed_writes_survive_a_reboot_that_destroys_any_two_disks() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    for (survivor, number) in REPLICAS.into_iter().zip(1..) {
        write_pattern(&volume.uri, DATA, Pattern(number));
        volume.assert_converged();
        cluster.simulate_reboot();
        REPLICAS
            .into_iter()
            .filter(|node| *node != survivor)
            .for_each(|node| cluster.wipe_node(node));
        cluster.start_stopped_nodes();
        assert_pattern(&volume.uri, DATA, Pattern(number));
    }
    volume.assert_converged();
}

#[test]
fn old_disk_image_that_starts_first_does_not_displace_its_peers() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    write_pattern(&volume.uri, DATA, Pattern(1));
    cluster.save_disk_image("replica-1");
    volume.assert_converged();
    write_pattern(&volume.uri, DATA, Pattern(2));
    cluster.kill_all_nodes().unwrap();
    cluster.restore_disk_image("replica-1");
    cluster.run_command("up --detach --only manager-1,controller-1,replica-1");
    volume.assert_waits_for_node("replica-2");
    cluster.start_stopped_nodes();
    assert_pattern(&volume.uri, DATA, Pattern(2));
    volume.assert_converged();
}

#[test]
fn replica_that_shut_down_cleanly_during_a_cut_is_rebuilt() {
    let cluster = TestCluster::start_with_options("has_proxies = true");
    let volume = cluster.create_volume();
    volume.start_load().stop_without_errors();
    cluster.get_network().isolate("replica-1");
    cluster.stop().unwrap();
    cluster.run_command("up --detach --only manager-1,controller-1,replica-2,replica-3");
    volume.start_load().stop_without_errors();
    assert_eq!(volume.list_nodes(ReplicaState::Stale), ["replica-1"]);
    cluster.get_network().heal();
    cluster.start_stopped_nodes();
    volume.assert_converged();
}
