//! The io_uring of one disk on one event loop.
//!
//! Stores queue transfers during their turns. The ring's own task runs after them, and submits the
//! transfers of all of them with one system call.

#![allow(unsafe_code)]

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use io_uring::{IoUring, opcode, squeue, types};
use mio::Interest;
use pipevol_store::disk::DiskOutput;
use rustix::io::Errno;
use slotmap::{DefaultKey, Key, KeyData, SlotMap};

use super::Disk;
use super::file::OpenFile;
use super::queue::PendingRequest;
use super::transfer::{Memory, Transfer};
use crate::{Context, LoopIndex, Mailbox, Registration, Task, Turn};

/// The completion queue is twice this size, so it cannot overflow.
const MAX_IN_FLIGHT: usize = 512;
/// The wait after the kernel has refused a submission for lack of memory.
const SUBMIT_RETRY_DELAY: Duration = Duration::from_millis(1);

thread_local! {
    static RINGS: RefCell<Vec<Weak<Ring>>> = RefCell::default();
}

pub(super) fn create_io_uring() -> io::Result<IoUring> {
    let entry_count = MAX_IN_FLIGHT as u32;
    // Since Linux 5.19, this flag saves an interrupt for each completion.
    let uring = IoUring::builder().setup_coop_taskrun().build(entry_count);
    let uring = uring.or_else(|_| IoUring::new(entry_count))?;
    if !uring.params().is_feature_native_workers() {
        return Err(io::Error::other("Linux 5.12 or later is required"));
    }
    Ok(uring)
}

/// The stores' handle to the ring's task, which exits once the handle has been dropped.
pub(super) struct Ring {
    loop_index: LoopIndex,
    disk: Arc<Disk>,
    mailbox: Mailbox<RingMessage>,
}

enum RingMessage {
    Transfer(RingTransfer),
    Stop,
}

struct RingTransfer {
    request: PendingRequest,
    file: Arc<OpenFile>,
    transfer: Transfer,
}

impl Ring {
    pub fn find_or_start(context: &Context, disk: &Arc<Disk>) -> io::Result<Arc<Self>> {
        RINGS.with_borrow_mut(|rings| {
            rings.retain(|ring| ring.upgrade().is_some_and(|ring| !ring.mailbox.is_closed()));
            let mut running = rings.iter().filter_map(Weak::upgrade);
            if let Some(ring) = running.find(|ring| Arc::ptr_eq(&ring.disk, disk)) {
                return Ok(ring);
            }
            let uring = create_io_uring()?;
            uring.submitter().register_files(&[disk.locked_directory.as_raw_fd()])?;
            let mailbox = context.spawn_pinned(|context, _| {
                Ok(RingTask {
                    uring: context.register_source(Uring(uring), Interest::READABLE)?,
                    waiting: VecDeque::new(),
                    in_flight: SlotMap::new(),
                    is_stopping: false,
                })
            })?;
            let ring = Arc::new(Self {
                loop_index: context.get_loop_index(),
                disk: disk.clone(),
                mailbox,
            });
            rings.push(Arc::downgrade(&ring));
            Ok(ring)
        })
    }

    pub fn is_usable(&self, context: &Context) -> bool {
        self.loop_index == context.get_loop_index() && !self.mailbox.is_closed()
    }

    /// The source of a write must be contiguous.
    pub fn queue_transfer(&self, request: PendingRequest, file: Arc<OpenFile>, transfer: Transfer) {
        self.mailbox.send(RingMessage::Transfer(RingTransfer { request, file, transfer }));
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        self.mailbox.send(RingMessage::Stop);
    }
}

impl RingTransfer {
    fn build_entry(&mut self) -> squeue::Entry {
        let descriptor = types::Fd(self.file.as_fd().as_raw_fd());
        let offset = self.transfer.offset;
        // A length that the cast truncates makes a short transfer, which a worker repeats.
        match &mut self.transfer.memory {
            Memory::Destination(buffer) => {
                let spare = buffer.spare_capacity_mut();
                let (pointer, length) = (spare.as_mut_ptr().cast(), spare.len() as u32);
                opcode::Read::new(descriptor, pointer, length).offset(offset).build()
            }
            Memory::Source(buffers) => {
                let (pointer, length) = (buffers[0].as_ptr(), buffers[0].len() as u32);
                opcode::Write::new(descriptor, pointer, length).offset(offset).build()
            }
        }
    }

    /// `result` must be the kernel's result for this transfer's entry.
    fn handle_result(self, result: i32) {
        let Self { mut request, file, transfer } = self;
        if usize::try_from(result) == Ok(transfer.length) {
            return request.complete_with(Ok(match transfer.memory {
                Memory::Destination(mut buffer) => {
                    // SAFETY: the buffer was empty, and the kernel has read `length` bytes into it.
                    unsafe { buffer.set_len(transfer.length) };
                    DiskOutput::Data(buffer.freeze())
                }
                Memory::Source(_) => {
                    file.mark_dirty();
                    DiskOutput::Done
                }
            }));
        }
        match (result < 0).then(|| Errno::from_raw_os_error(-result)) {
            // Short and interrupted transfers are rare, and the blocking calls handle them.
            None | Some(Errno::AGAIN | Errno::INTR | Errno::CANCELED) => {
                request.transfer_on_worker(transfer);
            }
            Some(errno) => request.complete_with(Err(errno.into())),
        }
    }
}

struct Uring(IoUring);

impl AsFd for Uring {
    fn as_fd(&self) -> BorrowedFd<'_> {
        // SAFETY: the ring owns the descriptor, and the result borrows the ring.
        unsafe { BorrowedFd::borrow_raw(self.0.as_raw_fd()) }
    }
}

struct RingTask {
    uring: Registration<Uring>,
    waiting: VecDeque<RingTransfer>,
    in_flight: SlotMap<DefaultKey, RingTransfer>,
    is_stopping: bool,
}

impl RingTask {
    fn submit_transfers(&mut self) {
        let uring = &mut self.uring.source.0;
        let mut submission_queue = uring.submission();
        while self.in_flight.len() < MAX_IN_FLIGHT
            && let Some(mut transfer) = self.waiting.pop_front()
        {
            let entry = transfer.build_entry();
            let entry = entry.user_data(self.in_flight.insert(transfer).data().as_ffi());
            // SAFETY: `in_flight` owns the entry's heap memory and file until its completion has
            // been reaped, and `drop` waits for that.
            unsafe { submission_queue.push(&entry) }
                .expect("the queue holds MAX_IN_FLIGHT entries");
        }
        drop(submission_queue);
        if !uring.submission().is_empty()
            && let Err(error) = uring.submit()
        {
            tracing::debug!(%error, "io_uring_enter failed; retrying");
        }
    }

    fn reap_completions(&mut self) {
        for entry in self.uring.source.0.completion() {
            let transfer = self.in_flight.remove(KeyData::from_ffi(entry.user_data()).into());
            transfer.expect("each entry completes once").handle_result(entry.result());
        }
    }
}

impl Task for RingTask {
    type Message = RingMessage;

    fn handle_message(&mut self, _now: Instant, message: RingMessage) {
        match message {
            RingMessage::Transfer(transfer) => self.waiting.push_back(transfer),
            RingMessage::Stop => self.is_stopping = true,
        }
    }

    fn run_turn(&mut self) -> Turn {
        self.submit_transfers();
        self.reap_completions();
        if !self.uring.source.0.submission().is_empty() {
            Turn::Wait(Some(Instant::now() + SUBMIT_RETRY_DELAY))
        } else if !self.waiting.is_empty() && self.in_flight.len() < MAX_IN_FLIGHT {
            Turn::Yield
        } else if self.is_stopping && self.in_flight.is_empty() {
            Turn::Exit
        } else {
            Turn::Wait(None)
        }
    }
}

impl Drop for RingTask {
    /// The kernel may use a buffer until its entry completes, even after the ring is closed.
    fn drop(&mut self) {
        while !self.in_flight.is_empty() {
            if self.uring.source.0.submit_and_wait(1).is_err() {
                std::thread::sleep(SUBMIT_RETRY_DELAY);
            }
            self.reap_completions();
        }
    }
}
