//! The states of disks, and the commands that add, drain and remove them.

use std::fs;
use std::path::Path;

use crate::harness::*;

#[track_caller]
fn wait_for_disk_state(cluster: &TestCluster, path: &Path, state: &str) {
    wait_until(
        || cluster.build_command("disk list").expect_json(),
        |disks| {
            let mut disks = disks.as_array().unwrap().iter();
            disks.any(|disk| disk["path"].as_str() == path.to_str() && disk["state"] == state)
        },
    );
}

fn count_open_files(cluster: &TestCluster, node: &str, directory: &Path) -> usize {
    let entries = fs::read_dir(format!("/proc/{}/fd", cluster.get_pid(node).unwrap())).unwrap();
    let targets = entries.flatten().flat_map(|entry| entry.path().read_link());
    targets.filter(|target| target.starts_with(directory)).count()
}

#[test]
fn disk_is_replaced_under_load_without_a_restart() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    let (old_path, new_path) =
        (cluster.get_data_dir("replica-1"), cluster.get_directory().join("new"));
    let build_disk_command = |arguments: &str, path: &Path| {
        cluster.build_command(&format!("disk {arguments} replica-1 {}", path.display()))
    };
    for (path, expected_cause) in [
        (Path::new("relative"), "must be absolute"),
        (&new_path.join("child"), "parent directory does not exist"),
        (cluster.get_directory(), "holds other files"),
        (&old_path.join("child"), "is inside the data directory"),
        (&cluster.get_data_dir("replica-2"), "it is locked"),
    ] {
        build_disk_command("add", path).expect_failure(expected_cause);
    }

    let load = volume.start_load();
    build_disk_command("add", &new_path).expect_success();
    build_disk_command("drain", &old_path).expect_success();
    wait_for_disk_state(&cluster, &old_path, "drained");
    build_disk_command("remove --yes", &old_path).expect_success();
    wait_until(|| count_open_files(&cluster, "replica-1", &old_path), |count| *count == 0);
    load.stop_without_errors();
    assert_eq!(volume.get_info().eviction_count, 0);

    cluster.kill_node("replica-1").unwrap();
    cluster.start_stopped_nodes();
    volume.assert_converged();
    assert_eq!(count_open_files(&cluster, "replica-1", &old_path), 0);

    // A disk that holds a replica can be closed and opened again.
    build_disk_command("remove --yes", &new_path).expect_success();
    volume.wait_for_eviction("replica-1");
    build_disk_command("add", &new_path).expect_success();
    volume.assert_converged();
}

#[test]
fn replicas_of_a_disk_that_returns_only_errors_are_replaced_without_a_grace_period() {
    let cluster = TestCluster::start_with_options(
        "replica_count = 4
         overrides.manager.policy.replacement_grace_ms = 3600000",
    );
    let volume = cluster.create_volume_without_node("replica-4");
    cluster.run_command("fault set replica-1 --io-error-rate 1");
    write_pattern(&volume.uri, 0..MIB, Pattern(1));
    volume.wait_for_members(&["replica-2", "replica-3", "replica-4"]);
    let path = cluster.get_data_dir("replica-1");
    assert_contains(cluster.run_command("status"), &format!("disk replica-1 {}", path.display()));
    assert_contains(
        cluster.run_command("events"),
        &format!("{path:?} on node replica-1 is failed"),
    );

    cluster.run_command("fault clear replica-1");
    wait_for_disk_state(&cluster, &path, "healthy");
}

#[test]
fn disk_without_inodes_and_read_only_and_unmounted_disks_get_no_replica() {
    run_in_mount_namespace(|| {
        let cluster = TestCluster::start_with_options("replica_count = 1");
        let path = cluster.get_data_dir("replica-1");
        let run_on_path =
            |program, arguments| build_command(program, arguments).arg(&path).expect_success();
        let assert_state = |state, expected_cause| {
            wait_for_disk_state(&cluster, &path, state);
            cluster
                .build_command("volume create db --size 1G --replicas 1")
                .expect_failure(expected_cause);
        };
        cluster.kill_node("replica-1").unwrap();
        run_on_path("mount", "-t tmpfs -o size=256m,nr_inodes=64,mode=700 tmpfs");
        cluster.start_stopped_nodes();
        wait_for_disk_state(&cluster, &path, "healthy");

        (0..64).for_each(|index| drop(fs::File::create(path.join(index.to_string()))));
        assert_state("full", "1 with under");
        assert_contains(cluster.run_command("status"), "too few free inodes");
        run_on_path("mount", "-o remount,bind,ro");
        assert_state("read_only", "1 failed, read-only or missing");
        run_on_path("umount", "--lazy");
        assert_state("missing", "1 failed, read-only or missing");
    });
}

#[test]
fn removed_disk_that_was_unmounted_at_the_first_start_stays_out_of_service() {
    let cluster = TestCluster::start_with_options("replica_count = 1");
    let (path, unmounted_path) =
        (cluster.get_data_dir("replica-1"), cluster.get_directory().join("unmounted"));
    let list_disk_ids = || {
        let disks = cluster.build_command("disk list").expect_json();
        Vec::from_iter(disks.as_array().unwrap().iter().map(|disk| disk["id"].clone()))
    };
    let removed_id = wait_until(list_disk_ids, |ids| ids.len() == 1).remove(0);
    cluster.stop_node("replica-1").unwrap();
    cluster.run_command(&format!("disk remove replica-1 {} --yes", path.display()));
    fs::rename(&path, &unmounted_path).unwrap();
    cluster.start_stopped_nodes();
    wait_until(list_disk_ids, |ids| ids.len() == 1);

    cluster.wipe_node("replica-1");
    fs::rename(&unmounted_path, &path).unwrap();
    cluster.start_stopped_nodes();
    wait_until(|| count_open_files(&cluster, "replica-1", &path), |count| *count == 0);
    assert!(!list_disk_ids().contains(&removed_id));
    cluster.run_command(&format!("disk add replica-1 {}", path.display()));
    assert!(list_disk_ids().contains(&removed_id));
}
