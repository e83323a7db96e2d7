//! The replacement of a node's credential.

use pipevol_api::*;

use crate::fleet::{Fleet, assert_refused};

#[test]
fn replaced_credential_is_revoked_once_its_successor_registers() {
    let mut fleet = Fleet::new(1, 1, 1);
    let old_identity = fleet.nodes["r0"].identity.clone();
    let request = JoinRequest { role: NodeRole::Replica, name: "r0".into(), tls_names: Vec::new() };
    let scope = JoinScope::Node("r0".into());
    let identity = fleet.manager.admit_node(fleet.now, "test".into(), &scope, &request).unwrap();
    fleet.store_writes();
    fleet.restart_manager();
    fleet.manager.check_credential(&old_identity).unwrap();

    fleet.stop_node("r0");
    let node = fleet.get_node_mut("r0");
    (node.identity, node.registration.address) = (identity, "127.0.0.2:1".parse().unwrap());
    fleet.start_node("r0");
    fleet.run_seconds(3);
    assert_eq!(fleet.manager.get_node("r0").unwrap().state, NodeState::Up);
    assert_refused(
        fleet.manager.check_credential(&old_identity),
        ErrorCode::Unauthenticated,
        "newer credential",
    );
    assert!(fleet.nodes["c0"].assignments.permissions.is_revoked(&old_identity));
}

#[test]
fn replaced_credential_is_revoked_by_the_first_of_two_successors() {
    let mut fleet = Fleet::new(1, 1, 1);
    let old_identity = fleet.nodes["r0"].identity.clone();
    let request = JoinRequest { role: NodeRole::Replica, name: "r0".into(), tls_names: Vec::new() };
    let scope = JoinScope::Node("r0".into());
    let [identity, _] = [(); 2]
        .map(|()| fleet.manager.admit_node(fleet.now, "test".into(), &scope, &request).unwrap());
    fleet.stop_node("r0");
    fleet.get_node_mut("r0").identity = identity;
    fleet.start_node("r0");
    fleet.run_seconds(3);
    assert_eq!(fleet.manager.get_node("r0").unwrap().state, NodeState::Up);
    assert!(fleet.nodes["c0"].assignments.permissions.is_revoked(&old_identity));
}
