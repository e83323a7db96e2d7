//! Signals a client without ever blocking.
//!
//! On an eventfd, `write` blocks while the counter is at its maximum, and the client controls both the counter and
//! `O_NONBLOCK`. The completion of a Linux AIO request adds to the counter without waiting, so this
//! module submits an empty read. The kernel also refuses any descriptor that is not an eventfd.

#![allow(unsafe_code)]

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use rustix::io::{Errno, ioctl_fionread};
use rustix::net::sockopt::{socket_acceptconn, socket_domain, socket_type};
use rustix::net::{AddressFamily, SendFlags, Shutdown, SocketType, send, shutdown};

const IOCB_FLAG_RESFD: u32 = 1;
/// Completion events are discarded in batches of this size.
const EVENT_COUNT: usize = 64;

thread_local! {
    static CONTEXT: RefCell<Option<AioContext>> = const { RefCell::new(None) };
}

/// The descriptor through which a queue sends interrupts, or reports its failure.
pub(super) enum Notifier {
    Eventfd(File),
    /// User-mode Linux passes one end of a socket pair.
    UnixStream(File),
}

impl Notifier {
    /// Refuses a pipe, because its writer waits for a lock that the client can hold during a splice.
    pub fn new(file: File) -> io::Result<Self> {
        let is_unix_stream = socket_domain(&file) == Ok(AddressFamily::UNIX)
            && socket_type(&file)? == SocketType::STREAM
            && !socket_acceptconn(&file)?;
        if !is_unix_stream {
            return check_eventfd(&file).map(|()| Self::Eventfd(file));
        }
        // Closing the socket would close each descriptor in its receive queue, which can block.
        shutdown(&file, Shutdown::Read)?;
        match ioctl_fionread(&file)? {
            0 => Ok(Self::UnixStream(file)),
            byte_count => Err(io::Error::other(format!(
                "a queue's notification socket must be empty, but has byte_count={byte_count}"
            ))),
        }
    }

    pub fn get_file(&self) -> &File {
        let (Self::Eventfd(file) | Self::UnixStream(file)) = self;
        file
    }

    pub fn send_signal(&self) -> io::Result<()> {
        match self {
            Self::Eventfd(eventfd) => signal_eventfd(eventfd),
            Self::UnixStream(socket) => {
                match send(socket, &1_u64.to_ne_bytes(), SendFlags::DONTWAIT | SendFlags::NOSIGNAL)
                {
                    // The client has signals to read, or has closed its end.
                    Ok(_) | Err(Errno::AGAIN | Errno::PIPE) => Ok(()),
                    Err(error) => Err(error.into()),
                }
            }
        }
    }
}

/// The thread of a queue polls and closes `file`, and either could block on another kind of file. So
/// could `fstat`.
pub(super) fn check_eventfd(file: &File) -> io::Result<()> {
    let target = std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
    match target.as_os_str() == "anon_inode:[eventfd]" {
        true => Ok(()),
        false => Err(io::Error::other(format!("a queue needs an eventfd, but got {target:?}"))),
    }
}

fn signal_eventfd(eventfd: &File) -> io::Result<()> {
    CONTEXT.with_borrow_mut(|context| match context {
        Some(context) => context.submit_empty_read(eventfd),
        None => context.insert(AioContext::new()?).submit_empty_read(eventfd),
    })
}

/// `struct iocb` of `linux/aio_abi.h`. Its default is a read of 0 bytes.
#[repr(C)]
#[derive(Default)]
struct ControlBlock {
    data: u64,
    key_and_read_flags: u64,
    opcode: u16,
    priority: i16,
    descriptor: i32,
    buffer: u64,
    length: u64,
    offset: i64,
    reserved: u64,
    flags: u32,
    eventfd: i32,
}

struct AioContext {
    id: libc::c_ulong,
    null_device: File,
    event_count: usize,
}

impl AioContext {
    fn new() -> io::Result<Self> {
        let (null_device, mut id) = (File::open("/dev/null")?, 0 as libc::c_ulong);
        // SAFETY: `io_setup` writes one `aio_context_t`.
        check_result(unsafe { libc::syscall(libc::SYS_io_setup, EVENT_COUNT, &raw mut id) })?;
        Ok(Self { id, null_device, event_count: 0 })
    }

    fn submit_empty_read(&mut self, eventfd: &File) -> io::Result<()> {
        if self.event_count == EVENT_COUNT {
            self.discard_events()?;
        }
        let mut request = ControlBlock {
            descriptor: self.null_device.as_raw_fd(),
            flags: IOCB_FLAG_RESFD,
            eventfd: eventfd.as_raw_fd(),
            ..ControlBlock::default()
        };
        let requests = [&raw mut request];
        // SAFETY: `request` outlives the call, and refers to no buffer.
        self.event_count += check_result(unsafe {
            libc::syscall(libc::SYS_io_submit, self.id, requests.len(), requests.as_ptr())
        })?;
        Ok(())
    }

    fn discard_events(&mut self) -> io::Result<()> {
        let mut events = [[0_u64; 4]; EVENT_COUNT];
        let (events, timeout) = (events.as_mut_ptr(), std::ptr::null::<libc::timespec>());
        // SAFETY: `events` has the size of `EVENT_COUNT` times `struct io_event`.
        self.event_count -= check_result(unsafe {
            libc::syscall(libc::SYS_io_getevents, self.id, 0_usize, EVENT_COUNT, events, timeout)
        })?;
        Ok(())
    }
}

impl Drop for AioContext {
    fn drop(&mut self) {
        // SAFETY: `io_setup` returned `id`, and nothing uses it afterwards.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.id) };
    }
}

fn check_result(result: libc::c_long) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}
