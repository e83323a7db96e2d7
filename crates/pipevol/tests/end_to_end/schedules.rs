//! Snapshot groups, and the schedules that take snapshots and backups.

use std::collections::BTreeSet;
use std::fs;

use pipevol::block_on;
use pipevol_api::{BackupInfo, BackupState};
use pipevol_bench::BlockClient;

use crate::harness::*;

const VOLUMES: [&str; 2] = ["data", "log"];

/// Each volume has its own controller node, and the label `app=shop`.
fn start_volumes() -> (TestCluster, [String; 2]) {
    let cluster = TestCluster::start_with_options("controller_count = 2");
    let uris = [1, 2].map(|number| {
        let name = VOLUMES[number - 1];
        cluster.run_command(&format!("volume create {name} --size 64M --label app=shop"));
        cluster.run_command(&format!("volume attach {name} --node controller-{number}"))
    });
    (cluster, uris)
}

/// Write N goes to volume N % 2, after write N - 1 is acknowledged.
fn run_with_ordered_writes(uris: &[String; 2], work: impl FnOnce() + Send) {
    let mut clients = uris.each_ref().map(|uri| BlockClient::connect(uri).unwrap());
    let mut write_number = |number: u64| {
        clients[number as usize % 2].write_at(0, &number.to_le_bytes().repeat(512)).unwrap()
    };
    (0..2).for_each(&mut write_number);
    std::thread::scope(|scope| {
        let worker = scope.spawn(work);
        (2..).take_while(|_| !worker.is_finished()).for_each(write_number);
    });
}

fn assert_one_instant(uris: [String; 2]) {
    let numbers =
        uris.map(|uri| u64::from_le_bytes(*read_block(&uri, 0).unwrap().first_chunk().unwrap()));
    assert_eq!(numbers[0].abs_diff(numbers[1]), 1, "{numbers:?}");
}

fn list_snapshot_names(cluster: &TestCluster, volume: &str) -> Vec<String> {
    block_on(cluster.client.list_snapshots(volume))
        .unwrap()
        .into_iter()
        .map(|snapshot| snapshot.name)
        .collect()
}

fn list_backups(cluster: &TestCluster) -> Vec<BackupInfo> {
    block_on(cluster.client.list_backups("t")).unwrap()
}

fn add_directory_target(cluster: &TestCluster) {
    cluster.run_command(&format!(
        "backup target add t file://{}/backups",
        cluster.get_directory().display()
    ));
}

#[test]
fn group_is_one_cut_across_controller_nodes() {
    let (cluster, uris) = start_volumes();
    run_with_ordered_writes(&uris, || {
        (0..5).for_each(|index| {
            drop(cluster.run_command(&format!("snapshot create data@s{index} log@s{index}")))
        })
    });
    for index in 0..5 {
        assert_one_instant(
            VOLUMES.map(|name| cluster.run_command(&format!("snapshot attach {name}@s{index}"))),
        );
    }
    for (names, cause) in [
        ("data@new log@s0", "log@s0 already exists"),
        ("data@new absent@new", "\"absent\" does not exist"),
        ("data@new data@newer", "different volumes"),
    ] {
        cluster.build_command(&format!("snapshot create {names}")).expect_failure(cause);
    }
    assert_eq!(list_snapshot_names(&cluster, "data"), ["s0", "s1", "s2", "s3", "s4"]);
}

#[test]
fn scheduled_group_backups_expire_and_restore_one_instant() {
    let (cluster, uris) = start_volumes();
    add_directory_target(&cluster);
    write_pattern(&uris[0], MIB..5 * MIB, Pattern(1));
    cluster.run_command("snapshot create data@own");
    cluster.run_command("backup create data@own --target t");
    cluster.run_command(
        "schedule create shop --selector app=shop --cron @yearly --keep 2 --group --target t",
    );
    let mut runs = Vec::new();
    run_with_ordered_writes(&uris, || {
        runs.extend((0..3).map(|_| cluster.run_command("schedule run shop")))
    });
    let backups = list_backups(&cluster);
    let names = BTreeSet::from_iter(backups.iter().map(|backup| &*backup.snapshot));
    assert_eq!((backups.len(), names), (5, BTreeSet::from(["own", &runs[1], &runs[2]])));
    assert!(
        backups.iter().all(|backup| backup.snapshot == "own" || backup.read_bytes < MIB),
        "{backups:?}"
    );
    assert_eq!(list_snapshot_names(&cluster, "data"), ["own", &runs[2]]);
    assert_one_instant(VOLUMES.map(|name| {
        let backup = backups
            .iter()
            .find(|backup| (&*backup.volume, &backup.snapshot) == (name, &runs[1]))
            .unwrap();
        cluster.run_command(&format!("backup restore {} new-{name} --target t", backup.id));
        cluster.run_command(&format!("volume attach new-{name}"))
    }));
    assert_pattern(&cluster.run_command("volume attach new-data"), MIB..5 * MIB, Pattern(1));

    // A failed run keeps the base of the next one, and leaves no snapshot.
    let [directory, hidden] = ["backups", "hidden"].map(|name| cluster.get_directory().join(name));
    fs::rename(&directory, &hidden).unwrap();
    cluster.build_command("schedule run shop").expect_failure("has failed for 2 of 2 volumes");
    assert_contains(cluster.run_command("events"), "schedule_run_failed");
    assert_contains(cluster.run_command("schedule list"), "2 failed; volume data");
    assert_eq!(list_snapshot_names(&cluster, "log"), [&*runs[2]]);
    fs::rename(&hidden, &directory).unwrap();
    cluster.build_command("backup target remove t").expect_failure("schedule shop uses");
    cluster.run_command("volume set log --label app=");
    let last_run = cluster.run_command("schedule run shop");
    assert_eq!(
        Vec::from_iter(list_backups(&cluster).iter().filter(|backup| backup.snapshot == last_run))
            .len(),
        1
    );
    cluster.run_command("schedule delete shop");
    cluster.run_command("backup target remove t");
}

#[test]
fn adding_a_target_or_a_group_to_a_schedule_deletes_no_recent_run() {
    let (cluster, _) = start_volumes();
    add_directory_target(&cluster);
    let mut runs = Vec::new();
    for (flags, run_count) in [("", 1), ("--target t", 2), ("--target t --group", 1)] {
        let creation = "schedule create shop --selector app=shop --cron @yearly --keep 3";
        cluster.run_command(&format!("{creation} {flags}"));
        runs.extend((0..run_count).map(|_| cluster.run_command("schedule run shop")));
        cluster.run_command("schedule delete shop");
    }
    let backups = list_backups(&cluster);
    let names = BTreeSet::from_iter(backups.iter().map(|backup| &backup.snapshot));
    assert_eq!((backups.len(), names), (6, BTreeSet::from_iter(&runs[1..])));
    assert_eq!(list_snapshot_names(&cluster, "data"), [&*runs[0], &runs[3]]);
}

#[test]
fn run_starts_by_itself_and_survives_a_crash_of_the_manager() {
    let (cluster, uris) = start_volumes();
    add_directory_target(&cluster);
    write_pattern(&uris[0], 0..8 * MIB, Pattern(1));
    cluster.run_command("volume set log --label app=other");
    cluster.set_disk_faults("--latency 200ms");
    let mut creation =
        cluster.build_command("schedule create shop --selector app=shop --keep 1000 --target t");
    creation.args(["--cron", "*/2 * * * * *"]).expect_success();
    let jobs =
        wait_until(|| block_on(cluster.client.list_jobs()).unwrap(), |jobs| !jobs.is_empty());
    cluster.kill_node("manager-1").unwrap();
    cluster.start_stopped_nodes();
    cluster.set_disk_faults("--latency 0ms");
    // The next run of the volume starts only once the first has ended.
    let backups = wait_until(|| list_backups(&cluster), |backups| backups.len() > 1);
    let first = Vec::from_iter(backups.iter().filter(|backup| backup.snapshot == jobs[0].snapshot));
    assert_eq!(
        Vec::from_iter(first.iter().map(|backup| (backup.id, backup.state))),
        [(jobs[0].backup, BackupState::Complete)]
    );
    assert!(backups.iter().all(|backup| backup.volume == "data"));
}

#[test]
fn schedule_from_restored_metadata_deletes_nothing() {
    let (cluster, _) = start_volumes();
    let create_schedule = |keep_count| {
        cluster.run_command(&format!(
            "schedule create shop --selector app=shop --cron @yearly --keep {keep_count}"
        ))
    };
    create_schedule(1);
    cluster.run_command("metadata backup backup.json");
    cluster.run_command("schedule delete shop");
    create_schedule(5);
    let first_run = cluster.run_command("schedule run shop");
    cluster.kill_all_nodes().unwrap();
    cluster.wipe_node("manager-1");
    cluster
        .run_command("metadata restore backup.json --manager-config nodes/manager-1/config.toml");
    cluster.start_stopped_nodes();
    cluster.run_command("metadata recover --yes");
    // A run within the second of the first one would have its name.
    std::thread::sleep(std::time::Duration::from_secs(1));
    cluster.build_command("schedule run shop").expect_failure("the metadata was recovered");
    let names = list_snapshot_names(&cluster, "data");
    assert_eq!((names.len(), &names[0]), (2, &first_run));
    cluster.run_command("schedule delete shop");
    create_schedule(1);
    cluster.run_command("schedule run shop");
    wait_until(|| list_snapshot_names(&cluster, "data"), |names| names.len() == 1);
}
