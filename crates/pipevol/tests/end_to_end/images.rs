//! Imports of images, and the bases that clones share.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use tempfile::TempDir;

use crate::harness::*;
use crate::upgrade::wait_for_feature_level;

const IMAGE_BYTES: u64 = 64 * MIB;
const DATA_RANGES: [std::ops::Range<u64>; 2] = [0..2 * MIB, 40 * MIB..41 * MIB];

/// Creates `disk.raw`, which has holes and written zeros, and `disk.qcow2` with the same contents.
fn create_image_files() -> TempDir {
    let directory = TempDir::new().unwrap();
    let file = File::create(directory.path().join("disk.raw")).unwrap();
    file.set_len(IMAGE_BYTES).unwrap();
    file.write_all_at(&Pattern::ZEROS.generate_bytes(0..8 * MIB), 0).unwrap();
    for range in DATA_RANGES {
        file.write_all_at(&Pattern(1).generate_bytes(range.clone()), range.start).unwrap();
    }
    run_qemu_img(directory.path(), "convert -c -O qcow2 disk.raw disk.qcow2");
    directory
}

fn run_qemu_img(directory: &Path, arguments: &str) {
    build_command("qemu-img", arguments).current_dir(directory).expect_success();
}

/// Counts the files on `node` in which one of `clones` has the first block of `Pattern(1)`.
pub fn count_stored_copies(clones: &[TestVolume], node: &str) -> usize {
    let block = Pattern(1).generate_bytes(0..BLOCK_BYTES);
    let locations = clones.iter().flat_map(|clone| clone.find_stored_blocks(node, &block));
    let files = locations.flat_map(|(path, _)| fs::metadata(path));
    BTreeSet::from_iter(files.map(|metadata| metadata.ino())).len()
}

fn list_names(cluster: &TestCluster, kind: &str) -> Vec<String> {
    let items = cluster.build_command(&format!("{kind} list")).expect_json();
    items.as_array().unwrap().iter().map(|item| item["name"].as_str().unwrap().into()).collect()
}

#[test]
fn imported_image_keeps_its_data_and_its_holes() {
    let (cluster, directory) = (TestCluster::start(), create_image_files());
    let ports = pipevol::cluster::reserve_ports(1).unwrap();
    let tls_flags = &*format!("--node controller-1 --listen {}", ports[0].address);
    for (name, file, flags) in [
        ("raw", "disk.raw", ""),
        ("qcow2", "disk.qcow2", ""),
        ("raw-tls", "disk.raw", tls_flags),
        ("qcow2-tls", "disk.qcow2", tls_flags),
    ] {
        let path = directory.path().join(file);
        cluster.run_command(&format!("image import {name} {} {flags}", path.display()));
        cluster.run_command(&format!("volume create {name} --image {name} --size 128M"));
        let volume = cluster.attach_volume(name);
        DATA_RANGES.into_iter().for_each(|range| assert_pattern(&volume.uri, range, Pattern(1)));
        assert_pattern(&volume.uri, 2 * MIB..9 * MIB, Pattern::ZEROS);
        assert_pattern(&volume.uri, 63 * MIB..65 * MIB, Pattern::ZEROS);
        wait_until(|| volume.get_info().used_bytes, |bytes| (3 * MIB..5 * MIB).contains(bytes));
        assert_eq!(volume.get_info().image.as_deref(), Some(name));
    }
    assert_eq!(list_names(&cluster, "volume"), list_names(&cluster, "image"));

    let [first, second] = ["first", "second"].map(|name| {
        cluster.run_command(&format!("volume create {name} --image raw"));
        cluster.attach_volume(name)
    });
    write_pattern(&first.uri, 0..MIB, Pattern(2));
    cluster.run_command("image delete raw --yes");
    cluster.build_command("volume create third --image raw").expect_failure("does not exist");
    assert_pattern(&second.uri, 0..2 * MIB, Pattern(1));
}

#[test]
fn import_refuses_an_unsafe_or_damaged_file_and_leaves_nothing_behind() {
    let (cluster, directory) = (TestCluster::start(), create_image_files());
    let path = directory.path();
    run_qemu_img(path, "create -f qcow2 -b disk.raw -F raw overlay.qcow2");
    run_qemu_img(path, "create -f qcow2 -o data_file=external.raw external.qcow2 1M");
    run_qemu_img(path, "create -f vmdk disk.vmdk 1M");
    fs::write(path.join("empty"), "").unwrap();
    let mut damaged = fs::read(path.join("disk.qcow2")).unwrap();
    // The cluster size.
    damaged[23] = 99;
    fs::write(path.join("damaged.qcow2"), damaged).unwrap();
    for (file, expected_cause) in [
        ("overlay.qcow2", "refers to another file"),
        ("external.qcow2", "refers to another file"),
        ("disk.vmdk", "VMDK"),
        ("empty", "it is empty"),
        ("absent", "No such file"),
        ("damaged.qcow2", "qemu-img has failed"),
    ] {
        let arguments = format!("image import debian {}", path.join(file).display());
        cluster.build_command(&arguments).expect_failure(expected_cause);
    }
    assert_eq!([list_names(&cluster, "volume"), list_names(&cluster, "image")], [[""; 0]; 2]);
}

#[test]
fn drained_clones_share_one_copy_of_their_base_on_the_new_node() {
    let cluster = TestCluster::start_with_options("replica_count = 2");
    wait_for_feature_level(&cluster, 6);
    cluster.run_command("node cordon replica-2");
    let source = cluster.create_named_volume("db", "--size 64M --replicas 1 --shards 1");
    write_pattern(&source.uri, 0..8 * MIB, Pattern(1));
    cluster.run_command("snapshot create db@v1");
    let clones = [0, 1, 2, 3].map(|index| {
        cluster.run_command(&format!("volume clone db@v1 clone-{index}"));
        cluster.attach_volume(&format!("clone-{index}"))
    });
    write_pattern(&clones[0].uri, MIB..2 * MIB, Pattern(2));
    cluster.run_command("node uncordon replica-2");
    cluster.run_command("node drain replica-1");

    assert_eq!(count_stored_copies(&clones, "replica-2"), 1);
    assert_pattern(&clones[0].uri, MIB..2 * MIB, Pattern(2));
    clones[1..].iter().for_each(|clone| assert_pattern(&clone.uri, 0..8 * MIB, Pattern(1)));
}
