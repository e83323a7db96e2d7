//! Requests to a volume that has no reachable replica.

use pipevol_bench::{Command, CommandKind};

use crate::harness::*;

/// The peak resident memory of the controller, without the guest memory that it still maps.
fn measure_peak_memory_bytes(cluster: &TestCluster) -> u64 {
    let pid = cluster.get_pid("controller-1").unwrap();
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let parse_kib = |name| -> u64 {
        status.split_once(name).unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
    };
    (parse_kib("VmHWM:") - parse_kib("RssShmem:")) << 10
}

fn check_backlog(kind: ExportKind, limit_flags: &str) {
    const REQUEST_COUNT: u64 = 256;
    let cluster = TestCluster::start();
    let export = cluster.create_export(kind);
    let set_options =
        |flags: &str| cluster.run_command(&format!("volume set {} {flags}", export.name));
    cluster.kill_nodes(&REPLICAS).unwrap();
    let clients = [CommandKind::Read, CommandKind::Write].map(|command_kind| {
        let mut client = export.connect_client();
        for _ in 0..REQUEST_COUNT {
            client.0.submit_command(Command::new(command_kind, 0, MIB as u32), ());
        }
        set_options(&format!("--io-timeout 2s {limit_flags}"));
        client.send_requests();
        let get_statistics =
            || pipevol::block_on(cluster.client.get_volume_statistics(&export.name));
        std::thread::scope(|scope| {
            let receiver =
                scope.spawn(|| (0..REQUEST_COUNT).all(|_| !client.wait_for_completion()));
            wait_until(
                || get_statistics().unwrap().counters.inflight_count,
                |count| *count > 0 || receiver.is_finished(),
            );
            // A request whose own timeout starts after the first ones have failed would now hang.
            set_options("--io-timeout 10m");
            assert!(receiver.join().unwrap());
        });
        wait_until(|| get_statistics().unwrap().counters.inflight_count, |count| *count == 0);
        client
    });
    let peak_bytes = measure_peak_memory_bytes(&cluster);
    assert!(peak_bytes < REQUEST_COUNT / 2 * MIB, "the controller used {peak_bytes} bytes");

    cluster.start_stopped_nodes();
    write_pattern(&export.uri, 0..MIB, Pattern(1));
    for mut client in clients {
        client.queue_write(0, 4096, 1);
        assert!(client.wait_for_completion());
    }
}

#[test]
fn backlog_in_a_socket_fails_with_the_first_timeout() {
    check_backlog(ExportKind::Unix, "");
}

#[test]
fn backlog_in_a_virtqueue_fails_with_the_first_timeout() {
    check_backlog(ExportKind::VhostUser, "");
}

#[test]
fn backlog_behind_a_limit_fails_with_the_first_timeout() {
    check_backlog(ExportKind::Tcp, "--max-inflight 4");
}

#[test]
fn write_that_timed_out_does_not_replace_a_later_one() {
    let cluster = TestCluster::start();
    let export = cluster.create_export(ExportKind::Unix);
    write_pattern(&export.uri, 0..MIB, Pattern(1));
    cluster.run_command("volume set unix --io-timeout 300ms --max-inflight 2");
    let mut client = export.connect_client();
    cluster.kill_nodes(&REPLICAS).unwrap();
    // They wait for the rest of a block, for the replicas, in the limiter and in the socket.
    for (block, length) in [(0, 512), (1, 4096), (2, 4096), (3, 4096)] {
        client.queue_write(block * BLOCK_BYTES, length, 1);
    }
    assert!((0..4).all(|_| !client.wait_for_completion()));

    cluster.run_command("volume set unix --io-timeout 60s");
    let mut other_client = export.connect_client();
    other_client.queue_write(0, 16384, 0);
    other_client.send_requests();
    cluster.start_stopped_nodes();
    assert!(other_client.wait_for_completion());
    assert_pattern(&export.uri, 0..16384, Pattern::ZEROS);
}
