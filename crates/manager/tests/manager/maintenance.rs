//! Nodes that are down during a maintenance period.

use pipevol_api::*;
use pipevol_manager::rules::*;

use crate::fleet::{Fleet, assert_refused};
use crate::repair::{count_events, create_volumes};

/// Returns the nodes of volume `v0`. The first has been down for 60 s of its 120 s of maintenance.
fn stop_node_in_maintenance(fleet: &mut Fleet) -> Vec<String> {
    create_volumes(fleet, 1);
    let nodes = fleet.list_replica_nodes("v0");
    let action = NodeAction::StartMaintenance(MaintenanceRequest { duration_ms: 120_000 });
    fleet.change_node(&nodes[0], action).unwrap();
    fleet.stop_node(&nodes[0]);
    fleet.run_seconds(30);
    fleet.restart_manager();
    fleet.run_seconds(30);
    assert_eq!(count_events(fleet, EventKind::ReplicaPlaced), 0);
    nodes
}

#[test]
fn node_that_returns_within_its_maintenance_keeps_its_replicas() {
    let mut fleet = Fleet::new(1, 4, 4);
    let nodes = stop_node_in_maintenance(&mut fleet);
    fleet.start_node(&nodes[0]);
    fleet.run_seconds(10);
    fleet.assert_converged();
    assert_eq!(count_events(&fleet, EventKind::ReplicaPlaced), 0);
    assert_refused(fleet.create_volume("new", 4), ErrorCode::PlacementRefused, "1 cordoned");
    fleet.change_node(&nodes[0], NodeAction::Uncordon).unwrap();
    fleet.create_volume("new", 4).unwrap();
}

#[test]
fn node_that_is_down_at_the_end_of_its_maintenance_is_replaced_at_once() {
    let mut fleet = Fleet::new(1, 4, 4);
    let nodes = stop_node_in_maintenance(&mut fleet);
    fleet.run_seconds(62);
    assert_eq!(fleet.manager.get_node(&nodes[0]).unwrap().maintenance_ends_at_ms, None);
    assert_eq!(count_events(&fleet, EventKind::ReplicaPlaced), 1);
}

#[test]
fn volume_with_one_copy_does_not_wait_for_a_node_in_maintenance() {
    let policy = ManagerPolicy { replacement_grace_ms: 3_600_000, ..Default::default() };
    let mut fleet = Fleet::with_policy(1, 4, 4, policy);
    let nodes = stop_node_in_maintenance(&mut fleet);
    fleet.stop_node(&nodes[1]);
    fleet.run_seconds(1);
    assert_eq!(count_events(&fleet, EventKind::ReplicaPlaced), 1);
}
