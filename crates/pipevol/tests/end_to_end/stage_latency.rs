//! `volume stats` attributes a delay to the stage and the node that cause it.

use std::time::Duration;

use pipevol_api::{StageInfo, VolumeStatistics};
use pipevol_bench::BlockClient;
use pipevol_protocol::{LatencySummary, Stage};

use crate::harness::*;

const DELAY_US: u64 = 150_000;

/// Commits writes until each of the node's `stages` has samples for which `is_expected` holds.
fn wait_for_stages(
    cluster: &TestCluster,
    client: &mut BlockClient,
    (node, stages): (&str, &[Stage]),
    is_expected: fn(&LatencySummary) -> bool,
) {
    let commit_and_list_stages = || {
        client.write_at(0, &[1; 4096]).and_then(|()| client.flush()).unwrap();
        let json = cluster.build_command("volume stats db").expect_json();
        serde_json::from_value::<VolumeStatistics>(json).unwrap().stages
    };
    wait_until(commit_and_list_stages, |infos: &Vec<StageInfo>| {
        let expected = infos.iter().filter(|info| info.node == node && is_expected(&info.latency));
        stages.iter().all(|stage| expected.clone().any(|info| info.stage == *stage))
    });
}

#[test]
fn slow_disk_shows_in_its_device_stages_and_not_in_its_link() {
    let cluster = TestCluster::start();
    let mut client = BlockClient::connect(&cluster.create_volume().uri).unwrap();
    cluster.run_command(&format!("fault set replica-2 --latency {DELAY_US}us"));
    let disk_stages =
        [Stage::SyncRoundTrip, Stage::ReplicaSync, Stage::DeviceWrite, Stage::DeviceSync];
    wait_for_stages(&cluster, &mut client, ("replica-2", &disk_stages), |latency| {
        latency.p50_us >= DELAY_US
    });
    for unaffected in [
        ("replica-2", &[Stage::Link, Stage::LoopTurn, Stage::LoopLag][..]),
        ("replica-1", &disk_stages),
        ("replica-3", &[Stage::WriteRoundTrip, Stage::ReplicaWrite]),
        ("controller-1", &[Stage::Admission, Stage::Batching, Stage::LoopTurn]),
    ] {
        wait_for_stages(&cluster, &mut client, unaffected, |latency| latency.p50_us < DELAY_US);
    }
    assert_contains(cluster.run_command("volume stats db"), "device_sync");
    let api = cluster.get_node("manager-1").unwrap().address;
    assert_contains(
        send_http_request(api, "/metrics", &cluster.get_admin_token()),
        r#"pipevol_stage_latency_seconds{statistic="p99",stage="link",node="replica-2",volume="db""#,
    );
}

#[test]
fn paused_replica_shows_in_its_link_and_a_limit_in_admission() {
    let cluster = TestCluster::start();
    let volume = cluster.create_named_volume("db", "--size 1G --replicas 1");
    let mut client = BlockClient::connect(&volume.uri).unwrap();
    let node = volume.get_info().replicas.remove(0).node;
    // A read sends a ping, and is in flight until the replica answers that.
    cluster.pause_node(&node).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            BlockClient::connect(&volume.uri).unwrap().read_at(0, 4096).map(drop).unwrap()
        });
        let get_statistics = || cluster.build_command("volume stats db").expect_json();
        wait_until(get_statistics, |statistics| statistics["counters"]["inflight_count"] == 1);
        std::thread::sleep(2 * Duration::from_micros(DELAY_US));
        cluster.resume_node(&node).unwrap();
    });
    wait_for_stages(&cluster, &mut client, (&node, &[Stage::Link]), |latency| {
        latency.max_us >= DELAY_US
    });

    cluster.run_command("volume set db --max-iops 2");
    wait_for_stages(&cluster, &mut client, ("controller-1", &[Stage::Admission]), |latency| {
        latency.max_us >= DELAY_US
    });
}
