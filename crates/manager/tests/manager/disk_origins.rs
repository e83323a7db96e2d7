//! Old or empty metadata does not show which of two disks with one id is the original.

use pipevol_api::ErrorCode::*;
use pipevol_api::*;
use pipevol_manager::rules::{Operation, *};
use pipevol_protocol::{DiskId, VolumeId};

use crate::fleet::{Fleet, assert_refused};

/// Creates `db` on `r0` and moves its disk to `r1`. Returns the disk, and the records from before
/// `db`, before `r1` and before the move.
fn create_moved_disk() -> (Fleet, DiskReport, [Records; 3]) {
    let mut fleet = Fleet::new(1, 1, 1);
    let without_volume = fleet.records.clone();
    fleet.create_volume("db", 1).unwrap();
    fleet.run_seconds(2);
    let without_node = fleet.records.clone();
    fleet.add_node("r1", NodeRole::Replica, 1);
    fleet.run_seconds(2);
    let backups = [without_volume, without_node, fleet.records.clone()];
    let other_disk = fleet.create_disk("data");
    let disk = fleet.swap_disk("r0", other_disk);
    fleet.swap_disk("r1", disk.clone());
    fleet.run_seconds(3);
    (fleet, disk, backups)
}

fn list_permitted_nodes(fleet: &Fleet, disk: DiskId) -> Vec<&str> {
    let nodes = fleet.nodes.iter().filter(|(_, node)| node.is_running);
    let permitted = nodes.filter(|(_, node)| node.assignments.permissions.disks.contains(&disk));
    permitted.map(|(name, _)| name.as_str()).collect()
}

fn add_disk(fleet: &mut Fleet, node: &str) {
    let (node, path) = (node.into(), "data".into());
    fleet.execute_operation(Operation::Disk { node, path, action: DiskAction::Add }).unwrap();
    assert_eq!(fleet.manager.count_recovering_volumes(), 1);
    fleet.run_seconds(2);
}

#[test]
fn old_copy_on_the_recorded_node_stays_unused_after_a_restore() {
    for (backup_index, has_original) in (0..3).flat_map(|index| [(index, true), (index, false)]) {
        let (mut fleet, disk, backups) = create_moved_disk();
        fleet.stop_node("r1");
        fleet.swap_disk("r0", disk.clone());
        fleet.restore_backup(backups[backup_index].clone());
        fleet.recover_metadata();
        fleet.restart_manager();
        fleet.run_seconds(5);
        assert!(list_permitted_nodes(&fleet, disk.id).is_empty());
        let plan = fleet.manager.get_recovery_plan(fleet.now, None).unwrap();
        assert!(plan.unused_disks[0].contains("may be an old copy"), "{plan:?}");
        assert!(fleet.manager.validate_backup(fleet.now).is_err());

        if has_original {
            fleet.start_node("r1");
            fleet.run_seconds(5);
        } else {
            add_disk(&mut fleet, "r0");
        }
        let expected_nodes = [if has_original { "r1" } else { "r0" }];
        assert_eq!(list_permitted_nodes(&fleet, disk.id), expected_nodes);
        assert_eq!(fleet.recover_metadata()[0].loss, None);
        assert_eq!(fleet.list_replica_nodes("db"), expected_nodes);
    }
}

#[test]
fn old_copy_stays_unused_after_the_metadata_directory_was_copied() {
    let (mut fleet, disk, [.., mut records]) = create_moved_disk();
    fleet.stop_node("r1");
    fleet.swap_disk("r0", disk.clone());
    let writes = build_recovery_writes(&records).unwrap();
    records.extend(writes.into_iter().map(|(key, value)| (key, value.unwrap())));
    fleet.replace_metadata(records);
    assert!(list_permitted_nodes(&fleet, disk.id).is_empty());
    assert_eq!(fleet.manager.count_recovering_volumes(), 1);
}

#[test]
fn original_that_reports_first_keeps_its_permission_with_a_backup_without_volumes() {
    let (mut fleet, disk, [backup, ..]) = create_moved_disk();
    ["c0", "r0"].into_iter().for_each(|node| fleet.stop_node(node));
    fleet.restore_backup(backup);
    fleet.swap_disk("r0", disk.clone());
    fleet.run_seconds(5);
    assert_eq!(list_permitted_nodes(&fleet, disk.id), ["r1"]);
}

#[test]
fn disk_that_has_reported_since_a_restore_needs_no_permission_after_a_late_mount() {
    let (mut fleet, disk, _) = create_moved_disk();
    fleet.restore_backup(fleet.records.clone());
    fleet.get_node_mut("r1").report.permitted_disks.clear();
    fleet.restart_manager();
    fleet.run_seconds(5);
    assert_eq!(list_permitted_nodes(&fleet, disk.id), ["r1"]);
}

#[test]
fn empty_image_yields_to_the_original_after_restarts_and_while_its_node_is_down() {
    for is_image_running in [true, false] {
        let (mut fleet, disk, _) = create_moved_disk();
        ["c0", "r1"].into_iter().for_each(|node| fleet.stop_node(node));
        fleet.swap_disk("r0", DiskReport { volumes: Default::default(), ..disk.clone() });
        fleet.start_node("c0");
        fleet.replace_metadata(Records::new());
        assert_eq!(list_permitted_nodes(&fleet, disk.id), ["r0"]);
        fleet.stop_node("r0");
        fleet.restart_manager();
        if is_image_running {
            fleet.start_node("r0");
        }
        fleet.run_seconds(5);
        fleet.start_node("r1");
        fleet.run_seconds(5);
        assert_eq!(list_permitted_nodes(&fleet, disk.id), ["r1"]);
        assert_eq!(fleet.recover_metadata()[0].loss, None);
        assert_eq!(fleet.list_replica_nodes("db"), ["r1"]);
    }
}

#[test]
fn salvage_of_a_recovery_is_refused_while_an_unused_disk_has_the_volume() {
    let mut fleet = Fleet::new(1, 2, 2);
    fleet.create_volume("db", 2).unwrap();
    fleet.stop_node("r0");
    fleet.run_seconds(2);
    fleet.stop_node("r1");
    fleet.get_node_mut("r1").report.permitted_disks.clear();
    fleet.run_seconds(1);
    ["r0", "r1"].into_iter().for_each(|node| fleet.start_node(node));
    fleet.restore_backup(fleet.records.clone());
    let accepted_loss_digest =
        fleet.manager.get_recovery_plan(fleet.now, None).unwrap().loss_digest;
    let request = RecoverRequest { accepted_loss_digest, preferred_node: None };
    let result = fleet.submit_operation(Operation::RecoverMetadata(request));
    assert_refused(result, FailedPrecondition, "may be an old copy");
    add_disk(&mut fleet, "r1");
    assert_eq!(fleet.recover_metadata()[0].loss, None);
}

#[test]
fn unrecorded_volume_on_an_unused_original_blocks_backups_and_creation() {
    let mut fleet = Fleet::new(1, 2, 2);
    fleet.change_node("r0", NodeAction::Cordon).unwrap();
    fleet.create_volume("other", 1).unwrap();
    let backup = fleet.records.clone();
    fleet.change_node("r1", NodeAction::Cordon).unwrap();
    fleet.add_node("r2", NodeRole::Replica, 2);
    let other_disk = fleet.create_disk("data");
    let image = fleet.swap_disk("r0", other_disk.clone());
    fleet.swap_disk("r2", image.clone());
    fleet.run_seconds(3);
    fleet.create_volume("db", 1).unwrap();
    fleet.run_seconds(2);

    ["c0", "r2"].into_iter().for_each(|node| fleet.stop_node(node));
    fleet.swap_disk("r0", image.clone());
    fleet.get_node_mut("r0").report.permitted_disks.insert(image.id);
    fleet.start_node("c0");
    fleet.restore_backup(backup);
    fleet.start_node("r2");
    fleet.run_seconds(3);
    fleet.recover_metadata();
    fleet.restart_manager();
    fleet.run_seconds(5);
    let expected_text = "restart r0 without it";
    assert_refused(fleet.manager.validate_backup(fleet.now), FailedPrecondition, expected_text);
    assert_refused(fleet.create_volume("db", 1), FailedPrecondition, expected_text);
    let plan = fleet.manager.get_recovery_plan(fleet.now, None).unwrap();
    assert!(plan.unused_disks[0].contains(expected_text), "{plan:?}");

    fleet.swap_disk("r0", other_disk);
    fleet.run_seconds(5);
    assert_eq!(fleet.recover_metadata()[0].name, "db");
    fleet.manager.validate_backup(fleet.now).unwrap();
}

#[test]
fn old_copy_with_a_deleted_volume_blocks_neither_backups_nor_creation() {
    for has_dropped_marker in [false, true] {
        let (mut fleet, disk, _) = create_moved_disk();
        let id = fleet.get_volume("db").id;
        let copy = fleet.record_copies[&(disk.id, id)].clone();
        fleet.change_volume("db", VolumeAction::Delete).unwrap();
        fleet.run_seconds(5);
        let volumes = match has_dropped_marker {
            true => {
                Vec::from_iter((0..MAX_MARKER_COUNT).map(|_| VolumeId(fleet.allocate_id().into())))
            }
            false => vec![id],
        };
        let marker = VolumeMarker::Deletion(copy.membership.get_stamp());
        let markers = volumes.into_iter().map(|id| marker.to_evidence(id, Some(disk.id)));
        fleet.get_node_mut("r1").report.markers = Some(markers.collect());
        fleet.record_copies.insert((disk.id, id), copy);
        fleet.swap_disk("r0", disk.clone());
        fleet.run_seconds(3);
        assert_eq!(fleet.manager.get_node("r0").unwrap().duplicate_disks.len(), 1);
        fleet.manager.validate_backup(fleet.now).unwrap();
        fleet.create_volume("db", 1).unwrap();

        fleet.stop_node("r1");
        fleet.restart_manager();
        fleet.run_seconds(60);
        fleet.manager.validate_backup(fleet.now).unwrap();
    }
}
