//! vhost-user-blk exports, through libblkio's driver. `scripts/test-workloads` runs a real guest.

use std::fs;
use std::io::{Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;

use pipevol_bench::{BlockClient, ClientError, Command, CommandKind};
use rustix::io::Errno;
use rustix::process::Signal;

use crate::harness::*;

const FRONTEND_FLAG: &str = "--frontend vhost-user-blk";

fn create_vhost_volume(cluster: &TestCluster) -> TestVolume<'_> {
    cluster.run_command("volume create db --size 64M --shards 2");
    cluster.run_command(&format!("volume attach db {FRONTEND_FLAG}"));
    cluster.attach_volume("db")
}

#[test]
fn export_serves_a_volume_its_snapshot_and_its_growth_until_detached() {
    let cluster = TestCluster::start();
    let path = &create_vhost_volume(&cluster).uri;
    assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o077, 0);
    write_pattern(path, 0..3 * MIB, Pattern(1));
    wait_until(
        || cluster.build_command("volume stats db").expect_json(),
        |statistics| statistics["counters"]["write"]["total_bytes"] == 3 * MIB,
    );

    cluster.run_command("snapshot create db@old");
    write_pattern(path, 0..MIB, Pattern(2));
    let snapshot_path = cluster.run_command(&format!("snapshot attach db@old {FRONTEND_FLAG}"));
    assert_pattern(&snapshot_path, 0..3 * MIB, Pattern(1));
    let mut snapshot = BlockClient::connect(&snapshot_path).unwrap();
    assert!(snapshot.get_export().is_read_only);
    assert_errno(snapshot.write_at(0, &[1; 512]), Errno::IO);

    let mut client = BlockClient::connect(path).unwrap();
    assert_errno(client.write_at(64 * MIB, &[1; 512]), Errno::IO);
    cluster.run_command("volume resize db --size 128M");
    client.write_at(64 * MIB, &[1; 512]).unwrap();
    assert_eq!(BlockClient::connect(path).unwrap().get_export().size_bytes, 128 * MIB);

    cluster.run_command("volume detach db");
    assert!(matches!(client.write_at(0, &[1; 512]), Err(ClientError::Closed)));
    assert_pattern(&cluster.run_command("volume attach db --frontend nbd"), 0..MIB, Pattern(2));
}

#[test]
fn detach_completes_the_admitted_requests() {
    let cluster = TestCluster::start();
    let mut client = pipevol_bench::connect(&create_vhost_volume(&cluster).uri).unwrap();
    for node in REPLICAS {
        cluster.run_command(&format!("fault set {node} --latency 1s"));
    }
    client.submit_command(Command::new(CommandKind::Write, 0, 4096), "write").fill(1);
    // This error needs no disk, and proves that the write was admitted.
    client.submit_command(Command::new(CommandKind::Read, 64 * MIB, 4096), "read");
    let mut wait_for_completion = || loop {
        let transfer = client.transfer_data(WAIT_TIMEOUT);
        if let Some(completion) = client.poll_completion().unwrap() {
            return (completion.context, completion.result.is_ok());
        }
        transfer.unwrap();
    };
    assert_eq!(wait_for_completion(), ("read", false));
    cluster.run_command("volume detach db");
    assert_eq!(wait_for_completion(), ("write", true));
}

#[test]
fn load_is_correct_beside_bad_clients_under_limits_and_through_a_controller_restart() {
    let cluster = TestCluster::start();
    let volume = create_vhost_volume(&cluster);
    let get_features = [1, 1, 0].map(u32::to_ne_bytes).concat();
    let [mut incomplete, mut malformed, mut unread] =
        [(); 3].map(|()| UnixStream::connect(&volume.uri).unwrap());
    incomplete.write_all(&get_features[..5]).unwrap();
    malformed.write_all(&[0xff; 12]).unwrap();
    assert_eq!(malformed.read(&mut [0]).unwrap(), 0);
    assert!(unread.write_all(&get_features.repeat(1 << 20)).is_err());

    let load = volume.start_load();
    cluster.run_command("volume set db --max-inflight 16");
    load.stop_without_errors();

    let load = volume.start_load();
    cluster.kill_node("controller-1").unwrap();
    cluster.start_stopped_nodes();
    load.stop_after_disconnects();
    volume.assert_converged();
}

#[test]
fn requests_complete_once_when_the_client_resumes_from_the_available_index() {
    let cluster = TestCluster::start();
    let path = &create_vhost_volume(&cluster).uri;
    let mut guest = TestGuest::connect(path);
    cluster.set_disk_faults("--latency 500ms");
    guest.submit_write(0, 0, &[1; 512]);
    guest.wait_for_admission();
    send_signal(cluster.get_pid("controller-1").unwrap(), Signal::TERM);
    assert_eq!(guest.socket.read(&mut [0]).unwrap(), 0);
    guest.submit_write(1, 512, &[2; 512]);
    cluster.set_disk_faults("--latency 0ms");
    cluster.stop_node("controller-1").unwrap();
    cluster.start_stopped_nodes();

    guest.reconnect(path);
    guest.submit_write(2, 1024, &[3; 512]);
    assert_eq!(guest.wait_for_completions(3), [0, 1, 2].map(|head| (head, true)));
    let data = BlockClient::connect(path).unwrap().read_at(0, 1536).unwrap();
    assert_eq!(data, [[1; 512], [2; 512], [3; 512]].concat());
    assert_eq!(guest.wait_for_completions(0), []);
}

#[test]
fn guest_memory_is_excluded_from_core_dumps() {
    let cluster = TestCluster::start();
    let mut guest = TestGuest::connect(&create_vhost_volume(&cluster).uri);
    guest.wait_for_admission();
    let pid = cluster.get_pid("controller-1").unwrap();
    let mappings = fs::read_to_string(format!("/proc/{pid}/smaps")).unwrap();
    let is_excluded = |mapping: &str| {
        mapping.lines().find(|line| line.starts_with("VmFlags:")).unwrap().contains(" dd")
    };
    assert_eq!(Vec::from_iter(mappings.split("/memfd:guest").skip(1).map(is_excluded)), [true; 2]);
}

#[test]
fn bench_and_soak_use_the_frontend() {
    let directory = tempfile::tempdir().unwrap();
    let build_command = |arguments: &str| {
        let arguments = format!("{arguments} --data-dir . --size 2M --shards 2 {FRONTEND_FLAG}");
        build_pipevol_command(directory.path(), &arguments)
    };
    // The depth exceeds what one virtqueue holds.
    let report = build_command("bench --queue-depth 400 --warmup 0s --duration 1s").expect_json();
    assert!(report["read_back_count"].as_u64().unwrap() > 0, "{report}");
    build_command("bench --workload fua").expect_failure("does not support FUA");
    let report = build_command("soak --seed 1 --rounds 1 --scenario takeover").expect_json();
    assert!(report["mutation_count"].as_u64().unwrap() > 0, "{report}");
}
