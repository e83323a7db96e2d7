//! The only module that moves bytes through a data-path socket.

#![allow(unsafe_code)]

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::Instant;

use bytes::BytesMut;
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendAncillaryBuffer, SendFlags, sockopt};
use tokio::net::TcpSocket;

use super::acknowledgements::AcknowledgementTracker;
use super::tls_records::RecordLayer;

/// A connected TCP or Unix socket whose handshake is complete. It can move between threads.
///
/// Only the stream decides whether its socket is exhausted, so it is free to buffer or transform
/// the bytes.
#[derive(Debug)]
pub struct Stream {
    socket: Arc<OwnedFd>,
    /// Absent on a plaintext stream.
    tls: Option<Box<RecordLayer>>,
    acknowledgements: Option<Box<AcknowledgementTracker>>,
}

pub(super) struct SocketProgress {
    pub byte_count: usize,
    /// Another call would transfer nothing until the next readiness event.
    pub is_exhausted: bool,
}

impl SocketProgress {
    /// A short transfer on a stream socket proves exhaustion (see epoll(7)), which saves the call
    /// that would return `EAGAIN`.
    fn new(result: Result<usize, Errno>, requested_bytes: usize) -> io::Result<Self> {
        let byte_count = if result == Err(Errno::AGAIN) { 0 } else { result? };
        Ok(Self { byte_count, is_exhausted: byte_count < requested_bytes })
    }
}

impl Stream {
    pub fn from_tcp(socket: tokio::net::TcpStream) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        // Detects a peer that disappeared while the connection was idle.
        sockopt::set_socket_keepalive(&socket, true)?;
        sockopt::set_tcp_keepidle(&socket, std::time::Duration::from_secs(60))?;
        Ok(Self::new(socket.into_std()?.into()))
    }

    pub fn from_unix(socket: tokio::net::UnixStream) -> io::Result<Self> {
        Ok(Self::new(socket.into_std()?.into()))
    }

    /// `socket` must be that of a plaintext stream, as from [`super::Connection::get_plaintext_socket`].
    pub fn new(socket: OwnedFd) -> Self {
        Self { socket: socket.into(), tls: None, acknowledgements: None }
    }

    /// The socket closes when the stream and the result have both been dropped.
    pub fn share_socket(&self) -> Arc<OwnedFd> {
        self.socket.clone()
    }

    /// Enables [`super::Connection::find_acknowledged_send`]. Only for TCP.
    pub fn with_acknowledgement_tracking(self) -> Self {
        Self { acknowledgements: Some(Box::default()), ..self }
    }

    pub(super) fn get_plaintext_socket(&self) -> Option<BorrowedFd<'_>> {
        self.tls.is_none().then(|| self.socket.as_fd())
    }

    pub(super) fn tracks_acknowledgements(&self) -> bool {
        self.acknowledgements.is_some()
    }

    pub(super) fn find_acknowledged_send(&mut self) -> Option<Instant> {
        self.acknowledgements.as_mut()?.find_acknowledged_send(self.socket.as_fd())
    }

    pub(super) fn with_record_layer(self, records: Box<RecordLayer>) -> Self {
        Self { tls: Some(records), ..self }
    }

    /// Appends about `limit_bytes` at most to `buffer`. The limit must be positive and within the
    /// spare capacity. The end of the stream is an `UnexpectedEof` error.
    pub(super) fn receive(
        &mut self,
        buffer: &mut BytesMut,
        limit_bytes: usize,
    ) -> io::Result<SocketProgress> {
        match &mut self.tls {
            None => receive_bytes(self.socket.as_fd(), buffer, limit_bytes),
            Some(tls) => tls.receive(self.socket.as_fd(), buffer, limit_bytes),
        }
    }

    /// The next call must start with the bytes that this one does not count as sent.
    pub(super) fn send(&mut self, slices: &[IoSlice<'_>]) -> io::Result<SocketProgress> {
        let socket = self.socket.as_fd();
        let tracking = self.acknowledgements.as_mut().map(|tracker| (tracker, Instant::now()));
        let progress = match &mut self.tls {
            None => send_slices(socket, slices)?,
            Some(tls) => tls.send(socket, slices)?,
        };
        if let Some((tracker, started_at)) = tracking {
            let byte_count =
                self.tls.as_ref().map_or(progress.byte_count, |tls| tls.last_send_bytes);
            tracker.record_send(socket, started_at, byte_count as u64);
        }
        Ok(progress)
    }

    pub(super) fn shut_down_output(&mut self) -> io::Result<()> {
        self.tls.iter_mut().try_for_each(|tls| tls.send_close_notify(self.socket.as_fd()))?;
        Ok(rustix::net::shutdown(&self.socket, rustix::net::Shutdown::Write)?)
    }
}

/// A socket for links, with the host's congestion control unless that is BBR. BBR paces packets with
/// a timer, which costs a sixth of the peak write rate. Reno is built into every kernel.
pub(super) fn create_link_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if sockopt::tcp_congestion(&socket)?.starts_with("bbr") {
        // A host that does not allow Reno keeps BBR.
        let _ = sockopt::set_tcp_congestion(&socket, "reno");
    }
    Ok(socket)
}

pub(super) fn receive_bytes(
    socket: BorrowedFd<'_>,
    buffer: &mut BytesMut,
    limit_bytes: usize,
) -> io::Result<SocketProgress> {
    let spare = &mut buffer.spare_capacity_mut()[..limit_bytes];
    let result = rustix::net::recv(socket, spare, RecvFlags::DONTWAIT)
        .map(|((initialized, _), _)| initialized.len());
    if result == Ok(0) {
        return Err(create_closed_error());
    }
    let transfer = SocketProgress::new(result, limit_bytes)?;
    // SAFETY: `recv` initialized the first `byte_count` bytes of the spare capacity.
    unsafe { buffer.set_len(buffer.len() + transfer.byte_count) };
    Ok(transfer)
}

pub(super) fn send_slices(
    socket: BorrowedFd<'_>,
    slices: &[IoSlice<'_>],
) -> io::Result<SocketProgress> {
    let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
    let result = match slices {
        [slice] => rustix::net::send(socket, slice, flags),
        _ => rustix::net::sendmsg(socket, slices, &mut SendAncillaryBuffer::default(), flags),
    };
    SocketProgress::new(result, slices.iter().map(|slice| slice.len()).sum())
}

pub(super) fn create_closed_error() -> io::Error {
    io::Error::new(io::ErrorKind::UnexpectedEof, "connection closed by peer")
}

impl AsFd for Stream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
