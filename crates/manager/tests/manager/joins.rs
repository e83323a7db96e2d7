//! Join tokens, and the replacement of a node's credential.

use pipevol_api::*;
use pipevol_manager::rules::NodeAction;

use crate::fleet::{Fleet, assert_refused};

pub fn create_join_token(fleet: &mut Fleet, scope: JoinScope, node_count: u32) -> JoinClaims {
    let claims = JoinClaims { id: fleet.allocate_id(), node_count, scope };
    fleet.manager.record_join_token(fleet.now, "test".into(), &claims, 60_000);
    claims
}

#[test]
fn join_token_admits_its_count_of_nodes_across_leaders_and_ends_with_its_audit_event() {
    let mut fleet = Fleet::new(1, 1, 1);
    let [first, second] =
        [2, 9].map(|count| create_join_token(&mut fleet, JoinScope::NewNodes, count));
    let join = |fleet: &mut Fleet, claims: &JoinClaims, name: &str| {
        fleet.store_writes();
        fleet.restart_manager();
        let request =
            JoinRequest { role: NodeRole::Replica, name: name.into(), tls_names: Vec::new() };
        fleet.manager.admit_node(fleet.now, "test".into(), claims, &request)
    };
    for (claims, name) in
        [(&first, "a"), (&first, "a"), (&second, "c"), (&first, "b"), (&first, "a")]
    {
        join(&mut fleet, claims, name).unwrap();
    }
    assert_refused(
        join(&mut fleet, &first, "d"),
        ErrorCode::PermissionDenied,
        "admitted its 2 nodes",
    );
    for _ in 0..10_000 {
        fleet.manager.record_audit_event(fleet.now, "test".into(), String::new());
    }
    assert_refused(join(&mut fleet, &first, "d"), ErrorCode::PermissionDenied, "no longer lists");
}

#[test]
fn requests_of_one_project_end_no_join_token_and_displace_no_other_audit_event() {
    let mut fleet = Fleet::new(1, 1, 1);
    let claims = create_join_token(&mut fleet, JoinScope::NewNodes, 1);
    let record_events = |fleet: &mut Fleet, project: &str, count: usize| {
        for _ in 0..count {
            let actor = format!("token {project}:ci from ::1");
            fleet.manager.record_audit_event(fleet.now, actor, String::new());
        }
        fleet.store_writes();
    };
    let count_events = |fleet: &Fleet, project: &str| {
        let query = EventQuery { project: Some(project.into()), ..Default::default() };
        fleet.manager.list_events(&query).len()
    };
    let count_records =
        |fleet: &Fleet| fleet.records.keys().filter(|key| key.starts_with("events/")).count();
    record_events(&mut fleet, "quiet", 3);
    let initial_count = count_records(&fleet);
    record_events(&mut fleet, "busy", 31_000);
    assert_eq!((count_events(&fleet, "quiet"), count_records(&fleet)), (3, initial_count + 1_000));

    // The projects together have a limit too, also under a new leader.
    fleet.restart_manager();
    fleet.store_writes();
    let other_count = count_records(&fleet) - 1_003;
    (0..30).for_each(|index| record_events(&mut fleet, &format!("p{index}"), 1_000));
    assert_eq!((count_events(&fleet, "busy"), count_records(&fleet)), (0, other_count + 30_000));
    let request = JoinRequest { role: NodeRole::Replica, name: "a".into(), tls_names: Vec::new() };
    fleet.manager.admit_node(fleet.now, "test".into(), &claims, &request).unwrap();
}

#[test]
fn replaced_credential_is_revoked_once_its_successor_registers() {
    let mut fleet = Fleet::new(1, 1, 1);
    let old_identity = fleet.nodes["r0"].identity.clone();
    let request = JoinRequest { role: NodeRole::Replica, name: "r0".into(), tls_names: Vec::new() };
    let claims = create_join_token(&mut fleet, JoinScope::Node("r0".into()), 1);
    let identity = fleet.manager.admit_node(fleet.now, "test".into(), &claims, &request).unwrap();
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
    let claims = create_join_token(&mut fleet, JoinScope::Node("r0".into()), 1);
    let [identity, _] = [(); 2]
        .map(|()| fleet.manager.admit_node(fleet.now, "test".into(), &claims, &request).unwrap());
    fleet.stop_node("r0");
    fleet.get_node_mut("r0").identity = identity;
    fleet.start_node("r0");
    fleet.run_seconds(3);
    assert_eq!(fleet.manager.get_node("r0").unwrap().state, NodeState::Up);
    assert!(fleet.nodes["c0"].assignments.permissions.is_revoked(&old_identity));
}

#[test]
fn join_token_does_not_admit_a_name_again_once_its_node_has_started() {
    for (scope, name) in [(JoinScope::Node("r0".into()), "r0"), (JoinScope::NewNodes, "new")] {
        let mut fleet = Fleet::new(1, 1, 1);
        fleet.run_seconds(1);
        let claims = create_join_token(&mut fleet, scope.clone(), 1);
        let request =
            JoinRequest { role: NodeRole::Replica, name: name.into(), tls_names: Vec::new() };
        let join = |fleet: &mut Fleet| {
            fleet.manager.admit_node(fleet.now, "test".into(), &claims, &request)
        };
        join(&mut fleet).unwrap();
        fleet.run_seconds(1);
        let identity = join(&mut fleet).unwrap();
        if scope == JoinScope::NewNodes {
            fleet.add_node(name, NodeRole::Replica, 0);
        }
        fleet.stop_node(name);
        fleet.get_node_mut(name).identity = identity;
        fleet.start_node(name);
        fleet.run_seconds(3);
        if scope == JoinScope::NewNodes {
            fleet.stop_node(name);
            fleet.run_seconds(30);
            fleet.change_node(name, NodeAction::Remove).unwrap();
        }
        assert_refused(join(&mut fleet), ErrorCode::PermissionDenied, "has already admitted");
    }
}
