//! Accepts links on Tokio, off the data path.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pipevol_protocol::{Message, Request};
use rustls::ServerConfig;
use tokio::net::{TcpListener, TcpStream};

use super::HandshakeSet;
use super::handshake::{AcceptedLink, HandshakeError, accept_stream};
use super::stream::create_link_socket;

const MAX_PENDING_HANDSHAKES: usize = 512;
/// After a restart, every shard of every volume on the node connects at once.
const LISTEN_BACKLOG: u32 = 4096;
/// Avoids a busy loop while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// `M` is the type of a link's first message.
pub struct LinkListener<M = Request> {
    listener: TcpListener,
    tls: Arc<ServerConfig>,
    encrypts_loopback: bool,
    handshakes: HandshakeSet<AcceptedLink<M>>,
}

impl<M: Message> LinkListener<M> {
    /// Must be called within a Tokio runtime.
    pub fn bind(
        address: SocketAddr,
        tls: Arc<ServerConfig>,
        encrypts_loopback: bool,
    ) -> io::Result<Self> {
        let socket = create_link_socket(address)?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let listener = socket.listen(LISTEN_BACKLOG)?;
        let handshakes = HandshakeSet::new(MAX_PENDING_HANDSHAKES);
        Ok(Self { listener, tls, encrypts_loopback, handshakes })
    }

    pub fn get_address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Cancelling it loses no link.
    pub async fn accept_link(&mut self) -> AcceptedLink<M> {
        loop {
            tokio::select! {
                biased;
                link = std::future::poll_fn(|context| self.handshakes.poll_completed(context)) => {
                    return link;
                }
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

    fn start_handshake(&mut self, socket: TcpStream, peer: SocketAddr) {
        let handshake = accept_stream(socket, self.tls.clone(), self.encrypts_loopback);
        self.handshakes.start_handshake(async move {
            let log_error = |error: &HandshakeError| match error {
                // Health checks connect and close.
                HandshakeError::Io(cause) if cause.kind() != io::ErrorKind::InvalidData => {
                    tracing::debug!(%peer, %error, "link handshake failed");
                }
                _ => tracing::warn!(%peer, %error, "refused a link"),
            };
            handshake.await.inspect_err(log_error).ok()
        });
    }
}
