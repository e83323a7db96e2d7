use pipevol_api::ErrorCode::*;
use pipevol_api::*;
use pipevol_manager::rules::{
    Command, Manager, NodeAction, Operation, Outcome, SnapshotAction, VolumeAction,
};
use pipevol_protocol::*;

use crate::fleet::{Fleet, assert_refused};

/// Two controller nodes and three replica nodes, with volume `db` on `c0`.
pub fn create_fleet() -> Fleet {
    let mut fleet = Fleet::new(2, 3, 3);
    fleet.create_volume("db", 3).unwrap();
    fleet
}

pub fn attach_volume(
    fleet: &mut Fleet,
    node: Option<&str>,
    force: bool,
) -> Result<String, ApiError> {
    let request = AttachRequest { node: node.map(String::from), force, ..Default::default() };
    fleet.change_volume("db", VolumeAction::Attach(request)).map(|outcome| match outcome {
        Outcome::Attachment(attachment) => attachment.uri,
        outcome => panic!("expected an attachment, got {outcome:?}"),
    })
}

pub fn build_commit(fleet: &Fleet, change: impl FnOnce(&mut Membership)) -> CommitRequest {
    let volume = &fleet.nodes["c0"].assignments.volumes[0];
    let mut membership = volume.membership.clone();
    membership.revision = membership.revision.successor();
    change(&mut membership);
    CommitRequest {
        is_slow_eviction: false,
        unreachable_members: Vec::new(),
        volume: volume.spec.id,
        expected: volume.membership.get_stamp(),
        membership,
        spec_version: volume.spec.description.version,
        feature_level: FeatureLevel::LATEST,
    }
}

pub fn send_commit(
    fleet: &mut Fleet,
    node: &str,
    request: &CommitRequest,
) -> Result<CommitOutcome, ApiError> {
    fleet.manager.handle_commit(fleet.now, &fleet.nodes[node].identity, request.clone())
}

#[test]
fn invalid_requests_are_refused_and_write_nothing() {
    let mut fleet = create_fleet();
    let write_count = fleet.manager.get_write_count();
    assert_refused(fleet.create_volume("db", 3), AlreadyExists, "db");
    assert_refused(fleet.create_volume("../x", 3), InvalidArgument, "invalid volume name");
    assert_refused(fleet.create_volume("x", 0), InvalidArgument, "replica count");
    for size_bytes in [0, MAX_VOLUME_BYTES + 1, u64::MAX] {
        let operation = fleet.build_creation("x", |request| request.size_bytes = size_bytes);
        assert_refused(fleet.execute_operation(operation), InvalidArgument, "size");
    }
    let shrink = UpdateVolumeRequest { size_bytes: Some(4096), ..Default::default() };
    assert_refused(
        fleet.change_volume("db", VolumeAction::Update(shrink)),
        InvalidArgument,
        "shrink",
    );
    let public = AttachRequest { listen: "0.0.0.0:10809".parse().ok(), ..Default::default() };
    assert_refused(fleet.change_volume("db", VolumeAction::Attach(public)), InvalidArgument, "TLS");
    assert_refused(
        attach_volume(&mut fleet, Some("r0"), true),
        FailedPrecondition,
        "not a controller",
    );
    assert_refused(
        fleet.change_volume("db", VolumeAction::Salvage),
        FailedPrecondition,
        "needs no salvage",
    );
    assert_refused(fleet.change_snapshot("db", "x", SnapshotAction::Revert), NotFound, "snapshot");
    assert_eq!(fleet.manager.get_write_count(), write_count);
}

#[test]
fn update_returns_once_the_controller_has_the_new_settings() {
    let mut fleet = create_fleet();
    let request = UpdateVolumeRequest {
        size_bytes: Some((1 << 30) + 1),
        max_iops: Some(9),
        max_inflight: Some(0),
        ..Default::default()
    };
    fleet.change_volume("db", VolumeAction::Update(request)).unwrap();
    let assignment = &fleet.nodes["c0"].assignments.volumes[0];
    assert_eq!(assignment.spec.size_bytes, (1 << 30) + 4096);
    assert_eq!(assignment.limits, VolumeLimits { max_iops: Some(9), ..Default::default() });
}

#[test]
fn volume_has_one_shard_by_default() {
    let mut fleet = Fleet::new(1, 1, 1);
    fleet.run_seconds(1);
    fleet.create_volume("db", 1).unwrap();
    assert_eq!(fleet.get_volume("db").shard_count, 1);
}

#[test]
fn attach_is_idempotent_and_moves_only_with_force() {
    let mut fleet = create_fleet();
    assert_eq!(attach_volume(&mut fleet, None, false).unwrap(), "c0/db");
    let exports = fleet.nodes["c0"].assignments.volumes[0].exports.clone();
    assert_eq!(attach_volume(&mut fleet, Some("c0"), true).unwrap(), "c0/db");
    assert_eq!(fleet.nodes["c0"].assignments.volumes[0].exports, exports);
    assert_refused(attach_volume(&mut fleet, Some("c1"), false), FailedPrecondition, "--force");
    assert_refused(
        fleet.change_volume("db", VolumeAction::Delete),
        FailedPrecondition,
        "volume detach db",
    );

    let old_commit = build_commit(&fleet, |_| {});
    assert_eq!(attach_volume(&mut fleet, Some("c1"), true).unwrap(), "c1/db");
    assert_eq!(send_commit(&mut fleet, "c0", &old_commit), Ok(CommitOutcome::NotAssigned));
}

#[test]
fn failed_export_fails_the_attach_and_leaves_the_volume_detached() {
    let mut fleet = create_fleet();
    let request = AttachRequest { frontend: Some(Frontend::VhostUserBlk), ..Default::default() };
    assert_refused(
        fleet.change_volume("db", VolumeAction::Attach(request)),
        FailedPrecondition,
        "cannot bind",
    );
    assert_eq!(attach_volume(&mut fleet, None, false).unwrap(), "c0/db");
}

#[test]
fn silent_controller_keeps_attached_volumes_and_loses_detached_ones() {
    let mut fleet = create_fleet();
    attach_volume(&mut fleet, None, false).unwrap();
    fleet.stop_node("c0");
    fleet.run_seconds(20);
    let volume = fleet.get_volume("db");
    assert_eq!((volume.state, volume.uri.as_deref()), (VolumeState::Unavailable, Some("c0/db")));
    assert!(volume.reason.unwrap().contains("c0 is down"));

    fleet.change_volume("db", VolumeAction::Detach).unwrap();
    fleet.run_seconds(2);
    assert_eq!(fleet.get_volume("db").controller, "c1");
    fleet.assert_converged();
}

#[test]
fn status_of_an_earlier_controller_is_never_shown() {
    let events: [fn(&mut Fleet); 3] = [
        |fleet| {
            let node = &fleet.nodes["c0"];
            let registration = Registration { incarnation: 0, ..node.registration.clone() };
            fleet.manager.handle_registration(fleet.now, &node.identity, registration).unwrap();
        },
        |fleet| {
            let identity = &fleet.nodes["c0"].identity;
            let session = fleet.manager.get_session_id(identity).unwrap();
            fleet.manager.handle_disconnect(fleet.now, identity, session);
        },
        |fleet| {
            let takeover = build_commit(fleet, |membership| membership.owner = OwnerId(9));
            send_commit(fleet, "c0", &takeover).unwrap();
        },
    ];
    for apply_event in events {
        let mut fleet = create_fleet();
        assert_eq!(fleet.get_volume("db").state, VolumeState::Healthy);
        apply_event(&mut fleet);
        assert_eq!(fleet.get_volume("db").state, VolumeState::Unavailable);
    }
}

#[test]
fn commit_swaps_once_and_only_for_the_assigned_controller() {
    let mut fleet = create_fleet();
    let original =
        CommitOutcome::Current(fleet.nodes["c0"].assignments.volumes[0].membership.clone());
    let unplaced = build_commit(&fleet, |membership| membership.healthy_set.push(DiskId(999)));
    assert_eq!(send_commit(&mut fleet, "c0", &unplaced), Ok(original));
    let empty = build_commit(&fleet, |membership| membership.healthy_set.clear());
    assert_refused(send_commit(&mut fleet, "c0", &empty), InvalidArgument, "healthy_set");

    let eviction = build_commit(&fleet, |membership| {
        membership.healthy_set.truncate(2);
        membership.eviction_count += 1;
    });
    assert_refused(send_commit(&mut fleet, "r0", &eviction), PermissionDenied, "controller");
    assert_eq!(send_commit(&mut fleet, "c1", &eviction), Ok(CommitOutcome::NotAssigned));
    let late = build_commit(&fleet, |_| {});
    for request in [&eviction, &eviction, &late] {
        let Ok(CommitOutcome::Current(current)) = send_commit(&mut fleet, "c0", request) else {
            panic!("the commit was refused");
        };
        assert_eq!(current, Membership { tag: current.tag, ..eviction.membership.clone() });
    }
}

#[test]
fn repeated_request_is_not_executed_by_a_later_leader() {
    let mut fleet = create_fleet();
    let operation = Operation::Volume { volume: "db".into(), action: VolumeAction::Delete };
    let command = Command { request_id: Some("key".into()), actor: "admin".into(), operation };
    fleet.manager.handle_command(fleet.now, &command).unwrap();
    fleet.create_volume("db", 3).unwrap();
    fleet.restart_manager();
    fleet.manager.handle_command(fleet.now, &command).unwrap();
    fleet.run_seconds(3);
    assert_eq!((fleet.get_volume("db").state, fleet.count_stores("r0")), (VolumeState::Healthy, 1));
    let mut events = fleet.manager.list_events(&EventQuery::default());
    events.retain(|event| event.actor.as_deref() == Some("admin"));
    assert_eq!(Vec::from_iter(events.iter().map(|event| &event.message)), ["volume db: delete"]);
}

#[test]
fn snapshots_are_created_listed_attached_reverted_and_deleted() {
    let mut fleet = create_fleet();
    fleet.change_snapshot("db", "s", SnapshotAction::Create).unwrap();
    assert_refused(fleet.change_snapshot("db", "s", SnapshotAction::Create), AlreadyExists, "db@s");
    fleet.change_snapshot("db", "s", SnapshotAction::Attach(Default::default())).unwrap();
    let snapshots =
        fleet.poll_manager(|manager, now| manager.poll_snapshot_list(now, "db", 1)).unwrap();
    assert_eq!(
        (snapshots[0].used_bytes, snapshots[0].uri.as_deref()),
        (Some(4096), Some("c0/db@s"))
    );
    assert_refused(
        fleet.change_snapshot("db", "s", SnapshotAction::Delete),
        FailedPrecondition,
        "snapshot detach db@s",
    );
    fleet.change_snapshot("db", "s", SnapshotAction::Detach).unwrap();

    let revert = Operation::Snapshot {
        volume: "db".into(),
        snapshot: "s".into(),
        action: SnapshotAction::Revert,
    };
    fleet.submit_operation(revert.clone()).unwrap();
    let operation =
        Operation::Volume { volume: "db".into(), action: VolumeAction::Attach(Default::default()) };
    let attach = Command { request_id: None, actor: "test".into(), operation };
    assert_refused(fleet.manager.handle_command(fleet.now, &attach), Pending, "being reverted");
    attach_volume(&mut fleet, None, false).unwrap();
    assert_refused(fleet.execute_operation(revert), FailedPrecondition, "volume detach db");

    fleet.change_snapshot("db", "s", SnapshotAction::Delete).unwrap();
    assert_eq!(fleet.get_volume("db").snapshot_count, 0);
}

#[test]
fn clone_of_a_degraded_volume_outlives_its_source_and_regains_every_copy() {
    let mut fleet = create_fleet();
    fleet.change_snapshot("db", "s", SnapshotAction::Create).unwrap();
    fleet.stop_node("r0");
    fleet
        .change_snapshot(
            "db",
            "s",
            SnapshotAction::Clone { id: VolumeId(999), name: "copy".into() },
        )
        .unwrap();
    assert_eq!(fleet.get_volume("copy").state, VolumeState::Degraded);
    fleet.change_volume("db", VolumeAction::Delete).unwrap();
    fleet.start_node("r0");
    fleet.run_seconds(5);
    fleet.assert_converged();
    // The clone and its base.
    assert_eq!(["r0", "r1", "r2"].map(|node| fleet.count_stores(node)), [2; 3]);
    fleet.change_volume("copy", VolumeAction::Delete).unwrap();
    fleet.run_seconds(5);
    assert_eq!(["r0", "r1", "r2"].map(|node| fleet.count_stores(node)), [0; 3]);
}

#[test]
fn deleted_clone_keeps_its_stores_until_its_source_has_finished_cloning() {
    let mut fleet = create_fleet();
    attach_volume(&mut fleet, None, false).unwrap();
    fleet.change_snapshot("db", "s", SnapshotAction::Create).unwrap();
    let action = SnapshotAction::Clone { id: VolumeId(999), name: "copy".into() };
    let operation = Operation::Snapshot { volume: "db".into(), snapshot: "s".into(), action };
    fleet.submit_operation(operation).unwrap();
    fleet.stop_node("c0");
    fleet.get_node_mut("r0").report.disks[0].volumes.insert(VolumeId(999));
    fleet.change_volume("copy", VolumeAction::Delete).unwrap();
    fleet.run_seconds(3);
    assert_eq!(fleet.count_stores("r0"), 2);
    fleet.start_node("c0");
    fleet.run_seconds(5);
    assert_eq!(["r0", "r1", "r2"].map(|node| fleet.count_stores(node)), [1; 3]);
}

#[test]
fn clone_waits_for_a_controller_node_that_is_slow_to_find_a_new_leader() {
    let mut fleet = Fleet::new(1, 3, 3);
    fleet.create_volume("db", 3).unwrap();
    fleet.change_snapshot("db", "s", SnapshotAction::Create).unwrap();
    fleet.get_node_mut("c0").is_running = false;
    fleet.restart_manager();
    let action = SnapshotAction::Clone { id: VolumeId(999), name: "copy".into() };
    let operation = Operation::Snapshot { volume: "db".into(), snapshot: "s".into(), action };
    let command = Command { request_id: None, actor: "test".into(), operation };
    for _ in 0..8 {
        assert_eq!(fleet.manager.handle_command(fleet.now, &command).unwrap_err().code, Pending);
        fleet.run_seconds(1);
    }
    fleet.get_node_mut("c0").is_running = true;
    fleet.execute_operation(command.operation).unwrap();
}

#[test]
fn salvage_cancels_an_unfinished_clone() {
    let mut fleet = create_fleet();
    fleet.change_snapshot("db", "s", SnapshotAction::Create).unwrap();
    let action = SnapshotAction::Clone { id: VolumeId(999), name: "copy".into() };
    fleet
        .submit_operation(Operation::Snapshot { volume: "db".into(), snapshot: "s".into(), action })
        .unwrap();
    ["r0", "r1", "r2"].iter().for_each(|node| fleet.stop_node(node));
    fleet.run_seconds(1);
    fleet
        .submit_operation(Operation::Volume { volume: "db".into(), action: VolumeAction::Salvage })
        .unwrap();
    ["r0", "r1", "r2"].iter().for_each(|node| fleet.start_node(node));
    fleet.run_seconds(5);
    assert_refused(fleet.manager.get_volume("copy"), NotFound, "copy");
    assert_eq!(["r0", "r1", "r2"].map(|node| fleet.count_stores(node)), [1; 3]);
}

#[test]
fn only_a_detach_clears_an_export_that_has_lost_a_write() {
    let mut fleet = create_fleet();
    let uri = attach_volume(&mut fleet, None, false).unwrap();
    let get_export = |fleet: &Fleet| fleet.nodes["c0"].assignments.volumes[0].exports[0].id;
    let min_export = get_export(&fleet).successor();
    let commit = build_commit(&fleet, |membership| membership.min_export = min_export);
    send_commit(&mut fleet, "c0", &commit).unwrap();
    let volume = fleet.get_volume("db");
    assert_eq!(volume.state, VolumeState::Unavailable);
    assert!(volume.reason.unwrap().contains("pipevol volume detach db"));
    for force in [false, true] {
        assert_refused(
            attach_volume(&mut fleet, None, force),
            FailedPrecondition,
            "volume detach db",
        );
    }
    fleet
        .submit_operation(Operation::Volume { volume: "db".into(), action: VolumeAction::Detach })
        .unwrap();
    fleet.run_seconds(1);
    assert_eq!(attach_volume(&mut fleet, None, false).unwrap(), uri);
    assert!(get_export(&fleet) >= min_export);
    fleet.assert_converged();
}

#[test]
fn verify_fails_instead_of_waiting_for_an_unavailable_volume() {
    let mut fleet = create_fleet();
    let report = fleet.poll_manager(|manager, now| manager.poll_verify(now, "db", 1)).unwrap();
    assert_eq!(report.replica_count, 3);
    ["r0", "r1", "r2"].iter().for_each(|node| fleet.stop_node(node));
    fleet.run_seconds(1);
    assert_refused(
        fleet.poll_manager(|manager, now| manager.poll_verify(now, "db", 2)),
        FailedPrecondition,
        "unavailable",
    );
    assert_refused(
        fleet.change_volume("db", VolumeAction::Salvage),
        FailedPrecondition,
        "none of its replica nodes",
    );
}

#[test]
fn faults_are_acknowledged_and_end_with_the_process() {
    let mut fleet = create_fleet();
    let faults = FaultSettings { latency_us: 100, ..Default::default() };
    assert_refused(
        fleet.change_node("r0", NodeAction::SetFaults(faults)),
        FailedPrecondition,
        "--fault-injection",
    );
    fleet.get_node_mut("r0").report.allows_fault_injection = true;
    fleet.run_step();
    fleet.change_node("r0", NodeAction::SetFaults(faults)).unwrap();
    assert_eq!(fleet.nodes["r0"].assignments.faults, faults);
    fleet.stop_node("r0");
    assert_refused(
        fleet.change_node("r0", NodeAction::SetFaults(faults)),
        FailedPrecondition,
        "not confirmed",
    );
    fleet.start_node("r0");
    fleet.run_seconds(1);
    assert_eq!(fleet.nodes["r0"].assignments.faults, FaultSettings::default());
}

#[test]
fn node_events_are_recorded_once_and_cannot_displace_or_forge_audit_events() {
    let mut fleet = create_fleet();
    let node = &fleet.nodes["r0"];
    let build_event = |kind| NodeEvent { kind, volume: None, message: "line\nbreak".into() };
    let mut events = vec![build_event(EventKind::DiskError); 199];
    events.push(build_event(EventKind::Audit));
    let get_last_event =
        |manager: &Manager| manager.list_events(&EventQuery::default()).pop().unwrap();
    let first_id = get_last_event(&fleet.manager).id;
    for index in 0..110 {
        let heartbeat = Heartbeat {
            incarnation: node.registration.incarnation,
            sequence: 1000 + index,
            report: None,
            partial_report: None,
            first_event_index: index / 2 * 200,
            events: events.clone(),
        };
        fleet.manager.handle_heartbeat(fleet.now, &node.identity, heartbeat).unwrap();
    }
    let last = get_last_event(&fleet.manager);
    assert_eq!((last.id - first_id, last.message.as_str()), (55 * 199, "line break"));
    fleet.store_writes();
    assert_eq!(fleet.records.keys().filter(|key| key.starts_with("events/")).count(), 10_001);
    let oldest = fleet.manager.list_events(&EventQuery { after: Some(0), ..Default::default() });
    assert_eq!(oldest[0].kind, EventKind::Audit);
}
