//! A command succeeds only once its node has applied it, is fenced, or is removed.

use pipevol_api::ErrorCode::*;
use pipevol_api::*;
use pipevol_manager::rules::*;

use crate::fleet::{Fleet, assert_refused};

/// Volume `db` is attached on `c0`, which has just become silent.
fn create_fleet() -> Fleet {
    let mut fleet = Fleet::new(1, 2, 2);
    fleet.create_volume("db", 2).unwrap();
    fleet.change_volume("db", VolumeAction::Attach(Default::default())).unwrap();
    fleet.stop_node("r1");
    fleet.run_seconds(1);
    fleet.stop_node("c0");
    fleet
}

fn resize_volume(fleet: &mut Fleet) -> Result<Outcome, ApiError> {
    let update = UpdateVolumeRequest { size_bytes: Some(2 << 30), ..Default::default() };
    fleet.change_volume("db", VolumeAction::Update(update))
}

#[test]
fn changes_fail_until_a_silent_controller_returns_or_is_removed() {
    for is_removed in [false, true] {
        let mut fleet = create_fleet();
        assert_refused(resize_volume(&mut fleet), FailedPrecondition, "node c0");
        for _ in 0..2 {
            let detach = fleet.change_volume("db", VolumeAction::Detach);
            assert_refused(detach, FailedPrecondition, "`pipevol node remove c0`");
            assert_eq!(fleet.get_volume("db").uri, None);
            fleet.restart_manager();
        }
        let deletion = fleet.change_volume("db", VolumeAction::Delete);
        assert_refused(deletion, FailedPrecondition, "`pipevol node remove c0`");

        if is_removed {
            fleet.change_node("c0", NodeAction::Remove).unwrap();
        } else {
            fleet.start_node("c0");
            fleet.run_seconds(1);
        }
        fleet.change_volume("db", VolumeAction::Detach).unwrap();

        // No export remains on which a change would have to be enforced.
        fleet.stop_node("c0");
        fleet.restart_manager();
        fleet.change_volume("db", VolumeAction::Detach).unwrap();
        resize_volume(&mut fleet).unwrap();
        fleet.add_node("c1", NodeRole::Controller, 0);
        fleet.run_seconds(10);
        fleet.change_volume("db", VolumeAction::Attach(Default::default())).unwrap();
    }
}

#[test]
fn detach_completes_once_another_controller_has_taken_over() {
    let mut fleet = create_fleet();
    fleet.add_node("c1", NodeRole::Controller, 0);
    fleet.change_volume("db", VolumeAction::Detach).unwrap();
    assert_eq!(fleet.nodes["c1"].report.volumes.len(), 1);
}

#[test]
fn salvage_is_refused_while_an_earlier_controller_may_serve() {
    let mut fleet = create_fleet();
    fleet.stop_node("r0");
    fleet.start_node("r1");
    fleet.add_node("c1", NodeRole::Controller, 0);
    fleet.run_seconds(7);
    let request = AttachRequest { node: Some("c1".into()), force: true, ..Default::default() };
    fleet.change_volume("db", VolumeAction::Attach(request)).unwrap_err();
    fleet.restart_manager();

    let salvage = Operation::Volume { volume: "db".into(), action: VolumeAction::Salvage };
    let result = fleet.submit_operation(salvage.clone());
    assert_refused(result, FailedPrecondition, "`pipevol node remove c0`");
    fleet.change_node("c0", NodeAction::Remove).unwrap();
    fleet.submit_operation(salvage).unwrap();
}

#[test]
fn recovery_gives_up_no_member_while_its_controller_may_serve() {
    let mut fleet = create_fleet();
    fleet.stop_node("r0");
    fleet.start_node("r1");
    fleet.add_node("c1", NodeRole::Controller, 0);
    fleet.restore_backup(fleet.records.clone());
    let accepted_loss_digest =
        fleet.manager.get_recovery_plan(fleet.now, None).unwrap().loss_digest;
    let request = RecoverRequest { accepted_loss_digest, preferred_node: None };
    let result = fleet.submit_operation(Operation::RecoverMetadata(request));
    assert_refused(result, FailedPrecondition, "`pipevol node remove c0`");
    fleet.change_node("c0", NodeAction::Remove).unwrap();
    fleet.recover_metadata();
    assert_eq!(fleet.get_volume("db").controller, "c1");
}

#[test]
fn restored_volume_is_not_deleted_while_its_controller_may_serve() {
    let mut fleet = create_fleet();
    fleet.stop_node("r0");
    fleet.restore_backup(fleet.records.clone());
    let deletion = fleet.change_volume("db", VolumeAction::Delete);
    assert_refused(deletion, FailedPrecondition, "`pipevol node remove c0`");
    fleet.change_node("c0", NodeAction::Remove).unwrap();
    fleet.change_volume("db", VolumeAction::Delete).unwrap();
}

#[test]
fn attach_records_no_export_on_a_removed_node() {
    let mut fleet = create_fleet();
    fleet.change_volume("db", VolumeAction::Detach).unwrap_err();
    fleet.change_node("c0", NodeAction::Remove).unwrap();
    let attach = VolumeAction::Attach(Default::default());
    assert_refused(fleet.change_volume("db", attach.clone()), PlacementRefused, "no controller");
    fleet.add_node("c1", NodeRole::Controller, 0);
    fleet.run_seconds(1);
    fleet.change_volume("db", attach).unwrap();
}

#[test]
fn waiting_salvage_also_waits_for_a_replica_that_returns() {
    let mut fleet = Fleet::new(1, 2, 2);
    fleet.create_volume("db", 2).unwrap();
    for node in ["r0", "r1"] {
        fleet.stop_node(node);
        fleet.run_seconds(6);
    }
    // These nodes report to the manager, and serve no controller.
    fleet.get_node_mut("r0").is_running = true;
    fleet.run_seconds(2);
    assert_refused(
        fleet.change_volume("db", VolumeAction::Salvage),
        FailedPrecondition,
        "continues",
    );
    fleet.get_node_mut("r1").is_running = true;
    fleet.run_seconds(2);
    assert_eq!(fleet.nodes["c0"].assignments.volumes[0].spec.salvage_candidates.len(), 2);
}
