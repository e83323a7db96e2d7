//! Placement, replacement, drain and removal.

use pipevol_protocol::ReplicaState;

use crate::harness::*;
use crate::images::count_stored_copies;

#[test]
fn drain_moves_a_replica_under_load() {
    let cluster = TestCluster::start_with_options("replica_count = 4");
    let volume = cluster.create_volume_without_node("replica-4");
    let load = volume.start_load();
    assert_contains(cluster.run_command("node drain replica-1"), "Drained replica-1");
    assert_eq!(cluster.build_command("node show replica-1").expect_json()["state"], "drained");
    volume.wait_for_replica_deletion("replica-1");
    cluster.run_command("node remove replica-1 --yes");
    assert!(!cluster.run_command("node list").contains("replica-1"));
    load.stop_without_errors();
    volume.assert_converged();
}

#[test]
fn lost_replica_is_replaced_and_released_when_its_node_returns() {
    let options = "replica_count = 4\noverrides.manager.policy.replacement_grace_ms = 1000";
    let cluster = TestCluster::start_with_options(options);
    let volume = cluster.create_volume_without_node("replica-4");
    let load = volume.start_load();
    cluster.kill_node("replica-1").unwrap();
    volume.wait_for_members(&["replica-2", "replica-3", "replica-4"]);
    assert!(volume.get_replica_directory("replica-1").exists());
    cluster.start_stopped_nodes();
    volume.wait_for_replica_deletion("replica-1");
    load.stop_without_errors();
    volume.assert_converged();
}

#[test]
fn node_with_the_last_healthy_replica_cannot_be_removed_or_drained() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    cluster.kill_nodes(&REPLICAS[..2]).unwrap();
    volume.start_load().stop_without_errors();
    let assert_refused = |arguments| {
        cluster.build_command(arguments).expect_failure("last healthy replica of volume db");
    };
    assert_refused("node remove replica-3 --yes");
    REPLICAS[..2].iter().for_each(|node| cluster.wait_until_down(node));
    assert_refused("node drain replica-3 --no-wait");
    cluster.start_stopped_nodes();
    volume.assert_converged();
    cluster.build_command("node drain replica-3").expect_failure("is blocked");
    assert_contains(cluster.run_command("status"), "its drain is unfinished");
    cluster.run_command("node remove replica-3 --yes");
    volume.wait_for_members(&REPLICAS[..2]);
    volume.assert_content();
}

#[test]
fn replica_count_changes_under_load() {
    let cluster = TestCluster::start();
    let volume = cluster.create_named_volume("db", "--size 1G --replicas 1");
    let load = volume.start_load();
    for replica_count in [3, 2] {
        cluster.run_command(&format!("volume set db --replicas {replica_count}"));
        wait_until(
            || volume.list_nodes(ReplicaState::Healthy),
            |nodes| nodes.len() == replica_count,
        );
    }
    load.stop_without_errors();
    volume.assert_converged();
}

#[test]
fn rebalancing_moves_plain_volumes_and_clones_but_copies_their_base_once() {
    // The tolerance is a tenth of a disk's load, which without a capacity includes the host's other files.
    let options = "replica_count = 2
        overrides.replica.capacity_bytes = 2_000_000_000
        overrides.manager.policy.replacement_grace_ms = 1000";
    let cluster = TestCluster::start_with_options(options);
    cluster.run_command("node cordon replica-2");
    let [image, plain] = ["image", "plain"].map(|name| {
        let volume = cluster.create_named_volume(name, "--size 64M --replicas 1");
        write_pattern(&volume.uri, 0..16 * MIB, Pattern(1));
        volume
    });
    cluster.run_command("snapshot create image@base");
    for index in 0..20 {
        cluster.run_command(&format!("volume clone image@base clone-{index}"));
    }
    cluster.run_command("node uncordon replica-2");
    plain.wait_for_members(&["replica-2"]);
    plain.wait_for_replica_deletion("replica-1");
    let clones =
        Vec::from_iter((0..20).map(|index| cluster.attach_volume(&format!("clone-{index}"))));
    let is_moved = |clone: &&TestVolume| clone.list_nodes(ReplicaState::Healthy) == ["replica-2"];
    let moved_count = wait_until(|| clones.iter().filter(is_moved).count(), |count| *count >= 8);
    assert_eq!(count_stored_copies(&clones, "replica-2"), 1, "{moved_count} clones have moved");
    assert_eq!(image.list_nodes(ReplicaState::Healthy), ["replica-1"]);
}
