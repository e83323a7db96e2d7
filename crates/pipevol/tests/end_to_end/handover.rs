//! A controller that replaces its process while its clients stay connected.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::{Command, Stdio};

use pipevol::cluster::LocalCluster;
use pipevol_bench::BlockClient;
use pipevol_frontend::nbd::wire::{CMD_READ, CMD_WRITE};

use crate::harness::*;
use crate::nbd::{RawClient, encode_request};
use crate::restarts::count_starts;

const CONTROLLER: &str = "controller-1";

/// What `systemctl reload` runs.
fn build_reload_command(cluster: &TestCluster, role: &str) -> Command {
    let pid = cluster.get_pid(&format!("{role}-1")).unwrap();
    build_command(EXECUTABLE, &format!("{role} --config unused --restart-process {pid}"))
}

fn count_steps(cluster: &TestCluster, step: &str) -> usize {
    let log = fs::read_to_string(cluster.get_log_path(CONTROLLER)).unwrap();
    log.matches(&format!("step={step}")).count()
}

#[test]
fn clients_of_every_frontend_continue_and_only_those_with_tls_reconnect() {
    let cluster = TestCluster::start();
    let exports = ExportKind::ALL.map(|kind| cluster.create_export(kind));
    let volumes = exports
        .each_ref()
        .map(|export| cluster.get_attached_volume(&export.name, export.uri.clone()));
    write_pattern(&exports[0].uri, LOAD_BYTES..LOAD_BYTES + MIB, Pattern(1));
    cluster.run_command("snapshot create unix@old");
    let mut snapshot =
        BlockClient::connect(&cluster.run_command("snapshot attach unix@old")).unwrap();
    let loads = volumes.each_ref().map(TestVolume::start_load);
    cluster
        .build_command("node restart controller-1")
        .expect_failure("TLS connections of 1 attached volume");

    let count_descriptors = || {
        let directory = fs::read_dir(format!("/proc/{}/fd", cluster.get_pid(CONTROLLER).unwrap()));
        let targets = directory.unwrap().flatten().flat_map(|entry| entry.path().read_link());
        targets.filter(|target| target.to_string_lossy().starts_with("/memfd:")).count()
    };
    let memory_file_count = count_descriptors();
    cluster.run_command("node restart controller-1 --yes");
    loads.iter().for_each(Load::wait_for_progress);
    build_reload_command(&cluster, "controller").expect_success();
    loads.iter().for_each(Load::wait_for_progress);
    assert_eq!((count_starts(&cluster, CONTROLLER), count_descriptors()), (3, memory_file_count));

    let expected = Pattern(1).generate_bytes(LOAD_BYTES..LOAD_BYTES + BLOCK_BYTES);
    assert!(snapshot.read_at(LOAD_BYTES, BLOCK_BYTES as u32).unwrap() == expected);
    for (kind, load) in ExportKind::ALL.into_iter().zip(loads) {
        match kind {
            ExportKind::Tls => load.stop_after_disconnects(),
            _ => load.stop_without_errors(),
        }
    }
    volumes.iter().for_each(TestVolume::assert_converged);
}

#[test]
fn partial_request_and_unread_replies_pass_to_the_next_process() {
    const READ_BYTES: u32 = 8 << 20;
    let cluster = TestCluster::start();
    for kind in [ExportKind::Unix, ExportKind::Tcp] {
        let export = cluster.create_export(kind);
        write_pattern(&export.uri, 0..READ_BYTES.into(), Pattern(1));
        let mut client = RawClient::connect(&export.uri);
        let write = encode_request(CMD_WRITE, 2, READ_BYTES.into(), 16_384);
        client
            .send_bytes(&[&encode_request(CMD_READ, 1, 0, READ_BYTES), &write[..10_000]].concat());
        assert_eq!(client.receive_reply(), (1, 0));

        cluster.run_command("node restart controller-1");
        client.send_bytes(&write[10_000..]);
        assert!(client.receive_data(READ_BYTES) == Pattern(1).generate_bytes(0..READ_BYTES.into()));
        assert_eq!(client.receive_reply(), (2, 0));
        assert_eq!(client.read_at(READ_BYTES.into(), 16_384), [2; 16_384]);
    }
}

/// The limit keeps the abandoned writes in their socket until the next process, whose fence has no history.
#[test]
fn inherited_write_of_a_closed_connection_replaces_no_later_one() {
    let cluster = TestCluster::start();
    for kind in [ExportKind::Unix, ExportKind::Tcp] {
        let export = cluster.create_export(kind);
        cluster.run_command(&format!("volume set {} --max-iops 5", export.name));
        let (mut client, socket) = export.track_connection(|| export.connect_client());
        (0..150).for_each(|_| client.queue_write(0, 512, 1));
        assert!(client.wait_for_completion());
        drop(client);
        BlockClient::connect(&export.uri).unwrap().write_at(0, &[2; 4096]).unwrap();

        cluster.run_command("node restart controller-1");
        cluster.run_command(&format!("volume set {} --max-iops 100000", export.name));
        export.wait_for_close(socket);
        assert!(read_block(&export.uri, 0).unwrap() == [2; 4096], "{kind:?}");
    }
}

#[test]
fn old_process_keeps_its_clients_if_the_executable_does_not_start_or_no_manager_answers() {
    let cluster = TestCluster::start();
    let [link, script] = ["installed", "script"].map(|name| cluster.get_directory().join(name));
    symlink(EXECUTABLE, &link).unwrap();
    cluster.stop_node(CONTROLLER).unwrap();
    LocalCluster::open(cluster.get_directory(), &link).unwrap().start().unwrap();
    let exports = [ExportKind::Tcp, ExportKind::VhostUser].map(|kind| cluster.create_export(kind));
    let volumes = exports
        .each_ref()
        .map(|export| cluster.get_attached_volume(&export.name, export.uri.clone()));
    let loads = volumes.each_ref().map(TestVolume::start_load);

    // It passes its check by deleting itself, so only `execve` fails.
    fs::write(&script, "#!/bin/sh\nrm \"$0\"\n").unwrap();
    build_command("install", "-m 755").arg(&script).arg(&link).expect_success();
    cluster.build_command("node restart controller-1").expect_failure("installed does not start");
    assert_eq!(count_steps(&cluster, "Stop"), 1);
    loads.iter().for_each(Load::wait_for_progress);

    symlink(EXECUTABLE, &link).unwrap();
    cluster.stop_node("manager-1").unwrap();
    build_reload_command(&cluster, "controller").expect_failure("check the managers");
    assert_eq!((count_starts(&cluster, CONTROLLER), count_steps(&cluster, "Pause")), (2, 1));
    // A replica needs no manager for its restart.
    loads.into_iter().for_each(Load::stop_without_errors);
    build_reload_command(&cluster, "replica").expect_success();
    assert_eq!(count_starts(&cluster, "replica-1"), 2);
    cluster.start_stopped_nodes();
    volumes.iter().for_each(TestVolume::assert_converged);
}

#[test]
fn kill_of_the_controller_or_the_manager_at_any_step_loses_no_write() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    let load = volume.start_load();
    for victim in [CONTROLLER, "manager-1"] {
        // At the last step, the controller's victim is usually its new process.
        for step in ["Sync", "Commit", "Pause", "Stop"] {
            cluster.set_disk_faults("--latency 10ms");
            let step_count = count_steps(&cluster, step);
            let mut reload = build_reload_command(&cluster, "controller");
            let mut reload = reload.stderr(Stdio::null()).spawn().unwrap();
            wait_until(|| count_steps(&cluster, step), |count| *count > step_count);
            cluster.kill_node(victim).unwrap();
            cluster.start_stopped_nodes();
            reload.wait().unwrap();
            volume.wait_for_state(pipevol_protocol::VolumeState::Healthy);
            cluster.set_disk_faults("--latency 0ms");
            load.wait_for_progress();
        }
    }
    load.stop_after_disconnects();
    volume.assert_converged();
}
