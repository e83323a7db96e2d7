//! A buffered byte stream on an event loop.

use std::io;
use std::os::fd::BorrowedFd;
use std::time::Instant;

use mio::Interest;

use super::{ReceiveBuffer, SendQueue, Stream, count_unacknowledged_bytes};
use crate::{Context, Registration};

/// In each turn, the owning task calls `receive` once, parses `input`, fills `output` and calls
/// `flush`. It then yields if `is_readable`. To pause reading, it neither receives nor yields.
pub struct Connection {
    pub input: ReceiveBuffer,
    pub output: SendQueue,
    stream: Registration<Stream>,
    /// A Unix socket reports that it is writable whenever its peer reads, so a permanent write interest
    /// would cost one wake-up for each reply.
    interest: Interest,
    has_read_events: bool,
}

impl Connection {
    pub fn new(context: &Context, stream: Stream) -> io::Result<Self> {
        Ok(Self {
            input: ReceiveBuffer::default(),
            output: SendQueue::default(),
            stream: context.register_source(stream, Interest::READABLE)?,
            interest: Interest::READABLE,
            has_read_events: true,
        })
    }

    pub(super) fn move_to_task(&mut self, context: &Context) -> io::Result<()> {
        self.stream.move_to_task(context)
    }

    /// Whether `send_batch` would make a system call.
    pub(super) fn can_send(&self) -> bool {
        self.output.queued_bytes() > 0 && self.stream.is_writable()
    }

    /// Whether an event or an incomplete read has shown that there may be input.
    pub fn is_readable(&self) -> bool {
        self.stream.is_readable()
    }

    /// Another process can continue the connection with this socket, `input` and `output`.
    pub fn get_plaintext_socket(&self) -> Option<BorrowedFd<'_>> {
        self.stream.source.get_plaintext_socket()
    }

    pub fn tracks_acknowledgements(&self) -> bool {
        self.stream.source.tracks_acknowledgements()
    }

    /// Returns the start of the latest send of which the peer's kernel has acknowledged a byte. The
    /// peer had not closed its socket then.
    pub fn find_acknowledged_send(&mut self) -> Option<Instant> {
        self.stream.source.find_acknowledged_send()
    }

    /// The size of the kernel's send queue, or 0 if that is unknown. A Unix socket includes its overhead.
    pub fn count_undelivered_bytes(&self) -> u64 {
        count_unacknowledged_bytes(&self.stream.source).unwrap_or(0)
    }

    /// Makes at most one bounded read into `input`, and returns its length. The end of the stream
    /// is an `UnexpectedEof` error.
    pub fn receive(&mut self) -> io::Result<usize> {
        if !self.has_read_events {
            self.stream.set_readable();
        }
        if !self.is_readable() {
            return Ok(0);
        }
        let transfer = self.input.receive_from(&mut self.stream.source)?;
        if transfer.is_exhausted {
            self.stream.clear_readable();
        }
        Ok(transfer.byte_count)
    }

    /// Sends `output` until the socket is full. The task gets a turn when the rest can be sent.
    pub fn flush(&mut self) -> io::Result<()> {
        while self.send_batch()? {}
        Ok(())
    }

    /// Ends the stream to the peer, with a TLS `close_notify` if the socket has space for it.
    /// `output` must be empty.
    pub fn shut_down_output(&mut self) -> io::Result<()> {
        self.stream.source.shut_down_output()
    }

    /// Makes at most one bounded write, and returns whether another could follow at once.
    pub fn send_batch(&mut self) -> io::Result<bool> {
        if self.output.queued_bytes() > 0
            && self.stream.is_writable()
            && self.output.send_to(&mut self.stream.source)?.is_exhausted
        {
            self.stream.clear_writable();
        }
        self.update_interest()?;
        Ok(self.stream.is_writable() && self.output.queued_bytes() > 0)
    }

    /// Without read events, input gives the task no turn, and each `receive` makes a system call.
    /// Enabling them reports the input that has arrived meanwhile.
    pub fn set_read_events(&mut self, is_enabled: bool) -> io::Result<()> {
        self.has_read_events = is_enabled;
        self.update_interest()
    }

    fn update_interest(&mut self) -> io::Result<()> {
        // An `Interest` cannot be empty. Urgent data would only cause a spurious turn.
        let input = if self.has_read_events { Interest::READABLE } else { Interest::PRIORITY };
        let interest = if self.stream.is_writable() { input } else { input | Interest::WRITABLE };
        if std::mem::replace(&mut self.interest, interest) != interest {
            self.stream.set_interest(interest)?;
        }
        Ok(())
    }
}
