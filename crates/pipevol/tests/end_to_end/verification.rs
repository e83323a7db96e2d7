//! `volume verify` names what it could not read.

use pipevol_protocol::ReplicaState;

use crate::harness::*;
use crate::integrity::{WITHOUT_SCRUB, damage_version};

#[test]
fn verify_fails_for_a_block_that_is_marked_as_lost_on_every_member() {
    let cluster = TestCluster::start_with_options(WITHOUT_SCRUB);
    let volume = cluster.create_named_volume("db", "--size 64M --replicas 1");
    write_pattern(&volume.uri, 0..MIB, Pattern(1));
    let source = volume.list_nodes(ReplicaState::Healthy).remove(0);
    cluster.stop_node(&source).unwrap();
    damage_version(&volume, &source, BLOCK_BYTES, Pattern(1));
    cluster.start_stopped_nodes();
    cluster.run_command("volume set db --replicas 2");
    wait_until(|| volume.list_nodes(ReplicaState::Healthy), |members| members.len() == 2);
    cluster.kill_node(&source).unwrap();
    volume.wait_for_eviction(&source);
    let expected = "1 block with no readable copy, first at byte offsets [4096]";
    cluster.build_command("volume verify db").expect_failure(expected);
}
