//! The metadata is old or lost, or a disk is copied.

use std::fs;
use std::ops::Range;

use pipevol::block_on;
use pipevol_bench::BlockClient;
use pipevol_protocol::{ReplicaState, VolumeState};
use rustix::io::Errno;

use crate::harness::*;

const DATA: Range<u64> = LOAD_BYTES..LOAD_BYTES + MIB;

/// Leaves the manager stopped.
fn restore_backup(cluster: &TestCluster) {
    cluster.wipe_node("manager-1");
    cluster
        .run_command("metadata restore backup.json --manager-config nodes/manager-1/config.toml");
}

/// Runs `metadata recover` if `status` asks for it.
fn recover_metadata(cluster: &TestCluster, flags: &str) {
    if cluster.run_command("status").contains("pipevol metadata recover") {
        cluster.run_command(&format!("metadata recover --yes {flags}"));
    }
}

/// Without a completed takeover, the volume answers no read.
#[track_caller]
pub fn assert_waits_for_replica(volume: &TestVolume, node: &str) {
    let info = wait_until(
        || volume.get_info(),
        |info| {
            info.state != VolumeState::Unavailable
                || info
                    .reason
                    .as_ref()
                    .is_some_and(|reason| reason.contains("recovery mode") && reason.contains(node))
        },
    );
    assert_eq!(info.state, VolumeState::Unavailable, "stale replicas serve: {info:?}");
}

#[test]
fn replica_of_an_abandoned_history_rejoins_with_identical_data() {
    let cluster = TestCluster::start_with_options("replica_count = 4");
    let volume = cluster.create_volume_without_node("replica-4");
    let write_blocks = |count, pattern| {
        for offset in DATA.step_by(BLOCK_BYTES as usize).take(count) {
            write_pattern(&volume.uri, offset..offset + BLOCK_BYTES, pattern);
        }
    };
    cluster.run_command("metadata backup backup.json");
    cluster.run_command("volume set db --replicas 4");
    volume.wait_for_members(&["replica-1", "replica-2", "replica-3", "replica-4"]);
    // Only replica-4 sees the second epoch.
    cluster.kill_nodes(&["controller-1", "replica-1", "replica-2", "replica-3"]).unwrap();
    cluster.start_nodes(&["controller-1"]).unwrap();
    write_blocks(10, Pattern(1));
    cluster.kill_all_nodes().unwrap();
    restore_backup(&cluster);
    cluster.run_command("up --detach --only manager-1,controller-1,replica-1,replica-2,replica-3");
    recover_metadata(&cluster, "");
    // The client has seen writes that the recovery gave up.
    assert_errno(read_block(&volume.uri, DATA.start), Errno::IO);
    let get_reason = || volume.get_info().reason.unwrap_or_default();
    wait_until(get_reason, |reason| reason.contains("fails every request"));
    cluster.run_command("volume detach db");
    cluster.run_command("volume attach db");
    write_blocks(20, Pattern(2));

    cluster.start_stopped_nodes();
    cluster.run_command("volume set db --replicas 4");
    let reason = volume.wait_for_reason("accept-loss db").reason.unwrap();
    let arguments =
        reason.split('`').find_map(|text| text.strip_prefix("pipevol volume accept-loss"));
    cluster.run_command(&format!("volume accept-loss{} --yes", arguments.unwrap()));
    volume.assert_converged();
    cluster.kill_nodes(&REPLICAS).unwrap();
    assert_pattern(&volume.uri, DATA.start..DATA.start + 20 * BLOCK_BYTES, Pattern(2));
}

#[test]
fn copied_manager_directory_promotes_no_stale_replica() {
    let cluster = TestCluster::start_with_options("controller_count = 2");
    let volume = cluster.create_volume();
    write_pattern(&volume.uri, DATA, Pattern(1));
    cluster.save_disk_image("manager-1");
    cluster.kill_nodes(&["controller-1", "replica-1", "replica-2"]).unwrap();
    let uri = cluster.run_command("volume attach db --node controller-2 --force");
    write_pattern(&uri, DATA, Pattern(2));
    // This returns once controller-2 has stored the membership, which is then the only evidence.
    cluster.run_command("volume set db --max-iops 1000000");
    cluster.kill_all_nodes().unwrap();
    cluster.restore_disk_image("manager-1");
    // The copy stands for an image of the file system, which the manager cannot notice by itself.
    fs::remove_file(cluster.get_data_dir("manager-1").join("metadata.identity")).unwrap();
    cluster.run_command("up --detach --only manager-1,controller-2,replica-1,replica-2");
    cluster.start_nodes(&["controller-1"]).unwrap();
    assert_waits_for_replica(&volume, "replica-3");

    cluster.start_stopped_nodes();
    assert_pattern(&uri, DATA, Pattern(2));
    assert_eq!(volume.wait_for_state(VolumeState::Healthy).uri, Some(uri));
}

#[test]
fn restored_volume_waits_for_a_replica_that_the_backup_does_not_list() {
    let cluster = TestCluster::start_with_options("replica_count = 4");
    let volume = cluster.create_volume_without_node("replica-4");
    write_pattern(&volume.uri, DATA, Pattern(1));
    cluster.run_command("metadata backup backup.json");
    cluster.build_command("metadata backup backup.json").expect_failure("exists");
    cluster.run_command("volume set db --replicas 4");
    volume.assert_converged();
    cluster.kill_nodes(&REPLICAS).unwrap();
    write_pattern(&volume.uri, DATA, Pattern(2));
    cluster.run_command("volume set db --io-timeout 700ms");
    cluster.kill_all_nodes().unwrap();
    restore_backup(&cluster);
    cluster.run_command("up --detach --only manager-1,controller-1,replica-1,replica-2,replica-3");
    assert_waits_for_replica(&volume, "replica-4");
    cluster
        .build_command("metadata recover")
        .expect_failure("flushed writes that are only on replica-4");
    recover_metadata(&cluster, "--skip-losses");
    assert_errno(read_block(&volume.uri, DATA.start), rustix::io::Errno::IO);

    cluster.start_stopped_nodes();
    recover_metadata(&cluster, "--skip-losses");
    cluster.run_command("volume set db --io-timeout 30s");
    volume.wait_for_state(VolumeState::Healthy);
    assert_pattern(&volume.uri, DATA, Pattern(2));
    volume.assert_converged();
}

#[test]
fn volume_serves_after_a_restore_with_an_unlisted_member_down_and_the_others_rebooted() {
    let cluster = TestCluster::start_with_options("replica_count = 4");
    let volume = cluster.create_volume_without_node("replica-4");
    cluster.run_command("metadata backup backup.json");
    cluster.run_command("node drain replica-3");
    write_pattern(&volume.uri, DATA, Pattern(1));
    let mut client = BlockClient::connect(&volume.uri).unwrap();
    cluster.kill_node("manager-1").unwrap();
    cluster.kill_nodes(&["replica-1", "replica-2", "replica-3", "replica-4"]).unwrap();
    cluster.delete_witnesses();
    restore_backup(&cluster);
    cluster.run_command("up --detach --only manager-1,replica-1,replica-2,replica-3");
    recover_metadata(&cluster, "");
    assert!(client.read_at(DATA.start, MIB as u32).unwrap() == Pattern(1).generate_bytes(DATA));
    write_pattern(&volume.uri, DATA, Pattern(2));
    cluster.start_stopped_nodes();
    volume.assert_converged();
}

#[test]
fn volumes_are_recovered_from_their_replicas_with_an_old_backup_or_none() {
    let cluster = TestCluster::start();
    let deleted = cluster.create_volume();
    let backup = format!("\u{feff}{}", cluster.run_command("metadata backup -"));
    fs::write(cluster.get_directory().join("backup.json"), backup).unwrap();
    cluster.run_command("volume detach db");
    cluster.run_command("volume delete db --yes");
    REPLICAS.into_iter().for_each(|node| deleted.wait_for_replica_deletion(node));
    let volume = cluster.create_volume();
    write_pattern(&volume.uri, DATA, Pattern(1));
    for arguments in [
        "snapshot create db@old",
        "snapshot create db@new",
        "snapshot delete db@old --yes",
        "volume set db --max-iops 900000",
        "volume resize db --size 2G",
    ] {
        cluster.run_command(arguments);
    }
    let end = 2047 * MIB..2048 * MIB;
    write_pattern(&volume.uri, end.clone(), Pattern(2));
    let assert_recovered = || {
        recover_metadata(&cluster, "--skip-losses");
        let info = volume.get_info();
        assert_eq!(
            (info.size_bytes, info.limits.max_iops, info.snapshot_count),
            (2 << 30, Some(900_000), 1)
        );
        assert_eq!(block_on(cluster.client.list_volumes()).unwrap().len(), 1);
        assert_eq!(cluster.run_command("volume attach db"), volume.uri);
        assert_pattern(&volume.uri, end.clone(), Pattern(2));
        assert_pattern(&cluster.run_command("snapshot attach db@new"), DATA, Pattern(1));
        volume.assert_converged();
    };

    cluster.kill_all_nodes().unwrap();
    cluster.wipe_node("controller-1");
    restore_backup(&cluster);
    cluster.start_stopped_nodes();
    assert_recovered();

    // This time the controller keeps serving, and evicts a replica while the metadata is empty.
    let load = volume.start_load();
    cluster.wipe_node("manager-1");
    cluster.start_stopped_nodes();
    cluster.kill_node("replica-1").unwrap();
    load.wait_for_progress();
    recover_metadata(&cluster, "--skip-losses");
    cluster.start_stopped_nodes();
    load.stop_without_errors();
    assert_recovered();
}

#[test]
fn copy_of_a_disk_does_not_displace_the_original() {
    // Another host has its own witnesses.
    let witnesses = tempfile::tempdir_in("/dev/shm").unwrap();
    let options = format!(
        "replica_count = 2\noverrides.replica-2.witness_dir = {:?}",
        witnesses.path().join("root")
    );
    let cluster = TestCluster::start_with_options(&options);
    cluster.run_command("node cordon replica-2");
    let volume = cluster.create_named_volume("db", "--size 1G --replicas 1");
    write_pattern(&volume.uri, DATA, Pattern(1));
    let copy_disk = || {
        cluster.stop_node("replica-1").unwrap();
        cluster.wipe_node("replica-2");
        let paths = ["replica-1", "replica-2"].map(|node| cluster.get_data_dir(node));
        build_command("cp", "--archive --sparse=always").args(paths).expect_success();
    };
    copy_disk();
    cluster.start_nodes(&["replica-1"]).unwrap();
    write_pattern(&volume.uri, DATA, Pattern(2));
    cluster.kill_nodes(&["replica-1", "manager-1"]).unwrap();
    cluster.run_command("up --detach --only manager-1,replica-2");
    cluster.start_stopped_nodes();
    assert_eq!(volume.get_info().replicas[0].node, "replica-1");
    assert_contains(cluster.run_command("status"), "is a copy of a disk of node replica-1");
    assert_pattern(&volume.uri, DATA, Pattern(2));

    copy_disk();
    cluster.start_nodes(&["replica-2"]).unwrap();
    // The removal is refused until the manager knows of the copy.
    wait_until(|| cluster.run_command("status"), |status| status.contains("is a copy of a disk"));
    cluster.run_command("node remove replica-1 --yes");
    assert_pattern(&volume.uri, DATA, Pattern(2));
    wait_until(|| volume.list_nodes(ReplicaState::Healthy), |nodes| nodes == &["replica-2"]);
}

#[test]
fn removed_node_stays_locked_out_of_empty_metadata() {
    let cluster = TestCluster::start();
    cluster.run_command("node remove replica-3 --yes");
    // This returns once replica-1 has applied the revocation too.
    cluster.run_command("fault clear replica-1");
    cluster.kill_nodes(&["controller-1", "replica-1", "replica-2", "replica-3"]).unwrap();
    cluster.wipe_node("manager-1");
    cluster.run_command("up --detach --only manager-1,replica-1");
    let path = cluster.get_config_path("replica-3").with_file_name("credential.toml");
    let client = pipevol_api::Client::new(&pipevol_api::load_config(&path).unwrap()).unwrap();
    wait_until(|| block_on(client.is_credential_revoked()), |is_revoked| *is_revoked);
}

#[test]
fn orphan_is_deleted_only_on_the_node_that_the_operator_names() {
    let cluster = TestCluster::start();
    let [deleted, kept] = ["replica-1", "replica-2"].map(|node| {
        let directory = cluster.get_data_dir(node).join(format!("volumes/{:032x}", 7));
        fs::create_dir(&directory).unwrap();
        wait_until(
            || block_on(cluster.client.get_node(node)).unwrap(),
            |info| info.disks[0].orphans.len() == 1,
        );
        directory
    });
    cluster.run_command("node delete-orphans replica-1 --yes");
    wait_until(|| deleted.exists(), |exists| !exists);
    assert!(kept.exists());
}

#[test]
fn recovery_gives_a_reused_name_to_the_live_volume() {
    for replica_count in [1, 3] {
        let cluster = TestCluster::start_with_options("replica_count = 4");
        let deleted =
            cluster.create_named_volume("db", &format!("--size 64M --replicas {replica_count}"));
        write_pattern(&deleted.uri, DATA, Pattern(1));
        cluster.run_command("metadata backup backup.json");
        cluster.kill_node(&deleted.list_nodes(ReplicaState::Healthy)[0]).unwrap();
        cluster.run_command("volume detach db");
        cluster.run_command("volume delete db --yes");
        write_pattern(&cluster.create_volume().uri, DATA, Pattern(2));
        restore_backup(&cluster);
        cluster.start_stopped_nodes();
        recover_metadata(&cluster, "--skip-losses");
        recover_metadata(&cluster, "");
        assert_pattern(&cluster.attach_volume("db").uri, DATA, Pattern(2));
    }
}

#[test]
fn creation_and_backup_are_refused_until_the_metadata_is_recovered() {
    let cluster = TestCluster::start();
    write_pattern(&cluster.create_volume().uri, DATA, Pattern(1));
    cluster.wipe_node("manager-1");
    cluster.start_stopped_nodes();
    for arguments in ["volume create db --size 64M", "metadata backup backup.json"] {
        cluster.build_command(arguments).expect_failure("pipevol metadata recover");
    }
    recover_metadata(&cluster, "--skip-losses");
    assert_pattern(&cluster.attach_volume("db").uri, DATA, Pattern(1));
    cluster.run_command("metadata backup backup.json");
}

#[test]
fn recovery_lists_and_keeps_the_export_of_an_unreported_controller_node() {
    let cluster = TestCluster::start_with_options("controller_count = 2");
    let volume = cluster.create_volume();
    let controller = volume.get_info().controller;
    write_pattern(&volume.uri, DATA, Pattern(1));
    cluster.wipe_node("manager-1");
    cluster.kill_node(&controller).unwrap();
    cluster.run_command("up --detach --only manager-1");
    let plan = cluster.run_command("metadata recover --dry-run");
    assert_contains(plan, &format!("the export of db on {controller}"));
    recover_metadata(&cluster, "--skip-losses");
    cluster.start_stopped_nodes();
    recover_metadata(&cluster, "--skip-losses");
    wait_until(|| volume.get_info().uri, |uri| uri.as_ref() == Some(&volume.uri));
    assert_pattern(&volume.uri, DATA, Pattern(1));
}

#[test]
fn manager_refuses_a_database_with_one_bad_bit() {
    let cluster = TestCluster::start_with_options("replica_count = 1");
    cluster.run_command("volume create db --size 64M --replicas 1");
    cluster.stop_node("manager-1").unwrap();
    let path = cluster.get_data_dir("manager-1").join("metadata.redb");
    let mut image = fs::read(&path).unwrap();
    for offset in 0..image.len() {
        image[offset] ^= u8::from(image[offset..].starts_with(b"67108864"));
    }
    fs::write(&path, image).unwrap();
    cluster.build_command("up --detach").expect_failure(&format!("{} is damaged", path.display()));
}

#[test]
fn cleanly_stopped_volume_serves_without_a_member_that_died_after_its_report() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    write_pattern(&volume.uri, DATA, Pattern(1));
    cluster.run_command("metadata backup backup.json");
    cluster.stop_node("controller-1").unwrap();
    restore_backup(&cluster);
    cluster.start_stopped_nodes();
    cluster.run_command("metadata recover --dry-run");
    cluster.kill_node("replica-3").unwrap();
    recover_metadata(&cluster, "--skip-losses");
    assert_pattern(&volume.uri, DATA, Pattern(1));
}

/// Volume `db` has `Pattern(1)` on replica-1, and `Pattern(2)` on replica-2, which is its only member.
fn create_volume_with_stale_replica(cluster: &TestCluster) -> TestVolume<'_> {
    let volume = cluster.create_named_volume("db", "--size 64M --replicas 2");
    write_pattern(&volume.uri, DATA, Pattern(1));
    cluster.kill_node("replica-1").unwrap();
    volume.wait_for_eviction("replica-1");
    write_pattern(&volume.uri, DATA, Pattern(2));
    volume
}

fn assert_pattern_after_attach(cluster: &TestCluster, pattern: Pattern) {
    cluster.run_command("volume detach db");
    assert_pattern(&cluster.attach_volume("db").uri, DATA, pattern);
}

#[test]
fn salvage_on_a_copy_of_the_controller_host_needs_a_confirmation() {
    let cluster = TestCluster::start_with_options("replica_count = 2");
    cluster.save_disk_image("controller-1");
    let volume = create_volume_with_stale_replica(&cluster);
    cluster.kill_node("replica-2").unwrap();
    cluster.restore_disk_image("controller-1");
    cluster.run_command("up --detach --only controller-1,replica-1");
    volume.wait_for_reason("replica-2");

    let advice = "`pipevol node confirm-host controller-1`";
    cluster.build_command("volume salvage db --yes").expect_failure(advice);
    cluster.build_command("node confirm-host controller-1").expect_failure("pass --yes");
    cluster.run_command("node confirm-host controller-1 --yes");
    cluster.run_command("volume salvage db --yes");
    assert_pattern_after_attach(&cluster, Pattern(1));
}

#[test]
fn salvage_returns_to_a_replica_that_a_recovery_after_a_reboot_has_given_up() {
    let cluster = TestCluster::start_with_options("replica_count = 2");
    let volume = create_volume_with_stale_replica(&cluster);
    cluster.simulate_reboot();
    cluster.wipe_node("manager-1");
    cluster.run_command("up --detach --only manager-1,controller-1,replica-1");
    let advice = "`pipevol node confirm-host controller-1`";
    cluster.build_command("metadata recover --yes").expect_failure(advice);
    cluster.run_command("node confirm-host controller-1 --yes");
    cluster.run_command("metadata recover --yes");
    assert_pattern_after_attach(&cluster, Pattern(1));

    cluster.start_stopped_nodes();
    volume.wait_for_reason("writes that a recovery or a salvage has given up");
    cluster.kill_node("replica-1").unwrap();
    volume.wait_for_state(VolumeState::Unavailable);
    cluster.run_command("volume salvage db --yes");
    assert_pattern_after_attach(&cluster, Pattern(2));
}
