//! Snapshots, clones and growth.

use pipevol_bench::BlockClient;
use pipevol_protocol::{SnapshotId, VolumeId};
use rustix::io::Errno;

use crate::harness::*;

#[test]
fn snapshots_taken_under_load_never_change() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    let load = volume.start_load();
    for number in 1..=5 {
        volume.create_checked_snapshot(number);
        load.wait_for_progress();
        volume.assert_snapshot_content(number);
    }
    for number in [3, 1, 5] {
        cluster.run_command(&format!("snapshot delete db@s{number} --yes"));
        cluster.run_command("volume verify db");
    }
    cluster.kill_all_nodes().unwrap();
    cluster.start_stopped_nodes();
    load.stop_after_disconnects();
    for number in [2, 4] {
        volume.assert_snapshot_content(number);
    }
    volume.assert_converged();
}

#[test]
fn snapshot_is_one_cut_across_shards() {
    const SHARD_COUNT: u64 = 4;
    let cluster = TestCluster::start();
    let volume = cluster.create_named_volume("db", &format!("--size 1G --shards {SHARD_COUNT}"));
    let mut client = BlockClient::connect(&volume.uri).unwrap();
    // Write N goes to shard N % 4, after write N - 1 is acknowledged.
    let mut write_number = |number: u64| {
        client.write_at(number % SHARD_COUNT * MIB, &number.to_le_bytes().repeat(512)).unwrap();
    };
    (0..SHARD_COUNT).for_each(&mut write_number);
    std::thread::scope(|scope| {
        let creator = scope.spawn(|| {
            (0..10).for_each(|index| {
                drop(cluster.run_command(&format!("snapshot create db@s{index}")))
            })
        });
        (SHARD_COUNT..).take_while(|_| !creator.is_finished()).for_each(write_number);
    });
    for index in 0..10 {
        let uri = cluster.run_command(&format!("snapshot attach db@s{index}"));
        let read_number = |shard| {
            u64::from_le_bytes(*read_block(&uri, shard * MIB).unwrap().first_chunk().unwrap())
        };
        let mut numbers: Vec<u64> = (0..SHARD_COUNT).map(read_number).collect();
        numbers.sort_unstable();
        assert!(numbers.windows(2).all(|pair| pair[0] + 1 == pair[1]), "s{index}: {numbers:?}");
    }
}

#[test]
fn revert_needs_a_detached_volume_and_keeps_later_snapshots() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    for number in 1..=2 {
        write_pattern(&volume.uri, 0..number * 2 * MIB, Pattern(number));
        cluster.run_command(&format!("snapshot create db@s{number}"));
    }
    write_pattern(&volume.uri, 0..6 * MIB, Pattern(3));
    let snapshots = cluster.build_command("snapshot list db").expect_json();
    assert_eq!([&snapshots[0]["used_bytes"], &snapshots[1]["used_bytes"]], [2 * MIB, 4 * MIB]);
    assert_contains(cluster.run_command("snapshot list db"), "4 MiB");
    cluster.build_command("snapshot create db@s1").expect_failure("already exists");
    cluster.build_command("snapshot revert db@s1 --yes").expect_failure("detach");
    assert_pattern(&volume.uri, 0..6 * MIB, Pattern(3));

    for number in 1..=2 {
        cluster.run_command("volume detach db");
        cluster.run_command(&format!("snapshot revert db@s{number} --yes"));
        cluster.run_command("volume attach db");
        assert_pattern(&volume.uri, 0..number * 2 * MIB, Pattern(number));
        assert_pattern(&volume.uri, number * 2 * MIB..6 * MIB, Pattern::ZEROS);
        write_pattern(&volume.uri, 0..6 * MIB, Pattern(4));
    }
    let uri = cluster.run_command("snapshot attach db@s1");
    build_command("nbdinfo", "--is read-only").arg(&uri).expect_success();
    assert_errno(try_write_pattern(&uri, 0..MIB, Pattern(5)), Errno::PERM);
    cluster.build_command("snapshot delete db@s1 --yes").expect_failure("detach");
    assert_pattern(&uri, 0..2 * MIB, Pattern(1));
    cluster.run_command("volume verify db");
}

#[test]
fn clone_is_independent_of_its_source() {
    let cluster = TestCluster::start();
    let source = cluster.create_volume();
    write_pattern(&source.uri, LOAD_BYTES..12 * MIB, Pattern(1));
    let source_load = source.start_load();
    source.create_checked_snapshot(1);
    source.assert_snapshot_content(1);
    cluster.run_command("volume clone db@s1 copy");
    let mut clone = cluster.attach_volume("copy");
    clone.recorder = source.recorder.select_volume(VolumeId(1));
    let source_id = source.recorder.get_volume();
    source.recorder.lock_checker().record_clone(source_id, SnapshotId(1), VolumeId(1));
    clone.assert_content();

    let clone_load = clone.start_load();
    write_pattern(&source.uri, LOAD_BYTES..12 * MIB, Pattern(2));
    source_load.stop_without_errors();
    source.assert_converged();
    cluster.run_command("volume detach db");
    cluster.run_command("volume delete db --yes");
    for node in REPLICAS {
        source.wait_for_replica_deletion(node);
    }
    clone_load.stop_without_errors();
    cluster.kill_all_nodes().unwrap();
    cluster.start_stopped_nodes();
    assert_pattern(&clone.uri, LOAD_BYTES..12 * MIB, Pattern(1));
    clone.assert_converged();
}

#[test]
fn volume_grows_under_load_and_its_snapshots_keep_their_size() {
    let cluster = TestCluster::start();
    let volume = cluster.create_named_volume("db", "--size 4M --shards 3");
    let read_size = |uri: &str| build_command("nbdinfo", "--size").arg(uri).expect_success();
    let load = volume.start_load();
    assert_errno(read_block(&volume.uri, 4 * MIB), Errno::INVAL);
    cluster.run_command("snapshot create db@small");
    cluster.run_command("volume resize db --size 100G");
    assert_eq!(read_size(&volume.uri), (100_u64 << 30).to_string());
    let commands = ["read -P 0 4M 4M", "write -P 5 99G 2M", "read -P 5 99G 2M"];
    build_qemu_io_command(&volume.uri, &commands).expect_success();
    assert_eq!(read_size(&cluster.run_command("snapshot attach db@small")), (4 * MIB).to_string());
    load.stop_without_errors();
    volume.assert_converged();
}
