//! `pipevol soak`.

use std::path::Path;
use std::{fs, thread};

use pipevol::cluster::LocalCluster;

use crate::harness::*;

const COMMAND: &str = "soak --data-dir . --seed 1 --size 4M --shards 2";

#[test]
fn short_soak_finds_no_violation() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = format!("{COMMAND} --rounds 3 --scenario two-replicas,takeover,kill-all");
    let report = build_pipevol_command(directory.path(), &arguments).expect_json();
    assert_eq!(report["round_count"], 3);
    for field in
        ["read_count", "mutation_count", "flush_count", "abandoned_count", "eviction_count"]
    {
        assert!(report[field].as_u64().unwrap() > 0, "{report}");
    }
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
}

fn find_export_uri(parent_directory: &Path) -> Option<String> {
    let directory = fs::read_dir(parent_directory).ok()?.next()?.ok()?.path();
    let client = LocalCluster::open(directory, EXECUTABLE).ok()?.create_client().ok()?;
    pipevol::block_on(client.list_volumes()).ok()?.pop()?.uri
}

#[test]
fn soak_fails_when_the_volume_changes_outside_its_history() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = format!("{COMMAND} --duration 30s --scenario one-replica");
    thread::scope(|scope| {
        scope.spawn(|| {
            let uri = wait_until(|| find_export_uri(directory.path()), Option::is_some).unwrap();
            // The soak may detect the first blocks and exit before the write ends.
            let _ = try_write_pattern(&uri, 0..4 * MIB, Pattern(1));
        });
        let mut command = build_pipevol_command(directory.path(), &arguments);
        command.env("TMPDIR", directory.path()).expect_failure("that no client wrote");
    });
}
