//! A recovery takes no missing or old report for proof.

use pipevol_api::ErrorCode::*;
use pipevol_api::*;
use pipevol_manager::rules::{Operation, *};
use pipevol_protocol::*;

use crate::fleet::{Fleet, assert_refused};

fn create_fleet(replica_count: u8) -> Fleet {
    let mut fleet = Fleet::new(1, replica_count.into(), replica_count.into());
    let creation = fleet.build_creation("db", |request| {
        (request.replica_count, request.shard_count) = (Some(replica_count), Some(1));
    });
    fleet.execute_operation(creation).unwrap();
    fleet.change_volume("db", VolumeAction::Attach(Default::default())).unwrap();
    fleet.run_seconds(1);
    fleet
}

fn get_disk_id(fleet: &Fleet, node: &str) -> DiskId {
    fleet.nodes[node].report.disks[0].id
}

/// `hide_store` takes the evidence of `r1` from the manager.
fn assert_eviction_is_refused(hide_store: impl FnOnce(&mut Fleet)) {
    let mut fleet = create_fleet(2);
    let assignment = fleet.nodes["c0"].assignments.volumes[0].clone();
    fleet.keeps_frozen_volumes = true;
    hide_store(&mut fleet);
    fleet.restore_backup(fleet.records.clone());
    let healthy_set = vec![get_disk_id(&fleet, "r0")];
    let outcome =
        fleet.commit_change("c0", &assignment, |membership| membership.healthy_set = healthy_set);
    assert_eq!(outcome, Ok(CommitOutcome::Recovering));
    assert_eq!(fleet.recover_metadata()[0].loss.as_deref(), Some("any writes that are only on r1"));
}

#[test]
fn serving_controller_evicts_no_unreported_member_until_that_loss_is_accepted() {
    assert_eviction_is_refused(|fleet| fleet.get_node_mut("r1").is_running = false);
}

#[test]
fn serving_controller_evicts_no_unreadable_member_until_that_loss_is_accepted() {
    assert_eviction_is_refused(|fleet| {
        let unreadable_disk = get_disk_id(fleet, "r1");
        fleet.record_copies.retain(|(disk, _), _| *disk != unreadable_disk);
    });
}

#[test]
fn salvage_of_a_recovery_waits_for_every_reported_replica() {
    let mut fleet = create_fleet(3);
    for node in ["r0", "r1", "r2"] {
        fleet.stop_node(node);
        fleet.run_seconds(1);
    }
    ["r0", "r1"].into_iter().for_each(|node| fleet.start_node(node));
    fleet.restore_backup(fleet.records.clone());
    let accepted_loss_digest =
        fleet.manager.get_recovery_plan(fleet.now, None).unwrap().loss_digest;
    let request = RecoverRequest { accepted_loss_digest, preferred_node: None };
    fleet.submit_operation(Operation::RecoverMetadata(request)).unwrap();
    fleet.deliver_assignments("c0");
    let candidates = &fleet.nodes["c0"].assignments.volumes[0].spec.salvage_candidates;
    assert_eq!(*candidates, ["r0", "r1"].map(|node| get_disk_id(&fleet, node)));
}

#[test]
fn removed_replica_that_a_salvage_may_have_selected_is_missing_until_it_is_deleted_or_lost() {
    for has_backup in [true, false] {
        for outcome in ["absent", "deleted", "lost"] {
            let mut fleet = create_fleet(2);
            fleet.add_node("r2", NodeRole::Replica, 2);
            fleet.stop_node("r0");
            fleet.run_seconds(30);
            assert_eq!(fleet.list_replica_nodes("db"), ["r1", "r2"]);
            let backup = if has_backup { fleet.records.clone() } else { Records::new() };
            match outcome {
                "deleted" => fleet.start_node("r0"),
                "lost" => _ = fleet.change_node("r0", NodeAction::Remove).unwrap(),
                _ => {}
            }
            fleet.run_seconds(30);
            ["c0", "r0"].into_iter().for_each(|node| fleet.stop_node(node));
            fleet.start_node("c0");
            fleet.restore_backup(backup);
            let loss = fleet.recover_metadata().remove(0).loss;
            assert_eq!(loss.is_some(), outcome == "absent", "{outcome}: {loss:?}");
        }
    }
}

/// See `journal/bugs/recovery-misses-salvaged-replica.md`.
#[test]
#[should_panic(expected = "the store of the removed node is no missing member")]
fn removed_replica_on_a_lost_disk_is_missing() {
    let mut fleet = create_fleet(2);
    fleet.add_node("r2", NodeRole::Replica, 2);
    fleet.stop_node("r0");
    fleet.run_seconds(30);
    fleet.change_node("r0", NodeAction::Remove).unwrap();
    fleet.run_seconds(30);
    assert_eq!(fleet.count_stores("r0"), 1);
    fleet.stop_node("c0");
    fleet.start_node("c0");
    fleet.restore_backup(fleet.records.clone());
    let loss = fleet.recover_metadata().remove(0).loss;
    assert!(loss.is_some(), "the store of the removed node is no missing member");
}

#[test]
fn removed_replica_whose_node_fails_before_the_deletion_is_missing() {
    let mut fleet = create_fleet(2);
    let update = UpdateVolumeRequest { replica_count: Some(1), ..Default::default() };
    let action = VolumeAction::Update(update);
    fleet.submit_operation(Operation::Volume { volume: "db".into(), action }).unwrap();
    for _ in 0..40 {
        if fleet.list_replica_nodes("db").len() > 1 {
            fleet.run_step();
        }
    }
    let removed = if fleet.list_replica_nodes("db") == ["r0"] { "r1" } else { "r0" };
    assert_eq!(fleet.count_stores(removed), 1);
    fleet.stop_node(removed);
    fleet.run_seconds(30);
    fleet.stop_node("c0");
    fleet.start_node("c0");
    fleet.restore_backup(fleet.records.clone());
    assert!(fleet.recover_metadata()[0].loss.is_some(), "the undeleted store is no missing member");
}

#[test]
fn removed_replica_is_missing_after_a_clean_stop_while_another_controller_node_is_down() {
    for is_other_controller_down in [true, false] {
        let mut fleet = create_fleet(2);
        fleet.add_node("c1", NodeRole::Controller, 0);
        fleet.add_node("r2", NodeRole::Replica, 2);
        fleet.stop_node("r0");
        fleet.run_seconds(30);
        let (volume, disk) = (fleet.get_volume("db").id, get_disk_id(&fleet, "r1"));
        let marker = VolumeMarker::CleanStop(fleet.record_copies[&(disk, volume)].clone());
        ["c0", "c1"].into_iter().for_each(|node| fleet.stop_node(node));
        fleet.get_node_mut("c0").report.markers = Some(vec![marker.to_evidence(volume, None)]);
        fleet.start_node("c0");
        if !is_other_controller_down {
            fleet.start_node("c1");
        }
        fleet.restore_backup(fleet.records.clone());
        let plan = fleet.manager.get_recovery_plan(fleet.now, None).unwrap();
        assert_eq!(plan.volumes[0].loss.is_some(), is_other_controller_down, "{plan:?}");
    }
}

#[test]
fn replica_without_a_store_is_missing_only_once_its_rebuild_was_admitted() {
    let policy = ManagerPolicy { max_rebuilds_per_node: Some(1), ..Default::default() };
    let mut fleet = Fleet::with_policy(1, 1, 1, policy);
    for name in ["first", "second"] {
        fleet.create_volume(name, 1).unwrap();
    }
    fleet.add_node("r1", NodeRole::Replica, 1);
    fleet.run_seconds(3);
    let backup = fleet.records.clone();
    for name in ["first", "second"] {
        let update = UpdateVolumeRequest { replica_count: Some(2), ..Default::default() };
        let action = VolumeAction::Update(update);
        fleet.submit_operation(Operation::Volume { volume: name.into(), action }).unwrap();
        (0..3).for_each(|_| fleet.run_step());
        assert_eq!(fleet.list_replica_nodes(name).len(), 2);
    }
    assert_eq!(fleet.count_stores("r1"), 1);
    fleet.stop_node("c0");
    fleet.get_node_mut("r1").report.disks[0].volumes.clear();
    fleet.start_node("c0");
    fleet.restore_backup(backup);
    let plan = fleet.recover_metadata();
    let losses = Vec::from_iter(plan.iter().map(|volume| (&*volume.name, volume.loss.is_some())));
    assert_eq!(losses, [("first", true), ("second", false)]);
}

/// See `journal/bugs/queued-rebuild-counts-as-loss.md`.
#[test]
#[should_panic(expected = "the unopened target is a loss")]
fn admitted_target_that_was_never_opened_is_no_loss() {
    let mut fleet = create_fleet(1);
    fleet.add_node("r1", NodeRole::Replica, 1);
    fleet.run_seconds(3);
    fleet.get_node_mut("c0").is_running = false;
    let update = UpdateVolumeRequest { replica_count: Some(2), ..Default::default() };
    let action = VolumeAction::Update(update);
    fleet.submit_operation(Operation::Volume { volume: "db".into(), action }).unwrap();
    (0..2).for_each(|_| fleet.run_step());
    assert_eq!((fleet.list_replica_nodes("db").len(), fleet.count_stores("r1")), (2, 0));
    fleet.stop_node("c0");
    fleet.start_node("c0");
    fleet.restore_backup(fleet.records.clone());
    assert!(fleet.recover_metadata()[0].loss.is_none(), "the unopened target is a loss");
}

#[test]
fn detach_is_refused_while_a_recovery_could_reverse_it() {
    let mut fleet = create_fleet(1);
    fleet.stop_node("r0");
    fleet.restore_backup(fleet.records.clone());
    assert_refused(
        fleet.change_volume("db", VolumeAction::Detach),
        FailedPrecondition,
        "recovery mode",
    );
    assert!(fleet.get_volume("db").uri.is_some());
    fleet.change_volume("db", VolumeAction::Delete).unwrap();
}

#[test]
fn backup_of_empty_metadata_is_refused_while_no_replica_node_has_returned() {
    let mut fleet = create_fleet(1);
    ["c0", "r0"].into_iter().for_each(|node| fleet.stop_node(node));
    fleet.replace_metadata(Records::new());
    assert_refused(fleet.manager.validate_backup(fleet.now), FailedPrecondition, "no replica node");
}

/// Release 0.1.0 had epochs without a random id.
fn build_first_release_backup(fleet: &Fleet) -> Records {
    let epoch = fleet.record_copies.values().next().unwrap().membership.epoch;
    let [current, old] = [epoch, Epoch(1)].map(|epoch| serde_json::to_string(&epoch).unwrap());
    let mut backup = fleet.records.clone();
    backup.values_mut().for_each(|value| *value = value.replace(&current, &old));
    backup
}

#[test]
fn newer_store_without_a_permission_is_a_loss_with_a_backup_of_the_first_release() {
    for has_permission in [false, true] {
        let mut fleet = create_fleet(1);
        let backup = build_first_release_backup(&fleet);
        ["c0", "r0"].into_iter().for_each(|node| fleet.stop_node(node));
        fleet.record_copies.clear();
        fleet.replace_metadata(backup.clone());
        ["c0", "r0"].into_iter().for_each(|node| fleet.start_node(node));
        fleet.run_seconds(5);
        assert_eq!(fleet.get_volume("db").state, VolumeState::Healthy);
        ["c0", "r0"].into_iter().for_each(|node| fleet.stop_node(node));
        fleet.get_node_mut("r0").report.permitted_disks.retain(|_| has_permission);
        fleet.restore_backup(backup);
        ["c0", "r0"].into_iter().for_each(|node| fleet.start_node(node));
        fleet.run_seconds(5);
        let loss = fleet.recover_metadata().remove(0).loss;
        let is_listed = loss.as_ref().map(|loss| loss.contains("may be an old copy"));
        assert_eq!(is_listed, (!has_permission).then_some(true), "{loss:?}");
        assert_eq!(fleet.manager.count_recovering_volumes(), 0);
    }
}

/// Restores a backup from release 0.1.0, of which the stores on `fenced_nodes` have data.
fn restore_first_release(fleet: &mut Fleet, fenced_nodes: &[&str]) {
    fleet.stop_node("c0");
    let backup = build_first_release_backup(fleet);
    // That release had no record copies.
    fleet.record_copies.clear();
    fleet.fences = fenced_nodes.iter().map(|node| (get_disk_id(fleet, node), Epoch(1))).collect();
    fleet.start_node("c0");
    fleet.restore_backup(backup);
}

#[test]
fn empty_store_of_the_first_release_is_a_missing_member() {
    let mut fleet = create_fleet(2);
    restore_first_release(&mut fleet, &["r0"]);
    assert_eq!(fleet.recover_metadata()[0].loss.as_deref(), Some("any writes that are only on r1"));
}

#[test]
fn backup_of_the_first_release_revives_no_tls_credential() {
    for tls in [true, false] {
        let mut fleet = create_fleet(1);
        fleet.change_volume("db", VolumeAction::Detach).unwrap();
        let request =
            AttachRequest { listen: "127.0.0.1:10809".parse().ok(), tls, ..Default::default() };
        let get_export = |fleet: &Fleet| fleet.nodes["c0"].assignments.volumes[0].spec.head_export;
        fleet.change_volume("db", VolumeAction::Attach(request.clone())).unwrap();
        let old_export = get_export(&fleet);
        restore_first_release(&mut fleet, &["r0"]);
        let loss = fleet.recover_metadata().remove(0).loss;
        assert_eq!(loss.is_some_and(|loss| loss.contains("TLS credential")), tls);
        assert_eq!(get_export(&fleet), old_export.filter(|_| !tls));
        fleet.change_volume("db", VolumeAction::Attach(request)).unwrap();
        assert_eq!(get_export(&fleet) > old_export, tls);
    }
}

#[test]
fn any_unreported_disk_may_have_a_volume_of_the_first_release() {
    let mut fleet = create_fleet(2);
    fleet.add_node("r2", NodeRole::Replica, 2);
    fleet.run_seconds(2);
    fleet.stop_node("r2");
    restore_first_release(&mut fleet, &["r0", "r1"]);
    assert_eq!(fleet.recover_metadata()[0].loss.as_deref(), Some("any writes that are only on r2"));
}

#[test]
fn newer_record_on_an_unused_duplicate_disk_is_a_loss() {
    let mut fleet = create_fleet(1);
    let backup = fleet.records.clone();
    fleet.stop_node("c0");
    fleet.restore_backup(backup);
    let copy = fleet.record_copies.values_mut().next().unwrap();
    std::sync::Arc::make_mut(copy).membership.revision.0 += 1;
    fleet.add_node("r1", NodeRole::Replica, 1);
    fleet.swap_disk("r1", fleet.nodes["r0"].report.disks[0].clone());
    fleet.run_seconds(2);
    let loss = fleet.recover_metadata().remove(0).loss;
    assert!(loss.as_ref().is_some_and(|loss| loss.contains("unused disk of r1")), "{loss:?}");
}

#[test]
fn unrecorded_volume_without_a_readable_store_can_be_given_up() {
    let mut fleet = create_fleet(1);
    fleet.keeps_frozen_volumes = true;
    fleet.record_copies.clear();
    fleet.replace_metadata(Records::new());
    assert!(fleet.recover_metadata()[0].loss.is_some());
    fleet.manager.validate_backup(fleet.now).unwrap();
    assert_eq!(fleet.manager.get_node("r0").unwrap().disks[0].orphans.len(), 1);
}

#[test]
fn restore_does_not_return_a_disk_to_a_node_that_knows_its_copy_to_be_old() {
    for (is_listed, is_late) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut fleet = create_fleet(1);
        let first_backup = fleet.records.clone();
        fleet.add_node("r1", NodeRole::Replica, 1);
        fleet.run_seconds(2);
        let backup = if is_listed { fleet.records.clone() } else { first_backup };
        let other_disk = fleet.create_disk("data");
        let disk = fleet.swap_disk("r0", other_disk);
        fleet.swap_disk("r1", disk.clone());
        fleet.run_seconds(3);
        fleet.swap_disk("r0", disk.clone());
        fleet.run_seconds(3);

        fleet.get_node_mut("r1").is_running = !is_late;
        fleet.restore_backup(backup);
        if is_late {
            let plan = fleet.manager.get_recovery_plan(fleet.now, None).unwrap();
            assert_eq!(plan.volumes[0].action, RecoveryAction::Wait);
            fleet.get_node_mut("r1").is_running = true;
            fleet.run_seconds(3);
        }
        let is_permitted =
            |node| fleet.nodes[node].assignments.permissions.disks.contains(&disk.id);
        assert_eq!(["r0", "r1"].map(is_permitted), [false, true]);
        assert_eq!(fleet.recover_metadata()[0].loss, None);
        assert_eq!(fleet.list_replica_nodes("db"), ["r1"]);
    }
}

/// Restores a backup under the running controller, and returns its assignment.
fn restore_under_controller(fleet: &mut Fleet) -> VolumeAssignment {
    let assignment = fleet.nodes["c0"].assignments.volumes[0].clone();
    fleet.keeps_frozen_volumes = true;
    fleet.restore_backup(fleet.records.clone());
    assignment
}

#[test]
fn member_of_a_serving_volume_is_not_removed_in_recovery_mode() {
    let mut fleet = create_fleet(3);
    restore_under_controller(&mut fleet);
    let (node, path) = ("r0".into(), "data".into());
    let result =
        fleet.execute_operation(Operation::Disk { node, path, action: DiskAction::Remove });
    assert_refused(result, FailedPrecondition, "serves from it");
    assert_refused(
        fleet.change_node("r0", NodeAction::Remove),
        FailedPrecondition,
        "serves from it",
    );
    fleet.recover_metadata();
    fleet.change_node("r0", NodeAction::Remove).unwrap();
}

#[test]
fn member_that_was_removed_while_the_controller_was_silent_does_not_become_the_only_one() {
    let mut fleet = create_fleet(2);
    fleet.get_node_mut("c0").is_running = false;
    let assignment = restore_under_controller(&mut fleet);
    fleet.change_node("r0", NodeAction::Remove).unwrap();
    fleet.get_node_mut("c0").is_running = true;
    fleet.run_seconds(3);
    let healthy_set = vec![get_disk_id(&fleet, "r0")];
    let outcome =
        fleet.commit_change("c0", &assignment, |membership| membership.healthy_set = healthy_set);
    assert_eq!(outcome, Ok(CommitOutcome::Recovering));
}

#[test]
fn member_whose_disk_fails_after_its_report_is_evicted_in_recovery_mode() {
    let mut fleet = create_fleet(2);
    let assignment = restore_under_controller(&mut fleet);
    fleet.get_node_mut("r1").report.disks.clear();
    fleet.run_seconds(2);
    let healthy_set = vec![get_disk_id(&fleet, "r0")];
    let outcome =
        fleet.commit_change("c0", &assignment, |membership| membership.healthy_set = healthy_set);
    assert!(matches!(outcome, Ok(CommitOutcome::Current(stored)) if stored.healthy_set.len() == 1));
}

#[test]
fn plan_waits_for_a_disk_that_is_about_to_move() {
    let mut fleet = create_fleet(1);
    fleet.add_node("r1", NodeRole::Replica, 1);
    fleet.run_seconds(2);
    let backup = fleet.records.clone();
    let other_disk = fleet.create_disk("data");
    let disk = fleet.swap_disk("r0", other_disk);
    fleet.swap_disk("r1", disk);
    fleet.run_seconds(3);
    fleet.stop_node("r0");
    fleet.restore_backup(backup);
    fleet.start_node("r0");
    while fleet.manager.get_node("r0").unwrap().state != NodeState::Up {
        fleet.run_step();
    }
    assert_eq!(fleet.recover_metadata()[0].action, RecoveryAction::Update);
}

#[test]
fn controller_node_that_returns_with_a_long_deleted_volume_starts_no_recovery() {
    let mut fleet = create_fleet(1);
    fleet.change_volume("db", VolumeAction::Detach).unwrap();
    let id = fleet.get_volume("db").id;
    let marker = VolumeMarker::Assignment(fleet.record_copies.values().next().unwrap().clone());
    fleet.stop_node("c0");
    fleet.add_node("c1", NodeRole::Controller, 0);
    fleet.run_seconds(15);
    fleet.change_volume("db", VolumeAction::Delete).unwrap();
    fleet.run_seconds(700);
    fleet.restart_manager();
    fleet.run_seconds(5);

    fleet.get_node_mut("c0").report.markers = Some(vec![marker.to_evidence(id, None)]);
    fleet.start_node("c0");
    fleet.run_seconds(3);
    assert_eq!(fleet.manager.count_recovering_volumes(), 0);
    assert!(fleet.nodes["c0"].assignments.recovering_volumes.is_empty());
}

#[test]
fn recovery_deletes_no_unreadable_store_of_a_clone_that_was_unfinished_at_the_backup() {
    let mut fleet = create_fleet(1);
    fleet.change_snapshot("db", "s", SnapshotAction::Create).unwrap();
    let id = VolumeId(fleet.allocate_id().into());
    let action = SnapshotAction::Clone { id, name: "clone".into() };
    let (volume, snapshot) = ("db".into(), "s".into());
    fleet.submit_operation(Operation::Snapshot { volume, snapshot, action }).unwrap();
    let backup = fleet.records.clone();
    fleet.run_seconds(3);
    fleet.stop_node("c0");
    fleet.record_copies.retain(|(_, volume), _| *volume != id);
    fleet.start_node("c0");
    fleet.records = prepare_restored_records(backup).unwrap();
    fleet.restart_manager();
    assert_eq!(fleet.recover_metadata()[0].loss, None);
    assert_eq!(fleet.manager.get_node("r0").unwrap().disks[0].orphans, [id]);
}

#[test]
fn unused_or_unmounted_disk_may_have_a_volume_of_the_first_release() {
    for (is_unmounted, expected_loss) in [(false, "unused disk of r2"), (true, "only on r2")] {
        let mut fleet = create_fleet(2);
        fleet.add_node("r2", NodeRole::Replica, 2);
        fleet.run_seconds(2);
        restore_first_release(&mut fleet, &["r0", "r1"]);
        let mut disk = fleet.create_disk(if is_unmounted { "data" } else { "other" });
        if is_unmounted {
            fleet.swap_disk("r2", disk);
        } else {
            disk.volumes.insert(fleet.get_volume("db").id);
            fleet.get_node_mut("r2").report.disks.push(disk);
        }
        fleet.run_seconds(5);
        let loss = fleet.recover_metadata().remove(0).loss;
        assert!(loss.as_ref().is_some_and(|loss| loss.contains(expected_loss)), "{loss:?}");
    }
}

#[test]
fn volume_on_an_unused_disk_blocks_backups_after_another_is_recovered() {
    let mut fleet = Fleet::new(1, 2, 2);
    for name in ["first", "second"] {
        fleet.create_volume(name, 1).unwrap();
    }
    let node = fleet.list_replica_nodes("first").remove(0);
    fleet.stop_node("c0");
    fleet.get_node_mut(&node).report.permitted_disks.clear();
    fleet.start_node("c0");
    fleet.replace_metadata(Records::new());
    assert_eq!(fleet.recover_metadata()[0].name, "second");
    assert_refused(
        fleet.manager.validate_backup(fleet.now),
        FailedPrecondition,
        "may be an old copy",
    );
    assert_refused(fleet.create_volume("first", 1), FailedPrecondition, "may be an old copy");
}

#[test]
fn copy_that_came_into_use_without_a_permission_yields_to_the_original() {
    for has_backup in [false, true] {
        let mut fleet = create_fleet(1);
        fleet.add_node("r1", NodeRole::Replica, 1);
        fleet.run_seconds(2);
        let backup = if has_backup { fleet.records.clone() } else { Records::new() };
        let other_disk = fleet.create_disk("data");
        let mut disk = fleet.swap_disk("r0", other_disk);
        fleet.swap_disk("r1", disk.clone());
        fleet.run_seconds(3);

        disk.volumes.retain(|_| has_backup);
        fleet.swap_disk("r0", disk.clone());
        fleet.get_node_mut("r1").is_running = false;
        fleet.restore_backup(backup);
        fleet.get_node_mut("r1").is_running = true;
        fleet.run_seconds(3);
        let is_permitted =
            |node| fleet.nodes[node].assignments.permissions.disks.contains(&disk.id);
        assert_eq!(["r0", "r1"].map(is_permitted), [false, true]);
        assert_eq!(fleet.recover_metadata()[0].loss, None);
        assert_eq!(fleet.list_replica_nodes("db"), ["r1"]);
    }
}

#[test]
fn possible_old_copy_stays_a_loss_after_a_partial_recovery_and_a_placement() {
    for is_in_backup in [false, true] {
        let mut fleet = create_fleet(1);
        fleet.change_node("r0", NodeAction::Cordon).unwrap();
        fleet.add_node("r1", NodeRole::Replica, 1);
        fleet.run_seconds(2);
        let create_copied_volume = |fleet: &mut Fleet| {
            let creation = fleet.build_creation("copied", |request| {
                (request.replica_count, request.shard_count) = (Some(1), Some(1));
            });
            fleet.execute_operation(creation).unwrap();
            fleet.run_seconds(2);
        };
        if is_in_backup {
            create_copied_volume(&mut fleet);
        }
        let (backup, nodes) = (build_first_release_backup(&fleet), ["c0", "r0", "r1"]);
        nodes.into_iter().for_each(|node| fleet.stop_node(node));
        fleet.record_copies.clear();
        fleet.replace_metadata(backup.clone());
        nodes.into_iter().for_each(|node| fleet.start_node(node));
        fleet.run_seconds(5);
        if !is_in_backup {
            create_copied_volume(&mut fleet);
        }
        nodes.into_iter().for_each(|node| fleet.stop_node(node));
        fleet.get_node_mut("r1").report.permitted_disks.clear();
        fleet.restore_backup(backup);
        nodes.into_iter().for_each(|node| fleet.start_node(node));
        fleet.run_seconds(5);
        let request = RecoverRequest { preferred_node: None, accepted_loss_digest: None };
        fleet.submit_operation(Operation::RecoverMetadata(request)).unwrap();
        fleet.run_seconds(2);
        assert_eq!(fleet.manager.count_recovering_volumes(), 1);
        fleet.create_volume("new", 1).unwrap();
        assert_eq!(fleet.list_replica_nodes("new"), ["r1"]);
        fleet.restart_manager();
        fleet.run_seconds(10);
        let loss = fleet.recover_metadata().remove(0).loss;
        assert!(loss.as_ref().is_some_and(|loss| loss.contains("may be an old copy")), "{loss:?}");
        fleet.run_seconds(5);
        assert_eq!(fleet.manager.count_recovering_volumes(), 0);
        assert!(fleet.records.values().all(|json| !json.contains("unverified_stores")));
    }
}

#[test]
fn clone_replica_whose_rebuild_was_never_admitted_is_no_loss() {
    let mut fleet = create_fleet(2);
    fleet.change_snapshot("db", "s", SnapshotAction::Create).unwrap();
    fleet.stop_node("r0");
    fleet.run_seconds(10);
    let action = SnapshotAction::Clone { id: VolumeId(999), name: "clone".into() };
    fleet.change_snapshot("db", "s", action).unwrap();
    fleet.run_seconds(2);
    assert_eq!(fleet.list_replica_nodes("clone").len(), 2);
    fleet.stop_node("c0");
    fleet.restore_backup(fleet.records.clone());
    ["c0", "r0"].into_iter().for_each(|node| fleet.start_node(node));
    fleet.run_seconds(5);
    let losses = Vec::from_iter(fleet.recover_metadata().into_iter().map(|volume| volume.loss));
    // The source, the clone and its base.
    assert_eq!(losses, [None, None, None]);
}

#[test]
fn node_that_stops_at_the_end_of_its_drain_is_no_missing_member() {
    // The sweep and the heartbeats are periodic, so the drain starts at several offsets.
    for step_count in 0..10 {
        let mut fleet = create_fleet(1);
        fleet.add_node("r1", NodeRole::Replica, 1);
        fleet.run_seconds(2);
        (0..step_count).for_each(|_| fleet.run_step());
        fleet.change_node("r0", NodeAction::Drain).unwrap();
        let is_drained = (0..1000).any(|_| {
            fleet.run_step();
            fleet.manager.get_drain_progress("r0").unwrap().remaining_count == 0
        });
        assert!(is_drained);
        fleet.stop_node("r0");
        let backup = fleet.records.clone();
        fleet.stop_node("c0");
        fleet.start_node("c0");
        fleet.restore_backup(backup);
        assert_eq!(fleet.recover_metadata()[0].loss, None);
    }
}

/// With `places_volume`, a volume is created on the disk between the restores.
fn assert_loss_survives_second_restore(places_volume: bool) {
    let mut fleet = create_fleet(1);
    let backup = build_first_release_backup(&fleet);
    ["c0", "r0"].into_iter().for_each(|node| fleet.stop_node(node));
    fleet.record_copies.clear();
    fleet.replace_metadata(backup.clone());
    ["c0", "r0"].into_iter().for_each(|node| fleet.start_node(node));
    fleet.run_seconds(5);
    fleet.get_node_mut("r0").report.permitted_disks.clear();
    for ordinal in ["first", "second"] {
        ["c0", "r0"].into_iter().for_each(|node| fleet.stop_node(node));
        fleet.restore_backup(backup.clone());
        ["c0", "r0"].into_iter().for_each(|node| fleet.start_node(node));
        fleet.run_seconds(5);
        let plan = fleet.manager.get_recovery_plan(fleet.now, None).unwrap();
        assert!(plan.volumes[0].loss.is_some(), "the {ordinal} restore lists no loss");
        if places_volume {
            let request = RecoverRequest { preferred_node: None, accepted_loss_digest: None };
            fleet.submit_operation(Operation::RecoverMetadata(request)).unwrap();
            fleet.create_volume(ordinal, 1).unwrap();
            assert_eq!(fleet.nodes["r0"].report.permitted_disks.len(), 1);
        }
    }
    fleet.recover_metadata();
    assert_eq!(fleet.nodes["r0"].report.permitted_disks.len(), 1);
}

#[test]
fn possible_old_copy_stays_a_loss_after_a_second_restore() {
    assert_loss_survives_second_restore(false);
}

#[test]
fn possible_old_copy_with_a_volume_in_service_stays_a_loss_after_a_second_restore() {
    assert_loss_survives_second_restore(true);
}

/// The store of `db` on r0 then has a copy of its record, and may be an old copy of that disk.
/// So does that of each volume in `later_volumes`, which the backup lacks.
fn restore_first_release_backup_without_permission(fleet: &mut Fleet, later_volumes: &[&str]) {
    let old_backup = build_first_release_backup(fleet);
    ["c0", "r0"].into_iter().for_each(|node| fleet.stop_node(node));
    fleet.record_copies.clear();
    fleet.replace_metadata(old_backup.clone());
    ["c0", "r0"].into_iter().for_each(|node| fleet.start_node(node));
    fleet.run_seconds(5);
    for name in later_volumes {
        fleet.create_volume(name, 1).unwrap();
        fleet.run_seconds(2);
    }
    fleet.get_node_mut("r0").report.permitted_disks.clear();
    ["c0", "r0"].into_iter().for_each(|node| fleet.stop_node(node));
    fleet.restore_backup(old_backup);
    ["c0", "r0"].into_iter().for_each(|node| fleet.start_node(node));
    fleet.run_seconds(5);
}

#[test]
fn backup_just_after_the_recovery_of_a_first_release_backup_lists_no_loss() {
    for (delay_s, description) in [(5, "delayed"), (0, "immediate")] {
        let mut fleet = create_fleet(1);
        restore_first_release_backup_without_permission(&mut fleet, &[]);
        let plan = fleet.manager.get_recovery_plan(fleet.now, None).unwrap();
        let request =
            RecoverRequest { preferred_node: None, accepted_loss_digest: plan.loss_digest };
        fleet.execute_operation(Operation::RecoverMetadata(request)).unwrap();
        assert_eq!(fleet.manager.count_recovering_volumes(), 0);
        fleet.run_seconds(delay_s);
        let backup = fleet.records.clone();
        fleet.run_seconds(5);
        ["c0", "r0"].into_iter().for_each(|node| fleet.stop_node(node));
        fleet.restore_backup(backup);
        ["c0", "r0"].into_iter().for_each(|node| fleet.start_node(node));
        fleet.run_seconds(5);
        let loss = fleet.recover_metadata().remove(0).loss;
        assert_eq!(loss, None, "the {description} backup lists a loss");
    }
}

#[test]
fn possible_old_copy_stays_a_loss_after_a_report_without_its_store() {
    let mut fleet = create_fleet(1);
    restore_first_release_backup_without_permission(&mut fleet, &["later"]);
    let mut empty_disk = fleet.nodes["r0"].report.disks[0].clone();
    empty_disk.volumes.clear();
    let disk = fleet.swap_disk("r0", empty_disk);
    fleet.run_seconds(5);
    fleet.swap_disk("r0", disk);
    fleet.run_seconds(5);
    let volumes = fleet.recover_metadata();
    assert_eq!(volumes.len(), 2);
    for volume in volumes {
        let loss = volume.loss.unwrap_or_default();
        assert!(loss.contains("may be an old copy"), "volume {} lists {loss:?}", volume.name);
    }
}
