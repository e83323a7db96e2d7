use std::sync::Arc;

use pipevol_api::ErrorCode::*;
use pipevol_api::*;
use pipevol_manager::rules::{Operation, *};
use pipevol_protocol::*;

use crate::fleet::{Fleet, assert_refused};

impl Fleet {
    pub fn replace_metadata(&mut self, records: Records) {
        self.records = records;
        self.restart_manager();
        self.run_seconds(5);
    }

    pub fn restore_backup(&mut self, backup: Records) {
        self.replace_metadata(prepare_restored_records(backup).unwrap());
    }

    /// Accepts every loss, and returns the plan.
    pub fn recover_metadata(&mut self) -> Vec<VolumeRecovery> {
        let plan = self.get_recovery_plan();
        let request =
            RecoverRequest { accepted_loss_digest: plan.loss_digest, preferred_node: None };
        self.execute_operation(Operation::RecoverMetadata(request)).unwrap();
        self.run_seconds(3);
        plan.volumes
    }

    fn get_recovery_plan(&mut self) -> RecoveryPlan {
        self.poll_manager(|manager, now| manager.get_recovery_plan(now, None)).unwrap()
    }

    fn list_volume_names(&self) -> Vec<String> {
        self.manager
            .list_volumes(&PageQuery::default())
            .items
            .into_iter()
            .map(|volume| volume.name)
            .collect()
    }

    /// Makes `node` report a store with a changed copy of the record of `db`.
    fn forge_store(&mut self, node: &str, change: impl FnOnce(&mut RecordCopy)) {
        let id = self.get_volume("db").id;
        let mut copy = RecordCopy::clone(self.record_copies.values().next().unwrap());
        change(&mut copy);
        let disk = &mut self.get_node_mut(node).report.disks[0];
        disk.volumes.insert(id);
        let key = (disk.id, id);
        self.record_copies.insert(key, Arc::new(copy));
        self.run_seconds(3);
    }
}

/// Volume `db` is on `r0` to `r2`, and has never been on `r3`.
fn create_fleet() -> Fleet {
    let mut fleet = Fleet::new(1, 3, 3);
    fleet.create_volume("db", 3).unwrap();
    fleet.add_node("r3", NodeRole::Replica, 3);
    fleet.run_seconds(1);
    fleet
}

#[test]
fn empty_or_old_metadata_deletes_no_store_and_recovers_every_volume() {
    let mut fleet = Fleet::new(1, 3, 3);
    fleet.create_volume("old", 3).unwrap();
    let old_records = fleet.records.clone();
    fleet.create_volume("new", 3).unwrap();
    for (records, missing_count) in [(Records::new(), 2), (old_records, 1)] {
        fleet.replace_metadata(records);
        fleet.change_node("r0", NodeAction::DeleteOrphans).unwrap();
        fleet.run_seconds(100);
        assert_eq!(
            (fleet.count_stores("r0"), fleet.manager.count_recovering_volumes()),
            (2, missing_count)
        );
        assert!(fleet.recover_metadata().iter().all(|volume| volume.loss.is_none()));
        assert_eq!(fleet.list_volume_names(), ["new", "old"]);
        fleet.assert_converged();
    }
}

#[test]
fn store_without_a_record_copy_is_an_orphan_until_an_operator_deletes_it() {
    let mut fleet = Fleet::new(1, 2, 2);
    for node in ["r0", "r1"] {
        fleet.get_node_mut(node).report.disks[0].volumes.insert(VolumeId(999));
    }
    fleet.run_seconds(100);
    assert_eq!(fleet.manager.get_node("r0").unwrap().disks[0].orphans, [VolumeId(999)]);
    fleet.change_node("r0", NodeAction::DeleteOrphans).unwrap();
    assert_eq!(["r0", "r1"].map(|node| fleet.count_stores(node)), [0, 1]);
}

/// Volume `db` is deleted while `r0`, which has its only replica, is down. It is created again on `r1`.
/// Returns the records from before the deletion, and the ids of the deleted and the live volume.
fn reuse_volume_name() -> (Fleet, Records, [VolumeId; 2]) {
    let mut fleet = Fleet::new(1, 1, 1);
    fleet.create_volume("db", 1).unwrap();
    fleet.change_volume("db", VolumeAction::Attach(Default::default())).unwrap();
    fleet.add_node("r1", NodeRole::Replica, 1);
    fleet.stop_node("r0");
    fleet.run_seconds(7);
    let (old_records, deleted_id) = (fleet.records.clone(), fleet.get_volume("db").id);
    for action in [VolumeAction::Detach, VolumeAction::Delete] {
        fleet.change_volume("db", action).unwrap();
    }
    fleet.create_volume("db", 1).unwrap();
    fleet.run_seconds(1);
    let live_id = fleet.get_volume("db").id;
    fleet.start_node("r0");
    (fleet, old_records, [deleted_id, live_id])
}

#[test]
fn reused_name_goes_to_the_live_volume_with_restored_copied_or_empty_metadata() {
    let transforms: [fn(Records) -> Records; 3] = [
        |records| prepare_restored_records(records).unwrap(),
        |records| records,
        |_| Records::new(),
    ];
    for transform in transforms {
        let (mut fleet, old_records, [deleted_id, live_id]) = reuse_volume_name();
        fleet.replace_metadata(transform(old_records));
        fleet.change_volume("db", VolumeAction::Attach(Default::default())).unwrap_err();
        fleet.execute_operation(Operation::RecoverMetadata(Default::default())).unwrap();
        assert_eq!(fleet.manager.count_recovering_volumes(), 1);
        let renamed = format!("db-{deleted_id}");
        fleet.restart_manager();
        fleet.recover_metadata();
        assert_eq!(fleet.list_volume_names(), ["db", &renamed]);
        assert_eq!((fleet.get_volume("db").id, fleet.get_volume(&renamed).uri), (live_id, None));
        fleet.assert_converged();
    }
}

#[test]
fn reused_name_goes_to_no_volume_without_evidence_of_their_order() {
    let (mut fleet, mut old_records, ids @ [deleted_id, live_id]) = reuse_volume_name();
    // The volumes of releases 0.1.0 and 0.2.0 all have the same creation order.
    let parse_record = |json: &String| serde_json::from_str::<serde_json::Value>(json).unwrap();
    let json = old_records.get_mut(&format!("volumes/{deleted_id}")).unwrap();
    let mut record = parse_record(json);
    record["creation_order"] =
        parse_record(&fleet.records[&format!("volumes/{live_id}")])["creation_order"].take();
    *json = record.to_string();
    fleet.stop_node("c0");
    fleet.restore_backup(old_records);
    assert!(
        fleet.recover_metadata().iter().all(|volume| volume
            .loss
            .as_ref()
            .unwrap()
            .contains("its name"))
    );
    assert_eq!(fleet.list_volume_names(), ids.map(|id| format!("db-{id}")));
}

#[test]
fn returning_node_without_stores_blocks_creation_in_empty_metadata_until_a_recovery() {
    let mut fleet = create_fleet();
    fleet.add_node("c1", NodeRole::Controller, 0);
    ["c0", "r0", "r1", "r2"].iter().for_each(|node| fleet.stop_node(node));
    fleet.get_node_mut("r3").registration.is_returning = true;
    fleet.replace_metadata(Records::new());
    fleet.get_node_mut("r3").registration.is_returning = false;
    fleet.restart_manager();
    fleet.run_seconds(5);
    assert_refused(fleet.create_volume("db", 1), FailedPrecondition, "record of node r3");
    assert_refused(fleet.manager.validate_backup(fleet.now), FailedPrecondition, "recovery mode");
    fleet.recover_metadata();
    fleet.create_volume("logs", 1).unwrap();
}

#[test]
fn volume_that_a_recovery_skips_blocks_backups_and_only_its_own_name() {
    let mut fleet = create_fleet();
    ["c0", "r0"].iter().for_each(|node| fleet.stop_node(node));
    fleet.start_node("c0");
    fleet.replace_metadata(Records::new());
    assert_refused(fleet.create_volume("logs", 1), FailedPrecondition, "recovery mode");
    fleet.execute_operation(Operation::RecoverMetadata(Default::default())).unwrap();
    fleet.create_volume("logs", 1).unwrap();
    assert_refused(fleet.create_volume("db", 1), FailedPrecondition, "recovery mode");
    assert_refused(fleet.manager.validate_backup(fleet.now), FailedPrecondition, "recovery mode");
}

#[test]
fn requests_that_finished_after_a_backup_are_not_repeated() {
    let mut fleet = create_fleet();
    for name in ["a", "b"] {
        fleet.change_snapshot("db", name, SnapshotAction::Create).unwrap();
    }
    for (name, action) in [
        ("a", SnapshotAction::Revert),
        ("a", SnapshotAction::Delete),
        ("b", SnapshotAction::Delete),
    ] {
        fleet
            .submit_operation(Operation::Snapshot {
                volume: "db".into(),
                snapshot: name.into(),
                action,
            })
            .unwrap();
    }
    let backup = fleet.records.clone();
    fleet.run_seconds(3);
    fleet.restore_backup(backup);
    assert_eq!(fleet.get_volume("db").snapshot_count, 2);
    assert_refused(
        fleet.change_snapshot("db", "c", SnapshotAction::Create),
        FailedPrecondition,
        "metadata recover",
    );
    fleet.execute_operation(Operation::RecoverMetadata(Default::default())).unwrap();
    fleet.deliver_assignments("c0");
    assert_eq!(
        (
            fleet.get_volume("db").snapshot_count,
            fleet.nodes["c0"].assignments.volumes[0].spec.intent
        ),
        (0, None)
    );

    fleet.records.remove("nodes/r0");
    assert!(prepare_restored_records(fleet.records).unwrap_err().key.starts_with("disks/"));
}

#[test]
fn loss_is_accepted_only_as_it_was_shown_and_the_mode_outlasts_the_leader() {
    let mut fleet = create_fleet();
    ["c0", "r0", "r1"].iter().for_each(|node| fleet.stop_node(node));
    fleet.restore_backup(fleet.records.clone());
    let plan = fleet.get_recovery_plan();
    assert_eq!(plan.unreported_nodes, ["c0", "r0", "r1"]);
    assert_eq!(plan.volumes[0].missing_members, ["r0", "r1"]);
    fleet.execute_operation(Operation::RecoverMetadata(Default::default())).unwrap();

    fleet.start_node("r1");
    fleet.restart_manager();
    let request = RecoverRequest { accepted_loss_digest: plan.loss_digest, preferred_node: None };
    assert_refused(
        fleet.execute_operation(Operation::RecoverMetadata(request)),
        FailedPrecondition,
        "losses differ",
    );
    fleet.start_node("c0");
    fleet.run_seconds(1);
    assert_eq!(fleet.recover_metadata()[0].missing_members, ["r0"]);
    assert_eq!(fleet.manager.count_recovering_volumes(), 0);
}

#[test]
fn volume_without_a_reported_replica_waits_and_can_be_deleted() {
    let mut fleet = create_fleet();
    ["r0", "r1", "r2"].iter().for_each(|node| fleet.stop_node(node));
    fleet.restore_backup(fleet.records.clone());
    assert_eq!(fleet.recover_metadata()[0].action, RecoveryAction::Wait);
    assert!(
        fleet.get_volume("db").reason.unwrap().contains("waits for the replicas on r0, r1, r2")
    );
    fleet.change_volume("db", VolumeAction::Delete).unwrap();
    fleet.run_seconds(3);
    assert_eq!(fleet.manager.count_recovering_volumes(), 0);
}

#[test]
fn node_that_never_held_a_volume_is_reported_and_stalls_nothing() {
    let mut fleet = create_fleet();
    let disk = fleet.nodes["r3"].report.disks[0].id;
    fleet.forge_store("r3", |copy| {
        copy.membership = Membership {
            epoch: Epoch::new(50, 7777),
            revision: Revision(99),
            ..Membership::for_new_volume(vec![disk])
        };
    });
    assert!(fleet.get_volume("db").reason.unwrap().contains("contradicts the metadata"));
    ["c0", "r0"].iter().for_each(|node| fleet.stop_node(node));
    fleet.start_node("c0");
    fleet.restart_manager();
    fleet.change_snapshot("db", "s", SnapshotAction::Create).unwrap();
    fleet.run_seconds(30);
    assert_eq!(
        fleet.list_replica_nodes("db"),
        ["r0", "r1", "r2"],
        "the disputed store must be kept"
    );
    assert!(fleet.recover_metadata()[0].loss.as_ref().unwrap().contains("known to r3"));
    assert_eq!(fleet.manager.count_recovering_volumes(), 0);
}

#[test]
fn node_that_has_an_earlier_copy_of_a_record_neither_stalls_nor_changes_the_volume() {
    let changes: [fn(&mut RecordCopy); 3] = [
        |copy| copy.membership.revision = Revision(99),
        |copy| copy.membership.begin_epoch(copy.membership.epoch.successor(7), OwnerId(7)),
        |copy| copy.description.version += 100,
    ];
    for change in changes {
        let mut fleet = create_fleet();
        fleet.change_node("r0", NodeAction::Drain).unwrap();
        fleet.run_seconds(5);
        let expected = VolumeInfo { reason: None, ..fleet.get_volume("db") };
        fleet.forge_store("r0", change);
        let mut found = fleet.get_volume("db");
        assert!(found.reason.take().unwrap().contains("contradicts the metadata"));
        assert_eq!((found.state, found), (VolumeState::Healthy, expected));
        fleet.stop_node("c0");
        fleet.start_node("c0");
        fleet.change_snapshot("db", "s", SnapshotAction::Create).unwrap();
    }
}

#[test]
fn listed_node_cannot_change_the_settings_or_the_members() {
    let mut fleet = create_fleet();
    fleet.forge_store("r0", |RecordCopy { description, .. }| {
        description.version = 5;
        description.json = description
            .json
            .replace("version\":0", "version\":5")
            .replace("1073741824", "2147483648");
    });
    assert_eq!(fleet.get_volume("db").size_bytes, 1 << 30);
    fleet.forge_store("r1", |RecordCopy { membership, .. }| {
        membership.revision = Revision(99);
        membership.healthy_set.truncate(1);
    });
    let key = format!("memberships/{}", fleet.get_volume("db").id);
    assert!(!fleet.records[&key].contains(r#""revision":99"#));
}

#[test]
fn old_metadata_regains_the_revocations_that_a_manager_issued() {
    for has_backup in [true, false] {
        let mut fleet = create_fleet();
        let backup = if has_backup { fleet.records.clone() } else { Records::new() };
        fleet.change_node("r3", NodeAction::Remove).unwrap();
        fleet.run_seconds(1);
        let node = fleet.get_node_mut("r0");
        let revocation = node.assignments.permissions.revocations["r3"];
        node.report.revocations = [("r3".into(), revocation), ("r1".into(), revocation)].into();
        fleet.restore_backup(backup);
        fleet.stop_node("r0");
        fleet.restart_manager();
        let are_valid = ["r1", "r3"]
            .map(|name| fleet.manager.check_credential(&fleet.nodes[name].identity).is_ok());
        assert_eq!(are_valid, [true, false]);
        fleet.get_node_mut("r3").identity.serial += 1;
        fleet.run_seconds(1);
        assert_eq!(fleet.manager.get_node("r3").unwrap().state, NodeState::Up);
    }
}

#[test]
fn snapshot_that_only_the_replicas_know_gets_a_name_and_can_be_deleted() {
    let mut fleet = create_fleet();
    let reports = &mut fleet.get_node_mut("c0").report.volumes;
    reports.values_mut().for_each(|report| report.status.snapshots = vec![SnapshotId(7)]);
    fleet.run_seconds(1);
    assert_eq!(fleet.get_volume("db").snapshot_count, 1);
    fleet.change_snapshot("db", "recovered-7", SnapshotAction::Delete).unwrap();
    assert_eq!(fleet.get_volume("db").snapshot_count, 0);
}

#[test]
fn absent_node_delays_no_takeover_of_a_volume_whose_own_nodes_have_reported() {
    let mut fleet = create_fleet();
    ["r3", "c0"].iter().for_each(|node| fleet.stop_node(node));
    fleet.restart_manager();
    fleet.start_node("c0");
    fleet.run_seconds(1);
    assert!(!fleet.manager.are_records_checked());
    fleet.assert_converged();
}

#[test]
fn absent_controller_node_delays_an_eviction_only_if_the_store_may_have_been_replaced() {
    for are_records_checked in [true, false] {
        let mut fleet = create_fleet();
        fleet.add_node("c1", NodeRole::Controller, 0);
        fleet.run_seconds(1);
        fleet.options.are_records_checked = are_records_checked;
        fleet.restart_manager();
        ["c1", "r0"].iter().for_each(|node| fleet.stop_node(node));
        let key = format!("memberships/{}", fleet.get_volume("db").id);
        let membership = fleet.records[&key].clone();
        fleet.run_seconds(1);
        assert_eq!(fleet.records[&key] != membership, are_records_checked);
    }
}

#[test]
fn report_beyond_the_bounds_changes_no_record() {
    let changes: [fn(&mut RecordCopy); 5] = [
        |copy| copy.membership.epoch = Epoch(u64::MAX),
        |copy| copy.membership.revision = Revision(u64::MAX),
        |copy| copy.description.version = u64::MAX,
        |copy| (copy.membership.revision, copy.membership.salvage_count) = (Revision(99), u64::MAX),
        |copy| {
            copy.membership.revision = Revision(99);
            copy.description.json =
                copy.description.json.replace("1073741824", "1152921504606846976");
        },
    ];
    for change in changes {
        let mut fleet = create_fleet();
        let id = fleet.get_volume("db").id;
        let get_records = |fleet: &Fleet| {
            ["volumes", "memberships"].map(|kind| fleet.records[&format!("{kind}/{id}")].clone())
        };
        let expected = get_records(&fleet);
        fleet.forge_store("r0", change);
        assert_eq!(get_records(&fleet), expected);
        fleet.recover_metadata();
        let VolumeAssignment { spec, membership, .. } = &fleet.nodes["c0"].assignments.volumes[0];
        let counters = [
            membership.epoch.number().into(),
            membership.revision.0,
            membership.salvage_count,
            spec.description.version,
        ];
        assert!(
            spec.size_bytes == 1 << 30 && counters.iter().all(|counter| *counter < 1 << 20),
            "{counters:?}"
        );
    }
}

/// Release 0.1.0 wrote both files. The second holds the records that its restore of the first left.
#[test]
fn records_and_backups_of_release_0_1_0_load() {
    let [backup, restored] = [
        include_str!("../fixtures/release-0.1.0/backup.json"),
        include_str!("../fixtures/release-0.1.0/restored.json"),
    ]
    .map(|json| serde_json::from_str::<MetadataBackup>(json).unwrap().records);
    for (records, recovering_count) in
        [(backup.clone(), 0), (prepare_restored_records(backup).unwrap(), 2), (restored, 2)]
    {
        let mut fleet = Fleet::new(0, 0, 1);
        fleet.replace_metadata(records);
        assert_eq!(fleet.list_volume_names(), ["copy", "db"]);
        assert_eq!(fleet.manager.count_recovering_volumes(), recovering_count);
        let volume = fleet.get_volume("db");
        assert_eq!(
            (volume.snapshot_count, volume.min_replica_count, volume.limits.max_iops),
            (1, 1, Some(5000))
        );
        assert!(volume.uri.is_some());
    }
}

#[test]
fn interrupted_migration_continues() {
    let json = include_str!("../fixtures/release-0.1.0/restored.json");
    let json = json.replacen(r#"min_serial\":0"#, r#"min_serial\":7"#, 1);
    let released = serde_json::from_str::<MetadataBackup>(&json).unwrap().records;
    let migrate_records = |records: Records| {
        let mut fleet = Fleet::new(0, 0, 1);
        fleet.replace_metadata(records);
        fleet.records.retain(|key, _| !key.starts_with("events/"));
        fleet.records
    };
    let expected = migrate_records(released.clone());
    assert_eq!(expected.keys().filter(|key| key.starts_with("revocations/")).count(), 1);

    for key in expected.keys().filter(|key| key.starts_with("volumes/")) {
        let id = &key["volumes/".len()..];
        let mut partial = released.clone();
        partial.extend(expected.clone().into_iter().filter(|(key, _)| key.ends_with(id)));
        assert_eq!(migrate_records(partial), expected);
    }
}

#[test]
fn commit_rewrites_only_the_membership() {
    let mut fleet = create_fleet();
    for index in 0..50 {
        fleet.change_snapshot("db", &index.to_string(), SnapshotAction::Create).unwrap();
    }
    let written_bytes = fleet.written_bytes;
    fleet.stop_node("r0");
    fleet.run_seconds(1);
    let key = format!("memberships/{}", fleet.get_volume("db").id);
    assert_eq!(fleet.written_bytes - written_bytes, key.len() + fleet.records[&key].len());
}

#[test]
fn new_leader_assigns_nothing_and_grants_no_epoch_until_the_nodes_have_reported() {
    let mut fleet = create_fleet();
    fleet.add_node("c1", NodeRole::Controller, 0);
    fleet.run_seconds(1);
    let VolumeAssignment { spec, mut membership, .. } =
        fleet.nodes["c0"].assignments.volumes[0].clone();
    let expected = membership.get_stamp();
    membership.begin_epoch(membership.epoch.successor(9), OwnerId(9));
    membership.revision = membership.revision.successor();
    let takeover = CommitRequest {
        is_slow_eviction: false,
        unreachable_members: Vec::new(),
        volume: spec.id,
        expected,
        membership,
        spec_version: spec.description.version,
        feature_level: FeatureLevel::LATEST,
    };
    fleet.restart_manager();
    fleet.get_node_mut("c0").report.applied_version = Default::default();
    for are_running in [false, true] {
        ["c1", "r0"].iter().for_each(|node| fleet.get_node_mut(node).is_running = are_running);
        fleet.run_seconds(1);
        let identity = &fleet.nodes["c0"].identity;
        let assignments =
            fleet.manager.get_assignments(identity, Default::default()).unwrap().unwrap();
        let outcome = fleet.manager.handle_commit(fleet.now, identity, takeover.clone());
        assert_eq!((!assignments.volumes.is_empty(), outcome.is_ok()), (are_running, are_running));
    }
}
