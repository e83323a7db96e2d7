//! `pipevol bench`.

use std::fs;

use pipevol::cluster::reserve_ports;
use pipevol_api::{CertificateAuthority, Subject};

use crate::harness::*;

const SHORT_RUN: &str = "--size 2M --warmup 0s --duration 2s";

#[test]
fn bench_measures_a_temporary_cluster_with_faults_and_deletes_it() {
    let directory = tempfile::tempdir().unwrap();
    let flags = "--data-dir . --shards 2 --latency 5ms --workload mixed --distribution zipf \
                 --connections 2 --queue-depth 32 --rate 500 --flush-rate 20";
    let report = build_pipevol_command(directory.path(), &format!("bench {SHORT_RUN} {flags}"))
        .expect_json();
    for kind in ["read", "flush"] {
        assert!(report[kind]["p99_ms"].as_f64().unwrap() >= 5.0, "{report}");
    }
    // Only a durable write waits for the disk. The others are acknowledged from the staging ring.
    assert!(report["write"]["count"].as_u64().unwrap() > 0, "{report}");
    let fua_command = format!("bench {SHORT_RUN} {}", flags.replace("mixed", "fua"));
    let fua_report = build_pipevol_command(directory.path(), &fua_command).expect_json();
    assert!(fua_report["write"]["p50_ms"].as_f64().unwrap() >= 5.0, "{fua_report}");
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

#[test]
fn bench_over_tls_checks_both_certificates_and_never_falls_back_to_plaintext() {
    let cluster = TestCluster::start_with_options("replica_count = 1");
    let ports = reserve_ports(3).unwrap();
    let exports = [
        (0, "db", "--tls-dir db --multi-connection"),
        (1, "other", "--tls-dir other"),
        (2, "plain", ""),
    ];
    let [uri, _, plain_uri] = exports.map(|(index, name, flags)| {
        let address = ports[index].address;
        cluster.run_command(&format!("volume create {name} --size 16M --replicas 1"));
        cluster.run_command(&format!("volume attach {name} --listen {address} {flags}"))
    });
    // The second load fills the socket buffers, and each of its messages spans many records.
    for flags in ["--size 2M --connections 2", "--request-size 8M --queue-depth 2"] {
        let command = format!(
            "bench {uri}?tls-certificates=db --yes --workload mixed --read-percent 20 --warmup 0s \
             --duration 1s {flags}"
        );
        let report = cluster.build_command(&command).expect_json();
        assert_eq!(report["unchecked_read_count"], 0, "{report}");
    }
    let directory = cluster.get_directory();
    let full_uri = format!("{uri}?tls-certificates={}", directory.join("db").display());
    write_pattern(&full_uri, 0..MIB, Pattern(1));
    build_command("nbdcopy", &full_uri).arg(directory.join("image")).expect_success();
    let image = fs::read(directory.join("image")).unwrap();
    assert!(image.starts_with(&Pattern(1).generate_bytes(0..MIB)));

    let foreign =
        CertificateAuthority::generate().issue_credential(&Subject::Operator.into(), None);
    for (name, ca_certificate) in [
        ("foreign", foreign.unwrap().ca_certificate),
        ("no-key", fs::read_to_string(directory.join("db/ca-cert.pem")).unwrap()),
    ] {
        fs::create_dir(directory.join(name)).unwrap();
        fs::write(directory.join(name).join("ca-cert.pem"), format!("\u{feff}{ca_certificate}"))
            .unwrap();
    }
    for (refused_uri, expected_cause) in [
        (uri.clone(), "?tls-certificates=DIR"),
        (uri.replace("nbds:", "nbd:"), "requires TLS"),
        (format!("{uri}?tls-certificates=missing"), "missing/ca-cert.pem"),
        (format!("{uri}?tls-certificates=other"), "TLS failed"),
        (format!("{uri}?tls-certificates=no-key"), "TLS failed"),
        (format!("{uri}?tls-certificates=foreign"), "invalid peer certificate"),
        (format!("{uri}?tls-certificates=db&tls-hostname=host-9"), "not valid for name"),
        (plain_uri.replace("nbd:", "nbds:") + "?tls-certificates=db", "NBD_OPT_STARTTLS"),
    ] {
        cluster.build_command(&format!("bench {refused_uri} --yes")).expect_failure(expected_cause);
    }
}
