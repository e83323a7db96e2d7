//! Replicas fail while the controller keeps running.

use pipevol_bench::{BlockClient, WorkloadOptions};
use pipevol_protocol::{ReplicaState, VolumeEventKind, VolumeState};
use rustix::io::Errno;

use crate::harness::*;

/// Applies `inject_fault` to one replica and then to another, with 256 requests outstanding.
fn check_loss_of_two_replicas(
    cluster: &TestCluster,
    inject_fault: impl Fn(&str),
    clear_fault: impl Fn(&str),
) {
    let volume = cluster.create_volume();
    let load = volume.start_load();
    for node in &REPLICAS[..2] {
        inject_fault(node);
        volume.wait_for_eviction(node);
        load.wait_for_progress();
    }
    let info = volume.wait_for_reason("1 of 3 replicas");
    assert!(info.state == VolumeState::Degraded && info.eviction_count >= 2, "{info:?}");
    assert_contains(cluster.run_command("status"), "volume db");
    REPLICAS[..2].iter().copied().for_each(clear_fault);
    volume.wait_for_state(VolumeState::Healthy);
    load.stop_without_errors();
    volume.assert_converged();
}

#[test]
fn killed_replicas_cause_no_client_error() {
    let cluster = TestCluster::start();
    check_loss_of_two_replicas(
        &cluster,
        |node| cluster.kill_node(node).unwrap(),
        |node| cluster.start_nodes(&[node]).unwrap(),
    );
}

#[test]
fn paused_replicas_cause_no_client_error() {
    let cluster = TestCluster::start();
    check_loss_of_two_replicas(
        &cluster,
        |node| cluster.pause_node(node).unwrap(),
        |node| cluster.resume_node(node).unwrap(),
    );
}

#[test]
fn isolated_replicas_cause_no_client_error() {
    let cluster = TestCluster::start_with_options("has_proxies = true");
    let network = cluster.get_network();
    check_loss_of_two_replicas(&cluster, |node| network.isolate(node), |_| network.heal());
}

#[test]
fn one_way_cuts_cause_no_client_error() {
    let cluster = TestCluster::start_with_options("has_proxies = true");
    let network = cluster.get_network();
    let cut_one_way = |node: &str| match node {
        "replica-1" => network.cut_one_way(node, "controller-1"),
        _ => network.cut_one_way("controller-1", node),
    };
    check_loss_of_two_replicas(&cluster, cut_one_way, |_| network.heal());
}

#[test]
fn failing_and_hung_disks_cause_no_client_error() {
    let cluster = TestCluster::start();
    let set_fault = |node: &str| {
        let flags =
            if node == "replica-1" { "--io-error-rate 1" } else { "--disk-stall 1h --every 1h" };
        cluster.run_command(&format!("fault set {node} {flags}"));
    };
    let clear_fault = |node: &str| drop(cluster.run_command(&format!("fault clear {node}")));
    check_loss_of_two_replicas(&cluster, set_fault, clear_fault);
}

#[test]
fn overlapping_writes_stay_ordered_under_different_latencies() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    cluster.run_command("fault set replica-1 --latency 100us --flush-stall 50ms --every 150ms");
    cluster.run_command("fault set replica-2 --latency 1ms");
    cluster.run_command("fault set replica-3 --latency 10ms");
    let options = WorkloadOptions {
        size_bytes: 4 * BLOCK_BYTES,
        connection_count: 4,
        ..WorkloadOptions::default()
    };
    let load = volume.start_custom_load(options);
    let get_statistics = || volume.recorder.lock_checker().get_statistics();
    while get_statistics().mutation_count < 5000 {
        load.wait_for_progress();
        cluster.run_command("volume verify db");
    }
    load.stop_without_errors();
    assert!(get_statistics().read_count > 1000);
    volume.assert_converged();
}

#[test]
fn requests_fail_after_the_io_timeout_and_resume_with_the_replicas() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    volume.start_load().stop_without_errors();
    let mut client = BlockClient::connect(&volume.uri).unwrap();
    cluster.run_command("volume set db --io-timeout 300ms");
    cluster.kill_nodes(&REPLICAS).unwrap();
    assert_errno(client.read_at(0, 4096), Errno::IO);
    assert_errno(client.write_at(LOAD_BYTES, &[1; 4096]), Errno::IO);
    volume.wait_for_state(VolumeState::Unavailable);
    cluster.build_command("volume wait db --timeout 100ms").expect_failure("unavailable");
    cluster.run_command("volume set db --io-timeout 30s");
    cluster.start_stopped_nodes();
    client.write_at(LOAD_BYTES, &[2; 4096]).unwrap();
    volume.assert_converged();
}

#[test]
fn wiped_and_rolled_back_disks_are_rebuilt() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    let load = volume.start_load();
    cluster.save_disk_image("replica-1");
    load.wait_for_progress();
    volume.assert_converged();
    let eviction_count = volume.get_info().eviction_count;
    cluster.restore_disk_image("replica-1");
    cluster.wipe_node("replica-2");
    cluster.start_stopped_nodes();
    load.stop_without_errors();
    volume.assert_converged();
    assert!(volume.get_info().eviction_count >= eviction_count + 2);
    cluster.kill_node("replica-3").unwrap();
    volume.assert_content();
}

#[test]
fn replicas_with_swapped_addresses_keep_their_own_data() {
    let cluster = TestCluster::start_with_options("replica_count = 2");
    let volumes =
        ["first", "second"].map(|name| cluster.create_named_volume(name, "--size 1G --replicas 1"));
    let nodes = volumes.each_ref().map(|volume| volume.list_nodes(ReplicaState::Healthy).remove(0));
    assert_ne!(nodes[0], nodes[1]);
    volumes.iter().for_each(|volume| volume.start_load().stop_without_errors());
    cluster.run_command("volume set first --io-timeout 1500ms");

    // Without a manager, the controller keeps dialing the old addresses.
    cluster.kill_nodes(&["manager-1", "replica-1", "replica-2"]).unwrap();
    let [first, second] =
        nodes.each_ref().map(|node| cluster.get_node(node).unwrap().address.to_string());
    let path = cluster.get_directory().join("cluster.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    let text = text.replace(&first, "\0").replace(&second, &first).replace('\0', &second);
    std::fs::write(&path, text).unwrap();
    cluster.run_command("up --detach --only replica-1,replica-2");
    assert_errno(try_write_pattern(&volumes[0].uri, LOAD_BYTES..5 * MIB, Pattern(1)), Errno::IO);
    cluster.run_command("up --detach");
    cluster.run_command("volume set first --io-timeout 30s");
    for (volume, other_node) in volumes.iter().zip(nodes.iter().rev()) {
        volume.assert_converged();
        assert!(!volume.get_replica_directory(other_node).exists());
    }
}

#[test]
fn flapping_replica_is_kept_out_until_it_stays_connected() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    let load = volume.start_load();
    for _ in 0..3 {
        volume.wait_for_members(&REPLICAS);
        cluster.kill_node("replica-1").unwrap();
        volume.wait_for_eviction("replica-1");
        cluster.start_nodes(&["replica-1"]).unwrap();
    }
    volume.wait_for_reason("replica-1 has failed repeatedly");
    load.stop_without_errors();
    volume.assert_converged();
    assert!(cluster.count_events(VolumeEventKind::ReplicaEvicted) >= 3);
}

#[test]
fn rolling_restart_under_load_converges() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    let load = volume.start_load();
    for node in cluster.list_nodes() {
        cluster.stop_node(&node.name).unwrap();
        cluster.start_stopped_nodes();
        load.wait_for_progress();
    }
    load.stop_after_disconnects();
    volume.assert_converged();
}
