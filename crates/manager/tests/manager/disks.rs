//! The states of disks, and their drain and removal.

use pipevol_api::ErrorCode::*;
use pipevol_api::*;
use pipevol_manager::rules::*;

use crate::fleet::{Fleet, assert_refused};
use crate::repair::{count_events, create_volumes, run_without_degradation};

fn change_disk(fleet: &mut Fleet, node: &str, action: DiskAction) -> Result<Outcome, ApiError> {
    fleet.execute_operation(Operation::Disk { node: node.into(), path: "data".into(), action })
}

pub fn get_disk(fleet: &Fleet, node: &str) -> DiskInfo {
    fleet.manager.get_node(node).unwrap().disks.remove(0)
}

#[test]
fn every_replica_of_a_faulty_disk_gets_a_replacement_at_once() {
    for (fault, expected_state) in [
        (DiskFault::Failed { cause: "EIO".into() }, DiskState::Failed),
        (DiskFault::ReadOnly, DiskState::ReadOnly),
        (DiskFault::Missing, DiskState::Missing),
    ] {
        let mut fleet = Fleet::new(1, 4, 4);
        create_volumes(&mut fleet, 31);
        fleet.get_node_mut("r0").report.disks[0].fault = Some(fault);
        fleet.run_step();
        let disk = get_disk(&fleet, "r0");
        assert!(disk.replica_count >= 23 && disk.state == expected_state, "{disk:?}");
        assert_eq!(count_events(&fleet, EventKind::ReplicaPlaced), disk.replica_count);
        assert_refused(fleet.create_volume("new", 4), PlacementRefused, "1 failed, read-only");

        fleet.run_seconds(40);
        fleet.assert_converged();
        assert_eq!(get_disk(&fleet, "r0").replica_count, 0);
        assert_eq!(count_events(&fleet, EventKind::DiskError), 1);
    }
}

#[test]
fn disk_that_does_not_open_is_failed_and_is_not_declared_lost() {
    let mut fleet = Fleet::new(1, 1, 1);
    fleet.create_volume("db", 1).unwrap();
    fleet.stop_node("r0");
    let report = &mut fleet.get_node_mut("r0").report;
    let disk = report.disks.remove(0);
    report.unopened_disks.push((disk.path.clone(), "EIO".into()));
    fleet.start_node("r0");
    fleet.run_seconds(2);
    assert_eq!(get_disk(&fleet, "r0").state, DiskState::Failed);
    assert!(!fleet.nodes["c0"].assignments.volumes[0].spec.replicas[0].directive.is_lost());
    assert_refused(
        change_disk(&mut fleet, "r0", DiskAction::Remove),
        FailedPrecondition,
        "last healthy replica",
    );
}

#[test]
fn disk_drain_waits_for_a_target_and_survives_a_manager_restart() {
    let mut fleet = Fleet::new(1, 3, 3);
    create_volumes(&mut fleet, 3);
    for (action, expected_state) in [
        (DiskAction::Drain, DiskState::Draining),
        (DiskAction::Add, DiskState::Healthy),
        (DiskAction::Drain, DiskState::Draining),
    ] {
        change_disk(&mut fleet, "r0", action).unwrap();
        assert_eq!(get_disk(&fleet, "r0").state, expected_state);
    }
    fleet.restart_manager();
    fleet.run_seconds(5);
    let progress = fleet.manager.get_disk_drain_progress("r0", "data".as_ref()).unwrap();
    assert!(progress.remaining_count == 3 && progress.blocked_reason.is_some());

    fleet.add_node("r3", NodeRole::Replica, 0);
    run_without_degradation(&mut fleet, 40);
    assert_eq!(get_disk(&fleet, "r0").state, DiskState::Drained);
}

#[test]
fn disk_that_was_removed_while_its_node_was_down_stays_out_of_service() {
    let mut fleet = Fleet::new(1, 4, 4);
    create_volumes(&mut fleet, 4);
    fleet.stop_node("r0");
    change_disk(&mut fleet, "r0", DiskAction::Remove).unwrap();
    fleet.restart_manager();
    fleet.start_node("r0");
    fleet.run_seconds(20);
    fleet.assert_converged();
    let assignments = &fleet.nodes["r0"].assignments;
    assert!(assignments.permissions.disks.is_empty() && assignments.deletions.is_empty());
    assert_eq!(assignments.removed_disks.len(), 1);

    let new_disk = fleet.create_disk("data");
    fleet.swap_disk("r0", new_disk);
    fleet.run_seconds(2);
    assert_eq!(fleet.nodes["r0"].assignments.removed_disks, []);
    assert_eq!(get_disk(&fleet, "r0").state, DiskState::Healthy);
}

#[test]
fn removed_disk_stays_out_of_service_while_its_node_has_a_copy_of_another() {
    let mut fleet = Fleet::new(1, 2, 2);
    let copy = DiskReport { path: "copy".into(), ..fleet.nodes["r1"].report.disks[0].clone() };
    fleet.get_node_mut("r0").report.disks.push(copy);
    fleet.run_seconds(1);
    change_disk(&mut fleet, "r0", DiskAction::Remove).unwrap();
    let node = &fleet.nodes["r0"];
    let heartbeat = Heartbeat {
        incarnation: node.registration.incarnation,
        sequence: u64::MAX,
        ..Default::default()
    };
    fleet.manager.handle_heartbeat(fleet.now, &node.identity, heartbeat).unwrap();
    assert_eq!(fleet.manager.get_node("r0").unwrap().disks, []);
}

#[test]
fn advised_removal_selects_the_missing_one_of_two_disks_with_one_path() {
    let mut fleet = Fleet::new(1, 1, 1);
    let remaining = fleet.create_disk("second");
    fleet.get_node_mut("r0").report.disks.push(remaining.clone());
    fleet.run_seconds(1);
    fleet.get_node_mut("r0").report.disks =
        vec![DiskReport { path: "data".into(), ..remaining.clone() }];
    fleet.run_seconds(1);
    assert_refused(
        change_disk(&mut fleet, "r0", DiskAction::Remove),
        FailedPrecondition,
        "2 disks",
    );

    let advice = get_disk(&fleet, "r0").reason.unwrap();
    let path = advice.trim_end_matches('`').rsplit(' ').next().unwrap().into();
    fleet
        .execute_operation(Operation::Disk { node: "r0".into(), path, action: DiskAction::Remove })
        .unwrap();
    assert_eq!(get_disk(&fleet, "r0").id, remaining.id);
}

#[test]
fn salvage_is_refused_while_a_running_node_has_an_unopened_disk() {
    let mut fleet = Fleet::new(1, 2, 2);
    fleet.create_volume("db", 2).unwrap();
    for node in ["r1", "r0"] {
        fleet.stop_node(node);
        fleet.run_seconds(1);
    }
    let report = &mut fleet.get_node_mut("r0").report;
    report.unopened_disks.push((report.disks.remove(0).path, "EIO".into()));
    ["r0", "r1"].into_iter().for_each(|node| fleet.start_node(node));
    fleet.run_seconds(2);
    let salvage = Operation::Volume { volume: "db".into(), action: VolumeAction::Salvage };
    assert_refused(fleet.submit_operation(salvage), FailedPrecondition, "pipevol disk add");
}

#[test]
fn restore_repeats_no_disk_removal() {
    let mut fleet = Fleet::new(1, 1, 1);
    fleet.stop_node("r0");
    change_disk(&mut fleet, "r0", DiskAction::Remove).unwrap();
    fleet.start_node("r0");
    fleet.restore_backup(fleet.records.clone());
    assert_eq!(fleet.nodes["r0"].assignments.removed_disks, []);
    assert_eq!(get_disk(&fleet, "r0").state, DiskState::Healthy);
}

#[test]
fn drain_and_removal_follow_a_disk_to_another_path() {
    for action in [DiskAction::Drain, DiskAction::Remove] {
        let mut fleet = Fleet::new(1, 1, 1);
        fleet.stop_node("r0");
        change_disk(&mut fleet, "r0", action).unwrap();
        let disk = DiskReport { path: "other".into(), ..fleet.nodes["r0"].report.disks[0].clone() };
        fleet.swap_disk("r0", disk.clone());
        fleet.run_seconds(5);
        assert_eq!(fleet.create_volume("db", 1).unwrap_err().code, PlacementRefused);
        let expected =
            Vec::from_iter((action == DiskAction::Remove).then_some((disk.id, disk.path)));
        assert_eq!(fleet.nodes["r0"].assignments.removed_disks, expected);
    }
}

#[test]
fn salvage_is_refused_while_a_disk_without_a_record_has_the_volume() {
    let mut fleet = Fleet::new(1, 2, 2);
    fleet.create_volume("db", 2).unwrap();
    for node in ["r1", "r0"] {
        fleet.stop_node(node);
        fleet.run_seconds(1);
    }
    let volumes = [fleet.get_volume("db").id].into();
    let disk = DiskReport { volumes, ..fleet.create_disk("other") };
    fleet.get_node_mut("r1").report.disks.push(disk);
    fleet.start_node("r1");
    fleet.run_seconds(6);
    let salvage = Operation::Volume { volume: "db".into(), action: VolumeAction::Salvage };
    assert_refused(fleet.submit_operation(salvage), FailedPrecondition, "may be an old copy");
}

/// Removes the disk of `r0`, which then runs with a new disk at its path. Returns the removed disk.
fn remove_and_replace_disk(fleet: &mut Fleet) -> DiskReport {
    fleet.stop_node("r0");
    change_disk(fleet, "r0", DiskAction::Remove).unwrap();
    let new_disk = fleet.create_disk("data");
    let removed_disk = fleet.swap_disk("r0", new_disk);
    fleet.run_seconds(5);
    DiskReport { path: "/other".into(), ..removed_disk }
}

fn is_in_service(fleet: &Fleet, node: &str, disk: &DiskReport) -> bool {
    fleet.nodes[node].assignments.permissions.disks.contains(&disk.id)
}

#[test]
fn removed_disk_returns_to_its_node_only_through_an_addition() {
    let mut fleet = Fleet::new(1, 1, 1);
    let disk = remove_and_replace_disk(&mut fleet);
    let old_records = fleet.records.clone();
    fleet.restart_manager();
    fleet.get_node_mut("r0").report.disks.push(disk.clone());
    fleet.run_seconds(5);
    assert!(!is_in_service(&fleet, "r0", &disk));
    assert_eq!(fleet.nodes["r0"].assignments.removed_disks, [(disk.id, disk.path.clone())]);

    let report = &mut fleet.get_node_mut("r0").report;
    (report.supports_disk_changes, _) = (true, report.disks.pop());
    fleet.run_seconds(2);
    let (node, path) = ("r0".into(), disk.path.clone());
    fleet.submit_operation(Operation::Disk { node, path, action: DiskAction::Add }).unwrap();
    fleet.get_node_mut("r0").report.disks.push(disk.clone());
    fleet.run_seconds(2);
    assert!(is_in_service(&fleet, "r0", &disk));

    // Metadata from before the addition must not repeat the removal.
    fleet.replace_metadata(old_records);
    fleet.run_seconds(5);
    assert!(is_in_service(&fleet, "r0", &disk));
}

#[test]
fn removed_disk_may_move_to_another_node() {
    let mut fleet = Fleet::new(1, 2, 2);
    let disk = remove_and_replace_disk(&mut fleet);
    fleet.get_node_mut("r1").report.disks.push(disk.clone());
    fleet.run_seconds(2);
    assert!(is_in_service(&fleet, "r1", &disk));
}
