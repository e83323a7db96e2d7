//! Damaged data and metadata files.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use pipevol_protocol::{VolumeEventKind, VolumeState};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;

use crate::harness::*;

pub const DATA: Range<u64> = LOAD_BYTES..8 * MIB;
pub const BLOCK: Range<u64> = 5 * MIB..5 * MIB + BLOCK_BYTES;
pub const WITHOUT_SCRUB: &str = "overrides.controller.scrub_interval_ms = 3_600_000";

pub fn create_filled_volume(cluster: &TestCluster) -> TestVolume<'_> {
    let volume = cluster.create_volume();
    write_pattern(&volume.uri, DATA, Pattern(1));
    volume.assert_converged();
    volume
}

pub fn flip_bit(path: &Path, offset: u64) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
    file.sync_all().unwrap();
}

/// A verification repairs the damage that it reports.
#[track_caller]
pub fn wait_for_repair(cluster: &TestCluster, volume: &TestVolume) {
    let mut verify = cluster.build_command(&format!("volume verify {}", volume.name));
    let is_identical = |output: &std::process::Output| {
        String::from_utf8_lossy(&output.stdout).contains("3 healthy replicas: identical")
    };
    wait_until(|| verify.output().unwrap(), is_identical);
}

pub fn damage_version(volume: &TestVolume, node: &str, offset: u64, pattern: Pattern) {
    let locations =
        volume.find_stored_blocks(node, &pattern.generate_bytes(offset..offset + BLOCK_BYTES));
    assert!(!locations.is_empty());
    locations.iter().for_each(|(path, offset)| flip_bit(path, offset + 100));
}

fn corrupt_block(volume: &TestVolume, node: &str) {
    damage_version(volume, node, BLOCK.start, Pattern(1));
}

fn is_block_intact(volume: &TestVolume, node: &str) -> bool {
    !volume.find_stored_blocks(node, &Pattern(1).generate_bytes(BLOCK)).is_empty()
}

#[test]
fn read_of_a_corrupt_block_is_served_by_a_peer_and_repairs_it() {
    let cluster = TestCluster::start_with_options(WITHOUT_SCRUB);
    let volume = create_filled_volume(&cluster);
    corrupt_block(&volume, "replica-1");
    corrupt_block(&volume, "replica-2");
    // A read that goes to the intact copy is late, and is therefore also sent to another.
    cluster.run_command("fault set replica-3 --latency 100ms");
    let read_and_inspect = || {
        assert_pattern(&volume.uri, BLOCK, Pattern(1));
        ["replica-1", "replica-2"].into_iter().find(|node| is_block_intact(&volume, node))
    };
    let node = wait_until(read_and_inspect, Option::is_some).unwrap();
    wait_until(
        || volume.get_replica_statistics(node),
        |counters| counters.checksum_error_count > 0,
    );
    cluster.wait_for_event(VolumeEventKind::CorruptionRepaired);
}

#[test]
fn scrub_repairs_a_block_of_a_detached_volume() {
    let cluster = TestCluster::start_with_options("overrides.controller.scrub_interval_ms = 50");
    let volume = create_filled_volume(&cluster);
    cluster.run_command("volume detach db");
    corrupt_block(&volume, "replica-2");
    cluster.wait_for_event(VolumeEventKind::CorruptionRepaired);
    wait_until(|| is_block_intact(&volume, "replica-2"), |is_intact| *is_intact);
    cluster.run_command("volume verify db");
}

#[test]
fn verify_reports_a_corrupt_block_that_only_a_snapshot_holds() {
    let cluster = TestCluster::start_with_options(WITHOUT_SCRUB);
    let volume = create_filled_volume(&cluster);
    cluster.run_command("snapshot create db@old");
    write_pattern(&volume.uri, DATA, Pattern(2));
    volume.assert_converged();
    corrupt_block(&volume, "replica-3");
    cluster.build_command("volume verify db").expect_failure(&BLOCK.start.to_string());
    assert_pattern(&cluster.run_command("snapshot attach db@old"), DATA, Pattern(1));
    wait_until(|| is_block_intact(&volume, "replica-3"), |is_intact| *is_intact);
    volume.assert_converged();
}

#[test]
fn block_without_an_intact_copy_reads_eio_until_it_is_rewritten() {
    let cluster = TestCluster::start_with_options(WITHOUT_SCRUB);
    let volume = create_filled_volume(&cluster);
    REPLICAS.iter().for_each(|node| corrupt_block(&volume, node));
    assert_errno(read_block(&volume.uri, BLOCK.start), Errno::IO);
    assert_pattern(&volume.uri, BLOCK.end..DATA.end, Pattern(1));
    cluster.build_command("volume verify db").expect_failure("1 block");
    write_pattern(&volume.uri, BLOCK, Pattern(2));
    assert_pattern(&volume.uri, BLOCK, Pattern(2));
    volume.assert_converged();
}

/// Damages one kind of file in each of four volumes, while the cluster is stopped.
fn check_file_damage(damage_file: impl Fn(&Path, u64)) {
    // A store writes its first index file after 4,096 blocks.
    const INDEXED_DATA: Range<u64> = LOAD_BYTES..24 * MIB;
    let cluster = TestCluster::start();
    let volumes = ["segment", "log", "index", "manifest"].map(|kind| {
        let volume = cluster.create_named_volume(kind, "--size 1G --shards 1");
        write_pattern(&volume.uri, INDEXED_DATA, Pattern(1));
        wait_until(|| volume.list_replica_files("replica-1", kind), |files| !files.is_empty());
        write_pattern(&volume.uri, DATA, Pattern(2));
        volume
    });
    cluster.stop().unwrap();
    for volume in &volumes {
        for path in volume.list_replica_files("replica-1", &volume.name) {
            damage_file(&path, fs::metadata(&path).unwrap().len());
        }
    }
    cluster.start_stopped_nodes();
    for volume in &volumes {
        assert_pattern(&volume.uri, DATA, Pattern(2));
        wait_for_repair(&cluster, volume);
    }
    cluster.kill_nodes(&REPLICAS[1..]).unwrap();
    for volume in &volumes {
        assert_pattern(&volume.uri, DATA, Pattern(2));
        assert_pattern(&volume.uri, DATA.end..INDEXED_DATA.end, Pattern(1));
    }
}

#[test]
fn files_with_flipped_bits_are_repaired() {
    check_file_damage(|path, size_bytes| {
        (20..size_bytes)
            .step_by(size_bytes as usize / 4 + 1)
            .for_each(|offset| flip_bit(path, offset));
    });
}

#[test]
fn truncated_files_are_repaired() {
    check_file_damage(|path, size_bytes| {
        File::options().write(true).open(path).unwrap().set_len(size_bytes / 3).unwrap();
    });
}

#[test]
fn deleted_files_are_repaired() {
    check_file_damage(|path, _| fs::remove_file(path).unwrap());
}

#[test]
fn unreadable_replica_does_not_stop_its_neighbours() {
    let cluster = TestCluster::start_with_options("replica_count = 1");
    let [unreadable, neighbour] = ["unreadable", "neighbour"]
        .map(|name| cluster.create_named_volume(name, "--size 1G --replicas 1"));
    write_pattern(&unreadable.uri, DATA, Pattern(1));
    let load = neighbour.start_load();
    cluster.kill_node("replica-1").unwrap();
    // Unlike a file mode, a symbolic link loop also stops root.
    let directory = unreadable.get_replica_directory("replica-1");
    let moved_directory = cluster.get_directory().join("moved");
    fs::rename(&directory, &moved_directory).unwrap();
    std::os::unix::fs::symlink(&directory, &directory).unwrap();
    cluster.start_stopped_nodes();
    assert_eq!(unreadable.wait_for_reason("os error").state, VolumeState::Unavailable);
    load.stop_without_errors();

    renameat_with(CWD, &moved_directory, CWD, &directory, RenameFlags::EXCHANGE).unwrap();
    assert_pattern(&unreadable.uri, DATA, Pattern(1));
}

#[test]
fn last_replica_recovers_from_transient_disk_errors() {
    let cluster = TestCluster::start_with_options("replica_count = 1");
    let volume = cluster.create_named_volume("db", "--size 1G --replicas 1");
    let load = volume.start_load();
    cluster.run_command("fault set replica-1 --io-error-rate 0.05");
    cluster.wait_for_event(VolumeEventKind::VolumeUnavailable);
    cluster.run_command("fault clear replica-1");
    load.wait_for_progress();
    // A read has no other copy, so it may have failed.
    load.0.stop().unwrap();
    volume.start_load().stop_without_errors();
    volume.assert_converged();
}
