//! `snapshot list` shows the result of a creation that was interrupted.

use pipevol_api::ErrorCode::Pending;
use pipevol_manager::rules::{Operation, SnapshotAction, VolumeAction};

use crate::fleet::{Fleet, assert_refused};

/// Every node has restarted during the creation of `db@s`, and the volume serves again.
fn create_fleet() -> Fleet {
    let mut fleet = Fleet::new(1, 1, 1);
    fleet.create_volume("db", 1).unwrap();
    fleet.are_intents_stalled = true;
    let (volume, snapshot, action) = ("db".into(), "s".into(), SnapshotAction::Create);
    fleet.submit_operation(Operation::Snapshot { volume, snapshot, action }).unwrap();
    for node in ["c0", "r0"] {
        fleet.stop_node(node);
        fleet.start_node(node);
    }
    fleet.restart_manager();
    fleet.change_volume("db", VolumeAction::Attach(Default::default())).unwrap();
    fleet
}

fn count_snapshots(fleet: &mut Fleet) -> usize {
    fleet.poll_manager(|manager, now| manager.poll_snapshot_list(now, "db", 1)).unwrap().len()
}

#[test]
fn snapshot_list_waits_for_an_interrupted_creation() {
    let mut fleet = create_fleet();
    for _ in 0..5 {
        assert_refused(fleet.manager.poll_snapshot_list(fleet.now, "db", 1), Pending, "c0");
        fleet.run_seconds(1);
    }
    fleet.are_intents_stalled = false;
    fleet.activate_controllers();
    assert_eq!(count_snapshots(&mut fleet), 1);
}

#[test]
fn snapshot_list_ends_although_a_creation_does_not() {
    assert_eq!(count_snapshots(&mut create_fleet()), 0);
}
