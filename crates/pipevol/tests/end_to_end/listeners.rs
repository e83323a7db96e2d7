//! An export listens, or its volume says why it does not.

use std::fs;
use std::net::TcpListener;
use std::path::Path;

use pipevol_protocol::VolumeState;

use crate::harness::*;

#[test]
fn export_listens_again_after_its_socket_directory_is_deleted() {
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    write_pattern(&volume.uri, 0..BLOCK_BYTES, Pattern(1));
    let (_, socket_path) = volume.uri.split_once("socket=").unwrap();
    fs::remove_dir_all(Path::new(socket_path).parent().unwrap()).unwrap();
    wait_until(|| read_block(&volume.uri, 0).map(drop), Result::is_ok).unwrap();
    assert_pattern(&volume.uri, 0..BLOCK_BYTES, Pattern(1));
}

#[test]
fn volume_is_unavailable_while_another_program_has_its_port() {
    let cluster = TestCluster::start();
    let export = cluster.create_export(ExportKind::Tcp);
    let volume = cluster.attach_volume(&export.name);
    cluster.kill_node("controller-1").unwrap();
    let bind_port = || TcpListener::bind(("127.0.0.1", export.get_port().unwrap()));
    let listener = wait_until(bind_port, Result::is_ok);
    cluster.start_stopped_nodes();
    assert_eq!(volume.wait_for_reason("cannot listen").state, VolumeState::Unavailable);
    drop(listener);
    volume.wait_for_state(VolumeState::Healthy);
}

#[test]
fn snapshot_export_that_moves_with_its_volume_waits_for_its_port() {
    let cluster = TestCluster::start_with_options("controller_count = 2");
    let ports = pipevol::cluster::reserve_ports(1).unwrap();
    cluster.run_command("volume create db --size 16M");
    write_pattern(&cluster.run_command("volume attach db --node controller-1"), 0..MIB, Pattern(1));
    cluster.run_command("snapshot create db@old");
    let uri = cluster.run_command(&format!("snapshot attach db@old --listen {}", ports[0].address));
    cluster.pause_and_wait("controller-1");
    cluster.run_command("volume attach db --force --node controller-2");
    cluster.kill_node("controller-1").unwrap();
    wait_until(|| pipevol_bench::BlockClient::connect(&uri).is_ok(), |is_connected| *is_connected);
    assert_pattern(&uri, 0..MIB, Pattern(1));
}
