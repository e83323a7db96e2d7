//! Nodes that send heartbeats, and are slow or cut off from the controllers.

use std::time::Duration;

use pipevol_api::*;
use pipevol_manager::rules::NodeAction;
use pipevol_protocol::{DiskId, SlownessCause};

use crate::fleet::Fleet;
use crate::repair::{count_events, create_volumes};
use crate::repair_budget::{GIB, create_filled_volumes, set_copy_rates};

const MILLISECOND: Duration = Duration::from_millis(1);

fn get_disk(fleet: &Fleet, node: &str) -> DiskId {
    fleet.nodes[node].report.disks[0].id
}

fn slow_down_node(fleet: &mut Fleet, node: &str, cause: SlownessCause) {
    fleet.slow_disks.insert(get_disk(fleet, node), cause);
    fleet.activate_controllers();
}

fn list_slow_nodes(fleet: &Fleet) -> Vec<String> {
    fleet.manager.get_status().slow.into_iter().map(|slow| slow.node).collect()
}

fn count_placed_volumes(fleet: &Fleet, node: &str) -> usize {
    fleet.manager.get_node(node).unwrap().volume_count
}

#[test]
fn node_that_only_the_manager_reaches_is_replaced_with_its_queued_rebuilds() {
    let mut fleet = Fleet::new(3, 4, 4);
    create_volumes(&mut fleet, 100);
    fleet.cut_links.extend(["c0", "c1", "c2"].map(|name| (name.into(), "r0".into())));
    fleet.activate_controllers();
    fleet.run_seconds(13);
    assert_eq!(count_events(&fleet, EventKind::ReplicaPlaced), 75);
    fleet.run_seconds(10);
    fleet.assert_converged();
    assert_eq!(count_placed_volumes(&fleet, "r0"), 0);
}

#[test]
fn rebuild_that_crawls_is_replaced_and_one_that_is_long_or_queued_is_not() {
    for (disk_rate, expected_count) in [(GIB / 2, 0), (1 << 20, 8)] {
        let policy = ManagerPolicy {
            replacement_grace_ms: 10_000,
            rebalancing: false,
            ..Default::default()
        };
        let mut fleet = Fleet::with_policy(1, 3, 3, policy);
        create_filled_volumes(&mut fleet, 8, 100 * GIB);
        fleet.add_node("r3", NodeRole::Replica, 3);
        set_copy_rates(&mut fleet, GIB, GIB);
        let disk = get_disk(&fleet, "r0");
        fleet.copy_rates.as_mut().unwrap().slow_disks.insert(disk, disk_rate);
        fleet.stop_node("r0");
        fleet.run_seconds(2);
        fleet.start_node("r0");
        fleet.run_seconds(40);
        assert_eq!(count_events(&fleet, EventKind::ReplicaPlaced), expected_count);
        assert_eq!(list_slow_nodes(&fleet).len(), expected_count.min(1));
    }
}

#[test]
fn rebuilds_that_share_the_floor_of_a_saturated_source_are_not_stalled() {
    let policy =
        ManagerPolicy { replacement_grace_ms: 10_000, rebalancing: false, ..Default::default() };
    let mut fleet = Fleet::with_policy(3, 3, 3, policy);
    create_filled_volumes(&mut fleet, 60, 32 << 20);
    (3..12).for_each(|index| fleet.add_node(&format!("r{index}"), NodeRole::Replica, index));
    set_copy_rates(&mut fleet, GIB, 8 << 20);
    fleet.run_seconds(1);
    fleet.change_node("r0", NodeAction::Drain).unwrap();
    fleet.run_seconds(150);
    fleet.assert_converged();
    assert_eq!(count_events(&fleet, EventKind::ReplicaPlaced), 60);
    assert_eq!(count_events(&fleet, EventKind::NodeSlow), 0);
}

#[test]
fn node_that_restarts_faster_than_the_grace_period_is_replaced() {
    let mut fleet = Fleet::new(1, 3, 3);
    create_filled_volumes(&mut fleet, 1, GIB);
    fleet.add_node("r3", NodeRole::Replica, 3);
    set_copy_rates(&mut fleet, 0, 0);
    for _ in 0..4 {
        fleet.stop_node("r0");
        fleet.run_seconds(6);
        fleet.start_node("r0");
        fleet.run_seconds(1);
    }
    assert_eq!(count_placed_volumes(&fleet, "r3"), 1);
}

#[test]
fn slow_disk_is_reported_once_then_replaced_and_gets_no_new_volumes() {
    let mut fleet = Fleet::new(3, 4, 4);
    create_volumes(&mut fleet, 20);
    // No controller may evict a member of these.
    (0..4).for_each(|index| _ = fleet.create_volume(&format!("pair{index}"), 2).unwrap());
    let volume_count = count_placed_volumes(&fleet, "r1");
    slow_down_node(&mut fleet, "r1", SlownessCause::Disk);
    fleet.run_seconds(3);
    assert_eq!(list_slow_nodes(&fleet), [""; 0]);
    fleet.run_seconds(4);
    let [slow] = &fleet.manager.get_status().slow[..] else { panic!("expected one slow disk") };
    assert_eq!((&*slow.node, slow.volume_count), ("r1", volume_count));
    assert_eq!(slow.disk, Some("data".into()));
    assert!(slow.reason.contains("disk I/O ends up to 20 ms after"), "{slow:?}");
    assert_eq!(count_events(&fleet, EventKind::ReplicaPlaced), 0);

    fleet.run_seconds(100);
    fleet.create_volume("new", 3).unwrap();
    fleet.assert_converged();
    assert_eq!(count_placed_volumes(&fleet, "r1"), 0);
    assert_eq!(count_events(&fleet, EventKind::NodeSlow), 1);

    fleet.slow_disks.clear();
    fleet.change_node("r1", NodeAction::Uncordon).unwrap();
    fleet.run_seconds(20);
    assert_eq!(count_events(&fleet, EventKind::NodeRecovered), 1);
    assert!(list_slow_nodes(&fleet).is_empty() && count_placed_volumes(&fleet, "r1") > 0);
}

#[test]
fn slow_replica_rejoins_if_no_disk_can_replace_it() {
    let mut fleet = Fleet::new(1, 3, 3);
    create_volumes(&mut fleet, 3);
    fleet.write_latencies.insert("c0".into(), MILLISECOND);
    slow_down_node(&mut fleet, "r2", SlownessCause::Link);
    fleet.run_seconds(8);
    assert_eq!(fleet.manager.get_status().volumes.degraded, 3);
    fleet.run_seconds(60);
    fleet.assert_converged();
    assert_eq!(fleet.get_volume("v0").eviction_count, 1);
    let slow = fleet.manager.get_status().slow.remove(0);
    assert!(slow.disk.is_none() && slow.reason.contains("no disk can replace it"), "{slow:?}");
    fleet.create_volume("new", 3).unwrap();

    fleet.slow_disks.clear();
    fleet.run_seconds(20);
    assert_eq!(list_slow_nodes(&fleet), [""; 0]);
}

#[test]
fn volume_with_the_most_lost_replicas_is_rebuilt_on_a_slow_disk() {
    let mut fleet = Fleet::new(1, 4, 4);
    create_filled_volumes(&mut fleet, 1, GIB);
    let slow_node = fleet.list_replica_nodes("v0").remove(0);
    slow_down_node(&mut fleet, &slow_node, SlownessCause::Disk);
    fleet.run_seconds(100);
    assert_eq!(count_placed_volumes(&fleet, &slow_node), 0);

    // One node loses four disks, each before its replica is rebuilt.
    let failing_node = fleet.list_replica_nodes("v0").remove(0);
    set_copy_rates(&mut fleet, 0, 0);
    for loss_count in 1..=4 {
        if loss_count == 4 {
            fleet.change_node(&failing_node, NodeAction::Cordon).unwrap();
        }
        let disk = fleet.create_disk("data");
        fleet.swap_disk(&failing_node, disk);
        fleet.run_seconds(2);
    }
    set_copy_rates(&mut fleet, GIB, GIB);
    fleet.run_seconds(30);
    fleet.assert_converged();
    assert_eq!(count_placed_volumes(&fleet, &slow_node), 1);
}

#[test]
fn controller_that_the_others_contradict_is_marked_instead_of_its_replicas() {
    let mut fleet = Fleet::new(4, 6, 6);
    create_volumes(&mut fleet, 48);
    fleet.cut_links.extend(["r0", "r1"].map(|name| ("c0".into(), name.into())));
    fleet.write_latencies.extend(["c1", "c2", "c3"].map(|name| (name.into(), MILLISECOND)));
    // No replacement may end the symptom.
    for index in 2..6 {
        fleet.change_node(&format!("r{index}"), NodeAction::Cordon).unwrap();
    }
    fleet.activate_controllers();
    fleet.run_seconds(20);
    assert_eq!(list_slow_nodes(&fleet), ["c0"]);
}

#[test]
fn controller_with_long_round_trips_is_marked_unless_all_have_them() {
    for (other_latency, expected) in [(MILLISECOND, &["c0"][..]), (15 * MILLISECOND, &[])] {
        let mut fleet = Fleet::new(3, 3, 3);
        create_volumes(&mut fleet, 6);
        fleet.write_latencies.extend(["c1", "c2"].map(|name| (name.into(), other_latency)));
        fleet.write_latencies.insert("c0".into(), 20 * MILLISECOND);
        fleet.run_seconds(30);
        assert_eq!(list_slow_nodes(&fleet), expected);
        (0..3).for_each(|index| _ = fleet.create_volume(&format!("new{index}"), 3).unwrap());
        assert_eq!(count_placed_volumes(&fleet, "c0"), 3 - expected.len());
    }
}

fn list_stale_nodes(fleet: &Fleet) -> Vec<String> {
    let volumes = fleet.manager.list_volumes(&PageQuery::default()).items;
    let replicas = volumes.into_iter().flat_map(|volume| volume.replicas);
    let stale = replicas.filter(|replica| replica.state == pipevol_protocol::ReplicaState::Stale);
    std::collections::BTreeSet::from_iter(stale.map(|replica| replica.node)).into_iter().collect()
}

#[test]
fn whole_rack_is_evicted_beside_one_slow_node_but_no_further_node() {
    let mut fleet = Fleet::new(1, 20, 5);
    create_volumes(&mut fleet, 60);
    for nodes in [&["r1"][..], &["r0", "r5", "r10", "r15"], &["r2"]] {
        nodes.iter().for_each(|node| slow_down_node(&mut fleet, node, SlownessCause::Link));
        fleet.run_seconds(1);
    }
    assert_eq!(list_stale_nodes(&fleet), ["r0", "r1", "r10", "r15", "r5"]);
}

#[test]
fn slow_replica_does_not_stop_rebalancing() {
    let mut fleet = Fleet::new(1, 6, 6);
    create_volumes(&mut fleet, 30);
    fleet.add_node("r6", NodeRole::Replica, 6);
    // Each node in turn is evicted, for less than the time that would mark it.
    for index in 0..20 {
        fleet.slow_disks.clear();
        slow_down_node(&mut fleet, &format!("r{}", index % 6), SlownessCause::Link);
        fleet.run_seconds(1);
    }
    assert!(count_placed_volumes(&fleet, "r6") > 0);
}

#[test]
fn slow_evictions_and_replacements_are_limited_to_a_few_nodes() {
    let mut fleet = Fleet::new(1, 12, 12);
    create_volumes(&mut fleet, 40);
    let nodes = Vec::from_iter((0..6).map(|index| format!("r{index}")));
    nodes.iter().for_each(|node| slow_down_node(&mut fleet, node, SlownessCause::Link));
    fleet.run_seconds(8);
    assert_eq!(list_stale_nodes(&fleet).len(), 2);

    fleet.run_seconds(6);
    let slow = fleet.manager.get_status().slow;
    let replaced = slow.iter().filter(|slow| slow.reason.contains("its replicas are replaced"));
    assert_eq!((slow.len(), replaced.count()), (6, 1));
}
