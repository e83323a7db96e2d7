//! Accepts connections, and bounds what peers without a credential can hold.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use pipevol_api::{Claims, TlsCredential};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio_rustls::TlsAcceptor;

use super::Server;

/// A node keeps two connections, and a controller up to four more for commits.
const MAX_CONNECTIONS: usize = 32_768;
/// After the loss of a rack or of the leader, thousands of nodes and commits connect at once.
const LISTEN_BACKLOG: u32 = 4096;
/// A connection that has shown no credential is closed after this many later ones.
const MAX_UNAUTHENTICATED_CONNECTIONS: usize = LISTEN_BACKLOG as usize;
const MAX_HEADER_BYTES: usize = 16 << 10;
/// Also limits the idle time between requests.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
const TLS_HANDSHAKE_RECORD_TYPE: u8 = 22;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Every request carries its connection's `Peer` as an extension.
pub struct Peer {
    pub address: SocketAddr,
    pub transport: Transport,
    pub is_authenticated: Arc<AtomicBool>,
}

pub enum Transport {
    PlaintextLoopback,
    /// Has the claims of the client's certificate, if it sent one.
    Tls(Option<Claims>),
}

impl Peer {
    /// The names that a renewed certificate of this peer may have.
    pub fn list_tls_names(&self) -> Vec<String> {
        match &self.transport {
            Transport::Tls(Some(claims)) => claims.tls_names.clone(),
            _ => vec![self.address.ip().to_string()],
        }
    }
}

trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Socket for S {}

#[derive(Clone)]
struct Acceptor {
    router: Router,
    tls: TlsAcceptor,
    requires_tls: bool,
    open_requests: watch::Sender<()>,
}

pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

impl Server {
    /// Dropping the future closes all connections.
    pub async fn serve_connections(
        self,
        listener: TcpListener,
        credential: TlsCredential,
    ) -> Infallible {
        let tls = credential.build_api_server_config().into();
        let acceptor = Acceptor {
            requires_tls: self.config.require_tls,
            open_requests: self.open_requests.clone(),
            tls,
            router: self.build_router(),
        };
        let mut tasks = JoinSet::new();
        let mut newest = VecDeque::<(Arc<AtomicBool>, AbortHandle)>::new();
        loop {
            let (stream, address) = match listener.accept().await {
                Ok(connection) => connection,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an API connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            while tasks.try_join_next().is_some() {}
            if newest.len() >= MAX_UNAUTHENTICATED_CONNECTIONS
                && let Some((is_authenticated, task)) = newest.pop_front()
                && !is_authenticated.load(Ordering::Relaxed)
            {
                task.abort();
            }
            if tasks.len() < MAX_CONNECTIONS {
                let is_authenticated = Arc::new(AtomicBool::new(false));
                let served =
                    acceptor.clone().serve_connection(stream, address, is_authenticated.clone());
                newest.push_back((is_authenticated, tasks.spawn(served)));
            }
        }
    }
}

impl Acceptor {
    async fn serve_connection(
        self,
        stream: TcpStream,
        address: SocketAddr,
        is_authenticated: Arc<AtomicBool>,
    ) -> io::Result<()> {
        let negotiated = tokio::time::timeout(HEADER_TIMEOUT, self.negotiate_transport(stream));
        let (socket, transport) = negotiated.await?.inspect_err(|error| {
            tracing::debug!(%address, %error, "refused an API connection");
        })?;
        let peer = Arc::new(Peer { address, transport, is_authenticated });
        self.serve_requests(socket, peer).await
    }

    async fn negotiate_transport(
        &self,
        stream: TcpStream,
    ) -> io::Result<(Box<dyn Socket>, Transport)> {
        stream.set_nodelay(true)?;
        let mut first_byte = [0];
        stream.peek(&mut first_byte).await?;
        let is_loopback = stream.peer_addr()?.ip().to_canonical().is_loopback();
        if is_loopback && !self.requires_tls && first_byte != [TLS_HANDSHAKE_RECORD_TYPE] {
            return Ok((Box::new(stream), Transport::PlaintextLoopback));
        }
        let stream = self.tls.accept(stream).await?;
        let chain = stream.get_ref().1.peer_certificates();
        let claims = chain.and_then(|chain| Claims::from_certificate(chain.first()?));
        Ok((Box::new(stream), Transport::Tls(claims)))
    }

    async fn serve_requests(self, stream: Box<dyn Socket>, peer: Arc<Peer>) -> io::Result<()> {
        let router = TowerToHyperService::new(self.router);
        let service = service_fn(move |mut request| {
            request.extensions_mut().insert(peer.clone());
            let (response, open_request) = (router.call(request), self.open_requests.subscribe());
            async move {
                let _open_request = open_request;
                response.await
            }
        });
        let mut builder = http1::Builder::new();
        builder
            .timer(TokioTimer::new())
            .header_read_timeout(HEADER_TIMEOUT)
            .max_buf_size(MAX_HEADER_BYTES);
        builder.serve_connection(TokioIo::new(stream), service).await.map_err(io::Error::other)
    }
}
