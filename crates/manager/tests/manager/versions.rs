use pipevol_api::*;
use pipevol_manager::rules::VolumeAction;
use pipevol_protocol::PROTOCOL_VERSIONS;

use crate::fleet::{Fleet, assert_refused};

fn restart_node(fleet: &mut Fleet, name: &str, update_report: impl FnOnce(&mut NodeReport)) {
    fleet.stop_node(name);
    update_report(&mut fleet.get_node_mut(name).report);
    fleet.start_node(name);
    fleet.run_seconds(3);
}

#[test]
fn node_without_a_common_protocol_version_gets_no_assignments_until_it_is_upgraded() {
    let mut fleet = Fleet::new(1, 3, 3);
    fleet.create_volume("db", 3).unwrap();
    restart_node(&mut fleet, "c0", |report| {
        (report.software_version, report.protocol_versions) = (Some("9.0.0".into()), Some(90..=91));
    });
    let reason = fleet.get_volume("db").reason.unwrap();
    assert!(reason.contains("9.0.0") && reason.contains(env!("CARGO_PKG_VERSION")), "{reason}");
    assert_eq!(fleet.nodes["c0"].assignments, Assignments::default());
    let write_count = fleet.manager.get_write_count();
    fleet.run_seconds(10);
    assert_eq!(
        fleet.manager.get_write_count(),
        write_count,
        "expected no event for a repeated refusal"
    );

    restart_node(&mut fleet, "c0", |report| {
        report.protocol_versions = Some(*PROTOCOL_VERSIONS.end()..=91)
    });
    assert_eq!(fleet.manager.get_node("c0").unwrap().refusal, None);
    fleet.assert_converged();
}

#[test]
fn releases_that_report_no_protocol_version_are_distinguished() {
    let mut fleet = Fleet::new(0, 1, 1);
    for (markers, release, protocol) in [(None, "0.1.0", 2), (Some(Vec::new()), "0.2.0", 3)] {
        restart_node(&mut fleet, "r0", |report| {
            (report.protocol_versions, report.markers) = (None, markers)
        });
        let node = fleet.manager.get_node("r0").unwrap();
        assert_eq!(node.version.unwrap(), release);
        assert_eq!(node.state == NodeState::Up, PROTOCOL_VERSIONS.contains(&protocol));
    }
}

#[test]
fn salvage_is_refused_while_a_refused_node_runs_with_a_replica() {
    let mut fleet = Fleet::new(1, 2, 2);
    fleet.create_volume("db", 2).unwrap();
    for node in ["r0", "r1"] {
        fleet.stop_node(node);
        fleet.run_seconds(6);
    }
    fleet.start_node("r0");
    // The controller cannot reach its disk.
    let node = fleet.get_node_mut("r1");
    (node.is_running, node.report.protocol_versions) = (true, None);
    fleet.run_seconds(10);
    assert!(!fleet.get_volume("db").reason.unwrap().contains("salvage"));
    assert_refused(
        fleet.change_volume("db", VolumeAction::Salvage),
        ErrorCode::FailedPrecondition,
        "install version",
    );
    fleet.stop_node("r1");
    fleet.run_seconds(10);
    assert!(fleet.get_volume("db").reason.unwrap().contains("pipevol volume salvage db"));
}
