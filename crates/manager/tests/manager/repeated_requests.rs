//! A repeated request reports its own result, whatever later requests have changed.

use pipevol_api::ErrorCode::FailedPrecondition;
use pipevol_api::{ApiError, UpdateVolumeRequest};
use pipevol_manager::rules::{Command, Operation, Outcome, SnapshotAction, VolumeAction};

use crate::fleet::{Fleet, assert_refused};

fn create_fleet() -> Fleet {
    let mut fleet = Fleet::new(1, 1, 1);
    fleet.create_volume("db", 1).unwrap();
    fleet.change_snapshot("db", "s", SnapshotAction::Create).unwrap();
    fleet
}

fn build_command(request_id: &str, operation: Operation) -> Command {
    Command { request_id: Some(request_id.into()), actor: "test".into(), operation }
}

fn build_revert(request_id: &str) -> Command {
    let (volume, snapshot, action) = ("db".into(), "s".into(), SnapshotAction::Revert);
    build_command(request_id, Operation::Snapshot { volume, snapshot, action })
}

/// Makes the same calls as the API server.
fn send_request(fleet: &mut Fleet, command: &Command) -> Result<Outcome, ApiError> {
    fleet.poll_manager(|manager, now| {
        manager.handle_command(now, command)?;
        let result_id = manager.get_accepted_result_id(command);
        manager.require_same_result(&command.operation, result_id.as_deref())?;
        manager.get_outcome(now, &command.operation)
    })
}

#[test]
fn revert_keeps_its_result_after_its_snapshot_is_deleted_and_replaced() {
    let mut fleet = create_fleet();
    let check_results = |fleet: &mut Fleet| {
        for request_id in ["refused-1", "refused-2"] {
            let result = send_request(fleet, &build_revert(request_id));
            assert_refused(result, FailedPrecondition, "do not hold snapshot");
        }
    };
    send_request(&mut fleet, &build_revert("executed")).unwrap();
    fleet.are_reverts_refused = true;
    check_results(&mut fleet);
    for action in [SnapshotAction::Delete, SnapshotAction::Create] {
        fleet.change_snapshot("db", "s", action).unwrap();
        fleet.restart_manager();
        check_results(&mut fleet);
        send_request(&mut fleet, &build_revert("executed")).unwrap();
    }
    fleet.are_reverts_refused = false;
    send_request(&mut fleet, &build_revert("later")).unwrap();
    check_results(&mut fleet);
}

#[test]
fn repeated_request_does_not_succeed_on_a_later_volume_of_that_name() {
    let request = UpdateVolumeRequest { size_bytes: Some(2 << 30), ..Default::default() };
    let resize = Operation::Volume { volume: "db".into(), action: VolumeAction::Update(request) };
    for command in [build_revert("revert"), build_command("resize", resize)] {
        let mut fleet = create_fleet();
        fleet.are_intents_stalled = true;
        fleet.poll_manager(|manager, now| manager.handle_command(now, &command)).unwrap();
        fleet.change_volume("db", VolumeAction::Delete).unwrap();
        fleet.create_volume("db", 1).unwrap();
        assert_refused(send_request(&mut fleet, &command), FailedPrecondition, "later request");
    }
}

/// An open bug: journal/bugs/applied-revert-reports-refusal.md.
#[test]
#[should_panic(expected = "the applied revert reports a refusal")]
fn applied_revert_keeps_its_result_after_a_later_revert_is_refused() {
    let mut fleet = create_fleet();
    send_request(&mut fleet, &build_revert("executed")).unwrap();
    fleet.are_reverts_refused = true;
    send_request(&mut fleet, &build_revert("refused")).unwrap_err();
    let result = send_request(&mut fleet, &build_revert("executed"));
    assert!(result.is_ok(), "the applied revert reports a refusal: {result:?}");
}
