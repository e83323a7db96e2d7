//! No client may keep another from its turn.

use std::fs::File;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use pipevol_bench::{BlockClient, Command, CommandKind};
use pipevol_frontend::vhost_user::Message;
use rustix::fs::{MemfdFlags, memfd_create};

use crate::harness::scripted::*;
use crate::harness::*;
use crate::overload::{BUDGET_OPTIONS, measure_memory_bytes};

/// For a request whose reply has a payload of 8 bytes.
fn exchange_message(mut socket: &UnixStream, message: Message) -> std::io::Result<u64> {
    socket.set_read_timeout(Some(Duration::from_secs(30)))?;
    message.send_to_socket(socket)?;
    let mut reply = [0; 20];
    socket.read_exact(&mut reply)?;
    Ok(u64::from_ne_bytes(*reply.last_chunk().unwrap()))
}

fn is_answering(socket: &UnixStream) -> bool {
    exchange_message(socket, build_message(GET_FEATURES, &[], &[])).is_ok()
}

#[test]
fn large_request_takes_its_turn_among_small_ones() {
    const MAX_READ_COUNT: usize = 400;
    let cluster = TestCluster::start_with_options(BUDGET_OPTIONS);
    let export = cluster.create_export(ExportKind::Unix);
    write_pattern(&export.uri, 0..MIB, Pattern(1));
    cluster.set_disk_faults("--latency 20ms");
    let submit_read = |client: &mut PipelinedClient, length: u64| {
        client.0.submit_command(Command::new(CommandKind::Read, 0, length as u32), ());
        client.send_requests();
    };
    let mut clients = [(); 4].map(|()| export.connect_client());
    (0..64).for_each(|index| submit_read(&mut clients[index % 4], MIB));
    let uri = export.uri.clone();
    let reader = std::thread::spawn(move || {
        BlockClient::connect(&uri).unwrap().read_at(0, 16 * MIB as u32).is_ok()
    });
    let mut read_count = 0;
    while !reader.is_finished() {
        for client in &mut clients {
            client.0.transfer_data(Duration::from_millis(1)).unwrap();
            while client.0.poll_completion().unwrap().is_some() {
                submit_read(client, MIB);
                read_count += 1;
            }
        }
        assert!(read_count < MAX_READ_COUNT, "{read_count} small reads have passed the large one");
    }
    assert!(reader.join().unwrap());
}

#[test]
fn paused_rebuild_target_stays_within_the_memory_budget() {
    let cluster = TestCluster::start_with_options(BUDGET_OPTIONS);
    let volume = cluster.create_named_volume("db", "--size 32M --shards 4");
    write_pattern(&volume.uri, 0..32 * MIB, Pattern(1));
    cluster.wipe_node("replica-3");
    volume.wait_for_eviction("replica-3");
    cluster.run_command("fault set replica-1 --latency 50ms");
    cluster.run_command("fault set replica-2 --latency 50ms");
    cluster.start_nodes(&["replica-3"]).unwrap();
    wait_until(
        || volume.get_info().replicas,
        |replicas| replicas.iter().any(|replica| replica.rebuild_percent.is_some()),
    );
    cluster.pause_and_wait("replica-3");
    cluster.run_command("fault clear replica-1");
    cluster.run_command("fault clear replica-2");
    let initial_bytes = measure_memory_bytes(&cluster, "VmHWM:");
    let (mut client, data) =
        (BlockClient::connect(&volume.uri).unwrap(), vec![2; 4 * MIB as usize]);
    (0..50).for_each(|_| client.write_at(0, &data).unwrap());
    let growth_bytes = measure_memory_bytes(&cluster, "VmHWM:") - initial_bytes;
    assert!(growth_bytes < (64 + 3 + 4 * 2) * MIB, "the controller grew by {growth_bytes} bytes");
}

#[test]
fn guest_write_past_the_end_is_not_copied() {
    let cluster = TestCluster::start();
    let mut client = TestGuest::connect(&cluster.create_export(ExportKind::VhostUser).uri);
    client.wait_for_admission();
    let initial_bytes = measure_memory_bytes(&cluster, "VmHWM:");
    let (status, header) = (locate_status(0), locate_output(0));
    client.guest.write_bytes(header, &encode_words([WRITE.into(), 1 << 40]));
    let payload = [(REGION_BYTES, REGION_BYTES as u32, 0); 32];
    client
        .guest
        .submit_chain(0, &[&[(header, 16, 0)], &payload[..], &[(status, 1, WRITABLE)]].concat());
    client.wait_for_admission();
    assert_eq!(client.wait_for_completions(1), [(0, false)]);
    let growth_bytes = measure_memory_bytes(&cluster, "VmHWM:").saturating_sub(initial_bytes);
    assert!(growth_bytes < 16 * MIB, "the controller grew by {growth_bytes} bytes");
}

#[test]
fn queue_stop_leaves_a_throttled_request_in_the_ring() {
    let cluster = TestCluster::start();
    let export = cluster.create_export(ExportKind::VhostUser);
    cluster.run_command("volume set vhostuser --max-bandwidth 10");
    let mut client = TestGuest::connect(&export.uri);
    client.guest.submit_request(0, WRITE, 0, &[1; 4096], 0);
    client.submit_write(1, 4096, &[2; 4096]);
    assert_eq!(client.wait_for_completions(1), [(0, true)]);
    let reply = exchange_message(&client.socket, build_message(GET_VRING_BASE, &[0], &[]));
    assert_eq!(reply.unwrap() >> 32, 1);

    cluster.run_command("volume set vhostuser --max-bandwidth 0");
    client.guest.base_ring = USED_RING;
    client.reconnect(&export.uri);
    assert_eq!(client.wait_for_completions(1), [(1, true)]);
    assert!(BlockClient::connect(&export.uri).unwrap().read_at(4096, 4096).unwrap() == [2; 4096]);
}

#[test]
fn connections_of_one_export_share_a_limit_on_mapped_memory() {
    const REGION: [u64; 5] = [0, 0, 4 << 40, 0, 0];
    let cluster = TestCluster::start();
    let path = cluster.create_export(ExportKind::VhostUser).uri;
    cluster.run_command("volume create other --size 16M");
    let other_path = cluster.run_command("volume attach other --frontend vhost-user-blk");
    let memory = File::from(memfd_create("guest", MemfdFlags::CLOEXEC).unwrap());
    memory.set_len(REGION[2]).unwrap();
    let map_memory = |path: &str| {
        let socket = UnixStream::connect(path).unwrap();
        build_message(ADD_MEM_REG, &REGION, &[&memory]).send_to_socket(&socket).unwrap();
        is_answering(&socket).then_some(socket)
    };
    let sockets = Vec::from_iter((0..8).filter_map(|_| map_memory(&path)));
    assert!(map_memory(&other_path).is_some());
    assert_eq!(sockets.len(), 1);
    drop(sockets);
    wait_until(|| map_memory(&path), Option::is_some);
}

/// Gives a paused controller the last reference to a socket whose close waits until `listener` is dropped.
fn pass_lingering_descriptor(listener: &TcpListener, request: FrontendReq, socket: UnixStream) {
    let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    stream.set_nonblocking(true).unwrap();
    while stream.write(&[0; 1 << 16]).is_ok() {}
    rustix::net::sockopt::set_socket_linger(&stream, Some(WAIT_TIMEOUT)).unwrap();
    let file = File::from(OwnedFd::from(stream));
    build_message(request, &[0], &[&file]).send_to_socket(socket).unwrap();
}

#[test]
fn descriptor_of_an_unaccepted_connection_delays_no_detach() {
    let cluster = TestCluster::start();
    let path = cluster.create_export(ExportKind::VhostUser).uri;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let connect = || UnixStream::connect(&path).unwrap();
    let sockets = Vec::from_iter((0..64).map(|_| connect()));
    assert!(sockets.iter().all(is_answering));
    // The first one is refused, and the export accepts no other until that close has returned.
    cluster.pause_and_wait("controller-1");
    (0..2).for_each(|_| pass_lingering_descriptor(&listener, SET_OWNER, connect()));
    cluster.resume_node("controller-1").unwrap();
    let started_at = Instant::now();
    cluster.run_command("volume detach vhostuser");
    assert!(started_at.elapsed() < WAIT_TIMEOUT / 2);
}

#[test]
fn descriptor_whose_close_blocks_delays_no_other_connection() {
    let cluster = TestCluster::start();
    let path = cluster.create_export(ExportKind::VhostUser).uri;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    for request in [SET_OWNER, SET_VRING_CALL] {
        let socket = UnixStream::connect(&path).unwrap();
        assert!(is_answering(&socket));
        cluster.pause_and_wait("controller-1");
        pass_lingering_descriptor(&listener, request, socket);
        cluster.resume_node("controller-1").unwrap();
        for _ in 0..3 {
            assert!(is_answering(&UnixStream::connect(&path).unwrap()), "after {request:?}");
        }
    }
}
