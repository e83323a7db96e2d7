use std::time::Duration;

use pipevol_api::ErrorCode::*;
use pipevol_api::*;
use pipevol_manager::rules::*;
use pipevol_protocol::*;

use crate::fleet::{DISK_BYTES, Fleet, assert_refused};

pub fn create_volumes(fleet: &mut Fleet, volume_count: usize) {
    for index in 0..volume_count {
        fleet.create_volume(&format!("v{index}"), 3).unwrap();
    }
}

/// Runs the fleet, and asserts at each step that every volume is healthy.
pub fn run_without_degradation(fleet: &mut Fleet, step_count: usize) {
    for _ in 0..step_count {
        fleet.run_step();
        let counts = fleet.manager.get_status().volumes;
        assert_eq!((counts.degraded, counts.unavailable), (0, 0));
    }
}

fn build_update(replica_count: u8) -> VolumeAction {
    VolumeAction::Update(UpdateVolumeRequest {
        replica_count: Some(replica_count),
        ..Default::default()
    })
}

pub fn count_events(fleet: &Fleet, kind: EventKind) -> usize {
    fleet
        .manager
        .list_events(&EventQuery::default())
        .iter()
        .filter(|event| event.kind == kind)
        .count()
}

#[test]
fn refusal_names_each_constraint() {
    let mut fleet = Fleet::new(1, 6, 5);
    fleet.stop_node("r1");
    fleet.change_node("r2", NodeAction::Cordon).unwrap();
    fleet.get_node_mut("r3").report.disks[0].available_bytes = 0;
    fleet.run_seconds(7);
    let causes = "6 in total, 3 in a rack that already has a replica, 1 down, 1 cordoned or draining, 1 with under";
    assert_refused(fleet.create_volume("db", 3), PlacementRefused, causes);
    let operation =
        fleet.build_creation("db", |request| request.failure_domain = Some(FailureDomain::Host));
    fleet.execute_operation(operation).unwrap();
    assert_eq!(fleet.list_replica_nodes("db"), ["r0", "r4", "r5"]);
}

#[test]
fn replacement_waits_until_a_node_is_below_its_store_limit() {
    let mut fleet = Fleet::new(1, 3, 3);
    create_volumes(&mut fleet, 1);
    fleet.add_node("r3", NodeRole::Replica, 3);
    let max_store_count = fleet.get_volume("v0").shard_count.into();
    fleet.get_node_mut("r3").report.store_limit =
        Some(StoreLimit { max_store_count, max_descriptor_count: 140 });
    fleet.run_seconds(1);
    fleet.create_volume("single", 1).unwrap();
    fleet.stop_node("r0");
    fleet.run_seconds(20);
    assert!(
        fleet
            .get_volume("v0")
            .reason
            .unwrap()
            .contains("1 on a node whose limit of 140 open files")
    );
    fleet.change_volume("single", VolumeAction::Delete).unwrap();
    fleet.run_seconds(15);
    fleet.assert_converged();
}

#[test]
fn disks_of_one_host_share_a_domain_and_the_emptier_is_preferred() {
    let mut fleet = Fleet::new(1, 1, 1);
    let disk = fleet.create_disk("second");
    let disks = &mut fleet.get_node_mut("r0").report.disks;
    disks[0].available_bytes = DISK_BYTES / 2;
    disks.push(disk);
    fleet.start_node("r0");
    fleet.run_seconds(1);
    let operation =
        fleet.build_creation("db", |request| request.failure_domain = Some(FailureDomain::Host));
    assert_refused(fleet.execute_operation(operation), PlacementRefused, "2 in a host that");
    for name in ["a", "b", "c"] {
        fleet.create_volume(name, 1).unwrap();
    }
    assert_eq!(fleet.nodes["r0"].report.disks[1].volumes.len(), 3);
}

#[test]
fn replica_is_replaced_only_after_the_grace_period() {
    let mut fleet = Fleet::new(1, 4, 4);
    create_volumes(&mut fleet, 1);
    let nodes = fleet.list_replica_nodes("v0");
    fleet.stop_node(&nodes[0]);
    fleet.run_seconds(8);
    assert!(fleet.get_volume("v0").reason.unwrap().contains(&format!("node {} is down", nodes[0])));
    fleet.start_node(&nodes[0]);
    fleet.run_seconds(20);
    assert_eq!(count_events(&fleet, EventKind::ReplicaPlaced), 0);

    fleet.stop_node(&nodes[0]);
    fleet.run_seconds(20);
    fleet.assert_converged();
    assert!(!fleet.list_replica_nodes("v0").contains(&nodes[0]));
}

#[test]
fn replica_that_cannot_rebuild_on_a_running_node_is_replaced() {
    let mut fleet = Fleet::new(1, 4, 4);
    create_volumes(&mut fleet, 1);
    let node = fleet.list_replica_nodes("v0").remove(0);
    // The node sends heartbeats, and the controller cannot reach it.
    fleet.stop_node(&node);
    fleet.get_node_mut(&node).is_running = true;
    fleet.run_seconds(20);
    fleet.assert_converged();
}

#[test]
fn replica_that_cannot_rebuild_is_replaced_early_while_writes_wait() {
    let mut fleet = Fleet::new(1, 4, 4);
    create_volumes(&mut fleet, 1);
    let update = UpdateVolumeRequest { min_replica_count: Some(3), ..Default::default() };
    fleet.change_volume("v0", VolumeAction::Update(update)).unwrap();
    let node = fleet.list_replica_nodes("v0").remove(0);
    fleet.stop_node(&node);
    fleet.get_node_mut(&node).is_running = true;
    fleet.run_seconds(6);
    assert_eq!(count_events(&fleet, EventKind::ReplicaPlaced), 1);
    fleet.run_seconds(20);
    fleet.assert_converged();
}

#[test]
fn replaced_store_is_deleted_only_while_the_volume_is_healthy() {
    let mut fleet = Fleet::new(1, 4, 4);
    create_volumes(&mut fleet, 1);
    let nodes = fleet.list_replica_nodes("v0");
    fleet.stop_node(&nodes[0]);
    fleet.run_seconds(100);
    fleet.stop_node(&nodes[1]);
    fleet.run_seconds(1);
    fleet.start_node(&nodes[0]);
    fleet.run_seconds(5);
    assert_eq!(fleet.count_stores(&nodes[0]), 1);
    fleet.start_node(&nodes[1]);
    fleet.run_seconds(5);
    assert_eq!(fleet.count_stores(&nodes[0]), 0);
    fleet.run_seconds(605);
    assert!(!fleet.records.keys().any(|key| key.starts_with("tombstones/")));
}

#[test]
fn unavailable_volume_gets_no_replacements() {
    let mut fleet = Fleet::new(1, 6, 6);
    create_volumes(&mut fleet, 1);
    let nodes = fleet.list_replica_nodes("v0");
    for node in &nodes {
        fleet.stop_node(node);
        fleet.run_seconds(1);
    }
    fleet.run_seconds(60);
    assert_eq!(fleet.list_replica_nodes("v0"), nodes);
}

#[test]
fn paused_manager_does_not_mark_nodes_down() {
    let mut fleet = Fleet::new(1, 3, 3);
    fleet.manager.handle_timeout(fleet.now + Duration::from_secs(60));
    assert_eq!(fleet.manager.get_status().replicas, NodeCounts { up: 3, down: 0 });
}

#[test]
fn wiped_disk_is_replaced_at_once_on_the_same_node() {
    let mut fleet = Fleet::new(1, 3, 3);
    create_volumes(&mut fleet, 1);
    let empty = fleet.create_disk("data");
    fleet.swap_disk("r0", empty.clone());
    fleet.run_seconds(3);
    fleet.assert_converged();
    assert_eq!(fleet.get_volume("v0").replicas[0].disk, empty.id);
}

#[test]
fn only_copy_on_a_lost_disk_serves_again_when_the_disk_returns() {
    let mut fleet = Fleet::new(1, 1, 1);
    fleet.create_volume("db", 1).unwrap();
    let empty = fleet.create_disk("data");
    let original = fleet.swap_disk("r0", empty);
    fleet.run_seconds(100);
    assert_eq!(
        fleet.nodes["c0"].assignments.volumes[0].spec.replicas[0].directive,
        ReplicaDirective::Lost
    );
    fleet.swap_disk("r0", original.clone());
    fleet.run_seconds(3);
    fleet.assert_converged();
    assert_eq!(fleet.get_volume("db").replicas[0].disk, original.id);
}

#[test]
fn swapped_disks_keep_their_replicas_and_a_copied_disk_is_ignored() {
    let mut fleet = Fleet::new(1, 3, 3);
    create_volumes(&mut fleet, 1);
    let first = fleet.nodes["r0"].report.disks[0].clone();
    let second = fleet.swap_disk("r1", first.clone());
    fleet.run_seconds(3);
    assert_eq!(fleet.get_volume("v0").replicas[0].disk, first.id);
    assert_eq!(count_events(&fleet, EventKind::DiskError), 1);
    fleet.swap_disk("r0", second.clone());
    fleet.run_seconds(5);
    fleet.assert_converged();
    assert_eq!(fleet.get_volume("v0").replicas[0].disk, second.id);
    assert_eq!(count_events(&fleet, EventKind::DiskLost), 0);
}

#[test]
fn absent_disk_is_listed_until_it_is_unconfigured_and_holds_no_replica() {
    let mut fleet = Fleet::new(1, 3, 3);
    create_volumes(&mut fleet, 1);
    let spare = fleet.create_disk("spare");
    let original = fleet.swap_disk("r0", spare);
    for (configured_count, seconds, expected_count) in [(1, 3, 2), (2, 30, 2), (1, 3, 1)] {
        fleet.get_node_mut("r0").report.configured_disk_count = Some(configured_count);
        fleet.run_seconds(seconds);
        assert_eq!(fleet.manager.get_node("r0").unwrap().disks.len(), expected_count);
    }
    fleet.get_node_mut("r0").report.disks.push(original);
    assert_eq!(fleet.count_stores("r0"), 2);
    fleet.start_node("r0");
    fleet.run_seconds(5);
    fleet.assert_converged();
    assert_eq!(fleet.count_stores("r0"), 1);
}

#[test]
fn empty_metadata_leaves_the_outcome_of_a_commit_unknown() {
    let mut fleet = Fleet::new(1, 3, 3);
    create_volumes(&mut fleet, 1);
    fleet.records.clear();
    fleet.restart_manager();
    let node = &fleet.nodes["c0"];
    let VolumeAssignment { spec, membership, .. } = node.assignments.volumes[0].clone();
    let request = CommitRequest {
        volume: spec.id,
        expected: membership.get_stamp(),
        membership,
        spec_version: spec.description.version,
        feature_level: FeatureLevel::LATEST,
        is_slow_eviction: false,
        unreachable_members: Vec::new(),
    };
    let result = fleet.manager.handle_commit(fleet.now, &node.identity, request);
    assert_refused(result, Pending, "waiting for the nodes' reports");
}

#[test]
fn copy_of_a_disk_replaces_the_original_only_after_the_removal_of_its_node() {
    let mut fleet = Fleet::new(1, 1, 1);
    fleet.create_volume("db", 1).unwrap();
    fleet.stop_node("r0");
    fleet.add_node("r1", NodeRole::Replica, 1);
    fleet.swap_disk("r1", fleet.nodes["r0"].report.disks[0].clone());
    fleet.restart_manager();
    fleet.run_seconds(20);
    assert_eq!(fleet.list_replica_nodes("db"), ["r0"]);
    assert_eq!(fleet.manager.get_node("r1").unwrap().duplicate_disks[0].owner, Some("r0".into()));
    assert!(fleet.nodes["r1"].assignments.permissions.disks.is_empty());

    fleet.change_node("r0", NodeAction::Remove).unwrap();
    fleet.run_seconds(3);
    fleet.get_node_mut("r0").identity.serial += 1;
    fleet.start_node("r0");
    fleet.run_seconds(3);
    fleet.assert_converged();
    assert_eq!(fleet.list_replica_nodes("db"), ["r1"]);
    assert_eq!(
        ["r0", "r1"].map(|node| fleet.nodes[node].assignments.permissions.disks.len()),
        [0, 1]
    );
}

#[test]
fn rebuilds_are_limited_and_start_with_the_fewest_copies() {
    let policy = ManagerPolicy { max_rebuilds_per_node: Some(4), ..Default::default() };
    let mut fleet = Fleet::with_policy(1, 3, 3, policy);
    create_volumes(&mut fleet, 20);
    fleet.create_volume("pair", 2).unwrap();
    let node = fleet.list_replica_nodes("pair").remove(0);
    fleet.stop_node(&node);
    fleet.run_seconds(8);
    fleet.start_node(&node);
    fleet.run_seconds(1);
    let pair = fleet.get_volume("pair").id;
    assert!(fleet.nodes["c0"].rebuilds.keys().any(|(id, _)| *id == pair));
    let counts = (0..60).map(|_| {
        fleet.run_step();
        fleet.nodes["c0"].rebuilds.len()
    });
    assert_eq!(counts.max(), Some(4));
    fleet.assert_converged();
}

#[test]
fn admission_passes_on_only_after_the_controller_has_seen_its_withdrawal() {
    let limit = 4;
    let policy = ManagerPolicy {
        node_timeout_ms: 60_000,
        max_rebuilds_per_node: Some(limit),
        ..Default::default()
    };
    let mut fleet = Fleet::with_policy(1, 3, 3, policy);
    create_volumes(&mut fleet, 20);
    fleet.stop_node("r0");
    fleet.run_step();
    // The controller's messages are delayed, so it may still act on any of these assignments.
    fleet.get_node_mut("c0").is_running = false;
    let mut admitted = std::collections::BTreeSet::new();
    for _ in 0..20 {
        fleet.run_seconds(1);
        let assignments =
            fleet.manager.get_assignments(&fleet.nodes["c0"].identity, Default::default());
        for VolumeAssignment { spec, .. } in assignments.unwrap().unwrap().volumes {
            if spec.replicas.iter().all(|replica| replica.directive == ReplicaDirective::Active) {
                admitted.insert(spec.id);
            }
        }
    }
    assert_eq!(admitted.len(), limit);
    fleet.get_node_mut("c0").is_running = true;
    fleet.start_node("r0");
    fleet.deliver_assignments("c0");
    fleet.run_seconds(20);
    fleet.assert_converged();
}

#[test]
fn drain_waits_for_a_target_and_adds_each_copy_before_dropping_one() {
    let mut fleet = Fleet::new(1, 3, 3);
    create_volumes(&mut fleet, 6);
    fleet.change_node("r0", NodeAction::Drain).unwrap();
    run_without_degradation(&mut fleet, 8);
    let progress = fleet.manager.get_drain_progress("r0").unwrap();
    assert!(
        progress.remaining_count == 6 && progress.blocked_reason.unwrap().contains("cannot place")
    );
    fleet.add_node("r3", NodeRole::Replica, 0);
    let is_drained = (0..40).any(|_| {
        run_without_degradation(&mut fleet, 1);
        fleet.manager.get_node("r0").unwrap().state == NodeState::Drained
    });
    assert!(is_drained);
    assert_eq!(["r0", "r3"].map(|node| fleet.count_stores(node)), [0, 6]);
}

#[test]
fn last_healthy_copy_blocks_removal_and_a_removed_node_needs_a_new_credential() {
    let mut fleet = Fleet::new(1, 3, 3);
    create_volumes(&mut fleet, 1);
    ["r1", "r2"].iter().for_each(|node| fleet.stop_node(node));
    fleet.run_seconds(7);
    for action in [NodeAction::Remove, NodeAction::Drain] {
        assert_refused(
            fleet.change_node("r0", action),
            FailedPrecondition,
            "last healthy replica of volume v0",
        );
    }
    assert_refused(
        fleet.change_node("c0", NodeAction::Remove),
        FailedPrecondition,
        "no other controller",
    );
    ["r1", "r2"].iter().for_each(|node| fleet.start_node(node));
    fleet.run_seconds(3);
    fleet.change_node("r0", NodeAction::Remove).unwrap();
    fleet.restart_manager();
    fleet.run_seconds(3);
    assert_refused(
        fleet.manager.get_session_id(&fleet.nodes["r0"].identity),
        Unauthenticated,
        "removed",
    );
    assert_eq!(fleet.get_volume("v0").state, VolumeState::Degraded);
    fleet.get_node_mut("r0").identity.serial += 1;
    fleet.run_seconds(3);
    fleet.assert_converged();
}

#[test]
fn second_host_with_the_same_name_does_not_displace_a_node() {
    let mut fleet = Fleet::new(1, 3, 3);
    let mut identity = fleet.nodes["r0"].identity.clone();
    identity.serial += 1;
    let address = ([127, 0, 0, 9], 9).into();
    let registration = Registration { address, ..fleet.nodes["r0"].registration.clone() };
    let result = fleet.manager.handle_registration(fleet.now, &identity, registration);
    assert_refused(result, PermissionDenied, "another --name");
    fleet.manager.get_session_id(&fleet.nodes["r0"].identity).unwrap();
}

#[test]
fn delayed_registration_of_a_dead_process_is_refused() {
    let mut fleet = Fleet::new(1, 3, 3);
    let registration = fleet.nodes["r0"].registration.clone();
    fleet.stop_node("r0");
    fleet.start_node("r0");
    fleet.run_seconds(1);
    let result =
        fleet.manager.handle_registration(fleet.now, &fleet.nodes["r0"].identity, registration);
    assert_refused(result, FailedPrecondition, "a later process");
}

#[test]
fn replica_count_changes_in_both_directions() {
    let mut fleet = Fleet::new(1, 4, 4);
    create_volumes(&mut fleet, 1);
    assert_refused(fleet.change_volume("v0", build_update(5)), PlacementRefused, "replica 5");
    for count in [4, 1, 3] {
        fleet.change_volume("v0", build_update(count)).unwrap();
        fleet.run_seconds(4);
        fleet.assert_converged();
        assert_eq!(
            fleet.nodes.keys().map(|node| fleet.count_stores(node)).sum::<usize>(),
            usize::from(count)
        );
    }
}

#[test]
fn rebalancing_fills_new_nodes_and_then_stops() {
    let mut fleet = Fleet::new(1, 3, 3);
    create_volumes(&mut fleet, 24);
    (3..6).for_each(|index| fleet.add_node(&format!("r{index}"), NodeRole::Replica, index % 3));
    run_without_degradation(&mut fleet, 240);
    fleet.assert_converged();
    let counts = Vec::from_iter((0..6).map(|index| fleet.count_stores(&format!("r{index}"))));
    assert!(counts.iter().all(|count| (11..=13).contains(count)), "{counts:?}");
    assert_eq!(count_events(&fleet, EventKind::ReplicaPlaced), counts[3..].iter().sum::<usize>());
}

#[test]
fn disk_is_not_reused_while_a_deletion_order_is_outstanding() {
    let mut fleet = Fleet::new(1, 3, 3);
    create_volumes(&mut fleet, 1);
    fleet.change_volume("v0", build_update(2)).unwrap();
    let has_order = (0..20).any(|_| {
        fleet.run_step();
        fleet.nodes.values().any(|node| !node.assignments.deletions.is_empty())
    });
    assert!(has_order);
    let operation =
        pipevol_manager::rules::Operation::Volume { volume: "v0".into(), action: build_update(3) };
    let command = Command { request_id: None, actor: "test".into(), operation };
    assert_refused(
        fleet.manager.handle_command(fleet.now, &command),
        Pending,
        "1 deleting an earlier replica",
    );
    fleet.execute_operation(command.operation).unwrap();
}
