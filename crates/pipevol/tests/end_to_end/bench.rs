//! `pipevol bench`.

use std::fs;

use crate::harness::*;

const SHORT_RUN: &str = "--size 2M --warmup 0s --duration 2s";

#[test]
fn bench_measures_a_temporary_cluster_with_faults_and_deletes_it() {
    let directory = tempfile::tempdir().unwrap();
    let flags = "--data-dir . --shards 2 --latency 5ms --workload mixed --distribution zipf \
                 --connections 2 --queue-depth 32 --rate 500 --flush-rate 20";
    let report = build_pipevol_command(directory.path(), &format!("bench {SHORT_RUN} {flags}"))
        .expect_json();
    for kind in ["read", "write", "flush"] {
        assert!(report[kind]["p99_ms"].as_f64().unwrap() >= 5.0, "{report}");
    }
    assert!(report["iops"].as_f64().unwrap() <= 500.0, "{report}");
    assert!(report["server_cpu_us_per_request"].as_f64().unwrap() > 0.0, "{report}");
    assert!(report["read_back_count"].as_u64().unwrap() > 0, "{report}");
    assert!(report["shard_count"] == 2 && report["eviction_count"].is_u64(), "{report}");
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
}

#[test]
fn bench_overwrites_only_its_range_of_an_export_and_only_after_confirmation() {
    let cluster = TestCluster::start();
    let uri = &cluster.create_volume().uri;
    write_pattern(uri, 0..3 * MIB, Pattern(1));
    let command = format!("bench {uri} {SHORT_RUN}");
    cluster.build_command(&command).expect_failure("--yes");
    cluster
        .build_command(&format!("{command} --yes --queue-depth 0"))
        .expect_failure("queue depth");
    let output = cluster.run_command(&format!("{command} --workload read --no-prefill --rate 50"));
    assert_contains(output, "reads of earlier content were not checked");
    assert_pattern(uri, 0..3 * MIB, Pattern(1));

    assert_contains(cluster.run_command(&format!("{command} --yes")), "P99.9");
    assert_ne!(read_block(uri, 0).unwrap(), Pattern(1).generate_bytes(0..BLOCK_BYTES));
    assert_pattern(uri, 2 * MIB..3 * MIB, Pattern(1));
}
