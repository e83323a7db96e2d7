//! What a file system needs that is mounted on the host of its own controller or replica.

use std::fs;

use crate::harness::*;

const PACKAGING_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging");
/// A bit of the `flags` field in /proc/PID/stat.
const PF_MEMALLOC_NOIO: u64 = 0x8_0000;

#[test]
fn daemons_are_io_flushers_or_say_why_not() {
    let cluster = TestCluster::start_with_options("replica_count = 1");
    for node in cluster.list_nodes() {
        let pid = &cluster.build_command(&format!("node show {}", node.name)).expect_json()["pid"];
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
        let flags: u64 = stat.split(' ').nth(8).unwrap().parse().unwrap();
        let log = fs::read_to_string(cluster.get_log_path(&node.name)).unwrap();
        assert_eq!(flags & PF_MEMALLOC_NOIO == 0, log.contains("CAP_SYS_RESOURCE"), "{log}");
    }
}

#[test]
fn needrestart_selects_no_packaged_service() {
    // This is how needrestart 3.6 applies `override_rc`.
    let script = r#"do shift; for $unit (@ARGV) {
        ($pattern) = grep { $unit =~ /$_/ } keys %{$nrconf{override_rc}};
        print $unit if $nrconf{override_rc}{$pattern} // 1;
    }"#;
    let mut command = build_command("perl", "-e");
    command.arg(script).arg(format!("{PACKAGING_DIRECTORY}/needrestart.conf"));
    command
        .args(["manager", "controller", "replica"].map(|role| format!("pipevol@{role}.service")));
    assert_eq!(command.arg("other.service").expect_success(), "other.service");
}

#[test]
fn packaged_controller_stops_after_network_mounts() {
    let path =
        format!("{PACKAGING_DIRECTORY}/systemd/pipevol@controller.service.d/controller.conf");
    let unit = fs::read_to_string(path).unwrap();
    for expected_line in ["Wants=remote-fs-pre.target", "Before=remote-fs-pre.target"] {
        assert!(unit.lines().any(|line| line == expected_line), "{unit}");
    }
}
