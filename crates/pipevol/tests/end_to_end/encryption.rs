//! Encrypted volumes: what is stored, what depends on the key, and its rotation.

use std::fs;
use std::path::{Path, PathBuf};

use pipevol_api::{ManagerConfig, MasterKeys, Secret, WrappedKey, load_config};
use pipevol_bench::BlockClient;
use pipevol_protocol::{ReplicaState, VolumeState};
use rustix::io::Errno;

use crate::harness::*;

const SECRET: &[u8] = b"the tenant's secret";
const PATTERN: Pattern = Pattern(0x1122_3344_5566_7788);

/// The files of the nodes and of the operator, and the staging rings.
fn find_files_with(cluster: &TestCluster, needle: &[u8]) -> Vec<PathBuf> {
    fn visit_path(path: &Path, needle: &[u8], matches: &mut Vec<PathBuf>) {
        for entry in fs::read_dir(path).into_iter().flatten().flatten() {
            visit_path(&entry.path(), needle, matches);
        }
        if path.is_file()
            && memchr::memmem::find(&fs::read(path).unwrap_or_default(), needle).is_some()
        {
            matches.push(path.into());
        }
    }
    let mut matches = Vec::new();
    for directory in [cluster.get_directory(), cluster.get_witness_directory()] {
        visit_path(directory, needle, &mut matches);
    }
    matches
}

fn load_master_keys(cluster: &TestCluster) -> Vec<Secret> {
    load_config::<ManagerConfig>(&cluster.get_config_path("manager-1"))
        .unwrap()
        .credentials
        .master_keys
}

fn restart_with_master_keys(cluster: &TestCluster, keys: &[&Secret]) {
    cluster.set_master_keys(keys);
    cluster.kill_node("manager-1").unwrap();
    cluster.run_command("up --detach");
}

/// Writes whole blocks, and parts of a written block and of a hole.
fn write_contents(uri: &str) {
    write_pattern(uri, LOAD_BYTES..LOAD_BYTES + 2 * MIB, PATTERN);
    let mut client = BlockClient::connect(uri).unwrap();
    client.write_at(LOAD_BYTES + 2 * MIB - 9, SECRET).unwrap();
    client.flush().unwrap();
}

fn assert_contents(uri: &str) {
    let mut expected = PATTERN.generate_bytes(LOAD_BYTES..LOAD_BYTES + 2 * MIB);
    expected.truncate(expected.len() - 9);
    expected.extend_from_slice(SECRET);
    expected.resize(3 * MIB as usize, 0);
    assert!(
        BlockClient::connect(uri).unwrap().read_at(LOAD_BYTES, 3 * MIB as u32).unwrap() == expected
    );
}

#[test]
fn no_file_holds_the_plaintext_or_the_key_of_any_derived_volume() {
    let cluster = TestCluster::start_with_options("controller_count = 2\nreplica_count = 4");
    let mut volume = cluster.create_named_volume("db", "--size 32M --shards 2 --encrypt");
    let load = volume.start_load();
    write_contents(&volume.uri);
    let lost_node = volume.list_nodes(ReplicaState::Healthy).remove(0);
    cluster.run_command(&format!("node drain {lost_node}"));
    load.stop_without_errors();
    let node = if volume.get_info().controller == "controller-1" {
        "controller-2"
    } else {
        "controller-1"
    };
    volume.uri = cluster.run_command(&format!("volume attach db --node {node} --migrate"));
    cluster.run_command("volume migrate db --commit");
    cluster.run_command("cluster restart");
    volume.assert_converged();

    fs::write(cluster.get_directory().join("backup.key"), Secret::generate().expose()).unwrap();
    let directory = cluster.get_directory().display();
    for command in [
        "snapshot create db@s",
        "volume clone db@s clone",
        "image create image db@s",
        "volume create instance --image image",
        &format!("backup target add open file://{directory}/open"),
        &format!("backup target add sealed file://{directory}/sealed --key-file backup.key"),
    ] {
        cluster.run_command(command);
    }
    cluster
        .build_command("backup create db@s --target open")
        .expect_failure("is not; use a target");
    assert!(!cluster.get_directory().join("open/backups").exists());
    let id = cluster.run_command("backup create db@s --target sealed");
    cluster.run_command(&format!("backup restore {id} restored --target sealed"));
    assert_contents(&cluster.run_command("snapshot attach db@s"));
    for name in ["db", "clone", "instance", "restored"] {
        let volume = cluster.attach_volume(name);
        assert!(volume.get_info().is_encrypted, "{name}");
        assert_contents(&volume.uri);
        write_contents(&volume.uri);
    }

    cluster.run_command("metadata backup metadata.json");
    let backup = fs::read_to_string(cluster.get_directory().join("metadata.json"))
        .unwrap()
        .replace('\\', "");
    let mut needles =
        vec![PATTERN.0.to_le_bytes().to_vec(), SECRET[..9].into(), SECRET[9..].into()];
    let master_keys = MasterKeys::new(&load_master_keys(&cluster), [0; 32]);
    for text in backup.split("\"wrapped_key\":").skip(1) {
        let wrapped: WrappedKey = serde_json::from_str(&text[..=text.find('}').unwrap()]).unwrap();
        let [half, _] = master_keys.unwrap_key(&wrapped).unwrap().0;
        needles.extend([
            half.into(),
            serde_json::to_vec(&half).unwrap(),
            format!("{half:?}").into(),
        ]);
    }
    assert!(needles.len() >= 3 + 4 * 3);
    needles.sort();
    needles.dedup();
    for needle in needles {
        assert_eq!(find_files_with(&cluster, &needle), [] as [PathBuf; 0]);
    }
    write_contents(&cluster.create_named_volume("plain", "--size 32M").uri);
    assert!(find_files_with(&cluster, &SECRET[..9]).len() >= 3);
}

#[test]
fn rotated_key_survives_a_loss_of_the_metadata_and_a_wrong_one_gives_only_errors() {
    let cluster = TestCluster::start();
    let volume = cluster.create_named_volume("db", "--size 32M --encrypt");
    write_contents(&volume.uri);
    let (old_key, new_key) = (&load_master_keys(&cluster)[0], &Secret::generate());

    // A controller that has the key keeps serving.
    let load = volume.start_load();
    restart_with_master_keys(&cluster, &[new_key]);
    volume.wait_for_reason("lacks its master key");
    cluster.build_command("key rotate").expect_failure("lacks its master key");
    load.wait_for_progress();
    load.stop_without_errors();
    cluster.kill_node("controller-1").unwrap();
    cluster.start_stopped_nodes();
    assert_eq!(volume.get_info().state, VolumeState::Unavailable);
    cluster.build_command("volume attach db").expect_failure("lacks its master key");
    assert_errno(read_block(&volume.uri, LOAD_BYTES), Errno::IO);
    assert_errno(try_write_pattern(&volume.uri, 0..MIB, Pattern(1)), Errno::IO);

    restart_with_master_keys(&cluster, &[new_key, old_key]);
    volume.wait_for_state(VolumeState::Healthy);
    wait_until(|| read_block(&volume.uri, 0).is_ok(), |is_readable| *is_readable);
    let load = volume.start_load();
    let rotation = cluster.build_command("key rotate").expect_json();
    assert_eq!([&rotation["volume_count"], &rotation["unused_key_count"]], [1, 1]);
    load.wait_for_progress();
    load.stop_without_errors();

    restart_with_master_keys(&cluster, &[new_key]);
    cluster.kill_all_nodes().unwrap();
    cluster.wipe_node("manager-1");
    cluster.run_command("up --detach");
    cluster.run_command("metadata recover --yes");
    assert_contents(&cluster.run_command("volume attach db"));
}

#[test]
fn project_encrypts_every_new_volume_or_refuses_it() {
    let cluster = TestCluster::start();
    cluster.run_command("project create acme");
    cluster.run_command("volume create acme:plain --size 8M");
    cluster.run_command("snapshot create acme:plain@s");
    cluster.run_command("image create acme:plain-image acme:plain@s");
    let create_instance = "volume create acme:instance --image acme:plain-image";
    cluster
        .build_command(&format!("{create_instance} --encrypt"))
        .expect_failure("must be encrypted");
    cluster.run_command("project set acme --encrypt");
    cluster.run_command("project set acme --max-volumes 9");
    for command in [create_instance, "volume clone acme:plain@s acme:clone"] {
        cluster.build_command(command).expect_failure("must be encrypted");
    }
    fs::write(cluster.get_directory().join("disk.raw"), [7; 4096]).unwrap();
    cluster.run_command("image import acme:image disk.raw");
    let is_encrypted = |arguments: &str| {
        cluster.build_command(&format!("volume create {arguments}")).expect_json()["is_encrypted"]
            == true
    };
    assert!(is_encrypted("acme:a --size 8M") && is_encrypted("acme:b --image acme:image"));
    cluster.run_command("project set acme --encrypt=false");
    assert!(!is_encrypted("acme:c --size 8M"));
    restart_with_master_keys(&cluster, &[]);
    cluster
        .build_command("volume create d --size 8M --encrypt")
        .expect_failure("needs a master key");
}
