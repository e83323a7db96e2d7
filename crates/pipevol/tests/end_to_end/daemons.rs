//! The daemons as a service manager runs them.

use std::fs;

use pipevol::cluster::reserve_ports;
use pipevol_api::NodeRole;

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
fn daemon_raises_its_open_file_limit_and_exits_successfully_on_sigterm() {
    let cluster = TestCluster::start_with_options("replica_count = 1");
    for node in cluster.list_nodes() {
        cluster.stop_node(&node.name).unwrap();
        let mut daemon = ChildProcess::spawn(
            std::process::Command::new("sh")
                .args(["-c", r#"ulimit -Sn 64 && exec "$@" 2>/dev/null"#, "sh", EXECUTABLE])
                .args([node.role.as_str(), "--config"])
                .arg(cluster.get_config_path(&node.name)),
        );
        wait_until(|| std::net::TcpStream::connect(node.address), Result::is_ok).unwrap();
        let limits = fs::read_to_string(format!("/proc/{}/limits", daemon.0.id())).unwrap();
        let row = limits.lines().find_map(|row| row.strip_prefix("Max open files")).unwrap();
        let soft_and_hard: Vec<_> = row.split_whitespace().collect();
        assert_eq!(soft_and_hard[0], soft_and_hard[1]);
        send_signal(daemon.0.id(), rustix::process::Signal::TERM);
        daemon.wait_for_success();
    }
}
