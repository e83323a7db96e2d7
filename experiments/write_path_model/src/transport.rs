//! Polling, receive buffers and the link format.
//!
//! A frame is a length and then, encrypted: the blocks, an address and a checksum for each, and a trailer.
//! A reply is the held batch, the durable batch, a length and read data. All integers have 8 bytes.

use std::net::TcpStream;
use std::os::fd::{AsRawFd, RawFd};
use std::time::Instant;

use aws_lc_rs::aead::{AES_128_GCM, LessSafeKey, Nonce, UnboundKey};

/// The block count, the batch, the batch to flush, and the first block and block count to read.
pub const TRAILER_BYTES: usize = 40;
pub const REPLY_BYTES: usize = 24;
pub const RECORD_BYTES: usize = 16;

/// BBR paces a link below the rate at which it could clear a backlog, so Reno replaces it, as in pipevol.
pub fn configure_link(socket: &TcpStream) -> std::io::Result<()> {
    // SAFETY: the name is valid for its length.
    unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::SOL_TCP,
            libc::TCP_CONGESTION,
            c"reno".as_ptr().cast(),
            4,
        )
    };
    socket.set_nodelay(true)
}

pub fn create_key() -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[7; 16]).unwrap())
}

pub fn create_nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}

pub fn decode_integers<const N: usize>(bytes: &[u8]) -> [u64; N] {
    std::array::from_fn(|index| u64::from_be_bytes(bytes[8 * index..][..8].try_into().unwrap()))
}

pub fn append_integers(buffer: &mut Vec<u8>, values: &[u64]) {
    values.iter().for_each(|value| buffer.extend(value.to_be_bytes()));
}

pub struct ReceiveBuffer {
    bytes: Vec<u8>,
    start: usize,
    end: usize,
}

impl ReceiveBuffer {
    pub fn new() -> Self {
        Self { bytes: vec![0; 8 << 20], start: 0, end: 0 }
    }

    /// Never blocks. Returns false at the end of the stream.
    pub fn receive_from(&mut self, socket: &impl AsRawFd) -> bool {
        if self.start > 0 {
            self.bytes.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
        }
        let spare = &mut self.bytes[self.end..][..512 << 10];
        // SAFETY: `spare` is valid for its length.
        let count = unsafe {
            libc::recv(
                socket.as_raw_fd(),
                spare.as_mut_ptr().cast(),
                spare.len(),
                libc::MSG_DONTWAIT,
            )
        };
        self.end += count.max(0) as usize;
        count != 0
    }

    pub fn get_unread(&self) -> &[u8] {
        &self.bytes[self.start..self.end]
    }

    pub fn take_bytes(&mut self, length: usize) -> Option<&mut [u8]> {
        let start = self.start;
        (start + length <= self.end).then(|| {
            self.start += length;
            &mut self.bytes[start..][..length]
        })
    }
}

pub struct Poller(RawFd);

impl Poller {
    pub fn new() -> Self {
        // SAFETY: the call takes only an integer.
        Self(unsafe { libc::epoll_create1(0) })
    }

    pub fn add_source(&self, source: &impl AsRawFd, token: usize) {
        self.control_source(libc::EPOLL_CTL_ADD, source, token, true);
    }

    pub fn set_enabled(&self, source: &impl AsRawFd, token: usize, is_enabled: bool) {
        self.control_source(libc::EPOLL_CTL_MOD, source, token, is_enabled);
    }

    fn control_source(
        &self,
        operation: i32,
        source: &impl AsRawFd,
        token: usize,
        is_enabled: bool,
    ) {
        let events = if is_enabled { libc::EPOLLIN as u32 } else { 0 };
        let mut event = libc::epoll_event { events, u64: token as u64 };
        // SAFETY: `event` outlives the call.
        assert_eq!(
            unsafe { libc::epoll_ctl(self.0, operation, source.as_raw_fd(), &mut event) },
            0
        );
    }

    pub fn wait_for_tokens(&self, deadline: Option<Instant>) -> Vec<usize> {
        let timeout = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
        let tv_nsec = timeout.map_or(999_999_999, |timeout| timeout.subsec_nanos().into());
        let timeout = libc::timespec { tv_sec: 0, tv_nsec };
        let mut events = [libc::epoll_event { events: 0, u64: 0 }; 64];
        // SAFETY: `events` has 64 entries, and both pointers outlive the call.
        let count = unsafe {
            libc::syscall(
                libc::SYS_epoll_pwait2,
                self.0,
                events.as_mut_ptr(),
                64,
                &timeout,
                0usize,
                0usize,
            )
        };
        events[..count.max(0) as usize].iter().map(|event| event.u64 as usize).collect()
    }
}
