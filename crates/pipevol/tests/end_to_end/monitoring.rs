//! Metrics, health endpoints and `pipevol top`.

use std::net::TcpStream;

use pipevol::cluster::reserve_ports;
use pipevol_api::get_unix_time_ms;
use pipevol_bench::BlockClient;

use crate::harness::*;

const DAY_MS: u64 = 86_400_000;

#[test]
fn metrics_top_and_health_endpoints_show_slow_and_lost_nodes() {
    let (ports, directory) = (reserve_ports(2).unwrap(), tempfile::tempdir().unwrap());
    let cluster = TestCluster::start_with_options(&format!(
        "overrides.controller.health_listen = '{}'
         overrides.replica-1 = {{ health_listen = '{}', data_dirs = [{:?}, '/dev/null/disk'] }}",
        ports[0].address,
        ports[1].address,
        directory.path().join("a\"b\nc")
    ));
    let (api, token) = (cluster.get_node("manager-1").unwrap().address, cluster.get_admin_token());
    let wait_for_metric = |text: &str| {
        wait_until(|| send_http_request(api, "/metrics", &token), |page| page.contains(text))
    };
    let wait_for_health = |path: &str, status: &str| {
        for port in &ports {
            wait_until(|| send_http_request(port.address, path, ""), |page| page.contains(status));
        }
    };
    let volume = cluster.create_volume();
    assert_contains(send_http_request(api, "/v1/volumes", &token), r#""name":"db""#);
    for path in ["/v1/volumes", "/metrics"] {
        assert_contains(send_http_request(api, path, "invalid"), "401 Unauthorized");
    }

    let mut client = BlockClient::connect(&volume.uri).unwrap();
    for (node, flags) in [("replica-2", "--latency 120ms"), ("replica-1", "--flush-stall 300ms")] {
        cluster.run_command(&format!("fault set {node} {flags}"));
        let write_and_run_top = || {
            client.write_at(0, &[1; 4096]).and_then(|()| client.flush()).unwrap();
            cluster.run_command("top")
        };
        wait_until(write_and_run_top, |table| table.contains(&format!("{node}: write")));
        cluster.run_command(&format!("fault clear {node}"));
    }
    cluster.run_command("node cordon replica-3");
    for text in [
        r#"pipevol_replica_request_duration_seconds_count{volume="db",node="replica-2""#,
        r#"pipevol_volume_request_duration_seconds_bucket{le="+Inf",volume="db",operation="flush"}"#,
        r#"pipevol_node_state{node="replica-3",role="replica",state="cordoned""#,
        r#"pipevol_node_certificate_expiry_timestamp_seconds{node="controller-1""#,
        r#"pipevol_events_total{kind="data_lost"} 0"#,
        r#"pipevol_events_total{kind="disk_error"} 1"#,
        concat!("version=\"", env!("CARGO_PKG_VERSION")),
        r#"/a\"b\nc"}"#,
    ] {
        wait_for_metric(text);
    }
    let get_remaining_days = || {
        let node = cluster.build_command("node show replica-1").expect_json();
        (node["certificate_expires_at_ms"].as_u64().unwrap() - get_unix_time_ms()) / DAY_MS
    };
    wait_until(get_remaining_days, |day_count| *day_count == 89);

    let _idle = Vec::from_iter((0..100).map(|_| TcpStream::connect(ports[0].address).unwrap()));
    wait_for_health("/health/registered", "200 OK");
    cluster.kill_node("manager-1").unwrap();
    wait_for_health("/health/registered", "503 Service Unavailable");
    wait_for_health("/health/live", "200 OK");
}
