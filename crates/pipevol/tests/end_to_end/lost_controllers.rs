//! The volumes of a controller node that is lost or must be emptied.

use pipevol_protocol::VolumeState;

use crate::harness::*;

const OPTIONS: &str =
    "controller_count = 2\nreplica_count = 4\noverrides.manager.policy.replacement_grace_ms = 1000";

#[test]
fn volume_of_a_lost_server_is_repaired_and_returns_at_its_uri() {
    let cluster = TestCluster::start_with_options(OPTIONS);
    let volume = cluster.create_volume_without_node("replica-4");
    volume.start_load().stop_without_errors();
    let attached = volume.get_info();
    cluster.kill_nodes(&[&attached.controller, "replica-1"]).unwrap();
    volume.wait_for_members(&["replica-2", "replica-3", "replica-4"]);
    let info = volume.wait_for_reason("repairs it: it has all of its copies");
    assert_eq!((info.state, &info.controller), (VolumeState::Unavailable, &attached.controller));
    let removal = format!("node remove {} --yes", attached.controller);
    cluster.build_command(&removal).expect_failure("db is attached on the node");

    cluster.start_stopped_nodes();
    assert_eq!(volume.wait_for_state(VolumeState::Healthy).uri, attached.uri);
    volume.assert_content();
}

#[test]
fn evacuation_moves_every_export_of_a_running_or_dead_node() {
    let cluster = TestCluster::start_with_options(OPTIONS);
    for (index, name) in (1..).zip(["a", "b"]) {
        cluster.run_command(&format!("volume create {name} --size 1G"));
        let uri = cluster.run_command(&format!("volume attach {name} --node controller-1"));
        write_pattern(&uri, 0..MIB, Pattern(index));
    }
    cluster.run_command("snapshot create b@old");
    cluster.run_command("snapshot attach b@old");
    let evacuate_node = |arguments: &str, expected_node: &str| {
        let output = cluster.run_command(&format!("node evacuate {arguments} --yes --json"));
        let volumes: Vec<pipevol_api::VolumeInfo> = serde_json::from_str(&output).unwrap();
        assert_eq!(volumes.len(), 2);
        for (index, volume) in (1..).zip(volumes) {
            assert_eq!(volume.controller, expected_node);
            assert_pattern(&volume.uri.unwrap(), 0..MIB, Pattern(index));
        }
        let uri = cluster.run_command("snapshot attach b@old");
        assert_contains(&uri, &expected_node.replace("controller-", "/sockets/"));
        assert_pattern(&uri, 0..MIB, Pattern(2));
    };
    evacuate_node("controller-1", "controller-2");
    cluster.kill_node("controller-2").unwrap();
    evacuate_node("controller-2 --to controller-1", "controller-1");

    cluster.wait_until_down("controller-2");
    for (arguments, expected) in [
        ("controller-1", "no other controller node"),
        ("controller-1 --to controller-2", "node controller-2 is down"),
        ("controller-1 --to controller-1", "to itself"),
        ("replica-1", "it is not a controller node"),
    ] {
        cluster.build_command(&format!("node evacuate {arguments} --yes")).expect_failure(expected);
    }
    cluster.run_command("node remove controller-2 --yes");
}
