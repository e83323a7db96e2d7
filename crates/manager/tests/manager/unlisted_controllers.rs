//! A recovery gives up no member while any controller node may still serve from it.

use pipevol_api::ErrorCode::*;
use pipevol_api::*;
use pipevol_manager::rules::{Operation, *};

use crate::fleet::{Fleet, assert_refused};

/// Volume `db` is attached on `c0`, and `r1` has been evicted and is down. Node `c1` is idle.
fn create_fleet() -> Fleet {
    let mut fleet = Fleet::new(1, 2, 2);
    fleet.create_volume("db", 2).unwrap();
    fleet.change_volume("db", VolumeAction::Attach(Default::default())).unwrap();
    fleet.add_node("c1", NodeRole::Controller, 0);
    fleet.run_seconds(2);
    fleet.stop_node("r1");
    fleet.run_seconds(1);
    fleet
}

/// Only the stale replica remains, and the recovery waits until `controller` is removed.
fn assert_awaited(mut fleet: Fleet, backup: Records, controller: &str) {
    ["r0", controller].into_iter().for_each(|node| fleet.stop_node(node));
    fleet.start_node("r1");
    fleet.restore_backup(backup);
    let accepted_loss_digest =
        fleet.manager.get_recovery_plan(fleet.now, None).unwrap().loss_digest;
    let request = RecoverRequest { accepted_loss_digest, preferred_node: None };
    let result = fleet.submit_operation(Operation::RecoverMetadata(request));
    assert_refused(result, FailedPrecondition, &format!("`pipevol node remove {controller}`"));
    assert_refused(fleet.change_node("c2", NodeAction::Remove), NotFound, "does not exist");

    fleet.change_node(controller, NodeAction::Remove).unwrap();
    fleet.restart_manager();
    fleet.recover_metadata();
    assert_ne!(fleet.get_volume("db").controller, controller);
    let identity = &fleet.nodes[controller].identity;
    assert_refused(fleet.manager.check_credential(identity), Unauthenticated, controller);
}

#[test]
fn recovery_awaits_an_unlisted_controller_that_a_store_names() {
    let mut fleet = create_fleet();
    // Release 0.4.0 has stored no list.
    fleet.get_node_mut("r1").report.controller_serials.clear();
    assert_awaited(fleet, Records::new(), "c0");
}

#[test]
fn recovery_awaits_a_controller_that_no_reported_record_names() {
    for has_backup in [true, false] {
        let mut fleet = create_fleet();
        let backup = if has_backup { fleet.records.clone() } else { Records::new() };
        let request = AttachRequest { node: Some("c1".into()), force: true, ..Default::default() };
        fleet.change_volume("db", VolumeAction::Attach(request)).unwrap();
        assert_awaited(fleet, backup, "c1");
    }
}

#[test]
fn recovery_awaits_a_controller_that_has_joined_again_since_its_removal() {
    let mut fleet = create_fleet();
    fleet.start_node("r1");
    fleet.change_node("c1", NodeAction::Remove).unwrap();
    let backup = fleet.records.clone();
    fleet.get_node_mut("c1").identity.serial += 1;
    fleet.run_seconds(5);
    fleet.stop_node("r1");
    fleet.run_seconds(1);
    assert_awaited(fleet, backup, "c1");
}
