//! One thread that reads NBD requests, batches them and sends them to the replicas.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::net::{UnixListener, UnixStream};
use std::time::{Duration, Instant};

use aws_lc_rs::aead::{Aad, LessSafeKey};
use twox_hash::XxHash3_64;

use crate::transport::*;
use crate::{BLOCK_BYTES, Options};

const LISTENER_TOKEN: usize = usize::MAX;
const FIRST_CLIENT_TOKEN: usize = 1 << 20;
const REQUEST_BYTES: usize = 28;

struct Client {
    socket: UnixStream,
    volume_index: usize,
    input: ReceiveBuffer,
    output: Vec<u8>,
    write_count: usize,
    /// While it is not polled: the times at which it is read without and with writes in flight.
    resume_times: Option<[Instant; 2]>,
}

impl Client {
    fn get_resume_time(&self) -> Option<Instant> {
        Some(self.resume_times?[usize::from(self.write_count > 0)])
    }
}

struct Link {
    socket: TcpStream,
    input: ReceiveBuffer,
    held_batch: u64,
    durable_batch: u64,
}

struct Request {
    batch: u64,
    client_index: usize,
    cookie: u64,
}

#[derive(Default)]
struct Volume {
    links: Vec<Link>,
    batch: u64,
    blocks: Vec<u8>,
    records: Vec<u8>,
    frame: Vec<u8>,
    writes: VecDeque<Request>,
    flushes: VecDeque<Request>,
    reads: VecDeque<Request>,
}

impl Volume {
    fn get_held_batch(&self) -> u64 {
        self.links.iter().map(|link| link.held_batch).min().unwrap()
    }

    fn send_batch(
        &mut self,
        key: &LessSafeKey,
        flush_batch: u64,
        read: [u64; 2],
    ) -> io::Result<()> {
        self.batch += 1;
        let block_count = (self.blocks.len() / BLOCK_BYTES) as u64;
        append_integers(
            &mut self.records,
            &[block_count, self.batch, flush_batch, read[0], read[1]],
        );
        for link in &mut self.links {
            self.frame.clear();
            append_integers(
                &mut self.frame,
                &[(self.blocks.len() + self.records.len() + 16) as u64],
            );
            self.frame.extend_from_slice(&self.blocks);
            self.frame.extend_from_slice(&self.records);
            let tag =
                key.seal_in_place_separate_tag(create_nonce(), Aad::empty(), &mut self.frame[8..]);
            self.frame.extend_from_slice(tag.unwrap().as_ref());
            link.socket.write_all(&self.frame)?;
        }
        self.blocks.clear();
        self.records.clear();
        Ok(())
    }

    fn submit_requests(
        &mut self,
        key: &LessSafeKey,
        client: &mut Client,
        client_index: usize,
    ) -> io::Result<()> {
        while let Some(header) = client.input.get_unread().get(..REQUEST_BYTES) {
            let (command, [_, cookie, offset]) = (header[7], decode_integers(header));
            let length = u32::from_be_bytes(header[24..].try_into().unwrap()) as usize;
            assert!(
                header[5] == 0 && (offset as usize | length) % BLOCK_BYTES == 0,
                "unsupported request"
            );
            let payload_bytes = if command == 1 { length } else { 0 };
            let Some(bytes) = client.input.take_bytes(REQUEST_BYTES + payload_bytes) else { break };
            let first_block = offset / BLOCK_BYTES as u64;
            let request = Request { batch: self.batch + 1, client_index, cookie };
            match command {
                0 => {
                    self.reads.push_back(request);
                    self.send_batch(key, 0, [first_block, (length / BLOCK_BYTES) as u64])?;
                }
                1 => {
                    for (address, block) in
                        (first_block..).zip(bytes[REQUEST_BYTES..].chunks(BLOCK_BYTES))
                    {
                        self.blocks.extend_from_slice(block);
                        append_integers(&mut self.records, &[address, XxHash3_64::oneshot(block)]);
                    }
                    self.writes.push_back(request);
                    client.write_count += 1;
                }
                3 => {
                    let batch = self.get_held_batch().max(1);
                    self.flushes.push_back(Request { batch, ..request });
                    self.send_batch(key, batch, [0; 2])?;
                }
                _ => {}
            }
        }
        if self.blocks.is_empty() { Ok(()) } else { self.send_batch(key, 0, [0; 2]) }
    }

    fn handle_replies(&mut self, link_index: usize, clients: &mut [Option<Client>]) {
        let mut complete_request = |request: Request, data: &[u8], write_count| {
            let Some(client) = &mut clients[request.client_index] else { return };
            append_integers(&mut client.output, &[0x6744_6698 << 32, request.cookie]);
            client.output.extend_from_slice(data);
            client.write_count -= write_count;
        };
        let link = &mut self.links[link_index];
        assert!(link.input.receive_from(&link.socket), "replica {link_index} exited");
        while let Some(header) = link.input.get_unread().get(..REPLY_BYTES) {
            let [held_batch, durable_batch, length] = decode_integers(header);
            let Some(reply) = link.input.take_bytes(REPLY_BYTES + length as usize) else { break };
            (link.held_batch, link.durable_batch) = (held_batch, durable_batch);
            if length > 0 {
                complete_request(self.reads.pop_front().unwrap(), &reply[REPLY_BYTES..], 0);
            }
        }
        let held_batch = self.get_held_batch();
        let durable_batch = self.links.iter().map(|link| link.durable_batch).min().unwrap();
        while let Some(request) = self.writes.pop_front_if(|write| write.batch <= held_batch) {
            complete_request(request, &[], 1);
        }
        while let Some(request) = self.flushes.pop_front_if(|flush| flush.batch <= durable_batch) {
            complete_request(request, &[], 0);
        }
    }
}

/// Returns the index of the selected volume.
fn negotiate_export(socket: &mut UnixStream, size_bytes: u64) -> io::Result<usize> {
    socket.write_all(b"NBDMAGICIHAVEOPT\0\x01")?;
    socket.read_exact(&mut [0; 4])?;
    loop {
        let mut header = [0; 16];
        socket.read_exact(&mut header)?;
        let [_, option_and_length] = decode_integers(&header);
        let mut data = vec![0; option_and_length as u32 as usize];
        socket.read_exact(&mut data)?;
        let mut reply = Vec::new();
        if option_and_length >> 32 == 1 {
            // NBD_OPT_EXPORT_NAME. The flags advertise flush and multi-conn.
            append_integers(&mut reply, &[size_bytes, 0x0105 << 48]);
            reply.resize(134, 0);
            socket.write_all(&reply)?;
            return Ok(String::from_utf8_lossy(&data).parse().unwrap_or(0));
        }
        // NBD_REP_ERR_UNSUP
        append_integers(
            &mut reply,
            &[0x3_e889_0455_65a9, option_and_length >> 32 << 32 | 0x8000_0001],
        );
        reply.resize(20, 0);
        socket.write_all(&reply)?;
    }
}

pub fn run_controller(options: &Options, replica_listeners: &[TcpListener]) -> io::Result<()> {
    let (poller, key) = (Poller::new(), create_key());
    // Each volume has its own links, because a fleet's volumes seldom share a replica node.
    let mut volumes = Vec::from_iter((0..options.volume_count).map(|_| Volume::default()));
    for token in 0..3 * volumes.len() {
        let socket = replica_listeners[token % 3].accept()?.0;
        configure_link(&socket)?;
        poller.add_source(&socket, token);
        let link = Link { socket, input: ReceiveBuffer::new(), held_batch: 0, durable_batch: 0 };
        volumes[token / 3].links.push(link);
    }
    let path = options.memory_directory.join("model.sock");
    _ = std::fs::remove_file(&path);
    let listener = UnixListener::bind(&path)?;
    poller.add_source(&listener, LISTENER_TOKEN);
    println!("nbd+unix:///0?socket={}", path.display());

    let mut clients: Vec<Option<Client>> = Vec::new();
    loop {
        let deadline = clients.iter().flatten().filter_map(Client::get_resume_time).min();
        let tokens = poller.wait_for_tokens(deadline);
        for token in tokens.iter().filter(|token| **token < FIRST_CLIENT_TOKEN) {
            volumes[token / 3].handle_replies(token % 3, &mut clients);
        }
        if tokens.contains(&LISTENER_TOKEN) {
            let mut socket = listener.accept()?.0;
            let volume_index = negotiate_export(&mut socket, (options.volume_mib as u64) << 20)?;
            poller.add_source(&socket, FIRST_CLIENT_TOKEN + clients.len());
            let (input, output) = (ReceiveBuffer::new(), Vec::new());
            clients.push(Some(Client {
                socket,
                volume_index,
                input,
                output,
                write_count: 0,
                resume_times: None,
            }));
        }
        for (index, entry) in clients.iter_mut().enumerate() {
            let Some(client) = entry else { continue };
            _ = client.socket.write_all(&client.output);
            client.output.clear();
            let (token, now) = (FIRST_CLIENT_TOKEN + index, Instant::now());
            if !tokens.contains(&token) && client.get_resume_time().is_none_or(|time| now < time) {
                continue;
            }
            if !client.input.receive_from(&client.socket) {
                *entry = None;
                continue;
            }
            let (old_write_count, was_polled) = (client.write_count, client.resume_times.is_none());
            volumes[client.volume_index].submit_requests(&key, client, index)?;
            let min_interval_us =
                options.min_interval_us * u64::from(client.write_count > old_write_count + 1);
            let intervals = [min_interval_us, options.max_interval_us].map(Duration::from_micros);
            let is_polled = client.write_count == 0 || options.max_interval_us == 0;
            client.resume_times = (!is_polled).then(|| intervals.map(|interval| now + interval));
            if is_polled != was_polled {
                poller.set_enabled(&client.socket, token, is_polled);
            }
        }
    }
}
