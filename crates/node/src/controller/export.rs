//! The exports of one volume: accepts their connections and runs the handshakes.

use std::io;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use pipevol_api::{ExportReport, ExportSpec, ExportState, Frontend, VolumeAssignment};
use pipevol_frontend::nbd::{self, Handshake, HandshakeStep, Transmission};
use pipevol_frontend::vhost_user::StartedQueue;
use pipevol_io::Stream;
use pipevol_protocol::{View, VolumeId};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{Sleep, sleep, timeout};

use super::listener::{ClientSocket, Listener};
use super::vhost_server::VhostServer;

/// For each export. A connection counts from its accept until its last request has completed.
const MAX_CONNECTION_COUNT: usize = 64;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const BIND_RETRY_DELAY: Duration = Duration::from_millis(500);
/// A Unix socket does not grow its buffer, and the default holds only about 50 read replies.
const UNIX_SEND_BUFFER_BYTES: usize = 2 << 20;

pub struct NegotiatedClient {
    pub export: ExportSpec,
    pub transport: ClientTransport,
    pub permit: OwnedSemaphorePermit,
}

pub enum ClientTransport {
    Nbd(Stream, Transmission),
    VhostQueue(StartedQueue),
}

pub struct ExportSet {
    socket_dir: PathBuf,
    volume: VolumeId,
    volume_size_bytes: u64,
    exports: Vec<Export>,
}

impl ExportSet {
    pub fn new(socket_dir: PathBuf, volume: VolumeId) -> Self {
        Self { socket_dir, volume, volume_size_bytes: 0, exports: Vec::new() }
    }

    /// Closes every export that is not in `specs`, and abandons its handshakes.
    pub fn retain_exports(&mut self, specs: &[ExportSpec]) {
        self.exports.retain(|export| specs.contains(&export.spec));
    }

    pub fn open_exports(&mut self, assignment: &VolumeAssignment) {
        self.volume_size_bytes = assignment.spec.size_bytes;
        for spec in &assignment.exports {
            if self.exports.iter().all(|export| export.spec != *spec) {
                self.exports.push(Export::open(spec.clone(), self.build_socket_path(spec)));
            }
        }
        for server in self.exports.iter().filter_map(|export| export.vhost_server.as_ref()) {
            server.set_volume_size(self.volume_size_bytes);
        }
    }

    /// A socket path has at most 107 bytes, which ids fit better than names.
    fn build_socket_path(&self, spec: &ExportSpec) -> PathBuf {
        let extension = if spec.frontend == Frontend::Nbd { "nbd" } else { "blk" };
        self.socket_dir.join(match spec.view {
            View::Head => format!("{}.{extension}", self.volume),
            View::Snapshot(snapshot) => format!("{}-{snapshot}.{extension}", self.volume),
        })
    }

    /// Returns `None` if the state of an export changes first. Cancel safe.
    pub async fn wait_for_client(&mut self) -> Option<NegotiatedClient> {
        std::future::poll_fn(|context| {
            let poll_export =
                |export: &mut Export| export.poll_client(context, self.volume_size_bytes);
            self.exports.iter_mut().map(poll_export).find(Poll::is_ready).unwrap_or(Poll::Pending)
        })
        .await
    }

    pub fn list_reports(&self) -> Vec<ExportReport> {
        self.exports.iter().map(Export::build_report).collect()
    }
}

struct Export {
    spec: ExportSpec,
    socket_path: PathBuf,
    listener: Result<Listener, ListenerFailure>,
    permits: Arc<Semaphore>,
    handshakes: JoinSet<io::Result<NegotiatedClient>>,
    /// Takes the connections of a vhost-user-blk export, instead of `handshakes`.
    vhost_server: Option<VhostServer>,
}

struct ListenerFailure {
    reason: String,
    retry_timer: Pin<Box<Sleep>>,
}

impl From<String> for ListenerFailure {
    fn from(reason: String) -> Self {
        Self { reason, retry_timer: Box::pin(sleep(BIND_RETRY_DELAY)) }
    }
}

impl Export {
    fn open(spec: ExportSpec, socket_path: PathBuf) -> Self {
        let listener = bind_listener(&spec, &socket_path);
        let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
        let vhost_server =
            (spec.frontend == Frontend::VhostUserBlk).then(|| VhostServer::new(spec.clone()));
        let handshakes = JoinSet::new();
        let export = Self { spec, socket_path, listener, permits, handshakes, vhost_server };
        tracing::info!(state = ?export.build_report().state, "export added");
        export
    }

    fn build_report(&self) -> ExportReport {
        let state = match &self.listener {
            Ok(_) if self.vhost_server.is_some() => {
                ExportState::Listening { uri: self.socket_path.display().to_string() }
            }
            Ok(listener) => {
                ExportState::Listening { uri: listener.format_nbd_uri(&self.spec.name) }
            }
            Err(failure) => ExportState::Failed { reason: failure.reason.clone() },
        };
        ExportReport { id: self.spec.id, state }
    }

    fn poll_client(
        &mut self,
        context: &mut Context<'_>,
        volume_size_bytes: u64,
    ) -> Poll<Option<NegotiatedClient>> {
        if let Some(server) = &mut self.vhost_server
            && let Poll::Ready(client) = server.poll_started_queue(context)
        {
            return Poll::Ready(Some(client));
        }
        loop {
            while let Poll::Ready(Some(joined)) = self.handshakes.poll_join_next(context) {
                match joined.map_err(io::Error::other).flatten() {
                    Ok(client) => return Poll::Ready(Some(client)),
                    Err(error) => tracing::debug!(%error, "NBD handshake did not complete"),
                }
            }
            self.listener = match &mut self.listener {
                Ok(listener) => match std::task::ready!(listener.poll_accept(context)) {
                    Ok(socket) => {
                        self.start_handshake(socket, volume_size_bytes);
                        continue;
                    }
                    Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => continue,
                    Err(error) => Err(format!("cannot accept a connection: {error}").into()),
                },
                Err(failure) => {
                    std::task::ready!(failure.retry_timer.as_mut().poll(context));
                    bind_listener(&self.spec, &self.socket_path)
                }
            };
            return Poll::Ready(None);
        }
    }

    fn start_handshake(&mut self, socket: ClientSocket, volume_size_bytes: u64) {
        let Ok(permit) = self.permits.clone().try_acquire_owned() else {
            return tracing::debug!(
                "refused a client: the export has {MAX_CONNECTION_COUNT} connections"
            );
        };
        let socket = match (&mut self.vhost_server, socket) {
            (Some(server), ClientSocket::Unix(socket)) => {
                return server.add_connection(socket, permit);
            }
            (_, socket) => socket,
        };
        let export = self.spec.clone();
        let description = nbd::Export {
            name: export.name.clone(),
            size_bytes: export.snapshot_size_bytes.unwrap_or(volume_size_bytes),
            is_read_only: export.view != View::Head,
        };
        self.handshakes.spawn(async move {
            let negotiated = timeout(HANDSHAKE_TIMEOUT, negotiate_stream(socket, description));
            let (transmission, stream) = negotiated.await??;
            let transport = ClientTransport::Nbd(stream, transmission);
            Ok(NegotiatedClient { export, transport, permit })
        });
    }
}

fn bind_listener(spec: &ExportSpec, socket_path: &Path) -> Result<Listener, ListenerFailure> {
    Ok(match (spec.frontend, spec.listen) {
        (Frontend::Nbd, None) | (Frontend::VhostUserBlk, _) => {
            Listener::bind_unix(socket_path.into()).map_err(|error| {
                format!("cannot listen on {socket_path:?} in the controller's socket_dir: {error}")
            })
        }
        (Frontend::Nbd, Some(address)) => Listener::bind_tcp(address)
            .map_err(|error| format!("cannot listen on {address}: {error}")),
    }?)
}

async fn negotiate_stream(
    socket: ClientSocket,
    export: nbd::Export,
) -> io::Result<(Transmission, Stream)> {
    match socket {
        ClientSocket::Unix(mut socket) => {
            rustix::net::sockopt::set_socket_send_buffer_size(&socket, UNIX_SEND_BUFFER_BYTES)?;
            Ok((run_handshake(&mut socket, export).await?, Stream::from_unix(socket)?))
        }
        ClientSocket::Tcp(mut socket) => {
            Ok((run_handshake(&mut socket, export).await?, Stream::from_tcp(socket)?))
        }
    }
}

/// Never reads past the last option, so pipelined requests stay in the socket.
async fn run_handshake(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    export: nbd::Export,
) -> io::Result<Transmission> {
    let mut output = Vec::new();
    let mut handshake = Handshake::new(export, &mut output);
    let mut step = HandshakeStep::Continue;
    loop {
        socket.write_all(&std::mem::take(&mut output)).await?;
        match step {
            HandshakeStep::Continue => {}
            HandshakeStep::Transmit(transmission) => return Ok(transmission),
            HandshakeStep::Close => return Err(io::ErrorKind::ConnectionAborted.into()),
        }
        let message = read_message(socket, &handshake).await?;
        step = handshake.handle_message(&message, &mut output).map_err(io::Error::other)?;
    }
}

async fn read_message(
    socket: &mut (impl AsyncRead + Unpin),
    handshake: &Handshake,
) -> io::Result<Vec<u8>> {
    let mut message = Vec::new();
    loop {
        let received_bytes = message.len();
        message.resize(handshake.parse_message_length(&message).map_err(io::Error::other)?, 0);
        if message.len() == received_bytes {
            return Ok(message);
        }
        socket.read_exact(&mut message[received_bytes..]).await?;
    }
}
