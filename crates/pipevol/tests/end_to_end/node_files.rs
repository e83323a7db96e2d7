//! Damage to, and deletion of, the files that a node keeps beside its stores.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use pipevol_api::{ReplicaConfig, load_config};
use pipevol_bench::BlockClient;
use pipevol_protocol::VolumeState;

use crate::harness::*;

#[test]
fn cached_shard_count_never_overrides_that_of_the_manager() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    write_pattern(&volume.uri, 0..8 * MIB, Pattern(1));
    let path = cluster.get_data_dir("controller-1").join("exports.json");
    // Without its second line, the file is that of a release without checksums.
    for (line_count, expected_log) in
        [(2, "do not match their checksum"), (1, "cached assignment was wrong")]
    {
        cluster.stop_node("controller-1").unwrap();
        let text = fs::read_to_string(&path).unwrap();
        let text = text.replace("\"shard_count\":2", "\"shard_count\":3");
        fs::write(&path, String::from_iter(text.split_inclusive('\n').take(line_count))).unwrap();
        cluster.start_stopped_nodes();
        wait_until(|| read_block(&volume.uri, 0).err(), Option::is_none);
        assert_pattern(&volume.uri, 0..8 * MIB, Pattern(1));
        assert_contains(cluster.read_log_tail("controller-1", 100).unwrap(), expected_log);
    }
}

#[test]
fn controller_that_cannot_write_its_cache_leaves_no_outdated_size() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    let path = cluster.get_data_dir("controller-1").join("exports.json");
    cluster.pause_and_wait("controller-1");
    let old_contents = fs::read(&path).unwrap();
    // Neither a rename nor an unlink replaces a directory.
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    cluster.resume_node("controller-1").unwrap();
    let mut resize = cluster.build_command("volume resize db --size 2G");
    resize.expect_failure("can neither replace nor delete exports.json");
    fs::remove_dir(&path).unwrap();
    // This fails only if the controller was faster.
    let _ = pipevol_files::create_private_file(&path, &old_contents);
    wait_until(|| fs::read(&path).unwrap() != old_contents, |is_replaced| *is_replaced);
    wait_until(|| resize.output().unwrap(), |output| output.status.success());
    cluster.kill_nodes(&["manager-1", "controller-1"]).unwrap();
    cluster.start_nodes(&["controller-1"]).unwrap();
    assert_eq!(
        pipevol_bench::connect::<()>(&volume.uri).unwrap().get_export().size_bytes,
        2048 * MIB
    );
}

/// The regular files below `directory`.
fn list_files(directory: &Path) -> Vec<PathBuf> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        match entry.file_type().unwrap() {
            kind if kind.is_dir() => paths.extend(list_files(&entry.path())),
            kind => paths.extend(kind.is_file().then(|| entry.path())),
        }
    }
    paths.sort();
    paths
}

fn get_witness_root(cluster: &TestCluster) -> PathBuf {
    let config: ReplicaConfig = load_config(&cluster.get_config_path("replica-1")).unwrap();
    config.witness_dir.unwrap()
}

#[test]
fn writes_survive_crashes_after_the_witness_directory_was_deleted() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    write_pattern(&volume.uri, 0..MIB, Pattern(1));
    let root = get_witness_root(&cluster);
    let paths = list_files(&root);
    // The rename keeps the deletion from racing with the nodes.
    fs::rename(&root, root.with_extension("deleted")).unwrap();
    fs::remove_dir_all(root.with_extension("deleted")).unwrap();
    wait_until(|| list_files(&root), |restored| *restored == paths);
    for path in
        paths.iter().flat_map(|path| path.ancestors()).filter(|path| path.starts_with(&root))
    {
        assert_eq!(path.metadata().unwrap().mode() & 0o77, 0, "{path:?}");
    }

    let mut client = BlockClient::connect(&volume.uri).unwrap();
    for offset in (0..MIB).step_by(BLOCK_BYTES as usize) {
        client.write_at(offset, &Pattern(2).generate_bytes(offset..offset + BLOCK_BYTES)).unwrap();
    }
    cluster.kill_all_nodes().unwrap();
    cluster.start_stopped_nodes();
    volume.wait_for_state(VolumeState::Healthy);
    assert_pattern(&volume.uri, 0..MIB, Pattern(2));
}

#[test]
fn status_names_a_staging_ring_that_cannot_be_restored() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    let root = get_witness_root(&cluster);
    REPLICAS.iter().for_each(|node| cluster.pause_and_wait(node));
    fs::remove_dir_all(&root).unwrap();
    fs::write(&root, "not a directory").unwrap();
    REPLICAS.iter().for_each(|node| cluster.resume_node(node).unwrap());
    let lacks_ring = |status: &String| status.contains("no staging ring");
    wait_until(|| cluster.run_command("status"), lacks_ring);
    write_pattern(&volume.uri, 0..MIB, Pattern(1));
    fs::remove_file(&root).unwrap();
    wait_until(|| cluster.run_command("status"), |status| !lacks_ring(status));
    assert_pattern(&volume.uri, 0..MIB, Pattern(1));
}

/// Runs `run_test` with one replica node, whose `witness_dir` is on a tmpfs of a container's default size.
fn run_with_small_witness_tmpfs(run_test: impl FnOnce(&TestCluster, &Path)) {
    run_in_mount_namespace(|| {
        let cluster = TestCluster::start_with_options("replica_count = 1");
        let root = get_witness_root(&cluster);
        cluster.kill_node("replica-1").unwrap();
        build_command("mount", "-t tmpfs -o size=64m,nr_inodes=64,mode=700 tmpfs")
            .arg(&root)
            .expect_success();
        cluster.start_stopped_nodes();
        run_test(&cluster, &root);
        cluster.kill_all_nodes().unwrap();
        build_command("umount", "--lazy").arg(root).expect_success();
    });
}

/// Takes all the space that is free, or that becomes free while it runs.
fn fill_tmpfs(path: &Path) {
    let mut filler = fs::File::options().create(true).append(true).open(path).unwrap();
    let error = std::io::copy(&mut std::io::repeat(0), &mut filler).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
}

fn assert_unflushed_write_survives_a_crash(cluster: &TestCluster, volume: &TestVolume) {
    let mut client = BlockClient::connect(&volume.uri).unwrap();
    client.write_at(0, &Pattern(1).generate_bytes(0..BLOCK_BYTES)).unwrap();
    cluster.kill_all_nodes().unwrap();
    cluster.start_stopped_nodes();
    volume.wait_for_state(VolumeState::Healthy);
    assert_pattern(&volume.uri, 0..BLOCK_BYTES, Pattern(1));
}

#[test]
fn staging_ring_leaves_space_for_witnesses_on_a_small_tmpfs() {
    run_with_small_witness_tmpfs(|cluster, root| {
        let ring = &list_files(root)[0];
        let measure_ring = || ring.metadata().unwrap().len();
        assert_eq!(wait_until(measure_ring, |ring_bytes| *ring_bytes >= 30 * MIB) / MIB, 32);
        let volume = cluster.create_named_volume("db", "--size 1G --replicas 1");
        assert_unflushed_write_survives_a_crash(cluster, &volume);
    });
}

#[test]
fn staging_ring_gives_its_space_to_witnesses_on_a_full_tmpfs() {
    run_with_small_witness_tmpfs(|cluster, root| {
        let files = list_files(root);
        let measure_ring = || {
            fill_tmpfs(&root.join("filler"));
            files[0].metadata().unwrap().len()
        };
        wait_until(measure_ring, |ring_bytes| *ring_bytes == 8 * MIB);
        fill_tmpfs(&root.join("filler"));
        let volume = cluster.create_named_volume("db", "--size 1G --replicas 1");
        assert_unflushed_write_survives_a_crash(cluster, &volume);
    });
}

#[test]
fn status_names_a_disk_until_its_store_has_a_witness() {
    run_with_small_witness_tmpfs(|cluster, root| {
        let fillers = root.join("fillers");
        fs::create_dir(&fillers).unwrap();
        assert!((0..64).any(|index| fs::write(fillers.join(index.to_string()), "").is_err()));
        let volume = cluster.create_named_volume("db", "--size 1G --replicas 1");
        let lacks_witness = |status: &String| status.contains("a store has no witness");
        assert_contains(
            wait_until(|| cluster.run_command("status"), lacks_witness),
            "disk replica-1",
        );
        fs::remove_dir_all(fillers).unwrap();
        wait_until(|| cluster.run_command("status"), |status| !lacks_witness(status));
        assert_unflushed_write_survives_a_crash(cluster, &volume);
    });
}
