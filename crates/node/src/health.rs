//! HTTP health endpoints of a controller or replica daemon.

use std::convert::Infallible;
use std::future::{poll_fn, ready};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use pipevol_api::NodeAgent;
use pipevol_io::HandshakeSet;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

const MAX_CONNECTIONS: usize = 64;
const MAX_HEADER_BYTES: usize = 8 << 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Debug, thiserror::Error)]
#[error("cannot listen on health_listen address {address}: {cause}")]
pub struct HealthListenError {
    address: SocketAddr,
    cause: io::Error,
}

/// Serves on `address`, if there is one, until the result is dropped.
pub async fn start_health_server(
    address: Option<SocketAddr>,
    agent: &NodeAgent,
) -> Result<JoinSet<Infallible>, HealthListenError> {
    let mut server = JoinSet::new();
    if let Some(address) = address {
        let listener = TcpListener::bind(address).await;
        let listener = listener.map_err(|cause| HealthListenError { address, cause })?;
        server.spawn(accept_probes(listener, agent.clone()));
    }
    Ok(server)
}

async fn accept_probes(listener: TcpListener, agent: NodeAgent) -> Infallible {
    let mut connections = HandshakeSet::new(MAX_CONNECTIONS);
    loop {
        tokio::select! {
            accepted = listener.accept() => match accepted {
                Ok((stream, _)) => connections.start_handshake(answer_probe(stream, agent.clone())),
                Err(_) => tokio::time::sleep(ACCEPT_RETRY_DELAY).await,
            },
            () = poll_fn(|context| connections.poll_completed(context)) => {}
        }
    }
}

async fn answer_probe(stream: TcpStream, agent: NodeAgent) -> Option<()> {
    let service = service_fn(|request| {
        let (status, text) = match request.uri().path() {
            "/health/live" => (StatusCode::OK, "live"),
            "/health/registered" if agent.is_registered() => (StatusCode::OK, "registered"),
            "/health/registered" => (StatusCode::SERVICE_UNAVAILABLE, "no manager answers"),
            _ => (StatusCode::NOT_FOUND, "expected /health/live or /health/registered"),
        };
        ready(Response::builder().status(status).body(format!("{text}\n")))
    });
    let mut builder = http1::Builder::new();
    builder.keep_alive(false).max_buf_size(MAX_HEADER_BYTES);
    let connection = builder.serve_connection(TokioIo::new(stream), service);
    tokio::time::timeout(REQUEST_TIMEOUT, connection).await.ok()?.ok()
}
