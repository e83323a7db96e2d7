//! Upgrades of clusters that the executables of earlier releases have created.

use std::ops::Range;

use pipevol::block_on;
use pipevol::cluster::reserve_ports;
use pipevol_api::{
    ControllerConfig, ManagerConfig, NodeRole, ReplicaConfig, VolumeInfo, load_config,
};
use pipevol_protocol::VolumeState;
use serde_json::{Value, json};

use crate::harness::*;

const DATA: Range<u64> = LOAD_BYTES..8 * MIB;
const PREVIOUS_VERSION: &str = "0.5.0";
const CURRENT_VERSION: &str = env!("CARGO_PKG_VERSION");

#[track_caller]
fn assert_version(cluster: &TestCluster, node: &str, expected: &str) {
    let get_version = || {
        let nodes = block_on(cluster.client.list_nodes()).unwrap();
        nodes.into_iter().find(|info| info.name == node).unwrap().version
    };
    assert_eq!(wait_until(get_version, Option::is_some).unwrap(), expected, "{node}");
}

/// A local cluster rewrites a config file at each start, and a deployment keeps it.
#[track_caller]
fn assert_config_loads(cluster: &TestCluster, node: &str) {
    let path = cluster.get_config_path(node);
    match cluster.get_node(node).unwrap().role {
        NodeRole::Manager => drop(load_config::<ManagerConfig>(&path).unwrap()),
        NodeRole::Controller => drop(load_config::<ControllerConfig>(&path).unwrap()),
        NodeRole::Replica => drop(load_config::<ReplicaConfig>(&path).unwrap()),
    }
}

/// Starts a stopped node from the current executable.
#[track_caller]
fn start_upgraded_node(cluster: &TestCluster, node: &str) {
    assert_config_loads(cluster, node);
    cluster.start_nodes(&[node]).unwrap();
    cluster.wait_for_registration().unwrap();
    assert_version(cluster, node, CURRENT_VERSION);
}

/// One step of the runbook's rolling upgrade.
#[track_caller]
fn upgrade_node(cluster: &TestCluster, volume: &TestVolume, load: &Load, node: &str) {
    cluster.stop_node(node).unwrap();
    start_upgraded_node(cluster, node);
    load.wait_for_progress();
    volume.wait_for_state(VolumeState::Healthy);
}

fn create_old_volume<'a>(release: &Release, cluster: &'a TestCluster) -> TestVolume<'a> {
    release.run_command(cluster, "volume create db --size 1G --shards 2");
    let uri = release.run_command(cluster, "volume attach db --node controller-1");
    let volume = cluster.get_attached_volume("db", uri);
    volume.wait_for_state(VolumeState::Healthy);
    write_pattern(&volume.uri, DATA, Pattern(1));
    volume
}

fn get_leader(cluster: &TestCluster) -> String {
    cluster.build_command("status").expect_json()["leader"].as_str().unwrap().into()
}

#[track_caller]
pub fn wait_for_feature_level(cluster: &TestCluster, expected: u16) -> Value {
    let get_status = || cluster.build_command("status").expect_json();
    wait_until(get_status, |status| status["feature_level"] == expected)
}

fn get_backup_format(cluster: &TestCluster) -> u32 {
    block_on(cluster.client.create_backup()).unwrap().format_version
}

#[test]
fn previous_release_rolls_in_the_documented_order_under_load() {
    let release = Release::build(PREVIOUS_RELEASE_COMMIT);
    let cluster = release.start_cluster("encrypts_loopback = true");
    let volume = create_old_volume(&release, &cluster);
    let load = volume.start_load();
    volume.create_checked_snapshot(1);
    for node in ["manager-1", "replica-1", "replica-2"] {
        assert_version(&cluster, node, PREVIOUS_VERSION);
        cluster.build_command("cluster restart").expect_failure("`systemctl restart pipevol@ROLE`");
        upgrade_node(&cluster, &volume, &load, node);
    }

    // The old controller takes a snapshot on both kinds of replica, and rebuilds a new one.
    volume.create_checked_snapshot(2);
    cluster.wipe_node("replica-1");
    volume.wait_for_eviction("replica-1");
    cluster.build_command("node check-stop replica-3").expect_failure("db: it would keep 1 of");
    start_upgraded_node(&cluster, "replica-1");
    volume.wait_for_members(&REPLICAS);
    release.run_command(&cluster, "volume verify db");

    cluster.build_command("node check-stop replica-2 replica-3").expect_failure("1 of its 3");
    let check = cluster.build_command("node check-stop replica-3 controller-1").expect_json();
    assert_eq!(check, json!({ "obstacles": [], "interrupted_volumes": ["db"] }));
    upgrade_node(&cluster, &volume, &load, "replica-3");
    assert_eq!(load.0.get_report().disconnect_count, 0);
    assert_contains(cluster.run_command("status"), "controller-1 last ran an earlier version");
    wait_for_feature_level(&cluster, 5);
    assert_eq!(get_backup_format(&cluster), 4);
    upgrade_node(&cluster, &volume, &load, "controller-1");
    assert!(wait_for_feature_level(&cluster, 6)["feature_level_obstacle"].is_null());
    assert_eq!(get_backup_format(&cluster), 5);
    load.stop_after_disconnects();
    volume.assert_converged();
    assert_pattern(&volume.uri, DATA, Pattern(1));
    (1..=2).for_each(|number| volume.assert_snapshot_content(number));
    for command in
        ["status", "events", "node list", "disk list", "volume show db", "volume stats db"]
    {
        release.run_command(&cluster, command);
    }
}

#[test]
fn nodes_of_both_releases_take_over_from_each_other() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), reserve_ports(2).unwrap());
    let _etcd = start_etcd_members(directory.path(), &ports[..1], &ports[1..]);
    let release = Release::build(PREVIOUS_RELEASE_COMMIT);
    let cluster = release.start_cluster(&format!(
        "manager_count = 2\ncontroller_count = 2\netcd_endpoints = [{:?}]",
        format_url(&ports[0])
    ));
    let mut volume = create_old_volume(&release, &cluster);
    let load = volume.start_load();

    // Crashes start a new controller and a new replica node while every manager is old.
    for node in ["controller-1", "replica-1"] {
        cluster.kill_node(node).unwrap();
        start_upgraded_node(&cluster, node);
        load.wait_for_progress();
        volume.wait_for_state(VolumeState::Healthy);
    }
    volume.create_checked_snapshot(1);

    // The leadership passes to a new manager, and back to an old one.
    let old_manager = get_leader(&cluster);
    let new_manager = if old_manager == "manager-1" { "manager-2" } else { "manager-1" };
    upgrade_node(&cluster, &volume, &load, new_manager);
    cluster.stop_node(&old_manager).unwrap();
    assert_eq!(get_leader(&cluster), new_manager);
    release.start_node(&cluster, &old_manager);
    cluster.wipe_node("replica-2");
    volume.wait_for_eviction("replica-2");
    release.start_node(&cluster, "replica-2");
    volume.wait_for_members(&REPLICAS);
    volume.create_checked_snapshot(2);
    cluster.stop_node(new_manager).unwrap();
    assert_eq!(get_leader(&cluster), old_manager);
    start_upgraded_node(&cluster, new_manager);
    load.stop_after_disconnects();

    // An old controller takes the volume from a new one, and a new one from it.
    for node in ["controller-2", "controller-1"] {
        volume.uri = cluster.run_command(&format!("volume attach db --node {node} --force"));
        volume.start_load().stop_without_errors();
        volume.assert_converged();
    }

    let load = volume.start_load();
    for node in ["replica-2", "replica-3", "controller-2", &old_manager] {
        assert_version(&cluster, node, PREVIOUS_VERSION);
        wait_for_feature_level(&cluster, 5);
        upgrade_node(&cluster, &volume, &load, node);
    }
    wait_for_feature_level(&cluster, 6);

    for (node, expected_cause) in [
        ("controller-2", "node controller-2 is refused, because it runs version 0.5.0"),
        (&old_manager, "format version 5"),
    ] {
        cluster.stop_node(node).unwrap();
        let mut start = release.build_command(&cluster, "up --detach --data-dir . --only");
        start.arg(node).expect_failure(expected_cause);
        upgrade_node(&cluster, &volume, &load, node);
    }
    load.stop_without_errors();
    volume.assert_converged();
    assert_pattern(&volume.uri, DATA, Pattern(1));
    (1..=2).for_each(|number| volume.assert_snapshot_content(number));
}

#[test]
fn previous_release_refuses_an_upgraded_disk_and_keeps_its_journal() {
    let release = Release::build(PREVIOUS_RELEASE_COMMIT);
    let cluster = release.start_cluster("");
    let volume = create_old_volume(&release, &cluster);
    // The manager stays old, so it would admit the replica nodes of either release.
    for node in REPLICAS {
        cluster.stop_node(node).unwrap();
        start_upgraded_node(&cluster, node);
        volume.wait_for_state(VolumeState::Healthy);
    }
    // A small flushed write ends in the journal.
    let block = DATA.start..DATA.start + BLOCK_BYTES;
    write_pattern(&volume.uri, block.clone(), Pattern(2));
    cluster.simulate_reboot();

    release.start_node(&cluster, "manager-1");
    for node in REPLICAS {
        let mut start = release.build_command(&cluster, "up --detach --data-dir . --only");
        start.arg(node).expect_failure("its format version 2 is not supported");
    }
    cluster.start_stopped_nodes();
    volume.assert_converged();
    assert_pattern(&volume.uri, block.clone(), Pattern(2));
    assert_pattern(&volume.uri, block.end..DATA.end, Pattern(1));
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Shutdown {
    Clean,
    /// The staging rings and the witnesses survive.
    ProcessCrash,
    Reboot,
}

/// `release` writes a volume with a snapshot and a clone, and the current executable opens them.
fn check_stored_data(release: &Release, shutdown: Shutdown) {
    let cluster = release.start_cluster("");
    let mut volume = create_old_volume(release, &cluster);
    release.run_command(&cluster, "snapshot create db@first");
    release.run_command(&cluster, "volume clone db@first copy");
    let mut clone_uri = release.run_command(&cluster, "volume attach copy");
    let (unchanged, changed) = (DATA.start..6 * MIB, 6 * MIB..DATA.end);
    write_pattern(&clone_uri, changed.clone(), Pattern(2));
    let load = volume.start_load();
    write_pattern(&volume.uri, changed.clone(), Pattern(3));
    match shutdown {
        Shutdown::Clean => {
            load.stop_without_errors();
            cluster.stop().unwrap();
        }
        Shutdown::ProcessCrash => {
            cluster.kill_all_nodes().unwrap();
            load.0.abort().unwrap();
        }
        Shutdown::Reboot => {
            load.stop_without_errors();
            // Each flush follows the load's last write, and the small writes end in the journal.
            for offset in changed.clone().step_by(MIB as usize / 8) {
                write_pattern(&volume.uri, offset..offset + BLOCK_BYTES, Pattern(3));
            }
            cluster.simulate_reboot();
        }
    }

    cluster.list_nodes().iter().for_each(|node| assert_config_loads(&cluster, &node.name));
    cluster.start_stopped_nodes();
    if !release.records_writer && shutdown != Shutdown::Clean {
        // The upgrade step that the changelog gives for this case.
        for (name, uri) in [("db", &mut volume.uri), ("copy", &mut clone_uri)] {
            // The first takeover cannot know which export has written, and so fails the current one.
            let has_taken_over = |info: &VolumeInfo| match &info.reason {
                Some(reason) => reason.contains("fails every request"),
                None => info.state == VolumeState::Healthy,
            };
            wait_until(|| block_on(cluster.client.get_volume(name)).unwrap(), has_taken_over);
            cluster.run_command(&format!("volume detach {name}"));
            *uri = cluster.run_command(&format!("volume attach {name}"));
        }
    }
    wait_for_feature_level(&cluster, 6);
    volume.assert_converged();
    for (uri, pattern) in [(&volume.uri, Pattern(3)), (&clone_uri, Pattern(2))] {
        assert_pattern(uri, unchanged.clone(), Pattern(1));
        assert_pattern(uri, changed.clone(), pattern);
    }
    assert_pattern(&cluster.run_command("snapshot attach db@first"), DATA, Pattern(1));
    cluster.run_command("volume verify copy");
    volume.start_load().stop_without_errors();
}

fn check_release(commit: &str) {
    let release = Release::build(commit);
    for shutdown in [Shutdown::Clean, Shutdown::ProcessCrash, Shutdown::Reboot] {
        eprintln!("release {commit}, {shutdown:?}");
        check_stored_data(&release, shutdown);
    }
}

#[test]
fn data_of_the_previous_release_opens_whole() {
    check_release(PREVIOUS_RELEASE_COMMIT);
}

#[test]
#[ignore = "builds four releases; the store and the manager have fixtures of their formats"]
fn data_of_older_releases_opens_whole() {
    ["31932ea", "c797e57", "962f96b", "90df27a"].into_iter().for_each(check_release);
}
