//! Daemons that replace their process at a command.

use std::fs;
use std::os::unix::fs::symlink;

use pipevol::cluster::{LocalCluster, reserve_ports};
use pipevol_protocol::VolumeState;

use crate::harness::*;

pub fn count_starts(cluster: &TestCluster, node: &str) -> usize {
    let log = fs::read_to_string(cluster.get_log_path(node)).unwrap();
    log.matches("daemon: starting").count()
}

#[test]
fn node_restarts_from_its_installed_executable_only_if_that_passes_its_check() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    let [link, copy] = ["installed", "copy"].map(|name| cluster.get_directory().join(name));
    symlink(EXECUTABLE, &link).unwrap();
    cluster.stop_node("replica-1").unwrap();
    cluster.build_command("node restart replica-1").expect_failure("it is down");
    let installation = LocalCluster::open(cluster.get_directory(), &link).unwrap();
    installation.start().unwrap();
    let (pid, load) = (cluster.get_pid("replica-1").unwrap(), volume.start_load());

    fs::remove_file(&link).unwrap();
    cluster.build_command("node restart replica-1").expect_failure("installed does not start");
    // Another process writes the copy, because a descriptor that a child of this one inherits makes it busy.
    build_command("cp", EXECUTABLE).arg(&copy).expect_success();
    symlink(&copy, &link).unwrap();
    let config_path = cluster.get_config_path("replica-1");
    let config = fs::read_to_string(&config_path).unwrap();
    fs::write(&config_path, format!("unknown_key = 1\n{config}")).unwrap();
    cluster.build_command("node restart replica-1").expect_failure("unknown field `unknown_key`");
    assert_eq!(count_starts(&cluster, "replica-1"), 2);

    fs::write(&config_path, config).unwrap();
    cluster.run_command("node restart replica-1");
    assert_eq!(count_starts(&cluster, "replica-1"), 3);
    assert_eq!(fs::read_link(format!("/proc/{pid}/exe")).unwrap(), copy);
    // A value that parses, but that the new process would refuse, must not stop the only manager.
    let config_path = cluster.get_config_path("manager-1");
    let config = fs::read_to_string(&config_path).unwrap();
    let invalid_config = config.replace("master_keys = [", "master_keys = [\"short\", ");
    fs::write(&config_path, invalid_config).unwrap();
    cluster.build_command("node restart manager-1").expect_failure("each of master_keys must");
    fs::write(&config_path, config).unwrap();
    // The only manager answers the command from its new process.
    cluster.run_command("node restart manager-1");
    assert_eq!(count_starts(&cluster, "manager-1"), 2);
    load.stop_without_errors();
    volume.assert_converged();
}

#[test]
fn cluster_restart_waits_only_for_the_nodes_that_a_degraded_volume_needs() {
    let cluster = TestCluster::start_with_options(
        "replica_count = 4\noverrides.replica-4.node.rack = 'rack-replica-3'",
    );
    let volume = cluster.create_volume_without_node("replica-4");
    cluster.kill_node("replica-1").unwrap();
    volume.wait_for_state(VolumeState::Degraded);
    let mut command = cluster.build_command("cluster restart --from replica-3 --step-timeout 1s");
    command.expect_failure("waited 1s for volume db");
    assert_eq!(["replica-3", "replica-4"].map(|node| count_starts(&cluster, node)), [1, 2]);
}

#[test]
fn cluster_restarts_under_load_and_resumes_after_a_fault() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), reserve_ports(2).unwrap());
    let _etcd = start_etcd_members(directory.path(), &ports[..1], &ports[1..]);
    let cluster = TestCluster::start_with_options(&format!(
        "manager_count = 2\netcd_endpoints = [{:?}]\nreplica_count = 4
         overrides.replica-4.node.rack = 'rack-replica-3'",
        format_url(&ports[0])
    ));
    let volume = cluster.create_volume();
    let load = volume.start_load();
    let list_start_counts = || {
        let nodes = ["manager-1", "manager-2", "replica-1", "replica-2", "replica-3", "replica-4"];
        Vec::from_iter(
            nodes.iter().chain(&["controller-1"]).map(|node| count_starts(&cluster, node)),
        )
    };
    cluster.run_command("volume set db --min-replicas 3");
    let mut command = cluster.build_command("cluster restart --step-timeout 3s");
    command.expect_failure("`pipevol cluster restart --from replica-1`: waited 3s for volume db");
    assert_eq!(list_start_counts(), [2, 2, 1, 1, 1, 1, 1]);

    cluster.run_command("volume set db --min-replicas 2");
    let output = cluster.build_command("cluster restart --from replica-1").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_contains(String::from_utf8_lossy(&output.stderr), "Step 5 of 6: replica-3, replica-4");
    assert_eq!(list_start_counts(), [2; 7]);
    load.stop_without_errors();
    volume.assert_converged();
}

#[test]
fn cluster_restart_asks_before_it_stops_a_copy_of_a_volume_with_few_replicas() {
    let cluster = TestCluster::start();
    let volumes = [1, 2].map(|count| {
        cluster
            .create_named_volume(&format!("db{count}"), &format!("--size 16M --replicas {count}"))
    });
    let loads = volumes.each_ref().map(TestVolume::start_load);
    cluster.build_command("cluster restart").expect_failure("2 volumes with fewer than three");
    cluster.run_command("cluster restart --yes --step-timeout 60s");
    assert_eq!(REPLICAS.map(|node| count_starts(&cluster, node)), [2; 3]);
    loads.into_iter().for_each(Load::stop_without_errors);
    volumes.iter().for_each(TestVolume::assert_converged);
}
