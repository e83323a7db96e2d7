//! Placement and moves by the space that data takes.

use std::collections::BTreeSet;

use pipevol_api::ErrorCode::*;
use pipevol_api::*;
use pipevol_manager::rules::*;
use pipevol_protocol::VolumeId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::disks::get_disk;
use crate::fleet::{Fleet, assert_refused};
use crate::repair::count_events;

const GIB: u64 = 1 << 30;

/// Creates volumes `v0`, `v1`, ... that are fully written.
fn create_full_volumes(fleet: &mut Fleet, replica_count: u8, sizes_gib: &[u64]) {
    for (index, size_gib) in sizes_gib.iter().enumerate() {
        let name = format!("v{index}");
        let operation = fleet.build_creation(&name, |request| {
            (request.size_bytes, request.replica_count) = (size_gib * GIB, Some(replica_count));
        });
        fleet.execute_operation(operation).unwrap();
        fleet.set_data_bytes(&name, size_gib * GIB);
    }
    fleet.run_seconds(1);
}

fn set_space(fleet: &mut Fleet, node: &str, available_gib: u64, capacity_gib: u64) {
    let disk = &mut fleet.get_node_mut(node).report.disks[0];
    (disk.available_bytes, disk.capacity_bytes) = (available_gib * GIB, capacity_gib * GIB);
}

/// The data of the node's complete stores.
fn sum_stored_bytes(fleet: &Fleet, node: &str) -> u64 {
    let disk = &fleet.nodes[node].report.disks[0];
    let complete =
        disk.volumes.iter().filter(|id| !fleet.nodes["c0"].rebuilds.contains_key(&(**id, disk.id)));
    complete.map(|id| fleet.data_bytes[id]).sum()
}

/// Each finished rebuild takes space and each deletion frees it. Asserts that no disk is exhausted.
fn run_with_space_accounting(fleet: &mut Fleet, step_count: usize) {
    let nodes = BTreeSet::from_iter(fleet.nodes.keys().filter(|name| *name != "c0").cloned());
    for _ in 0..step_count {
        let previous = Vec::from_iter(nodes.iter().map(|node| sum_stored_bytes(fleet, node)));
        fleet.run_step();
        for (node, previous_bytes) in nodes.iter().zip(previous) {
            let stored_bytes = sum_stored_bytes(fleet, node);
            let available_bytes = &mut fleet.get_node_mut(node).report.disks[0].available_bytes;
            assert!(
                *available_bytes + previous_bytes > stored_bytes,
                "a rebuild has filled {node}"
            );
            *available_bytes = *available_bytes + previous_bytes - stored_bytes;
        }
    }
}

#[test]
fn replacements_reserve_space_and_go_only_where_they_fit() {
    let mut fleet = Fleet::new(1, 2, 2);
    create_full_volumes(&mut fleet, 2, &[40; 4]);
    for (node, available_gib, capacity_gib) in [("small", 30, 30), ("large", 130, 1000)] {
        fleet.add_node(node, NodeRole::Replica, 2);
        set_space(&mut fleet, node, available_gib, capacity_gib);
    }
    fleet.run_seconds(1);
    fleet.change_node("r0", NodeAction::Remove).unwrap();
    run_with_space_accounting(&mut fleet, 1);
    assert_eq!(get_disk(&fleet, "large").reserved_bytes, 120 * GIB);
    run_with_space_accounting(&mut fleet, 80);
    assert_eq!([fleet.count_stores("small"), fleet.count_stores("large")], [0, 3]);
    assert!(
        fleet.get_volume("v3").reason.unwrap().contains("2 without unreserved space for 40960 MiB")
    );

    set_space(&mut fleet, "large", 50, 1000);
    run_with_space_accounting(&mut fleet, 80);
    fleet.assert_converged();
    assert_eq!(get_disk(&fleet, "large").reserved_bytes, 0);
}

#[test]
fn queued_rebuild_does_not_start_on_a_disk_that_has_filled_meanwhile() {
    let policy = ManagerPolicy {
        max_rebuilds_per_node: Some(1),
        replacement_grace_ms: 5000,
        rebalancing: false,
        ..Default::default()
    };
    let mut fleet = Fleet::with_policy(1, 2, 2, policy);
    create_full_volumes(&mut fleet, 2, &[40; 2]);
    fleet.add_node("r2", NodeRole::Replica, 2);
    fleet.run_seconds(1);
    fleet.change_node("r0", NodeAction::Remove).unwrap();
    run_with_space_accounting(&mut fleet, 1);
    assert_eq!(get_disk(&fleet, "r2").replica_count, 2);
    set_space(&mut fleet, "r2", 50, 1000);
    fleet.add_node("r3", NodeRole::Replica, 2);
    run_with_space_accounting(&mut fleet, 80);
    fleet.assert_converged();
}

#[test]
fn started_rebuild_moves_on_when_the_data_proves_too_large_for_its_disk() {
    let policy = ManagerPolicy { rebalancing: false, ..Default::default() };
    let mut fleet = Fleet::with_policy(1, 2, 2, policy);
    create_full_volumes(&mut fleet, 2, &[40]);
    fleet.set_data_bytes("v0", GIB);
    fleet.add_node("small", NodeRole::Replica, 2);
    set_space(&mut fleet, "small", 30, 30);
    fleet.run_seconds(1);
    fleet.change_node("r0", NodeAction::Remove).unwrap();
    while fleet.nodes["c0"].rebuilds.is_empty() {
        fleet.run_step();
    }
    fleet.get_node_mut("c0").rebuilds.values_mut().for_each(|end_step| *end_step += 10_000);
    fleet.set_data_bytes("v0", 40 * GIB);
    fleet.add_node("large", NodeRole::Replica, 2);
    fleet.run_seconds(15);
    assert_eq!([fleet.count_stores("small"), fleet.count_stores("large")], [0, 1]);
}

#[test]
fn rebalancing_and_a_drain_do_not_fill_a_new_disk() {
    let mut fleet = Fleet::new(1, 1, 1);
    // Clones share their data on the first disk, and would each take 10 GiB on another.
    create_full_volumes(&mut fleet, 1, &[10; 60]);
    fleet.add_node("r1", NodeRole::Replica, 1);
    set_space(&mut fleet, "r0", 90, 100);
    set_space(&mut fleet, "r1", 100, 100);
    run_with_space_accounting(&mut fleet, 200);
    assert_eq!(get_disk(&fleet, "r1").available_bytes, 20 * GIB);
    fleet.change_node("r0", NodeAction::Drain).unwrap();
    run_with_space_accounting(&mut fleet, 80);
    assert_eq!(get_disk(&fleet, "r1").available_bytes, 10 * GIB);
    assert!(
        fleet
            .manager
            .get_drain_progress("r0")
            .unwrap()
            .blocked_reason
            .unwrap()
            .contains("min_free_percent")
    );
}

#[test]
fn filling_disk_causes_a_warning_and_then_one_move() {
    let mut fleet = Fleet::new(1, 1, 1);
    create_full_volumes(&mut fleet, 1, &[5, 30, 50]);
    fleet.add_node("r1", NodeRole::Replica, 1);
    set_space(&mut fleet, "r1", 50, 100);
    // The rebalancer takes nothing from a cordoned node.
    fleet.change_node("r0", NodeAction::Cordon).unwrap();
    for available_gib in [14, 16, 14] {
        set_space(&mut fleet, "r0", available_gib, 100);
        run_with_space_accounting(&mut fleet, 20);
        assert_eq!(get_disk(&fleet, "r0").state, DiskState::Filling);
    }
    assert_eq!(
        [EventKind::DiskError, EventKind::ReplicaPlaced].map(|kind| count_events(&fleet, kind)),
        [1, 0]
    );

    set_space(&mut fleet, "r0", 9, 100);
    run_with_space_accounting(&mut fleet, 200);
    assert_eq!(fleet.list_replica_nodes("v1"), ["r1"]);
    assert_eq!(count_events(&fleet, EventKind::ReplicaPlaced), 1);
    assert_eq!(get_disk(&fleet, "r0").state, DiskState::Healthy);
}

#[test]
fn new_volumes_are_refused_for_low_space_and_beyond_the_provisioning_limit() {
    let policy = ManagerPolicy { max_provisioned_percent: Some(200), ..Default::default() };
    let mut fleet = Fleet::with_policy(1, 1, 1, policy);
    create_full_volumes(&mut fleet, 1, &[200]);
    fleet.change_snapshot("v0", "base", SnapshotAction::Create).unwrap();
    for (capacity_gib, expected_text) in
        [(1000, "min_free_percent"), (100, "max_provisioned_percent")]
    {
        set_space(&mut fleet, "r0", 40, capacity_gib);
        fleet.run_seconds(1);
        assert_refused(fleet.create_volume("new", 1), PlacementRefused, expected_text);
        let clone = SnapshotAction::Clone { id: VolumeId(1000), name: "new".into() };
        assert_refused(fleet.change_snapshot("v0", "base", clone), PlacementRefused, expected_text);
    }
    let resize = UpdateVolumeRequest { size_bytes: Some(201 * GIB), ..Default::default() };
    assert_refused(
        fleet.change_volume("v0", VolumeAction::Update(resize)),
        PlacementRefused,
        "cannot resize",
    );
}

/// Makes the stores of `volume` on `r0` share all but `own_gib` of their data.
fn share_data(fleet: &mut Fleet, volume: &str, own_gib: u64) {
    let (id, disk) = (fleet.get_volume(volume).id, get_disk(fleet, "r0").id);
    fleet.shared_bytes.insert((id, disk), fleet.data_bytes[&id] - own_gib * GIB);
    fleet.activate_controllers();
}

#[test]
fn rebalancing_moves_no_replica_that_would_grow() {
    let mut fleet = Fleet::new(1, 1, 1);
    create_full_volumes(&mut fleet, 1, &[10; 12]);
    (1..12).for_each(|index| share_data(&mut fleet, &format!("v{index}"), index % 8));
    fleet.add_node("r1", NodeRole::Replica, 1);
    set_space(&mut fleet, "r0", 900, 1000);
    set_space(&mut fleet, "r1", 1000, 1000);
    run_with_space_accounting(&mut fleet, 200);
    assert_eq!((fleet.count_stores("r1"), fleet.list_replica_nodes("v0")), (1, vec!["r1".into()]));
}

#[test]
fn filling_disk_gives_up_the_replica_that_frees_most_and_no_unwritten_clone() {
    let mut fleet = Fleet::new(1, 1, 1);
    create_full_volumes(&mut fleet, 1, &[50, 40, 5]);
    [("v0", 0), ("v1", 20)]
        .into_iter()
        .for_each(|(name, own_gib)| share_data(&mut fleet, name, own_gib));
    fleet.change_node("r0", NodeAction::Cordon).unwrap();
    fleet.add_node("r1", NodeRole::Replica, 1);
    set_space(&mut fleet, "r1", 1000, 1000);
    // Another program keeps taking the space that each move frees.
    set_space(&mut fleet, "r0", 9, 100);
    fleet.run_seconds(60);
    let events = fleet.manager.list_events(&EventQuery::default()).into_iter();
    let moves = events.filter(|event| event.kind == EventKind::ReplicaPlaced);
    assert_eq!(Vec::from_iter(moves.filter_map(|event| event.volume)), ["v1", "v2"]);
}

/// Doubles three disks of 1,024 GiB that hold twelve volumes of 256 GiB with random amounts of data.
/// Returns the difference between the fullest and the emptiest disk in GiB, and the number of moves.
fn rebalance_uneven_volumes(seed: u64) -> (u64, usize) {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut fleet = Fleet::new(1, 3, 3);
    create_full_volumes(&mut fleet, 3, &[256; 12]);
    let mut total_gib = 0;
    for index in 0..12 {
        let data_gib = 10 + 150 * random.random_range(0..=100u64).pow(3) / 1_000_000;
        fleet.set_data_bytes(&format!("v{index}"), data_gib * GIB);
        total_gib += data_gib;
    }
    let nodes = Vec::from_iter((0..6).map(|index| format!("r{index}")));
    for (index, node) in nodes.iter().enumerate() {
        if index >= 3 {
            fleet.add_node(node, NodeRole::Replica, index);
        }
        set_space(&mut fleet, node, if index < 3 { 1024 - total_gib } else { 1024 }, 1024);
    }
    run_with_space_accounting(&mut fleet, 300);
    fleet.assert_converged();
    let free_gib = nodes.iter().map(|node| get_disk(&fleet, node).available_bytes / GIB);
    let spread_gib = free_gib.clone().max().unwrap() - free_gib.min().unwrap();
    (spread_gib, count_events(&fleet, EventKind::ReplicaPlaced))
}

#[test]
fn rebalancing_evens_out_the_data_to_less_than_one_replica() {
    let (spreads_gib, move_counts): (Vec<_>, Vec<_>) =
        (0..10).map(rebalance_uneven_volumes).unzip();
    assert!(spreads_gib.iter().sum::<u64>() / 10 <= 120, "{spreads_gib:?}");
    assert!(move_counts.iter().all(|count| *count <= 18), "{move_counts:?}");
}
