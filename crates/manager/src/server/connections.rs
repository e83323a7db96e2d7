//! Accepts connections, and bounds what peers without a credential can hold.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};

use super::Server;

/// A node keeps two connections, and a controller one more for each concurrent commit.
const MAX_CONNECTIONS: usize = 32_768;
/// Beyond this count, each new connection closes the oldest one that has shown no credential.
const MAX_UNAUTHENTICATED_CONNECTIONS: usize = 256;
const MAX_HEADER_BYTES: usize = 64 << 10;
/// Also limits the idle time between requests.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Every request carries its connection's `Peer` as an extension.
pub struct Peer {
    pub address: SocketAddr,
    pub is_authenticated: AtomicBool,
}

impl Server {
    /// Dropping the future closes all connections.
    pub async fn serve_connections(self, listener: TcpListener) -> Infallible {
        let router = self.build_router();
        let mut tasks = JoinSet::new();
        let mut unauthenticated = VecDeque::<(Arc<Peer>, AbortHandle)>::new();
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
            unauthenticated.retain(|(peer, task)| {
                !peer.is_authenticated.load(Ordering::Relaxed) && !task.is_finished()
            });
            if unauthenticated.len() >= MAX_UNAUTHENTICATED_CONNECTIONS {
                unauthenticated.pop_front().inspect(|(_, task)| task.abort());
            }
            if tasks.len() < MAX_CONNECTIONS {
                let peer = Arc::new(Peer { address, is_authenticated: AtomicBool::new(false) });
                let task = tasks.spawn(serve_connection(stream, peer.clone(), router.clone()));
                unauthenticated.push_back((peer, task));
            }
        }
    }
}

async fn serve_connection(
    stream: TcpStream,
    peer: Arc<Peer>,
    router: Router,
) -> std::io::Result<()> {
    stream.set_nodelay(true)?;
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request| {
        request.extensions_mut().insert(peer.clone());
        router.call(request)
    });
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_HEADER_BYTES);
    builder.serve_connection(TokioIo::new(stream), service).await.map_err(std::io::Error::other)
}
