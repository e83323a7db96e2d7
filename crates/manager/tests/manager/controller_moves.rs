//! Moves of an attached volume away from a controller node that is down.

use pipevol_api::{AttachRequest, ErrorCode, StoreLimit};
use pipevol_manager::rules::{NodeAction, SnapshotAction, VolumeAction};

use crate::fleet::{Fleet, assert_refused};
use crate::volume_commands::{attach_volume, create_fleet};

#[test]
fn snapshot_whose_address_is_taken_does_not_block_a_move() {
    let mut fleet = create_fleet();
    fleet.create_volume("other", 3).unwrap();
    attach_volume(&mut fleet, Some("c0"), false).unwrap();
    let request = AttachRequest { listen: "127.0.0.1:10809".parse().ok(), ..Default::default() };
    fleet.change_snapshot("db", "old", SnapshotAction::Create).unwrap();
    fleet.change_snapshot("db", "old", SnapshotAction::Attach(request.clone())).unwrap();
    fleet.stop_node("c0");
    fleet.run_seconds(10);
    let request = AttachRequest { node: Some("c1".into()), ..request };
    fleet.change_volume("other", VolumeAction::Attach(request)).unwrap();

    attach_volume(&mut fleet, Some("c1"), true).unwrap();
    let exports = fleet.nodes["c1"].assignments.volumes.iter().flat_map(|volume| &volume.exports);
    let mut names = Vec::from_iter(exports.map(|export| export.name.as_str()));
    names.sort_unstable();
    assert_eq!(names, ["db", "other"]);
}

#[test]
fn move_that_only_the_descriptor_limit_prevents_names_it() {
    let mut fleet = create_fleet();
    attach_volume(&mut fleet, Some("c0"), false).unwrap();
    fleet.stop_node("c1");
    fleet.get_node_mut("c1").report.store_limit =
        Some(StoreLimit { max_store_count: 0, max_descriptor_count: 32 });
    fleet.start_node("c1");
    fleet.stop_node("c0");
    fleet.run_seconds(10);
    let result = attach_volume(&mut fleet, None, true);
    assert_refused(result, ErrorCode::PlacementRefused, "RLIMIT_NOFILE");
}

/// The deletion makes the controller node eligible again, which retries every blocked volume.
#[test]
fn blocked_volume_is_deleted_from_a_controller_node_at_its_descriptor_limit() {
    let mut fleet = Fleet::new(1, 3, 3);
    fleet.create_volume("db", 3).unwrap();
    fleet.get_node_mut("c0").report.store_limit =
        Some(StoreLimit { max_store_count: 1, max_descriptor_count: 32 });
    fleet.stop_node("r0");
    fleet.run_seconds(20);
    fleet.change_node("c0", NodeAction::Uncordon).unwrap();
    fleet.run_seconds(1);
    assert_refused(fleet.create_volume("other", 1), ErrorCode::PlacementRefused, "RLIMIT_NOFILE");

    fleet.change_volume("db", VolumeAction::Delete).unwrap();
    fleet.create_volume("other", 1).unwrap();
}
