//! NBD conformance and connection handling, with a client that can send invalid requests.

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use pipevol::block_on;
use pipevol_bench::BlockClient;
use pipevol_frontend::nbd::wire::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use zerocopy::{FromBytes, IntoBytes};

use crate::harness::*;

const MAX_LENGTH: u32 = 32 << 20;
const MAX_CONNECTION_COUNT: usize = 64;

/// Uses `NBD_OPT_EXPORT_NAME` and simple replies. A write's payload repeats its cookie's low byte.
pub struct RawClient(pub UnixStream);

impl RawClient {
    pub fn open_socket(uri: &str) -> Self {
        let socket = match uri.split_once("socket=") {
            Some((_, path)) => UnixStream::connect(path).unwrap(),
            // The client makes only calls that all stream sockets support.
            None => {
                OwnedFd::from(TcpStream::connect(uri.split('/').nth(2).unwrap()).unwrap()).into()
            }
        };
        socket.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        socket.set_write_timeout(Some(WAIT_TIMEOUT)).unwrap();
        Self(socket)
    }

    pub fn connect(uri: &str) -> Self {
        let mut client = Self::open_socket(uri);
        assert_eq!(client.receive_message::<Greeting>().init_magic, INIT_MAGIC);
        client.send_handshake();
        client.receive_message::<ExportInfo>();
        client
    }

    pub fn send_handshake(&mut self) {
        self.send_bytes(&(FLAG_C_FIXED_NEWSTYLE | FLAG_C_NO_ZEROES).to_be_bytes());
        self.send_bytes(OptionHeader::new(OPT_EXPORT_NAME, 0).as_bytes());
    }

    pub fn send_bytes(&mut self, bytes: &[u8]) {
        self.0.write_all(bytes).unwrap();
    }

    pub fn send_request(&mut self, command: u16, cookie: u64, offset: u64, length: u32) {
        self.send_bytes(&encode_request(command, cookie, offset, length));
    }

    /// Returns the cookie and the error value.
    pub fn receive_reply(&mut self) -> (u64, u32) {
        let reply = self.receive_message::<SimpleReplyHeader>();
        assert_eq!(reply.magic, SIMPLE_REPLY_MAGIC);
        (reply.cookie.get(), reply.error.get())
    }

    pub fn receive_message<T: FromBytes>(&mut self) -> T {
        T::read_from_bytes(&self.receive_data(size_of::<T>() as u32)).unwrap()
    }

    pub fn receive_data(&mut self, length: u32) -> Vec<u8> {
        let mut data = vec![0; length as usize];
        self.0.read_exact(&mut data).unwrap();
        data
    }

    /// Returns the error value.
    pub fn execute_request(&mut self, command: u16, cookie: u64, offset: u64, length: u32) -> u32 {
        self.send_request(command, cookie, offset, length);
        let (reply_cookie, error) = self.receive_reply();
        assert_eq!(reply_cookie, cookie);
        error
    }

    pub fn read_at(&mut self, offset: u64, length: u32) -> Vec<u8> {
        assert_eq!(self.execute_request(CMD_READ, 0, offset, length), 0);
        self.receive_data(length)
    }

    /// Returns what the server sends until it closes the connection.
    pub fn read_until_closed(mut self) -> Vec<u8> {
        let mut bytes = Vec::new();
        if let Err(error) = self.0.read_to_end(&mut bytes) {
            assert_eq!(error.kind(), ErrorKind::ConnectionReset);
        }
        bytes
    }
}

pub fn encode_request(command: u16, cookie: u64, offset: u64, length: u32) -> Vec<u8> {
    let payload = vec![cookie as u8; if command == CMD_WRITE { length as usize } else { 0 }];
    [RequestHeader::new(command, 0, cookie, offset, length).as_bytes(), &payload].concat()
}

fn get_counters(cluster: &TestCluster) -> pipevol_api::IoCounters {
    block_on(cluster.client.get_volume_statistics("db")).unwrap().counters
}

#[test]
fn invalid_requests_get_the_specified_error_and_change_nothing() {
    let cluster = TestCluster::start();
    let mut client = RawClient::connect(&cluster.create_named_volume("db", "--size 1M").uri);
    for (command, offset, length, expected) in [
        (CMD_WRITE, MIB - 1, 2, ENOSPC),
        (CMD_WRITE, u64::MAX, 2, ENOSPC),
        (CMD_WRITE_ZEROES, 0, u32::MAX, ENOSPC),
        (CMD_READ, MIB, 1, EINVAL),
        (CMD_READ, 0, u32::MAX, EINVAL),
        (CMD_TRIM, u64::MAX, u32::MAX, EINVAL),
        (CMD_BLOCK_STATUS, 0, 1, EINVAL),
        (99, 0, 1, EINVAL),
        (CMD_READ, 0, 0, 0),
    ] {
        assert_eq!(
            client.execute_request(command, 7, offset, length),
            expected,
            "command {command}"
        );
    }
    cluster.run_command("snapshot create db@first");
    let mut snapshot = RawClient::connect(&cluster.run_command("snapshot attach db@first"));
    for command in [CMD_WRITE, CMD_TRIM, CMD_WRITE_ZEROES] {
        assert_eq!(snapshot.execute_request(command, 7, 0, 4096), EPERM);
    }
    assert!(client.read_at(0, MIB as u32) == [0; MIB as usize]);

    cluster.run_command("volume resize db --size 2M");
    assert_eq!(client.execute_request(CMD_WRITE, 7, MIB - 1, 2), 0);
    assert_eq!(snapshot.execute_request(CMD_READ, 7, MIB - 1, 2), EINVAL);
}

#[test]
fn protocol_violations_close_only_their_connection() {
    let cluster = TestCluster::start();
    let uri = cluster.create_volume().uri;
    let mut other_client = RawClient::connect(&uri);
    let oversized_write = RequestHeader::new(CMD_WRITE, 0, 1, 0, MAX_LENGTH + 1);
    for message in [oversized_write.as_bytes(), &[0xff; 28]] {
        let mut client = RawClient::connect(&uri);
        client.send_bytes(message);
        assert!(client.read_until_closed().is_empty());
    }

    let mut client = RawClient::open_socket(&uri);
    client.send_bytes(b"GET / HTTP/1.1\r\n\r\n");
    assert_eq!(client.read_until_closed().len(), size_of::<Greeting>());

    let mut client = RawClient::connect(&uri);
    client.send_bytes(&encode_request(CMD_WRITE, 1, 0, 8192)[..8000]);
    client.0.shutdown(Shutdown::Write).unwrap();
    assert!(client.read_until_closed().is_empty());
    assert!(other_client.read_at(0, 8192) == [0; 8192]);
}

#[test]
fn requests_of_any_alignment_and_length_match_a_model_across_event_loops() {
    let cluster = TestCluster::start_with_options("overrides.controller.event_loop_count = 3");
    let uri = cluster.create_named_volume("db", "--size 5G --shards 3").uri;
    let mut clients = [(); 3].map(|()| RawClient::connect(&uri));
    let mut model = vec![0; MAX_LENGTH as usize];
    assert_eq!(clients[0].execute_request(CMD_WRITE, 255, 513, MAX_LENGTH), 0);
    model[513..].fill(255);

    let mut random = SmallRng::seed_from_u64(1);
    for cookie in 1..250 {
        // Every range starts near the boundary between two shards.
        let offset = random.random_range(1..4) * MIB - 10_000 + random.random_range(0..20_000);
        let max_length = 1 << random.random_range(0..22);
        let length = random.random_range(1..=max_length);
        let expected = &mut model[offset as usize..][..length as usize];
        let client = &mut clients[random.random_range(0..3)];
        match [CMD_READ, CMD_WRITE, CMD_WRITE, CMD_TRIM, CMD_WRITE_ZEROES]
            [random.random_range(0..5)]
        {
            CMD_READ => assert!(client.read_at(offset, length) == expected, "request {cookie}"),
            command => {
                assert_eq!(client.execute_request(command, cookie, offset, length), 0);
                expected.fill(if command == CMD_WRITE { cookie as u8 } else { 0 });
            }
        }
    }
    assert!(clients[1].read_at(0, MAX_LENGTH) == model);

    assert_eq!(clients[2].execute_request(CMD_WRITE_ZEROES, 0, 514, u32::MAX), 0);
    model[514..].fill(0);
    assert!(clients[0].read_at(0, MAX_LENGTH) == model);
}

#[test]
fn disconnect_request_follows_every_pipelined_reply() {
    // More than a connection may have outstanding.
    const WRITE_COUNT: u64 = 3000;
    let cluster = TestCluster::start();
    let uri = cluster.create_volume().uri;
    let mut client = RawClient::connect(&uri);
    let writes = (0..WRITE_COUNT).flat_map(|cookie| encode_request(CMD_WRITE, cookie, cookie, 1));
    client.send_bytes(&writes.chain(encode_request(CMD_DISC, 0, 0, 0)).collect::<Vec<_>>());
    let mut replies: Vec<_> = (0..WRITE_COUNT).map(|_| client.receive_reply()).collect();
    replies.sort();
    assert!(replies.into_iter().eq((0..WRITE_COUNT).map(|cookie| (cookie, 0))));
    assert!(client.read_until_closed().is_empty());

    let data = RawClient::connect(&uri).read_at(0, WRITE_COUNT as u32);
    assert!(data.into_iter().eq((0..WRITE_COUNT).map(|cookie| cookie as u8)));
    wait_until(|| get_counters(&cluster).write.request_count, |count| *count == WRITE_COUNT);
}

/// Overwrites the first `write_count` bytes, which another connection writes first, and sends a
/// disconnect request. The controller sees the shutdown before it reads the requests.
fn overwrite_and_disconnect(
    cluster: &TestCluster,
    uri: &str,
    write_count: u32,
    shutdown: Shutdown,
) -> RawClient {
    let [mut client, mut other_client] = [(); 2].map(|()| RawClient::connect(uri));
    // The connection is then past its handshake in the controller too.
    assert_eq!(client.execute_request(CMD_FLUSH, 0, 0, 0), 0);
    assert_eq!(other_client.execute_request(CMD_WRITE, 1, 0, write_count), 0);
    let writes = (0..write_count).flat_map(|offset| encode_request(CMD_WRITE, 2, offset.into(), 1));
    cluster.pause_and_wait("controller-1");
    client.send_bytes(&writes.chain(encode_request(CMD_DISC, 0, 0, 0)).collect::<Vec<_>>());
    client.0.shutdown(shutdown).unwrap();
    cluster.resume_node("controller-1").unwrap();
    wait_until(
        || other_client.read_at(0, write_count).iter().position(|byte| *byte != 2),
        Option::is_none,
    );
    client
}

#[test]
fn writes_of_a_half_closed_connection_complete() {
    let cluster = TestCluster::start();
    for kind in [ExportKind::Unix, ExportKind::Tcp] {
        let mut client = overwrite_and_disconnect(
            &cluster,
            &cluster.create_export(kind).uri,
            300,
            Shutdown::Write,
        );
        (0..300).for_each(|_| assert_eq!(client.receive_reply(), (2, 0)));
        assert!(client.read_until_closed().is_empty());
    }
}

#[test]
fn writes_before_a_disconnect_request_take_effect_although_no_reply_can_be_sent() {
    let cluster = TestCluster::start();
    overwrite_and_disconnect(&cluster, &cluster.create_volume().uri, 3000, Shutdown::Both);
}

#[test]
fn client_that_stops_reading_blocks_only_itself() {
    const READ_COUNT: u64 = 100;
    let cluster = TestCluster::start();
    let volume = cluster.create_volume();
    let [mut resumed_client, stalled_client] = [(); 2].map(|()| {
        let mut client = RawClient::connect(&volume.uri);
        client.send_bytes(&encode_request(CMD_READ, 1, 0, MIB as u32).repeat(READ_COUNT as usize));
        client
    });
    wait_until(|| get_counters(&cluster).read.request_count, |count| *count >= 32);
    write_pattern(&volume.uri, MIB..2 * MIB, Pattern(1));
    let counters =
        wait_until(|| get_counters(&cluster), |counters| counters.flush.request_count > 0);
    // Each client has 16 MiB of replies in the controller, and at most 4 MiB in its socket.
    assert!(counters.read.request_count <= 2 * 21, "{counters:?}");

    for _ in 0..READ_COUNT {
        assert_eq!(resumed_client.receive_reply(), (1, 0));
        resumed_client.receive_data(MIB as u32);
    }
    cluster.run_command("volume detach db");
    assert!((stalled_client.read_until_closed().len() as u64) < READ_COUNT * MIB);
}

#[test]
fn connections_are_limited_and_idle_handshakes_expire() {
    let cluster = TestCluster::start();
    let uri = cluster.create_volume().uri;
    let mut client = RawClient::connect(&uri);
    let idle_clients: Vec<_> =
        (1..MAX_CONNECTION_COUNT).map(|_| RawClient::open_socket(&uri)).collect();
    assert!(RawClient::open_socket(&uri).read_until_closed().is_empty());
    for idle_client in idle_clients {
        assert_eq!(idle_client.read_until_closed().len(), size_of::<Greeting>());
    }
    assert_eq!(client.execute_request(CMD_WRITE, 7, 0, 1), 0);
    assert_eq!(RawClient::connect(&uri).read_at(0, 2), [7, 0]);
}

#[test]
fn detach_completes_the_admitted_requests() {
    let cluster = TestCluster::start();
    let mut client = RawClient::connect(&cluster.create_volume().uri);
    cluster.run_command("fault set replica-1 --latency 200ms");
    client.send_request(CMD_WRITE, 7, 0, 4096);
    // This reply needs no disk, and proves that the write was admitted.
    assert_eq!(client.execute_request(CMD_READ, 8, 0, 0), 0);
    cluster.run_command("volume detach db");
    assert_eq!(client.receive_reply(), (7, 0));
    assert!(client.read_until_closed().is_empty());
}

#[test]
fn detach_delivers_the_replies_to_a_tcp_client_that_keeps_sending() {
    check_replies_after_detach(&[0]);
}

#[test]
fn request_that_arrives_during_a_close_discards_no_reply() {
    check_replies_after_detach(&[]);
}

/// `unread_input` reaches the controller before the detach, and one more byte after it.
fn check_replies_after_detach(unread_input: &[u8]) {
    let cluster = TestCluster::start();
    let address = TcpListener::bind("127.0.0.3:0").unwrap().local_addr().unwrap();
    cluster.run_command("volume create db --size 1M");
    let uri = cluster.run_command(&format!("volume attach db --listen {address}"));
    // The reply exceeds the client's receive buffer, so its end waits in the server's socket.
    let (mut client, length) = (RawClient::connect(&uri), 512 << 10);
    client.send_bytes(&[encode_request(CMD_READ, 7, 0, length), unread_input.to_vec()].concat());
    assert_eq!(client.receive_reply(), (7, 0));
    std::thread::scope(|scope| {
        scope.spawn(move || {
            wait_until(|| TcpStream::connect(address), Result::is_err).unwrap_err();
            client.send_bytes(&[0]);
            assert_eq!(client.read_until_closed().len(), length as usize);
        });
        cluster.run_command("volume detach db");
    });
}

/// A TLS client sends its `close_notify` after the disconnect request.
#[test]
fn input_after_a_disconnect_request_discards_no_reply() {
    let cluster = TestCluster::start();
    let address = TcpListener::bind("127.0.0.3:0").unwrap().local_addr().unwrap();
    cluster.run_command("volume create db --size 1M");
    let uri = cluster.run_command(&format!("volume attach db --listen {address}"));
    // The reply exceeds the client's receive buffer, so its end waits in the server's socket.
    let (mut client, length) = (RawClient::connect(&uri), 512 << 10);
    let requests = [encode_request(CMD_READ, 7, 0, length), encode_request(CMD_DISC, 8, 0, 0)];
    client.send_bytes(&requests.concat());
    assert_eq!(client.receive_reply(), (7, 0));
    // The client cannot observe the close, which follows the reply's last byte.
    std::thread::sleep(std::time::Duration::from_millis(300));
    client.send_bytes(&[0]);
    assert_eq!(client.read_until_closed().len(), length as usize);
}

#[test]
fn detach_of_an_unavailable_volume_discards_its_waiting_writes() {
    let cluster = TestCluster::start();
    let uri = cluster.create_volume().uri;
    REPLICAS.iter().chain(&["controller-1"]).for_each(|node| cluster.kill_node(node).unwrap());
    cluster.start_nodes(&["controller-1"]).unwrap();
    let mut client = RawClient::connect(&uri);
    client.send_request(CMD_WRITE, 7, 0, 5000);
    wait_until(|| get_counters(&cluster).inflight_count, |count| *count == 1);
    cluster.run_command("volume detach db");
    assert!(client.read_until_closed().is_empty());

    cluster.start_stopped_nodes();
    assert_pattern(&cluster.attach_volume("db").uri, 0..MIB, Pattern::ZEROS);
}

#[test]
fn export_returns_despite_a_damaged_cache_and_an_occupied_port() {
    let cluster = TestCluster::start();
    // Outgoing connections take no port on this loopback address.
    let address = TcpListener::bind("127.0.0.2:0").unwrap().local_addr().unwrap();
    cluster.run_command("volume create db --size 1M");
    let attach_arguments = format!("volume attach db --listen {address}");
    let uri = cluster.run_command(&attach_arguments);
    write_pattern(&uri, 0..MIB, Pattern(1));

    cluster.kill_node("controller-1").unwrap();
    fs::write(cluster.get_data_dir("controller-1").join("exports.json"), "{\"clu").unwrap();
    let other_listener = TcpListener::bind(address).unwrap();
    cluster.start_stopped_nodes();
    let read_log = || cluster.read_log_tail("controller-1", 20).unwrap();
    let log = wait_until(read_log, |log| log.contains("Address already in use"));
    assert_contains(log, "ignoring the cached exports");
    drop(other_listener);
    wait_until(|| BlockClient::connect(&uri).err(), Option::is_none);
    assert_pattern(&uri, 0..MIB, Pattern(1));
}
