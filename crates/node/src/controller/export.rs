//! The exports of one volume: listens on their sockets and accepts their connections.

use std::io;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use pipevol_api::{
    ExportReport, ExportSpec, ExportState, Frontend, TlsCredential, VolumeAssignment,
};
use pipevol_frontend::vhost_user::StartedQueue;
use pipevol_io::{LinkStream, Stream};
use pipevol_protocol::{ExportId, View, VolumeId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Sleep, sleep};

use super::connection_set::ConnectionHandle;
use super::inheritance::{
    InheritedExport, InheritedListener, InheritedNbdConnection, NbdSession, log_lost_socket,
};
use super::listener::{ClientSocket, Listener, SocketDirectory};
use super::nbd_negotiation::NbdServer;
use super::vhost_server::VhostServer;
use crate::ticks::sleep_until_tick;

/// For each export. A connection counts until its last request has completed.
pub const MAX_CONNECTION_COUNT: usize = 64;
const BIND_RETRY_DELAY: Duration = Duration::from_millis(500);
const SOCKET_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub struct NegotiatedClient {
    pub export: ExportSpec,
    pub transport: ClientTransport,
    /// An instant at which the client had not closed the connection.
    pub open_at: Instant,
    pub permit: OwnedSemaphorePermit,
}

pub enum ClientTransport {
    Nbd(Stream, NbdSession, ConnectionHandle),
    VhostQueue(StartedQueue, Arc<ConnectionHandle>),
    /// A link from the destination of a migration, with that node's export.
    Forwarded(LinkStream, ExportId),
}

pub struct ExportSet {
    socket_dir: SocketDirectory,
    credential: TlsCredential,
    volume: VolumeId,
    volume_size_bytes: u64,
    exports: Vec<Export>,
    is_accepting: bool,
    forwarded_permits: Arc<Semaphore>,
}

impl ExportSet {
    pub fn new(socket_dir: SocketDirectory, credential: TlsCredential, volume: VolumeId) -> Self {
        Self {
            socket_dir,
            credential,
            volume,
            volume_size_bytes: 0,
            exports: Vec::new(),
            is_accepting: true,
            // The link of a closed connection or of a stopped queue can outlast its permit on the destination.
            forwarded_permits: Semaphore::new(2 * MAX_CONNECTION_COUNT).into(),
        }
    }

    /// Closes every export that is not in `specs`, and abandons its handshakes.
    pub fn retain_exports(&mut self, specs: &[ExportSpec]) {
        self.exports.retain(|export| specs.contains(&export.spec));
    }

    /// `inherited` is only for the first call, before the volume serves.
    pub fn open_exports(
        &mut self,
        assignment: &VolumeAssignment,
        mut inherited: Vec<InheritedExport>,
    ) {
        self.volume_size_bytes = assignment.spec.size_bytes;
        for spec in &assignment.exports {
            if self.exports.iter().all(|export| export.spec != *spec) {
                let state = inherited.iter_mut().find(|export| export.id == spec.id);
                let listener = state.and_then(|export| export.listener.take());
                self.exports.push(Export::open(spec.clone(), self, listener));
            }
        }
        for export in &mut self.exports {
            let states = inherited.extract_if(.., |state| state.id == export.spec.id);
            match &mut export.server {
                Server::Nbd(server) => {
                    server.apply_assignment(assignment);
                    let connections = states.flat_map(|state| state.nbd_connections);
                    connections.for_each(|connection| server.adopt_connection(connection));
                }
                Server::Vhost(server) => {
                    server.set_volume_size(self.volume_size_bytes);
                    let connections = states.flat_map(|state| state.vhost_connections);
                    connections.for_each(|connection| server.adopt_connection(connection));
                }
            }
        }
    }

    /// The requests of the link run under the head's export.
    pub fn admit_link(
        &self,
        stream: LinkStream,
        forwarded_export: ExportId,
    ) -> Option<NegotiatedClient> {
        let head = self.exports.iter().find(|export| export.spec.view == View::Head)?;
        Some(NegotiatedClient {
            export: head.spec.clone(),
            transport: ClientTransport::Forwarded(stream, forwarded_export),
            open_at: Instant::now(),
            permit: acquire_permit(self.forwarded_permits.clone())?,
        })
    }

    /// Meanwhile, new connections wait in the listeners.
    pub fn set_accepting(&mut self, is_accepting: bool) {
        self.is_accepting = is_accepting;
    }

    pub fn has_handshakes(&self) -> bool {
        self.exports
            .iter()
            .any(|export| matches!(&export.server, Server::Nbd(server) if server.has_handshakes()))
    }

    /// Whether the head has a connection that need not be a client of the data path, as one without a running queue.
    pub fn has_idle_head_connection(&self) -> bool {
        self.exports.iter().filter(|export| export.spec.view == View::Head).any(|export| {
            match &export.server {
                Server::Nbd(server) => server.has_handshakes(),
                Server::Vhost(server) => server.has_connections(),
            }
        })
    }

    /// Removes every export. The clients must be drained.
    pub async fn detach_exports(
        &mut self,
        mut nbd_connections: Vec<(ExportId, InheritedNbdConnection)>,
    ) -> Vec<InheritedExport> {
        let mut inherited = Vec::new();
        for Export { spec, listener, server, .. } in std::mem::take(&mut self.exports) {
            let connections = nbd_connections.extract_if(.., |(export, _)| *export == spec.id);
            inherited.push(InheritedExport {
                id: spec.id,
                listener: listener
                    .ok()
                    .and_then(|listener| log_lost_socket(listener.into_inherited())),
                nbd_connections: connections.map(|(_, connection)| connection).collect(),
                vhost_connections: match server {
                    Server::Nbd(_) => Vec::new(),
                    Server::Vhost(server) => server.detach_connections().await,
                },
            });
        }
        inherited
    }

    /// A socket path has at most 107 bytes, which ids fit better than names.
    fn build_socket_path(&self, spec: &ExportSpec) -> PathBuf {
        let extension = if spec.frontend == Frontend::Nbd { "nbd" } else { "blk" };
        self.socket_dir.path.join(match spec.view {
            View::Head => format!("{}.{extension}", self.volume),
            View::Snapshot(snapshot) => format!("{}-{snapshot}.{extension}", self.volume),
        })
    }

    /// Returns `None` if the state of an export changes first. Cancel safe.
    pub async fn wait_for_client(&mut self) -> Option<NegotiatedClient> {
        std::future::poll_fn(|context| {
            let poll_export = |export: &mut Export| {
                export.poll_client(context, self.volume_size_bytes, self.is_accepting)
            };
            self.exports.iter_mut().map(poll_export).find(Poll::is_ready).unwrap_or(Poll::Pending)
        })
        .await
    }

    pub fn list_reports(&self) -> Vec<ExportReport> {
        self.exports.iter().map(|export| export.build_report(self.volume)).collect()
    }
}

struct Export {
    spec: ExportSpec,
    socket_path: PathBuf,
    socket_dir: SocketDirectory,
    socket_check_timer: Pin<Box<Sleep>>,
    listener: Result<Listener, ListenerFailure>,
    credential: TlsCredential,
    server: Server,
}

/// Turns accepted connections into clients of the data path.
enum Server {
    Nbd(NbdServer),
    Vhost(VhostServer),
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
    fn open(spec: ExportSpec, set: &ExportSet, inherited: Option<InheritedListener>) -> Self {
        let (socket_path, credential) = (set.build_socket_path(&spec), set.credential.clone());
        let (socket_dir, socket_check_timer) =
            (set.socket_dir.clone(), Box::pin(sleep_until_tick(SOCKET_CHECK_INTERVAL)));
        let listener = bind_listener(&spec, &socket_path, &socket_dir, &credential, inherited);
        let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
        let server = match spec.frontend {
            Frontend::Nbd => {
                Server::Nbd(NbdServer::new(spec.clone(), set.volume, &credential, permits))
            }
            Frontend::VhostUserBlk => Server::Vhost(VhostServer::new(spec.clone(), permits)),
        };
        let export = Self {
            spec,
            socket_path,
            socket_dir,
            socket_check_timer,
            listener,
            credential,
            server,
        };
        tracing::info!(state = ?export.build_report(set.volume).state, "export added");
        export
    }

    fn build_report(&self, volume: VolumeId) -> ExportReport {
        let state = match &self.listener {
            Ok(_) if self.spec.frontend == Frontend::VhostUserBlk => {
                ExportState::Listening { uri: self.socket_path.display().to_string() }
            }
            Ok(listener) => ExportState::Listening {
                uri: listener.format_nbd_uri(&self.spec.list_nbd_names(volume)[0]),
            },
            Err(failure) => ExportState::Failed { reason: failure.reason.clone() },
        };
        ExportReport { id: self.spec.id, state }
    }

    fn poll_client(
        &mut self,
        context: &mut Context<'_>,
        volume_size_bytes: u64,
        is_accepting: bool,
    ) -> Poll<Option<NegotiatedClient>> {
        loop {
            let client = match &mut self.server {
                Server::Nbd(server) => server.poll_negotiated_client(context),
                Server::Vhost(server) => server.poll_started_queue(context),
            };
            if client.is_ready() || !is_accepting {
                return client.map(Some);
            }
            if let Server::Vhost(server) = &mut self.server {
                std::task::ready!(server.poll_capacity(context));
            }
            self.listener = match &mut self.listener {
                Ok(listener @ Listener::Unix(..))
                    if self.socket_check_timer.as_mut().poll(context).is_ready() =>
                {
                    self.socket_check_timer.set(sleep_until_tick(SOCKET_CHECK_INTERVAL));
                    if !listener.is_unlinked() {
                        continue;
                    }
                    tracing::warn!(path = ?self.socket_path, "socket file was removed; binding it again");
                    bind_listener(
                        &self.spec,
                        &self.socket_path,
                        &self.socket_dir,
                        &self.credential,
                        None,
                    )
                }
                Ok(listener) => match std::task::ready!(listener.poll_accept(context)) {
                    Ok(socket) => {
                        self.server.add_connection(socket, volume_size_bytes);
                        continue;
                    }
                    Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => continue,
                    Err(error) => Err(format!("cannot accept a connection: {error}").into()),
                },
                Err(failure) => {
                    std::task::ready!(failure.retry_timer.as_mut().poll(context));
                    bind_listener(
                        &self.spec,
                        &self.socket_path,
                        &self.socket_dir,
                        &self.credential,
                        None,
                    )
                }
            };
            return Poll::Ready(None);
        }
    }
}

impl Server {
    fn add_connection(&mut self, socket: ClientSocket, volume_size_bytes: u64) {
        match (self, socket) {
            (Self::Nbd(server), socket) => server.start_handshake(socket, volume_size_bytes),
            (Self::Vhost(server), ClientSocket::Unix(socket)) => server.add_connection(socket),
            (Self::Vhost(_), ClientSocket::Tcp(_)) => {
                unreachable!("vhost-user has no TCP listener")
            }
        }
    }
}

pub fn acquire_permit(permits: Arc<Semaphore>) -> Option<OwnedSemaphorePermit> {
    let permit = permits.try_acquire_owned().ok();
    if permit.is_none() {
        tracing::debug!("refused a client: the export has {MAX_CONNECTION_COUNT} connections");
    }
    permit
}

fn bind_listener(
    spec: &ExportSpec,
    socket_path: &Path,
    socket_dir: &SocketDirectory,
    credential: &TlsCredential,
    inherited: Option<InheritedListener>,
) -> Result<Listener, ListenerFailure> {
    Ok(match (spec.frontend, spec.listen) {
        (Frontend::Nbd, None) | (Frontend::VhostUserBlk, _) => {
            socket_dir.bind_socket(socket_path, inherited).map_err(|error| {
                format!("cannot listen on {socket_path:?} in the controller's socket_dir: {error}")
            })
        }
        (Frontend::Nbd, Some(address)) => {
            let tls_names = spec.requires_tls.then(|| credential.list_tls_names());
            Listener::bind_tcp(address, tls_names.as_deref(), inherited)
                .map_err(|error| format!("cannot listen on {address}: {error}"))
        }
    }?)
}
