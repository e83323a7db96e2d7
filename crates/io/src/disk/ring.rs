//! The io_uring of one disk.
//!
//! Stores queue transfers during their turns. The ring's own task runs after them, and submits the
//! transfers of all of them with one system call. The journal goes first, and the volumes share the rest.

#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use io_uring::{IoUring, opcode, squeue, types};
use mio::Interest;
use pipevol_protocol::VolumeId;
use pipevol_store::disk::{DiskOutput, FileKind};
use rustix::io::{Errno, ReadWriteFlags};
use slotmap::{DefaultKey, Key, KeyData, SlotMap};
use smallvec::SmallVec;

use super::Disk;
use super::fair_queue::FairQueue;
use super::file::OpenFile;
use super::queue::PendingRequest;
use super::transfer::{Memory, RunsWrite, Transfer};
use crate::{Context, Registration, Task, Turn};

/// The completion queue is twice this size, so it cannot overflow.
const MAX_IN_FLIGHT: usize = 512;
/// The wait after the kernel has refused a submission for lack of memory.
const SUBMIT_RETRY_DELAY: Duration = Duration::from_millis(1);

/// A transfer costs one unit, which is about 10 µs of an SSD's time, and another for each this many bytes.
const BYTES_PER_COST_UNIT: usize = 20 << 10;
/// The cost in flight while several volumes use the disk. It bounds the device queue in front of a request.
const MAX_SHARED_COST: usize = 64;
const SHARING_DURATION: Duration = Duration::from_millis(100);
/// The data writes in flight. A sync's own writes can starve behind a longer queue in the
/// kernel's elevator. See `journal/slow-disk.md`.
const MAX_DATA_WRITES: usize = 48;
/// The reads in flight. A small read waits behind them, and with the writes they fit a device queue of 256
/// requests, beyond which io_uring gives each to a thread. See `journal/aged-scans.md`.
const MAX_READS: usize = 160;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum TransferClass {
    Read,
    BulkRead,
    DataWrite,
    MetadataWrite,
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

pub(super) enum RingMessage {
    Transfer(RingTransfer),
    Runs(PendingRequest, Arc<OpenFile>, RunsWrite),
}

/// The source of a write must have passed [`Transfer::prepare_source`].
pub(super) struct RingTransfer {
    request: PendingRequest,
    file: Arc<OpenFile>,
    transfer: Transfer,
    /// The name of a durable write's file no longer leads to it.
    name_error: Option<io::Error>,
}

impl RingTransfer {
    pub fn new(request: PendingRequest, file: Arc<OpenFile>, transfer: Transfer) -> Self {
        Self { request, file, transfer, name_error: None }
    }

    fn get_cost(&self) -> usize {
        if self.is_journal_write() { 0 } else { 1 + self.transfer.length / BYTES_PER_COST_UNIT }
    }

    fn get_class(&self) -> TransferClass {
        match (self.transfer.is_write(), self.transfer.file.kind) {
            (false, _) if self.transfer.is_bulk_read => TransferClass::BulkRead,
            (false, _) => TransferClass::Read,
            (true, FileKind::Segment) => TransferClass::DataWrite,
            (true, _) => TransferClass::MetadataWrite,
        }
    }

    fn is_journal_write(&self) -> bool {
        self.transfer.is_durable
    }

    /// `result` must be the kernel's result for this transfer's entry.
    fn handle_result(self, result: i32) {
        let Self { mut request, file, transfer, name_error } = self;
        if usize::try_from(result) == Ok(transfer.length) {
            if let Some(error) = name_error {
                return request.fail_transfer(&transfer, error);
            } else if let Some(ticket) = request.flush_ticket.take() {
                file.mark_dirty();
                return request.sync_written_file(ticket, transfer.file, file);
            }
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
            Some(errno) => request.fail_transfer(&transfer, errno.into()),
        }
    }
}

/// With `has_later_sync`, a durable write is submitted as an ordinary one.
fn build_entry(file: &OpenFile, transfer: &mut Transfer, has_later_sync: bool) -> squeue::Entry {
    let descriptor = types::Fd(file.as_fd().as_raw_fd());
    let offset = transfer.offset;
    // A length that the cast truncates makes a short transfer, which a worker repeats.
    match &mut transfer.memory {
        Memory::Destination(buffer) => {
            let spare = buffer.spare_capacity_mut();
            let (pointer, length) = (spare.as_mut_ptr().cast(), spare.len() as u32);
            opcode::Read::new(descriptor, pointer, length).offset(offset).build()
        }
        Memory::Source(buffers) if buffers.len() > 1 => {
            // SAFETY: the transfer owns both the slices and the buffers, and changes neither while it is in flight.
            let to_slice =
                |bytes: &Bytes| IoSlice::new(unsafe { &*std::ptr::from_ref(&bytes[..]) });
            transfer.slices = buffers.iter().map(to_slice).collect();
            let (pointer, count) = (transfer.slices.as_ptr().cast(), transfer.slices.len() as u32);
            opcode::Writev::new(descriptor, pointer, count).offset(offset).build()
        }
        Memory::Source(buffers) => {
            let (pointer, length) = (buffers[0].as_ptr(), buffers[0].len() as u32);
            let flags = if transfer.is_durable && !has_later_sync {
                ReadWriteFlags::DSYNC.bits()
            } else {
                0
            };
            opcode::Write::new(descriptor, pointer, length)
                .offset(offset)
                .rw_flags(flags as _)
                .build()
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

pub(super) struct RingTask {
    uring: Registration<Uring>,
    journal_transfers: VecDeque<RingTransfer>,
    other_transfers: FairQueue<(VolumeId, TransferClass), RingTransfer>,
    in_flight: SlotMap<DefaultKey, RingTransfer>,
    cost_in_flight: usize,
    data_write_count: usize,
    read_count: usize,
    last_volume: Option<VolumeId>,
    shared_until: Instant,
}

impl RingTask {
    pub fn new(context: &Context, disk: &Disk) -> io::Result<Self> {
        let uring = create_io_uring()?;
        uring.submitter().register_files(&[disk.directory.as_fd().as_raw_fd()])?;
        Ok(Self {
            uring: context.register_source(Uring(uring), Interest::READABLE)?,
            journal_transfers: VecDeque::new(),
            other_transfers: FairQueue::new(),
            in_flight: SlotMap::new(),
            cost_in_flight: 0,
            data_write_count: 0,
            read_count: 0,
            last_volume: None,
            shared_until: Instant::now(),
        })
    }

    /// Returns the test for the flows that may start a transfer.
    fn build_flow_filter(
        &self,
        now: Instant,
    ) -> impl Fn(&(VolumeId, TransferClass)) -> bool + use<> {
        let admits_any = now >= self.shared_until || self.cost_in_flight < MAX_SHARED_COST;
        let admits_data = self.data_write_count < MAX_DATA_WRITES;
        let admits_read = self.read_count < MAX_READS;
        move |(_, class)| match class {
            TransferClass::Read | TransferClass::BulkRead => admits_any && admits_read,
            TransferClass::DataWrite => admits_any && admits_data,
            TransferClass::MetadataWrite => admits_any,
        }
    }

    fn submit_transfers(&mut self, now: Instant) {
        let mut durable_keys = SmallVec::<[_; 8]>::new();
        while self.in_flight.len() < MAX_IN_FLIGHT
            && let Some(mut transfer) = self
                .journal_transfers
                .pop_front()
                .or_else(|| self.other_transfers.pop(self.build_flow_filter(now)))
        {
            self.data_write_count += usize::from(transfer.get_class() == TransferClass::DataWrite);
            self.read_count += usize::from(!transfer.transfer.is_write());
            self.cost_in_flight += transfer.get_cost();
            let has_later_sync = transfer.request.flush_ticket.is_some();
            let entry = build_entry(&transfer.file, &mut transfer.transfer, has_later_sync);
            let (is_durable, key) = (transfer.is_journal_write(), self.in_flight.insert(transfer));
            durable_keys.extend(is_durable.then_some(key));
            let entry = entry.user_data(key.data().as_ffi());
            // SAFETY: `in_flight` owns the entry's heap memory and file until its completion has
            // been reaped, and `drop` waits for that.
            unsafe { self.uring.source.0.submission().push(&entry) }
                .expect("the queue holds MAX_IN_FLIGHT entries");
        }
        let uring = &mut self.uring.source.0;
        if !uring.submission().is_empty()
            && let Err(error) = uring.submit()
        {
            tracing::debug!(%error, "io_uring_enter failed; retrying");
        }
        // The device works meanwhile. A file that is deleted after this check is lost like one that is
        // deleted after the write.
        for key in durable_keys {
            let RingTransfer { request, file, name_error, .. } = &mut self.in_flight[key];
            *name_error = request.check_name(file).err();
        }
    }

    fn reap_completions(&mut self) {
        for entry in self.uring.source.0.completion() {
            let transfer = self.in_flight.remove(KeyData::from_ffi(entry.user_data()).into());
            let transfer = transfer.expect("each entry completes once");
            self.cost_in_flight -= transfer.get_cost();
            self.data_write_count -= usize::from(transfer.get_class() == TransferClass::DataWrite);
            self.read_count -= usize::from(!transfer.transfer.is_write());
            transfer.handle_result(entry.result());
        }
    }

    fn queue_transfer(&mut self, now: Instant, message: RingTransfer) {
        if message.is_journal_write() {
            return self.journal_transfers.push_back(message);
        }
        let (flow, cost) = ((message.request.volume, message.get_class()), message.get_cost());
        if self.last_volume.replace(flow.0) != Some(flow.0) {
            self.shared_until = now + SHARING_DURATION;
        }
        self.other_transfers.push(flow, message, cost);
    }
}

impl Task for RingTask {
    type Message = RingMessage;

    fn handle_message(&mut self, now: Instant, message: RingMessage) {
        match message {
            RingMessage::Transfer(transfer) => self.queue_transfer(now, transfer),
            RingMessage::Runs(request, file, write) => {
                for (part, run) in request.split_runs(&write) {
                    self.queue_transfer(now, RingTransfer::new(part, file.clone(), run));
                }
            }
        }
    }

    fn run_turn(&mut self) -> Turn {
        let now = Instant::now();
        self.reap_completions();
        self.submit_transfers(now);
        self.reap_completions();
        let has_waiting = !self.journal_transfers.is_empty()
            || self.other_transfers.has_request(self.build_flow_filter(now));
        if !self.uring.source.0.submission().is_empty() {
            Turn::Wait(Some(Instant::now() + SUBMIT_RETRY_DELAY))
        } else if has_waiting && self.in_flight.len() < MAX_IN_FLIGHT {
            Turn::Yield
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

#[cfg(test)]
mod tests {
    use pipevol_files::DirectoryHandle;
    use pipevol_store::disk::FileId;
    use smallvec::smallvec;

    use super::*;

    /// `rw_flags` is at byte 28 of the kernel's `io_uring_sqe`.
    const RW_FLAGS_WORD_INDEX: usize = 7;

    /// No sync follows a journal write, so only a power loss would show a missing flag.
    #[test]
    fn only_a_durable_write_is_submitted_with_rwf_dsync() {
        let directory = tempfile::tempdir().unwrap();
        let handle = DirectoryHandle::open(directory.path()).unwrap();
        let file = OpenFile::open(&handle, "journal", true, false).unwrap();
        let get_flags = |mut transfer| {
            let entry = build_entry(&file, &mut transfer, false);
            // SAFETY: an entry is a `repr(C)` wrapper of a zero-initialized `io_uring_sqe`.
            let words = unsafe { std::mem::transmute::<squeue::Entry, [u32; 16]>(entry) };
            ReadWriteFlags::from_bits_retain(words[RW_FLAGS_WORD_INDEX])
        };
        let id = FileId { kind: FileKind::Journal, number: 0 };
        let buffers = smallvec![Bytes::from_static(b"frame")];
        let durable_write = Transfer::for_durable_write(id, 0, buffers.clone());
        assert_eq!(get_flags(durable_write), ReadWriteFlags::DSYNC);
        assert_eq!(get_flags(Transfer::for_write(id, 0, buffers)), ReadWriteFlags::empty());
    }
}
