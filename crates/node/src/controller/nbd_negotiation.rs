//! Runs the handshakes of one NBD export on Tokio.

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use pipevol_api::{ExportSpec, Subject, TlsCredential, VolumeAssignment};
use pipevol_frontend::nbd::{self, ExportDescription, Handshake, HandshakeStep, Transmission};
use pipevol_io::{HandshakeSet, Stream, TlsSocket, count_unacknowledged_bytes};
use pipevol_protocol::{SnapshotId, View, VolumeId};
use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::connection_set::ConnectionSet;
use super::export::{ClientTransport, MAX_CONNECTION_COUNT, NegotiatedClient, acquire_permit};
use super::inheritance::{InheritedNbdConnection, NbdSession};
use super::listener::ClientSocket;

const MAX_PENDING_HANDSHAKES: usize = 2 * MAX_CONNECTION_COUNT;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const ACKNOWLEDGEMENT_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Any peer can fail a handshake, and must not be able to fill the log.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// A Unix socket does not grow its buffer, and the default holds only about 50 read replies.
const UNIX_SEND_BUFFER_BYTES: usize = 2 << 20;

/// Dropping it abandons the handshakes.
pub struct NbdServer {
    spec: ExportSpec,
    volume: VolumeId,
    io_timeout_ms: u64,
    base_snapshots: Vec<(SnapshotId, String)>,
    /// Accepts only the client certificates of this export.
    tls: Option<Arc<ServerConfig>>,
    permits: Arc<Semaphore>,
    connections: ConnectionSet,
    handshakes: HandshakeSet<io::Result<NegotiatedClient>>,
    warned_at: Option<Instant>,
}

impl NbdServer {
    pub fn new(
        spec: ExportSpec,
        volume: VolumeId,
        credential: &TlsCredential,
        permits: Arc<Semaphore>,
    ) -> Self {
        let client = Subject::ExportClient { volume, export_id: spec.id };
        let is_client = move |subject: &Subject| *subject == client;
        let tls = spec.requires_tls.then(|| credential.build_nbd_server_config(is_client));
        let handshakes = HandshakeSet::new(MAX_PENDING_HANDSHAKES);
        let connections = ConnectionSet::new(spec.is_single_connection);
        let base_snapshots = Vec::new();
        Self {
            spec,
            volume,
            io_timeout_ms: 0,
            base_snapshots,
            tls,
            permits,
            connections,
            handshakes,
            warned_at: None,
        }
    }

    /// The export of a snapshot offers a dirty bitmap for each base snapshot that is older.
    pub fn apply_assignment(&mut self, assignment: &VolumeAssignment) {
        self.io_timeout_ms = assignment.spec.io_timeout_ms;
        let snapshots = &assignment.base_snapshots;
        let is_older = |id| matches!(self.spec.view, View::Snapshot(own_id) if id < own_id);
        self.base_snapshots = snapshots.iter().filter(|(id, _)| is_older(*id)).cloned().collect();
    }

    pub fn start_handshake(&mut self, socket: ClientSocket, volume_size_bytes: u64) {
        // A peer that has not authenticated must not use up the connections of the export.
        let permit = self.tls.is_none().then(|| acquire_permit(self.permits.clone()));
        if matches!(permit, Some(None)) {
            return;
        }
        let (export, permits) = (self.spec.clone(), self.permits.clone());
        let mut names = export.list_nbd_names(self.volume);
        let description = nbd::Export {
            name: names.remove(0),
            size_bytes: export.snapshot_size_bytes.unwrap_or(volume_size_bytes),
            is_read_only: export.view != View::Head,
        };
        let mut greeting = Vec::new();
        let mut handshake = Handshake::new(description, &mut greeting);
        handshake.set_aliases(names);
        handshake.set_description(ExportDescription {
            volume: self.volume,
            export: export.id,
            io_timeout_ms: self.io_timeout_ms,
        });
        self.base_snapshots.iter().for_each(|(id, name)| handshake.add_dirty_bitmap(name, *id));
        if export.is_single_connection {
            handshake.disable_multi_conn();
        }
        // The requests of a connection that has already ended are then known to precede `open_at`.
        self.connections.poll_sockets();
        let (connections, open_at) = (self.connections.clone(), Instant::now());
        let negotiation = negotiate_stream(socket, handshake, greeting, self.tls.clone());
        self.handshakes.start_handshake(async move {
            let result = timeout(HANDSHAKE_TIMEOUT, negotiation).await.map_err(io::Error::from);
            let (transmission, stream) = match result.flatten() {
                Ok(negotiated) => negotiated,
                Err(error) => return Some(Err(error)),
            };
            let permit = permit.unwrap_or_else(|| acquire_permit(permits))?;
            let connection = connections.add_connection(stream.share_socket(), open_at)?;
            connection.wait_for_predecessors(|state| state.is_displaced).await;
            let transport = ClientTransport::Nbd(stream, NbdSession::new(transmission), connection);
            Some(Ok(NegotiatedClient { export, transport, open_at, permit }))
        });
    }

    /// The volume must not have served yet. The write fence then knows no earlier write, and holds each
    /// write of the connection until that is proven open after the takeover. So `open_at` needs no test.
    pub fn adopt_connection(
        &mut self,
        InheritedNbdConnection { socket, session }: InheritedNbdConnection,
    ) {
        let mut stream = Stream::new(socket.0.into());
        if self.spec.listen.is_some() {
            stream = stream.with_acknowledgement_tracking();
        }
        let (export, open_at) = (self.spec.clone(), Instant::now());
        let Some(permit) = acquire_permit(self.permits.clone()) else { return };
        let connection = self.connections.add_connection(stream.share_socket(), open_at);
        self.handshakes.start_handshake(async move {
            let transport = ClientTransport::Nbd(stream, session, connection?);
            Some(Ok(NegotiatedClient { export, transport, open_at, permit }))
        });
    }

    pub fn has_handshakes(&self) -> bool {
        !self.handshakes.is_empty()
    }

    pub fn poll_negotiated_client(&mut self, context: &mut Context<'_>) -> Poll<NegotiatedClient> {
        loop {
            match ready!(self.handshakes.poll_completed(context)) {
                Ok(client) => return Poll::Ready(client),
                Err(error) => self.log_failure(&error),
            }
        }
    }

    fn log_failure(&mut self, error: &io::Error) {
        // Health checks and listings connect and close, which gives errors of other kinds.
        if error.kind() == io::ErrorKind::InvalidData
            && self.warned_at.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL)
        {
            self.warned_at = Some(Instant::now());
            tracing::warn!(export = self.spec.name, %error, "refused an NBD client");
        } else {
            tracing::debug!(%error, "NBD handshake failed");
        }
    }
}

fn create_protocol_error(cause: nbd::ProtocolError) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

/// Succeeds only if the client had not closed `socket` when `greeting` was sent.
async fn negotiate_stream(
    socket: ClientSocket,
    mut handshake: Handshake,
    greeting: Vec<u8>,
    tls: Option<Arc<ServerConfig>>,
) -> io::Result<(Transmission, Stream)> {
    let handshake = &mut handshake;
    let (step, stream) = match (socket, tls) {
        (ClientSocket::Unix(mut socket), _) => {
            rustix::net::sockopt::set_socket_send_buffer_size(&socket, UNIX_SEND_BUFFER_BYTES)?;
            socket.write_all(&greeting).await?;
            (exchange_options(&mut socket, handshake).await?, Stream::from_unix(socket)?)
        }
        (ClientSocket::Tcp(mut socket), None) => {
            deliver_greeting(&mut socket, &greeting).await?;
            let step = exchange_options(&mut socket, handshake).await?;
            (step, Stream::from_tcp(socket)?.with_acknowledgement_tracking())
        }
        (ClientSocket::Tcp(mut socket), Some(config)) => {
            handshake.require_tls();
            deliver_greeting(&mut socket, &greeting).await?;
            if exchange_options(&mut socket, handshake).await? != HandshakeStep::StartTls {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
            let (mut socket, _) = TlsSocket::accept(socket, config).await?;
            let step = exchange_options(&mut socket, handshake).await?;
            (step, socket.into_stream()?.with_acknowledgement_tracking())
        }
    };
    match step {
        HandshakeStep::Transmit(transmission) => Ok((transmission, stream)),
        _ => Err(io::ErrorKind::ConnectionAborted.into()),
    }
}

/// A client's first message normally carries the acknowledgement. One that was sent before the
/// greeting arrived does not, and proves nothing.
async fn deliver_greeting(socket: &mut TcpStream, greeting: &[u8]) -> io::Result<()> {
    socket.write_all(greeting).await?;
    socket.readable().await?;
    while count_unacknowledged_bytes(&socket)? > 0 {
        socket.take_error()?.map_or(Ok(()), Err)?;
        sleep(ACKNOWLEDGEMENT_POLL_INTERVAL).await;
    }
    Ok(())
}

/// Never consumes a byte past the last option, so pipelined requests stay in the stream, and
/// plaintext that follows `NBD_OPT_STARTTLS` never counts as encrypted.
async fn exchange_options(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    handshake: &mut Handshake,
) -> io::Result<HandshakeStep> {
    loop {
        let (message, mut output) = (read_message(socket, handshake).await?, Vec::new());
        let step =
            handshake.handle_message(&message, &mut output).map_err(create_protocol_error)?;
        socket.write_all(&output).await?;
        if step != HandshakeStep::Continue {
            return Ok(step);
        }
    }
}

async fn read_message(
    socket: &mut (impl AsyncRead + Unpin),
    handshake: &Handshake,
) -> io::Result<Vec<u8>> {
    let mut message = Vec::new();
    loop {
        let received_bytes = message.len();
        message.resize(handshake.parse_message_length(&message).map_err(create_protocol_error)?, 0);
        if message.len() == received_bytes {
            return Ok(message);
        }
        socket.read_exact(&mut message[received_bytes..]).await?;
    }
}
