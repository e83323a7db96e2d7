use pipevol_api::*;
use pipevol_manager::rules::VolumeAction;

use crate::fleet::{Fleet, assert_refused};

fn check_stop(fleet: &Fleet, nodes: &str) -> Result<StopCheck, ApiError> {
    fleet.manager.check_stop(&StopQuery { nodes: nodes.into() })
}

/// Each item is `VOLUME: REASON`.
fn list_obstacles(fleet: &Fleet, nodes: &str) -> Vec<String> {
    let obstacles = check_stop(fleet, nodes).unwrap().obstacles.into_iter();
    obstacles.map(|StopObstacle { volume, reason }| format!("{volume}: {reason}")).collect()
}

fn create_fleet() -> Fleet {
    let mut fleet = Fleet::new(1, 3, 3);
    fleet.create_volume("db", 3).unwrap();
    fleet.run_seconds(2);
    fleet
}

#[test]
fn volume_must_keep_two_confirmed_copies() {
    let mut fleet = create_fleet();
    assert_eq!(check_stop(&fleet, "r0,r0"), Ok(StopCheck::default()));
    let expected = ["db: it would keep 1 of its 3 current copies"];
    assert_eq!(list_obstacles(&fleet, "r0,r1"), expected);

    // The manager knows that the node is down before its controller has evicted it.
    let (identity, now) = (fleet.nodes["r0"].identity.clone(), fleet.now);
    let session = fleet.manager.get_session_id(&identity).unwrap();
    fleet.manager.handle_disconnect(now, &identity, session);
    assert_eq!(list_obstacles(&fleet, "r1"), expected);

    fleet.stop_node("r0");
    fleet.run_seconds(8);
    assert_eq!(list_obstacles(&fleet, "r1"), ["db: it would keep 1 of its 2 current copies"]);
    assert_eq!(list_obstacles(&fleet, "r0"), [""; 0]);
    fleet.start_node("r0");
    fleet.run_seconds(20);
    assert_eq!(list_obstacles(&fleet, "r1"), [""; 0]);
}

#[test]
fn volume_with_one_copy_blocks_only_its_own_node() {
    let mut fleet = Fleet::new(1, 2, 2);
    fleet.create_volume("single", 1).unwrap();
    fleet.run_seconds(2);
    let own_node = fleet.list_replica_nodes("single").remove(0);
    for node in ["r0", "r1"] {
        assert_eq!(list_obstacles(&fleet, node).len(), usize::from(node == own_node), "{node}");
    }
}

#[test]
fn volume_must_keep_its_min_replicas() {
    let mut fleet = create_fleet();
    let update = UpdateVolumeRequest { min_replica_count: Some(3), ..Default::default() };
    fleet.change_volume("db", VolumeAction::Update(update)).unwrap();
    let expected = ["db: it would keep 2 of its 3 current copies, and its writes need 3"];
    assert_eq!(list_obstacles(&fleet, "r0"), expected);
}

#[test]
fn replica_node_cannot_stop_with_the_last_running_manager() {
    let mut fleet = create_fleet();
    ["m0", "m1"].into_iter().for_each(|name| fleet.add_node(name, NodeRole::Manager, 0));
    fleet.run_seconds(2);
    assert_eq!(list_obstacles(&fleet, "m0,r0"), [""; 0]);
    fleet.stop_node("m1");
    fleet.run_seconds(8);
    assert_eq!(list_obstacles(&fleet, "m0"), [""; 0]);
    assert!(list_obstacles(&fleet, "m0,r0")[0].contains("wait for a manager"));
}

#[test]
fn unknown_node_and_old_metadata_give_no_verdict() {
    let mut fleet = create_fleet();
    for nodes in ["r0,r9", ""] {
        assert_refused(check_stop(&fleet, nodes), ErrorCode::NotFound, "does not exist");
    }
    fleet.restore_backup(fleet.records.clone());
    fleet.run_seconds(8);
    assert_refused(check_stop(&fleet, "r0"), ErrorCode::FailedPrecondition, "metadata recover");
}
