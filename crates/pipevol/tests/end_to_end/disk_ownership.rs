//! Old or empty metadata meets a disk that was copied or moved.

use std::fs;

use pipevol_protocol::VolumeState;

use crate::harness::*;

/// Stops both replica nodes, and gives replica-2 a copy of the disk of replica-1.
fn copy_first_disk(cluster: &TestCluster) {
    cluster.stop_node("replica-1").unwrap();
    cluster.wipe_node("replica-2");
    let paths = ["replica-1", "replica-2"].map(|node| cluster.get_data_dir(node));
    build_command("cp", "--archive --sparse=always").args(paths).expect_success();
}

/// Volume `db` has its only replica on replica-1, and replica-2 runs on an unused copy of that disk.
fn create_duplicate(cluster: &TestCluster) -> TestVolume<'_> {
    cluster.run_command("node cordon replica-2");
    let volume = cluster.create_named_volume("db", "--size 1G --replicas 1");
    write_pattern(&volume.uri, 0..MIB, Pattern(1));
    cluster.run_command("metadata backup backup.json");
    copy_first_disk(cluster);
    cluster.start_nodes(&["replica-2"]).unwrap();
    wait_until(|| cluster.run_command("status"), |status| status.contains("is a copy of a disk"));
    // This returns once replica-2 has stored its permissions.
    cluster.run_command("fault clear replica-2");
    volume
}

/// Each replica node has its own witnesses, as on separate hosts.
fn start_cluster() -> (tempfile::TempDir, TestCluster) {
    let witnesses = tempfile::tempdir_in("/dev/shm").unwrap();
    let path = witnesses.path().join("root");
    let options = format!("replica_count = 2\noverrides.replica-2.witness_dir = {path:?}");
    (witnesses, TestCluster::start_with_options(&options))
}

/// Recovers `db` from the original disk, which has pattern 2, or from the copy on `copy_node`, which has pattern 1.
fn assert_recovered_disk(cluster: &TestCluster, copy_node: Option<&str>) {
    if let Some(node) = copy_node {
        cluster.run_command(&format!("disk add {node} {}", cluster.get_data_dir(node).display()));
    } else {
        cluster.start_stopped_nodes();
    }
    cluster.run_command("metadata recover --skip-losses --yes");
    cluster.run_command("volume detach db");
    assert_pattern(
        &cluster.attach_volume("db").uri,
        0..MIB,
        Pattern(if copy_node.is_none() { 2 } else { 1 }),
    );
}

/// Once replica-1 runs without its copy, the disk of replica-2 comes into use at that node's next heartbeat.
fn wait_for_original_in_plan(cluster: &TestCluster) {
    wait_until(
        || cluster.run_command("metadata recover --dry-run"),
        |plan| {
            !plan.contains("unused disk")
                && plan.lines().any(|line| line.starts_with("db ") && line.contains("replica-2"))
        },
    );
}

#[test]
fn copy_of_a_disk_stays_unused_with_empty_metadata() {
    for has_original in [true, false] {
        let (_witnesses, cluster) = start_cluster();
        let volume = create_duplicate(&cluster);
        cluster.start_nodes(&["replica-1"]).unwrap();
        write_pattern(&volume.uri, 0..MIB, Pattern(2));
        cluster.kill_all_nodes().unwrap();
        ["manager-1", "controller-1"].into_iter().for_each(|node| cluster.wipe_node(node));
        cluster.run_command("up --detach --only manager-1,controller-1,replica-2");
        assert_contains(cluster.run_command("status"), "is a copy of a disk of node replica-1");
        assert_recovered_disk(&cluster, (!has_original).then_some("replica-2"));
    }
}

#[test]
fn restore_keeps_a_disk_in_service_that_has_moved_since_the_backup() {
    let (_witnesses, cluster) = start_cluster();
    let volume = create_duplicate(&cluster);
    cluster.wait_until_down("replica-1");
    cluster.run_command("node remove replica-1 --yes");
    write_pattern(&volume.uri, 0..MIB, Pattern(2));
    cluster.wipe_node("manager-1");
    cluster
        .run_command("metadata restore backup.json --manager-config nodes/manager-1/config.toml");
    cluster.run_command("up --detach --only manager-1");
    cluster.run_command("metadata recover --skip-losses --yes");
    assert_pattern(&volume.uri, 0..MIB, Pattern(2));
    assert_eq!(volume.wait_for_state(VolumeState::Healthy).replicas[0].node, "replica-2");
}

/// Moves the disk of `db` to replica-2 after the backup, and writes pattern 2. Then restores the backup, and
/// starts every node but replica-2. Replica-1 has its old copy.
fn restore_with_old_copy(cluster: &TestCluster) {
    let volume = create_duplicate(cluster);
    cluster.run_command("node cordon replica-1");
    cluster.save_disk_image("replica-1");
    cluster.wipe_node("replica-1");
    cluster.start_nodes(&["replica-1"]).unwrap();
    volume.wait_for_members(&["replica-2"]);
    write_pattern(&volume.uri, 0..MIB, Pattern(2));
    cluster.kill_all_nodes().unwrap();
    ["manager-1", "controller-1"].into_iter().for_each(|node| cluster.wipe_node(node));
    cluster.restore_disk_image("replica-1");
    cluster
        .run_command("metadata restore backup.json --manager-config nodes/manager-1/config.toml");
    cluster.run_command("up --detach --only manager-1,controller-1,replica-1");
}

#[test]
fn old_copy_of_a_moved_disk_stays_unused_after_a_restore() {
    for has_original in [true, false] {
        let (_witnesses, cluster) = start_cluster();
        restore_with_old_copy(&cluster);
        cluster.run_command("metadata recover --skip-losses --yes");
        assert_contains(cluster.run_command("status"), "may be an old copy");
        assert_recovered_disk(&cluster, (!has_original).then_some("replica-1"));
    }
}

#[test]
fn original_that_returns_after_a_recovery_from_its_copy_restarts_recovery_mode() {
    for keeps_original in [true, false] {
        let (_witnesses, cluster) = start_cluster();
        restore_with_old_copy(&cluster);
        assert_recovered_disk(&cluster, Some("replica-1"));
        write_pattern(&cluster.attach_volume("db").uri, 0..MIB, Pattern(3));
        cluster.start_stopped_nodes();
        wait_until(
            || cluster.run_command("metadata recover --dry-run"),
            |plan| plan.contains("unused disk of replica-2"),
        );
        cluster.build_command("volume detach db").expect_failure("recovery mode");
        if keeps_original {
            cluster.wipe_node("replica-1");
            cluster.start_nodes(&["replica-1"]).unwrap();
            wait_for_original_in_plan(&cluster);
            cluster.run_command("metadata recover --prefer-node replica-2 --yes");
        } else {
            cluster.run_command("metadata recover --yes");
        }
        cluster.run_command("volume detach db");
        let expected = Pattern(if keeps_original { 2 } else { 3 });
        assert_pattern(&cluster.attach_volume("db").uri, 0..MIB, expected);
    }
}

#[test]
fn new_leader_remembers_the_newer_record_of_an_unused_disk_whose_node_is_down() {
    let (_witnesses, cluster) = start_cluster();
    restore_with_old_copy(&cluster);
    assert_recovered_disk(&cluster, Some("replica-1"));
    let uri = cluster.attach_volume("db").uri;
    cluster.start_stopped_nodes();
    let get_plan = || cluster.run_command("metadata recover --dry-run");
    wait_until(get_plan, |plan| plan.contains("the writes of another history"));
    // The only member's watermark is committed within a second, with a higher stamp than the unused disk has.
    write_pattern(&uri, MIB..2 * MIB, Pattern(3));
    std::thread::sleep(std::time::Duration::from_secs(3));
    ["replica-2", "manager-1"].into_iter().for_each(|node| cluster.kill_node(node).unwrap());
    cluster.start_nodes(&["manager-1"]).unwrap();
    assert_contains(get_plan(), "the writes of another history");
    cluster.run_command("metadata recover --yes");
    cluster.start_stopped_nodes();
    cluster.run_command("volume detach db");
    assert_pattern(&cluster.attach_volume("db").uri, 0..MIB, Pattern(1));
}

#[test]
fn original_that_lost_its_permission_is_a_loss_if_its_old_copy_kept_one() {
    for has_backup in [true, false] {
        let (_witnesses, cluster) = start_cluster();
        let volume = create_duplicate(&cluster);
        cluster.run_command("node cordon replica-1");
        let get_path = |node, name| cluster.get_data_dir(node).with_file_name(name);
        let permissions_path = get_path("replica-1", "tls.pem.permissions");
        let old_permissions = fs::read(&permissions_path).unwrap();
        let start_without_disk = |node| {
            fs::rename(get_path(node, "data"), get_path(node, "unmounted")).unwrap();
            fs::create_dir(get_path(node, "data")).unwrap();
            cluster.start_nodes(&[node]).unwrap();
            // This returns once the node has stored its permissions.
            cluster.run_command(&format!("fault clear {node}"));
        };
        start_without_disk("replica-1");
        volume.wait_for_members(&["replica-2"]);
        write_pattern(&volume.uri, 0..MIB, Pattern(2));
        cluster.kill_node("controller-1").unwrap();
        cluster.stop_node("replica-2").unwrap();
        start_without_disk("replica-2");
        cluster.kill_all_nodes().unwrap();
        for node in ["replica-1", "replica-2"] {
            cluster.wipe_node(node);
            fs::rename(get_path(node, "unmounted"), get_path(node, "data")).unwrap();
        }
        fs::write(&permissions_path, old_permissions).unwrap();
        ["manager-1", "controller-1"].into_iter().for_each(|node| cluster.wipe_node(node));
        if has_backup {
            cluster.run_command(
                "metadata restore backup.json --manager-config nodes/manager-1/config.toml",
            );
        }
        cluster.start_stopped_nodes();
        let plan = cluster.run_command("metadata recover --dry-run");
        assert_contains(plan, "unused disk of replica-2");

        cluster.stop_node("replica-1").unwrap();
        start_without_disk("replica-1");
        wait_for_original_in_plan(&cluster);
        assert_recovered_disk(&cluster, None);
    }
}

#[test]
fn copy_that_no_manager_has_seen_stays_unused_with_empty_metadata() {
    for has_original in [true, false] {
        let (_witnesses, cluster) = start_cluster();
        cluster.run_command("node cordon replica-2");
        let volume = cluster.create_named_volume("db", "--size 1G --replicas 1");
        write_pattern(&volume.uri, 0..MIB, Pattern(1));
        copy_first_disk(&cluster);
        cluster.start_nodes(&["replica-1"]).unwrap();
        write_pattern(&volume.uri, 0..MIB, Pattern(2));
        cluster.kill_all_nodes().unwrap();
        ["manager-1", "controller-1"].into_iter().for_each(|node| cluster.wipe_node(node));
        cluster.run_command("up --detach --only manager-1,controller-1,replica-2");
        cluster.run_command("metadata recover --skip-losses --yes");
        assert_eq!(cluster.run_command("volume list --json"), "[]");
        assert_contains(cluster.run_command("status"), "may be an old copy");
        cluster.build_command("metadata backup backup.json").expect_failure("may be an old copy");
        assert_recovered_disk(&cluster, (!has_original).then_some("replica-2"));
    }
}
