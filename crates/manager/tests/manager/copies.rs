//! Which replicas count as copies, for a volume's state and for drains and removals.

use pipevol_api::ErrorCode::*;
use pipevol_api::*;
use pipevol_manager::rules::{Operation, *};
use pipevol_protocol::*;

use crate::fleet::{Fleet, assert_refused};

/// Volume `db` has its two replicas on `r0` and `r1`.
fn create_fleet() -> Fleet {
    let mut fleet = Fleet::new(1, 2, 2);
    let creation = fleet.build_creation("db", |request| request.replica_count = Some(2));
    fleet.execute_operation(creation).unwrap();
    fleet.run_seconds(1);
    fleet
}

#[test]
fn commit_that_leaves_only_a_removed_member_is_refused() {
    let mut fleet = create_fleet();
    let current = fleet.nodes["c0"].assignments.volumes[0].clone();
    let healthy_set = vec![fleet.nodes["r0"].report.disks[0].id];
    fleet.change_node("r0", NodeAction::Remove).unwrap();
    let outcome = fleet.commit_change("c0", &current, |membership| {
        membership.healthy_set = healthy_set;
    });
    assert_eq!(outcome, Ok(CommitOutcome::Current(current.membership)));
}

#[test]
fn member_without_a_store_is_no_remaining_copy() {
    let mut fleet = create_fleet();
    fleet.get_node_mut("r1").report.disks[0].volumes.clear();
    fleet.run_step();
    let removal = fleet.change_node("r0", NodeAction::Remove);
    assert_refused(removal, FailedPrecondition, "last healthy replica");
}

#[test]
fn member_on_a_faulty_disk_is_not_healthy() {
    let mut fleet = create_fleet();
    fleet.get_node_mut("r1").report.disks[0].fault = Some(DiskFault::Missing);
    fleet.run_step();
    let volume = fleet.get_volume("db");
    assert_eq!(
        (volume.state, volume.replicas[1].state),
        (VolumeState::Degraded, ReplicaState::Stale)
    );
}

#[test]
fn members_in_one_failure_domain_are_one_copy() {
    let mut fleet = create_fleet();
    fleet.get_node_mut("r1").registration.rack = Some("rack0".into());
    fleet.start_node("r1");
    fleet.run_seconds(2);
    assert_eq!(fleet.get_volume("db").state, VolumeState::Degraded);
    let update = UpdateVolumeRequest { min_replica_count: Some(2), ..Default::default() };
    fleet.change_volume("db", VolumeAction::Update(update)).unwrap();
    assert_eq!(fleet.get_volume("db").state, VolumeState::Unavailable);

    fleet.add_node("r2", NodeRole::Replica, 2);
    fleet.run_seconds(20);
    fleet.assert_converged();
}

#[test]
fn drains_and_removals_protect_what_old_metadata_lacks() {
    for has_backup in [true, false] {
        let mut fleet = Fleet::new(1, 1, 1);
        fleet.create_volume("db", 1).unwrap();
        fleet.add_node("r1", NodeRole::Replica, 1);
        fleet.add_node("c1", NodeRole::Controller, 0);
        fleet.run_seconds(1);
        let backup = if has_backup { fleet.records.clone() } else { Records::new() };
        fleet.change_node("r0", NodeAction::Drain).unwrap();
        let request = AttachRequest { node: Some("c1".into()), ..Default::default() };
        fleet.change_volume("db", VolumeAction::Attach(request)).unwrap();
        fleet.run_seconds(10);
        assert_eq!(fleet.list_replica_nodes("db"), ["r1"]);
        fleet.keeps_frozen_volumes = true;
        fleet.restore_backup(backup);

        let build_node_operation =
            |node: &str, action| Operation::Node { node: node.into(), action };
        let build_disk_operation =
            |action| Operation::Disk { node: "r1".into(), path: "data".into(), action };
        for drain in [
            build_node_operation("r1", NodeAction::Drain),
            build_node_operation("c1", NodeAction::Drain),
            build_disk_operation(DiskAction::Drain),
        ] {
            let outcome = fleet.execute_operation(drain);
            let Ok(Outcome::Drain(progress)) = outcome else { panic!("{outcome:?}") };
            assert_eq!(progress.remaining_count, 1);
            assert!(progress.blocked_reason.unwrap().contains("metadata recover"));
        }
        fleet.stop_node("r1");
        fleet.run_seconds(7);
        for removal in [
            build_node_operation("r1", NodeAction::Remove),
            build_node_operation("c1", NodeAction::Remove),
            build_disk_operation(DiskAction::Remove),
        ] {
            let result = fleet.execute_operation(removal);
            assert_refused(result, FailedPrecondition, "metadata recover");
        }
    }
}
