//! The output, errors and prompts of the commands.

use std::io::Write;
use std::time::{Duration, Instant};

use pipevol::cluster::reserve_ports;
use pipevol_bench::BlockClient;
use serde_json::json;

use crate::harness::*;

#[test]
fn volume_commands_cover_the_life_cycle() {
    let cluster = TestCluster::start();
    let volume = cluster.create_named_volume("db", "--size 50gb --shards 3 --io-timeout 20s");
    assert_eq!(cluster.run_command("volume attach db"), volume.uri);
    let shown = cluster.build_command("volume show db").expect_json();
    let expected = json!({
        "name": "db", "size_bytes": 50_000_003_072_u64, "state": "healthy", "reason": null,
        "eviction_count": 0, "uri": volume.uri, "controller": "controller-1", "shard_count": 3,
        "io_timeout_ms": 20_000,
    });
    for (field, value) in expected.as_object().unwrap() {
        assert_eq!(shown.get(field), Some(value), "{field}");
    }
    for index in 0..3 {
        let replica = &shown["replicas"][index];
        assert!(REPLICAS.contains(&replica["node"].as_str().unwrap()));
        assert_eq!(replica["state"], "healthy");
        assert_eq!(replica.get("rebuild_percent"), Some(&json!(null)));
    }

    write_pattern(&volume.uri, 0..2 * MIB, Pattern(1));
    wait_until(
        || cluster.build_command("volume stats db").expect_json(),
        |statistics| statistics["counters"]["write"]["total_bytes"] == 2 * MIB,
    );
    for (arguments, expected_text) in [
        ("status", "3 up, 0 down"),
        ("events", "takeover_completed"),
        ("top", "db "),
        ("node list", "replica-3"),
        ("node show replica-1", "PROVISIONED"),
        ("volume list", "46.6 GiB"),
        ("volume show db", &volume.uri),
        ("volume stats db", "2 MiB"),
        ("volume wait db --timeout 60s", "healthy"),
        ("volume verify db", "512 blocks"),
    ] {
        assert_contains(cluster.run_command(arguments), expected_text);
        cluster.build_command(arguments).expect_json();
    }
    let events = cluster.build_command("events --volume db --limit 1").expect_json();
    assert!(events.as_array().unwrap().len() == 1 && events[0]["volume"] == "db", "{events}");

    cluster.build_command("volume delete db --yes").expect_failure("detach");
    cluster.run_command("volume detach db");
    assert!(BlockClient::connect(&volume.uri).is_err());
    assert_eq!(cluster.run_command("volume attach db"), volume.uri);
    cluster.run_command("volume detach db");
    cluster.run_command("volume delete db --yes");
    assert_eq!(cluster.build_command("volume list").expect_json(), json!([]));
    for node in REPLICAS {
        volume.wait_for_replica_deletion(node);
    }
    assert_pattern(&cluster.create_volume().uri, 0..2 * MIB, Pattern::ZEROS);
}

#[test]
fn invalid_requests_name_their_cause_and_change_nothing() {
    let cluster = TestCluster::start();
    cluster.run_command("volume create db --size 1GiB");
    let ports = reserve_ports(1).unwrap();
    let address = ports[0].address;
    for (arguments, expected_cause) in [
        ("volume create db --size 2G", "already exists"),
        ("volume create ../db --size 1G", "invalid volume name"),
        ("volume create new --size 1X", "expected a size"),
        ("volume create new --size 0", "size in bytes must be"),
        ("volume create new --size 5T", "size in bytes must be"),
        ("volume create new --size 1G --replicas 4", "rack"),
        ("volume create new --size 1G --shards 0", "shard count"),
        ("volume create new --size 1G --io-timeout 30", "expected a duration"),
        ("volume show absent", "absent"),
        ("volume attach db --node replica-1", "controller"),
        ("volume attach db --listen 10809", "expected HOST:PORT"),
        (&format!("volume attach db --listen {address} --tls-dir client.toml"), "create directory"),
        ("volume resize db --size 1M", "cannot shrink"),
        ("volume set db", "--max-iops"),
        ("volume salvage db --yes", "needs no salvage"),
        ("volume clone db@absent copy", "absent"),
        ("snapshot create db", "expected VOLUME@SNAPSHOT"),
        ("snapshot delete db@absent", "does not exist"),
        ("node cordon absent", "absent"),
        ("fault set replica-1 --io-error-rate 2", "from 0 to 1"),
        ("fault set replica-1 --every 1s", "--flush-stall"),
        ("fault set replica-1 --flush-stall 1ms --disk-stall 1ms", "cannot be used with"),
        ("fault set manager-1 --latency 1ms", "only replica nodes"),
        ("status --config absent.toml", "absent.toml does not exist"),
    ] {
        cluster.build_command(arguments).expect_failure(expected_cause);
    }
    let volumes = cluster.build_command("volume list").expect_json();
    assert_eq!(volumes.as_array().unwrap().len(), 1);
    assert_eq!((&volumes[0]["size_bytes"], &volumes[0]["uri"]), (&json!(1 << 30), &json!(null)));
    cluster.kill_node("manager-1").unwrap();
    cluster.build_command("status").expect_failure("start them with `pipevol up --detach");
}

#[test]
fn destructive_commands_ask_first() {
    let cluster = TestCluster::start();
    cluster.run_command("volume create db --size 1G");
    cluster.run_command("snapshot create db@first");
    for arguments in [
        "volume delete db",
        "volume salvage db",
        "snapshot delete db@first",
        "snapshot revert db@first",
        "node remove replica-1",
        "node delete-orphans replica-1",
    ] {
        cluster.build_command(arguments).expect_failure("pass --yes");
    }

    for (answer, is_deleted) in [("\n", false), ("y\n", true)] {
        let (reader, mut writer) = std::io::pipe().unwrap();
        writer.write_all(answer.as_bytes()).unwrap();
        let output = build_command("script", "--quiet --return /dev/null --command")
            .arg(r#""$PIPEVOL" volume delete db"#)
            .envs([("SHELL", "/bin/sh"), ("PIPEVOL", EXECUTABLE)])
            .env("PIPEVOL_CONFIG", cluster.get_client_config_path())
            .stdin(reader)
            .output()
            .unwrap();
        assert_contains(String::from_utf8_lossy(&output.stdout), "1 snapshot are lost. [y/N]");
        assert_eq!(output.status.success(), is_deleted);
        assert_eq!(cluster.build_command("volume list").expect_json() == json!([]), is_deleted);
    }
}

#[test]
fn closed_stdout_ends_commands_quietly() {
    let cluster = TestCluster::start();
    for arguments in ["node list", "status --json", "events --follow", "completions bash"] {
        let (_, writer) = std::io::pipe().unwrap();
        let output = cluster.build_command(arguments).stdout(writer).output().unwrap();
        assert!(output.status.success() && output.stderr.is_empty(), "{arguments}: {output:?}");
    }
}

#[test]
fn help_and_completions_need_no_cluster() {
    let home = tempfile::tempdir().unwrap();
    let build = |arguments| build_pipevol_command(home.path(), arguments);
    for arguments in ["--help", "up --help", "volume create --help", "fault set --help"] {
        assert_contains(build(arguments).expect_success(), "Examples:");
    }
    for arguments in ["completions bash", "completions zsh", "completions fish"] {
        assert_contains(build(arguments).expect_success(), "io-timeout");
    }
    build("volume list").expect_failure("pipevol up");
    build("volume list").env("PIPEVOL_CONFIG", "").expect_failure(".pipevol/client.toml");
}

#[test]
fn volume_limits_apply_to_an_open_connection() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    let mut client = BlockClient::connect(&volume.uri).unwrap();
    // Each limit allows 20 of these writes per second, and a burst of less than one second.
    for flags in ["--max-iops 20", "--max-iops 0 --max-bandwidth 1280K"] {
        cluster.run_command(&format!("volume set db {flags}"));
        let started_at = Instant::now();
        (0..31).for_each(|_| client.write_at(LOAD_BYTES, &[1; 64 << 10]).unwrap());
        assert!(started_at.elapsed() >= Duration::from_millis(500), "{flags}");
    }
    let info =
        cluster.build_command("volume set db --max-bandwidth 0 --max-inflight 8").expect_json();
    let expected = json!({ "max_iops": null, "max_bandwidth_bytes": null, "max_inflight": 8 });
    assert_eq!(info["limits"], expected);
    volume.start_load().stop_without_errors();
}

#[test]
fn inflight_limit_serializes_the_requests_of_all_connections() {
    let cluster = TestCluster::start_with_options("replica_count = 1");
    let volume = cluster.create_named_volume("db", "--size 1048577 --replicas 1");
    assert_eq!(volume.get_info().size_bytes, MIB + BLOCK_BYTES);
    let clients = [(); 6].map(|()| BlockClient::connect(&volume.uri).unwrap());
    cluster.run_command("volume set db --max-inflight 1");
    write_pattern(&volume.uri, 0..MIB, Pattern(1));
    cluster.run_command("fault set replica-1 --latency 300ms");
    let started_at = Instant::now();
    std::thread::scope(|scope| {
        for mut client in clients {
            scope.spawn(move || client.read_at(0, BLOCK_BYTES as u32).unwrap());
        }
    });
    assert!(started_at.elapsed() >= 6 * Duration::from_millis(300));
}

#[test]
fn injected_faults_delay_only_their_operations() {
    let cluster = TestCluster::start_with_options("replica_count = 1");
    let volume = cluster.create_named_volume("db", "--size 1G --replicas 1 --shards 1");
    write_pattern(&volume.uri, 0..MIB, Pattern(1));
    let mut client = BlockClient::connect(&volume.uri).unwrap();
    cluster.run_command("fault set replica-1 --latency 200ms");
    let started_at = Instant::now();
    client.write_at(0, &[1; 4096]).unwrap();
    client.flush().unwrap();
    assert!(started_at.elapsed() >= Duration::from_millis(200));

    cluster.run_command("volume set db --io-timeout 1s");
    cluster.run_command("fault set replica-1 --flush-stall 1h --every 1h");
    client.write_at(0, &[2; 4096]).unwrap();
    assert!(client.flush().is_err());
    client.write_at(0, &[3; 4096]).unwrap();
    cluster.run_command("fault set replica-1 --disk-stall 1h --every 1h");
    // A store acknowledges at most half of the 64 MiB staging ring without its disk.
    assert!((0..=32).any(|_| client.write_at(0, &vec![4; MIB as usize]).is_err()));

    cluster.run_command("fault clear replica-1");
    cluster.run_command("volume set db --io-timeout 30s");
    write_pattern(&volume.uri, 0..MIB, Pattern(2));
    assert_pattern(&volume.uri, 0..MIB, Pattern(2));
}

#[test]
fn maintenance_warns_of_a_last_copy_and_lasts_until_uncordon() {
    let cluster = TestCluster::start_with_options("replica_count = 1");
    cluster.run_command("volume create db --size 1G --replicas 1");
    cluster.build_command("node maintenance replica-1 --duration 200h").expect_failure("7 days");
    let output = cluster.build_command("node maintenance replica-1").output().unwrap();
    assert_contains(String::from_utf8_lossy(&output.stderr), "volume db will be unavailable");
    assert_contains(cluster.run_command("status"), "in maintenance until");
    let node = cluster.build_command("node uncordon replica-1").expect_json();
    assert!(node["state"] == "up" && node["maintenance_ends_at_ms"].is_null(), "{node}");
}
