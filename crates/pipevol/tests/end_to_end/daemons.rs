//! The daemons as a service manager runs them.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use pipevol::cluster::reserve_ports;
use pipevol_api::NodeRole;
use pipevol_bench::BlockClient;
use pipevol_protocol::VolumeEventKind;
use serde_json::Value;

use crate::harness::*;

#[test]
fn second_daemon_on_a_data_directory_is_refused() {
    let cluster = TestCluster::start_with_options("replica_count = 1");
    let ports = reserve_ports(1).unwrap();
    let path = cluster.get_directory().join("second.toml");
    for node in cluster.list_nodes() {
        let config = fs::read_to_string(cluster.get_config_path(&node.name)).unwrap();
        let config = config.replace(&node.address.to_string(), &ports[0].address.to_string());
        let mut command = cluster.build_command(&format!("{} --config second.toml", node.role));
        fs::write(&path, &config).unwrap();
        command.expect_failure(if node.role == NodeRole::Replica {
            "is locked"
        } else {
            "is in use"
        });
        fs::write(&path, format!("\nlisten_adress = 1\n{config}")).unwrap();
        command.expect_failure("line 2: unknown field `listen_adress`");
    }
    cluster.create_named_volume("db", "--size 1G --replicas 1").start_load().stop_without_errors();
}

#[test]
fn daemon_raises_its_open_file_limit_logs_json_and_drains_on_sigterm() {
    let options = "replica_count = 1\noverrides.controller.socket_group_access = true";
    let cluster = TestCluster::start_with_options(options);
    let volume = cluster.create_named_volume("db", "--size 1G --replicas 1");
    let socket = Path::new(volume.uri.split_once("socket=").unwrap().1);
    let modes = [socket, socket.parent().unwrap()].map(|path| path.metadata().unwrap().mode());
    assert_eq!(modes.map(|mode| mode & 0o777), [0o660, 0o710]);
    let log_path = cluster.get_directory().join("log.json");
    for (node, value) in cluster.list_nodes().iter().zip(1..) {
        cluster.stop_node(&node.name).unwrap();
        let mut daemon = ChildProcess::spawn(
            std::process::Command::new("sh")
                .args(["-c", r#"ulimit -Sn 64 && exec "$@""#, "sh", EXECUTABLE])
                .stderr(fs::File::create(&log_path).unwrap())
                .args([node.role.as_str(), "--log-format", "json", "--config"])
                .arg(cluster.get_config_path(&node.name)),
        );
        wait_until(|| TcpStream::connect(node.address), Result::is_ok).unwrap();
        let limits = fs::read_to_string(format!("/proc/{}/limits", daemon.0.id())).unwrap();
        let row = limits.lines().find_map(|row| row.strip_prefix("Max open files")).unwrap();
        let soft_and_hard: Vec<_> = row.split_whitespace().collect();
        assert_eq!(soft_and_hard[0], soft_and_hard[1]);

        let mut client = BlockClient::connect(&volume.uri).unwrap();
        client.write_at(0, &[value; 4096]).unwrap();
        send_signal(daemon.0.id(), rustix::process::Signal::TERM);
        daemon.wait_for_success();
        assert_eq!(parse_last_entry(&fs::read(&log_path).unwrap())["message"], "stopped");
        cluster.start_stopped_nodes();
        assert_eq!(BlockClient::connect(&volume.uri).unwrap().read_at(0, 1).unwrap(), [value]);
    }
    let mut command = cluster.build_command("replica --log-format json --config");
    let output = command.arg("a\n\"b").output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert_contains(parse_last_entry(&output.stderr)["message"].as_str().unwrap(), "a\n\"b");
}

/// Checks that each line of `log` is JSON.
fn parse_last_entry(log: &[u8]) -> Value {
    let lines = std::str::from_utf8(log).unwrap().lines();
    let entries = Vec::<Value>::from_iter(lines.map(|line| serde_json::from_str(line).unwrap()));
    entries.into_iter().rfind(|entry| entry["target"] == "pipevol::commands::daemon").unwrap()
}

#[test]
fn manager_answers_a_waiting_request_before_it_exits() {
    let options = "replica_count = 1\noverrides.manager.policy.node_timeout_ms = 3_600_000";
    let cluster = TestCluster::start_with_options(options);
    cluster.pause_node("replica-1").unwrap();
    let mut stream = TcpStream::connect(cluster.get_node("manager-1").unwrap().address).unwrap();
    let (route, token) = ("PUT /v1/nodes/replica-1/faults", cluster.get_admin_token());
    write!(stream, "{route} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n").unwrap();
    wait_until(|| cluster.run_command("events"), |events| events.contains("set-faults"));
    cluster.stop_node("manager-1").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    assert_contains(response, "503 Service Unavailable");
}

#[test]
fn replica_node_leaves_its_healthy_sets_before_it_stops_and_returns_to_them() {
    let cluster = TestCluster::start_with_options("replica_count = 4");
    let volume = cluster.create_volume_without_node("replica-4");
    let load = volume.start_load();
    cluster.stop_node("replica-1").unwrap();
    cluster.wait_for_event(VolumeEventKind::ReplicaEvicted);
    let expected = "the replica on replica-1 was evicted because its node is stopping";
    assert_contains(cluster.run_command("events"), expected);
    cluster.start_stopped_nodes();
    volume.wait_for_members(&REPLICAS);
    load.stop_without_errors();
    volume.assert_converged();
    assert_eq!(volume.get_info().replicas.len(), REPLICAS.len());
}
