//! The transmission phase. One system call sends all queued requests, and one receives all replies.

use std::os::fd::OwnedFd;
use std::time::Duration;

use pipevol_frontend::nbd::wire::{self, RequestHeader, SimpleReplyHeader};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags, recv, send};
use slotmap::{DefaultKey, Key, KeyData, SlotMap};
use zerocopy::{FromBytes, IntoBytes};

use super::handshake::open_export;
use crate::{ClientError, Command, CommandKind, Completion, Export, Transport};

const MIN_RECEIVE_BYTES: usize = 256 << 10;
const REPLY_HEADER_BYTES: usize = size_of::<SimpleReplyHeader>();

/// A byte queue whose storage stays initialized, so that appending never clears memory first.
#[derive(Default)]
struct ByteQueue {
    storage: Vec<u8>,
    start: usize,
    end: usize,
}

impl ByteQueue {
    fn get_bytes(&self) -> &[u8] {
        &self.storage[self.start..self.end]
    }

    /// Returns the free space after the queued bytes, which is at least `length` bytes.
    fn reserve_space(&mut self, length: usize) -> &mut [u8] {
        let is_short = self.end + length > self.storage.len();
        if self.start > 0 && (self.start == self.end || is_short) {
            self.storage.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
        }
        if is_short {
            // The slack keeps the bytes that compaction moves to a fraction of those appended.
            self.storage.resize(self.storage.len().max(2 * (self.end + length)), 0);
        }
        &mut self.storage[self.end..]
    }

    fn append_space(&mut self, length: usize) -> &mut [u8] {
        self.reserve_space(length);
        self.end += length;
        &mut self.storage[self.end - length..self.end]
    }
}

pub(crate) struct NbdConnection<T> {
    socket: OwnedFd,
    export: Export,
    /// The cookie is the key, whose generation exposes a duplicate reply.
    outstanding: SlotMap<DefaultKey, (Command, T)>,
    output: ByteQueue,
    input: ByteQueue,
}

impl<T> NbdConnection<T> {
    pub fn connect(uri: &str, timeout: Duration) -> Result<Self, ClientError> {
        let (socket, export) = open_export(uri, timeout)?;
        let (outstanding, output, input) = Default::default();
        Ok(Self { socket, export, outstanding, output, input })
    }

    fn queue_header(&mut self, header: RequestHeader) {
        self.output.append_space(size_of_val(&header)).copy_from_slice(header.as_bytes());
    }

    fn send_output(&mut self) -> Result<(), ClientError> {
        if self.output.get_bytes().is_empty() {
            return Ok(());
        }
        let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
        match send(&self.socket, self.output.get_bytes(), flags) {
            Ok(length) => self.output.start += length,
            // Replies may still be readable. The receive path reports the close after them.
            Err(Errno::PIPE) => {}
            Err(errno) => ignore_transient(errno)?,
        }
        Ok(())
    }

    fn receive_input(&mut self) -> Result<(), ClientError> {
        match recv(&self.socket, self.input.reserve_space(MIN_RECEIVE_BYTES), RecvFlags::DONTWAIT) {
            Ok((0, _)) | Err(Errno::CONNRESET) => return Err(ClientError::Closed),
            Ok((length, _)) => self.input.end += length,
            Err(errno) => ignore_transient(errno)?,
        }
        Ok(())
    }
}

fn ignore_transient(errno: Errno) -> std::io::Result<()> {
    if matches!(errno, Errno::AGAIN | Errno::INTR) { Ok(()) } else { Err(errno.into()) }
}

impl<T: Send> Transport<T> for NbdConnection<T> {
    fn get_export(&self) -> Export {
        self.export
    }

    fn get_outstanding_count(&self) -> usize {
        self.outstanding.len()
    }

    fn submit_command(&mut self, command: Command, context: T) -> &mut [u8] {
        let (code, payload_length) = match command.kind {
            CommandKind::Read => (wire::CMD_READ, 0),
            CommandKind::Write => (wire::CMD_WRITE, command.length),
            CommandKind::Flush => (wire::CMD_FLUSH, 0),
            CommandKind::Trim => (wire::CMD_TRIM, 0),
            CommandKind::WriteZeroes => (wire::CMD_WRITE_ZEROES, 0),
        };
        let flags = if command.is_durable { wire::CMD_FLAG_FUA } else { 0 };
        let cookie = self.outstanding.insert((command, context)).data().as_ffi();
        self.queue_header(RequestHeader::new(code, flags, cookie, command.offset, command.length));
        self.output.append_space(payload_length as usize)
    }

    fn transfer_data(&mut self, timeout: Duration) -> Result<(), ClientError> {
        self.send_output()?;
        let mut events = PollFlags::IN;
        events.set(PollFlags::OUT, !self.output.get_bytes().is_empty());
        let mut descriptors = [PollFd::new(&self.socket, events)];
        let result = poll(&mut descriptors, timeout.try_into().ok().as_ref());
        result.map(drop).or_else(ignore_transient)?;
        if descriptors[0].revents().intersects(!PollFlags::OUT) {
            self.receive_input()?;
        }
        Ok(())
    }

    fn poll_completion(&mut self) -> Result<Option<Completion<'_, T>>, ClientError> {
        let Ok((header, rest)) = SimpleReplyHeader::read_from_prefix(self.input.get_bytes()) else {
            return Ok(None);
        };
        let key = KeyData::from_ffi(header.cookie.get()).into();
        let entry = self.outstanding.get(key).filter(|_| header.magic == wire::SIMPLE_REPLY_MAGIC);
        let Some(&(command, _)) = entry else {
            let message = format!("{header:?} answers no outstanding request");
            return Err(ClientError::Protocol(message));
        };
        let errno = header.error.get();
        let has_data = command.kind == CommandKind::Read && errno == 0;
        let length = if has_data { command.length as usize } else { 0 };
        if rest.len() < length {
            return Ok(None);
        }
        self.input.start += REPLY_HEADER_BYTES + length;
        let data = &self.input.storage[self.input.start - length..self.input.start];
        let result =
            if errno == 0 { Ok(data) } else { Err(ClientError::Failed { command, errno }) };
        Ok(self.outstanding.remove(key).map(|(_, context)| Completion { command, context, result }))
    }
}

impl<T> Drop for NbdConnection<T> {
    fn drop(&mut self) {
        if self.outstanding.is_empty() {
            self.queue_header(RequestHeader::new(wire::CMD_DISC, 0, 0, 0, 0));
            // The socket closes whether or not the server receives the request.
            let _ = self.send_output();
        }
    }
}
