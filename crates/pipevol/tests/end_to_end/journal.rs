//! Damage to the journal, to the log and to recent writes, on a disk with the default settings.

use std::fs;
use std::path::{Path, PathBuf};

use pipevol_bench::BlockClient;
use pipevol_protocol::VolumeState;
use rustix::io::Errno;

use crate::harness::*;
use crate::integrity::{WITHOUT_SCRUB, flip_bit};

fn start_on_device() -> TestCluster {
    TestCluster::start_in_directory(Path::new(env!("CARGO_TARGET_TMPDIR")), WITHOUT_SCRUB)
}

fn get_block(index: u64, pattern: u8) -> Vec<u8> {
    Pattern(pattern.into()).generate_bytes(index * BLOCK_BYTES..(index + 1) * BLOCK_BYTES)
}

fn get_journal_directory(cluster: &TestCluster, node: &str) -> PathBuf {
    cluster.get_data_dir(node).join("volumes/journal")
}

/// The file and the offset of `block` in the journal of `node`.
fn find_in_journal(cluster: &TestCluster, node: &str, block: &[u8]) -> Option<(PathBuf, u64)> {
    fs::read_dir(get_journal_directory(cluster, node)).ok()?.flatten().find_map(|entry| {
        let index =
            fs::read(entry.path()).ok()?.chunks(block.len()).position(|other| other == block)?;
        Some((entry.path(), index as u64 * BLOCK_BYTES))
    })
}

/// The first MiB has pattern 1, and only `members` are running.
fn create_written_volume<'a>(cluster: &'a TestCluster, members: &[&str]) -> TestVolume<'a> {
    let flags = format!("--size 64M --shards 1 --min-replicas {}", members.len());
    let volume = cluster.create_named_volume("db", &flags);
    cluster.kill_nodes(&REPLICAS[members.len()..]).unwrap();
    write_pattern(&volume.uri, 0..MIB, Pattern(1));
    volume
}

/// Flushes each of the first three blocks by itself, and kills `members` while only their journals have those
/// durably. Returns the blocks' pattern.
fn commit_to_journal_and_kill(cluster: &TestCluster, volume: &TestVolume, members: &[&str]) -> u8 {
    let (mut client, mut pattern) = (BlockClient::connect(&volume.uri).unwrap(), 1);
    // The first flushes only make the journal create a segment.
    let commit_blocks = || {
        cluster.start_nodes(members).unwrap();
        pattern += 1;
        for index in (3..64).chain(0..3) {
            client.write_at(index * BLOCK_BYTES, &get_block(index, pattern)).unwrap();
            client.flush().unwrap();
        }
        cluster.kill_nodes(members).unwrap();
        let has_block =
            |(node, index)| find_in_journal(cluster, node, &get_block(index, pattern)).is_some();
        members.iter().copied().zip((0..3).rev()).all(has_block)
    };
    wait_until(commit_blocks, |is_journaled| *is_journaled);
    pattern
}

#[test]
fn different_unflushed_block_of_each_member_is_repaired_after_a_crash_of_every_process() {
    let cluster = start_on_device();
    let volume = create_written_volume(&cluster, &REPLICAS);
    cluster.set_disk_faults("--flush-stall 60s --every 61s");
    let mut client = BlockClient::connect(&volume.uri).unwrap();
    // The later writes release the first from the staging rings.
    for start in (0..8).map(|index| index * MIB) {
        client.write_at(start, &Pattern(2).generate_bytes(start..start + MIB)).unwrap();
    }
    cluster.kill_node("controller-1").unwrap();
    cluster.kill_nodes(&REPLICAS).unwrap();
    for (node, index) in REPLICAS.into_iter().zip(0..) {
        cluster.run_command(&format!("fault clear {node}"));
        let (path, offset) = volume.find_stored_blocks(node, &get_block(index, 2)).remove(0);
        flip_bit(&path, offset + 100);
    }
    cluster.start_stopped_nodes();
    assert_pattern(&volume.uri, 0..8 * MIB, Pattern(2));
}

#[test]
fn bad_frame_header_on_each_member_loses_nothing() {
    for members in [&REPLICAS[..1], &REPLICAS[..]] {
        let cluster = start_on_device();
        let volume = create_written_volume(&cluster, members);
        let pattern = commit_to_journal_and_kill(&cluster, &volume, members);
        for (node, index) in members.iter().zip((0..3).rev()) {
            let (path, offset) =
                find_in_journal(&cluster, node, &get_block(index, pattern)).unwrap();
            flip_bit(&path, offset - BLOCK_BYTES + 40);
        }
        cluster.delete_witnesses();
        cluster.start_nodes(members).unwrap();
        assert_pattern(&volume.uri, 0..64 * BLOCK_BYTES, Pattern(pattern.into()));
    }
}

#[test]
fn missing_journals_serve_no_old_data_and_leave_the_stores_to_a_salvage() {
    let cluster = start_on_device();
    let volume = create_written_volume(&cluster, &REPLICAS);
    cluster.stop().unwrap();
    cluster.start_stopped_nodes();
    commit_to_journal_and_kill(&cluster, &volume, &REPLICAS);
    cluster.simulate_reboot();
    for node in REPLICAS {
        fs::remove_dir_all(get_journal_directory(&cluster, node)).unwrap();
    }
    cluster.start_stopped_nodes();
    assert_eq!(volume.wait_for_reason("salvage").state, VolumeState::Unavailable);
    cluster.run_command("volume detach db");
    cluster.run_command("volume salvage db --yes");
    assert_pattern(&cluster.attach_volume("db").uri, 64 * BLOCK_BYTES..MIB, Pattern(1));
}

#[test]
fn bad_block_that_the_last_member_has_just_flushed_never_reads_as_old_data() {
    let (cluster, members) = (start_on_device(), &REPLICAS[..1]);
    let volume = create_written_volume(&cluster, members);
    let block = get_block(2, commit_to_journal_and_kill(&cluster, &volume, members));
    let copies = volume.find_stored_blocks(members[0], &block);
    for (path, offset) in copies.into_iter().chain(find_in_journal(&cluster, members[0], &block)) {
        flip_bit(&path, offset + 100);
    }
    cluster.simulate_reboot();
    cluster.start_stopped_nodes();
    cluster.run_command("volume detach db");
    assert_errno(read_block(&cluster.attach_volume("db").uri, 2 * BLOCK_BYTES), Errno::IO);
    assert_pattern(&volume.uri, 64 * BLOCK_BYTES..MIB, Pattern(1));
}

#[test]
fn writes_that_only_the_staging_rings_hold_survive_a_crash_of_every_process() {
    let cluster = start_on_device();
    let volume = create_written_volume(&cluster, &REPLICAS);
    cluster.set_disk_faults("--disk-stall 60s --every 61s");
    let mut client = BlockClient::connect(&volume.uri).unwrap();
    (0..8).for_each(|index| client.write_at(index * BLOCK_BYTES, &get_block(index, 2)).unwrap());
    cluster.kill_node("controller-1").unwrap();
    cluster.kill_nodes(&REPLICAS).unwrap();
    for node in REPLICAS {
        cluster.run_command(&format!("fault clear {node}"));
        assert_eq!(volume.find_stored_blocks(node, &get_block(0, 2)), []);
    }
    cluster.start_stopped_nodes();
    assert_pattern(&volume.uri, 0..8 * BLOCK_BYTES, Pattern(2));
}
