//! Which commits may decide about an export, and which requests end its failure.

use pipevol_api::ErrorCode::FailedPrecondition;
use pipevol_api::{AttachRequest, Frontend};
use pipevol_manager::rules::{SnapshotAction, VolumeAction};
use pipevol_protocol::{CommitOutcome, ExportId, OwnerId, VolumeSpec};

use crate::fleet::{Fleet, assert_refused};
use crate::volume_commands::{attach_volume, build_commit, create_fleet, send_commit};

fn get_spec<'a>(fleet: &'a Fleet, node: &str) -> &'a VolumeSpec {
    &fleet.nodes[node].assignments.volumes[0].spec
}

/// Returns the export of `db` on `c0`.
fn create_attached_fleet() -> (Fleet, ExportId) {
    let mut fleet = create_fleet();
    attach_volume(&mut fleet, None, false).unwrap();
    let export = get_spec(&fleet, "c0").head_export.unwrap();
    (fleet, export)
}

#[test]
fn old_specification_commits_an_eviction_but_no_takeover_and_no_writer() {
    let (mut fleet, _) = create_attached_fleet();
    let takeover = build_commit(&fleet, |membership| {
        membership.begin_epoch(membership.epoch.successor(1), OwnerId(99))
    });
    let writer_change = build_commit(&fleet, |membership| membership.writer = None);
    let eviction = build_commit(&fleet, |membership| {
        membership.healthy_set.truncate(2);
        membership.eviction_count += 1;
    });
    fleet.change_volume("db", VolumeAction::Detach).unwrap();
    for request in [&takeover, &writer_change] {
        assert_eq!(send_commit(&mut fleet, "c0", request), Ok(CommitOutcome::Outdated));
    }
    let outcome = send_commit(&mut fleet, "c0", &eviction);
    assert!(matches!(outcome, Ok(CommitOutcome::Current(stored)) if stored.healthy_set.len() == 2));
}

#[test]
fn forced_attach_that_cannot_listen_is_no_detach() {
    let (mut fleet, first_export) = create_attached_fleet();
    let build_request = |frontend| {
        let (node, frontend) = (Some("c1".into()), Some(frontend));
        VolumeAction::Attach(AttachRequest { node, frontend, force: true, ..Default::default() })
    };
    let result = fleet.change_volume("db", build_request(Frontend::VhostUserBlk));
    assert_refused(result, FailedPrecondition, "cannot bind");
    fleet.change_volume("db", build_request(Frontend::Nbd)).unwrap();
    assert_eq!(get_spec(&fleet, "c1").replaced_export, Some(first_export));
}

#[test]
fn forced_attach_of_a_snapshot_replaces_the_export_of_the_moved_head() {
    let (mut fleet, first_export) = create_attached_fleet();
    fleet.change_snapshot("db", "old", SnapshotAction::Create).unwrap();
    let request = AttachRequest { node: Some("c1".into()), force: true, ..Default::default() };
    fleet.change_snapshot("db", "old", SnapshotAction::Attach(request)).unwrap();
    let spec = get_spec(&fleet, "c1");
    assert!(spec.head_export > Some(first_export));
    assert_eq!(spec.replaced_export, Some(first_export));
}

#[test]
fn forced_attach_with_tls_revokes_the_earlier_credential() {
    let mut fleet = create_fleet();
    let exports = [false, false, true].map(|force| {
        let listen = "127.0.0.1:10809".parse().ok();
        let request = AttachRequest { listen, tls: true, force, ..Default::default() };
        fleet.change_volume("db", VolumeAction::Attach(request)).unwrap();
        get_spec(&fleet, "c0").head_export
    });
    assert!(exports[0] == exports[1] && exports[1] < exports[2], "{exports:?}");
}

#[test]
fn forced_attach_does_not_compete_for_the_address_of_another_export() {
    let (mut fleet, export) = create_attached_fleet();
    fleet.create_volume("other", 3).unwrap();
    let build_request = |address: &str| {
        let (node, listen) = (Some("c0".into()), address.parse().ok());
        VolumeAction::Attach(AttachRequest {
            node,
            listen,
            tls: true,
            force: true,
            ..Default::default()
        })
    };
    fleet.change_volume("other", build_request("127.0.0.1:10809")).unwrap();
    for address in ["127.0.0.1:10809", "0.0.0.0:10809", "[::]:10809"] {
        let result = fleet.change_volume("db", build_request(address));
        assert_refused(result, FailedPrecondition, "in use by the export of other");
    }
    let volumes = &fleet.nodes["c0"].assignments.volumes;
    let volume = volumes.iter().find(|volume| volume.name == "db").unwrap();
    assert_eq!(volume.spec.head_export, Some(export));
    for address in ["127.0.0.2:10809", "127.0.0.1:10810", "0.0.0.0:10810"] {
        fleet.change_volume("db", build_request(address)).unwrap();
    }
}

#[test]
fn snapshot_attach_does_not_move_a_volume_that_has_a_tls_credential() {
    let mut fleet = create_fleet();
    let listen = "127.0.0.1:10809".parse().ok();
    let request = AttachRequest { listen, tls: true, ..Default::default() };
    fleet.change_volume("db", VolumeAction::Attach(request.clone())).unwrap();
    fleet.change_snapshot("db", "old", SnapshotAction::Create).unwrap();
    let export = get_spec(&fleet, "c0").head_export;
    let forced = AttachRequest { node: Some("c1".into()), force: true, ..Default::default() };
    let result = fleet.change_snapshot("db", "old", SnapshotAction::Attach(forced.clone()));
    assert_refused(result, FailedPrecondition, "`pipevol volume attach db --force --node c1");
    assert_eq!(get_spec(&fleet, "c0").head_export, export);

    let request = AttachRequest { listen: request.listen, tls: true, ..forced.clone() };
    fleet.change_volume("db", VolumeAction::Attach(request)).unwrap();
    fleet.change_snapshot("db", "old", SnapshotAction::Attach(forced)).unwrap();
}
