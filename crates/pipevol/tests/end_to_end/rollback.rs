//! Replicas return with less than they acknowledged: after a power loss, or from an old disk image.

use std::fs;
use std::path::PathBuf;

use pipevol_bench::BlockClient;
use pipevol_protocol::VolumeEventKind;
use rustix::io::Errno;

use crate::harness::*;

const SYNC_STALL_FLAGS: &str = "--flush-stall 60s --every 61s";

/// A copy of the data directory of a running node.
struct DiskImage {
    node: &'static str,
    path: PathBuf,
}

impl DiskImage {
    fn save(cluster: &TestCluster, node: &'static str, label: &str) -> Self {
        let path = cluster.get_data_dir(node).with_extension(label);
        cluster.pause_and_wait(node);
        build_command("cp", "--archive")
            .arg(cluster.get_data_dir(node))
            .arg(&path)
            .expect_success();
        cluster.resume_node(node).unwrap();
        Self { node, path }
    }

    fn restore(self, cluster: &TestCluster) {
        cluster.wipe_node(self.node);
        fs::rename(self.path, cluster.get_data_dir(self.node)).unwrap();
    }
}

/// Stops all replicas and clears their witnesses. No node may have synced since its image was saved.
fn cut_power(cluster: &TestCluster, images: impl IntoIterator<Item = DiskImage>) {
    cluster.kill_nodes(&REPLICAS).unwrap();
    let config: toml::Table =
        pipevol_api::load_config(&cluster.get_config_path("replica-1")).unwrap();
    fs::remove_dir_all(config["witness_dir"].as_str().unwrap()).unwrap();
    images.into_iter().for_each(|image| image.restore(cluster));
}

fn restore_power(cluster: &TestCluster) {
    for node in REPLICAS {
        cluster.run_command(&format!("fault clear {node}"));
    }
    cluster.start_stopped_nodes();
}

#[test]
fn power_loss_on_every_member_loses_neither_flushed_nor_unflushed_data() {
    for member_count in [3, 1] {
        let cluster = TestCluster::start();
        let volume = cluster.create_volume();
        let (members, evicted) = REPLICAS.split_at(member_count);
        cluster.kill_nodes(evicted).unwrap();
        write_pattern(&volume.uri, 0..8192, Pattern(1));
        let images = Vec::from_iter(members.iter().map(|node| {
            cluster.run_command(&format!("fault set {node} {SYNC_STALL_FLAGS}"));
            DiskImage::save(&cluster, node, "synced")
        }));
        let mut client = BlockClient::connect(&volume.uri).unwrap();
        let mut expected = Pattern(1).generate_bytes(0..8192);
        expected[3584..].fill(2);
        client.write_at(3584, &expected[3584..]).unwrap();

        cut_power(&cluster, images);
        restore_power(&cluster);
        assert!(client.read_at(0, 8192).unwrap() == expected);
        client.flush().unwrap();
        assert_eq!(cluster.count_events(VolumeEventKind::DataLost), 0);
    }
}

#[test]
fn export_fails_after_a_lost_write_until_it_is_detached() {
    let cluster = TestCluster::start();
    // The minimum prevents the eviction of a replica that a busy machine makes slow.
    let volume = cluster.create_named_volume("db", "--size 64M --shards 1 --min-replicas 3");
    write_pattern(&volume.uri, 0..MIB, Pattern(1));

    cluster.run_command(&format!("fault set replica-1 {SYNC_STALL_FLAGS}"));
    let image = DiskImage::save(&cluster, "replica-1", "synced");
    // The controller keeps at most 64 MiB, so it admits the last write only after it has dropped the first.
    let mut client = BlockClient::connect(&volume.uri).unwrap();
    (0..5).for_each(|index| client.write_at(index * MIB, &vec![2; 16 * MIB as usize]).unwrap());

    cut_power(&cluster, [image]);
    REPLICAS[1..].iter().for_each(|node| cluster.wipe_node(node));
    restore_power(&cluster);
    cluster.wait_for_event(VolumeEventKind::DataLost);
    assert_errno(client.flush(), Errno::IO);
    assert_errno(client.flush(), Errno::IO);
    assert_errno(client.write_at(0, &[3; 4096]), Errno::IO);
    cluster.kill_node("controller-1").unwrap();
    cluster.start_stopped_nodes();
    assert_errno(read_block(&volume.uri, 0), Errno::IO);
    cluster.run_command("volume detach db");
    assert_pattern(&cluster.attach_volume("db").uri, 0..MIB, Pattern(1));
}

#[test]
fn export_fails_if_the_controller_stops_before_it_has_restored_lost_writes() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    write_pattern(&volume.uri, 0..4096, Pattern(1));
    cluster.set_disk_faults(SYNC_STALL_FLAGS);
    let images = REPLICAS.map(|node| DiskImage::save(&cluster, node, "synced"));
    BlockClient::connect(&volume.uri).unwrap().write_at(0, &[2; 4096]).unwrap();
    cut_power(&cluster, images);
    cluster.stop_node("controller-1").unwrap();
    restore_power(&cluster);

    assert_errno(BlockClient::connect(&volume.uri).unwrap().flush(), Errno::IO);
    cluster.wait_for_event(VolumeEventKind::DataLost);
    cluster.build_command("volume attach db").expect_failure("pipevol volume detach db");
    cluster.run_command("volume detach db");
    assert_pattern(&cluster.attach_volume("db").uri, 0..4096, Pattern(1));
}

#[test]
fn reboot_of_every_host_fails_only_remote_exports_and_none_after_a_clean_stop() {
    let cluster = TestCluster::start();
    let local = cluster.create_volume();
    let remote = cluster.create_export(ExportKind::Tcp);
    let proxied = cluster.create_export_with_flags(ExportKind::Unix, "--single-connection");
    let uris = [&local.uri, &remote.uri, &proxied.uri];
    for uri in uris {
        BlockClient::connect(uri)
            .unwrap()
            .write_at(0, &Pattern(1).generate_bytes(0..4096))
            .unwrap();
    }
    cluster.kill_node("manager-1").unwrap();
    cluster.stop_node("controller-1").unwrap();
    cluster.simulate_reboot();
    cluster.start_stopped_nodes();
    uris.iter().for_each(|uri| assert_pattern(uri, 0..4096, Pattern(1)));

    cluster.simulate_reboot();
    cluster.start_stopped_nodes();
    assert_pattern(&local.uri, 0..4096, Pattern(1));
    uris[1..].iter().for_each(|uri| assert_errno(read_block(uri, 0), Errno::IO));
}

#[test]
fn old_disk_images_serve_nothing_after_a_controller_restart_without_a_reboot() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    write_pattern(&volume.uri, 0..2 * MIB, Pattern(1));
    let old_images = REPLICAS.map(|node| DiskImage::save(&cluster, node, "old"));
    // No watermark then covers the second flush.
    cluster.kill_node("manager-1").unwrap();
    write_pattern(&volume.uri, 0..2 * MIB, Pattern(2));
    let current_image = DiskImage::save(&cluster, "replica-2", "current");
    cluster.kill_all_nodes().unwrap();
    old_images.into_iter().for_each(|image| image.restore(&cluster));
    cluster.start_stopped_nodes();
    cluster.run_command("volume set db --io-timeout 3s");
    assert_errno(read_block(&volume.uri, 0), Errno::IO);
    volume.wait_for_reason("salvage");
    volume.wait_for_members(&[]);

    cluster.run_command("volume set db --io-timeout 30s");
    current_image.restore(&cluster);
    cluster.start_stopped_nodes();
    // The old images have ended the continuity of every member.
    assert_errno(read_block(&volume.uri, 0), Errno::IO);
    cluster.run_command("volume detach db");
    cluster.run_command("volume attach db");
    assert_pattern(&volume.uri, 0..2 * MIB, Pattern(2));
}

#[test]
fn member_that_returns_with_flushed_writes_that_restored_hosts_lack_is_kept() {
    check_return_after_restored_hosts(0);
}

#[test]
fn member_with_flushed_writes_is_kept_after_more_takeovers_than_the_history_holds() {
    check_return_after_restored_hosts(pipevol_protocol::MAX_HISTORY_LENGTH + 2);
}

/// The newest member returns `restart_count` controller restarts after the takeover from the restored hosts.
fn check_return_after_restored_hosts(restart_count: usize) {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    let config: toml::Table =
        pipevol_api::load_config(&cluster.get_config_path("replica-1")).unwrap();
    let witnesses = PathBuf::from(config["witness_dir"].as_str().unwrap());
    let saved_witnesses = witnesses.with_extension("old");
    write_pattern(&volume.uri, 0..2 * MIB, Pattern(1));
    // No commit then shows that the images are old.
    cluster.kill_node("manager-1").unwrap();
    REPLICAS.iter().for_each(|node| cluster.pause_and_wait(node));
    build_command("cp", "--archive --sparse=always")
        .args([&witnesses, &saved_witnesses])
        .expect_success();
    let images = REPLICAS.map(|node| DiskImage::save(&cluster, node, "old"));
    // The members record a flushed position at most once a second.
    std::thread::sleep(std::time::Duration::from_secs(4));
    write_pattern(&volume.uri, 0..2 * MIB, Pattern(2));
    assert_pattern(&volume.uri, 0..2 * MIB, Pattern(2));
    cluster.kill_node("controller-1").unwrap();
    cluster.stop_node("replica-3").unwrap();
    images.into_iter().take(2).for_each(|image| image.restore(&cluster));
    cluster.delete_witnesses();
    fs::rename(saved_witnesses, witnesses).unwrap();
    cluster.start_nodes(&["manager-1", "replica-1", "replica-2", "controller-1"]).unwrap();
    volume.wait_for_state(pipevol_protocol::VolumeState::Degraded);
    for _ in 0..restart_count {
        cluster.kill_node("controller-1").unwrap();
        cluster.start_nodes(&["controller-1"]).unwrap();
        read_block(&volume.uri, 0).unwrap();
    }

    cluster.start_stopped_nodes();
    volume.wait_for_reason("flushed writes that the others have lost");
    assert_errno(read_block(&volume.uri, 0), Errno::IO);
    cluster.kill_nodes(&REPLICAS[..2]).unwrap();
    volume.wait_for_reason("flushed data is at risk");
    for command in ["salvage db --yes", "detach db", "attach db"] {
        cluster.run_command(&format!("volume {command}"));
    }
    assert_pattern(&volume.uri, 0..2 * MIB, Pattern(2));
}
