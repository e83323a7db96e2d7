//! Links with several connections.

use std::process::Stdio;

use pipevol::cluster::{ClusterOptions, LocalCluster};
use pipevol_protocol::VolumeState;
use rustix::process::Signal;

use crate::harness::*;

#[test]
fn reset_of_one_channel_fails_no_request() {
    let cluster = TestCluster::start_with_options(
        "has_proxies = true\nencrypts_loopback = true\noverrides.controller.min_channel_count = 3",
    );
    let volume = cluster.create_named_volume("db", "--size 1G --shards 1");
    let load = volume.start_load();
    for node in REPLICAS {
        volume.wait_for_state(VolumeState::Healthy);
        cluster.wait_for_connection_count(node, 4);
        load.wait_for_progress();
        cluster.get_network().reset_newest_connection("controller-1", node);
        load.wait_for_progress();
    }
    load.stop_without_errors();
    volume.assert_converged();
    REPLICAS.iter().for_each(|node| cluster.wait_for_connection_count(node, 4));
}

#[test]
#[ignore = "needs eight idle cores, without which no task is busy enough to get channels"]
fn saturating_client_gets_channels_until_it_stops() {
    let cluster = TestCluster::start_in_directory(
        "/dev/shm".as_ref(),
        "encrypts_loopback = true\noverrides.controller.event_loop_count = 8",
    );
    let volume = cluster.create_named_volume("db", "--size 1G --shards 1");
    write_pattern(&volume.uri, 0..LOAD_BYTES, Pattern(1));
    let flags = "--yes --no-prefill --size 8M --workload read --queue-depth 1024 --duration 1h";
    let mut bench = cluster.build_command(&format!("bench {} {flags}", volume.uri));
    let reader = ChildProcess::spawn(bench.stdout(Stdio::null()).stderr(Stdio::null()));
    cluster.wait_for_connection_count("replica-1", 3);
    send_signal(reader.0.id(), Signal::TERM);
    REPLICAS.iter().for_each(|node| cluster.wait_for_connection_count(node, 1));
    assert_pattern(&volume.uri, 0..LOAD_BYTES, Pattern(1));
    assert_eq!(volume.get_info().eviction_count, 0);
}

#[test]
fn link_to_the_previous_release_has_no_channels() {
    let release = Release::build(PREVIOUS_RELEASE_COMMIT);
    let cluster = release.start_cluster("");
    release.run_command(&cluster, "volume create db --size 1G --shards 1");
    let add_channels = |mut options: ClusterOptions| {
        let overrides = options.overrides.get_mut("controller").unwrap();
        overrides.insert("min_channel_count".into(), 2.into());
        options
    };
    let upgraded = LocalCluster::configure(cluster.get_directory(), EXECUTABLE, add_channels);
    let upgraded = upgraded.unwrap();
    for node in ["manager-1", "replica-1", "controller-1"] {
        cluster.stop_node(node).unwrap();
        upgraded.start_nodes(&[node]).unwrap();
        cluster.wait_for_registration().unwrap();
    }
    let volume = cluster.attach_volume("db");
    volume.wait_for_state(VolumeState::Healthy);
    let load = volume.start_load();
    for (node, expected_count) in REPLICAS.into_iter().zip([3, 1, 1]) {
        cluster.wait_for_connection_count(node, expected_count);
    }
    load.stop_without_errors();
    volume.assert_converged();
}
