//! Thin provisioning, the release of space, and full disks.

use std::fs::{self, File};

use pipevol_protocol::VolumeEventKind;
use rustix::io::Errno;

use crate::harness::*;

/// A store keeps about 96 MiB of this free.
const CAPACITY_BYTES: u64 = 192 * MIB;

#[track_caller]
fn wait_for_replica_bytes(volume: &TestVolume, max_bytes: u64) {
    for node in REPLICAS {
        wait_until(|| volume.measure_replica_bytes(node), |size_bytes| *size_bytes <= max_bytes);
    }
    wait_until(|| volume.get_info().used_bytes, |used_bytes| *used_bytes <= max_bytes);
}

#[test]
fn trim_write_zeroes_and_snapshot_deletion_return_space() {
    let cluster = TestCluster::start();
    let [trimmed, zeroed, overwritten] = ["trimmed", "zeroed", "overwritten"].map(|name| {
        let volume = cluster.create_named_volume(name, "--size 500G --shards 2");
        assert!(volume.measure_replica_bytes("replica-1") < 320 << 10);
        write_pattern(&volume.uri, 0..32 * MIB, Pattern(1));
        volume
    });
    cluster.run_command("snapshot create overwritten@old");
    write_pattern(&overwritten.uri, 0..32 * MIB, Pattern(2));
    wait_until(|| overwritten.get_info().used_bytes, |used_bytes| *used_bytes >= 64 * MIB);
    wait_until(|| trimmed.measure_replica_bytes("replica-1"), |size_bytes| *size_bytes >= 32 * MIB);

    cluster.run_command("snapshot delete overwritten@old --yes");
    build_qemu_io_command(&trimmed.uri, &["discard 0 1G"]).expect_success();
    build_qemu_io_command(&zeroed.uri, &["write -z -u 0 1G"]).expect_success();
    for volume in [&trimmed, &zeroed] {
        wait_for_replica_bytes(volume, MIB);
        assert_pattern(&volume.uri, 0..32 * MIB, Pattern::ZEROS);
    }
    wait_for_replica_bytes(&overwritten, 40 * MIB);
    assert_pattern(&overwritten.uri, 0..32 * MIB, Pattern(2));
}

#[test]
fn block_status_lists_only_the_written_ranges() {
    let cluster = TestCluster::start();
    let volume = cluster.create_named_volume("db", "--size 500G --shards 3");
    let list_data_extents = |uri: &str| -> Vec<[u64; 2]> {
        let extents = build_command("nbdinfo", "--map").arg(uri).expect_json();
        let data_extents = extents.as_array().unwrap().iter().filter(|extent| extent["type"] == 0);
        data_extents
            .map(|extent| ["offset", "length"].map(|key| extent[key].as_u64().unwrap()))
            .collect()
    };
    build_qemu_io_command(&volume.uri, &["write 1M 5M", "write 400G 4k"]).expect_success();
    cluster.run_command("snapshot create db@before");
    build_qemu_io_command(&volume.uri, &["discard 2M 3M"]).expect_success();
    assert_eq!(list_data_extents(&volume.uri), [[MIB, MIB], [5 * MIB, MIB], [400 << 30, 4096]]);
    let snapshot_uri = cluster.run_command("snapshot attach db@before");
    assert_eq!(list_data_extents(&snapshot_uri), [[MIB, 5 * MIB], [400 << 30, 4096]]);

    let image = cluster.get_directory().join("db.raw");
    build_command("qemu-img", "convert -f raw -O raw")
        .arg(&volume.uri)
        .arg(&image)
        .expect_success();
    build_command("qemu-img", "compare -f raw -F raw")
        .arg(&volume.uri)
        .arg(&image)
        .expect_success();
}

#[test]
fn full_disks_refuse_writes_until_space_is_released() {
    let options = format!("overrides.replica.capacity_bytes = {CAPACITY_BYTES}");
    let cluster = TestCluster::start_with_options(&options);
    let volume = cluster.create_volume();
    write_pattern(&volume.uri, LOAD_BYTES..8 * MIB, Pattern(1));
    cluster.run_command("snapshot create db@old");
    let fill_result = try_write_pattern(&volume.uri, 8 * MIB..2 * CAPACITY_BYTES, Pattern(2));
    assert_errno(fill_result, Errno::NOSPC);
    volume.wait_for_reason("is full");

    assert_pattern(&volume.uri, 8 * MIB..16 * MIB, Pattern(2));
    cluster.run_command("snapshot delete db@old --yes");
    build_qemu_io_command(&volume.uri, &["discard 8M 512M"]).expect_success();
    wait_until(|| try_write_pattern(&volume.uri, 8 * MIB..16 * MIB, Pattern(3)), Result::is_ok)
        .unwrap();
    assert_pattern(&volume.uri, LOAD_BYTES..8 * MIB, Pattern(1));
    assert_pattern(&volume.uri, 8 * MIB..16 * MIB, Pattern(3));
    volume.assert_converged();
    cluster.wait_for_event(VolumeEventKind::VolumeFull);
}

#[test]
fn replica_on_a_full_disk_is_replaced() {
    let cluster = TestCluster::start_with_options(&format!(
        "replica_count = 4
         overrides.replica-3.capacity_bytes = {CAPACITY_BYTES}
         overrides.manager.policy.replacement_grace_ms = 1000"
    ));
    let volume = cluster.create_volume_without_node("replica-4");
    write_pattern(&volume.uri, LOAD_BYTES..CAPACITY_BYTES, Pattern(1));
    volume.wait_for_members(&["replica-1", "replica-2", "replica-4"]);
    volume.wait_for_replica_deletion("replica-3");
    assert_pattern(&volume.uri, LOAD_BYTES..CAPACITY_BYTES, Pattern(1));
}

#[test]
fn replica_whose_obsolete_data_fills_its_disk_is_rebuilt() {
    let options = format!("overrides.replica-3.capacity_bytes = {CAPACITY_BYTES}");
    let cluster = TestCluster::start_with_options(&options);
    let volume = cluster.create_volume();
    write_pattern(&volume.uri, LOAD_BYTES..CAPACITY_BYTES, Pattern(1));
    volume.wait_for_members(&["replica-1", "replica-2"]);
    build_qemu_io_command(&volume.uri, &["discard 8M 512M"]).expect_success();
    volume.assert_converged();
    assert_pattern(&volume.uri, LOAD_BYTES..8 * MIB, Pattern(1));
}

#[test]
fn disks_that_another_program_fills_stay_readable_across_restarts() {
    run_in_mount_namespace(|| {
        let cluster = TestCluster::start();
        let directories = REPLICAS.map(|node| cluster.get_data_dir(node));
        cluster.kill_nodes(&REPLICAS).unwrap();
        for directory in &directories {
            build_command("mount", "-t tmpfs -o size=160m,mode=700 tmpfs")
                .arg(directory)
                .expect_success();
        }
        cluster.start_stopped_nodes();
        let volume = cluster.create_named_volume("db", "--size 1G --shards 2 --io-timeout 2s");
        write_pattern(&volume.uri, LOAD_BYTES..8 * MIB, Pattern(1));
        volume.assert_converged();

        // The program also takes the reserve, and a write arrives before the next measurement.
        for (node, directory) in REPLICAS.iter().zip(&directories) {
            cluster.pause_node(node).unwrap();
            fs::remove_file(directory.join("reserve")).unwrap();
        }
        for directory in &directories {
            let mut filler = File::create(directory.join("filler")).unwrap();
            let error = std::io::copy(&mut std::io::repeat(0), &mut filler).unwrap_err();
            assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
        }
        try_write_pattern(&volume.uri, 8 * MIB..9 * MIB, Pattern(2)).unwrap_err();
        REPLICAS.iter().for_each(|node| cluster.resume_node(node).unwrap());
        cluster.run_command("volume set db --io-timeout 30s");
        for restarted_nodes in [&[][..], &REPLICAS, &["controller-1"]] {
            cluster.kill_nodes(restarted_nodes).unwrap();
            cluster.start_stopped_nodes();
            assert_pattern(&volume.uri, LOAD_BYTES..8 * MIB, Pattern(1));
            volume.wait_for_reason("is full");
        }

        directories.iter().for_each(|directory| fs::remove_file(directory.join("filler")).unwrap());
        wait_until(|| try_write_pattern(&volume.uri, 8 * MIB..10 * MIB, Pattern(3)), Result::is_ok)
            .unwrap();
        assert_pattern(&volume.uri, 8 * MIB..10 * MIB, Pattern(3));
        volume.assert_converged();
        cluster.kill_all_nodes().unwrap();
        build_command("umount", "--lazy").args(directories).expect_success();
    });
}
