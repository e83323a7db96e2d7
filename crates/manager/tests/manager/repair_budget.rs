//! Admission and placement of rebuilds that take time.

use std::collections::{BTreeMap, BTreeSet};

use pipevol_api::*;
use pipevol_manager::rules::NodeAction;
use pipevol_protocol::VolumeId;

use crate::fleet::{CopyRates, Fleet};
use crate::repair::count_events;

pub const GIB: u64 = 1 << 30;

pub fn create_filled_volume(fleet: &mut Fleet, name: &str, replica_count: u8, size_bytes: u64) {
    let operation = fleet.build_creation(name, |request| {
        (request.size_bytes, request.replica_count) = (size_bytes, Some(replica_count));
    });
    fleet.submit_operation(operation).unwrap();
    let id = fleet.get_volume(name).id;
    fleet.data_bytes.insert(id, size_bytes);
}

pub fn create_filled_volumes(fleet: &mut Fleet, volume_count: usize, size_bytes: u64) {
    for index in 0..volume_count {
        create_filled_volume(fleet, &format!("v{index}"), 3, size_bytes);
    }
    fleet.run_seconds(1);
}

pub fn set_copy_rates(fleet: &mut Fleet, stream: u64, disk: u64) {
    fleet.copy_rates = Some(CopyRates { stream, link: 100 * GIB, disk, ..Default::default() });
}

fn list_rebuilding_volumes(fleet: &Fleet) -> Vec<VolumeId> {
    fleet.nodes.values().flat_map(|node| node.rebuilds.keys()).map(|(id, _)| *id).collect()
}

fn wipe_disk(fleet: &mut Fleet, node: &str) {
    let empty = fleet.create_disk("data");
    fleet.swap_disk(node, empty);
}

#[test]
fn budget_admits_more_small_rebuilds_and_grows_with_the_rate() {
    for (size_bytes, disk_rate, expected_counts) in [
        (100 << 20, GIB / 100, 16..=16),
        (500 * GIB, GIB / 10, 4..=4),
        // A budget is four seconds of copying.
        (500 * GIB, 3 * GIB, 12..=13),
    ] {
        let mut fleet = Fleet::new(1, 3, 3);
        create_filled_volumes(&mut fleet, 30, size_bytes);
        set_copy_rates(&mut fleet, GIB, disk_rate);
        wipe_disk(&mut fleet, "r0");
        fleet.run_seconds(40);
        let rebuild_count = list_rebuilding_volumes(&fleet).len();
        assert!(expected_counts.contains(&rebuild_count), "{rebuild_count} at {disk_rate} bytes/s");
    }
}

#[test]
fn last_copy_is_rebuilt_at_once_and_pauses_other_rebuilds() {
    let mut fleet = Fleet::new(1, 3, 3);
    create_filled_volumes(&mut fleet, 8, 100 * GIB);
    for index in 0..6 {
        create_filled_volume(&mut fleet, &format!("pair{index}"), 2, 100 * GIB);
    }
    let pairs = (0..6).map(|index| format!("pair{index}"));
    let pairs = pairs.filter(|name| fleet.list_replica_nodes(name).contains(&"r1".into()));
    let pairs = Vec::from_iter(pairs.map(|name| fleet.get_volume(&name).id));
    assert_eq!(pairs.len(), 4);
    fleet.run_seconds(1);
    set_copy_rates(&mut fleet, GIB, GIB / 2);
    // The moves fill the budget of the only possible target.
    fleet.add_node("r3", NodeRole::Replica, 0);
    fleet.run_seconds(1);
    fleet.change_node("r0", NodeAction::Drain).unwrap();
    fleet.run_seconds(5);
    let moves = list_rebuilding_volumes(&fleet);
    assert_eq!(moves.len(), 4);

    fleet.change_node("r2", NodeAction::Cordon).unwrap();
    fleet.change_node("r1", NodeAction::Remove).unwrap();
    fleet.stop_node("r1");
    fleet.run_seconds(5);
    let rebuilding = list_rebuilding_volumes(&fleet);
    assert_eq!(rebuilding.len(), 4);
    assert!(rebuilding.iter().all(|id| pairs.contains(id)), "{rebuilding:?} of {pairs:?}");
}

#[test]
fn replacements_of_a_lost_node_are_spread_although_one_node_is_empty() {
    let policy =
        ManagerPolicy { replacement_grace_ms: 1000, rebalancing: false, ..Default::default() };
    let mut fleet = Fleet::with_policy(12, 12, 12, policy);
    create_filled_volumes(&mut fleet, 96, 100 * GIB);
    set_copy_rates(&mut fleet, GIB, GIB);
    fleet.add_node("r12", NodeRole::Replica, 12);
    fleet.stop_node("r0");
    fleet.run_seconds(10);
    let mut counts = BTreeMap::<_, usize>::new();
    let events = fleet.manager.list_events(&EventQuery::default());
    for event in events.into_iter().filter(|event| event.kind == EventKind::ReplicaPlaced) {
        *counts.entry(event.node.unwrap()).or_default() += 1;
    }
    assert_eq!(counts.values().sum::<usize>(), 24);
    assert!(counts.values().all(|count| *count <= 3), "{counts:?}");
}

#[test]
fn equally_loaded_disks_do_not_stay_in_the_same_replica_sets() {
    let mut fleet = Fleet::new(1, 30, 30);
    let replica_sets = BTreeSet::from_iter((0..450).map(|index| {
        let name = format!("v{index}");
        create_filled_volume(&mut fleet, &name, 3, (50 + index * 37 % 451) * GIB);
        BTreeSet::from_iter(fleet.list_replica_nodes(&name))
    }));
    assert!(replica_sets.len() > 400, "{} replica sets", replica_sets.len());
}

#[test]
fn restart_of_a_node_reserves_no_space_for_the_data_that_it_has() {
    let mut fleet = Fleet::new(1, 3, 3);
    create_filled_volumes(&mut fleet, 30, 100 * GIB);
    fleet.stop_node("r0");
    fleet.run_seconds(8);
    set_copy_rates(&mut fleet, 0, 0);
    fleet.start_node("r0");
    fleet.run_seconds(3);
    assert_eq!(fleet.manager.get_node("r0").unwrap().disks[0].reserved_bytes, 0);
}

/// A copy that makes no progress stands for one that retries an unreadable block.
#[test]
fn stalled_move_is_repeated_after_ever_longer_delays() {
    let mut fleet = Fleet::new(1, 1, 1);
    for name in ["v0", "v1", "v2", "v3"] {
        create_filled_volume(&mut fleet, name, 1, 100 * GIB);
    }
    fleet.get_node_mut("r0").report.disks[0].available_bytes -= 400 * GIB;
    set_copy_rates(&mut fleet, 0, GIB);
    fleet.add_node("r1", NodeRole::Replica, 1);
    // These show that the target's disk is not slow.
    fleet.run_seconds(1);
    for name in ["empty0", "empty1"] {
        fleet.create_volume(name, 1).unwrap();
    }
    let count_moves = |fleet: &mut Fleet, seconds| {
        let initial_count = count_events(fleet, EventKind::ReplicaPlaced);
        fleet.run_seconds(seconds);
        count_events(fleet, EventKind::ReplicaPlaced) - initial_count
    };
    // Each volume is tried at once, and then after 5, 10 and 20 more minutes.
    let move_counts = [240, 600, 600, 1200].map(|seconds| count_moves(&mut fleet, seconds));
    assert_eq!(move_counts, [4; 4]);

    set_copy_rates(&mut fleet, GIB, GIB);
    assert_eq!(count_moves(&mut fleet, 3000), 1);
    assert_eq!(["r0", "r1"].map(|node| fleet.count_stores(node)), [3, 3]);
    fleet.assert_converged();
}

fn read_setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

/// Each server has a controller node, and a replica node with four disks.
fn create_server_fleet(server_count: usize, seed: u64) -> Fleet {
    let policy =
        ManagerPolicy { replacement_grace_ms: 60_000, rebalancing: false, ..Default::default() };
    let mut fleet = Fleet::with_policy(server_count, server_count, 10, policy);
    fleet.has_record_copies = false;
    for index in 0..server_count {
        let name = format!("r{index}");
        let added = ["1", "2", "3"].map(|path| fleet.create_disk(path));
        let node = fleet.get_node_mut(&name);
        node.report.disks.extend(added);
        node.registration.host = format!("c{index}");
        fleet.start_node(&name);
    }
    fleet.run_seconds(3);
    for index in 0..server_count as u64 * 15 {
        let hash = pipevol_protocol::Checksum::compute(format!("{seed} {index}").as_bytes());
        create_filled_volume(
            &mut fleet,
            &format!("v{index}"),
            3,
            (50 + hash.0 % 451) * 1_000_000_000,
        );
    }
    fleet.run_seconds(2);
    fleet
}

/// Returns the minutes from the first copy until half, 90% and all of the volumes have three copies.
fn measure_repair_minutes(
    fleet: &mut Fleet,
    lost_servers: impl Iterator<Item = usize>,
) -> [f64; 3] {
    lost_servers.for_each(|index| fleet.stop_node(&format!("r{index}")));
    while fleet.copied_bytes.is_empty() {
        fleet.run_seconds(1);
    }
    let (started_at, total_count) = (fleet.now, fleet.manager.get_status().volumes.degraded);
    [total_count / 2, total_count / 10, 0].map(|remaining_count| {
        while fleet.manager.get_status().volumes.degraded > remaining_count {
            fleet.run_seconds(5);
        }
        (fleet.now - started_at).as_secs_f64() / 60.0
    })
}

/// Models the repair of the fleet in journal/repair-budget.md, which gives the command for its full size.
#[test]
fn lost_server_and_rack_are_repaired_near_the_limit_of_one_stream() {
    let server_count = read_setting("PIPEVOL_SERVER_COUNT", 20) as usize;
    let [stream, link, disk] =
        [("STREAM", 20_000), ("LINK", 60_000), ("DISK", 40_000)].map(|(name, default)| {
            read_setting(&format!("PIPEVOL_{name}_MB_PER_SECOND"), default) * 1_000_000
        });
    let stream_minutes = 500e9 / stream as f64 / 60.0;
    for (name, step) in [("server", server_count), ("rack", 10)] {
        let mut fleet = create_server_fleet(server_count, read_setting("PIPEVOL_SEED", 0));
        fleet.copy_rates = Some(CopyRates { stream, link, disk, ..Default::default() });
        let minutes = measure_repair_minutes(&mut fleet, (0..server_count).step_by(step));
        println!(
            "{name}: half, 90% and all after {minutes:.1?} min; one stream needs {stream_minutes:.1}"
        );
        assert!(minutes[2] < 8.0 * stream_minutes, "{name}: {minutes:?}");
    }
}

#[test]
fn drain_finishes_although_every_target_crawls() {
    let policy =
        ManagerPolicy { replacement_grace_ms: 2000, rebalancing: false, ..Default::default() };
    let mut fleet = Fleet::with_policy(1, 3, 3, policy);
    create_filled_volumes(&mut fleet, 4, 16 << 20);
    (3..12).for_each(|index| fleet.add_node(&format!("r{index}"), NodeRole::Replica, index));
    // A copy takes 64 s on any disk, as when the controller node lacks CPU time.
    set_copy_rates(&mut fleet, 256 << 10, GIB);
    fleet.run_seconds(1);
    fleet.change_node("r0", NodeAction::Drain).unwrap();
    fleet.run_seconds(200);
    assert_eq!(fleet.manager.get_node("r0").unwrap().volume_count, 0);
    assert!(count_events(&fleet, EventKind::ReplicaPlaced) <= 4 * 4);
}
