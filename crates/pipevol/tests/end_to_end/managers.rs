//! Managers fail, and apply settings.

use std::io::Write;
use std::net::TcpStream;
use std::ops::Range;
use std::time::{Duration, Instant};

use pipevol::block_on;
use pipevol::cluster::reserve_ports;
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
fn writes_wait_while_fewer_than_min_replicas_are_healthy() {
    let cluster = TestCluster::start();
    cluster
        .build_command("volume create db --size 1G --min-replicas 4")
        .expect_failure("must be from 1 to 3");
    let volume = cluster.create_named_volume("db", "--size 1G --min-replicas 2");
    cluster.build_command("volume set db --replicas 1").expect_failure("--min-replicas");
    cluster.kill_node("replica-1").unwrap();
    write_pattern(&volume.uri, DATA, Pattern(1));
    cluster.kill_node("replica-2").unwrap();
    assert_eq!(volume.wait_for_reason("writes wait").min_replica_count, 2);
    assert_pattern(&volume.uri, DATA, Pattern(1));
    cluster.run_command("volume set db --io-timeout 1s");
    let block = DATA.end..DATA.end + BLOCK_BYTES;
    assert_errno(try_write_pattern(&volume.uri, block.clone(), Pattern(2)), Errno::IO);

    cluster.run_command("volume set db --io-timeout 30s --min-replicas 1");
    write_pattern(&volume.uri, block.clone(), Pattern(3));
    cluster.run_command("volume set db --min-replicas 3");
    std::thread::scope(|scope| {
        scope.spawn(|| write_pattern(&volume.uri, DATA, Pattern(4)));
        cluster.start_stopped_nodes();
    });
    assert_pattern(&volume.uri, block, Pattern(3));
    volume.assert_converged();
}

#[test]
fn unknown_parameter_and_reused_idempotency_key_are_refused() {
    let cluster = TestCluster::start();
    let send_request = |request_line: &str, key: &str, body: &str| {
        let mut stream =
            TcpStream::connect(cluster.get_node("manager-1").unwrap().address).unwrap();
        let (token, length) = (cluster.get_admin_token(), body.len());
        write!(stream, "{request_line} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n").unwrap();
        write!(stream, "Idempotency-Key: {key}\r\nContent-Length: {length}\r\n\r\n{body}").unwrap();
        std::io::read_to_string(stream).unwrap()
    };
    let create_volume = |name: &str| {
        send_request(
            "POST /v1/volumes",
            "key",
            &json!({"name": name, "size_bytes": MIB}).to_string(),
        )
    };
    wait_until(|| create_volume("db"), |response| response.contains("200 OK"));
    assert_contains(create_volume("db"), "200 OK");
    for (response, cause) in [
        (create_volume("other"), "was used for another request"),
        (send_request("DELETE /v1/volumes/db?dry_run=true", "a", ""), "unknown field `dry_run`"),
        (
            send_request("DELETE /v1/volumes/db", "b", r#"{"dry_run":true}"#),
            "unknown field `dry_run`",
        ),
        (send_request("GET /v1/backup?volume=db", "c", ""), "unknown field `volume`"),
    ] {
        assert!(response.contains("400 Bad Request") && response.contains(cause), "{response}");
    }
    let volumes = block_on(cluster.client.list_volumes()).unwrap();
    assert_eq!(Vec::from_iter(volumes.iter().map(|volume| &volume.name)), ["db"]);
}

/// Starts two managers and their etcd, with proxies.
fn start_cluster_with_standby(options: &str) -> (impl Sized + use<>, TestCluster) {
    let (directory, ports) = (tempfile::tempdir().unwrap(), reserve_ports(2).unwrap());
    let members = start_etcd_members(directory.path(), &ports[..1], &ports[1..]);
    let cluster = TestCluster::start_with_options(&format!(
        "has_proxies = true\nmanager_count = 2\netcd_endpoints = [{:?}]\n{options}",
        format_url(&ports[0])
    ));
    ((members, directory, ports), cluster)
}

/// Cuts the leader's links to the nodes that `is_cut` selects by name. The leader still reaches etcd.
fn check_replacement_of_unreachable_leader(is_cut: impl Fn(&str) -> bool) {
    let (_etcd, cluster) = start_cluster_with_standby("");
    let volume = cluster.create_volume();
    let leader = block_on(cluster.client.get_status()).unwrap().leader;
    for node in REPLICAS.into_iter().chain(["controller-1", "manager-1", "manager-2"]) {
        if node != leader && is_cut(node) {
            cluster.get_network().cut(&leader, node);
        }
    }
    cluster.kill_node("replica-1").unwrap();
    let killed_at = Instant::now();
    write_pattern(&volume.uri, DATA, Pattern(1));
    // A forwarded commit can precede the replacement, which must still come within the I/O timeout.
    wait_until(|| block_on(cluster.client.get_status()).unwrap().leader, |name| *name != leader);
    assert!(killed_at.elapsed() < Duration::from_secs(30), "{:?}", killed_at.elapsed());
}

#[test]
fn controller_that_reaches_only_a_standby_evicts_a_replica() {
    let (_etcd, cluster) = start_cluster_with_standby("controller_count = 2");
    let volume = cluster.create_volume();
    write_pattern(&volume.uri, DATA, Pattern(1));
    let controller = block_on(cluster.client.get_volume("db")).unwrap().controller;
    let leader = block_on(cluster.client.get_status()).unwrap().leader;
    cluster.get_network().cut(&leader, &controller);
    cluster.kill_node("replica-1").unwrap();
    write_pattern(&volume.uri, DATA, Pattern(2));
    assert_pattern(&volume.uri, DATA, Pattern(2));
}

#[test]
fn standby_replaces_a_leader_that_reaches_only_etcd() {
    check_replacement_of_unreachable_leader(|_| true);
}

#[test]
fn standby_replaces_a_leader_that_only_managers_reach() {
    check_replacement_of_unreachable_leader(|node| !node.starts_with("manager"));
}

#[test]
fn standby_replaces_a_leader_that_no_controller_reaches() {
    check_replacement_of_unreachable_leader(|node| node.starts_with("controller"));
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
