//! A write of a closed connection never replaces one that was sent after the close.

#![allow(unsafe_code)]

use std::net::{Shutdown, TcpStream};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use pipevol_bench::{BlockClient, Command, CommandKind, Recorder, WorkloadOptions};
use pipevol_frontend::nbd::wire::{CMD_READ, CMD_WRITE, Greeting};
use pipevol_protocol::View;

use crate::harness::*;
use crate::nbd::RawClient;

const OLD_BYTE: u8 = 1;
const NEW_BLOCK: [u8; 4096] = [2; 4096];

/// `overwrite_block` must leave [`NEW_BLOCK`] at offset 0, and return the abandoned connection.
#[track_caller]
fn check_exports(
    kinds: &[ExportKind],
    overwrite_block: impl Fn(&TestCluster, &TestExport) -> ServerSocket,
) {
    let cluster = TestCluster::start();
    let has_old_data = |kind: &ExportKind| {
        let export = cluster.create_export(*kind);
        export.wait_for_close(overwrite_block(&cluster, &export));
        read_block(&export.uri, 0).unwrap() != NEW_BLOCK
    };
    assert_eq!(Vec::from_iter(kinds.iter().copied().filter(has_old_data)), []);
}

fn write_new_block(export: &TestExport) {
    let mut client = BlockClient::connect(&export.uri).unwrap();
    client.write_at(0, &NEW_BLOCK).and_then(|()| client.flush()).unwrap();
}

/// A partial write of the first block then waits in the controller for the rest of that block.
fn delay_partial_writes(cluster: &TestCluster, export: &TestExport) {
    write_pattern(&export.uri, 0..BLOCK_BYTES, Pattern(1));
    cluster.set_disk_faults("--latency 300ms");
}

/// Loses every segment of a loopback TCP connection, until it is dropped. Only one end has an MD5
/// key, which needs no privileges, so each end discards the segments of the other.
struct PacketLoss(TcpStream);

impl PacketLoss {
    fn start(socket: BorrowedFd) -> Self {
        let loss = Self(socket.try_clone_to_owned().unwrap().into());
        loss.set_key_length(1);
        loss
    }

    fn set_key_length(&self, key_length: u16) {
        // A `struct tcp_md5sig`, which starts with the peer's address.
        let mut option = [0_u8; 216];
        option[..2].copy_from_slice(&(libc::AF_INET as u16).to_ne_bytes());
        option[4..8].copy_from_slice(&[127, 0, 0, 1]);
        option[130..132].copy_from_slice(&key_length.to_ne_bytes());
        let (value, length) = (option.as_ptr().cast(), option.len() as libc::socklen_t);
        // SAFETY: the kernel only reads `length` bytes at `value`.
        let result = unsafe {
            libc::setsockopt(self.0.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_MD5SIG, value, length)
        };
        assert_eq!(result, 0, "cannot set TCP_MD5SIG: {}", std::io::Error::last_os_error());
    }
}

impl Drop for PacketLoss {
    fn drop(&mut self) {
        self.set_key_length(0);
    }
}

#[test]
fn write_queued_in_the_controller_is_fenced() {
    check_exports(&ExportKind::NBD, |cluster, export| {
        let (mut client, socket) = export.track_connection(|| export.connect_client());
        let mut other_client = BlockClient::connect(&export.uri).unwrap();
        delay_partial_writes(cluster, export);
        client.queue_write(0, 512, OLD_BYTE);
        // This error needs no disk, and proves that the first write was admitted.
        client.queue_write(1 << 40, 512, OLD_BYTE);
        client.wait_for_completion();
        drop(client);
        other_client.write_at(0, &NEW_BLOCK).unwrap();
        cluster.set_disk_faults("--latency 0ms");
        socket
    });
}

#[test]
fn write_behind_a_limit_is_fenced() {
    check_exports(&ExportKind::NBD, |cluster, export| {
        cluster.run_command(&format!("volume set {} --max-iops 5", export.name));
        let (mut client, socket) = export.track_connection(|| export.connect_client());
        (0..3).for_each(|_| client.queue_write(0, 4096, OLD_BYTE));
        assert!(client.wait_for_completion());
        drop(client);
        write_new_block(export);
        socket
    });
}

/// The two cases above. They need [`TestGuest`], because the other vhost-user client closes its socket late.
#[test]
fn write_of_a_guest_is_fenced_in_the_controller_and_behind_a_limit() {
    check_exports(&[ExportKind::VhostUser], |cluster, export| {
        let (mut guest, socket) = export.track_connection(|| TestGuest::connect(&export.uri));
        let mut other_client = BlockClient::connect(&export.uri).unwrap();
        delay_partial_writes(cluster, export);
        guest.submit_write(0, 0, &[OLD_BYTE; 512]);
        guest.wait_for_admission();
        guest.socket.shutdown(Shutdown::Both).unwrap();
        other_client.write_at(0, &NEW_BLOCK).unwrap();
        cluster.set_disk_faults("--latency 0ms");
        socket
    });
    check_exports(&[ExportKind::VhostUser], |cluster, export| {
        cluster.run_command(&format!("volume set {} --max-iops 5", export.name));
        let (mut guest, socket) = export.track_connection(|| TestGuest::connect(&export.uri));
        (0..3).for_each(|head| guest.submit_write(head, 0, &[OLD_BYTE; 4096]));
        guest.wait_for_completions(1);
        guest.socket.shutdown(Shutdown::Both).unwrap();
        write_new_block(export);
        socket
    });
}

/// The controller sees the abandoned writes, the close and the new write at the same time.
fn overwrite_during_pause(
    cluster: &TestCluster,
    export: &TestExport,
    abandon_writes: impl FnOnce(),
) {
    let mut client = export.connect_client();
    client.queue_write(0, 4096, 0);
    assert!(client.wait_for_completion());
    cluster.pause_and_wait("controller-1");
    abandon_writes();
    client.queue_write(0, 4096, NEW_BLOCK[0]);
    client.send_requests();
    cluster.resume_node("controller-1").unwrap();
    assert!(client.wait_for_completion());
}

#[test]
fn write_in_a_socket_buffer_is_fenced() {
    check_exports(&ExportKind::NBD, |cluster, export| {
        let (mut client, socket) = export.track_connection(|| export.connect_client());
        overwrite_during_pause(cluster, export, move || {
            let command = Command::new(CommandKind::WriteZeroes, 0, 4096);
            (0..1500).for_each(|_| _ = client.0.submit_command(command, ()));
            client.send_requests();
        });
        socket
    });
}

#[test]
fn write_in_a_virtqueue_is_fenced() {
    let cluster = TestCluster::start();
    let export = cluster.create_export(ExportKind::VhostUser);
    // The queue's thread races with the one that reads the control socket.
    for round in 0..20 {
        let (mut guest, socket) = export.track_connection(|| TestGuest::connect(&export.uri));
        guest.wait_for_admission();
        overwrite_during_pause(&cluster, &export, || {
            (0..64).for_each(|head| guest.submit_write(head, 0, &[OLD_BYTE; 7680]));
            guest.socket.shutdown(Shutdown::Both).unwrap();
        });
        export.wait_for_close(socket);
        assert!(read_block(&export.uri, 0).unwrap() == NEW_BLOCK, "old data in round {round}");
        assert!(guest.wait_for_completions(0).iter().all(|(_, is_success)| *is_success));
    }
}

#[test]
fn write_that_is_retransmitted_after_the_close_is_fenced() {
    check_exports(&[ExportKind::Tcp, ExportKind::Tls], |_, export| {
        let (mut client, socket) = export.track_connection(|| export.connect_client());
        let loss = PacketLoss::start(client.0.get_socket().unwrap());
        client.queue_write(0, 8192, OLD_BYTE);
        client.send_requests();
        // The close queues behind more data than one retransmission holds.
        client.queue_write(MIB, MIB as u32, OLD_BYTE);
        client.send_requests();
        drop(client);
        write_new_block(export);
        assert_eq!(read_block(&export.uri, 4096).unwrap()[0], 0);
        drop(loss);
        wait_until(|| read_block(&export.uri, 4096).unwrap()[0], |byte| *byte == OLD_BYTE);
        socket
    });
}

#[test]
fn write_that_is_pipelined_behind_the_handshake_is_fenced() {
    check_exports(&[ExportKind::Tcp], |cluster, export| {
        let mut other_client = export.connect_client();
        let (loss, socket) = export.track_connection(|| {
            cluster.pause_and_wait("controller-1");
            let mut client = RawClient::open_socket(&export.uri);
            rustix::net::sockopt::set_tcp_nodelay(&client.0, true).unwrap();
            client.send_handshake();
            client.send_request(CMD_WRITE, OLD_BYTE.into(), 0, 4096);
            let loss = PacketLoss::start(client.0.as_fd());
            client.0.shutdown(Shutdown::Both).unwrap();
            other_client.queue_write(0, 4096, NEW_BLOCK[0]);
            other_client.send_requests();
            cluster.resume_node("controller-1").unwrap();
            loss
        });
        assert!(other_client.wait_for_completion());
        // A later handshake and request give the earlier ones time to finish.
        read_block(&export.uri, 0).unwrap();
        drop(loss);
        socket
    });
}

#[test]
fn connections_that_write_the_same_blocks_get_no_errors() {
    let cluster = TestCluster::start();
    for kind in ExportKind::ALL {
        let export = cluster.create_export(kind);
        let recorder = Recorder::default();
        for queue_depth in [4, 256] {
            let options = WorkloadOptions {
                connection_count: 4,
                queue_depth,
                size_bytes: LOAD_BYTES,
                hot_block_count: 2,
                ..WorkloadOptions::default()
            };
            Load(recorder.start_clients(&export.uri, options)).stop_without_errors();
        }
        recorder.check_content(&export.uri, View::Head, LOAD_BYTES).unwrap();
    }
}

/// The first client stays open, as the connection of a proxy does.
#[test]
fn handshake_on_a_single_connection_export_closes_and_fences_its_predecessor() {
    let cluster = TestCluster::start();
    for kind in ExportKind::NBD {
        let flags = if kind == ExportKind::Tls { "" } else { "--single-connection" };
        let export = cluster.create_export_with_flags(kind, flags);
        let info = build_command("nbdinfo", &export.uri).expect_json();
        assert_eq!(info["exports"][0]["can_multi_conn"], false);
        delay_partial_writes(&cluster, &export);
        let (mut client, socket) = export.track_connection(|| export.connect_client());
        let _incomplete_handshake = export.track_connection(|| RawClient::open_socket(&export.uri));
        client.queue_write(0, 512, OLD_BYTE);
        client.queue_write(1 << 40, 512, OLD_BYTE);
        client.wait_for_completion();

        let mut successor = BlockClient::connect(&export.uri).unwrap();
        successor.write_at(0, &NEW_BLOCK).unwrap();
        cluster.set_disk_faults("--latency 0ms");
        export.wait_for_close(socket);
        assert!(successor.read_at(0, 4096).unwrap() == NEW_BLOCK, "old data on {kind:?}");
    }
}

#[test]
fn tls_export_has_several_connections_only_on_request_or_if_it_is_read_only() {
    let cluster = TestCluster::start();
    let has_multi_conn = |uri: &str| {
        let info = build_command("nbdinfo", uri).current_dir(cluster.get_directory()).expect_json();
        info["exports"][0]["can_multi_conn"].as_bool().unwrap()
    };
    let export = cluster.create_export_with_flags(ExportKind::Tls, "");
    assert!(!has_multi_conn(&export.uri));
    let attach = format!("--listen 127.0.0.1:{} --tls-dir", export.get_port().unwrap());
    let attach_multi = format!("volume attach tls {attach} tls --multi-connection");
    cluster.build_command(&attach_multi).expect_failure("with other options");
    cluster.run_command(&format!("{attach_multi} --force"));
    cluster.run_command(&format!("volume attach tls {attach} tls"));
    assert!(has_multi_conn(&export.uri));

    cluster.run_command("volume detach tls");
    cluster.run_command("snapshot create tls@old");
    let uri = cluster.run_command(&format!("snapshot attach tls@old {attach} old"));
    assert!(has_multi_conn(&format!("{uri}?tls-certificates=old")));
}

#[test]
fn late_handshake_on_a_single_connection_export_loses_to_a_later_connection() {
    let cluster = TestCluster::start();
    for (kind, is_successor_open) in [(ExportKind::Unix, true), (ExportKind::Tcp, false)] {
        let export = cluster.create_export_with_flags(kind, "--single-connection");
        let (mut client, socket) = export.track_connection(|| RawClient::open_socket(&export.uri));
        client.receive_message::<Greeting>();
        let (mut successor, successor_socket) =
            export.track_connection(|| BlockClient::connect(&export.uri).unwrap());
        successor.write_at(0, &NEW_BLOCK).unwrap();
        let successor = is_successor_open.then_some(successor);
        if successor.is_none() {
            export.wait_for_close(successor_socket);
        }

        cluster.pause_and_wait("controller-1");
        client.send_handshake();
        client.send_request(CMD_WRITE, OLD_BYTE.into(), 0, 4096);
        client.0.shutdown(Shutdown::Write).unwrap();
        cluster.resume_node("controller-1").unwrap();
        export.wait_for_close(socket);
        let mut reader = successor.unwrap_or_else(|| BlockClient::connect(&export.uri).unwrap());
        assert!(reader.read_at(0, 4096).unwrap() == NEW_BLOCK, "old data on {kind:?}");
    }
}

#[test]
fn writes_of_a_dead_connection_do_not_hold_the_inflight_limit() {
    let cluster = TestCluster::start();
    let export = cluster.create_export(ExportKind::Tcp);
    cluster.run_command("volume set tcp --max-inflight 2 --io-timeout 10m");
    let mut client = RawClient::connect(&export.uri);
    // The unread reply fills the client's receive window, so it acknowledges no later probe.
    client.send_request(CMD_READ, 0, 0, 12 * MIB as u32);
    client.receive_reply();
    write_new_block(&export);
    (0..3).for_each(|_| client.send_request(CMD_WRITE, OLD_BYTE.into(), 0, 4096));
    wait_until(
        || cluster.build_command("volume stats tcp").expect_json(),
        |statistics| statistics["counters"]["inflight_count"] == 2,
    );
    let mut other = export.connect_client();
    other.queue_write(MIB, 4096, 3);
    assert!(other.wait_for_completion());
}

#[test]
fn write_does_not_time_out_while_its_client_receives_no_reply() {
    const READ_BYTES: u32 = 12 << 20;
    let cluster = TestCluster::start();
    let export = cluster.create_export(ExportKind::Tcp);
    cluster.run_command("volume set tcp --io-timeout 4s");
    let mut client = RawClient::connect(&export.uri);
    // The unread reply fills the client's receive window, so it acknowledges no later probe.
    assert_eq!(client.execute_request(CMD_READ, 0, 0, READ_BYTES), 0);
    write_new_block(&export);
    client.send_request(CMD_WRITE, 3, 0, 4096);
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert!(read_block(&export.uri, 0).unwrap() == NEW_BLOCK);
    client.receive_data(READ_BYTES);
    assert_eq!(client.receive_reply(), (3, 0));
    assert!(read_block(&export.uri, 0).unwrap() == [3; 4096]);
}

#[test]
fn writes_time_out_after_their_connection_has_used_every_probe() {
    const WRITE_COUNT: usize = 50;
    let cluster = TestCluster::start();
    let export = cluster.create_export(ExportKind::Tcp);
    cluster.run_command("volume set tcp --min-replicas 3 --io-timeout 7s");
    let mut clients = [(); 2].map(|()| RawClient::connect(&export.uri));
    cluster.kill_node("replica-1").unwrap();
    // The last probe is due after 4.3 s, and no reply renews the bytes before that.
    for _ in 0..WRITE_COUNT {
        for client in &mut clients {
            client.send_request(CMD_WRITE, 1, 0, 4096);
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
    }
    for client in &mut clients {
        (0..WRITE_COUNT).for_each(|_| assert_ne!(client.receive_reply().1, 0));
    }
}
