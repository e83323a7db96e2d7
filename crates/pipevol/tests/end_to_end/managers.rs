//! Managers and their metadata fail.

use std::fs::File;
use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use pipevol::block_on;
use pipevol::cluster::{PortReservation, reserve_ports};
use pipevol_api::{EventKind, EventQuery};
use pipevol_bench::BlockClient;
use rustix::io::Errno;
use serde_json::json;

use crate::harness::*;

const DATA: Range<u64> = LOAD_BYTES..6 * MIB;

#[test]
fn volumes_serve_and_exports_return_without_a_manager() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    cluster.kill_node("manager-1").unwrap();
    volume.start_load().stop_without_errors();
    cluster.kill_node("controller-1").unwrap();
    cluster.run_command("up --detach --only controller-1");
    let mut client = BlockClient::connect(&volume.uri).unwrap();
    cluster.start_stopped_nodes();
    client.write_at(DATA.start, &[1; 4096]).unwrap();
    volume.assert_converged();
}

#[test]
fn unanswered_heartbeats_do_not_end_a_session_before_the_node_timeout() {
    let cluster =
        TestCluster::start_with_options("overrides.manager.policy.node_timeout_ms = 3_600_000");
    cluster.pause_node("manager-1").unwrap();
    // Longer than the heartbeat interval of 1 s plus the response timeout of 3 s.
    std::thread::sleep(Duration::from_secs(5));
    cluster.resume_node("manager-1").unwrap();
    cluster.create_volume();
    let events = block_on(cluster.client.list_events(&EventQuery::default())).unwrap();
    assert!(events.iter().all(|event| event.kind != EventKind::NodeDown), "{events:#?}");
    for node in REPLICAS {
        let log = std::fs::read_to_string(cluster.get_log_path(node)).unwrap();
        assert_eq!(log.matches("registered with the manager").count(), 1, "{log}");
    }
}

#[test]
fn no_write_is_acknowledged_until_an_eviction_is_known_to_be_committed() {
    let cluster = TestCluster::start_with_options("has_proxies = true");
    let volume = cluster.create_volume();
    volume.start_load().stop_without_errors();
    volume.assert_converged();
    cluster.run_command("volume set db --io-timeout 1s");
    cluster.get_network().cut_one_way("manager-1", "controller-1");
    cluster.kill_node("replica-1").unwrap();
    assert_errno(try_write_pattern(&volume.uri, DATA, Pattern(1)), Errno::IO);
    volume.wait_for_eviction("replica-1");

    cluster.kill_node("manager-1").unwrap();
    cluster.get_network().reset("manager-1", "controller-1");
    cluster.get_network().heal();
    assert_errno(try_write_pattern(&volume.uri, DATA, Pattern(2)), Errno::IO);
    cluster.run_command("up --detach --only manager-1");
    cluster.run_command("volume set db --io-timeout 30s");
    write_pattern(&volume.uri, DATA, Pattern(3));
    cluster.start_stopped_nodes();
    volume.assert_converged();
    assert_pattern(&volume.uri, DATA, Pattern(3));
}

#[test]
fn exports_keep_serving_while_the_metadata_is_empty() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    let backup = format!("\u{feff}{}", cluster.run_command("metadata backup -"));
    std::fs::write(cluster.get_directory().join("backup.json"), backup).unwrap();
    let mut client = BlockClient::connect(&volume.uri).unwrap();
    cluster.wipe_node("manager-1");
    cluster.start_nodes(&["manager-1"]).unwrap();
    for node in ["manager-1", "controller-1"] {
        wait_until(
            || cluster.read_log_tail(node, 40).unwrap(),
            |log| log.contains("run `pipevol metadata restore`"),
        );
    }
    client.write_at(DATA.start, &[1; 4096]).unwrap();
    assert_eq!(cluster.run_command("events").matches("has no record of it").count(), 1);

    cluster.stop_node("manager-1").unwrap();
    cluster
        .run_command("metadata restore backup.json --manager-config nodes/manager-1/config.toml");
    cluster.start_stopped_nodes();
    client.write_at(DATA.start + 4096, &[2; 4096]).unwrap();
    assert_eq!(read_block(&volume.uri, DATA.start).unwrap(), [1; 4096]);
    volume.assert_converged();
}

#[test]
fn empty_metadata_deletes_nothing_and_a_backup_restores_the_volumes() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    cluster.run_command("snapshot create db@old");
    cluster.run_command("metadata backup backup.json");
    cluster.build_command("metadata backup backup.json").expect_failure("exists");
    volume.start_load().stop_without_errors();
    let orphan = cluster.create_named_volume("orphan", "--size 1G");
    let list_orphans =
        || cluster.build_command("node show replica-1").expect_json()["disks"][0]["orphans"].take();

    cluster.wipe_node("manager-1");
    // Only a restarted controller accepts the assignments of empty metadata.
    cluster.kill_node("controller-1").unwrap();
    cluster.start_stopped_nodes();
    assert_eq!(cluster.build_command("volume list").expect_json(), json!([]));
    wait_until(list_orphans, |orphans| orphans.as_array().map(Vec::len) == Some(2));

    cluster.stop_node("manager-1").unwrap();
    let restore_backup = || {
        let flags = "--manager-config nodes/manager-1/config.toml";
        cluster.run_command(&format!("metadata restore backup.json {flags}"));
        cluster.start_stopped_nodes();
    };
    restore_backup();
    assert_eq!(cluster.run_command("volume attach db"), volume.uri);
    wait_until(list_orphans, |orphans| orphans.as_array().map(Vec::len) == Some(1));
    cluster.run_command("node delete-orphans replica-1 --yes");
    orphan.wait_for_replica_deletion("replica-1");
    assert!(orphan.get_replica_directory("replica-2").exists());
    volume.assert_converged();

    // This time the controller keeps running, and knows of the changes after the backup.
    cluster.run_command("volume resize db --size 2G");
    cluster.run_command("snapshot delete db@old --yes");
    cluster.run_command("snapshot create db@new");
    cluster.wipe_node("manager-1");
    restore_backup();
    wait_until(|| volume.get_info().size_bytes, |size_bytes| *size_bytes == 2 << 30);
    write_pattern(&volume.uri, 2047 * MIB..2048 * MIB, Pattern(1));
    wait_until(|| cluster.run_command("snapshot list db"), |table| table.contains("recovered-"));
    cluster.run_command("volume detach db");
    for arguments in ["snapshot revert db@old --yes", "volume clone db@old copy"] {
        cluster.build_command(arguments).expect_failure("do not hold snapshot db@old");
    }
    cluster.build_command("volume show copy").expect_failure("does not exist");
    for snapshot in block_on(cluster.client.list_snapshots("db")).unwrap() {
        cluster.run_command(&format!("snapshot delete db@{} --yes", snapshot.name));
    }
    assert_eq!(cluster.build_command("snapshot list db").expect_json(), json!([]));
}

#[test]
fn old_metadata_promotes_no_stale_replica() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    write_pattern(&volume.uri, DATA, Pattern(1));
    cluster.save_disk_image("manager-1");
    cluster.kill_node("replica-1").unwrap();
    write_pattern(&volume.uri, DATA, Pattern(2));
    cluster.kill_all_nodes().unwrap();
    cluster.restore_disk_image("manager-1");
    cluster.run_command("up --detach --only manager-1,controller-1,replica-1");
    volume.assert_waits_for_node("replica-2");
    cluster.start_stopped_nodes();
    assert_pattern(&volume.uri, DATA, Pattern(2));
    volume.assert_converged();
}

/// The two stale replicas prove a process crash, so only the controller node's record exposes them.
#[test]
fn old_metadata_promotes_no_pair_of_stale_replicas() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    write_pattern(&volume.uri, DATA, Pattern(1));
    cluster.save_disk_image("manager-1");
    ["replica-1", "replica-2"].into_iter().for_each(|node| cluster.kill_node(node).unwrap());
    write_pattern(&volume.uri, DATA, Pattern(2));
    // This returns once the controller node has applied the assignments with both evictions.
    cluster.run_command("volume set db --max-iops 1000000");
    cluster.kill_all_nodes().unwrap();
    cluster.restore_disk_image("manager-1");
    cluster.run_command("up --detach --only manager-1,controller-1,replica-1,replica-2");
    volume.assert_waits_for_node("replica-3");
    cluster.start_stopped_nodes();
    assert_pattern(&volume.uri, DATA, Pattern(2));
    volume.assert_converged();
}

fn format_url(port: &PortReservation) -> String {
    format!("http://{}", port.address)
}

fn start_etcd_members(
    directory: &Path,
    client_ports: &[PortReservation],
    peer_ports: &[PortReservation],
) -> Vec<ChildProcess> {
    let peers = peer_ports.iter().enumerate();
    let peers: Vec<_> =
        peers.map(|(index, port)| format!("etcd-{index}={}", format_url(port))).collect();
    let start_member = |index: usize| {
        let (client_url, peer_url) =
            (format_url(&client_ports[index]), format_url(&peer_ports[index]));
        let mut command = Command::new("etcd");
        command.args(["--name", &format!("etcd-{index}"), "--initial-cluster", &peers.join(",")]);
        command.args(["--listen-client-urls", &client_url, "--advertise-client-urls", &client_url]);
        command.args(["--listen-peer-urls", &peer_url, "--initial-advertise-peer-urls", &peer_url]);
        let log = File::create(directory.join(format!("{index}.log"))).unwrap();
        ChildProcess::spawn(
            command.current_dir(directory).stdout(log.try_clone().unwrap()).stderr(log),
        )
    };
    (0..peer_ports.len()).map(start_member).collect()
}

#[test]
fn eviction_works_after_the_loss_of_an_etcd_member_and_the_leader() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), reserve_ports(6).unwrap());
    let mut members = start_etcd_members(directory.path(), &ports[..3], &ports[3..]);
    let endpoints: Vec<_> = ports[..3].iter().map(format_url).collect();
    let options = format!("manager_count = 3\netcd_endpoints = {endpoints:?}");
    let cluster = TestCluster::start_with_options(&options);
    cluster.run_command("down");
    cluster.run_command(&format!("up --detach --managers 3 --etcd {}", endpoints.join(",")));
    let volume = cluster.create_volume();
    let load = volume.start_load();

    members.remove(0);
    let leader = cluster.build_command("status").expect_json()["leader"].take();
    cluster.kill_nodes(&[leader.as_str().unwrap(), "replica-1"]).unwrap();
    load.stop_without_errors();
    assert_ne!(cluster.build_command("status").expect_json()["leader"], leader);
    cluster.start_stopped_nodes();
    volume.assert_converged();
}
