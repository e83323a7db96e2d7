//! Damage to several replicas at once, and to replicas that leave or join the healthy set.

use std::fs::{self, File};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use pipevol_protocol::{VolumeEventKind, VolumeState};
use rustix::io::Errno;
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

use crate::harness::*;
use crate::integrity::{
    BLOCK, DATA, WITHOUT_SCRUB, create_filled_volume, damage_version, flip_bit, wait_for_repair,
};

/// A store indexes its first 16 MiB.
const SHARD_BYTES: u64 = 20 * MIB;
/// The data that one entry page maps.
const PAGE_DATA_BYTES: u64 = 254 * BLOCK_BYTES;

fn create_indexed_volume(cluster: &TestCluster, shard_count: u64) -> TestVolume<'_> {
    let volume = cluster.create_named_volume("db", &format!("--size 1T --shards {shard_count}"));
    write_pattern(&volume.uri, 0..shard_count * SHARD_BYTES, Pattern(1));
    for node in REPLICAS {
        (0..shard_count).for_each(|shard| wait_for_checkpoint(&volume, node, shard));
    }
    wait_for_repair(cluster, &volume);
    volume
}

fn wait_for_checkpoint(volume: &TestVolume, node: &str, shard: u64) {
    // It follows the envelope's header, the store's key and its status.
    const HAS_MANIFEST_OFFSET: usize = 12 + 34 + 1;
    let path = volume.get_replica_directory(node).join(format!("{shard}/0.manifest"));
    wait_until(|| fs::read(&path).unwrap()[HAS_MANIFEST_OFFSET], |byte| *byte == 1);
}

/// Flips one bit in each copy of an entry page, and returns the bytes of a one-shard volume that it maps.
fn damage_entry_page(volume: &TestVolume, node: &str, shard: u64, page: u64) -> Range<u64> {
    let path = volume.get_replica_directory(node).join(format!("{shard}/0.index"));
    let first_block = ((page * PAGE_DATA_BYTES / BLOCK_BYTES) as u32).to_le_bytes();
    let index = fs::read(&path).unwrap();
    let copies = index
        .chunks(BLOCK_BYTES as usize)
        .zip(0..)
        .filter(|(bytes, _)| bytes.starts_with(b"PVEP") && bytes[12..16] == first_block);
    assert!(copies.inspect(|(_, number)| flip_bit(&path, number * BLOCK_BYTES + 40)).count() > 0);
    page * PAGE_DATA_BYTES..(page + 1) * PAGE_DATA_BYTES
}

/// `damage_replica` runs for each replica and its index, while the cluster is stopped.
fn check_damage_to_every_replica(
    shard_count: u64,
    damage_replica: impl Fn(&TestCluster, &TestVolume, &str, u64),
) {
    let cluster = TestCluster::start_with_options(WITHOUT_SCRUB);
    let volume = create_indexed_volume(&cluster, shard_count);
    cluster.stop().unwrap();
    for (node, index) in REPLICAS.into_iter().zip(0..) {
        damage_replica(&cluster, &volume, node, index);
    }
    cluster.start_stopped_nodes();
    assert_pattern(&volume.uri, 0..shard_count * SHARD_BYTES, Pattern(1));
    wait_for_repair(&cluster, &volume);
    cluster.kill_nodes(&REPLICAS[1..]).unwrap();
    assert_pattern(&volume.uri, 0..shard_count * SHARD_BYTES, Pattern(1));
}

#[test]
fn different_index_page_of_each_replica_is_repaired() {
    check_damage_to_every_replica(1, |_, volume, node, index| {
        _ = damage_entry_page(volume, node, 0, 5 * index)
    });
}

#[test]
fn empty_replica_is_rebuilt_from_two_with_different_damaged_index_pages() {
    check_damage_to_every_replica(1, |cluster, volume, node, index| match index {
        2 => cluster.wipe_node(node),
        _ => _ = damage_entry_page(volume, node, 0, 5 * index),
    });
}

#[test]
fn index_page_in_a_different_shard_of_each_replica_is_repaired() {
    check_damage_to_every_replica(3, |_, volume, node, shard| {
        _ = damage_entry_page(volume, node, shard, 1)
    });
}

#[test]
fn superblock_or_manifest_in_a_different_shard_of_each_replica_is_repaired() {
    check_damage_to_every_replica(3, |_, volume, node, shard| {
        let directory = volume.get_replica_directory(node).join(shard.to_string());
        let names = if shard == 0 { &["0.manifest"][..] } else { &["1.manifest", "2.manifest"] };
        for path in names.iter().map(|name| directory.join(name)).filter(|path| path.exists()) {
            flip_bit(&path, 20);
        }
    });
}

/// Returns the volume, and the bytes that its only member has lost.
fn damage_last_replica(cluster: &TestCluster) -> (TestVolume<'_>, Range<u64>) {
    let volume = create_indexed_volume(cluster, 1);
    cluster.kill_nodes(&REPLICAS[1..]).unwrap();
    write_pattern(&volume.uri, SHARD_BYTES..SHARD_BYTES + MIB, Pattern(1));
    cluster.stop_node("replica-1").unwrap();
    let lost = damage_entry_page(&volume, "replica-1", 0, 3);
    cluster.start_nodes(&["replica-1"]).unwrap();
    for offset in [lost.start, lost.end - BLOCK_BYTES] {
        assert_errno(read_block(&volume.uri, offset), Errno::IO);
    }
    assert_pattern(&volume.uri, 0..lost.start, Pattern(1));
    assert_pattern(&volume.uri, lost.end..SHARD_BYTES + MIB, Pattern(1));
    cluster.wait_for_event(VolumeEventKind::DataLost);
    (volume, lost)
}

#[test]
fn last_replica_loses_only_the_range_of_a_damaged_page_until_stale_replicas_restore_it() {
    let cluster = TestCluster::start_with_options(WITHOUT_SCRUB);
    let (volume, lost) = damage_last_replica(&cluster);
    let (written_end, trimmed_start) = (lost.start + BLOCK_BYTES, lost.end - 9 * BLOCK_BYTES);
    cluster.run_command("snapshot create db@damaged");
    write_pattern(&volume.uri, lost.start..written_end, Pattern(2));
    build_qemu_io_command(&volume.uri, &[&format!("discard {trimmed_start} 2M")]).expect_success();
    assert_pattern(&volume.uri, lost.start..written_end, Pattern(2));
    assert_pattern(&volume.uri, trimmed_start..lost.end, Pattern::ZEROS);

    cluster.start_stopped_nodes();
    wait_for_repair(&cluster, &volume);
    assert_pattern(&volume.uri, lost.start..written_end, Pattern(2));
    assert_pattern(&volume.uri, written_end..trimmed_start, Pattern(1));
    assert_pattern(&volume.uri, trimmed_start..lost.end, Pattern::ZEROS);
    assert_pattern(&cluster.run_command("snapshot attach db@damaged"), lost, Pattern(1));
}

#[test]
fn range_without_an_intact_copy_is_rebuilt_as_lost_and_reads_eio_until_it_is_rewritten() {
    let cluster = TestCluster::start_with_options(WITHOUT_SCRUB);
    let (volume, lost) = damage_last_replica(&cluster);
    REPLICAS[1..].iter().for_each(|node| cluster.wipe_node(node));
    cluster.start_stopped_nodes();
    volume.wait_for_members(&REPLICAS);
    assert_errno(read_block(&volume.uri, lost.start), Errno::IO);
    cluster.build_command("volume verify db").expect_failure(&lost.start.to_string());
    write_pattern(&volume.uri, lost, Pattern(1));
    wait_for_repair(&cluster, &volume);
    assert_pattern(&volume.uri, 0..SHARD_BYTES, Pattern(1));
}

#[test]
fn stale_replica_restores_no_range_that_changed_after_its_eviction() {
    let cluster = TestCluster::start_with_options(WITHOUT_SCRUB);
    let volume = cluster.create_named_volume("db", "--size 1G --shards 1");
    write_pattern(&volume.uri, 0..MIB, Pattern(2));
    cluster.kill_nodes(&REPLICAS[1..]).unwrap();
    write_pattern(&volume.uri, 0..SHARD_BYTES, Pattern(1));
    wait_for_checkpoint(&volume, "replica-1", 0);
    cluster.stop_node("replica-1").unwrap();
    let lost = damage_entry_page(&volume, "replica-1", 0, 0);
    cluster.start_stopped_nodes();
    volume.wait_for_reason("accept-loss");
    assert_errno(read_block(&volume.uri, lost.start), Errno::IO);
    let block_count = (lost.end - lost.start) / pipevol_protocol::BLOCK_SIZE as u64;
    cluster.run_command(&format!("volume accept-loss db --blocks {block_count} --yes"));
    volume.wait_for_members(&REPLICAS);
    assert_errno(read_block(&volume.uri, lost.start), Errno::IO);
    assert_pattern(&volume.uri, lost.end..SHARD_BYTES, Pattern(1));
}

fn check_damage_to_evicted_replica(damage_segment: impl Fn(&Path)) {
    let cluster = TestCluster::start_with_options(WITHOUT_SCRUB);
    let volume = create_filled_volume(&cluster);
    cluster.kill_node("replica-1").unwrap();
    write_pattern(&volume.uri, 16 * MIB..17 * MIB, Pattern(1));
    volume.wait_for_eviction("replica-1");
    volume.list_replica_files("replica-1", ".segment").iter().for_each(|path| damage_segment(path));
    cluster.start_stopped_nodes();
    volume.wait_for_state(VolumeState::Healthy);
    cluster.kill_nodes(&REPLICAS[1..]).unwrap();
    assert_pattern(&volume.uri, DATA, Pattern(1));
}

#[test]
fn evicted_replica_with_deleted_data_is_repaired_before_it_joins() {
    check_damage_to_evicted_replica(|path| fs::remove_file(path).unwrap());
}

#[test]
fn evicted_replica_with_truncated_data_is_repaired_before_it_joins() {
    check_damage_to_evicted_replica(|path| drop(File::create(path).unwrap()));
}

#[test]
fn evicted_replica_with_flipped_bits_is_repaired_before_it_joins() {
    check_damage_to_evicted_replica(|path| flip_bit(path, MIB + 100));
}

#[test]
fn lower_replica_count_keeps_no_damaged_copy() {
    let cluster = TestCluster::start_with_options(WITHOUT_SCRUB);
    let volume = create_filled_volume(&cluster);
    for (node, index) in REPLICAS.into_iter().zip(0..) {
        damage_version(&volume, node, DATA.start + index * MIB, Pattern(1));
    }
    cluster.run_command("volume set db --replicas 1");
    wait_until(|| volume.get_info().replicas, |replicas| replicas.len() == 1);
    assert_pattern(&volume.uri, DATA, Pattern(1));
}

#[test]
fn rebuild_copies_each_version_of_a_block_from_the_source_that_has_it_intact() {
    let cluster = TestCluster::start_with_options(WITHOUT_SCRUB);
    let volume = create_filled_volume(&cluster);
    cluster.run_command("snapshot create db@old");
    write_pattern(&volume.uri, BLOCK, Pattern(2));
    cluster.wipe_node("replica-3");
    volume.wait_for_eviction("replica-3");
    damage_version(&volume, "replica-1", BLOCK.start, Pattern(1));
    damage_version(&volume, "replica-2", BLOCK.start, Pattern(2));
    cluster.start_stopped_nodes();
    volume.wait_for_members(&REPLICAS);
    cluster.kill_nodes(&REPLICAS[..2]).unwrap();
    assert_pattern(&volume.uri, BLOCK, Pattern(2));
    assert_pattern(&cluster.run_command("snapshot attach db@old"), BLOCK, Pattern(1));
}

/// Makes every `pread` at `offset` fail with EIO, in this thread and the processes that it starts.
fn inject_read_error(offset: u64) {
    let condition = SeccompCondition::new(3, SeccompCmpArgLen::Qword, SeccompCmpOp::Eq, offset);
    let rules = [(libc::SYS_pread64, vec![SeccompRule::new(vec![condition.unwrap()]).unwrap()])];
    let (action, architecture) = (SeccompAction::Errno(libc::EIO as u32), std::env::consts::ARCH);
    let filter = SeccompFilter::new(
        rules.into(),
        SeccompAction::Allow,
        action,
        architecture.try_into().unwrap(),
    );
    seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
}

#[test]
fn unreadable_unflushed_block_does_not_stop_the_takeover_after_a_power_loss() {
    check_unreadable_unflushed_block("overrides.replica-1.disk_engine = 'threads'");
    check_unreadable_unflushed_block(
        "overrides.replica-1 = { disk_engine = 'threads', journal = false }",
    );
}

fn check_unreadable_unflushed_block(options: &str) {
    let cluster = TestCluster::start_with_options(options);
    let volume = create_filled_volume(&cluster);
    let unflushed = Pattern(2).generate_bytes(DATA.end..DATA.end + BLOCK_BYTES);
    cluster.run_command("fault set replica-1 --flush-stall 59s --every 60s");
    let mut client = pipevol_bench::BlockClient::connect(&volume.uri).unwrap();
    client.write_at(DATA.end, &unflushed).unwrap();
    let (_, offset) = wait_until(
        || volume.find_stored_blocks("replica-1", &unflushed),
        |found| !found.is_empty(),
    )[0];
    cluster.simulate_reboot();
    cluster.start_nodes(&["manager-1"]).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            inject_read_error(offset);
            cluster.start_nodes(&["replica-1"]).unwrap();
        });
    });
    cluster.run_command("fault clear replica-1");
    cluster.start_stopped_nodes();
    assert_pattern(&volume.uri, DATA, Pattern(1));
    assert!(read_block(&volume.uri, DATA.end).unwrap() == unflushed);
}

#[test]
fn scrub_finishes_a_pass_that_takes_longer_than_any_controller_runs() {
    // A pass takes 20 intervals.
    let cluster = TestCluster::start_with_options("overrides.controller.scrub_interval_ms = 200");
    let volume = create_indexed_volume(&cluster, 1);
    cluster.stop_node("controller-1").unwrap();
    let last_block = SHARD_BYTES - BLOCK_BYTES..SHARD_BYTES;
    damage_version(&volume, "replica-2", last_block.start, Pattern(1));
    let expected = Pattern(1).generate_bytes(last_block);
    let run_controller = || {
        cluster.start_stopped_nodes();
        std::thread::sleep(Duration::from_millis(1500));
        cluster.stop_node("controller-1").unwrap();
        volume.find_stored_blocks("replica-2", &expected)
    };
    wait_until(run_controller, |locations| !locations.is_empty());
}

#[test]
fn waiting_takeover_serves_once_the_damaged_stores_are_repaired() {
    let cluster = TestCluster::start_with_options(WITHOUT_SCRUB);
    let volume = cluster.create_named_volume("db", "--size 1G --replicas 2 --shards 2");
    write_pattern(&volume.uri, 0..16 * MIB, Pattern(1));
    let nodes = volume.list_nodes(pipevol_protocol::ReplicaState::Healthy);
    cluster.stop_node("controller-1").unwrap();
    nodes.iter().for_each(|node| cluster.stop_node(node).unwrap());
    // The second call undoes the first.
    let flip_superblock_bits = || {
        for (shard, node) in nodes.iter().enumerate() {
            let directory = volume.get_replica_directory(node).join(shard.to_string());
            ["0.manifest", "3.manifest"]
                .iter()
                .for_each(|name| flip_bit(&directory.join(name), 14));
        }
    };
    flip_superblock_bits();
    damage_version(&volume, &nodes[1], 0, Pattern(1));
    cluster.start_stopped_nodes();
    volume.wait_for_reason("only intact copy");
    flip_superblock_bits();
    volume.wait_for_state(VolumeState::Healthy);
    assert_pattern(&volume.uri, 0..16 * MIB, Pattern(1));
}
