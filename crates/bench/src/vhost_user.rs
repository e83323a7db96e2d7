//! A vhost-user-blk client with one queue. It uses the driver of libblkio (`virtio-driver`), and so
//! shares no protocol code with the controller.

#![allow(unsafe_code)]

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use memmap2::MmapMut;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::Errno;
use slotmap::{DefaultKey, SlotMap};
use virtio_driver::{
    EventFd, QueueNotifier, VhostUser, VirtioBlkFeatureFlags, VirtioBlkQueue, VirtioBlkTransport,
    VirtioFeatureFlags,
};

use crate::transport::POLL_INTERVAL;
use crate::{ClientError, Command, CommandKind, Completion, Export, Transport};

const SECTOR_BYTES: u64 = 512;
/// The largest size that QEMU's servers accept.
const QUEUE_SIZE: u16 = 1024;
/// A request takes up to three descriptors. Further commands wait in the client.
const MAX_POSTED_COUNT: usize = QUEUE_SIZE as usize / 3;
/// Only the part that is used takes memory.
const BUFFER_MEMORY_BYTES: u64 = 8 << 30;

/// Shared memory, allocated in powers of two.
struct BufferArena {
    memory: MmapMut,
    allocated_bytes: usize,
    free_offsets_by_size: BTreeMap<usize, Vec<usize>>,
}

impl BufferArena {
    fn new(transport: &mut VirtioBlkTransport) -> io::Result<Self> {
        let file = File::from(memfd_create("pipevol-buffers", MemfdFlags::CLOEXEC)?);
        file.set_len(BUFFER_MEMORY_BYTES)?;
        // SAFETY: only the server shares the file. It accesses a buffer only while the request is
        // outstanding, and during that time this process holds no reference to the buffer.
        let memory = unsafe { MmapMut::map_mut(&file) }?;
        transport.map_mem_region(memory.as_ptr().addr(), memory.len(), file.as_raw_fd(), 0)?;
        Ok(Self { memory, allocated_bytes: 0, free_offsets_by_size: BTreeMap::new() })
    }

    fn allocate_buffer(&mut self, length: usize) -> Range<usize> {
        let size = length.next_power_of_two();
        let start = self.free_offsets_by_size.entry(size).or_default().pop().unwrap_or_else(|| {
            self.allocated_bytes = self.allocated_bytes.next_multiple_of(size) + size;
            self.allocated_bytes - size
        });
        start..start + length
    }

    /// Returns the contents, which stay valid until the next allocation.
    fn free_buffer(&mut self, buffer: Range<usize>) -> &[u8] {
        let size = buffer.len().next_power_of_two();
        self.free_offsets_by_size.entry(size).or_default().push(buffer.start);
        &self.memory[buffer]
    }
}

struct Driver {
    /// Points into memory that `transport` owns.
    queue: VirtioBlkQueue<'static, DefaultKey>,
    transport: Arc<VirtioBlkTransport>,
    notifier: Box<dyn QueueNotifier>,
    completion_eventfd: Arc<EventFd>,
    arena: BufferArena,
    export: Export,
}

impl Driver {
    fn connect(socket_path: &str) -> io::Result<Self> {
        let features = (VirtioFeatureFlags::VERSION_1 | VirtioFeatureFlags::RING_EVENT_IDX).bits()
            | (VirtioBlkFeatureFlags::RO
                | VirtioBlkFeatureFlags::FLUSH
                | VirtioBlkFeatureFlags::DISCARD
                | VirtioBlkFeatureFlags::WRITE_ZEROES)
                .bits();
        let mut transport: Box<VirtioBlkTransport> =
            Box::new(VhostUser::new(socket_path, features)?);
        let features = VirtioBlkFeatureFlags::from_bits_truncate(transport.get_features());
        Ok(Self {
            export: Export {
                size_bytes: u64::from(transport.get_config()?.capacity)
                    .saturating_mul(SECTOR_BYTES),
                is_read_only: features.contains(VirtioBlkFeatureFlags::RO),
                supports_flush: features.contains(VirtioBlkFeatureFlags::FLUSH),
                supports_force_unit_access: false,
            },
            arena: BufferArena::new(&mut *transport)?,
            queue: VirtioBlkQueue::setup_queues(&mut *transport, 1, QUEUE_SIZE)?.remove(0),
            notifier: transport.get_submission_notifier(0),
            completion_eventfd: transport.get_completion_fd(0),
            transport: transport.into(),
        })
    }

    fn post_request<T>(&mut self, key: DefaultKey, request: &Request<T>) -> io::Result<()> {
        let Command { offset, length, .. } = request.command;
        let buffer = &mut self.arena.memory[request.buffer.clone()];
        match request.step {
            CommandKind::Read => self.queue.read(offset, buffer, key),
            CommandKind::Write => self.queue.write(offset, buffer, key),
            CommandKind::Flush => self.queue.flush(key),
            CommandKind::Trim => self.queue.discard(offset, length.into(), key),
            CommandKind::WriteZeroes => self.queue.write_zeroes(offset, length.into(), true, key),
        }
    }

    /// Interrupts are enabled only during this call.
    fn wait_for_completion(&mut self, timeout: Duration) -> io::Result<()> {
        self.queue.set_used_notif_enabled(true);
        if !self.queue.completions().has_next() {
            let mut descriptors = [PollFd::new(&self.completion_eventfd, PollFlags::IN)];
            match poll(&mut descriptors, timeout.try_into().ok().as_ref()) {
                Ok(0) | Err(Errno::INTR) => {}
                Ok(_) => self.completion_eventfd.read().map(drop)?,
                Err(errno) => return Err(errno.into()),
            }
        }
        self.queue.set_used_notif_enabled(false);
        Ok(())
    }
}

struct Request<T> {
    command: Command,
    context: T,
    buffer: Range<usize>,
    /// virtio has no force unit access, so a flush follows a durable command, as in Linux.
    step: CommandKind,
}

pub(crate) struct VhostUserConnection<T> {
    driver: Driver,
    requests: SlotMap<DefaultKey, Request<T>>,
    unposted: VecDeque<DefaultKey>,
    /// The library hides its socket and has no timeouts, so this thread makes every call that uses
    /// the socket. It ends when the server closes the connection or `_stop_sender` is dropped.
    control_thread: JoinHandle<()>,
    _stop_sender: mpsc::Sender<()>,
}

impl<T> VhostUserConnection<T> {
    pub fn connect(socket_path: &str, timeout: Duration) -> Result<Self, ClientError> {
        let socket_path = socket_path.to_owned();
        let (driver_sender, driver_receiver) = mpsc::channel();
        let (_stop_sender, stop_receiver) = mpsc::channel();
        let control_thread = thread::spawn(move || {
            let driver = Driver::connect(&socket_path);
            let transport = driver.as_ref().ok().map(|driver| driver.transport.clone());
            let (Ok(()), Some(transport)) = (driver_sender.send(driver), transport) else { return };
            while stop_receiver.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout)
                && transport.get_config().is_ok()
            {}
        });
        let driver = driver_receiver.recv_timeout(timeout);
        let driver = driver.map_err(|_| ClientError::TimedOut(timeout))??;
        let (requests, unposted) = Default::default();
        Ok(Self { driver, requests, unposted, control_thread, _stop_sender })
    }
}

impl<T: Send> Transport<T> for VhostUserConnection<T> {
    fn get_export(&self) -> Export {
        self.driver.export
    }

    fn get_outstanding_count(&self) -> usize {
        self.requests.len()
    }

    fn submit_command(&mut self, command: Command, context: T) -> &mut [u8] {
        let has_data = matches!(command.kind, CommandKind::Read | CommandKind::Write);
        let arena = &mut self.driver.arena;
        let buffer = arena.allocate_buffer(if has_data { command.length as usize } else { 0 });
        let request = Request { command, context, buffer: buffer.clone(), step: command.kind };
        self.unposted.push_back(self.requests.insert(request));
        if command.kind == CommandKind::Write { &mut arena.memory[buffer] } else { &mut [] }
    }

    fn transfer_data(&mut self, timeout: Duration) -> Result<(), ClientError> {
        let free_count = MAX_POSTED_COUNT + self.unposted.len() - self.requests.len();
        for key in self.unposted.drain(..free_count.min(self.unposted.len())) {
            self.driver.post_request(key, &self.requests[key])?;
        }
        if self.driver.queue.avail_notif_needed() {
            self.driver.notifier.notify()?;
        }
        let is_closed = self.control_thread.is_finished();
        match self.driver.queue.completions().has_next() {
            true => Ok(()),
            false if is_closed => Err(ClientError::Closed),
            false => Ok(self.driver.wait_for_completion(timeout.min(POLL_INTERVAL))?),
        }
    }

    fn poll_completion(&mut self) -> Result<Option<Completion<'_, T>>, ClientError> {
        let mut completions = self.driver.queue.completions();
        while completions.has_next() {
            let Some(virtio_driver::Completion { context: key, ret }) = completions.next() else {
                return Err(ClientError::Protocol("a used entry matches no request".into()));
            };
            let request = &mut self.requests[key];
            if ret == 0 && request.command.is_durable && request.step != CommandKind::Flush {
                request.step = CommandKind::Flush;
                self.unposted.push_back(key);
                continue;
            }
            return Ok(self.requests.remove(key).map(
                |Request { command, context, buffer, .. }| {
                    let data = self.driver.arena.free_buffer(buffer);
                    let result = match (ret, command.kind) {
                        (0, CommandKind::Read) => Ok(data),
                        (0, _) => Ok(&[][..]),
                        _ => Err(ClientError::Failed { command, errno: ret.unsigned_abs() }),
                    };
                    Completion { command, context, result }
                },
            ));
        }
        Ok(None)
    }
}
