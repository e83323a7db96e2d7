//! Backups to MinIO and to a directory.

use std::fs;
use std::path::{Path, PathBuf};

use pipevol::block_on;
use pipevol_api::{JobInfo, JobState};
use serde_json::Value;

use crate::harness::*;

const GIB: u64 = 1 << 30;
const KEY: &str = "3f7a0c9e5b1d48a26c0e97d3b5f18a42";

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

fn assert_no_file_contains(directory: &Path, secret: &[u8]) {
    let is_metadata = |path: &PathBuf| {
        fs::metadata(path).is_ok_and(|file| file.is_file() && file.len() < 8 * MIB)
    };
    for path in list_files(directory).into_iter().filter(is_metadata) {
        let bytes = fs::read(&path).unwrap_or_default();
        assert!(
            !String::from_utf8_lossy(&bytes).contains(&*String::from_utf8_lossy(secret)),
            "{path:?} has {secret:?}"
        );
    }
}

/// Returns the result of `backup create --json`, and its id.
fn create_backup(cluster: &TestCluster, snapshot: &str) -> (Value, String) {
    cluster.run_command(&format!("snapshot create {snapshot}"));
    let backup =
        cluster.build_command(&format!("backup create {snapshot} --target t")).expect_json()[0]
            .take();
    let id = backup["id"].as_str().unwrap().to_owned();
    (backup, id)
}

fn restore_backup(cluster: &TestCluster, id: &str, name: &str) -> String {
    cluster.run_command(&format!("backup restore {id} {name} --target t"));
    cluster.run_command(&format!("volume attach {name}"))
}

fn wait_for_job(
    cluster: &TestCluster,
    id: &str,
    is_expected: impl Fn(&JobInfo) -> bool,
) -> JobInfo {
    let get_job = || block_on(cluster.client.get_job(id.parse().unwrap()));
    wait_until(get_job, |job| {
        job.as_ref().is_ok_and(|job| is_expected(job) || job.status.state != JobState::Running)
    })
    .unwrap()
}

fn list_volume_names(cluster: &TestCluster) -> Vec<String> {
    block_on(cluster.client.list_volumes()).unwrap().into_iter().map(|volume| volume.name).collect()
}

#[test]
fn new_cluster_restores_encrypted_increments_from_the_bucket_alone() {
    let (server, secrets) = (S3Server::start(), tempfile::tempdir().unwrap());
    let [key_file, wrong_file] =
        ["key", "wrong"].map(|name| secrets.path().join(name).display().to_string());
    fs::write(&key_file, format!("{KEY}\n")).unwrap();
    fs::write(&wrong_file, KEY.to_uppercase()).unwrap();
    let add_target = format!("backup target add t {}", server.format_target_arguments());

    let cluster = TestCluster::start();
    cluster.run_command(&format!("{add_target} --key-file {key_file}"));
    let volume = cluster.create_volume();
    write_pattern(&volume.uri, 0..20 * MIB, Pattern(1));
    let (full, first) = create_backup(&cluster, "db@first");
    assert_eq!(full["read_bytes"], 20 * MIB);
    write_pattern(&volume.uri, 0..MIB, Pattern(2));
    let (_, abandoned) = create_backup(&cluster, "db@abandoned");
    // The next base is a snapshot that the volume does not descend from.
    for command in [
        "volume detach db",
        "snapshot revert db@first --yes",
        "volume resize db --size 3G",
        "volume attach db",
    ] {
        cluster.run_command(command);
    }
    build_qemu_io_command(&volume.uri, &["discard 2M 17M"]).expect_success();
    write_pattern(&volume.uri, 2 * GIB..2 * GIB + BLOCK_BYTES, Pattern(3));
    let (increment, last) = create_backup(&cluster, "db@last");
    let read_bytes = increment["read_bytes"].as_u64().unwrap();
    assert!((MIB + BLOCK_BYTES..MIB * 6 / 5).contains(&read_bytes), "{increment}");

    let outputs = [
        "events",
        "backup target list --json",
        "backup jobs --json",
        "metadata backup metadata.json",
    ];
    let outputs = outputs.map(|command| cluster.run_command(command)).concat();
    for secret in [S3_ACCESS_KEY, S3_SECRET_KEY, KEY] {
        assert!(!outputs.contains(secret));
        assert_no_file_contains(cluster.get_directory(), secret.as_bytes());
    }
    assert_no_file_contains(&server.get_data_directory(), b"abandoned");
    drop(cluster);

    let cluster = TestCluster::start();
    for (flags, cause) in [
        (String::new(), "add the target with --key-file"),
        (format!("--key-file {wrong_file}"), "encrypted with another key"),
        ("--profile wrong".into(), "403 Forbidden"),
        ("--profile absent".into(), "no aws_access_key_id in section [absent]"),
    ] {
        cluster.build_command(&format!("{add_target} {flags}")).expect_failure(cause);
    }
    cluster.run_command(&format!("{add_target} --key-file {key_file}"));
    let listing = cluster.build_command("backup list --target t").expect_json();
    assert_eq!(
        Vec::from_iter(listing.as_array().unwrap().iter().map(|backup| &backup["id"])),
        [&*first, &abandoned, &last]
    );
    assert_pattern(&restore_backup(&cluster, &first, "first"), 0..20 * MIB, Pattern(1));
    for id in [&first, &abandoned] {
        cluster.run_command(&format!("backup delete {id} --target t --yes"));
    }
    cluster.run_command(&format!("backup verify {last} --target t"));
    let uri = restore_backup(&cluster, &last, "db");
    for (range, pattern) in [
        (0..2 * MIB, 1),
        (2 * MIB..19 * MIB, 0),
        (19 * MIB..20 * MIB, 1),
        (2 * GIB..2 * GIB + BLOCK_BYTES, 3),
    ] {
        assert_pattern(&uri, range, Pattern(pattern));
    }
    write_pattern(&uri, 3 * GIB - MIB..3 * GIB, Pattern(4));
    cluster
        .build_command(&format!("backup restore {first} other --target t"))
        .expect_failure("does not exist");
    cluster
        .build_command(&format!("backup restore {last} db --target t"))
        .expect_failure("volume db already exists");
    assert_eq!(list_volume_names(&cluster), ["db", "first"]);
}

#[test]
fn jobs_survive_an_outage_of_the_target_and_crashes_of_every_node() {
    let (mut server, cluster) = (S3Server::start(), TestCluster::start());
    cluster.run_command(&format!("backup target add t {}", server.format_target_arguments()));
    let volume = cluster.create_named_volume("db", "--size 8G");
    let ranges = Vec::from_iter((0..8).map(|index| index * GIB..index * GIB + 6 * MIB));
    ranges.iter().for_each(|range| write_pattern(&volume.uri, range.clone(), Pattern(1)));
    cluster.run_command("snapshot create db@s");

    // The paused node starts the job only once the server is down.
    cluster.pause_and_wait("controller-1");
    let id = cluster.run_command("backup create db@s --target t --no-wait");
    server.kill_process();
    cluster.resume_node("controller-1").unwrap();
    let job = wait_for_job(&cluster, &id, |job| job.status.reason.is_some());
    assert_contains(job.status.reason.unwrap(), "retrying: cannot read");
    for command in ["snapshot delete db@s --yes", "backup target remove t"] {
        cluster.build_command(command).expect_failure(&format!("pipevol backup cancel {id}"));
    }
    cluster.build_command("backup list --target t").expect_failure("cannot read pipevol-backups");
    cluster.kill_all_nodes().unwrap();
    server.start_process();
    cluster.start_stopped_nodes();
    assert_eq!(wait_for_job(&cluster, &id, |_| false).status.state, JobState::Completed);

    cluster.set_disk_faults("--latency 100ms");
    let restore = cluster
        .build_command(&format!("backup restore {id} copy --target t --no-wait"))
        .expect_json();
    let job_id = restore["id"].as_str().unwrap();
    let job = wait_for_job(&cluster, job_id, |_| true);
    assert_eq!(job.status.state, JobState::Running);
    cluster.build_command("volume create copy --size 1G").expect_failure("during the restore");
    let temporary_name = format!("restoring-{job_id}");
    cluster
        .build_command(&format!("volume attach {temporary_name}"))
        .expect_failure("during the restore");
    assert_eq!(list_volume_names(&cluster), ["db", &temporary_name]);
    let get_used_bytes =
        || block_on(cluster.client.get_volume(&temporary_name)).map(|volume| volume.used_bytes);
    let _ = wait_until(get_used_bytes, |bytes| *bytes != Ok(0));
    // No member proves that it has kept the unflushed writes, so the restore's export fails.
    cluster.kill_all_nodes().unwrap();
    cluster.delete_witnesses();
    cluster.start_stopped_nodes();
    cluster.set_disk_faults("--latency 0ms");
    assert_eq!(wait_for_job(&cluster, job_id, |_| false).status.state, JobState::Completed);
    let uri = cluster.run_command("volume attach copy");
    ranges.into_iter().for_each(|range| assert_pattern(&uri, range, Pattern(1)));
}

#[test]
fn damage_in_a_directory_fails_the_verification_and_leaves_no_volume() {
    let cluster = TestCluster::start();
    let directory = cluster.get_directory().join("backups");
    for (arguments, cause) in [
        ("ftp://host/path", "must be s3://BUCKET/PREFIX or file:///PATH"),
        ("s3://bucket/prefix --endpoint http://127.0.0.1:1", "needs credentials"),
        ("file:///tmp/unused --region eu", "takes no endpoint"),
    ] {
        cluster.build_command(&format!("backup target add t {arguments}")).expect_failure(cause);
    }
    cluster.run_command(&format!("backup target add t file://{}", directory.display()));
    let volume = cluster.create_volume();
    let load = volume.start_load();
    write_pattern(&volume.uri, LOAD_BYTES..20 * MIB, Pattern(1));
    let (_, id) = create_backup(&cluster, "db@s");
    load.stop_without_errors();
    let uris = [cluster.run_command("snapshot attach db@s"), restore_backup(&cluster, &id, "copy")];
    build_command("qemu-img", "compare -f raw -F raw").args(uris).expect_success();

    let pack = list_files(&directory)
        .into_iter()
        .find(|path| path.extension().is_some_and(|text| text == "pack"))
        .unwrap();
    fs::write(&pack, &fs::read(&pack).unwrap()[..100]).unwrap();
    let cause = format!("{} in the backup target is damaged", pack.file_name().unwrap().display());
    cluster.build_command(&format!("backup verify {id} --target t")).expect_failure(&cause);
    cluster.build_command(&format!("backup restore {id} broken --target t")).expect_failure(&cause);
    wait_until(|| list_volume_names(&cluster), |names| names == &["copy", "db"]);
    assert_contains(cluster.run_command("events"), "to volume broken has failed");

    let full = cluster.run_command("backup create db@s --target t --full");
    cluster.run_command(&format!("backup delete {id} --target t --yes"));
    cluster.run_command(&format!("backup verify {full} --target t"));
    assert!(!pack.exists());
    cluster.run_command("backup target remove t");
    cluster.build_command("backup list --target t").expect_failure("does not exist");
}

/// Returns a cluster with a directory as target `t`, and the id of a backup of `db@s`.
fn start_cluster_with_backup() -> (TestCluster, String) {
    let cluster = TestCluster::start();
    let directory = cluster.get_directory().join("backups");
    cluster.run_command(&format!("backup target add t file://{}", directory.display()));
    write_pattern(&cluster.create_volume().uri, 0..16 * MIB, Pattern(1));
    let (_, id) = create_backup(&cluster, "db@s");
    (cluster, id)
}

/// Returns the id of a job that runs until the disks' latency is reset.
fn start_slow_job(cluster: &TestCluster, arguments: &str) -> String {
    cluster.set_disk_faults("--latency 500ms");
    let command = format!("backup {arguments} --target t --no-wait");
    let output = cluster.build_command(&command).expect_json();
    output.get(0).unwrap_or(&output)["id"].as_str().unwrap().into()
}

#[test]
fn cancelled_jobs_release_the_snapshot_and_the_name() {
    let (cluster, id) = start_cluster_with_backup();
    let restore = start_slow_job(&cluster, &format!("restore {id} copy"));
    let backup = start_slow_job(&cluster, "create db@s --full");
    for job_id in [&restore, &backup] {
        cluster.run_command(&format!("backup cancel {job_id}"));
        let status = wait_for_job(&cluster, job_id, |_| true).status;
        assert_eq!(status.state, JobState::Failed);
        assert_contains(status.reason.unwrap(), "cancelled");
    }
    cluster.set_disk_faults("--latency 0ms");
    wait_until(|| list_volume_names(&cluster), |names| names == &["db"]);
    cluster.run_command("snapshot delete db@s --yes");
    cluster
        .build_command(&format!("backup restore {backup} copy --target t"))
        .expect_failure("incomplete");
    cluster.run_command(&format!("backup delete {backup} --target t --yes"));
    assert_pattern(&restore_backup(&cluster, &id, "copy"), 0..16 * MIB, Pattern(1));
}

/// Backs up the metadata during a restore to volume `copy`, which then finishes. Returns the job's id.
fn restore_beside_metadata_backup(cluster: &TestCluster, arguments: &str) -> String {
    let job_id = start_slow_job(cluster, arguments);
    cluster.run_command("metadata backup backup.json");
    assert_eq!(wait_for_job(cluster, &job_id, |_| true).status.state, JobState::Running);
    cluster.set_disk_faults("--latency 0ms");
    assert_eq!(wait_for_job(cluster, &job_id, |_| false).status.state, JobState::Completed);
    job_id
}

fn restore_metadata(cluster: &TestCluster) {
    cluster.kill_all_nodes().unwrap();
    cluster.wipe_node("manager-1");
    cluster
        .run_command("metadata restore backup.json --manager-config nodes/manager-1/config.toml");
    cluster.start_stopped_nodes();
}

/// A cancelled restore is cleaned up by the same sweep that would delete a recovered volume.
fn wait_for_cleanup(cluster: &TestCluster, backup_id: &str, expected_names: &[&str]) {
    let cancelled = start_slow_job(cluster, &format!("restore {backup_id} other"));
    cluster.run_command(&format!("backup cancel {cancelled}"));
    cluster.set_disk_faults("--latency 0ms");
    wait_until(|| list_volume_names(cluster), |names| names == expected_names);
}

#[test]
fn old_metadata_neither_repeats_a_finished_restore_nor_deletes_its_volume() {
    let (cluster, id) = start_cluster_with_backup();
    let job_id = restore_beside_metadata_backup(&cluster, &format!("restore {id} copy"));
    write_pattern(&cluster.run_command("volume attach copy"), 0..16 * MIB, Pattern(2));

    restore_metadata(&cluster);
    cluster.run_command("metadata recover --yes");
    assert_eq!(wait_for_job(&cluster, &job_id, |_| false).status.state, JobState::Completed);
    wait_for_cleanup(&cluster, &id, &["copy", "db"]);
    assert_pattern(&cluster.run_command("volume attach copy"), 0..16 * MIB, Pattern(2));
}

#[test]
fn recovered_restore_leaves_its_name_to_a_later_volume() {
    let (cluster, id) = start_cluster_with_backup();
    let job_id =
        restore_beside_metadata_backup(&cluster, &format!("restore {id} copy --replicas 1"));
    let node = block_on(cluster.client.get_volume("copy")).unwrap().replicas[0].node.clone();
    // The replica stores the new name before this snapshot, and gets no marker of the deletion.
    cluster.run_command("snapshot create copy@s");
    cluster.kill_node(&node).unwrap();
    cluster.run_command("volume delete copy --yes");
    cluster.run_command(&format!("node cordon {node}"));
    cluster.run_command("volume create copy --size 16M --replicas 1");
    write_pattern(&cluster.run_command("volume attach copy"), 0..16 * MIB, Pattern(2));

    restore_metadata(&cluster);
    cluster.run_command("metadata recover --yes");
    assert_eq!(wait_for_job(&cluster, &job_id, |_| false).status.state, JobState::Failed);
    wait_for_cleanup(&cluster, &id, &["copy", &format!("copy-{job_id}"), "db"]);
    assert_pattern(&cluster.run_command("volume attach copy"), 0..16 * MIB, Pattern(2));
}
