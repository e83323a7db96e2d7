//! A node that runs, but is slow.

use pipevol_api::ClusterStatus;

use crate::harness::*;

#[test]
fn slow_disk_is_reported_and_replaced_under_load() {
    let options = "replica_count = 4\noverrides.manager.policy.replacement_grace_ms = 6000";
    let cluster = TestCluster::start_with_options(options);
    let volume = cluster.create_volume_without_node("replica-4");
    let load = volume.start_load();
    cluster.run_command("fault set replica-2 --latency 2s");
    let find_mark = || {
        let status: ClusterStatus =
            serde_json::from_str(&cluster.run_command("status --json")).unwrap();
        status.slow.into_iter().find(|slow| slow.node == "replica-2")
    };
    let slow = wait_until(find_mark, Option::is_some).unwrap();
    assert!(slow.disk.is_some() && slow.volume_count == 1, "{slow:?}");
    assert_contains(cluster.run_command("status"), "for 1 volume: it");
    assert_contains(cluster.run_command("events"), "is slow, which affects");
    volume.wait_for_members(&["replica-1", "replica-3", "replica-4"]);

    cluster.run_command("fault clear replica-2");
    load.stop_without_errors();
    volume.assert_converged();
    cluster.run_command("node uncordon replica-2");
    assert_eq!(find_mark(), None);
}
