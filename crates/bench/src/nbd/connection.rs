//! The transmission phase. One system call sends all queued requests, and one receives all replies.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use pipevol_frontend::nbd::wire::{self, RequestHeader, SimpleReplyHeader};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags, recv, send};
use slotmap::{DefaultKey, Key, KeyData, SlotMap};
use zerocopy::{FromBytes, IntoBytes};

use super::byte_queue::ByteQueue;
use super::handshake::open_export;
use super::tls::TlsSession;
use super::uri::parse_uri;
use crate::{ClientError, Command, CommandKind, Completion, Export, Transport};

const MIN_RECEIVE_BYTES: usize = 256 << 10;
const REPLY_HEADER_BYTES: usize = size_of::<SimpleReplyHeader>();

pub(crate) struct NbdConnection<T> {
    socket: OwnedFd,
    tls: Option<Box<TlsSession>>,
    export: Export,
    /// The cookie is the key, whose generation exposes a duplicate reply.
    outstanding: SlotMap<DefaultKey, (Command, T)>,
    output: ByteQueue,
    input: ByteQueue,
}

impl<T> NbdConnection<T> {
    pub fn connect(uri: &str, timeout: Duration) -> Result<Self, ClientError> {
        let uri = parse_uri(uri).ok_or_else(|| ClientError::InvalidUri(uri.into()))?;
        let mut tls = uri.tls.map(TlsSession::new).transpose()?;
        let (socket, export) =
            open_export(uri.endpoint, &uri.export_name, tls.as_deref_mut(), timeout)?;
        let (outstanding, output, input) = Default::default();
        Ok(Self { socket, tls, export, outstanding, output, input })
    }

    fn queue_header(&mut self, header: RequestHeader) {
        self.output.append_space(size_of_val(&header)).copy_from_slice(header.as_bytes());
    }

    /// Returns whether any output remains.
    fn send_output(&mut self) -> io::Result<bool> {
        let Some(tls) = &mut self.tls else { return send_bytes(&self.socket, &mut self.output) };
        loop {
            let is_blocked = send_bytes(&self.socket, &mut tls.encrypted_output)?;
            if is_blocked || self.output.is_empty() {
                return Ok(is_blocked);
            }
            tls.encrypt_bytes(&mut self.output)?;
        }
    }

    fn receive_input(&mut self) -> Result<(), ClientError> {
        let Some(tls) = &mut self.tls else { return receive_bytes(&self.socket, &mut self.input) };
        receive_bytes(&self.socket, &mut tls.encrypted_input)?;
        tls.decrypt_bytes(&mut self.input)
    }

    fn wait_for_progress(
        &mut self,
        has_output: bool,
        timeout: Duration,
    ) -> Result<(), ClientError> {
        let mut events = PollFlags::IN;
        events.set(PollFlags::OUT, has_output);
        let mut descriptors = [PollFd::new(&self.socket, events)];
        let result = poll(&mut descriptors, timeout.try_into().ok().as_ref());
        result.map(drop).or_else(ignore_transient)?;
        if descriptors[0].revents().intersects(!PollFlags::OUT) {
            self.receive_input()?;
        }
        Ok(())
    }

    fn send_disconnect(&mut self) -> io::Result<()> {
        self.queue_header(RequestHeader::new(wire::CMD_DISC, 0, 0, 0, 0));
        self.send_output()?;
        if let Some(tls) = &mut self.tls {
            tls.queue_close_notify()?;
            send_bytes(&self.socket, &mut tls.encrypted_output)?;
        }
        Ok(())
    }
}

/// Returns whether any bytes remain in `output`.
fn send_bytes(socket: &OwnedFd, output: &mut ByteQueue) -> io::Result<bool> {
    if output.is_empty() {
        return Ok(false);
    }
    match send(socket, output.get_bytes(), SendFlags::DONTWAIT | SendFlags::NOSIGNAL) {
        Ok(length) => _ = output.take_bytes(length),
        // Replies may still be readable. The receive path reports the close after them.
        Err(Errno::PIPE) => {}
        Err(errno) => ignore_transient(errno)?,
    }
    Ok(!output.is_empty())
}

fn receive_bytes(socket: &OwnedFd, input: &mut ByteQueue) -> Result<(), ClientError> {
    match recv(socket, input.reserve_space(MIN_RECEIVE_BYTES), RecvFlags::DONTWAIT) {
        Ok((0, _)) | Err(Errno::CONNRESET) => return Err(ClientError::Closed),
        Ok((length, _)) => input.commit_space(length),
        Err(errno) => ignore_transient(errno)?,
    }
    Ok(())
}

fn ignore_transient(errno: Errno) -> io::Result<()> {
    if matches!(errno, Errno::AGAIN | Errno::INTR) { Ok(()) } else { Err(errno.into()) }
}

impl<T: Send> Transport<T> for NbdConnection<T> {
    fn get_export(&self) -> Export {
        self.export
    }

    fn get_outstanding_count(&self) -> usize {
        self.outstanding.len()
    }

    fn get_socket(&self) -> Option<BorrowedFd<'_>> {
        Some(self.socket.as_fd())
    }

    fn get_unsent_bytes(&self) -> usize {
        self.output.get_bytes().len()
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
        let has_output = self.send_output()?;
        self.wait_for_progress(has_output, timeout)
    }

    fn drain_output(&mut self, timeout: Duration) -> Result<(), ClientError> {
        let has_output = self.send_output()?;
        self.wait_for_progress(has_output, if has_output { timeout } else { Duration::ZERO })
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
        let data = &self.input.take_bytes(REPLY_HEADER_BYTES + length)[REPLY_HEADER_BYTES..];
        let result =
            if errno == 0 { Ok(data) } else { Err(ClientError::Failed { command, errno }) };
        Ok(self.outstanding.remove(key).map(|(_, context)| Completion { command, context, result }))
    }
}

impl<T> Drop for NbdConnection<T> {
    fn drop(&mut self) {
        if self.outstanding.is_empty() {
            // The socket closes whether or not the server receives the request.
            let _ = self.send_disconnect();
        }
    }
}
