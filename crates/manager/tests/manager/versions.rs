use pipevol_api::*;
use pipevol_manager::rules::{FEATURE_LEVEL_KEY, NodeAction, Operation, Records, VolumeAction};
use pipevol_protocol::{CommitRequest, FeatureLevel, PROTOCOL_VERSIONS};

use crate::fleet::{Fleet, assert_refused};
use crate::volume_commands::{build_commit, send_commit};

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

fn install_release(fleet: &mut Fleet, name: &str, level: FeatureLevel) {
    fleet.get_node_mut(name).registration.feature_level = level;
    restart_node(fleet, name, |report| report.protocol_versions = Some(level.0 - 1..=level.0));
}

/// A fleet with the volume `db` and the standby `m1`, in which only `old_nodes` run the previous release.
fn create_mixed_fleet(old_nodes: &[&str]) -> Fleet {
    let mut fleet = Fleet::new(1, 0, 1);
    fleet.add_node("m1", NodeRole::Manager, 0);
    (0..4).for_each(|index| fleet.add_node(&format!("r{index}"), NodeRole::Replica, index));
    for name in old_nodes {
        let node = fleet.get_node_mut(name);
        (node.registration.feature_level, node.report.protocol_versions) =
            (FeatureLevel::V5, Some(5..=5));
    }
    old_nodes.iter().for_each(|name| fleet.start_node(name));
    fleet.run_seconds(3);
    fleet.create_volume("db", 3).unwrap();
    fleet
}

#[track_caller]
fn assert_level_is_held(fleet: &mut Fleet, expected_obstacle: &str) {
    fleet.run_seconds(8);
    let status = fleet.manager.get_status();
    let obstacle = status.feature_level_obstacle.unwrap_or_default();
    assert!(obstacle.starts_with(expected_obstacle), "{obstacle:?}");
    assert_eq!(status.feature_level, FeatureLevel::V5);
    assert!(!fleet.records.contains_key(FEATURE_LEVEL_KEY));
}

#[track_caller]
fn assert_level_has_risen(fleet: &mut Fleet) {
    fleet.run_seconds(2);
    let status = fleet.manager.get_status();
    assert_eq!((status.feature_level, status.feature_level_obstacle), (FeatureLevel::V6, None));
    assert_eq!(fleet.nodes["c0"].assignments.volumes[0].spec.feature_level, FeatureLevel::V6);
}

#[test]
fn feature_level_rises_with_the_last_node_of_any_role() {
    for last_node in ["c0", "m1", "r0"] {
        let mut fleet = create_mixed_fleet(&["c0", "m1", "r0"]);
        assert_level_is_held(&mut fleet, "c0, m1, r0 last ran an earlier version");
        fleet.assert_converged();
        for name in ["c0", "m1", "r0"].into_iter().filter(|name| *name != last_node) {
            install_release(&mut fleet, name, FeatureLevel::V6);
        }
        assert_level_is_held(&mut fleet, &format!("{last_node} last ran"));
        install_release(&mut fleet, last_node, FeatureLevel::V6);
        assert_level_has_risen(&mut fleet);
    }
}

#[test]
fn silent_old_node_holds_the_feature_level_across_terms_until_it_is_removed() {
    let mut fleet = create_mixed_fleet(&["m1"]);
    fleet.stop_node("m1");
    fleet.restart_manager();
    assert_level_is_held(&mut fleet, "m1 last ran");
    fleet.change_node("m1", NodeAction::Remove).unwrap();
    assert_level_has_risen(&mut fleet);
}

#[test]
fn old_node_is_refused_by_name_once_the_feature_level_has_risen() {
    let mut fleet = create_mixed_fleet(&[]);
    // An old process can commit from its cached assignment before it registers.
    let request = CommitRequest { feature_level: FeatureLevel::V5, ..build_commit(&fleet, |_| {}) };
    let result = send_commit(&mut fleet, "c0", &request);
    assert_refused(result, ErrorCode::FailedPrecondition, "node c0 cannot commit");

    fleet.restart_manager();
    install_release(&mut fleet, "r3", FeatureLevel::V5);
    let refusal = fleet.manager.get_node("r3").unwrap().refusal.unwrap();
    assert!(refusal.contains("node r3 is refused") && refusal.contains("level 6"), "{refusal}");
    assert_level_has_risen(&mut fleet);
}

#[test]
fn node_that_cannot_work_with_the_old_nodes_is_refused() {
    let mut fleet = create_mixed_fleet(&["r0"]);
    install_release(&mut fleet, "r3", FeatureLevel(7));
    assert!(fleet.manager.get_node("r3").unwrap().refusal.unwrap().contains("level 5"));
}

#[test]
fn restored_metadata_holds_the_feature_level_until_it_is_recovered() {
    let mut fleet = create_mixed_fleet(&["r0"]);
    let backup = fleet.records.clone();
    install_release(&mut fleet, "r0", FeatureLevel::V6);
    assert_level_has_risen(&mut fleet);
    fleet.restore_backup(backup);
    assert_level_is_held(&mut fleet, "the metadata may lack nodes");
    fleet.recover_metadata();
    assert_level_has_risen(&mut fleet);
}

#[test]
fn lost_metadata_does_not_raise_the_feature_level_above_a_late_old_node() {
    let mut fleet = create_mixed_fleet(&["r0"]);
    let names = Vec::from_iter(fleet.nodes.keys().cloned());
    names.iter().for_each(|name| fleet.stop_node(name));
    fleet.replace_metadata(Records::new());
    fleet.start_node("m1");
    assert_level_is_held(&mut fleet, "no replica node has registered");
    fleet.start_node("r1");
    assert_level_is_held(&mut fleet, "the metadata may lack nodes");
    names.iter().for_each(|name| fleet.start_node(name));
    fleet.run_seconds(8);
    fleet.recover_metadata();
    assert_level_is_held(&mut fleet, "r0 last ran");
    fleet.assert_converged();
}

#[test]
fn restart_needs_the_feature_level_and_its_order_expires() {
    let build_restart = || Operation::Node { node: "r1".into(), action: NodeAction::Restart };
    let mut fleet = create_mixed_fleet(&["r0"]);
    let result = fleet.submit_operation(build_restart());
    assert_refused(result, ErrorCode::FailedPrecondition, "r0 last ran an earlier version");

    install_release(&mut fleet, "r0", FeatureLevel::V6);
    fleet.submit_operation(build_restart()).unwrap();
    fleet.run_seconds(1);
    assert!(fleet.nodes["r1"].assignments.restart.is_some());
    // The same process, which has ignored the order, registers with another leader.
    fleet.restart_manager();
    fleet.run_seconds(60);
    let outcome = fleet.manager.get_outcome(fleet.now, &build_restart());
    assert_refused(outcome, ErrorCode::FailedPrecondition, "no new process of node r1");
    fleet.restart_manager();
    fleet.run_seconds(3);
    assert_eq!(fleet.nodes["r1"].assignments.restart, None);
}
