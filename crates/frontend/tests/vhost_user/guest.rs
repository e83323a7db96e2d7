//! A guest with one queue, and its connection to a device. The numbers come from the virtio
//! specification, not from the code under test.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};

use bytes::{Bytes, BytesMut};
use pipevol_frontend::vhost_user::*;
use pipevol_protocol::{Operation, OperationResult};
use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::{MemfdFlags, memfd_create};
pub use vhost::vhost_user::message::FrontendReq::{self, *};
use zerocopy::IntoBytes;

pub const QUEUE_SIZE: u16 = 64;
/// The memory is two adjacent regions, and the descriptor table is at address 0.
pub const REGION_BYTES: u64 = 1 << 20;
pub const AVAILABLE_RING: u64 = 0x1000;
pub const USED_RING: u64 = 0x2000;
const CLIENT_BASE_ADDRESS: u64 = 0x7000_0000;

pub const FLUSH_FEATURE: u64 = 1 << 9;
pub const EVENT_INDEX_FEATURE: u64 = 1 << 29;
pub const NEXT: u16 = 1;
pub const WRITABLE: u16 = 2;
pub const INDIRECT: u16 = 4;
pub const READ: u32 = 0;
pub const WRITE: u32 = 1;
pub const FLUSH: u32 = 4;
pub const GET_ID: u32 = 8;
pub const DISCARD: u32 = 11;
pub const WRITE_ZEROES: u32 = 13;
pub const STATUS_OK: u8 = 0;
pub const STATUS_IO_ERROR: u8 = 1;
pub const STATUS_UNSUPPORTED: u8 = 2;
pub const STATUS_UNWRITTEN: u8 = 0xff;

/// An address, a length and descriptor flags.
pub type Buffer = (u64, u32, u16);

pub struct Guest {
    pub memory: File,
    pub kick_eventfd: File,
    pub call_eventfd: File,
    pub error_eventfd: File,
    pub features: u64,
    pub export: Export,
    /// The reply to `GET_INFLIGHT_FD`.
    pub inflight: Option<Message>,
    /// The ring whose index `SET_VRING_BASE` passes. cloud-hypervisor uses the available ring.
    pub base_ring: u64,
    next_used: u16,
}

impl Guest {
    pub fn new(features: u64) -> Self {
        let memory = File::from(memfd_create("guest", MemfdFlags::CLOEXEC).unwrap());
        memory.set_len(2 * REGION_BYTES).unwrap();
        let [kick_eventfd, call_eventfd, error_eventfd] = [(); 3].map(|()| create_eventfd());
        let export = Export { name: "db".into(), size_bytes: 1 << 30, is_read_only: false };
        Self {
            memory,
            kick_eventfd,
            call_eventfd,
            error_eventfd,
            features,
            export,
            inflight: None,
            base_ring: USED_RING,
            next_used: 0,
        }
    }

    /// Sends what QEMU sends to start a device, also after a reconnect.
    pub fn connect(&mut self) -> (Device, Worker) {
        let mut device = Device::new(self.export.clone());
        self.configure_device(|message| deliver_message(&mut device, message).unwrap());
        let worker = self.start_queue(&mut device);
        (device, worker)
    }

    /// `send_request` returns the reply.
    pub fn configure_device(&mut self, mut send_request: impl FnMut(Message) -> Option<Message>) {
        send_request(build_message(SET_FEATURES, &[self.features | 1 << 30], &[]));
        let inflight = self.inflight.get_or_insert_with(|| {
            let layout = [0, 0, 1 | u64::from(QUEUE_SIZE) << 16];
            send_request(build_message(GET_INFLIGHT_FD, &layout, &[])).unwrap()
        });
        let layout = decode_payload(inflight);
        send_request(build_message(SET_INFLIGHT_FD, &layout, &[&inflight.files[0]]));
        let [low, high] = [0, REGION_BYTES].map(describe_region);
        let table = [&[2], &low[1..], &high[1..]].concat();
        send_request(build_message(SET_MEM_TABLE, &table, &[&self.memory, &self.memory]));
    }

    pub fn build_queue_messages(&self) -> [Message; 7] {
        [
            build_message(SET_VRING_ENABLE, &[1 << 32], &[]),
            build_message(SET_VRING_NUM, &[u64::from(QUEUE_SIZE) << 32], &[]),
            build_message(
                SET_VRING_BASE,
                &[u64::from(self.read_index(self.base_ring + 2)) << 32],
                &[],
            ),
            build_message(SET_VRING_ADDR, &describe_rings(), &[]),
            build_message(SET_VRING_KICK, &[0], &[&self.kick_eventfd]),
            build_message(SET_VRING_CALL, &[0], &[&self.call_eventfd]),
            build_message(SET_VRING_ERR, &[0], &[&self.error_eventfd]),
        ]
    }

    pub fn start_queue(&mut self, device: &mut Device) -> Worker {
        let mut started = Vec::new();
        for message in self.build_queue_messages() {
            deliver_message(device, message).unwrap();
            started.extend(device.start_queues().unwrap());
        }
        assert_eq!(started.len(), 1);
        Worker(started.remove(0).worker)
    }

    pub fn reset_rings(&mut self, index: u16) {
        self.write_index(AVAILABLE_RING + 2, index);
        self.write_index(USED_RING + 2, index);
        self.next_used = index;
    }

    pub fn read_bytes(&self, address: u64, length: u64) -> Vec<u8> {
        let mut bytes = vec![0; length as usize];
        self.memory.read_exact_at(&mut bytes, address).unwrap();
        bytes
    }

    pub fn write_bytes(&self, address: u64, bytes: &[u8]) {
        self.memory.write_all_at(bytes, address).unwrap();
    }

    pub fn read_index(&self, address: u64) -> u16 {
        u16::from_le_bytes(self.read_bytes(address, 2).try_into().unwrap())
    }

    pub fn write_index(&self, address: u64, value: u16) {
        self.write_bytes(address, &value.to_le_bytes());
    }

    pub fn write_descriptor(&self, table: u64, index: u16, buffer: Buffer, next: u16) {
        let (address, length, flags) = buffer;
        let fields = u64::from(length) | u64::from(flags) << 32 | u64::from(next) << 48;
        self.write_bytes(table + 16 * u64::from(index), &encode_words([address, fields]));
    }

    pub fn write_chain(&self, table: u64, head: u16, buffers: &[Buffer]) {
        for (index, &(address, length, flags)) in (head..).zip(buffers) {
            let link = if usize::from(index - head) + 1 < buffers.len() { NEXT } else { 0 };
            self.write_descriptor(table, index, (address, length, flags | link), index + 1);
        }
    }

    pub fn submit_chain(&self, head: u16, buffers: &[Buffer]) {
        self.write_chain(0, head, buffers);
        let index = self.read_index(AVAILABLE_RING + 2);
        self.write_index(AVAILABLE_RING + 4 + 2 * u64::from(index % QUEUE_SIZE), head);
        self.write_index(AVAILABLE_RING + 2, index.wrapping_add(1));
    }

    /// Uses one indirect descriptor, whose table and buffers follow the status byte.
    pub fn submit_request(
        &self,
        head: u16,
        kind: u32,
        sector: u64,
        input: &[u8],
        output_bytes: u32,
    ) {
        let status = locate_status(head);
        let (table, header, output) = (status + 16, status + 128, locate_output(head));
        self.write_bytes(status, &[STATUS_UNWRITTEN]);
        self.write_bytes(header, &[&encode_words([kind.into(), sector]), input].concat());
        let input = (header, 16 + input.len() as u32, 0);
        self.write_chain(
            table,
            0,
            &[input, (output, output_bytes, WRITABLE), (status, 1, WRITABLE)],
        );
        self.submit_chain(head, &[(table, 48, INDIRECT)]);
    }

    pub fn get_status(&self, head: u16) -> u8 {
        self.read_bytes(locate_status(head), 1)[0]
    }

    /// Returns the head and the written length of each new used entry.
    pub fn take_used(&mut self) -> Vec<(u16, u16)> {
        let mut entries = Vec::new();
        while self.next_used != self.read_index(USED_RING + 2) {
            let address = USED_RING + 4 + 8 * u64::from(self.next_used % QUEUE_SIZE);
            entries.push((self.read_index(address), self.read_index(address + 4)));
            self.next_used = self.next_used.wrapping_add(1);
        }
        entries
    }
}

pub fn locate_status(head: u16) -> u64 {
    0x4000 + 0x3000 * u64::from(head)
}

pub fn locate_output(head: u16) -> u64 {
    locate_status(head) + 0x2000
}

/// The payload of `ADD_MEM_REG` and `REM_MEM_REG`.
pub fn describe_region(address: u64) -> [u64; 5] {
    [0, address, REGION_BYTES, CLIENT_BASE_ADDRESS + address, address]
}

/// The payload of `SET_VRING_ADDR`.
pub fn describe_rings() -> [u64; 5] {
    let [table, used, available] =
        [0, USED_RING, AVAILABLE_RING].map(|address| CLIENT_BASE_ADDRESS + address);
    [0, table, used, available, 0]
}

/// A request header, a discard range and a descriptor each are two little-endian words.
pub fn encode_words(words: [u64; 2]) -> Vec<u8> {
    words.map(u64::to_le_bytes).concat()
}

pub fn decode_payload(message: &Message) -> Vec<u64> {
    message.payload.as_chunks().0.iter().map(|word| u64::from_ne_bytes(*word)).collect()
}

pub fn build_message(request: FrontendReq, payload: &[u64], files: &[&File]) -> Message {
    let files = files.iter().map(|file| file.try_clone().unwrap()).collect();
    Message { request: request.into(), flags: 0, payload: payload.as_bytes().into(), files }
}

pub fn poll_once<T>(future: Pin<&mut impl Future<Output = T>>) -> Option<T> {
    match future.poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(output) => Some(output),
        Poll::Pending => None,
    }
}

pub fn deliver_message(
    device: &mut Device,
    message: Message,
) -> Result<Option<Message>, ProtocolError> {
    poll_once(pin!(device.handle_message(message))).expect("the message waits for a queue")
}

pub fn send_message(
    device: &mut Device,
    request: FrontendReq,
    payload: &[u64],
    files: &[&File],
) -> Result<Option<Message>, ProtocolError> {
    deliver_message(device, build_message(request, payload, files))
}

pub fn create_eventfd() -> File {
    eventfd(0, EventfdFlags::NONBLOCK | EventfdFlags::CLOEXEC).unwrap().into()
}

pub fn take_signal_count(mut eventfd: &File) -> u64 {
    let mut count = [0; 8];
    eventfd.read_exact(&mut count).map_or(0, |()| u64::from_ne_bytes(count))
}

pub struct HeapAllocator;

impl PayloadAllocator for HeapAllocator {
    fn is_writable(&self, _offset: u64, _length: u64) -> bool {
        true
    }

    fn build_payload(&self, length: usize, fill: impl FnOnce(&mut BytesMut)) -> Bytes {
        assert!(length <= 32 << 20, "a request allocated {length} bytes");
        let mut buffer = BytesMut::with_capacity(length);
        fill(&mut buffer);
        assert_eq!(buffer.len(), length);
        buffer.freeze()
    }
}

pub struct Worker(pub QueueWorker);

impl Worker {
    pub fn take_requests(&self) -> Result<Vec<(ReplyContext, Operation)>, QueueError> {
        let mut requests = Vec::new();
        self.0.run_turn(|queue| {
            while let Some(request) = queue.take_request(&HeapAllocator)? {
                if let GuestRequest::Operation(context, operation) = request {
                    requests.push((context, operation));
                }
            }
            queue.publish_completions()
        })?;
        Ok(requests)
    }

    pub fn take_only_request(&self) -> (ReplyContext, Operation) {
        let mut requests = self.take_requests().unwrap();
        assert_eq!(requests.len(), 1);
        requests.remove(0)
    }

    /// Publishes one batch. Returns whether the queue still runs.
    pub fn complete_requests(
        &self,
        contexts: impl IntoIterator<Item = ReplyContext>,
        result: OperationResult,
    ) -> bool {
        let complete_all = |queue: &mut Queue| {
            contexts
                .into_iter()
                .for_each(|context| queue.complete_request(context, result.clone()));
            queue.publish_completions()
        };
        self.0.run_turn(complete_all).unwrap().is_some()
    }

    pub fn enable_kicks_if_empty(&self) -> bool {
        self.0.run_turn(|queue| Ok(queue.enable_kicks_if_empty())).unwrap().unwrap()
    }
}
