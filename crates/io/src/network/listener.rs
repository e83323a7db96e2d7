//! Accepts links on Tokio, off the data path.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use pipevol_protocol::{FRAME_HEADER_SIZE, Frame, FrameError, Request, parse_frame_length};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::{AbortHandle, JoinSet};

use super::Stream;
use super::handshake::{HandshakeError, LinkCredentials, require_loopback, run_with_timeout};

/// One more connection closes the oldest pending one, so idle sockets cannot lock controllers out.
const MAX_PENDING_HANDSHAKES: usize = 512;
/// After a restart, every shard of every volume on the node connects at once.
const LISTEN_BACKLOG: u32 = 4096;
const MAX_FIRST_FRAME_BYTES: usize = 4096;
/// Avoids a busy loop while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub struct LinkListener {
    listener: TcpListener,
    credentials: LinkCredentials,
    handshakes: JoinSet<Option<(Stream, Frame<Request>)>>,
    /// Oldest first.
    pending: VecDeque<AbortHandle>,
}

impl LinkListener {
    /// Must be called within a Tokio runtime.
    pub fn bind(address: SocketAddr, credentials: LinkCredentials) -> Result<Self, HandshakeError> {
        require_loopback(address)?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let listener = socket.listen(LISTEN_BACKLOG)?;
        Ok(Self { listener, credentials, handshakes: JoinSet::new(), pending: VecDeque::new() })
    }

    pub fn get_address(&self) -> std::io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Returns the next authenticated link with its first frame. Cancelling it loses no link.
    pub async fn accept_link(&mut self) -> (Stream, Frame<Request>) {
        loop {
            tokio::select! {
                biased;
                Some(result) = self.handshakes.join_next() => if let Ok(Some(link)) = result {
                    return link;
                },
                result = self.listener.accept() => match result {
                    Ok((socket, peer)) => self.start_handshake(socket, peer),
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a link");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
            }
        }
    }

    fn start_handshake(&mut self, mut socket: TcpStream, peer: SocketAddr) {
        self.pending.retain(|handshake| !handshake.is_finished());
        if self.pending.len() == MAX_PENDING_HANDSHAKES
            && let Some(oldest) = self.pending.pop_front()
        {
            oldest.abort();
        }
        let credentials = self.credentials.clone();
        let handshake = run_with_timeout(async move {
            credentials.authenticate_controller(&mut socket).await?;
            let frame = read_first_frame(&mut socket).await?;
            Ok((Stream::from_tcp(socket)?, frame))
        });
        self.pending.push_back(self.handshakes.spawn(async move {
            let log_error = |error: &HandshakeError| match error {
                // Health checks connect and close.
                HandshakeError::Io(_) => tracing::debug!(%peer, %error, "link handshake failed"),
                _ => tracing::warn!(%peer, %error, "refused a link"),
            };
            handshake.await.inspect_err(log_error).ok()
        }));
    }
}

/// Reads no byte past the frame, because the rest of the stream belongs to an event loop.
async fn read_first_frame(socket: &mut TcpStream) -> Result<Frame<Request>, HandshakeError> {
    let mut frame = vec![0; FRAME_HEADER_SIZE];
    socket.read_exact(&mut frame).await?;
    let frame_bytes = parse_frame_length(&frame)?.filter(|length| *length <= MAX_FIRST_FRAME_BYTES);
    frame.resize(frame_bytes.ok_or(FrameError::Length)?, 0);
    socket.read_exact(&mut frame[FRAME_HEADER_SIZE..]).await?;
    Ok(Frame::decode(frame.into())?)
}
