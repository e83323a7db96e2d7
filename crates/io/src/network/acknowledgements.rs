//! Finds the latest send on a TCP socket that the peer's kernel has acknowledged.
//!
//! A closed socket answers new data with a reset (RFC 1122, section 4.2.2.13). An acknowledged byte
//! therefore proves that the peer's socket was open when that byte was sent.

#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Instant;

use rustix::ioctl::{Getter, Opcode, ioctl};

const MAX_SEND_COUNT: usize = 64;
/// Linux gives both requests the same number.
const SIOCOUTQ: Opcode = libc::TIOCOUTQ as Opcode;

/// Includes the bytes that the kernel has not transmitted yet. A reset does not change the count.
pub fn count_unacknowledged_bytes(socket: impl AsFd) -> io::Result<u64> {
    // SAFETY: `SIOCOUTQ` only writes one 32-bit integer.
    let byte_count = unsafe { ioctl(socket, Getter::<SIOCOUTQ, u32>::new()) }?;
    Ok(byte_count.into())
}

#[derive(Debug, Default)]
pub(super) struct AcknowledgementTracker {
    sent_bytes: u64,
    /// The offset of the first byte of each send, and an instant before that send. Oldest first.
    sends: VecDeque<(u64, Instant)>,
    acknowledged_send_time: Option<Instant>,
}

impl AcknowledgementTracker {
    pub fn record_send(&mut self, socket: BorrowedFd<'_>, started_at: Instant, byte_count: u64) {
        if byte_count == 0 {
            return;
        }
        if self.sends.len() == MAX_SEND_COUNT {
            self.find_acknowledged_send(socket);
            // The oldest sends stay, because they are acknowledged first.
            self.sends.truncate(MAX_SEND_COUNT - 1);
        }
        self.sends.push_back((self.sent_bytes, started_at));
        self.sent_bytes += byte_count;
    }

    pub fn find_acknowledged_send(&mut self, socket: BorrowedFd<'_>) -> Option<Instant> {
        if !self.sends.is_empty()
            && let Ok(unacknowledged_bytes) = count_unacknowledged_bytes(socket)
        {
            let end = self.sent_bytes.saturating_sub(unacknowledged_bytes);
            while let Some((_, started_at)) = self.sends.pop_front_if(|(offset, _)| *offset < end) {
                self.acknowledged_send_time = Some(started_at);
            }
        }
        self.acknowledged_send_time
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{Shutdown, TcpListener, TcpStream};

    use super::*;

    #[test]
    fn half_closed_peer_acknowledges_a_send_and_a_closed_one_does_not() {
        for (shutdown, is_acknowledged) in [(Shutdown::Write, true), (Shutdown::Both, false)] {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let peer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (mut socket, _) = listener.accept().unwrap();
            peer.shutdown(shutdown).unwrap();
            let (mut tracker, started_at) = (AcknowledgementTracker::default(), Instant::now());
            socket.write_all(&[0]).unwrap();
            tracker.record_send(socket.as_fd(), started_at, 1);
            while count_unacknowledged_bytes(&socket).unwrap() > 0
                && socket.take_error().unwrap().is_none()
            {
                std::thread::yield_now();
            }
            let expected = is_acknowledged.then_some(started_at);
            assert_eq!(tracker.find_acknowledged_send(socket.as_fd()), expected);
        }
    }
}
